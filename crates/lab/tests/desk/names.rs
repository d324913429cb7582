//! The mark, the kiosk and standing searches all compare names part by part.

use floodline_api::Kind;
use serde_json::json;

use crate::laptop::Laptop;
use crate::until;

fn log_sighting(laptop: &Laptop, name: &str, place: &str) {
    laptop.create(Kind::Sighting, json!({ "name": name, "age": 40, "status": "alive", "place": place }));
}

#[test]
fn a_mark_covers_short_forms_of_a_name_and_no_other_name() {
    let laptop = Laptop::start();
    let covered = ["Kathy Walsh", "Mrs K. Walsh", "Bill Okafor", "Fatema Khan", "فاطمة خان"];
    let others = ["Caroline Walsh", "Karim Khan", "Samira Khan", "Fatima Osman"];
    covered.iter().chain(&others).for_each(|name| log_sighting(&laptop, name, "Stadium"));
    assert!(covered.iter().all(|name| laptop.kiosk(name).contains("Stadium")));
    for name in ["Katherine Walsh", "William Okafor", "Fatima Khan"] {
        laptop.create(Kind::Person, json!({ "name": name, "status": "missing", "withheld": true }));
    }
    let export = laptop.says(&["export", "people"]);
    for (name, is_shown) in covered.map(|name| (name, false)).into_iter().chain(others.map(|name| (name, true))) {
        assert_eq!([laptop.kiosk(name).contains("Stadium"), export.contains(name)], [is_shown; 2], "{name}");
    }
}

#[test]
fn a_mark_covers_the_other_spellings_and_scripts_that_a_search_finds() {
    let laptop = Laptop::start();
    let pairs = [
        ("Dolores Etxeberria", "Lola Echeverria"),
        ("Wojciech Nowak", "Wojtek Nowak"),
        ("Charles Hughes", "Чарльз Хьюз"),
        ("이영희", "Lee Young-hee"),
    ];
    for (marked, seen_as) in pairs {
        log_sighting(&laptop, seen_as, "Stadium");
        assert!(laptop.kiosk(seen_as).contains("Stadium"), "{seen_as}");
        laptop.create(Kind::Person, json!({ "name": marked, "status": "missing", "withheld": true }));
        assert!(!laptop.kiosk(seen_as).contains("Stadium"), "{seen_as}");
        assert!(!laptop.says(&["export", "people"]).contains(seen_as), "{seen_as}");
    }
}

#[test]
fn the_kiosk_forgives_a_spelling_or_a_short_form_and_never_answers_with_another_name() {
    let laptop = Laptop::start();
    log_sighting(&laptop, "Tariq Khan", "Stadium");
    log_sighting(&laptop, "Bill Okafor", "Stadium");
    assert!(
        ["Tarik Khan", "Khan, Mr Tariq", "William Okafor"].iter().all(|name| laptop.kiosk(name).contains("Stadium"))
    );
    for name in ["Karim Khan", "T. Khan", "Khan", "Mr Khan"] {
        assert!(laptop.kiosk(name).contains("No match"), "{name}");
    }
}

#[test]
fn a_family_is_told_of_a_name_in_another_form_among_many_with_that_surname() {
    let laptop = Laptop::start();
    let pairs = [
        ("William Okafor", "Bill Okafor"),
        ("Smt. Leela Devi W/o Ram Prasad", "Lila Devi"),
        ("Suresh KP", "K.P. Suresh"),
    ];
    for (at, (_, seen_as)) in pairs.iter().enumerate() {
        log_sighting(&laptop, seen_as, &format!("Hall {at}"));
    }
    ["Chidi Okafor", "Ram Prasad", "Suresh Nair"].iter().for_each(|name| laptop.fill_with_namesakes(name, 200));
    for (at, (name, _)) in pairs.iter().enumerate() {
        laptop.report(&[("name", name)]);
        until(name, || laptop.page("/waiting").text().contains(&format!("Hall {at}")));
    }
    assert!(!laptop.page("/waiting").text().contains("Arena"));
}

#[test]
fn an_export_counts_those_that_it_withholds_and_the_file_does_not() {
    let laptop = Laptop::start();
    laptop.fill_with_namesakes("Fatima Khan", 50);
    let report = laptop.create(Kind::Person, json!({ "name": "Fatima Khan", "status": "missing", "withheld": true }));
    laptop.create_about(report, json!({ "name": "Fatima Khan", "status": "alive" }));
    log_sighting(&laptop, "Fatema Khan", "Stadium");
    log_sighting(&laptop, "Karim Khan", "Stadium");
    for (subject, count) in [("rosters", 50), ("people", 2)] {
        let output = laptop.run(&["export", subject]);
        let [file, said] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(output.status.success() && said.contains(&format!("disclose\": {count}.")), "{said}");
        assert!(!file.contains("disclose") && !file.contains("Fatima"), "{file}");
    }
}

#[test]
fn a_sighting_under_one_part_of_the_name_is_offered_if_its_age_is_close() {
    let laptop = Laptop::start();
    laptop.report(&[("name", "Beatrice Wanjiru"), ("age", "41")]);
    for age in [json!(30), json!("")] {
        laptop
            .create(Kind::Sighting, json!({ "name": "Beatrice", "age": age, "status": "alive", "place": "The ford" }));
    }
    log_sighting(&laptop, "Mrs Wanjiru", "Stadium");
    until("she is offered", || laptop.page("/waiting").text().contains("Stadium"));
    assert!(!laptop.page("/waiting").text().contains("The ford"));
}
