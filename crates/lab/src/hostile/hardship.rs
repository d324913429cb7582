//! Conditions that last for a whole world, beside its bursts of writes and faults.

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

/// Besides the hardship that a world is about, it has each of the others with these odds.
const ODDS_OF_ANOTHER: f64 = 0.15;

/// What makes a harsh world hard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Hardship {
    /// Every device is switched off each night, also during the healing.
    Nights,
    /// No vehicle's radio meets a camp. One USB drive goes from device to device.
    OnlyDrives,
    /// Every lost disk is a vehicle's, which is damaged just after a pass.
    DamagedCarriers,
    /// The fleet has one shelter or two.
    FewShelters,
    /// Long values hardly compress.
    Noise,
    /// The first shelter, the first truck, or both are destroyed.
    FirstLost,
}

pub(super) fn draw(rng: &mut ChaCha8Rng) -> Vec<Hardship> {
    let all = <Hardship as clap::ValueEnum>::value_variants();
    let main = all.choose(rng).copied();
    all.iter().copied().filter(|&it| rng.gen_bool(ODDS_OF_ANOTHER) || Some(it) == main).collect()
}
