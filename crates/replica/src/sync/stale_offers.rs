//! Answering the offer of a bundle that has already been delivered.
//!
//! A bundle that its holder takes to be at no shelter goes ahead of everything else. If a vehicle took it again at each
//! short pass, there would never be time for the receipts that tell the holder otherwise, and that would free its disk.
//! So the vehicle declines the bundle, and sends those receipts in its place.

use std::collections::BTreeSet;

use crate::districts::{self, Districts};
use crate::gossip::state::{GossipState, NoticeKey, Versions};
use crate::link::Peer;
use crate::link::message::{Load, Message, Offer, Urgency};
use crate::membership::Membership;

/// The receipts that one peer is owed. They go ahead of summaries.
#[derive(Default)]
pub(super) struct OwedReceipts(BTreeSet<NoticeKey>);

impl OwedReceipts {
    /// Returns the loads that are offered as if no shelter had them, though receipts show that they need no further copy.
    pub fn answer(
        &mut self,
        (gossip, membership, districts): (&GossipState, &Membership, &Districts),
        peer: &Peer,
        offers: &[Offer],
    ) -> BTreeSet<Load> {
        let delivered = offers.iter().filter_map(|offer| match offer.load {
            Load::Bundle(body_range) if offer.urgency == Urgency::Custody => {
                let holders = gossip.holders_of(membership, body_range);
                (holders.is_custodied() && holders.is_spread()).then_some(body_range)
            }
            _ => None,
        });
        let delivered = Vec::from_iter(delivered);
        let proofs = districts::proofs(gossip, membership, &delivered).into_iter();
        self.0.extend(proofs.filter(|&pin| districts.forwards(gossip, pin, peer)));
        delivered.into_iter().map(Load::Bundle).collect()
    }

    /// The next receipt that is not among the peer's notices, which it then is.
    pub fn next(&mut self, gossip: &GossipState, theirs: &mut Versions) -> Option<Message> {
        let mut owed = std::iter::from_fn(|| self.0.pop_first()).filter_map(|pin| gossip.get(pin));
        let notice = owed.find(|notice| Some(&notice.version) > theirs.get(&notice.pin))?;
        theirs.insert(notice.pin, notice.version);
        Some(Message::Notice(notice.clone()))
    }
}
