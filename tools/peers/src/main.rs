//! `floodline-peers`: plays the lab's scenarios on other stores. `docs/peers.md` says how each is set up.

mod adapter;
mod desk;
mod dtn7;
mod kills;
mod pouch;
mod process;
mod relay;
mod store;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand, ValueEnum};
use floodline_lab::device::Device;
use floodline_lab::{Founding, Host, LabError, Processes, Scenario, Settings, Valley};

use self::adapter::Adapter;
use self::store::Store;

/// Set once this program has started itself again, in namespaces of its own.
const ISOLATED: &str = "FLOODLINE_PEERS_ISOLATED";

#[derive(Parser)]
struct Cli {
    /// Where `install` put the stores.
    #[arg(long, global = true, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/installed"))]
    installed: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Play a scenario, with one process for each device, and write a result as `floodline-lab run` does.
    Run {
        peer: Peer,
        scenario: PathBuf,
        #[arg(long)]
        out: PathBuf,
    },
    /// Count the acknowledged writes that each store loses to a kill.
    Kills {
        /// The `floodline` program.
        floodline: PathBuf,
        #[arg(long, default_value_t = 20)]
        kills: usize,
    },
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Peer {
    Dtn7,
    Pouchdb,
}

struct Peers<'a> {
    peer: Peer,
    installed: &'a Path,
    scratch: &'a Path,
}

impl Peers<'_> {
    fn store(&self, device: usize) -> (Box<dyn Store>, PathBuf) {
        let folder = self.scratch.join(device.to_string());
        match self.peer {
            Peer::Dtn7 => (Box::new(dtn7::Dtn7::new(device, self.installed, &folder)), folder),
            Peer::Pouchdb => (Box::new(pouch::Pouch::new(device, self.installed)), folder),
        }
    }
}

impl Host for Peers<'_> {
    /// They start empty, and so are spared ever comparing the records that already exist.
    fn devices(&self, founding: &Founding, _: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        let fleet: Arc<[_]> = founding.specs.clone().into();
        let device = |device| {
            let (store, folder) = self.store(device);
            Box::new(Adapter::new(device, fleet.clone(), folder, store)) as Box<dyn Device>
        };
        Ok((0..fleet.len()).map(device).collect())
    }
}

/// dtn7 listens on every address, and no process may outlive the run.
fn isolate() -> Result<()> {
    if std::env::var_os(ISOLATED).is_some() {
        return Ok(());
    }
    let mut again = std::process::Command::new("unshare");
    again.args(["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c"]);
    again.args(["ip link set lo up && exec \"$@\"", "sh"]).arg(std::env::current_exe()?);
    Err(again.args(std::env::args_os().skip(1)).env(ISOLATED, "1").exec()).context("cannot run `unshare`")
}

fn run(host: &Peers, scenario: &Path, out: &Path) -> Result<()> {
    let settings = Settings::default();
    let progress = settings.progress.clone();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_secs(30));
            eprintln!("hour {:.0}", progress.reached().as_hours());
        }
    });
    println!("{}", Valley::new(&Scenario::read(scenario)?, host, settings)?.finish()?.write(out)?);
    Ok(())
}

fn main() -> Result<()> {
    let Cli { installed, command } = Cli::parse();
    isolate()?;
    let (installed, scratch) =
        (&installed.canonicalize().context("run tools/peers/install first")?, tempfile::tempdir()?);
    match command {
        Command::Run { peer, scenario, out } => {
            run(&Peers { peer, installed, scratch: scratch.path() }, &scenario, &out)?
        }
        Command::Kills { floodline, kills } => {
            println!("acknowledged writes lost, of {} before each kill", kills::WRITES);
            let lost =
                (0..kills).map(|_| kills::lost_by_floodline(&Processes::new(&floodline, scratch.path(), false)?));
            println!("Floodline {:?}", lost.collect::<Result<Vec<_>>>()?);
            for peer in [Peer::Dtn7, Peer::Pouchdb] {
                let lost = (0..kills).map(|_| {
                    let scratch = tempfile::tempdir()?;
                    let (mut store, folder) = Peers { peer, installed, scratch: scratch.path() }.store(0);
                    kills::lost_by_peer(&mut *store, &folder)
                });
                println!("{peer:?} {:?}", lost.collect::<Result<Vec<_>>>()?);
            }
        }
    }
    Ok(())
}
