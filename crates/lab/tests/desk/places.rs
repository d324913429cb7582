//! A place is always given with its camp.

use floodline_api::Kind;
use serde_json::json;

use crate::laptop::Laptop;

#[test]
fn every_page_says_which_camps_clinic_it_means() {
    let (mut north, south) = Laptop::two_camps();
    let report = south.report(&[("name", "Tomas Keller"), ("place", "Clinic")]);
    south.create(Kind::Sighting, json!({ "name": "Helen Brandt", "age": 40, "status": "alive", "place": "Clinic" }));
    let roster = south.create(Kind::Roster, json!({ "place": "Clinic" }));
    for laptop in [&north, &south] {
        laptop.create(Kind::Supply, json!({ "place": "Clinic", "item": "Insulin", "quantity": 3 }));
    }
    north.exchange_with(&south);

    let kiosk = north.kiosk("Helen Brandt");
    assert!(kiosk.contains("Clinic (South)"), "{kiosk}");
    let records = [format!("/records/{report}"), format!("/rosters/{roster}"), format!("/rosters/{roster}/print")];
    let lists = ["/?q=Helen Brandt", "/missing", "/missing/print", "/rosters", "/supplies"];
    for path in records.iter().map(String::as_str).chain(lists) {
        assert!(north.page(path).text().contains("Clinic (South)"), "{path}");
    }
    assert!(north.page("/supplies").text().contains("Clinic (North)"));
    assert!(north.says(&["search", "Helen Brandt"]).contains("Clinic (South)"));

    north.edit(report, json!({ "set": { "status": "alive", "place": "Clinic" } }));
    assert!(north.page("/?q=Tomas Keller").text().contains("Clinic (North)"));
}

#[test]
fn a_place_that_is_typed_with_a_new_status_is_in_this_camp_though_a_respelling_is_not() {
    let laptop = Laptop::start();
    for (name, status, place) in [("Ana Ruiz", "alive", "Clinic (North)"), ("Bo Chen", "missing", "Clinic (South)")] {
        let report = laptop.report(&[("name", name), ("age", "40"), ("place", "clinic"), ("camp", "South")]);
        laptop.page(&format!("/records/{report}/edit")).send("/edit", &[("status", status), ("place", "Clinic")]);
        let page = laptop.page(&format!("/?q={name}")).text();
        assert!(page.contains(place), "{page}");
    }
}

#[test]
fn a_handheld_that_is_set_up_in_another_camp_gives_that_camp_for_its_places() {
    let (laptop, visitor) = Laptop::with_neighbour("visitor", &["--role", "handheld", "--camp", "South"]);
    for form in ["/report", "/sighting", "/rosters", "/supplies"] {
        visitor.comes_to_say(form, "name=\"camp\" value=\"North\"");
        assert!(laptop.page(form).source.contains("name=\"camp\" value=\"\""));
    }
}

#[test]
#[should_panic(expected = "the place has the camp of its phone's enrolment")]
fn known_bug_a_place_from_the_api_of_a_handheld_in_another_camp_is_in_that_camp() {
    let (laptop, visitor) = Laptop::with_neighbour("visitor", &["--role", "handheld", "--camp", "South"]);
    visitor.comes_to_say("/sighting", "name=\"camp\" value=\"North\"");
    let sighting =
        visitor.create(Kind::Sighting, json!({ "name": "Helen Brandt", "status": "alive", "place": "Clinic" }));
    let path = format!("/records/{sighting}");
    laptop.comes_to_say(&path, "Clinic");
    assert!(laptop.page(&path).text().contains("Clinic (North)"), "the place has the camp of its phone's enrolment");
}
