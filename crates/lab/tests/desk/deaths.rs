//! Only a writer who knew of a death, or somebody who has since seen the person, can put other news in its place.

use std::fmt::Display;

use floodline_api::{Kind, RecordId};
use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::latest::NAME;
use crate::seen::hours_ago;
use crate::visitors::records;

const DEAD: [u32; 4] = [0, 0, 1, 0];
const DISPUTED: [u32; 4] = [0, 0, 0, 1];

fn days_ago(days: i64) -> String {
    hours_ago(24 * days, "%F")
}

fn link(laptop: &Laptop, record: RecordId, other: impl Display) {
    laptop.edit(record, json!({ "set": { format!("same/{other}"): true } }));
}

fn sighting_at(laptop: &Laptop, place: &str) -> String {
    let found = records(laptop, "sighting").into_iter().find(|it| it["fields"]["place"][0]["value"] == place);
    found.unwrap()["id"].as_str().unwrap().into()
}

fn pfif(person: u8, status: &str, place: &str, day: &str) -> String {
    format!(
        "<pfif xmlns='http://zesty.ca/pfif/1.4'><person><person_record_id>x.org/{person}</person_record_id>\
         <source_date>{}T10:00:00Z</source_date><full_name>{NAME}</full_name><age>58</age><note>\
         <note_record_id>x.org/{person}-{status}</note_record_id><source_date>{day}T10:00:00Z</source_date>\
         <status>{status}</status><last_known_location>{place}</last_known_location><text>Seen</text></note></person></pfif>",
        days_ago(9)
    )
}

#[test]
fn an_answer_to_an_old_slip_is_no_answer_to_the_death_that_its_typist_saw() {
    let (mut north, south) = Laptop::two_camps();
    let report = north.reports();
    north.sees(report, "dead", "Morgue", &[]);
    let slip = north.sees(report, "alive", "Clinic", &[("seen_day", &days_ago(4))]);
    south.create_about(slip, json!({ "name": NAME, "status": "alive", "follows": ["*", slip, report] }));
    north.exchange_with(&south);
    assert_eq!(north.fates(), DISPUTED);
}

#[test]
fn a_clock_does_not_hide_a_death_from_person_finder() {
    let laptop = Laptop::start();
    let alive = laptop.sees("", "alive", "Clinic", &[]);
    import(&laptop, "people", &pfif(1, "believed_dead", "Morgue", &days_ago(3)));
    link(&laptop, alive, sighting_at(&laptop, "Morgue"));
    assert_eq!(laptop.fates(), DISPUTED);
}

#[test]
fn no_file_hides_a_death_by_its_dates_or_by_being_imported_later() {
    let files = [
        ("rosters", format!("place,name,age\nGym,{NAME},58\n")),
        ("people", format!("name,age,status,place\n{NAME},58,safe,Gym\n")),
        ("people", format!("name,age,status,place,seen\n{NAME},58,safe,Gym,{}\n", days_ago(1))),
        ("people", pfif(1, "believed_alive", "Gym", &days_ago(1))),
    ];
    for (subject, file) in files {
        let laptop = Laptop::start();
        let body = laptop.sees("", "dead", "Morgue", &[("seen_day", &days_ago(3))]);
        import(&laptop, subject, &file);
        let guest = records(&laptop, "roster").first().map(|roster| {
            let guest = roster["fields"].as_object().unwrap().keys().find_map(|field| field.strip_prefix("guest/"));
            format!("{}.{}", roster["id"].as_str().unwrap(), guest.unwrap())
        });
        link(&laptop, body, guest.unwrap_or_else(|| sighting_at(&laptop, "Gym")));
        assert_eq!(laptop.fates(), DISPUTED, "{file}");
        // Staff who have been shown both can settle it.
        laptop.sees(body, "alive", "Gym", &[]);
        assert_eq!(laptop.fates()[2..], [0, 0]);
    }
}

#[test]
fn a_later_note_takes_a_death_back_only_under_the_same_person() {
    for (person, deaths) in [(1, [0, 0]), (2, [0, 1])] {
        let laptop = Laptop::start();
        import(&laptop, "people", &pfif(1, "believed_dead", "Morgue", &days_ago(3)));
        import(&laptop, "people", &pfif(person, "believed_alive", "Gym", &days_ago(1)));
        link(&laptop, sighting_at(&laptop, "Gym").parse().unwrap(), sighting_at(&laptop, "Morgue"));
        assert_eq!(laptop.fates()[2..], deaths);
    }
}

#[test]
fn a_listed_death_says_where_the_body_now_is() {
    let laptop = Laptop::start();
    let body = laptop.sees("", "dead", "Weir", &[("seen_day", &days_ago(3))]);
    import(&laptop, "people", &format!("name,age,status,place,seen\n{NAME},58,dead,Morgue,{}\n", days_ago(1)));
    link(&laptop, body, sighting_at(&laptop, "Morgue"));
    let card = laptop.card(body);
    assert!(card.contains("years old Dead Morgue") && !card.contains("not known which"), "{card}");
}

