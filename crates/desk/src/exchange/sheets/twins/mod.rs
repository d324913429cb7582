//! Devices that import one file while they are apart each make an entry of every row. Those entries are *twins*.
//!
//! A twin that nobody has touched since adds nothing, so it is left out of lists, searches, exports and later imports.
//! Every device keeps the same one: any that has been touched, or else the first of those that have had the most imports.
//! Nothing is written, so if a twin that
//! was left out proves to have been used elsewhere, it is simply shown again.
//!
//! Twin supplies are one stock, so what has been received or handed out on any of them counts on the one that is kept.
//! If they come from two versions of a file and their counts, beds or notes differ, the one that is kept shows both, as a dispute.
//!
//! A page or a search may have only one of two twins, so those ask [`Twins::around`], which looks up the rest.

mod copies;
mod look_up;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, IMPORT_KEY, ITEM, Kind, Place, RecordId, RecordView, ValueView, WITHHELD};
use floodline_sheets::comparable;

use self::copies::Twin;
use super::cells::{Cell, digest};
use super::merge::is_marked;
use super::stored::{Mark, Stored, cell_text};
use crate::fields::{field, text};
use crate::ids::fingerprint;
use crate::stock::QUANTITY;

/// Written with an imported stocktake: the sum of the amounts that it had seen on each twin, and takes the place of.
pub const TWINS_COUNTED: &str = "imported-twins";

#[derive(Default)]
pub struct Twins {
    /// Each group of twins, under each of its `keys`.
    groups: BTreeMap<String, Group>,
    /// What each entry that has a twin says.
    copies: BTreeMap<EntryId, Twin>,
}

/// The least of a group's is that of the entry which is kept.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_dispensable: bool,
    is_still_here: bool,
    is_unmarked: bool,
    has_no_verdict: bool,
    rows: Reverse<usize>,
    has_no_amounts: bool,
    id: EntryId,
}

struct Group {
    kept: Rank,
    /// The entries that are not kept.
    others: Vec<EntryId>,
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
    stored.marks.iter().flat_map(|mark| row_keys(stored, mark)).chain(entry_keys(stored))
}

fn row_keys(stored: &Stored, mark: &Mark) -> Vec<String> {
    let rows = mark.key.map(String::from).into_iter().chain([format!("{} {:?}", mark.digests, stored.id.guest)]);
    rows.map(|row| format!("{row} {}", comparable(&stored.place.camp))).collect()
}

/// Stands for a roster's place, or for a supply's place and item. An import writes it as the `IMPORT_KEY` of each record
/// that it makes, so that the device can find that record's twins even after one has been renamed.
pub(super) fn record_key(place: &Place, item: &str) -> String {
    fingerprint([&place.camp, &place.name, item].map(comparable).iter().map(String::as_str))
}

/// The `record_key` that a supply was imported with, if that is known. One that has been moved beside another is a second pile.
fn first_record_key(view: &RecordView) -> Option<String> {
    let is_unchanged =
        ["place", "camp", ITEM].iter().flat_map(|name| view.values(name)).all(|it| it.by == Some(view.id));
    view.value(IMPORT_KEY).map(text).or_else(|| is_unchanged.then(|| record_key(&Place::of(view), &field(view, ITEM))))
}

/// What entries have in common whose rows differ only in a count, a bed, a date or notes. An export's ids tell its rows
/// apart.
fn entry_keys(stored: &Stored) -> Vec<String> {
    let first = stored.marks.iter().find(|mark| stored.id.guest.is_some() || mark.by == Some(stored.id.record));
    let Some(Mark { digests, updates, .. }) = first else { return Vec::new() };
    match &stored.id.guest {
        // A guest's field has its name from their place, name, age and id. With no age, another bed or note
        // may be a namesake's.
        Some(guest) => {
            let details = stored
                .marks
                .iter()
                .all(|mark| mark.digests[Cell::Age] == 0)
                .then_some([Cell::Bed, Cell::Notes].map(|cell| digests[cell]));
            vec![format!("{guest} {} {} {details:?}", comparable(&stored.place.camp), digests[Cell::Sex])]
        }
        None => {
            let (unit, id) = (comparable(&stored.texts[Cell::Unit]), updates.map(|_| digests[Cell::Id]));
            first_record_key(stored.view).iter().map(|key| format!("{key} {unit} {id:?}")).collect()
        }
    }
}

/// The field in which twins may differ.
fn main_field(stored: &Stored) -> String {
    stored.id.guest_field().unwrap_or(QUANTITY.into())
}

/// Whether that field has one value, and the entry has no mark that would be lost.
fn differs_only_by_a_value(stored: &Stored) -> bool {
    stored.values(&main_field(stored)).count() == 1 && !is_marked(stored.view, &stored.id.mark(WITHHELD))
}

/// Those of these records that share one of their `record_keys` with another.
fn sharing_a_key<'a>(views: impl Iterator<Item = &'a RecordView>) -> BTreeMap<RecordId, &'a RecordView> {
    let mut by_key = BTreeMap::<_, BTreeMap<_, _>>::new();
    for view in views.filter(|view| matches!(view.kind, Some(Kind::Roster | Kind::Supply))) {
        for key in Twins::record_keys(view) {
            by_key.entry(key).or_default().insert(view.id, view);
        }
    }
    by_key.into_values().filter(|views| views.len() > 1).flatten().collect()
}

