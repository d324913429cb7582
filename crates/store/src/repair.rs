//! Rescuing the rows of a damaged store into a fresh one, inside the same cap.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

use floodline_disk::{Disk, DiskError, Table};

use crate::engine::{Direction, Engine, first_page};
use crate::folder::{LIVE, REPAIRED, lock, remove};
use crate::plan::Plan;
use crate::{OpenError, Settings, Store, drive_error};

/// Rows that do not fit beside the damaged store wait in memory until it is gone. More than this are given up.
const MAX_WAITING_BYTES: usize = 256 << 20;
const BYTES_A_COMMIT: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rescued {
    pub rows: u64,
    /// Damaged rows and unreadable stretches that were passed over.
    pub gaps: u64,
}

/// Replaces the store in `folder` with one that has only the intact rows of `tables`, and then whatever `rebuild` adds.
///
/// It may be interrupted and run again, so `rebuild` may meet its own earlier work. Put the most precious tables
/// first: if the store is over half full, the last rows are only in memory for a moment.
pub fn repair(
    folder: &Path,
    settings: Settings,
    tables: &[Table],
    rebuild: impl FnOnce(&mut dyn Disk),
) -> Result<Rescued, OpenError> {
    let _lock = lock(folder)?;
    let (damaged, repaired) = (folder.join(LIVE).with_extension("db"), folder.join(REPAIRED).with_extension("db"));
    let mut rescue = Rescue::default();
    if damaged.exists() {
        remove(folder, REPAIRED)?;
        rescue.fresh = match Store::open_locked(folder, REPAIRED, settings) {
            Err(OpenError::CapTooSmall { .. }) => None,
            opened => Some(opened?),
        };
        let engine = open_damaged(&damaged, Plan::new(settings.cap, 0)?);
        for table in tables {
            match &engine {
                Ok(engine) => rescue.table(engine, *table)?,
                Err(DiskError::Damaged(_)) => rescue.rescued.gaps += 1,
                Err(error) => return Err(error.clone().into()),
            }
        }
        match rescue.fresh.take() {
            Some(fresh) => fresh.close()?,
            None => File::create(&repaired).map(drop).map_err(drive_error)?,
        }
    }
    remove(folder, LIVE)?;

    rescue.fresh = Some(Store::open_locked(folder, REPAIRED, settings).or_else(|error| match error {
        OpenError::Disk(DiskError::Damaged(_)) => {
            remove(folder, REPAIRED)?;
            Store::open_locked(folder, REPAIRED, settings)
        }
        error => Err(error),
    })?);
    for (table, key, value) in std::mem::take(&mut rescue.waiting) {
        if !rescue.put(table, &key, &value)? {
            rescue.rescued = Rescued { rows: rescue.rescued.rows - 1, gaps: rescue.rescued.gaps + 1 };
        }
    }
    let mut fresh = rescue.fresh.take().expect("it was opened above");
    fresh.commit()?;
    rebuild(&mut fresh);
    fresh.close()?;
    fs::rename(&repaired, &damaged).map_err(drive_error)?;
    remove(folder, REPAIRED)?;
    File::open(folder).and_then(|folder| folder.sync_all()).map_err(drive_error)?;
    Ok(rescue.rescued)
}

/// The first page says only where the trees start, which is the same in every store. If it is the damaged
/// one, a new store's first page will do instead.
fn open_damaged(path: &Path, plan: Plan) -> Result<Engine, DiskError> {
    let model = first_page(&path.with_file_name(REPAIRED).with_extension("db"));
    if let (None, Some(mut page)) = (first_page(path), model) {
        // A page count of zero has SQLite go by the file's length.
        page[28..32].fill(0);
        let file = OpenOptions::new().write(true).open(path);
        file.and_then(|file| file.write_all_at(&page, 0)).map_err(drive_error)?;
    }
    Engine::open_damaged(path, plan)
}

#[derive(Default)]
struct Rescue {
    fresh: Option<Store>,
    uncommitted: usize,
    waiting: Vec<(Table, Vec<u8>, Vec<u8>)>,
    waiting_bytes: usize,
    rescued: Rescued,
}

/// How a walk along the rows ended.
struct Walk {
    /// The furthest intact key.
    reached: Option<Vec<u8>>,
    broken: bool,
}

impl Rescue {
    /// Walks up the table. Where the tree is broken, it finds a foothold further on, and walks both ways from there.
    fn table(&mut self, engine: &Engine, table: Table) -> Result<(), DiskError> {
        let end = vec![table as u8 + 1];
        let mut from = vec![table as u8];
        loop {
            let walk = self.walk(engine, table, Direction::Up, &from, &end)?;
            if !walk.broken {
                return Ok(());
            }
            self.rescued.gaps += 1;
            let done = walk.reached.map_or(from, |key| [key.as_slice(), &[0]].concat());
            from = foothold(engine, &done).unwrap_or(end.clone());
            self.walk(engine, table, Direction::Down, &done, &from)?;
            if from == end {
                return Ok(());
            }
        }
    }

    /// Keeps the intact rows in `low..high`.
    fn walk(
        &mut self,
        engine: &Engine,
        table: Table,
        direction: Direction,
        low: &[u8],
        high: &[u8],
    ) -> Result<Walk, DiskError> {
        let (mut reached, mut kept) = (None, Ok(()));
        let start = if direction == Direction::Up { low } else { high };
        let scanned = engine.scan(start, direction, &mut |key, value| {
            let inside = (low..high).contains(&key);
            let Some(value) = value else {
                self.rescued.gaps += u64::from(inside);
                return true;
            };
            if inside {
                kept = self.keep(table, &key[1..], value);
                reached = Some(key.to_vec());
            }
            // A damaged key may have sent the search to an earlier row than was asked for.
            kept.is_ok() && (inside || (direction == Direction::Up) == (key < low))
        });
        kept.map(|()| Walk { reached, broken: scanned.is_err() })
    }

    fn keep(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        if !self.put(table, key, value)? {
            self.waiting_bytes += key.len() + value.len();
            if self.waiting_bytes > MAX_WAITING_BYTES {
                self.rescued.gaps += 1;
                return Ok(());
            }
            self.waiting.push((table, key.to_vec(), value.to_vec()));
        }
        self.rescued.rows += 1;
        Ok(())
    }

    /// False if the fresh store has no room for the row.
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<bool, DiskError> {
        let bytes = key.len() + value.len();
        let Some(fresh) = self.fresh.as_mut().filter(|fresh| fresh.room() > bytes as u64) else { return Ok(false) };
        fresh.put(table, key, value);
        self.uncommitted += bytes;
        if self.uncommitted >= BYTES_A_COMMIT.min(fresh.capacity() as usize / 16) {
            self.uncommitted = 0;
            fresh.commit()?;
        }
        Ok(true)
    }
}

/// The nearest key past `after`, in the same table, from which a walk gets to an intact row or to the end. One that
/// got only to damaged rows would be tried again from just beyond itself, for ever.
fn foothold(engine: &Engine, after: &[u8]) -> Option<Vec<u8>> {
    let padded = [after, &[0]].concat();
    let mut probes = (1..padded.len()).rev().flat_map(|at| {
        let (before, byte) = (&padded[..at], padded[at]);
        (byte..u8::MAX).map(move |below| [before, &[below + 1]].concat())
    });
    probes
        .find(|probe| engine.scan(probe, Direction::Up, &mut |key, value| value.is_none() || key < &probe[..]).is_ok())
}
