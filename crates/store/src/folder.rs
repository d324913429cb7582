//! The store's files in a folder: their names, the lock, and the room that other files leave them.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use floodline_disk::DiskError;

use crate::plan::Plan;
use crate::{OpenError, drive_error};

/// A database is `NAME.db`, with SQLite's journals and its mark beside it.
pub const LIVE: &str = "store";
/// Exists only while a repair is under way.
pub const REPAIRED: &str = "store-repaired";
const ENDINGS: [&str; 4] = ["db", "db-wal", "db-journal", "mark"];

/// A folder's lock. Closing it would not be enough to release it: a child that another thread is starting
/// shares every open file until it runs its program.
pub struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub fn lock(folder: &Path) -> Result<Lock, OpenError> {
    let file = File::open(folder).map_err(drive_error)?;
    match file.try_lock() {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::WouldBlock) => Err(OpenError::InUse(folder.to_owned())),
        Err(TryLockError::Error(error)) => Err(drive_error(error).into()),
    }
}

/// Shares out what the cap leaves after every file that is not part of the database `name`.
pub fn plan(folder: &Path, name: &str, cap: u64) -> Result<Plan, OpenError> {
    Plan::new(cap, bytes_beside(folder, name).map_err(drive_error)?)
}

fn bytes_beside(folder: &Path, name: &str) -> io::Result<u64> {
    let mut bytes = 0;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            bytes += bytes_beside(&entry.path(), "")?;
        } else if entry.path().file_stem().is_none_or(|stem| stem != name) {
            bytes += entry.metadata()?.len();
        }
    }
    Ok(bytes)
}

pub fn remove(folder: &Path, name: &str) -> Result<(), DiskError> {
    ENDINGS.iter().try_for_each(|ending| match fs::remove_file(folder.join(name).with_extension(ending)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(drive_error(error)),
        _ => Ok(()),
    })
}

/// Removes the store from a folder, and leaves its other files.
pub fn erase(folder: &Path) -> Result<(), OpenError> {
    let _lock = lock(folder)?;
    Ok(remove(folder, LIVE).and(remove(folder, REPAIRED))?)
}

#[cfg(test)]
mod tests {
    use super::lock;

    #[test]
    fn a_lock_ends_though_a_child_still_shares_its_file() {
        let folder = tempfile::tempdir().unwrap();
        let first = lock(folder.path()).unwrap();
        let _shared = first.0.try_clone().unwrap();
        assert!(lock(folder.path()).is_err());
        drop(first);
        assert!(lock(folder.path()).is_ok());
    }
}
