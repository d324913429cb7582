//! An inverted index of receipts, from a range of positions to the devices that have pledged it.
//!
//! Routing, eviction and exports each ask who holds every bundle in a backlog, and a district has dozens of receipts to search.
//! So each lane of a stream is indexed at the first question, and a receipt then changes only the pieces that it speaks of.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use floodline_context::meter::{self, Work};
use floodline_context::version::{Position, Span, Stream};
use floodline_record::DeviceId;

use crate::holdings::{BodyRange, Holdings, Lane};

const WORD_BITS: usize = u64::BITS as usize;

/// One lane of one stream, cut into pieces wherever some device's run begins or ends.
struct Table {
    /// The devices that hold or have held any of the lane, in order.
    devices: Vec<DeviceId>,
    /// The first position of each piece. The first piece starts at zero.
    starts: Vec<u32>,
    /// For each piece, a bit for each device.
    bits: Vec<u64>,
}

impl Table {
    /// Nothing if no device holds any of the lane.
    fn of(receipts: &BTreeMap<DeviceId, Holdings>, stream: Stream, lane: Lane) -> Option<Self> {
        let (mut devices, mut edges) = (Vec::new(), Vec::new());
        meter::count(Work::Item, receipts.len());
        for (&device, holdings) in receipts {
            let (bit, earlier_edges) = (devices.len(), edges.len());
            for span in holdings.spans_in(stream, lane) {
                edges.push((span.first, bit));
                edges.extend(span.last.checked_add(1).map(|end| (end, bit)));
            }
            devices.extend((edges.len() > earlier_edges).then_some(device));
        }
        edges.sort_by_key(|&(n, _)| n);
        let words = devices.len().div_ceil(WORD_BITS);
        let (mut starts, mut bits) = (vec![0], vec![0; words]);
        for (n, bit) in edges {
            if starts.last() != Some(&n) {
                starts.push(n);
                bits.extend_from_within(bits.len() - words..);
            }
            bits[(starts.len() - 1) * words + bit / WORD_BITS] ^= 1 << (bit % WORD_BITS);
        }
        starts.shrink_to_fit();
        bits.shrink_to_fit();
        (words > 0).then_some(Self { devices, starts, bits })
    }

    fn words(&self) -> usize {
        self.devices.len().div_ceil(WORD_BITS)
    }

    /// The device's bit in each piece. The later devices' bits move up, if it is new here.
    fn bit_of(&mut self, device: DeviceId) -> usize {
        self.devices.binary_search(&device).unwrap_or_else(|bit| {
            let before = self.words();
            self.devices.reserve_exact(1);
            self.devices.insert(bit, device);
            let words = self.words();
            if words > before {
                self.bits = self.bits.chunks(before).flat_map(|piece| piece.iter().copied().chain([0])).collect();
            }
            let (at, below) = (bit / WORD_BITS, (1 << (bit % WORD_BITS)) - 1);
            for piece in self.bits.chunks_mut(words) {
                for word in (at + 1..words).rev() {
                    piece[word] = piece[word] << 1 | piece[word - 1] >> (WORD_BITS - 1);
                }
                piece[at] = piece[at] & below | (piece[at] & !below) << 1;
            }
            bit
        })
    }

    /// The piece that starts at position `n`, which is cut from the one that had it if need be.
    fn cut_at(&mut self, n: u32) -> usize {
        self.starts.binary_search(&n).unwrap_or_else(|piece| {
            let words = self.words();
            if self.starts.len() == self.starts.capacity() {
                let more = 2 + self.starts.len() / 8;
                self.starts.reserve_exact(more);
                self.bits.reserve_exact(more * words);
            }
            self.starts.insert(piece, n);
            let end = self.bits.len();
            self.bits.resize(end + words, 0);
            self.bits.copy_within((piece - 1) * words..end, piece * words);
            piece
        })
    }

    /// The device has gained all of the span, or has let go of all of it.
    fn flip(&mut self, device: DeviceId, span: Span) {
        let (bit, from) = (self.bit_of(device), self.cut_at(span.first));
        let to = span.last.checked_add(1).map_or(self.starts.len(), |end| self.cut_at(end));
        let words = self.words();
        (from..to).for_each(|piece| self.bits[piece * words + bit / WORD_BITS] ^= 1 << (bit % WORD_BITS));
        for piece in [to, from] {
            let bits = |piece: usize| &self.bits[piece * words..][..words];
            if (1..self.starts.len()).contains(&piece) && bits(piece) == bits(piece - 1) {
                self.starts.remove(piece);
                self.bits.drain(piece * words..(piece + 1) * words);
            }
        }
    }

    fn holders(&self, first: u32, last: u32) -> Vec<DeviceId> {
        let from = self.starts.partition_point(|&start| start <= first) - 1;
        let to = from + 1 + self.starts[from + 1..].iter().take_while(|&&start| start <= last).count();
        let (words, mut holders) = (self.words(), Vec::new());
        for (word, devices) in self.devices.chunks(WORD_BITS).enumerate() {
            let mut whole = (from..to).fold(u64::MAX, |whole, piece| whole & self.bits[piece * words + word]);
            holders.reserve(whole.count_ones() as usize);
            while whole != 0 {
                holders.push(devices[whole.trailing_zeros() as usize]);
                whole &= whole - 1;
            }
        }
        holders
    }

    /// The last position up to which each device that `counts` stays a holder, or stays none, from position `n` on.
    fn alike_until(&self, n: u32, counts: impl Fn(DeviceId) -> bool) -> u32 {
        let (from, words) = (self.starts.partition_point(|&start| start <= n), self.words());
        for piece in from..self.starts.len() {
            for (word, devices) in self.devices.chunks(WORD_BITS).enumerate() {
                let mut changed = self.bits[(piece - 1) * words + word] ^ self.bits[piece * words + word];
                while changed != 0 {
                    if counts(devices[changed.trailing_zeros() as usize]) {
                        return self.starts[piece] - 1;
                    }
                    changed &= changed - 1;
                }
            }
        }
        u32::MAX
    }
}

