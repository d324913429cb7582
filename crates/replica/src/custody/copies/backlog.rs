//! A writer's queue of its own writes that are not known to be on three disks.
//!
//! The writer asks its hub to copy a window of them at a time, and the hub answers each request once. A write leaves
//! the queue only when it has its copies, so no limit at the hub can make the camp forget one.
//!
//! Fresh writes go first. Next come the older writes that no other disk has, whose 2 minutes begin when company arrives.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use super::{BULK_BYTES, Due, FRESH_FOR, WINDOW_BYTES, cost};
use crate::Millis;
use crate::packed_map::PackedMap;

/// A fresh write may have to wait on the link behind this much of older ones. While fresh ones queue, no more are sent.
const BACKGROUND_WINDOW_BYTES: u64 = 16 << 10;
/// With the background's window, it is no more than a hub takes beside the window of fresh writes.
const LONE_WINDOW_BYTES: u64 = WINDOW_BYTES - BACKGROUND_WINDOW_BYTES;
/// The log moves lighter writes in fewer bytes than the relay, since it seals many together. A heavier one gains more by
/// crossing the radio twice, and not three times.
const LIGHT_BYTES: u64 = 8 << 10;
/// A pause of this long ends a burst, so the next write does not count as bulk.
const BURST_GAP: Millis = Millis::seconds(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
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
}

impl Uncopied {
    fn age_if_urgent(&self, now: Millis) -> Option<Millis> {
        self.made.map(|made| now - made).filter(|&age| age < FRESH_FOR && !self.is_bulk)
    }
}

/// Writes in the order in which they were made, and those of them that the hub has been asked to copy.
#[derive(Default)]
struct Queue {
    waiting: PackedMap<u64, Uncopied>,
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
        self.waiting.remove(number).inspect(|write| self.waiting_cost -= write.cost)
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

/// The writes that no other disk is known to have whole, by number, each with its cost.
#[derive(Default)]
struct OnlyHere {
    costs: PackedMap<u64, u64>,
    total_cost: u64,
}

impl OnlyHere {
    fn insert(&mut self, write: &Uncopied) {
        self.remove(write.number);
        self.costs.insert(write.number, write.cost);
        self.total_cost += write.cost;
    }

    fn remove(&mut self, number: u64) {
        self.total_cost -= self.costs.remove(number).unwrap_or(0);
    }
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// Fresh writes have a window of their own, so that they never wait behind bulk or older ones.
    urgent: Queue,
    /// Older writes that were on this disk alone when they were queued.
    lone: Queue,
    background: Queue,
    only_here: OnlyHere,
    /// The hub could find no more holders for these. They wait until it says that it may.
    deferred: PackedMap<u64, Uncopied>,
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
        let write =
            Uncopied { number, id, cost: cost(bytes), made, is_bulk: false, was_deferred: false, second_holder: None };
        self.only_here.insert(&write);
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
        self.lone.remove(number);
        self.background.remove(number);
        self.deferred.remove(number);
        self.only_here.remove(number);
    }

    /// Queues an older write, now that there may be holders for it. So many only copies that they are bulk are left to the log.
    fn requeue(&mut self, write: Uncopied) {
        let is_pressing = self.is_only_here(write.number) && self.only_here.total_cost < BULK_BYTES;
        if is_pressing { self.lone.push(write) } else { self.background.push(write) }
    }

    /// Whether a write that has another copy must wait to be handed in, since only copies are queueing for the radio.
    pub fn must_yield(&self, number: u64) -> bool {
        !self.lone.waiting.is_empty() && !self.is_only_here(number)
    }

