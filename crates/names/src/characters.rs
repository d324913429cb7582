//! What taking a name apart needs to know of each character.
//!
//! Unicode's own tables take tens of nanoseconds to search, so the answers are kept for each block that is met.

use std::sync::OnceLock;

use unicode_normalization::char::canonical_combining_class;
use unicode_normalization::{IsNormalized, is_nfkc_quick};

use crate::writing::Writing;

#[derive(Clone, Copy, Default)]
pub(crate) struct Character {
    pub writing: Writing,
    pub is_alphabetic: bool,
    /// NFKC leaves it as it is, provided that combining marks are in the order of their classes.
    pub is_nfkc: bool,
    pub combining_class: u8,
}

impl Character {
    #[inline]
    pub fn of(letter: char) -> Self {
        static BLOCKS: [OnceLock<Box<[Character; 256]>>; 256] = [const { OnceLock::new() }; 256];
        let (block, at) = (letter as u32 >> 8, letter as usize % 256);
        let one = |at: usize| char::from_u32(block << 8 | at as u32).map(Self::look_up).unwrap_or_default();
        BLOCKS
            .get(block as usize)
            .map_or_else(|| one(at), |it| it.get_or_init(|| Box::new(std::array::from_fn(one)))[at])
    }

    fn look_up(letter: char) -> Self {
        Self {
            writing: Writing::of(letter),
            is_alphabetic: letter.is_alphabetic(),
            is_nfkc: is_nfkc_quick([letter].into_iter()) == IsNormalized::Yes,
            combining_class: canonical_combining_class(letter),
        }
    }
}
