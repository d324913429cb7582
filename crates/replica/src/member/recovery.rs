//! Taking back the records that this device wrote on a disk that it has lost.
//!
//! A device keeps what it wrote readable, and a lost disk does not end that. When its view has writes of its own that
//! its disk does not remember, it asks its hub which records those were to, and then for copies and for its own bodies.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::{Body, DeviceId, Digest, Record, RecordId, UpdateId};

use super::{Grip, Pocket};
use crate::client::NO_REQUEST;
use crate::link::LOCAL;
use crate::link::message::{Query, Refresh, ToHub, ToMember, WrittenPage};
use crate::room::Use;
use crate::rows::{Rows, encode};
use crate::timers::Timer;
use crate::vector::Heads;
use crate::{LinkId, Millis, Replica, SAVE_CLOCK_EVERY};

const LISTED: &[u8] = b"recovered";
const UNLISTED: &[u8] = b"unlisted";
const DEADLINE: &[u8] = b"recovery deadline";
const INCOMPLETE: &[u8] = b"recovering ";
/// A megabyte, if each is as large as a write may be.
pub(crate) const BODIES_A_REQUEST: usize = 16;
const RECORDS_A_STEP: usize = 256;
/// A round stops once the hub has had to send for this many bodies, so that other people's wishes are not crowded out.
const MAX_SENT_FOR: usize = 256;
/// What a record takes in a pocket and here, besides its own bytes.
const ROW_OVERHEAD_BYTES: u64 = 128;
const ROUND_EVERY: Millis = Millis::minutes(30);
/// While a client is waiting.
const HURRIED_ROUND_EVERY: Millis = Millis::seconds(2);
/// A body that has not come in this long may be gone for good. It is still asked for, but no client waits for it.
const WAIT_FOR: Millis = Millis::hours(24);

#[derive(Default)]
pub(crate) struct Recovery {
    /// The forgotten writes whose records have been listed.
    listed: Heads,
    /// Writes that the disk remembers, but whose records damage may have taken from the pocket.
    unlisted: Heads,
    /// How far the present hub's listing has got. It is ahead of `listed` if that hub has gaps.
    passed: Heads,
    /// The listed records that lack a copy, or a body that this device wrote.
    incomplete: BTreeSet<RecordId>,
    /// Those of them that are still to be looked at in this round.
    due: BTreeSet<RecordId>,
    /// The bodies that have been asked for in this round, and have not come.
    sent_for: usize,
    awaits_hub: bool,
    /// Until when a session waits for what is incomplete. Nothing, if a repair has only just made it so.
    deadline: Option<Millis>,
    /// On a hub: the writes in the gaps of its log that shelters have been asked about.
    inquired: Heads,
}

fn key(id: RecordId) -> Vec<u8> {
    [INCOMPLETE, &id.to_key()].concat()
}

