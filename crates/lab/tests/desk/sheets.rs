//! Rosters and supplies as CSV: no row is lost, no two guests become one, and importing again undoes nothing.

use std::fs::File;
use std::time::{Duration, SystemTime};

use floodline_api::{EntryId, Kind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::until;

/// New, changed and already here, for a file with no bad rows.
#[track_caller]
fn counts(laptop: &Laptop, subject: &str, text: &str) -> Value {
    let (counts, bad) = import(laptop, subject, text);
    assert_eq!(bad, [] as [Value; 0]);
    counts
}

/// The lines that an import leaves out, which makes the command fail.
fn left_out(laptop: &Laptop, subject: &str, text: &str) -> Vec<Value> {
    import(laptop, subject, text).1
}

/// Some columns of an export's rows, joined by `|`, in alphabetical order. No cell may have a comma.
fn rows(laptop: &Laptop, subject: &str, columns: &[&str]) -> Vec<String> {
    let file = laptop.says(&["export", subject]).replace(['"', '\u{feff}'], "");
    let table: Vec<Vec<_>> = file.lines().map(|line| line.split(',').collect()).collect();
    let position = |column: &&str| table[0].iter().position(|heading| heading == column).unwrap();
    let cells = |row: &Vec<&str>| columns.iter().map(|column| row[position(column)]).collect::<Vec<_>>().join("|");
    let mut rows: Vec<_> = table[2..].iter().map(cells).collect();
    rows.sort();
    rows
}

fn id_of(laptop: &Laptop, name: &str) -> String {
    let rows = rows(laptop, "rosters", &["name", "id"]);
    rows.iter().find_map(|row| row.strip_prefix(&format!("{name}|"))).unwrap().into()
}

fn check_out(laptop: &Laptop, name: &str) {
    let id = id_of(laptop, name);
    laptop.page(&format!("/rosters/{}", id.split('.').next().unwrap())).send(&format!("{id}/check-out"), &[]);
}

fn correct(laptop: &Laptop, name: &str, typed: &[(&str, &str)]) {
    laptop.page(&format!("/records/{}/edit", id_of(laptop, name))).send("/edit", typed);
}

#[test]
fn namesakes_stay_two_guests_and_an_id_follows_its_own_guest() {
    let laptop = Laptop::start();
    let load = |rows: &str| counts(&laptop, "rosters", &format!("id,place,name,bed\n{rows}"));
    assert_eq!(load("R-3,Gym,Maria Garcia,3\nR-4,Gym,Helen Brant,4\n"), json!([2, 0, 0]));
    assert_eq!(load("R-9,Gym,Maria Garcia,40\n"), json!([1, 0, 0]));
    assert_eq!(load("R-3,Gym,Maria Garcia,5\nR-4,Gym,Helen Brandt,4\n"), json!([0, 2, 0]));
    // Another list, which is numbered from the start again.
    assert_eq!(load("R-3,Gym,Kwame Mensah,6\n"), json!([1, 0, 0]));
    let expected = ["Helen Brandt|4", "Kwame Mensah|6", "Maria Garcia|40", "Maria Garcia|5"];
    assert_eq!(rows(&laptop, "rosters", &["name", "bed"]), expected);

    // With no ids, a namesake who is added above a guest does not take that guest's place.
    assert_eq!(counts(&laptop, "rosters", "place,name,bed\nMill,Li Na,1\n"), json!([1, 0, 0]));
    let first = id_of(&laptop, "Li Na");
    assert_eq!(counts(&laptop, "rosters", "place,name,bed\nMill,Li Na,2\nMill,Li Na,1\n"), json!([1, 0, 1]));
    assert!(rows(&laptop, "rosters", &["id", "bed"]).contains(&format!("{first}|1")));
    // Another bed is a move in a new version of the list, and a namesake in a list of its own.
    assert_eq!(counts(&laptop, "rosters", "place,name,bed\nMill,Li Na,7\nMill,Li Na,1\n"), json!([0, 1, 1]));
    assert_eq!(counts(&laptop, "rosters", "place,name,bed\nMill,Li Na,40\n"), json!([1, 0, 0]));
}

#[test]
fn a_row_that_is_copied_in_an_export_and_filled_in_again_is_another_guest_or_supply() {
    let laptop = Laptop::start();
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34 } }));
    let exported = laptop.says(&["export", "rosters"]);
    let row = exported.lines().last().unwrap();
    let (twin, stranger) = (row.replace("Ana Ruiz", "Anna Ruiz"), row.replace("Ana Ruiz", "Tomas Keller"));
    let edited = exported.replace(row, &format!("{twin}\n{stranger}\n{row}"));
    assert_eq!(counts(&laptop, "rosters", &edited), json!([2, 0, 1]));
    assert_eq!(counts(&laptop, "rosters", &edited), json!([0, 0, 3]));
    assert_eq!(rows(&laptop, "rosters", &["name"]), ["Ana Ruiz", "Anna Ruiz", "Tomas Keller"]);

    laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Rice", "quantity": 200 }));
    let edited = laptop.says(&["export", "supplies"]).replace("\"Rice\",200", "Beans,7");
    assert_eq!(counts(&laptop, "supplies", &edited), json!([1, 0, 0]));
    assert_eq!(rows(&laptop, "supplies", &["item", "quantity"]), ["Beans|7", "Rice|200"]);
}

#[test]
fn importing_again_changes_only_what_has_changed_in_the_file() {
    let laptop = Laptop::start();
    let guests = "place,name,age,bed\nGym,Ana Ruiz,34,1\nGym,Helen Brant,17,2\n";
    assert_eq!(counts(&laptop, "rosters", guests), json!([2, 0, 0]));
    let exported = laptop.says(&["export", "rosters"]);
    correct(&laptop, "Helen Brant", &[("name", "Helen Brandt"), ("age", "71")]);
    check_out(&laptop, "Ana Ruiz");
    for file in [guests, &exported] {
        assert_eq!(counts(&laptop, "rosters", file), json!([0, 0, 2]));
    }
    assert_eq!(counts(&laptop, "rosters", &guests.replace("17,2", "17,8")), json!([0, 1, 1]));
    assert_eq!(rows(&laptop, "rosters", &["name", "age", "bed", "disputed"]), ["Helen Brandt|71|8|"]);

    // Where the desk and the file have changed the same cell, neither is dropped.
    correct(&laptop, "Helen Brandt", &[("bed", "desk")]);
    assert_eq!(counts(&laptop, "rosters", &guests.replace("17,2", "17,file")), json!([0, 1, 1]));
    let page = laptop.record(id_of(&laptop, "Helen Brandt")).text();
    assert!(page.contains("Bed: desk") && page.contains("Bed: file"), "{page}");

    let stock = "place,item,quantity\nGym,Water,500\n";
    assert_eq!(counts(&laptop, "supplies", stock), json!([1, 0, 0]));
    let exported = laptop.says(&["export", "supplies"]);
    laptop.page("/supplies").send("name=\"way\"", &[("way", "out"), ("amount", "30")]);
    for file in [stock, &exported] {
        assert_eq!(counts(&laptop, "supplies", file), json!([0, 0, 1]));
    }
    assert_eq!(rows(&laptop, "supplies", &["quantity"]), ["470"]);
    assert_eq!(counts(&laptop, "supplies", "place,item,quantity,updated\nGym,Water,500,Friday\n"), json!([0, 1, 0]));
}

/// The reasons of an import's remarks.
fn remarks(laptop: &Laptop, subject: &str, text: &str) -> String {
    let report = laptop.says(&["import", subject, &laptop.file("import", text), "--json"]);
    serde_json::from_str::<Value>(&report).unwrap()["remarks"].to_string()
}

#[test]
fn an_export_can_be_edited_again_and_a_cell_that_is_put_back_is_never_ignored() {
    let laptop = Laptop::start();
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 14 } }));
    laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Insulin", "quantity": 14 }));
    for (subject, column) in [("rosters", "age"), ("supplies", "quantity")] {
        let exported = laptop.says(&["export", subject]);
        for typed in [41, 42] {
            let edited = exported.replace(",14,", &format!(",{typed},"));
            assert_eq!(counts(&laptop, subject, &edited), json!([0, 1, 0]));
            assert_eq!(counts(&laptop, subject, &edited), json!([0, 0, 1]));
            assert_eq!(rows(&laptop, subject, &[column, "disputed"]), [format!("{typed}|")]);
        }
        // This is either a correction or the untouched export, so the row is named, and the command fails.
        assert_eq!(left_out(&laptop, subject, &exported), [3]);
    }
    assert_eq!(rows(&laptop, "supplies", &["quantity", "disputed"]), ["42|"]);
    let guest = &rows(&laptop, "rosters", &["age", "disputed"])[0];
    assert!(guest.contains("42") && guest.contains("14"), "{guest}");
    let kiosk = laptop.kiosk("Ana Ruiz");
    assert!(kiosk.contains("Ask at the desk") && !kiosk.contains("Gym"), "{kiosk}");

    let fresh = laptop.says(&["export", "supplies"]).replace(",42,", ",14,");
    assert_eq!(counts(&laptop, "supplies", &fresh), json!([0, 1, 0]));
    assert_eq!(rows(&laptop, "supplies", &["quantity", "disputed"]), ["14|"]);
}

#[test]
fn a_file_that_keeps_another_of_the_last_ones_changes_can_put_a_cell_back() {
    for (subject, column, sheet) in [
        ("rosters", "bed", "place,name,age,bed\nGym,Ana Ruiz,34,11\nGym,Li Na,50,22\n"),
        ("supplies", "quantity", "place,item,quantity\nGym,Oil,11\nGym,Rice,22\n"),
    ] {
        for is_export in [false, true] {
            let laptop = Laptop::start();
            counts(&laptop, subject, sheet);
            let first = if is_export { laptop.says(&["export", subject]) } else { sheet.into() };
            let third = first.replace(",22", ",88");
            let second = third.replace(",11", ",77");
            assert_eq!(counts(&laptop, subject, &second), json!([0, 2, 0]));
            assert_eq!(left_out(&laptop, subject, &first).len(), 2);
            assert_eq!(counts(&laptop, subject, &third), json!([0, 1, 1]));
            for older in [&first, &second, &first, &second] {
                assert_eq!(left_out(&laptop, subject, older).len(), 1);
                assert_eq!(rows(&laptop, subject, &[column, "disputed"]), ["11|", "88|"]);
            }
        }
    }
}

