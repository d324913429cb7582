//! `floodline overview`, `locate` and `plan`.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::{Args, Subcommand};
use floodline_api::{CampOverview, Coordinates, Locate, Overview, Reply, Request};
use floodline_ferry::export::{clock, routes_gpx, timetable_csv};
use floodline_ferry::{Network, Plan, Spare};
use serde_json::json;

use crate::connection::{Connection, unexpected};
use crate::output::{Output, count, span, table};

#[derive(Subcommand)]
pub enum Command {
    /// Show what this device has heard of each camp, and where each vehicle was last seen
    Overview,
    /// At a shelter: set or correct a camp's position
    #[command(allow_negative_numbers = true)]
    Locate {
        camp: String,
        /// In decimal degrees. South is negative
        latitude: f64,
        /// In decimal degrees. West is negative
        longitude: f64,
    },
    /// Plan routes for spare vehicles, so that news reaches the shelters sooner
    Plan(Planning),
}

#[derive(Args)]
pub struct Planning {
    /// How far they may travel in a day, all together
    #[arg(long, value_name = "KM")]
    km_per_day: f64,
    /// How many can be spared. The plan may need fewer
    #[arg(long, default_value_t = Spare::default().vehicles)]
    vehicles: u32,
    /// In kilometres an hour, along straight lines
    #[arg(long, value_name = "KM/H", default_value_t = Spare::default().speed_kmh)]
    speed: f64,
    /// How far one goes on a battery or a tank
    #[arg(long, value_name = "KM", default_value_t = Spare::default().range_km)]
    range: f64,
    /// How long a new battery or a refill takes
    #[arg(long, value_name = "MINUTES", default_value_t = Spare::default().refuel_minutes)]
    refuel: f64,
    /// How long one stays at each camp
    #[arg(long, value_name = "MINUTES", default_value_t = Spare::default().stop_minutes)]
    stop: f64,
    /// A camp that they cannot reach. Repeat it for each
    #[arg(long, value_name = "CAMP")]
    unreachable: Vec<String>,
    /// Also write a week's timetable, starting now
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Also write the routes, for a navigation device
    #[arg(long, value_name = "FILE")]
    gpx: Option<PathBuf>,
}

impl Command {
    pub fn run(self, device: &mut Connection, output: Output) -> Result<()> {
        match self {
            Self::Overview => {
                let overview = ask_for_overview(device)?;
                output.show(&overview, || describe_overview(&overview))
            }
            Self::Locate { camp, latitude, longitude } => {
                let position = Coordinates { latitude, longitude };
                anyhow::ensure!(position.is_valid(), Coordinates::LIMITS);
                device.ask(Request::Locate(Locate { camp: camp.clone(), position }))?;
                output.show(&json!({}), || {
                    format!("{camp} is now at {latitude}, {longitude}. Vehicles will tell the other camps.")
                })
            }
            Self::Plan(planning) => planning.run(&ask_for_overview(device)?, output),
        }
    }
}

fn ask_for_overview(device: &mut Connection) -> Result<Overview> {
    let Reply::Overview(overview) = device.ask(Request::Overview)? else { return unexpected() };
    Ok(overview)
}

impl Planning {
    fn run(self, overview: &Overview, output: Output) -> Result<()> {
        let spare = Spare {
            vehicles: self.vehicles,
            km_per_day: self.km_per_day,
            speed_kmh: self.speed,
            range_km: self.range,
            refuel_minutes: self.refuel,
            stop_minutes: self.stop,
            unreachable: self.unreachable,
        };
        let network = Network::from_overview(overview);
        let plan = floodline_ferry::plan(&network, &spare)?;
        let write =
            |file: PathBuf, text| std::fs::write(&file, text).map_err(|why| anyhow!("{}: {why}", file.display()));
        if let Some(file) = self.csv {
            write(file, timetable_csv(&network, &plan.schedule, jiff::Timestamp::now()))?;
        }
        if let Some(file) = self.gpx {
            write(file, routes_gpx(&network, &plan.schedule))?;
        }
        output.show(&plan, || [waits(&plan, &network), routes(&plan), advice(&plan)].concat())
    }
}

