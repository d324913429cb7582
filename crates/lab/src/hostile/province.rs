//! Draws a world of several districts. Vehicles keep to routes, and one kind of trouble or more strikes on the way.
//!
//! The bursts of writes and faults are those of the ordinary worlds.

use rand::Rng;
use rand::seq::SliceRandom;

use super::headquarters::Headquarters;
use super::world::{Draw, World, tell};

/// It is twice the longest timer, after which a text that is not lasting goes to every district.
const HEALING: &str = "20d";
/// Besides the trouble that a world is about, it has each of the others with these odds.
const ODDS_OF_MORE_TROUBLE: f64 = 0.12;

/// What makes a world of several districts hard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Trouble {
    /// Nothing beyond the usual bursts.
    Nothing,
    /// A district's first publisher is lost, wiped, rolled back or stolen at a border contact, with news to publish.
    Publisher,
    /// A district's only link fails for three days, and comes back between other camps.
    LinkFails,
    /// One district is reached only by phones that walk to and fro.
    OnlyPhones,
    /// One camp is served only by another district's vehicle.
    WrongSide,
    /// One camp makes most of the writes.
    BusyCamp,
    /// A quarter of the handhelds and vehicles change district.
    Migration,
    /// A camp that no other device has heard of opens halfway through.
    LateCamp,
    /// Districts have at most two shelters, and one has none.
    FewShelters,
}

#[derive(Default)]
struct District {
    /// The camps that its truck serves.
    camps: Vec<String>,
    truck: String,
    publisher: Option<String>,
    /// The district that it is linked to, and the devices that link them.
    link: Option<(usize, Vec<String>)>,
}

struct Province {
    world: World,
    troubles: Vec<Trouble>,
    is_large: bool,
    districts: Vec<District>,
    headquarters: Option<Headquarters>,
    /// The devices of the camp that has yet to open.
    latecomers: Vec<(String, Option<String>)>,
}

pub(super) fn story(mut world: World, draw: Draw) -> String {
    let Draw { trouble: only, large: is_large, tiny_disks, thin_links, fetches, headquarters, .. } = draw;
    let all = <Trouble as clap::ValueEnum>::value_variants();
    let mut troubles = vec![world.pick(all)];
    for &other in all {
        if world.rng.gen_bool(ODDS_OF_MORE_TROUBLE) && other != troubles[0] {
            troubles.push(other);
        }
    }
    let troubles = only.map_or(troubles, |only| vec![only]);
    tell!(world, "# {troubles:?}");
    let mut province =
        Province { world, troubles, is_large, districts: Vec::new(), headquarters: None, latecomers: Vec::new() };
    province.settle(tiny_disks);
    province.headquarters = headquarters.then(|| Headquarters::found(&mut province.world));
    province.live();
    for trouble in province.troubles.clone() {
        province.strike(trouble);
        province.live();
    }
    province.world.declare_losses();
    province.plan_routes();
    if fetches {
        province.send_for_records();
    }
    if let Some(headquarters) = province.headquarters.take() {
        headquarters.settle(&mut province.world);
    }
    tell!(province.world, "heal {HEALING}");
    if thin_links {
        province.lay_thin_links();
    }
    province.world.story
}

impl Province {
    fn has(&self, trouble: Trouble) -> bool {
        self.troubles.contains(&trouble)
    }

    fn settle(&mut self, tiny_disks: bool) {
        self.world.choose_radios();
        for number in 0..self.world.pick(&[2, 3, 3, 4]) {
            self.found_district(number);
        }
        for number in 1..self.districts.len() {
            let is_on_foot = number == 1 && self.has(Trouble::OnlyPhones);
            let (world, district) = (&mut self.world, &mut self.districts[number]);
            let carriers = match is_on_foot {
                true => (0..world.rng.gen_range(1..=3)).map(|_| world.enrol('h', Some(&district.camps[0]))).collect(),
                false => vec![world.enrol('t', None)],
            };
            if !is_on_foot && world.rng.gen_bool(0.5) {
                tell!(world, "border {}", carriers[0]);
            }
            district.link = Some((world.rng.gen_range(0..number), carriers));
        }
        if self.world.rng.gen_bool(0.3) {
            let drone = self.world.enrol('d', None);
            let stops: Vec<_> = self.world.camps.choose_multiple(&mut self.world.rng, 2).cloned().collect();
            self.world.route(&drone, stops);
        }
        if self.has(Trouble::WrongSide) {
            let camp = self.districts[1].camps.remove(self.world.rng.gen_range(0..2));
            self.districts[0].camps.push(camp);
        }
        self.world.choose_the_doomed();
        if self.has(Trouble::LateCamp) {
            let founders = self.world.devices.len();
            for letter in self.world.pick(&["s", "shh", "hhh"]).chars() {
                let letter = if self.world.has_room_for_a_shelter() { letter } else { 'h' };
                tell!(self.world, "late {}", self.world.enrol(letter, Some("new")));
            }
            self.latecomers = self.world.devices.split_off(founders);
        }
        self.world.equip(tiny_disks);
        self.plan_routes();
    }

