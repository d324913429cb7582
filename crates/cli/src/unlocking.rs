//! Protecting a device's data folder with a password, and unlocking it.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use floodline_api::{Protection, Reply, Request, Status};
use floodline_desk::MIN_PASSWORD;
use floodline_node::{Credential, Folder, FolderError, FolderKey, may_unlock, typed};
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
    /// From then on the passwords of its other staff unlock it too, once each has signed in. A computer's keystore starts the
    /// device without one, unless floodline.toml has `keystore = false`.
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

/// Whether a person is there to be asked.
pub fn is_at_a_terminal() -> bool {
    io::stdin().is_terminal() && io::stdout().is_terminal() && io::stderr().is_terminal()
}

/// The user's session could make a device that has just started wait for its camp, so it is left out.
fn status(global: &Global) -> Result<Status> {
    let mut client = Connection::open(global)?.client;
    client.session = None;
    let Reply::Status(status) = client.ask(&Request::Status)?.result? else { return unexpected() };
    Ok(*status)
}

/// The data folder, with its key, for a command that reads its files.
pub fn open_folder(global: &Global, key: Option<&KeyFile>) -> Result<Folder> {
    let folder = Folder::open(global.data())?;
    match folder.enrolment() {
        Err(locked @ FolderError::Locked(protection)) => {
            let has_no_way_in = global.unlock_as.is_none() && !key.is_some_and(KeyFile::is_there);
            let mut name = global.unlock_as.clone();
            if has_no_way_in && protection != Protection::Revoked && is_at_a_terminal() {
                eprint!("This reads the data folder, which needs a password. Your name: ");
                name = io::stdin().lines().next().transpose()?.filter(|name| !name.trim().is_empty());
            }
            let is_open_at_its_desk = || {
                let is_running = matches!(floodline_store::lock(folder.path()), Err(OpenError::InUse(_)));
                is_running && protection != Protection::Revoked && status(global).is_ok_and(|it| it.duty != "locked")
            };
            ensure!(
                !has_no_way_in || name.is_some() || !is_open_at_its_desk(),
                "the device is running, but this command reads its data folder, which is protected: add --unlock-as NAME and \
                 give that password, or --fleet with the fleet's key"
            );
            unlock(&folder, name.as_deref(), key, locked)?;
        }
        enrolment => drop(enrolment?),
    }
    Ok(folder)
}

/// Starts a device that waits for its key. Returns false if it was not waiting.
pub fn unlock_device(global: &Global, name: Option<&str>, key: &KeyFile) -> Result<bool> {
    let status = status(global)?;
    if status.duty != "locked" {
        return Ok(false);
    }
    let folder = Folder::open(global.data())?;
    let locked = FolderError::Locked(status.protection.unwrap_or(Protection::Password));
    let mut client = Connection::open(global)?.client;
    client.session = None;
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

/// With no name, it removes every password. Returns the folder's protection.
fn protect_stopped(folder: &Folder, name: Option<&str>) -> Result<Option<Protection>> {
    // A store that cannot be read now is compared with the passwords when the device starts.
    if let Some(Ok(Some(account))) = name.map(|name| folder.account(name)) {
        ensure!(
            may_unlock(account.role),
            "{} is a volunteer, and a volunteer's password cannot unlock the device: name a caseworker or an administrator",
            account.name
        );
    }
    let lock = floodline_store::lock(folder.path())?;
    // The device may have run since the key was read.
    folder.keyring().read_again()?;
    let password = name.map(password_for).transpose()?;
    folder.keyring().change(|vault, key| match name.zip(password) {
        Some((name, password)) => vault.set_password(key, name, &password),
        None => vault.remove_all_passwords(key),
    })?;
    // A store that an earlier release wrote would otherwise stay in clear until the next start.
    folder.keep_key_twice();
    drop(lock);
    folder.encrypt_store()?;
    Ok(folder.keyring().protection())
}

fn password_for(name: &str) -> Result<String> {
    read_new_password(&format!("A password for {name}: "))
}

/// It reports the state that the folder is then in, and what will happen at the next start.
fn protect(global: &Global, name: Option<&str>, key: &KeyFile) -> Result<()> {
    ensure!(name.is_none_or(|name| !name.trim().is_empty()), "give the name of a member of staff");
    let folder = Folder::open(global.data())?;
    let (protection, is_running) = match (floodline_store::lock(folder.path()).map(drop), name) {
        (Err(OpenError::InUse(_)), Some(name)) => {
            let form = [("name", name), ("password", &password_for(name)?), ("protect", "yes")];
            Connection::open(global)?.client.submit("/staff", form)?;
            (status(global)?.protection, true)
        }
        (lock, name) => {
            lock?;
            (protect_stopped(&open_folder(global, Some(key))?, name)?, false)
        }
    };
    let may_find_a_keystore = !is_running && folder.config()?.keystore;
    let to_be_asked = "To have it ask at each start, set `keystore = false` in floodline.toml, and start it once.";
    let next_start = match protection {
        Some(Protection::Keystore) => {
            format!("A keystore also has its key, so it starts with no password. {to_be_asked}")
        }
        Some(Protection::Password) if may_find_a_keystore => format!(
            "It will ask for a password at its next start. If that computer has a keystore, later starts will need none. \
             {to_be_asked}"
        ),
        Some(Protection::Password) => "It will ask for a password at each start.".into(),
        Some(Protection::Revoked) => "It is revoked, so only the fleet's key opens it until it is reinstated.".into(),
        Some(Protection::Unprotected) | None => "It is unprotected, unless it finds a keystore when it starts.".into(),
    };
    global.output().show(&json!({"name": name, "protection": protection}), || match (name, protection) {
        (Some(name), _) => {
            format!(
                "{name}'s password now unlocks this device. If it is forgotten, the fleet's key does too.\n{next_start}"
            )
        }
        (None, Some(Protection::Keystore)) => "No password unlocks this device now. A keystore has its key.".into(),
        (None, _) => format!("No password unlocks this device now. {next_start}"),
    })
}
