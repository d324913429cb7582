//! Reading back the updates that a log has gained since some vector.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_context::meter::{self, Work};
use floodline_context::rows::Rows;
use floodline_context::version::{HighWaterMarks, Position, VersionVector};
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId, Update, UpdateId};

use super::outlines::Stub;
use super::{ItemRow, Log, Offset, Overlap, Segment};
use crate::Lane;

/// One step of listing a device's writes stops after about this many items or records, or after this many microseconds of decoding.
const MAX_LISTED_ITEMS: usize = 256;
const MAX_LISTING_TIME: u64 = 100_000;
/// The fingerprints that a handheld keeps, in a quarter of a megabyte. It opens the other segments each time.
const MAX_TOUCHED_ON_A_HANDHELD: usize = 1 << 16;

/// The records that a segment creates and edits, as sorted fingerprints. A hub or a vehicle is asked about a few records
/// by one cache after another, and opening every segment takes it seconds.
pub(super) struct Touched {
    created: Box<[u32]>,
    edited: Box<[u32]>,
}

/// What a cache lacks: the updates to its records beyond its cut, but for those that it has had from other positions.
#[derive(Clone, Copy)]
pub struct Sought<'a> {
    pub cut: &'a VersionVector,
    pub records: &'a BTreeSet<RecordId>,
    pub had: &'a HighWaterMarks,
}

/// What one reader has found so far, in a pass over the log.
#[derive(Default)]
struct Findings {
    /// The camp positions that the reader's editions cover.
    covered: VersionVector,
    updates: Vec<Update>,
    first_seen_outside: BTreeSet<UpdateId>,
    inside: Vec<UpdateId>,
}

/// Two records that share one cost a wasted read, no more.
fn fingerprint(RecordId { writer, seq }: RecordId) -> u32 {
    (writer.incarnation ^ writer.device.0.rotate_left(16)).wrapping_add(seq)
}

impl Touched {
    pub fn of(created: impl Iterator<Item = RecordId>, edited: impl Iterator<Item = RecordId>) -> Self {
        let sorted = |mut fingerprints: Vec<u32>| {
            fingerprints.sort_unstable();
            fingerprints.dedup();
            fingerprints.into()
        };
        Self { created: sorted(created.map(fingerprint).collect()), edited: sorted(edited.map(fingerprint).collect()) }
    }

    pub fn by(segment: &Segment) -> Self {
        let records =
            |is_create| segment.updates.iter().filter(move |it| it.is_create() == is_create).map(|it| it.record());
        Self::of(records(true), records(false))
    }

    /// A record has the id of its create. So a phone's own creates, which are most of what it asks about, open nothing.
    fn sought(Sought { records, had, .. }: Sought) -> Self {
        Self::of(records.iter().copied().filter(|&record| !had.has(record)), records.iter().copied())
    }

    /// The memory that it takes, in fingerprints.
    pub fn len(&self) -> usize {
        self.created.len() + self.edited.len() + size_of::<(Offset, Self)>() / size_of::<u32>()
    }

    /// Whether both may create one record, or edit one.
    pub fn meets(&self, other: &Self) -> bool {
        [(&self.created, &other.created), (&self.edited, &other.edited)].into_iter().any(|(one, other)| {
            let (few, many) = if one.len() < other.len() { (one, other) } else { (other, one) };
            meter::count(Work::Item, few.len());
            few.iter().any(|it| many.binary_search(it).is_ok())
        })
    }
}

#[derive(Default)]
pub(super) struct TouchedSegments {
    by_offset: BTreeMap<Offset, Touched>,
    /// The sum of their lengths.
    length: usize,
}

impl TouchedSegments {
    pub fn get(&self, offset: &Offset) -> Option<&Touched> {
        self.by_offset.get(offset)
    }

    pub fn remove(&mut self, offset: &Offset) {
        self.length -= self.by_offset.remove(offset).map_or(0, |touched| touched.len());
    }
}

impl Log {
    /// The updates that the log has and `cut` does not, once each and in causal order. Stand-ins have advice.
    /// `cut` must include the floor. Nothing, if one of them may also be below the floor.
    pub fn since(&self, disk: &dyn Disk, cut: &VersionVector, wanted: impl Fn(&Update) -> bool) -> Option<Vec<Update>> {
        self.read_since(disk, &[cut], None, |update| Vec::from_iter(wanted(update).then_some(0))).remove(0)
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
        self.missed_by_each(disk, &[Sought { cut, records, had }], wanted).remove(0)
    }

