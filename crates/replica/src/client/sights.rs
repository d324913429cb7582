//! The stored form of a device's past: what its next write depends on, and which moments its disk has lived through.

use std::collections::VecDeque;

use floodline_disk::{Disk, Table};
use floodline_record::Writer;
use serde::{Deserialize, Serialize};

use super::Seen;
use crate::log::Log;
use crate::storage::rows::{Rows, encode};
use crate::version::VersionVector;

const KEY: &[u8] = b"seen";
/// A long past, with the moment that it is of. It is written once in each commit, and the usual row has the frontier.
const LONG: &[u8] = b"seen in full";
/// After a repair, a shelter names the end of its log by the updates of this many writers.
const WRITERS_AFTER_REPAIR: usize = 8;
const MAX_RUNS: usize = 8;
/// Older runs have a row of their own, which is written once in each run. A client may keep a token for years.
const OLD_RUNS: &[u8] = b"old runs";
const MAX_OLD_RUNS: usize = 1024;

/// A run of the device, and how often its past has grown in that run.
pub(crate) type Moment = (Writer, u32);
/// Set in the count of a token's moment if the device was read-only, and so may have shown more than its disk recorded.
pub(super) const AND_MORE: u32 = 1 << 31;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sights {
    seen: Seen,
    /// How far each of the last few runs got on this disk, the latest first.
    runs: VecDeque<Moment>,
    /// The cache cannot go back to before this, shown or not, since it has let go of a body that was replaced by then.
    pinned: Seen,
    /// The row for a long past is out of date.
    #[serde(skip)]
    is_long_row_due: bool,
}

impl Sights {
    /// A disk with no row has shown nothing. With a void one, a shelter may have shown all of its log. It names the
    /// newest part by ids, since those are the positions that are likeliest to be lost.
    pub fn open(disk: &dyn Disk, shelters_log: Option<&Log>) -> Self {
        let Some(row) = disk.load::<Option<Self>>(Table::State, KEY) else { return Self::default() };
        let row = row.map(|mut sights| {
            let long = disk.load::<(Option<Moment>, Seen)>(Table::State, LONG).filter(|(of, _)| *of == sights.moment());
            sights.seen = long.map_or(sights.seen, |(_, seen)| seen);
            sights
        });
        row.unwrap_or_else(|| {
            let (base, updates) =
                shelters_log.map(|log| log.split_basis(disk, WRITERS_AFTER_REPAIR)).unwrap_or_default();
            Self { seen: Seen { base, updates }, ..Self::default() }
        })
    }

    /// What the device has shown is no longer known.
    pub fn void(disk: &mut dyn Disk) {
        disk.save(Table::State, KEY, &None::<Self>);
        disk.delete(Table::State, OLD_RUNS);
    }

    /// Puts `bytes` at the end of the row, where they last until it is next saved.
    pub fn attach(disk: &mut dyn Disk, bytes: &[u8]) {
        if let Some((row, attached)) = disk.get(Table::State, KEY).zip(Self::attachment(disk)) {
            disk.put(Table::State, KEY, &[&row[..row.len() - attached.len()], bytes].concat());
        }
    }

    pub fn attachment(disk: &dyn Disk) -> Option<Vec<u8>> {
        Some(postcard::take_from_bytes::<Option<Self>>(&disk.get(Table::State, KEY)?).ok()?.1.to_vec())
    }

    pub fn moment(&self) -> Option<Moment> {
        self.runs.front().copied()
    }

    /// Whether this disk has lived through that moment, and so has all that was shown by then.
    pub fn includes(&self, disk: &dyn Disk, (run, count): Moment) -> bool {
        let reaches = |&(known, reached): &Moment| known == run && reached >= count & !AND_MORE;
        self.runs.iter().any(reaches) || Self::old_runs(disk).iter().any(reaches)
    }

    fn old_runs(disk: &dyn Disk) -> VecDeque<Moment> {
        disk.load(Table::State, OLD_RUNS).unwrap_or_default()
    }

    fn count_a_moment(&mut self, disk: &mut dyn Disk, run: Writer) {
        let count = self.runs.pop_front_if(|(latest, _)| *latest == run).map_or(0, |(_, count)| count);
        self.runs.push_front((run, count + 1));
        if self.runs.len() > MAX_RUNS {
            let mut old = self.runs.split_off(MAX_RUNS);
            old.append(&mut Self::old_runs(disk));
            old.truncate(MAX_OLD_RUNS);
            disk.save(Table::State, OLD_RUNS, &old);
        }
    }

    pub fn seen(&self) -> &Seen {
        &self.seen
    }

    pub fn pinned(&self) -> &Seen {
        &self.pinned
    }

    /// The next `replace` saves it.
    pub fn pin(&mut self, pinned: Seen) {
        self.pinned = pinned;
    }

    /// Counts a moment of `run`, and returns what was seen before. `frontier` is the view's.
    pub fn replace(&mut self, disk: &mut dyn Disk, seen: Seen, run: Option<Writer>, frontier: &VersionVector) -> Seen {
        let before = self.advance(disk, seen, run);
        self.save(disk, frontier);
        before
    }

    /// As `replace`, but the caller must `save` before the next commit.
    pub fn advance(&mut self, disk: &mut dyn Disk, seen: Seen, run: Option<Writer>) -> Seen {
        if let Some(run) = run {
            self.count_a_moment(disk, run);
        }
        let before = std::mem::replace(&mut self.seen, seen);
        self.is_long_row_due |= before.is_long() || self.seen.is_long();
        before
    }

    pub fn save(&self, disk: &mut dyn Disk, frontier: &VersionVector) {
        let seen = if self.seen.is_long() { Seen::everything_in(frontier) } else { self.seen.clone() };
        let row = Self { seen, runs: self.runs.clone(), pinned: self.pinned.clone(), is_long_row_due: false };
        disk.save(Table::State, KEY, &Some(row));
    }

    /// The size of the row for a long past, if that row is out of date. It is 0 if the past is no longer long.
    pub fn long_row_due(&self) -> Option<u64> {
        self.is_long_row_due.then(|| self.long_row().map_or(0, |row| row.len() as u64))
    }

    fn long_row(&self) -> Option<Vec<u8>> {
        self.seen.is_long().then(|| encode(&(self.moment(), &self.seen)))
    }

    /// Without this row, a restart makes the next write depend on more than it need.
    pub fn save_long_row(&mut self, disk: &mut dyn Disk, has_room: bool) {
        self.is_long_row_due = false;
        match self.long_row().filter(|_| has_room) {
            Some(row) => disk.put(Table::State, LONG, &row),
            None => disk.delete(Table::State, LONG),
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    #[test]
    fn a_moment_from_many_restarts_ago_is_not_taken_for_one_of_a_lost_disk() {
        let (mut disk, mut sights) = (MemoryDisk::new(1 << 20), Sights::default());
        let run = |incarnation| Writer { incarnation, ..Writer::default() };
        (0..100).for_each(|start| sights.count_a_moment(&mut disk, run(start)));
        assert!(sights.includes(&disk, (run(0), 1)));
        assert!(!sights.includes(&disk, (run(0), 2)) && !sights.includes(&disk, (run(100), 1)));
    }
}
