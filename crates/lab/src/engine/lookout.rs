//! Times the watched writes as a client would see them arrive.
//!
//! Looking for every write at every shelter all the time would cost more than the run. So each write
//! also spreads as a rumour, at infinite speed, and a device is asked about it only once the rumour is
//! there. That moment is the physical limit, and a write that is there before any link has opened is a leak.
//! A handheld is asked only when the answer can have changed, because each of its answers costs its hub a whole search.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Found, MAX_RESULTS, Reading, RecordId, RecordView, Reply, Request, Scope, Search};
use floodline_fleet::Role;

use super::client::Errand;
use super::island::{Island, Slot};
use super::split::Signal;
use super::station::{Due, Station};
use super::watches::ProbeWatch;
use crate::outcome::Arrival;
use crate::{Scenario, Time};

const FIRST_PAGE: u32 = 20;
/// Enough for most names' namesakes. If it is not, the search is made again for as many as there can be.
const FIRST_LIMIT: u32 = 60;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Read,
    Search {
        limit: u32,
    },
    Fetch,
    Open,
    SearchAtEnd {
        limit: u32,
    },
    /// Takes its place where the index is pooled.
    ReadAtEnd,
}

#[derive(Clone, Copy)]
pub struct Look {
    watch: usize,
    step: Step,
}

struct Awaited {
    next: Step,
    asking: bool,
    /// The rumour has only now come into range, so nothing can have brought the write.
    too_soon: bool,
}

/// Stands at every shelter, and at one handheld of each sampled camp that has none.
pub struct Lookout {
    pub at_shelter: bool,
    awaited: BTreeMap<usize, Awaited>,
    /// When something last happened that could bring news. Looks grow rarer from then on.
    stirred: Time,
    has_news: bool,
    next_sweep: Option<Time>,
}

impl Lookout {
    fn new(at_shelter: bool) -> Self {
        Self { at_shelter, awaited: BTreeMap::new(), stirred: Time::ZERO, has_news: false, next_sweep: None }
    }

    /// A read is cheaper than a search, but a handheld may know a name without its record.
    fn first_step(&self) -> Step {
        if self.at_shelter { Step::Read } else { Step::Search { limit: FIRST_LIMIT } }
    }
}

pub fn post(scenario: &Scenario, stations: &mut [Station]) {
    let shelters = scenario.devices.iter().filter(|spec| spec.role == Role::Shelter);
    let mut watched: BTreeSet<_> = shelters.map(|spec| &spec.camp).chain([&None]).collect();
    let faulty = scenario.faults.iter().map(|fault| &fault.device);
    let unsteady: BTreeSet<_> = faulty.chain(scenario.moves.iter().map(|step| &step.device)).collect();
    // The last of a camp's handhelds, since the first may be likelier to become its hub.
    for (spec, station) in scenario.devices.iter().zip(stations).rev() {
        if spec.role == Role::Shelter {
            station.lookout = Some(Lookout::new(true));
        } else if station.tally.is_pooled {
            // What a camp with no laptop finds depends on what its index has room for.
        } else if spec.role == Role::Handheld && !unsteady.contains(&spec.device) && watched.insert(&spec.camp) {
            station.lookout = Some(Lookout::new(false));
        }
    }
}

