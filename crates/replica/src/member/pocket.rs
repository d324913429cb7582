//! The pocket: the records that this device wrote, exactly as of one vector.
//!
//! A refresh is one row in a journal, however many records it touches. They are folded in later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_names::{Mention, NameList};
use floodline_record::{Body, DeviceId, Record, RecordId, Timestamp, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::link::message::{Refresh, Subscribe};
use crate::rows::{Rows, encode, number_in};
use crate::vector::{Heads, Stream, Vector};

const CUT: &[u8] = b"pocket";
/// The list of names is thrown away once it has doubled, and grown by this many, since most may be stale.
const MAX_STALE_NAMES: usize = 1024;
const MAX_JOURNAL_BYTES: u64 = 48 << 10;

/// How much of a record's past the pocket's copy has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Grip {
    Exact,
    /// All that this device knows of, but a hub has yet to confirm that there is no more.
    Unconfirmed,
    /// It was edited without being seen. Only this device's own values are in it.
    Blind,
}

/// What the pocket is exact as of.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub vector: Vector,
    pub frontier: Vector,
    /// The devices that had all of it on disk.
    pub witnesses: Vec<DeviceId>,
    /// What the pocket once had, and has given up on. Clients' tokens may still name it.
    pub forsaken: Vector,
    /// This device's own writes that the vector includes.
    pub heads: Heads,
    pub written: BTreeMap<Stream, Timestamp>,
}

/// A row of the journal. `replaced` records have a newer row of their own, or none.
#[derive(Serialize, Deserialize)]
struct Page {
    refresh: Refresh,
    replaced: Vec<RecordId>,
}

pub(crate) struct Pocket {
    device: DeviceId,
    pub cut: Cut,
    kept: BTreeMap<RecordId, Grip>,
    unfolded: BTreeMap<RecordId, Vec<Arc<Update>>>,
    /// Records whose bodies may include some that are no longer needed.
    unswept: BTreeSet<RecordId>,
    pages: u64,
    /// Every name that the records have had since a search first needed them, and how many there were then.
    names: Option<(NameList, usize)>,
}

/// About the most that an update adds to a pocket.
pub(crate) fn pocket_bytes(update: &Update) -> u64 {
    (encode(update).len() + 16 * update.changes.len() + 64) as u64
}

fn body_key(record: RecordId, id: UpdateId) -> Vec<u8> {
    [record.to_key(), id.to_key()].concat()
}

pub(crate) fn list<'a>(list: &mut NameList, record: RecordId, names: impl Iterator<Item = (&'a str, String)>) {
    names.for_each(|(field, name)| list.add(Mention { record, field: field.into(), name }));
}

impl Pocket {
    pub fn open(disk: &dyn Disk, device: DeviceId) -> Self {
        let cut = disk.load(Table::State, CUT).unwrap_or_default();
        let mut pocket = Self {
            device,
            cut,
            kept: BTreeMap::new(),
            unfolded: BTreeMap::new(),
            unswept: BTreeSet::new(),
            pages: 0,
            names: None,
        };
        disk.each(Table::Pocket, &[], |key, grip| pocket.kept.extend(RecordId::from_key(key).map(|id| (id, grip))));
        disk.each(Table::PocketJournal, &[], |key, page| {
            pocket.turn(page);
            pocket.pages = number_in(key) + 1;
        });
        pocket
    }

    fn turn(&mut self, Page { refresh, replaced }: Page) {
        if refresh.afresh {
            self.cut.forsaken.merge(&std::mem::take(&mut self.cut.vector));
        }
        for (stream, n, written) in refresh.grown {
            self.cut.vector.raise(stream, n);
            self.cut.written.insert(stream, written);
        }
        (self.cut.frontier, self.cut.witnesses) = (refresh.frontier, refresh.witnesses);
        self.cut.heads.merge(&refresh.heads);
        for update in refresh.updates {
            self.names.iter_mut().for_each(|(names, _)| list(names, update.record(), update.names()));
            self.unfolded.entry(update.record()).or_default().push(update);
        }
        for id in replaced {
            self.unfolded.remove(&id);
            self.unswept.insert(id);
        }
    }

    fn write_page(&mut self, disk: &mut dyn Disk, page: Page) {
        disk.save(Table::PocketJournal, &self.pages.to_be_bytes(), &page);
        self.pages += 1;
        self.turn(page);
    }

    pub fn grip(&self, id: RecordId) -> Option<Grip> {
        self.kept.get(&id).copied()
    }

    pub fn records(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.kept.keys().copied()
    }

    pub fn subscription(&self) -> Subscribe {
        let (exact, inexact) = self.records().partition(|&id| self.grip(id) == Some(Grip::Exact));
        Subscribe {
            vector: self.cut.vector.clone(),
            witnesses: self.cut.witnesses.clone(),
            exact,
            inexact,
            beyond: Vec::new(),
            glimpsed: Vec::new(),
        }
    }

    /// Starts keeping a record that is not yet kept.
    pub fn keep(&mut self, disk: &mut dyn Disk, id: RecordId, grip: Grip, record: &Record) {
        self.names.iter_mut().for_each(|(names, _)| list(names, id, record.names()));
        disk.save(Table::Pocket, &id.to_key(), &(grip, record));
        self.kept.insert(id, grip);
    }

