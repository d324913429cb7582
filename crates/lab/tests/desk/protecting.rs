//! Whom "do not disclose" covers, who can lift it, and what a browser keeps.

use std::io::Read;
use std::path::{Path, PathBuf};

use floodline_api::{Kind, RecordId};
use floodline_disk::{Disk, Table};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::laptop::Laptop;
use crate::plain::agent;
use crate::until;

const REFUGE: &str = "Riverside refuge";

fn marked(device: &Laptop, name: &str, age: u32) -> RecordId {
    device.create(Kind::Person, json!({ "name": name, "age": age, "sex": "f", "status": "missing", "withheld": true }))
}

fn sighted(device: &Laptop, name: &str, age: impl Into<Value>, place: &str) -> RecordId {
    device.create(
        Kind::Sighting,
        json!({ "name": name, "age": age.into(), "sex": "f", "status": "alive", "place": place }),
    )
}

/// Checks her in at the refuge and logs a sighting there, and says whether each way out gives that away.
fn leaks(laptop: &Laptop, name: &str, age: u32) -> [bool; 4] {
    let roster = laptop.create(Kind::Roster, json!({ "place": REFUGE, "guest/1": { "name": name, "age": age } }));
    let sighting = sighted(laptop, name, age, REFUGE).to_string();
    [
        laptop.kiosk(name).contains(REFUGE),
        laptop.page(&format!("/rosters/{roster}/print")).text().contains(name),
        laptop.says(&["export", "rosters"]).contains(&format!("{roster}.1")),
        crate::pfif::tells_of(&laptop.says(&["export", "people"]), &format!("{sighting}<")),
    ]
}

#[track_caller]
fn assert_hidden(laptop: &Laptop, name: &str, age: u32) {
    assert_eq!(leaks(laptop, name, age), [false; 4], "{name}");
}

