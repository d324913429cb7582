//! Writing lost amounts again when only their sum is known, as in a copy that a phone was sent after they were added.
//!
//! One update names the lost edits, as a range for each writer, and gives their sum for each field. The sum counts
//! less those of its amounts that have turned up, or that have stand-ins of their own. Of sums that share an edit, only
//! the widest counts. All this follows from which updates a record has, in any order.
//!
//! A record adds up the amounts that come after the sum, in a note. Of those that came before, it has only the total with
//! all other amounts, so the log [tells it](Update::following).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value as JsonValue, json};

use super::{AGAIN, original_in, parse_amount};
use crate::twins::NOTE;
use crate::update::is_field_name;
use crate::{Action, Json, Original, Record, RecordId, Slot, Update, UpdateId};

/// By field.
type Amounts = BTreeMap<String, i64>;

/// A writer's edits above the number `after`, up to `last`.
#[derive(Clone, Copy)]
pub struct EditRange {
    pub after: u32,
    pub last: UpdateId,
}

/// Those of a sum's edits that have turned up.
#[derive(Default, Serialize, Deserialize)]
pub struct TurnedUp {
    /// Each writer's last.
    lasts: Vec<UpdateId>,
    amounts: Amounts,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Marker {
    Range { after: u32, last: String },
    Sum { field: String, sum: i64, of: Option<String> },
}

/// Some lost edits to a record, and what their amounts come to.
#[derive(Default)]
pub struct LostSum {
    ranges: Vec<EditRange>,
    sums: Amounts,
    /// For each field, the update that had set the count.
    counts: BTreeMap<String, UpdateId>,
    /// The update that gives it.
    by: UpdateId,
}

/// Followed by the amounts that have turned up of the sum in that update, as JSON.
fn turned_up_note(by: UpdateId) -> String {
    format!("{NOTE}+{by}\0")
}

fn add_amounts(total: &mut Amounts, edit: &Update) {
    for (field, amount) in Original::of(edit).amounts {
        let sum = total.entry(field.into()).or_default();
        *sum = sum.wrapping_add(amount);
    }
}

impl TurnedUp {
    /// Each edit must be added once, and after its writer's earlier ones.
    pub fn add(&mut self, edit: &Update) {
        self.lasts.retain(|last| last.writer != edit.id.writer);
        self.lasts.push(edit.id);
        add_amounts(&mut self.amounts, edit);
    }
}

impl Update {
    /// The lost edits whose amounts it gives as a sum.
    pub fn summed_edits(&self) -> Vec<EditRange> {
        self.lost_sum().ranges
    }

    fn lost_sum(&self) -> LostSum {
        let mut sum = LostSum { by: self.id, ..LostSum::default() };
        for marker in self.changes.iter().filter(|it| it.field.starts_with(AGAIN) && it.field.starts_with(&prefix())) {
            if let Action::Set(json) = &marker.action {
                sum.take_marker(json);
            }
        }
        sum
    }
}

/// A sum is no one update's stand-in, so its markers name an id that no update has.
fn prefix() -> String {
    format!("{AGAIN}{}/", UpdateId { seq: u32::MAX, ..UpdateId::default() })
}

fn subtract(from: &mut Amounts, amounts: impl IntoIterator<Item = (impl Into<String>, i64)>) {
    for (field, amount) in amounts {
        from.entry(field.into()).and_modify(|sum| *sum = sum.wrapping_sub(amount));
    }
}

impl EditRange {
    pub fn has(self, edit: UpdateId) -> bool {
        edit.writer == self.last.writer && self.after < edit.seq && edit.seq <= self.last.seq
    }

    /// The part of it that a record lacks.
    fn beyond(self, record: &Record) -> Self {
        let edits = record.last_edits().unwrap_or_default();
        let had = edits.iter().find(|edit| edit.writer == self.last.writer).map_or(0, |edit| edit.seq);
        let had = if record.has_arrived(self.last) { self.last.seq } else { had };
        Self { after: self.after.max(had), ..self }
    }

