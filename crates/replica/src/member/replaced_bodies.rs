//! A device's own long values that others have replaced, in versions that it has not shown.
//!
//! A hub that lacks those edits may take the cache back to before them, and the device must then show its own text again.
//! So the bodies stay until it has shown the record without them. Letting one go sooner adds the edit to its past.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::{Record, RecordId, UpdateId};

use super::Cache;
use crate::storage::rows::Rows;

/// The most for one record, so that they do not pile up on a device that only writes.
const MAX_KEPT: usize = 64;

/// It is beside the record's bodies, and goes with them.
fn key(record: RecordId) -> Vec<u8> {
    [&record.to_key()[..], b"~"].concat()
}

pub(super) fn list(disk: &dyn Disk, record: RecordId) -> BTreeSet<UpdateId> {
    disk.load(Table::CacheBodies, &key(record)).unwrap_or_default()
}

/// The cache can no longer go back to before this copy.
pub(crate) fn let_go(disk: &mut dyn Disk, record: RecordId, copy: &Record) {
    let kept = list(disk, record);
    if kept.is_empty() {
        return;
    }
    let needed = copy.bodies();
    for body in kept.into_iter().filter(|body| !needed.contains_key(body)) {
        Cache::drop_body(disk, record, body);
    }
    disk.delete(Table::CacheBodies, &key(record));
}

impl Cache {
    /// Returns whether they will be kept.
    pub(super) fn keep_replaced_bodies(
        &mut self,
        disk: &mut dyn Disk,
        record: RecordId,
        replaced: &BTreeSet<UpdateId>,
    ) -> bool {
        let all = &list(disk, record) | replaced;
        if all.len() <= MAX_KEPT {
            disk.save(Table::CacheBodies, &key(record), &all);
            self.with_replaced_bodies.iter_mut().for_each(|records| _ = records.insert(record));
        }
        all.len() <= MAX_KEPT
    }

    /// Returns the records that had any. The caller must pin those in the device's history.
    pub(super) fn let_go_of_replaced_bodies(&mut self, disk: &mut dyn Disk) -> Vec<RecordId> {
        let has_any = |&id: &RecordId| !list(disk, id).is_empty();
        let (records, others): (Vec<_>, _) = match &self.with_replaced_bodies {
            Some(records) => records.iter().copied().filter(has_any).partition(|&id| self.owns(id)),
            None => self.with_leases().filter(has_any).partition(|&id| self.owns(id)),
        };
        self.with_replaced_bodies = Some(others.into_iter().collect());
        for &id in &records {
            let copy = self.get(disk, id).unwrap_or_default();
            let_go(disk, id, &copy);
        }
        records
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;
    use crate::member::Pinning;
    use crate::meter::{self, Work};

    #[test]
    fn a_full_phone_looks_through_its_records_for_its_first_write_only() {
        let (mut disk, id) = (MemoryDisk::new(1 << 24), |seq| RecordId { seq, ..RecordId::default() });
        let mut cache = Cache::open(&disk, id(0).writer.device);
        (0..1000).for_each(|seq| cache.keep(&mut disk, id(seq), Pinning::Exact, &Record::default()));
        for (seq, most_rows) in [(3, 1010), (7, 10)] {
            assert!(cache.keep_replaced_bodies(&mut disk, id(seq), &[id(2000)].into()));
            let (records, work) = meter::counting(|| cache.let_go_of_replaced_bodies(&mut disk));
            assert!(records == [id(seq)] && work[Work::RowRead] < most_rows && list(&disk, id(seq)).is_empty());
        }
    }
}
