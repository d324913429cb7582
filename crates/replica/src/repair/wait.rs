//! Not showing older versions from a view that a repair has had to build again.
//!
//! The new view has only what the damage spared, so any record in it may be older than the device has shown it. A
//! client's token says so too, but a new session has none. So the device withholds its earlier records until the view
//! has everything that the intact rows say it had shown. If some of those rows are gone too, it also waits for a
//! neighbour's whole log, or another device's whole drive. A record that `recent` shows to be unaffected waits less.
//! Only a person can end the wait sooner, and no lapse of time does.
//!
//! `journal/waiting-after-a-repair.md` has the reasons, and the simpler rule that failed.

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId, Timestamp, Writer};
use serde::{Deserialize, Serialize};

use super::catch_up::CatchUp;
use super::evidence::Evidence;
use super::held_elsewhere::HeldElsewhere;
use super::preview::Preview;
use super::recent::LastChanges;
use super::remembered::{Others, Remembered};
use super::unshared::{AloneSince, GoneEdits};
use crate::client::Seen;
use crate::context::Context;
use crate::log::{Log, Segment, is_in_the_future};
use crate::member::{Cache, Outbox, Settled};
use crate::storage::rows::Rows;
use crate::version::{HighWaterMarks, Stream, VersionVector};

/// In `Table::Retries`, which outlives the next repair too.
const KEY: &[u8] = b"repair wait";
/// Beside it, on a shelter.
const WATERMARK: &[u8] = b"view rebuilt";

/// What a device's reads are as of.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    log: &'a Log,
    /// A shelter has none, and reads from its log's index.
    cache: Option<&'a Cache>,
}

impl<'a> View<'a> {
    pub fn new(log: &'a Log, cache: &'a Cache, has_cache: bool) -> Self {
        Self { log, cache: has_cache.then_some(cache) }
    }