#[test]
fn a_mark_covers_whoever_matching_would_suggest_on_the_kiosk_on_paper_and_in_files() {
    let laptop = Laptop::start();
    for (name, as_seen, age) in [
        ("Lucia Ferreira", "Lucia Ferreira", 42),
        ("Ines Maria Carvalho Duarte", "Ines Duarte", 30),
        ("Muhammad Qasim", "Mohamed Kassem", 30),
    ] {
        marked(&laptop, name, 30);
        assert_hidden(&laptop, as_seen, age);
    }
    let report = marked(&laptop, "Mariam Haddad", 30);
    laptop.create_about(report, json!({ "name": "Sara Lind", "age": 30 }));
    assert_hidden(&laptop, "Sara Lind", 30);

    let report = marked(&laptop, "Nadia Petrenko", 40);
    laptop.edit(report, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    assert_hidden(&laptop, "Nadia Petrenko", 40);

    assert_eq!(leaks(&laptop, "Lucia Ferreira", 70), [true; 4]);
}

#[test]
fn a_bad_guess_at_her_age_does_not_uncover_her_other_name() {
    let laptop = Laptop::start();
    laptop.create_about(marked(&laptop, "Zelda Quist", 34), json!({ "name": "Irene Costa", "age": 50, "sex": "f" }));
    assert_hidden(&laptop, "Irene Costa", 34);
}

#[test]
fn staff_are_told_when_the_device_cannot_tell_whom_a_mark_covers() {
    let (laptop, phone) = Laptop::with_a_phone_that_it_has_not_met();
    drop(laptop);
    marked(&phone, "Mariam Haddad", 30);
    sighted(&phone, "Mariam Haddad", 30, REFUGE);
    until("the phone warns of her", || phone.says(&["search", "Mariam Haddad"]).contains("MAY BE SOMEBODY"));
    phone.edit("1-0000000a-2".parse().unwrap(), json!({ "set": { "withheld": true } }));
    until("the phone says that it cannot tell", || phone.says(&["search", "Mariam Haddad"]).contains("cannot tell"));
    assert!(phone.page("/?q=Mariam+Haddad").text().contains("Cannot check"));
}

#[test]
#[should_panic(expected = "an unmarked stranger is hidden")]
fn limit_a_mark_hides_no_stranger_with_a_like_name() {
    let laptop = Laptop::start();
    marked(&laptop, "Lucia Ferreira", 30);
    assert_eq!(leaks(&laptop, "Luzia Ferreira", 38), [true; 4], "an unmarked stranger is hidden");
}

#[test]
fn anything_but_an_explicit_false_is_a_mark() {
    let laptop = Laptop::start();
    let long = "yes, she has asked us not to tell anybody where she is";
    for (name, mark) in
        [("Lucia Ferreira", json!("true")), ("Mariam Haddad", json!(1)), ("Nadia Petrenko", json!(long))]
    {
        laptop.create(Kind::Person, json!({ "name": name, "status": "missing", "withheld": mark }));
        assert_hidden(&laptop, name, 30);
    }
    laptop.create(Kind::Person, json!({ "name": "Grace Achebe", "status": "missing", "withheld": false }));
    assert_eq!(leaks(&laptop, "Grace Achebe", 30), [true; 4]);
}

#[test]
fn the_kiosk_takes_an_unclear_age_for_a_childs() {
    let laptop = Laptop::start();
    for (name, age) in
        [("Chidi Okoro", json!("18 months")), ("Kofi Asante", json!("20 wk")), ("Ama Boateng", json!(2021))]
    {
        sighted(&laptop, name, age, REFUGE);
        assert!(laptop.kiosk(name).contains(&format!("{name} Ask at the desk")), "{name}");
    }
}

#[test]
fn not_them_frees_only_the_namesake_of_whom_it_was_said() {
    let laptop = Laptop::start();
    let child = laptop.create(Kind::Person, json!({ "name": "Lucia Ferreira", "age": 17, "status": "missing" }));
    for (report, name) in [(marked(&laptop, "Mariam Haddad", 17), "Mariam Haddad"), (child, "Lucia Ferreira")] {
        let namesake = sighted(&laptop, name, 19, "Stadium");
        assert!(!laptop.kiosk(name).contains("Stadium"));
        laptop.record(report).judge(namesake, false);
        sighted(&laptop, name, 18, REFUGE);
        let told = laptop.kiosk(name);
        assert!(told.contains("Stadium") && !told.contains(REFUGE), "{told}");
    }
}

#[test]
fn a_mark_is_found_behind_any_number_of_namesakes() {
    let laptop = Laptop::start();
    marked(&laptop, "Maria Garcia", 30);
    laptop.fill_with_namesakes("Maria Garcia", 2200);
    assert_hidden(&laptop, "Maria Garcia", 30);
    assert!(laptop.kiosk("Maria Garcia").contains("8 people"));
}

#[test]
fn an_export_leaves_out_news_of_a_marked_person_that_comes_while_it_runs() {
    let laptop = Laptop::start();
    marked(&laptop, "Wanjiru Achterberg", 34);
    // More than the sockets between the two hold, so that the export waits for its reader.
    let description = "tall ".repeat(12_000);
    (0..400).for_each(|_| _ = laptop.create(Kind::Person, json!({ "name": "Bo Chen", "description": description })));
    let mut export = laptop.download("/exchange/people");
    export.read_exact(&mut [0; 4096]).unwrap();
    sighted(&laptop, "Wanjiru Achterberg", 34, REFUGE);
    sighted(&laptop, "Pedro Almeida", 50, "Hill chapel");
    let mut rest = String::new();
    export.read_to_string(&mut rest).unwrap();
    assert!(rest.contains("Hill chapel") && !rest.contains(REFUGE));
}

#[test]
fn nothing_that_a_handheld_writes_lifts_a_mark_or_hides_a_report() {
    let (laptop, phone) = Laptop::with_phone();
    let arrives = |record, edit| laptop.takes_edit_from(&phone, record, edit);
    for (name, edit) in [
        ("Lucia Ferreira", json!({ "set": { "withheld": false } })),
        ("Mariam Haddad", json!({ "unset": ["withheld"] })),
        ("Nadia Petrenko", json!({ "set": { "age": 80, "sex": "m" } })),
        ("Grace Achebe", json!({ "set": { "name": "Olivia Nobody" } })),
    ] {
        arrives(marked(&laptop, name, 30), edit);
        assert_hidden(&laptop, name, 30);
    }
    let (report, sighting) = (marked(&laptop, "Selma Okoye", 30), sighted(&laptop, "Selma Okoye", 30, REFUGE));
    arrives(report, json!({ "set": { format!("same/{sighting}"): false }, "unset": ["withheld"] }));
    arrives(sighting, json!({ "set": { "sex": "m" } }));
    assert!(!laptop.kiosk("Selma Okoye").contains(REFUGE) && !phone.kiosk("Selma Okoye").contains(REFUGE));
    assert_eq!(phone.record(report).post("/withhold", &[("withheld", "no")]).status(), 403);
    laptop.record(report).send("/withhold", &[("withheld", "no")]);
    assert!(laptop.kiosk("Selma Okoye").contains(REFUGE));

    let report = laptop.report(&[("name", "Tomas Varga")]);
    arrives(report, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    assert!(laptop.lists_as_missing("Tomas Varga"));
}

#[test]
fn the_kiosk_gives_no_place_that_a_revoked_device_wrote() {
    let (laptop, phone) = Laptop::with_phone();
    let sighting = sighted(&phone, "Grace Achebe", 40, "Old quarry");
    until("the kiosk shows her", || laptop.hits("Grace Achebe") > 0);
    assert!(laptop.kiosk("Grace Achebe").contains("Old quarry"));
    laptop.says(&["revoke", &sighting.writer.device.to_string(), "--yes"]);
    assert!(laptop.kiosk("Grace Achebe").contains("Grace Achebe Ask at the desk"));
}

#[test]
fn a_revoked_shelters_expiry_keeps_a_person_from_the_public_until_it_is_undone() {
    let (mut north, south) = Laptop::two_camps();
    let report = south.report(&[("name", "Ana Ruiz"), ("age", "40"), ("place", "Ford")]);
    south.sighting_of(report, &[("name", "Ana Ruiz"), ("age", "40"), ("status", "alive"), ("place", "Ferry hall")]);
    south.edit(report, json!({ "set": { "expires": "2001-01-01T00:00:00Z" } }));
    north.exchange_with(&south);
    let is_public = || {
        let exported = north.says(&["export", "people"]).contains("Ana Ruiz");
        assert_eq!(north.kiosk("Ana Ruiz").contains("Ask at the desk"), exported);
        exported
    };
    assert!(!is_public());
    north.says(&["revoke", "south", "--yes"]);
    assert!(north.page("/?q=Ana Ruiz").text().contains("Ford"), "a thief can hide a report from staff");
    assert!(!is_public(), "the revocation has published her again");
    north.says(&["revoke", "south", "--yes", "--undo-since", "always"]);
    assert!(is_public());
}

#[test]
fn a_phone_whose_laptop_does_not_answer_gives_no_places() {
    let (laptop, phone) = Laptop::with_phone();
    marked(&laptop, "Mariam Haddad", 30);
    // Reading her report would put a copy of it on the phone.
    let later = laptop.create(Kind::Supply, json!({ "item": "soap" }));
    until("the phone is linked", || !phone.values(later, "item").is_empty());
    sighted(&phone, "Mariam Haddad", 30, REFUGE);
    laptop.signal("STOP");
    let told = phone.kiosk("Mariam Haddad");
    laptop.signal("CONT");
    assert!(!told.contains(REFUGE), "{told}");
}

#[test]
fn a_laptop_that_has_been_repaired_shows_nobody_until_its_staff_accept_that() {
    let mut laptop = Laptop::start();
    sighted(&laptop, "Mariam Haddad", 30, REFUGE);
    laptop.kill();
    laptop.salvage();
    laptop.start_again();
    until("her sighting is back", || laptop.hits("Mariam Haddad") > 0);
    assert_eq!(laptop.kiosk("Mariam Haddad"), laptop.kiosk("Olivia Nobody"));
    assert!(!laptop.run(&["export", "people"]).status.success());
    laptop.page("/status").send("/accept-marks", &[]);
    assert!(laptop.kiosk("Mariam Haddad").contains(REFUGE));
}

#[test]
fn a_laptop_that_withholds_earlier_records_after_a_repair_does_not_rule_out_a_child_among_them() {
    let (mut laptop, mut phone) = Laptop::with_phone();
    sighted(&laptop, "Lina Hadad", 12, "River");
    sighted(&phone, "Lost Forever", 50, "Mill");
    until("the laptop has shown it", || laptop.hits("Lost Forever") > 0);
    phone.kill();
    laptop.kill();
    let settings = laptop.store_settings();
    let mut store = floodline_store::Store::open(&laptop.folder(), settings).unwrap();
    let mut newest = Vec::new();
    store.scan(Table::Loose, &[], &mut |key, _| {
        newest = key.to_vec();
        true
    });
    store.delete(Table::Loose, &newest);
    store.commit().unwrap();
    drop(store);
    laptop.salvage();
    laptop.start_again();
    laptop.page("/status").send("/accept-marks", &[]);
    sighted(&laptop, "Lina Haddad", 19, REFUGE);
    laptop.says(&["search", "Lina Haddad", "--new-session"]);
    let status = laptop.says(&["status"]);
    assert!(status.contains("CATCHING UP after a repair"), "{status}");
    let told = laptop.kiosk("Lina Haddad");
    assert!(!told.contains(REFUGE), "{told}");
}

#[test]
fn a_laptop_shows_nobody_while_it_has_only_part_of_a_drive() {
    let mut laptop = Laptop::start();
    laptop.copy_store(false);
    laptop.start_again();
    let drive = laptop.scratch.path().join("drive");
    std::fs::create_dir(&drive).unwrap();
    let fill = || laptop.says(&["drive", "fill", drive.to_str().unwrap()]);
    sighted(&laptop, "Pedro Almeida", 50, "Hill chapel");
    let hers = sighted(&laptop, "Mariam Haddad", 30, REFUGE);
    fill();
    laptop.edit(hers, json!({ "set": { "withheld": true } }));
    fill();
    laptop.copy_store(true);
    laptop.start_again();

    let last = last_file(&drive);
    let sound = std::fs::read(&last).unwrap();
    std::fs::write(&last, &sound[..sound.len() / 2]).unwrap();
    assert!(!laptop.run(&["drive", "take", drive.to_str().unwrap()]).status.success());
    assert!(laptop.values(hers, "withheld").is_empty() && laptop.values(hers, "place") == [REFUGE]);
    assert!(!laptop.kiosk("Mariam Haddad").contains(REFUGE));

    std::fs::write(&last, sound).unwrap();
    laptop.says(&["drive", "take", drive.to_str().unwrap()]);
    assert!(laptop.kiosk("Pedro Almeida").contains("Hill chapel") && !laptop.kiosk("Mariam Haddad").contains(REFUGE));
}

/// The file that was last added to a drive.
fn last_file(folder: &Path) -> PathBuf {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let last = paths.filter(|path| path.is_dir() || path.extension().is_some_and(|it| it == "box")).max().unwrap();
    if last.is_dir() { last_file(&last) } else { last }
}

#[test]
fn the_kiosks_headers_tell_nothing_and_it_answers_no_other_sites_name() {
    let (laptop, phone) = Laptop::with_phone();
    marked(&phone, "Mariam Haddad", 30);
    until("the laptop has the mark", || laptop.hits("Mariam Haddad") > 0);
    let ask = |name: &str, host: &str| agent().get(&laptop.url).query("q", name).header("host", host).call().unwrap();
    assert_eq!(ask("Mariam Haddad", "127.0.0.1").headers().get("set-cookie"), None);
    assert_eq!(["desk.local", "elsewhere.example"].map(|host| ask("Ana Ruiz", host).status().as_u16()), [200, 403]);
}

#[test]
fn a_browsers_history_keeps_no_name_and_cannot_show_the_last_visitors_search() {
    let (laptop, browser) = (Laptop::start(), Browser::laptop());
    laptop.create(Kind::Person, json!({ "name": "Mariam Haddad", "status": "missing" }));
    let keeps_no_name = |browser: &Browser| {
        let kept = browser.run("return [location.href, document.title, ...[...document.links].map((it) => it.href)]");
        assert!(!kept.to_string().contains("addad"), "{kept}");
    };
    browser.search(&laptop.url, "Mariam Haddad");
    browser.sees("Mariam Haddad Missing");
    keeps_no_name(&browser);
    browser.go(browser.run("return location.href").as_str().unwrap());
    browser.lacks("Haddad");

    let desk = laptop.sign_in(browser);
    desk.search(&laptop.url, "Mariam Haddad");
    keeps_no_name(&desk);
    for (control, words) in [("Place not given", "Mark as reunited"), ("Correct or update", "Update Mariam Haddad")] {
        desk.press(control);
        desk.sees(words);
        keeps_no_name(&desk);
    }
    desk.go(&format!("{}/missing", laptop.url));
    desk.fill(&[("Name or place", "Haddad")]);
    desk.press("Filter");
    until("the list is filtered", || desk.run("return location.search != ''") == true);
    desk.sees("Mariam Haddad");
    keeps_no_name(&desk);
}

#[test]
fn undoing_a_thiefs_edits_lifts_no_mark() {
    let (laptop, phone) = Laptop::with_phone();
    let hers = sighted(&laptop, "Mariam Haddad", 30, REFUGE);
    let roster =
        laptop.create(Kind::Roster, json!({ "place": REFUGE, "guest/1": { "name": "Selma Okoye", "age": 30 } }));
    laptop.takes_edit_from(&phone, hers, json!({ "set": { "withheld": true } }));
    laptop.takes_edit_from(&phone, hers, json!({ "set": { "withheld": false } }));
    laptop.takes_edit_from(&phone, roster, json!({ "set": { "of/1/withheld": true } }));
    laptop.revoke_and_undo(&phone);
    assert!(["Mariam Haddad", "Selma Okoye"].iter().all(|name| laptop.kiosk(name).contains("No match")));
}

#[test]
fn an_amount_that_a_phone_adds_to_an_age_takes_no_protection_away() {
    let (laptop, phone) = Laptop::with_phone();
    marked(&laptop, "Mariam Haddad", 34);
    for (name, age) in [("Mariam Haddad", 34), ("Chidi Okoro", 9)] {
        let sighting = sighted(&laptop, name, age, REFUGE);
        laptop.takes_edit_from(&phone, sighting, json!({ "add": { "age": 40 } }));
        assert!(!laptop.kiosk(name).contains(REFUGE), "{name}");
    }
}

/// Gives the guest's id.
fn stayed(laptop: &Laptop, name: &str, age: u32) -> String {
    let roster = laptop.create(Kind::Roster, json!({ "place": "Old mill", "guest/1": { "name": name, "age": age } }));
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    format!("{roster}.1")
}

#[test]
fn a_mark_covers_the_name_of_a_guest_who_had_already_left() {
    let laptop = Laptop::start();
    laptop.record(stayed(&laptop, "Ana Ruiz", 34)).send("/withhold", &[("withheld", "yes")]);
    assert_hidden(&laptop, "Ana Ruiz", 34);

    let (alias, report) = (stayed(&laptop, "Sara Lind", 30), marked(&laptop, "Mariam Haddad", 30));
    laptop.edit(report, json!({ "set": { format!("same/{alias}"): true } }));
    assert_hidden(&laptop, "Sara Lind", 30);

    let roster = laptop.create(Kind::Roster, json!({ "place": "Old mill", "guest/1": { "name": "Grace Achebe" } }));
    laptop.edit(roster, json!({ "unset": ["guest/1"] }));
    laptop.record(format!("{roster}.1")).send("/withhold", &[("withheld", "yes")]);
    assert_hidden(&laptop, "Grace Achebe", 30);
}

#[test]
fn a_mark_that_is_set_and_lifted_leaves_no_news() {
    let laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34 } }));
    for word in ["yes", "no"] {
        laptop.record(format!("{roster}.1")).send("/withhold", &[("withheld", word)]);
    }
    assert!(!laptop.says(&["export", "people"]).contains("believed_alive"));
}

