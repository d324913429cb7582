//! Carrying segments, bundles and writes for others, without pledging them.
//!
//! What a device pledges it must keep until three firmer devices have it, which in a small fleet is never. And what it
//! has let go of, it cannot give to a peer that has fallen behind. Either way, news would stop at a small vehicle, or at
//! the hub of the one camp where two routes meet. So such a device also carries copies *in transit*. They are outside its
//! log and its hold, and no receipt speaks of them, so no device ever counts on one.
//!
//! A copy is *pinned* until custody is confirmed elsewhere (`retention`). Pinned copies have a small allowance, beyond
//! which the device refuses more. The others borrow idle room, and are dropped as soon as anything else needs it.
//!
//! A segment can be larger than all the room on a small disk. A segment that does not fit is then carried in memory,
//! but only if it is custodied. A pinned copy is always on the disk.

#[cfg(test)]
mod eviction_tests;
#[cfg(test)]
mod holder_tests;
mod needs;
mod retention;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use self::needs::Need;
pub(crate) use self::needs::{Needs, Relaying, Request};
pub(crate) use self::retention::{Elsewhere, Retention};
use self::retention::{Origin, PeerLogs};
use self::writes::Whereabouts;
pub(crate) use self::writes::bodiless_in_log;
use crate::Millis;
use crate::context::Context;
use crate::custody::holdings::BodyRange;
use crate::custody::release::{Grounds, Release, permit};
use crate::inventory::SharedKey;
use crate::link::message::Load;
use crate::log::{Log, Sealed, Segment};
use crate::membership::Membership;
use crate::storage::budget::{LARGEST_SEGMENT_BYTES, TransitRoom};
use crate::storage::rows::{Rows, decode};
use crate::sync::false_bundles::Disproof;
use crate::version::{Span, VersionVector};

const PREFIX: &[u8] = SharedKey::TRANSIT;
/// A peer that has not been met for this long is taken to be off the route, and nothing more is fetched for it.
const KEEP_FOR: Millis = Millis::hours(7 * 24);
/// A bundle cannot be checked without its summaries, and a false one may never be disproved.
/// So one that has been sent this often and never confirmed is dropped if it may be, and otherwise goes after all others.
const MAX_SENDS: u8 = 4;
/// If its camp's receipts for a surplus bundle have not come in this long, the carrier pledges it after all.
const RECEIPTS_COME_WITHIN: Millis = Millis::hours(24);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Segment(Span),
    Bundle(BodyRange),
    Write(UpdateId),
    /// Where a write that was carried has been placed, until its writer has been told.
    Placed(UpdateId),
    Needs,
    PeerLogs,
    Whereabouts(UpdateId),
    Holders(BodyRange),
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
    /// For a core or an edition.
    origin: Option<Origin>,
    /// For a bundle, how well placed this device is to deliver it.
    worth: f32,
    source: Option<DeviceId>,
    /// The peers that have said that they have pledged the bundle. Their receipts may come a tour later.
    holders: BTreeSet<DeviceId>,
    /// This device had room to pledge it, and left that to the phones of its camp.
    is_surplus: bool,
    sends: u8,
    /// The segment itself, if it is not on the disk.
    in_memory: Option<Vec<u8>>,
}

impl Row {
    /// A copy starts out pinned.
    fn new(key: Key, value: &[u8], since: Millis) -> Self {
        let sealed = matches!(key, Key::Segment(_)).then(|| decode::<Sealed>(value)).flatten();
        let origin = sealed.as_ref().and_then(Origin::of);
        let (bytes, needs) = (value.len() as u64, sealed.map(|segment| segment.needs).unwrap_or_default());
        let note = permit(key, Grounds::Derived).filter(|_| matches!(key, Key::Placed(_)));
        let retention = Retention::of(note);
        Self {
            bytes,
            retention,
            is_due: true,
            since,
            needs,
            origin,
            worth: 0.0,
            source: None,
            holders: BTreeSet::new(),
            is_surplus: false,
            sends: 0,
            in_memory: None,
        }
    }

