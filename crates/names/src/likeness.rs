//! How alike two whole names are.

use crate::name::{Agreement, Name};
use crate::spelling::{Word, resemblance, slips, sound, words};

/// Below this, two names are no match. One part in common out of two or three is just above it.
pub const THRESHOLD: f32 = 0.3;
/// Names whose `Agreement` is at least `Possible` score this or more, and those that are `Different` score less.
pub const LIKELY: f32 = 0.76;
/// The scores of different names are squeezed between this and `LIKELY`, and keep their order.
const SQUEEZED_FROM: f32 = 0.6;

/// How much of a score is for accounting for the query. The rest is for accounting for the name.
pub(crate) const QUERY_SHARE: f32 = 0.6;

/// How alike two names are: 1 for the same name, and below `THRESHOLD` for no match.
pub fn similarity(query: &str, name: &str) -> f32 {
    similarity_to(query)(name)
}

/// As `similarity`, for comparing one name with many.
pub(crate) fn similarity_to(query: &str) -> impl Fn(&str) -> f32 + use<> {
    let words = words(query);
    let weights = words.iter().map(|word| (word.len().min(8) + 8) as f32).collect();
    let sought = Sought::new(query, words, weights);
    move |name| sought.likeness(name).score
}

pub(crate) struct Likeness {
    pub score: f32,
    /// Decides which names make a page of results. A query that was cut short or badly mistyped is `Different` from the
    /// name that was meant, so this goes by spelling, except that a likely name counts as at least `LIKELY`.
    pub rank: f32,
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

impl Sought {
    pub fn new(name: &str, words: Vec<Word>, weights: Vec<f32>) -> Self {
        let sounds = words.iter().map(|word| sound(word)).collect();
        Self {
            name: Name::new(name),
            as_written: as_written(name),
            run_together: words.concat(),
            words,
            sounds,
            weights,
        }
    }

    pub fn likeness(&self, name: &str) -> Likeness {
        let written = as_written(name);
        if written == self.as_written {
            return Likeness { score: 1.0, rank: 1.0 };
        }
        let theirs = words(name);
        let in_plain_letters = self.part_by_part(&theirs).max(self.ignoring_spaces(&theirs));
        // Plain letters lose accents, and make one of many Chinese characters. Those break ties.
        let shared = self.as_written.iter().filter(|letter| written.contains(letter)).count();
        let score = in_plain_letters * (0.97 + 0.02 * shared as f32 / self.as_written.len().max(written.len()) as f32);
        let agreement = self.name.compare(&Name::new(name));
        let rank = if agreement >= Agreement::Likely { score.max(LIKELY) } else { score };
        let score = match agreement {
            Agreement::Different if score > SQUEEZED_FROM => {
                SQUEEZED_FROM + (score - SQUEEZED_FROM) * (LIKELY - SQUEEZED_FROM) / (1.0 - SQUEEZED_FROM)
            }
            Agreement::Different => score,
            Agreement::OnePart => score.max(SQUEEZED_FROM),
            _ => LIKELY + score * (1.0 - LIKELY),
        };
        Likeness { score, rank }
    }

    /// Pairs off the words, the most alike first.
    fn part_by_part(&self, theirs: &[Word]) -> f32 {
        let mut pairs = Vec::new();
        let sounds: Vec<_> = theirs.iter().map(|word| sound(word)).collect();
        for (i, (ours, &our_sound)) in self.words.iter().zip(&self.sounds).enumerate() {
            let alike =
                theirs.iter().enumerate().map(|(j, word)| (resemblance(ours, word, sounds[j] == our_sound), i, j));
            pairs.extend(alike.filter(|pair| pair.0 > 0.0));
        }
        pairs.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (mut of_query, mut of_name, mut swapped) = (0.0, 0.0, false);
        let mut paired: Vec<(usize, usize)> = Vec::new();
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
        let together = theirs.concat();
        let length = together.len().max(self.run_together.len());
        let slips = slips(&self.run_together, &together, (length / 3).min(3));
        slips.map_or(0.0, |slips| 0.98 - 1.2 * slips as f32 / length as f32)
    }
}

/// Case and spacing do not make a different name.
fn as_written(name: &str) -> Vec<char> {
    let mut written = Vec::with_capacity(name.len() + 1);
    for part in name.split_whitespace() {
        part.chars().for_each(|letter| written.extend(letter.to_lowercase()));
        written.push(' ');
    }
    written
}
