//! Carrying on without updates that this device has shown, and that no log has any more.
//!
//! A hub could then only show it older versions, so it does not, and the device keeps to its cache. Only a person
//! can end that. What the cache alone still had is then written again, and so are the device's own writes that
//! depend on what was lost. Each new write names the one that it stands in for.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, Refusal, Reply, Request};
use floodline_record::{Record, RecordId, Update};
use rand_chacha::rand_core::RngCore;

use super::Seen;
use super::last_copy::LastCopy;
use crate::Replica;
use crate::client::read;
use crate::link::message::{Answer, Refresh};
use crate::log::Handed;
use crate::member::{LostEdits, Outbox, refresh};
use crate::repair::awaits_lost_positions;
use crate::storage::eviction::Use;
use crate::storage::migrations::LateMarker;
use crate::version::{HighWaterMarks, Span, VersionVector};

/// The positions in the cache that its hub has given up on.
#[derive(Default)]
pub(crate) struct Loss {
    pub positions: Vec<Span>,
    /// The hub's updates with amounts that the cache lacks, if the hub has said so with the refresh that goes back.
    pub missed: Option<Vec<Update>>,
    is_accepted: bool,
}

impl Loss {
    pub fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    /// All that a cache with this vector has, but for what was lost.
    pub fn surviving(&self, cache: &VersionVector) -> Seen {
        let mut base = cache.clone();
        for lost in self.positions.iter().filter(|lost| cache.get(lost.stream) <= lost.last) {
            base.lower(lost.stream, lost.first.saturating_sub(1));
        }
        Seen { base, updates: HighWaterMarks::default() }
    }
}

/// What is left to do once the cache has taken the refresh that goes back.
pub(crate) struct Parting {
    own: HighWaterMarks,
    last_copies: Vec<LastCopy>,
}

impl Replica {
    pub(super) fn carry_on(&mut self) -> Result<Reply, Refusal> {
        // Writes that were made after a repair depend on what was shown before it, which the person now gives up on. They
        // are written again, but only once a shelter or a vehicle has failed to bring that.
        let may_part = self.has_cache() && !self.is_read_only && self.loss.positions.is_empty();
        if may_part
            && !self.repair_wait.needs_carrier()
            && awaits_lost_positions(&*self.cx.disk, &self.outbox, self.local().vector())
        {
            self.repair_wait.end(&mut *self.cx.disk);
            self.part_with_lost(Parting { own: self.cache.cut.heads.clone(), last_copies: Vec::new() });
            return Ok(Reply::Done);
        }
        let has_held_back_writes = !self.has_cache()
            && !self.is_read_only
            && awaits_lost_positions(&*self.cx.disk, &self.outbox, self.local().vector());
        if (self.waits_after_repair() || has_held_back_writes) && self.loss.positions.is_empty() {
            if may_part && self.withholding().is_rolled_back() {
                self.recorder().rest_on_view();
            }
            self.repair_wait.end(&mut *self.cx.disk);
            if self.past.is_behind(self.log.vector()) {
                self.past.give_up_past(&mut self.cx);
            }
            if has_held_back_writes {
                self.part_with_lost(Parting { own: self.log.heads().of(self.me.device), last_copies: Vec::new() });
            }
            return Ok(Reply::Done);
        }
        if self.loss.positions.is_empty() {
            return Err(Refusal::Invalid("nothing that this device has shown has been given up for lost".into()));
        }
        self.loss.is_accepted = true;
        self.subscribe_afresh();
        Ok(Reply::Done)
    }

    /// Nothing if there is no room to write the last values again. The person is then asked again.
    pub(crate) fn prepare_to_part(&mut self, refresh: &Refresh) -> Option<Parting> {
        let (device, included) = (self.me.device, self.cache.cut.heads.clone());
        self.cache.fold(&mut *self.cx.disk, |id| id.writer.device == device && !included.has(id));
        let (mut last_copies, mut bytes) = (Vec::new(), 0);
        for (id, copy) in refresh.copies.iter().filter(|(id, _)| self.cache.pinning(*id).is_some()) {
            let (last, mut next) = (self.last_copy(*id, copy), copy.clone());
            let unplaced = self.outbox.beyond_to(*id).filter(|own| !refresh.heads.has(own.id));
            unplaced.for_each(|own| next.apply(&own));
            let more = last.room_needed(&self.outbox, &self.membership, &next);
            // Writing its own writes again may bring back values that the copy has seen replaced.
            let has_own_writes = self.outbox.writes_to(*id).any(|own| !refresh.heads.has(own));
            last_copies.extend((more > 0 || has_own_writes).then_some(last));
            // What it has only borrowed is written again if there is room left.
            bytes += if self.cache.owns(*id) { more } else { 0 };
        }
        last_copies.sort_by_key(|last| !self.cache.owns(last.id));
        // The refresh takes its room first.
        self.loss.is_accepted =
            bytes == 0 || self.make_room_for(Use::OwnWrite, bytes + refresh::room_for(&*self.cx.disk, refresh));
        self.loss.is_accepted.then(|| Parting { own: refresh.heads.clone(), last_copies })
    }

