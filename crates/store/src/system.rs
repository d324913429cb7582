//! Every call that the store makes on its files, so that the tests can fail each one in turn.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::Path;

#[cfg(test)]
use crate::sweep::faults::{self, Call};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    Read,
    Write,
    Create,
}

pub struct SystemFile {
    file: File,
    #[cfg(test)]
    number: usize,
}

impl SystemFile {
    pub fn open(path: &Path, opening: Opening) -> io::Result<Self> {
        #[cfg(test)]
        faults::before(if opening == Opening::Create { Call::Create(path) } else { Call::Look })?;
        let mut options = floodline_platform::private_file_options();
        options.read(true).write(opening != Opening::Read);
        Ok(Self {
            file: match opening {
                Opening::Create => floodline_platform::open_or_create(&mut options, path)?,
                Opening::Read | Opening::Write => options.open(path)?,
            },
            #[cfg(test)]
            number: faults::number_of(path),
        })
    }

    pub fn length(&self) -> io::Result<u64> {
        #[cfg(test)]
        faults::before(Call::Look)?;
        Ok(self.file.metadata()?.len())
    }

    pub fn id(&self) -> io::Result<floodline_platform::FileId> {
        floodline_platform::open_file_id(&self.file)
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        #[cfg(test)]
        faults::before(Call::Read(self.number, offset..offset + buffer.len() as u64))?;
        floodline_platform::read_exact_at(&self.file, buffer, offset)
    }

    pub fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        #[cfg(test)]
        faults::before(Call::Write(self.number, &self.file, bytes, offset))?;
        floodline_platform::write_all_at(&self.file, bytes, offset)
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        #[cfg(test)]
        faults::before(Call::SetLength(self.number, length))?;
        self.file.set_len(length)
    }

    pub fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        if faults::are_watching() {
            return faults::before(Call::Sync(self.number));
        }
        self.file.sync_data()
    }
}

pub fn remove(path: &Path) -> io::Result<()> {
    #[cfg(test)]
    faults::before(Call::Remove(path))?;
    fs::remove_file(path)
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    #[cfg(test)]
    faults::before(Call::Rename(from, to))?;
    fs::rename(from, to)
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    #[cfg(test)]
    if faults::are_watching() {
        return faults::before(Call::SyncFolder);
    }
    floodline_platform::sync_folder(folder)
}

/// The bytes of all the files under `folder`, except those in it that are called `stem`, with any ending.
pub fn bytes_beside(folder: &Path, stem: &str) -> io::Result<u64> {
    Ok(entries_beside(folder, stem)?.iter().map(|(bytes, _)| bytes).sum())
}

/// What `bytes_beside` adds up: the size and name of each file and folder in `folder`.
pub fn entries_beside(folder: &Path, stem: &str) -> io::Result<Vec<(u64, OsString)>> {
    #[cfg(test)]
    faults::before(Call::List(folder))?;
    let mut entries = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let bytes = if entry.file_type()?.is_dir() {
            match bytes_beside(&entry.path(), "") {
                // Such as `lost+found`, which is not the device's.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
                counted => unless_absent(counted)?,
            }
        } else if entry.path().file_stem().is_none_or(|found| found != stem) {
            // A draft may have been renamed since the folder was listed.
            unless_absent(entry.metadata())?.map(|file| file.len())
        } else {
            None
        };
        entries.extend(bytes.map(|bytes| (bytes, entry.file_name())));
    }
    Ok(entries)
}

/// Only `NotFound` means that a file is absent. After any other error, nothing is known of it.
pub fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::{MetadataExt, chown, symlink};

    use super::*;

    /// Only root can give the folder away. For any other user, the owners are the same in any case.
    #[test]
    fn a_new_file_belongs_to_the_folders_owner_and_a_links_target_keeps_its_own() {
        let [folder, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let _ = chown(&folder, Some(999), Some(999));
        let owner = |path: &Path| fs::metadata(path).unwrap().uid();
        let [new, link] = ["store-repaired.db", "store.mark"].map(|name| folder.path().join(name));
        fs::write(elsewhere.path().join("target"), "").unwrap();
        symlink(elsewhere.path().join("target"), &link).unwrap();
        for path in [&new, &link] {
            SystemFile::open(path, Opening::Create).unwrap();
        }
        assert_eq!([owner(&new), owner(&link)], [owner(folder.path()), owner(elsewhere.path())]);
    }
}
