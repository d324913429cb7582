//! How much of a short pass is of use.
//!
//! A load that one pass cuts short and another finishes has no single pass to be credited to. So it is the waste
//! that is counted: all that is not a load, as it arrives in a short pass. Wasted loads and beacons are known only for
//! the whole run, so the short passes are charged with as many of those bytes as they could have carried.

use std::collections::BTreeMap;
use std::fmt;

use floodline_api::Traffic;
use serde::{Deserialize, Serialize};

use super::{Outcome, Summary};
use crate::Time;

pub const SHORT_PASS: Time = Time::seconds(2);
/// The purposes that are known only when a load is whole, or given up.
pub(crate) const USEFUL: [&str; 2] = ["summaries", "bodies"];
const WASTED: [&str; 2] = ["duplicates", "cut"];
const RUN_WIDE: &str = "duplicates, cuts and beacons, at most";

/// One device's counters, read as each short pass begins and ends.
#[derive(Default, Serialize, Deserialize)]
pub struct Meter {
    last: Traffic,
    overhead: BTreeMap<String, u64>,
}

impl Meter {
    /// `in_pass` is whether a short pass has been going on since the last reading.
    pub(crate) fn read(&mut self, traffic: Traffic, in_pass: bool) {
        let before = std::mem::replace(&mut self.last, traffic).by_purpose();
        for ((purpose, bytes), (_, before)) in traffic.by_purpose().into_iter().zip(before) {
            if in_pass && !USEFUL.contains(&purpose) && !WASTED.contains(&purpose) {
                *self.overhead.entry(purpose.into()).or_default() += bytes.saturating_sub(before);
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortPasses {
    pub count: usize,
    pub bytes: u64,
    /// What was not new summaries and bodies, at most. It adds up to no more than `bytes`.
    pub other_bytes: BTreeMap<String, u64>,
}

impl ShortPasses {
    pub fn least_useful_share(&self) -> f64 {
        self.bytes.saturating_sub(self.other_bytes.values().sum()) as f64 / self.bytes.max(1) as f64
    }
}

impl Outcome {
    pub(super) fn short_passes(&self, summary: &Summary) -> Option<ShortPasses> {
        let wasted = summary.contact_bytes_by_use.iter().filter(|(purpose, _)| WASTED.contains(&purpose.as_str()));
        let run_wide = summary.unclaimed_bytes() + wasted.map(|(_, bytes)| bytes).sum::<u64>();
        let metered = self.tallies.iter().flat_map(|tally| &tally.meter.overhead).map(|(it, &bytes)| (&**it, bytes));
        let bytes = self.short_contacts.iter().map(|&contact| self.contact_bytes[contact]).sum();
        let (mut other_bytes, mut left) = (BTreeMap::new(), bytes);
        for (purpose, wasted) in metered.chain([(RUN_WIDE, run_wide)]) {
            let charged = wasted.min(left);
            *other_bytes.entry(purpose.into()).or_default() += charged;
            left -= charged;
        }
        (!self.short_contacts.is_empty()).then_some(ShortPasses {
            count: self.short_contacts.len(),
            bytes,
            other_bytes,
        })
    }
}

impl fmt::Display for ShortPasses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, megabytes, useful) = (self.count, self.bytes as f64 / 1e6, 100.0 * self.least_useful_share());
        write!(f, "{count} passes of under 2 seconds moved {megabytes:.1} MB, at least {useful:.1}% of it useful")?;
        self.other_bytes.iter().filter(|(_, bytes)| **bytes > 0).try_for_each(|(purpose, bytes)| {
            write!(f, "\n  {purpose:<38}{:>5.1}%", 100.0 * *bytes as f64 / self.bytes.max(1) as f64)
        })
    }
}
