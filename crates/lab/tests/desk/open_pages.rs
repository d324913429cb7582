//! A page that is left open hides itself when its reader loses the right to it, and says why a form was not saved.

use floodline_api::Kind;
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::{Laptop, PASSWORD};
use crate::plain::agent;
use crate::until;

/// Makes the laptop ask for a password at each start.
pub fn protect(laptop: &Laptop, desk: &Browser) {
    desk.go(&format!("{}/staff", laptop.url));
    desk.fill_within("//form[@action='/staff/protect']", &[("Your own password", PASSWORD)]);
    desk.press("Ask for a password at each start");
    until("the laptop is protected", || {
        desk.text().contains("Change a role") && !desk.text().contains("is unprotected")
    });
}

fn begin_correcting(laptop: &Laptop, desk: &Browser) {
    let guest = laptop.create(Kind::Sighting, json!({ "name": "Zenobia Quill", "place": "Loft", "withheld": true }));
    desk.go(&format!("{}/records/{guest}/edit", laptop.url));
    desk.fill(&[("Age", "41")]);
    desk.sees("Zenobia");
}

#[track_caller]
fn comes_to_hide(desk: &Browser) {
    desk.sees("the page is hidden");
    assert!(!desk.text().contains("Zenobia"));
}

#[test]
fn a_form_is_hidden_while_the_laptop_is_locked_and_can_be_saved_afterwards() {
    let mut laptop = Laptop::start();
    let (desk, tablet) = (laptop.sign_in(Browser::laptop()), Browser::phone());
    protect(&laptop, &desk);
    begin_correcting(&laptop, &desk);
    laptop.start_locked();
    comes_to_hide(&desk);
    desk.picture("hidden");
    desk.run("document.querySelector('main form').requestSubmit()");
    let problem = || desk.run("return document.getElementById('problem').textContent").to_string();
    until("the form has been refused", || problem().contains("locked"));
    assert!(problem().contains("not saved") && !problem().contains("code"), "{}", problem());
    tablet.go(&laptop.url.replace("127.0.0.1", "shelter.lan"));
    tablet.sees("This device is locked");

    let unlock = || {
        let request = agent().post(format!("{}/unlock", laptop.url)).header("origin", &laptop.url);
        request.send_form([("name", "Noor"), ("password", PASSWORD)]).unwrap().status()
    };
    assert_eq!(unlock(), 307);
    tablet.sees("Looking for someone?");
    assert_eq!(unlock(), 307);
    desk.press("Save");
    desk.sees("Updated Zenobia Quill");
}

#[test]
fn a_caseworkers_pages_are_hidden_once_they_are_only_a_volunteer() {
    let laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::laptop());
    laptop.page("/staff").send("action=\"/staff\"", &[("name", "Ife"), ("password", PASSWORD), ("role", "admin")]);
    let set_role = |role| laptop.page("/staff").send("/staff/role", &[("name", "Noor"), ("role", role)]);
    set_role("caseworker");
    desk.go(&format!("{}/overview", laptop.url));
    desk.lacks("/overview/position");
    begin_correcting(&laptop, &desk);
    set_role("volunteer");
    comes_to_hide(&desk);
    set_role("caseworker");
    desk.sees("Zenobia");

    laptop.report(&[("name", "Zenobia Quill")]);
    desk.go(&format!("{}/waiting", laptop.url));
    desk.sees("Loft");
    set_role("volunteer");
    desk.sees("Find someone");
    desk.lacks("Loft");
}

#[test]
fn a_refusal_gives_the_limit_and_a_change_to_an_account_is_confirmed() {
    let laptop = Laptop::start();
    let said = |mut response: ureq::http::Response<ureq::Body>| response.body_mut().read_to_string().unwrap();
    let add = |name: &str| {
        laptop.page("/staff").post("action=\"/staff\"", &[("name", name), ("password", PASSWORD), ("role", "admin")])
    };
    assert!(said(add(&"n".repeat(70))).contains("is too long. Shorten it to"));
    let next = add("Ife").headers()["location"].to_str().unwrap().to_owned();
    assert!(laptop.page(&next).text().contains("The account has been saved"));
    let report = laptop.record(laptop.reports());
    assert!(said(report.post("/message", &[("message", &"m".repeat(400))])).contains("Shorten it to"));
}

#[test]
fn a_report_that_two_shelters_imported_is_announced_as_one() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        crate::exchange::import(laptop, "people", "name,age,status\nZenobia Quill,41,missing\n");
    }
    north.exchange_with(&south);
    let roster =
        north.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Zenobia Quill", "age": 41 } }));
    let page = north.page(&format!("/rosters/{roster}?checked-in={roster}.1")).source;
    assert!(page.contains("there is an open report"));
}
