//! Reading back the updates that a log has gained since some vector.

use std::collections::{BTreeMap, BTreeSet};

use floodline_context::rows::{decode, number_in};
use floodline_context::version::{HighWaterMarks, Position, VersionVector};
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId, Update, UpdateId};

use super::{ItemRow, Log, Offset, Overlap, Segment};
use crate::Lane;

/// One step of listing a device's writes stops after about this many items or records, or after reading this many updates.
const MAX_LISTED_ITEMS: usize = 256;
const MAX_LISTED_UPDATES: usize = 20_000;

/// The records that a segment creates and edits, as sorted fingerprints. A hub or a vehicle is asked about a few records
/// by one cache after another, and opening every segment takes it seconds.
pub(super) struct Touched {
    created: Box<[u32]>,
    edited: Box<[u32]>,
}

/// The updates to some records, but for those that the reader has already.
#[derive(Clone, Copy)]
struct Sought<'a> {
    records: &'a BTreeSet<RecordId>,
    had: &'a HighWaterMarks,
}

/// Two records that share one cost a wasted read, no more.
fn fingerprint(RecordId { writer, seq }: RecordId) -> u32 {
    (writer.incarnation ^ writer.device.0.rotate_left(16)).wrapping_add(seq)
}

impl Touched {
    fn by(segment: &Segment) -> Self {
        let records = |is_create| {
            let updates = segment.updates.iter().filter(|update| update.is_create() == is_create);
            BTreeSet::from_iter(updates.map(|update| fingerprint(update.record()))).into_iter().collect()
        };
        Self { created: records(true), edited: records(false) }
    }

    /// A record has the id of its create. So a phone's own creates, which are most of what it asks about, open nothing.
    fn may_have(&self, Sought { records, had }: Sought) -> bool {
        let is_among = |listed: &[u32], record| listed.binary_search(&fingerprint(record)).is_ok();
        records.iter().any(|&it| is_among(&self.edited, it) || (is_among(&self.created, it) && !had.has(it)))
    }
}

/// The first items that have a device's writes beyond `known`.
fn items_with_writes(disk: &dyn Disk, device: DeviceId, known: &HighWaterMarks, most: usize) -> Vec<Offset> {
    items_with(disk, |heads| !known.covers(&heads.of(device)), most)
}

/// The first items whose writers' last updates are wanted.
fn items_with(disk: &dyn Disk, is_wanted: impl Fn(&HighWaterMarks) -> bool, most: usize) -> Vec<Offset> {
    let mut offsets = Vec::new();
    disk.scan(Table::Items, &[], &mut |key, row| {
        let has_more = decode::<ItemRow>(row).is_some_and(|item_row| is_wanted(&item_row.heads));
        offsets.extend(has_more.then(|| number_in(key)));
        offsets.len() < most
    });
    offsets
}

impl Log {
    /// The updates that the log has and `cut` does not, once each and in causal order. Stand-ins have advice.
    /// `cut` must include the floor. Nothing, if one of them may also be below the floor.
    pub fn since(&self, disk: &dyn Disk, cut: &VersionVector, wanted: impl Fn(&Update) -> bool) -> Option<Vec<Update>> {
        self.read_since(disk, cut, None, wanted)
    }

    /// As `since`, of the updates to these records alone.
    pub fn since_to(
        &self,
        disk: &dyn Disk,
        cut: &VersionVector,
        records: &BTreeSet<RecordId>,
        wanted: impl Fn(&Update) -> bool,
    ) -> Option<Vec<Update>> {
        self.missed(disk, cut, records, &HighWaterMarks::default(), wanted)
    }

    /// As `since_to`, without the updates that a cache has `had` from other positions.
    pub fn missed(
        &self,
        disk: &dyn Disk,
        cut: &VersionVector,
        records: &BTreeSet<RecordId>,
        had: &HighWaterMarks,
        wanted: impl Fn(&Update) -> bool,
    ) -> Option<Vec<Update>> {
        let wanted = |update: &Update| records.contains(&update.record()) && !had.has(update.id) && wanted(update);
        self.read_since(disk, cut, Some(Sought { records, had }), wanted)
    }

    /// The records of a device's next writes beyond `known`, from a few segments, and how far through its writes those go.
    pub fn written_by(
        &self,
        disk: &dyn Disk,
        device: DeviceId,
        known: &HighWaterMarks,
    ) -> (BTreeSet<RecordId>, HighWaterMarks) {
        let (mut records, mut through, mut read) = (BTreeSet::new(), HighWaterMarks::default(), 0);
        for offset in items_with_writes(disk, device, known, MAX_LISTED_ITEMS) {
            let Some(segment) = self.contents(disk, offset) else { break };
            for update in segment.updates.iter().filter(|it| it.id.writer.device == device && !known.has(it.id)) {
                records.insert(update.record());
                through.add(update.id);
            }
            read += segment.updates.len();
            if read >= MAX_LISTED_UPDATES || records.len() >= MAX_LISTED_ITEMS {
                break;
            }
        }
        self.close_segment();
        (records, through)
    }

