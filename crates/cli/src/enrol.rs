//! `floodline enrol`: a data folder for each new device, once all of them have been vetted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use floodline_api::DeviceId;
use floodline_fleet::{Applicant, Certificate, DistrictMap, Enrolment, Fleet, Role, is_good_name};
use floodline_node::stamped::FileError;
use floodline_node::{Config, FleetFile, Folder, random};
use floodline_sheets::{Answers, Column, Heading, Need, Row, Sheet, Usage, comparable, normalise};
use indicatif::ProgressBar;
use serde_json::json;

use crate::districts::{self, Draft, Placement};
use crate::fleet::KeyFile;
use crate::headquarters;
use crate::output::{Output, count};

/// Leaves a store room to work beside the list of a large fleet.
const MIN_CAPACITY: ByteSize = ByteSize::mb(1);
/// With less, a busy camp fills the device within a day or two of being cut off.
const ADVISED_CAPACITY: ByteSize = ByteSize::mb(16);
/// A write is lasting at shelters in this many camps, and only then can every other device let go of it.
const ADVISED_SHELTERS: usize = 3;

const COLUMNS: &[Column] = &[
    Column {
        hashtags: &["#meta+name"],
        headings: &["device"],
        qualifiers: &["device"],
        ..Column::new("name", Need::Required)
    },
    Column { hashtags: &["#meta+role"], qualifiers: &["device"], ..Column::new("role", Need::Required) },
    Column { hashtags: &["#loc+camp"], qualifiers: &["home", "name"], ..Column::new("camp", Need::Important) },
    Column {
        hashtags: &["#meta+capacity"],
        qualifiers: &["bytes", "disk"],
        ..Column::new("capacity", Need::Important)
    },
    districts::DISTRICT,
    districts::PUBLISHER,
    districts::LATITUDE,
    districts::LONGITUDE,
];
/// Headings that may mean the camp. A device's camp cannot be changed later, so such a column is not passed over.
const PLACE_HEADINGS: &[&str] = &["location", "site", "shelter", "base", "place"];
/// What people type in a cell to say that it does not apply.
pub const PLACEHOLDERS: &[&str] = &["n/a", "na", "none", "null", "-", "--", "–", "—", "?"];

/// Refuses a number such as 1.500, whose mark could separate thousands or decimals.
fn read_capacity(text: &str) -> Result<ByteSize> {
    let digits_after_mark =
        text.split_once(['.', ',']).map(|(_, rest)| rest.chars().take_while(char::is_ascii_digit).count());
    ensure!(digits_after_mark != Some(3), "the mark in {text:?} could separate thousands or decimals: leave it out");
    text.parse().map_err(|_| anyhow!("write a capacity as in 64 MB"))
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
    /// The district of a new camp, or of a vehicle. For a vehicle that serves several, say border
    #[arg(long)]
    district: Option<String>,
    /// The most that it may keep on disk [default: 64 MB for a handheld, 2 GB drone, 8 GB truck, 32 GB shelter]
    #[arg(long)]
    capacity: Option<ByteSize>,
    /// A CSV or .xlsx file with the columns name, role and camp, and perhaps capacity, district, publisher, latitude and longitude
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "role", "camp", "district", "capacity"])]
    csv: Option<PathBuf>,
    /// Make it a headquarters, which every device dials at this address when it can. Repeat the flag for more addresses
    #[arg(long, value_name = "HOST:PORT", value_parser = headquarters::read_address)]
    #[arg(conflicts_with_all = ["csv", "role", "camp", "district"])]
    headquarters: Vec<String>,
    /// Where to make the data folders, each named after its device
    #[arg(long, default_value = "devices", value_name = "FOLDER")]
    out: PathBuf,
    /// Use a copy of a new fleet's key for its first devices. Do so only if no other copy has enrolled any: the
    /// same numbers would be given out twice
    // It lets a spare copy found the fleet, which is all that it gains. See journal/bugs/safe-copy-of-key-splits-valley.md.
    #[arg(long)]
    first: bool,
    #[command(flatten)]
    key: KeyFile,
}

struct Newcomer {
    name: String,
    role: Role,
    camp: Option<String>,
    capacity: Option<ByteSize>,
    placement: Placement,
}

