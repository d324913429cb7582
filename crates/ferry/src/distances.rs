//! The distances between the camps that a ferry can visit, and the ways round legs that exceed its range.

use crate::{Network, Spare};

/// Every leg is taken to be this much longer than the straight line, so that rounded positions and the flat-earth
/// approximation cannot make a plan exceed its range or its budget.
const MARGIN: f64 = 1.002;

pub(crate) struct Distances {
    /// Kilometres east and north of the first camp, for those that can be visited.
    points: Vec<Option<(f64, f64)>>,
    /// The shortest way in legs that are within range. It is infinite if there is none.
    km: Vec<Vec<f64>>,
    /// The first camp on that way.
    next: Vec<Vec<usize>>,
}

impl Distances {
    pub fn new(network: &Network, spare: &Spare) -> Self {
        let positions: Vec<_> = network
            .camps
            .iter()
            .map(|camp| camp.position.filter(|_| !spare.unreachable.contains(&camp.name)))
            .collect();
        let count = positions.len();
        let leg = |a: usize, b: usize| {
            let km = positions[a].zip(positions[b]).map(|(a, b)| a.km_to(b) * MARGIN);
            km.filter(|&km| km <= spare.range_km).unwrap_or(f64::INFINITY)
        };
        let mut km: Vec<Vec<_>> = (0..count).map(|a| (0..count).map(|b| leg(a, b)).collect()).collect();
        let mut next = vec![Vec::from_iter(0..count); count];
        // Floyd and Warshall's algorithm. A detour must save a metre, so that rounding adds no stops.
        for via in 0..count {
            for a in 0..count {
                for b in 0..count {
                    if km[a][via] + km[via][b] + 0.001 < km[a][b] {
                        (km[a][b], next[a][b]) = (km[a][via] + km[via][b], next[a][via]);
                    }
                }
            }
        }
        let origin = positions.iter().flatten().next().copied();
        Self { points: positions.iter().map(|&at| Some(at?.km_from(origin?))).collect(), km, next }
    }

    pub fn km(&self, from: usize, to: usize) -> f64 {
        self.km[from][to]
    }

    pub fn point(&self, camp: usize) -> (f64, f64) {
        self.points[camp].expect("routes hold only camps that can be visited")
    }

    /// The groups of camps within which a ferry can get from any to any other, largest first.
    pub fn components(&self) -> Vec<Vec<usize>> {
        let mut groups: Vec<Vec<usize>> = Vec::new();
        for camp in (0..self.points.len()).filter(|&camp| self.points[camp].is_some()) {
            match groups.iter_mut().find(|group| self.km(group[0], camp).is_finite()) {
                Some(group) => group.push(camp),
                None => groups.push(vec![camp]),
            }
        }
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
        groups
    }

    /// The length of a round of these camps, back to the first.
    pub fn round_km(&self, stops: &[usize]) -> f64 {
        legs(stops).map(|(from, to)| self.km(from, to)).sum()
    }

    /// The same round, with the stops that its long legs need on the way, and with no camp twice in a row.
    pub fn with_stopovers(&self, stops: &[usize]) -> Vec<usize> {
        let mut all = Vec::with_capacity(stops.len());
        for (mut from, to) in legs(stops) {
            while from != to {
                all.push(from);
                from = self.next[from][to];
            }
        }
        all
    }
}

/// Each leg of a round, ending with the one back to the start.
pub(crate) fn legs(stops: &[usize]) -> impl Iterator<Item = (usize, usize)> {
    stops.iter().copied().zip(stops.iter().copied().cycle().skip(1))
}
