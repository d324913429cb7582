//! The coordinator's commands. None of them needs a network.

use std::cell::RefCell;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{Args, Subcommand};
use floodline_fleet::{Authority, Fleet, SignedMap, is_good_name};
use floodline_node::stamped::{self, FileError};
use floodline_node::{FleetFile, Folder, random, wall_clock};
use floodline_platform::{create_private_file, file_id, open_folder_lock, sync_folder};
use serde::Serialize;
use serde_json::json;

use crate::districts::Divide;
use crate::enrol::Enrol;
use crate::headquarters::Readdress;
use crate::output::{Output, count, table};
use crate::passphrase::Passphrase;
use crate::unlocking::is_at_a_terminal;

const FILE_KIND: &str = "fleet key";

#[derive(Subcommand)]
pub enum Command {
    /// Create a fleet, or list its devices
    #[command(subcommand)]
    Fleet(FleetCommand),
    /// Make a data folder for one new device, or for each row of a CSV file
    Enrol(Enrol),
    /// Let a shelter enrol volunteers' handhelds in its own camp
    Delegate {
        shelter: String,
        /// Where to put the file that says so [default: devices/SHELTER]
        #[arg(long, value_name = "FOLDER")]
        to: Option<PathBuf>,
        #[command(flatten)]
        key: KeyFile,
    },
}

#[derive(Subcommand)]
pub enum FleetCommand {
    /// Create a fleet, and the key that enrols its devices
    Create {
        name: String,
        /// Protect the key with a passphrase, which is asked for, or read from standard input. At a terminal this is the default
        #[arg(long)]
        passphrase: bool,
        /// At a terminal: leave the key with no passphrase, so that whoever has the file can open every device's folder
        #[arg(long, conflicts_with = "passphrase")]
        no_passphrase: bool,
        #[command(flatten)]
        key: KeyFile,
    },
    /// Give the fleet's key a passphrase, or a new one. It is asked for, or read from standard input
    ///
    /// Commands that use the key then ask for it, or take it from FLOODLINE_PASSPHRASE. Nothing can replace a forgotten one.
    Passphrase {
        /// Leave the key with no passphrase
        #[arg(long)]
        remove: bool,
        #[command(flatten)]
        key: KeyFile,
    },
    /// Answer the lock code that a locked device shows, so that it can be unlocked from afar
    ///
    /// The answer opens that device's disk for good, so be sure who is asking.
    UnlockCode {
        #[arg(required = true, value_name = "LOCK_CODE")]
        code: Vec<String>,
        #[command(flatten)]
        key: KeyFile,
    },
    /// List the devices that have been enrolled with this key
    List(KeyFile),
    /// Divide a running fleet into districts, or change its districts
    Divide(Divide),
    /// Change the addresses of a headquarters, or withdraw it
    Headquarters(Readdress),
    /// Rule that the operation is over, so that an archive lets every device destroy its key
    End(crate::archive::End),
    /// Bring an older copy of the key up to date, from the `fleet` file in a device's data folder
    ///
    /// Use the device that was enrolled last, if you can.
    CatchUp {
        /// A data folder, or a copy of its `fleet` file
        from: PathBuf,
        #[command(flatten)]
        key: KeyFile,
    },
}

#[derive(Args)]
pub struct KeyFile {
    /// The fleet's key, which only the coordinator has
    #[arg(long = "fleet", env = "FLOODLINE_FLEET", default_value = "fleet.key", value_name = "FILE")]
    #[arg(value_parser = PathBufValueParser::new().map(followed))]
    path: PathBuf,
    #[arg(skip)]
    passphrase: RefCell<Option<Passphrase>>,
}

/// The file that a symbolic link leads to. The key is changed by replacing its file, which would replace a link with a copy.
fn followed(path: PathBuf) -> PathBuf {
    if path.is_symlink() { path.canonicalize().unwrap_or(path) } else { path }
}

/// A file's inode, and when it was made.
type Identity = (u64, Option<SystemTime>);

fn identity(path: &Path) -> std::io::Result<Identity> {
    Ok((file_id(path)?.index, path.metadata()?.created().ok()))
}

