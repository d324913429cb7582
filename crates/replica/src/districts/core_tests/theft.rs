//! What one stolen device, or two, can do to the news that other districts get.

use std::sync::Arc;

use floodline_api::Request;
use floodline_fleet::{Applicant, Authority};
use floodline_record::{Timestamp, unpack};

use super::*;
use crate::Freight;
use crate::link::fault::Fault;
use crate::log::{Chain, Entry, Form, Sealed, Segment, forks, may_vouch};
use crate::storage::rows::{decode, encode};
use crate::version::{Position, VersionVector};

fn first_segment(bed: &Testbed, device: usize) -> (Segment, Vec<u8>) {
    let bytes = bed.devices[device].cx.disk.get(Table::Segments, &0_u64.to_be_bytes()).unwrap();
    (Segment::reopen(&bytes).unwrap(), bytes)
}

/// The core of the town's first segment with a field cut from its first update, as two stolen devices can sign it.
fn forged_core(bed: &Testbed, thieves: [usize; 2]) -> Vec<u8> {
    let (mut segment, bytes) = first_segment(bed, TOWN[0]);
    let head = decode::<Sealed>(&bytes).unwrap().head_after(&segment);
    Arc::make_mut(&mut segment.updates[0]).changes.pop();
    segment.vouched_by(&thieves.map(|it| bed.devices[it].enrolment.clone()), None, [Chain::default(), head])
}

fn verdict(bed: &Testbed, bytes: &[u8]) -> Result<(), Fault> {
    Segment::verify(bytes, &bed.devices[TOWN[1]].membership).map(drop)
}

#[test]
fn one_device_alone_cannot_forge_an_update() {
    let mut bed = province();
    sighting_in_town(&mut bed);
    bed.meet(TRUNK[0], TOWN[0]);
    let (_, genuine) = first_segment(&bed, TRUNK[0]);
    assert_eq!(verdict(&bed, &genuine), Ok(()));

    // It alters a core that two others have vouched for, or vouches twice, or asks an honest device to vouch second.
    let forged = forged_core(&bed, [TOWN[0]; 2]);
    let packed = decode::<Sealed>(&forged).unwrap().packed;
    let altered = encode(&Sealed { packed, ..decode(&genuine).unwrap() });
    let (segment, whole) = first_segment(&bed, TOWN[0]);
    let vouched: Sealed =
        decode(&segment.vouch(&whole, &bed.devices[TOWN[0]].enrolment, None, Form::Vouched).unwrap()).unwrap();
    let mut updates = unpack(&vouched.packed).unwrap();
    updates[0].changes.pop();
    let offered = encode(&Sealed { packed: floodline_record::pack_adaptive(&updates), ..vouched });
    assert_eq!([forged, altered, offered].map(|bytes| verdict(&bed, &bytes)), [Err(Fault::Forged); 3]);
}

#[test]
fn two_devices_of_one_camp_do_not_make_a_core() {
    let mut authority = Authority::found("province", Timestamp(0), [255; 32]);
    let bed = Testbed::of(authority.enrol(["north", "north", "south"].into_iter().zip(0_u8..).map(|(camp, n)| {
        Applicant { name: format!("desk-{n}"), role: Shelter, camp: Some(camp.into()), seed: [n; 32] }
    })));
    let may = |pair: [usize; 2]| may_vouch(&bed.devices[0].membership, pair.map(|it| bed.devices[it].me.device));
    assert_eq!([[0, 1], [0, 2]].map(may), [false, true]);
}

