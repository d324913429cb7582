//! Taking turns at a passing vehicle.
//!
//! Members that link to it aside from their hub share the one radio, and each has to be brought the same notices.
//! Were they all served at once, an overloaded camp's passes would go on nothing else. So the vehicle joins the
//! hub's exchange first, and then theirs, a few at a time.

use super::Exchange;
use crate::link::message::Bond;
use crate::repeater::HUB_ANSWERS_WITHIN;
use crate::timers::Timer;
use crate::{LinkId, Millis, Replica};

const MAX_SERVED: usize = 3;
/// After this long one member is served even while the hub is, since it may hold a camp's only copies.
const LONGEST_WAIT: Millis = Millis::seconds(20);
const LOOK_AGAIN: Millis = Millis::seconds(1);
/// A peer that has been silent for this long is not waited for.
const STALLED: Millis = Millis::seconds(5);

impl Exchange {
    fn is_busy(&self) -> bool {
        !self.is_drained() || self.loading.backlog_bytes() > 0 || self.has_leftovers_due()
    }
}

impl Replica {
    pub(super) fn is_heard_lately(&self, id: LinkId) -> bool {
        self.links.get(&id).is_some_and(|link| self.cx.now - link.last_heard < STALLED)
    }

    /// Whether this vehicle and a hub have summaries left to exchange.
    pub(crate) fn is_busy_with_a_hub(&self) -> bool {
        let mut dialled = self.links.iter().filter(|&(&id, link)| {
            let may_be_asleep = link.received == 0 && self.cx.now - link.opened >= HUB_ANSWERS_WITHIN;
            link.address.is_some() && self.is_heard_lately(id) && !may_be_asleep
        });
        dialled.any(|(id, _)| self.exchanges.get(id).is_none_or(|hub| !hub.is_drained()))
    }

    /// Joins the exchanges whose turn has come.
    pub(super) fn take_turns(&mut self) {
        while let Some((&id, _)) = self.exchanges.iter().find(|(_, exchange)| !exchange.joined) {
            let is_served = |&(&id, exchange): &(&LinkId, &Exchange)| {
                exchange.bond == Bond::Aside && exchange.joined && exchange.is_busy() && self.is_heard_lately(id)
            };
            let has_waited = self.links.get(&id).is_some_and(|link| self.cx.now - link.opened >= LONGEST_WAIT);
            if self.exchanges.iter().filter(is_served).count()
                >= if self.is_busy_with_a_hub() { has_waited.into() } else { MAX_SERVED }
            {
                return self.cx.timers.set(Timer::Offer, self.cx.now + LOOK_AGAIN);
            }
            // It has had no reason to speak while it waited.
            self.links.entry(id).and_modify(|link| link.last_heard = self.cx.now);
            self.join_exchange(id);
        }
    }
}
