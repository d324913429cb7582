//! The log together with the index that is derived from it. Every update enters a device's history here.
//!
//! The two change only together, so the index always has exactly the updates that the log has had, in the log's causal
//! order. Anybody may read the log, through `Deref`, and the index, through [`IndexedLog::index`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use floodline_api::List;
use floodline_disk::Disk;
use floodline_fleet::{Claims, DistrictId, Role};
use floodline_membership::condemned::Condemned;
use floodline_record::{DeviceId, Kind, Record, RecordId, Target, Timestamp, Update};

use crate::Options;
use crate::context::Context;
use crate::custody::release::Release;
use crate::doubts::{self, Ledger};
use crate::index::{Index, MAX_ABOUT_DEPTH};
use crate::link::fault::Fault;
use crate::log::{Base, Entry, Form, Log, Offset, Sealed, Segment, needing_advice};
use crate::membership::Membership;
use crate::port::Millis;
use crate::storage::rows::decode;
use crate::version::Position;

pub(crate) struct IndexedLog {
    log: Log,
    index: Index,
    /// A vehicle has no kiosk, and so needs no [`Ledger`].
    keeps_ledger: bool,
    has_started_ledger: bool,
}

/// What the log has gained.
#[must_use]
#[derive(Default)]
pub(crate) struct Growth {
    /// The updates that are certainly new, in order.
    pub updates: Vec<Arc<Update>>,
    /// Some records have left the index, because it can no longer keep them exact.
    pub has_dropped_records: bool,
    /// The district that keeps the updates' bodies, if a core or an edition brought them.
    pub from_abroad: Option<DistrictId>,
    /// Each person's record that was created, with the device that placed it. Repeats are included.
    pub persons: Vec<(RecordId, DeviceId)>,
}

fn placed_person(position: Position, update: &Update) -> Option<(RecordId, DeviceId)> {
    matches!(update.target, Target::Create { kind: Kind::Person, .. }).then_some((update.id, position.stream.0.device))
}

fn home_of(segment: &[u8], membership: &Membership) -> Option<DistrictId> {
    let Sealed { span, form, .. } = decode(segment)?;
    let vouched = if let Form::Core(vouchers) = form { vouchers.district() } else { None };
    vouched.or_else(|| membership.first_district(membership.signer_of(span.stream)))
}

impl Deref for IndexedLog {
    type Target = Log;

    fn deref(&self) -> &Log {
        &self.log
    }
}

