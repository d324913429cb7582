//! At a headquarters, the district from which each hub's segments last came whole. They go back there whole, and to every
//! other district as cores.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_fleet::DistrictId;
use floodline_record::DeviceId;

use crate::storage::rows::{Rows, decode, encode};
use crate::version::Span;

const PREFIX: &[u8] = b"home of hub ";

/// Clones are cheap, since each exchange has one.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Homes(Arc<BTreeMap<DeviceId, DistrictId>>);

impl Homes {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut homes = BTreeMap::new();
        disk.each(Table::State, PREFIX, |key, district: DistrictId| homes.extend(decode(key).map(|it| (it, district))));
        Self(Arc::new(homes))
    }

    pub fn of(&self, span: Span) -> Option<DistrictId> {
        self.0.get(&span.stream.0.device).copied()
    }

    pub fn note(&mut self, disk: &mut dyn Disk, span: Span, district: DistrictId) {
        if self.of(span) != Some(district) {
            let hub = span.stream.0.device;
            Arc::make_mut(&mut self.0).insert(hub, district);
            disk.save(Table::State, &[PREFIX, &encode(&hub)].concat(), &district);
        }
    }
}
