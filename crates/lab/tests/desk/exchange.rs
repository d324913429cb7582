//! Files in and out, from the page and from the command line.

use floodline_api::Kind;
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::laptop::Laptop;

const PEOPLE: &str = include_str!("people.pfif.xml");

/// New, changed and already here; and the lines of the bad rows.
pub fn import(laptop: &Laptop, subject: &str, text: &str) -> (Value, Vec<Value>) {
    let output = laptop.run(&["import", subject, &laptop.file("import", text), "--json"]);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(output.status.success(), report["bad"] == 0 && report["stopped"].is_null());
    let lines = report["bad_rows"].as_array().unwrap().iter().map(|row| row["line"].clone());
    (json!([report["added"], report["changed"], report["already_here"]]), lines.collect())
}

#[test]
fn a_pfif_file_is_checked_imported_once_and_hidden_when_it_expires() {
    let laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::laptop());
    let upload = |text: &str, button: &str| {
        desk.go(&format!("{}/exchange", laptop.url));
        desk.press("People");
        desk.fill(&[("File", &laptop.file("people.xml", text))]);
        desk.press(button);
    };
    upload(PEOPLE, "Check it only");
    desk.sees("Nothing was written. New 4 Expired 1 Left out 1");
    desk.sees("29 Its source_date is not a date");
    assert!(!laptop.says(&["export", "people"]).contains("<pfif:person>"));
    upload(PEOPLE, "Import");
    desk.sees("Imported New 4 Expired 1 Left out 1");
    upload(PEOPLE, "Import");
    desk.sees("Imported New 0 Already here 4");

    desk.search(&laptop.url, "renee dubois");
    desk.sees("1 person Renée Dubois 30 to 35 years old · Female Alive Stadium");
    desk.go(&format!("{}/missing", laptop.url));
    desk.sees("Kwame Mensah");
    desk.lacks("Dubois");

    upload(&PEOPLE.replace("2999-01-01", "2024-07-01").replace("2024-05-01T11", "2024-05-09T11"), "Import");
    desk.sees("Changed 1");
    desk.search(&laptop.url, "Kwame Mensah");
    desk.sees("No match here yet");
    assert!(!crate::pfif::tells_of(&laptop.says(&["export", "people"]), "person.4"));

    upload("<html>Ana</html>", "Import");
    desk.sees("This is not a PFIF file");
}

#[test]
fn an_export_keeps_foreign_ids_and_goes_round_another_fleet_and_back_without_adding_anything() {
    let (here, there) = (Laptop::start(), Laptop::start());
    assert_eq!(import(&here, "people", PEOPLE), (json!([4, 0, 0]), vec![29.into()]));
    here.create(Kind::Person, json!({ "name": "Ana Ruiz", "status": "missing", "description": "a < b \u{1} & c" }));
    here.create(Kind::Sighting, json!({ "name": "Luis Vega", "status": "dead", "place": "Weir" }));
    let exported = here.says(&["export", "people"]);
    for kept in
        ["example.org/note.1", "04510", "30-35", "is_note_author", "Tom &amp; Jo", "&lt;1.60 m", "believed_dead"]
    {
        assert!(exported.contains(kept), "{kept}: {exported}");
    }
    assert_eq!(import(&here, "people", &exported), (json!([0, 0, 8]), vec![]));
    assert_eq!(import(&there, "people", &exported), (json!([8, 0, 0]), vec![]));
    assert_eq!(import(&here, "people", &there.says(&["export", "people"])), (json!([0, 0, 8]), vec![]));

    let cut_short = &PEOPLE[..PEOPLE.find("Bad Date").unwrap()];
    assert_eq!(import(&Laptop::start(), "people", cut_short), (json!([2, 0, 0]), vec![3.into()]));
}

#[test]
fn spreadsheets_come_in_by_their_hashtags_and_go_out_with_nothing_to_run() {
    let laptop = Laptop::start();
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 40 } }));
    let guests = "Nombre,Refugio,Edad,Cama\n#beneficiary+name,#loc+name,#beneficiary+age,#loc+bed\n\
                  Ana Ruiz,gym,40,3\n=cmd|'/c calc'!A1,Gym,,\n,Gym,5,\nLi Na,Mill,many,\nLi Na,Mill,30,1\nLi Na,Mill,30,2\n";
    assert_eq!(import(&laptop, "rosters", guests), (json!([4, 1, 0]), vec![5.into()]));
    assert_eq!(import(&laptop, "rosters", guests).0, json!([0, 0, 5]));
    laptop.says(&["export", "rosters", "out.csv"]);
    let exported = std::fs::read_to_string(laptop.scratch.path().join("out.csv")).unwrap();
    assert!(exported.contains("\"#beneficiary+name\"") && exported.contains(",\"'=cmd"), "{exported}");
    assert_eq!(import(&laptop, "rosters", &exported), (json!([0, 0, 5]), vec![]));

    let supplies = "shelter,item,quantity\nGym,Water,100\nGym,Rice,some\n";
    assert_eq!(import(&laptop, "supplies", supplies), (json!([1, 0, 0]), vec![3.into()]));
    let exported = laptop.says(&["export", "supplies"]);
    assert_eq!(import(&laptop, "supplies", &exported).0, json!([0, 0, 1]));
    assert_eq!(import(&laptop, "supplies", &exported.replace(",100,", ",80,")).0, json!([0, 1, 0]));
}
