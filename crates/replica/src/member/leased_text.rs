//! The long values that a device has shown of records that it only leases. A flood may leave it with the last copies.
//!
//! They have a share of the disk to themselves, so that they never end a lease.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{Body, RecordId, UpdateId};

use super::Cache;
use crate::storage::rows::Rows;

const KEY: &[u8] = b"leased text ";
/// They take this part of the disk at most.
const SHARE: u64 = 32;
/// What a body's row takes besides its text.
const ROW_BYTES: u64 = 64;

/// How many bytes of bodies each lease has.
#[derive(Default)]
pub(super) struct LeasedText(BTreeMap<RecordId, u64>);

fn key(id: RecordId) -> Vec<u8> {
    [KEY, &id.to_key()].concat()
}

impl LeasedText {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut sizes = BTreeMap::new();
        disk.each(Table::State, KEY, |key, bytes: u64| sizes.extend(RecordId::from_key(key).map(|id| (id, bytes))));
        Self(sizes)
    }

    /// `bodies` are all that the lease now has.
    pub fn weigh(&mut self, disk: &mut dyn Disk, id: RecordId, bodies: &BTreeMap<UpdateId, Body>) {
        let bytes = bodies.values().map(|body| body.bytes() as u64 + ROW_BYTES).sum();
        if bytes > 0 && self.0.insert(id, bytes) != Some(bytes) {
            disk.save(Table::State, &key(id), &bytes);
        }
    }

    pub fn has(&self, id: RecordId) -> bool {
        self.0.contains_key(&id)
    }

    /// The record is no longer leased.
    pub fn forget(&mut self, disk: &mut dyn Disk, id: RecordId) {
        if self.0.remove(&id).is_some() {
            disk.delete(Table::State, &key(id));
        }
    }

    /// Drops what is beyond the share, or all of it unless it `may_stay`. What was `shown` longest ago goes first.
    pub fn trim<T: Ord>(&mut self, disk: &mut dyn Disk, may_stay: bool, shown: impl Fn(RecordId) -> T) {
        let most = if may_stay { disk.capacity() / SHARE } else { 0 };
        let mut excess = self.0.values().sum::<u64>().saturating_sub(most);
        if excess == 0 {
            return;
        }
        let mut oldest_first = Vec::from_iter(self.0.clone());
        oldest_first.sort_by_cached_key(|&(id, _)| shown(id));
        for (id, bytes) in oldest_first {
            if excess == 0 {
                break;
            }
            Cache::drop_bodies(disk, id);
            self.forget(disk, id);
            excess = excess.saturating_sub(bytes);
        }
    }
}
