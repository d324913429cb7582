//! Carrying segments, bundles and writes for others, without pledging them.
//!
//! What a device pledges it must keep until three firmer devices have it, which in a small fleet is never. And what it
//! has let go of, it cannot give to a peer that has fallen behind. Either way, news would stop at a small vehicle, or at
//! the hub of the one camp where two routes meet. So such a device also carries copies *in transit*. They are outside its
//! log and its hold, and no receipt speaks of them, so no device ever counts on one.
//!
//! A copy is *pinned* until custody is confirmed elsewhere (`retention`). Pinned copies have a small allowance, beyond
//! which the device refuses more. The others borrow idle room, and are dropped as soon as anything else needs it.
//! A write with no position stays until a shelter or a truck has placed it.
//!
//! An edition can be larger than all the room on a small disk. A segment that does not fit is then carried in memory.

#[cfg(test)]
mod eviction_tests;
mod needs;
mod retention;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, MAX_WRITE_BYTES, UpdateId};
use serde::{Deserialize, Serialize};

pub(crate) use self::needs::{Needs, Relaying, Request};
use self::retention::ShelterLogs;
pub(crate) use self::retention::{Elsewhere, Retention};
use crate::Millis;
use crate::context::Context;
use crate::custody::holdings::BodyRange;
use crate::inventory::SharedKey;
use crate::link::message::Load;
use crate::log::{Handed, Log, Sealed};
use crate::storage::budget::TransitRoom;
use crate::storage::rows::{Rows, decode, encode};
use crate::version::{Position, Span, VersionVector};

const PREFIX: &[u8] = SharedKey::TRANSIT;
/// A peer that has not been met for this long is taken to be off the route, and nothing more is fetched for it.
const KEEP_FOR: Millis = Millis::hours(7 * 24);
/// A bundle cannot be checked without its summaries, and a false one would end every contact in which it was sent.
/// So one that has been sent this often and never confirmed is dropped if it may be, and otherwise goes after all others.
const MAX_SENDS: u8 = 4;
/// A segment is split above 64 KB, unless it is a single update.
const LARGEST_SEGMENT_BYTES: u64 = (64 << 10) + MAX_WRITE_BYTES as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Segment(Span),
    Bundle(BodyRange),
    Write(UpdateId),
    /// Where a write that was carried has been placed, until its writer has been told.
    Placed(UpdateId),
    Needs,
    ShelterLogs,
}

impl Key {
    fn bytes(self) -> Vec<u8> {
        SharedKey::Transit(self).bytes()
    }
}

struct Row {
    bytes: u64,
    retention: Retention,
    /// For a segment, whether some peer could be given it at the last review.
    is_due: bool,
    /// When it came, or when the device started.
    since: Millis,
    /// For a segment, the positions that it depends on.
    needs: VersionVector,
    /// For a bundle, how well placed this device is to deliver it.
    worth: f32,
    source: Option<DeviceId>,
    sends: u8,
    /// The segment itself, if it is not on the disk. Such a copy is always spare.
    in_memory: Option<Vec<u8>>,
}

impl Row {
    fn new(key: Key, value: &[u8], retention: Retention, since: Millis) -> Self {
        let sealed = matches!(key, Key::Segment(_)).then(|| decode::<Sealed>(value)).flatten();
        let (bytes, needs) = (value.len() as u64, sealed.map(|segment| segment.needs).unwrap_or_default());
        Self { bytes, retention, is_due: true, since, needs, worth: 0.0, source: None, sends: 0, in_memory: None }
    }

    /// Whether dropping it is allowed, and would make room on the disk.
    fn yields_room(&self) -> bool {
        self.retention != Retention::Pinned && self.in_memory.is_none()
    }

    fn pinned_bytes(&self) -> u64 {
        if self.retention == Retention::Pinned { self.bytes } else { 0 }
    }
}

