//! Who is a camp's hub, and whom to dial.
//!
//! Nothing that is promised rests on there being one hub. Two hubs in a camp make two streams, which
//! costs some bytes until one steps down. A device gives up the hub that it has, or is, only once a better one has
//! answered a handshake.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use floodline_fleet::{Claims, Role};
use floodline_record::DeviceId;
use rand_chacha::rand_core::RngCore;

use crate::camp::beacon::Beacon;
use crate::camp::discovery::{Hearing, Neighbour, SECOND_DIALLER_WAITS};
use crate::camp::join_queue::{LISTEN_FOR, time_to_clear};
use crate::camp::repeater::HUB_ANSWERS_WITHIN;
use crate::context::Context;
use crate::link::fault::Fault;
use crate::link::message::Bond;
use crate::link::{LOCAL, Link, PONG_WITHIN, refusal};
use crate::timers::Timer;
use crate::{Action, Address, LinkId, Millis, Replica};

/// A better hub from another camp may only be passing, so it must be heard for this long.
const STAY: Millis = Millis::seconds(45);
/// The same if it has room and the camp's own hub has none. It may be the only way out for the members' writes.
const STAY_FOR_A_FULL_CAMP: Millis = Millis::seconds(5);
/// Of two hubs in one camp, the lesser is given this long to step down before others act on there being two.
const STEP_DOWN_WITHIN: Millis = Millis::seconds(3);
/// A hub that is heard through a repeater may be about to be heard directly.
const DIRECT_FIRST: Millis = Millis(500);
/// A device that has dialled a hub looks for another if not a byte has come back in this long.
const FIRST_WORD_WITHIN: Millis = Millis::seconds(8);
/// Vehicles that meet have this long to link to the first of them, and to say so in their beacons.
const VEHICLES_LINK_WITHIN: Millis = Millis::seconds(10);
/// A device seals a longer backlog than this before it brings it to a hub. A segment and its bundles take less than half
/// the bytes of loose entries, and two signatures stand for all of theirs.
const WORTH_SEALING: usize = 16;
/// So that a beacon fits in a small datagram.
const MAX_LINKED: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Duty {
    /// Listening for a hub, and becoming one at this time if none is heard.
    Searching {
        until: Millis,
    },
    Hub,
    Member {
        link: LinkId,
        address: Address,
    },
    /// A vehicle. It is its own hub, and nobody else's.
    Carrier,
}

/// An address that is worth dialling, from some time on.
struct Dial {
    address: Address,
    bond: Bond,
    at: Millis,
}

/// How many of these neighbours are hubs that are heard directly.
fn count_hubs<'a>(neighbours: impl Iterator<Item = (Address, &'a Neighbour)>) -> usize {
    neighbours.filter(|(_, heard)| heard.beacon.hops == 0 && !heard.beacon.role.is_vehicle()).count()
}

impl Duty {
    /// The beacon by which this member reaches its hub.
    pub(crate) fn hub_beacon<'a>(&self, hearing: &'a Hearing) -> Option<&'a Beacon> {
        let Duty::Member { address, .. } = self else { return None };
        hearing.neighbours.get(address).map(|hub| &hub.beacon)
    }

    pub(crate) fn has_unfit_hub(&self, hearing: &Hearing) -> bool {
        self.hub_beacon(hearing).is_some_and(|hub| !hub.fit)
    }

    /// Whether this device gives writes their positions.
    pub(crate) fn is_sequencing(&self) -> bool {
        matches!(self, Duty::Hub | Duty::Carrier)
    }

    pub(crate) fn welcomes(&self, is_read_only: bool, bond: Bond, role: Role) -> bool {
        match bond {
            _ if is_read_only => bond == Bond::Handover,
            Bond::Camp => *self == Duty::Hub && !role.is_vehicle(),
            Bond::Thin => true,
            Bond::Far | Bond::Handover => self.is_sequencing(),
            // Any of a hub's members may have told the dialler that its own hub is revoked.
            Bond::Aside => self.is_sequencing(),
        }
    }
}

fn preference(me: &Claims, hub: &Neighbour) -> impl Ord + use<> {
    (!hub.is_doubted(), hub.beacon.suitability(me.camp))
}

