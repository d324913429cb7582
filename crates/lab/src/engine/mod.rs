//! Plays a scenario: the same engine for simulated devices and for real processes.
//!
//! Between passes, camps cannot affect each other. So `plan` cuts time into spells, in each of which one
//! `island` of devices is played on its own clock, and a `crew` of threads plays the spells as they
//! become ready. Nothing depends on which thread gets there first, so a seed replays any run.

mod client;
mod crew;
mod drives;
mod faults;
mod geography;
mod island;
mod labels;
mod lookout;
mod meters;
mod people;
mod plan;
mod radio;
mod shared;
mod split;
mod station;
mod watches;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use floodline_api::{DeviceId, RecordId, Request, Response};
use floodline_disk::Disk;
use floodline_record::Timestamp;

pub use self::drives::Drive;
use self::geography::Geography;
use self::labels::Labels;
use self::people::Cue;
use self::shared::Shared;
pub use self::split::Share;
use self::split::Split;
use self::station::{Due, Station};
use self::watches::Watch;
use crate::founding::Founder;
use crate::observer::Occasion;
use crate::outcome::Watched;
use crate::pooling::Pooling;
use crate::scenario::{CampSpec, Contact, DeviceSpec, Event, Fault, FaultKind, Heading, Op};
use crate::{Host, LabError, Outcome, Scenario, Settings, Time};

/// Time enough for any request to be answered.
const ANSWER_WITHIN: Time = Time::seconds(10);

/// A scenario being played. After an error it is of no further use.
pub struct Valley {
    heading: Heading,
    specs: Vec<DeviceSpec>,
    camps: Vec<CampSpec>,
    shared: Shared,
    stations: Vec<Station>,
    short_contacts: Vec<usize>,
    now: Time,
    images: u32,
}

