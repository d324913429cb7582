//! The ids and body digests of the segments that were lately added or asked about.
//!
//! Checking a bundle or a receipt needs only those, and decoding a whole segment for each would take far longer than the
//! check. A stub takes 28 bytes, about a tenth of a decoded update.

use std::collections::{BTreeMap, VecDeque};

use floodline_context::version::Span;
use floodline_disk::Disk;
use floodline_record::{Digest, Update, UpdateId};

use super::{Log, Offset};
use crate::Lane;

/// One stub is kept for this many bytes of disk, which is 400 KB of memory on a handheld.
const DISK_BYTES_A_STUB: u64 = 4096;
/// About the summaries of a full pass, in 15 MB.
const MAX_STUBS: u64 = 1 << 19;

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

#[derive(Default)]
pub(super) struct Outlines {
    stubs: BTreeMap<Offset, Box<[Stub]>>,
    oldest_first: VecDeque<Offset>,
    count: usize,
}

impl Outlines {
    /// Older outlines make way for this one, if a device with a disk of that `capacity` has no room for them all.
    pub fn keep(&mut self, offset: Offset, stubs: Box<[Stub]>, capacity: u64) {
        self.count += stubs.len();
        while self.count as u64 > (capacity / DISK_BYTES_A_STUB).min(MAX_STUBS)
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.count -= self.stubs.remove(&oldest).map_or(0, |stubs| stubs.len());
        }
        self.count -= self.stubs.insert(offset, stubs).map_or(0, |replaced| replaced.len());
        self.oldest_first.push_back(offset);
    }
}

impl Log {
    /// As [`Self::visit`], for when only stubs are needed. It may not read the disk, and so may not notice damage.
    pub fn visit_stubs(&self, disk: &dyn Disk, span: Span, mut visit: impl FnMut(u32, Stub)) -> bool {
        let (mut outlines, mut next) = (self.outlines.borrow_mut(), span.first);
        while next <= span.last {
            let Some((offset, held)) = self.overlapping(Span { first: next, last: next, ..span }).next() else {
                return false;
            };
            let open = || Some(self.contents(disk, offset)?.entries().map(|(_, update)| update.into()).collect());
            let opened: Option<Box<[Stub]>> = if outlines.stubs.contains_key(&offset) { None } else { open() };
            let Some(stubs) = opened.as_ref().or(outlines.stubs.get(&offset)) else { return false };
            for (n, &stub) in (next..=span.last).zip(stubs.iter().skip((next - held.first) as usize)) {
                visit(n, stub);
            }
            // A loose entry's offset passes to the segment that it is sealed into.
            if let Some(stubs) = opened.filter(|_| self.items[&offset].sealed) {
                outlines.keep(offset, stubs, disk.capacity());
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
    fn the_oldest_outlines_make_way() {
        let (mut outlines, stub) =
            (Outlines::default(), Stub { id: UpdateId::default(), lane: Lane::Edits, body: None });
        (0..5).for_each(|offset| outlines.keep(offset, [stub; 4].into(), 10 * DISK_BYTES_A_STUB));
        assert_eq!(Vec::from_iter(outlines.stubs.into_keys()), [3, 4]);
    }
}
