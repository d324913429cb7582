//! Staff's accounts, and the one rule for which passwords unlock the data folder.
//!
//! An account is a row of the store, and its password's slot is in the vault, so no commit covers both. Whoever changes
//! either holds the [`Accounts`] until both are done. After a start or a restore, [`Accounts::reconcile`] mends whatever
//! differs.

use floodline_api::{AccessScope, Permission};
use floodline_vault::{AccountVersion, FolderKey, Holder, Tag, Vault, typed};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::OwnedMutexGuard;

use crate::desk_backup::STAFF;
use crate::{DeskRows, Folder, FolderError, Handle, Unavailable, desk_tombstones};

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub name: String,
    /// Each password has a new one.
    pub salt: String,
    pub hash: [u8; 32],
    #[serde(default = "role_before_roles", deserialize_with = "stored_role")]
    pub role: AccessScope,
    /// Backups retire a row by its digest, so a role that is given back must not repeat an earlier row.
    #[serde(default)]
    pub revision: String,
}

/// Earlier releases stored no role for an account that could do everything. This one always stores a role.
fn role_before_roles() -> AccessScope {
    AccessScope::Admin
}

fn stored_role<'de, D: Deserializer<'de>>(stored: D) -> Result<AccessScope, D::Error> {
    Ok(Option::deserialize(stored)?.unwrap_or_else(role_before_roles))
}

/// Whoever can unlock the data folder can read all of it, so a volunteer's password does not.
pub fn may_unlock(role: AccessScope) -> bool {
    role.allows(Permission::Read)
}

impl Account {
    /// The key of its row.
    pub fn key(name: &str) -> String {
        format!("{}{}", String::from_utf8_lossy(STAFF), name.to_lowercase())
    }

    /// Names are the same in either case, and however their accents are typed.
    pub fn named(rows: &DeskRows, name: &str) -> Option<Self> {
        // An earlier release may have made an account under each spelling.
        let mut spellings = [name.to_owned()].into_iter().chain(typed::spellings(name));
        spellings.find_map(|name| serde_json::from_slice(&rows.get(Self::key(&name).as_bytes())?).ok())
    }

    pub fn all(rows: &DeskRows) -> Vec<Self> {
        Self::with_versions(rows).into_iter().map(|(account, _)| account).collect()
    }

    /// Whether the store has any such row, even one that does not decode.
    pub fn is_any(rows: &DeskRows) -> bool {
        let mut is_any = false;
        rows.scan(STAFF, |_, _| std::mem::replace(&mut is_any, true));
        is_any
    }

    fn with_versions(rows: &DeskRows) -> Vec<(Self, AccountVersion)> {
        let mut accounts = Vec::new();
        rows.scan(STAFF, |key, row| {
            if let (Ok(account), Some(tombstone)) =
                (serde_json::from_slice::<Self>(row), desk_tombstones::key(key, row))
            {
                let version = AccountVersion { salt: account.salt.clone(), tombstone };
                accounts.push((account, version));
            }
            true
        });
        accounts
    }
}

