//! What the public, other sites and hostile records can and cannot do.

use floodline_api::Kind;
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::{Laptop, PASSWORD};

#[test]
fn the_kiosk_finds_adults_and_gives_away_nothing_else() {
    let (laptop, kiosk) = (Laptop::start(), Browser::phone());
    let sighting = |name: &str, status: &str, age: Option<u32>, place: &str| {
        laptop.create(
            Kind::Sighting,
            json!({ "name": name, "status": status, "age": age, "place": place, "contact": "555-0100" }),
        )
    };
    sighting("Ana Ruiz", "alive", Some(40), "North school");
    sighting("Milo Baptiste", "alive", Some(9), "SECRET nursery");
    sighting("Ines Carvalho", "alive", None, "SECRET barn");
    sighting("Viktor Halloran", "dead", Some(70), "SECRET chapel");
    sighting("Victor Haloran", "alive", None, "SECRET ford");
    sighting("Viktor Halloran", "alive", Some(66), "SECRET bridge");
    laptop.create(Kind::Roster, json!({ "place": "SECRET gym", "guest/1": { "name": "Yara Nasser", "age": "16-20" } }));
    laptop.create(Kind::Person, json!({ "name": "Selma Okoye", "status": "missing", "age": 31, "withheld": true }));
    let long_guest = json!({ "name": "Pia Lund", "age": 6, "needs": "insulin, ".repeat(30) });
    laptop.create(Kind::Roster, json!({ "place": "SECRET hall", "guest/1": long_guest }));
    sighting("Selma Okoyeh", "alive", Some(30), "SECRET refuge");

    kiosk.search(&laptop.url, "ruis ana");
    kiosk.sees("Ana Ruiz 40 years old Alive North school");
    kiosk.lacks("555-0100");
    for name in ["Milo Baptiste", "Ines Carvalho", "Viktor Halloran", "Yara Nasser", "Pia Lund"] {
        kiosk.search(&laptop.url, name);
        kiosk.sees(&format!("{name} Ask at the desk"));
        ["SECRET", "555-0100", "dead", "Dead", "Alive", "/records/"].into_iter().for_each(|secret| kiosk.lacks(secret));
    }

    let page_for = |name: &str| {
        kiosk.search(&laptop.url, name);
        kiosk.text()
    };
    let nobody = page_for("Zebedee Quill");
    assert!(nobody.contains("No match here yet"));
    for name in ["Selma Okoye", "Selma Okoyeh", "Ana", "Ana R", "a", "*"] {
        assert_eq!(page_for(name), nobody, "{name}");
    }
}

