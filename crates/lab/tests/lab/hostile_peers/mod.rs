//! A hostile peer gets nothing, crashes nothing, changes nothing, and cannot hold up an honest contact.
//!
//! All but one of the tests play the same story with one trick, by a drone (`d9`) and by a handheld in the camp (`h9`).

mod noise;
mod rogue;

use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use floodline_lab::Story;
use rayon::prelude::*;

use self::rogue::{Haul, Rogues, Trick};

/// The drone is in range for the whole of each honest pass, and for a while before it.
const STORY: &str = "
    camp north s0 h9 h0 h1 h2
    camp south s1 h3 h4
    alone t0 d9
    wait 1m
    create h0 r0 sighting name=Ana_Ruiz status=alive text=~3000
    create h3 r1 supply quantity=100 text=~900
    repeat 3
      wait 2m
      meet d9 north 50s 7.5MB
      wait 10s
      pass t0 north
      meet d9 south 50s 7.5MB
      wait 10s
      pass t0 south
      expect s1 finds Ana Ruiz
      edit h1 r1 quantity+=1$
      edit h4 r0 notes=~70$
      fetch h2 r1
      read h9 r0
      search h9 Ana Ruiz
      create h1 r2.$ person name=Mei_Lin text=~90$
      wait 2m
      expect h1 custodied r2.$
      meet d9 south 50s 7.5MB
      wait 1m
    end
    expect s1 whole r2.0
    lose h9
    lose d9
    heal
";

/// A write is marked only once the keepers have it, and while bulk is paused they are sent nothing.
const STEADY_WORK: &str = "
    camp north s0 h0 h1 h2 h9
    camp south s1
    camp east s2
    wait 1m
    repeat 50
      create h2 r$ sighting status=alive text=~900
      wait 5s
      expect h2 custodied r$
      wait 20s
    end
";

fn play(trick: Trick, seeds: u64) -> Arc<Haul> {
    play_in(STORY, trick, seeds)
}

fn play_in(story: &str, trick: Trick, seeds: u64) -> Arc<Haul> {
    let haul = Arc::new(Haul::default());
    (0..seeds).into_par_iter().for_each(|seed| {
        let story: Story = format!("seed {seed}\n{story}").parse().unwrap();
        let ending = story.play(&Rogues { trick, haul: haul.clone() }).unwrap();
        assert!(ending.is_happy(), "{trick:?}, with seed {seed}:\n{ending}");
    });
    assert!(haul.tries.load(Relaxed) >= seeds, "the trick was hardly tried");
    haul
}

/// A rogue that is turned away too early does no harm, and shows nothing.
fn assert_reached(counts: &[AtomicU64], seeds: u64, what: &str) {
    assert!(counts.iter().all(|count| count.load(Relaxed) >= seeds), "only {counts:?} {what} in {seeds} seeds");
}

#[test]
fn bytes_damaged_on_the_way() {
    play(Trick::Garble, 32);
}

#[test]
fn a_member_that_alters_what_it_passes_on() {
    assert_reached(&play(Trick::Forge, 256).forgeries, 256, "forgeries on welcomed links");
}

#[test]
fn a_member_that_claims_to_have_what_its_peer_has() {
    let haul = play(Trick::Mimic, 256);
    assert_reached(&haul.forgeries, 256, "forgeries on welcomed links");
    assert_reached(slice::from_ref(&haul.mimicries), 256, "false claims welcomed");
}

#[test]
fn a_member_that_stalls() {
    play(Trick::Stall, 32);
}

#[test]
fn a_member_that_mentions_writes_that_it_never_made() {
    assert_reached(slice::from_ref(&play_in(STEADY_WORK, Trick::Boast, 4).tries), 4 * 2000, "mentions");
}

#[test]
fn a_stranger_with_hundreds_of_idle_links() {
    assert_eq!(play(Trick::Swarm, 2).most_bytes_on_a_link.load(Relaxed), 1, "only the wire's version");
}

#[test]
fn a_stranger_that_repeats_the_beacons_it_hears() {
    assert!(play(Trick::Echo, 8).most_bytes_on_a_link.load(Relaxed) <= noise::HANDSHAKE_BYTES);
}

#[test]
fn a_replayed_session() {
    assert!(play(Trick::Replay, 8).most_bytes_on_a_link.load(Relaxed) <= noise::HANDSHAKE_BYTES);
}

#[test]
fn a_device_of_another_fleet_that_has_the_password() {
    let haul = play(Trick::Impostor, 8);
    assert_eq!(haul.plaintext_bytes.load(Relaxed), 0);
    assert_reached(&haul.introductions, 8, "handshakes finished");
}
