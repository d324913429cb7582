//! Carrying bundles in memory, on a device whose disk has no room for them.
//!
//! One small phone may be the only way out of a district. No receipt speaks of these copies, so nobody counts on them, and
//! a restart costs only another trip. See journal/small-devices-at-borders.md.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;

use crate::Millis;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::release::Release;
use crate::districts::ADRIFT_AFTER;
use crate::gossip::state::GossipState;
use crate::link::Peer;
use crate::link::message::{Load, Offer, Urgency};
use crate::log::Log;
use crate::membership::Membership;
use crate::storage::budget::{Budget, Use};
use crate::sync::transit::Elsewhere;
use crate::version::Span;

/// The memory for these copies, and as much again for segments in transit. It holds three of the largest of either.
const MEMORY_BYTES: u64 = 1 << 20;
/// A disk of this size always keeps about that much for transit.
const SMALL_DISK_BYTES: u64 = 32 << 20;
/// A load is not verified here, and a false one would end every contact in which it was sent. One that has been sent this
/// often goes after all others.
const MAX_SENDS: u8 = 4;

/// How many bytes of segments a device may carry in memory. A small disk may never have room for the largest.
pub(crate) fn segment_allowance(disk: &dyn Disk) -> u64 {
    if disk.capacity() < SMALL_DISK_BYTES { MEMORY_BYTES } else { 0 }
}

/// The same for bundles and for answers. In one district, those find another way round a small device.
pub(crate) fn memory_allowance(disk: &dyn Disk, membership: &Membership) -> u64 {
    if membership.is_divided() { segment_allowance(disk) } else { 0 }
}

struct Carried {
    bytes: Vec<u8>,
    source: DeviceId,
    /// In hours, when it came.
    age: u8,
    sends: u8,
}

#[derive(Default)]
pub(crate) struct MemoryRelay {
    loads: BTreeMap<Load, Carried>,
    /// The bundles' segments, which another district needs before it can take them.
    segments: BTreeMap<Span, Vec<u8>>,
}

/// Whether a load has yet to get where it is going, as far as this device knows.
fn is_due(gossip: &GossipState, membership: &Membership, load: Load) -> bool {
    match load {
        Load::Bundle(range) => range.lane != Lane::Remains && !gossip.holders_of(membership, range).is_spread(),
        _ => false,
    }
}

impl MemoryRelay {
    fn has_room(&self, disk: &dyn Disk, membership: &Membership, bytes: u64) -> bool {
        let copies = self.loads.values().map(|it| &it.bytes).chain(self.segments.values());
        copies.map(|copy| copy.len() as u64).sum::<u64>() + bytes < memory_allowance(disk, membership)
    }

    /// Whether an offer is of a bundle that has long been short of shelters, that the disk may be unable to
    /// take or to keep. The bytes that are `expected` come first.
    pub(super) fn wants(
        &self,
        disk: &dyn Disk,
        (gossip, membership, body_store): (&GossipState, &Membership, &BodyStore),
        budget: impl FnOnce() -> Budget,
        offer: Offer,
        expected: u64,
    ) -> bool {
        let bytes = u64::from(offer.bytes) + expected;
        let needs_help = || match offer.load {
            Load::Bundle(range) => Millis::hours(offer.age.into()) >= ADRIFT_AFTER && !body_store.held().covers(range),
            _ => false,
        };
        self.has_room(disk, membership, bytes)
            && !self.loads.contains_key(&offer.load)
            && needs_help()
            && !budget().fits(Use::Spare, bytes)
            && is_due(gossip, membership, offer.load)
    }

    /// Takes a load that it wants. It copies a bundle's segments too, since the log may let go of them.
    pub(super) fn put(&mut self, cx: &Context, log: &Log, source: DeviceId, offer: Offer, bytes: &[u8]) {
        if let Load::Bundle(body_range) = offer.load {
            for (offset, span) in log.segments_in(body_range.span) {
                self.segments.extend(cx.disk.get(Table::Segments, &offset.to_be_bytes()).map(|bytes| (span, bytes)));
            }
        }
        self.loads.insert(offer.load, Carried { bytes: bytes.to_vec(), source, age: offer.age, sends: 0 });
    }

    /// Keeps a verified segment whose bundle is on its way. Returns whether there was room.
    pub(super) fn put_segment(&mut self, disk: &dyn Disk, membership: &Membership, span: Span, bytes: &[u8]) -> bool {
        let has_room = self.has_room(disk, membership, bytes.len() as u64);
        self.segments.extend(has_room.then(|| (span, bytes.to_vec())));
        has_room
    }

    fn remove(&mut self, release: Release<Load>) {
        self.loads.remove(&release.copy());
    }

    /// Drops the loads that have arrived or had their chance, and the segments that no bundle needs, if they are safe elsewhere.
    pub(super) fn review(
        &mut self,
        elsewhere: &Elsewhere,
        (gossip, membership): (&GossipState, &Membership),
        is_bundle_expected: impl Fn(Span) -> bool,
    ) {
        let done = self.loads.iter().filter(|&(&load, it)| it.sends >= MAX_SENDS || !is_due(gossip, membership, load));
        let releases = done.filter_map(|(&load, _)| match load {
            Load::Bundle(body_range) => elsewhere.release_bodies(load, body_range, None),
            _ => None,
        });
        Vec::from_iter(releases).into_iter().for_each(|release| self.remove(release));
        let bundles = Vec::from_iter(self.body_ranges());
        let is_needed = |span: Span| bundles.iter().any(|it| it.span.overlaps(span)) || is_bundle_expected(span);
        self.segments.retain(|&span, _| is_needed(span) || elsewhere.release_summaries(span).is_none());
    }

    pub fn copies(&self) -> impl Iterator<Item = (Load, &[u8])> {
        let segments = self.segments.iter().map(|(&span, bytes)| (Load::Segment(span), &bytes[..]));
        segments.chain(self.loads.iter().map(|(&load, it)| (load, &it.bytes[..])))
    }

    /// The bundles, whose receipts this device should bring back.
    pub fn body_ranges(&self) -> impl Iterator<Item = BodyRange> {
        self.loads.keys().filter_map(|&load| if let Load::Bundle(body_range) = load { Some(body_range) } else { None })
    }

    /// Adds its loads to the `offers` for a peer, unless they are among them already.
    pub(super) fn offer(&self, peer: &Peer, offers: &mut Vec<Offer>) {
        for (&load, it) in self.loads.iter().filter(|(_, it)| it.source != peer.device) {
            let urgency =
                if peer.role == Role::Shelter && it.sends < MAX_SENDS { Urgency::Delivery } else { Urgency::Spread };
            if offers.iter().all(|offer| offer.load != load) {
                offers.push(Offer { urgency, load, bytes: it.bytes.len() as u32, age: it.age, copies: 0 });
            }
        }
    }

    pub(super) fn segments_in(&self, span: Span) -> impl Iterator<Item = Span> {
        self.segments.keys().copied().filter(move |segment| segment.overlaps(span))
    }

    pub(super) fn segment(&self, span: Span) -> Option<Vec<u8>> {
        self.segments.get(&span).cloned()
    }

    /// The bytes of a load that is about to be sent.
    pub(super) fn send(&mut self, load: Load) -> Option<Vec<u8>> {
        let carried = self.loads.get_mut(&load)?;
        carried.sends = carried.sends.saturating_add(1);
        Some(carried.bytes.clone())
    }
}
