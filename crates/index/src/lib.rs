//! Every record's merged summaries, and the names in them. It is derived from the log.
//!
//! A shelter's index is complete. A handheld keeper's has what fits, and a vehicle's only what its own
//! crew has written. A record that is present is always exact: it has every update that the log has had.

mod ahead;
mod catalogue;
mod erasing;
mod headline;
mod links;
pub mod notes;
mod pool;
mod records;
mod sorted;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{ALIAS, EntryId, LEFT_AS, List, MAX_RESULTS, MarkedEntry, Scope, Search};
use floodline_context::Millis;
use floodline_context::budget::Budget;
use floodline_context::meter::{self, Work};
use floodline_context::rows::encode;
use floodline_disk::{Disk, MemoryDisk, Table};
use floodline_fleet::Role;
use floodline_log::{Log, Segment};
use floodline_membership::Membership;
use floodline_membership::condemned::Condemned;
use floodline_names::{Likeness, Mention, NameIndex, Query};
use floodline_record::{DeviceId, Excerpt, Field, GUEST, Record, RecordId, Slot, Update};
use serde::{Deserialize, Serialize};

pub use self::ahead::SearchAhead;
use self::catalogue::{Catalogue, Page, Sources};
use self::headline::Headlines;
pub use self::headline::headline;
use self::links::LinkIndex;
pub use self::links::Mentions;
pub use self::pool::Pool;
use self::pool::Pooled;
use self::records::Records;
use self::sorted::{First, MAX_SORTED};

/// With more updates than this in memory, on a shelter and on anything else, a device folds as many as it takes in.
const MAX_BACKLOG: (usize, usize) = (100_000, 1_000);
/// A record is sent with what it is about, and so on, this far back. A handheld that is alone shows no longer trail.
pub const MAX_ABOUT_DEPTH: usize = 64;
/// A hit in a larger record, such as a long roster, comes with only its headline.
const MAX_UNABRIDGED_FIELDS: usize = 24;
/// A search gives up, and says so, after this many names that it cannot list.
const MAX_CANDIDATES: usize = 1 << 16;
/// A page or a search's results stop short of this many bytes, so that they fit in a message.
pub const MAX_ANSWER_BYTES: usize = 4 << 20;

/// A search result. Without its record it is only a lead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Match {
    pub record: RecordId,
    pub field: String,
    pub name: String,
    pub likeness: Likeness,
    pub copy: Option<Record>,
    /// The copy leaves out other guests.
    pub abridged: bool,
    /// The `skip` that resumes the search after it. That counts the names which are no longer listed too, so a check-out
    /// or a correction between two pages moves nobody to the earlier page.
    pub resume_at: u32,
}

pub struct Index {
    role: Role,
    records: Records,
    /// On disk as of the batch that the records are folding.
    names: NameIndex,
    /// On disk as of the same batch.
    links: LinkIndex,
    /// Empty until a shelter is asked for a sorted list.
    catalogue: Catalogue,
    /// About the room that the batch which is being folded will take, and that the updates since will.
    owed: (u64, u64),
    /// No row has anything of these.
    condemned: Condemned,
    /// Only in a simulation. It then takes the place of the records and the names.
    pooled: Option<Pooled>,
}

/// In `Table::State`, once the device's log may have updates that its pool lacks.
const HAS_LEFT_POOL: &[u8] = b"has left its pool";

/// Even an update that adds nothing to the index adds about this much to the shelf.
const LEAST_BYTES: u64 = 48;

/// About the most room that taking a segment needs. Only a complete index must have room for all its records.
pub fn bytes_to_take(segment: &Segment, sealed: &[u8], is_complete: bool) -> u64 {
    let growth = |update| index_bytes(update, is_complete).max(LEAST_BYTES);
    sealed.len() as u64 + segment.updates.iter().map(|update| growth(update)).sum::<u64>()
}

/// About the most that an update adds to an index: its names, and to a complete one its part of a record.
fn index_bytes(update: &Update, is_complete: bool) -> u64 {
    let names: usize = update.names().map(|(field, name)| name_bytes(field, &name)).sum();
    (names + if is_complete { update.weight() } else { 0 }) as u64
}