#[test]
fn only_staff_get_past_the_search_and_only_from_the_desks_own_pages() {
    let (laptop, browser) = (Laptop::start(), Browser::laptop());
    let config = ureq::Agent::config_builder().http_status_as_error(false).max_redirects(0).proxy(None);
    let agent: ureq::Agent = config.build().into();
    let at = |path: &str| format!("{}{path}", laptop.url);
    let post = |path: &str, headers: &[(&str, &str)], form: &[(&str, &str)]| {
        let request = headers.iter().fold(agent.post(at(path)), |request, (name, value)| request.header(*name, *value));
        request.send_form(form.iter().copied()).unwrap()
    };
    let (ours, noor) = (("origin", laptop.url.as_str()), [("name", "Noor"), ("password", PASSWORD)]);

    let rebound = [("host", "evil.example"), ("origin", "http://evil.example")];
    assert_eq!(post("/sign-in", &rebound, &noor).status(), 401, "another site made itself the first account");
    browser.go(&at("/missing"));
    browser.sees("Nobody has an account");
    browser.fill(&[("Name", "Noor"), ("Password", PASSWORD)]);
    browser.press("Sign in");
    browser.sees("Missing people");
    let record = laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing" }));
    browser.go(&at("/missing"));
    browser.sees("Ana Ruiz");

    let record = format!("/records/{record}");
    for path in [&record, "/missing", "/missing/print", "/rosters", "/waiting", "/news", "/exchange/people", "/status"]
    {
        assert_eq!(agent.get(at(path)).call().unwrap().status(), 303, "{path}");
    }
    assert_eq!(agent.get(at("/v1/records?kind=person")).call().unwrap().status(), 401);
    assert_eq!(post("/report", &[ours], &noor).status(), 401);
    assert_eq!(post("/sign-in", &[ours], &[("name", "Mallory"), ("password", PASSWORD)]).status(), 401);

    let signed_in = post("/sign-in", &[ours], &[noor[0], noor[1], ("next", "//evil.example")]);
    assert_eq!(signed_in.headers()["location"], "/");
    let cookie = ("cookie", signed_in.headers()["set-cookie"].to_str().unwrap().split(';').next().unwrap());
    for origin in ["http://evil.example", "http://127.0.0.1:1", "null", ""] {
        assert_eq!(post("/report", &[cookie, ("origin", origin)], &noor).status(), 403, "{origin}");
    }
    assert_eq!(post("/report", &[cookie, ours], &noor).status(), 303);
    post("/sign-out", &[cookie, ours], &[]);
    assert_eq!(post("/report", &[cookie, ours], &noor).status(), 401);

    let mut guesses = (0..30).map(|_| post("/sign-in", &[ours], &[noor[0], ("password", "a guess")]).status());
    assert!(guesses.any(|status| status == 429));

    browser.press_within("//header", "Lock for public use");
    browser.sees("Looking for someone?");
    browser.run("history.back()");
    browser.sees("Staff sign-in");
    browser.lacks("Ana Ruiz");
}

#[test]
fn a_guest_who_must_not_be_disclosed_stays_off_paper_and_files_even_at_their_next_shelter() {
    let laptop = Laptop::start();
    let guests =
        json!({ "place": "Gym", "guest/1": { "name": "Selma Okoye", "age": 31 }, "guest/2": { "name": "Ana Ruiz" } });
    let first = format!("{}/rosters/{}", laptop.url, laptop.create(Kind::Roster, guests));
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&first);
    desk.press("Selma Okoye");
    desk.press("Do not disclose");
    desk.sees("Tell nobody");
    desk.go(&format!("{first}/print"));
    desk.sees("Ana Ruiz");
    desk.lacks("Selma");
    desk.go(&first);
    desk.press_within("//tr[contains(., 'Selma')]", "Check out");
    desk.agree();
    desk.sees("Checked Selma Okoye out");

    let next = laptop.create(Kind::Roster, json!({ "place": "Mill", "guest/7": { "name": "Selma Okoye", "age": 32 } }));
    laptop.create(Kind::Person, json!({ "name": "Okoye Selma", "status": "missing" }));
    for page in [format!("rosters/{next}/print"), "missing/print".into()] {
        desk.go(&format!("{}/{page}", laptop.url));
        desk.sees("As known here");
        desk.lacks("Selma");
    }
    let exported = laptop.says(&["export", "rosters"]) + &laptop.says(&["export", "people"]);
    assert!(exported.contains("Ana Ruiz") && !exported.contains("Selma"), "{exported}");
}

#[test]
fn a_mark_that_a_list_shows_with_no_name_still_keeps_its_person_out_of_an_export() {
    let laptop = Laptop::start();
    let with_long_notes = json!({ "name": "Selma Okoye", "needs": "insulin, ".repeat(30) });
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": with_long_notes, "of/1/withheld": true }));
    laptop.create(Kind::Sighting, json!({ "name": "Selma Okoye", "status": "alive", "place": "Refuge" }));
    let report = laptop.create(Kind::Person, json!({ "name": "Yara Nasser", "status": "missing" }));
    laptop.create(Kind::Sighting, json!({ "status": "alive", "withheld": true, format!("same/{report}"): true }));
    laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing" }));
    let exported = laptop.says(&["export", "people"]);
    assert_eq!(["Ana", "Selma", "Yara"].map(|name| exported.contains(name)), [true, false, false]);
}

