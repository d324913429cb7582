//! The cache: the records that this device wrote, and its leases, exactly as of one vector.
//!
//! A refresh is one row in a journal, however many records it touches. They are folded in later.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_names::{Likeness, Mention, NameList};
use floodline_record::{Action, Body, DeviceId, Origin, Record, RecordId, Timestamp, Update, UpdateId};
use serde::{Deserialize, Serialize};

use super::leases::Leases;
use super::{Spares, Tail, amounts, blind_edits, replaced_bodies};
use crate::link::message::{Contents, Refresh, Subscribe};
use crate::storage::rows::{Rows, encode, number_in};
use crate::storage::stored_write::StoredBody;
use crate::version::{HighWaterMarks, Stream, VersionVector};

pub(super) const CUT: &[u8] = b"pocket";
/// The list of names is thrown away once it has doubled, and grown by this many, since most may be stale.
const MAX_STALE_NAMES: usize = 1024;
/// The journal spares the flash, but takes room until it is folded into the records at this size.
const MAX_JOURNAL_BYTES: u64 = 48 << 10;

/// How much of a record's past the cache's copy has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Pinning {
    Exact,
    /// All that this device knows of, but a hub has yet to confirm that there is no more.
    Unconfirmed,
    /// It has this device's own edits and awaits a copy. It was edited without being seen, or written on a lost disk,
    /// or its create came without the record that it is about.
    Blind,
    /// Exact, but only here because it was shown.
    Lent,
}

impl Pinning {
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

/// What the cache is exact as of.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub vector: VersionVector,
    pub frontier: VersionVector,
    /// The devices that had all of it on disk.
    pub witnesses: Vec<DeviceId>,
    /// This device's own writes that the vector includes.
    pub heads: HighWaterMarks,
    pub written: BTreeMap<Stream, Timestamp>,
    pub tail: Option<Tail>,
}

/// A row of the journal. `replaced` records have a newer row of their own, or none.
#[derive(Serialize, Deserialize)]
struct Page {
    refresh: Refresh,
    replaced: Vec<RecordId>,
}

pub(crate) struct Cache {
    device: DeviceId,
    pub cut: Cut,
    kept: BTreeMap<RecordId, Pinning>,
    /// The hub that a simulator has found to watch these, since they last changed. See `hub/watching.rs`.
    pub found_watched: Cell<Option<DeviceId>>,
    pub(super) leases: Leases,
    /// The records that may have `replaced_bodies`, once all have been looked through.
    pub(super) with_replaced_bodies: Option<BTreeSet<RecordId>>,
    unfolded: BTreeMap<RecordId, Vec<Arc<Update>>>,
    /// Records whose bodies may include some that are no longer needed.
    unswept: BTreeSet<RecordId>,
    pages: u64,
    /// Every name that the records have had since a search first needed them, and how many there were then.
    names: Option<(NameList, usize)>,
    /// One request reads its record several times, and a busy record has hundreds of updates in the journal.
    last_read: Cell<Option<Merged>>,
    /// The records whose subjects were all found to be here, since the cache last changed.
    whole_trails: RefCell<BTreeSet<RecordId>>,
}

/// A record's row, merged with the first `count` of its unfolded updates.
struct Merged {
    id: RecordId,
    row: Vec<u8>,
    count: usize,
    pinning: Pinning,
    record: Record,
}

/// About the most that an update adds to a cache.
pub(crate) fn cache_bytes(update: &Update) -> u64 {
    (encode(update).len() + 16 * (update.changes.len() + update.replaces.len()) + 64) as u64
}

fn body_key(record: RecordId, id: UpdateId) -> Vec<u8> {
    [record.to_key(), id.to_key()].concat()
}

pub(crate) fn list<'a>(list: &mut NameList, record: RecordId, names: impl Iterator<Item = (&'a str, String)>) {
    names.for_each(|(field, name)| list.add(Mention { record, field: field.into(), name }));
}

impl Cache {
    pub fn open(disk: &dyn Disk, device: DeviceId) -> Self {
        let cut = disk.load(Table::State, CUT).unwrap_or_default();
        let mut cache = Self {
            device,
            cut,
            kept: BTreeMap::new(),
            found_watched: Cell::new(None),
            leases: Leases::open(disk),
            with_replaced_bodies: None,
            unfolded: BTreeMap::new(),
            unswept: BTreeSet::new(),
            pages: 0,
            names: None,
            last_read: Cell::new(None),
            whole_trails: RefCell::default(),
        };
        disk.each(Table::Cache, &[], |key, pinning| cache.kept.extend(RecordId::from_key(key).map(|id| (id, pinning))));
        disk.each(Table::CacheJournal, &[], |key, page| {
            cache.turn(page);
            cache.pages = number_in(key) + 1;
        });
        cache
    }

