//! The ids and body digests of the segments that were lately added or asked about.
//!
//! Checking a bundle or a receipt needs only those, and decoding a whole segment for each would take far longer than the
//! check. A stub takes 28 bytes, about a tenth of a decoded update.

use std::collections::{BTreeMap, VecDeque};

use floodline_context::meter::{self, Work};
use floodline_context::version::{Position, Span};
use floodline_disk::Disk;
use floodline_record::{Digest, Update, UpdateId};

use super::{Item, Log, Offset, Overlap};
use crate::Lane;

/// One stub is kept for this many bytes of disk, which is 400 KB of memory on a handheld. Older segments' bodies take
/// over half as much again.
const DISK_BYTES_A_STUB: u64 = 4096;
/// About the summaries of a full pass, in 15 MB.
const MAX_STUBS: u64 = 1 << 19;
/// One id is kept for this many bytes of disk, which is about as many as a handheld's log can hold. An id takes 12 bytes.
const DISK_BYTES_AN_ID: u64 = 64;
const MAX_IDS: u64 = 1 << 21;

#[derive(Clone, Copy)]
pub struct Stub {
    pub id: UpdateId,
    pub lane: Lane,
    pub body: Option<Digest>,
}

impl From<&Update> for Stub {
    fn from(update: &Update) -> Self {
        Self { id: update.id, lane: Lane::of(update), body: update.body }
    }
}

/// Lists by their segments' offsets, of which the oldest make way.
struct Shelf<T> {
    lists: BTreeMap<Offset, Box<[T]>>,
    oldest_first: VecDeque<Offset>,
    /// The lists' entries, and one more for each list.
    count: usize,
}

impl<T> Default for Shelf<T> {
    fn default() -> Self {
        Self { lists: BTreeMap::new(), oldest_first: VecDeque::new(), count: 0 }
    }
}

impl<T> Shelf<T> {
    /// Each list that has to go, so that the count stays within `most`, is given to `displaced`.
    fn keep(&mut self, offset: Offset, list: Box<[T]>, most: u64, mut displaced: impl FnMut(Offset, &[T])) {
        self.count += 1 + list.len();
        while self.count as u64 > most
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            if let Some(list) = self.lists.remove(&oldest) {
                self.count -= 1 + list.len();
                displaced(oldest, &list);
            }
        }
        self.count -= self.lists.insert(offset, list).map_or(0, |replaced| 1 + replaced.len());
        self.oldest_first.push_back(offset);
    }
}

impl Shelf<(u32, Stub)> {
    fn keep_bodies(&mut self, offset: Offset, stubs: &[Stub], capacity: u64) {
        if !self.lists.contains_key(&offset) {
            let bodies = (0..).zip(stubs.iter().copied()).filter(|(_, stub)| stub.body.is_some());
            self.keep(offset, bodies.collect(), most_stubs(capacity) / 2, |_, _| {});
        }
    }
}

fn most_stubs(capacity: u64) -> u64 {
    (capacity / DISK_BYTES_A_STUB).min(MAX_STUBS)
}

#[derive(Default)]
pub(super) struct Outlines {
    whole: Shelf<Stub>,
    /// Of older segments, only the updates that have bodies, each with its index. A pass brings its bundles after all of its
    /// segments, and about one update in eight has a body.
    bodies: Shelf<(u32, Stub)>,
    /// The ids in the segments that somebody has asked about by position. Each writer's positions are spread over the whole
    /// log, so without these every writer that asked would have the whole log decoded again.
    ids: Shelf<UpdateId>,
}

impl Outlines {
    /// Older outlines make way for this one, if a device with a disk of that `capacity` has no room for them all.
    pub fn keep(&mut self, offset: Offset, stubs: Box<[Stub]>, capacity: u64) {
        let most = most_stubs(capacity);
        self.whole.keep(offset, stubs, most, |older, stubs| self.bodies.keep_bodies(older, stubs, capacity));
    }
}

impl Log {
    /// As [`Self::visit`], for when only stubs are needed. It may not read the disk, and so may not notice damage.
    pub fn visit_stubs(&self, disk: &dyn Disk, span: Span, mut visit: impl FnMut(u32, Stub)) -> bool {
        let mut next = span.first;
        while next <= span.last {
            let Some((offset, held)) = self.overlapping(Span { first: next, last: next, ..span }).next() else {
                return false;
            };
            let visit_part = |stubs: &[Stub]| {
                let part = (next..=span.last).zip(stubs.iter().skip((next - held.first) as usize));
                part.for_each(|(n, &stub)| visit(n, stub));
            };
            if self.with_outline(disk, offset, visit_part).is_none() {
                return false;
            }
            next = held.last + 1;
        }
        true
    }

    /// Nothing if the item cannot be read.
    fn with_outline<T>(&self, disk: &dyn Disk, offset: Offset, read: impl FnOnce(&[Stub]) -> T) -> Option<T> {
        let mut outlines = self.outlines.borrow_mut();
        if let Some(stubs) = outlines.whole.lists.get(&offset) {
            return Some(read(stubs));
        }
        let stubs = Box::from_iter(self.contents(disk, offset)?.entries().map(|(_, update)| Stub::from(update)));
        let (found, item) = (read(&stubs), &self.items[&offset]);
        // A loose entry's offset passes to the segment that it is sealed into, and a core's to its segment.
        if item.sealed && !item.is_core() {
            outlines.keep(offset, stubs, disk.capacity());
        }
        Some(found)
    }

