//! The frozen formats. A private type's own file has its test. See docs/formats.md.

use std::collections::BTreeMap;

use floodline_api::{Reading, Reply, Request};
use floodline_custody::notices::attestation::Attestation;
use floodline_custody::notices::audience::Audiences;
use floodline_custody::notices::fork_proof::ForkProof;
use floodline_custody::notices::positions::Positions;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_fleet::{
    Applicant, Authority, Certificate, DistrictId, Enrolment, Role, SecretKey, SignedMap, Volunteer,
};
use floodline_golden::{assert_layout, recorded, recorded_value};
use floodline_membership::erasures::{Act, Dossier, Order, Step};
use floodline_membership::rulings::{Annulment, Ruled, Ruling, Stamp};
use floodline_record::{Body, Draft, Kind, Record, Target, Timestamp, Update, UpdateId, Writer};
use serde_json::json;

use crate::bodies::Bundle;
use crate::camp::beacon::Beacon;
use crate::custody::Receipt;
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::gossip::state::{Asks, Notice, Topic};
use crate::link::message::{Introduction, Message};
use crate::log::{Entry, Handed, Sealed, Segment, WriterProof};
use crate::membership::Membership;
use crate::storage::rows::{decode, encode};
use crate::testbed::{Testbed, noise};
use crate::version::{Position, Span, Stream};
use crate::{Freight, Millis, Source, Wire, confirm_as_fleet};

/// The fleet that signed the golden values: two shelters of different districts, and a truck.
pub(crate) fn fleet() -> Testbed {
    Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(1)), (Truck, None)])
}

/// The key of that fleet.
fn authority() -> Authority {
    Authority::found("province", Timestamp(0), [255; 32])
}

/// The first write of the first shelter.
pub(crate) fn write_id(bed: &Testbed) -> UpdateId {
    UpdateId { writer: Writer { device: bed.devices[0].me.device, incarnation: 300 }, seq: 1 }
}

pub(crate) fn span(bed: &Testbed) -> Span {
    Position { stream: Stream(write_id(bed).writer), n: 1 }.into()
}

fn sighting(bed: &Testbed) -> (Update, Body) {
    let set = BTreeMap::from([("name".into(), json!("Ana Ruiz")), ("text".into(), noise(1, 400))]);
    let (draft, target) = (Draft { set, ..Draft::default() }, Target::Create { kind: Kind::Sighting, about: None });
    let (update, body) = draft.into_update(write_id(bed), Timestamp(60), target, &Record::default()).unwrap();
    (update, body.unwrap())
}

fn entry(bed: &Testbed) -> Entry {
    let (secret, (update, body)) = (&bed.devices[0].enrolment.secret, sighting(bed));
    let start = (None, Default::default(), &Default::default());
    let write = crate::log::WellFormed::check(update, Some(body), &bed.devices[0].membership).unwrap();
    let handed = Handed::sign(secret, start, write, Default::default());
    Entry::sign(secret, Default::default(), span(bed).end(), Default::default(), handed)
}

fn first_shelter(bed: &Testbed) -> (&Enrolment, &Membership) {
    (&bed.devices[0].enrolment, &bed.devices[0].membership)
}

#[test]
fn every_kind_of_message_keeps_its_layout() {
    assert_layout::<Message>("message");
    assert_layout::<Introduction>("introduction");
    assert_layout::<Beacon>("beacon");
}

#[test]
fn segments_bundles_and_the_contents_of_notices_keep_their_layouts() {
    assert_layout::<Sealed>("segment");
    assert_layout::<Bundle>("bundle");
    assert_layout::<(Asks, Audiences)>("notice-asks");
    assert_layout::<(Holdings, Audiences)>("notice-holdings");
    assert_layout::<(floodline_custody::anchor::Anchor, Audiences)>("notice-anchor");
    assert_layout::<Vec<Certificate>>("notice-enrolled");
    assert_layout::<Stamp>("notice-ruling");
    assert_layout::<Annulment>("notice-annulment");
    assert_layout::<SignedMap>("notice-map");
    assert_layout::<Positions>("notice-positions");
    assert_layout::<Vec<Span>>("notice-doubts");
    assert_layout::<Vec<Attestation>>("notice-attestations");
    assert_layout::<ForkProof>("notice-fork");
    assert_layout::<floodline_context::time::ClockDoubts>("notice-clock");
    assert_layout::<floodline_membership::Disputes>("notice-disputes");
    assert_layout::<Dossier>("notice-erasure");
}

