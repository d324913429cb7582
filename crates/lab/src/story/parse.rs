//! Turns a story's lines into a scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use floodline_api::{Create, DeviceId, Kind, List, Request, Search};
use floodline_check::history::Decision;

use super::erasing::Erasing;
use super::expect::Expectation;
use super::{Interlude, Story, words};
use crate::scenario::{CampSpec, Contact, DeviceSpec, Event, Events, Fault, FaultKind, Move, Op, PASS};
use crate::{LabError, Scenario, Settings, Time};

/// Time enough for a device to answer, so that the next step cannot cut it off.
const ANSWER: Time = Time::seconds(4);
/// After a night, devices are on for at least this long before the next step.
const MORNING: Time = Time::minutes(10);
/// How long a camp reaches a headquarters in a round.
const LINK: Time = Time::minutes(4);
const PASS_BYTES: u64 = 7_500_000;
/// In healing, every vehicle passes every camp and every lone device once a round.
const HEALING_ROUNDS: usize = 12;
const BETWEEN_ROUNDS: Time = Time::hours(3);
/// The rounds in a healing of a given length. News may need one round for each vehicle on its way.
const LONG_HEALING_ROUNDS: usize = 40;

#[derive(Default)]
struct Teller {
    scenario: Scenario,
    settings: Settings,
    events: Vec<Event>,
    interludes: Vec<Interlude>,
    now: Time,
    /// Destroyed, declared lost or revoked.
    gone: BTreeSet<String>,
    healed: bool,
    /// The stops of each carrier that has a route. A walker goes to the first of its stops next.
    routes: BTreeMap<String, Vec<String>>,
    /// The ends of each thin link, and its bits a second.
    uplinks: Vec<(String, String, f64)>,
    /// The camps and devices that reach every headquarters in each round.
    linked: Vec<String>,
    nights: Option<Nights>,
    /// In a round, the drive goes to every device, and no vehicle passes.
    is_by_drive: bool,
}

/// Every device is switched off for `asleep`, each time that it has been on for `awake`.
#[derive(Clone, Copy)]
struct Nights {
    awake: Time,
    asleep: Time,
    next: Time,
}

impl FromStr for Story {
    type Err = LabError;

    fn from_str(text: &str) -> Result<Self, LabError> {
        let mut teller = Teller { settings: Settings { threads: 1, ..Settings::default() }, ..Teller::default() };
        for (number, line) in unroll(text) {
            let complain = |problem| LabError::Scenario(format!("line {number} ({line}): {problem}"));
            teller.step(&line).map_err(complain)?;
        }
        let Teller { mut scenario, settings, mut events, interludes, now, healed, uplinks, .. } = teller;
        scenario.heading.end = now + Time::seconds(10);
        if !healed {
            scenario.heading.writes_end = scenario.heading.end;
        }
        let (start, end) = (Time::ZERO, scenario.heading.end);
        scenario
            .contacts
            .splice(..0, uplinks.into_iter().map(|(a, b, bits_per_s)| Contact { start, end, a, b, bits_per_s }));
        events.sort_by_key(|event| event.t);
        scenario.events = Events::Listed(events);
        Ok(Self { scenario, settings, interludes })
    }
}

/// The numbered lines, without comments. Those between `repeat N` and `end` come N times, with `$` counting from 0.
fn unroll(text: &str) -> Vec<(usize, String)> {
    let (mut lines, mut open) = (Vec::<(usize, String)>::new(), None);
    for (line, number) in text.lines().map(|line| line.split('#').next().unwrap_or_default().trim()).zip(1..) {
        if let Some(times) = line.strip_prefix("repeat ").and_then(|times| times.parse::<u16>().ok()) {
            open = Some((lines.len(), times));
        } else if let Some((from, times)) = open.take_if(|_| line == "end") {
            let body = lines.split_off(from);
            for turn in 0..times {
                lines.extend(body.iter().map(|(number, line)| (*number, line.replace('$', &turn.to_string()))));
            }
        } else if !line.is_empty() {
            lines.push((number, line.into()));
        }
    }
    lines
}

