//! How a word sounds, roughly, and how far apart two words sound.
//!
//! A sound is one byte: a letter, or `S` for "sh", `C` for "ch" and `K` for "kh". The distance is an edit distance in
//! which the changes that romanisations and listeners make are cheap. An unrelated change costs `EDIT`.

use std::sync::LazyLock;

pub(crate) const EDIT: u32 = 10;
/// Longer words are compared by this many sounds.
pub(crate) const MAX_SOUNDS: usize = 32;

/// The kind of writing that a word was in, which says how much of its sound its romanisation keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Script {
    Alphabet,
    /// Arabic, Hebrew and the Indic scripts leave some vowels unwritten.
    Unvowelled,
    /// Kana, Hangul and Han add vowels to a foreign name, and lack some of its consonants.
    Syllabic,
}

/// Longer spellings come before those that they begin with.
const SPELLINGS: [(&[u8], &[u8]); 31] = [
    (b"tsch", b"C"),
    (b"shch", b"S"),
    (b"sch", b"S"),
    (b"tch", b"C"),
    (b"tsh", b"C"),
    (b"dzh", b"j"),
    (b"chr", b"kr"),
    (b"sh", b"S"),
    (b"sz", b"S"),
    (b"ch", b"C"),
    (b"cz", b"C"),
    (b"kh", b"K"),
    (b"ts", b"z"),
    (b"tz", b"z"),
    (b"zh", b"j"),
    (b"dj", b"j"),
    (b"ph", b"f"),
    (b"th", b"t"),
    (b"dh", b"d"),
    (b"bh", b"b"),
    (b"gh", b"g"),
    (b"ck", b"k"),
    (b"ce", b"se"),
    (b"ci", b"si"),
    (b"ee", b"i"),
    (b"oo", b"u"),
    (b"ou", b"u"),
    (b"c", b"k"),
    (b"q", b"k"),
    (b"x", b"ks"),
    (b"y", b"i"),
];

/// For each letter, the index of the first spelling that starts with it, or else the end of the list.
static FIRST_SPELLING: [u8; 256] = {
    let (mut firsts, mut at) = ([SPELLINGS.len() as u8; 256], SPELLINGS.len());
    while at > 0 {
        at -= 1;
        firsts[SPELLINGS[at].0[0] as usize] = at as u8;
    }
    firsts
};

/// The sounds of a word in lower-case ASCII. A doubled sound counts once.
pub(crate) fn sounds(word: &[u8]) -> Vec<u8> {
    sounds_in(word, Script::Alphabet)
}

/// Where vowels go unwritten, a doubled consonant may have one between: HDD is Haddad.
pub(crate) fn sounds_in(mut word: &[u8], script: Script) -> Vec<u8> {
    let mut sounds = Vec::with_capacity(word.len());
    while !word.is_empty() {
        let listed = SPELLINGS[FIRST_SPELLING[usize::from(word[0])].into()..]
            .iter()
            .find(|(spelt, _)| spelt.len() <= word.len() && spelt.iter().zip(word).all(|(a, b)| a == b));
        let (spelt, heard) = listed.copied().unwrap_or((&word[..1], &word[..1]));
        sounds.extend(heard);
        word = &word[spelt.len()..];
    }
    sounds.dedup_by(|one, other| one == other && (script != Script::Unvowelled || is_vowel(*one)));
    sounds.truncate(MAX_SOUNDS);
    sounds
}

pub(crate) fn is_vowel(sound: u8) -> bool {
    matches!(sound, b'a' | b'e' | b'i' | b'o' | b'u')
}

/// A bit for each family of consonants that a word has. Words that sound alike differ in few of these bits.
pub(crate) fn consonant_families(sounds: &[u8]) -> u8 {
    let family = |sound: &u8| match sound {
        b'b' | b'p' | b'f' => 1,
        b'd' | b't' => 2,
        b'k' | b'g' | b'K' => 4,
        b's' | b'z' | b'S' | b'C' => 8,
        b'l' => 16,
        b'r' => 32,
        b'm' => 64,
        b'n' => 128,
        _ => 0,
    };
    sounds.iter().map(family).fold(0, |bits, bit| bits | bit)
}

/// The cost of hearing `plain` for `other`, which is from a word in `script`.
fn change(plain: u8, other: u8, script: Script) -> u32 {
    if plain == other {
        return 0;
    }
    match (script, &[plain.min(other), plain.max(other)]) {
        (Script::Unvowelled, b"ei" | b"ou" | b"ow" | b"uw" | b"vw" | b"bp" | b"fp" | b"fv" | b"gj" | b"Ss") => 1,
        // Hebrew writes o, u and b with the letters that are romanised as v.
        (Script::Unvowelled, b"ov" | b"uv") if other == b'v' => 1,
        (Script::Unvowelled, b"ah" | b"eh" | b"bv" | b"CS" | b"Ck" | b"Ch" | b"ij") => 2,
        (Script::Syllabic, b"lr" | b"bv" | b"fp" | b"fh" | b"uw" | b"jz" | b"Ss") => 1,
        (Script::Syllabic, b"gk" | b"bp" | b"dt" | b"Cj" | b"Ct" | b"bw" | b"sz" | b"js") => 2,
        (Script::Syllabic, _) if is_vowel(plain) && is_vowel(other) => 3,
        (_, b"vw" | b"sz" | b"Kk" | b"Kh" | b"CK") => 2,
        (_, b"ae" | b"ei" | b"ou" | b"uw" | b"ij" | b"CS" | b"Ck" | b"Ss") => 3,
        (_, b"ao" | b"bv" | b"fv" | b"gj" | b"gk" | b"dt" | b"uv" | b"Cs" | b"Ch" | b"jz" | b"Kj") => 5,
        (_, b"bp" | b"fp" | b"mn" | b"gh" | b"hj" | b"ks" | b"Cj" | b"Sj" | b"ow") => 7,
        _ if is_vowel(plain) && is_vowel(other) => 6,
        _ => EDIT,
    }
}