pub(crate) fn reconsider(cx: &mut Context) {
    cx.timers.set(Timer::Duty, cx.now);
}

impl Replica {
    fn beacon(&self) -> Beacon {
        let (device, role, camp) = (self.me.device, self.me.role, self.me.camp);
        let has_lagged_since = |time| self.past.is_lagging(self.log.vector(), time);
        let is_lagging = has_lagged_since(self.cx.now) && has_lagged_since(self.cx.now - self.hub.time_to_hand_over());
        let fit = role.is_vehicle() || !(self.is_full() || is_lagging);
        let is_centre =
            |link: &Link| link.address.is_none() && link.peer.as_ref().is_some_and(|peer| peer.role.is_vehicle());
        let attended = if role.is_vehicle() { self.links.values().any(is_centre) } else { self.hub.has_members() };
        let shuns = self.hearing.revoked_in_range(&self.membership).map(|hub| hub.device);
        let short_handed = !role.is_vehicle() && self.hub.is_short_handed(self.cx.now, &self.links);
        let (is_read_only, linked) = (false, self.linked_hubs());
        Beacon { device, role, camp, fit, attended, shuns, short_handed, is_read_only, linked, hops: 0 }
    }

    fn linked_hubs(&self) -> Vec<DeviceId> {
        if self.districts.is_headquarters() {
            // Each camp's hub lists it. Its own list would change with every link, and thousands of devices would hear that.
            let others = self.membership.headquarters().iter().map(|(device, _)| device);
            return others.filter(|&other| self.links.with(other).next().is_some()).take(MAX_LINKED).collect();
        }
        let is_vehicle = |device| self.membership.get(device).is_some_and(|claims| claims.role.is_vehicle());
        // The members of a hub that has hung do not notice while they are idle, unless a vehicle's beacon leaves it out.
        let is_answering = |id| !(self.me.role.is_vehicle() && self.links.is_silent(self.cx.now, id, PONG_WITHIN));
        let links = self.links.iter().filter(|&(&id, _)| is_answering(id)).map(|(_, link)| link);
        let links = links.filter(|link| (link.address.is_some() && link.pacer.is_none()) || link.is_far());
        let hubs = links.filter_map(|link| {
            let is_listed =
                |&peer: &DeviceId| !is_vehicle(peer) || (self.me.role.is_vehicle() && link.address.is_some());
            self.hearing.expected_peer(self.cx.now, link).filter(is_listed)
        });
        // Members would otherwise keep dialling a headquarters for a hub that has spent its budget.
        let ignored = self.membership.headquarters().iter().filter(|_| self.hearing.ignores_headquarters);
        hubs.chain(ignored.map(|(device, _)| device)).collect::<BTreeSet<_>>().into_iter().take(MAX_LINKED).collect()
    }

    /// Those who would make the best hub wait least.
    pub(crate) fn search_for_hub(&mut self) {
        let (least, spread) = match self.me.role {
            Role::Shelter => (200, 300),
            _ if self.keeper => (1500, 2000),
            _ if !self.log.vector().is_empty() => (4000, 2000),
            _ => (7000, 6000),
        };
        let unfit = if self.beacon().fit { 0 } else { 13_000 };
        let wait = Millis(unfit + least + self.cx.rng.next_u64() % spread);
        self.duty = Duty::Searching { until: self.cx.now + wait };
        self.attach(Some(LOCAL));
        reconsider(&mut self.cx);
    }

