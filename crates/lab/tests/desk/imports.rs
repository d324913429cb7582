//! Importing sheets through the desk and the command line. The rules for each row are tested in the desk's own crate.

use floodline_api::Kind;
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::exchange::import;
use crate::laptop::Laptop;
use crate::sheets::{ago, check_out, counts, go_back_to_the_copy, id_of, left_out, rows};
use crate::until;

/// Whether the command succeeds, and all that it says.
pub fn run(laptop: &Laptop, subject: &str, text: &str, options: &[&str]) -> (bool, String) {
    let output = laptop.run(&[&["import", subject, &laptop.file("import", text)], options].concat());
    (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())
}

#[track_caller]
fn says(laptop: &Laptop, subject: &str, text: &str, options: &[&str], expected: &[&str]) {
    let (is_clean, said) = run(laptop, subject, text, options);
    assert!(is_clean && expected.iter().all(|part| said.contains(part)), "{said}");
}

const UNCLEAR: &str = "Site,Name,Full name,Sexo,Diet\nGym,Tom,Rosa Quintero,M,vegan\n";

#[test]
fn the_command_line_prints_the_plan_and_writes_nothing_until_its_questions_are_answered() {
    let laptop = Laptop::start();
    let (is_clean, said) = run(&laptop, "rosters", UNCLEAR, &[]);
    assert!(
        !is_clean && said.contains("Name, Full name") && said.contains("--column") && said.contains("--m-is"),
        "{said}"
    );
    let answers = ["--column", "name=Full name", "--m-is", "female", "--dry-run"];
    let plan =
        ["column 3, Full name: name", "column 5, Diet: kept as a note", "Rosa Quintero, f, at Gym (North)", "1 new"];
    says(&laptop, "rosters", UNCLEAR, &answers, &plan);
    assert!(rows(&laptop, "rosters", &["name"]).is_empty());
    says(&laptop, "rosters", UNCLEAR, &answers[..4], &plan);
    assert_eq!(rows(&laptop, "rosters", &["name", "sex", "notes"]), ["Rosa Quintero|f|Diet: vegan; Name: Tom"]);
    assert!(laptop.record(id_of(&laptop, "Rosa Quintero")).text().contains("Notes Diet: vegan"));
}

#[test]
fn the_desk_shows_the_plan_and_lets_a_person_correct_it() {
    let laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::laptop());
    desk.go(&format!("{}/exchange", laptop.url));
    desk.press("Rosters");
    desk.fill(&[("File", &laptop.file("guests.csv", UNCLEAR))]);
    desk.press("Check it only");
    desk.sees("The file can be read in more than one way");
    let choose = |name: &str, value: &str| {
        let select = format!("const select = document.querySelector('select[name=\"{name}\"]');");
        desk.run(&format!(
            "{select} select.value = '{value}'; select.dispatchEvent(new Event('change', {{ bubbles: true }}));"
        ));
    };
    choose("column.name", "3");
    desk.sees("kept as notes: Name, Diet");
    choose("m_is", "female");
    desk.sees("Rosa Quintero, f, at Gym (North)");
    assert!(rows(&laptop, "rosters", &["name"]).is_empty());
    desk.press("Import as shown");
    desk.sees("Imported New 1");
    assert_eq!(rows(&laptop, "rosters", &["name", "sex"]), ["Rosa Quintero|f"]);
}

#[test]
fn a_phone_and_a_laptop_judge_a_stocktake_alike() {
    let (mut laptop, mut phone) = Laptop::with_a_phone_that_it_has_not_met();
    laptop.set_clock_ahead(-7200);
    let supplies = ["Water", "Rice"].map(|item| {
        let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": item, "quantity": 100 }));
        laptop.edit(supply, json!({ "add": { "quantity": -30 } }));
        laptop.edit(supply, json!({ "set": { "notes": format!("Shelf of {item}") } }));
        (item, supply)
    });
    laptop.set_clock_ahead(0);
    phone.start_again_near(&laptop);
    until("the phone lists the supplies", || {
        String::from_utf8_lossy(&phone.run(&["export", "supplies"]).stdout).contains("Shelf of Rice")
    });
    for (device, (item, supply)) in [&phone, &laptop].into_iter().zip(supplies) {
        let steps: [(_, _, &[_], &[_]); 3] = [
            (68, ago(3600, "%FT%TZ"), &[], &[68]),
            (98, String::new(), &[], &[68, 98]),
            (50, String::new(), &["--replace"], &[50]),
        ];
        for (count, date, options, shown) in steps {
            let sheet = format!("place,item,quantity,updated\nGym,{item},{count},{date}\n");
            says(device, "supplies", &sheet, options, &["1 changed"]);
            let mut counts = device.values(supply, "quantity");
            counts.sort_by_key(Value::as_i64);
            assert_eq!(counts, shown, "{item}");
        }
    }
}

