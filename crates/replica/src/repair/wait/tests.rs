use std::collections::BTreeSet;

use floodline_api::{Kind, List, Refusal, Reply, Request, Status};
use floodline_fleet::Role::{self, Handheld, Shelter, Truck};
use floodline_record::UpdateId;
use serde_json::json;

use super::*;
use crate::link::LOCAL;
use crate::link::message::Answer;
use crate::testbed::{Testbed, doubt_about_marks};
use crate::{Millis, Now};

const DAMAGED: usize = 0;
const DESK: usize = 1;
const STRANGER: usize = 2;

/// The versions of a record that new sessions are shown in the next half minute.
fn versions(bed: &mut Testbed, record: RecordId) -> BTreeSet<u32> {
    (0..3000).filter_map(|_| bed.shown(DAMAGED, record)).map(|view| view.version.updates).collect()
}

fn last_row(bed: &Testbed, table: Table) -> Vec<u8> {
    bed.devices[DAMAGED].cx.disk.keys(table, &[]).pop().unwrap()
}

/// A device that has shown a record's create and its edit, which are in two segments of its log, and is now alone.
fn after_showing_an_edit(role: Role) -> (Testbed, RecordId) {
    let mut bed = Testbed::new(&[role, Shelter, Handheld]);
    // A vehicle shows only its crew's records.
    let writer = if role.is_vehicle() { DAMAGED } else { DESK };
    let ana = bed.create(writer, json!({ "name": "Ana Ruiz", "status": "missing" }));
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, DESK);
    assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
    (bed, ana)
}

fn lose_last_segment_and(bed: &mut Testbed, tables: &[Table]) {
    let edit = last_row(bed, Table::Segments);
    bed.repair(DAMAGED, |table, key| tables.contains(&table) || (table == Table::Segments && key == edit));
}

#[test]
fn no_role_shows_what_is_left_of_a_record_until_a_neighbour_has_brought_the_rest() {
    for role in [Handheld, Shelter, Truck] {
        for tables in [&[Table::State][..], &[Table::CacheJournal], &[Table::State, Table::CacheJournal]] {
            let (mut bed, ana) = after_showing_an_edit(role);
            lose_last_segment_and(&mut bed, tables);
            assert_eq!(versions(&mut bed, ana), [].into(), "{role:?} without {tables:?}");
            let list = Request::List(List { kind: Kind::Sighting, after: None, limit: 10, window: None, camp: None });
            assert_eq!(bed.try_to_ask(DAMAGED, list), Err(Refusal::CatchingUp));
            let new = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
            assert!(bed.read(DAMAGED, new).is_some());

            // Neither a restart nor a second repair makes it forget.
            bed.restart(DAMAGED, false);
            assert_eq!(versions(&mut bed, ana), [].into(), "{role:?} without {tables:?}");
            bed.repair(DAMAGED, |table, _| table == Table::CacheJournal);
            assert_eq!(versions(&mut bed, ana), [].into(), "{role:?} without {tables:?}");

            bed.meet(DAMAGED, DESK);
            assert_eq!(versions(&mut bed, ana), [2].into(), "{role:?} without {tables:?}");
            assert!(bed.devices[DAMAGED].repair_wait.past().is_none());
        }
    }
}

#[test]
fn a_device_whose_log_has_all_that_it_showed_needs_no_neighbour() {
    for (role, lost) in [(Handheld, Table::CacheJournal), (Shelter, Table::State), (Truck, Table::State)] {
        let (mut bed, ana) = after_showing_an_edit(role);
        bed.repair(DAMAGED, |table, _| table == lost);
        assert_eq!(versions(&mut bed, ana), [2].into(), "{role:?}");
    }
}

#[test]
fn a_handheld_that_lacks_what_was_shown_does_not_end_the_wait() {
    let (mut bed, ana) = after_showing_an_edit(Handheld);
    lose_last_segment_and(&mut bed, &[Table::CacheJournal]);
    bed.wait(Millis::minutes(1));
    bed.meet(DAMAGED, STRANGER);
    assert_eq!(versions(&mut bed, ana), [].into());
}

#[test]
fn a_member_of_a_camp_with_no_laptop_withholds_only_the_record_of_a_gone_write_once_a_vehicle_has_passed() {
    let mut bed = Testbed::new(&[Handheld, Handheld, Truck]);
    let truck = bed.devices.pop().unwrap();
    bed.gather();
    bed.wait(Millis::minutes(1));
    let member = bed.devices.iter().position(|phone| phone.links.upstream != Some(LOCAL)).unwrap();
    let [rice, beans] = [100, 50].map(|quantity| bed.create(member, json!({ "quantity": quantity })));
    bed.wait(Millis::minutes(1));
    bed.scatter();
    bed.edit(member, rice, json!({ "add": { "quantity": -30 } }));
    let gone = bed.devices[member].cx.disk.keys(Table::Outbox, &[]).pop().unwrap();
    bed.repair(member, |table, key| {
        matches!(table, Table::Parity | Table::Loose | Table::Waiting) || (table == Table::Outbox && key == gone)
    });
    bed.gather();
    bed.wait(Millis::minutes(2));
    assert!(bed.devices[member].links.upstream.is_some_and(|hub| hub != LOCAL) && bed.shown(member, rice).is_none());

    bed.devices.push(truck);
    bed.restart(2, false);
    bed.wait(Millis::minutes(1));
    assert!(bed.shown(member, beans).is_some() && bed.shown(member, rice).is_none());
    bed.ask(member, Request::CarryOn);
    assert_eq!(bed.shown(member, rice).map(|view| view.version.updates), Some(1));
}