impl Newcomer {
    fn from_row(row: Row) -> Result<Self> {
        if let Some(flaw) = row.flaw() {
            bail!("{flaw}");
        }
        let cell = |column| Some(row.written(column)).filter(|text| !text.is_empty());
        let capacity = cell("capacity").map(read_capacity);
        if let Some(camp) =
            cell("camp").filter(|camp| row.text("camp").is_empty() || PLACEHOLDERS.contains(&&*camp.to_lowercase()))
        {
            bail!("{camp:?} would become a camp: leave the cell empty for a device that has none");
        }
        Ok(Self {
            name: row.text("name").into(),
            role: row.text("role").parse()?,
            camp: cell("camp").map(String::from),
            capacity: capacity.transpose()?,
            placement: Placement::from_row(row)?,
        })
    }
}

/// Refuses a file whose columns could be taken in two ways.
fn read_list(path: &Path) -> Result<Sheet> {
    let bytes = fs::read(path).map_err(FileError::at(path))?;
    let sheet = floodline_sheets::read(&bytes, COLUMNS, &Answers::default(), &jiff::ZonedDateTime::now())
        .map_err(|error| anyhow!("cannot read {}: {error}", path.display()))?;
    let questions: String = sheet.questions().iter().map(|question| format!("\n  {question}")).collect();
    ensure!(
        questions.is_empty(),
        "nobody was enrolled; {} must be one sheet with the headings name,role,camp and perhaps capacity:{questions}",
        path.display()
    );
    let is_a_place = |heading: &&Heading| PLACE_HEADINGS.contains(&&*heading.text.to_lowercase());
    if let Some(Heading { text, .. }) = sheet.headings().iter().find(is_a_place).filter(|_| !sheet.has("camp")) {
        bail!(
            "nobody was enrolled; the column {text:?} could be the camp: rename it \"camp\", or add an empty column of that name"
        );
    }
    Ok(sheet)
}

/// Checks newcomers against the fleet, and against each other.
struct Vetting<'a> {
    out: &'a Path,
    /// In the form that `comparable` gives, because neither people nor some file systems can tell more apart.
    names: BTreeSet<String>,
    camps: Vec<String>,
    /// The devices that an interrupted run has enrolled, and whose folders are now in place.
    done: BTreeMap<String, DeviceId>,
}

impl Vetting<'_> {
    fn pass(&mut self, mut newcomer: Newcomer) -> Result<Newcomer> {
        let Newcomer { name, role, camp, capacity, .. } = &mut newcomer;
        let name = &*name;
        if self.done.contains_key(name) {
            return Ok(newcomer);
        }
        ensure!(
            is_good_name(name) && !name.starts_with('.') && !name.contains(['/', '\\']),
            "{name:?} cannot be a device's name: use 1 to 64 bytes, with no slash, and no dot at the start"
        );
        ensure!(
            self.names.insert(comparable(name)),
            "the fleet already has a device called {name:?}: pick another name"
        );
        ensure!(!self.out.join(name).exists(), "{} already exists: move it away", self.out.join(name).display());
        ensure!(capacity.is_none_or(|capacity| capacity >= MIN_CAPACITY), "a device needs a capacity of at least 1 MB");
        ensure!(camp.is_some() || *role != Role::Shelter, "a shelter must have a camp");
        if let Some(camp) = camp {
            ensure!(is_good_name(camp), "a camp's name is 1 to 64 bytes of plain text");
            match self.camps.iter().find(|known| comparable(known) == comparable(camp)) {
                Some(known) => {
                    ensure!(
                        normalise(known) == *camp,
                        "the camp {camp:?} is spelt {known:?} elsewhere: use one spelling"
                    );
                    // The fleet may have it with invisible differences, which must not make a second camp.
                    camp.clone_from(known);
                }
                None => self.camps.push(camp.clone()),
            }
        }
        Ok(newcomer)
    }

    /// All of the file's rows or none, so that it can be corrected and given again.
    fn pass_file(&mut self, path: &Path) -> Result<Vec<Newcomer>> {
        let (sheet, mut newcomers, mut mistakes) = (read_list(path)?, Vec::new(), String::new());
        for row in sheet.rows() {
            match Newcomer::from_row(row).and_then(|newcomer| self.pass(newcomer)) {
                Ok(newcomer) => newcomers.push(newcomer),
                Err(mistake) => mistakes += &format!("\n  line {}: {mistake}", row.line()),
            }
        }
        ensure!(mistakes.is_empty(), "nobody was enrolled; correct {} and try again:{mistakes}", path.display());
        tell_what_is_unused(&sheet);
        Ok(newcomers)
    }
}

