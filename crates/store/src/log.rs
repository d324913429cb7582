//! Parity for the write-ahead log, which has the only copy of the newest commits.
//!
//! The log's file starts with a head that SQLite does not see. Each sync writes there the XOR of all the log's blocks,
//! so any one block can be put back, and the commit still takes one sync. The head has two slots, used in turn:
//! if a power cut interrupts a sync, the other slot still speaks for all that was acknowledged.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::files::read_below;
use crate::pages::{BLOCK_BYTES, PAGE_SUM_BYTES, page_is_summed, page_sum, summed};
use crate::stripes::{FINGERPRINT_BYTES, fingerprint, xor};

/// Whole blocks, so that none of them has both parity and commits.
pub const HEAD_BYTES: u64 = 3 * BLOCK_BYTES;
const SLOTS: [u64; 2] = [0, HEAD_BYTES / 2];
const BLOCK: usize = BLOCK_BYTES as usize;
const SLOT_BYTES: usize = size_of::<u64>() + BLOCK + FINGERPRINT_BYTES + PAGE_SUM_BYTES;

pub fn path_beside(database: &Path) -> PathBuf {
    database.with_extension("db-wal")
}

/// Of the log's first `length` bytes.
#[derive(Clone, PartialEq, Eq)]
struct Parity {
    length: u64,
    contents: [u8; BLOCK],
    /// The XOR says how a block has changed, and this says which block.
    fingerprints: [u8; FINGERPRINT_BYTES],
}

/// A block, filled up with zeros, and then room for its sum.
type Block = [u8; BLOCK + PAGE_SUM_BYTES];

impl Parity {
    const OF_NOTHING: Self = Self { length: 0, contents: [0; BLOCK], fingerprints: [0; FINGERPRINT_BYTES] };

    fn toggle(&mut self, block: &Block, offset: u64) {
        xor(&mut self.contents, block);
        xor(&mut self.fingerprints, &fingerprint(&page_sum(block, offset)));
    }

    fn encode(&self, slot: u64) -> Vec<u8> {
        let length = self.length.to_le_bytes();
        summed(&[&length[..], &self.contents, &self.fingerprints, &[0; PAGE_SUM_BYTES]].concat(), slot)
    }

    fn read(log: &File, slot: u64) -> Option<Self> {
        let mut bytes = [0; SLOT_BYTES];
        log.read_exact_at(&mut bytes, slot).ok().filter(|()| page_is_summed(&bytes, slot))?;
        let (length, rest) = bytes.split_first_chunk()?;
        let (contents, rest) = rest.split_first_chunk()?;
        Some(Self { length: u64::from_le_bytes(*length), contents: *contents, fingerprints: *rest.first_chunk()? })
    }

    /// Makes the log just what this is the parity of, if it differs in one block at most. Says whether it now is.
    fn restore(&self, log: &File) -> io::Result<bool> {
        let present = log.metadata()?.len();
        let blocks = || {
            (0..self.length).step_by(BLOCK).map(|offset| {
                let (mut block, length) = ([0; size_of::<Block>()], BLOCK_BYTES.min(self.length - offset) as usize);
                // What the drive cannot read is as good as wrong.
                let _ = read_below(log, present, &mut block[..length], HEAD_BYTES + offset);
                (block, length, offset)
            })
        };
        let mut difference = Self { length: 0, ..*self };
        blocks().for_each(|(block, _, offset)| difference.toggle(&block, offset));
        if difference == Self::OF_NOTHING {
            // It may have been cut short by nothing but zeros.
            return log.set_len(present.max(HEAD_BYTES + self.length)).map(|()| true);
        }
        for (found, length, offset) in blocks() {
            let (mut rebuilt, mut rest) = (found, difference.clone());
            xor(&mut rebuilt, &difference.contents);
            [found, rebuilt].iter().for_each(|block| rest.toggle(block, offset));
            if rest == Self::OF_NOTHING {
                // The log has been folded and started again since this slot was written. Its old header would have
                // SQLite replay some of the old commits over a database that already has them all.
                if offset == 0 && restarts(&found) > restarts(&rebuilt) {
                    return Ok(false);
                }
                log.write_all_at(&rebuilt[..length], HEAD_BYTES + offset)?;
                return log.sync_data().map(|()| true);
            }
        }
        Ok(false)
    }
}