#[test]
fn a_mark_that_a_page_shows_can_be_lifted_there() {
    let laptop = Laptop::start();
    let report = laptop.create(Kind::Person, json!({ "name": "Selma Okoye", "status": "missing" }));
    laptop.says(&["sighting", "Selma Okoye", "--about", &report.to_string(), "--set", "withheld:=true"]);
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/records/{report}", laptop.url));
    desk.press("Lift");
    desk.agree();
    desk.sees("Lifted");
    desk.lacks("Tell nobody");
}

#[test]
fn every_page_shows_hostile_text_as_text_fits_a_phone_and_names_its_controls() {
    let laptop = Laptop::start();
    let hostile = "\"'><img src=x id=hacked><script>window.hacked=1</script>";
    let name = format!("Ana {hostile}");
    let person = json!({ "name": name, "status": "missing", "place": hostile, "sex": hostile, hostile: [hostile] });
    let person = laptop.create(Kind::Person, person);
    let roster = laptop.create(
        Kind::Roster,
        json!({ "place": hostile, format!("guest/{hostile}"): { "name": name, "bed": hostile } }),
    );
    laptop.create(Kind::Supply, json!({ "place": hostile, "item": hostile, "quantity": hostile }));
    let phone = laptop.sign_in(Browser::phone());
    let check = |page: &str| {
        let faults = phone.run(
            "const named = (control) => (control.ariaLabel || (control.labels?.[0] ?? control).textContent).trim();
             const controls = [...document.querySelectorAll('a, button, input, select, textarea')];
             return [
               (window.hacked || document.querySelector('main img')) && 'markup',
               document.documentElement.scrollWidth > 360 && 'too wide',
               document.querySelectorAll('h1').length != 1 && 'heading',
               ...controls.filter((control) => control.checkVisibility() && !named(control)).map((control) => control.outerHTML),
             ].filter(Boolean)",
        );
        assert_eq!(faults, json!([]), "{page}");
    };
    let records = [format!("records/{person}"), format!("records/{person}/edit"), format!("rosters/{roster}/print")];
    let lists = ["?q=Ana+img+src", "missing", "missing/print", "rosters", "supplies"];
    for page in records.iter().map(String::as_str).chain(lists).chain([&*format!("rosters/{roster}")]) {
        phone.go(&format!("{}/{page}", laptop.url));
        phone.sees(hostile);
        check(page);
    }
    phone.press("Ana");
    phone.sees("In a shelter");
    check("a guest");
    for page in [
        "",
        "report",
        "sighting",
        "waiting",
        "waiting?name=",
        "sent",
        "exchange",
        "status",
        "staff",
        "staff/log",
        "password",
        "more",
        "nowhere",
    ] {
        phone.go(&format!("{}/{page}", laptop.url));
        check(page);
    }
}

#[test]
fn the_kiosk_heeds_a_death_however_many_namesakes_come_before_it() {
    let (laptop, kiosk) = (Laptop::start(), Browser::phone());
    let sighting = |name: &str, status: &str, age: u32, place: &str| {
        laptop.create(Kind::Sighting, json!({ "name": name, "status": status, "age": age, "place": place }))
    };
    // The oldest entry, and the least alike, is the last to be read.
    sighting("Victor Haloran", "dead", 70, "SECRET chapel");
    (0..300).for_each(|_| _ = sighting("Viktor Halloran", "alive", 30, "Mill"));
    sighting("Viktor Halloran", "alive", 31, "North school");
    sighting("Viktor Halloran", "alive", 69, "SECRET bridge");

    kiosk.search(&laptop.url, "Viktor Halloran");
    kiosk.sees("Viktor Halloran Ask at the desk");
    kiosk.sees("Viktor Halloran 31 years old Alive North school");
    kiosk.lacks("SECRET");
}