#[derive(Default)]
pub(crate) struct Transit {
    rows: BTreeMap<Key, Row>,
    segment_bytes: u64,
    other_bytes: u64,
    write_bytes: u64,
    /// Of segments and bundles.
    pinned_bytes: u64,
    /// How many bytes of segments may be in memory. The totals above leave those out.
    memory_allowance: u64,
    shelters: ShelterLogs,
    pub needs: Needs,
}

/// A bundle in transit, as far as offering it goes.
pub(crate) struct CarriedBundle {
    pub body_range: BodyRange,
    pub bytes: u32,
    /// The device that it came from, if that is remembered.
    pub source: Option<DeviceId>,
    /// It has been sent many times, and never confirmed.
    pub is_suspect: bool,
}

/// A segment of a log or in transit, as far as its order goes.
type Link<'a> = (Span, &'a VersionVector);

/// Raises `has` over every one of `segments` that it admits in the end, and returns those in that order.
fn follow<'a>(has: &mut VersionVector, segments: impl Iterator<Item = Link<'a>>) -> Vec<Span> {
    let (mut left, mut taken): (Vec<_>, _) = (segments.filter(|&(span, _)| !has.has(span)).collect(), Vec::new());
    loop {
        let before = taken.len();
        left.retain(|&(span, needs)| {
            if !has.has(span) && has.admits(span, needs) {
                has.raise(span.stream, span.last);
                taken.push(span);
            }
            !has.has(span)
        });
        if taken.len() == before {
            return taken;
        }
    }
}

impl Transit {
    /// Every copy is pinned until `review_custody` has looked at it.
    pub fn open(disk: &dyn Disk, now: Millis) -> Self {
        let mut transit = Self::default();
        disk.scan(Table::Answers, PREFIX, &mut |key, value| {
            match key.strip_prefix(PREFIX).and_then(decode) {
                Some(Key::Needs) => transit.needs = decode(value).unwrap_or_default(),
                Some(Key::ShelterLogs) => transit.shelters = decode(value).unwrap_or_default(),
                Some(key) => _ = transit.remember(key, value, now),
                None => {}
            }
            true
        });
        transit
    }

    /// Leaves out the writes, which have their own limit.
    fn bytes(&self) -> u64 {
        self.segment_bytes + self.other_bytes
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes
    }

    pub fn droppable_bytes(&self) -> u64 {
        self.bytes() - self.pinned_bytes
    }

    fn total(&mut self, key: Key) -> &mut u64 {
        match key {
            Key::Segment(_) => &mut self.segment_bytes,
            Key::Write(_) => &mut self.write_bytes,
            _ => &mut self.other_bytes,
        }
    }

    fn remember(&mut self, key: Key, value: &[u8], since: Millis) -> &mut Row {
        let retention =
            if matches!(key, Key::Segment(_) | Key::Bundle(_)) { Retention::Pinned } else { Retention::Spare };
        let row = Row::new(key, value, retention, since);
        *self.total(key) += row.bytes;
        self.pinned_bytes += row.pinned_bytes();
        self.rows.entry(key).insert_entry(row).into_mut()
    }

    fn put(&mut self, disk: &mut dyn Disk, key: Key, value: &[u8], now: Millis) -> &mut Row {
        self.remove(disk, key);
        disk.put(Table::Answers, &key.bytes(), value);
        self.remember(key, value, now)
    }

    pub fn in_memory(&self) -> impl Iterator<Item = (Load, &[u8])> {
        let copy = |(span, _)| Some((Load::Segment(span), self.rows[&Key::Segment(span)].in_memory.as_deref()?));
        self.segments().filter_map(copy)
    }

    pub fn allow_in_memory(&mut self, bytes: u64) {
        self.memory_allowance = bytes;
    }

    /// Returns whether there was room.
    fn put_in_memory(&mut self, span: Span, bytes: &[u8], now: Millis) -> bool {
        let used: u64 = self.rows.values().filter(|row| row.in_memory.is_some()).map(|row| row.bytes).sum();
        let (key, fits) = (Key::Segment(span), used + bytes.len() as u64 <= self.memory_allowance);
        if fits {
            let row = Row { in_memory: Some(bytes.to_vec()), ..Row::new(key, bytes, Retention::Spare, now) };
            assert!(self.rows.insert(key, row).is_none(), "a segment is in transit only once");
        }
        fits
    }

