//! A run in a page of figures.

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::Role;
use serde::{Deserialize, Serialize};

use super::{Arrival, Outcome, ShortPasses, Sort, Watched, Write};
use crate::Time;
use crate::scenario::DeviceSpec;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub scenario: String,
    pub writes: u64,
    #[serde(default)]
    pub writes_a_day: f64,
    pub lookups: u64,
    pub mishaps: BTreeMap<String, u64>,
    pub refused_carries: u64,
    pub leaks: u64,
    /// At shelters that were out of range of the write.
    pub find: BTreeMap<Sort, Timing>,
    /// Of the probes, at the shelters of each district. A pooled percentile can hide a district that is starved.
    #[serde(default)]
    pub find_by_district: BTreeMap<String, Timing>,
    /// Of the probes, at one handheld in each camp with no shelter.
    pub find_without_laptop: Timing,
    pub open: Waits,
    /// Until the writer's device said so, for every write of every device that was not lost.
    pub custodied: Waits,
    pub lasting: Waits,
    /// By the disks' own rows, for every body that was sealed to travel. Only the simulator measures these.
    pub body_outside_camp: Option<Waits>,
    pub body_at_three_shelters: Option<Waits>,
    pub contacts: usize,
    pub contact_bytes: u64,
    pub camp_bytes: u64,
    /// What the devices say that the contacts' bytes were for.
    pub contact_bytes_by_use: BTreeMap<String, u64>,
    /// All of the contacts' bytes but those of bodies, pushed or not, for each update that a contact brought as news.
    pub flooded_bytes_an_update: f64,
    #[serde(default)]
    pub short_passes: Option<ShortPasses>,
    pub disk: BTreeMap<Role, DiskByRole>,
    pub steps: u64,
    /// The shelters at which a find was timed by a read and not by a search, because their indexes were pooled.
    #[serde(default)]
    pub pooled_shelters: usize,
    /// The seconds that the busiest device of each role was charged for computing, if any was.
    #[serde(default)]
    pub most_computing_s: BTreeMap<Role, f64>,
}

/// In hours. What never happened counts as waiting for ever, which is written as null.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub count: usize,
    pub never: usize,
    pub p50: Option<f64>,
    pub p95: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
    /// Each percentile from the first, as far as they ever ended.
    #[serde(default)]
    pub by_percent: Vec<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub measured: Waits,
    pub limit: Waits,
    /// Each find's own delay, from its limit.
    #[serde(default)]
    pub late: Waits,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskByRole {
    #[serde(default)]
    pub capacity_bytes: u64,
    pub peak_bytes: u64,
    /// The most that one device spends on bookkeeping at the end.
    #[serde(default)]
    pub bookkeeping_bytes: u64,
    /// Of the fullest device, at each hour.
    pub hourly_max_bytes: Vec<u64>,
    pub hourly_mean_bytes: Vec<u64>,
}

impl FromIterator<Option<Time>> for Waits {
    fn from_iter<I: IntoIterator<Item = Option<Time>>>(waits: I) -> Self {
        let mut count = 0;
        let mut ended: Vec<Time> = waits.into_iter().inspect(|_| count += 1).flatten().collect();
        ended.sort_unstable();
        let at = |percent: usize| Some(ended.get(usize::div_ceil(count * percent, 100).checked_sub(1)?)?.as_hours());
        let by_percent = (1..=100).map_while(at).collect();
        Self { count, never: count - ended.len(), p50: at(50), p95: at(95), p99: at(99), max: at(100), by_percent }
    }
}

fn is_shelter(spec: &DeviceSpec) -> bool {
    spec.role == Role::Shelter
}