    /// If dropping it is allowed, and would make room on the disk.
    fn yields_room(&self) -> Option<Release<Key>> {
        self.retention.release().filter(|_| self.in_memory.is_none())
    }

    /// What it takes of the disk's allowance for pinned copies. Writes have their own limit.
    fn pinned_bytes(&self, key: Key) -> u64 {
        let counts = self.retention == Retention::Pinned && self.in_memory.is_none() && !matches!(key, Key::Write(_));
        if counts { self.bytes } else { 0 }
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
    peers: PeerLogs,
    whereabouts: BTreeMap<UpdateId, Whereabouts>,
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
                Some(Key::PeerLogs) => transit.peers = decode(value).unwrap_or_default(),
                Some(Key::Whereabouts(id)) => transit.whereabouts.extend(decode(value).map(|it| (id, it))),
                // It sorts after its bundle.
                Some(Key::Holders(body_range)) => {
                    transit
                        .rows
                        .entry(Key::Bundle(body_range))
                        .and_modify(|row| row.holders = decode(value).unwrap_or_default());
                }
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
        let row = Row::new(key, value, since);
        *self.total(key) += row.bytes;
        self.pinned_bytes += row.pinned_bytes(key);
        self.rows.entry(key).insert_entry(row).into_mut()
    }

    fn put(&mut self, disk: &mut dyn Disk, key: Key, value: &[u8], now: Millis) -> &mut Row {
        self.forget(key);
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
    fn put_in_memory(&mut self, span: Span, bytes: &[u8], retention: Retention, now: Millis) -> bool {
        let used: u64 = self.rows.values().filter(|row| row.in_memory.is_some()).map(|row| row.bytes).sum();
        let (key, fits) = (Key::Segment(span), used + bytes.len() as u64 <= self.memory_allowance);
        if fits {
            let row = Row { in_memory: Some(bytes.to_vec()), retention, ..Row::new(key, bytes, now) };
            assert!(self.rows.insert(key, row).is_none(), "a segment is in transit only once");
        }
        fits
    }

    /// Takes a row out of the totals. Returns whether it is on the disk.
    fn forget(&mut self, key: Key) -> bool {
        let Some(row) = self.rows.remove(&key).filter(|row| row.in_memory.is_none()) else { return false };
        *self.total(key) -= row.bytes;
        self.pinned_bytes -= row.pinned_bytes(key);
        true
    }

    fn remove(&mut self, disk: &mut dyn Disk, release: Release<Key>) {
        let key = release.copy();
        if let Key::Bundle(body_range) = key
            && self.rows.get(&key).is_some_and(|row| !row.holders.is_empty())
        {
            disk.delete(Table::Answers, &Key::Holders(body_range).bytes());
        }
        if self.forget(key) {
            disk.delete(Table::Answers, &key.bytes());
        }
        if let Key::Write(id) = key
            && self.whereabouts.remove(&id).is_some()
        {
            disk.delete(Table::Answers, &Key::Whereabouts(id).bytes());
        }
    }

    fn set_retention(&mut self, key: Key, retention: Retention) {
        let row = self.rows.get_mut(&key).expect("only a row that is here has a retention");
        self.pinned_bytes -= row.pinned_bytes(key);
        row.retention = retention;
        self.pinned_bytes += row.pinned_bytes(key);
    }

    /// The largest copy that may be pinned. The rows that are `alike` share one `nth` of the allowance, or have one copy of
    /// any size beside a few tiny ones, such as the empty bundles that come with it.
    fn room_to_pin(&self, room: TransitRoom, nth: u64, alike: impl Fn(&Key, &Row) -> bool) -> u64 {
        let alike = self.rows.iter().filter(|(key, row)| alike(key, row));
        let used: u64 = alike.map(|(&key, row)| row.pinned_bytes(key)).sum();
        let free = room.pinned.saturating_sub(self.pinned_bytes);
        if used <= room.pinned / 16 { free } else { free.min((room.pinned / nth).saturating_sub(used)) }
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

    /// The segments in transit that could be given for a need, in order. The need rises to all that could be given for it,
    /// from the log too.
    fn deliverable(&self, need: &mut Need, log: &Log) -> Vec<(Span, u64)> {
        let logged = log.items_from(0).filter(|(_, item)| item.sealed).map(|(_, item)| (item.span, &item.needs));
        let spans = follow(&mut need.has, logged.chain(self.segments())).into_iter();
        spans.filter_map(|span| Some((span, self.rows.get(&Key::Segment(span))?.bytes))).collect()
    }

    /// Whether a segment from `source` is the next that some other peer is waiting for.
    pub fn awaits(&self, segment: &Segment, source: DeviceId, log: &Log) -> bool {
        self.needs.active().filter(|&(peer, _)| peer != source).any(|(_, need)| {
            let mut need = need.clone();
            self.deliverable(&mut need, log);
            !need.has.has(segment.span) && need.has.admits(segment.span, &segment.needs)
        })
    }

    /// What to ask of `source` for the peers that this device's log cannot serve. Each is sure of an equal part of the
    /// room, so that one which stays away does not starve the others. A request for no bytes still tells the source of
    /// the need.
    pub fn request(&self, source: DeviceId, log: &Log, allowance: u64, now: Millis) -> Option<Request> {
        let room = self.room_for_segments(allowance);
        let is_kept = |row: &&Row| (row.is_due && row.in_memory.is_none()) || row.retention == Retention::Pinned;
        let kept: u64 =
            self.segments().map(|(span, _)| &self.rows[&Key::Segment(span)]).filter(is_kept).map(|row| row.bytes).sum();
        let part = (room + self.memory_allowance) / self.needs.active().count().max(1) as u64;
        let free = room.saturating_sub(kept);
        let wants = self.needs.active().filter(|&(peer, _)| peer != source).map(|(_, need)| {
            let mut need = need.clone();
            let used: u64 = self.deliverable(&mut need, log).iter().map(|&(_, bytes)| bytes).sum();
            (used, need)
        });
        let mut wants: Vec<_> = wants.collect();
        wants.sort_by_key(|&(used, _)| used);
        // However many peers there are, each may have one segment.
        let first = |used| if used == 0 { room.min(LARGEST_SEGMENT_BYTES).max(self.memory_allowance / 2) } else { 0 };
        let wants = wants.into_iter().map(|(used, need)| (need, free.max(part.saturating_sub(used)).max(first(used))));
        Request::new(wants, log.floor(), now)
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
            self.peers.0.entry(source).or_default().raise(span.stream, span.last);
            cx.disk.save(Table::Answers, &Key::PeerLogs.bytes(), &self.peers);
        }
        let sealed = decode::<Sealed>(bytes);
        let (key, origin) = (Key::Segment(span), sealed.as_ref().and_then(Origin::of));
        if let Some(sealed) = sealed
            && self.note_holder_of_past(&sealed, elsewhere.membership)
        {
            cx.disk.save(Table::Answers, &Key::PeerLogs.bytes(), &self.peers);
            self.review_custody(elsewhere);
        }
        // A core lacks part of its segment, so it never takes the place of that.
        if origin.is_some() && self.rows.get(&key).is_some_and(|row| row.origin.is_none()) {
            return true;
        }
        let retention = elsewhere.retention_of_segment(span, origin.as_ref(), &self.peers);
        // One large bundle may have taken all the room, and names must still cross.
        let pinned: u64 = self.segments().map(|(span, _)| self.rows[&Key::Segment(span)].pinned_bytes(key)).sum();
        // A spare copy may overfill the share. `trim` then keeps on the disk those that are needed soonest.
        let fits = retention != Retention::Pinned
            || pinned + bytes.len() as u64 <= room.pinned / 4
            || self.rows.get(&key).is_some_and(|row| row.in_memory.is_none())
            || bytes.len() as u64 <= self.room_to_pin(room, 4, |key, row| matches!(key, Key::Segment(_)) && row.is_due)
            // News has no other way across a border, and a small disk's share may be less than one segment.
            || (elsewhere.membership.is_divided() && self.memory_allowance > pinned && bytes.len() as u64 <= room.last_resort);
        if fits {
            self.put(&mut *cx.disk, key, bytes, cx.now);
            self.set_retention(key, retention);
        }
        // A restart would drop a pinned copy in memory.
        self.rows.contains_key(&key)
            || (retention != Retention::Pinned && self.put_in_memory(span, bytes, retention, cx.now))
    }

    /// No receipt comes for another district's cores. But a shelter that has placed a segment keeps all that the segment
    /// depends on. Returns whether that is news of any core in transit.
    fn note_holder_of_past(&mut self, Sealed { span, needs, .. }: &Sealed, membership: &Membership) -> bool {
        let hub = span.stream.0.device;
        if !membership.is_divided() || membership.get(hub).is_none_or(|it| it.role != Role::Shelter) {
            return false;
        }
        let (mut past, mut total) = (needs.clone(), None);
        past.raise(span.stream, span.first - 1);
        while total.replace(past.total()) != Some(past.total()) {
            let within = Vec::from_iter(self.segments().filter(|&(span, _)| past.has(span)));
            within.into_iter().for_each(|(_, needs)| past.merge(needs));
        }
        let is_pinned_core = |row: &Row| row.origin.is_some() && row.retention == Retention::Pinned;
        let cores = self.segments().map(|(span, _)| span).filter(|&it| is_pinned_core(&self.rows[&Key::Segment(it)]));
        let held = Vec::from_iter(cores.filter(|&span| past.has(span)));
        held.iter().for_each(|span| self.peers.0.entry(hub).or_default().raise(span.stream, span.last));
        !held.is_empty()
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
        let yielded: u64 = lesser.map(|(&key, row)| row.bytes - row.pinned_bytes(key)).sum();
        self.other_bytes + bytes <= self.room_for_others(room.total) + yielded
            && (retention != Retention::Pinned || bytes <= self.room_to_pin_a_bundle(room))
    }

    /// The size of the largest bundle that could be pinned now.
    pub fn room_to_pin_a_bundle(&self, room: TransitRoom) -> u64 {
        self.room_to_pin(room, 2, |key, _| matches!(key, Key::Bundle(_))).min(self.room_for_others(room.total))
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

    /// A peer has pledged a bundle. That is saved, since a vehicle may be switched off at every stop.
    pub fn note_bundle_holder(&mut self, disk: &mut dyn Disk, body_range: BodyRange, peer: DeviceId) {
        if let Some(row) = self.rows.get_mut(&Key::Bundle(body_range))
            && row.holders.insert(peer)
        {
            disk.save(Table::Answers, &Key::Holders(body_range).bytes(), &row.holders);
        }
    }

    pub fn note_surplus(&mut self, body_range: BodyRange) {
        self.rows.entry(Key::Bundle(body_range)).and_modify(|row| row.is_surplus = true);
    }

    /// Whether the bundle has enough holders without this device, which have yet to say so.
    pub fn awaits_receipts(&self, body_range: BodyRange, now: Millis) -> bool {
        self.rows
            .get(&Key::Bundle(body_range))
            .is_some_and(|row| row.is_surplus && now - row.since < RECEIPTS_COME_WITHIN)
    }

    /// The hold has taken the bundle.
    pub fn note_pledged(&mut self, disk: &mut dyn Disk, body_range: BodyRange) {
        if let Some(release) = permit(Key::Bundle(body_range), Grounds::Duplicate) {
            self.remove(disk, release);
        }
    }

    /// Drops a bundle, if this shows that it is false.
    pub fn take_disproof(&mut self, disk: &mut dyn Disk, membership: &Membership, disproof: &Disproof) {
        let key = Key::Bundle(disproof.range);
        if let Some(bundle) = self.get(disk, key)
            && let Some(release) = permit(key, Grounds::False { membership, disproof, bundle: &bundle })
        {
            self.remove(disk, release);
        }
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

    /// Saves what a peer needs during a contact, since a vehicle may be switched off before the link closes.
    pub fn save_need(&mut self, cx: &mut Context, peer: (DeviceId, Role), has: VersionVector, log: &Log) {
        if let Some(needs) = self.needs.if_cut_off(peer, has, log, cx.now) {
            cx.disk.save(Table::Answers, &Key::Needs.bytes(), &needs);
        }
    }

    /// Records what a peer's log has. That is less than before if the peer has lost its disk.
    pub fn note_log(&mut self, disk: &mut dyn Disk, peer: DeviceId, has: &VersionVector) {
        let (before, streams) = (self.peers.clone(), BTreeSet::from_iter(self.segments().map(|(span, _)| span.stream)));
        self.peers.0.insert(peer, streams.iter().map(|&stream| (stream, has.get(stream))).collect());
        self.peers.0.retain(|_, has| {
            has.retain(|stream, _| streams.contains(&stream));
            !has.is_empty()
        });
        if self.peers != before {
            disk.save(Table::Answers, &Key::PeerLogs.bytes(), &self.peers);
        }
    }

    /// Decides afresh which copies are pinned.
    pub fn review_custody(&mut self, elsewhere: &Elsewhere) {
        for key in Vec::from_iter(self.rows.keys().copied()) {
            match key {
                Key::Segment(span) => {
                    let retention = elsewhere.retention_of_segment(span, self.rows[&key].origin.as_ref(), &self.peers);
                    self.set_retention(key, retention);
                }
                Key::Bundle(body_range) => {
                    let release = elsewhere.release_bodies(key, body_range, self.rows[&key].holders.iter().copied());
                    self.set_retention(key, Retention::of(release));
                }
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
        let due = self.needs.active().flat_map(|(_, need)| self.deliverable(&mut need.clone(), log));
        let due: BTreeSet<_> = due.map(|(span, _)| span).collect();
        for (key, row) in &mut self.rows {
            row.is_due = matches!(key, Key::Segment(span) if due.contains(span));
        }
        let is_done = |key: Key, row: &Row| match key {
            Key::Segment(_) => !row.is_due,
            Key::Bundle(body_range) if row.sends >= MAX_SENDS || has_arrived(body_range) => true,
            _ => now - row.since >= KEEP_FOR,
        };
        let done: Vec<_> = self
            .rows
            .iter()
            .filter(|&(&key, row)| is_done(key, row))
            .filter_map(|(_, row)| row.retention.release())
            .collect();
        done.into_iter().for_each(|release| self.remove(disk, release));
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
                for (span, bytes) in self.deliverable(&mut need.clone(), log) {
                    ranks.entry(span).and_modify(|rank| *rank = before.min(*rank));
                    before += bytes;
                }
            }
            let spare = |&span: &Span| Some((span, self.rows[&Key::Segment(span)].yields_room()?));
            let mut spans: Vec<_> = ranks.keys().filter_map(spare).collect();
            spans.sort_by_key(|(span, _)| (ranks[span], std::cmp::Reverse(self.rows[&Key::Segment(*span)].since)));
            while self.segment_bytes > self.room_for_segments(allowance)
                && let Some((span, release)) = spans.pop()
            {
                let is_needed = self.memory_allowance > 0 && ranks[&span] < u64::MAX;
                let bytes = is_needed.then(|| self.segment(disk, span)).flatten();
                let since = self.rows[&Key::Segment(span)].since;
                self.remove(disk, release);
                if let Some(bytes) = bytes {
                    self.put_in_memory(span, &bytes, Retention::Spare(release), since);
                }
            }
        }
        if self.bytes() > allowance {
            let worth = |key: &Key| if matches!(key, Key::Bundle(_)) { self.rows[key].worth } else { f32::MAX };
            // Segments are within their half by now, and give up more only for the sake of pinned bundles.
            let mut others: Vec<_> = self.rows.values().filter_map(Row::yields_room).collect();
            others.sort_by(|a, b| worth(&b.copy()).total_cmp(&worth(&a.copy())));
            while self.bytes() > allowance
                && let Some(release) = others.pop()
            {
                self.remove(disk, release);
            }
        }
        assert!(self.bytes() <= allowance.max(self.pinned_bytes), "whatever is not pinned can be dropped");
        self.bytes() < before
    }
}
