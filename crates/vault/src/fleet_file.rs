//! The fleet file, sealed so that every device of the fleet opens the same bytes.

use std::collections::BTreeMap;

use floodline_api::DeviceId;
use floodline_fleet::{Fleet, SecretKey};
use serde::{Deserialize, Serialize};

use crate::Sealed;

const PURPOSE: &str = "floodline 1 fleet file";

#[derive(Serialize, Deserialize)]
pub struct SealedFleet {
    /// Under the fleet's password, which a vault and the fleet's key both have.
    fleet: Sealed,
    /// A key file of an earlier release lacks the password, so it is also wrapped for each member, with this public key.
    ephemeral: [u8; 32],
    passwords: BTreeMap<DeviceId, [u8; 32]>,
}

/// Wraps or unwraps. Each secret is used once.
fn padded(password: [u8; 32], shared: [u8; 32]) -> [u8; 32] {
    let pad = blake3::derive_key("floodline 1 fleet file pad", &shared);
    std::array::from_fn(|at| password[at] ^ pad[at])
}

impl SealedFleet {
    pub fn new(fleet: &Fleet) -> Self {
        let ephemeral = SecretKey::from(crate::random::<32>());
        let shared = fleet.members.values().map(|it| (it.claims.device, ephemeral.agree(&it.claims.link_key)));
        // A key of low order would share its secret with everybody.
        let passwords =
            shared.filter(|it| it.1 != [0; 32]).map(|(device, it)| (device, padded(fleet.password, it))).collect();
        Self { fleet: Sealed::new(PURPOSE, &fleet.password, fleet), ephemeral: ephemeral.link_key(), passwords }
    }

    /// For a folder that has never had such a key file. It spares one key agreement for each member of the fleet.
    pub fn for_vaults(fleet: &Fleet) -> Self {
        Self { fleet: Sealed::new(PURPOSE, &fleet.password, fleet), ephemeral: [0; 32], passwords: BTreeMap::new() }
    }

    /// Nothing if the password is another fleet's.
    pub fn open(&self, password: &[u8; 32]) -> Option<Fleet> {
        self.fleet.open(PURPOSE, password)
    }

    /// Nothing if the file does not list this device.
    pub fn open_as(&self, device: DeviceId, secret: &SecretKey) -> Option<Fleet> {
        self.open(&padded(*self.passwords.get(&device)?, secret.agree(&self.ephemeral)))
    }
}
