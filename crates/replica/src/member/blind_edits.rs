//! A device's own edits to a record of which it has no copy, one by one.
//!
//! It lists them with "unavailable here". The cache keeps only their merged result, and the outbox lets go of each once
//! it is lasting. The rows are beside the record's bodies, and go with them.

use floodline_disk::{Disk, Table};
use floodline_record::{RecordId, Timestamp, Update, UpdateId};

use crate::storage::rows::Rows;

/// The key of the row that lists the edits. It also begins the keys of their summaries.
fn list_key(record: RecordId) -> Vec<u8> {
    [&record.to_key()[..], b"?"].concat()
}

/// The last byte tells it from the key of a body, which ends with an update's id.
fn summary_key(record: RecordId, edit: UpdateId) -> Vec<u8> {
    [&list_key(record)[..], &edit.to_key(), b"?"].concat()
}

/// Each edit's id and time, in the order in which they were made.
pub(crate) fn list(disk: &dyn Disk, record: RecordId) -> Vec<(UpdateId, Timestamp)> {
    disk.load(Table::CacheBodies, &list_key(record)).unwrap_or_default()
}

pub(crate) fn summary(disk: &dyn Disk, record: RecordId, edit: UpdateId) -> Option<Update> {
    disk.load(Table::CacheBodies, &summary_key(record, edit))
}

pub(crate) fn add(disk: &mut dyn Disk, edit: &Update) {
    assert!(!edit.is_create(), "a device has a copy of each record that it creates");
    let (record, mut edits) = (edit.record(), list(disk, edit.record()));
    edits.push((edit.id, edit.at));
    disk.save(Table::CacheBodies, &list_key(record), &edits);
    disk.save(Table::CacheBodies, &summary_key(record, edit.id), edit);
}

/// A copy of the record has come.
pub(super) fn forget(disk: &mut dyn Disk, record: RecordId) {
    // A body's key can begin as these do, so they cannot be cleared by their prefix.
    let edits = list(disk, record);
    edits.iter().for_each(|&(edit, _)| disk.delete(Table::CacheBodies, &summary_key(record, edit)));
    if !edits.is_empty() {
        disk.delete(Table::CacheBodies, &list_key(record));
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::Target;

    use super::*;

    #[test]
    fn edits_are_kept_in_order_until_a_copy_comes() {
        let (mut disk, id) = (MemoryDisk::new(1 << 20), |seq| UpdateId { seq, ..UpdateId::default() });
        let edit = |seq, record| {
            let (at, target) = (Timestamp(100 - i64::from(seq)), Target::Edit(record));
            Update { id: id(seq), at, target, changes: Vec::new(), replaces: Vec::new(), body: None }
        };
        let (rice, soap) = (id(1), id(2));
        [edit(3, rice), edit(4, soap), edit(5, rice)].iter().for_each(|edit| add(&mut disk, edit));
        assert_eq!(list(&disk, rice), [(id(3), Timestamp(97)), (id(5), Timestamp(95))]);
        assert_eq!(summary(&disk, rice, id(5)), Some(edit(5, rice)));

        forget(&mut disk, rice);
        assert_eq!((list(&disk, rice).len(), list(&disk, soap).len()), (0, 1));
        forget(&mut disk, soap);
        assert_eq!(disk.bytes(Table::CacheBodies), 0);
    }
}
