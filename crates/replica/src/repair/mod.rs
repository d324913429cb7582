//! Starting again from the intact rows of a damaged disk.
//!
//! Nothing intact is thrown away. Segments and bundles become *orphans*, and each is taken back as soon as
//! the log has all that it needs: at once up to the first gap, and the rest when others have refilled it.
//! Nobody else may have the camp's latest writes, so those are handed in again if the gap stays.

pub(crate) mod catch_up;
mod evidence;
mod held_elsewhere;
#[cfg(test)]
mod kept_tests;
#[cfg(test)]
mod limit_tests;
pub(crate) mod lost_writes;
mod preview;
mod recent;
#[cfg(test)]
mod recent_tests;
mod remembered;
#[cfg(test)]
mod remembered_tests;
pub(crate) mod restored_writes;
pub(crate) mod scrub;
pub(crate) mod spare_certificates;
pub(crate) mod spent;
mod unshared;
mod unsigned;
mod wait;
pub(crate) mod withholding;

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Damage, Disk, DiskError, KEYLESS, Table};
use floodline_fleet::{Enrolment, Role};
use floodline_membership::condemned::Condemned;
use floodline_record::{DeviceId, Record, RecordId, UpdateId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::evidence::Evidence;
pub(crate) use self::recent::RecentChanges;
pub(crate) use self::unshared::AloneSince;
use self::unsigned::Unsigned;
pub(crate) use self::wait::{Awaited, RepairWait, View, awaits_lost_positions, name_lost_offsets};
pub(crate) use self::withholding::Giver;
use crate::bodies::{BodyStore, Bundle, Provenance};
use crate::client::History;
use crate::context::Context;
use crate::custody::Standing;
use crate::custody::holdings::{BodyRange, Holdings};
use crate::doubts::{self, Ledger};
use crate::erasure::Witness;
use crate::gossip::state::{GossipState, Notice};
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::log::write_proofs::Pasts;
use crate::log::{Entry, Handed, Log, Offset, Sealed, Segment, write_proofs};
use crate::member::{Cache, Outbox, Pinning, Recovery, Spares};
use crate::membership::Membership;
use crate::repair::lost_writes::LostWrites;
use crate::storage::eviction::Use;
use crate::storage::rows::{Rows, decode, encode, number_in};
use crate::storage::stored_write::StoredWrite;
use crate::timers::Timer;
use crate::version::{HighWaterMarks, Span, Stream, VersionVector};
use crate::{Checks, Millis, Replica};

const ORPHAN_SEGMENT: &[u8] = b"stray slice ";
const ORPHAN_BUNDLE: &[u8] = b"stray parcel ";
/// For a segment whose entries were loose when the disk was damaged.
const ORPHAN_FRESH: &[u8] = b"stray fresh ";
/// About this much is taken back in one poll, so that clients are served meanwhile.
const BATCH_BYTES: usize = 256 << 10;

/// The log, and the tables that must agree with it.
const LOG: [Table; 10] = [
    Table::Loose,
    Table::Segments,
    Table::Items,
    Table::Bundles,
    Table::Manifest,
    Table::BodyIndex,
    Table::Waiting,
    Table::Records,
    Table::Names,
    Table::Pasts,
];
/// How the keys start of the rows of `Table::State` that must agree with the log too. The others say what the device
/// has written, shown and cached, which on a handheld does not depend on its log: most have none.
const LOG_ROWS: [&[u8]; 9] = [
    crate::log::forks::COMPARED,
    b"floor",
    b"folded",
    b"forsaken",
    b"hollow",
    b"setbacks",
    b"stand-in ",
    b"stray ",
    b"unknowable",
];

/// The rows of `Table::State` with what people have sent for. Nothing else says that, and they depend on no other row.
const REQUESTS: [&[u8]; 3] = [b"sent for", b"wishes", b"fetch ledger"];

/// The tables that a repair copies. A handheld's index is small enough to copy too, so that it need not always start again.
pub fn tables_to_salvage(role: Role) -> Vec<Table> {
    Table::ALL.into_iter().filter(|table| role == Role::Handheld || table.outlives_a_repair()).collect()
}

/// Makes a disk that has only the intact rows of those tables into one that a replica can open.
/// The caller commits.
pub fn salvage(disk: &mut dyn Disk, enrolment: &Enrolment, damage: &Damage) {
    let me = &enrolment.certificate.claims;
    Outbox::rebuild_rows(disk);
    Spares::restore(disk, damage);
    LostWrites::note(disk, damage);
    let damaged: BTreeSet<_> = Table::ALL.into_iter().filter(|&table| !damage.has_spared(disk, table)).collect();
    let has_lost = |tables: &[Table]| tables.iter().any(|table| damaged.contains(table));
    let has_lost_log = has_lost(&LOG) || has_lost(&[Table::State]);
    if has_lost_log {
        // The migrations must not read an index that disagrees with its log.
        clear_derived_tables(disk);
    }
    crate::storage::migrations::run(disk, enrolment);
    let cache = Cache::open(disk, DeviceId::default());
    // A shelter's view is its log, and a vehicle's cache follows its own log only. A handheld's outbox can make up for
    // its log, or its log for its outbox, but a write that both have lost must not stay in the view. Without its state,
    // it can name what it has shown only by positions, which must then be intact.
    let keeps_view = !has_lost(&[Table::CacheJournal])
        && (!has_lost(&[Table::State])
            || (!has_lost(&LOG) && Cache::has_cut(disk) && Outbox::last_written(disk).is_some()))
        && (!has_lost(&[Table::State, Table::Cache]) || !damage.may_leave_old_rows)
        && (!has_lost(&[Table::Outbox]) || (!has_lost(&LOG) && Outbox::has_all_beyond(disk, &cache.cut.heads)))
        && (!has_lost_log || me.role == Role::Handheld);

    if has_lost(&[Table::Notices, Table::Retries]) || damage.may_leave_old_rows {
        Witness::salvage(disk);
    }
    let condemned = Condemned::load(disk);
    if !keeps_view {
        let evidence = Evidence::gather(disk, me, damage, &damaged);
        RepairWait::begin(disk, me.device, evidence);
    }
    if has_lost_log || !keeps_view {
        if !me.role.is_vehicle() {
            Ledger::salvage(disk, me.role, damage, |table| !damaged.contains(&table));
        }
        place_keyless(disk);
        let prefixes: &[&[u8]] = if keeps_view { &LOG_ROWS } else { &[&[]] };
        for key in Vec::from_iter(prefixes.iter().flat_map(|prefix| disk.keys(Table::State, prefix))) {
            if !REQUESTS.contains(&&key[..]) {
                disk.delete(Table::State, &key);
            }
        }
        clear_derived_tables(disk);
        GossipState::salvage(disk);
        seal_loose(disk);
        Orphans::set_aside(disk);
        doubts::note_repair(disk, me.role);
    } else if has_lost(&[Table::Notices]) {
        GossipState::salvage(disk);
    }
    condemned.salvage(disk);
    crate::extensions::salvage(disk);
    disk.clear(Table::State, KEYLESS);

    if !keeps_view {
        return empty_cache(disk, cache.records().collect());
    }
    if has_lost(&[Table::State, Table::Cache]) {
        Cache::note_damage(disk, has_lost(&[Table::State]));
        doubts::note_repair(disk, me.role);
    }
    if has_lost(&[Table::State, Table::Outbox, Table::CacheBodies]) {
        cache.records().for_each(|record| Recovery::default().add(disk, record));
    }
}

fn clear_derived_tables(disk: &mut dyn Disk) {
    Table::ALL.into_iter().filter(|table| !table.outlives_a_repair()).for_each(|table| disk.clear(table, &[]));
}

/// Nothing says what the cache's records are as of, or what the device has shown and written since.
fn empty_cache(disk: &mut dyn Disk, mut own_records: BTreeSet<RecordId>) {
    [Table::Cache, Table::CacheJournal, Table::CacheBodies].into_iter().for_each(|table| disk.clear(table, &[]));
    History::void(disk);

    // The next hub is asked for copies of these.
    own_records.extend(Outbox::salvage(disk));
    Spares::renew(disk);
    let mut cache = Cache::open(disk, DeviceId::default());
    for record in own_records {
        cache.keep(disk, record, Pinning::Blind, &Record::default());
    }
}

/// Entries, segments and bundles say what they are, so they can do without their keys. As orphans, they need no offset
/// in particular.
fn place_keyless(disk: &mut dyn Disk) {
    fn exactly<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
        decode(bytes).filter(|value| encode(value) == bytes)
    }
    let keys = disk.keys(Table::State, KEYLESS);
    let used =
        [Table::Segments, Table::Loose].map(|table| disk.keys(table, &[]).last().map_or(0, |key| number_in(key)));
    for (key, offset) in keys.iter().zip(used[0].max(used[1]) + 1..) {
        let value = disk.get(Table::State, key).unwrap_or_default();
        if exactly::<Entry>(&value).is_some() {
            disk.put(Table::Loose, &offset.to_be_bytes(), &value);
        } else if exactly::<Sealed>(&value).is_some() && Segment::reopen(&value).is_some() {
            disk.put(Table::Segments, &offset.to_be_bytes(), &value);
        } else if let Some(bundle) = exactly::<Bundle>(&value).filter(|bundle| bundle.open().is_some())
            && disk.get(Table::Bundles, &encode(&bundle.body_range)).is_none()
        {
            disk.put(Table::Bundles, &encode(&bundle.body_range), &value);
        }
    }
}

