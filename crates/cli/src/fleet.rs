//! The coordinator's commands. None of them needs a network.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use floodline_fleet::{Applicant, Authority, Fleet, Role, is_good_name};
use floodline_node::{Config, Folder, random, stamped, wall_clock};
use indicatif::ProgressIterator;
use serde::Deserialize;
use serde_json::json;

use crate::output::{Output, count, table};

const FILE_KIND: &str = "fleet key";
/// Leaves a store room to work beside the list of a large fleet.
const MIN_CAPACITY: ByteSize = ByteSize::mb(1);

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
        #[command(flatten)]
        key: KeyFile,
    },
    /// List the devices that have been enrolled with this key
    List(KeyFile),
}

#[derive(Args)]
pub struct KeyFile {
    /// The fleet's key, which only the coordinator has
    #[arg(long = "fleet", env = "FLOODLINE_FLEET", default_value = "fleet.key", value_name = "FILE")]
    path: PathBuf,
}

#[derive(Args)]
pub struct Enrol {
    #[arg(required_unless_present = "csv")]
    name: Option<String>,
    /// handheld, shelter, truck or drone
    #[arg(long, default_value = "handheld")]
    role: Role,
    /// The camp that it calls home. A shelter must have one
    #[arg(long)]
    camp: Option<String>,
    /// The most that it may keep on disk [default: 64 MB for a handheld, 2 GB drone, 8 GB truck, 32 GB shelter]
    #[arg(long)]
    capacity: Option<ByteSize>,
    /// A file with the columns name, role and camp, and perhaps capacity
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "role", "camp", "capacity"])]
    csv: Option<PathBuf>,
    /// Where to make the data folders, each named after its device
    #[arg(long, default_value = "devices", value_name = "FOLDER")]
    out: PathBuf,
    #[command(flatten)]
    key: KeyFile,
}

impl KeyFile {
    /// Also keeps any other command from changing it until the lock is dropped.
    fn load(&self) -> Result<(Authority, File)> {
        let folder = File::open(self.path.parent().filter(|folder| folder.exists()).unwrap_or(Path::new(".")))?;
        folder.lock()?;
        match stamped::read(&self.path, FILE_KIND) {
            Err(error) if error.is_missing() => bail!(
                "there is no fleet key at {}: name it with --fleet, or make one with `floodline fleet create NAME`",
                self.path.display()
            ),
            authority => Ok((authority?, folder)),
        }
    }

    fn save(&self, authority: &Authority) -> Result<()> {
        Ok(stamped::write(&self.path, FILE_KIND, authority)?)
    }
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Fleet(FleetCommand::Create { name, key }) => create(&name, &key, output),
            Self::Fleet(FleetCommand::List(key)) => list(&key.load()?.0.fleet, output),
            Self::Enrol(enrol) => enrol.run(output),
            Self::Delegate { shelter, to, key } => delegate(&shelter, to, &key, output),
        }
    }
}

fn create(name: &str, key: &KeyFile, output: Output) -> Result<()> {
    let path = key.path.display();
    ensure!(is_good_name(name), "a fleet's name is 1 to 64 bytes of plain text");
    ensure!(!key.path.exists(), "{path} already exists, and was left alone: name another file with --fleet");
    key.save(&Authority::found(name, wall_clock(), random()))?;
    output.show(&json!({"fleet": name, "key": key.path}), || {
        format!("Created {name}. Whoever has {path} can enrol devices: keep it off them, and keep a copy safe.")
    })
}