impl Island<'_> {
    pub fn start_rumour(&mut self, watch: usize) {
        self.signal(Signal::Rumour(watch));
        for slot in 0..self.stations.len() {
            if self.stations[slot].is_up() {
                self.stations[slot].rumours.grow_and_insert(watch);
                self.await_watch(slot, watch, false);
                self.stir(slot);
                self.pass_on_rumours(slot);
            }
        }
    }

    pub fn spread_rumours(&mut self) {
        let mut all = fixedbitset::FixedBitSet::new();
        self.stations.iter().filter(|station| station.is_up()).for_each(|station| all.union_with(&station.rumours));
        for slot in 0..self.stations.len() {
            if self.stations[slot].is_up() {
                self.hear_rumours(slot, &all, true);
            }
        }
    }

    pub fn hear_rumours(&mut self, slot: Slot, all: &fixedbitset::FixedBitSet, too_soon: bool) {
        let before = std::mem::replace(&mut self.stations[slot].rumours, all.clone());
        if self.stations[slot].lookout.is_some() {
            all.difference(&before).for_each(|watch| self.await_watch(slot, watch, too_soon));
            self.stir(slot);
        }
        self.pass_on_rumours(slot);
    }

    fn await_watch(&mut self, slot: Slot, watch: usize, too_soon: bool) {
        let station = &mut self.stations[slot];
        let is_probe = self.shared.watches[watch].probe.is_some();
        if let Some(lookout) = station.lookout.as_mut().filter(|lookout| lookout.at_shelter || is_probe) {
            let too_soon = too_soon && lookout.at_shelter;
            lookout.awaited.insert(watch, Awaited { next: lookout.first_step(), asking: false, too_soon });
            lookout.has_news = true;
            station.tally.arrivals.insert(watch, Arrival::possible_at(self.now));
        }
    }

    fn stir(&mut self, slot: Slot) {
        if let Some(lookout) = self.stations[slot].lookout.as_mut().filter(|lookout| !lookout.awaited.is_empty()) {
            (lookout.stirred, lookout.next_sweep) = (self.now, Some(self.now));
            self.schedule(self.now, slot, Due::Sweep);
        }
    }

    /// What that device would answer may have changed. A handheld's answers come from whoever is its hub.
    pub fn note_news(&mut self, slot: Slot) {
        for (at, station) in self.stations.iter_mut().enumerate() {
            if let Some(lookout) = station.lookout.as_mut().filter(|lookout| at == slot || !lookout.at_shelter) {
                lookout.has_news = true;
            }
        }
    }

    /// The device has started again, and may have forgotten what it was asked for.
    pub fn ask_again_for_opens(&mut self, slot: Slot) {
        self.note_news(slot);
        let awaited = self.stations[slot].lookout.iter_mut().flat_map(|lookout| lookout.awaited.values_mut());
        awaited.filter(|awaited| awaited.next == Step::Open).for_each(|awaited| awaited.next = Step::Fetch);
    }

    pub fn sweep(&mut self, slot: Slot) {
        let (now, station) = (self.now, &mut self.stations[slot]);
        let is_up = station.is_up();
        let Some(lookout) = station.lookout.as_mut().filter(|lookout| lookout.next_sweep == Some(now)) else { return };
        if !is_up || lookout.awaited.is_empty() {
            lookout.next_sweep = None;
            return;
        }
        let has_news = std::mem::take(&mut lookout.has_news);
        let at_shelter = lookout.at_shelter;
        let is_due =
            |it: &Awaited| !it.asking && (has_news || (at_shelter && matches!(it.next, Step::Fetch | Step::Open)));
        let due = lookout.awaited.iter().filter(|(_, awaited)| is_due(awaited));
        let mut looks: Vec<Look> = due.map(|(&watch, awaited)| Look { watch, step: awaited.next }).collect();
        let since = now - lookout.stirred;
        let next = now
            + match lookout.at_shelter {
                true => Time(since.0 / 3).clamp(Time::seconds(1), Time::hours(1)),
                // Every look is a whole search here, and an overloaded valley has hundreds waiting.
                false => Time(since.0 * 8).clamp(Time::seconds(45), Time::hours(4)),
            };
        lookout.next_sweep = Some(next);
        self.schedule(next, slot, Due::Sweep);
        looks.retain(|look| at_shelter || self.could_be_listed(self.record_of(look.watch)));
        looks.into_iter().for_each(|look| self.look(slot, look));
    }

    /// Whether anybody here could list the record for a handheld. A vehicle lists only what its own crew has written.
    fn could_be_listed(&self, record: RecordId) -> bool {
        self.stations.iter().any(|station| {
            station.id() == record.writer.device
                || (!self.shared.geography.roles[station.index].is_vehicle() && station.device.may_have(record))
        })
    }

    /// At the scenario's end, for each probe that was found here.
    pub fn search_again(&mut self, slot: Slot) {
        let arrivals = self.stations[slot].tally.arrivals.iter().filter(|(_, arrival)| arrival.rank.is_some());
        let is_pooled = self.stations[slot].tally.is_pooled;
        let step = if is_pooled { Step::ReadAtEnd } else { Step::SearchAtEnd { limit: FIRST_LIMIT } };
        for watch in arrivals.map(|(&watch, _)| watch).collect::<Vec<_>>() {
            self.look(slot, Look { watch, step });
        }
    }

    fn record_of(&self, watch: usize) -> RecordId {
        let label = self.shared.labels.known(&self.shared.watches[watch].label);
        if let Some(split) = &self.shared.split {
            // A rumour that came by way of a third host can outrun the record's id.
            let _ = split.mesh.learn_until(&self.shared.labels, || label.is_decided());
        }
        label.id().expect("a rumour starts once its write is made")
    }

    fn look(&mut self, slot: Slot, look: Look) {
        let request = match look.step {
            Step::Read | Step::Open | Step::ReadAtEnd => Request::Read(self.record_of(look.watch)),
            Step::Fetch => Request::Fetch(self.record_of(look.watch)),
            Step::Search { limit } | Step::SearchAtEnd { limit } => {
                let probe = self.shared.watches[look.watch].probe.as_ref().expect("only probes are searched for");
                Request::Search(Search { name: probe.typed.clone(), limit, send_out: false, ..Search::default() })
            }
        };
        if let Some(awaited) = self.stations[slot].lookout.as_mut().and_then(|it| it.awaited.get_mut(&look.watch)) {
            awaited.asking = true;
        }
        self.measure(slot, Errand::Look(look), request);
    }

    pub fn look_answered(&mut self, slot: Slot, look: Look, reply: Option<Reply>) {
        let (now, watch, record) = (self.now, &self.shared.watches[look.watch], self.record_of(look.watch));
        let station = &mut self.stations[slot];
        let (Some(lookout), Some(arrival)) = (&mut station.lookout, station.tally.arrivals.get_mut(&look.watch)) else {
            return;
        };
        let mut too_soon = false;
        if let Some(awaited) = lookout.awaited.get_mut(&look.watch) {
            awaited.asking = false;
            too_soon = std::mem::take(&mut awaited.too_soon) && now == arrival.possible;
        }
        let (mut then, mut found_at_rank) = (None, None);
        match (look.step, reply, &watch.probe) {
            (Step::Read, Some(Reply::Reading(reading)), probe) => {
                let own = reading.view().filter(|view| view.copy_of.is_none() && view.kind.is_some());
                if own.is_some_and(|view| view.version.updates >= watch.updates) {
                    arrival.leaked |= too_soon;
                    match probe {
                        Some(probe) if station.tally.is_pooled => {
                            found_at_rank = own.is_some_and(|view| is_shown(view, probe)).then_some(0);
                        }
                        Some(_) => then = Some(Step::Search { limit: FIRST_LIMIT }),
                        None => {
                            arrival.found = Some(now);
                            lookout.awaited.remove(&look.watch);
                        }
                    }
                }
            }
            (Step::Search { limit }, Some(Reply::Found(found)), Some(probe)) => {
                found_at_rank = rank(&found, record, probe, lookout.at_shelter);
                if found_at_rank.is_none() {
                    // It has no hub just now, so this says nothing of what its camp has.
                    lookout.has_news |= found.coverage.scope == Scope::OwnRecords;
                    then = wider(&found, probe, limit).map(|limit| Step::Search { limit });
                }
            }
            (Step::ReadAtEnd, Some(Reply::Reading(reading)), Some(probe)) => {
                arrival.at_end = reading.view().is_some_and(|view| is_shown(view, probe));
            }
            (Step::SearchAtEnd { limit }, Some(Reply::Found(found)), Some(probe)) => {
                arrival.at_end = rank(&found, record, probe, lookout.at_shelter).is_some();
                then = wider(&found, probe, limit).filter(|_| !arrival.at_end).map(|limit| Step::SearchAtEnd { limit });
            }
            (Step::Fetch | Step::Open, Some(Reply::Reading(reading)), Some(probe)) => match &reading {
                Reading::Whole(view) if probe.fields.keys().all(|field| is_right(view, probe, field)) => {
                    arrival.opened = Some(now);
                    lookout.awaited.remove(&look.watch);
                }
                _ => drop(lookout.awaited.entry(look.watch).and_modify(|awaited| awaited.next = Step::Open)),
            },
            // Refused or unanswered: it says nothing of whether the write is there.
            _ => lookout.has_news = true,
        }
        if found_at_rank.is_some() {
            (arrival.found, arrival.rank) = (Some(now), found_at_rank);
            lookout.awaited.remove(&look.watch);
            if watch.probe.as_ref().is_some_and(|probe| probe.open_at == station.index) {
                lookout.awaited.insert(look.watch, Awaited { next: Step::Fetch, asking: false, too_soon });
                then = Some(Step::Fetch);
            }
        }
        if let Some(step) = then {
            self.look(slot, Look { step, ..look });
        }
    }
}

