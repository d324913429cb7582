//! Who may sign in at this device, and who has. Neither a password nor a sign-in's token is kept, only their hashes.

use std::collections::BTreeMap;

use argon2::{Algorithm, Argon2, Params, Version};
use axum::http::StatusCode;
use floodline_api::{AccessScope, Permission};
use floodline_node::{AccessEvent, Act, Actor, typed};
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::ids::{fingerprint, random_text};
use crate::problem::{Outcome, Problem};
use crate::rows::Rows;

pub const MIN_PASSWORD: usize = 8;
const MAX_NAME: usize = 60;
/// One long shift.
const SIGN_IN_SECONDS: i64 = 14 * 3600;

const STAFF: &str = "staff/";
const SIGN_IN: &str = "sign-in/";

/// Somebody who has an account, or a token.
#[derive(Clone)]
pub struct Member {
    pub name: String,
    pub role: AccessScope,
}

impl Member {
    /// Whoever can unlock the data folder can read all of it, so a volunteer's password does not.
    pub fn may_unlock(&self) -> bool {
        self.role.allows(Permission::Read)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Account {
    name: String,
    salt: String,
    hash: [u8; 32],
    /// An account from before there were roles has none, and could do everything.
    #[serde(default)]
    role: Option<AccessScope>,
    /// Backups retire a row by its digest, so a role that is given back must not repeat an earlier row.
    #[serde(default)]
    revision: String,
}

impl Account {
    fn member(&self) -> Member {
        Member { name: self.name.clone(), role: self.role.unwrap_or(AccessScope::Admin) }
    }
}

#[derive(Serialize, Deserialize)]
struct SignIn {
    name: String,
    at: i64,
    /// The id of the paired browser, unless it was on the device itself. The token works nowhere else.
    #[serde(default)]
    browser: Option<String>,
}

impl SignIn {
    fn is_current(&self) -> bool {
        (floodline_node::wall_clock().0 - self.at).abs() < SIGN_IN_SECONDS
    }
}

fn account_key(name: &str) -> String {
    format!("{STAFF}{}", name.to_lowercase())
}

fn sign_in_key(token: &str) -> String {
    format!("{SIGN_IN}{}", fingerprint([token]))
}

/// Held while a password is hashed, which takes much of a handheld's memory.
#[derive(Default)]
pub struct Hashing(tokio::sync::Mutex<()>);

async fn hash(hashing: &Hashing, password: &str, salt: &str) -> [u8; 32] {
    let _turn = hashing.0.lock().await;
    let (password, salt) = (password.to_owned(), format!("floodline {salt}"));
    let work = tokio::task::spawn_blocking(move || {
        // Little memory and more passes, so that it fits in a handheld.
        let params = Params::new(7 * 1024, 5, 1, None).expect("these are within Argon2's limits");
        let mut hash = [0; 32];
        let argon = Argon2::new(Algorithm::Argon2id, Version::V0x13, params);
        argon.hash_password_into(password.as_bytes(), salt.as_bytes(), &mut hash).expect("the salt is long enough");
        hash
    });
    work.await.expect("hashing does not panic")
}

pub async fn members(device: &Device) -> Outcome<Vec<Member>> {
    device.rows(|rows| Ok(rows.all::<Account>(STAFF).iter().map(|(_, account)| account.member()).collect())).await
}

/// Names are the same in either case.
pub async fn member(device: &Device, name: &str) -> Outcome<Option<Member>> {
    let key = account_key(name);
    device.rows(move |rows| Ok(rows.get(&key).as_ref().map(Account::member))).await
}

/// Whether it is known never to have had staff. After damage, an empty list does not show that.
pub async fn is_new_desk(device: &Device) -> Outcome<bool> {
    device.rows(|rows| Ok(rows.all::<Account>(STAFF).is_empty() && !rows.0.may_have_lost_some())).await
}

/// Refuses what `add` would refuse for its name or its password.
pub fn check_credentials(name: &str, password: &str) -> Outcome<()> {
    if name.is_empty() {
        return Err(Problem::invalid(say!("problem.required", field = say!("field.staff_name"))));
    } else if name.chars().count() > MAX_NAME {
        return Err(Problem::invalid(say!("problem.too_long", field = say!("field.staff_name"), most = MAX_NAME)));
    }
    if typed::normal(password).chars().count() < MIN_PASSWORD {
        return Err(Problem::invalid(say!("staff.too_short", least = MIN_PASSWORD)));
    }
    Ok(())
}

/// For someone who has an account, this sets a new password and signs them out everywhere. With no `role`, they keep
/// theirs, and a new account is an administrator's.
pub async fn add(
    hashing: &Hashing,
    device: &Device,
    name: &str,
    password: &str,
    role: Option<AccessScope>,
    by: Actor,
) -> Outcome<Member> {
    check_credentials(name, password)?;
    let salt = random_text();
    let mut account = Account {
        name: name.into(),
        hash: hash(hashing, &typed::normal(password), &salt).await,
        salt,
        ..Account::default()
    };
    let work = device.rows(move |rows| {
        let key = account_key(&account.name);
        let earlier = rows.get::<Account>(&key).map(|earlier| earlier.member().role);
        account.role = role.or(earlier);
        check_an_administrator_stays(rows, &key, Some(account.member().role))?;
        rows.put(&key, &account)?;
        let member = account.member();
        if earlier.is_some() {
            log(rows, by.did(Act::SetPassword, &member.name));
        }
        if earlier != Some(member.role) {
            log_role(rows, &by, if earlier.is_some() { Act::SetRole } else { Act::AddedAccount }, &member);
        }
        end_sign_ins(rows, |sign_in| account_key(&sign_in.name) == key);
        Ok(member)
    });
    work.await
}

/// It takes effect at their next request.
pub async fn set_role(device: &Device, name: &str, role: AccessScope, by: Actor) -> Outcome<()> {
    let key = account_key(name);
    let work = device.rows(move |rows| {
        let account: Account = rows.get(&key).ok_or_else(|| Problem::invalid(say!("staff.unknown")))?;
        check_an_administrator_stays(rows, &key, Some(role))?;
        let account = Account { role: Some(role), revision: random_text(), ..account };
        rows.put(&key, &account)?;
        log_role(rows, &by, Act::SetRole, &account.member());
        Ok(())
    });
    work.await
}

pub async fn remove(device: &Device, name: &str, by: Actor) -> Outcome<()> {
    let key = account_key(name);
    let work = device.rows(move |rows| {
        check_an_administrator_stays(rows, &key, None)?;
        if let Some(account) = rows.get::<Account>(&key) {
            log(rows, by.did(Act::RemovedAccount, &account.name));
        }
        rows.delete(&key);
        end_sign_ins(rows, |sign_in| account_key(&sign_in.name) == key);
        Ok(())
    });
    work.await
}

/// Refuses beforehand what `set_role` would refuse, or with no `role` what `remove` would.
pub async fn check_change(device: &Device, name: &str, role: Option<AccessScope>) -> Outcome<()> {
    let key = account_key(name);
    device.rows(move |rows| check_an_administrator_stays(rows, &key, role)).await
}

/// `role` is what the account is to have, or nothing if it is to go. With no staff at all, anybody at this computer
/// could make themselves the first.
fn check_an_administrator_stays(rows: &Rows, key: &str, role: Option<AccessScope>) -> Outcome<()> {
    let others = Vec::from_iter(rows.all::<Account>(STAFF).into_iter().filter(|(_, it)| account_key(&it.name) != key));
    let is_administrator = |account: &Account| account.member().role == AccessScope::Admin;
    if others.is_empty() && role.is_none() {
        Err(Problem::invalid(say!("staff.last")))
    } else if role != Some(AccessScope::Admin)
        && rows.get(key).as_ref().is_some_and(is_administrator)
        && !others.iter().any(|(_, it)| is_administrator(it))
    {
        Err(Problem::invalid(say!("staff.last_administrator")))
    } else {
        Ok(())
    }
}

/// The event is in the same commit as its change. A full disk must not keep an account from being removed.
pub fn log(rows: &mut Rows, event: AccessEvent) {
    if rows.0.log(&event).is_err() {
        tracing::warn!(act = event.act, "the disk is full, so the access log lacks an event");
    }
}

fn log_role(rows: &mut Rows, by: &Actor, act: Act, member: &Member) {
    log(rows, AccessEvent { detail: member.role.name().into(), ..by.did(act, &member.name) });
}

fn end_sign_ins(rows: &mut Rows, is_ended: impl Fn(&SignIn) -> bool) {
    for (token, _) in rows.all::<SignIn>(SIGN_IN).iter().filter(|(_, sign_in)| is_ended(sign_in)) {
        rows.delete(&format!("{SIGN_IN}{token}"));
    }
}

/// Gives the account's name as it was spelt when it was made.
pub async fn check_password(hashing: &Hashing, device: &Device, name: &str, password: &str) -> Outcome<Member> {
    let key = account_key(name);
    let account: Account = device.rows(move |rows| Ok(rows.get(&key).unwrap_or_default())).await?;
    for spelling in typed::spellings(password) {
        if blake3::Hash::from(hash(hashing, &spelling, &account.salt).await) == account.hash {
            return Ok(account.member());
        }
    }
    Err(Problem::new(StatusCode::UNAUTHORIZED, say!("staff.wrong")))
}

/// The write that finds the drive full fails. From then on the device keeps sign-ins in memory, so it is tried again.
pub async fn change_sign_ins(
    device: &Device,
    change: impl FnOnce(&mut Rows) -> Outcome<()> + Clone + Send + 'static,
) -> Outcome<()> {
    match device.rows(change.clone()).await {
        Ok(()) => Ok(()),
        Err(_) => device.rows(change).await,
    }
}

/// Gives the token for the browser to keep. Call it once `check_password` has passed.
pub async fn sign_in(device: &Device, by: Actor, browser: Option<String>) -> Outcome<String> {
    let token = random_text();
    let key = sign_in_key(&token);
    let work = change_sign_ins(device, move |rows| {
        end_sign_ins(rows, |sign_in| !sign_in.is_current());
        rows.put(&key, &SignIn { name: by.name.clone(), at: floodline_node::wall_clock().0, browser })?;
        log(rows, by.did(Act::SignedIn, ""));
        Ok(())
    });
    work.await.map(|()| token)
}

pub async fn signed_in_as(device: &Device, token: &str, browser: Option<String>) -> Outcome<Option<Member>> {
    let key = sign_in_key(token);
    let work = device.rows(move |rows| {
        let sign_in = rows.get(&key).filter(|it: &SignIn| it.is_current() && it.browser == browser);
        let account = sign_in.and_then(|it| rows.get(&account_key(&it.name)));
        Ok(account.as_ref().map(Account::member))
    });
    work.await
}

/// Who is signed in on each paired browser, by its id.
pub async fn at_browsers(device: &Device) -> Outcome<BTreeMap<String, String>> {
    let mut all = device.rows(|rows| Ok(rows.all::<SignIn>(SIGN_IN))).await?;
    all.sort_by_key(|(_, it)| it.at);
    Ok(all.into_iter().filter(|(_, it)| it.is_current()).filter_map(|(_, it)| Some((it.browser?, it.name))).collect())
}

pub fn sign_out_of_browser(rows: &mut Rows, id: &str) {
    end_sign_ins(rows, |sign_in| sign_in.browser.as_deref() == Some(id));
}

pub async fn sign_out(device: &Device, token: &str) -> Outcome<()> {
    let key = sign_in_key(token);
    let work = change_sign_ins(device, move |rows| {
        rows.delete(&key);
        Ok(())
    });
    work.await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_from_before_there_were_roles_is_an_administrators() {
        let row = serde_json::json!({ "name": "Noor", "salt": "1f", "hash": vec![7; 32] });
        assert_eq!(serde_json::from_value::<Account>(row).unwrap().member().role, AccessScope::Admin);
    }
}
