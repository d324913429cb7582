//! Invented people, places and field notes.

use rand::Rng;
use rand::seq::SliceRandom;

pub const CAMPS: [&str; 8] = ["Weir", "Millpond", "Alder", "Ferry", "Quarry", "Orchard", "Saltings", "Heron"];
pub const ITEMS: [&str; 7] = ["drinking water", "blankets", "lentils", "nappies", "lamp oil", "bandages", "rope"];

const GIVEN: &str = "Abel Adaeze Amara Anselm Arjun Beatriz Bilal Carmen Chen Dalia Dmitri Efua Elias Esther Farid \
    Fatou Gaspar Greta Hamid Hana Idris Imelda Inés Jonas Joyce Kamal Keiko Lars Leila Lucía Malik Marta Mateo Mei \
    Nadia Nikhil Noor Olek Omar Paloma Pedro Priya Rafael Rosa Samir Selam Sofía Tariq Teresa Tomás Uma Viktor Wanjiru \
    Yara Yusuf Zainab Zoltán";
const FAMILY: &str = "Abara Acosta Almeida Baptiste Bekele Bondar Castell Chowdhury Dacosta Demir Diallo Duarte Eze \
    Farouk Ferreira Fontaine Gallo Ghosh Haddad Herrera Ibarra Ivanova Jansen Joseph Kaplan Karimi Kowal Larsen \
    Lindqvist Machado Mbeki Mendes Moreau Nakamura Nasser Novak Obi Okafor Ortega Pacheco Petrov Quiroga Rahman Reyes \
    Salazar Sato Sesay Soto Tadesse Thapa Torres Urbina Vargas Vidal Wanjala Weber Xiong Yilmaz Zamora Zhou";
const OTHER_SCRIPTS: [&str; 5] = ["ليلى حداد", "Олена Бондар", "प्रिया घोष", "Νίκος Παππάς", "יעל כהן"];
const SITES: [&str; 8] = ["school", "footbridge", "chapel", "grain store", "jetty", "water tower", "clinic", "hill"];

const WHO: [&str; 6] = ["A neighbour", "The boat crew", "A cousin", "The night nurse", "A teacher", "The ferryman"];
const SAYS: [&str; 8] = [
    "saw them wading towards",
    "left them with dry clothes at",
    "heard that the family went to",
    "took two children and a dog to",
    "says they were helping with sandbags near",
    "last spoke to them outside",
    "found their bicycle beside",
    "dressed a cut on their foot at",
];
const DETAILS: [&str; 8] = [
    "They wore a yellow raincoat",
    "They need tablets for blood pressure",
    "The water was at the window sills by then",
    "They asked after an older sister",
    "Their phone is soaked and does not work",
    "They walk with a stick",
    "The road beyond is washed out",
    "They were tired but in good spirits",
];

fn one_of<'a>(rng: &mut impl Rng, choices: &[&'a str]) -> &'a str {
    choices.choose(rng).expect("no list is empty")
}

pub fn name(rng: &mut impl Rng) -> String {
    if rng.gen_bool(0.01) {
        return one_of(rng, &OTHER_SCRIPTS).into();
    }
    let lists = if rng.gen_bool(0.3) { &[GIVEN, FAMILY, FAMILY][..] } else { &[GIVEN, FAMILY] };
    let parts = lists.iter().map(|list| one_of(rng, &list.split_whitespace().collect::<Vec<_>>()));
    parts.collect::<Vec<_>>().join(" ")
}

pub fn place(rng: &mut impl Rng, camp: &str) -> String {
    format!("{camp} {}", one_of(rng, &SITES))
}

/// Up to `most` remarks.
pub fn prose(rng: &mut impl Rng, most: usize) -> String {
    let remarks = (0..rng.gen_range(1..=most)).map(|_| {
        let [who, says, site, detail] = [&WHO[..], &SAYS, &SITES, &DETAILS].map(|choices| one_of(rng, choices));
        format!("{who} {says} the {site} at about {}:{:02}. {detail}.", rng.gen_range(5..23), rng.gen_range(0..12) * 5)
    });
    remarks.collect::<Vec<_>>().join(" ")
}
