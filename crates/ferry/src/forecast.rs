//! How long news takes from the camp where it is written to the shelters of the other camps.
//!
//! News that is written at time `t` waits longer than `w` exactly when, at `t + w`, the shelter's latest news from that
//! camp is older than `w`. So one sweep over the calls, with a vector clock for each camp and vehicle, gives the share
//! of all news that is late. Bandwidth is taken to be unlimited.

use std::fmt;

use serde::Serialize;

use crate::Network;
use crate::traffic::Traffic;

/// The longest future that can be swept. Its ticks must fit an `i16`.
pub(crate) const HORIZON_H: f64 = 1000.0;
/// A longer wait than this, two weeks, is reported as no arrival at all.
pub const LONGEST_WAIT_H: f64 = 336.0;
/// Times are 16-bit, so that the processor compares `LANES` of them in one instruction.
const TICKS_PER_HOUR: f64 = 30.0;
const LANES: usize = 16;
/// The camps' weights add up to about this, so that a weighted sum of ticks fits an `i32`.
const TOTAL_WEIGHT: f64 = 30_000.0;

/// Hours from a write to its arrival at a shelter in another camp. `None` means more than [`LONGEST_WAIT_H`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Wait {
    pub p50_h: Option<f64>,
    pub p95_h: Option<f64>,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hours = |wait: Option<f64>| wait.map_or("over two weeks".into(), |hours| format!("{hours:.1} h"));
        write!(f, "p50 {}, p95 {}", hours(self.p50_h), hours(self.p95_h))
    }
}

/// Where news is written, and where it is wanted.
pub(crate) struct Demand {
    /// Each camp's share of the writes, padded with zeros to a multiple of `LANES`.
    weights: Vec<i16>,
    shelters: Vec<i64>,
    /// The weight of all pairs of a camp and a shelter elsewhere.
    total: f64,
}

fn ticks(hours: f64) -> i16 {
    (hours * TICKS_PER_HOUR) as i16
}

impl Demand {
    pub fn new(network: &Network) -> Self {
        let writes = network.camps.iter().map(|camp| camp.writes).sum::<f64>().max(f64::MIN_POSITIVE);
        let mut weights: Vec<_> =
            network.camps.iter().map(|camp| ((camp.writes / writes * TOTAL_WEIGHT) as i16).max(1)).collect();
        let shelters: Vec<_> = network.camps.iter().map(|camp| i64::from(camp.shelters)).collect();
        let all: i64 = shelters.iter().sum();
        let total = weights.iter().zip(&shelters).map(|(&weight, own)| i64::from(weight) * (all - own)).sum::<i64>();
        weights.resize(weights.len().next_multiple_of(LANES), 0);
        Self { weights, shelters, total: total as f64 }
    }

    pub fn camps(&self) -> usize {
        self.shelters.len()
    }

    /// The share of news that takes longer than `wait_h`.
    pub fn late_share(&self, traffic: &Traffic, wait_h: f64) -> f64 {
        assert!(wait_h < traffic.hours && traffic.hours <= HORIZON_H);
        let (camps, width, wait) = (self.shelters.len(), self.weights.len(), ticks(wait_h));
        let mut at_camps = vec![0_i16; camps * width];
        let mut on_vehicles = vec![0_i16; traffic.vehicles * width];
        let mut last_call = vec![0_i16; camps];
        let mut late = 0;
        let mut advance = |camp: usize, clock: &mut [i16], now: i16| {
            clock[camp] = now;
            let elapsed = now - std::mem::replace(&mut last_call[camp], now);
            if self.shelters[camp] > 0 {
                late += self.shelters[camp] * i64::from(self.late_ticks(clock, now - wait, elapsed));
            }
        };
        for call in &traffic.calls {
            let here = &mut at_camps[usize::from(call.camp) * width..][..width];
            advance(call.camp.into(), here, ticks(call.hour.into()));
            merge(here, &mut on_vehicles[usize::from(call.vehicle) * width..][..width]);
        }
        let end = ticks(traffic.hours);
        for (camp, clock) in at_camps.chunks_mut(width).enumerate() {
            advance(camp, clock, end);
        }
        late as f64 / self.total / f64::from(end - wait)
    }

    /// For how many of the last `elapsed` ticks each camp's news was overdue, weighted. By now it should be from `due`.
    fn late_ticks(&self, clock: &[i16], due: i16, elapsed: i16) -> i32 {
        // Nothing here can overflow. Wrapping arithmetic keeps the loop vectorised in builds that check for that.
        let mut sums = [0_i32; LANES];
        for (clock, weights) in clock.as_chunks::<LANES>().0.iter().zip(self.weights.as_chunks::<LANES>().0) {
            for lane in 0..LANES {
                let overdue = due.wrapping_sub(clock[lane]).max(0).min(elapsed);
                sums[lane] = sums[lane].wrapping_add(i32::from(overdue).wrapping_mul(weights[lane].into()));
            }
        }
        sums.into_iter().fold(0, i32::wrapping_add)
    }

    /// The wait that only this share of news exceeds.
    pub fn wait_exceeded_by(&self, traffic: &Traffic, share: f64) -> Option<f64> {
        let (mut short, mut long) = (0.0, LONGEST_WAIT_H.min(traffic.hours / 2.0));
        if self.late_share(traffic, long) > share {
            return None;
        }
        while long - short > (long / 200.0).max(1.0 / TICKS_PER_HOUR) {
            let middle = long.midpoint(short);
            *if self.late_share(traffic, middle) > share { &mut short } else { &mut long } = middle;
        }
        Some(long)
    }

    pub fn wait(&self, traffic: &Traffic) -> Wait {
        Wait { p50_h: self.wait_exceeded_by(traffic, 0.5), p95_h: self.wait_exceeded_by(traffic, 0.05) }
    }

    /// The wait that a plan should try to beat: the 95th percentile, or if too much news never arrives, that of the rest.
    pub fn target(&self, traffic: &Traffic) -> f64 {
        let longest = LONGEST_WAIT_H.min(traffic.hours / 2.0);
        let never = self.late_share(traffic, longest);
        let share = if never > 0.05 { never + 0.05 * (1.0 - never) } else { 0.05 };
        self.wait_exceeded_by(traffic, share).unwrap_or(longest)
    }
}

/// Gives both vector clocks the later of each entry.
fn merge(one: &mut [i16], other: &mut [i16]) {
    for (one, other) in one.as_chunks_mut::<LANES>().0.iter_mut().zip(other.as_chunks_mut::<LANES>().0) {
        let mut later = *one;
        for lane in 0..LANES {
            later[lane] = later[lane].max(other[lane]);
        }
        (*one, *other) = (later, later);
    }
}