#[test]
fn a_hub_cannot_have_a_write_shown_abroad_before_its_past() {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    bed.meet(PHONE, TOWN[0]);
    bed.read(PHONE, sighting);
    let edit = bed.edit(PHONE, sighting, json!({"set": {"name": "Grace A."}})).update;
    let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, edit).unwrap();
    let (hub, position) = (&bed.devices[TOWN[0]].enrolment, first_position(&bed, TOWN[0]));
    let entry = Entry::sign(&hub.secret, Chain::default(), position.end(), VersionVector::default(), handed);
    let (_, whole) = Segment::seal_next(&[entry]);
    let segment = Segment::reopen(&whole).unwrap();
    let core = segment.countersign(
        &segment.vouch(&whole, hub, None, Form::Vouched).unwrap(),
        &bed.devices[TRUNK[0]].enrolment,
        &bed.devices[TRUNK[0]].membership,
    );
    let drive = [Freight::of_segment(position, core.unwrap())];
    bed.take_drive(TOWN[1], &drive, Source::Trusted);
    assert!(!has(&bed, TOWN[1], edit));

    tour(&mut bed, TRUNK[1], &[CAMP, TOWN[1]]);
    bed.take_drive(TOWN[1], &drive, Source::Trusted);
    assert!(has(&bed, TOWN[1], edit), "the same core is taken once its past has come");
}

fn forged_sighting() -> (Testbed, RecordId) {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    let forged = Freight::of_segment(first_position(&bed, CAMP), forged_core(&bed, [TOWN[0], LOCAL_TRUCK]));
    bed.take_drive(TOWN[1], &[forged], Source::Trusted);
    (bed, sighting)
}

fn revoke(bed: &mut Testbed, thief: usize) {
    bed.ask(CAMP, Request::Revoke(bed.devices[thief].me.device));
    tour(bed, TRUNK[0], &[CAMP, TOWN[1]]);
    bed.wait(Millis::minutes(1));
}

#[test]
fn revoking_both_vouchers_flags_what_they_vouched_for_at_shelters_and_on_phones() {
    let (mut bed, sighting) = forged_sighting();
    let genuine = bed.create(CAMP, json!({"name": "Xiu Zhou"}));
    revoke(&mut bed, TOWN[0]);
    assert!(!bed.read(TOWN[1], sighting).unwrap().revoked, "one voucher is still trusted");
    revoke(&mut bed, LOCAL_TRUCK);
    bed.restart(TOWN[1], false);
    assert_eq!([sighting, genuine].map(|it| bed.read(TOWN[1], it).unwrap().revoked), [true, false]);
    bed.meet(PHONE, TOWN[1]);
    assert!(bed.read(PHONE, sighting).unwrap().revoked);
}

#[test]
fn a_shelter_that_holds_the_genuine_update_neither_flags_it_nor_confirms_its_forgery() {
    let (mut bed, sighting) = forged_sighting();
    [TOWN[0], LOCAL_TRUCK].into_iter().for_each(|thief| revoke(&mut bed, thief));
    tour(&mut bed, TRUNK[0], &[TOWN[1], CAMP, CAMP, TOWN[1], CAMP, TOWN[1]]);
    assert_eq!([CAMP, TOWN[1]].map(|shelter| bed.read(shelter, sighting).unwrap().revoked), [false, true]);
}

#[test]
#[should_panic(expected = "the forgery stands")]
fn known_bug_a_ruling_undoes_what_two_vouchers_have_forged() {
    let (mut bed, sighting) = forged_sighting();
    [TOWN[0], LOCAL_TRUCK].into_iter().for_each(|thief| revoke(&mut bed, thief));
    tour(&mut bed, TRUNK[0], &[CAMP, TOWN[1], CAMP, TOWN[1]]);
    let [genuine, shown] = [CAMP, TOWN[1]].map(|shelter| bed.read(shelter, sighting).unwrap().fields.len());
    assert_eq!(shown, genuine, "the forgery stands");
}

#[test]
fn revoking_a_publisher_and_its_witness_flags_their_stored_editions() {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    let edition = bed.edition_by([TOWN[0], LOCAL_TRUCK]);
    bed.take_drive(TOWN[1], &[edition], Source::Trusted);
    [TOWN[0], LOCAL_TRUCK].into_iter().for_each(|thief| revoke(&mut bed, thief));
    assert!(bed.read(TOWN[1], sighting).unwrap().revoked);
}

