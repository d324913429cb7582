//! Whether a copy in transit may be dropped.

use std::collections::BTreeMap;

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::custody::Holders;
use crate::custody::copies::Reached;
use crate::custody::holdings::{BodyRange, Lane};
use crate::gossip::state::GossipState;
use crate::membership::Membership;
use crate::version::{Span, VersionVector};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retention {
    /// Custody is not confirmed, so the copy stays, and the carrier refuses new work instead.
    Pinned,
    /// A shelter has it, in a fleet with fewer than three. Three other devices with room may never exist there, and a
    /// carrier that waited for them would stop carrying for good. The copy stays until its room is needed.
    UntilRoomIsNeeded,
    /// It is custodied without this copy.
    Spare,
}

/// How far each shelter that this carrier has met had got, in the streams that are in transit. A shelter's receipts
/// speak only of the positions whose bodies it has, and those can be days behind.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ShelterLogs(pub BTreeMap<DeviceId, VersionVector>);

/// What a carrier knows of other devices' copies.
pub(crate) struct Elsewhere<'a> {
    me: DeviceId,
    pub(super) membership: &'a Membership,
    gossip: &'a GossipState,
    /// The positions that this device's own log has, or has let go of because they were safe.
    logged: &'a VersionVector,
}

impl<'a> Elsewhere<'a> {
    pub fn new(me: DeviceId, membership: &'a Membership, gossip: &'a GossipState, logged: &'a VersionVector) -> Self {
        Self { me, membership, gossip, logged }
    }

    pub fn retention_of_bundle(&self, body_range: BodyRange) -> Retention {
        if body_range.lane == Lane::Remains {
            Retention::Spare
        } else {
            self.retention(self.gossip.holders(body_range))
        }
    }

    /// How far a logged write has got. `is_sheltered` says that three shelters have its summary.
    pub fn reached(&self, write: BodyRange, is_sheltered: bool) -> Reached {
        let others = Holders::new(self.membership, self.gossip.holders(write).filter(|&holder| holder != self.me));
        if others.is_custodied() {
            return Reached::Custody;
        }
        let is_summary_custodied =
            is_sheltered || self.retention_of_segment(write.span, &ShelterLogs::default()) == Retention::Spare;
        Reached::Log { has_firm_holder: others.has_firm(), is_summary_custodied }
    }

    pub(super) fn retention_of_segment(&self, span: Span, shelters: &ShelterLogs) -> Retention {
        // No receipt ever speaks of an edition, and its publisher's successor can make it again.
        let is_edition = self.membership.signer_of(span.stream) != span.stream.0.device;
        // In a divided fleet, a vector also counts segments that the log has never had, and that may be safe nowhere.
        if is_edition || (self.logged.has(span) && !self.membership.is_divided()) {
            return Retention::Spare;
        }
        // A receipt for a position also speaks for the summaries before it.
        let rest = BodyRange::both(Span { first: span.last, last: u32::MAX, ..span });
        let pledgers =
            self.gossip.holdings().iter().filter(|(_, held)| rest.iter().any(|&body_range| held.touches(body_range)));
        let met = shelters.0.iter().filter(|(_, has)| has.has(span));
        self.retention(pledgers.map(|(&device, _)| device).chain(met.map(|(&device, _)| device)))
    }

    fn retention(&self, holders: impl Iterator<Item = DeviceId>) -> Retention {
        let others = Holders::new(self.membership, holders.filter(|&holder| holder != self.me));
        if others.is_custodied() {
            Retention::Spare
        } else if self.membership.has_few_shelters() && !others.sites().is_empty() {
            Retention::UntilRoomIsNeeded
        } else {
            Retention::Pinned
        }
    }
}
