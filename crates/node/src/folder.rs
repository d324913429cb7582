//! A device's data folder: who it is, its settings, and its store.

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use floodline_fleet::{Delegation, Enrolment, SignedMap};
use floodline_platform::{create_private_folder, make_private, open_or_create, sync_folder};
use floodline_store::{OpenError, Rescued, Settings, Store, Unreadable};
use floodline_vault::{FolderKey, Vault};
use serde::{Deserialize, Serialize};

use crate::key_files::{FLEET, KEY, KeyFile, SPARE_KEY, create_vault, read_fleet, save_vault, seal_fleet, write_fleet};
use crate::recovery::StoreFolder;
use crate::stamped::{self, FileError};
use crate::{Config, config};

/// The district map that the device started with, if the fleet had one. A later map is in the store.
const MAP: &str = "districts";
const CONFIG: &str = "floodline.toml";
const DELEGATION: &str = "delegation";
const TOKEN: &str = "token";
const ADDRESSES: &str = "addresses.json";
const ADDRESSES_DRAFT: &str = "addresses.draft";

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error(
        "{} is not a device's data folder: name one with --data, or make one with `floodline enrol` or `floodline join`",
        .0.display()
    )]
    NotEnrolled(PathBuf),
    #[error("{} already belongs to a device: name an empty folder", .0.display())]
    Taken(PathBuf),
    #[error("the device's key in {} is from another fleet than the fleet file beside it: copy both again", .0.display())]
    Mismatched(PathBuf),
    #[error("{} has a mistake in it: {problem}", path.display())]
    Config { path: PathBuf, problem: String },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Store(#[from] OpenError),
}

/// Where the device was listening when it last started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Addresses {
    pub api: Option<SocketAddr>,
    pub links: Option<SocketAddr>,
}

