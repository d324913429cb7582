//! What an entry says of a person, and how much its age, sex, place and relatives add to the evidence of its name.

use crate::folding::fold;
use crate::name::{Agreement, compare};

/// A stranger's guess at an adult's age can be this far out. Ages that are further apart rule a match out.
const MAX_YEARS_APART: u32 = 12;

// Each factor is how much more often something is seen in two entries of one person than in those of two people: m/u,
// in the terms of Fellegi and Sunter. They are estimates, since there is no public set of labelled entries from a flood.
const SAME_SEX: f32 = 0.99 / 0.5;
const OTHER_SEX: f32 = 0.01 / 0.5;
/// People flee, so another place is only weak evidence against.
const SAME_PLACE: f32 = 0.3 / 0.03;
const OTHER_PLACE: f32 = 0.7 / 0.97;
/// A brother or a sister names the same relatives, which limits what one can prove.
const SAME_RELATIVE: f32 = 0.5 / 0.01;
const OTHER_RELATIVES: f32 = 0.5 / 0.99;
/// The share of strangers whose ages differ by any one small number of years, in one direction.
const CHANCE_OF_AN_AGE: f32 = 1.0 / 70.0;
const AGES_FAR_APART: f32 = 0.01 / 0.65;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sex {
    Female,
    Male,
}

impl Sex {
    /// Any other text says nothing for or against a match.
    pub fn parse(text: &str) -> Option<Self> {
        match &*text.to_lowercase() {
            "f" | "female" => Some(Self::Female),
            "m" | "male" => Some(Self::Male),
            _ => None,
        }
    }
}

/// Whatever is not known is left empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Person {
    /// Their name, and any others that they go by.
    pub names: Vec<String>,
    /// The lowest and the highest that their age may be, in years.
    pub age: Option<(u32, u32)>,
    pub sex: Option<Sex>,
    pub place: String,
    /// The names of their relatives.
    pub relatives: Vec<String>,
}

/// Something besides the name that two entries both give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clue {
    YearsApart(u32),
    SameSex(bool),
    SamePlace(bool),
    SharedRelative(bool),
}

impl Person {
    pub fn named(name: &str) -> Self {
        Self { names: vec![name.into()], ..Self::default() }
    }

    pub(crate) fn is_ruled_out_as(&self, other: &Self) -> bool {
        self.sex.zip(other.sex).is_some_and(|(ours, theirs)| ours != theirs)
            || self.age.zip(other.age).is_some_and(|(ours, theirs)| years_apart(ours, theirs) > MAX_YEARS_APART)
    }

    pub fn clues(&self, other: &Self) -> Vec<Clue> {
        self.weighed_clues(other).into_iter().map(|(clue, _)| clue).collect()
    }

    /// Each clue, with the factor by which it multiplies the odds that the two are one person.
    pub(crate) fn weighed_clues(&self, other: &Self) -> Vec<(Clue, f32)> {
        let mut clues = Vec::new();
        if let Some((ours, theirs)) = self.age.zip(other.age) {
            clues.push(compare_ages(ours, theirs));
        }
        if let Some((ours, theirs)) = self.sex.zip(other.sex) {
            clues.push((Clue::SameSex(ours == theirs), if ours == theirs { SAME_SEX } else { OTHER_SEX }));
        }
        if !self.place.is_empty() && !other.place.is_empty() {
            let is_same = fold(&self.place) == fold(&other.place);
            clues.push((Clue::SamePlace(is_same), if is_same { SAME_PLACE } else { OTHER_PLACE }));
        }
        if !self.relatives.is_empty() && !other.relatives.is_empty() {
            let is_theirs = |ours: &String| other.relatives.iter().any(|it| compare(ours, it) >= Agreement::Likely);
            let is_shared = self.relatives.iter().any(is_theirs);
            clues.push((Clue::SharedRelative(is_shared), if is_shared { SAME_RELATIVE } else { OTHER_RELATIVES }));
        }
        clues
    }
}

fn years_apart(one: (u32, u32), other: (u32, u32)) -> u32 {
    one.0.saturating_sub(other.1).max(other.0.saturating_sub(one.1))
}

/// An age is either told, and then right to within a year, or guessed, with an error that grows with the age.
fn compare_ages(one: (u32, u32), other: (u32, u32)) -> (Clue, f32) {
    let apart = years_apart(one, other);
    if apart > MAX_YEARS_APART {
        return (Clue::YearsApart(apart), AGES_FAR_APART);
    }
    let width = one.1.saturating_sub(one.0) as f32 + other.1.saturating_sub(other.0) as f32;
    // The chance of this difference, if each further year of error is less likely by the same ratio.
    let chance = |mean_error: f32| {
        let ratio = mean_error / (mean_error + 1.0);
        (0..apart).fold(1.0 / (2.0 * mean_error + 1.0 + width), |chance, _| chance * ratio)
    };
    let guessed = chance(1.0 + one.0.min(other.0).min(45) as f32 / 15.0);
    (Clue::YearsApart(apart), ((chance(0.5) + guessed) / 2.0 / CHANCE_OF_AN_AGE).max(AGES_FAR_APART))
}
