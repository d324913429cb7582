//! The part of the index that is in memory, and the first half of a search, which needs no disk.

use std::ops::Range;
use std::sync::OnceLock;

use crate::bearers::{Bearers, MentionSet};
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
    pub caches: Option<Caches>,
    /// Only if other threads search.
    pub resident: Option<Resident>,
}

/// What makes searches quicker, and can be made again from the vocabulary and the blocks.
#[derive(Default)]
pub(crate) struct Caches {
    spellings: RecentSpellings,
    /// The first search makes them. They take about 13 bytes for each mention.
    bearers: OnceLock<Bearers>,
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
        let mut words = written_words(name);
        words.sort_unstable();
        words.dedup_by(|one, other| one.0 == other.0);
        words.iter().for_each(|(word, writing)| self.vocabulary.learn(word, *writing));
        let terms = Vec::from_iter(words.iter().map(|(word, _)| term(word)));
        self.tail.push(&terms);
        self.caches.iter_mut().filter_map(|it| it.bearers.get_mut()).for_each(|bearers| bearers.push(&terms));
        if self.tail.len() >= self.block_mentions {
            self.blocks.push(self.tail.to_block(self.first, |_| true));
            self.tail = Tail::starting_at(self.tail.end());
        }
    }

    /// It must follow the loss of any words or postings.
    pub fn clear_caches(&mut self) {
        self.caches.iter_mut().for_each(|caches| *caches = Caches::default());
    }

    /// The postings of `only` some terms, which are in order, or else of all.
    fn bearers(&self, only: Option<&[Term]>) -> Bearers {
        const FILTER: usize = 1 << 14;
        let mut wanted = vec![only.is_none(); FILTER];
        only.into_iter().flatten().for_each(|&term| wanted[term as usize % FILTER] = true);
        let tail = self.tail.to_block(self.first, |term| wanted[term as usize % FILTER]);
        Bearers::of(&Vec::from_iter(self.blocks.iter().chain([&tail])), only)
    }

    /// The numbers of its mentions.
    pub fn among(&self) -> Range<u32> {
        self.first..self.tail.end()
    }

    /// The mentions that are worth reading for one query: the best first, and at most `room`.
    pub fn shortlist(&self, query: &str, room: usize, reach: Reach) -> (Vec<Candidate>, Frequencies) {
        let spellings = |wanted: Wanted| match &self.caches {
            Some(caches) => caches.spellings.get(&self.vocabulary, wanted),
            None => wanted.among(&self.vocabulary),
        };
        let readings = Reading::all(query, &self.vocabulary, &spellings, self.blocks.len(), reach);
        let few;
        let bearers = match &self.caches {
            Some(caches) => caches.bearers.get_or_init(|| self.bearers(None)),
            None => {
                let mut terms = Vec::from_iter(readings.iter().flat_map(Reading::terms));
                terms.sort_unstable();
                terms.dedup();
                few = self.bearers(Some(&terms));
                &few
            }
        };
        let in_tail = self.tail.end().saturating_sub(self.first).min(self.tail.len() as u32) as usize;
        let names = in_tail + self.blocks.iter().map(|block| block.lengths.len()).sum::<usize>();
        let lookups: Vec<_> = readings.iter().map(|reading| reading.look_up(bearers, names)).collect();
        let (mut best, mut sets) = (Best::new(room, self.first), [bearers; 2].map(MentionSet::for_all_of));
        lookups.iter().for_each(|lookup| lookup.offer(&mut best, &mut sets));
        let mut bearers = Vec::from_iter(lookups.iter().flat_map(|lookup| lookup.bearers()));
        bearers.sort();
        let weights = words(query).iter().map(|word| lookups[0].weight(word)).collect();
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
        let mut large = InvertedIndex { block_mentions: 100, caches: Some(Caches::default()), ..Default::default() };
        for number in 0..2050 {
            inverted.post_name(&name(number));
            large.post_name(&name(number));
            // Its caches are made early, and must follow what is posted.
            large.shortlist(&name(number % 7), 1, Reach::BySound);
        }
        for query in (0..100).map(name).chain(["Maria Zxq".into(), "Mariasilva".into()]) {
            let all = inverted.shortlist(&query, 100_000, Reach::BySound).0;
            assert_eq!(large.shortlist(&query, 100_000, Reach::BySound).0, all, "{query}");
            for room in [3, 40, 300] {
                assert_eq!(inverted.shortlist(&query, room, Reach::BySound).0, all[..room.min(all.len())], "{query}");
            }
        }
    }
}
