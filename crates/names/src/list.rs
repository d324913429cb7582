//! A few thousand names in memory: too few to be worth an index, and too many to weigh one by one.

use std::collections::BTreeMap;

use floodline_record::RecordId;

use crate::evidence::Population;
use crate::likeness::{Likeness, Sought};
use crate::spelling::{hash, words};
use crate::{Mention, THRESHOLD};

#[derive(Default)]
pub struct NameList {
    /// Each record, field and name, with a bit for each pair of letters in the name.
    pairs: BTreeMap<(RecordId, String, String), u128>,
}

fn letter_pairs(name: &str) -> u128 {
    let padded = [&b" "[..], &words(name).join(&b' '), b" "].concat();
    padded.windows(2).fold(0, |bits, pair| bits | 1 << (hash(pair.iter().copied()) >> 20 & 127))
}

impl NameList {
    pub fn add(&mut self, Mention { record, field, name }: Mention) {
        self.pairs.entry((record, field, name)).or_insert_with_key(|(_, _, name)| letter_pairs(name));
    }

    pub fn count(&self) -> usize {
        self.pairs.len()
    }

    /// The mentions that are like `query`, in no useful order.
    pub fn search(&self, query: &str) -> Vec<(Mention, Likeness)> {
        let (sought, name) = (letter_pairs(query), Sought::alone(query));
        let is_near = |pairs: u128| 3 * (pairs & sought).count_ones() >= pairs.count_ones().min(sought.count_ones());
        let near = self.pairs.iter().filter(|&(_, &pairs)| is_near(pairs)).map(|(key, _)| key);
        let mut sieve = name.sieve();
        let near = near.filter(|&key| sieve(&key.2) && name.spelling(&key.2) >= THRESHOLD);
        let near = near.map(|key| (key, name.likeness(&key.2, &Population::UNKNOWN).0));
        near.filter(|(_, likeness)| likeness.score >= THRESHOLD)
            .map(|(key, it)| (Mention { record: key.0, field: key.1.clone(), name: key.2.clone() }, it))
            .collect()
    }
}
