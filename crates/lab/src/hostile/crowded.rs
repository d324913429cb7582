//! Draws a world for one promise, three disks in two minutes: bursts of heavy writes crowd one camp's slow radio.
//!
//! Three disks take two crossings of the radio. The writes come as fast as leaves time for those, and no faster.
//! Faults take some of that time, so with them a world may ask for more than can be done.

use std::fmt::Write;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Harm;

/// An eighth of the usual.
const RADIO_BYTES_PER_MS: u64 = 30;
/// If each write crossed twice and nothing else did, none would take longer than this.
const LONGEST_QUEUE_MS: u64 = 90_000;
/// Fields, and about the bytes that they take. The last is all summary.
const WRITES: [(&str, u64); 4] =
    [("text=~30000", 30_300), ("text=~30000", 30_300), ("text=~4000", 4_300), ("detail*200=~40", 11_000)];

pub fn world(seed: u64, harm: Harm) -> String {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut people: Vec<_> = (0..rng.gen_range(3..=9)).map(|number| format!("h{number}")).collect();
    if rng.gen_bool(0.5) {
        people[0] = "s0".into();
    }
    let (latency, camp) = (rng.gen_range(1..=200), people.join(" "));
    let mut story = format!("seed {seed}\nlatency {latency}ms\nradio {RADIO_BYTES_PER_MS}KB\ncamp c0 {camp}\n");
    story += "camp c1 s1 h10 h11\ncamp c2 s2\ncamp c3 s3\nalone t0 d0\nwait 30s\n";

    // The keepers may have another camp's news to take first.
    if rng.gen_bool(0.25) {
        _ = writeln!(story, "repeat {}\ncreate s1 news$ sighting detail*200=~40\nend", rng.gen_range(20..200));
        story += "pass t0 c1\nmeet t0 c0 30s 7.5MB\n";
    }
    for visitor in ["d0", "h10", "h11"] {
        if rng.gen_bool(0.5) {
            _ = writeln!(story, "move {visitor} c0\nwait {}ms", rng.gen_range(0..60_000));
            people.extend(visitor.starts_with('h').then(|| visitor.into()));
        }
    }

    let mut steps = Vec::new();
    let (mut queue_ms, mut serial) = (0_u64, 0);
    for _ in 0..rng.gen_range(1..=3) {
        let count = rng.gen_range(1..=3);
        let writers: Vec<_> = people.choose_multiple(&mut rng, count).collect();
        let (&(fields, bytes), gap_ms) = (WRITES.choose(&mut rng).expect("there are some"), rng.gen_range(200..3000));
        for writer in writers.iter().cycle().take(rng.gen_range(10..60)) {
            let takes_ms = 2 * bytes / RADIO_BYTES_PER_MS;
            let wait_ms = (queue_ms + takes_ms).saturating_sub(LONGEST_QUEUE_MS).max(gap_ms);
            (queue_ms, serial) = (queue_ms.saturating_sub(wait_ms) + takes_ms, serial + 1);
            steps.push(format!("wait {wait_ms}ms\ncreate {writer} r{serial} sighting status=seen {fields}\n"));
        }
    }
    let faults: &[&str] = match harm {
        Harm::None => &[],
        Harm::Passing => &["crash", "power", "pause"],
        Harm::TwoLosses => &["power", "wipe", "lose"],
        Harm::ManyLosses => &["power", "wipe", "lose", "wipe", "lose"],
    };
    for (&fault, victim) in faults.iter().zip(people.choose_multiple(&mut rng, faults.len())) {
        let span = if fault == "lose" { String::new() } else { format!(" {}ms", rng.gen_range(10..40_000)) };
        steps.insert(rng.gen_range(0..steps.len()), format!("{fault} {victim}{span}\n"));
    }
    story + &steps.concat() + "wait 1h\nheal\n"
}