    fn remove(&mut self, disk: &mut dyn Disk, key: Key) {
        if let Some(row) = self.rows.remove(&key).filter(|row| row.in_memory.is_none()) {
            *self.total(key) -= row.bytes;
            self.pinned_bytes -= row.pinned_bytes();
            disk.delete(Table::Answers, &key.bytes());
        }
    }

    fn set_retention(&mut self, key: Key, retention: Retention) {
        let row = self.rows.get_mut(&key).expect("only a row that is here has a retention");
        self.pinned_bytes -= row.pinned_bytes();
        row.retention = if row.in_memory.is_some() { Retention::Spare } else { retention };
        self.pinned_bytes += row.pinned_bytes();
    }

    /// Whether `bytes` more may be pinned. The rows that are `alike` share one `nth` of the allowance, or have one copy of any size.
    fn may_pin(&self, bytes: u64, room: TransitRoom, nth: u64, alike: impl Fn(&Key, &Row) -> bool) -> bool {
        let used: u64 = self.rows.iter().filter(|(key, row)| alike(key, row)).map(|(_, row)| row.pinned_bytes()).sum();
        self.pinned_bytes + bytes <= room.pinned && (used == 0 || used + bytes <= room.pinned / nth)
    }

    fn get(&self, disk: &dyn Disk, key: Key) -> Option<Vec<u8>> {
        self.rows.get(&key)?.in_memory.clone().or_else(|| disk.get(Table::Answers, &key.bytes()))
    }

    /// Segments and the rest are each sure of half of the `allowance`, and may use what the other leaves.
    fn room_for_segments(&self, allowance: u64) -> u64 {
        allowance - self.other_bytes.min(allowance / 2)
    }

    fn room_for_others(&self, allowance: u64) -> u64 {
        allowance - self.segment_bytes.min(allowance / 2)
    }