pub fn tell_what_is_unused(sheet: &Sheet) {
    for heading in sheet.headings().iter().filter(|heading| heading.usage == Usage::Other) {
        eprintln!("The column {:?} is not used.", heading.text);
    }
    for (line, remark) in sheet.remarks() {
        eprintln!("Line {line} {remark}.");
    }
    for name in sheet.unread_sheets() {
        eprintln!("The sheet {name:?} is not used.");
    }
}

/// The fleet's next district map, if these devices change it.
fn next_map(fleet: &Fleet, newcomers: &[&Newcomer], enrolments: &[Enrolment]) -> Result<Option<DistrictMap>> {
    let mut draft = Draft::new(fleet).keeping_camps_in_place();
    for (newcomer, enrolment) in newcomers.iter().zip(enrolments) {
        let claims = &enrolment.certificate.claims;
        draft.place(claims.camp, Some(claims), &newcomer.placement).map_err(|it| anyhow!("{}: {it}", claims.name))?;
    }
    draft.finish()
}

/// Where folders are made before the key records their devices. A run that fails before that has used up nothing, and
/// one that fails after it has only folders left to move.
struct Staging<'a> {
    path: PathBuf,
    out: &'a Path,
}

/// A folder takes several syncs, and those of folders that are made at the same time share the file system's commits.
const FOLDERS_AT_ONCE: usize = 16;

impl<'a> Staging<'a> {
    fn new(out: &'a Path, fleet: &Fleet) -> Self {
        Self { path: out.join(format!(".enrolling-{:.8}", blake3::hash(&fleet.root.0).to_hex())), out }
    }

    fn fill(&self, newcomers: &[&Newcomer], enrolments: &[Enrolment]) -> Result<()> {
        let create = |at: usize, sibling: Option<&Folder>| {
            let (newcomer, enrolment) = (newcomers[at], &enrolments[at]);
            let capacity = Config { capacity: newcomer.capacity, ..Config::default() }.capacity_for(newcomer.role);
            let path = self.path.join(&newcomer.name);
            match sibling {
                Some(sibling) => sibling.create_sibling(&path, enrolment, capacity),
                None => Folder::create(&path, enrolment, capacity),
            }
        };
        if !newcomers.is_empty() {
            let (first, progress) = (create(0, None)?, ProgressBar::new(newcomers.len() as u64 - 1));
            let create_share = &|start| -> Result<()> {
                let mut previous = None;
                for at in (start..newcomers.len()).step_by(FOLDERS_AT_ONCE) {
                    previous = Some(create(at, previous.as_ref().or(Some(&first)))?);
                    progress.inc(1);
                }
                Ok(())
            };
            let starts = (1..newcomers.len()).take(FOLDERS_AT_ONCE);
            floodline_platform::in_parallel(starts, create_share).into_iter().collect::<Result<()>>()?;
        }
        self.sync()
    }

    /// Moves out the folders of the fleet's members, and removes the rest.
    fn clear(&self, fleet: &Fleet) -> Result<()> {
        let entries = fs::read_dir(&self.path).map_err(FileError::at(&self.path))?;
        for entry in entries.collect::<Result<Vec<_>, _>>()? {
            let name = entry.file_name();
            if name.to_str().is_some_and(|name| fleet.member_named(name).is_some()) {
                fs::rename(entry.path(), self.out.join(&name)).map_err(FileError::at(&self.out.join(&name)))?;
            }
        }
        self.sync()?;
        Ok(fs::remove_dir_all(&self.path).map_err(FileError::at(&self.path))?)
    }

    fn sync(&self) -> Result<()> {
        for folder in [&self.path, self.out] {
            floodline_platform::sync_folder(folder).map_err(FileError::at(folder))?;
        }
        Ok(())
    }

