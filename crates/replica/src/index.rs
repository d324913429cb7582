//! Every record's merged summaries, and the names in them. It is derived from the log.
//!
//! A shelter's index is complete. A handheld keeper's has what fits, and a vehicle's only what its own
//! crew has written. A record that is present is always exact: it has every update that the log has had.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_names::{Mention, NameIndex};
use floodline_record::{DeviceId, Kind, Origin, Record, RecordId, Update};
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::log::Log;
use crate::rows::{Rows, decode};
use crate::vector::Vector;

/// The vector up to which the rows are merged. What is beyond it is merged again at a start.
const MERGED: &[u8] = b"merged";
const UNKNOWABLE: &[u8] = b"unknowable";
/// Merged records stay in memory until there are this many, so that a busy one is not rewritten at every edit.
const MAX_UNSAVED: usize = 256;
const MAX_UNSAVED_UPDATES: usize = 2048;
/// A page of a list ends after this many rows, found or not, so that it never takes long.
const MAX_LIST_SCAN: usize = 50_000;
const MAX_ABOUT_DEPTH: usize = 8;

/// A search result. Without its record it is only a lead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Match {
    pub record: RecordId,
    pub field: String,
    pub name: String,
    pub score: f32,
    pub copy: Option<Record>,
}

pub(crate) struct Index {
    role: Role,
    device: DeviceId,
    names: NameIndex,
    unsaved: BTreeMap<RecordId, Record>,
    unsaved_updates: usize,
    /// Records with an edit in a part of the log that was skipped, though their create may come after it.
    unknowable: BTreeSet<RecordId>,
}

/// A row is the hour of its last change, on this device's steady clock, and then the record.
type Row = (u32, Record);

fn hour(now: Millis) -> u32 {
    (now.0 / Millis::hours(1).0) as u32
}

impl Index {
    pub fn open(disk: &mut dyn Disk, log: &mut Log, role: Role, device: DeviceId, now: Millis) -> Self {
        let mut index = Self {
            role,
            device,
            names: NameIndex::open(disk),
            unsaved: BTreeMap::new(),
            unsaved_updates: 0,
            unknowable: disk.load(Table::State, UNKNOWABLE).unwrap_or_default(),
        };
        let merged = disk.load(Table::State, MERGED).unwrap_or_default();
        let updates = log.since(disk, &merged, |_| true);
        index.merge(disk, log, &updates.iter().collect::<Vec<_>>(), now);
        index
    }

    pub fn is_complete(&self) -> bool {
        self.role == Role::Shelter
    }

    /// `updates` are all that the log has gained since the last call.
    pub fn merge(&mut self, disk: &mut dyn Disk, log: &Log, updates: &[&Update], now: Millis) {
        if !self.role.is_vehicle() {
            for update in updates {
                for (field, name) in update.names() {
                    self.names.add(Mention { record: update.record(), field: field.into(), name });
                }
            }
        }
        // In key order, which the disk likes, and one record at a time, which memory does.
        let mut sorted = updates.to_vec();
        sorted.sort_by_key(|update| update.record());
        self.unsaved_updates += updates.len();
        let saving = self.unsaved.len() + updates.len() > MAX_UNSAVED || self.unsaved_updates > MAX_UNSAVED_UPDATES;
        for updates in sorted.chunk_by(|a, b| a.record() == b.record()) {
            let id = updates[0].record();
            let Some(mut record) = self.take(disk, log, updates[0]) else { continue };
            updates.iter().for_each(|update| record.apply(update));
            if saving {
                disk.save(Table::Records, &id.to_key(), &(hour(now), record));
            } else {
                self.unsaved.insert(id, record);
            }
        }
        if saving {
            self.save(disk, log.vector(), now);
        }
    }

    /// The record that `update` is to be merged into, unless its past is not here.
    fn take(&mut self, disk: &dyn Disk, log: &Log, update: &Update) -> Option<Record> {
        let id = update.record();
        let early = log.is_early(id);
        if update.is_create() && !early {
            return (!self.role.is_vehicle() || id.writer.device == self.device).then(Record::default);
        }
        let stored = self.unsaved.remove(&id).or_else(|| Some(disk.load::<Row>(Table::Records, &id.to_key())?.1));
        stored.or_else(|| (early && !self.unknowable.contains(&id)).then(Record::default))
    }

    /// `vector` is the log's.
    pub fn save(&mut self, disk: &mut dyn Disk, vector: &Vector, now: Millis) {
        if self.unsaved_updates == 0 && disk.load::<Vector>(Table::State, MERGED).unwrap_or_default() == *vector {
            return;
        }
        for (id, record) in std::mem::take(&mut self.unsaved) {
            disk.save(Table::Records, &id.to_key(), &(hour(now), record));
        }
        self.names.flush(disk);
        self.unsaved_updates = 0;
        disk.save(Table::State, MERGED, vector);
    }

    pub fn get(&self, disk: &dyn Disk, id: RecordId) -> Option<Record> {
        self.unsaved.get(&id).cloned().or_else(|| Some(disk.load::<Row>(Table::Records, &id.to_key())?.1))
    }

    /// The record, if it may be shown: that takes the record that it is about as well.
    pub fn showable(&self, disk: &dyn Disk, id: RecordId) -> Option<Record> {
        let record = self.get(disk, id)?;
        (self.is_complete() || self.subjects(disk, &record).is_some()).then_some(record)
    }

