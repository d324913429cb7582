use floodline_api::{Doubt, Reply, Request};
use floodline_disk::Table;
use floodline_fleet::Role::{Shelter, Truck};
use floodline_fleet::{Applicant, Authority};
use floodline_record::Timestamp;
use serde_json::json;

use crate::testbed::{Testbed, doubt_about_marks};
use crate::{LinkClass, Millis};

const KIOSK: usize = 0;
/// It has the sighting, and has never had the mark.
const BEHIND: usize = 1;
const WITNESS: usize = 2;
const QUICK: LinkClass = LinkClass { bits_per_s: 64_000, bytes_per_day: None };
const LOG_AND_STATE: [Table; 5] = [Table::Segments, Table::Loose, Table::Outbox, Table::State, Table::Notices];

/// Shelters in camps of their own.
fn shelters(count: u8) -> Testbed {
    let applicant = |n: u8| Applicant { name: n.to_string(), role: Shelter, camp: Some(n.to_string()), seed: [n; 32] };
    Testbed::of(Authority::found("valley", Timestamp(0), [255; 32]).enrol((0..count).map(applicant)))
}

fn by_radio(bed: &mut Testbed, peer: usize) {
    let link = bed.connect_thin(KIOSK, peer, QUICK);
    bed.wait(Millis::minutes(1));
    bed.cut(link);
}

fn in_person(bed: &mut Testbed, peer: usize) {
    bed.wait(Millis::minutes(1));
    bed.meet(peer, KIOSK);
}

fn mark_somebody(bed: &mut Testbed, meet: fn(&mut Testbed, usize)) {
    let ana = bed.create(KIOSK, json!({ "name": "Ana Ruiz" }));
    meet(bed, BEHIND);
    bed.edit(KIOSK, ana, json!({ "set": { "withheld": true } }));
    meet(bed, WITNESS);
}

fn doubt(bed: &mut Testbed) -> Option<Doubt> {
    doubt_about_marks(&mut bed.devices[KIOSK])
}

fn assert_waits_for_the_witness(bed: &mut Testbed, meet: fn(&mut Testbed, usize)) {
    meet(bed, BEHIND);
    assert_eq!(doubt(bed), Some(Doubt::Repaired));
    meet(bed, WITNESS);
    assert_eq!(doubt(bed), None);
}

#[test]
fn a_truck_that_never_had_a_lost_mark_does_not_end_the_doubt_and_one_that_brings_it_does() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck, Truck]);
    mark_somebody(&mut bed, in_person);
    bed.repair(KIOSK, |table, _| LOG_AND_STATE.contains(&table));
    assert_waits_for_the_witness(&mut bed, in_person);
}

#[test]
fn a_shelter_that_cannot_tell_what_it_lost_waits_for_every_other_device() {
    for meet in [by_radio, in_person] {
        let mut bed = shelters(3);
        mark_somebody(&mut bed, meet);
        bed.repair(KIOSK, |table, _| LOG_AND_STATE.contains(&table) || table == Table::Retries);
        assert_waits_for_the_witness(&mut bed, meet);
    }
}

#[test]
fn only_a_person_ends_the_doubt_about_a_mark_that_is_gone_everywhere_and_need_do_so_only_once() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    let ana = bed.create(KIOSK, json!({ "name": "Ana Ruiz" }));
    in_person(&mut bed, BEHIND);
    bed.edit(KIOSK, ana, json!({ "set": { "withheld": true } }));
    for expected in [Some(Doubt::Repaired), None] {
        bed.repair(KIOSK, |table, _| LOG_AND_STATE.contains(&table) || table == Table::Parity);
        in_person(&mut bed, BEHIND);
        assert_eq!(doubt(&mut bed), expected);
        bed.ask(KIOSK, Request::AcceptMarks);
        assert_eq!(doubt(&mut bed), None);
    }
}

#[test]
fn a_shelter_that_is_told_of_its_lost_disk_doubts_its_marks_until_it_has_all_that_it_had() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck, Truck]);
    mark_somebody(&mut bed, in_person);
    let had = bed.devices[KIOSK].log.vector().clone();
    bed.wipe(KIOSK);
    // A receipt travels ahead of the log that it names.
    let kiosk = &mut bed.devices[KIOSK];
    kiosk.past.learn_of_past(&mut kiosk.cx, Shelter, &kiosk.log, &had);
    assert_waits_for_the_witness(&mut bed, in_person);
}