    /// A cache cannot name other devices' updates, but one that is as new as the log has all of the log's.
    fn has(self, past: &Seen) -> bool {
        let is_in_log = || past.is_within(self.log.heads(), |base| self.log.meets(base));
        let Some(Cache { cut, .. }) = self.cache else { return is_in_log() };
        past.is_within(&cut.heads, |base| cut.vector.covers(base))
            || (is_in_log() && cut.vector.covers(self.log.vector()))
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Awaited {
    /// What the view must have again, besides the writes in the outbox.
    pub past: Seen,
    /// The device may have shown more than that.
    pub needs_neighbour: bool,
    /// A shelter or a vehicle has given it all that it has, so a write of its own that is still not shown may never be.
    pub has_met_carrier: bool,
    pub alone_since: Option<AloneSince>,
}

impl Awaited {
    pub fn save(&self, disk: &mut dyn Disk) {
        disk.save(Table::Retries, KEY, self);
    }
}

/// Tells the records that were made after a shelter's repair from those that it may have shown. Neither part is enough
/// alone, since the damage may have taken the only note of what was shown, and a writer's clock may be fast.
#[derive(Serialize, Deserialize)]
struct Watermark {
    /// The updates that were left in its log, and those that it is known to have shown.
    known: HighWaterMarks,
    at: Timestamp,
}

pub(crate) struct RepairWait {
    awaited: Option<Awaited>,
    watermark: Option<Watermark>,
    preview: Option<Preview>,
    last_changes: Option<LastChanges>,
    remembered: Remembered,
    gone_edits: GoneEdits,
    held_elsewhere: HeldElsewhere,
    /// What a write of this run has been made to depend on already. The later ones follow that write.
    depended_on: Seen,
    /// The drive that is being taken in has been filled by another device.
    has_anothers_freight: bool,
}

impl RepairWait {
    pub fn open(disk: &dyn Disk) -> Self {
        let (awaited, watermark) = (disk.load(Table::Retries, KEY), disk.load(Table::Retries, WATERMARK));
        Self {
            awaited,
            watermark,
            preview: None,
            last_changes: LastChanges::open(disk),
            remembered: Remembered::open(disk),
            gone_edits: GoneEdits::open(disk),
            held_elsewhere: HeldElsewhere::open(disk),
            depended_on: Seen::default(),
            has_anothers_freight: false,
        }
    }

    pub fn note_anothers_freight(&mut self) {
        self.has_anothers_freight = true;
    }

    /// Whether the drive that has just ended had any.
    pub fn take_anothers_freight(&mut self) -> bool {
        std::mem::take(&mut self.has_anothers_freight)
    }

    /// Starts a wait, which includes whatever an earlier repair was still waiting for.
    pub(super) fn begin(disk: &mut dyn Disk, me: DeviceId, Evidence { mut past, is_complete, last_changes }: Evidence) {
        // A view that was still behind says nothing of what the device had shown before the earlier repair.
        match last_changes.filter(|_| Self::open(disk).awaited.is_none()) {
            Some(last_changes) => last_changes.save(disk),
            None => LastChanges::delete(disk),
        }
        let (earlier, alone_since) = (Self::open(disk).awaited.unwrap_or_default(), AloneSince::open(disk));
        past.merge(&earlier.past);
        let needs_neighbour = !is_complete || earlier.needs_neighbour;
        Awaited { past, needs_neighbour, has_met_carrier: false, alone_since }.save(disk);
        disk.delete(Table::Retries, WATERMARK);
        if let Some(alone_since) = alone_since {
            alone_since.note_gone(disk);
        }
        GoneEdits::note(disk);
        HeldElsewhere::note(disk, me);
    }

    /// Starts or widens a shelter's wait, since peers remember that its log had the `lacked` positions.
    pub(super) fn await_remembered<'a>(
        &mut self,
        disk: &mut dyn Disk,
        lacked: &VersionVector,
        peers_logs: impl Iterator<Item = (DeviceId, &'a VersionVector)>,
        inherited: HighWaterMarks,
        others: Others,
    ) {
        if self.awaits_remembered(lacked) {
            return;
        }
        let mut wider = Remembered { inherited, ..self.remembered.clone() };
        for (peer, log) in peers_logs {
            let has = lacked.iter().map(|(stream, n)| (stream, n.min(log.get(stream)))).filter(|&(_, n)| n > 0);
            wider.in_logs.extend(Some((peer, VersionVector::from_iter(has))).filter(|(_, has)| !has.is_empty()));
        }
        let shared = wider.on_other_disks(lacked, others);
        if self.awaits_remembered(&shared) {
            return;
        }
        wider.positions.merge(&shared);
        wider.save(disk);
        self.remembered = wider;
        // What this disk says of the records that it had shown may be out of date too.
        self.forget_spared_records(disk);
        self.set(disk, self.awaited.clone().unwrap_or_default());
    }

    /// This peer has sent all that it can.
    pub(super) fn note_drained(&mut self, disk: &mut dyn Disk, peer: DeviceId) {
        if !self.remembered.positions.is_empty() && self.remembered.drained.insert(peer) {
            self.remembered.save(disk);
        }
    }

    /// Stops waiting for the remembered positions that no other disk is known to have any more, unless a write
    /// `depends_on_them`. Only a person can free that write.
    pub(super) fn narrow(
        &mut self,
        disk: &mut dyn Disk,
        log: &Log,
        others: Others,
        depends_on_them: impl Fn(&dyn Disk) -> bool,
    ) {
        if log.meets(&self.remembered.positions) {
            return;
        }
        let lacked = self.remembered.positions.beyond(&log.had(&self.remembered.positions));
        let left = self.remembered.on_other_disks(&lacked, others);
        if !left.covers(&lacked) && !depends_on_them(disk) {
            if left.is_empty() {
                return self.remembered.clear(disk);
            }
            self.remembered.positions = left;
            self.remembered.save(disk);
        }
    }

    pub fn awaits_remembered(&self, positions: &VersionVector) -> bool {
        self.remembered.positions.covers(positions)
    }

    /// What a new write must depend on, since the view no longer implies it. That is all of the awaited past but what may
    /// have been on this disk alone, for which the write would wait in vain.
    ///
    /// A write that stands in for a stranded one leaves out the device's other lost writes too. Its original already
    /// waits for those, and a person has asked for it to be shown without them.
    pub(super) fn past_for_a_write(&self, disk: &dyn Disk, others: Others, view: View, is_stand_in: bool) -> Seen {
        let Some(past) = self.past().filter(|_| self.is_behind(view)) else { return Seen::default() };
        let mut updates = past.updates.clone();
        updates.retain(|writer, _| writer.device != others.me);
        updates.merge(&Settled::lasts(disk));
        if !is_stand_in {
            self.held_elsewhere.writes(others.membership).for_each(|write| updates.add(write));
        }
        let mut owed = Seen { base: self.remembered.on_other_disks(&past.base, others), updates };
        owed.base.merge(&self.remembered.positions);
        if self.depended_on.covers(&owed) { Seen::default() } else { owed }
    }

    pub fn note_write(&mut self, its_past: &Seen) {
        self.depended_on.merge(its_past);
    }

    /// The records that the device showed with an edit of its own which is now on no disk.
    pub fn records_with_gone_edits(&self, view: View) -> impl Iterator<Item = RecordId> {
        self.gone_edits.records(move |edit| !view.log.heads().has(edit))
    }

    /// What the view must have again, until the wait is over.
    pub fn past(&self) -> Option<&Seen> {
        self.awaited.as_ref().map(|awaited| &awaited.past)
    }

    /// Whether the view may lack an update that the device showed before the repair.
    pub fn is_behind(&self, view: View) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.needs_neighbour || !view.has(&awaited.past))
            || !view.log.meets(&self.remembered.positions)
    }

