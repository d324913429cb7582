//! The log: every stream that this device has, in an order in which nothing precedes what it needs.
//!
//! New entries are *loose*: whole, and one to a row. Before they leave the camp they are sealed.

mod abridged;
mod advice;
mod annex;
mod by_writer;
mod checkpoints;
mod cores;
mod cuts;
mod dates;
mod deltas;
mod edition;
mod entry;
mod floor;
mod form;
mod lane;
mod opening;
mod outlines;
mod past;
mod renumbered;
mod resigning;
pub mod seen;
mod segment;
mod sieve;
mod signed_past;
mod since;
mod sums;
mod verifying;
mod well_formed;
mod writer_proof;
mod writers;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use floodline_context::Checks;
use floodline_context::fault::Fault;
use floodline_context::meter::{self, Work};
use floodline_context::rows::{Rows, encode, number_in};
use floodline_context::trailing::Trailing;
use floodline_context::version::{HighWaterMarks, Position, Span, Stream, VersionVector};
use floodline_disk::{Disk, Table};
use floodline_fleet::DistrictId;
use floodline_membership::Membership;
use floodline_record::{DeviceId, RecordId, Timestamp, Update, UpdateId};
use serde::{Deserialize, Serialize};

pub use self::abridged::Omitted;
pub use self::advice::needing_advice;
pub use self::annex::annex_of;
use self::by_writer::ByWriter;
pub use self::checkpoints::Checkpoints;
use self::cores::Vouchers;
pub use self::cores::{Voucher, endorser_of, may_vouch, without_digest};
pub use self::cuts::Cuts;
pub use self::dates::{CLOCK_SLACK_S, UNDATED, is_in_the_future, keep_latest_dates};
use self::dates::{Written, date_of, next_date};
pub use self::deltas::{Coded, DeltaTerms, Deltas, KeptModels};
pub use self::entry::{Chain, Entry, Handed, PreviousHash, Proof, StreamProof, Write};
pub use self::floor::{Base, BaseTrailer};
pub use self::form::Form;
pub use self::lane::Lane;
pub use self::opening::{Opened, Opening};
use self::outlines::Outlines;
use self::renumbered::Renumbered;
pub use self::resigning::{records_in_malformed_segments, resign_own_streams};
pub use self::segment::{Cutting, Runs, Sealed, Segment};
pub use self::sieve::{Sieve, Sifted, Sifting};
pub use self::signed_past::ShownChain;
pub use self::signed_past::{SignedPast, WriterSignature};
pub use self::since::Sought;
use self::since::TouchedSegments;
pub use self::well_formed::WellFormed;
pub use self::writer_proof::{ShortProof, WriterProof};
use self::writers::Writers;

/// An item's offset in this device's log.
pub type Offset = u64;

/// The basis keeps entries that only `own` items imply, up to this many.
const MAX_BASIS_EXCESS: usize = 8;

/// A segment, a core or a loose entry.
#[derive(Clone, Serialize, Deserialize)]
pub struct Item {
    pub span: Span,
    pub needs: VersionVector,
    pub sealed: bool,
    pub bytes: u32,
    /// The first position that no earlier item has. Segments overlap when a hub is lost and its keepers seal for it.
    new_from: u32,
    /// Places whose update the log already had. A writer that is unsure hands an update in again.
    pub repeats: Vec<(u32, UpdateId)>,
    /// When its latest entry was written. The default, if no entry dates the stream's news.
    written: Timestamp,
    /// It has only this device's own writes, as this device placed them.
    own: bool,
    /// If it is a core. Its row has them in its `Overlap`.
    #[serde(skip)]
    pub vouchers: Option<[DeviceId; 2]>,
}

impl Item {
    pub fn is_core(&self) -> bool {
        self.vouchers.is_some()
    }

    /// Whether it is a segment from below the floor that was fetched again.
    pub fn is_put_back(&self) -> bool {
        self.new_from > self.span.last
    }
}

