//! Totals count each person once, and a form that is corrected counts once.

use floodline_api::{Kind, RecordId};
use serde_json::json;

use crate::browser::Browser;
use crate::exchange::import;
use crate::laptop::{Laptop, PASSWORD};
use crate::latest::NAME;
use crate::until;

/// The dead and the guests, by the running totals. A count from the start must agree.
#[track_caller]
fn dead_and_guests(laptop: &mut Laptop) -> [u32; 2] {
    let read = |laptop: &Laptop| {
        let file = laptop.page("/overview/people-totals.csv").source;
        let cells = Vec::from_iter(file.lines().nth(1).unwrap().split(',').map(|cell| cell.trim_matches('"')));
        [4, 5].map(|column| cells[column].parse().unwrap())
    };
    let running = read(laptop);
    laptop.start_again();
    assert_eq!(read(laptop), running);
    running
}

fn guest_at(laptop: &Laptop, place: &str) -> (RecordId, String) {
    let roster = laptop.create(Kind::Roster, json!({ "place": place, "guest/1": { "name": NAME, "age": 58 } }));
    (roster, format!("{roster}.1"))
}

fn rice(laptop: &Laptop) -> RecordId {
    laptop.create(Kind::Supply, json!({ "place": "Gym", "item": "Rice", "quantity": 100 }))
}

#[test]
fn d9_a_death_counts_once_whether_or_not_anybody_has_reported_the_person() {
    let mut laptop = Laptop::start();
    assert_eq!(dead_and_guests(&mut laptop), [0, 0]);
    let body = laptop.sees("", "dead", "Morgue", &[]);
    laptop.sees(body, "dead", "Cemetery", &[]);
    assert_eq!(dead_and_guests(&mut laptop), [1, 0]);
    laptop.record(laptop.reports()).judge(body, true);
    assert_eq!(dead_and_guests(&mut laptop), [1, 0]);
    import(&laptop, "people", "name,status,place\nAna Ruiz,dead,Weir\n");
    import(&laptop, "rosters", "place,name,status\nGym,Li Wei,Deceased\nGym,Bo Chen,\n");
    assert_eq!(dead_and_guests(&mut laptop), [3, 1]);
}

#[test]
fn d9_a_death_on_a_sheet_that_two_shelters_imported_counts_once() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        import(laptop, "rosters", "camp,place,name,status\nSouth,Gym,Li Wei,Deceased\nSouth,Gym,Bo Chen,\n");
    }
    north.exchange_with(&south);
    assert_eq!(dead_and_guests(&mut north), [1, 1]);
}

#[test]
fn d10_a_guest_who_has_died_is_no_longer_a_guest_until_that_proves_a_mistake() {
    let mut laptop = Laptop::start();
    let (roster, guest) = guest_at(&laptop, "Gym");
    assert_eq!(dead_and_guests(&mut laptop), [0, 1]);
    let body = laptop.sees(&guest, "dead", "Clinic", &[]);
    assert_eq!(dead_and_guests(&mut laptop), [1, 0]);
    let page = laptop.page(&format!("/rosters/{roster}")).text();
    assert!(page.contains("0 guests") && page.contains(&format!("{NAME} Dead")), "{page}");
    for list in [format!("/rosters/{roster}/print"), "/exchange/rosters".into()] {
        assert!(!laptop.page(&list).source.contains(NAME));
    }
    laptop.record(body).judge(&guest, false);
    assert_eq!(dead_and_guests(&mut laptop), [1, 1]);
}

#[test]
fn d10_a_person_on_two_rosters_is_one_guest() {
    let mut laptop = Laptop::start();
    let [(roster, first), (_, second)] = ["Gym", "Hall"].map(|place| guest_at(&laptop, place));
    assert_eq!(dead_and_guests(&mut laptop), [0, 2]);
    laptop.record(&first).judge(&second, true);
    assert_eq!(dead_and_guests(&mut laptop), [0, 1]);
    assert!(laptop.page(&format!("/rosters/{roster}")).text().contains("Also checked in at Hall"));
}