#[test]
fn a_guest_who_has_left_is_checked_in_again_only_at_a_persons_word() {
    let laptop = Laptop::start();
    let sheet = "place,id,name,age,bed\nGym,17,Mariam Hadad,34,4\n";
    counts(&laptop, "rosters", sheet);
    let exported = laptop.says(&["export", "rosters"]);
    check_out(&laptop, "Mariam Hadad");
    for file in [sheet, &exported] {
        assert_eq!(counts(&laptop, "rosters", file), json!([0, 0, 1]));
        assert_eq!(left_out(&laptop, "rosters", &file.replace("Hadad", "Haddad")).len(), 1);
    }

    laptop.create(Kind::Roster, json!({ "place": "Mill", "guest/1": { "name": "Sam Lee", "sex": "m", "bed": 1 } }));
    check_out(&laptop, "Sam Lee");
    let list = "place,name,sex,bed\nMill,Sam Lee,f,7\nMill,Sam Lee,m,1\n";
    assert_eq!(import(&laptop, "rosters", list), (json!([1, 0, 0]), vec![3.into()]));
    assert_eq!(rows(&laptop, "rosters", &["name", "sex"]), ["Sam Lee|f"]);
    says(&laptop, "rosters", list, &["--namesakes", "new"], &["1 new, 0 changed, 1 already here"]);
    assert_eq!(counts(&laptop, "rosters", list), json!([0, 0, 2]));
}

#[test]
fn a_list_checks_out_those_whom_it_says_have_left() {
    let laptop = Laptop::start();
    let list = |ana: &str| {
        format!(
            "place,name,age,Check-out date\nGym,Ana Ruiz,34,{ana}\nGym,Bo Chen,50,17/03/2026\nGym,Li Na,60,2999-01-01\n"
        )
    };
    assert_eq!(counts(&laptop, "rosters", &list("")), json!([3, 0, 0]));
    assert_eq!(rows(&laptop, "rosters", &["name"]), ["Ana Ruiz", "Li Na"]);
    assert_eq!(left_out(&laptop, "rosters", &list("soon")), [2]);
    assert_eq!(counts(&laptop, "rosters", &list("18/03/2026")), json!([0, 1, 2]));
    for earlier in [list("18/03/2026"), list("")] {
        assert_eq!(counts(&laptop, "rosters", &earlier), json!([0, 0, 3]));
    }
    assert_eq!(rows(&laptop, "rosters", &["name"]), ["Li Na"]);
    assert!(!laptop.kiosk("Bo Chen").contains("Gym"));
}

#[test]
fn a_shelter_whose_records_are_lost_for_good_loads_its_own_exports_at_a_persons_word() {
    let mut laptop = Laptop::start();
    laptop.copy_store(false);
    laptop.start_again();
    counts(&laptop, "supplies", "place,item,quantity\nGym,Water,100\n");
    counts(&laptop, "rosters", "place,name\nGym,Ana Ruiz\n");
    let files = ["supplies", "rosters"].map(|subject| (subject, laptop.says(&["export", subject])));
    go_back_to_the_copy(&mut laptop);
    for (subject, file) in &files {
        assert_eq!(left_out(&laptop, subject, file), [3]);
        says(&laptop, subject, file, &["--replace"], &["1 new"]);
        assert_eq!(counts(&laptop, subject, file), json!([0, 0, 1]));
    }
}

