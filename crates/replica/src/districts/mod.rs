//! The district map, and this device's place in it. In a fleet of one district, only `completion` sends or stores anything.

mod affiliation;
mod asking;
mod completion;
#[cfg(test)]
mod core_tests;
pub(crate) mod disputes;
mod exports;
mod homes;
#[cfg(test)]
mod new_map_tests;
mod origins;
mod receipt_requests;
mod routes;
mod scoping;
#[cfg(test)]
mod scoping_tests;
mod stays;
#[cfg(test)]
mod tests;
mod unbundled;

use std::sync::Arc;

use floodline_custody::notices::audience;
use floodline_disk::{Disk, Table};
use floodline_fleet::{CampId, Claims, DistrictId, DistrictMap, Headquarters, Role};
use floodline_record::DeviceId;

pub(crate) use self::affiliation::Affiliation;
use self::affiliation::Learner;
pub(crate) use self::audience::{Addressed, AskDetails, Audience, Audiences};
pub(crate) use self::completion::first_body;
pub(crate) use self::exports::{ADRIFT_AFTER, proofs};
pub(crate) use self::routes::Routes;
pub(crate) use self::scoping::Scoping;
pub(crate) use self::stays::{Scope, Stays};
pub(crate) use self::unbundled::Unbundled;
use crate::Millis;
use crate::context::Context;
use crate::link::message::{Bond, Message};
use crate::link::{Link, Links, Peer};
use crate::log::Log;
use crate::membership::Membership;
use crate::storage::rows::Rows;
use crate::timers::Timer;

const LEARNER: &[u8] = b"district";

/// The parts of a replica that say what belongs to its district.
#[derive(Clone, Copy)]
pub(crate) struct Surroundings<'a> {
    pub log: &'a Log,
    pub membership: &'a Membership,
    pub districts: &'a Districts,
}

pub(crate) struct Districts {
    me: Claims,
    map: Option<Arc<DistrictMap>>,
    headquarters: Headquarters,
    learner: Learner,
    /// As of the last review, a district that it serves cannot make writes lasting by itself.
    is_short: bool,
    /// Only a headquarters fills this in.
    province: exports::Province,
}

impl Districts {
    /// This device's rank as a publisher of the district that it is in now, counting from 0.
    pub fn own_rank(&self) -> Option<usize> {
        self.rank_of(self.me.device).filter(|&(district, _)| self.own() == Some(district)).map(|(_, rank)| rank)
    }

    pub fn rank_of(&self, device: DeviceId) -> Option<(DistrictId, usize)> {
        self.divided_map()?.rank_of(device)
    }

    pub fn of_camp(&self, camp: CampId) -> Option<DistrictId> {
        self.divided_map()?.of_camp(camp)
    }

    /// A fleet of one district may have a map too, for its camps' positions.
    pub fn map(&self) -> Option<&Arc<DistrictMap>> {
        self.map.as_ref()
    }

    /// Whether what stays in this device's district may go to the peer.
    pub fn is_home_of(&self, peer: &Peer) -> bool {
        let is_camp_mate = peer.bond == Bond::Camp && !peer.role.is_vehicle() && !self.me.role.is_vehicle();
        !self.is_divided() || is_camp_mate || (peer.district.is_some() && peer.district == self.own())
    }
}

impl Districts {
    /// The last run cannot have gone on beyond `stopped_by`.
    pub fn open(disk: &dyn Disk, me: &Claims, membership: &Membership, stopped_by: Millis) -> Self {
        let (map, headquarters) = (membership.map.clone(), membership.headquarters().clone());
        let mut districts = Self {
            me: me.clone(),
            map,
            headquarters,
            learner: Learner::default(),
            is_short: false,
            province: Default::default(),
        };
        if districts.is_divided() {
            districts.learner = disk.load(Table::State, LEARNER).unwrap_or_default();
            districts.start_from_map(stopped_by);
        }
        districts
    }

    /// Takes a later map, which has been verified.
    pub fn adopt(&mut self, cx: &mut Context, membership: &Membership) {
        (self.map, self.headquarters) = (membership.map.clone(), membership.headquarters().clone());
        if self.is_divided() {
            self.start_from_map(cx.now);
            self.save(&mut *cx.disk);
            cx.timers.set(Timer::District, cx.now);
        }
    }

    /// A map may also come as a file while the device is off, and only this row can then show that the device has moved.
    fn save(&self, disk: &mut dyn Disk) {
        if disk.load::<Learner>(Table::State, LEARNER).as_ref() != Some(&self.learner) {
            disk.save(Table::State, LEARNER, &self.learner);
        }
    }

    /// Forgets what has been learnt, if the map now puts this device somewhere else.
    fn start_from_map(&mut self, now: Millis) {
        let mapped = self.map.as_ref().and_then(|map| match map.first_district(&self.me) {
            _ if self.is_headquarters() => Some(Affiliation::Border(None)),
            Some(district) => Some(Affiliation::In(district)),
            None => map.vehicles.contains_key(&self.me.device).then_some(Affiliation::Border(None)),
        });
        if mapped != self.learner.mapped() {
            self.learner.remap(mapped, now);
        }
    }

