//! Wrong answers that an import can still lead to. Each test asserts the right answer, and is expected to fail.

use crate::exchange::import;
use crate::laptop::Laptop;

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
