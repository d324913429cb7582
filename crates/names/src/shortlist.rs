//! The part of the index that is in memory, and the first half of a search, which needs no disk.
//!
//! That half takes most of a search's time, so other threads may do it ahead of the index's owner.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard, Weak};

use crate::postings::{Block, Tail};
use crate::query::{Best, Candidate, Reach, Reading};
use crate::spelling::{words, written_words};
use crate::vocabulary::{Term, Vocabulary, term};

/// Estimates ignore word order and accents, so this many more mentions are read than were asked for.
pub(crate) const SPARE_CANDIDATES: usize = 40;
/// A shortlist that was made ahead serves until this many mentions have been added, which a search then reads as well.
const MAX_LATER_MENTIONS: u32 = 64;
/// Enough for the searches that can be waiting for the owner. Each takes a few kilobytes.
const MAX_PREPARED: usize = 64;

/// How many candidates a search for `limit` results begins with. Many are repeats of one mention.
pub(crate) fn first_room(limit: usize) -> usize {
    limit.saturating_add(SPARE_CANDIDATES).saturating_mul(4)
}

/// From words to the numbers of their mentions.
pub(crate) struct InvertedIndex {
    pub vocabulary: Vocabulary,
    pub blocks: Vec<Block>,
    pub tail: Tail,
    pub block_mentions: usize,
    /// Mentions before this one have been trimmed.
    pub first: u32,
}

/// The mentions that are worth reading for one query, and what is needed to score them.
pub(crate) struct Shortlist {
    query: String,
    room: usize,
    /// The mentions that it was drawn from.
    pub among: Range<u32>,
    /// The best first, and at most `room`.
    pub candidates: Vec<Candidate>,
    /// One for each of the query's words.
    pub weights: Vec<f32>,
    /// How many mentions have each spelling that was looked up, out of `names`.
    pub bearers: BTreeMap<Term, usize>,
    pub names: usize,
}

impl InvertedIndex {
    pub fn post(&mut self, name: &str) {
        let mut words = written_words(name);
        words.sort_unstable();
        words.dedup_by(|one, other| one.0 == other.0);
        words.iter().for_each(|(word, writing)| self.vocabulary.learn(word, *writing));
        self.tail.push(&words.iter().map(|(word, _)| term(word)).collect::<Vec<_>>());
        if self.tail.len() >= self.block_mentions {
            self.blocks.push(self.tail.to_block(self.first, |_| true));
            self.tail = Tail::starting_at(self.tail.end());
        }
    }

    pub fn shortlist(&self, query: &str, room: usize) -> Shortlist {
        self.shortlist_with(query, room, Reach::Usual)
    }

    pub fn shortlist_with(&self, query: &str, room: usize, reach: Reach) -> Shortlist {
        let readings = Reading::all(query, &self.vocabulary, self.blocks.len(), reach);
        let mut wanted = vec![false; 1 << 14];
        readings.iter().flat_map(Reading::terms).for_each(|term| wanted[term as usize % (1 << 14)] = true);
        let tail = self.tail.to_block(self.first, |term| wanted[term as usize % (1 << 14)]);
        let blocks: Vec<&Block> = self.blocks.iter().chain([&tail]).collect();
        let lookups: Vec<_> = readings.iter().map(|reading| reading.look_up(&blocks)).collect();
        let mut best = Best::new(room, self.first);
        lookups.iter().for_each(|lookup| lookup.offer(&mut best));
        Shortlist {
            query: query.into(),
            room,
            among: self.first..self.tail.end(),
            candidates: best.into_sorted(),
            weights: words(query).iter().map(|word| lookups[0].weight(word)).collect(),
            bearers: lookups.iter().flat_map(|lookup| lookup.bearers()).collect(),
            names: blocks.iter().map(|block| block.lengths.len()).sum(),
        }
    }
}

/// What the owner shares with other threads. Only the owner writes to `inverted`.
pub(crate) struct Shared {
    inverted: RwLock<InvertedIndex>,
    /// The latest first.
    prepared: Mutex<VecDeque<Arc<Shortlist>>>,
}

const UNPOISONED: &str = "no thread panics while it changes the name index";

impl Shared {
    pub fn new(inverted: InvertedIndex) -> Arc<Self> {
        Arc::new(Self { inverted: RwLock::new(inverted), prepared: Mutex::default() })
    }

    pub fn read(&self) -> RwLockReadGuard<'_, InvertedIndex> {
        self.inverted.read().expect(UNPOISONED)
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, InvertedIndex> {
        self.inverted.write().expect(UNPOISONED)
    }

    /// Nothing if another thread is searching.
    pub fn try_write(&self) -> Option<RwLockWriteGuard<'_, InvertedIndex>> {
        self.inverted.try_write().ok()
    }

    fn all_prepared(&self) -> MutexGuard<'_, VecDeque<Arc<Shortlist>>> {
        self.prepared.lock().expect(UNPOISONED)
    }

    /// A shortlist that was drawn from all but the last few of these mentions.
    pub fn prepared(&self, query: &str, room: usize, mentions: Range<u32>) -> Option<Arc<Shortlist>> {
        let latest = self.all_prepared().iter().find(|it| it.query == query && it.room == room).cloned();
        latest.filter(|it| it.among.start == mentions.start && mentions.end - it.among.end <= MAX_LATER_MENTIONS)
    }
}

/// Lets any thread do the first half of a search that the index's owner is about to make.
#[derive(Clone, Default)]
pub struct Shortlister(pub(crate) Weak<Shared>);

impl Shortlister {
    /// Whether the index is large enough for this to be worth another thread's time.
    pub fn is_useful(&self) -> bool {
        self.0.upgrade().is_some_and(|shared| shared.inverted.try_read().map_or(true, |it| !it.blocks.is_empty()))
    }

    /// The arguments are those of `NameIndex::search`.
    pub fn prepare(&self, query: &str, limit: usize) {
        let Some(shared) = self.0.upgrade() else { return };
        let (inverted, room) = (shared.read(), first_room(limit));
        if shared.prepared(query, room, inverted.first..inverted.tail.end()).is_none() {
            let shortlist = Arc::new(inverted.shortlist(query, room));
            let mut prepared = shared.all_prepared();
            prepared.truncate(MAX_PREPARED - 1);
            prepared.push_front(shortlist);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_list_which_skips_most_postings_is_the_start_of_a_list_with_room_for_all() {
        let words = ["Maria", "Maria", "Maria", "Marie", "Mario", "Silva", "Silvia", "Ruiz", "Ana", "Anna", "", ""];
        let name = |number: usize| [1, 12, 144].map(|place| words[number * 7919 / place % 12]).join(" ");
        let (vocabulary, blocks, tail) = Default::default();
        let mut inverted = InvertedIndex { vocabulary, blocks, tail, block_mentions: 100, first: 0 };
        (0..2050).for_each(|number| inverted.post(&name(number)));
        for query in (0..100).map(name).chain(["Maria Zxq".into(), "Mariasilva".into()]) {
            let all = inverted.shortlist(&query, 100_000).candidates;
            for room in [3, 40, 300] {
                assert_eq!(inverted.shortlist(&query, room).candidates, all[..room.min(all.len())], "{query}");
            }
        }
    }
}
