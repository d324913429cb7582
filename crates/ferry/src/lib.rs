//! The ferry planner: routes for spare vehicles that cut the time news takes to reach the shelters.
//!
//! [`plan`] is a pure function. It extends the vehicles' recent passes into the future (`traffic`), draws some short
//! rounds (`layouts`), times them (`schedule`), and improves them (`search`) against the wait that they would give
//! (`forecast`). docs/ferries.md is the manual, and journal/ferry-planning.md has the measurements.

mod advice;
mod distances;
pub mod export;
mod forecast;
mod heard;
mod input;
mod layouts;
mod schedule;
mod search;
#[cfg(test)]
mod tests;
mod tour;
mod traffic;

use floodline_platform::in_parallel;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

pub use crate::advice::{LaptopAdvice, UplinkAdvice};
use crate::distances::Distances;
use crate::forecast::{Demand, HORIZON_H};
pub use crate::forecast::{LONGEST_WAIT_H, Wait};
pub use crate::input::*;
pub use crate::schedule::{Route, Schedule, Stop};
use crate::search::Search;
use crate::traffic::Traffic;

/// The other budgets on the curve, as multiples of the one that was asked for.
const OTHER_BUDGETS: [f64; 4] = [0.25, 0.5, 1.5, 2.0];
/// The entries of vector clocks that the search may merge for each family of layouts. It takes about two seconds.
const EFFORT: usize = 1_600_000_000;
/// Sorting and visiting a call costs about as much as merging this many entries.
const CALL_OVERHEAD: usize = 30;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Plan {
    /// The camps' names. The rest of the plan refers to camps by their index here.
    pub camps: Vec<String>,
    pub schedule: Schedule,
    pub before: Wait,
    pub after: Wait,
    /// The wait at several budgets, from none upwards. This plan is among them.
    pub curve: Vec<CurvePoint>,
    /// The best first.
    pub laptops: Vec<LaptopAdvice>,
    pub uplinks: Vec<UplinkAdvice>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CurvePoint {
    pub km_per_day: f64,
    pub wait: Wait,
}

/// Plans routes for the spare vehicles. It takes a few seconds, on several threads.
pub fn plan(network: &Network, spare: &Spare) -> Result<Plan, PlanError> {
    spare.check(network)?;
    let distances = &Distances::new(network, spare);
    let groups = flyable_groups(network, distances)?;
    let rng = ChaCha8Rng::seed_from_u64;
    let demand = &Demand::new(network);
    let existing = &Traffic::sample(network, HORIZON_H, &mut rng(0));
    // The search fits its plans to the luck of one future, so the forecasts are made on another.
    let unseen = &Traffic::sample(network, HORIZON_H, &mut rng(1));
    let is_served = |camp: usize| existing.calls.iter().any(|call| usize::from(call.camp) == camp);
    let cut_off = &Vec::from_iter((0..network.camps.len()).filter(|&camp| !is_served(camp)));
    let families = &layouts::families(&groups, spare.vehicles as usize, distances, &mut rng(2));
    let search = &Search { demand, distances, existing, spare, cut_off };
    let effort = EFFORT / (CALL_OVERHEAD + network.camps.len());

    let finalists = families.iter().zip(3..);
    let improved =
        in_parallel(finalists, |(family, stream)| search.improve(search.best_of(family), effort, &mut rng(stream)));
    let best = search.best_of(&improved);
    let schedule = search.schedule(&best);

    let point = |it: &Schedule| CurvePoint { km_per_day: it.km_per_day(), wait: demand.wait(&it.added_to(unseen)) };
    let (before, chosen) = (demand.wait(unseen), point(&schedule));
    let mut curve = vec![CurvePoint { km_per_day: 0.0, wait: before }, chosen];
    let others = in_parallel(OTHER_BUDGETS, |factor| {
        let search = Search { spare: &Spare { km_per_day: spare.km_per_day * factor, ..spare.clone() }, ..*search };
        let start = search.best_of(&[&improved[..], &families[0]].concat());
        point(&search.schedule(&search.improve(start, effort / 8, &mut rng(2))))
    });
    for other in others {
        // Vehicles that are never idle cannot use a larger budget, which then gives much the same point again.
        if curve.iter().all(|known| (known.km_per_day / other.km_per_day - 1.0).abs() > 0.1) {
            curve.push(other);
        }
    }
    curve.sort_by(|a, b| a.km_per_day.total_cmp(&b.km_per_day));
    Ok(Plan {
        camps: network.camps.iter().map(|camp| camp.name.clone()).collect(),
        schedule,
        before,
        after: chosen.wait,
        curve,
        laptops: advice::laptops(network, unseen),
        uplinks: advice::uplinks(network, demand, unseen),
    })
}

/// The groups of camps that a ferry could get round, or why there is nothing to plan.
fn flyable_groups(network: &Network, distances: &Distances) -> Result<Vec<Vec<usize>>, PlanError> {
    let mut groups = distances.components();
    if groups.iter().map(Vec::len).sum::<usize>() < 2 {
        return Err(PlanError::TooFewPositions);
    }
    if network.camps.iter().all(|camp| camp.shelters == 0) {
        return Err(PlanError::NoShelter);
    }
    groups.retain(|group| group.len() >= 2);
    if groups.is_empty() { Err(PlanError::RangeTooShort) } else { Ok(groups) }
}