    fn found_district(&mut self, number: usize) {
        // Founders that knew of fewer than three shelters would call a write lasting before the late camp had it.
        let has_three =
            (number == 0 && self.has(Trouble::LateCamp)) || (self.is_large && !self.has(Trouble::FewShelters));
        let fewest_camps = if has_three { 3 } else { 1 + usize::from(number == 1 && self.has(Trouble::WrongSide)) };
        let has_few = self.has(Trouble::FewShelters);
        let (world, mut district) = (&mut self.world, District::default());
        for at in 0..world.rng.gen_range(fewest_camps..=4) {
            let camp = format!("c{}", world.camps.len());
            let has_shelter = match (has_few, number, at) {
                (_, 0, 0) | (false, _, 0) => true,
                (true, 1, _) | (true, _, 2..) => has_three,
                _ => has_three || world.rng.gen_bool(0.7),
            };
            if has_shelter {
                district.publisher = district.publisher.or(world.enrol_shelter(&camp));
            }
            let fewest = if world.camps.is_empty() { 2 } else { u32::from(!has_shelter) };
            for _ in 0..world.pick(&[0, 1, 2, 2, 3]).max(fewest) {
                world.enrol('h', Some(&camp));
            }
            world.camps.push(camp.clone());
            district.camps.push(camp);
        }
        district.truck = world.enrol('t', None);
        let mapped = if world.rng.gen_bool(0.5) { &*district.truck } else { "" };
        tell!(world, "district v{number} {} {mapped}", district.camps.join(" "));
        self.districts.push(district);
    }

    /// Connects all the camps that still have somebody. The truck that is never lost stands in for lost carriers.
    fn plan_routes(&mut self) {
        let walkers: Vec<_> = self.districts.iter().flat_map(|it| &it.link).flat_map(|it| it.1.clone()).collect();
        let devices = self.world.devices.clone();
        let is_present = |device: &String| devices.iter().any(|(name, _)| name == device);
        let is_settled =
            |camp: &String| devices.iter().any(|(it, at)| at.as_ref() == Some(camp) && !walkers.contains(it));
        let beats = self.districts.iter().map(|it| it.camps.iter().filter(|camp| is_settled(camp)).cloned().collect());
        let beats: Vec<Vec<_>> = beats.collect();
        let spared = self.world.spared_truck.clone();
        let mut routes = vec![(spared.clone(), vec![])];
        for (number, district) in self.districts.iter().enumerate() {
            routes.push((district.truck.clone(), beats[number].clone()));
            if let Some((other, carriers)) = &district.link {
                let end = |beat: usize| beats[beat].choose(&mut self.world.rng).cloned().unwrap_or("c0".into());
                let ends = [number, *other].map(end);
                routes.extend(carriers.iter().map(|carrier| (carrier.clone(), ends.to_vec())));
            }
        }
        let (kept, orphaned): (Vec<_>, Vec<_>) =
            routes.into_iter().partition(|(it, _)| is_present(it) && *it != spared);
        self.world.route(&spared, orphaned.into_iter().flat_map(|(_, stops)| stops).collect());
        for (carrier, stops) in kept {
            self.world.route(&carrier, stops);
        }
    }

    /// Bursts of writes and faults, with the vehicles' rounds between them.
    fn live(&mut self) {
        for _ in 0..self.world.rng.gen_range(2..6) {
            if self.has(Trouble::BusyCamp) {
                self.rush(&self.districts[1].camps[0].clone());
            }
            if let Some(headquarters) = &mut self.headquarters {
                headquarters.flicker(&mut self.world);
            }
            self.world.burst();
            for _ in 0..self.world.pick(&[0, 1, 1, 2, 4]) {
                tell!(self.world, "round\nwait {}m", self.world.between(10.0, 900.0));
            }
            for phone in self.present('h') {
                tell!(self.world, "status {phone}");
            }
        }
    }