fn name_bytes(field: &str, name: &str) -> usize {
    24 + field.len() + 2 * name.len()
}

/// The fields in which an update may replace or remove a name.
fn replaced_name_fields(update: &Update) -> impl Iterator<Item = &str> {
    let fields = update.changes.iter().filter(|_| !update.replaces.is_empty()).map(|change| &*change.field);
    fields.filter(|field| *field == "name" || field.starts_with(ALIAS) || field.starts_with(GUEST))
}

impl Index {
    pub fn open(disk: &dyn Disk, log: &Log, role: Role, device: DeviceId) -> Self {
        let ((mut records, recent), condemned) = (Records::open(disk, log, role, device), Condemned::load(disk));
        records.strip_folding(|update| condemned.stripped(update));
        let folding = records.folding().map(|update| index_bytes(update, role == Role::Shelter)).sum();
        let mut links = LinkIndex::open(disk, role, &|id| records.get(disk, id));
        // An older store has no rows of links for the batch that it was folding, either.
        for update in records.folding().filter(|_| !role.is_vehicle()) {
            links.add(disk, Mentions::in_update(update), &|id| records.get(disk, id));
        }
        let catalogue = Catalogue::open(disk, &records);
        let names = NameIndex::open(disk);
        let mut index = Self { role, records, names, links, catalogue, owed: (folding, 0), pooled: None, condemned };
        let recent: Vec<_> = recent.into_iter().map(Arc::new).collect();
        index.gather(disk, log, &Vec::from_iter(&recent));
        index
    }

    /// As `open`, but it reads its records from a simulation's [`Pool`], unless the log cannot say which updates it has had.
    pub fn open_pooled(disk: &dyn Disk, log: &Log, role: Role, device: DeviceId, pool: Arc<Pool>) -> Self {
        if log.writers().has_forgotten_any() || disk.get(Table::State, HAS_LEFT_POOL).is_some() {
            return Self::open(disk, log, role, device);
        }
        let pooled = Some(Pooled::new(pool, log.heads().clone()));
        Self { pooled, ..Self::open(&MemoryDisk::new(0), &Log::default(), role, device) }
    }

    pub fn pool(&self) -> Option<&Pool> {
        self.pooled.as_ref().map(|pooled| &*pooled.pool)
    }

    /// Leaves on the disk a real index that has no records, as of the log's vector.
    fn store_nothing(&mut self, disk: &mut dyn Disk, log: &Log) {
        self.records.clear(disk, log);
        NameIndex::open(disk).trim(disk, 0);
    }

    /// A pooled index becomes a real one that has no records yet.
    fn leave_pool(&mut self, disk: &mut dyn Disk, log: &Log) {
        if self.pooled.is_some() {
            self.store_nothing(disk, log);
            disk.put(Table::State, HAS_LEFT_POOL, &[0]);
            *self = Self::open(disk, log, self.role, self.records.device());
        }
    }

    /// Has the next `open` take in the whole log. The caller must empty the index's tables before then.
    pub fn forget_progress(disk: &mut dyn Disk) {
        disk.delete(Table::State, records::PROGRESS);
    }

    pub fn is_complete(&self) -> bool {
        self.role == Role::Shelter
    }

    /// What its searches and lists cover.
    pub fn scope(&self) -> Scope {
        match self.role {
            Role::Shelter if self.pooled.is_none() => Scope::AllArrived,
            Role::Shelter | Role::Handheld => Scope::Recent,
            _ => Scope::OwnRecords,
        }
    }

