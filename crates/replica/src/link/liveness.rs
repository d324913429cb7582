//! Telling a peer that has hung, with its link still open, from one that has nothing to say.
//!
//! An idle link costs the radio nothing, so a peer is pinged only when something waits for it. Any byte is an answer.

use floodline_fleet::Role;
use floodline_record::DeviceId;

use super::message::Message;
use crate::context::Context;
use crate::custody::copies::FRESH_FOR;
use crate::hub::Hub;
use crate::link::{LOCAL, Links};
use crate::member::Outbox;
use crate::timers::Timer;
use crate::{LinkId, Millis};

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

    /// Pings the hub, and leaves it unless it answers in time.
    pub(crate) fn check_on_hub(&mut self, cx: &mut Context) {
        let Some(hub) = self.upstream else { return };
        self.ping(cx, hub);
        if let Some(deadline) = self.silent_from(hub, GIVE_UP_AFTER) {
            cx.timers.set(Timer::HubSilence, deadline);
        }
    }

    /// A write has been handed in, so the hub should be heard from.
    pub(crate) fn expect_hub(&mut self, cx: &mut Context) {
        if self.upstream != Some(LOCAL) {
            self.last_handed = cx.now;
            cx.timers.set(Timer::HubSilence, cx.now + PONG_WITHIN);
        }
    }

    /// Returns the hub and its link, if it has stopped answering and must be left.
    pub(crate) fn review_hub_silence(&mut self, cx: &mut Context, outbox: &Outbox) -> Option<(DeviceId, LinkId)> {
        let id = self.upstream?;
        let link = self.get(&id)?;
        // A full hub leaves a write unanswered for as long as it is full, and is not pinged for all that time.
        let is_awaited = outbox.has_unanswered() && cx.now - self.last_handed < FRESH_FOR;
        if let Some((hub, _)) = link.certified.filter(|_| self.is_silent(cx.now, id, GIVE_UP_AFTER)) {
            return Some((hub, id));
        } else if link.pinged.is_some() || (is_awaited && cx.now - link.last_heard >= PONG_WITHIN) {
            self.check_on_hub(cx);
        } else if is_awaited {
            cx.timers.set(Timer::HubSilence, link.last_heard + PONG_WITHIN);
        }
        None
    }

    /// Bytes have come on a link.
    pub(super) fn note_heard(&mut self, cx: &mut Context, role: Role, hub: &mut Hub, id: LinkId) {
        let was_silent = self.is_silent(cx.now, id, PONG_WITHIN);
        let Some(link) = self.get_mut(&id) else { return };
        let is_steady = cx.now - link.last_heard < GIVE_UP_AFTER;
        let listening = link.listening_since.filter(|_| is_steady).unwrap_or(cx.now);
        (link.last_heard, link.pinged, link.listening_since) = (cx.now, None, Some(listening));
        if cx.now - listening >= PONG_WITHIN && hub.has_member(id) {
            // On a slow link, the member's ping may be queued behind minutes of its writes.
            self.send(cx, id, Message::Pong);
        }
        if was_silent {
            hub.note_peer_awake(cx, role, id);
        }
    }

    /// A link between hubs or vehicles outlives a repeater that has hung, and hides the need for another. Such links
    /// are few, so they are pinged whenever they are idle. Returns whether this one is dead.
    pub(crate) fn probe_relayed(&mut self, cx: &mut Context, id: LinkId) -> bool {
        let Some(link) = self.get(&id).filter(|link| link.is_relayed()) else { return false };
        if self.is_silent(cx.now, id, GIVE_UP_AFTER) {
            return true;
        } else if cx.now - link.last_heard >= GIVE_UP_AFTER {
            self.ping(cx, id);
        }
        cx.timers.set(Timer::KeepAlive(id), cx.now + GIVE_UP_AFTER);
        false
    }

    /// Members' links through repeaters are too many for that. One is pinged when another way to its hub is offered,
    /// as it is once the hub has started again, or is short of members.
    pub(crate) fn note_other_way_to(&self, cx: &mut Context, device: DeviceId) {
        let hub = self.upstream.and_then(|hub| self.get(&hub)).filter(|link| link.is_relayed());
        if let Some(link) = hub.filter(|link| link.peer.as_ref().is_some_and(|peer| peer.device == device)) {
            cx.timers.set(Timer::CheckOnHub, cx.now.max(link.last_heard + GIVE_UP_AFTER));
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
