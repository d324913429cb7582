//! The promises under lasting hardships: nights, drives as the only carrier, damaged carriers and the rest.

use floodline_check::Clause;
use floodline_lab::hostile::{self, Draw, Hardship};
use floodline_lab::{Simulator, Story};
use rayon::prelude::*;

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

fn assert_all_hold(seeds: &[u64], draw: Draw) {
    seeds.par_iter().for_each(|&seed| {
        let verdict = hostile::verdict_on(&hostile::world(seed, draw)).unwrap();
        assert!(verdict.passed(), "seed {seed}:\n{verdict}");
    });
}

fn tiny_disks(hardship: Option<Hardship>) -> Draw {
    Draw { harsh: true, tiny_disks: true, hardship, ..Draw::default() }
}

#[test]
fn a_full_phone_learns_by_drive_the_position_of_a_write_that_is_below_its_floor() {
    assert_all_hold(&[31_100_101, 32_100_120], tiny_disks(None));
}

#[test]
fn a_drive_brings_a_small_hub_the_records_that_it_has_sent_for() {
    assert_all_hold(&[31_100_118, 32_100_105], tiny_disks(None));
}

#[test]
fn a_vehicle_confirms_by_drive_the_positions_that_a_fleets_only_shelter_gave() {
    assert_all_hold(&[41_100_081, 41_100_173], tiny_disks(Some(Hardship::OnlyDrives)));
}

#[test]
fn a_drives_spare_bundles_do_not_keep_out_one_that_needs_a_third_holder() {
    assert_all_hold(&[41_100_102], tiny_disks(Some(Hardship::OnlyDrives)));
}

#[test]
fn a_phone_that_is_full_of_its_own_texts_catches_up_by_drive() {
    assert_all_hold(&[41_100_020], tiny_disks(Some(Hardship::OnlyDrives)));
}

#[test]
#[should_panic(expected = "broken: [Identical]")]
fn known_bug_a_phone_that_joins_a_tiny_full_hub_catches_up_by_drive() {
    let verdict = hostile::verdict_on(&hostile::world(32_100_154, tiny_disks(None))).unwrap();
    let broken = Vec::from_iter(verdict.violated().map(|(clause, _)| clause));
    assert!(broken.is_empty(), "broken: {broken:?}");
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
