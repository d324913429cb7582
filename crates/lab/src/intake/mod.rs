//! One real shelter and one real handheld hub take in the news of a whole province.
//!
//! Every device is enrolled, but only eight run: those two, two more shelters whose receipts let the handheld drop old
//! cores, and four trucks. The other districts' cores are made directly and loaded onto the trucks. So the figures
//! leave out the segments and receipts of a full-sized home district.

mod news;

use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use floodline_api::{DeviceId, Kind, MAX_RESULTS, Reply, Request, Search, Status};
use floodline_fleet::{Enrolment, Role};
use floodline_record::Timestamp;
use floodline_replica::press::Press;
use floodline_replica::staging::Staging;
use floodline_replica::{Freight, PushPolicy};
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;

use self::news::{District, Sought};
use crate::ageing::METADATA;
use crate::device::Device;
use crate::founding::Founder;
use crate::scenario::{CampSpec, Contact, DeviceSpec, Event, Fault, FaultKind, Op, PASS, RADIO_BITS_PER_S, words};
use crate::sim::SuppliedSimulator;
use crate::{Founding, Host, LabError, Scenario, Settings, Time, Valley};

/// The home district's camps, each with its one device. The first two are the ones that are measured.
const HOME: [(&str, Role); 4] =
    [("town", Role::Shelter), ("ford", Role::Handheld), ("mill", Role::Shelter), ("weir", Role::Shelter)];
const SHELTER: DeviceId = DeviceId(1);
const HANDHELD: DeviceId = DeviceId(2);
/// Those, and a truck for each.
const RUNNING: usize = 2 * HOME.len();
const PASSES_A_DAY: usize = 4;
const DEVICES_A_CAMP: usize = 15;
/// After this many days, the load falls to two fifths.
const PEAK_DAYS: i64 = 7;

pub struct Intake {
    pub districts: usize,
    pub camps_a_district: usize,
    /// The people who are on record before the first day. They arrive on day 0.
    pub existing: usize,
    pub peak_updates_a_day: usize,
    pub days: i64,
    pub names: Names,
}

/// Names to recombine, each split into its first word and the rest. With none, a short built-in list is used.
#[derive(Default)]
pub struct Names(Vec<(String, String)>);

/// How things stood at the end of one day. Sizes are bytes, and memory is the day's peak.
#[derive(Debug, Serialize)]
pub struct Day {
    pub day: i64,
    pub shelter_updates: u64,
    pub shelter_rows: u64,
    pub shelter_memory: u64,
    pub searches: usize,
    /// Those that did not list their person.
    pub missed: usize,
    pub search_p50_ms: f64,
    pub search_p99_ms: f64,
    pub handheld_updates: u64,
    pub handheld_rows: u64,
    /// Vectors, scores and receipts.
    pub handheld_metadata: u64,
    /// The fleet's certificates and map.
    pub handheld_enrolment: u64,
    pub handheld_memory: u64,
}

impl Names {
    pub fn of_people_in(scenario: &Scenario) -> Result<Self, LabError> {
        let mut names = Vec::new();
        scenario.events.for_each(|event| {
            if let Op::Create { fields, .. } = &event.op
                && let Some((first, rest)) = fields.to_map().get("name").and_then(|it| it.as_str()?.split_once(' '))
            {
                names.push((first.into(), rest.into()));
            }
            Ok(())
        })?;
        Ok(Self(names))
    }

    fn draw(&self, rng: &mut impl Rng) -> String {
        if self.0.is_empty() {
            return words::name(rng);
        }
        let [one, other] = [(); 2].map(|()| &self.0[rng.gen_range(0..self.0.len())]);
        format!("{} {}", one.0, other.1)
    }
}

/// Makes the running devices with their enrolments in the whole province, in place of those that it is given.
struct Cast<'a> {
    province: &'a Founding,
    measured: &'a dyn Host,
    others: SuppliedSimulator,
}

impl Host for Cast<'_> {
    fn devices(&self, _: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        let mut devices = Vec::new();
        // The other shelters are there only for their receipts, so they need not match every report.
        let idle = Settings { push: PushPolicy::Off, ..settings.clone() };
        for (host, range, settings) in [(self.measured, 0..2, settings), (&self.others, 2..RUNNING, &idle)] {
            let (specs, members) = (self.province.specs[range.clone()].to_vec(), self.province.members[range].to_vec());
            let staging = Staging::new(&members, Vec::new());
            devices.extend(host.devices(&Founding { specs, members, staging, pooling: Default::default() }, settings)?);
        }
        Ok(devices)
    }
}

