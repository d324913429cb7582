//! An erasure covers one whole person, and changes nothing about anybody else.

use floodline_api::Kind;
use serde_json::json;

use crate::erasing::json_of;
use crate::exchange::import;
use crate::laptop::Laptop;
use crate::twins::{entry_of, records};
use crate::{until, visitors};

pub fn erase(desk: &Laptop, entry: impl ToString) -> String {
    json_of(desk, &["erase", &entry.to_string(), "--yes"])["id"].as_str().unwrap().into()
}

pub fn make_final(desk: &Laptop, erasure: &str) {
    desk.says(&["erasures", "confirm", erasure, "--with-fleet-key", "--yes"]);
}

/// Makes the check while the erasure of this entry's person is only ordered, once it is final, and after a restart.
fn at_each_stage(desk: &mut Laptop, entry: impl ToString, check: impl Fn(&Laptop)) {
    let erasure = erase(desk, entry);
    check(desk);
    make_final(desk, &erasure);
    check(desk);
    desk.start_again();
    check(desk);
}

fn sees(desk: &Laptop, name: &str, age: u32, status: &str, place: &str) -> floodline_api::RecordId {
    desk.create(Kind::Sighting, json!({ "name": name, "age": age, "status": status, "place": place }))
}

fn is_public(desk: &Laptop, name: &str, place: &str) -> bool {
    let (on_kiosk, is_exported) = (desk.kiosk(name).contains(place), desk.says(&["export", "people"]).contains(place));
    assert_eq!(on_kiosk, is_exported, "{name} at {place}");
    on_kiosk
}

#[test]
fn a_form_that_was_opened_before_a_not_them_erases_nobody() {
    let desk = Laptop::start();
    let report = desk.report(&[("name", "Tomas Keller"), ("age", "40")]);
    let seen = desk.sighting_of(report, &[("name", "Tomas Keller"), ("status", "alive"), ("place", "Clinic")]);
    let form = desk.page(&format!("/records/{seen}/erase"));
    desk.record(report).judge(seen, false);
    assert_eq!(form.post("name=\"entries\"", &[]).status(), 422);
    assert!(desk.lists_as_missing("Tomas Keller") && desk.hits("Tomas Keller") == 2);
}

#[test]
fn an_undone_erasure_says_that_another_still_hides_its_person() {
    let (mut north, south) = Laptop::two_camps();
    let seen = sees(&north, "Tomas Keller", 40, "alive", "Clinic");
    let other = sees(&north, "Bo Chen", 40, "alive", "Clinic");
    north.exchange_with(&south);
    let ours = erase(&north, seen);
    north.says(&["erase", "--only", &seen.to_string(), &other.to_string(), "--yes"]);
    assert!(north.says(&["erasures", "undo", &ours, "--yes"]).contains("still hides"));
    let log = north.page("/erasures").text();
    assert!(log.contains("still hides") && !log.contains("shown again"), "{log}");
}

#[test]
fn a_guests_mark_outlasts_their_erasure() {
    let mut desk = Laptop::start();
    let guest = json!({ "place": "Gym", "guest/1": { "name": "Fatima Noor", "age": 40 }, "of/1/withheld": true });
    let roster = desk.create(Kind::Roster, guest);
    sees(&desk, "Fatima Noor", 40, "alive", "Clinic");
    at_each_stage(&mut desk, format!("{roster}.1"), |desk| assert!(!is_public(desk, "Fatima Noor", "Clinic")));
}

#[test]
fn an_erased_persons_mark_covers_their_alias_and_no_namesake_of_another_age() {
    let mut desk = Laptop::start();
    let hers = desk.create(Kind::Person, json!({ "name": "Olga Petrova", "age": 30, "withheld": true }));
    let alias = sees(&desk, "Helen Brandt", 30, "alive", "Mill");
    desk.edit(alias, json!({ "set": { format!("same/{hers}"): true } }));
    sees(&desk, "Olga Petrova", 75, "alive", "Pier");
    let erasure = json_of(&desk, &["erase", "--only", &hers.to_string(), "--yes"]);
    let check =
        |desk: &Laptop| assert!(!is_public(desk, "Helen Brandt", "Mill") && is_public(desk, "Olga Petrova", "Pier"));
    check(&desk);
    make_final(&desk, erasure["id"].as_str().unwrap());
    desk.start_again();
    check(&desk);
}

