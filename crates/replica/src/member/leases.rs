//! Leases: copies of the records that a device has shown, which its hub keeps exact like the rest of the cache.
//!
//! A device may edit any of them with no hub in range, and must then be able to read it. An old copy could not be shown
//! again, since whatever was shown meanwhile may depend on a later one. So a lease ends only for want of room.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{Body, Record, RecordId, UpdateId};
use serde::{Deserialize, Serialize};

use super::leased_text::LeasedText;
use super::{Cache, Missed, Pinning};
use crate::Millis;
use crate::context::Context;
use crate::link::Links;
use crate::link::message::ToHub;
use crate::storage::budget::Budget;
use crate::storage::eviction::Room;
use crate::storage::rows::Rows;
use crate::version::HighWaterMarks;

const KEY: &[u8] = b"loan ";
const MAY_BE_LAST: &[u8] = b"leases may be last copies";
/// The latest leases, which a device keeps even when it is full or its hub is crowded.
pub(crate) const FIRM_LEASES: usize = 256;
const FIRM: Allowance = Allowance { count: FIRM_LEASES, share: 64, latest: 32 };
const USUAL: Allowance = Allowance { count: 8192, share: 16, latest: 0 };
/// What is left when one of the device's own writes would not fit otherwise.
const LEAST: Allowance = Allowance { latest: 0, ..FIRM };
/// A record that was shown this recently may stay beyond the allowance, since its reader may be about to edit it.
const JUST_SHOWN: Millis = Millis::seconds(30);
/// This long after it was last shown, a lease is no longer shown by itself. It is kept in case a write comes to rest on it.
const TERM: Millis = Millis::hours(24);
/// A restart may shorten a term by this much, so that showing a lease over and over seldom writes to the disk.
const SAVE_EVERY: Millis = Millis::hours(1);
/// For the same reason, a restart may put a lease behind this many that were shown before it.
const MAX_OVERTAKEN: u64 = 32;

#[derive(Clone, Copy)]
struct Allowance {
    count: usize,
    /// They take this part of the disk at most, but for those just shown, which the reader may be about to use.
    share: u64,
    /// This many of the latest may take the usual share all the same.
    latest: usize,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Lease {
    shown: Millis,
    bytes: u32,
    /// The present hub's last answer that had a copy.
    #[serde(skip)]
    answer: u64,
    /// `Leases::saved_renewals` when its renewal was last saved, if that was in this run.
    #[serde(skip)]
    saved_at: Option<u64>,
    /// How many of the journal's updates to it had come when it was last shown.
    #[serde(skip)]
    updates_shown: u32,
}

#[derive(Default)]
pub(super) struct Leases {
    leases: BTreeMap<RecordId, Lease>,
    /// It never stands still or goes back, so that it gives an order.
    clock: Millis,
    unsaved: BTreeSet<RecordId>,
    /// How many renewals have been worth a write in this run.
    saved_renewals: u64,
    /// For the present hub's first refresh.
    pub missed: Option<Missed>,
    text: LeasedText,
    /// The cache has what its hub lacks, so any lease may be a last copy. None then ends to make room for something else.
    may_be_last: bool,
}

impl Leases {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut leases = BTreeMap::<_, Lease>::new();
        disk.each(Table::State, KEY, |key, lease| leases.extend(RecordId::from_key(key).map(|id| (id, lease))));
        let clock = leases.values().map(|lease| lease.shown).max().unwrap_or_default();
        let may_be_last = disk.load(Table::State, MAY_BE_LAST).unwrap_or_default();
        Self { leases, clock, text: LeasedText::open(disk), may_be_last, ..Self::default() }
    }

    pub fn set_may_be_last(&mut self, disk: &mut dyn Disk, may_be_last: bool) {
        let may_be_last = may_be_last && !self.leases.is_empty();
        if std::mem::replace(&mut self.may_be_last, may_be_last) != may_be_last {
            disk.save(Table::State, MAY_BE_LAST, &may_be_last);
        }
    }

