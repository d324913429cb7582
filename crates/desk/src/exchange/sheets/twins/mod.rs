//! Devices that import one file while they are apart each make an entry of every row. Those entries are *twins*.
//!
//! A twin guest whom nobody has touched since adds nothing, and so is left out of lists, searches, exports and later
//! imports. Every device keeps the same one: any that has been touched, or else the first of those that have had the most
//! imports. If their beds or notes differ, that one shows both, as a dispute. Nothing is written, so if a twin that was
//! left out proves to have been used elsewhere, it is simply shown again.
//!
//! Twin supplies are one stock: `origin` says which they are, and `stock` what they count.
//!
//! A page or a search may have only one of two twins, so those ask [`Twins::around`], which looks up the rest.

mod copies;
mod groups;
mod guests;
mod keyless;
mod look_up;
mod origin;
mod stock;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, IMPORT_KEY, ITEM, Kind, Place, RecordId, RecordView, ValueView, WITHHELD, is_a_row_key};
use floodline_sheets::comparable;

use self::copies::Twin;
use self::groups::{Group, Groups, Member, Rank};
pub use self::guests::TwinGuest;
pub use self::keyless::{Keyless, is_keyless};
use self::origin::written_key;
pub(super) use self::origin::{Origins, PILE};
use self::stock::Stocks;
pub(super) use self::stock::{is_a_twins, notes_for_a_count};
use super::cells::{Cell, digest};
use super::merge::is_marked;
use super::rows::Row;
use super::stored::{IMPORTED, Mark, Stored, cell_text};
use crate::fields::{field, text};
use crate::ids::fingerprint;

#[derive(Default)]
pub struct Twins {
    groups: Groups,
    stocks: Stocks,
    /// What each entry that has a twin says.
    copies: BTreeMap<EntryId, Twin>,
    /// Each guest who has a twin, even if they have been erased.
    pub guests: BTreeMap<EntryId, TwinGuest>,
}

fn is_later(mark: &Mark, as_of: Option<i64>) -> bool {
    mark.as_of.zip(as_of).is_some_and(|(ours, theirs)| ours.first > theirs)
}

fn row_keys(stored: &Stored, mark: &Mark) -> Vec<String> {
    floodline_api::row_keys(&stored.place.camp, stored.id.guest.as_deref().unwrap_or_default(), mark.key, &mark.digests)
}

/// Stands for a roster's place, or for a supply's place and item. An import writes it as the `IMPORT_KEY` of each record
/// that it makes, so that the device can find that record's twins even after one has been renamed.
pub(super) fn record_key(place: &Place, item: &str) -> String {
    fingerprint([&place.camp, &place.name, item].map(comparable).iter().map(String::as_str))
}

/// The [`Twins::record_keys`] of a roster that is or was at a row's place in that camp.
pub(super) fn roster_keys(row: &Row, camp: &str) -> [String; 2] {
    let place = Place { name: row.texts[Cell::Place].clone(), camp: camp.into() };
    [record_key(&place, ""), written_key(&comparable(camp), &row.digests, false)]
}

fn guest_field(stored: &Stored) -> String {
    stored.id.guest_field().unwrap_or_default()
}

