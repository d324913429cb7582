//! The order of a word's consonants, in 32 bits, for picking out the words of another writing that are worth weighing.

/// A bit for each family of consonants, and for each pair of families that are neighbours.
#[derive(Clone, Copy)]
pub(crate) struct Outline(u32);

impl Outline {
    /// Hardly any transliteration is this far from its word.
    pub const FAR: usize = 6;

    pub fn of(word: &[u8]) -> Self {
        const FAMILIES: u32 = 5;
        // Some writing or other confuses the letters of each family, or drops those that are not listed.
        let families = word.iter().enumerate().filter_map(|(at, letter)| {
            let follows_n = word[..at].last().is_some_and(|before| before.eq_ignore_ascii_case(&b'n'));
            match (letter.to_ascii_lowercase(), word.get(at + 1).map(u8::to_ascii_lowercase)) {
                (b'b' | b'p' | b'f', _) => Some(0),
                (b'c', Some(b'h')) if word.get(at + 2) == Some(&b'r') => Some(2),
                (b'd' | b't' | b's' | b'z' | b'j' | b'x', _) | (b'c', Some(b'e' | b'i' | b'h')) => Some(1),
                (b'g', _) if follows_n => None,
                (b'k' | b'g' | b'q' | b'c', _) => Some(2),
                (b'l' | b'r', _) => Some(3),
                (b'm' | b'n', _) => Some(4),
                _ => None,
            }
        });
        let (mut bits, mut before) = (0, FAMILIES);
        for family in families {
            bits |= 1 << (before * FAMILIES + family) | 1 << (family * FAMILIES + family);
            before = family;
        }
        Self(bits)
    }

    pub fn distance(self, other: Self) -> usize {
        (self.0 ^ other.0).count_ones() as usize
    }
}