impl Teller {
    fn step(&mut self, line: &str) -> Result<(), String> {
        let parts: Vec<_> = line.split_whitespace().collect();
        match parts[..] {
            ["seed", seed] => self.settings.seed = seed.parse().map_err(|_| "a seed is a whole number")?,
            ["latency", span] => self.settings.latency = words::span(span)?,
            ["charged"] => self.settings.charges_for_computing = true,
            ["keeps-mementos"] => self.settings.keeps_mementos = true,
            ["ragged"] => self.settings.ragged = true,
            ["careful"] => self.settings.careful_edits = true,
            ["radio", size] => self.scenario.heading.camp_bits_per_s = 8.0 * words::size(size)? as f64,
            ["camp", camp, ref devices @ ..] => self.enrol(devices, Some(camp))?,
            ["alone", ref devices @ ..] => self.enrol(devices, None)?,
            ["district", name, ref members @ ..] => members.iter().for_each(|member| self.assign(member, name)),
            ["border", ref vehicles @ ..] => {
                for vehicle in vehicles {
                    self.settings.vehicle_districts.insert(self.index(vehicle)?, None);
                }
            }
            ["publishers", ref shelters @ ..] => {
                for shelter in shelters {
                    self.settings.publishers.push(self.index(shelter)?);
                }
            }
            ["headquarters", camp, shelter] => {
                self.enrol(&[shelter], Some(camp))?;
                self.scenario.headquarters.insert(self.index(shelter)?);
            }
            ["linked", ref stops @ ..] => self.linked = stops.iter().map(|stop| stop.to_string()).collect(),
            ["capacity", size, ref devices @ ..] => {
                for device in devices {
                    let index = self.index(device)?;
                    self.scenario.devices[index].capacity_bytes = words::size(size)?;
                }
            }
            ["late", ref devices @ ..] => {
                for device in devices {
                    self.settings.latecomers.insert(self.index(device)?);
                }
            }
            ["upgrade", ref devices @ ..] => {
                for device in devices {
                    let index = self.index(device)?;
                    self.settings.upgrades.entry(index).or_insert(self.now);
                }
            }
            [verb @ ("deaf" | "apart"), one, ref others @ ..] => {
                for other in others {
                    let (one, other) = (self.index(one)?, self.index(other)?);
                    self.settings.deaf.insert((one, other), None);
                    self.settings.deaf.extend((verb == "apart").then_some(((other, one), None)));
                }
            }
            ["hears", one, other] => {
                let pair = (self.index(one)?, self.index(other)?);
                *self.settings.deaf.get_mut(&pair).ok_or("no `deaf` or `apart` line has those two")? = Some(self.now);
            }
            ["wait", span] => self.wait(words::span(span)?.max(Time::ZERO)),
            ["nights", awake, asleep] => {
                let (awake, asleep) = (words::span(awake)?, words::span(asleep)?);
                if awake <= MORNING {
                    return Err("devices must be on for more than 10 minutes at a time".into());
                }
                self.nights = Some(Nights { awake, asleep, next: self.now + awake });
            }
            ["by-drive"] => self.is_by_drive = true,
            ["drive", ref devices @ ..] => devices.iter().try_for_each(|device| self.plug_in(device))?,
            ["pass", a, b] => self.pass(a, b),
            ["meet", a, b, span, size] => self.meet(a, b, words::span(span)?, words::size(size)?),
            ["uplink", a, b, size] => self.uplinks.push((a.into(), b.into(), 8.0 * words::size(size)? as f64)),
            ["move", device, ref camp @ ..] if camp.len() <= 1 => {
                let camp = camp.first().map(|camp| camp.to_string());
                self.scenario.moves.push(Move { t: self.now, device: device.into(), camp });
            }
            ["route", carrier, ref stops @ ..] => {
                self.index(carrier)?;
                self.routes.insert(carrier.into(), stops.iter().map(|stop| stop.to_string()).collect());
            }
            ["erase", shelter, record] => self.decide(shelter, Decision::Order, record)?,
            ["unerase", shelter, record] => self.decide(shelter, Decision::Undo, record)?,
            ["confirm", shelter, record] => self.decide(shelter, Decision::Confirm, record)?,
            ["round"] => self.round()?,
            ["heal"] => self.heal(HEALING_ROUNDS, BETWEEN_ROUNDS)?,
            ["heal", span] => {
                self.heal(LONG_HEALING_ROUNDS, Time(words::span(span)?.0.max(0) / LONG_HEALING_ROUNDS as i64))?
            }
            ["expect", device, ref claim @ ..] => {
                let devices = match device {
                    "someone" => (1..=self.scenario.devices.len() as u32).map(DeviceId).collect(),
                    name => vec![self.device(name)?],
                };
                self.interludes.push(Interlude::Expect(Expectation::new(self.now, devices, claim, line)?));
                self.now = self.now + ANSWER;
            }
            [verb, device, ref rest @ ..] => match (words::variant(verb), rest) {
                (Some(FaultKind::Lose), []) => self.strike(device, FaultKind::Lose, Time::ZERO),
                (Some(kind), [span]) => self.strike(device, kind, words::span(span)?),
                _ => {
                    let t = if verb == "existing" { Time::seconds(-1) } else { self.now };
                    let op = self.op(verb, rest, line)?;
                    self.events.push(Event { t, device: device.into(), op });
                }
            },
            _ => return Err("no step begins like that".into()),
        }
        Ok(())
    }

