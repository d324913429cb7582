//! The files of a data folder, as the rest of the store sees them.
//!
//! A drive that is opened read-only still accepts writes, and keeps them in memory. So a store can be recovered from a
//! crash, checked and read without a byte of it changing, by the same code that opens it for writing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::Syncing;
use crate::held::{Held, pieces};
use crate::pages::BLOCK_BYTES;
use crate::system::{self, Opening, SystemFile, unless_absent};

/// Exists only for a moment, to see whether the drive takes writes.
const PROBE: &str = "store.probe";
/// A block is taken to be lost once it has failed this many reads, with the drive working between them.
const READ_ATTEMPTS: usize = 3;
/// What a lost block reads as. No page or frame that is full of it passes its checksum.
const LOST: u8 = 0xff;

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Clones share their open files.
#[derive(Clone)]
pub struct Drive {
    folder: PathBuf,
    /// None if it is read-only.
    syncing: Option<Syncing>,
    /// None for a file that has been removed from a read-only drive.
    files: Arc<Mutex<BTreeMap<String, Option<DriveFile>>>>,
}

impl Drive {
    pub fn writable(folder: &Path, syncing: Syncing) -> Self {
        Self { syncing: Some(syncing), ..Self::read_only(folder) }
    }

    pub fn read_only(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), syncing: None, files: Arc::default() }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn is_read_only(&self) -> bool {
        self.syncing.is_none()
    }

    pub fn find(&self, name: &str) -> io::Result<Option<DriveFile>> {
        if let Some(known) = lock(&self.files).get(name) {
            return Ok(known.clone());
        }
        let opening = if self.is_read_only() { Opening::Read } else { Opening::Write };
        let file = unless_absent(SystemFile::open(&self.folder.join(name), opening))?;
        file.map(|file| self.adopt(name, Some(file))).transpose()
    }

    /// The open files that are on the drive, without any writes that are held in memory.
    pub fn real_files(&self) -> BTreeMap<String, Arc<SystemFile>> {
        let real = |file: &Option<DriveFile>| lock(&file.as_ref()?.0).base.file.clone();
        lock(&self.files).iter().filter_map(|(name, file)| Some((name.clone(), real(file)?))).collect()
    }

    /// Zero if the file is absent.
    pub fn length_of(&self, name: &str) -> io::Result<u64> {
        Ok(self.find(name)?.map_or(0, |file| file.length()))
    }

    /// Makes the file if it is absent.
    pub fn open(&self, name: &str) -> io::Result<DriveFile> {
        match self.find(name)? {
            Some(file) => Ok(file),
            None if self.is_read_only() => self.adopt(name, None),
            None => self.adopt(name, Some(SystemFile::open(&self.folder.join(name), Opening::Create)?)),
        }
    }

    fn adopt(&self, name: &str, file: Option<SystemFile>) -> io::Result<DriveFile> {
        let length = file.as_ref().map_or(Ok(0), SystemFile::length)?;
        let file = DriveFile(Arc::new(Mutex::new(State {
            folder: self.folder.clone(),
            syncing: self.syncing,
            base: Base { file: file.map(Arc::new), layout: None },
            witness: None,
            length,
            held: matches!(self.syncing, None | Some(Syncing::Simulated)).then(|| Held::over(length)),
            is_name_synced: false,
            lost: BTreeSet::new(),
        })));
        lock(&self.files).insert(name.to_owned(), Some(file.clone()));
        Ok(file)
    }

    /// It is not an error if the file is absent.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        if self.is_read_only() {
            lock(&self.files).insert(name.to_owned(), None);
            return Ok(());
        }
        lock(&self.files).remove(name);
        unless_absent(system::remove(&self.folder.join(name))).map(drop)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        assert!(!self.is_read_only());
        lock(&self.files).retain(|name, _| name != from && name != to);
        system::rename(&self.folder.join(from), &self.folder.join(to))
    }

    /// Makes removals and renamings survive a power cut.
    pub fn sync(&self) -> io::Result<()> {
        if self.syncing == Some(Syncing::Real) { system::sync_folder(&self.folder) } else { Ok(()) }
    }
}