    fn gather(&mut self, disk: &dyn Disk, log: &Log, updates: &[&Arc<Update>]) {
        if let Some(stripped) = self.stripped(disk, updates) {
            return self.gather(disk, log, &Vec::from_iter(&stripped));
        }
        // A guest who moves bed is named again. A handheld has no room for that, and an old guest is not news.
        let mut repeated = BTreeSet::new();
        if !self.role.is_vehicle() {
            self.records.each_renaming(disk, log, updates, |at, update, before| {
                let names: BTreeMap<_, _> = update.names().collect();
                for field in replaced_name_fields(update) {
                    for old in before.names_in(field) {
                        if names.get(field) != Some(&old) {
                            self.links.note_former_name(&EntryId::of_field(update.record(), field), &old);
                        } else if self.role == Role::Handheld && field != "name" {
                            repeated.insert((at, field));
                        }
                    }
                }
            });
        }
        for (at, update) in updates.iter().enumerate() {
            self.gather_one(disk, log, update, |field| repeated.contains(&(at, field)));
        }
    }

    fn gather_one(&mut self, disk: &dyn Disk, log: &Log, update: &Arc<Update>, is_repeated: impl Fn(&str) -> bool) {
        let record = update.record();
        // A vehicle has only the records that its crew has made or has sent for.
        let is_indexed = !self.role.is_vehicle()
            || record.writer.device == self.records.device()
            || (!update.is_create() && Records::has_row(disk, record));
        if is_indexed {
            self.owed.1 += index_bytes(update, self.is_complete());
            for (field, name) in update.names().filter(|(field, _)| !is_repeated(field)) {
                self.names.add(Mention { record, field: field.into(), name });
            }
        }
        if is_indexed || update.id.writer.device == self.records.device() {
            self.links.add(disk, Mentions::in_update(update), &|id| self.records.get(disk, id));
            if update.origin().is_some() {
                self.links.identify(record);
            }
        }
        self.note_replaced_names(update);
        self.catalogue.note(update);
        self.records.gather(log, update);
    }

    /// An index that is not complete may list a name without its record, so it must remember which were replaced.
    fn note_replaced_names(&mut self, update: &Update) {
        if self.is_complete() || update.replaces.is_empty() {
            return;
        }
        let names: BTreeMap<_, _> = update.names().collect();
        for field in replaced_name_fields(update) {
            self.names.supersede(update.record(), field, names.get(field).map(String::as_str));
        }
    }

    /// `updates` are all that the log has gained since the last call.
    pub fn merge(&mut self, disk: &mut dyn Disk, log: &Log, updates: &[&Arc<Update>], now: Millis) {
        if let Some(pooled) = &mut self.pooled {
            return pooled.merge(updates);
        }
        self.gather(disk, log, updates);
        while self.records.backlog() > if self.is_complete() { MAX_BACKLOG.0 } else { MAX_BACKLOG.1 } {
            self.fold_some(disk, log, now);
        }
    }

    /// Lists a few of the records that have changed, so that the next page need not.
    pub fn catalogue_some(&mut self, disk: &dyn Disk, membership: &Membership) {
        self.catalogue.refresh_some(Sources { disk, records: &self.records, membership });
    }

    /// Whether `fold_some` and `catalogue_some` should be called soon.
    pub fn has_work(&self) -> bool {
        self.records.has_work() || self.catalogue.has_work()
    }

    /// Whether a list has left `fold_some` work to do.
    pub fn has_lists_to_save(&self) -> bool {
        self.catalogue.is_save_due()
    }

    pub fn fold_some(&mut self, disk: &mut dyn Disk, log: &Log, now: Millis) {
        if self.records.is_between_batches() {
            let before = disk.bytes(Table::Names);
            self.names.flush(disk);
            self.links.flush(disk);
            // A handheld may read segments that it has no room for, and its older names then make way.
            if !self.is_complete() && !Budget::of(disk).has_room_for_names() {
                self.names.trim(disk, before);
            }
            self.records.begin_batch(disk, log.vector());
            self.catalogue.save(disk, &self.records);
            self.owed = (if self.is_complete() { self.owed.1 } else { 0 }, 0);
        }
        self.records.step(disk, now);
        if self.records.is_between_batches() {
            self.owed.0 = 0;
        }
    }

