//! Whole replicas making, carrying and admitting cores.

mod annexes;
mod flags;
mod theft;

use floodline_disk::Table;
use floodline_fleet::DistrictId;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use crate::link::message::SyncMessage;
use crate::sync::transit::Elsewhere;
use crate::testbed::{Testbed, noise, released};
use crate::version::Span;
use crate::{Consignment, Millis, Source};

const TOWN: [usize; 3] = [0, 1, 2];
/// Another camp of the first district, and a truck that stays in that district.
const CAMP: usize = 3;
const LOCAL_TRUCK: usize = 4;
const TRUNK: [usize; 2] = [5, 6];
const PHONE: usize = 7;
/// Another shelter of the second district.
const NEIGHBOUR: usize = 9;

fn province() -> Testbed {
    let (shelter, truck) = (|district| (Shelter, Some(district)), |district| (Truck, district));
    let phone = (Handheld, Some(0));
    let cast = [shelter(0), shelter(1), shelter(2), shelter(0), truck(Some(0)), truck(None), truck(None), phone];
    // A district with fewer than three shelters would export its segments.
    Testbed::divided(&[&cast[..], &[0, 1, 1, 2, 2].map(shelter)].concat())
}

/// One device meets each of the others in turn.
fn tour(bed: &mut Testbed, traveller: usize, stops: &[usize]) {
    stops.iter().for_each(|&stop| bed.meet(traveller, stop));
}

fn has(bed: &Testbed, device: usize, update: RecordId) -> bool {
    bed.devices[device].log.heads().has(update)
}

fn first_position(bed: &Testbed, hub: usize) -> Span {
    Span { stream: bed.devices[hub].stream, first: 1, last: 1 }
}

/// Whether each item of the device's log is a core.
fn cores(bed: &Testbed, device: usize) -> Vec<bool> {
    bed.devices[device].log.items_from(0).map(|(_, item)| item.is_core()).collect()
}

/// A sighting is logged at the camp, and brought to its town.
fn sighting_in_town(bed: &mut Testbed) -> RecordId {
    let sighting = bed.create(CAMP, json!({"name": "Grace Achebe", "blankets": 0}));
    tour(bed, LOCAL_TRUCK, &[CAMP, TOWN[0]]);
    sighting
}

#[test]
fn a_name_crosses_three_districts_and_its_segment_stays_at_home() {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);
    tour(&mut bed, TRUNK[1], &[TOWN[1], TOWN[2]]);
    for town in [TOWN[1], TOWN[2]] {
        bed.restart(town, false);
        assert!(bed.read(town, sighting).is_some());
        assert_eq!(cores(&bed, town), [true]);
    }
    assert_eq!([TOWN[0], LOCAL_TRUCK, TRUNK[0]].map(|it| cores(&bed, it)), [[false], [false], [true]]);
}

#[test]
fn news_leaves_at_once_from_any_camp_that_a_border_carrier_calls_at() {
    for stop in [CAMP, PHONE, LOCAL_TRUCK] {
        let mut bed = province();
        let sighting = bed.create(CAMP, json!({"name": "Grace Achebe"}));
        [PHONE, LOCAL_TRUCK].into_iter().for_each(|it| bed.meet(it, CAMP));
        tour(&mut bed, TRUNK[0], &[stop, TOWN[1]]);
        assert!(has(&bed, TOWN[1], sighting));
        assert_eq!(cores(&bed, TOWN[1]), [true]);
    }
}

#[test]
fn a_truck_that_strays_into_another_district_brings_the_news_at_once() {
    let mut bed = province();
    let sighting = bed.create(PHONE, json!({"name": "Grace Achebe"}));
    tour(&mut bed, LOCAL_TRUCK, &[PHONE, TOWN[1]]);
    assert!(has(&bed, TOWN[1], sighting));
}

#[test]
fn a_core_that_comes_home_first_gives_way_to_its_segment_and_counts_once() {
    let mut bed = province();
    let stock = bed.create(CAMP, json!({"blankets": 0}));
    bed.edit(CAMP, stock, json!({"add": {"blankets": 10}}));
    bed.meet(LOCAL_TRUCK, CAMP);
    tour(&mut bed, TRUNK[0], &[CAMP, TOWN[0]]);
    assert_eq!(cores(&bed, TOWN[0]), [true]);
    tour(&mut bed, LOCAL_TRUCK, &[CAMP, TOWN[0]]);
    bed.restart(TOWN[0], false);
    assert_eq!(cores(&bed, TOWN[0]), [false]);
    assert_eq!(bed.read(TOWN[0], stock).unwrap().value("blankets"), Some(&json!(10)));
}