/// What `change` gives for each script and each pair of sounds, since `distance` asks for millions.
static CHANGES: LazyLock<[Vec<[u8; 128]>; 3]> = LazyLock::new(|| {
    let row = |plain, script| std::array::from_fn(|other| change(plain, other as u8, script) as u8);
    [Script::Alphabet, Script::Unvowelled, Script::Syllabic].map(|it| (0..128).map(|plain| row(plain, it)).collect())
});

/// The cost of a sound that only one of two words has. `is_plain` says that it is in the alphabetic one.
fn gap(sound: u8, script: Script, is_plain: bool) -> u32 {
    match (script, sound) {
        (Script::Unvowelled, b'a' | b'e') if is_plain => 0,
        (Script::Unvowelled, _) if is_vowel(sound) && is_plain => 1,
        (Script::Unvowelled, b'h') => 2,
        (Script::Unvowelled, b'a' | b'i' | b'w' | b'v') => 4,
        (Script::Syllabic, b'u') if !is_plain => 0,
        (Script::Syllabic, b'e' | b'i' | b'o') if !is_plain => 1,
        (Script::Syllabic, b'r') if is_plain => 3,
        (Script::Syllabic, _) if is_vowel(sound) => 3,
        (_, b'h') => 3,
        (_, b'e' | b'i') => 4,
        _ if is_vowel(sound) => 5,
        (_, b'w' | b'j') => 6,
        _ => EDIT,
    }
}

/// What `gap` gives for each script, side and sound.
static GAPS: LazyLock<[[[u8; 128]; 2]; 3]> = LazyLock::new(|| {
    let row = |script, is_plain| std::array::from_fn(|sound| gap(sound as u8, script, is_plain) as u8);
    [Script::Alphabet, Script::Unvowelled, Script::Syllabic].map(|it| [row(it, false), row(it, true)])
});

/// A lower bound on the `distance` from one word to any other, whatever the order of their sounds.
pub(crate) struct LeastDistance {
    /// For each sound of the other word: the least that it costs, and the positions in ours that it is a cheap change of.
    theirs: [(u8, u32); 128],
    /// The positions in ours whose gap is not cheap.
    dear: u32,
}

impl LeastDistance {
    /// Anything that costs less than this is cheap.
    const DEAR: u8 = 7;

    /// `is_plain` says which of the two words of `distance` ours is.
    pub fn new(ours: &[u8], script: Script, is_plain: bool) -> Self {
        let (changes, gaps) = (&CHANGES[script as usize], &GAPS[script as usize]);
        let mut theirs = [(0, u32::MAX); 128];
        for sound in (b'0'..=b'z').map(usize::from) {
            let change =
                |&our: &u8| if is_plain { changes[usize::from(our)][sound] } else { changes[sound][usize::from(our)] };
            let cheap = ours.iter().rev().fold(0, |bits, our| bits << 1 | u32::from(change(our) < Self::DEAR));
            theirs[sound] = (ours.iter().map(change).fold(gaps[usize::from(!is_plain)][sound], u8::min), cheap);
        }
        let is_dear = |at: usize| {
            gaps[usize::from(is_plain)][usize::from(ours[at])] >= Self::DEAR && !ours[..at].ends_with(&ours[at..=at])
        };
        Self { theirs, dear: (0..ours.len()).rev().fold(0, |bits, at| bits << 1 | u32::from(is_dear(at))) }
    }

    pub fn to(&self, other: &[u8]) -> u32 {
        let (mut sum, mut unmatched, mut last) = (0, self.dear, 0);
        for &sound in other {
            let (least, cheap) = self.theirs[usize::from(sound & 127)];
            // A doubled sound may cost almost nothing.
            sum += u32::from(least) * u32::from(sound != last);
            (unmatched, last) = (unmatched & !cheap, sound);
        }
        sum.max(unmatched.count_ones() * u32::from(Self::DEAR))
    }
}

/// The distance between two words, if it is at most `limit`. `other` was in `script`, and `plain` in an alphabet.
/// For two words of one script, give `Script::Alphabet`.
pub(crate) fn distance(plain: &[u8], other: &[u8], script: Script, limit: u32) -> Option<u32> {
    let (mut row, mut gaps) = ([0; MAX_SOUNDS + 1], [0; MAX_SOUNDS]);
    let gap = {
        let gaps = &GAPS[script as usize];
        move |sound: u8, is_plain: bool| u32::from(gaps[usize::from(is_plain)][usize::from(sound)])
    };
    for (at, &sound) in other.iter().enumerate() {
        let is_doubled = script == Script::Unvowelled && other[..at].last() == Some(&sound);
        gaps[at] = if is_doubled { 1 } else { gap(sound, false) };
        row[at + 1] = row[at] + gaps[at];
    }
    let changes = &CHANGES[script as usize];
    for &ours in plain {
        let changes = &changes[usize::from(ours)];
        let (dropped, mut diagonal) = (gap(ours, true), row[0]);
        row[0] += dropped;
        let mut least = row[0];
        for (at, &theirs) in other.iter().enumerate() {
            let changed = diagonal + u32::from(changes[usize::from(theirs)]);
            let best = changed.min(row[at + 1] + dropped).min(row[at] + gaps[at]);
            diagonal = std::mem::replace(&mut row[at + 1], best);
            least = least.min(best);
        }
        if least > limit {
            return None;
        }
    }
    Some(row[other.len()]).filter(|&distance| distance <= limit)
}