#[test]
fn d11_a_second_roster_of_one_name_is_asked_about() {
    let laptop = Laptop::start();
    let (first, form) = (laptop.page("/rosters"), "action=\"/rosters\"");
    let started = [(); 2].map(|()| first.send(form, &[("place", "School hall")]));
    assert_eq!(started[0], started[1]);
    let question = laptop.page("/rosters").question(form, &[("place", "school  Hall")]);
    assert_ne!(question.send(form, &[("answer", "yes")]), started[0]);
    assert_eq!(laptop.page("/rosters").text().matches("Listed more than once").count(), 2);
}

#[test]
fn d24_an_amount_that_is_corrected_and_sent_again_counts_once() {
    let laptop = Laptop::start();
    let (rice, page) = (rice(&laptop), laptop.page("/supplies"));
    let form = format!("action=\"/supplies/{rice}\"");
    page.send(&form, &[("way", "out"), ("amount", "10")]);
    for (amount, answer, left) in [("12", "correction", 88), ("10", "correction", 90), ("5", "another", 85)] {
        let question = page.question(&form, &[("way", "out"), ("amount", amount)]);
        (0..2).for_each(|_| _ = question.send(&form, &[("answer", answer)]));
        assert_eq!(laptop.values(rice, "quantity"), [left]);
    }
}

#[test]
fn d24_a_check_in_that_is_corrected_and_sent_again_is_one_guest() {
    let laptop = Laptop::start();
    let roster = format!("/rosters/{}", laptop.create(Kind::Roster, json!({ "place": "Gym" })));
    let (page, form) = (laptop.page(&roster), format!("action=\"{roster}\""));
    page.send(&form, &[("name", "Ana Ruiz"), ("age", "3")]);
    let question = page.question(&form, &[("name", "Anna Ruiz"), ("age", "34")]);
    (0..2).for_each(|_| _ = question.send(&form, &[("answer", "correction")]));
    let text = laptop.page(&roster).text();
    assert!(text.contains("1 guest ") && text.contains("Anna Ruiz 34"), "{text}");
    page.send(&form, &[("name", "Li Wei")]);
    assert!(laptop.page(&roster).text().contains("2 guests"));
}

#[test]
fn d25_an_open_page_of_supplies_follows_the_count_and_keeps_what_is_being_typed() {
    let laptop = Laptop::start();
    let (rice, browser) = (rice(&laptop), laptop.sign_in(Browser::laptop()));
    browser.go(&format!("{}/supplies", laptop.url));
    browser.run("document.querySelector('[name=amount]').value = '7'");
    laptop.edit(rice, json!({ "add": { "quantity": -37 } }));
    browser.sees("Rice 63");
    assert_eq!(browser.typed("amount"), "7");
}

#[test]
fn d26_items_that_differ_in_a_sign_are_not_called_repeats() {
    let laptop = Laptop::start();
    for item in ["Blood O+", "Blood O-", "Tent", "tents"] {
        laptop.create(Kind::Supply, json!({ "place": "Gym", "item": item, "quantity": 1 }));
    }
    assert_eq!(laptop.page("/supplies").text().matches("Listed more than once").count(), 2);
}

#[test]
fn a_supply_is_renamed_and_recounted_without_losing_an_amount() {
    let laptop = Laptop::start();
    let rice = rice(&laptop);
    let form = || laptop.page(&format!("/supplies/{rice}/edit"));
    let hand_out = || laptop.edit(rice, json!({ "add": { "quantity": -10 } }));
    let opened = form();
    hand_out();
    opened.send("/edit", &[("item", "Brown rice")]);
    assert_eq!([laptop.values(rice, "item"), laptop.values(rice, "quantity")], [[json!("Brown rice")], [json!(90)]]);
    form().send("/edit", &[("quantity", "75")]);
    assert_eq!(laptop.values(rice, "quantity"), [75]);
    let opened = form();
    hand_out();
    opened.send("/edit", &[("quantity", "70")]);
    assert_eq!(laptop.values(rice, "quantity"), [65, 70]);
}

