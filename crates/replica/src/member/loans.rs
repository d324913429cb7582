//! Loans: copies of the records that a device has shown, which its hub keeps exact like the rest of the pocket.
//!
//! A device may edit any of them with no hub in range, and must then be able to read it. An old copy could not be shown
//! again, since whatever was shown meanwhile may depend on a later one. So a loan ends only for want of room.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{Record, RecordId};
use serde::{Deserialize, Serialize};

use super::{Grip, Pocket};
use crate::context::Context;
use crate::link::message::ToHub;
use crate::storage::eviction::Use;
use crate::storage::rows::Rows;
use crate::{Millis, Replica};

const KEY: &[u8] = b"loan ";
/// The latest loans, which a device keeps even when it is full or its hub is crowded.
pub(crate) const FIRM_LOANS: usize = 256;
const FIRM: Allowance = Allowance { count: FIRM_LOANS, share: 64 };
const USUAL: Allowance = Allowance { count: 8192, share: 16 };
const JUST_SHOWN: Millis = Millis::seconds(30);
/// This long after it was last shown, a loan is no longer shown by itself. It is kept in case a write comes to rest on it.
const TERM: Millis = Millis::hours(24);
/// A restart may shorten a term by this much, so that showing a loan over and over seldom writes to the disk.
const SAVE_EVERY: Millis = Millis::hours(1);

#[derive(Clone, Copy)]
struct Allowance {
    count: usize,
    /// They take this part of the disk at most, but for those just shown, which the reader may be about to use.
    share: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Loan {
    shown: Millis,
    bytes: u32,
    /// The present hub's last answer that had a copy.
    #[serde(skip)]
    answer: u64,
}

#[derive(Default)]
pub(super) struct Loans {
    loans: BTreeMap<RecordId, Loan>,
    /// It never stands still or goes back, so that it gives an order.
    clock: Millis,
    unsaved: BTreeSet<RecordId>,
}

impl Loans {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut loans = BTreeMap::<_, Loan>::new();
        disk.each(Table::State, KEY, |key, loan| loans.extend(RecordId::from_key(key).map(|id| (id, loan))));
        let clock = loans.values().map(|loan| loan.shown).max().unwrap_or_default();
        Self { loans, clock, unsaved: BTreeSet::new() }
    }

    pub fn save(&mut self, disk: &mut dyn Disk) {
        for id in std::mem::take(&mut self.unsaved) {
            let key = [KEY, &id.to_key()].concat();
            match self.loans.get(&id) {
                Some(loan) => disk.save(Table::State, &key, loan),
                None => disk.delete(Table::State, &key),
            }
        }
    }

    pub fn weigh(&mut self, id: RecordId, bytes: usize) {
        self.loans.entry(id).or_default().bytes = bytes as u32;
        self.unsaved.insert(id);
    }

    /// Returns the answer that it came with.
    pub fn end(&mut self, id: RecordId) -> Option<u64> {
        let loan = self.loans.remove(&id)?;
        self.unsaved.insert(id);
        Some(loan.answer)
    }

    pub fn change_hub(&mut self) {
        self.loans.values_mut().for_each(|loan| loan.answer = 0);
    }

    /// Says whether that is worth a write of its own.
    fn renew(&mut self, id: RecordId, now: Millis) -> bool {
        self.clock = now.max(self.clock + Millis(1));
        let Some(loan) = self.loans.get_mut(&id) else { return false };
        self.unsaved.insert(id);
        std::mem::replace(&mut loan.shown, self.clock).0 / SAVE_EVERY.0 != self.clock.0 / SAVE_EVERY.0
    }

    pub fn latest_first(&self) -> Vec<RecordId> {
        let mut loans: Vec<_> = self.loans.iter().map(|(&id, loan)| (Reverse(loan.shown), id)).collect();
        loans.sort_unstable();
        loans.into_iter().map(|(_, id)| id).collect()
    }

    fn overdue(&self, now: Millis, most: usize, most_bytes: u64, most_beyond: usize) -> Vec<RecordId> {
        if self.loans.len() <= most && self.loans.values().map(|loan| u64::from(loan.bytes)).sum::<u64>() <= most_bytes
        {
            return Vec::new();
        }
        let (mut overdue, mut count, mut bytes) = (self.latest_first(), 0, 0);
        // A large one that does not fit leaves the room to older ones.
        overdue.retain(|id| {
            let loan = self.loans[id];
            let fits = bytes + u64::from(loan.bytes) <= most_bytes;
            let stays = count < most && (fits || (now - loan.shown < JUST_SHOWN && count < most_beyond));
            count += usize::from(stays);
            bytes += if stays && fits { u64::from(loan.bytes) } else { 0 };
            !stays
        });
        overdue
    }
}

impl Pocket {
    /// A loan may be shown by itself only for its term, and while its subjects can be.
    pub(crate) fn has_loan_of(&self, cx: &Context, id: RecordId) -> bool {
        self.loans.loans.get(&id).is_some_and(|loan| cx.now - loan.shown < TERM) && self.with_subjects(&*cx.disk, id).1
    }

    /// Its subjects last longer than it does, since it may not be shown without them.
    pub(crate) fn renew_loan(&mut self, cx: &mut Context, id: RecordId) {
        for id in self.with_subjects(&*cx.disk, id).0 {
            if self.loans.renew(id, cx.now) {
                self.loans.save(&mut *cx.disk);
            }
        }
    }
}

