//! Whose each password is, and which version of their account it belongs to.
//!
//! These notes are sealed under the folder's key, and are in the vault so that they stay with their slots, whatever happens
//! to the store.

use floodline_record::trailing::Trailing;
use serde::{Deserialize, Serialize};

use crate::{FolderKey, SLOT, Sealed, Vault, typed};

const HOLDERS: &str = "floodline 1 vault holders";
/// Marks a slot that no password opens. It keeps a folder protected while it has no other.
const VACANT: Tag = [0; 32];

/// Marks a person's slot, without showing their name.
pub type Tag = [u8; 32];

/// One version of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountVersion {
    /// It changes with each password.
    pub salt: String,
    /// The key of the row that the store has once this version has been replaced or removed.
    pub tombstone: Vec<u8>,
}

/// Somebody whose password unlocks the folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub tag: Tag,
    /// Release 0.3.0 did not record it.
    pub name: Option<String>,
    /// Nothing if they have had no account since the password was set.
    pub account: Option<AccountVersion>,
}

impl Holder {
    pub fn is(&self, key: FolderKey, name: &str) -> bool {
        key.is_tag_of(name, &self.tag)
    }

    /// As `is`, for this one spelling of the name.
    pub fn is_exactly(&self, key: FolderKey, name: &str) -> bool {
        key.tag(name) == self.tag
    }
}

impl Vault {
    pub fn holders(&self, key: FolderKey) -> Vec<Holder> {
        let noted: Vec<Holder> = self.holders.0.as_ref().and_then(|it| it.open(HOLDERS, &key.0)).unwrap_or_default();
        let tags = self.slots(key).passwords.into_iter().map(|(tag, _)| tag).filter(|&tag| tag != VACANT);
        let holder = |tag| noted.iter().find(|it| it.tag == tag).cloned();
        tags.map(|tag| holder(tag).unwrap_or(Holder { tag, name: None, account: None })).collect()
    }

    /// Replaces the note on one slot.
    pub fn note_holder(&mut self, key: FolderKey, holder: Holder) {
        let mut holders = self.holders(key);
        if let Some(old) = holders.iter_mut().find(|old| old.tag == holder.tag && **old != holder) {
            *old = holder;
            self.save_holders(key, &holders);
        }
    }

    fn save_holders(&mut self, key: FolderKey, holders: &[Holder]) {
        self.holders = Trailing((!holders.is_empty()).then(|| Sealed::new(HOLDERS, &key.0, &holders)));
    }

    /// Changes the passwords' slots, and drops the notes on those that go.
    fn change_passwords(&mut self, key: FolderKey, change: impl FnOnce(&mut Vec<(Tag, Sealed)>)) {
        let before = self.holders(key);
        self.change_slots(key, |slots| change(&mut slots.passwords));
        if self.holders(key) != before {
            self.save_holders(key, &self.holders(key));
        }
    }

    pub fn has_password_of(&self, key: FolderKey, name: &str) -> bool {
        self.holders(key).iter().any(|holder| holder.is(key, name))
    }

    /// It replaces any earlier password of that person.
    pub fn set_password(&mut self, key: FolderKey, name: &str, password: &str) {
        let (name, password) = (typed::normal(name), typed::normal(password));
        let slot = Sealed::new(SLOT, &self.stretch(&name, &password).expect("the cost is one of this crate's"), &key);
        let tag = key.tag(&name);
        self.change_passwords(key, |passwords| {
            passwords.retain(|(old, _)| *old != VACANT && !key.is_tag_of(&name, old));
            passwords.push((tag, slot));
        });
        self.note_holder(key, Holder { tag, name: Some(name.trim().into()), account: None });
    }

    /// Removes a password. If it was the last, the folder stays protected, and takes the next one that is set.
    pub fn withdraw(&mut self, key: FolderKey, tag: Tag) {
        self.change_passwords(key, |passwords| {
            let had_any = !passwords.is_empty();
            passwords.retain(|(other, _)| *other != tag);
            if had_any && passwords.is_empty() {
                passwords.push((VACANT, Sealed::new(SLOT, &crate::random(), &())));
            }
        });
    }

    pub fn remove_all_passwords(&mut self, key: FolderKey) {
        self.change_passwords(key, Vec::clear);
    }
}
