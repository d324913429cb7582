//! From a name in any script to words in plain letters, and how alike two such words are.

use any_ascii::any_ascii_char;
use smallvec::SmallVec;

use crate::characters::Character;
use crate::normal::{is_syllable, normal_form};
use crate::writing::Writing;

/// Longer words and names are cut, which bounds the cost of comparing them.
pub(crate) const MAX_LETTERS: usize = 48;
pub(crate) const MAX_WORDS: usize = 12;
/// A longer run of Han or Hangul is a foreign name, or more than a name.
const MAX_SYLLABLES: usize = 6;

/// A word is ASCII letters and digits. It is in capitals if its script leaves vowels unwritten.
pub(crate) type Word = SmallVec<[u8; 16]>;

/// The words run together.
pub(crate) fn joined<'a>(words: impl IntoIterator<Item = &'a [u8]>) -> Word {
    let mut all = Word::new();
    words.into_iter().for_each(|word| all.extend_from_slice(word));
    all
}

/// A name's words. There is always at least one.
pub(crate) fn words(name: &str) -> Vec<Word> {
    written_words(name).into_iter().map(|(word, _)| word).collect()
}

/// The words that a part without spaces gives in any name, unless that depends on whether it stands alone.
pub(crate) fn words_of_part(part: &str) -> Option<Vec<Word>> {
    // The normal form drops titles and spaces only in the scripts from Thai on.
    let stands_alone = part.chars().all(|letter| letter < '\u{e00}' || Writing::of(letter) == Writing::Latin);
    Some(words(part)).filter(|words| words[0][..] != *b"0" && stands_alone)
}

/// As `words`, with the writing that each was in.
pub fn written_words(name: &str) -> Vec<(Word, Writing)> {
    let name = normal_form(name);
    // Chinese and Korean names are written as one run, of which the first syllable is the family's.
    let mut family_first = name.trim().chars().all(is_syllable);
    let mut words = Vec::with_capacity(4);
    let mut word = Word::new();
    let (mut unvowelled, mut writing) = (false, Writing::Latin);
    let mut rest = name.trim();
    let mut has_ended = false;
    while !has_ended {
        let plain;
        (plain, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_alphanumeric).count());
        word.extend_from_slice(plain.as_bytes());
        has_ended = rest.is_empty();
        let mut letters = rest.chars();
        let letter = letters.next().unwrap_or(' ');
        rest = letters.as_str();
        if !letter.is_ascii() {
            word.extend(any_ascii_char(letter).bytes().filter(u8::is_ascii_alphanumeric));
        }
        unvowelled |= omits_vowels(letter);
        writing = writing.max(Character::of(letter).writing);
        if (parts_words(letter) || std::mem::take(&mut family_first)) && !word.is_empty() {
            word.truncate(MAX_LETTERS);
            if std::mem::take(&mut unvowelled) {
                word.make_ascii_uppercase()
            } else {
                word.make_ascii_lowercase()
            }
            words.push((std::mem::take(&mut word), std::mem::take(&mut writing)));
        }
    }
    words.truncate(MAX_WORDS);
    if words.is_empty() {
        words.push((Word::from_slice(b"0"), Writing::Latin));
    }
    words
}

/// The other ways in which a name in Han or Hangul may have been divided into words: in two at any syllable, since a
/// family name may have several, and in three if it has three syllables, which is how Kim Min-jun is in Latin letters.
pub(crate) fn divisions(name: &str) -> Vec<Vec<Word>> {
    let letters = Vec::from_iter(normal_form(name).chars().filter(|letter| !letter.is_whitespace()));
    if !(3..=MAX_SYLLABLES).contains(&letters.len()) || !letters.iter().copied().all(is_syllable) {
        return Vec::new();
    }
    let word =
        |letters: &[char]| Word::from_iter(letters.iter().flat_map(|it| words(&it.to_string()).into_iter().flatten()));
    let in_two = (1..letters.len()).map(|at| vec![word(&letters[..at]), word(&letters[at..])]);
    let in_three = (letters.len() == 3).then(|| letters.chunks(1).map(word).collect());
    let as_given = words(name);
    in_two.chain(in_three).filter(|division| *division != as_given).collect()
}

/// The letters to which the "l" of the Arabic article changes when it comes before them.
const SUN_LETTERS: &[u8] = b"dnrstz";

/// Two words as one in which the article that ends the first has changed: Abdul Rahman as Abdurrahman.
pub(crate) fn assimilated(first: &[u8], second: &[u8]) -> Option<Word> {
    let ([stem @ .., vowel @ (b'a' | b'e' | b'o' | b'u'), b'l'], [sun, _, _, ..]) = (first, second) else {
        return None;
    };
    let has_the_article = stem.is_empty() || stem.starts_with(b"abd");
    (has_the_article && SUN_LETTERS.contains(sun)).then(|| joined([stem, &[*vowel, *sun], second]))
}

