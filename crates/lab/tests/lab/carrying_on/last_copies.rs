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
#[should_panic(expected = "the guest has left no trace")]
fn known_bug_a_guest_who_had_checked_out_is_written_again() {
    let mut valley = before_the_flood();
    valley.edit("s0", "own", setting([("guest/1".into(), json!({"name": "Omar Haddad"}))]));
    valley.edit("s0", "own", unsetting("guest/1"));
    valley.wait(Time::minutes(1));
    assert!(!valley.read("h4", "own").left_as.is_empty());
    carry_on(&mut valley);
    assert!(!valley.read("s1", "own").left_as.is_empty(), "the guest has left no trace");
}
