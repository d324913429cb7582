//! Positioned reads and writes, and syncing, locking and identifying files and folders.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use crate::FileId;

/// Reads at an offset. Like the other positioned calls, it may move the file's cursor on some systems.
pub fn read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    file.read_at(buffer, offset)
}

pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(buffer, offset)
}

pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(bytes, offset)
}

/// Makes the folder's list of names survive a power cut.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Opens the file whose lock stands for the whole folder. The caller locks it.
pub fn open_folder_lock(folder: &Path) -> io::Result<File> {
    File::open(folder)
}

/// Identifies a file or a folder, following links.
pub fn file_id(path: &Path) -> io::Result<FileId> {
    fs::metadata(path).map(id_of)
}

/// Identifies an open file, whatever has become of its name.
pub fn open_file_id(file: &File) -> io::Result<FileId> {
    file.metadata().map(id_of)
}

/// How many names an open file has.
pub fn link_count(file: &File) -> io::Result<u64> {
    file.metadata().map(|metadata| metadata.nlink())
}

pub(super) fn id_of(metadata: Metadata) -> FileId {
    FileId { volume: metadata.dev(), index: metadata.ino() }
}
