//! Carrying on when the lost edits had cancelled or replaced each other, so that a last copy has only their outcome.

use super::last_copies::{check_south_shows, two_phones_carry_on, two_phones_walk_south};
use super::*;

#[test]
fn a_lost_amount_that_the_phones_own_amount_cancels_is_written_again() {
    let lost = ["edit s0 read quantity+=-7", "edit h4 read quantity+=7"];
    check_south_shows(&lost, "read", "quantity", json!([600]));
}

#[test]
fn a_guests_earlier_stay_does_not_come_back() {
    let lost = [
        "edit s0 own guest/1=Bed_3",
        "pass t0 north",
        "pass t0 south",
        "edit s0 own -guest/1",
        "edit h4 own guest/1=Bed_2",
        "edit s0 own -guest/1",
    ];
    assert_eq!(two_phones_walk_south(&lost).values("s1", "own", "guest/1"), json!([{"name": "Bed 3"}]));
    for phones in [["h3", "h4"], ["h4", "h3"]] {
        let mut valley = two_phones_carry_on(&lost, phones);
        let before = valley.read("s1", "own");
        assert_eq!(before.left_as["guest/1"], [json!({"name": "Bed 2"})], "after {phones:?}");
        valley.wait(Time::minutes(70 * 60));
        let after = valley.read("s1", "own");
        assert!(after.version.updates > before.version.updates, "the originals have not turned up");
        assert_eq!(after.left_as["guest/1"], [json!({"name": "Bed 2"})], "with the originals, after {phones:?}");
    }
}

/// The phone h3 leaves North between a report of a death and its correction.
fn status_after_a_missed_correction(phones: [&str; 2]) -> Value {
    let lost = ["edit s0 own status=dead", "read h3 own", "read h4 own", "move h3", "edit s0 own status=alive"];
    two_phones_carry_on(&lost, phones).values("s1", "own", "status")
}

#[test]
fn a_staler_phone_that_carries_on_first_leaves_a_death_corrected() {
    assert_eq!(status_after_a_missed_correction(["h3", "h4"]), json!(["alive"]));
}

#[test]
fn a_staler_phone_that_carries_on_second_leaves_a_death_corrected() {
    assert_eq!(status_after_a_missed_correction(["h4", "h3"]), json!(["alive"]), "the corrected death has come back");
}

#[test]
fn a_staler_phone_brings_back_nothing_that_had_been_replaced() {
    for (wrong, correction, field, expected) in [
        ("status=dead", "h4 own status=alive", "status", json!(["alive"])),
        ("status=dead", "s0 own status=missing", "status", json!(["missing"])),
        ("status=dead", "h0 own -status", "status", json!([])),
        ("quantity=5", "s0 own quantity=50", "quantity", json!([50])),
        ("guest/1=Bed_2", "s0 own guest/1=Bed_3", "guest/1", json!([{"name": "Bed 3"}])),
    ] {
        let (wrong, correction) = (format!("edit s0 own {wrong}"), format!("edit {correction}"));
        check_south_shows(&[&wrong, "read h3 own", "move h3", &correction], "own", field, expected);
    }
}
