use floodline_api::{Reply, Request, Stage};
use floodline_fleet::Role::{self, Handheld, Shelter};
use floodline_record::{Action, Change, Draft, Json, RecordId, Target, UpdateId};
use serde_json::json;

use super::super::{STEPS, advance, mark_outdated};
use super::*;
use crate::log::{Chain, Proof, SignedPast, Write};
use crate::testbed::{Testbed, noise};
use crate::{Millis, Source};

const WRITER: usize = 0;
const DESK: usize = 1;
const FAR: usize = 2;

/// Has the writer set the record's place to 9 with two notes under one name, as release 0.3.0 did.
fn strand(bed: &mut Testbed, record: RecordId) -> UpdateId {
    let last = bed.create(WRITER, json!({"name": "Bo Chen"}));
    let (device, id) = (&mut bed.devices[WRITER], UpdateId { seq: last.seq + 1, ..last });
    let draft = Draft { set: [("place".into(), json!(9))].into(), ..Draft::default() };
    let copy = device.local().own_copy(record).unwrap();
    let (mut update, body) = draft.into_update(id, device.cx.wall, Target::Edit(record), &copy).unwrap();
    let note = |value| Change { field: "place/~device".into(), action: Action::Set(Json::new(&value)), absorbed: 0 };
    update.changes.extend([note(json!([])), note(json!([7]))]);
    let (needs, seen) = (device.local().frontier().clone(), device.recorder().take_for_write());
    let (before, past) =
        (device.outbox.chain, SignedPast::new(&device.outbox.shown_chain, needs.clone(), seen.clone()));
    let head: Chain = before.written(&update);
    let proof = Proof::of_writes(&device.enrolment.secret, before, (id, head), Some(past));
    let handed = Handed { write: Write { update, body, proof }, needs, witnesses: Vec::new(), seen, after: Some(last) };
    device.outbox.add(&mut *device.cx.disk, handed, device.cx.now);
    device.hand_in();
    id
}

/// A writer whose first sighting the desk has, and then that sighting, the bad edit, and some later sightings.
fn stranded(role: Role, seals: bool) -> (Testbed, RecordId, UpdateId, Vec<RecordId>) {
    let mut bed = Testbed::new(&[role, Shelter, Shelter]);
    let ana = bed.create(WRITER, json!({"name": "Ana Ruiz", "place": 7}));
    bed.meet(WRITER, DESK);
    let edit = strand(&mut bed, ana);
    let later = (0..6).map(|n| {
        if seals && n % 2 == 1 {
            bed.devices[WRITER].seal_all();
        }
        if n == 4 {
            bed.restart(WRITER, false);
            bed.wait(Millis::minutes(1));
        }
        bed.create(WRITER, json!({"name": "Cy Dunn", "text": noise(n, 300)}))
    });
    let later = later.collect();
    (bed, ana, edit, later)
}

fn upgrade(bed: &mut Testbed) {
    mark_outdated(&mut *bed.devices[WRITER].cx.disk);
    bed.restart(WRITER, false);
    bed.wait(Millis::minutes(1));
}

fn assert_all_arrive(bed: &mut Testbed, ana: RecordId, later: &[RecordId]) {
    for other in [DESK, FAR, DESK, FAR] {
        bed.meet(WRITER, other);
    }
    for device in [WRITER, DESK, FAR] {
        assert_eq!(bed.read(device, ana).unwrap().value("place"), Some(&json!(9)));
        for &sighting in later {
            assert!(bed.read(device, sighting).unwrap().fields.contains_key("text"));
        }
        let Reply::Status(status) = bed.ask(device, Request::Status) else { panic!("no status") };
        assert_eq!(status.forks, []);
    }
    let copies = [WRITER, DESK].map(|device| bed.devices[device].local().own_copy(ana));
    assert_eq!(copies[0], copies[1]);
    assert!(matches!(bed.ask(WRITER, Request::Stage(later[5])), Reply::Stage(stage) if stage >= Stage::Custodied));
}

#[test]
fn a_stranded_device_sends_all_its_writes_once_it_is_upgraded() {
    for (role, seals) in [(Shelter, false), (Shelter, true), (Handheld, false), (Handheld, true)] {
        let (mut bed, ana, _, later) = stranded(role, seals);
        upgrade(&mut bed);
        assert_all_arrive(&mut bed, ana, &later);
    }
}

#[test]
fn a_long_stream_is_mended_in_parts_though_the_start_is_killed_after_any() {
    for parts in 0.. {
        let (mut bed, ana, _, later) = stranded(Shelter, true);
        let crate::Replica { cx, enrolment, .. } = &mut bed.devices[WRITER];
        let is_unfinished = (0..parts).all(|_| resign_own_streams(&mut *cx.disk, enrolment, 1));
        upgrade(&mut bed);
        assert_all_arrive(&mut bed, ana, &later);
        if !is_unfinished {
            assert!(parts > 3, "the whole stream was signed again in one part");
            break;
        }
    }
}