/// Writes one new block to the folder's drive, syncs it, and removes it again.
pub fn probe(folder: &Path) -> io::Result<()> {
    let path = folder.join(PROBE);
    let file = SystemFile::open(&path, Opening::Create)?;
    let written = file.write(&[LOST; BLOCK_BYTES as usize], 0).and_then(|()| file.sync());
    written.and(system::remove(&path))
}

/// Where the pages of a damaged database are, once its repair has moved some in order to shorten the file.
#[derive(Clone, Default)]
pub struct Layout {
    pub page_size: u64,
    /// The file's length before it was shortened.
    pub length: u64,
    /// The place of each page that has moved, by its number. Both count from zero.
    pub moved: BTreeMap<u32, u32>,
}

/// What is really on the drive.
struct Base {
    /// None for a file that was made on a read-only drive.
    file: Option<Arc<SystemFile>>,
    /// With the file's real length, and the pages that have been read.
    layout: Option<(Layout, u64, BTreeSet<u32>)>,
}

impl Base {
    fn file(&self) -> &SystemFile {
        self.file.as_ref().expect("a file that is only in memory has nothing beneath it")
    }

    fn read(&mut self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let Some(file) = self.file.as_ref().filter(|_| !buffer.is_empty()) else { return Ok(()) };
        let Some((layout, length, read)) = &mut self.layout else { return file.read(buffer, offset) };
        let end = offset + buffer.len() as u64;
        let pages = (offset / layout.page_size) as u32..end.div_ceil(layout.page_size) as u32;
        read.extend(pages.clone());
        if end <= *length && layout.moved.range(pages).next().is_none() {
            return file.read(buffer, offset);
        }
        for (start, inside, part) in pieces(offset, buffer.len(), layout.page_size) {
            let page = (start / layout.page_size) as u32;
            let at = u64::from(*layout.moved.get(&page).unwrap_or(&page)) * layout.page_size + inside.start as u64;
            if at + part.len() as u64 <= *length {
                file.read(&mut buffer[part], at)?;
            } else {
                buffer[part].fill(LOST);
            }
        }
        Ok(())
    }
}

struct State {
    folder: PathBuf,
    syncing: Option<Syncing>,
    base: Base,
    length: u64,
    held: Option<Held>,
    /// Whoever made the file may have died before it synced the folder, so each opening does that once.
    is_name_synced: bool,
    /// The offsets of the blocks that the drive cannot read.
    lost: BTreeSet<u64>,
    /// The offset and bytes of the last write, or else of the first read. An older copy of the file differs there.
    witness: Option<(u64, Vec<u8>)>,
}

impl State {
    fn read(&mut self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match &self.held {
            Some(held) => held.read(&mut |buffer, offset| self.base.read(buffer, offset), buffer, offset),
            None => read_below(&mut |buffer, offset| self.base.read(buffer, offset), self.length, buffer, offset),
        }
    }

    /// Returns false if the block is lost: the drive takes writes and reads other blocks, and still cannot read this.
    fn read_block(&mut self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let block = offset / BLOCK_BYTES * BLOCK_BYTES;
        if self.lost.contains(&block) {
            return Ok(false);
        }
        for _ in 0..READ_ATTEMPTS {
            let Err(error) = self.read(buffer, offset) else { return Ok(true) };
            let blocks = self.length.div_ceil(BLOCK_BYTES);
            let mut others = [0, blocks / 2, blocks.saturating_sub(1)].map(|number| number * BLOCK_BYTES).into_iter();
            let reads_others = others.any(|other| other != block && self.read(&mut [0], other).is_ok());
            if self.syncing.is_none() || !reads_others || probe(&self.folder).is_err() {
                return Err(error);
            }
        }
        self.lost.insert(block);
        Ok(false)
    }
}

/// Reads the part of the range that is below `length`, and zeroes the rest.
pub fn read_below(read: &mut Reader, length: u64, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let (present, absent) = buffer.split_at_mut(length.saturating_sub(offset).min(buffer.len() as u64) as usize);
    absent.fill(0);
    read(present, offset)
}

pub type Reader<'a> = dyn FnMut(&mut [u8], u64) -> io::Result<()> + 'a;

/// Clones are handles to the same open file.
#[derive(Clone)]
pub struct DriveFile(Arc<Mutex<State>>);