fn describe_overview(overview: &Overview) -> String {
    let camp = |camp: &CampOverview| {
        let unknown = || "-".to_owned();
        [
            camp.name.clone(),
            camp.district.clone().unwrap_or_default(),
            camp.position.map_or_else(unknown, |at| format!("{:.4}, {:.4}", at.latitude, at.longitude)),
            camp.news_age_s.map_or_else(unknown, span),
            camp.not_lasting.map_or_else(unknown, |writes| writes.to_string()),
            camp.report.as_ref().map_or_else(unknown, |it| format!("{} of {}", it.short_passes, it.passes)),
            camp.report.as_ref().map_or_else(unknown, |it| it.silent.to_string()),
        ]
    };
    let heading =
        ["", "", "position", "age of news", "not lasting", "short passes", "silent devices"].map(String::from);
    let vehicles = table(overview.vehicles.iter().filter_map(|vehicle| {
        let last = vehicle.passes.last()?;
        Some([vehicle.name.clone(), format!("at {}", last.camp), format!("{} ago", span(last.age_s))])
    }));
    let vehicles = if vehicles.is_empty() { "  None has been heard of yet.".into() } else { vehicles };
    let camps = table([heading].into_iter().chain(overview.camps.iter().map(camp)));
    let unconfirmed = String::from_iter(overview.camps.iter().filter_map(|camp| {
        let at = camp.unconfirmed_position?;
        Some(format!(
            "A revoked shelter put {} at {:.4}, {:.4}. Plans ignore that. If it is right, set it again with `floodline locate`.\n",
            camp.name, at.latitude, at.longitude
        ))
    }));
    let unprotected = match &overview.unprotected[..] {
        [] => String::new(),
        names => format!("\nUnprotected, so that a thief could read their disks\n  {}", names.join(", ")),
    };
    format!("{unconfirmed}Camps\n{camps}\nVehicles, where last seen\n{vehicles}{unprotected}")
}

fn waits(plan: &Plan, network: &Network) -> String {
    let passes = network.trails.iter().map(Vec::len).sum::<usize>();
    let longest = plan.curve.iter().filter_map(|point| point.wait.p95_h).fold(1.0, f64::max);
    let curve = table(plan.curve.iter().map(|point| {
        let bar = "#".repeat((30.0 * point.wait.p95_h.unwrap_or(longest) / longest).ceil() as usize);
        [format!("{:.0} km a day", point.km_per_day), point.wait.to_string(), bar]
    }));
    format!(
        "Forecast wait for news to reach the shelters (passes heard of: {passes})\n  Before: {}\n  After:  {}\n\n\
         The wait at other budgets\n{curve}",
        plan.before, plan.after
    )
}

fn routes(plan: &Plan) -> String {
    let mut text = String::new();
    for (route, number) in plan.schedule.routes.iter().zip(1..) {
        let (vehicles, period) = (count(route.vehicles.into(), "vehicle"), clock(plan.schedule.period_h));
        text += &format!("\nRoute {number}: {:.1} km, {vehicles}, a round every {period} h\n", route.km);
        text += &table(route.stops.iter().map(|stop| {
            let refuel = if stop.refuel { "refuel, then" } else { "" }.into();
            [
                format!("+{}", clock(stop.hour)),
                plan.camps[stop.camp].clone(),
                refuel,
                format!("{:.1} km", stop.km_to_next),
            ]
        }));
    }
    text
}

fn advice(plan: &Plan) -> String {
    let laptops = table(plan.laptops.iter().map(|it| {
        let (share, hours) = (100.0 * it.share_of_writes, it.hours_to_shelter);
        [plan.camps[it.camp].clone(), format!("{share:.0}% of the devices, {hours:.0} h from any shelter")]
    }));
    let uplinks = table(
        plan.uplinks.iter().map(|it| [it.camps.map(|camp| &*plan.camps[camp]).join(" to "), it.wait.to_string()]),
    );
    let sections =
        [("A laptop would help most at", laptops), ("The best uplinks, and the wait with each and no ferry", uplinks)];
    sections.iter().filter(|(_, rows)| !rows.is_empty()).map(|(title, rows)| format!("\n{title}\n{rows}")).collect()
}
