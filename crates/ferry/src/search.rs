//! Improves a plan by simulated annealing. Each candidate is judged by the share of news that would be late.
//!
//! The work is counted and not timed, so the same question always gets the same answer.

use rand::Rng;

use crate::Spare;
use crate::distances::{Distances, legs};
use crate::forecast::Demand;
use crate::schedule::{Round, Schedule};
use crate::tour::uncross;
use crate::traffic::Traffic;

/// The target is brought down to the plan's own 95th percentile this many times.
const STAGES: u32 = 6;
/// A candidate is judged over a future of this many times the target wait. A shorter one is quicker, and noisier.
const WAITS_IN_A_FORECAST: f64 = 16.0;
/// The first temperature, in units of one stop's share of the late news.
const HEAT: f64 = 1.6;

pub(crate) struct Search<'a> {
    pub demand: &'a Demand,
    pub distances: &'a Distances,
    pub existing: &'a Traffic,
    pub spare: &'a Spare,
    /// Camps that nothing else serves. A percentile would give up on a few of them, so no change may drop one.
    pub cut_off: &'a [usize],
}

impl Search<'_> {
    pub fn schedule(&self, rounds: &[Round]) -> Schedule {
        Schedule::new(rounds, self.distances, self.spare).expect("only plans that can be flown are kept")
    }

    pub fn best_of(&self, plans: &[Vec<Round>]) -> Vec<Round> {
        let traffic = |plan: &[Round]| self.schedule(plan).added_to(self.existing);
        let target = self.demand.target(&traffic(&plans[0]));
        let judged = plans.iter().map(|plan| (self.demand.late_share(&traffic(plan), target), plan));
        judged.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a first plan").1.clone()
    }

    /// `calls` is how many calls may be swept, over all candidates.
    pub fn improve(&self, mut best: Vec<Round>, calls: usize, rng: &mut impl Rng) -> Vec<Round> {
        let target = self.demand.target(&self.schedule(&best).added_to(self.existing));
        let existing = &self.existing.until(target.max(1.0) * WAITS_IN_A_FORECAST);
        let stops: usize = best.iter().map(|round| round.stops.len()).sum();
        for stage in (0..STAGES).rev() {
            let traffic = self.schedule(&best).added_to(existing);
            let target = self.demand.target(&traffic);
            let mut least = self.demand.late_share(&traffic, target);
            let (mut current, mut late) = (best.clone(), least);
            let temperature = HEAT * least / stops as f64 * f64::from(stage) / f64::from(STAGES);
            // A plan with few stops has few neighbours, and does not need all the effort.
            let candidates = (calls / traffic.calls.len().max(1)).min(10 * stops * stops);
            for _ in 0..candidates / STAGES as usize {
                let Some((candidate, schedule)) = (0..20).find_map(|_| self.neighbour(&current, rng)) else { continue };
                let share = self.demand.late_share(&schedule.added_to(existing), target);
                if share < late - temperature * rng.gen_range(f64::EPSILON..1.0).ln() {
                    (current, late) = (candidate, share);
                    if late < least {
                        (best, least) = (current.clone(), late);
                    }
                }
            }
        }
        best
    }

    /// A random change, unless it is plainly not worth a forecast.
    fn neighbour(&self, plan: &[Round], rng: &mut impl Rng) -> Option<(Vec<Round>, Schedule)> {
        let mut changed = plan.to_vec();
        self.change(&mut changed, rng);
        let km = |plan: &[Round]| plan.iter().map(|round| self.distances.round_km(&round.stops)).sum::<f64>();
        let stops: usize = plan.iter().map(|round| round.stops.len()).sum();
        let visits = |plan: &[Round], camp| plan.iter().any(|round| round.stops.contains(camp));
        let drops_a_camp = self.cut_off.iter().any(|camp| !visits(&changed, camp) && visits(plan, camp));
        if changed == plan || drops_a_camp || km(&changed) > km(plan) * (1.0 + 2.0 / stops as f64) {
            return None;
        }
        let schedule = Schedule::new(&changed, self.distances, self.spare)?;
        Some((changed, schedule))
    }

    fn change(&self, plan: &mut [Round], rng: &mut impl Rng) {
        let (one, other) = (rng.gen_range(0..plan.len()), rng.gen_range(0..plan.len()));
        let Round { stops, spread, phase } = &mut plan[one];
        let (at, to) = (rng.gen_range(0..stops.len()), rng.gen_range(0..stops.len()));
        let any_camp = rng.gen_range(0..self.demand.camps());
        match rng.gen_range(0..20) {
            0..3 => _ = stops.remove(at),
            3..5 => {
                stops.drain(at..stops.len().min(at + rng.gen_range(1..=4)));
                uncross(stops, self.distances);
            }
            5..9 => self.insert(stops, any_camp, rng),
            9..11 => {
                stops.remove(at);
                self.insert(stops, any_camp, rng);
            }
            11..13 => {
                let camp = stops.remove(at);
                self.insert(&mut plan[other].stops, camp, rng);
            }
            13..16 => stops[at.min(to)..=at.max(to)].reverse(),
            16..19 => {
                let mut stretch: Vec<_> = stops.drain(at..stops.len().min(at + rng.gen_range(1..=4))).collect();
                if rng.gen_bool(0.5) {
                    stretch.reverse();
                }
                let to = to.min(stops.len());
                stops.splice(to..to, stretch);
            }
            _ => match rng.gen_range(0..3) {
                0 => stops.rotate_left(at),
                1 => *spread = (*spread + rng.gen_range(-0.5..0.5)).clamp(0.0, 1.0),
                _ if one > 0 => *phase = (*phase + rng.gen_range(-0.2..0.2)).rem_euclid(1.0),
                _ => stops.reverse(),
            },
        }
        plan.iter_mut().for_each(|round| round.stops.dedup());
    }

    /// Adds a stop where it makes a short detour, but not next to another stop at the same camp.
    fn insert(&self, stops: &mut Vec<usize>, camp: usize, rng: &mut impl Rng) {
        let km = |from, to| self.distances.km(from, to);
        let elsewhere = legs(stops).enumerate().filter(|&(_, (from, to))| from != camp && to != camp);
        let detours = elsewhere
            .map(|(at, (from, to))| (at, (km(from, camp) + km(camp, to) - km(from, to)) * rng.gen_range(1.0..3.0)));
        if let Some((at, _)) = detours.min_by(|a, b| a.1.total_cmp(&b.1)) {
            stops.insert(at + 1, camp);
        }
    }
}
