//! An open store: the changes since the last commit, laid over the database.

use std::cell::OnceCell;
use std::collections::btree_map::Entry;
use std::path::Path;

use floodline_disk::{Disk, DiskError, Table};

use crate::engine::{Batch, Change, Direction, Engine, bad_row};
use crate::folder::{LIVE, Lock, REPAIRED, lock, plan, remove};
use crate::mark::{Mark, Progress};
use crate::plan::Plan;
use crate::scrub::Scrub;
use crate::{OpenError, Settings, drive_error};

/// Every other key starts with its table's number.
const TALLY_KEY: [u8; 1] = [0xff];

pub struct Store {
    engine: Engine,
    mark: Mark,
    scrub: Option<Scrub>,
    plan: Plan,
    batch: Batch,
    tally: Tally,
    /// Bytes of pages in use at the last commit, with an estimate for the batch.
    used: u64,
    /// The first error. Nothing is committed after it.
    failure: OnceCell<DiskError>,
    /// Last, so that it is held until the database is closed.
    _lock: Option<Lock>,
}

/// Committed along with every batch, so that nothing has to be counted at a start.
#[derive(Default)]
struct Tally {
    commits: u64,
    bytes: Vec<u64>,
}

impl Tally {
    fn decode(row: &[u8]) -> Self {
        let mut words = row.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        let commits = words.next().unwrap_or(0);
        Self { commits, bytes: words.chain(std::iter::repeat(0)).take(Table::ALL.len()).collect() }
    }

    fn encode(&self) -> Vec<u8> {
        [self.commits].iter().chain(&self.bytes).flat_map(|word| word.to_le_bytes()).collect()
    }
}

fn row_key(table: Table, key: &[u8]) -> Vec<u8> {
    [&[table as u8], key].concat()
}

/// About what a row takes in pages: its header, and the slack that pages of such rows are left with.
fn footprint(bytes: usize) -> u64 {
    (bytes + 16 + (bytes / 2).min(512) + bytes / 64) as u64
}

impl Store {
    /// Opens the store in `folder`, or makes an empty one, and locks the folder until it is dropped.
    /// If the error is [`DiskError::Damaged`], [`crate::mend`] is the way on, or failing that [`crate::repair`].
    pub fn open(folder: &Path, settings: Settings) -> Result<Self, OpenError> {
        let lock = lock(folder)?;
        if folder.join(REPAIRED).with_extension("db").exists() {
            return Err(DiskError::Damaged("a repair was interrupted".into()).into());
        }
        let mut store = Self::open_locked(folder, LIVE, settings)?;
        store._lock = Some(lock);
        Ok(store)
    }

    pub(crate) fn open_locked(folder: &Path, name: &str, settings: Settings) -> Result<Self, OpenError> {
        let path = folder.join(name).with_extension("db");
        let length = match path.metadata() {
            Ok(file) => file.len(),
            Err(_) => remove(folder, name).map(|()| 0)?,
        };
        let mark = Mark::open(&path.with_extension("mark")).map_err(drive_error)?;
        let marked = mark.read();
        if length < marked.database_length {
            return Err(DiskError::Damaged("the database has been cut short".into()).into());
        }
        let plan = plan(folder, name, settings.cap)?;
        let engine = Engine::open(&path, plan, settings.syncing)?;
        let tally = Tally::decode(&engine.get(&TALLY_KEY)?.unwrap_or_default());
        if tally.commits < marked.commits {
            return Err(DiskError::Damaged("the newest commits are missing from the log".into()).into());
        }
        let scrub = match plan.checks_at_start() {
            true => engine.check_pages(0..u64::MAX).and_then(|()| engine.restripe()).map(|()| None)?,
            false => Some(engine.start_scrub()?),
        };
        let used = engine.used()?;
        Ok(Self { engine, mark, scrub, plan, batch: Batch::new(), tally, used, failure: OnceCell::new(), _lock: None })
    }

