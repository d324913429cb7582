//! Explains why summaries reached shelters later than they could have.
//!
//! At any moment, the places that hold a summary have an earliest possible path to a given shelter. When a contact on
//! that path fails to carry the summary, the earliest arrival slips, and that contact is charged with the slip. The
//! charges add up to the whole delay beyond the physical limit. A device that is down or lost takes part in no contact, as
//! in that limit. If a carrier has lost its copy, the carrier is charged, and not the contact.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};
use std::fmt;
use std::ops::Range;

use floodline_api::{DeviceId, Kind};
use floodline_check::history::{Fate, History, What};
use floodline_fleet::Role;
use rayon::prelude::*;

use crate::scenario::{Fault, FaultKind};
use crate::{Scenario, Time};

/// A contact that used this share of its bytes had no room left.
const FULL: f64 = 0.95;
/// How long after a contact, or after a move, its news may still be reaching a disk.
const SETTLING: Time = Time::minutes(1);
const NEVER: Time = Time(i64::MAX / 2);
/// The rows in each printed table.
const ROWS: usize = 14;

/// An index into `Network::places`. The devices come first, in order, and then the camps.
type PlaceNo = usize;

struct Place<'a> {
    name: &'a str,
    kind: &'static str,
    /// A camp's own, or those of the camps that a device meets.
    districts: BTreeSet<&'a str>,
    /// When a device is down.
    outages: Vec<Range<Time>>,
}

/// One direction of a contact, or of a move.
#[derive(Clone, Copy)]
struct Hop {
    from: PlaceNo,
    to: PlaceNo,
    start: Time,
    end: Time,
    /// The share of its bytes that was used.
    load: f64,
}

struct Network<'a> {
    places: Vec<Place<'a>>,
    numbers: HashMap<&'a str, PlaceNo>,
    hops_from: Vec<Vec<Hop>>,
}

/// When each place first had one summary on a disk: in any form, and as a core.
struct Travels {
    origin: PlaceNo,
    written: Time,
    held: Vec<Time>,
    as_core: Vec<Time>,
    /// When a device that had held it had no copy, as after its disk was wiped.
    gaps: BTreeMap<PlaceNo, Vec<Range<Time>>>,
}

/// A contact that did not carry a summary, and so delayed it.
struct Miss {
    at: Time,
    cost: Time,
    cause: String,
    link: String,
}

/// One summary's way to one shelter.
struct Journey {
    title: String,
    misses: Vec<Miss>,
}

/// The delays of a sample of journeys, the longest first.
pub struct Lateness(Vec<Journey>);

fn outage_of(fault: &Fault) -> Option<Range<Time>> {
    match fault.kind {
        FaultKind::Skew | FaultKind::Rollback => None,
        FaultKind::Lose => Some(fault.t..NEVER),
        _ => Some(fault.t..fault.t + fault.span),
    }
}

impl<'a> Network<'a> {
    fn new(scenario: &'a Scenario, contact_bytes: &[u64]) -> Self {
        let mut network = Self { places: Vec::new(), numbers: HashMap::new(), hops_from: Vec::new() };
        for spec in &scenario.devices {
            let device = network.place(&spec.device);
            network.places[device].kind = if spec.role.is_vehicle() { "vehicle" } else { "walker" };
        }
        let mut camps: Vec<_> =
            scenario.devices.iter().map(|it| it.camp.as_ref().map(|it| network.place(it))).collect();
        for fault in &scenario.faults {
            let device = network.place(&fault.device);
            network.places[device].outages.extend(outage_of(fault));
        }
        for (device, (spec, camp)) in scenario.devices.iter().zip(&camps).enumerate() {
            let is_lost = network.places[device].outages.iter().any(|outage| outage.end == NEVER);
            if let Some(camp) = camp.filter(|_| spec.role == Role::Shelter && !is_lost) {
                network.places[camp].kind = "shelter";
            }
        }
        for spec in &scenario.camps {
            let camp = network.place(&spec.camp);
            network.places[camp].districts.extend(spec.district.as_deref());
        }
        let own_districts: Vec<_> = network.places.iter().map(|place| place.districts.clone()).collect();
        for (contact, &bytes) in scenario.contacts.iter().zip(contact_bytes) {
            let (a, b, start, end) = (network.place(&contact.a), network.place(&contact.b), contact.start, contact.end);
            let load = 8.0 * bytes as f64 / (contact.bits_per_s * (end - start).as_seconds());
            for (from, to) in [(a, b), (b, a)] {
                network.add(Hop { from, to, start, end, load });
                if from < scenario.devices.len() {
                    network.places[from].districts.extend(own_districts.get(to).into_iter().flatten());
                }
            }
        }
        for step in &scenario.moves {
            let (device, new) = (network.place(&step.device), step.camp.as_ref().map(|camp| network.place(camp)));
            let old = std::mem::replace(&mut camps[device], new);
            for (from, to) in old.map(|old| (old, device)).into_iter().chain(new.map(|new| (device, new))) {
                network.add(Hop { from, to, start: step.t, end: step.t + Time(1), load: 0.0 });
            }
        }
        network
    }