    /// Every position of a device's `wanted` writes beyond `known`.
    pub fn positions_of_writes(
        &self,
        disk: &dyn Disk,
        device: DeviceId,
        known: &HighWaterMarks,
        wanted: impl Fn(&Update) -> bool,
    ) -> Vec<(UpdateId, Lane, Position)> {
        let mut positions = Vec::new();
        self.visit_writes(disk, device, known, |position, update| {
            positions.extend(wanted(update).then(|| (update.id, Lane::of(update), position)));
        });
        positions
    }

    /// Visits a device's writes that are not in `known`, once for each position that they have.
    pub(super) fn visit_writes(
        &self,
        disk: &dyn Disk,
        device: DeviceId,
        known: &HighWaterMarks,
        mut visit: impl FnMut(Position, &Update),
    ) {
        for offset in items_with_writes(disk, device, known, usize::MAX) {
            let Some(segment) = self.contents(disk, offset) else { continue };
            let is_wanted = |it: &Update| it.id.writer.device == device && !known.has(it.id);
            let writes = segment.camp_positions().zip(&segment.updates).filter(|(_, update)| is_wanted(update));
            writes.for_each(|(position, update)| visit(position, update));
        }
        self.close_segment();
    }

    /// Every position of those of these writes that are `wanted`, whoever made them.
    pub fn positions_of(
        &self,
        disk: &dyn Disk,
        writes: &BTreeSet<UpdateId>,
        wanted: impl Fn(&Update) -> bool,
    ) -> Vec<(UpdateId, Lane, Position)> {
        let mut firsts = BTreeMap::new();
        for id in writes.iter().filter(|&&id| self.heads().has(id)) {
            firsts.entry(id.writer).or_insert(*id);
        }
        let mut positions = Vec::new();
        let has_any = |heads: &HighWaterMarks| firsts.values().any(|&first| heads.has(first));
        // Each segment is opened once, however many of the writers it has.
        for offset in if firsts.is_empty() { Vec::new() } else { items_with(disk, has_any, usize::MAX) } {
            let Some(segment) = self.contents(disk, offset) else { continue };
            let found =
                segment.camp_positions().zip(&segment.updates).filter(|(_, it)| writes.contains(&it.id) && wanted(it));
            positions.extend(found.map(|(position, update)| (update.id, Lane::of(update), position)));
        }
        self.close_segment();
        positions.sort_by_key(|(id, ..)| id.writer.device);
        positions
    }

    /// The updates that the log has had, and may no longer be able to read back.
    pub fn heads_below_floor(&self) -> &HighWaterMarks {
        &self.floor.writers.heads
    }

    fn may_touch(&self, offset: Offset, sought: Sought) -> bool {
        self.touched.borrow().get(&offset).is_none_or(|touched| touched.may_have(sought))
    }

    /// The camp positions that the editions in `vector` cover, counting only those from this offset on.
    fn covered_from(&self, disk: &dyn Disk, from: Offset, vector: &VersionVector) -> VersionVector {
        let mut covered = VersionVector::default();
        for (offset, item) in self.items_from(from) {
            if self.cuts.is_of_editions(item.span.stream) && vector.has(item.span) {
                Overlap::at(disk, offset).cut.iter().for_each(|span| covered.raise(span.stream, span.last));
            }
        }
        covered
    }

    fn read_since(
        &self,
        disk: &dyn Disk,
        cut: &VersionVector,
        sought: Option<Sought>,
        wanted: impl Fn(&Update) -> bool,
    ) -> Option<Vec<Update>> {
        let outside = |stream, n| n > cut.get(stream);
        let unread = self.items_from(0).filter(|&(offset, item)| {
            outside(item.span.stream, item.span.last) && sought.is_none_or(|sought| self.may_touch(offset, sought))
        });
        let (mut found, mut first_seen_outside) = (Vec::new(), BTreeSet::new());
        let unread: Vec<_> = unread.map(|(offset, _)| offset).collect();
        let covered = unread.first().map(|&first| self.covered_from(disk, first, cut)).unwrap_or_default();
        let mut inside = Vec::new();
        for offset in unread {
            let Some(segment) = self.contents(disk, offset) else { continue };
            let item = &self.items[&offset];
            // A handheld has no memory to spare, and a short log.
            if sought.is_some() && item.sealed && self.handheld.is_none() {
                self.touched.borrow_mut().entry(offset).or_insert_with(|| Touched::by(&segment));
            }
            let overlap = if self.cuts.is_empty() { Overlap::default() } else { Overlap::at(disk, offset) };
            for ((n, update), position) in segment.entries().zip(segment.camp_positions()) {
                if n >= item.new_from && outside(item.span.stream, n) && !overlap.was_known(n) && wanted(update) {
                    // The vector may have this position in its other form: as a segment, or through an edition.
                    if !outside(position.stream, position.n) || covered.has(position.into()) {
                        inside.push(update.id);
                    }
                    if item.repeats.binary_search(&(n, update.id)).is_err() && !self.floor.writers.heads.has(update.id)
                    {
                        first_seen_outside.insert(update.id);
                    }
                    found.push(update.clone());
                }
            }
        }
        self.close_segment();
        // An update with several positions is in the cut if any of them is.
        for item in self.items.values() {
            for (_, id) in item.repeats.iter().filter(|(n, _)| !outside(item.span.stream, *n)) {
                first_seen_outside.remove(id);
            }
        }
        for id in inside {
            first_seen_outside.remove(&id);
        }
        found.retain(|update| first_seen_outside.remove(&update.id));
        for (index, advised) in self.advise(disk, &Vec::from_iter(&found)) {
            found[index] = advised;
        }
        found.iter().all(|update| !self.floor.writers.is_unsure_of(update.id)).then_some(found)
    }
}