#[test]
fn a_guest_who_has_left_is_still_a_child() {
    let laptop = Laptop::start();
    let (guest, guessed) = (stayed(&laptop, "Ana Ruiz", 15), sighted(&laptop, "Ana Ruiz", 19, REFUGE));
    laptop.edit(guessed, json!({ "set": { format!("same/{guest}"): true } }));
    assert!(laptop.kiosk("Ana Ruiz").contains("Ana Ruiz Ask at the desk"));

    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Bo Chen", "age": 15 } }));
    laptop.record(sighted(&laptop, "Bo Chen", 19, REFUGE)).judge(format!("{roster}.1"), true);
    laptop.says(&["roster", "check-out", &roster.to_string(), "Bo Chen"]);
    assert!(laptop.kiosk("Bo Chen").contains("Bo Chen Ask at the desk"));
}

#[test]
fn a_guest_whose_age_did_not_outlast_their_check_out_may_be_a_child() {
    let laptop = Laptop::start();
    // Only the name of a guest with long notes is in the roster's summary.
    let details = json!({ "name": "Bo Chen", "age": 15, "needs": "insulin, ".repeat(30) });
    let roster = laptop.create(Kind::Roster, json!({ "place": "Old mill", "guest/1": details }));
    laptop.edit(roster, json!({ "unset": ["guest/1"] }));
    let guest = format!("{roster}.1");
    let guessed = sighted(&laptop, "Bo Chen", 19, REFUGE);
    laptop.edit(guessed, json!({ "set": { format!("same/{guest}"): true } }));
    let told = laptop.kiosk("Bo Chen");
    assert!(told.contains("Bo Chen Ask at the desk") && !told.contains(REFUGE), "{told}");
}

