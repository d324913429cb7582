//! Fetching slices again for a shelter that has fallen behind what this vehicle still has.
//!
//! A vehicle that fills up lets go of the summaries that three shelters have. A shelter that lacks one of them can be
//! given nothing that came after it, and this vehicle may be its only carrier. So the vehicle remembers how far that
//! shelter had got, and fetches the rest from other shelters, as much at a time as it has room for.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::link::message::Trade;
use crate::rows::Rows;
use crate::vector::{Place, Span, Vector};
use crate::{LinkId, Millis, Replica};

const KEY: &[u8] = b"backfill";
/// A shelter that has not been met for this long is taken to be off this vehicle's route.
const REMEMBER_FOR: Millis = Millis::hours(7 * 24);
/// The slices that are fetched again take at most one part in this many of the disk.
const SHARE: u64 = 5;

/// For each shelter that is behind the floor: when it was met, and how far it had got in the streams that it lacks.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Backfill(BTreeMap<DeviceId, (Millis, Vector)>);

impl Backfill {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }
}

impl Replica {
    fn shelter_at(&self, id: LinkId) -> Option<DeviceId> {
        self.peer(id).filter(|peer| peer.role == Role::Shelter && self.me.role.is_vehicle()).map(|peer| peer.device)
    }

    /// A peer has said how far its log has got.
    pub(super) fn note_shelter_progress(&mut self, id: LinkId) {
        let (Some(shelter), Some(exchange)) = (self.shelter_at(id), self.exchanges.get(&id)) else { return };
        let lacked = self.log.floor().beyond(&exchange.confirmed);
        if !lacked.is_empty() {
            let reached = lacked.iter().map(|(stream, _)| (stream, exchange.confirmed.get(stream))).collect();
            self.backfill.0.insert(shelter, (self.now, reached));
        } else if self.backfill.0.remove(&shelter).is_none() {
            return;
        }
        self.disk.save(Table::State, KEY, &self.backfill);
    }

    /// The places under the floor that some shelter lacks.
    fn lacked_spans(&self) -> impl Iterator<Item = Span> {
        let shelters = self.backfill.0.iter();
        let current =
            shelters.filter(|&(&shelter, &(met, _))| self.now - met < REMEMBER_FOR && !self.roll.is_lost(shelter));
        let reached = current.flat_map(|(_, (_, reached))| reached.iter());
        let spans = reached.map(|(stream, n)| Span { stream, first: n + 1, last: self.log.floor().get(stream) });
        spans.filter(|span| span.first <= span.last)
    }

    fn is_lacked(&self, span: Span) -> bool {
        self.lacked_spans().any(|lacked| lacked.stream == span.stream && lacked.first <= span.last)
    }

    fn has_room_to_backfill(&self) -> bool {
        let fetched = self.log.items_from(0).filter(|(_, item)| item.is_put_back() && self.is_lacked(item.span));
        !self.is_full() && fetched.map(|(_, item)| u64::from(item.bytes)).sum::<u64>() < self.disk.capacity() / SHARE
    }

    pub(crate) fn would_backfill(&self, span: Span) -> bool {
        self.is_lacked(span) && self.has_room_to_backfill()
    }

    /// The places from which a peer should send its slices again. Only a shelter is sure to have kept them.
    pub(super) fn backfill_from(&self, id: LinkId) -> Vec<Place> {
        let missing: Vec<_> = self.lacked_spans().filter_map(|span| self.log.first_missing(span)).collect();
        let is_able = !missing.is_empty() && self.shelter_at(id).is_some() && self.has_room_to_backfill();
        if is_able { missing } else { Vec::new() }
    }

    /// Once there is no more to fetch, or no room for it, the rest of the contact is better spent on news.
    pub(super) fn review_backfill(&mut self, id: LinkId) {
        let is_following = |exchange: &super::Exchange| exchange.is_backfilling && exchange.following.is_some();
        if self.exchanges.get(&id).is_some_and(is_following) && self.backfill_from(id).is_empty() {
            let follow = self.follow(id);
            self.send(id, Trade::Follow(follow));
        }
    }
}