    /// A row of the journal with some updates replaced, unless `replacement` gives none.
    pub fn page_with(row: &[u8], replacement: impl Fn(&Update) -> Option<Update>) -> Option<Vec<u8>> {
        let mut page: Page = crate::storage::rows::decode(row)?;
        let due = page.refresh.updates.iter_mut().filter_map(|update| Some((replacement(update)?, update)));
        let replaced = due.map(|(new, update)| *update = Arc::new(new));
        (replaced.count() > 0).then(|| encode(&page))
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
        self.whole_trails.get_mut().clear();
        self.cut.tail = Tail::after(self.cut.tail.take(), &self.cut.vector, &refresh);
        if refresh.afresh {
            self.cut.vector = VersionVector::default();
        }
        let dates = self.cut.written.len();
        for (stream, n, written) in refresh.grown {
            self.cut.vector.raise(stream, n);
            self.cut.written.insert(stream, written);
        }
        if self.cut.written.len() > dates {
            floodline_log::keep_latest_dates(&mut self.cut.written);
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
        self.leases.note_folded(id);
        self.unfolded.remove(&id).unwrap_or_default()
    }

    fn write_page(&mut self, disk: &mut dyn Disk, page: Page) {
        disk.save(Table::CacheJournal, &self.pages.to_be_bytes(), &page);
        self.pages += 1;
        self.turn(page);
    }

    pub fn pinning(&self, id: RecordId) -> Option<Pinning> {
        self.kept.get(&id).copied()
    }

    pub(super) fn is_own(&self, update: UpdateId) -> bool {
        update.writer.device == self.device
    }

    /// Whether it is here for good: this device wrote to it, or about it.
    pub fn owns(&self, id: RecordId) -> bool {
        self.pinning(id).is_some_and(|pinning| pinning != Pinning::Lent)
    }

    /// All but the leases.
    pub fn records(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.held_with(|pinning| pinning != Pinning::Lent)
    }

    pub fn with_leases(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.kept.keys().copied()
    }

    fn held_with(&self, wanted: fn(Pinning) -> bool) -> impl Iterator<Item = RecordId> + '_ {
        self.kept.iter().filter(move |&(_, &pinning)| wanted(pinning)).map(|(&id, _)| id)
    }