enum Kept {
    Sealed { core: Option<CoreRow> },
    Loose { own: bool },
}

/// An item's row, with what is needed only to rebuild `heads` and `early`.
#[derive(Serialize, Deserialize)]
struct ItemRow {
    item: Item,
    heads: HighWaterMarks,
    early: Vec<RecordId>,
    overlap: Trailing<Overlap>,
}

/// How an item relates to the other forms of its updates.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Overlap {
    /// Empty unless the item is an edition.
    cut: Vec<Span>,
    /// The first and last of each run of its positions that the log had had in the other form. They are not `repeats`.
    known: Vec<(u32, u32)>,
    /// Present if the item is a core.
    core: Trailing<CoreRow>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct CoreRow {
    vouchers: [DeviceId; 2],
    /// The district that keeps its segment.
    home: Option<DistrictId>,
}

impl CoreRow {
    fn of(vouchers: &Vouchers) -> Self {
        Self { vouchers: vouchers.devices, home: vouchers.district() }
    }
}

impl Overlap {
    fn at(disk: &dyn Disk, offset: Offset) -> Self {
        let item_row = disk.load::<ItemRow>(Table::Items, &offset.to_be_bytes());
        item_row.and_then(|item_row| item_row.overlap.0).unwrap_or_default()
    }

    fn note_known(&mut self, n: u32) {
        match self.known.last_mut() {
            Some((_, last)) if *last + 1 == n => *last = n,
            _ => self.known.push((n, n)),
        }
    }

    fn was_known(&self, n: u32) -> bool {
        self.known.get(self.known.partition_point(|&(_, last)| last < n)).is_some_and(|&(first, _)| first <= n)
    }
}

impl ItemRow {
    fn cut(&self) -> Option<&[Span]> {
        self.overlap.0.as_ref().map(|overlap| &overlap.cut[..]).filter(|cut| !cut.is_empty())
    }
}

#[derive(Default)]
pub struct Log {
    items: BTreeMap<Offset, Item>,
    next: Offset,
    /// Every item but the cores, by its last position. Only these can prove a write or check a body.
    by_end: BTreeMap<Position, Offset>,
    /// The cores, likewise.
    cores: BTreeMap<Position, Offset>,
    /// The cores' last positions, by the district that keeps their segments.
    core_homes: BTreeMap<DistrictId, BTreeSet<Position>>,
    loose: BTreeMap<UpdateId, Position>,
    /// The items that are not sealed.
    unsealed: BTreeMap<Offset, Span>,
    /// What has been let go, or skipped.
    floor: Base,
    vector: VersionVector,
    cuts: Cuts,
    /// The streams of which some item needs positions that only an edition has brought.
    needed_through_cuts: BTreeSet<Stream>,
    /// The few entries of `vector` that imply the rest.
    frontier: VersionVector,
    /// The same, for all but the `own` items. Those may be on no other disk, and can be placed again.
    basis: VersionVector,
    pub writers: Writers,
    renumbered: Renumbered,
    /// The device, if it is one that forgets old writers.
    pub handheld: Option<DeviceId>,
    /// Another replica in the process may have opened the same segment.
    pub checks: Checks,
    /// Records that have had an update which may or may not have been a repeat, since `take_doubted`.
    doubted: BTreeSet<RecordId>,
    /// Records to which an edit came before the create.
    early: BTreeSet<RecordId>,
    /// When each stream was last written to.
    written: BTreeMap<Stream, Timestamp>,
    /// The time by this device's clock, if the log is a running device's.
    pub wall: Option<Timestamp>,
    /// Grows with every change, so that others can tell when to look again.
    version: u64,
    /// The segment opened last, since its bundles tend to come together.
    opened: RefCell<Option<(Offset, Arc<Segment>)>>,
    outlines: RefCell<Outlines>,
    by_writer: RefCell<Option<ByWriter>>,
    /// For the segments that have been looked through for some record's updates.
    touched: RefCell<TouchedSegments>,
    sifted: RefCell<Weak<Sifted>>,
}