    fn op(&mut self, verb: &str, rest: &[&str], line: &str) -> Result<Op, String> {
        Ok(match (verb, rest) {
            ("create" | "existing", [record, kind, changes @ ..]) => {
                let words::Changes { about, set, .. } = words::changes(changes, line)?;
                Op::Create { record: record.to_string(), kind: words::kind(kind)?, about, fields: set }
            }
            ("edit", [record, changes @ ..]) => {
                let words::Changes { set, unset, add, .. } = words::changes(changes, line)?;
                Op::Edit { record: record.to_string(), set, unset, add }
            }
            ("read", [record]) => Op::Read { record: record.to_string() },
            ("fetch", [record]) => Op::Fetch { record: record.to_string() },
            ("release", [record]) => Op::Release { record: record.to_string() },
            ("search", name) => Op::Search { name: name.join(" ") },
            ("send-out", name) => Op::Ask(Box::new(Request::Search(Search {
                name: name.join(" "),
                limit: 20,
                send_out: true,
                ..Search::default()
            }))),
            ("list", [kind]) => Op::Ask(Box::new(Request::List(List {
                kind: words::kind(kind)?,
                after: None,
                limit: 50,
                window: None,
                camp: None,
            }))),
            ("submit", [key]) => {
                let fields = [("item".to_string(), key.to_string().into())].into();
                let create = Create { kind: Kind::Supply, about: None, fields, key: Some(format!("form {key}")) };
                Op::Ask(Box::new(Request::Create(create)))
            }
            ("status", []) => Op::Ask(Box::new(Request::Status)),
            ("carry-on", []) => Op::Ask(Box::new(Request::CarryOn)),
            ("declare-lost", [lost]) => {
                self.gone.insert(lost.to_string());
                Op::DeclareLost { lost: lost.to_string() }
            }
            ("revoke", [device]) => {
                self.gone.insert(device.to_string());
                Op::Ask(Box::new(Request::Revoke(self.device(device)?)))
            }
            _ => return Err("no step is like that".into()),
        })
    }

    fn device(&self, name: &str) -> Result<DeviceId, String> {
        self.index(name).map(|index| DeviceId(index as u32 + 1))
    }

    fn index(&self, name: &str) -> Result<usize, String> {
        let index = self.scenario.devices.iter().position(|spec| spec.device == name);
        index.ok_or_else(|| format!("no `camp` or `alone` line has {name}"))
    }

    fn enrol(&mut self, devices: &[&str], camp: Option<&str>) -> Result<(), String> {
        for device in devices {
            self.scenario.devices.push(DeviceSpec::usual(device, words::role(device)?, camp.map(String::from)));
        }
        Ok(())
    }

    /// Puts a vehicle, or else a camp, in a district.
    fn assign(&mut self, member: &str, district: &str) {
        let district = Some(district.to_string());
        match self.index(member) {
            Ok(vehicle) => _ = self.settings.vehicle_districts.insert(vehicle, district),
            Err(_) => self.scenario.camps.push(CampSpec { camp: member.into(), x_km: 0.0, y_km: 0.0, district }),
        }
    }

    fn strike(&mut self, device: &str, kind: FaultKind, span: Time) {
        self.gone.extend((kind == FaultKind::Lose).then(|| device.into()));
        self.scenario.faults.push(Fault { t: self.now, device: device.into(), kind, span });
    }

    /// The contact goes on beside the steps that follow, and is cut after exactly that many bytes.
    fn meet(&mut self, a: &str, b: &str, span: Time, bytes: u64) {
        let bits_per_s = 8.0 * bytes as f64 / span.as_seconds();
        self.scenario.contacts.push(Contact {
            start: self.now,
            end: self.now + span,
            a: a.into(),
            b: b.into(),
            bits_per_s,
        });
    }

