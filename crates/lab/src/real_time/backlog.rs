//! Real data folders for a camp that has been cut off for days, and for the truck that reaches it at last.
//!
//! Days of a whole valley would take too long in real time, so they are simulated, and the disks then copied.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use floodline_api::{DeviceId, Reply, Request};
use floodline_disk::{Disk, Table};
use floodline_fleet::{Enrolment, Role};
use floodline_node::Folder;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::observer::{Asker, Happening, Observer};
use crate::run::{files, open_store};
use crate::{Founding, Host, LabError, Scenario, Settings, Simulator, Time, Valley};

const LIST: &str = "backlog.json";
const REQUESTS_OF_EACH_SORT: usize = 4000;
const BYTES_A_COMMIT: usize = 2 << 20;

/// The folders are named after their devices' numbers.
#[derive(Serialize, Deserialize)]
pub struct Backlog {
    #[serde(skip)]
    folder: PathBuf,
    pub(super) laptop: DeviceId,
    pub(super) phones: Vec<DeviceId>,
    pub(super) truck: DeviceId,
    pub(super) requests: Requests,
}

/// What the scenario's people asked.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Requests {
    pub searches: Vec<Request>,
    pub writes: Vec<Request>,
    /// Of records from all over the store, since people's own favour the few that are cached.
    pub reads: Vec<Request>,
}

#[derive(Default)]
struct Eavesdropper {
    members: Mutex<Vec<Enrolment>>,
    requests: Mutex<Requests>,
}

impl Host for Eavesdropper {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        self.members.lock().clone_from(&founding.members);
        Simulator.devices(founding, settings)
    }
}

impl Observer for Eavesdropper {
    fn observe(&self, _: Time, _: DeviceId, happening: Happening<'_>) {
        let keep = |list: &mut Vec<Request>, request: &Request| {
            list.extend((list.len() < REQUESTS_OF_EACH_SORT).then(|| request.clone()))
        };
        match happening {
            Happening::Existing { record, .. } => self.requests.lock().reads.push(Request::Read(record)),
            Happening::Request { request, asker: Asker::Person, .. } => match request {
                Request::Search(_) => keep(&mut self.requests.lock().searches, request),
                Request::Create(_) | Request::Edit(..) => keep(&mut self.requests.lock().writes, request),
                _ => {}
            },
            _ => {}
        }
    }
}

impl Backlog {
    /// One that was made before, if `folder` has one.
    pub fn open(folder: &Path) -> Option<Self> {
        let found: Self = serde_json::from_slice(&fs::read(folder.join(LIST)).ok()?).ok()?;
        Some(Self { folder: folder.into(), ..found })
    }

    /// Plays the scenario until `span`, with no vehicle reaching the largest camp that has a laptop.
    pub fn make(mut scenario: Scenario, span: Time, settings: &Settings, folder: &Path) -> Result<Self, LabError> {
        let size = |camp: &String| scenario.devices.iter().filter(|spec| spec.camp.as_ref() == Some(camp)).count();
        let camps = scenario.devices.iter().filter(|spec| spec.role == Role::Shelter).filter_map(|it| it.camp.clone());
        let camp = camps.max_by_key(size).ok_or(LabError::setup("no camp has a laptop"))?;
        scenario.contacts.retain(|contact| contact.a != camp && contact.b != camp);
        Self::of_camp(scenario, span, &camp, settings, folder)
    }

    /// Plays the scenario until `span`, and keeps that camp's disks and the best-informed vehicle's.
    pub(super) fn of_camp(
        mut scenario: Scenario,
        span: Time,
        camp: &str,
        settings: &Settings,
        folder: &Path,
    ) -> Result<Self, LabError> {
        let specs = scenario.devices.clone();
        let numbered = || (1..).map(DeviceId).zip(&specs);
        let in_camp = |role| {
            numbered().filter(move |(_, spec)| spec.role == role && spec.camp.as_deref() == Some(camp)).map(|it| it.0)
        };
        let laptop = in_camp(Role::Shelter).next().ok_or(LabError::setup("the camp has no laptop"))?;
        let phones: Vec<DeviceId> = in_camp(Role::Handheld).collect();
        scenario.probes.clear();
        // So that the simulated days end about now.
        scenario.heading.start = jiff::Timestamp::now() - std::time::Duration::from_micros(span.0 as u64);

        let host = Arc::new(Eavesdropper::default());
        let mut valley = Valley::new(&scenario, &*host, Settings { observer: Some(host.clone()), ..settings.clone() })?;
        valley.run_until(span)?;
        let mut best_informed = None;
        for (vehicle, _) in numbered().filter(|(_, spec)| spec.role.is_vehicle()) {
            if let Some(Ok(Reply::Status(status))) = valley.ask(vehicle, Request::Status)?.map(|it| it.result) {
                best_informed = best_informed.max(Some((status.entries, vehicle)));
            }
        }
        let (_, truck) = best_informed.ok_or(LabError::setup("the scenario has no vehicle"))?;
        for &device in [laptop, truck].iter().chain(&phones) {
            let (index, path) = (device.0 as usize - 1, folder.join(device.to_string()));
            let enrolment = host.members.lock()[index].clone();
            Folder::create(&path, &enrolment, specs[index].capacity_bytes).map_err(LabError::setup)?;
            let mut store = open_store(&path, specs[index].capacity_bytes, &enrolment)?;
            valley.inspect(device, &mut |disk| copy_rows(disk, &mut store))?;
            store.close().map_err(LabError::in_file(&path))?;
        }
        let mut requests = std::mem::take(&mut *host.requests.lock());
        let stride = requests.reads.len().div_ceil(REQUESTS_OF_EACH_SORT).max(1);
        requests.reads = requests.reads.into_iter().step_by(stride).collect();
        let backlog = Self { folder: folder.into(), laptop, phones, truck, requests };
        let list = serde_json::to_vec(&backlog).expect("requests always encode");
        fs::write(folder.join(LIST), list).map_err(LabError::in_file(folder))?;
        Ok(backlog)
    }

    /// A copy for one trial to use up.
    pub(super) fn copy(&self, device: DeviceId, to: &Path) -> Result<Folder, LabError> {
        let kept = Folder::open(self.folder.join(device.to_string())).map_err(LabError::setup)?;
        let enrolment = kept.enrolment().map_err(LabError::setup)?;
        let capacity = kept.config().map_err(LabError::setup)?.capacity_for(enrolment.certificate.claims.role);
        let copy = Folder::create(to.join(device.to_string()), &enrolment, capacity).map_err(LabError::setup)?;
        files::copy_store(kept.path(), copy.path()).map_err(LabError::in_file(to))?;
        Ok(copy)
    }
}

/// An error stays with `to`, and is reported when that is closed.
fn copy_rows(from: &dyn Disk, to: &mut dyn Disk) {
    let mut uncommitted = 0;
    for table in Table::ALL {
        from.scan(table, &[], &mut |key, value| {
            to.put(table, key, value);
            uncommitted += key.len() + value.len();
            uncommitted < BYTES_A_COMMIT || {
                uncommitted = 0;
                to.commit().is_ok()
            }
        });
    }
}
