//! Who is a camp's hub, and whom to dial.
//!
//! Nothing that is promised rests on there being one hub. Two hubs in a camp make two streams, which
//! costs some bytes until one steps down.

use std::collections::BTreeMap;

use floodline_fleet::Role;
use rand_chacha::rand_core::RngCore;

use crate::beacon::Beacon;
use crate::link::message::Bond;
use crate::link::{LOCAL, Link};
use crate::timers::Timer;
use crate::{Action, Address, Heard, LinkId, Millis, Replica};

/// A better hub from another camp may only be passing, so it must be heard for this long.
const STAY: Millis = Millis::seconds(45);
/// An address that fails this often is treated as silent for a while, lest a false beacon leave a camp with no hub.
const MAX_FAILURES: u32 = 4;
const SHUN: Millis = Millis::seconds(60);
const MAX_HEARD: usize = 256;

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

pub(crate) struct Neighbour {
    beacon: Beacon,
    since: Millis,
    failures: u32,
    next_try: Millis,
}

#[derive(Default)]
pub(crate) struct Hearing {
    neighbours: BTreeMap<Address, Neighbour>,
    announced: Option<Beacon>,
}

impl Replica {
    pub(crate) fn listen(&mut self, heard: Vec<Heard>) {
        let mut before = std::mem::take(&mut self.hearing.neighbours);
        for Heard { address, beacon } in heard {
            if let Some(beacon) = Beacon::open(&self.roll.fleet, &beacon)
                && beacon.device != self.me.device
                && self.hearing.neighbours.len() < MAX_HEARD
            {
                let new = Neighbour { beacon, since: self.now, failures: 0, next_try: self.now };
                let known = before.remove(&address).filter(|known| known.beacon.device == beacon.device);
                if known.is_none() && beacon.role.is_vehicle() && self.duty == Duty::Hub {
                    // It is about to dial, and sealing can be done while it does.
                    self.timers.set(Timer::Seal, self.now);
                }
                self.hearing.neighbours.insert(address, Neighbour { beacon, ..known.unwrap_or(new) });
            }
        }
        self.reconsider();
    }

    pub(crate) fn reconsider(&mut self) {
        self.timers.set(Timer::Duty, self.now);
    }

    /// Whether this device gives writes their places.
    pub(crate) fn is_sequencing(&self) -> bool {
        matches!(self.duty, Duty::Hub | Duty::Carrier)
    }

    /// How long a peer has been in range. Its beacon may have been heard under an earlier hub.
    pub(crate) fn stay(&self, id: LinkId) -> Millis {
        let Some(link) = self.links.get(&id) else { return Millis(0) };
        let is_its = |heard: &&Neighbour| link.peer.as_ref().is_some_and(|peer| peer.device == heard.beacon.device);
        self.now
            - self.hearing.neighbours.values().filter(is_its).map(|heard| heard.since).fold(link.opened, Millis::min)
    }

    pub(crate) fn has_unfit_hub(&self) -> bool {
        let Duty::Member { address, .. } = self.duty else { return false };
        self.hearing.neighbours.get(&address).is_some_and(|hub| !hub.beacon.fit)
    }

    pub(crate) fn welcomes(&self, bond: Bond, role: Role) -> bool {
        match bond {
            Bond::Camp => self.duty == Duty::Hub && !role.is_vehicle(),
            Bond::Far => self.is_sequencing(),
            Bond::Aside => self.duty == Duty::Carrier || (self.duty == Duty::Hub && self.beacon().shuns.is_some()),
        }
    }

    fn beacon(&self) -> Beacon {
        let (device, role, camp) = (self.me.device, self.me.role, self.me.camp);
        let fit = role.is_vehicle() || !(self.is_full() || self.is_lagging());
        let is_centre =
            |link: &Link| link.address.is_none() && link.peer.as_ref().is_some_and(|peer| peer.role.is_vehicle());
        let attended = if role.is_vehicle() { self.links.values().any(is_centre) } else { self.hub.has_members() };
        let heard = self.hearing.neighbours.values().map(|heard| heard.beacon);
        let shuns = heard.filter(|hub| hub.attended && self.roll.is_revoked(hub.device)).map(|hub| hub.device).next();
        Beacon { device, role, camp, fit, attended, shuns }
    }

    fn audible(&self) -> impl Iterator<Item = (Address, &Neighbour)> {
        let shunned = |heard: &Neighbour| heard.failures >= MAX_FAILURES && self.now < heard.next_try;
        let heard = self.hearing.neighbours.iter().map(|(&address, neighbour)| (address, neighbour));
        heard.filter(move |(_, heard)| !shunned(heard) && !self.roll.is_revoked(heard.beacon.device))
    }

    /// The hubs that this device could join. A shelter stays with its own camp.
    fn hubs(&self) -> impl Iterator<Item = (Address, &Neighbour)> {
        let joinable = |hub: &Beacon| self.me.role != Role::Shelter || (hub.camp.is_some() && hub.camp == self.me.camp);
        self.audible().filter(move |(_, heard)| !heard.beacon.role.is_vehicle() && joinable(&heard.beacon))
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
        let wait = Millis(unfit + least + self.rng.next_u64() % spread);
        self.duty = Duty::Searching { until: self.now + wait };
        self.attach(Some(LOCAL));
        self.reconsider();
    }

