//! A few thousand names in memory: too few to be worth an index, and too many to weigh one by one.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::evidence::Population;
use crate::likeness::{Likeness, Sought};
use crate::spelling::{hash, words};
use crate::words::Words;
use crate::{Mention, THRESHOLD};

#[derive(Default)]
pub struct NameList {
    mentions: Vec<Mention>,
    /// The position of each, for finding repeats.
    positions: HashTable<u32>,
    /// For each mention, a bit for each pair of letters in the name, and where its words are in `numbers`.
    sketches: Vec<(u128, Range<usize>)>,
    numbers: Vec<u32>,
    words: Words,
}

fn key(mention: &Mention) -> impl Ord + std::hash::Hash {
    (mention.record, &mention.field, &mention.name)
}

fn letter_pairs(name: &str) -> u128 {
    let padded = Vec::from_iter(words(name).iter().flat_map(|word| b" ".iter().chain(word)).chain(b" ").copied());
    padded.windows(2).fold(0, |bits, pair| bits | 1 << (hash(pair.iter().copied()) >> 20 & 127))
}

impl NameList {
    pub fn add(&mut self, mention: Mention) {
        let (hash, listed) = (|it| FixedState::default().hash_one(key(it)), |at: &u32| &self.mentions[*at as usize]);
        let entry = self.positions.entry(hash(&mention), |at| key(listed(at)) == key(&mention), |at| hash(listed(at)));
        if let Entry::Vacant(entry) = entry {
            entry.insert(self.mentions.len() as u32);
            let start = self.numbers.len();
            self.numbers.extend(self.words.learn(&mention.name));
            self.sketches.push((letter_pairs(&mention.name), start..self.numbers.len()));
            self.mentions.push(mention);
        }
    }

    pub fn count(&self) -> usize {
        self.mentions.len()
    }

    /// The mentions that are like `query`, in order of record, field and name.
    pub fn search(&self, query: &str) -> Vec<(Mention, Likeness)> {
        if self.mentions.is_empty() {
            return Vec::new();
        }
        let (pairs, sought) = (letter_pairs(query), Sought::alone(query));
        let is_near = |theirs: u128| 3 * (theirs & pairs).count_ones() >= theirs.count_ones().min(pairs.count_ones());
        let (mut sieve, mut found) = (sought.sieve(&self.words), Vec::new());
        for ((theirs, words), mention) in self.sketches.iter().zip(&self.mentions) {
            if is_near(*theirs) && sieve(&self.numbers[words.clone()]) && sought.spelling(&mention.name) >= THRESHOLD {
                let (likeness, _) = sought.likeness(&mention.name, &Population::UNKNOWN);
                found.extend((likeness.score >= THRESHOLD).then(|| (mention.clone(), likeness)));
            }
        }
        found.sort_by(|one, other| key(&one.0).cmp(&key(&other.0)));
        found
    }
}