#[test]
fn an_older_roster_sheet_changes_nobody_and_adds_nobody() {
    let laptop = Laptop::start();
    let older = "place,name,age,bed,medical\nGym,Ana Ruiz,41,1,\nGym,Li Na,,2,\nGym,Bo Chen,60,3,\n";
    counts(&laptop, "rosters", &older.replace("Bo Chen,60,3,\n", "Bo Chen,60,3,\nGym,Tomas Keller,9,4,\n"));
    correct(&laptop, "Ana Ruiz", &[("age", "44")]);
    let later = "place,name,age,bed,medical\nGym,Ana Ruiz,44,1,\nGym,Li Na,,7,\nGym,Bo Chen,60,3,insulin\n";
    assert_eq!(counts(&laptop, "rosters", later), json!([0, 2, 1]));
    let before = laptop.says(&["export", "rosters"]);
    assert_eq!(import(&laptop, "rosters", older), (json!([0, 0, 0]), vec![2.into(), 3.into(), 4.into()]));
    assert_eq!(laptop.says(&["export", "rosters"]), before);
}

#[test]
fn a_sheet_that_is_imported_again_does_not_settle_a_count_that_it_never_saw() {
    let laptop = Laptop::start();
    let sheet = "place,item,quantity\nGym,Insulin,480\n";
    counts(&laptop, "supplies", sheet);
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    laptop.edit(supply, json!({ "set": { "quantity": 12 }, "seen": [] }));
    assert_eq!(left_out(&laptop, "supplies", sheet), [2]);
    assert_eq!(laptop.values(supply, "quantity"), [480, 12]);
    counts(&laptop, "supplies", "place,item,quantity,updated\nGym,Insulin,480,Friday\n");
    assert_eq!(laptop.values(supply, "quantity"), [480]);
}

#[test]
fn an_edited_export_keeps_a_count_that_the_desk_has_made_since() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Insulin", "quantity": 500 }));
    let exported = laptop.says(&["export", "supplies"]);
    laptop.edit(supply, json!({ "set": { "quantity": 12 } }));
    for typed in [480, 480, 470] {
        counts(&laptop, "supplies", &exported.replace(",500,", &format!(",{typed},")));
        let mut values = laptop.values(supply, "quantity");
        values.sort_by_key(Value::as_i64);
        assert_eq!(values, [12, typed]);
    }
    // An export that shows both counts settles them.
    let shown = format!(",{},", rows(&laptop, "supplies", &["quantity"])[0]);
    counts(&laptop, "supplies", &laptop.says(&["export", "supplies"]).replace(&format!("\"{shown}\"\""), "\",9,\"\""));
    assert_eq!(laptop.values(supply, "quantity"), [9]);
}

#[test]
fn a_sheet_is_known_again_after_an_edited_export() {
    let laptop = Laptop::start();
    let (guests, stock) = ("place,name,age,bed\nGym,Ana Ruiz,41,3\n", "place,item,quantity\nGym,Insulin,500\n");
    counts(&laptop, "rosters", guests);
    counts(&laptop, "supplies", stock);
    correct(&laptop, "Ana Ruiz", &[("age", "14")]);
    counts(&laptop, "rosters", &laptop.says(&["export", "rosters"]).replace(",3,", ",5,"));
    counts(&laptop, "supplies", &laptop.says(&["export", "supplies"]).replace(",500,", ",12,"));
    assert_eq!(counts(&laptop, "rosters", guests), json!([0, 0, 1]));
    assert_eq!(counts(&laptop, "supplies", stock), json!([0, 0, 1]));
    assert_eq!(rows(&laptop, "rosters", &["age", "bed"]), ["14|5"]);
    assert_eq!(rows(&laptop, "supplies", &["quantity"]), ["12"]);
}

#[test]
fn an_older_stocktake_leaves_a_later_one_unless_that_is_dated_in_the_future() {
    let laptop = Laptop::start();
    let sheets = [
        ("500,2024-03-04", "500"),
        ("30,2024-03-05 15:00", "30"),
        ("500,2024-03-04", "30"),
        ("40,2024-03-05T09:00:00Z", "30"),
        ("25,2024-03-05", "25"),
        ("20,2924-03-06", "20"),
        ("10,2024-03-07", "10"),
    ];
    for (row, count) in sheets {
        counts(&laptop, "supplies", &format!("place,item,quantity,updated\nGym,Insulin,{row}\n"));
        assert_eq!(rows(&laptop, "supplies", &["quantity"]), [count], "{row}");
    }
}

#[test]
fn a_sheet_is_known_again_after_its_place_has_been_renamed() {
    let laptop = Laptop::start();
    let sheets =
        [("rosters", "place,name,age\nGim,Ana Ruiz,41\n"), ("supplies", "place,item,quantity\nGim,Insulin,500\n")];
    for (subject, sheet) in sheets {
        counts(&laptop, subject, sheet);
        let id: EntryId = rows(&laptop, subject, &["id"])[0].parse().unwrap();
        laptop.edit(id.record, json!({ "set": { "place": "Gym" } }));
        assert_eq!(counts(&laptop, subject, sheet), json!([0, 0, 1]));
        assert_eq!(rows(&laptop, subject, &["place"]), ["Gym"]);
    }
}

#[test]
fn a_list_changes_only_the_notes_from_its_own_columns() {
    let laptop = Laptop::start();
    let lists = [
        ("medical", "insulin; asthma", "medical: insulin; asthma"),
        ("phone", "", "medical: insulin; asthma"),
        ("notes", "Deaf", "Deaf; medical: insulin; asthma"),
        ("phone", "555", "Deaf; medical: insulin; asthma; phone: 555"),
        ("medical", "insulin; asthma", "Deaf; medical: insulin; asthma; phone: 555"),
        ("medical", "", "Deaf; phone: 555"),
        ("notes", "Hears well", "Hears well; phone: 555"),
    ];
    for (heading, cell, notes) in lists {
        counts(&laptop, "rosters", &format!("place,name,age,{heading}\nGym,Ana Ruiz,41,{cell}\n"));
        assert_eq!(rows(&laptop, "rosters", &["notes"]), [notes], "{heading}: {cell}");
    }
}

#[test]
fn odd_cells_and_unknown_columns_stay_with_their_guest() {
    let laptop = Laptop::start();
    let guests = "place,name,age,sex,medical needs\nGym,Ana Ruiz,?,W,insulin\nGym,Li Na,34.0,f,\n";
    assert_eq!(counts(&laptop, "rosters", guests), json!([2, 0, 0]));
    let expected = ["Ana Ruiz|?||medical needs: insulin; sex: W", "Li Na|34|f|"];
    assert_eq!(rows(&laptop, "rosters", &["name", "age", "sex", "notes"]), expected);
    assert!(laptop.record(id_of(&laptop, "Ana Ruiz")).text().contains("Notes medical needs: insulin"));
}

#[test]
fn a_stocktake_finds_its_stock_with_no_unit_and_counts_it_once() {
    let laptop = Laptop::start();
    laptop.create(Kind::Supply, json!({ "place": "Depot", "item": "Water", "quantity": 500, "unit": "litres" }));
    let file = "place,item,quantity\nDepot,Water,420\nDepot,water,5\nDepot,Oil,1\nDepot,Oil,2\n";
    assert_eq!(import(&laptop, "supplies", file), (json!([1, 1, 0]), vec![3.into(), 5.into()]));
    assert_eq!(rows(&laptop, "supplies", &["item", "quantity", "unit"]), ["Oil|1|", "Water|420|litres"]);
}

#[test]
fn counts_that_differ_are_both_exported_and_a_stocktake_settles_them() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Depot", "item": "Insulin", "quantity": 480 }));
    laptop.edit(supply, json!({ "set": { "quantity": 12 }, "seen": [] }));
    let [first, other] = &laptop.values(supply, "quantity")[..] else { panic!() };
    assert_eq!(rows(&laptop, "supplies", &["quantity", "disputed"]), [format!("{first}|{other}")]);
    assert_eq!(counts(&laptop, "supplies", &laptop.says(&["export", "supplies"])), json!([0, 0, 1]));
    let recount = format!("place,item,quantity\nDepot,Insulin,{first}\n");
    assert_eq!(counts(&laptop, "supplies", &recount), json!([0, 1, 0]));
    assert_eq!(laptop.values(supply, "quantity"), std::slice::from_ref(first));
}

#[test]
fn a_place_of_the_same_name_in_another_camp_is_left_alone_and_the_same_file_adds_nothing_there() {
    let (north, mut south) = Laptop::two_camps();
    let (guests, stock) = ("place,name,age,bed\nSchool,Ana Ruiz,34,3\n", "place,item,quantity\nSchool,Water,500\n");
    counts(&north, "supplies", stock);
    counts(&north, "rosters", guests);
    south.meet(&north);
    until("the import has reached the other camp", || south.hits("Ana Ruiz") == 1);
    assert_eq!(counts(&south, "rosters", guests), json!([0, 0, 1]));
    assert_eq!(counts(&south, "supplies", stock), json!([0, 0, 1]));
    assert_eq!(counts(&south, "rosters", &guests.replace(",3\n", ",90\n")), json!([1, 0, 0]));
    assert_eq!(counts(&south, "supplies", &stock.replace("500", "40")), json!([1, 0, 0]));
    assert_eq!(rows(&south, "rosters", &["bed"]), ["3", "90"]);
    assert_eq!(rows(&south, "supplies", &["quantity"]), ["40", "500"]);
}

#[test]
fn a_phone_whose_laptop_stops_answering_gives_no_short_export() {
    let (laptop, phone) = Laptop::with_phone();
    counts(&laptop, "supplies", "place,item,quantity\nGym,Water,5\n");
    counts(&laptop, "rosters", "place,name\nGym,Ana Ruiz\n");
    until("the phone exports the guest", || {
        phone.run(&["export", "rosters"]).status.success() && phone.hits("Ana Ruiz") == 1
    });
    laptop.signal("STOP");
    let exports = ["supplies", "rosters"].map(|subject| phone.run(&["export", subject]));
    laptop.signal("CONT");
    for (export, row) in exports.iter().zip(["Water", "Ana Ruiz"]) {
        assert!(!export.status.success() || String::from_utf8_lossy(&export.stdout).contains(row), "{export:?}");
    }
}

