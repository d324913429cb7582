//! Second copies of summaries, for a camp that has no room to copy whole writes.
//!
//! A write that no neighbour could take is on its writer's disk alone. Its signed summary is far smaller than its text,
//! so one neighbour keeps that. If the writer then goes missing, the neighbour hands the summary to a vehicle, and the
//! family still finds the name. Otherwise the writer hands over the whole write, and the neighbour drops its copy
//! once the summary is custodied.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::log::{Handed, Log};
use crate::storage::budget::Budget;
use crate::storage::rows::{Rows, encode};
use crate::version::{HighWaterMarks, Span};

/// The rows share a table with spare copies, whose keys never start with this byte.
const PREFIX: &[u8] = &[0xfd];
/// A writer that has been away for less may only be restarting. A summary that is handed over needlessly is placed twice.
const MISSING_AFTER: Millis = Millis::hours(1);
/// So that the list of them is one message.
const MAX_COPIES: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct SummaryCopies {
    /// With the size of each row.
    rows: BTreeMap<UpdateId, u64>,
    bytes: u64,
    /// The writers that the hub has had no link to whenever it was asked, and when it first said so.
    absent_since: BTreeMap<DeviceId, Millis>,
}

/// What a vehicle or a shelter says of a holder's summaries.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Its log does not have these.
    lacking: BTreeSet<UpdateId>,
    /// These are custodied without the holder's copies.
    custodied: BTreeSet<UpdateId>,
}

impl Progress {
    pub fn of(disk: &dyn Disk, log: &Log, writes: Vec<UpdateId>, is_custodied: impl Fn(Span) -> bool) -> Self {
        let (mut logged, lacking): (BTreeSet<_>, _) = writes.into_iter().partition(|&id| log.heads().has(id));
        let (mut custodied, mut exposed) = (BTreeSet::new(), BTreeSet::new());
        for device in BTreeSet::from_iter(logged.iter().map(|id| id.writer.device)) {
            let mut earlier = HighWaterMarks::default();
            for last in log.heads().of(device).lasts() {
                let first = logged.range(UpdateId { seq: 0, ..last }..=last).next();
                earlier.add(first.map_or(last, |&first| UpdateId { seq: first.seq.saturating_sub(1), ..first }));
            }
            for (id, _, position) in log.positions_of_writes(disk, device, &earlier, |it| logged.contains(&it.id)) {
                if is_custodied(position.into()) {
                    custodied.insert(id)
                } else {
                    exposed.insert(id)
                };
            }
        }
        // A log has let go of the rest, which it does only once they are safe.
        logged.retain(|id| custodied.contains(id) || !exposed.contains(id));
        Self { lacking, custodied: logged }
    }
}

fn key(id: UpdateId) -> Vec<u8> {
    [PREFIX, &id.to_key()].concat()
}

impl SummaryCopies {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut rows = BTreeMap::new();
        disk.scan(Table::Answers, PREFIX, &mut |key, row| {
            rows.extend(key.strip_prefix(PREFIX).and_then(UpdateId::from_key).map(|id| (id, row.len() as u64)));
            true
        });
        Self { bytes: rows.values().sum(), rows, absent_since: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn ids(&self) -> Vec<UpdateId> {
        self.rows.keys().copied().collect()
    }

    pub fn writers(&self) -> BTreeSet<DeviceId> {
        self.rows.keys().map(|id| id.writer.device).collect()
    }

    /// Keeps a verified summary. Returns whether there was room.
    pub fn keep(&mut self, disk: &mut dyn Disk, budget: Budget, handed: &Handed) -> bool {
        let (id, row) = (handed.write.update.id, encode(handed));
        let fits = self.rows.len() < MAX_COPIES && budget.has_room_for_summary_copy(self.bytes, row.len() as u64);
        if fits && !self.rows.contains_key(&id) {
            disk.put(Table::Answers, &key(id), &row);
            self.rows.insert(id, row.len() as u64);
            self.bytes += row.len() as u64;
        }
        self.rows.contains_key(&id)
    }

    /// The hub has said which of the writers it has no link to.
    pub fn note_absent(&mut self, absent: &BTreeSet<DeviceId>, now: Millis) {
        let since = |&writer| (writer, self.absent_since.get(&writer).copied().unwrap_or(now));
        self.absent_since = self.writers().intersection(absent).map(since).collect();
    }

    /// Drops the summaries that are custodied. Returns those that the peer lacks, and whose writers are missing.
    pub fn hand_over(&mut self, disk: &mut dyn Disk, progress: &Progress, now: Millis) -> Vec<Handed> {
        for &id in &progress.custodied {
            if let Some(bytes) = self.rows.remove(&id) {
                self.bytes -= bytes;
                disk.delete(Table::Answers, &key(id));
            }
        }
        let is_missing = |writer| self.absent_since.get(&writer).is_some_and(|&since| now - since >= MISSING_AFTER);
        let mut due: Vec<_> = progress.lacking.iter().copied().filter(|id| is_missing(id.writer.device)).collect();
        // A device's numbers go on rising when it starts again as a new writer.
        due.sort_by_key(|id| (id.writer.device, id.seq));
        due.into_iter().filter_map(|id| disk.load(Table::Answers, &key(id))).collect()
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::Role::Handheld;
    use serde_json::json;

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_summary_is_handed_over_only_for_a_missing_writer_and_dropped_only_once_custodied() {
        let mut bed = Testbed::new(&[Handheld]);
        let id = bed.create(0, json!({"name": "Ana Ruiz"}));
        bed.wait(Millis::minutes(1));
        let (writer, mut disk) = (&bed.devices[0], MemoryDisk::new(1 << 20));
        let (handed, budget) = (writer.outbox.handed(&*writer.cx.disk, id).unwrap(), Budget::of(&disk));
        assert!(!SummaryCopies::default().keep(&mut disk, Budget::of(&MemoryDisk::new(1000)), &handed));
        assert!(SummaryCopies::default().keep(&mut disk, budget, &handed));

        let mut copies = SummaryCopies::open(&disk);
        let lacking = Progress::of(&disk, &Log::default(), copies.ids(), |_| true);
        assert!(copies.hand_over(&mut disk, &lacking, MISSING_AFTER).is_empty());
        copies.note_absent(&copies.writers(), Millis(0));
        assert!(copies.hand_over(&mut disk, &lacking, Millis(1)).is_empty());
        assert_eq!(copies.hand_over(&mut disk, &lacking, MISSING_AFTER), [handed]);

        for is_custodied in [false, true] {
            let logged = Progress::of(&*writer.cx.disk, &writer.log, copies.ids(), |_| is_custodied);
            assert!(copies.hand_over(&mut disk, &logged, MISSING_AFTER).is_empty());
            assert_eq!(SummaryCopies::open(&disk).is_empty(), is_custodied);
        }
    }
}
