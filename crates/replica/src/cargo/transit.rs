//! Carrying a parcel without pledging it, so that a vehicle in a fleet with few shelters does not fill for good.
//!
//! There a vehicle's copy is the third, and handhelds let go of theirs on its word, so it can never drop what it has
//! pledged. Once it is short of room, it leaves out of its notices any parcel that three others have pledged. No device
//! then counts on that copy to let go of its own, so the vehicle may drop it after delivery, even counting on handhelds.

use std::collections::BTreeSet;

use floodline_fleet::Role;

use super::hold::Manifest;
use crate::board::Topic;
use crate::custody::{COPIES, Holders};
use crate::holdings::Lot;
use crate::room::Use;
use crate::{Millis, Replica};

/// The pledges of a camp's keepers may come this long after the parcel that they speak of.
pub(crate) const PLEDGES_COME_WITHIN: Millis = Millis::seconds(3);

impl Replica {
    pub(crate) fn is_saving_room_for_transit(&self) -> bool {
        self.me.role.is_vehicle() && self.roll.has_few_shelters() && !self.fits(Use::Spare, 0)
    }

    /// A load may have taken this vehicle over the mark. Its first anchor is what makes handhelds pledge at once.
    pub(crate) fn call_for_pledges(&mut self) {
        if self.is_saving_room_for_transit() && self.board.get((Topic::Anchor, self.me.device)).is_none() {
            self.publish_anchor();
        }
    }

    /// The holders of a lot, if this vehicle has pledged none of it. Its own notices are on its disk before they leave.
    fn holders_if_unpledged(&self, lot: Lot) -> Option<Holders<'_>> {
        let is_pledged = self.board.holdings().get(&self.me.device).is_some_and(|own| own.touches(lot));
        (!is_pledged && !self.once_pledged.contains(&lot)).then(|| self.holders_of(lot))
    }

    /// Pledges these parcels at once, since others may have let go of them on a pledge that this disk has lost.
    pub(crate) fn pledge_again(&mut self, lots: BTreeSet<Lot>) {
        if !lots.is_empty() && self.me.role.is_vehicle() && self.roll.has_few_shelters() && !self.is_read_only {
            self.once_pledged = lots;
            self.publish_holdings();
            self.once_pledged.clear();
        }
    }

    fn unpledged(&self) -> impl Iterator<Item = (Lot, &Manifest, Holders<'_>)> {
        let parcels = self.is_saving_room_for_transit().then_some(&self.hold.parcels).into_iter().flatten();
        parcels.filter_map(|(&lot, manifest)| Some((lot, manifest, self.holders_if_unpledged(lot)?)))
    }

    /// The parcels that this device's notices should leave out.
    pub(crate) fn in_transit(&self) -> impl Iterator<Item = Lot> {
        let can_do_without = |(_, manifest, others): &(_, &Manifest, Holders)| {
            others.count() >= COPIES || self.cx.now - manifest.arrived < PLEDGES_COME_WITHIN
        };
        self.unpledged().filter(can_do_without).map(|(lot, ..)| lot)
    }

    /// Whether a parcel is left out only because others' pledges may be about to come.
    pub(crate) fn awaits_pledges(&self) -> bool {
        self.unpledged().any(|(_, manifest, _)| self.cx.now - manifest.arrived < PLEDGES_COME_WITHIN)
    }

    /// The parcels in transit that have got where they were going.
    pub(crate) fn delivered(&self) -> impl Iterator<Item = Lot> {
        self.unpledged().filter(|(.., others)| others.can_do_without_a_carrier()).map(|(lot, ..)| lot)
    }

    /// Whether this handheld should pledge its parcels at once, since a vehicle has said that it is short of room.
    pub(crate) fn pledges_for_transit(&self) -> bool {
        let is_vehicle = |device| self.roll.get(device).is_some_and(|claims| claims.role.is_vehicle());
        self.me.role == Role::Handheld
            && self.roll.has_few_shelters()
            && self.board.on(Topic::Anchor).any(|notice| is_vehicle(notice.pin.1))
    }
}
