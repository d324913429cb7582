//! An open store: the changes since the last commit, laid over the database.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::path::Path;
use std::time::{Duration, Instant};

use floodline_disk::{Disk, DiskError, Table};

use crate::displaced::OpenFiles;
use crate::drive::Drive;
use crate::engine::{Batch, Change, Engine, Folding, bad_row};
use crate::folder::{LIVE, Lock, Names, lock};
use crate::mark::{Mark, Progress};
use crate::plan::Plan;
use crate::scrub::Scrub;
use crate::system::entries_beside;
use crate::{Key, OpenError, Settings, conversion, repair};

/// The store's own rows. Every other key starts with its table's number.
pub const OWNER_KEY: [u8; 1] = [0xfd];
pub const REPAIR_KEY: [u8; 1] = [0xfe];
pub const TALLY_KEY: [u8; 1] = [0xff];

/// How often an idle store checks that its files are in place. A commit that has changes always checks.
const IDLE_CHECK: Duration = Duration::from_millis(100);

pub struct Store {
    drive: Drive,
    open_files: OpenFiles,
    next_check: Instant,
    pub(crate) engine: Engine,
    mark: Mark,
    scrub: Option<Scrub>,
    plan: Plan,
    batch: Batch,
    tally: Tally,
    is_wipe_due: bool,
    /// Bytes of pages in use at the last commit, with an estimate for the batch.
    used: u64,
    /// The first error. Nothing is committed after it.
    failure: OnceCell<DiskError>,
    /// The keys of rows that do not decode. A store that a repair is still filling leaves those until it is opened.
    undecodable: Option<RefCell<BTreeSet<Vec<u8>>>>,
    /// Last, so that it is held until the database is closed.
    _lock: Option<Lock>,
}

/// Committed along with every batch, so that nothing has to be counted at a start.
#[derive(Default)]
pub struct Tally {
    pub commits: u64,
    pub bytes: Vec<u64>,
}

