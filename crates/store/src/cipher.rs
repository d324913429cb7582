//! Encryption of pages, between SQLite and the files.
//!
//! Checksums and parity are of the ciphertext, so damage is found and mended as it would be in clear. A page keeps its
//! length, and damage spreads no further than the cipher's 16-byte block, so a repair still finds the intact rows of a
//! damaged page. The database's first page has only sizes and the schema. It stays in clear, and says which key the rest has.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use crate::drive::DriveFile;
use crate::files::Purpose;
use crate::log::FRAME_HEADER_BYTES;
use crate::pages::{PAGE_SUM_BYTES, page_is_summed};
use crate::stripes::is_parity;
use crate::xts::Xts;

/// Starts the first page. No other page can start so, since its first byte is a kind of tree or part of a page number.
/// Every database starts with this, in clear.
pub const MAGIC: &[u8] = b"SQLite format 3\0";
/// SQLite leaves these bytes of the first page zero, and is always shown zeros there.
const STAMP: Range<usize> = 72..88;
/// How many pages are asked which key they have, when the first page cannot say.
const VOTERS: usize = 31;

/// The key of a store.
#[derive(Clone, Copy)]
pub struct Key(pub [u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Key(..)")
    }
}

/// How a database is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// As every format before 15 was.
    Clear,
    /// [`crate::conversion`] has begun, and has not ended.
    Converting,
    Encrypted,
    /// Encrypted with another key.
    Foreign,
}

struct Keys {
    xts: Xts,
    /// Masks the checksums of the log's frames.
    mask: [u8; 32],
    /// The stamps of a store that is being converted, and of one that is encrypted.
    stamps: [[u8; 16]; 2],
}

#[derive(Clone)]
pub struct Cipher {
    keys: Arc<Keys>,
    /// The database is in clear from this offset on.
    clear_from: u64,
}

/// Every page that SQLite writes starts with a kind of tree, or with the high byte of a page number.
fn looks_clear(page: &[u8]) -> bool {
    matches!(page[0], 0 | 2 | 5 | 10 | 13)
}

impl Cipher {
    pub fn new(key: Key) -> Self {
        let derive = |purpose| blake3::derive_key(purpose, &key.0);
        let stamps = derive("floodline 1 store stamps");
        let keys = Keys {
            xts: Xts::new(derive("floodline 1 store pages"), derive("floodline 1 store tweaks")),
            mask: derive("floodline 1 store frame sums"),
            stamps: [0, 1].map(|half| stamps.as_chunks().0[half]),
        };
        Self { keys: Arc::new(keys), clear_from: u64::MAX }
    }

    /// The same key, for a database that is encrypted only below `offset`. At zero, its log is in clear too.
    pub fn clear_from(&self, offset: u64) -> Self {
        Self { keys: self.keys.clone(), clear_from: offset }
    }

    pub fn is_whole(&self) -> bool {
        self.clear_from == u64::MAX
    }

    fn stamp(&self) -> [u8; 16] {
        if self.clear_from == 0 { [0; 16] } else { self.keys.stamps[usize::from(self.is_whole())] }
    }

    /// Nothing if the page is not encrypted.
    fn tweak(&self, purpose: Purpose, offset: u64) -> Option<u128> {
        let (file, is_encrypted) = match purpose {
            Purpose::Database => (0, offset < self.clear_from),
            Purpose::Log => (1, self.clear_from > 0),
            Purpose::Journal => (2, self.clear_from > 0),
        };
        is_encrypted.then_some(file << 64 | u128::from(offset))
    }

    /// `offset` is the page's place in its file. The room for its checksum is left as it is.
    pub fn encrypt(&self, page: &mut [u8], purpose: Purpose, offset: u64) {
        let end = page.len() - PAGE_SUM_BYTES;
        if page.starts_with(MAGIC) {
            page[STAMP].copy_from_slice(&self.stamp());
        } else if let Some(tweak) = self.tweak(purpose, offset) {
            self.keys.xts.encrypt(&mut page[..end], tweak);
        }
    }

