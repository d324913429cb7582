//! Twin supplies are one stock, and act as one record would.
//!
//! Every amount that any copy has had counts once. A count includes the amounts that its writer had seen, and stands
//! until a later count replaces it, on whichever copy. A record knows both facts of its own counts. For those of its
//! twins, a count is written with the notes `TWINS_COUNTED` and `TWINS_REPLACED`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Age, RecordId, RecordView, UpdateId, ValueView};
use serde::Deserialize;
use serde_json::{Value, json};

use super::super::cells::Cell;
use super::super::rows::AsOf;
use super::super::stored::Stored;
use super::origin::{Corrections, Origin};
use crate::stock::QUANTITY;

/// Written with a count: for each twin, the sum of every amount that it had had by then.
pub const TWINS_COUNTED: &str = "imported-twins";
/// Written with a count: the twins' counts that it takes the place of. Without it, those are the first counts of the
/// twins in `TWINS_COUNTED`.
pub const TWINS_REPLACED: &str = "imported-twins/replaced";

/// What the two notes of one count say.
struct Note {
    by: Option<UpdateId>,
    at: i64,
    included: BTreeMap<RecordId, i64>,
    replaced: BTreeSet<UpdateId>,
}

/// A row that has been imported for a copy.
struct ImportedRow {
    by: Option<UpdateId>,
    key: Option<String>,
    quantity: u32,
    as_of: Option<AsOf>,
}

/// One of a stock's records.
struct Supply {
    id: RecordId,
    origin: Origin,
    corrections: Corrections,
    age: Age,
    has_only_imports: bool,
    counts: Vec<ValueView>,
    rows: Vec<ImportedRow>,
    notes: Vec<Note>,
}

impl Supply {
    fn of(stored: &Stored) -> Self {
        let note = |sums: &ValueView| {
            let included = BTreeMap::<RecordId, i64>::deserialize(&sums.value).unwrap_or_default();
            let listed = stored.values(TWINS_REPLACED).find(|list| list.by == sums.by);
            let listed = listed.and_then(|list| BTreeSet::deserialize(&list.value).ok());
            let replaced = listed.unwrap_or_else(|| included.keys().copied().collect());
            Note { by: sums.by, at: sums.at, included, replaced }
        };
        let rows = stored.marks.iter().map(|mark| ImportedRow {
            by: mark.by,
            key: mark.key.map(String::from),
            quantity: mark.digests[Cell::Quantity],
            as_of: mark.as_of,
        });
        Self {
            id: stored.id.record,
            origin: Origin::of(stored),
            corrections: Corrections::of(stored),
            age: stored.view.age,
            has_only_imports: stored.view.version.updates as usize <= stored.marks.len(),
            counts: stored.values(QUANTITY).cloned().collect(),
            rows: rows.collect(),
            notes: stored.values(TWINS_COUNTED).map(note).collect(),
        }
    }

    fn added(&self) -> i64 {
        self.counts.iter().find_map(|count| count.added).unwrap_or(0)
    }

    /// The least is that of the copy which is listed.
    fn rank(&self) -> impl Ord {
        (Reverse(self.corrections.weight()), Reverse(self.rows.len()), self.has_only_imports, self.id)
    }
}

/// One of a copy's current counts.
#[derive(Clone, Copy)]
struct Count<'a> {
    on: &'a Supply,
    value: &'a ValueView,
}

impl<'a> Count<'a> {
    /// The number that it was set to.
    fn number(self) -> Option<i64> {
        self.value.counted.or(self.value.value.as_i64())
    }

    /// What its own copy has had since.
    fn amounts_since(self) -> i64 {
        self.value.value.as_i64().zip(self.number()).map_or(0, |(now, then)| now.saturating_sub(then))
    }