/// SQLite's checksum of a log, which runs on from the header through each frame.
fn checksum(so_far: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    let word = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    bytes.as_chunks().0.chunks_exact(2).fold(so_far, |[first, second], pair| {
        let first = first.wrapping_add(word(pair[0])).wrapping_add(second);
        [first, second.wrapping_add(word(pair[1])).wrapping_add(first)]
    })
}

/// How often SQLite has started this log again, if its header is sound.
fn restarts(log: &[u8]) -> Option<u32> {
    let word = |number: usize| u32::from_be_bytes(log.as_chunks().0[number]);
    (word(0) != 0 && checksum([0, 0], &log[..24], word(0) & 1 == 1) == [word(6), word(7)]).then(|| word(3))
}

/// Puts back a block that has been damaged. What a power cut interrupted may be finished too, or undone.
pub fn mend(path: &Path) -> io::Result<()> {
    let log = match OpenOptions::new().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    let mut slots: Vec<_> = SLOTS.into_iter().filter_map(|slot| Parity::read(&log, slot)).collect();
    slots.sort_by_key(|parity| parity.length);
    while let Some(newest) = slots.pop()
        && !newest.restore(&log)?
    {}
    Ok(())
}

/// Follows the writes to an open log.
pub struct Head {
    /// Of the blocks that are full.
    full: Parity,
    /// What follows those.
    rest: Vec<u8>,
    unsynced: Option<Range<u64>>,
    turn: usize,
}

impl Head {
    pub fn new() -> Self {
        Self { full: Parity::OF_NOTHING, rest: Vec::new(), unsynced: None, turn: 0 }
    }

    pub fn note_write(&mut self, written: Range<u64>) {
        let earlier = self.unsynced.take().unwrap_or(written.clone());
        self.unsynced = Some(earlier.start.min(written.start)..earlier.end.max(written.end));
    }

    /// What to write in the head before a sync, and where. `read` is given offsets in the file.
    pub fn advance(&mut self, read: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<Vec<(u64, Vec<u8>)>> {
        let Some(written) = self.unsynced.take() else { return Ok(Vec::new()) };
        // A slot that spoke for bytes which have since been replaced could bring them back.
        let slots = if written.start > 0 && written.start == self.length() {
            self.turn = 1 - self.turn;
            &SLOTS[self.turn..=self.turn]
        } else {
            *self = Self::new();
            &SLOTS
        };
        let mut block = [0; size_of::<Block>()];
        loop {
            let (known, length) = (self.rest.len(), BLOCK_BYTES.min(written.end - self.full.length) as usize);
            block[..known].copy_from_slice(&self.rest);
            read(&mut block[known..length], HEAD_BYTES + self.length())?;
            self.rest.clear();
            if length < BLOCK {
                self.rest.extend(&block[..length]);
                block[length..].fill(0);
                break;
            }
            self.full.toggle(&block, self.full.length);
            self.full.length += BLOCK_BYTES;
        }
        let mut parity = Parity { length: written.end, ..self.full };
        if !self.rest.is_empty() {
            parity.toggle(&block, self.full.length);
        }
        Ok(slots.iter().map(|&slot| (slot, parity.encode(slot))).collect())
    }

    fn length(&self) -> u64 {
        self.full.length + self.rest.len() as u64
    }
}

/// The offsets of the database's pages that a folding of this log will replace.
pub fn pages(path: &Path, page_size: usize) -> BTreeSet<u64> {
    // SQLite's format: a header with a salt, then frames of a header and a page. Stale frames have another salt.
    let (mut header, mut frame) = ([0; 32], vec![0; 24 + page_size]);
    let (mut committed, mut uncommitted) = (BTreeSet::new(), Vec::new());
    let Ok(mut log) = File::open(path).map(BufReader::new) else { return committed };
    let is_begun = log.seek_relative(HEAD_BYTES as i64).and_then(|()| log.read_exact(&mut header)).is_ok();
    while is_begun && log.read_exact(&mut frame).is_ok() && frame[8..16] == header[16..24] {
        let [page, pages_if_last] = [0, 1].map(|word| u32::from_be_bytes(frame.as_chunks().0[word]));
        uncommitted.extend(page.checked_sub(1).map(|before| u64::from(before) * page_size as u64));
        if pages_if_last > 0 {
            committed.extend(uncommitted.drain(..));
        }
    }
    committed
}