/// Whether another twin can stand for it. A supply with amounts must be one that any twin can stand for, since its amounts
/// would count twice if it were still listed.
fn is_dispensable(stored: &Stored) -> bool {
    stored.is_untouched() && (amounts(stored.view) == 0 || differs_only_by_a_value(stored))
}

impl Twins {
    /// The `record_key` that a record has now, and the one that it was imported with. Twins' records share one.
    pub fn record_keys(view: &RecordView) -> BTreeSet<String> {
        let imported = view.values(IMPORT_KEY).map(|key| text(&key.value));
        imported.chain([record_key(&Place::of(view), &field(view, ITEM))]).collect()
    }

    /// The twins among these whole rosters or supplies, and those of their entries that are redundant.
    pub fn among<'a>(views: impl Iterator<Item = &'a RecordView>, now: i64) -> (Self, BTreeSet<EntryId>) {
        // Nearly every place has one record, whose entries then need not be looked at.
        let (stored, mut twins): (Vec<_>, _) =
            (sharing_a_key(views).into_values().flat_map(|view| Stored::all_in(view, now)).collect(), Self::default());
        stored.iter().for_each(|it| twins.note(it));
        stored.iter().for_each(|it| twins.note_copy(it));
        let redundant = stored.iter().filter(|it| twins.is_redundant(it)).map(|it| it.id.clone()).collect();
        (twins, redundant)
    }

    pub(super) fn note(&mut self, stored: &Stored) {
        let view = stored.view;
        let rank = Rank {
            is_dispensable: is_dispensable(stored),
            is_still_here: stored.left_at().is_none(),
            is_unmarked: !is_marked(view, &stored.id.mark(WITHHELD)),
            has_no_verdict: !stored.has_a_verdict(),
            rows: Reverse(stored.marks.len()),
            has_no_amounts: amounts(view) == 0,
            id: stored.id.clone(),
        };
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
            view.values(&main).next().filter(|_| rank.is_dispensable && differs_only_by_a_value(stored)).map(|count| {
                let value = count.counted.map_or(count.value.clone(), Into::into);
                let as_of = stored.marks.iter().filter_map(|mark| Some(mark.as_of?.last)).max();
                (ValueView { value, counted: None, by: Some(view.id), ..count.clone() }, as_of)
            });
        for key in keys(stored) {
            let new = || Group {
                kept: rank.clone(),
                others: Vec::new(),
                takes_amounts,
                counted_at,
                amounts: BTreeMap::new(),
                counts: BTreeMap::new(),
            };
            let group = self.groups.entry(key).or_insert_with(new);
            if rank.id != group.kept.id && !group.others.contains(&rank.id) {
                group.others.push((&rank).max(&group.kept).id.clone());
            }
            if rank < group.kept {
                (group.kept, group.takes_amounts, group.counted_at) = (rank.clone(), takes_amounts, counted_at);
            }
            group.counts.extend(first_count.clone().map(|count| (view.id, count)));
            group
                .amounts
                .extend((rank.is_dispensable && amounts(view) != 0).then(|| (view.id, (amounts(view), view.age))));
        }
    }

    pub(super) fn is_redundant(&self, stored: &Stored) -> bool {
        let is_replaced =
            |group: &Group| group.kept.id != stored.id && (group.takes_amounts || amounts(stored.view) == 0);
        let has_row = |mark| row_keys(stored, mark).iter().filter_map(|key| self.groups.get(key)).any(is_replaced);
        // The twin that is kept can show one other value, unless its own was made at a desk before that.
        let has_entry = |group: &Group| {
            let is_shown = |count: &ValueView| group.takes_amounts || Some(count.at) <= group.counted_at;
            is_replaced(group) && differs_only_by_a_value(stored) && stored.values(&main_field(stored)).all(is_shown)
        };
        // A mark that staff have set keeps a twin on the lists, where it can be lifted, but not once its guest has left.
        let has_left = || stored.is_as_listed() && self.groups_of(stored).any(|group| !group.kept.is_still_here);
        (is_dispensable(stored) || has_left())
            && (stored.marks.iter().all(has_row)
                || entry_keys(stored).iter().filter_map(|key| self.groups.get(key)).any(has_entry))
    }

    fn groups_of<'a>(&'a self, stored: &'a Stored) -> impl Iterator<Item = &'a Group> {
        keys(stored).filter_map(|key| self.groups.get(&key))
    }

    /// Puts the bed that a redundant twin has beside that of a guest who is kept, unless their own lists have had it, or
    /// are later.
    pub(super) fn add_beds(&self, roster: &mut RecordView, now: i64) {
        if roster.kind != Some(Kind::Roster) || self.groups.is_empty() {
            return;
        }
        let mut rivals = Vec::new();
        for kept in Stored::all_in(roster, now) {
            let group = entry_keys(&kept).first().and_then(|key| self.groups.get(key));
            let own = group.filter(|group| group.takes_amounts && group.kept.id == kept.id);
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
        if supply.kind != Some(Kind::Supply) || self.groups.is_empty() {
            return;
        }
        let stored = Stored::all_in(supply, now);
        let groups = stored.iter().flat_map(keys).filter_map(|key| self.groups.get(&key));
        let own: Vec<_> = groups.filter(|group| group.takes_amounts && group.kept.id.record == supply.id).collect();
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
