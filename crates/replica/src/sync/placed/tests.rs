//! A device that lies about a position gets no write marked.

use floodline_api::{Reply, Request, Stage};
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::UpdateId;
use serde_json::json;

use super::*;
use crate::custody::Receipt;
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::link::message::{Evidence, ToMember};
use crate::testbed::Testbed;
use crate::{Millis, Replica};

fn stage(bed: &mut Testbed, device: usize, write: UpdateId) -> Stage {
    let Reply::Stage(stage) = bed.ask(device, Request::Stage(write)) else { panic!("not a stage") };
    stage
}

/// A truck tells a lone phone that its report has the position of another write, which then gets its three copies.
fn stage_after_a_lie(has_the_position_come: bool) -> Stage {
    let (laptop, liar, honest, phone) = (0, 1, 2, 3);
    let mut bed = Testbed::new(&[Shelter, Truck, Truck, Handheld]);
    bed.create(laptop, json!({"status": "seen"}));
    let position = Position { stream: bed.devices[laptop].stream, n: 1 };
    let report = bed.create(phone, json!({"status": "missing"}));
    if has_the_position_come {
        bed.meet(liar, laptop);
    }

    let contact = bed.connect(liar, phone);
    bed.run(contact, Millis::seconds(15), |_| false);
    let _ = bed.devices[phone].take_placed(contact.0[1].1, report, position);
    bed.cut(contact);

    bed.meet(honest, laptop);
    bed.meet(honest, phone);
    let after_the_lie = stage(&mut bed, phone, report);

    for _ in 0..2 {
        bed.meet(honest, laptop);
        bed.meet(honest, phone);
    }
    assert!(bed.read(laptop, report).is_some());
    assert_eq!(stage(&mut bed, phone, report), Stage::Lasting, "it is never marked at its true place");
    after_the_lie
}

#[test]
fn a_false_place_that_the_log_has_marks_nothing() {
    assert_eq!(stage_after_a_lie(true), Stage::Saved);
}

#[test]
fn a_false_place_that_the_log_gains_later_marks_nothing() {
    assert_eq!(stage_after_a_lie(false), Stage::Saved, "the lie was believed");
}

#[test]
fn a_place_that_the_writer_has_yet_to_give_out_itself_is_refused() {
    let mut bed = Testbed::new(&[Handheld, Truck]);
    let report = bed.create(0, json!({"status": "missing"}));
    let contact = bed.connect(0, 1);
    bed.run(contact, Millis::seconds(5), |_| false);
    let position = Position { stream: bed.devices[0].stream, n: 2 };
    assert_eq!(bed.devices[0].take_placed(contact.0[0].1, report, position), Err(Fault::Forged));
}

/// A hub sends a member that keeps no log the true receipts for another write's position.
#[test]
fn a_false_place_that_the_log_never_has_marks_nothing() {
    let (laptop, phone) = (0, 3);
    let mut bed = Testbed::new(&[Shelter, Truck, Truck, Handheld]);
    bed.create(laptop, json!({"status": "seen"}));
    [1, 2].into_iter().for_each(|truck| bed.meet(truck, laptop));
    let position = Position { stream: bed.devices[laptop].stream, n: 1 };
    let report = bed.create(phone, json!({"status": "missing"}));
    let receipt = |it: &Replica| Receipt::sign(&it.enrolment.secret, it.me.device, it.body_store.held().clone());
    let receipts = bed.devices[..phone].iter().map(receipt).collect();
    let evidence = Evidence { writes: vec![(report, position)], receipts, ..Evidence::default() };
    bed.devices[phone].heed(ToMember::Evidence(evidence)).unwrap();
    assert_eq!(stage(&mut bed, phone, report), Stage::Saved, "the lie was believed");
}

/// The laptop, as the phone's hub, names the position of its own write, and sends the true receipts for that.
#[test]
fn a_false_place_in_the_hubs_own_stream_marks_nothing() {
    let (laptop, phone) = (0, 3);
    let mut bed = Testbed::new(&[Shelter, Truck, Truck, Handheld]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    bed.freeze_links();
    let report = bed.create(phone, json!({"status": "missing"}));
    let position = Position { stream: bed.devices[laptop].stream, n: 1 };
    let held = crate::custody::holdings::BodyRange::both(position);
    let receipt = |it: &Replica| Receipt::sign(&it.enrolment.secret, it.me.device, held.into_iter().collect());
    bed.devices[phone].heed(ToMember::Taken(report, Some(position))).unwrap();
    // Only another device's attestation counts.
    for (witness, expected) in [(None, Stage::Saved), (Some(laptop), Stage::Saved), (Some(1), Stage::Lasting)] {
        let attest = |it: usize| Attestation::sign(&bed.devices[it].enrolment, vec![(report, position)]).into();
        let evidence = Evidence {
            writes: vec![(report, position)],
            receipts: bed.devices[..phone].iter().map(receipt).collect(),
            attestations: Vec::from_iter(witness.map(attest)),
            ..Evidence::default()
        };
        bed.devices[phone].heed(ToMember::Evidence(evidence)).unwrap();
        assert_eq!(stage(&mut bed, phone, report), expected);
    }
}

/// A truck names a position to a phone that takes no summaries, and with which the others only ever exchange notices.
fn stage_by_notices_alone(is_true: bool) -> Stage {
    let (laptop, truck, other_truck, phone) = (0, 1, 2, 3);
    let mut bed = Testbed::new(&[Shelter, Truck, Truck, Handheld]);
    let report = bed.create(phone, json!({"status": "missing"}));
    if is_true {
        let handed = bed.devices[phone].outbox.handed(&*bed.devices[phone].cx.disk, report).unwrap();
        bed.devices[truck].take_waiting(LOCAL, handed).unwrap();
    } else {
        bed.create(truck, json!({"status": "seen"}));
    }
    let (position, teller) = (Position { stream: bed.devices[truck].stream, n: 1 }, bed.devices[truck].me.device);
    bed.devices[phone].note_placed_afar(report, position, teller);
    [truck, other_truck, other_truck].into_iter().for_each(|truck| bed.meet(truck, laptop));
    for (from, to) in [(laptop, phone), (phone, laptop), (laptop, phone)] {
        assert_eq!(stage(&mut bed, phone, report), Stage::Saved, "one device's word was believed");
        for pin in bed.devices[from].gossip.versions(false).into_keys() {
            let notice = bed.devices[from].gossip.get(pin).unwrap().clone();
            bed.devices[to].take_notice(LOCAL, notice).unwrap();
        }
        bed.wait(Millis::seconds(10));
    }
    stage(&mut bed, phone, report)
}

#[test]
fn a_shelter_attests_by_notice_to_a_true_place_and_to_no_other() {
    assert_eq!([true, false].map(stage_by_notices_alone), [Stage::Lasting, Stage::Saved]);
}