#[test]
fn a_sealed_beacon_is_written_and_read_as_it_was() {
    let bed = fleet();
    let (fleet, beacon) = (&bed.devices[0].membership.fleet, Beacon::of_a_giver(&bed.devices[0].me));
    for sealed in recorded("sealed-beacon", || vec![beacon.seal(fleet, Wire::default())]).concat() {
        assert_eq!(Beacon::open(fleet, &sealed).as_ref(), Ok(&beacon));
        assert!(beacon.seal(fleet, Wire(sealed[0])) == sealed || Wire(sealed[0]) < Wire::default());
    }
}

#[test]
fn what_the_fleets_key_has_signed_still_verifies() {
    let (bed, mut authority) = (fleet(), authority());
    let membership = first_shelter(&bed).1;
    let root = &membership.fleet.root;
    let applicant = Applicant { name: "desk".into(), role: Role::Shelter, camp: Some("north".into()), seed: [9; 32] };
    let desk = authority.enrol([applicant]).remove(0);
    let delegation = authority.delegate(desk.certificate.claims.device).unwrap();
    let key = SecretKey::from([8; 32]);
    let volunteer = Volunteer { name: "phone".into(), signing_key: key.signing_key(), link_key: key.link_key() };
    let phone = delegation.enrol(volunteer, delegation.number(5), &desk.secret);
    for certificates in recorded_value("signed-certificates", || [desk.certificate.clone(), phone]) {
        assert!(certificates.iter().all(|certificate| certificate.is_issued_by(root)));
    }
    for map in recorded_value("signed-map", || Notice::of_map(membership.fleet.map.as_ref().unwrap())) {
        assert_eq!(map.verify(membership).err(), None);
    }
    let ruled = Ruled { ruling: Ruling::Revoked(bed.devices[2].me.device), by: bed.devices[0].me.device };
    for annulment in recorded_value("signed-annulment", || Annulment::sign(&authority, &[ruled])) {
        assert!(annulment.is_genuine(root) && annulment.rulings == [ruled]);
    }
}

#[test]
fn signed_notices_receipts_and_erasures_still_verify() {
    let bed = fleet();
    let ((me, membership), other) = (first_shelter(&bed), &bed.devices[1].enrolment);
    let [device, second] = [me, other].map(|it| it.certificate.claims.device);
    let ruling = (Topic::Ruling(Ruling::Lost(second)), device);
    for notice in recorded_value("signed-notice", || Notice::sign(&me.secret, ruling, 70_000, &())) {
        assert_eq!((notice.pin, notice.verify(membership).err()), (ruling, None));
    }
    let range = |lane, first, last| BodyRange { lane, span: Span { first, last, ..span(&bed) } };
    let holdings =
        Holdings::from_iter([range(Lane::Creates, 1, 4), range(Lane::Creates, 9, 300), range(Lane::Edits, 2, 2)]);
    for receipt in recorded_value("signed-receipt", || Receipt::sign(&me.secret, device, holdings.clone())) {
        assert_eq!((receipt.verify(membership), &receipt.holdings), (Ok(()), &holdings));
    }
    let claim = (write_id(&bed), span(&bed).end());
    for attestation in recorded_value("signed-attestation", || Attestation::sign(me, vec![claim])) {
        assert_eq!(attestation.verify(membership), Ok(()));
    }
    let act = |by| Act { by, staff: "Ana".into(), at: Timestamp(60) };
    let entries = [(write_id(&bed).into(), ["key".into()].into())].into();
    let order = Dossier::of_order(&me.secret, Order { act: act(device), nonce: 7, entries });
    let confirmed = |fleets| order.confirmed(&other.secret, act(second), fleets);
    let both = || [confirmed(None), confirmed(Some(confirm_as_fleet(&authority(), &order.digest())))];
    for (id, [by_shelter, by_fleet]) in recorded_value("signed-erasure", || (order.id(), both())) {
        assert_eq!(by_shelter.verify(membership, id, Step::Confirmed, second), Ok(()));
        assert_eq!(by_fleet.verify(membership, id, Step::Final, second), Ok(()));
    }
}

