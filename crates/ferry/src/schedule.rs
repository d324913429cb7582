//! Turns rounds of camps into routes with times, within the vehicles and kilometres that can be spared.

use serde::Serialize;

use crate::Spare;
use crate::distances::{Distances, legs};
use crate::traffic::Traffic;

/// Rounds start no more often than this, however near the camps are. It bounds the calls in a forecast.
const SHORTEST_PERIOD_H: f64 = 0.5;

/// A route as the search changes it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Round {
    pub stops: Vec<usize>,
    /// The share of its idle time that a vehicle spreads along the way. It spends the rest at the last stop.
    pub spread: f64,
    /// When the first round starts, as a share of the period.
    pub phase: f64,
}

/// Routes that each start a round once in every period.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Schedule {
    pub period_h: f64,
    pub routes: Vec<Route>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Route {
    /// They take the rounds in turn, so each has this many periods for a round.
    pub vehicles: u32,
    /// The length of a round, back to its first stop.
    pub km: f64,
    /// The first round.
    pub stops: Vec<Stop>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stop {
    /// An index into the plan's camps.
    pub camp: usize,
    /// The arrival, in hours from the start of the plan.
    pub hour: f64,
    /// The vehicle needs a new battery or fuel before it leaves.
    pub refuel: bool,
    pub km_to_next: f64,
}

impl Schedule {
    /// Returns `None` if the rounds cannot be flown.
    pub(crate) fn new(rounds: &[Round], distances: &Distances, spare: &Spare) -> Option<Self> {
        let quickest: Vec<_> = rounds.iter().map(|it| at_full_speed(it, distances, spare)).collect::<Option<_>>()?;
        let km: f64 = quickest.iter().map(|(route, _)| route.km).sum();
        let affordable = (24.0 * km / spare.km_per_day).max(SHORTEST_PERIOD_H);
        let (mut routes, hours): (Vec<_>, Vec<_>) = quickest.into_iter().unzip();
        let slowest = |routes: &[Route]| {
            let periods = routes.iter().zip(&hours).map(|(route, hours)| hours / f64::from(route.vehicles));
            periods.enumerate().max_by(|a, b| a.1.total_cmp(&b.1))
        };
        for _ in 0..(spare.vehicles as usize).checked_sub(routes.len())? {
            if let Some((route, _)) = slowest(&routes).filter(|&(_, period)| period > affordable) {
                routes[route].vehicles += 1;
            }
        }
        let period_h = slowest(&routes)?.1.max(affordable);
        for ((route, round), hours) in routes.iter_mut().zip(rounds).zip(&hours) {
            let idle = period_h * f64::from(route.vehicles) - hours;
            let pause = idle * round.spread / route.stops.len() as f64;
            for (number, stop) in route.stops.iter_mut().enumerate() {
                stop.hour += round.phase * period_h + pause * number as f64;
            }
        }
        Some(Self { period_h, routes })
    }

    pub fn km_per_day(&self) -> f64 {
        self.routes.iter().map(|route| route.km).sum::<f64>() * 24.0 / self.period_h
    }

    /// For each vehicle, all its stops in order, without end.
    pub fn itineraries(&self) -> impl Iterator<Item = impl Iterator<Item = Stop>> {
        self.routes.iter().flat_map(move |route| {
            (0..route.vehicles).map(move |vehicle| {
                let starts = (vehicle..).step_by(route.vehicles as usize).map(|it| f64::from(it) * self.period_h);
                starts.flat_map(|start| route.stops.iter().map(move |&stop| Stop { hour: start + stop.hour, ..stop }))
            })
        })
    }

    /// The existing traffic, with these routes in full swing from its start.
    pub(crate) fn added_to(&self, existing: &Traffic) -> Traffic {
        let most = self.routes.iter().map(|route| route.vehicles).max().unwrap_or(0);
        let lead = self.period_h * f64::from(most + 1);
        let mut traffic = existing.clone();
        for itinerary in self.itineraries() {
            traffic.add_vehicle(itinerary.map(|stop| (stop.hour - lead, stop.camp)));
        }
        traffic.sorted()
    }
}

/// One vehicle's round with no idle time, and the hours that it takes. The vehicle refuels at the first stop.
fn at_full_speed(round: &Round, distances: &Distances, spare: &Spare) -> Option<(Route, f64)> {
    let camps = distances.with_stopovers(&round.stops);
    let km = distances.round_km(&camps);
    let (mut hour, mut range_left) = (0.0, -1.0);
    let stop = |(camp, next)| {
        let km_to_next = distances.km(camp, next);
        let stop = Stop { camp, hour, refuel: km_to_next > range_left, km_to_next };
        if stop.refuel {
            (hour, range_left) = (hour + spare.refuel_minutes / 60.0, spare.range_km);
        }
        hour += spare.stop_minutes / 60.0 + km_to_next / spare.speed_kmh;
        range_left -= km_to_next;
        stop
    };
    let stops: Vec<_> = legs(&camps).map(stop).collect();
    (stops.len() >= 2 && km.is_finite()).then_some((Route { vehicles: 1, km, stops }, hour))
}
