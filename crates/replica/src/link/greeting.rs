//! The first round trips of a link: who is there, what the link is for, and what need not be sent.
//!
//! | from | what |
//! | --- | --- |
//! | the dialler | The start of the handshake |
//! | the other | Its proof and its introduction |
//! | the dialler | Its proof and its introduction, its hello, and the opening of the exchange |
//! | the other | Its hello, the opening of the exchange, and the first summaries |

use floodline_fleet::Role;

use super::message::{Bond, Credential, Fingerprints, Hello, Introduction, Message};
use super::{Link, Peer, refusal};
use crate::bodies::score::Reach;
use crate::camp::election;
use crate::districts::Affiliation;
use crate::encounters::surroundings;
use crate::gossip::state::{Topic, Versions};
use crate::link::fault::Fault;
use crate::membership::own_revocation::Proof;
use crate::storage::rows::fingerprint;
use crate::sync::handover::Handover;
use crate::timers::Timer;
use crate::version::VersionVector;
use crate::{LinkId, Replica, headquarters};

/// One peer cannot use up the links. Its oldest is dropped, since that is the likeliest to be dead.
const MAX_LINKS_PER_PEER: usize = 3;

/// What was the same on both sides when the link was opened, and so need not be sent.
#[derive(Default)]
pub(crate) struct Shared {
    pub vector: Option<VersionVector>,
    pub gossip: Option<Versions>,
    membership: Option<Versions>,
}

impl Shared {
    fn keep_matching(&mut self, theirs: Fingerprints) {
        self.vector.take_if(|vector| fingerprint(vector) != theirs.vector);
        self.gossip.take_if(|gossip| fingerprint(gossip) != theirs.gossip);
        self.membership.take_if(|membership| fingerprint(membership) != theirs.membership);
    }
}

impl Replica {
    /// Also returns all that the peer may turn out to share.
    pub(super) fn introduction(&self) -> (Introduction, Shared) {
        let credential = match self.membership.is_founder(self.me.device) {
            true => Credential::Founder(self.me.device),
            false => Credential::Certificate(Box::new(self.enrolment.certificate.clone())),
        };
        let (vector, membership) = (self.log.vector().clone(), self.gossip.versions(true));
        let gossip = self.districts.versions(&self.gossip, None);
        let fingerprints = Fingerprints {
            vector: fingerprint(&vector),
            membership: fingerprint(&membership),
            gossip: fingerprint(&gossip),
        };
        let shared = Shared { vector: Some(vector), gossip: Some(gossip), membership: Some(membership) };
        (Introduction { credential, fingerprints, affiliation: self.districts.affiliation() }, shared)
    }

    /// The peer has proved that it holds `key`.
    pub(super) fn introduce(&mut self, id: LinkId, introduction: Introduction, key: &[u8]) -> Result<(), Fault> {
        let device = match introduction.credential {
            Credential::Founder(device) => device,
            Credential::Certificate(certificate) if self.admit(&certificate) => certificate.claims.device,
            Credential::Certificate(_) => return Err(Fault::Stranger),
        };
        let claims =
            self.membership.all_numbered(device).find(|claims| claims.link_key == key && device != self.me.device);
        let claims = claims.ok_or(Fault::Stranger)?;
        let (role, heard) = (claims.role, self.links.get(&id).and_then(|link| self.hearing.dialled_neighbour(link)));
        if heard.is_some_and(|heard| !heard.beacon.agrees_with(claims)) {
            return Err(Fault::OutOfTurn);
        }
        if self.membership.is_revoked(device) {
            self.links.turn_away(&mut self.cx, id, Proof::against(device, &self.membership, &self.gossip));
            return Ok(());
        }
        let same = self.links.with(device).filter(|(_, link)| link.certified == Some((device, role)));
        let oldest = same.map(|(id, _)| id).rev().nth(MAX_LINKS_PER_PEER - 1);
        if let Some(oldest) = oldest {
            self.drop_link(oldest, Fault::Overloaded);
        }
        let Some(link) = self.links.certify(id, device, role) else { return Ok(()) };
        link.affiliation = introduction.affiliation;
        link.shared.keep_matching(introduction.fingerprints);
        match link.address.zip(link.bond) {
            Some((address, Bond::Camp)) => {
                self.join(id, address)?;
                self.say_hello(id, Bond::Camp);
            }
            // A pass is short, so the exchange is opened without waiting to hear that it is welcome.
            Some((_, bond)) => {
                self.say_hello(id, bond);
                let shared = self.bond_with(id, bond)?;
                self.open_exchange(id, shared);
                // The peer's hello may then share a frame with bulk, and cannot be read until all of that has come.
                self.links.await_hello(&mut self.cx, id);
            }
            None => {}
        }
        Ok(())
    }

