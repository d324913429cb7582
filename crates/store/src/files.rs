//! The files under SQLite. Every byte that it writes passes through here, which is what makes the cap hard
//! and leaves no row in clear.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use crate::cipher::Cipher;
use crate::drive::{Drive, DriveFile, lock};
use crate::folder::Names;
use crate::log::{Commits, FRAME_HEADER_BYTES, HEAD_BYTES, HEADER_BYTES, Head};
use crate::pages::{page_is_summed_or_blank, summed, zero_gap};
use crate::stripes::{AREA, STRIPED_PAGE_BYTES, Stripes};

const JOURNAL_HEADER_BYTES: usize = 512;

/// The files of one database, and the rules that they share.
pub struct Files {
    pub drive: Drive,
    pub names: Names,
    pub cipher: Cipher,
    page_size: usize,
    ledger: Mutex<Ledger>,
    /// The parity of the database's pages, synced or not.
    stripes: Mutex<Option<Stripes>>,
    itself: Weak<Self>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Database,
    /// The write-ahead log.
    Log,
    /// The rollback journal. It and the log are never there at once.
    Journal,
}

#[derive(Default)]
struct Ledger {
    budget: u64,
    database: u64,
    /// How much of that is surely on the drive. A write that the drive refused has been counted, but is not there.
    synced: u64,
    /// The length that the database will have once the log is folded into it, which must never be refused.
    promised: u64,
    journal: u64,
    /// How much of the log has been synced since it was last started.
    logged: u64,
}

impl Files {
    pub fn new(drive: Drive, names: Names, budget: u64, page_size: u64, cipher: Cipher) -> Arc<Self> {
        let ledger = Mutex::new(Ledger { budget, ..Ledger::default() });
        Arc::new_cyclic(|itself| Self {
            drive,
            names,
            cipher,
            page_size: page_size as usize,
            ledger,
            stripes: Mutex::default(),
            itself: itself.clone(),
        })
    }

    /// Sets aside room for the database to grow to `length`, if there is any.
    pub fn promise(&self, length: u64) -> bool {
        let mut ledger = self.ledger();
        let fits = length <= ledger.database || length + ledger.journal <= ledger.budget;
        if fits {
            ledger.promised = length;
        }
        fits
    }

    /// As far as it is synced.
    pub fn database_length(&self) -> u64 {
        let ledger = self.ledger();
        ledger.synced.min(ledger.database)
    }

    pub fn logged_bytes(&self) -> u64 {
        self.ledger().logged
    }

    pub fn open(&self, name: &str, purpose: Purpose) -> io::Result<OpenFile> {
        let file = self.drive.open(name)?;
        self.record(purpose, file.length());
        self.record_synced(purpose, file.length());
        if purpose == Purpose::Database && self.page_size == STRIPED_PAGE_BYTES {
            *self.stripes() = Stripes::read(&file)?;
        }
        let head = (purpose == Purpose::Log).then(|| Box::new(Head::new()));
        let frame_sums = BTreeMap::new();
        Ok(OpenFile { files: self.shared(), purpose, file, head, frame_sums, has_unsynced_pages: false })
    }

    /// Starts again from parity that is right for the database as it is on the drive.
    pub fn restripe(&self, actual: Stripes) {
        *self.stripes() = Some(actual);
    }

    /// Only journals are ever removed.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        self.drive.remove(name)?;
        self.record(Purpose::Journal, 0);
        self.drive.sync()
    }

    fn grow(&self, purpose: Purpose, length: u64) -> io::Result<()> {
        let ledger = self.ledger();
        let fits = match purpose {
            Purpose::Database => length + ledger.journal <= ledger.budget,
            Purpose::Log | Purpose::Journal => length + ledger.database.max(ledger.promised) <= ledger.budget,
        };
        drop(ledger);
        if !fits {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.record(purpose, length);
        Ok(())
    }

    fn record(&self, purpose: Purpose, length: u64) {
        match purpose {
            Purpose::Database => self.ledger().database = length,
            Purpose::Log | Purpose::Journal => self.ledger().journal = length,
        }
    }

    fn record_synced(&self, purpose: Purpose, length: u64) {
        if purpose == Purpose::Database {
            self.ledger().synced = length;
        }
    }

    fn shared(&self) -> Arc<Self> {
        self.itself.upgrade().expect("it is borrowed, and so alive")
    }

    fn stripes(&self) -> MutexGuard<'_, Option<Stripes>> {
        lock(&self.stripes)
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        lock(&self.ledger)
    }
}

