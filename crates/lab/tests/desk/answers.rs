//! What an import asks about, and what it does with the answers.

use floodline_api::Kind;
use serde_json::json;

use crate::exchange::import;
use crate::imports::run;
use crate::laptop::Laptop;
use crate::misread::{exported, give, import_as_shown};

const FREE_WORDS: &str = "place,name,age,status\nGym,Ivo Marku,60,Died of cholera\nGym,Chen Wei,40,Transferred to South camp\n\
    Gym,Grace Okafor,61,Deceased spouse\nGym,Omar Said,50,Moved 12\n";
const MEANINGS: [(&str, &str); 4] = [
    ("means.Died of cholera", "dead"),
    ("means.Transferred to South camp", "left"),
    ("means.Deceased spouse", "here"),
    ("means.Moved 12", "here"),
];

fn found(laptop: &Laptop, name: &str) -> String {
    laptop.page(&format!("/?q={name}")).text()
}

fn has_the_answers(laptop: &Laptop) {
    assert_eq!(exported(laptop, "rosters", "Gym", &["name"]), ["Grace Okafor", "Omar Said"]);
    assert!(found(laptop, "Ivo Marku").contains("Dead") && found(laptop, "Chen Wei").contains("Checked out"));
    assert!(exported(laptop, "rosters", "Gym", &["notes"]).concat().contains("Deceased spouse"));
    assert!(laptop.kiosk("Grace Okafor").contains("Gym"));
}

#[test]
fn the_command_asks_what_a_status_in_free_words_means() {
    let laptop = Laptop::start();
    let (succeeded, said) = run(&laptop, "rosters", FREE_WORDS, &[]);
    assert!(!succeeded && said.contains("4 left out") && said.contains("--means 'Moved 12=MEANING'"), "{said}");
    assert!(run(&laptop, "rosters", FREE_WORDS, &["--means", "Moved 12=gone"]).1.contains("must be one of"));
    let flags = MEANINGS.map(|(cell, meaning)| format!("--{}={meaning}", cell.replacen('.', "=", 1)));
    for counts in ["4 new", "4 already here"] {
        let (succeeded, said) = run(&laptop, "rosters", FREE_WORDS, &flags.each_ref().map(String::as_str));
        assert!(succeeded && said.contains(counts), "{said}");
    }
    has_the_answers(&laptop);
}

#[test]
fn the_desk_asks_what_a_status_in_free_words_means() {
    let laptop = Laptop::start();
    assert_eq!(import_as_shown(&laptop, "rosters", FREE_WORDS.as_bytes(), &MEANINGS)["added"], 4);
    has_the_answers(&laptop);
    import_as_shown(&laptop, "people", b"name,status\nHana Sato,Body recovered\n", &[("means.Body recovered", "dead")]);
    assert!(found(&laptop, "Hana Sato").contains("Dead"));
}

#[test]
fn a_row_that_may_be_a_title_or_a_total_is_asked_about() {
    let laptop = Laptop::start();
    let list = b"name,age,place\nAna Ruiz,30,Quay\nNorth bank,,\nBo Lind,31,Ford\nOmar Said,,\nLi Wei,40,Ford\n";
    let answers = [("status", "missing"), ("means.North bank", "skip"), ("means.Omar Said", "data")];
    let report = import_as_shown(&laptop, "people", list, &answers);
    assert_eq!([&report["added"], &report["passed_over"], &report["bad"]], [4, 1, 0]);

    let stock = "place,item,quantity\nGym,Soap,40\nGym,Colgate Total,40\n";
    assert_eq!(import(&laptop, "supplies", stock).1, [3]);
    import_as_shown(&laptop, "supplies", stock.as_bytes(), &[("means.Colgate Total", "data")]);
    assert_eq!(exported(&laptop, "supplies", "Gym", &["item"]), ["Colgate Total", "Soap"]);
}

#[test]
fn a_column_that_may_refuse_disclosure_or_tell_of_a_death_is_used_or_asked_about() {
    let laptop = Laptop::start();
    let file = |headings, cells| format!("albergue,nombre,edad,{headings}\nSafe house,Ana Ruiz,40,{cells}\n");
    let has_gone = |plan: &serde_json::Value| {
        ["checked out", "(Dead)"].iter().any(|it| plan["additions"].to_string().contains(it))
    };
    let columns = "Consentimiento=no|Consentement=non|Consented=no|Confidencial=sí|No divulgar=sí|Ne pas divulguer=oui|\
        Non-disclosure=yes|Do not release=yes|الموافقة=لا|Deceased=yes|Date of death=2026-03-14|Fallecido=sí|Outcome=Died|\
        Issue=Décédée|Health status=Injured|Outcome=Discharged|Date de sortie=2026-03-14|status,Condition=here,Deceased";
    for (headings, cells) in columns.split('|').map(|it| it.split_once('=').unwrap()) {
        let plan = give(&laptop, "rosters?dry_run=true", file(headings, cells));
        let is_a_death = ["Deceased", "death", "Fallecido", "Died", "Décédée"]
            .iter()
            .any(|it| format!("{headings}{cells}").contains(it));
        let outcome = if is_a_death { "(Dead)" } else { "checked out" };
        assert!(plan["stopped"].is_string() || plan["additions"].to_string().contains(outcome), "{headings}");
    }
    for (headings, cells) in [("Deceased", "no"), ("Father", "Deceased"), ("Hand", "Left"), ("Pregnant", "yes")] {
        let plan = give(&laptop, "rosters?dry_run=true", file(headings, cells));
        assert!(plan["added"] == 1 && !has_gone(&plan), "{plan}");
    }
    import_as_shown(&laptop, "rosters", file("status,Condition", "here,Deceased").as_bytes(), &[("column.died", "5")]);
    assert!(found(&laptop, "Ana Ruiz").contains("Dead") && !laptop.kiosk("Ana Ruiz").contains("Safe house"));
}

