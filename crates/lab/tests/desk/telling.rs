//! What a family is told: who is one person, what their latest news is, and when a waiting family is alerted.

use floodline_api::{Kind, RecordId};
use floodline_disk::{Disk, Table};
use serde_json::{Value, json};

use crate::laptop::Laptop;
use crate::until;

fn seen(name: &str, age: impl Into<Value>, status: &str, place: &str) -> Value {
    json!({ "name": name, "age": age.into(), "status": status, "place": place })
}

fn check_in(laptop: &Laptop, place: &str, guest: Value) -> (RecordId, String) {
    let roster = laptop.create(Kind::Roster, json!({ "place": place, "guest/1": guest }));
    (roster, format!("{roster}.1"))
}

#[track_caller]
fn is_offered(laptop: &Laptop, place: &str) {
    until(&format!("{place} is offered"), || laptop.page("/waiting").text().contains(place));
}

/// The text of the card, among a search's results, that has this report.
fn card(laptop: &Laptop, name: &str, report: RecordId) -> String {
    let page = laptop.page(&format!("/?q={name}")).source;
    page.split("<article").find(|card| card.contains(&format!("/records/{report}\""))).unwrap().into()
}

#[test]
fn two_strangers_with_like_names_are_two_people() {
    let laptop = Laptop::start();
    check_in(&laptop, "North gym", json!({ "name": "Maria Santos", "age": 34 }));
    check_in(&laptop, "South stadium", json!({ "name": "Maria Santoz", "age": 36 }));
    let told = laptop.kiosk("Maria Santos");
    assert!(told.contains("2 people Maria Santos 34 years old Alive North gym"), "{told}");
}

#[test]
fn an_answer_to_a_report_is_found_from_it_under_any_name_and_its_rejection_can_be_undone() {
    let mut laptop = Laptop::start();
    let report = laptop.report(&[("name", "Helen Brandt"), ("age", "71")]);
    let answer = laptop.create_about(report, seen("Mrs Keller", 70, "alive", "Field clinic"));
    is_offered(&laptop, "Field clinic");
    laptop.start_again();
    assert!(laptop.record(report).text().contains("Field clinic"));
    assert!(laptop.kiosk("Helen Brandt").contains("Field clinic") && !laptop.lists_as_missing("Helen"));

    laptop.record(report).judge(answer, false);
    assert!(!laptop.kiosk("Helen Brandt").contains("Field clinic") && laptop.lists_as_missing("Helen"));
    laptop.record(report).judge(answer, true);
    assert!(!laptop.lists_as_missing("Helen"));
}

#[test]
fn a_verdict_from_an_older_page_stands_beside_a_colleagues_and_the_two_are_a_dispute() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    let other = laptop.create(Kind::Sighting, seen("Anna Ruis", 41, "alive", "Stadium"));
    let older = laptop.record(report);
    laptop.record(report).judge(other, false);
    older.judge(other, true);
    assert_eq!(laptop.values(report, &format!("same/{other}")), [false, true]);
    assert!(laptop.lists_as_missing("Ana Ruiz") && laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Missing"));
    is_offered(&laptop, "kept apart until somebody settles it");

    laptop.record(report).judge(other, true);
    assert!(!laptop.lists_as_missing("Ana Ruiz"));
}

#[test]
fn not_them_keeps_a_body_off_her_card_by_any_route() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    let alive = laptop.create(Kind::Sighting, seen("Ana Ruiz", 34, "alive", "Stadium"));
    laptop.record(report).judge(alive, true);
    let body = laptop.sighting_of(alive, &[("name", "Ana Ruiz"), ("status", "dead"), ("place", "The weir")]);
    assert!(card(&laptop, "Ana Ruiz", report).contains("The weir"));
    laptop.record(report).judge(body, false);
    let card = card(&laptop, "Ana Ruiz", report);
    assert!(card.contains("Stadium") && !card.contains("The weir"), "{card}");
}

#[test]
fn a_disputed_death_is_neither_shown_nor_exported_as_a_death() {
    let laptop = Laptop::start();
    let report = laptop.create(Kind::Person, seen("Ana Ruiz", 40, "dead", "Mill"));
    laptop.edit(report, json!({ "set": { "status": "alive" }, "seen": [] }));
    for page in [laptop.page("/?q=Ana Ruiz"), laptop.record(report)] {
        assert!(page.text().contains("Accounts differ Dead? Alive?"), "{}", page.text());
    }
    assert!(!laptop.says(&["export", "people"]).contains("believed_dead"));
}

/// An imported entry has the date that its source gave it, which stands in here for a device's clock.
fn dated(mut fields: Value, date: &str) -> Value {
    fields["source_date"] = date.into();
    fields
}

