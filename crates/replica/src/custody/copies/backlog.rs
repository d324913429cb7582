//! A writer's queue of its own writes that are not known to be on three disks.
//!
//! The writer asks its hub to copy a window of them at a time, and the hub answers each request once. A write leaves
//! the queue only when it has its copies, so no limit at the hub can make the camp forget one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use floodline_record::{DeviceId, UpdateId};

use super::{BULK_BYTES, Due, FRESH_FOR, WINDOW_BYTES, cost};
use crate::Millis;

/// A fresh write may have to wait on the link behind this much of older ones. While fresh ones queue, no more are sent.
const BACKGROUND_WINDOW_BYTES: u64 = 16 << 10;
/// The log moves lighter writes in fewer bytes than the relay, since it seals many together. A heavier one gains more by
/// crossing the radio twice, and not three times.
const LIGHT_BYTES: u64 = 8 << 10;
/// A pause of this long ends a burst, so the next write does not count as bulk.
const BURST_GAP: Millis = Millis::seconds(2);

#[derive(Clone, Copy)]
struct Uncopied {
    /// Its offset in the outbox.
    number: u64,
    id: UpdateId,
    cost: u64,
    /// Nothing if it was made before this start.
    made: Option<Millis>,
    is_bulk: bool,
    /// A hub has found too few holders for it, as when the device was alone.
    was_deferred: bool,
    /// The neighbour that was last known to have its second copy.
    second_holder: Option<DeviceId>,
    /// No other disk is known to have it whole.
    is_lone: bool,
}

impl Uncopied {
    fn age_if_urgent(&self, now: Millis) -> Option<Millis> {
        self.made.map(|made| now - made).filter(|&age| age < FRESH_FOR && !self.is_bulk)
    }
}

/// Writes in the order in which they were made, and those of them that the hub has been asked to copy.
#[derive(Default)]
struct Queue {
    waiting: BTreeMap<u64, Uncopied>,
    waiting_cost: u64,
    requested: BTreeMap<UpdateId, Uncopied>,
    requested_cost: u64,
}

impl Queue {
    fn push(&mut self, write: Uncopied) {
        self.waiting_cost += write.cost;
        let earlier = self.waiting.insert(write.number, write);
        assert!(earlier.is_none(), "a write is queued once");
    }

    fn remove(&mut self, number: u64) -> Option<Uncopied> {
        self.waiting.remove(&number).inspect(|write| self.waiting_cost -= write.cost)
    }

    fn pop_if(&mut self, test: impl Fn(&Uncopied) -> bool) -> Option<Uncopied> {
        let number = self.waiting.values().next().filter(|write| test(write))?.number;
        self.remove(number)
    }

    fn request_next(&mut self, window: u64) -> Option<Uncopied> {
        let has_room = self.requested_cost < window;
        let write = self.pop_if(|_| has_room)?;
        self.requested_cost += write.cost;
        self.requested.insert(write.id, write);
        Some(write)
    }

    fn take_answered(&mut self, id: UpdateId) -> Option<Uncopied> {
        self.requested.remove(&id).inspect(|write| self.requested_cost -= write.cost)
    }

    fn withdraw_requests(&mut self) {
        self.requested_cost = 0;
        std::mem::take(&mut self.requested).into_values().for_each(|write| self.push(write));
    }
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// Fresh writes have a window of their own, so that they never wait behind bulk or older ones.
    urgent: Queue,
    background: Queue,
    /// The hub could find no more holders for these. They wait until it says that it may.
    deferred: BTreeMap<u64, Uncopied>,
    /// Those that have not been tried since it last said so, in their turns.
    untried: VecDeque<u64>,
    /// The next retry begins here, so that one write which fits nowhere does not keep the others from their turns.
    next_turn: u64,
    /// Those that are on no other disk, and have not been tried since a full neighbour made some room. The smallest is last.
    untried_seconds: Vec<u64>,
    /// When the last bulk write was made.
    last_bulk: Option<Millis>,
    /// When the device joined its present hub.
    joined: Millis,
    /// When its hub last had new holders to try.
    invited: Millis,
    /// The hub found too few holders for the last write, so the next has nothing to gain by waiting for the log.
    pub is_log_failing: bool,
}

impl Backlog {
    /// `made` is nothing for a write from before this start.
    pub fn add(&mut self, number: u64, id: UpdateId, bytes: u64, made: Option<Millis>) {
        let write = Uncopied {
            number,
            id,
            cost: cost(bytes),
            made,
            is_bulk: false,
            was_deferred: false,
            second_holder: None,
            is_lone: true,
        };
        let Some(now) = made else { return self.background.push(write) };
        self.demote_overdue(now);
        let continues_bulk = self.last_bulk.is_some_and(|at| now - at < BURST_GAP) && self.background.waiting_cost > 0;
        self.urgent.push(write);
        if continues_bulk || self.urgent.waiting_cost >= BULK_BYTES {
            self.demote_burst();
        }
    }

    /// Leaves all the fresh writes that are waiting to the log. They then keep their order behind the earlier ones.
    fn demote_burst(&mut self) {
        while let Some(write) = self.urgent.pop_if(|_| true) {
            self.last_bulk = write.made;
            self.background.push(Uncopied { is_bulk: true, ..write });
        }
    }

