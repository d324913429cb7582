//! Every kind of copy gets out by drive, by handover and through a repair, and a core hides none from its taker.

use std::sync::Arc;

use floodline_api::{Create, Kind, Request};
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_fleet::{Authority, CampId, DistrictMap, MappedCamp};
use floodline_record::{RecordId, Timestamp};
use serde_json::{Value, json};

use super::*;
use crate::gossip::state::Notice;
use crate::link::LOCAL;
use crate::sync::transit::Key;
use crate::testbed::{Testbed, noise};
use crate::{Millis, Source, Unloaded};

fn sighting(bed: &mut Testbed, device: usize) -> RecordId {
    bed.create(device, json!({"name": "Ana Ruiz", "status": "alive", "age": 34, "text": noise(1, 2000)}))
}

fn has_text(bed: &mut Testbed, device: usize, record: RecordId) -> bool {
    bed.shown(device, record).is_some_and(|view| view.value("text") == Some(&noise(1, 2000)))
}

const SHELTER: usize = 0;
const CARRIER: usize = 1;
/// The kinds that together make one whole write, and that no receipt speaks of.
const CARRIED: [&[CopyKind]; 4] = [
    &[CopyKind::SecondCopy],
    &[CopyKind::WriteInTransit],
    &[CopyKind::SegmentInTransit, CopyKind::BundleInTransit],
    &[CopyKind::SegmentInTransit, CopyKind::Text],
];

/// A phone is destroyed, and the carrier has the last copy of its sighting in those kinds.
fn last_copy(kinds: &[CopyKind], has_body: bool) -> (Testbed, RecordId) {
    let mut bed = Testbed::new(&[Shelter, Truck, Handheld]);
    let record = sighting(&mut bed, 2);
    let mut phone = bed.devices.pop().unwrap();
    phone.seal_all();
    let mut handed = phone.outbox.handed(&*phone.cx.disk, record).unwrap();
    handed.write.body.take_if(|_| !has_body);
    let (budget, carrier) = (bed.devices[CARRIER].budget(), &mut bed.devices[CARRIER]);
    let first = |kind| phone.inventory().next(Location::first(kind)).unwrap().1;
    for &kind in kinds {
        let (key, row) = match (kind, first(CopyKind::Segment), first(CopyKind::Bundle)) {
            (CopyKind::WriteInTransit, ..) => (SharedKey::Transit(Key::Write(record)), encode(&handed)),
            (CopyKind::SegmentInTransit, Content::Segment(span, row), _) => {
                (SharedKey::Transit(Key::Segment(span)), row)
            }
            (CopyKind::BundleInTransit, _, Content::Bundle(range, row)) => {
                (SharedKey::Transit(Key::Bundle(range)), row)
            }
            (CopyKind::Text, ..) => {
                let load = Load::Body(record);
                let row = phone.bodies().pack(record);
                (SharedKey::Answer(load), row.unwrap())
            }
            _ => {
                assert!(carrier.second_copies.keep(&mut *carrier.cx.disk, budget, &handed));
                continue;
            }
        };
        carrier.cx.disk.put(kind.table(), &key.bytes(), &row);
    }
    bed.restart(CARRIER, false);
    assert_eq!(Vec::from_iter(bed.devices[CARRIER].inventory().list().iter().map(|it| it.location.kind)), kinds);
    (bed, record)
}

fn carry_by_drive(bed: &mut Testbed, from: usize, to: usize) {
    let drive = bed.fill_drive(from);
    assert_eq!(bed.take_drive(to, &drive, Source::Trusted), Unloaded::default());
}

fn hand_over(bed: &mut Testbed, giver: usize) {
    bed.restart(giver, true);
    bed.gather();
    bed.wait(Millis::seconds(20));
}

#[test]
fn a_drive_has_every_kind_of_copy() {
    for kinds in CARRIED {
        let (mut bed, record) = last_copy(kinds, true);
        carry_by_drive(&mut bed, CARRIER, SHELTER);
        assert!(has_text(&mut bed, SHELTER, record), "{kinds:?}");
    }
}

#[test]
fn a_device_on_a_full_drive_hands_over_every_kind_of_copy() {
    for kinds in CARRIED {
        let (mut bed, record) = last_copy(kinds, true);
        hand_over(&mut bed, CARRIER);
        assert!(has_text(&mut bed, SHELTER, record), "{kinds:?}");
    }
}

#[test]
fn a_repair_keeps_every_kind_of_copy() {
    assert!(CopyKind::ALL.iter().all(|kind| kind.table().outlives_a_repair()));
    for kinds in CARRIED {
        let (mut bed, record) = last_copy(kinds, true);
        bed.repair(CARRIER, |table, _| table == floodline_disk::Table::State);
        carry_by_drive(&mut bed, CARRIER, SHELTER);
        assert!(has_text(&mut bed, SHELTER, record), "{kinds:?}");
    }
}

#[test]
fn a_second_copy_without_its_text_still_brings_the_name() {
    for is_by_drive in [true, false] {
        let (mut bed, record) = last_copy(&[CopyKind::SecondCopy], false);
        if is_by_drive {
            carry_by_drive(&mut bed, CARRIER, SHELTER)
        } else {
            hand_over(&mut bed, CARRIER)
        }
        assert_eq!(bed.read(SHELTER, record).unwrap().value("name"), Some(&json!("Ana Ruiz")));
    }
}

