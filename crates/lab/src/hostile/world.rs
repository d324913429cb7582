//! Draws a world: a few camps, bursts of writes to a few hot records with faults among them, and then healing.
//!
//! Steps in a burst are from microseconds to seconds apart, so that faults and cuts land inside exchanges.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Hardship, Trouble, hardship};

const NAMES: [&str; 6] = ["Ana_Ruiz", "Omar_Haddad", "Mei_Lin", "Kofi_Mensah", "Ivana_Horvat", "Tomas_Berg"];
/// In worlds with small disks.
const LONG_PROSE: u32 = 30_000;
const KINDS: [&str; 4] = ["person", "sighting", "roster", "supply"];

/// The worst that happens to a world's devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Harm {
    /// Only cut contacts, moves and small disks.
    None,
    /// Also crashes, power cuts, pauses and wrong clocks.
    Passing,
    /// Also 2 disks destroyed, wiped, rolled back or damaged, or devices revoked.
    TwoLosses,
    /// More such losses than the promise of survival covers. All the others still hold.
    ManyLosses,
}

/// Which worlds are drawn. What is not asked for, each seed picks for itself.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Draw {
    /// The worst that happens in them. Each seed picks for itself, unless given.
    #[arg(long)]
    pub harm: Option<Harm>,
    /// Give handhelds and drones 0.4 to 2 MB of disk in every world, and not just one in five.
    // It reaches full devices five times as often; how many more bugs that finds was not measured. It is off so that a
    // seed keeps its world. Turn it on after a change to room or eviction. See journal/blocked-slices.md.
    #[arg(long)]
    pub tiny_disks: bool,
    /// Heal for nine days, which is past every timer. Then play another burst, and heal again.
    // It finds what goes wrong only after days: with tiny disks, 1 of 1,500 worlds with many losses. It is off because
    // each world takes longer. Turn it on after a change to timers or to losses. See journal/carrying-on.md.
    #[arg(long)]
    pub aftermath: bool,
    /// Draw worlds of another kind: bursts of heavy writes on one camp's slow radio. No harm comes, unless given.
    // It finds late third copies, which other worlds rarely have. It is off because it draws nothing else. Turn it on
    // after a change to how a camp shares its radio. journal/three-disks-in-two-minutes.md has the counts.
    #[arg(long, conflicts_with_all = ["tiny_disks", "aftermath"])]
    pub crowded_radio: bool,
    /// Add partial range, devices that were enrolled late, vehicles that write, and devices that hang.
    // It tests repeaters and late certificates; how many more bugs that finds was not measured. It is off so that a seed
    // keeps its world. Turn it on after a change to links. See journal/bugs/sightings-stop-at-the-edge-of-a-camp.md.
    #[arg(long, conflicts_with = "crowded_radio")]
    pub patchy: bool,
    /// Draw worlds of two to four districts, whose vehicles keep to routes.
    // It is the only kind of world with cores. It is off so that a seed keeps its world. Turn it on after any change
    // to how districts exchange news. See journal/hostile-districts.md.
    #[arg(long, conflicts_with_all = ["crowded_radio", "patchy", "aftermath"])]
    pub districts: bool,
    /// The only trouble in worlds of several districts. Each seed picks one or more, unless given.
    #[arg(long, requires = "districts")]
    pub trouble: Option<Trouble>,
    /// Give every district three shelters or more, unless that is its trouble.
    // A smaller district sends its segments abroad for lasting copies, which can hide a fault in cores. It is off so
    // that a seed keeps its world. Try both after a change to cores. See journal/hostile-districts.md.
    #[arg(long, requires = "districts")]
    pub large: bool,
    /// Join one to three pairs of shelters by thin links, within a district or across a border.
    // Nothing else tests thin links under faults. It is off because each world takes longer. Turn it on after a change to
    // thin links or to cores. See journal/hostile-districts.md.
    #[arg(long, requires = "districts")]
    pub thin_links: bool,
    /// Add a headquarters and an empty standby, whose links come and go. The first may be wiped or lost.
    // Nothing else tests a headquarters under faults. It is off so that a seed keeps its world. Turn it on after a change to
    // links, to sealing or to cores. See journal/headquarters.md.
    #[arg(long, requires = "districts")]
    pub headquarters: bool,
    /// Have each shelter send for two records before the healing.
    // It tests asks across borders. It is off because a fetched body can hide one that routing failed to deliver. Try both
    // after a change to districts. See journal/hostile-districts.md.
    #[arg(long, requires = "districts")]
    pub fetches: bool,
    /// Add hardships that last for the whole world, such as nights, or drives as the only carrier.
    // It tests what a device holds, and its long waits. It is off so that a seed keeps its world. Turn it on after a
    // change to custody, repair, drives or timers. See journal/harsh-worlds.md.
    #[arg(long, conflicts_with = "crowded_radio")]
    pub harsh: bool,
    /// The only hardship in harsh worlds. Each seed picks one or more, unless given.
    #[arg(long, requires = "harsh")]
    pub hardship: Option<Hardship>,
    /// Add people whom shelters erase, and then undo or confirm that.
    // Nothing else tests erasure under faults. It is off so that a seed keeps its world. Turn it on after a change to how
    // texts are stored or checked. See journal/erasure.md.
    #[arg(long, conflicts_with = "crowded_radio")]
    pub erasures: bool,
    /// Add erasures that are both undone and confirmed, and meet drives, wipes, older disks and repairs.
    // It tests who may witness an erasure. It is off so that a seed keeps its world. Turn it on after a change to how
    // notices travel or are stored. See journal/witnessing-an-erasure.md.
    #[arg(long, conflicts_with = "crowded_radio")]
    pub crossed_undos: bool,
    /// Upgrade some of the devices to the next wire version, at the start or on the way.
    // It tests that an upgrade splits no fleet. It is off because most fleets run one release. Turn it on after a change to
    // links or to any format. See journal/mixed-versions.md.
    #[arg(long)]
    pub mixed_versions: bool,
}

