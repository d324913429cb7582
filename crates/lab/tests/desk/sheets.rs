//! Rosters and supplies as CSV: no row is lost, no two guests become one, and importing again undoes nothing.

use floodline_api::{EntryId, Kind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::until;

/// New, changed and already here, for a file with no bad rows.
#[track_caller]
pub fn counts(laptop: &Laptop, subject: &str, text: &str) -> Value {
    let (counts, bad) = import(laptop, subject, text);
    assert_eq!(bad, [] as [Value; 0]);
    counts
}

/// The lines that an import leaves out, which makes the command fail.
pub fn left_out(laptop: &Laptop, subject: &str, text: &str) -> Vec<Value> {
    import(laptop, subject, text).1
}

/// Some columns of an export's rows, joined by `|`, in alphabetical order. No cell may have a comma.
pub fn rows(laptop: &Laptop, subject: &str, columns: &[&str]) -> Vec<String> {
    let file = laptop.says(&["export", subject]).replace(['"', '\u{feff}'], "");
    let table: Vec<Vec<_>> = file.lines().map(|line| line.split(',').collect()).collect();
    let position = |column: &&str| table[0].iter().position(|heading| heading == column).unwrap();
    let cells = |row: &Vec<&str>| columns.iter().map(|column| row[position(column)]).collect::<Vec<_>>().join("|");
    let mut rows: Vec<_> = table[2..].iter().map(cells).collect();
    rows.sort();
    rows
}

pub fn id_of(laptop: &Laptop, name: &str) -> String {
    let rows = rows(laptop, "rosters", &["name", "id"]);
    rows.iter().find_map(|row| row.strip_prefix(&format!("{name}|"))).unwrap().into()
}

pub fn check_out(laptop: &Laptop, name: &str) {
    let id = id_of(laptop, name);
    laptop.page(&format!("/rosters/{}", id.split('.').next().unwrap())).send(&format!("{id}/check-out"), &[]);
}

pub fn correct(laptop: &Laptop, name: &str, typed: &[(&str, &str)]) {
    laptop.page(&format!("/records/{}/edit", id_of(laptop, name))).send("/edit", typed);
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
fn a_row_for_a_guest_who_has_not_arrived_is_left_out() {
    let laptop = Laptop::start();
    counts(&laptop, "rosters", "place,name\nGym,Ana Ruiz\n");
    let id = id_of(&laptop, "Ana Ruiz");
    let of_another = laptop.says(&["export", "rosters"]).replace(&id, &format!("{id}0"));
    assert_eq!(left_out(&laptop, "rosters", &of_another), [3]);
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
    assert_eq!(left_out(&laptop, "rosters", &file)[0], 3);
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
fn an_export_from_before_a_shelter_met_any_device_does_not_double_its_records() {
    assert_eq!(guests_after_a_restore(true), ["Ana Ruiz", "Kwame Mensah", "Tomas Keller"]);
}

#[test]
fn an_export_after_the_upgrade_follows_one_that_a_fast_clock_dated_before_it() {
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
    correct(&here, "Ana Ruiz", &[("bed", "7")]);
    here.edit(person, json!({ "set": { "place": "Bakery" } }));
    for (subject, file) in export(&here).iter().chain(&earlier) {
        import(&there, subject, file);
    }
    let (beds, kiosk) = (rows(&there, "rosters", &["bed", "disputed"]), there.kiosk("Li Na"));
    assert!(beds == ["7|"] && kiosk.contains("Bakery") && !kiosk.contains("Mill"), "{beds:?}: {kiosk}");
}

pub fn go_back_to_the_copy(laptop: &mut Laptop) {
    laptop.copy_store(true);
    laptop.start_again();
    laptop.says(&["--new-session", "search", "Ana"]);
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

/// The time some seconds ago, in this format.
pub fn ago(seconds: i64, format: &str) -> String {
    (jiff::Timestamp::now() - jiff::SignedDuration::from_secs(seconds)).strftime(format).to_string()
}

#[test]
fn a_stocktake_from_before_a_hand_out_keeps_it_however_its_date_is_written() {
    let (laptop, days) = (Laptop::start(), 20 * 24 * 3600);
    let unclear = [ago(0, "%Y-%m-%d"), ago(-2 * 3600, "%Y-%m-%d %H:%M"), "Friday".into()];
    let earlier = ["%Y/%m/%d", "%d %b %Y", "%b %d %Y %I:%M %p"].map(|format| ago(days, format));
    for (item, date) in unclear.into_iter().chain(earlier).enumerate() {
        let supply =
            laptop.create(Kind::Supply, json!({ "place": "Gym", "item": format!("Oil {item}"), "quantity": 90 }));
        laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
        let sheet = format!("place,item,quantity,updated\nGym,Oil {item},100,{date}\n");
        counts(&laptop, "supplies", &sheet);
        assert_eq!(laptop.values(supply, "quantity"), [30, 100], "{date}");
    }
    let file = laptop.file("undated", "place,item,quantity,updated\nGym,Tea,1,Friday\n");
    assert!(laptop.says(&["import", "supplies", &file]).contains("YYYY-MM-DD"));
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
    counts(&laptop, "supplies", "place,item,quantity,version\nGym,Oil,100,v2.1\n");
    assert_eq!(laptop.values(supply, "quantity"), [30, 100]);
    assert_eq!(rows(&laptop, "supplies", &["notes"]), ["version: v2.1"]);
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
fn another_systems_id_that_looks_like_a_records_does_not_make_its_sheet_an_export() {
    let laptop = Laptop::start();
    let supply = laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Oil", "quantity": 90 }));
    laptop.edit(supply, json!({ "add": { "quantity": -60 } }));
    counts(&laptop, "supplies", "place,item,quantity,id,version\nGym,Oil,100,2024-01-17,v2.1\n");
    assert_eq!(laptop.values(supply, "quantity"), [30, 100]);
}
