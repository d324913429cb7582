//! What a cache has missed, while it has no room to follow its hub.
//!
//! The device goes on showing what it holds. But it has heard that some of that has changed, and must not call it whole.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::Disk;
use floodline_record::RecordId;

use super::Cache;
use crate::link::message::Refresh;

/// For each record, the fields that have changed in refreshes from the present hub that the cache did not take.
#[derive(Default)]
pub(crate) struct Outdated(BTreeMap<RecordId, BTreeSet<Box<str>>>);

impl Outdated {
    /// Only the fields that the cache has are noted, so this is never larger than the cache.
    pub(super) fn note(&mut self, cache: &Cache, disk: &dyn Disk, refresh: &Refresh) {
        let mut edits = BTreeMap::<_, Vec<_>>::new();
        for update in refresh.updates.iter().filter(|update| !cache.is_own(update.id)) {
            edits.entry(update.record()).or_default().extend(update.changes.iter().map(|change| &change.field));
        }
        for (id, fields) in edits {
            if let Some(ours) = cache.get(disk, id) {
                let known = fields.into_iter().filter(|field| ours.fields.contains_key(*field));
                self.0.entry(id).or_default().extend(known.cloned());
            }
        }
        for (id, theirs) in &refresh.copies {
            let Some(ours) = cache.get(disk, *id) else { continue };
            // The device's own writes are shown whether or not the cache has them.
            let is_news = |&edit: &_| !cache.is_own(edit) && ours.includes(*id, edit) == Some(false);
            if theirs.last_edits().map_or(theirs.version != ours.version, |edits| edits.iter().any(is_news)) {
                let changed = ours.fields.iter().filter(|&(name, field)| theirs.fields.get(name) != Some(field));
                self.0.entry(*id).or_default().extend(changed.map(|(name, _)| name.clone()));
            }
        }
    }

    /// These records were in a refresh that was too long to read, so any of their fields may have changed.
    pub(super) fn note_unread(&mut self, records: impl Iterator<Item = RecordId>) {
        records.for_each(|id| _ = self.0.entry(id).or_default());
    }

    /// Nothing if the record is not known to have changed.
    pub fn fields(&self, id: RecordId) -> Option<&BTreeSet<Box<str>>> {
        self.0.get(&id)
    }
}
