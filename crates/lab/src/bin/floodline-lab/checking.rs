//! The commands that hold the store to its promises: `check`, `hostile` and `story`. Each says whether they held.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use floodline_check::{Clause, History, judge};
use floodline_lab::hostile::{self, Draw};
use floodline_lab::{Host, LabError, Story};
use indicatif::ProgressBar;

#[derive(Args)]
pub struct Hostile {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many worlds to play.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Give up on a world after this many seconds, name its seed, and go on with the others.
    #[arg(long, value_name = "SECONDS", default_value_t = hostile::WORLD_TIMEOUT.as_secs())]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    timeout: u64,
    #[command(flatten)]
    draw: Draw,
    /// Print the first seed's world as a story, and play nothing.
    #[arg(long)]
    print: bool,
    /// For each broken clause, cut its first world down to the lines that matter, and write that to this folder.
    #[arg(long)]
    shrink: Option<PathBuf>,
    /// Shrink only for this clause, as the verdict names it.
    #[arg(long, requires = "shrink", value_parser = parse_clause)]
    clause: Option<Clause>,
}

fn parse_clause(name: &str) -> Result<Clause, String> {
    let clause = Clause::ALL.iter().find(|clause| format!("{clause:?}").eq_ignore_ascii_case(name));
    clause.copied().ok_or_else(|| format!("give one of {:?}", Clause::ALL))
}

pub fn check(result: &Path) -> Result<bool, LabError> {
    let history = History::load(&result.join(History::FILE)).map_err(LabError::setup)?;
    let verdict = judge(&history);
    print!("{verdict}");
    Ok(verdict.passed())
}

pub fn story(file: &Path, host: &dyn Host) -> Result<bool, LabError> {
    let ending = std::fs::read_to_string(file).map_err(LabError::in_file(file))?.parse::<Story>()?.play(host)?;
    print!("{ending}");
    Ok(ending.is_happy())
}

pub fn hostile(Hostile { from, seeds, timeout, draw, print, shrink, clause: only }: Hostile) -> Result<bool, LabError> {
    if print {
        print!("{}", hostile::world(from, draw));
        return Ok(true);
    }
    let bar = ProgressBar::new(seeds);
    let limit = Duration::from_secs(timeout);
    let trial = hostile::trial_within(limit, from..from.saturating_add(seeds), draw, || bar.inc(1))?;
    bar.finish_and_clear();
    println!("{}\n{} worlds, from seed {from}", trial.verdict, trial.worlds);
    if !trial.overdue.is_empty() {
        println!("These seeds did not end within {timeout} s: {:?}", trial.overdue);
        let reached = trial.worlds + trial.overdue.len() as u64;
        if reached < seeds {
            println!("They took up every thread, so the seeds from {} on were not played", from + reached);
        }
    }
    for (clause, seeds) in &trial.failures {
        println!("{clause:?} broke in {} of them, first with seeds {:?}", seeds.len(), &seeds[..seeds.len().min(24)]);
        if let Some(folder) = shrink.as_ref().filter(|_| only.is_none_or(|only| only == *clause)) {
            let file = folder.join(format!("{clause:?}-{}.story", seeds[0]).to_lowercase());
            let story = hostile::shrink(&hostile::world(seeds[0], draw), *clause);
            std::fs::create_dir_all(folder)
                .and_then(|()| std::fs::write(&file, &story))
                .map_err(LabError::in_file(&file))?;
            println!("  in {} lines: floodline-lab story {}", story.lines().count(), file.display());
        }
    }
    Ok(trial.failures.is_empty() && trial.overdue.is_empty())
}
