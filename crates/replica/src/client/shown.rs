//! Which records a device may ever have shown. A new record depends on its subject only if that is one of them.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId};
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::storage::rows::{Rows, fingerprint};
use crate::version::Prefixes;
use crate::{Millis, SAVE_CLOCK_EVERY};

const SHOWN: &[u8] = b"shown ";
const SHOWN_COUNT: &[u8] = b"shown";
const KNOWN: &[u8] = b"known";
/// It is there until a hub has said which records were known when damage took some of these rows.
const DAMAGED: &[u8] = b"shown: damaged";
const UNCOUNTED: &[u8] = b"uncounted in doubt";
/// Earlier releases kept the number of restarts instead.
const RESTARTS: &[u8] = b"restarts in doubt";
/// Begins a row that has let go of some fingerprints. Its length would not tell that once the disk has grown.
const OVERFLOWED: [u8; 4] = [0; 4];
/// A copy that has not come in this long may never come.
const COPY_DUE: Millis = Millis::hours(24);

/// Every record that a log has heard of, and some others. No later record can have been shown from it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Known {
    pub highest: Prefixes<DeviceId>,
    /// Records to which an edit came before the create.
    pub early: BTreeSet<RecordId>,
}

impl Known {
    pub fn by(log: &Log) -> Self {
        Self { highest: log.writers().highest(), early: log.early().clone() }
    }

    pub fn may_have(&self, id: RecordId) -> bool {
        id.seq <= self.highest.get(id.writer.device) || self.early.contains(&id)
    }
}

/// Every record that this device has ever shown without keeping it, as fingerprints in 256 rows.
/// A row that is full keeps its latest, and may have had any of its records, which errs towards one dependency too many.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Shown {
    count: u32,
    /// An earlier disk had rows that this one lacks, so any record that was known then may have been shown.
    incomplete: bool,
    /// The query whose answer will say which those were.
    #[serde(skip)]
    asked: Option<u64>,
    /// When it last learnt of such a disk, or edited with no copy a record that one may have shown.
    doubted: Millis,
    /// The running time that restarts may have forgotten since then.
    #[serde(skip)]
    uncounted: Millis,
}

