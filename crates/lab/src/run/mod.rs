//! Devices as real `floodline` processes, each with its real store in a data folder of its own.

mod api;
pub(crate) mod files;
mod process;
mod program;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use floodline_fleet::Enrolment;
use floodline_fleet::Role;
use floodline_node::Folder;
use floodline_store::{Store, Syncing};
use tempfile::TempDir;

use self::process::Process;
pub use self::program::find_program;
use crate::device::Device;
use crate::{Founding, Host, LabError, Settings};

/// The data folders last as long as this, or any device that it has made.
#[derive(Clone)]
pub struct Processes {
    site: Arc<Site>,
}

struct Site {
    program: PathBuf,
    /// The program of the devices that are upgraded.
    next_program: Option<PathBuf>,
    scratch: TempDir,
    has_power_cuts: bool,
}

impl Processes {
    /// Makes a folder inside `scratch` for the devices' data. With `keep`, it is not removed afterwards.
    pub fn new(program: &Path, scratch: &Path, keep: bool) -> Result<Self, LabError> {
        fs::create_dir_all(scratch).map_err(LabError::in_file(scratch))?;
        let made = tempfile::Builder::new().prefix("floodline-devices-").disable_cleanup(keep).tempdir_in(scratch);
        let scratch = made.map_err(LabError::in_file(scratch))?;
        let program = pin(program, scratch.path().join("floodline"));
        // Each device takes a few sockets. If the limit stays low, starting one will say so.
        let _ = rlimit::increase_nofile_limit(u64::MAX);
        Ok(Self { site: Arc::new(Site { program, next_program: None, scratch, has_power_cuts: true }) })
    }

    /// A kill is as bad as a power cut only because a process keeps its unsynced writes in memory. That adds up to 13 MB
    /// to a handheld's peak, so a measurement of memory does without it.
    pub fn without_power_cuts(mut self) -> Self {
        Arc::get_mut(&mut self.site).expect("no device has been made yet").has_power_cuts = false;
        self
    }

    /// Upgraded devices run this program, which may be a later release or a build that stands in for one.
    pub fn with_next_program(mut self, program: &Path) -> Self {
        let site = Arc::get_mut(&mut self.site).expect("no device has been made yet");
        site.next_program = Some(pin(program, site.scratch.path().join("floodline-next")));
        self
    }

    pub fn program(&self) -> &Path {
        &self.site.program
    }

    pub fn scratch(&self) -> &Path {
        self.site.scratch.path()
    }

    /// The data folder of the scenario's n-th device, counting from 1.
    pub fn folder(&self, device: floodline_api::DeviceId) -> PathBuf {
        self.site.scratch.path().join(device.to_string())
    }

    /// Makes each device's data folder, with the existing records in its store.
    pub(crate) fn prepare(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Folder>, LabError> {
        let members: Vec<_> = founding.members.iter().zip(&founding.specs).collect();
        let Some(&(first, _)) = members.first() else { return Ok(Vec::new()) };
        let shelters = founding.specs.iter().filter(|spec| spec.role == Role::Shelter);
        let cap = shelters.map(|spec| spec.capacity_bytes).max();
        let model = Folder::create(self.site.scratch.path().join("model"), first, 0).map_err(setup)?;
        if let Some(cap) = cap {
            let mut store = open_store(model.path(), cap, first)?;
            founding.staging.fill_common(Role::Shelter, &mut store);
            store.close().map_err(setup)?;
        }
        let folders = settings.map(&members, |&(enrolment, spec)| {
            if settings.progress.is_interrupted() {
                return Err(LabError::Interrupted);
            }
            let path = self.folder(enrolment.certificate.claims.device);
            let folder = model.create_sibling(&path, enrolment, spec.capacity_bytes).map_err(setup)?;
            if spec.role == Role::Shelter {
                // Each store has a key of its own.
                let mut copy = io::BufWriter::new(fs::File::create(path.join("store.db")).map_err(setup)?);
                model.write_store_in_clear(&mut copy).map_err(setup)?;
                copy.into_inner().map_err(setup)?;
                let settings = store_settings(spec.capacity_bytes, enrolment);
                Store::open(&path, settings).and_then(|store| store.encrypt(settings)).map_err(setup)?;
            }
            let mut store = open_store(&path, spec.capacity_bytes, enrolment)?;
            founding.staging.fill(enrolment, &mut store);
            store.close().map_err(setup)?;
            Ok(folder)
        });
        fs::remove_dir_all(model.path()).map_err(setup)?;
        folders.into_iter().collect()
    }
}

/// A device that is restarted must be the same program, even if a newer one has been built meanwhile.
fn pin(program: &Path, pinned: PathBuf) -> PathBuf {
    if fs::hard_link(program, &pinned).is_ok() { pinned } else { program.into() }
}

fn setup(error: impl ToString) -> LabError {
    LabError::Setup(format!("cannot prepare a device's data folder: {}", error.to_string()))
}

/// One of the figures in a process's status file on Linux, or else zero.
pub(crate) fn memory_bytes(child: &std::process::Child, figure: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap_or_default();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix(figure)?.split_whitespace().next());
    kibibytes.and_then(|it| it.parse::<u64>().ok()).unwrap_or(0) * 1024
}

fn store_settings(cap: u64, enrolment: &Enrolment) -> floodline_store::Settings {
    floodline_store::Settings { cap, syncing: Syncing::Simulated, key: floodline_node::store_key(enrolment) }
}

pub(crate) fn open_store(folder: &Path, cap: u64, enrolment: &Enrolment) -> Result<Store, LabError> {
    Store::open(folder, store_settings(cap, enrolment)).map_err(setup)
}

impl Host for Processes {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        if settings.push != floodline_replica::PushPolicy::default() {
            return Err(LabError::setup("real processes always use the default --push: compare the others with `sim`"));
        }
        if !settings.upgrades.is_empty() {
            let missing = || LabError::setup("give --next-floodline, the program that upgraded devices run");
            let next = program::version_of(self.site.next_program.as_ref().ok_or_else(missing)?)?;
            let (upgraded, usual) = (settings.upgrades.len(), program::version_of(&self.site.program)?);
            eprintln!("{upgraded} devices are upgraded to {next}\nThe others run {usual}");
        }
        let folders = self.prepare(founding, settings)?.into_iter().zip(&founding.specs).enumerate();
        let processes = folders.map(|(index, (folder, spec))| {
            let upgraded = settings.upgrades.get(&index).copied();
            Process::new(self.site.clone(), folder, spec.capacity_bytes, settings.policy, upgraded)
        });
        Ok(processes.map(|process| Box::new(process) as Box<dyn Device>).collect())
    }
}
