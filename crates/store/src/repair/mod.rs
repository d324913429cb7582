//! Rescuing the rows of a damaged store into a fresh one, inside the same cap.
//!
//! The rows are copied in steps, and each commit of the fresh store also says how far the copying has got. When the two
//! stores no longer fit side by side, the damaged one gives up the pages whose rows have all been copied. So at every
//! moment each intact row is on the drive, and a repair that is interrupted goes on from where it was.

mod btree;
mod rescue;
mod shorten;

use std::path::Path;

use floodline_disk::{Damage, Disk, DiskError, Table};

use self::rescue::{Cursor, Rescue};
use self::shorten::{Remains, shorten};
use crate::drive::{Drive, DriveFile, Layout};
use crate::engine::{check_format, page_size_of};
use crate::folder::{LIVE, REPAIRED, lock};
use crate::mend::mend_locked;
use crate::plan::Plan;
use crate::store::{OWNER_KEY, REPAIR_KEY, Tally};
use crate::system::bytes_beside;
use crate::{OpenError, Settings, Store, Unreadable, log};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rescued {
    pub rows: u64,
    /// Damaged rows and unreadable stretches that were passed over.
    pub gaps: u64,
}

/// Mends the store in `folder`. Only if it then still fails [`Store::verify`] as damaged does it go on to [`repair`].
pub fn recover(
    folder: &Path,
    settings: Settings,
    unreadable: Unreadable,
    tables: &[Table],
    rebuild: impl FnOnce(&mut dyn Disk, &Damage),
) -> Result<Rescued, OpenError> {
    {
        let (_lock, drive) = (lock(folder)?, Drive::read_only(folder));
        if !is_under_way(&drive)? {
            mend_locked(folder, LIVE, settings, unreadable)?;
            match Store::open_live(Drive::read_only(folder), settings).and_then(|store| Ok(store.verify()?)) {
                Err(OpenError::Disk(DiskError::Damaged(_))) => {}
                verified => return verified.map(|rows| Rescued { rows, gaps: 0 }),
            }
        }
    }
    repair(folder, settings, tables, rebuild)
}

pub fn is_under_way(drive: &Drive) -> std::io::Result<bool> {
    let mut endings = ["db", "db-wal", "db-journal", "moves", "draft"].into_iter();
    endings.try_fold(false, |found, ending| Ok(found || drive.find(&REPAIRED.with(ending))?.is_some()))
}

pub fn forget_moves(drive: &Drive) -> std::io::Result<()> {
    ["moves", "draft"].into_iter().try_for_each(|ending| drive.remove(&REPAIRED.with(ending)))
}

/// Replaces the store in `folder` with one that has only the intact rows of `tables`, as changed by `rebuild`.
///
/// It may be interrupted, and run again with the same `tables`. `rebuild` takes effect once.
pub fn repair(
    folder: &Path,
    settings: Settings,
    tables: &[Table],
    rebuild: impl FnOnce(&mut dyn Disk, &Damage),
) -> Result<Rescued, OpenError> {
    let _lock = lock(folder)?;
    let repair = Repair { folder, settings, tables: tables.iter().map(|&it| it as u8).chain(OWNER_KEY).collect() };
    let mut page_size = Plan::page_size_for(settings.cap);
    if let Some((remains, gaps)) = repair.begin()? {
        page_size = remains.layout.page_size;
        repair.copy_all(remains, gaps)?;
    }
    LIVE.remove(&repair.drive())?;

    let mut fresh = repair.open_fresh(page_size, 0)?;
    let mut progress = Progress::of(&fresh)?.unwrap_or_default();
    if !progress.is_rebuilt {
        rebuild(&mut fresh, &progress.damage());
        progress.is_rebuilt = true;
        fresh.set(REPAIR_KEY.to_vec(), Some(progress.encode()));
    }
    fresh.close()?;
    let drive = repair.drive();
    forget_moves(&drive)?;
    REPAIRED.remove_all_but_the_database(&drive)?;
    drive.rename(&REPAIRED.database(), &LIVE.database())?;
    drive.sync()?;
    Ok(Rescued { rows: progress.cursor.rows, gaps: progress.cursor.gaps })
}

struct Repair<'a> {
    folder: &'a Path,
    settings: Settings,
    tables: Vec<u8>,
}

