//! The probability that a romanised word is spelt in a given way in Latin letters: `muhammad` for `MHMD`.
//!
//! This is a stochastic edit distance. The start of the word, and each of its letters, has `SLOTS` turns to write one
//! Latin letter or nothing, with chances that depend on its neighbours. The chances in `data/transliteration.txt` were
//! fitted by `examples/train.rs`. There is only multiplication and addition here, so every processor agrees.

use std::sync::{LazyLock, OnceLock};

use crate::writing::Writing;

const MODELS: &str = include_str!("../data/transliteration.txt");

pub const SLOTS: usize = 3;
/// Symbol 0 is the edge of a word, or a slot that writes nothing. The letters follow.
pub const SYMBOLS: usize = 27;
/// Longer words are compared by this many letters.
const MAX_LETTERS: usize = 23;
/// The file leaves out small chances. Each context makes up for that with this share of its shorter context's chances.
const BACKOFF: f32 = 0.06;
/// The chance of what was never seen in training.
const UNSEEN: f32 = 1e-4;

type Chances = [f32; SYMBOLS];

/// A digit counts as an edge.
pub fn symbol(letter: u8) -> usize {
    if letter.is_ascii_alphabetic() { usize::from(letter & 31) } else { 0 }
}

/// For the start of a word and for each of its letters: the symbols before it, of it, and after it.
pub fn contexts(word: &[u8]) -> impl Iterator<Item = [usize; 3]> {
    let at = |at: usize, back: usize| word.get(at.wrapping_sub(back)).map_or(0, |&letter| symbol(letter));
    (0..=word.len()).map(move |next| [at(next, 2), at(next, 1), at(next, 0)])
}

struct Model {
    /// For each context, the position in `slots` of the longest part of it that is listed.
    listed: Vec<[[u16; SYMBOLS]; SYMBOLS]>,
    slots: Vec<[Chances; SLOTS]>,
}

/// The lines of one section of the file, each as its context and its slots.
fn section(title: &str) -> impl Iterator<Item = (Vec<usize>, Vec<Chances>)> {
    let lines = MODELS.lines().skip_while(move |line| line.strip_prefix("= ") != Some(title)).skip(1);
    lines.take_while(|line| !line.starts_with('=')).map(|line| {
        let (context, slots) = line.split_once(' ').expect("a context is followed by its slots");
        (context.bytes().map(symbol).collect(), slots.split(' ').map(chances).collect())
    })
}

/// Reads a list of symbols and their shares, such as `a70e25_5`.
fn chances(list: &str) -> Chances {
    let symbols = list.bytes().filter(|byte| !byte.is_ascii_digit()).map(symbol);
    let shares = list.split(|letter: char| !letter.is_ascii_digit()).skip(1);
    let mut chances = [0.0; SYMBOLS];
    for (symbol, share) in symbols.zip(shares) {
        chances[symbol] = share.parse().expect("a symbol is followed by its share");
    }
    let total: f32 = chances.iter().sum();
    chances.map(|share| share / total)
}

impl Model {
    fn of(writing: Writing) -> &'static Self {
        static READ: [OnceLock<Model>; Writing::ALL.len()] = [const { OnceLock::new() }; Writing::ALL.len()];
        READ[writing as usize].get_or_init(|| Self::read(writing))
    }

    /// Shorter contexts come first in the file.
    fn read(writing: Writing) -> Self {
        let anything = [[1.0 / SYMBOLS as f32; SYMBOLS]; SLOTS];
        let mut model = Self { listed: vec![[[0; SYMBOLS]; SYMBOLS]; SYMBOLS], slots: vec![anything] };
        for (context, own) in section(&format!("{writing:?}")) {
            let (before, letter, after) = match context[..] {
                [before, letter, after] => (before..before + 1, letter, after..after + 1),
                [letter, after] => (0..SYMBOLS, letter, after..after + 1),
                _ => (0..SYMBOLS, context[0], 0..SYMBOLS),
            };
            let shorter = model.slots[usize::from(model.listed[before.start][letter][after.start])];
            let chance = |slot: usize, symbol: usize| match context.len() {
                1 => own[slot][symbol] + UNSEEN,
                _ => own[slot][symbol] * (1.0 - BACKOFF) + shorter[slot][symbol] * BACKOFF,
            };
            for listed in &mut model.listed[before] {
                listed[letter][after.clone()].fill(model.slots.len() as u16);
            }
            model.slots.push(std::array::from_fn(|slot| std::array::from_fn(|symbol| chance(slot, symbol))));
        }
        model
    }
}

/// The probability that `word`, which was romanised from `writing`, is spelt as `latin`. For `Writing::Latin`, that is
/// given that it is spelt in some other way.
pub(crate) fn chance_of_spelling(word: &[u8], writing: Writing, latin: &[u8]) -> f64 {
    if latin.iter().any(u8::is_ascii_digit) {
        return 0.0;
    }
    // With a constant length, the loop over the letters is unrolled and kept in registers.
    let by_length = match latin.len() {
        0..=4 => chance_of_writing::<4>,
        5..=6 => chance_of_writing::<6>,
        7..=8 => chance_of_writing::<8>,
        9..=12 => chance_of_writing::<12>,
        _ => chance_of_writing::<MAX_LETTERS>,
    };
    by_length(Model::of(writing), &word[..word.len().min(MAX_LETTERS)], &latin[..latin.len().min(MAX_LETTERS)])
}

/// `latin` has at most `LETTERS`.
fn chance_of_writing<const LETTERS: usize>(model: &Model, word: &[u8], latin: &[u8]) -> f64 {
    let symbols: [usize; LETTERS] =
        std::array::from_fn(|at| latin.get(at).map_or(0, |&it| symbol(it).min(SYMBOLS - 1)));
    // The probability that the slots so far have written nothing, and exactly the first N + 1 letters.
    let (mut blank, mut written) = (1.0, [0.0; LETTERS]);
    for [before, letter, after] in contexts(word) {
        for chances in &model.slots[usize::from(model.listed[before][letter][after])] {
            let (nothing, mut shorter) = (f64::from(chances[0]), blank);
            for (chance, &symbol) in written.iter_mut().zip(&symbols) {
                (*chance, shorter) = (*chance * nothing + shorter * f64::from(chances[symbol]), *chance);
            }
            blank *= nothing;
        }
    }
    latin.len().checked_sub(1).map_or(blank, |last| written[last])
}

/// The probability that a word of a stranger's name is this one, going only by its pairs of letters.
pub(crate) fn chance_of_word(latin: &[u8]) -> f64 {
    static NEXT: LazyLock<Vec<Chances>> = LazyLock::new(|| section("Letters").map(|line| line.1[0]).collect());
    let pairs = contexts(&latin[..latin.len().min(MAX_LETTERS)]);
    pairs.map(|[_, letter, after]| f64::from(NEXT[letter][after] + UNSEEN)).product()
}
