//! The files of a data folder that hold secrets: two copies of the device's key, and the fleet file.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use floodline_fleet::{Certificate, Fleet, SecretKey};
use floodline_vault::{SealedFleet, Vault};

use crate::stamped::{self, FileError};

/// The same on every device that was enrolled at the same time.
pub const FLEET: &str = "fleet";
pub const KEY: &str = "device.key";
/// A second copy, since there is none elsewhere, and without its key a device cannot hand on what it has written.
pub const SPARE_KEY: &str = "spare.key";

const KEY_KIND: &str = "device key";
/// The first version of both kinds of file was in clear.
const SEALED_VERSION: u32 = 2;

pub enum KeyFile {
    /// As releases before encryption wrote it.
    Clear(Box<(Certificate, SecretKey)>),
    Vault(Box<Vault>),
}

impl KeyFile {
    pub fn read(folder: &Path, name: &str) -> Result<Self, FileError> {
        let path = folder.join(name);
        let bytes = fs::read(&path).map_err(FileError::at(&path))?;
        match stamped::decode_version(&bytes, &path, KEY_KIND, SEALED_VERSION) {
            Err(FileError::UnknownVersion { .. }) => stamped::decode(&bytes, &path, KEY_KIND).map(Self::Clear),
            vault => vault.map(Self::Vault),
        }
    }

    pub fn read_either(folder: &Path) -> Result<Self, FileError> {
        match Self::read(folder, KEY) {
            Err(error @ (FileError::Damaged { .. } | FileError::Io { .. })) => {
                Self::read(folder, SPARE_KEY).map_err(|_| error)
            }
            key => key,
        }
    }
}

pub fn create_vault(folder: &Path, vault: &Vault) -> Result<(), FileError> {
    stamped::replace(&folder.join(KEY), &stamped::encode_version(KEY_KIND, SEALED_VERSION, vault))
}

/// Makes both copies hold `vault`. At every moment one of them is sound.
///
/// Each is written over in place. A new file would leave the old key in the drive's free space, and could not be made on
/// a full drive.
pub fn save_vault(folder: &Path, vault: &Vault) -> Result<(), FileError> {
    let bytes = stamped::encode_version(KEY_KIND, SEALED_VERSION, vault);
    let names = if KeyFile::read(folder, SPARE_KEY).is_ok() { [KEY, SPARE_KEY] } else { [SPARE_KEY, KEY] };
    for path in names.map(|name| folder.join(name)) {
        if !fs::read(&path).is_ok_and(|found| found == bytes) && write_over(&path, &bytes).is_err() {
            stamped::replace(&path, &bytes)?;
        }
    }
    Ok(())
}

fn write_over(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (mut file, mut padded) = (stamped::open_sole(path)?, bytes.to_vec());
    padded.resize(bytes.len().max(file.metadata()?.len() as usize), 0);
    file.write_all(&padded)?;
    file.sync_all()?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()
}

pub enum FleetFile {
    /// As releases before encryption wrote it.
    Clear(Fleet),
    Sealed(SealedFleet),
}

impl FleetFile {
    pub fn sealed(fleet: &Fleet) -> Self {
        Self::Sealed(SealedFleet::new(fleet))
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        let bytes = fs::read(path).map_err(FileError::at(path))?;
        match stamped::decode_version(&bytes, path, FLEET, SEALED_VERSION) {
            Err(FileError::UnknownVersion { .. }) => stamped::decode(&bytes, path, FLEET).map(Self::Clear),
            sealed => sealed.map(Self::Sealed),
        }
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        match self {
            Self::Clear(fleet) => stamped::write(path, FLEET, fleet),
            Self::Sealed(sealed) => stamped::replace(path, &stamped::encode_version(FLEET, SEALED_VERSION, sealed)),
        }
    }

    /// Nothing if it is sealed, and the password is another fleet's.
    pub fn open(self, password: &[u8; 32]) -> Option<Fleet> {
        match self {
            Self::Clear(fleet) => Some(fleet),
            Self::Sealed(sealed) => sealed.open(password),
        }
    }
}

/// Seals a fleet file that is in clear, and writes over what it held. A kill may also have left drafts of all three files.
pub fn seal_the_rest(folder: &Path) -> Result<(), FileError> {
    for draft in [KEY, SPARE_KEY, FLEET].map(|name| folder.join(name).with_extension("draft")) {
        let _ = stamped::erasing_the_old(&draft, || fs::remove_file(&draft));
    }
    let path = folder.join(FLEET);
    let FleetFile::Clear(fleet) = FleetFile::read(&path)? else { return Ok(()) };
    stamped::erasing_the_old(&path, || FleetFile::sealed(&fleet).write(&path))
}
