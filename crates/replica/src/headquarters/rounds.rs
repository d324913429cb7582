//! Which exchanges a headquarters moves on in a poll.
//!
//! Any other device looks at all of its exchanges in every poll. With thousands of links, each of which causes polls, that
//! would cost the square of their number. So a headquarters looks at those that have had input or output, and makes a round
//! of them all at intervals, to pass on what the others have brought.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::{LinkId, Millis};

/// The interval between rounds grows by `STEP` for every so many exchanges. With fewer, every poll is a round.
const EXCHANGES_A_STEP: u64 = 16;
const STEP: Millis = Millis(8);
/// News takes up to this much longer to cross a headquarters that has 4,000 links or more.
const LONGEST_INTERVAL: Millis = Millis::seconds(2);
/// A search waits for less than this.
const FAVOUR_FOR: Millis = Millis::seconds(3);

#[derive(Default)]
pub(crate) struct Rounds {
    next: Millis,
    stirred: BTreeSet<LinkId>,
    /// The links that every poll looks at, and until when.
    favoured: BTreeMap<LinkId, Millis>,
}

impl Rounds {
    /// The next poll must look at this link's exchange.
    pub fn stir(&mut self, now: Millis, id: LinkId) {
        if now < self.next {
            self.stirred.insert(id);
        }
    }

    /// A search at the other end of this link is waiting for news that another link will bring.
    pub fn favour(&mut self, now: Millis, id: LinkId) {
        self.favoured.insert(id, now + FAVOUR_FOR);
    }

    pub fn take_due(&mut self, cx: &mut Context, is_headquarters: bool, exchanges: &Exchanges) -> Vec<LinkId> {
        self.favoured.retain(|_, until| cx.now < *until);
        let mut stirred = std::mem::take(&mut self.stirred);
        stirred.extend(self.favoured.keys());
        let due = if cx.now < self.next {
            cx.timers.set(Timer::Offer, self.next);
            Vec::from_iter(stirred.into_iter().filter(|id| exchanges.contains_key(id)))
        } else {
            let steps = if is_headquarters { exchanges.len() as u64 / EXCHANGES_A_STEP } else { 0 };
            self.next = cx.now + Millis(STEP.0 * steps).min(LONGEST_INTERVAL);
            Vec::from_iter(exchanges.keys().copied())
        };
        if cx.now < self.next {
            // Its own camp's keepers, and any vehicle that calls, do not wait for a round.
            self.stirred.extend(due.iter().filter(|id| !exchanges[id].is_via_headquarters));
        }
        due
    }
}
