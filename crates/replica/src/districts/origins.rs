//! The district in which each body was placed, which is where its holders are.
//!
//! That is its writer's district on the map, unless the writer has moved. So only the moves are stored, as this device
//! notices them: an update of that writer's came in another district's core, or in one of this district's segments.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::DistrictId;
use floodline_record::{DeviceId, UpdateId};

use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};

const PREFIX: &[u8] = b"origin ";
/// An ask for a body from before a writer's last few moves goes to the wrong district, and is answered once it widens.
const MOVES_REMEMBERED: usize = 4;

/// From each of these update numbers on, the device's updates were placed in that district.
#[derive(Default)]
pub(super) struct Origins(BTreeMap<(DeviceId, u32), DistrictId>);

fn key(from: (DeviceId, u32)) -> Vec<u8> {
    [PREFIX, &encode(&from)].concat()
}

impl Origins {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut origins = Self::default();
        disk.each(Table::State, PREFIX, |key, district: DistrictId| {
            origins.0.extend(decode(key).map(|from| (from, district)))
        });
        origins
    }

    pub fn of(&self, membership: &Membership, id: UpdateId) -> Option<DistrictId> {
        let device = id.writer.device;
        let moved = self.0.range((device, 0)..=(device, id.seq)).next_back();
        moved.map(|(_, &district)| district).or_else(|| membership.first_district(device))
    }

    pub fn note(&mut self, disk: &mut dyn Disk, membership: &Membership, id: UpdateId, district: DistrictId) {
        if self.of(membership, id) == Some(district) {
            return;
        }
        let device = id.writer.device;
        self.0.insert((device, id.seq), district);
        disk.save(Table::State, &key((device, id.seq)), &district);
        if let Some((&oldest, _)) = self.0.range((device, 0)..=(device, u32::MAX)).nth_back(MOVES_REMEMBERED) {
            self.0.remove(&oldest);
            disk.delete(Table::State, &key(oldest));
        }
    }
}
