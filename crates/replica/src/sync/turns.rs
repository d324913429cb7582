//! Taking turns at a passing vehicle.
//!
//! Members that link to it aside from their hub share the one radio, and each has to be brought the same notices.
//! Were they all served at once, an overloaded camp's passes would go on nothing else. So the vehicle joins the
//! hub's exchange first, and then theirs, a few at a time. Each sender knows only its own backlog, so the vehicle also
//! takes what has not left the camp yet, from all of them, before it takes further copies from any.

use floodline_fleet::Role;

use super::{Exchange, Exchanges};
use crate::camp::repeater::HUB_ANSWERS_WITHIN;
use crate::context::Context;
use crate::link::message::Bond;
use crate::link::{Link, Links};
use crate::storage::rows::fingerprint;
use crate::timers::Timer;
use crate::{LinkId, Millis};

const MAX_SERVED: usize = 3;
/// After this long one member is served even while the hub is, since it may hold a camp's only copies.
const LONGEST_WAIT: Millis = Millis::seconds(20);
pub(super) const LOOK_AGAIN: Millis = Millis::seconds(1);
/// A peer that has been silent for this long is not waited for.
const STALLED: Millis = Millis::seconds(5);
/// A peer that has sent a batch of writes this lately is taken to have more. One batch takes less on a shared radio.
const BATCHES_COME_WITHIN: Millis = Millis::seconds(3);

impl Exchange {
    fn is_sending_writes(&self, now: Millis) -> bool {
        self.last_batch.is_some_and(|then| now - then < BATCHES_COME_WITHIN)
    }

    fn is_busy(&self, now: Millis) -> bool {
        !self.is_drained()
            || self.loading.backlog_bytes() > 0
            || self.has_leftovers_due()
            || self.rescue.chunks.has_more()
            || self.is_sending_writes(now)
    }

    /// Whether the peer has summaries or bodies on their way, or has yet to say.
    pub(crate) fn may_bring_more(&self) -> bool {
        !self.peer_drained || self.loading.awaits_offer() || self.loading.backlog_bytes() > 0
    }

    /// Whether the peer is sending what has not left its camp yet, or is a member that may be about to.
    fn has_first_copies(&self, now: Millis) -> bool {
        (self.bond == Bond::Aside && self.loading.awaits_offer())
            || self.loading.expects_custody()
            || self.is_sending_writes(now)
    }
}

impl Links {
    pub(super) fn is_heard_lately(&self, now: Millis, id: LinkId) -> bool {
        self.get(&id).is_some_and(|link| now - link.last_heard < STALLED)
    }
}

impl Exchanges {
    /// Whether this vehicle and a hub have summaries left to exchange.
    pub(crate) fn is_busy_with_a_hub(&self, now: Millis, links: &Links) -> bool {
        let mut dialled = links.iter().filter(|&(&id, link)| {
            let may_be_asleep = link.received == 0 && now - link.opened >= HUB_ANSWERS_WITHIN;
            link.address.is_some() && links.is_heard_lately(now, id) && !may_be_asleep
        });
        dialled.any(|(id, _)| self.get(id).is_none_or(|hub| !hub.is_drained()))
    }

    /// The waiting members draw lots at each pass. They link in much the same order every time, and no vehicle knows whom
    /// the others have served, so the last would otherwise get no turn until the first had nothing left.
    fn next_in_turn(&self, links: &Links) -> Option<LinkId> {
        let waiting = self.iter().filter(|(_, exchange)| !exchange.joined).map(|(&id, _)| id);
        waiting.min_by_key(|id| fingerprint(&(id.0, links.get(id).map(|link| link.opened))))
    }

    /// Whether this vehicle should put off a peer's further copies, for the sake of other peers' first ones.
    pub(super) fn must_defer(&self, now: Millis, links: &Links, role: Role, id: LinkId) -> bool {
        let comes_first = |(&other, it): (&LinkId, &Exchange)| {
            other != id && (!it.joined || (it.has_first_copies(now) && links.is_heard_lately(now, other)))
        };
        role.is_vehicle() && self.iter().any(comes_first)
    }

    /// The next exchange to join, if its turn has come.
    pub(super) fn next_turn(&self, cx: &mut Context, links: &mut Links) -> Option<LinkId> {
        let id = self.next_in_turn(links)?;
        let is_served = |&(&id, exchange): &(&LinkId, &Exchange)| {
            exchange.bond == Bond::Aside
                && exchange.joined
                && (exchange.is_busy(cx.now) || links.get(&id).is_some_and(Link::is_within_a_message))
                && links.is_heard_lately(cx.now, id)
        };
        let has_waited = links.get(&id).is_some_and(|link| cx.now - link.opened >= LONGEST_WAIT);
        // On a rationed pass, a member would take half of what is left, mostly to repeat its hub's summaries.
        let keeps_the_radio = |(&hub, it): (&LinkId, &Exchange)| {
            it.ration.is_in_force() && !it.overdue && !it.is_peer_overdue && links.is_heard_lately(cx.now, hub)
        };
        let has_waited = has_waited && !self.iter().any(keeps_the_radio);
        if self.iter().filter(is_served).count()
            >= if self.is_busy_with_a_hub(cx.now, links) { has_waited.into() } else { MAX_SERVED }
        {
            cx.timers.set(Timer::Offer, cx.now + LOOK_AGAIN);
            return None;
        }
        // It has had no reason to speak while it waited.
        links.entry(id).and_modify(|link| link.last_heard = cx.now);
        Some(id)
    }
}
