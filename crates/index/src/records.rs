//! The table of records, into which updates are folded a few rows at a time.
//!
//! One pass can bring half a million summaries. They are readable at once, from memory, and reach their
//! rows in steps short enough that no client waits long. What was not folded is read from the log again at a start.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use floodline_context::Millis;
use floodline_context::budget::Budget;
use floodline_context::rows::{Rows, decode, encode};
use floodline_context::version::VersionVector;
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_log::Log;
use floodline_record::{DeviceId, Excerpt, Kind, Origin, Record, RecordId, Update, Writer};
use serde::{Deserialize, Serialize};

use super::replaced_name_fields;

pub(super) const PROGRESS: &[u8] = b"folded";
const UNKNOWABLE: &[u8] = b"unknowable";
/// Updates gather until there are this many, so that a busy record is not rewritten at every edit.
const GATHER: usize = 512;
const ROWS_A_STEP: usize = 96;
/// Each row that goes takes memory until the next commit. This many make room for the largest segment.
const ROWS_A_TRIM: usize = 8192;
/// A page of a list ends after this many rows, found or not, so that it never takes long.
const MAX_LIST_SCAN: usize = 20_000;
/// Skipping to the next device reads a page of the disk, which holds about this many rows.
const ROWS_A_SEEK: usize = 32;

/// The hour of the last change on this device's steady clock, unless it was adopted with a later, and then the record.
type Row = (u32, Record);
type Batch = BTreeMap<RecordId, Vec<Arc<Update>>>;

/// Rows up to and including `through` are as of `to`, and the rest as of `from`.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    from: VersionVector,
    to: VersionVector,
    through: Option<RecordId>,
}

impl Progress {
    fn load(disk: &dyn Disk) -> Self {
        let mut progress: Self = disk.load(Table::State, PROGRESS).unwrap_or_default();
        progress.to.merge(&progress.from);
        progress
    }

    /// The row leaves out the entries that `to` shares with `from`, which are nearly all.
    fn save(&self, disk: &mut dyn Disk) {
        disk.save(Table::State, PROGRESS, &(&self.from, self.to.beyond(&self.from), self.through));
    }
}

pub(super) struct Records {
    role: Role,
    device: DeviceId,
    progress: Progress,
    /// What is left of the updates between `from` and `to`, and all that are beyond `to`.
    folding: Batch,
    gathered: Batch,
    gathered_count: usize,
    /// Records to which an edit came before the create. Their first row is started by an edit.
    early: BTreeSet<RecordId>,
    /// Those whose row has been dropped, or with such an edit in a part of the log that was skipped.
    unknowable: BTreeSet<RecordId>,
}

fn hour(now: Millis) -> u32 {
    (now.0 / Millis::hours(1).0) as u32
}

/// A [`Row`], with only as much of its record decoded as those updates need.
fn open_row<'a, 'u>(row: &'a [u8], updates: impl Iterator<Item = &'u Arc<Update>>) -> Option<(u32, Excerpt<'a>)> {
    open_row_with(row, updates, |_| false)
}

fn open_row_with<'a, 'u>(
    row: &'a [u8],
    updates: impl Iterator<Item = &'u Arc<Update>>,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> Option<(u32, Excerpt<'a>)> {
    let (hour, record) = postcard::take_from_bytes(row).ok()?;
    Some((hour, Excerpt::open_with(record, updates.map(Arc::as_ref), is_wanted)?))
}

impl Records {
    /// Also returns the updates that have come since the present batch was begun.
    pub fn open(disk: &dyn Disk, log: &Log, role: Role, device: DeviceId) -> (Self, Vec<Update>) {
        let progress = Progress::load(disk);
        const SURE: &str = "the index is folded whenever the log comes to doubt an update";
        let recent = log.since(disk, &progress.to, |_| true).expect(SURE);
        let mut folding = Batch::new();
        if progress.from != progress.to {
            let is_recent: BTreeSet<_> = recent.iter().map(|update| update.id).collect();
            // The recent updates are read again, since advice depends on all that is still to be applied.
            let unfolded = log.since(disk, &progress.from, |update| Some(update.record()) > progress.through);
            for update in unfolded.expect(SURE).into_iter().filter(|update| !is_recent.contains(&update.id)) {
                folding.entry(update.record()).or_default().push(Arc::new(update));
            }
        }
        let unknowable = disk.load(Table::State, UNKNOWABLE).unwrap_or_default();
        let early = log.early().clone();
        (Self { role, device, progress, folding, gathered: Batch::new(), gathered_count: 0, early, unknowable }, recent)
    }

