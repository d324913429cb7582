//! The promises under lasting hardships: nights, drives as the only carrier, damaged carriers and the rest.

use floodline_check::Clause;
use floodline_lab::hostile::{self, Draw};
use floodline_lab::{Simulator, Story};

use crate::promises::assert_ends_well;

const TWO_CAMPS: &str = "camp north s0 h0 h1
     camp south s1
     wait 1m
     create h0 r0 sighting name=Ana_Ruiz text=^2000
     wait 1m";

#[test]
fn harsh_worlds_keep_every_promise() {
    let trial = hostile::trial(0..200, Draw { harsh: true, ..Draw::default() }, || ()).unwrap();
    assert_eq!(trial.failures, Default::default(), "{}", trial.verdict);
}

#[test]
fn a_drive_carries_a_record_whole() {
    assert_ends_well(&format!("{TWO_CAMPS}\nexpect s1 misses Ana Ruiz\ndrive s0 s1\nexpect s1 whole r0"), &Simulator);
}

#[test]
fn the_checker_holds_devices_that_share_a_drive_to_converge() {
    // The drive goes only the wrong way, and the truck never leaves the first camp.
    let story = format!("alone t0\n{TWO_CAMPS}\nroute t0 north\nheal\ndrive s1 s0");
    let verdict = story.parse::<Story>().unwrap().play(&Simulator).unwrap().verdict;
    assert!(verdict.violated().any(|(clause, _)| clause == Clause::Arrives), "{verdict}");
}
