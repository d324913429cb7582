//! Whether two names could be one person's. Every decision of that kind is made by `Name::compare`.
//!
//! The parts of the two names are paired off in any order. One name may have parts that the other lacks, but a part
//! that is contradicted makes them different names, however well the rest agree.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::ops::Range;

use smallvec::SmallVec;

use crate::characters::Character;
use crate::lexicon::{is_title_or_particle, look_up};
use crate::normal::normal_form;
use crate::part::{Fit, Part};
use crate::sounds::{Script, sounds};
use crate::spelling::{Word, assimilated, joined, written_words};
use crate::writing::Writing;

/// Each of these starts the name of a relative, as in "Leela Devi W/o Ram Prasad". The list is model-made.
const RELATIONS: [&str; 13] =
    ["s/o", "d/o", "w/o", "c/o", "h/o", "m/o", "f/o", "a/l", "a/p", "son of", "daughter of", "wife of", "husband of"];
/// "Abd al Rahman" is also written as one word.
const MAX_JOINED: usize = 3;
/// It bounds the cost of a comparison, and lets a set of parts be a `u32`.
const MAX_PARTS: usize = 16;

/// How well two names agree, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Agreement {
    /// A part of one is contradicted by the other: Karim Khan and Fatima Khan.
    Different,
    /// One is a single word, which the other has among more: Farida and Farida Noor.
    OnePart,
    /// Worth a person's look: K. Walsh and Katherine Walsh, or Jamal Khan and Kamal Khan.
    Possible,
    /// They differ only in spelling, script, short forms, or parts that one leaves out.
    Likely,
    /// They differ only in case, accents, punctuation, titles or order.
    Same,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Own,
    /// A title or a particle. It may be paired, since some are names too, but it need not be.
    Optional,
    /// It is from a relative's name, which may serve as the person's surname.
    Relative,
}

/// A name that has been taken apart, for comparing with many others.
#[derive(Clone)]
pub struct Name {
    is_latin: bool,
    roles: SmallVec<[Role; MAX_PARTS]>,
    /// Each part, and then each run of neighbours as one word, with the positions that it covers.
    pieces: Vec<(Part, Range<usize>)>,
}

/// Compares two names. The order of the two does not matter.
pub fn compare(one: &str, other: &str) -> Agreement {
    Name::new(one).compare(&Name::new(other))
}

impl Name {
    pub fn new(text: &str) -> Self {
        let text = &*normal_form(text);
        let (own, relative) = split_at_relation(text);
        // "Ruiz, Ana" is put in its spoken order.
        let (last, first) = own.split_once(',').unwrap_or(("", own));
        let mut pieces = Vec::with_capacity(6);
        [first, last].into_iter().for_each(|text| add_parts(text, &mut pieces));
        let is_optional = |part: &Part| is_title_or_particle(&part.spelt) && !part.is_burmese_or_khmer();
        let roles = pieces.iter().map(|it| if is_optional(&it.0) { Role::Optional } else { Role::Own });
        let mut roles: SmallVec<_> = roles.collect();
        if !roles.contains(&Role::Own) {
            roles.fill(Role::Own);
        }
        add_parts(relative, &mut pieces);
        pieces.truncate(MAX_PARTS);
        roles.resize(pieces.len(), Role::Relative);

        for length in 2..=MAX_JOINED {
            for end in (length..=roles.len()).filter(|end| roles[end - 1] != Role::Relative) {
                let [before @ .., (first, _), (last, _)] = &pieces[end - length..end] else { continue };
                let changed = assimilated(&first.spelt, &last.spelt);
                // The Arabic article may be heard as the end of the word before it: Abdel Rahman.
                let ends_in_the_article = first.writing == Writing::Arabic && last.spelt[..] == *b"al";
                let (ending, last) = if ends_in_the_article { (&b"l"[..], first) } else { (&last.spelt[..], last) };
                let piece = |endings: [&[u8]; 2]| {
                    let spelt = joined(before.iter().map(|it| &it.0.spelt[..]).chain(endings));
                    (Part::new(&spelt, last.script, last.writing, true), end - length..end)
                };
                let (as_written, changed) = (piece([&first.spelt, ending]), changed.map(|it| piece([&it, b""])));
                pieces.push(as_written);
                pieces.extend(changed);
            }
        }
        let is_latin =
            text.is_ascii() || !text.chars().any(|letter| !is_latin(letter) && Character::of(letter).is_alphabetic);
        Self { is_latin, roles, pieces }
    }

