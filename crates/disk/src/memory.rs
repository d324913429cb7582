//! A disk in memory, for tests.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use floodline_meter::{Work, count_row};

use crate::{Disk, DiskError, Table};

type Key = (Table, Vec<u8>);

/// Clones are handles to the same disk, so a test can keep one and cut the power.
#[derive(Clone)]
pub struct MemoryDisk {
    contents: Arc<Mutex<Contents>>,
    capacity: u64,
}

#[derive(Clone, Default)]
struct Contents {
    rows: BTreeMap<Key, Vec<u8>>,
    bytes: [u64; Table::ALL.len()],
    /// What each uncommitted change overwrote.
    undo: Vec<(Key, Option<Vec<u8>>)>,
    undecodable: Option<Key>,
}

impl Contents {
    fn replace(&mut self, key: &Key, value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        let size = |value: &Option<Vec<u8>>| value.as_ref().map_or(0, |value| (key.1.len() + value.len()) as u64);
        self.bytes[key.0 as usize] += size(&value);
        let old = match value {
            Some(value) => self.rows.insert(key.clone(), value),
            None => self.rows.remove(key),
        };
        self.bytes[key.0 as usize] -= size(&old);
        old
    }
}

impl MemoryDisk {
    pub fn new(capacity: u64) -> Self {
        Self { contents: Arc::default(), capacity }
    }

    /// Forgets everything since the last commit.
    pub fn cut_power(&self) {
        let mut contents = self.contents();
        while let Some((key, old)) = contents.undo.pop() {
            contents.replace(&key, old);
        }
    }

    /// A separate disk with the same contents.
    pub fn image(&self) -> Self {
        Self { contents: Arc::new(Mutex::new(self.contents().clone())), capacity: self.capacity }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("a thread panicked while using this disk")
    }

    fn change(&self, key: Key, value: Option<Vec<u8>>) {
        count_row(Work::RowWritten, value.as_ref().map_or(0, Vec::len));
        let mut contents = self.contents();
        let old = contents.replace(&key, value);
        contents.undo.push((key, old));
    }

    fn used(&self) -> u64 {
        self.contents().bytes.iter().sum()
    }
}

impl Disk for MemoryDisk {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let row = self.contents().rows.get(&(table, key.to_vec())).cloned();
        count_row(Work::RowRead, row.as_ref().map_or(0, Vec::len));
        row
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        count_row(Work::RowRead, 0);
        for ((found, key), value) in self.contents().rows.range((table, from.to_vec())..) {
            count_row(Work::RowScanned, value.len());
            if *found != table || !visit(key, value) {
                break;
            }
        }
    }

    fn report_undecodable(&self, table: Table, key: &[u8]) {
        self.contents().undecodable = Some((table, key.to_vec()));
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.change((table, key.to_vec()), Some(value.to_vec()));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.change((table, key.to_vec()), None);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if let Some((table, key)) = &self.contents().undecodable {
            return Err(DiskError::Damaged(format!("the row {} of {table:?} does not decode", key.escape_ascii())));
        }
        if self.used() > self.capacity {
            self.cut_power();
            return Err(DiskError::Full);
        }
        self.contents().undo.clear();
        Ok(())
    }

    fn bytes(&self, table: Table) -> u64 {
        self.contents().bytes[table as usize]
    }

    fn capacity(&self) -> u64 {
        self.capacity
    }

    fn room(&self) -> u64 {
        self.capacity.saturating_sub(self.used())
    }
}