#[test]
fn another_fleet_keeps_camps_apart_and_the_other_account_of_a_dispute() {
    let ((north, mut south), there) = (Laptop::two_camps(), Laptop::start());
    counts(&south, "supplies", "place,item,quantity\nGym,Oil,77\n");
    let roster = north.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Lina Haddad", "age": 41 } }));
    north.edit(roster, json!({ "set": { "guest/1": { "name": "Lina Haddad", "age": 14 } }, "seen": [] }));
    let supply = north.create(Kind::Supply, json!({ "place": "Gym", "item": "Oil", "quantity": 5 }));
    north.edit(supply, json!({ "set": { "quantity": 9 }, "seen": [] }));
    south.exchange_with(&north);
    for subject in ["rosters", "supplies"] {
        let file = north.says(&["export", subject]);
        assert_eq!(counts(&north, subject, &file).as_array().unwrap()[..2], [0, 0]);
        counts(&there, subject, &file);
        assert_eq!(counts(&there, subject, &file).as_array().unwrap()[..2], [0, 0]);
    }
    assert_eq!(rows(&there, "supplies", &["camp", "quantity", "notes"]), ["North|5|disputed: 9", "South|77|"]);
    assert!(there.kiosk("Lina Haddad").contains("Lina Haddad Ask at the desk"));

    north.edit(roster, json!({ "set": { "guest/1": { "name": "Lina Haddad", "age": 41 } } }));
    north.edit(supply, json!({ "set": { "quantity": 5 } }));
    for (subject, column, settled) in [("rosters", "age", "41|"), ("supplies", "quantity", "5|")] {
        assert_eq!(counts(&there, subject, &north.says(&["export", subject]))[1], 1);
        assert_eq!(rows(&there, subject, &[column, "notes"])[0], settled);
    }
}

#[test]
fn a_file_that_two_shelters_import_while_apart_is_listed_once() {
    let (north, mut south) = Laptop::two_camps();
    let files = [
        ("rosters", "camp,place,name,age\nHill,School,Ana Ruiz,34\nHill,School,Bo Chen,50\n"),
        ("supplies", "camp,place,item,quantity\nHill,School,Water,500\nHill,School,Rice,20\n"),
    ];
    for (subject, file) in files {
        assert_eq!([&north, &south].map(|it| counts(it, subject, file)), [json!([2, 0, 0]), json!([2, 0, 0])]);
    }
    check_out(&south, "Bo Chen");
    let water = rows(&south, "supplies", &["quantity", "id"])[1].strip_prefix("500|").unwrap().parse().unwrap();
    south.edit(water, json!({ "add": { "quantity": -30 } }));
    south.exchange_with(&north);
    for laptop in [&north, &south] {
        for (subject, file) in files {
            assert_eq!(counts(laptop, subject, file), json!([0, 0, 2]));
        }
        assert_eq!(rows(laptop, "rosters", &["name"]), ["Ana Ruiz"]);
        assert_eq!(rows(laptop, "supplies", &["quantity"]), ["20", "470"]);
        let stock = laptop.page("/supplies").text();
        assert!(
            stock.matches("Rice").count() == 1 && stock.matches("Water").count() == 1 && stock.contains("470"),
            "{stock}"
        );
        assert!(laptop.kiosk("Ana Ruiz").matches("School").count() == 1 && !laptop.kiosk("Bo Chen").contains("School"));
    }
}

#[test]
fn two_camps_that_load_one_allocation_while_apart_each_have_their_stock() {
    let (north, mut south) = Laptop::two_camps();
    let file = "place,item,quantity\nSchool,Rice,20\n";
    assert_eq!([&north, &south].map(|it| counts(it, "supplies", file)), [json!([1, 0, 0]), json!([1, 0, 0])]);
    south.exchange_with(&north);
    for laptop in [&north, &south] {
        assert_eq!(counts(laptop, "supplies", file), json!([0, 0, 1]));
        assert_eq!(rows(laptop, "supplies", &["quantity"]), ["20", "20"]);
        assert_eq!(laptop.page("/supplies").text().matches("Rice").count(), 2);
    }
}

#[test]
fn the_kiosk_gives_the_check_in_date_of_an_imported_guest() {
    let (laptop, _) = Laptop::two_camps();
    let date = crate::sheets::ago(3 * 86_400 + 3600, "%Y-%m-%dT%H:%M:%SZ");
    counts(&laptop, "rosters", &format!("place,name,age,Check-in date\nSchool,Ana Ruiz,34,{date}\n"));
    let answer = laptop.kiosk("Ana Ruiz");
    assert!(answer.contains("3 days ago"), "{answer}");
}