impl Replica {
    /// Takes in the copies that came with an answer, the most wanted first. They are exact as of the pocket's cut.
    pub(crate) fn borrow(&mut self, answer: u64, copies: Vec<(RecordId, &Record)>) {
        let (mut declined, mut changed, mut share) = (Vec::new(), false, self.cx.disk.capacity() / FIRM.share);
        // A record that was edited blind comes last. Its copy is kept for good, and may not be shown without its subject.
        let is_blind = |id| self.pocket.grip(id).is_some_and(|grip| !grip.follows());
        let (blind, others): (Vec<_>, Vec<_>) = copies.iter().copied().partition(|&(id, _)| is_blind(id));
        for (id, record) in others.into_iter().chain(blind.into_iter().rev()) {
            let grip = self.pocket.grip(id);
            let lacks_subject = || record.subject().is_some_and(|it| !self.pocket.with_subjects(&*self.cx.disk, it).1);
            if matches!(grip, Some(Grip::Exact | Grip::Lent))
                || (grip.is_some_and(|it| !it.follows()) && lacks_subject())
            {
                continue;
            }
            let growth = Pocket::growth(&*self.cx.disk, id, record);
            // A page of large records is not worth letting anything else go.
            let is_modest = growth <= share || copies.len() <= 2;
            if self.subscribed && self.make_room_for(if is_modest { Use::Refresh } else { Use::Spare }, growth) {
                self.pocket.replace(
                    &mut *self.cx.disk,
                    id,
                    if grip.is_some() { Grip::Exact } else { Grip::Lent },
                    record,
                );
                (changed, share) = (true, share.checked_sub(growth).unwrap_or(share));
            } else if grip.is_none() {
                declined.push((id, answer));
            }
        }
        for &(id, _) in copies.iter().rev() {
            self.pocket.loans.loans.entry(id).and_modify(|loan| loan.answer = answer);
            self.pocket.renew_loan(&mut self.cx, id);
            self.keep_subjects(id);
        }
        self.tell_of_returns(declined);
        self.return_overdue_loans();
        if changed {
            self.pocket.loans.save(&mut *self.cx.disk);
        }
    }

    pub(crate) fn return_overdue_loans(&mut self) {
        self.return_loans_beyond(if self.is_full() { FIRM } else { USUAL });
    }

    /// Its hub is feeding more loans than it has memory for.
    pub(super) fn take_recall(&mut self, count: usize) {
        self.return_loans_beyond(Allowance { count: count.max(FIRM_LOANS), ..USUAL });
    }

    /// A vehicle has one pass in which to do it. Alongside a log that is behind, it must be told which edits each record has.
    pub(super) fn lighten_for_rescue(&mut self, is_ahead: bool) {
        self.return_loans_beyond(FIRM);
        let is_busy = |&id: &RecordId| self.pocket.get(&*self.cx.disk, id).is_none_or(|it| it.last_edits().is_none());
        self.return_loans(self.pocket.loans.loans.keys().copied().filter(|id| is_ahead && is_busy(id)).collect());
    }

    fn return_loans_beyond(&mut self, Allowance { count, share }: Allowance) {
        // However short the disk is, a record and its subject.
        let most_beyond = if self.has_room_to_spare() { FIRM_LOANS } else { 2 };
        self.return_loans(self.pocket.loans.overdue(self.cx.now, count, self.cx.disk.capacity() / share, most_beyond));
    }

    /// Says whether there were any.
    pub(super) fn return_all_loans(&mut self) -> bool {
        let any = !self.pocket.loans.loans.is_empty();
        self.return_loans(self.pocket.loans.loans.keys().copied().collect());
        any
    }

    pub(super) fn return_loans(&mut self, records: Vec<RecordId>) {
        let ended: Vec<_> = records.into_iter().filter_map(|id| Some((id, self.pocket.loans.end(id)?))).collect();
        if !ended.is_empty() {
            self.pocket.release(&mut *self.cx.disk, ended.iter().map(|&(id, _)| id).collect());
            self.pocket.loans.save(&mut *self.cx.disk);
            self.tell_of_returns(ended);
        }
    }

    fn tell_of_returns(&mut self, loans: Vec<(RecordId, u64)>) {
        if !loans.is_empty() {
            self.tell_hub(ToHub::Return(loans));
        }
    }

    /// A write is about to rest on this record, so a loan of it, or of its subjects, is kept for good.
    pub(crate) fn keep_loan(&mut self, id: RecordId) {
        let (records, complete) = self.pocket.with_subjects(&*self.cx.disk, id);
        for id in records.into_iter().filter(|&id| self.pocket.grip(id) == Some(Grip::Lent)).collect::<Vec<_>>() {
            self.pocket.regrip(&mut *self.cx.disk, id, if complete { Grip::Exact } else { Grip::Unconfirmed });
            if !complete {
                // A hub sends a record with its subjects.
                self.tell_hub(ToHub::Watch(id));
            }
        }
    }

    /// A record that is released is like any other that was shown lately.
    pub(crate) fn give_up(&mut self, id: RecordId) {
        if self.pocket.grip(id) != Some(Grip::Exact) {
            return self.pocket.release(&mut *self.cx.disk, vec![id]);
        }
        Pocket::drop_bodies(&mut *self.cx.disk, id);
        self.pocket.regrip(&mut *self.cx.disk, id, Grip::Lent);
        self.pocket.renew_loan(&mut self.cx, id);
        self.pocket.loans.save(&mut *self.cx.disk);
        self.return_overdue_loans();
    }

    /// What a record of its own is about must stay visible for as long as that record is.
    pub(super) fn keep_subjects(&mut self, id: RecordId) {
        if self.pocket.owns(id) {
            self.keep_loan(id);
        }
    }
}