    /// Adds the parts of a hop during which both its ends are up.
    fn add(&mut self, hop: Hop) {
        let mut parts = vec![hop];
        for outage in [hop.from, hop.to].iter().flat_map(|&end| &self.places[end].outages) {
            let around =
                |it: Hop| [Hop { end: it.end.min(outage.start), ..it }, Hop { start: it.start.max(outage.end), ..it }];
            parts = parts.into_iter().flat_map(around).filter(|part| part.start < part.end).collect();
        }
        self.hops_from[hop.from].extend(parts);
    }

    fn place(&mut self, name: &'a str) -> PlaceNo {
        *self.numbers.entry(name).or_insert_with(|| {
            self.places.push(Place {
                name,
                kind: "camp with no laptop",
                districts: BTreeSet::new(),
                outages: Vec::new(),
            });
            self.hops_from.push(Vec::new());
            self.places.len() - 1
        })
    }

    /// Follows about `count` of the sightings that were written between those times.
    fn travels(&self, history: &History, (first, last): (Time, Time), count: usize) -> Vec<Travels> {
        let time = |at: std::time::Duration| Time(at.as_micros() as i64);
        let index = |device: DeviceId| device.0 as usize - 1;
        let sightings = history.events.iter().filter(|event| (first..=last).contains(&time(event.at)));
        let sightings: Vec<_> = sightings
            .filter_map(|event| match &event.what {
                What::Wrote(write) if write.kind == Some(Kind::Sighting) && write.asked.is_some() => Some(write.id),
                _ => None,
            })
            .collect();
        let chosen = sightings.iter().step_by(sightings.len().div_ceil(count.max(1)).max(1));
        let numbers: HashMap<_, usize> = BTreeSet::from_iter(chosen).into_iter().zip(0..).collect();
        let rows = history.rows.iter().map(|row| row.iter().filter_map(|it| Some((*numbers.get(&it.id)?, it))));
        let rows: Vec<Vec<_>> = rows.map(Iterator::collect).collect();

        let never = vec![NEVER; self.places.len()];
        let (mut all, mut copies) = (BTreeMap::<usize, Travels>::new(), HashMap::<(usize, PlaceNo), u32>::new());
        let camp = |name: &Option<String>| self.numbers.get(name.as_deref()?).copied();
        let mut camps: Vec<_> = history.devices.iter().map(|device| camp(&device.camp)).collect();
        for event in &history.events {
            let (device, at) = (index(event.device), time(event.at));
            match &event.what {
                What::Befell(Fate::Moved(to)) => camps[device] = camp(to),
                // The next inspection lists all that is left as gained.
                What::Befell(Fate::DiskLost | Fate::Salvaged) => {
                    for (number, travels) in &mut all {
                        if copies.remove(&(*number, device)).is_some_and(|count| count > 0) {
                            travels.gaps.entry(device).or_default().push(at..NEVER);
                        }
                    }
                }
                What::Disk { gained, dropped, .. } => {
                    for &(number, piece) in gained.iter().flat_map(|&row| &rows[row as usize]) {
                        let origin = camps[device].unwrap_or(device);
                        let start = || Travels {
                            origin,
                            written: at,
                            held: never.clone(),
                            as_core: never.clone(),
                            gaps: BTreeMap::new(),
                        };
                        let travels = all.entry(number).or_insert_with(start);
                        *copies.entry((number, device)).or_default() += 1;
                        if let Some(gap) = travels.gaps.get_mut(&device).and_then(|gaps| gaps.last_mut()) {
                            gap.end = gap.end.min(at);
                        }
                        for place in [device, origin] {
                            travels.held[place] = travels.held[place].min(at);
                            if piece.in_edition {
                                travels.as_core[place] = travels.as_core[place].min(at);
                            }
                        }
                    }
                    for &(number, _) in dropped.iter().flat_map(|&row| &rows[row as usize]) {
                        let count = copies.entry((number, device)).or_default();
                        *count = count.saturating_sub(1);
                        if let Some(travels) = all.get_mut(&number).filter(|_| *count == 0) {
                            travels.gaps.entry(device).or_default().push(at..NEVER);
                        }
                    }
                }
                _ => {}
            }
        }
        all.into_values().collect()
    }

