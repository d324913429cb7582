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
    /// These two mirror the vault, for threads that must not wait for it.
    protection: Mutex<Option<Protection>>,
    is_unprotected: Arc<AtomicBool>,
    unlocked: Notify,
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

impl Keyring {
    pub(crate) fn of(folder: &Path) -> Self {
        let (held, protection, is_unprotected, unlocked) = Default::default();
        Self(Arc::new(Shared { folder: folder.to_owned(), held, protection, is_unprotected, unlocked }))
    }

    fn publish(&self, protection: Protection) {
        *lock(&self.0.protection) = Some(protection);
        self.0.is_unprotected.store(protection == Protection::Unprotected, Ordering::Relaxed);
    }

    /// Nothing until the folder's key has been asked for.
    pub fn protection(&self) -> Option<Protection> {
        *lock(&self.0.protection)
    }

    pub fn is_revoked(&self) -> bool {
        self.protection() == Some(Protection::Revoked)
    }

    pub(crate) fn is_unprotected(&self) -> Arc<AtomicBool> {
        self.0.is_unprotected.clone()
    }

    /// Opens the vault, and returns its key. From then on [`crate::Folder::enrolment`] works, whatever protects the folder.
    pub fn unlock(&self, credential: Credential) -> Result<FolderKey, FolderError> {
        let mut held = lock(&self.0.held);
        let KeyFile::Vault(vault) = KeyFile::read_either(&self.0.folder)? else { return Err(FolderError::NotOpened) };
        let (key, _) = vault.open(credential).ok_or(FolderError::NotOpened)?;
        self.hold(&mut held, key, vault);
        Ok(key)
    }

    /// The vault of a running device is ahead of its file if saving it has failed, so it is never replaced.
    fn hold(&self, held: &mut Option<Held>, key: FolderKey, vault: Vault) {
        if held.as_ref().is_none_or(|held| held.key != key) {
            self.publish(vault.protection());
            *held = Some(Held { key, vault });
            self.0.unlocked.notify_one();
        }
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
        self.publish(changed.protection());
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
                return Ok(());
            }
            vault.use_keystore(key)
        });
        if let Ok(Err(error)) = used {
            tracing::warn!(%error, "this computer's keystore cannot be used");
        }
    }
}