#[test]
fn a_core_goes_as_a_delta_whoever_vouched_for_those_before_it() {
    let mut bed = province();
    for trunk in [TRUNK[0], TRUNK[1], TRUNK[0]] {
        (0..40).for_each(|n| _ = bed.create(TOWN[0], json!({"place": noise(n, 40)})));
        tour(&mut bed, LOCAL_TRUCK, &[TOWN[0], CAMP]);
        tour(&mut bed, trunk, &[CAMP, TOWN[1]]);
    }
    bed.meet(NEIGHBOUR, TOWN[1]);
    assert_eq!(cores(&bed, NEIGHBOUR), [true; 3]);
    let device = &bed.devices[NEIGHBOUR];
    let (cost, alone) = (device.tally.contact.summaries, u64::from(device.log.items_from(0).next().unwrap().1.bytes));
    assert!(cost < 2 * alone, "{cost} bytes for three cores of {alone}");
}

#[test]
fn a_handheld_that_has_dropped_its_log_remembers_the_cores_that_it_had() {
    let mut bed = province();
    sighting_in_town(&mut bed);
    let drop_log = |bed: &mut Testbed| {
        let phone = &mut bed.devices[PHONE];
        let offsets: Vec<_> = phone.log.items_from(0).map(|(offset, _)| offset).collect();
        phone.log.drop_segments(&mut phone.cx, &released(&offsets));
    };
    bed.meet(PHONE, TOWN[0]);
    drop_log(&mut bed);
    bed.create(TOWN[1], json!({"name": "Xiu Zhou"}));
    bed.meet(NEIGHBOUR, TOWN[1]);
    tour(&mut bed, TRUNK[0], &[NEIGHBOUR, TOWN[0], NEIGHBOUR]);
    bed.meet(PHONE, TOWN[0]);
    assert_eq!(cores(&bed, PHONE), [true]);
    drop_log(&mut bed);
    bed.restart(PHONE, false);
    assert!(bed.devices[PHONE].log.meets(bed.devices[TOWN[1]].log.vector()));
}

#[test]
fn a_stored_edition_still_opens_and_travels_and_its_updates_count_once() {
    let mut bed = province();
    let stock = bed.create(TOWN[0], json!({"blankets": 0}));
    bed.edit(TOWN[0], stock, json!({"add": {"blankets": 10}}));
    bed.meet(LOCAL_TRUCK, TOWN[0]);
    let edition = bed.edition_by([TOWN[0], LOCAL_TRUCK]);
    bed.take_drive(TOWN[1], &[edition], Source::Trusted);
    bed.restart(TOWN[1], false);
    // This depends on the edition, so the edition must reach every district.
    bed.edit(TOWN[1], stock, json!({"add": {"blankets": 5}}));
    bed.edit(TOWN[0], stock, json!({"add": {"blankets": 1}}));
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1], TOWN[2], TOWN[0]]);
    for town in TOWN {
        assert_eq!(bed.read(town, stock).unwrap().value("blankets"), Some(&json!(16)));
    }
}

#[test]
fn a_border_carrier_may_drop_cores_without_receipts_and_a_home_truck_may_not_drop_segments() {
    let mut bed = province();
    sighting_in_town(&mut bed);
    bed.meet(TRUNK[0], TOWN[0]);
    let mut spare_at = |device: usize| {
        let crate::Replica { me, membership, gossip, log, body_store, sheltered, .. } = &mut bed.devices[device];
        sheltered.spare_segments(me.role, membership, gossip, log, body_store, u64::MAX).len()
    };
    assert_eq!([TRUNK[0], LOCAL_TRUCK].map(&mut spare_at), [1, 0]);
}

#[test]
fn a_lone_phone_gives_its_writes_and_their_past_to_a_vehicle_of_any_district() {
    let mut bed = province();
    let sighting = bed.create(CAMP, json!({"name": "Grace Achebe"}));
    bed.meet(PHONE, CAMP);
    bed.read(PHONE, sighting);
    let edit = bed.edit(PHONE, sighting, json!({"set": {"name": "Grace A."}})).update;
    bed.meet(TRUNK[1], PHONE);
    let (trunk, position) = (&bed.devices[TRUNK[1]], first_position(&bed, PHONE));
    assert!(has(&bed, TRUNK[1], sighting) && has(&bed, TRUNK[1], edit));
    assert!(trunk.log.retains(position) && trunk.body_store.has_any_of(position), "the write has no second copy");
}

