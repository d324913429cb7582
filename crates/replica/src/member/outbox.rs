//! The outbox: this device's own writes, whole, until they are lasting and firmer holders have them.

use std::borrow::Cow;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::HeldBack;
use floodline_disk::{Disk, Table};
use floodline_record::{Body, DeviceId, RecordId, Timestamp, Update, UpdateId, Writer};
use serde::{Deserialize, Serialize};

use super::beyond::Beyond;
use super::parity::Parity;
use super::{Settled, Spares, cache_bytes};
use crate::Millis;
use crate::client::Seen;
use crate::custody::Standing;
use crate::custody::copies::{Backlog, Wanted};
use crate::custody::holdings::Lane;
use crate::custody::release::{Grounds, permit};
use crate::link::message::Awaited;
use crate::log::{Handed, PreviousHash, ShownChain, Write};
use crate::packed_map::PackedMap;
use crate::storage::rows::{Rows, number_in};
use crate::storage::stored_write::StoredWrite;
use crate::storage::trailing::Trailing;
use crate::sync::placed::Tellers;
use crate::version::{HighWaterMarks, Position, VersionVector};

pub(super) const WRITE_CURSOR: &[u8] = b"pen";
const LEFT: &[u8] = b"left";
const MARK: &[u8] = b"mark ";
/// Writes handed to the hub and not yet answered. Whatever the device says next waits behind them for the radio.
const WINDOW: usize = 32;
const WINDOW_BYTES: u64 = 64 << 10;
/// About the most writers that `Left` names. It goes with every subscription.
const MAX_LEFT: usize = 48;
const WRITES_A_PAST: u64 = 64;
const MAX_COMPRESSED_A_COMMIT: u64 = 1 << 20;

/// What this device has ever written, as far as its disk remembers.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WriteCursor {
    pub written: HighWaterMarks,
    pub last: Option<UpdateId>,
    /// How many writes there have been. Rows are keyed by this count.
    count: u64,
    /// Rows below this count were salvaged, and writes between them may be gone for good. They are still
    /// handed in, but are shown only once placed, and new writes do not wait for them.
    salvaged: u64,
}

/// Apart from the write, so that noting progress does not copy the body.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredMark", into = "StoredMark")]
struct Mark {
    position: Option<Position>,
    standing: Standing,
    tellers: Tellers,
}

/// It has no tellers if its only position is confirmed, as in every row from before format 13.
#[derive(Serialize, Deserialize)]
struct StoredMark(Option<Position>, Standing, Trailing<Tellers>);

impl From<Mark> for StoredMark {
    fn from(Mark { position, standing, tellers }: Mark) -> Self {
        Self(position, standing, Trailing(Some(tellers).filter(|it| *it != Tellers::confirmed(position))))
    }
}

impl From<StoredMark> for Mark {
    fn from(StoredMark(position, standing, tellers): StoredMark) -> Self {
        Self { position, standing, tellers: tellers.0.unwrap_or_else(|| Tellers::confirmed(position)) }
    }
}

/// A [`StoredMark`] must end its row, so a mark within an [`Own`] is encoded field by field.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Mark")]
struct PackedMark {
    position: Option<Position>,
    standing: Standing,
    tellers: Tellers,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Own {
    pub number: u64,
    pub record: RecordId,
    pub lane: Lane,
    pub at: Timestamp,
    #[serde(with = "PackedMark")]
    mark: Mark,
    /// When it was made, and when it got its position, if that was in this run.
    pub made: Option<Millis>,
    placed: Millis,
    has_body: bool,
    bytes: u32,
}

impl Own {
    pub fn standing(&self) -> Standing {
        self.mark.standing
    }

    pub fn tellers(&self) -> &Tellers {
        &self.mark.tellers
    }

