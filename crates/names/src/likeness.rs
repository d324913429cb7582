//! How alike two whole names are.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::evidence::{Population, weigh};
use crate::linkage::Linkage;
use crate::name::{Agreement, Name};
use crate::normal::normal_form;
use crate::person::Person;
use crate::spelling::{MAX_WORDS, Word, at_most, joined, letters, resemblance, slips, sound, words};
use crate::words::Words;

/// Below this, two names are no match. One part in common out of two or three is just above it.
pub const THRESHOLD: f32 = 0.3;
/// Names that are likely, or whose `Agreement` is at least `Possible`, score this or more. Other `Different` ones score less.
pub const LIKELY: f32 = 0.76;
/// The scores of different names are squeezed between this and `LIKELY`, and keep their order.
const SQUEEZED_FROM: f32 = 0.6;

/// So many bits of evidence count as much as the same spelling does.
const CONCLUSIVE_BITS: f32 = 30.0;
/// How far the evidence raises a rank from that of the spelling, and how far it lowers one. It lowers it less, since
/// only the spelling finds a name that is badly garbled.
const RAISED_BY: f32 = 0.8;
const LOWERED_BY: f32 = 0.5;
/// A name that agrees ranks at least this high, so that whoever reads down to a lower score has seen them all.
pub(crate) const AGREEING_RANK: f32 = 0.56;

/// How much of a score is for accounting for the query. The rest is for accounting for the name.
pub(crate) const QUERY_SHARE: f32 = 0.6;
const MAX_SLIPS_IGNORING_SPACES: usize = 3;

/// How alike two names are: 1 for the same name, and below `THRESHOLD` for no match.
pub fn similarity(query: &str, name: &str) -> f32 {
    Sought::alone(query).likeness(name, &Population::UNKNOWN).0.score
}

/// How a name compares with the one that was searched for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Likeness {
    /// 1 for the same name, and towards 0 for less alike.
    pub score: f32,
    /// The probability that its entry is of the person sought, going by the names alone.
    pub probability: f32,
    /// Whether that is enough for an alert.
    pub is_likely: bool,
}

/// A name, ready to be compared with many others.
pub(crate) struct Sought {
    name: Name,
    as_written: Vec<char>,
    words: Vec<Word>,
    sounds: Vec<u32>,
    /// How much each word says about who is meant.
    weights: Vec<f32>,
    run_together: Word,
}

/// The most that some words can add to a name's spelling, which is if each pairs with its best word of the query.
#[derive(Clone, Copy, Default)]
struct Ceiling {
    of_query: f32,
    of_name: f32,
    /// Of the words run together.
    length: usize,
    letters: u64,
}

impl Ceiling {
    fn add(&mut self, more: Self) {
        self.of_query += more.of_query;
        self.of_name += more.of_name;
        self.length += more.length;
        self.letters |= more.letters | (self.letters & more.letters) << 32;
    }
}

impl Sought {
    /// For when nothing is known of how common its words are.
    pub fn alone(name: &str) -> Self {
        let words = words(name);
        let weights = words.iter().map(|word| (word.len().min(8) + 8) as f32).collect();
        Self::new(name, words, weights)
    }

    pub fn new(name: &str, words: Vec<Word>, weights: Vec<f32>) -> Self {
        let sounds = words.iter().map(|word| sound(word)).collect();
        Self {
            name: Name::new(name),
            as_written: as_written(name),
            run_together: joined(words.iter().map(Word::as_slice)),
            words,
            sounds,
            weights,
        }
    }

    pub fn name(&self) -> &Name {
        &self.name
    }

    /// With it comes the rank that decides which names make a page of results. A query that was cut short or badly mistyped
    /// is `Different` from the name that was meant, so the rank depends less on the agreement than the score does.
    pub fn likeness(&self, name: &str, population: &Population) -> (Likeness, f32) {
        let (names, nobody) = ([&self.name, &Name::new(name)], Person::default());
        let (evidence, spelling) = (weigh(names, population), self.spelling(name));
        let Linkage { probability, is_likely, agreement, .. } = Linkage::new(names, evidence.probability, [&nobody; 2]);
        if spelling == 1.0 {
            return (Likeness { score: 1.0, probability, is_likely }, 1.0);
        }
        let strength = THRESHOLD + (1.0 - THRESHOLD) * rough_log2(evidence.ratio) / CONCLUSIVE_BITS;
        let gain = strength.clamp(0.0, 1.0) - spelling;
        let blend = spelling + gain * if gain > 0.0 { RAISED_BY } else { LOWERED_BY };
        let rank = blend.max(match agreement {
            // However it is spelt, the same name comes before those that only share a part.
            Agreement::Same => LIKELY,
            _ if is_likely => AGREEING_RANK,
            Agreement::Likely => AGREEING_RANK,
            Agreement::Possible | Agreement::OnePart => AGREEING_RANK.min(spelling),
            Agreement::Different => 0.0,
        });
        let score = blend.max(spelling.min(THRESHOLD));
        let score = match agreement {
            _ if is_likely => LIKELY + score * (1.0 - LIKELY),
            Agreement::Different if score > SQUEEZED_FROM => {
                SQUEEZED_FROM + (score - SQUEEZED_FROM) * (LIKELY - SQUEEZED_FROM) / (1.0 - SQUEEZED_FROM)
            }
            Agreement::Different => score,
            Agreement::OnePart => score.max(SQUEEZED_FROM),
            _ => LIKELY + score * (1.0 - LIKELY),
        };
        (Likeness { score, probability, is_likely }, rank)
    }

