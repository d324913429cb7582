//! The locked boxes of drives that this device has taken whole with the fleet's key, and so need not open again.
//!
//! They are noted in the store, so a wipe, an older disk or a repair forgets them together with what they brought.

use floodline_disk::DiskError;
use floodline_replica::BoxId;

use crate::DeskRows;

const TAKEN: &[u8] = b"\0drive/taken/";

pub(crate) fn all(rows: &DeskRows) -> Vec<BoxId> {
    let mut ids = Vec::new();
    rows.scan(TAKEN, |key, _| {
        ids.extend(BoxId::try_from(&key[TAKEN.len()..]));
        true
    });
    ids
}

pub(crate) fn note(rows: &mut DeskRows, ids: &[BoxId]) -> Result<(), DiskError> {
    ids.iter().try_for_each(|id| rows.put_reserved(&[TAKEN, id].concat(), &[]))
}

pub(crate) fn forget(rows: &mut DeskRows) {
    all(rows).iter().for_each(|id| rows.delete(&[TAKEN, id].concat()));
}
