//! The key of a data folder, and the ways in which it is unlocked. This crate reads and writes no file.
//!
//! One [`FolderKey`] encrypts all that a device keeps. It is the Diffie-Hellman secret of the device's key and the fleet's
//! root key, so the coordinator can always work it out. The device's key is itself sealed under it, in a [`Vault`],
//! beside the *slots* from which the device gets it back.

mod sealed;

use floodline_fleet::{Certificate, Enrolment, PublicKey, Role, SecretKey};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

pub use sealed::Sealed;

const CONTENTS: &str = "floodline 1 vault contents";

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a source of randomness");
    bytes
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderKey([u8; 32]);

impl FolderKey {
    pub fn of(enrolment: &Enrolment) -> Self {
        let root = enrolment.fleet.root.exchange_key().expect("a root that has signed a certificate is a valid key");
        Self::from_shared(enrolment.secret.agree(&root))
    }

    fn from_shared(secret: [u8; 32]) -> Self {
        Self(blake3::derive_key("floodline 1 folder key", &secret))
    }

    pub fn for_store(self) -> [u8; 32] {
        blake3::derive_key("floodline 1 store key", &self.0)
    }
}

/// What a locked folder says of its device. It has no name, since a volunteer's device is named after them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub root: PublicKey,
    pub device: DeviceId,
    pub role: Role,
    link_key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub certificate: Certificate,
    pub secret: SecretKey,
    /// It opens the folder's `fleet` file.
    pub fleet_password: [u8; 32],
}

/// One way to the folder's key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Slot {
    /// The device is unprotected: whoever has this file can read its folder.
    Open(FolderKey),
}

/// The contents of `device.key`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vault {
    pub label: Label,
    slots: Vec<Slot>,
    contents: Sealed,
}

impl Vault {
    pub fn unprotected(enrolment: &Enrolment) -> Self {
        let (key, Enrolment { fleet, certificate, secret }) = (FolderKey::of(enrolment), enrolment.clone());
        let claims = &certificate.claims;
        let label = Label { root: fleet.root, device: claims.device, role: claims.role, link_key: claims.link_key };
        let contents = Contents { certificate, secret, fleet_password: fleet.password };
        Self { label, slots: vec![Slot::Open(key)], contents: Sealed::new(CONTENTS, &key.0, &contents) }
    }

    /// The key, if the device can get it with nobody's help.
    pub fn own_key(&self) -> Option<FolderKey> {
        self.slots.iter().map(|Slot::Open(key)| *key).next()
    }

    pub fn open(&self, key: FolderKey) -> Option<Contents> {
        self.contents.open(CONTENTS, &key.0)
    }
}
