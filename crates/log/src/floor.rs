//! The bottom of a small device's log: what it has let go of, or skipped, because it is safe elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use floodline_context::rows::{Rows, number_in};
use floodline_context::trailing::Trailing;
use floodline_context::version::{Position, Span, VersionVector};
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, Record, RecordId, UpdateId, Writer};
use serde::{Deserialize, Serialize};

use super::{CoreRow, Cuts, Item, ItemRow, Log, Offset, Overlap, Segment, Writers, needing_advice};

pub(super) const KEY: &[u8] = b"floor";

/// All that is remembered of a prefix of a log: enough to carry on from it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Base {
    pub vector: VersionVector,
    pub writers: Writers,
    /// Records to which an edit came before the create.
    pub early: BTreeSet<RecordId>,
    /// Records that it has an edit to, though the create is above it. To whoever carries on from it, they are early.
    undercut: BTreeSet<RecordId>,
    #[serde(skip)]
    cuts: Cuts,
    /// The few entries of `vector` that imply the rest, if they are known. Without them, every stream that there has ever
    /// been would be in the log's frontier after each start, and so among the dependencies of the next write.
    #[serde(skip)]
    frontier: Option<VersionVector>,
    /// Each device's writer in the last item that has been added since old writers were forgotten.
    #[serde(skip)]
    came_last: BTreeMap<DeviceId, Writer>,
}

/// The parts of a [`Base`] that earlier releases lacked. They are stored and sent after the rest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BaseTrailer {
    cuts: Cuts,
    frontier: Trailing<VersionVector>,
}

impl Base {
    pub fn may_have_updates_to(&self, id: RecordId) -> bool {
        self.writers.may_have(id) || self.early.contains(&id) || self.undercut.contains(&id)
    }

    pub fn trailer(&self) -> Trailing<Box<BaseTrailer>> {
        Trailing(Some(Box::new(BaseTrailer { cuts: self.cuts.clone(), frontier: Trailing(self.frontier.clone()) })))
    }

    pub fn with_trailer((base, trailer): (Self, Trailing<Box<BaseTrailer>>)) -> Self {
        let BaseTrailer { cuts, frontier } = *trailer.0.unwrap_or_default();
        Self { cuts, frontier: frontier.0.filter(|it| base.vector.covers(it)), ..base }
    }

    fn frontier(&self) -> &VersionVector {
        self.frontier.as_ref().unwrap_or(&self.vector)
    }

    /// Adds this base to the `frontier` of a log that has `vector`.
    fn extend_frontier(&self, frontier: &mut VersionVector, vector: &VersionVector) {
        if !vector.covers(&self.vector) {
            frontier.retain(|stream, n| n > self.vector.get(stream));
            frontier.merge(self.frontier());
        }
    }

    fn add(&mut self, item_row: ItemRow) {
        if let Some(cut) = item_row.cut() {
            self.cuts.add(item_row.item.span, &item_row.item.needs, cut, |_| false);
        }
        let Item { span, needs, .. } = &item_row.item;
        if !self.vector.has(*span) {
            let frontier = self.frontier.get_or_insert_with(|| self.vector.clone());
            frontier.retain(|stream, n| n > needs.get(stream));
            frontier.raise(span.stream, span.last);
            self.vector.raise(span.stream, span.last);
        }
        self.writers.heads.merge(&item_row.heads);
        // Of several in one item, that with the lowest number is the only one at risk of being forgotten too soon.
        let mut lasts = Vec::from_iter(item_row.heads.lasts());
        lasts.sort_by_key(|last| std::cmp::Reverse(last.seq));
        self.came_last.extend(lasts.into_iter().map(|last| (last.writer.device, last.writer)));
        self.early.extend(item_row.early);
    }
}

impl Log {
    pub fn floor(&self) -> &VersionVector {
        &self.floor.vector
    }

    pub(super) fn stand_on(&mut self, base: Base) {
        base.extend_frontier(&mut self.frontier, &self.vector);
        base.extend_frontier(&mut self.basis, &self.vector);
        let mut frontier = self.floor.frontier().clone();
        base.extend_frontier(&mut frontier, &self.floor.vector);
        self.floor.frontier = Some(frontier);
        self.vector.merge(&base.vector);
        self.writers.merge(&base.writers);
        self.early.extend(&base.early);
        self.cuts.merge(&base.cuts);
        self.floor.cuts.merge(&base.cuts);
        self.floor.vector.merge(&base.vector);
        self.floor.writers.merge(&base.writers);
        self.floor.early.extend(base.early);
        self.floor.undercut.extend(base.undercut);
        self.version += 1;
    }

