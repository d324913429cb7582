//! Twins of which a page or a search has only one.

use floodline_api::RecordId;
use serde_json::{Value, json};

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::misread::exported;
use crate::until;

/// North's laptop, after each of two has imported its file and they have met.
fn after_imports(subject: &str, files: [&str; 2]) -> Laptop {
    let (mut north, south) = Laptop::two_camps();
    import(&north, subject, files[0]);
    import(&south, subject, files[1]);
    north.exchange_with(&south);
    north
}

pub fn records(laptop: &Laptop, kind: &str) -> Vec<(RecordId, Value)> {
    let listing: Value =
        serde_json::from_str(&laptop.page(&format!("/v1/records?kind={kind}&limit=500")).source).unwrap();
    let records = listing["records"].as_array().unwrap().iter();
    records.map(|it| (it["id"].as_str().unwrap().parse().unwrap(), it["fields"].clone())).collect()
}

const GUESTS: &str =
    "camp,place,name,age,bed\nNorth,Gym,Kofi Mensah,40,1\nNorth,Gym,Helen Brandt,34,2\nNorth,Gym,Omar Said,50,3\n";

#[test]
fn a_guests_twin_does_not_outlive_a_correction_or_a_check_out() {
    let north = after_imports("rosters", [GUESTS; 2]);
    let [(first, fields), (second, _)] = &records(&north, "roster")[..] else { panic!("there are two rosters") };
    let field =
        |name: &str| fields.as_object().unwrap().iter().find(|it| it.1[0]["value"]["name"] == name).unwrap().0.clone();
    north.edit(*first, json!({ "set": { field("Helen Brandt"): { "name": "Miriam Vogel", "age": 34 } }, "unset": [field("Kofi Mensah")] }));
    north.edit(*second, json!({ "set": { "guest/9": { "name": "Olga Petrova", "age": 61 } } }));
    assert!(north.kiosk("Miriam Vogel").contains("Gym") && !north.kiosk("Helen Brandt").contains("Gym"));
    assert!(!north.page("/?q=Kofi Mensah").text().contains("In a shelter"));
    for page in [first, second].map(|roster| north.page(&format!("/rosters/{roster}/print")).text()) {
        let counts = ["Kofi Mensah", "Helen Brandt", "Miriam Vogel", "Omar Said", "Olga Petrova"]
            .map(|it| page.matches(it).count());
        assert_eq!(counts, [0, 0, 1, 1, 1], "{page}");
    }
}

#[test]
fn a_roster_that_two_shelters_imported_is_one_though_each_has_added_a_guest() {
    let (mut north, south) = Laptop::two_camps();
    let mut pages = Vec::new();
    for (laptop, name) in [(&north, "Olga Petrova"), (&south, "Ivo Marku")] {
        import(laptop, "rosters", GUESTS);
        pages.push(format!("/rosters/{}", records(laptop, "roster")[0].0));
        laptop.page(pages.last().unwrap()).send("Check in", &[("name", name), ("age", "61")]);
    }
    north.exchange_with(&south);
    let tiles = north.page("/rosters").text();
    assert!(tiles.matches("Gym").count() == 1 && tiles.contains("5 guests"), "{tiles}");
    north.page(&pages[0]).send("Ivo Marku", &[]);
    for page in pages.iter().map(|page| north.page(page).text()) {
        assert!(page.contains("4 guests") && page.contains("Olga Petrova"), "{page}");
    }
}

#[test]
fn twin_stock_is_one_row_at_the_end_of_a_page() {
    let items: String = (0..76).map(|item| format!("North,Gym,Item {item:02},100\n")).collect();
    let file = format!("camp,place,item,quantity\n{items}");
    let north = after_imports("supplies", [&file, &format!("{file}North,Gym,Axes,1\n")]);
    for (supply, _) in records(&north, "supply").into_iter().filter(|it| it.1["item"][0]["value"] == "Item 74") {
        north.edit(supply, json!({ "add": { "quantity": -15 } }));
    }
    let page = north.page("/supplies");
    let next = page.source.split("&amp;after=").nth(1).unwrap().split('"').next().unwrap();
    let list = page.text() + &north.page(&format!("/supplies?after={next}")).text();
    assert!(list.contains("Item 74 70") && list.matches("Item 74").count() == 1, "{list}");
}

