//! Taking back the records that this device wrote on a disk that it has lost.
//!
//! A device keeps what it wrote readable, and a lost disk does not end that. When its view has writes of its own that
//! its disk does not remember, it asks its hub which records those were to, and then for copies and for its own bodies.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{Body, Digest, Record, RecordId, UpdateId};

use super::{Cache, Outbox, Pinning, refresh};
use crate::client::NO_REQUEST;
use crate::context::Context;
use crate::link::message::{Query, Refresh, ToHub, WrittenPage};
use crate::member::LocalView;
use crate::storage::eviction::Use;
use crate::storage::rows::Rows;
use crate::storage::trailing::Trailing;
use crate::timers::Timer;
use crate::version::HighWaterMarks;
use crate::{Millis, Replica};

const LISTED: &[u8] = b"recovered";
const UNLISTED: &[u8] = b"unlisted";
const DEADLINE: &[u8] = b"recovery deadline";
const INCOMPLETE: &[u8] = b"recovering ";
const POSTPONED: &[u8] = b"postponed ";
/// One postponed record is remembered for this much of the disk, so their rows take about a third of a percent of it.
const CAPACITY_A_POSTPONED: u64 = 16 << 10;
/// A megabyte, if each is as large as a write may be.
pub(crate) const BODIES_A_REQUEST: usize = 16;
const RECORDS_A_STEP: usize = 256;
/// A round stops once the hub has had to send for this many bodies, so that other people's wishes are not crowded out.
const MAX_SENT_FOR: usize = 256;
/// Missing bodies come by vehicle, so asking more often would gain little.
const ROUND_EVERY: Millis = Millis::minutes(30);
/// While a client is waiting.
const HURRIED_ROUND_EVERY: Millis = Millis::seconds(2);
/// A body that has not come in this long may be gone for good. It is still asked for, but no client waits for it.
const WAIT_FOR: Millis = Millis::hours(24);

#[derive(Default)]
pub(crate) struct Recovery {
    /// The forgotten writes whose records have been listed.
    listed: HighWaterMarks,
    /// Writes that the disk remembers, but whose records damage may have taken from the cache.
    unlisted: HighWaterMarks,
    /// How far the present hub's listing has got. It is ahead of `listed` if that hub has gaps.
    passed: HighWaterMarks,
    /// The listed records that lack a copy, or a body that this device wrote. Each may have a deadline of its own, since
    /// a full device lists its records a few at a time, and every one of them puts off the common `deadline`.
    incomplete: BTreeMap<RecordId, Option<Millis>>,
    /// Those of them that are still to be looked at in this round.
    due: BTreeSet<RecordId>,
    /// The bodies that have been asked for in this round, and have not come.
    sent_for: usize,
    awaits_hub: bool,
    /// Until when a session waits for what is incomplete. Nothing, if a repair has only just made it so.
    deadline: Option<Millis>,
    /// The listed records that there was no room for, each with about the room that a copy takes.
    postponed: BTreeMap<RecordId, u64>,
}

/// When a record was found to be one of the device's own.
#[derive(Clone, Copy, PartialEq)]
enum Named {
    /// A hub listed the record, a client asked for it, or there is room for it now.
    InTime,
    /// A shelter named the record for a hub whose log has skipped it. A small hub learns of a few such records at each
    /// pass, for days, so they share the wait that began when the hub reported its gap.
    Late,
}

fn key(id: RecordId) -> Vec<u8> {
    [INCOMPLETE, &id.to_key()].concat()
}

fn postponed_key(id: RecordId) -> Vec<u8> {
    [POSTPONED, &id.to_key()].concat()
}

