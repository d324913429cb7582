//! A form replaces only what it showed, and a corrected form loses none of what it says.

use floodline_api::{Kind, RecordId};
use floodline_node::Folder;
use serde_json::{Value, json};

use crate::laptop::Laptop;
use crate::latest::NAME;
use crate::seen::hours_ago;
use crate::until;

/// A JPEG of one grey pixel.
const PHOTO: &str = "data:image/jpeg;base64,/9j/2wBDAAEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBA\
    QEBAQEBAQEBAQEBAQEBAQH/wAALCAABAAEBAREA/8QAFAABAAAAAAAAAAAAAAAAAAAAAP/EABQQAQAAAAAAAAAAAAAAAAAAA\
    AD/2gAIAQEAAD8AP//Z";

/// South gets only summaries from North until they meet.
fn camps_on_a_thin_link() -> (Laptop, Laptop) {
    let (north, mut south) = Laptop::two_camps();
    let links = Folder::open(north.folder()).unwrap().addresses().unwrap().links.unwrap();
    south.start_again_with(&format!("thin_links = [{{ peer = '{links}', bits_per_s = 96000 }}]"));
    (north, south)
}

fn awaits_photo(laptop: &Laptop, record: RecordId) -> bool {
    let view: Value = serde_json::from_str(&laptop.page(&format!("/v1/records/{record}")).source).unwrap();
    view["pending"].as_array().is_some_and(|pending| pending.contains(&"photo".into()))
}

#[test]
fn a_new_photo_is_kept_beside_one_that_had_not_arrived_when_the_form_was_opened() {
    let (mut north, south) = camps_on_a_thin_link();
    let familys = format!("data:image/jpeg;base64,{}", "A".repeat(2000));
    let reports = [(); 2].map(|()| north.create(Kind::Person, json!({ "name": NAME, "age": 58, "photo": familys })));
    until("South has the summaries", || reports.iter().all(|&report| awaits_photo(&south, report)));
    let [early, late] = reports.map(|report| south.page(&format!("/records/{report}/edit")));
    early.send("/edit", &[("photo", PHOTO)]);

    // The second form is saved once the photo has come, and replaces the age that was written with it.
    north.exchange_with(&south);
    until("South has the photo", || south.values(reports[1], "photo").len() == 1);
    late.send("/edit", &[("photo", PHOTO), ("age", "59")]);
    for report in reports {
        until("South has every photo", || !awaits_photo(&south, report));
        assert_eq!(south.values(report, "photo").len(), 2);
    }
    assert_eq!(south.values(reports[1], "age"), [59]);
    assert!(early.text().contains("a photo that has not arrived"));
}

#[test]
fn a_form_replaces_the_photos_that_it_shows_and_no_other() {
    let laptop = Laptop::start();
    for (first, left) in [(PHOTO, 1), ("data:image/png;base64,AAAA", 2)] {
        let report = laptop.create(Kind::Person, json!({ "name": NAME, "photo": first }));
        let form = laptop.page(&format!("/records/{report}/edit"));
        form.send("/edit", &[("photo", PHOTO)]);
        assert_eq!((laptop.values(report, "photo").len(), form.source.contains("/photo?by=")), (left, left == 1));
    }
}

#[test]
fn a_corrected_form_keeps_its_date_and_its_camp() {
    let (laptop, day) = (Laptop::start(), hours_ago(96, "%F"));
    let report = laptop.reports();
    let form = laptop.page(&format!("/sighting?about={report}"));
    let send = |status, place, answer| {
        let typed = [("name", NAME), ("age", "58"), ("seen_day", &day), ("camp", "South")];
        form.send("/sighting", &[&typed[..], &[("status", status), ("place", place), ("answer", answer)]].concat())
    };
    let slip = send("injured", "Clinik", "");
    laptop.sees(report, "dead", "Morgue", &[("seen_day", &hours_ago(24, "%F"))]);
    send("alive", "Clinik", "correction");
    assert_eq!(laptop.fates(), [0, 0, 1, 0]);
    send("alive", "Clinic", "correction");
    let page = laptop.record(slip).text();
    assert!(page.contains("Clinic (South)") && page.contains(&day) && !page.contains("differ"), "{page}");
}

#[test]
fn a_corrected_form_does_not_hide_a_death_that_was_logged_after_it_was_first_saved() {
    let laptop = Laptop::start();
    let form = laptop.page("/sighting");
    let send = |status, answer| {
        form.send(
            "/sighting",
            &[("name", NAME), ("age", "58"), ("place", "Mill"), ("status", status), ("answer", answer)],
        )
    };
    laptop.sees(send("injured", ""), "dead", "Morgue", &[]);
    send("alive", "correction");
    assert_eq!(laptop.fates(), [0, 0, 0, 1]);
}