    pub fn save(&mut self, disk: &mut dyn Disk) {
        for id in std::mem::take(&mut self.unsaved) {
            let key = [KEY, &id.to_key()].concat();
            match self.leases.get(&id) {
                Some(lease) => disk.save(Table::State, &key, lease),
                None => {
                    disk.delete(Table::State, &key);
                    self.text.forget(disk, id);
                }
            }
        }
    }

    pub fn weigh(&mut self, id: RecordId, bytes: usize) {
        self.leases.entry(id).or_default().bytes = bytes as u32;
        self.unsaved.insert(id);
    }

    /// Returns the answer that it came with.
    pub fn end(&mut self, id: RecordId) -> Option<u64> {
        let lease = self.leases.remove(&id)?;
        self.unsaved.insert(id);
        Some(lease.answer)
    }

    pub fn change_hub(&mut self) {
        self.leases.values_mut().for_each(|lease| lease.answer = 0);
        self.missed = None;
    }

    /// Says whether that is worth a write of its own.
    fn renew(&mut self, id: RecordId, now: Millis, unfolded: usize) -> bool {
        self.clock = now.max(self.clock + Millis(1));
        let Some(lease) = self.leases.get_mut(&id) else { return false };
        lease.updates_shown = unfolded as u32;
        self.unsaved.insert(id);
        let is_old = std::mem::replace(&mut lease.shown, self.clock).0 / SAVE_EVERY.0 != self.clock.0 / SAVE_EVERY.0;
        let is_due = is_old || lease.saved_at.is_none_or(|at| self.saved_renewals - at >= MAX_OVERTAKEN);
        if is_due {
            self.saved_renewals += 1;
            lease.saved_at = Some(self.saved_renewals);
        }
        is_due
    }

    /// When it was last shown, and with how many of the journal's updates. Nothing unless that was within a term.
    pub fn last_showing(&self, id: RecordId) -> Option<(Millis, usize)> {
        let lease = self.leases.get(&id).filter(|lease| self.clock - lease.shown < TERM)?;
        Some((lease.shown, lease.updates_shown as usize))
    }

    pub fn note_folded(&mut self, id: RecordId) {
        self.leases.entry(id).and_modify(|lease| lease.updates_shown = 0);
    }

    pub fn latest_first(&self) -> Vec<RecordId> {
        let mut leases: Vec<_> = self.leases.iter().map(|(&id, lease)| (Reverse(lease.shown), id)).collect();
        leases.sort_unstable();
        leases.into_iter().map(|(_, id)| id).collect()
    }

    fn overdue(&self, now: Millis, allowance: Allowance, capacity: u64, most_beyond: usize) -> Vec<RecordId> {
        let (most, most_bytes) = (allowance.count, capacity / allowance.share);
        if self.leases.len() <= most
            && self.leases.values().map(|lease| u64::from(lease.bytes)).sum::<u64>() <= most_bytes
        {
            return Vec::new();
        }
        let (mut overdue, mut count, mut bytes) = (self.latest_first(), 0, 0);
        // A large one that does not fit leaves the room to older ones.
        overdue.retain(|id| {
            let lease = self.leases[id];
            let most_bytes = if count < allowance.latest { capacity / USUAL.share } else { most_bytes };
            let fits = bytes + u64::from(lease.bytes) <= most_bytes;
            let stays = count < most && (fits || (now - lease.shown < JUST_SHOWN && count < most_beyond));
            count += usize::from(stays);
            bytes += if stays && fits { u64::from(lease.bytes) } else { 0 };
            !stays
        });
        overdue
    }
}

impl Cache {
    /// A lease may be shown by itself only for its term, and while its subjects can be.
    pub(crate) fn has_lease_of(&self, cx: &Context, id: RecordId) -> bool {
        self.leases.leases.get(&id).is_some_and(|lease| cx.now - lease.shown < TERM)
            && self.has_whole_trail(&*cx.disk, id)
    }

    /// Its subjects last longer than it does, since it may not be shown without them.
    pub(crate) fn renew_lease(&mut self, cx: &mut Context, id: RecordId) {
        self.renew_latest_first(cx, [id]);
    }