    fn present(&self, letter: char) -> Vec<String> {
        self.world.devices.iter().map(|(name, _)| name.clone()).filter(|name| name.starts_with(letter)).collect()
    }

    /// Each shelter sends for two records, which the healing must bring.
    fn send_for_records(&mut self) {
        let records = Vec::from_iter(0..self.world.records.len());
        for shelter in self.present('s') {
            for record in records.choose_multiple(&mut self.world.rng, 2) {
                tell!(self.world, "fetch {shelter} r{record}");
            }
        }
    }

    /// They are drawn last, so that the rest of the world is the same with them and without.
    fn lay_thin_links(&mut self) {
        let mut shelters = self.present('s');
        shelters.shuffle(&mut self.world.rng);
        for pair in shelters.windows(2).take(self.world.rng.gen_range(1..=3)) {
            tell!(self.world, "uplink {} {} {}B", pair[0], pair[1], self.world.pick(&[40, 150, 1200]));
        }
    }

    fn rush(&mut self, camp: &str) {
        for _ in 0..self.world.rng.gen_range(3..12) {
            self.world.create("create", camp);
            self.world.edit(camp);
            tell!(self.world, "wait {}ms", self.world.between(10.0, 10_000.0));
        }
    }

    fn strike(&mut self, trouble: Trouble) {
        match trouble {
            Trouble::Publisher => self.strike_publisher(),
            Trouble::LinkFails => {
                for carrier in self.districts[1].link.iter().flat_map(|(_, carriers)| carriers) {
                    self.world.route(carrier, Vec::new());
                }
                for _ in 0..6 {
                    self.world.burst();
                    tell!(self.world, "round\nwait 12h");
                }
                let other = if self.districts.get(2).is_some_and(|it| matches!(it.link, Some((0, _)))) { 2 } else { 0 };
                self.districts[1].link.iter_mut().for_each(|link| link.0 = other);
            }
            Trouble::Migration => self.migrate(),
            Trouble::LateCamp => {
                self.world.devices.append(&mut self.latecomers);
                self.world.camps.push("new".into());
                self.rush("new");
                self.districts.choose_mut(&mut self.world.rng).expect("there are several").camps.push("new".into());
            }
            _ => return,
        }
        self.plan_routes();
    }

    fn strike_publisher(&mut self) {
        let Some(publisher) = self.districts[1..].iter().find_map(|district| district.publisher.clone()) else {
            return;
        };
        let Some((_, Some(camp))) = self.world.devices.iter().find(|(name, _)| *name == publisher).cloned() else {
            return;
        };
        self.rush(&camp);
        let last = self.districts.last().and_then(|district| district.link.as_ref());
        let carrier = last.map(|(_, carriers)| &carriers[0]).filter(|it| it.starts_with('t'));
        let carrier = carrier.unwrap_or(&self.world.spared_truck).clone();
        let world = &mut self.world;
        tell!(world, "meet {carrier} {camp} 30s 7.5MB\nwait {}ms", world.between(5.0, 40_000.0));
        world.losses_left = world.losses_left.saturating_sub(1);
        match world.pick(&["lose", "wipe", "rollback", "steal"]) {
            "lose" | "steal" if publisher == world.spared_shelter => return tell!(world, "wipe {publisher} 1s"),
            "lose" => {
                tell!(world, "lose {publisher}");
                world.missed.push(publisher.clone());
            }
            "steal" => tell!(world, "revoke {} {publisher}", world.spared_shelter),
            fault => return tell!(world, "{fault} {publisher} {}ms", world.between(10.0, 1e8)),
        }
        world.devices.retain(|(name, _)| *name != publisher);
    }

    /// Those who move read and write just before they leave, and just after they arrive.
    fn migrate(&mut self) {
        for (name, from) in self.world.devices.clone() {
            let Some(from) = from.filter(|_| name.starts_with('h') && self.world.rng.gen_bool(0.4)) else { continue };
            let others = self.districts.iter().filter(|district| !district.camps.contains(&from));
            let to = self.world.pick(&others.flat_map(|district| district.camps.clone()).collect::<Vec<_>>());
            self.world.edit_on(&name);
            tell!(self.world, "wait {}ms", self.world.between(10.0, 600_000.0));
            self.world.move_to(&name, Some(to));
            self.world.edit_on(&name);
        }
        if self.world.rng.gen_bool(0.5) {
            let [first, second, ..] = &mut self.districts[..] else { unreachable!("there are two districts or more") };
            std::mem::swap(&mut first.truck, &mut second.truck);
        }
    }
}
