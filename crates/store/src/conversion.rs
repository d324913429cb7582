//! Encrypting, in place, a store that an earlier release left in clear.
//!
//! Each page is written over with its ciphertext, so no copy in clear is left in the file system's free space, and a
//! store that fills its cap needs only the room of its log. Each step is first synced to a small file of notes, which
//! redoes it after a power cut. The first step stamps the first page as converting, and the last as encrypted.

use std::io::{self, Write};
use std::path::Path;

use floodline_disk::DiskError;

use crate::cipher::{Cipher, Key, State};
use crate::drive::{Drive, DriveFile};
use crate::engine::{check_format, first_page, page_size_of, raise_format};
use crate::files::Purpose;
use crate::folder::{LIVE, Names};
use crate::pages::{BLOCK_BYTES, PAGE_SUM_BYTES, each_page, page_is_summed, page_sum, summed, unflip};
use crate::stripes::{AREA, STRIPED_PAGE_BYTES, Survey, is_parity, xor};
use crate::{OpenError, Unreadable};

/// The ending of the notes. They have two slots, used in turn.
pub const NOTES: &str = "encrypting";
/// A step's four numbers, and its checksum.
const STEP_OVERHEAD: u64 = 4 * 8 + 4;

struct Step {
    number: u64,
    /// Where the database is still in clear after this step.
    clear_from: u64,
    offset: u64,
    bytes: Vec<u8>,
}

impl Step {
    fn encode(&self) -> Vec<u8> {
        let numbers = [self.number, self.clear_from, self.offset, self.bytes.len() as u64].map(u64::to_le_bytes);
        let summed = [numbers.as_flattened(), &self.bytes].concat();
        [&summed[..], &crc32fast::hash(&summed).to_le_bytes()].concat()
    }

    fn decode(slot: &[u8]) -> Option<Self> {
        let (numbers, rest) = slot.split_first_chunk::<32>()?;
        let [number, clear_from, offset, length] =
            std::array::from_fn(|at| u64::from_le_bytes(numbers.as_chunks().0[at]));
        let bytes = rest.get(..usize::try_from(length).ok()?)?.to_vec();
        Some(Self { number, clear_from, offset, bytes }).filter(|step| slot.starts_with(&step.encode()))
    }

    fn newest(notes: &DriveFile) -> io::Result<Option<Self>> {
        let mut bytes = vec![0; notes.length() as usize];
        notes.read_around_lost_blocks(&mut bytes, 0)?;
        let (first, second) = bytes.split_at(bytes.len() / 2);
        Ok([first, second].into_iter().filter_map(Self::decode).max_by_key(|step| step.number))
    }
}

/// Changes a page from one cipher to another. A damaged page fails its new checksum just as it failed its old one.
fn convert(page: &mut [u8], offset: u64, change: impl FnOnce(&mut [u8])) {
    if is_parity(page.len(), offset) {
        // The parity of pages in clear gives them away. It is worked out again afterwards.
        page.fill(0);
        return page.copy_from_slice(&summed(page, offset));
    } else if page.iter().all(|byte| *byte == 0) {
        return;
    }
    if !page_is_summed(page, offset) {
        unflip(page, offset);
    }
    let (end, old_sum) = (page.len() - PAGE_SUM_BYTES, page_sum(page, offset));
    change(page);
    let new_sum = page_sum(page, offset);
    [old_sum, new_sum].iter().for_each(|sum| xor(&mut page[end..], sum));
}

struct Conversion<'a> {
    drive: &'a Drive,
    names: Names,
    database: DriveFile,
    page_size: usize,
    cipher: Cipher,
    unreadable: Unreadable,
}

