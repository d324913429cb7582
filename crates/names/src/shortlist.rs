//! The part of the index that is in memory, and the first half of a search, which needs no disk.

use std::ops::Range;

use crate::pages::Saved;
use crate::postings::{Block, Tail};
use crate::query::{Best, Candidate, Reach, Reading};
use crate::resident::Resident;
use crate::spelling::{words, written_words};
use crate::spellings::{RecentSpellings, Wanted};
use crate::vocabulary::{Term, Vocabulary, term};

/// From words to the numbers of their mentions.
#[derive(Default)]
pub(crate) struct InvertedIndex {
    pub vocabulary: Vocabulary,
    pub blocks: Vec<Block>,
    pub tail: Tail,
    pub block_mentions: usize,
    /// Mentions before this one have been trimmed.
    pub first: u32,
    /// A small device has no room for them.
    pub recent: Option<RecentSpellings>,
    /// Only if other threads search.
    pub resident: Option<Resident>,
}

/// How common a query's words and their spellings are, which is needed to score its candidates.
pub(crate) struct Frequencies {
    /// One for each of the query's words.
    pub weights: Vec<f32>,
    /// How many mentions have each spelling that was looked up, out of `names`. It is sorted.
    bearers: Vec<(Term, usize)>,
    pub names: usize,
}

impl Frequencies {
    pub fn bearers_of(&self, term: Term) -> usize {
        self.bearers.binary_search_by_key(&term, |it| it.0).map_or(0, |at| self.bearers[at].1)
    }
}

impl InvertedIndex {
    pub fn post(&mut self, saved: Saved) {
        if let Some(resident) = &mut self.resident {
            resident.push(self.tail.end(), saved);
        }
        self.post_name(&String::from_utf8_lossy(saved.2));
    }

    pub fn post_name(&mut self, name: &str) {
        let (mut words, known) = (written_words(name), self.vocabulary.len());
        words.sort_unstable();
        words.dedup_by(|one, other| one.0 == other.0);
        words.iter().for_each(|(word, writing)| self.vocabulary.learn(word, *writing));
        if self.vocabulary.len() > known {
            self.forget_spellings();
        }
        self.tail.push(&words.iter().map(|(word, _)| term(word)).collect::<Vec<_>>());
        if self.tail.len() >= self.block_mentions {
            self.blocks.push(self.tail.to_block(self.first, |_| true));
            self.tail = Tail::starting_at(self.tail.end());
        }
    }

    /// It must follow any change to the vocabulary.
    pub fn forget_spellings(&mut self) {
        self.recent.iter_mut().for_each(|recent| *recent = RecentSpellings::default());
    }

    /// The numbers of its mentions.
    pub fn among(&self) -> Range<u32> {
        self.first..self.tail.end()
    }

    /// The mentions that are worth reading for one query: the best first, and at most `room`.
    pub fn shortlist(&self, query: &str, room: usize, reach: Reach) -> (Vec<Candidate>, Frequencies) {
        let spellings = |wanted: Wanted| match &self.recent {
            Some(recent) => recent.get(&self.vocabulary, wanted),
            None => wanted.among(&self.vocabulary),
        };
        let readings = Reading::all(query, &self.vocabulary, &spellings, self.blocks.len(), reach);
        let mut wanted = vec![false; 1 << 14];
        readings.iter().flat_map(Reading::terms).for_each(|term| wanted[term as usize % (1 << 14)] = true);
        let tail = self.tail.to_block(self.first, |term| wanted[term as usize % (1 << 14)]);
        let blocks: Vec<&Block> = self.blocks.iter().chain([&tail]).collect();
        let lookups: Vec<_> = readings.iter().map(|reading| reading.look_up(&blocks)).collect();
        let mut best = Best::new(room, self.first);
        lookups.iter().for_each(|lookup| lookup.offer(&mut best));
        let mut bearers = Vec::from_iter(lookups.iter().flat_map(|lookup| lookup.bearers()));
        bearers.sort();
        let weights = words(query).iter().map(|word| lookups[0].weight(word)).collect();
        let names = blocks.iter().map(|block| block.lengths.len()).sum();
        (best.into_sorted(), Frequencies { weights, bearers, names })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_list_which_skips_most_postings_is_the_start_of_a_list_with_room_for_all() {
        let words = ["Maria", "Maria", "Maria", "Marie", "Mario", "Silva", "Silvia", "Ruiz", "Ana", "Anna", "", ""];
        let name = |number: usize| [1, 12, 144].map(|place| words[number * 7919 / place % 12]).join(" ");
        let mut inverted = InvertedIndex { block_mentions: 100, ..InvertedIndex::default() };
        (0..2050).for_each(|number| inverted.post_name(&name(number)));
        for query in (0..100).map(name).chain(["Maria Zxq".into(), "Mariasilva".into()]) {
            let all = inverted.shortlist(&query, 100_000, Reach::BySound).0;
            for room in [3, 40, 300] {
                assert_eq!(inverted.shortlist(&query, room, Reach::BySound).0, all[..room.min(all.len())], "{query}");
            }
        }
    }
}