    /// See [`bytes_to_take`].
    pub fn bytes_to_take(&self, segment: &Segment, sealed: &[u8]) -> u64 {
        match self.pooled {
            Some(_) => sealed.len() as u64 + LEAST_BYTES * segment.updates.len() as u64,
            None => bytes_to_take(segment, sealed, self.is_complete()),
        }
    }

    /// About the room that it needs for what the log already has.
    pub fn owed_bytes(&self) -> u64 {
        self.owed.0 + self.owed.1
    }

    /// Afterwards the index needs nothing of what the log now has.
    pub fn fold_all(&mut self, disk: &mut dyn Disk, log: &Log, now: Millis) {
        if self.pooled.is_some() && !self.is_complete() && !self.records.is_as_of(log.vector()) {
            self.store_nothing(disk, log);
        }
        while self.pooled.is_none() && !self.records.is_as_of(log.vector()) {
            self.fold_some(disk, log, now);
        }
    }

    pub fn get(&self, disk: &dyn Disk, id: RecordId) -> Option<Record> {
        self.pooled.as_ref().map_or_else(|| self.records.get(disk, id), |pooled| pooled.get(id))
    }

    /// The records whose rows are wanted. It reads every row, so it is only for a small device's index.
    pub fn find(&self, disk: &dyn Disk, is_wanted: impl Fn(RecordId, &Record) -> bool) -> Vec<RecordId> {
        Records::find(disk, is_wanted)
    }

    /// As [`Records::each_after`].
    pub fn each_after(
        &self,
        disk: &dyn Disk,
        after: Option<RecordId>,
        bytes: usize,
        visit: impl FnMut(RecordId, Record),
    ) -> Option<RecordId> {
        self.pooled.is_none().then(|| self.records.each_after(disk, after, bytes, visit))?
    }

    /// The record, if it may be shown: that takes the record that it is about as well.
    pub fn showable(&self, disk: &dyn Disk, log: &Log, id: RecordId) -> Option<Record> {
        meter::count(Work::Read, 1);
        let record = self.get(disk, id)?;
        (self.is_complete() || self.subjects(disk, log, &record).is_some()).then_some(record)
    }

    /// The record that this one is about, if its writer had seen it, and so on. Nothing if one is not here.
    /// A writer may only suspect that it showed its subject. A log has each write's past, so a subject that the log has never
    /// heard of was not shown, and is given as an empty record.
    pub fn subjects(&self, disk: &dyn Disk, log: &Log, record: &Record) -> Option<Vec<(RecordId, Record)>> {
        let (mut subjects, mut next) = (Vec::new(), record.subject());
        while let Some(id) = next.filter(|_| subjects.len() < MAX_ABOUT_DEPTH) {
            let subject = self.exact(disk, log, id)?;
            next = subject.subject();
            subjects.push((id, subject));
        }
        Some(subjects)
    }

    /// As `get`, but an empty record if the log has certainly had no update to it.
    pub fn exact(&self, disk: &dyn Disk, log: &Log, id: RecordId) -> Option<Record> {
        let is_unheard_of = || !log.is_early(id) && (self.is_complete() || !log.writers().may_have(id));
        self.get(disk, id).or_else(|| is_unheard_of().then(Record::default))
    }

    /// Takes in records that are exact as of the log's vector, after `fold_all`. They are trimmed as if they had changed at `rank`.
    pub fn adopt(&mut self, disk: &mut dyn Disk, records: Vec<(RecordId, Record)>, rank: Millis) {
        if self.pooled.is_some() {
            return;
        }
        self.catalogue.discard(disk, &self.records);
        for (id, mut record) in records {
            self.condemned.strip(id, &mut record);
            for (field, name) in record.names() {
                self.names.add(Mention { record: id, field: field.into(), name });
            }
            for field in record.fields.keys().filter(|field| has_left(&record, field)) {
                for name in names_at_check_out(&record, field) {
                    self.names.add(Mention { record: id, field: (**field).into(), name });
                    self.names.supersede(id, field, None);
                }
            }
            let mentions = Mentions::in_record(id, &record);
            self.records.adopt(disk, id, record, rank);
            self.links.add(disk, mentions, &|id| self.records.get(&*disk, id));
            self.links.identify(id);
        }
        self.links.flush(disk);
        self.names.flush(disk);
    }