    /// Visits an item's updates, each with its position in its camp's stream.
    pub(super) fn visit_item(&self, disk: &dyn Disk, offset: Offset, mut visit: impl FnMut(Position, Stub)) {
        let Item { span: Span { stream, first, .. }, vouchers, .. } = self.items[&offset];
        if vouchers.is_none() && Overlap::at(disk, offset).cut.is_empty() {
            let visit_all =
                |stubs: &[Stub]| (first..).zip(stubs).for_each(|(n, &it)| visit(Position { stream, n }, it));
            self.with_outline(disk, offset, visit_all);
        } else if let Some(segment) = self.contents(disk, offset) {
            segment.camp_positions().zip(&segment.updates).for_each(|(at, update)| visit(at, Stub::from(&**update)));
        }
    }

    /// The digest that an update announces for its body, if its summary is still on the disk.
    pub fn digest_of(&self, disk: &dyn Disk, id: UpdateId) -> Option<Digest> {
        let offset = self.first_item_reaching(disk, id)?;
        if let Some(bodies) = self.outlines.borrow().bodies.lists.get(&offset) {
            return bodies.iter().find(|(_, stub)| stub.id == id)?.1.body;
        }
        let digest = self.with_outline(disk, offset, |stubs| stubs.iter().find(|stub| stub.id == id)?.body);
        self.close_segment();
        digest?
    }

    /// The update at a position whose summary the log retains, and how many summaries were decoded to find it.
    pub fn id_at(&self, disk: &dyn Disk, position: Position) -> (Option<UpdateId>, usize) {
        meter::count(Work::Position, 1);
        let Some((offset, held)) = self.overlapping(position.into()).next() else { return (None, 0) };
        let (mut outlines, index) = (self.outlines.borrow_mut(), (position.n - held.first) as usize);
        if let Some(stubs) = outlines.whole.lists.get(&offset) {
            return (stubs.get(index).map(|stub| stub.id), 0);
        } else if let Some(ids) = outlines.ids.lists.get(&offset) {
            return (ids.get(index).copied(), 0);
        }
        let Some(segment) = self.contents(disk, offset) else { return (None, 0) };
        let ids: Box<[_]> = segment.entries().map(|(_, update)| update.id).collect();
        let found = (ids.get(index).copied(), ids.len());
        // A loose entry's offset passes to the segment that it is sealed into.
        if self.items[&offset].sealed {
            outlines.ids.keep(offset, ids, (disk.capacity() / DISK_BYTES_AN_ID).min(MAX_IDS), |_, _| {});
        }
        found
    }

    /// As [`Self::visit_stubs`], for only the updates that have bodies.
    pub fn visit_bodies(&self, disk: &dyn Disk, span: Span, mut visit: impl FnMut(u32, Stub, Digest)) -> bool {
        let mut visit = |n, stub: Stub| stub.body.into_iter().for_each(|digest| visit(n, stub, digest));
        let mut next = span.first;
        while next <= span.last {
            let Some((offset, held)) = self.overlapping(Span { first: next, last: next, ..span }).next() else {
                return false;
            };
            let part = Span { first: next, last: span.last.min(held.last), ..span };
            let is_listed = self.outlines.borrow().bodies.lists.get(&offset).is_some_and(|bodies| {
                let bodies = bodies.iter().map(|&(index, stub)| (held.first + index, stub));
                bodies.filter(|(n, _)| (part.first..=part.last).contains(n)).for_each(|(n, stub)| visit(n, stub));
                true
            });
            if !is_listed && !self.visit_stubs(disk, part, &mut visit) {
                return false;
            }
            next = held.last + 1;
        }
        true
    }

    /// A segment has entered the log. Replicas that share their decoded segments make its outline only if it is needed.
    pub(super) fn outline<'a>(&mut self, disk: &dyn Disk, offset: Offset, updates: impl Iterator<Item = &'a Update>) {
        if !self.checks.is_shared() {
            self.outlines.get_mut().keep(offset, updates.map(Stub::from).collect(), disk.capacity());
        }
    }

    /// Frees most of the outlines' memory. The bodies' digests stay, since a text may be relayed days after its summary.
    pub fn trim_outlines(&self, disk: &dyn Disk) {
        let Outlines { whole, mut bodies, .. } = self.outlines.take();
        if !self.checks.is_shared() {
            whole.lists.iter().for_each(|(&offset, stubs)| bodies.keep_bodies(offset, stubs, disk.capacity()));
            self.outlines.borrow_mut().bodies = bodies;
        }
        self.close_segment();
    }

    /// Frees the memory of the outlines and of the segment opened last. It must be done before an offset is used again.
    pub fn close_segments(&self) {
        self.outlines.take();
        self.close_segment();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_outlines_make_way_and_their_bodies_stay_longer() {
        let (mut outlines, stub) =
            (Outlines::default(), Stub { id: UpdateId::default(), lane: Lane::Edits, body: None });
        let stubs = [stub, stub, Stub { body: Some(Digest::OMITTED), ..stub }, stub];
        (0..5).for_each(|offset| outlines.keep(offset, stubs.into(), 10 * DISK_BYTES_A_STUB));
        assert_eq!(Vec::from_iter(outlines.whole.lists.into_keys()), [3, 4]);
        let bodies = outlines.bodies.lists.iter().flat_map(|(&offset, list)| list.iter().map(move |it| (offset, it.0)));
        assert_eq!(Vec::from_iter(bodies), [(1, 2), (2, 2)]);
    }
}