impl Conversion<'_> {
    /// Takes the room for the notes before anything changes: at most `room`, and less on a drive that is nearly full.
    fn make_notes(&self, room: u64) -> io::Result<DriveFile> {
        let (name, mut blocks) =
            (self.names.with(NOTES), ((room / 2).saturating_sub(STEP_OVERHEAD) / BLOCK_BYTES).max(1));
        loop {
            self.drive.remove(&name)?;
            let notes = self.drive.open(&name)?;
            let filler = vec![0xff; 2 * (blocks * BLOCK_BYTES + STEP_OVERHEAD) as usize];
            match notes.write(&filler, 0).and_then(|()| notes.sync()) {
                Err(error) if crate::is_full(&error) && blocks > 1 => blocks /= 2,
                Err(error) => return self.drive.remove(&name).and(Err(error)),
                Ok(()) => return Ok(notes),
            }
        }
    }

    /// A step that is redone is noted again too, since the last sync of the notes may have failed.
    fn take(&self, notes: &DriveFile, step: &Step) -> io::Result<()> {
        notes.write(&step.encode(), step.number % 2 * (notes.length() / 2))?;
        notes.sync()?;
        self.database.write(&step.bytes, step.offset)?;
        self.database.sync()
    }

    fn step(&self, number: u64, offset: u64, length: u64, clear_from: u64) -> io::Result<Step> {
        let (mut bytes, cipher) = (vec![0; length as usize], self.cipher.clear_from(clear_from));
        self.database.read_around_lost_blocks(&mut bytes, offset)?;
        self.unreadable.settle(&self.database)?;
        let mut pages = bytes.chunks_exact_mut(self.page_size);
        for (page, at) in pages.by_ref().zip((offset..).step_by(self.page_size)) {
            convert(page, at, |page| match at {
                0 => cipher.encrypt(raise_format(page), Purpose::Database, at),
                _ => self.cipher.encrypt(page, Purpose::Database, at),
            });
        }
        pages.into_remainder().fill(0);
        Ok(Step { number, clear_from, offset, bytes })
    }

    /// Takes `step`, and all that follow it.
    fn run(&self, notes: &DriveFile, mut step: Step) -> io::Result<()> {
        let (stride, end) = (notes.length() / 2 - STEP_OVERHEAD, self.database.length());
        self.take(notes, &step)?;
        while step.clear_from < end {
            let length = stride.min(end - step.clear_from);
            step = self.step(step.number + 1, step.clear_from, length, step.clear_from + length)?;
            self.take(notes, &step)?;
        }
        if step.clear_from < u64::MAX {
            let last = self.step(step.number + 1, 0, self.page_size as u64, u64::MAX)?;
            if self.page_size == STRIPED_PAGE_BYTES && end >= AREA.end {
                self.database.write(&self.parity_with(&last.bytes)?, AREA.start)?;
                self.database.sync()?;
            }
            self.take(notes, &last)?;
        }
        self.remove_notes()
    }

    /// The parity of the pages, once the first has been replaced with this one.
    fn parity_with(&self, first: &[u8]) -> io::Result<Vec<u8>> {
        let (mut parity, mut old) = (Survey::of(&self.database, &Default::default())?.actual, vec![0; first.len()]);
        self.database.read(&mut old, 0)?;
        [&old, first].iter().for_each(|page| _ = parity.toggle(page, 0));
        Ok(parity.pages())
    }

    fn remove_notes(&self) -> io::Result<()> {
        self.drive.remove(&self.names.with(NOTES))?;
        self.drive.sync()
    }

    /// The cipher of the database as it is, after an interrupted conversion has been dealt with. On a read-only drive
    /// only the last step is redone, and the rest stays in clear.
    fn resume(&self) -> Result<Cipher, OpenError> {
        let (first, notes) = (first_page(&self.database)?, self.drive.find(&self.names.with(NOTES))?);
        let noted = notes.as_ref().map(Step::newest).transpose()?.flatten();
        let state = match &first {
            Some(page) => self.cipher.state_by_stamp(page),
            None if noted.is_some() => State::Converting,
            None => self.cipher.state_by_vote(&self.database, self.page_size)?,
        };
        match state {
            State::Foreign => return Err(OpenError::ForeignStore(self.drive.folder().to_owned())),
            State::Converting => {}
            State::Clear | State::Encrypted => {
                if notes.is_some() {
                    // The last step may have been written, and not synced.
                    first
                        .iter()
                        .try_for_each(|page| self.database.write(page, 0).and_then(|()| self.database.sync()))?;
                    self.remove_notes()?;
                }
                return Ok(self.cipher.clear_from(if state == State::Clear { 0 } else { u64::MAX }));
            }
        }
        let (notes, step) = match notes.zip(noted) {
            Some(noted) => noted,
            None => {
                let clear_from = self.cipher.first_clear_page(&self.database, self.page_size)?;
                let clear_from = clear_from.unwrap_or(self.database.length());
                (self.make_notes(16 * BLOCK_BYTES)?, Step { number: 0, clear_from, offset: 0, bytes: Vec::new() })
            }
        };
        if self.drive.is_read_only() {
            self.database.write(&step.bytes, step.offset)?;
            return Ok(self.cipher.clear_from(step.clear_from));
        }
        self.run(&notes, step)?;
        Ok(self.cipher.clone())
    }
}

fn conversion<'a>(
    drive: &'a Drive,
    names: Names,
    page_size: u64,
    key: Key,
    unreadable: Unreadable,
) -> io::Result<Conversion<'a>> {
    let (database, page_size) = (drive.open(&names.database())?, page_size as usize);
    Ok(Conversion { drive, names, database, page_size, cipher: Cipher::new(key), unreadable })
}

/// How a database must be read. Whoever opens one asks this first, since it finishes an interrupted conversion.
pub fn cipher_of(
    drive: &Drive,
    names: Names,
    page_size: u64,
    key: Key,
    unreadable: Unreadable,
) -> Result<Cipher, OpenError> {
    conversion(drive, names, page_size, key, unreadable)?.resume()
}

/// Encrypts a store that is in clear, and that has just been closed. The notes take no more than `room`.
pub fn encrypt(drive: &Drive, page_size: u64, key: Key, room: u64) -> Result<(), OpenError> {
    if drive.length_of(&LIVE.log())? > 0 {
        return Err(DiskError::Failed("the log could not be folded into the store".into()).into());
    }
    let conversion = conversion(drive, LIVE, page_size, key, Unreadable::Keep)?;
    let notes = conversion.make_notes(room)?;
    Ok(conversion.run(&notes, conversion.step(0, 0, page_size, page_size)?)?)
}

/// Writes the `store.db` of `folder` to `out` as an earlier release would have had it: in clear, and with each page in
/// its place. Commits that are still in the log are left out. It is for tools and tests that look inside a store.
pub fn write_in_clear(folder: &Path, key: Key, out: &mut impl Write) -> Result<(), OpenError> {
    let drive = Drive::read_only(folder);
    let database = drive.find(&LIVE.database())?.ok_or_else(|| OpenError::Missing(folder.to_owned()))?;
    check_format(&database)?;
    let page_size = page_size_of(&database)?.unwrap_or(BLOCK_BYTES);
    let (cipher, mut written) = (cipher_of(&drive, LIVE, page_size, key, Unreadable::Keep)?, Ok(()));
    each_page(&database, page_size as usize, |page, offset| {
        convert(page, offset, |page| cipher.decrypt(page, Purpose::Database, offset));
        if written.is_ok() {
            written = out.write_all(page);
        }
    })?;
    Ok(written?)
}
