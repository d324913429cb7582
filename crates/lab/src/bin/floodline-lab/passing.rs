//! `floodline-lab pass`, `device` and `crowd`: the measurements in real time.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, value_parser};
use floodline_lab::real_time::{Backlog, Crowd, Pass, Radio, Trial};
use floodline_lab::scenario::RADIO_BITS_PER_S;
use floodline_lab::{LabError, Scenario, Settings, Time};

use crate::progress::{showing_progress, stop_on_ctrl_c};
use crate::{Site, Threads};

#[derive(Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(1..=600))]
    seconds: u64,
    /// For both directions together.
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(10..))]
    kbits_per_s: u32,
    #[arg(long, default_value_t = 100)]
    round_trip_ms: u16,
    /// Packets lost in every thousand.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u16).range(..=500))]
    loss_per_mille: u16,
    /// Processes in the camp.
    #[arg(long, default_value_t = 200)]
    devices: usize,
    /// Records that both sides have already.
    #[arg(long, default_value_t = 20_000)]
    existing: usize,
    /// The handhelds of other camps that wrote what the truck brings. They are simulated.
    #[arg(long, default_value_t = 2000)]
    far_writers: usize,
    /// Keep the simulated data folders here, or use the ones that were kept here before.
    #[arg(long)]
    backlog: Option<PathBuf>,
    #[command(flatten)]
    site: Site,
}

pub fn measure(arguments: Arguments) -> Result<(), LabError> {
    let radio = Radio {
        bits_per_s: f64::from(arguments.kbits_per_s) * 1000.0,
        round_trip: Duration::from_millis(arguments.round_trip_ms.into()),
        loss: f64::from(arguments.loss_per_mille) / 1000.0,
    };
    let (lasts, camp_devices, existing) =
        (Duration::from_secs(arguments.seconds), arguments.devices, arguments.existing);
    let (pass, settings) = (
        Pass {
            radio,
            lasts,
            camp_devices,
            existing,
            far_writers: arguments.far_writers,
            min_far_camps: 2,
            backlog: arguments.backlog,
        },
        Settings::default(),
    );
    stop_on_ctrl_c(settings.progress.clone())?;
    println!("{}", pass.measure(&arguments.site.processes()?, &settings, |line| eprintln!("{line}"))?);
    Ok(())
}

#[derive(Args)]
pub struct Device {
    /// Its largest camp with a laptop is cut off, and then met by the best-informed vehicle.
    scenario: PathBuf,
    /// How long the camp is cut off for. These hours are simulated.
    #[arg(long, default_value_t = 48)]
    hours: u16,
    /// Keep the simulated data folders here, or use the ones that were kept here before.
    #[arg(long)]
    backlog: Option<PathBuf>,
    /// Leave out the trial in which the laptop is the hub.
    #[arg(long)]
    no_laptop: bool,
    #[command(flatten)]
    threads: Threads,
    /// Of the pass, and of each other stretch that is measured.
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(1..=600))]
    seconds: u64,
    #[command(flatten)]
    site: Site,
}

pub fn try_device(arguments: Device) -> Result<(), LabError> {
    let (host, settings) = (arguments.site.processes()?, arguments.threads.settings());
    stop_on_ctrl_c(settings.progress.clone())?;
    let folder = arguments.backlog.unwrap_or_else(|| host.scratch().join("backlog"));
    let backlog = match Backlog::open(&folder) {
        Some(backlog) => backlog,
        None => {
            let (scenario, span) = (Scenario::read(&arguments.scenario)?, Time::hours(arguments.hours.into()));
            showing_progress(&settings.progress, span, || Backlog::make(scenario, span, &settings, &folder))?
        }
    };
    let radio = Radio { bits_per_s: RADIO_BITS_PER_S, round_trip: Duration::from_millis(100), loss: 0.0 };
    for with_laptop in [true, false].into_iter().skip(arguments.no_laptop.into()) {
        let trial = Trial { backlog: &backlog, with_laptop, radio, span: Duration::from_secs(arguments.seconds) };
        println!("{}", trial.run(&host, &settings.progress, |line| eprintln!("{line}"))?);
    }
    Ok(())
}

#[derive(Args)]
pub struct Dialling {
    /// How many dial, each by a link of its own. One in 14 is a camp's shelter, and the rest are lone phones.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u16).range(1..=16_000))]
    devices: u16,
    /// They find a way out at even intervals within this time.
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(0..=600))]
    seconds: u64,
    /// The sightings that the headquarters has already, and that every device must download.
    #[arg(long, default_value_t = 100)]
    records: u16,
    /// How many of the devices bring a sighting, which every other must get.
    #[arg(long, default_value_t = 10)]
    writers: u16,
    #[command(flatten)]
    threads: Threads,
    #[command(flatten)]
    site: Site,
}

pub fn dial(arguments: Dialling) -> Result<(), LabError> {
    let (host, settings) = (arguments.site.processes()?, arguments.threads.settings());
    stop_on_ctrl_c(settings.progress.clone())?;
    let crowd = Crowd {
        devices: arguments.devices.into(),
        within: Duration::from_secs(arguments.seconds),
        records: arguments.records.into(),
        writers: arguments.writers.min(arguments.devices).into(),
    };
    println!("{}", crowd.measure(&host, &settings, |line| eprintln!("{line}"))?);
    Ok(())
}
