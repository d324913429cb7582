//! One stock that two shelters import while they are apart.

use serde_json::json;

use crate::exchange::import;
use crate::laptop::Laptop;
use crate::misread::{exported, give};
use crate::twins::records;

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

fn stocktake(laptop: &Laptop, query: &str, count: u32) {
    let report =
        give(laptop, &format!("supplies?{query}"), format!("camp,place,item,quantity\nNorth,Gym,Soap,{count}\n"));
    assert!(report["bad"] == 0 && report["stopped"].is_null(), "{report}");
}

fn hand_out(laptop: &Laptop, amount: &str) {
    laptop.page("/supplies").send("Hand out", &[("amount", amount), ("way", "out")]);
}

fn stock(laptop: &Laptop, place: &str) -> Vec<String> {
    exported(laptop, "supplies", place, &["quantity", "disputed"])
}

/// Takes one laptop's news to another, and none back.
fn carry(from: &Laptop, to: &Laptop) {
    let drive = tempfile::tempdir().unwrap();
    from.says(&["drive", "fill", drive.path().to_str().unwrap()]);
    to.says(&["drive", "take", drive.path().to_str().unwrap()]);
}

#[test]
fn a_stocktake_on_both_twins_adds_no_hand_out_back() {
    let (north, south) = Laptop::two_camps();
    for (laptop, amount) in [(&north, "10"), (&south, "20")] {
        stocktake(laptop, "", 100);
        hand_out(laptop, amount);
    }
    carry(&south, &north);
    _ = [&north, &south].map(|laptop| stocktake(laptop, "replace=true", 70));
    hand_out(&south, "3");
    carry(&south, &north);
    assert_eq!(stock(&north, "Gym"), ["67|"]);
}

#[test]
fn twins_are_one_stock_while_both_are_in_dispute_and_after_both_are_settled() {
    let (north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        stocktake(laptop, "", 100);
        hand_out(laptop, "10");
        stocktake(laptop, "", 70);
    }
    carry(&south, &north);
    assert_eq!(stock(&north, "Gym"), ["80|70"]);
    for laptop in [&north, &south] {
        laptop.record(&exported(laptop, "supplies", "Gym", &["id"])[0]).send(">70<", &[]);
    }
    carry(&south, &north);
    assert_eq!(stock(&north, "Gym"), ["70|"]);
}

#[test]
fn a_programs_count_that_may_include_a_twins_hand_outs_is_a_dispute() {
    let (north, south) = Laptop::two_camps();
    _ = [&north, &south].map(|laptop| stocktake(laptop, "", 100));
    hand_out(&south, "20");
    north.edit(records(&north, "supply")[0].0, json!({ "set": { "quantity": 75 } }));
    carry(&south, &north);
    assert_eq!(stock(&north, "Gym"), ["55|75"]);
    north.record(&exported(&north, "supplies", "Gym", &["id"])[0]).send(">75<", &[]);
    assert_eq!(stock(&north, "Gym"), ["75|"]);
}

#[test]
fn a_new_count_at_a_place_that_a_stock_has_left_is_a_second_stock_or_is_asked_about() {
    for (rows, query, left_out, [depot, gym]) in [
        ("Depot,Rice,100\nGym,Rice,40\n", "", 0, ["100|", "40|"]),
        ("Gym,Rice,40\n", "", 1, ["100|", ""]),
        ("Gym,Rice,40\n", "namesakes=new", 0, ["100|", "40|"]),
        ("Gym,Rice,40\n", "namesakes=same&replace=true", 0, ["40|", ""]),
    ] {
        let laptop = Laptop::start();
        import(&laptop, "supplies", "place,item,quantity\nGym,Rice,100\n");
        laptop.edit(records(&laptop, "supply")[0].0, json!({ "set": { "place": "Depot" } }));
        assert_eq!(
            give(&laptop, &format!("supplies?{query}"), format!("place,item,quantity\n{rows}"))["bad"],
            left_out
        );
        assert_eq!(["Depot", "Gym"].map(|place| stock(&laptop, place).concat()), [depot, gym], "{rows} {query}");
    }
}

/// Two copies of a stock as release 0.2.0 imported them, with no key, of which one has been renamed.
fn renamed_twins_with_no_key() -> Laptop {
    let (importer, laptop) = (Laptop::start(), Laptop::start());
    import(&importer, "supplies", "place,item,quantity\nGym,Rcie,100\n");
    let (_, fields) = records(&importer, "supply").remove(0);
    let fields = fields.as_object().unwrap().iter().filter(|(field, _)| *field != floodline_api::IMPORT_KEY);
    let fields: serde_json::Value = fields.map(|(field, values)| (field.clone(), values[0]["value"].clone())).collect();
    let [_, second] = [(); 2].map(|()| laptop.create(floodline_api::Kind::Supply, fields.clone()));
    laptop.edit(second, json!({ "set": { "item": "Rice" } }));
    laptop
}

#[test]
fn renamed_twins_from_an_earlier_release_are_exported_and_counted_once() {
    let laptop = renamed_twins_with_no_key();
    assert_eq!(exported(&laptop, "supplies", "Gym", &["item", "quantity"]), ["Rice|100"]);
    crate::until("the totals have one stock", || {
        let totals = laptop.page("/overview/totals").text();
        totals.contains("Rice 100") && !totals.contains("Rcie")
    });
}

#[test]
fn a_page_that_has_only_one_of_two_renamed_twins_from_an_earlier_release_leaves_it_out() {
    let laptop = renamed_twins_with_no_key();
    crate::until("the other copy is not listed", || !laptop.page("/supplies?q=Rcie").text().contains("Rcie 100"));
    assert!(laptop.page("/supplies?q=Rice").text().contains("Rice 100"));
}

#[test]
fn no_total_is_cut_short_on_a_phone() {
    let laptop = Laptop::start();
    import(&laptop, "supplies", "place,item,quantity\nDepot,Water purification tablets,1250000\n");
    laptop.comes_to_say("/overview/totals", "1250000");
    let browser = laptop.sign_in(crate::browser::Browser::phone());
    browser.go(&format!("{}/overview/totals", laptop.url));
    browser.sees("1250000");
    let fits = "return [...document.querySelectorAll('.scroller')].every((it) => it.scrollWidth <= it.clientWidth)";
    assert_eq!(browser.run(fits), true);
}
