//! What a device has shown since its last write, by the updates' own ids.
//!
//! A frontier names the same past in fewer bytes, but by places, and takes in all that a hub had. Places can be
//! lost with a few disks while every update that was shown survives. Ids let a write, a pocket or a client go on then.

use std::collections::VecDeque;

use floodline_disk::{Disk, Table};
use floodline_record::{Record, RecordId, UpdateId, Writer};
use serde::{Deserialize, Serialize};

use super::counts::Counts;
use crate::Replica;
use crate::log::Log;
use crate::room::Use;
use crate::rows::{Rows, encode};
use crate::vector::{Heads, Vector};

const KEY: &[u8] = b"seen";
/// A past that names more writers than this, at about 8 bytes each, is long. No log keeps one, and nor does a shelter.
const MAX_WRITERS: usize = 256;
/// A pocket names this many, if its disk has this much for each, so that its next write waits only for what it showed.
const MAX_LONG_WRITERS: u64 = 4096;
const DISK_A_WRITER: u64 = 8 << 10;
/// A long past, with the moment that it is of. It is written once in each commit, and the usual row has the frontier.
const LONG: &[u8] = b"seen in full";
/// After a repair, a shelter names the end of its log by the updates of this many writers.
const WRITERS_AFTER_REPAIR: usize = 8;
const MAX_RUNS: usize = 8;
/// Older runs have a row of their own, which is written once in each run. A client may keep a token for years.
const OLD_RUNS: &[u8] = b"old runs";
const MAX_OLD_RUNS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The device's frontier when it last showed something that it could not name.
    pub base: Vector,
    /// What it has shown since.
    pub updates: Heads,
}

impl Seen {
    pub fn everything_in(frontier: &Vector) -> Self {
        Self { base: frontier.clone(), updates: Heads::default() }
    }

    pub fn is_long(&self) -> bool {
        self.updates.len() > MAX_WRITERS
    }

    pub fn merge(&mut self, other: &Self) {
        self.base.merge(&other.base);
        self.updates.merge(&other.updates);
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.is_within(&self.updates, |base| self.base.covers(base))
    }

    /// Whether `heads` has its updates, and `has_places` accepts its base.
    pub fn is_within(&self, heads: &Heads, has_places: impl FnOnce(&Vector) -> bool) -> bool {
        has_places(&self.base) && heads.covers(&self.updates)
    }
}

/// A run of the device, and how often its past has grown in that run.
pub(crate) type Moment = (Writer, u32);
/// Set in the count of a token's moment if the device was read-only, and so may have shown more than its disk recorded.
pub(super) const AND_MORE: u32 = 1 << 31;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sights {
    pub seen: Seen,
    /// How far each of the last few runs got on this disk, the latest first.
    runs: VecDeque<Moment>,
    /// The pocket cannot go back to before this, shown or not, since it has let go of a body that was replaced by then.
    pinned: Seen,
    /// The row for a long past is out of date.
    #[serde(skip)]
    is_long_row_due: bool,
}

impl Sights {
    /// A disk with no row has shown nothing. With a void one, a shelter may have shown all of its log. It names the
    /// newest part by ids, since those are the places that are likeliest to be lost.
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
}

impl Replica {
    /// The next write will depend on these updates, or if they cannot be named, on the whole view.
    pub(crate) fn note_seen(&mut self, base: &Vector, updates: Option<impl IntoIterator<Item = UpdateId>>) {
        let mut seen = self.sights.seen.clone();
        seen.base.merge(base);
        let most = if self.has_pocket() { (self.cx.disk.capacity() / DISK_A_WRITER).min(MAX_LONG_WRITERS) } else { 0 };
        let seen = self.extended(seen, updates, MAX_WRITERS.max(most as usize));
        if seen != self.sights.seen {
            self.replace_seen(seen);
        }
    }

    /// For a disk that may not have recorded what was shown. Later writes depend on the whole view.
    pub(crate) fn assume_all_was_shown(&mut self) {
        self.assume_loans_were_shown();
        let mut seen = self.sights.seen.clone();
        seen.base.merge(self.view_frontier());
        self.replace_seen(seen);
    }

    fn assume_loans_were_shown(&mut self) {
        Counts::forget(&mut *self.cx.disk);
        for id in self.pocket.with_loans().filter(|&id| !self.pocket.owns(id)) {
            self.shown.add(&mut *self.cx.disk, id);
        }
    }

    /// The disk takes writes again after it was read-only. If what was shown meanwhile `is_recorded`, it is all in
    /// this commit. Otherwise later writes depend on all that could have been shown.
    pub fn resume_writing(&mut self, is_recorded: bool) {
        if !is_recorded && !self.has_pocket() {
            return self.assume_all_was_shown();
        }
        if !is_recorded {
            self.assume_loans_were_shown();
            // With no hub, it showed only its pocket. That is named by ids, since a repair may have taken the places.
            let newest = |id| {
                let record = self.pocket.get(&*self.cx.disk, id).unwrap_or_default();
                record.newest().map(|newest| Vec::from_iter(newest.chain(record.founder(id))))
            };
            let updates: Option<Vec<_>> = self.pocket.with_loans().map(newest).collect();
            self.note_seen(&Vector::default(), updates.map(|updates| updates.concat()));
        }
        // A backup from before now must not pass for this disk.
        self.replace_seen(self.sights.seen.clone());
    }

