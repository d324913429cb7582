//! Erasure in hostile worlds.

use floodline_check::Clause;
use floodline_lab::hostile::{self, Draw};

#[test]
fn worlds_with_erasures_keep_every_promise() {
    let trial = hostile::trial(0..24, Draw { erasures: true, ..Draw::default() }, || {}).unwrap();
    assert_eq!(trial.failures, Default::default());
    for clause in [Clause::Hidden, Clause::Destroyed] {
        assert!(trial.verdict.cases(clause) > 100, "{clause:?} was hardly put to the test:\n{}", trial.verdict);
    }
}

#[test]
fn worlds_in_which_undos_cross_confirmations_keep_every_promise() {
    let trial = hostile::trial(0..48, Draw { crossed_undos: true, ..Draw::default() }, || {}).unwrap();
    assert_eq!(trial.failures, Default::default());
    assert!(trial.verdict.cases(Clause::Hidden) > 100, "it was hardly put to the test:\n{}", trial.verdict);
}
