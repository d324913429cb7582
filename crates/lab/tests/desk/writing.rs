//! A day's work at one desk.

use floodline_api::Kind;
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::Laptop;

#[test]
fn a_form_outlives_a_crash_and_so_do_the_sign_in_and_the_standing_search() {
    let mut laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::phone());
    desk.go(&format!("{}/report", laptop.url));
    desk.fill(&[("Name", "Дмитрий Орлов"), ("Age", "old"), ("Description", "Grey beard")]);
    desk.press("File the report");
    desk.sees("“Age” must be a whole number");
    desk.fill(&[("Age", "71")]);
    laptop.kill();
    desk.press("File the report");
    desk.sees("What you typed is still here");
    laptop.start_again();

    // As if the first answer had been lost on its way back.
    desk.run("const form = document.querySelector('main form'); return fetch('/report', { method: 'POST', body: new URLSearchParams(new FormData(form)) }).then(() => 0)");
    desk.press("File the report");
    desk.sees("On this device");
    desk.sees("Grey beard");
    assert_eq!(laptop.says(&["export", "people"]).matches("<pfif:person>").count(), 1);

    laptop.start_again();
    laptop.create(Kind::Sighting, json!({ "name": "Dmitry Orlov", "status": "alive", "age": 7, "place": "Nursery" }));
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Dmitri Orlov", "age": 70 } }));
    desk.press("Possible match for");
    desk.sees("In a shelter Gym");
    desk.lacks("Nursery");
    desk.press("Not them");
    desk.sees("Still looking");
    desk.search(&laptop.url, "Dmitri Orlov");
    desk.sees("3 people");
    desk.press("Narrow by");
    desk.fill(&[("Age, roughly", "9")]);
    desk.press("Filter");
    desk.sees("1 person Dmitry Orlov 7 years old");
}

#[test]
fn guests_and_supplies_are_kept_even_by_a_browser_with_no_scripts() {
    let laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::without_scripts());
    desk.press("Check guests in or out");
    desk.fill(&[("Shelter or place", "North school")]);
    desk.press("Start it");
    desk.sees("Nobody is checked in");
    desk.fill(&[("Name", "Ana Ruiz"), ("Age", "400"), ("Bed", "12b")]);
    desk.press("Check in");
    desk.sees("“Age” must be a whole number");
    assert_eq!(desk.typed("bed"), "12b");
    desk.fill(&[("Age", "40")]);
    desk.press("Check in");
    desk.sees("Ana Ruiz 40 12b");
    desk.press("Check out");
    desk.sees("Nobody is checked in");

    desk.go(&format!("{}/supplies", laptop.url));
    desk.fill(&[("Shelter or place", "North school"), ("Item", "Water"), ("Quantity", "100"), ("Unit", "litres")]);
    desk.press("Add it");
    for (amount, way, total) in [("30", "Hand out", 70), ("30", "Hand out", 40), ("5", "Receive", 45)] {
        desk.fill(&[("Amount", amount)]);
        desk.press(way);
        desk.sees(&format!("Water {total} litres just now"));
    }
}

#[test]
fn an_edit_never_overwrites_what_arrived_while_its_form_was_open() {
    let laptop = Laptop::start();
    let record =
        laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing", "place": "Mill", "age": 40 }));
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/records/{record}/edit", laptop.url));
    laptop.edit(record, json!({ "set": { "place": "Clinic", "age": 41 } }));
    desk.fill(&[("Place", "School")]);
    desk.press("Save");
    ["Accounts differ: Place", "Clinic", "School", "41 years old"].into_iter().for_each(|words| desk.sees(words));
}

#[test]
fn an_edit_shows_every_value_that_it_may_replace() {
    let laptop = Laptop::start();
    let record = laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing", "place": "Mill" }));
    laptop.edit(record, json!({ "set": { "place": "Clinic", "age": 41 }, "seen": [] }));
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/records/{record}/edit", laptop.url));
    ["Accounts differ: Place", "Mill", "Clinic"].into_iter().for_each(|words| desk.sees(words));
    desk.fill(&[("Place", "School")]);
    desk.press("Save");
    desk.sees("Place School");
    desk.lacks("Accounts differ");
}

#[test]
fn a_standing_search_follows_verdicts_that_are_given_and_taken_back_on_a_records_page() {
    let laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/report?name=Ana+Ruiz", laptop.url));
    desk.press("File the report");
    desk.sees("Reported Ana Ruiz missing");
    laptop.create(Kind::Sighting, json!({ "name": "Ana Ruis", "status": "alive", "place": "The ford" }));
    desk.press("Possible match for");
    desk.press("The ford");
    desk.sees("Could this be the same person?");
    desk.press("Not them");
    desk.sees("Rejected a match");
    desk.go(&format!("{}/waiting", laptop.url));
    desk.sees("Still looking");
    desk.press("Open the report");
    desk.press("It is them after all");
    desk.sees("Possible match for Ana Ruiz");
}

