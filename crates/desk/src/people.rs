//! Which entries are the same person. Nothing is ever merged: entries are only shown together.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use floodline_api::Written;
use floodline_names::similarity;

use crate::device::Device;
use crate::entry::{Entry, EntryId, SAME, Source};
use crate::fields::{seen, setting};
use crate::problem::Outcome;

/// Entries this alike, with ages this close, are shown together before anybody has confirmed it.
const ALIKE: f32 = 0.84;
const YEARS_OUT: u32 = 2;
/// A match is offered to a volunteer with ages this far apart, since a responder can only guess at one.
pub const YEARS_OUT_FOR_A_STRANGER: u32 = 12;
/// The most entries that are read by following links, for one page.
const MAX_FOLLOWED: usize = 50;

pub struct Person {
    /// Newest news first.
    pub entries: Vec<Entry>,
    /// Some of the entries are here only because name, age and sex agree.
    pub unconfirmed: bool,
}

impl Person {
    pub fn newest(&self) -> &Entry {
        &self.entries[0]
    }

    /// The report if there is one, because a family spells the name best.
    pub fn principal(&self) -> &Entry {
        let rank = |entry: &&Entry| (entry.name.is_empty(), entry.source != Source::Report);
        self.entries.iter().min_by_key(rank).expect("a person has an entry")
    }

    pub fn age(&self) -> Option<u32> {
        self.principal().age.or_else(|| self.entries.iter().find_map(|entry| entry.age))
    }

    pub fn sex(&self) -> &str {
        [self.principal()]
            .into_iter()
            .chain(&self.entries)
            .map(|entry| &*entry.sex)
            .find(|sex| !sex.is_empty())
            .unwrap_or("")
    }

    fn verdicts<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = bool> + 'a {
        self.entries.iter().flat_map(|ours| other.entries.iter().filter_map(|theirs| ours.verdict_on(theirs)))
    }

    fn is_probably(&self, other: &Self) -> bool {
        self.age().zip(other.age()).is_some()
            && self.entries.iter().all(|entry| entry.could_be(other.age(), other.sex(), YEARS_OUT))
            && self.verdicts(other).next().is_none()
            && similarity(&self.principal().name, &other.principal().name) >= ALIKE
    }
}

/// People come in the order of their first entries.
pub fn group(entries: Vec<Entry>) -> Vec<Person> {
    let mut linked: Vec<Person> = Vec::new();
    for entry in entries {
        let mut at = linked.len();
        linked.push(Person { entries: vec![entry], unconfirmed: false });
        for earlier in (0..at).rev() {
            if linked[earlier].verdicts(&linked[at]).any(|same| same) {
                let later = linked.remove(at);
                linked[earlier].entries.extend(later.entries);
                at = earlier;
            }
        }
    }
    let mut people: Vec<Person> = Vec::new();
    for person in linked {
        match people.iter_mut().find(|earlier| earlier.is_probably(&person)) {
            Some(earlier) => {
                earlier.entries.extend(person.entries);
                earlier.unconfirmed = true;
            }
            None => people.push(person),
        }
    }
    for person in &mut people {
        person.entries.sort_by_key(|entry| (Reverse(entry.at), entry.source == Source::Report));
    }
    people
}

/// Adds the entries that these are confirmed to be the same person as, whatever name they are under.
pub async fn follow_links(device: &Device, mut entries: Vec<Entry>, now: i64) -> Outcome<Vec<Entry>> {
    let mut met = BTreeSet::new();
    entries.retain(|entry| met.insert(entry.id.clone()));
    let (mut next, mut followed) = (0, 0);
    while let Some(entry) = entries.get(next).cloned() {
        for id in entry.confirmed() {
            if followed < MAX_FOLLOWED && met.insert(id.clone()) {
                followed += 1;
                let other = Entry::read(device, id, now).await?;
                entries.extend(other.filter(|other| entry.verdict_on(other) == Some(true)));
            }
        }
        next += 1;
    }
    Ok(entries)
}

/// Records a verdict on both entries, so that it is found from either.
pub async fn judge(device: &Device, one: &EntryId, other: &EntryId, same: bool, key: &str) -> Outcome<Written> {
    mark(device, other, &format!("{SAME}{one}"), same, key).await?;
    mark(device, one, &format!("{SAME}{other}"), same, key).await
}

/// Sets one of an entry's marks, in place of whatever this device now has for it.
pub async fn mark(device: &Device, entry: &EntryId, mark: &str, value: bool, key: &str) -> Outcome<Written> {
    let field = entry.mark(mark);
    let seen = device.read(entry.record).await?.map(|view| seen(&view, |name| name == field)).unwrap_or_default();
    let key = crate::fingerprint([key, &entry.record.to_string(), &field]);
    device.edit(entry.record, setting(field, value), seen, key).await
}