const HOME: usize = 0;
const ABROAD: usize = 1;
const WITNESS: usize = 2;
const TRUNK: usize = 3;
const INLAND: usize = 4;

fn two_districts() -> Testbed {
    let cast = [(Shelter, Some(0)), (Shelter, Some(1)), (Truck, Some(0)), (Truck, None)];
    Testbed::divided(&[cast, [0, 0, 1, 1].map(|district| (Shelter, Some(district)))].concat())
}

fn publish(bed: &mut Testbed) {
    [(WITNESS, HOME), (TRUNK, HOME), (TRUNK, ABROAD)].into_iter().for_each(|(truck, town)| bed.meet(truck, town));
}

/// The shelter abroad has the cores of two segments, and the second of them whole.
fn behind_a_core() -> (Testbed, [RecordId; 2]) {
    let mut bed = two_districts();
    let records = [(); 2].map(|()| {
        let record = sighting(&mut bed, HOME);
        bed.devices[HOME].seal_all();
        record
    });
    let home = bed.devices[HOME].inventory();
    let is_second = |it: &Listed| match it.label {
        Label::Summaries(span) => span.first == 2,
        Label::Bundle(range) => range.span.first == 2,
        _ => false,
    };
    let second = home.list().into_iter().filter(is_second).filter_map(|it| home.get(&it.location));
    let second = Vec::from_iter(second.flat_map(crate::sync::drives::pieces_of));
    publish(&mut bed);
    assert_eq!(bed.take_drive(ABROAD, &second, Source::Trusted), Unloaded::default());
    assert_eq!(records.map(|record| has_text(&mut bed, ABROAD, record)), [false, true]);
    (bed, records)
}

#[test]
fn a_drive_gives_the_texts_of_segments_for_which_a_core_stood() {
    let (mut bed, records) = behind_a_core();
    carry_by_drive(&mut bed, HOME, ABROAD);
    assert!(has_text(&mut bed, ABROAD, records[0]));

    // Its own backup now has the first segment after the second.
    let backup = bed.fill_drive(ABROAD);
    bed.wipe(ABROAD);
    assert_eq!(bed.take_drive(ABROAD, &backup, Source::Own), Unloaded::default());
    assert_eq!(records.map(|record| has_text(&mut bed, ABROAD, record)), [true; 2]);
}

#[test]
fn a_handover_gives_the_segments_for_which_a_core_stood() {
    let (mut bed, records) = behind_a_core();
    let (_, first) = bed.devices[HOME].log.items_from(0).next().unwrap();
    let first = first.span;
    bed.devices.truncate(2);
    hand_over(&mut bed, HOME);
    assert!(has_text(&mut bed, ABROAD, records[0]) && bed.devices[ABROAD].log.retains(first));
}

#[test]
fn a_backup_restores_a_text_that_was_fetched_before_the_fleet_was_divided() {
    let (mut bed, record) = last_copy(&[CopyKind::SegmentInTransit, CopyKind::Text], true);
    carry_by_drive(&mut bed, CARRIER, SHELTER);
    let mut map = DistrictMap::default();
    let district = ["coast", "hills"].map(|name| map.find_or_add(name).unwrap())[1];
    map.camps.insert(CampId(0), MappedCamp { name: "north".into(), district, position: None });
    let map = Authority::found("valley", Timestamp(0), [255; 32]).issue_map(map);
    bed.devices[SHELTER].take_notice(LOCAL, Arc::new(Notice::of_map(&map))).unwrap();

    let backup = bed.fill_drive(SHELTER);
    bed.wipe(SHELTER);
    assert_eq!(bed.take_drive(SHELTER, &backup, Source::Own), Unloaded::default());
    assert!(bed.devices[SHELTER].membership.is_divided() && has_text(&mut bed, SHELTER, record));
}

#[test]
fn a_text_that_came_by_drive_is_pushed_to_the_waiting_family() {
    let mut bed = two_districts();
    let report: Value = json!({"name": "Ana Ruiz", "status": "missing", "age": 34});
    let fields = serde_json::from_value(report).unwrap();
    bed.ask(ABROAD, Request::Create(Create { kind: Kind::Person, about: None, fields, key: None }));
    carry_by_drive(&mut bed, ABROAD, HOME);
    let record = sighting(&mut bed, INLAND);
    carry_by_drive(&mut bed, INLAND, HOME);
    bed.meet(TRUNK, ABROAD);
    publish(&mut bed);
    assert!(has_text(&mut bed, ABROAD, record));
}

#[test]
fn a_phone_does_not_place_again_a_drives_write_that_it_has_let_go_of() {
    let (writer, taker) = (3, 4);
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Handheld, Handheld]);
    let id = sighting(&mut bed, writer);
    bed.wait(Millis::minutes(1));
    let mut drive = bed.fill_drive(writer);
    for device in [0, 1, 2, taker] {
        bed.take_drive(device, &drive, Source::Trusted);
        drive.extend(bed.fill_drive(device));
    }
    for percent_free in [31, 20] {
        bed.shrink_disk(taker, 1_000_000, percent_free);
        bed.devices[taker].make_room();
        assert!(!bed.devices[taker].body_store.has_body(&*bed.devices[taker].cx.disk, id));
        bed.shrink_disk(taker, 1_000_000, 38);
        bed.take_drive(taker, &drive, Source::Trusted);
        assert_eq!(bed.devices[taker].log.vector().total(), 1, "after it had {percent_free}% free");
    }
}
