//! Small valleys of our own, for the tests and the demonstration.

use floodline_api::Kind;
use floodline_fleet::Role;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::words::{CAMPS, ITEMS, name, place, prose};
use super::{Contact, DeviceSpec, Event, Events, Heading, Move, Op, PASS, Probe, RADIO_BITS_PER_S, Scenario};
use crate::Time;

/// How long a walker stays at each end of the walk.
const VISIT: Time = Time::minutes(20);

/// Camps lie along a river. Each truck goes up and down its own stretch, and each drone round them all.
#[derive(Clone, Debug)]
pub struct Recipe {
    pub seed: u64,
    /// Every fifth, from the third on, has no laptop.
    pub camps: usize,
    pub handhelds_a_camp: usize,
    pub trucks: usize,
    pub drones: usize,
    /// If there are any, no vehicle serves the last camp and it has no laptop. They walk to the one before and back.
    pub walkers: usize,
    /// About how long a vehicle takes from one camp to the next.
    pub leg: Time,
    pub existing: usize,
    pub writes: usize,
    pub probes: usize,
    pub writes_end: Time,
    pub end: Time,
}

impl Default for Recipe {
    /// 35 devices, for two days of writes and four of quiet.
    fn default() -> Self {
        Self {
            seed: 1,
            camps: 5,
            handhelds_a_camp: 5,
            trucks: 4,
            drones: 2,
            walkers: 0,
            leg: Time::hours(5),
            existing: 1000,
            writes: 6000,
            probes: 50,
            writes_end: Time::hours(48),
            end: Time::hours(144),
        }
    }
}

struct Author<'a> {
    recipe: &'a Recipe,
    rng: ChaCha8Rng,
    scenario: Scenario,
    /// Each record's label, kind and camp.
    records: Vec<(String, Kind, usize)>,
}

impl Recipe {
    /// Only three camps have a laptop, so every body must cross the whole valley.
    pub fn walkers() -> Self {
        Self { walkers: 2, ..Self::default() }
    }

    pub fn scenario(&self, name: &str) -> Scenario {
        let heading = Heading {
            name: name.into(),
            about: format!("{self:?}"),
            writes_end: self.writes_end,
            end: self.end,
            camp_bits_per_s: RADIO_BITS_PER_S,
            ..Heading::default()
        };
        let scenario = Scenario { heading, ..Scenario::default() };
        let mut author = Author { recipe: self, rng: ChaCha8Rng::seed_from_u64(self.seed), scenario, records: vec![] };
        author.settle();
        author.route();
        author.write();
        author.scenario
    }

    pub fn camp(&self, index: usize) -> String {
        let name = CAMPS[index % CAMPS.len()];
        if index < CAMPS.len() { name.into() } else { format!("{name}{}", index / CAMPS.len() + 1) }
    }

    pub fn handheld(&self, camp: usize, number: usize) -> String {
        format!("{}-phone-{}", self.camp(camp).to_lowercase(), number + 1)
    }

    pub fn laptop(&self, camp: usize) -> Option<String> {
        (camp % 5 != 2 && camp < self.served()).then(|| format!("{}-laptop", self.camp(camp).to_lowercase()))
    }

    /// How many camps the vehicles serve.
    fn served(&self) -> usize {
        self.camps - usize::from(self.walkers > 0)
    }
}

