//! Cells and headings on which somebody's safety, or the news of their death, depends.

use floodline_api::Kind;
use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::misread::{exported, give};

const STATUS: &str = "place,name,age,status\n";

fn found(laptop: &Laptop, query: &str) -> String {
    laptop.page(&format!("/?q={query}")).text()
}

#[test]
fn a_long_account_of_a_death_reaches_every_search() {
    let laptop = Laptop::start();
    laptop.create(Kind::Sighting, json!({ "name": "Ivo Marku", "age": 60, "status": "alive", "place": "Old mill" }));
    import(&laptop, "rosters", &format!("{STATUS}Gym,Ivo Marku,60,\"Deceased at 03:10, taken to the morgue\"\n"));
    assert!(!laptop.kiosk("Ivo Marku").contains("Old mill"));
    assert!(found(&laptop, "Ivo Marku").contains("Dead") && laptop.says(&["search", "Ivo Marku"]).contains("dead"));
}

#[test]
fn lists_that_disagree_on_a_death_are_a_dispute() {
    let laptop = Laptop::start();
    for (name, cells) in [("Chen Wei", ["went home", "deceased"]), ("Ana Ruiz", ["deceased", "went home"])] {
        _ = cells.map(|cell| import(&laptop, "rosters", &format!("{STATUS}Gym,{name},60,{cell}\n")));
        assert!(found(&laptop, name).contains("Accounts differ"), "{}", found(&laptop, name));
    }
}

#[test]
fn a_status_that_is_not_wholly_understood_is_left_out() {
    let rows = "Gym,Ana Ruiz,60,Deceased spouse\nGym,Bo Chen,40,Left to fetch water\nGym,Li Wei,41,Transferred today from South\n";
    assert_eq!(
        import(&Laptop::start(), "rosters", &format!("{STATUS}{rows}Gym,Omar Said,50,Discharged 2090-01-14\n")).1,
        [2, 3, 4, 5]
    );
}

#[test]
fn a_departure_is_never_before_its_arrival() {
    let laptop = Laptop::start();
    let day = |days: i64| (jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * days)).strftime("%d-%b");
    let rows = format!("Gym,Ana Ruiz,{},{1}\nGym,Bo Chen,,{1}\nGym,Li Wei,2026-03-05,2026-03-01\n", day(-4), day(6));
    assert_eq!(import(&laptop, "rosters", &format!("place,name,arrived,departure\n{rows}")).1, [4]);
    assert_eq!(exported(&laptop, "rosters", "Gym", &["name"]), ["Ana Ruiz", "Bo Chen"]);
}

#[test]
fn an_injury_outlasts_an_edited_export_and_reaches_another_fleet() {
    let (laptop, far) = (Laptop::start(), Laptop::start());
    import(&laptop, "rosters", &format!("{STATUS}Gym,Jill Brown,60,injured\n"));
    import(&far, "rosters", &laptop.says(&["export", "rosters"]));
    assert!(far.kiosk("Jill Brown").contains("Jill Brown Ask at the desk"));
    for (edit, is_shown) in [("status: injured; insulin", false), ("frail, status: injured", false), ("well", true)] {
        import(&laptop, "rosters", &laptop.says(&["export", "rosters"]).replace("status: injured", edit));
        laptop.clear_imports();
        assert_eq!(laptop.kiosk("Jill Brown").contains("Gym"), is_shown, "{edit}");
    }
}

#[test]
fn a_refusal_of_consent_sets_the_mark_or_is_asked_about() {
    let laptop = Laptop::start();
    for (name, headings, cells, added, is_shown) in [
        ("Ana Ruiz", "No consent", "X", 1, false),
        ("Chen Wei", "No consent to share (Y/N)", "yes", 1, false),
        ("Hana Sato", "No consent (yes/no)", "yes", 1, false),
        ("Jill Brown", "Consent,Share", "yes,no", 0, false),
        ("Lea Dubois", "Consent,Consent to share with family", "yes,no", 0, false),
        ("Omar Said", "Consent (yes/no)", "yes", 1, true),
    ] {
        let report = give(&laptop, "rosters", format!("place,name,age,{headings}\nGym,{name},40,{cells}\n"));
        assert_eq!((&report["added"], laptop.kiosk(name).contains("Gym")), (&json!(added), is_shown), "{headings}");
    }
}

#[test]
fn a_row_that_is_left_out_still_protects_its_person() {
    let laptop = Laptop::start();
    for (subject, name, cells) in [
        ("rosters", "Lucia Ferreira", "40,#N/A,safe"),
        ("rosters", "Hana Sato", "40,3,popped out"),
        ("rosters", "Jill Brown", "41,3,safe"),
        ("people", "Omar Said", "#REF!,3,safe"),
    ] {
        import(&laptop, subject, &format!("place,name,age,bed,status\nGym,{name},40,3,safe\n"));
        laptop.clear_imports();
        let file = format!("place,name,age,bed,status,do not disclose\nGym,{name},{cells},yes\n");
        let plan = give(&laptop, &format!("{subject}?dry_run=true"), &file);
        assert!(plan["remarks"].to_string().contains("is marked") && laptop.kiosk(name).contains("Gym"), "{plan}");
        assert_eq!(import(&laptop, subject, &file).1, [2]);
        laptop.clear_imports();
        assert!(!laptop.kiosk(name).contains("Gym"), "{name}");
    }
}

