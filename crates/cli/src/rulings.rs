//! What a shelter can decide about another device.

use std::io::IsTerminal;

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use floodline_api::{DeviceId, Request};
use floodline_node::Folder;
use serde_json::json;

use crate::Global;
use crate::connection::Connection;

#[derive(Subcommand)]
pub enum Command {
    /// At a shelter: a device has been destroyed, so have the copies that it held made again
    Lost(Subject),
    /// At a shelter: a device may be in the wrong hands, so do that and also have every device refuse it
    Revoke(Subject),
}

#[derive(Args)]
pub struct Subject {
    /// Its name, or its number
    device: String,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        let (subject, verb, request): (_, _, fn(_) -> _) = match self {
            Self::Lost(subject) => (subject, "declare lost", Request::DeclareLost),
            Self::Revoke(subject) => (subject, "revoke", Request::Revoke),
        };
        let (device, name) = subject.identify(global)?;
        let mut shelter = Connection::open(global)?;
        if !subject.yes {
            confirm(&format!("This cannot be undone. Really {verb} {name}?"))?;
        }
        shelter.ask(request(device))?;
        global
            .output()
            .show(&json!({"device": device}), || format!("Done. Word about {name} goes out ahead of all else."))
    }
}

impl Subject {
    fn identify(&self, global: &Global) -> Result<(DeviceId, String)> {
        let fleet = Folder::open(global.data()).and_then(|folder| folder.enrolment()).ok().map(|device| device.fleet);
        let named = fleet.as_ref().and_then(|fleet| fleet.member_named(&self.device)).map(|claims| claims.device);
        let device = named.or(self.device.parse().ok().map(DeviceId)).with_context(|| {
            format!(
                "no device called {:?} was enrolled with this one: give its number instead, \
                 which is the first part of the id of anything that it wrote",
                self.device
            )
        })?;
        let known = fleet.and_then(|fleet| Some(fleet.members.get(&device)?.claims.name.clone()));
        Ok((device, known.map_or(format!("device {device}"), |name| format!("{name} (device {device})"))))
    }
}

fn confirm(question: &str) -> Result<()> {
    if !std::io::stdin().is_terminal() {
        bail!("this cannot be undone: add --yes to go ahead");
    }
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    if !answer.trim().to_lowercase().starts_with('y') {
        bail!("nothing was done");
    }
    Ok(())
}