    /// The next write that the hub should be asked to copy, if a window has room.
    pub fn request_next(&mut self, now: Millis) -> Option<(UpdateId, Due)> {
        self.demote_overdue(now);
        let is_large = self.background.waiting_cost >= BULK_BYTES;
        let (write, was_lone) = match self.urgent.request_next(WINDOW_BYTES) {
            Some(write) => (write, false),
            None if self.urgent.requested_cost >= WINDOW_BYTES => return None,
            None if !self.lone.waiting.is_empty() => (self.lone.request_next(LONE_WINDOW_BYTES)?, true),
            None => (self.background.request_next(BACKGROUND_WINDOW_BYTES)?, false),
        };
        let (waited, is_urgent) = match write.age_if_urgent(now) {
            // The log had no chance to copy it before those holders came, and would take less of the radio.
            Some(age) if write.was_deferred && write.cost < LIGHT_BYTES => (age.min(now - self.invited), true),
            // The log of a hub that the device has only just joined has had no chance to copy it.
            Some(age) if write.was_deferred => (age.min(now - self.joined), true),
            Some(age) => (age, true),
            None if was_lone && now - self.invited < FRESH_FOR => (now - self.invited, true),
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
        [&self.urgent, &self.lone, &self.background].iter().any(|queue| queue.requested.contains_key(&id))
    }

    /// The hub has answered a request.
    pub fn note_answer(&mut self, id: UpdateId, is_copied: bool) {
        let queues = [&mut self.urgent, &mut self.lone, &mut self.background];
        let write = queues.into_iter().find_map(|queue| queue.take_answered(id));
        match write {
            Some(write) if !is_copied => {
                _ = self.deferred.insert(write.number, Uncopied { was_deferred: true, ..write })
            }
            Some(write) => {
                self.only_here.remove(write.number);
                self.go_on_retrying();
            }
            None => {}
        }
    }

    /// Some neighbour has room. Even if it could add nothing to the last write, it may be the next one's second disk.
    pub fn go_on_retrying(&mut self) {
        for _ in 0..2 {
            if !self.retry_next_lone() {
                self.retry_next();
            }
        }
    }

    /// Remembers which neighbour has the second copy of a deferred write, if `holder` names one. Returns the one before.
    pub fn note_second_holder(&mut self, number: u64, holder: Option<DeviceId>) -> Option<DeviceId> {
        let known = &mut self.deferred.get_mut(number)?.second_holder;
        std::mem::replace(known, holder.or(*known))
    }

    /// The hub may now have holders for the writes that it could not copy. A camp that is nearly full says so often, so
    /// only one old write is tried at first, and the rest follow for as long as a neighbour has room.
    pub fn retry(&mut self, now: Millis) {
        self.invited = now;
        while let Some(newest) = self.deferred.last().map(|it| *it.1).filter(|it| it.age_if_urgent(now).is_some()) {
            self.deferred.remove(newest.number);
            self.urgent.push(newest);
        }
        self.untried = self.deferred.keys().collect();
        self.untried.rotate_left(self.untried.partition_point(|&number| number < self.next_turn));
        self.retry_next();
    }

    fn retry_next(&mut self) {
        let mut untried = std::iter::from_fn(|| self.untried.pop_front());
        if let Some(write) = untried.find_map(|number| self.deferred.remove(number)) {
            self.next_turn = write.number + 1;
            self.requeue(write);
        }
    }

    /// A full neighbour has made some room. The writes that have no second copy are tried, until one is refused.
    pub fn retry_seconds(&mut self) {
        let lone = self.only_here.costs.iter().filter(|&(number, _)| self.deferred.contains_key(number));
        let mut lone = Vec::from_iter(lone.map(|(number, cost)| Reverse((*cost, number))));
        lone.sort_unstable();
        self.untried_seconds = lone.into_iter().map(|Reverse((_, number))| number).collect();
        self.retry_next_lone();
    }

    /// Returns whether there was one left to try.
    fn retry_next_lone(&mut self) -> bool {
        let mut untried = std::iter::from_fn(|| self.untried_seconds.pop());
        untried.find_map(|number| self.deferred.remove(number)).map(|write| self.requeue(write)).is_some()
    }

    /// The hub has said whether any other disk has a write whole.
    pub fn note_whether_lone(&mut self, number: u64, is_lone: bool) {
        if !is_lone {
            self.note_other_copy(number);
            self.retry_next_lone();
        } else if let Some(write) = self.deferred.get(number) {
            self.only_here.insert(&write);
        }
    }

    /// Another device has taken the write whole.
    pub fn note_other_copy(&mut self, number: u64) {
        self.only_here.remove(number);
    }

    /// A write is only here from when it is made, or read from the disk, until another device is known to have it.
    pub fn is_only_here(&self, number: u64) -> bool {
        self.only_here.costs.contains_key(number)
    }

    pub fn first_only_here(&self) -> Option<u64> {
        self.only_here.costs.keys().next()
    }

    pub fn change_hub(&mut self, now: Millis) {
        (self.joined, self.is_log_failing) = (now, false);
        self.urgent.withdraw_requests();
        self.retry(now);
        let [lone, background] = [&mut self.lone, &mut self.background].map(|queue| {
            queue.withdraw_requests();
            std::mem::take(queue).waiting
        });
        for older in [std::mem::take(&mut self.deferred), lone, background] {
            older.values().for_each(|write| self.requeue(*write));
        }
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
    fn only_copies_go_before_other_old_writes_and_are_urgent_from_when_company_arrives() {
        let (mut backlog, arrival) = (with_writes(4, 100, Millis(0)), Millis::hours(1));
        for (seq, _) in requests(&mut backlog, Millis(0)) {
            backlog.note_answer(id(seq.into()), false);
            backlog.note_whether_lone(seq.into(), seq >= 2);
        }
        backlog.change_hub(arrival);
        backlog.add(4, id(4), 100, Some(arrival));
        assert_eq!(requests(&mut backlog, arrival), [(4, true), (2, true), (3, true), (0, false), (1, false)]);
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