    /// These records have had an update that may have been a repeat, so their rows can no longer be kept exact.
    pub fn forget(&mut self, disk: &mut dyn Disk, log: &Log, records: &BTreeSet<RecordId>, now: Millis) {
        self.leave_pool(disk, log);
        self.fold_all(disk, log, now);
        for &id in records {
            self.records.forget(disk, id, log.is_early(id));
            self.names.supersede_all(id);
        }
        self.names.flush(disk);
    }

    /// The log has skipped ahead, so no record is exact any more, and any name may have been corrected.
    /// A mark may have been missed too, which the caller must record.
    pub fn start_over(&mut self, disk: &mut dyn Disk, log: &Log) {
        self.leave_pool(disk, log);
        self.records.clear(disk, log);
        self.catalogue.discard(disk, &self.records);
        self.owed = (0, 0);
        self.links.flush(disk);
        self.names.trim(disk, 0);
    }

    /// Returns whether it has finished. If not, call it again after a commit.
    pub fn trim(
        &mut self,
        disk: &mut dyn Disk,
        log: &Log,
        bytes: u64,
        local: impl Fn(RecordId) -> bool,
        now: Millis,
    ) -> bool {
        self.fold_all(disk, log, now);
        self.records.trim(disk, bytes, local)
    }

    pub fn trim_names(&mut self, disk: &mut dyn Disk, bytes: u64, local: impl Fn(RecordId) -> bool) {
        if self.pooled.is_some() {
            return;
        }
        self.links.trim(disk, bytes / 4, &|disk, id| self.records.may_have(disk, id));
        // A camp's own people must still be found, even once their records have gone. A roster's names mostly come together.
        let mut last: Option<(RecordId, Option<Record>)> = None;
        self.names.trim_keeping(disk, bytes, |disk, Mention { record, field, name }, is_superseded| {
            if !local(*record) {
                return false;
            }
            last.take_if(|(id, _)| id != record);
            let (_, copy) = last.get_or_insert_with(|| (*record, self.records.get(disk, *record)));
            copy.as_ref().map_or(!is_superseded, |copy| copy.names_in(field).any(|current| current == *name))
        });
    }

    /// Adds every link, mark and former name that the log still has. Records show only those that were not overwritten.
    pub fn relink(&mut self, disk: &mut dyn Disk, log: &Log) {
        let is_wanted = |update: &Update| {
            let Mentions { links, marked, .. } = Mentions::in_update(update);
            !links.is_empty() || !marked.is_empty() || replaced_name_fields(update).next().is_some()
        };
        let updates = log.since(disk, log.floor(), is_wanted).unwrap_or_default();
        if updates.is_empty() {
            return;
        }
        let renamed =
            updates.iter().filter(|it| replaced_name_fields(it).next().is_some()).map(Update::record).collect();
        let naming = log.since_to(disk, log.floor(), &renamed, |it| it.names().next().is_some()).unwrap_or_default();
        for (entry, name) in naming.iter().flat_map(|update| Mentions::in_update(update).names) {
            self.links.note_former_name(&entry, &name);
        }
        for update in updates.iter().chain(&naming) {
            self.links.add(disk, Mentions::in_update(update), &|id| self.records.get(&*disk, id));
        }
        self.links.flush(disk);
    }

    /// Whether an update may change whom a mark of "do not disclose" covers.
    pub fn bears_on_marks(&self, update: &Update) -> bool {
        self.pooled.is_none() && self.links.bears_on_marks(&Mentions::in_update(update))
    }

    /// The same, unless it only lifts marks. A device that has lost such an update hides more people, and not fewer.
    pub fn may_widen_marks(&self, update: &Update) -> bool {
        self.bears_on_marks(update) && self.links.bears_on_marks(&Mentions::without_lifts(update))
    }