#[test]
fn a_child_who_was_checked_out_through_the_api_protects_a_namesake() {
    let laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Bo Chen", "age": 15 } }));
    sighted(&laptop, "Bo Chen", 19, REFUGE);
    assert!(!laptop.kiosk("Bo Chen").contains(REFUGE));
    laptop.edit(roster, json!({ "unset": ["guest/1"] }));
    assert!(!laptop.kiosk("Bo Chen").contains(REFUGE), "the kiosk gives a child's place");
}

#[test]
fn a_child_who_has_left_still_protects_a_namesake_whom_nobody_has_linked() {
    let laptop = Laptop::start();
    stayed(&laptop, "Lina Haddad", 15);
    sighted(&laptop, "Lina Haddad", 19, REFUGE);
    let told = laptop.kiosk("Lina Haddad");
    assert!(told.contains("Lina Haddad Ask at the desk") && !told.contains(REFUGE), "{told}");
}

#[test]
fn the_kiosk_knows_of_an_adult_who_has_left_and_lists_them_once_when_they_turn_up() {
    let laptop = Laptop::start();
    stayed(&laptop, "Omar Haddad", 45);
    let told = laptop.kiosk("Omar Haddad");
    assert!(told.contains("Omar Haddad Ask at the desk") && !told.contains("Old mill"), "{told}");
    sighted(&laptop, "Omar Haddad", 45, REFUGE);
    let told = laptop.kiosk("Omar Haddad");
    assert!(told.contains(REFUGE) && !told.contains("Omar Haddad Ask at the desk"), "{told}");
}

