//! Which of a person's entries only repeat another, as a second import of one note does.

use std::collections::{BTreeMap, BTreeSet};

use crate::entry::{Entry, EntryId};

/// The keys of the import and of the visitors' drafts that an entry was made from.
fn origins(entry: &Entry) -> impl Iterator<Item = EntryId> {
    entry.ties().drafts().cloned().chain(entry.imported.as_ref().map(|it| EntryId::imported_as(&it.key)))
}

/// The entries that another supersedes. Only one that an entry is a copy of can, or one with the same origin.
pub fn among(entries: &[Entry]) -> BTreeSet<EntryId> {
    let mut known_as = BTreeMap::<EntryId, Vec<&Entry>>::new();
    for entry in entries {
        origins(entry).chain([entry.id.clone()]).for_each(|key| known_as.entry(key).or_default().push(entry));
    }
    let is_superseded = |entry: &&Entry| {
        let originals = entry.twin.copies.iter().chain(entry.imported.as_ref().and_then(|it| it.copy_of.as_ref()));
        let mut others = origins(entry).chain(originals.cloned()).filter_map(|key| known_as.get(&key)).flatten();
        others.any(|other| other.supersedes(entry))
    };
    entries.iter().filter(is_superseded).map(|entry| entry.id.clone()).collect()
}
