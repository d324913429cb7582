//! `floodline-lab pass`.

use std::time::Duration;

use clap::{Args, value_parser};
use floodline_lab::pass::{Pass, Radio};
use floodline_lab::{LabError, Settings};

use crate::{Site, stop_on_ctrl_c};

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
    let (pass, settings) = (Pass { radio, lasts, camp_devices, existing }, Settings::default());
    stop_on_ctrl_c(settings.progress.clone())?;
    println!("{}", pass.measure(&arguments.site.processes()?, &settings, |line| eprintln!("{line}"))?);
    Ok(())
}
