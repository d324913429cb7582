//! Making writes lasting at other districts' shelters, when their own district cannot.
//!
//! An exported bundle is offered to peers in any district, and brings its segment to those that have only the core.
//! The foreign shelters' receipts stay in their own district. They come back along the bundle's path, because each holder
//! names the bundles for which it awaits receipts, and its peers send the few notices that prove the most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::{DistrictId, Role};

use super::{Audience, Districts, Stays};
use crate::Millis;
use crate::bodies::{BodyStore, Manifest, Provenance};
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::{COPIES, Holders, Standing};
use crate::gossip::state::{GossipState, NoticeKey};
use crate::link::{Links, Peer};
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

/// What a headquarters goes by. It is in no district, and judges each bundle by the district that the bundle came from.
#[derive(Default)]
pub(super) struct Province {
    /// The districts that are short of shelters.
    short: BTreeSet<DistrictId>,
    /// The districts that are not offered an export until it is adrift, since others have enough shelters online.
    spared: BTreeSet<DistrictId>,
}

impl Province {
    pub fn review(districts: &Districts, gossip: &GossipState, membership: &Membership, links: &Links) -> Self {
        let all = || districts.divided_map().into_iter().flat_map(|map| map.numbered()).map(|(id, _)| id);
        let mut online = BTreeMap::<_, usize>::new();
        for peer in links.values().filter_map(|link| link.peer.as_ref()).filter(|it| it.role == Role::Shelter) {
            peer.district.into_iter().for_each(|district| *online.entry(district).or_default() += 1);
        }
        let online = |district| online.get(&district).copied().unwrap_or(0);
        let (mut spared, mut shelters) = (Vec::from_iter(all()), 0);
        spared.sort_by_key(|&district| Reverse(online(district)));
        spared.retain(|&district| {
            let has_enough = shelters >= COPIES;
            shelters += online(district);
            has_enough
        });
        Self {
            short: all().filter(|&it| is_short(gossip, membership, it)).collect(),
            spared: spared.into_iter().collect(),
        }
    }
}

impl Districts {
    /// Whether this device's district has too few shelters, or has stopped sending it vehicles.
    pub fn needs_neighbours(&self, now: Millis) -> bool {
        self.is_short || (!self.me.role.is_vehicle() && self.learner.is_cut_off(now))
    }

    /// Whether the district in which this device took a bundle cannot be counted on to make it lasting.
    pub fn exports(&self, stays: &Stays, body_range: BodyRange, manifest: &Manifest, now: Millis) -> bool {
        let lacks_shelters = if self.is_headquarters() {
            let is_short = |home| self.province.short.contains(&home);
            manifest.provenance == Provenance::Native || stays.home_of(body_range.span).is_some_and(is_short)
        } else {
            self.needs_neighbours(now) || self.own().is_none() || self.has_moved_with(manifest)
        };
        lacks_shelters || age(manifest, now) >= STRANDED_AFTER
    }

    /// Whether a peer is offered the exports that are not yet adrift. Each district that takes one floods it, so a
    /// headquarters starts with as few as have three shelters online between them.
    pub fn exports_to(&self, peer: &Peer) -> bool {
        peer.district.is_none_or(|district| !self.province.spared.contains(&district))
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
    pub fn is_adrift(&self, stays: &Stays, body_range: BodyRange, manifest: &Manifest, now: Millis) -> bool {
        self.is_divided() && age(manifest, now) >= ADRIFT_AFTER && self.exports(stays, body_range, manifest, now)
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
    (districts, stays): (&Districts, &Stays),
    gossip: &GossipState,
    membership: &Membership,
    body_store: &BodyStore,
    now: Millis,
) -> Vec<BodyRange> {
    let mut body_ranges = Vec::new();
    for (&body_range, manifest) in
        body_store.bundles.iter().filter(|(body_range, it)| !it.is_lasting && body_range.lane != Lane::Remains)
    {
        if districts.exports(stays, body_range, manifest, now)
            && Holders::sufficient(membership, gossip.holders(body_range)).standing() < Standing::Settled
        {
            body_ranges.push(body_range);
        }
    }
    body_ranges.sort_by_cached_key(|body_range| body_store.bundles[body_range].arrived);
    body_ranges
}

/// At most that many of the `writes`, which are in order, and others at each `turn`. The answer for one write is whole
/// volumes of receipts, so each stream gets an equal share. A write that never settles then holds up no other.
pub(super) fn sample(writes: &[BodyRange], most: usize, turn: usize) -> Vec<BodyRange> {
    let mut streams = Vec::from_iter(writes.chunk_by(|a, b| (a.lane, a.span.stream) == (b.lane, b.span.stream)));
    let count = streams.len().max(1);
    streams.rotate_left(turn * most % count);
    let share = (most / count).max(1);
    let of_stream = |writes: &[BodyRange]| {
        // Every other time, the sample starts with the stream's oldest write.
        let (step, round) = (writes.len().div_ceil(share), turn / count.div_ceil(most));
        let skipped = if round % 2 == 0 { 0 } else { (round / 2 + 1) % step };
        Vec::from_iter(writes.iter().copied().skip(skipped).step_by(step))
    };
    streams.into_iter().take(most).flat_map(of_stream).collect()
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

#[cfg(test)]
mod tests {
    use floodline_record::{DeviceId, Writer};

    use super::*;
    use crate::version::{Position, Stream};

    #[test]
    fn every_unsettled_write_is_asked_about_in_its_turn() {
        let write = |device, n| {
            let stream = Stream(Writer { device: DeviceId(device), incarnation: 0 });
            BodyRange { lane: Lane::Creates, span: Position { stream, n }.into() }
        };
        for (streams, length) in [(0, 0), (1, 50), (3, 7), (16, 5), (21, 4)] {
            let writes = Vec::from_iter((0..streams).flat_map(|device| (1..=length).map(move |n| write(device, n))));
            let samples = Vec::from_iter((0..200).map(|turn| sample(&writes, 8, turn)));
            assert!(samples.iter().all(|it| it.len() <= 8));
            assert_eq!(BTreeSet::from_iter(samples.concat()).len(), writes.len(), "{streams} streams");
        }
    }
}
