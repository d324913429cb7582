//! Registers that say when guests came and went.

use floodline_api::{Kind, RecordId};
use serde_json::{Value, json};

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::misread::{exported, give};
use crate::twins::records;

/// The days of March 2026 on which each stay began and ended.
fn stays(laptop: &Laptop) -> Vec<(i8, Option<i8>)> {
    let day = |mark: &Value| {
        let at = jiff::Timestamp::from_second(mark[0]["value"].as_i64()?).unwrap();
        Some(jiff::tz::TimeZone::system().to_datetime(at).day())
    };
    let mut stays = Vec::new();
    for (_, fields) in records(laptop, "roster") {
        let arrivals = fields.as_object().unwrap().iter().filter(|(field, _)| field.ends_with("/since"));
        stays.extend(
            arrivals.map(|(field, at)| (day(at).unwrap(), day(&fields[field.replace("since", "imported/left")]))),
        );
    }
    stays.sort();
    stays
}

#[test]
fn a_date_in_a_status_is_that_of_the_departure() {
    let laptop = Laptop::start();
    let file = |rows| format!("place,name,arrived,status\n{rows}");
    assert!(give(&laptop, "rosters", file("Gym,Li Wei,2026-03-01,Left 04/03/2026\n"))["stopped"].is_string());
    let rows =
        "Gym,Ana Ruiz,2026-03-01,Checked out 2026-03-04\nGym,Bo Chen,2026-03-02,Left on 5 March 2026 with family\n";
    import(&laptop, "rosters", &file(rows));
    assert_eq!(stays(&laptop), [(1, Some(4)), (2, Some(5))]);
}

#[test]
fn each_of_a_guests_stays_keeps_its_own_dates() {
    let laptop = Laptop::start();
    for rows in [&["01,"][..], &["01,2026-03-03", "06,"], &["06,2026-03-08"], &["11,2026-03-13"]] {
        let rows: String = rows.iter().map(|dates| format!("Gym,Tomas Keller,58,2026-03-{dates}\n")).collect();
        assert_eq!(give(&laptop, "rosters", format!("place,name,age,arrived,left\n{rows}"))["disputed"], 0, "{rows}");
    }
    assert_eq!(stays(&laptop), [(1, Some(3)), (6, Some(8)), (11, Some(13))]);
}

#[test]
fn a_later_sheets_death_checks_out_a_guest_whom_the_desk_checked_in() {
    let laptop = Laptop::start();
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Tomas Keller", "age": 58 } }));
    let later = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 2).unwrap();
    let file = format!("place,name,age,status,updated\nGym,Tomas Keller,58,Deceased,{later}\n");
    crate::until("the sheet's date is past", || {
        !give(&laptop, "rosters?dry_run=true", &file)["remarks"].to_string().contains("date in the past")
    });
    assert_eq!(give(&laptop, "rosters", &file)["disputed"], 0);
    assert!(exported(&laptop, "rosters", "Gym", &["name"]).is_empty());
}

/// Writes on `laptop` what an import of `file` leaves if it is stopped between its guest's check-in and check-out.
fn half_import(laptop: &Laptop, file: &str, guest: Value) -> RecordId {
    let whole = Laptop::start();
    import(&whole, "rosters", file);
    let (_, fields) = records(&whole, "roster").remove(0);
    let marks = fields.as_object().unwrap().iter().filter(|(field, _)| field.starts_with("of/"));
    let mut set: serde_json::Map<_, _> = marks.map(|(field, it)| (field.clone(), it[0]["value"].clone())).collect();
    set.insert(format!("guest/{}", set.keys().next().unwrap().split('/').nth(1).unwrap()), guest);
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym" }));
    laptop.edit(roster, json!({ "set": set }));
    roster
}

#[test]
fn an_import_that_stops_before_a_check_out_is_finished_and_shows_nobody_as_alive_meanwhile() {
    let laptop = Laptop::start();
    let file =
        "place,name,age,arrived,left,status,updated\nGym,Ivo Marku,60,2026-03-01,2026-03-04,Deceased,2026-03-06\n";
    half_import(&laptop, file, json!({ "name": "Ivo Marku", "age": 60 }));
    assert!(!laptop.kiosk("Ivo Marku").contains("Gym"));
    assert_eq!(give(&laptop, "rosters", file)["disputed"], 0);
    assert!(exported(&laptop, "rosters", "Gym", &["name"]).is_empty());
    assert!(laptop.page("/?q=Ivo Marku").text().contains("Dead"));
}

#[test]
#[should_panic(expected = "the wide roster is slower to search")]
fn known_bug_a_search_costs_no_more_for_a_wide_roster() {
    let (laptop, rosters) = (Laptop::start(), [("Ingrid Larsen", 0), ("Kwame Mensah", 120)]);
    for (name, columns) in rosters {
        let (headings, cells) =
            (String::from_iter((0..columns).map(|nth| format!(",need {nth}"))), ",0".repeat(columns));
        let rows = format!("Hall {columns},Bo Chen,30{cells}\n").repeat(500).replacen("Bo Chen", name, 1);
        import(&laptop, "rosters", &format!("place,name,age{headings}\n{rows}"));
    }
    laptop.clear_imports();
    // The quickest of many is little affected by a busy machine.
    let mut quickest = [std::time::Duration::MAX; 2];
    for at in [0, 1].repeat(15) {
        let (name, began) = (rosters[at].0, std::time::Instant::now());
        assert!(laptop.kiosk(name).contains("Hall"));
        quickest[at] = quickest[at].min(began.elapsed());
    }
    assert!(quickest[1] < quickest[0].mul_f32(1.5), "the wide roster is slower to search: {quickest:?}");
}

/// Each write reads the whole roster, so one for each row would take time in the square of their number.
#[test]
fn the_changes_to_many_guests_share_writes_and_come_out_as_they_do_one_by_one() {
    let row = |nth: usize, rest: &str| format!("Gym,g{nth},Guest {} Ruiz,40,{rest}\n", "a".repeat(nth + 1));
    let steps: [&dyn Fn(usize) -> String; 3] = [
        &|nth| row(nth, ["B1,", "B1,dead"][usize::from(nth % 5 == 0)]),
        &|nth| row(nth, ["B2,", "B1,dead"][usize::from(nth % 5 == 0)]),
        &|nth| row(nth, ["B2,left", "B2,dead"][usize::from(nth % 2 == 0)]),
    ];
    let [(together, updates), (singly, _)] = [20, 1].map(|rows_a_file| {
        let (laptop, mut states) = (Laptop::start(), Vec::new());
        for step in steps {
            for rows in Vec::from_iter((0..20).map(step)).chunks(rows_a_file) {
                give(&laptop, "rosters?replace=true", format!("place,id,name,age,bed,status\n{}", rows.concat()));
            }
            states.push((exported(&laptop, "rosters", "Gym", &["name", "bed", "notes"]), laptop.fates()));
        }
        let roster = records(&laptop, "roster")[0].0;
        let read = laptop.client().ask(&floodline_api::Request::Read(roster)).unwrap().result;
        let Ok(floodline_api::Reply::Reading(reading)) = read else { panic!("{read:?}") };
        (states, reading.view().unwrap().version.updates)
    });
    assert_eq!(together, singly);
    assert!(together[2].1 != together[0].1 && updates < 25, "{updates} writes gave {together:?}");
}
