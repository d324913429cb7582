//! Every page gives the same latest news of a person, and says when that is in doubt.

use std::fmt::Display;

use floodline_api::{Kind, RecordId};
use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::plain::Values;
use crate::seen::hours_ago;
use crate::until;

pub const NAME: &str = "Tomas Keller";

impl Laptop {
    /// Logs a sighting of `NAME`, from that entry's page unless it is empty.
    pub fn sees(&self, about: impl Display, status: &str, place: &str, more: Values) -> RecordId {
        self.sighting_of(
            about,
            &[&[("name", NAME), ("age", "58"), ("status", status), ("place", place)], more].concat(),
        )
    }

    pub fn reports(&self) -> RecordId {
        self.report(&[("name", NAME), ("age", "58"), ("place", "Lake")])
    }

    fn checks_in(&self) -> (RecordId, String) {
        let roster = self.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": NAME, "age": 58 } }));
        (roster, format!("{roster}.1"))
    }

    /// The text of the person who has that entry, in the staff's search for `NAME`.
    pub fn card(&self, entry: impl Display) -> String {
        self.page(&format!("/?q={NAME}")).article(&format!("/records/{entry}\"")).text()
    }

    #[track_caller]
    pub fn comes_to_say(&self, path: &str, words: &str) {
        until(&format!("{path} says {words:?}"), || self.page(path).source.contains(words));
    }

    /// The missing, the found, the dead and those whose death is disputed.
    pub fn fates(&self) -> [u32; 4] {
        let file = self.page("/overview/people-totals.csv").source;
        let cells = Vec::from_iter(file.lines().nth(1).unwrap().split(',').map(|cell| cell.trim_matches('"')));
        [2, 3, 4, 7].map(|column| cells[column].parse().unwrap())
    }
}

#[test]
fn a_report_that_is_filed_after_a_death_does_not_bury_it() {
    for date in [String::new(), hours_ago(48, "%F")] {
        let laptop = Laptop::start();
        let body = laptop.sees("", "dead", "Morgue", &[("seen_day", &date)]);
        laptop.record(laptop.reports()).judge(body, true);
        assert!(!laptop.lists_as_missing(NAME) && laptop.card(body).contains("years old Dead"));
        assert_eq!(laptop.fates(), [0, 0, 1, 0]);
    }
}

#[test]
fn a_report_does_not_put_a_stay_after_a_death() {
    let (mut north, south) = Laptop::two_camps();
    let (guest, body) = (south.checks_in().1, north.sees("", "dead", "Morgue", &[]));
    let report = north.reports();
    north.exchange_with(&south);
    [guest, body.to_string()].iter().for_each(|entry| north.record(report).judge(entry, true));
    assert!(north.card(report).contains("not known which"));
    assert_eq!(north.fates(), [0, 0, 0, 1]);
}

#[test]
fn a_check_out_after_a_trip_to_hospital_makes_nobody_missing() {
    let laptop = Laptop::start();
    let (report, (roster, guest)) = (laptop.reports(), laptop.checks_in());
    laptop.record(report).judge(guest, true);
    laptop.sees(report, "injured", "Hospital", &[]);
    laptop.sees(report, "alive", "Gym", &[]);
    laptop.page(&format!("/rosters/{roster}")).send("/check-out", &[]);
    assert!(!laptop.lists_as_missing(NAME) && laptop.card(report).contains("years old Checked out"));
}

#[test]
fn a_fast_clock_does_not_outrank_a_timed_death() {
    let (mut north, mut south) = Laptop::two_camps();
    south.set_clock_ahead(3 * 3600);
    let first = south.sees("", "alive", "The ford", &[]);
    north.exchange_with(&south);
    let now = hours_ago(0, "%F %H:%M");
    north.sees(first, "dead", "Clinic", &[("seen_day", &now[..10]), ("seen_time", &now[11..])]);
    north.set_clock_ahead(4 * 3600);
    assert!(north.card(first).contains("not known which"));
}

#[test]
fn a_laptop_that_has_lost_its_disk_can_answer_its_own_report() {
    let (mut north, mut south) = Laptop::two_camps();
    north.copy_store(false);
    north.start_again();
    (0..5).for_each(|_| _ = north.create(Kind::Supply, json!({ "item": "Soap" })));
    let report = north.reports();
    south.exchange_with(&north);
    south.start_again_with("");
    north.copy_store(true);
    north.set_clock_ahead(48 * 3600);
    let sighting = north.sees("", "alive", "Stadium", &[]);
    assert!(sighting.seq < report.seq);
    north.exchange_with(&south);
    north.record(report).judge(sighting, true);
    assert!(!north.lists_as_missing(NAME));
}

