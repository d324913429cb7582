//! The parcels that are still to be offered to one peer, in order.
//!
//! Offers go out a few hundred at a time, and a device with a backlog holds tens of thousands of parcels. So each is weighed
//! once, and again only when the hold says that something about it has changed. Parcels also become due by age alone, which
//! takes hours, and a lasting link starts a new queue every half hour.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::hold::{Hold, Manifest, Revision};
use crate::camp::election::Duty;
use crate::custody::holdings::Lot;
use crate::link::message::{Offer, Urgency};

/// How this device and the peer stand in their camp. Any parcel's urgency may change with it.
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
type Order = ((Urgency, Reverse<u32>), Reverse<u8>, Lot);

#[derive(Default)]
pub(crate) struct OfferQueue {
    weighed_at: Option<(Relation, Revision)>,
    offers: BTreeMap<Order, Offer>,
    orders: BTreeMap<Lot, Order>,
}

impl OfferQueue {
    /// The parcels that the caller must weigh, in order. They leave the queue, until it puts them back.
    pub(super) fn take_outdated<'a>(
        &mut self,
        hold: &'a Hold,
        relation: Relation,
    ) -> impl Iterator<Item = (Lot, &'a Manifest)> + use<'a> {
        let last = self.weighed_at.replace((relation, hold.revision())).filter(|&(then, _)| then == relation);
        let changed = last.and_then(|(_, revision)| hold.changed_since(revision));
        match &changed {
            Some(lots) => lots.iter().for_each(|&lot| self.remove(lot)),
            None => (self.offers, self.orders) = Default::default(),
        }
        let all = changed.is_none().then_some(&hold.parcels).into_iter().flatten();
        let some = changed.into_iter().flatten().filter_map(|lot| hold.parcels.get_key_value(&lot));
        all.chain(some).map(|(&lot, manifest)| (lot, manifest))
    }

    pub(super) fn insert(&mut self, lot: Lot, offer: Offer) {
        let order = (offer.rank(), Reverse(offer.age), lot);
        assert!(self.orders.insert(lot, order).is_none(), "a parcel leaves the queue before it is weighed again");
        self.offers.insert(order, offer);
    }

    fn remove(&mut self, lot: Lot) {
        if let Some(order) = self.orders.remove(&lot) {
            self.offers.remove(&order);
        }
    }

    /// The first `count` offers of parcels that are still `is_open`. Those that it passes over leave the queue.
    pub(super) fn first(&mut self, count: usize, is_open: impl Fn(Lot) -> bool) -> Vec<Offer> {
        let (mut offers, mut closed) = (Vec::new(), Vec::new());
        for (&(.., lot), &offer) in &self.offers {
            if offers.len() == count {
                break;
            }
            if is_open(lot) { offers.push(offer) } else { closed.push(lot) }
        }
        closed.into_iter().for_each(|lot| self.remove(lot));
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

    fn lot(first: u32, last: u32) -> Lot {
        Lot { lane: Lane::Creates, span: Span { stream: Stream::default(), first, last } }
    }

    #[test]
    fn only_the_parcels_that_have_changed_are_weighed_again() {
        let (mut hold, mut disk, mut queue) = (Hold::default(), MemoryDisk::new(1 << 30), OfferQueue::default());
        let mut stow = |hold: &mut Hold, n: u32| {
            hold.stow(&mut disk, lot(10 * n + 1, 10 * n + 10), &[], &[], Provenance::Native, Millis(0))
        };
        (0..1000).for_each(|n| stow(&mut hold, n));
        let receipt = Holdings::from_iter([lot(1, 505)]);
        hold.note_receipt(&Holdings::default(), &receipt);
        assert_eq!(queue.take_outdated(&hold, MEMBER).count(), 1000);
        assert_eq!(queue.take_outdated(&hold, MEMBER).count(), 0);

        stow(&mut hold, 1000);
        hold.note_receipt(&receipt, &Holdings::from_iter([lot(11, 520)]));
        let outdated: Vec<_> = queue.take_outdated(&hold, MEMBER).map(|(lot, _)| lot).collect();
        assert_eq!(outdated, [lot(1, 10), lot(501, 510), lot(511, 520), lot(10_001, 10_010)]);

        let keeper = Relation { is_keeper: true, ..MEMBER };
        assert_eq!(queue.take_outdated(&hold, keeper).count(), 1001);
        hold.note_setback(&mut disk);
        assert_eq!(queue.take_outdated(&hold, keeper).count(), 1001);
    }

    #[test]
    fn offers_come_by_rank_and_age_and_those_that_were_made_are_passed_over_once() {
        let mut queue = OfferQueue::default();
        for (n, urgency, age) in [(1, Urgency::Spread, 9), (2, Urgency::Custody, 0), (3, Urgency::Custody, 5)] {
            queue.insert(lot(n, n), Offer { age, ..Offer::new(urgency, Load::Parcel(lot(n, n)), n) });
        }
        let sizes = |offers: Vec<Offer>| Vec::from_iter(offers.iter().map(|offer| offer.bytes));
        assert_eq!(sizes(queue.first(2, |_| true)), [3, 2]);
        assert_eq!(sizes(queue.first(1, |it| it != lot(3, 3))), [2]);
        assert_eq!(sizes(queue.first(9, |_| true)), [2, 1]);
    }
}
