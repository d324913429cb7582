//! The Drive page, and what a drive restores of the desk's own state.

use floodline_api::Kind;
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::Laptop;
use crate::until;
use crate::visitors::{in_tray, records, send};
use crate::visitors_drafts::{ENTER, wipe};

fn plug_in(laptop: &Laptop, name: &str) -> String {
    let drive = laptop.scratch.path().join(name);
    std::fs::create_dir(&drive).unwrap();
    drive.to_str().unwrap().into()
}

fn hand_in(shelter: &Laptop, name: &str) {
    assert!(send(shelter, &[("form", "safe"), ("key", name), ("name", name), ("place", "Gym")]).contains("received"));
}

#[test]
fn a_drive_restores_the_tray_to_its_own_laptop_and_to_no_other_camp() {
    let (mut north, south) = Laptop::two_camps();
    let drive = plug_in(&north, "usb");
    ["Accepted One", "Discarded One", "Ana Ruiz", "Bo Chen"].iter().for_each(|name| hand_in(&north, name));
    north.page("/tray").send("/accept", &[]);
    north.page("/tray").send("/discard", &[]);
    north.says(&["drive", "fill", &drive]);
    south.says(&["drive", "take", &drive]);
    assert_eq!((in_tray(&south), south.hits("Ana Ruiz")), (0, 0));

    wipe(&mut north);
    ["Cy Diaz", "Bo Chen"].iter().for_each(|name| hand_in(&north, name));
    north.says(&["drive", "take", &drive]);
    ["Accepted One", "Discarded One"].iter().for_each(|name| hand_in(&north, name));
    assert_eq!(in_tray(&north), 3);
    for name in ["Ana Ruiz", "Bo Chen", "Cy Diaz"] {
        north.page("/tray").article(name).send("/accept", &[]);
    }
    assert_eq!(records(&north, "sighting").len(), 4);
}

#[test]
fn a_draft_that_was_accepted_after_the_backup_makes_no_second_record() {
    let (mut north, mut south) = Laptop::two_camps();
    let drive = plug_in(&north, "usb");
    hand_in(&north, "Ana Ruiz");
    send(&north, &[("form", "safe"), ("name", "Ana Ruiz"), ("place", "Church")]);
    north.says(&["drive", "fill", &drive]);
    north.page("/tray").send("/accept", &[]);
    south.exchange_with(&north);
    wipe(&mut north);
    north.says(&["drive", "take", &drive]);
    south.exchange_with(&north);
    until("the record is back", || north.hits("Ana Ruiz") == 1);
    for (place, hits) in [("Gym", 1), ("Church", 2)] {
        north.page("/tray").article(place).send("/accept", &[]);
        assert_eq!(north.hits("Ana Ruiz"), hits);
    }
    assert_eq!(in_tray(&north), 0);
}

#[test]
fn a_laptop_gets_the_tray_of_one_that_it_replaces() {
    let (mut lost, spare) = Laptop::with_neighbour("spare", &["--role", "shelter", "--camp", "North"]);
    let drive = plug_in(&lost, "usb");
    hand_in(&lost, "Ana Ruiz");
    lost.says(&["drive", "fill", &drive]);
    lost.kill();
    assert!(spare.says(&["drive", "take", &drive]).contains("also has the tray of desk"));
    assert_eq!(in_tray(&spare), 0);
    spare.says(&["lost", "desk", "--yes"]);
    spare.says(&["drive", "take", &drive]);
    assert_eq!(in_tray(&spare), 1);
}

#[test]
fn a_stopped_search_stays_stopped_though_its_report_came_back_before_the_backup() {
    let mut laptop = Laptop::start();
    let [records_only, backup] = ["records", "backup"].map(|name| plug_in(&laptop, name));
    let report = laptop.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing" }));
    laptop.create(Kind::Sighting, json!({ "name": "Ana Ruiz", "status": "alive", "place": "Ford clinic" }));
    let alerts = |laptop: &Laptop| laptop.page("/waiting").text().contains("Ford clinic");
    until("the search has a match", || alerts(&laptop));
    laptop.page("/waiting").send(&format!("{report}/stop"), &[]);
    [&records_only, &backup].iter().for_each(|drive| _ = laptop.says(&["drive", "fill", drive]));
    for desks_box in ["000002.box", "000002-list"] {
        std::fs::remove_file(format!("{records_only}/floodline-drive/{desks_box}")).unwrap();
    }

    wipe(&mut laptop);
    laptop.says(&["drive", "take", &records_only]);
    until("the search has its match again", || alerts(&laptop));
    laptop.says(&["drive", "take", &backup]);
    until("the search has stopped again", || !alerts(&laptop));
}

#[test]
fn floodlines_own_folder_stands_for_its_drive() {
    let (north, south) = Laptop::two_camps();
    let drive = plug_in(&north, "usb");
    let inner = format!("{drive}/floodline-drive/");
    for (name, filled, taken) in [("Ana Ruiz", &drive, &inner), ("Bo Chen", &inner, &drive)] {
        north.report(&[("name", name)]);
        north.says(&["drive", "fill", filled]);
        south.says(&["drive", "take", taken]);
        assert_eq!(south.hits(name), 1);
    }
}

#[test]
fn a_drive_that_is_named_like_floodlines_own_folder_can_be_taken_under_another_name() {
    let (north, south) = Laptop::two_camps();
    let drive = plug_in(&north, "floodline-drive");
    north.report(&[("name", "Ana Ruiz")]);
    north.says(&["drive", "fill", &drive]);
    std::fs::rename(&drive, format!("{drive}-2")).unwrap();
    south.says(&["drive", "take", &format!("{drive}-2")]);
    assert_eq!(south.hits("Ana Ruiz"), 1);
}

#[test]
fn the_drive_page_waits_for_a_button_and_shows_a_doubtful_fill_as_a_warning_even_after_a_restart() {
    let mut laptop = Laptop::start();
    let (drive, desk) = (plug_in(&laptop, "not mounted"), laptop.sign_in(Browser::laptop()));
    desk.go(&format!("{}/drive", laptop.url));
    desk.run("window.sent = 0; addEventListener('submit', () => sent++)");
    desk.fill(&[("The drive", &format!("{drive}{ENTER}"))]);
    assert_eq!(desk.run("return sent"), 0);
    desk.press("Fill the drive");
    desk.sees("before you rely on this backup: That folder is on the same disk");
    desk.lacks("Finished.");
    laptop.start_again();
    assert!(laptop.page("/drive").text().contains("Is the drive plugged in?"));

    // A fill that fails must not hide when the last backup was made.
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/drive", laptop.url));
    desk.fill(&[("The drive", &format!("{drive}/absent"))]);
    desk.press("Fill the drive");
    desk.sees("there is no folder");
    desk.sees("Is the drive plugged in?");
}

#[test]
fn an_invitation_for_no_time_is_refused_with_the_true_bounds() {
    let laptop = Laptop::start();
    for minutes in ["0", "61"] {
        let request = crate::plain::agent().post(format!("{}/invite", laptop.url));
        let sent = request.header("authorization", laptop.bearer()).send_form([("phones", "1"), ("minutes", minutes)]);
        assert!(sent.unwrap().body_mut().read_to_string().unwrap().contains("from 1 to"));
    }
}
