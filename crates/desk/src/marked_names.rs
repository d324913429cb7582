//! The names that have a mark of "do not disclose", arranged for looking up.
//!
//! Arranging thousands takes longer than the rest of a search, so a shelter's pages share them until a mark changes.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::device::{Device, MarkLists};
use crate::entry::EntryId;
use crate::mentions::NameSet;

#[derive(Default)]
pub struct MarkedNames {
    /// The device's lists, from which the rest was made.
    source: MarkLists,
    pub listed: BTreeSet<EntryId>,
    /// Those whose records do not show their marks yet.
    pub held_back: BTreeSet<EntryId>,
    /// Each name that a listed entry has had.
    names: Mutex<NameSet<EntryId>>,
}

impl MarkedNames {
    pub fn new(source: MarkLists) -> Self {
        let all = || source.entries.iter().chain(&source.own).chain(&source.held_back);
        let mut names = NameSet::default();
        for marked in all() {
            marked.names.iter().for_each(|name| names.add(name, marked.entry.clone()));
        }
        let listed = all().map(|marked| marked.entry.clone()).collect();
        let held_back = source.held_back.iter().map(|marked| marked.entry.clone()).collect();
        Self { listed, held_back, names: Mutex::new(names), source }
    }

    pub fn are_from(&self, lists: &MarkLists) -> bool {
        let MarkLists { entries, own, held_back } = &self.source;
        (Arc::ptr_eq(entries, &lists.entries) || *entries == lists.entries)
            && (own, held_back) == (&lists.own, &lists.held_back)
    }

    pub fn names(&self) -> MutexGuard<'_, NameSet<EntryId>> {
        self.names.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The latest that a shelter has made. A phone has no memory to spare for them.
#[derive(Default)]
pub struct KnownNames(Mutex<Option<Arc<MarkedNames>>>);

impl Device {
    pub fn names_in(&self, lists: MarkLists) -> Arc<MarkedNames> {
        let mut known = self.marked_names.0.lock().unwrap_or_else(PoisonError::into_inner);
        let names = known.take().filter(|it| it.are_from(&lists)).unwrap_or_else(|| Arc::new(MarkedNames::new(lists)));
        *known = self.is_shelter().then(|| names.clone());
        names
    }
}
