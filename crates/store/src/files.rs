//! The files under SQLite. Every byte that it writes passes through here, which is what makes the cap hard.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::Syncing;
use crate::held::Held;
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
    /// The write-ahead log or the rollback journal. There is only one at a time.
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
        let held = (self.syncing == Syncing::Simulated).then(|| Held::over(length));
        let unsynced_name = (length == 0).then(|| path.to_owned());
        Ok(OpenFile { files: self.shared(), purpose, file, length, held, unsynced_name })
    }

    /// Starts again from parity that is right for the database as it is on the drive.
    pub fn restripe(&self, database: &File, actual: Stripes) -> io::Result<()> {
        if Stripes::read(database).as_ref() != Some(&actual) {
            database.write_all_at(&actual.pages(), AREA.start)?;
        }
        *self.stripes() = Some(actual);
        Ok(())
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
            Purpose::Journal => length + ledger.database.max(ledger.promised) <= ledger.budget,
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
            Purpose::Journal => self.ledger().journal = length,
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
    file: File,
    length: u64,
    held: Option<Held>,
    /// A new file is not safe until its folder has been synced too.
    unsynced_name: Option<PathBuf>,
}

impl OpenFile {
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Fills with zeros what lies past the end, and says whether all of `buffer` lay before it.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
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
        if end > self.length {
            self.files.grow(self.purpose, end)?;
        }
        if !self.is_page(bytes) {
            return self.write_unchecked(bytes, offset);
        }
        let page = summed(bytes, offset);
        self.unstripe(offset..end);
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
    fn unstripe(&self, offsets: Range<u64>) {
        if let (Purpose::Database, Some(stripes)) = (self.purpose, &mut *self.files.stripes()) {
            let mut page = vec![0; self.files.page_size];
            for offset in (offsets.start..offsets.end.min(self.length)).step_by(page.len()) {
                if self.read_unchecked(&mut page, offset).is_ok() {
                    stripes.toggle(&page, offset);
                }
            }
        }
    }

    pub fn set_length(&mut self, length: u64) -> io::Result<()> {
        if length == self.length {
            return Ok(());
        }
        if length > self.length {
            self.files.grow(self.purpose, length)?;
        }
        self.unstripe(length..self.length);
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
        let is_striped = self.purpose == Purpose::Database && self.length >= AREA.end;
        let parity = self.files.stripes().as_ref().filter(|_| is_striped).map(Stripes::pages);
        parity.map_or(Ok(()), |pages| self.write_unchecked(&pages, AREA.start))?;
        match &mut self.held {
            Some(held) => held.release(&self.file, self.length)?,
            None => self.file.sync_data()?,
        }
        self.files.record_synced(self.purpose, self.length);
        self.unsynced_name.take().map_or(Ok(()), |path| self.files.sync_name(&path))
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
