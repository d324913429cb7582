//! Imported text that is not understood, and the deaths and marks that an import must not drop.

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::imports::run;
use crate::laptop::Laptop;
use crate::misread::give;
use crate::sheets::{ago, id_of};
use crate::twins::records;

const DAY_S: i64 = 86_400;
/// Finnish for "dead". No list in the importer has it.
const UNKNOWN_WORD: &str = "kuollut";
const NAMES: [&str; 9] = [
    "Ana Ruiz",
    "Chen Wei",
    "Kofi Mensah",
    "Olga Petrova",
    "Hana Sato",
    "Jill Brown",
    "Ivo Marku",
    "Omar Said",
    "Helen Brandt",
];

fn is_placed(laptop: &Laptop, name: &str) -> bool {
    laptop.kiosk(name).contains("Ferry hall")
}

fn waiting(laptop: &Laptop) -> Vec<Value> {
    serde_json::from_str(&laptop.says(&["unread", "--json"])).unwrap()
}

fn finder(name: &str, person: &str, note: &str) -> String {
    let id = format!("<person_record_id>example.org/{}</person_record_id>", name.replace(' ', "."));
    let note_id = id.replace("person_record", "note_record");
    format!(
        "<pfif><person>{id}<full_name>{name}</full_name><age>40</age>{person}</person>\
         <note>{note_id}{id}<last_known_location>Ferry hall</last_known_location>{note}</note></pfif>"
    )
}

#[test]
fn text_that_is_not_understood_keeps_its_person_from_the_public_wherever_it_is() {
    let alive = "<status>believed_alive</status>";
    let files = [
        ("rosters", "place,name,age,notes\nFerry hall,NAME,40,WORD\n".into()),
        ("rosters", "place,name,age,bed\nFerry hall,NAME,40,WORD\n".into()),
        ("rosters", "place,name,age\nFerry hall,NAME (WORD),40\n".into()),
        ("rosters", "place,name,age,WORD\nFerry hall,NAME,40,1\n".into()),
        ("rosters", "WORD\nplace,name,age\nFerry hall,NAME,40\n".into()),
        ("people", "place,name,age,status,description\nFerry hall,NAME,40,alive,WORD\n".into()),
        ("people", finder("NAME", "<WORD/>", alive)),
        ("people", finder("NAME", "", "<found>true</found><text>WORD</text>")),
        ("people", finder("NAME", "<description>WORD</description>", alive)),
    ];
    let laptop = Laptop::start();
    for (name, (subject, file)) in NAMES.into_iter().zip(&files) {
        let file: String = file.replace("/NAME", &format!("/{}", name.replace(' ', ".")));
        let report = give(&laptop, subject, file.replace("NAME", name).replace("WORD", UNKNOWN_WORD));
        assert!(report["waiting"] == 1 && report["bad"] == 0, "{report}");
        assert!(!is_placed(&laptop, name), "{file}");
    }
    // Only PFIF's own prose goes out again, word for word.
    let people = laptop.says(&["export", "people"]);
    assert_eq!(Vec::from_iter(NAMES.into_iter().filter(|name| people.contains(name))), ["Helen Brandt"]);
    assert_eq!(laptop.says(&["export", "rosters"]).lines().filter(|row| row.contains(UNKNOWN_WORD)).count(), 5);

    for it in waiting(&laptop) {
        laptop.says(&["clear", it["import"].as_str().unwrap()]);
    }
    assert!(waiting(&laptop).is_empty());
    NAMES.into_iter().for_each(|name| assert!(is_placed(&laptop, name), "{name}"));
}

const DIETS: &str = "place,name,age,Diet,notes\nFerry hall,Ana Ruiz,40,vegan,\nFerry hall,Chen Wei,50,halal,insulin\n\
                     Ferry hall,Kofi Mensah,60,,frail\nFerry hall,Olga Petrova,70,,\n";

fn placed(laptop: &Laptop) -> Vec<bool> {
    NAMES[..4].iter().map(|name| is_placed(laptop, name)).collect()
}