#[test]
fn an_answer_is_later_than_what_it_answers_whatever_the_clocks_say() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "40")]);
    laptop.create_about(report, dated(seen("Ana Ruiz", 40, "alive", "Stadium"), "2001-01-01T00:00:00Z"));
    assert!(!laptop.lists_as_missing("Ana Ruiz") && laptop.kiosk("Ana Ruiz").contains("Stadium"));

    laptop.create_about(report, dated(seen("Ana Ruiz", 40, "alive", "The ford"), "2999-01-01T00:00:00Z"));
    let told = laptop.kiosk("Ana Ruiz");
    assert!(["Stadium", "The ford", "not known which"].iter().all(|words| told.contains(words)), "{told}");

    laptop.sighting_of(report, &[("name", "Ana Ruiz"), ("age", "34"), ("status", "alive"), ("place", "Hill farm")]);
    let told = laptop.kiosk("Ana Ruiz");
    assert!(told.contains("Hill farm") && !told.contains("The ford") && !told.contains("Stadium"), "{told}");
}

#[test]
fn correcting_a_guest_does_not_make_their_check_in_news() {
    let laptop = Laptop::start();
    let (_, guest) = check_in(&laptop, "North gym", json!({ "name": "Ana Ruiz", "age": 34 }));
    let later = laptop.create(Kind::Sighting, seen("Ana Ruiz", 34, "alive", "Hill farm"));
    laptop.record(later).judge(&guest, true);
    laptop.page(&format!("/records/{guest}/edit")).send("/edit", &[("age", "35")]);
    let told = laptop.kiosk("Ana Ruiz");
    assert!(told.contains("Hill farm") && !told.contains("North gym"), "{told}");
}

#[test]
fn the_list_of_the_missing_follows_the_latest_news_through_a_check_out_and_a_second_loss() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    let (roster, guest) = check_in(&laptop, "North gym", json!({ "name": "Ana Ruiz", "age": 34 }));
    laptop.record(report).judge(&guest, true);
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    assert!(!laptop.lists_as_missing("Ana Ruiz") && laptop.record(report).text().contains("Checked out North gym"));
    assert!(!laptop.kiosk("Ana Ruiz").contains("North gym"));

    laptop.create_about(report, seen("Ana Ruiz", 34, "missing", "Mill road"));
    assert!(laptop.lists_as_missing("Ana Ruiz"));
}

#[test]
fn one_person_is_found_behind_more_namesakes_than_a_search_can_return() {
    let laptop = Laptop::start();
    let boy = laptop.create(Kind::Sighting, seen("Michael Smyth", 7, "alive", "Hill clinic"));
    laptop.fill_with_namesakes("Michael Smith", 2200);
    let report = laptop.report(&[("name", "Michael Smith"), ("age", "6")]);
    is_offered(&laptop, "Hill clinic");
    assert!(laptop.page("/?q=Michael Smith&age=7&place=hill").text().contains("1 person Michael Smyth"));
    laptop.record(report).judge(boy, true);
}

#[test]
fn a_standing_search_takes_all_of_a_range_of_ages() {
    let laptop = Laptop::start();
    laptop.report(&[("name", "Tomas Keller"), ("age", "58")]);
    laptop.create(Kind::Sighting, seen("Tomas Keller", "40-60", "alive", "Field clinic"));
    is_offered(&laptop, "Field clinic");
}

#[test]
fn a_search_ends_when_two_desks_say_reunited_and_goes_on_if_that_is_taken_back() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz")]);
    let status = |status: &str| json!({ "set": { "status": status } });
    laptop.edit(report, json!({ "set": { "status": "reunited" }, "seen": [] }));
    laptop.edit(report, json!({ "set": { "status": "reunited" }, "seen": [report] }));
    until("the search ends", || !laptop.page("/waiting").text().contains("Ana Ruiz"));
    laptop.edit(report, status("missing"));
    is_offered(&laptop, "Ana Ruiz");
}

#[test]
fn saving_a_guests_form_keeps_what_it_showed_and_what_it_did_not() {
    let laptop = Laptop::start();
    let (roster, guest) = check_in(&laptop, "Gym", json!({ "name": "Ana Ruiz", "bed": "cot 7", "diet": "halal" }));
    let form = laptop.page(&format!("/records/{guest}/edit"));
    laptop.edit(roster, json!({ "set": { "guest/1": { "name": "Ana Ruiz", "age": 35 } } }));
    form.send("/edit", &[("sex", "f")]);
    let kept = [
        json!({ "name": "Ana Ruiz", "age": 35 }),
        json!({ "name": "Ana Ruiz", "bed": "cot 7", "diet": "halal", "sex": "f" }),
    ];
    assert_eq!(laptop.values(roster, "guest/1"), kept);
}

