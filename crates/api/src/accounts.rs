//! Which date goes with which status, and which camp with which place.
//!
//! Each of the four is a field of its own, so a merge can leave one writer's date beside another writer's status.

use crate::{RecordView, Stamp, ValueView};

/// The field that says what has become of a person.
pub const STATUS: &str = "status";

impl RecordView {
    /// Whether one update wrote both values, either as they now stand or when they were first given.
    pub fn are_written_together(&self, one: (&str, &ValueView), other: (&str, &ValueView)) -> bool {
        let is_one_update = |a: Option<Stamp>, b: Option<Stamp>| a.zip(b).is_some_and(|(a, b)| a.by == b.by);
        is_one_update(self.last_written(one.0, one.1), self.last_written(other.0, other.1))
            || is_one_update(self.stamp(one.0, one.1), self.last_written(other.0, other.1))
    }

    /// The values of the field `detail` that go with this value of `field`.
    /// One that was written alone corrects it, if it is the later. The desk writes none alone.
    pub fn details(&self, detail: &str, field: &str, value: &ValueView) -> std::vec::IntoIter<&ValueView> {
        let is_its_own = |candidate: &&ValueView| {
            let Some((given, written)) = self.stamp(detail, candidate).zip(self.last_written(field, value)) else {
                return false;
            };
            let goes_with = |value| self.are_written_together((field, value), (detail, candidate));
            let is_alone = given.by != self.id && !self.values(field).any(goes_with);
            let is_later = match given.by.writer == written.by.writer {
                true => given.by.seq > written.by.seq,
                false => written.by == self.id || given.at > written.at,
            };
            goes_with(value) || (is_alone && is_later)
        };
        Vec::from_iter(self.values(detail).filter(is_its_own)).into_iter()
    }
}