impl Recovery {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut incomplete = BTreeSet::new();
        disk.each(Table::State, INCOMPLETE, |key, _: bool| incomplete.extend(RecordId::from_key(key)));
        let [listed, unlisted]: [Heads; 2] =
            [LISTED, UNLISTED].map(|key| disk.load(Table::State, key).unwrap_or_default());
        Self {
            passed: listed.clone(),
            listed,
            unlisted,
            incomplete,
            deadline: disk.load(Table::State, DEADLINE),
            ..Self::default()
        }
    }

    /// The wait goes on through restarts. Each may have lost some of the count of running time.
    pub fn note_start(&mut self, disk: &mut dyn Disk, now: Millis) {
        if !self.incomplete.is_empty() {
            self.wait_until(disk, self.deadline.map_or(now + WAIT_FOR, |deadline| deadline - SAVE_CLOCK_EVERY));
        }
    }

    fn wait_until(&mut self, disk: &mut dyn Disk, deadline: Millis) {
        self.deadline = Some(deadline);
        disk.save(Table::State, DEADLINE, &deadline);
    }

    /// The pocket may lack the record of any write that this disk has `written`, or that was listed before.
    pub(super) fn list_again(&mut self, disk: &mut dyn Disk, written: &Heads) {
        self.unlisted.merge(written);
        self.unlisted.merge(&std::mem::take(&mut self.listed));
        disk.save(Table::State, UNLISTED, &self.unlisted);
        disk.delete(Table::State, LISTED);
    }

    /// Whether the device may have written to a record, and have no trace of that.
    pub fn may_lack_records(&self) -> bool {
        !self.listed.covers(&self.unlisted)
    }

    pub(super) fn change_hub(&mut self) {
        (self.passed, self.awaits_hub) = (self.listed.clone(), false);
        self.start_round();
    }

    fn start_round(&mut self) {
        self.sent_for = 0;
        if self.due.is_empty() {
            self.due.clone_from(&self.incomplete);
        }
    }

    /// The pocket has been sent a copy of this record, which says what bodies it needs.
    pub(super) fn note_copy(&mut self, id: RecordId) {
        self.due.extend(self.incomplete.get(&id));
    }

    pub fn awaits(&self, id: RecordId) -> bool {
        self.incomplete.contains(&id)
    }

    /// Any of its own bodies that the record lacks will be fetched.
    pub fn add(&mut self, disk: &mut dyn Disk, id: RecordId) {
        self.incomplete.insert(id);
        self.due.insert(id);
        disk.save(Table::State, &key(id), &true);
        self.deadline = None;
        disk.delete(Table::State, DEADLINE);
    }

    fn remove(&mut self, disk: &mut dyn Disk, id: RecordId) {
        self.incomplete.remove(&id);
        disk.delete(Table::State, &key(id));
    }
}

impl Replica {
    fn accounted_for(&self) -> Heads {
        let mut heads = self.recovery.passed.clone();
        if heads.covers(&self.recovery.unlisted) {
            heads.merge(&self.outbox.pen.written);
        }
        heads
    }

    /// Whether its hub has yet to say which records some of its forgotten writes were to.
    pub(crate) fn is_listing_own_records(&self) -> bool {
        // A shelter shows every record whether it is listed or not, and a read-only one can fetch no bodies.
        let can_do_without = self.is_read_only && !self.has_pocket();
        !can_do_without && !self.accounted_for().covers(&self.view_heads().of(self.me.device))
    }

    /// Whether some of its own records still lack a copy or a body that is worth waiting for.
    pub(crate) fn is_recovering(&self) -> bool {
        !self.recovery.incomplete.is_empty() && self.recovery.deadline.is_none_or(|deadline| self.now < deadline)
    }

    pub(crate) fn hurry_recovery(&mut self) {
        self.timers.set(Timer::RecoveryRound, self.now + HURRIED_ROUND_EVERY);
    }

    /// Takes the next step, unless the hub has yet to answer the last.
    pub(crate) fn recover(&mut self) {
        if self.recovery.awaits_hub || self.upstream.is_none() {
            return;
        }
        if !self.is_listing_own_records() {
            return self.recover_bodies();
        }
        let accounted_for = self.accounted_for();
        if self.has_pocket() {
            self.recovery.awaits_hub = true;
            self.tell_hub(ToHub::ListWritten(accounted_for));
        } else {
            let page = self.written_page(self.me.device, &accounted_for);
            self.take_written(page);
        }
    }

    pub(super) fn take_written(&mut self, WrittenPage { records, through, has_gap }: WrittenPage) {
        let mut room = 0_u64;
        for (id, bytes) in records {
            // The copies come later, and a refresh that does not fit would stop the whole pocket.
            let needed = room.saturating_add(if self.pocket.grip(id).is_some() { 0 } else { bytes.saturating_mul(2) });
            if !self.has_pocket() || self.has_room(Use::OwnWrite, needed) {
                room = needed;
                self.take_back_record(id);
            }
        }
        let (mut through, before) = (through.of(self.me.device), self.accounted_for());
        let is_exact = !has_gap && self.recovery.listed == self.recovery.passed;
        if before.covers(&through) {
            // This hub has no more, so the rest must wait for another.
            through.merge(&self.view_heads().of(self.me.device));
        } else if is_exact {
            self.recovery.listed.merge(&through);
            self.disk.save(Table::State, LISTED, &self.recovery.listed);
        }
        self.recovery.passed.merge(&through);
        if room > 0 && self.has_pocket() {
            self.tell_hub(ToHub::Query(NO_REQUEST, Query::Nothing));
        }
        self.timers.set(Timer::Requests, self.now);
        self.recovery.awaits_hub = false;
        self.timers.set(Timer::Recover, self.now + Millis(1));
    }

