//! A list is sorted and filtered as a whole, hides no dispute, and warns of protected people.

use floodline_api::Kind;
use serde_json::json;

use crate::laptop::Laptop;
use crate::until;

/// The text of each page of a list.
fn pages(laptop: &Laptop, path: &str) -> Vec<String> {
    let (mut texts, mut query) = (Vec::new(), Some(String::new()));
    while let Some(next) = query {
        let page = laptop.page(&format!("{path}{next}"));
        query = page
            .source
            .split('"')
            .find(|it| it.starts_with('?') && it.contains("after="))
            .map(|it| it.replace("&amp;", "&"));
        texts.push(page.text());
    }
    texts
}

fn numbers_after(word: &str, texts: &[String]) -> Vec<usize> {
    texts.iter().flat_map(|text| text.split(word).skip(1)).map(|rest| rest[..4].parse().unwrap()).collect()
}

/// The text of the table's row that has these words.
fn row(laptop: &Laptop, path: &str, words: &str) -> String {
    let source = laptop.page(path).source;
    source
        .split("<tr>")
        .skip(1)
        .filter_map(|row| row.split("</tr>").next())
        .find(|row| row.contains(words))
        .unwrap()
        .into()
}

#[test]
fn the_missing_list_is_in_one_order_on_a_laptop_and_on_a_phone() {
    let (laptop, phone) = Laptop::with_phone();
    for step in 0..900 {
        let number = step * 7 % 900;
        // An accent does not move a name to the end.
        let name = format!("{}mile No{number:04}", ["E", "É", "é"][number % 3]);
        laptop
            .create(Kind::Person, json!({ "name": name, "status": if number % 4 == 0 { "missing" } else { "alive" } }));
    }
    let missing: Vec<_> = (0..900).step_by(4).collect();
    for path in ["/missing", "/missing/print"] {
        let texts = pages(&laptop, path);
        assert_eq!(numbers_after("mile No", &texts), missing);
        assert!(texts[0].contains("continues on the next page") && texts[1].contains("begins on an earlier page"));
    }
    until("the phone lists them all", || numbers_after("mile No", &pages(&phone, "/missing")) == missing);
    assert_eq!(numbers_after("mile No", &[laptop.page("/missing?q=EMILE no0896").text()]), [896]);
}

#[test]
fn a_places_stock_is_together_and_a_table_that_is_cut_says_so() {
    let laptop = Laptop::start();
    for number in (0..200).rev() {
        let place = ["Clinic", "Depot"][number % 2];
        laptop.create(Kind::Supply, json!({ "item": format!("Thing{number:04}"), "place": place, "quantity": 5 }));
    }
    let texts = pages(&laptop, "/supplies");
    assert_eq!(numbers_after("Thing", &texts), Vec::from_iter((0..200).step_by(2).chain((1..200).step_by(2))));
    assert!(texts[0].contains("Clinic (North) Item") && texts[0].contains("Depot (North) More of this place's stock"));
    assert!(texts[1].contains("Depot (North) More of this place's stock is on the page before"));
    assert!(laptop.page("/supplies?q=thing0001").text().contains("Only the items that fit"));
}

#[test]
fn a_row_gives_every_side_of_a_dispute_and_a_filter_finds_it_by_any() {
    let laptop = Laptop::start();
    let dispute = |record, set| laptop.edit(record, json!({ "set": set, "seen": [] }));
    let report = laptop.create(Kind::Person, json!({ "name": "Helen Brandt", "status": "missing", "place": "Mill" }));
    dispute(report, json!({ "name": "Lena Brandt", "place": "Ferry" }));
    for path in ["/missing", "/missing/print", "/missing?q=lena ferry", "/missing?q=north mill"] {
        let row = row(&laptop, path, "Helen Brandt");
        assert!(["Lena Brandt", "Mill", "Ferry", "Accounts differ"].iter().all(|it| row.contains(it)), "{path}: {row}");
    }
    dispute(laptop.create(Kind::Supply, json!({ "item": "Rice", "quantity": 80 })), json!({ "quantity": 100 }));
    assert!(row(&laptop, "/supplies", "Rice").contains("80 or 100"));
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Bo", "bed": 4 } }));
    dispute(roster, json!({ "guest/1": { "name": "Bo", "bed": 9 } }));
    assert!(row(&laptop, &format!("/rosters/{roster}/print"), "Bo").contains("4 or 9"));
}

#[test]
fn the_command_line_finds_a_guest_who_has_left_and_says_so() {
    let laptop = Laptop::start();
    let guest = json!({ "name": "Ana Ruiz", "age": 34 });
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": guest }));
    laptop.edit(roster, json!({ "unset": ["guest/1"] }));
    let found = laptop.says(&["search", "Ana Ruiz"]);
    assert!(found.contains("Ana Ruiz  checked out  34  Gym (North)  left 2"), "{found}");
    assert_eq!(laptop.hits("Ana Ruiz"), 0);
}

#[test]
fn every_list_warns_of_a_protected_person_and_a_check_in_can_set_the_mark() {
    let laptop = Laptop::start();
    let roster = format!("/rosters/{}", laptop.create(Kind::Roster, json!({ "place": "Gym" })));
    laptop.report(&[("name", "Katherine Walsh"), ("age", "40"), ("withheld", "yes")]);
    laptop.report(&[("name", "Ana Ruiz"), ("age", "40")]);
    for (name, withheld) in [("Kathy Walsh", ""), ("Ana Ruiz", "yes"), ("Helen Brandt", "")] {
        laptop.page(&roster).send("Check in", &[("name", name), ("age", "40"), ("withheld", withheld)]);
    }
    let warns = |path: &str, name| row(&laptop, path, name).contains("data-status=\"withheld\"");
    assert!(warns(&roster, "Kathy Walsh") && warns(&roster, "Ana Ruiz") && !warns(&roster, "Helen Brandt"));
    assert!(warns("/missing", "Ana Ruiz") && warns("/missing", "Katherine Walsh"));
    let sent = laptop.page("/sent").text();
    assert!(sent.contains("Kathy Walsh in May be a person marked"), "{sent}");
    assert!(sent.contains("Katherine Walsh missing Do not disclose") && sent.contains("Helen Brandt in Command"));

    let kate = laptop.create(Kind::Sighting, json!({ "name": "Kate Walsh", "age": 40, "status": "alive" })).to_string();
    let warnings = |command: [&str; 2]| laptop.says(&command).matches("DO NOT DISCLOSE").count();
    assert_eq!([["search", "Ana Ruiz"], ["list", "person"]].map(warnings), [2, 2]);
    assert_eq!([["list", "sighting"], ["read", &kate], ["search", "Helen Brandt"]].map(warnings), [1, 1, 0]);
    assert_eq!(warnings(["read", roster.trim_start_matches("/rosters/")]), 2);
    assert!(!laptop.kiosk("Ana Ruiz").contains("Gym") && laptop.kiosk("Helen Brandt").contains("Gym"));
}
