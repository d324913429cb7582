//! A device that signs two histories is named, and the shelters still agree.

use floodline_api::{Create, Kind, Reply, Request, Stage};
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::{Residue, Target};
use serde_json::{Value, json};

use super::rivals::ITEMS_A_STEP;
use super::*;
use crate::TIDY_EVERY;
use crate::gossip::state::{Notice, Topic};
use crate::link::LOCAL;
use crate::testbed::{Testbed, noise};

const NORTH: usize = 0;
const SOUTH: usize = 1;
const PHONE: usize = 2;

/// The same seeds give the phone's copy in the second fleet the same key, and the same number for its run.
fn two_fleets() -> [Testbed; 2] {
    [(); 2].map(|()| Testbed::new(&[Shelter, Shelter, Handheld]))
}

fn forks(bed: &mut Testbed, shelter: usize) -> Vec<(String, Vec<RecordId>)> {
    let Reply::Status(status) = bed.ask(shelter, Request::Status) else { panic!("there is always a status") };
    status.forks.into_iter().map(|fork| (fork.name, fork.records)).collect()
}

/// The phone gives each shelter many equal writes, and then one with these fields under one id. The shelters meet.
fn hand_in_twice(first: Value, second: Value) -> (Testbed, UpdateId) {
    let [mut bed, mut copy] = two_fleets();
    let mut ids = Vec::new();
    for (fleet, last) in [(&mut bed, first), (&mut copy, second)] {
        ids = (0..ITEMS_A_STEP + 10).map(|n| fleet.create(PHONE, json!({"age": n}))).collect();
        ids.push(fleet.create(PHONE, last));
    }
    for &id in &ids {
        let handed = |phone: &crate::Replica| phone.outbox.handed(&*phone.cx.disk, id).unwrap();
        let (mut first, mut second) = (handed(&bed.devices[PHONE]), handed(&copy.devices[PHONE]));
        (first.needs, second.needs) = Default::default();
        bed.devices[NORTH].take_waiting(LOCAL, first).unwrap();
        bed.devices[SOUTH].take_waiting(LOCAL, second).unwrap();
    }
    bed.meet(NORTH, SOUTH);
    bed.restart(SOUTH, false);
    bed.wait(TIDY_EVERY + Millis::minutes(1));
    assert_eq!(bed.devices[SOUTH].log.repeats().count(), ids.len());
    (bed, ids[ids.len() - 1])
}

#[test]
fn both_shelters_name_a_device_that_signed_two_updates_under_one_id() {
    let (mut bed, ana) = hand_in_twice(json!({"status": "dead"}), json!({"status": "alive"}));
    bed.restart(NORTH, false);
    for shelter in [NORTH, SOUTH] {
        assert_eq!(forks(&mut bed, shelter), [("handheld-2".into(), vec![ana])]);
    }
    // This is what the status advises.
    bed.wait(Millis::minutes(1));
    bed.edit(NORTH, ana, json!({"set": {"status": "missing"}}));
    bed.meet(NORTH, SOUTH);
    assert_eq!(bed.devices[NORTH].local().own_copy(ana), bed.devices[SOUTH].local().own_copy(ana));
}

#[test]
fn a_write_that_is_handed_in_twice_is_no_fork() {
    let (mut bed, _) = hand_in_twice(json!({"status": "alive"}), json!({"status": "alive"}));
    assert!(forks(&mut bed, NORTH).is_empty() && forks(&mut bed, SOUTH).is_empty());
}

/// As its own hub, the phone gives its first position to `first` for the north, and to `second` for the south.
fn place_twice(first: &str, second: &str) -> (Testbed, RecordId) {
    let [mut bed, mut copy] = two_fleets();
    let ana = bed.create(PHONE, json!({"status": first}));
    copy.create(PHONE, json!({"status": second}));
    bed.meet(PHONE, NORTH);
    copy.meet(PHONE, NORTH);
    std::mem::swap(&mut bed.devices[PHONE], &mut copy.devices[PHONE]);
    bed.meet(PHONE, SOUTH);
    (bed, ana)
}

