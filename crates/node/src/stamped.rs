//! Small private files that say what they are: a line of text with a version, a value, and a checksum.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

const FIRST_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} is damaged, or is not a Floodline {kind} file: copy it again from where it came from", path.display())]
    Damaged { path: PathBuf, kind: &'static str },
    #[error("{} was written by a later floodline: upgrade this one (nothing was changed)", path.display())]
    UnknownVersion { path: PathBuf },
}

impl FileError {
    pub fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub fn is_missing(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }
}

pub fn write(path: &Path, kind: &'static str, value: &impl Serialize) -> Result<(), FileError> {
    replace(path, &encode(kind, value))
}

/// The contents of such a file.
pub fn encode(kind: &'static str, value: &impl Serialize) -> Vec<u8> {
    encode_version(kind, FIRST_VERSION, value)
}

pub fn encode_version(kind: &'static str, version: u32, value: &impl Serialize) -> Vec<u8> {
    let heading = format!("floodline {kind} {version}\n").into_bytes();
    let mut bytes = postcard::to_extend(value, heading).expect("values always encode");
    bytes.extend(blake3::hash(&bytes).as_bytes());
    bytes
}

pub fn read<T: DeserializeOwned>(path: &Path, kind: &'static str) -> Result<T, FileError> {
    decode(&fs::read(path).map_err(FileError::at(path))?, path, kind)
}

/// `path` is where the bytes came from.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], path: &Path, kind: &'static str) -> Result<T, FileError> {
    decode_version(bytes, path, kind, FIRST_VERSION)
}

pub fn decode_version<T: DeserializeOwned>(
    bytes: &[u8],
    path: &Path,
    kind: &'static str,
    version: u32,
) -> Result<T, FileError> {
    let damaged = || FileError::Damaged { path: path.to_owned(), kind };
    let (summed, _) =
        bytes.split_last_chunk().filter(|(summed, sum)| blake3::hash(summed) == **sum).ok_or_else(damaged)?;
    let versioned = summed.strip_prefix(format!("floodline {kind} ").as_bytes()).ok_or_else(damaged)?;
    let value = versioned.strip_prefix(format!("{version}\n").as_bytes());
    postcard::from_bytes(value.ok_or(FileError::UnknownVersion { path: path.to_owned() })?).map_err(|_| damaged())
}

/// Writes a file that only its owner can read. After a power cut it is whole, or as it was before.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let draft = path.with_extension("draft");
    let attempt = || {
        // Whatever has the draft's name may be a link to another file, and must not be written through.
        fs::remove_file(&draft)
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        let mut file = floodline_platform::create_private_file(&draft)?;
        let model = if path.try_exists()? { path } else { floodline_platform::parent_folder(path) };
        floodline_platform::give_to_owner_of(&file, model);
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        floodline_platform::sync_parent_folder(path)
    };
    attempt().map_err(FileError::at(path))
}

/// Refuses a file that has another name too, since that may be in another folder.
pub(crate) fn open_sole(path: &Path) -> io::Result<fs::File> {
    let file = fs::File::options().write(true).open(path)?;
    let is_sole = path.symlink_metadata()?.is_file() && floodline_platform::link_count(&file)? == 1;
    if is_sole { Ok(file) } else { Err(io::ErrorKind::TooManyLinks.into()) }
}

/// Once `replace` has put a new file at `path`, writes zeros over the old one, so that free space does not keep its secrets.
pub fn erasing_the_old<E>(path: &Path, replace: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
    let old = open_sole(path);
    replace()?;
    let _ = old.and_then(write_zeros);
    Ok(())
}

fn write_zeros(mut file: fs::File) -> io::Result<()> {
    file.write_all(&vec![0; file.metadata()?.len() as usize]).and(file.sync_all())
}

/// Writes zeros over a file that is about to be deleted, where that can be done. It fails only if the file is missing.
pub(crate) fn overwrite(path: &Path) -> io::Result<()> {
    path.symlink_metadata()?;
    let _ = open_sole(path).and_then(write_zeros);
    Ok(())
}
