//! The commands that play a scenario and measure it: `sim`, `run` and `recall`.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use clap::Args;
use floodline_check::History;
use floodline_lab::outcome::{Outcome, Part, Spread};
use floodline_lab::{Host, LabError, Recall, Scenario, Settings, Share, Time, Valley, Witness};
use floodline_replica::{Policy, PushPolicy};

use crate::progress::{showing_progress, stop_on_ctrl_c};
use crate::{Threads, parse_word};

/// What only the simulator can do.
#[derive(Args, Default)]
pub struct Simulation {
    /// Keep real indexes in only one camp of N. The other devices read their records from one pool, and make no searches.
    #[arg(long, value_name = "N")]
    index_one_in: Option<NonZeroUsize>,
    /// Charge each device time for computing, with a phone or a drone five times slower than a laptop.
    #[arg(long, conflicts_with = "hosts")]
    charge_cpu: bool,
}

#[derive(Args)]
pub struct Play {
    /// A scenario's folder.
    scenario: PathBuf,
    /// The folder for the result files.
    #[arg(long)]
    out: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How bodies choose their carriers: score, flood, random, spray or charge.
    #[arg(long, default_value = "score", value_parser = parse_word::<Policy>)]
    policy: Policy,
    /// How simulated devices send bodies ahead to waiting camps: delay:HOURS, prophet:HOURS, spray:COPIES,
    /// random:PERCENT, flood or off.
    #[arg(long)]
    push: Option<PushPolicy>,
    /// Found the fleet as one district, whatever camps.csv says.
    #[arg(long)]
    one_district: bool,
    /// Give the next release to every second device of each role. With `run`, name its program with --next-floodline.
    #[arg(long)]
    upgrade_half: bool,
    /// The round trip on every link.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u32,
    /// How many reports, check-ins, corrections and counts to time, of each.
    #[arg(long, default_value_t = 200)]
    samples: usize,
    #[command(flatten)]
    threads: Threads,
    /// Split the scenario over these hosts. Start the same command on each, and `merge` what they write.
    #[arg(long, value_delimiter = ',', value_name = "NAME:PORT,...", requires = "share")]
    hosts: Vec<String>,
    /// Which of the hosts this is, counting from 0.
    #[arg(long, requires = "hosts")]
    share: Option<usize>,
}

pub fn play(arguments: Play, simulation: Simulation, host: &dyn Host) -> Result<(), LabError> {
    let scenario = Scenario::read(&arguments.scenario)?;
    std::fs::create_dir_all(&arguments.out).map_err(LabError::in_file(&arguments.out))?;
    let witness = Witness::new(&scenario, host);
    let share = arguments.share.map(|number| Share { number, hosts: arguments.hosts });
    share.as_ref().inspect(|_| witness.expect_only_a_part());
    let spread = (host.reports_commits() && share.is_none()).then(Arc::<Spread>::default);
    let settings = Settings {
        observer: Some(match spread.clone() {
            Some(spread) => Arc::new((witness.clone(), spread)),
            None => witness.clone(),
        }),
        seed: arguments.seed,
        policy: arguments.policy,
        push: arguments.push.unwrap_or_default(),
        one_district: arguments.one_district,
        upgrades: if arguments.upgrade_half { half_of(&scenario) } else { BTreeMap::new() },
        latency: Time(i64::from(arguments.round_trip_ms) * 500),
        samples: arguments.samples,
        meters_short_passes: true,
        index_one_in: simulation.index_one_in,
        charges_for_computing: simulation.charge_cpu,
        share: share.clone(),
        ..arguments.threads.settings()
    };

    let (began, progress) = (Instant::now(), settings.progress.clone());
    stop_on_ctrl_c(progress.clone())?;
    let valley = Valley::new(&scenario, host, settings)?;
    let setup = began.elapsed().as_secs_f64();
    eprintln!("{} devices ready in {setup:.1} s", scenario.devices.len());
    let mut outcome = showing_progress(&progress, scenario.heading.end, || witness.finish(valley))?;
    outcome.spread = spread.map(|spread| spread.waits(&outcome));
    match share {
        Some(share) => Part::new(&share, &scenario, outcome, witness.history()).save(&arguments.out)?,
        None => write(&outcome, &witness.history(), &arguments.out)?,
    }
    println!("took {:.1} s, {setup:.1} s of it to set up", began.elapsed().as_secs_f64());
    Ok(())
}

/// Every second device of each role, from the start.
fn half_of(scenario: &Scenario) -> BTreeMap<usize, Time> {
    let mut devices = Vec::from_iter(0..scenario.devices.len());
    devices.sort_by_key(|&index| scenario.devices[index].role);
    devices.into_iter().step_by(2).map(|index| (index, Time::ZERO)).collect()
}

pub fn write(outcome: &Outcome, history: &History, out: &Path) -> Result<(), LabError> {
    let summary = outcome.write(out)?;
    history.save(&out.join(History::FILE)).map_err(LabError::setup)?;
    println!("{summary}");
    Ok(())
}

pub fn recall(scenario: &Path, hour: Option<u16>, samples: usize, threads: Threads) -> Result<(), LabError> {
    let (scenario, settings) = (Scenario::read(scenario)?, threads.settings());
    let asked = hour.map_or(scenario.heading.writes_end, |hour| Time::hours(hour.into()));
    let progress = settings.progress.clone();
    stop_on_ctrl_c(progress.clone())?;
    println!(
        "{}",
        showing_progress(&progress, scenario.heading.end, || Recall::measure(&scenario, asked, samples, settings))?
    );
    Ok(())
}
