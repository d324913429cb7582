//! Every word that the index has met, kept in memory to be scanned for misspellings.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use arrayvec::ArrayVec;
use hashbrown::HashTable;

use crate::evidence::ratio_across;
use crate::lexicon::{courtesy_names, is_courtesy_name, other_forms};
use crate::outline::Outline;
use crate::part::{Fit, Part, SHORTEST_BEGINNING, script_of};
use crate::sounds::{SoundSet, Sounds, consonant_families, sounds_in};
use crate::spelling::{MAX_LETTERS, Pattern, at_most, hash, letters, slips_allowed, sound};
use crate::writing::Writing;

/// How much a listed form of a name, such as Bill for William, resembles it: about as much as after one slip.
const OTHER_FORM: f32 = 0.85;
/// The same for a word that only agrees with it. That puts a name ahead of strangers who share its other words.
const RELATED: f32 = 0.45;
/// The same for a word that agrees with it by its sound alone.
pub(crate) const BY_SOUND: f32 = 0.445;
/// A short form has at least this many of a word's first letters.
const BEGINNING: usize = 3;

/// How much a word in another writing resembles one, by the bits of evidence that it is a transliteration.
const WORST_TRANSLITERATION: f32 = 0.5;
const FOR_EACH_BIT: f32 = 0.035;
const BEST_TRANSLITERATION: f32 = 0.96;
/// So many words of other writings are weighed for each that is wanted. Weighing one takes about 0.2 microseconds.
const WEIGHED_FOR_EACH: usize = 8;

/// Checking remembered spellings against more new words than this is hardly quicker than finding them again.
const MAX_WORDS_CHECKED: usize = 2048;

/// Stands for a word in the postings. Two words may share one: that costs a wasted read, no more.
pub(crate) type Term = u32;

pub(crate) fn term(word: &[u8]) -> Term {
    hash(word.iter().copied()) as Term
}

fn key_of(word: &[u8]) -> u64 {
    hash(word.iter().copied()) << 8
}

/// Where a key goes in the table, whatever its writing.
fn spread(key: &u64) -> u64 {
    (key >> 8).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn best(mut spellings: Vec<(Term, f32)>, limit: usize) -> Vec<(Term, f32)> {
    spellings.sort_by(|a, b| b.1.total_cmp(&a.1));
    spellings.truncate(limit);
    spellings
}

fn heard(word: &[u8]) -> Sounds {
    let lower = ArrayVec::<_, MAX_LETTERS>::from_iter(word.iter().take(MAX_LETTERS).map(u8::to_ascii_lowercase));
    sounds_in(&lower, script_of(word))
}

fn fingerprint(beginning: Option<&[u8; SHORTEST_BEGINNING]>) -> u16 {
    beginning.map_or(0, |sounds| hash(*sounds) as u16)
}

/// Visits each of the positions that passes. `test` gives the results for a stretch of them. It should have no branches,
/// so that the processor takes several words at once.
#[inline]
fn sift<I: Iterator<Item = bool>>(all: Range<usize>, test: impl Fn(Range<usize>) -> I, mut visit: impl FnMut(usize)) {
    for start in all.clone().step_by(64) {
        let mut passes = [0; 64];
        passes.iter_mut().zip(test(start..all.end.min(start + 64))).for_each(|(it, passes)| *it = u8::from(passes));
        // The product gathers the low bits of eight bytes into its top byte.
        let eights = passes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it).wrapping_mul(0x0102_0408_1020_4080));
        let mut bits = eights.rev().fold(0, |bits, eight| bits << 8 | eight >> 56);
        while bits != 0 {
            visit(start + bits.trailing_zeros() as usize);
            bits &= bits - 1;
        }
    }
}

/// Doubling would leave a third of a vocabulary's memory unused.
fn reserve<T>(list: &mut Vec<T>, more: usize) {
    if list.len() + more > list.capacity() {
        list.reserve_exact(more + 2 + list.len() / 8);
    }
}

