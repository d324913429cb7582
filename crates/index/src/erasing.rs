//! Keeping erased people out of the index.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodline_context::Millis;
use floodline_disk::Disk;
use floodline_log::Log;
use floodline_membership::condemned::Condemned;
use floodline_record::Update;

use super::{Index, Mentions, SearchAhead};

impl Index {
    /// The updates without what is erased, unless none has any. A mark of "do not disclose" still learns its names.
    pub(super) fn stripped(&mut self, disk: &dyn Disk, updates: &[&Arc<Update>]) -> Option<Vec<Arc<Update>>> {
        if self.condemned.is_empty() || !updates.iter().any(|update| self.condemned.stripped(update).is_some()) {
            return None;
        }
        let strip = |&update: &&Arc<Update>| {
            let Some(stripped) = self.condemned.stripped(update) else { return update.clone() };
            if !self.role.is_vehicle() {
                self.links.add(disk, Mentions::in_update(update), &|id| self.records.get(disk, id));
            }
            Arc::new(stripped)
        };
        Some(updates.iter().map(strip).collect())
    }

    /// Takes the condemned entries out of every row, and keeps them out from now on. They must be saved in the same commit.
    pub fn destroy(
        &mut self,
        disk: &mut dyn Disk,
        log: &Log,
        condemned: &Condemned,
        search_ahead: &SearchAhead,
        now: Millis,
    ) {
        self.fold_all(disk, log, now);
        self.condemned = condemned.clone();
        // Copies of a person's messages are on the entries that were linked to theirs when the messages were sent.
        let (mut reached, mut next) = (BTreeSet::new(), Vec::from_iter(condemned.entries().cloned()));
        while let Some(entry) = next.pop() {
            if reached.insert(entry.clone()) {
                next.extend(self.links.linked_to(disk, &entry).into_iter().chain([entry.record.into()]));
            }
        }
        for id in BTreeSet::from_iter(reached.into_iter().map(|entry| entry.record)) {
            let Some(mut record) = self.records.get(disk, id) else { continue };
            if condemned.strip(id, &mut record) {
                self.records.adopt(disk, id, record, now);
            }
        }
        self.catalogue.discard(disk, &self.records);
        self.links.forget_former_names(disk, |entry| condemned.takes(entry));
        if self.names.forget(disk, |record, field| condemned.takes_field(record, field)) {
            search_ahead.attach(disk, self);
        }
    }
}
