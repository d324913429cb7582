//! The bundles that are still to be offered to one peer, in order.
//!
//! Offers go out a few hundred at a time, and a device with a backlog holds tens of thousands of bundles. So each is weighed
//! once, and again only when the hold says that something about it has changed. Bundles also become due by age alone, which
//! takes hours, and a lasting link starts a new queue every half hour.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::body_store::{BodyStore, Manifest, Revision};
use crate::camp::election::Duty;
use crate::custody::holdings::BodyRange;
use crate::link::message::{Offer, Urgency};

/// How this device and the peer stand in their camp. Any bundle's urgency may change with it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Relation {
    pub duty: Duty,
    pub is_own_hub: bool,
    pub is_keeper: bool,
    pub is_carrier: bool,
    /// How many members have left this hub, and taken their receipts with them.
    pub departures: u64,
}

/// By rank, and among equals the oldest first.
type Order = ((Urgency, Reverse<u32>), Reverse<u8>, BodyRange);

#[derive(Default)]
pub(crate) struct OfferQueue {
    weighed_at: Option<(Relation, Revision)>,
    offers: BTreeMap<Order, Offer>,
    orders: BTreeMap<BodyRange, Order>,
}

impl OfferQueue {
    /// The bundles that the caller must weigh, in order. They leave the queue, until it puts them back.
    pub(super) fn take_outdated<'a>(
        &mut self,
        body_store: &'a BodyStore,
        relation: Relation,
    ) -> impl Iterator<Item = (BodyRange, &'a Manifest)> + use<'a> {
        let last = self.weighed_at.replace((relation, body_store.revision())).filter(|&(then, _)| then == relation);
        let changed = last.and_then(|(_, revision)| body_store.changed_since(revision));
        match &changed {
            Some(body_ranges) => body_ranges.iter().for_each(|&body_range| self.remove(body_range)),
            None => (self.offers, self.orders) = Default::default(),
        }
        let all = changed.is_none().then_some(&body_store.bundles).into_iter().flatten();
        let some = changed.into_iter().flatten().filter_map(|body_range| body_store.bundles.get_key_value(&body_range));
        all.chain(some).map(|(&body_range, manifest)| (body_range, manifest))
    }

    pub(super) fn insert(&mut self, body_range: BodyRange, offer: Offer) {
        let order = (offer.rank(), Reverse(offer.age), body_range);
        assert!(
            self.orders.insert(body_range, order).is_none(),
            "a parcel leaves the queue before it is weighed again"
        );
        self.offers.insert(order, offer);
    }

    fn remove(&mut self, body_range: BodyRange) {
        if let Some(order) = self.orders.remove(&body_range) {
            self.offers.remove(&order);
        }
    }

    /// The first `count` offers of bundles that are still `is_open`. Those that it passes over leave the queue.
    pub(super) fn first(&mut self, count: usize, is_open: impl Fn(BodyRange) -> bool) -> Vec<Offer> {
        let (mut offers, mut closed) = (Vec::new(), Vec::new());
        for (&(.., body_range), &offer) in &self.offers {
            if offers.len() == count {
                break;
            }
            if is_open(body_range) { offers.push(offer) } else { closed.push(body_range) }
        }
        closed.into_iter().for_each(|body_range| self.remove(body_range));
        offers
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;
    use crate::Millis;
    use crate::bodies::Provenance;
    use crate::custody::holdings::{Holdings, Lane};
    use crate::link::message::Load;
    use crate::version::{Span, Stream};

    const MEMBER: Relation =
        Relation { duty: Duty::Hub, is_own_hub: false, is_keeper: false, is_carrier: false, departures: 0 };

    fn body_range(first: u32, last: u32) -> BodyRange {
        BodyRange { lane: Lane::Creates, span: Span { stream: Stream::default(), first, last } }
    }

    #[test]
    fn only_the_bundles_that_have_changed_are_weighed_again() {
        let (mut body_store, mut disk, mut queue) =
            (BodyStore::default(), MemoryDisk::new(1 << 30), OfferQueue::default());
        let mut store_bundle = |body_store: &mut BodyStore, n: u32| {
            body_store.store_bundle(
                &mut disk,
                body_range(10 * n + 1, 10 * n + 10),
                &[],
                &[],
                Provenance::Native,
                Millis(0),
            )
        };
        (0..1000).for_each(|n| store_bundle(&mut body_store, n));
        let receipt = Holdings::from_iter([body_range(1, 505)]);
        body_store.note_receipt(&Holdings::default(), &receipt);
        assert_eq!(queue.take_outdated(&body_store, MEMBER).count(), 1000);
        assert_eq!(queue.take_outdated(&body_store, MEMBER).count(), 0);

        store_bundle(&mut body_store, 1000);
        body_store.note_receipt(&receipt, &Holdings::from_iter([body_range(11, 520)]));
        let outdated: Vec<_> = queue.take_outdated(&body_store, MEMBER).map(|(body_range, _)| body_range).collect();
        assert_eq!(
            outdated,
            [body_range(1, 10), body_range(501, 510), body_range(511, 520), body_range(10_001, 10_010)]
        );

        let keeper = Relation { is_keeper: true, ..MEMBER };
        assert_eq!(queue.take_outdated(&body_store, keeper).count(), 1001);
        body_store.note_setback(&mut disk);
        assert_eq!(queue.take_outdated(&body_store, keeper).count(), 1001);
    }

    #[test]
    fn offers_come_by_rank_and_age_and_those_that_were_made_are_passed_over_once() {
        let mut queue = OfferQueue::default();
        for (n, urgency, age) in [(1, Urgency::Spread, 9), (2, Urgency::Custody, 0), (3, Urgency::Custody, 5)] {
            queue.insert(body_range(n, n), Offer { age, ..Offer::new(urgency, Load::Bundle(body_range(n, n)), n) });
        }
        let sizes = |offers: Vec<Offer>| Vec::from_iter(offers.iter().map(|offer| offer.bytes));
        assert_eq!(sizes(queue.first(2, |_| true)), [3, 2]);
        assert_eq!(sizes(queue.first(1, |it| it != body_range(3, 3))), [2]);
        assert_eq!(sizes(queue.first(9, |_| true)), [2, 1]);
    }
}