pub(crate) fn parts_words(letter: char) -> bool {
    letter.is_whitespace()
        || matches!(
            letter,
            '-' | '‐' | '–' | '—' | ',' | '.' | '/' | '_' | '(' | ')' | '"' | '،' | '、' | '，' | '・' | '·'
        )
}

/// Hebrew and Arabic, and the scripts of India and South-East Asia, where one vowel is implied.
fn omits_vowels(letter: char) -> bool {
    matches!(letter, '\u{590}'..='\u{77f}' | '\u{900}'..='\u{eff}' | '\u{fb1d}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}')
}

/// FNV-1a, mixed. It is part of the disk format.
pub(crate) fn hash(bytes: impl IntoIterator<Item = u8>) -> u64 {
    let sum =
        bytes.into_iter().fold(0xcbf2_9ce4_8422_2325, |sum, byte| (sum ^ byte as u64).wrapping_mul(0x100_0000_01b3));
    sum ^ (sum >> 32)
}

/// What is left of a word's sound in every romanisation: its consonants, with those that
/// transliterations confuse made the same. Mohammed, Muhammad and محمد all give `md`.
pub(crate) fn sound(word: &[u8]) -> u32 {
    let mut last = 0;
    let consonants = word.iter().enumerate().filter_map(|(at, letter)| {
        let next = word.get(at + 1).map(u8::to_ascii_lowercase);
        let class = match (letter.to_ascii_lowercase(), next) {
            (b'a' | b'e' | b'i' | b'o' | b'u' | b'y' | b'w' | b'v' | b'h', _) => return None,
            (b'c', Some(b'e' | b'i' | b'h')) | (b'z' | b'x', _) => b's',
            (b'c' | b'q' | b'g' | b'j', _) => b'k',
            (b'f', _) => b'p',
            (other, _) => other,
        };
        (std::mem::replace(&mut last, class) != class).then_some(class)
    });
    hash(consonants) as u32
}

/// A bit for each letter that occurs, and another if it occurs again. One slip changes at most one
/// bit each way, so most pairs of words can be told apart without comparing them.
pub(crate) fn letters(word: &[u8]) -> u64 {
    word.iter().fold(0, |seen, letter| {
        let bit = 1 << (letter & 31);
        seen | bit | (seen & bit) << 32
    })
}

/// Whether at most `count` bits are set. Quicker than counting them where the processor cannot.
pub(crate) fn at_most(bits: u64, count: usize) -> bool {
    (0..count).fold(bits, |bits, _| bits & bits.wrapping_sub(1)) == 0
}

/// How many slips still leave a word of this length recognisable.
pub(crate) fn slips_allowed(length: usize) -> usize {
    match length {
        0..=4 => 1,
        5..=7 => 2,
        _ => 3,
    }
}

/// Letters added, dropped, changed or swapped with a neighbour, if there are at most `limit`.
pub(crate) fn slips(a: &[u8], b: &[u8], limit: usize) -> Option<usize> {
    let is_close = |ours: u64, theirs: u64| at_most(ours & !theirs, limit) && at_most(theirs & !ours, limit);
    (a.len().abs_diff(b.len()) <= limit && is_close(letters(a), letters(b))).then(|| fewest_slips(a, b, limit))?
}

fn fewest_slips(a: &[u8], b: &[u8], limit: usize) -> Option<usize> {
    if a.len().abs_diff(b.len()) > limit {
        return None;
    }
    let shared = a.iter().zip(b).take_while(|(a, b)| a.eq_ignore_ascii_case(b)).count();
    let (a, b) = (&a[shared..], &b[shared..]);
    if a.is_empty() || b.is_empty() {
        return Some(a.len() + b.len());
    }
    let swapped = a.len() > 1 && b.len() > 1 && [a[1], a[0]].eq_ignore_ascii_case(&b[..2]);
    let mut best = None;
    for (from_a, from_b) in [(1, 1), (1, 0), (0, 1), (2, 2)].into_iter().take(3 + swapped as usize) {
        let Some(left) = best.map_or(limit, |best: usize| best - 1).checked_sub(1) else { break };
        best = fewest_slips(&a[from_a..], &b[from_b..], left).map(|rest| rest + 1).or(best);
    }
    best
}

/// A word, ready to be compared with many others.
pub(crate) struct Pattern {
    word: Word,
    /// For each letter in either case, a bit for each place that has it.
    places: [u64; 128],
}

