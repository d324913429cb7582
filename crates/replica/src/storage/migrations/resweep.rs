//! Release 0.3.0 could call the sweep of an erasure finished while it lacked some of the person's edits, or still had a
//! fetched text of theirs. So the disk is swept once more.

use floodline_disk::Disk;
use floodline_fleet::Claims;
use floodline_membership::condemned::Condemned;

pub(super) fn sweep_erasures_again(disk: &mut dyn Disk, _: &Claims) {
    Condemned::load(disk).salvage(disk);
}
