//! Keeps one end of a thin link within its rate, so that no queue builds up ahead of the next summaries.
//! Every byte passes here, from the handshake on.

use super::LinkClass;
use crate::Millis;

/// Each end gives asks and bodies one part in this many of the link. It cannot see whether the other end has summaries
/// waiting, and the two share the rate.
const EXTRAS_SHARE: u64 = 8;
/// After a quiet spell, about two bodies and their asks may go at the full rate.
const EXTRAS_BURST_BYTES: u64 = 8 << 10;
/// Messages other than bulk may run this far ahead of the rate, which is enough for a handshake.
const BURST_BYTES: u64 = 512;
/// So that a piece leaves in one turn, with its header and its frame's.
const HEADER_BYTES: usize = 128;

/// When closed links will have paid for what they took from their daily budgets. A link that reconnects begins with
/// that debt. Its peer is not known until the handshake has been paid for, so it takes over any debt of its class.
#[derive(Default)]
pub(crate) struct Debts(Vec<(LinkClass, Millis)>);

impl Debts {
    /// Only a link in this device's settings has a budget, so a stranger who connects can leave no debt.
    pub fn note_closed(&mut self, pacer: &Pacer) {
        if pacer.class.bytes_per_day.is_some() {
            self.0.push((pacer.class, pacer.busy_until));
        }
    }

    pub fn pacer_for(&mut self, class: LinkClass, now: Millis) -> Pacer {
        let debt = self.0.extract_if(.., |(owing, _)| *owing == class).next();
        let paid_at = debt.map_or(now, |(_, paid_at)| paid_at.max(now));
        Pacer { class, busy_until: paid_at, next_turn: paid_at, extras_paid_at: now }
    }
}

pub(crate) struct Pacer {
    pub class: LinkClass,
    /// When all the bytes so far, in both directions, will have crossed.
    busy_until: Millis,
    /// `busy_until` as of the last send. A peer that never stops sending cannot put this off.
    next_turn: Millis,
    /// When the asks and bodies so far will have been paid for out of their share.
    extras_paid_at: Millis,
}

impl Pacer {
    /// How many bytes of any kind may leave now.
    pub fn allowance(&self, now: Millis) -> usize {
        if now >= self.next_message() { self.class.frame_bytes() + HEADER_BYTES } else { 0 }
    }

    /// When more of what is queued may go.
    fn next_message(&self) -> Millis {
        self.next_turn - self.class.time_for(BURST_BYTES)
    }

    pub fn note_sent(&mut self, now: Millis, bytes: usize) {
        if bytes > 0 {
            self.busy_until = self.busy_until.max(now) + self.class.time_for(bytes as u64);
            self.next_turn = self.busy_until;
        }
    }

    pub fn note_received(&mut self, bytes: usize) {
        self.busy_until = self.busy_until + self.class.time_for(bytes as u64);
    }

    pub fn note_extra(&mut self, now: Millis, bytes: u64) {
        self.extras_paid_at = self.extras_paid_at.max(now) + self.class.time_for(bytes * EXTRAS_SHARE);
    }

    /// When the next frame of bulk may go.
    pub fn next_turn(&self) -> Millis {
        self.next_turn
    }

    /// When the next ask or body may go.
    pub fn next_extra(&self) -> Millis {
        self.extras_paid_at - self.class.time_for(EXTRAS_BURST_BYTES * EXTRAS_SHARE)
    }

    /// When something that is held back now may go.
    pub fn next_change(&self, now: Millis) -> Option<Millis> {
        [self.next_message(), self.next_turn, self.next_extra()].into_iter().find(|&at| at > now)
    }
}
