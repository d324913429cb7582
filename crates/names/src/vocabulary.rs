//! Every word that the index has met, kept in memory to be scanned for misspellings.

use std::collections::BTreeSet;

use crate::lexicon::other_forms;
use crate::spelling::{at_most, hash, letters, resemblance, slips_allowed, sound};

/// How much a listed form of a name, such as Bill for William, resembles it: about as much as after one slip.
const OTHER_FORM: f32 = 0.85;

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
        let our_sound = sound(word);
        let mut found = vec![(term(word), 1.0)];
        let candidates = match slips_allowed(word.len() + 1) {
            1 => self.candidates::<1>(word),
            2 => self.candidates::<2>(word),
            _ => self.candidates::<3>(word),
        };
        for at in candidates {
            let alike = resemblance(word, self.word(at), self.sounds[at] == our_sound);
            if alike > 0.0 && alike < 1.0 {
                found.push((term(self.word(at)), alike));
            }
        }
        found.extend(other_forms(word).filter(|form| self.knows(form)).map(|form| (term(form), OTHER_FORM)));
        found.sort_by(|a, b| b.1.total_cmp(&a.1));
        found.truncate(limit);
        found
    }

    /// The words that may be within so many slips of this one, sound like it, or begin it or begin with it.
    fn candidates<const SLIPS: usize>(&self, word: &[u8]) -> Vec<usize> {
        let (ours, our_sound) = (letters(word), sound(word));
        // Few pass this first look, which has no branches, so that the processor takes several words at once.
        let mut may_pass = vec![false; self.letters.len()];
        for ((may_pass, &theirs), &sound) in may_pass.iter_mut().zip(&self.letters).zip(&self.sounds) {
            let (lacks, adds) = (ours & !theirs, theirs & !ours);
            *may_pass =
                (at_most(lacks, SLIPS) & at_most(adds, SLIPS)) | (sound == our_sound) | (lacks == 0) | (adds == 0);
        }
        let passes = |&at: &usize| {
            let (other, theirs) = (self.word(at), self.letters[at]);
            let is_close = at_most(ours & !theirs, SLIPS) && at_most(theirs & !ours, SLIPS);
            (is_close && other.len().abs_diff(word.len()) <= SLIPS)
                || self.sounds[at] == our_sound
                || other.first() == word.first()
        };
        (0..may_pass.len()).filter(|&at| may_pass[at]).filter(passes).collect()
    }

    fn word(&self, at: usize) -> &[u8] {
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before] + 1);
        &self.text[start as usize..self.ends[at] as usize]
    }
}
