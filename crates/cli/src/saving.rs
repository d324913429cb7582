//! Saving a file that a person has named, such as an export or an archive.
//!
//! Only its owner can read it, and half a file never takes the name of a whole one. It may be on a FAT drive, which has no
//! hard links and no flags for a rename.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use floodline_platform::{create_private_file, parent_folder, sync_folder};
use tempfile::NamedTempFile;

/// It is deleted if it is dropped.
pub struct Draft<'a> {
    path: &'a Path,
    file: NamedTempFile,
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

impl<'a> Draft<'a> {
    pub fn of(path: &'a Path) -> Result<Self> {
        let file = tempfile::Builder::new().make_in(parent_folder(path), create_private_file);
        Ok(Self { path, file: file.with_context(|| cannot_write(path))? })
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Gives it its name, in place of any file that has that.
    pub fn replace(self) -> Result<()> {
        let Self { path, file } = self;
        file.as_file().sync_all().with_context(|| cannot_write(path))?;
        file.persist(path).map_err(|failed| failed.error).with_context(|| cannot_write(path))?;
        // Some file systems cannot sync a folder, and by now the file is whole under either name.
        let _ = sync_folder(parent_folder(path));
        Ok(())
    }

    /// Gives it its name, unless a file has that. An empty file claims the name first.
    pub fn keep_as_new(self) -> Result<()> {
        let path = self.path;
        self.file().sync_all().and_then(|()| File::create_new(path).map(drop)).with_context(|| cannot_write(path))?;
        self.replace().inspect_err(|_| _ = fs::remove_file(path))
    }
}
