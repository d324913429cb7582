//! The device's own writes that its view of the valley does not include yet. Reads lay them on top.

use std::collections::VecDeque;

use floodline_record::{Update, UpdateId};

use super::cache_bytes;
use crate::storage::rows::{decode, encode};

/// A member of a full camp may have a disk's worth of these, and a decoded update takes six times the memory.
struct Encoded {
    /// Its offset in the outbox.
    number: u64,
    id: UpdateId,
    cache_bytes: u32,
    bytes: Box<[u8]>,
}

impl Encoded {
    fn update(&self) -> Update {
        decode(&self.bytes).expect("it was encoded in this run")
    }
}

/// In the order in which they were made.
#[derive(Default)]
pub(super) struct Beyond {
    writes: VecDeque<Encoded>,
    cache_bytes: u64,
}

impl Beyond {
    pub fn push(&mut self, number: u64, update: &Update) {
        let (cache_bytes, bytes) = (cache_bytes(update) as u32, encode(update).as_slice().into());
        self.cache_bytes += u64::from(cache_bytes);
        self.writes.push_back(Encoded { number, id: update.id, cache_bytes, bytes });
    }

    pub fn pop_if(&mut self, test: impl FnOnce(UpdateId) -> bool) -> Option<UpdateId> {
        let first = self.writes.pop_front_if(|first| test(first.id))?;
        self.cache_bytes -= u64::from(first.cache_bytes);
        self.writes.shrink_to(2 * self.writes.len().next_power_of_two().max(32));
        Some(first.id)
    }

    /// The room that they will take in the cache.
    pub fn cache_bytes(&self) -> u64 {
        self.cache_bytes
    }

    pub fn first_number(&self) -> Option<u64> {
        self.writes.front().map(|first| first.number)
    }

    pub fn ids(&self) -> impl DoubleEndedIterator<Item = UpdateId> + ExactSizeIterator {
        self.writes.iter().map(|write| write.id)
    }

    pub fn updates(&self) -> impl Iterator<Item = Update> {
        self.writes.iter().map(Encoded::update)
    }

    pub fn get(&self, number: u64) -> Option<Update> {
        let at = self.writes.binary_search_by_key(&number, |write| write.number).ok()?;
        Some(self.writes[at].update())
    }
}
