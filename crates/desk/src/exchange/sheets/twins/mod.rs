//! Devices that import one file while they are apart each make an entry of every row. Those entries are *twins*.
//!
//! A twin that nobody has touched since adds nothing, so it is left out of lists, searches, exports and later imports.
//! Every device keeps the same one: any that has been touched, or else the first of those that have had the most imports.
//! Nothing is written, so if a twin that
//! was left out proves to have been used elsewhere, it is simply shown again.
//!
//! Twin supplies are one stock, so what has been received or handed out on any of them counts on the one that is kept.
//! If they come from two versions of a file and their counts or beds differ, the one that is kept shows both, as a dispute.
//!
//! A page or a search may have only one of two twins, so those ask [`Twins::around`], which looks up the rest.

mod look_up;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, Kind, RecordId, RecordView, ValueView, WITHHELD};
use floodline_sheets::comparable;

use super::cells::{Cell, digest};
use super::merge::is_marked;
use super::stored::{Mark, Stored, cell_text};
use crate::fields::field;
use crate::stock::QUANTITY;

/// Written with an imported stocktake: the sum of the amounts that it had seen on each twin, and takes the place of.
pub const TWINS_COUNTED: &str = "imported-twins";

/// Each group of twins, under each of its `keys`.
#[derive(Default)]
pub struct Twins(BTreeMap<String, Group>);

struct Group {
    /// The entry that is kept, after whether it is untouched, how many rows it has had, and whether it has no amounts.
    kept: (bool, (Reverse<usize>, bool), EntryId),
    /// Its `main_field` was imported, so it says which of the others' amounts it includes.
    takes_amounts: bool,
    /// When its `main_field` was last written.
    counted_at: Option<i64>,
    /// For each untouched supply that has had amounts: their sum, and the age of the last.
    amounts: BTreeMap<RecordId, (i64, floodline_api::Age)>,
    /// For each untouched twin: the count or the guest as imported, and the last second of that row's date.
    counts: BTreeMap<RecordId, (ValueView, Option<i64>)>,
}

fn amounts(supply: &RecordView) -> i64 {
    let count = supply.values("quantity").next();
    count.and_then(|count| Some(count.value.as_i64()?.saturating_sub(count.counted?))).unwrap_or(0)
}

fn is_later(mark: &Mark, as_of: Option<i64>) -> bool {
    mark.as_of.zip(as_of).is_some_and(|(ours, theirs)| ours.first > theirs)
}

/// Whether the count that a twin was imported with still stands against the one that is kept.
fn is_a_rival(kept: &Stored, twin: RecordId, count: &ValueView, as_of: Option<i64>) -> bool {
    let is_current = |by| kept.values(QUANTITY).any(|own| own.by == by);
    let has_count = |mark: &Mark| mark.digests[Cell::Quantity] == digest(&count.value.to_string());
    let settles = |mark: &Mark| {
        (is_current(mark.by) || mark.by == Some(kept.id.record)) && (has_count(mark) || is_later(mark, as_of))
    };
    let has_seen_it = |note: &ValueView| is_current(note.by) && note.value.get(twin.to_string()).is_some();
    twin != kept.id.record && !kept.marks.iter().any(settles) && !kept.values(TWINS_COUNTED).any(has_seen_it)
}

/// Whether `add_amounts` has put this count on the supply, from a twin that differs.
pub(super) fn is_a_twins(supply: &RecordView, count: &ValueView) -> bool {
    supply.value(TWINS_COUNTED).zip(count.by).is_some_and(|(sums, by)| sums.get(by.to_string()).is_some())
}

/// What twins have in common: a row of one file, or equal rows of two versions of a file. They are always in one camp,
/// since two camps may each load the same allocation for a "Gym" of their own.
fn keys<'a>(stored: &'a Stored) -> impl Iterator<Item = String> + 'a {
    stored.marks.iter().flat_map(|mark| row_keys(stored, mark)).chain(entry_key(stored))
}

fn row_keys(stored: &Stored, mark: &Mark) -> Vec<String> {
    let rows = mark.key.map(String::from).into_iter().chain([format!("{} {:?}", mark.digests, stored.id.guest)]);
    rows.map(|row| format!("{row} {}", comparable(&stored.place.camp))).collect()
}