    fn save_floor(&mut self, disk: &mut dyn Disk) {
        self.cuts.forget_below(&self.floor.cuts);
        let came_last = std::mem::take(&mut self.floor.came_last);
        if let Some(own) = self.handheld {
            self.floor.cuts.forget_old(&mut self.cuts, &self.vector);
            self.floor.writers.forget_old(&mut self.writers, own, &came_last);
        }
        self.floor.undercut.retain(|&record| !self.floor.writers.may_have(record));
        disk.save(Table::State, KEY, &(&self.floor, self.floor.trailer()));
    }

    /// Carries on from a peer's base, without the summaries below it.
    pub fn skip_to(&mut self, disk: &mut dyn Disk, mut base: Base) {
        base.early.extend(std::mem::take(&mut base.undercut).into_iter().filter(|&id| !base.writers.heads.has(id)));
        self.stand_on(base);
        self.save_floor(disk);
    }

    /// The end of the longest prefix that `may_go` allows, and that leaves about `keep` bytes of items that `count`.
    pub fn prefix(&self, keep: u64, count: impl Fn(&Item) -> bool, mut may_go: impl FnMut(&Item) -> bool) -> Offset {
        let weight = |item: &Item| if count(item) { u64::from(item.bytes) } else { 0 };
        let mut left: u64 = self.items.values().map(weight).sum();
        let stays = self.items.iter().find(|(_, item)| {
            let stays = left <= keep || !item.sealed || !may_go(item);
            left -= weight(item);
            stays
        });
        stays.map_or(self.next, |(&offset, _)| offset)
    }

    pub fn base_before(&self, disk: &dyn Disk, end: Offset) -> Base {
        let mut base = self.floor.clone();
        disk.each(Table::Items, &[], |key, item_row| {
            if number_in(key) < end {
                base.add(item_row);
            }
        });
        base
    }

    /// Makes these records again from their updates, if all of those come after `base`.
    pub fn replay(&self, disk: &dyn Disk, base: &Base, mut ids: BTreeSet<RecordId>) -> BTreeMap<RecordId, Record> {
        ids.retain(|&id| !base.may_have_updates_to(id));
        let mut records = BTreeMap::<_, Record>::new();
        if !ids.is_empty() {
            let updates = self.since_to(disk, &base.vector, &ids, |_| true).unwrap_or_default();
            let guessed = needing_advice(updates.iter(), |_| None);
            for update in updates.iter().filter(|update| !guessed.contains(&update.record())) {
                records.entry(update.record()).or_default().apply(update);
            }
        }
        records
    }

    /// Takes the segment that was added last out again, before it has reached the disk. The floor rises over
    /// it, and over all that it depends on, though whatever of that is here stays here.
    pub fn pass_over_last(&mut self, disk: &mut dyn Disk) {
        let Some((&last, item)) = self.items.last_key_value() else { return };
        let end = Position { stream: item.span.stream, n: item.span.last };
        let mut needed: VersionVector = [(end.stream, end.n)].into_iter().collect();
        // Some of what it depends on may have come only in editions.
        needed.merge(self.cuts.frontier());
        let sinking = self.walk_past(&mut needed).filter(|(_, item)| !self.floor.vector.has(item.span));
        for offset in sinking.map(|(offset, _)| offset).collect::<Vec<_>>() {
            disk.load(Table::Items, &offset.to_be_bytes()).into_iter().for_each(|item_row| self.floor.add(item_row));
            let updates = self.contents(disk, offset);
            self.floor.undercut.extend(updates.iter().flat_map(|segment| &segment.updates).map(|it| it.record()));
        }
        self.save_floor(disk);
        disk.delete(Table::Items, &last.to_be_bytes());
        disk.delete(Table::Segments, &last.to_be_bytes());
        self.forget(last);
        self.close_segments();
    }

