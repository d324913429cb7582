//! Texts that are on their way when a running fleet gets a new map. Each known bug has a control that passes.

use std::sync::Arc;

use floodline_api::{Reading, Reply, Request};
use floodline_fleet::Role::{Shelter, Truck};
use floodline_fleet::{Authority, DistrictId};
use floodline_record::{RecordId, Timestamp};
use serde_json::json;

use crate::Millis;
use crate::gossip::state::Notice;
use crate::link::LOCAL;
use crate::testbed::{Testbed, noise};

const HILLS: u8 = 0;
const COAST: u8 = 1;
const SHELTERS: usize = 7;
/// Each district's truck, and then the border truck.
const TRUCKS: [usize; 3] = [7, 8, 9];
/// The shelters at which the border truck calls.
const TOWNS: [usize; 2] = [0, 3];

/// A fleet whose shelters are in these districts.
fn province(districts: [u8; SHELTERS]) -> Testbed {
    let trucks = [(Truck, Some(HILLS)), (Truck, Some(COAST)), (Truck, None)];
    Testbed::divided(&Vec::from_iter(districts.into_iter().map(|it| (Shelter, Some(it))).chain(trucks)))
}

fn tour(bed: &mut Testbed, truck: usize, stops: &[usize]) {
    for &stop in stops {
        let contact = bed.connect(truck, stop);
        bed.run(contact, Millis::seconds(6), |_| false);
        bed.cut(contact);
        bed.skip(Millis::minutes(10));
    }
}

/// Gives a truck a new map, which moves a shelter's camp.
fn redraw(bed: &mut Testbed, truck: usize, shelter: usize, district: u8) {
    let mut map = bed.devices[truck].districts.map.as_ref().unwrap().map.clone();
    map.version += 1;
    map.camps.get_mut(&bed.devices[shelter].districts.me.camp.unwrap()).unwrap().district = DistrictId(district);
    map.appoint_publishers(bed.devices.iter().map(|device| &device.districts.me));
    let map = Authority::found("province", Timestamp(0), [255; 32]).issue_map(map);
    bed.devices[truck].take_notice(LOCAL, Arc::new(Notice::of_map(&map))).unwrap();
}

fn sight(bed: &mut Testbed, shelter: usize, seed: usize) -> RecordId {
    let record = bed.create(shelter, json!({"name": "Ana Ruiz", "text": noise(seed, 3000)}));
    bed.wait(Millis::seconds(10));
    record
}

fn assert_whole_at_three(bed: &mut Testbed, record: RecordId) {
    let is_whole = |&it: &usize| matches!(bed.ask(it, Request::Read(record)), Reply::Reading(Reading::Whole(_)));
    let holders = Vec::from_iter((0..SHELTERS).filter(is_whole));
    assert!(holders.len() >= 3, "the text is only at shelters {holders:?}");
}

fn write_in_a_district_of_two(is_by_new_map: bool) {
    let mut bed = province([HILLS, HILLS, if is_by_new_map { HILLS } else { COAST }, COAST, COAST, COAST, COAST]);
    let [hills, coast, border] = TRUCKS;
    let round = |bed: &mut Testbed| {
        tour(bed, hills, &[0, 1, 0]);
        tour(bed, coast, &[3, 2, 3]);
        tour(bed, border, &TOWNS);
    };
    sight(&mut bed, 0, 0);
    if is_by_new_map {
        tour(&mut bed, hills, &[0, 2, 1, 0]);
        redraw(&mut bed, border, 2, COAST);
    }
    tour(&mut bed, border, &TOWNS);
    round(&mut bed);
    let record = sight(&mut bed, 0, 1);
    for _ in 0..5 {
        round(&mut bed);
        bed.skip(Millis::hours(24));
    }
    assert_whole_at_three(&mut bed, record);
}

#[test]
fn a_district_that_was_enrolled_with_two_camps_exports_its_texts() {
    write_in_a_district_of_two(false);
}

#[test]
#[should_panic(expected = "the text is only at shelters [0, 1]")]
fn known_bug_a_district_that_a_map_leaves_with_two_camps_exports_its_texts() {
    write_in_a_district_of_two(true);
}