#[test]
fn settling_a_count_keeps_every_hand_out_that_is_made_meanwhile() {
    let laptop = Laptop::start();
    for _ in 0..12 {
        let water = laptop.create(Kind::Supply, json!({ "item": "Water", "quantity": 5000 }));
        laptop.edit(water, json!({ "set": { "quantity": 4000 }, "seen": [] }));
        let page = laptop.record(water);
        let hand_out = |times| (0..times).for_each(|_| laptop.edit(water, json!({ "add": { "quantity": -1 } })));
        std::thread::scope(|scope| {
            (0..3).for_each(|_| drop(scope.spawn(|| hand_out(6))));
            hand_out(2);
            page.send("/resolve", &[]);
        });
        assert_eq!(laptop.values(water, "quantity"), [4980]);
    }
}

#[test]
fn a_very_long_name_still_has_a_page() {
    let laptop = Laptop::start();
    let (_, guest) = check_in(&laptop, "Gym", json!({ "name": "Ana ".repeat(400) }));
    let sighting = laptop.create(Kind::Sighting, json!({ "name": "Ana ".repeat(400) }));
    assert_eq!([laptop.record(guest).status, laptop.record(sighting).status], [200, 200]);
}

#[test]
fn a_sighting_about_somebody_who_has_expired_is_hidden_with_them() {
    let laptop = Laptop::start();
    let report = laptop.create(Kind::Person, seen("Ana Ruiz", 40, "missing", "Mill"));
    laptop.create_about(report, seen("Ana Ruiz", 40, "alive", "Stadium"));
    assert!(laptop.kiosk("Ana Ruiz").contains("Stadium"));
    laptop.edit(report, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    assert!(laptop.kiosk("Ana Ruiz").contains("No match") && !laptop.says(&["export", "people"]).contains("Ana"));
}

#[test]
fn a_guest_who_had_left_before_the_news_came_is_still_offered() {
    let laptop = Laptop::start();
    let (roster, _) = check_in(&laptop, "North gym", json!({ "name": "Ana Ruiz", "age": 34 }));
    laptop.edit(roster, json!({ "unset": ["guest/1"] }));
    laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    is_offered(&laptop, "Checked out North gym");
    assert!(laptop.page("/?q=Ana Ruiz").text().contains("Checked out North gym"));
    assert!(!laptop.kiosk("Ana Ruiz").contains("North gym"));
}

#[test]
fn a_full_name_finds_a_sighting_under_a_short_one() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Maria Ruiz Lopez"), ("age", "34")]);
    laptop.create(Kind::Sighting, seen("Ana Ruiz", 34, "alive", "Stadium"));
    is_offered(&laptop, "Stadium");
    assert!(laptop.record(report).text().contains("Stadium"));
    assert!(laptop.kiosk("Ana Maria Ruiz Lopez").contains("Stadium"));
}

#[test]
fn the_place_where_somebody_went_missing_is_never_given_as_where_they_are() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34"), ("place", "Mill road")]);
    let correct = |typed| laptop.page(&format!("/records/{report}/edit")).send("/edit", &[typed]);
    correct(("status", "alive"));
    assert!(laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));
    assert!(laptop.page("/?q=Ana Ruiz").text().contains("Had last been seen at Mill road"));
    correct(("place", "Stadium"));
    assert!(laptop.kiosk("Ana Ruiz").contains("Alive Stadium"));
}

#[test]
fn the_last_of_many_notes_still_counts() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz")]);
    for status in ["missing"; 80].into_iter().chain(["alive"]) {
        let note = laptop.create_about(report, seen("Ana Ruiz", 34, status, "Mill"));
        laptop.edit(report, json!({ "set": { format!("same/{note}"): true } }));
    }
    assert!(!laptop.lists_as_missing("Ana Ruiz"));
}

#[test]
fn what_a_browser_does_to_a_forms_text_is_no_change() {
    let laptop = Laptop::start();
    let sighting = laptop.create(Kind::Sighting, seen("Bo Chen", 34, "alive", "Ward 3\n12 High Street"));
    laptop
        .page(&format!("/records/{sighting}/edit"))
        .send("/edit", &[("place", "Ward 312 High Street"), ("age", "35")]);
    assert_eq!(laptop.values(sighting, "place"), ["Ward 3\n12 High Street"]);

    let form = laptop.page("/report");
    assert_eq!(form.send("/report", &[("name", "Ana Ruiz ")]), form.send("/report", &[("name", "Ana Ruiz")]));
}

#[test]
fn a_page_of_reports_may_have_more_links_than_one_reply_lists() {
    let laptop = Laptop::start();
    for _ in 0..101 {
        let report = laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing" }));
        // Links to records that have not arrived cost no more writes.
        let links = (1..=100).map(|seq| (format!("same/99-00000001-{seq}"), Value::from(true)));
        laptop.edit(report, json!({ "set": links.collect::<Value>() }));
    }
    assert_eq!(laptop.page("/missing/print").text().matches("Ana Ruiz").count(), 101);
}