    pub fn gather(&mut self, log: &Log, update: &Arc<Update>) {
        let id = update.record();
        self.early.extend(log.is_early(id).then_some(id));
        self.gathered.entry(id).or_default().push(update.clone());
        self.gathered_count += 1;
    }

    pub fn device(&self) -> DeviceId {
        self.device
    }

    /// What is left of the present batch.
    pub fn folding(&self) -> impl Iterator<Item = &Arc<Update>> {
        self.folding.values().flatten()
    }

    pub fn strip_folding(&mut self, stripped: impl Fn(&Update) -> Option<Update>) {
        for update in self.folding.values_mut().flatten() {
            stripped(update).into_iter().for_each(|stripped| *update = Arc::new(stripped));
        }
    }

    /// Quicker than `get`, and true whenever that finds the record.
    pub fn may_have(&self, disk: &dyn Disk, id: RecordId) -> bool {
        self.folding.contains_key(&id) || self.gathered.contains_key(&id) || Self::has_row(disk, id)
    }

    pub fn has_row(disk: &dyn Disk, id: RecordId) -> bool {
        disk.get(Table::Records, &id.to_key()).is_some()
    }

    pub fn backlog(&self) -> usize {
        self.folding.len() + self.gathered_count
    }

    pub fn is_between_batches(&self) -> bool {
        self.progress.from == self.progress.to
    }

    /// What the rows are as of, once the present batch has been folded.
    pub fn batch_end(&self) -> &VersionVector {
        &self.progress.to
    }

    pub fn is_as_of(&self, vector: &VersionVector) -> bool {
        self.progress.from == *vector
    }

    pub fn has_work(&self) -> bool {
        !self.is_between_batches() || self.gathered_count >= GATHER
    }

    /// Merges `updates` into a record's row. A record whose past is not here stays absent.
    fn merged(&self, id: RecordId, row: Option<Record>, updates: Option<&Vec<Arc<Update>>>) -> Option<Record> {
        let Some(updates) = updates else { return row };
        let starts = self.starts_with(id, &updates[0], self.early.contains(&id));
        let mut record = row.or_else(|| starts.then(Record::default))?;
        updates.iter().for_each(|update| record.apply(update));
        Some(record)
    }

    /// Whether a record that has no row gets one from a batch of updates that begins with `first`.
    fn starts_with(&self, id: RecordId, first: &Update, is_early: bool) -> bool {
        if self.role == Role::Shelter {
            true
        } else if self.role.is_vehicle() && id.writer.device != self.device {
            false
        } else if is_early {
            !self.unknowable.contains(&id)
        } else {
            first.is_create()
        }
    }

