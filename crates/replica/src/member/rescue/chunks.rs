//! A long refresh crosses in chunks, so that contacts which are each too short for it add up.
//!
//! Every contact works the refresh out anew, since both the cache and the rescuer's log may have moved on. But a chunk's
//! boundaries and its name depend only on its content. So the chunks for records that have not changed stay the same from
//! one contact to the next, whichever vehicle comes, and cross only once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use fastcdc::v2020::FastCDC;
use floodline_context::release::Wire;
use serde_bytes::{ByteBuf, Bytes};

use crate::LinkId;
use crate::link::fault::Fault;
use crate::link::message::{Message, SyncMessage};
use crate::storage::rows::fingerprint;

pub(super) const SINCE: Wire = Wire(19);
/// Chunks are compressed together up to about this size, and a cut contact wastes the batch that was on its way.
/// A refresh that is no longer than this goes whole.
pub(super) const BATCH_BYTES: usize = 8 << 10;
/// The least, the usual and the most bytes of a chunk. Its name costs 8 bytes at each contact.
const CHUNK_BYTES: (usize, usize, usize) = (256, 1 << 10, 4 << 10);
/// The longest refresh, and about the most that a receiver keeps in memory.
const MAX_BYTES: usize = 8 << 20;
/// A chunk is kept until this many refreshes in a row have not had it. Vehicles that take turns may have different logs.
const KEPT_FOR_LISTS: u32 = 4;

pub(crate) type Id = [u8; 8];

fn id_of(chunk: &[u8]) -> Id {
    fingerprint(Bytes::new(chunk))
}

#[derive(Default)]
pub(crate) struct Sending {
    bytes: Vec<u8>,
    chunks: Vec<Range<usize>>,
    due: VecDeque<Range<usize>>,
}

impl Sending {
    /// Returns the list of the chunks, unless the refresh is too long.
    pub(super) fn start(&mut self, bytes: Vec<u8>) -> Option<Vec<Id>> {
        if bytes.len() > MAX_BYTES {
            return None;
        }
        let chunks = FastCDC::new(&bytes, CHUNK_BYTES.0, CHUNK_BYTES.1, CHUNK_BYTES.2);
        let chunks = Vec::from_iter(chunks.map(|chunk| chunk.offset..chunk.offset + chunk.length));
        let list = chunks.iter().map(|chunk| id_of(&bytes[chunk.clone()])).collect();
        *self = Self { bytes, chunks, due: VecDeque::new() };
        Some(list)
    }

    /// Takes the runs of indexes into the list that the peer lacks.
    pub fn take_want(&mut self, runs: &[Range<u32>]) {
        let chunks = std::mem::take(&mut self.chunks);
        let wanted = runs.iter().filter_map(|run| chunks.get(run.start as usize..run.end as usize)).flatten();
        self.due = wanted.take(chunks.len()).cloned().collect();
        self.free_if_done();
    }

    pub fn has_more(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn bytes_left(&self) -> u64 {
        self.due.iter().map(|chunk| chunk.len() as u64).sum()
    }

    fn next_chunks(&mut self) -> Vec<ByteBuf> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(chunk) = self.due.pop_front_if(|_| bytes < BATCH_BYTES) {
            bytes += chunk.len();
            batch.push(ByteBuf::from(&self.bytes[chunk]));
        }
        self.free_if_done();
        batch
    }

    pub fn next_batch(&mut self) -> Option<Message> {
        self.has_more().then(|| Message::from(SyncMessage::Chunks(self.next_chunks())).packed())
    }

    fn free_if_done(&mut self) {
        if self.due.is_empty() {
            self.bytes = Vec::new();
        }
    }
}

/// It is only in memory, since the device that needs it has usually no room on its disk.
#[derive(Default)]
pub(super) struct Receiving {
    /// Each with the number of the last list that named it.
    kept: BTreeMap<Id, (u32, Vec<u8>)>,
    kept_bytes: usize,
    lists: u32,
    /// The latest list, until its refresh is whole, and the link that it came by.
    list: Option<(LinkId, Vec<Id>)>,
    lacking: BTreeSet<Id>,
}

impl Receiving {
    pub fn is_begun(&self) -> bool {
        self.lists > 0
    }

