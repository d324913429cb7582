//! The distinct words of a list of names, by number, so that a search need not take each name apart again.

use hashbrown::HashTable;

use crate::spelling::{hash, sound, words_of_part};

#[derive(Default)]
pub(crate) struct Words {
    text: Vec<u8>,
    /// For each word, where it starts and ends in `text`, and its sound.
    entries: Vec<(u32, u32, u32)>,
    numbers: HashTable<u32>,
}

impl Words {
    /// The numbers of a name's words. There are none if the words of some part depend on the rest of the name.
    pub fn learn(&mut self, name: &str) -> Vec<u32> {
        let parts: Option<Vec<_>> = name.split_whitespace().map(words_of_part).collect();
        parts.iter().flatten().flatten().map(|word| self.number_of(word)).collect()
    }

    fn number_of(&mut self, word: &[u8]) -> u32 {
        let Self { text, entries, numbers } = self;
        let spelt = |number: u32| &text[entries[number as usize].0 as usize..entries[number as usize].1 as usize];
        let entry =
            numbers.entry(hash(word.iter().copied()), |&it| spelt(it) == word, |&it| hash(spelt(it).iter().copied()));
        let add = || {
            let start = text.len() as u32;
            text.extend(word);
            entries.push((start, text.len() as u32, sound(word)));
            entries.len() as u32 - 1
        };
        *entry.or_insert_with(add).get()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// A word and its sound.
    pub fn get(&self, number: u32) -> (&[u8], u32) {
        let (start, end, sound) = self.entries[number as usize];
        (&self.text[start as usize..end as usize], sound)
    }
}