#[test]
fn a_lifted_mark_stays_lifted_and_a_stranger_stays_on_the_kiosk() {
    let mut desk = Laptop::start();
    let hers = desk.report(&[("name", "Olga Petrova"), ("age", "40"), ("withheld", "yes")]);
    desk.sighting_of(hers, &[("name", "Olga Petrova"), ("status", "alive"), ("place", "Weir")]);
    let stranger =
        desk.create_about(hers, json!({ "name": "Bo Chen", "age": 33, "status": "alive", "place": "Stadium" }));
    desk.record(hers).judge(stranger, false);
    desk.record(hers).send("/withhold", &[("withheld", "no")]);
    sees(&desk, "Olga Petrova", 40, "alive", "Mill");
    at_each_stage(&mut desk, hers, |desk| {
        assert!(is_public(desk, "Olga Petrova", "Mill") && is_public(desk, "Bo Chen", "Stadium"));
    });
}

#[test]
fn erasing_one_of_two_men_who_were_confirmed_for_a_report_does_not_make_it_the_others() {
    let mut desk = Laptop::start();
    let report = desk.report(&[("name", "Tomas Keller"), ("age", "40")]);
    let [alive, body] = [("alive", "Clinic"), ("dead", "Morgue")].map(|it| sees(&desk, "Tomas Keller", 40, it.0, it.1));
    [alive, body].into_iter().for_each(|seen| desk.record(report).judge(seen, true));
    desk.record(alive).judge(body, false);
    at_each_stage(&mut desk, alive, |desk| assert!(desk.lists_as_missing("Tomas Keller")));
}

const GUESTS: &str = "camp,place,name,age\nNorth,Hall,Lina Haddad,30\nNorth,Hall,Bo Chen,40\n";

fn assert_only_bo_chen_is_shown(desk: &Laptop) {
    let export = desk.says(&["export", "rosters"]);
    assert!(!export.contains("Haddad") && export.matches("Bo Chen").count() == 1, "{export}");
    assert!(desk.hits("Lina Haddad") == 0 && desk.kiosk("Bo Chen").contains("Hall"));
}

#[test]
fn an_erasure_names_every_copy_of_a_guests_row() {
    let (mut north, south) = Laptop::two_camps();
    [&north, &south].into_iter().for_each(|desk| drop(import(desk, "rosters", GUESTS)));
    north.exchange_with(&south);
    let guest = entry_of(&north, "Lina Haddad");
    at_each_stage(&mut north, guest, assert_only_bo_chen_is_shown);
    assert_eq!(json_of(&north, &["erasures"])[0]["entries"].as_array().unwrap().len(), 2);
}

/// Two shelters import two namesakes with a bed and a note, and North's in bed 3 is erased. Returns the beds named.
fn beds_erased_with_namesakes(souths_rows: [&str; 2]) -> Vec<String> {
    let (mut north, south) = Laptop::two_camps();
    for (desk, beds) in [(&north, ["3,", "7,"]), (&south, souths_rows)] {
        let rows = beds.map(|bed| format!("North,Gym,Ali Hassan,30,{bed}\n")).concat();
        import(desk, "rosters", &format!("camp,place,name,age,bed,notes\n{rows}"));
    }
    let mut beds = Vec::new();
    for (roster, fields) in [&north, &south].into_iter().flat_map(|desk| records(desk, "roster")) {
        for (field, values) in fields.as_object().unwrap() {
            let bed = || values[0]["value"]["bed"].to_string().replace('"', "");
            beds.extend(field.strip_prefix("guest/").map(|guest| (format!("{roster}.{guest}"), bed())));
        }
    }
    north.exchange_with(&south);
    erase(&north, &beds.iter().find(|(_, bed)| bed == "3").unwrap().0);
    let named = json_of(&north, &["erasures"])[0]["entries"].to_string();
    beds.into_iter().filter(|(entry, _)| named.contains(&format!("\"{entry}\""))).map(|(_, bed)| bed).collect()
}

#[test]
fn an_erasure_names_no_namesake_whose_row_changed_places() {
    for rows in [["7,", "3,"], ["7,fed", "3,fed"]] {
        let beds = beds_erased_with_namesakes(rows);
        assert!(!beds.is_empty() && beds.iter().all(|bed| bed == "3"), "{rows:?}: {beds:?}");
    }
    assert_eq!(beds_erased_with_namesakes(["3,fed", "7,fed"]), ["3", "3"], "rows in one order are still copies");
}