#[test]
fn a_second_run_of_the_step_changes_nothing() {
    let (mut bed, ..) = stranded(Shelter, true);
    let crate::Replica { cx, enrolment, .. } = &mut bed.devices[WRITER];
    mark_outdated(&mut *cx.disk);
    while advance(&mut *cx.disk, enrolment, STEPS) {}
    assert!(!resign_own_streams(&mut *cx.disk, enrolment, 1));
}

#[test]
fn a_peer_keeps_its_link_to_a_stranded_device_and_takes_what_does_not_follow_the_bad_write() {
    let (mut bed, ana, edit, later) = stranded(Shelter, true);
    let [desks, fars] = [DESK, FAR].map(|device| bed.create(device, json!({"name": "Di Eze", "text": noise(9, 300)})));
    for other in [FAR, DESK, FAR] {
        bed.meet(WRITER, other);
    }
    assert!(bed.read(DESK, fars).unwrap().pending.is_empty() && bed.read(FAR, desks).unwrap().pending.is_empty());
    assert!(!bed.devices[DESK].log.heads().has(edit));
    upgrade(&mut bed);
    assert_all_arrive(&mut bed, ana, &later);
}

#[test]
fn a_stranded_devices_drive_gives_what_does_not_follow_the_bad_write() {
    let (mut bed, ana, _, later) = stranded(Shelter, true);
    let fars = bed.create(FAR, json!({"name": "Di Eze", "text": noise(9, 300)}));
    bed.meet(WRITER, FAR);
    let mut drive = bed.fill_drive(WRITER);
    assert!(bed.take_drive(DESK, &drive, Source::Trusted).refused > 0);
    assert!(bed.read(DESK, fars).unwrap().pending.is_empty());
    upgrade(&mut bed);
    drive.extend(bed.fill_drive(WRITER));
    bed.take_drive(DESK, &drive, Source::Trusted);
    assert!(later.iter().all(|&sighting| bed.read(DESK, sighting).is_some()));
    assert_all_arrive(&mut bed, ana, &later);
}

#[test]
fn a_hub_holds_back_the_writes_that_follow_a_members_bad_one_and_places_them_when_it_is_mended() {
    let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let ana = bed.create(WRITER, json!({"name": "Ana Ruiz", "place": 7}));
    let hub = bed.devices[WRITER].links.upstream;
    // There are more of them than a member hands in without an answer.
    (0..40).for_each(|_| _ = strand(&mut bed, ana));
    let later = Vec::from_iter((0..6).map(|n| bed.create(WRITER, json!({"name": "Cy Dunn", "text": noise(n, 300)}))));
    bed.wait(Millis::minutes(1));
    assert_eq!(bed.devices[WRITER].links.upstream, hub, "the hub dropped its member");
    assert!([DESK, FAR].iter().all(|&device| bed.devices[device].waiting.has_unplaced(later[5])));
    bed.scatter();
    upgrade(&mut bed);
    assert_all_arrive(&mut bed, ana, &later);
}

#[test]
fn a_member_whose_cache_a_stranded_hub_took_past_its_bad_segment_is_sent_new_copies() {
    const PHONE: usize = 1;
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let ana = bed.create(PHONE, json!({"name": "Ana Ruiz", "place": 7}));
    let rice = bed.create(PHONE, json!({"quantity": 100}));
    bed.wait(Millis::seconds(10));
    bed.scatter();
    strand(&mut bed, ana);
    bed.edit(WRITER, rice, json!({"add": {"quantity": -30}}));
    bed.devices[WRITER].seal_all();
    let quantity = |bed: &mut Testbed| bed.read(PHONE, rice).unwrap().value("quantity").cloned();
    // A member that keeps no log never sees the segment.
    let [hub, phone] = &mut bed.devices[..] else { panic!("not two devices") };
    let (vector, heads) = (&phone.cache.cut.vector, phone.cache.cut.heads.clone());
    let refresh = crate::hub::subscription::refresh_from(&hub.log, &hub.log_holes, hub.me.device, vector, heads);
    phone.cache.refresh(&mut *phone.cx.disk, refresh);
    assert_eq!(quantity(&mut bed), Some(json!(100)));

    upgrade(&mut bed);
    bed.gather();
    bed.wait(Millis::minutes(1));
    assert_eq!(quantity(&mut bed), Some(json!(70)));
}

#[test]
fn the_keepers_of_a_stranded_hub_leave_it_and_elect_another() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld, Handheld]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let ana = bed.create(WRITER, json!({"name": "Ana Ruiz", "place": 7}));
    strand(&mut bed, ana);
    let has_elected = |_| {
        bed.wait(Millis::seconds(1));
        bed.devices[1..].iter().any(|phone| phone.duty.is_sequencing())
    };
    assert!((0..300).any(has_elected));
}
