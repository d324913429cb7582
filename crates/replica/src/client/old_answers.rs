//! The first answers of keys that have left the ring of a small disk.
//!
//! The ring takes about 100 bytes a key. These take about 22, in compressed pages, which are read through only for a key
//! that is known to be old.

use floodline_disk::{Disk, Table};
use floodline_record::{deflate_quickly, inflate};

use crate::storage::rows::{decode, encode};

const PREFIX: &[u8] = b"A";
const ANSWERS_A_PAGE: u64 = 32;
/// A retry gets its first answer for this many later keys, if the disk has this much capacity for each.
const ANSWERED: u64 = 4096;
const CAPACITY_AN_ANSWER: u64 = 150;
/// Enough for a page of edits that each replace as many updates as one may.
const MAX_PAGE_BYTES: usize = 4 << 20;

/// Rows of the ring, each with its key.
type Page = Vec<(Vec<u8>, Vec<u8>)>;

/// This much of a row's key tells it from a few thousand others.
fn short(row: &[u8]) -> &[u8] {
    &row[1..8]
}

fn open(disk: &dyn Disk, key: &[u8]) -> Page {
    let Some(packed) = disk.get(Table::Retries, key) else { return Page::new() };
    inflate(&packed, MAX_PAGE_BYTES).ok().and_then(|bytes| decode(&bytes)).unwrap_or_else(|| {
        disk.report_undecodable(Table::Retries, key);
        Page::new()
    })
}

fn page_key(page: u64) -> Vec<u8> {
    [PREFIX, &[page as u8]].concat()
}

/// Keeps the row that is leaving a ring of that length, to make way for the key of that `turn`.
pub(super) fn keep(disk: &mut dyn Disk, row: &[u8], turn: u64, ring_length: u64) {
    let wanted = (disk.capacity() / CAPACITY_AN_ANSWER).min(ANSWERED + 1).saturating_sub(ring_length);
    let Some(answer) = (wanted > 0).then(|| disk.get(Table::Retries, row)).flatten() else { return };
    // One more page is always being refilled.
    let key = page_key(turn / ANSWERS_A_PAGE % (wanted.div_ceil(ANSWERS_A_PAGE) + 1));
    let mut page = if turn.is_multiple_of(ANSWERS_A_PAGE) { Page::new() } else { open(disk, &key) };
    page.push((short(row).to_vec(), answer));
    disk.put(Table::Retries, &key, &deflate_quickly(&encode(&page)));
}

/// What that row has held. A key has several answers if damage took its first write, and it was made again.
pub(super) fn find(disk: &dyn Disk, row: &[u8]) -> Vec<Vec<u8>> {
    let answers = (0..=ANSWERED / ANSWERS_A_PAGE).flat_map(|page| open(disk, &page_key(page)));
    answers.filter(|(key, _)| key == short(row)).map(|(_, answer)| answer).collect()
}
