//! What is known of particular words: titles, particles, and the spellings and short forms of given names.

use std::sync::LazyLock;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};

use crate::sounds::sounds;

// These three lists are model-made.
/// Words that come before a name, or after it, and are no part of it.
const TITLES: &str = "mr mrs ms miss mx dr prof rev fr sir madam madame mme mlle monsieur herr frau sr sra srta senor \
    senora senorita senhor senhora dona smt shrimati srimati shri sri sree thiru tmt selvi late haji hajji hajj hadji \
    alhaji alhaj hajia hajjah maulana moulana ustad mst most mosammat musammat mosammot janab bapak pak ibu encik puan \
    pastor chief mzee ato weizero capt sgt jr jnr snr ii iii sahib saheb ji";
/// Words that join the parts of a name, and that one writer keeps and another drops.
const PARTICLES: &str = "al el ul ur ud bin ibn bint binti binte ould de del della di da dos das du la las los van von \
    der den ter";
/// Words that follow a woman's given name in place of a surname. She may be listed with any of them.
const COURTESY_NAMES: &str = "begum begam khatun khatoon bibi banu bano akter akhter aktar devi debi kumari bai";

/// A name's number, which is its line in one of the lists.
type NameId = u16;

/// What the lists say of the words that have one sound.
#[derive(Default)]
pub(crate) struct Known {
    spelling_of: Vec<NameId>,
    short_for: Vec<NameId>,
    /// It is a spelling in the list that has each name only once.
    is_distinct: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    /// They are two spellings of one name, or a name and its short form.
    SameName,
    /// They are two short forms of one name, such as Liz and Beth.
    Siblings,
    /// They are two different names.
    Distinct,
    Unknown,
}

impl Known {
    pub fn relation(&self, other: &Self) -> Relation {
        let share = |ours: &[NameId], theirs: &[NameId]| ours.iter().any(|id| theirs.contains(id));
        if share(&self.spelling_of, &other.spelling_of)
            || share(&self.spelling_of, &other.short_for)
            || share(&self.short_for, &other.spelling_of)
        {
            Relation::SameName
        } else if self.is_distinct && other.is_distinct {
            Relation::Distinct
        } else if share(&self.short_for, &other.short_for) {
            Relation::Siblings
        } else {
            Relation::Unknown
        }
    }
}

#[derive(Default)]
struct Lexicon {
    by_sound: HashMap<Vec<u8>, Known, FixedState>,
    /// Each name's spellings and its short forms, as they are listed.
    names: Vec<[Vec<&'static str>; 2]>,
}

static LEXICON: LazyLock<Lexicon> = LazyLock::new(|| {
    let mut lexicon = Lexicon::default();
    lexicon.read(include_str!("../data/given-names.txt"), true);
    lexicon.read(include_str!("../data/english-nicknames.txt"), false);
    lexicon
});

impl Lexicon {
    fn read(&mut self, list: &'static str, is_distinct: bool) {
        for line in list.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let (spellings, short_forms) = line.split_once(':').unwrap_or((line, ""));
            let first = spellings.split(' ').next().unwrap_or_default();
            let listed = self.known(first).spelling_of.first().copied();
            let id = listed.unwrap_or_else(|| {
                self.names.push(Default::default());
                (self.names.len() - 1) as NameId
            });
            for spelling in spellings.split_whitespace() {
                let known = self.known(spelling);
                known.spelling_of.push(id);
                known.is_distinct |= is_distinct;
                self.names[id as usize][0].push(spelling);
            }
            for short in short_forms.split_whitespace() {
                self.known(short).short_for.push(id);
                self.names[id as usize][1].push(short);
            }
        }
    }

    fn known(&mut self, word: &str) -> &mut Known {
        self.by_sound.entry(sounds(word.as_bytes()).to_vec()).or_default()
    }
}

pub(crate) fn look_up(sounds: &[u8]) -> Option<&'static Known> {
    LEXICON.by_sound.get(sounds)
}

pub(crate) fn courtesy_names() -> impl Iterator<Item = &'static [u8]> {
    COURTESY_NAMES.split(' ').map(str::as_bytes)
}

/// The listed words that stand for the same name as this one.
pub(crate) fn other_forms(word: &[u8]) -> impl Iterator<Item = &'static [u8]> + use<> {
    let ids = look_up(&sounds(word)).into_iter().flat_map(|known| known.spelling_of.iter().chain(&known.short_for));
    ids.flat_map(|&id| LEXICON.names[id as usize].iter().flatten()).map(|form| form.as_bytes())
}

type WordSet = LazyLock<HashSet<&'static [u8], FixedState>>;

fn word_set(list: &'static str) -> HashSet<&'static [u8], FixedState> {
    list.split(' ').map(str::as_bytes).collect()
}

pub(crate) fn is_title_or_particle(word: &[u8]) -> bool {
    static WORDS: WordSet = LazyLock::new(|| &word_set(TITLES) | &word_set(PARTICLES));
    WORDS.contains(word)
}

pub(crate) fn is_courtesy_name(word: &[u8]) -> bool {
    static WORDS: WordSet = LazyLock::new(|| word_set(COURTESY_NAMES));
    WORDS.contains(word)
}
