//! A drive that fails on cue, and a model of what a power cut would leave on it. Each thread has its own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::held::pieces;
use crate::pages::BLOCK_BYTES;

const EIO: i32 = 5;

/// Files are known by their numbers, which outlast a renaming.
pub enum Call<'a> {
    /// It opens or measures something, and changes nothing.
    Look,
    List(&'a Path),
    Create(&'a Path),
    Read(usize, Range<u64>),
    Write(usize, &'a File, &'a [u8], u64),
    SetLength(usize, u64),
    Sync(usize),
    Remove(&'a Path),
    Rename(&'a Path, &'a Path),
    SyncFolder,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Reads,
    Grows,
    Syncs,
    Frees,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The call with the first number fails with EIO. The process is killed at the second, so all from there on fail.
    Error(u64, u64),
    /// From this call on, all that change nothing fail with EIO.
    NoReads(u64),
    /// Of the calls with these numbers, those that can take room fail with ENOSPC.
    NoSpace(Range<u64>),
    /// The drive has room for this many bytes in all.
    Quota(u64),
    /// The folders inside the data folder are another user's.
    Forbidden,
    /// The database's block at this offset cannot be read until it is written.
    BadBlock(u64),
}

enum Change {
    Write(u64, Vec<u8>),
    SetLength(u64),
}

#[derive(Default)]
struct Contents {
    synced: Vec<u8>,
    unsynced: Vec<Change>,
}

impl Contents {
    fn apply(&mut self, mut survives: impl FnMut() -> bool) {
        for change in self.unsynced.drain(..).filter(|_| survives()) {
            match change {
                Change::SetLength(length) => self.synced.resize(length as usize, 0),
                Change::Write(offset, bytes) => {
                    self.synced.resize(self.synced.len().max(offset as usize + bytes.len()), 0);
                    self.synced[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
                }
            }
        }
    }
}

/// Takes one name away and gives another, at once.
type Naming = (Option<PathBuf>, Option<(PathBuf, usize)>);
type Names = BTreeMap<PathBuf, usize>;

fn rename(names: &mut Names, (taken, given): Naming) {
    taken.iter().for_each(|path| _ = names.remove(path));
    names.extend(given);
}

struct Drive {
    folder: PathBuf,
    fault: Option<Fault>,
    calls: Vec<Kind>,
    has_failed: bool,
    dice: ChaCha8Rng,
    files: Vec<Contents>,
    names: Names,
    synced_names: Names,
    unsynced_names: Vec<Naming>,
}

thread_local!(static DRIVE: RefCell<Option<Drive>> = const { RefCell::new(None) });

fn with<T>(work: impl FnOnce(&mut Drive) -> T) -> Option<T> {
    DRIVE.with_borrow_mut(|drive| drive.as_mut().map(work))
}

impl Drive {
    fn error_for(&mut self, call: &Call) -> Option<io::Error> {
        let kind = match call {
            Call::Look | Call::List(_) | Call::Read(..) => Kind::Reads,
            Call::Create(_) | Call::Write(..) => Kind::Grows,
            Call::Sync(_) | Call::SyncFolder => Kind::Syncs,
            Call::SetLength(..) | Call::Remove(_) | Call::Rename(..) => Kind::Frees,
        };
        self.calls.push(kind);
        let (number, failure) = (self.calls.len() as u64, io::Error::from_raw_os_error(EIO));
        let database = self.names.get(&self.folder.join("store.db"));
        match (self.fault.clone()?, call) {
            (Fault::Error(once, kill), _) if number == once || number >= kill => Some(failure),
            (Fault::NoReads(first), _) if number >= first && kind == Kind::Reads => Some(failure),
            (Fault::NoSpace(calls), _) if calls.contains(&number) && matches!(kind, Kind::Grows | Kind::Syncs) => {
                Some(io::ErrorKind::StorageFull.into())
            }
            (Fault::Quota(most), Call::Write(_, file, bytes, offset)) => {
                let held: u64 = self.names.keys().map(|path| fs::metadata(path).unwrap().len()).sum();
                let growth = (offset + bytes.len() as u64).saturating_sub(file.metadata().unwrap().len());
                (growth > 0 && held + growth > most).then(|| io::ErrorKind::StorageFull.into())
            }
            (Fault::Forbidden, Call::List(path)) if *path != self.folder => {
                Some(io::ErrorKind::PermissionDenied.into())
            }
            (Fault::BadBlock(block), Call::Read(file, range)) if database == Some(file) => {
                (range.start < block + BLOCK_BYTES && block < range.end).then_some(failure)
            }
            (Fault::BadBlock(block), Call::Write(file, _, _, offset)) if database == Some(file) && *offset == block => {
                self.fault = None;
                None
            }
            _ => None,
        }
    }

    fn name(&mut self, naming: Naming) {
        rename(&mut self.names, naming.clone());
        self.unsynced_names.push(naming);
    }

    fn note_write(&mut self, file: usize, bytes: &[u8], offset: u64) {
        let blocks = pieces(offset, bytes.len(), BLOCK_BYTES);
        let changes = blocks.map(|(_, _, part)| Change::Write(offset + part.start as u64, bytes[part].to_vec()));
        self.files[file].unsynced.extend(changes);
    }

    fn fail(&mut self, call: Call) {
        let is_first = !std::mem::replace(&mut self.has_failed, true);
        match call {
            // The write is torn between two blocks.
            Call::Write(file, real, bytes, offset) if is_first => {
                let edges: Vec<_> = pieces(offset, bytes.len(), BLOCK_BYTES).map(|(_, _, part)| part.start).collect();
                let written = &bytes[..edges[self.dice.next_u32() as usize % edges.len()]];
                if !written.is_empty() {
                    real.write_all_at(written, offset).unwrap();
                    self.note_write(file, written, offset);
                }
            }
            // As on Linux, some of the blocks never reach the drive, though they can still be read.
            Call::Sync(file) => self.files[file]
                .unsynced
                .retain(|it| matches!(it, Change::SetLength(_)) || self.dice.next_u32().is_multiple_of(2)),
            _ => {}
        }
    }

    fn succeed(&mut self, call: Call) {
        match call {
            Call::Look | Call::List(_) | Call::Read(..) => {}
            Call::Create(path) if self.names.contains_key(path) => {}
            Call::Create(path) => {
                self.files.push(Contents::default());
                self.name((None, Some((path.to_owned(), self.files.len() - 1))));
            }
            Call::Write(file, _, bytes, offset) => self.note_write(file, bytes, offset),
            Call::SetLength(file, length) => self.files[file].unsynced.push(Change::SetLength(length)),
            Call::Sync(file) => self.files[file].apply(|| true),
            Call::Remove(path) if self.names.contains_key(path) => self.name((Some(path.to_owned()), None)),
            Call::Remove(_) => {}
            Call::Rename(from, to) => self.name((Some(from.to_owned()), Some((to.to_owned(), self.names[from])))),
            Call::SyncFolder => {
                self.synced_names = self.names.clone();
                self.unsynced_names.clear();
            }
        }
    }
}

pub fn are_watching() -> bool {
    with(|_| ()).is_some()
}

pub fn number_of(path: &Path) -> usize {
    with(|drive| drive.names[path]).unwrap_or_default()
}

pub fn before(call: Call) -> io::Result<()> {
    let outcome = with(|drive| match drive.error_for(&call) {
        Some(error) => {
            drive.fail(call);
            Err(error)
        }
        None => {
            drive.succeed(call);
            Ok(())
        }
    });
    outcome.unwrap_or(Ok(()))
}

/// This thread's drive, for as long as it lives. All that is in the folder at first counts as synced.
pub struct Watch;

impl Watch {
    pub fn begin(folder: &Path, fault: Option<Fault>, seed: u64) -> Self {
        let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        let files = paths.iter().map(|path| Contents { synced: fs::read(path).unwrap(), unsynced: Vec::new() });
        let names: Names = paths.iter().cloned().zip(0..).collect();
        DRIVE.set(Some(Drive {
            folder: folder.to_owned(),
            fault,
            calls: Vec::new(),
            has_failed: false,
            dice: ChaCha8Rng::seed_from_u64(seed),
            files: files.collect(),
            synced_names: names.clone(),
            names,
            unsynced_names: Vec::new(),
        }));
        Self
    }

    pub fn calls(&self) -> Vec<Kind> {
        with(|drive| drive.calls.clone()).unwrap()
    }

    pub fn has_failed(&self) -> bool {
        with(|drive| drive.has_failed).unwrap()
    }

    pub fn clear_fault(&self) {
        with(|drive| drive.fault = None);
    }

    /// Fills `target` with what a power cut could leave: all that was synced, and any blocks and names that were not.
    pub fn cut_power_into(&self, target: &Path) {
        with(|drive| {
            let (mut names, odds) = (drive.synced_names.clone(), drive.dice.next_u32() % 4);
            let mut survives = || drive.dice.next_u32() % 4 < odds;
            drive.unsynced_names.iter().filter(|_| survives()).for_each(|it| rename(&mut names, it.clone()));
            for (path, file) in names {
                drive.files[file].apply(&mut survives);
                fs::write(target.join(path.file_name().unwrap()), &drive.files[file].synced).unwrap();
            }
        });
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        DRIVE.set(None);
    }
}