pub(super) struct World {
    pub rng: ChaCha8Rng,
    pub story: String,
    pub harm: Harm,
    pub losses_left: u32,
    /// The most characters in a long value.
    prose: u32,
    pub camps: Vec<String>,
    /// Each device that is not gone, and where it is.
    pub devices: Vec<(String, Option<String>)>,
    /// Destroyed, and not yet declared lost.
    pub missed: Vec<String>,
    /// Each record's kind and subject. The first few are hot.
    pub records: Vec<(&'static str, Option<usize>)>,
    serial: u32,
    is_patchy: bool,
    /// In a patchy world, one handheld of each camp hears everyone, and comes to no harm. So each camp stays connected.
    bridges: Vec<String>,
    /// In a world of several districts, the stops of each carrier.
    routes: BTreeMap<String, Vec<String>>,
    hardships: Vec<Hardship>,
    most_shelters: usize,
    /// These two are never destroyed, so that there is something to heal with.
    pub spared_shelter: String,
    pub spared_truck: String,
    /// Yet to be destroyed, whatever else happens.
    doomed: Vec<String>,
    has_erasures: bool,
    has_crossed_undos: bool,
    /// A rollback puts back only a data folder.
    pub keeps_mementos: bool,
    /// How many people have been made for erasing.
    pub erasable: usize,
}

macro_rules! tell {
    ($world:expr, $($words:tt)*) => {{
        let line = format!($($words)*);
        $world.story += &(line + "\n");
    }};
}
pub(super) use tell;

/// The story of the world that this seed draws.
pub fn world(seed: u64, draw: Draw) -> String {
    if draw.mixed_versions {
        return super::upgrades::add_to(&world(seed, Draw { mixed_versions: false, ..draw }), seed);
    }
    let Draw { harm, tiny_disks, aftermath, crowded_radio, patchy, districts, .. } = draw;
    if crowded_radio {
        return super::crowded::world(seed, harm.unwrap_or(Harm::None));
    }
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let drawn = match rng.gen_range(0..10) {
        0 => Harm::None,
        1..4 => Harm::Passing,
        4..8 => Harm::TwoLosses,
        _ => Harm::ManyLosses,
    };
    let hardships = match draw.hardship {
        _ if !draw.harsh => Vec::new(),
        Some(only) => vec![only],
        None => hardship::draw(&mut rng),
    };
    let needs_losses = hardships.iter().any(|it| matches!(it, Hardship::DamagedCarriers | Hardship::FirstLost));
    let harm = harm.unwrap_or(if needs_losses { drawn.max(Harm::TwoLosses) } else { drawn });
    let losses_left = [0, 0, 2, 6][harm as usize];
    let story = format!("seed {seed}  # {harm:?}\n");
    let (camps, devices, missed, records, bridges, routes) = Default::default();
    let mut world = World {
        rng,
        story,
        harm,
        losses_left,
        prose: 1500,
        camps,
        devices,
        missed,
        records,
        serial: 0,
        is_patchy: patchy,
        bridges,
        routes,
        hardships,
        most_shelters: usize::MAX,
        spared_shelter: "s0".into(),
        spared_truck: "t0".into(),
        doomed: Vec::new(),
        has_erasures: draw.erasures,
        has_crossed_undos: draw.crossed_undos,
        keeps_mementos: draw.crossed_undos && seed.is_multiple_of(2),
        erasable: 0,
    };
    if world.keeps_mementos {
        tell!(world, "keeps-mementos");
    }
    if draw.harsh {
        world.begin_hardships();
    }
    if districts {
        return super::province::story(world, draw);
    }
    world.settle(tiny_disks);
    for _ in 0..world.rng.gen_range(4..16) {
        world.burst();
    }
    world.heal();
    if aftermath {
        world.losses_left = 0;
        tell!(world, "repeat 5\nheal\nend");
        world.burst();
        world.heal();
    }
    world.story
}

impl World {
    fn has(&self, hardship: Hardship) -> bool {
        self.hardships.contains(&hardship)
    }

