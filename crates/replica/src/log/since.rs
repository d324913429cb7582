//! Reading back the updates that a log has gained since some vector.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId, Update, UpdateId};

use super::{Log, Overlap, Position, Shelved, Slice};
use crate::custody::holdings::Lane;
use crate::storage::rows::{decode, number_in};
use crate::version::{Heads, Place, Vector};

/// One step of listing a device's writes stops after about this many items or records, or after reading this many updates.
const MAX_LISTED_ITEMS: usize = 256;
const MAX_LISTED_UPDATES: usize = 20_000;

/// The records that a slice has updates to, as sorted fingerprints. A vehicle is asked about a few records by one
/// pocket after another, and opening every slice takes it seconds.
pub(super) struct Touched(Box<[u32]>);

/// Two records that share one cost a wasted read, no more.
fn fingerprint(RecordId { writer, seq }: RecordId) -> u32 {
    (writer.incarnation ^ writer.device.0.rotate_left(16)).wrapping_add(seq)
}

impl Touched {
    fn by(slice: &Slice) -> Self {
        let records: BTreeSet<_> = slice.updates.iter().map(|update| fingerprint(update.record())).collect();
        Self(records.into_iter().collect())
    }

    fn may_have(&self, record: RecordId) -> bool {
        self.0.binary_search(&fingerprint(record)).is_ok()
    }
}

/// The first items that have a device's writes beyond `known`.
fn items_with_writes(disk: &dyn Disk, device: DeviceId, known: &Heads, most: usize) -> Vec<Position> {
    let mut positions = Vec::new();
    disk.scan(Table::Shelf, &[], &mut |key, row| {
        let has_more = decode::<Shelved>(row).is_some_and(|shelved| !known.covers(&shelved.heads.of(device)));
        positions.extend(has_more.then(|| number_in(key)));
        positions.len() < most
    });
    positions
}

impl Log {
    /// The updates that the log has and `cut` does not, once each and in causal order. Stand-ins have advice.
    /// `cut` must include the floor. Nothing, if one of them may also be below the floor.
    pub fn since(&self, disk: &dyn Disk, cut: &Vector, wanted: impl Fn(&Update) -> bool) -> Option<Vec<Update>> {
        self.read_since(disk, cut, None, wanted)
    }

    /// As `since`, of the updates to these records alone.
    pub fn since_to(
        &self,
        disk: &dyn Disk,
        cut: &Vector,
        records: &BTreeSet<RecordId>,
        wanted: impl Fn(&Update) -> bool,
    ) -> Option<Vec<Update>> {
        self.read_since(disk, cut, Some(records), |update| records.contains(&update.record()) && wanted(update))
    }

    /// The records of a device's next writes beyond `known`, from a few slices, and how far through its writes those go.
    pub fn written_by(&self, disk: &dyn Disk, device: DeviceId, known: &Heads) -> (BTreeSet<RecordId>, Heads) {
        let (mut records, mut through, mut read) = (BTreeSet::new(), Heads::default(), 0);
        for position in items_with_writes(disk, device, known, MAX_LISTED_ITEMS) {
            let Some(slice) = self.contents(disk, position) else { break };
            for update in slice.updates.iter().filter(|it| it.id.writer.device == device && !known.has(it.id)) {
                records.insert(update.record());
                through.add(update.id);
            }
            read += slice.updates.len();
            if read >= MAX_LISTED_UPDATES || records.len() >= MAX_LISTED_ITEMS {
                break;
            }
        }
        self.close_slice();
        (records, through)
    }

    /// Every place of a device's `wanted` writes beyond `known`.
    pub fn places_of_writes(
        &self,
        disk: &dyn Disk,
        device: DeviceId,
        known: &Heads,
        wanted: impl Fn(&Update) -> bool,
    ) -> Vec<(UpdateId, Lane, Place)> {
        let mut places = Vec::new();
        for position in items_with_writes(disk, device, known, usize::MAX) {
            let Some(slice) = self.contents(disk, position) else { continue };
            let is_wanted = |it: &Update| wanted(it) && it.id.writer.device == device && !known.has(it.id);
            let writes = slice.camp_places().zip(&slice.updates).filter(|(_, update)| is_wanted(update));
            places.extend(writes.map(|(place, update)| (update.id, Lane::of(update), place)));
        }
        self.close_slice();
        places
    }

    /// The updates that the log has had, and may no longer be able to read back.
    pub fn heads_below_floor(&self) -> &Heads {
        &self.floor.writers.heads
    }

    fn may_touch(&self, position: Position, records: &BTreeSet<RecordId>) -> bool {
        self.touched
            .borrow()
            .get(&position)
            .is_none_or(|touched| records.iter().any(|&record| touched.may_have(record)))
    }

    /// The camp places that the editions in `vector` cover, counting only those from this position on.
    fn covered_from(&self, disk: &dyn Disk, from: Position, vector: &Vector) -> Vector {
        let mut covered = Vector::default();
        for (position, item) in self.items_from(from) {
            if self.cuts.is_of_editions(item.span.stream) && vector.has(item.span) {
                Overlap::at(disk, position).cut.iter().for_each(|span| covered.raise(span.stream, span.last));
            }
        }
        covered
    }

