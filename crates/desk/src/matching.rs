//! The entries that are likely to be of one person, as record linkage weighs them.

use floodline_api::Hit;
use floodline_names::{Linkage, Name, Person, Sex};

use crate::age::Age;
use crate::device::{Depth, Device};
use crate::entry::Entry;
use crate::problem::Outcome;

pub struct Candidate {
    pub hit: Hit,
    /// It is missing for a lead, of which only the name is known. It may have expired.
    pub entry: Option<Entry>,
    pub linkage: Linkage,
}

/// `relatives` is a list of names, separated by commas or semicolons.
pub fn person(mut names: Vec<String>, age: Age, sex: &str, place: &str, relatives: &str) -> Person {
    names.retain(|name| !name.is_empty());
    Person {
        names,
        age: if let Age::Years(lowest, highest) = age { Some((lowest, highest)) } else { None },
        sex: Sex::parse(sex),
        place: place.into(),
        relatives: relatives.split([',', ';']).map(str::trim).filter(|it| !it.is_empty()).map(String::from).collect(),
    }
}

impl Entry {
    pub fn person(&self) -> Person {
        person(self.names.clone(), self.ages, &self.sex, &self.place.name, &self.appearance.relatives)
    }
}

/// The entries that are likely to be this person's, and those that would be if only their names were known.
/// The most probable come first. An entry comes once for each name that found it.
pub async fn candidates(device: &Device, sought: &Person, depth: Depth) -> Outcome<Vec<Candidate>> {
    let mut candidates = Vec::new();
    for text in &sought.names {
        let name = Name::new(text);
        for mut hit in device.alike(text, depth).await?.hits {
            // A hit leaves out a guest's value if it is long, and with it the age and the sex that decide a match.
            if let Some(summary) = hit.summary.take_if(|_| hit.likely) {
                hit.summary = Some(device.filled_in(summary, |field| field == hit.field).await?);
            }
            let entry = Entry::of_hit(&hit, device.now());
            let found = entry.as_ref().map(Entry::person).unwrap_or_default();
            let linkage = Linkage::new([&name, &Name::new(&hit.name)], hit.probability, [sought, &found]);
            if linkage.is_likely || hit.likely {
                candidates.push(Candidate { hit, entry, linkage });
            }
        }
    }
    candidates.sort_by(|a, b| b.linkage.probability.total_cmp(&a.linkage.probability));
    Ok(candidates)
}
