//! The words of the vocabulary that a query's word is looked up under.
//!
//! Finding them means going through the whole vocabulary. Most queries have a common given name or surname, so a large
//! device remembers them until the vocabulary changes.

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
    known: HashMap<Wanted, Spellings, FixedState>,
    terms: usize,
}

/// When the newer generation is full, the older one is dropped. Whatever is used moves to the newer.
#[derive(Default)]
pub(crate) struct RecentSpellings(Mutex<[Generation; 2]>);

impl RecentSpellings {
    pub fn get(&self, vocabulary: &Vocabulary, wanted: Wanted) -> Spellings {
        let generations = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let older = match &mut *generations() {
            [newer, _] if newer.known.contains_key(&wanted) => return newer.known[&wanted].clone(),
            [_, older] => older.known.remove(&wanted),
        };
        let spellings = older.unwrap_or_else(|| wanted.among(vocabulary));
        let [newer, older] = &mut *generations();
        if 2 * newer.terms > REMEMBERED_FOR_EACH_WORD * vocabulary.len() {
            *older = std::mem::take(newer);
        }
        // The entry itself takes as much room as some more spellings would.
        newer.terms += spellings.len() + 16;
        newer.known.insert(wanted, spellings.clone());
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
            spellings.extend(vocabulary.sounding_like(word, *writing));
        }
        spellings.into()
    }
}