/// Whether a disk has a write or a notice that shows it to be another device's, or another fleet's.
pub fn is_another_devices(disk: &dyn Disk, enrolment: &Enrolment) -> bool {
    let (membership, me) = (Membership::new(enrolment, Checks::default()), enrolment.certificate.claims.device);
    let mut is_foreign = false;
    disk.scan(Table::Outbox, &[], &mut |_, row| {
        is_foreign = decode(row).is_some_and(|StoredWrite(Handed { write, .. }, _)| {
            write.update.id.writer.device != me
                || write.proof.verify_writes(&membership, write.update.id, write.head()).is_err()
        });
        false
    });
    disk.each(Table::Notices, &[], |_, notice: Notice| {
        is_foreign |= notice.pin.1 == me && matches!(notice.verify(&membership), Err(Fault::Forged));
    });
    is_foreign
}

fn seal_loose(disk: &mut dyn Disk) {
    let mut streams = BTreeMap::<Stream, BTreeMap<u32, (Vec<u8>, Entry)>>::new();
    disk.each(Table::Loose, &[], |key, entry: Entry| {
        streams.entry(entry.position.stream).or_default().insert(entry.position.n, (key.to_vec(), entry));
    });
    let mut pasts = Pasts::open(disk);
    for stream in streams.into_values() {
        let (keys, entries): (Vec<_>, Vec<_>) = stream.into_values().unzip();
        let mut from = 0;
        while from < entries.len() {
            let (count, segment) = Segment::seal_next(&entries[from..]);
            let run = &entries[from..][..count];
            disk.put(Table::Segments, &keys[from], &segment);
            disk.put(Table::State, &[ORPHAN_FRESH, &keys[from]].concat(), &[0]);
            Pasts::of(run).for_each(|(span, row)| pasts.put(disk, span, &row, u64::MAX));
            Bundle::wrap_entries(run)
                .iter()
                .for_each(|bundle| disk.save(Table::Bundles, &encode(&bundle.body_range), bundle));
            from += run.len();
        }
    }
    disk.clear(Table::Loose, &[]);
}