    /// The records that only a copy can bring up to date.
    pub fn blind(&self) -> impl Iterator<Item = RecordId> + '_ {
        self.held_with(|pinning| !pinning.follows())
    }

    /// The records that those kept for good are about, and of which there is no copy here.
    pub fn missing_subjects(&self, disk: &dyn Disk) -> BTreeSet<RecordId> {
        let subjects = self.records().filter(|&id| self.keeps(id)).filter_map(|id| self.subject_of(disk, id));
        subjects.filter(|subject| !self.kept.contains_key(subject)).collect()
    }

    /// A row begins with its record's origin, so the fields need not be decoded, unless the journal may have a create.
    fn subject_of(&self, disk: &dyn Disk, id: RecordId) -> Option<RecordId> {
        let row = disk.get(Table::Cache, &id.to_key())?;
        let may_change = self.unfolded.get(&id).into_iter().flatten().any(|update| update.origin().is_some());
        match postcard::take_from_bytes::<(Pinning, Option<Origin>)>(&row) {
            Ok(((_, origin @ Some(_)), _)) if !may_change => Record { origin, ..Record::default() }.subject(),
            _ => self.get(disk, id)?.subject(),
        }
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
            exact: self.held_with(|pinning| pinning == Pinning::Exact).collect(),
            inexact: self.held_with(|pinning| pinning == Pinning::Unconfirmed || !pinning.follows()).collect(),
            lent: self.leases.latest_first(),
        }
    }

    /// Which updates are in the records that are exact. Nothing if one of them cannot be read.
    pub fn contents(&self, disk: &dyn Disk) -> Option<Contents> {
        let mut contents = Contents::default();
        for id in self.held_with(Pinning::follows) {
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

    fn save(&mut self, disk: &mut dyn Disk, id: RecordId, pinning: Pinning, record: &Record) {
        let row = encode(&(pinning, record));
        self.whole_trails.get_mut().clear();
        disk.put(Table::Cache, &id.to_key(), &row);
        let before = self.kept.insert(id, pinning);
        self.found_watched.get_mut().take_if(|_| before != Some(pinning));
        let was_own = before.is_some_and(|old| old != Pinning::Lent);
        if was_own && pinning.follows() && record.origin.is_some() {
            blind_edits::forget(disk, id);
        }
        if pinning == Pinning::Lent {
            self.leases.weigh(id, row.len());
        } else if self.leases.end(id).is_some() {
            self.leases.save(disk);
        }
    }

    /// Starts keeping a record that is not yet kept.
    pub fn keep(&mut self, disk: &mut dyn Disk, id: RecordId, pinning: Pinning, record: &Record) {
        self.save(disk, id, pinning, record);
        self.list_names(id, record.names());
    }

    /// Puts in a copy that is exact as of the cut, in place of whatever was here.
    pub fn replace(&mut self, disk: &mut dyn Disk, id: RecordId, pinning: Pinning, record: &Record) {
        if self.kept.contains_key(&id) {
            self.supersede(disk, vec![id]);
        }
        self.keep(disk, id, pinning, record);
    }

    pub fn repin(&mut self, disk: &mut dyn Disk, id: RecordId, pinning: Pinning) {
        if let Some(record) = self.get(disk, id) {
            self.replace(disk, id, pinning, &record);
        }
    }

    pub fn release(&mut self, disk: &mut dyn Disk, records: Vec<RecordId>) {
        self.whole_trails.get_mut().clear();
        for &id in &records {
            self.kept.remove(&id);
            self.found_watched.take();
            disk.delete(Table::Cache, &id.to_key());
            Self::drop_bodies(disk, id);
        }
        self.supersede(disk, records);
    }

    /// What the journal has for these records no longer applies to their rows.
    fn supersede(&mut self, disk: &mut dyn Disk, mut replaced: Vec<RecordId>) {
        replaced.retain(|id| self.unfolded.contains_key(id));
        if !replaced.is_empty() {
            self.write_page(disk, Page { refresh: self.empty_refresh(), replaced });
        }
    }

    /// The record, what it is about, and so on, as far as there are copies here. Also says whether that is all of them.
    pub fn with_subjects(&self, disk: &dyn Disk, id: RecordId) -> (Vec<RecordId>, bool) {
        self.trail_beyond(disk, id, &mut BTreeSet::new())
    }

    /// Whether there are copies of the record, what it is about, and so on. The records of a page may share a long trail.
    pub fn has_whole_trail(&self, disk: &dyn Disk, id: RecordId) -> bool {
        let known = &mut *self.whole_trails.borrow_mut();
        let (records, is_whole) = self.trail_beyond(disk, id, known);
        for id in records.iter().filter(|_| !is_whole) {
            known.remove(id);
        }
        is_whole
    }

    /// As `with_subjects`, but it ends at a record that has been `met`, and adds to those.
    pub(super) fn trail_beyond(
        &self,
        disk: &dyn Disk,
        id: RecordId,
        met: &mut BTreeSet<RecordId>,
    ) -> (Vec<RecordId>, bool) {
        let (mut records, mut next) = (Vec::new(), Some(id));
        while let Some(id) = next.filter(|id| !met.contains(id)) {
            let is_here = self.pinning(id).is_some_and(Pinning::follows);
            let Some(record) = self.get(disk, id).filter(|_| is_here) else {
                return (records, false);
            };
            next = record.subject();
            records.push(id);
            met.insert(id);
        }
        (records, true)
    }

    /// A cache keeps only what its hub watches. The hub watches each record of which it sends a copy, but not a lease that
    /// has been returned since the refresh came. So a refresh loses whatever else it has for records that are not kept.
    pub(super) fn drop_unwatched(&self, Refresh { updates, copies, derived, .. }: &mut Refresh) {
        updates.retain(|update| self.kept.contains_key(&update.record()));
        copies.retain(|(id, _)| self.kept.contains_key(id) || !derived.contains(id));
    }

    pub fn refresh(&mut self, disk: &mut dyn Disk, mut refresh: Refresh) {
        self.drop_unwatched(&mut refresh);
        let mut replaced = Vec::new();
        for (id, record) in std::mem::take(&mut refresh.copies) {
            self.keep(
                disk,
                id,
                if self.pinning(id) == Some(Pinning::Lent) { Pinning::Lent } else { Pinning::Exact },
                &record,
            );
            replaced.push(id);
        }
        self.write_page(disk, Page { refresh, replaced });
    }

    /// The record as of the cut, without own writes that are beyond it.
    pub fn get(&self, disk: &dyn Disk, id: RecordId) -> Option<Record> {
        self.kept.get(&id)?;
        let row = disk.get(Table::Cache, &id.to_key())?;
        let updates = self.unfolded(id);
        let (count, (pinning, mut record)) = match self.last_read.take() {
            Some(merged) if merged.id == id && merged.row == row => (merged.count, (merged.pinning, merged.record)),
            _ => (0, disk.decode_row(Table::Cache, &id.to_key(), &row)?),
        };
        for update in updates[count..].iter().filter(|update| pinning.follows() || self.is_own(update.id)) {
            pinning.apply(&mut record, update);
        }
        self.last_read.set(Some(Merged { id, row, count: updates.len(), pinning, record: record.clone() }));
        Some(record)
    }

    /// Mentions in kept records, leases included. Some may have gone stale.
    pub fn search(&mut self, disk: &dyn Disk, query: &str) -> Vec<(Mention, Likeness)> {
        self.names.take_if(|(names, built_with)| names.count() > 2 * *built_with + MAX_STALE_NAMES);
        let names = self.names.take().unwrap_or_else(|| {
            let mut names = NameList::default();
            for (id, record) in self.with_leases().filter_map(|id| Some((id, self.get(disk, id)?))) {
                list(&mut names, id, record.names());
            }
            let count = names.count();
            (names, count)
        });
        let mut found = self.names.insert(names).0.search(query);
        // Nothing here could show that a name has been corrected since its record left the cache.
        found.retain(|(Mention { record, field, name }, _)| match self.pinning(*record) {
            Some(Pinning::Blind) => {
                self.get(disk, *record).is_some_and(|copy| copy.names_in(field).any(|it| it == *name))
            }
            pinning => pinning.is_some(),
        });
        found
    }

    /// Folds the journal in, if it has grown long. `is_beyond` tells own writes that the cut does not include yet.
    pub fn tidy(&mut self, disk: &mut dyn Disk, is_beyond: impl Fn(UpdateId) -> bool) {
        // The room to rewrite a large record may not be there later.
        let is_large = Self::room_to_rewrite(disk, self.unfolded.keys().copied()) > 0;
        let most_bytes = MAX_JOURNAL_BYTES.min(disk.capacity() / 128);
        if is_large || disk.bytes(Table::CacheJournal) >= most_bytes {
            let updates = self.take_unshown(if is_large { 0 } else { most_bytes / 4 });
            self.fold(disk, is_beyond);
            if !updates.is_empty() {
                self.write_page(
                    disk,
                    Page { refresh: Refresh { updates, ..self.empty_refresh() }, replaced: Vec::new() },
                );
            }
        }
    }

    /// Takes out of the journal, up to that many bytes, the edits that the latest leases have had since they were last
    /// shown. A hub that lacks those edits can then take the cache back without ending the leases.
    fn take_unshown(&mut self, mut room: u64) -> Vec<Arc<Update>> {
        let mut unshown = Vec::new();
        let edited = self.unfolded.keys().filter_map(|&id| Some((self.leases.last_showing(id)?, id)));
        for ((_, shown), id) in BTreeSet::from_iter(edited).into_iter().rev() {
            let updates = self.unfolded.get_mut(&id).expect("it has just been listed");
            let shown = shown.min(updates.len());
            if let Some(left) = room.checked_sub(updates[shown..].iter().map(|update| cache_bytes(update)).sum()) {
                unshown.extend(updates.drain(shown..));
                room = left;
            }
        }
        self.last_read.take();
        unshown
    }

    pub(super) fn unfolded(&self, id: RecordId) -> &[Arc<Update>] {
        self.unfolded.get(&id).map_or(&[], Vec::as_slice)
    }

    /// The record's own row, without what the journal has for it.
    pub(super) fn folded(disk: &dyn Disk, id: RecordId) -> Option<Record> {
        disk.load(Table::Cache, &id.to_key()).map(|(_, record): (Pinning, _)| record)
    }

    /// One that leaves the cut as it is.
    fn empty_refresh(&self) -> Refresh {
        Refresh { frontier: self.cut.frontier.clone(), witnesses: self.cut.witnesses.clone(), ..Refresh::default() }
    }

    pub fn fold(&mut self, disk: &mut dyn Disk, is_beyond: impl Fn(UpdateId) -> bool) {
        let touched: BTreeSet<_> = self.unfolded.keys().chain(&self.unswept).copied().collect();
        for id in touched {
            let updates = self.take_unfolded(id);
            let (Some(mut record), Some(pinning)) = (self.get(disk, id), self.pinning(id)) else { continue };
            // Fields that are shared would be copied by the first update.
            self.last_read.take();
            let mut noted = Vec::new();
            for update in updates.iter().filter(|update| pinning.follows() || self.is_own(update.id)) {
                noted.extend(amounts::noted(&record, update).filter(|_| pinning != Pinning::Lent));
                pinning.apply(&mut record, update);
            }
            amounts::save(disk, id, noted);
            if !updates.is_empty() {
                self.save(disk, id, pinning, &record);
            }
            if self.unswept.contains(&id) || updates.iter().any(|update| !update.replaces.is_empty()) {
                let mut needed = replaced_bodies::list(disk, id);
                needed.extend(record.bodies().into_keys());
                for body in self.body_ids(disk, id).into_iter().filter(|it| !needed.contains(it) && !is_beyond(*it)) {
                    Self::drop_body(disk, id, body);
                }
            }
        }
        self.names.take_if(|(names, built_with)| names.count() > 2 * *built_with + MAX_STALE_NAMES);
        self.unfolded.clear();
        self.unswept.clear();
        Spares::save_with_row(disk, CUT, &self.cut);
        (0..std::mem::take(&mut self.pages)).for_each(|page| disk.delete(Table::CacheJournal, &page.to_be_bytes()));
    }

    pub fn drop_body(disk: &mut dyn Disk, record: RecordId, id: UpdateId) {
        disk.delete(Table::CacheBodies, &body_key(record, id));
    }

    pub fn drop_bodies(disk: &mut dyn Disk, record: RecordId) {
        disk.clear(Table::CacheBodies, &record.to_key());
    }

    /// How much more room the cache would take with this copy of a record.
    pub fn growth(disk: &dyn Disk, id: RecordId, copy: &Record) -> u64 {
        let old = disk.get(Table::Cache, &id.to_key()).map_or(0, |row| row.len());
        crate::storage::rows::encode(copy).len().saturating_sub(old) as u64
    }

    pub fn put_body(disk: &mut dyn Disk, record: RecordId, id: UpdateId, body: &Body) {
        disk.save(Table::CacheBodies, &body_key(record, id), body);
    }

    /// For a text that may have been compressed in the outbox, and must take no more room here.
    pub fn put_compressed_body(disk: &mut dyn Disk, record: RecordId, id: UpdateId, body: &Body) {
        disk.put(Table::CacheBodies, &body_key(record, id), &StoredBody::compressed_row(body));
    }

    pub fn body(disk: &dyn Disk, record: RecordId, id: UpdateId) -> Option<Body> {
        disk.load(Table::CacheBodies, &body_key(record, id)).map(|StoredBody(body)| body)
    }

    /// Those that it has of some bodies whose records are not known.
    pub fn find_bodies(disk: &dyn Disk, ids: &[UpdateId]) -> BTreeMap<UpdateId, Body> {
        // A create's id is its record's. Only an edit needs a search.
        let mut found: BTreeMap<_, _> = ids.iter().filter_map(|&id| Some((id, Self::body(disk, id, id)?))).collect();
        let others: Vec<_> = ids.iter().filter(|id| !found.contains_key(id)).map(|&id| (id, id.to_key())).collect();
        if !others.is_empty() {
            for key in disk.keys(Table::CacheBodies, &[]) {
                let id = others.iter().find(|(_, suffix)| key.ends_with(suffix)).map(|&(id, _)| id);
                found.extend(id.and_then(|id| Some((id, disk.load::<StoredBody>(Table::CacheBodies, &key)?.0))));
            }
        }
        found
    }

    pub fn body_ids(&self, disk: &dyn Disk, record: RecordId) -> Vec<UpdateId> {
        let prefix = record.to_key();
        disk.keys(Table::CacheBodies, &prefix)
            .iter()
            .filter_map(|key| UpdateId::from_key(&key[prefix.len()..]))
            .collect()
    }

    /// Whether the cache's copy of a record is as good as a hub's.
    pub fn keeps(&self, id: RecordId) -> bool {
        matches!(self.pinning(id), Some(Pinning::Exact | Pinning::Unconfirmed))
    }
}
