//! Finding out when amounts were last added to a count.
//!
//! A record keeps only the sum of its amounts, but a shelter's log has each of them with its time.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{RecordId, Timestamp, Update, UpdateId};

use crate::Replica;
use crate::vector::{Span, Vector};

/// The most updates that one step reads.
const STEP: u32 = 4096;

/// A reading of the log for the updates to some records. It can be resumed when the log has grown.
#[derive(Default)]
pub struct AmountSearch {
    field: String,
    read: Vector,
    records: BTreeMap<RecordId, Found>,
}

#[derive(Default)]
struct Found {
    updates: BTreeSet<UpdateId>,
    last_amount: Option<Timestamp>,
}

/// What a step of an [`AmountSearch`] can say of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastAmount {
    /// Another step is needed.
    Unfinished,
    /// The log lacks some of the record's updates, or the record has had no amounts.
    Unknown,
    /// The latest of the amounts' times, each by its writer's clock.
    At(Timestamp),
}

impl AmountSearch {
    pub fn new(field: &str, records: impl IntoIterator<Item = RecordId>) -> Self {
        let records = records.into_iter().map(|id| (id, Found::default())).collect();
        Self { field: field.into(), read: Vector::default(), records }
    }

    fn note(&mut self, update: &Update) {
        let Some(found) = self.records.get_mut(&update.record()) else { return };
        found.updates.insert(update.id);
        if update.changes.iter().any(|change| change.is_amount() && *change.field == self.field)
            || update.amounts_written_again().any(|(field, _)| field == self.field)
        {
            found.last_amount = found.last_amount.max(Some(update.at));
        }
    }
}

impl Replica {
    /// Does a short step of the search.
    pub fn last_amount(&mut self, search: &mut AmountSearch, id: RecordId) -> LastAmount {
        if !self.log.index().is_complete() || !search.records.contains_key(&id) {
            return LastAmount::Unknown;
        }
        let mut left = STEP;
        for (stream, end) in self.log.vector().clone().iter() {
            let read = search.read.get(stream);
            let count = end.saturating_sub(read).min(left);
            if count == 0 {
                continue;
            }
            let span = Span { stream, first: read + 1, last: read + count };
            self.log.visit(&*self.cx.disk, span, |_, update| search.note(update));
            search.read.raise(stream, span.last);
            left -= count;
        }
        self.log.close_slice();
        if left == 0 {
            return LastAmount::Unfinished;
        }
        // An update that could not be read, or that still waits for its place in the log, may be a later amount.
        let found = &search.records[&id];
        let is_whole = self.own_copy(id).is_some_and(|record| record.version.updates as usize == found.updates.len());
        found.last_amount.filter(|_| is_whole).map_or(LastAmount::Unknown, LastAmount::At)
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::rows::Rows;
    use crate::testbed::Testbed;

    fn last_amount(bed: &mut Testbed, device: usize, search: &mut AmountSearch, id: RecordId) -> LastAmount {
        let mut steps = std::iter::repeat_with(|| bed.devices[device].last_amount(search, id));
        steps.find(|step| *step != LastAmount::Unfinished).unwrap()
    }

    #[test]
    fn the_latest_amount_is_found_whoever_wrote_it_and_whenever_it_came() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let supply = bed.create(0, json!({"quantity": 100}));
        bed.meet(1, 0);
        let add = |bed: &mut Testbed, device: usize, edit| {
            bed.wait(crate::Millis::seconds(5));
            bed.edit(device, supply, edit);
            LastAmount::At(bed.devices[device].own_copy(supply).unwrap().latest.0)
        };
        let mut search = AmountSearch::new("quantity", [supply]);
        assert_eq!(last_amount(&mut bed, 0, &mut search, supply), LastAmount::Unknown);

        let first = add(&mut bed, 0, json!({"add": {"quantity": -30}}));
        let second = add(&mut bed, 1, json!({"add": {"quantity": -5}, "set": {"unit": "litres"}}));
        add(&mut bed, 0, json!({"add": {"crates": 1}, "set": {"notes": "Top shelf"}}));
        assert_eq!(last_amount(&mut bed, 0, &mut search, supply), first);
        bed.meet(1, 0);
        assert_eq!(last_amount(&mut bed, 0, &mut search, supply), second);
        assert_eq!(last_amount(&mut bed, 1, &mut AmountSearch::new("quantity", [supply]), supply), LastAmount::Unknown);
    }

    #[test]
    fn a_log_that_lacks_one_of_the_records_updates_gives_no_time() {
        let mut bed = Testbed::new(&[Shelter]);
        let supply = bed.create(0, json!({"quantity": 100}));
        bed.edit(0, supply, json!({"add": {"quantity": -30}}));
        bed.edit(0, supply, json!({"add": {"quantity": -5}}));
        let (disk, mut search) = (&mut bed.devices[0].cx.disk, AmountSearch::new("quantity", [supply]));
        let last = disk.keys(floodline_disk::Table::Loose, &[]).pop().unwrap();
        disk.delete(floodline_disk::Table::Loose, &last);
        assert_eq!(last_amount(&mut bed, 0, &mut search, supply), LastAmount::Unknown);
    }
}
