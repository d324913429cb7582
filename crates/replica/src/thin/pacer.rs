//! Keeps one end of a thin link within its rate, so that no queue builds up ahead of the next summaries.

use super::LinkClass;
use crate::Millis;

/// Each end gives asks and bodies one part in this many of the link. It cannot see whether the other end has summaries
/// waiting, and the two share the rate.
const EXTRAS_SHARE: u64 = 8;
/// After a quiet spell, about two bodies and their asks may go at the full rate.
const EXTRAS_BURST_BYTES: u64 = 8 << 10;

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
    pub fn new(class: LinkClass, now: Millis) -> Self {
        Self { class, busy_until: now, next_turn: now, extras_paid_at: now }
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
        [self.next_turn, self.next_extra()].into_iter().find(|&at| at > now)
    }
}
