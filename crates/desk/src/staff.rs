//! Who may sign in at this device, and who has. Neither a password nor a sign-in's token is kept, only their hashes.
//! `accounts` makes every change.

use std::collections::BTreeMap;

use argon2::{Algorithm, Argon2, Params, Version};
use axum::http::StatusCode;
use floodline_api::AccessScope;
use floodline_node::{AccessEvent, Account, Accounts, Act, Actor, typed};
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::ids::{fingerprint, random_text};
use crate::problem::{Outcome, Problem};
use crate::rows::Rows;

pub const MIN_PASSWORD: usize = 8;
const MAX_NAME: usize = 60;
/// One long shift.
const SIGN_IN_SECONDS: i64 = 14 * 3600;

const SIGN_IN: &str = "sign-in/";

/// Somebody who has an account, or a token.
#[derive(Clone)]
pub struct Member {
    pub name: String,
    pub role: AccessScope,
}

impl From<Account> for Member {
    fn from(Account { name, role, .. }: Account) -> Self {
        Self { name, role }
    }
}

/// Proof that somebody has typed the password that an account had then. Only `check_password` makes one.
pub struct Verified {
    pub member: Member,
    salt: String,
    password: String,
}

impl Verified {
    /// Whether the account still has that password.
    pub fn is_of(&self, account: &Account) -> bool {
        account.salt == self.salt
    }

    pub fn password(&self) -> &str {
        &self.password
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

fn sign_in_key(token: &str) -> String {
    format!("{SIGN_IN}{}", fingerprint([token]))
}

/// Held while a password is hashed, which takes much of a handheld's memory.
#[derive(Default)]
pub struct Hashing(tokio::sync::Mutex<()>);

impl Hashing {
    pub async fn of(&self, password: &str, salt: &str) -> [u8; 32] {
        let _turn = self.0.lock().await;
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
}

pub async fn members(device: &Device) -> Outcome<Vec<Member>> {
    device.rows(|rows| Ok(Account::all(rows.0).into_iter().map(Member::from).collect())).await
}

pub async fn account(device: &Device, name: &str) -> Outcome<Option<Account>> {
    let name = name.to_owned();
    device.rows(move |rows| Ok(Account::named(rows.0, &name))).await
}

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

/// The event is in the same commit as its change. A full disk must not keep an account from being removed.
pub fn log(rows: &mut Rows, event: AccessEvent) {
    if rows.0.log(&event).is_err() {
        tracing::warn!(act = event.act, "the disk is full, so the access log lacks an event");
    }
}

fn end_sign_ins(rows: &mut Rows, is_ended: impl Fn(&SignIn) -> bool) {
    for (token, _) in rows.all::<SignIn>(SIGN_IN).iter().filter(|(_, sign_in)| is_ended(sign_in)) {
        rows.delete(&format!("{SIGN_IN}{token}"));
    }
}

pub fn sign_out_everywhere(rows: &mut Rows, name: &str) {
    end_sign_ins(rows, |sign_in| Account::key(&sign_in.name) == Account::key(name));
}

/// It takes as long for a name that has no account.
pub async fn check_password(hashing: &Hashing, device: &Device, name: &str, password: &str) -> Outcome<Verified> {
    let account = account(device, name).await?;
    let salt = account.as_ref().map(|account| account.salt.clone()).unwrap_or_default();
    for spelling in typed::spellings(password) {
        let hash = blake3::Hash::from(hashing.of(&spelling, &salt).await);
        if let Some(account) = account.clone().filter(|account| hash == account.hash) {
            return Ok(Verified { member: account.into(), salt, password: password.into() });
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

/// Gives the token for the browser to keep.
pub async fn sign_in(device: &Device, _: &Accounts, by: Actor, browser: Option<String>) -> Outcome<String> {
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
        Ok(sign_in.and_then(|it| rows.get::<Account>(&Account::key(&it.name))).map(Member::from))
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