#[test]
fn imports_and_exports_keep_the_session_so_an_old_disk_is_noticed() {
    let mut laptop = Laptop::start();
    laptop.copy_store(false);
    laptop.start_again();
    counts(&laptop, "rosters", "place,name\nGym,Ana Ruiz\n");
    laptop.copy_store(true);
    laptop.start_again();
    for command in [["export", "supplies"], ["export", "people"], ["search", "Ana Ruiz"]] {
        let output = laptop.run(&command);
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    }
}

/// Plays a random history at one desk, and takes its exports to another fleet.
#[test]
fn random_histories_give_each_guest_and_stock_the_same_details_in_another_fleet() {
    const NAMES: [&str; 4] = ["Ana Ruiz", "Anna Ruiz", "=Li Na", "Tomas Keller"];
    for seed in 0..4 {
        let (here, there, mut dice) = (Laptop::start(), Laptop::start(), ChaCha8Rng::seed_from_u64(seed));
        let rosters = ["Gym", "Mill"].map(|place| here.create(Kind::Roster, json!({ "place": place })));
        let supplies = ["Water", "Rice"]
            .map(|item| here.create(Kind::Supply, json!({ "place": "Gym", "item": item, "quantity": 99 })));
        for step in 1..=30 {
            let (pick, guest) = (dice.gen_range(0..2), dice.gen_range(0..NAMES.len() * 2));
            let age = [json!(34), json!("18 months"), Value::Null][dice.gen_range(0..3)].clone();
            let details = json!({ "name": NAMES[guest / 2], "age": age, "bed": dice.gen_range(1..4) });
            here.edit(rosters[pick], json!({ "set": { format!("guest/{guest}"): details } }));
            here.edit(supplies[pick], json!({ "add": { "quantity": dice.gen_range(1..9) } }));
            if step % 6 != 0 {
                continue;
            }
            for (subject, columns) in
                [("rosters", ["place", "name", "age", "bed"]), ("supplies", ["place", "item", "quantity", "unit"])]
            {
                let exported = here.says(&["export", subject]);
                counts(&there, subject, &exported);
                assert_eq!(rows(&here, subject, &columns), rows(&there, subject, &columns), "seed {seed}, step {step}");
                for laptop in [&here, &there] {
                    assert_eq!(
                        counts(laptop, subject, &exported).as_array().unwrap()[..2],
                        [0, 0],
                        "seed {seed}, step {step}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_guest_who_was_imported_with_no_digests_is_known_again() {
    let laptop = Laptop::start();
    let guests = "place,name,age,bed\nGym,Ana Ruiz,34,1\nGym,Helen Brant,17,2\n";
    counts(&laptop, "rosters", guests);
    for name in ["Ana Ruiz", "Helen Brant"] {
        let id: EntryId = id_of(&laptop, name).parse().unwrap();
        laptop.edit(id.record, json!({ "unset": [id.mark("imported")] }));
    }
    correct(&laptop, "Helen Brant", &[("name", "Helen Keller"), ("age", "71")]);
    check_out(&laptop, "Ana Ruiz");
    assert_eq!(counts(&laptop, "rosters", guests), json!([0, 0, 2]));
    assert_eq!(rows(&laptop, "rosters", &["name", "age"]), ["Helen Keller|71"]);
}

#[test]
#[should_panic(expected = "the old stocktake has undone a hand-out")]
fn known_bug_a_fresh_copy_of_a_sheet_from_before_the_upgrade_replaces_later_changes_once() {
    let laptop = Laptop::start();
    // As an earlier release imported it, with no digests.
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Water", "quantity": 500 }));
    laptop.edit(supply, json!({ "add": { "quantity": -30 } }));
    assert!(remarks(&laptop, "supplies", "place,item,quantity\nGym,Water,500\n").contains("which was 470"));
    assert_eq!(laptop.values(supply, "quantity"), [470], "the old stocktake has undone a hand-out");
}

#[test]
#[should_panic(expected = "the old stocktake has replaced a recount")]
fn known_bug_a_fresh_copy_of_a_stocktake_from_before_the_upgrade_replaces_a_recount_once() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Water", "quantity": 500 }));
    laptop.edit(supply, json!({ "set": { "quantity": 12 } }));
    assert!(remarks(&laptop, "supplies", "place,item,quantity\nGym,Water,500\n").contains("which was 12"));
    assert_eq!(laptop.values(supply, "quantity"), [12], "the old stocktake has replaced a recount");
}

#[test]
fn a_roster_sheet_from_before_the_upgrade_undoes_no_move_and_no_check_out() {
    let laptop = Laptop::start();
    let guests = "place,name,age,bed\nGym,Ana Ruiz,34,1\nGym,Helen Brant,71,2\n";
    counts(&laptop, "rosters", guests);
    // An earlier release left no marks, at an import or at a check-out.
    let [ana, helen] = ["Ana Ruiz", "Helen Brant"].map(|it| id_of(&laptop, it).parse::<EntryId>().unwrap());
    let moved = json!({ helen.guest_field().unwrap(): { "name": "Helen Brant", "age": 71, "bed": "desk" } });
    let unset = [ana.mark("imported"), helen.mark("imported"), ana.guest_field().unwrap()];
    laptop.edit(ana.record, json!({ "set": moved, "unset": unset }));
    assert_eq!(counts(&laptop, "rosters", guests), json!([0, 1, 1]));
    assert_eq!(rows(&laptop, "rosters", &["name", "bed"]), ["Helen Brant|desk"]);
    assert!(laptop.record(helen).text().contains("Bed: 2"));
}

#[test]
fn a_second_copy_of_an_export_keeps_the_edits_of_the_first() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name,age,bed\nGym,Ana Ruiz,34,1\nGym,Li Na,50,2\n");
    let exported = laptop.says(&["export", "rosters"]);
    counts(&laptop, "rosters", &exported.replace(",1,", ",7,"));
    for _ in 0..2 {
        assert_eq!(left_out(&laptop, "rosters", &exported.replace(",2,", ",8,")).len(), 1);
    }
    assert_eq!(rows(&laptop, "rosters", &["bed"]), ["7", "8"], "the older copy has undone an edit");
}

#[test]
fn an_older_sheet_with_no_date_leaves_a_later_one() {
    let laptop = Laptop::start();
    for (count, bad) in [(500, 0), (30, 0), (500, 1)] {
        assert_eq!(left_out(&laptop, "supplies", &format!("place,item,quantity\nGym,Insulin,{count}\n")).len(), bad);
    }
    assert_eq!(
        laptop.values(rows(&laptop, "supplies", &["id"])[0].parse().unwrap(), "quantity"),
        [30],
        "the older sheet has undone a later one"
    );
}

/// A guest's bed is changed from 1 to 7 in an export, and back at the desk. Gives an export from after that.
fn export_after_a_move_and_back(laptop: &Laptop) -> String {
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34, "bed": 1 } }));
    let moved = laptop.says(&["export", "rosters"]).replace(",1,", ",7,");
    assert_eq!(counts(laptop, "rosters", &moved), json!([0, 1, 0]));
    correct(laptop, "Ana Ruiz", &[("bed", "1")]);
    assert_eq!(rows(laptop, "rosters", &["bed"]), ["1"]);
    laptop.says(&["export", "rosters"])
}

#[test]
fn an_edit_that_the_desk_has_undone_can_be_made_again_in_a_fresh_export() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", &export_after_a_move_and_back(&laptop).replace(",1,", ",7,"));
    assert_eq!(rows(&laptop, "rosters", &["bed"]), ["7"], "the edit of a fresh export was ignored");
}

#[test]
fn a_fresh_export_makes_no_dispute_after_the_desk_has_undone_an_edit() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", &export_after_a_move_and_back(&laptop).replace(",1,", ",8,"));
    assert_eq!(rows(&laptop, "rosters", &["bed", "disputed"]), ["8|"], "the edit of a fresh export is in dispute");
}

#[test]
fn notes_that_are_edited_in_an_export_keep_later_ones() {
    let laptop = Laptop::start();
    let fields = json!({ "place": "Gym", "item": "Insulin", "quantity": 50, "notes": "top shelf" });
    let supply = laptop.create(Kind::Supply, fields);
    let exported = laptop.says(&["export", "supplies"]);
    laptop.edit(supply, json!({ "set": { "notes": "recalled" } }));
    assert_eq!(counts(&laptop, "supplies", &exported.replace("top shelf", "fridge")), json!([0, 1, 0]));
    let notes = json!(laptop.values(supply, "notes")).to_string();
    assert!(notes.contains("recalled"), "the export has erased a note that it never had: {notes}");
}

#[test]
fn a_note_with_no_heading_outlives_the_one_before_it() {
    let laptop = Laptop::start();
    let sheet = "place,item,quantity,batch\nGym,Insulin,50,A1\n";
    counts(&laptop, "supplies", sheet);
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    laptop.edit(supply, json!({ "set": { "notes": "batch: A1; keep cold" } }));
    assert_eq!(counts(&laptop, "supplies", &sheet.replace("A1", "B2")), json!([0, 1, 0]));
    let notes = json!(laptop.values(supply, "notes")).to_string();
    assert!(notes.contains("keep cold"), "the sheet has erased a note that was not from its columns: {notes}");
}

#[test]
fn an_older_sheet_of_the_same_day_leaves_a_later_one() {
    let laptop = Laptop::start();
    for (count, bad) in [(500, 0), (30, 0), (500, 1)] {
        let sheet = format!("place,item,quantity,updated\nGym,Insulin,{count},2024-03-05\n");
        assert_eq!(left_out(&laptop, "supplies", &sheet).len(), bad);
    }
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    assert!(laptop.values(supply, "quantity").contains(&json!(30)), "the morning's sheet has undone the evening's");
}

#[test]
fn a_sheet_that_is_dated_before_the_desks_count_keeps_it() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Insulin", "quantity": 30 }));
    counts(&laptop, "supplies", "place,item,quantity,updated\nGym,Insulin,500,2024-03-05\n");
    assert!(laptop.values(supply, "quantity").contains(&json!(30)), "an old stocktake has replaced the desk's count");
}