/// The camp's hub signs another write for its first position, and has an honest carrier take that across the border.
fn hide_behind_another_history(bed: &mut Testbed) -> RecordId {
    let hidden = sighting_in_town(bed);
    let decoy = bed.create(PHONE, json!({"name": "Nobody"}));
    let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, decoy).unwrap();
    let (hub, position) = (&bed.devices[CAMP].enrolment, first_position(bed, CAMP));
    let entry = Entry::sign(&hub.secret, Chain::default(), position.end(), VersionVector::default(), handed);
    let (_, whole) = Segment::seal_next(&[entry]);
    let segment = Segment::reopen(&whole).unwrap();
    let core = segment.countersign(
        &segment.vouch(&whole, hub, None, Form::Vouched).unwrap(),
        &bed.devices[TRUNK[1]].enrolment,
        &bed.devices[TRUNK[1]].membership,
    );
    bed.take_drive(TOWN[1], &[Freight::of_segment(position, core.unwrap())], Source::Trusted);
    hidden
}

fn assert_is_named_and_undone(mut bed: Testbed, hidden: RecordId) {
    for _ in 0..3 {
        for town in [TOWN[0], TOWN[1]] {
            bed.meet(TRUNK[0], town);
            bed.wait(Millis::minutes(1));
        }
    }
    assert!(has(&bed, TOWN[1], hidden), "the write stays hidden");
    let town = &bed.devices[TOWN[1]];
    let named = forks::known(&*town.cx.disk, &town.membership, &town.gossip);
    assert_eq!(Vec::from_iter(named.into_iter().map(|fork| fork.name)), ["shelter-3"]);
}

#[test]
fn a_hub_cannot_hide_a_write_from_other_districts_behind_a_second_history() {
    let mut bed = province();
    let hidden = hide_behind_another_history(&mut bed);
    bed.create(CAMP, json!({"name": "Xiu Zhou"}));
    tour(&mut bed, LOCAL_TRUCK, &[CAMP, TOWN[0]]);
    assert_is_named_and_undone(bed, hidden);
}

#[test]
fn nor_can_it_if_both_histories_end_at_the_same_position() {
    let mut bed = province();
    let hidden = hide_behind_another_history(&mut bed);
    assert_is_named_and_undone(bed, hidden);
}

#[test]
fn a_hub_and_a_carrier_that_have_lost_their_disks_hide_no_news() {
    let mut bed = province();
    bed.create(TOWN[0], json!({"name": "Xiu Zhou"}));
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);
    let used = bed.devices[TOWN[0]].stream;
    [TOWN[0], TRUNK[0]].into_iter().for_each(|device| bed.wipe(device));
    bed.wait(Millis::minutes(1));
    let sighting = sighting_in_town(&mut bed);
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);
    assert!(has(&bed, TOWN[1], sighting));
    // A core has no stream of its own whose name could be used again.
    let streams = Vec::from_iter(bed.devices[TOWN[1]].log.vector().iter().map(|(stream, n)| Position { stream, n }));
    assert!(streams.iter().all(|it| [used, bed.devices[CAMP].stream].contains(&it.stream)));
}

#[test]
#[should_panic(expected = "it is shown as whole, and its writer never signed it")]
fn known_bug_a_foreign_record_with_no_long_text_is_proved_by_its_writer_when_it_is_opened() {
    let (mut bed, sighting) = forged_sighting();
    // Whatever the first read sends for has time to come back.
    bed.read(TOWN[1], sighting);
    tour(&mut bed, TRUNK[0], &[TOWN[1], CAMP, TOWN[1]]);
    let [genuine, shown] = [CAMP, TOWN[1]].map(|shelter| bed.read(shelter, sighting).unwrap());
    assert!(
        !shown.pending.is_empty() || shown.fields.keys().eq(genuine.fields.keys()),
        "it is shown as whole, and its writer never signed it"
    );
}