    pub(crate) fn choose_duty(&mut self) {
        match self.duty {
            Duty::Searching { until } => self.join_or_claim(until),
            Duty::Member { link, .. } => self.watch_hub(link),
            Duty::Hub | Duty::Carrier => {}
        }
        if self.past.is_lagging(self.log.vector(), self.cx.now) && self.duty == Duty::Hub && self.beacon().fit {
            self.cx.timers.set(Timer::Duty, self.cx.now + Millis::seconds(1));
        }
        self.hearing.announce_membership(&mut self.cx, &self.membership, self.duty, &self.links);
        self.repeating.review(
            &mut self.cx,
            &self.membership,
            self.duty,
            &mut self.hearing,
            &mut self.links,
            &mut self.tunnels,
        );
        self.try_a_better_hub();
        self.far_dials().into_iter().for_each(|dial| self.dial(dial));
        self.aside_dials().into_iter().for_each(|dial| self.dial(dial));
        let givers = self.hearing.listed_givers(&self.membership).filter(|_| self.duty.is_sequencing());
        let givers = givers.filter(|&(address, _)| !self.links.is_dialling(address));
        let dials = givers.map(|(address, heard)| Dial { address, bond: Bond::Handover, at: heard.next_try });
        Vec::from_iter(dials).into_iter().for_each(|dial| self.dial(dial));
        let hears_a_vehicle = self.hearing.audible(&self.membership).any(|(_, heard)| heard.beacon.role.is_vehicle());
        let is_silenced = self.join_queue.calls_for_silence(self.cx.now, hears_a_vehicle);
        let beacon = match self.duty {
            Duty::Hub if is_silenced && !self.hub.has_members() && !self.better_hubs().is_empty() => None,
            Duty::Hub | Duty::Carrier => Some(self.beacon()),
            Duty::Searching { .. } | Duty::Member { .. } => self.repeating.repeated_beacon(
                self.cx.now,
                &self.membership,
                self.duty,
                &self.hearing,
                &self.links,
                &self.tunnels,
            ),
        };
        if self.hearing.announced != beacon {
            self.cx
                .actions
                .push(Action::Beacon(beacon.as_ref().map(|beacon| beacon.seal(&self.membership.fleet, self.cx.wire))));
            self.hearing.announced = beacon;
        }
    }

    fn join_or_claim(&mut self, until: Millis) {
        let best = self
            .hearing
            .hubs(&self.membership, &self.me)
            .filter(|(_, hub)| !hub.is_doubted())
            .max_by_key(|(_, hub)| preference(&self.me, hub));
        match best.map(|(address, hub)| (address, hub.next_try.max(self.join_queue.turn()))) {
            Some((address, next_try)) if next_try <= self.cx.now => {
                self.attach(None);
                let link = self.open_link(Some((address, Bond::Camp)));
                self.join_queue.note_dial(self.cx.now, &mut self.cx.rng);
                self.duty = Duty::Member { link, address };
                self.cx.timers.set(Timer::Unanswered(link), self.cx.now + HUB_ANSWERS_WITHIN);
            }
            Some((_, next_try)) => self.cx.timers.set(Timer::Duty, next_try),
            None if self.cx.now >= until => self.claim(),
            None => self.cx.timers.set(Timer::Duty, until),
        }
    }

    fn claim(&mut self) {
        self.duty = Duty::Hub;
        self.keeper = true;
        self.took_office();
    }

    fn watch_hub(&mut self, link: LinkId) {
        let is_its =
            |hub: &&Beacon| self.links.peer(link).is_none_or(|peer| (peer.device, peer.role) == (hub.device, hub.role));
        let Some(hub) = self.duty.hub_beacon(&self.hearing).filter(is_its) else { return self.hang_up(link) };
        let (device, merit) = (hub.device, hub.merit());
        if let Some(dialled) = self.links.get(&link).filter(|link| link.received == 0).map(|link| link.opened) {
            if self.cx.now - dialled < FIRST_WORD_WITHIN {
                return self.cx.timers.set(Timer::Duty, dialled + FIRST_WORD_WITHIN);
            }
            // The dial goes on, and the device still joins that hub if it answers after all.
            self.hearing.doubt(device);
            self.search_for_hub();
        } else if self.keeper && self.beacon().merit() > merit && self.exchanges.has_caught_up_with(&self.log, link) {
            self.hang_up_all();
            self.claim();
        }
    }

