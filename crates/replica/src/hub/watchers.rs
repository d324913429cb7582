//! Which members keep which records. A large camp's caches hold a hundred thousand, and its hub may be a phone.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{RecordId, Writer};

use crate::LinkId;

/// A record's `seq`, and a link's number in halves, so that no padding is needed.
type Watch = (u32, [u32; 2]);

#[derive(Default)]
pub(super) struct Watchers {
    /// Each list is sorted.
    by_writer: BTreeMap<Writer, Vec<Watch>>,
    count: usize,
    /// The members whose caches a simulator has found to be watched, since they last lost a watch. See `watching.rs`.
    pub found_watched: RefCell<BTreeSet<LinkId>>,
}

fn watch(record: RecordId, link: LinkId) -> Watch {
    (record.seq, halves(link))
}

fn halves(link: LinkId) -> [u32; 2] {
    [(link.0 >> 32) as u32, link.0 as u32]
}

impl Watchers {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn contains(&self, &(record, link): &(RecordId, LinkId)) -> bool {
        self.by_writer.get(&record.writer).is_some_and(|list| list.binary_search(&watch(record, link)).is_ok())
    }

    pub fn of(&self, record: RecordId) -> impl Iterator<Item = LinkId> {
        let list = self.by_writer.get(&record.writer).map_or(&[][..], Vec::as_slice);
        let from = list[list.partition_point(|&(seq, _)| seq < record.seq)..].iter();
        let watches = from.take_while(move |&&(seq, _)| seq == record.seq);
        watches.map(|&(_, [high, low])| LinkId(u64::from(high) << 32 | u64::from(low)))
    }

    pub fn insert(&mut self, (record, link): (RecordId, LinkId)) {
        let list = self.by_writer.entry(record.writer).or_default();
        if let Err(at) = list.binary_search(&watch(record, link)) {
            if list.len() == list.capacity() {
                list.reserve_exact(1 + list.len() / 8);
            }
            list.insert(at, watch(record, link));
            self.count += 1;
        }
    }

    pub fn extend(&mut self, watches: impl IntoIterator<Item = (RecordId, LinkId)>) {
        watches.into_iter().for_each(|watch| self.insert(watch));
    }

    pub fn remove(&mut self, &(record, link): &(RecordId, LinkId)) {
        let Some(list) = self.by_writer.get_mut(&record.writer) else { return };
        if let Ok(at) = list.binary_search(&watch(record, link)) {
            list.remove(at);
            self.found_watched.get_mut().remove(&link);
            self.count -= 1;
        }
        if list.is_empty() {
            self.by_writer.remove(&record.writer);
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.found_watched.get_mut().remove(&link);
        self.by_writer.retain(|_, list| {
            self.count -= list.extract_if(.., |&mut (_, watcher)| watcher == halves(link)).count();
            !list.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::DeviceId;

    use super::*;

    #[test]
    fn a_member_that_leaves_takes_only_its_own_watches() {
        let record = |device, seq| RecordId { writer: Writer { device: DeviceId(device), incarnation: 7 }, seq };
        let (ana, bo) = (LinkId(1), LinkId(1 << 40));
        let mut watchers = Watchers::default();
        watchers.extend([(record(1, 5), bo), (record(1, 5), ana), (record(1, 4), ana), (record(2, 5), ana)]);
        watchers.insert((record(1, 5), bo));
        assert_eq!((watchers.of(record(1, 5)).collect::<Vec<_>>(), watchers.len()), (vec![ana, bo], 4));
        watchers.remove(&(record(1, 4), ana));
        assert!(!watchers.contains(&(record(1, 4), ana)) && watchers.contains(&(record(2, 5), ana)));
        watchers.forget(ana);
        assert_eq!((watchers.of(record(1, 5)).collect::<Vec<_>>(), watchers.len()), (vec![bo], 1));
    }
}
