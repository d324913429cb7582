//! What the lab does to a data folder behind its device's back.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// The store's files, with their lengths.
fn store_files(folder: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(b"store") {
            files.push((entry.path(), entry.metadata()?.len()));
        }
    }
    files.sort();
    Ok(files)
}

pub fn erase_store(folder: &Path) -> io::Result<()> {
    store_files(folder)?.into_iter().try_for_each(|(file, _)| fs::remove_file(file))
}

/// The device must be stopped, or between turns.
pub fn copy_store(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    erase_store(to)?;
    for (file, _) in store_files(from)? {
        fs::copy(&file, to.join(file.file_name().expect("it is a folder's entry")))?;
    }
    Ok(())
}

/// All of the folder's files.
pub fn bytes_in(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => bytes_in(&entry.path()),
        found => found.map_or(0, |found| found.len()),
    };
    entries.map(size).sum()
}

/// Opens the file that holds one of the store's bytes, each as likely as any other, and says where it is.
fn pick_byte(folder: &Path, pick: u64) -> io::Result<Option<(fs::File, u64)>> {
    let files = store_files(folder)?;
    let mut offset = pick % files.iter().map(|(_, length)| length).sum::<u64>().max(1);
    for (file, length) in files {
        if offset < length {
            return Ok(Some((OpenOptions::new().read(true).write(true).open(file)?, offset)));
        }
        offset -= length;
    }
    Ok(None)
}

pub fn flip_bit(folder: &Path, pick: u64) -> io::Result<()> {
    let Some((file, offset)) = pick_byte(folder, pick / 8)? else { return Ok(()) };
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << (pick % 8))], offset)
}

pub fn truncate(folder: &Path, pick: u64) -> io::Result<()> {
    pick_byte(folder, pick)?.map_or(Ok(()), |(file, offset)| file.set_len(offset))
}