    fn begin_hardships(&mut self) {
        tell!(self, "# {:?}", self.hardships);
        if self.has(Hardship::Nights) {
            tell!(self, "nights {}h 8h", self.pick(&[3, 11, 16]));
        }
        if self.has(Hardship::OnlyDrives) {
            tell!(self, "by-drive");
        }
        if self.has(Hardship::FewShelters) {
            self.most_shelters = self.rng.gen_range(1..=2);
        }
    }

    /// Another device of the same role is enrolled, to heal with.
    pub fn choose_the_doomed(&mut self) {
        if !self.has(Hardship::FirstLost) {
            return;
        }
        for letter in self.pick(&["s", "t", "st"]).chars().take(self.losses_left as usize) {
            self.losses_left -= 1;
            self.doomed.push(format!("{letter}0"));
            if letter == 't' {
                self.spared_truck = self.enrol('t', None);
            } else {
                let (other, camp) =
                    (self.device(|it, _| it.starts_with('s') && it != "s0"), self.pick(&self.camps.clone()));
                self.spared_shelter = other.unwrap_or_else(|| self.enrol('s', Some(&camp)));
            }
        }
    }

    pub fn has_room_for_a_shelter(&self) -> bool {
        self.devices.iter().filter(|(name, _)| name.starts_with('s')).count() < self.most_shelters
    }

    /// A handheld takes its place if the fleet may have no more shelters.
    pub fn enrol_shelter(&mut self, camp: &str) -> Option<String> {
        let has_room = self.has_room_for_a_shelter();
        Some(self.enrol(if has_room { 's' } else { 'h' }, Some(camp))).filter(|_| has_room)
    }

    /// As likely to be small as large.
    pub fn between(&mut self, least: f64, most: f64) -> u64 {
        self.rng.gen_range(least.ln()..most.ln()).exp() as u64
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).expect("there is always a choice").clone()
    }

