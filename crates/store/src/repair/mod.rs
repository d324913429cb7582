//! Rescuing the rows of a damaged store into a fresh one, inside the same cap.
//!
//! The rows are copied in steps, and each commit of the fresh store also says how far the copying has got. When the two
//! stores no longer fit side by side, the damaged one gives up the pages whose rows have all been copied. So at every
//! moment each intact row is on the drive, and a repair that is interrupted goes on from where it was.

mod again;
pub mod btree;
mod intact;
mod rescue;
mod shorten;

use std::path::Path;

use floodline_disk::{Damage, Disk, DiskError, Table};

use self::again::NEXT;
pub use self::intact::{IntactRows, read_intact_rows};
use self::rescue::{Cursor, Rescue, Work};
use self::shorten::{LISTS, Remains, find_layout, shorten};
use crate::drive::{Drive, DriveFile, Layout};
use crate::engine::{check_format, page_size_of};
use crate::folder::{LIVE, REPAIRED, lock};
use crate::mend::mend_locked;
use crate::pages::{BLOCK_BYTES, each_page};
use crate::plan::Plan;
use crate::store::{OWNER_KEY, REPAIR_KEY, Tally};
use crate::system::bytes_beside;
use crate::{OpenError, Settings, Store, Unreadable, log};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rescued {
    pub rows: u64,
    /// Damaged rows and unreadable stretches that were passed over.
    pub gaps: u64,
    /// The store passed every check as it was, so the failure was a passing one, or is one that the checks cannot see.
    pub was_sound: bool,
}

/// Mends the store in `folder`. Only if it then still fails [`Store::verify`] as damaged does it go on to [`repair`].
pub fn recover(
    folder: &Path,
    settings: Settings,
    unreadable: Unreadable,
    tables: &[Table],
    rebuild: impl FnMut(&mut dyn Disk, &Damage),
) -> Result<Rescued, OpenError> {
    {
        let (_lock, drive) = (lock(folder)?, Drive::read_only(folder));
        if !is_under_way(&drive)? {
            let mended = mend_locked(folder, LIVE, settings, unreadable)?;
            match Store::open_live(Drive::read_only(folder), settings).and_then(|store| Ok(store.verify()?)) {
                Err(OpenError::Disk(DiskError::Damaged(_))) => {}
                verified => return verified.map(|rows| Rescued { rows, gaps: 0, was_sound: mended == 0 }),
            }
        } else if unreadable == Unreadable::GiveUp {
            give_up_lost_blocks(folder, settings)?;
        }
    }
    repair(folder, settings, tables, rebuild)
}

/// Writes over the blocks of an unfinished repair's stores that the drive cannot read, which makes them ordinary damage.
fn give_up_lost_blocks(folder: &Path, settings: Settings) -> Result<(), OpenError> {
    mend_locked(folder, REPAIRED, settings, Unreadable::GiveUp)?;
    let drive = Drive::writable(folder, settings.syncing);
    if !Remains::exist(&drive)? {
        return mend_locked(folder, LIVE, settings, Unreadable::GiveUp).map(drop);
    }
    // The damaged store's pages have moved, so it cannot be mended any more.
    drive.find(&LIVE.log())?.iter().try_for_each(|log| log::mend(log, Unreadable::GiveUp))?;
    if let Some(database) = drive.find(&LIVE.database())? {
        each_page(&database, BLOCK_BYTES as usize, |_, _| {})?;
        database.give_up_lost_blocks()?;
        database.sync()?;
    }
    Ok(())
}

/// The endings of a repair's files, apart from those of its store.
const NOTES: [&str; 4] = [LISTS[0], LISTS[1], "draft", NEXT];

pub fn is_under_way(drive: &Drive) -> std::io::Result<bool> {
    let mut endings = ["db", "db-wal", "db-journal"].into_iter().chain(NOTES);
    endings.try_fold(false, |found, ending| Ok(found || drive.find(&REPAIRED.with(ending))?.is_some()))
}

pub fn remove_notes(drive: &Drive) -> std::io::Result<()> {
    NOTES.into_iter().try_for_each(|ending| drive.remove(&REPAIRED.with(ending)))
}

