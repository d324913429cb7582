//! The disk of a device that cannot write, because its drive or its store is full.
//!
//! Even a read changes a few rows, since later writes depend on what was shown. Those changes wait in memory, and are
//! the first to be committed once there is room. In case the process ends first, an empty file says that there were
//! some. The next process then assumes that all that the device has was shown.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_disk::{Disk, DiskError, Table};
use floodline_replica::Replica;
use floodline_store::OpenError;

/// It is empty, so it takes no block of the drive.
const FLAG: &str = "store-unsaved";

/// Clones share the changes, which outlive any one opening of the store.
#[derive(Clone, Default)]
pub struct Unsaved(Arc<Mutex<Changes>>);

#[derive(Default)]
struct Changes {
    rows: BTreeMap<(Table, Vec<u8>), Option<Vec<u8>>>,
    /// While changes are being refused, the tables for which any have been.
    refused: Option<BTreeSet<Table>>,
    /// These are all the changes since the flag was raised.
    is_complete: bool,
}

impl Unsaved {
    fn changes(&self) -> MutexGuard<'_, Changes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Nothing may be shown from a read-only store until this has succeeded.
    pub fn raise_flag(&self, folder: &Path) -> io::Result<()> {
        if !folder.join(FLAG).try_exists()? {
            File::create(folder.join(FLAG))?;
            self.changes().is_complete = true;
        }
        File::open(folder)?.sync_all()
    }

    /// `replica` has just been opened for writing, with these changes applied.
    pub fn lower_flag(self, folder: &Path, replica: &mut Replica) -> Result<(), OpenError> {
        if folder.join(FLAG).try_exists()? {
            if !self.changes().is_complete {
                replica.assume_all_was_shown();
                replica.disk().commit()?;
            }
            fs::remove_file(folder.join(FLAG))?;
        }
        Ok(())
    }

    pub fn apply_to(&self, store: &mut impl Disk) {
        for ((table, key), value) in &self.changes().rows {
            match value {
                Some(value) => store.put(*table, key, value),
                None => store.delete(*table, key),
            }
        }
    }

    /// `store` must be read-only, or in memory.
    pub fn over<D: Disk>(&self, mut store: D) -> impl Disk + use<D> {
        self.apply_to(&mut store);
        UnsavedDisk { store, unsaved: self.clone() }
    }

    /// Drops whatever `work` changes, and returns the tables that it would have changed.
    pub fn refuse_during<T>(&self, work: impl FnOnce() -> T) -> (T, BTreeSet<Table>) {
        self.changes().refused = Some(BTreeSet::new());
        (work(), self.changes().refused.take().unwrap_or_default())
    }
}

struct UnsavedDisk<D> {
    store: D,
    unsaved: Unsaved,
}

impl<D> UnsavedDisk<D> {
    fn accepts(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> bool {
        let changes = &mut *self.unsaved.changes();
        match &mut changes.refused {
            Some(refused) => _ = refused.insert(table),
            None => _ = changes.rows.insert((table, key.to_vec()), value.map(Vec::from)),
        }
        changes.refused.is_none()
    }
}

impl<D: Disk> Disk for UnsavedDisk<D> {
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
