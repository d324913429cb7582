//! Telling cheaply that a name has too little in common with the query to be worth scoring.
//!
//! Among millions of names, thousands share one word with any query. Each distinct word of theirs is compared with the
//! query once, and a name is scored only if its other words might agree too.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::lexicon::is_title_or_particle;
use crate::name::Name;
use crate::part::Part;
use crate::sounds::consonant_families;
use crate::spelling::{Word, at_most, joined, letters, resemblance, sound, words, written_words};
use crate::writing::Writing;

/// As many slips as a name may have when its spaces are ignored.
const SLIPS: usize = 3;

pub(crate) struct Strangers<'a> {
    name: &'a Name,
    /// The query's words, with their sounds.
    words: Vec<(Word, u32)>,
    run_together: Outward,
    /// Nothing if it has several.
    writing: Option<Writing>,
    /// Only names that agree count, and not those that are merely spelt alike.
    only_agreeing: bool,
    /// By the text between two spaces.
    met: HashMap<Word, Token, FixedState>,
}

/// What is known of some words without the order of their letters.
#[derive(Clone, Copy, Default)]
struct Outward {
    length: usize,
    letters: u64,
    families: u8,
    /// Some are not in the query's writing.
    is_foreign: bool,
}

impl Outward {
    fn and(self, next: Self) -> Self {
        let letters = self.letters | next.letters | (self.letters & next.letters) << 32;
        let (families, is_foreign) = (self.families | next.families, self.is_foreign || next.is_foreign);
        Self { length: self.length + next.length, letters, families, is_foreign }
    }
}

#[derive(Clone, Copy)]
struct Token {
    outward: Outward,
    /// It is like some word of the query.
    is_alike: bool,
    /// Only a full comparison can say what it adds: it is a title, initials, several words, or in another writing.
    is_special: bool,
}

impl<'a> Strangers<'a> {
    pub fn new(query: &str, name: &'a Name, only_agreeing: bool) -> Self {
        let (words, first) = (words(query), name.pieces().next().map(|part| part.writing));
        let together = joined(words.iter().map(Word::as_slice));
        Self {
            name,
            run_together: Outward { length: together.len(), letters: letters(&together), ..Outward::default() },
            words: Vec::from_iter(words.iter().map(|word| (word.clone(), sound(word)))),
            writing: first.filter(|&first| name.pieces().all(|part| part.writing == first)),
            only_agreeing,
            met: HashMap::with_capacity_and_hasher(1024, FixedState::default()),
        }
    }

    /// Whether fewer than `least` of a name's words can have anything to do with the query's.
    pub fn has_fewer_in_common(&mut self, name: &str, least: usize) -> bool {
        let (mut alike, mut count, mut all) = (0, 0, Outward::default());
        let mut runs: [Option<Outward>; 2] = [None; 2];
        for text in name.split_whitespace() {
            let token = match self.met.get(text.as_bytes()) {
                Some(&token) => token,
                None => {
                    let token = self.weigh(text);
                    *self.met.entry(Word::from_slice(text.as_bytes())).or_insert(token)
                }
            };
            let longer = runs.map(|run| Some(run?.and(token.outward)));
            if token.is_special || longer.into_iter().flatten().any(|run| self.may_be_one_part(run)) {
                return false;
            }
            runs = [Some(token.outward), longer[0]];
            (alike, count, all) = (alike + usize::from(token.is_alike), count + 1, all.and(token.outward));
        }
        let ours = self.run_together;
        let may_be_respaced = all.length.abs_diff(ours.length) <= SLIPS
            && at_most(ours.letters & !all.letters, SLIPS)
            && at_most(all.letters & !ours.letters, SLIPS);
        // A name of one word agrees with any that has it.
        let least = if count == 1 { 1 } else { least };
        alike < least && !may_be_respaced
    }

    /// Whether neighbouring words, written as one, could be a part of the query. See `Part::fit`.
    fn may_be_one_part(&self, run: Outward) -> bool {
        // The "l" of an Arabic article may be dropped in joining.
        let but_l = |families: u8| families & !consonant_families(b"l");
        let is_near = |part: &Part| match (but_l(part.families()) ^ but_l(run.families)).count_ones() {
            // Joining can change one family, and another script another.
            differing if run.is_foreign => differing <= 2,
            differing => differing == 0 && part.spelt.len().abs_diff(run.length) <= 2,
        };
        self.name.pieces().any(|part| !part.is_joined && is_near(part))
    }

    fn weigh(&self, text: &str) -> Token {
        let special = Token { outward: Outward::default(), is_alike: true, is_special: true };
        let [(word, writing)] = &written_words(text)[..] else { return special };
        // Titles and spaces in the scripts from Thai on depend on the rest of the name.
        let stands_alone = *writing == Writing::Latin || text.chars().all(|letter| letter < '\u{e00}');
        let may_be_initials = word.len() <= 3 && !word[1..].iter().any(|letter| b"aeiouy".contains(letter));
        // `Name` parts the Arabic article from its word.
        let is_optional_or_has_an_article = is_title_or_particle(word) || text.starts_with("ال");
        // A transliteration can score well though it does not agree.
        let is_foreign = Some(*writing) != self.writing;
        if (is_foreign && !self.only_agreeing) || !stands_alone || may_be_initials || is_optional_or_has_an_article {
            return special;
        }
        let part = Part::of_word(word, *writing);
        if self.name.pieces().any(|ours| ours.is_joined && ours.fit(&part).is_some()) {
            return special;
        }
        let is_spelt_alike = || {
            let its_sound = sound(word);
            self.words.iter().any(|(ours, sound)| resemblance(ours, word, *sound == its_sound) > 0.0)
        };
        let is_alike = (!self.only_agreeing && is_spelt_alike())
            || self.name.pieces().any(|ours| !ours.is_joined && ours.fit(&part).is_some());
        let outward = Outward { length: word.len(), letters: letters(word), families: part.families(), is_foreign };
        Token { outward, is_alike, is_special: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::name::Agreement;

    #[test]
    fn no_name_that_agrees_is_taken_for_a_stranger_and_most_others_are() {
        let parts = "Ana Anna Annamaria maria J. KP José O'Neil al-Rashid Rashid Mr Bill William Abdul Rahman \
            Abdurrahman Иван Ivan Петров 王 王小明 xiao ming राम محمد الرشيد رشيد Okafor Esteban Steven Walsh Nguyen";
        let parts = || parts.split(' ').chain([""]);
        let names = Vec::from_iter(parts().flat_map(|first| parts().map(move |last| format!("{first} {last}"))));
        let parsed = Vec::from_iter(names.iter().map(|name| Name::new(name)));
        let mut passed_over = [0; 2];
        for ((query, sought), only_agreeing) in names.iter().zip(&parsed).flat_map(|it| [(it, false), (it, true)]) {
            let mut strangers = Strangers::new(query, sought, only_agreeing);
            let least = if sought.is_one_word() { 1 } else { 2 };
            for (name, theirs) in
                names.iter().zip(&parsed).filter(|(name, _)| strangers.has_fewer_in_common(name, least))
            {
                assert_eq!(sought.compare(theirs), Agreement::Different, "{query} would miss {name}");
                passed_over[usize::from(only_agreeing)] += 1;
            }
        }
        assert!(passed_over.iter().all(|&it| it > names.len().pow(2) / 10), "it passed over only {passed_over:?}");
    }
}