#[test]
fn a_phone_that_has_come_to_a_shelter_which_lacks_what_it_showed_waits_until_that_comes_or_a_person_says_otherwise() {
    const FAR_DESK: usize = 2;
    for is_brought in [true, false] {
        let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
        let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
        bed.meet(FAR_DESK, DESK);
        bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
        bed.repair(DAMAGED, |table, _| matches!(table, Table::CacheJournal | Table::Segments | Table::Loose));

        bed.meet(DAMAGED, FAR_DESK);
        assert_eq!(versions(&mut bed, ana), [].into());
        if is_brought {
            bed.meet(FAR_DESK, DESK);
            bed.meet(DAMAGED, FAR_DESK);
        } else {
            bed.wait(Millis::hours(13));
            bed.meet(DAMAGED, FAR_DESK);
            assert_eq!(versions(&mut bed, ana), [].into(), "time has ended the wait");
            assert!(status(&mut bed, DAMAGED).rolled_back);
            bed.ask(DAMAGED, Request::CarryOn);
        }
        assert_eq!(versions(&mut bed, ana), [if is_brought { 2 } else { 1 }].into());
    }
}

/// Two losses take both copies of one edit: its shelter is destroyed, and the phone that showed it is damaged.
#[test]
fn a_repaired_phone_shows_its_other_records_though_the_last_copy_of_one_edit_is_gone() {
    const FAR_DESK: usize = 2;
    let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
    let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
    let bo = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
    bed.meet(DAMAGED, DESK);
    bed.meet(FAR_DESK, DESK);
    bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, DESK);
    assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
    bed.repair(DAMAGED, |table, _| matches!(table, Table::CacheJournal | Table::Segments | Table::Loose));
    bed.ask(FAR_DESK, Request::DeclareLost(bed.devices[DESK].me.device));

    bed.meet(DAMAGED, FAR_DESK);
    bed.wait(Millis::hours(13));
    bed.meet(DAMAGED, FAR_DESK);
    assert!(bed.read(FAR_DESK, bo).is_some());
    assert!(bed.shown(DAMAGED, bo).is_some(), "an unrelated record is still withheld");
    assert!(bed.shown(DAMAGED, ana).is_none());
}

/// A shelter has shown an edit to the last of three records. That edit depends on `earlier` ones to the second, and
/// damage takes them all. Returns whether it then shows each record.
fn shown_after_losing_edits(earlier: usize) -> [bool; 3] {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let records = ["Bo Chen", "Li Wei", "Ana Ruiz"].map(|name| bed.create(DESK, json!({ "name": name })));
    bed.meet(DAMAGED, DESK);
    (0..earlier).for_each(|round| _ = bed.edit(DESK, records[1], json!({ "set": { "round": round } })));
    bed.edit(DESK, records[2], json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, DESK);
    assert_eq!(bed.read(DAMAGED, records[2]).unwrap().version.updates, 2);
    lose_last_segment_and(&mut bed, &[]);
    bed.wait(Millis::minutes(1));
    records.map(|record| bed.shown(DAMAGED, record).is_some())
}

#[test]
fn a_repaired_shelter_withholds_only_the_records_that_its_lost_updates_were_to() {
    assert_eq!(shown_after_losing_edits(1), [true, false, false]);
    assert_eq!(shown_after_losing_edits(50)[1..], [false, false]);
}

#[test]
fn a_repaired_shelter_shows_its_other_records_though_fifty_updates_are_gone() {
    assert!(shown_after_losing_edits(50)[0], "an unrelated record is withheld");
}

/// Damage takes an edit that a phone had shown. Returns whether the phone then shows an unrelated record, which `writer`
/// created, beside a shelter that has everything but that edit.
fn phone_shows_an_unrelated_record(writer: usize, has_released: bool) -> bool {
    const NEAR_DESK: usize = 1;
    const GONE_DESK: usize = 2;
    let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
    let (bo, ana) = (bed.create(writer, json!({ "name": "Bo Chen" })), bed.create(NEAR_DESK, json!({ "name": "Ana" })));
    bed.meet(DAMAGED, NEAR_DESK);
    bed.meet(GONE_DESK, NEAR_DESK);
    if has_released {
        crate::repair::RecentChanges::note_release(&mut *bed.devices[DAMAGED].cx.disk);
    }
    bed.edit(GONE_DESK, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, GONE_DESK);
    assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
    lose_last_segment_and(&mut bed, &[Table::CacheJournal]);
    bed.wait(Millis::minutes(1));
    bed.meet(DAMAGED, NEAR_DESK);
    bed.shown(DAMAGED, bo).is_some()
}

#[test]
fn a_repaired_phone_shows_its_own_unrelated_record_though_one_update_is_gone() {
    assert!(phone_shows_an_unrelated_record(DAMAGED, false));
}

#[test]
#[should_panic(expected = "an unrelated record is withheld")]
fn known_bug_a_repaired_phone_shows_another_devices_unrelated_record() {
    assert!(phone_shows_an_unrelated_record(DESK, false), "an unrelated record is withheld");
}

