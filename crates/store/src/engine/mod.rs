//! The database: one ordered map from keys to checksummed values, changed a batch at a time.

mod commit;
mod wipe;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;

use floodline_disk::DiskError;
use rusqlite::config::DbConfig;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, ffi};

use crate::cipher::{Cipher, Key};
use crate::conversion::cipher_of;
use crate::drive::{Drive, DriveFile};
use crate::files::Files;
use crate::folder::Names;
use crate::free_list::FreeList;
use crate::log::{self, Commits};
use crate::pages::{STRIDE_BYTES, page_is_summed};
use crate::plan::{PAGE_SIZES, Plan};
use crate::scrub::Scrub;
use crate::stripes::{AREA, STRIPED_PAGE_BYTES, Stripes, Survey};
use crate::vfs::{Vfs, reserve_page_sums};
use crate::{OpenError, Unreadable, drive_error};

/// The formats that can be opened. The first commit makes a store one of the last, which earlier programs refuse.
pub const FORMATS: [u32; 11] = [7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17];
pub const FORMAT: u32 = FORMATS[FORMATS.len() - 1];
/// Where SQLite's first page has its `user_version`, which is the format, and its `application_id`, which is the epoch.
const FORMAT_WORD: usize = 15;
const EPOCH_WORD: usize = 17;

/// A short value sits beside its key, so that finding it walks one tree. A long one would make that tree deep
/// and every comparison slow, so it goes in `long`, and `value` holds its id.
/// Values that were written together share pages there, so parity goes in `apart`, under ids below zero.
/// `pending` has the changes to `rows` that a very large commit has yet to make. No value means a removal.
const SCHEMA: &str = "
    CREATE TABLE rows (key BLOB PRIMARY KEY, sum INTEGER, value) WITHOUT ROWID;
    CREATE TABLE long (id INTEGER PRIMARY KEY, value BLOB);
    CREATE TABLE apart (id INTEGER PRIMARY KEY, value BLOB);
    CREATE TABLE pending (key BLOB, sum INTEGER, value);";

/// The schema and the roots take six pages. The few bytes that the further ones cannot hold stay in the value's root.
const AREA_VALUE_BYTES: u64 = AREA.end - 6 * STRIPED_PAGE_BYTES as u64;

/// What a key has in the database now.
#[derive(Clone, Copy)]
pub struct Stored {
    pub length: usize,
    long: Option<i64>,
}

pub struct Change {
    pub old: Option<Stored>,
    pub new: Option<Vec<u8>>,
}

pub type Batch = BTreeMap<Vec<u8>, Change>;

/// Is shown each row's key and value, until it returns false. A damaged row has no value.
type Visitor<'a> = dyn FnMut(&[u8], Option<&[u8]>) -> bool + 'a;

pub struct Engine {
    // Dropped in this order: the connection uses the file system.
    connection: Connection,
    vfs: Vfs,
    database: DriveFile,
    page_size: u64,
    plan: Plan,
    /// The database's file has every commit, so the next one starts a new log.
    is_folded: Cell<bool>,
}

/// What becomes of the log's file once it has been folded into the database.
#[derive(Clone, Copy)]
pub enum Folding {
    /// The next commits write over it, which is quicker than growing it.
    InPlace,
    Emptying,
}

fn disk_error(error: rusqlite::Error) -> DiskError {
    let Some(failure) = error.sqlite_error() else { return DiskError::Damaged(error.to_string()) };
    match (failure.code, failure.extended_code.get()) {
        (ErrorCode::DiskFull, _) => DiskError::Full,
        (_, ffi::SQLITE_IOERR_DATA) => DiskError::Damaged("a page fails its checksum".into()),
        (ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::TooBig | ErrorCode::Unknown, _)
        | (_, ffi::SQLITE_IOERR_SHORT_READ) => DiskError::Damaged(error.to_string()),
        _ => DiskError::Failed(error.to_string()),
    }
}

pub fn row_sum(key: &[u8], value: &[u8]) -> i32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(key.len() as u32);
    hasher.update(key);
    hasher.update(value);
    hasher.finalize() as i32
}

