//! A simulator whose vehicles can be loaded from outside the scenario, as if from a drive.

use std::sync::mpsc::{Sender, channel};

use floodline_replica::{Checks, Consignment, Freight, Source};
use parking_lot::Mutex;

use crate::device::Device;
use crate::{Founding, Host, LabError, Settings};

/// All devices take a core within one pass, and a whole province's would not fit in memory decoded.
const REMEMBERED_SLICES: usize = 256;

#[derive(Default)]
pub struct SuppliedSimulator {
    vehicles: Mutex<Vec<Sender<Consignment>>>,
}

impl SuppliedSimulator {
    /// Each vehicle takes it in at its next step.
    pub fn load_vehicles(&self, freight: Vec<Freight>) {
        for vehicle in self.vehicles.lock().iter() {
            let freight = freight.clone();
            _ = vehicle.send(Consignment { freight, source: Source::Trusted, after_segments: true, last_box: [0; 16] });
        }
    }
}

impl Host for SuppliedSimulator {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        super::devices(founding, settings, Checks::remembering_latest(REMEMBERED_SLICES), |index, device| {
            if founding.specs[index].role.is_vehicle() {
                let (sender, supply) = channel();
                self.vehicles.lock().push(sender);
                device.supply = Some(supply);
            }
        })
    }
}
