//! A note, outside the database, of how far the database has got.
//!
//! SQLite takes a log that is cut short or has a flipped bit for one that a power cut interrupted, and silently
//! opens an earlier state. The mark tells the two apart. It is written after each commit and never synced,
//! so it may lag behind the database but is never ahead of a sound one.

use std::fs::File;
use std::io;
use std::path::Path;

use crate::drive::{Drive, DriveFile};
use crate::folder::{LIVE, Names};

const LENGTH: u64 = 24;

/// One bit for the store's owner, which it can set on a drive that takes no new block or file. It is the mark's length.
pub fn set_notch(folder: &Path, is_set: bool) -> io::Result<()> {
    if is_notched(folder)? == is_set {
        return Ok(());
    }
    let mark = File::options().write(true).open(folder.join(LIVE.mark()))?;
    mark.set_len(LENGTH + u64::from(is_set))?;
    mark.sync_all()
}

pub fn is_notched(folder: &Path) -> io::Result<bool> {
    Ok(Drive::read_only(folder).length_of(&LIVE.mark())? > LENGTH)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub commits: u64,
    pub database_length: u64,
}

pub struct Mark(DriveFile);

impl Mark {
    pub fn open(drive: &Drive, names: Names) -> io::Result<Self> {
        drive.open(&names.mark()).map(Self)
    }

    /// A mark that is itself damaged claims nothing.
    pub fn read(&self) -> io::Result<Progress> {
        let mut words = [[0; 8]; 3];
        self.0.read(words.as_flattened_mut(), 0)?;
        let [commits, database_length, _] = words.map(u64::from_le_bytes);
        let progress = Progress { commits, database_length };
        Ok(if encode(progress) == words { progress } else { Progress::default() })
    }

    pub fn write(&self, progress: Progress) -> io::Result<()> {
        self.0.write(encode(progress).as_flattened(), 0)?;
        self.0.flush()
    }
}

fn encode(progress: Progress) -> [[u8; 8]; 3] {
    let words = [progress.commits.to_le_bytes(), progress.database_length.to_le_bytes()];
    [words[0], words[1], u64::from(crc32fast::hash(words.as_flattened())).to_le_bytes()]
}
