//! Reads the disks that a drill left into its history.

use std::path::{Path, PathBuf};
use std::time::Duration;

use floodline_api::DeviceId;
use floodline_check::{Fate, History, Recorder};
use floodline_node::Folder;
use floodline_record::Timestamp;

use super::CLIENTS_FILE;
use crate::LabError;
use crate::run::files::bytes_in;

fn inspect(recorder: &Recorder, at: Duration, path: &Path) -> Result<DeviceId, LabError> {
    let (folder, bytes) = (Folder::open(path).map_err(LabError::setup)?, bytes_in(path));
    let device = folder.enrolment().map_err(LabError::setup)?.certificate.claims.device;
    recorder.inspected(at, device, &folder.store().map_err(LabError::in_file(path))?, bytes);
    Ok(device)
}

pub fn add_disks(result: &Path, folders: &[PathBuf], lost: &[String]) -> Result<(), LabError> {
    let mut history = History::load(&result.join(CLIENTS_FILE)).map_err(LabError::setup)?;
    let recorder = Recorder::new(history.devices.clone(), Timestamp(history.start), 0);
    for loss in lost {
        let parsed = loss.rsplit_once('@').and_then(|(folder, time)| Some((folder, time.parse::<i64>().ok()?)));
        let (folder, time) = parsed.ok_or_else(|| LabError::setup(format!("write {loss:?} as FOLDER@TIME")))?;
        let at = Duration::from_secs((time - history.start).max(0) as u64);
        recorder.befell(at, inspect(&recorder, at, folder.as_ref())?, Fate::DiskLost);
    }
    let end = history.events.last().map_or(Duration::ZERO, |event| event.at);
    let seen = folders.iter().map(|folder| inspect(&recorder, end, folder)).collect::<Result<Vec<_>, _>>()?;
    if let Some(missing) = history.device_ids().find(|device| !seen.contains(device)) {
        return Err(LabError::setup(format!("give the data folder of {} too", history.device(missing).name)));
    }
    recorder.census(end);
    let disks = recorder.finish();
    history.rows = disks.rows;
    history.events.extend(disks.events);
    history.events.sort_by_key(|event| event.at);
    history.save(&result.join(History::FILE)).map_err(LabError::setup)
}
