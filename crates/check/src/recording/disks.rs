//! Recording what is durably on each disk: at every commit or by inspection.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering;
use std::time::Duration;

use floodline_api::DeviceId;
use floodline_disk::{Disk, Table};
use floodline_replica::audit::{self, Contents, CopyKind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{Recorder, lock, reduce};
use crate::history::{Piece, What, index};

/// A hash of a row's table and key.
type Key = u64;

fn key_of(table: Table, key: &[u8]) -> Key {
    xxh3_64(key).wrapping_add(table as u64)
}

/// A segment is on a hundred disks, so each distinct row is decoded and stored once.
#[derive(Default)]
pub struct Rows {
    pub pieces: Vec<Vec<Piece>>,
    by_hash: HashMap<u128, Option<u32>>,
}

/// One disk's rows that hold followed updates.
#[derive(Default)]
pub struct Known {
    rows: BTreeMap<Key, u32>,
    /// The same, for each kind of the copies that no receipt speaks of.
    carried: BTreeMap<CopyKind, BTreeMap<Key, u32>>,
    /// How full it was last noted to be, in 64ths.
    level: u64,
}

/// For each kind, the row that is now under each key.
type CarriedChanges = BTreeMap<CopyKind, BTreeMap<Key, Option<u32>>>;

/// Returns the rows that were gained, and those that were dropped.
fn apply(rows: &mut BTreeMap<Key, u32>, changes: impl IntoIterator<Item = (Key, Option<u32>)>) -> (Vec<u32>, Vec<u32>) {
    let (mut gained, mut dropped) = (Vec::new(), Vec::new());
    for (key, new) in changes {
        let old = match new {
            Some(row) => rows.insert(key, row),
            None => rows.remove(&key),
        };
        if old != new {
            gained.extend(new);
            dropped.extend(old);
        }
    }
    (gained, dropped)
}

impl Recorder {
    /// Rows that one commit has put, or with no value deleted. `bytes` is how much the disk then holds.
    pub fn committed<'a>(
        &self,
        at: Duration,
        device: DeviceId,
        rows: impl Iterator<Item = (Table, &'a [u8], Option<&'a [u8]>)>,
        bytes: u64,
    ) {
        self.every_commit.store(true, Ordering::Relaxed);
        let (mut changes, mut carried, mut steps) = (Vec::new(), CarriedChanges::new(), Vec::new());
        for (table, key, value) in rows {
            steps.extend(value.and_then(|_| audit::erasure_step(table, key)));
            if audit::HOLDING.contains(&table) {
                changes.push((key_of(table, key), value.and_then(|value| self.held_row(at, device, table, value))));
            } else if let Some(kind) = CopyKind::of_row(table, key) {
                let row = value.and_then(|value| self.carried_row(kind, key, value));
                carried.entry(kind).or_default().insert(key_of(table, key), row);
            }
        }
        self.stored_steps(at, device, &steps);
        self.changed(at, device, changes, bytes);
        self.carried_changed(at, device, carried);
    }

    /// Looks through a disk that has nothing uncommitted. `bytes` is the size of all the device's files.
    pub fn inspected(&self, at: Duration, device: DeviceId, disk: &dyn Disk, bytes: u64) {
        let before: Vec<_> = lock(&self.disks[index(device)]).rows.keys().copied().collect();
        let mut changes: BTreeMap<_, _> = before.into_iter().map(|key| (key, None)).collect();
        let all_gone =
            |(&kind, rows): (&CopyKind, &BTreeMap<Key, u32>)| (kind, rows.keys().map(|&key| (key, None)).collect());
        let mut carried: CarriedChanges = lock(&self.disks[index(device)]).carried.iter().map(all_gone).collect();
        for table in Table::ALL.into_iter().filter(|&table| CopyKind::ALL.iter().any(|kind| kind.table() == table)) {
            disk.scan(table, &[], &mut |key, value| {
                if audit::HOLDING.contains(&table) {
                    changes.extend(self.held_row(at, device, table, value).map(|row| (key_of(table, key), Some(row))));
                } else if let Some(kind) = CopyKind::of_row(table, key) {
                    carried.entry(kind).or_default().insert(key_of(table, key), self.carried_row(kind, key, value));
                }
                true
            });
        }
        if !lock(&self.erasures).is_empty() {
            let mut undos = Vec::new();
            disk.scan(Table::Notices, &[], &mut |key, _| {
                undos.extend(audit::erasure_step(Table::Notices, key).filter(|it| it.1 == audit::Step::Undone));
                true
            });
            self.stored_steps(at, device, &undos);
        }
        self.changed(at, device, changes, bytes);
        self.carried_changed(at, device, carried);
    }

    /// Every disk is inspected at this instant.
    pub fn census(&self, at: Duration) {
        lock(&self.censuses).insert(at);
    }

    /// The row's number, if it holds part of a followed update.
    fn carried_row(&self, kind: CopyKind, key: &[u8], value: &[u8]) -> Option<u32> {
        self.hashed_row(xxh3_128_with_seed(value, xxh3_64(key)), || audit::contents(kind, key, value))
    }

    /// The same, for a row that the device holds.
    fn held_row(&self, at: Duration, device: DeviceId, table: Table, value: &[u8]) -> Option<u32> {
        let hash = xxh3_128_with_seed(value, table as u64);
        let row = self.hashed_row(hash, || audit::row(table, value));
        self.note_unsampled_gain(at, device, hash as u64);
        row
    }

    fn hashed_row(&self, hash: u128, open: impl FnOnce() -> Option<Contents>) -> Option<u32> {
        if let Some(&row) = lock(&self.rows).by_hash.get(&hash) {
            return row;
        }
        let contents = open()?;
        self.note_unsampled_row(hash as u64, contents.summaries.iter().map(|update| (update.record(), update.id)));
        let summaries = contents.summaries.iter().filter(|update| self.follows(update.record()));
        let mut pieces = Vec::new();
        for update in summaries {
            self.follow(update.id);
            let original = update.stands_for().next().and_then(|_| lock(&self.stand_ins).as_original(update));
            let piece = reduce::summary(original.as_ref().unwrap_or(update), contents.is_edition);
            pieces.push(Piece { notes: piece.notes.filter(|_| original.is_none()), ..piece });
        }
        let partial = self.partial.load(Ordering::Relaxed);
        let bodies = contents.bodies.iter().filter(|(id, _)| partial || self.follows_update(*id));
        pieces.extend(bodies.map(|(id, body)| reduce::body(*id, body)));

        let rows = &mut *lock(&self.rows);
        *rows.by_hash.entry(hash).or_insert_with(|| {
            (!pieces.is_empty()).then(|| {
                rows.pieces.push(pieces);
                rows.pieces.len() as u32 - 1
            })
        })
    }

    fn carried_changed(&self, at: Duration, device: DeviceId, changes: CarriedChanges) {
        for (kind, changes) in changes {
            let (gained, dropped) = apply(lock(&self.disks[index(device)]).carried.entry(kind).or_default(), changes);
            if !gained.is_empty() || !dropped.is_empty() {
                self.note(at, device, What::Carried { kind, gained, dropped });
            }
        }
    }

    fn changed(
        &self,
        at: Duration,
        device: DeviceId,
        changes: impl IntoIterator<Item = (Key, Option<u32>)>,
        bytes: u64,
    ) {
        let known = &mut *lock(&self.disks[index(device)]);
        let (gained, dropped) = apply(&mut known.rows, changes);
        let level = (bytes * 64).div_ceil(self.devices[index(device)].capacity_bytes.max(1));
        if std::mem::replace(&mut known.level, level) != level || !gained.is_empty() || !dropped.is_empty() {
            self.note(at, device, What::Disk { gained, dropped, bytes });
        }
    }
}