#[test]
fn a_stay_answers_a_report_filed_during_it_and_its_end_is_the_end_of_sightings_there() {
    let laptop = Laptop::start();
    let (roster, guest) = check_in(&laptop, "North gym", json!({ "name": "Ana Ruiz", "age": 34 }));
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    laptop.record(report).judge(&guest, true);
    assert!(!laptop.lists_as_missing("Ana Ruiz") && laptop.kiosk("Ana Ruiz").contains("North gym"));

    laptop.sighting_of(&guest, &[("name", "Ana Ruiz"), ("status", "alive"), ("place", "north gym")]);
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    assert!(!laptop.lists_as_missing("Ana Ruiz") && laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));
}

#[test]
fn a_late_check_out_hides_no_news_from_elsewhere_and_answers_no_later_report() {
    let laptop = Laptop::start();
    let (roster, guest) = check_in(&laptop, "North gym", json!({ "name": "Ana Ruiz", "age": 34 }));
    laptop.sighting_of(&guest, &[("name", "Ana Ruiz"), ("age", "34"), ("status", "alive"), ("place", "Hill farm")]);
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    assert!(laptop.kiosk("Ana Ruiz").contains("Hill farm"));
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    laptop.record(report).judge(&guest, true);
    assert!(laptop.lists_as_missing("Ana Ruiz"));
}

#[test]
fn an_answer_from_another_device_answers_a_report_whose_status_has_been_edited() {
    let (laptop, phone) = Laptop::with_phone();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    laptop.edit(report, json!({ "set": { "status": "missing" } }));
    next_second();
    let answer = phone.create_about(report, seen("Ana Ruiz", 34, "alive", "Stadium"));
    until("the answer has arrived", || !laptop.values(answer, "place").is_empty());
    assert!(!laptop.lists_as_missing("Ana Ruiz"));
}

#[test]
fn news_that_is_put_back_after_vandalism_is_as_old_as_it_was() {
    let (laptop, phone) = Laptop::with_phone();
    let found = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    laptop.create_about(found, seen("Ana Ruiz", 34, "alive", "Stadium"));
    laptop.takes_edit_from(&phone, found, json!({ "set": { "status": "dead" } }));

    let alive = laptop.report(&[("name", "Helen Brandt"), ("age", "70"), ("place", "Mill road")]);
    laptop.edit(alive, json!({ "set": { "status": "alive" } }));
    laptop.takes_edit_from(&phone, alive, json!({ "set": { "place": "Old quarry" } }));

    laptop.revoke_and_undo(&phone);
    assert!(!laptop.lists_as_missing("Ana Ruiz") && laptop.kiosk("Ana Ruiz").contains("Stadium"));
    assert_eq!(laptop.values(alive, "place"), ["Mill road"]);
    assert!(!laptop.kiosk("Helen Brandt").contains("Mill road"));
}

#[test]
fn a_status_that_is_put_back_still_follows_the_news_that_it_corrected() {
    let (laptop, phone) = Laptop::with_phone();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    until("the phone has the report", || !phone.values(report, "name").is_empty());
    let death = phone.create_about(report, seen("Ana Ruiz", 34, "dead", "Weir"));
    until("the sighting has arrived", || !laptop.values(death, "place").is_empty());
    let question = laptop.page(&format!("/records/{report}/edit")).question("/edit", &[("status", "reunited")]);
    question.send("/edit", &[("answer", "met")]);
    until("the phone has the correction", || phone.values(report, "status") == ["reunited"]);
    let is_in_doubt = || laptop.page("/?q=Ana Ruiz").text().contains("not known which");
    assert!(!is_in_doubt());
    laptop.takes_edit_from(&phone, report, json!({ "set": { "status": "injured", "follows": [] } }));
    laptop.revoke_and_undo(&phone);
    assert!(laptop.values(report, "status") == ["reunited"] && !is_in_doubt());
}

#[test]
fn undoing_does_not_bring_back_what_staff_have_since_corrected() {
    let (mut laptop, mut phone) = Laptop::with_phone();
    let report = laptop.report(&[("name", "Bo Chen")]);
    laptop.takes_edit_from(&phone, report, json!({ "set": { "status": "dead" } }));
    // The thief's second edit is made out of range, so that it is concurrent with the correction.
    laptop.kill();
    phone.edit(report, json!({ "set": { "status": "injured" } }));
    phone.kill();
    laptop.start_again();
    laptop.edit(report, json!({ "set": { "status": "reunited" } }));
    phone.start_again_near(&laptop);
    until("the second edit has arrived", || laptop.values(report, "status").len() == 2);
    laptop.revoke_and_undo(&phone);
    assert!(laptop.values(report, "status").iter().all(|status| status == "reunited"));
}