    fn say_hello(&mut self, id: LinkId, bond: Bond) {
        let far_end = self.links.get(&id).and_then(|link| link.certified).map(|(device, _)| device);
        let mut ends = far_end.into_iter().chain([self.me.device]);
        let is_via_headquarters = bond == Bond::Far && ends.any(|end| self.membership.is_headquarters(end));
        if is_via_headquarters {
            // The link may come and go every few seconds, and each seal is paid for in every pass of the fleet.
            let pace = headquarters::seal_pace(&self.membership);
            if self.batch.next_seal(pace) > self.cx.now {
                self.cx.timers.set(Timer::Seal, self.batch.next_seal(pace));
                self.publish_holdings();
            } else {
                if self.log.loose_spans().next().is_some() {
                    self.batch.note_seal(self.cx.now, pace);
                }
                self.prepare_for_contact(bond);
            }
        } else if matches!(bond, Bond::Far | Bond::Aside | Bond::Thin) {
            self.prepare_for_contact(bond);
        }
        let dialled = self.links.get(&id).is_some_and(|link| link.address.is_some());
        let free_mb = if bond == Bond::Camp { self.cx.disk.room() >> 20 } else { 0 };
        let hello = Hello {
            bond,
            reach: if bond == Bond::Camp && !dialled { Reach::default() } else { self.scores.reach(self.cx.now) },
            holds_data: !self.log.vector().is_empty() || !self.waiting.is_empty() || !self.orphans.is_empty(),
            room: self.room,
            clock: self.time.reading(),
            free_mb: free_mb.try_into().unwrap_or(u32::MAX),
        };
        self.send(id, Message::Hello(hello));
        let is_unprotected = self.is_unprotected.load(std::sync::atomic::Ordering::Relaxed);
        self.send(id, Message::Release(floodline_context::release::own_number(), is_unprotected));
        if self.links.get(&id).is_some_and(|link| link.is_relayed()) {
            // The peer may know of no repeater, and must acknowledge what this end sends all the same.
            self.send(id, Message::Received(0));
        }
        // A member may become the hub, and have to ask before it has met a vehicle.
        if self.districts.is_divided() && (matches!(bond, Bond::Far | Bond::Thin) || (bond == Bond::Camp && !dialled)) {
            let routes = self.scoping.routes(&self.districts, self.cx.now);
            let is_by_road = !is_via_headquarters && bond != Bond::Thin;
            self.send(id, Message::Routes(if is_by_road { routes } else { routes.into_last_resort() }));
        }
    }

    /// Makes a peer of the device at the other end, and compares rolls with it.
    fn bond_with(&mut self, id: LinkId, bond: Bond) -> Result<Shared, Fault> {
        let link = self.links.get_mut(&id).ok_or(Fault::OutOfTurn)?;
        let ((device, role), mut shared) = (link.certified.ok_or(Fault::OutOfTurn)?, std::mem::take(&mut link.shared));
        let district = link.affiliation.and_then(Affiliation::district);
        link.peer = Some(Peer { device, role, bond, district, reach: Reach::default(), membership_versions: None });
        let is_joining = link.is_joining();
        crate::repair::AloneSince::end(&mut *self.cx.disk);
        self.districts.meet(&mut self.cx, &self.membership, link);
        // No encounter changes a headquarters' district, and it has too many links to look through at each.
        if !self.districts.is_headquarters() {
            self.districts.announce(&mut self.cx, &mut self.links);
        }
        match shared.membership.take() {
            Some(membership) => self.compare_memberships(id, membership),
            None => {
                self.send(id, Message::MembershipVersions(self.gossip.versions(true)));
                // A member hands in its writes at once. The link may be cut at any byte, and whoever keeps a write
                // must be able to pass its writer's certificate on with it.
                if let Some(own) = self.gossip.get((Topic::Enrolled, self.me.device)).filter(|_| is_joining) {
                    self.send(id, Message::Notice(own.clone()));
                }
            }
        }
        Ok(shared)
    }

    /// Two hubs may each find a way to the other at once. A direct link is kept, or failing that the older one. Of two
    /// direct links, the one that the higher-numbered hub dialled is kept.
    fn drop_second_way(&mut self, id: LinkId) {
        let Some(link) = self.links.get(&id) else { return };
        let same = link.certified.into_iter().flat_map(|(peer, _)| self.links.with(peer));
        let same = same.filter(|(_, it)| it.greeted && it.is_far() && it.certified == link.certified);
        let is_second_dialler = link
            .certified
            .is_some_and(|(peer, role)| self.me.device < peer && !role.is_vehicle() && !self.me.role.is_vehicle());
        let is_spare =
            |link: &Link| (link.is_relayed(), is_second_dialler && !link.is_relayed() && link.address.is_some());
        let mut same: Vec<_> = same.map(|(id, link)| (is_spare(link), id)).collect();
        same.sort();
        for ((is_relayed, is_own_dial), id) in same.into_iter().skip(1) {
            if is_relayed || is_own_dial {
                self.hang_up(id);
            }
        }
    }

