//! Which peers a carrier may count as holders of a segment.

use floodline_fleet::Role::{Handheld, Shelter, Truck};
use serde_json::json;

use crate::Millis;
use crate::testbed::Testbed;

#[test]
fn a_phone_that_reads_past_its_first_segment_says_so_in_the_same_contact() {
    let (mut bed, truck, phone) = (Testbed::new(&[Truck, Handheld, Shelter]), 0, 1);
    bed.create(truck, json!({"name": "Ana Ruiz"}));
    bed.shrink_disk(phone, 1_000_000, 2);
    let contact = bed.connect(truck, phone);
    bed.run(contact, Millis::seconds(20), |_| false);
    assert!(bed.devices[phone].log_holes.has_any());
    assert!(bed.devices[truck].exchanges[&contact.0[0].1].has_holes);
}
