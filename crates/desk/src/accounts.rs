//! Every change of accounts, and every sign-in.
//!
//! Each holds the device's [`Accounts`] from its checks to its last write, and is refused if the password that allowed it
//! has been replaced meanwhile. Each runs as a task of its own, so that a browser which hangs up cannot leave it half done.

use std::sync::Arc;

use axum::http::StatusCode;
use floodline_api::{AccessScope, Protection};
use floodline_node::{AccessEvent, Account, Accounts, AccountsError, Act, Actor, FolderError, Tag, may_unlock, typed};

use crate::ids::random_text;
use crate::problem::{Outcome, Problem};
use crate::rows::Rows;
use crate::staff::{self, Verified, log};
use crate::state::Desk;

/// Which account a password may be set for.
#[derive(Clone, Copy, PartialEq)]
pub enum Whose {
    /// The first of a desk that has never had one.
    First,
    New,
    Existing,
    /// As `floodline staff` does.
    NewOrExisting,
}

pub enum Change {
    /// It signs its owner out everywhere. With no `role`, an account keeps its own, and a new one has the least that will
    /// do, unless it is the first. If it `protects`, the folder then asks for a password.
    Password {
        whose: Whose,
        name: String,
        password: String,
        role: Option<AccessScope>,
        protects: bool,
    },
    /// It takes effect at their next request.
    Role(String, AccessScope),
    Removal(String),
    /// The asker's own password is to unlock the folder.
    Protection,
    /// A password that belongs to no account is no longer to unlock it.
    Withdrawal(Tag),
}

/// Who asks for a change.
pub struct Asker {
    pub actor: Actor,
    /// Nothing for a token, which the guard has checked, or for the owner of the first account.
    pub verified: Option<Verified>,
}

impl From<FolderError> for Problem {
    fn from(error: FolderError) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, say!("protection.not_saved", reason = error))
    }
}

impl From<AccountsError> for Problem {
    fn from(error: AccountsError) -> Self {
        match error {
            AccountsError::Store(error) => error.into(),
            AccountsError::Vault(error) => error.into(),
        }
    }
}

pub fn is_unprotected(desk: &Desk) -> bool {
    desk.host.folder.keyring().protection() == Some(Protection::Unprotected)
}

/// Whether it is known never to have had staff. Damage may have taken the list, and so may the loss of the store, which
/// leaves the folder's passwords.
pub async fn is_new_desk(desk: &Desk) -> Outcome<bool> {
    let has_passwords = desk.host.folder.keyring().takes_passwords();
    desk.device.rows(move |rows| Ok(!has_passwords && !Account::is_any(rows.0) && !rows.0.may_have_lost_some())).await
}

struct Turn {
    desk: Arc<Desk>,
    accounts: Accounts,
    actor: Actor,
}

async fn in_turn<T: Send + 'static, F: Future<Output = Outcome<T>> + Send>(
    desk: &Arc<Desk>,
    actor: Actor,
    work: impl FnOnce(Turn) -> F + Send + 'static,
) -> Outcome<T> {
    let desk = desk.clone();
    let task = tokio::spawn(async move { work(Turn { accounts: desk.handle.accounts().await, desk, actor }).await });
    task.await.expect("a change of accounts does not panic")
}

pub async fn change(desk: &Arc<Desk>, Asker { actor, verified }: Asker, change: Change) -> Outcome<()> {
    in_turn(desk, actor, async move |turn| {
        let asker = match verified {
            Some(verified) => Some((turn.account_of(&verified).await?, verified)),
            None => None,
        };
        if let Some((asker, _)) = &asker {
            let is_own_password = matches!(&change, Change::Password { name, role: None, .. } if *name == asker.name);
            if asker.role != AccessScope::Admin && !is_own_password {
                return Err(Problem::new(StatusCode::FORBIDDEN, say!("problem.needs_an_administrator")));
            }
        }
        match change {
            Change::Password { whose, name, password, role, protects } => {
                turn.set_password(whose, &name, &password, role, protects).await
            }
            Change::Role(name, role) => turn.set_role(&name, role).await,
            Change::Removal(name) => turn.remove(&name).await,
            Change::Protection => {
                let (account, verified) = asker.ok_or_else(|| Problem::invalid(say!("staff.wrong")))?;
                Ok(turn.accounts.set_password(&account, verified.password()).await?)
            }
            Change::Withdrawal(tag) => unless_last(turn.accounts.withdraw_slot(tag).await?),
        }
    })
    .await
}

/// Gives the token for the browser to keep.
pub async fn sign_in(desk: &Arc<Desk>, actor: Actor, verified: Verified, browser: Option<String>) -> Outcome<String> {
    in_turn(desk, actor, async move |turn| {
        let (account, accounts) = (turn.account_of(&verified).await?, &turn.accounts);
        let token = staff::sign_in(&turn.desk.device, accounts, turn.actor.clone(), browser).await?;
        // The device keeps no password, so one that is older than the protection can be added only when it is next typed.
        if may_unlock(account.role)
            && accounts.takes_passwords()
            && matches!(accounts.has_password_of(&account.name).await, Ok(false))
            && let Err(error) = accounts.set_password(&account, verified.password()).await
        {
            // Staff must be able to sign in on a disk that fails.
            tracing::warn!(%error, "a password could not be added to those that unlock the device");
        }
        Ok(token)
    })
    .await
}