    /// The earliest arrival at `target` from the places that hold the summary at `now`, and the hops that achieve it.
    fn earliest(&self, held: &[Time], now: Time, target: PlaceNo) -> Option<(Time, Vec<Hop>)> {
        let mut best: Vec<_> = held.iter().map(|&since| (if since <= now { now } else { NEVER }, None)).collect();
        let mut queue: BinaryHeap<_> =
            (0..held.len()).filter(|&it| held[it] <= now).map(|it| Reverse((now, it))).collect();
        while let Some(Reverse((at, place))) = queue.pop() {
            if place == target {
                let mut path: Vec<Hop> = std::iter::successors(best[target].1, |hop: &Hop| best[hop.from].1).collect();
                path.reverse();
                return Some((at, path));
            }
            if at > best[place].0 {
                continue;
            }
            for hop in self.hops_from[place].iter().filter(|hop| hop.end > at) {
                let arrival = hop.start.max(at);
                if arrival < best[hop.to].0 {
                    best[hop.to] = (arrival, Some(*hop));
                    queue.push(Reverse((arrival, hop.to)));
                }
            }
        }
        None
    }

    fn journey(&self, travels: &Travels, target: PlaceNo, end: Time) -> Option<Journey> {
        let (limit, mut path) = self.earliest(&travels.held, travels.written, target)?;
        let (mut due, mut misses) = (limit, Vec::new());
        while let Some(&hop) = path.iter().find(|hop| travels.held[hop.to] > hop.end + SETTLING) {
            let slipped;
            (slipped, path) = self.earliest(&travels.held, hop.end, target).unwrap_or((end.max(due), Vec::new()));
            if slipped > due {
                let [from, to] = [hop.from, hop.to].map(|place| &self.places[place]);
                let (link, cause) = if travels.is_gone_during(hop) {
                    (from.name.to_owned(), format!("{} that no longer had it", from.kind))
                } else {
                    (format!("{} to {}", from.name, to.name), self.cause(travels, hop))
                };
                misses.push(Miss { at: hop.start, cost: slipped - due, cause, link });
                due = slipped;
            }
        }
        let (from, to) = (self.places[travels.origin].name, self.places[target].name);
        let (written, limit, due) = (travels.written.as_hours(), limit.as_hours(), due.as_hours());
        let title =
            format!("{from} to {to}: written at hour {written:.1}, possible at {limit:.1}, delayed to {due:.1}");
        Some(Journey { title, misses })
    }

    fn cause(&self, travels: &Travels, hop: Hop) -> String {
        let [from, to] = [hop.from, hop.to].map(|place| {
            let Place { kind, districts, .. } = &self.places[place];
            match districts.len() {
                0 => kind.to_string(),
                1 if *districts == self.places[travels.origin].districts => format!("home {kind}"),
                1 => format!("foreign {kind}"),
                _ => format!("border {kind}"),
            }
        });
        let form = if travels.as_core[hop.from] <= hop.end { "as a core" } else { "whole" };
        format!("{from} to {to}, {form}, {}", if hop.load >= FULL { "contact full" } else { "room to spare" })
    }
}

impl Travels {
    /// Whether the hop's sender had lost its copy before the hop began.
    fn is_gone_during(&self, hop: Hop) -> bool {
        self.gaps.get(&hop.from).is_some_and(|gaps| gaps.iter().any(|gap| gap.start <= hop.start && hop.end <= gap.end))
    }
}

impl Journey {
    fn hours_late(&self) -> f64 {
        self.misses.iter().map(|miss| miss.cost.as_hours()).sum()
    }
}

impl Lateness {
    /// Follows about that many sightings, from the hours of the probes, each to about that many shelters.
    pub fn explain(
        scenario: &Scenario,
        history: &History,
        contact_bytes: &[u64],
        sightings: usize,
        shelters: usize,
    ) -> Self {
        let network = Network::new(scenario, contact_bytes);
        let probed = || scenario.probes.iter().map(|probe| probe.t);
        let hours = (probed().min().unwrap_or_default(), probed().max().unwrap_or(NEVER) + SETTLING);
        let targets: Vec<_> = (0..network.places.len()).filter(|&it| network.places[it].kind == "shelter").collect();
        let step = targets.len().div_ceil(shelters.max(1)).max(1);
        let travels = network.travels(history, hours, sightings);
        let journeys = travels.par_iter().enumerate().flat_map_iter(|(number, travels)| {
            let targets = targets.iter().skip(number % step).step_by(step).filter(|&&target| target != travels.origin);
            targets.filter_map(|&target| network.journey(travels, target, scenario.heading.end))
        });
        let mut journeys: Vec<_> = journeys.collect();
        journeys.sort_by(|a, b| b.hours_late().total_cmp(&a.hours_late()));
        Self(journeys)
    }