    /// Among `updates` that are about to be gathered, visits each that may replace a name, with its offset and with the
    /// fields that it changes as they were before it. It skips those whose records are not here.
    ///
    /// It reads each record once, and has only one in memory at a time.
    pub fn each_renaming<'a>(
        &self,
        disk: &dyn Disk,
        log: &Log,
        updates: &[&'a Arc<Update>],
        mut visit: impl FnMut(usize, &'a Update, &Record),
    ) {
        let mut by_record: Vec<_> = updates.iter().copied().enumerate().collect();
        by_record.sort_by_key(|(_, update)| update.record());
        for run in by_record.chunk_by(|(_, one), (_, next)| one.record() == next.record()) {
            let Some(last) = run.iter().rposition(|(_, update)| replaced_name_fields(update).next().is_some()) else {
                continue;
            };
            let id = run[0].1.record();
            let (unfolded, row) =
                ([&self.folding, &self.gathered].map(|batch| batch.get(&id)), disk.get(Table::Records, &id.to_key()));
            let all = unfolded.into_iter().flatten().flatten().chain(run.iter().map(|&(_, update)| update));
            let folded = row.and_then(|row| Some(open_row(&row, all)?.1.record));
            let record = self.merged(id, self.merged(id, folded, self.folding.get(&id)), self.gathered.get(&id));
            let first = self.gathered.get(&id).map_or(run[0].1, |gathered| &gathered[0]);
            let starts = self.starts_with(id, first, self.early.contains(&id) || log.is_early(id));
            let Some(mut record) = record.or_else(|| starts.then(Record::default)) else { continue };
            for &(at, update) in &run[..=last] {
                visit(at, update, &record);
                record.apply(update);
            }
        }
    }

    fn row(disk: &dyn Disk, id: RecordId) -> Option<Row> {
        disk.load(Table::Records, &id.to_key())
    }

    pub fn get(&self, disk: &dyn Disk, id: RecordId) -> Option<Record> {
        self.with_unfolded(id, Self::row(disk, id).map(|(_, record)| record))
    }

    /// As `get`, but it need decode only the fields that are wanted.
    pub fn excerpt<T>(
        &self,
        disk: &dyn Disk,
        id: RecordId,
        is_wanted: impl Fn(&[u8]) -> bool,
        read: impl FnOnce(Excerpt) -> Option<T>,
    ) -> Option<T> {
        let Some(row) = disk.get(Table::Records, &id.to_key()) else {
            return read(self.with_unfolded(id, None)?.into());
        };
        let unfolded = || [&self.folding, &self.gathered].into_iter().filter_map(|batch| batch.get(&id)).flatten();
        let Some((_, mut excerpt)) = open_row_with(&row, unfolded(), is_wanted) else {
            disk.report_undecodable(Table::Records, &id.to_key());
            return None;
        };
        unfolded().for_each(|update| excerpt.record.apply(update));
        read(excerpt)
    }

    fn with_unfolded(&self, id: RecordId, folded: Option<Record>) -> Option<Record> {
        self.merged(id, self.merged(id, folded, self.folding.get(&id)), self.gathered.get(&id))
    }

    pub fn find(disk: &dyn Disk, is_wanted: impl Fn(RecordId, &Record) -> bool) -> Vec<RecordId> {
        let mut found = Vec::new();
        disk.each(Table::Records, &[], |key, (_, record): Row| {
            found.extend(RecordId::from_key(key).filter(|&id| is_wanted(id, &record)));
        });
        found
    }

    /// Starts on what has gathered. `vector` is the log's.
    pub fn begin_batch(&mut self, disk: &mut dyn Disk, vector: &VersionVector) {
        assert!(self.is_between_batches() && self.folding.is_empty());
        (self.folding, self.gathered_count) = (std::mem::take(&mut self.gathered), 0);
        self.progress.to = vector.clone();
        self.progress.save(disk);
    }

    /// Folds a few rows, in key order, which the disk likes.
    pub fn step(&mut self, disk: &mut dyn Disk, now: Millis) {
        let (mut effort, mut merged) = (0, Vec::new());
        while effort < 4 * ROWS_A_STEP
            && let Some((id, updates)) = self.folding.pop_first()
        {
            let is_new = updates[0].is_create() && !self.early.contains(&id);
            let row = if is_new { None } else { disk.get(Table::Records, &id.to_key()) };
            let stored = row.as_ref().and_then(|row| open_row(row, updates.iter()));
            let starts = self.starts_with(id, &updates[0], self.early.contains(&id));
            if let Some((rank, mut excerpt)) = stored.or_else(|| starts.then(Default::default)) {
                updates.iter().for_each(|update| excerpt.record.apply(update));
                effort += 3 + excerpt.field_count() / 16;
                merged.clear();
                merged.extend(encode(&hour(now).max(rank)));
                excerpt.encode(&mut merged);
                self.save_if_it_fits(disk, id, &merged);
            }
            self.progress.through = Some(id);
        }
        if self.folding.is_empty() {
            (self.progress.from, self.progress.through) = (self.progress.to.clone(), None);
        }
        self.progress.save(disk);
    }

    /// A small device's index has only what fits. A row that cannot be brought up to date must go.
    fn save_if_it_fits(&mut self, disk: &mut dyn Disk, id: RecordId, row: &[u8]) {
        if self.role == Role::Shelter || Budget::of(disk).has_room_to_index(row.len() as u64) {
            return disk.put(Table::Records, &id.to_key(), row);
        }
        self.forget(disk, id, self.early.contains(&id));
    }

    /// Nothing of the record may be left to fold. Later updates do not start it again.
    pub fn forget(&mut self, disk: &mut dyn Disk, id: RecordId, is_early: bool) {
        disk.delete(Table::Records, &id.to_key());
        self.early.extend(is_early.then_some(id));
        if is_early && self.unknowable.insert(id) {
            disk.save(Table::State, UNKNOWABLE, &self.unknowable);
        }
    }

    /// Puts in a record that is exact as of the log's vector. Nothing may be left to fold.
    pub fn adopt(&mut self, disk: &mut dyn Disk, id: RecordId, record: Record, rank: Millis) {
        assert_eq!(self.backlog(), 0);
        disk.save(Table::Records, &id.to_key(), &(hour(rank), record));
    }

    pub fn clear(&mut self, disk: &mut dyn Disk, log: &Log) {
        (self.folding, self.gathered, self.gathered_count) = Default::default();
        (self.early, self.unknowable) = (log.early().clone(), log.early().clone());
        self.progress = Progress { from: log.vector().clone(), to: log.vector().clone(), through: None };
        disk.clear(Table::Records, &[]);
        disk.save(Table::State, UNKNOWABLE, &self.unknowable);
        self.progress.save(disk);
    }

    /// Forgets the records that have been quiet for longest, until the rest take `bytes`.
    /// Those that are `local` have half of that to themselves. Returns whether it has finished.
    pub fn trim(&mut self, disk: &mut dyn Disk, bytes: u64, local: impl Fn(RecordId) -> bool) -> bool {
        let mut rows = Vec::new();
        disk.scan(Table::Records, &[], &mut |key, value| {
            if let (Some(id), Some(hour)) = (RecordId::from_key(key), decode::<u32>(value)) {
                rows.push((hour, id, (key.len() + value.len()) as u32));
            }
            true
        });
        rows.sort_unstable_by(|a, b| b.cmp(a));
        let mut kept = 0;
        let mut fits = |size: u32, limit| {
            let fits = kept + u64::from(size) <= limit;
            kept += if fits { u64::from(size) } else { 0 };
            fits
        };
        rows.retain(|&(_, id, size)| !(local(id) && fits(size, bytes / 2)));
        rows.retain(|&(_, _, size)| !fits(size, bytes));
        let unknowable = self.unknowable.len();
        for &(_, id, _) in rows.iter().rev().take(ROWS_A_TRIM) {
            disk.delete(Table::Records, &id.to_key());
            // An early record would otherwise be started afresh by its next update.
            self.unknowable.extend(self.early.get(&id));
        }
        if self.unknowable.len() > unknowable {
            disk.save(Table::State, UNKNOWABLE, &self.unknowable);
        }
        rows.len() <= ROWS_A_TRIM
    }

    /// The records in a range of ids that have updates which are not in their rows yet. One may come twice.
    fn unfolded(
        &self,
        after: Option<RecordId>,
        through: Option<RecordId>,
    ) -> impl Iterator<Item = (&RecordId, &Vec<Arc<Update>>)> {
        let range = (after.map_or(Unbounded, Excluded), through.map_or(Unbounded, Included));
        self.folding.range(range).chain(self.gathered.range(range))
    }

    /// Visits each record after `after` once, until it has read about `bytes`. Returns how far it got, if not to the end.
    /// `visit` must not use the disk.
    pub fn each_after(
        &self,
        disk: &dyn Disk,
        after: Option<RecordId>,
        mut bytes: usize,
        mut visit: impl FnMut(RecordId, Record),
    ) -> Option<RecordId> {
        let (mut visited, mut through) = (Vec::new(), None);
        let mut visit = |id, row| self.with_unfolded(id, row).into_iter().for_each(|record| visit(id, record));
        disk.scan(Table::Records, &after.unwrap_or_default().to_key(), &mut |key, value| {
            let Some(id) = RecordId::from_key(key).filter(|&id| Some(id) > after) else { return true };
            visit(id, decode(value).map(|(_, record): Row| record));
            visited.push(id);
            bytes = bytes.saturating_sub(value.len());
            through = (bytes == 0).then_some(id);
            through.is_none()
        });
        let rowless = self.unfolded(after, through).map(|(&id, _)| id).filter(|id| visited.binary_search(id).is_err());
        BTreeSet::from_iter(rowless).into_iter().for_each(|id| visit(id, None));
        through
    }

    /// Up to `limit` records of one kind, in order, and the id to go on from if there may be more. It skips the
    /// records of any device that is not wanted, without reading them.
    pub fn page(
        &self,
        disk: &dyn Disk,
        kind: Kind,
        is_wanted: impl Fn(DeviceId) -> bool,
        after: Option<RecordId>,
        limit: usize,
    ) -> (Vec<RecordId>, Option<RecordId>) {
        let is_of_kind = |origin: Option<Origin>| origin.is_some_and(|origin| origin.kind == kind);
        let (mut ids, mut effort, mut next) = (BTreeSet::new(), 0, None);
        let mut seek = Some(after.unwrap_or_default());
        while let Some(from) = seek.take().filter(|_| next.is_none()) {
            disk.scan(Table::Records, &from.to_key(), &mut |key, value| {
                let Some(id) = RecordId::from_key(key).filter(|&id| id > from) else { return true };
                if is_wanted(id.writer.device) {
                    ids.extend(is_of_kind(decode(value).and_then(|(_, origin): (u32, _)| origin)).then_some(id));
                    effort += 1;
                } else {
                    seek = Some(RecordId { writer: Writer { incarnation: u32::MAX, ..id.writer }, seq: u32::MAX });
                    effort += ROWS_A_SEEK;
                }
                next = seek.or(Some(id)).filter(|_| ids.len() >= limit || effort >= MAX_LIST_SCAN);
                next.is_none() && seek.is_none()
            });
        }
        let created = self
            .unfolded(after, next)
            .filter(|(_, updates)| updates.iter().any(|it| is_of_kind(it.origin()) || it.settles().is_some()));
        ids.extend(created.map(|(&id, _)| id).filter(|id| is_wanted(id.writer.device)));
        if ids.len() > limit {
            next = ids.iter().nth(limit - 1).copied();
        }
        (ids.into_iter().take(limit).collect(), next)
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::{Target, Timestamp, UpdateId};

    use super::*;

    #[test]
    fn a_page_of_one_devices_records_skips_the_rows_of_the_others() {
        let (mut disk, log) = (MemoryDisk::new(1 << 30), Log::default());
        let (mut records, _) = Records::open(&disk, &log, Role::Shelter, DeviceId(1));
        let id = |device, seq| RecordId { writer: Writer { device: DeviceId(device), incarnation: 7 }, seq };
        let origin = Some(Origin { kind: Kind::Person, about: None, at: Timestamp(0) });
        for id in (1..=300).flat_map(|device| (1..=100).map(move |seq| id(device, seq))) {
            records.adopt(&mut disk, id, Record { origin, ..Record::default() }, Millis(0));
        }
        let page = records.page(&disk, Kind::Person, |device| device.0 == 250, None, 500);
        assert_eq!(page, ((1..=100).map(|seq| id(250, seq)).collect(), None));
    }

    #[test]
    fn an_edit_to_a_record_that_never_comes_is_trimmed_and_not_started_again() {
        let (mut disk, log) = (MemoryDisk::new(1 << 20), Log::default());
        let (mut records, _) = Records::open(&disk, &log, Role::Handheld, DeviceId(1));
        let id = RecordId { seq: 9, ..RecordId::default() };
        let edit = |seq| {
            let (id, target) = (UpdateId { seq, ..id }, Target::Edit(id));
            Arc::new(Update { id, at: Timestamp(0), target, changes: vec![], replaces: vec![], body: None })
        };
        records.early.insert(id);
        records.gather(&log, &edit(1));
        records.begin_batch(&mut disk, log.vector());
        records.step(&mut disk, Millis(0));
        assert!(records.get(&disk, id).is_some());

        records.trim(&mut disk, 0, |_| true);
        assert_eq!(disk.bytes(Table::Records), 0);
        records.gather(&log, &edit(2));
        assert_eq!(records.get(&disk, id), None);
    }
}
