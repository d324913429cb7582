//! Beacons and links. A camp or a contact is one medium, whose senders take turns a packet at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;

use floodline_replica::{Address, Heard, HubTag, LinkClass, LinkId};
use serde::{Deserialize, Serialize};

use super::geography::{Camp, Side};
use super::island::{Island, Item, Slot};
use super::station::Due;
use crate::Time;
use crate::device::Input;

const PACKET_BYTES: usize = 1500;
/// How long it takes to notice a beacon, or that nobody answers a call.
const NOTICE: Time = Time::millis(1);
/// How long a host waits before it connects a thin link again.
const RECONNECT_AFTER: Time = Time::millis(30_000);

/// A link, as one of its ends names it. A device's own numbers start again when it does, but no wire is ever reused.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wire {
    link: LinkId,
    peer: usize,
    peer_link: LinkId,
}

#[derive(Serialize, Deserialize)]
pub enum Arrival {
    Call,
    Bytes(Vec<u8>),
    Cut,
    Thin { class: LinkClass, is_dialler: bool },
}

#[derive(Serialize, Deserialize)]
pub struct LinkEnd {
    wire: Wire,
    /// The medium, and the peer's slot, in this spell. Missing once the peer is out of range.
    route: Option<(usize, Slot)>,
    connected_at: Time,
    /// Pieces that the device has handed over, each with whether it has more.
    outgoing: VecDeque<(Vec<u8>, bool)>,
    /// How much of the first piece has crossed. The peer gets it when it is whole, or when the spell ends.
    crossed: usize,
    has_turn: bool,
    hung_up: bool,
    is_thin: bool,
}

