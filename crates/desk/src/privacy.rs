//! What may leave the staff's hands: on the kiosk, on paper, or in a file.
//!
//! "Do not disclose" protects a person, not a record. Whoever logs a new sighting may not know of the mark,
//! so it also covers entries that nobody has linked, but that could well be the same person.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Coverage, GUEST, Kind, MAX_RESULTS};

use crate::device::Device;
use crate::entry::{Entry, EntryId, WITHHELD};
use crate::people::{Person, follow_links, group};
use crate::problem::Outcome;

/// Names this alike, with ages this close, share their protection.
const LOOKALIKE: f32 = 0.8;
const YEARS_OUT: u32 = 5;
const ADULT: u32 = 18;

/// The kiosk answers only to most of a name, so that it cannot be used to browse.
const KIOSK_FLOOR: f32 = 0.8;
const KIOSK_FLOOR_FOR_INITIALS: f32 = 0.92;
const KIOSK_PEOPLE: usize = 8;

/// All that a kiosk page is given.
pub struct PublicPerson {
    pub name: String,
    pub news: PublicNews,
}

pub enum PublicNews {
    Safe {
        age: u32,
        place: String,
        at: i64,
    },
    Missing {
        at: i64,
    },
    /// The same for a child, an injury, a death and an unknown age, so that it is no sign of any one of them.
    AskAtTheDesk,
}

/// A withheld person is left out, exactly as if there were no news of them.
pub async fn kiosk_search(device: &Device, name: &str, now: i64) -> Outcome<(Vec<PublicPerson>, Coverage)> {
    let has_initials =
        name.split(|letter: char| !letter.is_alphanumeric()).any(|word| (1..3).contains(&word.chars().count()));
    let floor = if has_initials { KIOSK_FLOOR_FOR_INITIALS } else { KIOSK_FLOOR };
    let found = device.search_down_to(name, floor, 100).await?;
    let entries = found.hits.iter().filter_map(|hit| Entry::of_hit(hit, now)).collect();
    let (mut shown, mut lookalikes) = (Vec::new(), Lookalikes::new());
    for person in group(follow_links(device, entries, now).await?).into_iter().take(KIOSK_PEOPLE) {
        let around = around(device, person.entries.clone(), &mut lookalikes, now).await?;
        if !around.iter().any(|entry| entry.withheld) {
            // Until somebody has confirmed it, a stranger's good news must not be shown under the family's spelling.
            let named = if person.unconfirmed { person.newest() } else { person.principal() };
            let news = public_news(&person, named.age.or(person.age()), &around);
            shown.push(PublicPerson { name: named.title(), news });
        }
    }
    Ok((shown, found.coverage))
}

fn public_news(person: &Person, age: Option<u32>, around: &[Entry]) -> PublicNews {
    let newest = person.newest();
    let any_death = around.iter().flat_map(|entry| &entry.statuses).any(|status| status == "dead");
    let any_child = around.iter().any(|entry| entry.age.is_some_and(|age| age < ADULT));
    let only_missing = person.entries.iter().all(|entry| entry.status() == "missing");
    match (newest.status(), age) {
        _ if any_death || newest.disputed => PublicNews::AskAtTheDesk,
        ("missing", _) if only_missing => PublicNews::Missing { at: newest.at },
        ("alive" | "sheltered", Some(age)) if !any_child => {
            PublicNews::Safe { age, place: newest.place.clone(), at: newest.at }
        }
        _ => PublicNews::AskAtTheDesk,
    }
}

/// The entries under names like each of those looked up so far. Namesakes would each repeat one large search.
type Lookalikes = BTreeMap<String, Vec<Entry>>;

/// These entries, their lookalikes, and everything linked to either.
async fn around(device: &Device, entries: Vec<Entry>, known: &mut Lookalikes, now: i64) -> Outcome<Vec<Entry>> {
    let mut all = follow_links(device, entries, now).await?;
    let own = all.clone();
    for name in own.iter().map(|entry| &entry.name).collect::<BTreeSet<_>>() {
        if !known.contains_key(name) {
            let found = device.search_down_to(name, LOOKALIKE, MAX_RESULTS).await?;
            known.insert(name.clone(), found.hits.iter().filter_map(|hit| Entry::of_hit(hit, now)).collect());
        }
        let could_be_them = |other: &&Entry| {
            own.iter().any(|entry| entry.could_be(other.age, &other.sex, YEARS_OUT))
                && own.iter().all(|entry| entry.verdict_on(other) != Some(false))
        };
        all.extend(known[name].iter().filter(could_be_them).cloned());
    }
    follow_links(device, all, now).await
}

/// Those of the entries that may go on paper.
pub async fn printable(device: &Device, entries: Vec<Entry>, now: i64) -> Outcome<Vec<Entry>> {
    let mut shown = Vec::new();
    for entry in entries {
        let around = around(device, vec![entry.clone()], &mut Lookalikes::new(), now).await?;
        if !around.iter().any(|entry| entry.withheld) {
            shown.push(entry);
        }
    }
    Ok(shown)
}

/// Everyone whom an export must leave out. Starting from the few marks is quicker than asking of each entry.
pub struct Protected(BTreeSet<EntryId>);

impl Protected {
    pub async fn survey(device: &Device, now: i64) -> Outcome<Self> {
        let mut protected = BTreeSet::new();
        for kind in [Kind::Person, Kind::Sighting, Kind::Roster] {
            let mut records = device.every(kind);
            while let Some(summary) = records.next().await? {
                // A list leaves out a guest with long notes, but not their mark.
                let has_marks = summary.fields.keys().any(|field| field.ends_with(WITHHELD));
                let view = device.filled_in(summary, |field| has_marks && field.starts_with(GUEST)).await?;
                for entry in Entry::all_in(&view, now).into_iter().filter(|entry| entry.withheld) {
                    let around = around(device, vec![entry], &mut Lookalikes::new(), now).await?;
                    protected.extend(around.into_iter().map(|entry| entry.id));
                }
            }
        }
        Ok(Self(protected))
    }

    pub fn covers(&self, entry: &Entry) -> bool {
        entry.withheld || self.0.contains(&entry.id) || entry.confirmed().any(|id| self.0.contains(id))
    }
}