    fn segments(&self) -> impl Iterator<Item = Link<'_>> {
        self.rows
            .iter()
            .map_while(|(key, row)| if let Key::Segment(span) = key { Some((*span, &row.needs)) } else { None })
    }

    /// The segments in transit that a peer which `has` those positions could be given, in order. `has` rises to all that it
    /// could be given, from the log too.
    fn deliverable(&self, has: &mut VersionVector, log: &Log) -> Vec<(Span, u64)> {
        let logged = log.items_from(0).filter(|(_, item)| item.sealed).map(|(_, item)| (item.span, &item.needs));
        let spans = follow(has, logged.chain(self.segments())).into_iter();
        spans.filter_map(|span| Some((span, self.rows.get(&Key::Segment(span))?.bytes))).collect()
    }

    /// What to ask of `source` for the peers that this device's log cannot serve. Each is sure of an equal part of the
    /// room, so that one which stays away does not starve the others. A request for no bytes still tells the source of
    /// the need.
    pub fn request(&self, source: DeviceId, log: &Log, allowance: u64) -> Option<Request> {
        let room = self.room_for_segments(allowance);
        let is_kept = |row: &&Row| (row.is_due && row.in_memory.is_none()) || row.retention == Retention::Pinned;
        let kept: u64 =
            self.segments().map(|(span, _)| &self.rows[&Key::Segment(span)]).filter(is_kept).map(|row| row.bytes).sum();
        let part = (room + self.memory_allowance) / self.needs.active().count().max(1) as u64;
        let free = room.saturating_sub(kept);
        let wants = self.needs.active().filter(|&(peer, _)| peer != source).map(|(_, need)| {
            let mut need = need.clone();
            let used: u64 = self.deliverable(&mut need.has, log).iter().map(|&(_, bytes)| bytes).sum();
            (used, need)
        });
        let mut wants: Vec<_> = wants.collect();
        wants.sort_by_key(|&(used, _)| used);
        // However many peers there are, each may have one segment.
        let first = |used| if used == 0 { room.min(LARGEST_SEGMENT_BYTES).max(self.memory_allowance / 2) } else { 0 };
        let wants = wants.into_iter().map(|(used, need)| (need, free.max(part.saturating_sub(used)).max(first(used))));
        Request::new(wants, log.floor())
    }

    /// `bytes` must have been verified as the segment of that span. Returns whether there was room.
    ///
    /// Pinned segments that are due take a quarter of the allowance, and bundles half. The rest is for earlier segments, which
    /// a peer that has lost its disk needs before it can take the pinned ones.
    pub fn put_segment(
        &mut self,
        cx: &mut Context,
        (span, bytes): (Span, &[u8]),
        source: DeviceId,
        elsewhere: &Elsewhere,
        room: TransitRoom,
    ) -> bool {
        if elsewhere.membership.get(source).is_some_and(|it| it.role == Role::Shelter) {
            self.shelters.0.entry(source).or_default().raise(span.stream, span.last);
            cx.disk.save(Table::Answers, &Key::ShelterLogs.bytes(), &self.shelters);
        }
        let (key, retention) = (Key::Segment(span), elsewhere.retention_of_segment(span, &self.shelters));
        let fits = retention != Retention::Pinned
            || self.rows.contains_key(&key)
            || self.may_pin(bytes.len() as u64, room, 4, |key, row| matches!(key, Key::Segment(_)) && row.is_due);
        let fits_on_disk = fits && self.segment_bytes + bytes.len() as u64 <= self.room_for_segments(room.total);
        let is_in_memory = match self.rows.get(&key) {
            Some(row) => row.in_memory.is_some(),
            None => !fits_on_disk && self.put_in_memory(span, bytes, cx.now),
        };
        if fits && !is_in_memory {
            self.put(&mut *cx.disk, key, bytes, cx.now);
            self.set_retention(key, retention);
        }
        fits || is_in_memory
    }

    /// The next segment in transit for a peer that `has` those positions.
    pub fn next_segment(&self, has: &VersionVector) -> Option<Span> {
        self.segments().find(|&(span, needs)| !has.has(span) && has.admits(span, needs)).map(|(span, _)| span)
    }

    pub fn segment(&self, disk: &dyn Disk, span: Span) -> Option<Vec<u8>> {
        self.get(disk, Key::Segment(span))
    }

    /// Whether a bundle would fit, in place of any that are worth less and are not pinned.
    pub fn has_room_for_bundle(&self, bytes: u64, worth: f32, retention: Retention, room: TransitRoom) -> bool {
        let lesser = self.rows.iter().filter(|(key, row)| matches!(key, Key::Bundle(_)) && row.worth < worth);
        let yielded: u64 = lesser.map(|(_, row)| row.bytes - row.pinned_bytes()).sum();
        self.other_bytes + bytes <= self.room_for_others(room.total) + yielded
            && (retention != Retention::Pinned || self.may_pin(bytes, room, 2, |key, _| matches!(key, Key::Bundle(_))))
    }

    pub fn put_bundle(
        &mut self,
        cx: &mut Context,
        body_range: BodyRange,
        bytes: &[u8],
        from: (DeviceId, f32),
        retention: Retention,
    ) {
        let row = self.put(&mut *cx.disk, Key::Bundle(body_range), bytes, cx.now);
        (row.source, row.worth) = (Some(from.0), from.1);
        self.set_retention(Key::Bundle(body_range), retention);
    }

    pub fn has_bundle(&self, body_range: BodyRange) -> bool {
        self.rows.contains_key(&Key::Bundle(body_range))
    }

    pub fn bundles(&self) -> impl Iterator<Item = CarriedBundle> {
        let bundle = |(&key, row): (&Key, &Row)| match key {
            Key::Bundle(body_range) => Some(CarriedBundle {
                body_range,
                bytes: row.bytes as u32,
                source: row.source,
                is_suspect: row.sends >= MAX_SENDS,
            }),
            _ => None,
        };
        self.rows.iter().filter_map(bundle)
    }

    /// The bytes of a bundle that is about to be sent.
    pub fn send_bundle(&mut self, disk: &dyn Disk, body_range: BodyRange) -> Option<Vec<u8>> {
        self.rows.entry(Key::Bundle(body_range)).and_modify(|row| row.sends = row.sends.saturating_add(1));
        self.get(disk, Key::Bundle(body_range))
    }

    /// A peer has confirmed a copy. Another shelter may want it too, so it stays, but it is the first to make room.
    pub fn note_delivered(&mut self, body_range: BodyRange) {
        self.rows.entry(Key::Bundle(body_range)).and_modify(|row| (row.worth, row.sends) = (-1.0, 0));
    }

    /// Keeps a verified write for the next shelter to place, unless writes would then take over half of the `allowance`.
    /// They cannot be dropped, so the rest of the room that they borrow from the crew must stay within reach.
    pub fn put_write(&mut self, disk: &mut dyn Disk, handed: &Handed, allowance: u64, now: Millis) {
        let (id, row) = (handed.write.update.id, encode(handed));
        if !self.rows.contains_key(&Key::Placed(id)) && self.write_bytes + row.len() as u64 <= allowance / 2 {
            self.put(disk, Key::Write(id), &row, now);
        }
    }

    /// In each writer's order.
    pub fn writes(&self) -> impl Iterator<Item = UpdateId> {
        self.rows.keys().filter_map(|key| if let Key::Write(id) = key { Some(*id) } else { None })
    }

    pub fn write(&self, disk: &dyn Disk, id: UpdateId) -> Option<Handed> {
        decode(&self.get(disk, Key::Write(id))?)
    }

    pub fn note_placed(&mut self, disk: &mut dyn Disk, id: UpdateId, position: Position, now: Millis) {
        if self.rows.contains_key(&Key::Write(id)) {
            self.remove(disk, Key::Write(id));
            self.put(disk, Key::Placed(id), &encode(&position), now);
        }
    }

    /// Takes out the positions that have been given to that device's writes. Until it hears of them, it would hand in the
    /// same writes at every pass, and never its later ones.
    pub fn take_positions(&mut self, disk: &mut dyn Disk, writer: DeviceId) -> Vec<(UpdateId, Position)> {
        let its_own = self.rows.keys().filter_map(|key| match key {
            Key::Placed(id) if id.writer.device == writer => Some(*id),
            _ => None,
        });
        let ids: Vec<_> = its_own.collect();
        let take = |id| {
            let position = self.get(disk, Key::Placed(id)).and_then(|row| decode(&row));
            self.remove(disk, Key::Placed(id));
            Some((id, position?))
        };
        ids.into_iter().filter_map(take).collect()
    }

    /// Saves what a peer needs during a contact, since a vehicle may be switched off before the link closes.
    pub fn save_need(&mut self, cx: &mut Context, peer: (DeviceId, Role), has: &VersionVector, log: &Log) {
        if let Some(needs) = self.needs.if_cut_off(peer, has.clone(), log, cx.now) {
            cx.disk.save(Table::Answers, &Key::Needs.bytes(), &needs);
        }
    }

    /// Records what a shelter has at the end of a contact. That is less than before if it has lost its disk.
    pub fn note_shelter(&mut self, disk: &mut dyn Disk, shelter: DeviceId, has: &VersionVector) {
        let (before, streams) =
            (self.shelters.clone(), BTreeSet::from_iter(self.segments().map(|(span, _)| span.stream)));
        self.shelters.0.insert(shelter, streams.iter().map(|&stream| (stream, has.get(stream))).collect());
        self.shelters.0.retain(|_, has| {
            has.retain(|stream, _| streams.contains(&stream));
            !has.is_empty()
        });
        if self.shelters != before {
            disk.save(Table::Answers, &Key::ShelterLogs.bytes(), &self.shelters);
        }
    }

    /// Decides afresh which copies are pinned.
    pub fn review_custody(&mut self, elsewhere: &Elsewhere) {
        for key in Vec::from_iter(self.rows.keys().copied()) {
            match key {
                Key::Segment(span) => self.set_retention(key, elsewhere.retention_of_segment(span, &self.shelters)),
                Key::Bundle(body_range) => self.set_retention(key, elsewhere.retention_of_bundle(body_range)),
                _ => {}
            }
        }
    }

    /// After a contact: saves the needs, and drops the spare copies that nobody is waiting for. `has_arrived` says that of a bundle.
    pub fn review(&mut self, disk: &mut dyn Disk, log: &Log, now: Millis, has_arrived: impl Fn(BodyRange) -> bool) {
        self.needs.forget_before(now - KEEP_FOR);
        if self.needs.take_change() {
            disk.save(Table::Answers, &Key::Needs.bytes(), &self.needs);
        }
        if self.rows.is_empty() {
            return;
        }
        let due = self.needs.active().flat_map(|(_, need)| self.deliverable(&mut need.has.clone(), log));
        let due: BTreeSet<_> = due.map(|(span, _)| span).collect();
        for (key, row) in &mut self.rows {
            row.is_due = matches!(key, Key::Segment(span) if due.contains(span));
        }
        let is_done = |key: Key, row: &Row| match key {
            _ if row.retention != Retention::Spare => false,
            Key::Segment(_) => !row.is_due,
            Key::Bundle(body_range) if row.sends >= MAX_SENDS || has_arrived(body_range) => true,
            Key::Write(_) => false,
            _ => now - row.since >= KEEP_FOR,
        };
        let done: Vec<_> = self.rows.iter().filter(|&(&key, row)| is_done(key, row)).map(|(&key, _)| key).collect();
        done.into_iter().for_each(|key| self.remove(disk, key));
    }

    /// Drops what is worth least, until no more than `allowance` is left, or only pinned copies. Returns whether it dropped any.
    pub fn trim(&mut self, disk: &mut dyn Disk, log: &Log, allowance: u64) -> bool {
        let before = self.bytes();
        if before <= allowance {
            return false;
        }
        if self.segment_bytes > self.room_for_segments(allowance) {
            // A segment ranks by how many bytes come before it for the peer that needs it soonest.
            let mut ranks: BTreeMap<_, _> = self.segments().map(|(span, _)| (span, u64::MAX)).collect();
            for (_, need) in self.needs.active() {
                let mut before = 0;
                for (span, bytes) in self.deliverable(&mut need.has.clone(), log) {
                    ranks.entry(span).and_modify(|rank| *rank = before.min(*rank));
                    before += bytes;
                }
            }
            let mut spans: Vec<_> = ranks.keys().copied().collect();
            spans.retain(|&span| self.rows[&Key::Segment(span)].yields_room());
            spans.sort_by_key(|span| (ranks[span], std::cmp::Reverse(self.rows[&Key::Segment(*span)].since)));
            while self.segment_bytes > self.room_for_segments(allowance)
                && let Some(span) = spans.pop()
            {
                let is_needed = self.memory_allowance > 0 && ranks[&span] < u64::MAX;
                let bytes = is_needed.then(|| self.segment(disk, span)).flatten();
                let since = self.rows[&Key::Segment(span)].since;
                self.remove(disk, Key::Segment(span));
                if let Some(bytes) = bytes {
                    self.put_in_memory(span, &bytes, since);
                }
            }
        }
        if self.bytes() > allowance {
            let worth = |key: &Key| if matches!(key, Key::Bundle(_)) { self.rows[key].worth } else { f32::MAX };
            // Segments are within their half by now, and give up more only for the sake of pinned bundles.
            let may_go = |key: &Key| !matches!(key, Key::Write(_)) && self.rows[key].yields_room();
            let mut others: Vec<_> = self.rows.keys().copied().filter(may_go).collect();
            others.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
            while self.bytes() > allowance
                && let Some(key) = others.pop()
            {
                self.remove(disk, key);
            }
        }
        assert!(self.bytes() <= allowance.max(self.pinned_bytes), "whatever is not pinned can be dropped");
        self.bytes() < before
    }
}