    pub fn device(&mut self, suits: impl Fn(&str, Option<&str>) -> bool) -> Option<String> {
        let fit: Vec<_> = self.devices.iter().filter(|(name, camp)| suits(name, camp.as_deref())).collect();
        fit.choose(&mut self.rng).map(|(name, _)| name.clone())
    }

    /// Mostly someone in this camp.
    pub fn person(&mut self, camp: &str) -> String {
        if !self.bridges.is_empty() && self.rng.gen_bool(0.15) {
            return self.device(|name, _| name.starts_with(['t', 'd'])).unwrap_or(self.spared_truck.clone());
        }
        let anywhere = self.rng.gen_bool(0.15);
        self.device(|name, at| (anywhere || at == Some(camp)) && name.starts_with(['h', 's']))
            .unwrap_or(self.spared_shelter.clone())
    }

    pub fn enrol(&mut self, letter: char, camp: Option<&str>) -> String {
        let name = format!("{letter}{}", self.devices.iter().filter(|(name, _)| name.starts_with(letter)).count());
        tell!(self, "{} {name}", camp.map_or("alone".into(), |camp| format!("camp {camp}")));
        self.devices.push((name.clone(), camp.map(String::from)));
        name
    }

    pub fn route(&mut self, carrier: &str, stops: Vec<String>) {
        tell!(self, "route {carrier} {}", stops.join(" "));
        self.routes.insert(carrier.into(), stops);
    }

    pub fn choose_radios(&mut self) {
        for option in ["ragged", "careful"] {
            if self.rng.gen_bool(0.5) {
                tell!(self, "{option}");
            }
        }
        tell!(self, "latency {}us", self.between(100.0, 200_000.0));
        tell!(self, "radio {}", self.pick(&["250KB", "250KB", "30KB"]));
    }

    fn settle(&mut self, tiny_disks: bool) {
        self.choose_radios();
        for number in 0..self.rng.gen_range(1..=5) {
            let camp = format!("c{number}");
            let shelters = self.pick(&[0, 0, 0, 1, 1, 1, 1, 1, 1, 2]).max(u32::from(number == 0));
            let handhelds =
                self.pick(&[0, 1, 1, 2, 2, 3, 4, 6]).max(if number == 0 { 2 } else { u32::from(shelters == 0) });
            (0..shelters).for_each(|_| _ = self.enrol_shelter(&camp));
            (0..handhelds).for_each(|_| _ = self.enrol('h', Some(&camp)));
            self.camps.push(camp);
        }
        for letter in ['t', 'd', 't'].into_iter().take(self.rng.gen_range(1..=3)) {
            self.enrol(letter, None);
        }
        self.choose_the_doomed();
        self.equip(tiny_disks);
    }

    pub fn equip(&mut self, tiny_disks: bool) {
        if self.rng.gen_bool(0.2) || tiny_disks {
            self.prose = LONG_PROSE;
            for (name, _) in self.devices.clone().iter().filter(|(name, _)| name.starts_with(['h', 'd'])) {
                tell!(self, "capacity {}KB {name}", self.between(400.0, 2000.0));
            }
        }
        for _ in 0..self.pick(&[0, 0, 2, 4]) {
            let camp = self.pick(&self.camps.clone());
            self.create("existing", &camp);
        }
        if self.is_patchy {
            self.make_patchy();
        }
        tell!(self, "wait {}ms", self.between(1000.0, 120_000.0));
    }

