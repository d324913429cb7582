//! How a guest stands to the copies that other imports have made of their row. All of them are one person.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, Place, RecordView, TellingKeys, copy_keys, is_a_copy_key};

use super::super::stored::Stored;
use super::row_keys;

/// The copy keys of everybody who has been on a roster.
pub(super) fn keys_on(roster: &RecordView) -> BTreeMap<EntryId, BTreeSet<String>> {
    let camp = Place::of(roster).camp;
    let guests = roster.guests_ever().into_iter();
    let mut keys = BTreeMap::from_iter(guests.map(|guest| (guest.clone(), copy_keys(roster, &camp, &guest))));
    // Only its order has the keys of a guest who has been destroyed, and a mark on one copy still covers the others' links.
    for (guest, traces) in &roster.erased {
        let erased = traces.iter().filter(|trace| is_a_copy_key(trace)).cloned();
        keys.entry(EntryId::of_field(roster.id, guest)).or_default().extend(erased);
    }
    keys
}

#[derive(Clone, Debug, Default)]
pub struct TwinGuest {
    pub copies: BTreeSet<EntryId>,
    /// A copy is listed in this guest's place.
    pub is_redundant: bool,
    /// This guest says only what some rows said. A copy has had those rows too, and has been corrected since.
    pub is_outdated: bool,
}

impl TwinGuest {
    pub(super) fn among(
        rosters: &[&RecordView],
        stored: &[Stored],
        redundant: &BTreeSet<EntryId>,
    ) -> BTreeMap<EntryId, Self> {
        let guests = BTreeMap::from_iter(stored.iter().filter(|it| it.id.guest.is_some()).map(|it| (&it.id, it)));
        let keys = BTreeMap::from_iter(rosters.iter().flat_map(|roster| keys_on(roster)));
        let has_rows_of = |one: &Stored, other: &Stored| {
            other.marks.iter().all(|mark| row_keys(other, mark).iter().any(|key| keys[&one.id].contains(key)))
        };
        let mut twins = BTreeMap::<_, Self>::new();
        for (id, copy) in TellingKeys::of(&keys).copies() {
            let twin = twins.entry(id.clone()).or_default();
            twin.copies.insert(copy.clone());
            let Some((own, theirs)) = guests.get(&id).zip(guests.get(&copy)) else { continue };
            twin.is_redundant = redundant.contains(&id);
            let is_listed = !(redundant.contains(&copy) || theirs.view.has_erased(&copy));
            let is_corrected = !(theirs.is_only_imported() && has_rows_of(own, theirs));
            let is_behind = own.is_only_imported() && has_rows_of(theirs, own) && is_corrected;
            twin.is_outdated |= !twin.is_redundant && is_listed && is_behind;
        }
        twins
    }

    /// Whether the guest says nothing that a copy does not.
    pub fn adds_nothing(&self) -> bool {
        self.is_redundant || self.is_outdated
    }
}
