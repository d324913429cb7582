//! Which date goes with which status, and which camp with which place.
//!
//! Each of the four is a field of its own, so a merge can leave one writer's date beside another writer's status.

use crate::{CAMP, HISTORY, PLACE, RecordView, SEEN_AT, Stamp, ValueView};

/// The field that says what has become of a person.
pub const STATUS: &str = "status";
/// The fields that together say what is known of a person.
pub const ACCOUNT: [&str; 4] = [STATUS, SEEN_AT, PLACE, CAMP];
/// A guest's mark: the `Stamp` of their check-in. A correction or a check-out replaces the value that would otherwise tell.
/// An import writes only the time, along with the guest.
pub const SINCE: &str = "since";

impl ValueView {
    fn is_after(&self, other: &Self) -> bool {
        self.after.iter().flatten().any(|&edit| Some(edit) == other.by)
    }
}

impl RecordView {
    /// Whether two edits wrote these parts of an account, and nothing shows that either writer knew of the other.
    pub fn are_written_apart(&self, one: (&str, &ValueView), other: (&str, &ValueView)) -> bool {
        // A value that was written again or put back has lost its `after`.
        let edit = |(field, value): (&str, &ValueView)| {
            value.by.filter(|&by| by != self.id && self.last_written(field, value).is_some_and(|it| it.by == by))
        };
        let Some((a, b)) = edit(one).zip(edit(other)) else { return false };
        let later = if a.seq > b.seq { one.1 } else { other.1 };
        let is_in_order = one.1.is_after(other.1)
            || other.1.is_after(one.1)
            || (a.writer.device == b.writer.device && later.after.is_none());
        !is_in_order && !self.are_written_together(one, other) && !self.are_written_together(other, one)
    }

    /// The values of `detail` that were written alone, and may have been meant for this value or for the one before it.
    pub fn doubtful_details(&self, detail: &str, field: &str, value: &ValueView) -> std::vec::IntoIter<&ValueView> {
        // Only an earlier release's desk wrote one alone. Its staff have been shown that as a correction ever since.
        let is_a_desks = |candidate: &ValueView| {
            let notes = self.fields.iter().filter(|(name, _)| name.starts_with(HISTORY));
            notes.flat_map(|(_, notes)| notes).any(|note| note.by == candidate.by)
        };
        let is_doubtful = |candidate: &&ValueView| {
            self.are_written_apart((field, value), (detail, candidate))
                && !is_a_desks(candidate)
                && !self.values(field).any(|it| self.are_written_together((field, it), (detail, candidate)))
        };
        Vec::from_iter(self.values(detail).filter(is_doubtful)).into_iter()
    }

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
                false if candidate.is_after(value) || value.is_after(candidate) => candidate.is_after(value),
                false => written.by == self.id || given.at > written.at,
            };
            goes_with(value)
                || (is_alone && is_later && self.doubtful_details(detail, field, value).all(|it| it != *candidate))
        };
        Vec::from_iter(self.values(detail).filter(is_its_own)).into_iter()
    }
}
