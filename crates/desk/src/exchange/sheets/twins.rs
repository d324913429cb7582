//! Devices that import one file while they are apart each make an entry of every row. Those entries are *twins*.
//!
//! A twin that nobody has touched since adds nothing, so it is left out of lists, searches, exports and later imports.
//! Every device keeps the same one: any that has been touched, or else the first. Nothing is written, so if a twin that
//! was left out proves to have been used elsewhere, it is simply shown again.
//!
//! Twin supplies are one stock, so what has been received or handed out on any of them counts on the one that is kept.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, Kind, RecordId, RecordView, ValueView};
use floodline_sheets::comparable;

use super::stored::Stored;
use crate::fields::field;

/// Written with an imported stocktake: the sum of the amounts that it had seen on each twin, and takes the place of.
pub const TWINS_COUNTED: &str = "imported-twins";

/// Each group of twins, under each of its `keys`.
#[derive(Default)]
pub struct Twins(BTreeMap<String, Group>);

struct Group {
    /// The entry that is kept, after whether it is untouched, and whether it has no amounts.
    kept: (bool, bool, EntryId),
    /// Its count was imported, so it says which of the others' amounts it includes.
    takes_amounts: bool,
    /// For each untouched supply that has had amounts: their sum, and the age of the last.
    amounts: BTreeMap<RecordId, (i64, floodline_api::Age)>,
}

fn amounts(supply: &RecordView) -> i64 {
    let count = supply.values("quantity").next();
    count.and_then(|count| Some(count.value.as_i64()?.saturating_sub(count.counted?))).unwrap_or(0)
}

/// What twins have in common: a row of one file, or equal rows of two versions of a file. They are always in one camp,
/// since two camps may each load the same allocation for a "Gym" of their own.
fn keys<'a>(stored: &'a Stored) -> impl Iterator<Item = String> + 'a {
    let equal_row = |digests| format!("{digests} {:?}", stored.id.guest);
    let rows = stored
        .marks
        .iter()
        .flat_map(move |mark| mark.key.map(String::from).into_iter().chain([equal_row(&mark.digests)]));
    rows.map(|row| format!("{row} {}", comparable(&stored.place.camp)))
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
        let (rank, view) = ((stored.is_untouched(), amounts(stored.view) == 0, stored.id.clone()), stored.view);
        let is_imported = |count: &ValueView| stored.marks.iter().any(|mark| mark.by == count.by);
        let takes_amounts = view.fields.get("quantity").is_some_and(|counts| counts.iter().all(is_imported));
        for key in keys(stored) {
            let new = || Group { kept: rank.clone(), takes_amounts, amounts: BTreeMap::new() };
            let group = self.0.entry(key).or_insert_with(new);
            if rank < group.kept {
                (group.kept, group.takes_amounts) = (rank.clone(), takes_amounts);
            }
            group.amounts.extend((rank.0 && amounts(view) != 0).then(|| (view.id, (amounts(view), view.age))));
        }
    }

    pub(super) fn is_redundant(&self, stored: &Stored) -> bool {
        let is_replaced =
            |group: &Group| group.kept.2 != stored.id && (group.takes_amounts || amounts(stored.view) == 0);
        stored.is_untouched() && keys(stored).any(|key| self.0.get(&key).is_some_and(is_replaced))
    }

    /// Adds its redundant twins' amounts to a supply that is kept, and puts their sums in `TWINS_COUNTED`.
    pub fn add_amounts(&self, supply: &mut RecordView, now: i64) {
        if supply.kind != Some(Kind::Supply) || self.0.is_empty() {
            return;
        }
        let stored = Stored::all_in(supply, now);
        let groups = stored.iter().flat_map(keys).filter_map(|key| self.0.get(&key));
        let own = groups.filter(|group| group.takes_amounts && group.kept.2.record == supply.id);
        let others: BTreeMap<_, _> = own.flat_map(|group| &group.amounts).filter(|(id, _)| **id != supply.id).collect();
        if others.is_empty() && !supply.fields.contains_key(TWINS_COUNTED) {
            return;
        }
        let sums = others.iter().map(|(id, (sum, _))| (id.to_string(), *sum)).collect();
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
        supply.fields.insert(TWINS_COUNTED.into(), vec![ValueView { value: sums, ..ValueView::default() }]);
        supply.age = others.values().map(|(_, age)| *age).fold(supply.age, |a, b| if b.at > a.at { b } else { a });
    }
}
