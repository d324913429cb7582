//! A guess at the passes that the existing vehicles will make, from those that they have made.

use rand::Rng;
use rand::seq::SliceRandom;

use crate::{Network, Pass, Region};

/// A standing link is modelled as a vehicle that calls at all its camps this often.
const UPLINK_EVERY_H: f64 = 1.0;
/// No vehicle is taken to repeat its round more often than this, however little has been seen of it.
const SHORTEST_ROUND_H: f64 = 1.0;
/// With this many passes, a vehicle's mean gap is a fair estimate of how busy it is.
const FEW_PASSES: usize = 16;

/// A vehicle is at a camp, and each learns all that the other knows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub hour: f32,
    pub vehicle: u16,
    pub camp: u16,
}

/// Calls in order of time, from hour 0 to `hours`.
#[derive(Clone)]
pub(crate) struct Traffic {
    pub calls: Vec<Call>,
    pub vehicles: usize,
    pub hours: f64,
}

impl Traffic {
    pub fn none(hours: f64) -> Self {
        Self { calls: Vec::new(), vehicles: 0, hours }
    }

    /// One possible future. Each vehicle repeats what it has been seen to do, out of step with the others. Unless it keeps
    /// to a route, it takes its camps in a new order each time, so that no plan relies on a lucky connection.
    pub fn sample(network: &Network, hours: f64, rng: &mut impl Rng) -> Self {
        let mut traffic = Self::none(hours);
        let watched_h = network.trails.iter().flatten().map(|pass| pass.hours_ago).fold(0.0, f64::max);
        for trail in &network.trails {
            traffic.repeat(trail, watched_h, rng);
        }
        for region in &network.regions {
            traffic.assume(region, rng);
        }
        for group in linked_groups(&network.uplinks) {
            traffic.add_uplink(&group);
        }
        traffic.sorted()
    }

    pub fn with_uplink(&self, camps: &[usize]) -> Self {
        let mut traffic = self.clone();
        traffic.add_uplink(camps);
        traffic.sorted()
    }

    pub fn until(&self, hours: f64) -> Self {
        let calls = self.calls.iter().copied().take_while(|call| f64::from(call.hour) < hours).collect();
        Self { calls, vehicles: self.vehicles, hours: hours.min(self.hours) }
    }

    /// Adds a vehicle with these hours and camps, which are in order and may go on for ever. Call `sorted` afterwards.
    pub fn add_vehicle(&mut self, calls: impl Iterator<Item = (f64, usize)>) {
        let (vehicle, end) = (self.vehicles as u16, self.hours);
        let within = calls.skip_while(|&(hour, _)| hour < 0.0).take_while(|&(hour, _)| hour < end);
        self.calls.extend(within.map(|(hour, camp)| Call { hour: hour as f32, vehicle, camp: camp as u16 }));
        self.vehicles += 1;
    }

    pub fn sorted(mut self) -> Self {
        self.calls.sort_by(|a, b| a.hour.total_cmp(&b.hour));
        self
    }

    /// `watched_h` is how long ago the records begin. A vehicle was idle from then until its first pass.
    fn repeat(&mut self, trail: &[Pass], watched_h: f64, rng: &mut impl Rng) {
        let [first, .., last] = trail else { return };
        let (span, keeps_to_a_route) = (first.hours_ago - last.hours_ago, is_regular(trail));
        let mean_gap = span / (trail.len() - 1) as f64;
        // A few passes may be one burst, whose gaps make the vehicle look busier than it is.
        let rest = if trail.len() < FEW_PASSES && !keeps_to_a_route { watched_h - first.hours_ago } else { mean_gap };
        let rest = rest.max(SHORTEST_ROUND_H - span);
        let (mut start, mut calls) = (-rng.gen_range(0.0..span + rest), Vec::new());
        let mut camps: Vec<_> = trail.iter().map(|pass| pass.camp).collect();
        while start < self.hours {
            if !keeps_to_a_route {
                camps.shuffle(rng);
            }
            calls
                .extend(trail.iter().zip(&camps).map(|(pass, &camp)| (start + first.hours_ago - pass.hours_ago, camp)));
            start += span + rest * rng.gen_range(0.5..1.5);
        }
        self.add_vehicle(calls.into_iter());
    }

    /// Shares the region's passes among as many vehicles as it has camps, each of which calls at them at random.
    fn assume(&mut self, region: &Region, rng: &mut impl Rng) {
        let gap = (24.0 * region.camps.len() as f64 / region.passes_per_day).max(SHORTEST_ROUND_H);
        for _ in region.camps.iter().filter(|_| gap.is_finite()) {
            self.add_vehicle((0..).map(|call| {
                let camp = *region.camps.choose(rng).expect("the region has a camp");
                ((f64::from(call) + rng.gen_range(0.0..1.0)) * gap, camp)
            }));
        }
    }

    fn add_uplink(&mut self, camps: &[usize]) {
        // The first time round collects the news, and the second delivers it.
        let round = |number| camps.iter().chain(camps).map(move |&camp| (f64::from(number) * UPLINK_EVERY_H, camp));
        self.add_vehicle((0..).flat_map(round));
    }
}

/// The groups of camps that these links join, directly or through each other.
fn linked_groups(links: &[(usize, usize)]) -> Vec<Vec<usize>> {
    let mut groups: Vec<Vec<usize>> = Vec::new();
    for &(a, b) in links {
        let touched = groups.extract_if(.., |group| group.contains(&a) || group.contains(&b));
        let mut joined: Vec<_> = touched.flatten().chain([a, b]).collect();
        joined.sort_unstable();
        joined.dedup();
        groups.push(joined);
    }
    groups
}

/// Whether the vehicle keeps to a route: most of its runs of three camps are ones that it has made more than once.
fn is_regular(trail: &[Pass]) -> bool {
    let runs: Vec<_> = trail.windows(3).map(|run| [run[0].camp, run[1].camp, run[2].camp]).collect();
    let repeated = runs.iter().filter(|&run| runs.iter().filter(|&other| other == run).count() > 1);
    repeated.count() * 3 > runs.len() * 2
}
