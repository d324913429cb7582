//! Every fetch ends in an answer or a refusal, and a person's goes first.

use floodline_api::{Reading, Refusal, Reply, Request};
use floodline_disk::MemoryDisk;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::RecordId;
use serde_json::{Map, json};

use crate::Millis;
use crate::link::message::Load;
use crate::storage::rows::encode;
use crate::testbed::{Testbed, noise};

/// A record whose summaries take about 3 KB for each edit. Its values are long, and so are texts.
fn roster(bed: &mut Testbed, shelter: usize, edits: usize) -> RecordId {
    let roster = bed.create(shelter, json!({"place": "Stadium"}));
    for edit in 0..edits {
        let beds = Map::from_iter((0..100).map(|n| (format!("bed/{edit}-{n}"), noise(100 * edit + n, 50))));
        bed.edit(shelter, roster, json!({"set": beds}));
    }
    roster
}

#[test]
fn a_record_that_is_too_large_for_its_asker_is_refused_and_holds_up_no_other() {
    // The first fits in the shelter's report, and the last does not.
    [60, 70, 100].into_iter().for_each(fetch_a_roster_and_a_small_record);
}

fn fetch_a_roster_and_a_small_record(edits: usize) {
    let (mut bed, shelter, truck) = (Testbed::new(&[Shelter, Truck]), 0, 1);
    bed.devices[truck].cx.disk = Box::new(MemoryDisk::new(1 << 20));
    bed.restart(truck, false);
    let [small, large] = [1, edits].map(|edits| roster(&mut bed, shelter, edits));
    bed.meet(truck, shelter);
    [small, large].into_iter().for_each(|record| drop(bed.ask(truck, Request::Fetch(record))));
    bed.meet(truck, shelter);
    bed.restart(truck, false);
    assert!(matches!(bed.try_to_ask(truck, Request::Fetch(large)), Err(Refusal::TooLarge(_))));
    assert!(bed.read(truck, small).is_some());
    assert_eq!(bed.devices[truck].fetch_requests.asks(), Default::default());
}

#[test]
fn a_parked_truck_takes_every_search_that_is_sent_out_during_its_stay() {
    let (mut bed, phone, truck) = (Testbed::new(&[Handheld, Truck]), 0, 1);
    let contact = bed.connect(truck, phone);
    bed.run(contact, Millis::seconds(5), |_| false);
    for n in 0..80 {
        let hub = &mut bed.devices[phone];
        assert!(hub.fetch_requests.inquire_after_name(&mut hub.cx, &format!("Ana {n}")));
        bed.run(contact, Millis(200), |_| false);
    }
    let inquiries = bed.devices[truck].gossip.asks().values().flat_map(|asks| asks.inquiries.values());
    assert_eq!(inquiries.map(|inquiry| inquiry.names.len()).sum::<usize>(), 80);
}

const HOLDER: usize = 0;
const ASKERS: [usize; 2] = [1, 6];
const TRUNK: usize = 3;

/// Two shelters have heard of these sightings in another district.
fn sightings_abroad<const N: usize>() -> (Testbed, [RecordId; N]) {
    let cast = [(Shelter, Some(0)), (Shelter, Some(1)), (Truck, Some(0)), (Truck, None)];
    let mut bed = Testbed::divided(&[cast, [0, 0, 1, 1].map(|district| (Shelter, Some(district)))].concat());
    let sightings = std::array::from_fn(|n| bed.create(HOLDER, json!({"text": noise(n, 300)})));
    bed.meet(2, HOLDER);
    [HOLDER, ASKERS[0], ASKERS[1]].into_iter().for_each(|town| bed.meet(TRUNK, town));
    (bed, sightings)
}

#[test]
fn answers_go_to_people_first_and_to_each_asker_in_turn() {
    let (mut bed, [unhurried, first, second, others]) = sightings_abroad();
    for (asker, record) in [(ASKERS[0], first), (ASKERS[0], second), (ASKERS[1], others)] {
        bed.ask(asker, Request::Fetch(record));
    }
    let asker = &mut bed.devices[ASKERS[0]];
    asker.fetch_requests.complete(&mut asker.cx, [unhurried].into());
    asker.publish_asks();
    let contact = bed.connect(TRUNK, HOLDER);
    bed.run(contact, Millis::seconds(2), |_| false);
    for asker in ASKERS {
        let pin = (crate::gossip::state::Topic::Asks, bed.devices[asker].me.device);
        let notice = bed.devices[asker].gossip.get(pin).unwrap().clone();
        bed.devices[HOLDER].take_notice(crate::link::LOCAL, notice).unwrap();
    }
    let offers = bed.devices[HOLDER].answers_for(contact.0[1].1);
    assert_eq!(Vec::from_iter(offers.iter().map(|it| it.load)), [first, others, second, unhurried].map(Load::Body));
    assert!(offers[2].rank() < offers[3].rank());
}

#[test]
fn a_sighting_whose_subject_is_over_the_stated_size_is_refused() {
    let outcomes = [15, 20, 22, 24, 28, 45, 46, 48, 70].map(fetch_a_sighting_about_a_roster);
    assert!(outcomes.iter().all(|&(bytes, is_shown)| is_shown == (bytes < (1 << 20) / 8)), "{outcomes:?}");
    assert!(matches!(outcomes, [(_, true), .., (_, false)]), "{outcomes:?}");
}

/// Returns the size of both records' summaries, and whether the sighting is shown. Otherwise it is refused.
fn fetch_a_sighting_about_a_roster(edits: usize) -> (usize, bool) {
    let (mut bed, shelter, truck) = (Testbed::new(&[Shelter, Truck]), 0, 1);
    bed.devices[truck].cx.disk = Box::new(MemoryDisk::new(1 << 20));
    bed.restart(truck, false);
    let subject = roster(&mut bed, shelter, edits);
    bed.read(shelter, subject);
    let create = json!({"kind": "sighting", "about": subject, "fields": {"name": "Ana Ruiz"}});
    let Reply::Written(sighting) = bed.ask(shelter, Request::Create(serde_json::from_value(create).unwrap())) else {
        panic!("not a write")
    };
    bed.meet(truck, shelter);
    bed.ask(truck, Request::Fetch(sighting.record));
    bed.meet(truck, shelter);
    bed.skip(Millis::hours(1));
    let holder = &bed.devices[shelter];
    let size = |id| encode(&holder.log.index().get(&*holder.cx.disk, id).unwrap()).len();
    let bytes = size(subject) + size(sighting.record);
    match bed.try_to_ask(truck, Request::Fetch(sighting.record)) {
        Ok(Reply::Reading(Reading::Whole(_))) => (bytes, true),
        Err(Refusal::TooLarge(_)) => (bytes, false),
        other => panic!("with {edits} edits, the fetch has not ended: {other:?}"),
    }
}
