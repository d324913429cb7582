//! One stock that two shelters import while they are apart.

use crate::exchange::import;
use crate::laptop::Laptop;

#[test]
fn hand_outs_from_two_imports_of_one_stock_are_added_up_and_a_stocktake_replaces_them() {
    let (mut north, south) = Laptop::two_camps();
    let hand_out = |laptop: &Laptop, amount| {
        laptop.page("/supplies").send("Hand out", &[("amount", amount), ("way", "out")]);
    };
    for (laptop, amount) in [(&north, "10"), (&south, "20")] {
        import(laptop, "supplies", "camp,place,item,quantity,unit,donor\nNorth,Gym,Rice,100,kg,Mill\n");
        hand_out(laptop, amount);
    }
    let lists_only = |laptop: &Laptop, stock| {
        let list = laptop.page("/supplies").text();
        assert!(list.contains(stock) && list.matches("Rice").count() == 1, "{list}");
    };
    north.exchange_with(&south);
    lists_only(&north, "Rice 70");
    lists_only(&south, "Rice 70");

    let question = north.page("/supplies").question("Hand out", &[("amount", "75"), ("way", "out")]);
    assert!(question.text().contains("70 kg"), "{}", question.text());
    let list = north.page("/supplies").source;
    let supply = list.split("href=\"/records/").nth(1).unwrap().split('"').next().unwrap();
    assert!(north.record(supply).text().contains("Quantity 70"));

    let export = south.page("/exchange/supplies").source;
    assert!(export.contains(",70,") && export.matches("Rice").count() == 1, "{export}");
    import(&south, "supplies", &export);
    lists_only(&south, "Rice 70");
    import(&south, "supplies", &export.replace(",70,", ",65,"));
    lists_only(&south, "Rice 65");
    hand_out(&south, "5");
    lists_only(&south, "Rice 60");
}

#[test]
fn two_versions_of_a_file_that_are_imported_apart_give_one_stock() {
    let (mut north, south) = Laptop::two_camps();
    for (laptop, quantity) in [(&north, 100), (&south, 90)] {
        import(laptop, "supplies", &format!("camp,place,item,quantity\nNorth,Gym,Rice,{quantity}\n"));
    }
    north.exchange_with(&south);
    let list = north.page("/supplies").text();
    assert!(list.contains("Rice"), "{list}");
    assert!(list.matches("Rice").count() == 1, "one stock is listed twice: {list}");
}
