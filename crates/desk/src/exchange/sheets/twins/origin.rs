//! Which supplies are twins: those that were made for one item at one place, by imports that did not know of each other.
//! What has been done to them since does not matter.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{CAMP, IMPORT_KEY, ITEM, Place, RecordView};
use floodline_sheets::comparable;

use super::super::cells::{Cell, Digests};
use super::super::rows::Row;
use super::super::stored::{IMPORTED, Stored, cell_text};
use super::record_key;
use crate::entry::NOTES;
use crate::fields::{field, text};
use crate::stock::QUANTITY;

/// On a supply that was imported though its device had one of the same origin, which had been moved: a number that no
/// such supply had.
pub const PILE: &str = "imported-pile";

/// The row that made a supply.
struct FirstRow {
    key: Option<String>,
    /// The `record_key` of its place and item. Releases up to 0.2.0 did not store it, so a renaming loses it.
    record_key: Option<String>,
    digests: Digests,
    /// An export's ids tell its rows apart.
    exported_id: Option<u32>,
    pile: u64,
}

pub struct Origin {
    /// Nothing for a supply that was made at the desk.
    first: Option<FirstRow>,
    /// The keys of all its rows.
    rows: BTreeSet<String>,
    camp: String,
    unit: String,
}

fn first_record_key(view: &RecordView) -> Option<String> {
    let is_unchanged = ["place", CAMP, ITEM].iter().flat_map(|name| view.values(name)).all(|it| it.by == Some(view.id));
    view.value(IMPORT_KEY).map(text).or_else(|| is_unchanged.then(|| record_key(&Place::of(view), &field(view, ITEM))))
}

/// Stands for a row's place and item, exactly as they were written.
pub fn written_key(camp: &str, digests: &Digests, is_a_supply: bool) -> String {
    format!("{camp} {} {:?}", digests[Cell::Place], is_a_supply.then_some(digests[Cell::Name]))
}

impl Origin {
    pub fn of(stored: &Stored) -> Self {
        let view = stored.view;
        let first = stored.marks.iter().find(|mark| mark.by.is_some_and(|by| view.is_create(by)));
        let first = first.or(stored.marks.first().filter(|_| view.fields.contains_key(IMPORT_KEY)));
        let first = first.map(|mark| FirstRow {
            key: mark.key.map(String::from),
            record_key: first_record_key(view),
            digests: mark.digests.clone(),
            exported_id: mark.updates.map(|_| mark.digests[Cell::Id]),
            pile: view.value(PILE).and_then(|pile| pile.as_u64()).unwrap_or(0),
        });
        let rows = stored.marks.iter().filter_map(|mark| mark.key.map(String::from)).collect();
        Self { first, rows, camp: comparable(&stored.place.camp), unit: comparable(&stored.texts[Cell::Unit]) }
    }

    /// That of the supply which this row would make.
    fn of_row(row: &Row, place: &Place, pile: u64) -> Self {
        let first = FirstRow {
            key: None,
            record_key: Some(record_key(place, &row.texts[Cell::Name])),
            digests: row.digests.clone(),
            exported_id: row.version.as_ref().and_then(|version| version.updates).map(|_| row.digests[Cell::Id]),
            pile,
        };
        let (camp, unit) = (comparable(&place.camp), comparable(&row.texts[Cell::Unit]));
        Self { first: Some(first), rows: BTreeSet::new(), camp, unit }
    }

    /// Twins share at least one of these.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        let first =
            self.first.iter().flat_map(|it| [it.record_key.clone(), Some(written_key(&self.camp, &it.digests, true))]);
        first.flatten().chain(self.rows.iter().map(|row| format!("{row} {}", self.camp)))
    }

    /// Two camps may each load the same allocation for a "Gym" of their own, so a shared row counts only within a camp.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        let mut shared = self.rows.intersection(&other.rows);
        let Some((ours, theirs)) = self.first.as_ref().zip(other.first.as_ref()) else {
            return self.camp == other.camp && shared.next().is_some();
        };
        let began_alike = match (&ours.record_key, &theirs.record_key) {
            (Some(ours), Some(theirs)) => ours == theirs,
            _ => written_key(&self.camp, &ours.digests, true) == written_key(&other.camp, &theirs.digests, true),
        };
        if !began_alike {
            return self.camp == other.camp
                && shared.any(|row| ours.key != theirs.key || Some(row) != ours.key.as_ref());
        }
        let has_same_unit = self.unit == other.unit || ours.digests[Cell::Unit] == theirs.digests[Cell::Unit];
        shared.next().is_some() || (has_same_unit && (ours.pile, ours.exported_id) == (theirs.pile, theirs.exported_id))
    }
}

/// The origins of the supplies that an import knows of.
pub struct Origins {
    all: Vec<Origin>,
    by_key: BTreeMap<String, Vec<usize>>,
}

impl Origins {
    pub fn new(stored: &[Stored]) -> Self {
        let all: Vec<_> = stored.iter().filter(|it| it.id.guest.is_none()).map(Origin::of).collect();
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (at, origin) in all.iter().enumerate() {
            origin.keys().for_each(|key| by_key.entry(key).or_default().push(at));
        }
        Self { all, by_key }
    }

    /// The first `PILE` with which a row's new supply is a twin of none of these.
    pub fn free_pile(&self, row: &Row, place: &Place) -> u64 {
        let is_free = |&pile: &u64| {
            let new = Origin::of_row(row, place, pile);
            !new.keys().filter_map(|key| self.by_key.get(&key)).flatten().any(|&at| self.all[at].is_twin_of(&new))
        };
        (0..).find(is_free).expect("the numbers do not run out")
    }
}

/// What has been written on a supply, other than counts and by imports: each field with its value.
pub struct Corrections(BTreeSet<(String, String)>);

fn is_bookkeeping(field: &str) -> bool {
    field.starts_with(IMPORTED) || crate::cases::is_case_field(field)
}

impl Corrections {
    pub fn of(stored: &Stored) -> Self {
        let view = stored.view;
        let is_imported = |by| {
            stored.marks.iter().any(|mark| mark.by == by)
                || (by == Some(view.id) && view.fields.contains_key(IMPORT_KEY))
        };
        let fields = view.fields.iter().filter(|(name, _)| *name != QUANTITY && !is_bookkeeping(name));
        let values = fields.flat_map(|(name, values)| values.iter().map(move |value| (name, value)));
        let written = values.filter(|(_, it)| !is_imported(it.by));
        let mut all: BTreeSet<_> =
            written.map(|(name, it)| (name.clone(), comparable(&cell_text(&it.value)))).collect();
        if view.version.updates as usize > stored.marks.len() {
            let has_lost_its_unit =
                stored.digests[Cell::Unit] == 0 && stored.marks.iter().all(|it| it.digests[Cell::Unit] != 0);
            let unread = view.pending.iter().filter(|name| !name.starts_with(NOTES) && !is_bookkeeping(name));
            all.extend(
                unread.cloned().chain(has_lost_its_unit.then(|| "unit".into())).map(|name| (name, String::new())),
            );
        }
        Self(all)
    }

    pub fn weight(&self) -> usize {
        self.0.len()
    }

    pub fn include(&self, other: &Self) -> bool {
        self.0.is_superset(&other.0)
    }
}
