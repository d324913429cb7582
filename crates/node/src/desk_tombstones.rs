//! Tombstones for standing searches that were stopped, and for accounts that were removed or given a new password.
//!
//! After a repair, a row's absence does not show that anybody removed it. On an older disk, its presence does not show
//! that it is current. A tombstone settles both. Its key has only digests, of the row's key and of its last value.

use crate::DeskRows;
use crate::desk_backup::{SEARCH, STAFF};

pub(crate) const OF_SEARCHES: &[u8] = b"\0backup/stopped/";
pub(crate) const OF_STAFF: &[u8] = b"\0backup/retired/";
const DIGEST_BYTES: usize = 12;

/// How the keys of a row's tombstones begin. Nothing for a kind of row that leaves none.
pub(crate) fn prefix(key: &[u8]) -> Option<Vec<u8>> {
    let (_, kind) = [(SEARCH, OF_SEARCHES), (STAFF, OF_STAFF)].into_iter().find(|(of, _)| key.starts_with(of))?;
    Some([kind, &blake3::hash(key).as_bytes()[..DIGEST_BYTES]].concat())
}

pub(crate) fn key(key: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    Some([&prefix(key)?, &blake3::hash(value).as_bytes()[..DIGEST_BYTES]].concat())
}

pub(crate) fn is_tombstone(key: &[u8]) -> bool {
    key.starts_with(OF_SEARCHES) || key.starts_with(OF_STAFF)
}

/// Call it after a row that held `old` has been deleted or replaced.
pub(crate) fn note_change(rows: &mut DeskRows, row: &[u8], old: &[u8], new: Option<&[u8]>) {
    // A search is rewritten at each match, and is still the same search.
    if new.is_none_or(|new| row.starts_with(STAFF) && new != old)
        && let Some(tombstone) = key(row, old)
    {
        // A full disk must not keep an account from being removed.
        rows.put_reserved(&tombstone, &[0]).ok();
    }
}