    fn print_table(&self, f: &mut fmt::Formatter<'_>, heading: &str, key: fn(&Miss) -> &str) -> fmt::Result {
        let worst = self.0.len().div_ceil(10);
        let mut hours = BTreeMap::<&str, (f64, f64)>::new();
        for (rank, journey) in self.0.iter().enumerate() {
            for miss in &journey.misses {
                let row = hours.entry(key(miss)).or_default();
                row.0 += miss.cost.as_hours() / self.0.len() as f64;
                row.1 += if rank < worst { miss.cost.as_hours() / worst as f64 } else { 0.0 };
            }
        }
        let mut rows = Vec::from_iter(hours);
        rows.sort_by(|(_, a), (_, b)| (b.0 + b.1).total_cmp(&(a.0 + a.1)));
        let total = rows.iter().fold((0.0, 0.0), |sum, (_, row)| (sum.0 + row.0, sum.1 + row.1));
        writeln!(f, "\n     all  worst tenth  {heading}")?;
        rows.iter()
            .take(ROWS)
            .chain([&("in all", total)])
            .try_for_each(|(key, (all, worst))| writeln!(f, "{all:8.2} {worst:12.2}  {key}"))
    }
}

impl fmt::Display for Lateness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Mean hours lost by {} journeys of a sighting to a shelter", self.0.len())?;
        self.print_table(f, "by the kind of contact that did not carry it", |miss| &miss.cause)?;
        self.print_table(f, "by link", |miss| &miss.link)?;
        for percentile in [100, 99, 95, 90] {
            let Some(journey) = self.0.get(self.0.len() * (100 - percentile) / 100) else { break };
            writeln!(f, "\np{percentile}: {}", journey.title)?;
            for Miss { at, cost, cause, link } in &journey.misses {
                writeln!(f, "  hour {:6.1}  +{:5.1} h  {link}: {cause}", at.as_hours(), cost.as_hours())?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Settings, Simulator, Story, Valley, Witness};

    /// Each charge's link, hours and cause, after a sighting that is written in the north and those steps.
    fn charges(steps: &str) -> Vec<(String, Time, String)> {
        let start =
            "camp north s0 h0 h1\ncamp south s1\nalone t0 t1\nwait 1m\ncreate h0 ana sighting name=Ana\nwait 1h";
        let scenario = format!("{start}\n{steps}").parse::<Story>().unwrap().scenario;
        let witness = Witness::new(&scenario, &Simulator);
        let settings = Settings { observer: Some(witness.clone()), threads: 1, ..Settings::default() };
        let outcome = Valley::new(&scenario, &Simulator, settings).unwrap().finish().unwrap();

        let Lateness(journeys) = Lateness::explain(&scenario, &witness.history(), &outcome.contact_bytes, 10, 10);
        journeys.into_iter().flat_map(|it| it.misses).map(|it| (it.link, it.cost, it.cause)).collect()
    }

    #[test]
    fn the_delay_is_charged_to_the_pass_that_was_too_short() {
        let charges = charges("pass t0 north\nwait 1h\nmeet t0 south 30s 300B\nwait 5h\npass t0 south");
        assert_eq!(charges, [("t0 to south".into(), Time::hours(5), "vehicle to shelter, whole, contact full".into())]);
    }

    /// The truck `t0` suffers the `fault` on its way south, and `t1` follows five hours later.
    fn charges_after(fault: &str) -> Vec<(String, Time, String)> {
        charges(&format!(
            "pass t0 north\npass t1 north\n{fault}\nwait 1h\nmeet t0 south 30s 1MB\nwait 5h\npass t1 south"
        ))
    }

    #[test]
    fn nothing_is_charged_to_a_contact_whose_vehicle_was_down() {
        for fault in ["lose t0", "power t0 2h", "lose s1"] {
            assert_eq!(charges_after(fault), [], "{fault}");
        }
    }

    #[test]
    fn a_wiped_carrier_is_charged_in_place_of_its_contact() {
        assert_eq!(
            charges_after("wipe t0 1m"),
            [("t0".into(), Time::hours(5), "vehicle that no longer had it".into())]
        );
    }
}
