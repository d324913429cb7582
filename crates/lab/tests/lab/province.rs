//! The promises in fleets of several districts.

use rayon::prelude::*;

use crate::promises::{assert_ends_well, stories_in};
use floodline_lab::Simulator;

/// `scripts/planted-bugs` shows that each story fails without its rule.
/// They keep every promise but one: a district with fewer than three shelters gets no lasting copies elsewhere.
#[test]
#[should_panic(expected = "Broken (Remade)")]
fn known_bug_a_small_districts_writes_never_become_lasting() {
    let files = stories_in("editions");
    assert!(!files.is_empty());
    files.par_iter().for_each(|file| assert_ends_well(&std::fs::read_to_string(file).unwrap(), &Simulator));
}
