//! A digest of all that each simulated device does, by which a commit can prove that it changes no behaviour.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_replica::Checks;
use parking_lot::Mutex;
use serde::Serialize;
use xxhash_rust::xxh3::Xxh3;

use crate::device::{Device, Turn};
use crate::observer::RowChange;
use crate::{Founding, Host, LabError, Settings, Time};

/// One device's digest. The device and its disk each hold a clone.
#[derive(Clone, Default)]
pub struct Digest(Arc<Mutex<Xxh3>>);

impl Digest {
    pub fn add_turn(&self, at: Time, turn: &Turn) {
        self.add(&(at, &turn.outputs, &turn.responses, turn.wake));
    }

    /// Only each row's final value counts, since the order of the changes within one commit cannot be observed.
    pub fn add_commit(&self, rows: &[RowChange<'_>]) {
        let rows: BTreeMap<_, _> = rows.iter().map(|row| ((row.table as usize, row.key), row.value)).collect();
        self.add(&Vec::from_iter(rows));
    }

    fn add(&self, event: &impl Serialize) {
        self.0.lock().update(&serde_json::to_vec(event).expect("outputs, responses and rows are all valid JSON"));
    }
}

/// The simulator, with a digest of each device's outputs, responses, wake times and committed rows.
#[derive(Default)]
pub struct DigestingSimulator {
    devices: Mutex<Vec<(String, Digest)>>,
}

impl DigestingSimulator {
    /// Each device's name and digest so far, in the scenario's order.
    pub fn by_device(&self) -> Vec<(String, u64)> {
        self.devices.lock().iter().map(|(name, digest)| (name.clone(), digest.0.lock().digest())).collect()
    }

    /// The digest of the whole run. It does not depend on the number of threads.
    pub fn total(&self) -> u64 {
        let mut total = Xxh3::new();
        self.by_device().iter().for_each(|(_, digest)| total.update(&digest.to_le_bytes()));
        total.digest()
    }
}

impl Host for DigestingSimulator {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        let named: Vec<_> = founding.specs.iter().map(|spec| (spec.device.clone(), Digest::default())).collect();
        let devices = super::devices(founding, settings, Checks::remembering(), |index, device| {
            device.digest = Some(named[index].1.clone());
            device.disk.digest_into(device.digest.clone());
        });
        *self.devices.lock() = named;
        devices
    }

    fn reports_commits(&self) -> bool {
        true
    }
}