#[test]
fn an_erasure_names_the_copy_of_a_row_that_changed_places() {
    for rows in [["7,", "3,"], ["7,fed", "3,fed"]] {
        assert_eq!(beds_erased_with_namesakes(rows), ["3", "3"], "the other copy is not named");
    }
}

#[test]
fn an_erasure_names_no_namesake_whose_rows_changed_their_beds() {
    assert_eq!(beds_erased_with_namesakes(["8,", "4,"]), ["3"]);
    assert_eq!(beds_erased_with_namesakes(["7,", "4,"]), ["3"]);
}

/// Imports a list of namesakes, each as a bed and a note.
fn import_namesakes(desk: &Laptop, rows: &[&str], options: &[&str]) {
    let rows = String::from_iter(rows.iter().map(|row| format!("North,Gym,Ali Hassan,30,{row}\n")));
    let file = desk.file("namesakes.csv", &format!("camp,place,name,age,bed,notes\n{rows}"));
    desk.says(&[&["import", "rosters", &file], options].concat());
}

fn exported_namesakes(desk: &Laptop) -> Vec<String> {
    desk.says(&["export", "rosters"]).lines().filter(|row| row.contains("Ali Hassan")).map(String::from).collect()
}

#[test]
fn a_bed_that_has_changed_hands_pairs_no_namesakes() {
    let norths: [&[&[&str]]; 2] = [&[&["3,insulin", "7,asthma"]], &[&["3,insulin"], &["5,insulin"]]];
    for lists in norths {
        let (mut north, south) = Laptop::two_camps();
        lists.iter().for_each(|rows| import_namesakes(&north, rows, &["--replace"]));
        import_namesakes(&south, &["5,insulin", "3,asthma"], &[]);
        north.exchange_with(&south);
        let notes = |row: &String| ["insulin", "asthma"].map(|note| row.contains(note));
        let mut listed = Vec::from_iter(exported_namesakes(&north).iter().map(notes));
        listed.sort();
        assert_eq!(listed, [[false, true], [true, false]], "{lists:?}");
    }
}

#[test]
fn a_later_namesake_does_not_bring_back_an_erased_guests_copy() {
    let (mut north, mut south) = Laptop::two_camps();
    import_namesakes(&north, &["3,"], &[]);
    import_namesakes(&south, &["5,"], &[]);
    make_final(&north, &erase(&north, entry_of(&north, "Ali Hassan")));
    south.exchange_with(&north);
    assert_eq!(exported_namesakes(&south).len(), 0);
    import_namesakes(&south, &["9,asthma"], &["--namesakes", "new"]);
    north.exchange_with(&south);
    for listed in [&north, &south].map(exported_namesakes) {
        assert!(listed.len() == 1 && listed[0].contains("asthma"), "{listed:?}");
    }
}

#[test]
fn namesakes_whose_rows_changed_places_are_each_listed_once_and_one_outlasts_the_others_erasure() {
    for souths_beds in [&["7", "3"][..], &["7"], &["3"]] {
        let (mut north, south) = Laptop::two_camps();
        for (desk, beds) in [(&north, &["3", "7"][..]), (&south, souths_beds)] {
            let rows = String::from_iter(beds.iter().map(|bed| format!("North,Gym,Ali Hassan,30,{bed}\n")));
            import(desk, "rosters", &format!("camp,place,name,age,bed\n{rows}"));
        }
        let (roster, fields) = records(&north, "roster").remove(0);
        let guests = fields
            .as_object()
            .unwrap()
            .iter()
            .filter(|(_, values)| values[0]["value"]["bed"].to_string().contains('7'));
        let in_bed_7 = guests.filter_map(|(field, _)| field.strip_prefix("guest/")).next().unwrap();
        north.exchange_with(&south);
        let listed = |desk: &Laptop| {
            let export = desk.says(&["export", "rosters"]);
            [",3,", ",7,"].map(|bed| export.lines().filter(|row| row.contains(bed)).count())
        };
        assert_eq!(listed(&north), [1, 1], "{souths_beds:?}");
        make_final(&north, &erase(&north, format!("{roster}.{in_bed_7}")));
        north.start_again();
        assert_eq!(listed(&north), [1, 0], "{souths_beds:?}");
    }
}