impl Tally {
    pub fn decode(row: &[u8]) -> Self {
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
    /// If the error is [`DiskError::Damaged`] or [`DiskError::Failed`], [`crate::recover`] may be the way on.
    pub fn open(folder: &Path, settings: Settings) -> Result<Self, OpenError> {
        Self::open_locking(Drive::writable(folder, settings.syncing), settings)
    }

    /// As `open`, but nothing in the folder changes, so it works on a full drive. A commit saves nothing: its changes
    /// are seen until the store is dropped.
    pub fn open_read_only(folder: &Path, settings: Settings) -> Result<Self, OpenError> {
        Self::open_locking(Drive::read_only(folder), settings)
    }

    /// Opens a store that must be there read-only. One that has never been made counts as empty.
    pub fn open_to_verify(folder: &Path, settings: Settings) -> Result<Self, OpenError> {
        let (store, drive) = (Self::open_read_only(folder, settings)?, Drive::read_only(folder));
        if drive.find(&LIVE.database())?.is_none() && drive.length_of(&LIVE.mark())? > 0 {
            return Err(OpenError::Missing(folder.to_owned()));
        }
        Ok(store)
    }

    fn open_locking(drive: Drive, settings: Settings) -> Result<Self, OpenError> {
        let lock = lock(drive.folder())?;
        if repair::is_under_way(&drive)? {
            return Err(DiskError::Damaged("a repair was interrupted".into()).into());
        }
        let mut store = Self::open_live(drive, settings)?;
        (store._lock, store.undecodable) = (Some(lock), Some(RefCell::default()));
        Ok(store)
    }

    pub(crate) fn open_live(drive: Drive, settings: Settings) -> Result<Self, OpenError> {
        let plan =
            Plan::new(settings.cap, entries_beside(drive.folder(), LIVE.0)?, drive.length_of(&LIVE.database())?)?;
        let engines = if drive.is_read_only() { Plan::unbounded(settings.cap, plan.page_size()) } else { plan };
        let mut store = Self::open_named(drive, LIVE, engines, settings.key)?;
        store.plan = plan;
        if !plan.checks_at_start() && !store.drive.is_read_only() {
            store.scrub = Some(store.engine.start_scrub()?);
        }
        Ok(store)
    }

    pub(crate) fn open_named(drive: Drive, names: Names, plan: Plan, key: Key) -> Result<Self, OpenError> {
        if drive.find(&names.database())?.is_none() {
            if drive.length_of(&names.log())? > 0 {
                return Err(OpenError::Missing(drive.folder().to_owned()));
            }
            names.remove_all_but_the_database(&drive)?;
        }
        let mark = Mark::open(&drive, names)?;
        let marked = mark.read()?;
        if drive.length_of(&names.database())? < marked.database_length {
            return Err(DiskError::Damaged("the database has been cut short".into()).into());
        }
        let engine = Engine::open(&drive, names, plan, key)?;
        // Before the log is folded and gone.
        let tally = engine.get_pending(&TALLY_KEY)?.map_or_else(|| engine.get(&TALLY_KEY), |row| Ok(Some(row)))?;
        let tally = Tally::decode(&tally.unwrap_or_default());
        if tally.commits < marked.commits {
            return Err(DiskError::Damaged("the newest commits are missing from the log".into()).into());
        }
        engine.fold(Folding::Emptying)?;
        engine.work_off_pending()?;
        if plan.checks_at_start() {
            engine.check_pages(0..u64::MAX)?;
            engine.restripe()?;
        }
        let (used, batch, failure) = (engine.used()?, Batch::new(), OnceCell::new());
        let (open_files, next_check) = (OpenFiles::of(&drive)?, Instant::now());
        Ok(Self {
            drive,
            open_files,
            next_check,
            engine,
            mark,
            scrub: None,
            plan,
            batch,
            tally,
            is_wipe_due: false,
            used,
            failure,
            undecodable: None,
            _lock: None,
        })
    }

    /// Only a store that an earlier release made can be in clear.
    pub fn is_encrypted(&self) -> bool {
        self.engine.cipher().is_whole()
    }

    /// Commits and closes a store that is in clear, and encrypts it. If that is interrupted, the next opening finishes it.
    pub fn encrypt(mut self, settings: Settings) -> Result<(), OpenError> {
        assert!(!self.is_encrypted() && !self.drive.is_read_only());
        // Damage is best dealt with while the parity is still that of the pages.
        let checked = self.engine.check_pages(0..u64::MAX);
        self.note(checked);
        let drive = Drive::writable(self.drive.folder(), settings.syncing);
        let (page_size, plan, _lock) = (self.engine.page_size(), self.plan, self._lock.take());
        self.close()?;
        let room = plan.files_limit().saturating_sub(drive.length_of(&LIVE.database())?);
        conversion::encrypt(&drive, page_size, settings.key, room.min(2 * plan.log_limit()))
    }

    /// Refuses a store that has another owner. One that has none is this owner's from the next commit on.
    pub fn claim(&mut self, owner: &[u8]) -> Result<(), OpenError> {
        match self.committed(&OWNER_KEY)? {
            Some(found) if found == owner => {}
            Some(_) => return Err(OpenError::ForeignStore(self.drive.folder().to_owned())),
            None => self.set(OWNER_KEY.to_vec(), Some(owner.to_vec())),
        }
        Ok(())
    }

    pub fn has_owner(&self) -> Result<bool, DiskError> {
        Ok(self.committed(&OWNER_KEY)?.is_some())
    }

    /// Whoever opens the store again after a failure must first call [`OpenFiles::put_back`] on these.
    pub fn open_files(&self) -> OpenFiles {
        self.open_files.clone()
    }

    /// Fails unless the next start would find the files as this store has left them.
    fn check_files(&self) -> Result<(), DiskError> {
        self.open_files.check()?;
        self.engine.check_not_overwritten()
    }

    /// Whether it has met an error, which the next commit will report.
    pub fn has_failed(&self) -> bool {
        self.failure.get().is_some() || self.undecodable.as_ref().is_some_and(|keys| !keys.borrow().is_empty())
    }

    pub(crate) fn fold(&self) -> Result<(), DiskError> {
        self.engine.fold(Folding::InPlace)
    }

    pub(crate) fn committed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.engine.get(key)
    }

