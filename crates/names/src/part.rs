//! One part of a name, such as a given name or a surname, and how well two parts agree.

use crate::lexicon::{self, Known, Relation};
use crate::sounds::{
    LeastDistance, MAX_SOUNDS, Script, SoundSet, Sounds, consonant_families, distance, is_vowel, sounds_in,
};
use crate::spelling::{Word, begins_with, slips};
use crate::writing::Writing;

/// The distance in sound that is allowed for a close match and for a loose one, in tenths for each sound of the words.
/// `journal/comparing-names.md` has what other values gave.
const CLOSE: u32 = 13;
const LOOSE: u32 = 21;
const LOOSE_ACROSS_SCRIPTS: u32 = 27;
/// A word of fewer letters than this is another word after one slip: Wei and Lei.
const SHORTEST_TO_SLIP: usize = 4;
/// From this many letters, a word is still recognisable after two slips, or with another first letter.
const LONG: usize = 8;
/// A word that begins another may be its short form, if it has this many sounds.
pub(crate) const SHORTEST_BEGINNING: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    /// One is the other's first letter.
    Initial,
    /// They may be one name, and are about as likely to be two.
    Loose,
    /// They differ by a slip, by their romanisation, or as a name and its short form.
    Close,
    Exact,
}

#[derive(Clone)]
pub(crate) struct Part {
    /// In lower-case ASCII.
    pub spelt: Word,
    pub script: Script,
    pub writing: Writing,
    /// It was made by joining neighbouring parts.
    pub is_joined: bool,
    sounds: Sounds,
    families: u8,
    pub has_digits: bool,
    is_courtesy_name: bool,
    known: Option<&'static Known>,
}

/// All that a comparison by sound needs of a word.
#[derive(Clone, Copy)]
struct Heard<'a> {
    sounds: &'a [u8],
    script: Script,
    writing: Writing,
}

impl Heard<'_> {
    /// Which of the two is the plain one, the script to compare them in, and the distances of a close and a loose fit.
    fn terms(self, other: Self) -> (Self, Self, Script, [u32; 2]) {
        let (plain, foreign) = if self.script <= other.script { (self, other) } else { (other, self) };
        let script = if plain.script == foreign.script { Script::Alphabet } else { foreign.script };
        let length = match script {
            Script::Alphabet => (plain.sounds.len() + foreign.sounds.len()).div_ceil(2),
            _ => plain.sounds.len().min(foreign.sounds.len()),
        };
        let loose = if script == Script::Alphabet { LOOSE } else { LOOSE_ACROSS_SCRIPTS };
        (plain, foreign, script, [CLOSE, loose].map(|tenths| tenths * length as u32 / 10))
    }

    fn fit(self, other: Self) -> Option<Fit> {
        let (plain, foreign, script, [close, loose]) = self.terms(other);
        let to = |sounds: &[u8]| distance(plain.sounds, sounds, script, loose);
        // The normal form has one letter for the Arabic endings of Ali and of Huda.
        let may_end_in_a = script == Script::Unvowelled && foreign.writing == Writing::Arabic;
        let ending_in_a = foreign.sounds.strip_suffix(b"i").filter(|_| may_end_in_a).and_then(to);
        let distance = to(foreign.sounds).into_iter().chain(ending_in_a).min()?;
        Some(if distance <= close { Fit::Close } else { Fit::Loose })
    }
}

/// The script of a word as the index spells it, which does not tell syllabic ones apart.
pub(crate) fn script_of(word: &[u8]) -> Script {
    if word[0].is_ascii_uppercase() { Script::Unvowelled } else { Script::Alphabet }
}

/// A quick test of two words' consonant families, which most pairs of unrelated words fail.
fn are_near(one: u8, other: u8) -> bool {
    (one ^ other).count_ones() <= 2
}

impl Part {
    /// A word as the index spells it.
    pub fn of_word(word: &[u8], writing: Writing) -> Self {
        Self::new(word, script_of(word), writing, false)
    }

    pub fn new(word: &[u8], script: Script, writing: Writing, is_joined: bool) -> Self {
        let mut spelt = Word::from_slice(word);
        spelt.make_ascii_lowercase();
        let sounds = sounds_in(&spelt, script);
        let is_a_word = !is_joined && script != Script::Unvowelled && spelt.len() > 1;
        Self {
            families: consonant_families(&sounds),
            has_digits: spelt.iter().any(u8::is_ascii_digit),
            is_courtesy_name: is_a_word && lexicon::is_courtesy_name(&spelt),
            known: is_a_word.then(|| lexicon::look_up(&sounds)).flatten(),
            spelt,
            script,
            writing,
            is_joined,
            sounds,
        }
    }