/// Replaces the store in `folder` with one that has only the intact rows of `tables`, as changed by `rebuild`.
///
/// It may be interrupted, and run again with the same `tables`. `rebuild` takes effect once, unless its result is
/// damaged in its turn.
pub fn repair(
    folder: &Path,
    settings: Settings,
    tables: &[Table],
    mut rebuild: impl FnMut(&mut dyn Disk, &Damage),
) -> Result<Rescued, OpenError> {
    let _lock = lock(folder)?;
    let repair = Repair::new(folder, settings, tables);
    let finished = match repair.replace_fresh().and_then(|()| repair.finish(&mut rebuild)) {
        Err(OpenError::Disk(DiskError::Damaged(_))) => repair.rescue_fresh().and_then(|()| repair.finish(&mut rebuild)),
        finished => finished,
    };
    if let Err(OpenError::Disk(DiskError::Full)) = finished {
        // An unfinished copy of the fresh store must not count as room that is in use.
        repair.replace_fresh()?;
        let [damaged, fresh] = [LIVE, REPAIRED].map(|names| repair.drive().length_of(&names.database()));
        let more = (damaged? + fresh?) * 3 / 2 + crate::MIN_CAP;
        return Err(OpenError::NoRoomToRepair { more, cap: settings.cap + more });
    }
    finished
}

struct Repair<'a> {
    folder: &'a Path,
    settings: Settings,
    tables: Vec<u8>,
}

impl<'a> Repair<'a> {
    fn new(folder: &'a Path, settings: Settings, tables: &[Table]) -> Self {
        Self { folder, settings, tables: tables.iter().map(|&it| it as u8).chain(OWNER_KEY).collect() }
    }

    /// Each stage opens the files afresh, as it would after a crash.
    fn drive(&self) -> Drive {
        Drive::writable(self.folder, self.settings.syncing)
    }

    fn read_only_drive(&self) -> Drive {
        Drive::read_only(self.folder)
    }

    fn finish(&self, rebuild: &mut dyn FnMut(&mut dyn Disk, &Damage)) -> Result<Rescued, OpenError> {
        let mut page_size = Plan::page_size_for(self.settings.cap);
        if let Some((remains, gaps)) = self.remains(|page_size| self.synced_cursor(page_size))? {
            if !self.has_sole_copies()? {
                // The damaged store is still whole, so an earlier attempt has nothing that it lacks.
                REPAIRED.remove(&self.drive())?;
            }
            page_size = remains.layout.page_size;
            self.copy_all(remains, gaps)?;
        }
        LIVE.remove(&self.drive())?;

        let mut fresh = self.open_fresh(page_size, 0)?;
        let mut progress = Progress::of(&fresh)?.unwrap_or_default();
        if !progress.is_rebuilt {
            rebuild(&mut fresh, &progress.damage());
            progress.is_rebuilt = true;
            fresh.set(REPAIR_KEY.to_vec(), Some(progress.encode()));
        }
        fresh.close()?;
        let drive = self.drive();
        remove_notes(&drive)?;
        REPAIRED.remove_all_but_the_database(&drive)?;
        drive.rename(&REPAIRED.database(), &LIVE.database())?;
        drive.sync()?;
        Ok(Rescued { rows: progress.cursor.rows, gaps: progress.cursor.gaps, was_sound: false })
    }

    /// Returns what is left to rescue, and how many damaged pages that has met. Nothing if an interrupted repair has
    /// already removed the damaged store. Given the size of a page, `done` says how far the fresh store has got.
    fn remains(
        &self,
        done: impl FnOnce(u64) -> Result<Cursor, OpenError>,
    ) -> Result<Option<(Remains, u64)>, OpenError> {
        let drive = self.read_only_drive();
        let Some(database) = drive.find(&LIVE.database())? else {
            return if is_under_way(&drive)? { Ok(None) } else { Err(OpenError::Missing(self.folder.to_owned())) };
        };
        if let Some(remains) = Remains::read(&drive)? {
            return Ok(Some((remains, 0)));
        }
        check_format(&database)?;
        let page_size = page_size_of(&database)?.unwrap_or(Plan::page_size_for(self.settings.cap));
        if Remains::exist(&drive)? {
            let layout = find_layout(&database, page_size, self.settings.cap)?;
            let work = Rescue::open(self.folder, LIVE, &layout, &self.tables, self.settings.key)?
                .survey_again(&done(page_size)?)?;
            return Ok(Some((Remains { layout, work }, 0)));
        }
        let layout = Layout { page_size, length: database.length(), ..Layout::default() };
        let (work, gaps) = Rescue::open(self.folder, LIVE, &layout, &self.tables, self.settings.key)?.survey()?;
        Ok(Some((Remains { layout, work }, gaps)))
    }

