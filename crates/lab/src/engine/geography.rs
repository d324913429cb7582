//! Where each device is when, and which places are in contact, with names resolved to numbers.

use std::collections::HashMap;

use floodline_fleet::Role;

use crate::scenario::{Contact, Move};
use crate::{LabError, Scenario, Time};

/// A link this fast can carry a valley's bodies too, so it is left to work as an ordinary one.
const THIN_BELOW_BITS_PER_S: f64 = 64_000.0;

/// An index into `Geography::camps`.
pub type Camp = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Camp(Camp),
    Device(usize),
}

impl Side {
    pub fn holds(self, device: usize, camp: Option<Camp>) -> bool {
        self == Self::Device(device) || Some(self) == camp.map(Self::Camp)
    }
}

pub struct Meeting {
    pub start: Time,
    pub end: Time,
    pub sides: [Side; 2],
    pub bits_per_s: f64,
}

#[derive(Default)]
pub struct Geography {
    names: HashMap<String, Side>,
    pub devices: Vec<String>,
    pub roles: Vec<Role>,
    pub camps: Vec<String>,
    pub homes: Vec<Option<Camp>>,
    pub moves: Vec<(Time, usize, Option<Camp>)>,
    /// In the order of the scenario's contacts.
    pub meetings: Vec<Meeting>,
    pub camp_bits_per_s: f64,
    writes_end: Time,
}

fn invalid<T>(problem: String) -> Result<T, LabError> {
    Err(LabError::Scenario(problem))
}

fn is_rate(bits_per_s: f64) -> bool {
    bits_per_s.is_finite() && bits_per_s > 0.0
}

impl Geography {
    pub fn new(scenario: &Scenario) -> Result<Self, LabError> {
        let mut geography = Self { camp_bits_per_s: scenario.heading.camp_bits_per_s, ..Self::default() };
        geography.writes_end = scenario.heading.writes_end;
        if !is_rate(geography.camp_bits_per_s) {
            return invalid("camp_bits_per_s must be above zero".into());
        }
        for (index, spec) in scenario.devices.iter().enumerate() {
            if geography.names.insert(spec.device.clone(), Side::Device(index)).is_some() {
                return invalid(format!("devices.csv lists {:?} twice", spec.device));
            }
            geography.devices.push(spec.device.clone());
            geography.roles.push(spec.role);
        }
        for spec in &scenario.devices {
            let home = geography.camp(spec.camp.as_deref())?;
            geography.homes.push(home);
        }
        scenario.moves.iter().try_for_each(|step| geography.add_move(step))?;
        scenario.contacts.iter().try_for_each(|contact| geography.add_contact(contact))?;
        Ok(geography)
    }

    pub fn device(&self, name: &str) -> Result<usize, LabError> {
        match self.names.get(name) {
            Some(Side::Device(index)) => Ok(*index),
            _ => invalid(format!("there is no device {name:?}: add it to devices.csv")),
        }
    }

    /// The contacts that join two parts of one camp. They last the whole run, as does an uplink between two shelters.
    pub fn standing_in_camps(&self, end: Time) -> Vec<usize> {
        let is_standing = |it: &Meeting| it.start <= Time::ZERO && it.end >= end && !self.joins_shelters(it);
        (0..self.meetings.len()).filter(|&contact| is_standing(&self.meetings[contact])).collect()
    }

    fn joins_shelters(&self, meeting: &Meeting) -> bool {
        meeting.sides.iter().all(|side| matches!(*side, Side::Device(device) if self.roles[device] == Role::Shelter))
    }

    /// Whether a contact is an uplink whose operators would declare it as a thin link.
    pub fn is_thin_uplink(&self, meeting: &Meeting) -> bool {
        let is_standing = meeting.start <= Time::ZERO && meeting.end >= self.writes_end;
        is_standing && meeting.bits_per_s < THIN_BELOW_BITS_PER_S && self.joins_shelters(meeting)
    }

    fn add_move(&mut self, step: &Move) -> Result<(), LabError> {
        let step = (step.t, self.device(&step.device)?, self.camp(step.camp.as_deref())?);
        self.moves.push(step);
        Ok(())
    }

    pub fn add_contact(&mut self, contact: &Contact) -> Result<(), LabError> {
        let Contact { start, end, ref a, ref b, bits_per_s } = *contact;
        let side = |name: &String| match self.names.get(name) {
            Some(side) => Ok(*side),
            None => invalid(format!("the contact at {start} names {name:?}, which is neither a device nor a camp")),
        };
        if end < start || !is_rate(bits_per_s) {
            return invalid(format!("the contact at {start} must end after it starts, and have a rate above zero"));
        }
        self.meetings.push(Meeting { start, end, sides: [side(a)?, side(b)?], bits_per_s });
        Ok(())
    }

    fn camp(&mut self, name: Option<&str>) -> Result<Option<Camp>, LabError> {
        let Some(name) = name else { return Ok(None) };
        let side = self.names.entry(name.into()).or_insert_with(|| {
            self.camps.push(name.into());
            Side::Camp(self.camps.len() - 1)
        });
        match *side {
            Side::Camp(camp) => Ok(Some(camp)),
            Side::Device(_) => invalid(format!("{name:?} names both a device and a camp")),
        }
    }
}
