//! The `floodline` program: it runs a device, sets up a fleet, and is a client of a running device.

#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod allocator;
mod archive;
mod cautions;
mod connection;
mod desk;
mod devices;
mod districts;
mod drive;
mod enrol;
mod erasures;
mod exposure;
mod ferries;
mod fleet;
mod headquarters;
mod import;
mod logging;
mod output;
mod passphrase;
mod reading;
mod rulings;
mod saving;
mod serve;
mod showing;
mod status;
mod stranded;
mod tokens;
mod unlocking;
mod unread;
mod verify;
mod volunteers;
mod web;
mod writing;

use std::convert::Infallible;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, CommandFactory, Parser, Subcommand};
use floodline_node::{STORE_FORMAT, WIRE_VERSION, Wire};

use crate::connection::Connection;
use crate::output::Output;

/// `scripts/release` adds the commit.
const VERSION: &str = match option_env!("FLOODLINE_VERSION") {
    Some(version) => version,
    None => env!("CARGO_PKG_VERSION"),
};

/// A build with the feature `rehearsal` stands in for the next release: see docs/upgrading.md.
const WIRE: Wire = if cfg!(feature = "rehearsal") { Wire::REHEARSAL } else { Wire(WIRE_VERSION) };

fn version() -> &'static str {
    let rehearsal = if WIRE.is_rehearsal() { ", for rehearsals only" } else { "" };
    format!("{VERSION}, wire version {}, store format {STORE_FORMAT}{rehearsal}", WIRE.0).leak()
}

const FIRST_STEPS: &str = "\
First steps:
  floodline fleet create \"Elm Valley\"
  floodline enrol north-desk --role shelter --camp North
  floodline serve --data devices/north-desk
  floodline sighting \"Ana Ruiz\" --place \"North school\" --data devices/north-desk
  floodline search \"ana ruis\" --data devices/north-desk";

/// Missing-person reports, sightings, rosters and supplies, carried between camps that have no network.
#[derive(Parser)]
#[command(version = version(), after_help = FIRST_STEPS)]
struct Arguments {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

#[derive(Args)]
#[command(next_help_heading = "Options for every command")]
struct Global {
    /// The device's data folder [default: ~/.local/share/floodline, or %LOCALAPPDATA%\floodline on Windows]
    #[arg(long, global = true, env = "FLOODLINE_DATA", value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// The device's API, if its data folder is not at hand, as in http://127.0.0.1:7350
    #[arg(long, global = true, env = "FLOODLINE_URL", value_parser = url)]
    url: Option<String>,
    /// The API's token, if the data folder is not at hand
    #[arg(long, global = true, env = "FLOODLINE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// For commands that read a data folder that a password protects: whose password to ask for
    #[arg(long, global = true, value_name = "NAME")]
    unlock_as: Option<String>,
    /// Print JSON, for programs
    #[arg(long, global = true)]
    json: bool,
    /// Forget what the device has shown before, and accept its answers even if it has lost some of that
    // It ends "catching up" at once, which is all that it gains. It is off because records may then go back to older
    // versions. Use it when what the device lost is gone for good. See journal/carrying-on.md.
    #[arg(long, global = true)]
    new_session: bool,
}

impl Global {
    fn data(&self) -> PathBuf {
        self.data.clone().unwrap_or_else(floodline_platform::data_folder)
    }

    fn output(&self) -> Output {
        Output { json: self.json }
    }
}

/// The `http://` may be left out, as it is in floodline.toml.
fn url(text: &str) -> Result<String, Infallible> {
    Ok(if text.contains("://") { text.into() } else { format!("http://{text}") })
}

#[derive(Subcommand)]
enum Command {
    /// Run this device
    Serve(serve::Serve),
    /// Show who is in range, what is not yet safe, disk use, and news from each camp
    Status,
    #[command(flatten)]
    Reading(reading::Command),
    #[command(flatten)]
    Writing(writing::Command),
    #[command(flatten)]
    Desk(desk::Command),
    #[command(flatten)]
    Fleet(fleet::Command),
    #[command(flatten)]
    Volunteers(volunteers::Command),
    #[command(flatten)]
    Unlocking(unlocking::Command),
    #[command(flatten)]
    Rulings(rulings::Command),
    #[command(flatten)]
    Erasures(erasures::Command),
    #[command(flatten)]
    Ending(archive::Command),
    #[command(flatten)]
    Ferries(ferries::Command),
    /// Carry records on a USB drive, or back a shelter up to one
    #[command(subcommand)]
    Drive(drive::Command),
    /// List this device's writes that follow one lost to disk damage, or write them again
    Stranded(stranded::Stranded),
    /// At a shelter: list the writes that wait for news that has not arrived, or write them again
    HeldBack(stranded::Stranded),
    /// Check every file in the data folder of a device that is not running
    Verify(verify::Verify),
    /// Give another program a token that allows only what it needs, or take one back
    #[command(subcommand)]
    Token(tokens::Command),
    /// Let relatives outside search by name on the web. It asks the shelter at --url, with a token of scope `search`
    Web(web::Web),
    /// Print the API's OpenAPI description
    Openapi,
    /// Print completions for a shell
    Completions { shell: clap_complete::Shell },
}

fn run(command: Command, global: &Global) -> Result<()> {
    let (output, device) = (global.output(), || Connection::open(global));
    match command {
        Command::Serve(serve) => serve.run(&global.data()),
        Command::Status => status::run(&mut device()?, output),
        Command::Reading(command) => command.run(&mut device()?, output),
        Command::Writing(command) => command.run(&mut device()?, output),
        Command::Desk(command) => command.run(global),
        Command::Fleet(command) => command.run(output),
        Command::Volunteers(command) => command.run(global),
        Command::Unlocking(command) => command.run(global),
        Command::Rulings(command) => command.run(global),
        Command::Ending(command) => command.run(global),
        Command::Erasures(command) => command.run(global),
        Command::Ferries(command) => command.run(&mut device()?, output),
        Command::Drive(command) => command.run(global),
        Command::Stranded(writes) => writes.run(stranded::Whose::Own, &mut device()?, output),
        Command::HeldBack(writes) => writes.run(stranded::Whose::HeldBack, &mut device()?, output),
        Command::Verify(verify) => verify.run(global),
        Command::Token(command) => command.run(global),
        Command::Web(web) => web.run(global),
        Command::Openapi => output::print(&serde_json::to_string_pretty(&floodline_node::openapi())?),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "floodline", &mut script);
            output::print(&String::from_utf8(script)?)
        }
    }
}

fn main() -> ExitCode {
    let Arguments { global, command } = Arguments::parse();
    match run(command, &global) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            global.output().fail(&error);
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_that_the_guide_and_the_help_give_is_understood() {
        let guide = concat!(
            include_str!("../../../docs/deploy.md"),
            include_str!("../../../docs/troubleshooting.md"),
            include_str!("../../../docs/encryption.md"),
            include_str!("../../../docs/archive.md"),
            include_str!("../../../docs/erasure.md")
        );
        let lines = guide.lines().chain(FIRST_STEPS.lines().map(str::trim));
        let commands: Vec<_> = lines.filter(|line| line.starts_with("floodline ")).collect();
        assert!(commands.len() > 20);
        for command in commands {
            if let Err(error) = Arguments::try_parse_from(shlex::split(command).unwrap()) {
                panic!("{command}: {error}");
            }
        }
    }
}
