//! Making writes lasting at other districts' shelters, when their own district cannot.
//!
//! A parcel can go wherever its slice has gone, so it is enough to export the slice. The foreign shelters' receipts stay
//! in their own district. They come back along the parcel's path, because each holder names the parcels for which it
//! awaits receipts, and its peers send the few notices that prove the most.

use std::collections::BTreeSet;

use floodline_fleet::{DistrictId, Role};

use super::Audience;
use crate::Millis;
use crate::bodies::{Hold, Manifest};
use crate::custody::holdings::{Holdings, Lane, Lot};
use crate::custody::{COPIES, Holders, Standing};
use crate::gossip::state::{Board, Pin};
use crate::membership::Roll;
use crate::version::Span;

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
        if (all || is_stranded(manifest, now)) && Holders::new(roll, census.holders(lot)).standing() < Standing::Settled
        {
            lots.push(lot);
        }
    }
    lots.sort_by_cached_key(|lot| hold.parcels[lot].arrived);
    lots
}

/// The age is added up by a parcel's holders, so one that is stranded stays so as it is handed on.
pub(super) fn is_stranded(manifest: &Manifest, now: Millis) -> bool {
    Millis::hours(manifest.age(now).into()) >= STRANDED_AFTER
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