    fn pass(&mut self, a: &str, b: &str) {
        self.meet(a, b, PASS, PASS_BYTES);
        self.now = self.now + Time::minutes(2);
    }

    /// Nights fall only here, and do not count towards the span.
    fn wait(&mut self, span: Time) {
        let mut end = self.now + span;
        while let Some(nights) = self.nights.filter(|nights| nights.next < end) {
            self.now = self.now.max(nights.next);
            for device in self.present() {
                self.strike(&device, FaultKind::Power, nights.asleep);
            }
            self.now = self.now + nights.asleep;
            self.nights = Some(Nights { next: self.now + nights.awake, ..nights });
            end = (end + nights.asleep).max(self.now + MORNING);
        }
        self.now = end;
    }

    fn present(&self) -> Vec<String> {
        self.scenario.devices.iter().map(|spec| spec.device.clone()).filter(|it| !self.gone.contains(it)).collect()
    }

    fn decide(&mut self, shelter: &str, decision: Decision, record: &str) -> Result<(), String> {
        let erasing = Erasing { at: self.now, shelter: self.device(shelter)?, decision, record: record.into() };
        self.interludes.push(Interlude::Erasing(erasing));
        self.now = self.now + ANSWER + ANSWER;
        Ok(())
    }

    fn plug_in(&mut self, device: &str) -> Result<(), String> {
        self.interludes.push(Interlude::PlugIn(self.now, self.device(device)?));
        self.now = self.now + ANSWER;
        Ok(())
    }

    fn heal(&mut self, rounds: usize, between_rounds: Time) -> Result<(), String> {
        let outages =
            self.scenario.faults.iter().filter(|fault| !matches!(fault.kind, FaultKind::Skew | FaultKind::Rollback));
        let ends =
            outages.map(|fault| fault.t + fault.span).chain(self.scenario.contacts.iter().map(|contact| contact.end));
        self.now = ends.fold(self.now, Time::max) + Time::minutes(10);
        (self.scenario.heading.writes_end, self.healed) = (self.now, true);
        for _ in 0..rounds {
            self.round()?;
            self.wait(between_rounds);
        }
        Ok(())
    }

    /// Each vehicle on the road passes the stops of its route, or else every camp and lone device. The first also passes
    /// the lone devices in any case. Each handheld that has a route walks on to its next stop.
    fn round(&mut self) -> Result<(), String> {
        let (mut vehicles, mut stops, mut loners) = (Vec::new(), BTreeSet::new(), Vec::new());
        let headquarters = self.scenario.headquarters.iter().map(|&index| self.scenario.devices[index].device.clone());
        let headquarters = Vec::from_iter(headquarters);
        for stop in self.linked.clone() {
            headquarters.iter().for_each(|shelter| self.meet(&stop, shelter, LINK, PASS_BYTES));
        }
        let is_on_the_ground = |device| !self.gone.contains(device) && !headquarters.contains(device);
        for spec in self.scenario.devices.iter().filter(|spec| is_on_the_ground(&spec.device)) {
            let device = spec.device.clone();
            if let Some(route) = self.routes.get_mut(&device).filter(|it| !spec.role.is_vehicle() && !it.is_empty()) {
                self.scenario.moves.push(Move { t: self.now, device: device.clone(), camp: Some(route[0].clone()) });
                route.rotate_left(1);
            }
            let moved = self.scenario.moves.iter().rfind(|step| step.device == device);
            match moved.map_or(&spec.camp, |step| &step.camp) {
                Some(camp) => _ = stops.insert(camp.clone()),
                None if spec.role.is_vehicle() => vehicles.push(device),
                None => loners.push(device),
            }
        }
        if self.is_by_drive {
            return self.present().iter().try_for_each(|device| self.plug_in(device));
        }
        if vehicles.is_empty() {
            return Err("that needs a vehicle that is on the road".into());
        }
        stops.extend(loners.clone());
        for vehicle in &vehicles {
            let loners = std::mem::take(&mut loners);
            let route = self.routes.get(vehicle).map(|route| [route.clone(), loners].concat());
            for stop in route.unwrap_or_else(|| stops.iter().cloned().collect()) {
                self.pass(vehicle, &stop);
            }
        }
        Ok(())
    }
}