    /// As the index spells it.
    pub fn word(&self) -> Word {
        let mut word = Word::from_slice(&self.spelt);
        if self.script == Script::Unvowelled {
            word.make_ascii_uppercase();
        }
        word
    }

    fn relation(&self, other: &Self) -> Relation {
        self.known.zip(other.known).map_or(Relation::Unknown, |(ours, theirs)| ours.relation(theirs))
    }

    /// Whether the lists give the two as one name.
    pub fn is_listed_as(&self, other: &Self) -> bool {
        self.relation(other) == Relation::SameName
    }

    /// Whether the lists give them as two names, such as Hassan and Hussein, and no slip makes one of the other.
    pub fn is_another_name_than(&self, other: &Self) -> bool {
        self.writing == other.writing && self.relation(other) == Relation::Distinct && self.fit(other).is_none()
    }

    /// Whether one person might go by both, though they need not be spelt alike: Liz and Beth, or Begum and Khatun.
    pub fn is_related_to(&self, other: &Self) -> bool {
        self.relation(other) == Relation::Siblings
            || (self.is_courtesy_name && other.is_courtesy_name)
            || self.begins(other)
            || other.begins(self)
            || self.ends(other)
            || other.ends(self)
    }

    /// Their romanisation drops vowels, so a syllable can look like a title: Mya becomes "mr".
    pub fn is_burmese_or_khmer(&self) -> bool {
        (self.writing, self.script) == (Writing::Indic, Script::Alphabet)
    }

    pub fn is_initial(&self) -> bool {
        self.spelt.len() == 1 && !self.has_digits
    }

    /// Nothing if they are different names. The order of the two does not matter.
    pub fn fit(&self, other: &Self) -> Option<Fit> {
        if self.is_joined && other.is_joined {
            return None;
        }
        if self.families == other.families && self.spelt == other.spelt {
            return Some(Fit::Exact);
        }
        // A number is a label, as in "Unknown man 12", and the next number is somebody else's.
        if self.has_digits && other.has_digits {
            return None;
        }
        if self.is_joined || other.is_joined {
            return self.fit_joined(other);
        }
        if self.is_initial() || other.is_initial() {
            let begin_alike = self.spelt[0] == other.spelt[0] || self.sounds[0] == other.sounds[0];
            return begin_alike.then_some(Fit::Initial);
        }
        match self.relation(other) {
            Relation::SameName => Some(Fit::Close),
            Relation::Distinct => self.fit_by_slips(other).map(|_| Fit::Loose),
            Relation::Siblings | Relation::Unknown => {
                let by_letters = are_near(self.families, other.families)
                    .then(|| self.fit_by_sound(other).max(self.fit_by_slips(other)));
                by_letters.flatten().max(self.is_related_to(other).then_some(Fit::Loose))
            }
        }
    }

    /// Whether these could be a man's and a woman's form of one name: Nabil and Nabila, Renato and Renata, Noel and
    /// Noelle. They are also just one slip apart.
    pub fn differs_by_gender(&self, other: &Self) -> bool {
        let is_feminine_of = |hers: &[u8], his: &[u8]| match (hers, his) {
            ([stem @ .., b'a'], _) => stem == his.strip_suffix(b"o").unwrap_or(his),
            ([stem @ .., doubled, b'e'], [.., last]) => stem == his && doubled == last,
            _ => false,
        };
        [self.script, other.script] == [Script::Alphabet; 2]
            && (is_feminine_of(&self.spelt, &other.spelt) || is_feminine_of(&other.spelt, &self.spelt))
            && !self.is_listed_as(other)
    }

    pub fn families(&self) -> u8 {
        self.families
    }

    /// A test of a few nanoseconds, which passes every word that `is_heard_as` this one, and few others.
    pub fn sound_test(&self) -> impl Fn(SoundSet) -> bool {
        let bounds = [Script::Alphabet, Script::Unvowelled].map(|script| {
            let terms = |sounds| self.heard().terms(Heard { sounds, script, writing: Writing::Latin });
            let compared_in = terms(&[]).2;
            // An Arabic word's last sound may be left off, which saves at most its gap.
            let slack = if compared_in == Script::Unvowelled { 4 } else { 0 };
            let allowed: [_; MAX_SOUNDS + 1] =
                std::array::from_fn(|length| terms(&[0; MAX_SOUNDS][..length]).3[1] + slack);
            (LeastDistance::new(&self.sounds, compared_in, self.script <= script), allowed)
        });
        move |theirs| {
            let (least, allowed) = &bounds[usize::from(theirs.is_unvowelled())];
            least.to(theirs) <= allowed[theirs.len()]
        }
    }