#[test]
fn a_repaired_phone_that_has_released_a_record_shows_its_own_unrelated_one() {
    assert!(phone_shows_an_unrelated_record(DAMAGED, true), "an unrelated record is withheld");
}

#[test]
fn no_camp_shows_a_write_made_after_a_repair_before_what_the_phone_had_shown() {
    const FAR_DESK: usize = 2;
    let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
    let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
    bed.meet(FAR_DESK, DESK);
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, DESK);
    assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
    lose_last_segment_and(&mut bed, &[Table::CacheJournal]);
    let sighting = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
    bed.wait(Millis::minutes(1));
    assert!(bed.read(DAMAGED, sighting).is_some());

    bed.meet(DAMAGED, FAR_DESK);
    assert!(bed.read(FAR_DESK, sighting).is_none(), "it does not depend on what the phone had shown");
    bed.meet(FAR_DESK, DESK);
    bed.meet(DAMAGED, FAR_DESK);
    assert!(bed.read(FAR_DESK, sighting).is_some());
    assert_eq!(versions(&mut bed, ana), [2].into());
}

#[test]
fn a_repaired_phone_that_carries_on_has_its_held_back_and_later_writes_shown() {
    const FAR_DESK: usize = 2;
    let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
    let ana = bed.create(DESK, json!({ "name": "Ana Ruiz" }));
    bed.meet(DAMAGED, DESK);
    bed.read(DAMAGED, ana).unwrap();
    lose_last_segment_and(&mut bed, &[Table::CacheJournal]);
    let held_back = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
    bed.wait(Millis::minutes(1));
    bed.meet(DAMAGED, FAR_DESK);
    assert!(bed.read(FAR_DESK, held_back).is_none());

    bed.ask(DAMAGED, Request::CarryOn);
    bed.create(DAMAGED, json!({ "name": "Li Wei" }));
    bed.meet(DAMAGED, FAR_DESK);
    for device in [DAMAGED, FAR_DESK] {
        let list = Request::List(List { kind: Kind::Sighting, after: None, limit: 10, window: None, camp: None });
        let Reply::Listing(listing) = bed.ask(device, list) else { panic!("not a listing") };
        let mut names: Vec<_> = listing.records.iter().filter_map(|it| it.fields["name"][0].value.as_str()).collect();
        names.sort_unstable();
        assert_eq!(names, ["Bo Chen", "Li Wei"]);
    }
}

#[test]
fn once_a_repaired_phone_has_caught_up_its_writes_depend_on_what_it_showed_before() {
    let (mut bed, ana) = after_showing_an_edit(Handheld);
    lose_last_segment_and(&mut bed, &[Table::CacheJournal]);
    bed.wait(Millis::minutes(1));
    bed.meet(DAMAGED, DESK);
    let sighting = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
    let phone = &bed.devices[DAMAGED];
    let seen = phone.outbox.handed(&*phone.cx.disk, sighting).unwrap().seen;
    assert!(seen.updates.has(UpdateId { seq: ana.seq + 1, ..ana }));
}

/// A shelter loses an edit that it has shown, and those rows too, and then meets a truck that has been nowhere.
fn versions_after_an_empty_truck(lost: &[Table]) -> BTreeSet<u32> {
    let mut bed = Testbed::new(&[Shelter, Shelter, Truck]);
    let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, DESK);
    assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
    lose_last_segment_and(&mut bed, lost);
    bed.wait(Millis::minutes(1));
    bed.meet(STRANGER, DAMAGED);
    versions(&mut bed, ana)
}

#[test]
fn a_truck_that_lacks_what_a_shelter_showed_does_not_end_the_wait() {
    assert_eq!(versions_after_an_empty_truck(&[]), [].into());
}

#[test]
fn a_shelter_that_has_lost_its_state_waits_for_what_its_receipts_name() {
    assert!(!versions_after_an_empty_truck(&[Table::State]).contains(&1), "an older version is shown");
}

#[test]
fn a_device_that_has_lost_part_of_its_state_waits_for_what_the_rest_says_was_shown() {
    for role in [Handheld, Shelter] {
        let mut bed = Testbed::new(&[role, Shelter, Shelter]);
        let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
        [DAMAGED, STRANGER].into_iter().for_each(|device| bed.meet(device, DESK));
        bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
        let lost = [Table::Segments, Table::CacheJournal, Table::Notices];
        bed.repair(DAMAGED, |table, key| lost.contains(&table) || (table == Table::State && key != b"seen"));
        bed.repair(DAMAGED, |table, _| table == Table::State);
        bed.wait(Millis::minutes(1));
        bed.meet(DAMAGED, STRANGER);
        assert_eq!(versions(&mut bed, ana), [].into(), "{role:?}");
        bed.meet(DAMAGED, DESK);
        assert_eq!(versions(&mut bed, ana), [2].into(), "{role:?}");
    }
}

