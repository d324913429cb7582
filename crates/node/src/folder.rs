//! A device's data folder: who it is, its settings, and its store.

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use floodline_api::Protection;
use floodline_fleet::{Delegation, Enrolment, SignedMap};
use floodline_platform::{create_private_folder, make_private, open_or_create, sync_folder};
use floodline_store::{OpenError, Rescued, Settings, Store, Unreadable};
use floodline_vault::{FolderKey, Label, SealedFleet, Vault};
use serde::{Deserialize, Serialize};

use crate::key_files::{FLEET, FleetFile, KEY, KeyFile, SPARE_KEY, create_vault, save_vault, seal_the_rest};
use crate::recovery::StoreFolder;
use crate::stamped::{self, FileError};
use crate::{Config, Keyring, config};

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
    #[error(
        "the fleet file in {} is encrypted, and does not list this device, whose key is from an earlier release: copy \
         `fleet` from a device of its fleet that has not been upgraded, or that the coordinator enrolled with or after this one",
        .0.display()
    )]
    NotListed(PathBuf),
    #[error("{}", why_locked(*.0))]
    Locked(Protection),
    #[error("that does not unlock this device: check the name and the password, or that the key is this fleet's")]
    NotOpened,
    #[error("{} has a mistake in it: {problem}", path.display())]
    Config { path: PathBuf, problem: String },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Store(#[from] OpenError),
}

fn why_locked(protection: Protection) -> &'static str {
    match protection {
        Protection::Revoked => {
            "this device is locked, because it has been revoked. Nothing on it is lost: the coordinator can restore it \
             with `floodline reinstate`"
        }
        Protection::Keystore => {
            "this device is locked, because this computer's keystore does not give its key. Use the fleet's key, or a \
             password if it has one: `floodline unlock` starts it, and other commands take --fleet or --unlock-as"
        }
        Protection::Password | Protection::Unprotected => {
            "this device is locked. Give a password of its staff at its desk, or with `floodline unlock NAME`. Commands \
             that read its folder take --unlock-as NAME, and the fleet's key opens it too"
        }
    }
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
pub struct Folder(PathBuf, Keyring);

impl Folder {
    fn at(path: PathBuf) -> Self {
        let keyring = Keyring::of(&path);
        Self(path, keyring)
    }

    pub fn keyring(&self) -> &Keyring {
        &self.1
    }

    pub fn open(path: impl Into<PathBuf>) -> Result<Self, FolderError> {
        let path = path.into();
        if Self::has_key(&path)? { Ok(Self::at(path)) } else { Err(FolderError::NotEnrolled(path)) }
    }

    /// Either copy of the key makes a folder a device's.
    pub(crate) fn has_key(path: &Path) -> Result<bool, FileError> {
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
        Self::at(path.to_owned()).config()
    }

    /// Makes a folder that a device can be started on.
    pub fn create(path: impl Into<PathBuf>, enrolment: &Enrolment, capacity: u64) -> Result<Self, FolderError> {
        Self::create_with(path.into(), enrolment, capacity, None, Vault::unprotected(enrolment))
    }

    /// As `create`, for a device that will run on this computer. If that has a keystore, no key is ever in the folder.
    pub fn create_here(path: &Path, enrolment: &Enrolment, capacity: u64) -> Result<Self, FolderError> {
        let mut vault = Vault::unprotected(enrolment);
        if Self::prepare(path)?.keystore {
            // The first start tries again, and says what is wrong.
            let _ = vault.use_keystore(FolderKey::of(enrolment));
        }
        Self::create_with(path.into(), enrolment, capacity, None, vault)
    }

    /// As `create`, for a device that was enrolled together with this one. Where the file system allows, the two
    /// share one fleet file, which for thousands of devices is most of a folder.
    pub fn create_sibling(
        &self,
        path: impl Into<PathBuf>,
        enrolment: &Enrolment,
        capacity: u64,
    ) -> Result<Self, FolderError> {
        Self::create_with(path.into(), enrolment, capacity, Some(self), Vault::unprotected(enrolment))
    }

