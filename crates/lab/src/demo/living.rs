//! Keeps the demonstration's valley in step with the real clock, and does what its page asks.

use std::collections::VecDeque;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use floodline_api::{DeviceId, Reply, Request};
use floodline_ferry::Network;
use floodline_fleet::Role;
use floodline_node::Folder;
use parking_lot::Mutex;

use super::Options;
use super::ferrying::{self, Ferrying, Launch, SPARE_DRONE};
use super::holdings::Holdings;
use super::roads::{CAMPS_APART_KM, Driver};
use super::scene::{Control, Followed, Hold, Line, Member, Scene, Sighting};
use crate::scenario::{CampSpec, Contact, DeviceSpec, Fault, FaultKind, PASS, RADIO_BITS_PER_S, Recipe};
use crate::{LabError, Processes, Scenario, Settings, Time, Valley};

/// A device acts only when it is stepped, so this is also how long a person's request may wait.
const TICK: Duration = Duration::from_millis(10);
/// Disks are read in turn at this pace, to notice what people write, and at once after a pass.
const READ_A_DISK_EVERY: Duration = Duration::from_millis(400);
/// Long enough for a camp to choose its hub, or to share out what a pass has brought.
const SETTLE: Time = Time::minutes(1);
const HEADQUARTERS: &str = "headquarters";
/// The camp in which the first sighting is logged, by its order along the river.
const WRITERS_CAMP: usize = 2;
const LINK_BITS_PER_S: f64 = 100_000.0;
const MAX_SPEED: f64 = 10_000.0;
const MAX_LINES: usize = 60;
const MAX_SIGHTINGS: usize = 25;

pub struct Living {
    pub valley: Valley,
    pub members: Vec<Member>,
    pub holdings: Vec<Holdings>,
    pub followed: Option<Followed>,
    pub camps: Vec<String>,
    districts: Vec<String>,
    pub linked: Vec<String>,
    drivers: Vec<Driver>,
    ferrying: Ferrying,
    /// The valley's time zero, in seconds since 1970.
    began: i64,
    speed: f64,
    /// Devices whose disks are to be read, and from when.
    unread: VecDeque<(Time, usize)>,
    story: Vec<Line>,
    narrate: Box<dyn Fn(&Line) + Send>,
}

pub fn id(member: usize) -> DeviceId {
    DeviceId(member as u32 + 1)
}

impl Living {
    pub fn start(host: &Processes, options: &Options, narrate: Box<dyn Fn(&Line) + Send>) -> Result<Self, LabError> {
        let (writes_end, end) = (Time::hours(240), Time::hours(240));
        let (trucks, drones, probes) = (0, 0, 0);
        let recipe = Recipe {
            handhelds_a_camp: 4,
            trucks,
            drones,
            existing: 120,
            writes: 2400,
            probes,
            writes_end,
            end,
            ..Recipe::default()
        };
        let mut scenario = recipe.scenario("Demonstration");
        scenario.heading.start = jiff::Timestamp::now();
        let drivers = Driver::fleet(recipe.camps, options.districts);
        scenario.devices.extend(drivers.iter().map(|driver| DeviceSpec::usual(&driver.name, driver.role(), None)));
        scenario.devices.push(DeviceSpec::usual(SPARE_DRONE, Role::Drone, None));
        let along_the_river =
            |camp| CampSpec { camp: recipe.camp(camp), x_km: camp as f64 * CAMPS_APART_KM, y_km: 0.0, district: None };
        scenario.camps = (0..recipe.camps).map(along_the_river).collect();
        let settings = Settings { progress: options.progress.clone(), threads: 1, ..Settings::default() };
        if options.districts {
            divide(&recipe, &mut scenario);
        }
        let mut linked = Vec::new();
        if options.headquarters {
            scenario.headquarters.insert(scenario.devices.len());
            scenario.devices.push(DeviceSpec::usual(HEADQUARTERS, Role::Shelter, Some("Base".into())));
            linked.extend([WRITERS_CAMP, recipe.camps - 1].map(|camp| recipe.camp(camp)));
        }
        let mut valley = Valley::new(&scenario, host, settings)?;
        valley.run_until(SETTLE)?;
        for camp in &linked {
            let (start, end, a, b) = (SETTLE, Time::hours(24 * 365), camp.clone(), HEADQUARTERS.into());
            valley.add_contact(Contact { start, end, a, b, bits_per_s: LINK_BITS_PER_S })?;
        }

        let members = scenario.devices.into_iter().enumerate().map(|(index, spec)| member(host, index, spec));
        let members: Vec<Member> = members.collect::<Result<_, _>>()?;
        Ok(Self {
            valley,
            holdings: members.iter().map(|_| Holdings::default()).collect(),
            members,
            followed: None,
            camps: (0..recipe.camps).map(|camp| recipe.camp(camp)).collect(),
            districts: scenario.camps.into_iter().filter_map(|camp| camp.district).collect(),
            linked,
            drivers,
            ferrying: Ferrying::default(),
            began: scenario.heading.start.as_second(),
            speed: options.speed,
            unread: VecDeque::new(),
            story: Vec::new(),
            narrate,
        })
    }