#[test]
fn counts_from_two_versions_of_a_file_are_a_dispute_that_either_side_or_a_stocktake_settles() {
    let file = |count: u32| {
        format!("camp,place,item,quantity\nNorth,Gym,Oil,{count}\nNorth,Gym,Rice,{count}\nNorth,Gym,Tea,{count}\n")
    };
    let north = after_imports("supplies", [&file(100), &file(90)]);
    for (supply, _) in records(&north, "supply") {
        north.edit(supply, json!({ "add": { "quantity": -1 } }));
    }
    let list = |item: &str| north.page(&format!("/supplies?q={item}"));
    for (item, count) in [("Oil", "98"), ("Rice", "88")] {
        let source = list(item).source;
        let supply = source.split("href=\"/records/").nth(1).unwrap().split('"').next().unwrap();
        north.record(supply).send(&format!(">{count}<"), &[]);
        assert!(list(item).text().contains(&format!("{item} {count} ")), "{}", list(item).text());
    }
    north.says(&[
        "import",
        "supplies",
        &north.file("tea", "camp,place,item,quantity\nNorth,Gym,Tea,70\n"),
        "--replace",
    ]);
    let all = north.page("/supplies").text();
    assert!(all.contains("Tea 70") && ["Oil", "Rice", "Tea"].iter().all(|it| all.matches(it).count() == 1), "{all}");
}

#[test]
fn twins_stay_one_when_both_laptops_import_the_next_days_file_too() {
    let (mut north, south) = Laptop::two_camps();
    for (laptop, day) in [(&north, 1), (&north, 2), (&south, 1), (&south, 2)] {
        import(
            laptop,
            "rosters",
            &format!("camp,place,name,age,bed,updated\nNorth,Gym,Ana Ruiz,34,{day},2026-03-0{day}\n"),
        );
        import(
            laptop,
            "supplies",
            &format!("camp,place,item,quantity,updated\nNorth,Gym,Rice,{day}00,2026-03-0{day}\n"),
        );
    }
    for laptop in [&north, &south] {
        laptop.page("/supplies").send("Hand out", &[("amount", "10"), ("way", "out")]);
    }
    north.exchange_with(&south);
    assert_eq!(exported(&north, "rosters", "Gym", &["name", "bed"]), ["Ana Ruiz|2"]);
    assert_eq!(exported(&north, "supplies", "Gym", &["quantity", "disputed"]), ["180|"]);
}

#[test]
fn two_versions_of_a_roster_that_are_imported_apart_give_one_guest() {
    let north = after_imports("rosters", [GUESTS, &GUESTS.replace(",3\n", ",4\n")]);
    let export = north.page("/exchange/rosters").source;
    assert_eq!(export.matches("Kofi Mensah").count(), 1);
    assert!(
        export.lines().filter(|line| line.contains("Omar Said")).count() == 1,
        "one guest is listed twice: {export}"
    );
    let [omar] = &exported(&north, "rosters", "Gym", &["name", "id", "disputed"])[2..] else { panic!("{export}") };
    assert!(omar.contains("\"bed\":"), "the other bed is not shown: {omar}");
    let twin = records(&north, "roster")[1].0;
    north.record(omar.split('|').nth(1).unwrap()).send(&format!("name=\"keep\" value=\"{twin}\""), &[]);
    assert_eq!(exported(&north, "rosters", "Gym", &["name", "bed", "disputed"])[2..], ["Omar Said|4|"]);
}

