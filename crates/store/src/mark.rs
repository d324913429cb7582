//! A note, outside the database, of how far the database has got.
//!
//! SQLite takes a log that is cut short or has a flipped bit for one that a power cut interrupted, and silently
//! opens an earlier state. The mark tells the two apart. It is written after each commit and never synced,
//! so it may lag behind the database but is never ahead of a sound one.

use std::io;

use crate::drive::{Drive, DriveFile};
use crate::folder::Names;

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