impl Recovery {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut incomplete = BTreeMap::new();
        disk.each(Table::State, INCOMPLETE, |key, (_, Trailing(deadline)): (bool, _)| {
            incomplete.extend(RecordId::from_key(key).map(|id| (id, deadline)))
        });
        let mut postponed = BTreeMap::new();
        disk.each(Table::State, POSTPONED, |key, bytes| {
            postponed.extend(RecordId::from_key(key).map(|id| (id, bytes)))
        });
        let [listed, unlisted]: [HighWaterMarks; 2] =
            [LISTED, UNLISTED].map(|key| disk.load(Table::State, key).unwrap_or_default());
        Self {
            passed: listed.clone(),
            listed,
            unlisted,
            incomplete,
            postponed,
            deadline: disk.load(Table::State, DEADLINE),
            ..Self::default()
        }
    }

    /// The wait goes on through restarts. The last run may have left some of its time `uncounted`.
    pub fn note_start(&mut self, disk: &mut dyn Disk, now: Millis, uncounted: Millis) {
        if !self.incomplete.is_empty() {
            self.wait_until(disk, self.deadline.map_or(now + WAIT_FOR, |deadline| deadline - uncounted));
        }
    }

    fn wait_until(&mut self, disk: &mut dyn Disk, deadline: Millis) {
        self.deadline = Some(deadline);
        disk.save(Table::State, DEADLINE, &deadline);
    }

    /// The cache may lack the record of any write that this disk has `written`, or that was listed before.
    pub(super) fn list_again(&mut self, disk: &mut dyn Disk, written: &HighWaterMarks) {
        self.unlisted.merge(written);
        self.unlisted.merge(&std::mem::take(&mut self.listed));
        disk.save(Table::State, UNLISTED, &self.unlisted);
        disk.delete(Table::State, LISTED);
    }

    /// Whether the device may have written to a record, and have no trace of that.
    #[cfg(test)]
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
            self.due.extend(self.incomplete.keys());
        }
    }

    /// The cache has been sent a copy of this record, which says what bodies it needs.
    pub(super) fn note_copy(&mut self, id: RecordId) {
        self.due.extend(self.awaits(id).then_some(id));
    }

    pub fn awaits(&self, id: RecordId) -> bool {
        self.incomplete.contains_key(&id)
    }

    /// Whether a session should still wait for this record's own bodies.
    pub fn is_worth_waiting_for(&self, id: RecordId, now: Millis) -> bool {
        self.incomplete.get(&id).is_some_and(|deadline| deadline.is_none_or(|deadline| now < deadline))
    }

    /// Any of its own bodies that the record lacks will be fetched. The wait for them begins at the next start.
    pub fn add(&mut self, disk: &mut dyn Disk, id: RecordId) {
        self.insert(disk, id, None);
        self.deadline = None;
        disk.delete(Table::State, DEADLINE);
    }

    fn insert(&mut self, disk: &mut dyn Disk, id: RecordId, deadline: Option<Millis>) {
        self.incomplete.insert(id, deadline);
        self.due.insert(id);
        disk.save(Table::State, &key(id), &(true, Trailing(deadline)));
    }

    /// A hub has listed this record, or there may be room for it now. Returns whether a new wait begins. A record that
    /// does not fit is tried again without end, and must not begin a new wait each time.
    fn begin_taking_back(&mut self, disk: &mut dyn Disk, id: RecordId, named: Named, now: Millis) -> bool {
        let deadline = self.incomplete.get(&id).copied().flatten();
        let is_new = named == Named::InTime && deadline.is_none() && !self.postponed.contains_key(&id);
        self.end_postponement(disk, id);
        self.insert(disk, id, deadline.or(Some(now + WAIT_FOR)));
        if is_new || self.deadline.is_none() {
            self.wait_until(disk, now + WAIT_FOR);
        }
        is_new
    }

    fn remove(&mut self, disk: &mut dyn Disk, id: RecordId) {
        self.incomplete.remove(&id);
        disk.delete(Table::State, &key(id));
    }

    fn postpone(&mut self, disk: &mut dyn Disk, id: RecordId, bytes: u64) {
        self.postponed.insert(id, bytes);
        disk.save(Table::State, &postponed_key(id), &bytes);
    }

    fn end_postponement(&mut self, disk: &mut dyn Disk, id: RecordId) {
        if self.postponed.remove(&id).is_some() {
            disk.delete(Table::State, &postponed_key(id));
        }
    }

    fn accounted_for(&self, outbox: &Outbox) -> HighWaterMarks {
        let mut heads = self.passed.clone();
        if heads.covers(&self.unlisted) {
            heads.merge(&outbox.write_cursor.written);
        }
        heads
    }

    /// Whether some of its own records still lack a copy or a body that is worth waiting for.
    pub(crate) fn is_under_way(&self, now: Millis) -> bool {
        !self.incomplete.is_empty() && self.deadline.is_none_or(|deadline| now < deadline)
    }

    /// A record that a person has released is not taken back, and may have left room for others.
    pub(crate) fn note_released(&mut self, cx: &mut Context, id: RecordId) {
        self.end_postponement(&mut *cx.disk, id);
        if !self.postponed.is_empty() {
            hurry_recovery(cx);
        }
    }

    /// Whether its hub has yet to say which records some of its forgotten writes were to.
    pub(crate) fn is_listing_own_records(&self, local: LocalView) -> bool {
        // A shelter shows every record whether it is listed or not, and a read-only one can fetch no bodies.
        let can_do_without = local.is_read_only && !local.has_cache();
        !can_do_without && !self.accounted_for(local.outbox).covers(&local.heads().of(local.me.device))
    }
}

