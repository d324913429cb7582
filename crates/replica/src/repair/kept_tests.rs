//! What a shelter still has, and what it owns up to lacking, after a repair or a restore.

use floodline_api::{Coordinates, Locate, Reply, Request, Status};
use floodline_disk::{MemoryDisk, Table};
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_fleet::{Applicant, Authority, CampId};
use floodline_record::{RecordId, Timestamp};
use serde_json::json;

use crate::encounters::positions::Positions;
use crate::link::LOCAL;
use crate::link::message::{Bond, SyncMessage};
use crate::storage::rows::Rows;
use crate::sync::drives::segment_in;
use crate::testbed::{Testbed, doubt_about_marks, noise};
use crate::{Millis, Now, Options, Replica, Source};

const LAPTOP: usize = 0;
const TRUCK: usize = 1;

fn status(bed: &mut Testbed, device: usize) -> Box<Status> {
    let Reply::Status(status) = bed.ask(device, Request::Status) else { panic!("not a status") };
    status
}

/// A phone that was enrolled late logs a sighting at the laptop, and is destroyed.
fn sighting_of_a_latecomer() -> (Testbed, RecordId) {
    let roles = [Shelter, Truck];
    let (mut bed, mut authority) = (Testbed::new(&roles), Authority::found("valley", Timestamp(0), [255; 32]));
    let applicant = |(role, n): (floodline_fleet::Role, u8)| {
        let camp = (!role.is_vehicle()).then(|| "north".into());
        Applicant { name: format!("{}-{n}", role.name()), role, camp, seed: [n; 32] }
    };
    authority.enrol(roles.into_iter().zip(0..).map(applicant));
    let late = authority.enrol([applicant((Handheld, 9))]).remove(0);
    let disk = Box::new(MemoryDisk::new(1 << 30));
    bed.devices.push(Replica::open(late, disk, Options::default(), [9; 32], Now::default()).unwrap());
    bed.wait(Millis::minutes(1));
    let sighting = bed.create(2, json!({"name": "Ana Ruiz"}));
    bed.meet(2, LAPTOP);
    bed.devices.pop();
    assert!(bed.read(LAPTOP, sighting).is_some());
    (bed, sighting)
}

#[test]
fn a_laptop_that_has_lost_a_certificate_is_still_heard() {
    for lost in [&[Table::Notices][..], &[Table::Notices, Table::Retries]] {
        let (mut bed, sighting) = sighting_of_a_latecomer();
        bed.repair(LAPTOP, |table, _| lost.contains(&table));
        bed.wait(Millis::minutes(1));
        let report = bed.create(LAPTOP, json!({"name": "Omar Haddad"}));
        bed.meet(TRUCK, LAPTOP);
        let has_spare = !lost.contains(&Table::Retries);
        assert_eq!([report, sighting].map(|id| bed.devices[TRUCK].log.heads().has(id)), [has_spare; 2]);
        if !has_spare {
            // The report depends on the sighting, which the laptop has shown and nobody can verify any more.
            assert!(bed.devices[TRUCK].waiting.has_unplaced(report) && status(&mut bed, LAPTOP).rolled_back);
            bed.ask(LAPTOP, Request::CarryOn);
            let (again, later) = (bed.devices[LAPTOP].stranded().stand_in_for(report), json!({"name": "Li Wei"}));
            let writes = [again.unwrap(), bed.create(LAPTOP, later)];
            bed.meet(TRUCK, LAPTOP);
            assert!(writes.iter().all(|&id| bed.devices[TRUCK].log.heads().has(id)));
        }
    }
}

fn locate(bed: &mut Testbed, camp: &str) {
    let position = Coordinates { latitude: 10.0, longitude: 20.0 };
    bed.ask(LAPTOP, Request::Locate(Locate { camp: camp.into(), position }));
}

fn located(bed: &Testbed) -> [bool; 2] {
    let positions = Positions::of_all(&bed.devices[LAPTOP].gossip, &bed.devices[LAPTOP].membership);
    [0, 1].map(|camp| positions.get(CampId(camp)).is_some())
}

#[test]
fn the_positions_that_staff_have_set_outlast_a_repair_and_a_restore() {
    let mut bed = Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(0))]);
    bed.create(LAPTOP, json!({"name": "Ana Ruiz"}));
    locate(&mut bed, "camp-0");
    let backup = bed.fill_drive(LAPTOP);
    bed.repair(LAPTOP, |_, _| false);
    assert_eq!(located(&bed), [true, false]);
    // Versions have random low bits, so the backup's is the higher only in some of these rounds.
    for _ in 0..6 {
        bed.wipe(LAPTOP);
        locate(&mut bed, "camp-1");
        bed.take_drive(LAPTOP, &backup, Source::Own);
        assert_eq!(located(&bed), [true; 2]);
    }
}

