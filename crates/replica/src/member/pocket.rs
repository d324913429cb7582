//! The pocket: the records that this device wrote, and its loans, exactly as of one vector.
//!
//! A refresh is one row in a journal, however many records it touches. They are folded in later.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_names::{Likeness, Mention, NameList};
use floodline_record::{Action, Body, DeviceId, Record, RecordId, Timestamp, Update, UpdateId};
use serde::{Deserialize, Serialize};

use super::loans::Loans;
use super::{Spares, Tail, amounts, blind_edits};
use crate::index::MAX_ABOUT_DEPTH;
use crate::link::message::{Contents, Refresh, Subscribe};
use crate::storage::rows::{Rows, decode, encode, number_in};
use crate::version::{Heads, Stream, Vector};

pub(super) const CUT: &[u8] = b"pocket";
/// The list of names is thrown away once it has doubled, and grown by this many, since most may be stale.
const MAX_STALE_NAMES: usize = 1024;
const MAX_JOURNAL_BYTES: u64 = 48 << 10;

/// How much of a record's past the pocket's copy has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Grip {
    Exact,
    /// All that this device knows of, but a hub has yet to confirm that there is no more.
    Unconfirmed,
    /// It has this device's own edits and awaits a copy. It was edited without being seen, or written on a lost disk,
    /// or its create came without the record that it is about.
    Blind,
    /// Exact, but only here because it was shown.
    Lent,
}

impl Grip {
    /// Whether others' edits are applied. They may depend on parts of the record that the copy lacks.
    pub fn follows(self) -> bool {
        self != Self::Blind
    }

    /// A copy that does not follow lacks others' amounts, but the device's own stocktake says what they came to.
    pub fn apply(self, record: &mut Record, update: &Update) {
        record.apply(update);
        for change in update.changes.iter().filter(|it| !self.follows() && !matches!(it.action, Action::Add(_))) {
            record.fields.entry(change.field.clone()).and_modify(|field| field.added = change.absorbed);
        }
    }
}

/// What the pocket is exact as of.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub vector: Vector,
    pub frontier: Vector,
    /// The devices that had all of it on disk.
    pub witnesses: Vec<DeviceId>,
    /// This device's own writes that the vector includes.
    pub heads: Heads,
    pub written: BTreeMap<Stream, Timestamp>,
    pub tail: Option<Tail>,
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
    pub(super) loans: Loans,
    unfolded: BTreeMap<RecordId, Vec<Arc<Update>>>,
    /// Records whose bodies may include some that are no longer needed.
    unswept: BTreeSet<RecordId>,
    pages: u64,
    /// Every name that the records have had since a search first needed them, and how many there were then.
    names: Option<(NameList, usize)>,
    /// One request reads its record several times, and a busy record has hundreds of updates in the journal.
    last_read: Cell<Option<Merged>>,
}

/// A record's row, merged with the first `count` of its unfolded updates.
struct Merged {
    id: RecordId,
    row: Vec<u8>,
    count: usize,
    grip: Grip,
    record: Record,
}

