//! The promises in fleets of several districts.

use rayon::prelude::*;

use crate::promises::{assert_ends_well, stories_in};
use floodline_lab::Simulator;

/// `scripts/planted-bugs` shows that each story fails without its rule.
#[test]
fn editions_keep_their_ordering_rules() {
    let files = stories_in("editions");
    assert!(!files.is_empty());
    files.par_iter().for_each(|file| assert_ends_well(&std::fs::read_to_string(file).unwrap(), &Simulator));
}
