//! Which devices have used a number twice, as one does that goes on from an empty or an older disk.
//!
//! Any other device's writes are one chain, so each implies all those with lower numbers. A record relies on that when it
//! names only a device's latest writers, and it cannot tell by itself whether that holds. A log can: both branches begin
//! at the same number, so whichever arrives second has a number that is not above the device's highest.

use std::collections::{BTreeMap, BTreeSet};

use floodline_context::rows::Rows;
use floodline_context::version::HighWaterMarks;
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, Record, UpdateId};

use super::Log;

const KEY: &[u8] = b"renumbered";

#[derive(Default)]
pub(super) struct Renumbered(BTreeSet<DeviceId>);

impl Renumbered {
    pub fn open(disk: &dyn Disk) -> Self {
        Self(disk.load(Table::State, KEY).unwrap_or_default())
    }

    /// Those updates, in their order, are new to a log that had `heads`.
    pub fn note(&mut self, disk: &mut dyn Disk, heads: &HighWaterMarks, new: impl Iterator<Item = UpdateId>) {
        let (mut highest, before) = (BTreeMap::new(), self.0.len());
        for UpdateId { writer, seq } in new {
            let highest = highest.entry(writer.device).or_insert_with(|| heads.highest(writer.device));
            self.0.extend((seq <= *highest).then_some(writer.device));
            *highest = seq.max(*highest);
        }
        if self.0.len() > before {
            disk.save(Table::State, KEY, &self.0);
        }
    }

    /// For an item that was stored before format 16, whose row has only each writer's last update. It misses a branch that
    /// has overtaken the other within one item.
    pub fn note_stored(&mut self, heads: &HighWaterMarks, items_heads: &HighWaterMarks) {
        let is_low = |last: &UpdateId| !heads.has(*last) && last.seq <= heads.highest(last.writer.device);
        self.0.extend(items_heads.lasts().filter(is_low).map(|last| last.writer.device));
    }
}

impl Log {
    /// Whether this log knows that the editors which a record names imply those that it has dropped. The log must have
    /// all the record's updates. One that has skipped or let go of a part may have missed a branch.
    pub fn vouches_for_editors(&self, record: &Record) -> bool {
        self.floor().is_empty() && record.horizons().all(|last| !self.renumbered.0.contains(&last.writer.device))
    }

    /// Makes a copy for a device that keeps no log say so, if it holds and the copy needs it.
    pub fn vouch_for_editors(&self, copy: &mut Record) {
        if copy.valueless.is_none() && copy.horizons().next().is_some() && self.vouches_for_editors(copy) {
            copy.valueless.clone_from(&copy.editors);
        }
    }
}