#[test]
fn a_shelter_names_a_hub_whose_stream_goes_on_from_another_history() {
    for (second, is_named) in [("alive", true), ("dead", false)] {
        let (mut bed, ana) = place_twice("dead", second);
        let named = Vec::from_iter(is_named.then(|| ("handheld-2".into(), vec![ana])));
        bed.create(PHONE, json!({"status": "seen"}));
        bed.meet(PHONE, SOUTH);
        bed.meet(SOUTH, NORTH);
        assert_eq!(forks(&mut bed, NORTH), named);
        assert_eq!(forks(&mut bed, SOUTH), named);
    }
}

#[test]
fn shelters_notice_two_histories_of_one_length() {
    let (mut bed, ana) = place_twice("dead", "alive");
    bed.meet(SOUTH, NORTH);
    bed.wait(TIDY_EVERY + Millis::minutes(1));
    let agree = bed.devices[NORTH].local().own_copy(ana) == bed.devices[SOUTH].local().own_copy(ana);
    let is_noticed = [NORTH, SOUTH].into_iter().any(|shelter| !forks(&mut bed, shelter).is_empty());
    assert!(agree || is_noticed, "the shelters differ, and neither says so");
}

const TRUCK: usize = 3;
const HONEST: [usize; 2] = [4, 5];

fn two_valleys() -> [Testbed; 2] {
    [(); 2].map(|()| Testbed::new(&[Shelter, Shelter, Handheld, Truck, Handheld, Handheld]))
}

fn tour(bed: &mut Testbed) {
    [NORTH, SOUTH].repeat(3).into_iter().for_each(|shelter| bed.meet(TRUCK, shelter));
}

/// The values of a field, which must be the same at both shelters.
fn agreed(bed: &mut Testbed, record: RecordId, field: &str) -> BTreeSet<String> {
    let [north, south] = [NORTH, SOUTH].map(|shelter| bed.read(shelter, record).expect("a shelter lacks the record"));
    assert_eq!((&north.fields, &north.version), (&south.fields, &south.version), "the shelters differ");
    north.fields[field].iter().map(|it| json!(it)["value"].to_string()).collect()
}

/// As a hub, the phone gives its first position to two honest phones' reports, one for each shelter.
fn place_two_reports() -> ([Testbed; 2], [RecordId; 2]) {
    let [mut bed, mut copy] = two_valleys();
    let reports = HONEST.map(|writer| bed.create(writer, json!({"text": noise(writer, 2000)})));
    for ((writer, report), shelter) in HONEST.into_iter().zip(reports).zip([NORTH, SOUTH]) {
        let handed = bed.devices[writer].outbox.handed(&*bed.devices[writer].cx.disk, report).unwrap();
        bed.devices[PHONE].take_waiting(LOCAL, handed).unwrap();
        bed.meet(PHONE, shelter);
        std::mem::swap(&mut bed.devices[PHONE], &mut copy.devices[PHONE]);
    }
    ([bed, copy], reports)
}

fn assert_both_reports_arrive(bed: &mut Testbed, reports: [RecordId; 2]) {
    tour(bed);
    for (writer, report) in HONEST.into_iter().zip(reports) {
        assert_eq!(agreed(bed, report, "text"), [noise(writer, 2000).to_string()].into());
    }
    for device in [NORTH, SOUTH, TRUCK] {
        assert_eq!(forks(bed, device), [("handheld-2".into(), vec![])]);
    }
}

#[test]
fn two_reports_that_a_hub_gave_one_position_reach_every_shelter_whole() {
    let ([mut bed, _], reports) = place_two_reports();
    assert_both_reports_arrive(&mut bed, reports);
    let before = bed.devices[NORTH].log.vector().clone();
    bed.restart(NORTH, false);
    bed.skip(Millis::hours(2));
    tour(&mut bed);
    assert_eq!(bed.devices[NORTH].log.vector(), &before, "the stream was copied again");
}

