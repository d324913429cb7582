//! What time a device takes it to be.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Clocks that are less than this far apart are taken to agree. A wrong time zone is the usual mistake.
pub const CLOCKS_AGREE_WITHIN_S: i64 = 14 * 3600;

/// A device's estimate of the time, from its own clock, its peers' clocks and the time that it remembers. Each is in
/// seconds since 1970, and all are equal unless some of those are more than 14 hours apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimeEstimate {
    /// What its own clock says. That stamps its writes.
    pub clock: i64,
    pub best: i64,
    pub earliest: i64,
    pub latest: i64,
}

impl TimeEstimate {
    pub fn is_in_doubt(self) -> bool {
        self.earliest < self.latest
    }

    /// The same estimate when the device's clock says this.
    pub fn at(self, clock: i64) -> Self {
        let moved = |time: i64| time.saturating_add(clock.saturating_sub(self.clock));
        Self { clock, best: moved(self.best), earliest: moved(self.earliest), latest: moved(self.latest) }
    }
}
