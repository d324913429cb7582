use floodline_api::{ErasureState, Request};
use floodline_disk::Table;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::{Body, Json};
use serde_json::json;

use super::*;
use crate::Millis;
use crate::storage::rows::{Rows, encode};
use crate::testbed::{Testbed, noise};

const TRUCK: usize = 4;
const PHONE: usize = 5;

fn valley() -> Testbed {
    Testbed::divided(&[Shelter, Shelter, Shelter, Shelter, Truck, Handheld].map(|role| (role, Some(0))))
}

fn tour(bed: &mut Testbed) {
    [PHONE, 0, 1, 2, 3].repeat(3).into_iter().for_each(|stop| bed.meet(TRUCK, stop));
}

/// The command asks a device that has been stopped.
fn may_leave(bed: &mut Testbed, device: usize) -> bool {
    bed.restart(device, false);
    let may_leave = bed.devices[device].leaving().permit(None).is_ok();
    bed.wait(Millis::minutes(1));
    may_leave
}

fn declare_lost(bed: &mut Testbed, device: usize) {
    let device = bed.devices[device].me.device;
    bed.ask(0, Request::DeclareLost(device));
    tour(bed);
}

#[test]
fn a_phone_may_leave_only_once_its_writes_are_on_three_other_devices() {
    let mut bed = valley();
    bed.create(PHONE, json!({"text": noise(1, 900)}));
    assert!(!may_leave(&mut bed, PHONE));
    bed.meet(TRUCK, PHONE);
    bed.meet(TRUCK, 0);
    bed.meet(TRUCK, PHONE);
    assert!(!may_leave(&mut bed, PHONE), "it has counted itself");
    tour(&mut bed);
    assert!(may_leave(&mut bed, PHONE));
}

#[test]
fn shelters_that_leave_never_count_on_each_other() {
    let mut bed = valley();
    bed.create(3, json!({"text": noise(1, 900)}));
    tour(&mut bed);
    assert!(!may_leave(&mut bed, 3), "others still count on its receipts");
    declare_lost(&mut bed, 3);
    assert!(may_leave(&mut bed, 3));
    declare_lost(&mut bed, TRUCK);
    declare_lost(&mut bed, 2);
    assert!(!may_leave(&mut bed, 2), "only two others are left");
}

#[test]
fn an_archive_covers_a_device_only_if_it_has_every_write_and_text() {
    let mut bed = valley();
    let record = bed.create(PHONE, json!({"text": noise(1, 900)}));
    let archive =
        |bed: &Testbed| Archived { through: bed.devices[0].leaving().through().unwrap(), ..Archived::default() };
    let lacked = |bed: &Testbed, archived: &Archived| {
        Vec::from_iter(bed.devices.iter().map(|device| device.leaving().permit(Some(archived)).is_err()))
    };
    assert_eq!(lacked(&bed, &archive(&bed)), [false, false, false, false, false, true]);
    tour(&mut bed);
    let whole = archive(&bed);
    assert_eq!(lacked(&bed, &whole), [false; 6]);
    let with_a_gap = lacked(&bed, &Archived { missing_texts: [record].into(), ..whole.clone() });
    assert!(with_a_gap.iter().filter(|&&lacks| lacks).count() >= 3, "{with_a_gap:?}");
    bed.edit(2, record, json!({"set": {"place": "Mill"}}));
    assert_eq!(lacked(&bed, &whole), [false, false, true, false, false, false]);
}

/// What an archive that the device wrote now would account for, if it had every text.
fn archive_at(bed: &Testbed, device: usize) -> Archived {
    let (leaving, erasures) = (bed.devices[device].leaving(), &bed.devices[device].membership.erasures);
    let with = |state| erasures.iter().filter(|(_, case)| case.state() == state).map(|(id, _)| id).collect();
    let rulings = ArchivedRulings {
        final_erasures: with(ErasureState::Final),
        undone_erasures: with(ErasureState::Undone),
        revocations: Some(leaving.revocations()),
    };
    Archived { through: leaving.through().unwrap(), rulings, ..Archived::default() }
}

/// What keeps a device from leaving, as a command finds that on its disk.
fn objections(bed: &mut Testbed, device: usize, archived: Option<&Archived>) -> Vec<Item> {
    bed.restart(device, false);
    let permitted = bed.devices[device].leaving().permit(archived);
    bed.wait(Millis::minutes(1));
    match permitted {
        Ok(_) => Vec::new(),
        Err(Objection::NotArchived(items) | Objection::NotHeldElsewhere(items)) => items.named.into_iter().collect(),
        Err(Objection::CountedOn) => panic!("it is counted on"),
    }
}

const NORTH: usize = 0;
const SOUTH: usize = 4;

/// A phone that keeps no log has read a report that only its camp has. Returns the phone and the report.
fn read_by_a_plain_member() -> (Testbed, usize, RecordId) {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld, Handheld, Shelter]);
    let south = bed.devices.pop().unwrap();
    bed.gather();
    bed.wait(Millis::minutes(2));
    let phone = (1..=3).find(|&phone| !bed.devices[phone].keeper).unwrap();
    let report = bed.create(NORTH, json!({"name": "Ana Ruiz", "text": noise(1, 900)}));
    bed.read(phone, report).unwrap();
    bed.wait(Millis::minutes(1));
    bed.scatter();
    bed.devices.push(south);
    bed.restart(SOUTH, false);
    bed.wait(Millis::minutes(1));
    assert!(!bed.devices[phone].log.heads().has(report));
    (bed, phone, report)
}

