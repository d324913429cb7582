//! The promises that a thin link must keep as any other link does, after a fault.

use floodline_api::{Doubt, Refusal, Reply, Request};
use floodline_disk::Table;
use floodline_fleet::Role::{Handheld, Shelter};
use floodline_fleet::{Applicant, Authority};
use floodline_record::{RecordId, Timestamp};
use serde_json::json;

use super::*;
use crate::sync::drives::{Consignment, Source};
use crate::testbed::{Contact, Testbed, doubt_about_marks, noise};

const RADIO: LinkClass = LinkClass { bits_per_s: 2400, bytes_per_day: None };
const QUICK: LinkClass = LinkClass { bits_per_s: 64_000, bytes_per_day: None };

fn ask_for_text(bed: &mut Testbed, device: usize, record: RecordId) {
    let asker = &mut bed.devices[device];
    asker.fetch_requests.request_fetch(&mut asker.cx, record);
}

fn has_text(bed: &mut Testbed, device: usize, record: RecordId) -> bool {
    json!(bed.read(device, record)).to_string().contains(noise(1, 1500).as_str().unwrap())
}

fn sighting(bed: &mut Testbed, device: usize) -> RecordId {
    bed.create(device, json!({"name": "Ana Ruiz", "notes": noise(1, 1500)}))
}

/// Shelter 0 has shown a record, and an edit to it that came much later in the log. It is then wiped.
fn wiped_after_an_edit(writer: usize) -> (Testbed, RecordId, Contact) {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let link = bed.connect_thin(0, 1, QUICK);
    let record = bed.create(writer, json!({"name": "Ana Ruiz", "place": "Mill road"}));
    bed.wait(Millis::seconds(10));
    (0..100).for_each(|seed| _ = bed.create(writer, json!({"name": noise(seed, 60)})));
    bed.edit(writer, record, json!({"set": {"place": "School"}}));
    bed.wait(Millis::seconds(30));
    assert!(json!(bed.read(0, record)).to_string().contains("School"));
    bed.cut(link);
    bed.restart(1, false);
    bed.wipe(0);
    let link = bed.connect_thin(0, 1, RADIO);
    (bed, record, link)
}

#[test]
fn a_wiped_shelter_shows_no_older_version_while_its_history_comes_back() {
    for writer in [0, 1] {
        let (mut bed, record, _) = wiped_after_an_edit(writer);
        for _ in 0..60 {
            bed.wait(Millis::seconds(1));
            let shown = json!(bed.shown(0, record)).to_string();
            assert!(!shown.contains("Mill road"), "it showed an older version of shelter {writer}'s record");
        }
        assert!(json!(bed.shown(0, record)).to_string().contains("School"));
    }
}

#[test]
fn a_reconnection_does_not_undo_carrying_on() {
    let (mut bed, record, link) = wiped_after_an_edit(1);
    bed.run(link, Millis::seconds(10), |devices| devices[0].log.heads().has(record));
    bed.cut(link);
    assert!(matches!(bed.try_to_ask(0, Request::Read(record)), Err(Refusal::CatchingUp)));
    bed.ask(0, Request::CarryOn);
    bed.connect_thin(0, 1, RADIO);
    bed.wait(Millis::seconds(5));
    assert!(!bed.devices[0].waits_after_repair());
}

#[test]
fn a_repaired_shelter_vouches_for_its_marks_once_it_has_caught_up() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let record = sighting(&mut bed, 1);
    let link = bed.connect_thin(0, 1, RADIO);
    bed.wait(Millis::seconds(20));
    assert!(bed.read(0, record).is_some());
    bed.cut(link);
    bed.repair(0, |table, _| table == Table::Segments);
    bed.wait(Millis::minutes(1));
    assert!(doubt_about_marks(&mut bed.devices[0]).is_some());
    bed.connect_thin(0, 1, RADIO);
    bed.wait(Millis::seconds(30));
    assert!(bed.shown(0, record).is_some());
    assert_eq!(doubt_about_marks(&mut bed.devices[0]), None);
}

#[test]
fn a_shelter_that_knows_that_it_is_behind_makes_no_write_that_is_shown_without_its_past() {
    let (mut bed, old, link) = wiped_after_an_edit(1);
    bed.run(link, Millis::seconds(10), |devices| devices[0].log.heads().has(old));
    bed.cut(link);
    let before = bed.devices[0].log.vector().clone();
    let _ = bed.try_to_ask(0, new_report());
    bed.wait(Millis::minutes(1));
    assert_eq!(bed.devices[0].log.vector(), &before);
}

