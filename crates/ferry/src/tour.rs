//! Short rounds of a set of camps, by iterated 2-opt. The search for a plan starts from these.

use rand::Rng;

use crate::distances::Distances;

/// The pairs of legs that one tour may compare in each sweep, over all its restarts. It takes some milliseconds.
const EFFORT: usize = 2_000_000;
const MAX_RESTARTS: usize = 500;

pub(crate) fn shortest_round(camps: &[usize], distances: &Distances, rng: &mut impl Rng) -> Vec<usize> {
    let mut best = camps.to_vec();
    uncross(&mut best, distances);
    for _ in 0..(EFFORT / camps.len().pow(2)).min(MAX_RESTARTS) {
        // The "double bridge" swaps two neighbouring stretches, which 2-opt cannot undo in one step.
        let mut cuts = [0; 3].map(|_| rng.gen_range(0..=best.len()));
        cuts.sort_unstable();
        let mut round = best.clone();
        round[cuts[0]..cuts[2]].rotate_left(cuts[1] - cuts[0]);
        uncross(&mut round, distances);
        if distances.round_km(&round) < distances.round_km(&best) {
            best = round;
        }
    }
    best
}

/// Reverses stretches of the round for as long as that shortens it.
pub(crate) fn uncross(stops: &mut [usize], distances: &Distances) {
    let mut has_improved = true;
    while std::mem::take(&mut has_improved) {
        for first in 0..stops.len() {
            for last in first + 2..stops.len() {
                let [a, b, c, d] = [first, first + 1, last, (last + 1) % stops.len()].map(|at| stops[at]);
                if distances.km(a, c) + distances.km(b, d) + 0.01 < distances.km(a, b) + distances.km(c, d) {
                    stops[first + 1..=last].reverse();
                    has_improved = true;
                }
            }
        }
    }
}