impl KeyFile {
    /// Also keeps any other command from changing it until the lock is dropped.
    pub fn load(&self) -> Result<(Authority, File)> {
        let folder = open_folder_lock(self.folder())?;
        folder.lock()?;
        Ok((self.read()?, folder))
    }

    pub fn is_there(&self) -> bool {
        self.path.exists()
    }

    /// What the file has, inside any passphrase.
    fn bytes(&self) -> Result<Vec<u8>> {
        match std::fs::read(&self.path).map_err(FileError::at(&self.path)) {
            Err(error) if error.is_missing() => bail!(
                "there is no fleet key at {}: name it with --fleet, or make one with `floodline fleet create NAME`",
                self.path.display()
            ),
            bytes => Passphrase::open(bytes?, &self.path, &mut self.passphrase.borrow_mut()),
        }
    }

    /// Under the passphrase that the file was read with, if it had one.
    fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let bytes = stamped::encode(FILE_KIND, value);
        self.passphrase.borrow().as_ref().map(|passphrase| passphrase.seal(&bytes)).unwrap_or(bytes)
    }

    pub fn read(&self) -> Result<Authority> {
        let bytes = self.bytes()?;
        if let Ok((mut authority, map)) = stamped::decode::<(Authority, SignedMap)>(&bytes, &self.path, FILE_KIND) {
            authority.fleet.map = Some(map.into());
            return Ok(authority);
        }
        Ok(stamped::decode(&bytes, &self.path, FILE_KIND)?)
    }

    /// The latest district map follows the key, if the fleet has one.
    pub fn save(&self, authority: &Authority) -> Result<()> {
        let bytes = match &authority.fleet.map {
            Some(map) => self.encode(&(authority, &**map)),
            None => self.encode(authority),
        };
        Ok(stamped::replace(&self.path, &bytes)?)
    }

    /// Writes a new fleet's key to `path`, followed by the identity of its own file, which no copy will have.
    fn create(&self, path: &Path, authority: &Authority) -> std::io::Result<()> {
        let mut file = create_private_file(path)?;
        let bytes = self.encode(&(authority, identity(path)?));
        if let Err(error) = file.write_all(&bytes).and_then(|()| file.sync_all()) {
            return std::fs::remove_file(path).and(Err(error));
        }
        sync_folder(self.folder())
    }

    /// Whether this is the very file that `fleet create` made, unchanged. If a copy of that has enrolled nobody, the
    /// original may have.
    pub fn is_original(&self) -> bool {
        let stamp = self.bytes().and_then(|bytes| Ok(stamped::decode(&bytes, &self.path, FILE_KIND)?));
        matches!((stamp, identity(&self.path)), (Ok::<(Authority, Identity), _>((_, stamp)), Ok(file)) if stamp == file)
    }

    /// An original stays one, and what the old file held is written over.
    fn change_passphrase(&self, choose: impl FnOnce() -> Result<Option<Passphrase>>) -> Result<()> {
        let ((authority, _lock), is_original) = (self.load()?, self.is_original());
        self.passphrase.replace(choose()?);
        stamped::erasing_the_old(&self.path, || {
            if !is_original {
                return self.save(&authority);
            }
            let draft = self.path.with_extension("draft");
            let _ = std::fs::remove_file(&draft);
            let replaced = self.create(&draft, &authority).and_then(|()| std::fs::rename(&draft, &self.path));
            Ok(replaced.and_then(|()| sync_folder(self.folder())).map_err(FileError::at(&self.path))?)
        })
    }

    fn folder(&self) -> &Path {
        self.path.parent().filter(|folder| folder.exists()).unwrap_or(Path::new("."))
    }
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Fleet(FleetCommand::Create { name, passphrase, no_passphrase, key }) => {
                create(&name, passphrase || (is_at_a_terminal() && !no_passphrase), &key, output)
            }
            Self::Fleet(FleetCommand::Passphrase { remove, key }) => {
                key.change_passphrase(|| (!remove).then(Passphrase::choose).transpose())?;
                output.show(&json!({"passphrase": !remove}), || "Done. Any copies of the key are as they were.".into())
            }
            Self::Fleet(FleetCommand::UnlockCode { code, key }) => {
                crate::unlocking::answer(&code.concat(), &key, output)
            }
            Self::Fleet(FleetCommand::List(key)) => list(&key.load()?.0.fleet, output),
            Self::Fleet(FleetCommand::CatchUp { from, key }) => catch_up(from, &key, output),
            Self::Fleet(FleetCommand::Divide(divide)) => divide.run(output),
            Self::Fleet(FleetCommand::Headquarters(readdress)) => readdress.run(output),
            Self::Fleet(FleetCommand::End(end)) => end.run(output),
            Self::Enrol(enrol) => enrol.run(output),
            Self::Delegate { shelter, to, key } => delegate(&shelter, to, &key, output),
        }
    }
}

