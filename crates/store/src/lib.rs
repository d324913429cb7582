//! A device's disk: [`floodline_disk::Disk`] on SQLite.
//!
//! What it adds to SQLite is a hard cap on the whole folder at every moment, encryption, and the detection of damage.
//! What it assumes of the drive is that a sync is honoured, and that a write disturbs no bytes outside its range.
//!
//! | file | subject |
//! | --- | --- |
//! | `store` | The batch of uncommitted changes, and the count of room |
//! | `engine` | The tables and the two ways to commit |
//! | `plan` | How the cap is shared out |
//! | `folder` | The files' names, and the lock |
//! | `vfs`, `files` | What lies under SQLite: the cap, and the checks on all that it reads |
//! | `cipher`, `xts` | Encryption of pages |
//! | `conversion` | Encrypting a store that an earlier release left in clear |
//! | `drive`, `held` | The files themselves: real, with the lab's power cuts, or read-only |
//! | `system` | The calls to the operating system, each of which `sweep` fails in turn |
//! | `pages` | Page checksums, and undoing a flipped bit |
//! | `free_list` | Which pages may be all zeros |
//! | `stripes` | Parity for a small store's pages |
//! | `log` | Parity for the write-ahead log |
//! | `mark` | Noticing that the newest commits have been cut off |
//! | `displaced` | Putting back files that another program has moved, replaced or deleted |
//! | `scrub` | Reading a large store through in the background |
//! | `search` | Decrypting the files whole, for tests of erasure |
//! | `mend` | Putting damaged pages back as they were |
//! | `repair` | Rescuing the rows of a store that cannot be mended |
//!
//! Three rules hold throughout:
//!
//! - An error is not damage, and only `NotFound` means absent.
//! - Nothing is written over or removed until what replaces it has been verified and synced.
//! - Nothing is acknowledged on top of bytes that may not be on the drive, and nothing gets a fresh checksum
//!   without having passed its old one.

mod cipher;
mod conversion;
mod displaced;
mod drive;
mod engine;
mod files;
mod folder;
mod free_list;
mod held;
mod log;
mod mark;
mod mend;
mod pages;
mod plan;
mod repair;
mod scrub;
mod search;
mod store;
mod stripes;
#[cfg(test)]
mod sweep;
mod system;
mod vfs;
mod xts;

use std::io::{self, ErrorKind};
use std::path::PathBuf;

pub use cipher::Key;
pub use cipher::MAGIC;
pub use conversion::write_in_clear;
pub use displaced::OpenFiles;
pub use engine::FORMAT;
use floodline_disk::DiskError;
pub use folder::{Lock, erase, exists, has_space, lock};
pub use mark::{is_notched, set_notch};
pub use mend::{Unreadable, mend};
pub use plan::MIN_CAP;
pub use repair::{IntactRows, Rescued, read_intact_rows, recover, repair};
pub use search::decrypted_files;
pub use store::Store;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Syncing {
    /// A sync goes to the drive.
    #[default]
    Real,
    /// For the lab. Writes stay in this process's memory until SQLite syncs them, and then go only as far as
    /// the operating system. Killing the process is thus a power cut, and a real power cut is not survived.
    Simulated,
    /// For the lab, when it measures memory. Writes go straight to the operating system, and no further.
    Skipped,
}

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The most that all files in the folder may ever add up to, in bytes, whoever made them.
    pub cap: u64,
    pub syncing: Syncing,
    pub key: Key,
}

impl Settings {
    pub fn capped(cap: u64, key: Key) -> Self {
        Self { cap, syncing: Syncing::Real, key }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder {} is in use: stop the floodline that is running on it, or name another folder", .0.display())]
    InUse(PathBuf),
    #[error(
        "the store is in format {found}, and this floodline knows only formats {} to {}: nothing was changed; \
         run the version of floodline that wrote it, or a later one",
        engine::FORMATS[0],
        engine::FORMAT
    )]
    UnknownFormat { found: u32 },
    #[error("a capacity of {cap} bytes is too small: give the device at least {needed}{advice}")]
    CapTooSmall { cap: u64, needed: u64, advice: String },
    #[error("the store has gone from {}: put the folder back, or start the device on the folder's new place", .0.display())]
    Gone(PathBuf),
    #[error(
        "store.db is missing from {}, though the store's other files are there: nothing was changed; put it back, \
         or remove store.db-wal and store.mark to start again with nothing",
        .0.display()
    )]
    Missing(PathBuf),
    #[error(
        "store.db-wal in {} was not written with the store.db beside it: nothing was changed; put back the store.db \
         that it came with, or move store.db-wal and store.mark away to go on from this store.db alone",
        .0.display()
    )]
    ForeignLog(PathBuf),
    #[error(
        "the store in {} belongs to another fleet or another device than the key beside it: put that device's key and \
         fleet file back, or move the files whose names start with `store` away",
        .0.display()
    )]
    ForeignStore(PathBuf),
    #[error(
        "the store is damaged, and its repair needs more room; nothing more has been lost: have {more} bytes free on \
         the drive, and start the device with a `capacity` of at least {cap}"
    )]
    NoRoomToRepair { more: u64, cap: u64 },
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        drive_error(error).into()
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

/// Says what a failure of the drive means for the store.
fn drive_error(error: io::Error) -> DiskError {
    if is_full(&error) { DiskError::Full } else { DiskError::Failed(error.to_string()) }
}