#[test]
fn a_column_a_row_or_a_whole_import_is_cleared_in_one_step_and_new_text_waits_again() {
    let laptop = Laptop::start();
    let (is_clean, said) = run(&laptop, "rosters", DIETS, &["--clear-column", "diet"]);
    assert!(is_clean && said.contains("2 of the file's people must wait"), "{said}");
    assert_eq!(placed(&laptop), [true, false, false, true]);
    let code = waiting(&laptop)[0]["import"].as_str().unwrap().to_owned();
    assert!(laptop.says(&["clear", &code, "--line", "4"]).contains("1 cleared, 1 still waiting"));
    assert_eq!(placed(&laptop), [true, false, true, true]);
    run(&laptop, "rosters", DIETS, &["--clear"]);
    assert_eq!(give(&laptop, "rosters", DIETS)["waiting"], 0);
    assert_eq!(give(&laptop, "rosters", laptop.says(&["export", "rosters"]))["waiting"], 0);
    assert_eq!(placed(&laptop), [true; 4]);
    give(&laptop, "rosters", laptop.says(&["export", "rosters"]).replace("frail", "status: deceased"));
    assert_eq!(placed(&laptop), [true, true, false, true]);
}

#[test]
fn staff_clear_text_at_the_desk_before_an_import_and_after_it() {
    let laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/exchange", laptop.url));
    desk.press("Rosters");
    desk.fill(&[("File", &laptop.file("guests.csv", "place,name\nGym,Ana Ruiz\n"))]);
    laptop.file("guests.csv", DIETS);
    desk.press("Check it only");
    desk.sees("The file has changed since it was chosen");
    desk.fill(&[("File", &laptop.file("diets.csv", DIETS))]);
    desk.press("Check it only");
    desk.sees("3 people wait");
    desk.press("Clear “Diet” (2 rows)");
    desk.sees("2 people wait");
    desk.press("Import as shown");
    desk.press("Read and clear it");
    desk.sees("Chen Wei notes: insulin");
    assert_eq!(placed(&laptop), [true, false, false, true]);
    desk.press("Clear the whole import");
    desk.sees("Nobody is waiting");
    assert_eq!(placed(&laptop), [true; 4]);
}

#[test]
fn no_date_drops_a_death() {
    let laptop = Laptop::start();
    let list = |name, status, days| {
        format!("place,name,age,status,updated\nFerry hall,{name},40,{status},{}\n", ago(days * DAY_S, "%F"))
    };
    for (name, lists) in
        [("Ana Ruiz", [("here", 1), ("deceased", 3)]), ("Chen Wei", [("deceased", 3), ("went home", 1)])]
    {
        _ = lists.map(|(status, days)| give(&laptop, "rosters", list(name, status, days)));
        assert!(!is_placed(&laptop, name) && laptop.page(&format!("/?q={name}")).text().contains("Dead"), "{name}");
    }
    let note = |status, day| format!("<status>{status}</status><source_date>2026-03-0{day}T12:00:00Z</source_date>");
    give(&laptop, "people", finder("Hana Sato", "", &note("believed_alive", 2)));
    assert!(is_placed(&laptop, "Hana Sato"));
    let death = finder("Hana Sato", "", &note("believed_dead", 1));
    assert_eq!([(); 2].map(|()| give(&laptop, "people", &death)["disputed"].clone()), [1, 0]);
    assert!(!is_placed(&laptop, "Hana Sato"));
}

#[test]
fn a_death_or_a_mark_outlasts_its_row() {
    let laptop = Laptop::start();
    let plain = |name| format!("place,name,age\nFerry hall,{name},40\n");
    give(&laptop, "rosters", plain("Kofi Mensah"));
    for (name, subject, file) in [
        ("Ana Ruiz", "people", "person_record_id,full_name,age,do not disclose\na.org/1,Ana Ruiz,40,yes\n".into()),
        ("Chen Wei", "rosters", "place,name,age,status\n,Chen Wei,40,deceased\n".into()),
        ("Kofi Mensah", "rosters", format!("place,name,age,status\nFerry hall,Kofi Mensah,40,{UNKNOWN_WORD}\n")),
        ("Hana Sato", "rosters", plain("Ivo Marku") + "\nname,place,do not disclose\nHana Sato,Ferry hall,yes\n"),
    ] {
        assert_eq!(give(&laptop, subject, &file)["bad"], 1, "{file}");
        give(&laptop, "rosters", plain(name));
        assert!(!is_placed(&laptop, name), "{file}");
    }
    let answered = format!("place,name,age,status\nFerry hall,Kofi Mensah,40,{UNKNOWN_WORD}\n");
    run(&laptop, "rosters", &answered, &["--means", &format!("{UNKNOWN_WORD}=here")]);
    assert!(is_placed(&laptop, "Kofi Mensah"));
}

