//! How a word sounds, roughly, and how far apart two words sound.
//!
//! A sound is one byte: a letter, or `S` for "sh", `C` for "ch" and `K` for "kh". The distance is an edit distance in
//! which the changes that romanisations and listeners make are cheap. An unrelated change costs `EDIT`.

use std::sync::LazyLock;

use arrayvec::ArrayVec;

use crate::spelling::begins_with;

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

/// For a word's first two letters in turn, a bit for each of the `SPELLINGS` that could have that letter there.
static MAY_BE_SPELT: [[u32; 256]; 2] = {
    let (mut bits, mut at) = ([[0; 256]; 2], 0);
    while at < SPELLINGS.len() * 256 {
        let (spelt, bit, letter) = (SPELLINGS[at / 256].0, 1 << (at / 256), at % 256);
        bits[0][letter] |= if spelt[0] as usize == letter { bit } else { 0 };
        bits[1][letter] |= if spelt.len() == 1 || spelt[1] as usize == letter { bit } else { 0 };
        at += 1;
    }
    bits
};

pub(crate) type Sounds = ArrayVec<u8, MAX_SOUNDS>;

/// The sounds of a word in lower-case ASCII. A doubled sound counts once.
pub(crate) fn sounds(word: &[u8]) -> Sounds {
    sounds_in(word, Script::Alphabet)
}

/// Where vowels go unwritten, a doubled consonant may have one between: HDD is Haddad.
pub(crate) fn sounds_in(mut word: &[u8], script: Script) -> Sounds {
    let (mut sounds, mut last) = (Sounds::new(), 0);
    let mut hear = |sound: u8| {
        if std::mem::replace(&mut last, sound) != sound || (script == Script::Unvowelled && !is_vowel(sound)) {
            let _beyond_the_most = sounds.try_push(sound);
        }
    };
    while let [first, rest @ ..] = word {
        let second = rest.first().copied().unwrap_or(0);
        let mut listed = MAY_BE_SPELT[0][usize::from(*first)] & MAY_BE_SPELT[1][usize::from(second)];
        while listed != 0 && !begins_with(word, SPELLINGS[listed.trailing_zeros() as usize].0) {
            listed &= listed - 1;
        }
        let (spelt, heard) =
            SPELLINGS.get(listed.trailing_zeros() as usize).copied().unwrap_or((&word[..1], &word[..1]));
        heard.iter().copied().for_each(&mut hear);
        word = &word[spelt.len()..];
    }
    sounds
}

pub(crate) fn is_vowel(sound: u8) -> bool {
    matches!(sound, b'a' | b'e' | b'i' | b'o' | b'u')
}

/// A bit for each family of consonants that a word has. Words that sound alike differ in few of these bits.
pub(crate) fn consonant_families(sounds: &[u8]) -> u8 {
    static FAMILIES: [u8; 256] = numbered(&[b"bpf", b"dt", b"kgK", b"szSC", b"l", b"r", b"m", b"n"]);
    sounds.iter().fold(0, |bits, &sound| bits | (1u16 << FAMILIES[usize::from(sound)]) as u8)
}

/// For each byte, the position of the group that has it, or else the number of groups.
pub(crate) const fn numbered(groups: &[&[u8]]) -> [u8; 256] {
    let (mut numbers, mut group) = ([groups.len() as u8; 256], 0);
    while group < groups.len() {
        let mut at = 0;
        while at < groups[group].len() {
            numbers[groups[group][at] as usize] = group as u8;
            at += 1;
        }
        group += 1;
    }
    numbers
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

/// Every sound but the digits, which share the next bit of a `SoundSet`.
const ALL_SOUNDS: &[u8; 25] = b"abdefghijklmnoprstuvwzSCK";

/// Which sounds a word has, how many, and whether it is unvowelled.
#[derive(Clone, Copy)]
pub(crate) struct SoundSet(u32);

impl SoundSet {
    const SOUNDS: usize = ALL_SOUNDS.len() + 1;

    /// There must be at least one sound.
    pub fn of(sounds: &[u8], script: Script) -> Self {
        let number = |sound: &u8| ALL_SOUNDS.iter().position(|it| it == sound).unwrap_or(ALL_SOUNDS.len());
        let rest = (sounds.len() as u32 - 1) << 1 | u32::from(script == Script::Unvowelled);
        Self(sounds.iter().fold(rest << Self::SOUNDS, |bits, sound| bits | 1 << number(sound)))
    }

    pub fn len(self) -> usize {
        (self.0 >> (Self::SOUNDS + 1)) as usize + 1
    }

    pub fn is_unvowelled(self) -> bool {
        self.0 >> Self::SOUNDS & 1 == 1
    }
}

/// A lower bound on the `distance` from one word to any other, whatever the order of their sounds. Each sound of either
/// word costs at least its gap, or its cheapest change into a sound of the other.
pub(crate) struct LeastDistance {
    /// For each few bits of a `SoundSet` and each value of those: the least that each of our first sounds then costs.
    ours: [[[u8; 16]; 1 << Self::BITS]; 4],
    /// The same for the sum of what the sounds in those bits cost.
    theirs: [[u8; 1 << Self::BITS]; 4],
}

impl LeastDistance {
    const BITS: usize = 7;

    /// `is_plain` says which of the two words of `distance` ours is.
    pub fn new(ours: &[u8], script: Script, is_plain: bool) -> Self {
        let (changes, gaps) = (&CHANGES[script as usize], &GAPS[script as usize]);
        // A doubled sound may cost almost nothing.
        let counted = |at: usize| ours.get(at).filter(|&our| ours[..at].last() != Some(our));
        let our_gaps =
            std::array::from_fn(|at| counted(at).map_or(0, |&our| gaps[usize::from(is_plain)][our as usize]));
        let mut least = Self { ours: [[our_gaps; _]; _], theirs: [[0; _]; _] };
        for number in 0..4 * Self::BITS {
            let (costs, its_cost): ([u8; 16], u8) = match ALL_SOUNDS.get(number).map(|&it| usize::from(it)) {
                Some(sound) => {
                    let change =
                        |&our: &u8| if is_plain { changes[our as usize][sound] } else { changes[sound][our as usize] };
                    let its_cost = ours.iter().map(change).fold(gaps[usize::from(!is_plain)][sound], u8::min);
                    (std::array::from_fn(|at| counted(at).map_or(0, change)), its_cost)
                }
                None if number < SoundSet::SOUNDS => ([0; _], 0),
                None => (our_gaps, 0),
            };
            let (table, bit) = (number / Self::BITS, 1 << (number % Self::BITS));
            for lower in 0..bit {
                least.ours[table][bit | lower] = lesser(least.ours[table][lower], costs);
                least.theirs[table][bit | lower] = least.theirs[table][lower] + its_cost;
            }
        }
        least
    }

    #[inline]
    pub fn to(&self, other: SoundSet) -> u32 {
        let (mut ours, mut theirs) = ([u8::MAX; 16], 0);
        for table in 0..4 {
            let bits = (other.0 as usize >> (table * Self::BITS)) % (1 << Self::BITS);
            ours = lesser(ours, self.ours[table][bits]);
            theirs += u32::from(self.theirs[table][bits]);
        }
        // Sixteen costs of at most `EDIT` fit in a byte.
        theirs.max(ours.into_iter().fold(0, u8::wrapping_add).into())
    }
}

#[inline]
fn lesser(mut one: [u8; 16], other: [u8; 16]) -> [u8; 16] {
    one.iter_mut().zip(other).for_each(|(one, other)| *one = other.min(*one));
    one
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
