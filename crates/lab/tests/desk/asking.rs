//! The desk asks before a write that is probably a mistake, and writes nothing until it has an answer.

use floodline_api::Kind;
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::Laptop;

const YES: &[(&str, &str)] = &[("answer", "yes")];

#[test]
fn a_second_guest_with_the_same_name_and_age_is_questioned_and_a_retry_is_not() {
    let laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym" }));
    let (path, ana) = (format!("/rosters/{roster}"), [("name", "Ana Ruíz"), ("age", "34")]);
    let form = laptop.page(&path);
    (0..2).for_each(|_| _ = form.send("Check in", &ana));
    laptop.page(&path).send("Check in", &[("name", "Ana Ruíz"), ("age", "7")]);

    let question = laptop.page(&path).question("Check in", &[("name", "RUIZ, ana"), ("age", "34")]);
    assert!(question.text().contains("is on this roster already") && laptop.page(&path).text().contains("2 guests"));
    (0..2).for_each(|_| _ = question.send("name=\"answer\"", YES));
    assert!(laptop.page(&path).text().contains("3 guests"));
}

#[test]
fn a_second_count_of_one_item_at_one_place_is_questioned() {
    let laptop = Laptop::start();
    let supply = |place, camp, item| [("place", place), ("camp", camp), ("item", item), ("quantity", "80")];
    let form = laptop.page("/supplies");
    (0..2).for_each(|_| _ = form.send("Add it", &supply("Hall", "", "Water bottles")));
    for other in
        [supply("Hall", "South", "Water bottles"), supply("Hall 2", "", "Water bottles"), supply("Hall", "", "Water")]
    {
        laptop.page("/supplies").send("Add it", &other);
    }
    let question = laptop.page("/supplies").question("Add it", &supply("hall", "", "water  bottle"));
    assert!(question.text().contains("already has Water bottles: 80"), "{}", question.text());
    question.send("name=\"answer\"", YES);
    assert_eq!(laptop.page("/supplies").source.matches("name=\"amount\"").count(), 5);
}

#[test]
fn a_hand_out_of_more_than_is_in_stock_is_questioned_and_can_be_cancelled() {
    let laptop = Laptop::start();
    let rice = laptop.create(Kind::Supply, json!({ "place": "Hall", "item": "Rice", "quantity": 100, "unit": "kg" }));
    let form = laptop.page("/supplies");
    (0..2).for_each(|_| _ = form.send("Hand out", &[("amount", "60"), ("way", "out")]));

    let desk = laptop.sign_in(Browser::phone());
    desk.go(&format!("{}/supplies", laptop.url));
    desk.fill(&[("Amount", "41")]);
    desk.press("Hand out");
    desk.sees("the stock here is only 40 kg");
    desk.press("Cancel");
    assert_eq!((desk.typed("amount"), laptop.values(rice, "quantity")), (json!("41"), vec![json!(40)]));
    desk.press("Hand out");
    desk.press("Hand it out anyway");
    desk.sees("Rice -1 kg");
}

#[test]
fn a_form_that_is_about_somebody_says_so_and_questions_a_stranger() {
    let laptop = Laptop::start();
    let tomas = laptop.report(&[("name", "Tomas Keller"), ("age", "58"), ("sex", "m")]);
    let form = laptop.page(&format!("/sighting?about={tomas}"));
    assert!(form.text().contains("Tomas Keller (58 years old"), "{}", form.text());
    let dead = |name, age, sex| [("name", name), ("age", age), ("sex", sex), ("status", "dead"), ("place", "Weir")];
    for stranger in [
        dead("Peter Brandt", "55", "m"),
        dead("Peter Brandt", "", ""),
        dead("Tomas Keller", "9", ""),
        dead("Tomas Keller", "58", "f"),
    ] {
        form.question("/sighting", &stranger);
    }
    let question = form.question("/sighting", &dead("Unknown woman", "25", "f"));
    question.send("name=\"answer\"", &[("answer", "somebody-else")]);
    assert!(laptop.lists_as_missing("Tomas Keller"));
    assert!(laptop.page("/?q=Unknown woman").text().contains("1 person Unknown woman 25 years old"));

    let edit = laptop.page(&format!("/records/{tomas}/edit"));
    edit.question("/edit", &[("name", "Unknown woman"), ("age", "25"), ("sex", "f")]);
    edit.send("/edit", &[("age", "38")]);
    form.send("/sighting", &dead("Thomas Keler", "45", "m"));
    assert!(!laptop.lists_as_missing("Tomas Keller"));
}

#[test]
fn locking_clears_the_screen_while_the_device_is_down_and_holds_once_it_is_back() {
    let mut laptop = Laptop::start();
    let roster = laptop.create(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 9 } }));
    let desk = laptop.sign_in(Browser::laptop());
    let address = format!("{}/rosters/{roster}", laptop.url);
    desk.go(&address);
    desk.sees("Ana Ruiz");
    laptop.kill();
    desk.press_within("//header", "Lock for public use");
    desk.sees("This desk is locked");
    assert!(!desk.source().contains("Ana Ruiz"));

    // The page that would have signed out is closed before the device is back.
    desk.go("about:blank");
    laptop.start_again();
    desk.go(&address);
    desk.sees("Staff sign-in");
    let desk = laptop.sign_in(desk);
    desk.go(&address);
    desk.sees("Ana Ruiz");
    desk.press_within("//header", "Lock for public use");
    desk.sees("Looking for someone?");
}
