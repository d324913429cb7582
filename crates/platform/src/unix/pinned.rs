//! A folder that is reached through one descriptor.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::files::id_of;
use crate::FileId;

/// An open folder on a removable drive that anybody may have tampered with. No method follows a link, and nothing can
/// land on the disk underneath the mount point once the drive is unplugged.
pub struct PinnedFolder {
    path: PathBuf,
    handle: File,
}

impl PinnedFolder {
    /// Opens the folder `name` in `parent`. With `create`, it is first made if it is absent.
    pub fn open(parent: &Path, name: &str, create: bool) -> io::Result<Self> {
        let root = File::open(parent)?;
        if create {
            match rustix::fs::mkdirat(&root, name, Mode::from_raw_mode(0o777)) {
                Ok(()) => root.sync_all()?,
                Err(Errno::EXIST) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(Self { path: parent.join(name), handle: rustix::fs::openat(&root, name, flags, Mode::empty())?.into() })
    }

    /// Bytes of a name that are not Unicode are replaced.
    pub fn names(&self) -> io::Result<impl Iterator<Item = io::Result<String>>> {
        Ok(Dir::read_from(&self.handle)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())))
    }

    /// The length of a plain file, or `None` for anything else that has this name.
    pub fn file_length(&self, name: &str) -> io::Result<Option<u64>> {
        let stat = rustix::fs::statat(&self.handle, name, AtFlags::SYMLINK_NOFOLLOW)?;
        Ok((FileType::from_raw_mode(stat.st_mode) == FileType::RegularFile).then_some(stat.st_size as u64))
    }

    /// Opens a file for reading. It does not wait if the file is a pipe.
    pub fn open_file(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.handle, name, flags, Mode::empty())?.into())
    }

    /// Creates a file for writing. It fails if the name is taken.
    pub fn create_file(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.handle, name, flags, Mode::from_raw_mode(0o644))?.into())
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.handle, from, &self.handle, to)?)
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.handle, name, AtFlags::empty())?)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    pub fn id(&self) -> io::Result<FileId> {
        self.handle.metadata().map(id_of)
    }

    /// Whether the path that it was opened by still leads to this folder.
    pub fn is_in_place(&self) -> io::Result<bool> {
        Ok(self.id()? == id_of(fs::symlink_metadata(&self.path)?))
    }
}
