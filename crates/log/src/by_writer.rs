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

/// One item's last update by one writer.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Last {
    offset: Offset,
    seq: u32,
}

#[derive(Default)]
pub(super) struct ByWriter {
    /// Each list is in the order of the log. It may still name items that the log has let go of.
    lasts: BTreeMap<Writer, Vec<Last>>,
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
            decode(row).inspect(|item_row| index.add(number_in(key), item_row));
            true
        });
        index.lasts.values_mut().for_each(Vec::shrink_to_fit);
        index
    }

    pub fn add(&mut self, offset: Offset, ItemRow { item, heads, overlap, .. }: &ItemRow) {
        for (writer, seq) in heads.iter() {
            let lasts = self.lasts.entry(writer).or_default();
            if lasts.len() == lasts.capacity() {
                lasts.reserve_exact(1 + lasts.len() / 8);
            }
            lasts.insert(lasts.partition_point(|last| { last.offset } < offset), Last { offset, seq });
        }
        let has_known = overlap.0.as_ref().is_some_and(|overlap| !overlap.known.is_empty());
        self.overlapping.extend((has_known || item.new_from > item.span.first).then_some(offset));
        self.repeats.extend(item.repeats.iter().map(|&(_, id)| (id, offset)));
    }

    /// The loose entries at these offsets, which are in order, have become one segment at the first of them.
    pub fn seal(&mut self, offsets: &[Offset], segment: &ItemRow) {
        for (writer, _) in segment.heads.iter() {
            let lasts = self.lasts.entry(writer).or_default();
            let from = lasts.partition_point(|last| { last.offset } < offsets[0]);
            lasts.extract_if(from.., |last| offsets.binary_search(&{ last.offset }).is_ok()).for_each(drop);
        }
        self.add(offsets[0], segment);
    }

    fn of(&self, writer: Writer) -> impl Iterator<Item = (Offset, u32)> + '_ {
        let lasts = self.lasts.get(&writer).into_iter().flatten().inspect(|_| meter::count(Work::Item, 1));
        lasts.map(|&Last { offset, seq }| (offset, seq))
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