    /// Returns the runs of indexes into the list that are lacking.
    pub fn start(&mut self, from: LinkId, list: Vec<Id>) -> Result<Vec<Range<u32>>, Fault> {
        if list.len() > MAX_BYTES / CHUNK_BYTES.0 {
            return Err(Fault::Overloaded);
        }
        self.lists += 1;
        self.lacking.clear();
        let mut runs = Vec::<Range<u32>>::new();
        for (index, id) in (0..).zip(&list) {
            if let Some((named_by, _)) = self.kept.get_mut(id) {
                *named_by = self.lists;
            } else if self.lacking.insert(*id) {
                match runs.last_mut().filter(|run| run.end == index) {
                    Some(run) => run.end += 1,
                    None => runs.push(index..index + 1),
                }
            }
        }
        self.list = Some((from, list));
        self.keep_latest_lists(KEPT_FOR_LISTS);
        Ok(runs)
    }

    fn keep_latest_lists(&mut self, count: u32) {
        self.kept.retain(|_, (named_by, _)| self.lists - *named_by < count);
        self.kept_bytes = self.kept.values().map(|(_, chunk)| chunk.len()).sum();
    }

    /// Returns the refresh's bytes once they have all come.
    pub fn take(&mut self, from: LinkId, chunks: Vec<ByteBuf>) -> Result<Option<Vec<u8>>, Fault> {
        for chunk in chunks {
            let id = id_of(&chunk);
            if self.lacking.remove(&id) {
                self.kept_bytes += chunk.len();
                self.kept.insert(id, (self.lists, chunk.into_vec()));
            }
        }
        if self.kept_bytes > MAX_BYTES {
            self.keep_latest_lists(1);
        }
        let whole = self.list.take_if(|(link, _)| *link == from && self.lacking.is_empty());
        let chunks = Vec::from_iter(whole.iter().flat_map(|(_, list)| list).map(|id| &self.kept[id].1[..]));
        if self.kept_bytes.max(chunks.iter().map(|chunk| chunk.len()).sum()) > MAX_BYTES {
            *self = Self::default();
            return Err(Fault::Overloaded);
        }
        Ok(whole.is_some().then(|| chunks.concat()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testbed::noise;

    fn records(changed: usize) -> Vec<u8> {
        let record = |n| noise(n, if n == changed { 700 } else { 500 }).to_string().into_bytes();
        (0..400).flat_map(record).collect()
    }

    /// One contact, which is cut after that many batches.
    fn contact(receiving: &mut Receiving, refresh: &[u8], batches: usize) -> Option<Vec<u8>> {
        let (mut sending, link) = (Sending::default(), LinkId(1));
        let list = sending.start(refresh.to_vec()).unwrap();
        sending.take_want(&receiving.start(link, list).unwrap());
        (0..batches).find_map(|_| receiving.take(link, sending.next_chunks()).unwrap())
    }

    #[test]
    fn short_contacts_add_up_though_the_refresh_changes_between_them() {
        let mut receiving = Receiving::default();
        let (contacts, whole) = (1..).find_map(|n| Some((n, contact(&mut receiving, &records(n), 5)?))).unwrap();
        assert!(whole == records(contacts));
        // 200 KB at about 40 KB a contact.
        assert!((5..=6).contains(&contacts), "it took {contacts} contacts");
    }

    #[test]
    fn chunks_that_no_recent_refresh_has_are_let_go() {
        let mut receiving = Receiving::default();
        for seed in 0..20 {
            assert_eq!(contact(&mut receiving, noise(seed, 100_000).to_string().as_bytes(), 2), None);
        }
        assert!(receiving.kept_bytes < KEPT_FOR_LISTS as usize * 3 * BATCH_BYTES);
    }

    #[test]
    fn a_list_that_repeats_a_chunk_cannot_use_up_the_memory() {
        let (mut receiving, chunk) = (Receiving::default(), vec![7; 1 << 20]);
        receiving.start(LinkId(1), vec![id_of(&chunk); 1000]).unwrap();
        assert!(matches!(receiving.take(LinkId(1), vec![chunk.into()]), Err(Fault::Overloaded)));
    }
}