    fn make_patchy(&mut self) {
        let others: Vec<_> = self.devices.iter().map(|(name, _)| name.clone()).collect();
        for camp in self.camps.clone() {
            self.enrol('h', Some(&camp));
            self.bridges.extend(self.devices.last().map(|(name, _)| name.clone()));
        }
        let odds = self.pick(&[0.1, 0.3, 0.7]);
        for (at, one) in others.iter().enumerate() {
            // On the road there is no bridge, so vehicles hear each other.
            for other in others[..at].iter().filter(|other| other.starts_with(['h', 's'])) {
                match self.rng.gen_bool(odds).then(|| self.rng.gen_range(0..4)) {
                    Some(0) => tell!(self, "deaf {one} {other}"),
                    Some(1) => tell!(self, "deaf {other} {one}"),
                    Some(_) => tell!(self, "apart {one} {other}"),
                    None => {}
                }
            }
            // The records that exist at the start come with no certificates.
            if !self.story.contains(&format!("existing {one} ")) && one.starts_with('h') && self.rng.gen_bool(0.2) {
                tell!(self, "late {one}");
            }
        }
    }

    pub fn burst(&mut self) {
        let mut camp = self.pick(&self.camps.clone());
        if self.has_erasures {
            super::erasures::advance(self, &camp);
        }
        if self.has_crossed_undos && self.rng.gen_bool(0.6) {
            super::erasures::cross_an_undo(self, &camp);
        }
        if self.prose == LONG_PROSE && self.rng.gen_bool(0.15) {
            self.glut(&camp);
        }
        let longest_gap = self.pick(&[1e5, 3e6, 3e7]);
        for _ in 0..self.rng.gen_range(3..20) {
            match self.rng.gen_range(0..100) {
                0..12 => self.create("create", &camp),
                12..15 => tell!(self, "submit {} {}", self.person(&camp), self.rng.gen_range(0..2)),
                15..42 => self.edit(&camp),
                42..64 => self.look(&camp),
                64..80 => self.meet(&camp),
                80..85 => self.walk(&camp),
                85..88 => camp = self.pick(&self.camps.clone()),
                88..95 if self.harm >= Harm::Passing => self.interrupt(&camp),
                95..99 if self.losses_left > 0 => self.destroy(&camp),
                _ => self.declare_lost(),
            }
            tell!(self, "wait {}us", self.between(100.0, longest_gap));
            if !self.doomed.is_empty() && self.rng.gen_bool(0.03) {
                let victim = self.doomed.remove(0);
                self.lose(victim);
            }
        }
        tell!(self, "wait {}s", self.between(1.0, 6.0 * 3600.0));
    }

    /// Enough bodies, or enough summaries, to fill a small disk.
    fn glut(&mut self, camp: &str) {
        self.serial += 1;
        let (device, serial, times) = (self.person(camp), self.serial, self.rng.gen_range(5..40));
        let bulk = self.pick(&[format!("text={}", self.text(LONG_PROSE.into())), "detail*200=~40".into()]);
        tell!(self, "repeat {times}\ncreate {device} g{serial}.$ sighting status=seen {bulk}\nwait 2s\nend");
    }

    fn text(&self, length: u64) -> String {
        format!("{}{length}", if self.has(Hardship::Noise) { '^' } else { '~' })
    }

    pub fn prose(&mut self) -> String {
        let length = self.between(f64::from(self.prose) / 20.0, self.prose.into());
        self.text(length)
    }

    fn hot_record(&mut self) -> Option<usize> {
        (!self.records.is_empty()).then(|| self.between(1.0, self.records.len() as f64 + 1.0) as usize - 1)
    }

    pub fn create(&mut self, verb: &str, camp: &str) {
        let (device, kind, name) = (self.person(camp), self.pick(&KINDS), self.pick(&NAMES));
        let subject = self.hot_record().filter(|_| verb == "create" && kind == "sighting");
        let mut fields = match kind {
            "roster" => format!("guest/0={name}"),
            "supply" => "quantity=1000".into(),
            _ => format!("name={name} status=missing"),
        };
        fields.extend(subject.map(|subject| format!(" about=r{subject}")));
        if self.rng.gen_bool(0.85) {
            fields += &format!(" text={}", self.prose());
        }
        tell!(self, "{verb} {device} r{} {kind} {fields}", self.records.len());
        self.records.push((kind, subject));
    }

