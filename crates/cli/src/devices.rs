//! `floodline devices`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use floodline_fleet::Role;
use floodline_node::{DeviceFilter, KnownDevice};

use crate::output::{Output, span, table};

#[derive(Args)]
pub struct Filter {
    /// Only those with this in their name, or with this number
    name: Option<String>,
    /// Only those that were enrolled in this camp
    #[arg(long)]
    camp: Option<String>,
    /// Only those with this role: handheld, shelter, truck or drone
    #[arg(long)]
    role: Option<Role>,
    /// Only those that run this release, as in 0.2 or 0.2.1. "older" and "newer" give those that this device cannot
    /// link to, and "unknown" those that it has not met
    #[arg(long, value_name = "VERSION")]
    runs: Option<String>,
    /// Only those that have not been heard of for this long, as in 12h, or ever
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    silent_for: Option<Duration>,
    /// Only those in this state
    #[arg(long, value_parser = KnownDevice::STATES)]
    state: Option<String>,
}

pub fn list(all: &[KnownDevice], filter: Filter, output: Output) -> Result<()> {
    let Filter { name, camp, role, runs: version, silent_for, state } = filter;
    let filter = DeviceFilter { name, camp, role, version, silent_for, state };
    let listed: Vec<_> = all.iter().filter(|known| filter.admits(known)).collect();
    let names: BTreeMap<_, _> = all.iter().map(|known| (known.enrolled.device, &known.enrolled.name)).collect();
    let row = |known: &&KnownDevice| {
        let sponsor = known.enrolled.sponsor.map(|shelter| match names.get(&shelter) {
            Some(name) => format!("enrolled by {name} (device {shelter})"),
            None => format!("enrolled by device {shelter}"),
        });
        let last_heard = match known.last_heard_s {
            _ if known.in_range => "now".into(),
            Some(seconds) => format!("{} ago", span(seconds)),
            None => "unknown".into(),
        };
        [
            known.enrolled.device.to_string(),
            known.enrolled.name.clone(),
            known.enrolled.role.name().into(),
            known.enrolled.camp.clone().unwrap_or_default(),
            known.version.clone().unwrap_or("unknown".into()),
            last_heard,
            known.state().into(),
            sponsor.unwrap_or_default(),
        ]
    };
    output.show(&listed, || {
        if listed.is_empty() {
            return format!("No device matches. This one knows of {}.", all.len());
        }
        let heading = ["NUMBER", "NAME", "ROLE", "CAMP", "VERSION", "LAST HEARD OF", "STATE", ""].map(String::from);
        table([heading].into_iter().chain(listed.iter().map(row)))
    })
}