    fn extended(&self, mut seen: Seen, updates: Option<impl IntoIterator<Item = UpdateId>>, most: usize) -> Seen {
        // Its last write implies its earlier ones.
        let is_named = updates.is_some();
        let news = updates.into_iter().flatten().filter(|&id| !self.outbox.pen.written.has(id));
        news.for_each(|id| seen.updates.add(id));
        if is_named && seen.updates.len() <= most { seen } else { Seen::everything_in(self.view_frontier()) }
    }

    pub(crate) fn note_record_seen(&mut self, id: UpdateId, record: &Record) {
        self.note_seen(&Vector::default(), record.newest().map(|newest| newest.chain(record.founder(id))));
    }

    pub(crate) fn replace_seen(&mut self, seen: Seen) -> Seen {
        if !self.is_read_only {
            // A moment that the disk never heard of would later pass for one of a lost disk.
            self.sights.count_a_moment(&mut *self.cx.disk, self.writer);
        }
        let before = std::mem::replace(&mut self.sights.seen, seen);
        self.sights.is_long_row_due |= before.is_long() || self.sights.seen.is_long();
        self.save_sights();
        before
    }

    pub(crate) fn save_sights(&mut self) {
        let Sights { seen, runs, pinned, .. } = &self.sights;
        let seen = if seen.is_long() { Seen::everything_in(self.view_frontier()) } else { seen.clone() };
        let row = Sights { seen, runs: runs.clone(), pinned: pinned.clone(), is_long_row_due: false };
        self.cx.disk.save(Table::State, KEY, &Some(row));
    }

    /// Without this row, a restart makes the next write depend on more than it need.
    pub(crate) fn save_long_past(&mut self) {
        if !std::mem::take(&mut self.sights.is_long_row_due) {
            return;
        }
        let row = self.sights.seen.is_long().then(|| encode(&(self.sights.moment(), &self.sights.seen)));
        match row.filter(|row| self.fits(Use::Notice, row.len() as u64)) {
            Some(row) => self.cx.disk.put(Table::State, LONG, &row),
            None => self.cx.disk.delete(Table::State, LONG),
        }
    }

    /// The pocket's copy of this record may never go back from where it is now.
    pub(crate) fn pin_record(&mut self, id: RecordId) {
        let record = self.pocket.get(&*self.cx.disk, id).unwrap_or_default();
        self.sights.pinned = self.extended(self.sights.pinned.clone(), record.newest(), MAX_WRITERS);
        self.replace_seen(self.sights.seen.clone());
    }

    /// Whatever it has shown that is not in its view now, nothing depends on any more.
    pub(super) fn rest_past_on_view(&mut self) {
        self.sights.pinned = Seen::default();
        Counts::forget(&mut *self.cx.disk);
        self.outbox.give_up_pasts(&mut *self.cx.disk);
        self.replace_seen(Seen::everything_in(self.view_frontier()));
    }

    /// All that this device has shown or written, or cannot go back on.
    pub(crate) fn whole_past(&self) -> Seen {
        let mut past = self.shown_past();
        if !self.loss.is_accepted() {
            past.merge(&self.sights.pinned);
        }
        past
    }

    /// Just what it has shown or written.
    pub(super) fn shown_past(&self) -> Seen {
        if self.loss.is_accepted() {
            return self.surviving_past();
        }
        let mut past = self.sights.seen.clone();
        self.outbox.pasts().for_each(|more| past.merge(more));
        past.updates.merge(&self.pocket.cut.heads.beyond(&self.outbox.pen.written));
        self.outbox.pen.last.into_iter().for_each(|id| past.updates.add(id));
        past
    }

    /// Whether the log has all that some device had shown.
    pub(crate) fn has_all(&self, seen: &Seen) -> bool {
        seen.is_within(self.log.heads(), |base| self.log.vector().covers(base))
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::Role::Handheld;
    use floodline_record::DeviceId;

    use super::*;
    use crate::testbed::Testbed;

    /// A phone that has shown one update of each of so many writers, one at a time.
    fn after_showing(writers: u32) -> Replica {
        let mut phone = Testbed::new(&[Handheld]).devices.remove(0);
        let update = |n| UpdateId { writer: Writer { device: DeviceId(100 + n), incarnation: 0 }, seq: 1 };
        (0..writers).for_each(|n| phone.note_seen(&Vector::default(), Some([update(n)])));
        phone.poll().unwrap();
        phone
    }

    #[test]
    fn a_long_past_outlives_a_restart_and_goes_with_the_next_write() {
        let mut phone = after_showing(1000);
        assert_eq!(Sights::open(&*phone.cx.disk, None).seen.updates.len(), 1000);
        phone.replace_seen(Seen::default());
        assert_eq!(Sights::open(&*phone.cx.disk, None).seen, Seen::default());
        phone.poll().unwrap();
        assert_eq!(phone.cx.disk.get(Table::State, LONG), None);
    }

    #[test]
    #[should_panic(expected = "it no longer names what it showed")]
    fn known_bug_a_past_of_over_four_thousand_writers_is_named_by_its_places() {
        assert_eq!(after_showing(4097).sights.seen.updates.len(), 4097, "it no longer names what it showed");
    }

    #[test]
    fn a_moment_from_many_restarts_ago_is_not_taken_for_one_of_a_lost_disk() {
        let (mut disk, mut sights) = (MemoryDisk::new(1 << 20), Sights::default());
        let run = |incarnation| Writer { incarnation, ..Writer::default() };
        (0..100).for_each(|start| sights.count_a_moment(&mut disk, run(start)));
        assert!(sights.includes(&disk, (run(0), 1)));
        assert!(!sights.includes(&disk, (run(0), 2)) && !sights.includes(&disk, (run(100), 1)));
    }
}
