//! What each device has shown its clients.

use std::time::Duration;

use floodline_api::{DeviceId, RecordId};
use foldhash::{HashMap, HashSet};

use super::versions::Bounds;
use crate::history::{View, index};

/// The last time that a device showed a record.
#[derive(Clone)]
pub struct Sight<'h> {
    pub device: DeviceId,
    pub at: Duration,
    pub view: &'h View,
    pub bounds: Bounds,
    /// How many views the device had shown before it.
    pub serial: usize,
    /// What those took, as in `Screen::bytes`.
    pub bytes_before: u64,
    /// It has said "unavailable here" since.
    pub withdrawn: bool,
    /// It has released the record since, which ends a lease and excuses nothing else.
    pub released: bool,
}

/// One device's.
#[derive(Clone, Default)]
pub struct Screen<'h> {
    pub last: HashMap<RecordId, Sight<'h>>,
    pub views: usize,
    /// The most that copies of them all can take, with their subjects.
    pub bytes: u64,
    pub creates: HashSet<RecordId>,
    /// Records that others it has shown are about: when, and which other.
    pub subjects: HashMap<RecordId, (Duration, &'h View)>,
}

pub struct Sights<'h> {
    pub screens: Vec<Screen<'h>>,
}

impl<'h> Sights<'h> {
    pub fn new(devices: usize) -> Self {
        Self { screens: vec![Screen::default(); devices] }
    }

    pub fn last(&self, device: DeviceId, record: RecordId) -> Option<&Sight<'h>> {
        self.screens[index(device)].last.get(&record)
    }

    pub fn has_shown_create(&self, device: DeviceId, record: RecordId) -> bool {
        self.screens[index(device)].creates.contains(&record)
    }

    pub fn created(&mut self, device: DeviceId, record: RecordId) {
        self.screens[index(device)].creates.insert(record);
    }

    pub fn withdraw(&mut self, device: DeviceId, record: RecordId) {
        self.screens[index(device)].last.entry(record).and_modify(|sight| sight.withdrawn = true);
    }

    pub fn release(&mut self, device: DeviceId, record: RecordId) {
        self.screens[index(device)].last.entry(record).and_modify(|sight| sight.released = true);
    }

    /// The device has shown records that the history does not follow.
    pub fn pass_over(&mut self, device: DeviceId, views: usize) {
        self.screens[index(device)].views += views;
    }

    pub fn forget(&mut self, device: DeviceId) {
        self.screens[index(device)] = Screen::default();
    }
}
