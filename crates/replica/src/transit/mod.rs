//! Carrying slices, parcels and writes for others, without pledging them.
//!
//! What a device pledges it must keep until three firmer devices have it, which in a small fleet is never. And what it
//! has let go of, it cannot give to a peer that has fallen behind. Either way, news would stop at a small vehicle, or at
//! the hub of the one camp where two routes meet. So such a device also carries copies *in transit*. They are outside its
//! log and its hold, and no receipt speaks of them, so no device ever counts on one. Slices and parcels have pledged
//! copies where they came from, and are dropped as soon as anything else needs their room. A write may have no other copy
//! than its writer's, so it stays until a shelter or a truck has placed it.

#[cfg(test)]
mod eviction_tests;
mod needs;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, MAX_WRITE_BYTES, UpdateId};
use serde::{Deserialize, Serialize};

pub(crate) use self::needs::{Needs, Relaying, Request};
use crate::Millis;
use crate::context::Context;
use crate::holdings::Lot;
use crate::log::{Handed, Log, Sealed};
use crate::rows::{Rows, decode, encode};
use crate::vector::{Place, Span, Vector};

/// The rows share a table with other spare copies, whose keys never start with this byte.
const PREFIX: &[u8] = &[0xff];
/// A peer that has not been met for this long is taken to be off the route, and what was waiting for it is dropped.
const KEEP_FOR: Millis = Millis::hours(7 * 24);
/// A parcel cannot be checked without its summaries, and a false one would end every contact in which it was sent.
/// So one that has been sent this often and never confirmed is dropped. Its source will offer it again.
const MAX_SENDS: u8 = 4;
/// A slice is split above 64 KB, unless it is a single update.
const LARGEST_SLICE_BYTES: u64 = (64 << 10) + MAX_WRITE_BYTES as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Key {
    Slice(Span),
    Parcel(Lot),
    Write(UpdateId),
    /// Where a write that was carried has been placed, until its writer has been told.
    Placed(UpdateId),
    Needs,
}

impl Key {
    fn bytes(self) -> Vec<u8> {
        [PREFIX, &encode(&self)].concat()
    }
}

struct Row {
    bytes: u64,
    /// When it came, or when the device started.
    since: Millis,
    /// For a slice, the places that it depends on.
    needs: Vector,
    /// For a parcel, how well placed this device is to deliver it.
    worth: f32,
    source: Option<DeviceId>,
    sends: u8,
}

#[derive(Default)]
pub(crate) struct Transit {
    rows: BTreeMap<Key, Row>,
    slice_bytes: u64,
    other_bytes: u64,
    write_bytes: u64,
    pub needs: Needs,
}

/// A slice of a log or in transit, as far as its order goes.
type Link<'a> = (Span, &'a Vector);