    pub fn release(&mut self, disk: &mut dyn Disk, id: RecordId) {
        if self.kept.remove(&id).is_some() {
            disk.delete(Table::Pocket, &id.to_key());
            Self::drop_bodies(disk, id);
            let (frontier, witnesses) = (self.cut.frontier.clone(), self.cut.witnesses.clone());
            let refresh = Refresh { frontier, witnesses, ..Refresh::default() };
            self.write_page(disk, Page { refresh, replaced: vec![id] });
        }
    }

    pub fn refresh(&mut self, disk: &mut dyn Disk, mut refresh: Refresh) {
        refresh.updates.retain(|update| self.kept.contains_key(&update.record()));
        let mut replaced = Vec::new();
        for (id, record) in std::mem::take(&mut refresh.copies) {
            self.keep(disk, id, Grip::Exact, &record);
            replaced.push(id);
        }
        self.write_page(disk, Page { refresh, replaced });
    }

    /// The record as of the cut, without own writes that are beyond it.
    pub fn get(&self, disk: &dyn Disk, id: RecordId) -> Option<Record> {
        self.kept.get(&id)?;
        let (grip, mut record): (Grip, Record) = disk.load(Table::Pocket, &id.to_key())?;
        for update in self.unfolded.get(&id).into_iter().flatten() {
            // Another's edit may depend on parts of the record that are not here, so it cannot be shown.
            // What it replaces is stale all the same.
            if grip == Grip::Blind && update.id.writer.device != self.device {
                record.drop_replaced(update);
            } else {
                record.apply(update);
            }
        }
        Some(record)
    }

    /// Mentions in kept records. Some may have gone stale.
    pub fn search(&mut self, disk: &dyn Disk, query: &str) -> Vec<(Mention, f32)> {
        let names = self.names.take().unwrap_or_else(|| {
            let mut names = NameList::default();
            for (id, record) in self.records().filter_map(|id| Some((id, self.get(disk, id)?))) {
                list(&mut names, id, record.names());
            }
            let count = names.count();
            (names, count)
        });
        self.names.insert(names).0.search(query)
    }

    /// Folds the journal in, if it has grown long. `is_beyond` tells own writes that the cut does not include yet.
    pub fn tidy(&mut self, disk: &mut dyn Disk, is_beyond: impl Fn(UpdateId) -> bool) {
        if disk.bytes(Table::PocketJournal) >= MAX_JOURNAL_BYTES.min(disk.capacity() / 128) {
            self.fold(disk, is_beyond);
        }
    }

    pub fn fold(&mut self, disk: &mut dyn Disk, is_beyond: impl Fn(UpdateId) -> bool) {
        let touched: BTreeSet<_> = self.unfolded.keys().chain(&self.unswept).copied().collect();
        for id in touched {
            let (Some(record), Some(grip)) = (self.get(disk, id), self.grip(id)) else { continue };
            let updates = self.unfolded.remove(&id).unwrap_or_default();
            if !updates.is_empty() {
                disk.save(Table::Pocket, &id.to_key(), &(grip, &record));
            }
            if self.unswept.contains(&id) || updates.iter().any(|update| !update.replaces.is_empty()) {
                let needed = record.bodies();
                for body in
                    self.body_ids(disk, id).into_iter().filter(|&body| !needed.contains_key(&body) && !is_beyond(body))
                {
                    disk.delete(Table::PocketBodies, &body_key(id, body));
                }
            }
        }
        self.names.take_if(|(names, built_with)| names.count() > 2 * *built_with + MAX_STALE_NAMES);
        self.unfolded.clear();
        self.unswept.clear();
        disk.save(Table::State, CUT, &self.cut);
        (0..std::mem::take(&mut self.pages)).for_each(|page| disk.delete(Table::PocketJournal, &page.to_be_bytes()));
    }

    pub fn drop_bodies(disk: &mut dyn Disk, record: RecordId) {
        disk.clear(Table::PocketBodies, &record.to_key());
    }

    /// How much more room the pocket would take with this copy of a record.
    pub fn growth(disk: &dyn Disk, id: RecordId, copy: &Record) -> u64 {
        let old = disk.get(Table::Pocket, &id.to_key()).map_or(0, |row| row.len());
        crate::rows::encode(copy).len().saturating_sub(old) as u64
    }

    pub fn put_body(disk: &mut dyn Disk, record: RecordId, id: UpdateId, body: &Body) {
        disk.save(Table::PocketBodies, &body_key(record, id), body);
    }

    pub fn body(disk: &dyn Disk, record: RecordId, id: UpdateId) -> Option<Body> {
        disk.load(Table::PocketBodies, &body_key(record, id))
    }

    pub fn body_ids(&self, disk: &dyn Disk, record: RecordId) -> Vec<UpdateId> {
        let prefix = record.to_key();
        disk.keys(Table::PocketBodies, &prefix)
            .iter()
            .filter_map(|key| UpdateId::from_key(&key[prefix.len()..]))
            .collect()
    }
}
