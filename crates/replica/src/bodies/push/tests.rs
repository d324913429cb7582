use floodline_api::{Create, Kind, Reading, Reply, Request};
use floodline_disk::Table;
use floodline_fleet::Role::{Shelter, Truck};
use floodline_record::{Body, Json, RecordId, deflate};
use serde_json::json;

use super::*;
use crate::gossip::state::{Asks, Topic};
use crate::link::message::{Load, Urgency};
use crate::storage::rows::encode;
use crate::testbed::{Testbed, noise, released};

const SEEN_AT: usize = 0;
const WAITING: usize = 1;
const ELSEWHERE: usize = 2;
const TRUCK: usize = 3;

fn valley() -> Testbed {
    Testbed::divided(&[Shelter, Shelter, Shelter, Truck].map(|role| (role, Some(0))))
}

fn report(bed: &mut Testbed, name: &str) -> RecordId {
    let fields = serde_json::from_value(json!({"name": name, "status": "missing"})).unwrap();
    let create = Create { kind: Kind::Person, about: None, fields, key: None };
    let Reply::Written(written) = bed.ask(WAITING, Request::Create(create)) else { panic!("not a write") };
    written.record
}

fn sight(bed: &mut Testbed, name: &str) -> RecordId {
    let id = bed.create(SEEN_AT, json!({"name": name, "status": "alive", "text": noise(name.len(), 2000)}));
    bed.wait(Millis::seconds(1));
    id
}

fn drive(bed: &mut Testbed, stops: &[usize]) {
    stops.iter().for_each(|&stop| bed.meet(TRUCK, stop));
}

/// Bundles reach every shelter of so small a valley, so these tests look for the pushed copy itself.
fn has_pushed_copy(bed: &Testbed, device: usize, id: RecordId) -> bool {
    bed.devices[device].answers.has_body(id)
}

/// Leaves pushing as the only way for the bodies to travel.
fn drop_bundles(bed: &mut Testbed, device: usize) {
    let it = &mut bed.devices[device];
    it.seal_all();
    let body_ranges = Vec::from_iter(it.body_store.bundles.keys().copied());
    it.body_store.evict(&mut *it.cx.disk, &it.log, &released(&body_ranges));
}

fn is_whole(bed: &mut Testbed, device: usize, id: RecordId) -> bool {
    matches!(bed.ask(device, Request::Read(id)), Reply::Reading(Reading::Whole(_)))
}

#[test]
fn a_misspelt_sighting_is_whole_when_it_reaches_the_waiting_camp_and_a_strangers_is_not() {
    let mut bed = valley();
    report(&mut bed, "Catherine Mwangi");
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let (sought, stranger) = (sight(&mut bed, "Catherine Mwangy"), sight(&mut bed, "Pedro Kolb"));
    drop_bundles(&mut bed, SEEN_AT);
    drive(&mut bed, &[SEEN_AT]);
    bed.restart(TRUCK, false);
    bed.wait(Millis::minutes(2));
    drive(&mut bed, &[WAITING]);
    assert!(is_whole(&mut bed, WAITING, sought));
    assert!(bed.read(WAITING, stranger).is_some() && !is_whole(&mut bed, WAITING, stranger));

    bed.wait(Millis::minutes(2));
    assert!(!has_pushed_copy(&bed, TRUCK, sought), "the truck keeps what it has delivered");
}

fn create(bed: &mut Testbed, device: usize, create: serde_json::Value) -> RecordId {
    let reply = bed.ask(device, Request::Create(serde_json::from_value(create).unwrap()));
    let Reply::Written(written) = reply else { panic!("not a write") };
    written.record
}

#[test]
fn a_check_in_sets_off_a_push() {
    let mut bed = valley();
    report(&mut bed, "Ana Ruiz");
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let roster = create(&mut bed, SEEN_AT, json!({"kind": "roster", "fields": {"place": "School"}}));
    let check_in = bed.edit(SEEN_AT, roster, json!({"set": {"guest/0": "Ana Ruiz", "notes": noise(1, 2000)}}));
    bed.wait(Millis::seconds(10));
    assert!(has_pushed_copy(&bed, SEEN_AT, check_in.update), "its text is not pushed");
}

#[test]
fn a_report_that_a_vehicles_crew_made_sets_off_a_push() {
    let mut bed = valley();
    create(&mut bed, TRUCK, json!({"kind": "person", "fields": {"name": "Ana Ruiz", "status": "missing"}}));
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let sought = sight(&mut bed, "Ana Ruiz");
    assert!(has_pushed_copy(&bed, SEEN_AT, sought), "its text is not pushed");
}

#[test]
fn a_report_that_comes_later_is_matched_by_any_shelter_that_holds_the_body() {
    let mut bed = valley();
    let sought = sight(&mut bed, "Yusuf Demirci");
    drive(&mut bed, &[SEEN_AT, ELSEWHERE]);
    drop_bundles(&mut bed, TRUCK);
    report(&mut bed, "Yusuf Demirci");
    drive(&mut bed, &[WAITING]);
    assert!(!is_whole(&mut bed, WAITING, sought));
    drive(&mut bed, &[ELSEWHERE, WAITING]);
    assert!(has_pushed_copy(&bed, WAITING, sought));
}