#[test]
fn the_missing_list_says_when_a_linked_entry_is_not_on_the_device() {
    let (north, south) = Laptop::two_camps();
    let (report, says_so) = (north.reports(), || north.page("/missing").text().contains("not on this device"));
    assert!(!says_so());
    link(&north, report, south.sees("", "dead", "Morgue", &[]));
    assert!(says_so());
}

#[test]
fn a_day_means_the_same_hours_in_every_time_zone() {
    let (mut laptop, day) = (Laptop::start(), days_ago(3));
    laptop.set_time_zone("<+06>-6");
    let body = laptop.sees("", "dead", "Morgue", &[("seen_day", &day), ("seen_time", "03:00")]);
    let alive = laptop.sees(body, "alive", "Clinic", &[("seen_day", &day)]);
    // A client that gives a day with no zone may have been anywhere.
    let fields = json!({ "name": NAME, "status": "alive", "place": "Mill", "seen_at": day });
    link(&laptop, body, laptop.create(Kind::Sighting, fields));
    for zone in ["<+06>-6", "UTC0", "<-08>8", "<+13>-13"] {
        laptop.set_time_zone(zone);
        assert_eq!(laptop.fates(), DISPUTED, "{zone}");
        assert!(laptop.record(alive).text().contains(&format!("Seen on {day}")), "{zone}");
    }
}

#[test]
fn a_listed_death_at_midnight_may_have_been_at_any_time_that_day() {
    let (laptop, day) = (Laptop::start(), days_ago(2));
    let alive = laptop.sees("", "alive", "Clinic", &[("seen_day", &day), ("seen_time", "09:00")]);
    import(&laptop, "people", &format!("name,age,status,place,seen\n{NAME},58,dead,Morgue,{day} 00:00:00\n"));
    link(&laptop, alive, sighting_at(&laptop, "Morgue"));
    assert_eq!(laptop.fates(), DISPUTED);
}

#[test]
fn a_list_with_only_a_date_of_death_is_dated_by_it() {
    let (laptop, day) = (Laptop::start(), days_ago(5));
    import(&laptop, "people", &format!("name,age,status,place,date of death\n{NAME},58,dead,Morgue,{day}\n"));
    assert_eq!(laptop.values(sighting_at(&laptop, "Morgue").parse().unwrap(), "seen_at"), [day]);
}

#[test]
fn a_list_that_a_spreadsheet_has_saved_again_adds_nobody() {
    let day = days_ago(2);
    for status in ["dead", "alive"] {
        for times in [[" 14:30:15", " 14:30"], [" 14:30", " 14:30:15"], [" 00:00:00", ""], ["", " 0:00"]] {
            let laptop = Laptop::start();
            for time in times {
                import(
                    &laptop,
                    "people",
                    &format!("name,age,status,place,seen\n{NAME},58,{status},Mill,{day}{time}\n"),
                );
            }
            assert_eq!(records(&laptop, "sighting").len(), 1, "{status} at {times:?}");
        }
    }
}

#[test]
fn a_death_that_release_0_3_0_imported_is_known_again_with_or_without_its_seconds() {
    let laptop = Laptop::start();
    let fields = json!({
        "name": NAME, "age": 58, "status": "dead", "place": "Mill", "camp": "", "seen_at": "2026-03-14T14:30:15Z",
        "pfif/key": "69fc3c3251f00a9623dc30a1",
    });
    laptop.create(Kind::Sighting, fields);
    for time in ["14:30:15", "14:30"] {
        import(&laptop, "people", &format!("name,age,status,place,seen\n{NAME},58,dead,Mill,2026-03-14 {time} UTC\n"));
    }
    assert_eq!(laptop.fates(), DEAD);
    assert_eq!(records(&laptop, "sighting").len(), 1);
}

#[test]
fn a_stocktake_that_has_lost_its_seconds_is_not_a_new_one() {
    let (laptop, day) = (Laptop::start(), days_ago(2));
    let count =
        |time| import(&laptop, "supplies", &format!("place,item,quantity,updated\nBarn,Rice,100,{day} {time}\n"));
    count("14:30:15");
    let rice = crate::pfif::first(&laptop, "supply");
    laptop.edit(rice, json!({ "add": { "quantity": -10 } }));
    count("14:30");
    assert_eq!(laptop.values(rice, "quantity"), [90]);
}

#[test]
#[should_panic(expected = "she was added again")]
fn known_bug_a_living_person_whom_release_0_3_0_imported_is_known_again_without_the_seconds() {
    let laptop = Laptop::start();
    let fields = json!({
        "name": "Ana Ruiz", "age": 30, "status": "alive", "place": "Mill", "camp": "", "seen_at": "2026-03-14T14:30:15Z",
        "pfif/key": "3f2bcff4bceff65177e32f9e",
    });
    laptop.create(Kind::Sighting, fields);
    let add = |time| {
        import(
            &laptop,
            "people",
            &format!("name,age,status,place,seen\nAna Ruiz,30,alive,Mill,2026-03-14 {time} UTC\n"),
        );
        records(&laptop, "sighting").len()
    };
    assert_eq!(add("14:30:15"), 1);
    assert_eq!(add("14:30"), 1, "she was added again");
}
