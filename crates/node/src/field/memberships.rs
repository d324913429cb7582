//! The memberships that devices in range have lately announced.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_replica::HubTag;
use tokio::time::Instant;

/// How often a member announces its own, on average.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(60);
/// Intervals are spread over this much, so that the members who stay silent are not always the same.
const SPREAD: Duration = Duration::from_secs(10);
/// A member stays silent if it has heard this many datagrams of its own membership in the last interval. Otherwise each
/// phone in a camp of 200 would be woken 400 times a minute.
const ENOUGH_DATAGRAMS: usize = 8;
/// One announcement may be lost.
const SILENCE: Duration = Duration::from_secs(130);
/// There is one for each hub in the neighbourhood, unless somebody is sending old ones again.
const MAX_HEARD: usize = 32;

/// The wait before a member's next announcement.
pub fn next_interval() -> Duration {
    let share = f64::from(u16::from_le_bytes(crate::random())) / f64::from(u16::MAX);
    ANNOUNCE_EVERY - SPREAD / 2 + SPREAD.mul_f64(share)
}

/// The latest datagrams, oldest first. Clones share their state.
#[derive(Clone, Default)]
pub struct RecentMemberships(Arc<Mutex<VecDeque<(HubTag, Instant)>>>);

impl RecentMemberships {
    fn datagrams(&self) -> MutexGuard<'_, VecDeque<(HubTag, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn hear(&self, hub_tag: HubTag, now: Instant) {
        let mut datagrams = self.datagrams();
        if datagrams.len() == ENOUGH_DATAGRAMS * MAX_HEARD {
            datagrams.pop_front();
        }
        datagrams.push_back((hub_tag, now));
    }

    pub fn has_enough(&self, hub_tag: HubTag, now: Instant) -> bool {
        let is_recent = |&&(heard, at): &&(HubTag, Instant)| heard == hub_tag && now - at < ANNOUNCE_EVERY;
        self.datagrams().iter().filter(is_recent).count() >= ENOUGH_DATAGRAMS
    }
}

/// Each with the time at which it will have been silent too long.
#[derive(Default)]
pub struct Memberships(BTreeMap<HubTag, Instant>);

impl Memberships {
    pub fn hear(&mut self, hub_tag: HubTag, now: Instant) {
        if self.0.len() < MAX_HEARD || self.0.contains_key(&hub_tag) {
            self.0.insert(hub_tag, now + SILENCE);
        }
    }

    pub fn next_expiry(&self) -> Option<Instant> {
        self.0.values().min().copied()
    }

    /// Forgets those that have fallen silent, and returns the rest.
    pub fn current(&mut self, now: Instant) -> BTreeSet<HubTag> {
        self.0.retain(|_, until| now < *until);
        self.0.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_camp_announces_its_membership_a_few_times_a_minute_and_silences_no_other() {
        let (recent, start, ours) = (RecentMemberships::default(), Instant::now(), HubTag([1; 8]));
        let mut sent = 0;
        for turn in 0..200 * 5 {
            let now = start + ANNOUNCE_EVERY * turn / 200;
            assert!(!recent.has_enough(HubTag([2; 8]), now));
            if !recent.has_enough(ours, now) {
                recent.hear(ours, now);
                sent += 1;
            }
        }
        assert_eq!(sent, 5 * ENOUGH_DATAGRAMS);
    }
}