#[test]
fn strangers_whose_rows_share_a_short_digest_are_two_guests() {
    let laptop = Laptop::start();
    for row in ["H62,Mohammed Gabunali Pedodupe,30", "H261,Mohammed Nurikifi Vutedaga,30"] {
        assert_eq!(import(&laptop, "rosters", &format!("place,name,age\n{row}\n")).0, json!([1, 0, 0]));
    }
}

#[test]
fn a_list_with_long_row_numbers_is_numbered_afresh_without_adding_anybody() {
    let laptop = Laptop::start();
    for (heading, first, added) in [("No", 10_000, 0), ("ID", 9_999, 0), ("ID", 20_000, 2)] {
        let list = |[a, b]: [&str; 2]| {
            let rows = format!("{first},{a},30,missing,P{first}\n{},{b},30,missing,P{first}\n", first + 1);
            import(&laptop, "people", &format!("{heading},name,age,status,place\n{rows}")).0
        };
        assert_eq!(list(["Ana Ruiz", "Bo Lind"])[0], 2);
        assert_eq!(list(["Bo Lind", "Ana Ruiz"])[0], added, "{heading} {first}");
    }
}

#[test]
fn a_lone_title_is_no_person_and_a_bed_with_a_slash_is_no_error() {
    let laptop = Laptop::start();
    let list = "name,age,place\nNorth bank,,\nAna Ruiz,30,Quay\nBo Lind,31,Ford\n";
    assert_eq!(give(&laptop, "people?status=missing", list)["bad_rows"][0]["line"], 2);
    let list = "name,age\nLi Wei,30\nOmar Said,\nJill Brown,31\nPage 1 of 2,\n";
    let report = give(&laptop, "people?status=missing", list);
    assert_eq!([&report["added"], &report["bad_rows"][0]["line"]], [3, 5]);
    import(&laptop, "rosters", "place,name,bed\nGym,Ana Ruiz,#A/B\n");
    assert_eq!(exported(&laptop, "rosters", "Gym", &["bed"]), ["#A/B"]);
}

#[test]
fn a_lone_title_in_a_narrow_list_is_asked_about() {
    let laptop = Laptop::start();
    for (list, lines) in [
        ("name\nNORTH BANK\nAna Ruiz\nBo Lind\nLi Wei\nOld mill ward:\nJill Brown\n", [2, 6]),
        (
            "name,age\nOmar Said,50\nIvo Marku,\nWomen and children,\nHana Sato,31\nGround floor,\nKofi Mensah,40\n",
            [4, 6],
        ),
    ] {
        let report = give(&laptop, "people?status=missing", list);
        let bad = Vec::from_iter(report["bad_rows"].as_array().unwrap().iter().map(|row| row["line"].clone()));
        assert!(bad == lines && report["added"] == 4, "{report}");
    }
    assert_eq!(give(&laptop, "people?status=missing", "name\nOLGA PETROVA\nCHEN WEI\nAMY HALL\n")["added"], 3);
}

#[test]
#[should_panic(expected = "the title is a person")]
fn known_bug_a_title_that_is_written_like_the_names_beside_it_is_no_person() {
    let laptop = Laptop::start();
    give(&laptop, "people?status=missing", "name\nHarper Crossing\nAna Ruiz\nBo Lind\nJill Banks\n");
    assert_eq!(laptop.hits("Ana Ruiz"), 1);
    assert_eq!(laptop.hits("Harper Crossing"), 0, "the title is a person");
}

#[test]
fn narrowing_finds_a_departed_guest_behind_hundreds_of_namesakes() {
    let laptop = Laptop::start();
    import(&laptop, "rosters", "place,name,age,left\nOld mill,Maria Garcia,81,yes\n");
    let namesakes: String = (0..650).map(|nth| format!("H{nth},Maria Garcia,30\n")).collect();
    import(&laptop, "rosters", &format!("place,name,age\n{namesakes}"));
    assert!(found(&laptop, "Maria Garcia&age=81").contains("Old mill"));
}

#[test]
fn a_plan_that_no_longer_holds_is_shown_again_and_not_imported() {
    let (laptop, file) = (Laptop::start(), "place,item,quantity\nGym,Rice,100\n");
    let import_as = |check: &serde_json::Value| {
        give(&laptop, &format!("supplies?replace=true&shown={}", check["plan"].as_str().unwrap()), file)
    };
    let first = give(&laptop, "supplies?replace=true&dry_run=true", file);
    laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Rice", "quantity": 7 }));
    let second = import_as(&first);
    assert!(second["stopped"].is_string() && second["changed"] == 1, "{second}");
    assert_eq!(exported(&laptop, "supplies", "Gym", &["quantity"]), ["7"]);
    import_as(&second);
    assert_eq!(exported(&laptop, "supplies", "Gym", &["quantity"]), ["100"]);
}

#[test]
fn a_death_that_an_earlier_release_imported_is_still_one() {
    let laptop = Laptop::start();
    let guest = json!({ "place": "Gym", "guest/1": "Ivo Marku", "of/1/notes/status": "status: Deceased - drowned" });
    laptop.edit(laptop.create(Kind::Roster, guest), json!({ "unset": ["guest/1"] }));
    assert!(found(&laptop, "Ivo Marku").contains("Dead"));
}