    /// The entries that this one has ever been linked to, by either of the two.
    pub fn linked_to(&self, disk: &dyn Disk, entry: &EntryId) -> BTreeSet<EntryId> {
        self.links.linked_to(disk, entry)
    }

    /// The names of an entry that edits have replaced.
    pub fn former_names(&self, disk: &dyn Disk, entry: &EntryId) -> BTreeSet<String> {
        self.links.former_names(disk, entry)
    }

    /// The entries that have ever been marked "do not disclose", or connected to one that has. They are never trimmed.
    pub fn marks(&self) -> Vec<MarkedEntry> {
        self.links.marked()
    }

    pub fn marks_version(&self) -> u32 {
        self.links.version()
    }

    pub fn marks_bytes(&self) -> usize {
        self.links.marked_bytes()
    }

    pub fn accept_marks(&mut self, disk: &mut dyn Disk) {
        self.links.accept();
        self.links.flush(disk);
    }

    /// Whether some mark found no room.
    pub fn lacks_marks(&self) -> bool {
        self.links.has_overflowed()
    }

    /// The records that have a mark on somebody whose name is not known here.
    pub fn unidentified_marks(&self) -> impl Iterator<Item = RecordId> {
        self.links.unidentified()
    }

    /// As [`NameIndex::near`]. Some of those names may since have been corrected.
    pub fn names_near(&self, disk: &dyn Disk, name: &str, limit: usize) -> Vec<Mention> {
        self.names.near(disk, name, limit)
    }

    /// The best matches, and whether the search stopped short of others.
    pub fn search(&self, disk: &dyn Disk, log: &Log, search: &Search) -> (Vec<Match>, bool) {
        meter::count(Work::Search, 1);
        // The rounds below depend on the limit alone, so every page of one search meets the names in the same order.
        let limit = search.limit.clamp(1, MAX_RESULTS) as usize;
        let (mut matches, mut bytes) = (Vec::new(), 0);
        let (mut judged, mut listed) = (BTreeSet::new(), BTreeSet::new());
        // The index keeps the names of guests who have left, and names that have been corrected, so it may take several
        // rounds to get past those.
        let mut query = first_round(search);
        let more = 'rounds: loop {
            let (mentions, has_more) = self.names.search_some(disk, &query);
            let found = Vec::from_iter(mentions.iter().map(|(it, _)| it));
            let superseded = self.names.are_superseded(disk, &found, search.departed);
            // A roster is read once for all of its guests in this round.
            let (mut fields, mut copies) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
            for mention in found {
                fields.entry(mention.record).or_default().insert(mention.field.clone());
            }
            for ((Mention { record, field, name }, likeness), is_superseded) in mentions.into_iter().zip(superseded) {
                if !judged.insert((record, field.clone(), name.clone())) {
                    continue;
                }
                let is_known = self.is_complete() && search.known.has(record, &field, &name);
                let read = || self.copies(disk, log, record, &fields[&record]);
                let (copy, abridged) =
                    if is_known { (None, false) } else { copies.entry(record).or_insert_with(read)[&field].clone() };
                let is_current = is_known
                    || copy.as_ref().map_or(!is_superseded, |copy| is_listed(copy, &field, &name, search.departed));
                if !is_current || !listed.insert((record, field.clone())) || judged.len() <= search.skip as usize {
                    continue;
                }
                if matches.len() == limit || bytes >= MAX_ANSWER_BYTES {
                    break 'rounds true;
                }
                bytes += encode(&copy).len();
                matches.push(Match { record, field, name, likeness, copy, abridged, resume_at: judged.len() as u32 });
            }
            if !has_more || query.limit >= MAX_CANDIDATES {
                break has_more;
            }
            query.limit = MAX_CANDIDATES.min(4 * query.limit);
        };
        matches.sort_by(|a, b| b.likeness.score.total_cmp(&a.likeness.score));
        (matches, more)
    }

    /// What a hit in each of these fields shows of the record, and whether that is abridged.
    fn copies(
        &self,
        disk: &dyn Disk,
        log: &Log,
        id: RecordId,
        fields: &BTreeSet<String>,
    ) -> BTreeMap<String, (Option<Record>, bool)> {
        let alike = |whole: Option<Record>| {
            fields.iter().cloned().zip(std::iter::repeat_n((whole, false), fields.len())).collect()
        };
        let cut = |excerpt: Excerpt| {
            let all_fields = excerpt.field_count();
            if !self.is_complete() {
                self.subjects(disk, log, &excerpt.record)?;
            }
            if all_fields <= MAX_UNABRIDGED_FIELDS {
                let is_whole = excerpt.record.fields.len() == all_fields;
                return Some(alike(if is_whole { Some(excerpt.record) } else { self.get(disk, id) }));
            }
            let headlines = Headlines::new(excerpt);
            let of_field = |field: &String| {
                let copy = headlines.of(field);
                let is_abridged = copy.fields.len() < all_fields;
                (field.clone(), (Some(copy), is_abridged))
            };
            Some(fields.iter().map(of_field).collect())
        };
        self.records.excerpt(disk, id, headline::needed_for(fields), cut).unwrap_or_else(|| alike(None))
    }

    /// A page of records, and where the next one starts.
    pub fn list(&mut self, disk: &dyn Disk, log: &Log, list: &List, membership: &Membership) -> Page {
        if self.pooled.is_some() {
            return Page::default();
        }
        let limit = list.limit.clamp(1, MAX_RESULTS) as usize;
        let from = Sources { disk, records: &self.records, membership };
        if let Some(window) = list.window.as_ref().filter(|_| self.is_complete())
            && let Some(page) = self.catalogue.page(from, list.kind, window, list.after, limit)
        {
            return page;
        }
        let home_camp = |device| membership.home_camp(device);
        let most = if list.window.is_some() { MAX_SORTED } else { limit };
        let is_wanted = |device| list.camp.is_none() || home_camp(device).is_none_or(|it| Some(it) == list.camp);
        let (ids, next) = self.records.page(disk, list.kind, is_wanted, list.after, most);
        let records = ids.into_iter().filter_map(|id| Some((id, self.showable(disk, log, id)?)));
        // A settling edit that has yet to be folded may have changed a kind.
        let records = records.filter(|(_, record)| record.origin.is_some_and(|origin| origin.kind == list.kind));
        let Some(window) = &list.window else { return (records.collect(), next) };
        let mut first = First::new(window, limit);
        records.for_each(|(id, record)| first.offer(id, record, home_camp));
        (first.into_records(), next)
    }
}