    fn create_with(
        path: PathBuf,
        enrolment: &Enrolment,
        capacity: u64,
        sibling: Option<&Self>,
        vault: Vault,
    ) -> Result<Self, FolderError> {
        Self::prepare(&path)?;
        if sibling.is_none_or(|sibling| fs::hard_link(sibling.0.join(FLEET), path.join(FLEET)).is_err()) {
            // The coordinator seals one file for many folders, whereas a volunteer's phone would do it alone.
            let seal =
                if enrolment.certificate.sponsor().is_some() { SealedFleet::for_vaults } else { SealedFleet::new };
            FleetFile::Sealed(seal(&enrolment.fleet)).write(&path.join(FLEET))?;
        }
        if let Some(map) = &enrolment.fleet.map
            && sibling.is_none_or(|sibling| fs::hard_link(sibling.0.join(MAP), path.join(MAP)).is_err())
        {
            Self::save_map(&path, map)?;
        }
        if !path.join(CONFIG).try_exists().map_err(FileError::at(&path))? {
            stamped::replace(&path.join(CONFIG), config::template(capacity).as_bytes())?;
        }
        Self::at(path.clone()).ensure_token()?;
        // Last, because it is what makes the folder a device's.
        create_vault(&path, &vault)?;
        Ok(Self::at(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Fails as [`FolderError::Locked`] if the folder needs a password or the fleet's key: see [`Keyring::unlock`].
    pub fn enrolment(&self) -> Result<Enrolment, FolderError> {
        let (key, fleet) = (KeyFile::read_either(&self.0)?, FleetFile::read(&self.0.join(FLEET))?);
        let is_key_clear = matches!(key, KeyFile::Clear(_));
        let (fleet, certificate, secret) = match (key, fleet) {
            (KeyFile::Clear(key), FleetFile::Clear(fleet)) => (Some(fleet), key.0, key.1),
            (KeyFile::Clear(key), FleetFile::Sealed(fleet)) => {
                let fleet = fleet.open_as(key.0.claims.device, &key.1);
                (Some(fleet.ok_or_else(|| FolderError::NotListed(self.0.clone()))?), key.0, key.1)
            }
            (KeyFile::Vault(vault), fleet) => {
                let contents = self.1.open(*vault)?;
                (fleet.open(&contents.fleet_password), contents.certificate, contents.secret)
            }
        };
        let mut fleet = fleet.ok_or_else(|| FolderError::Mismatched(self.0.clone()))?;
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
        let enrolment = Enrolment { fleet: Arc::new(fleet), certificate, secret };
        if is_key_clear {
            self.1.adopt(&enrolment);
        }
        Ok(enrolment)
    }

    /// Unlike `enrolment`, it does not read the whole fleet's certificates.
    pub fn role(&self) -> Result<floodline_fleet::Role, FolderError> {
        Ok(match KeyFile::read_either(&self.0)? {
            KeyFile::Clear(key) => key.0.claims.role,
            KeyFile::Vault(vault) => vault.label.role,
        })
    }

    /// Writes whichever copy of the device's key is missing, damaged or unreadable, and seals the files that an earlier
    /// release left in clear. The fleet file is last, since a volunteer needs a sealed key to open it.
    pub fn keep_key_twice(&self) {
        if let Err(error) = self.1.save().and_then(|()| Ok(seal_the_rest(&self.0)?)) {
            tracing::warn!(%error, "there may be only one sound copy of the device's key");
        }
    }

    /// For a folder that is locked. A kill may have left the spare key as it was before the folder was protected.
    pub(crate) fn prepare_to_wait(&self) -> Result<Label, FolderError> {
        let KeyFile::Vault(vault) = KeyFile::read_either(&self.0)? else { return Err(FolderError::NotOpened) };
        if let Err(error) = save_vault(&self.0, &vault) {
            tracing::warn!(%error, "the two copies of the device's key may differ");
        }
        Ok(vault.label)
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

    /// The store as `verify` opens it: it must be there, and be this device's, and nothing in the folder changes.
    pub(crate) fn store_to_verify(&self) -> Result<Store, FolderError> {
        Ok(self.store_folder()?.open_to_verify()?)
    }

    /// Encrypts a store that an earlier release left in clear, as a start would.
    pub fn encrypt_store(&self) -> Result<(), FolderError> {
        if floodline_store::exists(&self.0)? {
            self.store_folder()?.open()?;
        }
        Ok(())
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