    fn len(self) -> u64 {
        self.last.seq.saturating_sub(self.after).into()
    }
}

impl LostSum {
    /// Each writer's last lost edit. A busy record notices that one turn up only if it has a stand-in for it.
    pub fn last_edits(&self) -> impl Iterator<Item = UpdateId> {
        self.ranges.iter().map(|range| range.last)
    }

    /// The fields of the update that makes `record` count these amounts. Nothing if it counts them already.
    /// `is_due` says which edits will get stand-ins of their own. Those are taken off the sum, so even zero must be said.
    pub fn markers(&self, record: &Record, is_due: impl Fn(UpdateId) -> bool) -> Option<BTreeMap<String, JsonValue>> {
        let is_covered = record.lost_sums_in_force().iter().any(|other| self.last_edits().all(|last| other.has(last)));
        let adds_nothing = self.remainder(record).values().all(|&sum| sum == 0);
        if is_covered || self.sums.is_empty() || (adds_nothing && !self.last_edits().any(is_due)) {
            return None;
        }
        let ranges = self.ranges.iter().map(|range| Marker::Range { after: range.after, last: range.last.to_string() });
        let of = |field| self.counts.get(field).map(UpdateId::to_string);
        let sums = self.sums.iter().map(|(field, &sum)| Marker::Sum { field: field.clone(), sum, of: of(field) });
        Some(ranges.chain(sums).enumerate().map(|(n, marker)| (format!("{}{n}", prefix()), json!(marker))).collect())
    }

    fn has(&self, edit: UpdateId) -> bool {
        self.ranges.iter().any(|range| range.has(edit))
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.last_edits().any(|last| other.has(last)) || other.last_edits().any(|last| self.has(last))
    }

    /// How many numbers of its ranges a record still lacks.
    fn missing_from(&self, record: &Record) -> u64 {
        self.ranges.iter().map(|range| range.beyond(record).len()).sum()
    }

    fn has_partly_turned_up(&self, record: &Record) -> bool {
        self.ranges.iter().any(|range| range.beyond(record).len() < range.len())
    }

    /// Nothing if none of its edits has turned up, or if no log could say what those come to.
    fn turned_up(&self, record: &Record) -> Option<Amounts> {
        let prefix = turned_up_note(self.by);
        serde_json::from_str(&record.fields_under(&prefix).next()?.0[prefix.len()..]).ok()
    }

    fn is_in_doubt(&self, record: &Record) -> bool {
        self.has_partly_turned_up(record) && self.turned_up(record).is_none()
    }

    /// What the record's originals, and its stand-ins for single amounts, leave of it.
    fn remainder(&self, record: &Record) -> Amounts {
        let (mut sums, turned_up) = (self.sums.clone(), self.turned_up(record));
        let is_counted = |original| turned_up.is_some() && record.has_arrived(original);
        subtract(&mut sums, record.amounts_in_markers(|original| self.has(original) && !is_counted(original)));
        subtract(&mut sums, turned_up.unwrap_or_default());
        sums
    }

