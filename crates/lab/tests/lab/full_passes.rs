//! Worlds in which a name arrives only if a short pass is used well. Contacts are also cut at any byte, and devices restart,
//! so each saving must leave the promises whole.

use floodline_lab::Simulator;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::promises::assert_ends_well;

/// `t0` takes the short passes. A pass by `t1` makes the hub of `a1` seal a segment.
const PROVINCE: &str = "
camp a1 s0 h0 h1
camp a2 s1 h2 h3
camp a3 s2
camp b1 s3
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0 t1
district south b1 b2 b3
border t2
route t0 a1 a2 a3
route t1 a1 a2 a3
route t2 a1 b1 b2 b3
wait 1m
";

const LAST_NAME: &str = "create s0 last sighting name=Grace_Achebe\nwait 2m\n";

/// Plays the world that `steps` draws from each seed, and heals it.
fn play(seeds: u64, steps: impl Fn(&mut ChaCha8Rng) -> String + Sync) {
    (0..seeds).into_par_iter().for_each(|seed| {
        let steps = steps(&mut ChaCha8Rng::seed_from_u64(seed));
        assert_ends_well(&format!("seed {seed}{PROVINCE}{steps}heal\nexpect s5 finds Grace Achebe\n"), &Simulator);
    });
}

/// Fields whose values take about 25 bytes each the first time that they cross a link, and little after that.
fn vocabulary(rng: &mut ChaCha8Rng, words: usize) -> String {
    let mut word = || String::from_iter((0..40).map(|_| rng.gen_range('a'..='z')));
    String::from_iter((0..words).map(|n| format!(" f/{n}={}", word())))
}

fn segments(label: &str, count: usize, fields: &str) -> String {
    format!("repeat {count}\ncreate s0 {label}$ sighting{fields}\nwait 5s\npass t1 a1\nend\n")
}

/// Three contacts that are cut within their first 4 KB. One end may crash after each.
fn mishaps(rng: &mut ChaCha8Rng, camp: &str, shelter: &str) -> String {
    String::from_iter((0..3).map(|_| {
        let crashed = [Some("t0"), Some(shelter), None][rng.gen_range(0..3)];
        let crash = crashed.map_or(String::new(), |device| format!("crash {device} 5s\n"));
        format!("meet t0 {camp} 30s {}B\nwait 1m\n{crash}wait 3m\n", rng.gen_range(300..4000))
    }))
}

fn short_pass(kb: u32) -> String {
    format!("meet t0 a1 30s {kb}KB\nwait 2m\npass t0 a2\nexpect s1 finds Grace Achebe\n")
}

/// The segments take 66 KB as they are stored, and 12 as deltas.
#[test]
fn segments_that_share_their_words_fit_a_short_pass() {
    play(4, |rng| {
        let backlog = segments("r", 24, &vocabulary(rng, 100));
        [backlog, LAST_NAME.into(), mishaps(rng, "a1", "s0"), short_pass(30)].concat()
    });
}

/// The last segment takes 10 KB by itself. The pair's earlier pass had room to spare.
#[test]
fn a_pairs_first_short_pass_gains_from_the_pass_before() {
    play(4, |rng| {
        let fields = vocabulary(rng, 400);
        let first = segments("r", 2, &fields) + "pass t0 a1\n";
        let second = format!("create s0 again sighting{fields}\n{LAST_NAME}{}", short_pass(8));
        [first, second, segments("later", 2, &fields), mishaps(rng, "a1", "s0")].concat()
    });
}

/// The backlog takes over 60 KB whole, mostly in digests. The truck is then lost, with only some of its annexes delivered.
#[test]
fn cores_go_ahead_of_their_annexes_through_a_short_pass() {
    play(2, |rng| {
        let backlog = "repeat 5000\ncreate s0 r$ sighting status=alive text=~300\nend\n";
        let delivery = "pass t0 a1\nmeet t0 a2 30s 35KB\nwait 2m\nexpect s1 finds Grace Achebe\n";
        [backlog, LAST_NAME, delivery, &mishaps(rng, "a2", "s1"), "lose t0\n"].concat()
    });
}