    /// The write is custodied. If the hub has been asked for it, its answer is still needed to open the window.
    pub fn remove(&mut self, number: u64) {
        self.urgent.remove(number);
        self.background.remove(number);
        self.deferred.remove(&number);
    }

    /// The next write that the hub should be asked to copy, if a window has room.
    pub fn request_next(&mut self, now: Millis) -> Option<(UpdateId, Due)> {
        self.demote_overdue(now);
        let is_large = self.background.waiting_cost >= BULK_BYTES;
        let spare = if self.urgent.requested_cost < WINDOW_BYTES { BACKGROUND_WINDOW_BYTES } else { 0 };
        let write = self.urgent.request_next(WINDOW_BYTES).or_else(|| self.background.request_next(spare))?;
        let (waited, is_urgent) = match write.age_if_urgent(now) {
            // The log had no chance to copy it before those holders came, and would take less of the radio.
            Some(age) if write.was_deferred && write.cost < LIGHT_BYTES => (age.min(now - self.invited), true),
            // The log of a hub that the device has only just joined has had no chance to copy it.
            Some(age) if write.was_deferred => (age.min(now - self.joined), true),
            Some(age) => (age, true),
            // The hub steps in only if the log stops making progress.
            None if self.is_log_failing => (FRESH_FOR, false),
            None if write.is_bulk || is_large => (Millis(0), false),
            None => (now - self.joined, false),
        };
        Some((write.id, Due { waited, is_urgent, is_coming: false }))
    }

    fn demote_overdue(&mut self, now: Millis) {
        while let Some(write) = self.urgent.pop_if(|write| write.age_if_urgent(now).is_none()) {
            self.background.push(write);
            if write.made >= Some(self.joined) {
                // It has waited its 2 minutes at this hub, so the radio cannot carry this burst in time. If the rest
                // went ahead of it, the hub would have to hold them back.
                self.demote_burst();
            }
        }
    }

    pub fn is_requested(&self, id: UpdateId) -> bool {
        self.urgent.requested.contains_key(&id) || self.background.requested.contains_key(&id)
    }

    /// The hub has answered a request.
    pub fn note_answer(&mut self, id: UpdateId, is_copied: bool) {
        let write = self.urgent.take_answered(id).or_else(|| self.background.take_answered(id));
        match write {
            Some(write) if !is_copied => {
                _ = self.deferred.insert(write.number, Uncopied { was_deferred: true, ..write })
            }
            Some(_) => self.go_on_retrying(),
            None => {}
        }
    }

    /// Some neighbour has room. Even if it could add nothing to the last write, it may be the next one's second disk.
    pub fn go_on_retrying(&mut self) {
        (0..2).for_each(|_| self.retry_next());
    }

    /// Remembers which neighbour has the second copy of a deferred write, if `holder` names one. Returns the one before.
    pub fn note_second_holder(&mut self, number: u64, holder: Option<DeviceId>) -> Option<DeviceId> {
        let known = &mut self.deferred.get_mut(&number)?.second_holder;
        std::mem::replace(known, holder.or(*known))
    }

    /// The hub may now have holders for the writes that it could not copy. A camp that is nearly full says so often, so
    /// only one old write is tried at first, and the rest follow for as long as a neighbour has room.
    pub fn retry(&mut self, now: Millis) {
        self.invited = now;
        while let Some(newest) = self.deferred.last_entry().filter(|it| it.get().age_if_urgent(now).is_some()) {
            self.urgent.push(newest.remove());
        }
        let in_turn = self.deferred.range(self.next_turn..).chain(self.deferred.range(..self.next_turn));
        self.untried = in_turn.map(|(&number, _)| number).collect();
        self.retry_next();
    }

    fn retry_next(&mut self) {
        let mut untried = std::iter::from_fn(|| self.untried.pop_front());
        if let Some(write) = untried.find_map(|number| self.deferred.remove(&number)) {
            self.next_turn = write.number + 1;
            self.background.push(write);
        }
    }

    /// A full neighbour has made some room. The writes that have no second copy are tried, until one is refused.
    pub fn retry_seconds(&mut self) {
        let mut lone = Vec::from_iter(self.deferred.values().filter(|write| write.is_lone));
        lone.sort_by_key(|write| Reverse((write.cost, write.number)));
        self.untried_seconds = lone.into_iter().map(|write| write.number).collect();
        self.go_on_retrying_seconds();
    }

    fn go_on_retrying_seconds(&mut self) {
        let mut untried = std::iter::from_fn(|| self.untried_seconds.pop());
        if let Some(write) = untried.find_map(|number| self.deferred.remove(&number)) {
            self.background.push(write);
        }
    }

    /// The hub has said whether any other disk has a write whole.
    pub fn note_whether_lone(&mut self, number: u64, is_lone: bool) {
        self.deferred.entry(number).and_modify(|write| write.is_lone = is_lone);
        if !is_lone {
            self.go_on_retrying_seconds();
        }
    }