    fn take_marker(&mut self, json: &Json) {
        match Marker::deserialize(json.parse()) {
            Ok(Marker::Range { after, last }) => {
                self.ranges.extend(last.parse().ok().map(|last| EditRange { after, last }));
            }
            Ok(Marker::Sum { field, sum, of }) if is_field_name(&field) => {
                self.counts.extend(of.and_then(|of| Some((field.clone(), of.parse().ok()?))));
                self.sums.insert(field, sum);
            }
            _ => {}
        }
    }
}

impl Record {
    /// What this copy of the record `id` has and `surviving` lacks. Nothing if that cannot be worked out. `missed` has
    /// every edit with amounts that only `surviving` has, and is needed only if that has edits of its own.
    pub fn lost_sum(&self, id: RecordId, surviving: &Self, missed: Option<&[Update]>) -> Option<LostSum> {
        let has_all = surviving.last_edits()?.iter().all(|&edit| self.includes(id, edit) == Some(true));
        let mut shared = surviving.original_amounts();
        for update in missed.or(has_all.then_some(&[]))?.iter().filter(|update| update.record() == id) {
            if !self.includes(id, update.id)? {
                subtract(&mut shared, Original::of(update).amounts);
            }
        }
        let mut lost = LostSum { sums: self.original_amounts(), ..LostSum::default() };
        subtract(&mut lost.sums, shared);
        for &last in self.last_edits()? {
            if !surviving.includes(id, last)? {
                lost.ranges.push(EditRange { after: 0, last }.beyond(surviving));
            }
        }
        let count = |field: &String| Some((field.clone(), self.original(self.fields[&**field].values.first()?.by)));
        lost.counts = lost.sums.keys().filter_map(count).collect();
        // Below a horizon, the copy no longer names its editors.
        self.horizons().all(|earliest| !lost.has(earliest)).then_some(lost)
    }

    /// The other end of what a count may be, if some of the edits in a sum came before it, and no log could say how much
    /// they are. They then count both by themselves and in the sum. The next stocktake ends the doubt.
    pub fn count_in_doubt(&self, name: &str) -> Option<i64> {
        let field = self.fields.get(name).filter(|_| self.has_lost_sums())?;
        let count = field.values.first().map(|value| self.original(value.by));
        let mut sums = self.lost_sums_in_force();
        sums.retain(|sum| sum.is_in_doubt(self) && sum.counts.get(name) == count.as_ref());
        let doubtful = sums.iter().filter_map(|sum| sum.remainder(self).remove(name)).fold(0, i64::wrapping_add);
        field.total()?.checked_sub(doubtful).filter(|_| doubtful != 0)
    }

    /// Whether it has some of the edits in that update's sum, and not all.
    pub(crate) fn has_part_of_sum_in(&self, update: &Update) -> bool {
        let sum = update.lost_sum();
        sum.has_partly_turned_up(self) && sum.missing_from(self) > 0
    }

    /// Call it before `edit` is merged.
    pub(crate) fn add_to_turned_up(&mut self, edit: &Update) {
        for sum in self.lost_sums() {
            if sum.has(edit.id) && !edit.is_create() && !sum.is_in_doubt(self) {
                let mut amounts = sum.turned_up(self).unwrap_or_default();
                add_amounts(&mut amounts, edit);
                self.note_turned_up(sum.by, Some(&amounts));
            }
        }
    }

    /// Call it after `update` is merged. A cache may have other edits than the log that gives the `advice`.
    pub(crate) fn settle_turned_up(&mut self, update: &Update, advice: Option<&TurnedUp>) {
        for sum in self.lost_sums() {
            let is_of_this_copy = |TurnedUp { lasts, .. }: &&TurnedUp| {
                let has_no_more = |range: &EditRange| {
                    let told = lasts.iter().find(|&&last| range.has(last)).map_or(range.after, |last| last.seq);
                    range.beyond(self).after.min(range.last.seq) <= told
                };
                !lasts.is_empty()
                    && sum.ranges.iter().all(has_no_more)
                    && lasts.iter().all(|&last| self.includes(update.record(), last) != Some(false))
            };
            if sum.missing_from(self) == 0 {
                self.note_turned_up(sum.by, None);
            } else if let Some(advice) = advice.filter(|_| sum.by == update.id).filter(is_of_this_copy) {
                self.note_turned_up(sum.by, Some(&advice.amounts));
            }
        }
    }

    fn note_turned_up(&mut self, by: UpdateId, amounts: Option<&Amounts>) {
        let prefix = turned_up_note(by);
        let old = self.fields_under(&prefix).next().map(|(note, _)| note.to_owned());
        if let Some(old) = old {
            self.fields.remove(&*old);
        }
        if let Some(amounts) = amounts {
            self.note(format!("{prefix}{}", json!(amounts)).into());
        }
    }