#[test]
fn a_session_is_shown_nothing_older_by_a_shelter_that_cannot_tell_what_it_showed() {
    let mut bed = Testbed::new(&[Shelter, Shelter, Truck]);
    let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(DAMAGED, DESK);
    let shown = bed.ask_in_session(DAMAGED, Request::Read(ana), None);
    lose_last_segment_and(&mut bed, &[Table::State, Table::Notices]);
    bed.wait(Millis::minutes(1));
    bed.meet(STRANGER, DAMAGED);
    let read = |bed: &mut Testbed| bed.ask_in_session(DAMAGED, Request::Read(ana), Some(&shown.session)).result;
    assert_eq!(read(&mut bed), Err(Refusal::CatchingUp));
    bed.meet(DAMAGED, DESK);
    assert!(
        matches!(read(&mut bed), Ok(Reply::Reading(it)) if it.view().is_some_and(|view| view.version.updates == 2))
    );
}

#[test]
fn an_empty_truck_does_not_end_a_shelters_wait_for_its_own_edit_that_a_handheld_has() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Truck]);
    let ana = bed.create(1, json!({ "name": "Ana Ruiz", "status": "missing" }));
    bed.meet(1, DAMAGED);
    bed.edit(DAMAGED, ana, json!({ "set": { "status": "alive" } }));
    bed.meet(1, DAMAGED);
    assert_eq!([DAMAGED, 1].map(|device| bed.read(device, ana).unwrap().version.updates), [2; 2]);
    lose_last_segment_and(&mut bed, &[Table::Outbox, Table::Parity]);
    assert_eq!(versions(&mut bed, ana), [].into());
    bed.meet(STRANGER, DAMAGED);
    assert!(!versions(&mut bed, ana).contains(&1), "an older version is shown");
    bed.meet(1, DAMAGED);
    assert_eq!(versions(&mut bed, ana), [2].into());
}

/// The phone loses an edit that its camp has, and perhaps a later write, which it made alone after a restart.
#[test]
fn a_phone_at_another_camp_waits_for_its_own_edit_that_has_left_it_but_not_for_a_write_that_never_did() {
    const FAR_DESK: usize = 2;
    for writes_alone in [false, true] {
        let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
        let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
        bed.meet(FAR_DESK, DESK);
        bed.meet(DAMAGED, DESK);
        bed.edit(DAMAGED, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
        if writes_alone {
            bed.restart(DAMAGED, false);
            bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
        }
        let lost = [Table::Outbox, Table::Parity, Table::Segments, Table::Loose, Table::CacheJournal];
        bed.repair(DAMAGED, |table, _| lost.contains(&table));
        bed.wait(Millis::minutes(1));
        bed.meet(DAMAGED, FAR_DESK);
        assert_eq!(versions(&mut bed, ana), [].into(), "{writes_alone}");
        bed.meet(FAR_DESK, DESK);
        bed.meet(DAMAGED, FAR_DESK);
        assert_eq!(versions(&mut bed, ana), [2].into(), "{writes_alone}");
    }
}

#[test]
fn a_search_gives_no_name_from_a_record_that_may_be_older() {
    let (mut bed, _) = after_showing_an_edit(Shelter);
    lose_last_segment_and(&mut bed, &[]);
    bed.wait(Millis::minutes(1));
    let search = Request::Search(serde_json::from_value(json!({ "name": "Ana Ruiz", "limit": 5 })).unwrap());
    assert_eq!(bed.try_to_ask(DAMAGED, search), Err(Refusal::CatchingUp));
}

#[test]
fn a_search_finds_a_new_record_beside_an_earlier_one_with_a_like_name() {
    let (mut bed, _) = after_showing_an_edit(Shelter);
    lose_last_segment_and(&mut bed, &[]);
    bed.wait(Millis::minutes(1));
    let new = bed.create(DAMAGED, json!({ "name": "Ana Ruis" }));
    let search = |name| Request::Search(serde_json::from_value(json!({ "name": name, "limit": 5 })).unwrap());
    let Reply::Found(found) = bed.ask(DAMAGED, search("Ana Ruis")) else { panic!("nothing was found") };
    assert_eq!(Vec::from_iter(found.hits.iter().map(|hit| hit.record)), [new]);
    assert_ne!(found.coverage.scope, floodline_api::Scope::AllArrived);
    assert_eq!(bed.try_to_ask(DAMAGED, search("Ana Ruiz")), Err(Refusal::CatchingUp));
}

#[test]
fn a_stocktake_waits_for_a_hand_out_that_damage_has_taken() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let rice = bed.create(DESK, json!({ "quantity": 100 }));
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, rice, json!({ "add": { "quantity": -20 } }));
    bed.meet(DAMAGED, DESK);
    bed.read(DAMAGED, rice).unwrap();
    lose_last_segment_and(&mut bed, &[]);
    let stocktake = || Request::Edit(rice, serde_json::from_value(json!({ "set": { "quantity": 75 } })).unwrap());
    assert_eq!(bed.try_to_ask(DAMAGED, stocktake()), Err(Refusal::CatchingUp));
    bed.meet(DAMAGED, DESK);
    bed.ask(DAMAGED, stocktake());
    assert_eq!(bed.read(DAMAGED, rice).unwrap().value("quantity"), Some(&json!(75)));
}

/// Damage takes a sighting that no other device has, and so strands the hand-out that follows it.
fn strand_a_hand_out(bed: &mut Testbed, device: usize, rice: RecordId) {
    bed.create(device, json!({ "name": "Ana Ruiz" }));
    bed.edit(device, rice, json!({ "add": { "quantity": -30 } }));
    bed.wait(Millis::seconds(5));
    let last_but_one = |table| bed.devices[device].cx.disk.keys(table, &[]).into_iter().nth_back(1);
    let lost = [Table::Outbox, Table::Loose].map(|table| (table, last_but_one(table)));
    bed.repair(device, |table, key| table == Table::Parity || lost.contains(&(table, Some(key.to_vec()))));
}