impl Author<'_> {
    fn enrol(&mut self, device: String, role: Role, camp: Option<String>) {
        self.scenario.devices.push(DeviceSpec::usual(&device, role, camp));
    }

    fn settle(&mut self) {
        let recipe = self.recipe;
        for camp in 0..recipe.camps {
            if let Some(laptop) = recipe.laptop(camp) {
                self.enrol(laptop, Role::Shelter, Some(recipe.camp(camp)));
            }
            for number in 0..recipe.handhelds_a_camp {
                self.enrol(recipe.handheld(camp, number), Role::Handheld, Some(recipe.camp(camp)));
            }
        }
    }

    fn leg(&mut self) -> Time {
        Time::seconds((self.recipe.leg.as_seconds() * self.rng.gen_range(0.7..1.3)) as i64)
    }

    fn route(&mut self) {
        let (recipe, last) = (self.recipe, self.recipe.served() - 1);
        for truck in 0..recipe.trucks {
            let (first, end) = (truck * last / recipe.trucks, ((truck + 1) * last).div_ceil(recipe.trucks));
            self.drive(
                format!("truck-{}", truck + 1),
                Role::Truck,
                (first..=end).chain((first + 1..end).rev()).collect(),
            );
        }
        for drone in 0..recipe.drones {
            let mut round: Vec<usize> = (0..=last).collect();
            round.shuffle(&mut self.rng);
            self.drive(format!("drone-{}", drone + 1), Role::Drone, round);
        }
        for walker in 0..recipe.walkers.min(recipe.handhelds_a_camp) {
            let device = recipe.handheld(recipe.camps - 1, walker);
            let mut t = self.leg();
            while t < recipe.end {
                for (camp, stay) in [(last, VISIT), (recipe.camps - 1, self.leg())] {
                    self.scenario.moves.push(Move { t, device: device.clone(), camp: None });
                    t = t + Time(self.leg().0 / 2);
                    self.scenario.moves.push(Move { t, device: device.clone(), camp: Some(recipe.camp(camp)) });
                    t = t + stay;
                }
            }
        }
        self.scenario.contacts.sort_by_key(|contact| contact.start);
        self.scenario.moves.sort_by_key(|step| step.t);
    }

    fn drive(&mut self, vehicle: String, role: Role, round: Vec<usize>) {
        let mut start = Time::seconds(self.rng.gen_range(0..=self.recipe.leg.as_seconds() as i64));
        for &camp in round.iter().cycle() {
            let (end, a, b) = (start + PASS, vehicle.clone(), self.recipe.camp(camp));
            if end > self.recipe.end {
                break;
            }
            self.scenario.contacts.push(Contact { start, end, a, b, bits_per_s: RADIO_BITS_PER_S });
            start = end + self.leg();
        }
        self.enrol(vehicle, role, None);
    }

    fn write(&mut self) {
        let recipe = self.recipe;
        let mut events = Vec::new();
        for number in 0..recipe.existing.max(recipe.camps * 4) {
            let kind = [Kind::Person, Kind::Sighting, Kind::Roster, Kind::Supply][number / recipe.camps % 4];
            let (camp, t) = (number % recipe.camps, Time::seconds(-1));
            events.push(Event { t, device: self.someone(camp), op: self.create(kind, camp, None) });
        }
        let span = recipe.writes_end.0 / 1000;
        let mut times: Vec<Time> = (0..recipe.writes).map(|_| Time::millis(self.rng.gen_range(0..span))).collect();
        times.sort_unstable();
        let mut sightings = Vec::new();
        for t in times {
            let camp = self.rng.gen_range(0..recipe.camps);
            let (device, op) = (self.someone(camp), self.any_write(camp));
            if let Op::Create { kind: Kind::Sighting, record, fields, .. } = &op {
                let name = fields.to_map()["name"].as_str().unwrap_or_default().into();
                sightings.push(Probe {
                    t,
                    device: device.clone(),
                    record: record.clone(),
                    name,
                    open_at: String::new(),
                });
            }
            events.push(Event { t, device, op });
            let op = match self.rng.gen_range(0..10) {
                0 => Op::Search { name: name(&mut self.rng) },
                1 | 2 => Op::Read { record: self.busy(Kind::Person, camp) },
                _ => continue,
            };
            events.push(Event { t, device: self.someone(camp), op });
        }
        let laptops: Vec<String> = (0..recipe.camps).filter_map(|camp| recipe.laptop(camp)).collect();
        for probe in sightings.choose_multiple(&mut self.rng, recipe.probes) {
            let open_at = laptops.choose(&mut self.rng).expect("the first camp has a laptop").clone();
            self.scenario.probes.push(Probe { open_at, ..probe.clone() });
        }
        self.scenario.probes.sort_by_key(|probe| probe.t);
        self.scenario.events = Events::Listed(events);
    }

    fn someone(&mut self, camp: usize) -> String {
        let laptop = self.recipe.laptop(camp).filter(|_| self.rng.gen_bool(0.15));
        laptop.unwrap_or_else(|| self.recipe.handheld(camp, self.rng.gen_range(0..self.recipe.handhelds_a_camp)))
    }

    /// Mostly one of the camp's own, and an old one more often than a new one.
    fn busy(&mut self, kind: Kind, camp: usize) -> String {
        let camp = if self.rng.gen_bool(0.1) { self.rng.gen_range(0..self.recipe.camps) } else { camp };
        let from = (self.records.len() as f64 * self.rng.r#gen::<f64>().powi(3)) as usize;
        let mut onward = self.records[from..].iter().chain(&self.records);
        onward.find(|record| (record.1, record.2) == (kind, camp)).expect("each camp starts with every kind").0.clone()
    }

    fn any_write(&mut self, camp: usize) -> Op {
        let (kind, set, add) = match self.rng.gen_range(0..100) {
            0..12 => {
                let about = self.rng.gen_bool(0.3).then(|| self.busy(Kind::Person, camp));
                return self.create(Kind::Sighting, camp, about);
            }
            12..18 => return self.create(Kind::Person, camp, None),
            18..22 => (Kind::Person, vec![("status".into(), json!("alive")), self.place(camp)], vec![]),
            22..26 => (Kind::Person, vec![("latest".into(), prose(&mut self.rng, 2).into())], vec![]),
            26..55 => (Kind::Roster, vec![self.guest()], vec![]),
            _ => (Kind::Supply, vec![], vec![("quantity".into(), self.rng.gen_range(-20..=22))]),
        };
        Op::Edit { record: self.busy(kind, camp), set: set.into_iter().collect(), unset: Vec::new(), add }
    }

    fn create(&mut self, kind: Kind, camp: usize, about: Option<String>) -> Op {
        let rng = &mut self.rng;
        let mut fields = match kind {
            Kind::Person => json!({ "status": "missing", "description": prose(rng, 8) }),
            Kind::Sighting => {
                json!({ "status": if rng.gen_bool(0.85) { "alive" } else { "injured" }, "text": prose(rng, 8) })
            }
            Kind::Roster => json!({ "notes": prose(rng, 2) }),
            Kind::Supply => json!({ "item": ITEMS.choose(rng), "quantity": rng.gen_range(200..3000) }),
        };
        if matches!(kind, Kind::Person | Kind::Sighting) {
            fields["name"] = name(rng).into();
            fields["age"] = rng.gen_range(1..90).into();
            fields["sex"] = json!(["f", "m"].choose(rng));
        }
        let guests: Vec<_> = (0..if kind == Kind::Roster { 8 } else { 0 }).map(|_| self.guest()).collect();
        let fields =
            fields.as_object().cloned().unwrap_or_default().into_iter().chain(guests).chain([self.place(camp)]);
        let record = format!("r{}", self.records.len());
        self.records.push((record.clone(), kind, camp));
        Op::Create { record, kind, about, fields: fields.collect() }
    }

    fn place(&mut self, camp: usize) -> (String, Value) {
        ("place".into(), place(&mut self.rng, &self.recipe.camp(camp)).into())
    }

    fn guest(&mut self) -> (String, Value) {
        let bed = self.rng.gen_range(1..=60);
        (format!("guest/{bed}"), json!({ "name": name(&mut self.rng), "age": self.rng.gen_range(0..90), "bed": bed }))
    }
}
