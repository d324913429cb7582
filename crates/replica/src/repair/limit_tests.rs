//! What a device forgets with its disk. Where a test is expected to fail, only a session token protects a client.

use floodline_api::{Reply, Request};
use floodline_disk::{Disk, MemoryDisk, Table};
use floodline_fleet::Role::{self, Handheld, Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use crate::Millis;
use crate::storage::rows::Rows;
use crate::testbed::{Testbed, doubt_about_marks};

pub(super) const LAPTOP: usize = 0;
pub(super) const ABSENT: usize = 1;
pub(super) const BEHIND: usize = 2;

/// The laptop has shown an edit that only it and the absent device have. The third device has the record without it.
pub(super) fn after_showing_an_edit(absent: Role, behind: Role) -> (Testbed, RecordId) {
    let mut bed = Testbed::new(&[Shelter, absent, behind]);
    let ana = bed.create(ABSENT, json!({ "name": "Ana Ruiz", "status": "missing" }));
    [LAPTOP, BEHIND].into_iter().for_each(|device| bed.meet(ABSENT, device));
    bed.edit(ABSENT, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(ABSENT, LAPTOP);
    assert_eq!(bed.read(LAPTOP, ana).unwrap().version.updates, 2);
    (bed, ana)
}

pub(super) fn assert_shows_nothing_older(bed: &mut Testbed, ana: RecordId) {
    bed.wait(Millis::minutes(1));
    bed.meet(LAPTOP, BEHIND);
    assert!(bed.shown(LAPTOP, ana).is_none_or(|view| view.version.updates == 2), "an older version is shown");
}

#[test]
#[should_panic(expected = "an older version is shown")]
fn known_bug_a_new_session_is_shown_nothing_older_though_damage_took_every_trace_of_an_update() {
    let (mut bed, ana) = after_showing_an_edit(Shelter, Shelter);
    let edit = bed.devices[LAPTOP].cx.disk.keys(Table::Segments, &[]).pop().unwrap();
    bed.repair(LAPTOP, |table, key| table != Table::Segments || key == edit);
    assert_shows_nothing_older(&mut bed, ana);
}

#[test]
#[should_panic(expected = "an older version is shown")]
fn known_bug_a_wiped_laptop_waits_for_what_only_an_absent_vehicle_has() {
    let (mut bed, ana) = after_showing_an_edit(Truck, Handheld);
    bed.devices[LAPTOP].cx.disk = Box::new(MemoryDisk::new(1 << 30));
    bed.restart(LAPTOP, false);
    assert_shows_nothing_older(&mut bed, ana);
}

#[test]
fn a_laptop_on_an_older_copy_of_its_folder_doubts_its_marks() {
    assert_older_copy_doubts_its_marks(false);
}

#[test]
#[should_panic(expected = "it vouches for its marks")]
fn known_bug_a_laptop_on_an_older_copy_of_its_disk_doubts_its_marks() {
    assert_older_copy_doubts_its_marks(true);
}

/// An image of the whole disk puts back the mementos too.
fn assert_older_copy_doubts_its_marks(is_whole_disk: bool) {
    let mut bed = Testbed::new(&[Shelter]);
    let ana = bed.create(LAPTOP, json!({ "name": "Ana Ruiz" }));
    let mut older = MemoryDisk::new(1 << 30);
    for table in Table::ALL {
        bed.devices[LAPTOP].cx.disk.scan(table, &[], &mut |key, value| {
            older.put(table, key, value);
            true
        });
    }
    bed.edit(LAPTOP, ana, json!({ "set": { "withheld": true } }));
    bed.devices[LAPTOP].cx.disk = Box::new(older);
    if is_whole_disk {
        bed.mementos.clear();
    }
    bed.restart(LAPTOP, false);
    bed.wait(Millis::minutes(1));
    assert!(doubt_about_marks(&mut bed.devices[LAPTOP]).is_some(), "it vouches for its marks");
}

#[test]
fn an_older_folder_doubts_its_marks_on_a_full_drive_and_if_the_mark_was_only_held_back() {
    for (is_held_back, is_read_only) in [(false, true), (true, false)] {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let ana = bed.create(LAPTOP, json!({ "name": "Ana Ruiz" }));
        let older = crate::testbed::copy_of(&*bed.devices[LAPTOP].cx.disk);
        let writer = if is_held_back { ABSENT } else { LAPTOP };
        bed.create(writer, json!({ "name": "Bo Chen" }));
        let mark = bed.edit(writer, ana, json!({ "set": { "withheld": true } })).update;
        if is_held_back {
            let handed = crate::member::Outbox::row(&*bed.devices[ABSENT].cx.disk, 1).unwrap();
            bed.devices[LAPTOP].take_handed(crate::link::LOCAL, handed).unwrap();
            bed.wait(Millis::minutes(1));
            assert!(!bed.devices[LAPTOP].log.heads().has(mark) && !bed.devices[LAPTOP].waiting.is_empty());
        }
        bed.devices[LAPTOP].cx.disk = older;
        bed.restart(LAPTOP, is_read_only);
        bed.wait(Millis::minutes(1));
        assert_eq!(doubt_about_marks(&mut bed.devices[LAPTOP]), Some(floodline_api::Doubt::Repaired));
    }
}

#[test]
fn an_older_folder_that_lacks_only_the_lifting_of_a_mark_has_no_doubt() {
    let mut bed = Testbed::new(&[Shelter]);
    let ana = bed.create(LAPTOP, json!({ "name": "Ana Ruiz", "withheld": true }));
    let older = crate::testbed::copy_of(&*bed.devices[LAPTOP].cx.disk);
    bed.edit(LAPTOP, ana, json!({ "set": { "withheld": false, "withheld/as": ["Ana Ruiz"], "by": "Rosa" } }));
    bed.restart(LAPTOP, false);
    bed.wait(Millis::minutes(1));
    bed.devices[LAPTOP].cx.disk = older;
    bed.restart(LAPTOP, false);
    bed.wait(Millis::minutes(1));
    assert_eq!(doubt_about_marks(&mut bed.devices[LAPTOP]), None);
}

#[test]
fn the_doubt_of_an_older_disk_outlasts_restarts_and_ends_with_the_mark_or_a_persons_word() {
    for is_overruled in [false, true] {
        let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
        let ana = bed.create(LAPTOP, json!({ "name": "Ana Ruiz" }));
        [ABSENT, BEHIND].into_iter().for_each(|device| bed.meet(LAPTOP, device));
        let older = crate::testbed::copy_of(&*bed.devices[LAPTOP].cx.disk);
        bed.edit(ABSENT, ana, json!({ "set": { "withheld": true } }));
        bed.meet(LAPTOP, ABSENT);
        let doubts_after_a_restart = |bed: &mut Testbed| {
            bed.restart(LAPTOP, false);
            bed.wait(Millis::minutes(6));
            doubt_about_marks(&mut bed.devices[LAPTOP]).is_some()
        };
        assert!(!doubts_after_a_restart(&mut bed));
        bed.devices[LAPTOP].cx.disk = older;
        assert!(doubts_after_a_restart(&mut bed));
        bed.meet(LAPTOP, BEHIND);
        assert!(doubts_after_a_restart(&mut bed));
        match is_overruled {
            true => drop(bed.ask(LAPTOP, Request::AcceptMarks)),
            false => bed.meet(LAPTOP, ABSENT),
        }
        assert!(!doubts_after_a_restart(&mut bed));
    }
}

/// Whether a shelter that lacks the laptop's edit shows the laptop's next write. An absent shelter has the edit.
fn shows_a_write_before_its_writers_edit(is_edit_lost: bool, has_receipt: bool) -> bool {
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
    let ana = bed.create(LAPTOP, json!({ "name": "Ana Ruiz", "status": "missing" }));
    [ABSENT, BEHIND].into_iter().for_each(|device| bed.meet(LAPTOP, device));
    let edit = bed.edit(LAPTOP, ana, json!({ "set": { "status": "alive" } })).update;
    bed.meet_until(LAPTOP, ABSENT, |devices| !has_receipt && devices[ABSENT].log.heads().has(edit));
    let rows =
        [Table::Outbox, Table::Segments].map(|table| (table, bed.devices[LAPTOP].cx.disk.keys(table, &[]).pop()));
    bed.repair(LAPTOP, |table, key| {
        table == Table::Parity || (is_edit_lost && rows.contains(&(table, Some(key.to_vec()))))
    });
    bed.wait(Millis::minutes(1));
    let sighting = bed.create(LAPTOP, json!({ "name": "Bo Chen" }));
    bed.meet(LAPTOP, BEHIND);
    bed.read(BEHIND, sighting).is_some() && bed.read(BEHIND, ana).unwrap().version.updates == 1
}

#[test]
fn a_repaired_laptops_write_depends_on_its_own_lost_write_that_had_not_settled() {
    assert!(!shows_a_write_before_its_writers_edit(false, true), "it is shown before an intact edit");
    assert!(!shows_a_write_before_its_writers_edit(true, true), "it is shown before the lost edit");
}

#[test]
#[should_panic(expected = "it is shown before the lost edit")]
fn known_bug_a_repaired_laptops_write_depends_on_its_own_lost_write_whose_receipt_never_came() {
    assert!(!shows_a_write_before_its_writers_edit(true, false), "it is shown before the lost edit");
}

#[test]
fn a_repaired_phones_write_depends_on_its_own_lost_write_that_its_hub_had_placed() {
    const PHONE: usize = 3;
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Handheld]);
    let ana = bed.create(PHONE, json!({ "name": "Ana Ruiz", "status": "missing" }));
    [LAPTOP, BEHIND].into_iter().for_each(|device| bed.meet(PHONE, device));
    let edit = bed.edit(PHONE, ana, json!({ "set": { "status": "alive" } })).update;
    bed.meet(PHONE, LAPTOP);
    let row = bed.devices[PHONE].cx.disk.keys(Table::Outbox, &[]).pop().unwrap();
    bed.repair(PHONE, |table, key| {
        matches!(table, Table::Parity | Table::Segments | Table::Loose) || (table == Table::Outbox && key == row)
    });
    bed.wait(Millis::minutes(1));
    let sighting = bed.create(PHONE, json!({ "name": "Bo Chen" }));
    bed.meet(PHONE, BEHIND);
    assert!(!bed.devices[BEHIND].log.heads().has(edit));
    assert!(bed.read(BEHIND, sighting).is_none(), "it is shown before the lost edit");
    bed.meet(LAPTOP, BEHIND);
    bed.meet(PHONE, BEHIND);
    assert!(bed.read(BEHIND, sighting).is_some(), "it is still held back");
}

