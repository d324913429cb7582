//! Fetching slices again for a peer that has fallen behind what this device still has.
//!
//! A small device that fills up lets go of the summaries that three shelters have. A peer that lacks one of them can be
//! given nothing that came after it, and this device may be its only source: a shelter's one vehicle, or the hub of the
//! one camp where two routes meet. So the device remembers how far that peer had got, and fetches the rest from others,
//! as much at a time as it has room for. If they have let go of it too, they do the same for this device, and so the
//! request travels until it reaches a shelter.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;

use crate::link::message::{Bond, Trade};
use crate::log::{Item, Position};
use crate::rows::Rows;
use crate::vector::{Place, Span, Vector};
use crate::{LinkId, Millis, Replica};

const KEY: &[u8] = b"backfill";
const WATCHED_KEY: &[u8] = b"behind";
/// A peer that has not been met for this long is taken to be off the route.
const REMEMBER_FOR: Millis = Millis::hours(7 * 24);
/// The slices that are fetched again take at most one part in this many of the disk.
const SHARE: u64 = 5;

/// The peers that are behind the floor, and how far each had got in the streams that it lacks.
pub(crate) struct Backfill {
    /// Those for which slices are fetched, each with when it was last met.
    helped: BTreeMap<DeviceId, (Millis, Vector)>,
    /// Those that may yet catch up elsewhere, each with the start of the contact at which it had got so far.
    watched: BTreeMap<DeviceId, (Millis, Vector)>,
}

impl Backfill {
    pub fn open(disk: &dyn Disk) -> Self {
        let load = |key| disk.load(Table::State, key).unwrap_or_default();
        Self { helped: load(KEY), watched: load(WATCHED_KEY) }
    }

    /// A vehicle or a hub that is behind usually catches up elsewhere, as a new one does at its first shelter.
    /// Returns whether this one has made no progress in some stream since an earlier contact.
    fn watch(&mut self, disk: &mut dyn Disk, peer: DeviceId, reached: &Vector, contact: Millis) -> bool {
        let (since, mut stuck) = self.watched.get(&peer).cloned().unwrap_or_default();
        let lacked: BTreeMap<_, _> = reached.iter().collect();
        stuck.retain(|stream, n| lacked.get(&stream) == Some(&n));
        if stuck.is_empty() {
            self.watched.insert(peer, (contact, reached.clone()));
            disk.save(Table::State, WATCHED_KEY, &self.watched);
        }
        !stuck.is_empty() && since != contact
    }

    fn help(&mut self, disk: &mut dyn Disk, peer: DeviceId, reached: Vector, now: Millis) {
        self.helped.insert(peer, (now, reached));
        disk.save(Table::State, KEY, &self.helped);
    }

    fn forget(&mut self, disk: &mut dyn Disk, peer: DeviceId) {
        for (key, peers) in [(KEY, &mut self.helped), (WATCHED_KEY, &mut self.watched)] {
            if peers.remove(&peer).is_some() {
                disk.save(Table::State, key, peers);
            }
        }
    }
}

impl Replica {
    /// The peer and its role, if this is a link by which slices travel from one camp to another.
    fn peer_on_route(&self, id: LinkId) -> Option<(DeviceId, Role)> {
        let peer = self.peer(id)?;
        let is_stop = self.me.role.is_vehicle() && peer.role == Role::Shelter;
        (is_stop || (peer.bond == Bond::Far && !self.is_on_foot(id))).then_some((peer.device, peer.role))
    }