fn status(bed: &mut Testbed, device: usize) -> Status {
    let Reply::Status(status) = bed.ask(device, Request::Status) else { panic!("there is always a status") };
    *status
}

#[test]
fn a_second_repair_does_not_wait_for_a_write_that_the_first_knew_to_be_gone() {
    let mut bed = Testbed::new(&[Handheld, Shelter]);
    let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
    bed.meet(DAMAGED, DESK);
    for repair in 1..=2 {
        bed.wait(Millis::seconds(120));
        strand_a_hand_out(&mut bed, DAMAGED, rice);
        let Reply::Stranded(mut list) = bed.ask(DAMAGED, Request::Stranded { from: 0 }) else { panic!() };
        bed.ask(DAMAGED, list.writes.pop().unwrap().into_request(&Default::default()));
        bed.meet(DAMAGED, DESK);
        assert!(!status(&mut bed, DAMAGED).rolled_back, "it still waits after repair {repair}");
    }
}

#[test]
fn a_peer_with_no_news_does_not_end_the_wait_for_a_stranded_hand_out() {
    for way_on in ["write again", "carry on"] {
        let mut bed = Testbed::new(&[Shelter, Handheld, Truck]);
        let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
        strand_a_hand_out(&mut bed, DAMAGED, rice);
        assert_eq!(versions(&mut bed, rice), [].into());
        bed.meet(DAMAGED, 1);
        assert!(!versions(&mut bed, rice).contains(&1), "an older version is shown");
        bed.restart(DAMAGED, false);
        assert_eq!(versions(&mut bed, rice), [].into());
        bed.meet(STRANGER, DAMAGED);
        assert_eq!(versions(&mut bed, rice), [].into());
        assert!(status(&mut bed, DAMAGED).rolled_back);

        match way_on {
            "write again" => {
                let Reply::Stranded(mut list) = bed.ask(DAMAGED, Request::Stranded { from: 0 }) else { panic!() };
                bed.ask(DAMAGED, list.writes.remove(0).into_request(&Default::default()));
            }
            _ => _ = bed.ask(DAMAGED, Request::CarryOn),
        }
        let count = if way_on == "write again" { 70 } else { 100 };
        assert_eq!(bed.read(DAMAGED, rice).unwrap().value("quantity"), Some(&json!(count)), "{way_on}");
        assert!(!status(&mut bed, DAMAGED).rolled_back, "{way_on}");
    }
}

#[test]
fn a_member_of_a_camp_with_no_laptop_waits_for_a_stranded_hand_out_though_a_vehicle_passes() {
    let mut bed = Testbed::new(&[Handheld, Handheld, Truck]);
    let truck = bed.devices.pop().unwrap();
    let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
    strand_a_hand_out(&mut bed, DAMAGED, rice);
    // The other phone is a hub by the time that this one starts.
    bed.gather();
    for _ in 0..4 {
        assert_eq!(versions(&mut bed, rice), [].into());
    }
    assert!(bed.devices[DAMAGED].links.upstream.is_some_and(|hub| hub != LOCAL));

    bed.devices.push(truck);
    bed.restart(2, false);
    bed.wait(Millis::minutes(1));
    assert_eq!(versions(&mut bed, rice), [].into());
    write_again(&mut bed).unwrap();
    assert_eq!(bed.read(DAMAGED, rice).unwrap().value("quantity"), Some(&json!(70)));
}

#[test]
fn a_shelter_that_has_lost_a_write_of_its_own_shows_the_reports_that_are_made_afterwards() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(1, json!({ "quantity": 100 }));
    bed.meet(1, DAMAGED);
    bed.read(DAMAGED, rice).unwrap();
    strand_a_hand_out(&mut bed, DAMAGED, rice);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let report = bed.create(1, json!({ "name": "Li Wei", "people": 2 }));
    bed.wait(Millis::seconds(5));
    assert_eq!(versions(&mut bed, report), [1].into(), "a new report is withheld");
    let search = Request::Search(serde_json::from_value(json!({ "name": "Li Wei", "limit": 5 })).unwrap());
    assert!(matches!(bed.ask(DAMAGED, search), Reply::Found(found) if found.hits.len() == 1));
    bed.edit(DAMAGED, report, json!({ "set": { "people": 3 } }));

    bed.scatter();
    bed.restart(DAMAGED, false);
    assert_eq!([report, rice].map(|id| versions(&mut bed, id)), [[2].into(), [].into()]);

    // To the next repair, it is an earlier record.
    let lost = [Table::Outbox, Table::Loose].map(|table| (table, last_row(&bed, table)));
    bed.repair(DAMAGED, |table, key| lost.contains(&(table, key.to_vec())));
    assert!(!versions(&mut bed, report).contains(&1), "an older version is shown");
}

