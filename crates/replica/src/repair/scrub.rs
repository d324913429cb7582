//! Reading the disk through a little at a time, so that damage is found while there are other copies to repair it from.

use floodline_disk::{Disk, Table};

const SCRUBBED: &[u8] = b"scrubbed ";
/// At each tidying: of segments and of bundles, which makes a gigabyte in four days, and of each other table.
const SCRUB_BYTES: (usize, usize) = (5 << 20, 32 << 10);

/// Goes on from where it left off. The next commit reports any damage.
pub(crate) fn scrub(disk: &mut dyn Disk) {
    for table in Table::ALL {
        let most = if matches!(table, Table::Segments | Table::Bundles) { SCRUB_BYTES.0 } else { SCRUB_BYTES.1 };
        let key = [SCRUBBED, &[table as u8]].concat();
        let from = disk.get(Table::State, &key).unwrap_or_default();
        let (mut bytes, mut next) = (0, Vec::new());
        disk.scan(table, &from, &mut |key, value| {
            if bytes > most {
                next = key.to_vec();
            }
            bytes += key.len() + value.len();
            next.is_empty()
        });
        if next != from {
            disk.put(Table::State, &key, &next);
        }
    }
}
