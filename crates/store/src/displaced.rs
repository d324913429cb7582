//! Putting the store's files back when another program has moved, replaced or deleted them.
//!
//! An open file follows its contents, and the next start follows its name. A file-sync program that renames `store.db`
//! as a conflict parts the two. So every commit checks that each name still leads to the open file, and fails if not.
//! The open files then have the only sure copy of the answered writes, and are copied back under their names.

use std::io;

use floodline_disk::DiskError;
use floodline_platform::{FileId, file_id};

use crate::drive::Drive;
use crate::folder::{LIVE, exists, lock};
use crate::pages::STRIDE_BYTES;
use crate::system::{self, Opening, SystemFile, unless_absent};
use crate::{OpenError, drive_error};

/// Handles to the files of a store, which keep their contents readable after the store has been dropped.
#[derive(Clone)]
pub struct OpenFiles {
    drive: Drive,
    folder: FileId,
}

impl OpenFiles {
    pub(crate) fn of(drive: &Drive) -> io::Result<Self> {
        Ok(Self { drive: drive.clone(), folder: file_id(drive.folder())? })
    }

    /// The open files that their names no longer lead to.
    fn displaced(&self) -> io::Result<Vec<String>> {
        let mut displaced = Vec::new();
        for (name, file) in self.drive.real_files() {
            if unless_absent(file_id(&self.drive.folder().join(&name)))? != Some(file.id()?) {
                displaced.push(name);
            }
        }
        Ok(displaced)
    }

    pub(crate) fn check(&self) -> Result<(), DiskError> {
        match self.displaced().map_err(drive_error)?.first() {
            Some(name) => Err(DiskError::Failed(format!("another program has moved, replaced or deleted {name}"))),
            None => Ok(()),
        }
    }

    /// Makes the folder hold what the open files hold. Call it once the store has been dropped, and before it is opened
    /// again. After an error the handles may have the only copy, so keep them and try again.
    ///
    /// A file that has taken the place of one of the store's, and differs from it, gets the ending `.set-aside`.
    pub fn put_back(&self) -> Result<(), OpenError> {
        if self.displaced().is_ok_and(|names| names.is_empty()) {
            return Ok(());
        }
        let folder = self.drive.folder();
        let found = unless_absent(file_id(folder))?;
        // An empty folder may be the mount point of a drive that has been unmounted.
        if found != Some(self.folder) && !exists(folder)? {
            return Err(OpenError::Gone(folder.to_owned()));
        }
        // Handles that cannot be read, such as those to a card that has been pulled out, have nothing to give.
        if !self.are_readable() {
            return Ok(());
        }
        let _lock = match lock(folder) {
            // Another process has started on the new files, and may have answered writes of its own.
            Err(OpenError::InUse(_)) => return Ok(()),
            lock => lock?,
        };
        let (open, displaced, mut changes) = (self.drive.real_files(), self.displaced()?, Vec::new());
        for name in [LIVE.database(), LIVE.log(), LIVE.with("db-journal"), LIVE.mark()] {
            let (path, own) = (folder.join(&name), open.get(&name));
            // A read-only store only pretends to remove a journal, which the database on the drive still needs.
            if own.map_or(self.drive.is_read_only(), |_| !displaced.contains(&name)) {
                continue;
            }
            let other = unless_absent(SystemFile::open(&path, Opening::Write))?;
            match (own, &other) {
                (Some(own), Some(other)) if are_equal(own, other)? => other.sync()?,
                _ => changes.push((path, own, other.is_some())),
            }
        }
        // Every copy is complete before any name changes, because a database and a log only work as a pair.
        let drafts = changes.iter().filter_map(|(path, own, _)| Some((path.with_added_extension("draft"), (*own)?)));
        if let Err(error) = drafts.clone().try_for_each(|(draft, own)| copy(own, &draft)) {
            drafts.for_each(|(draft, _)| _ = system::remove(&draft));
            return Err(error.into());
        }
        for (path, own, is_taken) in changes {
            if is_taken {
                system::rename(&path, &path.with_added_extension("set-aside"))?;
            }
            if own.is_some() {
                system::rename(&path.with_added_extension("draft"), &path)?;
            }
        }
        Ok(system::sync_folder(folder)?)
    }

    fn are_readable(&self) -> bool {
        self.drive.real_files().values().all(|file| each_stride(file, |_, _| Ok(())).is_ok())
    }
}

fn each_stride(file: &SystemFile, mut visit: impl FnMut(&[u8], u64) -> io::Result<()>) -> io::Result<()> {
    let (length, mut stride) = (file.length()?, vec![0; STRIDE_BYTES as usize]);
    (0..length).step_by(stride.len()).try_for_each(|offset| {
        let stride = &mut stride[..STRIDE_BYTES.min(length - offset) as usize];
        file.read(stride, offset)?;
        visit(stride, offset)
    })
}

fn are_equal(one: &SystemFile, other: &SystemFile) -> io::Result<bool> {
    let hash = |file| {
        let mut hasher = blake3::Hasher::new();
        each_stride(file, |bytes, _| Ok(_ = hasher.update(bytes))).map(|()| hasher.finalize())
    };
    Ok(one.length()? == other.length()? && hash(one)? == hash(other)?)
}

fn copy(file: &SystemFile, path: &std::path::Path) -> io::Result<()> {
    unless_absent(system::remove(path))?;
    let copy = SystemFile::open(path, Opening::Create)?;
    each_stride(file, |bytes, offset| copy.write(bytes, offset))?;
    copy.sync()
}