#[test]
fn an_earlier_record_does_not_pass_for_a_new_one_when_it_comes_back_or_its_writers_clock_is_fast() {
    for (is_create_lost, ahead_s) in [(true, 0), (false, 20), (true, 20)] {
        let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
        let now = Now { wall: Timestamp(bed.devices[DESK].cx.wall.0 + ahead_s), steady: bed.devices[DESK].cx.now };
        bed.devices[DESK].tick(now);
        let create = serde_json::from_value(json!({ "kind": "sighting", "fields": { "name": "Ana Ruiz" } }));
        let ana = bed.devices[DESK].create(create.unwrap(), &Answer::Nothing).unwrap().record;
        [DAMAGED, STRANGER].into_iter().for_each(|device| bed.meet(device, DESK));
        bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
        lose_last_segment_and(&mut bed, if is_create_lost { &[Table::Segments] } else { &[] });
        bed.wait(Millis::seconds(1));
        bed.meet(DAMAGED, STRANGER);
        assert!(bed.devices[DAMAGED].local().own_copy(ana).is_some());
        assert_eq!(versions(&mut bed, ana), [].into(), "{is_create_lost}, {ahead_s}");
    }
}

#[test]
fn a_repaired_shelter_on_a_full_drive_catches_up_with_its_camp() {
    shows_an_untouched_record_on_a_full_drive(Shelter, &[]);
}

#[test]
fn a_shelter_on_a_full_drive_that_has_lost_its_state_too_catches_up_with_its_camp() {
    shows_an_untouched_record_on_a_full_drive(Shelter, &[Table::State]);
}

#[test]
#[should_panic(expected = "its intact records are withheld")]
fn known_bug_a_repaired_phone_on_a_full_drive_catches_up_with_its_camp() {
    shows_an_untouched_record_on_a_full_drive(Handheld, &[Table::CacheJournal]);
}

fn shows_an_untouched_record_on_a_full_drive(role: Role, lost: &[Table]) {
    let (mut bed, _) = after_showing_an_edit(role);
    let untouched = bed.create(DESK, json!({ "name": "Bo Chen" }));
    bed.meet(DAMAGED, DESK);
    let last = bed.create(DESK, json!({ "name": "Li Wei" }));
    bed.meet(DAMAGED, DESK);
    bed.read(DAMAGED, last).unwrap();
    lose_last_segment_and(&mut bed, lost);
    bed.restart(DAMAGED, true);
    bed.devices[DAMAGED].reclaim_while(|| true).unwrap();
    bed.gather();
    bed.wait(Millis::minutes(1));
    assert_eq!(versions(&mut bed, untouched), [1].into(), "its intact records are withheld");
}

/// The lost segment is in the middle of the log. An intact one behind it has an edit that was shown too.
#[test]
fn a_repaired_shelter_on_a_full_drive_shows_no_record_that_may_be_older() {
    for (has_the_lost_segment, knows_its_last_changes) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
        let [ana, bo, li] = ["Ana Ruiz", "Bo Chen", "Li Wei"].map(|name| bed.create(DESK, json!({ "name": name })));
        let about_ana = json!({ "kind": "sighting", "about": ana, "fields": { "place": "Mill" } });
        let Reply::Written(sighting) = bed.ask(DESK, Request::Create(serde_json::from_value(about_ana).unwrap()))
        else {
            panic!("not a write")
        };
        [DAMAGED, STRANGER].into_iter().for_each(|device| bed.meet(device, DESK));
        for record in [ana, bo] {
            bed.edit(DESK, record, json!({ "set": { "status": "alive" } }));
            bed.meet(DAMAGED, DESK);
            assert_eq!(bed.read(DAMAGED, record).unwrap().version.updates, 2);
        }
        if !knows_its_last_changes {
            crate::client::History::attach(&mut *bed.devices[DAMAGED].cx.disk, &[]);
        }
        let lost = bed.devices[DAMAGED].cx.disk.keys(Table::Segments, &[]).into_iter().nth_back(1).unwrap();
        bed.repair(DAMAGED, |table, key| table == Table::Segments && key == lost);
        bed.restart(DAMAGED, true);
        bed.devices[DAMAGED].reclaim_while(|| true).unwrap();
        let entries = bed.devices[DAMAGED].log.vector().total();
        bed.devices.remove(if has_the_lost_segment { STRANGER } else { DESK });
        bed.restart(1, false);
        bed.gather();
        bed.wait(Millis::minutes(1));
        let shown = [ana, sighting.record, bo, li].map(|id| bed.shown(DAMAGED, id).is_some());
        assert_eq!(shown, [false, false, false, has_the_lost_segment || knows_its_last_changes]);
        assert_eq!(bed.devices[DAMAGED].log.vector().total(), entries);
    }
}

/// A lone shelter on which damage has stranded a hand-out of 30 from 100.
fn with_a_stranded_hand_out() -> (Testbed, RecordId) {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
    bed.create(DAMAGED, json!({ "name": "Ana Ruiz" }));
    bed.edit(DAMAGED, rice, json!({ "add": { "quantity": -30 } }));
    bed.wait(Millis::seconds(5));
    let second_row = |table| (table, bed.devices[DAMAGED].cx.disk.keys(table, &[]).swap_remove(1));
    let lost = [Table::Outbox, Table::Loose].map(second_row);
    bed.repair(DAMAGED, |table, key| lost.contains(&(table, key.to_vec())));
    (bed, rice)
}

fn setting(record: RecordId, fields: serde_json::Value) -> Request {
    Request::Edit(record, serde_json::from_value(json!({ "set": fields })).unwrap())
}