    /// The hubs that this device would rather have than what it has, each with the time from which it would.
    fn better_hubs(&self) -> Vec<(Address, &Neighbour, Millis)> {
        let own = (self.duty == Duty::Hub).then(|| self.beacon());
        let present = own.as_ref().or_else(|| self.duty.hub_beacon(&self.hearing));
        let when = |heard: &Neighbour| {
            let (other, Some(present)) = (&heard.beacon, present) else {
                return matches!(self.duty, Duty::Searching { .. }).then_some(heard.since);
            };
            if other.device == present.device {
                return (other.hops < present.hops).then_some(heard.since);
            }
            // A member goes where its hub would go, if its hub could hear that far.
            let grace = match &own {
                Some(own) if own.attended => Millis(0),
                Some(_) => LISTEN_FOR,
                None => STEP_DOWN_WITHIN,
            };
            let stay = match other.camp == present.camp {
                true => Millis(0),
                false if other.fit && !present.fit => STAY_FOR_A_FULL_CAMP,
                false => STAY,
            };
            (other.rank() > present.rank() && other.admits(present.role, present.camp))
                .then_some(heard.since + grace + stay)
        };
        self.hearing
            .hubs(&self.membership, &self.me)
            .filter_map(|(address, heard)| Some((address, heard, when(heard)?)))
            .collect()
    }

    /// Dials a better hub, and carries on as it is until that one answers.
    fn try_a_better_hub(&mut self) {
        let is_due = self.better_hubs().iter().any(|&(_, _, when)| when <= self.cx.now);
        let hubs = is_due.then(|| count_hubs(self.hearing.audible(&self.membership)));
        self.join_queue.review(self.cx.now, hubs, &mut self.cx.rng);
        let queued_until = self.join_queue.queued_until(self.cx.now);
        if let Some(until) = queued_until {
            self.cx.timers.set(Timer::Duty, until);
        }

        if self.better_hubs().is_empty() {
            return;
        }
        // In a crowd, a dial that is slow or has failed says more about the radio than about the hub.
        let is_trial = |link: &&Link| link.is_joining() && link.certified.is_none();
        if self
            .links
            .values()
            .filter(is_trial)
            .any(|link| queued_until.is_some() || self.hearing.expected_peer(self.cx.now, link).is_some())
        {
            return;
        }
        let mut better = self.better_hubs();
        better.retain(|&(address, ..)| !self.links.values().any(|it| it.is_joining() && it.address == Some(address)));
        if queued_until.is_some() {
            better = Vec::from_iter(better.into_iter().max_by_key(|(_, hub, _)| hub.beacon.suitability(self.me.camp)));
        }
        let turn = self.join_queue.turn();
        let timed = better.into_iter().map(|(address, hub, when)| (address, hub, when.max(hub.next_try).max(turn)));
        // A hub that has only just been heard is worth waiting for, if it is better than those that may be dialled now.
        let soon = self.cx.now + LISTEN_FOR;
        let next = timed.min_by_key(|&(_, hub, at)| {
            let is_backing_off = hub.has_failed() && at > self.cx.now;
            (at.max(soon), is_backing_off, Reverse(preference(&self.me, hub)))
        });
        match next.map(|(address, _, at)| (address, at)) {
            Some((address, at)) if at <= self.cx.now => {
                self.open_link(Some((address, Bond::Camp)));
                self.join_queue.note_dial(self.cx.now, &mut self.cx.rng);
                reconsider(&mut self.cx);
            }
            Some((_, at)) => self.cx.timers.set(Timer::Duty, at),
            None => {}
        }
    }

    /// A hub that was dialled has proved who it is, so this device becomes its member, if it still would.
    pub(crate) fn join(&mut self, id: LinkId, address: Address) -> Result<(), Fault> {
        let mut own = self.log.vector().clone();
        own.retain(|stream, _| stream.0.device == self.me.device);
        if self.log.loose_spans().filter(|span| own.has(*span)).nth(WORTH_SEALING).is_some() {
            self.sealer.seal(crate::camp::sealer::parts!(self), &own);
            self.sealer.hurry(crate::camp::sealer::parts!(self));
        }
        match self.duty {
            Duty::Member { link, .. } if link == id => return Ok(()),
            _ if !self.better_hubs().iter().any(|&(better, ..)| better == address) => return Err(Fault::OutOfTurn),
            Duty::Member { link, .. } => self.hang_up(link),
            Duty::Hub => self.hang_up_all_but(id),
            Duty::Searching { .. } | Duty::Carrier => {}
        }
        self.attach(None);
        self.duty = Duty::Member { link: id, address };
        reconsider(&mut self.cx);
        Ok(())
    }

