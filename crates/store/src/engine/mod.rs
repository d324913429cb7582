//! The database: one ordered map from keys to checksummed values, changed a batch at a time.

mod commit;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, OpenOptions};
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use floodline_disk::DiskError;
use rusqlite::config::DbConfig;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, ffi};

use crate::files::Files;
use crate::pages::page_is_sound;
use crate::plan::{PAGE_SIZES, Plan};
use crate::scrub::Scrub;
use crate::stripes::{AREA, STRIPED_PAGE_BYTES, Stripes, Survey};
use crate::vfs::{Vfs, reserve_page_sums};
use crate::{OpenError, Syncing, drive_error, log};

pub const FORMAT: u32 = 7;
/// Where SQLite's first page has it.
const USER_VERSION_WORD: usize = 15;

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Up,
    Down,
}

/// Is shown each row's key and value, until it returns false. A damaged row has no value.
type Visitor<'a> = dyn FnMut(&[u8], Option<&[u8]>) -> bool + 'a;

pub struct Engine {
    // Dropped in this order: the connection uses the file system.
    connection: Connection,
    vfs: Vfs,
    path: PathBuf,
    page_size: u64,
    plan: Plan,
}

fn disk_error(error: rusqlite::Error) -> DiskError {
    let Some(failure) = error.sqlite_error() else { return DiskError::Damaged(error.to_string()) };
    match (failure.code, failure.extended_code.get()) {
        (ErrorCode::DiskFull, _) => DiskError::Full,
        (_, ffi::SQLITE_IOERR_DATA) => DiskError::Damaged("a page fails its checksum".into()),
        (ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown, _)
        | (_, ffi::SQLITE_IOERR_SHORT_READ) => DiskError::Damaged(error.to_string()),
        _ => DiskError::Failed(error.to_string()),
    }
}

fn row_sum(key: &[u8], value: &[u8]) -> i32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(key.len() as u32);
    hasher.update(key);
    hasher.update(value);
    hasher.finalize() as i32
}

pub fn bad_row() -> DiskError {
    DiskError::Damaged("a row fails its checksum".into())
}

/// A database's first page, if it has one and that is sound. Its length is the page size.
pub fn first_page(path: &Path) -> Option<Vec<u8>> {
    let file = File::open(path).ok()?;
    PAGE_SIZES.into_iter().find_map(|size| {
        let mut page = vec![0; size as usize];
        file.read_exact_at(&mut page, 0).ok()?;
        (page[16..18] == (size as u16).to_be_bytes() && page_is_sound(&page, 0)).then_some(page)
    })
}

fn page_size_of(path: &Path, plan: Plan) -> u64 {
    first_page(path).map_or(plan.page_size(), |page| page.len() as u64)
}

fn is_striped(page_size: u64) -> bool {
    page_size == STRIPED_PAGE_BYTES as u64
}

/// The parity of a database's pages, unless some need mending. Zeros pass their checksum, but not this.
fn survey(path: &Path, logged: &BTreeSet<u64>) -> Result<Stripes, DiskError> {
    let Survey { actual, rebuilt } =
        File::open(path).and_then(|file| Survey::of(&file, logged)).map_err(drive_error)?;
    match rebuilt.first() {
        Some((offset, _)) => Err(DiskError::Damaged(format!("the page at byte {offset} is not as it was written"))),
        None => Ok(actual),
    }
}

impl Engine {
    /// Makes the database if there is none.
    pub fn open(path: &Path, plan: Plan, syncing: Syncing) -> Result<Self, OpenError> {
        // Another format's log may be laid out otherwise, and SQLite discards one that it cannot read.
        let format = first_page(path).map(|page| u32::from_be_bytes(page.as_chunks().0[USER_VERSION_WORD]));
        if let Some(found) = format.filter(|found| ![0, FORMAT].contains(found)) {
            return Err(OpenError::UnknownFormat { found });
        }
        let page_size = page_size_of(path, plan);
        log::mend(&log::path_beside(path)).map_err(drive_error)?;
        // Damage must be found before anything is written, or the parity that could mend it may be spoilt.
        let logged = is_striped(page_size).then(|| log::pages(&log::path_beside(path), STRIPED_PAGE_BYTES));
        let actual = logged.filter(|pages| !pages.is_empty()).map(|pages| survey(path, &pages)).transpose()?;
        let engine = Self::connect(path, plan, syncing, true)?;
        actual.into_iter().for_each(|actual| engine.vfs.files().restripe(actual));
        match engine.number("PRAGMA user_version")? as u32 {
            0 if engine.number("PRAGMA page_count")? <= 1 => engine.create()?,
            FORMAT => {}
            found => return Err(OpenError::UnknownFormat { found }),
        }
        engine.run(&format!(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF;
             PRAGMA cache_size = -{};
             PRAGMA wal_autocheckpoint = {}; PRAGMA journal_size_limit = {};",
            plan.cache_bytes() / 1024,
            plan.log_limit() / engine.page_size,
            plan.log_limit() * 5 / 4,
        ))?;
        engine.vfs.files().promise(engine.length()?);
        engine.work_off_pending()?;
        Ok(engine)
    }