/// Whether a phone or a vehicle with no room to spare can take an orphan back. The segment's new row takes the place of its
/// old one in the same commit, and such a device's index and cache have budgets of their own. So the disk grows by the
/// log's row for the segment, which may take up to half of the last hundredth that every other use leaves free.
fn fits_in_reserve(disk: &dyn Disk, log: &Log, segment: &Segment) -> bool {
    /// The row's key, its fixed fields and the store's overhead.
    const ROW_BYTES: usize = 256;
    /// An update's id and its position.
    const NAME_BYTES: usize = 20;
    // The row has each writer's last update, and may name each edit and each update that the log has had before.
    let (mut heads, mut named) = (HighWaterMarks::default(), 0);
    for update in &segment.updates {
        named += usize::from(!update.is_create() || heads.has(update.id) || log.writers().may_have(update.id));
        heads.add(update.id);
    }
    let growth = ROW_BYTES + encode(&(heads, &segment.needs, &segment.cut)).len() + named * NAME_BYTES;
    disk.room() >= disk.capacity() / 200 + growth as u64
}

/// Rows that are on the disk, but not yet in the log or the hold.
#[derive(Default)]
pub(crate) struct Orphans {
    segments: BTreeMap<Offset, (Span, VersionVector)>,
    bundles: BTreeSet<BodyRange>,
    /// Bodies that have been looked for in those, in vain.
    pub lacked: BTreeSet<UpdateId>,
    unsigned: Unsigned,
}