impl Shown {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, SHOWN_COUNT).unwrap_or_default()
    }

    pub fn note_start(&mut self, disk: &mut dyn Disk, now: Millis, uncounted: Millis) {
        let of_restarts = || disk.load(Table::State, RESTARTS).map(|count: u64| Millis(count * SAVE_CLOCK_EVERY.0));
        self.uncounted = disk.load(Table::State, UNCOUNTED).or_else(of_restarts).unwrap_or_default();
        if self.is_in_doubt(now) {
            self.uncounted = self.uncounted + uncounted;
            disk.save(Table::State, UNCOUNTED, &self.uncounted);
        }
    }

    /// Any record may be missing from the rows, as if they were an earlier disk's.
    pub fn note_damage(&mut self, disk: &mut dyn Disk, now: Millis) {
        self.incomplete = true;
        self.doubt(disk, now);
        disk.delete(Table::State, KNOWN);
        disk.put(Table::State, DAMAGED, &[0]);
    }

    pub fn doubt(&mut self, disk: &mut dyn Disk, now: Millis) {
        (self.doubted, self.uncounted) = (now, Millis(0));
        disk.save(Table::State, SHOWN_COUNT, self);
        [UNCOUNTED, RESTARTS].into_iter().for_each(|key| disk.delete(Table::State, key));
    }

    /// Whether a copy of a record that a lost disk may have shown is still worth waiting for.
    pub fn is_in_doubt(&self, now: Millis) -> bool {
        self.incomplete && now - self.doubted + self.uncounted < COPY_DUE
    }

    /// The key and the contents of the record's row, and its fingerprint.
    fn row_of(disk: &dyn Disk, id: RecordId) -> (Vec<u8>, Vec<[u8; 4]>, [u8; 4]) {
        let [row, a, b, c, d, ..] = fingerprint(&id);
        let key = [SHOWN, &[row]].concat();
        let marks = disk.load(Table::State, &key).unwrap_or_default();
        (key, marks, [a, b, c, d])
    }

    fn is_full(disk: &dyn Disk, marks: &[[u8; 4]]) -> bool {
        marks.len() >= (disk.capacity() >> 17).max(4) as usize
    }

    pub fn remembers(disk: &dyn Disk, id: RecordId) -> bool {
        let (_, marks, mark) = Self::row_of(disk, id);
        marks.contains(&mark)
    }

    fn has(disk: &dyn Disk, id: RecordId) -> bool {
        let (_, marks, mark) = Self::row_of(disk, id);
        Self::is_full(disk, &marks) || marks.first() == Some(&OVERFLOWED) || marks.contains(&mark)
    }

    pub fn may_have(&self, disk: &dyn Disk, id: RecordId) -> bool {
        Self::has(disk, id) || self.may_have_lost(disk, id)
    }

    /// Whether an earlier disk may have had it.
    pub fn may_have_lost(&self, disk: &dyn Disk, id: RecordId) -> bool {
        self.incomplete && disk.load::<Known>(Table::State, KNOWN).is_none_or(|known| known.may_have(id))
    }

    pub fn add(&mut self, disk: &mut dyn Disk, id: RecordId) {
        let (key, mut marks, mark) = Self::row_of(disk, id);
        if marks.contains(&mark) {
            return;
        }
        if Self::is_full(disk, &marks) {
            marks.splice(..2, [OVERFLOWED]);
        } else {
            self.count += 1;
            disk.save(Table::State, SHOWN_COUNT, self);
        }
        marks.push(mark);
        disk.save(Table::State, &key, &marks);
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// Whether only a disk that the device has lost could say what it has shown of this record.
    pub fn has_forgotten(&self, disk: &dyn Disk, id: RecordId) -> bool {
        self.may_have_lost(disk, id) && !Self::has(disk, id)
    }

    /// An earlier disk had rows that this one lacks. The answer to `query` will say which records were known then.
    pub fn note_lost_disk(&mut self, disk: &mut dyn Disk, now: Millis, query: u64) {
        (self.incomplete, self.asked) = (true, Some(query));
        self.doubt(disk, now);
        disk.delete(Table::State, KNOWN);
    }

    /// Whether damage took some rows, and no hub has yet said which records were known. If so, `query` is to ask that.
    pub fn asks_after_damage(&mut self, disk: &dyn Disk, query: u64) -> bool {
        let is_damaged = disk.get(Table::State, DAMAGED).is_some();
        if is_damaged {
            self.asked = Some(query);
        }
        is_damaged
    }

    pub fn has_asked(&self, query: u64) -> bool {
        self.asked == Some(query)
    }

    pub fn take_known(&self, disk: &mut dyn Disk, known: &Known) {
        assert!(self.asked.is_some(), "nobody asked which records were known");
        disk.save(Table::State, KNOWN, known);
        disk.delete(Table::State, DAMAGED);
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::Role::Handheld;
    use floodline_record::UpdateId;

    use super::*;
    use crate::client::NO_REQUEST;
    use crate::member::Pinning;
    use crate::testbed::Testbed;

    #[test]
    fn a_record_that_a_full_row_has_let_go_of_may_have_been_shown_however_the_disk_grows() {
        let (mut small, mut large) = (MemoryDisk::new(1 << 19), MemoryDisk::new(1 << 26));
        let (mut shown, ids) = (Shown::default(), (1..3000).map(|seq| UpdateId { seq, ..UpdateId::default() }));
        ids.clone().for_each(|id| shown.add(&mut small, id));
        for key in small.keys(Table::State, &[]) {
            large.put(Table::State, &key, &small.get(Table::State, &key).unwrap());
        }
        assert!(ids.clone().all(|id| shown.may_have(&large, id)));
    }

    #[test]
    fn quick_restarts_do_not_use_up_the_day_of_catching_up() {
        let mut bed = Testbed::new(&[Handheld]);
        let phone = &mut bed.devices[0];
        phone.note_forgotten_records(NO_REQUEST);
        phone.cache.keep(&mut *phone.cx.disk, UpdateId::default(), Pinning::Blind, &Default::default());
        phone.recovery.add(&mut *phone.cx.disk, UpdateId::default());
        for _ in 0..200 {
            bed.wait(Millis(100));
            bed.restart(0, false);
        }
        let phone = &bed.devices[0];
        assert_eq!((phone.history.is_in_doubt(phone.cx.now), phone.recovery.is_under_way(phone.cx.now)), (true, true));
    }
}