/// Whether the guest has one value, and no mark that would be lost.
fn differs_only_by_a_value(stored: &Stored) -> bool {
    stored.values(&guest_field(stored)).count() == 1 && !is_marked(stored.view, &stored.id.mark(WITHHELD))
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

impl Twins {
    /// Stand for the place and the item that a record has now, and for those that it was imported with. Twins' records
    /// share one.
    pub fn record_keys(view: &RecordView) -> BTreeSet<String> {
        let (place, imported) = (Place::of(view), view.values(IMPORT_KEY).map(|key| text(&key.value)));
        let marks = view.fields.iter().filter(|(name, _)| name.contains(IMPORTED));
        let marks = marks.flat_map(|(name, values)| values.iter().map(move |value| (name, value)));
        let first = marks.filter(|(_, mark)| mark.value[0].is_string()).min_by_key(|(_, mark)| (mark.at, mark.by));
        let written = first.and_then(|(name, mark)| Mark::read(name, mark));
        let written =
            written.map(|it| written_key(&comparable(&place.camp), &it.digests, view.kind == Some(Kind::Supply)));
        imported.chain(written).chain([record_key(&place, &field(view, ITEM))]).collect()
    }

    /// The twins among these whole rosters or supplies, and those of their entries that are redundant.
    pub fn among<'a>(views: impl Iterator<Item = &'a RecordView>, now: i64) -> (Self, BTreeSet<EntryId>) {
        // Nearly every place has one record, whose entries then need not be looked at.
        let (views, mut twins) = (Vec::from_iter(sharing_a_key(views).into_values()), Self::default());
        let stored = Vec::from_iter(views.iter().flat_map(|view| Stored::all_in(view, now)));
        // An erased guest is nobody's stand-in, and lends nobody a note.
        let shown = || stored.iter().filter(|it| !it.view.has_erased(&it.id));
        shown().for_each(|it| twins.note(it));
        shown().for_each(|it| twins.note_copy(it));
        let redundant = shown().filter(|it| twins.is_redundant(it)).map(|it| it.id.clone()).collect();
        twins.guests = TwinGuest::among(&views, &stored, &redundant);
        (twins, redundant)
    }

    pub(super) fn note(&mut self, stored: &Stored) {
        if stored.id.guest.is_none() {
            return self.stocks.note(stored);
        }
        let view = stored.view;
        let rank = Rank {
            is_dispensable: stored.is_untouched(),
            is_still_here: stored.left_at().is_none(),
            is_unmarked: !is_marked(view, &stored.id.mark(WITHHELD)),
            has_no_verdict: !stored.has_a_verdict(),
            rows: Reverse(stored.marks.len()),
            id: stored.id.clone(),
        };
        let (is_imported, field) =
            (|it: &ValueView| stored.marks.iter().any(|mark| mark.by == it.by), guest_field(stored));
        let is_as_imported = view.fields.get(&field).is_some_and(|values| values.iter().all(is_imported));
        let written_at = view.values(&field).map(|it| it.at).max().or(view.departed.get(&field).map(|left| left.at));
        let untouched =
            stored.guest().filter(|_| rank.is_dispensable && differs_only_by_a_value(stored)).map(|guest| {
                let as_of = stored.marks.iter().filter_map(|mark| Some(mark.as_of?.last)).max();
                (ValueView { by: Some(view.id), ..guest.clone() }, as_of)
            });
        self.groups.note(view, Member { rank, is_as_imported, written_at, untouched });
    }

    pub(super) fn is_redundant(&self, stored: &Stored) -> bool {
        if stored.id.guest.is_none() {
            return self.stocks.twins_of(stored.id.record).first().is_some_and(|&listed| listed != stored.id.record);
        }
        let is_replaced = |group: &Group| group.kept.id != stored.id;
        let has_row = |mark| {
            let keys = row_keys(stored, mark);
            self.groups.of(&stored.id).any(|(key, group)| keys.contains(key) && is_replaced(group))
        };
        // The twin that is kept can show one other value, unless its own was made at a desk before that.
        let has_entry = |group: &Group| {
            let is_shown = |guest: &ValueView| group.is_as_imported || Some(guest.at) <= group.written_at;
            is_replaced(group) && differs_only_by_a_value(stored) && stored.values(&guest_field(stored)).all(is_shown)
        };
        // A mark that staff have set keeps a twin on the lists, where it can be lifted, but not once its guest has left.
        let has_left = || stored.is_as_listed() && self.groups_of(stored).any(|group| !group.kept.is_still_here);
        (stored.is_untouched() || has_left())
            && (stored.marks.iter().all(has_row) || self.groups_beyond_rows(stored).any(has_entry))
    }

    fn groups_of(&self, stored: &Stored) -> impl Iterator<Item = &Group> + use<'_> {
        self.groups.of(&stored.id).map(|(_, group)| group)
    }

    /// The groups whose guests may differ in a bed, a date or notes.
    fn groups_beyond_rows(&self, stored: &Stored) -> impl Iterator<Item = &Group> + use<'_> {
        self.groups.of(&stored.id).filter(|(key, _)| !is_a_row_key(key)).map(|(_, group)| group)
    }

    /// Puts the bed that a redundant twin has beside that of a guest who is kept, unless their own lists have had it, or
    /// are later.
    pub(super) fn add_beds(&self, roster: &mut RecordView, now: i64) {
        if roster.kind != Some(Kind::Roster) || self.groups.is_empty() {
            return;
        }
        let mut rivals = Vec::new();
        for kept in Stored::all_in(roster, now) {
            let own = self.groups_beyond_rows(&kept).filter(|group| group.is_as_imported && group.kept.id == kept.id);
            for (guest, as_of) in BTreeMap::from_iter(own.flat_map(|group| &group.values)).into_values() {
                let bed = digest(&cell_text(&guest.value["bed"]));
                if bed != 0 && !kept.marks.iter().any(|mark| mark.digests[Cell::Bed] == bed || is_later(mark, *as_of)) {
                    rivals.push((guest_field(&kept), guest.clone()));
                }
            }
        }
        rivals.into_iter().for_each(|(field, guest)| roster.fields.entry(field).or_default().push(guest));
    }

    /// Gives a supply that is listed the counts and the amounts of its whole stock.
    pub fn add_amounts(&self, supply: &mut RecordView) {
        self.stocks.merge_into(supply);
    }
}