    /// Adds `sign` times what the sums come to.
    pub(crate) fn count_lost_sums(&mut self, sign: i64) {
        for field in self.lost_sums().iter().flat_map(|sum| sum.sums.keys()) {
            self.add(field, 0);
        }
        for (field, amount) in self.amounts_in_sums() {
            self.add(&field, amount.wrapping_mul(sign));
        }
    }

    fn amounts_in_sums(&self) -> Vec<(String, i64)> {
        self.lost_sums_in_force().iter().flat_map(|sum| sum.remainder(self)).collect()
    }

    fn amounts_in_markers(&self, is_wanted: impl Fn(UpdateId) -> bool) -> impl Iterator<Item = (String, i64)> {
        let markers = self.fields_under(AGAIN).filter(move |(name, _)| original_in(name).is_some_and(&is_wanted));
        markers.filter_map(|(_, marker)| match &marker.values.first()?.slot {
            Slot::Short(json) => parse_amount(json),
            _ => None,
        })
    }

    /// The sums of its amounts, leaving out those that it has only because they were written again.
    fn original_amounts(&self) -> Amounts {
        let counts = self.fields.iter().filter(|(name, _)| self.has_amounts_in(name));
        let mut sums = counts.map(|(name, field)| (name.to_string(), field.added)).collect();
        subtract(&mut sums, self.amounts_in_markers(|original| !self.has_arrived(original)));
        subtract(&mut sums, self.amounts_in_sums());
        sums
    }

    fn has_lost_sums(&self) -> bool {
        // Most records have no markers, and are spared the making of the prefix.
        self.fields_under(AGAIN).next().is_some() && self.fields_under(&prefix()).next().is_some()
    }

    fn lost_sums(&self) -> Vec<LostSum> {
        let mut sums = BTreeMap::<_, LostSum>::new();
        for value in self.fields_under(&prefix()).flat_map(|(_, marker)| &marker.values) {
            if let Slot::Short(json) = &value.slot {
                sums.entry(value.by)
                    .or_insert_with(|| LostSum { by: value.by, ..LostSum::default() })
                    .take_marker(json);
            }
        }
        sums.into_values().collect()
    }

    fn lost_sums_in_force(&self) -> Vec<LostSum> {
        let (mut sums, mut in_force) = (self.lost_sums(), Vec::<LostSum>::new());
        sums.sort_by_cached_key(|sum| (Reverse(sum.missing_from(self)), sum.is_in_doubt(self)));
        for sum in sums {
            if sum.missing_from(self) > 0 && !in_force.iter().any(|wider| wider.overlaps(&sum)) {
                in_force.push(sum);
            }
        }
        in_force
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{DeviceId, Draft, Kind, Target, Timestamp, Writer};

    fn id(device: u32, seq: u32) -> UpdateId {
        UpdateId { writer: Writer { device: DeviceId(device), incarnation: 0 }, seq }
    }

    fn edit(by: UpdateId, draft: Draft, current: &Record) -> Update {
        draft.into_update(by, Timestamp(0), Target::Edit(id(1, 1)), current).unwrap().0
    }

    fn setting(by: UpdateId, set: BTreeMap<String, JsonValue>) -> Update {
        edit(by, Draft { set, ..Draft::default() }, &Record::default())
    }

    fn adding(by: UpdateId, amount: i64) -> Update {
        edit(by, Draft { add: [("quantity".into(), amount)].into(), ..Draft::default() }, &Record::default())
    }

    fn counting(count: i64) -> Draft {
        Draft { set: [("quantity".into(), json!(count))].into(), ..Draft::default() }
    }

    /// A stock of 100, with these edits.
    fn stock<'a>(edits: impl IntoIterator<Item = &'a Update>) -> Record {
        let (mut record, target) = (Record::default(), Target::Create { kind: Kind::Supply, about: None });
        record.apply(&counting(100).into_update(id(1, 1), Timestamp(0), target, &record).unwrap().0);
        edits.into_iter().for_each(|edit| record.apply(edit));
        record
    }

