//! Whole replicas publishing, carrying and admitting editions.

mod theft;

use floodline_disk::Table;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::{RecordId, pack};
use serde_json::json;

use super::*;
use crate::link::fault::Fault;
use crate::log::{Chain, Draft, Entry, Segment};
use crate::sync::transit::Elsewhere;
use crate::testbed::{Testbed, noise, released};
use crate::version::{Span, VersionVector};
use crate::{Consignment, Source};

const TOWN: [usize; 3] = [0, 1, 2];
/// The first district's standby, and a truck that stays in that district.
const CAMP: usize = 3;
const LOCAL_TRUCK: usize = 4;
const TRUNK: [usize; 2] = [5, 6];
const PHONE: usize = 7;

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

/// The index of the publisher of each edition in the device's log.
fn publishers(bed: &Testbed, device: usize) -> Vec<usize> {
    let log = &bed.devices[device].log;
    let streams = log.items_from(0).map(|(_, item)| item.span.stream).filter(|&it| log.cuts().is_of_editions(it));
    streams
        .filter_map(|stream| bed.devices.iter().position(|it| it.me.device == it.membership.signer_of(stream)))
        .collect()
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
        assert_eq!(bed.devices[town].log.vector().len(), 1, "it has more streams than the editions'");
    }
}

#[test]
fn the_home_district_rebuilds_an_edition_from_its_header() {
    let mut bed = province();
    sighting_in_town(&mut bed);
    bed.meet(TRUNK[0], TOWN[0]);
    let before = bed.devices[CAMP].tally.contact.summaries;
    tour(&mut bed, LOCAL_TRUCK, &[TOWN[0], CAMP]);
    assert_eq!(publishers(&bed, CAMP), [TOWN[0]]);
    assert_eq!(bed.devices[CAMP].tally.contact.summaries, before);
    assert_eq!(bed.devices[CAMP].log.repeats().count(), 0);
}

#[test]
fn a_handheld_that_has_dropped_its_log_takes_an_edition_whole_and_remembers_its_cut() {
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
    tour(&mut bed, TRUNK[0], &[TOWN[1], TOWN[0]]);
    bed.meet(PHONE, TOWN[0]);
    assert_eq!(publishers(&bed, PHONE), [TOWN[1], TOWN[0]]);
    drop_log(&mut bed);
    bed.restart(PHONE, false);
    assert!(bed.devices[PHONE].log.meets(bed.devices[TOWN[1]].log.vector()));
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

    // The other way round, a cache that has the edition lacks nothing of the segments.
    let home = &bed.devices[TOWN[0]];
    assert_eq!(home.log.since(&*home.cx.disk, hub.log.vector(), |_| true), Some(Vec::new()));
}

#[test]
fn the_standby_at_which_the_border_carriers_call_becomes_the_publisher() {
    let mut bed = province();
    for _ in 0..4 {
        bed.meet(TRUNK[0], CAMP);
        bed.skip(Millis::hours(2));
    }
    let sighting = bed.create(CAMP, json!({"name": "Grace Achebe"}));
    tour(&mut bed, TRUNK[0], &[CAMP, TOWN[1]]);
    assert!(has(&bed, TOWN[1], sighting));

    tour(&mut bed, LOCAL_TRUCK, &[CAMP, TOWN[0]]);
    bed.create(TOWN[0], json!({"name": "Xiu Zhou"}));
    bed.skip(PUBLISH_EVERY);
    bed.meet(LOCAL_TRUCK, TOWN[0]);
    assert_eq!(publishers(&bed, TOWN[0]), [CAMP], "the first on the map now stands by");
}

#[test]
fn a_standby_takes_over_from_a_silent_publisher_and_stops_when_it_is_back() {
    let mut bed = province();
    let first = bed.create(CAMP, json!({"name": "Grace Achebe"}));
    bed.skip(Millis::hours(40));
    tour(&mut bed, TRUNK[0], &[CAMP, TOWN[1]]);
    assert!(!has(&bed, TOWN[1], first));
    bed.skip(Millis::hours(12));
    tour(&mut bed, TRUNK[0], &[CAMP, TOWN[1]]);
    assert!(has(&bed, TOWN[1], first));

    bed.create(TOWN[0], json!({"name": "Xiu Zhou"}));
    tour(&mut bed, TRUNK[0], &[TOWN[0], CAMP]);
    bed.create(CAMP, json!({"name": "Wanda Pilecki"}));
    bed.meet(TRUNK[0], CAMP);
    assert_eq!(publishers(&bed, CAMP), [CAMP, TOWN[0]]);
}

