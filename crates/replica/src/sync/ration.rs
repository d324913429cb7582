//! Keeps a pass for summaries while any are left to cross, in either direction.
//!
//! Both directions share one radio, so a receipt or a body that goes one way takes the place of summaries that are coming
//! the other. In a divided fleet, a few full passes set the time to find a name for whole districts. Everything else
//! therefore gets a small share of such a pass, which is enough for asks and their answers to keep moving. No device knows
//! how long a pass will last, so the share is of the bytes that have crossed so far. See journal/full-passes.md.

use crate::context::Context;
use crate::timers::Timer;

/// Each end may use one byte in this many for other traffic.
const SHARE: u64 = 50;
/// The same after several contacts that ended before their summaries did. An overloaded camp still needs receipts, and
/// lasting copies of its bodies.
const OVERDUE_SHARE: u64 = 8;

pub(super) struct Ration {
    share: u64,
    spent: u64,
    was_ever_in_force: bool,
    is_sending_summaries: bool,
    is_receiving_summaries: bool,
}

impl Ration {
    pub fn new(is_overdue: bool) -> Self {
        let share = if is_overdue { OVERDUE_SHARE } else { SHARE };
        Self { share, spent: 0, was_ever_in_force: true, is_sending_summaries: true, is_receiving_summaries: true }
    }

    /// For a link on which nothing is rationed.
    pub fn lifted() -> Self {
        Self {
            was_ever_in_force: false,
            is_sending_summaries: false,
            is_receiving_summaries: false,
            ..Self::new(false)
        }
    }

    pub fn was_ever_in_force(&self) -> bool {
        self.was_ever_in_force
    }

    pub fn is_in_force(&self) -> bool {
        self.is_sending_summaries || self.is_receiving_summaries
    }

    pub fn is_receiving_summaries(&self) -> bool {
        self.is_receiving_summaries
    }

    /// Whether other traffic may be sent, now that `crossed` bytes have crossed in both directions together.
    pub fn allows(&self, crossed: u64) -> bool {
        !self.is_in_force() || self.spent < crossed / self.share
    }

    pub fn spend(&mut self, bytes: u64) {
        self.spent += bytes;
    }

    /// This end has no summaries left to send. Returns whether the peer has yet to be told.
    pub fn finish_sending(&mut self) -> bool {
        std::mem::take(&mut self.is_sending_summaries)
    }

    /// No more summaries will come, so the carried writes that were waiting for them can be placed.
    pub fn finish_receiving(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.is_receiving_summaries) {
            cx.timers.set(Timer::Review, cx.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Shelter, Truck};
    use serde_json::json;

    use crate::gossip::state::{Asks, Topic};
    use crate::testbed::{Testbed, noise};

    const CAMP: usize = 0;
    const TRUCK: usize = 1;
    const OTHERS: std::ops::Range<usize> = 2..12;

    /// The camp has about 100 KB of summaries for the truck, which has about 40 KB of notices for the camp.
    fn loaded() -> (Testbed, floodline_record::RecordId) {
        let cast = [(Shelter, Some(0)), (Truck, Some(0))].into_iter().chain(OTHERS.map(|_| (Truck, Some(0))));
        let mut bed = Testbed::divided(&Vec::from_iter(cast));
        for other in OTHERS {
            let bodies = (1..500).map(|seq| floodline_record::UpdateId { writer: bed.devices[other].writer, seq });
            let asks = Asks { bodies: bodies.collect(), ..Asks::default() };
            bed.devices[other].publish(Topic::Asks, &asks);
            let asker = bed.devices[other].me.device;
            bed.meet_until(TRUCK, other, |devices| devices[TRUCK].gossip.asks().contains_key(&asker));
        }
        let fields = |n: usize| serde_json::Map::from_iter((0..40).map(|f| (format!("f{f}"), noise(40 * n + f, 40))));
        let last = (0..90).map(|n| bed.create(CAMP, json!(fields(n)))).max().unwrap();
        (bed, last)
    }

    #[test]
    fn another_districts_core_goes_ahead_of_older_segments() {
        let cast = [(Shelter, Some(0)), (Truck, Some(0)), (Shelter, Some(1)), (Truck, Some(1)), (Truck, None)];
        let mut bed = Testbed::divided(&[&cast[..], &[0, 0, 1, 1].map(|district| (Shelter, Some(district)))].concat());
        let (town, witness, trunk) = (2, 3, 4);
        let local = (0..600).map(|n| bed.create(CAMP, json!({"place": noise(n, 40)}))).max().unwrap();
        let foreign = bed.create(town, json!({"name": "Grace Achebe"}));
        [(witness, town), (trunk, town)].into_iter().for_each(|(truck, stop)| bed.meet(truck, stop));
        bed.meet_until(trunk, CAMP, |devices| devices[CAMP].log.heads().has(foreign));
        bed.meet_until(TRUCK, CAMP, |devices| devices[TRUCK].log.heads().has(foreign));
        assert_eq!([foreign, local].map(|it| bed.devices[TRUCK].log.heads().has(it)), [true, false]);
    }

    #[test]
    fn notices_get_a_small_share_while_summaries_come_the_other_way_and_the_rest_afterwards() {
        let (mut bed, last) = loaded();
        let contact = bed.connect(TRUCK, CAMP);
        bed.run(contact, crate::Millis::seconds(30), |devices| devices[TRUCK].log.heads().has(last));
        let early = bed.devices[CAMP].gossip.asks().len();
        assert!((1..=3).contains(&early), "{early} notices came first");
        bed.run(contact, crate::Millis::seconds(1), |_| false);
        assert_eq!(bed.devices[CAMP].gossip.asks().len(), OTHERS.len());
    }
}