    /// Reads every page and every row from the drive, and returns how many rows there are.
    pub fn verify(&self) -> Result<u64, DiskError> {
        self.engine.check_pages(0..u64::MAX)?;
        let (mut rows, mut sound) = (0, true);
        self.engine.scan(&[], &mut |key, value| {
            rows += u64::from(key < &OWNER_KEY[..]);
            sound = value.is_some();
            sound
        })?;
        if sound { Ok(rows) } else { Err(bad_row()) }
    }

    /// Commits, and leaves the whole store in `store.db`, which can then be copied on its own.
    pub fn close(mut self) -> Result<(), DiskError> {
        self.commit()?;
        let closed = self.check_files().and_then(|()| self.engine.close());
        self.note(closed.clone());
        closed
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

    /// `key` starts with its table's number, unless the row is the store's own.
    pub(crate) fn set(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        let (table, key_length) = (usize::from(key[0]), key.len() - 1);
        let new = value.as_ref().map(|value| key_length + value.len());
        let old = self.replace(key, value);
        let old = self.note(old).map(|length| key_length + length);
        if let Some(bytes) = self.tally.bytes.get_mut(table) {
            *bytes = (*bytes + new.unwrap_or(0) as u64).saturating_sub(old.unwrap_or(0) as u64);
        }
        self.used = (self.used + new.map_or(0, footprint)).saturating_sub(old.map_or(0, footprint));
    }

    fn write_batch(&mut self) -> Result<(), DiskError> {
        self.tally.commits += 1;
        self.replace(TALLY_KEY.to_vec(), Some(self.tally.encode()))?;
        self.check_files()?;
        self.engine.commit(&self.batch, self.used)?;
        self.open_files.check()?;
        self.batch.clear();
        self.used = self.engine.used()?;
        // A mark that lags does no harm, and the batch is already safe.
        let _ = self.mark.write(Progress { commits: self.tally.commits, database_length: self.engine.file_length() });
        Ok(())
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        // If this fails, the log stays for the next start.
        if self.failure.get().is_none() && !self.drive.is_read_only() {
            let _ = self.check_files().and_then(|()| self.engine.close());
        }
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
        self.note(self.engine.scan(&from, &mut |key, value| {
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

    fn report_undecodable(&self, table: Table, key: &[u8]) {
        if let Some(keys) = &self.undecodable {
            keys.borrow_mut().insert(row_key(table, key));
        }
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.set(row_key(table, key), Some(value.to_vec()));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.set(row_key(table, key), None);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if let Some(offset) = self.scrub.as_ref().and_then(Scrub::suspect) {
            self.note(self.engine.check_pages(offset..offset + 1));
        }
        if Instant::now() >= self.next_check {
            self.next_check = Instant::now() + IDLE_CHECK;
            self.note(self.open_files.check());
        }
        let mut undecodable = self.undecodable.as_ref().map(RefCell::take).unwrap_or_default();
        if self.failure.get().is_none() && !undecodable.is_empty() {
            undecodable.retain(|key| !self.batch.contains_key(key));
            if !self.drive.is_read_only() {
                self.note(self.engine.invalidate_checksums(&undecodable));
            }
            self.failure.get_or_init(|| DiskError::Damaged("a row does not decode".into()));
        }
        if self.failure.get().is_none() && !self.batch.is_empty() && !self.drive.is_read_only() {
            let written = self.write_batch();
            self.note(written);
        }
        if std::mem::take(&mut self.is_wipe_due) && self.failure.get().is_none() && !self.drive.is_read_only() {
            self.note(self.engine.wipe_free_pages());
        }
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn wipe_freed_space(&mut self) {
        self.is_wipe_due = true;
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
