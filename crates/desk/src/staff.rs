//! Who may sign in at this device, and who has. Neither a password nor a sign-in's token is kept, only their hashes.

use argon2::{Algorithm, Argon2, Params, Version};
use axum::http::StatusCode;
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

#[derive(Default, Serialize, Deserialize)]
struct Account {
    name: String,
    salt: String,
    hash: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct SignIn {
    name: String,
    at: i64,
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

pub async fn names(device: &Device) -> Outcome<Vec<String>> {
    device.rows(|rows| Ok(rows.all::<Account>(STAFF).into_iter().map(|account| account.1.name).collect())).await
}

/// Whether it is known never to have had staff. After damage, an empty list does not show that.
pub async fn is_new_desk(device: &Device) -> Outcome<bool> {
    device.rows(|rows| Ok(rows.all::<Account>(STAFF).is_empty() && !rows.0.may_have_lost_some())).await
}

/// For someone who has an account, this sets a new password and signs them out everywhere.
pub async fn add(hashing: &Hashing, device: &Device, name: &str, password: &str) -> Outcome<()> {
    if !(1..=MAX_NAME).contains(&name.chars().count()) {
        return Err(Problem::invalid(say!("problem.required", field = say!("field.staff_name"))));
    }
    if password.chars().count() < MIN_PASSWORD {
        return Err(Problem::invalid(say!("staff.too_short", least = MIN_PASSWORD)));
    }
    let salt = random_text();
    let account = Account { name: name.into(), hash: hash(hashing, password, &salt).await, salt };
    replace(device, name, Some(account)).await
}

pub async fn remove(device: &Device, name: &str) -> Outcome<()> {
    replace(device, name, None).await
}

async fn replace(device: &Device, name: &str, account: Option<Account>) -> Outcome<()> {
    let key = account_key(name);
    let work = device.rows(move |rows| {
        match account {
            Some(account) => rows.put(&key, &account)?,
            // With no staff at all, anybody at this computer could make themselves the first.
            None if rows.all::<Account>(STAFF).len() <= 1 => return Err(Problem::invalid(say!("staff.last"))),
            None => rows.delete(&key),
        }
        for (token, _) in rows.all::<SignIn>(SIGN_IN).iter().filter(|sign_in| account_key(&sign_in.1.name) == key) {
            rows.delete(&format!("{SIGN_IN}{token}"));
        }
        Ok(())
    });
    work.await
}

/// Gives the account's name as it was spelt when it was made.
pub async fn check_password(hashing: &Hashing, device: &Device, name: &str, password: &str) -> Outcome<String> {
    let key = account_key(name);
    let account: Account = device.rows(move |rows| Ok(rows.get(&key).unwrap_or_default())).await?;
    if blake3::Hash::from(hash(hashing, password, &account.salt).await) != account.hash {
        return Err(Problem::new(StatusCode::UNAUTHORIZED, say!("staff.wrong")));
    }
    Ok(account.name)
}

/// The write that finds the drive full fails. From then on the device keeps sign-ins in memory, so it is tried again.
async fn change_sign_ins(
    device: &Device,
    change: impl FnOnce(&mut Rows) -> Outcome<()> + Clone + Send + 'static,
) -> Outcome<()> {
    match device.rows(change.clone()).await {
        Ok(()) => Ok(()),
        Err(_) => device.rows(change).await,
    }
}

/// Gives the token for the browser to keep.
pub async fn sign_in(hashing: &Hashing, device: &Device, name: &str, password: &str) -> Outcome<String> {
    let name = check_password(hashing, device, name, password).await?;
    let token = random_text();
    let key = sign_in_key(&token);
    let work = change_sign_ins(device, move |rows| {
        for (token, _) in rows.all::<SignIn>(SIGN_IN).iter().filter(|sign_in| !sign_in.1.is_current()) {
            rows.delete(&format!("{SIGN_IN}{token}"));
        }
        rows.put(&key, &SignIn { name, at: floodline_node::wall_clock().0 })
    });
    work.await.map(|()| token)
}

pub async fn signed_in_as(device: &Device, token: &str) -> Outcome<Option<String>> {
    let key = sign_in_key(token);
    device.rows(move |rows| Ok(rows.get(&key).filter(SignIn::is_current).map(|sign_in| sign_in.name))).await
}

pub async fn sign_out(device: &Device, token: &str) -> Outcome<()> {
    let key = sign_in_key(token);
    let work = change_sign_ins(device, move |rows| {
        rows.delete(&key);
        Ok(())
    });
    work.await
}
