//! A few thousand names in memory: too few to be worth an index, and too many to weigh one by one.

use std::hash::BuildHasher;
use std::ops::Range;

use floodline_record::RecordId;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::evidence::Population;
use crate::likeness::{Likeness, Sought};
use crate::spelling::{hash, words};
use crate::words::Words;
use crate::{Mention, THRESHOLD};

/// A phone may list a hundred thousand names, so none has an allocation of its own.
#[derive(Default)]
pub struct NameList {
    listed: Vec<Listed>,
    /// Each mention's field, and then its name.
    text: String,
    /// The position of each, for finding repeats.
    positions: HashTable<u32>,
    numbers: Vec<u32>,
    words: Words,
}

struct Listed {
    record: RecordId,
    /// Where its field starts in `text`, where its name does, and where that ends.
    text: [u32; 3],
    /// Where its words are in `numbers`.
    words: Range<u32>,
    /// A bit for each pair of letters in the name.
    pairs: [u8; 16],
}

impl Listed {
    fn key<'a>(&self, text: &'a str) -> (RecordId, &'a str, &'a str) {
        let [field, name, end] = self.text.map(|at| at as usize);
        (self.record, &text[field..name], &text[name..end])
    }
}

fn letter_pairs(name: &str) -> u128 {
    let padded = Vec::from_iter(words(name).iter().flat_map(|word| b" ".iter().chain(word)).chain(b" ").copied());
    padded.windows(2).fold(0, |bits, pair| bits | 1 << (hash(pair.iter().copied()) >> 20 & 127))
}

impl NameList {
    pub fn add(&mut self, Mention { record, field, name }: Mention) {
        let (hash, key) = (|it| FixedState::default().hash_one(it), (record, &*field, &*name));
        let listed = |at: &u32| self.listed[*at as usize].key(&self.text);
        if let Entry::Vacant(entry) = self.positions.entry(hash(key), |at| listed(at) == key, |at| hash(listed(at))) {
            entry.insert(self.listed.len() as u32);
            let text = ["", &*field, &*name].map(|part| {
                self.text.push_str(part);
                self.text.len() as u32
            });
            let start = self.numbers.len() as u32;
            self.numbers.extend(self.words.learn(&name));
            let (words, pairs) = (start..self.numbers.len() as u32, letter_pairs(&name).to_le_bytes());
            self.listed.push(Listed { record, text, words, pairs });
        }
    }

    pub fn count(&self) -> usize {
        self.listed.len()
    }

    /// The mentions that are like `query`, in order of record, field and name.
    pub fn search(&self, query: &str) -> Vec<(Mention, Likeness)> {
        if self.listed.is_empty() {
            return Vec::new();
        }
        let (pairs, sought) = (letter_pairs(query), Sought::alone(query));
        let is_near = |theirs: u128| 3 * (theirs & pairs).count_ones() >= theirs.count_ones().min(pairs.count_ones());
        let (mut sieve, mut found) = (sought.sieve(&self.words), Vec::new());
        for listed in self.listed.iter().filter(|listed| is_near(u128::from_le_bytes(listed.pairs))) {
            let key @ (.., name) = listed.key(&self.text);
            if sieve(&self.numbers[listed.words.start as usize..listed.words.end as usize])
                && sought.spelling(name) >= THRESHOLD
            {
                let (likeness, _) = sought.likeness(name, &Population::UNKNOWN);
                found.extend((likeness.score >= THRESHOLD).then_some((key, likeness)));
            }
        }
        found.sort_by_key(|&(key, _)| key);
        let owned = |((record, field, name), likeness): ((_, &str, &str), _)| {
            (Mention { record, field: field.into(), name: name.into() }, likeness)
        };
        found.into_iter().map(owned).collect()
    }
}