impl Outcome {
    pub fn summary(&self) -> Summary {
        let standing: u64 = self.standing_contacts.iter().map(|&contact| self.contact_bytes[contact]).sum();
        let mut summary = Summary {
            scenario: self.heading.name.clone(),
            contacts: self.contact_bytes.len() - self.standing_contacts.len(),
            contact_bytes: self.contact_bytes.iter().sum::<u64>() - standing,
            camp_bytes: self.camp_bytes + standing,
            find_without_laptop: self.timing(|spec| spec.role == Role::Handheld, Sort::Probe),
            find_by_district: self.find_by_district(),
            custodied: self.stage_waits(|write| write.custodied),
            lasting: self.stage_waits(|write| write.lasting),
            disk: self.devices.iter().map(|spec| (spec.role, DiskByRole::default())).collect(),
            ..Summary::default()
        };
        (summary.body_outside_camp, summary.body_at_three_shelters) = self.spread.clone().unzip();
        let probes = self.watched.iter().filter(|watched| watched.sort == Sort::Probe).count();
        let opens = self.arrivals(is_shelter).filter_map(|(watched, at)| Some(at.opened? - watched.written));
        summary.open = opens.map(Some).chain(std::iter::repeat(None)).take(probes).collect();
        for watched in &self.watched {
            summary.find.entry(watched.sort).or_insert_with(|| self.timing(is_shelter, watched.sort));
        }
        summary.disk.iter_mut().for_each(|(role, disk)| *disk = self.disk(*role));
        let mut news = 0;
        for (spec, tally) in self.devices.iter().zip(&self.tallies) {
            summary.pooled_shelters += usize::from(is_shelter(spec) && tally.is_pooled);
            if tally.computed > Time::ZERO {
                let most = summary.most_computing_s.entry(spec.role).or_default();
                *most = most.max(tally.computed.as_seconds());
            }
            summary.writes += tally.writes.len() as u64;
            summary.lookups += tally.lookups;
            summary.refused_carries += tally.refused_carries;
            summary.steps += tally.steps;
            summary.leaks += tally.arrivals.values().filter(|arrival| arrival.leaked).count() as u64;
            for (mishap, count) in &tally.mishaps {
                *summary.mishaps.entry(mishap.clone()).or_default() += count;
            }
            for traffic in &tally.contact_traffic {
                news += traffic.updates;
                for (purpose, bytes) in traffic.by_purpose() {
                    *summary.contact_bytes_by_use.entry(purpose.into()).or_default() += bytes;
                }
            }
        }
        summary.writes_a_day = summary.writes as f64 * 24.0 / self.heading.writes_end.max(Time::seconds(1)).as_hours();
        let bodies: u64 = ["bodies", "pushed"].iter().filter_map(|&it| summary.contact_bytes_by_use.get(it)).sum();
        summary.flooded_bytes_an_update = (summary.carried_bytes() - bodies) as f64 / news.max(1) as f64;
        summary.short_passes = self.short_passes(&summary);
        summary
    }

    fn arrivals(&self, is_wanted: impl Fn(&DeviceSpec) -> bool) -> impl Iterator<Item = (&Watched, &Arrival)> {
        let tallies = self.devices.iter().zip(&self.tallies).filter(move |(spec, it)| is_wanted(spec) && !it.lost);
        tallies.flat_map(|(_, tally)| &tally.arrivals).map(|(&watch, arrival)| (&self.watched[watch], arrival))
    }

    fn find_by_district(&self) -> BTreeMap<String, Timing> {
        let mut camps: BTreeMap<&String, BTreeSet<&String>> = BTreeMap::new();
        for (district, camp) in self.camps.iter().filter_map(|spec| Some((spec.district.as_ref()?, &spec.camp))) {
            camps.entry(district).or_default().insert(camp);
        }
        let timing = |(district, camps): (&String, BTreeSet<&String>)| {
            let is_there = |spec: &DeviceSpec| spec.camp.as_ref().is_some_and(|camp| camps.contains(camp));
            (district.clone(), self.timing(|spec| is_shelter(spec) && is_there(spec), Sort::Probe))
        };
        camps.into_iter().map(timing).collect()
    }

    fn timing(&self, is_wanted: impl Fn(&DeviceSpec) -> bool, sort: Sort) -> Timing {
        // A write takes a moment to be acknowledged, and only then does its rumour start.
        let is_far = |watched: &Watched, at: &Arrival| at.possible - watched.written > Time::seconds(10);
        let far = || self.arrivals(&is_wanted).filter(|(watched, at)| watched.sort == sort && is_far(watched, at));
        let refused = if sort == Sort::Probe { self.refused_finds(&is_wanted) } else { 0 };
        let never = || std::iter::repeat_n(None, refused);
        Timing {
            measured: far().map(|(watched, at)| Some(at.found? - watched.written)).chain(never()).collect(),
            limit: far().map(|(watched, at)| Some(at.possible - watched.written)).collect(),
            late: far().map(|(_, at)| Some(at.found? - at.possible)).chain(never()).collect(),
        }
    }