impl Intake {
    /// `host` runs the two devices that are measured. `each_day` is told of each day as it ends.
    pub fn play(&self, host: &dyn Host, settings: &Settings, mut each_day: impl FnMut(Day)) -> Result<(), LabError> {
        let whole = self.province();
        let (province, _) = Founder::new(&whole, settings).finish(Default::default())?;
        let home = Scenario { devices: whole.devices[..RUNNING].to_vec(), ..Scenario::default() };
        let cast = Cast { province: &province, measured: host, others: SuppliedSimulator::default() };
        let mut valley = Valley::new(&home, &cast, settings.clone())?;
        let enrolment_bytes = postcard::to_stdvec(&province.members[1]).map_err(LabError::setup)?.len() as u64;
        let (mut districts, start) = (self.districts(&province, settings), home.heading.start.as_second());

        std::thread::scope(|scope| {
            let (sender, news) = sync_channel(1);
            let rounds = || (0..=self.days).flat_map(|day| (0..PASSES_A_DAY).map(move |pass| (day, pass)));
            scope.spawn(move || rounds().all(|round| sender.send(self.write(&mut districts, start, round)).is_ok()));
            let mut people = Vec::new();
            for ((day, pass), (cores, sought)) in rounds().zip(news) {
                people.extend(sought);
                cast.others.load_vehicles(cores);
                deliver(&mut valley, (day, pass))?;
                if pass + 1 == PASSES_A_DAY {
                    each_day(measure(&mut valley, day, &people, enrolment_bytes)?);
                    for device in home.devices[..2].iter().map(|spec| spec.device.clone()) {
                        valley.add_fault(Fault {
                            t: valley.now(),
                            device,
                            kind: FaultKind::Crash,
                            span: Time::minutes(1),
                        })?;
                    }
                }
            }
            Ok(())
        })
    }

    /// The running devices come first, and then the other districts' camps in order, each led by its shelter.
    fn province(&self) -> Scenario {
        let mut scenario = Scenario::default();
        let mapped =
            |camp: &str, district| CampSpec { camp: camp.into(), x_km: 0.0, y_km: 0.0, district: Some(district) };
        for (camp, role) in HOME {
            scenario.devices.push(DeviceSpec::usual(&format!("{camp}-hub"), role, Some(camp.into())));
            scenario.camps.push(mapped(camp, "home".into()));
        }
        scenario.devices.extend((0..HOME.len()).map(|it| DeviceSpec::usual(&format!("truck-{it}"), Role::Truck, None)));
        for number in 0..self.districts * self.camps_a_district {
            let camp = format!("Camp{number}");
            scenario.camps.push(mapped(&camp, format!("district {}", number / self.camps_a_district)));
            for device in 0..DEVICES_A_CAMP {
                let role = if device == 0 { Role::Shelter } else { Role::Handheld };
                scenario.devices.push(DeviceSpec::usual(&format!("c{number}-{device}"), role, Some(camp.clone())));
            }
        }
        scenario
    }

    fn districts(&self, province: &Founding, settings: &Settings) -> Vec<District> {
        let map = province.members[0].fleet.map.as_ref().expect("the camps are mapped");
        let is_truck = |it: &&Enrolment| it.certificate.claims.role == Role::Truck;
        let truck = province.members.iter().find(is_truck).expect("four trucks run");
        let districts = province.members[RUNNING..].chunks(self.camps_a_district * DEVICES_A_CAMP).enumerate();
        let districts = districts.map(|(number, members)| {
            let district = map.first_district(&members[0].certificate.claims).expect("its camp is mapped");
            let camps = members.chunks(DEVICES_A_CAMP).zip(number * self.camps_a_district..).map(|(camp, number)| {
                (format!("Camp{number}"), camp.iter().map(|member| member.certificate.claims.device).collect())
            });
            District::new(
                Press::new(district, [members[0].clone(), truck.clone()]),
                camps,
                settings.draw("news", number),
            )
        });
        districts.collect()
    }

