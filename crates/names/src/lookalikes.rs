//! A few thousand names, each of which is compared with millions of others.

use std::collections::{BTreeMap, BTreeSet};

use crate::likeness::similarity;
use crate::spelling::{Word, resemblance, slips, sound, words};

/// Names this alike, in either direction, are lookalikes. A search weighs rare words more than `similarity` does, so
/// this is well below `LIKELY`. It is above what one word in common can score, unless that word is a whole name.
const LOOKALIKE: f32 = 0.6;
/// What is remembered of words that have been looked up is forgotten at this many.
const MAX_REMEMBERED: usize = 20_000;

/// Finds, for any name, those of its own names that matching could take for the same person's.
#[derive(Default)]
pub struct Lookalikes {
    names: Vec<Listed>,
    /// Each word's sound, and the positions of the names that have the word.
    bearers: BTreeMap<Word, (u32, Vec<usize>)>,
    /// The names that have a word which resembles this one.
    remembered: BTreeMap<Word, BTreeSet<usize>>,
}

struct Listed {
    name: String,
    words: usize,
    run_together: Word,
}

fn are_lookalikes(one: &str, other: &str) -> bool {
    similarity(one, other) >= LOOKALIKE || similarity(other, one) >= LOOKALIKE
}

impl Lookalikes {
    pub fn new(names: impl IntoIterator<Item = String>) -> Self {
        let mut all = Self::default();
        for name in names {
            let words = words(&name);
            for word in &words {
                all.bearers.entry(word.clone()).or_insert_with(|| (sound(word), Vec::new())).1.push(all.names.len());
            }
            all.names.push(Listed { name, words: words.len(), run_together: words.concat() });
        }
        all
    }

    /// The positions, in the list that was given, of the names that are like this one.
    pub fn of(&mut self, name: &str) -> Vec<usize> {
        if self.names.is_empty() || name.trim().is_empty() {
            return Vec::new();
        }
        let (words, mut shared) = (words(name), vec![0; self.names.len()]);
        for word in &words {
            self.resembling(word).iter().for_each(|&at| shared[at] += 1);
        }
        // Only these few are worth weighing.
        let run_together = words.concat();
        let is_near = |at: usize, listed: &Listed| {
            shared[at] >= words.len().min(listed.words).min(2)
                || slips(&run_together, &listed.run_together, 3).is_some()
        };
        let near = self.names.iter().enumerate().filter(|(at, listed)| is_near(*at, listed));
        near.filter(|(_, listed)| are_lookalikes(name, &listed.name)).map(|(at, _)| at).collect()
    }

    fn resembling(&mut self, word: &Word) -> &BTreeSet<usize> {
        if self.remembered.len() >= MAX_REMEMBERED {
            self.remembered.clear();
        }
        self.remembered.entry(word.clone()).or_insert_with(|| {
            let heard = sound(word);
            let alike =
                self.bearers.iter().filter(|(other, (sound, _))| resemblance(word, other, *sound == heard) > 0.0);
            alike.flat_map(|(_, (_, bearers))| bearers.iter().copied()).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortcut_finds_exactly_what_comparing_every_pair_does() {
        let given = ["Ana", "Anna Maria", "Muhammad", "Mohamed", "Abd al Rahman", "Abdalrahman", "Иван", "Ivan", ""];
        let family = ["Ruiz", "Ruis", "Qasim", "Kassem", "Carvalho Duarte", "Duarte", "Li"];
        let names: Vec<_> = given.iter().flat_map(|given| family.map(|family| format!("{given} {family}"))).collect();
        let mut lookalikes = Lookalikes::new(names.clone());
        for name in &names {
            let expected: Vec<_> = (0..names.len()).filter(|&at| are_lookalikes(name, &names[at])).collect();
            assert_eq!(lookalikes.of(name), expected, "{name}");
        }
        assert!(are_lookalikes("Muhammad Qasim", "Mohamed Kassem"));
        assert!(!are_lookalikes("Ana Ruiz", "Ana Duarte"));
    }
}
