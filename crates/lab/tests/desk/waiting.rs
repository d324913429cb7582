//! Which reports are standing searches, and what a family's card says when it changes or ends.

use floodline_api::{Kind, RecordId};
use serde_json::json;

use crate::laptop::Laptop;
use crate::until;

const ENDED: &str = "/waiting?ended=";

fn file_report(device: &Laptop, name: &str) -> RecordId {
    device.create(Kind::Person, json!({ "name": name, "age": 40, "status": "missing", "contact": "Her son, tent 4" }))
}

fn log_sighting(device: &Laptop, name: &str, place: &str) -> RecordId {
    device.create(Kind::Sighting, json!({ "name": name, "age": 40, "status": "alive", "place": place }))
}

#[track_caller]
fn comes_to_say(laptop: &Laptop, path: &str, words: &str) {
    until(&format!("{path} says {words}"), || laptop.page(path).text().contains(words));
}

#[track_caller]
fn is_announced(laptop: &Laptop, words: &str) {
    until(&format!("the banner says {words}"), || laptop.page("/news").source.contains(words));
}

#[test]
fn a_report_is_searched_for_at_its_camps_shelter_however_it_was_filed() {
    let (mut laptop, mut phone) = Laptop::with_phone();
    let report = phone.report(&[("name", "Helen Brandt"), ("age", "40"), ("contact", "Her son, tent 4")]);
    until("the laptop has the report", || !laptop.values(report, "name").is_empty());
    phone.kill();
    file_report(&laptop, "Tomas Keller");
    laptop.says(&["report", "Ana Ruiz"]);
    laptop.create(Kind::Person, json!({ "name": "Never Missing", "status": "alive" }));
    for (name, place) in [("Helen Brandt", "Field clinic"), ("Tomas Keller", "Town hall"), ("Ana Ruiz", "Stadium")] {
        log_sighting(&laptop, name, place);
        comes_to_say(&laptop, "/waiting", place);
        laptop.start_again();
    }
    is_announced(&laptop, "and news for 2 other families");
    let page = laptop.page("/waiting").text();
    assert!(page.contains("Tell: Her son, tent 4") && !page.contains("Never Missing"), "{page}");
}

#[test]
fn a_report_that_is_filed_on_a_truck_is_searched_for_at_a_shelter() {
    let (mut laptop, truck) = Laptop::with_truck();
    truck.report(&[("name", "Helen Brandt"), ("age", "40")]);
    let page = truck.page("/waiting").text();
    assert!(page.contains("Ask at a shelter") && !page.contains("against all news"), "{page}");
    for place in ["Field clinic", "Town hall"] {
        log_sighting(&laptop, "Helen Brandt", place);
        comes_to_say(&laptop, "/waiting", place);
        laptop.start_again();
    }
}

#[test]
fn a_report_from_a_camp_with_no_shelter_is_searched_for_at_another_camps() {
    let (mut laptop, mut phone) = Laptop::with_neighbour("phone", &["--role", "handheld", "--camp", "Ridge"]);
    let report = file_report(&phone, "Helen Brandt");
    until("the laptop has the report", || !laptop.values(report, "name").is_empty());
    phone.kill();
    for place in ["Field clinic", "Town hall"] {
        log_sighting(&laptop, "Helen Brandt", place);
        comes_to_say(&laptop, "/waiting", place);
        laptop.start_again();
    }
    comes_to_say(&laptop, "/waiting", "Reported in Ridge");
}

#[test]
fn another_camps_report_is_not_searched_for() {
    let (north, mut south) = Laptop::two_camps();
    file_report(&north, "Helen Brandt");
    south.exchange_with(&north);
    for name in ["Ana Ruiz", "Bo Chen"] {
        file_report(&south, name);
        comes_to_say(&south, "/waiting", name);
        assert!(!south.page("/waiting").text().contains("Helen Brandt"));
        south.start_again();
    }
}

#[test]
fn a_match_that_fits_only_after_a_correction_is_offered() {
    let laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 4 } }));
    let sighting = laptop.create(Kind::Sighting, json!({ "name": "Ana Ruiz", "age": 4, "place": "Stadium" }));
    log_sighting(&laptop, "Ana Ruiz", "The ford");
    file_report(&laptop, "Ana Ruiz");
    comes_to_say(&laptop, "/waiting", "The ford");
    laptop.edit(sighting, json!({ "set": { "age": 40 } }));
    comes_to_say(&laptop, "/waiting", "Stadium");
    assert!(!laptop.page("/waiting").text().contains("Gym"));
    laptop.edit(roster, json!({ "set": { "guest/1": { "name": "Ana Ruiz", "age": 40 } } }));
    comes_to_say(&laptop, "/waiting", "Gym");
}