impl LinkEnd {
    fn new(wire: Wire, route: Option<(usize, Slot)>, connected_at: Time) -> Self {
        Self {
            wire,
            route,
            connected_at,
            outgoing: VecDeque::new(),
            crossed: 0,
            has_turn: false,
            hung_up: false,
            is_thin: false,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    Camp(Camp),
    Meeting(usize, [Side; 2]),
    /// A meeting of two shelters that carries no beacons, and one link that their hosts connect.
    Thin(usize, [usize; 2]),
}

#[derive(Clone, Copy)]
enum Sender {
    Link(Slot, Wire),
    Beacon { bytes: usize },
}

pub struct Medium {
    reach: Reach,
    bits_per_s: f64,
    turns: VecDeque<Sender>,
    airing: Option<(Sender, usize)>,
}

impl Island<'_> {
    /// `arrived` have just moved.
    pub fn open_media(&mut self, arrived: &[Slot]) {
        let geography = &self.shared.geography;
        let mut camps: Vec<Camp> = self.spell.devices.iter().filter_map(|&(_, camp)| camp).collect();
        camps.sort_unstable();
        camps.dedup();
        let camps = camps.into_iter().map(|camp| (Reach::Camp(camp), geography.camp_bits_per_s));
        let meetings = self.spell.meetings.iter().map(|&index| (index, &geography.meetings[index]));
        let meetings = meetings.map(|(index, meeting)| match meeting.sides {
            [Side::Device(a), Side::Device(b)] if geography.is_thin_uplink(meeting) => {
                (Reach::Thin(index, [a, b]), meeting.bits_per_s)
            }
            sides => (Reach::Meeting(index, sides), meeting.bits_per_s),
        });
        let medium = |(reach, bits_per_s)| Medium { reach, bits_per_s, turns: VecDeque::new(), airing: None };
        self.media = camps.chain(meetings).map(medium).collect();

        for slot in 0..self.stations.len() {
            let moved = arrived.contains(&slot);
            let is_new =
                |reach| matches!(reach, Reach::Meeting(m, _) if geography.meetings[m].start == self.spell.from);
            self.air_beacon(slot, |reach| moved || is_new(reach));
            for wire in self.wires(slot) {
                let caller = self.stations[slot].index;
                let is_thin = self.stations[slot].links[&wire.link].is_thin;
                let route = self.route_by(slot, wire.peer, is_thin).filter(|_| !self.is_deaf(wire.peer, caller));
                let end = self.end_of(slot, wire).expect("it was just listed");
                (end.route, end.has_turn) = (route, false);
                match route {
                    Some(_) => self.offer(slot, wire),
                    None => self.schedule(self.now, slot, Due::Arrival(wire, Arrival::Cut)),
                }
            }
        }
        self.listen_soon();
        let (now, end) = (self.now, self.spell.to);
        for &until in self.shared.settings.deaf.values().flatten().filter(|&&until| now < until && until < end) {
            self.put(until, Item::Listen);
        }
    }

    /// Whatever has crossed by now is delivered, so a link that does not last is cut in mid-message.
    pub fn close_media(&mut self) {
        for medium in 0..self.media.len() {
            self.aired(medium);
        }
        for slot in 0..self.stations.len() {
            for wire in self.wires(slot) {
                self.deliver_crossed(slot, wire);
            }
        }
    }

    pub fn set_beacon(&mut self, slot: Slot, beacon: Option<Vec<u8>>) {
        if self.stations[slot].beacon != beacon {
            self.stations[slot].beacon = beacon;
            self.air_beacon(slot, |_| true);
            self.listen_soon();
        }
    }

    /// Announcing a membership takes a few bytes a minute, which are not charged.
    pub fn set_membership(&mut self, slot: Slot, hub_tag: Option<HubTag>) {
        let had_rivals = self.has_rival_memberships();
        self.stations[slot].hub_tag = hub_tag;
        if self.stations[slot].lookout.as_ref().is_some_and(|lookout| !lookout.at_shelter) {
            self.note_news(slot);
        }
        if had_rivals || self.has_rival_memberships() {
            self.listen_soon();
        }
    }

    fn has_rival_memberships(&self) -> bool {
        let mut memberships = self.stations.iter().filter_map(|station| station.hub_tag);
        memberships.next().is_some_and(|first| memberships.any(|other| other != first))
    }

    /// A device is told only of memberships other than its own, which is all that it acts on.
    fn listen_to_members(&mut self, group: &[Slot]) {
        let has_rivals = self.has_rival_memberships();
        for &slot in group {
            let (listener, mut heard) = (&self.stations[slot], BTreeSet::new());
            if has_rivals && listener.hub_tag.is_some() {
                let others = group.iter().map(|&it| &self.stations[it]).filter(|it| it.hub_tag != listener.hub_tag);
                let audible = others.filter(|other| self.can_hear(slot, other.index));
                heard.extend(audible.filter_map(|other| other.hub_tag));
            }
            if listener.is_up() && heard != listener.members_heard {
                self.stations[slot].members_heard = heard.clone();
                self.give(slot, Input::HearMembers(heard));
            }
        }
    }

    /// A beacon is charged when it changes and when it reaches new ears. Its repeats are not.
    fn air_beacon(&mut self, slot: Slot, wanted: impl Fn(Reach) -> bool) {
        let station = &self.stations[slot];
        let Some(bytes) = station.beacon.as_ref().filter(|_| station.is_up()).map(Vec::len) else { return };
        let (device, camp) = (station.index, station.camp);
        for medium in 0..self.media.len() {
            let reach = self.media[medium].reach;
            let reached = match reach {
                Reach::Camp(its) => camp == Some(its),
                Reach::Meeting(_, sides) => sides.iter().any(|side| side.holds(device, camp)),
                Reach::Thin(..) => false,
            };
            if reached && wanted(reach) {
                self.media[medium].turns.push_back(Sender::Beacon { bytes });
                self.air_next(medium);
            }
        }
    }

    pub fn listen_soon(&mut self) {
        if self.signals.is_none() && !std::mem::replace(&mut self.listening, true) {
            self.put(self.now + NOTICE + self.shared.settings.latency, Item::Listen);
        }
    }

    pub fn listen(&mut self) {
        self.listening = false;
        for group in self.radio_groups() {
            self.listen_to_beacons(&group);
            self.listen_to_members(&group);
        }
        self.connect_thin_links();
    }

    /// Groups of stations that cannot hear each other. Thin links can join a whole valley into one island, in which
    /// testing every pair of stations would take most of the run.
    fn radio_groups(&self) -> Vec<Vec<Slot>> {
        let camp_of = |side| match side {
            Side::Camp(camp) => Some(camp),
            Side::Device(device) => self.stations[self.slot_of(device)?].camp,
        };
        let sides = self.media.iter().filter_map(|it| match it.reach {
            Reach::Meeting(_, sides) => Some(sides),
            Reach::Camp(_) | Reach::Thin(..) => None,
        });
        let in_contact: BTreeSet<Camp> = sides.flatten().filter_map(camp_of).collect();
        let mut groups = BTreeMap::<Option<Camp>, Vec<Slot>>::new();
        for (slot, station) in self.stations.iter().enumerate() {
            groups.entry(station.camp.filter(|camp| !in_contact.contains(camp))).or_default().push(slot);
        }
        groups.into_values().collect()
    }

    fn listen_to_beacons(&mut self, group: &[Slot]) {
        let beaconing = group.iter().map(|&slot| &self.stations[slot]).filter_map(|station| {
            Some(Heard { address: Address(station.index as u64), beacon: station.beacon.clone()?, is_listed: false })
        });
        let beacons: Vec<Heard> = beaconing.collect();
        for &slot in group {
            let heard = beacons.iter().filter(|heard| self.can_hear(slot, heard.address.0 as usize));
            if self.stations[slot].is_up() && !heard.clone().eq(&self.stations[slot].heard) {
                let heard: Vec<Heard> = heard.cloned().collect();
                self.stations[slot].heard = heard.clone();
                self.give(slot, Input::Hear(heard));
            }
        }
    }

    /// Connects each thin uplink whose shelters are both running, unless either still has a link on it.
    fn connect_thin_links(&mut self) {
        for medium in 0..self.media.len() {
            let Reach::Thin(_, [a, b]) = self.media[medium].reach else { continue };
            let Some((one, other)) = self.slot_of(a).zip(self.slot_of(b)) else { continue };
            let is_free = |slot: Slot, peer| {
                let station = &self.stations[slot];
                station.is_up() && !station.links.values().any(|end| end.is_thin && end.wire.peer == peer)
            };
            if one == other || !is_free(one, b) || !is_free(other, a) {
                continue;
            }
            let class = LinkClass { bits_per_s: self.media[medium].bits_per_s as u32, bytes_per_day: None };
            let [near, far] = [one, other].map(|slot| LinkId(self.stations[slot].next_accepted));
            for (slot, peer_slot, link, peer_link) in [(other, one, far, near), (one, other, near, far)] {
                let wire = Wire { link, peer: self.stations[peer_slot].index, peer_link };
                let end = LinkEnd { is_thin: true, ..LinkEnd::new(wire, Some((medium, peer_slot)), self.now) };
                self.stations[slot].next_accepted += 1;
                self.stations[slot].links.insert(link, end);
                self.schedule(
                    self.now + NOTICE,
                    slot,
                    Due::Arrival(wire, Arrival::Thin { class, is_dialler: slot == one }),
                );
            }
        }
    }

    fn can_hear(&self, slot: Slot, speaker: usize) -> bool {
        self.route(slot, speaker).is_some() && !self.is_deaf(self.stations[slot].index, speaker)
    }

    fn is_deaf(&self, listener: usize, speaker: usize) -> bool {
        self.shared
            .settings
            .deaf
            .get(&(listener, speaker))
            .is_some_and(|until| until.is_none_or(|until| self.now < until))
    }

    /// The medium that joins two devices, if both are on the air and in range, and the peer's slot.
    fn route(&self, slot: Slot, peer: usize) -> Option<(usize, Slot)> {
        self.route_by(slot, peer, false)
    }

    fn route_by(&self, slot: Slot, peer: usize, is_thin: bool) -> Option<(usize, Slot)> {
        let peer_slot = self.slot_of(peer).filter(|&peer_slot| peer_slot != slot)?;
        let (one, other) = (&self.stations[slot], &self.stations[peer_slot]);
        let medium = self.media.iter().position(|medium| match medium.reach {
            Reach::Thin(_, ends) => is_thin && ends.contains(&one.index) && ends.contains(&other.index),
            _ if is_thin => false,
            Reach::Camp(camp) => one.camp == Some(camp) && other.camp == Some(camp),
            Reach::Meeting(_, [a, b]) => {
                [(a, b), (b, a)].iter().any(|(x, y)| x.holds(one.index, one.camp) && y.holds(other.index, other.camp))
            }
        })?;
        (one.is_on_air() && other.is_on_air()).then_some((medium, peer_slot))
    }

    pub fn dial(&mut self, slot: Slot, link: LinkId, address: Address) {
        let (peer, latency) = (address.0 as usize, self.shared.settings.latency);
        let route = self.route(slot, peer).filter(|_| !self.is_deaf(peer, self.stations[slot].index));
        let mut wire = Wire { link, peer, peer_link: link };
        if let Some((medium, peer_slot)) = route {
            let caller = self.stations[slot].index;
            let callee = &mut self.stations[peer_slot];
            wire.peer_link = LinkId(callee.next_accepted);
            callee.next_accepted += 1;
            let far = Wire { link: wire.peer_link, peer: caller, peer_link: link };
            callee.links.insert(far.link, LinkEnd::new(far, Some((medium, slot)), self.now));
            self.schedule(self.now + latency.max(Time(1)), peer_slot, Due::Arrival(far, Arrival::Call));
        } else {
            self.schedule(self.now + NOTICE, slot, Due::Arrival(wire, Arrival::Cut));
        }
        // Connecting takes a round trip.
        let connected_at = self.now + latency + latency;
        self.stations[slot].links.insert(link, LinkEnd::new(wire, route, connected_at));
        self.schedule(connected_at, slot, Due::Connected(wire));
    }

    pub fn send(&mut self, slot: Slot, link: LinkId, bytes: Vec<u8>, more: bool) {
        if let Some(end) = self.stations[slot].links.get_mut(&link) {
            end.outgoing.push_back((bytes, more));
            let wire = end.wire;
            self.offer(slot, wire);
        }
    }

    /// What the device has already handed over still goes out.
    pub fn hang_up(&mut self, slot: Slot, link: LinkId) {
        if let Some(end) = self.stations[slot].links.get_mut(&link) {
            end.hung_up = true;
            let wire = end.wire;
            self.offer(slot, wire);
        }
    }

    /// Gets the link a turn on its medium, if it has anything to send.
    pub fn offer(&mut self, slot: Slot, wire: Wire) {
        let now = self.now;
        let Some(end) = self.end_of(slot, wire) else { return };
        if end.outgoing.is_empty() {
            if end.hung_up {
                self.cut(slot, wire);
            }
        } else if let Some((medium, _)) = end.route.filter(|_| !end.has_turn && end.connected_at <= now) {
            end.has_turn = true;
            self.media[medium].turns.push_back(Sender::Link(slot, wire));
            self.air_next(medium);
        }
    }

    fn air_next(&mut self, medium: usize) {
        let bytes_per_us = self.media[medium].bits_per_s / 8e6;
        // No packet outlasts the spell, so a contact never carries more than its rate allows.
        let room = (((self.spell.to - self.now).0 as f64 * bytes_per_us) as usize).min(PACKET_BYTES);
        while room > 0
            && self.media[medium].airing.is_none()
            && let Some(sender) = self.media[medium].turns.pop_front()
        {
            let waiting = match sender {
                Sender::Beacon { bytes } => Some(bytes),
                Sender::Link(slot, wire) => {
                    self.end_of(slot, wire).and_then(|end| Some(end.outgoing.front()?.0.len() - end.crossed))
                }
            };
            if let Some(bytes) = waiting.map(|bytes| bytes.min(room)) {
                self.media[medium].airing = Some((sender, bytes));
                let airtime = Time(((bytes as f64 / bytes_per_us).ceil() as i64).max(1));
                self.put(self.now + airtime, Item::Aired(medium));
            }
        }
    }

    pub fn aired(&mut self, medium: usize) {
        let Some((sender, bytes)) = self.media[medium].airing.take() else { return };
        let counter = match self.media[medium].reach {
            Reach::Camp(_) => &self.shared.camp_bytes,
            Reach::Meeting(meeting, _) | Reach::Thin(meeting, _) => &self.shared.contact_bytes[meeting],
        };
        counter.fetch_add(bytes as u64, Relaxed);
        if let Sender::Link(slot, wire) = sender
            && let Some(end) = self.end_of(slot, wire)
        {
            end.crossed += bytes;
            end.has_turn = false;
            if end.outgoing.front().is_some_and(|(piece, _)| piece.len() == end.crossed) {
                let (piece, more) = end.outgoing.pop_front().expect("it was just seen");
                end.crossed = 0;
                let peer = end.route.map(|(_, peer_slot)| peer_slot);
                self.tell_peer(slot, wire, Arrival::Bytes(piece));
                if more {
                    // A peer that is computing reads nothing, so its socket fills.
                    let read_at = peer.and_then(|peer| Some(self.stations[peer].computing.as_ref()?.0));
                    self.schedule(read_at.unwrap_or(self.now), slot, Due::Drained(wire));
                }
            }
            self.offer(slot, wire);
        }
        self.air_next(medium);
    }

    pub fn drained(&mut self, slot: Slot, wire: Wire) {
        if self.end_of(slot, wire).is_some_and(|end| !end.hung_up) {
            self.give(slot, Input::Drained(wire.link));
        }
    }

    fn deliver_crossed(&mut self, slot: Slot, wire: Wire) {
        if let Some(end) = self.end_of(slot, wire).filter(|end| end.crossed > 0) {
            let bytes = end.outgoing[0].0.drain(..std::mem::take(&mut end.crossed)).collect();
            self.tell_peer(slot, wire, Arrival::Bytes(bytes));
        }
    }

    fn tell_peer(&mut self, slot: Slot, wire: Wire, arrival: Arrival) {
        if let Some((_, peer_slot)) = self.end_of(slot, wire).and_then(|end| end.route) {
            let far = Wire { link: wire.peer_link, peer: self.stations[slot].index, peer_link: wire.link };
            let lag = if matches!(arrival, Arrival::Cut) { Time(1) } else { Time::ZERO };
            self.schedule(self.now + self.shared.settings.latency + lag, peer_slot, Due::Arrival(far, arrival));
        }
    }

    pub fn arrive(&mut self, slot: Slot, wire: Wire, arrival: Arrival) {
        let Some(hung_up) = self.end_of(slot, wire).map(|end| end.hung_up) else { return };
        let input = match arrival {
            Arrival::Call => Input::Accept(wire.link),
            Arrival::Bytes(bytes) => Input::Receive(wire.link, bytes),
            Arrival::Thin { class, is_dialler } => Input::OpenThin { link: wire.link, class, is_dialler },
            Arrival::Cut => {
                if self.stations[slot].links.remove(&wire.link).is_some_and(|end| end.is_thin) {
                    self.put(self.now + RECONNECT_AFTER, Item::Listen);
                }
                Input::Closed(wire.link)
            }
        };
        if !hung_up {
            self.give(slot, input);
        }
    }

    /// The device has gone down. If it was only paused, it will find its links closed.
    pub fn leave_range(&mut self, slot: Slot) {
        for wire in self.wires(slot) {
            self.cut(slot, wire);
            self.stations[slot].inputs.push(Input::Closed(wire.link));
        }
        self.listen_soon();
    }

    fn cut(&mut self, slot: Slot, wire: Wire) {
        self.deliver_crossed(slot, wire);
        self.tell_peer(slot, wire, Arrival::Cut);
        self.stations[slot].links.remove(&wire.link);
    }

    fn wires(&self, slot: Slot) -> Vec<Wire> {
        self.stations[slot].links.values().map(|end| end.wire).collect()
    }

    fn end_of(&mut self, slot: Slot, wire: Wire) -> Option<&mut LinkEnd> {
        self.stations[slot].links.get_mut(&wire.link).filter(|end| end.wire == wire)
    }
}