#[test]
fn an_edited_export_is_known_again_after_another() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Insulin", "quantity": 50 }));
    let first = laptop.says(&["export", "supplies"]).replace(",50,", ",40,");
    assert_eq!(counts(&laptop, "supplies", &first), json!([0, 1, 0]));
    let second = laptop.says(&["export", "supplies"]).replace(",40,", ",30,");
    assert_eq!(counts(&laptop, "supplies", &second), json!([0, 1, 0]));
    counts(&laptop, "supplies", &first);
    assert_eq!(laptop.values(supply, "quantity"), [30], "a file that was imported already has made a dispute");
}

#[test]
fn a_count_that_the_desk_has_undone_can_be_made_again_in_a_fresh_export() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Insulin", "quantity": 50 }));
    for typed in [40, 40, 30] {
        let edited = laptop.says(&["export", "supplies"]).replace(",50,", &format!(",{typed},"));
        assert_eq!(counts(&laptop, "supplies", &edited), json!([0, 1, 0]));
        assert_eq!(counts(&laptop, "supplies", &edited), json!([0, 0, 1]));
        assert_eq!(laptop.values(supply, "quantity"), [typed]);
        laptop.edit(supply, json!({ "set": { "quantity": 50 } }));
    }
}

#[test]
fn an_export_replaces_the_notes_that_it_had_and_adds_to_any_others() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name,age,notes\nGym,Ana Ruiz,34,first note\n");
    counts(&laptop, "supplies", "place,item,quantity,notes\nGym,Insulin,50,first note\n");
    for subject in ["rosters", "supplies"] {
        let exported = laptop.says(&["export", subject]);
        counts(&laptop, subject, &exported.replace("first note", "second note"));
        assert_eq!(rows(&laptop, subject, &["notes"]), ["second note"]);

        let id: EntryId = rows(&laptop, subject, &["id"])[0].parse().unwrap();
        let field = if id.guest.is_some() { id.mark("notes") } else { "notes".into() };
        laptop.edit(id.record, json!({ "set": { field: "from the desk" } }));
        let edited = exported.replace("first note", "third note");
        assert!(remarks(&laptop, subject, &edited).contains("The notes here have changed"));
        assert_eq!(counts(&laptop, subject, &edited), json!([0, 0, 1]));
        assert_eq!(rows(&laptop, subject, &["notes"]), ["from the desk; third note"]);
    }
}

#[test]
fn a_dispute_with_an_older_sheet_is_made_once_and_a_later_sheet_settles_it() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Insulin", "quantity": 30 }));
    let sheet = "place,item,quantity,updated\nGym,Insulin,500,2024-03-05\n";
    assert!(remarks(&laptop, "supplies", sheet).contains("Both counts are kept"));
    assert_eq!(counts(&laptop, "supplies", sheet), json!([0, 0, 1]));
    assert_eq!(laptop.values(supply, "quantity").len(), 2);
    counts(&laptop, "supplies", &sheet.replace("500,2024", "28,2924"));
    assert_eq!(laptop.values(supply, "quantity"), [28]);
}

#[test]
fn a_sheet_that_is_dated_before_a_hand_out_keeps_it() {
    let laptop = Laptop::start();
    counts(&laptop, "supplies", "place,item,quantity,updated\nGym,Water,100,2024-03-01\n");
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
    for _ in 0..2 {
        counts(&laptop, "supplies", "place,item,quantity,updated\nGym,Water,95,2024-03-04\n");
        assert_eq!(laptop.values(supply, "quantity"), [40, 95]);
    }
}

#[test]
fn an_export_that_comes_ahead_of_its_records_makes_no_second_ones() {
    let (north, mut south) = Laptop::two_camps();
    counts(&north, "supplies", "place,item,quantity\nGym,Water,100\n");
    counts(&north, "rosters", "place,name\nGym,Ana Ruiz\n");
    let files = ["supplies", "rosters"].map(|subject| (subject, north.says(&["export", subject])));
    for (subject, file) in &files {
        assert_eq!(import(&south, subject, file), (json!([0, 0, 0]), vec![3.into()]));
    }
    south.meet(&north);
    until("the records have reached the other camp", || south.hits("Ana Ruiz") == 1);
    for (subject, file) in &files {
        assert_eq!(counts(&south, subject, file), json!([0, 0, 1]));
    }
}

#[test]
fn a_sheet_takes_away_only_the_notes_that_it_brought() {
    let laptop = Laptop::start();
    for (subject, heads, row) in
        [("rosters", "place,name", "Gym,Ana Ruiz"), ("supplies", "place,item,quantity", "Gym,Oil,5")]
    {
        let load = |more: &str, cells: &str| counts(&laptop, subject, &format!("{heads},{more}\n{row},{cells}\n"));
        let edit =
            |from: &str, to: &str| counts(&laptop, subject, &laptop.says(&["export", subject]).replace(from, to));
        let notes = || rows(&laptop, subject, &["notes"]).remove(0);
        load("notes,risk,code", ",none,A1");
        edit("risk: none", "Urgent; risk: high");
        load("notes,risk,code", ",none,B2");
        assert_eq!(notes(), "Urgent; risk: high; code: B2");
        load("zone", "east");
        assert_eq!(load("notes,risk,code", ",none,B2"), json!([0, 0, 1]));
        // Where both have changed one note, both stay.
        load("notes,risk,code", ",low,B2");
        assert_eq!(notes(), "Urgent; code: B2; zone: east; risk: high; risk: low");
        assert_eq!(edit(&notes(), ""), json!([0, 1, 0]));
        assert_eq!(notes(), "");
    }
}

#[test]
fn a_row_for_a_guest_who_has_not_arrived_is_left_out() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name\nGym,Ana Ruiz\n");
    let id = id_of(&laptop, "Ana Ruiz");
    let of_another = laptop.says(&["export", "rosters"]).replace(&id, &format!("{id}0"));
    assert_eq!(left_out(&laptop, "rosters", &of_another), [3]);
}

#[test]
fn another_fleets_earlier_export_leaves_a_later_one_though_it_was_never_imported() {
    let (here, there) = (Laptop::start(), Laptop::start());
    counts(&here, "rosters", "place,name,age,bed\nGym,Ana Ruiz,34,1\nGym,Li Na,50,2\n");
    let earlier = here.says(&["export", "rosters"]);
    correct(&here, "Ana Ruiz", &[("bed", "7")]);
    counts(&there, "rosters", &here.says(&["export", "rosters"]));
    assert_eq!(left_out(&there, "rosters", &earlier).len(), 1);
    assert_eq!(rows(&there, "rosters", &["bed"]), ["2", "7"]);
}

#[test]
#[should_panic(expected = "the skipped version has undone a later one")]
fn known_bug_a_fresh_copy_of_a_version_that_was_skipped_undoes_a_later_one() {
    let laptop = Laptop::start();
    let versions =
        ["Gym,Ana Ruiz,34,1\n", "Gym,Ana Ruiz,34,1\nGym,Bo Chen,40,3\n", "Gym,Ana Ruiz,34,2\nGym,Bo Chen,40,3\n"];
    for version in [0, 2, 1] {
        import(&laptop, "rosters", &format!("place,name,age,bed\n{}", versions[version]));
    }
    assert_eq!(rows(&laptop, "rosters", &["bed"]), ["2", "3"], "the skipped version has undone a later one");
}

#[test]
fn ordinary_stocktakes_load_though_a_count_comes_round_again() {
    let laptop = Laptop::start();
    let oil = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Oil", "quantity": 50 }));
    laptop.edit(oil, json!({ "add": { "quantity": -30 } }));
    let sheet = |day: usize, count| format!("place,item,quantity\nGym,Oil,{count}\nGym,Water,{}\n", 900 - day);
    for (day, count) in [50, 0, 40, 0, 0, 40].into_iter().enumerate() {
        counts(&laptop, "supplies", &sheet(day, count));
        assert_eq!(laptop.values(oil, "quantity"), [count]);
    }
    assert_eq!(left_out(&laptop, "supplies", &sheet(1, 0)), [2, 3]);

    // A sheet that agrees with the hand-outs has taken them into account.
    laptop.edit(oil, json!({ "add": { "quantity": -5 } }));
    for row in ["35,2024-03-02", "30,2024-03-03"] {
        counts(&laptop, "supplies", &format!("place,item,quantity,updated\nGym,Oil,{row}\n"));
    }
    assert_eq!(laptop.values(oil, "quantity"), [30]);
}

#[test]
fn a_shelter_that_has_lost_its_records_loads_its_own_exports() {
    let mut laptop = Laptop::start();
    laptop.copy_store(false);
    laptop.start_again();
    counts(&laptop, "supplies", "place,item,quantity\nGym,Water,100\n");
    counts(&laptop, "rosters", "place,name\nGym,Ana Ruiz\n");
    let files = ["supplies", "rosters"].map(|subject| (subject, laptop.says(&["export", subject])));
    laptop.copy_store(true);
    laptop.start_again();
    laptop.says(&["--new-session", "search", "Ana"]);
    for (subject, file) in &files {
        assert_eq!(counts(&laptop, subject, file), json!([1, 0, 0]));
    }
}

#[test]
fn a_sheet_replaces_its_own_notes_whatever_they_look_like_and_marks_those_of_unknown_source() {
    let laptop = Laptop::start();
    for cell in ["Warning: contaminated", "Tested", "Note: boil", ""] {
        counts(&laptop, "supplies", &format!("place,item,quantity,notes\nGym,Water,100,{cell}\n"));
        assert_eq!(rows(&laptop, "supplies", &["notes"]), [cell]);
    }

    let load =
        |heading: &str, cell: &str| counts(&laptop, "rosters", &format!("place,name,{heading}\nGym,Ana Ruiz,{cell}\n"));
    load("medical", "10 units");
    load("diet", "none");
    // An earlier release kept only the digests of the last row.
    let id: EntryId = id_of(&laptop, "Ana Ruiz").parse().unwrap();
    let digests = &laptop.values(id.record, &id.mark("imported"))[0][0];
    laptop.edit(id.record, json!({ "set": { id.mark("imported"): [digests] }, "unset": [id.mark("imported/notes")] }));
    load("medical", "20 units");
    load("diet", "halal");
    // The diet is shown to be a sheet's by its digest. The dose may as well be the staff's.
    assert_eq!(rows(&laptop, "rosters", &["notes"]), ["earlier: medical: 10 units; medical: 20 units; diet: halal"]);
}