#[test]
fn a_hub_cannot_hide_a_fork_by_giving_both_histories_the_same_end() {
    let ([mut bed, _], reports) = place_two_reports();
    let last = bed.create(PHONE, json!({"status": "seen"}));
    let phone = &bed.devices[PHONE];
    let (handed, position) =
        (phone.outbox.handed(&*phone.cx.disk, last).unwrap(), Position { stream: phone.stream, n: 2 });
    let entry =
        crate::log::Entry::sign(&phone.enrolment.secret, Default::default(), position, Default::default(), handed);
    let drive = [crate::Freight::of_segment(position.into(), Segment::seal_next(&[entry]).1)];
    [NORTH, SOUTH].into_iter().for_each(|shelter| _ = bed.take_drive(shelter, &drive, crate::Source::Own));
    assert_both_reports_arrive(&mut bed, reports);
}

#[test]
fn a_stream_that_goes_on_from_a_report_in_one_history_reaches_the_other() {
    let ([mut bed, _], reports) = place_two_reports();
    for ((writer, report), shelter) in HONEST.into_iter().zip(reports).zip([NORTH, SOUTH]) {
        let edit = bed.edit(writer, report, json!({"set": {"status": "found"}})).update;
        let handed = bed.devices[writer].outbox.handed(&*bed.devices[writer].cx.disk, edit).unwrap();
        bed.devices[shelter].take_waiting(LOCAL, handed).unwrap();
    }
    tour(&mut bed);
    tour(&mut bed);
    reports.into_iter().for_each(|it| assert_eq!(agreed(&mut bed, it, "status"), [json!("found").to_string()].into()));
}

#[test]
fn no_device_can_have_an_honest_hub_named() {
    let [mut bed, _] = two_fleets();
    bed.create(NORTH, json!({"status": "seen"}));
    bed.meet(PHONE, NORTH);
    let (liar, end) = (&bed.devices[PHONE], Position { stream: bed.devices[NORTH].stream, n: 1 });
    let history = History::ending_at(&*liar.cx.disk, &liar.log, end).unwrap();
    let mut altered = encode(&history);
    *altered.last_mut().unwrap() ^= 1;
    for other in [history.clone(), decode(&altered).unwrap()] {
        let pin = (Topic::Fork(end.stream), liar.me.device);
        let notice = Notice::sign(&liar.enrolment.secret, pin, 1, &[&history, &other]);
        assert_eq!(notice.verify(&bed.devices[SOUTH].membership).err(), Some(Fault::Forged));
    }
}

/// The phone edits a record that both shelters have, and gives each shelter another edit under one id.
fn edit_twice(fields: Value, edits: [Value; 2]) -> (Testbed, RecordId) {
    let [mut bed, mut copy] = two_valleys();
    let (mut record, mut rivals) = (RecordId::default(), Vec::new());
    for (fleet, edit) in [&mut bed, &mut copy].into_iter().zip(edits) {
        record = fleet.create(HONEST[0], fields.clone());
        [NORTH, SOUTH, PHONE].into_iter().for_each(|device| fleet.meet(HONEST[0], device));
        fleet.read(PHONE, record).unwrap();
        let id = fleet.edit(PHONE, record, edit).update;
        rivals.push(fleet.devices[PHONE].outbox.handed(&*fleet.devices[PHONE].cx.disk, id).unwrap());
    }
    assert_eq!(rivals[0].write.update.id, rivals[1].write.update.id);
    [NORTH, SOUTH].into_iter().zip(rivals).for_each(|(it, rival)| bed.devices[it].take_waiting(LOCAL, rival).unwrap());
    (bed, record)
}

