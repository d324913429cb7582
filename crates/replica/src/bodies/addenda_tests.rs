//! A note on another district's record reaches that record's shelters unasked, and goes nowhere else.

use floodline_fleet::Role::{Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use super::addenda::{Address, Hop};
use super::push::parts;
use crate::Millis;
use crate::link::fault::Fault;
use crate::link::message::{Load, Offer, Urgency};
use crate::storage::rows::Rows;
use crate::testbed::{Testbed, noise};

const HOME: usize = 0;
const ABROAD: usize = 1;
const HOME_TRUCK: usize = 2;
const FOREIGN_TRUCK: usize = 3;
const TRUNK: usize = 4;
const HOME_VILLAGE: usize = 5;

/// A shelter has added a note to a record of another district's, and the trunk truck has just called there.
fn noted() -> (Testbed, RecordId) {
    let cast = [(Shelter, Some(0)), (Shelter, Some(1)), (Truck, Some(0)), (Truck, Some(1)), (Truck, None)];
    let mut bed = Testbed::divided(&[&cast[..], &[0, 0, 1, 1].map(|district| (Shelter, Some(district)))].concat());
    let record = bed.create(HOME, json!({"status": "alive", "text": noise(1, 300)}));
    [(HOME_TRUCK, HOME), (HOME_TRUCK, HOME_VILLAGE), (TRUNK, HOME), (TRUNK, ABROAD)]
        .into_iter()
        .for_each(|(truck, stop)| bed.meet(truck, stop));
    bed.edit(ABROAD, record, json!({"set": {"note": noise(2, 300)}}));
    [FOREIGN_TRUCK, TRUNK].into_iter().for_each(|truck| bed.meet(truck, ABROAD));
    (bed, record)
}

fn carried(bed: &Testbed, device: usize) -> Vec<Offer> {
    let device = &bed.devices[device];
    device.addenda.offers(device.cx.now, |_| Some(Hop::Last)).collect()
}

fn address(bed: &Testbed, device: usize) -> Address {
    let [Offer { load: Load::Addendum(address), .. }] = carried(bed, device)[..] else { panic!("not one addendum") };
    address
}

#[test]
fn a_note_reaches_every_shelter_of_its_records_district_unasked_though_its_carrier_restarts() {
    let (mut bed, record) = noted();
    assert!(carried(&bed, FOREIGN_TRUCK).is_empty(), "it went away from the border");
    bed.restart(TRUNK, false);
    [(TRUNK, HOME), (HOME_TRUCK, HOME), (HOME_TRUCK, HOME_VILLAGE)]
        .into_iter()
        .for_each(|(truck, stop)| bed.meet(truck, stop));
    for shelter in [HOME, HOME_VILLAGE] {
        assert_eq!(bed.read(shelter, record).unwrap().value("note"), Some(&noise(2, 300)));
        assert!(bed.devices[shelter].gossip.asks().is_empty());
    }
}

#[test]
fn a_note_on_a_record_whose_create_has_not_come_goes_to_its_creators_district() {
    let (mut bed, _) = noted();
    let unheard_of = bed.create(HOME, json!({"text": noise(3, 300)}));
    bed.edit(ABROAD, unheard_of, json!({"set": {"note": noise(4, 300)}}));
    [(FOREIGN_TRUCK, ABROAD), (TRUNK, ABROAD), (TRUNK, HOME)]
        .into_iter()
        .for_each(|(truck, stop)| bed.meet(truck, stop));
    assert_eq!(bed.read(HOME, unheard_of).unwrap().value("note"), Some(&noise(4, 300)));
}

#[test]
fn a_shelter_asks_for_a_note_whose_addendum_was_lost() {
    let (mut bed, record) = noted();
    let load = Load::Addendum(address(&bed, TRUNK));
    bed.skip(Millis::hours(481));
    [TRUNK, ABROAD].into_iter().for_each(|device| bed.devices[device].drop_answers(false));
    bed.meet(TRUNK, HOME);
    assert!(carried(&bed, TRUNK).iter().all(|it| it.load != load));
    assert_eq!(bed.read(HOME, record).unwrap().value("note"), None);
    bed.skip(Millis::hours(50));
    [HOME, ABROAD, HOME].into_iter().for_each(|town| bed.meet(TRUNK, town));
    assert_eq!(bed.read(HOME, record).unwrap().value("note"), Some(&noise(2, 300)));
}

#[test]
fn a_second_copy_for_a_carrier_that_is_no_nearer_waits_for_every_first_copy() {
    let (mut bed, _) = noted();
    let load = Load::Addendum(address(&bed, TRUNK));
    let (trunk, hops) = (&mut bed.devices[TRUNK], [Hop::Carrier(20), Hop::Carrier(10), Hop::Carrier(50), Hop::Last]);
    let ranks =
        |it: &crate::Replica| hops.map(|hop| it.addenda.offers(it.cx.now, |_| Some(hop)).next().unwrap().rank());
    let [first, ..] = ranks(trunk);
    trunk.addenda.note_peer_has(Default::default(), load, |_| Some(hops[0]));
    assert_eq!(ranks(trunk).map(|rank| rank > first), [true, false, false, false]);
}

#[test]
fn a_shelter_asks_for_few_records_at_a_time_until_their_addenda_are_long_overdue() {
    let (mut bed, _) = noted();
    for n in 0..40 {
        let record = bed.create(HOME, json!({"text": noise(10 + n, 300)}));
        bed.edit(ABROAD, record, json!({"set": {"note": noise(100 + n, 300)}}));
    }
    // The trunk truck takes the summaries, and leaves before it is given the notes.
    let heads = bed.devices[ABROAD].log.heads().clone();
    bed.meet_until(TRUNK, ABROAD, |devices| devices[TRUNK].log.heads().covers(&heads));
    bed.devices[TRUNK].cx.disk.clear(floodline_disk::Table::Answers, crate::inventory::SharedKey::ADDENDA);
    let trunk = &mut bed.devices[TRUNK];
    let bundles = Vec::from_iter(trunk.body_store.bundles.keys().copied());
    trunk.body_store.evict(&mut *trunk.cx.disk, &trunk.log, &crate::testbed::released(&bundles));
    bed.restart(TRUNK, false);
    bed.meet(TRUNK, HOME);
    let asked = [50, 240].map(|hours| {
        bed.skip(Millis::hours(hours));
        bed.wait(Millis::minutes(40));
        bed.devices[HOME].fetch_requests.asks().bodies.len()
    });
    assert_eq!(asked, [16, 41]);
}

#[test]
fn a_peer_that_has_an_addendum_is_not_offered_it_at_every_pass() {
    let (mut bed, _) = noted();
    let load = Load::Addendum(address(&bed, TRUNK));
    bed.meet(TRUNK, HOME);
    // The restart makes it forget who has what, so it offers the addendum once more.
    bed.restart(TRUNK, false);
    let offered = [(); 2].map(|()| {
        let contact = bed.connect(TRUNK, HOME);
        bed.run(contact, Millis::seconds(10), |_| false);
        let was_offered = contact.0.iter().any(|&(device, link)| bed.devices[device].exchanges.has_offered(link, load));
        bed.cut(contact);
        was_offered
    });
    assert_eq!(offered, [true, false]);
}

/// The trunk truck has been given 40 more notes, in eight addenda. Returns a record, and the addenda's stored size.
fn noted_often() -> (Testbed, RecordId, u64) {
    let (mut bed, record) = noted();
    bed.meet(TRUNK, HOME);
    for batch in 0..8 {
        for n in 5 * batch..5 * batch + 5 {
            bed.edit(ABROAD, record, json!({"set": {format!("note_{n}"): noise(100 + n, 200)}}));
        }
        bed.meet(TRUNK, ABROAD);
    }
    let new = carried(&bed, TRUNK)
        .into_iter()
        .filter(|offer| matches!(offer.load, Load::Addendum(address) if !bed.devices[HOME].addenda.has_had(address)));
    let stored = new.map(|offer| u64::from(offer.bytes)).sum();
    (bed, record, stored)
}

/// The bytes of bodies that the trunk truck then brings home.
fn deliver(bed: &mut Testbed, record: RecordId) -> u64 {
    let before = bed.devices[HOME].tally.contact.bodies;
    bed.meet(TRUNK, HOME);
    let view = bed.read(HOME, record).unwrap();
    assert!((0..40).all(|n| view.value(&format!("note_{n}")) == Some(&noise(100 + n, 200))));
    bed.devices[HOME].tally.contact.bodies - before
}

#[test]
fn a_note_crosses_without_the_summary_that_the_peer_has_unless_it_speaks_wire_version_18() {
    let [(whole, stored), (short, _)] = [crate::Wire::BASE, crate::Wire::default()].map(|wire| {
        let (mut bed, record, stored) = noted_often();
        bed.devices[HOME].cx.wire = wire;
        (deliver(&mut bed, record), stored)
    });
    assert!(whole >= stored && short + 40 * 40 < whole, "{short} and {whole} bytes crossed, of {stored} stored");
}

#[test]
fn a_carrier_that_is_only_just_full_drops_only_as_many_notes_as_it_must() {
    let (mut bed, record) = noted();
    for n in 0..5 {
        bed.edit(ABROAD, record, json!({"set": {format!("note-{n}"): noise(10 + n, 3000)}}));
        [FOREIGN_TRUCK, TRUNK].into_iter().for_each(|truck| bed.meet(truck, ABROAD));
    }
    let before = carried(&bed, TRUNK).len();
    bed.shrink_disk(TRUNK, 1 << 20, 30);
    let trunk = &mut bed.devices[TRUNK];
    for n in 0_u32.. {
        if !trunk.budget().stays_below_full(0) {
            break;
        }
        trunk.cx.disk.put(floodline_disk::Table::Outbox, &(u32::MAX - n).to_be_bytes(), &[0; 100]);
    }
    let budget = trunk.budget();
    trunk.addenda.tidy(&mut trunk.cx, budget, true);
    assert_eq!((before, carried(&bed, TRUNK).len()), (6, 5));
}

#[test]
fn an_addendum_that_a_carrier_has_altered_is_refused() {
    let (mut bed, _) = noted();
    let address = address(&bed, TRUNK);
    let mut row = bed.devices[TRUNK].addenda.row(&*bed.devices[TRUNK].cx.disk, address).unwrap();
    *row.last_mut().unwrap() ^= 1;
    let home = &mut bed.devices[HOME];
    assert_eq!(home.addenda.take(parts!(home), address, 0, &row), Err(Fault::Forged));
    assert!(!home.addenda.has_had(address));
}

#[test]
fn a_text_that_only_completes_a_record_goes_after_every_bundle_and_addendum() {
    let load = Load::Body(Default::default());
    let rank = |urgency| Offer::new(urgency, load, 1).rank();
    let others = [Urgency::Custody, Urgency::Asked, Urgency::Departure, Urgency::Delivery, Urgency::Spread];
    assert!(others.into_iter().all(|other| rank(other) < rank(Urgency::Completion)));
}
