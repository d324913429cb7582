//! Frees a device that release 0.3.0 stranded, by signing a write with two notes under one name.
//!
//! No other device took that write, so it is still in the outbox, and all the device's later writes wait behind it. The
//! step drops the second note and signs the write again under the same id, wherever the device has stored it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::{Enrolment, Role, Signature};
use floodline_record::RecordId;

use super::{PARTS_OF_A_DISK, derived};
use crate::Millis;
use crate::hub::Waiting;
use crate::index::Index;
use crate::log::write_proofs::Row;
use crate::log::{Handed, Log, records_in_malformed_segments, resign_own_streams};
use crate::member::Parity;
use crate::storage::rows::{Rows, number_in};
use crate::storage::stored_write::StoredWrite;

/// Lists the records that were written to in a segment which the device could not open.
const UNREAD: &[u8] = b"unread in own segments";

/// While it could not open a segment, the device left that segment's updates out of its index, and out of what it sent to
/// bring a member's cache up to date. So as a hub it sends each member a new copy of those of these records that it keeps.
pub(crate) fn records_missed_by_caches(disk: &dyn Disk) -> BTreeSet<RecordId> {
    disk.load(Table::State, UNREAD).unwrap_or_default()
}

/// The outbox is mended last, since its rows are what says that there is work left.
pub(super) fn drop_repeated_notes(disk: &mut dyn Disk, me: &Enrolment) -> bool {
    let mut mended = BTreeMap::new();
    disk.each(Table::Outbox, &[], |key, StoredWrite(handed, _)| {
        mended.extend(handed.write.mended(me).map(|write| (number_in(key), (write, handed))));
    });
    if mended.is_empty() {
        return false;
    }
    let mut unread = records_missed_by_caches(disk);
    unread.append(&mut records_in_malformed_segments(disk, me));
    if !unread.is_empty() {
        disk.save(Table::State, UNREAD, &unread);
    }
    let most_bytes = disk.capacity() / PARTS_OF_A_DISK;
    if resign_own_streams(disk, me, most_bytes) {
        return true;
    }
    tracing::warn!(writes = mended.len(), "signed again the writes that release 0.3.0 had made unfit to send");
    let signatures = mended.values().map(|(new, old)| [&old.write, new].map(|it| it.proof.signature.bare));
    mend_pasts(disk, &Vec::from_iter(signatures));
    let mut parity = Parity::open(disk);
    for (number, (write, handed)) in mended {
        let key = write.update.id.to_key();
        let mend = |held: &mut Handed| held.write.mended(me).map(|write| held.write = write).is_some();
        if let Some(row) = disk.get(Table::Waiting, &key).and_then(|row| Waiting::rewritten(&row, mend)) {
            disk.put(Table::Waiting, &key, &row);
        }
        let row = StoredWrite::compressed_row(&mut Handed { write, ..handed });
        parity.around_a_change(disk, number, |disk| disk.put(Table::Outbox, &number.to_be_bytes(), &row));
    }
    let me = &me.certificate.claims;
    if me.role != Role::Shelter && !unread.is_empty() {
        // Only a shelter's log is sure to have all that it takes to make those records again.
        let log = Log::open(disk);
        Index::open(disk, &log, me.role, me.device).forget(disk, &log, &unread, Millis(0));
    }
    derived::mark_stale(disk);
    false
}

/// The writes' own signatures are kept beside their segments. Each pair has an old one and its replacement.
fn mend_pasts(disk: &mut dyn Disk, pairs: &[[Signature; 2]]) {
    let mut rows = Vec::new();
    disk.each(Table::Pasts, &[], |key, mut row: Row| {
        let mut has_changed = false;
        for (proof, _) in &mut row {
            if let Some(&[_, new]) = pairs.iter().find(|[old, _]| *old == proof.signature.bare) {
                (proof.signature.bare, has_changed) = (new, true);
            }
        }
        if has_changed {
            rows.push((key.to_vec(), row));
        }
    });
    rows.iter().for_each(|(key, row)| disk.save(Table::Pasts, key, row));
}
