//! Small hostile worlds, drawn from seeds, played in the simulator and judged by the checker.

mod crowded;
mod erasures;
mod hardship;
mod headquarters;
mod province;
mod shrink;
mod sweep;
mod upgrades;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodline_check::{Clause, Verdict};

pub use self::hardship::Hardship;
pub use self::province::Trouble;
pub use self::shrink::shrink;
pub use self::world::{Draw, Harm, world};
use crate::story::Story;
use crate::{LabError, Simulator};

/// Most worlds take under a second, and the longest some minutes.
pub const WORLD_TIMEOUT: Duration = Duration::from_secs(900);

/// How a range of worlds fared.
#[derive(Default)]
pub struct Trial {
    /// Of all of them together.
    pub verdict: Verdict,
    pub worlds: u64,
    /// The seeds that broke each clause, in order.
    pub failures: BTreeMap<Clause, Vec<u64>>,
    /// The seeds of the worlds that did not end in time. They are not counted in `worlds`.
    pub overdue: Vec<u64>,
}

pub fn verdict_on(story: &str) -> Result<Verdict, LabError> {
    Ok(story.parse::<Story>()?.play(&Simulator)?.verdict)
}

/// `done` is called after each world. A world that outlasts [`WORLD_TIMEOUT`] is an error.
pub fn trial(seeds: Range<u64>, draw: Draw, done: impl Fn()) -> Result<Trial, LabError> {
    let trial = trial_within(WORLD_TIMEOUT, seeds, draw, done)?;
    match trial.overdue.first() {
        Some(seed) => Err(LabError::Setup(format!("world {seed} did not end within {WORLD_TIMEOUT:?}"))),
        None => Ok(trial),
    }
}

/// Gives up on each world after `limit`, and goes on with the others.
pub fn trial_within(limit: Duration, seeds: Range<u64>, draw: Draw, done: impl Fn()) -> Result<Trial, LabError> {
    let mut trial = Trial::default();
    let play = move |seed| verdict_on(&world(seed, draw));
    sweep::sweep(seeds, limit, play, |seed, verdict| {
        done();
        let Some(verdict) = verdict else {
            trial.overdue.push(seed);
            return Ok(());
        };
        let verdict = verdict.map_err(|error| LabError::Setup(format!("world {seed}: {error}")))?;
        verdict.violated().for_each(|(clause, _)| trial.failures.entry(clause).or_default().push(seed));
        trial.verdict.absorb(verdict);
        trial.worlds += 1;
        Ok(())
    })?;
    Ok(trial)
}