    /// All the districts' cores for one pass.
    fn write(&self, districts: &mut [District], start: i64, (day, pass): (i64, usize)) -> (Vec<Freight>, Vec<Sought>) {
        let a_day = match day {
            0 => self.existing,
            1..=PEAK_DAYS => self.peak_updates_a_day,
            _ => self.peak_updates_a_day * 2 / 5,
        };
        let now = Timestamp(start + time_of((day, pass)).as_seconds() as i64);
        Press::exchange(&mut districts.iter_mut().map(|district| &mut district.press).collect::<Vec<_>>());
        let news = districts.par_iter_mut().map(|district| {
            if pass == 0 {
                district.restart_devices();
            }
            district.write(&self.names, now, a_day / PASSES_A_DAY / self.districts, day == 0)
        });
        let (cores, sought): (Vec<_>, Vec<_>) = news.unzip();
        (cores.concat(), sought.into_iter().flatten().collect())
    }
}

fn time_of((day, pass): (i64, usize)) -> Time {
    Time::hours(24 * day + (24 * pass / PASSES_A_DAY) as i64 + 1)
}

/// Each truck passes the next camp on its round, so that receipts travel too. Each hub has logged a sighting.
fn deliver(valley: &mut Valley, (day, pass): (i64, usize)) -> Result<(), LabError> {
    valley.rouse_all();
    let start = time_of((day, pass));
    for (number, (camp, _)) in HOME.into_iter().enumerate() {
        let fields = [("name", "Ana Ruiz".into()), ("status", "alive".into())].into_iter().collect();
        let op = Op::Create { record: format!("{camp} {day} {pass}"), kind: Kind::Sighting, about: None, fields };
        valley.add_event(Event { t: start - Time::minutes(10), device: format!("{camp}-hub"), op })?;
        let (a, b) = (format!("truck-{}", (number + pass) % HOME.len()), camp.into());
        valley.add_contact(Contact { start, end: start + PASS + PASS, a, b, bits_per_s: RADIO_BITS_PER_S })?;
    }
    valley.run_until(start + Time::hours(4))
}

fn ask(valley: &mut Valley, device: DeviceId, request: Request) -> Result<Reply, LabError> {
    let response = valley.ask(device, request)?.ok_or(LabError::setup(format!("device {device} did not answer")))?;
    response.result.map_err(LabError::setup)
}

fn status(valley: &mut Valley, device: DeviceId) -> Result<Status, LabError> {
    match ask(valley, device, Request::Status)? {
        Reply::Status(status) => Ok(*status),
        _ => Err(LabError::setup("a device answered a question that it was not asked")),
    }
}

fn measure(valley: &mut Valley, day: i64, people: &[Sought], handheld_enrolment: u64) -> Result<Day, LabError> {
    let (mut waits, mut missed) = (Vec::new(), 0);
    for Sought { name, record } in people {
        let mut is_listed = |limit| {
            let reply =
                ask(valley, SHELTER, Request::Search(Search { name: name.clone(), limit, ..Search::default() }))?;
            Ok::<_, LabError>(
                matches!(reply, Reply::Found(found) if found.hits.iter().any(|hit| hit.record == *record)),
            )
        };
        let began = Instant::now();
        let is_on_first_page = is_listed(20)?;
        waits.push(began.elapsed());
        // Namesakes may fill the first page.
        missed += usize::from(!is_on_first_page && !is_listed(MAX_RESULTS)?);
    }
    waits.sort_unstable();
    let wait_ms = |percent: usize| waits.get(waits.len() * percent / 100).map_or(0.0, Duration::as_secs_f64) * 1e3;
    let (shelter, handheld) = (status(valley, SHELTER)?, status(valley, HANDHELD)?);
    Ok(Day {
        day,
        shelter_updates: shelter.entries,
        shelter_rows: shelter.disk.values().sum(),
        shelter_memory: valley.peak_memory_bytes(SHELTER)?,
        searches: waits.len(),
        missed,
        search_p50_ms: wait_ms(50),
        search_p99_ms: wait_ms(99),
        handheld_updates: handheld.entries,
        handheld_rows: handheld.disk.values().sum(),
        handheld_metadata: handheld.disk.get(METADATA).copied().unwrap_or(0),
        handheld_enrolment,
        handheld_memory: valley.peak_memory_bytes(HANDHELD)?,
    })
}