fn write_again(bed: &mut Testbed) -> Result<Reply, Refusal> {
    let Reply::Stranded(mut list) = bed.ask(DAMAGED, Request::Stranded { from: 0 }) else { panic!("no list") };
    bed.try_to_ask(DAMAGED, list.writes.remove(0).into_request(&Default::default()))
}

#[test]
fn a_stranded_hand_out_is_not_taken_off_a_later_stocktake() {
    for (role, repairs_again) in [(Shelter, false), (Shelter, true), (Handheld, false), (Handheld, true)] {
        let mut bed = Testbed::new(&[role]);
        let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
        strand_a_hand_out(&mut bed, DAMAGED, rice);
        bed.wait(Millis::minutes(1));
        bed.ask(DAMAGED, Request::CarryOn);
        if repairs_again {
            bed.repair(DAMAGED, |table, _| matches!(table, Table::State | Table::CacheJournal));
            bed.wait(Millis::minutes(1));
            bed.ask(DAMAGED, Request::CarryOn);
        }
        let stocktake = || setting(rice, json!({ "quantity": 65 }));
        let outcome = bed.try_to_ask(DAMAGED, stocktake());
        bed.ask(DAMAGED, setting(rice, json!({ "shelves": 2 })));
        write_again(&mut bed).unwrap();
        if let Err(refusal) = outcome {
            assert!(refusal.to_string().contains("stranded --write-again"), "{refusal}");
            bed.ask(DAMAGED, stocktake());
        }
        assert_eq!(bed.read(DAMAGED, rice).unwrap().value("quantity"), Some(&json!(65)), "{role:?}");
    }
}

#[test]
fn a_stranded_amount_that_cannot_be_written_again_does_not_block_stocktakes() {
    let mut bed = Testbed::new(&[Shelter]);
    let rice = bed.create(DAMAGED, json!({ "quantity": 100, "sacks": 10 }));
    bed.edit(DAMAGED, rice, json!({ "add": { "sacks": -1 } }));
    bed.edit(DAMAGED, rice, json!({ "set": { "sacks": 8 }, "add": { "quantity": -30 } }));
    bed.wait(Millis::seconds(5));
    let second_row = |table| (table, bed.devices[DAMAGED].cx.disk.keys(table, &[]).swap_remove(1));
    let lost = [Table::Outbox, Table::Loose].map(second_row);
    bed.repair(DAMAGED, |table, key| table == Table::Parity || lost.contains(&(table, key.to_vec())));
    bed.wait(Millis::minutes(1));
    bed.ask(DAMAGED, Request::CarryOn);
    assert!(write_again(&mut bed).is_err());
    bed.ask(DAMAGED, setting(rice, json!({ "quantity": 65 })));
}

#[test]
fn a_shelter_doubts_its_marks_for_as_long_as_it_waits() {
    let mut bed = Testbed::new(&[Shelter, Shelter, Truck]);
    let ana = bed.create(DESK, json!({ "name": "Ana Ruiz" }));
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, ana, json!({ "set": { "withheld": true } }));
    bed.meet(DAMAGED, DESK);
    bed.read(DAMAGED, ana).unwrap();
    lose_last_segment_and(&mut bed, &[]);
    bed.wait(Millis::minutes(1));
    bed.meet(STRANGER, DAMAGED);
    assert_eq!(doubt_about_marks(&mut bed.devices[DAMAGED]), Some(floodline_api::Doubt::Repaired));
    bed.meet(DAMAGED, DESK);
    assert_eq!(doubt_about_marks(&mut bed.devices[DAMAGED]), None);
}

/// A shelter on an empty disk hears from a phone of its receipt for an entry, which the phone does not have.
#[test]
fn a_restart_does_not_end_a_restored_shelters_wait_and_a_person_can() {
    for carries_on in [true, false] {
        let (mut bed, ana) = after_showing_an_edit(Shelter);
        let pledged = bed.devices[DAMAGED].body_store.held().clone();
        bed.devices[DAMAGED].cx.disk = Box::new(floodline_disk::MemoryDisk::new(1 << 30));
        bed.restart(DAMAGED, false);
        let crate::Replica { cx, me, log, past, .. } = &mut bed.devices[DAMAGED];
        past.learn_of_past(cx, me.role, log, &pledged.ends());
        for _ in 0..2 {
            assert_eq!(bed.try_to_ask(DAMAGED, Request::Read(ana)), Err(Refusal::CatchingUp));
            bed.restart(DAMAGED, false);
        }
        match carries_on {
            true => _ = bed.ask(DAMAGED, Request::CarryOn),
            false => bed.meet(DAMAGED, DESK),
        }
        for _ in 0..2 {
            assert_eq!(bed.read(DAMAGED, ana).map(|view| view.version.updates), (!carries_on).then_some(2));
            bed.restart(DAMAGED, false);
        }
    }
}

#[test]
fn a_stocktake_waits_for_a_stranded_hand_out() {
    let (mut bed, rice) = with_a_stranded_hand_out();
    assert_eq!(bed.try_to_ask(DAMAGED, setting(rice, json!({ "quantity": 65 }))), Err(Refusal::CatchingUp));
}