pub fn bad_row() -> DiskError {
    DiskError::Damaged("a row fails its checksum".into())
}

fn word(first_page: &[u8], number: usize) -> u32 {
    u32::from_be_bytes(first_page.as_chunks().0[number])
}

/// A database's first page, if it has one and that is sound. Its length is the page size.
pub fn first_page(database: &DriveFile) -> io::Result<Option<Vec<u8>>> {
    let mut block = vec![0; PAGE_SIZES[1] as usize];
    database.read_around_lost_blocks(&mut block, 0)?;
    let mut pages = PAGE_SIZES.into_iter().map(|size| &block[..size as usize]);
    Ok(pages.find(|page| page[16..18] == (page.len() as u16).to_be_bytes() && page_is_summed(page, 0)).map(Vec::from))
}

/// Makes a first page one of the last format, which earlier programs refuse.
pub fn raise_format(first_page: &mut [u8]) -> &mut [u8] {
    first_page.as_chunks_mut().0[FORMAT_WORD] = FORMAT.to_be_bytes();
    first_page
}

/// The size at which the first sound page passes its checksum. The capacity may have changed since the store was made.
pub fn page_size_of(database: &DriveFile) -> io::Result<Option<u64>> {
    let mut block = vec![0; PAGE_SIZES[1] as usize];
    for start in (0..database.length()).step_by(block.len()) {
        database.read_around_lost_blocks(&mut block, start)?;
        let fits = |size: &u64| {
            let mut pages = block.chunks(*size as usize).zip((start..).step_by(*size as usize));
            pages.any(|(page, offset)| page_is_summed(page, offset))
        };
        if let Some(size) = PAGE_SIZES.into_iter().find(fits) {
            return Ok(Some(size));
        }
    }
    Ok(None)
}

/// Another format's files may be laid out otherwise, so this comes before anything that could change them.
pub fn check_format(database: &DriveFile) -> Result<(), OpenError> {
    match first_page(database)?.map(|page| word(&page, FORMAT_WORD)) {
        Some(found) if found != 0 && !FORMATS.contains(&found) => Err(OpenError::UnknownFormat { found }),
        _ => Ok(()),
    }
}

/// Each log's first commit adds one to the epoch. So a log's epoch is one more than its database's, or the same once
/// its folding has begun. Any other log has only some of the pages that differ, and would make a mixture of two states.
fn belongs(log: &Commits, database: &DriveFile) -> io::Result<bool> {
    let (Some(logged), Some(own)) = (&log.first_page, first_page(database)?) else { return Ok(true) };
    Ok(word(logged, EPOCH_WORD).wrapping_sub(word(&own, EPOCH_WORD)) <= 1)
}

fn is_striped(page_size: u64) -> bool {
    page_size == STRIPED_PAGE_BYTES as u64
}

/// The parity of a database's pages, unless some need mending. Zeros pass their checksum, but not this.
fn survey(database: &DriveFile, logged: &BTreeSet<u64>) -> Result<Stripes, DiskError> {
    let Survey { actual, rebuilt } = Survey::of(database, logged).map_err(drive_error)?;
    match rebuilt.first() {
        Some((offset, _)) => Err(DiskError::Damaged(format!("the page at byte {offset} is not as it was written"))),
        None => Ok(actual),
    }
}

