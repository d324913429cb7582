//! Makes any world one of mixed versions, and changes nothing else in it.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Half of the devices start on the next release. A quarter are given it on the way, and run it from their next restart.
pub(super) fn add_to(story: &str, seed: u64) -> String {
    let (mut rng, lines) = (ChaCha8Rng::seed_from_u64(!seed), Vec::from_iter(story.lines()));
    let mut upgrades = vec![String::new(); lines.len()];
    for (number, line) in lines.iter().enumerate() {
        let words = Vec::from_iter(line.split_whitespace().take_while(|word| !word.starts_with('#')));
        let (["camp" | "headquarters", _, devices @ ..] | ["alone", devices @ ..]) = &words[..] else { continue };
        for device in devices {
            let after = match rng.gen_range(0..4) {
                0 | 1 => number,
                2 => rng.gen_range(number..lines.len()),
                _ => continue,
            };
            upgrades[after] += &format!("upgrade {device}\n");
        }
    }
    lines.iter().zip(upgrades).map(|(line, upgrades)| format!("{line}\n{upgrades}")).collect()
}
