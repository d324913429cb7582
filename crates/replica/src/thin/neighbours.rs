//! What each shelter at the other end of a thin link has said that its log has.
//!
//! A shelter learns that its disk is old or empty from what its neighbours remember of it. Elsewhere that is its own
//! receipt, but a thin link carries none. So each end keeps the other's version vector, which it is told in any case.

use floodline_disk::{Disk, Table};
use floodline_record::DeviceId;

use crate::storage::budget::Budget;
use crate::storage::eviction::Use;
use crate::storage::rows::{Rows, encode};
use crate::version::VersionVector;

/// In `Table::State`. The neighbour's number follows.
const PREFIX: &[u8] = b"neighbour had ";

fn key(neighbour: DeviceId) -> Vec<u8> {
    [PREFIX, &neighbour.0.to_be_bytes()].concat()
}

fn remembered(disk: &dyn Disk, neighbour: DeviceId) -> VersionVector {
    disk.load(Table::State, &key(neighbour)).unwrap_or_default()
}

/// The neighbour has said that these positions are on its disk.
pub(crate) fn note_had(disk: &mut dyn Disk, budget: Budget, neighbour: DeviceId, positions: &VersionVector) {
    let mut had = remembered(disk, neighbour);
    if !had.covers(positions) {
        had.merge(positions);
        if budget.fits(Use::Notice, encode(&had).len() as u64) {
            disk.save(Table::State, &key(neighbour), &had);
        }
    }
}

/// What the neighbour once had beyond the log that it has now.
pub(crate) fn forgotten_by(disk: &dyn Disk, neighbour: DeviceId, its_log: &VersionVector) -> VersionVector {
    remembered(disk, neighbour).beyond(its_log)
}

/// The neighbour has saved what it was reminded of. A second reminder would undo a person's decision to carry on.
pub(crate) fn note_reminded(disk: &mut dyn Disk, neighbour: DeviceId) {
    disk.delete(Table::State, &key(neighbour));
}