impl Engine {
    /// Makes the database if there is none. The log is recovered, and not yet folded.
    pub fn open(drive: &Drive, names: Names, plan: Plan, key: Key) -> Result<Self, OpenError> {
        let database = drive.open(&names.database())?;
        check_format(&database)?;
        let page_size = page_size_of(&database)?.unwrap_or(plan.page_size());
        let log = drive.find(&names.log())?.filter(|log| log.length() > 0);
        if log.is_some() && database.length() == 0 {
            // SQLite would remove the log.
            return Err(DiskError::Damaged("the database has been cut short".into()).into());
        }
        if database.length() == 0 {
            // SQLite removes the journal of an empty database, which must then stay empty through a power cut.
            database.sync()?;
        }
        let cipher = cipher_of(drive, names, page_size, key, Unreadable::Keep)?;
        log.iter().try_for_each(|log| log::mend(log, Unreadable::Keep))?;
        let logged = Commits::of(log.as_ref(), page_size as usize, &cipher)?;
        if logged.has_another_key() || !belongs(&logged, &database)? {
            return Err(OpenError::ForeignLog(drive.folder().to_owned()));
        }
        if logged.is_damaged() {
            return Err(DiskError::Damaged("the log has more damage than its parity can undo".into()).into());
        }
        // Damage must be found before anything is written, or the parity that could mend it may be spoilt.
        let surveys = is_striped(page_size) && !logged.pages.is_empty();
        let actual = surveys.then(|| survey(&database, &logged.offsets())).transpose()?;
        let engine = Self::connect(drive, names, plan, page_size, cipher)?;
        actual.into_iter().for_each(|actual| engine.vfs.files().restripe(actual));
        match engine.number("PRAGMA user_version")? as u32 {
            0 if engine.number("PRAGMA page_count")? <= 1 => engine.create()?,
            // Every store has had a format since its first commit.
            0 => return Err(DiskError::Damaged("the first page is blank".into()).into()),
            found if FORMATS.contains(&found) => {}
            found => return Err(OpenError::UnknownFormat { found }),
        }
        engine.set_journal_mode("wal")?;
        engine.run(&format!(
            "PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA cache_size = -{};
             PRAGMA wal_autocheckpoint = 0; PRAGMA journal_size_limit = {};",
            plan.cache_bytes() / 1024,
            plan.log_limit() * 5 / 4,
        ))?;
        engine.is_folded.set(logged.pages.is_empty());
        engine.vfs.files().promise(engine.length()?);
        Ok(engine)
    }