#[test]
fn a_hall_of_guests_takes_few_writes_and_a_file_that_was_cut_short_is_completed() {
    let laptop = Laptop::start();
    let hall = |guests: usize| {
        format!(
            "place,name,age,bed\n{}",
            (0..guests).map(|n| format!("Hall,Guest Number{n},40,{n}\n")).collect::<String>()
        )
    };
    assert_eq!(counts(&laptop, "rosters", &hall(700)), json!([700, 0, 0]));
    assert_eq!(counts(&laptop, "rosters", &hall(2000)), json!([1300, 0, 700]));
    let ids = rows(&laptop, "rosters", &["id"]);
    let roster: Value =
        serde_json::from_str(&laptop.says(&["read", ids[0].split('.').next().unwrap(), "--json"])).unwrap();
    assert_eq!(ids.len(), 2000);
    assert!(roster["version"]["updates"].as_u64().unwrap() < 40, "{}", roster["version"]);
}

#[test]
fn an_import_that_is_killed_is_finished_by_importing_the_file_again() {
    const ITEMS: usize = 6000;
    let mut laptop = Laptop::start();
    let stock: String = (0..ITEMS).map(|n| format!("Hall {},Item {n},{n}\n", n % 7)).collect();
    let stock = format!("place,item,quantity\n{stock}");
    std::thread::scope(|scope| {
        scope.spawn(|| run(&laptop, "supplies", &stock, &[]));
        until("some rows have been written", || {
            let progress: Value =
                serde_json::from_reader(laptop.client().download("/exchange/progress").unwrap()).unwrap();
            progress["added"].as_u64() > Some(0)
        });
        laptop.signal("KILL");
    });
    laptop.start_again();
    assert!(counts(&laptop, "supplies", &stock)[2].as_u64() > Some(0));
    let mut expected: Vec<_> = (0..ITEMS).map(|n| format!("Item {n}|{n}")).collect();
    expected.sort();
    assert_eq!(rows(&laptop, "supplies", &["item", "quantity"]), expected);
}

#[test]
fn an_age_in_another_scripts_digits_is_read_in_a_sheet_and_in_a_form() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name,age\nGym,Sita Rai,३४\n");
    laptop
        .page("/sighting")
        .send("/sighting", &[("name", "Hari Thapa"), ("age", "٣٤"), ("status", "alive"), ("place", "Gym")]);
    assert!(["Sita Rai", "Hari Thapa"].iter().all(|name| laptop.kiosk(name).contains("34 years old")));
}

#[test]
fn a_list_that_asks_for_a_guest_to_be_withheld_keeps_them_off_the_kiosk() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name,age\nGym,Wilma Hartog,44\n");
    let list = "place,name,age,Do not share,Consent to share\n\
                Gym,Wilma Hartog,44,yes,\nGym,Rosa Quintero,33,,No\nGym,Tom Arden,30,no,yes\n";
    assert_eq!(counts(&laptop, "rosters", list), json!([2, 1, 0]));
    assert_eq!(counts(&laptop, "rosters", list), json!([0, 0, 3]));
    let is_shown = ["Wilma Hartog", "Rosa Quintero", "Tom Arden"].map(|name| laptop.kiosk(name).contains("Gym"));
    assert_eq!(is_shown, [false, false, true]);
}

#[test]
fn a_person_whose_row_is_renumbered_or_has_other_details_is_not_reported_again() {
    let laptop = Laptop::start();
    let list = |number: u32, phone: u32| {
        format!("No,Name,Age,Status,Place,Phone\n{number},Tom Arden,30,Missing,Quay,{phone}\n")
    };
    for (file, expected) in
        [(list(1, 555), [1, 0, 0]), (list(2, 555), [0, 0, 1]), (list(2, 777), [0, 1, 0]), (list(3, 777), [0, 0, 1])]
    {
        assert_eq!(counts(&laptop, "people", &file), json!(expected), "{file}");
    }
    let exported = laptop.says(&["export", "people"]);
    assert_eq!((laptop.hits("Tom Arden"), exported.matches("<pfif:person>").count()), (1, 1));

    for row in [
        "Unknown,40,dead,red shirt",
        "Unknown,40,dead,blue coat",
        "Mohammed Ali,,missing,",
        "Mohammed Ali,,missing,tall",
    ] {
        assert_eq!(
            counts(&laptop, "people", &format!("Name,Age,Status,Description\n{row}\n")),
            json!([1, 0, 0]),
            "{row}"
        );
    }
}

