//! The part of the store that is lent to the desk.

use floodline_disk::{Damage, Disk, DiskError, Table};

use crate::desk_tombstones;

const DAMAGED: &[u8] = b"\0damaged";

/// The rows of [`Table::Desk`], which leave this device only in a [`crate::DeskBackup`].
pub struct DeskRows<'a>(pub(crate) &'a mut dyn Disk);

impl<'a> DeskRows<'a> {
    pub fn on(disk: &'a mut dyn Disk) -> Self {
        Self(disk)
    }

    pub(crate) fn note_repair(&mut self, damage: &Damage) {
        crate::taken_boxes::forget(self);
        if !damage.has_spared(self.0, Table::Desk) {
            self.0.put(Table::Desk, DAMAGED, &[]);
            crate::DeskBackup::forget_absorbed(self);
        }
    }

    /// Whether a repair may have lost rows, so that a row's absence proves nothing.
    pub fn may_have_lost_some(&self) -> bool {
        self.get(DAMAGED).is_some()
    }

    pub fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(Table::Desk, key)
    }

    /// Visits the rows whose keys start with `prefix`, in order, until `visit` returns false.
    pub fn scan(&self, prefix: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(Table::Desk, prefix, &mut |key, value| key.starts_with(prefix) && visit(key, value));
    }

    /// The desk may have a sixteenth of the device, so that it never crowds out a write.
    pub(crate) fn share(&self) -> u64 {
        self.0.capacity() / 16
    }

    /// How many more bytes the desk can store.
    fn room(&self) -> u64 {
        self.share().saturating_sub(self.0.bytes(Table::Desk)).min(self.0.room())
    }

    /// Rows that can wait are stored only while this holds, which leaves room for sign-ins and standing searches.
    pub fn has_room_to_spare(&self) -> bool {
        self.room() >= self.share() / 2
    }

    /// How much is used of the room that `has_room_to_spare` allows, from 0 to 100.
    pub fn percent_of_spare_room_used(&self) -> u64 {
        ((self.share() - self.room()) / (self.share() / 200).max(1)).min(100)
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        let old = self.get(key);
        let growth = (key.len() + value.len()).saturating_sub(old.as_ref().map_or(0, |old| key.len() + old.len()));
        if growth as u64 > self.room() {
            return Err(DiskError::Full);
        }
        self.0.put(Table::Desk, key, value);
        if let Some(old) = old {
            desk_tombstones::note_change(self, key, &old, Some(value));
        }
        Ok(())
    }

    /// For a small row that a desk which has used up its share must still be able to write.
    pub(crate) fn put_reserved(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        if (key.len() + value.len()) as u64 > self.0.room() {
            return Err(DiskError::Full);
        }
        self.0.put(Table::Desk, key, value);
        Ok(())
    }

    pub fn delete(&mut self, key: &[u8]) {
        let old = self.get(key);
        self.0.delete(Table::Desk, key);
        if let Some(old) = old {
            desk_tombstones::note_change(self, key, &old, None);
        }
    }
}
