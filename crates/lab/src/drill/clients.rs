//! One person at each device, on a thread of their own, over HTTP.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use floodline_api::{Create, DeviceId, Edit, RecordId, Refusal, Reply, Request, Search, Stage, UpdateId};
use floodline_check::{Device, Fate, Recorder};
use floodline_client::{Client, ClientError};
use floodline_record::Timestamp;
use parking_lot::Mutex;

use super::{CLIENTS_FILE, Site};
use crate::scenario::{Event, Op};
use crate::{LabError, Scenario, Time};

const RETRY: Duration = Duration::from_millis(500);
/// People who have queued for this long at a device go away.
const QUEUE: Duration = Duration::from_secs(20);
/// As in a scenario: after this long with a device that is catching up, a person starts a new session.
const NEW_SESSION: Duration = Duration::from_secs(60);
/// The records that a scenario starts with are written in this first share of the time.
const EXISTING_SHARE: f64 = 0.1;

struct Drill {
    recorder: Recorder,
    began: Instant,
    /// Nobody tries again after this long.
    deadline: Duration,
    records: Mutex<HashMap<String, RecordId>>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
}

struct Person<'a> {
    drill: &'a Drill,
    device: DeviceId,
    client: Client,
    events: Vec<(Duration, Op)>,
    tickets: u64,
    reachable: bool,
    not_lasting: VecDeque<UpdateId>,
}

impl Drill {
    fn now(&self) -> Duration {
        self.began.elapsed()
    }

    fn count(&self, what: &'static str) {
        *self.counts.lock().entry(what).or_default() += 1;
    }
}

impl Person<'_> {
    /// Nothing, if the device gave no answer.
    fn ask_once(&mut self, request: &Request) -> Option<Result<Reply, Refusal>> {
        let (drill, session) = (self.drill, self.client.session.clone());
        self.tickets += 1;
        drill.recorder.asked(drill.now(), self.device, self.tickets, request, session.is_some());
        let response = self.client.ask_once(request);
        if std::mem::replace(&mut self.reachable, response.is_ok()) != response.is_ok() {
            drill.recorder.befell(drill.now(), self.device, if response.is_ok() { Fate::Up } else { Fate::Down });
        }
        let count = |error: &ClientError| match error {
            ClientError::Unreachable { .. } => drill.count("requests that found no device"),
            _ => drill.count("requests that a device failed"),
        };
        let response = response.inspect_err(count).ok()?;
        drill.recorder.answered(drill.now(), self.device, self.tickets, &response);
        if response.result == Err(Refusal::CatchingUp) {
            drill.count("requests refused while catching up");
            self.client.session = session;
        }
        Some(response.result)
    }

    /// A write goes again with the same key.
    fn ask(&mut self, request: &Request) -> Option<Reply> {
        let mut behind_since = None;
        loop {
            match self.ask_once(request) {
                Some(Err(Refusal::CatchingUp)) => {
                    if behind_since.get_or_insert_with(Instant::now).elapsed() > NEW_SESSION {
                        self.client.session.take().inspect(|_| self.drill.count("sessions abandoned"));
                    }
                }
                None | Some(Err(Refusal::Busy)) => {}
                Some(result) => return result.ok(),
            }
            if self.drill.now() > self.drill.deadline {
                return None;
            }
            sleep(RETRY);
        }
    }

    /// Nothing, if it came to nothing.
    fn visit(&mut self, op: Op) -> Option<&'static str> {
        let needed = match op.needs() {
            Some(label) => Some(*self.drill.records.lock().get(label)?),
            None => None,
        };
        if let Some(record) = needed {
            self.ask(&Request::Read(record))?;
        }
        let (key, mut label) = (Some(self.tickets.to_string()), None);
        let request = match op {
            Op::Create { record, kind, fields, .. } => {
                label = Some(record);
                Request::Create(Create { kind, about: needed, fields: fields.to_map(), key })
            }
            Op::Edit { set, unset, add, .. } => Request::Edit(
                needed?,
                Edit { set: set.to_map(), unset, add: add.into_iter().collect(), seen: None, key, ..Edit::default() },
            ),
            Op::Search { name } => Request::Search(Search { name, limit: 20, send_out: false, ..Search::default() }),
            _ => return Some("lookups answered"),
        };
        let Reply::Written(written) = self.ask(&request)? else { return Some("lookups answered") };
        self.drill.records.lock().extend(label.map(|label| (label, written.record)));
        self.not_lasting.push_back(written.update);
        Some("writes acknowledged")
    }

    /// Says whether the oldest write that was not lasting is settled now.
    fn follow_up(&mut self) -> bool {
        let Some(update) = self.not_lasting.pop_front() else { return true };
        let answer = self.ask_once(&Request::Stage(update));
        let settled = matches!(answer, Some(Ok(Reply::Stage(Stage::Lasting)) | Err(Refusal::NotWrittenHere)));
        self.not_lasting.extend((!settled).then_some(update));
        settled
    }

    fn work(&mut self) {
        for (due, op) in std::mem::take(&mut self.events) {
            sleep(due.saturating_sub(self.drill.now()));
            let done =
                if self.drill.now() > due + QUEUE { None } else { self.visit(op).inspect(|_| _ = self.follow_up()) };
            self.drill.count(done.unwrap_or("events skipped"));
        }
        while !self.not_lasting.is_empty() && self.drill.now() < self.drill.deadline {
            if !self.follow_up() {
                sleep(RETRY);
            }
        }
    }
}

