//! News that is older or newer than the write that brings it: a sheet's rows, and visitors' drafts.

use std::fmt::Display;

use floodline_api::{Kind, RecordId};
use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::latest::NAME;
use crate::seen::hours_ago;
use crate::until;
use crate::visitors::{records, send};

fn days_ago(days: i64) -> String {
    hours_ago(24 * days, "%F")
}

fn import_row(laptop: &Laptop, place: &str, headings: &str, cells: impl Display) {
    import(laptop, "rosters", &format!("place,name,age,{headings}\n{place},{NAME},58,{cells}\n"));
}

/// Confirms every guest, present or departed, for the report.
fn confirm_guests(laptop: &Laptop, report: RecordId) {
    for roster in records(laptop, "roster") {
        let fields =
            ["fields", "departed"].into_iter().filter_map(|it| roster[it].as_object()).flat_map(|it| it.keys());
        for guest in fields.filter_map(|field| field.strip_prefix("guest/")) {
            laptop.edit(report, json!({ "set": { format!("same/{}.{guest}", roster["id"].as_str().unwrap()): true } }));
        }
    }
}

#[track_caller]
fn assert_latest(laptop: &Laptop, report: RecordId, news: &str) {
    let card = laptop.card(report);
    assert!(card.contains(&format!("years old {news}")), "{card}");
}

#[test]
fn a_register_that_is_imported_late_does_not_bury_a_later_death() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    laptop.sees(report, "dead", "Morgue", &[]);
    import_row(&laptop, "Gym", "arrived", days_ago(5));
    confirm_guests(&laptop, report);
    assert_latest(&laptop, report, "Dead Morgue");
}

#[test]
fn stays_go_by_their_dates_in_whatever_order_they_are_imported() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    import_row(&laptop, "Mill", "arrived,left", format!("{},{}", days_ago(12), days_ago(10)));
    confirm_guests(&laptop, report);
    assert!(laptop.lists_as_missing(NAME));
    import_row(&laptop, "School", "arrived", days_ago(3));
    import_row(&laptop, "Gym", "arrived,left", format!("{},{}", days_ago(7), days_ago(5)));
    confirm_guests(&laptop, report);
    assert_latest(&laptop, report, "In a shelter School");
}

#[test]
fn a_sighting_does_not_answer_a_death_or_an_injury_that_a_sheet_gives_afterwards() {
    for (left, status, news) in [(days_ago(2), "Died in hospital", "Dead"), (String::new(), "Injured", "Injured")] {
        let laptop = Laptop::start();
        let report = laptop.reports();
        import_row(&laptop, "Gym", "left", &left);
        confirm_guests(&laptop, report);
        laptop.sees(report, "alive", "Market", &[]);
        import_row(&laptop, "Gym", "status", status);
        assert_latest(&laptop, report, news);
    }
}

#[test]
fn a_death_is_shown_while_its_check_out_is_in_dispute() {
    let laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": NAME, "age": 58 } }));
    let report = laptop.reports();
    confirm_guests(&laptop, report);
    laptop
        .edit(roster, json!({ "set": { "of/1/notes/status": "status: Deceased" }, "unset": ["guest/1"], "seen": [] }));
    assert!(laptop.card(report).contains("Dead"), "{}", laptop.card(report));
    assert_eq!(laptop.fates(), [0, 0, 0, 1]);
}

#[test]
fn a_laptops_clock_does_not_put_a_visitors_sighting_after_a_death() {
    let laptop = Laptop::start();
    let body = laptop.sees("", "dead", "Morgue", &[("seen_day", &days_ago(1))]);
    send(&laptop, &[("form", "sighting"), ("name", NAME), ("age", "58"), ("status", "alive"), ("place", "The ford")]);
    laptop.page("/tray").send("/accept", &[]);
    let told = records(&laptop, "sighting").into_iter().find(|it| it["id"] != body.to_string()).unwrap();
    laptop.record(body).judge(told["id"].as_str().unwrap(), true);
    assert!(laptop.card(body).contains("not known which"), "{}", laptop.card(body));
}