/// About the most that an update adds to a pocket.
pub(crate) fn pocket_bytes(update: &Update) -> u64 {
    (encode(update).len() + 16 * (update.changes.len() + update.replaces.len()) + 64) as u64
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
            loans: Loans::open(disk),
            unfolded: BTreeMap::new(),
            unswept: BTreeSet::new(),
            pages: 0,
            names: None,
            last_read: Cell::new(None),
        };
        disk.each(Table::Pocket, &[], |key, grip| pocket.kept.extend(RecordId::from_key(key).map(|id| (id, grip))));
        disk.each(Table::PocketJournal, &[], |key, page| {
            pocket.turn(page);
            pocket.pages = number_in(key) + 1;
        });
        pocket
    }

    pub fn has_cut(disk: &dyn Disk) -> bool {
        disk.get(Table::State, CUT).is_some()
    }

    /// So that a repair can tell a cut that is lost from one that has never been folded.
    pub fn save_first_cut(disk: &mut dyn Disk) {
        if !Self::has_cut(disk) {
            Spares::save_with_row(disk, CUT, &Cut::default());
        }
    }

    fn turn(&mut self, Page { refresh, replaced }: Page) {
        self.cut.tail = Tail::after(self.cut.tail.take(), &self.cut.vector, &refresh);
        if refresh.afresh {
            self.cut.vector = Vector::default();
        }
        for (stream, n, written) in refresh.grown {
            self.cut.vector.raise(stream, n);
            self.cut.written.insert(stream, written);
        }
        (self.cut.frontier, self.cut.witnesses) = (refresh.frontier, refresh.witnesses);
        self.cut.heads.merge(&refresh.heads);
        for update in refresh.updates {
            self.list_names(update.record(), update.names());
            self.unfolded.entry(update.record()).or_default().push(update);
        }
        for id in replaced {
            self.take_unfolded(id);
            self.unswept.insert(id);
        }
    }

    fn take_unfolded(&mut self, id: RecordId) -> Vec<Arc<Update>> {
        self.last_read.get_mut().take_if(|merged| merged.id == id);
        self.unfolded.remove(&id).unwrap_or_default()
    }

    fn write_page(&mut self, disk: &mut dyn Disk, page: Page) {
        disk.save(Table::PocketJournal, &self.pages.to_be_bytes(), &page);
        self.pages += 1;
        self.turn(page);
    }

    pub fn grip(&self, id: RecordId) -> Option<Grip> {
        self.kept.get(&id).copied()
    }

    pub(super) fn is_own(&self, update: UpdateId) -> bool {
        update.writer.device == self.device
    }

    /// Whether it is here for good: this device wrote to it, or about it.
    pub fn owns(&self, id: RecordId) -> bool {
        self.grip(id).is_some_and(|grip| grip != Grip::Lent)
    }

    /// All but the loans.
    pub fn records(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.held_with(|grip| grip != Grip::Lent)
    }

    pub fn with_loans(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.kept.keys().copied()
    }

    fn held_with(&self, wanted: fn(Grip) -> bool) -> impl Iterator<Item = RecordId> + '_ {
        self.kept.iter().filter(move |&(_, &grip)| wanted(grip)).map(|(&id, _)| id)
    }

    /// The records that only a copy can bring up to date.
    pub fn blind(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.held_with(|grip| !grip.follows())
    }

    pub fn subscription(&self) -> Subscribe {
        Subscribe {
            vector: self.cut.vector.clone(),
            frontier: self.cut.frontier.clone(),
            own: self.cut.heads.clone(),
            needs_copies: false,
            witnesses: self.cut.witnesses.clone(),
            past: None,
            beyond: Vec::new(),
            exact: self.held_with(|grip| grip == Grip::Exact).collect(),
            inexact: self.held_with(|grip| grip == Grip::Unconfirmed || !grip.follows()).collect(),
            lent: self.loans.latest_first(),
        }
    }

    /// Which updates are in the records that are exact. Nothing if one of them cannot be read.
    pub fn contents(&self, disk: &dyn Disk) -> Option<Contents> {
        let mut contents = Contents::default();
        for id in self.held_with(Grip::follows) {
            let record = self.get(disk, id)?;
            contents.unnamed.extend(record.last_edits().is_none().then_some((id, record.version.updates)));
            let lasts =
                record.last_edits().unwrap_or_default().iter().copied().chain(record.has_create().then_some(id));
            lasts.for_each(|last| contents.heads.add(last));
            record.horizons().for_each(|last| contents.horizons.raise(last.writer.device, last.seq));
        }
        Some(contents)
    }

    fn list_names<'a>(&mut self, id: RecordId, names: impl Iterator<Item = (&'a str, String)>) {
        if let Some((known, _)) = self.names.as_mut().filter(|_| self.kept.contains_key(&id)) {
            list(known, id, names);
        }
    }

    fn save(&mut self, disk: &mut dyn Disk, id: RecordId, grip: Grip, record: &Record) {
        let row = encode(&(grip, record));
        disk.put(Table::Pocket, &id.to_key(), &row);
        let was_own = self.kept.insert(id, grip).is_some_and(|old| old != Grip::Lent);
        if was_own && grip.follows() && record.origin.is_some() {
            blind_edits::forget(disk, id);
        }
        if grip == Grip::Lent {
            self.loans.weigh(id, row.len());
        } else if self.loans.end(id).is_some() {
            self.loans.save(disk);
        }
    }

    /// Starts keeping a record that is not yet kept.
    pub fn keep(&mut self, disk: &mut dyn Disk, id: RecordId, grip: Grip, record: &Record) {
        self.save(disk, id, grip, record);
        self.list_names(id, record.names());
    }

    /// Puts in a copy that is exact as of the cut, in place of whatever was here.
    pub fn replace(&mut self, disk: &mut dyn Disk, id: RecordId, grip: Grip, record: &Record) {
        if self.kept.contains_key(&id) {
            self.supersede(disk, vec![id]);
        }
        self.keep(disk, id, grip, record);
    }

    pub fn regrip(&mut self, disk: &mut dyn Disk, id: RecordId, grip: Grip) {
        if let Some(record) = self.get(disk, id) {
            self.replace(disk, id, grip, &record);
        }
    }

    pub fn release(&mut self, disk: &mut dyn Disk, records: Vec<RecordId>) {
        for &id in &records {
            self.kept.remove(&id);
            disk.delete(Table::Pocket, &id.to_key());
            Self::drop_bodies(disk, id);
        }
        self.supersede(disk, records);
    }

    /// What the journal has for these records no longer applies to their rows.
    fn supersede(&mut self, disk: &mut dyn Disk, mut replaced: Vec<RecordId>) {
        replaced.retain(|id| self.unfolded.contains_key(id));
        if !replaced.is_empty() {
            let (frontier, witnesses) = (self.cut.frontier.clone(), self.cut.witnesses.clone());
            self.write_page(disk, Page { refresh: Refresh { frontier, witnesses, ..Refresh::default() }, replaced });
        }
    }

    /// The record, what it is about, and so on, as far as there are copies here. Also says whether that is all of them.
    pub fn with_subjects(&self, disk: &dyn Disk, id: RecordId) -> (Vec<RecordId>, bool) {
        let (mut records, mut next) = (Vec::new(), Some(id));
        while let Some(id) = next.filter(|id| !records.contains(id)) {
            let is_here = records.len() <= MAX_ABOUT_DEPTH && self.grip(id).is_some_and(Grip::follows);
            let Some(record) = self.get(disk, id).filter(|_| is_here) else {
                return (records, false);
            };
            next = record.subject();
            records.push(id);
        }
        (records, true)
    }

    pub fn refresh(&mut self, disk: &mut dyn Disk, mut refresh: Refresh) {
        let mut replaced = Vec::new();
        for (id, record) in std::mem::take(&mut refresh.copies) {
            self.keep(disk, id, if self.grip(id) == Some(Grip::Lent) { Grip::Lent } else { Grip::Exact }, &record);
            replaced.push(id);
        }
        self.write_page(disk, Page { refresh, replaced });
    }

    /// The record as of the cut, without own writes that are beyond it.
    pub fn get(&self, disk: &dyn Disk, id: RecordId) -> Option<Record> {
        self.kept.get(&id)?;
        let row = disk.get(Table::Pocket, &id.to_key())?;
        let Some(updates) = self.unfolded.get(&id) else { return decode(&row).map(|(_, record): (Grip, _)| record) };
        let (count, (grip, mut record)) = match self.last_read.take() {
            Some(merged) if merged.id == id && merged.row == row => (merged.count, (merged.grip, merged.record)),
            _ => (0, decode(&row)?),
        };
        for update in updates[count..].iter().filter(|update| grip.follows() || self.is_own(update.id)) {
            grip.apply(&mut record, update);
        }
        self.last_read.set(Some(Merged { id, row, count: updates.len(), grip, record: record.clone() }));
        Some(record)
    }

    /// Mentions in kept records, loans included. Some may have gone stale.
    pub fn search(&mut self, disk: &dyn Disk, query: &str) -> Vec<(Mention, Likeness)> {
        self.names.take_if(|(names, built_with)| names.count() > 2 * *built_with + MAX_STALE_NAMES);
        let names = self.names.take().unwrap_or_else(|| {
            let mut names = NameList::default();
            for (id, record) in self.with_loans().filter_map(|id| Some((id, self.get(disk, id)?))) {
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
            let updates = self.take_unfolded(id);
            let (Some(mut record), Some(grip)) = (self.get(disk, id), self.grip(id)) else { continue };
            let mut noted = Vec::new();
            for update in updates.iter().filter(|update| grip.follows() || self.is_own(update.id)) {
                noted.extend(amounts::noted(&record, update).filter(|_| grip != Grip::Lent));
                grip.apply(&mut record, update);
            }
            amounts::save(disk, id, noted);
            if !updates.is_empty() {
                self.save(disk, id, grip, &record);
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
        Spares::save_with_row(disk, CUT, &self.cut);
        (0..std::mem::take(&mut self.pages)).for_each(|page| disk.delete(Table::PocketJournal, &page.to_be_bytes()));
    }

    pub fn drop_bodies(disk: &mut dyn Disk, record: RecordId) {
        disk.clear(Table::PocketBodies, &record.to_key());
    }

    /// How much more room the pocket would take with this copy of a record.
    pub fn growth(disk: &dyn Disk, id: RecordId, copy: &Record) -> u64 {
        let old = disk.get(Table::Pocket, &id.to_key()).map_or(0, |row| row.len());
        crate::storage::rows::encode(copy).len().saturating_sub(old) as u64
    }

    pub fn put_body(disk: &mut dyn Disk, record: RecordId, id: UpdateId, body: &Body) {
        disk.save(Table::PocketBodies, &body_key(record, id), body);
    }

    pub fn body(disk: &dyn Disk, record: RecordId, id: UpdateId) -> Option<Body> {
        disk.load(Table::PocketBodies, &body_key(record, id))
    }

    /// Those that it has of some bodies whose records are not known.
    pub fn find_bodies(disk: &dyn Disk, ids: &[UpdateId]) -> BTreeMap<UpdateId, Body> {
        // A create's id is its record's. Only an edit needs a search.
        let mut found: BTreeMap<_, _> = ids.iter().filter_map(|&id| Some((id, Self::body(disk, id, id)?))).collect();
        let others: Vec<_> = ids.iter().filter(|id| !found.contains_key(id)).map(|&id| (id, id.to_key())).collect();
        if !others.is_empty() {
            for key in disk.keys(Table::PocketBodies, &[]) {
                let id = others.iter().find(|(_, suffix)| key.ends_with(suffix)).map(|&(id, _)| id);
                found.extend(id.and_then(|id| Some((id, disk.load(Table::PocketBodies, &key)?))));
            }
        }
        found
    }

    pub fn body_ids(&self, disk: &dyn Disk, record: RecordId) -> Vec<UpdateId> {
        let prefix = record.to_key();
        disk.keys(Table::PocketBodies, &prefix)
            .iter()
            .filter_map(|key| UpdateId::from_key(&key[prefix.len()..]))
            .collect()
    }

    /// Whether the pocket's copy of a record is as good as a hub's.
    pub fn keeps(&self, id: RecordId) -> bool {
        matches!(self.grip(id), Some(Grip::Exact | Grip::Unconfirmed))
    }
}