/// What entries have in common whose rows differ only in a count, a bed or a date. An export's ids tell its rows apart.
fn entry_key(stored: &Stored) -> Option<String> {
    let camp = comparable(&stored.place.camp);
    match &stored.id.guest {
        // A guest's field has its name from their place, name, age and id. With no age, another bed may be a namesake's.
        Some(guest) => {
            let Mark { digests, .. } = stored.marks.iter().find(|mark| mark.digests[Cell::Age] != 0)?;
            Some(format!("{guest} {camp} {} {}", digests[Cell::Sex], digests[Cell::Notes]))
        }
        None => {
            let Mark { digests, updates, .. } = stored.marks.iter().find(|mark| mark.by == Some(stored.id.record))?;
            let names = [Cell::Place, Cell::Name, Cell::Unit].map(|cell| comparable(&stored.texts[cell]));
            Some(format!("{names:?} {camp} {} {:?}", digests[Cell::Notes], updates.map(|_| digests[Cell::Id])))
        }
    }
}

/// The field in which twins may differ.
fn main_field(stored: &Stored) -> String {
    stored.id.guest_field().unwrap_or(QUANTITY.into())
}

/// Whether that field has one value, no import has changed the entry's notes, and it has no mark that would be lost.
fn differs_only_by_a_value(stored: &Stored) -> bool {
    let notes = |mark: &Mark| mark.digests[Cell::Notes];
    stored.values(&main_field(stored)).count() == 1
        && stored.marks.iter().all(|mark| notes(mark) == notes(&stored.marks[0]))
        && !is_marked(stored.view, &stored.id.mark(WITHHELD))
}

/// Whether another twin can stand for it. A supply with amounts must be one that any twin can stand for, since its amounts
/// would count twice if it were still listed.
fn is_dispensable(stored: &Stored) -> bool {
    stored.is_untouched() && (amounts(stored.view) == 0 || differs_only_by_a_value(stored))
}

