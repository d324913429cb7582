//! Texts that are on their way when a running fleet gets a new map.

use std::sync::Arc;

use floodline_api::{Reading, Reply, Request};
use floodline_disk::Table;
use floodline_fleet::Role::{Shelter, Truck};
use floodline_fleet::{Authority, DistrictId, SignedMap};
use floodline_record::{RecordId, Timestamp};
use serde_json::json;

use crate::Millis;
use crate::gossip::state::Notice;
use crate::link::LOCAL;
use crate::storage::rows::Rows;
use crate::testbed::{Testbed, noise, released};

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

/// A new map, which moves a shelter's camp.
fn redrawn(bed: &Testbed, shelter: usize, district: u8) -> Arc<SignedMap> {
    let mut map = Arc::unwrap_or_clone(bed.devices[shelter].districts.map.clone().unwrap());
    map.version += 1;
    map.camps.get_mut(&bed.devices[shelter].districts.me.camp.unwrap()).unwrap().district = DistrictId(district);
    map.appoint_publishers(bed.devices.iter().map(|device| &device.districts.me));
    Authority::found("province", Timestamp(0), [255; 32]).issue_map(map)
}

/// Gives a truck that map.
fn redraw(bed: &mut Testbed, truck: usize, shelter: usize, district: u8) {
    let notice = Notice::of_map(&redrawn(bed, shelter, district));
    bed.devices[truck].take_notice(LOCAL, Arc::new(notice)).unwrap();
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
fn a_district_that_a_map_leaves_with_two_camps_exports_its_texts() {
    write_in_a_district_of_two(true);
}

#[test]
fn a_camp_that_a_map_moves_exports_the_texts_whose_cores_had_left() {
    for comes_as_a_file in [false, true] {
        let mut bed = province([HILLS, HILLS, HILLS, COAST, COAST, COAST, COAST]);
        let ([hills, _, border], [weir, quay]) = (TRUCKS, TOWNS);
        let record = sight(&mut bed, quay, 0);
        // The truck takes the core, and leaves before it is given the text.
        bed.meet_until(border, quay, |devices| devices[border].log.heads().has(record));
        let truck = &mut bed.devices[border];
        let bundles = Vec::from_iter(truck.body_store.bundles.keys().copied());
        truck.body_store.evict(&mut *truck.cx.disk, &truck.log, &released(&bundles));
        tour(&mut bed, border, &[weir]);
        assert!(bed.read(weir, record).is_some());
        tour(&mut bed, hills, &[0, 1, 2]);

        if comes_as_a_file {
            Arc::make_mut(&mut bed.devices[quay].enrolment.fleet).map = Some(redrawn(&bed, quay, HILLS));
            bed.restart(quay, false);
            bed.wait(Millis::minutes(1));
        } else {
            redraw(&mut bed, hills, quay, HILLS);
        }
        for _ in 0..2 {
            tour(&mut bed, hills, &[quay, 0, 1, 2]);
            bed.skip(Millis::hours(12));
        }
        assert_whole_at_three(&mut bed, record);
    }
}

#[test]
fn shelters_complete_a_record_of_which_they_have_no_note() {
    let mut bed = province([HILLS, HILLS, HILLS, COAST, COAST, COAST, COAST]);
    let [hills, coast, border] = TRUCKS;
    let rounds = |bed: &mut Testbed, count| {
        for _ in 0..count {
            tour(bed, hills, &[0, 1, 2, 0]);
            tour(bed, coast, &[3, 4, 5, 3]);
            tour(bed, border, &[0, 3, 0]);
            bed.skip(Millis::hours(7));
        }
    };
    let record = sight(&mut bed, 0, 0);
    rounds(&mut bed, 2);
    bed.edit(3, record, json!({"set": {"notes": noise(1, 3000)}}));
    // A text that is short of copies would leave with the border truck.
    tour(&mut bed, coast, &[3, 4, 5, 3]);
    // An earlier release made no addenda.
    for device in [3, 4, 5, coast] {
        bed.devices[device].cx.disk.clear(Table::Answers, crate::inventory::SharedKey::ADDENDA);
        bed.restart(device, false);
    }
    bed.wait(Millis::minutes(1));
    [3, 0].into_iter().for_each(|town| bed.meet(border, town));
    tour(&mut bed, hills, &[0, 1, 2]);
    // An earlier release deleted its note when it asked, and no release makes one before the fleet is divided.
    for shelter in 0..3 {
        assert_eq!(bed.read(shelter, record).unwrap().pending.len(), 1);
        for rows in ["completing ", "wishes", "turns of completion", "survey for completion"] {
            bed.devices[shelter].cx.disk.clear(Table::State, rows.as_bytes());
        }
        bed.restart(shelter, false);
    }
    bed.wait(Millis::minutes(1));
    rounds(&mut bed, 3);
    assert_whole_at_three(&mut bed, record);
}

#[test]
fn a_shelter_that_has_left_a_records_district_sends_its_first_text_home() {
    let mut bed = province([HILLS, HILLS, HILLS, HILLS, COAST, COAST, COAST]);
    let ([hills, coast, border], moved, other) = (TRUCKS, 2, 3);
    let record = sight(&mut bed, 0, 0);
    tour(&mut bed, hills, &[0, 1, moved, 1, 0, other]);
    assert_eq!(bed.read(other, record).unwrap().pending.len(), 1);
    redraw(&mut bed, coast, moved, COAST);
    tour(&mut bed, coast, &[moved, 4]);
    bed.edit(0, record, json!({"set": {"notes": noise(1, 300)}}));
    for _ in 0..3 {
        tour(&mut bed, hills, &[0, 1, other, 0]);
        tour(&mut bed, border, &[0, 4]);
        tour(&mut bed, coast, &[4, moved]);
        bed.skip(Millis::hours(2));
        bed.wait(Millis::minutes(1));
        tour(&mut bed, coast, &[moved, 4]);
        tour(&mut bed, border, &[4, 0]);
    }
    assert!(!bed.devices[other].body_store.has_body(&*bed.devices[other].cx.disk, record));
    assert!(bed.read(other, record).unwrap().pending.is_empty());
}