impl Repair<'_> {
    /// Each stage opens the files afresh, as it would after a crash.
    fn drive(&self) -> Drive {
        Drive::writable(self.folder, self.settings.syncing)
    }

    /// Returns what is left to rescue, and how many damaged pages that has met. Nothing if an interrupted repair has
    /// already removed the damaged store.
    fn begin(&self) -> Result<Option<(Remains, u64)>, OpenError> {
        let drive = self.drive();
        let Some(database) = drive.find(&LIVE.database())? else {
            return if is_under_way(&drive)? { Ok(None) } else { Err(OpenError::Missing(self.folder.to_owned())) };
        };
        if let Some(remains) = Remains::read(&drive)? {
            return Ok(Some((remains, 0)));
        }
        check_format(&database)?;
        // The damaged store is still whole, so an earlier attempt has nothing that it lacks.
        REPAIRED.remove(&drive)?;
        let page_size = page_size_of(&database)?.unwrap_or(Plan::page_size_for(self.settings.cap));
        let layout = Layout { page_size, length: database.length(), ..Layout::default() };
        let (work, gaps) = Rescue::open(self.folder, &layout, &self.tables)?.survey()?;
        Ok(Some((Remains { layout, work }, gaps)))
    }

    fn open_fresh(&self, page_size: u64, kept_back: u64) -> Result<Store, OpenError> {
        let beside = bytes_beside(self.folder, REPAIRED.0)? + kept_back;
        let plan = Plan::for_repair(self.settings.cap, beside, page_size).ok_or(DiskError::Full)?;
        match Store::open_named(self.drive(), REPAIRED, plan) {
            Err(OpenError::Disk(DiskError::Damaged(_))) => {
                mend_locked(self.folder, REPAIRED, self.settings, Unreadable::Keep)?;
                Store::open_named(self.drive(), REPAIRED, plan)
            }
            opened => opened,
        }
    }

    fn copy_all(&self, mut remains: Remains, gaps: u64) -> Result<(), OpenError> {
        loop {
            match self.copy(&remains, gaps) {
                Err(OpenError::Disk(DiskError::Full)) => {}
                done => return done,
            }
            match self.make_room(&mut remains) {
                Ok(true) => continue,
                Ok(false) | Err(OpenError::Disk(DiskError::Full)) => {}
                Err(error) => return Err(error),
            }
            let more = self.drive().length_of(&LIVE.database())? * 3 / 2 + crate::MIN_CAP;
            return Err(OpenError::NoRoomToRepair { more, cap: self.settings.cap + more });
        }
    }

    /// Copies rows until there are no more, or there is no more room.
    fn copy(&self, remains: &Remains, gaps: u64) -> Result<(), OpenError> {
        remains.keep_room(&self.drive())?;
        let mut fresh = self.open_fresh(remains.layout.page_size, remains.room())?;
        let mut rescue = Rescue::open(self.folder, &remains.layout, &self.tables)?;
        let cursor = Cursor { gaps, ..Cursor::default() };
        let first = Progress { cursor, marked_commits: rescue.commits, is_rebuilt: false };
        let mut progress = Progress::of(&fresh)?.unwrap_or(first);
        loop {
            let rows = rescue.step(&remains.work, &mut progress.cursor, remains.step_bytes())?;
            let is_over = rows.is_none();
            rows.into_iter().flatten().for_each(|(key, value)| fresh.set(key, value));
            fresh.set(REPAIR_KEY.to_vec(), Some(progress.encode()));
            fresh.commit()?;
            if is_over {
                fresh.verify()?;
                return Ok(fresh.close()?);
            }
            // On a drive that is nearly full, a long log could take the room that folding it needs.
            fresh.fold()?;
        }
    }

    /// Rehearses the rest of the rescue, and gives up the pages that it does not need. Returns whether there were any.
    fn make_room(&self, remains: &mut Remains) -> Result<bool, OpenError> {
        let mut cursor = self.synced_cursor(remains.layout.page_size)?;
        let mut rescue = Rescue::open(self.folder, &remains.layout, &self.tables)?;
        while rescue.step(&remains.work, &mut cursor, remains.step_bytes())?.is_some() {}
        Ok(shorten(&self.drive(), remains, &rescue.into_used_pages())?)
    }

    /// How far the fresh store has got, for certain. There may be no room to open it for writing.
    fn synced_cursor(&self, page_size: u64) -> Result<Cursor, OpenError> {
        // Its last commit may have failed as it was being synced.
        let drive = self.drive();
        drive.find(&REPAIRED.log())?.iter().try_for_each(|log| log::mend(log, Unreadable::Keep))?;
        drive.find(&REPAIRED.with("db-journal"))?.iter().try_for_each(DriveFile::sync)?;
        let plan = Plan::unbounded(self.settings.cap, page_size);
        let fresh = Store::open_named(Drive::read_only(self.folder), REPAIRED, plan)?;
        Ok(Progress::of(&fresh)?.unwrap_or_default().cursor)
    }
}

/// A row of the fresh store.
#[derive(Default)]
struct Progress {
    cursor: Cursor,
    /// How many commits the damaged store is known to have made.
    marked_commits: u64,
    is_rebuilt: bool,
}

impl Progress {
    fn encode(&self) -> Vec<u8> {
        let Cursor { pages, cells, rows, gaps, tally } = &self.cursor;
        let numbers = [*pages, *cells, *rows, *gaps, self.marked_commits, self.is_rebuilt.into()];
        numbers.into_iter().flat_map(u64::to_le_bytes).chain(tally.iter().copied()).collect()
    }

    fn of(fresh: &Store) -> Result<Option<Self>, DiskError> {
        Ok(fresh.committed(&REPAIR_KEY)?.map(|row| {
            let numbers = std::array::from_fn(|at| u64::from_le_bytes(row.as_chunks().0[at]));
            let [pages, cells, rows, gaps, marked_commits, is_rebuilt] = numbers;
            let cursor = Cursor { pages, cells, rows, gaps, tally: row[size_of_val(&numbers)..].to_vec() };
            Self { cursor, marked_commits, is_rebuilt: is_rebuilt != 0 }
        }))
    }

    fn damage(&self) -> Damage {
        let tally = (!self.cursor.tally.is_empty()).then(|| Tally::decode(&self.cursor.tally));
        let took_commits =
            tally.as_ref().map_or(self.marked_commits == u64::MAX, |it| it.commits < self.marked_commits);
        Damage { bytes_before: tally.map(|tally| tally.bytes).unwrap_or_default(), took_commits }
    }
}