impl Valley {
    /// Checks the scenario, enrols the fleet, and puts the existing records on its disks.
    pub fn new(scenario: &Scenario, host: &dyn Host, settings: Settings) -> Result<Self, LabError> {
        let geography = Geography::new(scenario)?;
        let split = settings.share.as_ref().map(|share| Split::join(share, scenario, &settings)).transpose()?;
        let mut labels = Labels::default();
        let mut cues: Vec<VecDeque<Cue>> = scenario.devices.iter().map(|_| VecDeque::new()).collect();
        let mut founder = Founder::new(scenario, &settings);
        let mut pooling = Pooling::new(scenario, settings.index_one_in);
        let is_pooled = Vec::from_iter((0..scenario.devices.len()).map(|device| pooling.is_pooled(device)));
        let mut latest = Time::ZERO;
        scenario.events.for_each(|event| {
            let device = admit(&geography, &mut labels, &event)?;
            pooling.note(&event)?;
            if settings.progress.is_interrupted() {
                return Err(LabError::Interrupted);
            } else if event.t < Time::ZERO {
                return founder.add(device, event);
            } else if event.t < std::mem::replace(&mut latest, event.t) {
                return Err(LabError::Scenario(format!("the event at {} is out of time order", event.t)));
            }
            cues[device].push_back(Cue { t: event.t, op: event.op, watch: None });
            Ok(())
        })?;
        let watches = watches::choose(scenario, &geography, &mut cues, settings.samples)?;
        let (founding, existing) = founder.finish(pooling)?;
        existing.into_iter().for_each(|(label, id)| labels.known(&label).decide(Some(id)));

        let devices = match &split {
            Some(split) => {
                cues.iter_mut()
                    .enumerate()
                    .filter(|(device, _)| !split.owns(*device))
                    .for_each(|(_, cues)| *cues = [].into());
                split.devices(host, founding, &settings)?
            }
            None => host.devices(&founding, &settings)?,
        };
        settings.progress.events.store(0, Relaxed);
        let mut stations = Vec::new();
        for (index, (device, mut cues)) in devices.into_iter().zip(cues).enumerate() {
            let mut station = Station::new(index, device, geography.homes[index], settings.draw("starts", index));
            if is_pooled[index] {
                station.tally.is_pooled = true;
                let all = cues.len();
                cues.retain(|cue| !matches!(cue.op, Op::Search { .. }));
                (cues.len()..all).for_each(|_| station.tally.count("lookups skipped: its index is pooled".into()));
            }
            settings.progress.events.fetch_add(cues.len() as u64, Relaxed);
            station.agenda.extend(cues.front().map(|first| (first.t, Due::Events)));
            station.people.cues = cues;
            stations.push(station);
        }
        lookout::post(scenario, &mut stations);
        let short_contacts =
            if settings.meters_short_passes { meters::post(&geography, &settings, &mut stations) } else { Vec::new() };
        let shared = Shared {
            settings,
            start: Timestamp(scenario.heading.start.as_second()),
            contact_bytes: geography.meetings.iter().map(|_| AtomicU64::new(0)).collect(),
            camp_bytes: AtomicU64::new(0),
            geography,
            labels,
            watches,
            split,
        };
        let (heading, specs) = (scenario.heading.clone(), scenario.devices.clone());
        let camps = scenario.camps.clone();
        let mut valley = Self { heading, specs, camps, shared, stations, short_contacts, now: Time::ZERO, images: 0 };
        scenario.faults.iter().try_for_each(|fault| valley.add_fault(fault.clone()))?;
        valley.show_disks(Occasion::Start)?;
        Ok(valley)
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// Plays everything before `t`. In a split valley every host must call it, and the latest time counts.
    pub fn run_until(&mut self, t: Time) -> Result<(), LabError> {
        if let Some(split) = &self.shared.split {
            let t = split.mesh.agree(t)?.max(self.now);
            let spells = plan::spells(&self.shared.geography, self.now, t);
            self.stations = split::play(&self.shared, split, &spells, std::mem::take(&mut self.stations))?;
            self.now = split.mesh.agree(t)?;
            split.mesh.learn(&self.shared.labels);
        } else if t > self.now {
            let spells = plan::spells(&self.shared.geography, self.now, t);
            self.stations = crew::play(&self.shared, &spells, std::mem::take(&mut self.stations))?;
            self.now = t;
        }
        Ok(())
    }

    /// Plays to the scenario's end, and takes the last measurements.
    pub fn finish(mut self) -> Result<Outcome, LabError> {
        let end = self.heading.end.max(self.now);
        for meeting in &mut self.shared.geography.meetings {
            meeting.end = meeting.end.min(end);
        }
        self.stations.iter_mut().for_each(|station| station.agenda.push((end, Due::Closing)));
        self.run_until(end + Time::minutes(1))?;
        self.show_disks(Occasion::End)?;
        let tallies = self.stations.iter_mut().map(|station| {
            station.tally.peak_disk = station.tally.peak_disk.max(station.device.disk_use().peak_bytes);
            std::mem::take(&mut station.tally)
        });
        let watched = |Watch { sort, label, written, writer, .. }| Watched { sort, label, written, writer };
        Ok(Outcome {
            tallies: tallies.collect(),
            standing_contacts: self.shared.geography.standing_in_camps(self.heading.end),
            heading: self.heading,
            devices: self.specs,
            camps: self.camps,
            watched: self.shared.watches.into_iter().map(watched).collect(),
            contact_bytes: self.shared.contact_bytes.into_iter().map(AtomicU64::into_inner).collect(),
            short_contacts: self.short_contacts,
            camp_bytes: self.shared.camp_bytes.into_inner(),
            spread: None,
        })
    }

    /// An event in the past happens now.
    pub fn add_event(&mut self, mut event: Event) -> Result<(), LabError> {
        event.t = event.t.max(self.now);
        let station = &mut self.stations[admit(&self.shared.geography, &mut self.shared.labels, &event)?];
        let at = station.people.cues.partition_point(|cue| cue.t <= event.t);
        station.people.cues.insert(at, Cue { t: event.t, op: event.op, watch: None });
        station.agenda.push((event.t, Due::Events));
        Ok(())
    }

    /// A rollback goes no further back than the time at which it is added.
    pub fn add_fault(&mut self, Fault { t, device, kind, span }: Fault) -> Result<(), LabError> {
        if span < Time::ZERO && kind != FaultKind::Skew {
            return Err(LabError::Scenario(format!("the fault at {t} lasts a negative time")));
        }
        let agenda = &mut self.stations[self.shared.geography.device(&device)?].agenda;
        if kind == FaultKind::Rollback {
            self.images += 1;
            agenda.push((t - span, Due::KeepImage(self.images)));
        }
        agenda.push((t, Due::Fault { kind, span, image: self.images }));
        Ok(())
    }

    pub fn add_contact(&mut self, contact: Contact) -> Result<(), LabError> {
        self.shared.geography.add_contact(&contact)?;
        self.shared.contact_bytes.push(AtomicU64::new(0));
        Ok(())
    }

    /// Gives every device a step now, in which it serves any clients other than the lab.
    pub fn rouse_all(&mut self) {
        self.stations.iter_mut().for_each(|station| station.agenda.push((self.now, Due::Rouse)));
    }

    /// Makes one request now, and plays on until it is answered. A device that is down gives no answer.
    pub fn ask(&mut self, device: DeviceId, request: Request) -> Result<Option<Response>, LabError> {
        let (index, asked) = (self.index_of(device)?, self.now);
        self.stations[index].people.answer = None;
        self.add_event(Event { t: asked, device: self.specs[index].device.clone(), op: Op::Ask(Box::new(request)) })?;
        let mut stride = Time(1);
        while self.stations[index].people.answer.is_none() && self.now < asked + ANSWER_WITHIN {
            self.run_until((asked + stride).min(asked + ANSWER_WITHIN))?;
            stride = Time::millis(20).max(stride + stride);
        }
        Ok(self.stations[index].people.answer.take())
    }

    /// The id of a labelled record, once it has been made.
    pub fn record(&self, label: &str) -> Option<RecordId> {
        self.shared.labels.get(label)?.id()
    }

    /// If the valley is split, every record that any host has made.
    pub fn shared_records(&self) -> Option<Vec<RecordId>> {
        self.shared.split.as_ref().map(|_| self.shared.labels.ids())
    }

    pub fn device(&self, name: &str) -> Result<DeviceId, LabError> {
        Ok(self.stations[self.shared.geography.device(name)?].id())
    }

    /// Shows what is durably on a device's disk.
    pub fn inspect(&mut self, device: DeviceId, visit: &mut dyn FnMut(&dyn Disk)) -> Result<(), LabError> {
        let index = self.index_of(device)?;
        let station = &mut self.stations[index];
        station.device.inspect(visit).map_err(|trouble| self.shared.breakdown(station, self.now, trouble))
    }

    pub fn peak_memory_bytes(&self, device: DeviceId) -> Result<u64, LabError> {
        Ok(self.stations[self.index_of(device)?].device.peak_memory_bytes())
    }

    fn index_of(&self, device: DeviceId) -> Result<usize, LabError> {
        let index = (device.0 as usize).checked_sub(1).filter(|&index| index < self.stations.len());
        index.ok_or_else(|| LabError::Scenario(format!("there is no device number {device}")))
    }

    fn show_disks(&mut self, occasion: Occasion) -> Result<(), LabError> {
        let (shared, now) = (&self.shared, self.now);
        let is_here = |station: &&mut Station| shared.split.as_ref().is_none_or(|split| split.owns(station.index));
        let stations: Vec<_> = self.stations.iter_mut().filter(is_here).map(parking_lot::Mutex::new).collect();
        let shown = shared.settings.map(&stations, |station| shared.show_disk(&mut station.lock(), now, occasion));
        shown.into_iter().collect()
    }
}

/// Checks an event, and returns its device.
fn admit(geography: &Geography, labels: &mut Labels, event: &Event) -> Result<usize, LabError> {
    if let Op::DeclareLost { lost } = &event.op {
        geography.device(lost)?;
    }
    let device = geography.device(&event.device)?;
    labels.admit(device, event)?;
    Ok(device)
}