#[derive(Debug, thiserror::Error)]
pub enum AccountsError {
    #[error(transparent)]
    Store(#[from] Unavailable),
    #[error(transparent)]
    Vault(#[from] FolderError),
}

/// The sole right to change accounts, sign-ins and the vault's passwords.
pub struct Accounts {
    handle: Handle,
    _turn: OwnedMutexGuard<()>,
}

impl Handle {
    pub async fn accounts(&self) -> Accounts {
        Accounts { handle: self.clone(), _turn: self.accounts_turn.clone().lock_owned().await }
    }
}

/// Withdraws each password that its account no longer has, or whose role may not unlock. `is_retired` says whether the
/// store knows that a version has been replaced or removed. A version that it has never had is later than the store, as
/// after a restore from an old drive, so its password stays.
fn reconcile(
    vault: &mut Vault,
    key: FolderKey,
    accounts: &[(Account, AccountVersion)],
    is_retired: impl Fn(&AccountVersion) -> bool,
) {
    for holder in vault.holders(key) {
        // An earlier release may have made an account under each spelling, and tagged the slot with the exact one.
        let namesakes = accounts.iter().filter(|(account, _)| holder.is(key, &account.name));
        let account = namesakes.max_by_key(|(account, now)| {
            let is_noted = holder.account.as_ref().is_some_and(|then| then.salt == now.salt);
            (is_noted, holder.name.is_none() && holder.is_exactly(key, &account.name), may_unlock(account.role))
        });
        match (account, &holder.account) {
            (Some((account, _)), _) if !may_unlock(account.role) => vault.withdraw(key, holder.tag),
            (Some((account, now)), then) if then.as_ref().is_none_or(|then| then.salt == now.salt) => {
                let (name, account) = (Some(account.name.clone()), Some(now.clone()));
                vault.note_holder(key, Holder { tag: holder.tag, name, account });
            }
            (_, Some(then)) if is_retired(then) => vault.withdraw(key, holder.tag),
            _ => {}
        }
    }
}

impl Accounts {
    async fn in_vault<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Vault, FolderKey) -> T + Send + 'static,
    ) -> Result<T, FolderError> {
        let keyring = self.handle.keyring.clone();
        self.handle.runtime.spawn_blocking(move || keyring.change(change)).await.map_err(|_| FolderError::NotOpened)?
    }

    /// Whether the folder asks for passwords, so that those of staff are added.
    pub fn takes_passwords(&self) -> bool {
        self.handle.keyring.takes_passwords()
    }

    pub async fn reconcile(&self) -> Result<(), AccountsError> {
        if !self.takes_passwords() {
            return Ok(());
        }
        let holders = self.in_vault(|vault, key| vault.holders(key)).await?;
        let read = self.handle.desk(move |rows| {
            let versions = holders.into_iter().filter_map(|holder| holder.account);
            (Account::with_versions(rows), Vec::from_iter(versions.filter(|it| rows.get(&it.tombstone).is_some())))
        });
        let (accounts, retired) = read.await?;
        Ok(self.in_vault(move |vault, key| reconcile(vault, key, &accounts, |it| retired.contains(it))).await?)
    }

    /// Lets the present password of a saved account unlock the folder, which is then protected if it was not.
    pub async fn set_password(&self, account: &Account, password: &str) -> Result<(), AccountsError> {
        assert!(may_unlock(account.role));
        let (name, password) = (account.name.clone(), password.to_owned());
        self.in_vault(move |vault, key| vault.set_password(key, &name, &password)).await?;
        self.reconcile().await
    }

    pub async fn has_password_of(&self, name: &str) -> Result<bool, FolderError> {
        let name = name.to_owned();
        self.in_vault(move |vault, key| vault.has_password_of(key, &name)).await
    }

    /// Returns false, and changes nothing, if the device could then start only with the fleet's key.
    async fn withdraw(&self, is_it: impl Fn(&Holder, FolderKey) -> bool + Send + 'static) -> Result<bool, FolderError> {
        let starts_by_itself = self.handle.keyring.keystore_works();
        let withdrawn = self.in_vault(move |vault, key| {
            let (going, staying): (Vec<_>, Vec<_>) = vault.holders(key).into_iter().partition(|it| is_it(it, key));
            if going.is_empty() || !staying.is_empty() {
                going.iter().for_each(|holder| vault.withdraw(key, holder.tag));
            } else if starts_by_itself {
                vault.remove_all_passwords(key);
            } else {
                return false;
            }
            true
        });
        withdrawn.await
    }

    /// As `withdraw`, for one person's password.
    pub async fn withdraw_password_of(&self, name: &str) -> Result<bool, FolderError> {
        let name = name.to_owned();
        self.withdraw(move |holder, key| holder.is(key, &name)).await
    }

    /// The same, for one of the `strangers`.
    pub async fn withdraw_slot(&self, tag: Tag) -> Result<bool, FolderError> {
        self.withdraw(move |holder, _| holder.tag == tag).await
    }

    /// Those whose passwords unlock the folder though they have no account, such as somebody who carried it.
    pub async fn strangers(&self) -> Result<Vec<Holder>, AccountsError> {
        let accounts = self.handle.desk(|rows| Account::all(rows)).await?;
        let strangers = self.in_vault(move |vault, key| {
            let mut holders = vault.holders(key);
            holders.retain(|holder| !accounts.iter().any(|account| holder.is(key, &account.name)));
            holders
        });
        Ok(strangers.await?)
    }
}

