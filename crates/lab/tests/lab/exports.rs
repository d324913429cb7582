//! Hostile worlds in which a write once failed to leave its district for its lasting copies.

use floodline_lab::hostile::{self, Draw, Harm};

#[test]
fn a_segment_leaves_its_district_when_a_keeper_has_bundled_only_its_start() {
    let draw = Draw { districts: true, ..Draw::default() };
    assert_eq!(hostile::trial(730_069..730_070, draw, || {}).unwrap().failures, Default::default());
}

#[test]
fn a_walker_that_has_dropped_a_segment_still_delivers_its_bundle() {
    let draw = Draw { districts: true, harm: Some(Harm::TwoLosses), ..Draw::default() };
    assert_eq!(hostile::trial(7_320_121..7_320_122, draw, || {}).unwrap().failures, Default::default());
}
