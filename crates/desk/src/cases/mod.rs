//! What staff in different camps tell each other about one person, and who did what.
//!
//! All of it is kept in ordinary fields of the person's entries. Each has a name of its own, so none overwrites another,
//! and each is a short list, so it travels with the summaries. `docs/desk.md` lists them.

pub mod history;
mod inbox;
pub mod notices;
pub mod status;

use floodline_api::{EntryId, RecordView, ValueView};

pub use self::inbox::{Inbox, collect};
use crate::device::Device;
use crate::entry::Entry;
use crate::news::Person;
use crate::problem::Outcome;

/// Each of a person's entries, with its record.
pub struct Case(pub Vec<(Entry, RecordView)>);

impl Case {
    pub async fn read(device: &Device, person: &Person) -> Outcome<Self> {
        let views = device.read_all(&Vec::from_iter(person.entries.iter().map(|entry| entry.id.record))).await?;
        Ok(Self(person.entries.iter().zip(views).filter_map(|(entry, view)| Some((entry.clone(), view?))).collect()))
    }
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
