//! The names that a screen looks for: those of marked entries, of marked guests' twins, and on cards that ask for a mark.
//!
//! Every look-up goes through this file, which can note what it has found. The PFIF feed learns from that whose
//! screening a later change can affect.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use crate::device::{Device, MarkLists};
use crate::entry::EntryId;
use crate::marked_names::MarkedNames;
use crate::mentions::{Mention, NameSet};
use crate::tray::Request;

/// So many bytes of texts that name nobody are remembered.
const MAX_CLEAR_BYTES: usize = 256 << 10;

/// One of the facts that a screen goes by, beside the records.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protection {
    Listed(EntryId),
    HeldBack(EntryId),
    Name { name: Arc<str>, of: EntryId },
    Card { name: Arc<str>, sex: String },
}

/// What some look-ups have found.
#[derive(Default)]
pub struct Consulted {
    pub names: BTreeSet<Arc<str>>,
    pub entries: BTreeSet<EntryId>,
}

/// What one look-up has found.
pub struct Matches {
    pub entries: Vec<Mention<EntryId>>,
    /// Each with the sex that the card gives.
    pub cards: Vec<Mention<String>>,
}

#[derive(Default)]
pub struct ProtectedNames {
    marked: Arc<MarkedNames>,
    /// The names of each listed guest's twins, and of the entries that are linked to one, as a list and for looking up.
    twins: (BTreeSet<(String, EntryId)>, NameSet<EntryId>),
    asked: (Vec<Request>, NameSet<String>),
    /// It rises with each change to the above.
    generation: u64,
    /// Texts in which nothing was found, their total length, and the generation in which that was. An export looks
    /// through each text more than once.
    clear: (HashSet<String>, usize, u64),
    /// Nothing is noted until `take_consulted` is first called.
    consulted: Option<Consulted>,
}

impl ProtectedNames {
    #[cfg(test)]
    pub fn of(lists: MarkLists) -> Self {
        Self { marked: Arc::new(MarkedNames::new(lists)), ..Self::default() }
    }

    /// New lists make it forget the twins.
    pub fn update(&mut self, device: &Device, lists: MarkLists, asked: Vec<Request>) {
        if !self.marked.are_from(&lists) {
            (self.marked, self.twins) = (device.names_in(lists), Default::default());
            self.generation += 1;
        }
        if asked != self.asked.0 {
            let mut names = NameSet::default();
            asked.iter().for_each(|request| names.add(&request.name, request.sex.clone()));
            self.asked = (asked, names);
            self.generation += 1;
        }
    }

    pub fn add_twin(&mut self, name: &str, entry: &EntryId) {
        if !self.listed().contains(entry) && self.twins.0.insert((name.into(), entry.clone())) {
            self.twins.1.add(name, entry.clone());
            self.generation += 1;
        }
    }

    pub fn listed(&self) -> &BTreeSet<EntryId> {
        &self.marked.listed
    }

    /// Whether it has a mark that its record does not show yet.
    pub fn is_held_back(&self, entry: &EntryId) -> bool {
        self.marked.held_back.contains(entry)
    }

    /// The names on which a mark would cover this one.
    pub fn like(&mut self, name: &str) -> Matches {
        let mut entries = self.marked.names().like(name);
        entries.extend(self.twins.1.like(name));
        let cards = self.asked.1.like(name);
        self.noting(Matches { entries, cards })
    }

    /// As `NameSet::mentions`.
    pub fn mentioned_in(&mut self, text: &str, spare: usize) -> Matches {
        if self.clear.1 > MAX_CLEAR_BYTES || self.clear.2 != self.generation {
            self.clear = (HashSet::new(), 0, self.generation);
        }
        if (self.marked.listed.is_empty() && self.asked.0.is_empty()) || self.clear.0.contains(text) {
            return Matches { entries: Vec::new(), cards: Vec::new() };
        }
        let mut entries = self.marked.names().mentions(text, spare);
        entries.extend(self.twins.1.mentions(text, spare));
        let cards = self.asked.1.mentions(text, spare);
        // Asking for spare words can only find less.
        if spare == 0 && entries.is_empty() && cards.is_empty() {
            self.clear.0.insert(text.into());
            self.clear.1 += text.len() + size_of::<String>();
        }
        self.noting(Matches { entries, cards })
    }

    fn noting(&mut self, found: Matches) -> Matches {
        if let Some(Consulted { names, entries }) = &mut self.consulted {
            names.extend(found.entries.iter().map(|it| &it.name).chain(found.cards.iter().map(|it| &it.name)).cloned());
            entries.extend(found.entries.iter().map(|it| it.of.clone()));
        }
        found
    }

    /// What has been found since the last call.
    pub fn take_consulted(&mut self) -> Consulted {
        self.consulted.replace(Consulted::default()).unwrap_or_default()
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn protections(&self) -> BTreeSet<Protection> {
        let marked = self.marked.names();
        let names = marked.iter().chain(self.twins.1.iter());
        let names = names.map(|(name, of)| Protection::Name { name: name.clone(), of: of.clone() });
        let cards = self.asked.1.iter().map(|(name, sex)| Protection::Card { name: name.clone(), sex: sex.clone() });
        let listed = self.marked.listed.iter().cloned().map(Protection::Listed);
        names
            .chain(cards)
            .chain(listed)
            .chain(self.marked.held_back.iter().cloned().map(Protection::HeldBack))
            .collect()
    }
}