    pub(crate) fn hang_up_all(&mut self) {
        self.hang_up_all_but(LOCAL);
    }

    fn hang_up_all_but(&mut self, kept: LinkId) {
        let others: Vec<_> = self.links.keys().copied().filter(|&link| link != kept).collect();
        others.into_iter().for_each(|link| self.hang_up(link));
    }

    /// The hubs and vehicles that a hub or a vehicle should link to, each by the best way that is left.
    fn far_dials(&self) -> Vec<Dial> {
        let is_queued = self.join_queue.queued_until(self.cx.now).is_some() && !self.better_hubs().is_empty();
        if !self.duty.is_sequencing() || is_queued {
            return Vec::new();
        }
        // A hub that is going to step down links only to its successor, so that n hubs make n links and not n².
        let successors = self.better_hubs().into_iter().map(|(_, hub, _)| hub).filter(|hub| !hub.is_doubted());
        let successor = successors.max_by_key(|hub| preference(&self.me, hub)).map(|hub| hub.beacon.device);
        // Vehicles that wait together all link to one of them, and a newcomer to that one, so that nothing crosses twice.
        let vehicles = self
            .hearing
            .audible(&self.membership)
            .filter(|(_, heard)| heard.beacon.role.is_vehicle() && !heard.is_doubted());
        let first_vehicle = vehicles.map(|(_, heard)| heard).max_by_key(|heard| heard.beacon.rank());
        let is_first = |heard: &Neighbour| first_vehicle.is_none_or(|first| heard.beacon.rank() >= first.beacon.rank());
        // One that has still not linked to it by this time is out of its range, and needs a link of its own.
        let stray_from = |heard: &Neighbour| {
            let first = first_vehicle.filter(|first| !heard.beacon.linked.contains(&first.beacon.device))?;
            let is_to_first = |link: &&Link| self.hearing.expected_peer(self.cx.now, link) == Some(first.beacon.device);
            let own_link = self.links.values().find(is_to_first).map(|link| link.opened);
            let since = if first.has_failed() { first.since } else { own_link? };
            Some(since.max(heard.since) + VEHICLES_LINK_WITHIN)
        };
        let (own, is_vehicle) = (self.beacon(), self.me.role.is_vehicle());
        let is_headquarters = |beacon: &Beacon| self.membership.is_headquarters(beacon.device);
        let is_wanted = |heard: &Neighbour| match (is_vehicle, heard.beacon.role.is_vehicle()) {
            // Most of those who reach a headquarters are behind NAT, so it leaves the dialling to them.
            _ if is_headquarters(&own) && !is_headquarters(&heard.beacon) => false,
            (true, false) => true,
            (true, true) => (is_first(heard) || stray_from(heard).is_some()) && heard.beacon.rank() > own.rank(),
            (false, false) => successor.is_none_or(|successor| successor == heard.beacon.device),
            // A vehicle dials first, but cannot reach a laptop that is behind NAT.
            (false, true) => own.role == Role::Shelter && heard.beacon.hops == 0,
        };
        // Of two hubs, the one with the higher number dials first. One that is heard through a repeater may not hear
        // this one, and is not waited for.
        let dials_first = |heard: &Neighbour| {
            is_vehicle
                || (heard.beacon.device < own.device && !heard.beacon.role.is_vehicle())
                || heard.beacon.hops > 0
                || (is_headquarters(&heard.beacon) && !is_headquarters(&own))
        };
        let is_served = |heard: &Neighbour| {
            let mut links = self.links.values().filter(|link| link.is_far() || link.is_joining());
            let is_shorter = |link: &Link| link.is_relayed() && heard.beacon.hops == 0 && !heard.has_failed();
            // A direct link that is still open when its device is heard at a new address is from before a restart.
            // A link that the other end had to make, as from behind NAT, is not replaced by one that may be impossible.
            let is_stale = |link: &Link| {
                let is_theirs =
                    link.address.is_none() && (!dials_first(heard) || heard.has_failed() || link.opened >= heard.since);
                heard.beacon.hops == 0 && link.is_far() && !link.is_relayed() && !is_theirs
            };
            links.any(|link| {
                self.hearing.expected_peer(self.cx.now, link) == Some(heard.beacon.device)
                    && !is_shorter(link)
                    && !is_stale(link)
            })
        };
        let crowd_clears_in = time_to_clear(count_hubs(self.hearing.audible(&self.membership))).unwrap_or_default();
        let when = |heard: &Neighbour| {
            let is_rival = !is_vehicle && own.camp.is_some() && heard.beacon.camp == own.camp;
            let wait = match heard.beacon.hops {
                // It is probably trying to join, and a link between hubs would be sent the whole log.
                _ if is_rival && self.hub.is_crowded() => self.cx.now - heard.since + STEP_DOWN_WITHIN,
                _ if is_rival => STEP_DOWN_WITHIN + crowd_clears_in,
                0 => Millis(0),
                _ => DIRECT_FIRST,
            };
            let wait = if dials_first(heard) { wait } else { wait + SECOND_DIALLER_WAITS };
            let is_stray = is_vehicle && heard.beacon.role.is_vehicle() && !is_first(heard);
            let due = stray_from(heard).filter(|_| is_stray).unwrap_or(heard.since + wait);
            heard.next_try.max(due).max(self.cx.now)
        };
        let mut ways: Vec<_> = self.hearing.audible(&self.membership).collect();
        ways.retain(|&(address, heard)| is_wanted(heard) && !self.links.is_dialling(address) && !is_served(heard));
        ways.sort_by_key(|&(_, heard)| (when(heard), heard.has_failed(), heard.beacon.hops));
        let mut devices = BTreeSet::new();
        ways.retain(|(_, heard)| devices.insert(heard.beacon.device));
        ways.into_iter().map(|(address, heard)| Dial { address, bond: Bond::Far, at: when(heard) }).collect()
    }

