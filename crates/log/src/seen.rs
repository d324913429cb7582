//! What a device has shown since its last write, by the updates' own ids.
//!
//! A frontier names the same past in fewer bytes, but by positions, and takes in all that a hub had. Places can be
//! lost with a few disks while every update that was shown survives. Ids let a write, a cache or a client go on then.

use floodline_context::version::{HighWaterMarks, VersionVector};
use serde::{Deserialize, Serialize};

use crate::Log;

/// A past that names more writers than this, at about 8 bytes each, is long. No log keeps one, and nor does a shelter.
pub const MAX_WRITERS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// The device's frontier when it last showed something that it could not name.
    pub base: VersionVector,
    /// What it has shown since.
    pub updates: HighWaterMarks,
}

impl Seen {
    pub fn everything_in(frontier: &VersionVector) -> Self {
        Self { base: frontier.clone(), updates: HighWaterMarks::default() }
    }

    pub fn is_long(&self) -> bool {
        self.updates.len() > MAX_WRITERS
    }

    pub fn merge(&mut self, other: &Self) {
        self.base.merge(&other.base);
        self.updates.merge(&other.updates);
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.is_within(&self.updates, |base| self.base.covers(base))
    }

    /// Whether `heads` has its updates, and `has_positions` accepts its base.
    pub fn is_within(&self, heads: &HighWaterMarks, has_positions: impl FnOnce(&VersionVector) -> bool) -> bool {
        has_positions(&self.base) && heads.covers(&self.updates)
    }

    /// Whether a log has all of it.
    pub fn is_in(&self, log: &Log) -> bool {
        self.is_within(log.heads(), |base| log.meets(base))
    }
}