#[test]
fn an_age_that_cannot_be_read_is_remarked_on_and_protects_its_guest() {
    let laptop = Laptop::start();
    let rows = "Gym,Kwame Mensah,30,\nGym,Helen Brandt,300,\nGym,Tomas Keller,abc,\nGym,Ana Ruiz,,1905-07-11\n";
    let report = give(&laptop, "rosters", format!("place,name,age,born\n{rows}"));
    assert_eq!(Vec::from_iter(report["remarks"].as_array().unwrap().iter().map(|it| &it["line"])), [3, 4, 5]);
    assert!(report["added"] == 4 && !laptop.kiosk("Ana Ruiz").contains("Gym"));
}

#[test]
fn a_refusal_in_person_finders_csv_marks_its_person() {
    let laptop = Laptop::start();
    laptop
        .create(Kind::Sighting, json!({ "name": "Helen Brandt", "age": 34, "status": "alive", "place": "Safe house" }));
    let file = "person_record_id,full_name,age,do not disclose\nx.org/1,Helen Brandt,34,yes\n";
    assert_eq!(import(&laptop, "people", file).1, [2]);
    laptop.clear_imports();
    assert!(!laptop.kiosk("Helen Brandt").contains("Safe house"));
}

#[test]
fn an_export_does_not_name_a_marked_person_as_a_relative() {
    let laptop = Laptop::start();
    laptop.create(
        Kind::Sighting,
        json!({ "name": "Helen Brandt", "age": 34, "status": "alive", floodline_api::WITHHELD: true }),
    );
    let relatives = ["her mother Helen Brandt, Tomas Keller"];
    laptop.create(Kind::Sighting, json!({ "name": "Mia Vogel", "age": 6, "status": "alive", "relatives": relatives }));
    let export = laptop.says(&["export", "people"]);
    assert!(export.contains("Tomas Keller") && !export.contains("Brandt"), "{export}");
}

#[test]
fn only_the_file_that_was_checked_is_imported_as_shown() {
    let laptop = Laptop::start();
    for (subject, file) in [
        ("rosters", "place,name,notes\nGym,Ana Ruiz,asthma\n"),
        ("people", "person_record_id,full_name,description\nx.org/1,Helen Brandt,asthma\n"),
    ] {
        let (_, said) = run(&laptop, subject, file, &["--dry-run"]);
        let code = said.split("--shown ").nth(1).unwrap().split(' ').next().unwrap();
        assert!(!run(&laptop, subject, &file.replace("asthma", "insulin"), &["--shown", code]).0);
        let (succeeded, said) = run(&laptop, subject, file, &["--shown", code]);
        assert!(succeeded && said.contains("1 new"), "{said}");
    }
}

#[test]
fn an_import_as_shown_marks_nobody_whom_its_plan_did_not() {
    let (laptop, file) = (Laptop::start(), "name,status,do not disclose\nHelen Brandt,found,yes\n");
    let plan = give(&laptop, "people?dry_run=true", file)["plan"].clone();
    laptop.create(Kind::Sighting, json!({ "name": "Helen Brandt", "age": 34, "status": "alive", "place": "Quay" }));
    let report = give(&laptop, &format!("people?shown={}", plan.as_str().unwrap()), file);
    assert!(report["stopped"].is_string() && laptop.kiosk("Helen Brandt").contains("Quay"), "{report}");
}

#[test]
fn a_status_that_the_desk_does_not_know_finds_nobody() {
    let laptop = Laptop::start();
    for (name, status) in [("Omar Said", "still missing"), ("Helen Brandt", "searching"), ("Ivo Marku", "Deceased")] {
        let report = laptop.create(Kind::Person, json!({ "name": name, "status": "missing" })).to_string();
        laptop.says(&["sighting", name, "--about", &report, "--set", &format!("status={status}")]);
    }
    let missing = laptop.page("/missing").text();
    assert!(missing.contains("Omar Said") && missing.contains("Helen Brandt"), "{missing}");
    assert!(found(&laptop, "Ivo Marku").contains("Dead"));
}

#[test]
fn an_answer_settles_only_the_rows_that_are_asked_about_by_its_cell() {
    let laptop = Laptop::start();
    let stock = "place,item,quantity\nNorth bank,Rice,40\nNorth bank,Colgate Total,40\n";
    let (succeeded, said) = run(&laptop, "supplies", stock, &["--means=North bank=skip", "--means=Colgate Total=data"]);
    assert!(succeeded && said.contains("2 new"), "{said}");
}

#[test]
fn a_list_is_known_again_once_its_column_of_deaths_is_understood() {
    let laptop = Laptop::start();
    let file = "name,age,status,place,Deceased\nKim Lund,,missing,Ford,no\nGil Hart,41,dead,Weir,yes\n";
    // Earlier releases took the column for notes.
    for (flags, counts) in [(&["--column", "died="][..], "2 new"), (&[], "2 already here")] {
        let (succeeded, said) = run(&laptop, "people", file, flags);
        assert!(succeeded && said.contains(counts), "{said}");
    }
}
