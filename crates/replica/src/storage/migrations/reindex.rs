//! Derives the indexes of names and of marks again, so that an upgraded device answers as a new one does.
//!
//! Earlier releases did not tag words with their script, and did not keep the names and links that edits had replaced.
//! Append this step to the list again whenever a release derives either index differently.

use floodline_disk::Disk;
use floodline_fleet::Claims;
use floodline_names::NameIndex;

use crate::index::Index;
use crate::log::Log;

pub(super) fn derive_indexes_again(disk: &mut dyn Disk, me: &Claims) {
    // A vehicle never vouches for marks, and had no names.
    if !me.role.is_vehicle() {
        NameIndex::rebuild(disk);
        let log = Log::open(disk);
        Index::open(disk, &log, me.role, me.device).relink(disk, &log);
    }
}