    /// The parts of a span, which the vector includes, that the log [retains](Self::retains).
    pub fn retained(&self, span: Span) -> impl Iterator<Item = Span> + '_ {
        // Above the floor and the last core, the log has everything whole.
        let (stream, last_core) = (span.stream, self.cores_in(span).last().map_or(0, |(_, core)| core.last));
        let floor = self.floor.vector.get(stream).max(last_core);
        let below = self.overlapping(Span { last: span.last.min(floor), ..span }).map(|(_, held)| held);
        let all = below.chain([Span { stream, first: floor.saturating_add(1), last: u32::MAX }]);
        all.map(move |held| Span { stream, first: held.first.max(span.first), last: held.last.min(span.last) })
            .filter(|part| part.first <= part.last)
    }

    /// Some spans, one of which has the first position of an update that the log has had.
    pub fn spans_around(&self, disk: &dyn Disk, id: UpdateId) -> Vec<Span> {
        if self.floor.writers.heads.has(id) {
            return self.floor.vector.iter().map(|(stream, last)| Span { stream, first: 1, last }).collect();
        }
        Vec::from_iter(self.first_item_reaching(disk, id).map(|offset| self.items[&offset].span))
    }

    /// An empty log in place of `old`, whose segments keep their rows.
    pub fn cleared(disk: &mut dyn Disk, old: &Log) -> Self {
        disk.clear(Table::Items, &[]);
        disk.delete(Table::State, KEY);
        let (handheld, checks) = (old.handheld, old.checks.clone());
        Self { next: old.next, version: old.version + 1, handheld, checks, ..Self::default() }
    }

    /// Keeps a segment whose updates the log has had. It takes the place of its core, or else comes after what needs it.
    pub fn put_back(&mut self, disk: &mut dyn Disk, segment: &Segment, bytes: &[u8]) {
        if segment.is_core() && self.has_summaries(segment.span) {
            return;
        }
        if let Some(offset) = self.core_of(disk, segment)
            && let Some(mut item_row) = disk.load::<ItemRow>(Table::Items, &offset.to_be_bytes())
        {
            item_row.overlap.0.iter_mut().for_each(|overlap| overlap.core.0 = None);
            item_row.item.bytes = bytes.len() as u32;
            disk.save(Table::Items, &offset.to_be_bytes(), &item_row);
            disk.put(Table::Segments, &offset.to_be_bytes(), bytes);
            self.forget(offset);
            self.by_end.insert(segment.span.end(), offset);
            self.items.insert(offset, item_row.item);
            self.close_segment();
            self.version += 1;
            return;
        }
        let (offset, Segment { span, needs, .. }) = (self.next, segment);
        let core = segment.vouchers(bytes).as_ref().map(CoreRow::of);
        let item = Item {
            span: *span,
            needs: needs.clone(),
            sealed: true,
            bytes: bytes.len() as u32,
            new_from: span.last + 1,
            repeats: Vec::new(),
            written: self.last_written(span.stream),
            own: false,
            vouchers: core.map(|core| core.vouchers),
        };
        let overlap = Trailing(core.map(|_| Overlap { core: Trailing(core), ..Overlap::default() }));
        let item_row = ItemRow { item, heads: Default::default(), early: Vec::new(), overlap };
        disk.save(Table::Items, &offset.to_be_bytes(), &item_row);
        disk.put(Table::Segments, &offset.to_be_bytes(), bytes);
        self.remember(offset, item_row);
    }

    /// Lets go of these segments, which are in order. The floor rises over them, and over any that stay between them.
    pub fn drop_segments(&mut self, disk: &mut dyn Disk, offsets: &[Offset]) {
        let Some(last) = offsets.last() else { return };
        self.floor = self.base_before(disk, last + 1);
        self.save_floor(disk);
        for &offset in offsets {
            disk.delete(Table::Items, &offset.to_be_bytes());
            disk.delete(Table::Segments, &offset.to_be_bytes());
            self.forget(offset);
        }
        self.close_segments();
    }
}

#[cfg(test)]
mod tests {
    use floodline_context::rows::{decode, encode};
    use floodline_context::version::Stream;
    use floodline_disk::MemoryDisk;
    use floodline_record::{DeviceId, Writer};

    use super::*;

    fn stream(incarnation: u32) -> Stream {
        Stream(Writer { device: DeviceId(1), incarnation })
    }

    fn at_first(starts: impl IntoIterator<Item = u32>) -> VersionVector {
        starts.into_iter().map(|start| (stream(start), 1)).collect()
    }

    /// A hub has started so many times, and has placed one write each time.
    fn base_after(starts: u32) -> Base {
        let mut base = Base::default();
        for start in 0..starts {
            let item = Item {
                span: Span { stream: stream(start), first: 1, last: 1 },
                needs: at_first(start.checked_sub(1)),
                sealed: true,
                bytes: 0,
                new_from: 1,
                repeats: Vec::new(),
                written: Default::default(),
                own: false,
                vouchers: None,
            };
            base.add(ItemRow { item, heads: Default::default(), early: Vec::new(), overlap: Trailing(None) });
        }
        base
    }

    #[test]
    fn ended_streams_stay_out_of_the_frontier_through_skips_and_restarts() {
        let (mut disk, mut log) = (MemoryDisk::new(1 << 20), Log::default());
        for starts in [20, 50] {
            let base = base_after(starts);
            log.skip_to(&mut disk, Base::with_trailer(decode(&encode(&(&base, base.trailer()))).unwrap()));
            for log in [&log, &Log::open(&disk)] {
                assert_eq!(log.vector(), &at_first(0..starts));
                assert_eq!([log.frontier(), log.basis()], [&at_first([starts - 1]); 2]);
            }
        }
    }

    #[test]
    fn a_floor_of_an_earlier_release_has_every_stream_in_its_frontier() {
        let mut disk = MemoryDisk::new(1 << 20);
        disk.save(Table::State, KEY, &base_after(20));
        assert_eq!(Log::open(&disk).frontier(), &at_first(0..20));
    }
}
