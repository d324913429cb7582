//! Positioned reads and writes, and syncing, locking and identifying files and folders.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::windows::fs::{FileExt, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::Path;

use windows_sys::Win32::Foundation::{ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_ATTRIBUTE_HIDDEN, FILE_FLAG_BACKUP_SEMANTICS, GetFileInformationByHandle,
};

use crate::FileId;

/// Windows cannot lock a folder, so this empty file in it is locked instead.
const LOCK_FILE: &str = ".floodline-lock";

/// A file with a cursor of its own.
struct Positioned<'a>(&'a File, u64);

impl Read for Positioned<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.seek_read(buffer, self.1).inspect(|&length| self.1 += length as u64)
    }
}

impl Write for Positioned<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.seek_write(bytes, self.1).inspect(|&length| self.1 += length as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    Positioned(file, offset).read(buffer)
}

pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    Positioned(file, offset).read_exact(buffer)
}

pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    Positioned(file, offset).write_all(bytes)
}

/// Flushing a folder takes full write access, which a user lacks for `C:\` even after making a folder there. Network
/// shares do not flush folders at all. In both cases nothing more can be done, so they are not errors.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    let opened = File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(folder);
    opened.and_then(|folder| folder.sync_all()).or_else(|error| match error.raw_os_error().map(i32::cast_unsigned) {
        Some(ERROR_ACCESS_DENIED | ERROR_INVALID_FUNCTION) => Ok(()),
        _ => Err(error),
    })
}

pub fn open_folder_lock(folder: &Path) -> io::Result<File> {
    let path = folder.join(LOCK_FILE);
    match File::open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            File::options().write(true).create(true).truncate(false).attributes(FILE_ATTRIBUTE_HIDDEN).open(path)
        }
        opened => opened,
    }
}

pub fn file_id(path: &Path) -> io::Result<FileId> {
    open_file_id(&File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?)
}

fn information(file: &File) -> io::Result<BY_HANDLE_FILE_INFORMATION> {
    let mut about = BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: the handle is open, and `about` has the type that the call fills.
    check(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut about) })?;
    Ok(about)
}

pub fn link_count(file: &File) -> io::Result<u64> {
    information(file).map(|about| about.nNumberOfLinks.into())
}

pub fn open_file_id(file: &File) -> io::Result<FileId> {
    let about = information(file)?;
    let index = u64::from(about.nFileIndexHigh) << 32 | u64::from(about.nFileIndexLow);
    Ok(FileId { volume: about.dwVolumeSerialNumber.into(), index })
}

/// For the calls that return zero on failure.
pub(super) fn check(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