    /// Nothing if it has no position.
    pub fn awaited(&self, id: UpdateId) -> Option<Awaited> {
        let position = self.mark.position?;
        Some(Awaited {
            id,
            position,
            lane: self.lane,
            standing: self.standing(),
            teller: self.tellers().teller_of(position),
        })
    }
}

struct Salvaged {
    /// The room that it will take in the cache.
    bytes: u64,
    /// The write that it must follow.
    after: Option<UpdateId>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// While the device carries on, the records whose lost amounts have all been written again.
    pub with_amounts_restored: BTreeSet<RecordId>,
    pub write_cursor: WriteCursor,
    /// Where this run's chain of writes goes on.
    pub chain: PreviousHash,
    pub shown_chain: ShownChain,
    pub parity: Parity,
    pub backlog: Backlog,
    /// What the present hub last said of the writes that it cannot place yet.
    pub held_back: Option<HeldBack>,
    writes: PackedMap<UpdateId, Own>,
    /// What they depend on, merged for each run of `WRITES_A_PAST` numbers, with how many of the run are here.
    pasts: BTreeMap<u64, (u64, Seen)>,
    /// The edits among those, by record and number. A create's id is its record's.
    edits: PackedMap<(RecordId, u64), UpdateId>,
    /// Writes whose bodies may be on two disks only, but whose summaries are known to be on three with all their past.
    pub anchored: HighWaterMarks,
    beyond: Beyond,
    /// Salvaged writes that the view does not include yet. They are not shown meanwhile.
    salvaged: BTreeMap<UpdateId, Salvaged>,
    /// Those of them that a shelter shows all the same, in order, since it has all that they depend on.
    restored: Vec<Update>,
    /// For the present hub, by number.
    unsent: PackedMap<u64, UpdateId>,
    /// With their bytes.
    unanswered: BTreeMap<UpdateId, u64>,
    /// The numbers of the writes that no hub is known to have placed, or that must be placed again.
    unplaced: PackedMap<u64, ()>,
    /// The numbers of the writes whose texts have yet to be compressed, if that is ever needed.
    uncompressed: PackedMap<u64, ()>,
    /// Some row has been compressed, in this run or before.
    has_compressed: bool,
    /// What the rows that have been compressed since the last commit took before.
    compressed_bytes: u64,
    /// Settled, and in the view, so their rows can go.
    leaving: Vec<UpdateId>,
    left: Left,
}

/// What the writes that have gone depended on. Even a lasting write may outlive that, so it is never forgotten unasked.
#[derive(Default, Serialize, Deserialize)]
struct Left {
    seen: Seen,
    /// The writes with lower numbers do not count: a person has had the device carry on since.
    from: u64,
}

fn mark_key(number: u64) -> Vec<u8> {
    [MARK, &number.to_be_bytes()].concat()
}

impl Outbox {
    pub fn open(disk: &dyn Disk, included: &HighWaterMarks) -> Self {
        let write_cursor = disk.load(Table::State, WRITE_CURSOR).unwrap_or_default();
        let left = disk.load(Table::State, LEFT).unwrap_or_default();
        let mut outbox = Self { write_cursor, left, parity: Parity::open(disk), ..Self::default() };
        let mut marks = PackedMap::default();
        disk.each(Table::State, MARK, |key, Mark { position, standing, tellers }| {
            marks.insert(number_in(key), (position, standing, tellers));
        });
        disk.each(Table::Outbox, &[], |key, StoredWrite(Handed { write, after, seen, .. }, is_compressed)| {
            let number = number_in(key);
            let (position, standing, tellers) = marks.remove(number).unwrap_or_default();
            outbox.remember(number, &write, &seen, Mark { position, standing, tellers }, None);
            let is_beyond = number >= outbox.write_cursor.salvaged && !included.has(write.update.id);
            if !is_beyond && !included.has(write.update.id) {
                outbox.salvaged.insert(write.update.id, Salvaged { bytes: cache_bytes(&write.update), after });
            }
            let is_settled = outbox.get(write.update.id).is_some_and(|own| own.standing() == Standing::Settled);
            outbox.leaving.extend((is_settled && !is_beyond).then_some(write.update.id));
            if is_compressed {
                outbox.uncompressed.remove(number);
                outbox.has_compressed = true;
            }
            if is_beyond {
                outbox.beyond.push(number, &write.update);
            }
        });
        outbox
    }