#[test]
fn a_signed_write_still_verifies_in_each_of_its_forms() {
    let bed = fleet();
    let ((me, membership), (update, body)) = (first_shelter(&bed), sighting(&bed));
    for entry in recorded_value("signed-entry", || entry(&bed)) {
        assert_eq!((entry.verify(membership), &entry.write.update), (Ok(()), &update));
    }
    let forms = || {
        let (whole, home) = (Segment::seal_next(&[entry(&bed)]).1, Some(DistrictId(0)));
        let segment = Segment::reopen(&whole).unwrap();
        let [endorsed, vouched] = [crate::log::Form::Endorsed, crate::log::Form::Vouched]
            .map(|form| segment.vouch(&whole, me, home, form).unwrap());
        let core = segment.countersign(&vouched, &bed.devices[1].enrolment, membership).unwrap();
        vec![whole, endorsed, vouched, core]
    };
    for sealed in recorded("signed-segments", forms).concat() {
        let segment = Segment::verify(&sealed, membership).unwrap();
        assert!(segment.updates[0].is_copy_of(&update));
        assert_eq!(encode(&decode::<Sealed>(&sealed).unwrap()), sealed);
    }
    let (id, texts) = (update.id, [(update.id, body.clone())]);
    let bundles = || {
        let remains = Bundle::remains(&*bed.devices[0].cx.disk, span(&bed), &texts, &[], id.writer.device, &me.secret);
        vec![encode(&Bundle::wrap_entries(&[entry(&bed)])[0]), encode(&remains)]
    };
    for bundle in recorded("signed-bundles", bundles).concat() {
        let bundle: Bundle = decode(&bundle).unwrap();
        assert_eq!(bundle.verify(membership, vec![(1, id, body.digest(id))]), Ok(vec![(1, id, body.clone())]));
    }
    let mut record = Record::default();
    record.apply(&update);
    let restated = || WriterProof::restating(membership, &me.secret, (id, &record), (id, &body)).unwrap();
    let proofs = || [WriterProof::of_write(membership, &entry(&bed).write), restated()];
    for proof in recorded_value("signed-writers-proofs", proofs).iter().flatten() {
        assert_eq!(proof.verify(membership).and_then(|it| it.body), update.body);
    }
}

#[test]
fn a_drive_is_still_taken_whole() {
    let roles = [Shelter, Handheld, Truck, Shelter];
    let fill = || {
        let mut bed = Testbed::new(&roles);
        let ana = bed.create(0, json!({"name": "Ana Ruiz", "text": noise(1, 400)}));
        bed.edit(0, ana, json!({"set": {"withheld": true, "notes": noise(2, 400)}, "add": {"meals": 2}}));
        let truck = bed.devices[2].me.device;
        bed.ask(0, Request::Revoke(truck));
        let omar = bed.create(1, json!({"name": "Omar Haddad", "text": noise(3, 400)}));
        bed.wait(Millis::minutes(1));
        let pieces = [bed.fill_drive(0), bed.fill_drive(1)].concat();
        [encode(&(ana, omar))].into_iter().chain(pieces.iter().map(encode)).collect()
    };
    for lines in recorded("drive", fill) {
        let (mut bed, (ana, omar)) = (Testbed::new(&roles), decode(&lines[0]).unwrap());
        let pieces = Vec::from_iter(lines[1..].iter().map(|piece| decode::<Freight>(piece).unwrap()));
        assert_eq!(bed.take_drive(3, &pieces, Source::Trusted), Default::default());
        for (record, field, value) in
            [(ana, "notes", noise(2, 400)), (ana, "meals", json!(2)), (omar, "text", noise(3, 400))]
        {
            let Reply::Reading(Reading::Whole(view)) = bed.ask(3, Request::Read(record)) else { panic!("not whole") };
            assert_eq!(view.value(field), Some(&value));
        }
        assert_eq!(bed.devices[3].log.index().marks().len(), 1);
        assert!(bed.devices[3].membership.is_revoked(bed.devices[2].me.device));
    }
}
