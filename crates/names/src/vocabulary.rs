//! Every word that the index has met, kept in memory to be scanned for misspellings.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hashbrown::HashTable;

use crate::evidence::ratio_across;
use crate::lexicon::{courtesy_names, is_courtesy_name, other_forms};
use crate::outline::Outline;
use crate::part::{Fit, Part, SHORTEST_BEGINNING};
use crate::sounds::{Script, consonant_families, sounds_in};
use crate::spelling::{at_most, hash, letters, resemblance, slips_allowed, sound};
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

const UNVOWELLED: u8 = 0x80;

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

fn as_part(word: &[u8], writing: Writing) -> Part {
    Part::new(word.to_ascii_lowercase(), script_of(word), writing, false)
}

fn script_of(word: &[u8]) -> Script {
    if word[0].is_ascii_uppercase() { Script::Unvowelled } else { Script::Alphabet }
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
    letters: Vec<u64>,
    sounds: Vec<u32>,
    /// For each word, how many of the sounds in `heard_text` it has, with `UNVOWELLED` if it is, and its consonant families.
    heard: Vec<(u8, u8)>,
    heard_text: Vec<u8>,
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
            self.outlines[writing as usize].push((self.ends.len() as u32, Outline::of(word)));
            if let Some(&beginning) = word.first_chunk() {
                self.by_beginning.entry(beginning).or_default().push(self.ends.len() as u32);
            }
            self.text.extend(word);
            self.ends.push(self.text.len() as u32);
            self.text.push(writing.tag());
            self.letters.push(letters(word));
            self.sounds.push(sound(word));
            let heard = sounds_in(&word.to_ascii_lowercase(), script_of(word));
            let script = if script_of(word) == Script::Unvowelled { UNVOWELLED } else { 0 };
            self.heard.push((heard.len() as u8 | script, consonant_families(&heard)));
            self.heard_text.extend(heard);
        }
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

    pub fn retain(&mut self, keep: impl Fn(Term) -> bool) {
        let old = std::mem::take(self);
        tagged_words(&old.text).filter(|(word, _)| keep(term(word))).for_each(|(word, it)| self.learn(word, it));
    }

    /// The words that most resemble this one. The word itself is always among them.
    /// It skips the first `from` words that were learnt.
    pub fn resembling(&self, word: &[u8], writing: Writing, from: usize, limit: usize) -> Vec<(Term, f32)> {
        let our_sound = sound(word);
        let mut found = vec![(term(word), 1.0)];
        let candidates = match slips_allowed(word.len() + 1) {
            1 => self.candidates::<1>(word, from),
            2 => self.candidates::<2>(word, from),
            _ => self.candidates::<3>(word, from),
        };
        for at in candidates {
            let alike = resemblance(word, self.word(at), self.sounds[at] == our_sound);
            if alike > 0.0 && alike < 1.0 {
                found.push((term(self.word(at)), alike));
            }
        }
        found.extend(other_forms(word).filter(|form| self.knows(form)).map(|form| (term(form), OTHER_FORM)));
        // Each kind has its own limit, so that neither can crowd out the other.
        let transliterations = self.transliterations(word, writing, from, limit * WEIGHED_FOR_EACH);
        [best(found, limit), best(transliterations, limit / 4)].concat()
    }

    /// Words that begin as this one does, and that agree with it when names are compared, though too many slips part them
    /// for `resembling`: Morris for Morison. The longest shared beginnings are weighed first.
    /// With them come other courtesy names (Khatun for Begum), and initials that have its first sound.
    pub fn related(&self, word: &[u8], writing: Writing, limit: usize) -> Vec<(Term, f32)> {
        let alike =
            word.first_chunk().filter(|_| word[0].is_ascii_lowercase()).and_then(|it| self.by_beginning.get(it));
        let mut others = Vec::from_iter(alike.into_iter().flatten().map(|&at| self.word(at as usize)));
        others.sort_by_cached_key(|other| Reverse(other.iter().zip(word).take_while(|(a, b)| a == b).count()));
        let part = |word: &[u8]| as_part(word, writing);
        let (ours, weighed) = (part(word), others.into_iter().take(limit * WEIGHED_FOR_EACH));
        let agreeing = weighed.filter(|other| ours.fit(&part(other)) > Some(Fit::Initial));
        let courtesies = courtesy_names().filter(|_| is_courtesy_name(word));
        let initials = b"abcdefghijklmnopqrstuvwxyz".chunks(1);
        let others = courtesies.chain(initials).filter(|it| self.knows(it) && ours.fit(&part(it)).is_some());
        agreeing.take(limit).map(term).chain(others.map(term)).map(|term| (term, RELATED)).collect()
    }

    /// Every word that agrees with this one, however it begins and in whichever writing: Esteban for Steven. It goes
    /// through all the words.
    pub fn sounding_like(&self, word: &[u8], writing: Writing) -> Vec<(Term, f32)> {
        let ours = as_part(word, writing);
        let (is_near, beginning) =
            (std::array::from_fn::<_, 256, _>(|it| ours.may_be_near(it as u8)), ours.beginning());
        let (sounds_alike, mut start, mut found) = (ours.sound_test(), 0, Vec::new());
        // Each stretch is first sifted without branches, since the processor cannot guess which words pass.
        for (stretch, from) in self.heard.chunks(256).zip((0..).step_by(256)) {
            let (mut passing, mut count) = ([(0, 0, false); 257], 0);
            for (at, &(length, families)) in stretch.iter().enumerate() {
                let begins_alike = self.heard_text[start..].first_chunk::<SHORTEST_BEGINNING>() == beginning;
                passing[count] = (from + at, start, begins_alike);
                count += usize::from(is_near[usize::from(families)] | begins_alike);
                start += usize::from(length & !UNVOWELLED);
            }
            for &(at, start, begins_alike) in &passing[..count] {
                let length = self.heard[at].0;
                let script = if length & UNVOWELLED == 0 { Script::Alphabet } else { Script::Unvowelled };
                let sounds = &self.heard_text[start..][..usize::from(length & !UNVOWELLED)];
                if (begins_alike || sounds_alike(sounds, script, &|| self.writing(at)))
                    && ours.fit(&as_part(self.word(at), self.writing(at))) > Some(Fit::Initial)
                {
                    found.push((term(self.word(at)), BY_SOUND));
                }
            }
        }
        found
    }

    /// The positions of at most `most` words in other writings, the nearest outlines first.
    fn nearest(&self, word: &[u8], writing: Writing, from: usize, most: usize) -> impl Iterator<Item = (u32, Writing)> {
        let outline = Outline::of(word);
        let mut by_distance: [Vec<(u32, Writing)>; Outline::FAR] = Default::default();
        // Once there are enough nearer words, those from this distance on are passed over.
        let (mut too_far, mut nearer) = (Outline::FAR, 0);
        for other in Writing::ALL.into_iter().filter(|&other| other != writing) {
            let outlines = &self.outlines[other as usize];
            let outlines = &outlines[outlines.partition_point(|it| (it.0 as usize) < from)..];
            // This has no branches, so that the processor takes several words at once.
            let distances: Vec<_> = outlines.iter().map(|(_, theirs)| outline.distance(*theirs) as u8).collect();
            for (&(at, _), distance) in outlines.iter().zip(distances) {
                if usize::from(distance) < too_far {
                    by_distance[usize::from(distance)].push((at, other));
                    nearer += 1;
                    while too_far > 0 && nearer >= most {
                        too_far -= 1;
                        nearer -= by_distance[too_far].len();
                    }
                }
            }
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

    /// The words that may be within so many slips of this one, sound like it, or begin it or begin with it.
    fn candidates<const SLIPS: usize>(&self, word: &[u8], from: usize) -> Vec<usize> {
        let (ours, our_sound) = (letters(word), sound(word));
        // Few pass this first look, which has no branches, so that the processor takes several words at once.
        let mut may_pass = vec![false; self.letters.len() - from];
        for ((may_pass, &theirs), &sound) in may_pass.iter_mut().zip(&self.letters[from..]).zip(&self.sounds[from..]) {
            let (lacks, adds) = (ours & !theirs, theirs & !ours);
            *may_pass =
                (at_most(lacks, SLIPS) & at_most(adds, SLIPS)) | (sound == our_sound) | (lacks == 0) | (adds == 0);
        }
        let passes = |&at: &usize| {
            let (other, theirs) = (self.word(at), self.letters[at]);
            let is_close = at_most(ours & !theirs, SLIPS) && at_most(theirs & !ours, SLIPS);
            (is_close && other.len().abs_diff(word.len()) <= SLIPS)
                || self.sounds[at] == our_sound
                || other.first() == word.first()
        };
        let (mut passing, mut count) = (vec![0u32; may_pass.iter().filter(|&&it| it).count() + 1], 0);
        for (at, may_pass) in may_pass.into_iter().enumerate() {
            passing[count] = (from + at) as u32;
            count += usize::from(may_pass);
        }
        passing[..count].iter().map(|&at| at as usize).filter(passes).collect()
    }

    fn writing(&self, at: usize) -> Writing {
        tagged(self.text[self.ends[at] as usize])
    }

    fn word(&self, at: usize) -> &[u8] {
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before] + 1);
        &self.text[start as usize..self.ends[at] as usize]
    }
}