fn create(name: &str, has_passphrase: bool, key: &KeyFile, output: Output) -> Result<()> {
    let path = key.path.display();
    ensure!(is_good_name(name), "a fleet's name is 1 to 64 bytes of plain text");
    ensure!(!key.path.exists(), "{path} already exists, and was left alone: name another file with --fleet");
    key.passphrase.replace(has_passphrase.then(Passphrase::choose).transpose()?);
    key.create(&key.path, &Authority::found(name, wall_clock(), random())).map_err(FileError::at(&key.path))?;
    output.show(&json!({"fleet": name, "key": key.path}), || {
        format!("Created {name}. Whoever has {path} can enrol devices: keep it off them, and keep a copy safe.")
    })
}

fn catch_up(from: PathBuf, key: &KeyFile, output: Output) -> Result<()> {
    let (mut authority, _lock) = key.load()?;
    let path = if from.is_dir() { from.join("fleet") } else { from };
    let later =
        FleetFile::read(&path)?.open(&authority.fleet.password).filter(|later| later.root == authority.fleet.root);
    let later = later.with_context(|| format!("{} is of another fleet than this key", path.display()))?;
    let learnt = authority.catch_up(&later) as u64;
    match Folder::read_map(path.parent().unwrap_or(&path)) {
        Ok(map) if map.is_issued_by(&later.root) => authority.learn_map(map.into()),
        Err(error) if !error.is_missing() => return Err(error.into()),
        _ => {}
    }
    key.save(&authority)?;
    output.show(&json!({"learnt": learnt}), || format!("The key has learnt of {}.", count(learnt, "more device")))
}

fn list(fleet: &Fleet, output: Output) -> Result<()> {
    let rows = fleet.members.values().map(|certificate| {
        let claims = &certificate.claims;
        (claims.device, &claims.name, claims.role, claims.camp.and_then(|camp| fleet.camp_name(camp)))
    });
    let objects = rows
        .clone()
        .map(|(device, name, role, camp)| json!({"device": device, "name": name, "role": role, "camp": camp}));
    output.show(&objects.collect::<Vec<_>>(), || {
        let lines = rows.map(|(device, name, role, camp)| {
            [device.to_string(), name.clone(), role.name().into(), camp.cloned().unwrap_or_default()]
        });
        format!("{}: {}\n{}", fleet.name, count(fleet.members.len() as u64, "device"), table(lines))
    })
}

fn delegate(shelter: &str, to: Option<PathBuf>, key: &KeyFile, output: Output) -> Result<()> {
    let (mut authority, _lock) = key.load()?;
    let claims = authority.fleet.member_named(shelter);
    let device = claims.with_context(|| format!("no device is called {shelter:?}: see `floodline fleet list`"))?.device;
    let folder = to.unwrap_or_else(|| Path::new("devices").join(shelter));
    ensure!(folder.is_dir(), "there is no folder {}: name one with --to", folder.display());
    let delegation = authority.delegate(device)?;
    key.save(&authority)?;
    let path = Folder::save_delegation(&folder, &delegation)?;
    output.show(&json!({"delegation": path}), || {
        format!("With {} in its data folder, {shelter} can use `floodline invite`.", path.display())
    })
}
