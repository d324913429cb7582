//! Making writes lasting at other districts' shelters, when their own district cannot.
//!
//! A parcel can go wherever its slice has gone, so it is enough to export the slice. The foreign shelters' receipts stay
//! in their own district. They come back along the parcel's path, because each holder names the parcels for which it
//! awaits receipts, and its peers send the few notices that prove the most.

use std::collections::BTreeSet;

use floodline_fleet::{DistrictId, Role};

use super::Audience;
use crate::Millis;
use crate::board::{Board, Pin};
use crate::cargo::{Hold, Provenance};
use crate::custody::{COPIES, Holders, Standing};
use crate::holdings::{Holdings, Lane, Lot};
use crate::roll::Roll;
use crate::vector::Span;

/// A parcel that is not lasting after this long is taken to be cut off from its district's shelters. It is far above
/// the usual time, because every district that takes an export floods it.
const STRANDED_AFTER: Millis = Millis::hours(10 * 24);
/// The most parcels whose receipts are asked for at once, which takes about 3 KB.
pub(super) const MAX_AWAITED: usize = 256;

/// The slices that go to peers in any district.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Exports {
    /// The district has too few shelters, so all of them go.
    pub(super) is_short: bool,
    /// Otherwise, only the slices of these parcels go.
    pub(super) stranded: Holdings,
}

impl Exports {
    pub fn includes(&self, span: Span) -> bool {
        self.is_short || Lot::both(span).into_iter().any(|lot| self.stranded.touches(lot))
    }
}

/// Whether the district has shelters at fewer than three sites. A shelter is where its receipts say, or else the map.
pub(super) fn is_short(board: &Board, roll: &Roll, district: DistrictId) -> bool {
    let present = roll.shelters().filter(|shelter| match board.audience_of_receipts(shelter.device) {
        Some(&Audience::District(its)) => its == district,
        _ => roll.first_district(shelter.device) == Some(district),
    });
    let mut sites = BTreeSet::new();
    present.filter(|shelter| sites.insert(roll.site_of(shelter))).nth(COPIES - 1).is_none()
}

/// The parcels here that are not known to be settled, oldest first: `all` of them, or those that are long overdue.
pub(super) fn unsettled(board: &Board, roll: &Roll, hold: &Hold, all: bool, now: Millis) -> Vec<Lot> {
    let (mut census, mut lots) = (board.census(), Vec::new());
    for (&lot, manifest) in hold.parcels.iter().filter(|(lot, it)| !it.is_lasting && lot.lane != Lane::Remains) {
        if (all || now - manifest.arrived >= STRANDED_AFTER)
            && Holders::new(roll, census.holders(lot)).standing() < Standing::Settled
        {
            lots.push(lot);
        }
    }
    lots.sort_by_cached_key(|lot| hold.parcels[lot].arrived);
    lots
}

/// The `unsettled` parcels whose summaries have not reached three sites either. A backlog of bodies alone is
/// no reason to export. Nor is a parcel that this device was only carrying when it `moved_at` to another district: its
/// old district has very probably made it lasting since.
pub(super) fn stranded(
    board: &Board,
    roll: &Roll,
    hold: &Hold,
    unsettled: &[Lot],
    moved_at: Millis,
    now: Millis,
) -> Holdings {
    let mut stranded = Holdings::default();
    for lot in unsettled {
        let (manifest, onwards) = (&hold.parcels[lot], Lot::both(Span { last: u32::MAX, ..lot.span }));
        let is_its_charge = manifest.arrived >= moved_at || manifest.provenance == Provenance::Native;
        let pledgers = board.holdings().iter().filter(|(_, held)| onwards.iter().any(|&lot| held.touches(lot)));
        if is_its_charge
            && now - manifest.arrived >= STRANDED_AFTER
            && !Holders::new(roll, pledgers.map(|(&device, _)| device)).is_spread()
        {
            stranded.insert(*lot);
        }
    }
    stranded
}

/// The `unsettled` parcels that a border carrier has taken because they were stranded.
pub(super) fn carried(hold: &Hold, unsettled: &[Lot], now: Millis) -> Holdings {
    unsettled.iter().copied().filter(|lot| Millis::hours(hold.parcels[lot].age(now).into()) >= STRANDED_AFTER).collect()
}

/// The volumes of the few holders that prove as much about each of these parcels as all do.
pub(crate) fn proofs(board: &Board, roll: &Roll, lots: &[Lot]) -> BTreeSet<Pin> {
    let mut pins = BTreeSet::new();
    for &lot in lots.iter().take(MAX_AWAITED) {
        let witnesses = board.holders_of(roll, lot).witnesses();
        let firm = witnesses.into_iter().filter(|&it| roll.get(it).is_some_and(|it| it.role > Role::Handheld));
        let volumes = firm.flat_map(|witness| board.volumes_of(witness));
        pins.extend(volumes.filter(|(_, volume)| volume.touches(lot)).map(|(pin, _)| pin));
    }
    pins
}
