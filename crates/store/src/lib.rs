//! A device's disk: [`floodline_disk::Disk`] on SQLite.
//!
//! What it adds to SQLite is a hard cap on the whole folder at every moment, and the detection of damage.
//! What it assumes of the drive is that a sync is honoured, and that a write disturbs no bytes outside its range.
//!
//! | file | subject |
//! | --- | --- |
//! | `store` | The batch of uncommitted changes, and the count of room |
//! | `engine` | The tables and the two ways to commit |
//! | `plan` | How the cap is shared out |
//! | `folder` | The files' names, and the lock |
//! | `files`, `vfs` | What lies under SQLite: the cap |
//! | `pages` | Page checksums, and undoing a flipped bit |
//! | `stripes` | Parity for a small store's pages |
//! | `log` | Parity for the write-ahead log |
//! | `held` | The lab's power cuts |
//! | `mark` | Noticing that the newest commits have been cut off |
//! | `scrub` | Reading a large store through in the background |
//! | `mend` | Putting damaged pages back as they were |
//! | `repair` | Rescuing the rows of a store that cannot be mended |

mod engine;
mod files;
mod folder;
mod held;
mod log;
mod mark;
mod mend;
mod pages;
mod plan;
mod repair;
mod scrub;
mod store;
mod stripes;
mod vfs;

use std::path::PathBuf;

use floodline_disk::DiskError;
pub use folder::erase;
pub use mend::mend;
pub use plan::MIN_CAP;
pub use repair::{Rescued, repair};
pub use store::Store;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Syncing {
    /// A sync goes to the drive.
    #[default]
    Real,
    /// For the lab. Writes stay in this process's memory until SQLite syncs them, and then go only as far as
    /// the operating system. Killing the process is thus a power cut, and a real power cut is not survived.
    Simulated,
}

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The most that all files in the folder may ever add up to, in bytes, whoever made them.
    pub cap: u64,
    pub syncing: Syncing,
}

impl Settings {
    pub fn capped(cap: u64) -> Self {
        Self { cap, syncing: Syncing::Real }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder {} is in use: stop the floodline that is running on it, or name another folder", .0.display())]
    InUse(PathBuf),
    #[error(
        "the store is in format {found}, and this floodline knows only format {}: nothing was changed; \
         run the version of floodline that wrote it, or a later one",
        engine::FORMAT
    )]
    UnknownFormat { found: u32 },
    #[error("a capacity of {cap} bytes is too small: give the device at least {needed}")]
    CapTooSmall { cap: u64, needed: u64 },
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Says what a failure of the drive means for the store.
fn drive_error(error: std::io::Error) -> DiskError {
    match error.kind() {
        std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => DiskError::Full,
        _ => DiskError::Failed(error.to_string()),
    }
}