fn unless_last(is_withdrawn: bool) -> Outcome<()> {
    if is_withdrawn { Ok(()) } else { Err(Problem::invalid(say!("protection.last"))) }
}

fn log_role(rows: &mut Rows, by: &Actor, act: Act, account: &Account) {
    log(rows, AccessEvent { detail: account.role.name().into(), ..by.did(act, &account.name) });
}

impl Turn {
    async fn account(&self, name: &str) -> Outcome<Option<Account>> {
        staff::account(&self.desk.device, name).await
    }

    /// The account as it is now, if it still has the password that was checked.
    async fn account_of(&self, verified: &Verified) -> Outcome<Account> {
        let account = self.account(&verified.member.name).await?.filter(|account| verified.is_of(account));
        account.ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, say!("staff.wrong")))
    }

    /// Readies an account to have `role`, or with none to go. An administrator must stay, or anybody at this computer could
    /// make themselves the first. If the account may no longer unlock the folder, its password is withdrawn.
    async fn prepare(&self, name: &str, role: Option<AccessScope>) -> Outcome<()> {
        let all = self.desk.device.rows(|rows| Ok(Account::all(rows.0))).await?;
        let (it, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|account| account.name == name);
        let has_administrator = |accounts: &[Account]| accounts.iter().any(|it| it.role == AccessScope::Admin);
        if others.is_empty() && role.is_none() {
            Err(Problem::invalid(say!("staff.last")))
        } else if role != Some(AccessScope::Admin) && has_administrator(&it) && !has_administrator(&others) {
            Err(Problem::invalid(say!("staff.last_administrator")))
        } else if role.is_some_and(may_unlock) {
            Ok(())
        } else {
            unless_last(self.accounts.withdraw_password_of(name).await?)
        }
    }

    async fn set_password(
        &self,
        whose: Whose,
        name: &str,
        password: &str,
        role: Option<AccessScope>,
        protects: bool,
    ) -> Outcome<()> {
        let (name, earlier) = (typed::normal(name), self.account(name).await?);
        staff::check_credentials(&name, password)?;
        match &earlier {
            _ if whose == Whose::First && !is_new_desk(&self.desk).await? => {
                return Err(Problem::invalid(say!("staff.wrong")));
            }
            Some(earlier) if whose == Whose::New || typed::normal(&earlier.name) != name => {
                return Err(Problem::invalid(say!("staff.name_taken", name = earlier.name)));
            }
            None if whose == Whose::Existing => return Err(Problem::invalid(say!("staff.unknown"))),
            _ => {}
        }
        let role = match role.or(earlier.as_ref().map(|earlier| earlier.role)) {
            Some(role) => role,
            None if !self.desk.device.rows(|rows| Ok(Account::is_any(rows.0))).await? => AccessScope::Admin,
            None if protects => AccessScope::Caseworker,
            None => AccessScope::Volunteer,
        };
        let (name, salt) = (earlier.as_ref().map_or(name, |earlier| earlier.name.clone()), random_text());
        if protects && !may_unlock(role) {
            return Err(Problem::invalid(say!("protection.not_a_volunteers", name = name)));
        }
        let hash = self.desk.hashing.of(&typed::normal(password), &salt).await;
        let account = Account { name, salt, hash, role, revision: String::new() };
        self.prepare(&account.name, Some(role)).await?;

        let (saved, by, earlier) = (account.clone(), self.actor.clone(), earlier.map(|earlier| earlier.role));
        let save = self.desk.device.rows(move |rows| {
            rows.put(&Account::key(&saved.name), &saved)?;
            if earlier.is_some() {
                log(rows, by.did(Act::SetPassword, &saved.name));
            }
            if earlier != Some(saved.role) {
                log_role(rows, &by, if earlier.is_some() { Act::SetRole } else { Act::AddedAccount }, &saved);
            }
            staff::sign_out_everywhere(rows, &saved.name);
            Ok(())
        });
        save.await?;
        if may_unlock(role) && (protects || self.accounts.takes_passwords()) {
            self.accounts.set_password(&account, password).await?;
        }
        Ok(())
    }

    async fn set_role(&self, name: &str, role: AccessScope) -> Outcome<()> {
        let account = self.account(name).await?.ok_or_else(|| Problem::invalid(say!("staff.unknown")))?;
        self.prepare(&account.name, Some(role)).await?;
        let (account, by) = (Account { role, revision: random_text(), ..account }, self.actor.clone());
        let save = self.desk.device.rows(move |rows| {
            rows.put(&Account::key(&account.name), &account)?;
            log_role(rows, &by, Act::SetRole, &account);
            Ok(())
        });
        save.await?;
        Ok(self.accounts.reconcile().await?)
    }

    async fn remove(&self, name: &str) -> Outcome<()> {
        let (account, by) = (self.account(name).await?, self.actor.clone());
        self.prepare(account.as_ref().map_or(name, |account| &account.name), None).await?;
        let Some(Account { name, .. }) = account else { return Ok(()) };
        let delete = self.desk.device.rows(move |rows| {
            log(rows, by.did(Act::RemovedAccount, &name));
            rows.delete(&Account::key(&name));
            staff::sign_out_everywhere(rows, &name);
            Ok(())
        });
        delete.await
    }
}