pub(crate) fn hurry_recovery(cx: &mut Context) {
    cx.timers.set(Timer::RecoveryRound, cx.now + HURRIED_ROUND_EVERY);
}

/// The copy comes later, and is declined then if it has grown too large.
fn room_to_take_back(cache: &Cache, id: RecordId, bytes: u64) -> u64 {
    if cache.pinning(id).is_some() { 0 } else { bytes }
}

impl Replica {
    /// Takes the next step, unless the hub has yet to answer the last.
    pub(crate) fn recover(&mut self) {
        if self.recovery.awaits_hub || self.links.upstream.is_none() {
            return;
        }
        if !self.recovery.is_listing_own_records(self.local()) {
            return self.recover_bodies();
        }
        let accounted_for = self.recovery.accounted_for(&self.outbox);
        if self.has_cache() {
            self.recovery.awaits_hub = true;
            self.links.tell_hub(&mut self.cx, ToHub::ListWritten(accounted_for));
        } else {
            let page = self.hub.written_page(&*self.cx.disk, &self.log, self.me.device, &accounted_for);
            self.take_written(page);
        }
    }

    pub(super) fn take_written(&mut self, page: WrittenPage) {
        let is_supplement = page.is_supplement();
        let WrittenPage { mut records, through, mut has_gap } = page;
        let named = if is_supplement { Named::Late } else { Named::InTime };
        let mut room = 0_u64;
        records.sort_by_key(|&(id, _)| std::cmp::Reverse(id.seq));
        for (id, bytes) in records {
            let needed = room.saturating_add(room_to_take_back(&self.cache, id, bytes));
            if !self.has_cache() || self.make_room_for(Use::OwnWrite, needed) {
                room = needed;
                self.take_back_record(id, named);
            } else if self.can_postpone(id) {
                self.recovery.postpone(&mut *self.cx.disk, id, bytes);
            } else {
                // The next hub will have to list it again.
                has_gap = true;
            }
        }
        if room > 0 && self.has_cache() {
            self.links.tell_hub(&mut self.cx, ToHub::Query(NO_REQUEST, Query::Nothing));
        }
        self.cx.timers.set(Timer::Recover, self.cx.now + Millis(1));
        if is_supplement {
            return;
        }
        let (mut through, before) = (through.of(self.me.device), self.recovery.accounted_for(&self.outbox));
        if has_gap && self.recovery.incomplete.is_empty() {
            self.recovery.wait_until(&mut *self.cx.disk, self.cx.now + WAIT_FOR);
        }
        let is_exact = !has_gap && self.recovery.listed == self.recovery.passed;
        if before.covers(&through) {
            // This hub has no more, so the rest must wait for another.
            through.merge(&self.local().heads().of(self.me.device));
        } else if is_exact {
            self.recovery.listed.merge(&through);
            self.cx.disk.save(Table::State, LISTED, &self.recovery.listed);
        }
        self.recovery.passed.merge(&through);
        self.cx.timers.set(Timer::Requests, self.cx.now);
        self.recovery.awaits_hub = false;
    }

    fn can_postpone(&self, id: RecordId) -> bool {
        let (postponed, most) = (&self.recovery.postponed, self.cx.disk.capacity() / CAPACITY_A_POSTPONED);
        postponed.contains_key(&id) || ((postponed.len() as u64) < most && self.fits(Use::Refresh, 0))
    }