/// Each device's receipt for all that it holds.
#[derive(Default)]
pub struct Pledgers {
    receipts: BTreeMap<DeviceId, Holdings>,
    tables: RefCell<BTreeMap<(Stream, Lane), Table>>,
}

impl Pledgers {
    pub fn receipts(&self) -> &BTreeMap<DeviceId, Holdings> {
        &self.receipts
    }

    pub fn replace(&mut self, device: DeviceId, after: Holdings) {
        let before = self.receipts.insert(device, after.clone()).unwrap_or_default();
        let tables = self.tables.get_mut();
        if !tables.is_empty() {
            for BodyRange { lane, span } in after.beyond(&before).chain(before.beyond(&after)) {
                if let Entry::Occupied(mut table) = tables.entry((span.stream, lane)) {
                    table.get_mut().flip(device, span);
                    if table.get().bits.iter().all(|&word| word == 0) {
                        table.remove();
                    }
                }
            }
        }
    }

    /// The devices that hold the whole range, in order.
    pub fn of(&self, BodyRange { lane, span }: BodyRange) -> Vec<DeviceId> {
        self.with_table(span.stream, lane, |table| table.holders(span.first, span.last)).unwrap_or_default()
    }

    /// Of the devices that `count`, those that hold a position, and the last position up to which it is the same ones.
    pub fn at(&self, lane: Lane, position: Position, counts: impl Fn(DeviceId) -> bool) -> (Vec<DeviceId>, u32) {
        let found = self.with_table(position.stream, lane, |table| {
            let mut holders = table.holders(position.n, position.n);
            holders.retain(|&device| counts(device));
            (holders, table.alike_until(position.n, &counts))
        });
        found.unwrap_or((Vec::new(), u32::MAX))
    }

    fn with_table<T>(&self, stream: Stream, lane: Lane, read: impl FnOnce(&Table) -> T) -> Option<T> {
        match self.tables.borrow_mut().entry((stream, lane)) {
            Entry::Occupied(table) => Some(read(table.get())),
            // A peer can ask about any stream, so one that nobody holds takes no memory.
            Entry::Vacant(slot) => Some(read(slot.insert(Table::of(&self.receipts, stream, lane)?))),
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::Writer;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn body_range(hub: u32, lane: Lane, first: u32, last: u32) -> BodyRange {
        let stream = Stream(Writer { device: DeviceId(hub), incarnation: 0 });
        BodyRange { lane, span: Span { stream, first, last } }
    }

    #[test]
    fn it_agrees_with_the_receipts_as_they_grow_and_shrink() {
        let (mut rng, mut pledgers) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Pledgers::default());
        let draw = |rng: &mut rand_chacha::ChaCha8Rng| {
            let first = rng.gen_range(0..40);
            let last = if rng.gen_ratio(1, 20) { u32::MAX } else { first + rng.gen_range(0..6) };
            body_range(rng.gen_range(0..3), Lane::ALL[rng.gen_range(0..3)], first, last)
        };
        for _ in 0..1500 {
            let device = DeviceId(rng.gen_range(0..150));
            let mut runs = Vec::from_iter(pledgers.receipts().get(&device).into_iter().flat_map(Holdings::body_ranges));
            runs.retain(|_| rng.gen_ratio(19, 20));
            runs.extend((0..rng.gen_range(0..6)).map(|_| draw(&mut rng)));
            pledgers.replace(device, Holdings::from_iter(runs));
            for asked in [(); 8].map(|()| draw(&mut rng)) {
                let covering = pledgers.receipts().iter().filter(|(_, holdings)| holdings.covers(asked));
                assert_eq!(pledgers.of(asked), Vec::from_iter(covering.map(|(&device, _)| device)));

                let (position, counts) = (asked.span.end(), |device: DeviceId| !device.0.is_multiple_of(3));
                let one = BodyRange { span: position.into(), ..asked };
                let counted = || pledgers.receipts().iter().filter(|&(&device, _)| counts(device));
                let holders = counted().filter(|(_, holdings)| holdings.covers(one)).map(|(&device, _)| device);
                let until = counted().map(|(_, holdings)| holdings.alike_until(one)).min().unwrap_or(u32::MAX);
                assert_eq!(pledgers.at(asked.lane, position, counts), (holders.collect(), until));
            }
        }
    }

    #[test]
    fn a_receipt_has_no_lane_indexed_again_and_a_stream_that_nobody_holds_costs_no_memory() {
        let held =
            |more: u32| Holdings::from_iter((0..100).map(|hub| body_range(hub, Lane::Edits, 1, more.max(hub) + 1)));
        let mut pledgers = Pledgers::default();
        pledgers.replace(DeviceId(1), held(0));
        (0..1000).for_each(|hub| _ = pledgers.of(body_range(hub, Lane::Edits, 1, 1)));
        assert_eq!(pledgers.tables.borrow().len(), 100);
        let ((), work) = meter::counting(|| {
            pledgers.replace(DeviceId(1), held(2));
            pledgers.replace(DeviceId(2), held(50));
            (0..100).for_each(|hub| assert_eq!(pledgers.of(body_range(hub, Lane::Edits, 1, 3)).len(), 2));
        });
        assert_eq!(work[Work::Item], 0);
        [1, 2].into_iter().for_each(|device| pledgers.replace(DeviceId(device), Holdings::default()));
        assert!(pledgers.tables.borrow().is_empty());
    }
}