    /// The vehicles that a member should deal with itself, and any hub that says that its own, or it, has been revoked.
    fn aside_dials(&self) -> Vec<Dial> {
        let hears_a_vehicle = self.hearing.audible(&self.membership).any(|(_, heard)| heard.beacon.role.is_vehicle());
        let has_business = || {
            let is_member = matches!(self.duty, Duty::Member { .. });
            self.duty.must_stand_in_for_hub(
                self.cx.now,
                &self.membership,
                &self.log,
                &self.outbox,
                &self.hearing,
                &self.links,
            ) || (is_member
                && (self.needs_a_vehicle()
                    || !self.second_copies.is_empty()
                    || self.has_stuck_writes()
                    || self.wants_rescue()))
        };
        let aside = hears_a_vehicle && has_business();
        // The beacon proves nothing, but the greeting brings the signed ruling.
        let hub = self.links.upstream.and_then(|hub| self.links.peer(hub)).map(|hub| hub.device);
        let wanted = self.hearing.audible(&self.membership).filter(|&(address, Neighbour { beacon, .. })| {
            let has_word = || beacon.shuns == Some(self.me.device) && refusal::turned_away_by(&*self.cx.disk).is_none();
            ((beacon.role.is_vehicle() && aside) || (hub.is_some() && beacon.shuns == hub) || has_word())
                && !self.links.is_dialling(address)
        });
        wanted.map(|(address, heard)| Dial { address, bond: Bond::Aside, at: heard.next_try }).collect()
    }

    fn dial(&mut self, Dial { address, bond, at }: Dial) {
        if at <= self.cx.now {
            self.open_link(Some((address, bond)));
        } else {
            self.cx.timers.set(Timer::Duty, at);
        }
    }

    pub(crate) fn link_ended(&mut self, id: LinkId, link: &Link) {
        self.hearing.note_outcome(link, &self.me, self.cx.now);
        if matches!(self.duty, Duty::Member { link, .. } if link == id) {
            // A link that was opened only to hear a ruling on that hub has no more to do.
            let idle = self.links.iter().filter(|(id, link)| link.greeted && !self.exchanges.contains_key(id));
            idle.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.hang_up(id));
            self.repeating.stop(&mut self.cx, &mut self.hearing, &mut self.links, &mut self.tunnels);
            self.search_for_hub();
        }
        reconsider(&mut self.cx);
    }
}
