//! Keeping a congested radio for the copies that count.
//!
//! The log takes a write across the radio five times or more: to the hub, to each keeper, and to any vehicle that is
//! parked in the camp. Three disks need two. So while fresh writes are falling behind, the hub hushes the camp. No log
//! or parcel moves, and `shortfall` has the radio to itself. The keepers catch up afterwards, and until they have,
//! members are shown nothing new.

use crate::exchange::Exchange;
use crate::link::message::Trade;
use crate::{LinkId, Millis, Replica};

/// A hush lasts this long, unless it is renewed.
const HUSH: Millis = Millis::seconds(10);
/// The radio is taken to be crowded for this long after a hush.
const CATCHING_UP: Millis = Millis::minutes(10);
/// A vehicle that has been in range for less may be gone before it could catch up.
pub(crate) const PARKED_AFTER: Millis = Millis::seconds(45);
/// A member's queue is short, so it is never taken to be longer than this, or to outlast this much silence.
/// A clock that drifts, or stops while its device sleeps, then does little harm.
const LONGEST_DELAY: Millis = Millis::seconds(30);

/// The least that a member's steady clock has lately seemed to be behind its hub's, and when it was last heard.
#[derive(Default)]
pub(super) struct Lag(Option<(i128, Millis)>);

impl Lag {
    /// How long a message that the member sent then has been queued for the radio.
    pub fn delay(&mut self, sent: Millis, now: Millis) -> Millis {
        let latest = i128::from(now.0) - i128::from(sent.0);
        let recent = self.0.filter(|&(_, heard)| now - heard < LONGEST_DELAY);
        let least = recent.map_or(latest, |(least, _)| least.min(latest));
        self.0 = Some((least, now));
        Millis((latest - least).min(LONGEST_DELAY.0.into()) as u64)
    }
}

impl Replica {
    /// Stops the bulk on this device's links, both ways, except with a vehicle that is only passing.
    pub(super) fn hush(&mut self) {
        let until = self.cx.now + HUSH;
        self.hub.hushed_until = until;
        let stays = |id| self.is_on_foot(id) || self.stay(id) >= PARKED_AFTER;
        let is_running_out = |exchange: &Exchange| (until - exchange.hushed_until).0 >= HUSH.0 / 2;
        let due = self.exchanges.iter().filter(|&(&id, exchange)| is_running_out(exchange) && stays(id));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.exchanges.entry(id).and_modify(|exchange| exchange.hushed_until = until);
            self.send(id, Trade::Hush);
        }
    }

    pub(super) fn was_lately_hushed(&self) -> bool {
        self.hub.hushed_until > Millis(0) && self.cx.now < self.hub.hushed_until + CATCHING_UP
    }

    /// Only its own hub may hush a device's other links.
    pub(crate) fn take_hush(&mut self, from: LinkId) {
        self.exchanges.entry(from).and_modify(|exchange| exchange.hushed_until = self.cx.now + HUSH);
        if self.upstream == Some(from) {
            self.hush();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each message is the second at which it was sent, by the member's clock, and at which it came, by the hub's.
    fn delays(messages: &[(u64, u64)]) -> Vec<u64> {
        let mut lag = Lag::default();
        messages
            .iter()
            .map(|&(sent, now)| lag.delay(Millis::seconds(sent), Millis::seconds(now)).as_seconds())
            .collect()
    }

    #[test]
    fn a_queue_is_a_delay_whatever_the_clocks_say() {
        assert_eq!(delays(&[(9000, 10), (9002, 15), (9004, 40), (9040, 50)]), [0, 3, 26, 0]);
        assert_eq!(delays(&[(5, 7000), (10, 7001), (11, 7022)]), [0, 0, 20]);
    }

    #[test]
    fn a_clock_that_stops_does_not_make_fresh_writes_old() {
        assert_eq!(delays(&[(0, 0), (1, 600)]), [0, 0]);
        assert_eq!(delays(&[(0, 0), (1, 26), (2, 52), (3, 78)]), [0, 25, 30, 30]);
    }
}
