//! How soon useful bytes flow in a pass, and how much of it they fill.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use floodline_api::Kind;
use floodline_fleet::Role;
use floodline_replica::PushPolicy;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use super::air::{Air, Radio};
use super::backlog::Backlog;
use super::network::Network;
use super::plain::{POLL, Plain, until};
use super::uses::Uses;
use crate::scenario::{Contact, DeviceSpec, Event, Events, Op, Recipe};
use crate::{LabError, Processes, Scenario, Settings, Time};

const NOTE_LETTERS: usize = 3000;
/// A random letter holds 4.7 bits, so this is a note once it is compressed.
const NOTE_BYTES: usize = NOTE_LETTERS * 47 / 80;
const WRITERS_A_FAR_CAMP: usize = 200;
/// The simulated time in which everything is written. The truck then spends `LOADING` in each far camp.
const WRITING: Time = Time::hours(2);
const LOADING: Time = Time::minutes(5);
/// A device counts as idle once it has used under a twentieth of a core for this long.
const QUIET: Duration = Duration::from_secs(1);

pub struct Pass {
    pub radio: Radio,
    pub lasts: Duration,
    /// Its laptop included.
    pub camp_devices: usize,
    /// Records that both sides have already.
    pub existing: usize,
    /// The handhelds of other camps that wrote what the truck brings.
    pub far_writers: usize,
    /// The fewest camps that those are in, each with a shelter. It must be 1 or more.
    pub min_far_camps: usize,
    /// Where to keep the simulated data folders, or to find the ones that were kept before.
    pub backlog: Option<PathBuf>,
}

#[derive(Debug, Serialize)]
pub struct PassReport {
    /// What the radio could carry in the pass.
    pub room_bytes: u64,
    /// IP packets that it did carry, or lose.
    pub aired_bytes: u64,
    /// The share of each second for which the air was busy.
    pub busy: Vec<f64>,
    /// Summaries and bodies that were new to whoever received them.
    pub useful_bytes: u64,
    pub first_useful_s: Option<f64>,
    /// Where the rest of the room went.
    pub other_bytes: BTreeMap<&'static str, u64>,
    /// Devices of the camp that the vehicle had links with.
    pub most_links: usize,
    /// Seconds of CPU that the laptop and the truck used.
    pub cpu_s: [f64; 2],
}

impl PassReport {
    pub fn useful_share(&self) -> f64 {
        self.useful_bytes as f64 / self.room_bytes as f64
    }
}

impl fmt::Display for PassReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first_useful_s {
            Some(seconds) => writeln!(f, "useful bytes flowed after {seconds:.2} s, on {} link(s)", self.most_links)?,
            None => writeln!(f, "no useful bytes flowed")?,
        }
        let (room, aired, useful) = (self.room_bytes, self.aired_bytes, self.useful_bytes);
        writeln!(f, "the pass had room for {room} bytes, and aired {aired}, with IP and TCP headers")?;
        let busy: Vec<String> = self.busy.iter().map(|share| format!("{:.0}", 100.0 * share)).collect();
        writeln!(f, "percent of each second that the air was busy: {}", busy.join(" "))?;
        writeln!(f, "seconds of CPU: {:.1} at the laptop, {:.1} at the truck", self.cpu_s[0], self.cpu_s[1])?;
        for (purpose, bytes) in self.other_bytes.iter().filter(|(_, bytes)| **bytes > 0) {
            writeln!(f, "  {purpose:<40}{bytes:>8} {:>5.2}%", 100.0 * *bytes as f64 / room as f64)?;
        }
        write!(f, "{useful} were new summaries and bodies: {:.1}% of the pass", 100.0 * self.useful_share())
    }
}