impl Log {
    /// Whether the item that was added last has updates that the log had already had.
    pub fn ends_with_repeats(&self) -> bool {
        self.items.last_key_value().is_some_and(|(_, item)| !item.repeats.is_empty())
    }

    pub fn open(disk: &dyn Disk) -> Self {
        let mut log = Self { renumbered: Renumbered::open(disk), ..Self::default() };
        log.stand_on(disk.load(Table::State, floor::KEY).map(Base::with_trailer).unwrap_or_default());
        disk.each(Table::Items, &[], |key, item_row: ItemRow| {
            log.renumbered.note_stored(&log.writers.heads, &item_row.heads);
            log.remember(number_in(key), item_row);
        });
        disk.each(Table::Loose, &[], |_, entry: Entry| _ = log.loose.insert(entry.write.update.id, entry.position));
        log
    }

    /// Leaves the offsets before `offset` unused.
    pub fn keep_clear_of(&mut self, offset: Offset) {
        self.next = self.next.max(offset);
    }

    fn remember(&mut self, offset: Offset, item_row: ItemRow) {
        if let Some(index) = self.by_writer.get_mut() {
            index.add(offset, &item_row, &[]);
        }
        if let Some(cut) = item_row.cut() {
            let is_followed = |stream| self.vector.get(stream) > 0 || self.needed_through_cuts.contains(&stream);
            self.cuts.add(item_row.item.span, &item_row.item.needs, cut, is_followed);
        }
        let ItemRow { item, heads, early, overlap } = item_row;
        let core = overlap.0.and_then(|overlap| overlap.core.0);
        let item = Item { vouchers: core.map(|core| core.vouchers), ..item };
        if let Some(home) = core.and_then(|core| core.home) {
            self.core_homes.entry(home).or_default().insert(item.span.end());
        }
        self.needed_through_cuts.extend(item.needs.beyond(&self.vector).iter().map(|(stream, _)| stream));
        let Span { stream, last, .. } = item.span;
        self.frontier.retain(|stream, n| n > item.needs.get(stream));
        self.frontier.raise(stream, last);
        if !item.own {
            self.basis.retain(|stream, n| n > item.needs.get(stream));
            self.basis.raise(stream, last);
            if self.basis.len() > self.frontier.len() + MAX_BASIS_EXCESS {
                self.basis = self.frontier.clone();
            }
        }
        self.vector.raise(stream, last);
        self.writers.heads.merge(&heads);
        self.early.extend(early);
        let is_the_hubs = heads.iter().any(|(writer, _)| writer.device == stream.0.device);
        self.written.insert(stream, next_date(self.last_written(stream), item.written, is_the_hubs));
        if item.is_core() { &mut self.cores } else { &mut self.by_end }.insert(Position { stream, n: last }, offset);
        self.unsealed.extend((!item.sealed).then_some((offset, item.span)));
        self.items.insert(offset, item);
        self.next = self.next.max(offset + 1);
        self.version += 1;
    }

    /// Takes an item out of memory.
    fn forget(&mut self, offset: Offset) {
        if let Some(item) = self.items.remove(&offset) {
            if item.is_core() { &mut self.cores } else { &mut self.by_end }.remove(&item.span.end());
            self.core_homes.values_mut().filter(|_| item.is_core()).for_each(|ends| _ = ends.remove(&item.span.end()));
        }
        self.unsealed.remove(&offset);
        self.touched.get_mut().remove(&offset);
        self.by_writer.get_mut().take_if(|index| {
            index.stale += 1;
            index.stale > self.items.len()
        });
    }

    pub fn vector(&self) -> &VersionVector {
        &self.vector
    }

    /// The offset that the next item will have.
    pub fn end(&self) -> Offset {
        self.next
    }

    pub fn frontier(&self) -> &VersionVector {
        &self.frontier
    }

    /// With this device's last write, it implies the whole log.
    pub fn basis(&self) -> &VersionVector {
        &self.basis
    }

