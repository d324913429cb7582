//! Which mentions have which words.
//!
//! Mentions are numbered as they arrive, and cut into blocks so that a posting takes two bytes.
//! A block never changes and is never merged, so nothing stalls and the oldest is simply dropped.

use serde::{Deserialize, Serialize};

use crate::vocabulary::Term;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Block {
    /// The number of its first mention.
    pub start: u32,
    /// How many different words each mention has.
    #[serde(with = "serde_bytes")]
    pub lengths: Vec<u8>,
    /// In order, each with the end of its run of `members`.
    terms: Vec<Run>,
    /// Mentions, counted from `start`: two bytes each, little-endian.
    #[serde(with = "serde_bytes")]
    members: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Run {
    #[serde(with = "postcard::fixint::le")]
    term: Term,
    end: u32,
}

impl Block {
    pub fn end(&self) -> u32 {
        self.start + self.lengths.len() as u32
    }

    pub fn members(&self, term: Term) -> &[[u8; 2]] {
        self.terms.binary_search_by_key(&term, |run| run.term).map_or(&[], |at| self.run(at))
    }

    /// Each term, with its members.
    pub fn runs(&self) -> impl Iterator<Item = (Term, &[[u8; 2]])> {
        self.terms.iter().enumerate().map(|(at, run)| (run.term, self.run(at)))
    }

    fn run(&self, at: usize) -> &[[u8; 2]] {
        let start = at.checked_sub(1).map_or(0, |before| self.terms[before].end);
        &self.members.as_chunks().0[start as usize..self.terms[at].end as usize]
    }
}

/// The mentions since the last block. It is not saved, but rebuilt from their pages.
#[derive(Default)]
pub(crate) struct Tail {
    start: u32,
    lengths: Vec<u8>,
    terms: Vec<Term>,
    members: Vec<u16>,
}

impl Tail {
    pub fn starting_at(start: u32) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn end(&self) -> u32 {
        self.start + self.lengths.len() as u32
    }

    pub fn len(&self) -> usize {
        self.lengths.len()
    }

    pub fn push(&mut self, terms: &[Term]) {
        self.terms.extend(terms);
        self.members.resize(self.terms.len(), self.lengths.len() as u16);
        self.lengths.push(terms.len() as u8);
    }

    /// A block of the mentions from number `from` on, with only the terms that are wanted.
    pub fn to_block(&self, from: u32, wanted: impl Fn(Term) -> bool) -> Block {
        let skip = from.clamp(self.start, self.end()) - self.start;
        let all = self.terms.iter().zip(&self.members);
        let mut postings: Vec<(Term, u16)> = all
            .filter(|&(&term, &member)| wanted(term) && member as u32 >= skip)
            .map(|(&term, &member)| (term, member - skip as u16))
            .collect();
        postings.sort_unstable();
        let mut end = 0;
        let runs = postings.chunk_by(|a, b| a.0 == b.0).map(|run| {
            end += run.len() as u32;
            Run { term: run[0].0, end }
        });
        let mut terms: Vec<_> = runs.collect();
        terms.shrink_to_fit();
        let members = postings.iter().map(|posting| posting.1.to_le_bytes()).collect::<Vec<_>>().into_flattened();
        Block { start: self.start + skip, lengths: self.lengths[skip as usize..].to_vec(), terms, members }
    }
}
