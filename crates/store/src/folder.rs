//! The store's files in a folder: their names, and the lock.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use crate::drive::{Drive, probe};
use crate::{OpenError, Syncing};

/// The names of a database's files, which differ only in their endings.
#[derive(Clone, Copy)]
pub struct Names(pub &'static str);

pub const LIVE: Names = Names("store");
/// Exists only while a repair is under way.
pub const REPAIRED: Names = Names("store-repaired");
/// Exists only while the rows of a damaged `REPAIRED` are being rescued in their turn.
pub const RESCUED: Names = Names("store-rescued");

impl Names {
    pub fn with(self, ending: &str) -> String {
        format!("{}.{ending}", self.0)
    }

    pub fn database(self) -> String {
        self.with("db")
    }

    pub fn log(self) -> String {
        self.with("db-wal")
    }

    pub fn mark(self) -> String {
        self.with("mark")
    }

    /// The database goes first, so that no power cut can leave it without its log.
    pub fn remove(self, drive: &Drive) -> io::Result<()> {
        drive.remove(&self.database())?;
        drive.sync()?;
        self.remove_all_but_the_database(drive)
    }

    pub fn remove_all_but_the_database(self, drive: &Drive) -> io::Result<()> {
        let endings = ["db-wal", "db-journal", "mark", crate::conversion::NOTES];
        endings.into_iter().try_for_each(|ending| drive.remove(&self.with(ending)))?;
        drive.sync()
    }
}

/// A folder's lock. Closing it would not be enough to release it: a child that another thread is starting
/// shares every open file until it runs its program.
pub struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Keeps other processes off the folder, as an open store does.
pub fn lock(folder: &Path) -> Result<Lock, OpenError> {
    let file = floodline_platform::open_folder_lock(folder)?;
    match file.try_lock() {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::WouldBlock) => Err(OpenError::InUse(folder.to_owned())),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Removes the store from a folder, and leaves its other files.
pub fn erase(folder: &Path) -> Result<(), OpenError> {
    let (_lock, drive) = (lock(folder)?, Drive::writable(folder, Syncing::Real));
    [LIVE, REPAIRED, RESCUED].into_iter().try_for_each(|names| names.remove(&drive))?;
    Ok(crate::repair::remove_notes(&drive)?)
}

/// Whether the folder has a store, or one that is being repaired.
pub fn exists(folder: &Path) -> Result<bool, OpenError> {
    let drive = Drive::read_only(folder);
    Ok(drive.find(&LIVE.database())?.or(drive.find(&REPAIRED.database())?).is_some())
}

/// Whether the folder's drive has room for another block.
pub fn has_space(folder: &Path) -> bool {
    probe(folder).is_ok()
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