    /// Has SQLite undo an interrupted commit from its journal, which it does before it meets any damage.
    pub fn roll_back(drive: &Drive, names: Names, page_size: u64, cipher: Cipher) -> Result<(), DiskError> {
        let engine = Self::connect(drive, names, Plan::unbounded(0, page_size), page_size, cipher);
        match engine.and_then(|engine| engine.number("PRAGMA user_version")) {
            Ok(_) | Err(DiskError::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn connect(drive: &Drive, names: Names, plan: Plan, page_size: u64, cipher: Cipher) -> Result<Self, DiskError> {
        let database = drive.open(&names.database()).map_err(drive_error)?;
        let vfs = Vfs::register(Files::new(drive.clone(), names, plan.files_limit(), page_size, cipher));
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection =
            Connection::open_with_flags_and_vfs(names.database(), flags, vfs.name()).map_err(disk_error)?;
        connection.set_prepared_statement_cache_capacity(32);
        // After a failure, the files must stay as they are. Only `close` lets SQLite remove the log.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).map_err(disk_error)?;
        let engine = Self { connection, vfs, database, page_size, plan, is_folded: Cell::new(false) };
        engine.run("PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY;")?;
        engine.run(&format!("PRAGMA page_size = {page_size}"))?;
        // A database whose making was interrupted is about to be rolled back to nothing.
        if engine.database.length() == 0 || drive.length_of(&names.with("db-journal")).map_err(drive_error)? > 0 {
            reserve_page_sums(&engine.connection);
        }
        Ok(engine)
    }

    fn create(&self) -> Result<(), DiskError> {
        // A new database's pages are handed out in order, so this value lies over the area.
        let area = format!("CREATE TABLE stripes (area); INSERT INTO stripes VALUES (zeroblob({AREA_VALUE_BYTES}));");
        let area = if is_striped(self.page_size) { area.as_str() } else { "" };
        // So that no other store's log belongs to it.
        let epoch = self.number("SELECT random()")? as i32;
        self.run(&format!(
            "BEGIN; {SCHEMA} {area} PRAGMA user_version = {FORMAT}; PRAGMA application_id = {epoch}; COMMIT;"
        ))?;
        assert!(!is_striped(self.page_size) || self.length()? == AREA.end, "rows would lie where the parity goes");
        Ok(())
    }

    fn begin_epoch(&self) -> Result<(), DiskError> {
        let epoch = (self.number("PRAGMA application_id")? as i32).wrapping_add(1);
        self.run(&format!("PRAGMA user_version = {FORMAT}; PRAGMA application_id = {epoch};"))
    }

    /// SQLite answers with the old mode, and no error, if it could not change it.
    fn set_journal_mode(&self, mode: &str) -> Result<(), DiskError> {
        let mut pragma = self.connection.prepare(&format!("PRAGMA journal_mode = {mode}")).map_err(disk_error)?;
        let answers: Result<Vec<String>, _> = pragma.query_map([], |row| row.get(0)).map_err(disk_error)?.collect();
        if answers.map_err(disk_error)? != [mode] {
            return Err(DiskError::Failed("the journal could not be changed".into()));
        }
        self.is_folded.set(true);
        Ok(())
    }

    /// Copies the log's commits into the database's file, and syncs that.
    pub fn fold(&self, folding: Folding) -> Result<(), DiskError> {
        self.run(match folding {
            Folding::InPlace => "PRAGMA wal_checkpoint(RESTART)",
            Folding::Emptying => "PRAGMA wal_checkpoint(TRUNCATE)",
        })?;
        self.is_folded.set(true);
        Ok(())
    }

    /// Puts the pages' parity back in step, after a power cut or damage. It follows a check of all the pages.
    pub fn restripe(&self) -> Result<(), DiskError> {
        if !is_striped(self.page_size) {
            return Ok(());
        }
        let actual = survey(&self.database, &BTreeSet::new())?;
        if Stripes::read(&self.database).map_err(drive_error)?.as_ref() != Some(&actual) {
            self.database
                .write(&actual.pages(), AREA.start)
                .and_then(|()| self.database.sync())
                .map_err(drive_error)?;
        }
        self.vfs.files().restripe(actual);
        Ok(())
    }

    pub fn stored(&self, key: &[u8]) -> Result<Option<Stored>, DiskError> {
        let sql = "SELECT iif(typeof(value) = 'integer', value, NULL),
                          CASE WHEN typeof(value) != 'integer' THEN length(value)
                               WHEN value < 0 THEN (SELECT length(value) FROM apart WHERE id = -rows.value)
                               ELSE (SELECT length(value) FROM long WHERE id = rows.value) END
                   FROM rows WHERE key = ?";
        let mut select = self.connection.prepare_cached(sql).map_err(disk_error)?;
        let stored =
            select.query_row([key], |row| Ok(Stored { long: row.get(0)?, length: row.get::<_, u32>(1)? as usize }));
        stored.optional().map_err(disk_error)
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.select_one("SELECT key, sum, value FROM rows WHERE key = ?", key)
    }

    /// As `get`, before a large commit has been moved into place.
    pub fn get_pending(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.select_one("SELECT key, sum, value FROM pending WHERE key = ?", key)
    }

    /// Visits the rows from `from` up.
    pub fn scan(&self, from: &[u8], visit: &mut Visitor) -> Result<(), DiskError> {
        self.select("SELECT key, sum, value FROM rows WHERE key >= ? ORDER BY key", from, visit)
    }

    fn select_one(&self, sql: &str, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        let mut found = Ok(None);
        self.select(sql, key, &mut |_, value| {
            found = value.map(|value| Some(value.to_vec())).ok_or_else(bad_row);
            false
        })?;
        found
    }

    fn select(&self, sql: &str, key: &[u8], visit: &mut Visitor) -> Result<(), DiskError> {
        let mut select = self.connection.prepare_cached(sql).map_err(disk_error)?;
        let mut rows = select.query([key]).map_err(disk_error)?;
        while let Some(row) = rows.next().map_err(disk_error)? {
            let key = row.get_ref_unwrap(0).as_blob().unwrap_or_default();
            let long;
            let value = match row.get_ref_unwrap(2) {
                ValueRef::Integer(id) => {
                    long = self.long(id)?;
                    long.as_deref()
                }
                short => short.as_blob().ok(),
            };
            let sum = row.get::<_, i32>(1).ok();
            if !visit(key, value.filter(|value| sum == Some(row_sum(key, value)))) {
                break;
            }
        }
        Ok(())
    }

    /// None if it is damaged.
    fn long(&self, id: i64) -> Result<Option<Vec<u8>>, DiskError> {
        let sql = if id < 0 { "SELECT value FROM apart WHERE id = -?" } else { "SELECT value FROM long WHERE id = ?" };
        let mut select = self.connection.prepare_cached(sql).map_err(disk_error)?;
        match select.query_row([id], |row| row.get(0)).map_err(disk_error) {
            Err(DiskError::Damaged(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn cipher(&self) -> &Cipher {
        &self.vfs.files().cipher
    }

    pub fn page_size(&self) -> u64 {
        self.page_size
    }

    /// The bytes of the pages that are in use.
    pub fn used(&self) -> Result<u64, DiskError> {
        Ok(self.length()?.saturating_sub(self.number("PRAGMA freelist_count")? * self.page_size))
    }

    /// How long the database's file surely is, without what is still in the log.
    pub fn file_length(&self) -> u64 {
        self.vfs.files().database_length()
    }

    /// Reads from the drive the pages that start within `offsets`.
    pub fn check_pages(&self, offsets: Range<u64>) -> Result<(), DiskError> {
        // A power cut may have torn a page that the log is about to replace.
        self.fold(Folding::Emptying)?;
        let (size, end) = (self.page_size as usize, offsets.end.min(self.database.length()));
        let free = FreeList::read(size, self.cipher(), |page, offset| self.database.read(page, offset))
            .map_err(drive_error)?;
        let free = free.ok_or_else(|| DiskError::Damaged("the list of free pages is not as it was written".into()))?;
        let mut stride = vec![0; STRIDE_BYTES as usize];
        for start in (offsets.start..end).step_by(stride.len()) {
            let stride = &mut stride[..STRIDE_BYTES.min(end - start).next_multiple_of(self.page_size) as usize];
            self.database.read(stride, start).map_err(drive_error)?;
            let mut pages = stride.chunks(size).zip((start..).step_by(size));
            if let Some((_, offset)) = pages.find(|(page, offset)| !free.is_sound(page, *offset)) {
                return Err(DiskError::Damaged(format!("the page at byte {offset} fails its checksum")));
            }
        }
        Ok(())
    }

    /// A commit on top of an older copy of either file would be answered, and then not be found by the next start.
    pub fn check_not_overwritten(&self) -> Result<(), DiskError> {
        let Files { drive, names, .. } = self.vfs.files();
        for name in [names.database(), names.log()] {
            let file = drive.find(&name).map_err(drive_error)?;
            if file.map_or(Ok(false), |file| file.is_overwritten()).map_err(drive_error)? {
                return Err(DiskError::Damaged(format!("{name} is not as it was written")));
            }
        }
        Ok(())
    }

    pub fn start_scrub(&self) -> Result<Scrub, DiskError> {
        let files = self.vfs.files();
        let file = File::open(files.drive.folder().join(files.names.database()));
        file.and_then(|file| Scrub::start(file, self.page_size as usize, self.cipher().clone())).map_err(drive_error)
    }

    /// Leaves the whole database in its one file, once it is dropped.
    pub fn close(&self) -> Result<(), DiskError> {
        self.fold(Folding::Emptying)?;
        self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false).map(drop).map_err(disk_error)
    }

    fn length(&self) -> Result<u64, DiskError> {
        Ok(self.number("PRAGMA page_count")? * self.page_size)
    }

    fn number(&self, sql: &str) -> Result<u64, DiskError> {
        let mut select = self.connection.prepare_cached(sql).map_err(disk_error)?;
        select.query_row([], |row| row.get::<_, i64>(0)).map(|number| number as u64).map_err(disk_error)
    }

    fn execute(&self, sql: &str, values: impl rusqlite::Params) -> Result<(), DiskError> {
        let mut statement = self.connection.prepare_cached(sql).map_err(disk_error)?;
        statement.execute(values).map(drop).map_err(disk_error)
    }

    fn run(&self, sql: &str) -> Result<(), DiskError> {
        self.connection.execute_batch(sql).map_err(disk_error)
    }
}