#[test]
fn a_mark_on_one_copy_of_an_erased_guest_still_covers_an_alias_of_the_other() {
    let (mut north, south) = Laptop::two_camps();
    [&north, &south].into_iter().for_each(|desk| drop(import(desk, "rosters", GUESTS)));
    let [ours, theirs] = [&north, &south].map(|desk| entry_of(desk, "Lina Haddad"));
    north.record(&ours).send("/withhold", &[("withheld", "yes")]);
    let alias = sees(&south, "Helen Brandt", 30, "alive", "Mill");
    south.edit(alias, json!({ "set": { format!("same/{theirs}"): true } }));
    north.exchange_with(&south);
    let erasure = json_of(&north, &["erase", "--only", &ours, &theirs, "--yes"]);
    make_final(&north, erasure["id"].as_str().unwrap());
    north.start_again();
    assert!(north.hits("Helen Brandt") == 1 && !is_public(&north, "Helen Brandt", "Mill"));
}

#[test]
fn a_copy_of_an_erased_guest_that_arrives_later_is_a_straggler_with_its_sightings() {
    let (mut north, south) = Laptop::two_camps();
    [&north, &south].into_iter().for_each(|desk| drop(import(desk, "rosters", GUESTS)));
    make_final(&north, &erase(&north, entry_of(&north, "Lina Haddad")));
    let copy = entry_of(&south, "Lina Haddad");
    south.sighting_of(&copy, &[("name", "Lina Haddad"), ("status", "alive"), ("place", "Clinic")]);
    north.exchange_with(&south);
    assert_only_bo_chen_is_shown(&north);
    assert_eq!(json_of(&north, &["erasures"])[0]["stragglers"].as_array().unwrap().len(), 2);
    north.page("/erasures").send(&format!("{copy}/not-erased"), &[]);
    assert_eq!(north.hits("Lina Haddad"), 2, "the copy was called somebody else, and its sighting goes with it");
}

#[test]
fn an_import_leaves_an_erased_guest_out_after_their_roster_was_renamed() {
    for file in [GUESTS, "place,name,age\nHall,Lina Haddad,30\n"] {
        let desk = Laptop::start();
        import(&desk, "rosters", file);
        make_final(&desk, &erase(&desk, entry_of(&desk, "Lina Haddad")));
        desk.page(&format!("/rosters/{}/edit", records(&desk, "roster")[0].0)).send("/edit", &[("place", "School")]);
        let progress = json_of(&desk, &["import", "rosters", &desk.file("again.csv", file)]);
        assert_eq!((&progress["erased"], &progress["added"]), (&json!(1), &json!(0)), "{progress}");
    }
}

#[test]
fn a_visitors_draft_makes_no_second_record_of_an_erased_person() {
    let [mut north, south, east] = Laptop::three_camps();
    let draft = [("form", "safe"), ("name", "Ana Ruiz"), ("place", "Church"), ("key", "0123456789abcdef")];
    [&north, &south, &east].into_iter().for_each(|desk| drop(visitors::send(desk, &draft)));
    [&north, &south].into_iter().for_each(|desk| drop(desk.page("/tray").send("/accept", &[])));
    make_final(&north, &erase(&north, entry_of(&north, "Ana Ruiz")));
    north.exchange_with(&south);
    north.exchange_with(&east);
    assert_eq!(east.page("/tray").post("/accept", &[]).status(), 410);
    assert_eq!([&north, &south, &east].map(|desk| desk.hits("Ana Ruiz")), [0; 3]);
    east.page("/tray").send("/discard", &[]);
}

#[test]
fn a_message_goes_with_the_person_from_whose_page_it_was_sent() {
    let (mut north, south) = Laptop::two_camps();
    let report = north.report(&[("name", "Ana Ruiz"), ("age", "40")]);
    let namesake = sees(&south, "Ana Ruiz", 40, "alive", "Clinic");
    north.exchange_with(&south);
    north.record(report).judge(namesake, true);
    north.record(report).send("/message", &[("message", "She needs insulin")]);
    let has_it = || (south.record(namesake).text() + &south.page("/messages").text()).contains("insulin");
    until("the other camp has it", has_it);
    north.record(report).judge(namesake, false);
    erase(&north, report);
    until("it has gone", || !has_it());
}