    /// A peer has said how far its log has got, or which slices it wants again.
    pub(super) fn note_progress(&mut self, id: LinkId) {
        let (Some((peer, role)), Some(exchange)) = (self.peer_on_route(id), self.exchanges.get(&id)) else { return };
        let mut has = exchange.confirmed.clone();
        exchange.wanted_again.iter().for_each(|place| has.lower(place.stream, place.n.saturating_sub(1)));
        let reached: Vector =
            self.log.floor().beyond(&has).iter().map(|(stream, _)| (stream, has.get(stream))).collect();
        let contact = self.links.get(&id).map_or(self.now, |link| link.opened);
        let (backfill, disk) = (&mut self.backfill, &mut *self.disk);
        if reached.is_empty() {
            backfill.forget(disk, peer);
        } else if role == Role::Shelter
            || backfill.helped.contains_key(&peer)
            || backfill.watch(disk, peer, &reached, contact)
        {
            backfill.help(disk, peer, reached, self.now);
        }
    }

    /// The peers that are being helped, and how far each had got in the streams that it lacks.
    fn helped(&self) -> impl Iterator<Item = (DeviceId, &Vector)> {
        let peers = self.backfill.helped.iter();
        let current = peers.filter(|&(&peer, &(met, _))| self.now - met < REMEMBER_FOR && !self.roll.is_lost(peer));
        current.map(|(&peer, (_, reached))| (peer, reached))
    }

    /// The places under the floor that some peer lacks, each with that peer.
    fn lacked_spans(&self) -> impl Iterator<Item = (DeviceId, Span)> {
        let reached = self.helped().flat_map(|(peer, reached)| reached.iter().map(move |end| (peer, end)));
        reached
            .map(|(peer, (stream, n))| (peer, Span { stream, first: n + 1, last: self.log.floor().get(stream) }))
            .filter(|(_, span)| span.first <= span.last)
    }

    fn is_lacked(&self, span: Span) -> bool {
        self.lacked_spans().any(|(_, lacked)| lacked.stream == span.stream && lacked.first <= span.last)
    }

    /// The slices that a peer which has `reached` those places could be given now.
    fn deliverable(&self, reached: &Vector) -> Vec<(Position, &Item)> {
        let mut has = self.log.vector().clone();
        reached.iter().for_each(|(stream, n)| has.lower(stream, n));
        let mut found = Vec::new();
        // A slice that was put back comes after those that need it, so one walk may not find them all.
        loop {
            let before = found.len();
            for (position, item) in self.log.items_from(0) {
                if !has.has(item.span) && has.admits(item.span, &item.needs) {
                    has.raise(item.span.stream, item.span.last);
                    found.push((position, item));
                }
            }
            if found.len() == before {
                return found;
            }
        }
    }

    /// Slices that no peer can take yet do not count, or they would keep out the earlier ones that they wait for.
    fn has_room_to_backfill(&self) -> bool {
        let ready: BTreeMap<_, _> = self.helped().flat_map(|(_, reached)| self.deliverable(reached)).collect();
        let fetched = ready.into_values().filter(|item| item.is_put_back());
        !self.is_full() && fetched.map(|item| u64::from(item.bytes)).sum::<u64>() < self.disk.capacity() / SHARE
    }

    pub(crate) fn would_backfill(&self, span: Span) -> bool {
        self.is_lacked(span) && self.has_room_to_backfill()
    }

    /// The places from which a peer should send its slices again. It is not asked for what it lacks itself.
    pub(super) fn backfill_from(&self, id: LinkId) -> Vec<Place> {
        let Some((source, _)) = self.peer_on_route(id) else { return Vec::new() };
        let for_others = self.lacked_spans().filter(|&(peer, _)| peer != source);
        let missing: Vec<_> = for_others.filter_map(|(_, span)| self.log.first_missing(span)).collect();
        if !missing.is_empty() && self.has_room_to_backfill() { missing } else { Vec::new() }
    }

    /// Once there is no more to fetch, or no room for it, the rest of the contact is better spent on news.
    pub(super) fn review_backfill(&mut self, id: LinkId) {
        let is_following = |exchange: &super::Exchange| exchange.is_backfilling && exchange.following.is_some();
        if self.exchanges.get(&id).is_some_and(is_following) && self.backfill_from(id).is_empty() {
            let follow = self.follow(id);
            self.send(id, Trade::Follow(follow));
        }
    }
}
