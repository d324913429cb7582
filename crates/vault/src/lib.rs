//! The key of a data folder, and the ways in which it is unlocked. This crate reads and writes no file.
//!
//! One [`FolderKey`] encrypts all that a device keeps. It is the Diffie-Hellman secret of the device's key and the fleet's
//! root key, so the coordinator can always work it out. The device's key is itself sealed under it, in a [`Vault`],
//! beside the *slots* from which the device gets it back: one for the platform's keystore, and one for each password.

mod codes;
mod fleet_file;
mod holders;
mod password;
mod sealed;
pub mod typed;

use std::io;

use floodline_api::{DeviceId, Protection};
use floodline_fleet::{Authority, Certificate, Enrolment, Role, SecretKey};
use floodline_platform::Keystore;
use floodline_record::trailing::Trailing;
use serde::{Deserialize, Serialize};

pub use codes::answer_lock_code;
pub use fleet_file::SealedFleet;
pub use holders::{AccountVersion, Holder, Tag};
pub use password::Stretching;
pub use sealed::Sealed;

const CONTENTS: &str = "floodline 1 vault contents";
const SLOT: &str = "floodline 1 vault slot";
const SHELF: &str = "floodline 1 vault shelf";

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

    /// Whether that is the tag of a slot of this person's, however their name was typed.
    fn is_tag_of(self, name: &str, tag: &Tag) -> bool {
        typed::spellings(name).any(|name| self.tag(&name) == *tag)
    }

    fn tag(self, name: &str) -> Tag {
        *blake3::keyed_hash(&blake3::derive_key("floodline 1 slot tag", &self.0), folded(name).as_bytes()).as_bytes()
    }
}

/// Staff's names are the same in any case.
fn folded(name: &str) -> String {
    name.trim().to_lowercase()
}

/// What opens a vault.
#[derive(Clone, Copy)]
pub enum Credential<'a> {
    /// What the device can get with nobody's help: its keystore's key, or that of an unprotected folder.
    Own,
    Password {
        name: &'a str,
        password: &'a str,
    },
    Fleet(&'a Authority),
    /// A key that another process has worked out from one of those.
    Key(FolderKey),
}

/// What a locked folder says of its device. It has no name, since a volunteer's device is named after them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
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

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Slots {
    /// What the keystore takes to give its key back, and the folder's key under that.
    keystore: Option<(Vec<u8>, Sealed)>,
    /// Each person's tag, and the folder's key under their name and password.
    passwords: Vec<(Tag, Sealed)>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Access {
    /// Whoever has this file can read the folder.
    Unprotected(FolderKey),
    /// There is at least one slot.
    Protected(Slots),
    /// The slots are sealed under the key that they hold, so only the fleet's key can bring them back.
    Revoked(Sealed),
}

/// The contents of `device.key`. Each method that takes a [`FolderKey`] must be given this vault's own.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vault {
    pub label: Label,
    stretching: Stretching,
    access: Access,
    contents: Sealed,
    /// Release 0.3.0 neither writes nor reads them.
    holders: Trailing<Sealed>,
}

impl Vault {
    pub fn unprotected(enrolment: &Enrolment) -> Self {
        let (key, Enrolment { fleet, certificate, secret }) = (FolderKey::of(enrolment), enrolment.clone());
        let claims = &certificate.claims;
        let label = Label { device: claims.device, role: claims.role, link_key: claims.link_key };
        let stretching =
            if label.role == Role::Handheld { Stretching::for_a_handheld() } else { Stretching::for_a_computer() };
        let contents = Sealed::new(CONTENTS, &key.0, &Contents { certificate, secret, fleet_password: fleet.password });
        Self { label, stretching, access: Access::Unprotected(key), contents, holders: Trailing(None) }
    }

    pub fn protection(&self) -> Protection {
        match &self.access {
            Access::Unprotected(_) => Protection::Unprotected,
            Access::Protected(Slots { keystore: Some(_), .. }) => Protection::Keystore,
            Access::Protected(_) => Protection::Password,
            Access::Revoked(_) => Protection::Revoked,
        }
    }

    /// Nothing if the credential does not open it.
    pub fn open(&self, credential: Credential) -> Option<(FolderKey, Contents)> {
        let key = match (credential, &self.access) {
            (Credential::Key(key), _) | (Credential::Own, &Access::Unprotected(key)) => key,
            (Credential::Fleet(authority), _) => FolderKey::from_shared(authority.agree(&self.label.link_key)),
            (Credential::Own, Access::Protected(slots)) => slots.keystores_key().ok()??,
            (Credential::Password { name, password }, Access::Protected(slots)) => {
                typed::spellings_with_name(name, password).into_iter().find_map(|(name, password)| {
                    let stretched = self.stretch(&name, &password)?;
                    slots.passwords.iter().find_map(|(_, slot)| slot.open(SLOT, &stretched))
                })?
            }
            _ => return None,
        };
        Some((key, self.contents.open(CONTENTS, &key.0)?))
    }

    fn stretch(&self, name: &str, password: &str) -> Option<[u8; 32]> {
        self.stretching.key(&postcard::to_stdvec(&(folded(name), password)).ok()?)
    }

    /// A revoked vault stays revoked, and any other is unprotected exactly when it is left with no slot.
    fn change_slots<T>(&mut self, key: FolderKey, change: impl FnOnce(&mut Slots) -> T) -> T {
        let mut slots = self.slots(key);
        let changed = change(&mut slots);
        if slots != self.slots(key) {
            self.access = slots.into_access(key, self.protection() == Protection::Revoked);
        }
        changed
    }

