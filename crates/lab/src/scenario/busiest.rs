//! Aiming a fault where it hurts most.

use std::collections::{BTreeMap, HashMap};

use floodline_fleet::Role;

use super::{Fault, FaultKind, Scenario};
use crate::{LabError, Time};

impl Scenario {
    /// Strikes the laptop of the camp that writes most in any one hour, in the middle of that hour. Laptops that
    /// have a fault already are passed over. Returns the fault, and the writes of that hour.
    pub fn strike_busiest_laptop(&mut self, kind: FaultKind, span: Time) -> Result<(Fault, u64), LabError> {
        let is_sound = |device: &str| self.faults.iter().all(|fault| fault.device != device);
        let laptops = self.devices.iter().filter(|spec| spec.role == Role::Shelter && is_sound(&spec.device));
        let laptops: HashMap<_, _> = laptops.filter_map(|spec| Some((spec.camp.as_ref()?, &spec.device))).collect();
        let served = self.devices.iter().filter_map(|spec| Some((&spec.device, *laptops.get(spec.camp.as_ref()?)?)));
        let (served, mut writes): (HashMap<_, _>, BTreeMap<_, u64>) = (served.collect(), BTreeMap::new());
        self.events.for_each(|event| {
            if let Some(&laptop) = served.get(&event.device).filter(|_| event.t >= Time::ZERO && event.op.is_write()) {
                *writes.entry((event.t.0 / Time::HOUR.0, laptop)).or_default() += 1;
            }
            Ok(())
        })?;
        let busiest = writes.into_iter().max_by_key(|&(_, count)| count);
        let ((hour, laptop), count) =
            busiest.ok_or_else(|| LabError::Scenario("nobody writes in a camp that has a sound laptop".into()))?;
        let fault = Fault { t: Time(hour * Time::HOUR.0 + Time::HOUR.0 / 2), device: laptop.clone(), kind, span };
        self.faults.insert(self.faults.partition_point(|other| other.t <= fault.t), fault.clone());
        Ok((fault, count))
    }
}
