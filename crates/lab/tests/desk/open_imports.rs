//! Wrong answers that an import can still lead to. Each test asserts the right answer, and is expected to fail.

use crate::exchange::import;
use crate::laptop::Laptop;

const STOCK: &str = "place,item,quantity\nGym,Rice,100\n";

#[test]
#[should_panic(expected = "an old row is shown as today's news")]
fn known_bug_a_guest_from_an_old_dated_list_is_not_shown_as_seen_just_now() {
    let laptop = Laptop::start();
    import(&laptop, "rosters", "place,name,age,updated\nGym,Ana Ruiz,38,2024-03-01\n");
    let kiosk = laptop.kiosk("Ana Ruiz");
    assert!(kiosk.contains("Gym (North)"), "{kiosk}");
    assert!(kiosk.contains("2024-03-01") || kiosk.contains("days ago"), "an old row is shown as today's news");
}

#[test]
#[should_panic(expected = "one camp's stock is hidden")]
fn known_bug_two_camps_that_import_one_allocation_each_keep_their_stock() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        import(laptop, "supplies", STOCK);
    }
    north.exchange_with(&south);
    let page = north.page("/supplies").text();
    assert!(page.contains("Rice 100"), "{page}");
    assert!(page.contains("Gym (North)") && page.contains("Gym (South)"), "one camp's stock is hidden");
}

#[test]
#[should_panic(expected = "the hand-outs are not added up")]
fn known_bug_hand_outs_from_two_imports_of_one_stock_are_added_up() {
    let (mut north, south) = Laptop::two_camps();
    for (laptop, amount) in [(&north, "10"), (&south, "20")] {
        import(laptop, "supplies", "camp,place,item,quantity\nNorth,Gym,Rice,100\n");
        laptop.page("/supplies").send("Hand out", &[("amount", amount), ("way", "out")]);
    }
    north.exchange_with(&south);
    assert!(north.page("/supplies").text().contains("Rice 70"), "the hand-outs are not added up");
}

#[test]
#[should_panic(expected = "a guest is checked in without their surname")]
fn known_bug_a_heading_over_two_columns_loses_no_part_of_a_name() {
    let laptop = Laptop::start();
    import(&laptop, "rosters", "Shelter,Name,,Age\n,First,Last,\nGym,Per,Dahl,30\n");
    let export = laptop.says(&["export", "rosters"]);
    assert!(!export.contains("Per") || export.contains("Per Dahl"), "a guest is checked in without their surname");
}