    fn take_back_record(&mut self, id: RecordId) {
        self.recovery.add(&mut *self.disk, id);
        self.recovery.wait_until(&mut *self.disk, self.now + WAIT_FOR);
        if self.pocket.grip(id).is_some() {
            self.keep_loan(id);
        } else if self.has_pocket() {
            self.pocket.keep(&mut *self.disk, id, Grip::Blind, &Record::default());
            if self.recovery.unlisted.lasts().next().is_some() {
                self.shown.add(&mut *self.disk, id);
            }
            self.note_if_forgotten(id);
            self.tell_hub(ToHub::Watch(id));
        }
    }

    /// A hub with gaps cannot list all of this device's records, but a client's asking for one names it.
    pub(crate) fn take_back_if_own(&mut self, id: RecordId) {
        let is_remembered = self.outbox.pen.written.has(id) && !self.recovery.unlisted.has(id);
        let is_unlisted = !is_remembered && !self.recovery.listed.has(id);
        let is_forgotten = self.has_pocket() && self.pocket.cut.heads.has(id) && is_unlisted;
        if is_forgotten && !self.pocket.owns(id) && self.has_room_to_spare() {
            self.take_back_record(id);
            self.timers.set(Timer::Recover, self.now + Millis(1));
        }
    }

    /// A hub cannot always tell how large the records are that it lists, and the disk may have filled since. Those that
    /// turn out not to fit are not taken back, or none of the others would be, and the pocket would stop for them.
    pub(super) fn decline_own_records_without_room(&mut self, refresh: &mut Refresh) {
        let is_optional = |id: RecordId| {
            let is_unwritten = || self.own_copy(id).is_some_and(|copy| copy.version.updates == 0);
            self.recovery.awaits(id) && self.pocket.grip(id) == Some(Grip::Blind) && is_unwritten()
        };
        let mut optional: BTreeSet<_> =
            refresh.copies.iter().map(|&(id, _)| id).filter(|&id| is_optional(id)).collect();
        let mut bytes = if optional.is_empty() { 0 } else { self.room_for(refresh) };
        if optional.is_empty() || self.has_room(Use::Notice, bytes) {
            return;
        }
        let subjects = refresh.copies.iter().map(|(_, copy)| copy.subject());
        for subject in subjects.chain(refresh.updates.iter().map(|update| update.subject())).flatten() {
            optional.remove(&subject);
        }
        // A device's earliest records go first.
        let mut declined = Vec::new();
        refresh.copies.sort_by_key(|&(id, _)| id.seq);
        refresh.copies.retain(|(id, copy)| {
            let stays = !optional.contains(id) || self.fits(Use::Notice, bytes);
            if !stays {
                bytes -= Pocket::growth(&*self.disk, *id, copy);
                declined.push(*id);
            }
            stays
        });
        declined.iter().for_each(|&id| self.recovery.remove(&mut *self.disk, id));
        self.pocket.release(&mut *self.disk, declined);
    }

    fn recover_bodies(&mut self) {
        let mut wanted = Vec::new();
        for _ in 0..RECORDS_A_STEP {
            let may_ask = wanted.len() < BODIES_A_REQUEST && self.recovery.sent_for < MAX_SENT_FOR;
            let Some(id) = may_ask.then(|| self.recovery.due.pop_first()).flatten() else { break };
            if self.pocket.grip(id).is_some_and(|grip| !grip.follows()) {
                continue;
            }
            let lacking = self.own_bodies_lacking(id);
            if lacking.is_empty() {
                self.recovery.remove(&mut *self.disk, id);
            }
            wanted.extend(lacking.into_iter().map(|(by, digest)| (id, by, digest)));
        }
        wanted.truncate(BODIES_A_REQUEST);
        if !wanted.is_empty() {
            (self.recovery.awaits_hub, self.recovery.sent_for) = (true, self.recovery.sent_for + wanted.len());
            self.tell_hub(ToHub::SendBodies(wanted));
        } else if !self.recovery.due.is_empty() && self.recovery.sent_for < MAX_SENT_FOR {
            self.timers.set(Timer::Recover, self.now + Millis(1));
        }
        if !self.recovery.incomplete.is_empty() {
            self.timers.set(Timer::RecoveryRound, self.now + ROUND_EVERY);
        }
    }