    /// An aside has an exchange only if one of the two is a vehicle.
    fn open_exchange(&mut self, id: LinkId, shared: Shared) {
        let is_due = |peer: &Peer| match peer.bond {
            Bond::Far | Bond::Thin => true,
            Bond::Camp | Bond::Aside => peer.role.is_vehicle() || self.me.role.is_vehicle(),
            Bond::Handover => false,
        };
        if self.links.peer(id).is_some_and(is_due) {
            self.start_exchange(id, shared);
        }
    }

    pub(super) fn greet(
        &mut self,
        id: LinkId,
        Hello { bond, reach, holds_data, room, clock, free_mb }: Hello,
    ) -> Result<(), Fault> {
        let link = self.links.get(&id).filter(|link| !link.greeted).ok_or(Fault::OutOfTurn)?;
        let ((device, role), dialled) = (link.certified.ok_or(Fault::OutOfTurn)?, link.address.is_some());
        let is_thin = link.pacer.is_some();
        let is_agreed = if is_thin {
            matches!(bond, Bond::Thin | Bond::Handover) && role == Role::Shelter && self.me.role == Role::Shelter
        } else if dialled {
            link.bond == Some(bond)
        } else {
            bond != Bond::Thin && self.duty.welcomes(self.is_read_only, bond, role)
        };
        if !is_agreed {
            return Err(Fault::OutOfTurn);
        }
        // The host says who dials a thin link, so either end makes it a handover if its disk takes no writes.
        let bond = if is_thin && self.is_read_only { Bond::Handover } else { bond };
        if self.links.peer(id).is_some_and(|peer| peer.bond != bond) {
            self.end_exchange(id);
        }
        refusal::note_accepted(&mut *self.cx.disk, &self.links, id);
        self.time.measure(device, role, clock);
        if !dialled {
            self.say_hello(id, bond);
        }
        let shared = if self.links.peer(id).is_none() { self.bond_with(id, bond)? } else { Shared::default() };
        if let Some(Link { peer: Some(peer), greeted, .. }) = self.links.get_mut(&id) {
            (peer.bond, peer.reach, *greeted) = (bond, reach, true);
        }
        self.cx.timers.cancel(Timer::Greeting(id));
        self.cx.timers.cancel(Timer::Unanswered(id));
        election::reconsider(&mut self.cx);
        self.note_encounter(id);
        // A phone that is nobody's hub may have come from another camp.
        let is_visiting = (bond == Bond::Camp && dialled) || (bond == Bond::Far && !self.hub.has_members());
        let is_a_camp = !role.is_vehicle() && !self.membership.is_headquarters(device);
        if let Some(camp) =
            self.membership.camp_of(device).filter(|_| self.me.role == Role::Handheld && is_visiting && is_a_camp)
        {
            let budget = self.budget();
            self.pushes.note_arrival(&mut self.cx, budget, camp);
            if bond == Bond::Camp && self.districts.is_divided() && self.pushes.is_walker(self.cx.now) {
                self.send(id, Message::Routes(self.scoping.routes(&self.districts, self.cx.now)));
            }
        }
        match (bond, dialled) {
            (Bond::Camp, true) => self.attach(Some(id)),
            (Bond::Camp, false) => self.admit_member(id, holds_data, room, free_mb),
            (Bond::Handover, _) if !self.is_read_only => {
                self.send(id, Message::Handover(Handover::VersionVector(self.log.vector().clone())));
            }
            (_, true) => {}
            (_, false) => self.open_exchange(id, shared),
        }
        if bond == Bond::Far {
            self.drop_second_way(id);
            self.links.probe_relayed(&mut self.cx, id);
        }
        let around = surroundings!(self);
        self.encounters.meet(&mut self.cx, &mut self.links, around, id);
        Ok(())
    }

    pub(super) fn note_encounter(&mut self, id: LinkId) {
        let Some(Link { peer: Some(peer), address, .. }) = self.links.get(&id) else { return };
        if self.districts.is_via_headquarters(peer) {
            return;
        }
        let is_hub =
            !peer.role.is_vehicle() && (peer.bond == Bond::Far || (peer.bond == Bond::Camp && address.is_some()));
        if let Some(camp) = self.membership.camp_of(peer.device).filter(|_| is_hub) {
            self.scores.meet(camp, self.cx.now);
        }
        if peer.bond == Bond::Far && self.districts.shares_scores(peer) {
            self.scores.learn(&peer.reach, self.cx.now);
        }
        if is_hub || peer.bond == Bond::Far {
            crate::save_scores(&mut self.cx, &self.scores);
        }
    }
}
