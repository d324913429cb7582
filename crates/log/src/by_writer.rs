//! Which items have each writer's updates, so that finding an update opens only the segments that have it.
//!
//! The items' rows say the same, but reading them all takes milliseconds, and a vehicle looks up thousands of updates in one
//! pass. Most devices never look one up, so the index is built at the first lookup, and follows the log from then on.

use std::cell::Ref;
use std::collections::{BTreeMap, BTreeSet};

use floodline_context::meter::{self, Work};
use floodline_context::rows::{decode, number_in};
use floodline_context::version::HighWaterMarks;
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, UpdateId, Writer};

use super::{ItemRow, Log, Offset};

/// For one writer, each item's offset and the number of its last update there, in the order of the log. Each is kept as
/// two varints, by how much they exceed the pair before, which takes about three bytes.
#[derive(Default)]
struct Lasts {
    steps: Vec<u8>,
    end: (Offset, u32),
}

impl Lasts {
    fn iter(&self) -> impl Iterator<Item = (Offset, u32)> + '_ {
        let (mut steps, mut offset, mut seq) = (&self.steps[..], 0, 0_u32);
        std::iter::from_fn(move || {
            let step: (Offset, u32);
            (step, steps) = postcard::take_from_bytes(steps).ok()?;
            (offset, seq) = (offset + step.0, seq.wrapping_add(step.1));
            meter::count(Work::Item, 1);
            Some((offset, seq))
        })
    }

    fn push(&mut self, (offset, seq): (Offset, u32)) {
        let ((last_offset, last_seq), mut buffer) = (std::mem::replace(&mut self.end, (offset, seq)), [0; 16]);
        let step = (offset - last_offset, seq.wrapping_sub(last_seq));
        let step = postcard::to_slice(&step, &mut buffer).expect("two varints fit");
        if self.steps.len() + step.len() > self.steps.capacity() {
            self.steps.reserve_exact(step.len() + self.steps.len() / 8);
        }
        self.steps.extend_from_slice(step);
    }

    /// Adds an item in place of those at the `replaced` offsets, which are in order.
    fn insert(&mut self, last: (Offset, u32), replaced: &[Offset]) {
        if self.steps.is_empty() || self.end.0 < last.0 {
            return self.push(last);
        }
        let old = std::mem::take(self);
        let mut kept = old.iter().filter(|(offset, _)| replaced.binary_search(offset).is_err()).peekable();
        self.steps.reserve_exact(old.steps.len());
        while let Some(earlier) = kept.next_if(|&(offset, _)| offset < last.0) {
            self.push(earlier);
        }
        [last].into_iter().chain(kept).for_each(|later| self.push(later));
        self.steps.shrink_to_fit();
    }
}

#[derive(Default)]
pub(super) struct ByWriter {
    /// A list may still name items that the log has let go of.
    lasts: BTreeMap<Writer, Lasts>,
    /// The items that have positions which the log had had already, as when a hub's keepers seal for it.
    overlapping: BTreeSet<Offset>,
    /// The items that gave an update another position.
    repeats: BTreeSet<(UpdateId, Offset)>,
    /// How many items the log has let go of since this was built.
    pub stale: usize,
}

impl ByWriter {
    fn read(disk: &dyn Disk) -> Self {
        let mut index = Self::default();
        disk.scan(Table::Items, &[], &mut |key, row| {
            decode(row).inspect(|item_row| index.add(number_in(key), item_row, &[]));
            true
        });
        index
    }

    /// A segment that has just been sealed `replaces` the loose entries at some offsets, and takes the first of them.
    pub fn add(&mut self, offset: Offset, ItemRow { item, heads, overlap, .. }: &ItemRow, replaces: &[Offset]) {
        for (writer, seq) in heads.iter() {
            self.lasts.entry(writer).or_default().insert((offset, seq), replaces);
        }
        let has_known = overlap.0.as_ref().is_some_and(|overlap| !overlap.known.is_empty());
        self.overlapping.extend((has_known || item.new_from > item.span.first).then_some(offset));
        self.repeats.extend(item.repeats.iter().map(|&(_, id)| (id, offset)));
    }

    fn of(&self, writer: Writer) -> impl Iterator<Item = (Offset, u32)> + '_ {
        self.lasts.get(&writer).into_iter().flat_map(Lasts::iter)
    }
}