impl Orphans {
    /// Makes orphans of all the segments and bundles on a disk.
    pub fn set_aside(disk: &mut dyn Disk) {
        let mut rows = Vec::new();
        disk.each(Table::Segments, &[], |key, Sealed { span, needs, .. }| {
            rows.push(([ORPHAN_SEGMENT, key].concat(), encode(&(span, needs))));
        });
        rows.extend(disk.keys(Table::Bundles, &[]).iter().map(|key| ([ORPHAN_BUNDLE, key].concat(), vec![0])));
        rows.iter().for_each(|(key, value)| disk.put(Table::State, key, value));
    }

    pub fn open(disk: &dyn Disk) -> Self {
        let mut orphans = Self::default();
        disk.each(Table::State, ORPHAN_SEGMENT, |key, segment| _ = orphans.segments.insert(number_in(key), segment));
        disk.each(Table::State, ORPHAN_BUNDLE, |key, ()| orphans.bundles.extend(decode::<BodyRange>(key)));
        orphans
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.bundles.is_empty()
    }

    fn count(&self) -> usize {
        self.segments.len() + self.bundles.len()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> + '_ {
        self.segments.values().map(|&(span, _)| span)
    }

    pub fn segments(&self) -> impl Iterator<Item = (Offset, Span)> + '_ {
        self.segments.iter().map(|(&offset, &(span, _))| (offset, span))
    }

    pub fn with_needs(&self) -> impl Iterator<Item = (Offset, Span, &VersionVector)> {
        self.segments.iter().map(|(&offset, (span, needs))| (offset, *span, needs))
    }

    pub fn reclaim_soon(&self, cx: &mut Context) {
        if !self.is_empty() {
            cx.timers.set(Timer::Reclaim, cx.now + Millis(1));
        }
    }

    pub fn has_segment(&self, offset: Offset) -> bool {
        self.segments.contains_key(&offset)
    }

    pub fn bundles(&self) -> impl Iterator<Item = &BodyRange> {
        self.bundles.iter()
    }

    /// The positions that must be in a log before all these segments can be.
    pub fn needs(&self) -> VersionVector {
        let mut all = VersionVector::default();
        for (span, needs) in self.segments.values() {
            all.merge(needs);
            all.raise(span.stream, span.first - 1);
        }
        all
    }

    /// How far a log gets from `vector` by taking back the segments that fit in.
    fn reach_from(&self, vector: &VersionVector) -> VersionVector {
        let (mut reach, mut before) = (vector.clone(), None);
        while before.replace(reach.total()) != Some(reach.total()) {
            for (span, needs) in self.segments.values() {
                if reach.admits(*span, needs) {
                    reach.raise(span.stream, span.last);
                }
            }
        }
        reach
    }

    /// The bundles whose summaries are here too.
    pub fn whole(&self) -> impl Iterator<Item = BodyRange> + '_ {
        let summaries: Holdings = self.spans().flat_map(BodyRange::both).collect();
        self.bundles.iter().copied().filter(move |&body_range| summaries.covers(body_range))
    }

    /// The log must keep clear of the offsets before this.
    pub fn end(&self) -> Offset {
        self.segments.last_key_value().map_or(0, |(offset, _)| offset + 1)
    }

    fn forget_segment(&mut self, disk: &mut dyn Disk, offset: Offset) {
        let key = offset.to_be_bytes();
        disk.delete(Table::Segments, &key);
        disk.delete(Table::State, &[ORPHAN_SEGMENT, &key].concat());
        disk.delete(Table::State, &[ORPHAN_FRESH, &key].concat());
        self.segments.remove(&offset);
    }
}