impl Pattern {
    pub fn new(word: &[u8]) -> Self {
        let (word, mut places) = (Word::from(&word[..word.len().min(u64::BITS as usize)]), [0; 128]);
        for (at, letter) in word.iter().enumerate() {
            places[usize::from(letter.to_ascii_lowercase() & 127)] |= 1 << at;
            places[usize::from(letter.to_ascii_uppercase() & 127)] |= 1 << at;
        }
        Self { word, places }
    }

    /// As `slips`, by Hyyrö's bit-parallel form of the dynamic programme, which has no branches to mispredict.
    fn slips(&self, other: &[u8], limit: usize) -> Option<usize> {
        if self.word.len().abs_diff(other.len()) > limit {
            return None;
        }
        // Where the current column of distances rises, where it falls, and where it is level with the diagonal.
        let (mut rises, mut falls, mut level, mut matched_before) = (u64::MAX, 0, 0, 0);
        let (last, mut slips) = (self.word.len() - 1, self.word.len() as u64);
        for &letter in other {
            let matched = self.places[usize::from(letter & 127)];
            let swapped = (!level & matched) << 1 & matched_before;
            level = ((matched & rises).wrapping_add(rises) ^ rises) | matched | falls | swapped;
            let (gains, loses): (u64, u64) = (falls | !(level | rises), level & rises);
            slips = slips + (gains >> last & 1) - (loses >> last & 1);
            (rises, falls, matched_before) =
                (loses << 1 | !(level | gains << 1 | 1), level & (gains << 1 | 1), matched);
        }
        Some(slips as usize).filter(|&slips| slips <= limit)
    }

    /// As `resemblance`.
    pub fn resemblance(&self, other: &[u8], same_sound: bool) -> f32 {
        resemblance_by(&self.word, other, same_sound, |limit| self.slips(other, limit))
    }
}

/// 1 for the same word, and 0 for words that have nothing to do with each other.
pub(crate) fn resemblance(a: &[u8], b: &[u8], same_sound: bool) -> f32 {
    resemblance_by(a, b, same_sound, |limit| slips(a, b, limit))
}

/// Words are too short to be worth a call of `memcmp`.
#[inline]
pub(crate) fn begins_with(word: &[u8], beginning: &[u8]) -> bool {
    beginning.len() <= word.len() && beginning.iter().zip(word).all(|(a, b)| a == b)
}

#[inline]
fn resemblance_by(a: &[u8], b: &[u8], same_sound: bool, slips: impl Fn(usize) -> Option<usize>) -> f32 {
    let (short, long) = if a.len() <= b.len() { (a, b) } else { (b, a) };
    let is_begun = begins_with(long, short);
    if is_begun && a.len() == b.len() {
        return 1.0;
    }
    let spelt = match slips(slips_allowed(long.len())) {
        Some(0) => return 0.97,
        Some(slips) if long.len() > 1 => 1.0 - slips as f32 / (long.len() + 1) as f32,
        _ => 0.0,
    };
    // An initial, or a short form such as Chris.
    let begun = if is_begun { 0.58 + 0.25 * short.len() as f32 / long.len() as f32 } else { 0.0 };
    let written = spelt.max(begun);
    if !same_sound {
        return written;
    }
    let capitals = |word: &[u8]| word.first().is_some_and(u8::is_ascii_uppercase);
    let shared = (letters(a) & letters(b)).count_ones() as f32;
    if capitals(a) != capitals(b) {
        // The unwritten vowels are no evidence either way, so only the capitals have to be accounted for.
        let unvowelled = if capitals(a) { a } else { b };
        let extra = long.len().saturating_sub(2 * unvowelled.len()) as f32;
        return written
            .max(0.55 + 0.3 * shared / (unvowelled.len() as f32 + extra) + 0.08 * shared / long.len() as f32);
    }
    let heard = if 2.0 * shared >= long.len() as f32 { 0.4 + 0.35 * shared / long.len() as f32 } else { 0.0 };
    heard.max(if written > 0.0 { written + 0.15 * (1.0 - written) } else { 0.0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_counts_the_same_slips_as_the_plain_comparison() {
        let word = |length: u32, number: usize| Word::from_iter((0..length).map(|at| b"aBc1"[number >> (2 * at) & 3]));
        let words = Vec::from_iter((1..=5).flat_map(|length| (0..1 << (2 * length)).map(move |it| word(length, it))));
        for ours in &words {
            let pattern = Pattern::new(&ours.to_ascii_uppercase());
            words.iter().for_each(|theirs| assert_eq!(pattern.slips(theirs, 3), slips(ours, theirs, 3)));
        }
    }
}
