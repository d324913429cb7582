//! `plan`: plans ferries for a scenario, from what one of its shelters has heard.

use std::path::PathBuf;
use std::time::Instant;

use clap::Args;
use floodline_api::{Overview, Reply, Request};
use floodline_ferry::{Network, Plan, Spare};
use floodline_fleet::Role;
use floodline_lab::scenario::PASS;
use floodline_lab::{LabError, Scenario, Simulator, Time, Valley};

use crate::Threads;
use crate::progress::{showing_progress, stop_on_ctrl_c};

#[derive(Args)]
pub struct Arguments {
    /// A scenario's folder. Its camps.csv gives the positions.
    scenario: PathBuf,
    /// When the shelter is asked, and the plan begins.
    #[arg(long, default_value_t = 72)]
    hour: u16,
    /// For all the drones together.
    #[arg(long)]
    km_per_day: f64,
    /// How many drones can be spared. Each flies at 60 km/h, and needs 20 minutes for a new battery every 40 km.
    #[arg(long, default_value_t = 4)]
    vehicles: u32,
    /// The shelter to ask, if not the scenario's first.
    #[arg(long)]
    shelter: Option<String>,
    /// Keep the shelter's answer in this JSON file. If the file exists, plan from it, and simulate nothing.
    #[arg(long, value_name = "FILE")]
    heard: Option<PathBuf>,
    /// The file to write, with a row of `drone,t,camp` for each pass until the scenario ends.
    #[arg(long)]
    out: PathBuf,
    #[command(flatten)]
    threads: Threads,
}

pub fn plan(arguments: Arguments) -> Result<(), LabError> {
    let (scenario, start) = (Scenario::read(&arguments.scenario)?, Time::hours(arguments.hour.into()));
    let spare = Spare { vehicles: arguments.vehicles, km_per_day: arguments.km_per_day, ..Spare::default() };
    spare.check(&Network::default()).map_err(LabError::setup)?;
    if start >= scenario.heading.end {
        return Err(LabError::Scenario("it ends before the plan would begin: give an earlier --hour".into()));
    }
    let overview = match &arguments.heard {
        Some(file) if file.exists() => {
            let text = std::fs::read(file).map_err(LabError::in_file(file))?;
            serde_json::from_slice(&text).map_err(LabError::in_file(file))?
        }
        _ => ask_shelter(&arguments, &scenario, start)?,
    };
    if let Some(file) = &arguments.heard {
        std::fs::write(file, serde_json::json!(overview).to_string()).map_err(LabError::in_file(file))?;
    }
    let began = Instant::now();
    let plan = floodline_ferry::plan(&Network::from_overview(&overview), &spare).map_err(LabError::setup)?;
    println!("planned for {} camps in {:.1} s", plan.camps.len(), began.elapsed().as_secs_f64());
    for route in &plan.schedule.routes {
        let (stops, km, period) = (route.stops.len(), route.km, plan.schedule.period_h);
        println!("a round of {stops} stops and {km:.0} km every {period:.1} h, drones: {}", route.vehicles);
    }
    println!("forecast before: {}\nforecast after: {}", plan.before, plan.after);
    write(&arguments, &plan, start, scenario.heading.end).map_err(LabError::in_file(&arguments.out))
}

fn ask_shelter(arguments: &Arguments, scenario: &Scenario, when: Time) -> Result<Overview, LabError> {
    let mut shelters = scenario.devices.iter().filter(|it| it.role == Role::Shelter).map(|it| &it.device);
    let name = shelters.find(|&name| arguments.shelter.as_ref().is_none_or(|wanted| wanted == name));
    let name = name.ok_or_else(|| LabError::Scenario("it has no such shelter".into()))?;
    let settings = arguments.threads.settings();
    let progress = settings.progress.clone();
    stop_on_ctrl_c(progress.clone())?;
    let mut valley = Valley::new(scenario, &Simulator, settings)?;
    showing_progress(&progress, when, || valley.run_until(when))?;
    match valley.ask(valley.device(name)?, Request::Overview)?.map(|response| response.result) {
        Some(Ok(Reply::Overview(overview))) => Ok(overview),
        _ => Err(LabError::Scenario(format!("{name} is down at that hour: choose another with --shelter"))),
    }
}

fn write(arguments: &Arguments, plan: &Plan, start: Time, end: Time) -> csv::Result<()> {
    let mut passes = Vec::new();
    for (itinerary, drone) in plan.schedule.itineraries().zip(1..) {
        let timed = itinerary.map(|stop| ((start.as_seconds() + stop.hour * 3600.0).round() as i64, drone, stop));
        passes.extend(timed.take_while(|&(t, ..)| Time::seconds(t) + PASS <= end));
    }
    passes.sort_by_key(|&(t, drone, _)| (t, drone));
    // A round that is flown at full speed runs ahead of the daily budget, so the last one may have to be cut short.
    let mut km_left = arguments.km_per_day * (end - start).as_hours() / 24.0;
    let mut file = csv::Writer::from_path(&arguments.out)?;
    file.write_record(["drone", "t", "camp"])?;
    for (t, drone, stop) in passes {
        file.serialize((format!("ferry-{drone}"), t, &plan.camps[stop.camp]))?;
        km_left -= stop.km_to_next;
        if km_left < 0.0 {
            break;
        }
    }
    Ok(file.flush()?)
}