    fn read_since(
        &self,
        disk: &dyn Disk,
        cut: &Vector,
        records: Option<&BTreeSet<RecordId>>,
        wanted: impl Fn(&Update) -> bool,
    ) -> Option<Vec<Update>> {
        let outside = |stream, n| n > cut.get(stream);
        let unread = self.items_from(0).filter(|&(position, item)| {
            outside(item.span.stream, item.span.last) && records.is_none_or(|records| self.may_touch(position, records))
        });
        let (mut found, mut first_seen_outside) = (Vec::new(), BTreeSet::new());
        let unread: Vec<_> = unread.map(|(position, _)| position).collect();
        let covered = unread.first().map(|&first| self.covered_from(disk, first, cut)).unwrap_or_default();
        let mut inside = Vec::new();
        for position in unread {
            let Some(slice) = self.contents(disk, position) else { continue };
            let item = &self.items[&position];
            // A handheld has no memory to spare, and a short log.
            if records.is_some() && item.sealed && self.handheld.is_none() {
                self.touched.borrow_mut().entry(position).or_insert_with(|| Touched::by(&slice));
            }
            let overlap = if self.cuts.is_empty() { Overlap::default() } else { Overlap::at(disk, position) };
            for ((n, update), place) in slice.entries().zip(slice.camp_places()) {
                if n >= item.new_from && outside(item.span.stream, n) && !overlap.was_known(n) && wanted(update) {
                    // The vector may have this place in its other form: as a slice, or through an edition.
                    if !outside(place.stream, place.n) || covered.has(place.into()) {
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
        self.close_slice();
        // An update with several places is in the cut if any of them is.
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
    use floodline_disk::MemoryDisk;
    use floodline_record::{Kind, Target, Timestamp, UpdateId, Writer};

    use super::*;
    use crate::log::{Chain, Entry, Handed, Tie, Write};
    use crate::version::{Place, Stream};

    fn record(seq: u32) -> RecordId {
        RecordId { writer: Writer::default(), seq }
    }

    /// Adds another writer's first update, which is an edit of this record.
    fn add_edit(log: &mut Log, disk: &mut dyn Disk, seq: u32) -> Place {
        let incarnation = log.vector().get(Stream::default()) + 1;
        let id = UpdateId { writer: Writer { incarnation, ..Writer::default() }, seq: 1 };
        add(log, disk, Stream::default(), id, Target::Edit(record(seq)))
    }

    fn add(log: &mut Log, disk: &mut dyn Disk, stream: Stream, id: UpdateId, target: Target) -> Place {
        let (place, secret) = (Place { stream, n: log.vector().get(stream) + 1 }, [0; 32].into());
        let update = Update { id, at: Timestamp(0), target, changes: vec![], replaces: vec![], body: None };
        let (needs, witnesses, seen, after) = Default::default();
        let handed =
            Handed { write: Write::sign(&secret, Tie::default(), update, None), needs, witnesses, seen, after };
        let mut entry = Entry::sign(&secret, Chain::default(), place, Vector::default(), handed);
        entry.proof.before =
            log.entry(disk, Place { n: place.n - 1, ..place }).map_or(Chain::default(), |it| it.head());
        log.add_entry(disk, &entry, false, None).unwrap();
        place
    }

    fn count(log: &mut Log, disk: &dyn Disk, seq: u32) -> usize {
        log.since_to(disk, &Vector::default(), &[record(seq)].into(), |_| true).unwrap().len()
    }

    #[test]
    fn only_the_slices_that_touch_a_record_are_opened_again() {
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 20));
        for seq in [1, 2, 1, 3] {
            let place = add_edit(&mut log, &mut disk, seq);
            log.seal(&mut disk, place);
        }
        assert_eq!([1, 2, 3, 4].map(|seq| count(&mut log, &disk, seq)), [2, 1, 1, 0]);
        let opened = (0..4).filter(|&position| log.may_touch(position, &[record(1)].into()));
        assert_eq!(opened.collect::<Vec<_>>(), [0, 2]);
    }

    #[test]
    fn a_record_is_not_made_again_without_an_edit_that_was_passed_over() {
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 20));
        let stream = Stream(Writer { device: DeviceId(7), incarnation: 0 });
        let place = add(&mut log, &mut disk, stream, record(1), Target::Create { kind: Kind::Person, about: None });
        log.seal(&mut disk, place);
        let place = add_edit(&mut log, &mut disk, 1);
        log.seal(&mut disk, place);
        let updates_made = |log: &mut Log, disk: &dyn Disk| {
            let made = log.replay(disk, &log.base_before(disk, 0), [record(1)].into());
            made.get(&record(1)).map(|record| record.version.updates)
        };
        assert_eq!(updates_made(&mut log, &disk), Some(2));
        log.pass_over_last(&mut disk);
        assert_eq!(updates_made(&mut log, &disk), None);
    }

    #[test]
    fn a_slice_is_not_mistaken_for_the_loose_entry_whose_position_it_took() {
        let (mut log, mut disk) = (Log::default(), MemoryDisk::new(1 << 20));
        add_edit(&mut log, &mut disk, 1);
        let place = add_edit(&mut log, &mut disk, 2);
        assert_eq!(count(&mut log, &disk, 2), 1);
        assert_eq!(log.seal(&mut disk, place).len(), 1);
        assert_eq!(count(&mut log, &disk, 2), 1);
    }
}