#[test]
fn a_note_is_cleared_though_the_last_sheet_was_blank_in_other_columns() {
    let laptop = Laptop::start();
    for (subject, heads, row) in
        [("rosters", "place,name", "Gym,Ana Ruiz"), ("supplies", "place,item,quantity", "Gym,Oil,5")]
    {
        for (heading, cell, notes) in [("risk", "high", "risk: high"), ("zone", "", "risk: high"), ("risk", "", "")] {
            counts(&laptop, subject, &format!("{heads},{heading}\n{row},{cell}\n"));
            assert_eq!(rows(&laptop, subject, &["notes"]), [notes], "{subject}");
        }
    }
}

/// Ana's notes after a sheet with that cell, and then a list of beds whose own column of notes is blank.
fn notes_after_a_list_of_beds(cell: &str) -> Vec<String> {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", &format!("place,name,age,notes\nGym,Ana Ruiz,34,{cell}\n"));
    counts(&laptop, "rosters", "place,name,age,bed,notes\nGym,Ana Ruiz,34,4,\n");
    assert_eq!(rows(&laptop, "rosters", &["bed"]), ["4"]);
    rows(&laptop, "rosters", &["notes"])
}

#[test]
fn another_sheets_blank_column_of_notes_leaves_a_note_with_a_heading() {
    assert_eq!(notes_after_a_list_of_beds("Allergy: penicillin"), ["Allergy: penicillin"]);
}

#[test]
fn another_sheets_blank_column_of_notes_leaves_a_plain_note() {
    assert_eq!(notes_after_a_list_of_beds("Diabetic"), ["Diabetic"], "the list of beds has erased a note");
}

/// Whether a warning that staff added before the upgrade outlasts these sheets, each given as a last heading and cell.
fn keeps_a_warning_from_before_the_upgrade(sheets: &[(&str, &str)]) -> bool {
    let laptop = Laptop::start();
    let load = |(heading, cell): (&str, &str), count: usize| {
        counts(&laptop, "supplies", &format!("place,item,quantity,{heading}\nGym,Water,{count},{cell}\n"))
    };
    load(("notes", "Bottled"), 100);
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    // An earlier release kept only the digests of the last row.
    let digests = &laptop.values(supply, "imported")[0][0];
    let set = json!({ "imported": [digests], "notes": "Bottled; Warning: recalled" });
    laptop.edit(supply, json!({ "set": set, "unset": ["imported/notes"] }));
    for (count, &sheet) in sheets.iter().enumerate() {
        load(sheet, count);
    }
    let notes = rows(&laptop, "supplies", &["notes"]).remove(0);
    assert!(notes.contains("Warning: heavy"), "{notes}");
    notes.contains("Warning: recalled")
}

#[test]
fn a_note_that_is_typed_in_a_sheet_leaves_one_that_staff_added_before_the_upgrade() {
    let typed = ("notes", "Bottled; Warning: heavy");
    assert!(keeps_a_warning_from_before_the_upgrade(&[typed]));
    assert!(keeps_a_warning_from_before_the_upgrade(&[("zone", "east"), typed]));
}

#[test]
fn a_column_leaves_a_note_with_its_heading_that_staff_added_before_the_upgrade() {
    assert!(keeps_a_warning_from_before_the_upgrade(&[("Warning", "heavy")]), "the column has erased the staff's note");
}

#[test]
fn a_sheet_replaces_its_own_note_from_before_the_upgrade_while_it_drops_another() {
    let laptop = Laptop::start();
    let load = |cell: &str| counts(&laptop, "supplies", &format!("place,item,quantity,notes\nGym,Water,100,{cell}\n"));
    load("Status: safe to drink; Lot: 7");
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    let digests = &laptop.values(supply, "imported")[0][0];
    laptop.edit(supply, json!({ "set": { "imported": [digests] }, "unset": ["imported/notes"] }));
    load("Status: contaminated");
    let notes = rows(&laptop, "supplies", &["notes"]).remove(0);
    assert!(notes.contains("contaminated"), "{notes}");
    assert!(!notes.contains("safe to drink"), "the old note stands beside the new");
}

#[test]
fn a_sheet_clears_its_own_note_after_another_sheets_blank_column() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name,age,notes\nGym,Ana Ruiz,34,Isolate: measles\n");
    counts(&laptop, "rosters", "place,name,age,bed,notes\nGym,Ana Ruiz,34,4,\n");
    counts(&laptop, "rosters", "place,name,age,notes\nGym,Ana Ruiz,34,\n");
    assert!(rows(&laptop, "rosters", &["notes"]) == [""], "the cleared note is still there");
}

#[test]
fn each_sheet_changes_its_own_plain_notes_and_no_others() {
    let laptop = Laptop::start();
    for (subject, heads, row) in
        [("rosters", "place,name", "Gym,Ana Ruiz"), ("supplies", "place,item,quantity", "Gym,Oil,5")]
    {
        let first = |cell: &str| format!("{heads},notes\n{row},{cell}\n");
        let second = |cell: &str| format!("{heads},zone,notes\n{row},,{cell}\n");
        counts(&laptop, subject, &first("Keep dry"));
        assert!(remarks(&laptop, subject, &format!("{heads},aisle,notes\n{row},,\n")).contains("Keep dry"));
        for (sheet, notes) in [
            (second("By the door"), "Keep dry; By the door"),
            (first("Keep dry"), "Keep dry; By the door"),
            (first("Keep cool"), "By the door; Keep cool"),
            (second(""), "Keep cool"),
            (second(""), "Keep cool"),
            // A sheet that has gained a column takes over the notes that it repeats.
            (format!("{heads},code,notes\n{row},,Keep cool\n"), "Keep cool"),
            (format!("{heads},code,notes\n{row},,Keep cold\n"), "Keep cold"),
        ] {
            counts(&laptop, subject, &sheet);
            assert_eq!(rows(&laptop, subject, &["notes"]), [notes], "{sheet}");
        }
    }
}

#[test]
fn a_sheet_that_gains_dates_or_ids_marks_the_old_note_as_earlier_and_never_erases_it() {
    for (subject, heads, row) in
        [("rosters", "place,name", "Gym,Ana Ruiz"), ("supplies", "place,item,quantity", "Gym,Oil,5")]
    {
        for column in ["updated", "id"] {
            let laptop = Laptop::start();
            counts(&laptop, subject, &format!("{heads},notes\n{row},Keep apart\n"));
            for (cell, notes) in [("", "Keep apart"), ("May mix", "May mix; earlier: Keep apart")] {
                counts(&laptop, subject, &format!("{heads},notes,{column}\n{row},{cell},\n"));
                assert_eq!(rows(&laptop, subject, &["notes"]), [notes], "{subject}, {column}");
            }
        }
    }
}

#[test]
fn an_older_file_leaves_a_value_that_a_later_one_with_other_columns_has_set() {
    let laptop = Laptop::start();
    for (subject, column, heads, row) in [
        ("rosters", "bed", "place,name,age,bed", "Gym,Ana Ruiz,34"),
        ("supplies", "quantity", "place,item,quantity", "Gym,Oil"),
    ] {
        let load = |more: &str, cells: &str, hours| {
            left_out_of_an_old_file(&laptop, subject, &format!("{heads}{more}\n{row},{cells}\n"), hours)
        };
        // The second file only repeats the value, so it holds up nothing.
        let bad = [
            load("", "1", 20),
            load(",zone", "1,east", 2),
            load("", "2", 10),
            load(",code", "4,A", 1),
            load("", "3", 5),
        ];
        assert_eq!((bad, rows(&laptop, subject, &[column])), ([0, 0, 0, 0, 1], vec!["4".into()]), "{subject}");
    }
}

#[test]
#[should_panic(expected = "the old note stands beside the new")]
fn known_bug_a_sheet_that_gains_any_other_column_replaces_its_plain_note() {
    let laptop = Laptop::start();
    counts(&laptop, "supplies", "place,item,quantity,notes\nGym,Water,100,Safe to drink\n");
    counts(&laptop, "supplies", "place,item,quantity,notes,aisle\nGym,Water,90,Contaminated,\n");
    assert_eq!(rows(&laptop, "supplies", &["notes"]), ["Contaminated"], "the old note stands beside the new");
}

#[test]
fn a_plain_note_from_before_the_upgrade_is_marked_as_earlier_when_a_sheet_clears_it() {
    let laptop = Laptop::start();
    let sheet = |cell: &str| format!("place,item,quantity,notes\nGym,Water,100,{cell}\n");
    counts(&laptop, "supplies", &sheet("Safe to drink"));
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    let digests = &laptop.values(supply, "imported")[0][0];
    laptop.edit(supply, json!({ "set": { "imported": [digests] }, "unset": ["imported/notes"] }));
    assert!(remarks(&laptop, "supplies", &sheet("")).contains("not known to be this sheet's"));
    assert_eq!(rows(&laptop, "supplies", &["notes"]), ["earlier: Safe to drink"]);
}

#[test]
fn an_export_of_supplies_says_when_its_device_may_lack_records() {
    let mut laptop = Laptop::start();
    counts(&laptop, "supplies", "place,item,quantity\nGym,Water,100\n");
    laptop.kill();
    laptop.salvage();
    laptop.start_again();
    let output = laptop.run(&["--new-session", "export", "supplies"]);
    let file = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success() && file.contains("Water") && file.contains("may be incomplete"), "{output:?}");
}

/// The guests that a restored laptop lists after importing its own export, once its phone has brought back the original.
fn guests_after_a_restore(exports_before_meeting: bool) -> Vec<String> {
    let (mut laptop, mut phone) = Laptop::with_a_phone_that_it_has_not_met();
    laptop.copy_store(false);
    laptop.start_again();
    counts(&laptop, "rosters", "place,name\nGym,Ana Ruiz\n");
    let mut file = laptop.says(&["export", "rosters"]);
    phone.start_again_near(&laptop);
    until("the phone has the guest", || phone.hits("Ana Ruiz") == 1);
    phone.create(Kind::Roster, json!({ "place": "Mill", "guest/1": { "name": "Kwame Mensah" } }));
    until("the laptop has heard from the phone", || laptop.hits("Kwame Mensah") == 1);
    if !exports_before_meeting {
        file = laptop.says(&["export", "rosters"]);
    }
    phone.kill();
    go_back_to_the_copy(&mut laptop);
    import(&laptop, "rosters", &file);
    phone.start_again_near(&laptop);
    phone.create(Kind::Roster, json!({ "place": "Hall", "guest/1": { "name": "Tomas Keller" } }));
    until("the phone has brought its records back", || laptop.hits("Tomas Keller") == 1);
    rows(&laptop, "rosters", &["name"])
}

