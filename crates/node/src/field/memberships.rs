//! The memberships that devices in range have lately announced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodline_replica::HubTag;
use tokio::time::Instant;

/// Every member announces its own, so a camp of 200 hears little more than three a second.
pub const ANNOUNCE_EVERY: Duration = Duration::from_secs(60);
/// One announcement may be lost.
const SILENCE: Duration = Duration::from_secs(130);
/// There is one for each hub in the neighbourhood, unless somebody is sending old ones again.
const MAX_HEARD: usize = 32;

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
