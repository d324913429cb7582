//! Whether a copy in transit may be dropped.

use std::collections::BTreeMap;

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::custody::Holders;
use crate::custody::holdings::{Lane, Lot};
use crate::gossip::state::Board;
use crate::membership::Roll;
use crate::version::{Span, Vector};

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
/// speak only of the places whose bodies it has, and those can be days behind.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ShelterLogs(pub BTreeMap<DeviceId, Vector>);

/// What a carrier knows of other devices' copies.
pub(crate) struct Elsewhere<'a> {
    me: DeviceId,
    pub(super) roll: &'a Roll,
    board: &'a Board,
    /// The places that this device's own log has, or has let go of because they were safe.
    logged: &'a Vector,
}

impl<'a> Elsewhere<'a> {
    pub fn new(me: DeviceId, roll: &'a Roll, board: &'a Board, logged: &'a Vector) -> Self {
        Self { me, roll, board, logged }
    }

    pub fn retention_of_parcel(&self, lot: Lot) -> Retention {
        if lot.lane == Lane::Remains { Retention::Spare } else { self.retention(self.board.holders(lot)) }
    }

    pub(super) fn retention_of_slice(&self, span: Span, shelters: &ShelterLogs) -> Retention {
        if self.logged.has(span) {
            return Retention::Spare;
        }
        // A receipt for a place also speaks for the summaries before it.
        let rest = Lot::both(Span { first: span.last, last: u32::MAX, ..span });
        let pledgers = self.board.holdings().iter().filter(|(_, held)| rest.iter().any(|&lot| held.touches(lot)));
        let met = shelters.0.iter().filter(|(_, has)| has.has(span));
        self.retention(pledgers.map(|(&device, _)| device).chain(met.map(|(&device, _)| device)))
    }

    fn retention(&self, holders: impl Iterator<Item = DeviceId>) -> Retention {
        let others = Holders::new(self.roll, holders.filter(|&holder| holder != self.me));
        if others.is_custodied() {
            Retention::Spare
        } else if self.roll.has_few_shelters() && !others.sites().is_empty() {
            Retention::UntilRoomIsNeeded
        } else {
            Retention::Pinned
        }
    }
}
