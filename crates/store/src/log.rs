//! Parity for the write-ahead log, which has the only copy of the newest commits.
//!
//! The log's file starts with a head that SQLite does not see. Each sync writes there the XOR of all the log's blocks,
//! so any one block can be put back, and the commit still takes one sync. The head has two slots, used in turn:
//! if a power cut interrupts a sync, the other slot still speaks for all that was acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use crate::Unreadable;
use crate::cipher::Cipher;
use crate::drive::DriveFile;
use crate::pages::{BLOCK_BYTES, PAGE_SUM_BYTES, STRIDE_BYTES, page_is_summed, page_sum, summed};
use crate::stripes::{FINGERPRINT_BYTES, fingerprint, xor};

/// Whole blocks, so that none of them has both parity and commits.
pub const HEAD_BYTES: u64 = 3 * BLOCK_BYTES;
const SLOTS: [u64; 2] = [0, HEAD_BYTES / 2];
const BLOCK: usize = BLOCK_BYTES as usize;
const SLOT_BYTES: usize = size_of::<u64>() + BLOCK + FINGERPRINT_BYTES + PAGE_SUM_BYTES;
/// SQLite's format: a header, and then frames that are each a header and a page.
pub const HEADER_BYTES: usize = 32;
pub const FRAME_HEADER_BYTES: usize = 24;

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

    fn decode(bytes: &[u8], slot: u64) -> Option<Self> {
        let (length, rest) = bytes.split_first_chunk().filter(|_| page_is_summed(bytes, slot))?;
        let (contents, rest) = rest.split_first_chunk()?;
        Some(Self { length: u64::from_le_bytes(*length), contents: *contents, fingerprints: *rest.first_chunk()? })
    }

    fn block(&self, log: &DriveFile, offset: u64) -> io::Result<(Block, usize)> {
        let (mut block, length) = ([0; size_of::<Block>()], BLOCK_BYTES.min(self.length - offset) as usize);
        log.read_around_lost_blocks(&mut block[..length], HEAD_BYTES + offset).map(|()| (block, length))
    }

    /// Makes the log just what this is the parity of, if it differs in one block at most. Says whether it now is.
    fn restore(&self, log: &DriveFile) -> io::Result<bool> {
        let mut difference = Self { length: 0, ..*self };
        for offset in (0..self.length).step_by(BLOCK) {
            difference.toggle(&self.block(log, offset)?.0, offset);
        }
        if difference == Self::OF_NOTHING {
            // It may have been cut short by nothing but zeros.
            return log.set_length(log.length().max(HEAD_BYTES + self.length)).map(|()| true);
        }
        for offset in (0..self.length).step_by(BLOCK) {
            let (found, length) = self.block(log, offset)?;
            let (mut rebuilt, mut rest) = (found, difference.clone());
            xor(&mut rebuilt, &difference.contents);
            [found, rebuilt].iter().for_each(|block| rest.toggle(block, offset));
            if rest == Self::OF_NOTHING {
                // The log has been folded and started again since this slot was written. Its old header would have
                // SQLite replay some of the old commits over a database that already has them all.
                if offset == 0 && restarts(&found) > restarts(&rebuilt) {
                    return Ok(false);
                }
                // A lost block can only be written whole.
                let is_lost = log.lost_blocks().contains(&(HEAD_BYTES + offset));
                let whole = BLOCK_BYTES.min(log.length().saturating_sub(HEAD_BYTES + offset)) as usize;
                log.write(&rebuilt[..if is_lost { whole.max(length) } else { length }], HEAD_BYTES + offset)?;
                return Ok(true);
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
pub fn mend(log: &DriveFile, unreadable: Unreadable) -> io::Result<()> {
    let mut slots = Vec::new();
    for slot in SLOTS {
        let mut bytes = [0; SLOT_BYTES];
        log.read_around_lost_blocks(&mut bytes, slot)?;
        slots.extend(Parity::decode(&bytes, slot));
    }
    // The commits are not in the head.
    log.give_up_lost_blocks()?;
    slots.sort_by_key(|parity| parity.length);
    while let Some(newest) = slots.pop()
        && !newest.restore(log)?
    {
        unreadable.settle(log)?;
    }
    rewrite(log, unreadable)
}

/// After a sync has failed, the operating system may show bytes that it will never put on the drive. Whoever wrote the
/// log may have met that, so all of it is written again before anything rests on it.
fn rewrite(log: &DriveFile, unreadable: Unreadable) -> io::Result<()> {
    let mut stride = vec![0; STRIDE_BYTES as usize];
    for start in (0..log.length()).step_by(stride.len()) {
        let stride = &mut stride[..STRIDE_BYTES.min(log.length() - start) as usize];
        log.read_around_lost_blocks(stride, start)?;
        unreadable.settle(log)?;
        log.write(stride, start)?;
    }
    log.sync()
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

    /// How much of the log has been synced since it was last started.
    pub fn length(&self) -> u64 {
        self.full.length + self.rest.len() as u64
    }
}

/// What SQLite would recover from a log.
#[derive(Default)]
pub struct Commits {
    /// The offsets of the database's pages that a folding will replace, each with its newest copy's in the log's file.
    pub pages: BTreeMap<u64, u64>,
    /// What the database's first page will then be, if it is one of those.
    pub first_page: Option<Vec<u8>>,
    /// The frames after the last sound commit, which SQLite drops: each one's page, and its offset in the
    /// log's file.
    pub dropped: Vec<(u32, u64)>,
    /// How many of those end a commit.
    dropped_commits: usize,
    /// Whether the log was written with the cipher that it was read with, if any copy of the first page says.
    has_own_stamp: Option<bool>,
}

impl Commits {
    pub fn offsets(&self) -> BTreeSet<u64> {
        self.pages.keys().copied().collect()
    }

    pub fn has_another_key(&self) -> bool {
        self.has_own_stamp == Some(false)
    }

    /// A power cut can spoil only the commit that was being synced.
    pub fn is_damaged(&self) -> bool {
        self.dropped_commits > 1
    }

    pub fn of(log: Option<&DriveFile>, page_size: usize, cipher: &Cipher) -> io::Result<Self> {
        let (mut commits, mut header) = (Self::default(), [0; HEADER_BYTES]);
        let Some(log) = log else { return Ok(commits) };
        log.read(&mut header, HEAD_BYTES)?;
        if restarts(&header).is_none() {
            return Ok(commits);
        }
        let word = |bytes: &[u8], number: usize| u32::from_be_bytes(bytes.as_chunks().0[number]);
        let (is_big_endian, mut sum) = (word(&header, 0) & 1 == 1, [word(&header, 6), word(&header, 7)]);
        let (frame_bytes, mut uncommitted, mut is_broken) = (FRAME_HEADER_BYTES + page_size, Self::default(), false);
        let mut frames = vec![0; 16 * frame_bytes];
        for start in (HEAD_BYTES + HEADER_BYTES as u64..log.length()).step_by(frames.len()) {
            log.read(&mut frames, start)?;
            for (frame, at) in
                frames.chunks_mut(frame_bytes).zip((start + FRAME_HEADER_BYTES as u64..).step_by(frame_bytes))
            {
                let has_own_stamp = cipher.has_stamped(&frame[FRAME_HEADER_BYTES..]);
                cipher.decrypt_frame(frame, at - HEAD_BYTES - FRAME_HEADER_BYTES as u64);
                // The last frame of a commit has the database's length.
                let (number, ends_commit, page) = (word(frame, 0), word(frame, 1) > 0, &frame[FRAME_HEADER_BYTES..]);
                let before = std::mem::replace(&mut sum, [word(frame, 4), word(frame, 5)]);
                // Stale frames have another salt.
                if frame[8..16] != header[16..24] || number == 0 {
                    is_broken = true;
                    continue;
                }
                commits.has_own_stamp = commits.has_own_stamp.max(has_own_stamp);
                is_broken |= checksum(checksum(before, &frame[..8], is_big_endian), page, is_big_endian) != sum;
                if is_broken {
                    commits.dropped.push((number - 1, at));
                    commits.dropped_commits += usize::from(ends_commit);
                    continue;
                }
                uncommitted.pages.insert(u64::from(number - 1) * page_size as u64, at);
                if number == 1 {
                    uncommitted.first_page = Some(page.to_vec());
                }
                if ends_commit {
                    commits.pages.extend(std::mem::take(&mut uncommitted.pages));
                    commits.first_page = uncommitted.first_page.take().or(commits.first_page);
                }
            }
        }
        // The sound frames of the commit in which the damage starts.
        let started = uncommitted.pages.into_iter().map(|(offset, at)| ((offset / page_size as u64) as u32, at));
        commits.dropped.extend(started);
        commits.dropped.sort_by_key(|&(_, at)| at);
        Ok(commits)
    }
}