#[test]
fn a_stock_that_is_renamed_keeps_its_twin_out_of_the_list() {
    let north = after_imports("supplies", ["camp,place,item,quantity\nNorth,Gym,Rcie,100\n"; 2]);
    north.edit(records(&north, "supply")[0].0, json!({ "set": { "item": "Rice" } }));
    let list = north.page("/supplies").text();
    assert!(list.contains("Rice 100"));
    assert!(!list.contains("Rcie"), "the other copy is listed: {list}");
}

#[test]
fn two_versions_of_a_roster_whose_notes_differ_give_one_guest() {
    let file = |note| format!("camp,place,name,age,notes\nNorth,Gym,Omar Said,50,{note}\n");
    let guests = exported(&after_imports("rosters", [&file("asthma"), &file("insulin")]), "rosters", "Gym", &["name"]);
    assert!(!guests.is_empty());
    assert!(guests.len() == 1, "one guest is listed twice");
}

#[test]
fn a_guest_whose_twin_has_another_bed_is_checked_out_once() {
    let north = after_imports("rosters", [GUESTS, &GUESTS.replace(",3\n", ",4\n")]);
    north.page(&format!("/rosters/{}", records(&north, "roster")[0].0)).send("Omar Said", &[]);
    assert_eq!(exported(&north, "rosters", "Gym", &["name"]), ["Helen Brandt", "Kofi Mensah"]);
}

#[test]
fn the_guest_who_is_listed_has_the_notes_of_both_versions_until_staff_choose() {
    let file = |cells| format!("camp,place,name,age,notes,status\nNorth,Gym,Omar Said,50,{cells}\n");
    for files in [["asthma,", "insulin,injured"], ["insulin,injured", "asthma,"]] {
        let north = after_imports("rosters", [&file(files[0]), &file(files[1])]);
        let cell = |column| exported(&north, "rosters", "Gym", &[column]).concat();
        assert!(cell("notes").contains("asthma") && cell("notes").contains("insulin"));
        assert!(north.kiosk("Omar Said").contains("Omar Said Ask at the desk"));
        north.record(cell("id")).send(">insulin<", &[]);
        assert_eq!(cell("notes"), "insulin; status: injured");
    }
}

#[test]
fn a_renamed_place_or_item_is_counted_once() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        import(laptop, "rosters", GUESTS);
        import(laptop, "supplies", "camp,place,item,quantity\nNorth,Barn,Rcie,100\n");
    }
    north.edit(records(&north, "roster")[0].0, json!({ "set": { "place": "Sports hall" } }));
    north.edit(records(&north, "supply")[0].0, json!({ "set": { "item": "Rice" } }));
    south.edit(records(&south, "supply")[0].0, json!({ "add": { "quantity": -10 } }));
    north.exchange_with(&south);
    assert!(!north.kiosk("Omar Said").contains("Gym") && !north.page("/rosters").text().contains("Gym"));
    assert!(north.page("/supplies").text().contains("Rice 90"));
    until("the totals have one stock", || {
        let totals = north.page("/overview/totals").text();
        totals.contains("Rice 90") && !totals.contains("Rcie")
    });
}

#[test]
fn twin_stock_has_both_desks_hand_outs_whatever_its_notes() {
    let (mut north, south) = Laptop::two_camps();
    let file = "camp,place,item,quantity,shelf,donor\nNorth,Gym,Oil,100,,\nNorth,Gym,Tea,100,top,mill\n\
        North,Gym,Rice,100,In the back room and the key is with the caretaker,\n";
    for (laptop, amount) in [(&north, -10), (&south, -30)] {
        import(laptop, "supplies", file);
        for (supply, _) in records(laptop, "supply") {
            laptop.edit(supply, json!({ "add": { "quantity": amount } }));
        }
    }
    north.exchange_with(&south);
    let list = north.page("/supplies").text();
    assert!(["Oil", "Tea", "Rice"].iter().all(|item| list.contains(&format!("{item} 60"))), "{list}");
}

