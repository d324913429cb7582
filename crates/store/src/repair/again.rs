//! Rescuing the rows of an unfinished repair's own store, when that is damaged too.

use floodline_disk::{Disk, DiskError, Table};

use super::rescue::{Cursor, Rescue, Row};
use super::shorten::Remains;
use super::{Progress, Repair};
use crate::drive::Layout;
use crate::engine::page_size_of;
use crate::folder::{LIVE, REPAIRED, RESCUED};
use crate::mend::mend_locked;
use crate::plan::Plan;
use crate::store::{OWNER_KEY, REPAIR_KEY};
use crate::system::bytes_beside;
use crate::{OpenError, Store, Unreadable};

/// The ending of a whole, synced store that is about to take the fresh store's place.
pub const NEXT: &str = "next";
pub const STEP_BYTES: usize = 256 << 10;

impl Repair<'_> {
    /// Whether the damaged store has given up some rows to the fresh one.
    pub(super) fn has_sole_copies(&self) -> Result<bool, OpenError> {
        let drive = self.read_only_drive();
        Ok(drive.find(&LIVE.database())?.is_none() || Remains::exist(&drive)?)
    }

    pub(super) fn open_rescue_of_fresh(&self) -> Result<Rescue, OpenError> {
        let tables: Vec<_> = Table::ALL.iter().map(|&it| it as u8).chain(OWNER_KEY).chain(REPAIR_KEY).collect();
        let database = self.read_only_drive().open(&REPAIRED.database())?;
        let page_size = page_size_of(&database)?.unwrap_or(Plan::page_size_for(self.settings.cap));
        let layout = Layout { page_size, length: database.length(), ..Layout::default() };
        Rescue::open(self.folder, REPAIRED, &layout, &tables, self.settings.key)
    }

    /// Gives `take` the intact rows of the fresh store, and returns how the repair should go on from just those.
    /// With no note of its progress, the repair goes through what is left from the start.
    pub(super) fn read_fresh(
        rescue: &mut Rescue,
        take: &mut dyn FnMut(Vec<Row>) -> Result<(), OpenError>,
    ) -> Result<Option<Progress>, OpenError> {
        let (work, gaps) = rescue.survey()?;
        let mut progress = None;
        let (mut cursor, mut rows_kept) = (Cursor { gaps, ..Cursor::default() }, 0);
        while let Some(mut rows) = rescue.step(&work, &mut cursor, STEP_BYTES)? {
            if let Some(Row { value: Some(row), .. }) = rows.extract_if(.., |row| row.key == REPAIR_KEY).last() {
                progress = Some(Progress::decode(&row));
            }
            rows_kept += rows.iter().filter(|row| row.value.is_some()).count() as u64;
            take(rows)?;
        }
        let Some(mut progress) = progress else { return Ok(None) };
        if progress.is_rebuilt {
            // The first damage has been dealt with, and this is an ordinary repair of the second.
            return Ok(Some(Progress { cursor, ..Progress::starting(rescue, 0)? }));
        }
        // The rows that are lost here will be missing from the damaged store's tally, like those that were lost there.
        progress.cursor.gaps += cursor.gaps;
        progress.cursor.rows = rows_kept;
        progress.may_have_old_rows |= cursor.gaps > 0;
        Ok(Some(progress))
    }

    /// Replaces a damaged fresh store with one that has its intact rows. That takes room for a copy of it.
    pub(super) fn rescue_fresh(&self) -> Result<(), OpenError> {
        if !self.has_sole_copies()? {
            // The repair starts again.
            return Ok(());
        }
        mend_locked(self.folder, REPAIRED, self.settings, Unreadable::Keep)?;
        let (drive, database) = (self.drive(), self.read_only_drive().open(&REPAIRED.database())?);
        let page_size = page_size_of(&database)?.unwrap_or(Plan::page_size_for(self.settings.cap));
        let opened = Store::open_named(
            self.read_only_drive(),
            REPAIRED,
            Plan::unbounded(self.settings.cap, page_size),
            self.settings.key,
        );
        match opened.and_then(|fresh| Ok(fresh.verify()?)) {
            Err(OpenError::Disk(DiskError::Damaged(_))) => {}
            verified => return verified.map(drop),
        }

        let beside = bytes_beside(self.folder, RESCUED.0)?;
        let plan = Plan::for_repair(self.settings.cap, beside, page_size).ok_or(DiskError::Full)?;
        let mut copy = Store::open_named(self.drive(), RESCUED, plan, self.settings.key)?;
        let progress = Self::read_fresh(&mut self.open_rescue_of_fresh()?, &mut |rows| {
            rows.into_iter().for_each(|row| copy.set(row.key, row.value));
            Ok(copy.commit().and_then(|()| copy.fold())?)
        })?;
        copy.set(REPAIR_KEY.to_vec(), progress.as_ref().map(Progress::encode));
        copy.commit()?;
        copy.verify()?;
        copy.close()?;
        drive.rename(&RESCUED.database(), &REPAIRED.with(NEXT))?;
        self.replace_fresh()
    }

    /// Finishes a `rescue_fresh` that had made its copy, or removes what one that had not left behind.
    pub(super) fn replace_fresh(&self) -> Result<(), OpenError> {
        let drive = self.drive();
        if drive.find(&REPAIRED.with(NEXT))?.is_some() {
            drive.sync()?;
            REPAIRED.remove_all_but_the_database(&drive)?;
            drive.rename(&REPAIRED.with(NEXT), &REPAIRED.database())?;
        }
        Ok(RESCUED.remove(&drive)?)
    }
}
