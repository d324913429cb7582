//! Which peers have the loads that earn no receipt and that nobody is waiting for.
//!
//! A vehicle passes the same few camps again and again, and such loads stay on offer for days. Without this, each pass would
//! begin by listing them all.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::DeviceId;

use crate::Millis;
use crate::link::message::Load;

/// A peer may lose its disk, or drop a copy and fail to say so. So it is offered everything again this often.
const TRUSTED_FOR: Millis = Millis::hours(72);

#[derive(Default)]
pub(crate) struct PeerCopies(BTreeMap<DeviceId, (Millis, BTreeSet<Load>)>);

impl PeerCopies {
    pub fn note(&mut self, now: Millis, peer: DeviceId, load: Load) {
        self.0.entry(peer).or_insert_with(|| (now, BTreeSet::new())).1.insert(load);
    }

    pub fn has(&self, peer: DeviceId, load: Load) -> bool {
        self.0.get(&peer).is_some_and(|(_, loads)| loads.contains(&load))
    }

    /// Returns whether the peer was known to have it.
    pub fn forget(&mut self, peer: DeviceId, load: Load) -> bool {
        self.0.get_mut(&peer).is_some_and(|(_, loads)| loads.remove(&load))
    }

    pub fn forget_old(&mut self, now: Millis) {
        self.0.retain(|_, (since, _)| now - *since < TRUSTED_FOR);
    }
}
