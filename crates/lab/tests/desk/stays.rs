//! Later and earlier lists of one shelter: who is here, and who is protected.

use floodline_api::Kind;
use serde_json::{Value, json};

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::misread::exported;
use crate::until;

fn guests(laptop: &Laptop, place: &str) -> Vec<String> {
    exported(laptop, "rosters", place, &["name", "disputed"])
}

#[test]
fn an_older_list_checks_nobody_out() {
    let laptop = Laptop::start();
    import(&laptop, "rosters", "place,name,age,updated,left\nGym,Ana Ruiz,34,2026-03-09,\n");
    import(&laptop, "rosters", "place,name,age,updated,left\nGym,Ana Ruiz,34,2026-03-05,2026-03-04\n");
    assert_eq!(guests(&laptop, "Gym"), ["Ana Ruiz|"]);
    import(&laptop, "rosters", "place,name,age,updated,left\nGym,Ana Ruiz,34,2026-03-12,2026-03-11\n");
    assert!(guests(&laptop, "Gym").is_empty());
}

#[test]
fn the_row_of_an_ended_stay_does_not_check_out_a_guest_who_is_back() {
    let laptop = Laptop::start();
    let register = "place,name,age,bed,left\nGym,Ana Ruiz,34,4,2026-03-04\nGym,Ana Ruiz,34,4,\n";
    import(&laptop, "rosters", register);
    assert_eq!(import(&laptop, "rosters", &format!("{register}Gym,Li Wei,41,5,\n")).0, json!([1, 0, 2]));
    assert_eq!(guests(&laptop, "Gym"), ["Ana Ruiz|", "Li Wei|"]);
}

#[test]
fn a_row_that_is_dated_or_arrives_after_a_guest_left_checks_them_in_again() {
    let laptop = Laptop::start();
    for (place, column) in [("Gym", "updated"), ("Mill", "arrived")] {
        for (cells, count) in [("2026-03-01,", 1), ("2026-03-01,2026-03-03", 0), ("2026-02-27,", 0), ("2026-03-09,", 1)]
        {
            import(&laptop, "rosters", &format!("place,name,age,{column},left\n{place},Ana Ruiz,34,{cells}\n"));
            assert_eq!(guests(&laptop, place).len(), count, "{column}: {cells}");
        }
    }
}

#[test]
fn a_status_that_only_begins_like_a_departure_is_asked_about() {
    let file = "place,name,status\nGym,Ana Ruiz,Moved to bed 4\nGym,Omar Said,Discharged from hospital\nGym,Li Wei,Left arm broken\n";
    assert_eq!(import(&Laptop::start(), "rosters", file).1, [2, 3, 4]);
}

#[test]
fn a_status_that_checks_a_guest_out_is_no_dispute_with_the_one_that_checked_them_in() {
    let laptop = Laptop::start();
    for status in ["present", "checked out"] {
        import(&laptop, "rosters", &format!("place,name,status\nGym,Ana Ruiz,{status}\n"));
    }
    assert!(guests(&laptop, "Gym").is_empty());
}

#[test]
fn a_new_request_for_the_mark_sets_it_and_an_old_one_does_not_undo_its_lifting() {
    let laptop = Laptop::start();
    let entry = |name: &str| {
        let hit = &serde_json::from_str::<Value>(&laptop.says(&["search", name, "--json"])).unwrap()["hits"][0];
        floodline_api::EntryId::of_field(
            hit["record"].as_str().unwrap().parse().unwrap(),
            hit["field"].as_str().unwrap(),
        )
    };
    for (subject, name) in [("rosters", "Ana Ruiz"), ("people", "Omar Said")] {
        let file = |mark: &str| format!("place,name,age,status,do not disclose\nGym,{name},34,safe,{mark}\n");
        let mark = |answer| laptop.record(entry(name)).send("/withhold", &[("withheld", answer)]);
        import(&laptop, subject, &file(""));
        _ = ["yes", "no"].map(mark);
        assert_eq!(import(&laptop, subject, &file("yes")).0, json!([0, 1, 0]));
        assert!(!laptop.kiosk(name).contains("Gym"), "{subject}");
        mark("no");
        assert_eq!(import(&laptop, subject, &file("yes")).0, json!([0, 0, 1]));
        assert!(laptop.kiosk(name).contains("Gym"), "{subject}");
    }
}

