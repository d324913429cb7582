//! District maps from two copies of the fleet's key.

use floodline_fleet::Role::{Shelter, Truck};
use floodline_fleet::{Authority, DistrictMap};
use floodline_record::Timestamp;
use serde_json::json;

use super::state::Notice;
use crate::link::LOCAL;
use crate::testbed::Testbed;

#[test]
fn an_edition_stays_valid_under_a_map_that_has_never_heard_of_its_publisher() {
    let (publisher, far, further, carrier) = (0, 3, 4, 6);
    let shelters = [0, 0, 0, 1, 1, 1].map(|district| (Shelter, Some(district)));
    let mut bed = Testbed::divided(&[&shelters[..], &[(Truck, None)]].concat());
    let sighting = bed.create(publisher, json!({"name": "Ana Ruiz"}));
    [publisher, far].into_iter().for_each(|stop| bed.meet(carrier, stop));
    assert!(bed.read(far, sighting).is_some());

    let mut map = DistrictMap { version: 1000, ..bed.devices[far].membership.map.as_ref().unwrap().map.clone() };
    map.districts[0].publishers.retain(|&device| device != bed.devices[publisher].me.device);
    let map = Authority::found("province", Timestamp(0), [255; 32]).issue_map(map);
    bed.devices[far].take_notice(LOCAL, Notice::of_map(&map).into()).unwrap();
    // This one has never had the first map.
    std::sync::Arc::make_mut(&mut bed.devices[further].enrolment.fleet).map = Some(map);
    [far, further].into_iter().for_each(|shelter| bed.restart(shelter, false));
    bed.wait(crate::Millis::minutes(1));

    let later = bed.create(far, json!({"name": "Bo Chen"}));
    bed.meet(further, far);
    assert!(bed.read(further, sighting).is_some() && bed.read(further, later).is_some());
}
