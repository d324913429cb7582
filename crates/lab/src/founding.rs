//! The fleet as it stands at time zero: enrolled, with the records that already exist.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_api::{Create, DeviceId, RecordId};
use floodline_fleet::{Applicant, Authority, DistrictMap, Enrolment, Fleet, MappedCamp, Position};
use floodline_record::Timestamp;
use floodline_replica::staging::{Batch, Numbering, Numbers, Staging};

use crate::observer::Happening;
use crate::pooling::Pooling;
use crate::scenario::{DeviceSpec, Event, Op};
use crate::{LabError, Scenario, Settings, Time};

pub struct Founding {
    pub specs: Vec<DeviceSpec>,
    pub members: Vec<Enrolment>,
    pub staging: Staging,
    pub(crate) pooling: Pooling,
}

const BATCH_RECORDS: usize = 8000;
const FOUNDED_BEFORE_S: i64 = 30 * 86_400;

type Pile = Vec<(DeviceId, Event)>;

/// The map that a coordinator could draw from the lists of camps and devices alone, knowing nothing of the roads.
///
/// Camps with no district count as one district together. A map has room for 256, and camps of any more are left off it.
fn district_map(scenario: &Scenario, settings: &Settings, members: &[Enrolment]) -> DistrictMap {
    let claims = |index: usize| &members[index].certificate.claims;
    let homes = scenario.devices.iter().enumerate().filter(|(index, _)| !scenario.headquarters.contains(index));
    let numbers: BTreeMap<_, _> = homes.filter_map(|(index, it)| it.camp.as_ref().zip(claims(index).camp)).collect();
    let mut map = DistrictMap::default();
    for spec in &scenario.camps {
        let name = spec.district.as_ref().filter(|_| !settings.one_district).unwrap_or(&scenario.heading.name);
        if let Some(&camp) = numbers.get(&spec.camp)
            && let Ok(district) = map.find_or_add(name)
        {
            let position = Position::from_km(spec.x_km, spec.y_km);
            map.camps.insert(camp, MappedCamp { name: spec.camp.clone(), district, position });
        }
    }
    if map.is_divided() {
        for (&vehicle, name) in &settings.vehicle_districts {
            let district = name.as_ref().and_then(|name| map.find_or_add(name).ok());
            map.vehicles.insert(claims(vehicle).device, district);
        }
        map.appoint_publishers(settings.publishers.iter().copied().chain(0..members.len()).map(claims));
    }
    map
}

/// Gathers the existing records by camp, and seals them into batches.
pub(crate) struct Founder<'a> {
    scenario: &'a Scenario,
    settings: &'a Settings,
    members: Vec<Enrolment>,
    piles: BTreeMap<Option<&'a str>, Pile>,
    full: Vec<Pile>,
    numbering: Numbering,
    batches: Vec<Batch>,
    records: Vec<(String, RecordId)>,
}

impl<'a> Founder<'a> {
    pub fn new(scenario: &'a Scenario, settings: &'a Settings) -> Self {
        let founded = Timestamp(scenario.heading.start.as_second() - FOUNDED_BEFORE_S);
        let mut authority = Authority::found(&scenario.heading.name, founded, settings.draw("fleet", 0));
        let mut members = authority.enrol(scenario.devices.iter().enumerate().map(|(index, spec)| Applicant {
            name: spec.device.clone(),
            role: spec.role,
            camp: spec.camp.clone(),
            seed: settings.draw("keys", index),
        }));
        if !scenario.camps.is_empty() {
            let map = district_map(scenario, settings, &members);
            authority.issue_map_to(map, &mut members);
        }
        for &index in &scenario.headquarters {
            // The lab's devices hear a headquarters whenever a contact reaches it, and so need no address.
            authority.list_headquarters(members[index].certificate.claims.device, Vec::new(), 0);
            authority.bring_up_to_date(&mut members);
        }
        if let Some(first) = members.first().filter(|_| !settings.latecomers.is_empty()) {
            let mut fleet = Fleet::clone(&first.fleet);
            for &index in &settings.latecomers {
                fleet.members.remove(&members[index].certificate.claims.device);
            }
            let fleet = Arc::new(fleet);
            members.iter_mut().for_each(|member| member.fleet = fleet.clone());
        }
        let (piles, full, numbering, batches, records) = Default::default();
        Self { scenario, settings, members, piles, full, numbering, batches, records }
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
            self.seal()?;
        }
        Ok(())
    }

    /// Also returns the id of each label.
    pub fn finish(mut self, pooling: Pooling) -> Result<(Founding, Vec<(String, RecordId)>), LabError> {
        self.full.extend(std::mem::take(&mut self.piles).into_values().filter(|pile| !pile.is_empty()));
        self.seal()?;
        let staging = Staging::new(&self.members, self.batches);
        let pooling = pooling.filled(&self.members, &staging);
        Ok((Founding { specs: self.scenario.devices.clone(), members: self.members, staging, pooling }, self.records))
    }

    fn seal(&mut self) -> Result<(), LabError> {
        let number = |pile: Pile| (self.numbering.take(pile.iter().map(|&(device, _)| device)), pile);
        let numbered: Vec<_> = std::mem::take(&mut self.full).into_iter().map(number).collect();
        for made in self.settings.map(&numbered, |(numbers, pile)| self.batch(numbers, pile)) {
            let (batch, records) = made?;
            self.batches.push(batch);
            self.records.extend(records);
        }
        Ok(())
    }

    fn batch(&self, numbers: &Numbers, pile: &Pile) -> Result<(Batch, Vec<(String, RecordId)>), LabError> {
        let (mut labels, mut creates) = (Vec::new(), Vec::new());
        for (device, event) in pile {
            if let Op::Create { record, kind, fields, .. } = &event.op {
                labels.push(record.clone());
                creates.push((*device, Create { kind: *kind, about: None, fields: fields.to_map(), key: None }));
            }
        }
        let observed = self.settings.observer.as_ref().map(|observer| (observer, creates.clone()));
        let at = Timestamp(self.scenario.heading.start.as_second() - 1);
        let batch = Batch::new(&self.members, numbers, at, creates.into_iter().map(|(_, create)| create).collect())
            .map_err(|error| LabError::Scenario(format!("a record from before time zero is not valid: {error}")))?;
        if let Some((observer, creates)) = observed {
            for ((device, create), &record) in creates.iter().zip(&numbers.ids) {
                observer.observe(Time::seconds(-1), *device, Happening::Existing { record, create });
            }
        }
        Ok((batch, labels.into_iter().zip(numbers.ids.iter().copied()).collect()))
    }
}