/// The key with which a device's store is encrypted.
pub fn store_key(enrolment: &Enrolment) -> floodline_store::Key {
    floodline_store::Key(FolderKey::of(enrolment).for_store())
}

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn open(path: impl Into<PathBuf>) -> Result<Self, FolderError> {
        let path = path.into();
        if Self::has_key(&path)? { Ok(Self(path)) } else { Err(FolderError::NotEnrolled(path)) }
    }

    /// Either copy of the key makes a folder a device's.
    fn has_key(path: &Path) -> Result<bool, FileError> {
        let [key, spare] =
            [KEY, SPARE_KEY].map(|name| match fs::metadata(path.join(name)).map_err(FileError::at(path)) {
                Err(error) if error.is_missing() => Ok(false),
                found => found.map(|_| true),
            });
        if matches!(key, Ok(true)) || matches!(spare, Ok(true)) { Ok(true) } else { key.and(spare) }
    }

    /// Makes sure that `create` will find the folder there and free, and returns any settings that are already in it.
    pub fn prepare(path: &Path) -> Result<Config, FolderError> {
        if Self::has_key(path)? {
            return Err(FolderError::Taken(path.to_owned()));
        }
        let is_new = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
        let new: Vec<_> = path.ancestors().take_while(is_new).collect();
        create_private_folder(path).map_err(FileError::at(path))?;
        // A folder's name is kept in its parent.
        for parent in new.into_iter().map(|folder| folder.join("..")) {
            sync_folder(&parent).map_err(FileError::at(&parent))?;
        }
        Self(path.to_owned()).config()
    }

    /// Makes a folder that a device can be started on.
    pub fn create(path: impl Into<PathBuf>, enrolment: &Enrolment, capacity: u64) -> Result<Self, FolderError> {
        Self::create_with(path.into(), enrolment, capacity, None)
    }

    /// As `create`, for a device that was enrolled together with this one. Where the file system allows, the two
    /// share one fleet file, which for thousands of devices is most of a folder.
    pub fn create_sibling(
        &self,
        path: impl Into<PathBuf>,
        enrolment: &Enrolment,
        capacity: u64,
    ) -> Result<Self, FolderError> {
        Self::create_with(path.into(), enrolment, capacity, Some(self))
    }

    fn create_with(
        path: PathBuf,
        enrolment: &Enrolment,
        capacity: u64,
        sibling: Option<&Self>,
    ) -> Result<Self, FolderError> {
        Self::prepare(&path)?;
        if sibling.is_none_or(|sibling| fs::hard_link(sibling.0.join(FLEET), path.join(FLEET)).is_err()) {
            write_fleet(&path.join(FLEET), &enrolment.fleet)?;
        }
        if let Some(map) = &enrolment.fleet.map
            && sibling.is_none_or(|sibling| fs::hard_link(sibling.0.join(MAP), path.join(MAP)).is_err())
        {
            Self::save_map(&path, map)?;
        }
        if !path.join(CONFIG).try_exists().map_err(FileError::at(&path))? {
            stamped::replace(&path.join(CONFIG), config::template(capacity).as_bytes())?;
        }
        Self(path.clone()).ensure_token()?;
        // Last, because it is what makes the folder a device's.
        create_vault(&path, &Vault::unprotected(enrolment))?;
        Ok(Self(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn enrolment(&self) -> Result<Enrolment, FolderError> {
        let mismatched = || FolderError::Mismatched(self.0.clone());
        let (certificate, secret, password) = match KeyFile::read_either(&self.0)? {
            KeyFile::Clear(key) => (key.0, key.1, None),
            KeyFile::Vault(vault) => {
                let contents = vault.own_key().and_then(|key| vault.open(key)).ok_or_else(mismatched)?;
                (contents.certificate, contents.secret, Some(contents.fleet_password))
            }
        };
        let mut fleet = read_fleet(&self.0.join(FLEET), password.as_ref())?.ok_or_else(mismatched)?;
        if !certificate.is_issued_by(&fleet.root) {
            return Err(FolderError::Mismatched(self.0.clone()));
        }
        fleet.map = match Self::read_map(&self.0) {
            Ok(map) if map.is_issued_by(&fleet.root) => Some(Arc::new(map)),
            Ok(_) => return Err(FolderError::Mismatched(self.0.clone())),
            Err(error) if error.is_missing() => None,
            Err(error) => {
                tracing::warn!(%error, "the district map will be taken from the store, or from the next peer");
                None
            }
        };
        Ok(Enrolment { fleet: Arc::new(fleet), certificate, secret })
    }

    /// Unlike `enrolment`, it does not read the whole fleet's certificates.
    pub fn role(&self) -> Result<floodline_fleet::Role, FolderError> {
        Ok(match KeyFile::read_either(&self.0)? {
            KeyFile::Clear(key) => key.0.claims.role,
            KeyFile::Vault(vault) => vault.label.role,
        })
    }

    /// Writes whichever copy of the device's key is missing, damaged or unreadable, and seals the files that an earlier
    /// release left in clear. The fleet file is last, since only a sealed key has its password.
    pub fn keep_key_twice(&self, enrolment: &Enrolment) {
        let vault = KeyFile::read_either(&self.0).map(|file| match file {
            KeyFile::Clear(_) => Vault::unprotected(enrolment),
            KeyFile::Vault(vault) => vault,
        });
        if let Err(error) = vault.and_then(|vault| save_vault(&self.0, &vault)).and_then(|()| seal_fleet(&self.0)) {
            tracing::warn!(%error, "there may be only one sound copy of the device's key");
        }
    }

    /// Gives a folder that has no settings yet the usual ones, with one fixed address. Returns whether it had none.
    pub fn settle_with_peer(path: &Path, capacity: u64, peer: &str) -> Result<bool, FolderError> {
        if path.join(CONFIG).exists() {
            return Ok(false);
        }
        let text = format!("{}peers = [{}]\n", config::template(capacity), toml::Value::from(peer));
        stamped::replace(&path.join(CONFIG), text.as_bytes())?;
        Ok(true)
    }

    /// Puts a shelter's licence to enrol volunteers in its folder, or in one from which it will be copied there.
    pub fn save_delegation(folder: &Path, delegation: &Delegation) -> Result<PathBuf, FolderError> {
        let path = folder.join(DELEGATION);
        stamped::write(&path, DELEGATION, delegation)?;
        Ok(path)
    }

    /// Puts a district map in a device's folder, or in one from which it will be copied there.
    pub fn save_map(folder: &Path, map: &SignedMap) -> Result<PathBuf, FileError> {
        let path = folder.join(MAP);
        stamped::write(&path, "district map", map).map(|()| path)
    }

    pub fn read_map(folder: &Path) -> Result<SignedMap, FileError> {
        stamped::read(&folder.join(MAP), "district map")
    }

    pub(crate) fn delegation(&self) -> Result<Option<Delegation>, FolderError> {
        match stamped::read(&self.0.join(DELEGATION), DELEGATION) {
            Err(error) if error.is_missing() => Ok(None),
            read => Ok(Some(read?)),
        }
    }

    /// A folder that was copied here may have come open to everyone. Some file systems cannot close it.
    pub(crate) fn make_private(&self) {
        let secrets = [FLEET, KEY, SPARE_KEY, TOKEN].map(|name| self.0.join(name));
        let files = secrets.iter().filter(|path| path.exists()).try_for_each(|path| make_private(path));
        if let Err(error) = files.and(make_private(&self.0)) {
            tracing::warn!(%error, "other users of this computer may be able to read the device's key");
        }
    }

    pub fn config(&self) -> Result<Config, FolderError> {
        let path = self.0.join(CONFIG);
        match fs::read_to_string(&path).map_err(FileError::at(&path)) {
            Err(error) if error.is_missing() => Ok(Config::default()),
            text => Config::parse(&text?).map_err(|problem| FolderError::Config { path, problem }),
        }
    }

    /// What clients of the API must present.
    pub fn token(&self) -> Result<String, FolderError> {
        let path = self.0.join(TOKEN);
        Ok(fs::read_to_string(&path).map_err(FileError::at(&path))?.trim().to_owned())
    }

    /// Makes a token if there is none, so deleting the file and restarting changes it. Clients never do this:
    /// one that raced with a starting device would leave the two with different tokens.
    pub(crate) fn ensure_token(&self) -> Result<String, FolderError> {
        match self.token() {
            Ok(token) if !token.is_empty() => return Ok(token),
            // An error that passes must not lock the device's clients out.
            Err(FolderError::File(FileError::Io { path, cause }))
                if ![io::ErrorKind::NotFound, io::ErrorKind::InvalidData].contains(&cause.kind()) =>
            {
                return Err(FileError::Io { path, cause }.into());
            }
            _ => {}
        }
        let token = format!("{:032x}", u128::from_le_bytes(crate::random()));
        stamped::replace(&self.0.join(TOKEN), token.as_bytes())?;
        Ok(token)
    }

    pub fn addresses(&self) -> Option<Addresses> {
        serde_json::from_slice(&fs::read(self.0.join(ADDRESSES)).ok()?).ok()
    }

    /// Opening the store may take the last of a full drive, and commands must still be able to find the device.
    pub(crate) fn keep_room_for_addresses(&self) {
        let draft = open_or_create(fs::File::options().write(true), &self.0.join(ADDRESSES_DRAFT));
        let _ = draft.and_then(|mut draft| draft.write_all(b" "));
    }

    /// It writes over a block that a file already has, so it works on a full drive.
    pub(crate) fn note_addresses(&self, addresses: Addresses) -> Result<(), FolderError> {
        let (path, text) = (self.0.join(ADDRESSES), serde_json::to_vec(&addresses).expect("addresses always encode"));
        let write = |path: &Path| {
            let mut file = open_or_create(fs::File::options().write(true), path)?;
            file.write_all(&text).and_then(|()| file.set_len(text.len() as u64))
        };
        let draft = self.0.join(ADDRESSES_DRAFT);
        let written = write(&draft).and_then(|()| fs::rename(&draft, &path)).or_else(|_| write(&path));
        Ok(written.map_err(FileError::at(&path))?)
    }

    /// The store of a device that is not running.
    pub fn store(&self) -> Result<Store, FolderError> {
        Ok(Store::open(&self.0, self.store_folder()?.settings)?)
    }

    /// The store's `store.db` in clear, with each page in its place, for tools and tests that look inside it.
    pub fn write_store_in_clear(&self, out: &mut impl Write) -> Result<(), FolderError> {
        Ok(floodline_store::write_in_clear(&self.0, store_key(&self.enrolment()?), out)?)
    }

    /// Checks the files that the device needs, and changes nothing. Returns how many rows its store has.
    pub fn verify(&self) -> Result<u64, FolderError> {
        self.delegation()?;
        Ok(self.store_folder()?.verify()?)
    }

    /// The first damaged file among those that a device can start without: either copy of its key, and the district map.
    pub fn check_optional_files(&self) -> Result<(), FileError> {
        let errors =
            [KeyFile::read(&self.0, KEY).err(), KeyFile::read(&self.0, SPARE_KEY).err(), Self::read_map(&self.0).err()];
        errors.into_iter().flatten().find(|error| matches!(error, FileError::Damaged { .. })).map_or(Ok(()), Err)
    }

    /// Rebuilds the store from what is intact in it. A device does this by itself when it meets damage, but it is slower
    /// to give up a block that the drive cannot read.
    pub fn repair(&self) -> Result<Rescued, FolderError> {
        Ok(self.store_folder()?.recover(Unreadable::GiveUp)?)
    }

    fn store_folder(&self) -> Result<StoreFolder, FolderError> {
        let enrolment = self.enrolment()?;
        let cap = self.config()?.capacity_for(enrolment.certificate.claims.role);
        let settings = Settings::capped(cap, store_key(&enrolment));
        Ok(StoreFolder { path: self.0.clone(), settings, enrolment })
    }
}
