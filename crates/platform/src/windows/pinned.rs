//! A folder that is held open, so that it cannot be renamed or swapped for a link.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::windows::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use windows_sys::Win32::Storage::FileSystem::{
    FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT, FILE_SHARE_READ, FILE_SHARE_WRITE,
};

use super::files::{file_id, open_file_id, sync_folder};
use crate::FileId;

/// Files are reached by path. Another drive may take the letter of one that was unplugged, so each use of the path
/// first checks that it still leads to this folder.
pub struct PinnedFolder {
    path: PathBuf,
    handle: File,
}

impl PinnedFolder {
    pub fn open(parent: &Path, name: &str, create: bool) -> io::Result<Self> {
        let path = parent.join(name);
        if create {
            match fs::create_dir(&path) {
                Ok(()) => sync_folder(parent)?,
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error),
            }
        }
        let flags = FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT;
        let sharing = FILE_SHARE_READ | FILE_SHARE_WRITE;
        let handle = File::options().read(true).share_mode(sharing).custom_flags(flags).open(&path)?;
        // `is_dir` is false for a link or a junction.
        if handle.metadata()?.is_dir() { Ok(Self { path, handle }) } else { Err(ErrorKind::NotADirectory.into()) }
    }

    fn checked_path(&self) -> io::Result<&Path> {
        // Never `NotFound`, which callers would take to mean that one file is absent.
        match self.is_in_place() {
            Ok(true) => Ok(&self.path),
            _ => Err(io::Error::other("the drive has been unplugged")),
        }
    }

    pub fn names(&self) -> io::Result<impl Iterator<Item = io::Result<String>>> {
        Ok(fs::read_dir(self.checked_path()?)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())))
    }

    pub fn file_length(&self, name: &str) -> io::Result<Option<u64>> {
        let metadata = fs::symlink_metadata(self.checked_path()?.join(name))?;
        Ok(metadata.is_file().then_some(metadata.len()))
    }

    pub fn open_file(&self, name: &str) -> io::Result<File> {
        File::options().read(true).custom_flags(FILE_FLAG_OPEN_REPARSE_POINT).open(self.checked_path()?.join(name))
    }

    pub fn create_file(&self, name: &str) -> io::Result<File> {
        File::create_new(self.checked_path()?.join(name))
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = self.checked_path()?;
        fs::rename(folder.join(from), folder.join(to))
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.checked_path()?.join(name))
    }

    pub fn sync(&self) -> io::Result<()> {
        sync_folder(self.checked_path()?)
    }

    pub fn id(&self) -> io::Result<FileId> {
        open_file_id(&self.handle)
    }

    pub fn is_in_place(&self) -> io::Result<bool> {
        Ok(self.id()? == file_id(&self.path)?)
    }
}