    pub fn live(mut self, controls: &Receiver<Control>, scene: &Mutex<Scene>) -> Result<(), LabError> {
        self.obey(Control::Log { device: "alder-phone-2".into(), name: "Ana Ruiz".into() })?;
        let (mut ticked, mut read, mut turn) = (Instant::now(), Instant::now(), 0);
        loop {
            controls.try_iter().try_for_each(|control| self.obey(control))?;
            // If this computer cannot keep up, the valley slows down, and does not leap.
            let span = Time::from_seconds(ticked.elapsed().min(10 * TICK).as_secs_f64() * self.speed);
            ticked = Instant::now();
            self.advance(span.max(Time::millis(1)))?;
            if read.elapsed() >= READ_A_DISK_EVERY {
                (read, turn) = (Instant::now(), (turn + 1) % self.members.len());
                self.unread.push_front((Time::ZERO, turn));
            }
            let now = self.valley.now();
            // Waits are timed by these reads, so a shelter does not queue behind the other disks.
            while let Some(at) = self.unread.iter().position(|&(from, member)| from <= now && self.is_shelter(member))
                && let Some((_, shelter)) = self.unread.remove(at)
            {
                self.read_disk(shelter)?;
            }
            if let Some((_, member)) = self.unread.pop_front_if(|(from, _)| *from <= now) {
                self.read_disk(member)?;
            }
            *scene.lock() = self.scene();
            std::thread::sleep(TICK.saturating_sub(ticked.elapsed()));
        }
    }

    fn advance(&mut self, span: Time) -> Result<(), LabError> {
        let now = self.valley.now();
        for driver in 0..self.drivers.len() {
            for (start, camp) in self.drivers[driver].drive(now, span) {
                let (a, b) = (self.drivers[driver].name.clone(), self.camps[camp].clone());
                self.read_soon(start + PASS, |member| member.name == a || member.camp.as_ref() == Some(&b));
                self.valley.add_contact(Contact { start, end: start + PASS, a, b, bits_per_s: RADIO_BITS_PER_S })?;
            }
        }
        self.valley.rouse_all();
        self.valley.run_until(now + span)
    }

    pub fn read_soon(&mut self, after: Time, wanted: impl Fn(&Member) -> bool) {
        for member in (0..self.members.len()).filter(|&member| wanted(&self.members[member])) {
            self.unread.retain(|&(_, unread)| unread != member);
            self.unread.push_back((after + Time::seconds(5), member));
        }
    }

    fn read_disk(&mut self, member: usize) -> Result<(), LabError> {
        // Its store is erased only when the valley next moves, and a paused valley may not.
        if self.members[member].destroyed {
            return Ok(());
        }
        let holdings = &mut self.holdings[member];
        let mut earlier = None;
        self.valley
            .inspect(id(member), &mut |disk| earlier = Some(std::mem::replace(holdings, Holdings::read(disk))))?;
        if let Some(earlier) = earlier.filter(|_| self.is_shelter(member)) {
            self.time_arrivals(member, &earlier);
        }
        self.follow_to(member)
    }

    /// Notes the waits of the other camps' sightings that a shelter has gained since its disk was last read.
    fn time_arrivals(&mut self, shelter: usize, earlier: &Holdings) {
        for (record, (at, _)) in &self.holdings[shelter].sightings {
            let writer = self.members.get(record.writer.device.0 as usize - 1);
            let is_far = writer.is_some_and(|writer| writer.camp != self.members[shelter].camp);
            if is_far && at.0 >= self.began && !earlier.sightings.contains_key(record) {
                self.ferrying.note_arrival(Time::seconds(at.0 - self.began), self.valley.now());
            }
        }
    }

    fn launch_ferry(&mut self) -> Result<(), LabError> {
        let is_running_shelter = |&member: &usize| self.is_shelter(member) && !self.members[member].destroyed;
        let Some(shelter) = (0..self.members.len()).rfind(is_running_shelter) else { return Ok(()) };
        let Some(Reply::Overview(overview)) = self.ask(shelter, Request::Overview)? else { return Ok(()) };
        let desk = self.members[shelter].name.clone();
        match floodline_ferry::plan(&Network::from_overview(&overview), &ferrying::spare()) {
            Ok(plan) => {
                let (km, hours) = (plan.schedule.routes[0].km, plan.schedule.period_h);
                self.say(format!(
                    "{desk} plans a round of {km:.0} km every {hours:.1} hours, and {SPARE_DRONE} takes off."
                ));
                self.drivers.push(Driver::of_plan(SPARE_DRONE, &plan.schedule));
                self.ferrying.launch = Some(Launch { at: self.valley.now(), before: plan.before, after: plan.after });
            }
            Err(why) => self.say(format!("{desk} cannot plan a ferry: {why}.")),
        }
        Ok(())
    }

