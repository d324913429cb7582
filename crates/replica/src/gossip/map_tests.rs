//! District maps from two copies of the fleet's key.

use floodline_fleet::Role::{Shelter, Truck};
use floodline_fleet::{Authority, DistrictId, DistrictMap};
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
    bed.devices[publisher].seal_all();
    let edition = bed.edition_by([publisher, carrier]);
    bed.take_drive(far, &[edition], crate::Source::Trusted);
    assert!(bed.read(far, sighting).is_some());

    let mut map = DistrictMap { version: 1000, ..bed.devices[far].membership.latest_map.as_ref().unwrap().map.clone() };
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

#[test]
fn a_stale_copys_map_undoes_no_change_in_whichever_order_the_maps_come() {
    let (moved, other, carrier) = (2, 5, 6);
    for stops in [[0, 3, 0], [3, 0, 3]] {
        let shelters = [0, 0, 0, 1, 1, 1].map(|district| (Shelter, Some(district)));
        let mut bed = Testbed::divided(&[&shelters[..], &[(Truck, None)]].concat());
        for (shelter, district, version, given_to) in [(moved, 1, 1000, 0), (other, 0, 2000, 3)] {
            let mut key = Authority::found("province", Timestamp(0), [255; 32]);
            key.fleet.map = bed.devices[0].membership.fleet.map.clone();
            let mut map = DistrictMap { version, ..key.fleet.map.as_ref().unwrap().map.clone() };
            map.camps.get_mut(&bed.devices[shelter].me.camp.unwrap()).unwrap().district = DistrictId(district);
            map.appoint_publishers(bed.devices.iter().map(|device| &device.me));
            bed.devices[given_to].take_notice(LOCAL, Notice::of_map(&key.issue_map(map)).into()).unwrap();
        }
        stops.into_iter().chain(0..carrier).for_each(|stop| bed.meet(carrier, stop));
        for is_restarted in [false, true] {
            (0..carrier).filter(|_| is_restarted).for_each(|shelter| bed.restart(shelter, false));
            let districts = Vec::from_iter(bed.devices[..carrier].iter().map(|it| it.districts.own().unwrap().0));
            assert_eq!(districts, [0, 0, 1, 1, 1, 0]);
            assert!(bed.devices.iter().all(|it| it.membership.map == bed.devices[0].membership.map));
        }
        bed.wait(crate::Millis::minutes(1));
        let sighting = bed.create(moved, json!({"name": "Ana Ruiz"}));
        [(moved, 3), (moved, 4), (3, 4)].into_iter().for_each(|(one, other)| bed.meet(one, other));
        (0..2).flat_map(|_| 0..carrier).for_each(|stop| bed.meet(carrier, stop));
        assert!(bed.read(other, sighting).is_some(), "news does not cross between the merged districts");
    }
}
