//! Which records a handheld's past cannot include.
//!
//! Anything that another device wrote may depend on any record that existed then. So a handheld that edits a record
//! with no copy can show that edit as a version only if the record is newer than all that it has shown. A horizon tells
//! it that: how far each device's writes had got. A hub sends its horizon ahead of anything that the member could show
//! of others' writes, so the member has it however soon it leaves.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId};
use serde::{Deserialize, Serialize};

use super::{Known, NO_REQUEST, Shown};
use crate::Replica;
use crate::link::LOCAL;
use crate::link::message::{Query, ToHub};
use crate::log::Log;
use crate::room::Use;
use crate::rows::{Rows, decode, encode};

/// Includes every record that anything which the device could show may depend on. There is no row if that is not known.
const OF_VIEW: &[u8] = b"horizon of view";
/// The same for what it has shown. It is a copy of the other row, from when the device last showed something new.
const OF_PAST: &[u8] = b"horizon of past";
/// Rows that earlier releases kept.
const OBSOLETE: [&[u8]; 2] = [b"horizon", b"horizon as of"];

#[derive(Default)]
pub(crate) struct Horizon {
    /// The two rows are known to be the same.
    is_copied: bool,
}

/// What a log has heard of since its device last told the receiver.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HorizonChanges {
    pub records: Known,
    /// It needs no earlier changes, and the log has all that the receiver's pocket has.
    pub is_whole: bool,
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
    /// `sent` is the last generation that the member was sent, or 0. It is brought up to date.
    pub fn changes_since(&mut self, log: &Log, sent: &mut u64) -> Option<HorizonChanges> {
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
        let generation = std::mem::replace(sent, self.generation);
        if generation == self.generation {
            return None;
        }
        let grown = self.highest.iter().filter(|(_, (_, since))| *since > generation);
        let early = if self.early.1 > generation { log.early().clone() } else { BTreeSet::new() };
        let records = Known { highest: grown.map(|(&device, &(seq, _))| (device, seq)).collect(), early };
        Some(HorizonChanges { records, is_whole: generation == 0 })
    }
}

impl Horizon {
    pub(super) fn excludes(disk: &dyn Disk, id: RecordId) -> bool {
        disk.load::<Known>(Table::State, OF_PAST).is_some_and(|known| !known.may_have(id))
    }
}

impl Replica {
    /// The device's past has gained another device's update, which is within its view.
    pub(super) fn note_past_grew(&mut self) {
        if !self.has_pocket() || std::mem::replace(&mut self.horizon.is_copied, true) {
            return;
        }
        match self.cx.disk.get(Table::State, OF_VIEW).filter(|row| self.has_room_to_replace(OF_PAST, row)) {
            Some(row) => self.cx.disk.put(Table::State, OF_PAST, &row),
            None => {
                self.cx.disk.delete(Table::State, OF_PAST);
                self.ask_for_horizon();
            }
        }
    }

    fn has_room_to_replace(&self, key: &[u8], row: &[u8]) -> bool {
        let old = self.cx.disk.get(Table::State, key).map_or(0, |old| old.len());
        self.fits(Use::Refresh, row.len().saturating_sub(old) as u64)
    }

    /// A device lacks a horizon after an upgrade or a repair, or if it had no room for one.
    fn lacks_horizon(&self) -> bool {
        self.cx.disk.get(Table::State, OF_PAST).is_none() && !self.shown_past().is_only_of(self.me.device)
    }

    pub(crate) fn ask_for_horizon(&mut self) {
        if self.has_pocket() && self.lacks_horizon() {
            self.tell_hub(ToHub::Query(NO_REQUEST, Query::Horizon));
        }
    }

    pub(crate) fn take_horizon(&mut self, HorizonChanges { records, is_whole }: HorizonChanges) {
        if self.upstream != Some(LOCAL) {
            Shown::end_void(&mut *self.cx.disk);
        }
        let old = self.cx.disk.get(Table::State, OF_VIEW);
        let Some(mut known) = old.as_deref().and_then(decode).or_else(|| is_whole.then(Known::default)) else { return };
        known.highest.merge(&records.highest);
        known.early.extend(records.early);
        let row = encode(&known);
        if old.is_none() {
            OBSOLETE.into_iter().for_each(|key| self.cx.disk.delete(Table::State, key));
        }
        if old.as_ref() != Some(&row) {
            self.horizon.is_copied = false;
            if !self.has_room_to_replace(OF_VIEW, &row) {
                return self.cx.disk.delete(Table::State, OF_VIEW);
            }
            self.cx.disk.put(Table::State, OF_VIEW, &row);
        }
        if self.lacks_horizon() && self.has_room_to_replace(OF_PAST, &row) {
            self.cx.disk.put(Table::State, OF_PAST, &row);
        }
    }
}