/// The value that was written, unless a later edit has replaced it.
fn is_right(view: &RecordView, probe: &ProbeWatch, field: &str) -> bool {
    let edited = || view.version.updates > 1 && view.fields.get(field).is_none_or(|it| it[0].by != Some(view.id));
    view.value(field) == probe.fields.get(field) || edited()
}

/// From the device's own index, with its status and place.
fn is_shown(view: &RecordView, probe: &ProbeWatch) -> bool {
    view.copy_of.is_none() && is_right(view, probe, "status") && is_right(view, probe, "place")
}

fn strangers(hits: &[floodline_api::Hit], probe: &ProbeWatch) -> u32 {
    let name = probe.fields.get("name").and_then(|name| name.as_str());
    hits.iter().filter(|hit| Some(&*hit.name) != name).count() as u32
}

/// One more than the results ahead of the probe that are not its exact namesakes, if it is on the first page.
fn rank(found: &Found, record: RecordId, probe: &ProbeWatch, at_shelter: bool) -> Option<u32> {
    let position = found.hits.iter().position(|hit| hit.record == record && hit.field == "name")?;
    let view = found.hits[position].summary.as_ref().filter(|_| found.coverage.copy_of.is_none());
    let shown = view.is_some_and(|view| is_shown(view, probe));
    Some(1 + strangers(&found.hits[..position], probe)).filter(|&rank| rank <= FIRST_PAGE && (shown || !at_shelter))
}

/// A greater limit, if namesakes crowded the first page out of these results.
fn wider(found: &Found, probe: &ProbeWatch, limit: u32) -> Option<u32> {
    let crowded = found.hits.len() >= limit as usize && strangers(&found.hits, probe) < FIRST_PAGE;
    (crowded && limit < MAX_RESULTS).then_some((limit * 6).min(MAX_RESULTS))
}