    /// Finishes the work of an interrupted run, if there was one. Returns the members whose folders are then in place.
    fn resume(&self, fleet: &Fleet) -> Result<BTreeMap<String, DeviceId>> {
        if !self.path.exists() {
            return Ok(BTreeMap::new());
        }
        self.clear(fleet)?;
        let members = fleet.members.values().map(|member| (member.claims.name.clone(), member.claims.device));
        Ok(members.filter(|(name, _)| Folder::open(self.out.join(name)).is_ok()).collect())
    }
}

/// Brings the fleet file up to date in each shelter's folder that is still in `out`. A shelter that knew only of those
/// enrolled before it would call a write lasting at too few.
fn tell_earlier_shelters(out: &Path, fleet: &Fleet) {
    let (clear, sealed) = (FleetFile::Clear(fleet.clone()), std::cell::LazyCell::new(|| FleetFile::sealed(fleet)));
    for shelter in fleet.members.values().filter(|member| member.claims.role == Role::Shelter) {
        let path = out.join(&shelter.claims.name).join("fleet");
        let is_behind = |known: Fleet| {
            let is_known = |member: &Certificate| fleet.members.get(&member.claims.device) == Some(member);
            known.members.len() < fleet.members.len() && known.members.values().all(is_known)
        };
        let Ok(file) = FleetFile::read(&path) else { continue };
        // The folder may yet be started by the release that made it.
        let update = if matches!(file, FleetFile::Clear(_)) { &clear } else { &*sealed };
        if file.open(&fleet.password).is_some_and(is_behind)
            && let Err(error) = update.write(&path)
        {
            eprintln!("Warning: {error}. {} will hear of the new shelter by radio.", shelter.claims.name);
        }
    }
}

/// What the coordinator should know about the fleet, now that these devices are in it.
fn warnings(fleet: &Fleet, newcomers: &[Newcomer]) -> Vec<String> {
    let mut warnings = Vec::new();
    let mut small = newcomers.iter().filter(|it| it.capacity.is_some_and(|capacity| capacity < ADVISED_CAPACITY));
    if let Some(Newcomer { name, .. }) = small.next() {
        let who = match small.count() {
            0 => format!("{name} has"),
            others => format!("{name} and {} have", count(others as u64, "other device")),
        };
        warnings.push(format!(
            "{who} a capacity of under 16 MB. Such a device fills soon when its camp is cut off, and then refuses writes."
        ));
    }
    let shelters = fleet.members.values().filter(|member| member.claims.role == Role::Shelter);
    let shelters = shelters.filter(|shelter| !fleet.headquarters().contains(shelter.claims.device));
    let camps: BTreeSet<_> = shelters.map(|shelter| shelter.claims.camp).collect();
    if camps.len() < ADVISED_SHELTERS {
        warnings.push(format!(
            "this fleet has shelters in {}. Until three camps have one, phones and vehicles must keep the third copy of \
             each write for good, and can fill up.",
            count(camps.len() as u64, "camp")
        ));
    }
    warnings
}