#[test]
fn guests_from_one_row_stay_one_person_whatever_is_corrected() {
    let (mut north, south) = Laptop::two_camps();
    let list = |cells: [&str; 3]| {
        let rows = NAMES.iter().zip(cells).map(|(name, cells)| format!("North,Ferry hall,{name},27,{cells}\n"));
        format!("camp,place,name,age,status,do not disclose\n{}", String::from_iter(rows))
    };
    _ = [&north, &south].map(|laptop| give(laptop, "rosters", list([","; 3])));
    let (roster, renamed) = (records(&north, "roster")[0].0, ["Ana Belmonte", "Chen Okafor", "Kofi Larsen"]);
    for (name, new) in NAMES.into_iter().zip(renamed) {
        let field = format!("guest/{}", id_of(&north, name).split('.').nth(1).unwrap());
        north.edit(roster, json!({ "set": { field: { "name": new, "age": 72 } } }));
    }
    give(&south, "rosters", list(["deceased,", ",yes", ","]));
    north.exchange_with(&south);
    assert_eq!(renamed.map(|name| is_placed(&north, name)), [false, false, true]);
}

#[test]
fn the_plan_shows_all_that_a_new_row_will_store() {
    let laptop = Laptop::start();
    let guests = "place,name,status,notes\nGym,Ana Ruiz,deceased,\nGym,Chen Wei,left,\nGym,Hana Sato,injured,insulin\n";
    let people = "name,status,contact,do not disclose\nIvo Marku,alive,0712,yes\n";
    let plan = run(&laptop, "rosters", guests, &["--dry-run"]).1 + &run(&laptop, "people", people, &["--dry-run"]).1;
    let line = |name| plan.lines().find(|line| line.starts_with("new on") && line.contains(name)).unwrap();
    assert!(line("Ana Ruiz").contains("(Dead)") && line("Chen Wei").contains("(checked out)"), "{plan}");
    assert!(line("Hana Sato").contains("insulin; status: injured"), "{plan}");
    assert!(line("Ivo Marku").contains("Do not disclose; Contact: 0712"), "{plan}");
}

#[test]
fn a_visitors_contact_is_not_exported() {
    let laptop = Laptop::start();
    let card = json!({ "name": "Ana Ruiz", "status": "alive", "contact": "Tent 4", "told_by": "self" });
    laptop.create(floodline_api::Kind::Sighting, card);
    let people = laptop.says(&["export", "people"]);
    assert!(people.contains("Ana Ruiz") && !people.contains("Tent 4"), "{people}");
}

#[test]
fn a_death_outlasts_a_pfif_element_that_is_left_out() {
    let laptop = Laptop::start();
    let (dead, bad_date) = ("<status>believed_dead</status>", "<source_date>soon</source_date>");
    let alive = |name| finder(name, "", "<status>believed_alive</status>");
    let second_note = |file: String| file.replace("<note_record_id>example.org/", "<note_record_id>example.org/2.");

    // The note is at fault, and its person is here.
    give(&laptop, "people", alive("Ana Ruiz"));
    assert!(is_placed(&laptop, "Ana Ruiz"));
    let flawed = second_note(finder("Ana Ruiz", "", &format!("{dead}{bad_date}")));
    let report = give(&laptop, "people?clear=true", &flawed);
    assert!(report["bad"] == 1 && report["waiting"] == 1 && !is_placed(&laptop, "Ana Ruiz"), "{report}");

    // The person is at fault, and is then entered under their name alone.
    assert_eq!(give(&laptop, "people", finder("Chen Wei", bad_date, dead))["bad"], 2);
    give(&laptop, "rosters", "place,name,age\nFerry hall,Chen Wei,40\n");
    assert!(!is_placed(&laptop, "Chen Wei"));

    // The note comes ahead of its person, and so has no name.
    let whole = second_note(finder("Hana Sato", "", dead));
    let orphan = format!("<pfif>{}", whole.split_once("</person>").unwrap().1);
    assert_eq!([(); 2].map(|()| give(&laptop, "people", &orphan)["bad"].clone()), [1, 1]);
    give(&laptop, "people", alive("Hana Sato"));
    assert!(!is_placed(&laptop, "Hana Sato"));

    assert_eq!(waiting(&laptop).len(), 3);
    for mended in [flawed.replace(bad_date, ""), finder("Chen Wei", "", dead), orphan] {
        assert_eq!(give(&laptop, "people", mended)["bad"], 0);
    }
    assert_eq!(waiting(&laptop), [Value::Null; 0]);
}

