//! A drill: plain `floodline` processes on real machines, in real time, while someone breaks those machines.
//!
//! The lab neither starts nor harms anything here. It enrols the devices, is their clients, and afterwards
//! reads the disks that it is brought. The result is a history for `check`.

mod audit;
mod clients;

use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use floodline_node::Folder;

use crate::founding::Founder;
use crate::scenario::{DeviceSpec, Heading};
use crate::{LabError, Scenario, Settings};

#[derive(Subcommand)]
pub enum Drill {
    /// On each host: make the empty data folders of its devices, to be given to `floodline serve`.
    Enrol {
        #[command(flatten)]
        site: Site,
        /// Which of the hosts this is, counting from 0.
        #[arg(long)]
        share: usize,
        #[arg(long)]
        out: PathBuf,
    },
    /// On a machine that will not be harmed: play the scenario's people against the devices, and record it all.
    Load {
        #[command(flatten)]
        site: Site,
        /// How long the scenario's writes are to take.
        #[arg(long, default_value_t = 300)]
        seconds: u32,
        /// How long to wait after that, at most, for every write to be lasting.
        #[arg(long, default_value_t = 600)]
        quiet: u32,
        #[arg(long)]
        out: PathBuf,
    },
    /// Add the stopped devices' disks to what `load` recorded, which makes it ready for `check`.
    Audit {
        /// The folder that `load` wrote.
        result: PathBuf,
        /// Every device's data folder, at the end.
        #[arg(required = true)]
        folders: Vec<PathBuf>,
        /// A copy of a folder that was then destroyed, and when its device had stopped, in seconds since 1970.
        #[arg(long, value_name = "FOLDER@TIME")]
        lost: Vec<String>,
    },
}

/// The scenario's moves, contacts and faults are not used: every vehicle is in range of every camp,
/// until the network says otherwise.
#[derive(Args)]
pub struct Site {
    scenario: PathBuf,
    /// Devices are dealt to them in turn, so that each camp spans several. Their APIs ask for no token.
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME,...")]
    hosts: Vec<String>,
    /// Each device takes two, from this one up.
    #[arg(long, default_value_t = 7400)]
    port: u16,
}

impl Site {
    fn host(&self, device: usize) -> &str {
        &self.hosts[device % self.hosts.len()]
    }

    /// Its links use the next.
    fn api_port(&self, device: usize) -> usize {
        usize::from(self.port) + 2 * device
    }

    fn config(&self, devices: &[DeviceSpec], device: usize) -> String {
        let own = &devices[device];
        let in_range = |&other: &usize| match (&own.camp, &devices[other].camp) {
            (Some(ours), Some(theirs)) => other != device && ours == theirs,
            (ours, theirs) => ours.is_some() || theirs.is_some(),
        };
        let address = |other| format!("{}:{}", self.host(other), self.api_port(other) + 1);
        let peers: Vec<String> = (0..devices.len()).filter(in_range).map(address).collect();
        let listen = if self.host(device).starts_with("127.") { self.host(device) } else { "0.0.0.0" };
        let (capacity, api) = (own.capacity_bytes, self.api_port(device));
        format!(
            "capacity = {capacity}\napi = \"{listen}:{api}\"\nlinks = \"{listen}:{}\"\n\
             require_token = false\ndiscovery = false\npeers = {peers:?}\n",
            api + 1
        )
    }

    /// Every host makes the same keys, so a machine that replaces another comes back as its devices, with empty disks.
    fn enrol(&self, share: usize, out: &Path) -> Result<(), LabError> {
        let devices = Scenario::read(&self.scenario)?.devices;
        let fleet = Scenario { heading: Heading::default(), devices, ..Scenario::default() };
        let (founding, _) = Founder::new(&fleet, &Settings::default()).finish(Default::default())?;
        for (device, member) in founding.members.iter().enumerate().skip(share).step_by(self.hosts.len()) {
            let path = out.join(&fleet.devices[device].device);
            Folder::create(&path, member, 0).map_err(LabError::in_file(&path))?;
            let config = path.join("floodline.toml");
            std::fs::write(&config, self.config(&fleet.devices, device)).map_err(LabError::in_file(&config))?;
        }
        Ok(())
    }
}

impl Drill {
    pub fn run(self) -> Result<(), LabError> {
        match self {
            Self::Enrol { site, share, out } => site.enrol(share, &out),
            Self::Load { site, seconds, quiet, out } => clients::play(&site, seconds, quiet, &out),
            Self::Audit { result, folders, lost } => audit::add_disks(&result, &folders, &lost),
        }
    }
}

/// The history without the disks, in a result folder.
const CLIENTS_FILE: &str = "clients.bin";