#[test]
fn a_sheet_of_people_makes_one_report_or_sighting_of_each_row() {
    let laptop = Laptop::start();
    let sheet = "First name,Last name,Age,Status,Last seen location,Date last seen,Contact,Confidential\n\
                 Ana,Ruiz,34,Missing,Mill road,2026-03-01,Tent 4,\nBo,Chen,50,Safe,Stadium,2 Mar 2026,,no\n\
                 Li,Na,60,Found,Weir,,,\nRosa,Quintero,33,Injured,Safe house,,,yes\nTom,Vega,41,,,,,\n";
    assert_eq!(import(&laptop, "people", sheet), (json!([3, 0, 0]), vec![4.into(), 6.into()]));
    let (_, said) = run(&laptop, "people", &sheet.replace(',', ";"), &["--status", "missing"]);
    assert!(said.contains("1 new, 0 changed, 3 already here"), "{said}");
    let missing = laptop.page("/missing").text();
    assert!(missing.contains("Ana Ruiz") && missing.contains("Tom Vega") && !missing.contains("Bo Chen"), "{missing}");
    assert!(laptop.kiosk("Bo Chen").contains("Stadium") && !laptop.kiosk("Rosa Quintero").contains("Safe house"));

    laptop.clear_imports();
    let (exported, there) = (laptop.says(&["export", "people"]), Laptop::start());
    assert_eq!(counts(&laptop, "people", &exported).as_array().unwrap()[..2], [0, 0]);
    counts(&there, "people", &exported);
    there.clear_imports();
    assert!(exported.contains("Mill road") && exported.contains("Tent 4"), "{exported}");
    assert!(there.kiosk("Bo Chen").contains("Stadium") && there.page("/missing").text().contains("Ana Ruiz"));
}

#[test]
fn person_finders_csv_is_read_as_pfif_whether_its_notes_are_in_the_same_file_or_not() {
    let people = "person_record_id,source_date,full_name,age,author_name\n\
                  example.org/1,2026-03-01T12:00:00Z,\"Ana Ruiz\nPosy Okafor\",34,Tom\nexample.org/2,2026-03-01T12:00:00Z,Bo Chen,50,Tom\n";
    let notes = "note_record_id,person_record_id,source_date,status,last_known_location,text\n\
                 example.org/n1,example.org/1,2026-03-02T12:00:00Z,believed_alive,Stadium,Seen\n";
    let joined = "person_record_id,person_source_date,person_full_name,person_age,note_record_id,note_source_date,note_status,note_last_known_location\n\
                  example.org/1,2026-03-01T12:00:00Z,\"Ana Ruiz\nPosy Okafor\",34,example.org/n1,2026-03-02T12:00:00Z,believed_alive,Stadium\n\
                  example.org/2,2026-03-01T12:00:00Z,Bo Chen,50,,,,\n";
    for files in [&[people, notes][..], &[joined]] {
        let laptop = Laptop::start();
        for added in [3, 0] {
            assert_eq!(
                files.iter().map(|file| counts(&laptop, "people", file)[0].as_u64().unwrap()).sum::<u64>(),
                added
            );
        }
        let missing = laptop.page("/missing").text();
        assert!(missing.contains("Bo Chen") && !missing.contains("Ana Ruiz"), "{missing}");
        assert!(laptop.kiosk("Ana Ruiz").contains("Stadium") && laptop.hits("Posy Okafor") == 1);
    }
}

#[test]
fn a_guest_from_an_old_dated_list_is_not_shown_as_seen_just_now() {
    let laptop = Laptop::start();
    import(&laptop, "rosters", "place,name,age,updated\nGym,Ana Ruiz,38,2024-03-01\n");
    let kiosk = laptop.kiosk("Ana Ruiz");
    assert!(kiosk.contains("Gym (North)"), "{kiosk}");
    assert!(kiosk.contains("2024-03-01") || kiosk.contains("days ago"), "an old row is shown as today's news");
}

#[test]
fn two_camps_that_import_one_allocation_each_keep_their_stock() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        import(laptop, "supplies", "place,item,quantity\nGym,Rice,100\n");
    }
    north.exchange_with(&south);
    let page = north.page("/supplies").text();
    assert!(page.contains("Rice 100"), "{page}");
    assert!(page.contains("Gym (North)") && page.contains("Gym (South)"), "one camp's stock is hidden");
}

#[test]
fn a_heading_over_two_columns_loses_no_part_of_a_name() {
    let laptop = Laptop::start();
    import(&laptop, "rosters", "Shelter,Name,,Age\n,First,Last,\nGym,Per,Dahl,30\n");
    let export = laptop.says(&["export", "rosters"]);
    assert!(!export.contains("Per") || export.contains("Per Dahl"), "a guest is checked in without their surname");
}
