//! Which of this device's writes no other disk can have. If damage takes one of those, it is no use waiting for it, and
//! only the record that it edited stays withheld, until a person says to carry on.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::member::Outbox;
use crate::storage::rows::Rows;
use crate::storage::stored_write::StoredWrite;
use crate::version::HighWaterMarks;

/// In `Table::Retries`, from a write that the device makes with no neighbour until it has one or fills a drive.
const ALONE: &[u8] = b"alone since";
/// In `Table::Retries`, for good, followed by the id of a lost write that was never shared. It has an `AloneSince`.
const GONE: &[u8] = b"gone ";
/// Beside `ALONE`, followed by the id of each edit that the device has made since. It has that id and the record's.
const EDIT: &[u8] = b"alone edit ";
/// In `Table::Retries`, for as long as the wait after a repair.
const GONE_EDITS: &[u8] = b"edits gone";

/// The writes after this one, or all of them, have never left the device.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AloneSince(Option<UpdateId>);

impl AloneSince {
    pub fn open(disk: &dyn Disk) -> Option<Self> {
        disk.load(Table::Retries, ALONE)
    }

    /// Call it before each write that the device makes with no neighbour.
    pub fn begin(disk: &mut dyn Disk, last_write: Option<UpdateId>, update: &Update) {
        if update.record() != update.id {
            disk.save(Table::Retries, &[EDIT, &update.id.to_key()].concat(), &(update.id, update.record()));
        }
        if disk.get(Table::Retries, ALONE).is_none() {
            disk.save(Table::Retries, ALONE, &Self(last_write));
        }
    }

    /// From now on, any of the device's writes may be on another disk.
    pub fn end(disk: &mut dyn Disk) {
        if disk.get(Table::Retries, ALONE).is_some() {
            disk.delete(Table::Retries, ALONE);
            disk.clear(Table::Retries, EDIT);
        }
    }

    fn is_unshared(self, own_write: UpdateId) -> bool {
        self.0.is_none_or(|last_shared| own_write.seq > last_shared.seq)
    }

    /// Takes out of `past` the device's writes that were on its disk alone.
    pub(super) fn leave_out_unshared(self, past: &mut HighWaterMarks, me: DeviceId) {
        let before = past.len();
        past.retain(|writer, seq| writer.device != me || !self.is_unshared(UpdateId { writer, seq }));
        if let Some(last_shared) = self.0.filter(|_| past.len() < before) {
            past.add(last_shared);
        }
    }

    /// Remembers the unshared writes that this repair has found missing. The stranded writes that follow them stay in
    /// the outbox and go on naming them, so each later repair will find them missing again.
    pub(super) fn note_gone(self, disk: &mut dyn Disk) {
        for id in Outbox::named_and_absent(disk).into_iter().filter(|&id| self.is_unshared(id)) {
            if disk.get(Table::Retries, &gone_key(id)).is_none() {
                disk.save(Table::Retries, &gone_key(id), &self);
            }
        }
    }
}

/// The unshared edits that damage has taken from the outbox, each with its record.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GoneEdits(BTreeMap<UpdateId, RecordId>);

impl GoneEdits {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::Retries, GONE_EDITS).unwrap_or_default()
    }

    /// Adds those that this repair has found missing.
    pub fn note(disk: &mut dyn Disk) {
        let mut gone = BTreeMap::new();
        disk.each(Table::Retries, EDIT, |_, (edit, record): (UpdateId, RecordId)| _ = gone.insert(edit, record));
        disk.each(Table::Outbox, &[], |_, StoredWrite(intact, _)| _ = gone.remove(&intact.write.update.id));
        gone.keys().for_each(|edit| disk.delete(Table::Retries, &[EDIT, &edit.to_key()].concat()));
        if AloneSince::open(disk).is_none() {
            // The damage took that row, so nothing would clear the others once their edits had been shared.
            disk.clear(Table::Retries, EDIT);
        }
        if !gone.is_empty() {
            gone.extend(Self::open(disk).0);
            disk.save(Table::Retries, GONE_EDITS, &Self(gone));
        }
    }

    pub fn records(&self, is_missing: impl Fn(UpdateId) -> bool) -> impl Iterator<Item = RecordId> {
        self.0.iter().filter(move |&(&edit, _)| is_missing(edit)).map(|(_, &record)| record)
    }

    pub fn clear(&mut self, disk: &mut dyn Disk) {
        if !std::mem::take(&mut self.0).is_empty() {
            disk.delete(Table::Retries, GONE_EDITS);
        }
    }
}

fn gone_key(id: UpdateId) -> Vec<u8> {
    [GONE, &id.to_key()].concat()
}

/// This write, or if an earlier repair knew it to be gone, the last one before it that another device may have.
pub(super) fn last_recoverable(disk: &dyn Disk, own_write: UpdateId) -> Option<UpdateId> {
    disk.load(Table::Retries, &gone_key(own_write)).map_or(Some(own_write), |AloneSince(last_shared)| last_shared)
}