    pub(crate) fn start_recovery_round(&mut self) {
        self.recovery.start_round();
        self.recover();
    }

    /// The bodies of a record that this device wrote, and does not keep for good. A released record needs none.
    fn own_bodies_lacking(&self, id: RecordId) -> Vec<(UpdateId, Digest)> {
        let disk = &*self.disk;
        let copy = self.own_copy(id).filter(|_| !self.has_pocket() || self.pocket.owns(id));
        let is_kept = |by: UpdateId| {
            self.outbox.get(by).is_some()
                || Pocket::body(disk, id, by).is_some()
                || (!self.has_pocket() && self.hold.body(disk, &self.log, by).is_some())
        };
        let bodies = copy.into_iter().flat_map(|copy| copy.bodies());
        bodies.filter(|&(by, _)| by.writer.device == self.me.device && !is_kept(by)).collect()
    }

    /// The hub has been brought bodies that it had to send for. They are asked for again at once, a few at a time.
    pub(super) fn note_bodies_came(&mut self, records: &[RecordId]) {
        records.iter().for_each(|&id| self.recovery.note_copy(id));
        self.recovery.sent_for = 0;
        self.recover();
    }

    pub(super) fn take_own_bodies(&mut self, bodies: Vec<(RecordId, UpdateId, Body)>) {
        for (id, by, body) in bodies {
            let is_lacking = self.own_bodies_lacking(id).contains(&(by, body.digest(by)));
            if is_lacking && self.has_room(Use::OwnWrite, body.bytes() as u64) {
                Pocket::put_body(&mut *self.disk, id, by, &body);
                self.recovery.sent_for = self.recovery.sent_for.saturating_sub(1);
                self.recovery.note_copy(id);
            }
        }
        self.recovery.awaits_hub = false;
        self.timers.set(Timer::Recover, self.now + Millis(1));
    }
}

/// The hub's part.
impl Replica {
    pub(crate) fn list_written(&mut self, member: LinkId, listed: &Heads) {
        let device = self.peer(member).map_or(self.me.device, |peer| peer.device);
        let page = self.written_page(device, listed);
        self.send(member, ToMember::Written(page));
    }

    fn written_page(&mut self, device: DeviceId, listed: &Heads) -> WrittenPage {
        let below_floor = self.log.heads_below_floor().of(device);
        let has_gap = !listed.covers(&below_floor);
        let (mut records, mut through) = self.log.written_by(&*self.disk, device, listed);
        if has_gap {
            through.merge(&below_floor);
            self.inquire_after_gap(&below_floor, listed);
            records.extend(self.index.created_by(&*self.disk, device).into_iter().filter(|&id| !listed.has(id)));
        }
        let room = |id| encode(&self.index.get(&*self.disk, id)).len() as u64 + ROW_OVERHEAD_BYTES;
        WrittenPage { records: records.into_iter().map(|id| (id, room(id))).collect(), through, has_gap }
    }

    /// A record's id is that of its create, so a shelter can say which of the writes in a gap made records.
    fn inquire_after_gap(&mut self, gap: &Heads, listed: &Heads) {
        for UpdateId { writer, seq: last } in gap.lasts() {
            let known = listed.get(writer).max(self.recovery.inquired.get(writer));
            let latest = (known + 1..=last).rev().take(RECORDS_A_STEP);
            latest.for_each(|seq| self.wishes.inquire_after_record(RecordId { writer, seq }));
        }
        self.recovery.inquired.merge(gap);
    }

    /// A shelter's copies have come, and this device's own records from a gap may be among them.
    pub(crate) fn list_own_records_again(&mut self) {
        if self.upstream == Some(LOCAL) && self.recovery.passed != self.recovery.listed && !self.recovery.awaits_hub {
            self.recovery.passed.clone_from(&self.recovery.listed);
            self.recover();
        }
    }
}
