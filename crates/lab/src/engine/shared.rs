//! What all islands share.

use std::sync::atomic::AtomicU64;

use floodline_disk::Disk;
use floodline_record::Timestamp;

use super::geography::Geography;
use super::labels::Labels;
use super::split::Split;
use super::station::Station;
use super::watches::Watch;
use crate::device::Trouble;
use crate::observer::{Happening, Occasion};
use crate::{LabError, Settings, Time};

pub struct Shared {
    pub settings: Settings,
    pub start: Timestamp,
    pub geography: Geography,
    pub labels: Labels,
    pub watches: Vec<Watch>,
    pub contact_bytes: Vec<AtomicU64>,
    pub camp_bytes: AtomicU64,
    pub split: Option<Split>,
}

impl Shared {
    pub fn show_disk(&self, station: &mut Station, at: Time, occasion: Occasion) -> Result<(), LabError> {
        let id = station.id();
        if let Some(observer) = self.settings.observer.as_ref().filter(|it| it.wants_disk(at, id, occasion)) {
            let bytes = station.device.disk_use().bytes;
            let mut show = |disk: &dyn Disk| observer.observe(at, id, Happening::Disk { occasion, disk, bytes });
            let shown = station.device.inspect(&mut show);
            shown.map_err(|trouble| self.breakdown(station, at, trouble))?;
        }
        Ok(())
    }

    pub fn breakdown(&self, station: &Station, at: Time, trouble: Trouble) -> LabError {
        if self.settings.progress.is_interrupted() {
            return LabError::Interrupted;
        }
        LabError::Breakdown { device: self.geography.devices[station.index].clone(), at, problem: trouble.to_string() }
    }
}