#[test]
fn a_clock_that_is_two_days_fast_does_not_outrank_later_news() {
    let (mut north, mut south) = Laptop::two_camps();
    north.set_clock_ahead(48 * 3600);
    let (earlier, later) = (north.sees("", "alive", "Market", &[]), south.sees("", "injured", "Hospital", &[]));
    south.exchange_with(&north);
    until("North has both", || !north.values(later, "status").is_empty());
    north.edit(earlier, json!({ "set": { format!("same/{later}"): true } }));
    let card = north.card(earlier);
    assert!(card.contains("Hospital"), "{card}");
    assert!(card.contains("not known which"), "a clock has chosen: {card}");
}

#[test]
fn a_guest_who_left_and_was_seen_before_their_date_of_death_is_dead() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    laptop.sees(report, "alive", "Market", &[("seen_day", &days_ago(3))]);
    let cells = format!("{},{},Deceased,{},{}", days_ago(9), days_ago(6), days_ago(1), days_ago(0));
    import_row(&laptop, "Gym", "arrived,left,status,date of death,updated", cells);
    confirm_guests(&laptop, report);
    assert_latest(&laptop, report, "Dead");
}

#[test]
fn a_listed_death_is_as_of_its_date_and_keeps_the_last_sighting_as_a_note() {
    let (laptop, seen, died) = (Laptop::start(), days_ago(6), days_ago(1));
    let file = format!("name,age,status,seen,date of death\n{NAME},58,Deceased,{seen},{died}\n");
    import(&laptop, "people", &file);
    import(&laptop, "people", &file);
    let [death] = &records(&laptop, "sighting")[..] else { panic!("the row is one record") };
    let stored =
        |field| format!("{:?}", laptop.values(death["id"].as_str().unwrap().parse::<RecordId>().unwrap(), field));
    assert!(stored(floodline_api::SEEN_AT).contains(&died) && stored("text").contains(&seen), "{death}");
}

#[test]
fn a_new_guests_injury_is_as_of_its_row_or_else_of_its_import() {
    for (updated, news) in [(days_ago(1), "Injured"), (String::new(), "Injured"), (days_ago(5), "Alive")] {
        let laptop = Laptop::start();
        let report = laptop.reports();
        laptop.sees(report, "alive", "Market", &[("seen_day", &days_ago(3))]);
        import_row(&laptop, "Gym", "arrived,status,updated", format!("{},Injured,{updated}", days_ago(6)));
        confirm_guests(&laptop, report);
        assert_latest(&laptop, report, news);
    }
}

#[test]
fn a_listing_after_a_death_is_shown_beside_it() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    laptop.sees(report, "dead", "Morgue", &[("seen_day", &days_ago(3))]);
    import_row(&laptop, "Gym", "arrived,updated", format!("{},{}", days_ago(6), days_ago(1)));
    confirm_guests(&laptop, report);
    assert_eq!(laptop.fates(), [0, 0, 0, 1], "{}", laptop.card(report));
}

#[test]
fn a_guest_who_is_listed_after_a_sighting_is_in_the_shelter() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    laptop.sees(report, "alive", "Market", &[("seen_day", &days_ago(3))]);
    import_row(&laptop, "Gym", "arrived,updated", format!("{},{}", days_ago(6), days_ago(1)));
    confirm_guests(&laptop, report);
    assert_latest(&laptop, report, "In a shelter Gym");
}

#[test]
fn an_import_asks_whether_a_guest_came_back_on_the_day_that_they_left() {
    let (laptop, day) = (Laptop::start(), days_ago(2));
    import_row(&laptop, "Gym", "arrived,left", format!("{},{day}", days_ago(6)));
    let file = format!("place,name,age,arrived,left\nGym,{NAME},58,{day},\n");
    assert_eq!(import(&laptop, "rosters", &file), (json!([0, 0, 0]), vec![json!(2)]));
    laptop.says(&["import", "rosters", &laptop.file("back.csv", &file), "--namesakes", "new"]);
    assert!(laptop.kiosk(NAME).contains("Gym"));
    assert_eq!(import(&laptop, "rosters", &file).0, json!([0, 0, 1]));
}
