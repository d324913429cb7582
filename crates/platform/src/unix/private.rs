//! Files and folders that only their owner can open.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

const FILE_MODE: u32 = 0o600;
const FOLDER_MODE: u32 = 0o700;

/// Options for a file in a private folder, which keep the file private if they create it.
pub fn private_file_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.mode(FILE_MODE);
    options
}

/// Creates a private file for writing, in any folder. It fails if the name is taken, even by a link.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    private_file_options().write(true).create_new(true).open(path)
}

/// Keeps a command that is run with `sudo` from locking the service out of a file that it has just created.
pub fn give_to_owner_of(file: &File, path: &Path) {
    if rustix::process::geteuid().is_root()
        && let Ok(model) = fs::metadata(path)
    {
        // A file system that refuses, such as FAT, has one owner for all its files.
        let _ = fchown(file, Some(model.uid()), Some(model.gid()));
    }
}

/// Creates a private folder and any parents that it lacks. A folder that exists is left as it is.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(path)
}

/// Takes away other users' access to a file or a folder.
pub fn make_private(path: &Path) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(if path.is_dir() { FOLDER_MODE } else { FILE_MODE }))
}