#[test]
fn lifting_a_mark_on_one_persons_page_leaves_that_of_somebody_else() {
    let laptop = Laptop::start();
    let hidden = marked(&laptop, "Ana Ruiz", 34);
    let seen =
        laptop.create_about(hidden, json!({ "name": "Ana Ruiz", "age": 34, "status": "alive", "place": REFUGE }));
    let other = laptop.report(&[("name", "Anna Ruiz"), ("age", "40")]);
    laptop.record(other).judge(seen, true);
    laptop.record(other).judge(hidden, false);
    laptop.record(other).send("/withhold", &[("withheld", "no"), ("seen", &hidden.to_string())]);
    assert_hidden(&laptop, "Ana Ruiz", 34);
    assert!(laptop.record(other).text().contains("can be lifted only there: Ana Ruiz"));

    // An expired entry has no page, so its mark is lifted on that of any other entry of its person.
    let lapsed = marked(&laptop, "Mariam Haddad", 34);
    let guest = format!("{}.1", laptop.create(Kind::Roster, json!({ "guest/1": { "name": "Mariam Haddad" } })));
    laptop.edit(lapsed, json!({ "set": { format!("same/{guest}"): true, "expires": "2001-01-01T00:00:00Z" } }));
    laptop.record(guest).send("/withhold", &[("withheld", "no")]);
    assert_eq!(laptop.values(lapsed, "withheld"), [false]);
}

