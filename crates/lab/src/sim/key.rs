//! A row's key on a simulated disk. Nearly all are short, and those are compared as one number.

use std::cmp::Ordering;
use std::ops::Deref;

const INLINE_BYTES: usize = 15;

/// Keys sort as their bytes do.
#[derive(Clone, PartialEq, Eq)]
pub struct Key {
    /// The first bytes, padded with zeros, and then the length, or one more than fits.
    head: [u8; INLINE_BYTES + 1],
    /// All of a key that does not fit. The second box halves the pointer, which every row has room for.
    long: Option<Box<Box<[u8]>>>,
}

impl Key {
    pub fn new(bytes: &[u8]) -> Self {
        let (mut head, inline) = ([0; INLINE_BYTES + 1], bytes.len().min(INLINE_BYTES));
        head[..inline].copy_from_slice(&bytes[..inline]);
        head[INLINE_BYTES] = bytes.len().min(INLINE_BYTES + 1) as u8;
        Self { head, long: (bytes.len() > INLINE_BYTES).then(|| Box::new(bytes.into())) }
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.long {
            Some(bytes) => bytes,
            None => &self.head[..self.head[INLINE_BYTES].into()],
        }
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.head).cmp(&u128::from_be_bytes(other.head)).then_with(|| self.long.cmp(&other.long))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_their_bytes_do() {
        let ends: [&[u8]; 5] = [&[], &[0], &[1], &[0, 255], &[255, 0]];
        let all: Vec<_> = (0..18).flat_map(|zeros| ends.map(|end| [&vec![0; zeros], end].concat())).collect();
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            assert_eq!(Key::new(one).cmp(&Key::new(other)), one.cmp(other));
            assert_eq!(*Key::new(one), **one);
        }
    }
}
