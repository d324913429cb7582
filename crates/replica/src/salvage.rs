//! Starting again from the intact rows of a damaged disk.

use floodline_disk::{Disk, Table};

use crate::hub::Waiting;
use crate::log::{Entry, Handed};
use crate::rows::Rows;

/// Makes a disk that has only some rows of [`crate::audit::HOLDING`] into one that a replica can open.
/// The caller commits.
pub fn salvage(disk: &mut dyn Disk) {
    let mut entries = Vec::new();
    disk.each(Table::Loose, &[], |_, entry: Entry| entries.push(entry));
    let mut waiting = Waiting::open(disk);
    for Entry { write, place, mut needs, .. } in entries {
        if place.n > 1 {
            needs.raise(place.stream, place.n - 1);
        }
        waiting.put(disk, Handed { write, needs, after: None }, None);
    }
    for table in [Table::Loose, Table::Slices, Table::Parcels] {
        disk.clear(table, &[]);
    }
}