    /// A page that was never written stays blank.
    pub fn decrypt(&self, page: &mut [u8], purpose: Purpose, offset: u64) {
        let end = page.len() - PAGE_SUM_BYTES;
        if page.starts_with(MAGIC) {
            page[STAMP].fill(0);
        } else if let Some(tweak) = self.tweak(purpose, offset).filter(|_| page.iter().any(|byte| *byte != 0)) {
            self.keys.xts.decrypt(&mut page[..end], tweak);
        }
    }

    /// Hides or reveals the checksum in a frame's header. SQLite's is a linear function of the page in clear.
    pub fn mask_frame_header(&self, header: &mut [u8], offset: u64) {
        if self.clear_from > 0 {
            let (number_and_salt, sum) = header[..FRAME_HEADER_BYTES].split_at_mut(16);
            let mut hasher = blake3::Hasher::new_keyed(&self.keys.mask);
            crate::stripes::xor(
                sum,
                hasher.update(number_and_salt).update(&offset.to_le_bytes()).finalize().as_bytes(),
            );
        }
    }

    /// `offset` is in SQLite's part of the log.
    pub fn decrypt_frame(&self, frame: &mut [u8], offset: u64) {
        self.mask_frame_header(frame, offset);
        self.decrypt(&mut frame[FRAME_HEADER_BYTES..], Purpose::Log, offset + FRAME_HEADER_BYTES as u64);
    }

    /// Whether a first page, as it is on the drive, was written with this cipher. Nothing if it is no first page.
    pub fn has_stamped(&self, page: &[u8]) -> Option<bool> {
        page.starts_with(MAGIC).then(|| page[STAMP] == self.stamp())
    }

    /// `page` is a sound first page.
    pub fn state_by_stamp(&self, page: &[u8]) -> State {
        let [converting, encrypted] = self.keys.stamps;
        let states = [([0; 16], State::Clear), (converting, State::Converting), (encrypted, State::Encrypted)];
        states.into_iter().find(|(stamp, _)| page[STAMP] == *stamp).map_or(State::Foreign, |(_, state)| state)
    }

    /// For a database whose first page is lost. One with no sound page has nothing to lose, and counts as encrypted.
    pub fn state_by_vote(&self, database: &DriveFile, page_size: usize) -> io::Result<State> {
        let (mut voters, mut clear, mut encrypted) = (0, 0, 0);
        self.find_page(database, page_size, |as_it_is, decrypted| {
            (voters, clear, encrypted) =
                (voters + 1, clear + usize::from(as_it_is), encrypted + usize::from(decrypted));
            voters == VOTERS
        })?;
        Ok(match clear.max(encrypted) {
            most if 2 * most < voters => State::Foreign,
            most if most == encrypted => State::Encrypted,
            _ => State::Clear,
        })
    }

    /// Where the pages in clear start, in a database whose conversion has lost its notes.
    pub fn first_clear_page(&self, database: &DriveFile, page_size: usize) -> io::Result<Option<u64>> {
        self.find_page(database, page_size, |_, decrypted| !decrypted)
    }

    /// `is_wanted` is told of each sound page whether it looks clear as it is, and whether it does once decrypted.
    fn find_page(
        &self,
        database: &DriveFile,
        page_size: usize,
        mut is_wanted: impl FnMut(bool, bool) -> bool,
    ) -> io::Result<Option<u64>> {
        let mut page = vec![0; page_size];
        for offset in (0..database.length()).step_by(page_size).skip(1).filter(|&at| !is_parity(page_size, at)) {
            database.read_around_lost_blocks(&mut page, offset)?;
            if page_is_summed(&page, offset) {
                let as_it_is = looks_clear(&page);
                self.decrypt(&mut page, Purpose::Database, offset);
                if is_wanted(as_it_is, looks_clear(&page)) {
                    return Ok(Some(offset));
                }
            }
        }
        Ok(None)
    }
}