#[test]
fn a_match_is_offered_with_the_death_that_is_known_of_it() {
    let laptop = Laptop::start();
    let guest = laptop.checks_in().1;
    let body = laptop.sees(&guest, "dead", "Morgue", &[("name", ""), ("looks", "Grey beard")]);
    assert!(laptop.record(body).text().contains(NAME));
    let report = laptop.reports();
    laptop.comes_to_say("/waiting", "Gym");
    for page in [laptop.page("/waiting"), laptop.record(report)] {
        assert!(page.text().contains("later news of this person, below. Dead Morgue"), "{}", page.text());
    }
}

#[test]
fn no_id_decides_which_of_two_confirmed_men_is_the_reports() {
    for statuses in [["dead", "alive"], ["alive", "dead"]] {
        let laptop = Laptop::start();
        let report = laptop.reports();
        let men = statuses.map(|status| laptop.sees("", status, "Clinic", &[]));
        men.iter().for_each(|man| laptop.record(report).judge(man, true));
        laptop.record(men[0]).judge(men[1], false);
        assert!(laptop.card(report).contains("Verdicts differ"));
        // One of the two men is dead, whoever he is.
        assert_eq!(laptop.fates(), [1, 0, 1, 0]);
        laptop.record(report).judge(men[0], false);
        assert!(!laptop.card(report).contains("Verdicts differ"));
        assert_eq!(laptop.fates(), if statuses[1] == "dead" { [0, 0, 1, 0] } else { [0, 1, 1, 0] });
    }
}

#[test]
fn an_ended_search_warns_of_a_mark_on_a_linked_entry() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    laptop.sees(report, "alive", "Safe house", &[("withheld", "yes")]);
    laptop.edit(report, json!({ "set": { "status": "reunited", "place": "Tent 4" } }));
    laptop.comes_to_say("/waiting?ended=", "Tent 4");
    assert!(laptop.page("/waiting?ended=").text().contains("Do not disclose"));
}

#[test]
fn a_report_that_says_alive_keeps_its_family_waiting_and_its_old_place_in_the_past() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    laptop.page(&format!("/records/{report}/edit")).send("/edit", &[("status", "alive")]);
    assert!(laptop.record(report).text().contains("Place Had last been seen at Lake"));
    let (roster, guest) = laptop.checks_in();
    let page = laptop.page(&format!("/rosters/{roster}?checked-in={guest}")).source;
    assert!(page.split_once("id=\"reported\"").unwrap().1.split_once("</div>").unwrap().0.contains(NAME));
}

#[test]
fn a_range_of_ages_is_searched_for_and_shown_whole() {
    let laptop = Laptop::start();
    laptop.page("/waiting?name=").send("action=\"/waiting\"", &[("name", NAME), ("age", "40-60")]);
    let sighting = laptop.sees("", "alive", "Town hall", &[("age", "60-65")]);
    assert!(laptop.card(sighting).contains("60 to 65 years old"));
    laptop.comes_to_say("/waiting", "Town hall");
}

#[test]
fn a_guest_whom_a_sheet_calls_deceased_or_injured_is_not_given_as_well() {
    let laptop = Laptop::start();
    let report = laptop.reports();
    import(&laptop, "rosters", &format!("place,name,age,status\nGym,{NAME},58,Deceased\nGym,Li Wei,41,injured\n"));
    laptop.comes_to_say("/waiting", "Gym");
    laptop.page("/waiting").send("/decide", &[("same", "yes")]);
    assert!(laptop.card(report).contains("years old Dead") && !laptop.kiosk("Li Wei").contains("Gym"));
    assert!(laptop.says(&["export", "people"]).contains("believed_dead"));
}

#[test]
fn news_from_a_revoked_phone_is_flagged_on_cards_and_is_unconfirmed_in_another_fleet() {
    let ((laptop, phone), far) = (Laptop::with_phone(), Laptop::start());
    let sighting = phone.sees("", "alive", "Quarry", &[]);
    until("the laptop has it", || !laptop.values(sighting, "place").is_empty());
    laptop.says(&["revoke", "phone", "--yes"]);
    assert!(laptop.card(sighting).contains("revoked"));
    import(&far, "people", &laptop.says(&["export", "people"]));
    assert!(far.kiosk(NAME).contains(&format!("{NAME} Ask at the desk")));
}

#[test]
fn an_export_has_a_childs_relatives_and_adds_nobody_to_another_fleets_reported_people() {
    let (laptop, far) = (Laptop::start(), Laptop::start());
    laptop.sees("", "alive", "Bridge", &[("relatives", "Mama Zawadi"), ("unaccompanied", "true")]);
    let file = laptop.says(&["export", "people"]);
    assert!(file.contains("Relatives: Mama Zawadi") && file.contains("Unaccompanied"));
    import(&far, "people", &file);
    assert_eq!(far.fates(), [0; 4]);
}
