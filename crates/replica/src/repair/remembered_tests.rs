//! After damage or a wipe, a device is held to what it or its peers remember of it, in reads and in new writes.

use floodline_api::{Reply, Request};
use floodline_disk::{Disk, MemoryDisk, Table};
use floodline_fleet::Role::{self, Handheld, Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use super::limit_tests::{ABSENT, BEHIND, LAPTOP, after_showing_an_edit, assert_shows_nothing_older};
use crate::Millis;
use crate::link::LOCAL;
use crate::storage::rows::Rows;
use crate::testbed::Testbed;

/// Gives one device another's receipts and none of its log, as a short pass does.
fn pass_receipts(bed: &mut Testbed, from: usize, to: usize) {
    let source = &mut bed.devices[from];
    source.publish_holdings();
    let pins = source.gossip.volumes_of(source.me.device).map(|(pin, _)| pin);
    let receipts = Vec::from_iter(pins.map(|pin| source.gossip.get(pin).unwrap().clone()));
    assert!(!receipts.is_empty());
    receipts.into_iter().for_each(|receipt| bed.devices[to].take_notice(LOCAL, receipt).unwrap());
}

/// The third device lacks the edit, and has the laptop's receipt for it.
fn remembered_by(behind: Role) -> (Testbed, RecordId) {
    let (mut bed, ana) = after_showing_an_edit(Truck, behind);
    pass_receipts(&mut bed, LAPTOP, BEHIND);
    (bed, ana)
}

fn assert_catches_up_by_itself(bed: &mut Testbed, ana: RecordId) {
    bed.meet(ABSENT, LAPTOP);
    assert_eq!(bed.read(LAPTOP, ana).unwrap().version.updates, 2);
    assert!(!bed.devices[LAPTOP].waits_after_repair());
}

#[test]
fn a_peer_that_lacks_what_a_wiped_laptops_receipt_names_does_not_end_its_wait() {
    for behind in [Truck, Shelter, Handheld] {
        let (mut bed, ana) = remembered_by(behind);
        bed.wipe(LAPTOP);
        assert_shows_nothing_older(&mut bed, ana);
        bed.restart(LAPTOP, false);
        assert_shows_nothing_older(&mut bed, ana);
        assert_catches_up_by_itself(&mut bed, ana);
    }
}

#[test]
fn a_laptop_whose_damage_took_every_trace_of_an_update_waits_for_it_if_a_peer_remembers() {
    let (mut bed, ana) = remembered_by(Shelter);
    let edit = bed.devices[LAPTOP].cx.disk.keys(Table::Segments, &[]).pop().unwrap();
    bed.repair(LAPTOP, |table, key| table != Table::Segments || key == edit);
    assert_shows_nothing_older(&mut bed, ana);
    assert_catches_up_by_itself(&mut bed, ana);
}

#[test]
fn a_laptop_on_an_older_disk_waits_for_its_own_edit_that_a_vehicles_receipt_names() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck]);
    let ana = bed.create(LAPTOP, json!({ "name": "Ana Ruiz", "status": "missing" }));
    bed.meet(BEHIND, LAPTOP);
    let mut older = MemoryDisk::new(1 << 30);
    for table in Table::ALL {
        bed.devices[LAPTOP].cx.disk.scan(table, &[], &mut |key, value| {
            older.put(table, key, value);
            true
        });
    }
    bed.edit(LAPTOP, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(ABSENT, LAPTOP);
    [LAPTOP, ABSENT].into_iter().for_each(|device| pass_receipts(&mut bed, device, BEHIND));
    bed.devices[LAPTOP].cx.disk = Box::new(older);
    bed.restart(LAPTOP, false);
    assert_shows_nothing_older(&mut bed, ana);
    assert_catches_up_by_itself(&mut bed, ana);
}

#[test]
fn a_wiped_laptops_report_is_shown_elsewhere_only_with_its_past_or_once_a_person_has_given_that_up() {
    for carries_on in [false, true] {
        let (mut bed, ana) = remembered_by(Shelter);
        bed.wipe(LAPTOP);
        assert_shows_nothing_older(&mut bed, ana);
        let rice = bed.create(LAPTOP, json!({ "quantity": 100 }));
        bed.edit(LAPTOP, rice, json!({ "add": { "quantity": -30 } }));
        bed.meet(LAPTOP, BEHIND);
        assert!(bed.read(LAPTOP, rice).is_some());
        assert!(bed.read(BEHIND, rice).is_none(), "it is shown without its past");

        if carries_on {
            bed.ask(LAPTOP, Request::CarryOn);
            let later = bed.create(LAPTOP, json!({ "name": "Li Wei" }));
            bed.meet(LAPTOP, BEHIND);
            assert!(bed.read(BEHIND, later).is_some());
            assert_eq!(bed.read(BEHIND, rice).unwrap().value("quantity"), Some(&json!(70)));
        }
        assert_catches_up_by_itself(&mut bed, ana);
        bed.meet(LAPTOP, BEHIND);
        for device in [LAPTOP, BEHIND] {
            assert_eq!(bed.read(device, rice).unwrap().value("quantity"), Some(&json!(70)));
        }
    }
}

