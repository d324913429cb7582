//! News is ordered by when the person was seen, and not by when it was typed in.

use floodline_api::{Kind, RecordId};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use serde_json::json;

use crate::laptop::Laptop;

pub fn hours_ago(hours: i64, format: &str) -> String {
    let then = Timestamp::now() - SignedDuration::from_hours(hours);
    then.to_zoned_datetime(TimeZone::system()).strftime(format).to_string()
}

/// A report, and today's news of a death.
fn drowned(laptop: &Laptop, name: &str) -> RecordId {
    let report = laptop.report(&[("name", name), ("age", "58")]);
    laptop.sighting_of(report, &[("name", name), ("status", "dead"), ("place", "The weir")]);
    report
}

/// The status at the top of a person's card, unless the card says that the order is not known.
fn latest(laptop: &Laptop, name: &str) -> String {
    let source = laptop.page(&format!("/?q={name}")).source;
    let card = source.split("<article").nth(1).unwrap().split("</article>").next().unwrap();
    let status = card.split("data-status=\"").nth(1).unwrap().split('"').next().unwrap();
    if card.contains("not known which") { "either".into() } else { status.into() }
}

#[test]
fn an_old_slip_does_not_outrank_todays_news_however_it_is_entered() {
    let laptop = Laptop::start();
    let (day, time) = (hours_ago(3, "%F"), hours_ago(3, "%H:%M"));
    let typed = [("name", "Tomas Keller"), ("status", "alive"), ("place", "Market")];
    let slip = [&typed[..], &[("seen_day", &day), ("seen_time", &time)]].concat();
    laptop.sighting_of(drowned(&laptop, "Tomas Keller"), &slip);

    let (report, day) = (drowned(&laptop, "Kwame Mensah").to_string(), hours_ago(96, "%F"));
    laptop.says(&["sighting", "Kwame Mensah", "--about", &report, "--place", "Market", "--seen-at", &day]);
    let found = laptop.says(&["search", "Kwame Mensah"]);
    assert!(found.find("The weir") < found.find("Market") && found.contains(&format!("seen {day}")), "{found}");

    let seen_at = hours_ago(30, "%FT%T%:z");
    let fields = json!({ "name": "Li Na", "status": "alive", "place": "Market", "seen_at": seen_at });
    laptop.create_about(drowned(&laptop, "Li Na"), fields);
    assert_eq!(["Tomas Keller", "Kwame Mensah", "Li Na"].map(|name| latest(&laptop, name)), ["dead"; 3]);
}

#[test]
fn slips_are_ordered_by_their_dates_and_a_date_can_be_corrected() {
    let laptop = Laptop::start();
    let slip = |about: &str, status, hours| {
        let day = hours_ago(hours, "%F");
        laptop.sighting_of(about, &[("name", "Ana Ruiz"), ("status", status), ("place", "Mill"), ("seen_day", &day)])
    };
    let injured = slip("", "injured", 72);
    let alive = slip(&injured.to_string(), "alive", 120);
    assert_eq!(latest(&laptop, "Ana Ruiz"), "injured");
    let correct = |day: &str| laptop.page(&format!("/records/{alive}/edit")).send("/edit", &[("seen_day", day)]);
    correct(&hours_ago(72, "%F"));
    assert_eq!(latest(&laptop, "Ana Ruiz"), "either");
    correct("");
    assert_eq!(latest(&laptop, "Ana Ruiz"), "alive");
}

#[test]
fn a_sighting_from_before_a_report_leaves_the_person_missing_unless_it_is_of_a_death() {
    let laptop = Laptop::start();
    let day = hours_ago(96, "%F");
    for (name, status) in [("Ana Ruiz", "alive"), ("Tomas Keller", "dead")] {
        let report = laptop.report(&[("name", name)]);
        laptop.sighting_of(report, &[("name", name), ("status", status), ("place", "Mill"), ("seen_day", &day)]);
        assert_eq!(laptop.lists_as_missing(name), status == "alive");
    }
}