    /// Opens a damaged database, to read whatever can be read.
    pub fn open_damaged(path: &Path, plan: Plan) -> Result<Self, DiskError> {
        let engine = Self::connect(path, plan, Syncing::Real, false)?;
        for setting in [DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA] {
            engine.connection.set_db_config(setting, true).map_err(disk_error)?;
        }
        engine.run("PRAGMA cell_size_check = ON")?;
        Ok(engine)
    }

    fn connect(path: &Path, plan: Plan, syncing: Syncing, checks_pages: bool) -> Result<Self, DiskError> {
        let page_size = page_size_of(path, plan);
        let vfs = Vfs::register(Files::new(plan.files_limit(), page_size, syncing, checks_pages));
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags_and_vfs(path, flags, vfs.name()).map_err(disk_error)?;
        connection.set_prepared_statement_cache_capacity(32);
        let engine = Self { connection, vfs, path: path.to_owned(), page_size, plan };
        engine.run("PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY;")?;
        engine.run(&format!("PRAGMA page_size = {page_size}"))?;
        if path.metadata().map_err(drive_error)?.len() == 0 {
            reserve_page_sums(&engine.connection);
        }
        Ok(engine)
    }

    fn create(&self) -> Result<(), DiskError> {
        // A new database's pages are handed out in order, so this value lies over the area.
        let area = format!("CREATE TABLE stripes (area); INSERT INTO stripes VALUES (zeroblob({AREA_VALUE_BYTES}));");
        let area = if is_striped(self.page_size) { area.as_str() } else { "" };
        self.run(&format!("BEGIN; {SCHEMA} {area} PRAGMA user_version = {FORMAT}; COMMIT;"))?;
        assert!(!is_striped(self.page_size) || self.length()? == AREA.end, "rows would lie where the parity goes");
        Ok(())
    }

    /// Puts the pages' parity back in step, after a power cut or damage. It follows a check of all the pages.
    pub fn restripe(&self) -> Result<(), DiskError> {
        if !is_striped(self.page_size) {
            return Ok(());
        }
        let database = OpenOptions::new().read(true).write(true).open(&self.path).map_err(drive_error)?;
        let actual = survey(&self.path, &BTreeSet::new())?;
        if Stripes::read(&database).as_ref() != Some(&actual) {
            database.write_all_at(&actual.pages(), AREA.start).map_err(drive_error)?;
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
        let mut found = Ok(None);
        self.select("SELECT key, sum, value FROM rows WHERE key = ?", key, &mut |_, value| {
            found = value.map(|value| Some(value.to_vec())).ok_or_else(bad_row);
            false
        })?;
        found
    }

    /// Visits the rows from `from` up, or those below it.
    pub fn scan(&self, from: &[u8], direction: Direction, visit: &mut Visitor) -> Result<(), DiskError> {
        let sql = match direction {
            Direction::Up => "SELECT key, sum, value FROM rows WHERE key >= ? ORDER BY key",
            Direction::Down => "SELECT key, sum, value FROM rows WHERE key < ? ORDER BY key DESC",
        };
        self.select(sql, from, visit)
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
        self.run("PRAGMA wal_checkpoint(TRUNCATE)")?;
        let mut file = BufReader::with_capacity(1 << 16, File::open(&self.path).map_err(drive_error)?);
        file.seek(SeekFrom::Start(offsets.start)).map_err(drive_error)?;
        let mut page = vec![0; self.page_size as usize];
        for offset in (offsets.start..offsets.end.min(self.file_length())).step_by(page.len()) {
            if file.read_exact(&mut page).is_err() || !page_is_sound(&page, offset) {
                return Err(DiskError::Damaged(format!("the page at byte {offset} fails its checksum")));
            }
        }
        Ok(())
    }

    pub fn start_scrub(&self) -> Result<Scrub, DiskError> {
        File::open(&self.path).and_then(|file| Scrub::start(file, self.page_size as usize)).map_err(drive_error)
    }

    /// Leaves the whole database in its one file.
    pub fn close(self) -> Result<(), DiskError> {
        self.run("PRAGMA wal_checkpoint(TRUNCATE)")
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
