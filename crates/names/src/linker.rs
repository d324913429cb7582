//! People in memory, among whom each new entry is looked for as it arrives.
//!
//! As in a search, the vocabulary gives the words that resemble the entry's. Only those who share enough of them are weighed.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::evidence::{Population, weigh};
use crate::linkage::Linkage;
use crate::name::{Name, Role};
use crate::part::Part;
use crate::person::Person;
use crate::spelling::{Word, sound};
use crate::vocabulary::{Term, Vocabulary, term};
use crate::writing::Writing;

/// How many spellings of a word are looked up.
const SPELLINGS: usize = 48;
/// The spellings of so many words are remembered, which takes about 10 MB. A small linker, as on a phone,
/// remembers one for each person.
const MAX_REMEMBERED: usize = 20_000;
const SMALL: usize = 1000;
/// Two words of a name must together resemble the entry's this much, or its only word the second much.
const ENOUGH_FOR_TWO: f32 = 1.4;
const ENOUGH_FOR_ONE: f32 = 0.7;
/// A common word says little even when it is spelt the same, so its loose spellings are not followed up.
const ENOUGH_IF_COMMON: f32 = 0.8;
/// How much a word resembles neighbouring words that sound like it when they are joined.
const JOINED: f32 = 0.7;
/// Where more strangers than this would share as much, no agreement in age and sex makes a name likely unless it is the same.
const MAX_STRANGERS: usize = 300;
/// A word that so few resemble as closely is worth following up, whatever the rest of their names.
const MAX_FOR_A_RARE_WORD: usize = 8;

/// Holds open reports, to be asked about each new entry. Or it holds entries, to be asked about each new report.
/// A word is taken to be as common in the fleet as it is among these people.
pub struct Linker<K> {
    slots: BTreeMap<K, u32>,
    people: Vec<Option<(K, Person)>>,
    /// For each slot, whether one shared word can be enough.
    is_brief: Vec<bool>,
    free_slots: Vec<u32>,
    vocabulary: Vocabulary,
    /// The slots of those who have each of the `terms`.
    bearers: HashMap<Term, Vec<u32>, FixedState>,
    remembered: HashMap<(Word, Writing), Spellings, FixedState>,
}

#[derive(Default)]
struct Spellings {
    /// How many of the vocabulary's words have been searched.
    searched: usize,
    /// The most alike first.
    found: Vec<(Term, f32)>,
}

impl<K> Default for Linker<K> {
    fn default() -> Self {
        Self {
            slots: BTreeMap::new(),
            people: Vec::new(),
            is_brief: Vec::new(),
            free_slots: Vec::new(),
            vocabulary: Vocabulary::default(),
            bearers: HashMap::default(),
            remembered: HashMap::default(),
        }
    }
}

fn names_of(person: &Person) -> Vec<Name> {
    person.names.iter().map(|name| Name::new(name)).collect()
}

/// Joined words are nearly all different, so they are kept out of the vocabulary, and found by their sound.
fn sound_term(part: &Part, is_joined: bool) -> Term {
    sound(&part.spelt) ^ if is_joined { 1 } else { 2 }
}

fn terms(names: &[Name]) -> BTreeSet<Term> {
    let pieces = || names.iter().flat_map(Name::pieces);
    let words = pieces().filter(|part| !part.is_joined).map(|part| term(&part.word()));
    words.chain(pieces().map(|part| sound_term(part, part.is_joined))).collect()
}

/// A Chinese or Korean given name is divided into words in many ways, so only the surname can be relied on.
fn is_brief(name: &Name) -> bool {
    name.is_brief() || name.pieces().any(|part| part.writing.is_of_syllables())
}

