//! Protecting a device's data folder with a password, and unlocking it.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use floodline_api::{Protection, Reply, Request};
use floodline_desk::MIN_PASSWORD;
use floodline_node::{Credential, Folder, FolderError, FolderKey, typed};
use floodline_store::OpenError;
use serde_json::json;

use crate::Global;
use crate::connection::{Connection, unexpected};
use crate::fleet::KeyFile;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Have this device ask for a password at each start, so that a thief can read nothing from its disk
    ///
    /// The password is asked for, or read from standard input. If the device is running, NAME can also sign in with it.
    /// From then on the passwords of its other staff unlock it too, once each has signed in.
    Protect {
        #[arg(required_unless_present = "off")]
        name: Option<String>,
        /// With the device stopped: remove every password, so that it starts by itself
        #[arg(long, conflicts_with = "name")]
        off: bool,
        #[command(flatten)]
        key: KeyFile,
    },
    /// Unlock a device that waits for its key: with NAME's password, or else with the fleet's key
    Unlock {
        name: Option<String>,
        #[command(flatten)]
        key: KeyFile,
    },
}

/// Asks at the terminal, or else reads a line.
pub fn read_password(prompt: &str) -> Result<String> {
    Ok(match io::stdin().is_terminal() {
        true => rpassword::prompt_password(prompt)?,
        false => io::stdin().lines().next().transpose()?.unwrap_or_default(),
    })
}

/// A typing mistake would lock somebody out, so a terminal asks twice.
pub fn read_new_password(prompt: &str) -> Result<String> {
    let password = typed::normal(&read_password(prompt)?);
    ensure!(
        password.chars().count() >= MIN_PASSWORD,
        "it needs at least {MIN_PASSWORD} characters: nothing was changed"
    );
    ensure!(
        !io::stdin().is_terminal() || typed::normal(&read_password("And again: ")?) == password,
        "the two differ: nothing was changed"
    );
    Ok(password)
}

/// Takes the password of `name`, or else the fleet's key if that is at hand.
fn unlock(folder: &Folder, name: Option<&str>, key: Option<&KeyFile>, locked: FolderError) -> Result<FolderKey> {
    let keyring = folder.keyring();
    match (name, key.filter(|key| key.is_there())) {
        (Some(name), _) if !matches!(locked, FolderError::Locked(Protection::Revoked)) => {
            let password = &read_password(&format!("{name}'s password: "))?;
            Ok(keyring.unlock(Credential::Password { name, password })?)
        }
        (_, Some(key)) => Ok(keyring.unlock(Credential::Fleet(&key.read()?))?),
        _ => Err(locked.into()),
    }
}

/// The data folder, with its key, for a command that reads its files.
pub fn open_folder(global: &Global, key: Option<&KeyFile>) -> Result<Folder> {
    let folder = Folder::open(global.data())?;
    match folder.enrolment() {
        Err(locked @ FolderError::Locked(_)) => _ = unlock(&folder, global.unlock_as.as_deref(), key, locked)?,
        enrolment => drop(enrolment?),
    }
    Ok(folder)
}

/// Starts a device that waits for its key. Returns false if it was not waiting.
pub fn unlock_device(global: &Global, name: Option<&str>, key: &KeyFile) -> Result<bool> {
    // The user's session could make a device that has just started wait for its camp.
    let mut client = Connection::open(global)?.client;
    client.session = None;
    let Reply::Status(status) = client.ask(&Request::Status)?.result? else { return unexpected() };
    if status.duty != "locked" {
        return Ok(false);
    }
    let folder = Folder::open(global.data())?;
    let locked = FolderError::Locked(status.protection.unwrap_or(Protection::Password));
    client.post::<serde::de::IgnoredAny>("/v1/unlock", &unlock(&folder, name, Some(key), locked)?)?;
    client.ask(&Request::Status).context("the device is unlocked, and has not started yet: see its log")?.result?;
    Ok(true)
}

pub fn answer(lock_code: &str, key: &KeyFile, output: Output) -> Result<()> {
    let authority = key.read()?;
    let (link_key, code) = floodline_vault::answer_lock_code(&authority, lock_code)
        .context("that is not a lock code: check how it is typed")?;
    let name = authority.fleet.members.values().find(|it| it.claims.link_key == link_key).map(|it| &it.claims.name);
    output.show(&json!({"name": name, "code": code}), || {
        let whose = name.map_or("a device that this key did not enrol, such as a volunteer's", String::as_str);
        format!("That is the lock code of {whose}. Its unlock code is:\n  {code}")
    })
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Protect { name, key, .. } => protect(global, name.as_deref(), &key),
            Self::Unlock { name, key } => {
                let was_locked = unlock_device(global, name.as_deref().or(global.unlock_as.as_deref()), &key)?;
                let text =
                    if was_locked { "The device has its key." } else { "The device was not waiting for its key." };
                global.output().show(&json!({"was_locked": was_locked}), || text.into())
            }
        }
    }
}

/// With no name, it removes every password.
fn protect(global: &Global, name: Option<&str>, key: &KeyFile) -> Result<()> {
    ensure!(name.is_none_or(|name| !name.trim().is_empty()), "give the name of a member of staff");
    let password_for = |name| read_new_password(&format!("A password for {name}: "));
    match (floodline_store::lock(Folder::open(global.data())?.path()), name) {
        (Err(OpenError::InUse(_)), Some(name)) => {
            let form = [("name", name), ("password", &password_for(name)?), ("protect", "yes")];
            Connection::open(global)?.client.submit("/staff", form)?;
        }
        (lock, name) => {
            let (lock, folder) = (lock?, open_folder(global, Some(key))?);
            let password = name.map(password_for).transpose()?;
            folder.keyring().change(|vault, key| match name.zip(password) {
                Some((name, password)) => vault.set_password(key, name, &password),
                None => vault.remove_all_passwords(key),
            })?;
            // A store that an earlier release wrote would otherwise stay in clear until the next start.
            folder.keep_key_twice();
            drop(lock);
            folder.encrypt_store()?;
        }
    }
    global.output().show(&json!({"name": name}), || match name {
        Some(name) => {
            format!("{name}'s password now unlocks this device. If it is forgotten, the fleet's key does too.")
        }
        None => "No password unlocks this device now. Unless a keystore holds its key, it is unprotected.".into(),
    })
}