    /// Whether it is waiting, and no shelter or vehicle has yet been asked for what its own writes depend on.
    pub fn needs_carrier(&self) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| !awaited.has_met_carrier)
    }

    /// A shelter's log has taken back all that it can from its own disk. What it is `catching_up` on must come too.
    pub(super) fn note_log_rebuilt(&mut self, cx: &mut Context, log: &Log, catching_up: &CatchUp) {
        let is_due = || self.watermark.is_none() && !catching_up.is_behind(log.vector());
        let Some(past) = self.past().filter(|_| is_due()) else { return };
        let mut known = log.heads().clone();
        known.merge(&past.updates);
        let watermark = Watermark { known, at: cx.wall };
        cx.disk.save(Table::Retries, WATERMARK, &watermark);
        self.watermark = Some(watermark);
    }

    /// Whether this device made the record, which is among the writes that it lists, since the wait began. A repair starts
    /// that list afresh.
    pub fn is_own_and_newer(&self, record: RecordId, written: &HighWaterMarks) -> bool {
        written.has(record) && !self.remembered.inherited.has(record)
    }

    /// Whether another device made this record after a shelter's repair, so that it cannot have been shown before.
    pub fn is_newer(&self, record: RecordId, made: impl FnOnce() -> Option<Timestamp>, wall: Timestamp) -> bool {
        let Some(Watermark { known, at }) = &self.watermark else { return false };
        !known.has(record) && made().is_some_and(|made| made > *at && !is_in_the_future(made, wall))
    }

    /// A neighbour has given all that it has. With that, the view will soon have all that is `within_reach`.
    pub fn note_neighbour(
        &mut self,
        disk: &mut dyn Disk,
        within_reach: Seen,
        is_carrier: bool,
        me: DeviceId,
        view: View,
    ) {
        let Some(mut awaited) = self.awaited.clone() else { return };
        let is_first_carrier = is_carrier && !awaited.has_met_carrier;
        if is_first_carrier {
            // Its own offsets were most likely on its disk alone, unless it is a shelter.
            awaited.past.base.retain(|stream, _| stream.0.device != me || view.cache.is_none());
            if let Some(alone_since) = awaited.alone_since {
                alone_since.leave_out_unshared(&mut awaited.past.updates, me);
            }
            awaited.past.updates.merge(&Settled::lasts(disk));
        }
        if is_first_carrier || awaited.needs_neighbour {
            awaited.past.merge(&within_reach);
        }
        self.set(
            disk,
            Awaited { needs_neighbour: false, has_met_carrier: is_carrier || awaited.has_met_carrier, ..awaited },
        );
    }

    /// The view has all that was shown, but for some of the device's own writes, whose records go on waiting.
    pub fn await_only_own_writes(&mut self, disk: &mut dyn Disk) {
        self.set(disk, Awaited { has_met_carrier: !self.needs_carrier(), ..Awaited::default() });
    }

    pub fn end(&mut self, disk: &mut dyn Disk) {
        if self.awaited.take().is_some() {
            disk.delete(Table::Retries, KEY);
        }
        self.remembered.clear(disk);
        self.gone_edits.clear(disk);
        self.held_elsewhere.clear(disk);
        self.depended_on = Seen::default();
        self.forget_spared_records(disk);
    }

    fn forget_spared_records(&mut self, disk: &mut dyn Disk) {
        if self.last_changes.take().is_some() {
            LastChanges::delete(disk);
        }
        if self.watermark.take().is_some() {
            disk.delete(Table::Retries, WATERMARK);
        }
    }

    fn set(&mut self, disk: &mut dyn Disk, awaited: Awaited) {
        if self.awaited.as_ref() != Some(&awaited) {
            awaited.save(disk);
            self.awaited = Some(awaited);
        }
    }

    /// A device whose disk takes no writes has met a neighbour whose log has `theirs`.
    pub fn begin_preview(&mut self, view: View, theirs: &VersionVector) {
        let can_preview = view.cache.is_none() && self.preview.is_none() && self.is_behind(view);
        if let Some(awaited) = self.awaited.as_ref().filter(|_| can_preview) {
            let mut past = awaited.past.clone();
            past.base.merge(&self.remembered.positions);
            if awaited.needs_neighbour {
                past.base.merge(theirs);
            }
            self.preview = Some(Preview::new(view.log, past));
        }
    }

    /// The vector beyond which it needs to look at a neighbour's segments, if it does.
    pub fn preview_from(&self) -> Option<VersionVector> {
        self.preview.as_ref()?.next().cloned()
    }

    pub fn look_at(&mut self, segment: &Segment, log: &Log) {
        if let Some(preview) = &mut self.preview {
            preview.look_at(segment, log);
        }
    }

    /// Whether the view is back to where this record was last edited, or with `only_amounts` last gained an amount.
    pub fn has_regained(&self, record: RecordId, only_amounts: bool, me: DeviceId, view: View) -> bool {
        let frontier = self.last_changes.as_ref().and_then(|changes| changes.frontier_for(record, only_amounts));
        let needed =
            frontier.zip(self.past()).map(|(base, past)| Seen { base: base.clone(), updates: past.updates.of(me) });
        needed.is_some_and(|needed| view.has(&needed))
    }

    /// Whether the preview has shown that none of the missing updates is to this record.
    pub fn is_spared(&self, record: RecordId) -> bool {
        self.preview.as_ref().is_some_and(|preview| preview.spares(record))
    }
}

