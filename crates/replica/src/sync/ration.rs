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
/// custody for its bodies.
const OVERDUE_SHARE: u64 = 8;

pub(super) struct Ration {
    share: u64,
    spent: u64,
    is_sending_summaries: bool,
    is_receiving_summaries: bool,
}

impl Ration {
    pub fn new(is_overdue: bool) -> Self {
        let share = if is_overdue { OVERDUE_SHARE } else { SHARE };
        Self { share, spent: 0, is_sending_summaries: true, is_receiving_summaries: true }
    }

    /// For a link on which nothing is rationed.
    pub fn lifted() -> Self {
        Self { is_sending_summaries: false, is_receiving_summaries: false, ..Self::new(false) }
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