#[test]
fn a_restored_write_is_uncustodied_until_receipts_say_otherwise() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck]);
    bed.create(LAPTOP, json!({"name": "Ana Ruiz", "text": noise(1, 500)}));
    let backup = bed.fill_drive(LAPTOP);
    bed.wipe(LAPTOP);
    bed.take_drive(LAPTOP, &backup, Source::Own);
    bed.restart(LAPTOP, false);
    bed.wait(Millis::minutes(1));
    assert_eq!(status(&mut bed, LAPTOP).uncustodied, 1);
    [1, 2, 1].into_iter().for_each(|truck| bed.meet(truck, LAPTOP));
    assert_eq!(status(&mut bed, LAPTOP).uncustodied, 0);
}

#[test]
fn the_truck_that_refills_an_early_gap_ends_the_doubt() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    for name in ["Ana Ruiz", "Bo Chen", "Omar Haddad"] {
        bed.create(LAPTOP, json!({"name": name}));
        bed.meet(TRUCK, LAPTOP);
    }
    // The truck has yet to hear of the last segment, so only the laptop's own orphan has it.
    bed.create(LAPTOP, json!({"name": "Xiu Zhou"}));
    let first = bed.devices[LAPTOP].cx.disk.keys(Table::Segments, &[]).remove(0);
    bed.repair(LAPTOP, |table, key| table == Table::Segments && key == first);
    bed.wait(Millis::minutes(1));
    assert!(doubt_about_marks(&mut bed.devices[LAPTOP]).is_some());
    bed.meet(TRUCK, LAPTOP);
    assert_eq!(doubt_about_marks(&mut bed.devices[LAPTOP]), None);
}

const PHONE: usize = 1;
const ABROAD: usize = 2;
const TRUNK: usize = 3;
/// The trucks of the laptop's district, and of the other.
const WITNESSES: [usize; 2] = [4, 5];

fn two_districts() -> Testbed {
    let (here, there) = (Some(0), Some(1));
    let cast = [(Shelter, here), (Handheld, here), (Shelter, there), (Truck, None), (Truck, here), (Truck, there)];
    Testbed::divided(&[&cast[..], &[here, here, there, there].map(|district| (Shelter, district))].concat())
}

fn bring_news(bed: &mut Testbed) {
    [(WITNESSES[1], ABROAD), (TRUNK, ABROAD), (TRUNK, LAPTOP)].into_iter().for_each(|(truck, to)| bed.meet(truck, to));
}

/// The laptop and the phone spend two minutes together, in the second of which they may be told more.
fn gather_camp(bed: &mut Testbed, meanwhile: impl FnOnce(&mut Testbed)) {
    let others = bed.devices.split_off(2);
    bed.gather();
    bed.wait(Millis::minutes(1));
    meanwhile(bed);
    bed.wait(Millis::minutes(1));
    bed.scatter();
    bed.devices.extend(others);
}

#[test]
fn a_repair_forgets_neither_a_fetch_nor_the_text_that_it_brought() {
    let mut bed = two_districts();
    let sighting = bed.create(ABROAD, json!({"name": "Ana Ruiz", "text": noise(1, 500)}));
    bring_news(&mut bed);
    bed.ask(LAPTOP, Request::Fetch(sighting));
    bed.wait(Millis::seconds(1));
    bed.repair(LAPTOP, |_, _| false);
    bed.wait(Millis::minutes(1));
    let laptop = &bed.devices[LAPTOP];
    assert!(laptop.gossip.asks().get(&laptop.me.device).is_some_and(|asks| asks.bodies.contains(&sighting)));
    [LAPTOP, ABROAD, LAPTOP].into_iter().for_each(|stop| bed.meet(TRUNK, stop));
    bed.repair(LAPTOP, |_, _| false);
    bed.wait(Millis::minutes(1));
    assert_eq!(bed.read(LAPTOP, sighting).unwrap().value("text"), Some(&noise(1, 500)));
}

