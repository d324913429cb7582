//! Which date goes with which status, and which camp with which place.
//!
//! Each of the four is a field of its own, so a merge can leave one writer's date beside another writer's status.

use std::collections::BTreeSet;

use crate::entries::Writing;
use crate::{CAMP, HISTORY, PLACE, RecordId, RecordView, SEEN_AT, ValueView};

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

impl Writing<'_> {
    fn is_together_with(&self, other: &Self) -> bool {
        other.last.is_some_and(|theirs| [self.first, self.last].iter().flatten().any(|ours| ours.by == theirs.by))
    }

    fn is_apart_from(&self, other: &Self, record: RecordId) -> bool {
        // A value that was written again or put back has lost its `after`.
        let edit = |it: &Self| it.value.by.filter(|&by| by != record && it.last.is_some_and(|last| last.by == by));
        let Some((a, b)) = edit(self).zip(edit(other)) else { return false };
        let later = if a.seq > b.seq { self.value } else { other.value };
        let is_in_order = self.value.is_after(other.value)
            || other.value.is_after(self.value)
            || (a.writer.device == b.writer.device && later.after.is_none());
        !is_in_order && !self.is_together_with(other) && !other.is_together_with(self)
    }
}

/// The values of one field, such as the dates, as they go with those of another, such as the statuses. A record can have
/// hundreds of each, so make one of these for all of them.
pub struct Details<'a> {
    view: &'a RecordView,
    field: &'a str,
    candidates: Vec<Candidate<'a>>,
}

struct Candidate<'a> {
    writing: Writing<'a>,
    /// It was written together with none of the other field's values.
    is_alone: bool,
    /// Only an earlier release's desk wrote one alone. Its staff have been shown that as a correction ever since.
    is_a_desks: bool,
}

impl<'a> Details<'a> {
    fn is_doubtful(&self, candidate: &Candidate, value: &Writing) -> bool {
        candidate.is_alone && !candidate.is_a_desks && value.is_apart_from(&candidate.writing, self.view.id)
    }

