//! Whole replicas keeping their bookkeeping and bodies at home, and sending abroad what must go.

use floodline_api::{Reply, Request, Stage};
use floodline_disk::{MemoryDisk, Table};
use floodline_fleet::Role::{Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use crate::Millis;
use crate::gossip::state::Topic;
use crate::log::Segment;
use crate::testbed::{Testbed, noise, released};

/// A district of the province: three shelters, of which the first publishes, and a truck.
struct District {
    town: usize,
    camps: [usize; 2],
    truck: usize,
}

const fn district(number: usize) -> District {
    District { town: 4 * number, camps: [4 * number + 1, 4 * number + 2], truck: 4 * number + 3 }
}

const NORTH: District = district(0);
const MIDDLE: District = district(1);
const SOUTH: District = district(2);
const TRUNK: [usize; 2] = [12, 13];

fn province() -> Testbed {
    let districts = (0..3).flat_map(|number| [Shelter, Shelter, Shelter, Truck].map(|role| (role, Some(number))));
    Testbed::divided(&Vec::from_iter(districts.chain([(Truck, None); 2])))
}

fn tour(bed: &mut Testbed, traveller: usize, stops: &[usize]) {
    for &stop in stops {
        let contact = bed.connect(traveller, stop);
        bed.run(contact, Millis::seconds(6), |_| false);
        bed.cut(contact);
        bed.skip(Millis::minutes(2));
    }
}

/// The district's truck goes out from the town and back.
fn round(bed: &mut Testbed, District { town, camps: [near, far], truck }: District) {
    tour(bed, truck, &[town, near, far, near, town]);
}

/// Every district has a round, and a truck drives the trunk road there and back.
fn day(bed: &mut Testbed) {
    [NORTH, MIDDLE, SOUTH].into_iter().for_each(|district| round(bed, district));
    // Each town's laptop is alone, so it publishes when its truck is there as a witness.
    bed.skip(Millis::hours(7));
    [NORTH, MIDDLE, SOUTH].into_iter().for_each(|district| tour(bed, district.truck, &[district.town]));
    tour(bed, TRUNK[0], &[NORTH.town, MIDDLE.town, SOUTH.town, MIDDLE.town, NORTH.town]);
}

fn has_whole(bed: &Testbed, device: usize, record: RecordId) -> bool {
    let device = &bed.devices[device];
    let record = device.log.index().get(&*device.cx.disk, record);
    record.is_some_and(|record| device.bodies().of_record(&record, &[]).len() == record.bodies().len())
}

fn has_notice(bed: &Testbed, device: usize, topic: Topic, author: usize) -> bool {
    bed.devices[device].gossip.get((topic, bed.devices[author].me.device)).is_some()
}

fn sighting(bed: &mut Testbed, device: usize) -> RecordId {
    bed.create(device, json!({"name": "Grace Achebe", "text": noise(device, 600)}))
}

#[test]
fn receipts_and_bodies_stay_at_home_and_an_ask_skips_the_districts_that_it_only_passes() {
    let mut bed = province();
    let record = sighting(&mut bed, NORTH.camps[1]);
    (0..2).for_each(|_| day(&mut bed));
    assert_eq!(bed.ask(NORTH.camps[1], Request::Stage(record)), Reply::Stage(Stage::Lasting));
    for abroad in [MIDDLE.town, MIDDLE.truck, SOUTH.camps[1]] {
        assert!(bed.devices[abroad].log.heads().has(record));
        assert!(!has_whole(&bed, abroad, record));
        assert!(!has_notice(&bed, abroad, Topic::Holdings(Default::default()), NORTH.camps[1]));
        assert_eq!(bed.devices[abroad].transit.bundles().count(), 0);
    }

    bed.ask(SOUTH.camps[1], Request::Fetch(record));
    (0..3).for_each(|_| day(&mut bed));
    assert!(has_whole(&bed, SOUTH.camps[1], record));
    assert!(!has_whole(&bed, MIDDLE.town, record) && !has_notice(&bed, MIDDLE.town, Topic::Asks, SOUTH.camps[1]));
    (0..2).for_each(|_| day(&mut bed));
    let is_asked = |device: &crate::Replica| device.gossip.asks().values().any(|asks| !asks.bodies.is_empty());
    assert!(!bed.devices.iter().any(is_asked), "the ask has not been taken down everywhere");
}

#[test]
fn an_ask_crosses_a_district_that_lies_between() {
    let mut bed = province();
    let over_the_ridges = |bed: &mut Testbed| {
        tour(bed, TRUNK[0], &[MIDDLE.camps[0], NORTH.town, MIDDLE.camps[0]]);
        round(bed, MIDDLE);
        tour(bed, TRUNK[1], &[MIDDLE.camps[1], SOUTH.town, MIDDLE.camps[1]]);
        round(bed, MIDDLE);
    };
    let record = sighting(&mut bed, NORTH.town);
    bed.skip(Millis::hours(7));
    round(&mut bed, NORTH);
    over_the_ridges(&mut bed);
    bed.ask(SOUTH.town, Request::Fetch(record));
    (0..2).for_each(|_| over_the_ridges(&mut bed));
    assert!(has_whole(&bed, SOUTH.town, record));
}

#[test]
fn an_ask_widens_when_its_route_has_failed() {
    let mut bed = province();
    let record = sighting(&mut bed, NORTH.camps[1]);
    (0..2).for_each(|_| day(&mut bed));
    bed.ask(SOUTH.town, Request::Fetch(record));
    let through_the_middle = |bed: &mut Testbed| {
        tour(bed, TRUNK[1], &[SOUTH.town, MIDDLE.town]);
        tour(bed, TRUNK[0], &[MIDDLE.town, NORTH.town, MIDDLE.town]);
        tour(bed, TRUNK[1], &[MIDDLE.town, SOUTH.town]);
        has_whole(bed, SOUTH.town, record)
    };
    assert!(!through_the_middle(&mut bed));
    bed.skip(Millis::hours(5 * 24));
    assert!(through_the_middle(&mut bed));
}

#[test]
fn an_ask_finds_a_body_whose_summary_a_neighbour_published() {
    let mut bed = province();
    let record = sighting(&mut bed, NORTH.camps[1]);
    // The segment goes abroad before its own town has heard of it, as it does when the publisher has been lost.
    bed.devices[NORTH.camps[1]].seal_all();
    let bytes = bed.devices[NORTH.camps[1]].cx.disk.get(Table::Segments, &0_u64.to_be_bytes()).unwrap();
    let town = &mut bed.devices[MIDDLE.town];
    let segment = Segment::verify(&bytes, &town.membership).unwrap();
    drop(town.log.add_segment(&mut town.cx, &segment, &bytes, &town.membership).unwrap());
    bed.skip(Millis::hours(7));
    tour(&mut bed, MIDDLE.truck, &[MIDDLE.town]);
    tour(&mut bed, TRUNK[0], &[MIDDLE.town, SOUTH.town]);
    assert!(bed.devices[SOUTH.town].log.heads().has(record) && !has_whole(&bed, MIDDLE.town, record));
    bed.ask(SOUTH.town, Request::Fetch(record));
    (0..3).for_each(|_| day(&mut bed));
    assert!(has_whole(&bed, SOUTH.town, record));
}

#[test]
fn a_records_holders_fetch_an_edit_from_another_district() {
    let mut bed = province();
    let record = sighting(&mut bed, NORTH.camps[1]);
    (0..3).for_each(|_| day(&mut bed));
    bed.edit(SOUTH.camps[0], record, json!({"set": {"latest": noise(1, 400)}}));
    (0..7).for_each(|_| day(&mut bed));
    for shelter in [NORTH.town, NORTH.camps[0], NORTH.camps[1]] {
        assert!(bed.read(shelter, record).is_some_and(|view| view.fields.contains_key("latest")));
        assert!(has_whole(&bed, shelter, record));
    }
    assert!(!has_whole(&bed, MIDDLE.town, record));
}

#[test]
fn a_district_with_too_few_shelters_uses_its_neighbours_and_hears_when_one_is_wiped() {
    const NEIGHBOUR: District = district(0);
    let (town, trunk) = (4, 5);
    let neighbour = [Shelter, Shelter, Shelter, Truck].map(|role| (role, Some(0)));
    let mut bed = Testbed::divided(&[&neighbour[..], &[(Shelter, Some(1)), (Truck, None)]].concat());
    let two_days = |bed: &mut Testbed| {
        for _ in 0..4 {
            tour(bed, trunk, &[town, NEIGHBOUR.town, town]);
            round(bed, NEIGHBOUR);
            bed.skip(Millis::hours(12));
        }
    };
    let record = sighting(&mut bed, town);
    two_days(&mut bed);
    assert_eq!(bed.ask(town, Request::Stage(record)), Reply::Stage(Stage::Lasting));

    let wiped = NEIGHBOUR.camps[0];
    let is_counted = |bed: &Testbed| {
        let (body_range, _) = bed.devices[town].body_store.bundles.first_key_value().unwrap();
        bed.devices[town].gossip.holders(*body_range).any(|holder| holder == bed.devices[wiped].me.device)
    };
    assert!(is_counted(&bed));
    bed.devices[wiped].cx.disk = Box::new(MemoryDisk::new(1 << 30));
    bed.restart(wiped, false);
    bed.wait(Millis::minutes(1));
    tour(&mut bed, NEIGHBOUR.truck, &[wiped, NEIGHBOUR.town]);
    tour(&mut bed, trunk, &[NEIGHBOUR.town, town]);
    assert!(!is_counted(&bed));
}

#[test]
fn news_is_dated_by_camp_at_home_and_by_district_elsewhere() {
    let mut bed = province();
    let (record, written) = (sighting(&mut bed, NORTH.camps[1]), bed.devices[0].cx.wall);
    (0..2).for_each(|_| day(&mut bed));
    let Reply::Status(status) = bed.ask(SOUTH.town, Request::Status) else { panic!("there is always a status") };
    let listed = Vec::from_iter(status.news.iter().map(|it| (&*it.camp, it.district, it.device.as_deref())));
    let camps = ["camp-8", "camp-9", "camp-10"].map(|camp| (camp, false, None));
    let districts = [("district-0 (district)", true, Some("shelter-2")), ("district-1 (district)", true, None)];
    assert_eq!(listed, [&camps[..], &districts].concat());
    let age = bed.devices[0].cx.wall.0.abs_diff(written.0);
    for said in [status.news[3].age_s, bed.read(SOUTH.town, record).unwrap().news_age_s] {
        assert!(said.is_some_and(|said| said.abs_diff(age) <= 2), "{said:?} is not {age}");
    }
}

#[test]
fn a_posted_phones_custodied_write_is_placed_only_once() {
    let districts = (0..2).flat_map(|number| [Shelter, Shelter, Shelter, Truck].map(|role| (role, Some(number))));
    let mut bed = Testbed::divided(&Vec::from_iter(districts.chain([(floodline_fleet::Role::Handheld, Some(0))])));
    let phone = 8;
    let sighting = bed.create(phone, json!({"text": noise(0, 300)}));
    tour(&mut bed, NORTH.truck, &[phone, NORTH.town, phone]);
    assert_eq!(bed.ask(phone, Request::Stage(sighting)), Reply::Stage(Stage::Custodied));
    // It stands in for a member, which has its text only in its outbox.
    let posted = &mut bed.devices[phone];
    let bundles = Vec::from_iter(posted.body_store.bundles.keys().copied());
    posted.body_store.evict(&mut *posted.cx.disk, &posted.log, &released(&bundles));
    for _ in 0..3 {
        tour(&mut bed, MIDDLE.truck, &[MIDDLE.town, MIDDLE.camps[0], phone]);
        bed.skip(Millis::hours(25));
    }
    assert!(bed.devices[phone].log.repeats().next().is_none(), "it was placed again");
}
