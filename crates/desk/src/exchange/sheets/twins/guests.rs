//! How a guest stands to the copies that other imports have made of their row. All of them are one person.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, RecordView, cells_key, copies_among, is_a_copy_key};

use super::super::stored::Stored;
use super::{keys, row_keys};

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
        let keys_of = |it: &Stored| {
            BTreeSet::from_iter(keys(it).chain(it.marks.iter().map(|mark| cells_key(&it.place.camp, &mark.digests))))
        };
        let mut keys = BTreeMap::from_iter(guests.values().map(|it| (it.id.clone(), keys_of(it))));
        // Only its order has the keys of a guest who has been destroyed, and a mark on one copy still covers the others' links.
        for (roster, (guest, traces)) in rosters.iter().flat_map(|view| view.erased.iter().map(|it| (view.id, it))) {
            let erased = traces.iter().filter(|trace| is_a_copy_key(trace)).cloned();
            keys.entry(EntryId::of_field(roster, guest)).or_default().extend(erased);
        }
        let has_rows_of = |one: &Stored, other: &Stored| {
            other.marks.iter().all(|mark| row_keys(other, mark).iter().any(|key| keys[&one.id].contains(key)))
        };
        let mut twins = BTreeMap::<_, Self>::new();
        for (id, copy) in copies_among(&keys) {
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
