//! How soon useful bytes flow in a pass, and how much of it they fill.

use std::collections::BTreeMap;
use std::fmt;
use std::thread::sleep;
use std::time::Duration;

use floodline_api::{Create, Kind, Request};
use floodline_fleet::Role;
use floodline_node::Folder;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use super::air::{Air, Radio};
use super::network::Network;
use super::plain::{POLL, Plain, is_finished, until};
use super::uses::Uses;
use crate::founding::Founder;
use crate::scenario::{DeviceSpec, Recipe};
use crate::{LabError, Processes, Settings};

const NOTE_LETTERS: usize = 3000;
/// Long enough for the truck to have missed the far laptop's beacon, as it would on any road.
const DRIVE: Duration = Duration::from_secs(5);

pub struct Pass {
    pub radio: Radio,
    pub lasts: Duration,
    /// Its laptop included.
    pub camp_devices: usize,
    /// Records that both sides have already.
    pub existing: usize,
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
        for (purpose, bytes) in self.other_bytes.iter().filter(|(_, bytes)| **bytes > 0) {
            writeln!(f, "  {purpose:<40}{bytes:>8} {:>5.2}%", 100.0 * *bytes as f64 / room as f64)?;
        }
        write!(f, "{useful} were new summaries and bodies: {:.1}% of the pass", 100.0 * self.useful_share())
    }
}

impl Plain<'_> {
    /// Logs sightings whose notes come to about this many bytes, once compressed.
    fn log(&mut self, bytes: u64, rng: &mut impl Rng) -> Result<(), LabError> {
        // A random letter holds 4.7 bits.
        for number in 0..bytes * 80 / 47 / NOTE_LETTERS as u64 {
            let text: String = (0..NOTE_LETTERS).map(|_| rng.gen_range('a'..='z')).collect();
            let fields = [("name".into(), format!("Guest {number}").into()), ("text".into(), text.into())].into();
            self.ask(&Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None }))?;
        }
        Ok(())
    }
}

impl Pass {
    /// A truck that knows the camp comes from another shelter, and each side has more than a pass can carry.
    pub fn measure(&self, host: &Processes, settings: &Settings, say: impl Fn(&str)) -> Result<PassReport, LabError> {
        let (camp, road, progress) = (Network::new(1)?, Network::new(2)?, &*settings.progress);
        let air = Air::between(&camp, &road, self.radio, settings.seed);
        let folders = self.enrol(host, settings)?;
        let [laptop, phones @ .., far_laptop, truck] = &folders[..] else { unreachable!("they were just enrolled") };
        let mut laptop = Plain::start(host, laptop, &camp, progress)?;
        let phones: Result<Vec<_>, _> = phones.iter().map(|phone| Plain::start(host, phone, &camp, progress)).collect();
        let mut phones = phones?;
        let mut truck = Plain::start(host, truck, &road, progress)?;
        let everyone = phones.len();
        until("the camp has formed", progress, || Ok((laptop.status()?.neighbours.len() >= everyone).then_some(())))?;
        say(&format!("the camp has formed: a laptop and {everyone} handhelds"));

        air.open();
        until("the truck has met the camp", progress, || Ok(is_finished(&truck.status()?).then_some(())))?;
        air.close();
        until("the truck has left", progress, || Ok(truck.status()?.neighbours.is_empty().then_some(())))?;

        let room_bytes = (self.radio.bits_per_s / 8.0 * self.lasts.as_secs_f64()) as u64;
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(settings.seed);
        let mut far_laptop = Plain::start(host, far_laptop, &road, progress)?;
        far_laptop.log(room_bytes, &mut rng)?;
        phones.iter_mut().try_for_each(|phone| phone.log(room_bytes / everyone as u64, &mut rng))?;
        until("the truck is loaded", progress, || {
            let status = truck.status()?;
            Ok((is_finished(&status) && Uses::of([&status]).useful() > room_bytes / 2).then_some(()))
        })?;
        drop(far_laptop);
        until("the truck is alone, and the camp has forgotten it", progress, || {
            let alone = truck.status()?.neighbours.is_empty() && laptop.status()?.neighbours.len() == everyone;
            Ok(alone.then_some(()))
        })?;
        sleep(DRIVE);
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

    /// The camp's laptop, its phones, the far laptop, and the truck.
    fn enrol(&self, host: &Processes, settings: &Settings) -> Result<Vec<Folder>, LabError> {
        let handhelds_a_camp = self.camp_devices.max(2) - 1;
        let recipe = Recipe { camps: 1, handhelds_a_camp, trucks: 0, drones: 0, writes: 0, ..Recipe::default() };
        let mut scenario = Recipe { existing: self.existing, ..recipe }.scenario("Pass");
        scenario.heading.start = jiff::Timestamp::now();
        let far = DeviceSpec::usual("far-laptop", Role::Shelter, Some("Far".into()));
        scenario.devices.extend([far, DeviceSpec::usual("truck", Role::Truck, None)]);
        let mut founder = Founder::new(&scenario, settings);
        scenario.events.for_each(|event| {
            let device = scenario.devices.iter().position(|spec| spec.device == event.device);
            founder.add(device.expect("a recipe's events are at its own devices"), event)
        })?;
        host.prepare(&founder.finish()?.0, settings)
    }
}
