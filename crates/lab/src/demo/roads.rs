//! Vehicles on their rounds. A pass is put on the valley's plan only as it comes up, so a vehicle can be stopped.

use floodline_ferry::Schedule;
use floodline_fleet::Role;

use super::scene::Vehicle;
use crate::Time;

/// The distance between neighbouring camps. A truck takes 35 minutes over it, at 15 km/h.
pub const CAMPS_APART_KM: f64 = 8.75;

pub struct Driver {
    pub name: String,
    pub stopped: bool,
    role: Role,
    /// Camps, by their order along the river, each with the time from there to the next.
    round: Vec<(usize, Time)>,
    legs: usize,
    driven: Time,
}

fn timed(camps: &[usize], minutes_a_camp: i64) -> Vec<(usize, Time)> {
    let legs = camps.iter().zip(camps.iter().cycle().skip(1));
    legs.map(|(&from, &to)| (from, Time::minutes(from.abs_diff(to) as i64 * minutes_a_camp))).collect()
}

impl Driver {
    /// Two trucks share the middle camp. A drone flies between the ends of their stretches.
    /// With two districts, each truck keeps to its own, and the drone flies between the laptops nearest the border.
    pub fn fleet(camps: usize, has_districts: bool) -> Vec<Self> {
        let there_and_back = |first: usize, last: usize| (first..last).chain((first + 1..=last).rev()).collect();
        let driver = |name: &str, role, round: Vec<usize>, minutes| Self {
            name: name.into(),
            stopped: false,
            role,
            round: timed(&round, if role == Role::Truck { 35 } else { 24 }),
            legs: 0,
            driven: Time::minutes(minutes),
        };
        let middle = camps / 2;
        let flight = if has_districts { vec![middle + 1, middle - 1] } else { vec![camps - 1, 1, camps - 2, 0] };
        vec![
            driver("truck-1", Role::Truck, there_and_back(0, middle), 25),
            driver("truck-2", Role::Truck, there_and_back(middle + usize::from(has_districts), camps - 1), 1),
            driver("drone-1", Role::Drone, flight, 5),
        ]
    }

    /// A drone on the first route of a plan for one vehicle. It is at its first stop now.
    pub fn of_plan(name: &str, schedule: &Schedule) -> Self {
        let stops = &schedule.routes[0].stops;
        let arrivals = stops.iter().skip(1).map(|stop| stop.hour).chain([stops[0].hour + schedule.period_h]);
        let legs =
            stops.iter().zip(arrivals).map(|(stop, next)| (stop.camp, Time::from_seconds((next - stop.hour) * 3600.0)));
        let round = Vec::from_iter(legs);
        let last = round.len() - 1;
        Self { name: name.into(), stopped: false, role: Role::Drone, legs: last, driven: round[last].1, round }
    }

    pub fn role(&self) -> Role {
        self.role
    }

    fn ends(&self) -> (usize, usize) {
        (self.round[self.legs % self.round.len()].0, self.round[(self.legs + 1) % self.round.len()].0)
    }

    fn leg(&self) -> Time {
        self.round[self.legs % self.round.len()].1
    }

    /// Drives on from `now`, and returns the camps that it comes to, and when.
    pub fn drive(&mut self, now: Time, span: Time) -> Vec<(Time, usize)> {
        let mut passes = Vec::new();
        if !self.stopped {
            self.driven = self.driven + span;
            while self.driven >= self.leg() {
                self.driven = self.driven - self.leg();
                passes.push((now + span - self.driven, self.ends().1));
                self.legs += 1;
            }
        }
        passes
    }

    pub fn shown(&self) -> Vehicle {
        let ((from, to), progress) = (self.ends(), self.driven.as_seconds() / self.leg().as_seconds());
        Vehicle { name: self.name.clone(), from, to, progress, stopped: self.stopped }
    }
}