    fn sum(by: UpdateId, ours: &Record, theirs: &Record, missed: Option<&[Update]>) -> Update {
        setting(by, ours.lost_sum(id(1, 1), theirs, missed).unwrap().markers(theirs, |_| false).unwrap())
    }

    fn shown(record: &Record) -> (i64, Option<i64>) {
        (record.fields["quantity"].total().unwrap(), record.count_in_doubt("quantity"))
    }

    #[test]
    fn a_sum_leaves_out_what_was_added_elsewhere_meanwhile() {
        let (lost, delivery) = (adding(id(2, 1), -30), [adding(id(3, 1), 500)]);
        let (ours, mut theirs) = (stock([&lost]), stock(&delivery));
        assert!(ours.lost_sum(id(1, 1), &theirs, None).is_none());
        theirs.apply(&sum(id(4, 1), &ours, &theirs, Some(&delivery)));
        assert_eq!(shown(&theirs), (570, None));
    }

    #[test]
    fn with_no_advice_a_sum_that_follows_a_part_of_it_leaves_a_doubt_until_it_is_counted() {
        let lost = [adding(id(2, 1), -30), adding(id(3, 1), -7)];
        let sum = sum(id(4, 1), &stock(&lost), &stock([]), None);
        assert_eq!([&lost[..0], &lost[1..], &lost].map(|had| stock(had).needs_advice_on(&sum)), [false, true, false]);
        let mut record = stock([&lost[1], &sum]);
        assert_eq!(shown(&record), (56, Some(93)));
        record.apply(&edit(id(5, 1), counting(63), &record));
        assert_eq!(shown(&record), (63, None));
    }

    #[test]
    fn a_count_is_exact_when_a_part_of_a_sum_turns_up() {
        let lost = [adding(id(2, 1), -30), adding(id(3, 1), -7)];
        let record = stock([&sum(id(4, 1), &stock(&lost), &stock([]), None), &lost[1]]);
        assert_eq!(shown(&record), (63, None), "the count is in dispute");
    }

    #[test]
    fn a_recount_stands_when_a_part_of_a_sum_turns_up_after_it() {
        let lost = [adding(id(2, 1), -30), adding(id(2, 2), -7)];
        let mut record = stock([&sum(id(4, 1), &stock(&lost), &stock([]), None)]);
        record.apply(&edit(id(5, 1), counting(63), &record));
        assert_eq!(shown(&record), (63, None));
        record.apply(&lost[0]);
        assert_eq!(shown(&record), (63, None), "the amount has counted twice");
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 300, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        /// One survivor had two of three amounts, another had all, and a third knew the first by itself.
        #[test]
        fn sums_stand_ins_and_originals_count_once_in_any_order(order in Just(vec![0, 0, 0, 1, 2, 3]).prop_shuffle()) {
            let lost = [(1, -30), (2, -7), (3, -1)].map(|(seq, amount)| adding(id(2, seq), amount));
            let [narrow, wide] = [2, 3].map(|had| sum(id(10 + had, 1), &stock(&lost[..had as usize]), &stock([]), None));
            let again = [narrow, wide, setting(id(5, 1), lost[0].markers())];
            let (mut record, mut originals, mut known) = (stock([]), 0, 0);
            for next in order {
                originals += usize::from(next == 0_usize);
                let mut turned_up = TurnedUp::default();
                lost[..originals].iter().for_each(|edit| turned_up.add(edit));
                match next {
                    0 => record.apply(&lost[originals - 1]),
                    1 | 2 => record.apply(&again[next - 1].following(&turned_up)),
                    _ => record.apply(&again[2]),
                }
                known = known.max([originals, 2, 3, 1][next]);
                prop_assert_eq!(shown(&record), ([100, 70, 63, 62][known], None));
            }
            prop_assert_eq!(shown(&record), (62, None));
            prop_assert_eq!(record, stock(lost.iter().chain(&again)));
        }
    }
}
