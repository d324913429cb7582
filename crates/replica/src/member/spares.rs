//! Second copies of the cut and the write cursor. Without those two rows of state, a repair would have to empty the cache.
//!
//! The copies are in `Table::Retries`, whose keys sort after the whole outbox, so they seldom share a page with the rows.

use floodline_disk::{Damage, Disk, Table};
use serde::Serialize;

use super::cache::CUT;
use super::outbox::WRITE_CURSOR;
use crate::storage::rows::encode;

fn spare_key(key: &[u8]) -> Vec<u8> {
    [b"copy of ", key].concat()
}

pub(crate) struct Spares;

impl Spares {
    pub(super) fn save_with_row(disk: &mut dyn Disk, key: &[u8], value: &impl Serialize) {
        let row = encode(value);
        disk.put(Table::State, key, &row);
        disk.put(Table::Retries, &spare_key(key), &row);
    }

    /// Makes the copies agree with the rows, after an upgrade or a repair.
    pub fn renew(disk: &mut dyn Disk) {
        for key in [CUT, WRITE_CURSOR] {
            match disk.get(Table::State, key) {
                row if row == disk.get(Table::Retries, &spare_key(key)) => {}
                Some(row) => disk.put(Table::Retries, &spare_key(key), &row),
                None => disk.delete(Table::Retries, &spare_key(key)),
            }
        }
    }

    /// Puts back the rows that are lost, if their copies are sure to be the latest.
    pub fn restore(disk: &mut dyn Disk, damage: &Damage) {
        if damage.took_commits || damage.may_leave_old_rows {
            return;
        }
        for key in [CUT, WRITE_CURSOR] {
            if let (None, Some(row)) = (disk.get(Table::State, key), disk.get(Table::Retries, &spare_key(key))) {
                disk.put(Table::State, key, &row);
            }
        }
    }
}
