//! Bundles that are sent without an offer, while a fast radio would otherwise idle.
//!
//! The first full offer is made and answered only once both sides have verified all the summaries, which can be seconds
//! after those have crossed. Until then, each side sends the bundles of the segments that it has just sent, since a peer
//! that lacked a segment almost always lacks its bodies. The peer checks them, and finds room or not, as for any other
//! bundle. See journal/fast-radios.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::Millis;
use crate::link::message::{Load, Offer};
use crate::version::{Span, Stream, VersionVector};

/// A peer that has skipped a segment never confirms it, so the first offer waits no longer than this.
const MAX_OFFER_DELAY: Millis = Millis::seconds(5);

#[derive(Default)]
pub(super) struct Unasked {
    /// The positions of each stream that have been sent in this exchange.
    sent: BTreeMap<Stream, Span>,
    /// The most urgent first.
    queue: VecDeque<Offer>,
    /// The peer has been told that this one comes next.
    pub announced: Option<Offer>,
    is_over: bool,
}

impl Unasked {
    pub fn note_segment(&mut self, segment: Span) {
        if !self.is_over {
            let sent = self.sent.entry(segment.stream).or_insert(segment);
            sent.last = sent.last.max(segment.last);
        }
    }

    /// Nothing more is sent unasked in this exchange.
    pub fn end(&mut self) {
        *self = Self { is_over: true, announced: self.announced, ..Self::default() };
    }

    /// Nothing more is sent until the next `refill`.
    pub fn pause(&mut self) {
        self.queue.clear();
    }

    pub fn needs_refill(&self) -> bool {
        self.queue.is_empty() && !self.sent.is_empty()
    }

    pub fn has_more(&self) -> bool {
        !self.queue.is_empty()
    }

    /// An offer to a peer that is still verifying would keep the most urgent bundles waiting for its answer.
    pub fn delays_offer(&self, confirmed: &VersionVector, link_age: Millis) -> bool {
        self.has_more() && link_age < MAX_OFFER_DELAY && !self.sent.values().all(|&span| confirmed.has(span))
    }

    /// Takes the next `offers` that this device would make, in order. It ends if none of them will do.
    pub fn refill(&mut self, offers: Vec<Offer>, offered: &BTreeSet<Load>) {
        let is_new = |offer: &Offer| {
            let Load::Bundle(body_range) = offer.load else { return false };
            let (span, sent) = (body_range.span, self.sent.get(&body_range.span.stream));
            sent.is_some_and(|sent| sent.first <= span.first && span.last <= sent.last)
                && !offered.contains(&offer.load)
        };
        self.queue = offers.into_iter().filter(is_new).collect();
        if self.queue.is_empty() {
            self.end();
        }
    }

    /// Chooses the next bundle, which then counts as `offered`.
    pub fn announce(&mut self, offered: &mut BTreeSet<Load>) -> Option<Offer> {
        assert!(self.announced.is_none(), "a bundle is sent before the next is announced");
        self.announced = std::iter::from_fn(|| self.queue.pop_front()).find(|offer| offered.insert(offer.load));
        self.announced
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{self, Handheld, Shelter, Truck};
    use serde_json::{Map, json};

    use crate::Millis;
    use crate::testbed::{Testbed, noise};

    const RECORDS: usize = 200;
    const TEXT_BYTES: usize = 30_000;

    /// A shelter sends all that it will to a peer that is too busy to answer, at once or `after` some time.
    /// Returns how many bodies were in that. They must all have crossed by the end of the contact, and none twice.
    fn bodies_sent_to_a_busy(peer: Role, after: Millis) -> usize {
        let mut bed = Testbed::new(&[Shelter, peer]);
        let records = Vec::from_iter((0..RECORDS).map(|record| {
            let mut fields: Map<_, _> = (0..100).map(|n| (format!("f{n}"), noise(1000 * record + n, 40))).collect();
            fields.insert("text".into(), noise(1000 * record + 999, TEXT_BYTES));
            bed.create(0, json!(fields))
        }));
        let held = |bed: &Testbed| {
            let peer = &bed.devices[1];
            records.iter().filter(|&&record| peer.body_store.has_body(&*peer.cx.disk, record)).count()
        };
        let contact = bed.connect(1, 0);
        let [(_, receiving), (_, sending)] = contact.0;
        bed.run(contact, Millis::seconds(5), |devices| devices[0].exchanges.values().any(|it| it.peer_drained));
        bed.wait(after);
        let mut unread = Vec::new();
        for _ in 0..10 {
            bed.devices[0].poll().unwrap();
            unread.extend(bed.devices[0].transmit(sending, 1 << 20).unwrap());
        }
        bed.devices[1].receive(receiving, &unread);
        let sent_unasked = held(&bed);
        bed.run(contact, Millis::seconds(20), |_| false);
        assert_eq!((held(&bed), bed.devices[1].tally.contact.duplicates), (RECORDS, 0));
        sent_unasked
    }

    #[test]
    fn bodies_follow_their_summaries_unasked_only_over_a_fast_link_to_a_large_disk() {
        assert_eq!(bodies_sent_to_a_busy(Truck, Millis(0)), RECORDS);
        assert_eq!(bodies_sent_to_a_busy(Truck, Millis::seconds(4)), 0);
        assert_eq!(bodies_sent_to_a_busy(Handheld, Millis(0)), 0);
    }
}
