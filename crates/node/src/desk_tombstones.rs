//! Tombstones for standing searches that were stopped, and for accounts that were removed or given a new password.
//!
//! After a repair, a row's absence does not show that anybody removed it. On an older disk, its presence does not show
//! that it is current. A tombstone settles both. Its key has only digests, of the row's key and of its last value.
//! A decision about a search that is taken back leaves one too, so that an older backup does not make it again.

use crate::desk_backup::{SEARCH, STAFF};
use crate::{DeskRows, desk_decisions};

pub(crate) const OF_SEARCHES: &[u8] = b"\0backup/stopped/";
pub(crate) const OF_STAFF: &[u8] = b"\0backup/retired/";
pub(crate) const OF_DECISIONS: &[u8] = b"\0backup/taken-back/";
const DIGEST_BYTES: usize = 12;

/// How the keys of a row's tombstones begin. Nothing for a kind of row that leaves none.
pub(crate) fn prefix(key: &[u8]) -> Option<Vec<u8>> {
    let (_, kind) = [(SEARCH, OF_SEARCHES), (STAFF, OF_STAFF)].into_iter().find(|(of, _)| key.starts_with(of))?;
    Some([kind, &blake3::hash(key).as_bytes()[..DIGEST_BYTES]].concat())
}

/// How the keys begin of the tombstones of a search's decisions.
pub(crate) fn prefix_of_decisions(search: &[u8]) -> Vec<u8> {
    [OF_DECISIONS, &blake3::hash(search).as_bytes()[..DIGEST_BYTES]].concat()
}

pub(crate) fn key(key: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    Some([&prefix(key)?, &blake3::hash(value).as_bytes()[..DIGEST_BYTES]].concat())
}

pub(crate) fn is_tombstone(key: &[u8]) -> bool {
    [OF_SEARCHES, OF_STAFF, OF_DECISIONS].iter().any(|kind| key.starts_with(kind))
}

/// Call it after a row that held `old` has been deleted or replaced.
pub(crate) fn note_change(rows: &mut DeskRows, row: &[u8], old: &[u8], new: Option<&[u8]>) {
    if row.starts_with(SEARCH) && new.is_some_and(|new| desk_decisions::takes_any_back(old, new)) {
        // The same decision can be made and taken back again, so each time has a tombstone of its own.
        let occasion: [u8; DIGEST_BYTES] = crate::random();
        rows.put_reserved(&[&prefix_of_decisions(row)[..], &occasion].concat(), &[0]).ok();
    }
    // A search is rewritten at each match, and is still the same search.
    if new.is_none_or(|new| row.starts_with(STAFF) && new != old)
        && let Some(tombstone) = key(row, old)
    {
        // A full disk must not keep an account from being removed.
        rows.put_reserved(&tombstone, &[0]).ok();
    }
}
