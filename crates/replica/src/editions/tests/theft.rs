//! What a stolen publisher can get from honest witnesses, and what a reader in another district can check.

use std::collections::BTreeMap;

use floodline_fleet::{Applicant, Authority, witness_tag};
use floodline_record::Timestamp;

use super::*;

/// The province with two more trucks, to which two copies of the fleet's key have given one witness tag.
fn province_with_trucks_of_one_tag() -> (Testbed, [usize; 2]) {
    let mut enrolments = Vec::from_iter(province().devices.into_iter().map(|it| it.enrolment));
    let enrol_with_a_copy = |n: u32| {
        let (mut copy, fleet) = (Authority::found("province", Timestamp(0), [255; 32]), &enrolments[0].fleet);
        copy.fleet = (**fleet).clone();
        let seed = *blake3::hash(&n.to_le_bytes()).as_bytes();
        copy.enrol([Applicant { name: format!("later-{n}"), role: Truck, camp: None, seed }]).remove(0)
    };
    let mut by_tag = BTreeMap::new();
    let trucks = (0..u32::MAX)
        .map(enrol_with_a_copy)
        .find_map(|it| Some([by_tag.insert(witness_tag(it.certificate.claims.device), it.clone())?, it]));
    let first = enrolments.len();
    enrolments.extend(trucks.unwrap());
    (Testbed::of(enrolments), [first, first + 1])
}

/// Two drafts for the first position of one of this witness's streams, and a drive with the segments of both.
fn rival_drafts_for(bed: &mut Testbed, witness: usize) -> ([Draft; 2], Vec<crate::Freight>) {
    bed.create(TOWN[0], json!({"name": "Xiu Zhou"}));
    sighting_in_town(bed);
    let mut hidden = draft_of(bed, &[first_position(bed, CAMP)]);
    hidden.span.stream = witness::stream_for(bed.devices[TOWN[0]].me.device, bed.devices[witness].me.device, 7);
    let hiding = Draft { cut: vec![first_position(bed, TOWN[0])], ..hidden.clone() };
    ([hidden, hiding], bed.fill_drive(LOCAL_TRUCK))
}

/// How many of two rival drafts are signed, if each goes to one of two trucks with the same tag.
fn signatures_from_trucks_of_one_tag(have_met: bool) -> usize {
    let (mut bed, trucks) = province_with_trucks_of_one_tag();
    let (drafts, drive) = rival_drafts_for(&mut bed, trucks[0]);
    if have_met {
        bed.meet(trucks[0], trucks[1]);
    }
    let signs = |(truck, draft): &(usize, Draft)| {
        bed.take_drive(*truck, &drive, Source::Trusted);
        assert!(bed.devices[*truck].log.is_causally_closed(draft));
        witness(&mut bed, *truck, draft).is_some()
    };
    trucks.into_iter().zip(drafts).filter(signs).count()
}

#[test]
fn two_witnesses_with_one_tag_do_not_sign_rival_drafts() {
    assert!(signatures_from_trucks_of_one_tag(true) < 2, "both drafts are signed");
}

#[test]
#[should_panic(expected = "both drafts are signed")]
fn known_bug_two_witnesses_with_one_tag_that_have_not_heard_of_each_other_do_not_sign_rival_drafts() {
    assert!(signatures_from_trucks_of_one_tag(false) < 2, "both drafts are signed");
}

#[test]
fn a_border_carrier_that_shares_its_tag_still_takes_the_news_across() {
    let (mut bed, trucks) = province_with_trucks_of_one_tag();
    bed.meet(trucks[0], trucks[1]);
    let sighting = bed.create(TOWN[0], json!({"name": "Grace Achebe"}));
    tour(&mut bed, trucks[0], &[TOWN[0], TOWN[1]]);
    assert!(has(&bed, TOWN[1], sighting));
}

#[test]
#[should_panic(expected = "both drafts are signed")]
fn known_bug_a_witness_that_has_lost_its_disk_signs_no_rival_draft() {
    let mut bed = province();
    let ([hidden, hiding], drive) = rival_drafts_for(&mut bed, LOCAL_TRUCK);
    assert!(witness(&mut bed, LOCAL_TRUCK, &hidden).is_some());
    bed.wipe(LOCAL_TRUCK);
    bed.take_drive(LOCAL_TRUCK, &drive, Source::Trusted);
    // Catching up does not help, since the publisher has shown the first edition to nobody.
    bed.meet(LOCAL_TRUCK, CAMP);
    assert!(bed.devices[LOCAL_TRUCK].log.is_causally_closed(&hiding));
    assert!(witness(&mut bed, LOCAL_TRUCK, &hiding).is_none(), "both drafts are signed");
}

#[test]
#[should_panic(expected = "it is shown as whole, and its writer never signed it")]
fn known_bug_a_foreign_record_with_no_long_text_is_proved_by_its_writer_when_it_is_opened() {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    let draft = draft_of(&bed, &[first_position(&bed, CAMP)]);
    let town = &bed.devices[TOWN[0]];
    let mut updates = floodline_record::unpack(&town.log.pack_edition(&*town.cx.disk, &draft).unwrap()).unwrap();
    updates[0].changes.pop();
    slip_packed_to(&mut bed, draft, pack(updates.iter()), &[TOWN[1]]);

    // Whatever the first read sends for has time to come back.
    bed.read(TOWN[1], sighting);
    tour(&mut bed, TRUNK[0], &[TOWN[1], CAMP, TOWN[1]]);
    let [genuine, shown] = [CAMP, TOWN[1]].map(|shelter| bed.read(shelter, sighting).unwrap());
    assert!(
        !shown.pending.is_empty() || shown.fields.keys().eq(genuine.fields.keys()),
        "it is shown as whole, and its writer never signed it"
    );
}