    pub fn edit(&mut self, camp: &str) {
        let Some(record) = self.hot_record() else { return self.create("create", camp) };
        let device = self.person(camp);
        self.change(&device, record);
    }

    pub fn edit_on(&mut self, device: &str) {
        if let Some(record) = self.hot_record() {
            self.change(device, record);
        }
    }

    fn change(&mut self, device: &str, record: usize) {
        self.serial += 1;
        let (serial, guest) = (self.serial, self.rng.gen_range(0..3));
        let change = match (self.records[record].0, self.rng.gen_range(0..10)) {
            (_, 0..2) => format!("text={} round={serial}", self.prose()),
            ("supply", 2) => format!("quantity={}", serial * 1000),
            ("supply", _) => format!("quantity+={}", self.pick(&[-1, 1]) * self.rng.gen_range(1..500)),
            ("roster", 2..5) => format!("-guest/{guest}"),
            ("roster", _) => format!("guest/{guest}={}", self.pick(&NAMES)),
            (_, 2) => "-text".into(),
            (_, 3) => format!("name={}", self.pick(&NAMES)),
            (_, 4) => format!("notes={} status=noted_{serial}", self.prose()),
            _ => format!("status=seen_{serial}"),
        };
        tell!(self, "edit {device} r{record} {change}");
    }

    fn look(&mut self, camp: &str) {
        let Some(hot) = self.hot_record() else { return };
        let (device, any) = (self.person(camp), self.rng.gen_range(0..self.records.len()));
        let record = self.pick(&[hot, any]);
        match self.rng.gen_range(0..20) {
            0..4 => tell!(self, "search {device} {}", self.pick(&NAMES).replace('_', " ")),
            4..6 => tell!(self, "list {device} {}", self.pick(&KINDS)),
            6..9 => tell!(self, "fetch {device} r{record}"),
            9 => tell!(self, "release {device} r{record}"),
            _ => {
                tell!(self, "read {device} r{record}");
                if let Some(subject) = self.records[record].1 {
                    tell!(self, "wait 1s\nread {device} r{subject}");
                }
            }
        }
    }

    /// Mostly a vehicle passing the camp, but any device or camp may come in range of any other.
    fn meet(&mut self, camp: &str) {
        let routes = self.routes.clone();
        let serves = |name: &str| routes.get(name).is_none_or(|stops| stops.iter().any(|stop| stop == camp));
        let vehicle = self.device(|name, at| name.starts_with(['t', 'd']) && at.is_none() && serves(name));
        let vehicle = vehicle.unwrap_or(self.spared_truck.clone());
        let (a, b) = match self.rng.gen_range(0..12) {
            0 => (self.pick(&self.camps.clone()), camp.into()),
            1 => (self.device(|_, at| at != Some(camp)).unwrap_or(vehicle), camp.into()),
            2 => (self.device(|_, at| at.is_none()).unwrap_or_default(), vehicle),
            _ => (vehicle, camp.into()),
        };
        let (millis, bytes) = match self.rng.gen_bool(0.5) {
            true => (30_000, 7_500_000),
            false => (self.between(200.0, 30_000.0), self.between(100.0, 20.0 * f64::from(self.prose))),
        };
        if self.has(Hardship::OnlyDrives) {
            for side in [a, b] {
                let device = self.device(|name, at| name == side || at == Some(&side));
                tell!(self, "drive {}", device.unwrap_or_default());
            }
        } else if a != b {
            tell!(self, "meet {a} {b} {millis}ms {bytes}B");
        }
    }

    fn walk(&mut self, from: &str) {
        let arrives = self.rng.gen_bool(0.3);
        let bridges = self.bridges.clone();
        let walks = |name: &str, at: Option<&str>| {
            name.starts_with(['h', 'd'])
                && !bridges.iter().any(|bridge| bridge == name)
                && if arrives { at.is_none() } else { at == Some(from) }
        };
        let Some(walker) = self.device(walks) else { return };
        // A handheld on its own might never hear a vehicle.
        let to = Some(self.pick(&self.camps.clone())).filter(|_| arrives || self.is_patchy || self.rng.gen_bool(0.7));
        self.move_to(&walker, to);
    }