#[test]
fn a_repair_does_not_end_the_doubt_about_a_drive() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck]);
    mark_somebody(&mut bed, in_person);
    super::note_drive_begun(&mut *bed.devices[KIOSK].cx.disk, &[1; 16]);
    bed.devices[KIOSK].finish_unloading(None);
    bed.repair(KIOSK, |table, _| LOG_AND_STATE.contains(&table));
    in_person(&mut bed, WITNESS);
    assert_eq!(doubt(&mut bed), Some(Doubt::PartOfADrive));
}

#[test]
fn a_shelter_that_can_store_no_mark_doubts_its_marks_until_it_can() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    for (is_read_only, expected) in [(true, Some(Doubt::ReadOnly)), (false, None)] {
        bed.restart(KIOSK, is_read_only);
        bed.wait(Millis::minutes(1));
        let Reply::Marks(marks) = bed.ask(KIOSK, Request::Marks { known: None }) else { panic!("not marks") };
        assert_eq!(marks.doubt, expected);
    }
}

#[test]
fn one_call_of_a_truck_that_restores_a_whole_log_ends_the_doubt() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck]);
    mark_somebody(&mut bed, in_person);
    bed.repair(KIOSK, |table, _| table == Table::Segments);
    in_person(&mut bed, WITNESS);
    assert_eq!(doubt(&mut bed), None, "the kiosk stays shut");
}

#[test]
fn a_wiped_shelter_doubts_its_marks_until_it_has_the_news_of_other_districts_that_a_peer_lists() {
    let (abroad, witness, trunk, local) = (1, 2, 3, 4);
    let cast = [(Shelter, Some(0)), (Shelter, Some(1)), (Truck, Some(1)), (Truck, None), (Truck, Some(0))];
    let mut bed = Testbed::divided(&[&cast[..], &[0, 0, 1, 1].map(|district| (Shelter, Some(district)))].concat());
    let own = bed.create(KIOSK, json!({ "name": "Bo Chen" }));
    [local, trunk].into_iter().for_each(|truck| bed.meet(truck, KIOSK));
    let had = bed.devices[KIOSK].log.vector().clone();
    let ana = bed.create(abroad, json!({ "name": "Ana Ruiz", "withheld": true }));
    [(witness, abroad), (trunk, abroad), (trunk, KIOSK)].into_iter().for_each(|(truck, town)| bed.meet(truck, town));
    assert!(bed.devices[KIOSK].log.heads().has(ana));

    bed.wipe(KIOSK);
    let listed = bed.devices[trunk].log.vector().clone();
    // The trunk's pass ends once it has said what it has, and has returned the shelter's receipt.
    let kiosk = &mut bed.devices[KIOSK];
    kiosk.past.note_far_log(&listed, kiosk.log.vector());
    kiosk.past.learn_of_past(&mut kiosk.cx, Shelter, &kiosk.log, &had);
    in_person(&mut bed, local);
    assert!(bed.devices[KIOSK].log.heads().has(own) && !bed.devices[KIOSK].log.heads().has(ana));
    assert_eq!(doubt(&mut bed), Some(Doubt::Repaired));
    in_person(&mut bed, trunk);
    assert_eq!(doubt(&mut bed), None);
}

#[test]
fn another_devices_whole_drive_ends_the_wait_and_the_doubt_after_a_repair_and_an_own_backup_does_not() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck]);
    let backup = bed.fill_drive(KIOSK);
    mark_somebody(&mut bed, in_person);
    let drive = bed.fill_drive(WITNESS);
    bed.repair(KIOSK, |table, _| LOG_AND_STATE.contains(&table));
    for (drive, source, goes_on) in [(backup, crate::Source::Own, true), (drive, crate::Source::Trusted, false)] {
        bed.take_drive(KIOSK, &drive, source);
        bed.wait(Millis::minutes(1));
        assert_eq!((bed.devices[KIOSK].waits_after_repair(), doubt(&mut bed).is_some()), (goes_on, goes_on));
    }
}