    fn row(self) -> Option<&'a ImportedRow> {
        self.on.rows.iter().find(|row| row.by == self.value.by)
    }

    fn as_of(self) -> Option<AsOf> {
        self.row()?.as_of
    }

    fn note(self) -> Option<&'a Note> {
        self.on.notes.iter().find(|note| note.by == self.value.by)
    }

    fn is_named_in(self, note: &Note) -> bool {
        self.value.by.is_some_and(|by| note.replaced.contains(&by))
    }

    /// How much of a twin's amounts it includes: as its own note says, or else that of a count which it has replaced.
    fn included(self, twin: &Supply) -> i64 {
        let is_inherited = |note: &&Note| {
            self.value.by != Some(self.on.id)
                && note.at <= self.value.at
                && self.on.counts.iter().all(|count| count.by != note.by)
        };
        let note = self.note().or_else(|| self.on.notes.iter().filter(is_inherited).max_by_key(|note| note.at));
        note.and_then(|note| note.included.get(&twin.id)).copied().unwrap_or(0)
    }

    fn is_same_stocktake(self, other: Self) -> bool {
        let follows = |later: Self, earlier: Self| later.note().is_some_and(|note| earlier.is_named_in(note));
        let date = |count: Self| count.as_of().map(|as_of| as_of.first);
        self.on.id != other.on.id
            && (self.number(), date(self)) == (other.number(), date(other))
            && !follows(self, other)
            && !follows(other, self)
    }

    /// Whether this would have replaced a count on another copy, had they been on one.
    fn outdates(self, other: Self) -> bool {
        let Some(theirs) = other.row() else { return false };
        let is_later = |a: Option<AsOf>, b: Option<AsOf>| a.zip(b).is_some_and(|(a, b)| a.first > b.last);
        let is_first = other.value.by == Some(other.on.id);
        let is_their_row = |ours: &ImportedRow| {
            ours.key == theirs.key
                || (is_first && ours.quantity == theirs.quantity && !is_later(theirs.as_of, ours.as_of))
        };
        is_later(self.as_of(), theirs.as_of)
            || (self.on.rows.iter().any(is_their_row) && !is_later(theirs.as_of, self.as_of()))
            || (self.row().is_none() && is_first && other.value.at <= self.value.at)
    }
}

/// One counting of the stock, which several copies may have been given.
struct Stocktake<'a>(Vec<Count<'a>>);

impl Stocktake<'_> {
    /// What has been received or handed out since, on any of the copies.
    fn amounts_since(&self, copies: &[&Supply]) -> i64 {
        let since = |copy: &&Supply| match self.0.iter().find(|count| count.on.id == copy.id) {
            Some(own) => own.amounts_since(),
            None => {
                let included = self.0.iter().map(|count| count.included(copy)).find(|&sum| sum != 0);
                copy.added().saturating_sub(included.unwrap_or(0))
            }
        };
        copies.iter().map(since).fold(0, i64::saturating_add)
    }

    /// Two counts that one copy has in dispute stay so.
    fn outdates(&self, other: &Self) -> bool {
        let pairs = || self.0.iter().flat_map(|&ours| other.0.iter().map(move |&theirs| (ours, theirs)));
        pairs().all(|(ours, theirs)| ours.on.id != theirs.on.id) && pairs().any(|(ours, theirs)| ours.outdates(theirs))
    }

    /// What it makes the stock now. A count that a program has written does not say whether it includes the twins'
    /// amounts, so it gives both answers.
    fn values(&self, copies: &[&Supply]) -> Vec<ValueView> {
        let first = self.0[0];
        let Some(number) = first.number() else { return vec![first.value.clone()] };
        let with = |since: i64| ValueView {
            value: number.saturating_add(since).into(),
            counted: (since != 0 || self.0.iter().any(|count| count.value.counted.is_some())).then_some(number),
            ..first.value.clone()
        };
        let is_silent = self.0.iter().all(|count| count.row().is_none() && count.note().is_none());
        let own = Vec::from_iter(self.0.iter().map(|count| count.on));
        let without_twins = is_silent.then(|| ValueView { by: None, ..with(self.amounts_since(&own)) });
        [with(self.amounts_since(copies))].into_iter().chain(without_twins).collect()
    }
}

/// The counts that stand among a stock's copies, with every amount since. There are several only in a dispute.
fn counts_of(copies: &[&Supply]) -> Vec<ValueView> {
    let mut all = Vec::<Stocktake>::new();
    for count in copies.iter().flat_map(|&on| on.counts.iter().map(move |value| Count { on, value })) {
        match all.iter_mut().find(|it| it.0.iter().all(|other| other.is_same_stocktake(count))) {
            Some(same) => same.0.push(count),
            None => all.push(Stocktake(vec![count])),
        }
    }
    let is_replaced = |count: &Count| copies.iter().flat_map(|copy| &copy.notes).any(|note| count.is_named_in(note));
    let unreplaced: Vec<_> = all.iter().filter(|it| !it.0.iter().all(is_replaced)).collect();
    let latest = unreplaced.iter().copied().filter(|it| !unreplaced.iter().any(|other| other.outdates(it))).collect();
    // Copies that were given two files in opposite orders each outdate the other.
    let standing = [latest, unreplaced, all.iter().collect()].into_iter().find(|some: &Vec<_>| !some.is_empty());
    let mut counts = Vec::<ValueView>::new();
    for count in standing.into_iter().flatten().flat_map(|stocktake| stocktake.values(copies)) {
        if counts.iter().all(|other| other.value != count.value) {
            counts.push(count);
        }
    }
    counts
}