#[test]
fn neither_a_relative_nor_a_verdict_keeps_a_departed_guests_twin_in_the_shelter() {
    let (mut north, south) = Laptop::two_camps();
    let file =
        "camp,place,name,age\nNorth,Gym,Mariam Haddad,40\nNorth,Gym,Omar Haddad,42\nNorth,Gym,Ingrid Larsen,40\n";
    _ = [&north, &south].map(|laptop| import(laptop, "rosters", file));
    let (roster, fields) = records(&north, "roster").remove(0);
    let field =
        |name: &str| fields.as_object().unwrap().iter().find(|it| it.1[0]["value"]["name"] == name).unwrap().0.clone();
    south.create(floodline_api::Kind::Person, json!({ "name": "Ingrid Larsen", "age": 40, "status": "missing" }));
    south.comes_to_say("/waiting", "Gym");
    south.page("/waiting").send("/decide", &[("same", "yes")]);
    north.edit(roster, json!({ "unset": [field("Mariam Haddad"), field("Ingrid Larsen")] }));
    north.exchange_with(&south);
    assert_eq!(exported(&north, "rosters", "Gym", &["name"]), ["Omar Haddad"]);
    for name in ["Mariam Haddad", "Ingrid Larsen"] {
        let page = north.page(&format!("/?q={name}")).source;
        let cards = page.split("<article").skip(1).map(|card| card.split("</article").next().unwrap());
        let own: String = cards.filter(|card| card.contains(name)).collect();
        assert!(own.contains("Checked out") && !own.contains("In a shelter"), "{own}");
        assert!(!north.kiosk(name).contains("Gym"));
    }
}

#[test]
fn namesakes_with_no_age_whose_notes_differ_are_two_guests() {
    let file = |note| format!("camp,place,name,notes\nNorth,Gym,Maria Garcia,{note}\n");
    let north = after_imports("rosters", [&file("grandmother"), &file("schoolgirl")]);
    assert_eq!(exported(&north, "rosters", "Gym", &["notes"]), ["grandmother", "schoolgirl"]);
}

#[test]
fn a_stock_that_is_moved_beside_another_is_not_its_twin() {
    let laptop = Laptop::start();
    import(&laptop, "supplies", "place,item,quantity\nGym,Rice,100\nDepot,Rice,100\n");
    let (moved, _) = records(&laptop, "supply").into_iter().find(|it| it.1["place"][0]["value"] == "Gym").unwrap();
    laptop.edit(moved, json!({ "set": { "place": "Depot" } }));
    assert!(exported(&laptop, "supplies", "Depot", &["quantity"]).len() == 2, "one of the two stocks is hidden");
}

#[test]
fn renaming_a_roster_that_two_shelters_imported_renames_both_copies() {
    let north = after_imports("rosters", [GUESTS, &format!("{GUESTS}North,Gym,Olga Petrova,61,4\n")]);
    let first = records(&north, "roster")[0].0;
    north.page(&format!("/rosters/{first}/edit")).send("/edit", &[("place", "Sports hall")]);
    let tiles = north.page("/rosters").text();
    assert!(
        !tiles.contains("Gym") && tiles.matches("Sports hall").count() == 1 && tiles.contains("4 guests"),
        "{tiles}"
    );
    assert!(["Olga Petrova", "Omar Said"].iter().all(|name| north.kiosk(name).contains("Sports hall")));
}

/// The first entry that a search gives.
pub fn entry_of(laptop: &Laptop, name: &str) -> String {
    crate::random_casework::lines(&laptop.page(&format!("/?q={name}")).article(name))[0].0.clone()
}