#[test]
fn a_phone_that_may_be_the_last_to_show_a_record_stays() {
    let (mut bed, phone, report) = read_by_a_plain_member();
    let [with_it, without] = [NORTH, SOUTH].map(|shelter| archive_at(&bed, shelter));
    assert_eq!(objections(&mut bed, phone, Some(&with_it)), []);
    assert_eq!(objections(&mut bed, phone, Some(&without)), [Item::Shown(report)]);
    let without_text = Archived { missing_texts: [report].into(), ..with_it };
    assert_eq!(objections(&mut bed, phone, Some(&without_text)), [Item::Shown(report)]);
    assert_eq!(objections(&mut bed, phone, None), [], "its camp answers for the report");

    for drowned in (0..=3).filter(|&device| device != phone) {
        let device = bed.devices[drowned].me.device;
        bed.ask(SOUTH, Request::DeclareLost(device));
    }
    bed.meet(phone, SOUTH);
    assert_eq!(objections(&mut bed, phone, None), [Item::Shown(report)]);
}

#[test]
fn a_phone_that_is_ahead_of_its_hub_stays_though_nobody_has_been_declared_lost() {
    let (mut bed, phone, report) = read_by_a_plain_member();
    // The laptop and both keepers come back with nothing.
    (0..=3).filter(|&device| device != phone).for_each(|device| bed.wipe(device));
    bed.devices.pop();
    bed.gather();
    bed.wait(Millis::minutes(2));
    bed.scatter();
    assert_eq!(objections(&mut bed, phone, None), [Item::Shown(report)]);
}

#[test]
fn an_archive_must_have_the_erasures_and_revocations_that_a_device_knows_of() {
    let mut bed = valley();
    let [ana, bo] = ["Ana Ruiz", "Bo Chen"].map(|name| bed.create(2, json!({"name": name})));
    tour(&mut bed);
    let (before, thief) = (archive_at(&bed, 0), bed.devices[2].me.device);
    let [final_one, pending] = [ana, bo].map(|record| bed.erase(1, &[record.into()]));
    bed.confirm_with_key(1, final_one, 255).unwrap();
    bed.ask(1, Request::Revoke(thief));
    let expected = BTreeSet::from([Item::Erasure(final_one), Item::Erasure(pending), Item::RulingOn(thief)]);
    assert_eq!(objections(&mut bed, 1, Some(&before)), Vec::from_iter(expected));

    bed.meet(1, 0);
    bed.undo(0, pending).unwrap();
    let after = archive_at(&bed, 0);
    assert_eq!(objections(&mut bed, 1, Some(&after)), []);
}

#[test]
fn a_shelter_stays_until_another_device_has_its_rulings() {
    let mut bed = valley();
    let ana = bed.create(3, json!({"name": "Ana Ruiz"}));
    tour(&mut bed);
    declare_lost(&mut bed, 3);
    assert_eq!(objections(&mut bed, 3, None), []);
    let erasure = bed.erase(3, &[ana.into()]);
    assert_eq!(objections(&mut bed, 3, None), [Item::Erasure(erasure)]);
    tour(&mut bed);
    assert_eq!(objections(&mut bed, 3, None), []);
}

#[test]
fn a_text_that_is_only_in_remains_counts() {
    let mut bed = valley();
    let report = bed.create(0, json!({"name": "Ana Ruiz"}));
    let edit = bed.edit(0, report, json!({"set": {"place": "Mill"}})).update;
    tour(&mut bed);
    let archived = Archived { missing_texts: [edit].into(), ..archive_at(&bed, 0) };
    assert!(bed.devices[1].leaving().permit(Some(&archived)).is_ok());

    let shelter = &mut bed.devices[1];
    let span = shelter.log.items_from(0).next().unwrap().1.span;
    let text = [(edit, Body(vec![Json::new(&noise(1, 900))]))];
    let remains = Bundle::remains(&*shelter.cx.disk, span, &text, &[], shelter.me.device, &shelter.enrolment.secret);
    shelter.cx.disk.save(Table::Bundles, &encode(&remains.body_range), &remains);
    let lacked = Objection::NotArchived([Item::Text(edit)].into_iter().collect());
    assert_eq!(shelter.leaving().permit(Some(&archived)).unwrap_err(), lacked);
}

#[test]
fn a_ruling_that_only_a_lost_peer_has_listed_keeps_a_shelter() {
    let mut bed = valley();
    let ana = bed.create(3, json!({"name": "Ana Ruiz"}));
    tour(&mut bed);
    declare_lost(&mut bed, 3);
    let erasure = bed.erase(3, &[ana.into()]);
    (0..2).for_each(|_| bed.meet(TRUCK, 3));
    assert_eq!(objections(&mut bed, 3, None), []);
    let truck = bed.devices[TRUCK].me.device;
    bed.ask(0, Request::DeclareLost(truck));
    bed.meet(0, 3);
    assert_eq!(objections(&mut bed, 3, None), [Item::Erasure(erasure)]);
    bed.meet(0, 3);
    assert_eq!(objections(&mut bed, 3, None), []);
}
