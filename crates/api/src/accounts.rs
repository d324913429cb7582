//! Which date goes with which status, and which camp with which place.
//!
//! Each of the four is a field of its own, so a merge can leave one writer's date beside another writer's status.

use crate::{RecordView, Stamp, ValueView};

/// The field that says what has become of a person.
pub const STATUS: &str = "status";

/// The dates that go with one status, or the camps that go with one place.
#[derive(Default)]
pub struct Details<'a> {
    /// Written with it, or as a correction by somebody who must have had it.
    pub certain: Vec<&'a ValueView>,
    /// Written alone on another device. Only the clocks suggest that these correct it.
    pub possible: Vec<&'a ValueView>,
}

impl<'a> Details<'a> {
    pub fn all(&self) -> impl Iterator<Item = &'a ValueView> {
        self.certain.iter().chain(&self.possible).copied()
    }
}

impl RecordView {
    /// Whether one update wrote both values, either as they now stand or when they were first given.
    pub fn are_written_together(&self, one: (&str, &ValueView), other: (&str, &ValueView)) -> bool {
        let is_one_update = |a: Option<Stamp>, b: Option<Stamp>| a.zip(b).is_some_and(|(a, b)| a.by == b.by);
        is_one_update(self.last_written(one.0, one.1), self.last_written(other.0, other.1))
            || is_one_update(self.stamp(one.0, one.1), self.last_written(other.0, other.1))
    }

    /// The values of the field `detail` that go with this value of `field`.
    pub fn details(&self, detail: &str, field: &str, value: &ValueView) -> Details<'_> {
        let mut details = Details::default();
        let Some(written) = self.last_written(field, value) else { return details };
        for candidate in self.values(detail) {
            let Some(given) = self.stamp(detail, candidate) else { continue };
            let goes_with = |value| self.are_written_together((field, value), (detail, candidate));
            let is_alone = given.by != self.id && !self.values(field).any(goes_with);
            let is_one_device = given.by.writer.device == written.by.writer.device;
            let is_later = written.by == self.id || (is_one_device && given.by.seq > written.by.seq);
            if goes_with(value) || (is_alone && is_later) {
                details.certain.push(candidate);
            } else if is_alone && given.by.writer != written.by.writer && given.at > written.at {
                details.possible.push(candidate);
            }
        }
        details
    }
}