    fn obey(&mut self, control: Control) -> Result<(), LabError> {
        let named = |name: &str| self.members.iter().position(|member| member.name == name && !member.destroyed);
        match control {
            Control::Speed { speed } if speed.is_finite() => self.speed = speed.clamp(1.0, MAX_SPEED),
            Control::Stop { vehicle, stopped } => {
                if let Some(driver) = self.drivers.iter_mut().find(|it| it.name == vehicle && it.stopped != stopped) {
                    driver.stopped = stopped;
                    self.say(format!("{vehicle} {}.", if stopped { "has stopped" } else { "is on its way again" }));
                }
            }
            Control::Destroy { device } if let Some(member) = named(&device) => {
                self.say(format!("{device} is destroyed: its process is killed, and its store erased."));
                (self.members[member].destroyed, self.members[member].holds) = (true, Hold::Nothing);
                self.holdings[member] = Holdings::default();
                let t = self.valley.now();
                self.valley.add_fault(Fault { t, device, kind: FaultKind::Lose, span: Time::ZERO })?;
            }
            Control::Log { device, name } if let Some(member) = named(&device) => self.log_sighting(member, name)?,
            Control::Follow { record } => {
                if let Some(sighting) = self.sightings().into_iter().find(|sighting| sighting.record == record) {
                    self.say(format!("Following the sighting of {}, from {}.", sighting.name, sighting.writer));
                    self.follow(sighting);
                }
            }
            Control::Launch if self.ferrying.launch.is_none() => self.launch_ferry()?,
            Control::Speed { .. } | Control::Destroy { .. } | Control::Launch | Control::Log { .. } => {}
        }
        Ok(())
    }

    pub fn say(&mut self, text: String) {
        let line = Line { at: self.valley.now(), text };
        (self.narrate)(&line);
        self.story.push(line);
        self.story.drain(..self.story.len().saturating_sub(MAX_LINES));
    }

    fn sightings(&self) -> Vec<Sighting> {
        let mut all: Vec<_> = self.holdings.iter().flat_map(|holdings| &holdings.sightings).collect();
        all.sort_unstable_by_key(|&(record, (at, _))| std::cmp::Reverse((at, record)));
        all.dedup();
        let shown = all.into_iter().take(MAX_SIGHTINGS).filter_map(|(&record, (_, name))| {
            let writer = self.members.get(record.writer.device.0 as usize - 1)?.name.clone();
            Some(Sighting { record, name: name.clone(), writer })
        });
        shown.collect()
    }

    pub fn scene(&self) -> Scene {
        Scene {
            now: self.valley.now(),
            speed: self.speed,
            camps: self.camps.clone(),
            districts: self.districts.clone(),
            linked: self.linked.clone(),
            devices: self.members.clone(),
            vehicles: self.drivers.iter().map(Driver::shown).collect(),
            followed: self.followed.clone(),
            sightings: self.sightings(),
            story: self.story.clone(),
            ferrying: self.ferrying.clone(),
        }
    }

    pub fn is_shelter(&self, member: usize) -> bool {
        self.members[member].is_a_camps_shelter()
    }
}

/// The border is just below the middle camp.
fn divide(recipe: &Recipe, scenario: &mut Scenario) {
    let middle = recipe.camps / 2;
    for (number, camp) in scenario.camps.iter_mut().enumerate() {
        camp.district = Some(if number <= middle { "Upper Valley" } else { "Lower Valley" }.into());
    }
}

fn member(host: &Processes, index: usize, spec: DeviceSpec) -> Result<Member, LabError> {
    let path = host.folder(id(index));
    let folder = Folder::open(&path).map_err(LabError::in_file(&path))?;
    let address = folder.addresses().and_then(|addresses| addresses.api);
    let url = format!("http://{}", address.ok_or("its device has not started").map_err(LabError::in_file(&path))?);
    let token = folder.token().map_err(LabError::in_file(&path))?;
    let (name, role, camp, desk) = (spec.device, spec.role, spec.camp, format!("{url}/"));
    let is_headquarters = name == HEADQUARTERS;
    Ok(Member {
        is_headquarters,
        name,
        role,
        camp,
        url,
        desk,
        token,
        folder: path,
        destroyed: false,
        holds: Hold::Nothing,
    })
}