#[test]
fn rival_texts_are_both_kept_and_a_phone_and_a_repaired_shelter_agree_on_them() {
    let texts = [1, 2].map(|seed| noise(seed, 2000));
    let edits =
        [json!({"set": {"text": texts[0], "status": "dead"}}), json!({"set": {"text": texts[1]}, "unset": ["place"]})];
    let (mut bed, ana) = edit_twice(json!({"status": "missing", "place": "Mill"}), edits);
    bed.meet(HONEST[0], SOUTH);
    assert!(!bed.read(HONEST[0], ana).unwrap().fields.contains_key("place"));
    tour(&mut bed);
    assert_eq!(agreed(&mut bed, ana, "text"), texts.map(|text| text.to_string()).into());
    bed.repair(NORTH, |_, _| false);
    bed.wait(Millis::minutes(1));
    tour(&mut bed);
    bed.meet(HONEST[0], NORTH);
    bed.read(HONEST[0], ana).unwrap();
    let copies = [NORTH, SOUTH, HONEST[0]].map(|device| bed.devices[device].local().own_copy(ana).unwrap().fields);
    assert!(copies.iter().all(|fields| *fields == copies[0]), "{copies:#?}");
}

#[test]
fn rival_counts_absorb_no_honest_amount() {
    let (mut bed, rice) = edit_twice(json!({"quantity": 100}), [80, 90].map(|it| json!({"set": {"quantity": it}})));
    bed.edit(NORTH, rice, json!({"add": {"quantity": -30}}));
    tour(&mut bed);
    assert_eq!(agreed(&mut bed, rice, "quantity"), ["50".into(), "60".into()].into());
}

#[test]
fn a_rival_that_a_shelter_writes_again_lifts_no_mark() {
    let edits = [1, 2].map(|age| json!({"set": {"withheld": false, "age": age}}));
    let (mut bed, ana) = edit_twice(json!({"name": "Ana Ruiz"}), edits);
    tour(&mut bed);
    assert_eq!(agreed(&mut bed, ana, "age").len(), 2);
    let (north, record) = (&bed.devices[NORTH], bed.devices[NORTH].local().own_copy(ana).unwrap());
    assert!(crate::client::authority::is_in_force(&north.membership, ana, &record, &record.fields["withheld"]));
}

#[test]
fn shelters_agree_though_a_device_signs_two_amounts_under_one_id() {
    let (mut bed, rice) = edit_twice(json!({"quantity": 100}), [-10, -20].map(|it| json!({"add": {"quantity": it}})));
    tour(&mut bed);
    assert_eq!(agreed(&mut bed, rice, "quantity"), ["70".into()].into());
}

#[test]
fn rival_amounts_count_once_on_every_device_through_restarts_and_a_repair() {
    let (mut bed, rice) = edit_twice(json!({"quantity": 100}), [-10, -20].map(|it| json!({"add": {"quantity": it}})));
    // The phone has the south's rival, and hears of the other from the north.
    bed.meet(HONEST[0], SOUTH);
    bed.edit(NORTH, rice, json!({"add": {"quantity": -1}}));
    tour(&mut bed);
    bed.restart(SOUTH, false);
    bed.repair(NORTH, |_, _| false);
    bed.wait(Millis::minutes(1));
    tour(&mut bed);
    (0..2).for_each(|_| bed.meet(HONEST[0], NORTH));
    assert_eq!(agreed(&mut bed, rice, "quantity"), ["69".into()].into());
    let views = [NORTH, HONEST[0]].map(|it| bed.read(it, rice).map(|view| (view.fields, view.version)));
    assert!(views.iter().all(|view| *view == views[0]), "{views:#?}");
}