#[test]
fn the_kiosk_says_when_it_leaves_people_out_and_does_not_count_the_withheld() {
    let laptop = Laptop::start();
    marked(&laptop, "Maria Santos", 70);
    for people in 1..=9 {
        sighted(&laptop, "Maria Santos", 30, "Gym");
        assert_eq!(laptop.kiosk("Maria Santos").contains("There are more people"), people > 8);
    }
}

#[test]
fn a_date_of_birth_from_a_phone_takes_no_protection_away() {
    let (laptop, phone) = Laptop::with_phone();
    let report = laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing", "withheld": true }));
    laptop.takes_edit_from(&phone, report, json!({ "set": { "pfif/born": "1930" } }));
    assert_hidden(&laptop, "Ana Ruiz", 34);
}

#[test]
fn staff_are_warned_wherever_they_could_tell_a_searcher_of_a_marked_person() {
    for (is_linked, warning) in [(true, "Do not disclose"), (false, "May be a person marked")] {
        let laptop = Laptop::start();
        let report = laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "age": 34, "status": "missing" }));
        laptop.record(report).send("/withhold", &[("withheld", "yes")]);
        let fields = json!({ "name": "Ana Ruiz", "age": 34, "status": "alive", "place": "Refuge" });
        let sighting =
            if is_linked { laptop.create_about(report, fields) } else { laptop.create(Kind::Sighting, fields) };
        laptop.page("/waiting?name=Ana Ruiz").send("action=\"/waiting\"", &[]);
        until("the sighting is offered", || laptop.page("/waiting").text().contains("Refuge"));
        for page in [laptop.page("/waiting"), laptop.page("/?q=Ana Ruiz"), laptop.record(sighting)] {
            assert!(page.text().contains(warning), "{}", page.text());
        }
        let searchers = laptop.report(&[("name", "Ana Ruiz"), ("age", "34")]);
        laptop.record(searchers).judge(sighting, false);
        let page = laptop.record(searchers).text();
        let card = page.split_once("Judged to be somebody else").unwrap().1;
        assert!(card.contains("Refuge") && card.contains(warning), "{page}");
    }
}