    /// A probe whose write was never acknowledged starts no rumour, and so has no arrivals. Every lookout outside its
    /// writer's camp has still failed to find it.
    fn refused_finds(&self, is_wanted: impl Fn(&DeviceSpec) -> bool) -> usize {
        let writes = self.tallies.iter().flat_map(|tally| tally.writes.values());
        let written: BTreeSet<usize> = writes.filter_map(|write| write.probe).collect();
        let lookouts =
            self.devices.iter().zip(&self.tallies).filter(|(spec, tally)| {
                is_wanted(spec) && !tally.lost && (is_shelter(spec) || !tally.arrivals.is_empty())
            });
        let camps = Vec::from_iter(lookouts.map(|(spec, _)| &spec.camp));
        let refused =
            self.watched.iter().enumerate().filter(|(watch, it)| it.sort == Sort::Probe && !written.contains(watch));
        refused.map(|(_, it)| camps.iter().filter(|&&camp| *camp != self.devices[it.writer].camp).count()).sum()
    }

    fn stage_waits(&self, reached: impl Fn(&Write) -> Option<Time>) -> Waits {
        let writes = self.tallies.iter().filter(|tally| !tally.lost).flat_map(|tally| tally.writes.values());
        writes.map(|write| Some(reached(write)? - write.made)).collect()
    }

    fn disk(&self, role: Role) -> DiskByRole {
        let tallies = self.devices.iter().zip(&self.tallies).filter(|(spec, _)| spec.role == role);
        let tallies: Vec<_> = tallies.map(|(_, tally)| tally).collect();
        let hours = 0..tallies.iter().map(|tally| tally.hourly_disk.len()).min().unwrap_or(0);
        let at = |hour: usize| tallies.iter().map(move |tally| tally.hourly_disk[hour]);
        let specs = self.devices.iter().filter(|spec| spec.role == role);
        DiskByRole {
            capacity_bytes: specs.map(|spec| spec.capacity_bytes).max().unwrap_or(0),
            peak_bytes: tallies.iter().map(|tally| tally.peak_disk).max().unwrap_or(0),
            bookkeeping_bytes: tallies.iter().map(|tally| tally.bookkeeping).max().unwrap_or(0),
            hourly_max_bytes: hours.clone().map(|hour| at(hour).max().unwrap_or(0)).collect(),
            hourly_mean_bytes: hours.map(|hour| at(hour).sum::<u64>() / tallies.len() as u64).collect(),
        }
    }
}

impl Summary {
    pub const FILE: &str = "summary.json";

    /// Vehicles at a depot are in one place, so the lab counts their bytes as a camp's. To them they are a contact's.
    pub(super) fn carried_bytes(&self) -> u64 {
        self.contact_bytes.max(self.contact_bytes_by_use.values().sum())
    }

    /// What crossed contacts and no device counted: beacons, and the counts that died with a device.
    pub(super) fn unclaimed_bytes(&self) -> u64 {
        self.carried_bytes() - self.contact_bytes_by_use.values().sum::<u64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Simulator, Story};

    #[test]
    fn lateness_is_each_finds_own_and_a_refused_probe_is_never_found() {
        let story: Story = "camp east s0\ncamp west s1\nwait 1m".parse().unwrap();
        let mut outcome = story.begin(&Simulator).unwrap().finish().unwrap();
        let probe = |_| Watched { sort: Sort::Probe, label: String::new(), written: Time::ZERO, writer: 0 };
        outcome.watched = (0..2).map(probe).collect();
        // The probe that could have come first comes last.
        for (watch, (possible, found)) in [(1, 30), (20, 20)].into_iter().enumerate() {
            let update = floodline_api::UpdateId { seq: watch as _, ..Default::default() };
            outcome.tallies[0].writes.insert(update, Write::new(Time::ZERO, Some(watch)));
            let arrival = Arrival { found: Some(Time::hours(found)), ..Arrival::possible_at(Time::hours(possible)) };
            outcome.tallies[1].arrivals.insert(watch, arrival);
        }
        let timing = outcome.timing(is_shelter, Sort::Probe);
        assert_eq!((timing.late.p95, timing.measured.never), (Some(29.0), 0));

        outcome.watched.push(probe(2));
        let timing = outcome.timing(is_shelter, Sort::Probe);
        assert_eq!((timing.late.p95, timing.measured.never), (None, 1));
    }
}