    /// The record that this one is about, if its writer had seen it, and so on. Nothing if one is not here.
    pub fn subjects(&self, disk: &dyn Disk, record: &Record) -> Option<Vec<(RecordId, Record)>> {
        let seen = |record: &Record| record.origin?.about.filter(|about| about.seen).map(|about| about.record);
        let (mut subjects, mut next) = (Vec::new(), seen(record));
        while let Some(id) = next.filter(|_| subjects.len() < MAX_ABOUT_DEPTH) {
            let subject = self.get(disk, id)?;
            next = seen(&subject);
            subjects.push((id, subject));
        }
        Some(subjects)
    }

    /// Whether the log has had no update to this record, as far as can be told.
    pub fn has_had_nothing_of(&self, log: &Log, id: RecordId) -> bool {
        !log.is_early(id) && (self.is_complete() || !log.heads().has(id))
    }

    /// Takes in records that are exact as of the log's vector.
    pub fn adopt(&mut self, disk: &mut dyn Disk, log: &Log, records: Vec<(RecordId, Record)>, now: Millis) {
        for (id, record) in records {
            for (field, name) in record.names().filter(|_| !self.role.is_vehicle()) {
                self.names.add(Mention { record: id, field: field.into(), name });
            }
            self.unsaved.insert(id, record);
            self.unsaved_updates += 1;
        }
        self.save(disk, log.vector(), now);
    }

    /// The log has skipped ahead, so no record is exact any more. The names stay, as leads.
    pub fn start_over(&mut self, disk: &mut dyn Disk, log: &Log, now: Millis) {
        self.unsaved.clear();
        self.unknowable = log.early().clone();
        disk.clear(Table::Records, &[]);
        disk.save(Table::State, UNKNOWABLE, &self.unknowable);
        self.save(disk, log.vector(), now);
    }

    /// Forgets the records that have been quiet for longest, until the rest take `bytes`.
    /// Those that are `local` have half of that to themselves.
    pub fn trim(&mut self, disk: &mut dyn Disk, log: &Log, bytes: u64, local: impl Fn(RecordId) -> bool, now: Millis) {
        self.save(disk, log.vector(), now);
        let mut rows = Vec::new();
        disk.scan(Table::Records, &[], &mut |key, value| {
            // An early record that was forgotten would be started afresh by its next update.
            if let (Some(id), Some(hour)) = (RecordId::from_key(key), decode::<u32>(value))
                && !log.is_early(id)
            {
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
        rows.iter().for_each(|(_, id, _)| disk.delete(Table::Records, &id.to_key()));
    }

    pub fn trim_names(&mut self, disk: &mut dyn Disk, log: &Log, bytes: u64, now: Millis) {
        self.save(disk, log.vector(), now);
        self.names.trim(disk, bytes);
    }

    pub fn search(&self, disk: &dyn Disk, query: &str, limit: usize) -> Vec<Match> {
        let mut asked = limit + limit / 2 + 8;
        loop {
            let mentions = self.names.search(disk, query, asked);
            let exhausted = mentions.len() < asked || asked > 16 * limit + 256;
            let mut seen = BTreeSet::new();
            let current = mentions.into_iter().filter_map(|(Mention { record, field, name }, score)| {
                let copy = self.showable(disk, record).map(|copy| headline(copy, &field));
                let holds = copy.as_ref().is_none_or(|copy| copy.names_in(&field).any(|held| held == name));
                (holds && seen.insert((record, field.clone()))).then_some(Match { record, field, name, score, copy })
            });
            let matches: Vec<_> = current.take(limit).collect();
            if exhausted || matches.len() == limit {
                return matches;
            }
            asked *= 4;
        }
    }

    /// A page of records, and where the next one starts.
    pub fn list(
        &self,
        disk: &dyn Disk,
        kind: Kind,
        after: Option<RecordId>,
        limit: usize,
    ) -> (Vec<(RecordId, Record)>, Option<RecordId>) {
        let is_wanted = |origin: Option<Origin>| origin.is_some_and(|origin| origin.kind == kind);
        let (mut ids, mut scanned, mut next) = (BTreeSet::new(), 0, None);
        disk.scan(Table::Records, &after.unwrap_or_default().to_key(), &mut |key, value| {
            let id = RecordId::from_key(key);
            if id > after && decode(value).is_some_and(|(_, origin): (u32, _)| is_wanted(origin)) {
                ids.extend(id);
            }
            scanned += 1;
            next = id.filter(|_| ids.len() >= limit || scanned >= MAX_LIST_SCAN);
            next.is_none()
        });
        let unsaved = self.unsaved.iter().filter(|(_, record)| is_wanted(record.origin)).map(|(&id, _)| id);
        ids.extend(unsaved.filter(|&id| Some(id) > after && next.is_none_or(|next| id <= next)));
        if ids.len() > limit {
            next = ids.iter().nth(limit - 1).copied();
        }
        (ids.into_iter().take(limit).filter_map(|id| Some((id, self.showable(disk, id)?))).collect(), next)
    }
}

/// The record without the guests other than the one in `field`.
pub(crate) fn headline(mut record: Record, field: &str) -> Record {
    record.fields.retain(|name, _| **name == *field || !name.starts_with("guest/"));
    record
}
