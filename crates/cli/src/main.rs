//! The `floodline` program.

mod serve;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[arg(long, global = true, env = "FLOODLINE_DATA", default_value = "floodline-data")]
    data: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run this device
    Serve(serve::Serve),
}

fn main() -> ExitCode {
    let Arguments { data, command: Command::Serve(serve) } = Arguments::parse();
    match serve.run(&data) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}
