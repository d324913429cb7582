//! What a row still does if it is left out, and what an import says that it has done.

use floodline_api::{EntryId, Kind};
use serde_json::{Value, json};

use crate::laptop::Laptop;
use crate::latest::NAME;

fn is_seen(desk: &Laptop, name: &str) {
    desk.create(Kind::Sighting, json!({ "name": name, "age": 40, "status": "alive", "place": "Quarry" }));
}

fn remarks_on(report: &Value, line: u64) -> String {
    let remarks = report["remarks"].as_array().unwrap().iter().filter(|remark| remark["line"] == line);
    remarks.map(|remark| remark["reason"].as_str().unwrap()).collect()
}

#[test]
fn a_row_that_may_tell_of_a_death_covers_an_entry_that_comes_later() {
    let desk = Laptop::start();
    let rows = "place,name,age,status,notes\nClinic,Omar Haddad,40,Died of cholera,\nClinic,Ingrid Larsen,40,kuollut,\n\
        ,Kwame Mensah,40,,vainaja\n,Bo Chen,40,,\n";
    assert_eq!(desk.imports("rosters", rows, &[])["bad"], 4);
    for name in ["Omar Haddad", "Ingrid Larsen", "Kwame Mensah", "Bo Chen"] {
        is_seen(&desk, name);
        assert_eq!(desk.kiosk(name).contains("Quarry"), name == "Bo Chen", "{name}");
    }
}

#[test]
fn a_row_that_is_imported_after_all_leaves_no_stand_in() {
    let desk = Laptop::start();
    let rows =
        |place| format!("place,name,age,status,village\nClinic,Omar Haddad,40,wibble,\n{place},Bo Chen,40,,Lotun\n");
    assert_eq!(desk.imports("rosters", rows(""), &[])["bad"], 2);
    let report = desk.imports("rosters", rows("Clinic"), &["--means", "wibble=here", "--clear-column", "village"]);
    assert_eq!(report["added"], 2, "{report}");
    for name in ["Omar Haddad", "Bo Chen"] {
        assert!(desk.kiosk(name).contains("Clinic"), "{}", desk.kiosk(name));
        assert_eq!(desk.page(&format!("/?q={name}")).parts("article").len(), 1);
    }
}

#[test]
fn text_that_is_not_utf_8_is_neither_stored_nor_vouched_for() {
    let desk = Laptop::start();
    is_seen(&desk, "Işıl Çağ");
    is_seen(&desk, "Bo Chen");
    let rows = b"place,name,age,consent,notes\r\nGym,I\xfe\xfdl \xc7a\xf0,40,no,\r\nGym,Bo Chen,40,,\xf6ld\xfc\r\n";
    let report = desk.imports("rosters", rows, &[]);
    assert!(remarks_on(&report, 2).contains("nobody has been marked"), "{report}");
    assert!(!desk.kiosk("Bo Chen").contains("Quarry"));
    let stored = desk.page("/v1/records?kind=sighting").source + &desk.says(&["unread"]);
    assert!(!(stored + &report.to_string()).contains(char::REPLACEMENT_CHARACTER));
}

#[test]
fn a_guest_with_no_name_is_no_title_of_the_other_rows() {
    let desk = Laptop::start();
    let rows = |place, name, details| {
        format!(
            "place,name,age,sex,do not disclose,notes\n{place},{name},30,M,no,\n{place},,{details},yes,Fleeing Ivan\n"
        )
    };
    desk.imports("rosters", rows("Barn", NAME, "40,F"), &[]);
    assert!(desk.kiosk(NAME).contains("Barn"));
    // With no age or sex, the row could be a heading that asks for secrecy for everybody under it.
    desk.imports("rosters", rows("Gym", "Bo Chen", ","), &[]);
    assert!(!desk.kiosk("Bo Chen").contains("Gym"));
    assert!(!desk.says(&["export", "rosters"]).contains("Ivan"));
}