    pub fn move_to(&mut self, walker: &str, to: Option<String>) {
        tell!(self, "move {walker} {}", to.as_deref().unwrap_or_default());
        self.devices.iter_mut().filter(|(name, _)| *name == walker).for_each(|(_, camp)| camp.clone_from(&to));
    }

    /// Someone in the camp, or on the road.
    fn victim(&mut self, camp: &str) -> String {
        let bridges = self.bridges.clone();
        self.device(|name, at| at.is_none_or(|at| at == camp) && !bridges.iter().any(|bridge| bridge == name))
            .expect("the spared truck is on the road")
    }

    fn interrupt(&mut self, camp: &str) {
        match (self.victim(camp), self.pick(&["crash", "power", "power", "pause", "skew"])) {
            (victim, "skew") => tell!(self, "skew {victim} {}{}s", self.pick(&["", "-"]), self.between(10.0, 3e8)),
            (victim, "power" | "pause") if self.is_patchy => {
                tell!(self, "hang {victim} {}ms", self.between(1e3, 7.2e6))
            }
            (victim, fault) => tell!(self, "{fault} {victim} {}ms", self.between(10.0, 7.2e6)),
        }
    }

    fn destroy(&mut self, camp: &str) {
        self.losses_left -= 1;
        if self.has(Hardship::DamagedCarriers) {
            return self.damage_a_carrier(camp);
        }
        let victim = self.victim(camp);
        let is_spared = victim == self.spared_shelter
            || victim == self.spared_truck
            || self.doomed.contains(&victim)
            || self.devices.len() <= 4;
        match self.pick(&["lose", "lose", "lose", "wipe", "wipe", "rollback", "rollback", "flip", "truncate", "revoke"])
        {
            "lose" | "revoke" if is_spared => tell!(self, "wipe {victim} 1s"),
            "lose" => self.lose(victim),
            "revoke" => {
                tell!(self, "revoke {} {victim}", self.spared_shelter);
                self.devices.retain(|(name, _)| *name != victim);
            }
            fault => {
                // What it shows just before it loses its disk, it may well be asked for just after.
                let (record, span) = (self.hot_record(), self.between(10.0, 3e7));
                record.inspect(|record| tell!(self, "read {victim} r{record}\nwait 1s"));
                tell!(self, "{fault} {victim} {span}ms");
                record.inspect(|record| tell!(self, "wait 1ms\nread {victim} r{record}"));
            }
        }
    }

    fn lose(&mut self, victim: String) {
        tell!(self, "lose {victim}");
        self.devices.retain(|(name, _)| *name != victim);
        self.missed.push(victim);
    }

    fn damage_a_carrier(&mut self, camp: &str) {
        let victim = self.device(|name, at| name.starts_with(['t', 'd']) && at.is_none());
        let victim = victim.expect("the spared truck is on the road");
        match self.has(Hardship::OnlyDrives) {
            true => tell!(self, "drive {victim}"),
            false => tell!(self, "pass {victim} {camp}"),
        }
        tell!(self, "{} {victim} {}ms", self.pick(&["flip", "truncate"]), self.between(10.0, 3e7));
    }

    fn declare_lost(&mut self) {
        if let (Some(lost), Some(shelter)) = (self.missed.pop(), self.device(|name, _| name.starts_with('s'))) {
            tell!(self, "declare-lost {shelter} {lost}");
        }
    }

    pub fn declare_losses(&mut self) {
        for victim in std::mem::take(&mut self.doomed) {
            self.lose(victim);
        }
        tell!(self, "wait 9h");
        while !self.missed.is_empty() && self.rng.gen_bool(0.8) {
            self.declare_lost();
        }
    }

    fn heal(&mut self) {
        self.declare_losses();
        tell!(self, "heal");
    }
}