impl Log {
    fn by_writer(&self, disk: &dyn Disk) -> Ref<'_, ByWriter> {
        self.by_writer.borrow_mut().get_or_insert_with(|| ByWriter::read(disk));
        Ref::map(self.by_writer.borrow(), |index| index.as_ref().expect("it has just been built"))
    }

    /// A writer's updates enter a log in order, so the first item that reaches one has it, unless the log has let go of it.
    pub(super) fn first_item_reaching(&self, disk: &dyn Disk, id: UpdateId) -> Option<Offset> {
        let index = self.by_writer(disk);
        let first = index.of(id.writer).find(|&(offset, seq)| seq >= id.seq && self.items.contains_key(&offset));
        first.map(|(offset, _)| offset)
    }

    /// Every item that may have one of these updates, at any of its positions.
    pub(super) fn items_with_any(&self, disk: &dyn Disk, ids: &[UpdateId]) -> BTreeSet<Offset> {
        debug_assert!(ids.is_sorted());
        let mut offsets = BTreeSet::new();
        for ids in ids.chunk_by(|one, next| one.writer == next.writer) {
            let (index, mut unfound) = (self.by_writer(disk), ids.to_vec());
            for (offset, seq) in index.of(ids[0].writer).filter(|&(_, seq)| seq >= ids[0].seq) {
                let (reached, overlaps) =
                    (unfound.partition_point(|id| id.seq <= seq), index.overlapping.contains(&offset));
                if (reached > 0 || overlaps) && self.items.contains_key(&offset) {
                    offsets.insert(offset);
                    // A segment has its first entry's offset, so a repeat in it may come before the original's item.
                    let is_original = |id: &mut UpdateId| !overlaps && !index.repeats.contains(&(*id, offset));
                    unfound.extract_if(..reached, is_original).for_each(drop);
                }
            }
            let repeats = ids.iter().flat_map(|&id| index.repeats.range((id, 0)..=(id, Offset::MAX)));
            offsets.extend(repeats.map(|&(_, offset)| offset).filter(|offset| self.items.contains_key(offset)));
        }
        offsets
    }

    /// The items that have a device's writes beyond `known`.
    pub(super) fn items_with_writes(
        &self,
        disk: &dyn Disk,
        device: DeviceId,
        known: &HighWaterMarks,
    ) -> BTreeSet<Offset> {
        let index = self.by_writer(disk);
        let writers = index.lasts.range(Writer { device, incarnation: 0 }..=Writer { device, incarnation: u32::MAX });
        let beyond = writers.flat_map(|(&writer, _)| {
            let known = known.get(writer);
            index.of(writer).filter(move |&(_, seq)| seq > known)
        });
        beyond.map(|(offset, _)| offset).filter(|offset| self.items.contains_key(offset)).collect()
    }
}

#[cfg(test)]
mod tests {
    use floodline_context::version::{Position, Stream, VersionVector};
    use floodline_disk::MemoryDisk;
    use floodline_record::{Action, Change, Digest, Kind, Target, Timestamp, Update};
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::since::tests::place;

    fn writer(device: u32) -> Writer {
        Writer { device: DeviceId(device), incarnation: 0 }
    }

    fn digest(id: UpdateId) -> Digest {
        Digest(std::array::from_fn(|byte| (id.seq >> (8 * (byte % 4))) as u8 ^ id.writer.device.0 as u8))
    }

    fn create(id: UpdateId) -> Update {
        let target = Target::Create { kind: Kind::Person, about: None };
        let changes = vec![Change { field: "text".into(), action: Action::SetLong(None), absorbed: 0 }];
        Update { id, at: Timestamp(0), target, changes, replaces: vec![], body: Some(digest(id)) }
    }

    #[test]
    fn it_finds_what_reading_the_whole_log_would_as_the_log_is_sealed_and_evicted() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 24));
        let mut known_to_hubs = BTreeMap::<Stream, HighWaterMarks>::new();
        for _ in 0..600 {
            let (stream, writer) = (Stream(writer(rng.gen_range(1..3))), writer(rng.gen_range(3..7)));
            // A hub that has not heard from the other places some of the same writes.
            let (known, mut needs) = (known_to_hubs.entry(stream).or_default(), VersionVector::default());
            if rng.gen_ratio(1, 10) {
                (*known, needs) = (log.heads().clone(), log.vector().clone());
            }
            let next = known.get(writer) + 1;
            let id = UpdateId { writer, seq: if rng.gen_ratio(1, 5) { rng.gen_range(1..=next) } else { next } };
            known.add(id);
            let position = place(&mut log, &mut disk, (stream, needs), create(id));
            if rng.gen_ratio(1, 6) {
                log.seal(&mut disk, position);
            } else if rng.gen_ratio(1, 20) {
                let sealed = log.items_from(0).take_while(|(_, item)| item.sealed).map(|(offset, _)| offset);
                let dropped = Vec::from_iter(sealed.filter(|_| rng.gen_ratio(1, 3)));
                log.drop_segments(&mut disk, &dropped);
            }
            let sought = BTreeSet::from_iter([(); 3].map(|()| UpdateId { writer, seq: rng.gen_range(1..=next) }));
            let mut all = Vec::new();
            for (offset, _) in log.items_from(0) {
                let segment = log.contents(&disk, offset).unwrap();
                all.extend(segment.camp_positions().zip(segment.updates.iter().map(|update| update.id)));
            }
            all.retain(|(_, id)| sought.contains(id));
            let found = log.positions_of(&disk, &sought).into_iter().map(|(id, _, position)| (position, id));
            assert_eq!(Vec::<(Position, UpdateId)>::from_iter(found), all);
        }
    }

    #[test]
    fn a_thousand_digests_cost_one_reading_of_the_items_and_one_decoding_of_each_segment() {
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 24));
        let ids = Vec::from_iter((0..1000).map(|n| UpdateId { writer: writer(2 + n % 10), seq: 1 + n / 10 }));
        for segment in ids.chunks(10) {
            let stream = Stream(writer(1));
            segment.iter().for_each(|&id| _ = place(&mut log, &mut disk, (stream, Default::default()), create(id)));
            log.seal(&mut disk, Position { stream, n: u32::MAX });
        }
        let log = Log::open(&disk);
        let in_disorder = || (0..1000).map(|n| ids[n * 37 % 1000]);
        let look_up = || in_disorder().for_each(|id| assert_eq!(log.digest_of(&disk, id), Some(digest(id))));
        let ((), first) = meter::counting(look_up);
        assert_eq!([first[Work::RowScanned], first[Work::Decoding]], [100, 1000]);

        log.trim_outlines(&disk);
        let ((), again) = meter::counting(look_up);
        assert_eq!([again[Work::RowScanned], again[Work::RowRead], again[Work::Decoding]], [0; 3]);

        let (positions, one) = meter::counting(|| log.positions_of(&disk, &[ids[0]].into()));
        assert_eq!((positions.len(), one[Work::RowScanned], one[Work::Decoding]), (1, 0, 10));
    }
}
