//! Carrying on when the last copies are large, many, or of records that the handheld has only read.

use super::*;

/// At minute 20, South has both rosters, and no vehicle will reach North before its three logs drown.
fn before_the_flood() -> Played {
    let mut valley = Played::until(
        0,
        "camp north s0 h0 h1 h2 h3 h4
         camp south s1
         alone t0
         wait 1m
         create h4 own roster beds=100
         create s0 read roster beds=100
         wait 1m
         edit s0 own beds+=-10
         edit s0 read beds+=-10
         wait 1m
         pass t0 north
         pass t0 south
         wait 1h
         lose s0
         lose h0
         lose h1
         lose h2
         lose h3
         move h4 south
         declare-lost s1 s0
         declare-lost s1 h0
         declare-lost s1 h1
         declare-lost s1 h2
         declare-lost s1 h3
         repeat 4
         heal
         end",
    );
    valley.wait(Time::minutes(20));
    valley
}

fn carry_on(valley: &mut Played) {
    valley.wait(Time::minutes(72 * 60));
    assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(30 * 60));
}

fn setting(fields: impl IntoIterator<Item = (String, Value)>) -> Edit {
    Edit { set: fields.into_iter().collect(), ..Edit::default() }
}

#[test]
fn an_edit_of_the_most_fields_is_written_again() {
    let mut valley = before_the_flood();
    valley.edit("s0", "own", setting((0..512).map(|n| (format!("guest/{n}"), json!("Bo Chen")))));
    valley.wait(Time::minutes(1));
    assert_eq!(valley.values("h4", "own", "guest/511"), json!(["Bo Chen"]));
    carry_on(&mut valley);
    assert_eq!(valley.values("s1", "own", "guest/511"), json!(["Bo Chen"]));
}

#[test]
fn a_held_back_edit_of_the_most_counts_is_written_again() {
    let mut valley = Played::holding_back("wait 1s");
    valley.edit("h2", "ana", setting((0..512).map(|n| (format!("item/{n}"), json!(5)))));
    valley.wait(Time::minutes(1));
    valley.rule_on_all("s1");
    assert_eq!(valley.values("s1", "ana", "item/511"), json!([5]));
}

#[test]
fn a_stocktake_that_followed_a_surviving_amount_is_written_again() {
    let mut valley = before_the_flood();
    for roster in ["own", "read"] {
        valley.edit("s0", roster, setting([("beds".into(), json!(20))]));
        valley.wait(Time::minutes(1));
        assert_eq!(valley.values("h4", roster, "beds"), json!([20]));
    }
    carry_on(&mut valley);
    assert_eq!(["own", "read"].map(|roster| valley.values("s1", roster, "beds")), [json!([20]), json!([20])]);
}

#[test]
fn over_a_thousand_shown_reports_are_written_again() {
    let mut valley = before_the_flood();
    let shows = |valley: &mut Played, device, id| {
        matches!(valley.ask(device, Request::Read(id)), Ok(Reply::Reading(Reading::Whole(_))))
    };
    let mut reports = Vec::new();
    for n in 0..1100 {
        let fields = [("name".into(), json!(format!("Person {n}")))].into();
        let create = Request::Create(Create { kind: Kind::Person, about: None, fields, key: None });
        let Ok(Reply::Written(written)) = valley.ask("s0", create) else { panic!("not written") };
        reports.push(written.record);
    }
    valley.wait(Time::minutes(1));
    assert!(reports.iter().all(|&id| shows(&mut valley, "h4", id)));
    carry_on(&mut valley);
    assert_eq!(reports.iter().filter(|&&id| shows(&mut valley, "s1", id)).count(), reports.len());
}

#[test]
fn a_guest_who_had_checked_out_is_written_again() {
    let mut valley = before_the_flood();
    valley.edit("s0", "own", setting([("guest/1".into(), json!({"name": "Omar Haddad"}))]));
    valley.edit("s0", "own", unsetting("guest/1"));
    valley.wait(Time::minutes(1));
    assert!(!valley.read("h4", "own").left_as.is_empty());
    carry_on(&mut valley);
    assert!(!valley.read("s1", "own").left_as.is_empty(), "the guest has left no trace");
}