/// Raises `has` over every one of `slices` that it admits in the end, and returns those in that order.
fn follow<'a>(has: &mut Vector, slices: impl Iterator<Item = Link<'a>>) -> Vec<Span> {
    let (mut left, mut taken): (Vec<_>, _) = (slices.filter(|&(span, _)| !has.has(span)).collect(), Vec::new());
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
    pub fn open(disk: &dyn Disk, now: Millis) -> Self {
        let mut transit = Self::default();
        disk.scan(Table::Answers, PREFIX, &mut |key, value| {
            match key.strip_prefix(PREFIX).and_then(decode) {
                Some(Key::Needs) => transit.needs = decode(value).unwrap_or_default(),
                Some(key) => _ = transit.remember(key, value, now),
                None => {}
            }
            true
        });
        transit
    }

    /// The bytes that can be dropped, which leaves out the writes.
    pub fn bytes(&self) -> u64 {
        self.slice_bytes + self.other_bytes
    }

    fn total(&mut self, key: Key) -> &mut u64 {
        match key {
            Key::Slice(_) => &mut self.slice_bytes,
            Key::Write(_) => &mut self.write_bytes,
            _ => &mut self.other_bytes,
        }
    }

    fn remember(&mut self, key: Key, value: &[u8], since: Millis) -> &mut Row {
        let sealed = matches!(key, Key::Slice(_)).then(|| decode::<Sealed>(value)).flatten();
        let (bytes, needs) = (value.len() as u64, sealed.map(|slice| slice.needs).unwrap_or_default());
        *self.total(key) += bytes;
        let row = Row { bytes, since, needs, worth: 0.0, source: None, sends: 0 };
        self.rows.entry(key).insert_entry(row).into_mut()
    }

    fn put(&mut self, disk: &mut dyn Disk, key: Key, value: &[u8], now: Millis) -> &mut Row {
        self.remove(disk, key);
        disk.put(Table::Answers, &key.bytes(), value);
        self.remember(key, value, now)
    }

    fn remove(&mut self, disk: &mut dyn Disk, key: Key) {
        if let Some(row) = self.rows.remove(&key) {
            *self.total(key) -= row.bytes;
            disk.delete(Table::Answers, &key.bytes());
        }
    }

    fn get(&self, disk: &dyn Disk, key: Key) -> Option<Vec<u8>> {
        self.rows.get(&key).and_then(|_| disk.get(Table::Answers, &key.bytes()))
    }

    /// Slices and the rest are each sure of half of the `allowance`, and may use what the other leaves.
    fn room_for_slices(&self, allowance: u64) -> u64 {
        allowance - self.other_bytes.min(allowance / 2)
    }

    fn room_for_others(&self, allowance: u64) -> u64 {
        allowance - self.slice_bytes.min(allowance / 2)
    }

    fn slices(&self) -> impl Iterator<Item = Link<'_>> {
        self.rows
            .iter()
            .map_while(|(key, row)| if let Key::Slice(span) = key { Some((*span, &row.needs)) } else { None })
    }

    /// The slices in transit that a peer which `has` those places could be given, in order. `has` rises to all that it
    /// could be given, from the log too.
    fn deliverable(&self, has: &mut Vector, log: &Log) -> Vec<(Span, u64)> {
        let logged = log.items_from(0).filter(|(_, item)| item.sealed).map(|(_, item)| (item.span, &item.needs));
        let spans = follow(has, logged.chain(self.slices())).into_iter();
        spans.filter_map(|span| Some((span, self.rows.get(&Key::Slice(span))?.bytes))).collect()
    }

    /// What to ask of `source` for the peers that this device's log cannot serve. Each is sure of an equal part of the
    /// room, so that one which stays away does not starve the others. A request for no bytes still tells the source of
    /// the need.
    pub fn request(&self, source: DeviceId, log: &Log, allowance: u64) -> Option<Request> {
        let room = self.room_for_slices(allowance);
        let (part, free) = (room / self.needs.active().count().max(1) as u64, room.saturating_sub(self.slice_bytes));
        let wants = self.needs.active().filter(|&(peer, _)| peer != source).map(|(_, need)| {
            let mut need = need.clone();
            let used: u64 = self.deliverable(&mut need.has, log).iter().map(|&(_, bytes)| bytes).sum();
            (used, need)
        });
        let mut wants: Vec<_> = wants.collect();
        wants.sort_by_key(|&(used, _)| used);
        // However many peers there are, each may have one slice.
        let first = |used| if used == 0 { room.min(LARGEST_SLICE_BYTES) } else { 0 };
        let wants = wants.into_iter().map(|(used, need)| (need, free.max(part.saturating_sub(used)).max(first(used))));
        Request::new(wants, log.floor())
    }

    /// `bytes` must have been verified as the slice of that span.
    pub fn put_slice(&mut self, disk: &mut dyn Disk, span: Span, bytes: &[u8], now: Millis) {
        self.put(disk, Key::Slice(span), bytes, now);
    }

    /// The next slice in transit for a peer that `has` those places.
    pub fn next_slice(&self, has: &Vector) -> Option<Span> {
        self.slices().find(|&(span, needs)| !has.has(span) && has.admits(span, needs)).map(|(span, _)| span)
    }

    pub fn slice(&self, disk: &dyn Disk, span: Span) -> Option<Vec<u8>> {
        self.get(disk, Key::Slice(span))
    }

    /// Whether a parcel would fit, in place of any that are worth less.
    pub fn has_room_for_parcel(&self, bytes: u64, worth: f32, allowance: u64) -> bool {
        let lesser = self.rows.iter().filter(|(key, row)| matches!(key, Key::Parcel(_)) && row.worth < worth);
        self.other_bytes + bytes <= self.room_for_others(allowance) + lesser.map(|(_, row)| row.bytes).sum::<u64>()
    }

    pub fn put_parcel(&mut self, disk: &mut dyn Disk, lot: Lot, bytes: &[u8], from: (DeviceId, f32), now: Millis) {
        let row = self.put(disk, Key::Parcel(lot), bytes, now);
        (row.source, row.worth) = (Some(from.0), from.1);
    }

    pub fn has_parcel(&self, lot: Lot) -> bool {
        self.rows.contains_key(&Key::Parcel(lot))
    }

    /// Each with its size, and the device that it came from if that is remembered.
    pub fn parcels(&self) -> impl Iterator<Item = (Lot, u32, Option<DeviceId>)> {
        let parcel = |(key, row): (&Key, &Row)| match key {
            Key::Parcel(lot) => Some((*lot, row.bytes as u32, row.source)),
            _ => None,
        };
        self.rows.iter().filter_map(parcel)
    }

    /// The bytes of a parcel that is about to be sent.
    pub fn send_parcel(&mut self, disk: &dyn Disk, lot: Lot) -> Option<Vec<u8>> {
        self.rows.entry(Key::Parcel(lot)).and_modify(|row| row.sends = row.sends.saturating_add(1));
        self.get(disk, Key::Parcel(lot))
    }

    /// A peer has confirmed a copy. Another shelter may want it too, so it stays, but only until its room is needed.
    pub fn note_delivered(&mut self, lot: Lot) {
        self.rows.entry(Key::Parcel(lot)).and_modify(|row| (row.worth, row.sends) = (-1.0, 0));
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

    pub fn note_placed(&mut self, disk: &mut dyn Disk, id: UpdateId, place: Place, now: Millis) {
        if self.rows.contains_key(&Key::Write(id)) {
            self.remove(disk, Key::Write(id));
            self.put(disk, Key::Placed(id), &encode(&place), now);
        }
    }

    /// Takes out the places that have been given to that device's writes. Until it hears of them, it would hand in the
    /// same writes at every pass, and never its later ones.
    pub fn take_places(&mut self, disk: &mut dyn Disk, writer: DeviceId) -> Vec<(UpdateId, Place)> {
        let its_own = self.rows.keys().filter_map(|key| match key {
            Key::Placed(id) if id.writer.device == writer => Some(*id),
            _ => None,
        });
        let ids: Vec<_> = its_own.collect();
        let take = |id| {
            let place = self.get(disk, Key::Placed(id)).and_then(|row| decode(&row));
            self.remove(disk, Key::Placed(id));
            Some((id, place?))
        };
        ids.into_iter().filter_map(take).collect()
    }

    /// Saves what a peer needs during a contact, since a vehicle may be switched off before the link closes.
    pub fn save_need(&mut self, cx: &mut Context, peer: (DeviceId, Role), has: &Vector, log: &Log) {
        if let Some(needs) = self.needs.if_cut_off(peer, has.clone(), log, cx.now) {
            cx.disk.save(Table::Answers, &Key::Needs.bytes(), &needs);
        }
    }

    /// After a contact: saves the needs, and drops whatever nobody is waiting for. `has_arrived` says that of a parcel.
    pub fn review(&mut self, disk: &mut dyn Disk, log: &Log, now: Millis, has_arrived: impl Fn(Lot) -> bool) {
        self.needs.forget_before(now - KEEP_FOR);
        if self.needs.take_change() {
            disk.save(Table::Answers, &Key::Needs.bytes(), &self.needs);
        }
        if self.rows.is_empty() {
            return;
        }
        let due = self.needs.active().flat_map(|(_, need)| self.deliverable(&mut need.has.clone(), log));
        let due: BTreeSet<_> = due.map(|(span, _)| span).collect();
        let is_done = |key: Key, row: &Row| match key {
            Key::Slice(span) => !due.contains(&span),
            Key::Parcel(lot) if row.sends >= MAX_SENDS || has_arrived(lot) => true,
            Key::Write(_) => false,
            _ => now - row.since >= KEEP_FOR,
        };
        let done: Vec<_> = self.rows.iter().filter(|&(&key, row)| is_done(key, row)).map(|(&key, _)| key).collect();
        done.into_iter().for_each(|key| self.remove(disk, key));
    }

    /// Drops what is worth least, until no more than `allowance` is left.
    pub fn trim(&mut self, disk: &mut dyn Disk, log: &Log, allowance: u64) {
        if self.slice_bytes > self.room_for_slices(allowance) {
            // A slice ranks by how many bytes come before it for the peer that needs it soonest.
            let mut ranks: BTreeMap<_, _> = self.slices().map(|(span, _)| (span, u64::MAX)).collect();
            for (_, need) in self.needs.active() {
                let mut before = 0;
                for (span, bytes) in self.deliverable(&mut need.has.clone(), log) {
                    ranks.entry(span).and_modify(|rank| *rank = before.min(*rank));
                    before += bytes;
                }
            }
            let mut spans: Vec<_> = ranks.keys().copied().collect();
            spans.sort_by_key(|span| (ranks[span], std::cmp::Reverse(self.rows[&Key::Slice(*span)].since)));
            while self.slice_bytes > self.room_for_slices(allowance)
                && let Some(span) = spans.pop()
            {
                self.remove(disk, Key::Slice(span));
            }
        }
        if self.bytes() > allowance {
            let worth = |key: &Key| if matches!(key, Key::Parcel(_)) { self.rows[key].worth } else { f32::MAX };
            let mut others: Vec<_> =
                self.rows.keys().copied().filter(|key| !matches!(key, Key::Slice(_) | Key::Write(_))).collect();
            others.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
            while self.bytes() > allowance
                && let Some(key) = others.pop()
            {
                self.remove(disk, key);
            }
        }
        assert!(self.bytes() <= allowance, "all that `bytes` counts can be dropped");
    }
}