#[test]
fn a_place_that_was_corrected_while_she_was_missing_is_not_where_she_is() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34"), ("place", "Mill road")]);
    let form = || laptop.page(&format!("/records/{report}/edit"));
    let unaware = form();
    form().send("/edit", &[("status", "alive")]);
    unaware.send("/edit", &[("place", "The weir")]);
    assert!(laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));
    assert!(!laptop.says(&["export", "people"]).contains("The weir"));
}

#[test]
fn a_place_from_another_device_counts_if_its_writer_saw_the_status() {
    let (laptop, phone) = Laptop::with_phone();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34"), ("place", "Mill road")]);
    laptop.edit(report, json!({ "set": { "status": "alive" } }));
    until("the phone has the status", || phone.values(report, "status") == ["alive"]);
    phone.page(&format!("/records/{report}/edit")).send("/edit", &[("place", "Stadium")]);
    until("the kiosk gives the place", || laptop.kiosk("Ana Ruiz").contains("Alive Stadium"));
}

/// Waits until what is written next has a later time than anything so far.
pub fn next_second() {
    let second = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let start = second();
    until("the clock has moved on", || second() > start);
}

#[test]
fn a_death_that_was_logged_without_knowing_of_a_reunion_is_a_dispute() {
    let (laptop, phone) = Laptop::with_phone();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    until("the phone has the report", || !phone.values(report, "name").is_empty());
    let unaware = phone.page(&format!("/sighting?about={report}"));
    laptop.record(report).send("/reunite", &[]);
    next_second();
    let death = unaware.send("/sighting", &[("name", "Ana Ruiz"), ("status", "dead"), ("place", "The weir")]);
    until("the sighting has arrived", || !laptop.values(death.parse().unwrap(), "place").is_empty());
    assert!(laptop.page("/?q=Ana Ruiz").text().contains("not known which"));
    assert!(!laptop.says(&["export", "people"]).contains("believed_dead"));
}

#[test]
fn settling_an_old_dispute_does_not_make_it_news() {
    let laptop = Laptop::start();
    for (name, kept) in [("Ana Ruiz", "Alive"), ("Bo Chen", "Injured")] {
        let report = laptop.report(&[("name", name), ("age", "34")]);
        let first = laptop.sighting_of(report, &[("name", name), ("status", "alive"), ("place", "The bridge")]);
        laptop.edit(first, json!({ "set": { "status": "injured" }, "seen": [] }));
        laptop.sighting_of(report, &[("name", name), ("status", "alive"), ("place", "Stadium")]);
        laptop.record(first).send(kept, &[]);
        assert_eq!(laptop.values(first, "status"), [kept.to_lowercase()]);
        let told = laptop.kiosk(name);
        assert!(told.contains("Stadium") && !told.contains("The bridge"), "{told}");
    }

    let report = laptop.report(&[("name", "Li Na"), ("age", "34"), ("place", "Mill road")]);
    laptop.edit(report, json!({ "set": { "place": "The weir" }, "seen": [] }));
    laptop.edit(report, json!({ "set": { "status": "alive" } }));
    laptop.record(report).send("The weir", &[]);
    assert!(laptop.kiosk("Li Na").contains("Li Na Ask at the desk"));
}

#[test]
fn settling_an_old_dispute_by_command_does_not_make_it_news_unless_it_gives_a_new_place() {
    let laptop = Laptop::start();
    for (name, more, shown) in [("Ana Ruiz", "age:=35", "Stadium"), ("Bo Chen", "place=Clinic", "Clinic")] {
        let report = laptop.report(&[("name", name), ("age", "34")]);
        let first = laptop.sighting_of(report, &[("name", name), ("status", "alive"), ("place", "The bridge")]);
        laptop.edit(first, json!({ "set": { "status": "injured" }, "seen": [] }));
        laptop.sighting_of(report, &[("name", name), ("status", "alive"), ("place", "Stadium")]);
        let settle = ["edit", &first.to_string(), "--set", "status=alive", "--set", more, "--key", name];
        laptop.says(&settle);
        assert!(laptop.says(&settle).contains("Already saved"));
        let told = laptop.kiosk(name);
        assert!(told.contains(shown) && !told.contains("The bridge"), "{told}");
    }
}