/// North's three logs, with `LOST` in them, are out of reach and declared lost. They come back after 120 hours.
const TWO_PHONES_WALK_SOUTH: &str = "
    camp north s0 h0 h1 h3 h4
    camp south s1
    alone t0
    move h3
    move h4
    wait 2m
    move h3 north
    move h4 north
    wait 2m
    create h4 own supply quantity=100 status=missing
    create s0 read supply quantity=100
    wait 1m
    read h4 own
    pass t0 north
    pass t0 south
    edit s0 own unit=kg
    wait 5s
    read h4 own
    LOST
    read h3 own
    read h4 own
    read h3 read
    read h4 read
    wait 5s
    move h3 south
    move h4 south
    declare-lost s1 s0
    declare-lost s1 h0
    declare-lost s1 h1
    repeat 10
    pass t0 south
    wait 12h
    end
    pass t0 north
    pass t0 south
    wait 30h";

pub(super) fn two_phones_walk_south(lost: &[&str]) -> Played {
    let lost: String = lost.iter().map(|step| format!("wait 5s\n{step}\nwait 5s\n")).collect();
    Played::until(74, &TWO_PHONES_WALK_SOUTH.replace("LOST", &lost))
}

pub(super) fn two_phones_carry_on(lost: &[&str], phones: [&str; 2]) -> Played {
    let mut valley = two_phones_walk_south(lost);
    valley.edit("s1", "read", adding("quantity", 500));
    for phone in phones {
        assert_eq!(valley.ask(phone, Request::CarryOn), Ok(Reply::Done));
        valley.wait(Time::minutes(10));
    }
    valley
}

/// Whichever phone is first, and both before and after the originals turn up.
pub(super) fn check_south_shows(lost: &[&str], label: &str, field: &str, expected: Value) {
    for phones in [["h3", "h4"], ["h4", "h3"]] {
        let mut valley = two_phones_carry_on(lost, phones);
        assert_eq!(valley.values("s1", label, field), expected, "after {lost:?} and {phones:?}");
        let before = valley.read("s1", label).version.updates;
        valley.wait(Time::minutes(70 * 60));
        assert!(valley.read("s1", label).version.updates > before, "the originals have not turned up");
        assert_eq!(valley.values("s1", label, field), expected, "with {lost:?} after {phones:?}");
    }
}

#[test]
fn amounts_that_a_phone_knows_only_as_a_sum_count_once() {
    check_south_shows(&["edit s0 read quantity+=-30", "edit h0 read quantity+=-7"], "read", "quantity", json!([563]));
    check_south_shows(&["edit s0 own quantity+=-30"], "own", "quantity", json!([70]));
}

#[test]
fn a_phones_stocktake_of_another_phones_lost_amount_is_written_again() {
    let lost = ["read h3 own", "edit h3 read quantity+=-30", "edit h4 read quantity=65"];
    check_south_shows(&lost, "read", "quantity", json!([565]));
}

#[test]
fn a_value_that_had_been_corrected_does_not_come_back() {
    for (first, second, status) in [("h4", "s0", "alive"), ("h4", "s0", "missing"), ("s0", "h4", "alive")] {
        let lost = [format!("edit {first} own status=dead"), format!("edit {second} own status={status}")];
        check_south_shows(&[&lost[0], "read h4 own", &lost[1]], "own", "status", json!([status]));
    }
    check_south_shows(&["edit h4 own guest/1=Bo_Chen", "edit s0 own -guest/1"], "own", "guest/1", json!([]));
}

#[test]
fn text_that_was_only_read_is_written_again() {
    let text = "x".repeat(300);
    check_south_shows(&[&format!("edit s0 read text={text}")], "read", "text", json!([text]));
}

#[test]
fn the_name_in_a_long_value_is_written_again_though_the_phone_never_had_the_rest() {
    let mut valley = before_the_flood();
    let guest = json!({"name": "Omar Haddad", "age": 9, "notes": "x".repeat(300)});
    valley.edit("s0", "own", setting([("guest/1".into(), guest)]));
    valley.wait(Time::minutes(1));
    assert!(valley.finds("h4", "Omar Haddad"));
    carry_on(&mut valley);
    assert_eq!(valley.values("s1", "own", "guest/1"), json!([{"name": "Omar Haddad", "age": 9}]));
}