pub struct OpenFile {
    files: Arc<Files>,
    purpose: Purpose,
    file: DriveFile,
    head: Option<Box<Head>>,
    /// The checksum of each page in the log, by its offset. SQLite checks frames only when it recovers a log, and
    /// would otherwise use a damaged one, or fold it into the database under a fresh checksum.
    frame_sums: BTreeMap<u64, u32>,
    has_unsynced_pages: bool,
}

impl OpenFile {
    pub fn length(&self) -> u64 {
        self.file.length().saturating_sub(self.start())
    }

    /// Where SQLite's part of the file starts.
    fn start(&self) -> u64 {
        if self.head.is_some() { HEAD_BYTES } else { 0 }
    }

    /// Fills with zeros what lies past the end, and says whether all of `buffer` lay before it.
    pub fn read(&mut self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        if buffer.len() == self.files.page_size {
            self.file.read(buffer, self.start() + offset)?;
            if self.is_page(buffer) && !page_is_summed_or_blank(buffer, offset) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            self.files.cipher.decrypt(buffer, self.purpose, offset);
        } else if self.purpose == Purpose::Log && offset >= HEADER_BYTES as u64 {
            self.read_frames(buffer, offset)?;
        } else {
            self.file.read(buffer, self.start() + offset)?;
        }
        if let Some((at, sum)) = self.frame_sum(buffer, offset)
            && *self.frame_sums.entry(at).or_insert(sum) != sum
        {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(offset + buffer.len() as u64 <= self.length())
    }

    /// Reads any part of the log's frames, such as one frame or one checksum.
    fn read_frames(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let frame_bytes = FRAME_HEADER_BYTES + self.files.page_size;
        let before = ((offset - HEADER_BYTES as u64) % frame_bytes as u64) as usize;
        let (start, mut frames) =
            (offset - before as u64, vec![0; (before + buffer.len()).next_multiple_of(frame_bytes)]);
        self.file.read(&mut frames, self.start() + start)?;
        let placed = frames.chunks_mut(frame_bytes).zip((start..).step_by(frame_bytes));
        placed.for_each(|(frame, at)| self.files.cipher.decrypt_frame(frame, at));
        buffer.copy_from_slice(&frames[before..][..buffer.len()]);
        Ok(())
    }

    /// SQLite writes whole pages, and besides those only headers and numbers. Anything else could be part of a row.
    fn encrypted(&self, bytes: &[u8], offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = bytes.to_vec();
        if self.is_page(&bytes) {
            let ledger = self.files.ledger();
            zero_gap(&mut bytes, ledger.database.max(ledger.promised) / self.files.page_size as u64);
        }
        match (self.purpose, bytes.len()) {
            (_, length) if length == self.files.page_size => {
                self.files.cipher.encrypt(&mut bytes, self.purpose, offset)
            }
            (Purpose::Log, FRAME_HEADER_BYTES) => self.files.cipher.mask_frame_header(&mut bytes, offset),
            (Purpose::Log, HEADER_BYTES) if offset == 0 => {}
            (Purpose::Journal, ..=JOURNAL_HEADER_BYTES) => {}
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
        Ok(bytes)
    }

    /// If `bytes` are a page of the log, with or without its frame's header: the page's offset and checksum.
    fn frame_sum(&self, bytes: &[u8], offset: u64) -> Option<(u64, u32)> {
        let header = bytes.len().checked_sub(self.files.page_size)?;
        let is_frame = self.purpose == Purpose::Log && [0, FRAME_HEADER_BYTES].contains(&header);
        is_frame.then(|| (offset + header as u64, crc32fast::hash(&bytes[header..])))
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (end, encrypted) = (offset + bytes.len() as u64, self.encrypted(bytes, offset)?);
        if self.start() + end > self.file.length() {
            self.files.grow(self.purpose, self.start() + end)?;
        }
        if !self.is_page(bytes) {
            self.file.write(&encrypted, self.start() + offset)?;
            self.head.iter_mut().for_each(|head| head.note_write(offset..end));
            self.frame_sums.extend(self.frame_sum(bytes, offset));
            return Ok(());
        }
        if !self.has_unsynced_pages {
            self.prepare_to_fold()?;
            self.has_unsynced_pages = true;
        }
        let (page, mut stripes) = (summed(&encrypted, offset), self.files.stripes());
        let Some(stripes) = &mut *stripes else { return self.file.write(&page, offset) };
        let mut old = vec![0; page.len()];
        self.file.read(&mut old, offset)?;
        self.file.write(&page, offset)?;
        [old, page].iter().for_each(|page| _ = stripes.toggle(page, offset));
        Ok(())
    }

    /// Takes out of the parity the pages that are about to go. One that is damaged leaves its stripe out of step.
    fn unstripe(&self, stripes: &mut Stripes, offsets: impl IntoIterator<Item = u64>) -> io::Result<()> {
        let mut page = vec![0; self.files.page_size];
        for offset in offsets.into_iter().filter(|&offset| offset < self.file.length()) {
            self.file.read(&mut page, offset)?;
            stripes.toggle(&page, offset);
        }
        Ok(())
    }

    /// Leaves on the drive the parity of the pages that a folding will not touch.
    fn prepare_to_fold(&mut self) -> io::Result<()> {
        let Some(mut unlogged) = self.parity() else { return Ok(()) };
        let log = self.files.drive.find(&self.files.names.log())?;
        let logged = Commits::of(log.as_ref(), self.files.page_size, &self.files.cipher)?.offsets();
        if logged.is_empty() {
            return Ok(());
        }
        self.unstripe(&mut unlogged, logged)?;
        self.file.write(&unlogged.pages(), AREA.start)?;
        self.flush()
    }

    fn parity(&self) -> Option<Stripes> {
        (self.purpose == Purpose::Database && self.file.length() >= AREA.end).then(|| self.files.stripes().clone())?
    }

    pub fn set_length(&mut self, length: u64) -> io::Result<()> {
        // An empty log needs no head.
        let (length, before) = (if length == 0 { 0 } else { self.start() + length }, self.file.length());
        if length > before {
            self.files.grow(self.purpose, length)?;
        }
        if let (Purpose::Database, Some(stripes)) = (self.purpose, &mut *self.files.stripes()) {
            self.unstripe(stripes, (length..before).step_by(self.files.page_size))?;
        }
        self.file.set_length(length)?;
        self.files.record(self.purpose, length);
        if let (0, Some(head)) = (length, &mut self.head) {
            (**head, self.files.ledger().logged) = (Head::new(), 0);
            self.frame_sums.clear();
            // Or a power cut could mix the next log with this one's parity.
            if before > 0 {
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.parity().map_or(Ok(()), |stripes| self.file.write(&stripes.pages(), AREA.start))?;
        if let Some(head) = &mut self.head {
            let slots = head.advance(|buffer, offset| self.file.read(buffer, offset))?;
            slots.into_iter().try_for_each(|(offset, slot)| self.file.write(&slot, offset))?;
            self.files.ledger().logged = head.length();
        }
        self.has_unsynced_pages = false;
        self.flush()
    }

    fn flush(&self) -> io::Result<()> {
        self.file.sync()?;
        self.files.record_synced(self.purpose, self.file.length());
        Ok(())
    }

    fn is_page(&self, bytes: &[u8]) -> bool {
        self.purpose == Purpose::Database && bytes.len() == self.files.page_size
    }
}
