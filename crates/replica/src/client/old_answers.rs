//! The first answers of keys that have left the ring of a small disk.
//!
//! The ring takes about 100 bytes a key. These take about 22, in compressed pages, which are read through only for a key
//! that is known to be old.

use floodline_disk::{Disk, Table};
use floodline_record::{RecordId, UpdateId, deflate_quickly, inflate};

use super::ring::Ring;
use crate::storage::rows::{Rows, decode, encode};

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

/// Pages are numbered as they are filled. Up to format 15 they were a ring, and had numbers of one byte.
fn page_key(page: u64) -> Vec<u8> {
    [PREFIX, &page.to_be_bytes()].concat()
}

fn drop_all_but_the_latest(disk: &mut dyn Disk, pages: u64) {
    let mut keys = disk.keys(Table::Retries, PREFIX);
    let excess = keys.len().saturating_sub(pages as usize);
    if excess > 0 {
        let first_write = |key: &[u8]| Some(decode::<(RecordId, UpdateId)>(&open(disk, key).first()?.1)?.1.seq);
        keys.sort_by_cached_key(|key| (key.len(), (key.len() == PREFIX.len() + 1).then(|| first_write(key))));
        keys[..excess].iter().for_each(|key| disk.delete(Table::Retries, key));
    }
}

/// Keeps the row that is leaving the ring, unless the ring alone answers enough keys.
pub(super) fn keep(disk: &mut dyn Disk, row: &[u8], ring: &mut Ring) {
    let wanted = (disk.capacity() / CAPACITY_AN_ANSWER).min(ANSWERED + 1).saturating_sub(ring.lap.into());
    let Some(answer) = (wanted > 0).then(|| disk.get(Table::Retries, row)).flatten() else { return };
    let (key, is_new) =
        (page_key(ring.answers_kept / ANSWERS_A_PAGE), ring.answers_kept.is_multiple_of(ANSWERS_A_PAGE));
    if is_new {
        // The last page of format 15 need not be full.
        drop_all_but_the_latest(disk, wanted.div_ceil(ANSWERS_A_PAGE) + 1);
    }
    let mut page = if is_new { Page::new() } else { open(disk, &key) };
    page.push((short(row).to_vec(), answer));
    disk.put(Table::Retries, &key, &deflate_quickly(&encode(&page)));
    ring.answers_kept += 1;
}

/// What that row has held. A key has several answers if damage took its first write, and it was made again.
pub(super) fn find(disk: &dyn Disk, row: &[u8]) -> Vec<Vec<u8>> {
    let answers = disk.keys(Table::Retries, PREFIX).into_iter().flat_map(|key| open(disk, &key));
    answers.filter(|(key, _)| key == short(row)).map(|(_, answer)| answer).collect()
}