#[test]
fn a_posted_phone_counts_each_amount_once_and_its_write_waits_for_its_past() {
    let mut bed = province();
    let stock = bed.create(PHONE, json!({"blankets": 0}));
    bed.meet(PHONE, TOWN[0]);
    bed.edit(TOWN[0], stock, json!({"add": {"blankets": 10}}));
    bed.meet(PHONE, TOWN[0]);
    bed.read(PHONE, stock);
    let cache = bed.devices[PHONE].cache.cut.vector.clone();
    let unseen = bed.edit(TOWN[0], stock, json!({"add": {"blankets": 5}})).update;

    let later = bed.edit(PHONE, stock, json!({"add": {"blankets": 1}})).update;
    let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, later).unwrap();
    bed.devices[TOWN[1]].take_waiting(crate::link::LOCAL, handed).unwrap();
    assert!(!has(&bed, TOWN[1], later));
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);

    let hub = &bed.devices[TOWN[1]];
    assert!(hub.log.meets(&cache));
    let missed = hub.log.since(&*hub.cx.disk, &cache, |_| true).unwrap();
    assert_eq!(Vec::from_iter(missed.iter().map(|update| update.id)), [unseen, later]);

    // The other way round, a cache that has the cores lacks nothing of the segments.
    let home = &bed.devices[TOWN[0]];
    assert_eq!(home.log.since(&*home.cx.disk, hub.log.vector(), |_| true), Some(Vec::new()));
}

#[test]
fn a_repaired_shelter_takes_its_cores_back() {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);
    let edit = bed.edit(TOWN[1], sighting, json!({"add": {"blankets": 2}})).update;
    bed.repair(TOWN[1], |table, _| table == Table::Items);
    bed.wait(Millis::minutes(1));
    assert!(has(&bed, TOWN[1], sighting) && has(&bed, TOWN[1], edit));
}

#[test]
fn a_drive_brings_another_districts_news_without_flooding_its_history() {
    let mut bed = province();
    let older = bed.create(TOWN[1], json!({"name": "Grace Achebe"}));
    bed.meet(TRUNK[0], TOWN[1]);
    let fresh = bed.create(TOWN[1], json!({"name": "Xiu Zhou"}));
    let freight = bed.devices[TOWN[1]].load(Default::default()).freight;
    bed.devices[CAMP].unload(&Consignment {
        freight,
        source: Source::Trusted,
        after_segments: true,
        last_box: [0; 16],
    });
    tour(&mut bed, LOCAL_TRUCK, &[CAMP, TOWN[0]]);
    assert!(has(&bed, TOWN[0], older) && has(&bed, TOWN[0], fresh));
    assert!(!bed.devices[TOWN[0]].log.retains(first_position(&bed, TOWN[1])));
    tour(&mut bed, TRUNK[1], &[TOWN[0], TOWN[2]]);
    assert!(has(&bed, TOWN[2], fresh));
}

#[test]
fn a_hub_from_another_district_serves_members_that_have_its_old_segments_only_as_cores() {
    // Whichever phone is elected has been posted in one of the runs.
    for posted in 0..3 {
        let phones = [0, 1, 2].map(|phone| (Handheld, Some(u8::from(phone != posted))));
        let shelters = [0, 0, 0, 1, 1, 1].map(|district| (Shelter, Some(district)));
        let mut bed = Testbed::divided(&[&phones[..], &[(Truck, None)], &shelters].concat());
        let (trunk, town) = (3, 4);
        let sighting = bed.create(town, json!({"name": "Grace Achebe"}));
        bed.meet(posted, town);
        bed.skip(Millis::hours(6));
        bed.meet(town + 1, town);
        tour(&mut bed, trunk, &[town, 0, 1, 2]);
        for _ in 0..2 {
            bed.skip(Millis::hours(25));
            bed.meet(posted, town + 3);
        }
        assert_eq!(bed.devices[posted].districts.own(), Some(DistrictId(1)));
        bed.devices.truncate(3);
        bed.gather();
        bed.wait(Millis::minutes(2));
        assert!((0..3).all(|phone| bed.read(phone, sighting).is_some()), "phone {posted} was posted");
    }
}

