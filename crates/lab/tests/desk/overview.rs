//! The overview, the ferry planner and the driver's page.

use floodline_api::Kind;
use floodline_lab::demo::{Demo, Options};
use floodline_lab::{Processes, find_program};
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::Laptop;
use crate::until;

/// The file behind the first link whose address ends like this.
fn linked_file(browser: &Browser, ending: &str) -> String {
    let script = format!("return fetch(document.querySelector('a[href$=\"{ending}\"]').href).then((it) => it.text())");
    browser.run(&script).as_str().unwrap().into()
}

#[test]
fn staff_plan_a_ferry_from_the_passes_that_they_have_heard_of_and_the_wait_falls() {
    let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let demo = Demo::start(host, Options { port: 0, speed: 10_000.0, ..Options::default() }, |_| {}).unwrap();
    let url = |name: &str| demo.scene().devices.into_iter().find(|device| device.name == name).unwrap().url;
    let browser = Browser::laptop();
    until("some waits have been measured", || demo.scene().ferrying.before.waits.len() >= 60);

    browser.go(&url("quarry-laptop"));
    browser.press_within("//nav", "Overview");
    for words in ["Weir ·", "truck-1", "truck-2", "drone-1"] {
        browser.sees(words);
    }
    assert!(linked_file(&browser, "routes.csv").contains("\"Millpond\",\"Weir\","));
    browser.press("Plan a ferry");
    browser.fill(&[("Kilometres a day", "lots")]);
    browser.press("Make a plan");
    browser.sees("must be a number");
    browser.fill(&[("Kilometres a day", "600")]);
    browser.press("Camps that they cannot reach");
    browser.press("Weir");
    browser.press("Make a plan");
    browser.sees("Not on any route:");
    // The plan may leave out other camps too, depending on the passes that have been heard of.
    browser.sees("Weir. Print");
    browser.sees("Where a laptop would help most Alder");
    let gpx = linked_file(&browser, "plan.gpx");
    assert!(gpx.contains("<name>Quarry</name>") && !gpx.contains("Weir"), "{gpx}");
    assert!(linked_file(&browser, "plan.csv").contains("\"Quarry\""));

    browser.go(&url("truck-1"));
    browser.sees("Where next");
    until("the driver is told the way", || ["km east", "km west"].iter().any(|way| browser.text().contains(way)));

    browser.go(&demo.url());
    browser.press("Launch the planned ferry");
    browser.sees("spare-drone takes off");
    until("more waits have been measured", || demo.scene().ferrying.after.waits.len() >= 40);
    let ferrying = demo.scene().ferrying;
    assert!(ferrying.after.p95 < ferrying.before.p95, "{ferrying:?}");
    until("the page plots them", || {
        browser.run("return document.querySelectorAll('#waits .after').length > 0") == true
    });
}

#[test]
fn totals_count_each_person_once_by_their_latest_news_and_include_the_withheld() {
    let (mut north, south) = Laptop::two_camps();
    south.report(&[("name", "Ana Ruiz"), ("place", "Ford")]);
    south.create(Kind::Person, json!({ "name": "Bo Chen", "status": "missing", "place": "Ford", "withheld": true }));
    let found = south.report(&[("name", "Cy Moyo"), ("place", "Ford")]);
    let guests = json!({ "place": "Hall", "guest/1": { "name": "Di" }, "guest/2": { "name": "Ed", "withheld": true }, "guest/3": { "name": "Fa" } });
    let roster = south.create(Kind::Roster, guests);
    south.edit(roster, json!({ "unset": ["guest/3"] }));
    north.create(Kind::Supply, json!({ "place": "Gym", "item": "=Blankets", "quantity": 3 }));
    south.create(Kind::Supply, json!({ "place": "Hall", "item": "=blanket", "quantity": 4 }));
    north.exchange_with(&south);
    north.sighting_of(found, &[("name", "Cy Moyo"), ("status", "alive"), ("place", "Gym")]);

    let page = north.page("/overview/totals").text();
    for row in ["All camps 2 1 0 2 ", "North 0 1 0 0 ", "South 2 0 0 2 ", "All camps =Blankets 7 "] {
        assert!(page.contains(row), "{row}: {page}");
    }
    let stock = std::io::read_to_string(north.download("/overview/stock-totals.csv")).unwrap();
    assert!(stock.contains("\"South\",\"'=blanket\",4,"), "{stock}");
}

#[test]
fn the_file_of_stock_totals_leaves_out_an_item_or_a_unit_that_names_a_protected_person() {
    let (north, _) = Laptop::two_camps();
    north.report(&[("name", "Ana Ruiz"), ("withheld", "yes")]);
    for (item, unit) in [("Insulin for Ana Ruiz", "pens"), ("Rice", "bags for Ana Ruiz"), ("Blankets", "bales")] {
        north.create(Kind::Supply, json!({ "place": "Gym", "item": item, "unit": unit, "quantity": 3 }));
    }
    let stock = std::io::read_to_string(north.download("/overview/stock-totals.csv")).unwrap();
    assert!(stock.contains("Blankets") && !stock.contains("Ruiz"), "{stock}");
    assert!(north.page("/overview/totals").text().contains("Insulin"), "a caseworker's page has it");
}