impl DriveFile {
    pub fn length(&self) -> u64 {
        lock(&self.0).length
    }

    /// Fills with zeros what lies past the end.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        lock(&self.0).read(buffer, offset)
    }

    /// As `read`, for code that can rebuild a block. A lost block reads as nonsense, and is listed by `lost_blocks`.
    /// An error that passes is tried again, and a drive that has stopped working is still an error.
    pub fn read_around_lost_blocks(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = lock(&self.0);
        if state.lost.is_empty() && state.read(buffer, offset).is_ok() {
            state.witness.get_or_insert_with(|| (offset, buffer.to_vec()));
            return Ok(());
        }
        for (block, inside, part) in pieces(offset, buffer.len(), BLOCK_BYTES) {
            if !state.read_block(&mut buffer[part.clone()], block + inside.start as u64)? {
                buffer[part].fill(LOST);
            }
        }
        Ok(())
    }

    /// Whether another program has copied a different version over the file, which keeps its identity.
    pub fn is_overwritten(&self) -> io::Result<bool> {
        let mut state = lock(&self.0);
        let Some((offset, expected)) = state.witness.clone() else { return Ok(false) };
        let mut bytes = vec![0; expected.len()];
        match state.read(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(true),
            read => read.map(|()| bytes != expected),
        }
    }

    /// The offsets of those that have been met, and not written since.
    pub fn lost_blocks(&self) -> BTreeSet<u64> {
        lock(&self.0).lost.clone()
    }

    /// Writes nonsense over the lost blocks. The drive then reads them again, and they are ordinary damage.
    pub fn give_up_lost_blocks(&self) -> io::Result<()> {
        let nonsense = |block: u64| vec![LOST; BLOCK_BYTES.min(self.length() - block) as usize];
        self.lost_blocks().into_iter().try_for_each(|block| self.write(&nonsense(block), block))
    }

    pub fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let state = &mut *lock(&self.0);
        let end = offset + bytes.len() as u64;
        match &mut state.held {
            Some(held) => held.write(&mut |buffer, offset| state.base.read(buffer, offset), bytes, offset)?,
            None => state.base.file().write(bytes, offset)?,
        }
        state.length = state.length.max(end);
        state.witness = Some((offset, bytes.to_vec()));
        state.lost.retain(|block| !(offset..end).contains(block));
        Ok(())
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = lock(&self.0);
        if state.syncing.is_some() {
            // Even a simulated drive shrinks at once, or the room could not be given to another file.
            state.base.file().set_length(length)?;
        }
        state.length = length;
        state.witness.take_if(|(offset, bytes)| *offset + bytes.len() as u64 > length);
        if let Some(held) = &mut state.held {
            held.cut(length);
        }
        Ok(())
    }

    /// Hands what has been written to the operating system, without waiting for the drive.
    pub fn flush(&self) -> io::Result<()> {
        let state = &mut *lock(&self.0);
        match (&mut state.held, state.syncing) {
            (Some(held), Some(_)) => held.release(state.base.file(), state.length),
            _ => Ok(()),
        }
    }

    /// Makes the file survive a power cut, name and all.
    ///
    /// After an error, the operating system may go on showing writes that it will never put on the drive. Only
    /// writing them again makes them safe.
    pub fn sync(&self) -> io::Result<()> {
        self.flush()?;
        let mut state = lock(&self.0);
        if state.syncing == Some(Syncing::Real) {
            state.base.file().sync()?;
            if !state.is_name_synced {
                system::sync_folder(&state.folder)?;
                state.is_name_synced = true;
            }
        }
        Ok(())
    }

    /// Has a file on a read-only drive read as it did before its pages were moved, and note which pages are read.
    pub fn follow(&self, layout: Layout) {
        let mut state = lock(&self.0);
        assert!(state.syncing.is_none());
        let length = std::mem::replace(&mut state.length, layout.length);
        state.held = Some(Held::over(layout.length));
        state.base.layout = Some((layout, length, BTreeSet::new()));
    }

    /// The numbers of the pages that have been read from the drive since `follow`.
    pub fn pages_read(&self) -> BTreeSet<u32> {
        lock(&self.0).base.layout.as_ref().map(|(_, _, read)| read.clone()).unwrap_or_default()
    }
}