#[test]
fn a_sighting_does_not_bury_another_shelters_status_that_its_writer_never_saw() {
    let (mut north, mut south) = Laptop::two_camps();
    let report = north.report(&[("name", "Ana Ruiz"), ("age", "40")]);
    south.exchange_with(&north);
    let first = |north: &Laptop| {
        north.edit(report, json!({ "set": { "status": "missing" } }));
        next_second();
    };
    let second = |south: &Laptop| {
        south.edit(report, json!({ "set": { "status": "injured" } }));
        south.sighting_of(report, &[("name", "Ana Ruiz"), ("status", "alive"), ("place", "Mill")]);
    };
    Laptop::apart([&mut north, &mut south], first, second);
    assert!(north.page("/missing").text().contains("Ana Ruiz") && !north.kiosk("Ana Ruiz").contains("Mill"));

    north.sighting_of(report, &[("name", "Ana Ruiz"), ("status", "alive"), ("place", "Stadium")]);
    assert!(north.kiosk("Ana Ruiz").contains("Stadium"));
}

#[test]
fn a_stay_whose_check_out_is_in_dispute_answers_only_the_reports_from_before_that() {
    let laptop = Laptop::start();
    for (name, is_filed_later) in [("Ana Ruiz", false), ("Bo Chen", true)] {
        let (roster, guest) = check_in(&laptop, "Gym", json!({ "name": name, "age": 50 }));
        let file = || laptop.report(&[("name", name), ("age", "50")]);
        let earlier = (!is_filed_later).then(file);
        laptop.edit(roster, json!({ "unset": ["guest/1"], "seen": [] }));
        next_second();
        laptop.record(earlier.unwrap_or_else(file)).judge(guest, true);
        assert_eq!(laptop.page("/missing").text().contains(name), is_filed_later);
    }
}

#[test]
fn a_status_means_the_same_with_a_capital() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]).to_string();
    laptop.says(&["sighting", "Ana Ruiz", "--about", &report, "--status", "Missing"]);
    assert!(laptop.page("/missing").text().contains("Ana Ruiz"));
    laptop.create(Kind::Sighting, seen("Omar Said", 50, "alive", "Gym"));
    laptop.create(Kind::Sighting, seen("Omar Said", 50, "Dead ", "River"));
    assert!(!laptop.kiosk("Omar Said").contains("Gym"));
}

#[test]
fn a_bed_keeps_its_leading_zero() {
    let laptop = Laptop::start();
    let (roster, guest) = check_in(&laptop, "Gym", json!({ "name": "Ana Ruiz", "bed": 4 }));
    laptop.page(&format!("/records/{guest}/edit")).send("/edit", &[("bed", "012")]);
    assert_eq!(laptop.values(roster, "guest/1")[0]["bed"], "012");
}

#[test]
fn a_family_is_told_of_news_that_answers_another_report_under_another_name() {
    let laptop = Laptop::start();
    laptop.report(&[("name", "Mariam Haddad"), ("age", "34")]);
    for (age, place) in [(80, "Old mill"), (34, "Hill school")] {
        let other = json!({ "name": "Mimi Stone", "name/1": "Mariam Haddad", "age": age, "status": "missing" });
        laptop.create_about(laptop.create(Kind::Person, other), seen("Mimi Stone", age, "alive", place));
    }
    // The other two reports have cards of their own.
    let her_card = || {
        let page = laptop.page("/waiting").source;
        page.split("<article").find(|card| card.contains("<h2><bdi>Mariam Haddad")).unwrap().to_owned()
    };
    until("the school is offered", || her_card().contains("Hill school"));
    assert!(!her_card().contains("Old mill"));
}

#[test]
fn a_sighting_whose_writer_saw_a_check_out_is_later_than_it() {
    let (laptop, phone) = Laptop::with_phone();
    let (roster, guest) = check_in(&laptop, "Gym", json!({ "name": "Ana Ruiz", "age": 34 }));
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    until("the phone has the check-out", || phone.record(&guest).text().contains("Checked out"));
    let back = phone.sighting_of(&guest, &[("name", "Ana Ruiz"), ("age", "34"), ("status", "alive"), ("place", "Gym")]);
    until("the sighting has arrived", || !laptop.values(back, "place").is_empty());
    assert!(laptop.kiosk("Ana Ruiz").contains("Alive Gym"));
}

#[test]
fn a_name_that_was_corrected_does_not_come_back_at_a_check_out() {
    let laptop = Laptop::start();
    let (roster, guest) = check_in(&laptop, "Gym", json!({ "name": "Ana Ruiz", "age": 34 }));
    laptop.page(&format!("/records/{guest}/edit")).send("/edit", &[("name", "Helen Brandt")]);
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    assert!(!laptop.page("/?q=Ana Ruiz").text().contains("Gym"));
    assert!(laptop.page("/?q=Helen Brandt").text().contains("Checked out Gym"));
}

#[test]
fn a_family_is_alerted_each_time_that_its_own_report_has_other_news() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    for (status, place) in [("alive", "Stadium"), ("injured", "Hospital")] {
        laptop.edit(report, json!({ "set": { "status": status, "place": place } }));
        is_offered(&laptop, "There is news for 1 family");
        assert!(laptop.page("/waiting").text().contains(place));
        laptop.page("/waiting").send("/decide", &[("same", "yes")]);
        assert!(!laptop.page("/waiting").text().contains("There is news"));
    }
}