fn all_at_once<'a>(people: &mut [Person<'a>], task: impl Fn(&mut Person<'a>) + Sync) {
    std::thread::scope(|scope| people.iter_mut().for_each(|person| _ = scope.spawn(|| task(person))));
}

/// Each device's events, squeezed into the time that there is.
fn timetable(scenario: &Scenario, seconds: u32) -> Result<HashMap<String, Vec<(Duration, Op)>>, LabError> {
    let mut events = Vec::new();
    scenario.events.for_each(|event| {
        events.extend((event.t <= scenario.heading.writes_end).then_some(event));
        Ok(())
    })?;
    let existing = events.partition_point(|event| event.t < Time::ZERO);
    let mut timetable: HashMap<_, Vec<_>> = HashMap::new();
    for (number, Event { t, device, op }) in events.into_iter().enumerate() {
        let share = match number < existing {
            true => EXISTING_SHARE * number as f64 / existing as f64,
            false => EXISTING_SHARE + (1.0 - EXISTING_SHARE) * t.0 as f64 / scenario.heading.writes_end.0.max(1) as f64,
        };
        timetable.entry(device).or_default().push((Duration::from_secs_f64(share * f64::from(seconds)), op));
    }
    Ok(timetable)
}

pub fn play(site: &Site, seconds: u32, quiet: u32, out: &Path) -> Result<(), LabError> {
    let scenario = Scenario::read(&site.scenario)?;
    let mut timetable = timetable(&scenario, seconds)?;
    std::fs::create_dir_all(out).map_err(LabError::in_file(out))?;
    let devices = scenario.devices.iter().map(Device::from);
    let drill = Drill {
        // Every record is followed, so that the disks can be read later without knowing which were.
        recorder: Recorder::new(devices.collect(), Timestamp(jiff::Timestamp::now().as_second()), 0),
        began: Instant::now(),
        deadline: Duration::from_secs(u64::from(seconds) + u64::from(quiet)),
        records: Mutex::default(),
        counts: Mutex::default(),
    };
    let person = |device: usize| Person {
        drill: &drill,
        device: DeviceId(device as u32 + 1),
        client: Client::new(&format!("http://{}:{}", site.host(device), site.api_port(device)), ""),
        events: timetable.remove(&scenario.devices[device].device).unwrap_or_default(),
        tickets: 0,
        reachable: false,
        not_lasting: VecDeque::new(),
    };
    let mut people: Vec<_> = (0..scenario.devices.len()).map(person).collect();
    all_at_once(&mut people, Person::work);
    let not_lasting: usize = people.iter().map(|person| person.not_lasting.len()).sum();
    println!("after {} s, {not_lasting} writes were not lasting", drill.now().as_secs());

    // The last writes may be lasting at three shelters, and still on their way to the others.
    sleep(QUEUE);
    all_at_once(&mut people, |person| _ = person.ask(&Request::Status));
    for vehicle in scenario.devices.iter().filter(|spec| spec.camp.is_none()) {
        let camps = scenario.devices.iter().filter_map(|spec| spec.camp.as_ref());
        camps.for_each(|camp| drill.recorder.met(drill.now(), &vehicle.device, camp));
    }
    let closing = drill.recorder.closing_requests(drill.now(), None);
    all_at_once(&mut people, |person| {
        let own = person.device;
        closing.iter().filter(|(device, _)| *device == own).for_each(|(_, request)| _ = person.ask(request));
    });
    drill.counts.lock().iter().for_each(|(what, count)| println!("{count:>8} {what}"));
    drill.recorder.finish().save(&out.join(CLIENTS_FILE)).map_err(LabError::setup)
}
