//! Plays a scenario while a recorder takes down its history for the checker.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use floodline_api::{DeviceId, Refusal, Request};
use floodline_check::{Device, Fate, History, Recorder};
use floodline_disk::DiskError;
use floodline_record::Timestamp;

use crate::observer::{Happening, Observer, Occasion};
use crate::scenario::{Event, Events, FaultKind, Heading, Op};
use crate::{Host, LabError, Outcome, Scenario, Time, Valley};

/// Real disks are all inspected together about this many times in a run, and each one at its own faults.
const CENSUSES: i64 = 12;
/// The closing requests to one device are this far apart, so that they never make it busy.
const CLOSING_PACE: Time = Time::millis(50);

/// Roughly, in a compressed file of events.
const FILE_BYTES_A_WRITE: u64 = 250;
/// Each camp searches for each probe twice, with a page of 60 results.
const HITS_A_PROBE: u64 = 120;

/// Give it to the valley as its observer.
pub struct Witness {
    recorder: Recorder,
    names: Vec<String>,
    heading: Heading,
    /// The disks are simulated, and can tell of every commit.
    sees_commits: bool,
    hours_between_censuses: i64,
    /// Devices whose disks the scenario has damaged.
    damaged: Vec<AtomicBool>,
    /// Devices that have said that they are catching up, since the closing requests began.
    has_refused: Vec<AtomicBool>,
}

fn since_start(at: Time) -> Duration {
    Duration::from_micros(at.0.max(0) as u64)
}

impl Witness {
    /// Of a scenario with very many writes, only a sample of the records is followed.
    pub fn new(scenario: &Scenario, host: &dyn Host) -> Arc<Self> {
        Self::following_at_most(1, scenario, host)
    }

    pub(crate) fn following_at_most(one_record_in: u32, scenario: &Scenario, host: &dyn Host) -> Arc<Self> {
        let writes = match &scenario.events {
            Events::Listed(events) => events.len() as u64,
            Events::File(path) => path.metadata().map_or(0, |file| file.len() / FILE_BYTES_A_WRITE),
        };
        let device =
            |(index, spec)| Device { is_headquarters: scenario.headquarters.contains(&index), ..Device::from(spec) };
        let devices = scenario.devices.iter().enumerate().map(device).collect();
        let mut recorder = Recorder::new(devices, Timestamp(scenario.heading.start.as_second()), writes);
        recorder.follow_at_most(one_record_in);
        let camps: BTreeSet<_> = scenario.devices.iter().filter_map(|spec| spec.camp.as_ref()).collect();
        recorder.expect_hits((camps.len() * scenario.probes.len()) as u64 * HITS_A_PROBE);
        for step in &scenario.moves {
            step.camp.iter().for_each(|camp| recorder.expect_move(&step.device, camp));
        }
        for contact in &scenario.contacts {
            recorder.met(since_start(contact.start), &contact.a, &contact.b);
        }
        Arc::new(Self {
            recorder,
            names: scenario.devices.iter().map(|spec| spec.device.clone()).collect(),
            heading: scenario.heading.clone(),
            sees_commits: host.reports_commits(),
            hours_between_censuses: (scenario.heading.end.as_hours() as i64 / CENSUSES).max(1),
            damaged: scenario.devices.iter().map(|_| AtomicBool::new(false)).collect(),
            has_refused: scenario.devices.iter().map(|_| AtomicBool::new(false)).collect(),
        })
    }

    /// The valley is split, and this witness sees one host's share of it.
    pub fn expect_only_a_part(&self) {
        self.recorder.expect_only_a_part();
    }

    /// As `Valley::finish`. If the scenario ends with a quiet time, it first asks every device how things stand.
    pub fn finish(&self, mut valley: Valley) -> Result<Outcome, LabError> {
        valley.run_until(self.heading.end)?;
        if self.heading.writes_end < self.heading.end {
            self.close(&mut valley)?;
        }
        valley.finish()
    }

    fn close(&self, valley: &mut Valley) -> Result<(), LabError> {
        let requests = self.recorder.closing_requests(since_start(valley.now()), valley.shared_records());
        // A person who is told for a minute that the device is catching up starts a new session.
        for device in self.names.iter().cloned() {
            valley.add_event(Event { t: valley.now(), device, op: Op::Search { name: "nobody".into() } })?;
        }
        self.has_refused.iter().for_each(|flag| flag.store(false, Relaxed));
        let end = self.ask_in_turn(valley, Time::minutes(2), requests.iter().cloned())?;
        valley.run_until(end)?;

        // A repaired device waits for what it had shown until a person tells it to carry on. The checker has judged its
        // refusals by now, and goes on to judge what it shows afterwards.
        let waits = |index: usize| self.damaged[index].load(Relaxed) && self.has_refused[index].load(Relaxed);
        let waiting: Vec<_> = (0..self.names.len()).filter(|&it| waits(it)).map(|it| DeviceId(it as u32 + 1)).collect();
        self.ask_in_turn(valley, Time(0), waiting.iter().map(|&device| (device, Request::CarryOn)))?;
        let again = requests.into_iter().filter(|(device, _)| waiting.contains(device));
        let end = self.ask_in_turn(valley, Time::minutes(2), again)?;
        // Every host of a split valley must make this call.
        valley.run_until(if waiting.is_empty() { valley.now() } else { end })
    }

