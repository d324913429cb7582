//! A column of short folded texts that can be filtered by the million.

use floodline_api::Stem;
use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// A Bloom filter of the pairs of adjacent letters in a text.
fn signature(text: &str) -> u64 {
    let letters = || text.bytes().filter(|&letter| letter != b' ');
    let bit = |(one, next)| 1 << (u32::from(u16::from_le_bytes([one, next])).wrapping_mul(0x9e37_79b1) >> 26);
    letters().zip(letters().skip(1)).fold(0, |all, pair| all | bit(pair))
}

/// One word of a filter.
pub(super) struct Needle<'a> {
    word: &'a [u8],
    pub signature: u64,
}

impl<'a> Needle<'a> {
    pub fn new(word: &'a str) -> Self {
        Self { word: word.as_bytes(), signature: signature(word) }
    }

    /// Spaces in the text are ignored.
    fn is_in(&self, text: &[u8]) -> bool {
        let Some(first) = self.word.first() else { return true };
        let begins_at = |at| text[at..].iter().filter(|&&letter| letter != b' ').take(self.word.len()).eq(self.word);
        (0..text.len()).any(|at| text[at] == *first && begins_at(at))
    }
}

/// Texts are numbered in the order in which they were added.
#[derive(Default)]
pub(super) struct Texts {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    signatures: Vec<u64>,
    /// For each stem, the numbers of the texts that were added with it, in order.
    postings: HashMap<Stem, Vec<u32>, FixedState>,
}

impl Texts {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Returns the text's number.
    pub fn push(&mut self, text: &str, stems: impl IntoIterator<Item = Stem>) -> u32 {
        let number = self.len() as u32;
        self.bytes.extend(text.as_bytes());
        self.ends.push(u32::try_from(self.bytes.len()).expect("a column has under 4 GB of text"));
        self.signatures.push(signature(text));
        for stem in stems {
            self.postings.entry(stem).or_default().push(number);
        }
        number
    }

    #[inline]
    pub fn get(&self, number: usize) -> &[u8] {
        let start = number.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.bytes[start as usize..self.ends[number] as usize]
    }

    #[inline]
    pub fn may_contain(&self, number: usize, signature: u64) -> bool {
        self.signatures[number] & signature == signature
    }

    pub fn contains(&self, number: usize, needle: &Needle) -> bool {
        self.may_contain(number, needle.signature) && needle.is_in(self.get(number))
    }

    pub fn with_stem(&self, stem: Stem) -> &[u32] {
        self.postings.get(&stem).map_or(&[], Vec::as_slice)
    }
}