#[test]
fn a_wiped_laptop_catches_up_from_the_cores_of_what_it_had_pledged() {
    let mut bed = two_districts();
    let sighting = bed.create(LAPTOP, json!({"name": "Ana Ruiz"}));
    for stop in [LAPTOP, 6, 7, 6, LAPTOP] {
        bed.meet(WITNESSES[0], stop);
    }
    bed.meet(TRUNK, LAPTOP);
    let laptop = &bed.devices[LAPTOP];
    let (pin, pledged) = laptop.gossip.volumes_of(laptop.me.device).next().unwrap();
    let (receipt, pledged) = (laptop.gossip.get(pin).unwrap().clone(), pledged.ends());
    bed.wipe(LAPTOP);
    bed.devices[LAPTOP].take_notice(LOCAL, receipt).unwrap();
    assert!(status(&mut bed, LAPTOP).catching_up);

    // Cores are all that its phones give it, once a map has moved their camp to another district.
    let mut cores = bed.fill_drive(TRUNK);
    cores.retain(|piece| segment_in(&bed.devices[TRUNK].membership, piece).is_some_and(|it| !it.cut.is_empty()));
    bed.take_drive(LAPTOP, &cores, Source::Trusted);
    assert!(
        pledged.iter().all(|(stream, n)| bed.devices[LAPTOP].log.has_core_at(crate::version::Position { stream, n }))
    );
    assert!(bed.shown(LAPTOP, sighting).is_some());
}

#[test]
fn a_restored_laptop_waits_for_the_cores_that_its_camp_has_had() {
    let mut bed = two_districts();
    let rice = bed.create(ABROAD, json!({"name": "Rice", "quantity": 100}));
    bring_news(&mut bed);
    let backup = bed.fill_drive(LAPTOP);
    bed.edit(ABROAD, rice, json!({"add": {"quantity": -30}}));
    bring_news(&mut bed);
    let quantity = |bed: &mut Testbed| bed.shown(LAPTOP, rice).and_then(|view| view.value("quantity").cloned());
    assert_eq!(quantity(&mut bed), Some(json!(70)));
    let cores = bed.devices[LAPTOP].log.vector().clone();
    bed.wipe(LAPTOP);
    gather_camp(&mut bed, |bed| {
        // So says a small phone, which has had the cores and let them go.
        let hub = bed.devices[PHONE].links.upstream.unwrap();
        assert_eq!(bed.devices[PHONE].links.peer(hub).unwrap().bond, Bond::Camp);
        bed.devices[PHONE].send(hub, SyncMessage::Have(cores));
        bed.wait(Millis::seconds(1));
        bed.take_drive(LAPTOP, &backup, Source::Own);
    });
    assert_eq!(quantity(&mut bed), None);
    bed.wait(Millis::minutes(1));
    bed.meet(TRUNK, LAPTOP);
    assert_eq!(quantity(&mut bed), Some(json!(70)));
}

#[test]
fn a_restored_write_is_custodied_by_the_receipts_of_its_camps_phones() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    bed.create(LAPTOP, json!({"name": "Ana Ruiz", "text": noise(1, 500)}));
    bed.wait(Millis::seconds(10));
    bed.scatter();
    let backup = bed.fill_drive(LAPTOP);
    bed.wipe(LAPTOP);
    bed.take_drive(LAPTOP, &backup, Source::Own);
    assert_eq!(status(&mut bed, LAPTOP).uncustodied, 1);
    bed.gather();
    bed.wait(Millis::minutes(2));
    assert_eq!(status(&mut bed, LAPTOP).uncustodied, 0);
}

#[test]
fn a_lone_phone_that_has_lost_a_disk_stops_catching_up_after_days_switched_off() {
    for (hours_off, is_in_doubt) in [(1, true), (48, false)] {
        let mut bed = Testbed::new(&[Handheld]);
        bed.devices[0].note_forgotten_records(crate::client::NO_REQUEST);
        bed.devices[0].cx.wall.0 += hours_off * 3600;
        bed.restart(0, false);
        assert_eq!(bed.devices[0].history.is_in_doubt(bed.devices[0].cx.now), is_in_doubt, "after {hours_off} hours");
    }
}

#[test]
fn a_salvaged_segment_is_taken_back_with_less_free_room_than_its_size() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    let records =
        Vec::from_iter((0..400).map(|seed| bed.create(LAPTOP, json!({"name": crate::testbed::noise(seed, 60)}))));
    bed.meet(TRUCK, LAPTOP);
    bed.repair(TRUCK, |table, _| table == Table::State);
    assert!(!bed.devices[TRUCK].orphans.is_empty());
    bed.shrink_disk(TRUCK, 1 << 20, 1);
    bed.wait(Millis::minutes(1));
    assert!(records.iter().all(|&id| bed.devices[TRUCK].log.heads().has(id)), "it is not taken back");
}