#[test]
fn a_standby_takes_over_at_once_from_a_publisher_that_is_declared_lost() {
    let mut bed = province();
    let sighting = bed.create(CAMP, json!({"name": "Grace Achebe"}));
    let publisher = bed.devices[TOWN[0]].me.device;
    bed.devices[CAMP]
        .publish(crate::gossip::state::Topic::Ruling(crate::membership::rulings::Ruling::Lost(publisher)), &());
    tour(&mut bed, TRUNK[0], &[CAMP, TOWN[1]]);
    assert!(has(&bed, TOWN[1], sighting));
}

#[test]
fn a_border_carrier_may_drop_editions_without_receipts_and_a_home_truck_may_not_drop_segments() {
    let mut bed = province();
    sighting_in_town(&mut bed);
    bed.skip(PUBLISH_EVERY);
    bed.meet(LOCAL_TRUCK, TOWN[0]);
    bed.meet(TRUNK[0], TOWN[0]);
    let mut spare_at = |device: usize| {
        let crate::Replica { me, membership, gossip, log, body_store, sheltered, .. } = &mut bed.devices[device];
        let spare = sheltered.spare_segments(me.role, membership, gossip, log, body_store, u64::MAX);
        Vec::from_iter(spare.into_iter().map(|release| release.copy()))
    };
    assert_eq!(spare_at(TRUNK[0]), [0]);
    assert_eq!(spare_at(LOCAL_TRUCK), [1]);
}

#[test]
fn a_segment_that_no_edition_covers_leaves_its_district_in_the_end() {
    let mut bed = province();
    let sighting = bed.create(CAMP, json!({"name": "Grace Achebe"}));
    bed.meet(PHONE, CAMP);
    tour(&mut bed, TRUNK[0], &[PHONE, TOWN[1]]);
    assert!(!has(&bed, TOWN[1], sighting));
    bed.skip(OVERDUE_AFTER + Millis::hours(4));
    bed.meet(TRUNK[1], PHONE);
    assert_eq!(bed.devices[PHONE].districts.own(), Some(DistrictId(0)));
    bed.meet(TRUNK[1], TOWN[1]);
    assert!(has(&bed, TOWN[1], sighting));
}

#[test]
fn a_lone_phone_gives_its_writes_to_a_vehicle_of_any_district() {
    let mut bed = province();
    let first = bed.create(PHONE, json!({"name": "Xiu Zhou"}));
    bed.meet(TRUNK[0], PHONE);
    assert!(has(&bed, TRUNK[0], first));

    // The vehicle cannot admit a segment that depends on another camp's, so it takes the write whole.
    let sighting = bed.create(CAMP, json!({"name": "Grace Achebe"}));
    bed.meet(PHONE, CAMP);
    bed.read(PHONE, sighting);
    let edit = bed.edit(PHONE, sighting, json!({"set": {"name": "Grace A."}})).update;
    bed.meet(TRUNK[1], PHONE);
    assert!(bed.devices[TRUNK[1]].waiting.has_unplaced(edit));
}

#[test]
fn a_repaired_shelter_takes_its_editions_back() {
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
    let published = bed.create(TOWN[1], json!({"name": "Grace Achebe"}));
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
    assert!(has(&bed, TOWN[0], published) && has(&bed, TOWN[0], fresh));
    assert!(!bed.devices[TOWN[0]].log.retains(first_position(&bed, TOWN[1])));
    tour(&mut bed, TRUNK[1], &[TOWN[0], TOWN[2]]);
    assert!(has(&bed, TOWN[2], fresh));
}

#[test]
fn a_truck_that_is_sent_to_another_district_brings_the_segments_that_nobody_has_published() {
    let mut bed = province();
    let sighting = bed.create(PHONE, json!({"name": "Grace Achebe"}));
    tour(&mut bed, LOCAL_TRUCK, &[PHONE, TOWN[1]]);
    assert!(!has(&bed, TOWN[1], sighting));
    bed.skip(BRING_ALONG_AFTER + Millis::hours(4));
    bed.meet(LOCAL_TRUCK, TOWN[1]);
    assert!(has(&bed, TOWN[1], sighting));
}