    fn open_fresh(&self, page_size: u64, kept_back: u64) -> Result<Store, OpenError> {
        let beside = bytes_beside(self.folder, REPAIRED.0)? + kept_back;
        let plan = Plan::for_repair(self.settings.cap, beside, page_size).ok_or(DiskError::Full)?;
        match Store::open_named(self.drive(), REPAIRED, plan, self.settings.key) {
            Err(OpenError::Disk(DiskError::Damaged(_))) => {
                mend_locked(self.folder, REPAIRED, self.settings, Unreadable::Keep)?;
                Store::open_named(self.drive(), REPAIRED, plan, self.settings.key)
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
            if !self.make_room(&mut remains)? {
                return Err(DiskError::Full.into());
            }
        }
    }

    /// Copies rows until there are no more, or there is no more room.
    fn copy(&self, remains: &Remains, gaps: u64) -> Result<(), OpenError> {
        remains.keep_room(&self.drive())?;
        let mut fresh = self.open_fresh(remains.layout.page_size, remains.room())?;
        let mut rescue = Rescue::open(self.folder, LIVE, &remains.layout, &self.tables, self.settings.key)?;
        let mut progress = Progress::of(&fresh)?.map_or_else(|| Progress::starting(&mut rescue, gaps), Ok)?;
        progress.take_up(&remains.work);
        loop {
            let rows = rescue.step(&remains.work, &mut progress.cursor, remains.step_bytes())?;
            let is_over = rows.is_none();
            rows.into_iter().flatten().for_each(|row| fresh.set(row.key, row.value));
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
        let mut rescue = Rescue::open(self.folder, LIVE, &remains.layout, &self.tables, self.settings.key)?;
        // The fresh store may have yet to note the answer, so the pages that give it must stay.
        rescue.may_find_old_rows()?;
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
        let fresh = Store::open_named(self.read_only_drive(), REPAIRED, plan, self.settings.key)?;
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
    may_have_old_rows: bool,
}

impl Progress {
    fn starting(rescue: &mut Rescue, gaps: u64) -> std::io::Result<Self> {
        let (cursor, may_have_old_rows) = (Cursor { gaps, ..Cursor::default() }, rescue.may_find_old_rows()?);
        Ok(Self { cursor, marked_commits: rescue.commits, is_rebuilt: false, may_have_old_rows })
    }

    /// A second list of work may bring back older rows, so the result must not pass for the store's last commit.
    fn take_up(&mut self, work: &Work) {
        if work.is_second_list() {
            (self.marked_commits, self.may_have_old_rows) = (u64::MAX, true);
        }
    }

    fn encode(&self) -> Vec<u8> {
        let Cursor { pages, cells, rows, gaps, tally } = &self.cursor;
        let flags = u64::from(self.is_rebuilt) | u64::from(self.may_have_old_rows) << 1;
        let numbers = [*pages, *cells, *rows, *gaps, self.marked_commits, flags];
        numbers.into_iter().flat_map(u64::to_le_bytes).chain(tally.iter().copied()).collect()
    }

    fn of(fresh: &Store) -> Result<Option<Self>, DiskError> {
        Ok(fresh.committed(&REPAIR_KEY)?.map(|row| Self::decode(&row)))
    }

    fn decode(row: &[u8]) -> Self {
        let numbers = std::array::from_fn(|at| u64::from_le_bytes(row.as_chunks().0[at]));
        let [pages, cells, rows, gaps, marked_commits, flags] = numbers;
        let cursor = Cursor { pages, cells, rows, gaps, tally: row[size_of_val(&numbers)..].to_vec() };
        Self { cursor, marked_commits, is_rebuilt: flags & 1 != 0, may_have_old_rows: flags & 2 != 0 }
    }

    fn damage(&self) -> Damage {
        let tally = (!self.cursor.tally.is_empty()).then(|| Tally::decode(&self.cursor.tally));
        let took_commits =
            tally.as_ref().map_or(self.marked_commits == u64::MAX, |it| it.commits < self.marked_commits);
        Damage {
            bytes_before: tally.map(|tally| tally.bytes).unwrap_or_default(),
            took_commits,
            may_leave_old_rows: self.may_have_old_rows,
        }
    }
}