    fn remember(&mut self, number: u64, write: &Write, seen: &Seen, mark: Mark, made: Option<Millis>) {
        let (Wanted { id, lane, has_body, bytes, .. }, update) = (Wanted::of(write, None), &write.update);
        let (record, at) = (update.record(), update.at);
        if mark.standing == Standing::Saved {
            self.backlog.add(number, id, bytes.into(), made);
            if mark.position.is_some_and(|position| position.stream.0.device != id.writer.device) {
                self.backlog.note_other_copy(number);
            }
        }
        self.unplaced.extend((mark.position.is_none() && mark.standing == Standing::Saved).then_some((number, ())));
        if number >= self.left.from {
            let (count, past) = self.pasts.entry(number / WRITES_A_PAST).or_default();
            *count += 1;
            past.merge(seen);
        }
        self.uncompressed.extend(has_body.then_some((number, ())));
        self.edits.extend((record != id).then_some(((record, number), id)));
        self.writes.insert(id, Own { number, record, lane, at, mark, made, placed: Millis(0), has_body, bytes });
    }

    pub fn add(&mut self, disk: &mut dyn Disk, handed: Handed, now: Millis) {
        let number = self.write_cursor.count;
        self.remember(number, &handed.write, &handed.seen, Mark::default(), Some(now));
        self.write_cursor.written.add(handed.write.update.id);
        (self.write_cursor.last, self.write_cursor.count) = (Some(handed.write.update.id), number + 1);
        disk.save(Table::Outbox, &number.to_be_bytes(), &handed);
        self.parity.cover(disk, number);
        Spares::save_with_row(disk, WRITE_CURSOR, &self.write_cursor);
        self.chain = handed.write.head().as_previous();
        self.shown_chain = handed.write.proof.past().map(|past| past.next_chain()).unwrap_or_default();
        self.unsent.insert(number, handed.write.update.id);
        self.beyond.push(number, &handed.write.update);
    }

    /// For a device whose first writes are settled already.
    pub fn start_after(disk: &mut dyn Disk, last: UpdateId) {
        let written = [(last.writer, last.seq)].into_iter().collect();
        Spares::save_with_row(disk, WRITE_CURSOR, &WriteCursor { written, last: Some(last), ..WriteCursor::default() });
        Settled::note(disk, 1, last);
    }

    /// The device's last write, if any, unless the write cursor's row is absent.
    pub fn last_written(disk: &dyn Disk) -> Option<Option<UpdateId>> {
        disk.load(Table::State, WRITE_CURSOR).map(|write_cursor: WriteCursor| write_cursor.last)
    }

    /// The writes that have no row, though the write cursor or the next write names them. They have settled, or are lost.
    pub fn named_and_absent(disk: &dyn Disk) -> Vec<UpdateId> {
        Self::absent_before(disk).into_iter().map(|(id, _)| id).collect()
    }

    /// Each of those writes, with the number of the row that follows it.
    fn absent_before(disk: &dyn Disk) -> Vec<(UpdateId, u64)> {
        let last = disk.load(Table::State, WRITE_CURSOR).and_then(|it: WriteCursor| Some((it.last?, it.count)));
        let (mut named, mut present) = (Vec::from_iter(last), BTreeSet::new());
        disk.each(Table::Outbox, &[], |key, StoredWrite(handed, _)| {
            present.insert(handed.write.update.id);
            named.extend(handed.after.map(|id| (id, number_in(key))));
        });
        named.retain(|(id, _)| !present.contains(id));
        named
    }

    /// Those of them that were lost after they had been given a position, if the damage has spared the note of that.
    pub fn absent_and_placed(disk: &dyn Disk) -> Vec<(UpdateId, Position)> {
        let position = |next: u64| disk.load::<Mark>(Table::State, &mark_key(next.checked_sub(1)?))?.position;
        Self::absent_before(disk).into_iter().filter_map(|(id, next)| Some((id, position(next)?))).collect()
    }