/// A hub places a write once its log has either the offsets that the write `needs` or the updates that it has `seen`.
/// A view that is behind no longer has the offsets of what was seen. So this adds one that no log has, as if they had
/// been lost with a hub's disk, and every hub then goes by what was seen, to which this adds the past that is `owed`.
pub(crate) fn name_lost_offsets(needs: &mut VersionVector, seen: &mut Seen, owed: &Seen, Stream(own): Stream) {
    if *owed != Seen::default() || seen.updates.lasts().any(|update| update.writer.device != own.device) {
        needs.raise(Stream(Writer { incarnation: !own.incarnation, ..own }), 1);
    }
    seen.merge(owed);
}

/// Whether a write that has no position yet names such an offset. Its other offsets were all in the `view`.
pub(crate) fn awaits_lost_positions(disk: &dyn Disk, outbox: &Outbox, view: &VersionVector) -> bool {
    let numbers = outbox.ids_beyond().filter_map(|id| Some(outbox.get(id)?.number));
    let mut unplaced =
        numbers.filter(|&number| outbox.is_unplaced(number)).filter_map(|number| Outbox::row(disk, number));
    unplaced.any(|handed| {
        let me = handed.write.update.id.writer.device;
        handed.needs.iter().any(|(stream, _)| stream.0.device == me && view.get(stream) == 0)
    })
}

#[cfg(test)]
mod tests;
