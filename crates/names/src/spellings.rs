//! The words of the vocabulary that a query's word is looked up under.
//!
//! Finding them means going through the whole vocabulary. Most queries have a common given name or surname, so a large
//! device remembers them until the vocabulary gains a word that could be one of them.

use std::sync::{Arc, Mutex, PoisonError};

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::query::Reach;
use crate::spelling::Word;
use crate::vocabulary::{Term, Vocabulary};
use crate::writing::Writing;

/// So many spellings are remembered for each word of the vocabulary, at 8 bytes each.
const REMEMBERED_FOR_EACH_WORD: usize = 16;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Wanted {
    pub word: Word,
    pub writing: Writing,
    /// How many of each kind of spelling.
    pub most: usize,
    pub reach: Reach,
}

/// Each term, and how much it resembles the word.
pub(crate) type Spellings = Arc<[(Term, f32)]>;

#[derive(Default)]
struct Generation {
    /// With how many words the vocabulary had when they were last known to be right.
    known: HashMap<Wanted, (Spellings, usize), FixedState>,
    terms: usize,
}

/// When the newer generation is full, the older one is dropped. Whatever is used moves to the newer.
#[derive(Default)]
pub(crate) struct RecentSpellings(Mutex<[Generation; 2]>);

impl RecentSpellings {
    pub fn get(&self, vocabulary: &Vocabulary, wanted: Wanted) -> Spellings {
        let generations = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let known = {
            let [newer, older] = &mut *generations();
            match newer.known.get(&wanted) {
                Some((spellings, words)) if *words == vocabulary.len() => return spellings.clone(),
                known => known.cloned().or_else(|| older.known.remove(&wanted)),
            }
        };
        let known =
            known.filter(|(_, words)| !vocabulary.may_have_spellings_from(*words, &wanted.word, wanted.writing));
        let spellings = known.map_or_else(|| wanted.among(vocabulary), |(spellings, _)| spellings);
        let [newer, older] = &mut *generations();
        if 2 * newer.terms > REMEMBERED_FOR_EACH_WORD * vocabulary.len() {
            *older = std::mem::take(newer);
        }
        // The entry itself takes as much room as some more spellings would.
        let room = |spellings: &Spellings| spellings.len() + 16;
        newer.terms += room(&spellings);
        newer.terms -= newer.known.insert(wanted, (spellings.clone(), vocabulary.len())).map_or(0, |old| room(&old.0));
        spellings
    }
}

impl Wanted {
    pub fn among(&self, vocabulary: &Vocabulary) -> Spellings {
        let Self { word, writing, most, reach } = self;
        let mut spellings = vocabulary.resembling(word, *writing, 0, *most);
        if *reach >= Reach::Usual {
            spellings.extend(vocabulary.related(word, *writing, *most));
        }
        if *reach >= Reach::BySound {
            spellings.extend(vocabulary.sounding_like(word, *writing, 0));
        }
        spellings.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spelling::written_words;

    #[test]
    fn remembered_spellings_are_those_of_the_whole_vocabulary_as_it_grows() {
        let listed = include_str!("../data/given-names.txt").lines().filter(|line| !line.starts_with('#'));
        let listed = Vec::from_iter(listed.flat_map(|line| line.split([' ', ':'])).filter(|word| !word.is_empty()));
        let sought = "William Liz Morison Begum Steven محمد Иван राम".split(' ');
        let others = "w Bill Beth Morris Khatun Esteban Muhammad Ivan Ram ويليام Стивен Уильям".split(' ');
        let (mut vocabulary, recent) = (Vocabulary::default(), RecentSpellings::default());
        for (word, writing) in listed.into_iter().step_by(3).chain(others).flat_map(written_words) {
            vocabulary.learn(&word, writing);
            for (word, writing) in sought.clone().flat_map(written_words) {
                let wanted = Wanted { word, writing, most: 8, reach: Reach::BySound };
                assert_eq!(recent.get(&vocabulary, wanted.clone()), wanted.among(&vocabulary));
            }
        }
    }
}