#[test]
fn a_repaired_device_sets_no_age_that_a_lost_amount_would_be_added_to() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let ana = bed.create(DESK, json!({ "age": 30 }));
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, ana, json!({ "add": { "age": 1 } }));
    bed.meet(DAMAGED, DESK);
    bed.read(DAMAGED, ana).unwrap();
    lose_last_segment_and(&mut bed, &[]);
    assert_eq!(bed.try_to_ask(DAMAGED, setting(ana, json!({ "age": 31 }))), Err(Refusal::CatchingUp));
}

#[test]
fn a_repaired_device_takes_an_edit_that_sets_a_number_which_is_no_count() {
    let (mut bed, ana) = after_showing_an_edit(Shelter);
    lose_last_segment_and(&mut bed, &[]);
    assert!(bed.try_to_ask(DAMAGED, setting(ana, json!({ "status": "alive" }))).is_ok());
    assert!(bed.try_to_ask(DAMAGED, setting(ana, json!({ "age": 34 }))).is_ok(), "an age is refused");
}

#[test]
#[should_panic(expected = "an age is refused")]
fn known_bug_a_repaired_phone_takes_an_age_for_another_devices_record() {
    let (mut bed, ana) = after_showing_an_edit(Handheld);
    lose_last_segment_and(&mut bed, &[Table::CacheJournal]);
    assert!(bed.try_to_ask(DAMAGED, setting(ana, json!({ "age": 34 }))).is_ok(), "an age is refused");
}

#[test]
fn a_repaired_device_clears_text_but_no_field_that_may_be_a_count() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let ana = bed.create(DESK, json!({ "place": "Mill", "blankets": 2, "age": 30 }));
    bed.edit(DESK, ana, json!({ "add": { "age": 1 } }));
    bed.meet(DAMAGED, DESK);
    bed.edit(DESK, ana, json!({ "add": { "blankets": 1, "meals": 1, "age": 1 } }));
    bed.meet(DAMAGED, DESK);
    bed.read(DAMAGED, ana).unwrap();
    lose_last_segment_and(&mut bed, &[]);
    let clearing = |field| Request::Edit(ana, serde_json::from_value(json!({ "unset": [field] })).unwrap());
    for field in ["blankets", "meals", "age"] {
        assert_eq!(bed.try_to_ask(DAMAGED, clearing(field)), Err(Refusal::CatchingUp), "{field}");
        assert_eq!(bed.try_to_ask(DAMAGED, setting(ana, json!({ field: 5 }))), Err(Refusal::CatchingUp), "{field}");
    }
    bed.ask(DAMAGED, clearing("place"));
}

#[test]
fn a_person_can_have_a_lone_device_carry_on() {
    let (mut bed, ana) = after_showing_an_edit(Shelter);
    lose_last_segment_and(&mut bed, &[]);
    assert_eq!(versions(&mut bed, ana), [].into());
    bed.ask(DAMAGED, Request::CarryOn);
    bed.restart(DAMAGED, false);
    assert_eq!(versions(&mut bed, ana), [1].into());
}

/// The hand-out follows the lost sighting, so it looks stranded until the hub has brought that back.
#[test]
fn a_phone_beside_its_hub_shows_no_older_count_while_it_gets_a_lost_write_back() {
    let mut bed = Testbed::new(&[Handheld, Shelter]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
    bed.create(DAMAGED, json!({ "name": "Ana Ruiz" }));
    bed.edit(DAMAGED, rice, json!({ "add": { "quantity": -30 } }));
    bed.wait(Millis::seconds(5));
    bed.scatter();
    let second_row = |table| (table, bed.devices[DAMAGED].cx.disk.keys(table, &[]).swap_remove(1));
    let lost = [Table::Outbox, Table::Loose].map(second_row);
    bed.repair(DAMAGED, |table, key| lost.contains(&(table, key.to_vec())));
    assert_eq!(versions(&mut bed, rice), [].into());
    bed.gather();
    assert_eq!(versions(&mut bed, rice), [2].into());
}

#[test]
fn a_shelter_that_has_lost_all_of_a_record_says_that_it_is_catching_up() {
    let (mut bed, _) = after_showing_an_edit(Shelter);
    let bo = bed.create(DESK, json!({ "name": "Bo Chen" }));
    bed.meet(DAMAGED, DESK);
    assert!(bed.read(DAMAGED, bo).is_some());
    lose_last_segment_and(&mut bed, &[Table::CacheJournal]);
    assert_eq!(bed.try_to_ask(DAMAGED, Request::Read(bo)), Err(Refusal::CatchingUp));
    bed.meet(DAMAGED, DESK);
    assert!(bed.read(DAMAGED, bo).is_some());
}

#[test]
fn a_repaired_shelters_drive_is_taken_whole_once_its_stranded_write_is_written_again() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
    strand_a_hand_out(&mut bed, DAMAGED, rice);
    bed.wait(Millis::minutes(1));
    bed.ask(DAMAGED, Request::CarryOn);
    write_again(&mut bed).unwrap();
    bed.wait(Millis::seconds(5));
    assert!(!bed.devices[DAMAGED].orphans.is_empty());
    let drive = bed.fill_drive(DAMAGED);
    assert_eq!(bed.take_drive(DESK, &drive, crate::Source::Trusted).early, 0);
    assert_eq!(bed.read(DESK, rice).unwrap().value("quantity"), Some(&json!(70)));
}