#[test]
fn a_row_that_may_count_somebody_twice_gets_a_remark() {
    let desk = Laptop::start();
    let list = format!(
        "name,age,status,place\n{NAME},58,dead,Morgue\n{NAME},58,dead,Weir\nBo Chen,9,alive,Gym\nBo Chen,9,alive,Gym\n"
    );
    let report = desk.imports("people", &list, &[]);
    assert!(remarks_on(&report, 3).contains("Line 2") && remarks_on(&report, 5).contains("Line 4"), "{report}");
    let again = desk.imports("people", &list, &[]);
    assert!(!again["remarks"].to_string().contains("counted"), "{again}");
    let report =
        desk.imports("rosters", format!("place,name,age,status\nGym,{NAME},58,dead\nGym,Ana Ruiz,58,dead\n"), &[]);
    assert!(remarks_on(&report, 2).contains("both are counted") && remarks_on(&report, 3).is_empty(), "{report}");
}

#[test]
fn an_import_that_runs_out_of_room_does_not_claim_to_have_stopped_between_two_rows() {
    let mut desk = Laptop::start();
    desk.start_again_with("capacity = '16MB'");
    let noise = |row: usize, length: usize| {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&row.to_le_bytes()).finalize_xof().fill(&mut bytes);
        String::from_iter(bytes.iter().map(|byte| char::from(b'a' + byte % 26)))
    };
    let row = |at| format!("Ana {},missing,{}\n", noise(at, 8), noise(at, if at % 2 == 0 { 6000 } else { 200 }));
    let report =
        desk.imports("people", format!("name,status,description\n{}", String::from_iter((0..6000).map(row))), &[]);
    assert!(report["stopped"].as_str().unwrap().contains("some later ones may be stored"), "{}", report["stopped"]);
}

#[test]
fn withdrawing_a_stand_in_hides_no_death_that_was_put_on_it_or_logged_from_it() {
    let (mut north, mut south) = Laptop::two_camps();
    let list = format!("name,age,status,place\n{NAME},58,found,Barn\nBo Chen,40,found,Barn\n");
    north.imports("people", &list, &[]);
    let found: Value = serde_json::from_str(&north.says(&["search", NAME, "--json"])).unwrap();
    north.sees(found["hits"][0]["record"].as_str().unwrap(), "dead", "Morgue", &[]);
    south.exchange_with(&north);
    Laptop::apart(
        [&mut north, &mut south],
        |north| _ = north.imports("people", &list, &["--means", "found=alive"]),
        |south| _ = south.imports("people", "name,age,status,place\nBo Chen,40,Died of cholera,Weir\n", &[]),
    );
    assert!(north.page(&format!("/?q={NAME}")).text().contains("Morgue"));
    assert!(!north.kiosk("Bo Chen").contains("Barn") && north.says(&["unread"]).contains("cholera"));
}

#[test]
fn a_row_that_is_left_out_does_not_bring_back_somebody_who_is_erased() {
    let desk = Laptop::start();
    let (list, roster) =
        ("name,age,status,place\nNAME,40,STATUS,Weir\n", "place,name,age,status\nGym,NAME,40,STATUS\n");
    let imports: [(_, _, _, &[_]); 3] = [
        ("people", list, "Kwame Mensah", &["--means", "wibble=alive"]),
        ("people", list, "Ingrid Larsen", &[]),
        ("rosters", roster, "Omar Haddad", &["--means", "wibble=here"]),
    ];
    for (subject, rows, name, answer) in imports {
        let rows = rows.replace("NAME", name).replace("STATUS", "wibble");
        desk.imports(subject, &rows, answer);
        let hit = &serde_json::from_str::<Value>(&desk.says(&["search", name, "--json"])).unwrap()["hits"][0];
        let entry = EntryId::of_field(hit["record"].as_str().unwrap().parse().unwrap(), hit["field"].as_str().unwrap());
        desk.make_final(&desk.erase_only(entry));
        assert!(desk.imports(subject, &rows, &[])["stopped"].is_null());
        assert_eq!(desk.hits(name), 0, "{name}");
    }
}
