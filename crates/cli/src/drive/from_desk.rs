//! Filling and taking a drive at the press of a button. It is the command line's work, done inside the serving process.

use std::path::{Path, PathBuf};

use anyhow::Result;
use floodline_client::Client;
use floodline_desk::DriveReport;
use floodline_fleet::Certificate;
use floodline_node::Folder;

use super::boxes::Boxes;
use super::{fill, take};
use crate::connection::local_url;

/// Where desktops mount drives, and where people mount them by hand. Fixed disks and network shares are there too.
const MOUNT_POINTS: [&str; 3] = ["/media", "/run/media", "/mnt"];

/// The folders of the removable drives in a table of mounts. `block_devices` is the kernel's `/sys/class/block`.
fn removable_mounts(mounts: &str, block_devices: &Path) -> Vec<PathBuf> {
    let removable = mounts.lines().filter_map(|line| {
        let mut columns = line.split(' ').map(|column| PathBuf::from(column.replace("\\040", " ")));
        let (device, folder) = (columns.next()?, columns.next()?);
        let is_a_drive = MOUNT_POINTS.iter().any(|point| folder.starts_with(point));
        let device = device.canonicalize().unwrap_or(device);
        (is_a_drive && is_removable(&block_devices.join(device.file_name()?))).then_some(folder)
    });
    removable.collect()
}

/// The kernel flags only some USB drives and memory cards as removable, so the bus counts too. An encrypted volume is
/// removable if the disk under it is.
fn is_removable(block_device: &Path) -> bool {
    let Ok(device) = block_device.canonicalize() else { return false };
    let says = |file: PathBuf, word| std::fs::read_to_string(file).is_ok_and(|text| text.trim() == word);
    let can_be_unplugged = |part: &Path| {
        let is_usb = part.join("subsystem").read_link().is_ok_and(|bus| bus.ends_with("usb"));
        is_usb || says(part.join("removable"), "1") || says(part.join("type"), "SD")
    };
    let mut disks_under_it = device.join("slaves").read_dir().into_iter().flatten().flatten();
    device.ancestors().any(can_be_unplugged) || disks_under_it.any(|disk| is_removable(&disk.path()))
}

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
        removable_mounts(&mounts, Path::new("/sys/class/block"))
    }

    fn fill(&self, drive: &Path) -> DriveReport {
        let filled = self
            .open(drive, true)
            .and_then(|(mut boxes, device, me)| fill::run(&mut boxes, &device, &me, self.0.path()));
        match filled {
            Ok(report) if report.doubts().is_empty() => DriveReport::Done(report.summary()),
            Ok(report) => DriveReport::Doubtful(format!("{}\n{}", report.doubts().join("\n"), report.summary())),
            Err(error) => DriveReport::Failed(error.to_string()),
        }
    }

    fn take(&self, drive: &Path) -> DriveReport {
        let taken = self.open(drive, false).and_then(|(boxes, device, me)| take::run(&boxes, &device, &me, false));
        match taken.map(|report| (report.describe(), report.check_whole())) {
            Ok((text, Ok(()))) => DriveReport::Done(text),
            Ok((text, Err(error))) => DriveReport::Failed(format!("{text}\nBut {error}")),
            Err(error) => DriveReport::Failed(error.to_string()),
        }
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn only_drives_that_can_be_unplugged_are_suggested() {
        let sys = tempfile::TempDir::new().unwrap();
        let path = |rest: &str| sys.path().join(rest);
        for device in ["ata/sda/sda1", "port/sdb/sdb1", "reader/sdc/sdc1", "virtual/dm-0"].map(path) {
            std::fs::create_dir_all(device.join("slaves")).unwrap();
            symlink(&device, sys.path().join(device.file_name().unwrap())).unwrap();
        }
        std::fs::write(path("ata/sda/removable"), "0\n").unwrap();
        std::fs::write(path("reader/sdc/removable"), "1\n").unwrap();
        symlink("../bus/usb", path("port/subsystem")).unwrap();
        symlink(path("sdb1"), path("virtual/dm-0/slaves/sdb1")).unwrap();
        let mounts = "/dev/sda1 /mnt/data ext4\nserver:/share /mnt/share nfs\n/dev/sdb1 /media/noor/RED\\040STICK vfat\n\
            /dev/sdc1 /mnt/card vfat\n/dev/dm-0 /mnt/sealed ext4\n/dev/sdc1 / ext4\n";
        let expected = ["/media/noor/RED STICK", "/mnt/card", "/mnt/sealed"].map(PathBuf::from);
        assert_eq!(removable_mounts(mounts, sys.path()), expected);
    }
}
