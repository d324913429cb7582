//! The key of a data folder while a process has it, and changes to how it is protected.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_api::Protection;
use floodline_fleet::Enrolment;
use floodline_vault::{Contents, Credential, FolderKey, Vault};
use tokio::sync::Notify;

use crate::FolderError;
use crate::key_files::{KeyFile, save_vault};

/// Clones share the key. Its methods may block, on a keystore, a password's hash or the disk.
#[derive(Clone)]
pub struct Keyring(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    /// Held while the vault is read or changed.
    held: Mutex<Option<Held>>,
    /// These mirror the vault, for threads that must not wait for it.
    protection: Mutex<Option<Protection>>,
    is_unprotected: Arc<AtomicBool>,
    passwords: Mutex<Passwords>,
    /// This computer's keystore gave the key back when the device started.
    keystore_works: AtomicBool,
    unlocked: Notify,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Passwords {
    #[default]
    NeverSet,
    AllWithdrawn,
    Set,
}

struct Held {
    key: FolderKey,
    vault: Vault,
}

impl fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Keyring(..)")
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn keystore_trouble() -> Option<String> {
    floodline_platform::Keystore::failure().map(|cause| format!("This computer's keystore has failed ({cause})."))
}

impl Keyring {
    pub(crate) fn of(folder: &Path) -> Self {
        let (held, protection, is_unprotected, passwords, keystore_works, unlocked) = Default::default();
        let folder = folder.to_owned();
        Self(Arc::new(Shared { folder, held, protection, is_unprotected, passwords, keystore_works, unlocked }))
    }

    fn mirror(&self, vault: &Vault, key: FolderKey) {
        *lock(&self.0.passwords) = match vault.has_passwords() {
            false => Passwords::NeverSet,
            true if vault.holders(key).is_empty() => Passwords::AllWithdrawn,
            true => Passwords::Set,
        };
        self.publish(vault.protection());
    }

    fn publish(&self, protection: Protection) {
        *lock(&self.0.protection) = Some(protection);
        self.0.is_unprotected.store(protection == Protection::Unprotected, Ordering::Relaxed);
    }

    /// Nothing until the folder's key has been asked for.
    pub fn protection(&self) -> Option<Protection> {
        *lock(&self.0.protection)
    }

    pub(crate) fn keystore_works(&self) -> bool {
        self.0.keystore_works.load(Ordering::Relaxed)
    }

    /// The folder was in the care of a keystore, but has been moved, or that keystore has failed.
    fn has_lost_its_keystore(&self) -> bool {
        self.protection() == Some(Protection::Keystore) && !self.keystore_works()
    }

    /// Whether the passwords of a running device's staff are to unlock it.
    pub fn takes_passwords(&self) -> bool {
        *lock(&self.0.passwords) != Passwords::NeverSet || self.has_lost_its_keystore()
    }

    /// What will happen at the next start of a running device, and anything that is wrong with that.
    pub(crate) fn outlook(&self) -> (Option<Protection>, Option<String>) {
        let protection = if self.has_lost_its_keystore() { Some(Protection::Password) } else { self.protection() };
        let lacks_one = protection == Some(Protection::Password) && *lock(&self.0.passwords) != Passwords::Set;
        let advice = "No password unlocks it, so a restart would need the fleet's key. Have a caseworker sign in, or run \
                      `floodline protect NAME`.";
        let troubles = Vec::from_iter(keystore_trouble().into_iter().chain(lacks_one.then(|| advice.into())));
        (protection, (!troubles.is_empty()).then(|| troubles.join(" ")))
    }

    pub fn is_revoked(&self) -> bool {
        self.protection() == Some(Protection::Revoked)
    }

    pub(crate) fn is_unprotected(&self) -> Arc<AtomicBool> {
        self.0.is_unprotected.clone()
    }

    /// Opens the vault, and returns its key. From then on [`crate::Folder::enrolment`] works, whatever protects the folder.
    pub fn unlock(&self, credential: Credential) -> Result<FolderKey, FolderError> {
        let read = || match KeyFile::read_either(&self.0.folder)? {
            KeyFile::Vault(vault) => Ok(*vault),
            KeyFile::Clear(_) => Err(FolderError::NotOpened),
        };
        // A keystore that hangs must not keep a password waiting, so nothing is held meanwhile.
        let (key, _) = read()?.open(credential).ok_or(FolderError::NotOpened)?;
        let mut held = lock(&self.0.held);
        self.hold(&mut held, key, read()?);
        Ok(key)
    }

    /// The vault of a running device is ahead of its file if saving it has failed, so it is never replaced.
    fn hold(&self, held: &mut Option<Held>, key: FolderKey, vault: Vault) {
        if held.as_ref().is_none_or(|held| held.key != key) {
            self.mirror(&vault, key);
            *held = Some(Held { key, vault });
            self.0.unlocked.notify_one();
        }
    }

    /// For a command that has only now locked the folder's store, and is to change the vault.
    pub fn read_again(&self) -> Result<(), FolderError> {
        let mut held = lock(&self.0.held);
        if let (Some(held), KeyFile::Vault(vault)) = (held.as_mut(), KeyFile::read_either(&self.0.folder)?) {
            held.vault = *vault;
        }
        Ok(())
    }

    /// What to tell the coordinator, who answers with an unlock code. Nothing if this process has the key.
    pub fn lock_code(&self) -> Option<String> {
        let held = lock(&self.0.held);
        let KeyFile::Vault(vault) = KeyFile::read_either(&self.0.folder).ok()? else { return None };
        held.is_none().then(|| vault.label.lock_code())
    }

    pub(crate) async fn unlocked(&self) {
        self.0.unlocked.notified().await;
    }

    /// What is in the vault, by the key that this process has, or else by the device's own way to it.
    pub(crate) fn open(&self, vault: Vault) -> Result<Contents, FolderError> {
        let mut held = lock(&self.0.held);
        let known = held.as_ref().and_then(|held| vault.open(Credential::Key(held.key)));
        let Some((key, contents)) = known.or_else(|| vault.open(Credential::Own)) else {
            self.publish(vault.protection());
            return Err(FolderError::Locked(vault.protection()));
        };
        self.hold(&mut held, key, vault);
        Ok(contents)
    }

    /// For a key file that an earlier release left in clear. `save` seals it.
    pub(crate) fn adopt(&self, enrolment: &Enrolment) {
        self.hold(&mut lock(&self.0.held), FolderKey::of(enrolment), Vault::unprotected(enrolment));
    }

    /// Saves the vault as `change` leaves it. Only the process that has locked the folder's store may do this.
    pub fn change<T>(&self, change: impl FnOnce(&mut Vault, FolderKey) -> T) -> Result<T, FolderError> {
        let mut held = lock(&self.0.held);
        let Held { key, vault } = held.as_mut().ok_or(FolderError::NotOpened)?;
        let mut changed = vault.clone();
        let result = change(&mut changed, *key);
        // A revocation locks the device whether or not it can be saved.
        if changed.protection() == Protection::Revoked {
            self.publish(Protection::Revoked);
        }
        if changed != *vault {
            save_vault(&self.0.folder, &changed)?;
        }
        self.mirror(&changed, *key);
        *vault = changed;
        Ok(result)
    }

    /// Makes both key files hold the vault.
    pub(crate) fn save(&self) -> Result<(), FolderError> {
        let held = lock(&self.0.held);
        Ok(save_vault(&self.0.folder, &held.as_ref().ok_or(FolderError::NotOpened)?.vault)?)
    }

    /// Has the platform's keystore guard the key, or no longer. A keystore that fails leaves the folder as it was.
    pub(crate) fn use_keystore(&self, is_wanted: bool) {
        let used = self.change(|vault, key| {
            if !is_wanted {
                vault.leave_keystore(key);
                return Ok(false);
            }
            vault.use_keystore(key)
        });
        self.0.keystore_works.store(matches!(used, Ok(Ok(true))), Ordering::Relaxed);
        if let Ok(Err(error)) = used {
            tracing::warn!(%error, "this computer's keystore cannot be used");
        }
    }
}
