//! The supplies page says when a count is in doubt, and stays up to date.

use floodline_api::{Kind, RecordId};
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::Laptop;

fn rice(laptop: &Laptop) -> RecordId {
    laptop.create(Kind::Supply, json!({ "place": "Barn", "item": "Rice", "quantity": 100 }))
}

fn hand_out(laptop: &Laptop, amount: &str) {
    laptop.page("/supplies").send("name=\"way\"", &[("amount", amount), ("way", "out")]);
}

fn recount(laptop: &Laptop, supply: RecordId, count: &str) {
    laptop.page(&format!("/supplies/{supply}/edit")).send("/edit", &[("quantity", count)]);
}

fn is_in_doubt(laptop: &Laptop) -> bool {
    let page = laptop.page("/supplies").text();
    assert!(!page.contains("Accounts differ"), "{page}");
    page.contains("Count again")
}

#[test]
fn a_hand_out_that_arrives_after_a_recount_puts_it_in_doubt_until_the_next() {
    let (mut north, mut south) = Laptop::two_camps();
    let rice = rice(&north);
    south.exchange_with(&north);
    Laptop::apart([&mut north, &mut south], |north| hand_out(north, "1"), |south| hand_out(south, "2"));
    assert!(!is_in_doubt(&north));

    let count_and_go_on = |south: &Laptop| {
        recount(south, rice, "90");
        hand_out(south, "5");
        assert!(!is_in_doubt(south));
    };
    Laptop::apart([&mut north, &mut south], |north| hand_out(north, "15"), count_and_go_on);
    assert!(is_in_doubt(&north) && is_in_doubt(&south));
    for (name, browser) in [("recount-phone", Browser::phone()), ("recount-laptop", Browser::laptop())] {
        let desk = south.sign_in(browser);
        desk.go(&format!("{}/supplies", south.url));
        desk.sees("Count again");
        desk.picture(name);
    }
    hand_out(&south, "3");
    assert!(is_in_doubt(&south) && south.values(rice, "quantity") == [67]);
    recount(&south, rice, "82");
    hand_out(&south, "2");
    assert!(!is_in_doubt(&south) && south.values(rice, "quantity") == [80]);
}

#[test]
fn so_does_an_earlier_amount_from_another_client() {
    let (mut north, mut south) = Laptop::two_camps();
    let rice = rice(&north);
    south.exchange_with(&north);
    let hand_out = |north: &Laptop| north.edit(rice, json!({ "add": { "quantity": -15 } }));
    Laptop::apart([&mut north, &mut south], hand_out, |south| recount(south, rice, "90"));
    assert!(is_in_doubt(&north) && is_in_doubt(&south));
}

#[test]
fn a_supplys_camp_can_be_corrected_and_nothing_is_no_amount() {
    let laptop = Laptop::start();
    let rice = laptop.create(Kind::Supply, json!({ "place": "Barn", "camp": "Soth", "item": "Rice", "quantity": 100 }));
    laptop.page(&format!("/supplies/{rice}/edit")).send("/edit", &[("camp", "South")]);
    let page = laptop.page("/supplies");
    assert!(page.text().contains("Barn (South)"), "{}", page.text());
    assert_eq!(page.post("name=\"way\"", &[("amount", "0"), ("way", "out")]).status(), 422);
}

#[test]
fn an_open_page_gets_new_rows_and_disputes_and_keeps_what_is_typed() {
    let laptop = Laptop::start();
    let desk = laptop.sign_in(Browser::phone());
    desk.go(&format!("{}/supplies", laptop.url));
    let rice = rice(&laptop);
    desk.sees("Rice");
    desk.fill(&[("Amount", "7")]);
    laptop.create(Kind::Supply, json!({ "place": "Barn", "item": "Oil", "quantity": 5 }));
    laptop.edit(rice, json!({ "set": { "quantity": 60 }, "seen": [] }));
    desk.sees("Accounts differ");
    assert_eq!(desk.typed("amount"), "7");
    desk.picture("supplies");
}

#[test]
#[should_panic(expected = "the doubt is not shown")]
fn known_bug_another_clients_late_amount_is_flagged_after_a_further_hand_out() {
    let (mut north, mut south) = Laptop::two_camps();
    let rice = rice(&north);
    south.exchange_with(&north);
    let count_and_go_on = |south: &Laptop| {
        recount(south, rice, "90");
        hand_out(south, "5");
    };
    Laptop::apart([&mut north, &mut south], |it| it.edit(rice, json!({ "add": { "quantity": -15 } })), count_and_go_on);
    assert!(is_in_doubt(&south), "the doubt is not shown");
}
