//! Bytes that have been read from the sockets, and that the replica has not had time for yet.
//!
//! Verifying summaries is slower than a fast radio. If the sockets waited for it, the air would idle in a pass that lasts
//! only seconds. What is here is still taken in after the vehicle has left. See journal/fast-radios.md.

use std::collections::{BTreeMap, VecDeque};

use floodline_fleet::Role;

use super::Serial;

/// Five seconds of 100 Mbps, which is about how long 100,000 summaries take to verify.
const MAX_BYTES: usize = 64 << 20;
/// The memory that an arrival takes beside its bytes, so that tiny ones are bounded too.
const OVERHEAD_BYTES: usize = 64;

#[derive(Debug, PartialEq)]
pub enum Arrival {
    Bytes(Vec<u8>),
    Closed,
}

impl Arrival {
    fn size(&self) -> usize {
        OVERHEAD_BYTES + if let Self::Bytes(bytes) = self { bytes.len() } else { 0 }
    }
}

#[derive(Default)]
struct Queue {
    arrivals: VecDeque<Arrival>,
    bytes: usize,
}

/// Links take turns, so that a phone's request does not wait behind a vehicle's backlog.
pub struct Unread {
    /// None is empty.
    queues: BTreeMap<Serial, Queue>,
    turns: VecDeque<Serial>,
    bytes: usize,
    max_bytes: usize,
}

impl Unread {
    /// A handheld has no memory to spare, so it is full after any arrival.
    pub fn new(role: Role) -> Self {
        let max_bytes = if role == Role::Handheld { 0 } else { MAX_BYTES };
        Self { queues: BTreeMap::new(), turns: VecDeque::new(), bytes: 0, max_bytes }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has_room(&self) -> bool {
        self.bytes <= self.max_bytes
    }

    pub(super) fn push(&mut self, link: Serial, arrival: Arrival) {
        let queue = self.queues.entry(link).or_default();
        if queue.arrivals.is_empty() {
            self.turns.push_back(link);
        }
        self.bytes += arrival.size();
        queue.bytes += arrival.size();
        queue.arrivals.push_back(arrival);
    }

    /// The next arrival, with about how many bytes of its link are behind it.
    pub(super) fn pop(&mut self) -> Option<(Serial, Arrival, usize)> {
        let link = self.turns.pop_front()?;
        let mut queue = self.queues.remove(&link).expect("a link has a turn only while it has a queue");
        let arrival = queue.arrivals.pop_front().expect("no queue is empty");
        self.bytes -= arrival.size();
        queue.bytes -= arrival.size();
        let behind = queue.bytes;
        if !queue.arrivals.is_empty() {
            self.queues.insert(link, queue);
            self.turns.push_back(link);
        }
        Some((link, arrival, behind))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_take_turns_and_each_ends_only_after_its_bytes() {
        let (mut unread, truck, phone) = (Unread::new(Role::Shelter), Serial(1), Serial(2));
        let bytes = |byte| Arrival::Bytes(vec![byte]);
        for (link, arrival) in [(truck, bytes(1)), (truck, bytes(2)), (truck, Arrival::Closed), (phone, bytes(3))] {
            unread.push(link, arrival);
        }
        let order = std::iter::from_fn(|| unread.pop()).map(|(link, arrival, behind)| (link.0, arrival, behind > 0));
        let expected = [(1, bytes(1), true), (2, bytes(3), false), (1, bytes(2), true), (1, Arrival::Closed, false)];
        assert_eq!(Vec::from_iter(order), expected);
        assert_eq!(unread.bytes(), 0);
    }

    #[test]
    fn memory_is_bounded_and_a_handheld_reads_nothing_ahead() {
        for (role, expected) in [(Role::Truck, MAX_BYTES >> 20), (Role::Handheld, 1)] {
            let (mut unread, mut count) = (Unread::new(role), 0);
            while unread.has_room() {
                unread.push(Serial(1), Arrival::Bytes(vec![0; 1 << 20]));
                count += 1;
            }
            assert_eq!(count, expected);
        }
    }
}
