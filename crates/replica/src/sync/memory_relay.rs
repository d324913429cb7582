//! Carrying bundles in memory, on a device whose disk has no room for them.
//!
//! One small phone may be the only way from a district to the shelters that its writes need. No receipt speaks of these
//! copies, so nobody counts on them, and a restart costs only another trip. See journal/small-devices-at-borders.md.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;

use super::Exchange;
use crate::Millis;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
use crate::districts::ADRIFT_AFTER;
use crate::gossip::state::GossipState;
use crate::link::Peer;
use crate::link::message::{Load, Offer, Urgency};
use crate::log::Log;
use crate::membership::Membership;
use crate::storage::budget::{Budget, Use};
use crate::version::Span;

/// The memory for bundles, and as much again for segments in transit. It holds three of the largest of either.
const MEMORY_BYTES: u64 = 1 << 20;
/// A disk of this size always keeps about that much for transit.
const SMALL_DISK_BYTES: u64 = 32 << 20;
/// Word of a delivery may never come back. A bundle that is still needed after this long is offered here again.
const KEEP_FOR: Millis = Millis::hours(4 * 24);
/// A bundle is not verified here, and a false one would end every contact in which it was sent.
const MAX_SENDS: u8 = 4;

/// How many bytes a device may carry in memory. In one district, shelters and trucks make up for a small device.
pub(crate) fn memory_allowance(disk: &dyn Disk, membership: &Membership) -> u64 {
    if membership.is_divided() && disk.capacity() < SMALL_DISK_BYTES { MEMORY_BYTES } else { 0 }
}

struct Carried {
    bytes: Vec<u8>,
    source: DeviceId,
    since: Millis,
    /// In hours, when it came.
    age: u8,
    sends: u8,
}

#[derive(Default)]
pub(crate) struct MemoryRelay {
    bundles: BTreeMap<BodyRange, Carried>,
    /// Their segments, which another district needs before it can take them.
    segments: BTreeMap<Span, Vec<u8>>,
}

impl MemoryRelay {
    fn has_room(&self, disk: &dyn Disk, membership: &Membership, bytes: u64) -> bool {
        let copies = self.bundles.values().map(|it| &it.bytes).chain(self.segments.values());
        copies.map(|copy| copy.len() as u64).sum::<u64>() + bytes < memory_allowance(disk, membership)
    }

    /// Whether an offer is of a bundle that has long been short of shelters, and that the disk may be unable to take or to
    /// keep. The bytes that are `expected` come first.
    pub(super) fn wants(
        &self,
        disk: &dyn Disk,
        (gossip, membership, body_store): (&GossipState, &Membership, &BodyStore),
        budget: impl FnOnce() -> Budget,
        offer: Offer,
        expected: u64,
    ) -> bool {
        let (Load::Bundle(body_range), bytes) = (offer.load, u64::from(offer.bytes) + expected) else { return false };
        Millis::hours(offer.age.into()) >= ADRIFT_AFTER
            && body_range.lane != Lane::Remains
            && !self.bundles.contains_key(&body_range)
            && self.has_room(disk, membership, bytes)
            && !body_store.held().covers(body_range)
            && !budget().fits(Use::Spare, bytes)
            && !gossip.holders_of(membership, body_range).is_spread()
    }

    /// Takes a bundle that it wants, and those of its segments that the log has, since the log may let go of them.
    pub(super) fn put(&mut self, cx: &Context, log: &Log, source: DeviceId, offer: Offer, bytes: &[u8]) {
        let Load::Bundle(body_range) = offer.load else { return };
        for (offset, span) in log.segments_in(body_range.span) {
            self.segments.extend(cx.disk.get(Table::Segments, &offset.to_be_bytes()).map(|bytes| (span, bytes)));
        }
        let carried = Carried { bytes: bytes.to_vec(), source, since: cx.now, age: offer.age, sends: 0 };
        self.bundles.insert(body_range, carried);
    }

    /// Keeps a verified segment whose bundle is on its way. Returns whether there was room.
    pub(super) fn put_segment(&mut self, disk: &dyn Disk, membership: &Membership, span: Span, bytes: &[u8]) -> bool {
        let has_room = self.has_room(disk, membership, bytes.len() as u64);
        self.segments.extend(has_room.then(|| (span, bytes.to_vec())));
        has_room
    }

    /// Drops the bundles that have arrived or had their chance, and the segments that no bundle needs.
    pub(super) fn review(
        &mut self,
        now: Millis,
        (gossip, membership): (&GossipState, &Membership),
        is_bundle_expected: impl Fn(Span) -> bool,
    ) {
        self.bundles.retain(|&body_range, it| {
            it.sends < MAX_SENDS && now - it.since < KEEP_FOR && !gossip.holders_of(membership, body_range).is_spread()
        });
        self.segments
            .retain(|&span, _| self.bundles.keys().any(|it| it.span.overlaps(span)) || is_bundle_expected(span));
    }

    /// The bundles whose receipts this device should bring back.
    pub fn body_ranges(&self) -> impl Iterator<Item = BodyRange> {
        self.bundles.keys().copied()
    }

    /// Those that are on the disk too are offered from there.
    pub(super) fn offers(
        &self,
        log: &Log,
        body_store: &BodyStore,
        exchange: &Exchange,
        peer: &Peer,
    ) -> impl Iterator<Item = Offer> {
        let urgency = if peer.role == Role::Shelter { Urgency::Delivery } else { Urgency::Spread };
        let due = self.bundles.iter().filter(|(body_range, it)| {
            exchange.is_on_route
                && it.source != peer.device
                && !(body_store.bundles.contains_key(body_range) && log.retains(body_range.span))
                && log.cuts().is_within(&exchange.confirmed, body_range.span.end())
        });
        due.map(move |(&range, it)| Offer {
            urgency,
            load: Load::Bundle(range),
            bytes: it.bytes.len() as u32,
            age: it.age,
        })
    }

    pub(super) fn segments_in(&self, span: Span) -> impl Iterator<Item = Span> {
        self.segments.keys().copied().filter(move |segment| segment.overlaps(span))
    }

    pub(super) fn segment(&self, span: Span) -> Option<Vec<u8>> {
        self.segments.get(&span).cloned()
    }

    /// The bytes of a bundle that is about to be sent.
    pub(super) fn send(&mut self, body_range: BodyRange) -> Option<Vec<u8>> {
        let carried = self.bundles.get_mut(&body_range)?;
        carried.sends = carried.sends.saturating_add(1);
        Some(carried.bytes.clone())
    }
}