    /// Those that go with this value. One that was written alone corrects it, if it is the later. The desk writes none alone.
    pub fn of(&self, value: &'a ValueView) -> impl Iterator<Item = &'a ValueView> {
        let (record, own) = (self.view.id, self.view.writing(self.field, value));
        let is_its_own = move |candidate: &&Candidate| {
            let Writing { value: detail, first, .. } = candidate.writing;
            let Some((given, written)) = first.zip(own.last) else { return false };
            let is_later = || match given.by.writer == written.by.writer {
                true => given.by.seq > written.by.seq,
                false if detail.is_after(value) || value.is_after(detail) => detail.is_after(value),
                false => written.by == record || given.at > written.at,
            };
            own.is_together_with(&candidate.writing)
                || (candidate.is_alone && given.by != record && is_later() && !self.is_doubtful(candidate, &own))
        };
        self.candidates.iter().filter(is_its_own).map(|it| it.writing.value)
    }

    /// Those that were written alone, and may have been meant for this value or for the one before it.
    pub fn doubtful_for(&self, value: &'a ValueView) -> impl Iterator<Item = &'a ValueView> {
        let own = self.view.writing(self.field, value);
        self.candidates.iter().filter(move |it| self.is_doubtful(it, &own)).map(|it| it.writing.value)
    }
}

impl RecordView {
    /// Whether two edits wrote these parts of an account, and nothing shows that either writer knew of the other.
    pub fn are_written_apart(&self, one: (&str, &ValueView), other: (&str, &ValueView)) -> bool {
        self.writing(one.0, one.1).is_apart_from(&self.writing(other.0, other.1), self.id)
    }

    /// Whether one update wrote both values, either as they now stand or when they were first given.
    pub fn are_written_together(&self, one: (&str, &ValueView), other: (&str, &ValueView)) -> bool {
        self.writing(one.0, one.1).is_together_with(&self.writing(other.0, other.1))
    }

    /// The values of the field `other` that `are_written_together` with this one.
    pub fn written_with<'a>(
        &'a self,
        (field, value): (&str, &'a ValueView),
        other: &str,
    ) -> impl Iterator<Item = &'a ValueView> + use<'a> {
        let own = self.writing(field, value);
        self.writings(other).filter(move |it| own.is_together_with(it)).map(|it| it.value)
    }

    /// The values of the field `other` that `are_written_apart` from this one.
    pub fn written_apart_from<'a>(
        &'a self,
        (field, value): (&str, &'a ValueView),
        other: &str,
    ) -> impl Iterator<Item = &'a ValueView> + use<'a> {
        let own = self.writing(field, value);
        self.writings(other).filter(move |it| own.is_apart_from(it, self.id)).map(|it| it.value)
    }

    /// How the values of the field `detail` go with those of `field`.
    pub fn details<'a>(&'a self, detail: &str, field: &'a str) -> Details<'a> {
        let mut details = Details { view: self, field, candidates: Vec::new() };
        if self.fields.contains_key(detail) {
            let writers =
                BTreeSet::from_iter(self.writings(field).flat_map(|it| [it.first, it.last]).flatten().map(|it| it.by));
            let notes =
                || self.fields.iter().filter(|(name, _)| name.starts_with(HISTORY)).flat_map(|(_, notes)| notes);
            details.candidates.extend(self.writings(detail).map(|writing| {
                let is_alone = writing.last.is_none_or(|it| !writers.contains(&it.by));
                Candidate { writing, is_alone, is_a_desks: is_alone && notes().any(|note| note.by == writing.value.by) }
            }));
        }
        details
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use serde_json::json;

    use super::*;
    use crate::{KEPT, RESTORED, Stamp, UpdateId};

    /// The plain definitions, which compare each value with every other.
    fn doubtful<'a>(view: &'a RecordView, status: &ValueView) -> Vec<&'a ValueView> {
        let is_doubtful = |date: &&ValueView| {
            view.are_written_apart((STATUS, status), (SEEN_AT, date))
                && view.values(&format!("{HISTORY}1")).all(|note| note.by != date.by)
                && !view.values(STATUS).any(|it| view.are_written_together((STATUS, it), (SEEN_AT, date)))
        };
        view.values(SEEN_AT).filter(is_doubtful).collect()
    }

    fn is_its_own(view: &RecordView, status: &ValueView, date: &ValueView) -> bool {
        let (given, written) = (view.stamp(SEEN_AT, date).unwrap(), view.writing(STATUS, status).last.unwrap());
        let goes_with = |status| view.are_written_together((STATUS, status), (SEEN_AT, date));
        let is_alone = given.by != view.id && !view.values(STATUS).any(goes_with);
        let is_later = match given.by.writer == written.by.writer {
            true => given.by.seq > written.by.seq,
            false if date.is_after(status) || status.is_after(date) => date.is_after(status),
            false => written.by == view.id || given.at > written.at,
        };
        goes_with(status) || (is_alone && is_later && !doubtful(view, status).contains(&date))
    }

    #[test]
    fn each_status_gets_the_dates_that_comparing_every_pair_gives_it() {
        let (mut dice, mut found) = (ChaCha8Rng::seed_from_u64(1), [0; 2]);
        let id = |n: u32| format!("{}-00000001-{n}", 1 + n % 3).parse::<UpdateId>().unwrap();
        for _ in 0..5000 {
            let mut view = RecordView { id: id(1), ..RecordView::default() };
            let notes = [format!("{KEPT}{STATUS}"), format!("{RESTORED}{SEEN_AT}"), format!("{HISTORY}1")];
            for (field, n) in
                notes.iter().map(|it| &**it).chain([STATUS, SEEN_AT]).flat_map(|it| (1..8).map(move |n| (it, n)))
            {
                let (other, at) = (id(dice.gen_range(1..8)), dice.gen_range(0..4));
                let (value, after) = (json!(Stamp { at, by: other }), dice.gen_bool(0.2).then(|| vec![other]));
                let value = ValueView { value, by: Some(id(n)), at, after, by_shelter: true, ..ValueView::default() };
                view.fields.entry(field.into()).or_default().extend(dice.gen_bool(0.3).then_some(value));
            }
            let dates = view.details(SEEN_AT, STATUS);
            for status in view.values(STATUS) {
                let own = Vec::from_iter(view.values(SEEN_AT).filter(|date| is_its_own(&view, status, date)));
                assert_eq!(Vec::from_iter(dates.of(status)), own, "{view:?}");
                assert_eq!(Vec::from_iter(dates.doubtful_for(status)), doubtful(&view, status), "{view:?}");
                found = [found[0] + own.len(), found[1] + doubtful(&view, status).len()];
            }
        }
        assert!(found.iter().all(|&count| count > 500), "{found:?}");
    }
}
