//! Devices whose clocks are days or years wrong.

use floodline_api::Kind;
use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::seen::hours_ago;
use crate::until;

const DAY: i64 = 86_400;
const YEAR: i64 = 365 * DAY;

#[test]
fn a_clock_that_jumps_on_by_years_puts_no_child_on_the_kiosk() {
    let (north, mut south) = Laptop::two_camps();
    let born = hours_ago(7 * 365 * 24, "%F");
    let child = json!({ "name": "Petra Novak", "pfif/born": born, "status": "alive", "place": "Ferry hall" });
    south.create(Kind::Sighting, child);
    south.create(Kind::Sighting, json!({ "name": "Omar Said", "age": 40, "status": "alive", "place": "Mill road" }));
    south.set_clock_ahead(15 * YEAR);
    import(&south, "rosters", &format!("place,name,date of birth\nGym,Lena Brandt,{born}\n"));
    assert!(south.says(&["status"]).contains("TIME IS IN DOUBT"));
    assert!(south.page("/status").text().contains("The date is in doubt"));
    let assert_only_the_adult_is_placed = |laptop: &Laptop| {
        assert!(["Petra Novak", "Lena Brandt"].iter().all(|name| laptop.kiosk(name).contains("Ask at the desk")));
        assert!(!laptop.kiosk("Petra Novak").contains("Ferry hall") && !laptop.kiosk("Lena Brandt").contains("Gym"));
        assert!(laptop.kiosk("Omar Said").contains("Mill road"));
    };
    assert_only_the_adult_is_placed(&south);
    south.exchange_with(&north);
    assert!(south.says(&["status"]).contains("CLOCK IS WRONG"));
    assert!(!north.says(&["status"]).contains("DOUBT"));
    assert_only_the_adult_is_placed(&south);
}

#[test]
fn a_clock_that_goes_back_brings_no_expired_person_back_to_the_public() {
    for out_by in [-50 * YEAR, -20 * 3600] {
        let mut laptop = Laptop::start();
        let expires = (jiff::Timestamp::now() - jiff::SignedDuration::from_hours(1)).to_string();
        let expired =
            json!({ "name": "Odile Marsh", "age": 40, "status": "alive", "place": "Mill road", "expires": expires });
        laptop.create(Kind::Sighting, expired);
        laptop.create(Kind::Sighting, json!({ "name": "Omar Said", "age": 40, "status": "alive", "place": "Gym" }));
        laptop.set_clock_ahead(out_by);
        assert!(!laptop.kiosk("Odile Marsh").contains("Mill road") && laptop.kiosk("Omar Said").contains("Gym"));
        assert!(!laptop.page("/exchange/people").source.contains("Odile"));
    }
}

#[test]
fn a_camp_that_has_never_met_a_slow_clock_does_not_let_it_hide_an_injury() {
    let [north, mut south, mut east] = Laptop::three_camps();
    south.set_clock_ahead(-2 * DAY);
    let (earlier, later) = (east.sees("", "alive", "Market", &[]), south.sees("", "injured", "Hospital", &[]));
    south.exchange_with(&north);
    south.kill();
    east.exchange_with(&north);
    until("East has both", || !east.values(later, "status").is_empty());
    east.edit(earlier, json!({ "set": { format!("same/{later}"): true } }));
    let card = east.card(earlier);
    assert!(card.contains("Hospital") && card.contains("not known which"), "{card}");
}

#[test]
fn a_printed_list_has_the_local_time_and_a_babys_age_in_months() {
    let mut laptop = Laptop::start();
    laptop.set_time_zone("NPT-5:45");
    laptop.report(&[("name", "Ana Ruiz"), ("age", "18 months")]);
    let roster =
        laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Bo Chen", "age": "18 months" } }));
    let local = || (jiff::Timestamp::now() + jiff::SignedDuration::from_mins(345)).strftime("%F %R.").to_string();
    for path in ["/missing/print".into(), format!("/rosters/{roster}/print")] {
        let (before, page, after) = (local(), laptop.page(&path).text(), local());
        assert!(page.contains("18 months") && (page.contains(&before) || page.contains(&after)), "{page}");
    }
}
