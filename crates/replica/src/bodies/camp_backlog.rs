//! When a handheld hub takes bundles that three of its members hold already.
//!
//! A camp that fills up spreads its bundles over its phones, and those phones take them to vehicles themselves. A further
//! copy at the hub cannot be let go before the bundle has left the camp, so the hub normally declines it. But members
//! never link to a walker, and some never hear a vehicle. The hub is then the only way out.

use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};

use crate::custody::COPIES;
use crate::custody::holdings::BodyRange;
use crate::gossip::state::GossipState;
use crate::hub::Hub;
use crate::link::Links;
use crate::link::message::Bond;
use crate::member::STUCK_AFTER;
use crate::membership::Membership;
use crate::{LinkId, Millis};

/// Members that can reach vehicles have normally done so by this time, even if the passes are full.
const LEFT_TO_VEHICLES_FOR: Millis = Millis(4 * STUCK_AFTER.0);
/// The percentage of its disk that a hub leaves beyond the usual threshold, so that a backlog never makes it full. A full
/// hub would hand over in the middle of the visit, and its successor would take the same bundles again.
pub(crate) const HEADROOM: u64 = 4;

/// The part of a phone's disk that another camp's backlog may take as writes that wait for their past.
const WAITING_SHARE: u64 = 16;

/// Whether a device declines a further copy of another camp's old write that it cannot place. It could not let go of that
/// copy until the write's past had come. A walker that filled up with such copies would have no room to fetch that past.
pub(crate) fn has_enough_waiting(role: Role, disk: &dyn Disk) -> bool {
    role == Role::Handheld && disk.bytes(Table::Waiting) >= disk.capacity() / WAITING_SHARE
}

/// On what terms a hub takes a member's bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Terms {
    /// As it takes any other offer.
    Usual,
    /// Not at all, since its members will take the bundle to a vehicle.
    LeftToMembers,
    /// Not while the camp is cut off.
    AtTheNextVisit,
    /// As a spare copy, in case they cannot.
    IfRoomToSpare,
    /// It makes room, with [`HEADROOM`].
    OnlyWayOut,
}

#[derive(Clone, Copy)]
pub(crate) struct CampBacklog<'a> {
    pub now: Millis,
    pub me: &'a Claims,
    pub membership: &'a Membership,
    pub gossip: &'a GossipState,
    pub hub: &'a Hub,
    pub links: &'a Links,
    /// A vehicle or a shelter has been in range lately.
    pub vehicles_come: bool,
}

macro_rules! camp_backlog {
    ($replica:expr) => {
        $crate::bodies::camp_backlog::CampBacklog {
            now: $replica.cx.now,
            me: &$replica.me,
            membership: &$replica.membership,
            gossip: &$replica.gossip,
            hub: &$replica.hub,
            links: &$replica.links,
            vehicles_come: $replica.entrusted.has_recent_news(&$replica.cx),
        }
    };
}
pub(crate) use camp_backlog;

impl CampBacklog<'_> {
    /// Whether a link lately joined this hub to a phone from elsewhere. Either of the two may be the one that walks.
    pub fn is_a_visit(self, id: LinkId) -> bool {
        let link = self.links.get(&id).filter(|link| self.now - link.opened < STUCK_AFTER);
        link.and_then(|link| link.peer.as_ref()).is_some_and(|peer| {
            let is_foreign =
                matches!(peer.bond, Bond::Far | Bond::Camp) && self.membership.camp_of(peer.device) != self.me.camp;
            peer.role == Role::Handheld && (is_foreign || self.hub.is_walker(id))
        })
    }

    /// For a bundle of that age in hours.
    pub fn terms(self, body_range: BodyRange, age: u8) -> Terms {
        let (age, holders) = (Millis::hours(age.into()), || self.hub.members_holding(self.membership, body_range));
        if self.me.role != Role::Handheld
            || holders().count() < COPIES
            || holders().all(|holder| self.hub.is_steady_keeper(holder))
        {
            return Terms::Usual;
        }
        if age < STUCK_AFTER || self.gossip.holders_of(self.membership, body_range).has_firm() {
            return Terms::LeftToMembers;
        }
        match self.vehicles_come {
            true if age < LEFT_TO_VEHICLES_FOR => Terms::IfRoomToSpare,
            true => Terms::OnlyWayOut,
            false if self.links.keys().any(|&id| self.is_a_visit(id)) => Terms::OnlyWayOut,
            false => Terms::AtTheNextVisit,
        }
    }
}
