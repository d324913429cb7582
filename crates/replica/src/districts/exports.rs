//! Making writes lasting at other districts' shelters, when their own district cannot.
//!
//! An exported bundle is offered to peers in any district, and brings its segment to those that have only the core.
//! The foreign shelters' receipts stay in their own district. They come back along the bundle's path, because each holder
//! names the bundles for which it awaits receipts, and its peers send the few notices that prove the most.

use std::collections::BTreeSet;

use floodline_fleet::{DistrictId, Role};

use super::{Audience, Districts};
use crate::Millis;
use crate::bodies::{BodyStore, Manifest, Provenance};
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::{COPIES, Holders, Standing};
use crate::gossip::state::{GossipState, NoticeKey};
use crate::link::Peer;
use crate::membership::Membership;

/// A bundle that is not lasting after this long is taken to be cut off from its district's shelters. It is far above
/// the usual time, because every district that takes an export floods it.
pub(super) const STRANDED_AFTER: Millis = Millis::hours(10 * 24);
/// Scores bring most exports to three shelters well within this time.
pub(crate) const ADRIFT_AFTER: Millis = Millis::hours(3 * 24);
/// The most bundles whose receipts are asked for at once, which takes about 3 KB.
pub(super) const MAX_AWAITED: usize = 256;

/// A bundle's holders add up its age, so one that is stranded stays so as it is handed on.
fn age(manifest: &Manifest, now: Millis) -> Millis {
    Millis::hours(manifest.age(now).into())
}

impl Districts {
    /// Whether this device's district has too few shelters, or has stopped sending it vehicles.
    pub fn needs_neighbours(&self, now: Millis) -> bool {
        self.is_short || (!self.me.role.is_vehicle() && self.learner.is_cut_off(now))
    }

    /// Whether the district in which this device took a bundle cannot be counted on to make it lasting.
    pub fn exports(&self, manifest: &Manifest, now: Millis) -> bool {
        if self.is_headquarters() {
            return manifest.provenance == Provenance::Native;
        }
        self.needs_neighbours(now)
            || self.own().is_none()
            || self.has_moved_with(manifest)
            || age(manifest, now) >= STRANDED_AFTER
    }

    fn has_moved_with(&self, manifest: &Manifest) -> bool {
        manifest.arrived < self.learner.moved_at
    }

    /// Whether this device took a bundle after it had joined its present district. The log cannot say that, because a segment
    /// takes its core's place there, and the core may have come before the move.
    pub fn took_since_moving(&self, manifest: &Manifest) -> bool {
        self.learner.moved_at != Millis::default() && !self.has_moved_with(manifest)
    }

    /// Whether an export is offered to every peer that has room to spare. Scores fade within a few hand-overs and stay in
    /// their district, so they may show no way to another district's shelters.
    pub fn is_adrift(&self, manifest: &Manifest, now: Millis) -> bool {
        self.is_divided() && age(manifest, now) >= ADRIFT_AFTER && self.exports(manifest, now)
    }

    /// Whether a bundle that is meant for every shelter goes to the peer even when it is lasting.
    pub fn spreads_to(&self, peer: &Peer, manifest: &Manifest) -> bool {
        self.is_short || (self.is_home_of(peer) && !self.has_moved_with(manifest))
    }

    /// Whether no known holder of these writes gives its receipts in this district, so that no more would be heard of them.
    pub fn is_held_only_abroad(&self, gossip: &GossipState, membership: &Membership, body_range: BodyRange) -> bool {
        let is_here = |holder| {
            !membership.is_lost(holder)
                && match gossip.audience_of_receipts(holder) {
                    Some(&Audience::District(district)) => self.own() == Some(district),
                    _ => self.is_short,
                }
        };
        self.is_divided() && !gossip.holders(body_range).any(is_here)
    }
}

/// Whether the district has shelters at fewer than three sites. A shelter counts only if neither the map nor its receipts
/// put it elsewhere. Either can be out of date: the receipts that it gives after a move stay in its new district.
pub(super) fn is_short(gossip: &GossipState, membership: &Membership, district: DistrictId) -> bool {
    let present = membership.shelters().filter(|shelter| {
        let mapped = membership.first_district(shelter.device);
        match gossip.audience_of_receipts(shelter.device) {
            Some(&Audience::District(its)) => its == district && mapped.is_none_or(|it| it == district),
            _ => mapped == Some(district),
        }
    });
    let mut sites = BTreeSet::new();
    present.filter(|shelter| sites.insert(membership.site_of(shelter))).nth(COPIES - 1).is_none()
}

/// The exported bundles that are not known to be settled, oldest first.
pub(super) fn unsettled(
    districts: &Districts,
    gossip: &GossipState,
    membership: &Membership,
    body_store: &BodyStore,
    now: Millis,
) -> Vec<BodyRange> {
    let mut body_ranges = Vec::new();
    for (&body_range, manifest) in
        body_store.bundles.iter().filter(|(body_range, it)| !it.is_lasting && body_range.lane != Lane::Remains)
    {
        if districts.exports(manifest, now)
            && Holders::sufficient(membership, gossip.holders(body_range)).standing() < Standing::Settled
        {
            body_ranges.push(body_range);
        }
    }
    body_ranges.sort_by_cached_key(|body_range| body_store.bundles[body_range].arrived);
    body_ranges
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
