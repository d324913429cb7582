//! Second copies of summaries, for a camp that has no room to copy whole writes.
//!
//! A write that no neighbour could take is on its writer's disk alone. Its signed summary is far smaller than its text,
//! so one neighbour keeps that. If the writer then goes missing, the neighbour hands the summary to a vehicle, and the
//! family still finds the name. Otherwise the writer hands over the whole write, and the neighbour drops its copy.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, UpdateId};

use crate::Millis;
use crate::log::Handed;
use crate::storage::budget::Budget;
use crate::storage::rows::{Rows, encode};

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

    /// Drops the summaries that a vehicle or a shelter has in its log. Returns those of the rest that it should be given.
    pub fn hand_over(&mut self, disk: &mut dyn Disk, logged: &[UpdateId], now: Millis) -> Vec<Handed> {
        for &id in logged {
            if let Some(bytes) = self.rows.remove(&id) {
                self.bytes -= bytes;
                disk.delete(Table::Answers, &key(id));
            }
        }
        let is_missing = |writer| self.absent_since.get(&writer).is_some_and(|&since| now - since >= MISSING_AFTER);
        let mut due: Vec<_> = self.rows.keys().copied().filter(|id| is_missing(id.writer.device)).collect();
        // A device's numbers go on rising when it starts again as a new writer.
        due.sort_by_key(|id| (id.writer.device, id.seq));
        due.into_iter().filter_map(|id| disk.load(Table::Answers, &key(id))).collect()
    }
}