#[test]
fn a_restored_shelters_own_export_does_not_double_its_records_that_a_phone_has() {
    assert_eq!(guests_after_a_restore(false), ["Ana Ruiz", "Kwame Mensah", "Tomas Keller"]);
}

#[test]
#[should_panic(expected = "the guest is listed twice")]
fn known_bug_an_export_from_before_a_shelter_met_any_device_does_not_double_its_records() {
    let guests = guests_after_a_restore(true);
    assert!(guests.iter().filter(|name| *name == "Ana Ruiz").count() < 2, "the guest is listed twice");
}

/// The lines that are left out of a file which was last saved some hours ago.
fn left_out_of_an_old_file(laptop: &Laptop, subject: &str, text: &str, hours: u64) -> usize {
    let path = laptop.file("saved", text);
    let saved = SystemTime::now() - Duration::from_secs(hours * 3600);
    File::options().write(true).open(&path).unwrap().set_modified(saved).unwrap();
    let report: Value = serde_json::from_slice(&laptop.run(&["import", subject, &path, "--json"]).stdout).unwrap();
    report["bad_rows"].as_array().unwrap().len()
}

#[test]
fn a_sheet_that_was_saved_before_the_last_one_does_not_undo_it() {
    let laptop = Laptop::start();
    for (subject, column, sheet) in [
        ("rosters", "bed", "place,name,age,bed\nGym,Ana Ruiz,34,"),
        ("supplies", "quantity", "place,item,quantity\nGym,Oil,"),
    ] {
        for (typed, hours, bad, shown) in
            [(1, 9, 0, "1"), (3, 5, 0, "3"), (2, 7, 1, "3"), (4, 4, 0, "4"), (2, 0, 0, "2")]
        {
            assert_eq!(left_out_of_an_old_file(&laptop, subject, &format!("{sheet}{typed}\n"), hours), bad);
            assert_eq!(rows(&laptop, subject, &[column, "disputed"]), [format!("{shown}|")], "{subject}");
        }
    }
    // A sheet with other columns is another sheet, and not an older version.
    assert_eq!(left_out_of_an_old_file(&laptop, "rosters", "place,name,age,diet\nGym,Ana Ruiz,34,halal\n", 20), 0);
    assert_eq!(left_out_of_an_old_file(&laptop, "rosters", "place,name,age,diet\nGym,Ana Ruiz,34,vegan\n", 15), 0);
    assert_eq!(rows(&laptop, "rosters", &["notes"]), ["diet: vegan"]);
}

#[test]
fn a_stocktake_that_was_saved_before_a_hand_out_or_a_recount_keeps_it() {
    for (edit, count) in [(json!({ "add": { "quantity": -30 } }), 470), (json!({ "set": { "quantity": 12 } }), 12)] {
        let laptop = Laptop::start();
        // As an earlier release imported it, with no digests.
        let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Water", "quantity": 500 }));
        laptop.edit(supply, edit);
        for _ in 0..2 {
            assert_eq!(left_out_of_an_old_file(&laptop, "supplies", "place,item,quantity\nGym,Water,500\n", 3), 0);
            assert_eq!(laptop.values(supply, "quantity"), [count, 500]);
        }
    }
}

#[test]
fn a_stocktake_is_not_disputed_by_an_earlier_hand_out_when_another_field_has_changed_since() {
    let mut laptop = Laptop::start();
    laptop.set_clock_ahead(-7200);
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Water", "quantity": 100 }));
    laptop.edit(supply, json!({ "add": { "quantity": -30 } }));
    laptop.set_clock_ahead(0);
    laptop.edit(supply, json!({ "set": { "notes": "Top shelf" } }));
    left_out_of_an_old_file(&laptop, "supplies", "place,item,quantity\nGym,Water,68\n", 1);
    assert_eq!(laptop.values(supply, "quantity"), [68], "an earlier hand-out has made a dispute");
}

#[test]
fn a_hand_out_between_two_stocktakes_disputes_only_the_first_though_both_are_imported_later() {
    let mut laptop = Laptop::start();
    laptop.set_clock_ahead(-9 * 3600);
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Water", "quantity": 100 }));
    laptop.set_clock_ahead(-4 * 3600);
    laptop.edit(supply, json!({ "add": { "quantity": -30 }, "set": { "unit": "litres" } }));
    laptop.set_clock_ahead(0);
    for (count, hours, shown) in [(98, 6, vec![70, 98]), (68, 2, vec![68])] {
        left_out_of_an_old_file(&laptop, "supplies", &format!("place,item,quantity\nGym,Water,{count}\n"), hours);
        let mut counts = laptop.values(supply, "quantity");
        counts.sort_by_key(Value::as_i64);
        assert_eq!(counts, shown);
    }
}

#[test]
#[should_panic(expected = "an earlier hand-out has made a dispute")]
fn known_bug_a_stocktake_that_is_imported_on_a_phone_is_not_disputed_by_an_earlier_hand_out() {
    let (mut laptop, mut phone) = Laptop::with_a_phone_that_it_has_not_met();
    laptop.set_clock_ahead(-7200);
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Water", "quantity": 100 }));
    laptop.edit(supply, json!({ "add": { "quantity": -30 } }));
    laptop.set_clock_ahead(0);
    laptop.edit(supply, json!({ "set": { "notes": "Top shelf" } }));
    phone.start_again_near(&laptop);
    until("the phone lists the supply", || {
        String::from_utf8_lossy(&phone.run(&["export", "supplies"]).stdout).contains("Top shelf")
    });
    left_out_of_an_old_file(&phone, "supplies", "place,item,quantity\nGym,Water,68\n", 1);
    assert_eq!(phone.values(supply, "quantity"), [68], "an earlier hand-out has made a dispute");
}

#[test]
fn an_older_row_of_another_sheet_adds_its_notes_though_its_bed_is_left_out() {
    // The list of allergies was saved before the move, or since then with the bed that the guest has left.
    for hours in [5, 0] {
        let laptop = Laptop::start();
        let load = |sheet: &str, hours| left_out_of_an_old_file(&laptop, "rosters", sheet, hours);
        let beds = |bed: u32| format!("place,name,age,bed\nGym,Ana Ruiz,34,{bed}\n");
        let allergies = |bed: u32, to: &str| format!("place,name,age,bed,allergy\nGym,Ana Ruiz,34,{bed},{to}\n");
        let shown = || rows(&laptop, "rosters", &["bed", "notes", "disputed"]);
        assert_eq!([load(&beds(1), 9), load(&beds(2), 2)], [0, 0]);
        laptop.run(&["import", "rosters", &laptop.file("dry", &allergies(1, "nuts")), "--dry-run"]);
        assert_eq!(shown(), ["2||"]);
        for _ in 0..2 {
            assert_eq!(load(&allergies(1, "penicillin"), hours), 1);
            assert_eq!(shown(), ["2|allergy: penicillin|"]);
        }
        // A row that is left out replaces no note, and does not come between two versions of the list of beds.
        assert_eq!([load(&allergies(1, "none"), 7), load(&beds(3), 1)], [1, 0]);
        assert_eq!(shown(), ["3|allergy: penicillin|"]);
        assert_eq!(load(&allergies(3, "latex"), 0), 0);
        assert_eq!(shown(), ["3|allergy: latex|"]);
        // Nor does an earlier version bring back a note that its own sheet has cleared.
        assert_eq!([load(&allergies(3, ""), 0), load(&beds(4), 0), load(&allergies(1, "penicillin"), 5)], [0, 0, 1]);
        assert_eq!(shown(), ["4||"]);
    }
}

#[test]
#[should_panic(expected = "the later export has been left out")]
fn known_bug_an_export_after_the_upgrade_follows_one_that_a_fast_clock_dated_before_it() {
    let (mut here, there) = (Laptop::start(), Laptop::start());
    here.set_clock_ahead(7200);
    let person = here.create(Kind::Sighting, json!({ "name": "Li Na", "age": 50, "status": "alive", "place": "Mill" }));
    // An earlier release did not note the time of an export, so the store goes back to what it was before this one.
    here.copy_store(false);
    here.start_again();
    counts(&there, "people", &here.says(&["export", "people"]));
    go_back_to_the_copy(&mut here);

    here.set_clock_ahead(0);
    here.edit(person, json!({ "set": { "place": "Bakery" } }));
    let left_out = left_out(&there, "people", &here.says(&["export", "people"]));
    let has_moved = there.kiosk("Li Na").contains("Bakery");
    assert!(has_moved || !left_out.is_empty(), "nothing says that the move is missing");
    assert!(has_moved, "the later export has been left out");
}

#[test]
fn an_older_file_leaves_a_count_that_a_later_one_has_brought_back() {
    let laptop = Laptop::start();
    for (more, oil, rice, hours) in [("", 10, 1, 20), ("", 4, 2, 10), (",aisle", 10, 9, 1), ("", 2, 3, 5)] {
        let sheet = format!("place,item,quantity{more}\nGym,Oil,{oil}\nGym,Rice,{rice}\n");
        left_out_of_an_old_file(&laptop, "supplies", &sheet, hours);
    }
    assert_eq!(rows(&laptop, "supplies", &["item", "quantity"]), ["Oil|10", "Rice|9"]);
}

#[test]
fn an_export_from_before_a_restore_leaves_a_later_one() {
    let (mut here, there) = (Laptop::start(), Laptop::start());
    let move_to = |here: &Laptop, bed: u32| {
        counts(here, "rosters", &format!("place,name,age,bed\nGym,Ana Ruiz,34,{bed}\n"));
    };
    move_to(&here, 1);
    here.copy_store(false);
    here.start_again();
    (2..6).for_each(|bed| move_to(&here, bed));
    let earlier = here.says(&["export", "rosters"]);
    go_back_to_the_copy(&mut here);
    crate::telling::next_second();
    move_to(&here, 7);
    counts(&there, "rosters", &here.says(&["export", "rosters"]));
    assert_eq!(left_out(&there, "rosters", &earlier), [3]);
    assert_eq!(rows(&there, "rosters", &["bed"]), ["7"]);
}

