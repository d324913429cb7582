//! Devices that import one file while they are apart each make an entry of every row. Those entries are *twins*.
//!
//! A twin that nobody has touched since adds nothing, so it is left out of lists, searches, exports and later imports.
//! Every device keeps the same one: any that has been touched, or else the first. Nothing is written, so if a twin that
//! was left out proves to have been used elsewhere, it is simply shown again.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, Kind, RecordView};
use floodline_sheets::comparable;

use super::stored::Stored;
use crate::fields::field;

/// For each of the `keys`, the entry that is kept, after whether it is untouched.
#[derive(Default)]
pub struct Twins(BTreeMap<String, (bool, EntryId)>);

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
    pub fn note(&mut self, stored: &Stored) {
        let rank = (stored.is_untouched(), stored.id.clone());
        for key in keys(stored) {
            let kept = self.0.entry(key).or_insert_with(|| rank.clone());
            *kept = kept.clone().min(rank.clone());
        }
    }

    pub fn is_redundant(&self, stored: &Stored) -> bool {
        stored.is_untouched() && keys(stored).any(|key| self.0.get(&key).is_some_and(|(_, kept)| *kept != stored.id))
    }
}

/// The entries that are redundant among these rosters, supplies or summaries of hits.
pub fn redundant_entries<'a>(views: impl Iterator<Item = &'a RecordView>, now: i64) -> BTreeSet<EntryId> {
    let mut by_place = BTreeMap::<_, Vec<_>>::new();
    for view in views.filter(|view| matches!(view.kind, Some(Kind::Roster | Kind::Supply))) {
        by_place.entry([field(view, "place"), field(view, "item")].map(|it| comparable(&it))).or_default().push(view);
    }
    // Nearly every place has one record, whose entries then need not be looked at.
    let shared = by_place.into_values().filter(|views| views.iter().any(|view| view.id != views[0].id)).flatten();
    let (stored, mut twins): (Vec<_>, _) =
        (shared.flat_map(|view| Stored::all_in(view, now)).collect(), Twins::default());
    stored.iter().for_each(|it| twins.note(it));
    stored.iter().filter(|it| twins.is_redundant(it)).map(|it| it.id.clone()).collect()
}