impl Replica {
    /// A full shelter has no room to place its salvaged writes. It showed them before the damage, and does so again.
    pub(crate) fn restore_own_writes(&mut self) {
        if !self.has_cache() {
            self.outbox.restore(&*self.cx.disk, self.log.vector(), self.log.heads());
        }
    }

    /// Takes back at once the orphans that fit in, for as long as the disk `has_memory`. It is for a read-only replica,
    /// which runs no timers to do so.
    pub fn reclaim_while(&mut self, has_memory: impl Fn() -> bool) -> Result<(), DiskError> {
        let mut before = None;
        while before != Some(self.orphans.count()) && has_memory() {
            before = Some(self.orphans.count());
            self.reclaim_orphans();
            self.log.fold_all(&mut self.cx);
            self.cx.disk.commit()?;
        }
        Ok(())
    }

    pub(crate) fn review_orphans(&mut self) {
        self.orphans.reclaim_soon(&mut self.cx);
        if self.orphans.is_empty() && !self.has_cache() {
            self.repair_wait.note_log_rebuilt(&mut self.cx, &self.log, &self.past);
        }
    }

    /// Takes back the orphans that fit in now, and lets go of those that are no longer needed.
    pub(crate) fn reclaim_orphans(&mut self) {
        let mut bytes = 0;
        for offset in self.orphans.segments.keys().copied().collect::<Vec<_>>() {
            bytes += if bytes < BATCH_BYTES { self.reclaim_segment(offset, bytes).unwrap_or(0) } else { 0 };
        }
        if bytes == 0 && !self.has_cache() {
            self.repair_wait.note_log_rebuilt(&mut self.cx, &self.log, &self.past);
        }
        self.orphans.find_unsigned(&*self.cx.disk, &self.pasts, self.log_reset.is_long_blocked(&self.cx));
        let orphans = self.orphans.bundles.clone();
        for &body_range in &orphans {
            bytes += if bytes < BATCH_BYTES { self.reclaim_bundle(body_range).unwrap_or(0) } else { 0 };
        }
        if bytes > 0 {
            self.exchanges.invalidate_offers();
            self.fetch_requests.review_soon(&mut self.cx);
            // A peer may have sent all that it has while these were still on their way back.
            let drained = self.exchanges.iter().filter(|(_, it)| it.peer_drained);
            for id in Vec::from_iter(drained.map(|(&id, _)| id)) {
                self.settle_past(Giver::Peer(id));
            }
            self.review_orphans();
            if self.orphans.is_empty() {
                self.review_keeping();
            }
            self.cx.timers.set(Timer::PublishHoldings, self.cx.now + Millis::seconds(1));
        }
    }

    /// A write behind a gap may depend on nothing in it, or only on updates that have been given other positions.
    /// Others may have what was sealed, and the gap will likely be refilled, so that waits until it plainly will not.
    pub(crate) fn hand_in_orphans(&mut self) {
        for (offset, span) in self.orphans.segments().collect::<Vec<_>>() {
            let rows: Vec<_> = self.pasts.within(span).collect();
            let is_fresh = || self.cx.disk.get(Table::State, &[ORPHAN_FRESH, &offset.to_be_bytes()].concat()).is_some();
            if rows.is_empty() || !(self.log_reset.is_blocked(&self.cx) || is_fresh()) {
                continue;
            }
            let mut writes = write_proofs::segment_at(&*self.cx.disk, offset)
                .map(|segment| {
                    self.pasts.unseal(&*self.cx.disk, &self.membership, &self.body_store, &self.orphans, segment)
                })
                .unwrap_or_default();
            writes.retain(|handed| !self.log.heads().has(handed.write.update.id));
            let mut is_done = true;
            for handed in writes {
                let id = handed.write.update.id;
                if handed.write.lacks_its_body() {
                    let is_due = self.log_reset.is_long_blocked(&self.cx) && self.me.role >= Role::Truck;
                    is_done &= is_due && self.place_bare(handed).is_ok() && self.log.heads().has(id);
                } else if !self.take_handed(LOCAL, handed).is_ok_and(|had_room| had_room) {
                    return;
                }
            }
            rows.into_iter().filter(|_| is_done).for_each(|row| self.pasts.remove(&mut *self.cx.disk, row));
        }
    }