#[test]
fn exports_keep_their_order_when_a_fast_clock_is_put_right() {
    let (mut here, there) = (Laptop::start(), Laptop::start());
    here.set_clock_ahead(7200);
    counts(&here, "rosters", "place,name,age,bed\nGym,Ana Ruiz,34,1\n");
    let person = here.create(Kind::Sighting, json!({ "name": "Li Na", "age": 50, "status": "alive", "place": "Gym" }));
    here.edit(person, json!({ "set": { "place": "Mill" } }));
    let export = |here: &Laptop| ["rosters", "people"].map(|subject| (subject, here.says(&["export", subject])));
    let earlier = export(&here);
    counts(&there, "people", &earlier[1].1);

    here.set_clock_ahead(0);
    counts(&here, "rosters", "place,name,age,bed\nGym,Ana Ruiz,34,7\n");
    here.edit(person, json!({ "set": { "place": "Bakery" } }));
    for (subject, file) in export(&here).iter().chain(&earlier) {
        import(&there, subject, file);
    }
    let (beds, kiosk) = (rows(&there, "rosters", &["bed"]), there.kiosk("Li Na"));
    assert!(beds == ["7"] && kiosk.contains("Bakery") && !kiosk.contains("Mill"), "{beds:?}: {kiosk}");
}

fn go_back_to_the_copy(laptop: &mut Laptop) {
    laptop.copy_store(true);
    laptop.start_again();
    laptop.says(&["--new-session", "search", "Ana"]);
}

#[test]
fn a_move_that_is_made_on_an_older_disk_reaches_another_fleet() {
    let (mut here, there) = (Laptop::start(), Laptop::start());
    let move_to = |here: &Laptop, bed: u32| {
        counts(here, "rosters", &format!("place,name,age,bed\nGym,Ana Ruiz,34,{bed}\n"));
    };
    move_to(&here, 1);
    here.copy_store(false);
    here.start_again();
    (2..6).for_each(|bed| move_to(&here, bed));
    counts(&there, "rosters", &here.says(&["export", "rosters"]));
    go_back_to_the_copy(&mut here);
    // What the backup holds is older than what the other fleet has.
    assert_eq!(left_out(&there, "rosters", &here.says(&["export", "rosters"])), [3]);

    crate::telling::next_second();
    move_to(&here, 7);
    assert_eq!(counts(&there, "rosters", &here.says(&["export", "rosters"])), json!([0, 1, 0]));
    assert_eq!(rows(&there, "rosters", &["bed"]), ["7"]);
}

#[test]
fn a_restored_shelter_does_not_make_another_camps_records_again_from_its_own_export() {
    let (mut north, mut south) = Laptop::two_camps();
    north.copy_store(false);
    north.start_again();
    counts(&south, "supplies", "place,item,quantity\nDepot,Insulin,500\n");
    counts(&south, "rosters", "place,name\nSchool,Ana Ruiz\n");
    south.meet(&north);
    until("the records have reached the other camp", || north.hits("Ana Ruiz") == 1);
    let files = ["supplies", "rosters"].map(|subject| (subject, north.says(&["export", subject])));
    south.kill();
    go_back_to_the_copy(&mut north);
    for (subject, file) in &files {
        assert_eq!(import(&north, subject, file), (json!([0, 0, 0]), vec![3.into()]), "{subject}");
    }
}

#[test]
fn a_restored_shelters_own_export_does_not_double_its_records_that_another_camp_has() {
    let (mut north, mut south) = Laptop::two_camps();
    north.copy_store(false);
    north.start_again();
    counts(&north, "rosters", "place,name\nGym,Ana Ruiz\n");
    south.meet(&north);
    until("the guest has reached the other camp", || south.hits("Ana Ruiz") == 1);
    let file = north.says(&["export", "rosters"]);
    south.kill();
    go_back_to_the_copy(&mut north);
    import(&north, "rosters", &file);
    counts(&north, "rosters", "place,name\nMill,Kwame Mensah\n");
    south.meet(&north);
    until("the later guest has reached the other camp", || south.hits("Kwame Mensah") == 1);
    assert_eq!(rows(&south, "rosters", &["name"]), ["Ana Ruiz", "Kwame Mensah"], "the guest is listed twice");
}

#[test]
fn a_shelter_whose_records_are_lost_for_good_loads_its_own_export_with_no_versions() {
    let (_north, mut south) = Laptop::two_camps();
    south.copy_store(false);
    south.start_again();
    counts(&south, "supplies", "place,item,quantity\nGym,Water,100\n");
    counts(&south, "rosters", "place,name\nGym,Ana Ruiz\n");
    let files = ["supplies", "rosters"].map(|subject| (subject, south.says(&["export", subject])));
    go_back_to_the_copy(&mut south);
    for (subject, file) in &files {
        assert_eq!(left_out(&south, subject, file), [3]);
        let lines: Vec<_> = file.lines().map(|line| line.rsplit_once(',').unwrap().0).collect();
        assert_eq!(counts(&south, subject, &lines.join("\n")), json!([1, 0, 0]));
    }
}

/// The count of insulin after undated stocktakes of it and of water.
fn insulin_after(stocktakes: [(u32, u32); 3]) -> String {
    let laptop = Laptop::start();
    for (insulin, water) in stocktakes {
        import(&laptop, "supplies", &format!("place,item,quantity\nGym,Insulin,{insulin}\nGym,Water,{water}\n"));
    }
    rows(&laptop, "supplies", &["item", "quantity"]).remove(0)
}

#[test]
#[should_panic(expected = "the third stocktake was left out")]
fn known_bug_an_undated_stocktake_with_no_new_count_is_left_out() {
    assert_eq!(insulin_after([(0, 30), (40, 30), (0, 30)]), "Insulin|0", "the third stocktake was left out");
}

#[test]
#[should_panic(expected = "the corrected copy has undone a later count")]
fn known_bug_one_new_count_in_an_old_stocktake_brings_back_its_other_counts() {
    let count = insulin_after([(500, 900), (20, 900), (500, 901)]);
    assert_eq!(count, "Insulin|20", "the corrected copy has undone a later count");
}

/// The time some seconds ago, in this format.
fn ago(seconds: i64, format: &str) -> String {
    (jiff::Timestamp::now() - jiff::SignedDuration::from_secs(seconds)).strftime(format).to_string()
}

#[test]
fn a_stocktake_from_before_a_hand_out_keeps_it_however_its_date_is_written() {
    let (laptop, days) = (Laptop::start(), 20 * 24 * 3600);
    // In the first three, only the file's time shows that the hand-out came later.
    let saved_earlier = [ago(0, "%Y-%m-%d"), ago(-2 * 3600, "%Y-%m-%d %H:%M"), "Friday".into()].map(|it| (it, 1));
    let saved_now = ["%Y/%m/%d", "%d %b %Y", "%b %d %Y %I:%M %p"].map(|format| (ago(days, format), 0));
    for (item, (date, hours)) in saved_earlier.into_iter().chain(saved_now).enumerate() {
        let supply =
            laptop.create(Kind::Supply, json!({ "place": "Gym", "item": format!("Oil {item}"), "quantity": 90 }));
        laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
        let sheet = format!("place,item,quantity,updated\nGym,Oil {item},100,{date}\n");
        left_out_of_an_old_file(&laptop, "supplies", &sheet, hours);
        assert_eq!(laptop.values(supply, "quantity"), [30, 100], "{date}");
    }
    assert!(remarks(&laptop, "supplies", "place,item,quantity,updated\nGym,Tea,1,Friday\n").contains("YYYY-MM-DD"));
}

#[test]
fn a_date_that_a_spreadsheet_has_written_back_in_another_form_is_no_new_stocktake() {
    let laptop = Laptop::start();
    let sheet = |date: &str| format!("place,item,quantity,updated\nGym,Rice,100,{date}\n");
    counts(&laptop, "supplies", &sheet("2024-03-25"));
    let supply = rows(&laptop, "supplies", &["id"])[0].parse().unwrap();
    laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
    for date in ["3/25/2024", "25.03.2024"] {
        assert_eq!(counts(&laptop, "supplies", &sheet(date)), json!([0, 0, 1]));
        assert_eq!(laptop.values(supply, "quantity"), [40]);
    }
    counts(&laptop, "supplies", &sheet(&ago(-3600, "%d %b %Y")));
    assert_eq!(laptop.values(supply, "quantity"), [100]);
}

#[test]
fn a_guest_who_has_left_is_not_checked_in_again_by_a_respelt_row_or_a_list_from_before() {
    let laptop = Laptop::start();
    let sheet = "place,id,name,age,bed\nGym,17,Mariam Hadad,34,4\n";
    counts(&laptop, "rosters", sheet);
    let exported = laptop.says(&["export", "rosters"]);
    check_out(&laptop, "Mariam Hadad");
    for file in [sheet, &exported] {
        assert_eq!(left_out(&laptop, "rosters", &file.replace("Hadad", "Haddad")).len(), 1);
    }

    laptop.create(Kind::Roster, json!({ "place": "Mill", "guest/1": { "name": "Ana Ruiz", "age": 34 } }));
    check_out(&laptop, "Ana Ruiz");
    let list = "place,name,age\nMill,Ana Ruiz,34\n";
    assert_eq!(left_out_of_an_old_file(&laptop, "rosters", list, 1), 1);
    assert!(rows(&laptop, "rosters", &["name"]).is_empty());
    // A list that has been made since may be right that she is back.
    assert!(remarks(&laptop, "rosters", list).contains("had checked out"));
    assert_eq!(counts(&laptop, "rosters", list), json!([0, 0, 1]));
    assert_eq!(rows(&laptop, "rosters", &["name"]), ["Ana Ruiz"]);
}

