//! Vehicles on their rounds. A pass is put on the valley's plan only as it comes up, so a vehicle can be stopped.

use floodline_fleet::Role;

use super::scene::Vehicle;
use crate::Time;

pub struct Driver {
    pub name: String,
    pub stopped: bool,
    role: Role,
    /// Camps, by their order along the river.
    round: Vec<usize>,
    legs: usize,
    driven: Time,
}

impl Driver {
    /// Two trucks share the middle camp. A drone flies between the ends of their stretches.
    pub fn fleet(camps: usize) -> Vec<Self> {
        let there_and_back = |first: usize, last: usize| (first..last).chain((first + 1..=last).rev()).collect();
        let driver = |name: &str, role, round, minutes| Self {
            name: name.into(),
            stopped: false,
            role,
            round,
            legs: 0,
            driven: Time::minutes(minutes),
        };
        vec![
            driver("truck-1", Role::Truck, there_and_back(0, camps / 2), 25),
            driver("truck-2", Role::Truck, there_and_back(camps / 2, camps - 1), 1),
            driver("drone-1", Role::Drone, vec![camps - 1, 1, camps - 2, 0], 5),
        ]
    }

    pub fn role(&self) -> Role {
        self.role
    }

    fn ends(&self) -> (usize, usize) {
        (self.round[self.legs % self.round.len()], self.round[(self.legs + 1) % self.round.len()])
    }

    fn leg(&self) -> Time {
        let (from, to) = self.ends();
        Time::minutes(from.abs_diff(to) as i64 * if self.role == Role::Truck { 35 } else { 24 })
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
