//! Floodline's folder on a drive, which anybody may have tampered with, and which may be unplugged at any moment.
//!
//! All access goes through one handle on the folder, so nothing can land on the disk underneath a mount point. No link
//! is followed, and no file is ever replaced.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use floodline_node::random;
use floodline_platform::{PinnedFolder, file_id};

const NAME: &str = "floodline-drive";
/// Ends the name of a file that is still being written.
pub const DRAFT: &str = ".draft";
/// More than any heading.
const START_BYTES: u64 = 32;

pub struct DriveFolder {
    pub path: PathBuf,
    handle: PinnedFolder,
}

impl DriveFolder {
    /// Floodline's folder, and then any that a merge or a copy has left beside it or inside it, such as
    /// `floodline-drive (2)`. A fill, which may `create` the folder, uses only that one.
    pub fn open_all(drive: &Path, create: bool) -> io::Result<Vec<Self>> {
        let names_in = |folder: &Path| {
            let files = folder.read_dir().into_iter().flatten().flatten();
            BTreeSet::from_iter(files.filter_map(|file| file.file_name().into_string().ok()))
        };
        let is_like_name = |name: &str| name.to_lowercase().contains(NAME);
        // People name Floodline's own folder as readily as the drive that it is on. A drive can have that name too,
        // but has no boxes at its top.
        let is_own_folder = |folder: &PathBuf| {
            folder.file_name().is_some_and(|name| is_like_name(&name.to_string_lossy()))
                && !folder.join(NAME).exists()
                && names_in(folder).iter().any(|name| name.to_lowercase().ends_with(".box"))
        };
        let named = drive.canonicalize().ok().filter(is_own_folder);
        let drive = named.as_deref().and_then(Path::parent).unwrap_or(drive);
        let open = |parent: &Path, name: &str| {
            PinnedFolder::open(parent, name, create).map(|handle| Self { path: parent.join(name), handle })
        };
        let mut folders = match open(drive, NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound && !create => Vec::new(),
            own => vec![own?],
        };
        let parents = Vec::from_iter([drive.to_owned()].into_iter().chain(folders.first().map(|it| it.path.clone())));
        for parent in parents.iter().filter(|_| !create) {
            for name in names_in(parent).iter().filter(|name| is_like_name(name)) {
                if parent.join(name).symlink_metadata()?.is_dir() {
                    let other = open(parent, name)?;
                    // On FAT, `floodline-drive` and `FLOODLINE-DRIVE` are one folder.
                    let id = other.handle.id()?;
                    if folders.iter().all(|it| it.handle.id().ok() != Some(id)) {
                        folders.push(other);
                    }
                }
            }
        }
        Ok(folders)
    }

    pub fn names(&self) -> io::Result<BTreeSet<String>> {
        self.handle.names()?.collect()
    }

    /// The first few bytes of a plain file, and none of anything else.
    pub fn start_of(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        if self.handle.file_length(name)?.is_some() {
            self.handle.open_file(name)?.take(START_BYTES).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    }

    /// Nothing, unless it is a plain file of at most `limit` bytes.
    pub fn read(&self, name: &str, limit: u64) -> io::Result<Option<Vec<u8>>> {
        let length = match self.handle.file_length(name) {
            Ok(Some(length)) if length <= limit => length,
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => return Ok(None),
        };
        // The limit still holds if the file is swapped for another meanwhile.
        let mut bytes = Vec::with_capacity(length as usize);
        self.handle.open_file(name)?.take(limit).read_to_end(&mut bytes)?;
        Ok(Some(bytes))
    }

    /// Writes and syncs two new files, under the first pair of `names` that is free. Returns that pair's position.
    ///
    /// Not every file system can rename without replacing. So the pair is claimed by creating its second file, which
    /// stays empty until the first is whole and in place.
    pub fn add(&self, names: impl Iterator<Item = [String; 2]>, [first, second]: [&[u8]; 2]) -> io::Result<usize> {
        let draft = format!("{:016x}{DRAFT}", u64::from_le_bytes(random()));
        let mut file = self.handle.create_file(&draft)?;
        let placed = file.write_all(first).and_then(|()| file.sync_all()).and_then(|()| self.publish(&draft, names));
        if placed.is_err() {
            // If this fails too, the draft only takes up room.
            let _ = self.handle.remove_file(&draft);
        }
        let (position, mut claim) = placed?;
        claim.write_all(second).and_then(|()| claim.sync_all()).map(|()| position)
    }

    fn publish(&self, draft: &str, names: impl Iterator<Item = [String; 2]>) -> io::Result<(usize, File)> {
        for (position, [name, claim]) in names.enumerate() {
            match self.handle.file_length(&name) {
                Ok(_) => continue,
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
            let claim = match self.handle.create_file(&claim) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                claim => claim?,
            };
            self.handle.rename(draft, &name)?;
            return self.handle.sync().map(|()| (position, claim));
        }
        Err(ErrorKind::AlreadyExists.into())
    }

    /// Fails if the folder is no longer where it was opened.
    pub fn check_in_place(&self) -> io::Result<()> {
        self.handle.sync()?;
        if self.handle.is_in_place()? { Ok(()) } else { Err(io::Error::other("the drive has been unplugged")) }
    }

    pub fn shares_a_disk_with(&self, other: &Path) -> bool {
        matches!((self.handle.id(), file_id(other)), (Ok(one), Ok(other)) if one.volume == other.volume)
    }
}
