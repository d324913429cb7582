//! Formats 7 to 9 kept a horizon on each handheld and vehicle: how far every device's writes had got. It decided whether
//! an edit to a record with no copy could be shown as a version. Such an edit is now never shown so.

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;

const ROWS: [&[u8]; 5] =
    [b"horizon", b"horizon as of", b"horizon of past", b"horizon of view", b"void of what was shown"];

pub(super) fn drop_horizon(disk: &mut dyn Disk, _: &Claims) {
    for key in ROWS {
        if disk.get(Table::State, key).is_some() {
            disk.delete(Table::State, key);
        }
    }
}