    /// How alike the two are spelt, which is 1 only for the same name. It costs much less than `likeness`.
    pub fn spelling(&self, name: &str) -> f32 {
        let written = as_written(name);
        if written == self.as_written {
            return 1.0;
        }
        let theirs = words(name);
        let in_plain_letters = self.part_by_part(&theirs).max(self.ignoring_spaces(&theirs));
        // Plain letters lose accents, and make one of many Chinese characters. Those break ties.
        let shared = self.as_written.iter().filter(|letter| written.contains(letter)).count();
        in_plain_letters * (0.97 + 0.02 * shared as f32 / self.as_written.len().max(written.len()) as f32)
    }

    /// A quick test that passes every name whose spelling reaches [`THRESHOLD`], and few others. A name is given as the
    /// numbers that [`Words::learn`] gave it. Each word is weighed only once, however many of the names have it.
    pub fn sieve<'a>(&'a self, words: &'a Words) -> impl FnMut(&[u32]) -> bool {
        let (mut weighed, ours) = (vec![None; words.len()], letters(&self.run_together));
        move |name| {
            let mut sum = Ceiling::default();
            for &number in name {
                sum.add(*weighed[number as usize].get_or_insert_with(|| self.ceiling(words.get(number))));
            }
            let may_be_respaced = sum.length.abs_diff(self.run_together.len()) <= MAX_SLIPS_IGNORING_SPACES
                && at_most(ours & !sum.letters, MAX_SLIPS_IGNORING_SPACES)
                && at_most(sum.letters & !ours, MAX_SLIPS_IGNORING_SPACES);
            let most = QUERY_SHARE * sum.of_query + (1.0 - QUERY_SHARE) * sum.of_name / name.len() as f32;
            may_be_respaced || !(1..=MAX_WORDS).contains(&name.len()) || most >= THRESHOLD
        }
    }

    fn ceiling(&self, (word, its_sound): (&[u8], u32)) -> Ceiling {
        let mut best = Ceiling { length: word.len(), letters: letters(word), ..Ceiling::default() };
        let all_weights = self.weights.iter().sum::<f32>();
        for ((ours, &our_sound), weight) in self.words.iter().zip(&self.sounds).zip(&self.weights) {
            let alike = resemblance(ours, word, its_sound == our_sound);
            (best.of_query, best.of_name) = (best.of_query.max(alike * weight / all_weights), best.of_name.max(alike));
        }
        best
    }

    /// Pairs off the words, the most alike first.
    fn part_by_part(&self, theirs: &[Word]) -> f32 {
        let mut pairs = SmallVec::<[_; 8]>::new();
        let sounds: SmallVec<[_; MAX_WORDS]> = theirs.iter().map(|word| sound(word)).collect();
        for (i, (ours, &our_sound)) in self.words.iter().zip(&self.sounds).enumerate() {
            let alike =
                theirs.iter().enumerate().map(|(j, word)| (resemblance(ours, word, sounds[j] == our_sound), i, j));
            pairs.extend(alike.filter(|pair| pair.0 > 0.0));
        }
        pairs.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (mut of_query, mut of_name, mut swapped) = (0.0, 0.0, false);
        let mut paired = SmallVec::<[(usize, usize); 4]>::new();
        for (alike, i, j) in pairs {
            if paired.iter().all(|taken| taken.0 != i && taken.1 != j) {
                swapped |= paired.iter().any(|taken| (taken.0 < i) != (taken.1 < j));
                paired.push((i, j));
                of_query += alike * self.weights[i];
                of_name += alike;
            }
        }
        let score = QUERY_SHARE * of_query / self.weights.iter().sum::<f32>()
            + (1.0 - QUERY_SHARE) * of_name / theirs.len() as f32;
        if swapped { score * 0.96 } else { score }
    }

    /// For slips that join two words, or split one.
    fn ignoring_spaces(&self, theirs: &[Word]) -> f32 {
        let together = joined(theirs.iter().map(Word::as_slice));
        let length = together.len().max(self.run_together.len());
        let slips = slips(&self.run_together, &together, (length / 3).min(MAX_SLIPS_IGNORING_SPACES));
        slips.map_or(0.0, |slips| 0.98 - 1.2 * slips as f32 / length as f32)
    }
}

/// Case and spacing do not make a different name.
fn as_written(name: &str) -> Vec<char> {
    let mut written = Vec::with_capacity(name.len() + 1);
    for part in normal_form(name).split_whitespace() {
        for letter in part.chars() {
            if letter.is_ascii() {
                written.push(letter.to_ascii_lowercase())
            } else {
                written.extend(letter.to_lowercase())
            }
        }
        written.push(' ');
    }
    written
}

/// Within a tenth of the logarithm, and the same on every processor.
fn rough_log2(number: f64) -> f32 {
    (number.to_bits() >> 40) as f32 / 4096.0 - 1023.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sieve_passes_every_name_that_is_spelt_alike_and_stops_most_others() {
        let parts =
            "Ana Anna Annamaria maria J. José O'Neil al-Rashid Rashid - Иван Ivan 王 王小明 xiao ming राम Okafor";
        let parts = || parts.split(' ').chain([""]);
        let names: Vec<_> = parts().flat_map(|first| parts().map(move |last| format!("{first} {last}"))).collect();
        let (mut stopped, mut words) = (0, Words::default());
        let numbered = Vec::from_iter(names.iter().map(|name| (name, words.learn(name))));
        for query in &names {
            let sought = Sought::alone(query);
            let mut sieve = sought.sieve(&words);
            for (name, _) in numbered.iter().filter(|(_, numbers)| !sieve(numbers)) {
                assert!(sought.spelling(name) < THRESHOLD, "{query} would miss {name}");
                stopped += 1;
            }
        }
        assert!(stopped > names.len().pow(2) / 3, "it stopped only {stopped}");
    }
}