#[test]
fn shelters_agree_on_rivals_of_different_kinds_and_to_different_records() {
    let create =
        |kind| Request::Create(Create { kind, about: None, fields: [("age".into(), json!(7))].into(), key: None });
    for pair in [[0, 1], [0, 2], [2, 3]] {
        let [mut bed, mut copy] = two_valleys();
        let (mut records, mut rivals) = (Vec::new(), Vec::new());
        for (fleet, which) in [&mut bed, &mut copy].into_iter().zip(pair) {
            let old = [1, 2].map(|age| fleet.create(NORTH, json!({"age": age})));
            [SOUTH, PHONE].into_iter().for_each(|device| fleet.meet(NORTH, device));
            let edit = |record| Request::Edit(record, serde_json::from_value(json!({"add": {"age": 3}})).unwrap());
            let request = [create(Kind::Sighting), create(Kind::Person), edit(old[0]), edit(old[1])][which].clone();
            let Reply::Written(written) = fleet.ask(PHONE, request) else { panic!("not a write") };
            records.push(written.record);
            rivals.push(fleet.devices[PHONE].outbox.handed(&*fleet.devices[PHONE].cx.disk, written.update).unwrap());
        }
        [NORTH, SOUTH]
            .into_iter()
            .zip(rivals)
            .for_each(|(it, rival)| bed.devices[it].take_waiting(LOCAL, rival).unwrap());
        tour(&mut bed);
        for record in records {
            agreed(&mut bed, record, "age");
            assert_eq!(bed.devices[NORTH].local().own_copy(record), bed.devices[SOUTH].local().own_copy(record));
        }
        for kind in [Kind::Sighting, Kind::Person] {
            let [north, south] = [NORTH, SOUTH].map(|shelter| {
                let crate::Replica { log, cx, membership, .. } = &mut bed.devices[shelter];
                log.list(&*cx.disk, &serde_json::from_value(json!({"kind": kind, "limit": 10})).unwrap(), membership).0
            });
            assert_eq!(north, south, "their lists differ");
        }
    }
}

#[test]
fn a_phone_cannot_write_a_settling_edit() {
    let [mut bed, _] = two_fleets();
    let ana = bed.create(PHONE, json!({"status": "missing"}));
    let phone = &mut bed.devices[PHONE];
    let create = phone.outbox.handed(&*phone.cx.disk, ana).unwrap().write.update;
    let draft = Residue::of(&create).settling_edit(&Default::default()).unwrap();
    let (edit, _) =
        draft.into_update(UpdateId { seq: 2, ..ana }, create.at, Target::Edit(ana), &Default::default()).unwrap();
    let write = crate::log::Write::sign(&phone.enrolment.secret, Default::default(), edit, None);
    assert_eq!(write.verify(&bed.devices[NORTH].membership), Err(Fault::Forged));
}

/// The writer's own log has its report at that position, and the receipts are for the other history.
#[test]
#[should_panic(expected = "the lie was believed")]
fn known_bug_receipts_that_outrun_the_proof_of_a_fork_mark_nothing() {
    assert_eq!(stage_after_receipts_for_the_other_history(false), Stage::Saved, "the lie was believed");
}

#[test]
fn receipts_for_a_stream_that_is_known_to_be_forked_mark_nothing() {
    assert_eq!(stage_after_receipts_for_the_other_history(true), Stage::Saved);
}

fn stage_after_receipts_for_the_other_history(has_met_a_log: bool) -> Stage {
    let ([mut bed, mut copy], writer) = (two_valleys(), HONEST[0]);
    let report = bed.create(writer, json!({"status": "missing"}));
    let handed = bed.devices[writer].outbox.handed(&*bed.devices[writer].cx.disk, report).unwrap();
    bed.devices[PHONE].take_waiting(LOCAL, handed).unwrap();
    let (position, liar) = (Position { stream: bed.devices[PHONE].stream, n: 1 }, bed.devices[PHONE].me.device);
    let drive = bed.fill_drive(PHONE);
    HONEST.into_iter().for_each(|phone| _ = bed.take_drive(phone, &drive, crate::Source::Own));
    bed.devices[writer].note_placed_afar(report, position, liar);

    std::mem::swap(&mut bed.devices[PHONE], &mut copy.devices[PHONE]);
    bed.create(PHONE, json!({"status": "seen"}));
    bed.meet(PHONE, NORTH);
    tour(&mut bed);
    if has_met_a_log {
        bed.meet(HONEST[1], NORTH);
    }
    for pin in bed.devices[NORTH].gossip.versions(false).into_keys() {
        let notice = bed.devices[NORTH].gossip.get(pin).unwrap().clone();
        bed.devices[writer].take_notice(LOCAL, notice).unwrap();
    }
    bed.wait(Millis::seconds(10));
    let Reply::Stage(stage) = bed.ask(writer, Request::Stage(report)) else { panic!("not a stage") };
    stage
}