impl IndexedLog {
    /// New items get offsets from `first_free` on, or later ones.
    pub fn open(disk: &dyn Disk, me: &Claims, options: &Options, wall: Timestamp, first_free: Offset) -> Self {
        let mut log = Log::open(disk);
        log.wall = Some(wall);
        log.handheld = (me.role == Role::Handheld).then_some(me.device);
        log.checks = options.checks.clone();
        log.keep_clear_of(first_free);
        let index = match options.pool.clone() {
            Some(pool) => Index::open_pooled(disk, &log, me.role, me.device, pool),
            None => Index::open(disk, &log, me.role, me.device),
        };
        Self { index, log, keeps_ledger: !me.role.is_vehicle(), has_started_ledger: false }
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    /// See [`Index::list`].
    pub fn list(
        &mut self,
        disk: &dyn Disk,
        list: &List,
        membership: &Membership,
    ) -> (Vec<(RecordId, Record)>, Option<RecordId>) {
        self.index.list(disk, &self.log, list, membership)
    }

    /// See [`Index::catalogue_some`].
    pub fn catalogue_some(&mut self, disk: &dyn Disk, membership: &Membership) {
        self.index.catalogue_some(disk, membership);
    }

    /// See [`Index::destroy`].
    pub fn destroy(&mut self, cx: &mut Context, condemned: &Condemned, search_ahead: &crate::SearchAhead) {
        self.index.destroy(&mut *cx.disk, &self.log, condemned, search_ahead, cx.now);
    }

    pub fn set_wall(&mut self, wall: Timestamp) {
        self.log.wall = Some(wall);
    }

    /// Adds a verified entry that the vector admits. It is `own` if this device both wrote and placed it.
    pub fn append(
        &mut self,
        cx: &mut Context,
        entry: &Entry,
        own: bool,
        membership: &Membership,
    ) -> Result<Growth, Fault> {
        assert!(self.log.admits(entry.position.into(), &entry.needs), "an entry came before its dependencies");
        let new = self.log.add_entry(&mut *cx.disk, entry, own, Some(membership))?;
        let persons = Vec::from_iter(placed_person(entry.position, &entry.write.update));
        Ok(Growth { persons, ..self.merge(cx, Vec::from_iter(new)) })
    }

    /// Adds a verified segment that the vector admits.
    pub fn add_segment(
        &mut self,
        cx: &mut Context,
        segment: &Segment,
        bytes: &[u8],
        membership: &Membership,
    ) -> Result<Growth, Fault> {
        assert!(self.log.admits(segment.span, &segment.needs), "a slice came before its dependencies");
        let new = self.log.add_segment(&mut *cx.disk, segment, bytes, Some(membership))?;
        if (membership.is_divided() || !segment.cut.is_empty()) && membership.verdicts.has_revocations() {
            super::forks::review_soon(cx);
        }
        let from_abroad = (!segment.cut.is_empty()).then(|| home_of(bytes, membership)).flatten();
        let placed = segment.camp_positions().zip(&segment.updates);
        let persons = placed.filter_map(|(position, update)| placed_person(position, update)).collect();
        Ok(Growth { from_abroad, persons, ..self.merge(cx, new.into_iter().cloned().collect()) })
    }

    fn merge(&mut self, cx: &mut Context, mut updates: Vec<Arc<Update>>) -> Growth {
        if self.index.is_complete() && self.log.ends_with_repeats() {
            super::forks::review_soon(cx);
        }
        let advised = self.log.advise(&*cx.disk, &Vec::from_iter(updates.iter().map(Arc::as_ref)));
        for (at, update) in advised {
            updates[at] = Arc::new(update);
        }
        let mut doubted = needing_advice(updates.iter().map(Arc::as_ref), |id| self.index.get(&*cx.disk, id));
        doubted.retain(|_| !self.index.is_complete());
        doubted.append(&mut self.log.take_doubted());
        self.index.merge(&mut *cx.disk, &self.log, &Vec::from_iter(&updates), cx.now);
        crate::extensions::note_updates(&mut *cx.disk, updates.iter().map(Arc::as_ref));
        if self.keeps_ledger {
            self.note_marks(cx, &updates);
        }
        if !doubted.is_empty() {
            self.forget_records(cx, &doubted);
        }
        Growth { updates, has_dropped_records: !doubted.is_empty(), ..Growth::default() }
    }

    /// Lists in the ledger those of some updates that marks rest on. The index must have them already.
    fn note_marks(&mut self, cx: &mut Context, updates: &[Arc<Update>]) {
        // A handheld spends none of its room on a ledger until it has a mark.
        if !self.index.is_complete() && self.index.marks_bytes() == 0 {
            return;
        }
        if !std::mem::replace(&mut self.has_started_ledger, true) {
            Ledger::start(&mut *cx.disk, |disk| {
                let marked = BTreeSet::from_iter(self.index.marks().into_iter().map(|it| it.entry.record));
                let fields = marked.into_iter().filter_map(|id| self.index.get(disk, id)).flat_map(|it| it.fields);
                fields.flat_map(|(_, field)| field.values).map(|value| value.by).collect()
            });
        }
        // An index with no room for more marks is in doubt anyway, and its ledger must not grow either.
        let marks = Vec::from_iter(updates.iter().filter(|it| self.index.may_widen_marks(it)).map(|it| it.id));
        if !self.index.lacks_marks() && !marks.is_empty() {
            Ledger::note(&mut *cx.disk, marks);
            doubts::renew_memento(cx);
        }
    }

    /// See [`Log::store_sealed`].
    pub fn store_sealed(&mut self, disk: &mut dyn Disk, entries: &[Entry], bytes: &[u8]) -> bool {
        self.log.store_sealed(disk, entries, bytes)
    }

    /// Carries on from a peer's base, without the summaries below it. No record is exact any more.
    pub fn skip_to(&mut self, disk: &mut dyn Disk, base: Base) -> Growth {
        self.log.skip_to(disk, base);
        self.index.start_over(disk, &self.log);
        doubts::note_skip(disk);
        Growth { has_dropped_records: true, ..Growth::default() }
    }

    /// Starts again with an empty log. The segments keep their rows.
    pub fn clear(&mut self, disk: &mut dyn Disk) {
        self.log = Log::cleared(disk, &self.log);
        self.index.start_over(disk, &self.log);
        doubts::note_skip(disk);
    }

    /// Takes the segment that was added last out again, once the index has stored what it needs of it.
    pub fn pass_over_last(&mut self, cx: &mut Context) {
        self.fold_all(cx);
        self.log.pass_over_last(&mut *cx.disk);
    }

    /// Lets go of these segments, once the index has stored what it needs of them. See [`Log::drop_segments`].
    pub fn drop_segments(&mut self, cx: &mut Context, releases: &[Release<Offset>]) {
        self.fold_all(cx);
        self.log.drop_segments(&mut *cx.disk, &Vec::from_iter(releases.iter().map(|&it| it.copy())));
    }

    /// Keeps a segment that brings no new update. See [`Log::put_back`].
    pub fn put_back(&mut self, disk: &mut dyn Disk, segment: &Segment, bytes: &[u8]) {
        assert!(self.log.vector().has(segment.span), "a slice that is put back is already in the vector");
        self.log.put_back(disk, segment, bytes);
    }

    /// The pause between steps is when the host serves its clients.
    pub fn fold_soon(&self, cx: &mut Context) {
        if self.index.has_work() {
            cx.timers.set(crate::timers::Timer::Fold, cx.now + Millis(1));
        }
    }

    /// Stores a few milliseconds' worth of the updates that the index has only in memory.
    pub fn fold_some(&mut self, cx: &mut Context) {
        self.index.fold_some(&mut *cx.disk, &self.log, cx.now);
    }

    /// Afterwards the index needs nothing of what the log now has.
    pub fn fold_all(&mut self, cx: &mut Context) {
        self.index.fold_all(&mut *cx.disk, &self.log, cx.now);
    }

    /// Takes in records that are exact as of the log's vector. They are trimmed as if they will change `ahead` from now.
    pub fn adopt_records(&mut self, cx: &mut Context, records: Vec<(RecordId, Record)>, ahead: Millis) {
        self.fold_all(cx);
        self.index.adopt(&mut *cx.disk, records, cx.now + ahead);
    }

    /// Drops records that can no longer be kept exact.
    pub fn forget_records(&mut self, cx: &mut Context, records: &BTreeSet<RecordId>) {
        self.index.forget(&mut *cx.disk, &self.log, records, cx.now);
    }

    /// Drops records down to about `bytes`, the `local` ones last. Returns whether it has finished.
    pub fn trim_records(&mut self, cx: &mut Context, bytes: u64, local: impl Fn(RecordId) -> bool) -> bool {
        self.index.trim(&mut *cx.disk, &self.log, bytes, local, cx.now)
    }

    pub fn trim_names(&mut self, disk: &mut dyn Disk, bytes: u64, local: impl Fn(RecordId) -> bool) {
        self.index.trim_names(disk, bytes, local);
    }

    pub fn accept_marks(&mut self, disk: &mut dyn Disk) {
        self.index.accept_marks(disk);
    }

    /// The record as of the log's vector, with the records that it is about, if this device has them all.
    pub fn copy_with_subjects(&self, disk: &dyn Disk, id: RecordId) -> Option<Vec<(RecordId, Record)>> {
        let record = self.index().exact(disk, self, id)?;
        let mut copies =
            self.index().subjects(disk, self, &record).or_else(|| self.index().is_complete().then(Vec::new))?;
        copies.push((id, record));
        Some(copies)
    }

    /// Those of these records, and of their subjects, that the index has or that can be made again from the log.
    pub fn remake(&self, disk: &dyn Disk, mut wanted: BTreeSet<RecordId>, recent: &Base) -> BTreeMap<RecordId, Record> {
        let mut found = BTreeMap::new();
        for _ in 0..=MAX_ABOUT_DEPTH {
            found.extend(wanted.iter().filter_map(|&id| Some((id, self.index().exact(disk, self, id)?))));
            wanted.retain(|id| !found.contains_key(id));
            found.append(&mut self.replay(disk, recent, wanted));
            wanted = found.values().filter_map(Record::subject).filter(|id| !found.contains_key(id)).collect();
        }
        found
    }
}