#[test]
fn a_confirmed_match_stays_confirmed_when_it_has_news_and_says_so_if_it_is_ruled_out() {
    let laptop = Laptop::start();
    let (report, sighting) = (file_report(&laptop, "Ana Ruiz"), log_sighting(&laptop, "Ana Ruiz", "Stadium"));
    comes_to_say(&laptop, "/waiting", "Stadium");
    laptop.page("/waiting").send("/decide", &[("same", "yes")]);
    laptop.edit(sighting, json!({ "set": { "status": "injured" } }));
    comes_to_say(&laptop, "/waiting", "Confirmed, and has news");
    let page = laptop.page("/waiting");
    assert!(page.text().contains("There is news for 1 family") && !page.text().contains("Possible match"));
    page.send("Noted", &[("same", "yes")]);
    assert!(!laptop.page("/waiting").text().contains("There is news"));

    laptop.record(report).judge(sighting, false);
    comes_to_say(&laptop, "/waiting", "Was confirmed, and has since been ruled out");
    laptop.page("/waiting").send("Noted", &[("same", "no")]);
    let page = laptop.page("/waiting").text();
    assert!(page.contains("1 entry has been ruled out") && !page.contains("Stadium"), "{page}");
}

#[test]
fn a_reunion_on_another_device_is_announced_until_staff_have_noted_it() {
    let (mut laptop, phone) = Laptop::with_phone();
    let [elsewhere, here] = ["Helen Brandt", "Ana Ruiz"].map(|name| file_report(&laptop, name));
    laptop.record(here).send("/reunite", &[]);
    laptop.takes_edit_from(&phone, elsewhere, json!({ "set": { "status": "reunited" } }));
    laptop.start_again();
    is_announced(&laptop, "Helen Brandt has been marked as reunited");
    comes_to_say(&laptop, "/waiting", "1 search has ended");
    let ended = laptop.page(ENDED);
    assert!(
        ["Marked on phone", "Her son, tent 4", "Ana Ruiz"].iter().all(|words| ended.text().contains(words)),
        "{}",
        ended.text()
    );
    ended.send("/noted", &[]);
    assert!(!laptop.page("/news").source.contains("Helen Brandt"));
}

#[test]
fn a_search_that_is_stopped_or_has_expired_says_so_and_a_stopped_one_can_go_on() {
    let mut laptop = Laptop::start();
    let report = file_report(&laptop, "Ana Ruiz");
    comes_to_say(&laptop, "/waiting", "Ana Ruiz");
    laptop.page("/waiting").send("/stop", &[]);
    log_sighting(&laptop, "Ana Ruiz", "Stadium");
    laptop.start_again();
    comes_to_say(&laptop, ENDED, "Staff stopped looking");
    assert!(!laptop.page("/waiting").text().contains("Ana Ruiz"));
    laptop.page(ENDED).send("/resume", &[]);
    comes_to_say(&laptop, "/waiting", "Stadium");
    laptop.edit(report, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    is_announced(&laptop, "A report has expired");
    let ended = laptop.page(ENDED).text();
    assert!(ended.contains("Her son, tent 4") && !ended.contains("Ana Ruiz"), "{ended}");
}

#[test]
fn an_imported_report_is_searched_for_and_only_a_later_files_notes_are_news() {
    let laptop = Laptop::start();
    let person =
        |id, name| format!("<person><person_record_id>a/{id}</person_record_id><full_name>{name}</full_name></person>");
    let found = |id, place| {
        let ids = format!("<note_record_id>a/n{id}</note_record_id><person_record_id>a/{id}</person_record_id>");
        format!("<note>{ids}<status>believed_alive</status><last_known_location>{place}</last_known_location></note>")
    };
    let import =
        |text: String| laptop.says(&["import", "people", &laptop.file("people.xml", &format!("<pfif>{text}</pfif>"))]);
    import(person(1, "Ana Ruiz") + &found(1, "The ford") + &person(2, "Helen Brandt") + &person(3, "Tomas Keller"));
    import(found(2, "Stadium"));
    log_sighting(&laptop, "Tom Keller", "Town hall");
    until("two families have news, and the one who had been found has no card", || {
        let page = laptop.page("/waiting").text();
        page.contains("Stadium") && page.contains("Town hall") && !page.contains("Ana Ruiz")
    });
    assert!(laptop.page("/waiting").text().contains("There is news for 2 families"));
}