    pub(crate) fn part_with_lost(&mut self, Parting { own, mut last_copies }: Parting) {
        self.loss = Loss::default();
        self.clients.shown_copies = Default::default();
        self.outbox.give_up_pasts(&mut *self.cx.disk);
        self.recorder().rest_on_view();
        // Its own writes may be among the lost.
        if self.has_cache() {
            self.cache.cut.heads = own.clone();
            let device = self.me.device;
            self.cache.fold(&mut *self.cx.disk, |id| id.writer.device == device && !own.has(id));
        }
        self.outbox.write_off(&mut *self.cx.disk, &own);
        self.outbox = Outbox::open(&*self.cx.disk, &own);
        self.writer.incarnation = self.cx.rng.next_u32();
        // A count absorbs every amount in the copy that it is written on, so amounts come first, and each edit is
        // worked out from the copy as it is by then.
        for last in &mut last_copies {
            let has_amounts = self.restore(last.id, |_, copy| last.edits_restoring_amounts(copy));
            let has_sum = self.restore(last.id, |it, copy| last.edits_restoring_sum(&it.outbox, copy));
            last.lost.are_all = if last.sum.is_some() { has_sum } else { last.lost.are_all && has_amounts };
        }
        self.outbox.with_amounts_restored = last_copies.iter().filter(|it| it.lost.are_all).map(|it| it.id).collect();
        self.write_own_again();
        self.outbox.with_amounts_restored.clear();
        for last in &last_copies {
            let copy = self.local().own_copy(last.id).unwrap_or_default();
            let check_ins = last.edits_restoring_check_ins(&self.outbox, &copy);
            // A guest must not be checked in again unless there is room to check them out too.
            if !check_ins.is_empty()
                && self.make_room_for(Use::Notice, 2 * last.room_needed(&self.outbox, &self.membership, &copy))
            {
                self.restore(last.id, |_, _| check_ins);
            }
            for by in last.writes() {
                self.restore(last.id, |it, copy| last.edit_restoring(&it.outbox, &it.membership, by, copy));
            }
            self.restore(last.id, |it, copy| last.edit_restoring_origin(&it.outbox, copy));
            self.restore(last.id, |_, copy| last.edit_disputing_counts(copy));
        }
        self.subscribe_afresh();
    }

    /// Makes the edits that are worked out from the record as it is now. Returns whether they were all made.
    fn restore<E: IntoIterator<Item = Edit>>(&mut self, id: RecordId, edits: impl FnOnce(&Self, &Record) -> E) -> bool {
        let mut are_made = true;
        for edit in edits(self, &self.local().own_copy(id).unwrap_or_default()) {
            if let Err(refusal) = self.edit(id, edit, &Answer::Nothing) {
                tracing::warn!(record = %id, %refusal, "could not write a lost value again");
                are_made = false;
            }
        }
        are_made
    }

    /// Its own writes that depend on what was lost would otherwise be held back for good. It leaves room for new
    /// writes, and lists as stranded those that it does not get to.
    fn write_own_again(&mut self) {
        let (mut renamed, written_off) = (BTreeMap::new(), self.outbox.written_off().map(|(_, number)| number));
        for number in written_off.collect::<BTreeSet<_>>() {
            let Some(Handed { write, .. }) = Outbox::row(&*self.cx.disk, number) else { continue };
            if !self.make_room_for(Use::Notice, 2 * write.bytes()) {
                return;
            }
            let (original, stranded) = (write.update.id, self.stranded().describe(write));
            if stranded.needs_upgrade && stranded.written_again.is_none() {
                continue;
            }
            let written = match (stranded.written_again, stranded.into_request(&renamed)) {
                (Some(stand_in), _) => Ok(stand_in),
                (None, Request::Create(create)) => self.create(create, &Answer::Nothing).map(|written| written.update),
                (None, Request::Edit(id, edit)) => self.edit(id, edit, &Answer::Nothing).map(|written| written.update),
                (None, _) => continue,
            };
            renamed.extend(written.ok().map(|stand_in| (original, stand_in)));
        }
    }

    fn last_copy(&self, id: RecordId, theirs: &Record) -> LastCopy {
        let (record, placed) = (self.local().own_copy(id).unwrap_or_default(), self.cache.get(&*self.cx.disk, id));
        let placed = placed.unwrap_or_default();
        let mut lost = LostEdits::between(&*self.cx.disk, id, &placed, theirs);
        let needs_sum = !lost.are_all && !self.local().has_no_copy(id);
        let sum = needs_sum.then(|| placed.lost_sum(id, theirs, self.loss.missed.as_deref())).flatten();
        lost.edits.retain(|edit| self.outbox.get(edit.id).is_none());
        let bodies = record.bodies().into_iter().filter_map(|(by, digest)| {
            Some((by, read::own_body(self.bodies(), &*self.cx.disk, &self.outbox, id, by, digest)?))
        });
        LastCopy { id, bodies: bodies.collect(), record, lost, sum }
    }

    pub(crate) fn mark_old_stand_ins(&mut self) {
        for marker in LateMarker::all(&*self.cx.disk) {
            let Some((record, edit)) = marker.edit(self.local(), &self.stand_ins) else { continue };
            match self.edit(record, edit, &Answer::Nothing) {
                Ok(written) => marker.note_written(&mut *self.cx.disk, &mut self.stand_ins, written.update),
                // The next start tries again.
                Err(refusal) => tracing::warn!(%record, %refusal, "could not mark a write as written again"),
            }
        }
    }
}