fn new_report() -> Request {
    Request::Create(serde_json::from_value(json!({"kind": "person", "fields": {"name": "Bo Chen"}})).unwrap())
}

#[test]
fn a_wiped_shelter_takes_new_reports_while_its_history_comes_back() {
    let (mut bed, old, link) = wiped_after_an_edit(1);
    bed.run(link, Millis::seconds(10), |devices| devices[0].log.heads().has(old));
    bed.cut(link);
    let Ok(Reply::Written(written)) = bed.try_to_ask(0, new_report()) else { panic!("the report is refused") };
    let new = written.record;
    assert!(bed.shown(0, new).is_some());
    assert!(matches!(bed.try_to_ask(0, Request::Read(old)), Err(Refusal::CatchingUp)));
    bed.connect_thin(0, 1, RADIO);
    bed.wait(Millis::minutes(2));
    assert!(bed.shown(1, new).is_some() && bed.shown(0, old).is_some());
}

#[test]
fn a_thin_link_does_not_vouch_for_marks_that_only_the_camp_had() {
    const PHONE: usize = 2;
    let devices = [(Shelter, "north"), (Shelter, "south"), (Handheld, "north")].into_iter().zip(0..);
    let applicants = devices.map(|((role, camp), n)| Applicant {
        name: format!("device-{n}"),
        role,
        camp: Some(camp.into()),
        seed: [n; 32],
    });
    let mut bed = Testbed::of(Authority::found("valley", Timestamp(0), [255; 32]).enrol(applicants));
    let record = sighting(&mut bed, 0);
    let link = bed.connect_thin(0, 1, QUICK);
    bed.wait(Millis::seconds(20));
    bed.cut(link);
    bed.edit(0, record, json!({"set": {"withheld": true}}));
    bed.meet(PHONE, 0);
    bed.repair(0, |table, _| {
        [Table::Segments, Table::Loose, Table::Outbox, Table::State, Table::Notices].contains(&table)
    });
    bed.connect_thin(0, 1, QUICK);
    bed.wait(Millis::minutes(1));
    assert_eq!(doubt_about_marks(&mut bed.devices[0]), Some(Doubt::Repaired));
    bed.meet(PHONE, 0);
    assert_eq!(doubt_about_marks(&mut bed.devices[0]), None);
}

#[test]
fn one_thin_neighbour_does_not_vouch_for_marks_that_another_had() {
    let applicant = |n: u8| Applicant { name: n.to_string(), role: Shelter, camp: Some(n.to_string()), seed: [n; 32] };
    let mut bed = Testbed::of(Authority::found("valley", Timestamp(0), [255; 32]).enrol((0..3).map(applicant)));
    let record = sighting(&mut bed, 0);
    let [south, west] = [1, 2].map(|other| bed.connect_thin(0, other, QUICK));
    bed.wait(Millis::seconds(20));
    bed.cut(south);
    bed.edit(0, record, json!({"set": {"withheld": true}}));
    bed.wait(Millis::seconds(20));
    bed.cut(west);
    bed.repair(0, |table, _| {
        [Table::Segments, Table::Loose, Table::Outbox, Table::State, Table::Notices].contains(&table)
    });
    for (neighbour, doubt) in [(1, Some(Doubt::Repaired)), (2, None)] {
        bed.connect_thin(0, neighbour, QUICK);
        bed.wait(Millis::minutes(1));
        assert_eq!(doubt_about_marks(&mut bed.devices[0]), doubt);
    }
}

/// Shelter 0 has taken in part of a drive from shelter 2. Shelter 1 has none of it.
fn after_part_of_a_drive() -> Testbed {
    let mut bed = Testbed::new(&[Shelter; 3]);
    sighting(&mut bed, 2);
    let freight = bed.fill_drive(2);
    bed.devices[0].unload(&Consignment { freight, source: Source::Trusted, after_segments: true, last_box: [2; 16] });
    bed.devices[0].finish_unloading(None);
    bed
}

#[test]
fn a_thin_link_does_not_vouch_for_the_rest_of_a_drive() {
    let mut bed = after_part_of_a_drive();
    bed.connect_thin(0, 1, QUICK);
    bed.wait(Millis::minutes(1));
    assert_eq!(doubt_about_marks(&mut bed.devices[0]), Some(Doubt::PartOfADrive));
}

