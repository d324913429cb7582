//! Which records the newest part of a device's view has changed.
//!
//! An update's id does not name its record. So a device that has lost an update to damage would have to withhold every
//! record until the update came back, and for good if that was the last copy. But only a new update can be on so few disks.
//! The device therefore saves, with each change to its causal history, the records that its last few updates were to.
//! After a repair, each record then waits only until the view is back to where that record last changed.

use std::collections::VecDeque;
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_record::{RecordId, Update};
use serde::{Deserialize, Serialize};

use crate::client::{History, Moment};
use crate::storage::rows::{decode, encode};
use crate::version::{HighWaterMarks, VersionVector};

/// Present once a cache has released a record. It then no longer hears of every change to the records that it created.
const HAS_RELEASED: &[u8] = b"has released";
/// The records and the frontiers' entries that the row may name, at about 10 bytes each. It is written with most replies.
const MAX_ITEMS: usize = 48;

#[derive(Clone, Serialize, Deserialize)]
struct Step {
    /// The view's frontier afterwards.
    frontier: VersionVector,
    /// Each with whether the step may have added an amount to it.
    records: Vec<(RecordId, bool)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentChanges {
    /// The frontier before the first step. Any record may have changed up to there. Nothing if that is unknown or too long.
    base: Option<VersionVector>,
    steps: VecDeque<Step>,
    /// The moment of the device's history at which this was saved.
    #[serde(skip)]
    saved_at: Option<Moment>,
}

impl RecentChanges {
    pub fn starting_at(frontier: &VersionVector) -> Self {
        Self { base: (frontier.len() <= MAX_ITEMS / 2).then(|| frontier.clone()), ..Self::default() }
    }

    /// The view has reached `frontier` by taking these updates and whole copies.
    pub fn note(&mut self, frontier: &VersionVector, updates: &[Arc<Update>], copies: &[RecordId]) {
        if self.base.is_none() || frontier.len() + updates.len() + copies.len() > MAX_ITEMS / 2 {
            *self = Self { saved_at: self.saved_at, ..Self::starting_at(frontier) };
            return;
        }
        let adds =
            |update: &Update| update.changes.iter().any(|it| it.is_amount()) || update.stands_for().next().is_some();
        let records = updates.iter().map(|it| (it.record(), adds(it))).chain(copies.iter().map(|&id| (id, true)));
        self.steps.push_back(Step { frontier: frontier.clone(), records: records.collect() });
        while self.steps.iter().map(|step| 1 + step.frontier.len() + step.records.len()).sum::<usize>() > MAX_ITEMS {
            self.base = self.steps.pop_front().map(|step| step.frontier);
        }
    }

    /// Call it with every reply. It writes only if the history has moved on.
    pub fn save(&mut self, disk: &mut dyn Disk, moment: Option<Moment>) {
        if std::mem::replace(&mut self.saved_at, moment) != moment {
            History::attach(disk, &encode(self));
        }
    }

    pub fn note_release(disk: &mut dyn Disk) {
        disk.put(Table::State, HAS_RELEASED, &[0]);
    }
}

/// What a repair has found out from that row.
#[derive(Serialize, Deserialize)]
pub(super) struct LastChanges {
    changes: RecentChanges,
    /// The creates of the records whose every change a cache heard of. A shelter hears of all.
    followed: Option<HighWaterMarks>,
}

impl LastChanges {
    /// `Table::State` must be intact. `written` has a cache's own writes.
    pub fn recover(disk: &dyn Disk, written: Option<HighWaterMarks>) -> Option<Self> {
        let changes: RecentChanges = decode(&History::attachment(disk)?)?;
        let has_gaps = written.is_some() && disk.get(Table::State, HAS_RELEASED).is_some();
        (!has_gaps).then_some(Self { changes, followed: written })
    }

    /// A frontier that implies every update to the record that the device can have shown or depended on, apart from its own.
    /// With `only_amounts`, it implies only those that add an amount.
    pub fn frontier_for(&self, record: RecordId, only_amounts: bool) -> Option<&VersionVector> {
        if self.followed.as_ref().is_some_and(|followed| !followed.has(record)) {
            return None;
        }
        let counts = |&(id, adds): &(RecordId, bool)| id == record && (adds || !only_amounts);
        let last = self.changes.steps.iter().rfind(|step| step.records.iter().any(counts));
        last.map(|step| &step.frontier).or(self.changes.base.as_ref())
    }
}
