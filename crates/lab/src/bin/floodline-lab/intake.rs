//! `floodline-lab intake`.

use std::path::PathBuf;

use clap::{Args, value_parser};
use floodline_lab::intake::{Intake, Names};
use floodline_lab::{LabError, Scenario};

use crate::progress::stop_on_ctrl_c;
use crate::{Site, Threads};

#[derive(Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u8).range(1..=100))]
    districts: u8,
    /// In each district. A camp has 15 devices.
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u8).range(1..))]
    camps: u8,
    /// The people who are on record before the first day.
    #[arg(long, default_value_t = 2_000_000)]
    records: usize,
    /// In the first week. After that there are two fifths as many.
    #[arg(long, default_value_t = 1_000_000)]
    updates_per_day: usize,
    #[arg(long, default_value_t = 21)]
    days: u8,
    /// A scenario whose people's names are recombined. Without one, a short list gives everyone many namesakes.
    #[arg(long, value_name = "SCENARIO")]
    names: Option<PathBuf>,
    #[command(flatten)]
    threads: Threads,
    #[command(flatten)]
    site: Site,
}

pub fn measure(arguments: Arguments) -> Result<(), LabError> {
    let names = arguments.names.map(|folder| Names::of_people_in(&Scenario::read(&folder)?)).transpose()?;
    let intake = Intake {
        districts: arguments.districts.into(),
        camps_a_district: arguments.camps.into(),
        existing: arguments.records,
        peak_updates_a_day: arguments.updates_per_day,
        days: arguments.days.into(),
        names: names.unwrap_or_default(),
    };
    let settings = arguments.threads.settings();
    stop_on_ctrl_c(settings.progress.clone())?;
    println!("MB    the shelter                  its searches, in ms            the handheld hub");
    println!(
        "day   updates    rows  memory   count missed    p50    p99     updates    rows metadata enrolment  memory"
    );
    intake.play(&arguments.site.processes()?.without_power_cuts(), &settings, |it| {
        let mb = |bytes: u64| bytes as f64 / 1e6;
        print!("{:3}{:10}{:8.0}{:8.0}", it.day, it.shelter_updates, mb(it.shelter_rows), mb(it.shelter_memory));
        print!("{:8}{:7}{:7.1}{:7.1}", it.searches, it.missed, it.search_p50_ms, it.search_p99_ms);
        print!("{:12}{:8.1}{:9.2}", it.handheld_updates, mb(it.handheld_rows), mb(it.handheld_metadata));
        println!("{:10.2}{:8.1}", mb(it.handheld_enrolment), mb(it.handheld_memory));
    })
}