impl Twins {
    /// The twins among these rosters, supplies or summaries of hits, and those of their entries that are redundant.
    pub fn among<'a>(views: impl Iterator<Item = &'a RecordView>, now: i64) -> (Self, BTreeSet<EntryId>) {
        let mut by_place = BTreeMap::<_, Vec<_>>::new();
        for view in views.filter(|view| matches!(view.kind, Some(Kind::Roster | Kind::Supply))) {
            let place = [field(view, "place"), field(view, "item")].map(|it| comparable(&it));
            by_place.entry(place).or_default().push(view);
        }
        // Nearly every place has one record, whose entries then need not be looked at.
        let shared = by_place.into_values().filter(|views| views.iter().any(|view| view.id != views[0].id)).flatten();
        let (stored, mut twins): (Vec<_>, _) =
            (shared.flat_map(|view| Stored::all_in(view, now)).collect(), Self::default());
        stored.iter().for_each(|it| twins.note(it));
        let redundant = stored.iter().filter(|it| twins.is_redundant(it)).map(|it| it.id.clone()).collect();
        (twins, redundant)
    }

    pub(super) fn note(&mut self, stored: &Stored) {
        let (rank, view) = (
            (is_dispensable(stored), (Reverse(stored.marks.len()), amounts(stored.view) == 0), stored.id.clone()),
            stored.view,
        );
        let is_imported = |count: &ValueView| {
            stored.marks.iter().any(|mark| mark.by == count.by)
                || view.values(TWINS_COUNTED).any(|it| it.by == count.by)
                || is_a_twins(view, count)
        };
        let main = main_field(stored);
        let takes_amounts = view.fields.get(&main).is_some_and(|counts| counts.iter().all(is_imported));
        let counted_at =
            view.values(&main).map(|count| count.at).max().or(view.departed.get(&main).map(|left| left.at));
        let first_count =
            view.values(&main).next().filter(|_| rank.0 && differs_only_by_a_value(stored)).map(|count| {
                let value = count.counted.map_or(count.value.clone(), Into::into);
                let as_of = stored.marks.iter().filter_map(|mark| Some(mark.as_of?.last)).max();
                (ValueView { value, counted: None, by: Some(view.id), ..count.clone() }, as_of)
            });
        for key in keys(stored) {
            let new = || Group {
                kept: rank.clone(),
                takes_amounts,
                counted_at,
                amounts: BTreeMap::new(),
                counts: BTreeMap::new(),
            };
            let group = self.0.entry(key).or_insert_with(new);
            if rank < group.kept {
                (group.kept, group.takes_amounts, group.counted_at) = (rank.clone(), takes_amounts, counted_at);
            }
            group.counts.extend(first_count.clone().map(|count| (view.id, count)));
            group.amounts.extend((rank.0 && amounts(view) != 0).then(|| (view.id, (amounts(view), view.age))));
        }
    }

    pub(super) fn is_redundant(&self, stored: &Stored) -> bool {
        let is_replaced =
            |group: &Group| group.kept.2 != stored.id && (group.takes_amounts || amounts(stored.view) == 0);
        let has_row = |mark| row_keys(stored, mark).iter().filter_map(|key| self.0.get(key)).any(is_replaced);
        // The twin that is kept can show one other value, unless its own was made at a desk before that.
        let has_entry = |group: &Group| {
            let is_shown = |count: &ValueView| group.takes_amounts || Some(count.at) <= group.counted_at;
            is_replaced(group) && differs_only_by_a_value(stored) && stored.values(&main_field(stored)).all(is_shown)
        };
        is_dispensable(stored)
            && (stored.marks.iter().all(has_row)
                || entry_key(stored).and_then(|key| self.0.get(&key)).is_some_and(has_entry))
    }

    /// Puts the bed that a redundant twin has beside that of a guest who is kept, unless their own lists have had it, or
    /// are later.
    pub(super) fn add_beds(&self, roster: &mut RecordView, now: i64) {
        if roster.kind != Some(Kind::Roster) || self.0.is_empty() {
            return;
        }
        let mut rivals = Vec::new();
        for kept in Stored::all_in(roster, now) {
            let group = entry_key(&kept).and_then(|key| self.0.get(&key));
            let own = group.filter(|group| group.takes_amounts && group.kept.2 == kept.id);
            for (guest, as_of) in own.iter().flat_map(|group| group.counts.values()) {
                let bed = digest(&cell_text(&guest.value["bed"]));
                if bed != 0 && !kept.marks.iter().any(|mark| mark.digests[Cell::Bed] == bed || is_later(mark, *as_of)) {
                    rivals.push((main_field(&kept), guest.clone()));
                }
            }
        }
        rivals.into_iter().for_each(|(field, guest)| roster.fields.entry(field).or_default().push(guest));
    }

    /// Adds its redundant twins' amounts to a supply that is kept, and puts their sums in `TWINS_COUNTED`. Their
    /// counts that differ from its own, and that no stocktake has replaced, are put beside it.
    pub fn add_amounts(&self, supply: &mut RecordView, now: i64) {
        if supply.kind != Some(Kind::Supply) || self.0.is_empty() {
            return;
        }
        let stored = Stored::all_in(supply, now);
        let groups = stored.iter().flat_map(keys).filter_map(|key| self.0.get(&key));
        let own: Vec<_> = groups.filter(|group| group.takes_amounts && group.kept.2.record == supply.id).collect();
        let others: BTreeMap<_, _> =
            own.iter().flat_map(|group| &group.amounts).filter(|(id, _)| **id != supply.id).collect();
        let counts = own.iter().flat_map(|group| &group.counts);
        let rivals: BTreeMap<_, _> =
            counts.filter(|(id, (count, as_of))| is_a_rival(&stored[0], **id, count, *as_of)).collect();
        if others.is_empty() && rivals.is_empty() && !supply.fields.contains_key(TWINS_COUNTED) {
            return;
        }
        let sums = rivals
            .keys()
            .map(|id| (id.to_string(), 0))
            .chain(others.iter().map(|(id, (sum, _))| (id.to_string(), *sum)))
            .collect();
        let own_amounts = amounts(supply);
        let total = |sums: &serde_json::Value| {
            let sums = sums.as_object().into_iter().flat_map(|sums| sums.values());
            sums.filter_map(|sum| sum.as_i64()).fold(0, i64::saturating_add)
        };
        let notes = supply.fields.remove(TWINS_COUNTED).unwrap_or_default();
        for count in supply.fields.get_mut("quantity").into_iter().flatten() {
            let Some(own) = count.value.as_i64() else { continue };
            let included = notes.iter().find(|note| note.by == count.by).map_or(0, |note| total(&note.value));
            count.counted = count.counted.or(Some(own));
            count.value = own.saturating_add(total(&sums)).saturating_sub(included).into();
        }
        for (rival, _) in rivals.into_values() {
            let (counted, counts) = (rival.value.as_i64(), supply.fields.entry(QUANTITY.into()).or_default());
            let value = counted.map(|it| it.saturating_add(own_amounts).saturating_add(total(&sums))).into();
            if counts.iter().all(|count| count.value != value) {
                counts.push(ValueView { value, counted, ..rival.clone() });
            }
        }
        supply.fields.insert(TWINS_COUNTED.into(), vec![ValueView { value: sums, ..ValueView::default() }]);
        supply.age = others.values().map(|(_, age)| *age).fold(supply.age, |a, b| if b.at > a.at { b } else { a });
    }
}
