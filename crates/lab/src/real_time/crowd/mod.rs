//! A load generator for a headquarters: one real `floodline` process, and thousands of devices that dial it over loopback.
//!
//! Each device is a real replica with its own keys and sockets, so the datagrams, the handshake and the exchange are those of
//! the field. But all are in this process, their disks are in memory, and they check each signature once between them.

mod dialler;

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use floodline_api::{Create, Kind, Request};
use floodline_fleet::{Applicant, Authority, DistrictMap, Enrolment, MappedCamp, Role};
use floodline_node::{Folder, wall_clock};
use floodline_replica::Checks;
use serde_json::json;

use self::dialler::{Dialler, Tally};
use super::network::Network;
use super::plain::{Plain, until};
use crate::{LabError, Processes, Settings};

/// As in a province of 10,000 online devices in 700 camps.
const DEVICES_A_CAMP: usize = 14;
const DISTRICTS: usize = 20;
const CAPACITY: u64 = 32 << 30;
/// After the last device has its news, texts and receipts are given this long. They count towards the CPU and the bytes.
const SETTLING: Duration = Duration::from_secs(10);

pub struct Crowd {
    pub devices: usize,
    /// They find a way out at even intervals within this time.
    pub within: Duration,
    /// The sightings that the headquarters has beforehand.
    pub records: usize,
    /// How many of the devices bring a sighting. They are spread evenly among the rest.
    pub writers: usize,
}

pub struct CrowdReport {
    pub devices: usize,
    /// How many links the headquarters had at the end, and how many dials that took.
    pub linked: usize,
    pub dials: u64,
    /// For each device, the time from finding a way out to having the headquarters' own records. The shortest is first.
    pub first_news: Vec<Duration>,
    /// From the start until every device had every record.
    pub all_news: Duration,
    /// The headquarters', in that time and the `SETTLING` after it.
    pub cpu: Duration,
    pub peak_memory_bytes: u64,
    /// What its links carried, without TCP's headers.
    pub bytes_down: u64,
    pub bytes_up: u64,
}

fn sighting(number: usize) -> Request {
    let text = format!("Seen at bridge {number}, walking north with two children. ").repeat(8);
    let fields = [("name".into(), json!(format!("Ana Ruiz {number}"))), ("text".into(), json!(text))];
    Request::Create(Create { kind: Kind::Sighting, about: None, fields: fields.into_iter().collect(), key: None })
}

impl Crowd {
    /// The headquarters comes last.
    fn enrol(&self, settings: &Settings) -> Result<Vec<Enrolment>, LabError> {
        let mut authority = Authority::found("crowd", wall_clock(), settings.draw("fleet", 0));
        let mut members = authority.enrol((0..=self.devices).map(|index| Applicant {
            name: format!("device-{index}"),
            role: if index % DEVICES_A_CAMP == 0 || index == self.devices { Role::Shelter } else { Role::Handheld },
            camp: Some(if index == self.devices { "base".into() } else { format!("camp-{}", index / DEVICES_A_CAMP) }),
            seed: settings.draw("keys", index),
        }));
        let mut map = DistrictMap::default();
        for (number, shelter) in members[..self.devices].iter().step_by(DEVICES_A_CAMP).enumerate() {
            let district = map.find_or_add(&format!("district-{}", number % DISTRICTS)).map_err(LabError::setup)?;
            let mapped = MappedCamp { name: format!("camp-{number}"), district, position: None };
            map.camps.extend(shelter.certificate.claims.camp.map(|camp| (camp, mapped)));
        }
        authority.issue_map_to(map, &mut members);
        // The devices are told where it listens once it has started.
        authority.list_headquarters(members[self.devices].certificate.claims.device, Vec::new(), 0);
        authority.bring_up_to_date(&mut members);
        Ok(members)
    }