#[test]
fn staff_can_carry_on_at_a_laptop_that_has_lost_for_good_what_it_showed_them() {
    let mut laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::laptop());
    laptop.copy_store(false);
    laptop.start_again();
    desk.go(&format!("{}/report?name=Ana+Ruiz", laptop.url));
    desk.press("File the report");
    desk.sees("Reported Ana Ruiz missing");
    desk.go("about:blank");
    laptop.copy_store(true);
    laptop.start_again();

    desk.go(&format!("{}/?q=Ana+Ruiz", laptop.url));
    desk.sees("catching up");
    desk.press_within("//nav", "This device");
    desk.press("Carry on without it");
    desk.agree();
    desk.sees("Find someone");
    desk.search(&laptop.url, "Ana Ruiz");
    desk.sees("No match here yet");
}

#[test]
fn odd_records_and_addresses_still_get_a_proper_page() {
    let laptop = Laptop::start();
    let unnamed = laptop.create(Kind::Sighting, json!({ "status": "injured", "place": "The ford" }));
    let with_long_notes = json!({ "name": "Pia Lund", "needs": "insulin, ".repeat(30) });
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": with_long_notes, "guest/2": { "name": "Bo" } }));
    let desk = laptop.sign_in(Browser::laptop());
    for (page, words) in [
        (&*format!("records/{unnamed}"), "Name not known Injured"),
        ("rosters", "Gym (North) 2 guests"),
        ("rosters?q=Mill", "Nothing here fits"),
        ("records/mistyped", "There is no such page"),
    ] {
        desk.go(&format!("{}/{page}", laptop.url));
        assert!(desk.text().contains(words), "{page}: {}", desk.text());
    }
    assert!(laptop.says(&["list", "roster"]).contains("2 guests"));
}

#[test]
fn the_desk_speaks_the_language_in_its_data_folder() {
    let mut laptop = Laptop::start();
    let words =
        laptop.says(&["words"]).replace("Looking for someone?", "هل تبحث عن شخص؟").replace("\"ltr\"", "\"rtl\"");
    std::fs::write(laptop.folder().join("words.toml"), words).unwrap();
    laptop.start_again();
    let kiosk = Browser::phone();
    kiosk.go(&laptop.url);
    kiosk.sees("هل تبحث عن شخص؟");
    assert_eq!(kiosk.run("return document.dir"), "rtl");
}

#[test]
fn the_keyboard_stays_on_its_own_button_when_the_page_changes() {
    let laptop = Laptop::start();
    let sighting = |status, place| {
        laptop.create(Kind::Sighting, json!({ "name": "Ana Ruiz", "age": 34, "status": status, "place": place }))
    };
    laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
    let alive = sighting("alive", "Stadium");
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/waiting", laptop.url));
    desk.sees("Stadium");
    desk.run("document.querySelector('main button[value=yes]').focus()");
    sighting("dead", "The weir");
    desk.sees("The weir");
    assert_eq!(desk.run("return document.activeElement.form.elements.entry.value"), alive.to_string());
}

#[test]
fn locking_the_desk_hides_a_page_that_was_typed_in_until_staff_are_back() {
    let laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 9 } }));
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/rosters/{roster}", laptop.url));
    desk.fill(&[("Name", "Bo")]);
    // As another tab would.
    let post = |path: &str, body: &str| {
        desk.run(&format!(
            "return fetch('{path}', {{ method: 'POST', body: new URLSearchParams({body}) }}).then(() => 0)"
        ))
    };
    post("/sign-out", "{}");
    desk.sees("This desk is locked");
    desk.lacks("Ana Ruiz");
    assert!(!desk.text().contains("Gym"), "{}", desk.text());
    post("/sign-in", &json!({ "name": "Noor", "password": crate::laptop::PASSWORD }).to_string());
    desk.sees("Ana Ruiz");
    assert_eq!(desk.typed("name"), "Bo");
}

#[test]
fn an_open_search_goes_on_after_a_restart() {
    let mut laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::laptop());
    desk.search(&laptop.url, " ");
    desk.lacks("has restarted");
    desk.search(&laptop.url, "Ana Ruiz");
    laptop.start_again();
    laptop.create(Kind::Sighting, json!({ "name": "Ana Ruiz", "status": "alive", "place": "Stadium" }));
    desk.sees("Stadium");
}

#[test]
fn what_a_browser_has_shown_outlasts_its_closing_and_holds_for_waiting_families() {
    let mut laptop = Laptop::start();
    laptop.page("/waiting?name=Ana Ruiz").send("action=\"/waiting\"", &[]);
    laptop.copy_store(false);
    laptop.start_again();
    let fields = [("name", "Li Na"), ("status", "alive"), ("place", "Stadium")];
    let response = laptop.page("/sighting").post("/sighting", &fields);
    let cookie = response.headers()["set-cookie"].to_str().unwrap().to_owned();
    laptop.copy_store(true);
    laptop.start_again();
    let request = crate::plain::agent().get(format!("{}/waiting", laptop.url)).header("authorization", laptop.bearer());
    let page = request.header("cookie", cookie.split(';').next().unwrap()).call().unwrap().body_mut().read_to_string();
    assert_eq!((cookie.contains("Max-Age"), page.unwrap().contains("catching up")), (true, true));
}

#[test]
fn an_export_with_no_token_leaves_the_earlier_file() {
    let laptop = Laptop::start();
    let path = laptop.file("people.xml", "earlier");
    let output = laptop.run(&["--data", "nowhere", "--url", &laptop.url, "export", "people", &path]);
    assert_eq!(std::fs::read_to_string(path).unwrap(), "earlier");
    assert!(String::from_utf8_lossy(&output.stderr).contains("--token"), "{output:?}");
}
