//! Fetching slices again for a peer that has fallen behind what this device still has.
//!
//! A small device that fills up lets go of the summaries that three shelters have. A peer that lacks one of them can be
//! given nothing that came after it, and this device may be its only source: a shelter's one vehicle, or the hub of the
//! one camp where two routes meet. So the device remembers how far that peer had got, and fetches the rest from others,
//! as much at a time as it has room for. If they have let go of it too, they do the same for this device, and so the
//! request travels until it reaches a shelter. The device's own news comes first, in each contact and on its disk.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;

use crate::link::message::{Bond, Trade};
use crate::log::Item;
use crate::room::Use;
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
        // A handheld or a drone skips what its carriers have let go of, which is far quicker than having it fetched.
        let mut has = if role >= Role::Truck { &exchange.confirmed } else { self.log.floor() }.clone();
        exchange.wanted_again.iter().for_each(|place| has.lower(place.stream, place.n.saturating_sub(1)));
        let reached: Vector =
            self.log.floor().beyond(&has).iter().map(|(stream, _)| (stream, has.get(stream))).collect();
        let contact = self.links.get(&id).map_or(self.cx.now, |link| link.opened);
        let (backfill, disk) = (&mut self.backfill, &mut *self.cx.disk);
        if reached.is_empty() {
            backfill.forget(disk, peer);
        } else if role == Role::Shelter
            || backfill.helped.contains_key(&peer)
            || backfill.watch(disk, peer, &reached, contact)
        {
            backfill.help(disk, peer, reached, self.cx.now);
        }
    }

    /// The peers that are being helped, and how far each had got in the streams that it lacks. People are waiting at a
    /// shelter, so carriers have their turn only while no shelter is behind.
    fn helped(&self) -> impl Iterator<Item = (DeviceId, &Vector)> {
        let peers = self.backfill.helped.iter();
        let current = peers.filter(|&(&peer, &(met, _))| self.cx.now - met < REMEMBER_FOR && !self.roll.is_lost(peer));
        let is_shelter = |peer| self.is_a_shelter(peer);
        let only_shelters = current.clone().any(|(&peer, _)| is_shelter(peer));
        current.map(|(&peer, (_, reached))| (peer, reached)).filter(move |&(peer, _)| is_shelter(peer) == only_shelters)
    }

    /// The places under the floor that some peer lacks, each with that peer.
    fn lacked_spans(&self) -> impl Iterator<Item = (DeviceId, Span)> {
        let reached = self.helped().flat_map(|(peer, reached)| reached.iter().map(move |end| (peer, end)));
        reached
            .map(|(peer, (stream, n))| (peer, Span { stream, first: n + 1, last: self.log.floor().get(stream) }))
            .filter(|(_, span)| span.first <= span.last)
    }

    /// The slices that a peer which has `reached` those places could be given now.
    fn deliverable(&self, reached: &Vector) -> Vec<&Item> {
        let mut has = self.log.vector().clone();
        reached.iter().for_each(|(stream, n)| has.lower(stream, n));
        let mut found = Vec::new();
        // A slice that was put back comes after those that need it, so one walk may not find them all.
        loop {
            let before = found.len();
            for (_, item) in self.log.items_from(0) {
                if !has.has(item.span) && has.admits(item.span, &item.needs) {
                    has.raise(item.span.stream, item.span.last);
                    found.push(item);
                }
            }
            if found.len() == before {
                return found;
            }
        }
    }

    /// The peers draw on one share, and often lack the same slices. Each is sure of an equal part of it, so that one
    /// which stays away does not starve the others. Slices that no peer can take yet do not count, or they would keep
    /// out the earlier ones that they wait for.
    fn peers_with_room(&self) -> BTreeSet<DeviceId> {
        if self.is_full() && !self.can_backfill_from_reserve(0) {
            return BTreeSet::new();
        }
        let fetched = |reached| -> BTreeMap<_, _> {
            let put_back = self.deliverable(reached).into_iter().filter(|item| item.is_put_back());
            put_back.map(|item| (item.span, u64::from(item.bytes))).collect()
        };
        let by_peer: Vec<_> = self.helped().map(|(peer, reached)| (peer, fetched(reached))).collect();
        let for_any: BTreeMap<_, _> = by_peer.iter().flat_map(|(_, slices)| slices).collect();
        let share = self.cx.disk.capacity() / SHARE;
        let (is_spent, part) = (for_any.into_values().sum::<u64>() >= share, share / by_peer.len().max(1) as u64);
        let with_room = by_peer.iter().filter(|(_, slices)| !is_spent || slices.values().sum::<u64>() < part);
        with_room.map(|&(peer, _)| peer).collect()
    }

    /// A vehicle can be full of slices that it may not let go until a shelter has them, which first needs older ones.
    /// So it lends those some of the room that it keeps for its crew's writes. It holds a twelfth of the disk back,
    /// since the crew is promised a sixteenth, and writes take more room than their bytes.
    pub(crate) fn can_backfill_from_reserve(&self, bytes: u64) -> bool {
        self.is_catching_up_a_shelter() && self.fits(Use::Notice, bytes + self.cx.disk.capacity() / 12)
    }

    pub(super) fn is_catching_up_a_shelter(&self) -> bool {
        self.me.role.is_vehicle() && self.helped().any(|(peer, _)| self.is_a_shelter(peer))
    }

    fn is_a_shelter(&self, device: DeviceId) -> bool {
        self.roll.get(device).is_some_and(|claims| claims.role == Role::Shelter)
    }

    /// The peers that lack some of this slice, or of what comes before it in its stream.
    fn peers_lacking(&self, span: Span) -> impl Iterator<Item = DeviceId> {
        let lacks = move |lacked: &Span| lacked.stream == span.stream && lacked.first <= span.last;
        self.lacked_spans().filter(move |(_, lacked)| lacks(lacked)).map(|(peer, _)| peer)
    }

    pub(crate) fn would_backfill(&self, span: Span) -> bool {
        let lacking: BTreeSet<_> = self.peers_lacking(span).collect();
        !lacking.is_empty() && !lacking.is_disjoint(&self.peers_with_room())
    }

    /// The places from which a peer should send its slices again, each with the device that lacks it. The peer is not
    /// asked for what it lacks itself.
    pub(super) fn backfill_from(&self, id: LinkId) -> Vec<(DeviceId, Place)> {
        let is_able = self.exchanges.get(&id).is_some_and(|exchange| !exchange.cannot_backfill);
        let Some((source, _)) = self.peer_on_route(id).filter(|_| is_able) else { return Vec::new() };
        let with_room = self.peers_with_room();
        let for_others = self.lacked_spans().filter(|(peer, _)| *peer != source && with_room.contains(peer));
        for_others.filter_map(|(peer, span)| Some((peer, self.log.first_missing(span)?))).collect()
    }

    /// Once there is no more to fetch for some device, or no room for it, the rest of the contact goes to the others,
    /// and to news.
    pub(super) fn review_backfill(&mut self, id: LinkId) {
        let Some(asked_for) = self.backfilling_for(id) else { return };
        if !asked_for.is_subset(&self.backfill_from(id).into_iter().map(|(peer, _)| peer).collect()) {
            self.follow_again(id);
        }
    }

    /// An earlier release sends nothing that comes after a slice which it is asked for again, and no longer has.
    pub(super) fn ask_for_withheld_news(&mut self, id: LinkId) {
        if self.backfilling_for(id).is_some() && !self.log.vector().covers(&self.exchanges[&id].confirmed) {
            self.exchanges.entry(id).and_modify(|exchange| exchange.cannot_backfill = true);
            self.follow_again(id);
        }
    }

    fn backfilling_for(&self, id: LinkId) -> Option<&BTreeSet<DeviceId>> {
        let exchange = self.exchanges.get(&id).filter(|exchange| exchange.following.is_some())?;
        Some(&exchange.backfilling_for).filter(|peers| !peers.is_empty())
    }

    fn follow_again(&mut self, id: LinkId) {
        let follow = self.follow(id);
        self.send(id, Trade::Follow(follow));
    }

    /// Slices that were fetched again stand at the end of the log, where they could not be let go before all the news.
    /// So they go as soon as no peer is waiting for them.
    pub(crate) fn drop_backfilled(&mut self) {
        let is_done = |item: &Item| {
            item.is_put_back() && self.log.floor().has(item.span) && self.peers_lacking(item.span).next().is_none()
        };
        let done = self.log.items_from(0).filter(|(_, item)| is_done(item));
        let mut done: Vec<_> = done.map(|(position, item)| (position, item.span)).collect();
        if !done.is_empty() {
            self.find_sheltered();
            let is_safe = |span| self.is_sheltered(span) || self.is_safe_elsewhere(span, self.me.role);
            done.retain(|&(_, span)| is_safe(span) && !self.hold.has_any_of(span));
            self.log.remove_slices(&mut *self.cx.disk, done.into_iter().map(|(position, _)| position));
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_peer_that_sends_no_news_while_it_is_asked_for_old_slices_is_asked_for_the_news_alone() {
        let (laptop, truck) = (0, 1);
        let mut bed = Testbed::new(&[Shelter, Truck]);
        let contact = bed.connect(truck, laptop);
        bed.run(contact, Millis::seconds(2), |_| false);
        let (at_truck, at_laptop) = (contact.0[0].1, contact.0[1].1);

        // The laptop plays an earlier release, whose feed has stopped at a slice that it no longer has.
        bed.devices[laptop].exchanges.get_mut(&at_laptop).unwrap().feeding = None;
        bed.devices[truck].exchanges.get_mut(&at_truck).unwrap().backfilling_for.insert(DeviceId(9));
        let news = bed.create(laptop, json!({ "name": "Ana Ruiz" }));
        bed.devices[laptop].seal_all();
        bed.run(contact, Millis::seconds(2), |_| false);
        assert!(!bed.devices[truck].log.heads().has(news));

        bed.devices[laptop].send(at_laptop, Trade::Drained);
        bed.run(contact, Millis::seconds(2), |_| false);
        assert!(bed.devices[truck].log.heads().has(news));
    }
}