#[test]
fn a_death_on_one_copy_of_a_guest_is_the_death_of_the_person_who_is_linked_to_the_other() {
    let (mut north, south) = Laptop::two_camps();
    [&north, &south].into_iter().for_each(|laptop| drop(import(laptop, "rosters", GUESTS)));
    let report = north.report(&[("name", "Kofi Mensah"), ("age", "40")]);
    let guest = records(&north, "roster")[0].1.as_object().unwrap().clone();
    let guest = guest.iter().find(|it| it.1[0]["value"]["name"] == "Kofi Mensah").unwrap().0;
    north.record(report).judge(floodline_api::EntryId::of_field(records(&north, "roster")[0].0, guest), true);
    let death = [("name", "Kofi Mensah"), ("age", "40"), ("status", "dead"), ("place", "Morgue")];
    south.sighting_of(entry_of(&south, "Kofi Mensah"), &death);
    north.exchange_with(&south);
    assert_eq!(north.page("/?q=Kofi Mensah").source.matches("card person").count(), 1);
    until("he counts once, as dead", || north.fates() == [0, 0, 1, 0]);
    assert!(!north.says(&["export", "rosters"]).contains("Kofi") && north.page("/rosters").text().contains("2 guests"));
}

#[test]
fn another_shelters_copy_of_a_row_does_not_bring_back_a_death_that_was_corrected() {
    let (mut north, south) = Laptop::two_camps();
    let header = "camp,place,name,age,status\n";
    let mistaken =
        format!("{header}North,Gym,Kofi Mensah,40,dead\nNorth,Gym,Omar Said,50,dead\nNorth,Gym,Ivo Marku,60,dead\n");
    import(&north, "rosters", &mistaken);
    north.says(&[
        "import",
        "rosters",
        &north.file("mended.csv", &format!("{header}North,Gym,Kofi Mensah,40,here\n")),
        "--replace",
    ]);
    north
        .sighting_of(entry_of(&north, "Omar Said"), &[("name", "Omar Said"), ("status", "alive"), ("place", "Clinic")]);
    import(&south, "rosters", &mistaken);
    north.exchange_with(&south);
    assert_eq!(north.fates()[2..], [1, 0], "only Ivo Marku is dead");
}

#[test]
fn a_death_on_another_shelters_copy_reaches_a_reunited_family_and_a_camp_that_saw_him() {
    let [north, mut south, mut east] = Laptop::three_camps();
    let row = |name, status| format!("North,Gym,{name},40,{status}\n");
    let rows =
        |status| format!("camp,place,name,age,status\n{}{}", row("Kofi Mensah", status), row("Omar Said", status));
    [&north, &south].into_iter().for_each(|laptop| drop(import(laptop, "rosters", &rows(""))));
    let [kofi, omar] = ["Kofi Mensah", "Omar Said"].map(|name| entry_of(&north, name));
    east.exchange_with(&north);
    let seen = east.sighting_of(&omar, &[("name", "Omar Said"), ("status", "alive"), ("place", "Clinic")]);
    let report = north.report(&[("name", "Kofi Mensah"), ("age", "40")]);
    north.record(report).judge(&kofi, true);
    north.record(report).send("/reunite", &[]);
    until("North has East's sighting", || !north.values(seen, "place").is_empty());
    crate::telling::next_second();
    import(&south, "rosters", &rows("dead"));
    // North and East keep running, since a start would make them look at everything again.
    south.exchange_with(&north);
    until("the family's card tells of it", || north.page("/waiting").text().contains("Dead"));
    until("East is told", || east.page("/messages").text().contains("Dead"));
}

#[test]
fn a_family_who_has_confirmed_one_copy_of_a_guest_is_not_offered_the_other() {
    let (mut north, south) = Laptop::two_camps();
    [&north, &south].into_iter().for_each(|laptop| drop(import(laptop, "rosters", GUESTS)));
    let guest = entry_of(&north, "Kofi Mensah");
    let report = north.report(&[("name", "Kofi Mensah"), ("age", "40")]);
    north.record(report).judge(&guest, true);
    north.exchange_with(&south);
    // The search that offers this sighting has also seen both copies.
    north.sighting_of(&guest, &[("name", "Kofi Mensah"), ("status", "alive"), ("place", "Clinic")]);
    until("the sighting is on the card", || north.page("/waiting").text().contains("Clinic"));
    let card = north.page("/waiting").text();
    assert_eq!(card.matches("On a roster").count(), 1, "{card}");
}