    /// Whether it has a row for each of its latest writes that are not `included`.
    pub fn has_all_beyond(disk: &dyn Disk, included: &HighWaterMarks) -> bool {
        let mut earlier = BTreeMap::new();
        disk.each(Table::Outbox, &[], |_, StoredWrite(Handed { write, after, .. }, _)| {
            _ = earlier.insert(write.update.id, after)
        });
        let mut next = Self::last_written(disk).flatten();
        while let Some(id) = next.filter(|&id| !included.has(id)) {
            let Some(after) = earlier.remove(&id) else { return false };
            next = after;
        }
        true
    }

    pub fn rebuild_rows(disk: &mut dyn Disk) {
        Parity::rebuild(disk);
    }

    /// Starts a new write cursor after all the rows. Returns the records that they write to.
    pub fn salvage(disk: &mut dyn Disk) -> BTreeSet<RecordId> {
        let (mut count, mut records) = (0, BTreeSet::new());
        disk.each(Table::Outbox, &[], |key, StoredWrite(Handed { write, .. }, _)| {
            count = number_in(key) + 1;
            records.insert(write.update.record());
        });
        Spares::save_with_row(disk, WRITE_CURSOR, &WriteCursor { count, salvaged: count, ..WriteCursor::default() });
        records
    }

    /// The writes that are not `included` may wait for good, so they are no longer shown, and new ones do not follow them.
    pub fn write_off(&mut self, disk: &mut dyn Disk, included: &HighWaterMarks) {
        if self.write_cursor.last.is_some_and(|last| !included.has(last)) {
            (self.write_cursor.last, self.write_cursor.salvaged) = (None, self.write_cursor.count);
            Spares::save_with_row(disk, WRITE_CURSOR, &self.write_cursor);
        }
    }

    /// The writes from before the device last carried on that its view still lacks, with their numbers.
    pub fn written_off(&self) -> impl Iterator<Item = (UpdateId, u64)> {
        let numbered = self.salvaged.keys().filter_map(|&id| Some((id, self.get(id)?.number)));
        numbered.filter(|&(_, number)| number < self.left.from)
    }

    pub fn get(&self, id: UpdateId) -> Option<Cow<'_, Own>> {
        self.writes.get(id)
    }

    pub fn body(&self, disk: &dyn Disk, id: UpdateId) -> Option<Body> {
        self.handed(disk, id)?.write.body
    }

    pub fn handed(&self, disk: &dyn Disk, id: UpdateId) -> Option<Handed> {
        Self::row(disk, self.get(id)?.number)
    }

