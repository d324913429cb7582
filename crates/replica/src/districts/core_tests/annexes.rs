//! A long backlog crosses as cores at home too, and its annexes follow.

use super::*;
use crate::gossip::state::Topic;
use crate::log::{Form, Sealed, Segment, annex_of};
use crate::storage::rows::decode;

/// The local truck takes about 20 KB of summaries from the camp. Returns the last of them.
fn load_truck(bed: &mut Testbed) -> RecordId {
    let fields = |n: usize| {
        let short = (0..40).map(|f| (format!("f{f}"), noise(40 * n + f, 40)));
        json!(serde_json::Map::from_iter(short.chain([("text".into(), noise(n, 300))])))
    };
    let last = (0..15).map(|n| bed.create(CAMP, fields(n))).max().unwrap();
    bed.meet(LOCAL_TRUCK, CAMP);
    last
}

fn first_stored(bed: &Testbed, device: usize) -> Vec<u8> {
    bed.devices[device].cx.disk.get(Table::Segments, &0_u64.to_be_bytes()).unwrap()
}

/// The shelter gets the core that the truck makes of its segment, and no annex.
fn bring_cores(bed: &mut Testbed, shelter: usize, last: RecordId) {
    let (whole, truck) = (first_stored(bed, LOCAL_TRUCK), &bed.devices[LOCAL_TRUCK]);
    let segment = Segment::reopen(&whole).unwrap();
    let core = segment.countersign(&whole, &truck.enrolment, &truck.membership).unwrap();
    bed.take_drive(shelter, &[crate::Freight::of_segment(segment.span, core)], Source::Trusted);
    assert!(has(bed, shelter, last));
    assert_eq!(cores(bed, shelter), [true]);
}

#[test]
fn a_later_peer_completes_the_cores_without_sending_their_summaries_again() {
    let mut bed = province();
    let last = load_truck(&mut bed);
    bring_cores(&mut bed, TOWN[0], last);
    bed.restart(TOWN[0], false);
    bed.wait(Millis::minutes(1));
    let summaries = |bed: &Testbed| bed.devices[TOWN[0]].tally.contact.summaries;
    let before = summaries(&bed);
    bed.meet(LOCAL_TRUCK, TOWN[0]);
    assert!((1..2000).contains(&(summaries(&bed) - before)), "the annexes took {}", summaries(&bed) - before);
    assert_eq!(first_stored(&bed, TOWN[0]), first_stored(&bed, LOCAL_TRUCK));
    assert!(bed.devices[TOWN[0]].body_store.has_body(&*bed.devices[TOWN[0]].cx.disk, last));
}

#[test]
fn a_false_annex_makes_no_segment() {
    let mut bed = province();
    let last = load_truck(&mut bed);
    bring_cores(&mut bed, TOWN[0], last);
    let (town, whole) = (&bed.devices[TOWN[0]], first_stored(&bed, CAMP));
    let (span, mut annex) = (decode::<Sealed>(&whole).unwrap().span, annex_of(&whole, &town.log.checks).unwrap());
    let is_taken = |annex: &[u8]| {
        let joined = town.log.join_annex(&*town.cx.disk, span, annex);
        joined.is_some_and(|bytes| Segment::verify(&bytes, &town.membership).is_ok())
    };
    assert!(is_taken(&annex) && !is_taken(&annex[..annex.len() - 1]));
    // It ends with the last body's digest.
    *annex.last_mut().unwrap() ^= 1;
    assert!(!is_taken(&annex));
}

#[test]
fn a_town_gives_a_border_carrier_the_core_alone_unless_the_hubs_word_is_false() {
    for is_false in [false, true] {
        let mut bed = province();
        sighting_in_town(&mut bed);
        let mut stored = first_stored(&bed, TOWN[0]);
        assert!(matches!(decode(&stored), Some(Sealed { form: Form::Endorsed(_), .. })));
        if is_false {
            // It ends with the word's signature.
            let at = stored.len() - 10;
            stored[at] ^= 1;
            bed.devices[TOWN[0]].cx.disk.put(Table::Segments, &0_u64.to_be_bytes(), &stored);
        }
        bed.meet(TRUNK[0], TOWN[0]);
        let vouchers = if is_false { [TOWN[0], TRUNK[0]] } else { [CAMP, TOWN[0]] }.map(|it| bed.devices[it].me.device);
        assert_eq!(bed.devices[TRUNK[0]].log.items_from(0).next().unwrap().1.vouchers, Some(vouchers));
    }
}

#[test]
fn a_segment_is_not_dropped_for_shelters_that_have_only_its_core() {
    let (mut bed, third) = (province(), 8);
    let last = load_truck(&mut bed);
    let span = bed.devices[LOCAL_TRUCK].log.items_from(0).next().unwrap().1.span;
    for shelter in [TOWN[0], third] {
        bring_cores(&mut bed, shelter, last);
        bed.create(shelter, json!({"name": "Xiu Zhou"}));
        // Its new segment depends on the core, and reaches the truck with its receipt.
        bed.meet(TRUNK[0], shelter);
        let gossip = &bed.devices[shelter].gossip;
        let receipts = gossip.versions(false).into_keys().filter(|pin| matches!(pin.0, Topic::Holdings(_)));
        let receipts = Vec::from_iter(receipts.filter_map(|pin| gossip.get(pin).cloned()));
        for receipt in receipts {
            bed.devices[LOCAL_TRUCK].take_notice(crate::link::LOCAL, receipt).unwrap();
        }
    }
    bed.meet(TRUNK[0], LOCAL_TRUCK);
    let crate::Replica { membership, gossip, log, sheltered, .. } = &mut bed.devices[LOCAL_TRUCK];
    sheltered.forget();
    sheltered.find(gossip, membership, log);
    assert_eq!([sheltered.has(span), sheltered.has_segment(gossip, membership, span)], [true, false]);
}

#[test]
fn writes_during_a_visit_wait_for_the_next_vehicle_unless_this_one_stays() {
    let phones = [(Handheld, Some(0)); 2];
    let mut bed = Testbed::divided(&[&[(Shelter, Some(0))], &phones[..], &[(Truck, Some(0))]].concat());
    let (hub, truck) = (0, 3);
    bed.gather();
    bed.wait(Millis::minutes(1));
    for _ in 0..3 {
        bed.create(hub, json!({"name": "Grace Achebe"}));
        bed.wait(Millis::minutes(1));
    }
    assert_eq!(cores(&bed, truck), [false; 0]);
    bed.wait(Millis::minutes(2));
    assert_eq!(cores(&bed, truck), [false], "one segment has all three");
}
