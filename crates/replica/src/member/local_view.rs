//! What a device can show from its own disk: its cache, or a shelter's index, with its own newest writes on top.

use floodline_disk::Disk;
use floodline_fleet::{Claims, Role};
use floodline_record::{Record, RecordId, UpdateId};

use super::{Cache, Outbox, Pinning};
use crate::log::indexed::IndexedLog;
use crate::version::{HighWaterMarks, VersionVector};

#[derive(Clone, Copy)]
pub(crate) struct LocalView<'a> {
    pub disk: &'a dyn Disk,
    pub me: &'a Claims,
    pub is_read_only: bool,
    pub log: &'a IndexedLog,
    pub cache: &'a Cache,
    pub outbox: &'a Outbox,
}

impl<'a> LocalView<'a> {
    /// A shelter's index has every record, so it needs no cache.
    pub fn has_cache(&self) -> bool {
        self.me.role != Role::Shelter
    }

    /// What this device's reads are as of.
    pub fn vector(&self) -> &'a VersionVector {
        if self.has_cache() { &self.cache.cut.vector } else { self.log.vector() }
    }

    /// With this device's last write, it implies the whole view.
    pub fn frontier(&self) -> &'a VersionVector {
        if self.has_cache() { &self.cache.cut.frontier } else { self.log.basis() }
    }

    /// At least this device's own writes that its view includes.
    pub fn heads(&self) -> &'a HighWaterMarks {
        if self.has_cache() { &self.cache.cut.heads } else { self.log.heads() }
    }

    /// Lays this device's newest writes on a record that is as of its view.
    pub fn with_own_writes(&self, id: RecordId, mut record: Option<Record>) -> Option<Record> {
        let has_create = record.as_ref().is_some_and(|record| record.origin.is_some());
        let pinning = self.cache.pinning(id).filter(|_| !has_create).unwrap_or(Pinning::Exact);
        for update in self.outbox.beyond_to(id).filter(|update| !self.heads().has(update.id)) {
            pinning.apply(record.get_or_insert_default(), &update);
        }
        record
    }

    /// The record from this device's own disk, with all its own writes.
    pub fn own_copy(&self, id: RecordId) -> Option<Record> {
        let disk = self.disk;
        self.with_own_writes(
            id,
            if self.has_cache() { self.cache.get(disk, id) } else { self.log.index().get(disk, id) },
        )
    }

    pub fn has_no_copy(&self, id: RecordId) -> bool {
        self.has_cache() && self.cache.pinning(id).is_none_or(|pinning| pinning == Pinning::Blind)
    }

    /// Whether an id is known to be that of an edit. Such an id looks like a record's, but never becomes one.
    pub fn is_an_edit(&self, id: UpdateId) -> bool {
        if let Some(own) = self.outbox.get(id) {
            return own.record != id;
        }
        if self.own_copy(id).is_some_and(|copy| copy.origin.is_some()) {
            return false;
        }
        if self.log.index().is_complete() {
            return self.log.heads().has(id);
        }
        let is_edited_by_it = |record| self.own_copy(record).is_some_and(|copy| record != id && copy.mentions(id));
        self.outbox.write_cursor.written.has(id) && self.cache.records().any(is_edited_by_it)
    }

    /// Whether the record as it is would be older than the device showed it before a repair.
    pub fn lacks_salvaged_write(&self, id: RecordId) -> bool {
        self.outbox.awaits_salvaged(id, self.heads(), !self.is_read_only)
    }

    /// Whether a copy that cannot be shown, such as a blind edit or an expired lease, has another name in that field.
    pub fn contradicts(&self, id: RecordId, field: &str, name: &str) -> bool {
        let copy = self.own_copy(id).filter(|copy| copy.fields.contains_key(field));
        copy.is_some_and(|copy| copy.names_in(field).all(|held| held != name))
    }

    /// Whether the device may have created or edited a record that it keeps.
    pub fn may_have_written_to(&self, id: RecordId) -> bool {
        let is_own = |update: &UpdateId| update.writer.device == self.me.device;
        is_own(&id) || self.own_copy(id).is_some_and(|copy| copy.last_edits().is_none_or(|it| it.iter().any(is_own)))
    }

    pub fn remembers(&self, write: UpdateId) -> bool {
        self.outbox.write_cursor.written.has(write) || self.heads().has(write)
    }

    /// Whether a lost disk may have written to a record that is kept. Only a hub can tell the stage of such a write.
    pub fn may_have_forgotten_writes_to(&self, record: RecordId) -> bool {
        self.cache.owns(record) && !self.outbox.write_cursor.written.covers(&self.heads().of(self.me.device))
    }
}
