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
    /// At a delegated shelter: show a code, and its QR code, with which volunteers' handhelds can join
    Invite {
        /// How many handhelds the code admits. Each gets a number of its own, and can be revoked alone
        #[arg(long, default_value_t = 1, value_name = "COUNT", visible_alias = "devices")]
        phones: u32,
        /// Make no new code, and stop this one from admitting any more
        #[arg(long, value_name = "CODE", conflicts_with_all = ["phones", "lasts"])]
        end: Option<Code>,
        /// How long the code lasts, up to an hour
        #[arg(long, default_value = "10m", value_name = "TIME", value_parser = humantime::parse_duration)]
        lasts: Duration,
    },
    /// Make this computer a handheld of the fleet, with a code from a shelter on the same network
    ///
    /// A volunteer whose shelter has been revoked runs it again, with a code from another shelter. The device then
    /// keeps its name, its number and all that it holds.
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
            Self::Invite { end: Some(code), .. } => end_invitation(global, code),
            Self::Invite { phones, lasts, .. } => invite(global, lasts, phones),
            Self::Join { code, name, at } => join(global, code, &name, at),
        }
    }
}

fn end_invitation(global: &Global, code: Code) -> Result<()> {
    let (shelter, code) = (Connection::open(global)?.client, code.to_string());
    shelter.post::<serde::de::IgnoredAny>("/v1/roll/end-invitation", &code)?;
    global.output().show(&json!({"ended": code}), || "That code admits nobody else. Those who have joined stay.".into())
}

fn invite(global: &Global, lasts: Duration, phones: u32) -> Result<()> {
    let shelter = Connection::open(global)?.client;
    let invitation: Invitation =
        shelter.post("/v1/invitations", &json!({"seconds": lasts.as_secs(), "devices": phones}))?;
    // Most terminals are light on dark.
    let picture =
        QrCode::new(&invitation.link)?.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
    global.output().show(&invitation, || {
        let (code, lasts) = (&invitation.code, span(invitation.expires_in_s));
        let whose =
            if phones == 1 { "the volunteer's device".into() } else { format!("each of up to {phones} devices") };
        format!("{picture}\n\nOn {whose}, within {lasts}:\n  floodline join {code} --name \"THEIR NAME\"")
    })
}

fn join(global: &Global, code: Code, name: &str, at: Option<String>) -> Result<()> {
    // Joining uses up one of the code's places, so anything that is wrong with the folder must come out first.
    let path = global.data();
    let volunteer = match Folder::open(&path) {
        Ok(_) => {
            let folder = crate::unlocking::open_folder(global, None)?;
            Some((folder.enrolment()?, folder)).filter(|(it, _)| it.certificate.sponsor().is_some())
        }
        Err(_) => None,
    };
    let mut config = match &volunteer {
        Some((_, folder)) => folder.config()?,
        None => Folder::prepare(&path)?,
    };
    if let Some(shelter) = &at {
        config = Config { peers: vec![shelter.clone()], discovery: false, ..config };
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (enrolment, is_new) = match volunteer {
        Some((enrolment, _)) => {
            runtime.block_on(floodline_node::rejoin(code, &enrolment, &config))?;
            (enrolment, false)
        }
        None => (runtime.block_on(floodline_node::join(code, name, &config))?, true),
    };
    let (capacity, mut advice) = (config.capacity_for(Role::Handheld), String::new());
    if let Some(shelter) = &at
        && !Folder::settle_with_peer(&path, capacity, shelter)?
    {
        advice =
            format!("\nIf broadcasts do not reach the shelter, first list {shelter:?} in `peers` in floodline.toml.");
    }
    if is_new {
        Folder::create_here(&path, &enrolment, capacity)?;
    }
    let (fleet, device) = (&enrolment.fleet.name, enrolment.certificate.claims.device);
    global.output().show(&json!({"fleet": fleet, "device": device, "data": path}), || {
        let joined = if is_new { "Joined" } else { "Rejoined" };
        format!(
            "{joined} {fleet} as device {device}. Start it with:\n  floodline serve --data {}{advice}",
            path.display()
        )
    })
}