impl<K: Ord + Clone> Linker<K> {
    /// Replaces whoever had this key.
    pub fn insert(&mut self, key: K, person: Person) {
        if self.slots.get(&key).is_some_and(|&slot| self.at(slot).1 == person) {
            return;
        }
        self.remove(&key);
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.people.push(None);
            self.is_brief.push(false);
            self.people.len() as u32 - 1
        });
        let names = names_of(&person);
        for part in names.iter().flat_map(Name::pieces).filter(|part| !part.is_joined) {
            self.vocabulary.learn(&part.word(), part.writing);
        }
        terms(&names).into_iter().for_each(|term| self.bearers.entry(term).or_default().push(slot));
        self.is_brief[slot as usize] = names.iter().any(is_brief);
        self.slots.insert(key.clone(), slot);
        self.people[slot as usize] = Some((key, person));
    }

    pub fn remove(&mut self, key: &K) {
        let Some(slot) = self.slots.remove(key) else { return };
        let (_, person) = self.people[slot as usize].take().expect("a slot that has a key has a person");
        self.free_slots.push(slot);
        for term in terms(&names_of(&person)) {
            let slots = self.bearers.entry(term).or_default();
            slots.retain(|&other| other != slot);
            if slots.is_empty() {
                self.bearers.remove(&term);
            }
        }
        // Each word that is in use has a term, so by now over half are not.
        if self.vocabulary.len() > 2 * self.bearers.len() {
            self.vocabulary.retain(|term| self.bearers.contains_key(&term));
            self.remembered.clear();
        }
    }

    pub fn contains(&self, key: &K) -> bool {
        self.slots.contains_key(key)
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Those who are likely to be this person, the most probable first.
    pub fn matches(&mut self, person: &Person) -> Vec<(K, Linkage)> {
        let mut found = Vec::new();
        for name in if self.is_empty() { Vec::new() } else { names_of(person) } {
            let candidates = self.candidates(&name);
            let population = Population { names: self.len(), bearers: &|term| self.bearers_of(term).len() };
            let people = candidates.into_iter().map(|slot| self.at(slot));
            for (key, other) in people.filter(|(_, other)| !other.is_ruled_out_as(person)) {
                for theirs in names_of(other) {
                    let names = [&theirs, &name];
                    let linkage = Linkage::new(names, weigh(names, &population).probability, [other, person]);
                    found.extend(linkage.is_likely.then(|| (key.clone(), linkage)));
                }
            }
        }
        found.sort_by(|a, b| b.1.probability.total_cmp(&a.1.probability));
        let mut listed = BTreeSet::new();
        found.retain(|(key, _)| listed.insert(key.clone()));
        found
    }

    fn at(&self, slot: u32) -> &(K, Person) {
        self.people[slot as usize].as_ref().expect("a slot that is listed has a person")
    }

    fn bearers_of(&self, term: Term) -> &[u32] {
        self.bearers.get(&term).map_or(&[], Vec::as_slice)
    }

    /// The slots of those who are worth weighing.
    fn candidates(&mut self, name: &Name) -> Vec<u32> {
        let (mut candidates, name_is_brief, is_one_word) = (Vec::new(), is_brief(name), name.is_one_word());
        // For each slot, the piece that it most resembles so far, and how much in hundredths.
        let mut best = vec![(0, 0u8); self.people.len()];
        let pieces = name.placed_pieces().iter().filter(|(_, at)| name.role(at) != Role::Optional);
        for ((part, _), nth) in pieces.zip(1u8..) {
            let mut as_alike = 0;
            for (term, alike) in self.spellings(part) {
                let slots = self.bearers_of(term);
                if as_alike > MAX_STRANGERS && alike < ENOUGH_IF_COMMON {
                    break;
                }
                as_alike += slots.len();
                let is_telling = alike >= ENOUGH_FOR_ONE && as_alike <= MAX_STRANGERS;
                let is_enough_for_any = name_is_brief || as_alike <= MAX_FOR_A_RARE_WORD;
                let (hundredths, wanted) = ((alike * 100.0) as u8, ((ENOUGH_FOR_TWO - alike) * 100.0) as u8);
                for &slot in slots {
                    let (best, is_brief) = (&mut best[slot as usize], self.is_brief[slot as usize]);
                    let is_enough_alone =
                        (is_telling && (is_brief || is_enough_for_any)) || (alike == 1.0 && is_brief && is_one_word);
                    if is_enough_alone || (best.0 != nth && best.1 >= wanted) {
                        candidates.push(slot);
                    }
                    if hundredths > best.1 {
                        *best = (nth, hundredths);
                    }
                }
            }
        }
        candidates.sort_unstable();
        candidates.dedup();
        candidates
    }

    /// The terms that a piece of a name may be listed under, with how much each resembles it.
    fn spellings(&mut self, part: &Part) -> Vec<(Term, f32)> {
        let by_sound = (sound_term(part, !part.is_joined), JOINED);
        if part.is_joined || (part.is_initial() && part.writing != Writing::Hangul) {
            return vec![by_sound];
        }
        if self.remembered.len() > if self.len() < SMALL { self.len() } else { MAX_REMEMBERED } {
            self.remembered.clear();
        }
        let Spellings { searched, found } = self.remembered.entry((part.word(), part.writing)).or_default();
        if *searched < self.vocabulary.len() {
            found.extend(self.vocabulary.resembling(&part.word(), part.writing, *searched, 4 * SPELLINGS));
            *searched = self.vocabulary.len();
            found.sort_by(|a, b| b.1.total_cmp(&a.1));
            let mut listed = BTreeSet::new();
            found.retain(|(term, _)| listed.len() < SPELLINGS && listed.insert(*term));
            found.shrink_to_fit();
        }
        found.iter().copied().chain([by_sound]).collect()
    }
}
