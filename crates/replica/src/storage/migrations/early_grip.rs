//! Format 7 had a fifth kind of cached copy, `Early`, which later formats treat as `Grip::Blind`.

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;

use crate::member::Grip;
use crate::storage::rows::encode;

/// How such a row of `Table::Pocket` starts. The record follows.
const EARLY: u8 = 4;

pub(super) fn make_early_copies_blind(disk: &mut dyn Disk, _: &Claims) {
    let mut rows = Vec::new();
    disk.scan(Table::Pocket, &[], &mut |key, row| {
        if let Some(record) = row.strip_prefix(&[EARLY]) {
            rows.push((key.to_vec(), [&encode(&Grip::Blind), record].concat()));
        }
        true
    });
    for (key, row) in rows {
        disk.put(Table::Pocket, &key, &row);
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::{Record, RecordId};

    use super::*;
    use crate::member::Pocket;
    use crate::storage::migrations::tests::phone;
    use crate::storage::rows::Rows;

    #[test]
    fn an_early_copy_is_kept() {
        let (mut disk, id) = (MemoryDisk::new(1 << 20), RecordId::default());
        disk.save(Table::Pocket, &id.to_key(), &(EARLY, Record::default()));
        crate::storage::migrations::run(&mut disk, &phone());
        assert_eq!(Pocket::open(&disk, phone().device).grip(id), Some(Grip::Blind));
    }
}