#[test]
fn a_search_with_no_report_follows_the_links_of_its_confirmed_match() {
    let laptop = Laptop::start();
    laptop.page("/waiting?name=").send("action=\"/waiting\"", &[("name", "Ana Ruiz"), ("age", "34")]);
    let first = laptop.create(Kind::Sighting, seen("Ana Ruiz", 34, "alive", "Stadium"));
    is_offered(&laptop, "Stadium");
    laptop.page("/waiting").send("/decide", &[("same", "yes")]);
    laptop.sighting_of(first, &[("name", "Mrs Delgado"), ("status", "injured"), ("place", "Hospital")]);
    is_offered(&laptop, "Hospital");
}

#[test]
fn a_sighting_that_is_confirmed_for_a_report_outlasts_the_entry_that_it_answered() {
    let laptop = Laptop::start();
    let [report, other] = [(); 2].map(|()| laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]));
    let answer = laptop.create_about(other, seen("Ana Ruiz", 34, "alive", "Stadium"));
    laptop.record(report).judge(answer, true);
    laptop.edit(other, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    assert!(!laptop.lists_as_missing("Ana Ruiz") && laptop.kiosk("Ana Ruiz").contains("Stadium"));
}

#[test]
fn a_page_that_was_open_during_a_restart_still_logs_a_sighting_of_its_person() {
    let mut laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    let page = laptop.record(report).source;
    let address = page.split('"').find(|part| part.starts_with("/sighting?")).unwrap().replace("&amp;", "&");
    laptop.start_again();
    laptop.page(&address).send("/sighting", &[("name", "Ana Ruiz"), ("status", "alive"), ("place", "Stadium")]);
    assert!(!laptop.lists_as_missing("Ana Ruiz"));
}

#[test]
fn noting_older_news_does_not_end_the_alert_for_newer() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    laptop.edit(report, json!({ "set": { "status": "alive", "place": "Stadium" } }));
    is_offered(&laptop, "There is news for 1 family");
    let older = laptop.page("/waiting");
    laptop.edit(report, json!({ "set": { "status": "injured", "place": "Hospital" } }));
    // Once a later search has had its match, the first has been run again too.
    laptop.report(&[("name", "Bo Chen")]);
    laptop.create(Kind::Sighting, seen("Bo Chen", 34, "alive", "Gym"));
    is_offered(&laptop, "There is news for 2 families");
    older.send("/decide", &[("same", "yes")]);
    is_offered(&laptop, "There is news for 2 families");
}

#[test]
fn either_place_that_came_with_a_status_is_where_she_is_once_it_is_kept() {
    let laptop = Laptop::start();
    for (name, kept) in [("Ana Ruiz", "Stadium"), ("Bo Chen", "Library")] {
        let report = laptop.report(&[("name", name), ("age", "34")]);
        for place in ["Stadium", "Library"] {
            laptop.edit(report, json!({ "set": { "status": "alive", "place": place }, "seen": [report] }));
        }
        laptop.record(report).send(kept, &[]);
        assert!(laptop.kiosk(name).contains(&format!("Alive {kept}")));
    }
}

#[test]
fn a_check_out_that_is_kept_in_a_dispute_keeps_the_corrected_name() {
    let laptop = Laptop::start();
    let (roster, guest) = check_in(&laptop, "Gym", json!({ "name": "Unknown woman" }));
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    laptop.edit(roster, json!({ "set": { "guest/1": { "name": "Helen Brandt" } }, "seen": [roster] }));
    laptop.record(&guest).send("Checked out", &[]);
    assert!(laptop.page("/?q=Helen Brandt").text().contains("Checked out Gym"));
}

#[test]
fn what_an_earlier_release_wrote_keeps_its_order() {
    let (laptop, phone) = Laptop::with_phone();
    // It listed only the later of two statuses in what a sighting follows.
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    laptop.edit(report, json!({ "set": { "status": "alive" } }));
    next_second();
    laptop.edit(report, json!({ "set": { "status": "missing" }, "seen": [] }));
    until("the phone has both", || phone.values(report, "status").len() == 2);
    let view: Value = serde_json::from_str(&phone.page(&format!("/v1/records/{report}")).source).unwrap();
    let mut fields = seen("Ana Ruiz", 34, "alive", "Stadium");
    fields["follows"] = json!([view["fields"]["status"][1]["by"]]);
    let answer = phone.create_about(report, fields);
    until("the answer has arrived", || !laptop.values(answer, "place").is_empty());
    assert!(!laptop.lists_as_missing("Ana Ruiz"));

    // It did not say which status the writer of a place had seen.
    let report = laptop.report(&[("name", "Bo Chen"), ("age", "34")]);
    laptop.edit(report, json!({ "set": { "status": "alive" } }));
    next_second();
    laptop.takes_edit_from(&phone, report, json!({ "set": { "place": "Library" } }));
    assert!(laptop.kiosk("Bo Chen").contains("Alive Library"));
}