    /// Whether it is a single word, apart from titles and any relative's name.
    pub fn is_one_word(&self) -> bool {
        self.own().count_ones() == 1
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &Part> {
        self.pieces.iter().map(|(part, _)| part)
    }

    pub(crate) fn placed_pieces(&self) -> &[(Part, Range<usize>)] {
        &self.pieces
    }

    /// The role of a piece, which is the person's own if any of its parts is.
    pub(crate) fn role(&self, at: &Range<usize>) -> Role {
        if self.roles[at.clone()].contains(&Role::Own) { Role::Own } else { self.roles[at.start] }
    }

    /// Whether these paired parts include some of a relative's name, and not the person's own first one.
    /// "Ram Prasad" is not "Leela W/o Ram Prasad", though "Leela Prasad" may be.
    pub(crate) fn pairs_only_as_the_relative(&self, paired: u32) -> bool {
        let is_a_paired_relative = |(at, role): (usize, &Role)| *role == Role::Relative && paired >> at & 1 == 1;
        let first = 1 << self.own().trailing_zeros().min(31);
        self.roles.iter().enumerate().any(is_a_paired_relative) && self.own() & !paired & first != 0
    }

    /// Whether one is in Latin letters and the other is not.
    pub fn is_in_another_script_than(&self, other: &Self) -> bool {
        self.is_latin != other.is_latin
    }

    /// Whether another name can agree with this one though they share only one whole word.
    pub(crate) fn is_brief(&self) -> bool {
        self.is_one_word() || self.pieces().any(Part::is_initial)
    }

    /// The words of the person's own name, as the index spells them.
    pub(crate) fn own_words(&self) -> Vec<Word> {
        let own = self.pieces().zip(&self.roles).filter(|(_, role)| **role == Role::Own);
        own.map(|(part, _)| part.word()).collect()
    }

    /// All its letters, if it is in Han or Hangul, where a writer may put the space anywhere or leave it out.
    pub(crate) fn as_one_run(&self) -> Option<Word> {
        let parts = || self.pieces().take(self.roles.len());
        let is_such = !self.roles.is_empty() && parts().all(|part| part.writing.is_of_syllables());
        is_such.then(|| parts().flat_map(|part| &part.spelt).copied().collect())
    }

    /// A bit for the position of each part that must be accounted for.
    pub(crate) fn own(&self) -> u32 {
        self.roles.iter().enumerate().filter(|(_, role)| **role == Role::Own).map(|(at, _)| 1 << at).sum()
    }

    /// The order of the two does not matter.
    pub fn compare(&self, other: &Self) -> Agreement {
        if self.as_one_run().is_some_and(|run| Some(run) == other.as_one_run()) {
            return Agreement::Same;
        }
        // Pairing breaks ties by position, so it always starts from the same one of the two names.
        let is_first = self.pieces().map(|part| &part.spelt).le(other.pieces().map(|part| &part.spelt));
        let names = if is_first { [self, other] } else { [other, self] };
        judge(names, &pair_off(names))
    }
}

/// Two pieces that agree, each as the positions that it covers.
struct Pair {
    fit: Fit,
    at: [Range<usize>; 2],
    /// Both are initials, titles or particles, so their agreement says little about who is meant.
    is_slight: bool,
}

pub(crate) fn bits(positions: &Range<usize>) -> u32 {
    (1 << positions.end) - (1 << positions.start)
}

/// Pairs each part with at most one of the other name's, the best fits first.
fn pair_off([one, other]: [&Name; 2]) -> Vec<Pair> {
    let (mut pairs, own) = (Vec::new(), [one.own(), other.own()]);
    for (ours, here) in &one.pieces {
        for (theirs, there) in &other.pieces {
            let Some(fit) = ours.fit(theirs) else { continue };
            let is_own = [own[0] & bits(here) != 0, own[1] & bits(there) != 0];
            // Only a part that must be accounted for is worth a guess.
            if is_own == [true, true] || (is_own != [false, false] && fit >= Fit::Close) {
                let is_slight = fit == Fit::Initial || ours.is_initial();
                pairs.push(Pair { fit, at: [here.clone(), there.clone()], is_slight });
            }
        }
    }
    pairs.sort_by_key(|Pair { fit, at, is_slight }| {
        let accounted_for = (own[0] & bits(&at[0])).count_ones() + (own[1] & bits(&at[1])).count_ones();
        Reverse((*fit, !is_slight, accounted_for))
    });
    let mut taken = [0, 0];
    pairs.retain(|pair| {
        let is_free = (0..2).all(|side| taken[side] & bits(&pair.at[side]) == 0);
        if is_free {
            (0..2).for_each(|side| taken[side] |= bits(&pair.at[side]));
        }
        is_free
    });
    pairs
}

fn judge(names: [&Name; 2], pairs: &[Pair]) -> Agreement {
    let paired = [0, 1].map(|side| pairs.iter().map(|pair| bits(&pair.at[side])).sum::<u32>());
    let unpaired = [0, 1].map(|side| names[side].own() & !paired[side]);
    let close = pairs.iter().filter(|pair| pair.fit >= Fit::Close && !pair.is_slight).count();
    let loose = pairs.iter().filter(|pair| pair.fit == Fit::Loose).count();
    let is_the_relative = |side: usize| names[side].pairs_only_as_the_relative(paired[side]);
    let is_whole = unpaired == [0, 0];
    // A transliteration can blur every part of a name. Within one script, that is two names.
    let crosses_scripts = names[0].is_in_another_script_than(names[1]);
    let has_support = close > 0 || (is_whole && loose > 0 && (pairs.len() == 1 || crosses_scripts));
    if is_whole && !pairs.is_empty() && pairs.iter().all(|pair| pair.fit == Fit::Exact) {
        Agreement::Same
    } else if !has_support || is_the_relative(0) || is_the_relative(1) {
        Agreement::Different
    } else if !unpaired.contains(&0) {
        // Each has a part that the other lacks. That is no contradiction if one is a middle name and one a surname.
        let gaps = [0, 1].map(|side| gaps(unpaired[side], paired[side]));
        if close >= 2 && loose == 0 && gaps[0] & gaps[1] == 0 { Agreement::Possible } else { Agreement::Different }
    } else if !is_whole
        && pairs.len() == 1
        && pairs[0].at.iter().any(|at| at.len() == 1)
        && names.iter().any(|it| it.is_one_word())
    {
        Agreement::OnePart
    } else if loose == 0 && (close >= 2 || pairs.iter().all(|pair| pair.fit >= Fit::Close)) && !may_be_siblings(names) {
        Agreement::Likely
    } else {
        Agreement::Possible
    }
}

/// Only the first parts count, because one woman's surname is written both ways: Petrov and Petrova.
fn may_be_siblings(names: [&Name; 2]) -> bool {
    let [one, other] = names.map(|name| name.pieces().nth(name.own().trailing_zeros() as usize));
    one.zip(other).is_some_and(|(one, other)| one.differs_by_gender(other))
}

/// Where a name's unpaired parts are: bit N is set if one comes after exactly N paired parts.
fn gaps(unpaired: u32, paired: u32) -> u32 {
    let positions = (0..MAX_PARTS).filter(|at| unpaired >> at & 1 == 1);
    positions.fold(0, |gaps, at| gaps | 1 << (paired & ((1 << at) - 1)).count_ones())
}

/// The person's own name, and then their relative's if one is given.
fn split_at_relation(text: &str) -> (&str, &str) {
    if !text.contains('/') && !text.as_bytes().windows(3).any(|it| it.eq_ignore_ascii_case(b" of")) {
        return (text, "");
    }
    let lower = text.to_ascii_lowercase();
    let stands_alone = |at: &Range<usize>| {
        text[..at.start].contains(char::is_alphanumeric)
            && lower[..at.start].ends_with([' ', ',', '('])
            && !lower[at.end..].starts_with(char::is_alphanumeric)
    };
    let found = RELATIONS.iter().flat_map(|it| lower.match_indices(it)).map(|(at, it)| at..at + it.len());
    found.filter(stands_alone).min_by_key(|at| at.start).map_or((text, ""), |at| (&text[..at.start], &text[at.end..]))
}

fn add_parts(text: &str, pieces: &mut Vec<(Part, Range<usize>)>) {
    if !text.chars().any(|letter| Character::of(letter).is_alphabetic || letter.is_numeric()) {
        return;
    }
    let is_syllabic = text.chars().any(|letter| matches!(letter, '\u{3040}'..='\u{9fff}' | '\u{ac00}'..='\u{d7af}'));
    for (word, writing) in written_words(&respell(text)) {
        let script = match word[0].is_ascii_uppercase() {
            true => Script::Unvowelled,
            false if is_syllabic => Script::Syllabic,
            false => Script::Alphabet,
        };
        let are_initials = script == Script::Alphabet && writing != Writing::Indic && is_initials(&word, text);
        for part in word.chunks(if are_initials { 1 } else { word.len() }) {
            pieces.push((Part::new(part, script, writing, false), pieces.len()..pieces.len() + 1));
        }
    }
}

fn is_latin(letter: char) -> bool {
    matches!(letter, ..'\u{370}' | '\u{1e00}'..='\u{1eff}')
}

/// Changes what a romanisation letter by letter would get wrong.
fn respell(text: &str) -> Cow<'_, str> {
    // The Arabic article is written as part of its word, and a romanisation may keep it, part it or drop it.
    if text.is_ascii() || !text.contains(['ا', 'ッ', 'っ', '＝']) {
        return text.into();
    }
    let parted = text.split(' ').map(|word| match word.strip_prefix("ال") {
        Some(rest) if rest.chars().count() > 2 => format!("al {rest}"),
        _ => word.into(),
    });
    // In kana, the first of these only doubles a consonant, and the second is a hyphen.
    parted.collect::<Vec<_>>().join(" ").replace(['ッ', 'っ'], "").replace('＝', " ").into()
}

/// Whether a word is initials without their dots, as in "Suresh KP" and "AK Sharma".
fn is_initials(word: &[u8], text: &str) -> bool {
    let is_vowel = |letter: &u8| b"aeiouy".contains(letter);
    let is_in_capitals =
        || text.contains(char::is_lowercase) && text.split(' ').any(|it| it.as_bytes() == word.to_ascii_uppercase());
    (2..=3).contains(&word.len())
        && word.iter().all(u8::is_ascii_alphabetic)
        && !word[1..].iter().any(is_vowel)
        && (!is_vowel(&word[0]) || is_in_capitals())
        && !(is_title_or_particle(word) || word == b"ng" || look_up(&sounds(word)).is_some())
}
