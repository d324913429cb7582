//! Which records a handheld's past cannot include.
//!
//! Anything that another device wrote may depend on any record that existed then. So a handheld that edits a record
//! with no copy can show that edit as a version only if the record is newer than all that it has shown. Soon after it
//! shows something new, it asks its hub how far each device's writes had got.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId};
use serde::{Deserialize, Serialize};

use super::{Known, NO_REQUEST};
use crate::link::message::{Query, ToHub};
use crate::log::Log;
use crate::room::Use;
use crate::rows::{Rows, encode};
use crate::timers::Timer;
use crate::vector::Vector;
use crate::{Millis, Replica};

const RECORDS: &[u8] = b"horizon";
const AS_OF: &[u8] = b"horizon as of";
/// One question covers a burst of reads.
const ASK_AFTER: Millis = Millis::seconds(5);

#[derive(Default)]
pub(crate) struct Horizon {
    /// The saved records include all that have updates within this vector, which includes the device's past.
    /// Nothing, if the device has shown more since.
    as_of: Option<Vector>,
    /// The last of the present hub's changes that it has saved.
    generation: u64,
}

/// What a hub has heard of since some earlier answer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HorizonChanges {
    records: Known,
    generation: u64,
}

/// A hub's note of when each device's highest number last grew, so that it need send a member only the changes.
#[derive(Default)]
pub(crate) struct HorizonSource {
    highest: BTreeMap<DeviceId, (u32, u64)>,
    /// How many early records there are, and since when.
    early: (usize, u64),
    generation: u64,
    log_version: Option<u64>,
}

impl HorizonSource {
    pub fn changes_since(&mut self, log: &Log, generation: u64) -> HorizonChanges {
        if self.log_version.replace(log.version()) != Some(log.version()) {
            self.generation += 1;
            for (device, seq) in log.writers().highest().iter() {
                let entry = self.highest.entry(device).or_default();
                if seq > entry.0 {
                    *entry = (seq, self.generation);
                }
            }
            if log.early().len() != self.early.0 {
                self.early = (log.early().len(), self.generation);
            }
        }
        let grown = self.highest.iter().filter(|(_, (_, since))| *since > generation);
        let early = if self.early.1 > generation { log.early().clone() } else { BTreeSet::new() };
        let records = Known { highest: grown.map(|(&device, &(seq, _))| (device, seq)).collect(), early };
        HorizonChanges { records, generation: self.generation }
    }
}

impl Horizon {
    pub fn open(disk: &dyn Disk) -> Self {
        Self { as_of: disk.load(Table::State, AS_OF), generation: 0 }
    }

    pub fn change_hub(&mut self) {
        self.generation = 0;
    }

    pub(super) fn excludes(&self, disk: &dyn Disk, id: RecordId) -> bool {
        self.as_of.is_some() && disk.load::<Known>(Table::State, RECORDS).is_some_and(|known| !known.may_have(id))
    }
}

impl Replica {
    /// The device's past has gained another device's update, which is within its view.
    pub(super) fn note_past_grew(&mut self) {
        if self.horizon.as_of.take_if(|as_of| !as_of.covers(&self.pocket.cut.vector)).is_some() {
            self.disk.delete(Table::State, AS_OF);
        }
        self.review_horizon();
    }

    pub(crate) fn review_horizon(&mut self) {
        if self.has_pocket() && self.horizon.as_of.is_none() {
            self.timers.set(Timer::Horizon, self.now + ASK_AFTER);
        }
    }

    pub(crate) fn ask_for_horizon(&mut self) {
        if self.horizon.as_of.is_none() && !self.whole_past().is_only_of(self.me.device) {
            self.tell_hub(ToHub::Query(NO_REQUEST, Query::Horizon(self.horizon.generation)));
        }
    }

    /// A hub answers only if its log has all that the pocket has.
    pub(super) fn take_horizon(&mut self, HorizonChanges { records, generation }: HorizonChanges) {
        let mut known: Known = self.disk.load(Table::State, RECORDS).unwrap_or_default();
        if !records.highest.is_empty() || !records.early.is_empty() {
            known.highest.merge(&records.highest);
            known.early.extend(records.early);
            let row = encode(&known);
            if !self.fits(Use::Notice, row.len() as u64) {
                return;
            }
            self.disk.put(Table::State, RECORDS, &row);
        }
        self.disk.save(Table::State, AS_OF, &self.pocket.cut.vector);
        self.horizon = Horizon { as_of: Some(self.pocket.cut.vector.clone()), generation };
    }
}
