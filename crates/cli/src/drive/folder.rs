//! Floodline's folder on a drive, which anybody may have tampered with, and which may be unplugged at any moment.
//!
//! All access goes through one handle on the folder, so nothing can land on the disk underneath a mount point. No link
//! is followed, and no file is ever replaced.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use floodline_node::random;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

const NAME: &str = "floodline-drive";

pub struct DriveFolder {
    pub path: PathBuf,
    handle: File,
}

impl DriveFolder {
    pub fn open(drive: &Path, create: bool) -> io::Result<Self> {
        let root = File::open(drive)?;
        if create {
            match rustix::fs::mkdirat(&root, NAME, Mode::from_raw_mode(0o777)) {
                Ok(()) => root.sync_all()?,
                Err(Errno::EXIST) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(Self { path: drive.join(NAME), handle: rustix::fs::openat(&root, NAME, flags, Mode::empty())?.into() })
    }

    /// The names for which `parse` gives something.
    pub fn list<T>(&self, parse: impl Fn(&str) -> Option<T>) -> io::Result<Vec<T>> {
        let mut found = Vec::new();
        for entry in Dir::read_from(&self.handle)? {
            found.extend(entry?.file_name().to_str().ok().and_then(&parse));
        }
        Ok(found)
    }

    /// Nothing, unless it is a plain file of at most `limit` bytes.
    pub fn read(&self, name: &str, limit: u64) -> io::Result<Option<Vec<u8>>> {
        let stat = match rustix::fs::statat(&self.handle, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => return Ok(None),
            stat => stat?,
        };
        if FileType::from_raw_mode(stat.st_mode) != FileType::RegularFile || stat.st_size as u64 > limit {
            return Ok(None);
        }
        // These flags and the limit still hold if the file is swapped for another meanwhile.
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let mut bytes = Vec::with_capacity(stat.st_size as usize);
        File::from(rustix::fs::openat(&self.handle, name, flags, Mode::empty())?)
            .take(limit)
            .read_to_end(&mut bytes)?;
        Ok(Some(bytes))
    }

    /// Writes and syncs two new files, under the first pair of `names` that is free. Returns that pair's position.
    ///
    /// Not every file system can rename without replacing. So the pair is claimed by creating its second file, which
    /// stays empty until the first is whole and in place.
    pub fn add(&self, names: impl Iterator<Item = [String; 2]>, [first, second]: [&[u8]; 2]) -> io::Result<usize> {
        let draft = format!("{:016x}.draft", u64::from_le_bytes(random()));
        let mut file = self.create(&draft)?;
        let placed = file.write_all(first).and_then(|()| file.sync_all()).and_then(|()| self.publish(&draft, names));
        if placed.is_err() {
            // If this fails too, the draft only takes up room.
            let _ = rustix::fs::unlinkat(&self.handle, &draft, AtFlags::empty());
        }
        let (position, mut claim) = placed?;
        claim.write_all(second).and_then(|()| claim.sync_all()).map(|()| position)
    }

    fn publish(&self, draft: &str, names: impl Iterator<Item = [String; 2]>) -> io::Result<(usize, File)> {
        for (position, [name, claim]) in names.enumerate() {
            match rustix::fs::statat(&self.handle, &name, AtFlags::SYMLINK_NOFOLLOW) {
                Ok(_) => continue,
                Err(Errno::NOENT) => {}
                Err(error) => return Err(error.into()),
            }
            let claim = match self.create(&claim) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                claim => claim?,
            };
            rustix::fs::renameat(&self.handle, draft, &self.handle, &name)?;
            return self.handle.sync_all().map(|()| (position, claim));
        }
        Err(ErrorKind::AlreadyExists.into())
    }

    fn create(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.handle, name, flags, Mode::from_raw_mode(0o644))?.into())
    }

    /// Fails if the folder is no longer where it was opened.
    pub fn check_in_place(&self) -> io::Result<()> {
        self.handle.sync_all()?;
        let (opened, there) = (self.handle.metadata()?, fs::symlink_metadata(&self.path)?);
        let is_same = (opened.dev(), opened.ino()) == (there.dev(), there.ino());
        if is_same { Ok(()) } else { Err(io::Error::other("the drive has been unplugged")) }
    }

    pub fn shares_a_disk_with(&self, other: &Path) -> bool {
        matches!((self.handle.metadata(), fs::metadata(other)), (Ok(one), Ok(other)) if one.dev() == other.dev())
    }
}
