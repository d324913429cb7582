//! Taking turns at a passing vehicle.
//!
//! Members that link to it aside from their hub share the one radio, and each has to be brought the same notices.
//! Were they all served at once, an overloaded camp's passes would go on nothing else. So the vehicle joins the
//! hub's exchange first, and then theirs, a few at a time. Each sender knows only its own backlog, so the vehicle also
//! takes what has not left the camp yet, from all of them, before it takes further copies from any.
//!
//! A write that a full hub has refused is in no segment, so nobody can find it until it has crossed whole. It is also on
//! the fewest disks. Members that have such writes are served first, and no bundle crosses until those have come.

use floodline_fleet::Role;

use super::{Exchange, Exchanges};
use crate::camp::repeater::HUB_ANSWERS_WITHIN;
use crate::context::Context;
use crate::link::message::{Bond, Urgency};
use crate::link::{Link, Links};
use crate::storage::rows::fingerprint;
use crate::timers::Timer;
use crate::{LinkId, Millis, Wire};

/// From this version on, a member says in its `Join` whether it has writes with no position.
pub(super) const SINCE: Wire = Wire(19);
const MAX_SERVED: usize = 3;
/// After this long one member is served even while the hub is, since it may hold a camp's only copies.
const LONGEST_WAIT: Millis = Millis::seconds(20);
pub(super) const LOOK_AGAIN: Millis = Millis::seconds(1);
/// A peer that has been silent for this long is not waited for.
const STALLED: Millis = Millis::seconds(5);
/// A peer that has sent a batch of writes this lately is taken to have more. One batch takes less on a shared radio.
const BATCHES_COME_WITHIN: Millis = Millis::seconds(3);

/// The offers that a vehicle puts off. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Deferral {
    Nothing,
    FurtherCopies,
    AllButAnswers,
}

impl Deferral {
    /// The least deferral that includes an offer of that urgency, if any does.
    pub fn of(urgency: Urgency) -> Option<Self> {
        match urgency {
            Urgency::Asked => None,
            Urgency::Custody => Some(Self::AllButAnswers),
            _ => Some(Self::FurtherCopies),
        }
    }
}

impl Exchange {
    fn is_sending_writes(&self, now: Millis) -> bool {
        self.last_batch.is_some_and(|then| now - then < BATCHES_COME_WITHIN)
    }

    fn is_busy(&self, now: Millis) -> bool {
        !self.is_drained()
            || self.has_unplaced_writes()
            || self.loading.backlog_bytes() > 0
            || self.has_leftovers_due()
            || self.rescue.is_at_work()
            || self.is_sending_writes(now)
    }

    /// Whether the peer has summaries or bodies on their way, or has yet to say.
    pub(crate) fn may_bring_more(&self) -> bool {
        !self.peer_drained || self.loading.awaits_offer() || self.loading.backlog_bytes() > 0
    }

    /// Whether the peer has said that it has writes with no position, and has yet to send them all.
    fn has_unplaced_writes(&self) -> bool {
        self.bond == Bond::Aside && self.is_peer_overdue && self.loading.awaits_offer()
    }

    /// A member makes its first offer only after those writes, and so tells the vehicle that they have ended.
    pub(super) fn holds_first_offer(&self, role: Role) -> bool {
        self.bond == Bond::Aside && !role.is_vehicle() && self.loading.is_early() && self.has_stuck_due()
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
        self.has_a_hub_that(now, links, |hub| !hub.is_drained())
    }

    /// Whether a hub has summaries left for this vehicle.
    fn awaits_a_hub(&self, now: Millis, links: &Links) -> bool {
        self.has_a_hub_that(now, links, |hub| !hub.peer_drained)
    }

    /// A hub that has been dialled, and has yet to open its exchange, counts too.
    fn has_a_hub_that(&self, now: Millis, links: &Links, is_so: impl Fn(&Exchange) -> bool) -> bool {
        let mut dialled = links.iter().filter(|&(&id, link)| {
            let may_be_asleep = link.received == 0 && now - link.opened >= HUB_ANSWERS_WITHIN;
            link.address.is_some() && links.is_heard_lately(now, id) && !may_be_asleep
        });
        dialled.any(|(id, _)| self.get(id).is_none_or(&is_so))
    }

    /// The waiting members draw lots at each pass. They link in much the same order every time, and no vehicle knows whom
    /// the others have served, so the last would otherwise get no turn until the first had nothing left.
    fn next_in_turn(&self, links: &Links) -> Option<LinkId> {
        let waiting = self.iter().filter(|(_, exchange)| !exchange.joined);
        let lot = |id: &LinkId| fingerprint(&(id.0, links.get(id).map(|link| link.opened)));
        waiting.min_by_key(|&(id, exchange)| (!exchange.is_peer_overdue, lot(id))).map(|(&id, _)| id)
    }

    /// Whether writes with no position are coming to this vehicle, or are next. The hub's summaries come before them.
    fn expect_unplaced_writes(&self, now: Millis, links: &Links, role: Role) -> bool {
        let has_some = |(&id, it): (&LinkId, &Exchange)| {
            it.has_unplaced_writes() && (!it.joined || links.is_heard_lately(now, id))
        };
        role.is_vehicle() && self.iter().any(has_some) && !self.awaits_a_hub(now, links)
    }

    /// Whether this vehicle's next load should wait for those. An answer does not, since somebody is waiting for it.
    pub(super) fn must_hold_loads(&self, now: Millis, links: &Links, role: Role, id: LinkId) -> bool {
        self.expect_unplaced_writes(now, links, role)
            && self[&id].loading.next_wanted().is_none_or(|offer| offer.urgency != Urgency::Asked)
    }

    /// Which of a peer's offers this vehicle should put off, for the sake of what other peers have.
    pub(super) fn deferral(&self, now: Millis, links: &Links, role: Role, id: LinkId) -> Deferral {
        let comes_first = |(&other, it): (&LinkId, &Exchange)| {
            other != id && (!it.joined || (it.has_first_copies(now) && links.is_heard_lately(now, other)))
        };
        // Members whose bundles were put off would otherwise all send at once, and each be cut within one.
        let is_sending = |&(&other, it): &(&LinkId, &Exchange)| {
            other != id && it.bond == Bond::Aside && it.loading.expects_custody() && links.is_heard_lately(now, other)
        };
        if !role.is_vehicle() {
            Deferral::Nothing
        } else if self.expect_unplaced_writes(now, links, role)
            || (self[&id].bond == Bond::Aside && self.iter().filter(is_sending).count() >= MAX_SERVED)
        {
            Deferral::AllButAnswers
        } else if self.iter().any(comes_first) {
            Deferral::FurtherCopies
        } else {
            Deferral::Nothing
        }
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
        let most_served = match self.expect_unplaced_writes(cx.now, links, Role::Truck) {
            true if self[&id].has_unplaced_writes() => MAX_SERVED,
            true => has_waited.into(),
            false if self.is_busy_with_a_hub(cx.now, links) => has_waited.into(),
            false => MAX_SERVED,
        };
        if self.iter().filter(is_served).count() >= most_served {
            cx.timers.set(Timer::Offer, cx.now + LOOK_AGAIN);
            return None;
        }
        // It has had no reason to speak while it waited.
        links.entry(id).and_modify(|link| link.last_heard = cx.now);
        Some(id)
    }
}