impl Pass {
    /// A truck that knows the camp comes from other shelters, and each side has more than a pass can carry.
    pub fn measure(&self, host: &Processes, settings: &Settings, say: impl Fn(&str)) -> Result<PassReport, LabError> {
        let (camp, road, progress) = (Network::new(1)?, Network::new(2)?, &*settings.progress);
        let air = Air::between(&camp, &road, self.radio, settings.seed);
        let room_bytes = (self.radio.bits_per_s / 8.0 * self.lasts.as_secs_f64()) as u64;
        let kept = self.backlog.clone().unwrap_or_else(|| host.scratch().join("backlog"));
        let backlog = match Backlog::open(&kept) {
            Some(backlog) => backlog,
            None => {
                say("simulating the hours before the pass");
                let scenario = self.scenario(room_bytes as usize / NOTE_BYTES, settings.seed)?;
                // Matching the sightings against the missing would take most of the simulation's time.
                let (span, settings) = (scenario.heading.end, &Settings { push: PushPolicy::Off, ..settings.clone() });
                Backlog::of_camp(scenario, span, &self.recipe().camp(0), settings, &kept)?
            }
        };
        let start = |device, network| Plain::start(host, &backlog.copy(device, host.scratch())?, network, progress);
        let (mut laptop, mut truck) = (start(backlog.laptop, &camp)?, start(backlog.truck, &road)?);
        let phones = backlog.phones.iter().map(|&phone| start(phone, &camp)).collect::<Result<Vec<_>, _>>()?;
        let everyone = phones.len();
        until("the camp has formed", progress, || Ok((laptop.status()?.neighbours.len() >= everyone).then_some(())))?;
        say(&format!("the camp has formed: a laptop and {everyone} handhelds"));

        let cpu = |laptop: &Plain, truck: &Plain| [laptop.cpu_time(), truck.cpu_time()];
        let cpu_before = until("both sides have finished starting", progress, || {
            let before = cpu(&laptop, &truck);
            sleep(QUIET);
            let after = cpu(&laptop, &truck);
            Ok((0..2).all(|side| after[side].saturating_sub(before[side]) < QUIET / 20).then_some(after))
        })?;
        say("both sides are loaded, and the truck comes in range");

        let mut received = || -> Result<(Uses, usize), LabError> {
            let (truck, laptop) = (truck.status()?, laptop.status()?);
            Ok((Uses::of([&truck, &laptop]), truck.neighbours.len()))
        };
        let ((before, _), mut uses) = (received()?, Uses::default());
        let mut report = PassReport {
            room_bytes,
            aired_bytes: 0,
            busy: Vec::new(),
            useful_bytes: 0,
            first_useful_s: None,
            other_bytes: BTreeMap::new(),
            most_links: 0,
            cpu_s: [0.0; 2],
        };
        let began = air.open_for(self.lasts);
        // A second more, for the devices to read what has reached their sockets.
        while began.elapsed() < self.lasts + Duration::from_secs(1) && !progress.is_interrupted() {
            let (so_far, links) = received()?;
            (uses, report.most_links) = (so_far.since(&before), report.most_links.max(links));
            report.useful_bytes = uses.useful();
            report.first_useful_s =
                report.first_useful_s.or((uses.useful() > 0).then(|| began.elapsed().as_secs_f64()));
            sleep(POLL);
        }
        let cpu_after = cpu(&laptop, &truck);
        report.cpu_s = [0, 1].map(|side| cpu_after[side].saturating_sub(cpu_before[side]).as_secs_f64());
        report.aired_bytes = air.bytes_by_second().iter().sum();
        report.busy = air.bytes_by_second().iter().map(|&bytes| bytes as f64 * 8.0 / self.radio.bits_per_s).collect();
        report.other_bytes = air.overheads().into_iter().chain(uses.others()).collect();
        let counted = report.useful_bytes + report.other_bytes.values().sum::<u64>();
        report
            .other_bytes
            .insert("sent again, or of loads left unfinished", report.aired_bytes.saturating_sub(counted));
        report.other_bytes.insert("idle air", room_bytes.saturating_sub(report.aired_bytes));
        if progress.is_interrupted() { Err(LabError::Interrupted) } else { Ok(report) }
    }

    fn recipe(&self) -> Recipe {
        let (handhelds_a_camp, existing) = (self.camp_devices.max(2) - 1, self.existing);
        Recipe { camps: 1, handhelds_a_camp, existing, trucks: 0, drones: 0, writes: 0, ..Recipe::default() }
    }

    /// The truck meets the camp. That camp then logs so many `sightings`, and so do the far camps between them, whose
    /// sightings the truck collects.
    fn scenario(&self, sightings: usize, seed: u64) -> Result<Scenario, LabError> {
        let (recipe, mut events) = (self.recipe(), Vec::new());
        let mut scenario = recipe.scenario("Pass");
        scenario.events.for_each(|event| {
            events.push(event);
            Ok(())
        })?;
        let visit = |start, b| Contact { start, end: start + LOADING, a: "truck".into(), b, bits_per_s: 1e9 };
        scenario.contacts = vec![visit(Time::minutes(1), recipe.camp(0))];
        scenario.devices.push(DeviceSpec::usual("truck", Role::Truck, None));
        let (writing_starts, far_writers) = (LOADING + LOADING, self.far_writers.max(self.min_far_camps));
        let far_camps = far_writers.div_ceil(WRITERS_A_FAR_CAMP).max(self.min_far_camps);
        let mut end = writing_starts + WRITING + LOADING;
        for writer in 0..far_writers {
            let camp = format!("Far{}", writer % far_camps);
            if writer < far_camps {
                scenario.devices.push(DeviceSpec::usual(&format!("{camp}-laptop"), Role::Shelter, Some(camp.clone())));
                scenario.contacts.push(visit(end, camp.clone()));
                end = end + LOADING + LOADING;
            }
            scenario.devices.push(DeviceSpec::usual(&format!("far-{writer}"), Role::Handheld, Some(camp)));
        }
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        for number in 0..2 * sightings {
            let device = match number % 2 {
                0 => recipe.handheld(0, rng.gen_range(0..recipe.handhelds_a_camp)),
                _ => format!("far-{}", rng.gen_range(0..far_writers)),
            };
            let text: String = (0..NOTE_LETTERS).map(|_| rng.gen_range('a'..='z')).collect();
            let fields = [("name", format!("Guest {number}").into()), ("text", text.into())].into_iter().collect();
            let t = writing_starts + Time::millis(WRITING.0 / 1000 * number as i64 / (2 * sightings as i64));
            let op = Op::Create { record: format!("new {number}"), kind: Kind::Sighting, about: None, fields };
            events.push(Event { t, device, op });
        }
        (scenario.events, scenario.heading.writes_end, scenario.heading.end) = (Events::Listed(events), end, end);
        scenario.heading.camp_bits_per_s = scenario.heading.camp_bits_per_s.max(self.radio.bits_per_s);
        Ok(scenario)
    }
}