fn push<T>(list: &mut Vec<T>, entry: T) {
    reserve(list, 1);
    list.push(entry);
}

fn tagged_words(text: &[u8]) -> impl Iterator<Item = (&[u8], Writing)> {
    let words = text.split_inclusive(|byte| !byte.is_ascii_alphanumeric()).filter_map(<[u8]>::split_last);
    words.filter(|(_, word)| !word.is_empty()).map(move |(&tag, word)| (word, tagged(tag)))
}

fn tagged(tag: u8) -> Writing {
    Writing::ALL.into_iter().find(|it| it.tag() == tag).unwrap_or_default()
}

#[derive(Default)]
pub(crate) struct Vocabulary {
    /// The words in the order met, each followed by its writing's tag. This is also their form on disk.
    text: Vec<u8>,
    ends: Vec<u32>,
    /// The two halves of each word's `letters`.
    letters: [Vec<u32>; 2],
    sounds: Vec<u32>,
    /// The position and the sounds of the words that have each set of consonant families.
    by_families: BTreeMap<u8, Vec<(u32, SoundSet)>>,
    /// For each word, the `fingerprint` of its first sounds.
    first_sounds: Vec<u16>,
    /// The positions of the words with each beginning.
    by_beginning: BTreeMap<[u8; BEGINNING], Vec<u32>>,
    /// The hash of each word, once for each writing that it has been met in. The writing is in the low byte.
    known: HashTable<u64>,
    /// For each writing, the position and the outline of each of its words.
    outlines: [Vec<(u32, Outline)>; Writing::ALL.len()],
}

impl Vocabulary {
    pub fn learn(&mut self, word: &[u8], writing: Writing) {
        let key = key_of(word) | writing as u64;
        if self.known.find(spread(&key), |&known| known == key).is_none() {
            self.known.insert_unique(spread(&key), key, spread);
            self.make_room(word);
            push(&mut self.outlines[writing as usize], (self.ends.len() as u32, Outline::of(word)));
            if let Some(&beginning) = word.first_chunk() {
                push(self.by_beginning.entry(beginning).or_default(), self.ends.len() as u32);
            }
            self.text.extend(word);
            self.ends.push(self.text.len() as u32);
            self.text.push(writing.tag());
            let (letters, heard) = (letters(word), heard(word));
            self.letters[0].push(letters as u32);
            self.letters[1].push((letters >> 32) as u32);
            let by_families = self.by_families.entry(consonant_families(&heard)).or_default();
            push(by_families, (self.sounds.len() as u32, SoundSet::of(&heard, script_of(word))));
            self.sounds.push(sound(word));
            self.first_sounds.push(fingerprint(heard.first_chunk()));
        }
    }

    /// In each of the lists that have every word.
    fn make_room(&mut self, word: &[u8]) {
        let [low, high] = &mut self.letters;
        [&mut self.ends, low, high, &mut self.sounds].into_iter().for_each(|list| reserve(list, 1));
        reserve(&mut self.first_sounds, 1);
        reserve(&mut self.text, word.len() + 1);
    }

