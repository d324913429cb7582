//! Sexes, which sheets write as words or as letters. `M` is male in English, and mujer (woman) in Spanish.

use serde::{Deserialize, Serialize};

use crate::text::words;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sex {
    Female,
    Male,
    Other,
}

const FEMALE: &str = "f w female woman girl mujer femenino femenina nina femme feminin fille mulher feminino weiblich";
const MALE: &str = "h male man boy hombre varon masculino nino homme masculin garcon homem mannlich";
const OTHER: &str = "x other otro autre outro nonbinary";

/// Nothing for a cell that is not understood, or for `M` if its meaning is not given.
pub fn read(cell: &str, m_is: Option<Sex>) -> Option<Sex> {
    let word = words(cell).concat();
    let lists = [(FEMALE, Sex::Female), (MALE, Sex::Male), (OTHER, Sex::Other)];
    let listed = lists.into_iter().find(|(list, _)| list.split(' ').any(|known| known == word));
    if word == "m" { m_is } else { listed.map(|(_, sex)| sex) }
}

pub fn is_m(cell: &str) -> bool {
    words(cell) == ["m"]
}

/// What `M` must mean, given the other letters in its column and the column's heading.
pub fn meaning_of_m<'a>(cells: impl Iterator<Item = &'a str>, heading: &str) -> Option<Sex> {
    let (mut has_letter_for_women, mut has_letter_for_men) = (false, false);
    for cell in cells {
        // V is varón (man) in Spanish and vrouw (woman) in Dutch, so it is not read, and leaves M in doubt too.
        if words(cell) == ["v"] {
            return None;
        }
        has_letter_for_women |= matches!(&*words(cell).concat(), "f" | "w");
        has_letter_for_men |= matches!(&*words(cell).concat(), "h" | "hombre" | "varon" | "homem");
    }
    let is_english = words(heading).iter().any(|word| word == "sex" || word == "gender");
    match (has_letter_for_women, has_letter_for_men) {
        (true, false) => Some(Sex::Male),
        (false, true) => Some(Sex::Female),
        (false, false) if is_english => Some(Sex::Male),
        _ => None,
    }
}