    /// Reads every page and every row from the drive, and returns how many rows there are.
    pub fn verify(&self) -> Result<u64, DiskError> {
        self.engine.check_pages(0..u64::MAX)?;
        let (mut rows, mut sound) = (0, true);
        self.engine.scan(&[], Direction::Up, &mut |key, value| {
            rows += u64::from(key != TALLY_KEY);
            sound = value.is_some();
            sound
        })?;
        if sound { Ok(rows) } else { Err(bad_row()) }
    }

    /// Commits, and leaves the whole store in `store.db`, which can then be copied on its own.
    pub fn close(mut self) -> Result<(), DiskError> {
        self.commit()?;
        self.engine.close()
    }

    fn note<T: Default>(&self, result: Result<T, DiskError>) -> T {
        result.unwrap_or_else(|error| {
            self.failure.get_or_init(|| error);
            T::default()
        })
    }

    /// Returns the length of the value that it replaces.
    fn replace(&mut self, key: Vec<u8>, new: Option<Vec<u8>>) -> Result<Option<usize>, DiskError> {
        match self.batch.entry(key) {
            Entry::Occupied(mut entry) => Ok(std::mem::replace(&mut entry.get_mut().new, new).map(|old| old.len())),
            Entry::Vacant(entry) => {
                let old = self.engine.stored(entry.key())?;
                if old.is_some() || new.is_some() {
                    entry.insert(Change { old, new });
                }
                Ok(old.map(|old| old.length))
            }
        }
    }

    fn change(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        let old = self.replace(row_key(table, key), value.map(<[u8]>::to_vec));
        let old = self.note(old).map(|length| key.len() + length);
        let new = value.map(|value| key.len() + value.len());
        let bytes = &mut self.tally.bytes[table as usize];
        *bytes = (*bytes + new.unwrap_or(0) as u64).saturating_sub(old.unwrap_or(0) as u64);
        self.used = (self.used + new.map_or(0, footprint)).saturating_sub(old.map_or(0, footprint));
    }

    fn write_batch(&mut self) -> Result<(), DiskError> {
        self.tally.commits += 1;
        self.replace(TALLY_KEY.to_vec(), Some(self.tally.encode()))?;
        self.engine.commit(&self.batch, self.used)?;
        self.batch.clear();
        self.used = self.engine.used()?;
        // A mark that lags does no harm, and the batch is already safe.
        let _ = self.mark.write(Progress { commits: self.tally.commits, database_length: self.engine.file_length() });
        Ok(())
    }
}

impl Disk for Store {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let key = row_key(table, key);
        match self.batch.get(&key) {
            Some(change) => change.new.clone(),
            None => self.note(self.engine.get(&key)),
        }
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let (from, end) = (row_key(table, from), vec![table as u8 + 1]);
        let mut changes = self.batch.range(from.clone()..end.clone()).peekable();
        let mut offer = |key: &[u8], value: Option<&[u8]>| value.is_none_or(|value| visit(&key[1..], value));
        let mut wanted = true;
        self.note(self.engine.scan(&from, Direction::Up, &mut |key, value| {
            if value.is_none() {
                self.failure.get_or_init(bad_row);
                return false;
            }
            if key >= end.as_slice() {
                return false;
            }
            let mut replaced = false;
            while wanted && let Some((changed, change)) = changes.next_if(|(changed, _)| changed.as_slice() <= key) {
                replaced = changed == key;
                wanted = offer(changed, change.new.as_deref());
            }
            wanted = wanted && (replaced || offer(key, value));
            wanted
        }));
        while wanted && let Some((changed, change)) = changes.next() {
            wanted = offer(changed, change.new.as_deref());
        }
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.change(table, key, Some(value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.change(table, key, None);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if let Some(offset) = self.scrub.as_ref().and_then(Scrub::suspect) {
            self.note(self.engine.check_pages(offset..offset + 1));
        }
        if self.failure.get().is_none() && !self.batch.is_empty() {
            let written = self.write_batch();
            self.note(written);
        }
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn bytes(&self, table: Table) -> u64 {
        self.tally.bytes[table as usize]
    }

    fn capacity(&self) -> u64 {
        self.plan.capacity()
    }

    fn room(&self) -> u64 {
        self.plan.capacity().saturating_sub(self.used)
    }
}
