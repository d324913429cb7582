//! People in memory, among whom each new entry is looked for as it arrives.

use std::collections::BTreeMap;

use crate::lexicon::other_forms;
use crate::linkage::Linkage;
use crate::name::{Agreement, Name};
use crate::person::Person;
use crate::spelling::sound;

/// Holds open reports, to be asked about each new entry. Or it holds entries, to be asked about each new report.
pub struct Linker<K> {
    slots: BTreeMap<K, u32>,
    people: BTreeMap<u32, (K, Person)>,
    /// For the sound of each word, the slots of those who have it, in order.
    bearers: BTreeMap<u32, Vec<u32>>,
}

impl<K> Default for Linker<K> {
    fn default() -> Self {
        Self { slots: BTreeMap::new(), people: BTreeMap::new(), bearers: BTreeMap::new() }
    }
}

fn sounds_of(person: &Person) -> impl Iterator<Item = u32> {
    person.names.iter().flat_map(|name| Name::new(name).own_words()).map(|word| sound(&word))
}

impl<K: Ord + Clone> Linker<K> {
    /// Replaces whoever had this key.
    pub fn insert(&mut self, key: K, person: Person) {
        self.remove(&key);
        let slot = self.people.last_key_value().map_or(0, |(last, _)| last + 1);
        sounds_of(&person).for_each(|sound| self.bearers.entry(sound).or_default().push(slot));
        self.slots.insert(key.clone(), slot);
        self.people.insert(slot, (key, person));
    }

    pub fn remove(&mut self, key: &K) {
        let Some(slot) = self.slots.remove(key) else { return };
        let (_, person) = self.people.remove(&slot).expect("every slot has a person");
        sounds_of(&person).for_each(|sound| self.bearers.entry(sound).or_default().retain(|&it| it != slot));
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
        for name in person.names.iter().map(|name| Name::new(name)) {
            // For each slot, how many words it shares, and the chance that a stranger would share those.
            let mut shared = BTreeMap::<u32, (usize, f32)>::new();
            let words = name.own_words();
            for word in &words {
                let sounds = other_forms(word).map(sound).chain([sound(word)]);
                let sounds: std::collections::BTreeSet<_> = sounds.collect();
                let slots: Vec<_> = sounds.iter().filter_map(|sound| self.bearers.get(sound)).flatten().collect();
                for &&slot in &slots {
                    let (count, chance) = shared.entry(slot).or_insert((0, 1.0));
                    (*count, *chance) = (*count + 1, *chance * slots.len() as f32 / (self.len() + 1000) as f32);
                }
            }
            for (slot, (_, chance)) in shared.into_iter().filter(|(_, it)| it.0 >= words.len().min(2)) {
                let (key, other) = &self.people[&slot];
                for theirs in other.names.iter().map(|name| Name::new(name)) {
                    let share_of_true_pairs = match name.compare(&theirs) {
                        Agreement::Same => 0.6,
                        Agreement::Likely => 0.2,
                        Agreement::Possible | Agreement::OnePart => 0.02,
                        Agreement::Different => continue,
                    };
                    let by_name = share_of_true_pairs / (share_of_true_pairs + chance * (self.len() + 1000) as f32);
                    found.push((key.clone(), Linkage::new([&name, &theirs], by_name, [person, other])));
                }
            }
        }
        found.sort_by(|a, b| b.1.probability.total_cmp(&a.1.probability));
        let mut listed = std::collections::BTreeSet::new();
        found.retain(|(key, linkage)| linkage.is_likely && listed.insert(key.clone()));
        found
    }
}
