//! The files under SQLite. Every byte that it writes passes through here, which is what makes the cap hard.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::Syncing;
use crate::held::Held;
use crate::log::{self, HEAD_BYTES, Head};
use crate::pages::{page_is_sound, summed, unflip};
use crate::stripes::{AREA, Stripes};

/// The files of one database, and the rules that they share.
pub struct Files {
    pub page_size: usize,
    pub syncing: Syncing,
    /// Off only to rescue rows, which have checksums of their own. A damaged page is then read as well as it can be.
    pub checks_pages: bool,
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

struct Ledger {
    budget: u64,
    database: u64,
    /// How much of that is surely on the drive. A write that the drive refused has been counted, but is not there.
    synced: u64,
    /// The length that the database will have once the log is folded into it, which must never be refused.
    promised: u64,
    journal: u64,
}

impl Files {
    pub fn new(budget: u64, page_size: u64, syncing: Syncing, checks_pages: bool) -> Arc<Self> {
        let ledger = Mutex::new(Ledger { budget, database: 0, synced: 0, promised: 0, journal: 0 });
        Arc::new_cyclic(|itself| Self {
            page_size: page_size as usize,
            syncing,
            checks_pages,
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

    pub fn open(&self, path: &Path, purpose: Purpose) -> io::Result<OpenFile> {
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        let length = file.metadata()?.len();
        self.record(purpose, length);
        self.record_synced(purpose, length);
        if purpose == Purpose::Database {
            *self.stripes() = Stripes::read(&file);
        }
        let head = (purpose == Purpose::Log).then(|| Box::new(Head::new()));
        let held = (self.syncing == Syncing::Simulated).then(|| Held::over(length));
        let (files, path, is_new) = (self.shared(), path.to_owned(), length == 0);
        Ok(OpenFile { files, purpose, path, file, length, held, head, is_new, has_unsynced_pages: false })
    }

    /// Starts again from parity that is right for the database as it is on the drive.
    pub fn restripe(&self, actual: Stripes) {
        *self.stripes() = Some(actual);
    }

    /// Only journals are ever removed.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        std::fs::remove_file(path)?;
        self.record(Purpose::Journal, 0);
        self.sync_name(path)
    }

    fn sync_name(&self, path: &Path) -> io::Result<()> {
        match (self.syncing, path.parent()) {
            (Syncing::Real, Some(folder)) => File::open(folder)?.sync_all(),
            _ => Ok(()),
        }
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
        self.stripes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct OpenFile {
    files: Arc<Files>,
    purpose: Purpose,
    path: PathBuf,
    file: File,
    /// With the head, if it has one.
    length: u64,
    held: Option<Held>,
    head: Option<Box<Head>>,
    /// A new file is not safe until its folder has been synced too.
    is_new: bool,
    has_unsynced_pages: bool,
}

impl OpenFile {
    pub fn length(&self) -> u64 {
        self.length.saturating_sub(self.start())
    }

    /// Where SQLite's part of the file starts.
    fn start(&self) -> u64 {
        if self.head.is_some() { HEAD_BYTES } else { 0 }
    }

    /// Fills with zeros what lies past the end, and says whether all of `buffer` lay before it.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let offset = self.start() + offset;
        self.read_unchecked(buffer, offset)?;
        if self.is_page(buffer) && !page_is_sound(buffer, offset) {
            if self.files.checks_pages {
                return Err(io::ErrorKind::InvalidData.into());
            }
            unflip(buffer, offset);
        }
        Ok(offset + buffer.len() as u64 <= self.length)
    }

    fn read_unchecked(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match &self.held {
            Some(held) => held.read(&self.file, buffer, offset),
            None => read_below(&self.file, self.length, buffer, offset),
        }
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        if self.start() + end > self.length {
            self.files.grow(self.purpose, self.start() + end)?;
        }
        if !self.is_page(bytes) {
            self.write_unchecked(bytes, self.start() + offset)?;
            self.head.iter_mut().for_each(|head| head.note_write(offset..end));
            return Ok(());
        }
        if !self.has_unsynced_pages {
            self.prepare_to_fold()?;
            self.has_unsynced_pages = true;
        }
        let page = summed(bytes, offset);
        self.files.stripes().iter_mut().for_each(|stripes| self.unstripe(stripes, [offset]));
        self.write_unchecked(&page, offset)?;
        self.files.stripes().iter_mut().for_each(|stripes| _ = stripes.toggle(&page, offset));
        Ok(())
    }

    fn write_unchecked(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.length = self.length.max(offset + bytes.len() as u64);
        match &mut self.held {
            Some(held) => held.write(&self.file, bytes, offset),
            None => self.file.write_all_at(bytes, offset),
        }
    }

    /// Takes out of the parity the pages that are about to go. One that is damaged leaves its stripe out of step.
    fn unstripe(&self, stripes: &mut Stripes, offsets: impl IntoIterator<Item = u64>) {
        let mut page = vec![0; self.files.page_size];
        for offset in offsets.into_iter().filter(|&offset| offset < self.length) {
            if self.read_unchecked(&mut page, offset).is_ok() {
                stripes.toggle(&page, offset);
            }
        }
    }

    /// Leaves on the drive the parity of the pages that a folding will not touch.
    fn prepare_to_fold(&mut self) -> io::Result<()> {
        let Some(mut unlogged) = self.parity() else { return Ok(()) };
        let logged = log::pages(&log::path_beside(&self.path), self.files.page_size);
        if logged.is_empty() {
            return Ok(());
        }
        self.unstripe(&mut unlogged, logged);
        self.write_unchecked(&unlogged.pages(), AREA.start)?;
        self.flush()
    }

    fn parity(&self) -> Option<Stripes> {
        (self.purpose == Purpose::Database && self.length >= AREA.end).then(|| self.files.stripes().clone())?
    }

    pub fn set_length(&mut self, length: u64) -> io::Result<()> {
        // An empty log needs no head.
        let length = if length == 0 { 0 } else { self.start() + length };
        if length == self.length {
            return Ok(());
        }
        if length > self.length {
            self.files.grow(self.purpose, length)?;
        }
        if let (Purpose::Database, Some(stripes)) = (self.purpose, &mut *self.files.stripes()) {
            self.unstripe(stripes, (length..self.length).step_by(self.files.page_size));
        }
        if let (0, Some(head)) = (length, &mut self.head) {
            **head = Head::new();
        }
        // Even a simulated drive shrinks at once, or the room could not be given to the other file.
        self.file.set_len(length)?;
        self.files.record(self.purpose, length);
        self.length = length;
        if let Some(held) = &mut self.held {
            held.cut(length);
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.parity().map_or(Ok(()), |stripes| self.write_unchecked(&stripes.pages(), AREA.start))?;
        if let Some(mut head) = self.head.take() {
            let slots = head.advance(|buffer, offset| self.read_unchecked(buffer, offset));
            self.head = Some(head);
            slots?.into_iter().try_for_each(|(offset, slot)| self.write_unchecked(&slot, offset))?;
        }
        self.has_unsynced_pages = false;
        self.flush()
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.held {
            Some(held) => held.release(&self.file, self.length)?,
            None => self.file.sync_data()?,
        }
        self.files.record_synced(self.purpose, self.length);
        if std::mem::take(&mut self.is_new) { self.files.sync_name(&self.path) } else { Ok(()) }
    }

    fn is_page(&self, bytes: &[u8]) -> bool {
        self.purpose == Purpose::Database && bytes.len() == self.files.page_size
    }
}

/// Reads the part of the range that is below `length`, and zeroes the rest.
pub fn read_below(file: &File, length: u64, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let (present, absent) = buffer.split_at_mut(length.saturating_sub(offset).min(buffer.len() as u64) as usize);
    absent.fill(0);
    file.read_exact_at(present, offset)
}