fn list(fleet: &Fleet, output: Output) -> Result<()> {
    let rows = fleet.members.values().map(|certificate| {
        let claims = &certificate.claims;
        (claims.device, &claims.name, claims.role, claims.camp.map(|camp| &fleet.camps[usize::from(camp.0)]))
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

struct Newcomer {
    name: String,
    role: Role,
    camp: Option<String>,
    capacity: Option<ByteSize>,
}

#[derive(Deserialize)]
struct Row {
    #[serde(alias = "device")]
    name: String,
    role: String,
    camp: Option<String>,
    #[serde(alias = "capacity_bytes")]
    capacity: Option<String>,
}

impl Row {
    fn read(self) -> Result<Newcomer> {
        let capacity = self.capacity.map(|text| text.parse().map_err(|_| anyhow!("write a capacity as in 64 MB")));
        Ok(Newcomer { name: self.name, role: self.role.parse()?, camp: self.camp, capacity: capacity.transpose()? })
    }
}

/// Checks newcomers against the fleet, and against each other.
struct Vetting<'a> {
    out: &'a Path,
    /// In lower case, because some file systems do not tell cases apart.
    names: BTreeSet<String>,
    camps: Vec<String>,
}

impl Vetting<'_> {
    fn pass(&mut self, newcomer: Newcomer) -> Result<Newcomer> {
        let Newcomer { name, role, camp, capacity } = &newcomer;
        ensure!(
            is_good_name(name) && !name.starts_with('.') && !name.contains(['/', '\\']),
            "{name:?} cannot be a device's name: use 1 to 64 bytes, with no slash, and no dot at the start"
        );
        ensure!(
            self.names.insert(name.to_lowercase()),
            "the fleet already has a device called {name:?}: pick another name"
        );
        ensure!(!self.out.join(name).exists(), "{} already exists: move it away", self.out.join(name).display());
        ensure!(capacity.is_none_or(|capacity| capacity >= MIN_CAPACITY), "a device needs a capacity of at least 1 MB");
        ensure!(camp.is_some() || *role != Role::Shelter, "a shelter must have a camp");
        if let Some(camp) = camp {
            ensure!(is_good_name(camp), "a camp's name is 1 to 64 bytes of plain text");
            match self.camps.iter().find(|known| known.to_lowercase() == camp.to_lowercase()) {
                Some(known) => {
                    ensure!(known == camp, "the camp {camp:?} is spelt {known:?} elsewhere: use one spelling")
                }
                None => self.camps.push(camp.clone()),
            }
        }
        Ok(newcomer)
    }

    /// All of the file's rows or none, so that it can be corrected and given again.
    fn pass_file(&mut self, path: &Path) -> Result<Vec<Newcomer>> {
        let unreadable = |error: csv::Error| anyhow!("cannot read {}: {error}", path.display());
        let mut file =
            csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_path(path).map_err(unreadable)?;
        let columns: csv::StringRecord = file.headers().map_err(unreadable)?.iter().map(str::to_lowercase).collect();
        let has = |column| columns.iter().any(|found| found == column);
        ensure!(
            (has("name") || has("device")) && has("role"),
            "{} must start with the line name,role,camp",
            path.display()
        );
        let (mut newcomers, mut mistakes) = (Vec::new(), String::new());
        for record in file.records() {
            let record = record.map_err(unreadable)?;
            let row = record.deserialize::<Row>(Some(&columns)).map_err(|_| anyhow!("it needs a name and a role"));
            match row.and_then(Row::read).and_then(|newcomer| self.pass(newcomer)) {
                Ok(newcomer) => newcomers.push(newcomer),
                Err(mistake) => {
                    mistakes += &format!("\n  line {}: {mistake}", record.position().map_or(0, |at| at.line()))
                }
            }
        }
        ensure!(mistakes.is_empty(), "nobody was enrolled; correct {} and try again:{mistakes}", path.display());
        Ok(newcomers)
    }
}

impl Enrol {
    fn run(self, output: Output) -> Result<()> {
        let Self { name, role, camp, capacity, csv, out, key } = self;
        let (mut authority, _lock) = key.load()?;
        let names = authority.fleet.members.values().map(|member| member.claims.name.to_lowercase()).collect();
        let mut vetting = Vetting { out: &out, names, camps: authority.fleet.camps.clone() };
        let newcomers = match csv {
            Some(path) => vetting.pass_file(&path)?,
            None => vec![vetting.pass(Newcomer { name: name.unwrap_or_default(), role, camp, capacity })?],
        };
        fs::create_dir_all(&out).map_err(|error| anyhow!("cannot make {}: {error}", out.display()))?;

        let enrolments = authority.enrol(newcomers.iter().map(|Newcomer { name, role, camp, .. }| Applicant {
            name: name.clone(),
            role: *role,
            camp: camp.clone(),
            seed: random(),
        }));
        // Before any folder, so that an interruption can never lead to a number being given out twice.
        key.save(&authority)?;
        let (mut previous, mut made) = (None::<Folder>, Vec::new());
        for (newcomer, enrolment) in newcomers.iter().zip(&enrolments).progress() {
            let capacity = Config { capacity: newcomer.capacity, ..Config::default() }.capacity_for(newcomer.role);
            let path = out.join(&newcomer.name);
            previous = Some(match previous {
                Some(sibling) => sibling.create_sibling(&path, enrolment, capacity)?,
                None => Folder::create(&path, enrolment, capacity)?,
            });
            made.push(json!({"device": enrolment.certificate.claims.device, "name": newcomer.name, "data": path}));
        }
        output.show(&made, || {
            format!(
                "Enrolled {}. Move each folder in {} to its device, and there run:\n  floodline serve --data FOLDER",
                count(made.len() as u64, "device"),
                out.display()
            )
        })
    }
}