#[test]
fn a_waiting_family_is_given_as_their_report_now_has_them() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ellen Grant"), ("age", "17"), ("contact", "Luis, tent 4")]);
    let corrected = [("name", "Helen Brandt"), ("age", "71"), ("contact", "Luis, at the Library")];
    let question = laptop.page(&format!("/records/{report}/edit")).question("/edit", &corrected);
    question.send("/edit", &[("answer", "yes")]);
    laptop.create(Kind::Sighting, seen("Helen Brandt", 70, "alive", "Stadium"));
    is_offered(&laptop, "Stadium");
    let (card, banner) = (laptop.page("/waiting").text(), laptop.page("/news").source);
    assert!(card.contains("Helen Brandt 71 years old") && card.contains("Library") && !card.contains("tent"), "{card}");
    assert!(banner.contains("Helen Brandt"), "{banner}");
}

#[test]
fn a_search_for_one_word_alerts_to_names_that_have_it_and_its_verdicts_can_be_undone() {
    let laptop = Laptop::start();
    laptop.page("/waiting?name=Farida").send("action=\"/waiting\"", &[]);
    for (name, place) in [("Frieda Novak", "Mill"), ("Faridah Noor Begum Ali", "Stadium"), ("Farida", "Bakery")] {
        laptop.create(Kind::Sighting, seen(name, 30, "alive", place));
    }
    is_offered(&laptop, "Bakery");
    let card = || laptop.page("/waiting").text();
    assert!(card().contains("Stadium") && !card().contains("Mill"), "{}", card());

    for same in ["no", "yes"] {
        laptop.page("/waiting").send("Same person", &[("same", same)]);
    }
    laptop.page("/waiting").send("This is somebody else", &[("same", "no")]);
    assert!(card().contains("No match here yet"), "{}", card());
    laptop.page("/waiting").send("Look again at 2", &[]);
    assert_eq!(card().matches("Possible match").count(), 2);
}

#[test]
fn news_that_is_linked_to_a_report_and_is_not_here_is_never_passed_over() {
    let (north, south) = Laptop::two_camps();
    let sighting = south.create(Kind::Sighting, seen("Mrs Keller", 34, "alive", "Stadium"));
    let report = north.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    // As at a phone that has the report's new version, and no room for the sighting.
    north.edit(report, json!({ "set": { format!("same/{sighting}"): true } }));
    for page in [north.record(report).text(), north.page("/?q=Ana Ruiz").text()] {
        assert!(page.contains("is not on this device"), "{page}");
    }
    assert!(north.kiosk("Ana Ruiz").contains("Ask at the desk"));
    is_offered(&north, "its details are not here now");
    north.page("/waiting").send("Same person", &[("same", "yes")]);
    assert!(north.record(report).text().contains("is not on this device"));
}

#[test]
fn a_field_that_the_form_showed_empty_is_filled_in_with_no_dispute() {
    let laptop = Laptop::start();
    let report = laptop.report(&[("name", "Ana Ruiz"), ("age", "34"), ("place", "Wrong place")]);
    let form = || laptop.page(&format!("/records/{report}/edit"));
    form().send("/edit", &[("place", "")]);
    let opened = form();
    form().send("/edit", &[("contact", "Luis")]);
    opened.send("/edit", &[("status", "alive"), ("place", "Stadium")]);
    assert_eq!(laptop.values(report, "place"), ["Stadium"]);
}

#[test]
fn a_standing_search_on_a_lone_phone_sends_out_every_name_of_its_report() {
    let (mut laptop, mut phone) = Laptop::with_phone();
    laptop.kill();
    until("the phone is its own hub", || {
        serde_json::from_str::<Value>(&phone.says(&["status", "--json"])).unwrap()["duty"] == "hub"
    });
    let report = phone.report(&[("name", "Lena Keller"), ("age", "71")]);
    phone.edit(report, json!({ "set": { "name": "Helen Brandt", "name/1": "Nelly Osterhaus" } }));
    // A round sends names out before it looks for them here.
    phone.create(Kind::Sighting, seen("Nelly Osterhaus", 70, "alive", "Stadium"));
    is_offered(&phone, "Stadium");

    phone.kill();
    let settings = phone.store_settings();
    let store = floodline_store::Store::open(&phone.folder(), settings).unwrap();
    let asks = String::from_utf8_lossy(&store.get(Table::State, b"wishes").unwrap()).into_owned();
    assert!(asks.contains("Helen Brandt") && asks.contains("Nelly Osterhaus"), "{asks:?}");
}
