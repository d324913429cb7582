//! What is on a drive: a folder of numbered boxes, each a few megabytes of freight under the fleet's key.
//!
//! A sound box is never changed or removed. So filling can be interrupted, and a device that has lost its own
//! store cannot harm its backup.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use floodline_fleet::Fleet;
use floodline_node::stamped::{self, FileError};
use floodline_node::{Freight, random};
use serde::{Deserialize, Serialize};

const FOLDER: &str = "floodline-drive";
const KIND: &str = "box";
/// At a few megabytes each, more than any drive holds. It keeps a stray file's name from being taken for a number.
const MAX_BOXES: u32 = 999_999;

#[derive(Serialize, Deserialize)]
struct Sealed {
    /// Tells another fleet's box from one that has been tampered with.
    fleet: [u8; 32],
    nonce: [u8; 24],
    #[serde(with = "serde_bytes")]
    contents: Vec<u8>,
}

pub struct Boxes {
    folder: PathBuf,
    fleet: [u8; 32],
    cipher: XChaCha20Poly1305,
}

impl Boxes {
    pub fn on(drive: &Path, fleet: &Fleet) -> Result<Self> {
        if !drive.is_dir() {
            bail!("there is no folder {}: plug the drive in, and name the folder at which it appears", drive.display());
        }
        let cipher = XChaCha20Poly1305::new(&blake3::derive_key("floodline 1 drive key", &fleet.password).into());
        let fleet = blake3::derive_key("floodline 1 drive label", &fleet.password);
        Ok(Self { folder: drive.join(FOLDER), fleet, cipher })
    }

    /// Boxes are numbered from 1 to this.
    pub fn last(&self) -> u32 {
        let names = fs::read_dir(&self.folder).into_iter().flatten().flatten().map(|entry| entry.file_name());
        let numbers = names.filter_map(|name| name.to_str()?.strip_suffix(".box")?.parse().ok());
        numbers.filter(|number| *number <= MAX_BOXES).max().unwrap_or(0)
    }

    /// None if the box is damaged or missing.
    pub fn read(&self, number: u32) -> Result<Option<Vec<Freight>>> {
        let sealed: Sealed = match stamped::read(&self.path(number), KIND) {
            Ok(sealed) => sealed,
            Err(error @ FileError::UnknownVersion { .. }) => return Err(error.into()),
            Err(FileError::Io { cause, .. }) if cause.kind() == std::io::ErrorKind::PermissionDenied => {
                bail!("this user may not read {}: run the command as the one who filled it", self.folder.display())
            }
            Err(_) => return Ok(None),
        };
        if sealed.fleet != self.fleet {
            bail!(
                "this drive was filled by another fleet, and was left alone: use another drive, or another folder on it"
            );
        }
        let contents = self.cipher.decrypt(&sealed.nonce.into(), &sealed.contents[..]).ok();
        Ok(contents.and_then(|contents| postcard::from_bytes(&contents).ok()))
    }

    pub fn write(&self, number: u32, freight: &[Freight]) -> Result<()> {
        fs::create_dir_all(&self.folder).map_err(FileError::at(&self.folder))?;
        let (nonce, plain): ([u8; 24], _) = (random(), postcard::to_stdvec(freight)?);
        let contents = self.cipher.encrypt(&nonce.into(), &plain[..]).expect("a box is far below the cipher's limit");
        stamped::write(&self.path(number), KIND, &Sealed { fleet: self.fleet, nonce, contents }).map_err(|error| {
            anyhow!(
                "{error}. What was copied so far is good: make room or plug the drive in again, and repeat the command"
            )
        })
    }

    fn path(&self, number: u32) -> PathBuf {
        self.folder.join(format!("{number:06}.box"))
    }
}