#[cfg(test)]
mod tests {
    use floodline_context::version::{Position, Stream};
    use floodline_disk::MemoryDisk;
    use floodline_record::{Kind, Target, Timestamp, UpdateId, Writer};

    use super::*;
    use crate::{Chain, Entry, Handed, PreviousHash, Write};

    fn record(seq: u32) -> RecordId {
        RecordId { writer: Writer::default(), seq }
    }

    /// Adds another writer's first update, which is an edit of this record.
    fn add_edit(log: &mut Log, disk: &mut dyn Disk, seq: u32) -> Position {
        let incarnation = log.vector().get(Stream::default()) + 1;
        let id = UpdateId { writer: Writer { incarnation, ..Writer::default() }, seq: 1 };
        add(log, disk, Stream::default(), id, Target::Edit(record(seq)))
    }

    fn add(log: &mut Log, disk: &mut dyn Disk, stream: Stream, id: UpdateId, target: Target) -> Position {
        let (position, secret) = (Position { stream, n: log.vector().get(stream) + 1 }, [0; 32].into());
        let update = Update { id, at: Timestamp(0), target, changes: vec![], replaces: vec![], body: None };
        let (needs, witnesses, seen, after) = Default::default();
        let handed = Handed {
            write: Write::sign(&secret, PreviousHash::default(), update, None),
            needs,
            witnesses,
            seen,
            after,
        };
        let mut entry = Entry::sign(&secret, Chain::default(), position, VersionVector::default(), handed);
        entry.proof.before =
            log.entry(disk, Position { n: position.n - 1, ..position }).map_or(Chain::default(), |it| it.head());
        log.add_entry(disk, &entry, false, None).unwrap();
        position
    }

    fn count(log: &mut Log, disk: &dyn Disk, seq: u32) -> usize {
        log.since_to(disk, &VersionVector::default(), &[record(seq)].into(), |_| true).unwrap().len()
    }

    #[test]
    fn only_the_segments_that_touch_a_record_are_opened_again() {
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 20));
        for seq in [1, 2, 1, 3] {
            let position = add_edit(&mut log, &mut disk, seq);
            log.seal(&mut disk, position);
        }
        assert_eq!([1, 2, 3, 4].map(|seq| count(&mut log, &disk, seq)), [2, 1, 1, 0]);
        let (records, had) = (&[record(1)].into(), &HighWaterMarks::default());
        let opened = (0..4).filter(|&offset| log.may_touch(offset, Sought { records, had }));
        assert_eq!(opened.collect::<Vec<_>>(), [0, 2]);
    }

    #[test]
    fn a_record_is_not_made_again_without_an_edit_that_was_passed_over() {
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 20));
        let stream = Stream(Writer { device: DeviceId(7), incarnation: 0 });
        let position = add(&mut log, &mut disk, stream, record(1), Target::Create { kind: Kind::Person, about: None });
        log.seal(&mut disk, position);
        let position = add_edit(&mut log, &mut disk, 1);
        log.seal(&mut disk, position);
        let updates_made = |log: &mut Log, disk: &dyn Disk| {
            let made = log.replay(disk, &log.base_before(disk, 0), [record(1)].into());
            made.get(&record(1)).map(|record| record.version.updates)
        };
        assert_eq!(updates_made(&mut log, &disk), Some(2));
        log.pass_over_last(&mut disk);
        assert_eq!(updates_made(&mut log, &disk), None);
    }

    #[test]
    fn a_segment_is_not_mistaken_for_the_loose_entry_whose_position_it_took() {
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 20));
        add_edit(&mut log, &mut disk, 1);
        let position = add_edit(&mut log, &mut disk, 2);
        assert_eq!(count(&mut log, &disk, 2), 1);
        assert_eq!(log.seal(&mut disk, position).len(), 1);
        assert_eq!(count(&mut log, &disk, 2), 1);
    }
}