#[test]
fn what_a_phone_writes_again_is_shown_without_its_lost_write_and_its_later_writes_are_not() {
    const PHONE: usize = 3;
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Handheld]);
    let rice = bed.create(PHONE, json!({ "quantity": 100 }));
    [LAPTOP, BEHIND].into_iter().for_each(|device| bed.meet(PHONE, device));
    let lost = bed.create(PHONE, json!({ "name": "Thought Lost" }));
    bed.meet(PHONE, LAPTOP);
    let row = bed.devices[PHONE].cx.disk.keys(Table::Outbox, &[]).pop().unwrap();
    bed.edit(PHONE, rice, json!({ "add": { "quantity": -30 } }));
    bed.repair(PHONE, |table, key| {
        matches!(table, Table::Parity | Table::Segments | Table::Loose) || (table == Table::Outbox && key == row)
    });
    bed.meet(PHONE, BEHIND);
    let Reply::Stranded(stranded) = bed.ask(PHONE, Request::Stranded { from: 0 }) else { panic!("no list") };
    let [hand_out] = <[_; 1]>::try_from(stranded.writes).unwrap();
    bed.ask(PHONE, hand_out.into_request(&Default::default()));
    let later = bed.create(PHONE, json!({ "name": "Bo Chen" }));
    bed.meet(PHONE, BEHIND);
    let quantity = |bed: &mut Testbed| bed.read(BEHIND, rice).unwrap().value("quantity").cloned();
    assert!(!bed.devices[BEHIND].log.heads().has(lost));
    assert_eq!(quantity(&mut bed), Some(json!(70)), "the amount waits for the lost write");
    assert!(bed.read(BEHIND, later).is_none(), "an ordinary write is shown before the lost one");

    bed.meet(LAPTOP, BEHIND);
    bed.meet(PHONE, BEHIND);
    assert!(bed.read(BEHIND, lost).is_some() && bed.read(BEHIND, later).is_some());
    assert_eq!(quantity(&mut bed), Some(json!(70)), "the amount counts twice");
}

#[test]
fn a_laptop_whose_damage_took_every_trace_of_other_devices_waits_for_a_neighbour() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let ana = bed.create(LAPTOP, json!({ "name": "Ana Ruiz", "status": "missing" }));
    bed.meet(LAPTOP, ABSENT);
    bed.edit(ABSENT, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(LAPTOP, ABSENT);
    assert_eq!(bed.read(LAPTOP, ana).unwrap().version.updates, 2);
    let create = bed.devices[LAPTOP].cx.disk.keys(Table::Segments, &[]).remove(0);
    bed.repair(LAPTOP, |table, key| table != Table::Segments || key != create);
    bed.wait(Millis::minutes(1));
    assert_eq!(bed.shown(LAPTOP, ana).map(|view| view.version.updates), None, "an older version is shown");
    bed.meet(LAPTOP, ABSENT);
    assert_eq!(bed.shown(LAPTOP, ana).map(|view| view.version.updates), Some(2));
}