    fn divided_map(&self) -> Option<&DistrictMap> {
        self.map.as_deref().filter(|map| map.is_divided())
    }

    pub fn is_divided(&self) -> bool {
        self.divided_map().is_some()
    }

    /// A headquarters has no district of its own. Each peer takes it for a member of the peer's.
    pub fn is_headquarters(&self) -> bool {
        self.headquarters.contains(self.me.device)
    }

    /// Whether either end of the link is a headquarters. Such a link says nothing about roads or districts.
    pub fn is_via_headquarters(&self, peer: &Peer) -> bool {
        peer.bond == Bond::Far && (self.is_headquarters() || self.headquarters.contains(peer.device))
    }

    /// `None` for a border carrier or a headquarters, and in a fleet of one district.
    pub fn own(&self) -> Option<DistrictId> {
        self.affiliation()?.district()
    }

    /// What this device tells its peers. In a fleet of one district it tells them nothing.
    pub fn affiliation(&self) -> Option<Affiliation> {
        self.is_divided().then(|| self.learner.affiliation())
    }

    /// Learns from the peer on a link, which may move this device to another district.
    pub fn meet(&mut self, cx: &mut Context, membership: &Membership, link: &Link) {
        let (Some(peer), Some(theirs), true) = (&link.peer, link.affiliation, self.is_divided()) else { return };
        if self.is_headquarters() || self.is_via_headquarters(peer) {
            return;
        }
        let (before, district_before) = (self.learner.clone(), self.own());
        match (peer.bond, theirs) {
            (Bond::Far | Bond::Camp, Affiliation::In(district)) if self.me.role.is_vehicle() => {
                // Phones that were posted here could otherwise outvote a small district's shelter, and take it with them.
                let is_at_home = membership.camp_served_by(peer.device).is_some()
                    && membership.first_district(peer.device) == Some(district);
                let has_a_say = |hub: &&Claims| hub.role == Role::Shelter || (hub.role == Role::Handheld && is_at_home);
                if let Some(hub) = membership.get(peer.device).filter(has_a_say) {
                    self.learner.vehicle_visits(membership.site_of(hub), district, cx.now);
                }
            }
            _ if self.me.role.is_vehicle() => {}
            (Bond::Camp, Affiliation::In(district)) if link.is_joining() => self.learner.follow(district),
            // A phone that walks past says nothing about which district serves a shelter's camp.
            (Bond::Far, _) if self.me.role == Role::Handheld || peer.role != Role::Handheld => {
                self.learner.hub_meets(theirs, cx.now);
            }
            _ => {}
        }
        if self.own() != district_before {
            self.learner.moved_at = cx.now;
            cx.timers.set(Timer::District, cx.now);
        }
        if self.learner != before {
            self.save(&mut *cx.disk);
        }
    }

    /// A peer has changed its district, or has just learnt that the fleet is divided.
    pub fn take_announcement(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        link: &mut Link,
        theirs: Affiliation,
    ) {
        let before = link.affiliation.replace(theirs).and_then(Affiliation::district);
        link.has_moved |= before.is_some() && before != theirs.district();
        if let Some(peer) = &mut link.peer {
            peer.district = theirs.district();
        }
        // Two equals that each answered the other's change at once could trade districts for ever.
        if link.is_joining() || self.me.role.is_vehicle() {
            self.meet(cx, membership, link);
        }
    }

    pub fn review_scoping_soon(&self, cx: &mut Context) {
        if self.is_divided() || self.me.role == Role::Shelter {
            // The review looks at every link, and each new link calls for one.
            cx.timers.set(Timer::Scoping, cx.now + Millis::seconds(self.is_headquarters().into()));
        }
    }

    /// A phone hands in its writes in a burst, and one notice will do for them all.
    pub fn tell_of_held_back_soon(&self, cx: &mut Context) {
        if self.is_divided() {
            cx.timers.set(Timer::HeldBack, cx.now + Millis(200));
        }
    }

    /// Counts each open link as an encounter, since a link may stay open for days.
    pub fn meet_all<'a>(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        links: impl IntoIterator<Item = &'a Link>,
    ) {
        links.into_iter().for_each(|link| self.meet(cx, membership, link));
    }

    /// Tells each peer of this device's district, if that has changed since the peer was last told.
    pub fn announce(&self, cx: &mut Context, links: &mut Links) {
        let Some(own) = self.affiliation() else { return };
        let mut outdated = Vec::new();
        for (&id, link) in links.iter_mut().filter(|(_, link)| link.peer.is_some()) {
            if let Some(peer) = link.peer.as_mut().filter(|peer| self.headquarters.contains(peer.device)) {
                peer.district = own.district();
            }
            if link.announced.replace(own).map(Affiliation::district) != Some(own.district()) {
                outdated.push(id);
            }
        }
        outdated.into_iter().for_each(|id| links.send(cx, id, Message::District(own)));
    }
}