#[test]
fn a_report_from_before_a_restart_is_matched_unless_it_has_been_closed() {
    let mut bed = valley();
    report(&mut bed, "Wanda Pilecki");
    let closed = report(&mut bed, "Helen Brandt");
    bed.edit(WAITING, closed, json!({"set": {"status": "reunited"}}));
    drive(&mut bed, &[WAITING, SEEN_AT]);
    bed.restart(SEEN_AT, false);
    bed.wait(Millis::minutes(1));
    let (open, closed) = (sight(&mut bed, "Wanda Pilecki"), sight(&mut bed, "Helen Brandt"));
    assert!(has_pushed_copy(&bed, SEEN_AT, open) && !has_pushed_copy(&bed, SEEN_AT, closed));
}

#[test]
fn a_report_draws_sightings_after_its_person_is_said_to_be_alive() {
    let mut bed = valley();
    let heard_of = report(&mut bed, "Wanda Pilecki");
    bed.edit(WAITING, heard_of, json!({"set": {"status": "alive"}}));
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let sought = sight(&mut bed, "Wanda Pilecki");
    assert!(has_pushed_copy(&bed, SEEN_AT, sought));
}

#[test]
fn a_corrected_name_or_a_reopened_report_sets_off_a_push() {
    let mut bed = valley();
    let [_, misnamed, closed] = ["Wanda Pilecki", "Unknown Man", "Helen Brandt"].map(|name| report(&mut bed, name));
    bed.edit(WAITING, closed, json!({"set": {"status": "reunited"}}));
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let sightings = ["Elderly Woman", "Yusuf Demirci", "Helen Brandt"].map(|name| sight(&mut bed, name));
    assert_eq!(sightings.map(|it| has_pushed_copy(&bed, SEEN_AT, it)), [false; 3]);

    bed.edit(SEEN_AT, sightings[0], json!({"set": {"name": "Wanda Pilecki"}}));
    bed.edit(WAITING, misnamed, json!({"set": {"name": "Yusuf Demirci"}}));
    bed.edit(WAITING, closed, json!({"set": {"status": "missing"}}));
    drive(&mut bed, &[WAITING, SEEN_AT]);
    assert_eq!(sightings.map(|it| has_pushed_copy(&bed, SEEN_AT, it)), [true; 3]);
}

#[test]
fn a_moved_phones_report_draws_the_body_to_the_camp_where_it_was_made() {
    let mut bed = Testbed::divided(&[Shelter, Shelter, Shelter, Truck, Role::Handheld].map(|role| (role, Some(0))));
    let fields = serde_json::from_value(json!({"name": "Ana Ruiz", "status": "missing"})).unwrap();
    let create = Request::Create(Create { kind: Kind::Person, about: None, fields, key: None });
    let Reply::Written(written) = bed.ask(4, create) else { panic!("not a write") };
    let handed = bed.devices[4].outbox.handed(&*bed.devices[4].cx.disk, written.update).unwrap();
    bed.devices[WAITING].take_waiting(crate::link::LOCAL, handed).unwrap();
    drive(&mut bed, &[WAITING, SEEN_AT]);
    bed.restart(SEEN_AT, false);
    bed.wait(Millis::minutes(1));
    let sought = sight(&mut bed, "Ana Ruiz");
    let labels = &bed.devices[SEEN_AT].pushes.labels.of(sought).unwrap().labels;
    assert_eq!(Vec::from_iter(labels.iter().map(|it| Some(it.camp))), [bed.devices[WAITING].me.camp]);
}

#[test]
fn a_proof_is_not_sent_at_home_and_is_rebuilt_for_the_border() {
    let cast = [(Shelter, Some(0)), (Shelter, Some(1)), (Shelter, Some(0)), (Truck, Some(0)), (Truck, None)];
    let mut bed = Testbed::divided(&[&cast[..], &[(Shelter, Some(0))]].concat());
    let sought = sight(&mut bed, "Ana Ruiz");
    // The proof has the rest of its writer's run.
    (0..100).for_each(|n| _ = bed.create(SEEN_AT, json!({"place": noise(n, 40)})));
    let camp = bed.devices[WAITING].me.camp.unwrap();
    let label = Label { camp, doubt: 0, best_delay: u8::MAX, copies: 0, hand_overs: 0, is_delivered: false };
    let source = &mut bed.devices[SEEN_AT];
    source.seal_all();
    let parts = parts!(source);
    assert!(source.pushes.address(parts, sought, label, LIFE.1, false));
    drive(&mut bed, &[SEEN_AT, ELSEWHERE]);
    [ELSEWHERE, WAITING].into_iter().for_each(|stop| bed.meet(TRUCK + 1, stop));
    assert!(has_pushed_copy(&bed, WAITING, sought));
    let [at_home, abroad] = [ELSEWHERE, WAITING].map(|it| bed.devices[it].tally.contact.pushed);
    assert!(at_home < abroad / 2, "{at_home} bytes at home, and {abroad} abroad");
}

