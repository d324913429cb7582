//! `floodline-lab`: plays scenarios, and measures them.

mod ageing;
mod batching;
mod checking;
mod digesting;
mod explaining;
mod intake;
#[cfg(target_os = "linux")]
mod passing;
mod planning;
mod playing;
mod progress;

use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::{Args, Parser, Subcommand, ValueEnum};
use floodline_lab::demo::{self, Demo};
use floodline_lab::outcome::Part;
use floodline_lab::scenario::{FaultKind, Recipe};
use floodline_lab::{LabError, Processes, Report, Scenario, Settings, Simulator, Time, find_program};
use serde::de::DeserializeOwned;

use crate::playing::{Play, play, recall, write};
use crate::progress::stop_on_ctrl_c;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Plays scenarios on simulated devices or real processes, and measures what happens.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small living valley of real processes, follow a sighting across it, and stay up to be explored.
    Demo {
        /// For the page that shows the valley.
        #[arg(long, default_value_t = demo::Options::default().port)]
        port: u16,
        /// How many of the valley's seconds pass in one real one.
        #[arg(long, default_value_t = demo::Options::default().speed)]
        speed: f64,
        /// Divide the valley into two districts, between which news travels as cores.
        #[arg(long)]
        districts: bool,
        /// Add a headquarters, to which two camps have a link.
        #[arg(long)]
        headquarters: bool,
        /// Do not open a browser.
        #[arg(long)]
        no_open: bool,
        #[command(flatten)]
        site: Site,
    },
    /// Play a scenario on real `floodline` processes, one for each device.
    Run {
        #[command(flatten)]
        play: Play,
        #[command(flatten)]
        site: Site,
    },
    /// Play a scenario in this process: the same protocol and wire bytes, and the same result from the same seed.
    Sim {
        #[command(flatten)]
        play: Play,
        #[command(flatten)]
        simulation: playing::Simulation,
    },
    /// Make one result of the parts that several hosts wrote.
    Merge {
        /// The `--out` folder of each share.
        #[arg(required = true)]
        parts: Vec<PathBuf>,
        #[arg(long)]
        out: PathBuf,
    },
    /// Judge a run's history against each promise. Exits 1 with the shortest story of a violation.
    Check {
        /// The folder that `run` or `sim` wrote.
        result: PathBuf,
    },
    /// Say which contacts made a simulated run's summaries late, and by how many hours.
    Late(explaining::Arguments),
    /// Record real clients of plain processes on real machines, while you break those machines.
    #[command(subcommand)]
    Drill(floodline_lab::drill::Drill),
    /// Make one page that shows some results, side by side.
    Report {
        /// Result folders. Write `NAME=FOLDER` to name one. Those with one name make one line against load.
        #[arg(required = true)]
        results: Vec<String>,
        #[arg(long, default_value = "report.html")]
        out: PathBuf,
        /// Also write each plot to this folder, as an SVG file.
        #[arg(long, value_name = "FOLDER")]
        svg: Option<PathBuf>,
    },
    /// Draw small hostile worlds from seeds, play them in the simulator, and check each.
    Hostile(checking::Hostile),
    /// Print a digest of all that the devices do in stories and hostile worlds, to compare with another commit's.
    Digest(digesting::Arguments),
    /// Turn a scenario's writes into batches of updates, for measuring how they are coded.
    Batches(batching::Arguments),
    /// Play a story, and check it.
    Story {
        file: PathBuf,
        /// On real processes, not in the simulator.
        #[arg(long)]
        real: bool,
        #[command(flatten)]
        site: Site,
    },
    /// Run plain `floodline` processes in two camps of network namespaces, and move a truck between them.
    Field(floodline_lab::field::Field),
    /// Time one pass in real time: plain processes and real TCP, over a radio with a rate, a delay and losses.
    #[cfg(target_os = "linux")]
    Pass(passing::Arguments),
    /// Measure one real device at its busiest: how fast it answers, its memory, and what it costs when idle.
    #[cfg(target_os = "linux")]
    Device(passing::Device),
    /// Simulate months of daily restarts and busy records, and see whether what devices keep levels off.
    Age(ageing::Arguments),
    /// Have thousands of devices dial one real headquarters, and measure it.
    #[cfg(target_os = "linux")]
    Crowd(passing::Dialling),
    /// Give one real shelter and one real handheld the news of a whole province, and measure them each day.
    Intake(intake::Arguments),
    /// Ask camps that have no laptop for names of every age, and send out a search for those that they lack.
    Recall {
        scenario: PathBuf,
        /// When the camps are asked. When the writes end, unless given.
        #[arg(long)]
        hour: Option<u16>,
        /// How many names to ask each camp for, from each day.
        #[arg(long, default_value_t = 30)]
        samples: usize,
        #[command(flatten)]
        threads: Threads,
    },
    /// Simulate the first hours of a scenario, and plan ferries from what one shelter has heard by then.
    Plan(planning::Arguments),
    /// Copy a scenario, and add a failure of the busiest camp's laptop in its busiest hour.
    Strike {
        scenario: PathBuf,
        /// The folder to write.
        out: PathBuf,
        /// As in faults.csv: lose, wipe, power...
        #[arg(long, default_value = "lose", value_parser = parse_word::<FaultKind>)]
        fault: FaultKind,
        /// How long the laptop is away, unless it is lost.
        #[arg(long, default_value_t = 6)]
        hours: u16,
    },
    /// Write a small scenario.
    Make {
        preset: Preset,
        /// The folder to write.
        out: PathBuf,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum Preset {
    /// Five camps, with trucks and drones.
    Brook,
    /// The same, but only two walking responders serve the last camp.
    Walkers,
}

impl Preset {
    fn scenario(self, seed: u64) -> Scenario {
        match self {
            Self::Brook => Recipe { seed, ..Recipe::default() }.scenario("brook"),
            Self::Walkers => Recipe { seed, ..Recipe::walkers() }.scenario("walkers"),
        }
    }
}

#[derive(Args)]
struct Site {
    /// The program to run, if not the one that was built beside this.
    #[arg(long)]
    floodline: Option<PathBuf>,
    /// The program that upgraded devices run: a later release, or a build with the feature `rehearsal`.
    #[arg(long)]
    next_floodline: Option<PathBuf>,
    /// Where to put the devices' data folders, if not in the system's temporary folder.
    #[arg(long)]
    scratch: Option<PathBuf>,
    /// Leave the data folders there afterwards.
    #[arg(long)]
    keep: bool,
}

impl Site {
    fn processes(self) -> Result<Processes, LabError> {
        let program = self.floodline.map_or_else(find_program, Ok)?;
        let processes = Processes::new(&program, &self.scratch.unwrap_or_else(std::env::temp_dir), self.keep)?;
        Ok(match self.next_floodline {
            Some(next) => processes.with_next_program(&next),
            None => processes,
        })
    }
}

#[derive(Args)]
struct Threads {
    /// For the simulation. `RAYON_NUM_THREADS` or else all cores, unless given.
    #[arg(long)]
    threads: Option<usize>,
}

impl Threads {
    fn settings(&self) -> Settings {
        Settings { threads: self.threads.unwrap_or_else(rayon::current_num_threads).max(1), ..Settings::default() }
    }
}

fn parse_word<T: DeserializeOwned>(name: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(name.into())
}

fn main() -> ExitCode {
    run(Cli::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode, LabError> {
    let judged = |passed| if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    match command {
        Command::Check { result } => return checking::check(&result).map(judged),
        Command::Hostile(arguments) => return checking::hostile(arguments).map(judged),
        Command::Story { file, real: true, site } => return checking::story(&file, &site.processes()?).map(judged),
        Command::Story { file, .. } => return checking::story(&file, &Simulator).map(judged),
        Command::Field(field) => return field.run().map(ExitCode::from),

        Command::Demo { port, speed, districts, headquarters, no_open, site } => demonstrate(
            site,
            demo::Options { port, speed, districts, headquarters, ..demo::Options::default() },
            !no_open,
        )?,
        Command::Run { play: arguments, site } => play(arguments, Default::default(), &site.processes()?)?,
        Command::Sim { play: arguments, simulation } => play(arguments, simulation, &Simulator)?,
        Command::Merge { parts, out } => {
            let (outcome, history) = Part::merge(&parts)?;
            write(&outcome, &history, &out)?
        }
        Command::Digest(arguments) => digesting::digest(arguments)?,
        Command::Batches(arguments) => batching::write_batches(arguments)?,
        Command::Late(arguments) => explaining::explain(arguments)?,
        Command::Drill(drill) => drill.run()?,
        Command::Report { results, out, svg } => report(&results, &out, svg.as_deref())?,
        #[cfg(target_os = "linux")]
        Command::Pass(arguments) => passing::measure(arguments)?,
        #[cfg(target_os = "linux")]
        Command::Device(arguments) => passing::try_device(arguments)?,
        #[cfg(target_os = "linux")]
        Command::Crowd(arguments) => passing::dial(arguments)?,
        Command::Plan(arguments) => planning::plan(arguments)?,
        Command::Intake(arguments) => intake::measure(arguments)?,
        Command::Age(arguments) => ageing::age(arguments)?,
        Command::Recall { scenario, hour, samples, threads } => recall(&scenario, hour, samples, threads)?,
        Command::Strike { scenario, out, fault, hours } => strike(&scenario, &out, fault, Time::hours(hours.into()))?,
        Command::Make { preset, out, seed } => preset.scenario(seed).write(&out)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn report(results: &[String], page: &Path, plots: Option<&Path>) -> Result<(), LabError> {
    let report = Report::new(results)?;
    plots.map_or(Ok(()), |folder| report.write_plots(folder))?;
    report.write_page(page)?;
    println!("wrote {}", page.display());
    Ok(())
}

fn strike(scenario: &Path, out: &Path, kind: FaultKind, span: Time) -> Result<(), LabError> {
    let mut scenario = Scenario::read(scenario)?;
    let (fault, writes) = scenario.strike_busiest_laptop(kind, span)?;
    println!("{} fails at hour {:.1}, in which its camp makes {writes} writes", fault.device, fault.t.as_hours());
    scenario.write(out)
}

fn demonstrate(site: Site, options: demo::Options, open_browser: bool) -> Result<(), LabError> {
    println!("Starting five camps, two trucks and a drone. Each device is a floodline process...");
    stop_on_ctrl_c(options.progress.clone())?;
    let host = site.processes()?;
    // The story waits for this lock, and so starts below the introduction.
    let mut out = std::io::stdout().lock();
    let demo = Demo::start(host.clone(), options, |line| println!("{line}"))?;
    let _ = writeln!(out, "\n{}", demo.introduction(host.program()));
    if open_browser && out.is_terminal() {
        let _ = open::that_detached(demo.url());
    }
    drop(out);
    demo.wait()
}