    /// What the log has certainly had. On a handheld it may have had more.
    pub fn heads(&self) -> &HighWaterMarks {
        &self.writers.heads
    }

    pub fn writers(&self) -> &Writers {
        &self.writers
    }

    pub fn take_doubted(&mut self) -> BTreeSet<RecordId> {
        std::mem::take(&mut self.doubted)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn early(&self) -> &BTreeSet<RecordId> {
        &self.early
    }

    pub fn is_early(&self, record: RecordId) -> bool {
        self.early.contains(&record)
    }

    pub fn written(&self) -> &BTreeMap<Stream, Timestamp> {
        &self.written
    }

    pub fn last_written(&self, stream: Stream) -> Timestamp {
        self.written.get(&stream).copied().unwrap_or_default()
    }

    pub fn items_from(&self, offset: Offset) -> impl DoubleEndedIterator<Item = (Offset, &Item)> {
        self.items.range(offset..).inspect(|_| meter::count(Work::Item, 1)).map(|(&offset, item)| (offset, item))
    }

    /// The devices whose updates were new in the item at that offset.
    pub fn writers_at(disk: &dyn Disk, offset: Offset) -> BTreeSet<DeviceId> {
        let item_row = disk.load::<ItemRow>(Table::Items, &offset.to_be_bytes());
        item_row.iter().flat_map(|item_row| item_row.heads.iter()).map(|(writer, _)| writer.device).collect()
    }

    /// The positions that updates were given again.
    pub fn repeats(&self) -> impl Iterator<Item = (Position, UpdateId)> {
        let items = self.items.values().inspect(|item| meter::count(Work::Item, 1 + item.repeats.len()));
        items.flat_map(|item| item.repeats.iter().map(|&(n, id)| (Position { stream: item.span.stream, n }, id)))
    }

    pub fn loose_position(&self, id: UpdateId) -> Option<Position> {
        self.loose.get(&id).copied()
    }

    pub fn is_loose(&self, position: Position) -> bool {
        self.by_end.get(&position).is_some_and(|offset| !self.items[offset].sealed)
    }

    pub fn loose_spans(&self) -> impl Iterator<Item = Span> + '_ {
        self.unsealed.values().inspect(|_| meter::count(Work::Item, 1)).copied()
    }

