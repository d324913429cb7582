//! One scenario played by several hosts, each with a share of the devices.
//!
//! Every host reads the scenario and makes the same plan. A spell is conducted by the host that has most of
//! its devices, and any others take part as guests: the conductor plays their radios, while their processes,
//! people and faults stay at home. So a camp costs no network traffic until a vehicle passes.

mod guest;
mod mesh;
mod troupe;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_replica::Now;

pub(super) use self::guest::{Away, Signal};
pub(super) use self::mesh::Mesh;
pub(super) use self::troupe::play;
use super::plan::Spell;
use crate::device::{Call, Device, DiskUse, Input, Tampering, Trouble, Turn};
use crate::{Founding, Host, LabError, Scenario, Settings, Time};

/// With this many hosts, giving one to the trunk road adds at most a seventh to each other host's share.
const HOSTS_TO_SPARE_ONE: usize = 8;

/// Which of several hosts this one is.
#[derive(Clone, Debug)]
pub struct Share {
    /// An index into `hosts`.
    pub number: usize,
    /// Each as `name:port`, in the same order on all of them.
    pub hosts: Vec<String>,
}

impl Share {
    /// The host of each device. Each host gets a run of neighbouring camps and the vehicles that visit them most, so
    /// that few passes cross the network and a host keeps the bodies of few districts.
    ///
    /// The vehicles that pass through several districts, and their stops, are the *trunk road*. Its passes are the longest,
    /// and each waits for the last, so they set the pace of a large run. It is never split, and among many hosts has its own.
    pub fn owners(&self, scenario: &Scenario) -> Vec<usize> {
        let camps: BTreeSet<_> = scenario.devices.iter().filter_map(|spec| spec.camp.as_ref()).collect();
        let mut visits = BTreeMap::<_, BTreeMap<_, usize>>::new();
        for (visitor, camp) in scenario.contacts.iter().flat_map(|it| [(&it.a, &it.b), (&it.b, &it.a)]) {
            if camps.contains(camp) {
                *visits.entry(visitor).or_default().entry(camp).or_default() += 1;
            }
        }
        let most_visited = |device| Some(*visits.get(device)?.iter().max_by_key(|(_, visits)| **visits)?.0);
        let homes =
            scenario.devices.iter().map(|it| it.camp.as_ref().or(most_visited(&it.device)).unwrap_or(&it.device));
        let on_map: BTreeMap<_, _> =
            scenario.camps.iter().zip(0..).map(|(it, row)| (&it.camp, (&it.district, row))).collect();
        let mut trunk = BTreeSet::new();
        for (&vehicle, stops) in &visits {
            if BTreeSet::from_iter(stops.keys().filter_map(|stop| Some(on_map.get(stop)?.0))).len() > 2 {
                trunk.extend(stops.keys().copied().chain([vehicle]));
            }
        }
        let homes = homes.zip(&scenario.devices);
        let homes: Vec<_> = homes
            .map(|(home, it)| Some(home).filter(|_| !trunk.contains(home) && !trunk.contains(&it.device)))
            .collect();

        let mut weights = BTreeMap::<_, usize>::new();
        for (spec, home) in scenario.devices.iter().zip(&homes) {
            *weights.entry(*home).or_default() += match spec.role {
                Role::Handheld => 1,
                Role::Truck | Role::Drone => 2,
                Role::Shelter => 10,
            };
        }
        let (mut dealt, mut hosts) = (0, BTreeMap::new());
        if self.hosts.len() >= HOSTS_TO_SPARE_ONE && weights.remove(&None).is_some() {
            hosts.insert(None, 0);
        }
        let (first, total) = (hosts.len(), weights.values().sum::<usize>());
        let mut places = Vec::from_iter(weights);
        places.sort_by_key(|(place, _)| place.and_then(|place| on_map.get(place)));
        for (place, weight) in places {
            hosts.insert(place, first + (dealt + weight / 2) * (self.hosts.len() - first) / total);
            dealt += weight;
        }
        homes.iter().map(|home| hosts[home]).collect()
    }
}

pub(super) struct Split {
    number: usize,
    owners: Vec<usize>,
    pub mesh: Arc<Mesh>,
}

impl Split {
    /// Waits until every other host has been started.
    pub fn join(share: &Share, scenario: &Scenario, settings: &Settings) -> Result<Self, LabError> {
        let Scenario { heading, devices, moves, contacts, faults, probes, .. } = scenario;
        let Settings { seed, policy, push, latency, samples, index_one_in, .. } = settings;
        let alike =
            (heading, devices, moves, contacts, faults, probes, (seed, policy, push, latency, samples, index_one_in));
        let fingerprint = *blake3::hash(format!("{alike:?} {}", share.hosts.len()).as_bytes()).as_bytes();
        let mesh = Mesh::join(share, fingerprint, settings.progress.clone())?;
        Ok(Self { number: share.number, owners: share.owners(scenario), mesh })
    }

    pub fn owns(&self, device: usize) -> bool {
        self.owners[device] == self.number
    }

    fn conductor(&self, spell: &Spell) -> usize {
        let mut counts: BTreeMap<usize, usize> = BTreeMap::new();
        spell.devices.iter().for_each(|&(device, _)| *counts.entry(self.owners[device]).or_default() += 1);
        // Of a camp and a vehicle, the camp's host even if the camp has one device, since a camp is busy for longer.
        let rank = |&(host, count): &(usize, usize)| {
            (count, spell.devices.iter().any(|&(device, camp)| camp.is_some() && self.owners[device] == host))
        };
        counts.into_iter().max_by_key(rank).expect("a spell has a device").0
    }

    /// All of the scenario's devices, of which only this host's are really made.
    pub fn devices(
        &self,
        host: &dyn Host,
        mut founding: Founding,
        settings: &Settings,
    ) -> Result<Vec<Box<dyn Device>>, LabError> {
        let all = std::mem::take(&mut founding.members).into_iter().zip(std::mem::take(&mut founding.specs));
        (founding.members, founding.specs) =
            all.enumerate().filter(|&(device, _)| self.owns(device)).map(|(_, own)| own).unzip();
        let mut own = host.devices(&founding, settings)?.into_iter();
        let mut device = |index| if self.owns(index) { own.next() } else { None };
        Ok((0..self.owners.len()).map(|index| device(index).unwrap_or_else(|| Box::new(Elsewhere))).collect())
    }
}

impl Drop for Split {
    fn drop(&mut self) {
        self.mesh.close();
    }
}

/// Another host's device.
struct Elsewhere;

fn elsewhere<T>() -> Result<T, Trouble> {
    Err(Trouble::Breakdown("it is on another host".into()))
}

impl Device for Elsewhere {
    fn start(&mut self, _: Time, _: Now, _: [u8; 32]) -> Result<(), Trouble> {
        elsewhere()
    }

    fn step(&mut self, _: Time, _: Now, _: Vec<Input>, _: Vec<Call>) -> Result<Turn, Trouble> {
        elsewhere()
    }

    fn stop(&mut self) {}

    fn tamper(&mut self, _: Tampering) -> Result<(), Trouble> {
        elsewhere()
    }

    fn disk_use(&mut self) -> DiskUse {
        DiskUse::default()
    }

    fn inspect(&mut self, _: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble> {
        elsewhere()
    }
}
