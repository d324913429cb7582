//! The age of a camp's news is always given with the device that it rests on.

use floodline_api::Kind;
use serde_json::{Value, json};

use crate::laptop::Laptop;

#[test]
fn pages_and_commands_name_the_laptop_that_a_camps_news_came_from() {
    let (mut north, south) = Laptop::two_camps();
    let seen = south.create(Kind::Sighting, json!({ "name": "Helen Brandt" })).to_string();
    north.exchange_with(&south);
    let status: Value = serde_json::from_str(&south.page("/v1/status").source).unwrap();
    let from = format!("from {}", status["name"].as_str().unwrap());

    for text in [
        north.page("/?q=Nobody").text(),
        north.record(&seen).text(),
        north.says(&["status"]),
        north.says(&["read", &seen]),
    ] {
        assert!(text.contains(&from), "{text}");
    }
    let kiosk = north.kiosk("Nobody");
    assert!(kiosk.contains("South") && !kiosk.contains(&from), "{kiosk}");
}
