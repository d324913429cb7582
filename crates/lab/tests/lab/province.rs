//! The promises in fleets of several districts.

use floodline_check::Clause;
use floodline_lab::Simulator;
use floodline_lab::hostile::{self, Draw};
use rayon::prelude::*;

use crate::promises::{assert_ends_well, stories_in};

/// Each clause that breaks in these worlds of small districts and of large ones, with its seed.
fn broken_in(small: &[u64], large: &[u64]) -> Vec<(u64, Clause)> {
    let worlds = small.par_iter().map(|&seed| (seed, false)).chain(large.par_iter().map(|&seed| (seed, true)));
    let broken = worlds.flat_map(|(seed, large)| {
        let world = hostile::world(seed, Draw { districts: true, large, ..Draw::default() });
        hostile::verdict_on(&world).unwrap().violated().map(|(clause, _)| (seed, clause)).collect::<Vec<_>>()
    });
    broken.collect()
}

#[test]
fn worlds_of_several_districts_keep_every_promise() {
    assert_eq!(broken_in(&Vec::from_iter(0..16), &Vec::from_iter(1000..1008)), []);
}

#[test]
fn worlds_that_once_stranded_a_write_at_a_border_heal() {
    let (small, large) =
        ([23, 29, 34, 35, 42, 51, 56, 62, 74, 85, 96], [1010, 1013, 1017, 1024, 1032, 1033, 1079, 1095]);
    assert_eq!(broken_in(&small, &large), []);
}

#[test]
fn worlds_with_thin_links_and_fetches_keep_every_promise() {
    let draw = Draw { districts: true, thin_links: true, fetches: true, ..Draw::default() };
    assert_eq!(hostile::trial(0..4, draw, || {}).unwrap().failures, Default::default());
}

#[test]
fn worlds_with_a_headquarters_keep_every_promise() {
    let draw = Draw { districts: true, headquarters: true, ..Draw::default() };
    assert_eq!(hostile::trial(0..6, draw, || {}).unwrap().failures, Default::default());
}

#[test]
fn worlds_that_lose_their_headquarters_for_good_keep_every_promise() {
    let draw = Draw { districts: true, headquarters: true, ..Draw::default() };
    let seeds = Vec::from_iter((0..200).filter(|&seed| hostile::world(seed, draw).contains("\nlose s98")).take(2));
    assert_eq!(seeds.len(), 2);
    for seed in seeds {
        assert_eq!(hostile::trial(seed..seed + 1, draw, || {}).unwrap().failures, Default::default());
    }
}

#[test]
fn news_and_texts_cross_a_headquarters() {
    let files = stories_in("headquarters");
    assert!(!files.is_empty());
    files.par_iter().for_each(|file| assert_ends_well(&std::fs::read_to_string(file).unwrap(), &Simulator));
}

/// `scripts/planted-bugs` shows that each story fails without its rule.
#[test]
fn news_crosses_borders_in_order() {
    let files = stories_in("editions");
    assert!(!files.is_empty());
    files.par_iter().for_each(|file| assert_ends_well(&std::fs::read_to_string(file).unwrap(), &Simulator));
}

#[test]
fn worlds_that_once_stalled_behind_a_small_phone_or_a_lost_bundle_heal() {
    assert_eq!(broken_in(&[135, 2173, 940_050, 940_100], &[]), []);
}

/// A hub of phones can neither follow its walkers nor skip, and then has a large report that it cannot adopt yet.
#[test]
fn a_world_whose_walkers_have_dropped_what_a_small_hub_lacks_heals() {
    let draw = Draw { districts: true, large: true, fetches: true, ..Draw::default() };
    assert_eq!(hostile::trial(3130..3131, draw, || {}).unwrap().failures, Default::default());
}

#[test]
fn a_tiny_phone_at_a_border_keeps_on_its_disk_what_is_not_custodied() {
    assert_eq!(broken_in(&[5_000_153], &[]), []);
}

/// The other body was written abroad and published here, so it never spreads to the first body's third shelter.
#[test]
fn a_record_is_made_whole_at_a_shelter_that_gets_its_first_body_after_the_summaries() {
    assert_eq!(broken_in(&[12_131], &[]), []);
}

#[test]
fn the_writes_of_a_fleets_only_laptop_gain_custody_among_small_phones() {
    assert_eq!(broken_in(&[], &[14_100]), []);
}

/// In each, a write has no body, and the only third device to have it is a full phone that has its core.
#[test]
fn a_core_on_a_full_phone_is_no_third_copy() {
    let draw = Draw { districts: true, ..Draw::default() };
    let worlds = [(77_070_365, draw), (77_100_150, Draw { mixed_versions: true, erasures: true, ..draw })];
    worlds.into_par_iter().for_each(|(seed, draw)| {
        assert_eq!(hostile::trial(seed..seed + 1, draw, || {}).unwrap().failures, Default::default());
    });
}

#[test]
fn a_posted_phones_status_always_names_the_news_that_it_waits_for() {
    assert_eq!(broken_in(&[13_112, 5_000_040, 5_000_548, 8_810_150], &[]), []);
}

/// The late shelter has met nobody, and nobody else knows of it.
#[test]
#[should_panic(expected = "[(5000031, Lasting)]")]
fn known_bug_a_lasting_mark_waits_for_a_shelter_that_was_enrolled_late() {
    assert_eq!(broken_in(&[5_000_031], &[]), []);
}

/// In the same world, every device has room to spare.
#[test]
fn nothing_is_dropped_for_a_mark_that_a_ruling_has_made_easier() {
    assert!(broken_in(&[5_000_031], &[]).iter().all(|&(_, clause)| clause == Clause::Lasting));
}

/// A phone carries a segment whole, and is then sent its core.
#[test]
fn a_core_never_takes_the_place_of_its_whole_segment() {
    let draw = Draw { districts: true, harsh: true, ..Draw::default() };
    assert_eq!(hostile::trial(83060031..83060032, draw, || {}).unwrap().failures, Default::default());
}