impl Folder {
    /// An account of a device that is not running.
    pub fn account(&self, name: &str) -> Result<Option<Account>, FolderError> {
        Ok(Account::named(&DeskRows(&mut self.store_to_verify()?), name))
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Protection;
    use floodline_fleet::{Applicant, Authority, Role};
    use floodline_vault::Credential;

    use super::*;

    #[test]
    fn an_account_from_before_there_were_roles_is_an_administrators() {
        let mut row = serde_json::json!({ "name": "Noor", "salt": "1f", "hash": vec![7; 32] });
        assert_eq!(serde_json::from_value::<Account>(row.clone()).unwrap().role, AccessScope::Admin);
        row["role"] = serde_json::Value::Null;
        assert_eq!(serde_json::from_value::<Account>(row).unwrap().role, AccessScope::Admin);
    }

    fn amy(salt: &str, role: AccessScope) -> (Account, AccountVersion) {
        let account = Account { name: "Amy".into(), salt: salt.into(), hash: [0; 32], role, revision: String::new() };
        (account, AccountVersion { salt: salt.into(), tombstone: format!("{salt} {role}").into() })
    }

    #[test]
    fn a_password_goes_only_if_the_store_knows_better_and_the_folder_stays_protected() {
        let phone = Applicant { name: "phone".into(), role: Role::Handheld, camp: None, seed: [1; 32] };
        let enrolment = Authority::found("valley", Default::default(), [2; 32]).enrol([phone]).remove(0);
        let (key, mut vault) = (FolderKey::of(&enrolment), Vault::unprotected(&enrolment));
        vault.set_password(key, "amy", "a long password");
        reconcile(&mut vault, key, &[amy("first", AccessScope::Admin)], |_| false);
        for (store, is_retired, unlocks) in [
            (vec![amy("first", AccessScope::Caseworker)], true, true),
            (vec![amy("first", AccessScope::Volunteer)], true, false),
            (vec![amy("later", AccessScope::Admin)], true, false),
            (vec![amy("earlier", AccessScope::Admin)], false, true),
            (vec![], true, false),
            (vec![], false, true),
        ] {
            let mut vault = vault.clone();
            reconcile(&mut vault, key, &store, |_| is_retired);
            let opened = vault.open(Credential::Password { name: "Amy", password: "a long password" });
            assert_eq!((opened.is_some(), vault.protection()), (unlocks, Protection::Password));
        }
    }

    #[test]
    fn a_volunteer_with_the_other_spelling_of_a_name_costs_an_administrator_no_password() {
        let phone = Applicant { name: "phone".into(), role: Role::Handheld, camp: None, seed: [1; 32] };
        let enrolment = Authority::found("valley", Default::default(), [2; 32]).enrol([phone]).remove(0);
        let account = |name: &str, salt, role| {
            let (account, version) = amy(salt, role);
            (Account { name: name.into(), ..account }, version)
        };
        let (composed, decomposed) = ("Jos\u{e9}", "Jose\u{301}");
        for (his, other, is_from_an_earlier_release) in
            [(composed, decomposed, true), (composed, decomposed, false), (decomposed, composed, false)]
        {
            let (key, mut vault) = (FolderKey::of(&enrolment), Vault::unprotected(&enrolment));
            vault.set_password(key, his, "a long password");
            if is_from_an_earlier_release {
                vault.note_holder(key, Holder { name: None, ..vault.holders(key).remove(0) });
            }
            for (his_role, others_role, unlocks) in [
                (AccessScope::Admin, AccessScope::Volunteer, true),
                (AccessScope::Volunteer, AccessScope::Admin, false),
            ] {
                let accounts = [account(other, "theirs", others_role), account(his, "his", his_role)];
                reconcile(&mut vault, key, &accounts, |_| false);
                assert_eq!(vault.has_password_of(key, his), unlocks, "{his:?} as {his_role}");
            }
        }
    }
}