    /// Whether a word with these sounds fits this by more than a list or a slip, if it `may_be_near` too. It is quicker
    /// than making that word's `Part`.
    pub fn is_heard_as(&self, sounds: &[u8], script: Script, writing: Writing) -> bool {
        self.heard().fit(Heard { sounds, script, writing }).is_some()
    }

    /// Whether a word with these consonant families is worth a `sound_test`.
    pub fn may_be_near(&self, families: u8) -> bool {
        are_near(self.families, families)
    }

    /// The first sounds, which a short form shares with its name.
    pub fn beginning(&self) -> Option<&[u8; SHORTEST_BEGINNING]> {
        self.sounds.first_chunk()
    }

    /// Joining gives many more pairs the chance to agree, so they must agree closely, and in their consonants.
    fn fit_joined(&self, other: &Self) -> Option<Fit> {
        let is_near = match self.script == other.script {
            true => self.families == other.families && self.spelt.len().abs_diff(other.spelt.len()) <= 2,
            false => (self.families ^ other.families).count_ones() <= 1,
        };
        let fit = is_near.then(|| self.fit_by_sound(other))??;
        let consonants = |part: &Self| part.sounds.iter().filter(|&&sound| !is_vowel(sound) && sound != b'h').count();
        (fit == Fit::Close && consonants(self).abs_diff(consonants(other)) <= 1).then_some(fit)
    }

    fn heard(&self) -> Heard<'_> {
        Heard { sounds: &self.sounds, script: self.script, writing: self.writing }
    }

    fn fit_by_sound(&self, other: &Self) -> Option<Fit> {
        self.heard().fit(other.heard())
    }

    /// Slips of the pen or the keyboard, which need not sound alike.
    fn fit_by_slips(&self, other: &Self) -> Option<Fit> {
        let (ours, theirs) = (&self.spelt, &other.spelt);
        let (shorter, longer) = (ours.len().min(theirs.len()), ours.len().max(theirs.len()));
        if self.script != other.script {
            return None;
        }
        if longer < SHORTEST_TO_SLIP {
            let is_swapped = longer == 3 && shorter == 3 && ours[0] == theirs[0] && ours[1..] == [theirs[2], theirs[1]];
            return is_swapped.then_some(Fit::Loose);
        }
        let slips = slips(ours, theirs, if shorter >= LONG { 2 } else { 1 })?;
        let is_telling = self.script == Script::Alphabet && (ours[0] == theirs[0] || longer >= LONG);
        Some(if slips == 1 && is_telling { Fit::Close } else { Fit::Loose })
    }

    /// Whether the other could be this with a title or a rank joined to its front, as in South and South-East Asia.
    fn ends(&self, other: &Self) -> bool {
        [self.writing, other.writing] == [Writing::Indic; 2]
            && (SHORTEST_BEGINNING..other.spelt.len()).contains(&self.spelt.len())
            && other.spelt.ends_with(&self.spelt)
    }

    /// Whether this could be the other cut short, perhaps with a pet ending: Rafi or Rafiq for Rafiqul.
    fn begins(&self, other: &Self) -> bool {
        if self.sounds[0] != other.sounds[0] || self.script != other.script {
            return false;
        }
        let stem = self.sounds.strip_suffix(b"ie").or(self.sounds.strip_suffix(b"i"));
        let stem = stem.filter(|stem| stem.len() > SHORTEST_BEGINNING).unwrap_or(&self.sounds);
        stem.len() >= SHORTEST_BEGINNING && self.sounds.len() < other.sounds.len() && begins_with(&other.sounds, stem)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spelling::written_words;

    #[test]
    fn the_sound_test_passes_every_word_that_fits_by_sound_and_few_others() {
        let listed = include_str!("../data/given-names.txt").lines().filter(|line| !line.starts_with('#'));
        let foreign = "محمد علي هدى حداد عبدالله مصطفى שרה דוד יוסף राम सीता मोहम्मद Иван Юлия สมชาย".split(' ');
        let words = listed.flat_map(|line| line.split([' ', ':'])).chain(foreign).filter(|word| !word.is_empty());
        let part = |(word, writing): (Word, Writing)| Part::of_word(&word, writing);
        let parts = Vec::from_iter(words.flat_map(written_words).map(part));
        let mut passed = 0;
        for ours in &parts {
            let test = ours.sound_test();
            for theirs in &parts {
                let passes = test(SoundSet::of(&theirs.sounds, theirs.script));
                assert!(passes || ours.fit_by_sound(theirs).is_none(), "{:?}, {:?}", ours.spelt, theirs.spelt);
                passed += usize::from(passes);
            }
        }
        assert!(passed < parts.len().pow(2) / 10, "it passed {passed}");
    }
}