    pub(crate) fn renew_latest_first(&mut self, cx: &mut Context, records: impl IntoIterator<Item = RecordId>) {
        let mut met = BTreeSet::new();
        let trails = Vec::from_iter(records.into_iter().map(|id| self.trail_beyond(&*cx.disk, id, &mut met).0));
        for id in trails.into_iter().rev().flatten() {
            if self.leases.renew(id, cx.now, self.unfolded(id).len()) {
                self.leases.save(&mut *cx.disk);
            }
        }
    }

    pub(super) fn return_leases(&mut self, cx: &mut Context, links: &mut Links, records: Vec<RecordId>) {
        let ended: Vec<_> = records.into_iter().filter_map(|id| Some((id, self.leases.end(id)?))).collect();
        if !ended.is_empty() {
            self.release(&mut *cx.disk, ended.iter().map(|&(id, _)| id).collect());
            self.leases.save(&mut *cx.disk);
            tell_of_returns(cx, links, ended);
        }
    }

    /// Keeps the long values with which a record is being shown.
    pub(crate) fn keep_shown_text(&mut self, disk: &mut dyn Disk, id: RecordId, bodies: &BTreeMap<UpdateId, Body>) {
        if self.pinning(id) != Some(Pinning::Lent) || bodies.is_empty() {
            return;
        }
        let kept = self.body_ids(disk, id);
        for (&by, body) in bodies.iter().filter(|(by, _)| !kept.contains(by)) {
            Self::put_body(disk, id, by, body);
        }
        self.leases.text.weigh(disk, id, bodies);
        self.trim_text(disk, true);
    }

    fn trim_text(&mut self, disk: &mut dyn Disk, has_room: bool) {
        let Leases { leases, text, may_be_last, .. } = &mut self.leases;
        text.trim(disk, has_room || *may_be_last, |id| leases.get(&id).map(|lease| lease.shown));
    }

    /// Keeps for good those of the `lapsed` leases that have updates which are not in the hub's `heads`. The hub then
    /// sends for copies of them, and the cache goes back only once it can compare those with its own.
    pub(super) fn keep_last_copies(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        lapsed: &[RecordId],
        heads: &HighWaterMarks,
    ) {
        for &id in lapsed {
            let copy = self.get(&*cx.disk, id).unwrap_or_default();
            let edits = copy.last_edits().unwrap_or_default().iter().copied();
            if edits.chain(copy.has_create().then_some(id)).any(|update| !heads.has(update)) {
                self.keep_lease(cx, links, id);
            }
        }
    }

    /// Says whether it ended any.
    pub(crate) fn return_all_leases(&mut self, cx: &mut Context, links: &mut Links) -> bool {
        if self.leases.may_be_last {
            return false;
        }
        let any = !self.leases.leases.is_empty();
        self.return_leases(cx, links, self.leases.leases.keys().copied().collect());
        any
    }

    fn return_leases_beyond(&mut self, budget: Budget, cx: &mut Context, links: &mut Links, allowance: Allowance) {
        // However short the disk is, a record and its subject.
        let most_beyond = if budget.has_room_to_spare() { FIRM_LEASES } else { 2 };
        self.return_leases(cx, links, self.leases.overdue(cx.now, allowance, cx.disk.capacity(), most_beyond));
        self.trim_text(&mut *cx.disk, budget.has_room_to_spare());
    }

    /// Its hub is feeding more leases than it has memory for.
    pub(super) fn take_recall(&mut self, budget: Budget, cx: &mut Context, links: &mut Links, count: usize) {
        self.return_leases_beyond(budget, cx, links, Allowance { count: count.max(FIRM_LEASES), ..USUAL });
    }