    /// Takes back as many of the postponed records as fit now, and still leave room for new writes.
    pub(super) fn take_back_postponed(&mut self) {
        let awaits_copies =
            || self.recovery.is_under_way(self.cx.now) && self.cache.blind().any(|id| self.recovery.awaits(id));
        if self.recovery.postponed.is_empty() || !self.subscribed || awaits_copies() {
            return;
        }
        let mut room = 0_u64;
        for (id, bytes) in self.recovery.postponed.clone() {
            let needed = room.saturating_add(room_to_take_back(&self.cache, id, bytes));
            if self.fits(Use::Notice, needed) {
                room = needed;
                self.take_back_record(id, Named::InTime);
            }
        }
        if room > 0 {
            self.links.tell_hub(&mut self.cx, ToHub::Query(NO_REQUEST, Query::Nothing));
        }
    }

    fn take_back_record(&mut self, id: RecordId, named: Named) {
        let is_new = self.recovery.begin_taking_back(&mut *self.cx.disk, id, named, self.cx.now);
        if self.cache.pinning(id).is_some() {
            self.cache.keep_lease(&mut self.cx, &mut self.links, id);
        } else if self.has_cache() {
            self.cache.keep(&mut *self.cx.disk, id, Pinning::Blind, &Record::default());
            if self.recovery.unlisted.lasts().next().is_some() {
                self.recorder().note_unkept(id);
            }
            if is_new {
                self.recorder().note_kept(id);
            }
            self.links.tell_hub(&mut self.cx, ToHub::Watch(id));
        }
    }

    /// A hub with gaps cannot list all of this device's records, but a client's asking for one names it.
    pub(crate) fn take_back_if_own(&mut self, id: RecordId) {
        let is_remembered = self.outbox.write_cursor.written.has(id) && !self.recovery.unlisted.has(id);
        let is_unlisted = !is_remembered && !self.recovery.listed.has(id);
        let is_forgotten = self.has_cache() && self.cache.cut.heads.has(id) && is_unlisted;
        if is_forgotten && !self.cache.owns(id) && self.has_room_to_spare() {
            self.take_back_record(id, Named::InTime);
            self.cx.timers.set(Timer::Recover, self.cx.now + Millis(1));
        }
    }