    fn slots(&self, key: FolderKey) -> Slots {
        match &self.access {
            Access::Unprotected(_) => Slots::default(),
            Access::Protected(slots) => slots.clone(),
            Access::Revoked(shelf) => shelf.open(SHELF, &key.0).expect("the key is this vault's"),
        }
    }

    /// Puts the key in the care of this computer's keystore, unless that already gives it back. Returns whether there is one.
    /// Without a keystore nothing changes, so a folder that is opened on another computer still starts by itself on its own.
    pub fn use_keystore(&mut self, key: FolderKey) -> io::Result<bool> {
        let Some(keystore) = Keystore::find() else { return Ok(false) };
        self.change_slots(key, |slots| {
            match slots.keystores_key() {
                Ok(given) if given == Some(key) => {}
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                _ => {
                    let handle = keystore.keep(random())?;
                    // The key that it gives back is used, and not the one that it was given, in case those differ.
                    let slot = Sealed::new(SLOT, &keystore.give_back(&handle)?, &key);
                    slots.keystore = Some((handle, slot));
                }
            }
            Ok(true)
        })
    }

    pub fn leave_keystore(&mut self, key: FolderKey) {
        self.change_slots(key, |slots| slots.keystore = None);
    }

    /// Whether it has been given passwords, even if all have since been withdrawn.
    pub fn has_passwords(&self) -> bool {
        matches!(&self.access, Access::Protected(slots) if !slots.passwords.is_empty())
    }

    /// Once it is no longer revoked, it has just the slots that it had before.
    pub fn set_revoked(&mut self, key: FolderKey, is_revoked: bool) {
        if is_revoked != (self.protection() == Protection::Revoked) {
            self.access = self.slots(key).into_access(key, is_revoked);
        }
    }
}

impl Slots {
    fn keystores_key(&self) -> io::Result<Option<FolderKey>> {
        let Some(((handle, slot), keystore)) = self.keystore.as_ref().zip(Keystore::find()) else { return Ok(None) };
        let given = keystore.give_back(handle).inspect_err(|error| tracing::warn!(%error, "the keystore has failed"));
        Ok(slot.open(SLOT, &given?))
    }

    fn into_access(self, key: FolderKey, is_revoked: bool) -> Access {
        match is_revoked {
            true => Access::Revoked(Sealed::new(SHELF, &key.0, &self)),
            false if self == Self::default() => Access::Unprotected(key),
            false => Access::Protected(self),
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Applicant;

    use super::*;

    const AMY: Credential = Credential::Password { name: " amy", password: "a long password" };
    const BO: Credential = Credential::Password { name: "Bo", password: "another password" };

    fn protected() -> (Authority, FolderKey, Vault) {
        let mut authority = Authority::found("valley", Default::default(), [2; 32]);
        let phone = Applicant { name: "Ife Okafor".into(), role: Role::Handheld, camp: None, seed: [1; 32] };
        let enrolment = authority.enrol([phone]).remove(0);
        let (key, mut vault) = (FolderKey::of(&enrolment), Vault::unprotected(&enrolment));
        assert!(opens(&vault, Credential::Own) && shows(&vault, &key.0));
        vault.set_password(key, "Amy", "a long password");
        (authority, key, vault)
    }

    fn opens(vault: &Vault, credential: Credential) -> bool {
        vault.open(credential).is_some()
    }

    fn shows(vault: &Vault, secret: &[u8]) -> bool {
        postcard::to_stdvec(vault).unwrap().windows(secret.len()).any(|window| window == secret)
    }

    #[test]
    fn a_protected_vault_opens_only_to_its_passwords_and_its_fleets_key() {
        let (authority, key, vault) = protected();
        let stranger = Authority::found("valley", Default::default(), [3; 32]);
        assert!(opens(&vault, AMY) && opens(&vault, Credential::Fleet(&authority)));
        let swapped = Credential::Password { name: "Bo", password: "a long password" };
        for wrong in [Credential::Own, BO, swapped, Credential::Fleet(&stranger), Credential::Key(FolderKey([0; 32]))] {
            assert!(!opens(&vault, wrong));
        }
        for secret in [&key.0[..], &[1; 32], &authority.fleet.password, b"Okafor"] {
            assert!(!shows(&vault, secret));
        }
    }

    #[test]
    fn a_password_that_is_replaced_or_withdrawn_opens_nothing_and_the_vault_stays_protected() {
        let (authority, key, mut vault) = protected();
        vault.set_password(key, "Bo", "another password");
        vault.set_password(key, "AMY", "a new password");
        assert!(!opens(&vault, AMY) && opens(&vault, BO) && !shows(&vault, b"AMY"));
        vault.withdraw(key, key.tag("bo"));
        assert!(!opens(&vault, BO) && vault.has_password_of(key, "Amy"));
        vault.withdraw(key, key.tag("amy"));
        assert!(vault.holders(key).is_empty() && vault.has_passwords() && !opens(&vault, Credential::Own));
        assert!(opens(&vault, Credential::Fleet(&authority)));
    }

    #[test]
    fn a_revoked_vault_opens_only_to_the_fleets_key_and_is_restored_as_it_was() {
        let (authority, key, with_password) = protected();
        let mut without = with_password.clone();
        without.remove_all_passwords(key);
        for before in [with_password, without] {
            let mut vault = before.clone();
            vault.set_revoked(key, true);
            assert!(!opens(&vault, AMY) && !opens(&vault, Credential::Own) && !shows(&vault, &key.0));
            let (key, _) = vault.open(Credential::Fleet(&authority)).unwrap();
            vault.set_revoked(key, false);
            assert!(vault == before);
        }
    }
}