    pub fn learn_text(&mut self, text: &[u8]) {
        tagged_words(text).for_each(|(word, writing)| self.learn(word, writing));
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn text(&self) -> &[u8] {
        &self.text
    }

    pub fn knows(&self, word: &[u8]) -> bool {
        let key = key_of(word);
        self.known.find(spread(&key), |known| known >> 8 == key >> 8).is_some()
    }

    /// A full handheld does this at every pass, so the words that stay are moved, and not learnt again.
    pub fn retain(&mut self, keep: impl Fn(Term) -> bool) {
        let old = std::mem::take(self);
        let mut moved_to = vec![None; old.len()];
        for at in (0..old.len()).filter(|&at| keep(term(old.word(at)))) {
            let (word, writing) = (old.word(at), old.writing(at));
            let key = key_of(word) | writing as u64;
            self.known.insert_unique(spread(&key), key, spread);
            self.make_room(word);
            moved_to[at] = Some(self.ends.len() as u32);
            self.text.extend(word);
            self.ends.push(self.text.len() as u32);
            self.text.push(writing.tag());
            self.letters.iter_mut().zip(&old.letters).for_each(|(half, old)| half.push(old[at]));
            self.sounds.push(old.sounds[at]);
            self.first_sounds.push(old.first_sounds[at]);
        }
        let stays = |at: &mut u32| moved_to[*at as usize].map(|to| *at = to).is_some();
        (self.outlines, self.by_families, self.by_beginning) = (old.outlines, old.by_families, old.by_beginning);
        self.outlines.iter_mut().for_each(|words| words.retain_mut(|(at, _)| stays(at)));
        self.by_families.values_mut().for_each(|words| words.retain_mut(|(at, _)| stays(at)));
        self.by_beginning.values_mut().for_each(|words| words.retain_mut(stays));
        self.by_beginning.retain(|_, words| !words.is_empty());
    }

    /// The words that most resemble this one. The word itself is always among them.
    /// It skips the first `from` words that were learnt.
    pub fn resembling(&self, word: &[u8], writing: Writing, from: usize, limit: usize) -> Vec<(Term, f32)> {
        let mut found = vec![(term(word), 1.0)];
        found.extend(self.spelt_like(word, from));
        found.extend(other_forms(word).filter(|form| self.knows(form)).map(|form| (term(form), OTHER_FORM)));
        // Each kind has its own limit, so that neither can crowd out the other.
        let transliterations = self.transliterations(word, writing, from, limit * WEIGHED_FOR_EACH);
        [best(found, limit), best(transliterations, limit / 4)].concat()
    }

    /// Whether `resembling`, `related` or `sounding_like` may give something else than when it had only `from` words.
    pub fn may_have_spellings_from(&self, from: usize, word: &[u8], writing: Writing) -> bool {
        let forms = Vec::from_iter(other_forms(word).chain(courtesy_names().filter(|_| is_courtesy_name(word))));
        let is_related =
            |new: &[u8]| new.len() == 1 || new.get(..BEGINNING) == word.get(..BEGINNING) || forms.contains(&new);
        self.len() - from > MAX_WORDS_CHECKED
            || (from..self.len()).any(|at| is_related(self.word(at)))
            || !self.spelt_like(word, from).is_empty()
            || self.nearest(word, writing, from, 1).next().is_some()
            || !self.sounding_like(word, writing, from).is_empty()
    }

    /// Words that begin as this one does, and that agree with it when names are compared, though too many slips part them
    /// for `resembling`: Morris for Morison. The longest shared beginnings are weighed first.
    /// With them come other courtesy names (Khatun for Begum), and initials that have its first sound.
    pub fn related(&self, word: &[u8], writing: Writing, limit: usize) -> Vec<(Term, f32)> {
        let alike =
            word.first_chunk().filter(|_| word[0].is_ascii_lowercase()).and_then(|it| self.by_beginning.get(it));
        let mut others = Vec::from_iter(alike.into_iter().flatten().map(|&at| self.word(at as usize)));
        others.sort_by_cached_key(|other| Reverse(other.iter().zip(word).take_while(|(a, b)| a == b).count()));
        let part = |word: &[u8]| Part::of_word(word, writing);
        let (ours, weighed) = (part(word), others.into_iter().take(limit * WEIGHED_FOR_EACH));
        let agreeing = weighed.filter(|other| ours.fit(&part(other)) > Some(Fit::Initial));
        let courtesies = courtesy_names().filter(|_| is_courtesy_name(word));
        let initials = b"abcdefghijklmnopqrstuvwxyz".chunks(1);
        let others = courtesies.chain(initials).filter(|it| self.knows(it) && ours.fit(&part(it)).is_some());
        agreeing.take(limit).map(term).chain(others.map(term)).map(|term| (term, RELATED)).collect()
    }

    /// Every word that agrees with this one, however it begins and in whichever writing: Esteban for Steven.
    /// It skips the first `from` words that were learnt.
    pub fn sounding_like(&self, word: &[u8], writing: Writing, from: usize) -> Vec<(Term, f32)> {
        let ours = Part::of_word(word, writing);
        let (may_sound_alike, mut positions) = (ours.sound_test(), Vec::new());
        for (_, words) in self.by_families.iter().filter(|(families, _)| ours.may_be_near(**families)) {
            let start = if from == 0 { 0 } else { words.partition_point(|it| (it.0 as usize) < from) };
            let test = |stretch: Range<_>| words[stretch].iter().map(|word| may_sound_alike(word.1));
            sift(start..words.len(), test, |nth| positions.push(words[nth].0 as usize));
        }
        // The words are all fetched first, so that the processor waits for their cache misses together.
        let fetched = Vec::from_iter(positions.drain(..).map(|at| (at, self.word(at), self.writing(at))));
        let heard_alike = fetched.iter().filter(|(_, word, it)| ours.is_heard_as(&heard(word), script_of(word), *it));
        positions.extend(heard_alike.map(|it| it.0));
        if let beginning @ Some(_) = ours.beginning() {
            let wanted = fingerprint(beginning);
            let test = |stretch: Range<_>| self.first_sounds[stretch].iter().map(move |&first| first == wanted);
            let begins_alike = |&at: &usize| heard(self.word(at)).first_chunk() == beginning;
            sift(from..self.len(), test, |at| positions.extend(Some(at).filter(begins_alike)));
        }
        positions.sort_unstable();
        positions.dedup();
        positions.retain(|&at| ours.fit(&Part::of_word(self.word(at), self.writing(at))) > Some(Fit::Initial));
        positions.into_iter().map(|at| (term(self.word(at)), BY_SOUND)).collect()
    }

    /// The positions of at most `most` words in other writings, the nearest outlines first.
    fn nearest(&self, word: &[u8], writing: Writing, from: usize, most: usize) -> impl Iterator<Item = (u32, Writing)> {
        let outline = Outline::of(word);
        let mut by_distance: [Vec<(u32, Writing)>; Outline::FAR] = Default::default();
        // Once there are enough nearer words, those from this distance on are passed over.
        let (too_far, mut nearer) = (Cell::new(Outline::FAR), 0);
        for other in Writing::ALL.into_iter().filter(|&other| other != writing) {
            let outlines = &self.outlines[other as usize];
            let outlines = &outlines[outlines.partition_point(|it| (it.0 as usize) < from)..];
            let test = |stretch: Range<_>| {
                let too_far = too_far.get() as u32;
                outlines[stretch].iter().map(move |theirs| (outline.distance(theirs.1) as u32) < too_far)
            };
            sift(0..outlines.len(), test, |nth| {
                let (at, distance) = (outlines[nth].0, outline.distance(outlines[nth].1));
                if distance < too_far.get() {
                    by_distance[distance].push((at, other));
                    nearer += 1;
                    while too_far.get() > 0 && nearer >= most {
                        too_far.set(too_far.get() - 1);
                        nearer -= by_distance[too_far.get()].len();
                    }
                }
            });
        }
        by_distance.into_iter().flatten().take(most)
    }

    /// The words of other writings that may be this one. It weighs at most `most`: those with the nearest outlines.
    fn transliterations(&self, word: &[u8], writing: Writing, from: usize, most: usize) -> Vec<(Term, f32)> {
        let weighed = self.nearest(word, writing, from, most).filter_map(|(at, other)| {
            let theirs = self.word(at as usize);
            let bits = (ratio_across((word, writing), (theirs, other)) as u64).checked_ilog2()?;
            Some((term(theirs), BEST_TRANSLITERATION.min(WORST_TRANSLITERATION + FOR_EACH_BIT * bits as f32)))
        });
        weighed.collect()
    }

    /// The other words that have some `resemblance` to this one, in the order in which they were learnt.
    fn spelt_like(&self, word: &[u8], from: usize) -> Vec<(Term, f32)> {
        let candidates = match slips_allowed(word.len() + 1) {
            1 => self.candidates::<1>(word, from),
            2 => self.candidates::<2>(word, from),
            _ => self.candidates::<3>(word, from),
        };
        let (pattern, our_sound) = (Pattern::new(word), sound(word));
        let weighed =
            candidates.into_iter().map(|at| (at, pattern.resemblance(self.word(at), self.sounds[at] == our_sound)));
        weighed.filter(|&(_, alike)| alike > 0.0 && alike < 1.0).map(|(at, it)| (term(self.word(at)), it)).collect()
    }

    /// The words that may be within so many slips of this one, sound like it, or begin it or begin with it.
    fn candidates<const SLIPS: usize>(&self, word: &[u8], from: usize) -> Vec<usize> {
        let (ours, our_sound, mut passing) = (letters(word), sound(word), Vec::new());
        // Few pass this first look, which leaves out repeated letters.
        let test = |stretch: Range<_>| {
            let beyond_the_slips = |bits: u32| (0..SLIPS).fold(bits, |bits, _| bits & bits.wrapping_sub(1));
            let words = self.letters[0][stretch.clone()].iter().zip(&self.sounds[stretch]);
            words.map(move |(&theirs, &sound)| {
                let (lacks, adds) = (ours as u32 & !theirs, theirs & !ours as u32);
                let is_close = beyond_the_slips(lacks) | beyond_the_slips(adds) == 0;
                is_close | (sound == our_sound) | (lacks == 0) | (adds == 0)
            })
        };
        sift(from..self.len(), test, |at| passing.push(at));
        let mut count = 0;
        for nth in 0..passing.len() {
            let at = passing[nth];
            let (other, theirs) =
                (self.word(at), u64::from(self.letters[1][at]) << 32 | u64::from(self.letters[0][at]));
            let (lacks, adds) = (ours & !theirs, theirs & !ours);
            let is_close = at_most(lacks, SLIPS) & at_most(adds, SLIPS);
            let passes = (is_close & (other.len().abs_diff(word.len()) <= SLIPS))
                | (self.sounds[at] == our_sound)
                | ((is_close | (lacks == 0) | (adds == 0)) & (other[0] == word[0]));
            passing[count] = at;
            count += usize::from(passes);
        }
        passing.truncate(count);
        passing
    }

    fn writing(&self, at: usize) -> Writing {
        tagged(self.text[self.ends[at] as usize])
    }

    fn word(&self, at: usize) -> &[u8] {
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before] + 1);
        &self.text[start as usize..self.ends[at] as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::Reach;
    use crate::spelling::written_words;
    use crate::spellings::Wanted;

    #[test]
    fn the_words_that_are_retained_are_found_as_if_no_others_had_been_learnt() {
        let listed = include_str!("../data/given-names.txt").lines().filter(|line| !line.starts_with('#'));
        let names =
            listed.flat_map(|line| line.split([' ', ':'])).chain("محمد Иван राम ويليام Стивен Уильям".split(' '));
        let (words, keep) = (Vec::from_iter(names.flat_map(written_words)), |term: Term| !term.is_multiple_of(3));
        let (mut trimmed, mut fresh) = (Vocabulary::default(), Vocabulary::default());
        words.iter().for_each(|(word, writing)| trimmed.learn(word, *writing));
        trimmed.retain(keep);
        words.iter().filter(|(word, _)| keep(term(word))).for_each(|(word, writing)| fresh.learn(word, *writing));
        assert_eq!(trimmed.text(), fresh.text());
        for (word, writing) in words.into_iter().rev().step_by(5) {
            assert_eq!(trimmed.knows(&word), fresh.knows(&word));
            let wanted = Wanted { word, writing, most: 8, reach: Reach::BySound };
            assert_eq!(wanted.among(&trimmed), wanted.among(&fresh));
        }
    }
}
