//! A text goes on from where its link was cut.

use floodline_api::Request;
use floodline_fleet::Role::Shelter;
use serde_json::json;

use crate::testbed::{Testbed, noise};
use crate::{LinkClass, Millis};

#[test]
fn a_text_crosses_a_thin_link_that_never_stays_up_for_long_enough() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let record = bed.create(0, json!({"name": "Ana Ruiz", "text": noise(1, 50_000)}));
    // Each connection carries about 18 KB, and the text packs to about 34 KB.
    for _ in 0..5 {
        let link = bed.connect_thin(0, 1, LinkClass { bits_per_s: 4800, bytes_per_day: None });
        bed.wait(Millis::seconds(30));
        bed.cut(link);
        bed.ask(1, Request::Fetch(record));
    }
    assert!(bed.read(1, record).unwrap().pending.is_empty());
}
