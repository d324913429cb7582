//! Letting other devices' writes overtake one device's flood of summaries.
//!
//! A stream crosses a contact in order, so whatever was placed after a flood would wait for as many passes as the flood
//! takes. A few of those writes go first instead, whole. The peer places each that does not depend on the flood.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_fleet::Role;
use floodline_record::{DeviceId, Update};

use super::SealedWrites;
use crate::LinkId;
use crate::link::Peer;
use crate::link::message::{Bond, Message, SyncMessage};
use crate::log::{Handed, Log, Offset, write_proofs};
use crate::sync::{Exchange, Exchanges};
use crate::version::VersionVector;

/// About a quarter of a pass. One device that has more summaries than this waiting for a peer is flooding it.
const FLOOD_BYTES: u64 = 2 << 20;
/// The most that overtakes in one contact, in all and for one device. It crosses again later, in its segment.
const MAX_BYTES: u64 = 512 << 10;
const MAX_BYTES_A_DEVICE: u64 = 96 << 10;
/// Each must be decoded at the start of a contact, when time is short.
const MAX_SEGMENTS_OPENED: usize = 64;

impl Exchanges {
    pub(super) fn next_overtaker(&mut self, id: LinkId) -> Option<Message> {
        let handed = self.get_mut(&id)?.overtakers.pop_front()?;
        Some(Message::from(SyncMessage::Overtaking(Box::new(handed))).packed())
    }
}

impl SealedWrites<'_> {
    /// The writes that should go ahead of the segments, to a peer that has `theirs`.
    pub(super) fn find_overtakers(
        &self,
        peer: Option<&Peer>,
        exchange: &Exchange,
        theirs: &VersionVector,
    ) -> VecDeque<Handed> {
        let is_due = |at, span| !theirs.has(span) && exchange.scope.sends_whole(at, span);
        let lacked = || self.log.signed_items().filter(|&(at, item)| item.sealed && is_due(at, item.span));
        let can_place = peer.is_some_and(|peer| peer.bond == Bond::Far && peer.role > Role::Handheld);
        if !can_place || lacked().map(|(_, item)| u64::from(item.bytes)).sum::<u64>() <= FLOOD_BYTES {
            return VecDeque::new();
        }
        let (mut shares, mut flooders, mut behind) = (BTreeMap::<DeviceId, u64>::new(), BTreeSet::new(), Vec::new());
        for (offset, item) in lacked() {
            let writers = Log::writers_at(self.disk, offset);
            for &device in &writers {
                let share = shares.entry(device).or_default();
                *share += u64::from(item.bytes) / writers.len() as u64;
                flooders.extend((*share > FLOOD_BYTES).then_some(device));
            }
            let is_held_up = !flooders.is_empty() && !writers.is_subset(&flooders);
            behind.extend((is_held_up && self.should_hand_over(item.span)).then_some(offset));
        }
        self.first_writes(&behind, &flooders)
    }

    /// Each device's first few writes in these segments. Its later ones could not be placed without them.
    fn first_writes(&self, segments: &[Offset], flooders: &BTreeSet<DeviceId>) -> VecDeque<Handed> {
        let (mut writes, mut bytes, mut shares) = (VecDeque::new(), 0, BTreeMap::<DeviceId, u64>::new());
        for segment in
            segments.iter().take(MAX_SEGMENTS_OPENED).filter_map(|&offset| write_proofs::segment_at(self.disk, offset))
        {
            let is_wanted = |update: &Update| !flooders.contains(&update.id.writer.device);
            for handed in self
                .pasts
                .unseal_only(self.disk, self.membership, self.body_store, self.orphans, segment, is_wanted)
                .filter(|handed| !handed.write.lacks_its_body())
            {
                let share = shares.entry(handed.write.update.id.writer.device).or_default();
                *share += handed.write.bytes();
                if *share <= MAX_BYTES_A_DEVICE {
                    bytes += handed.write.bytes();
                    writes.push_back(handed);
                }
                if bytes >= MAX_BYTES {
                    return writes;
                }
            }
        }
        writes
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Shelter, Truck};
    use serde_json::json;

    use crate::Millis;
    use crate::gossip::state::Topic;
    use crate::testbed::{Testbed, noise};

    #[test]
    fn padded_notices_leave_room_in_a_pass_for_summaries() {
        let mut bed = Testbed::new(&[Shelter, Truck]);
        let sighting = bed.create(0, json!({"name": "Grace Achebe"}));
        // Notices go first after some contacts that were too short for their summaries.
        bed.devices[0].starved_contacts = u32::MAX - 1;
        let contact = bed.connect(1, 0);
        for round in 0..30 {
            let padded = (crate::gossip::state::Asks::default(), noise(round, 400_000).to_string());
            bed.devices[0].publish(Topic::Asks, &padded);
            bed.run(contact, Millis::seconds(1), |_| false);
        }
        assert!(bed.devices[1].log.heads().has(sighting));
    }
}