#[test]
#[should_panic(expected = "she is left out")]
fn known_bug_a_namesake_of_another_sex_is_not_taken_for_a_guest_who_has_left() {
    let laptop = Laptop::start();
    laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Sam Lee", "sex": "m", "bed": 1 } }));
    check_out(&laptop, "Sam Lee");
    let list = "place,name,sex,bed\nGym,Sam Lee,f,7\n";
    assert_eq!(left_out_of_an_old_file(&laptop, "rosters", list, 1), 0, "she is left out");
}

#[test]
fn another_fleet_keeps_the_other_account_of_a_dispute_and_gives_no_place_for_a_child() {
    let (here, there) = (Laptop::start(), Laptop::start());
    let roster = here.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Lina Haddad", "age": 41 } }));
    here.edit(roster, json!({ "set": { "guest/1": { "name": "Lina Haddad", "age": 14 } }, "seen": [] }));
    let supply = here.create(Kind::Supply, json!({ "place": "Gym", "item": "Oil", "quantity": 5 }));
    here.edit(supply, json!({ "set": { "quantity": 9 }, "seen": [] }));
    for subject in ["rosters", "supplies"] {
        let file = here.says(&["export", subject]);
        assert_eq!(counts(&here, subject, &file), json!([0, 0, 1]));
        assert!(remarks(&there, subject, &file).contains("was in dispute"));
        assert_eq!(counts(&there, subject, &file), json!([0, 0, 1]));
        assert!(there.says(&["export", subject]).contains("disputed: "));
    }
    assert!(there.kiosk("Lina Haddad").contains("Lina Haddad Ask at the desk"));

    here.edit(roster, json!({ "set": { "guest/1": { "name": "Lina Haddad", "age": 41 } } }));
    here.edit(supply, json!({ "set": { "quantity": 5 } }));
    for (subject, column, settled) in [("rosters", "age", "41|"), ("supplies", "quantity", "5|")] {
        assert_eq!(counts(&there, subject, &here.says(&["export", subject])), json!([0, 1, 0]));
        assert_eq!(rows(&there, subject, &[column, "notes"]), [settled]);
    }
}

#[test]
fn a_note_changes_though_its_short_key_stays_the_same() {
    let laptop = Laptop::start();
    for dose in [167, 246] {
        counts(&laptop, "rosters", &format!("place,id,name,medicine\nGym,1,Ana Ruiz,insulin {dose} units\n"));
        assert_eq!(rows(&laptop, "rosters", &["notes"]), [format!("medicine: insulin {dose} units")]);
    }
}

#[test]
fn a_name_or_a_unit_that_is_corrected_in_an_export_does_not_double_the_stock() {
    let laptop = Laptop::start();
    laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Rcie", "quantity": 100, "unit": "kg" }));
    let exported = laptop.says(&["export", "supplies"]);
    for (was, now) in [("\"Rcie\"", "Rice"), ("100,\"kg\"", "4,bags")] {
        assert_eq!(import(&laptop, "supplies", &exported.replace(was, now)), (json!([0, 0, 0]), vec![3.into()]));
    }
    // Beside the row that it was copied from, it is another supply.
    let row = exported.lines().last().unwrap();
    let copied = exported.replace(row, &format!("{}\n{row}", row.replace("\"Rcie\"", "Beans")));
    assert_eq!(counts(&laptop, "supplies", &copied), json!([1, 0, 1]));
}

#[test]
fn another_systems_column_of_versions_does_not_make_its_sheet_an_export() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Oil", "quantity": 90 }));
    laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
    left_out_of_an_old_file(&laptop, "supplies", "place,item,quantity,version\nGym,Oil,100,v2.1\n", 1);
    assert_eq!(laptop.values(supply, "quantity"), [30, 100]);
    assert_eq!(rows(&laptop, "supplies", &["notes"]), ["version: v2.1"]);
}

#[test]
fn a_correction_that_two_desks_have_both_made_is_replaced_by_the_next() {
    let laptop = Laptop::start();
    let sheet = |bed: u32| format!("place,name,age,bed\nGym,Ana Ruiz,34,{bed}\n");
    counts(&laptop, "rosters", &sheet(1));
    let guest: EntryId = id_of(&laptop, "Ana Ruiz").parse().unwrap();
    let field = guest.guest_field().unwrap();
    let agree =
        || laptop.edit(guest.record, json!({ "set": { &field: laptop.values(guest.record, &field)[0] }, "seen": [] }));
    agree();
    counts(&laptop, "rosters", &sheet(2));
    assert_eq!(rows(&laptop, "rosters", &["bed", "disputed"]), ["2|"]);
    agree();
    correct(&laptop, "Ana Ruiz", &[("bed", "3")]);
    assert_eq!(rows(&laptop, "rosters", &["bed", "disputed"]), ["3|"]);
}

#[test]
fn an_age_that_is_filled_in_or_corrected_does_not_double_a_guest_who_has_a_bed() {
    let laptop = Laptop::start();
    let load = |rows: &str| counts(&laptop, "rosters", &format!("place,name,age,bed\n{rows}Gym,Helen Brandt,71,9\n"));
    let shown = || rows(&laptop, "rosters", &["name", "age", "bed"]).join(", ");
    load("Gym,Ana Ruiz,,1\nGym,Li Na,41,2\n");
    assert_eq!(load("Gym,Ana Ruiz,34,1\nGym,Li Na,14,2\n"), json!([0, 2, 1]));
    assert_eq!(shown(), "Ana Ruiz|34|1, Helen Brandt|71|9, Li Na|14|2");
    // A list with no ages is of the same guests.
    assert_eq!(counts(&laptop, "rosters", "place,name,bed\nGym,Ana Ruiz,1\n"), json!([0, 0, 1]));

    // A namesake who takes over a guest's bed does not take over the guest, wherever their row is.
    let first = id_of(&laptop, "Li Na");
    assert_eq!(load("Gym,Li Na,60,2\nGym,Li Na,14,3\n"), json!([1, 1, 1]));
    assert!(rows(&laptop, "rosters", &["id", "age", "bed"]).contains(&format!("{first}|14|3")));
    // Nor does a child in a list of their own.
    assert!(remarks(&laptop, "rosters", "place,name,age,bed\nGym,Ana Ruiz,2,1\n").contains("aged 34"));
    assert_eq!(shown(), "Ana Ruiz|2|1, Ana Ruiz|34|1, Helen Brandt|71|9, Li Na|14|3, Li Na|60|2");
}

#[test]
#[cfg(target_os = "linux")]
fn an_export_that_cannot_be_synced_leaves_the_last_one() {
    let laptop = Laptop::start();
    let path = laptop.file("rosters.csv", "the last export");
    let output = laptop.run_with_failing_syncs(&["export", "rosters", &path]);
    assert!(!output.status.success(), "{output:?}");
    assert_eq!(std::fs::read_to_string(path).unwrap(), "the last export");
}

#[test]
fn a_word_that_is_replaced_all_through_an_export_is_never_ignored() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name,notes\nGym,Ana Ruiz,insulin\n");
    counts(&laptop, "supplies", "place,item,quantity,notes\nGym,Oil,5,insulin\n");
    for subject in ["rosters", "supplies"] {
        let exported = laptop.says(&["export", subject]);
        assert_eq!(left_out(&laptop, subject, &exported.replace("insulin", "aspirin")), [3]);
        assert_eq!(counts(&laptop, subject, &exported.replace("\"insulin\"", "aspirin")), json!([0, 1, 0]));
    }
}

#[test]
fn a_row_does_not_replace_a_child_or_a_guest_of_the_desk_who_has_its_name_and_bed() {
    for (age, is_on_the_list) in [(9, false), (9, true), (70, false)] {
        let laptop = Laptop::start();
        let load = |row: &str| counts(&laptop, "rosters", &format!("place,name,age,bed\nGym,Helen Brandt,71,9\n{row}"));
        if is_on_the_list {
            load(&format!("Gym,Omar Haddad,{age},4\n"));
        } else {
            let guest = json!({ "name": "Omar Haddad", "age": age, "bed": 4 });
            laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": guest }));
            load("");
        }
        assert_eq!(load("Gym,Omar Haddad,40,4\n"), json!([1, 0, 1]));
        let shown = rows(&laptop, "rosters", &["name", "age"]);
        assert!([age, 40].iter().all(|age| shown.contains(&format!("Omar Haddad|{age}"))), "{shown:?}");
    }
}

#[test]
fn a_row_with_no_age_gives_its_note_to_neither_of_two_guests_who_have_its_name_and_bed() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name,age,bed\nGym,Omar Haddad,40,4\nGym,Omar Haddad,9,4\n");
    counts(&laptop, "rosters", "place,name,bed,notes\nGym,Omar Haddad,4,insulin\n");
    assert_eq!(rows(&laptop, "rosters", &["age", "notes"]), ["40|", "9|", "|insulin"]);
}

#[test]
fn a_word_that_is_replaced_by_a_longer_text_all_through_an_export_erases_no_hand_out() {
    let laptop = Laptop::start();
    let fields = json!({ "place": "Gym", "item": "Rice", "quantity": 100, "notes": "shelf" });
    let supply = laptop.create(Kind::Supply, fields);
    let exported = laptop.says(&["export", "supplies"]);
    laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
    for text in ["back store room", "top-shelf", "no. 2"] {
        assert_eq!(left_out(&laptop, "supplies", &exported.replace("shelf", text)), [3], "{text}");
        assert_eq!(laptop.values(supply, "quantity"), [40]);
    }
}

#[test]
fn a_date_that_may_have_been_misread_does_not_drop_a_newer_stocktake() {
    for (first, second) in [("11/12/2024", "11/20/2024"), ("1/6/2024 9:00", "1/6/2024 2:00")] {
        let laptop = Laptop::start();
        for (count, date) in [(100, first), (80, second)] {
            counts(&laptop, "supplies", &format!("place,item,quantity,updated\nGym,Rice,{count},{date}\n"));
        }
        assert_eq!(rows(&laptop, "supplies", &["quantity"]), ["80"], "{second}");
    }
}

#[test]
fn another_systems_id_that_looks_like_a_records_does_not_make_its_sheet_an_export() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Oil", "quantity": 90 }));
    laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
    left_out_of_an_old_file(&laptop, "supplies", "place,item,quantity,id,version\nGym,Oil,100,2024-01-17,v2.1\n", 1);
    assert_eq!(laptop.values(supply, "quantity"), [30, 100]);
}
