//! When each body first reached a disk outside its camp, and three shelters. The writer's device hears
//! of that only a round trip later, so this is read from the commits, which only the simulator can show.

use std::collections::{BTreeMap, HashMap};

use floodline_api::{DeviceId, UpdateId};
use floodline_disk::Table;
use floodline_fleet::Role;
use floodline_replica::audit;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{Outcome, Waits};
use crate::Time;
use crate::observer::{Happening, Observer};

const LASTING_CAMPS: usize = 3;

#[derive(Default)]
pub struct Spread {
    /// By the hash of their bytes, so that each is opened once.
    parcels: Mutex<HashMap<u128, Parcel>>,
}

#[derive(Default)]
struct Parcel {
    bodies: Vec<UpdateId>,
    stored: Vec<(Time, DeviceId)>,
}

impl Observer for Spread {
    fn observe(&self, at: Time, device: DeviceId, happening: Happening<'_>) {
        let Happening::Commit { rows, .. } = happening else { return };
        for value in rows.iter().filter(|row| row.table == Table::Bundles).filter_map(|row| row.value) {
            let hash = xxh3_128(value);
            let is_new = !self.parcels.lock().contains_key(&hash);
            let contents = is_new.then(|| audit::row(Table::Bundles, value)).flatten();
            let mut parcels = self.parcels.lock();
            let parcel = parcels.entry(hash).or_default();
            parcel.stored.push((at, device));
            if let Some(contents) = contents {
                parcel.bodies = contents.bodies.into_iter().map(|(update, _)| update).collect();
            }
        }
    }

    fn wants_commits(&self) -> bool {
        true
    }
}

impl Spread {
    /// The waits until a copy was outside the writer's camp, and until three camps' shelters had had one.
    pub fn waits(&self, outcome: &Outcome) -> (Waits, Waits) {
        let spec = |device: DeviceId| &outcome.devices[device.0 as usize - 1];
        let shelters = outcome.devices.iter().filter(|spec| spec.role == Role::Shelter);
        let camps = shelters.map(|spec| &spec.camp).collect::<std::collections::BTreeSet<_>>().len();
        let parcels = self.parcels.lock();
        let mut carried_in: HashMap<UpdateId, Vec<&Parcel>> = HashMap::new();
        for parcel in parcels.values() {
            parcel.bodies.iter().for_each(|body| carried_in.entry(*body).or_default().push(parcel));
        }
        let waits = carried_in.into_iter().filter_map(|(body, parcels)| {
            let writer = body.writer.device;
            let made = outcome.tallies.get(writer.0 as usize - 1)?.writes.get(&body)?.made;
            let stored =
                || parcels.iter().flat_map(|parcel| &parcel.stored).map(|&(at, device)| (at - made, spec(device)));
            let outside = stored().filter(|(_, holder)| holder.camp != spec(writer).camp).map(|(wait, _)| wait).min();
            let mut first = BTreeMap::new();
            for (wait, shelter) in stored().filter(|(_, holder)| holder.role == Role::Shelter) {
                first.entry(&shelter.camp).and_modify(|first| *first = wait.min(*first)).or_insert(wait);
            }
            let mut first: Vec<Time> = first.into_values().collect();
            first.sort_unstable();
            Some((outside, first.get(LASTING_CAMPS.min(camps).max(1) - 1).copied()))
        });
        let (outside, lasting): (Vec<_>, Vec<_>) = waits.unzip();
        (outside.into_iter().collect(), lasting.into_iter().collect())
    }
}