    /// Needs to be able to make a network namespace. `say` is told of each step.
    pub fn measure(&self, host: &Processes, settings: &Settings, say: impl Fn(&str)) -> Result<CrowdReport, LabError> {
        let (progress, needed) = (&settings.progress, self.devices as u64 + 1024);
        if rlimit::increase_nofile_limit(u64::MAX).map_err(LabError::setup)? < needed {
            return Err(LabError::setup(format!("this needs {needed} open files: raise `ulimit -Hn`")));
        }
        let (mut members, network) = (self.enrol(settings)?, Network::new(1)?);
        let base = members.pop().expect("the headquarters is enrolled");
        let folder = Folder::create(host.scratch().join("base"), &base, CAPACITY).map_err(LabError::setup)?;
        let mut base = Plain::start(host, &folder, &network, progress)?;
        (0..self.records).try_for_each(|number| base.ask(&sighting(number)).map(drop))?;
        let port = folder.addresses().and_then(|it| it.links).ok_or(LabError::setup("it takes no links"))?.port();
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));

        say(&format!("opening {} replicas", self.devices));
        let (checks, numbered) = (Checks::remembering(), Vec::from_iter(members.into_iter().enumerate()));
        let diallers = settings.map(&numbered, |(index, enrolment)| {
            let writes = index * self.writers / self.devices != (index + 1) * self.writers / self.devices;
            let own = writes.then(|| sighting(self.records + index));
            Dialler::open(enrolment.clone(), checks.clone(), settings.draw("dialler", *index), own)
        });
        let diallers = diallers.into_iter().collect::<Result<Vec<_>, _>>()?;

        say("dialling");
        let tally = Arc::new(Tally::new(self.records, self.records + self.writers));
        // Its threads belong to the network in which they are started.
        let runtime = network.within(|| {
            tokio::runtime::Builder::new_multi_thread().worker_threads(settings.threads).enable_all().build()
        });
        let (runtime, began, cpu_before) = (runtime?.map_err(LabError::setup)?, Instant::now(), base.cpu_time());
        for (index, dialler) in diallers.into_iter().enumerate() {
            let way_out = began + self.within.mul_f64(index as f64 / self.devices as f64);
            runtime.spawn(dialler.run(way_out, address, tally.clone()));
        }
        until("every device has every record", progress, || tally.is_complete(self.devices))?;
        let all_news = began.elapsed();
        until("it has settled", progress, || Ok((began.elapsed() >= all_news + SETTLING).then_some(())))?;
        let (cpu, peak_memory_bytes) = (base.cpu_time() - cpu_before, base.peak_memory_bytes());
        let mut first_news = tally.first_news.lock().clone();
        first_news.sort();
        let report = CrowdReport {
            devices: self.devices,
            dials: tally.dials.load(Relaxed),
            first_news,
            all_news,
            cpu,
            peak_memory_bytes,
            bytes_down: tally.bytes_down.load(Relaxed),
            bytes_up: tally.bytes_up.load(Relaxed),
            linked: tally.linked.load(Relaxed),
        };
        Ok(report)
    }
}

impl fmt::Display for CrowdReport {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let each = |total: f64| total / self.devices as f64;
        let first_news =
            |share: f64| self.first_news[((self.first_news.len() - 1) as f64 * share) as usize].as_secs_f64();
        writeln!(out, "{} of {} devices are linked, after {} dials", self.linked, self.devices, self.dials)?;
        let [median, p95, most] = [0.5, 0.95, 1.0].map(first_news);
        writeln!(
            out,
            "from a way out to the headquarters' records: p50 {median:.2} s, p95 {p95:.2} s, max {most:.2} s"
        )?;
        writeln!(out, "every device had every record after {:.1} s", self.all_news.as_secs_f64())?;
        let (cpu, memory) = (self.cpu.as_secs_f64(), self.peak_memory_bytes as f64 / 1e6);
        writeln!(
            out,
            "the headquarters used {cpu:.1} s of CPU, {:.2} ms a device, and {memory:.0} MB",
            each(cpu * 1e3)
        )?;
        let [down, up] = [self.bytes_down, self.bytes_up].map(|bytes| each(bytes as f64 / 1e3));
        write!(out, "its links carried {down:.1} KB down and {up:.1} KB up for each device")
    }
}
