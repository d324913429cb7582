//! Format 7 had a fifth kind of cached copy, `Early`, which later formats treat as `Pinning::Blind`.

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;

use crate::member::Pinning;
use crate::storage::rows::encode;

/// How such a row of `Table::Cache` starts. The record follows.
const EARLY: u8 = 4;

pub(super) fn make_early_copies_blind(disk: &mut dyn Disk, _: &Claims) {
    let mut rows = Vec::new();
    disk.scan(Table::Cache, &[], &mut |key, row| {
        if let Some(record) = row.strip_prefix(&[EARLY]) {
            rows.push((key.to_vec(), [&encode(&Pinning::Blind), record].concat()));
        }
        true
    });
    for (key, row) in rows {
        disk.put(Table::Cache, &key, &row);
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::{Record, RecordId};

    use super::*;
    use crate::member::Cache;
    use crate::storage::migrations::tests::phone;
    use crate::storage::rows::Rows;

    #[test]
    fn an_early_copy_is_kept() {
        let (mut disk, id) = (MemoryDisk::new(1 << 20), RecordId::default());
        disk.save(Table::Cache, &id.to_key(), &(EARLY, Record::default()));
        crate::storage::migrations::run(&mut disk, &phone());
        assert_eq!(Cache::open(&disk, phone().certificate.claims.device).pinning(id), Some(Pinning::Blind));
    }
}
