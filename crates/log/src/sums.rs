//! Telling a record how much of a sum of lost amounts it had before that sum came.

use std::collections::BTreeMap;

use floodline_disk::Disk;
use floodline_record::{EditRange, TurnedUp, Update, UpdateId};

use super::Log;

impl Log {
    /// As `advise`, for the sums among `due`.
    pub(super) fn advise_on_sums(&self, disk: &dyn Disk, due: &[&Update]) -> Vec<(usize, TurnedUp)> {
        let advice = |index: usize| {
            let mut edits = self.edits_in_sum(disk, due[index])?;
            for later in &due[index..] {
                edits.remove(&later.id);
            }
            let mut turned_up = TurnedUp::default();
            edits.values().for_each(|edit| turned_up.add(edit));
            Some((index, turned_up))
        };
        (0..due.len()).filter_map(advice).collect()
    }

    /// Nothing if the update gives no sum, or if the log may have let go of some of those edits.
    fn edits_in_sum(&self, disk: &dyn Disk, sum: &Update) -> Option<BTreeMap<UpdateId, Update>> {
        let (ranges, mut edits) = (sum.summed_edits(), BTreeMap::new());
        let first = |range: &EditRange| UpdateId { seq: range.after.saturating_add(1), ..range.last };
        if ranges.is_empty() || ranges.iter().any(|range| self.floor.writers.may_have(first(range))) {
            return None;
        }
        for range in ranges.iter().filter(|range| self.heads().has(first(range))) {
            let (writer, mut others) = (range.last.writer, self.heads().of(range.last.writer.device));
            others.lower(writer, range.after);
            self.visit_writes(disk, writer.device, &others, |_, edit| {
                if edit.target == sum.target && range.has(edit.id) {
                    edits.entry(edit.id).or_insert_with(|| edit.clone());
                }
            });
        }
        Some(edits)
    }
}
