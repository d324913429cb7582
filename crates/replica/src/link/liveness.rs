//! Telling a peer that has hung, with its link still open, from one that has nothing to say.
//!
//! An idle link costs the radio nothing, so a peer is pinged only when something waits for it. Any byte is an answer.

use floodline_record::DeviceId;

use super::message::Message;
use crate::context::Context;
use crate::custody::copies::FRESH_FOR;
use crate::link::{LOCAL, Links};
use crate::timers::Timer;
use crate::{LinkId, Millis, Replica};

/// A peer that is running answers a ping within this time, unless the radio is very crowded.
pub(crate) const PONG_WITHIN: Millis = Millis::seconds(5);
/// A peer that has not answered a ping in this long is given up on. That leaves time to put a write on three disks.
const GIVE_UP_AFTER: Millis = Millis::seconds(20);

impl Links {
    /// Sends a ping, unless one is still unanswered.
    pub(crate) fn ping(&mut self, cx: &mut Context, id: LinkId) {
        if let Some(link) = self.get_mut(&id).filter(|link| link.greeted && link.pinged.is_none()) {
            link.pinged = Some(cx.now);
            self.send(cx, id, Message::Ping);
        }
    }
}

impl Replica {
    /// Pings the hub, and leaves it unless it answers in time.
    pub(crate) fn check_on_hub(&mut self) {
        let Some(hub) = self.links.upstream else { return };
        self.links.ping(&mut self.cx, hub);
        if let Some(deadline) = self.links.silent_from(hub, GIVE_UP_AFTER) {
            self.cx.timers.set(Timer::HubSilence, deadline);
        }
    }

    /// A write has been handed in, so the hub should be heard from.
    pub(crate) fn expect_hub(&mut self) {
        if self.links.upstream != Some(LOCAL) {
            self.last_handed = self.cx.now;
            self.cx.timers.set(Timer::HubSilence, self.cx.now + PONG_WITHIN);
        }
    }

    pub(crate) fn review_hub_silence(&mut self) {
        let Some((id, link)) = self.links.upstream.and_then(|id| Some((id, self.links.get(&id)?))) else { return };
        // A full hub leaves a write unanswered for as long as it is full, and is not pinged for all that time.
        let is_awaited = self.outbox.has_unanswered() && self.cx.now - self.last_handed < FRESH_FOR;
        if let Some((hub, _)) = link.certified.filter(|_| self.links.is_silent(self.cx.now, id, GIVE_UP_AFTER)) {
            tracing::warn!("left a hub that has stopped answering: {}", self.membership.name(hub));
            self.hang_up(id);
            self.hearing.doubt(hub);
        } else if link.pinged.is_some() || (is_awaited && self.cx.now - link.last_heard >= PONG_WITHIN) {
            self.check_on_hub();
        } else if is_awaited {
            self.cx.timers.set(Timer::HubSilence, link.last_heard + PONG_WITHIN);
        }
    }

    /// A link between hubs or vehicles outlives a repeater that has hung, and hides the need for another. Such links
    /// are few, so they are pinged whenever they are idle.
    pub(crate) fn keep_alive(&mut self, id: LinkId) {
        let Some(link) = self.links.get(&id).filter(|link| link.is_relayed()) else { return };
        if self.links.is_silent(self.cx.now, id, GIVE_UP_AFTER) {
            return self.hang_up(id);
        } else if self.cx.now - link.last_heard >= GIVE_UP_AFTER {
            self.links.ping(&mut self.cx, id);
        }
        self.cx.timers.set(Timer::KeepAlive(id), self.cx.now + GIVE_UP_AFTER);
    }

    /// Members' links through repeaters are too many for that. One is pinged when another way to its hub is offered,
    /// as it is once the hub has started again, or is short of members.
    pub(crate) fn note_other_way_to(&mut self, device: DeviceId) {
        let hub = self.links.upstream.and_then(|hub| self.links.get(&hub)).filter(|link| link.is_relayed());
        if let Some(link) = hub.filter(|link| link.peer.as_ref().is_some_and(|peer| peer.device == device)) {
            self.cx.timers.set(Timer::CheckOnHub, self.cx.now.max(link.last_heard + GIVE_UP_AFTER));
        }
    }

    /// Bytes have come on a link.
    pub(super) fn note_heard(&mut self, id: LinkId) {
        let was_silent = self.links.is_silent(self.cx.now, id, PONG_WITHIN);
        let Some(link) = self.links.get_mut(&id) else { return };
        let is_steady = self.cx.now - link.last_heard < GIVE_UP_AFTER;
        let listening = link.listening_since.filter(|_| is_steady).unwrap_or(self.cx.now);
        (link.last_heard, link.pinged, link.listening_since) = (self.cx.now, None, Some(listening));
        if self.cx.now - listening >= PONG_WITHIN && self.hub.has_member(id) {
            // On a slow link, the member's ping may be queued behind minutes of its writes.
            self.send(id, Message::Pong);
        }
        if was_silent {
            self.hub.note_peer_awake(&mut self.cx, self.me.role, id);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Request, Search};
    use floodline_fleet::Role::{Handheld, Shelter};

    use super::*;
    use crate::client::PATIENCE;
    use crate::testbed::Testbed;

    #[test]
    fn a_hub_that_has_frozen_holds_up_only_the_first_two_requests() {
        const PHONE: usize = 1;
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        bed.gather();
        bed.wait(Millis::seconds(30));
        bed.freeze_links();
        let start = bed.devices[PHONE].cx.now;
        for _ in 0..6 {
            bed.ask(PHONE, Request::Search(Search { name: "Ana Ruiz".into(), limit: 1, ..Search::default() }));
        }
        assert!(bed.devices[PHONE].cx.now - start < Millis(3 * PATIENCE.0));
    }
}
