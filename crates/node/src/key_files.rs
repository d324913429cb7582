//! The files of a data folder that hold secrets: two copies of the device's key, and the fleet file.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use floodline_fleet::{Certificate, Fleet, SecretKey};
use floodline_vault::{Sealed, Vault};

use crate::stamped::{self, FileError};

/// The same on every device that was enrolled at the same time.
pub const FLEET: &str = "fleet";
pub const KEY: &str = "device.key";
/// A second copy, since there is none elsewhere, and without its key a device cannot hand on what it has written.
pub const SPARE_KEY: &str = "spare.key";

const KEY_KIND: &str = "device key";
/// The first version of both kinds of file was in clear.
const SEALED_VERSION: u32 = 2;
const FLEET_PURPOSE: &str = "floodline 1 fleet file";

pub enum KeyFile {
    /// As releases before encryption wrote it.
    Clear(Box<(Certificate, SecretKey)>),
    Vault(Vault),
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

/// Refuses a file that has another name too, since that may be in another folder.
fn open_sole(path: &Path) -> io::Result<fs::File> {
    let file = fs::File::options().write(true).open(path)?;
    let is_sole = path.symlink_metadata()?.is_file() && floodline_platform::link_count(&file)? == 1;
    if is_sole { Ok(file) } else { Err(io::ErrorKind::TooManyLinks.into()) }
}

fn write_over(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (mut file, mut padded) = (open_sole(path)?, bytes.to_vec());
    padded.resize(bytes.len().max(file.metadata()?.len() as usize), 0);
    file.write_all(&padded)?;
    file.sync_all()?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()
}

/// Reads a fleet file. One that is sealed takes the fleet's password, which every device and the fleet's key have.
/// Returns nothing if that is absent, or is another fleet's.
pub fn read_fleet(path: &Path, password: Option<&[u8; 32]>) -> Result<Option<Fleet>, FileError> {
    let bytes = fs::read(path).map_err(FileError::at(path))?;
    match stamped::decode_version::<Sealed>(&bytes, path, FLEET, SEALED_VERSION) {
        Err(FileError::UnknownVersion { .. }) => stamped::decode(&bytes, path, FLEET).map(Some),
        sealed => sealed.map(|sealed| sealed.open(FLEET_PURPOSE, password?)),
    }
}

pub fn write_fleet(path: &Path, fleet: &Fleet) -> Result<(), FileError> {
    let sealed = Sealed::new(FLEET_PURPOSE, &fleet.password, fleet);
    stamped::replace(path, &stamped::encode_version(FLEET, SEALED_VERSION, &sealed))
}

/// Seals a fleet file that is in clear, and writes over what it held.
pub fn seal_fleet(folder: &Path) -> Result<(), FileError> {
    let path = folder.join(FLEET);
    let Some(fleet) = read_fleet(&path, None)? else { return Ok(()) };
    let old = open_sole(&path);
    write_fleet(&path, &fleet)?;
    let _ = old.and_then(|mut old| old.write_all(&vec![0; old.metadata()?.len() as usize]).and(old.sync_all()));
    Ok(())
}