/// What a search first asks the name index for.
fn first_round(search: &Search) -> Query {
    let limit = search.limit.clamp(1, MAX_RESULTS) as usize * 3 / 2 + 8;
    Query { name: search.name.clone(), limit, min_score: search.min_score, only_agreeing: search.only_agreeing }
}

/// Whether a search lists this name, which the field has had at some time.
pub fn is_listed(record: &Record, field: &str, name: &str, departed: bool) -> bool {
    // A name that had been corrected was not the guest's. If none was kept, any name may have been their last.
    let left_under_it = || {
        let names = names_at_check_out(record, field);
        names.is_empty() || names.iter().any(|it| it.trim() == name.trim())
    };
    record.names_in(field).any(|held| held == name) || (departed && has_left(record, field) && left_under_it())
}

fn has_left(record: &Record, field: &str) -> bool {
    field.starts_with(GUEST) && record.fields.get(field).is_some_and(Field::is_gone)
}

/// The names that the roster has kept for that guest, and those in their `LEFT_AS` mark.
fn names_at_check_out(record: &Record, field: &str) -> Vec<String> {
    let mark = EntryId::of_field(RecordId::default(), field).mark(LEFT_AS);
    let values = record.fields.get(&*mark).into_iter().flat_map(|field| &field.values);
    let names = values.flat_map(|value| match &value.slot {
        Slot::Short(json) => links::names_left_under(json),
        _ => Vec::new(),
    });
    names.chain(record.departed_names(field)).collect()
}
