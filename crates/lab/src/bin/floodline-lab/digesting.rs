//! `digest`: prints a digest of each story and hostile world, to compare with those of another commit.

use std::path::PathBuf;

use clap::Args;
use floodline_lab::hostile::{self, Draw};
use floodline_lab::{DigestingSimulator, LabError, Story};
use rayon::prelude::*;

#[derive(Args)]
pub struct Arguments {
    /// Story files to play, before the hostile worlds.
    stories: Vec<PathBuf>,
    /// The first hostile world's seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many hostile worlds to play.
    #[arg(long, default_value_t = 200)]
    seeds: u64,
    #[command(flatten)]
    draw: Draw,
    /// Print a line for each device, to see which of them behave differently.
    #[arg(long)]
    devices: bool,
}

pub fn digest(Arguments { stories, from, seeds, draw, devices }: Arguments) -> Result<(), LabError> {
    let mut texts = Vec::new();
    for file in &stories {
        texts.push((file.display().to_string(), std::fs::read_to_string(file).map_err(LabError::in_file(file))?));
    }
    texts.extend((from..from.saturating_add(seeds)).map(|seed| (format!("world {seed}"), hostile::world(seed, draw))));
    let lines = |(name, text): &(String, String)| {
        let host = DigestingSimulator::default();
        text.parse::<Story>()?.play(&host)?;
        Ok(match devices {
            true => {
                host.by_device().iter().map(|(device, digest)| format!("{digest:016x} {name} {device}\n")).collect()
            }
            false => format!("{:016x} {name}\n", host.total()),
        })
    };
    print!("{}", texts.par_iter().map(lines).collect::<Result<String, LabError>>()?);
    Ok(())
}