#[test]
fn a_hub_from_another_district_serves_members_that_have_its_old_segments_only_as_editions() {
    // Whichever phone is elected has been posted in one of the runs.
    for posted in 0..3 {
        let phones = [0, 1, 2].map(|phone| (Handheld, Some(u8::from(phone != posted))));
        let shelters = [0, 0, 0, 1, 1, 1].map(|district| (Shelter, Some(district)));
        let mut bed = Testbed::divided(&[&phones[..], &[(Truck, None)], &shelters].concat());
        let (trunk, town) = (3, 4);
        let sighting = bed.create(town, json!({"name": "Grace Achebe"}));
        bed.meet(posted, town);
        bed.skip(PUBLISH_EVERY);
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
    assert_eq!(hub.waiting.to_be_carried(0, false, true, hub.cx.elapsed() + OVERDUE_AFTER).count(), 1);
}

/// The town's draft of an edition of these spans, in a stream that it has not used.
fn draft_of(bed: &Testbed, cut: &[Span]) -> Draft {
    let [town, truck] = [TOWN[0], LOCAL_TRUCK].map(|it| bed.devices[it].me.device);
    let [a, b, c, d, ..] = crate::storage::rows::fingerprint(&cut);
    let stream = witness::stream_for(town, truck, u32::from_le_bytes([a, b, c, d]));
    let span = Span { stream, first: 1, last: cut.len() as u32 };
    Draft {
        span,
        needs: VersionVector::default(),
        before: Default::default(),
        district: DistrictId(0),
        cut: cut.into(),
    }
}

fn first_position(bed: &Testbed, hub: usize) -> Span {
    Span { stream: bed.devices[hub].stream, first: 1, last: 1 }
}

fn witness(bed: &mut Testbed, device: usize, draft: &Draft) -> Option<(DeviceId, Signature)> {
    let it = &mut bed.devices[device];
    let (me, publisher) = ((it.me.device, &it.enrolment.secret), it.membership.signer_of(draft.span.stream));
    Some((it.me.device, countersign(&mut *it.cx.disk, &it.log, &it.membership, me, publisher, draft)?))
}

#[test]
fn a_publisher_alone_cannot_forge_an_update() {
    let mut bed = province();
    sighting_in_town(&mut bed);
    let draft = draft_of(&bed, &[first_position(&bed, CAMP)]);
    let witnessed = witness(&mut bed, LOCAL_TRUCK, &draft).unwrap();
    let town = &bed.devices[TOWN[0]];
    let verdict = |packed: &[u8], witnessed| {
        let (edition, _) = draft.clone().seal(packed.into(), witnessed, &town.enrolment.secret);
        Segment::verify(&edition, &bed.devices[TOWN[1]].membership).map(drop)
    };
    let genuine = town.log.pack_edition(&*town.cx.disk, &draft).unwrap();
    let mut update = floodline_record::unpack(&genuine).unwrap().remove(0);
    update.changes.pop();
    let forged = pack([&update].into_iter());

    assert_eq!(verdict(&genuine, witnessed), Ok(()));
    assert_eq!(verdict(&forged, witnessed), Err(Fault::Forged));
    let by_itself = (town.me.device, draft.countersign(&forged, &town.enrolment.secret));
    assert_eq!(verdict(&forged, by_itself), Err(Fault::Forged));
}

#[test]
fn a_witness_refuses_a_draft_that_leaves_out_an_updates_past() {
    let mut bed = province();
    let sighting = bed.create(TOWN[0], json!({"name": "Grace Achebe"}));
    tour(&mut bed, LOCAL_TRUCK, &[TOWN[0], CAMP]);
    for status in ["seen", "reunited"] {
        bed.edit(CAMP, sighting, json!({"set": {"status": status}}));
    }
    bed.meet(LOCAL_TRUCK, CAMP);
    let (create, edit) = (first_position(&bed, TOWN[0]), first_position(&bed, CAMP));
    let second_edit = Span { first: 2, last: 2, ..edit };
    let mut is_signed = |cut: &[Span]| {
        let draft = draft_of(&bed, cut);
        witness(&mut bed, LOCAL_TRUCK, &draft).is_some()
    };
    assert!(is_signed(&[create, edit, second_edit]));
    assert!(!is_signed(&[edit]) && !is_signed(&[edit, create]) && !is_signed(&[create, second_edit]));
}

/// The town has a truck that was stolen with it sign a draft, and gives the edition to these devices alone. Returns its hash.
fn slip_to(bed: &mut Testbed, draft: Draft, receivers: &[usize]) -> Chain {
    let town = &bed.devices[TOWN[0]];
    let packed = town.log.pack_edition(&*town.cx.disk, &draft).unwrap();
    slip_packed_to(bed, draft, packed, receivers)
}

fn slip_packed_to(bed: &mut Testbed, draft: Draft, packed: Vec<u8>, receivers: &[usize]) -> Chain {
    let (town, truck) = (&bed.devices[TOWN[0]], &bed.devices[LOCAL_TRUCK]);
    let witnessed = (truck.me.device, draft.countersign(&packed, &truck.enrolment.secret));
    let (bytes, head) = draft.seal(packed, witnessed, &town.enrolment.secret);
    for &receiver in receivers {
        let it = &mut bed.devices[receiver];
        drop(
            it.log
                .add_segment(&mut it.cx, &Segment::verify(&bytes, &it.membership).unwrap(), &bytes, &it.membership)
                .unwrap(),
        );
    }
    head
}

/// Two drafts for one position, of which only the second has the camp's sighting.
fn rival_drafts() -> (Testbed, Draft, Draft) {
    let mut bed = province();
    bed.create(CAMP, json!({"name": "Grace Achebe"}));
    bed.create(TOWN[0], json!({"name": "Xiu Zhou"}));
    tour(&mut bed, LOCAL_TRUCK, &[CAMP, TOWN[0]]);
    let hidden = draft_of(&bed, &[first_position(&bed, CAMP)]);
    let hiding = Draft { cut: vec![first_position(&bed, TOWN[0])], ..hidden.clone() };
    (bed, hiding, hidden)
}

#[test]
fn a_shelter_names_a_publisher_that_signed_two_editions_for_one_place() {
    let (mut bed, hiding, hidden) = rival_drafts();
    slip_to(&mut bed, hiding.clone(), &[TOWN[2]]);
    let before = slip_to(&mut bed, hidden, &[LOCAL_TRUCK, TOWN[1]]);
    slip_to(&mut bed, Draft { span: Span { first: 2, last: 2, ..hiding.span }, before, ..hiding }, &[TOWN[1]]);
    tour(&mut bed, TRUNK[0], &[TOWN[1], TOWN[2]]);
    let named = |town: usize| {
        crate::log::forks::known(&*bed.devices[town].cx.disk, &bed.devices[town].membership, &bed.devices[town].gossip)
    };
    assert_eq!(Vec::from_iter(named(TOWN[2]).into_iter().map(|fork| fork.name)), ["shelter-0"]);
    assert!(named(TOWN[1]).is_empty());
}

#[test]
fn a_publisher_cannot_hide_an_edition_behind_another_with_the_same_place() {
    let (mut bed, hiding, hidden) = rival_drafts();
    bed.meet(LOCAL_TRUCK, CAMP);
    assert!(witness(&mut bed, LOCAL_TRUCK, &hidden).is_some());
    bed.restart(LOCAL_TRUCK, false);
    for device in [LOCAL_TRUCK, CAMP] {
        assert!(bed.devices[device].log.is_causally_closed(&hiding));
        assert!(witness(&mut bed, device, &hiding).is_none());
    }
}

#[test]
fn a_publisher_cannot_hide_an_edition_behind_a_segment_of_its_own() {
    let (mut bed, _, hidden) = rival_drafts();
    let write = bed.create(TOWN[0], json!({"name": "Nobody"}));
    let town = &bed.devices[TOWN[0]];
    let handed = town.outbox.handed(&*town.cx.disk, write).unwrap();
    let entry =
        Entry::sign(&town.enrolment.secret, Chain::default(), hidden.span.end(), VersionVector::default(), handed);
    let (_, segment) = Segment::seal_next(&[entry]);
    assert_eq!(Segment::verify(&segment, &bed.devices[TOWN[2]].membership).map(drop), Err(Fault::UnknownSigner));

    let mut in_own_name = hidden;
    in_own_name.span.stream.0.device = town.me.device;
    assert!(witness(&mut bed, LOCAL_TRUCK, &in_own_name).is_none());
}

#[test]
fn an_edition_of_bulky_summaries_is_no_larger_than_a_full_segment() {
    let mut bed = province();
    let bulky = |record: usize| {
        json!(serde_json::Map::from_iter((0..450).map(|n| (format!("f{n}"), noise(450 * record + n, 40)))))
    };
    let records = Vec::from_iter((0..12).map(|record| bed.create(TOWN[0], bulky(record))));
    bed.meet(LOCAL_TRUCK, TOWN[0]);
    bed.skip(PUBLISH_EVERY);
    bed.meet(LOCAL_TRUCK, TOWN[0]);
    tour(&mut bed, TRUNK[0], &[TOWN[0], TOWN[1]]);
    assert!(records.iter().all(|&record| has(&bed, TOWN[1], record)));
    assert!(bed.devices[TOWN[1]].log.items_from(0).all(|(_, edition)| edition.bytes <= 66 << 10));
}

#[test]
#[should_panic(expected = "the forgery stands")]
fn known_bug_a_ruling_undoes_what_a_publisher_and_its_witness_have_forged() {
    let mut bed = province();
    let sighting = sighting_in_town(&mut bed);
    let draft = draft_of(&bed, &[first_position(&bed, CAMP)]);
    let town = &bed.devices[TOWN[0]];
    let mut updates = floodline_record::unpack(&town.log.pack_edition(&*town.cx.disk, &draft).unwrap()).unwrap();
    updates[0].changes.pop();
    slip_packed_to(&mut bed, draft, pack(updates.iter()), &[TOWN[1]]);

    for thief in [TOWN[0], LOCAL_TRUCK].map(|it| bed.devices[it].me.device) {
        bed.ask(CAMP, floodline_api::Request::Revoke(thief));
    }
    tour(&mut bed, TRUNK[0], &[CAMP, TOWN[1], CAMP, TOWN[1]]);
    let [genuine, shown] = [CAMP, TOWN[1]].map(|shelter| bed.read(shelter, sighting).unwrap().fields.len());
    assert_eq!(shown, genuine, "the forgery stands");
}

/// The publisher's two random numbers differ, but not in the 17 bits that a stream's name has room for.
#[test]
#[should_panic(expected = "the name was used again")]
fn known_bug_a_publisher_and_a_witness_that_have_lost_their_disks_begin_a_new_stream() {
    let (mut before, mut after) = (province(), province());
    // The second fleet has the same keys, so its publisher and its truck stand for the first one's with new disks.
    let publish = |bed: &mut Testbed, hub: usize, random: u32| {
        let sighting = bed.create(hub, json!({"name": "Grace Achebe"}));
        tour(bed, LOCAL_TRUCK, &[CAMP, TOWN[0]]);
        let mut draft = draft_of(bed, &[first_position(bed, hub)]);
        let [town, truck] = [TOWN[0], LOCAL_TRUCK].map(|it| bed.devices[it].me.device);
        draft.span.stream = witness::stream_for(town, truck, random);
        assert!(witness(bed, LOCAL_TRUCK, &draft).is_some());
        slip_to(bed, draft, &[TOWN[0]]);
        sighting
    };
    publish(&mut before, TOWN[0], 0);
    tour(&mut before, TRUNK[0], &[TOWN[0], TOWN[1]]);
    let sighting = publish(&mut after, CAMP, 1 << 17);
    after.skip(Millis::hours(1));
    std::mem::swap(&mut before.devices[TOWN[1]], &mut after.devices[TOWN[1]]);
    tour(&mut after, TRUNK[0], &[TOWN[0], TOWN[1]]);
    assert!(has(&after, TOWN[1], sighting), "the name was used again");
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
fn an_edition_and_a_segment_in_transit_are_each_pinned_until_they_have_custody() {
    let mut bed = province();
    sighting_in_town(&mut bed);
    bed.meet(TRUNK[0], TOWN[0]);
    let third = bed.devices[TOWN[1]].me.device;
    let [town, phone] = bed.devices.get_disjoint_mut([TOWN[0], PHONE]).unwrap();
    let room = phone.budget().for_transit();
    // The phone's vector counts both, as it would after a skip.
    let elsewhere = Elsewhere::new(phone.me.device, &phone.membership, &phone.gossip, town.log.vector());
    let mut sizes = Vec::new();
    for (offset, item) in town.log.items_from(0) {
        let bytes = town.cx.disk.get(Table::Segments, &offset.to_be_bytes()).unwrap();
        assert!(phone.transit.put_segment(&mut phone.cx, (item.span, &bytes), town.me.device, &elsewhere, room));
        sizes.push(bytes.len() as u64);
    }
    assert_eq!(phone.transit.droppable_bytes(), 0, "only the publisher and its witness are known to have the edition");
    phone.transit.note_log(&mut *phone.cx.disk, third, town.log.vector());
    phone.transit.review_custody(&elsewhere);
    assert_eq!(sizes, [phone.transit.pinned_bytes(), phone.transit.droppable_bytes()]);
}