#[test]
fn totals_follow_the_changes_that_are_made_after_they_were_first_counted() {
    let (north, _) = Laptop::two_camps();
    let shows = |row: &str| {
        let page = north.page("/overview/totals").text();
        assert!(page.contains(row), "{row}: {page}");
    };
    let ana = north.report(&[("name", "Ana Ruiz"), ("place", "Ford")]);
    let roster = north.create(Kind::Roster, json!({ "place": "Hall", "guest/1": { "name": "Bo Chen" } }));
    shows("North 1 0 0 1 ");

    let bo = north.report(&[("name", "Bo Chen"), ("place", "Ford")]);
    shows("North 2 0 0 1 ");
    north.sighting_of(ana, &[("name", "Ana Ruiz"), ("status", "alive"), ("place", "Gym")]);
    shows("North 1 1 0 1 ");
    north.edit(bo, json!({ "set": { format!("same/{roster}.1"): true } }));
    shows("North 0 2 0 1 ");
    north.edit(roster, json!({ "set": { "camp": "South" } }));
    shows("South 0 1 0 1 ");
    north.edit(bo, json!({ "set": { format!("same/{roster}.1"): false } }));
    shows("North 1 1 0 0 ");

    let rice = north.create(Kind::Supply, json!({ "place": "Gym", "item": "Rice", "quantity": 30 }));
    shows("All camps Rice 30 ");
    north.edit(rice, json!({ "add": { "quantity": -4 } }));
    shows("All camps Rice 26 ");

    let soon = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(2);
    north.edit(bo, json!({ "set": { "expires": soon.to_string() } }));
    until("the report has expired", || north.page("/overview/totals").text().contains("North 0 1 0 0 "));
}

#[test]
fn positions_that_are_set_later_at_two_shelters_are_enough_for_a_plan() {
    let (mut north, south) = Laptop::two_camps();
    let refusal = north.run(&["plan", "--km-per-day", "100"]);
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("set their positions first"));
    assert!(!north.run(&["locate", "North", "95", "0"]).status.success());
    north.says(&["locate", "North", "-15.7", "35"]);
    south
        .page("/overview")
        .send("/overview/position", &[("camp", "South"), ("latitude", "-15.8"), ("longitude", "35")]);
    north.meet(&south);
    until("the position has crossed", || north.says(&["overview"]).contains("-15.8000, 35.0000"));

    let gpx = north.file("plan.gpx", "");
    let plan = north.says(&["plan", "--km-per-day", "100", "--gpx", &gpx]);
    assert!(plan.contains("Route 1: 22.3 km, 1 vehicle, a round every 5:21 h"), "{plan}");
    assert!(std::fs::read_to_string(gpx).unwrap().contains("lat=\"-15.800000\" lon=\"35.000000\"><name>South<"));
}

#[test]
fn totals_count_a_long_place_in_its_camp() {
    let (north, place) = (Laptop::start(), "By the old mill. ".repeat(20));
    north.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing", "place": place }));
    north.create(Kind::Roster, json!({ "place": place, "guest/1": { "name": "Bo Chen" } }));
    let page = north.page("/overview/totals").text();
    assert!(page.contains("North 1 0 0 1 "), "{page}");
}

#[test]
fn totals_follow_a_revocation_at_once() {
    let (north, phone) = Laptop::with_phone();
    north.report(&[("name", "Ana Ruiz"), ("place", "Ford")]);
    let hidden = phone.report(&[("name", "Bo Chen"), ("place", "Ford")]);
    north.takes_edit_from(&phone, hidden, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    assert!(north.page("/overview/totals").text().contains("North 1 0 0 0 "));
    north.says(&["revoke", "phone", "--yes"]);
    let page = north.page("/overview/totals").text();
    assert!(page.contains("North 2 0 0 0 "), "{page}");
}

#[test]
fn a_revoked_shelters_positions_stay_on_the_map_and_those_from_before_the_theft_stay_in_use() {
    let (mut north, south) = Laptop::two_camps();
    south.says(&["locate", "South", "9.5", "76.25"]);
    north.exchange_with(&south);
    let camp = || {
        let overview: serde_json::Value = serde_json::from_str(&north.says(&["overview", "--json"])).unwrap();
        ["position", "unconfirmed_position"].map(|field| overview["camps"][1][field]["latitude"].as_f64())
    };
    north.says(&["revoke", "south", "--yes", "--undo-since", "3h"]);
    assert_eq!(camp(), [None, Some(9.5)]);
    assert!(north.page("/overview").text().contains("South · unconfirmed"));
    let set_by = jiff::Timestamp::now().as_second();
    until("a second has passed", || jiff::Timestamp::now().as_second() > set_by);
    let theft = jiff::Timestamp::from_second(set_by + 1).unwrap().to_string();
    north.says(&["revoke", "south", "--yes", "--undo-since", &theft]);
    assert_eq!(camp(), [Some(9.5), None]);
}