#[test]
fn a_mark_on_one_twin_covers_the_name_that_the_other_has_been_given() {
    let (mut north, south) = Laptop::two_camps();
    let list = |cell| format!("camp,place,name,age,do not disclose\nNorth,Gym,Chen Wei,27,{cell}\n");
    _ = [&north, &south].map(|laptop| give(laptop, "rosters", list("")));
    let field = format!("guest/{}", id_of(&north, "Chen Wei").split('.').nth(1).unwrap());
    north.edit(records(&north, "roster")[0].0, json!({ "set": { field: { "name": "Mei Okafor", "age": 27 } } }));
    give(&north, "people", "name,age,status,place\nMei Okafor,27,alive,Ferry hall\n");
    assert!(is_placed(&north, "Mei Okafor"));
    give(&south, "rosters", list("yes"));
    north.exchange_with(&south);
    assert!(!is_placed(&north, "Mei Okafor") && !north.says(&["export", "people"]).contains("Okafor"));
}

/// Writes another laptop's imported records as an earlier release made them, with no sign of any screening.
fn copy_as_an_earlier_release(from: &Laptop, to: &Laptop) {
    use floodline_api::Kind;
    for (kind, name) in [(Kind::Roster, "roster"), (Kind::Sighting, "sighting")] {
        for (id, _) in records(from, name) {
            let whole: Value = serde_json::from_str(&from.says(&["read", &id.to_string(), "--json"])).unwrap();
            let fields = whole["fields"].as_object().unwrap().iter().filter(|it| !it.0.contains("unread/"));
            let as_before = |value: &Value| match value.as_array().and_then(|list| list.split_last()) {
                Some((last, rest)) if last == "s" => json!(rest),
                _ if value == "s" => json!(true),
                _ => value.clone(),
            };
            to.create(kind, fields.map(|(field, values)| (field.clone(), as_before(&values[0]["value"]))).collect());
        }
    }
}

#[test]
fn text_that_an_earlier_release_imported_waits_too() {
    let (importer, laptop) = (Laptop::start(), Laptop::start());
    let long = UNKNOWN_WORD.repeat(40);
    let guests = format!(
        "place,name,age,notes,born,Phone\nFerry hall,Ana Ruiz,40,{UNKNOWN_WORD},,\nFerry hall,Chen Wei,50,{long},,\n\
         Ferry hall,Kofi Mensah,,,1960-05-05,0712\n"
    );
    give(&importer, "rosters", guests);
    let people = format!("name,age,status,place,notes\nOlga Petrova,70,alive,Ferry hall,{UNKNOWN_WORD}\n");
    give(&importer, "people", people);
    let note = format!("<status>believed_alive</status><text>{UNKNOWN_WORD}</text>");
    give(&importer, "people", finder("Hana Sato", "", &note));
    copy_as_an_earlier_release(&importer, &laptop);
    assert!(
        placed(&laptop) == [false, false, true, false] && !is_placed(&laptop, "Hana Sato"),
        "{:?}",
        placed(&laptop)
    );

    let all = waiting(&laptop);
    let line = all.iter().find(|it| it["name"] == "Ana Ruiz").unwrap()["line"].to_string();
    assert!(laptop.says(&["clear", "earlier", "--line", &line]).contains("1 cleared, 3 still waiting"), "{all:?}");
    assert_eq!(placed(&laptop), [true, false, true, false]);
    laptop.says(&["clear", "earlier"]);
    assert!(placed(&laptop) == [true; 4] && is_placed(&laptop, "Hana Sato") && waiting(&laptop).is_empty());
}

#[test]
fn a_place_or_a_contact_that_an_earlier_release_imported_waits_too() {
    let (importer, laptop) = (Laptop::start(), Laptop::start());
    give(&importer, "rosters", "place,name,age\nFerry hall (vainajat),Ana Ruiz,40\nFerry hall,Chen Wei,50\n");
    let people = "name,age,status,place,contact\nKofi Mensah,60,alive,Ferry hall,älä kerro\n\
        Olga Petrova,70,alive,Ferry hall,0712 345678\n";
    give(&importer, "people", people);
    copy_as_an_earlier_release(&importer, &laptop);
    assert_eq!(placed(&laptop), [false, true, false, true]);
}