    /// Schedules each device's requests, the first of them `after` from now. Returns when all will have been answered.
    fn ask_in_turn(
        &self,
        valley: &mut Valley,
        after: Time,
        requests: impl Iterator<Item = (DeviceId, Request)>,
    ) -> Result<Time, LabError> {
        let mut next = vec![valley.now() + after; self.names.len()];
        for (device, request) in requests {
            let index = device.0 as usize - 1;
            next[index] = next[index] + CLOSING_PACE;
            valley.add_event(Event {
                t: next[index],
                device: self.names[index].clone(),
                op: Op::Ask(Box::new(request)),
            })?;
        }
        Ok(next.into_iter().max().unwrap_or_default() + Time::seconds(10))
    }

    /// A device's breakdown ends the run, and is part of its history.
    pub fn broke_down(&self, device: &str, at: Time, problem: &str) {
        let number = self.names.iter().position(|name| name == device).unwrap_or_default() + 1;
        self.recorder.befell(since_start(at), DeviceId(number as u32), Fate::Stopped(problem.into()));
    }

    /// A drive has been carried from one device to the other, which connects them as a contact does.
    pub fn carried(&self, at: Time, from: DeviceId, to: DeviceId) {
        let [from, to] = [from, to].map(|device| &self.names[device.0 as usize - 1]);
        self.recorder.met(since_start(at), from, to);
    }

    pub fn history(&self) -> History {
        self.recorder.finish()
    }

    fn fates(&self, device: DeviceId, kind: FaultKind, span: Time) -> Vec<Fate> {
        self.damaged[device.0 as usize - 1].fetch_or(matches!(kind, FaultKind::Flip | FaultKind::Truncate), Relaxed);
        match kind {
            FaultKind::Skew => vec![Fate::Skew(span.as_seconds() as i64)],
            FaultKind::Crash | FaultKind::Power | FaultKind::Pause | FaultKind::Hang => vec![Fate::Down],
            FaultKind::Wipe | FaultKind::Rollback | FaultKind::Flip | FaultKind::Truncate => {
                vec![Fate::Down, Fate::DiskLost]
            }
            FaultKind::Lose => vec![Fate::Destroyed],
        }
    }
}

impl Observer for Witness {
    fn observe(&self, at: Time, device: DeviceId, happening: Happening<'_>) {
        let (at, recorder) = (since_start(at), &self.recorder);
        let befell = |fate| recorder.befell(at, device, fate);
        match happening {
            Happening::Existing { record, create } => recorder.staged(device, create, record),
            Happening::Started => befell(Fate::Up),
            Happening::Moved(camp) => befell(Fate::Moved(camp.map(String::from))),
            Happening::Request { ticket, request, session, .. } => {
                recorder.asked(at, device, ticket.0, request, session.is_some())
            }
            Happening::Response { ticket, response } => {
                let is_refusal = response.result == Err(Refusal::CatchingUp);
                self.has_refused[device.0 as usize - 1].fetch_or(is_refusal, Relaxed);
                recorder.answered(at, device, ticket.0, response)
            }
            Happening::Staged { update, stage } => recorder.reached(at, device, update, stage),
            Happening::Worked(step) => recorder.worked(at, device, step),
            Happening::Fault { kind, span } => self.fates(device, kind, span).into_iter().for_each(befell),
            Happening::DiskFailed(error) => {
                befell(Fate::Down);
                let expected =
                    matches!(error, DiskError::Damaged(_)) && self.damaged[device.0 as usize - 1].load(Relaxed);
                befell(if expected { Fate::Salvaged } else { Fate::Stopped(error.to_string()) });
            }
            Happening::Commit { rows, bytes } => {
                recorder.committed(at, device, rows.iter().map(|row| (row.table, row.key, row.value)), bytes);
            }
            Happening::Disk { occasion, disk, bytes } => {
                recorder.inspected(at, device, disk, bytes);
                if matches!(occasion, Occasion::Start | Occasion::Hourly | Occasion::End) {
                    recorder.census(at);
                }
            }
        }
    }

    fn wants_commits(&self) -> bool {
        self.sees_commits
    }

    fn wants_disk(&self, at: Time, _: DeviceId, occasion: Occasion) -> bool {
        match occasion {
            Occasion::Start | Occasion::AfterFault => true,
            _ if self.sees_commits => false,
            Occasion::Hourly => at.as_hours() as i64 % self.hours_between_censuses == 0,
            Occasion::BeforeFault | Occasion::End => true,
        }
    }
}