#[test]
fn no_way_of_writing_a_refusal_or_a_childs_age_puts_somebody_on_the_kiosk() {
    let laptop = Laptop::start();
    let born = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(9 * 366 * 24);
    import(&laptop, "rosters", "place,name,age,consent\nGym,Ana Ruiz,34,None\nGym,Bo Chen,40,n/a\nGym,Li Wei,41,yes\n");
    import(&laptop, "rosters", &format!("place,name,age,born\nGym,Petra Novak,90,{}\n", born.strftime("%Y-%m-%d")));
    let finder = "person_record_id,note_record_id,full_name,status,last_known_location,do not disclose\n\
        x.org/p1,x.org/n1,Tara Vance,believed_alive,Gym,yes\n";
    assert!(import(&laptop, "people", finder).1.contains(&json!(2)));
    let names = ["Ana Ruiz", "Bo Chen", "Petra Novak", "Tara Vance", "Li Wei"];
    assert_eq!(names.map(|name| laptop.kiosk(name).contains("Gym")), [false, false, false, false, true]);
}

#[test]
fn a_count_that_a_client_has_written_as_text_is_in_the_totals() {
    let laptop = Laptop::start();
    laptop.create(Kind::Supply, json!({ "place": "Hall", "item": "Rice", "quantity": 7 }));
    laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Rice", "quantity": "50" }));
    until("the totals have both counts", || laptop.page("/overview/totals").text().contains("Rice 57"));
}

#[test]
fn rows_that_another_camp_imported_before_there_were_marks_are_not_added_again() {
    let laptop = Laptop::start();
    laptop.create(
        Kind::Roster,
        json!({ "place": "Gym", "camp": "Far", "guest/a4d752deab": { "name": "Helen Brant", "age": 17 } }),
    );
    laptop.create(Kind::Supply, json!({ "place": "Gym", "camp": "Far", "item": "Rice", "quantity": 40 }));
    assert_eq!(import(&laptop, "rosters", "place,name,age\nGym,Helen Brant,17\n").0, json!([0, 0, 1]));
    assert_eq!(import(&laptop, "supplies", "place,item,quantity\nGym,Rice,40\n").1, [2]);
}

#[test]
fn a_list_that_is_sorted_or_numbered_afresh_adds_nobody() {
    let laptop = Laptop::start();
    for lists in [
        ["3,Ana Ruiz,30,dead\n1,Bo Lind,31,dead", "1,Bo Lind,31,dead\n3,Ana Ruiz,30,dead"],
        ["1,王伟,40,missing\n2,김민준,30,missing", "1,김민준,30,missing\n2,王伟,40,missing"],
    ] {
        let counts = lists.map(|rows| import(&laptop, "people", &format!("ID,name,age,status\n{rows}\n")).0);
        assert_eq!(counts, [json!([2, 0, 0]), json!([0, 0, 2])]);
    }
}

#[test]
fn a_new_bed_a_surname_in_capitals_and_a_plain_departure_are_taken_as_written() {
    let laptop = Laptop::start();
    for (bed, day, status) in [("2.1", 1, "here"), ("2.10", 2, "Left with family")] {
        let rows = format!("Gym,NA,Young-mi,30,{bed},2026-03-0{day},\nGym,KIM,Jin,31,,2026-03-0{day},{status}\n");
        import(&laptop, "rosters", &format!("place,family name,given name,age,bed,updated,status\n{rows}"));
    }
    assert_eq!(exported(&laptop, "rosters", "Gym", &["name", "bed"]), ["Young-mi NA|2.10"]);
}
