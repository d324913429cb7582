//! Recording what is durably on each disk: at every commit through a tap, or by inspection.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use floodline_api::DeviceId;
use floodline_disk::{Disk, DiskError, Table};
use floodline_replica::{Millis, audit};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{Recorder, Recording, lock, reduce};
use crate::history::{Piece, What, index};

type Key = (Table, Vec<u8>);

/// A slice is on a hundred disks, so each distinct row is decoded and stored once.
#[derive(Default)]
pub struct Rows {
    pub pieces: Vec<Vec<Piece>>,
    by_hash: HashMap<u128, Option<u32>>,
}

/// One disk's rows that hold followed updates.
#[derive(Default)]
pub struct Known {
    rows: BTreeMap<Key, u32>,
    /// How full it was last noted to be, in 64ths.
    level: u64,
}

impl Recorder {
    /// The time of this device's next commits.
    pub fn clock(&self, device: DeviceId, at: Millis) {
        if let Some(recording) = &self.0 {
            recording.clocks[index(device)].store(at.0, Ordering::Relaxed);
        }
    }

    /// The same disk, with every commit recorded.
    pub fn tap(&self, device: DeviceId, disk: Box<dyn Disk>) -> Box<dyn Disk> {
        let Some(recording) = self.0.clone() else { return disk };
        recording.every_commit.store(true, Ordering::Relaxed);
        Box::new(Tap { recording, device, disk, changes: Vec::new(), dirty: false })
    }

    /// Looks through a disk that has nothing uncommitted. `bytes` is the size of all the device's files.
    pub fn inspected(&self, at: Millis, device: DeviceId, disk: &dyn Disk, bytes: u64) {
        let Some(recording) = &self.0 else { return };
        let before: Vec<_> = lock(&recording.disks[index(device)]).rows.keys().cloned().collect();
        let mut changes: BTreeMap<_, _> = before.into_iter().map(|key| (key, None)).collect();
        for table in audit::HOLDING {
            disk.scan(table, &[], &mut |key, value| {
                if let Some(row) = recording.row(table, value) {
                    changes.insert((table, key.to_vec()), Some(row));
                }
                true
            });
        }
        recording.changed(at, device, changes, bytes);
    }

    /// Every disk has just been inspected, with no device running in between.
    pub fn census(&self, at: Millis) {
        if let Some(recording) = &self.0 {
            recording.note(at, DeviceId(1), What::Census);
        }
    }
}

impl Recording {
    /// The row's number, if it holds part of a followed update.
    fn row(&self, table: Table, value: &[u8]) -> Option<u32> {
        let hash = xxh3_128_with_seed(value, table as u64);
        if let Some(&row) = lock(&self.rows).by_hash.get(&hash) {
            return row;
        }
        let contents = audit::row(table, value)?;
        let summaries = contents.summaries.iter().filter(|update| self.follows(update.record()));
        let mut pieces: Vec<_> = summaries.map(reduce::summary).collect();
        pieces.iter().for_each(|piece| self.follow(piece.id));
        let bodies = contents.bodies.iter().filter(|(id, _)| self.follows_update(*id));
        pieces.extend(bodies.map(|(id, body)| reduce::body(*id, body)));

        let rows = &mut *lock(&self.rows);
        *rows.by_hash.entry(hash).or_insert_with(|| {
            (!pieces.is_empty()).then(|| {
                rows.pieces.push(pieces);
                rows.pieces.len() as u32 - 1
            })
        })
    }

    fn changed(&self, at: Millis, device: DeviceId, changes: impl IntoIterator<Item = (Key, Option<u32>)>, bytes: u64) {
        let known = &mut *lock(&self.disks[index(device)]);
        let (mut gained, mut dropped) = (Vec::new(), Vec::new());
        for (key, new) in changes {
            let old = match new {
                Some(row) => known.rows.insert(key, row),
                None => known.rows.remove(&key),
            };
            if old != new {
                gained.extend(new);
                dropped.extend(old);
            }
        }
        let level = (bytes * 64).div_ceil(self.devices[index(device)].capacity_bytes.max(1));
        if std::mem::replace(&mut known.level, level) != level || !gained.is_empty() || !dropped.is_empty() {
            self.note(at, device, What::Disk { gained, dropped, bytes });
        }
    }
}

struct Tap {
    recording: Arc<Recording>,
    device: DeviceId,
    disk: Box<dyn Disk>,
    changes: Vec<(Key, Option<u32>)>,
    dirty: bool,
}

impl Tap {
    fn change(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        self.dirty = true;
        if audit::HOLDING.contains(&table) {
            self.changes.push(((table, key.to_vec()), value.and_then(|value| self.recording.row(table, value))));
        }
    }
}

impl Disk for Tap {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.disk.get(table, key)
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.disk.scan(table, from, visit);
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.change(table, key, Some(value));
        self.disk.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.change(table, key, None);
        self.disk.delete(table, key);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        let changes = std::mem::take(&mut self.changes);
        self.disk.commit()?;
        if std::mem::take(&mut self.dirty) {
            let at = Millis(self.recording.clocks[index(self.device)].load(Ordering::Relaxed));
            let bytes = Table::ALL.into_iter().map(|table| self.disk.bytes(table)).sum();
            self.recording.changed(at, self.device, changes, bytes);
        }
        Ok(())
    }

    fn bytes(&self, table: Table) -> u64 {
        self.disk.bytes(table)
    }

    fn capacity(&self) -> u64 {
        self.disk.capacity()
    }

    fn room(&self) -> u64 {
        self.disk.room()
    }
}