    /// Lets go of the orphans that hold nothing but this handheld's own lasting writes. Its outbox has those too, and
    /// until the cache has found room for them as well, the log takes nothing, and no orphan is ever reclaimed.
    pub(crate) fn drop_lasting_orphans(&mut self) {
        if self.me.role != Role::Handheld {
            return;
        }
        for (offset, _) in self.orphans.segments().collect::<Vec<_>>() {
            let is_lasting = |id| self.outbox.get(id).is_some_and(|own| own.standing() == Standing::Lasting);
            let segment =
                self.cx.disk.get(Table::Segments, &offset.to_be_bytes()).and_then(|bytes| Segment::reopen(&bytes));
            if segment.is_some_and(|segment| segment.updates.iter().all(|update| is_lasting(update.id))) {
                self.orphans.forget_segment(&mut *self.cx.disk, offset);
            }
        }
    }

    /// Whether the log has skipped a span, and this device need not hold it.
    fn has_passed(&self, span: Span) -> bool {
        self.me.role != Role::Shelter
            && self.log.floor().get(span.stream) >= span.first
            && self.gossip.is_safe_elsewhere(&self.membership, span, self.me.role)
    }

    /// Returns its size, if it is an orphan no longer. So many bytes have `moved` in this commit already.
    fn reclaim_segment(&mut self, offset: Offset, moved: usize) -> Option<usize> {
        let (span, needs) = self.orphans.segments.get(&offset)?;
        let (span, key) = (*span, offset.to_be_bytes());
        let (is_skipped, is_needed) = (self.log.vector().has(span), !self.log.retains(span) && !self.has_passed(span));
        if is_needed && !is_skipped && !self.log.admits(span, needs) {
            return None;
        }
        let bytes = self.cx.disk.get(Table::Segments, &key)?;
        if is_needed {
            // No peer could take a segment whose certificates are lost, nor anything that this log placed after it.
            let segment =
                Segment::reopen(&bytes).filter(|it| self.is_read_only || it.has_known_signers(&self.membership));
            let segment = segment.filter(|segment| {
                let can_move = (moved + bytes.len()) as u64 <= self.budget().movable_bytes();
                self.make_room_for(Use::Refresh, bytes.len() as u64)
                    || (can_move && self.has_cache() && fits_in_reserve(&*self.cx.disk, &self.log, segment))
            })?;
            if is_skipped {
                self.log.put_back(&mut *self.cx.disk, &segment, &bytes);
            } else {
                let growth = self.log.add_segment(&mut self.cx, &segment, &bytes, &self.membership).ok()?;
                self.log_grew(growth);
            }
        }
        self.orphans.forget_segment(&mut *self.cx.disk, offset);
        Some(bytes.len())
    }

    fn reclaim_bundle(&mut self, body_range: BodyRange) -> Option<usize> {
        if !self.log.retains(body_range.span) && !self.has_passed(body_range.span) {
            return None;
        }
        // If the same bundle has come again, its row is the hold's.
        let key = encode(&body_range);
        let bytes =
            self.cx.disk.get(Table::Bundles, &key).filter(|_| !self.body_store.bundles.contains_key(&body_range));
        match &bytes {
            Some(bytes) if self.log.retains(body_range.span) => {
                let bodies = BodyStore::verify(&*self.cx.disk, &self.log, &self.membership, body_range, bytes).ok()?;
                self.body_store.store_bundle(
                    &mut *self.cx.disk,
                    body_range,
                    bytes,
                    &bodies,
                    Provenance::Native,
                    self.cx.now,
                );
                self.note_bodies(body_range, &bodies, 0);
            }
            Some(_) => self.cx.disk.delete(Table::Bundles, &key),
            None => {}
        }
        self.cx.disk.delete(Table::State, &[ORPHAN_BUNDLE, &key].concat());
        self.orphans.bundles.remove(&body_range);
        Some(bytes.map_or(0, |bytes| bytes.len()))
    }
}

#[cfg(test)]
mod tests;
