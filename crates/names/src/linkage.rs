//! The probability that two entries are of one person, after Fellegi and Sunter, and whether that is worth an alert.

use crate::name::{Agreement, Name};
use crate::person::{Clue, Person};

/// Brothers and sisters often have like names, ages and places. So names in one script that `compare` finds different
/// must reach this by themselves.
const NEARLY_CERTAIN: f32 = 0.95;
/// Otherwise a match is likely if it is more probable than not.
const PROBABLE: f32 = 0.5;
/// A missed reunion costs far more than a look at a stranger's entry. So much less is enough for names that anybody
/// can see may be one, and that are improbable only because they are common.
const WORTH_A_LOOK: f32 = 0.01;
const WORTH_A_LOOK_IF_POSSIBLE: f32 = 0.1;
const WORTH_A_LOOK_ACROSS_SCRIPTS: f32 = 0.25;
/// One part of a name is shared with relatives, so it reaches this only with a close age, the place or a relative.
const ENOUGH_FOR_ONE_PART: f32 = 0.2;
/// A name never proves so much that age and sex no longer matter.
const SUREST_BY_NAME: f32 = 0.9999;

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
    /// `by_name` is the probability from these two names alone, as a search gives it. The one who is sought comes first.
    pub fn new(names: [&Name; 2], by_name: f32, [sought, found]: [&Person; 2]) -> Self {
        let (agreement, clues) = (names[0].compare(names[1]), sought.weighed_clues(found));
        let by_name = by_name.min(SUREST_BY_NAME);
        let support: f32 = clues.iter().map(|clue| clue.1).product();
        let for_it = by_name * support;
        let probability = for_it / (for_it + 1.0 - by_name);
        let crosses_scripts = names[0].is_in_another_script_than(names[1]);
        let enough = match agreement {
            Agreement::Likely if crosses_scripts => WORTH_A_LOOK_ACROSS_SCRIPTS,
            // Otherwise a family with a common name would never be told.
            Agreement::Same | Agreement::Likely => 0.0,
            Agreement::Possible | Agreement::Different if crosses_scripts => PROBABLE,
            // Somebody who is known by a single word could be anybody who has it.
            Agreement::OnePart if names[0].is_one_word() => WORTH_A_LOOK,
            Agreement::Possible => WORTH_A_LOOK_IF_POSSIBLE,
            Agreement::OnePart => ENOUGH_FOR_ONE_PART,
            Agreement::Different if by_name < NEARLY_CERTAIN => f32::INFINITY,
            Agreement::Different => PROBABLE,
        };
        let clues: Vec<_> = clues.into_iter().map(|clue| clue.0).collect();
        let is_likely = probability >= enough && !sought.is_ruled_out_as(found);
        Self { probability, is_likely, agreement, clues }
    }
}
