//! The updates on which this device's marks rest. It is kept apart from the log, so it can say what damage has taken.

use floodline_api::Doubt;
use floodline_disk::{Damage, Disk, Table};
use floodline_fleet::Role;
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

use super::{COPIES, is_raised};
use crate::log::Log;
use crate::storage::rows::{Rows, encode};
use crate::version::HighWaterMarks;

const KEY: &[u8] = b"marks ledger";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// Each writer's last update that may have made a mark cover more people.
    updates: HighWaterMarks,
    /// The device has had no other such update.
    is_complete: bool,
}

impl Ledger {
    /// There is none before a shelter's first update or a handheld's first mark, or if damage has taken both copies.
    pub(super) fn load(disk: &dyn Disk) -> Option<Self> {
        COPIES.into_iter().filter_map(|table| disk.load::<Self>(table, KEY)).reduce(|mut one, other| {
            one.updates.merge(&other.updates);
            Self { is_complete: one.is_complete && other.is_complete, ..one }
        })
    }

    fn save(&self, disk: &mut dyn Disk) {
        let row = encode(self);
        for table in COPIES {
            if disk.get(table, KEY).as_ref() != Some(&row) {
                disk.put(table, KEY, &row);
            }
        }
    }

    /// Makes sure that the disk has both copies. A new ledger starts with the updates `behind_marks` in the index.
    pub fn start(disk: &mut dyn Disk, behind_marks: impl FnOnce(&dyn Disk) -> Vec<UpdateId>) {
        let ledger = Self::load(disk).unwrap_or_else(|| {
            Self { is_complete: !is_raised(disk, Doubt::Repaired), ..Self::default() }.with(behind_marks(disk))
        });
        ledger.save(disk);
    }

    /// Lists some more updates, if this device keeps a ledger.
    pub fn note(disk: &mut dyn Disk, updates: Vec<UpdateId>) {
        if !updates.is_empty()
            && let Some(ledger) = Self::load(disk)
        {
            ledger.with(updates).save(disk);
        }
    }

    /// Decides whether what is left of the ledger is complete. The disk must still have all its intact rows.
    pub fn salvage(disk: &mut dyn Disk, role: Role, damage: &Damage, is_spared: impl Fn(Table) -> bool) {
        let may_be_old = |table| !is_spared(table) && (damage.took_commits || damage.may_leave_old_rows);
        let has_latest = COPIES.into_iter().any(|table| disk.get(table, KEY).is_some() && !may_be_old(table));
        // The log lists its updates again as it takes them back.
        let has_whole_log = [Table::Segments, Table::Loose, Table::Waiting].into_iter().all(&is_spared);
        let never_had_a_mark = role == Role::Handheld && is_spared(Table::Retries) && Self::load(disk).is_none();
        let mut ledger = Self::load(disk)
            .unwrap_or_else(|| Self { is_complete: !is_raised(disk, Doubt::Repaired), ..Self::default() });
        ledger.is_complete &= has_latest || has_whole_log || never_had_a_mark;
        ledger.save(disk);
    }

    fn with(mut self, updates: impl IntoIterator<Item = UpdateId>) -> Self {
        updates.into_iter().for_each(|id| self.updates.add(id));
        self
    }

    pub(super) fn updates(&self) -> &HighWaterMarks {
        &self.updates
    }

    pub(super) fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub(super) fn is_within(&self, log: &Log) -> bool {
        log.heads().covers(&self.updates)
    }

    /// Gives up the updates that the log lacks.
    pub(super) fn limited_to(self, log: &Log) -> Self {
        let last_held = |id: UpdateId| match log.heads().has(id) {
            true => Some(id),
            false => log.heads().of(id.writer.device).lasts().find(|last| last.writer == id.writer),
        };
        Self::default().with(self.updates.lasts().filter_map(last_held))
    }

    pub(super) fn mark_complete(self, disk: &mut dyn Disk) {
        Self { is_complete: true, ..self }.save(disk);
    }
}
