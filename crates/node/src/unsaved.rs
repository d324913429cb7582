//! The disk of a device that cannot write, because its drive or its store is full.
//!
//! Even a read changes a few rows, since later writes depend on what was shown. Those changes wait in memory, and are
//! the first to be committed once there is room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_disk::{Disk, DiskError, Table};
use floodline_store::Store;

/// Clones share the changes, which outlive any one opening of the store.
#[derive(Clone, Default)]
pub struct Unsaved(Arc<Mutex<Changes>>);

#[derive(Default)]
struct Changes {
    rows: BTreeMap<(Table, Vec<u8>), Option<Vec<u8>>>,
    /// While changes are being refused, the tables for which any have been.
    refused: Option<BTreeSet<Table>>,
}

impl Unsaved {
    fn changes(&self) -> MutexGuard<'_, Changes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn apply_to(&self, store: &mut Store) {
        for ((table, key), value) in &self.changes().rows {
            match value {
                Some(value) => store.put(*table, key, value),
                None => store.delete(*table, key),
            }
        }
    }

    /// `store` must be read-only.
    pub fn over(&self, mut store: Store) -> impl Disk + use<> {
        self.apply_to(&mut store);
        UnsavedDisk { store, unsaved: self.clone() }
    }

    /// Drops whatever `work` changes, and returns the tables that it would have changed.
    pub fn refuse_during<T>(&self, work: impl FnOnce() -> T) -> (T, BTreeSet<Table>) {
        self.changes().refused = Some(BTreeSet::new());
        (work(), self.changes().refused.take().unwrap_or_default())
    }
}

struct UnsavedDisk {
    store: Store,
    unsaved: Unsaved,
}

impl UnsavedDisk {
    fn accepts(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> bool {
        let changes = &mut *self.unsaved.changes();
        match &mut changes.refused {
            Some(refused) => _ = refused.insert(table),
            None => _ = changes.rows.insert((table, key.to_vec()), value.map(Vec::from)),
        }
        changes.refused.is_none()
    }
}

impl Disk for UnsavedDisk {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.store.get(table, key)
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.store.scan(table, from, visit);
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        if self.accepts(table, key, Some(value)) {
            self.store.put(table, key, value);
        }
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        if self.store.get(table, key).is_some() && self.accepts(table, key, None) {
            self.store.delete(table, key);
        }
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.store.commit()
    }

    fn bytes(&self, table: Table) -> u64 {
        self.store.bytes(table)
    }

    fn capacity(&self) -> u64 {
        self.store.capacity()
    }

    fn room(&self) -> u64 {
        self.store.room()
    }
}
