//! The demonstration's spare drone, and the measured waits that show what it gains.

use std::collections::VecDeque;

use floodline_ferry::{Spare, Wait};
use serde::Serialize;

use crate::Time;

pub const SPARE_DRONE: &str = "spare-drone";
/// The page is sent all of these ten times a second.
const MAX_ARRIVALS: usize = 200;

pub fn spare() -> Spare {
    Spare { km_per_day: 1000.0, range_km: 80.0, ..Spare::default() }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Ferrying {
    pub launch: Option<Launch>,
    /// The latest sightings to arrive before the launch, and the latest of those that were logged after it.
    pub before: Arrivals,
    pub after: Arrivals,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Launch {
    pub at: Time,
    /// The planner's forecasts.
    pub before: Wait,
    pub after: Wait,
}

/// When each sighting was logged, and how long it took to appear on the disk of a shelter in another camp.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Arrivals {
    pub waits: VecDeque<(Time, Time)>,
    pub p95: Option<Time>,
}

impl Ferrying {
    pub fn note_arrival(&mut self, logged: Time, now: Time) {
        let arrivals = match self.launch {
            None => &mut self.before,
            Some(launch) if logged >= launch.at => &mut self.after,
            // The ferry helped it for only part of its way.
            Some(_) => return,
        };
        arrivals.waits.truncate(MAX_ARRIVALS - 1);
        arrivals.waits.push_front((logged, now - logged));
        let mut sorted = Vec::from_iter(arrivals.waits.iter().map(|&(_, wait)| wait));
        sorted.sort_unstable();
        arrivals.p95 = Some(sorted[(sorted.len() * 95).div_ceil(100) - 1]);
    }
}