    /// How many writes the hub has found no second disk for.
    pub fn count_lone(&self) -> u64 {
        let queues = [&self.urgent, &self.background];
        let retried = queues.into_iter().flat_map(|queue| queue.waiting.values().chain(queue.requested.values()));
        self.deferred.values().chain(retried).filter(|write| write.was_deferred && write.is_lone).count() as u64
    }

    pub fn change_hub(&mut self, now: Millis) {
        (self.joined, self.is_log_failing) = (now, false);
        self.urgent.withdraw_requests();
        self.background.withdraw_requests();
        self.retry(now);
        std::mem::take(&mut self.deferred).into_values().for_each(|write| self.background.push(write));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(seq: u64) -> UpdateId {
        UpdateId { seq: seq as u32, ..UpdateId::default() }
    }

    fn with_writes(count: u64, bytes: u64, made: Millis) -> Backlog {
        let mut backlog = Backlog::default();
        (0..count).for_each(|number| backlog.add(number, id(number), bytes, Some(made)));
        backlog
    }

    fn requests(backlog: &mut Backlog, now: Millis) -> Vec<(u32, bool)> {
        std::iter::from_fn(|| backlog.request_next(now)).map(|(id, due)| (id.seq, due.is_urgent)).collect()
    }

    #[test]
    fn every_write_is_requested_in_order_however_many_there_are_and_however_late() {
        let (mut backlog, mut now, mut copied) = (with_writes(50_000, 2000, Millis(0)), Millis(0), Vec::new());
        while let window @ [_, ..] = &requests(&mut backlog, now)[..] {
            assert!((window.len() as u64 - 1) * cost(2000) < WINDOW_BYTES);
            window.iter().for_each(|&(seq, _)| backlog.note_answer(id(seq.into()), true));
            copied.extend(window.iter().map(|&(seq, _)| seq));
            now = now + Millis::seconds(1);
        }
        assert_eq!(copied, Vec::from_iter(0..50_000));
    }

    #[test]
    fn a_fresh_write_overtakes_bulk_and_old_writes() {
        for (count, now) in [(5000, BURST_GAP), (100, FRESH_FOR)] {
            let mut backlog = with_writes(count, 2000, Millis(0));
            assert!(requests(&mut backlog, now).iter().all(|&(_, is_urgent)| !is_urgent));
            backlog.add(count, id(count), 2000, Some(now));
            assert_eq!(requests(&mut backlog, now), [(count as u32, true)]);
        }
    }

    #[test]
    fn a_burst_that_the_radio_cannot_carry_in_time_keeps_its_order() {
        let mut backlog = Backlog::default();
        (0..100).for_each(|second| backlog.add(second, id(second), WINDOW_BYTES, Some(Millis::seconds(second))));
        assert_eq!(requests(&mut backlog, FRESH_FOR), [(0, false)]);
        backlog.note_answer(id(0), true);
        assert_eq!(requests(&mut backlog, FRESH_FOR), [(1, false)]);
    }

    #[test]
    fn a_write_with_too_few_holders_makes_way_and_is_requested_again_when_there_may_be_more() {
        let mut backlog = with_writes(2, WINDOW_BYTES, Millis(0));
        assert_eq!(requests(&mut backlog, Millis(0)), [(0, true)]);
        backlog.note_answer(id(0), false);
        assert_eq!(requests(&mut backlog, Millis(0)), [(1, true)]);
        backlog.note_answer(id(1), false);
        assert_eq!(requests(&mut backlog, Millis(0)), []);
        backlog.retry(Millis(0));
        assert_eq!(requests(&mut backlog, Millis(0)), [(0, true)]);
    }

    #[test]
    fn an_old_write_that_fits_nowhere_does_not_take_every_retry() {
        let mut backlog = with_writes(2, 100, Millis(0));
        let mut refused = Vec::new();
        for _ in 0..3 {
            for (seq, _) in requests(&mut backlog, FRESH_FOR) {
                backlog.note_answer(id(seq.into()), false);
                refused.push(seq);
            }
            backlog.retry(FRESH_FOR);
        }
        assert_eq!(refused, [0, 1, 0, 1]);
    }

    #[test]
    fn bulk_stops_waiting_for_a_log_that_has_failed_it() {
        let mut backlog = with_writes(300, 30_000, Millis(0));
        for (is_copied, waited) in [(false, Millis(0)), (true, FRESH_FOR), (true, Millis(0))] {
            let (id, due) = backlog.request_next(BURST_GAP).unwrap();
            assert_eq!(due.waited, waited);
            backlog.note_answer(id, is_copied);
            backlog.is_log_failing = !is_copied;
        }
    }

    #[test]
    fn a_new_hub_is_asked_only_for_what_is_not_yet_copied() {
        let mut backlog = with_writes(3, 100, Millis(0));
        assert_eq!(requests(&mut backlog, Millis(0)).len(), 3);
        backlog.note_answer(id(0), true);
        backlog.note_answer(id(1), false);
        backlog.change_hub(Millis(5));
        assert_eq!(requests(&mut backlog, Millis(5)), [(1, true), (2, true)]);
    }
}
