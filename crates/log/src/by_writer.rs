//! Which items have each writer's updates, so that finding an update opens only the segments that have it.
//!
//! The items' rows say the same, but reading them all takes milliseconds, and a vehicle looks up thousands of updates in one
//! pass. Most devices never look one up, so the index is built at the first lookup, and follows the log from then on.

use std::cell::Ref;
use std::collections::{BTreeMap, BTreeSet};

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
        self.lasts.get(&writer).into_iter().flatten().map(|&Last { offset, seq }| (offset, seq))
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
            let (index, mut unreached) = (self.by_writer(disk), ids);
            for (offset, seq) in index.of(ids[0].writer).filter(|&(_, seq)| seq >= ids[0].seq) {
                let reached = unreached.partition_point(|id| id.seq <= seq);
                if (reached > 0 || index.overlapping.contains(&offset)) && self.items.contains_key(&offset) {
                    offsets.insert(offset);
                    unreached = &unreached[reached..];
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
