//! Small hostile worlds, drawn from seeds, played in the simulator and judged by the checker.

mod crowded;
mod hardship;
mod province;
mod shrink;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;

use floodline_check::{Clause, Verdict};
use rayon::prelude::*;

pub use self::hardship::Hardship;
pub use self::province::Trouble;
pub use self::shrink::shrink;
pub use self::world::{Draw, Harm, world};
use crate::story::Story;
use crate::{LabError, Simulator};

/// How a range of worlds fared.
#[derive(Default)]
pub struct Trial {
    /// Of all of them together.
    pub verdict: Verdict,
    pub worlds: u64,
    /// The seeds that broke each clause, in order.
    pub failures: BTreeMap<Clause, Vec<u64>>,
}

pub fn verdict_on(story: &str) -> Result<Verdict, LabError> {
    Ok(story.parse::<Story>()?.play(&Simulator)?.verdict)
}

/// `done` is called after each world.
pub fn trial(seeds: Range<u64>, draw: Draw, done: impl Fn() + Sync) -> Result<Trial, LabError> {
    let try_one = |seed| {
        let verdict =
            verdict_on(&world(seed, draw)).map_err(|error| LabError::Setup(format!("world {seed}: {error}")))?;
        done();
        Ok(Trial { failures: verdict.violated().map(|(clause, _)| (clause, vec![seed])).collect(), worlds: 1, verdict })
    };
    seeds.into_par_iter().map(try_one).try_reduce(Trial::default, |mut all, next| {
        all.verdict.absorb(next.verdict);
        all.worlds += next.worlds;
        next.failures.into_iter().for_each(|(clause, seeds)| all.failures.entry(clause).or_default().extend(seeds));
        Ok(all)
    })
}