#[test]
fn a_false_body_is_not_kept_and_does_not_shut_out_the_true_one() {
    let mut bed = valley();
    report(&mut bed, "Ana Ruiz");
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let sought = sight(&mut bed, "Ana Ruiz");
    drop_bundles(&mut bed, SEEN_AT);
    drive(&mut bed, &[SEEN_AT]);
    let forged = deflate(&encode(&Body(vec![Json::new(&noise(1, 2000))])));
    bed.devices[TRUCK].cx.disk.put(Table::Answers, &encode(&Load::Body(sought)), &forged);
    drive(&mut bed, &[WAITING]);
    assert!(!has_pushed_copy(&bed, WAITING, sought) && !is_whole(&mut bed, WAITING, sought));
    bed.meet(SEEN_AT, WAITING);
    assert!(is_whole(&mut bed, WAITING, sought));
}

#[test]
fn only_the_waiting_camp_keeps_a_body_once_its_label_has_expired() {
    let mut bed = valley();
    report(&mut bed, "Ana Ruiz");
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let sought = sight(&mut bed, "Ana Ruiz");
    drive(&mut bed, &[SEEN_AT, ELSEWHERE, WAITING]);
    assert_eq!([SEEN_AT, ELSEWHERE, WAITING].map(|it| has_pushed_copy(&bed, it, sought)), [true; 3]);
    for device in &mut bed.devices {
        device.cx.now = device.cx.now + LIFE.0;
        device.make_room();
    }
    assert_eq!([SEEN_AT, ELSEWHERE, WAITING].map(|it| has_pushed_copy(&bed, it, sought)), [false, false, true]);
    assert_eq!(bed.devices[ELSEWHERE].cx.disk.bytes(Table::Answers), 0);
}

#[test]
fn an_answer_that_is_being_pushed_goes_first_only_to_the_askers_camp() {
    let mut bed = valley();
    report(&mut bed, "Ana Ruiz");
    drive(&mut bed, &[WAITING, SEEN_AT]);
    let (sought, stranger) = (sight(&mut bed, "Ana Ruiz"), sight(&mut bed, "Pedro Kolb"));
    let asks = Asks { bodies: [sought, stranger].into(), ..Asks::default() };
    bed.devices[WAITING].publish(Topic::Asks, &asks);
    drive(&mut bed, &[WAITING]);
    for (peer, expected) in [(TRUCK, Urgency::Race), (WAITING, Urgency::Asked)] {
        let contact = bed.connect(peer, SEEN_AT);
        bed.run(contact, Millis::seconds(5), |_| false);
        let offers = bed.devices[SEEN_AT].answers_for(contact.0[1].1);
        let urgencies = Vec::from_iter(offers.iter().map(|it| (it.load, it.urgency)));
        assert_eq!(urgencies, [(Load::Body(sought), expected), (Load::Body(stranger), Urgency::Asked)]);
        bed.cut(contact);
    }
}

#[test]
fn a_body_crosses_two_borders_without_its_bundle() {
    let mut bed =
        Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(2)), (Shelter, Some(1)), (Truck, None), (Truck, None)]);
    let sought = sight(&mut bed, "Ana Ruiz");
    let camp = bed.devices[WAITING].me.camp.unwrap();
    let label = Label { camp, doubt: 0, best_delay: u8::MAX, copies: 0, hand_overs: 0, is_delivered: false };
    let source = &mut bed.devices[SEEN_AT];
    let parts = parts!(source);
    assert!(source.pushes.address(parts, sought, label, LIFE.1, false));
    drive(&mut bed, &[SEEN_AT, ELSEWHERE]);
    bed.meet(TRUCK + 1, ELSEWHERE);
    bed.meet(TRUCK + 1, WAITING);
    assert!(has_pushed_copy(&bed, WAITING, sought));
}

#[test]
fn a_nearer_carrier_is_pressing_a_slower_one_takes_spare_room_and_a_far_slower_one_gets_nothing() {
    let priority = |peer_delay, doubt, hand_overs| {
        let label = Label { camp: CampId(0), doubt, best_delay: 30, copies: 0, hand_overs, is_delivered: false };
        PushPolicy::default().priority(&policy::Choice { label, own_delay: 60, peer_delay, draw: 0 })
    };
    assert!(priority(10, 0, 5) > priority(20, 0, 5) && priority(20, 0, 5) > Some(0));
    assert!(priority(40, 0, 5).is_some_and(|it| it < 0));
    assert!(priority(40, 1, 5) < priority(40, 0, 5) && priority(40, 0, 9) < priority(40, 0, 5));
    assert_eq!((priority(70, 0, 5), priority(40, 0, 40)), (None, None));
}