    /// A vehicle has one pass in which to do it. Alongside a log that is behind, it must be told which edits each record has.
    pub(super) fn lighten_for_rescue(&mut self, budget: Budget, cx: &mut Context, links: &mut Links, is_ahead: bool) {
        self.leases.set_may_be_last(&mut *cx.disk, is_ahead);
        if !is_ahead {
            self.return_leases_beyond(budget, cx, links, FIRM);
        }
        let is_busy = |&id: &RecordId| self.get(&*cx.disk, id).is_none_or(|it| it.last_edits().is_none());
        self.return_leases(
            cx,
            links,
            self.leases.leases.keys().copied().filter(|id| is_ahead && is_busy(id)).collect(),
        );
    }

    /// A write is about to rest on this record, so a lease of it, or of its subjects, is kept for good.
    pub(crate) fn keep_lease(&mut self, cx: &mut Context, links: &mut Links, id: RecordId) {
        let (records, complete) = self.with_subjects(&*cx.disk, id);
        for id in records.into_iter().filter(|&id| self.pinning(id) == Some(Pinning::Lent)).collect::<Vec<_>>() {
            self.repin(&mut *cx.disk, id, if complete { Pinning::Exact } else { Pinning::Unconfirmed });
            if !complete {
                // A hub sends a record with its subjects.
                links.tell_hub(cx, ToHub::Watch(id));
            }
        }
    }

    /// What a record of its own is about must stay visible for as long as that record is.
    pub(super) fn keep_subjects(&mut self, cx: &mut Context, links: &mut Links, id: RecordId) {
        if self.owns(id) {
            self.keep_lease(cx, links, id);
        }
    }

    /// Renews the leases that an answer has granted, so that the first is the last to be returned.
    pub(super) fn renew_leases(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        answer: u64,
        copies: &[(RecordId, &Record)],
    ) {
        self.renew_latest_first(cx, copies.iter().map(|&(id, _)| id));
        for &(id, _) in copies.iter().rev() {
            self.leases.leases.entry(id).and_modify(|lease| lease.answer = answer);
            self.keep_subjects(cx, links, id);
        }
    }

    /// A record that is released is like any other that was shown lately. Returns whether it is now leased.
    pub(crate) fn give_up(&mut self, cx: &mut Context, id: RecordId) -> bool {
        let has_room = cx.disk.room() >= Self::room_to_rewrite(&*cx.disk, [id].into_iter());
        if self.pinning(id) != Some(Pinning::Exact) || !has_room {
            self.release(&mut *cx.disk, vec![id]);
            return false;
        }
        Self::drop_bodies(&mut *cx.disk, id);
        self.repin(&mut *cx.disk, id, Pinning::Lent);
        // Its subjects are kept for good until it has gone, so their trail has no lease to renew.
        self.leases.renew(id, cx.now, 0);
        self.leases.save(&mut *cx.disk);
        true
    }

    /// Gives up what it keeps only while no write needs the room. Returns the records that can then no longer go back.
    pub(crate) fn give_way_to_a_write(&mut self, budget: Budget, cx: &mut Context, links: &mut Links) -> Vec<RecordId> {
        if !self.leases.may_be_last {
            self.return_leases_beyond(budget, cx, links, LEAST);
        }
        // Release 0.3.0 could put a released record's texts back, where no share counts them.
        for &id in self.leases.leases.keys().filter(|&&id| !self.leases.text.has(id)) {
            Self::drop_bodies(&mut *cx.disk, id);
        }
        self.let_go_of_replaced_bodies(&mut *cx.disk)
    }

    pub(crate) fn return_overdue_leases(&mut self, budget: Budget, cx: &mut Context, room: Room, links: &mut Links) {
        let allowance = if room == Room::Full && !self.leases.may_be_last { FIRM } else { USUAL };
        self.return_leases_beyond(budget, cx, links, allowance);
    }
}

pub(super) fn tell_of_returns(cx: &mut Context, links: &mut Links, leases: Vec<(RecordId, u64)>) {
    if !leases.is_empty() {
        links.tell_hub(cx, ToHub::Return(leases));
    }
}

/// The room that leased copies keep even on a full disk.
pub(super) fn firm_bytes(disk: &dyn Disk) -> u64 {
    disk.capacity() / FIRM.share
}