#[test]
fn a_recount_replaces_the_counts_of_a_stock_that_two_shelters_imported() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        import(laptop, "supplies", "camp,place,item,quantity\nSouth,Gym,Rice,100\n");
        laptop.page("/supplies").send("name=\"amount\"", &[("way", "out"), ("amount", "10")]);
    }
    north.exchange_with(&south);
    let list = north.page("/supplies").source;
    let address = list.split('"').find(|it| it.ends_with("/edit")).unwrap();
    north.page(address).send("/edit", &[("quantity", "77"), ("item", "White rice")]);
    let text = north.page("/supplies").text();
    assert!(text.contains("White rice 77 ") && !text.contains("Rice"), "{text}");
}

#[test]
fn a_roster_is_renamed_with_its_guests() {
    let laptop = Laptop::start();
    let [(roster, guest), _] = ["Gim", "Hall"].map(|place| guest_at(&laptop, place));
    let form = laptop.page(&format!("/rosters/{roster}/edit"));
    form.question("/edit", &[("place", "Hall")]);
    form.send("/edit", &[("place", "Gym")]);
    assert!(laptop.card(guest).contains("Gym (North)"));
}

#[test]
fn d28_removing_an_account_takes_the_removers_password() {
    let laptop = Laptop::start();
    let browser = laptop.sign_in(Browser::laptop());
    laptop.page("/staff").send("action=\"/staff\"", &[("name", "Omar"), ("password", "correct horse")]);
    for (password, is_removed) in [("a stranger's guess", false), (PASSWORD, true)] {
        browser.go(&format!("{}/staff", laptop.url));
        browser.fill_within("//form[@action='/staff/remove']", &[("Your own password", password)]);
        browser.press_within("//tr[contains(., 'Omar')]", "Remove");
        browser.agree();
        match is_removed {
            true => until("the account has gone", || !laptop.page("/staff").text().contains("Omar")),
            false => until("it is refused", || browser.source().contains("id=\"problem\"")),
        }
        assert_eq!(laptop.page("/staff").text().contains("Omar"), !is_removed);
    }
}

#[test]
fn d24_a_new_roster_or_item_that_is_corrected_and_sent_again_is_one() {
    let laptop = Laptop::start();
    let (page, form) = (laptop.page("/rosters"), "action=\"/rosters\"");
    let roster = page.send(form, &[("place", "Scool hall")]);
    assert_eq!(page.question(form, &[("place", "School hall")]).send(form, &[("answer", "correction")]), roster);
    assert_eq!(laptop.values(roster.parse().unwrap(), "place"), ["School hall"]);

    let (page, form) = (laptop.page("/supplies"), "action=\"/supplies\"");
    let typed = |quantity| [("place", "Gym"), ("item", "Rice"), ("quantity", quantity)];
    page.send(form, &typed("10"));
    let rice = page.question(form, &typed("100")).send(form, &[("answer", "correction")]);
    assert_eq!(laptop.values(rice.parse().unwrap(), "quantity"), [100]);
    assert_eq!(laptop.page("/supplies").text().matches("Rice").count(), 1);
}

#[test]
fn a_rosters_tile_does_not_count_a_guest_who_has_died() {
    let laptop = Laptop::start();
    let (roster, guest) = guest_at(&laptop, "Gym");
    laptop.edit(roster, json!({ "set": { "guest/2": { "name": "Ana Ruiz" }, "guest/3": { "name": "Li Wei" } } }));
    assert!(laptop.page("/rosters").text().contains("3 guests"));
    laptop.sees(guest, "dead", "Morgue", &[]);
    assert!(laptop.page("/rosters").text().contains("2 guests"));
}
