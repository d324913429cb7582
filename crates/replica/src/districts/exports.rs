//! Making writes lasting at other districts' shelters, when their own district cannot.
//!
//! A bundle can go wherever its segment has gone, so it is enough to export the segment. The foreign shelters' receipts stay
//! in their own district. They come back along the bundle's path, because each holder names the bundles for which it
//! awaits receipts, and its peers send the few notices that prove the most.

use std::collections::BTreeSet;

use floodline_fleet::{DistrictId, Role};

use super::Audience;
use crate::Millis;
use crate::bodies::{BodyStore, Manifest};
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::custody::{COPIES, Holders, Standing};
use crate::gossip::state::{GossipState, NoticeKey};
use crate::membership::Membership;
use crate::version::Span;

/// A bundle that is not lasting after this long is taken to be cut off from its district's shelters. It is far above
/// the usual time, because every district that takes an export floods it.
const STRANDED_AFTER: Millis = Millis::hours(10 * 24);
/// The most bundles whose receipts are asked for at once, which takes about 3 KB.
pub(super) const MAX_AWAITED: usize = 256;

/// The segments that go to peers in any district.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Exports {
    /// The district has too few shelters, so all of them go.
    pub(super) is_short: bool,
    /// Otherwise, only the segments of these bundles go.
    pub(super) stranded: Holdings,
}

impl Exports {
    pub fn includes(&self, span: Span) -> bool {
        self.is_short || BodyRange::both(span).into_iter().any(|body_range| self.stranded.touches(body_range))
    }
}

/// Whether the district has shelters at fewer than three sites. A shelter is where its receipts say, or else the map.
pub(super) fn is_short(gossip: &GossipState, membership: &Membership, district: DistrictId) -> bool {
    let present = membership.shelters().filter(|shelter| match gossip.audience_of_receipts(shelter.device) {
        Some(&Audience::District(its)) => its == district,
        _ => membership.first_district(shelter.device) == Some(district),
    });
    let mut sites = BTreeSet::new();
    present.filter(|shelter| sites.insert(membership.site_of(shelter))).nth(COPIES - 1).is_none()
}

/// The bundles here that are not known to be settled, oldest first: `all` of them, or those that are long overdue.
pub(super) fn unsettled(
    gossip: &GossipState,
    membership: &Membership,
    body_store: &BodyStore,
    all: bool,
    now: Millis,
) -> Vec<BodyRange> {
    let (mut census, mut body_ranges) = (gossip.census(), Vec::new());
    for (&body_range, manifest) in
        body_store.bundles.iter().filter(|(body_range, it)| !it.is_lasting && body_range.lane != Lane::Remains)
    {
        if (all || is_stranded(manifest, now))
            && Holders::sufficient(membership, census.holders(body_range)).standing() < Standing::Settled
        {
            body_ranges.push(body_range);
        }
    }
    body_ranges.sort_by_cached_key(|body_range| body_store.bundles[body_range].arrived);
    body_ranges
}

/// The age is added up by a bundle's holders, so one that is stranded stays so as it is handed on.
pub(super) fn is_stranded(manifest: &Manifest, now: Millis) -> bool {
    Millis::hours(manifest.age(now).into()) >= STRANDED_AFTER
}

/// The volumes of the few holders that prove as much about each of these bundles as all do.
pub(crate) fn proofs(gossip: &GossipState, membership: &Membership, body_ranges: &[BodyRange]) -> BTreeSet<NoticeKey> {
    let mut pins = BTreeSet::new();
    for &body_range in body_ranges.iter().take(MAX_AWAITED) {
        let witnesses = gossip.holders_of(membership, body_range).witnesses();
        let firm = witnesses.into_iter().filter(|&it| membership.get(it).is_some_and(|it| it.role > Role::Handheld));
        let volumes = firm.flat_map(|witness| gossip.volumes_of(witness));
        pins.extend(volumes.filter(|(_, volume)| volume.touches(body_range)).map(|(pin, _)| pin));
    }
    pins
}