    pub fn writes(&self) -> impl Iterator<Item = Cow<'_, Own>> {
        self.writes.values()
    }

    pub fn writes_by(&self, writer: Writer) -> impl Iterator<Item = Cow<'_, Own>> {
        self.writes
            .iter_from(UpdateId { writer, seq: 0 })
            .map_while(move |(id, own)| (id.writer == writer).then_some(own))
    }

    /// The writes that have got at least this far.
    pub fn ids_from(&self, standing: Standing) -> impl Iterator<Item = UpdateId> {
        self.writes.iter().filter(move |(_, own)| own.standing() >= standing).map(|(id, _)| id)
    }

    /// Their numbers, oldest first.
    pub fn unplaced(&self) -> impl Iterator<Item = u64> {
        self.unplaced.keys()
    }

    pub fn is_unplaced(&self, number: u64) -> bool {
        self.unplaced.contains_key(number)
    }

    /// A repair may have left writes with no parity, and no position that the device knows of.
    pub fn cover_unplaced(&mut self, disk: &mut dyn Disk) {
        self.unplaced.keys().for_each(|number| self.parity.cover(disk, number));
    }

    /// The writes that are not yet settled, oldest first, each with its position unless it needs another.
    pub fn unsettled(&self) -> BTreeMap<u64, Option<(Position, Millis)>> {
        let placed = self
            .writes()
            .filter(|own| own.standing() < Standing::Settled)
            .map(|own| (own.number, own.mark.position.map(|position| (position, own.placed))));
        placed.chain(self.unplaced().map(|number| (number, None))).collect()
    }

    /// The numbers of the salvaged writes that have no position, and come after one that is neither here nor in the view.
    /// Any others that have no position only wait their turn.
    pub fn stranded(&self, included: &HighWaterMarks) -> BTreeSet<u64> {
        let unplaced = self.salvaged.iter().filter(|(id, _)| !included.has(**id)).filter_map(|(&id, write)| {
            Some((self.get(id).map(|own| own.number).filter(|&number| self.is_unplaced(number))?, write.after?))
        });
        let mut stranded = BTreeSet::new();
        for (number, after) in unplaced.collect::<BTreeMap<_, _>>() {
            let is_lost = !included.has(after) && !self.salvaged.contains_key(&after);
            if is_lost || self.get(after).is_some_and(|own| stranded.contains(&own.number)) {
                stranded.insert(number);
            }
        }
        stranded
    }

    /// Whether each of this device's writes up to that position of its own stream has a copy on another disk.
    pub fn are_copied_through(&self, disk: &dyn Disk, Position { stream, n }: Position) -> bool {
        let first = self.backlog.first_only_here().and_then(|number| Self::row(disk, number));
        let position = first.and_then(|first| self.get(first.write.update.id)?.mark.position);
        position.is_none_or(|position| position.stream == stream && position.n > n)
    }

    /// Compresses the oldest text that is not yet. Returns false if there is none, or this commit has done enough.
    pub fn compress_next(&mut self, disk: &mut dyn Disk) -> bool {
        // A commit needs room for the old rows beside the new, and the store keeps an eighth of the disk for that.
        let has_room = self.compressed_bytes < (disk.capacity() / 12).min(MAX_COMPRESSED_A_COMMIT);
        let Some((number, ())) = has_room.then(|| self.uncompressed.pop_first()).flatten() else { return false };
        let (key, old) = (number.to_be_bytes(), disk.get(Table::Outbox, &number.to_be_bytes()).unwrap_or_default());
        self.compressed_bytes += old.len() as u64;
        if let Some(new) = StoredWrite::rewritten(&old, |_| true).filter(|new| new.len() < old.len()) {
            self.parity.around_a_change(disk, number, |disk| disk.put(Table::Outbox, &key, &new));
            self.has_compressed = true;
        }
        true
    }

    pub fn note_commit(&mut self) {
        self.compressed_bytes = 0;
    }

    pub fn has_compressed(&self) -> bool {
        self.has_compressed
    }

    pub fn row(disk: &dyn Disk, number: u64) -> Option<Handed> {
        disk.load(Table::Outbox, &number.to_be_bytes()).map(|StoredWrite(handed, _)| handed)
    }

    pub fn writes_to(&self, record: RecordId) -> impl Iterator<Item = UpdateId> {
        self.numbered_writes_to(record, 0).map(|(_, id)| id)
    }

    /// In order, from the write with that number on.
    fn numbered_writes_to(&self, record: RecordId, from: u64) -> impl Iterator<Item = (u64, UpdateId)> {
        let create = self.get(record).filter(|own| own.record == record && own.number >= from);
        let edits = self
            .edits
            .iter_from((record, from))
            .map_while(move |((to, number), id)| (to == record).then_some((number, *id)));
        create.map(|own| (own.number, record)).into_iter().chain(edits)
    }

    /// Whether a salvaged write to this record is on its way back into the view. One that a hub has had to hold back
    /// may never come, and does not count. Nor does one that is stranded.
    /// `has_handed_in` is false if no hub can have been asked.
    pub fn awaits_salvaged(&self, record: RecordId, included: &HighWaterMarks, has_handed_in: bool) -> bool {
        self.salvaged_to(record).filter_map(|id| Some((id, self.get(id)?))).any(|(id, own)| {
            let is_unasked =
                !has_handed_in || self.unsent.contains_key(own.number) || self.unanswered.contains_key(&id);
            (is_unasked || !self.is_unplaced(own.number)) && !self.stranded(included).contains(&own.number)
        })
    }

    /// The salvaged writes that are not shown, but for those that a person has given up on.
    pub fn salvaged_unshown(&self) -> impl Iterator<Item = UpdateId> {
        self.salvaged_where(|_| true)
    }

    /// Those of them that are to this record.
    pub fn salvaged_to(&self, record: RecordId) -> impl Iterator<Item = UpdateId> {
        self.salvaged_where(move |own| own.record == record)
    }

    fn salvaged_where(&self, test: impl Fn(&Own) -> bool + Copy) -> impl Iterator<Item = UpdateId> {
        let counts = move |own: Cow<Own>| test(&own) && own.number >= self.left.from;
        self.salvaged.keys().copied().filter(move |&id| self.get(id).is_some_and(counts) && !self.is_restored(id))
    }

    pub fn has_salvaged(&self) -> bool {
        !self.salvaged.is_empty()
    }

    pub fn beyond_bytes(&self) -> u64 {
        self.beyond.cache_bytes() + self.salvaged.values().map(|write| write.bytes).sum::<u64>()
    }

    /// The writes that the view does not include yet, in order. Each is decoded, so prefer the two methods below.
    pub fn beyond(&self) -> impl Iterator<Item = Update> {
        self.restored.iter().cloned().chain(self.beyond.updates())
    }

    pub fn ids_beyond(&self) -> impl Iterator<Item = UpdateId> {
        self.restored.iter().map(|update| update.id).chain(self.beyond.ids())
    }

    /// Those of them that are to this record.
    pub fn beyond_to(&self, record: RecordId) -> impl Iterator<Item = Update> {
        let restored = self.restored.iter().filter(move |update| update.record() == record).cloned();
        let numbers = self.beyond.first_number().into_iter().flat_map(move |it| self.numbered_writes_to(record, it));
        restored.chain(numbers.filter_map(|(number, _)| self.beyond.get(number)))
    }

    pub fn is_restored(&self, id: UpdateId) -> bool {
        self.restored.iter().any(|update| update.id == id)
    }

    /// Shows the salvaged writes that wait only for a position in this log, which is the view.
    pub fn restore(&mut self, disk: &dyn Disk, vector: &VersionVector, included: &HighWaterMarks) {
        let mut shown: BTreeSet<_> = self.restored.iter().map(|update| update.id).collect();
        let hidden = self.salvaged.keys().filter(|&&id| !shown.contains(&id) && !included.has(id));
        let numbers: BTreeSet<_> = hidden.filter_map(|&id| Some(self.get(id)?.number)).collect();
        for Handed { write, needs, seen, after, .. } in numbers.into_iter().filter_map(|number| Self::row(disk, number))
        {
            let mut past = after.into_iter().chain(seen.updates.lasts());
            if vector.covers(&needs) && past.all(|id| included.has(id) || shown.contains(&id)) {
                shown.insert(write.update.id);
                self.restored.push(write.update);
            }
        }
    }

    /// Starts afresh with another hub. Returns the writes that some hub has placed before.
    pub fn change_hub(&mut self, now: Millis) -> Vec<Awaited> {
        self.unanswered.clear();
        self.held_back = None;
        self.backlog.change_hub(now);
        let unplaced =
            self.writes.iter().filter(|(_, own)| own.standing() < Standing::Settled && own.mark.position.is_none());
        self.unsent = unplaced.map(|(id, own)| (own.number, id)).collect();
        self.awaited()
    }

    pub fn awaited(&self) -> Vec<Awaited> {
        let unsettled = self.writes.iter().filter(|(_, own)| own.standing() < Standing::Settled);
        unsettled.filter_map(|(id, own)| own.awaited(id)).collect()
    }

    pub fn has_unanswered(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub fn next_to_hand(&mut self, disk: &dyn Disk) -> Option<Handed> {
        while self.unanswered.len() < WINDOW && self.unanswered.values().sum::<u64>() < WINDOW_BYTES {
            self.unsent.keys().next().filter(|&first| !self.backlog.must_yield(first))?;
            let (number, id) = self.unsent.pop_first()?;
            if let Some(handed) = Self::row(disk, number) {
                self.unanswered.insert(id, handed.write.bytes());
                return Some(handed);
            }
        }
        None
    }

    /// Nothing, if it has been handed in already.
    pub fn hand_out_of_turn(&mut self, disk: &dyn Disk, id: UpdateId) -> Option<Handed> {
        let number = self.writes.get(id)?.number;
        self.unsent.remove(number)?;
        Self::row(disk, number).inspect(|handed| _ = self.unanswered.insert(id, handed.write.bytes()))
    }

    /// What a hub needs to know of a write in order to count its copies.
    pub fn wanted(&self, id: UpdateId) -> Option<Wanted> {
        let Own { lane, mark: Mark { position, .. }, has_body, bytes, .. } = *self.get(id)?;
        Some(Wanted { id, position, lane, has_body, bytes })
    }

    pub fn resend(&mut self, id: UpdateId) {
        self.unanswered.remove(&id);
        self.unsent.extend(self.writes.get(id).map(|own| (own.number, id)));
        self.unplaced.extend(self.writes.get(id).map(|own| (own.number, ())));
    }

    /// `teller` is the device that says so, unless it is this one.
    pub fn note_taken(
        &mut self,
        disk: &mut dyn Disk,
        id: UpdateId,
        position: Option<Position>,
        teller: Option<DeviceId>,
        now: Millis,
    ) {
        self.unanswered.remove(&id);
        if let Some(own) = self.writes.get(id).filter(|_| teller.is_some_and(|it| it != id.writer.device)) {
            self.backlog.note_other_copy(own.number);
        }
        if let Some(own) = self.writes.get(id).filter(|_| position.is_none()) {
            // The hub keeps it until it can be placed.
            self.unsent.remove(own.number);
        }
        if let Some(own) = self.writes.get(id).filter(|_| position.is_some()) {
            self.unplaced.remove(own.number);
            self.parity.uncover(disk, own.number);
        }
        if let Some((own, position)) = self.writes.get_mut(id).zip(position)
            && own.mark.position != Some(position)
        {
            (own.mark.position, own.placed) = (Some(position), now);
            own.mark.tellers.note(position, teller);
            disk.save(Table::State, &mark_key(own.number), &own.mark);
        }
    }

    /// A second device has found the write at that position.
    pub fn confirm_position(&mut self, disk: &mut dyn Disk, id: UpdateId, position: Position) {
        if let Some(own) = self.writes.get_mut(id)
            && own.mark.tellers.note(position, None)
        {
            disk.save(Table::State, &mark_key(own.number), &own.mark);
        }
    }

    /// Returns whether the write has reached a further stage.
    pub fn advance(
        &mut self,
        disk: &mut dyn Disk,
        id: UpdateId,
        standing: Standing,
        included: &HighWaterMarks,
    ) -> bool {
        let Some(own) = self.writes.get_mut(id).filter(|own| own.standing() < standing) else { return false };
        self.unplaced.remove(own.number);
        self.parity.uncover(disk, own.number);
        self.backlog.remove(own.number);
        let further = std::mem::replace(&mut own.mark.standing, standing).stage() < standing.stage();
        disk.save(Table::State, &mark_key(own.number), &own.mark);
        if standing == Standing::Settled && (included.has(id) || own.number < self.write_cursor.salvaged) {
            self.leaving.push(id);
        }
        further
    }

    /// Adds to the `heads` of a hub's log the earlier writes that those follow. A handheld's log names only a device's latest
    /// writers, and a write that a refresh brought without naming it would be laid on top of the cache a second time.
    pub fn complete_heads(&self, disk: &dyn Disk, heads: &mut HighWaterMarks) {
        for (earlier, later) in self.beyond.ids().zip(self.beyond.ids().skip(1)).rev() {
            let follows = || self.handed(disk, later).is_some_and(|later| later.after == Some(earlier));
            if earlier.writer != later.writer && heads.has(later) && !heads.has(earlier) && follows() {
                heads.add(earlier);
            }
        }
    }

    /// The device's view has moved on to include these writes.
    pub fn note_included(&mut self, included: &HighWaterMarks) {
        self.salvaged.retain(|&id, _| !included.has(id));
        self.restored.retain(|update| !included.has(update.id));
        while let Some(id) = self.beyond.pop_if(|id| included.has(id)) {
            self.leaving.extend(self.get(id).filter(|own| own.standing() == Standing::Settled).map(|_| id));
        }
    }

    /// What its latest writes depend on. A log that has them may yet lack this, if some hub gave up on it.
    pub fn pasts(&self) -> impl Iterator<Item = &Seen> {
        self.pasts.values().map(|(_, past)| past).chain([&self.left.seen])
    }

    /// A log has all of the view, whose frontier is therefore a shorter name for all that its writes depended on.
    /// Ids outlive places, so it keeps them while they are few.
    pub fn shorten_left(&mut self, disk: &mut dyn Disk, frontier: &VersionVector) {
        if self.left.seen.updates.len() + self.left.seen.base.len() > MAX_LEFT + frontier.len() {
            self.left.seen = Seen::everything_in(frontier);
            disk.save(Table::State, LEFT, &self.left);
        }
    }

    pub fn give_up_pasts(&mut self, disk: &mut dyn Disk) {
        self.left = Left { seen: Seen::default(), from: self.write_cursor.count };
        self.pasts.clear();
        disk.save(Table::State, LEFT, &self.left);
    }

    pub fn has_leaving(&self) -> bool {
        !self.leaving.is_empty()
    }

    fn note_left(&mut self, disk: &mut dyn Disk, number: u64, seen: &Seen) {
        if let Entry::Occupied(mut run) = self.pasts.entry(number / WRITES_A_PAST) {
            run.get_mut().0 -= 1;
            if run.get().0 == 0 {
                run.remove();
            }
        }
        if !self.left.seen.covers(seen) {
            self.left.seen.merge(seen);
            disk.save(Table::State, LEFT, &self.left);
        }
    }

    /// Takes out the next write that is no longer needed here.
    pub fn take_settled(&mut self, disk: &mut dyn Disk) -> Option<(Write, Option<Position>)> {
        while let Some(id) = self.leaving.pop() {
            if let Some(release) = self.get(id).and_then(|own| permit(own.number, Grounds::Written(own.standing()))) {
                let number = release.copy();
                let handed = Self::row(disk, number);
                disk.delete(Table::Outbox, &number.to_be_bytes());
                disk.delete(Table::State, &mark_key(number));
                Settled::note(disk, id.seq, id);
                let (Handed { write, seen, .. }, own) = (handed?, self.writes.remove(id)?);
                self.uncompressed.remove(number);
                self.edits.remove((own.record, number));
                if number >= self.left.from {
                    self.note_left(disk, number, &seen);
                }
                return Some((write, own.mark.position));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::Target;

    use super::*;

    #[test]
    fn new_writes_do_not_follow_a_lost_one_that_settled_out_of_turn() {
        let (mut disk, mut outbox, nothing) = (MemoryDisk::new(1 << 20), Outbox::default(), HighWaterMarks::default());
        for seq in 1..=2 {
            let (id, target) = (UpdateId { seq, ..UpdateId::default() }, Target::Edit(RecordId::default()));
            let update = Update { id, at: Timestamp(0), target, changes: vec![], replaces: vec![], body: None };
            let write = Write::sign(&[0; 32].into(), outbox.chain, update, None);
            let (needs, witnesses, seen) = Default::default();
            outbox.add(&mut disk, Handed { write, needs, witnesses, seen, after: outbox.write_cursor.last }, Millis(0));
        }
        let second = outbox.write_cursor.last.unwrap();
        outbox.write_off(&mut disk, &outbox.write_cursor.written.clone());
        assert_eq!(outbox.write_cursor.last, Some(second), "the log has both");

        let written = outbox.write_cursor.written.clone();
        outbox.advance(&mut disk, second, Standing::Settled, &written);
        outbox.take_settled(&mut disk).unwrap();
        outbox.write_off(&mut disk, &nothing);
        assert_eq!(outbox.write_cursor.last, None);
    }
}
