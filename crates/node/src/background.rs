//! Requests of low priority, such as those of searches from the web.
//!
//! The replica's thread takes one, in a turn of its own, when it would otherwise sleep. While links, clients or timers
//! keep it busy, these requests get only a small fixed share of its time, so that they are not starved.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// They take at most one part in this many of a busy thread's time.
const SHARE_WHEN_BUSY: u32 = 20;

pub(crate) struct Background<T> {
    waiting: VecDeque<T>,
    /// A busy thread takes none before then.
    rests_until: Option<Instant>,
}

impl<T> Default for Background<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), rests_until: None }
    }
}

impl<T> Background<T> {
    pub fn push(&mut self, request: T) {
        self.waiting.push_back(request);
    }

    /// The request to serve now, if any. `is_busy` says whether the thread has other work.
    pub fn take(&mut self, now: Instant, is_busy: bool) -> Option<T> {
        let must_rest = is_busy && self.rests_until.is_some_and(|until| now < until);
        if must_rest { None } else { self.waiting.pop_front() }
    }

    pub fn note_served(&mut self, began: Instant, took: Duration) {
        self.rests_until = Some(began + took * SHARE_WHEN_BUSY);
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = T> {
        self.waiting.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds out of 10,000 that a flood of requests gets, if each takes 10 ms and each other turn takes 1 ms.
    fn share_of_a_flood(is_busy: bool) -> u128 {
        let (mut background, start, each) = (Background::default(), Instant::now(), Duration::from_millis(10));
        (0..2000).for_each(|request| background.push(request));
        let (mut now, mut served) = (start, Duration::ZERO);
        while now < start + Duration::from_secs(10) {
            if background.take(now, is_busy).is_some() {
                background.note_served(now, each);
                (now, served) = (now + each, served + each);
            }
            now += Duration::from_millis(is_busy.into());
        }
        served.as_millis()
    }

    #[test]
    fn a_flood_has_all_of_an_idle_thread_and_a_twentieth_of_a_busy_one() {
        assert_eq!([false, true].map(share_of_a_flood), [10_000, 500]);
    }
}