#[test]
fn the_kiosk_makes_up_no_hour_for_a_sighting_that_gave_only_its_day() {
    let (laptop, day) = (Laptop::start(), hours_ago(0, "%F"));
    let fields = json!({ "name": "Bo Chen", "age": 40, "status": "alive", "place": "Mill", "seen_at": day });
    laptop.create(Kind::Sighting, fields);
    let kiosk = laptop.kiosk("Bo Chen");
    assert!(kiosk.contains(&format!("Mill (North) Seen on {day}")), "{kiosk}");
}

#[test]
fn a_date_that_cannot_be_right_is_refused_or_decides_nothing() {
    let laptop = Laptop::start();
    for date in [&*hours_ago(-72, "%F"), "05/01/27", "0027-01-05"] {
        let typed = [("name", "Ana Ruiz"), ("status", "alive"), ("place", "Mill"), ("seen_day", date)];
        assert_eq!(laptop.page("/sighting").post("/sighting", &typed).status(), 422);
        assert!(!laptop.run(&["sighting", "Ana Ruiz", "--seen-at", date]).status.success());
    }
    let fields = json!({ "name": "Li Na", "status": "alive", "place": "Market", "seen_at": "last Tuesday" });
    laptop.create_about(drowned(&laptop, "Li Na"), fields);
    assert_eq!(latest(&laptop, "Li Na"), "either");
    let undated = json!({ "name": "Bo Chen", "age": 40, "status": "alive", "place": "Mill", "seen_at": "last week" });
    laptop.create(Kind::Sighting, undated);
    assert!(laptop.kiosk("Bo Chen").contains("Bo Chen Ask at the desk"));
}

#[test]
fn a_check_out_from_a_sheet_has_the_sheets_date() {
    let laptop = Laptop::start();
    let import =
        |rows: &str| crate::exchange::import(&laptop, "rosters", &format!("place,name,age,arrived,left\n{rows}"));
    let ago =
        |days: i64| jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() - days * 86_400 - 600).unwrap();
    let (arrived, left) = (ago(9), ago(5));
    import(&format!("Gym,Ana Ruiz,40,{arrived},\n"));
    import(&format!("Gym,Ana Ruiz,40,{arrived},{left}\nGym,Bo Chen,50,,{left}\n"));
    let rosters: serde_json::Value = serde_json::from_str(&laptop.page("/v1/records?kind=roster").source).unwrap();
    let (roster, departed) = (&rosters["records"][0]["id"], rosters["records"][0]["departed"].as_object().unwrap());
    assert_eq!(departed.len(), 2);
    for guest in departed.keys() {
        let page = laptop.record(guest.replace("guest/", &format!("{}.", roster.as_str().unwrap()))).text();
        assert!(page.contains("Left 5 days ago"), "{page}");
    }
}

#[test]
fn a_guest_keeps_their_check_in_time_when_an_api_client_changes_their_bed() {
    let mut laptop = Laptop::start();
    let guest = |bed| json!({ "name": "Ana Ruiz", "age": 40, "bed": bed });
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": guest(1) }));
    laptop.set_clock_ahead(5 * 86_400 + 600);
    assert!(laptop.kiosk("Ana Ruiz").contains("5 days ago"));
    laptop.edit(roster, json!({ "set": { "guest/1": guest(2) } }));
    assert!(laptop.kiosk("Ana Ruiz").contains("5 days ago"), "the guest seems to have just arrived");
}

#[test]
fn a_guest_with_long_details_is_still_known_for_an_adult_or_a_child_after_leaving() {
    let laptop = Laptop::start();
    for (name, age, is_shown) in [("Ana Ruiz", 20, true), ("Bo Chen", 15, false)] {
        let guest = json!({ "name": name, "age": age, "sex": "f", "notes": "Needs insulin. ".repeat(20) });
        let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": guest }));
        laptop.edit(roster, json!({ "unset": ["guest/1"] }));
        laptop.create(Kind::Sighting, json!({ "name": name, "age": 20, "status": "alive", "place": "Stadium" }));
        assert_eq!(laptop.kiosk(name).contains("Stadium"), is_shown, "{name}");
    }
}
