//! Formats 7 to 9 remembered which peers had fallen behind the log's floor, and fetched their segments back into the log.
//! Those segments are now carried in transit, and each peer's need is noted afresh at its next contact.

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;

pub(super) fn drop_backfill(disk: &mut dyn Disk, _: &Claims) {
    for key in [&b"backfill"[..], b"behind"] {
        if disk.get(Table::State, key).is_some() {
            disk.delete(Table::State, key);
        }
    }
}
