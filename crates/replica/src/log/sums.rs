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

#[cfg(test)]
mod tests {
    use floodline_api::Edit;
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use crate::link::message::Answer;
    use crate::testbed::Testbed;

    #[test]
    fn a_count_is_exact_whether_a_part_of_a_sum_comes_before_it_or_after() {
        let (mut bed, [drowned, south, east, phone]) =
            (Testbed::new(&[Shelter, Shelter, Shelter, Handheld]), [0, 1, 2, 3]);
        let rice = bed.create(phone, json!({"quantity": 100}));
        [drowned, south, east].into_iter().for_each(|shelter| bed.meet(phone, shelter));
        bed.edit(drowned, rice, json!({"add": {"quantity": -30}}));
        [east, phone].into_iter().for_each(|device| bed.meet(drowned, device));
        assert_eq!(bed.read(phone, rice).unwrap().fields["quantity"][0].value, 70);
        bed.edit(drowned, rice, json!({"add": {"quantity": -7}}));

        let [last, surviving] = [drowned, south].map(|it| bed.devices[it].local().own_copy(rice).unwrap());
        let set = last.lost_sum(rice, &surviving, None).unwrap().markers(&surviving, |_| false).unwrap();
        bed.devices[south].edit(rice, Edit { set, ..Edit::default() }, &Answer::Nothing).unwrap();
        for source in [south, drowned] {
            [east, phone].into_iter().for_each(|device| bed.meet(source, device));
            for device in [south, east, phone, east] {
                let counts = bed.read(device, rice).unwrap().fields["quantity"].clone();
                assert_eq!(Vec::from_iter(counts.iter().map(|it| &it.value)), [63], "on device {device}");
                bed.restart(device, false);
            }
            bed.wait(crate::Millis::minutes(1));
        }
    }
}