#[test]
fn a_posted_phones_waiting_write_goes_to_two_carriers_until_it_is_overdue() {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    bed.meet(PHONE, TOWN[0]);
    bed.read(PHONE, sighting);
    let edit = bed.edit(PHONE, sighting, json!({"set": {"name": "Grace A."}})).update;
    let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, edit).unwrap();
    bed.devices[TOWN[1]].take_waiting(crate::link::LOCAL, handed).unwrap();
    let hub = &mut bed.devices[TOWN[1]];
    hub.waiting.note_time(&mut hub.cx);
    for expected in [1, 1, 0] {
        assert_eq!(hub.waiting.to_be_carried(0, false, true, hub.cx.elapsed() + Millis::hours(72)).count(), expected);
        hub.waiting.note_delivered(edit);
    }
    assert_eq!(hub.waiting.to_be_carried(0, false, true, hub.cx.elapsed() + Millis::hours(10 * 24)).count(), 1);
}

#[test]
fn a_core_of_bulky_summaries_is_no_larger_than_a_full_segment() {
    let mut bed = province();
    let bulky = |record: usize| {
        json!(serde_json::Map::from_iter((0..450).map(|n| (format!("f{n}"), noise(450 * record + n, 40)))))
    };
    let records = Vec::from_iter((0..12).map(|record| bed.create(TOWN[0], bulky(record))));
    bed.meet(LOCAL_TRUCK, TOWN[0]);
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);
    assert!(records.iter().all(|&record| has(&bed, TOWN[1], record)));
    assert!(bed.devices[TOWN[1]].log.items_from(0).all(|(_, core)| core.bytes <= 66 << 10));
}

#[test]
fn a_truck_does_not_give_a_write_a_new_position_at_every_pass() {
    // The first position of a write with no body is in no index.
    for (fields, repeats) in [(json!({"text": noise(1, 2000)}), 0), (json!({"status": "seen"}), 1)] {
        let mut bed = province();
        let has_text = fields.get("text").is_some();
        let write = bed.create(PHONE, fields);
        let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, write).unwrap();
        for _ in 0..3 {
            let contact = bed.connect(LOCAL_TRUCK, PHONE);
            bed.run(contact, Millis::seconds(20), |_| false);
            bed.devices[LOCAL_TRUCK].trade(contact.0[0].1, SyncMessage::Stuck(vec![handed.clone()])).unwrap();
            bed.cut(contact);
        }
        let truck = &bed.devices[LOCAL_TRUCK];
        assert_eq!(truck.log.repeats().count(), repeats);
        assert_eq!(truck.body_store.has_body(&*truck.cx.disk, write), has_text);
    }
}

#[test]
fn a_core_and_a_segment_in_transit_are_each_pinned_until_they_have_custody() {
    for (source, is_core) in [(TOWN[0], false), (TRUNK[0], true)] {
        let mut bed = province();
        bed.create(TOWN[0], json!({"name": "Grace Achebe"}));
        [LOCAL_TRUCK, TRUNK[0]].into_iter().for_each(|truck| bed.meet(truck, TOWN[0]));
        let abroad = [TOWN[1], TOWN[2]].map(|it| bed.devices[it].me.device);
        let [source, phone] = bed.devices.get_disjoint_mut([source, PHONE]).unwrap();
        let room = phone.budget().for_transit();
        // The phone's vector counts it, as it would after a skip.
        let elsewhere = Elsewhere::new(phone.me.device, &phone.membership, &phone.gossip, source.log.vector());
        let (offset, item) = source.log.items_from(0).next().unwrap();
        let bytes = source.cx.disk.get(Table::Segments, &offset.to_be_bytes()).unwrap();
        assert!(phone.transit.put_segment(&mut phone.cx, (item.span, &bytes), source.me.device, &elsewhere, room));
        assert_eq!(phone.transit.droppable_bytes(), 0, "at most its two vouchers are known to have it");
        abroad.into_iter().for_each(|it| phone.transit.note_log(&mut *phone.cx.disk, it, source.log.vector()));
        phone.transit.review_custody(&elsewhere);
        let expected = if is_core { [0, bytes.len() as u64] } else { [bytes.len() as u64, 0] };
        let found = [phone.transit.pinned_bytes(), phone.transit.droppable_bytes()];
        assert_eq!(found, expected, "a shelter abroad has only the core");
    }
}
