//! The operating system calls that differ between Unix and Windows.
//!
//! `unix/` and `windows/` implement the same items, which are exported here. No other crate of the `floodline` program
//! uses `std::os`, outside its tests. This crate knows nothing of records, devices or links.

use std::fs::{File, OpenOptions};
use std::io;
use std::path::Path;

mod boot_clock;
mod deadline;
mod interfaces;
mod keystore;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod linux;
#[cfg_attr(unix, path = "unix/mod.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod system;
#[cfg(test)]
mod tests;
mod threads;

pub use boot_clock::boot_clock;
pub use deadline::DeadlineTimer;
pub use interfaces::{Interface, interfaces, send_to};
pub use keystore::Keystore;
pub use system::files::{
    file_id, link_count, open_file_id, open_folder_lock, read_at, read_exact_at, sync_folder, write_all_at,
};
pub use system::pinned::PinnedFolder;
pub use system::private::{
    create_private_file, create_private_folder, give_to_owner_of, make_private, private_file_options,
};
pub use system::{
    LocalSocket, StopSignals, allow_quick_restart, data_folder, share_udp_port, state_folder, stdin_socket,
};
pub use threads::{in_parallel, spawn_or_run};

/// Tells a file from every other file on this computer, including its own copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    pub volume: u64,
    /// The inode number on Unix, and the file index on Windows.
    pub index: u64,
}

/// The folder that holds `path`. Unlike `Path::parent`, it can be opened when `path` is a bare file name.
pub fn parent_folder(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the creation or renaming of `path` survive a power cut.
pub fn sync_parent_folder(path: &Path) -> io::Result<()> {
    sync_folder(parent_folder(path))
}

/// Opens a file in a data folder. If it has to be created, it belongs to the folder's owner.
pub fn open_or_create(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    // Only a file that is certainly new changes hands, since a name that exists may be a link to any other file.
    match options.clone().create_new(true).open(path) {
        Ok(file) => {
            give_to_owner_of(&file, parent_folder(path));
            Ok(file)
        }
        Err(_) => options.create(true).open(path),
    }
}
