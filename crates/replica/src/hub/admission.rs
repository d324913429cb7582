//! Taking in the backlogs of members that return together, a few members at a time.
//!
//! All links share one radio. When hundreds send at once, its queue grows to many seconds, handshakes and TCP time out, and
//! the keepers get almost none of it. So a member that brings a log waits with its bulk paused until its turn comes. Its
//! fresh writes and its questions are not bulk, and do not wait.

use std::collections::{BTreeMap, VecDeque};

use crate::context::Context;
use crate::custody::copies::{Copying, LONGEST_PAUSE};
use crate::hub::Hub;
use crate::link::{Links, PONG_WITHIN};
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::version::{Position, Span};
use crate::{LinkId, Millis};

/// Enough to keep a fast radio busy through the round trips of each exchange, and a fraction of a second of a slow one.
const MAX_ADMITTED: usize = 8;
/// A member with a very long log goes on sending after this, but no longer keeps the next one waiting.
const LONGEST_TURN: Millis = Millis::seconds(30);
/// A hub's receipt goes to every member with a log, and grows with their number. It is put off this long for each.
const RECEIPT_DELAY_PER_LOG: Millis = Millis(250);
/// A change of hubs has every member join and subscribe again, which takes about this long for each of a crowd.
const HANDOVER_PER_MEMBER: Millis = Millis(500);
/// Pauses are renewed when this much of them is left.
const RENEW_BEFORE: Millis = Millis::seconds(10);

#[derive(Default)]
pub(super) struct Admission {
    /// Each with when its turn began.
    admitted: BTreeMap<LinkId, Millis>,
    /// Each with when its pause ends.
    queue: VecDeque<(LinkId, Millis)>,
    next_renewal: Millis,
}

impl Admission {
    pub fn forget(&mut self, member: LinkId) {
        self.admitted.remove(&member);
        self.queue.retain(|&(id, _)| id != member);
    }

    /// A member's exchange has just been opened.
    pub fn enter(&mut self, cx: &mut Context, links: &mut Links, member: LinkId) {
        if self.admitted.len() < MAX_ADMITTED && self.queue.is_empty() {
            self.admitted.insert(member, cx.now);
        } else {
            links.send(cx, member, Copying::Pause(LONGEST_PAUSE));
            self.queue.push_back((member, cx.now + LONGEST_PAUSE));
        }
    }

    /// The member is needed now, as a keeper is.
    pub fn let_through(&mut self, cx: &mut Context, links: &mut Links, member: LinkId) {
        if let Some(place) = self.queue.iter().position(|&(id, _)| id == member) {
            self.queue.remove(place);
            links.send(cx, member, Copying::Pause(Millis(0)));
        }
    }
}

impl Hub {
    /// Whether members are waiting for their turns.
    pub(crate) fn is_crowded(&self) -> bool {
        !self.admission.queue.is_empty()
    }

    /// How much longer than in a small camp a hub may take to catch up, before it is quicker to hand over to a keeper.
    pub(crate) fn time_to_hand_over(&self) -> Millis {
        Millis(HANDOVER_PER_MEMBER.0 * self.members.len().saturating_sub(MAX_ADMITTED) as u64).min(Millis::minutes(1))
    }

    /// This device has stored a bundle from that peer. Returns how long it may put off publishing its receipt. A contact
    /// begins with a new receipt, and the bundle's writers are sent their evidence at once, since this copy may be the
    /// one that they were waiting for.
    pub(crate) fn put_off_receipt(&mut self, exchanges: &Exchanges, from: LinkId, span: Span) -> Millis {
        let may_wait = self.has_member(from) && !self.is_walker(from);
        let logs = if may_wait { exchanges.len().saturating_sub(MAX_ADMITTED) } else { 0 };
        if logs > 0 {
            self.ledger.review_from(Position { stream: span.stream, n: span.first });
        }
        Millis(RECEIPT_DELAY_PER_LOG.0 * logs as u64)
    }

    /// Ends the turns that are over, and begins the next ones.
    pub(crate) fn admit_next(&mut self, cx: &mut Context, links: &mut Links, exchanges: &Exchanges) {
        let Admission { admitted, queue, next_renewal } = &mut self.admission;
        admitted.retain(|id, &mut since| {
            let is_heard = links.get(id).is_some_and(|link| cx.now - link.last_heard.max(since) < PONG_WITHIN);
            is_heard && cx.now - since < LONGEST_TURN && exchanges.get(id).is_some_and(|it| it.may_bring_more())
        });
        while admitted.len() < MAX_ADMITTED
            && let Some((id, _)) = queue.pop_front()
        {
            links.send(cx, id, Copying::Pause(Millis(0)));
            admitted.insert(id, cx.now);
        }
        if queue.is_empty() {
            return;
        }
        let now = cx.now;
        if now >= *next_renewal {
            for (id, until) in queue.iter_mut().filter(|(_, until)| *until - now <= RENEW_BEFORE) {
                links.send(cx, *id, Copying::Pause(LONGEST_PAUSE));
                *until = cx.now + LONGEST_PAUSE;
            }
            *next_renewal = cx.now + Millis::seconds(1);
        }
        // Nothing else happens when the members that have their turns fall silent.
        cx.timers.set(Timer::Offer, *next_renewal);
    }
}