    /// Adds a verified segment that the vector admits. Returns the updates that are certainly new, in order.
    /// The `membership` says which of them date the stream's news. Without one, all do.
    pub fn add_segment<'a>(
        &mut self,
        disk: &mut dyn Disk,
        segment: &'a Segment,
        bytes: &[u8],
        membership: Option<&Membership>,
    ) -> Result<Vec<&'a Arc<Update>>, Fault> {
        let (offset, new) = self.store_item(
            disk,
            segment,
            Kept::Sealed { core: segment.vouchers(bytes).as_ref().map(CoreRow::of) },
            bytes.len(),
            membership,
        )?;
        disk.put(Table::Segments, &offset.to_be_bytes(), bytes);
        if segment.cut.is_empty() {
            self.outline(disk, offset, segment.updates.iter().map(Arc::as_ref));
        }
        Ok(new)
    }

    /// Adds a verified entry that the vector admits. Returns its update, if that is new.
    pub fn add_entry(
        &mut self,
        disk: &mut dyn Disk,
        entry: &Entry,
        own: bool,
        membership: Option<&Membership>,
    ) -> Result<Option<Arc<Update>>, Fault> {
        let (bytes, segment) = (encode(entry), Segment::from(entry));
        let (offset, new) = self.store_item(disk, &segment, Kept::Loose { own }, bytes.len(), membership)?;
        disk.put(Table::Loose, &offset.to_be_bytes(), &bytes);
        self.loose.insert(entry.write.update.id, entry.position);
        Ok(new.into_iter().next().cloned())
    }

    fn store_item<'a>(
        &mut self,
        disk: &mut dyn Disk,
        segment @ &Segment { span, ref needs, ref updates, ref firsts, ref cut, ref past }: &'a Segment,
        form: Kept,
        bytes: usize,
        membership: Option<&Membership>,
    ) -> Result<(Offset, Vec<&'a Arc<Update>>), Fault> {
        let new_from = self.vector.get(span.stream) + 1;
        let (mut heads, mut early, mut repeats, mut new) =
            (HighWaterMarks::default(), Vec::new(), Vec::new(), Vec::new());
        let core = if let Kept::Sealed { core } = form { core } else { None };
        let vouchers = core.map(|core| core.vouchers);
        let is_edition = !cut.is_empty() && vouchers.is_none();
        let cut = if is_edition { cut.clone() } else { Vec::new() };
        let (mut doubted, mut overlap) = (Vec::new(), Overlap { cut, known: Vec::new(), core: Trailing(core) });
        let entries = (span.first..=span.last).zip(segment.camp_positions().zip(updates));
        for (n, (position, update)) in entries.filter(|(n, _)| *n >= new_from) {
            let may_have = |id| heads.has(id) || self.writers.may_have(id);
            let (id, record) = (update.id, update.record());
            if position.n <= self.known(position.stream) && self.writers.may_have(id) {
                overlap.note_known(n);
            } else if heads.has(id) || self.heads().has(id) {
                repeats.push((n, id));
            } else if is_edition || firsts.contains(&id) || may_have(UpdateId { seq: id.seq - 1, ..id }) {
                early.extend((!update.is_create() && !may_have(record)).then_some(record));
                if self.writers.is_unsure_of(id) { doubted.push(record) } else { new.push(update) }
            } else {
                // No honest hub skips one of a writer's updates.
                return Err(Fault::Disordered);
            }
            heads.add(id);
        }
        // A position in a forked stream means nothing, and a log with the other history may never reach it.
        let has_position = |(stream, n)| {
            self.known(stream) >= n
                || (stream == span.stream && n < span.last)
                || membership.is_some_and(|it| it.forked.contains(&stream))
        };
        if !past.base.iter().all(has_position)
            || !past.updates.lasts().all(|id| heads.has(id) || self.writers.may_have(id))
        {
            // Nor does an honest hub place a write before what it depends on.
            return Err(Fault::Disordered);
        }
        let dates_news = |writer| {
            is_edition || membership.is_none_or(|membership| membership.dates_news(span.stream.0.device, writer))
        };
        let writes = segment.camp_positions().zip(updates).map(|(position, update)| Written {
            hub: position.stream.0.device,
            writer: update.id.writer.device,
            at: update.at,
        });
        let written = date_of(&Vec::from_iter(writes.filter(|it| dates_news(it.writer))), self.wall);
        let (sealed, own) = (matches!(form, Kept::Sealed { .. }), matches!(form, Kept::Loose { own: true }));
        let (needs, bytes) = (needs.clone(), bytes as u32);
        let item = Item { span, needs, sealed, bytes, new_from, repeats, written, own, vouchers };
        let overlap = Trailing(Some(overlap).filter(|overlap| *overlap != Overlap::default()));
        let (offset, item_row) = (self.next, ItemRow { item, heads, early, overlap });
        disk.save(Table::Items, &offset.to_be_bytes(), &item_row);
        self.renumbered.note(disk, &self.writers.heads, new.iter().map(|update| update.id));
        self.remember(offset, item_row);
        self.doubted.extend(doubted);
        Ok((offset, new))
    }

    /// The streams that have loose entries.
    pub fn loose_streams(&self) -> BTreeSet<Stream> {
        self.loose_spans().map(|span| span.stream).collect()
    }

    /// The offsets of a stream's loose entries up to `through`, in order.
    pub fn loose_offsets(&self, through: Position) -> impl Iterator<Item = Offset> {
        let candidates = self.by_end.range(Position { n: 0, ..through }..=through).map(|(_, &offset)| offset);
        candidates.filter(|offset| self.unsealed.contains_key(offset))
    }

    /// About how much of `Table::Loose` the entries in that vector take.
    pub fn loose_bytes_within(&self, vector: &VersionVector) -> u64 {
        let within = self.unsealed.iter().filter(|(_, span)| vector.has(**span));
        within.map(|(offset, _)| size_of::<Offset>() as u64 + u64::from(self.items[offset].bytes)).sum()
    }

    /// Puts a segment in the place of the entries that it was made of, if those are all still loose. The caller must put their
    /// bodies into bundles before the next commit.
    pub fn store_sealed(&mut self, disk: &mut dyn Disk, entries: &[Entry], bytes: &[u8]) -> bool {
        let offset =
            |entry: &Entry| self.by_end.get(&entry.position).copied().filter(|it| self.unsealed.contains_key(it));
        let offsets: Option<Vec<_>> = entries.iter().map(offset).collect();
        offsets.map(|offsets| self.replace_with_segment(disk, &offsets, entries, bytes)).is_some()
    }

    /// Seals a stream's loose entries up to `through`, all at once. Returns each new segment's entries.
    #[cfg(test)]
    fn seal(&mut self, disk: &mut dyn Disk, through: Position) -> Vec<Vec<Entry>> {
        let load = |offset: Offset| disk.load::<Entry>(Table::Loose, &offset.to_be_bytes()).unwrap();
        let (mut entries, mut segments) = (Vec::from_iter(self.loose_offsets(through).map(load)), Vec::new());
        while !entries.is_empty() {
            let (count, bytes) = Segment::seal_next(&entries);
            assert!(self.store_sealed(disk, &entries[..count], &bytes));
            segments.push(entries.drain(..count).collect());
        }
        segments
    }

    /// The segment takes its first entry's offset, which is after all that it needs and before all that needs it.
    fn replace_with_segment(&mut self, disk: &mut dyn Disk, offsets: &[Offset], entries: &[Entry], bytes: &[u8]) {
        let mut merged: Option<ItemRow> = None;
        for (offset, entry) in offsets.iter().zip(entries) {
            let key = offset.to_be_bytes();
            let Some(item_row) = disk.load::<ItemRow>(Table::Items, &key) else { return };
            disk.delete(Table::Items, &key);
            disk.delete(Table::Loose, &key);
            self.items.remove(offset);
            self.unsealed.remove(offset);
            self.by_end.remove(&entry.position);
            if self.loose_position(entry.write.update.id) == Some(entry.position) {
                self.loose.remove(&entry.write.update.id);
            }
            match &mut merged {
                None => merged = Some(item_row),
                Some(merged) => {
                    merged.item.span.last = entry.position.n;
                    let is_the_hubs = entry.write.update.id.writer.device == entry.position.stream.0.device;
                    merged.item.written = next_date(merged.item.written, item_row.item.written, is_the_hubs);
                    merged.item.own &= item_row.item.own;
                    merged.item.repeats.extend(item_row.item.repeats);
                    merged.heads.merge(&item_row.heads);
                    merged.early.extend(item_row.early);
                    if item_row.overlap.0.is_some() {
                        merged.overlap.0.get_or_insert_default().note_known(entry.position.n);
                    }
                }
            }
        }
        let Some(mut item_row) = merged else { return };
        item_row.item = Item { sealed: true, bytes: bytes.len() as u32, ..item_row.item };
        disk.put(Table::Segments, &offsets[0].to_be_bytes(), bytes);
        self.outline(disk, offsets[0], entries.iter().map(|entry| &entry.write.update));
        disk.save(Table::Items, &offsets[0].to_be_bytes(), &item_row);
        if let Some(index) = self.by_writer.get_mut() {
            index.add(offsets[0], &item_row, offsets);
        }
        self.by_end.insert(Position { stream: item_row.item.span.stream, n: item_row.item.span.last }, offsets[0]);
        self.items.insert(offsets[0], item_row.item);
        self.version += 1;
    }

    pub fn entry(&self, disk: &dyn Disk, position: Position) -> Option<Entry> {
        disk.load(Table::Loose, &self.by_end.get(&position)?.to_be_bytes())
    }

    /// The hub's signature on its stream up to that position, if an item ends there.
    pub fn proof_at(&self, disk: &dyn Disk, position: Position) -> Option<StreamProof> {
        let offset = self.by_end.get(&position)?;
        match self.items[offset].sealed {
            true => disk.load::<Sealed>(Table::Segments, &offset.to_be_bytes()).map(|segment| segment.proof),
            false => self.entry(disk, position).map(|entry| entry.proof),
        }
    }

    pub fn contents(&self, disk: &dyn Disk, offset: Offset) -> Option<Arc<Segment>> {
        let key = offset.to_be_bytes();
        if !self.items.get(&offset)?.sealed {
            return Some(Arc::new(Segment::from(&disk.load::<Entry>(Table::Loose, &key)?)));
        }
        let mut opened = self.opened.borrow_mut();
        if opened.as_ref().is_none_or(|(opened, _)| *opened != offset) {
            let bytes = disk.get(Table::Segments, &key)?;
            let segment = Segment::recall(&bytes, &self.checks).or_else(|| Segment::reopen(&bytes).map(Arc::new))?;
            meter::count(Work::Decoding, segment.updates.len());
            *opened = Some((offset, segment));
        }
        opened.as_ref().map(|(_, segment)| segment.clone())
    }

    /// The items, other than cores, that have a part of `span`, in the order of their ends.
    fn overlapping(&self, span: Span) -> impl Iterator<Item = (Offset, Span)> + '_ {
        self.overlapping_in(&self.by_end, span)
    }

    fn overlapping_in<'a>(
        &'a self,
        by_end: &'a BTreeMap<Position, Offset>,
        span: Span,
    ) -> impl Iterator<Item = (Offset, Span)> + 'a {
        let from_first = by_end.range(Position { stream: span.stream, n: span.first }..);
        let items = from_first.map(|(_, &offset)| (offset, self.items[&offset].span));
        items.take_while(move |(_, held)| held.stream == span.stream && held.first <= span.last)
    }

    /// The whole segments that have a part of `span`.
    pub fn segments_in(&self, span: Span) -> impl Iterator<Item = (Offset, Span)> + '_ {
        self.overlapping(span).filter(|(offset, _)| self.items[offset].sealed)
    }

    /// Reads the segments that have a part of `span` from the disk, which notices if they are damaged.
    pub fn read_rows(&self, disk: &dyn Disk, span: Span) {
        self.overlapping(span).for_each(|(offset, _)| _ = disk.get(Table::Segments, &offset.to_be_bytes()));
    }

    /// Frees the memory of the segment opened last.
    pub fn close_segment(&self) {
        self.opened.take();
    }

    /// Whether every summary in `span` is on the disk with its writer's signature. A core does not count.
    pub fn retains(&self, span: Span) -> bool {
        self.first_missing(span).is_none()
    }

    /// The first position in `span` whose summary is not on the disk.
    pub fn first_missing(&self, span: Span) -> Option<Position> {
        // Some of what is below the floor may still be here, after a skip.
        let mut next = Position { stream: span.stream, n: span.first };
        for (_, held) in self.overlapping(span) {
            if held.first > next.n {
                break;
            }
            if held.last >= span.last {
                return None;
            }
            next.n = held.last + 1;
        }
        Some(next)
    }

    /// Visits the summaries in a span that the log has, in segments or in cores. Returns whether it could.
    pub fn visit(&self, disk: &dyn Disk, span: Span, mut visit: impl FnMut(u32, &Update)) -> bool {
        let mut next = span.first;
        while next <= span.last {
            let holder = self.holder_of(Position { stream: span.stream, n: next });
            let Some(segment) = holder.and_then(|(offset, _)| self.contents(disk, offset)) else { return false };
            segment.entries().filter(|(n, _)| (next..=span.last).contains(n)).for_each(|(n, update)| visit(n, update));
            next = segment.span.last + 1;
        }
        true
    }
}
