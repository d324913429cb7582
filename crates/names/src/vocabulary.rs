//! Every word that the index has met, kept in memory to be scanned for misspellings.

use std::collections::BTreeSet;

use crate::spelling::{hash, letters, resemblance, slips_allowed, sound};

/// Stands for a word in the postings. Two words may share one: that costs a wasted read, no more.
pub(crate) type Term = u32;

pub(crate) fn term(word: &[u8]) -> Term {
    hash(word.iter().copied()) as Term
}

#[derive(Default)]
pub(crate) struct Vocabulary {
    /// The words in the order met, each followed by a space. This is also their form on disk.
    text: Vec<u8>,
    ends: Vec<u32>,
    letters: Vec<u64>,
    sounds: Vec<u32>,
    known: BTreeSet<u64>,
}

impl Vocabulary {
    pub fn learn(&mut self, word: &[u8]) {
        if self.known.insert(hash(word.iter().copied())) {
            self.text.extend(word);
            self.ends.push(self.text.len() as u32);
            self.text.push(b' ');
            self.letters.push(letters(word));
            self.sounds.push(sound(word));
        }
    }

    pub fn learn_text(&mut self, text: &[u8]) {
        text.split(|&byte| byte == b' ').filter(|word| !word.is_empty()).for_each(|word| self.learn(word));
    }

    pub fn text(&self) -> &[u8] {
        &self.text
    }

    pub fn knows(&self, word: &[u8]) -> bool {
        self.known.contains(&hash(word.iter().copied()))
    }

    pub fn retain(&mut self, keep: impl Fn(Term) -> bool) {
        let old = std::mem::take(self);
        (0..old.ends.len()).map(|at| old.word(at)).filter(|word| keep(term(word))).for_each(|word| self.learn(word));
    }

    /// The words that most resemble this one, best first. The word itself is always among them.
    pub fn resembling(&self, word: &[u8], limit: usize) -> Vec<(Term, f32)> {
        let (our_letters, our_sound) = (letters(word), sound(word));
        let allowed = slips_allowed(word.len() + 1);
        let mut found = vec![(term(word), 1.0)];
        for (at, (&theirs, &sound)) in self.letters.iter().zip(&self.sounds).enumerate() {
            let (lacks, adds) = (our_letters & !theirs, theirs & !our_letters);
            let close = at_most(lacks, allowed) & at_most(adds, allowed);
            if close | (sound == our_sound) | (lacks == 0) | (adds == 0) {
                let other = self.word(at);
                let near = close && other.len().abs_diff(word.len()) <= allowed;
                if !near && sound != our_sound && other.first() != word.first() {
                    continue;
                }
                let alike = resemblance(word, other, sound == our_sound);
                if alike > 0.0 && alike < 1.0 {
                    found.push((term(other), alike));
                }
            }
        }
        found.sort_by(|a, b| b.1.total_cmp(&a.1));
        found.truncate(limit);
        found
    }

    fn word(&self, at: usize) -> &[u8] {
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before] + 1);
        &self.text[start as usize..self.ends[at] as usize]
    }
}

/// Whether at most `count` bits are set. Quicker than counting them where the processor cannot.
fn at_most(bits: u64, count: usize) -> bool {
    (0..count).fold(bits, |bits, _| bits & bits.wrapping_sub(1)) == 0
}
