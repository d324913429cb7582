//! Enrolling a volunteer's handheld at a shelter.

use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use floodline_fleet::Role;
use floodline_node::{Code, Config, Folder, Invitation};
use qrcode::QrCode;
use qrcode::render::unicode::Dense1x2;
use serde_json::json;

use crate::Global;
use crate::connection::Connection;
use crate::output::span;

#[derive(Subcommand)]
pub enum Command {
    /// At a delegated shelter: show a code, and its QR code, with which one volunteer's handheld can join
    Invite {
        /// How long the code lasts, up to an hour
        #[arg(long, default_value = "10m", value_name = "TIME", value_parser = humantime::parse_duration)]
        lasts: Duration,
    },
    /// Make this computer a handheld of the fleet, with a code from a shelter on the same network
    Join {
        code: Code,
        /// What others will see beside this device's writes
        #[arg(long)]
        name: String,
        /// The shelter's `links` address, where it cannot be found by broadcast
        #[arg(long, value_name = "HOST:PORT")]
        at: Option<String>,
    },
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Invite { lasts } => invite(global, lasts),
            Self::Join { code, name, at } => join(global, code, &name, at),
        }
    }
}

fn invite(global: &Global, lasts: Duration) -> Result<()> {
    let shelter = Connection::open(global)?.client;
    let invitation: Invitation = shelter.post("/v1/invitations", &json!({"seconds": lasts.as_secs()}))?;
    // Most terminals are light on dark.
    let picture =
        QrCode::new(&invitation.link)?.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
    global.output().show(&invitation, || {
        let (code, lasts) = (&invitation.code, span(invitation.expires_in_s));
        format!(
            "{picture}\n\nOn the volunteer's device, within {lasts}:\n  floodline join {code} --name \"THEIR NAME\""
        )
    })
}

fn join(global: &Global, code: Code, name: &str, at: Option<String>) -> Result<()> {
    // A code works once, so anything that is wrong with the folder must come out first.
    let path = global.data();
    let mut config = Folder::prepare(&path)?;
    if let Some(shelter) = at {
        config = Config { peers: vec![shelter], discovery: false, ..config };
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let enrolment = runtime.block_on(floodline_node::join(code, name, &config))?;
    Folder::create(&path, &enrolment, config.capacity_for(Role::Handheld))?;
    let (fleet, device) = (&enrolment.fleet.name, enrolment.certificate.claims.device);
    global.output().show(&json!({"fleet": fleet, "device": device, "data": path}), || {
        format!("Joined {fleet} as device {device}. Start it with:\n  floodline serve --data {}", path.display())
    })
}