    pub(crate) fn choose_duty(&mut self) {
        match self.duty {
            Duty::Searching { until } => self.join_or_claim(until),
            Duty::Member { link, address } => self.watch_hub(link, address),
            Duty::Hub => self.consider_stepping_down(),
            Duty::Carrier => {}
        }
        self.dial_others();
        let beacon = self.is_sequencing().then(|| self.beacon());
        if std::mem::replace(&mut self.hearing.announced, beacon) != beacon {
            self.actions.push(Action::Beacon(beacon.map(|beacon| beacon.seal(&self.roll.fleet))));
        }
    }

    fn join_or_claim(&mut self, until: Millis) {
        let best = self.hubs().max_by_key(|(_, hub)| (hub.beacon.camp == self.me.camp, hub.beacon.rank()));
        match best.map(|(address, hub)| (address, hub.next_try)) {
            Some((address, next_try)) if next_try <= self.now => {
                self.attach(None);
                self.duty = Duty::Member { link: self.open_link(Some((address, Bond::Camp))), address };
            }
            Some((_, next_try)) => self.timers.set(Timer::Duty, next_try),
            None if self.now >= until => self.claim(),
            None => self.timers.set(Timer::Duty, until),
        }
    }

    fn claim(&mut self) {
        self.duty = Duty::Hub;
        self.keeper = true;
        self.took_office();
    }

    fn watch_hub(&mut self, link: LinkId, address: Address) {
        let Some(hub) = self.hearing.neighbours.get(&address) else { return self.hang_up(link) };
        if self.keeper && self.beacon().merit() > hub.beacon.merit() && self.has_caught_up_with(link) {
            self.hang_up_all();
            self.claim();
        }
    }

    fn consider_stepping_down(&mut self) {
        let better = self.hubs().filter(|(_, hub)| hub.beacon.rank() > self.beacon().rank());
        let when = |hub: &Neighbour| if hub.beacon.camp == self.me.camp { hub.since } else { hub.since + STAY };
        match better.map(|(_, hub)| when(hub)).min() {
            Some(when) if when <= self.now => {
                self.hang_up_all();
                self.search_for_hub();
            }
            Some(when) => self.timers.set(Timer::Duty, when),
            None => {}
        }
    }

    pub(crate) fn hang_up_all(&mut self) {
        self.links.keys().copied().collect::<Vec<_>>().into_iter().for_each(|link| self.hang_up(link));
    }

    fn dial_others(&mut self) {
        let vehicles = || self.audible().filter(|(_, heard)| heard.beacon.role.is_vehicle());
        // Vehicles that wait together all link to one of them, and a newcomer to that one, so that nothing crosses twice.
        let first_vehicle = vehicles().map(|(_, heard)| heard.beacon).max_by_key(Beacon::rank);
        let aside = matches!(self.duty, Duty::Member { .. })
            && first_vehicle.is_some()
            && (self.needs_a_vehicle() || self.has_stuck_writes() || self.rescue.is_wanted);
        // The beacon proves nothing, but the greeting brings the signed ruling.
        let hub = self.upstream.and_then(|hub| self.peer(hub)).map(|hub| hub.device);
        let bond = |other: &Beacon| match (self.duty, other.role.is_vehicle()) {
            (Duty::Carrier, false) => Some(Bond::Far),
            (Duty::Carrier, true) => {
                (Some(*other) == first_vehicle && other.rank() > self.beacon().rank()).then_some(Bond::Far)
            }
            (Duty::Hub, false) => (other.device < self.me.device).then_some(Bond::Far),
            (_, is_vehicle) => ((is_vehicle && aside) || (hub.is_some() && other.shuns == hub)).then_some(Bond::Aside),
        };
        let wanted =
            self.audible().filter_map(|(address, heard)| Some((address, bond(&heard.beacon)?, heard.next_try)));
        for (address, bond, next_try) in wanted.collect::<Vec<_>>() {
            if self.links.values().any(|link| link.address == Some(address)) {
                continue;
            }
            if next_try <= self.now {
                self.open_link(Some((address, bond)));
            } else {
                self.timers.set(Timer::Duty, next_try);
            }
        }
        let shunned = self.hearing.neighbours.values().filter(|heard| heard.failures >= MAX_FAILURES);
        if let Some(pardon) = shunned.map(|heard| heard.next_try).filter(|&at| at > self.now).min() {
            self.timers.set(Timer::Duty, pardon);
        }
    }

    pub(crate) fn link_ended(&mut self, id: LinkId, link: &Link) {
        if let Some(heard) = link.address.and_then(|address| self.hearing.neighbours.get_mut(&address)) {
            let sound = link.peer.is_some() && self.now - link.opened >= Millis::seconds(5);
            heard.failures = if sound { 0 } else { heard.failures + 1 };
            let wait = if heard.failures >= MAX_FAILURES { SHUN } else { Millis(u64::from(heard.failures) * 500) };
            heard.next_try = self.now + wait;
        }
        if matches!(self.duty, Duty::Member { link, .. } if link == id) {
            // A link that was opened only to hear a ruling on that hub has no more to do.
            let idle = self.links.iter().filter(|(id, link)| link.greeted && !self.exchanges.contains_key(id));
            idle.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.hang_up(id));
            self.search_for_hub();
        }
        self.reconsider();
    }
}