    /// A hub cannot always tell how large the records are that it lists, and the disk may have filled since. Those that
    /// turn out not to fit are postponed, or none of the others would be taken back, and the cache would stop for them.
    pub(super) fn decline_own_records_without_room(&mut self, refresh: &mut Refresh) {
        let is_optional = |id: RecordId| {
            let is_unwritten = || self.local().own_copy(id).is_some_and(|copy| copy.version.updates == 0);
            self.recovery.awaits(id) && self.cache.pinning(id) == Some(Pinning::Blind) && is_unwritten()
        };
        let mut optional: BTreeSet<_> =
            refresh.copies.iter().map(|&(id, _)| id).filter(|&id| is_optional(id)).collect();
        let mut bytes = if optional.is_empty() { 0 } else { refresh::room_for(&*self.cx.disk, refresh) };
        if optional.is_empty() || self.make_room_for(Use::Notice, bytes) {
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
                let growth = Cache::growth(&*self.cx.disk, *id, copy);
                bytes -= growth;
                declined.push((*id, growth));
            }
            stays
        });
        self.cache.release(&mut *self.cx.disk, declined.iter().map(|&(id, _)| id).collect());
        for (id, growth) in declined {
            self.recovery.remove(&mut *self.cx.disk, id);
            self.recovery.postpone(&mut *self.cx.disk, id, growth);
        }
    }

    fn recover_bodies(&mut self) {
        let mut wanted = Vec::new();
        for _ in 0..RECORDS_A_STEP {
            let may_ask = wanted.len() < BODIES_A_REQUEST && self.recovery.sent_for < MAX_SENT_FOR;
            let Some(id) = may_ask.then(|| self.recovery.due.pop_first()).flatten() else { break };
            if self.cache.pinning(id).is_some_and(|pinning| !pinning.follows()) {
                continue;
            }
            let lacking = self.own_bodies_lacking(id);
            if lacking.is_empty() {
                self.recovery.remove(&mut *self.cx.disk, id);
            }
            wanted.extend(lacking.into_iter().map(|(by, digest)| (id, by, digest)));
        }
        wanted.truncate(BODIES_A_REQUEST);
        if !wanted.is_empty() {
            (self.recovery.awaits_hub, self.recovery.sent_for) = (true, self.recovery.sent_for + wanted.len());
            self.links.tell_hub(&mut self.cx, ToHub::SendBodies(wanted));
        } else if !self.recovery.due.is_empty() && self.recovery.sent_for < MAX_SENT_FOR {
            self.cx.timers.set(Timer::Recover, self.cx.now + Millis(1));
        }
        if !self.recovery.incomplete.is_empty() || !self.recovery.postponed.is_empty() {
            self.cx.timers.set(Timer::RecoveryRound, self.cx.now + ROUND_EVERY);
        }
    }

    pub(crate) fn start_recovery_round(&mut self) {
        self.take_back_postponed();
        self.recovery.start_round();
        self.recover();
    }

    /// The bodies of a record that this device wrote, and does not keep for good. A released record needs none.
    fn own_bodies_lacking(&self, id: RecordId) -> Vec<(UpdateId, Digest)> {
        let disk = &*self.cx.disk;
        let copy = self.local().own_copy(id).filter(|_| !self.has_cache() || self.cache.owns(id));
        let is_kept = |by: UpdateId| {
            self.outbox.get(by).is_some()
                || Cache::body(disk, id, by).is_some()
                || (!self.has_cache() && self.body_store.body(disk, &self.log, by).is_some())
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
            let is_lacking =
                self.own_bodies_lacking(id).iter().any(|&(it, digest)| it == by && digest.allows(by, &body));
            if is_lacking && self.make_room_for(Use::OwnWrite, body.bytes() as u64) {
                Cache::put_body(&mut *self.cx.disk, id, by, &body);
                self.recovery.sent_for = self.recovery.sent_for.saturating_sub(1);
                self.recovery.note_copy(id);
            }
        }
        self.recovery.awaits_hub = false;
        self.cx.timers.set(Timer::Recover, self.cx.now + Millis(1));
    }

    pub(crate) fn review_damaged_cache(&mut self) {
        let Some(has_lost_state) = self.cache.fold_if_damaged(&mut *self.cx.disk, self.me.device) else { return };
        if has_lost_state {
            self.recorder().note_damage();
        }
        for id in self.cache.give_up_damaged(&mut self.cx, &mut self.links, &self.outbox, has_lost_state) {
            self.recorder().note_unkept(id);
        }
        // Only a hub can name the records whose writes have all left the outbox.
        self.recovery.list_again(&mut *self.cx.disk, &self.outbox.write_cursor.written);
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    fn record(seq: u32) -> RecordId {
        RecordId { seq, ..RecordId::default() }
    }

    #[test]
    fn a_record_that_is_listed_later_does_not_prolong_the_wait_for_an_earlier_one() {
        let (mut disk, mut recovery) = (MemoryDisk::new(1 << 20), Recovery::default());
        recovery.begin_taking_back(&mut disk, record(1), Named::InTime, Millis(0));
        [1, 2]
            .into_iter()
            .for_each(|seq| _ = recovery.begin_taking_back(&mut disk, record(seq), Named::InTime, Millis::hours(20)));
        let recovery = Recovery::open(&disk);
        assert!(recovery.is_under_way(WAIT_FOR) && recovery.awaits(record(1)));
        assert_eq!([1, 2].map(|seq| recovery.is_worth_waiting_for(record(seq), WAIT_FOR)), [false, true]);
    }

    #[test]
    fn records_that_shelters_name_one_by_one_share_the_first_wait() {
        let (mut disk, mut recovery) = (MemoryDisk::new(1 << 20), Recovery::default());
        recovery.begin_taking_back(&mut disk, record(1), Named::InTime, Millis(0));
        assert!(!recovery.begin_taking_back(&mut disk, record(2), Named::Late, Millis::hours(20)));
        assert!(recovery.is_under_way(Millis::hours(20)) && !recovery.is_under_way(WAIT_FOR));
        assert!(recovery.awaits(record(2)));
    }

    #[test]
    fn a_record_that_never_fits_does_not_keep_the_device_catching_up() {
        let (mut disk, mut recovery) = (MemoryDisk::new(1 << 20), Recovery::default());
        assert!(recovery.begin_taking_back(&mut disk, record(1), Named::InTime, Millis(0)));
        recovery.remove(&mut disk, record(1));
        recovery.postpone(&mut disk, record(1), 10_000);
        assert!(!recovery.begin_taking_back(&mut disk, record(1), Named::InTime, Millis::hours(20)));
        assert!(recovery.is_under_way(Millis::hours(20)) && !recovery.is_under_way(WAIT_FOR));
    }
}
