//! Which of this device's writes no other disk can have. If damage takes one of those, it is no use waiting for it.

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::member::Outbox;
use crate::storage::rows::Rows;
use crate::version::HighWaterMarks;

/// In `Table::Retries`, from a write that the device makes with no neighbour until it has one or fills a drive.
const ALONE: &[u8] = b"alone since";
/// In `Table::Retries`, for good, followed by the id of a lost write that was never shared. It has an `AloneSince`.
const GONE: &[u8] = b"gone ";

/// The writes after this one, or all of them, have never left the device.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AloneSince(Option<UpdateId>);

impl AloneSince {
    pub fn open(disk: &dyn Disk) -> Option<Self> {
        disk.load(Table::Retries, ALONE)
    }

    /// Call it before each write that the device makes with no neighbour.
    pub fn begin(disk: &mut dyn Disk, last_write: Option<UpdateId>) {
        if disk.get(Table::Retries, ALONE).is_none() {
            disk.save(Table::Retries, ALONE, &Self(last_write));
        }
    }

    /// From now on, any of the device's writes may be on another disk.
    pub fn end(disk: &mut dyn Disk) {
        if disk.get(Table::Retries, ALONE).is_some() {
            disk.delete(Table::Retries, ALONE);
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

fn gone_key(id: UpdateId) -> Vec<u8> {
    [GONE, &id.to_key()].concat()
}

/// This write, or if an earlier repair knew it to be gone, the last one before it that another device may have.
pub(super) fn last_recoverable(disk: &dyn Disk, own_write: UpdateId) -> Option<UpdateId> {
    disk.load(Table::Retries, &gone_key(own_write)).map_or(Some(own_write), |AloneSince(last_shared)| last_shared)
}