#[derive(Default)]
pub struct Stocks {
    supplies: BTreeMap<RecordId, Supply>,
    by_key: BTreeMap<String, Vec<RecordId>>,
}

impl Stocks {
    pub fn note(&mut self, stored: &Stored) {
        if stored.marks.iter().any(|mark| mark.key.is_some()) {
            let supply = Supply::of(stored);
            supply.origin.keys().for_each(|key| self.by_key.entry(key).or_default().push(supply.id));
            self.supplies.insert(supply.id, supply);
        }
    }

    /// The records of this one's stock, with the one that is listed first. A twin that staff have corrected in another
    /// way than that one is a stock of its own.
    fn copies(&self, id: RecordId) -> Vec<&Supply> {
        let (mut twins, mut next) = (Vec::from_iter(self.supplies.get(&id)), 0);
        while let Some(&twin) = twins.get(next) {
            for other in twin.origin.keys().flat_map(|key| &self.by_key[&key]).map(|id| &self.supplies[id]) {
                if twins.iter().all(|known| known.id != other.id) && twin.origin.is_twin_of(&other.origin) {
                    twins.push(other);
                }
            }
            next += 1;
        }
        twins.sort_by_key(|twin| twin.rank());
        let listed_as =
            |copy: &Supply| twins.iter().find(|it| it.corrections.include(&copy.corrections)).map(|it| it.id);
        twins.iter().copied().filter(|copy| listed_as(copy) == listed_as(&self.supplies[&id])).collect()
    }

    /// The ids of `copies`, or nothing if there is only one.
    pub fn twins_of(&self, id: RecordId) -> Vec<RecordId> {
        let copies = self.copies(id);
        copies.iter().filter(|_| copies.len() > 1).map(|copy| copy.id).collect()
    }

    pub fn with_twins(&self) -> impl Iterator<Item = RecordId> {
        self.supplies.keys().copied().filter(|&id| !self.twins_of(id).is_empty())
    }

    /// Gives the copy that is listed the counts of the whole stock, and the notes that a new count would have.
    pub fn merge_into(&self, supply: &mut RecordView) {
        let copies = self.copies(supply.id);
        let Some((own, twins)) = copies.split_first().filter(|(own, _)| own.id == supply.id) else { return };
        if twins.is_empty() && own.notes.is_empty() {
            return;
        }
        if let Some(counts) = supply.fields.get_mut(QUANTITY) {
            counts.retain(|count| count.removed);
            counts.splice(..0, counts_of(&copies));
        }
        // What earlier notes say of twins that this device lacks still holds.
        let mut included: BTreeMap<_, _> = own.notes.iter().flat_map(|note| note.included.clone()).collect();
        included.extend(twins.iter().map(|twin| (twin.id, twin.added())));
        let lacks_a_twin = included.len() > twins.len();
        let earlier = own.notes.iter().filter(|_| lacks_a_twin).flat_map(|note| note.replaced.iter().copied());
        let current = twins.iter().flat_map(|twin| &twin.counts).filter_map(|count| count.by);
        let replaced: BTreeSet<_> = current.chain(earlier).collect();
        for (field, value) in [(TWINS_COUNTED, json!(included)), (TWINS_REPLACED, json!(replaced))] {
            supply.fields.insert(field.into(), vec![ValueView { value, ..ValueView::default() }]);
        }
        let used = twins.iter().filter(|twin| !twin.has_only_imports).map(|twin| twin.age);
        supply.age = used.fold(supply.age, |a, b| if b.at > a.at { b } else { a });
    }
}

/// Whether this count of a merged supply is on one of its twins.
pub fn is_a_twins(merged: &RecordView, count: &ValueView) -> bool {
    merged.value(TWINS_REPLACED).and_then(Value::as_array).is_some_and(|ids| ids.contains(&json!(count.by)))
}

/// The notes to write with a new count of a merged supply, which replaces all its counts but those that are `kept`.
pub fn notes_for_a_count(merged: &RecordView, kept: &BTreeSet<UpdateId>) -> Vec<(String, Value)> {
    let Some((included, all)) = merged.value(TWINS_COUNTED).zip(merged.value(TWINS_REPLACED)) else {
        return Vec::new();
    };
    let replaced = &BTreeSet::deserialize(all).unwrap_or_default() - kept;
    vec![(TWINS_COUNTED.into(), included.clone()), (TWINS_REPLACED.into(), json!(replaced))]
}
