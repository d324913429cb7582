//! The fleet as it stands at time zero: enrolled, with the records that already exist.

use std::collections::BTreeMap;

use floodline_api::{Create, DeviceId, RecordId};
use floodline_fleet::{Applicant, Authority, Enrolment};
use floodline_record::Timestamp;
use floodline_replica::staging::{Batch, Staging};

use crate::observer::Happening;
use crate::scenario::{DeviceSpec, Event, Op};
use crate::{LabError, Scenario, Settings, Time};

pub struct Founding {
    pub specs: Vec<DeviceSpec>,
    pub members: Vec<Enrolment>,
    pub staging: Staging,
}

const BATCH_RECORDS: usize = 8000;
const FOUNDED_BEFORE_S: i64 = 30 * 86_400;

type Pile = Vec<(DeviceId, Event)>;

/// Gathers the existing records by camp, and seals them into batches.
pub(crate) struct Founder<'a> {
    scenario: &'a Scenario,
    settings: &'a Settings,
    members: Vec<Enrolment>,
    piles: BTreeMap<Option<&'a str>, Pile>,
    full: Vec<Pile>,
    batches: Vec<Batch>,
    records: Vec<(String, RecordId)>,
}

impl<'a> Founder<'a> {
    pub fn new(scenario: &'a Scenario, settings: &'a Settings) -> Self {
        let founded = Timestamp(scenario.heading.start.as_second() - FOUNDED_BEFORE_S);
        let mut authority = Authority::found(&scenario.heading.name, founded, settings.draw("fleet", 0));
        let members = authority.enrol(scenario.devices.iter().enumerate().map(|(index, spec)| Applicant {
            name: spec.device.clone(),
            role: spec.role,
            camp: spec.camp.clone(),
            seed: settings.draw("keys", index),
        }));
        let (piles, full, batches, records) = Default::default();
        Self { scenario, settings, members, piles, full, batches, records }
    }

    pub fn add(&mut self, device: usize, event: Event) -> Result<(), LabError> {
        if !matches!(event.op, Op::Create { about: None, .. }) {
            return Err(LabError::Scenario("an event before time zero must be a create, with no `about`".into()));
        }
        let pile = self.piles.entry(self.scenario.devices[device].camp.as_deref()).or_default();
        pile.push((self.members[device].certificate.claims.device, event));
        if pile.len() == BATCH_RECORDS {
            self.full.push(std::mem::take(pile));
        }
        if self.full.len() >= self.settings.threads {
            self.seal();
        }
        Ok(())
    }

    /// Also returns the id of each label.
    pub fn finish(mut self) -> (Founding, Vec<(String, RecordId)>) {
        self.full.extend(std::mem::take(&mut self.piles).into_values().filter(|pile| !pile.is_empty()));
        self.seal();
        let staging = Staging::new(&self.members, self.batches);
        (Founding { specs: self.scenario.devices.clone(), members: self.members, staging }, self.records)
    }

    fn seal(&mut self) {
        let numbered: Vec<_> = (self.batches.len() as u32..).zip(std::mem::take(&mut self.full)).collect();
        for (batch, records) in self.settings.map(&numbered, |(number, pile)| self.batch(*number, pile)) {
            self.batches.push(batch);
            self.records.extend(records);
        }
    }

    fn batch(&self, number: u32, pile: &Pile) -> (Batch, Vec<(String, RecordId)>) {
        let (mut labels, mut creates) = (Vec::new(), Vec::new());
        for (device, event) in pile {
            if let Op::Create { record, kind, fields, .. } = &event.op {
                labels.push(record.clone());
                creates.push((*device, Create { kind: *kind, about: None, fields: fields.to_map(), key: None }));
            }
        }
        let observed = self.settings.observer.as_ref().map(|observer| (observer, creates.clone()));
        let at = Timestamp(self.scenario.heading.start.as_second() - 1);
        let (batch, ids) = Batch::new(&self.members, number, at, creates);
        if let Some((observer, creates)) = observed {
            for ((device, create), &record) in creates.iter().zip(&ids) {
                observer.observe(Time::seconds(-1), *device, Happening::Existing { record, create });
            }
        }
        (batch, labels.into_iter().zip(ids).collect())
    }
}