#[test]
fn no_peer_vouches_for_the_rest_of_a_drive_that_it_never_had() {
    let mut bed = after_part_of_a_drive();
    bed.meet(0, 1);
    assert_eq!(doubt_about_marks(&mut bed.devices[0]), Some(Doubt::PartOfADrive), "the doubt has ended");
}

#[test]
fn the_second_shelter_to_ask_for_a_text_gets_it_at_once() {
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
    let record = sighting(&mut bed, 1);
    bed.connect_thin(0, 1, RADIO);
    bed.connect_thin(1, 2, RADIO);
    bed.wait(Millis::seconds(30));
    for asker in [0, 2] {
        ask_for_text(&mut bed, asker, record);
        bed.wait(Millis::seconds(40));
        assert!(has_text(&mut bed, asker, record), "shelter {asker} has no text");
    }
}

#[test]
fn a_shelter_on_a_full_drive_hands_on_its_writes_and_hears_of_revocations() {
    for (dialler, other) in [(0, 1), (1, 0)] {
        let mut bed = Testbed::new(&[Shelter, Shelter, Handheld]);
        let record = sighting(&mut bed, 0);
        bed.restart(0, true);
        bed.connect_thin(dialler, other, RADIO);
        bed.wait(Millis::minutes(2));
        assert!(has_text(&mut bed, 1, record));
        let stolen = bed.devices[2].me.device;
        bed.ask(1, Request::Revoke(stolen));
        bed.wait(Millis::seconds(5));
        assert!(bed.devices[0].membership.is_revoked(stolen));
    }
}

#[test]
fn new_phones_are_announced_within_the_budget_and_a_revocation_overtakes_them() {
    const BYTES_A_MINUTE: u64 = 1000;
    let mut authority = Authority::found("valley", Timestamp(0), [255; 32]);
    let applicant = |n: u8| {
        let role = if n < 2 { Shelter } else { Handheld };
        Applicant { name: format!("device-{n}"), role, camp: Some("north".into()), seed: [n; 32] }
    };
    let mut enrolments = authority.enrol((0..3).map(applicant));
    (3..23).for_each(|n| enrolments.extend(authority.enrol([applicant(n)])));
    let mut bed = Testbed::of(enrolments);
    let link = bed.connect_thin(0, 1, LinkClass { bytes_per_day: Some(24 * 60 * BYTES_A_MINUTE), ..RADIO });
    for phone in 3..23 {
        let contact = bed.connect(phone, 0);
        bed.run(contact, Millis::seconds(1), |_| false);
        bed.cut(contact);
    }
    let (stolen, last) = (bed.devices[2].me.device, bed.devices[22].me.device);
    bed.devices.truncate(2);
    bed.ask(0, Request::Revoke(stolen));
    bed.wait(Millis::seconds(40));
    let crossed = &bed.devices[0].links[&link.0[0].1];
    let crossed = crossed.sent + crossed.received;
    assert!(crossed < 2 * BYTES_A_MINUTE, "{crossed} bytes are over the budget");
    assert!(bed.devices[1].membership.is_revoked(stolen) && bed.devices[1].membership.get(last).is_none());
    bed.wait(Millis::minutes(12));
    assert!(bed.devices[1].membership.get(last).is_some());
}

#[test]
fn a_text_comes_round_a_ring_when_the_way_of_its_ask_has_failed() {
    let [north, east, south, west] = [0, 1, 2, 3];
    let mut bed = Testbed::new(&[Shelter; 4]);
    let record = sighting(&mut bed, south);
    let by_east = [bed.connect_thin(north, east, RADIO), bed.connect_thin(east, south, RADIO)];
    bed.connect_thin(south, west, RADIO);
    bed.wait(Millis::seconds(30));
    ask_for_text(&mut bed, north, record);
    bed.run(by_east[0], Millis::minutes(1), |devices| !devices[west].gossip.asks().is_empty());
    by_east.into_iter().for_each(|link| bed.cut(link));
    assert!(!has_text(&mut bed, north, record));
    bed.connect_thin(west, north, RADIO);
    bed.wait(Millis::minutes(1));
    assert!(has_text(&mut bed, north, record), "the text did not come the other way");
}
