//! What staff in different camps tell each other about one person, and who did what.
//!
//! All of it is kept in ordinary fields of the person's entries. Each has a name of its own, so none overwrites another,
//! and each is a short list, so it travels with the summaries. `docs/desk.md` lists them.

pub mod history;
mod inbox;
pub mod notices;
pub mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{EntryId, RecordView, ValueView};

pub use self::inbox::{Inbox, collect};
use crate::device::Device;
use crate::entry::Entry;
use crate::news::Person;
use crate::problem::Outcome;

/// Each of a person's entries, with its record.
pub struct Case(pub Vec<(Entry, Arc<RecordView>)>);

impl Case {
    pub async fn read(device: &Device, person: &Person) -> Outcome<Self> {
        Ok(Self::read_all(device, std::slice::from_ref(person)).await?.remove(0))
    }

    /// One for each person. A roster is read once for all its guests.
    pub async fn read_all(device: &Device, people: &[Person]) -> Outcome<Vec<Self>> {
        let records = BTreeSet::from_iter(people.iter().flat_map(|it| &it.entries).map(|entry| entry.id.record));
        let views = device.read_all(&Vec::from_iter(records)).await?.into_iter().flatten();
        let views = BTreeMap::from_iter(views.map(|view| (view.id, Arc::new(view))));
        let with_view = |entry: &Entry| Some((entry.clone(), views.get(&entry.id.record)?.clone()));
        Ok(people.iter().map(|person| Self(person.entries.iter().filter_map(with_view).collect())).collect())
    }
}

/// The first `most` of these entries, and the rest of the last one's record, so that a roster is read in only one step.
pub fn next_step(changed: &BTreeSet<EntryId>, most: usize) -> BTreeSet<EntryId> {
    let last = changed.iter().take(most).map(|entry| entry.record).max();
    changed.iter().take_while(|entry| Some(entry.record) <= last).cloned().collect()
}

/// Whether a field of a report or a sighting is one of these.
pub fn is_case_field(field: &str) -> bool {
    [history::HISTORY, notices::MESSAGE, notices::READ].iter().any(|prefix| field.starts_with(prefix))
}

/// The values of an entry's marks that begin so, each with the rest of its mark's name.
fn marks<'a>(view: &'a RecordView, entry: &EntryId, prefix: &str) -> Vec<(&'a str, &'a ValueView)> {
    let prefix = entry.mark(prefix);
    let fields = view.fields.range(prefix.clone()..);
    let named = fields.map_while(|(field, values)| Some((field.strip_prefix(&prefix)?, values)));
    named.flat_map(|(rest, values)| values.iter().filter(|it| !it.removed).map(move |value| (rest, value))).collect()
}
