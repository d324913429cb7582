//! The probability that two entries are of one person, after Fellegi and Sunter, and whether that is worth an alert.

use crate::name::{Agreement, Name};
use crate::person::{Clue, Person};

/// Below this, a match is not worth a person's look unless the names are the same.
const WORTH_A_LOOK: f32 = 0.001;

#[derive(Clone, Debug, PartialEq)]
pub struct Linkage {
    /// The probability that the two entries are of one person.
    pub probability: f32,
    /// Whether a waiting family should be told.
    pub is_likely: bool,
    pub agreement: Agreement,
    pub clues: Vec<Clue>,
}

impl Linkage {
    /// `by_name` is the probability from these two names alone.
    pub fn new(names: [&Name; 2], by_name: f32, [sought, found]: [&Person; 2]) -> Self {
        let (agreement, clues) = (names[0].compare(names[1]), sought.clues(found));
        let for_it = by_name * clues.iter().map(|clue| clue.1).product::<f32>();
        let probability = for_it / (for_it + 1.0 - by_name);
        let clues: Vec<_> = clues.into_iter().map(|clue| clue.0).collect();
        let is_enough = agreement == Agreement::Same || probability >= WORTH_A_LOOK;
        Self { probability, is_likely: is_enough && !clues.iter().any(|it| it.rules_out()), agreement, clues }
    }
}