    /// As `missed`, for many caches. Each segment is decoded once for them all.
    pub fn missed_by_each(
        &self,
        disk: &dyn Disk,
        caches: &[Sought],
        wanted: impl Fn(&Update) -> bool,
    ) -> Vec<Option<Vec<Update>>> {
        let numbered = caches.iter().enumerate();
        let keepers =
            BTreeSet::from_iter(numbered.flat_map(|(n, it)| it.records.iter().map(move |&record| (record, n))));
        let readers = |update: &Update| {
            let keepers = keepers.range((update.record(), 0)..(update.record(), caches.len())).map(|&(_, n)| n);
            keepers.filter(|&n| !caches[n].had.has(update.id) && wanted(update)).collect()
        };
        self.read_since(disk, &Vec::from_iter(caches.iter().map(|it| it.cut)), Some(caches), readers)
    }

    /// The records of a device's next writes beyond `known`, from a few segments, and how far through its writes those go.
    pub fn written_by(
        &self,
        disk: &dyn Disk,
        device: DeviceId,
        known: &HighWaterMarks,
    ) -> (BTreeSet<RecordId>, HighWaterMarks) {
        let (mut records, mut through, mut read) = (BTreeSet::new(), HighWaterMarks::default(), 0);
        for offset in self.items_with_writes(disk, device, known).into_iter().take(MAX_LISTED_ITEMS) {
            let Some(segment) = self.contents(disk, offset) else { break };
            for update in segment.updates.iter().filter(|it| it.id.writer.device == device && !known.has(it.id)) {
                records.insert(update.record());
                through.add(update.id);
            }
            read += self.items[&offset].decoding_time();
            if read >= MAX_LISTING_TIME || records.len() >= MAX_LISTED_ITEMS {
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
        for offset in self.items_with_writes(disk, device, known) {
            let Some(segment) = self.contents(disk, offset) else { continue };
            let is_wanted = |it: &Update| it.id.writer.device == device && !known.has(it.id);
            let writes = segment.camp_positions().zip(&segment.updates).filter(|(_, update)| is_wanted(update));
            writes.for_each(|(position, update)| visit(position, update));
        }
        self.close_segment();
    }

    /// Every position of these writes, whoever made them.
    pub fn positions_of(&self, disk: &dyn Disk, writes: &BTreeSet<UpdateId>) -> Vec<(UpdateId, Lane, Position)> {
        let stubs = self.stubs_of(disk, writes.iter().copied().filter(|&id| self.heads().has(id)));
        stubs.into_iter().map(|(position, stub)| (stub.id, stub.lane, position)).collect()
    }

    /// Every position of these writes, which must be in order, by device and then in the order of the log.
    pub fn stubs_of(&self, disk: &dyn Disk, writes: impl IntoIterator<Item = UpdateId>) -> Vec<(Position, Stub)> {
        let writes = Vec::from_iter(writes.into_iter().filter(|&id| self.writers.may_have(id)));
        let mut found = Vec::new();
        // Each segment is opened once, however many of the writes it has.
        for offset in self.items_with_any(disk, &writes) {
            self.visit_item(disk, offset, |position, stub| {
                found.extend(writes.binary_search(&stub.id).is_ok().then_some((position, stub)));
            });
        }
        self.close_segment();
        found.sort_by_key(|(_, stub)| stub.id.writer.device);
        found
    }

    /// The updates that the log has had, and may no longer be able to read back.
    pub fn heads_below_floor(&self) -> &HighWaterMarks {
        &self.floor.writers.heads
    }

    /// Adds the last updates of each writer in the next `most` items that `cut` has. Returns where to go on from, if anywhere.
    pub fn add_heads_within(
        &self,
        disk: &dyn Disk,
        cut: &VersionVector,
        from: Offset,
        most: usize,
        heads: &mut HighWaterMarks,
    ) -> Option<Offset> {
        let mut within = self.items_from(from).filter(|(_, item)| cut.has(item.span)).map(|(offset, _)| offset);
        let rows = within.by_ref().take(most).filter_map(|at| disk.load::<ItemRow>(Table::Items, &at.to_be_bytes()));
        rows.for_each(|row| heads.merge(&row.heads));
        within.next()
    }

    fn may_touch(&self, offset: Offset, sought: &Touched) -> bool {
        self.touched.borrow().get(&offset).is_none_or(|touched| touched.meets(sought))
    }

    /// Keeps the fingerprints of the segment at that offset, if there is room.
    pub(super) fn note_touched(&self, offset: Offset, touched: impl FnOnce() -> Touched) {
        let TouchedSegments { by_offset, length } = &mut *self.touched.borrow_mut();
        if !by_offset.contains_key(&offset) && (self.handheld.is_none() || *length < MAX_TOUCHED_ON_A_HANDHELD) {
            *length += by_offset.entry(offset).or_insert(touched()).len();
        }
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

    /// One result for each of the `cuts`. `readers` gives the indexes of those that want an update.
    fn read_since(
        &self,
        disk: &dyn Disk,
        cuts: &[&VersionVector],
        sought: Option<&[Sought]>,
        readers: impl Fn(&Update) -> Vec<usize>,
    ) -> Vec<Option<Vec<Update>>> {
        let (mut unread, mut findings) = (BTreeSet::new(), Vec::new());
        let sifted =
            self.sifted().filter(|it| sought.is_some_and(|all| all.iter().all(|&sought| it.serves(self, sought))));
        let kept_of = |offset, item| sifted.as_ref().and_then(|sifted| sifted.get(offset, item));
        for (reader, cut) in cuts.iter().enumerate() {
            let wanted = sought.map(|sought| Touched::sought(sought[reader]));
            let may_have_some = |offset, item| match kept_of(offset, item) {
                Some(kept) => !kept.is_empty(),
                None => wanted.as_ref().is_none_or(|wanted| self.may_touch(offset, wanted)),
            };
            let lacked =
                self.items_from(0).filter(|&(offset, item)| !cut.has(item.span) && may_have_some(offset, item));
            let lacked = Vec::from_iter(lacked.map(|(offset, _)| offset));
            let covered = lacked.first().map(|&first| self.covered_from(disk, first, cut)).unwrap_or_default();
            findings.push(Findings { covered, ..Findings::default() });
            unread.extend(lacked);
        }
        for offset in unread {
            let item = &self.items[&offset];
            let kept = kept_of(offset, item);
            let segment = if kept.is_none() { self.contents(disk, offset) } else { None };
            if let Some(segment) = segment.as_ref().filter(|_| sought.is_some() && item.sealed) {
                self.note_touched(offset, || Touched::by(segment));
            }
            let overlap = if self.cuts.is_empty() { Overlap::default() } else { Overlap::at(disk, offset) };
            let whole = segment.iter().flat_map(|segment| segment.entries().zip(segment.camp_positions()));
            let kept = kept.into_iter().flatten().map(|(n, position, update)| ((*n, Arc::as_ref(update)), *position));
            let entries = whole.chain(kept);
            for ((n, update), position) in entries.filter(|&((n, _), _)| n >= item.new_from && !overlap.was_known(n)) {
                for reader in readers(update).into_iter().filter(|&it| n > cuts[it].get(item.span.stream)) {
                    let found = &mut findings[reader];
                    // The vector may have this position in its other form: as a segment, or through an edition.
                    if cuts[reader].has(position.into()) || found.covered.has(position.into()) {
                        found.inside.push(update.id);
                    }
                    if item.repeats.binary_search(&(n, update.id)).is_err() && !self.floor.writers.heads.has(update.id)
                    {
                        found.first_seen_outside.insert(update.id);
                    }
                    found.updates.push(update.clone());
                }
            }
        }
        self.close_segment();
        cuts.iter().zip(findings).map(|(cut, found)| self.first_positions_only(disk, cut, found)).collect()
    }

    fn first_positions_only(&self, disk: &dyn Disk, cut: &VersionVector, found: Findings) -> Option<Vec<Update>> {
        let Findings { mut updates, mut first_seen_outside, inside, .. } = found;
        // An update with several positions is in the cut if any of them is.
        let repeats = self.repeats().filter(|&(position, _)| cut.has(position.into())).map(|(_, id)| id);
        for id in repeats.chain(inside) {
            first_seen_outside.remove(&id);
        }
        updates.retain(|update| first_seen_outside.remove(&update.id));
        for (index, advised) in self.advise(disk, &Vec::from_iter(&updates)) {
            updates[index] = advised;
        }
        updates.iter().all(|update| !self.floor.writers.is_unsure_of(update.id)).then_some(updates)
    }
}

#[cfg(test)]
pub(super) mod tests {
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
        let update = Update { id, at: Timestamp(0), target, changes: vec![], replaces: vec![], body: None };
        place(log, disk, (stream, VersionVector::default()), update)
    }

    pub fn place(
        log: &mut Log,
        disk: &mut dyn Disk,
        (stream, after_these): (Stream, VersionVector),
        update: Update,
    ) -> Position {
        let (position, secret) = (Position { stream, n: log.vector().get(stream) + 1 }, [0; 32].into());
        let (needs, witnesses, seen, after) = Default::default();
        let handed = Handed {
            write: Write::sign(&secret, PreviousHash::default(), update, None),
            needs,
            witnesses,
            seen,
            after,
        };
        let mut entry = Entry::sign(&secret, Chain::default(), position, after_these, handed);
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
        let (cut, records, had) = (&VersionVector::default(), &[record(1)].into(), &HighWaterMarks::default());
        let opened = (0..4).filter(|&offset| log.may_touch(offset, &Touched::sought(Sought { cut, records, had })));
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
