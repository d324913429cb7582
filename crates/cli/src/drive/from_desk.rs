//! Filling and taking a drive at the press of a button. It is the command line's work, done inside the serving process.

use std::path::{Path, PathBuf};

use anyhow::Result;
use floodline_client::Client;
use floodline_fleet::Certificate;
use floodline_node::Folder;

use super::boxes::Boxes;
use super::{fill, take};
use crate::connection::local_url;

/// Where desktops mount removable drives, and where people mount them by hand.
const MOUNT_POINTS: [&str; 3] = ["/media", "/run/media", "/mnt"];

pub struct DeskDrives(pub Folder);

impl DeskDrives {
    fn open(&self, drive: &Path, create: bool) -> Result<(Boxes, Client, Certificate)> {
        let (enrolment, device) = (self.0.enrolment()?, Client::new(&local_url(&self.0)?, &self.0.token()?));
        let me = enrolment.certificate.clone();
        Ok((Boxes::on(drive, enrolment, create)?, device, me))
    }
}

impl floodline_desk::Drives for DeskDrives {
    /// Only Linux has this file. Elsewhere staff type the drive's path.
    fn plugged_in(&self) -> Vec<PathBuf> {
        let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap_or_default();
        let folders =
            mounts.lines().filter_map(|line| Some(PathBuf::from(line.split(' ').nth(1)?.replace("\\040", " "))));
        let is_removable =
            |folder: &PathBuf| folder.parent().is_some_and(|it| MOUNT_POINTS.iter().any(|point| it.starts_with(point)));
        folders.filter(is_removable).collect()
    }

    fn fill(&self, drive: &Path) -> Result<String, String> {
        let filled = self
            .open(drive, true)
            .and_then(|(mut boxes, device, me)| fill::run(&mut boxes, &device, &me, self.0.path()));
        filled.map(|report| report.describe()).map_err(|error| error.to_string())
    }

    fn take(&self, drive: &Path) -> Result<String, String> {
        let taken = self.open(drive, false).and_then(|(boxes, device, me)| take::run(&boxes, &device, &me, false));
        let report = taken.map_err(|error| error.to_string())?;
        report.check_whole().map(|()| report.describe()).map_err(|error| format!("{}\nBut {error}", report.describe()))
    }
}