#[test]
fn a_wiped_laptop_stops_waiting_for_a_vehicle_that_is_declared_lost_unless_a_report_depends_on_it() {
    for has_written in [false, true] {
        let (mut bed, ana) = remembered_by(Shelter);
        bed.wipe(LAPTOP);
        assert_shows_nothing_older(&mut bed, ana);
        has_written.then(|| bed.create(LAPTOP, json!({ "name": "Li Wei" })));
        bed.ask(LAPTOP, Request::DeclareLost(bed.devices[ABSENT].me.device));
        bed.meet(LAPTOP, BEHIND);
        assert!(matches!(bed.ask(LAPTOP, Request::Status), Reply::Status(it) if it.rolled_back == has_written));
    }
}

#[test]
fn a_wiped_laptop_that_waits_for_a_vehicle_shows_what_is_reported_meanwhile() {
    let (mut bed, ana) = remembered_by(Shelter);
    bed.wipe(LAPTOP);
    assert_shows_nothing_older(&mut bed, ana);
    let report = bed.create(BEHIND, json!({ "name": "Li Wei" }));
    bed.meet(LAPTOP, BEHIND);
    assert!(bed.shown(LAPTOP, report).is_some() && bed.shown(LAPTOP, ana).is_none());
}

#[test]
fn a_repaired_shelters_write_depends_on_what_the_damage_took() {
    let (mut bed, _) = after_showing_an_edit(Shelter, Shelter);
    let edit = bed.devices[LAPTOP].cx.disk.keys(Table::Segments, &[]).pop().unwrap();
    bed.repair(LAPTOP, |table, key| table == Table::Segments && key == edit);
    bed.wait(Millis::minutes(1));
    let sighting = bed.create(LAPTOP, json!({ "name": "Bo Chen" }));
    bed.meet(LAPTOP, BEHIND);
    assert!(bed.read(BEHIND, sighting).is_none(), "it is shown without its past");
}

#[test]
fn a_phone_shows_nothing_older_though_damage_took_an_edit_that_never_left_it() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(ABSENT, json!({ "quantity": 100 }));
    bed.meet(ABSENT, LAPTOP);
    bed.edit(ABSENT, rice, json!({ "add": { "quantity": -30 } }));
    assert_eq!(bed.read(ABSENT, rice).unwrap().version.updates, 2);
    let gone = bed.devices[ABSENT].cx.disk.keys(Table::Outbox, &[]).pop().unwrap();
    bed.repair(ABSENT, |table, key| {
        matches!(table, Table::Parity | Table::Loose | Table::Waiting | Table::CacheJournal)
            || (table == Table::Outbox && key == gone)
    });
    bed.wait(Millis::minutes(1));
    bed.meet(ABSENT, LAPTOP);
    assert!(bed.shown(ABSENT, rice).is_none_or(|view| view.version.updates == 2), "an older version is shown");
}

#[test]
fn only_the_record_of_an_edit_that_is_gone_waits_and_only_until_a_person_gives_it_up() {
    const PHONE: usize = 1;
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let [rice, beans] = [100, 50].map(|quantity| bed.create(PHONE, json!({ "quantity": quantity })));
    bed.meet(PHONE, LAPTOP);
    bed.edit(PHONE, rice, json!({ "add": { "quantity": -30 } }));
    let gone = bed.devices[PHONE].cx.disk.keys(Table::Outbox, &[]).pop().unwrap();
    for _ in 0..2 {
        bed.repair(PHONE, |table, key| {
            matches!(table, Table::Parity | Table::Loose | Table::Waiting | Table::CacheJournal)
                || (table == Table::Outbox && key == gone)
        });
        bed.wait(Millis::minutes(1));
        bed.meet(PHONE, LAPTOP);
        assert_eq!([rice, beans].map(|id| bed.shown(PHONE, id).is_some()), [false, true]);
    }
    assert!(matches!(bed.ask(PHONE, Request::Status), Reply::Status(it) if it.rolled_back && it.lost_writes == 1));
    bed.ask(PHONE, Request::CarryOn);
    assert_eq!(bed.read(PHONE, rice).unwrap().value("quantity"), Some(&json!(100)));
}
