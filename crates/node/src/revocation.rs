//! Locking a device that has learnt that it is revoked, and restoring it once it has been reinstated.
//!
//! The process keeps the key that it has, so that it can still link and hear of a reinstatement. The folder does not.

use std::time::{Duration, Instant};

use floodline_disk::Disk;

use crate::Keyring;

const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct RevocationWatch {
    keyring: Keyring,
    /// What the folder's vault says.
    is_saved_as_revoked: bool,
    /// A device that was started while revoked has been opened with the fleet's key.
    has_coordinators_word: bool,
    failed_at: Option<Instant>,
}

impl RevocationWatch {
    pub fn new(keyring: Keyring) -> Self {
        let is_revoked = keyring.is_revoked();
        Self { keyring, is_saved_as_revoked: is_revoked, has_coordinators_word: is_revoked, failed_at: None }
    }

    pub fn follow(&mut self, disk: &dyn Disk) {
        // A thief can make a store forget, by damaging it. So only the coordinator can unlock one that knows nothing.
        let unknown = self.keyring.is_revoked() && !self.has_coordinators_word;
        let is_revoked = floodline_replica::knows_itself_revoked(disk).unwrap_or(unknown);
        let is_done = is_revoked == self.is_saved_as_revoked && is_revoked == self.keyring.is_revoked();
        if is_done || self.failed_at.is_some_and(|at| at.elapsed() < SAVE_AGAIN_AFTER) {
            return;
        }
        if let Err(error) = self.keyring.change(|vault, key| vault.set_revoked(key, is_revoked)) {
            tracing::error!(%error, "the device's key cannot be saved");
            self.failed_at = Some(Instant::now());
            return;
        }
        (self.is_saved_as_revoked, self.has_coordinators_word) = (is_revoked, false);
        match is_revoked {
            true => {
                tracing::warn!("this device has been revoked, so it is locked, and has forgotten the way to its key")
            }
            false => tracing::warn!("this device has been reinstated"),
        }
    }
}