impl Enrol {
    pub fn run(self, output: Output) -> Result<()> {
        let Self { name, role, camp, district, capacity, csv, headquarters: addresses, out, first, key } = self;
        let is_headquarters = !addresses.is_empty();
        let (mut authority, _lock) = key.load()?;
        ensure!(
            !authority.fleet.members.is_empty() || first || key.is_original(),
            "this copy of the key was made before any device was enrolled. If the fleet has devices, bring it up to \
             date with `floodline fleet catch-up FOLDER`, from any device's data folder. If it has none, add --first"
        );
        ensure!(
            !is_headquarters || !authority.fleet.members.is_empty(),
            "enrol the fleet's first devices before its headquarters"
        );
        let staging = Staging::new(&out, &authority.fleet);
        let done = staging.resume(&authority.fleet)?;
        let names = authority.fleet.members.values().map(|member| comparable(&member.claims.name)).collect();
        let camps = authority.fleet.camps.clone();
        let mut vetting = Vetting { out: &out, names, camps, done };
        let listed = match csv {
            Some(path) => vetting.pass_file(&path)?,
            None => {
                let (name, camp) = (normalise(&name.unwrap_or_default()), camp.as_deref().map(normalise));
                let (role, camp) = if is_headquarters { (Role::Shelter, Some(name.clone())) } else { (role, camp) };
                ensure!(
                    !is_headquarters
                        || vetting.done.contains_key(&name)
                        || !vetting.camps.iter().any(|camp| comparable(camp) == comparable(&name)),
                    "a headquarters is a camp of its own, and the fleet has one called {name:?}: pick another name"
                );
                let placement = Placement::in_district(district.as_deref().map(normalise));
                vec![vetting.pass(Newcomer { name, role, camp, capacity, placement })?]
            }
        };
        let newcomers: Vec<_> = listed.iter().filter(|newcomer| !vetting.done.contains_key(&newcomer.name)).collect();
        let mut numbers = vetting.done;
        if !newcomers.is_empty() {
            let mut enrolments = authority.enrol(newcomers.iter().map(|Newcomer { name, role, camp, .. }| Applicant {
                name: name.clone(),
                role: *role,
                camp: camp.clone(),
                seed: random(),
            }));
            if is_headquarters {
                headquarters::list(&mut authority, enrolments[0].certificate.claims.device, addresses)?;
                authority.bring_up_to_date(&mut enrolments);
            }
            let map = next_map(&authority.fleet, &newcomers, &enrolments);
            if let Some(map) = map.map_err(|mistake| anyhow!("nobody was enrolled; {mistake}"))? {
                if map.is_divided() {
                    eprint!("{}", districts::summary(&authority.fleet, &map));
                }
                authority.issue_map_to(map, &mut enrolments);
            }
            fs::create_dir_all(&staging.path).map_err(|error| anyhow!("cannot make {}: {error}", out.display()))?;
            if let Err(error) = staging.fill(&newcomers, &enrolments) {
                // If this fails too, the next run removes it.
                let _ = fs::remove_dir_all(&staging.path);
                bail!("{error}. Nobody was enrolled: put that right, and repeat the command");
            }
            key.save(&authority)
                .and_then(|()| staging.clear(&authority.fleet))
                .map_err(|error| anyhow!("{error}. Put that right, and repeat the command to finish"))?;
            let claims = enrolments.iter().map(|enrolment| &enrolment.certificate.claims);
            numbers.extend(claims.map(|claims| (claims.name.clone(), claims.device)));
        }
        if listed.iter().any(|newcomer| newcomer.role == Role::Shelter) {
            tell_earlier_shelters(&out, &authority.fleet);
        }
        if is_headquarters {
            headquarters::tell_earlier_shelters(&out, &authority.fleet);
            eprintln!(
                "If the fleet has set out, copy the file `districts` from the new folder into any one device's data \
                 folder, and restart that device. The address then spreads to the others."
            );
        }
        warnings(&authority.fleet, &listed).iter().for_each(|warning| eprintln!("Warning: {warning}"));
        let row =
            |Newcomer { name, .. }: &Newcomer| json!({"device": numbers[name], "name": name, "data": out.join(name)});
        let made: Vec<_> = listed.iter().map(row).collect();
        output.show(&made, || {
            format!(
                "Enrolled {}. Move each folder in {} to its device, and there run:\n  floodline serve --data FOLDER",
                match &listed[..] {
                    [only] => format!("{} as device {}", only.name, numbers[&only.name]),
                    _ => count(made.len() as u64, "device"),
                },
                out.display()
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Authority;

    use super::*;

    fn warned(shelter_camps: &[&str], megabytes: u64) -> Vec<String> {
        let mut authority = Authority::found("valley", floodline_node::wall_clock(), [1; 32]);
        let shelter = |(number, camp): (usize, &&str)| Applicant {
            name: format!("desk{number}"),
            role: Role::Shelter,
            camp: Some(camp.to_string()),
            seed: random(),
        };
        authority.enrol(shelter_camps.iter().enumerate().map(shelter));
        let (capacity, placement) = (Some(ByteSize::mb(megabytes)), Placement::default());
        warnings(
            &authority.fleet,
            &[Newcomer { name: "phone".into(), role: Role::Handheld, camp: None, capacity, placement }],
        )
    }

    #[test]
    fn small_disks_and_too_few_shelters_are_warned_of() {
        assert_eq!(warned(&["North", "South", "East"], 16), [""; 0]);
        assert!(matches!(&warned(&["North", "South", "East"], 8)[..], [only] if only.starts_with("phone has")));
        assert!(matches!(&warned(&["North", "South", "South"], 64)[..], [only] if only.contains("in 2 camps")));
    }
}
