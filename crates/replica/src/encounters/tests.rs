use floodline_api::{Alarm, Coordinates, Create, HubHealth, Kind, Locate, Overview, Refusal, Reply, Request};
use floodline_disk::MemoryDisk;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use serde_json::json;

use super::*;
use crate::testbed::Testbed;

fn overview(bed: &mut Testbed, device: usize) -> Overview {
    let Reply::Overview(overview) = bed.ask(device, Request::Overview) else { panic!("there is always an overview") };
    overview
}

/// Each vehicle's passes, as camps and whole hours ago.
fn trails(overview: &Overview) -> Vec<Vec<(&str, u64)>> {
    let passes = overview.vehicles.iter().map(|vehicle| &vehicle.passes);
    passes.map(|passes| passes.iter().map(|pass| (&*pass.camp, (pass.age_s + 1800) / 3600)).collect()).collect()
}

/// Three shelters in three camps, and a truck.
fn valley() -> Testbed {
    Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(0)), (Shelter, Some(0)), (Truck, Some(0))])
}

fn drive(bed: &mut Testbed, truck: usize, camps: &[usize]) {
    for &camp in camps {
        bed.wait(Millis::hours(4));
        bed.meet(truck, camp);
    }
}

#[test]
fn a_shelter_hears_where_the_truck_has_been_and_remembers_it_after_a_restart() {
    let mut bed = valley();
    drive(&mut bed, 3, &[0, 1, 2]);
    bed.restart(2, false);
    let heard = overview(&mut bed, 2);
    assert_eq!(trails(&heard), [[("camp-0", 8), ("camp-1", 4), ("camp-2", 0)]]);
    assert!(heard.camps.iter().all(|camp| camp.report.is_some() && camp.shelters == 1));
}

#[test]
fn a_device_cannot_make_up_a_vehicles_passes() {
    let mut bed = valley();
    bed.meet(0, 2);
    let (truck, liar) = (bed.devices[3].me.device, &mut bed.devices[0]);
    let pass = reports::Pass { camp: liar.me.camp.unwrap(), at: liar.encounters.clock(liar.cx.now) };
    liar.encounters.state.reports.record(truck, Content::Trail(vec![pass]));
    let trail = liar.encounters.state.reports.report(truck).unwrap().clone();
    liar.encounters.signed.sign(&liar.enrolment.secret, truck, trail);
    bed.wait(Millis::hours(1));
    bed.meet(0, 1);
    assert!(trails(&overview(&mut bed, 1)).iter().all(Vec::is_empty), "a false pass is shown");
}

#[test]
fn a_false_version_does_not_silence_a_vehicle() {
    let mut bed = valley();
    drive(&mut bed, 3, &[1, 0]);
    let (truck, liar) = (bed.devices[3].me.device, &mut bed.devices[0]);
    let trail = Report { version: u32::MAX, ..liar.encounters.state.reports.report(truck).unwrap().clone() };
    liar.encounters.signed.sign(&liar.enrolment.secret, truck, trail);
    [3, 1].into_iter().for_each(|other| bed.meet(0, other));
    drive(&mut bed, 3, &[1, 1]);
    bed.meet(1, 2);
    assert_eq!(trails(&overview(&mut bed, 2)), [[("camp-1", 12), ("camp-0", 8), ("camp-1", 4), ("camp-1", 0)]]);
}

#[test]
fn the_new_trail_of_a_wiped_vehicle_is_passed_on() {
    let mut bed = valley();
    drive(&mut bed, 3, &[0, 1, 2]);
    bed.wipe(3);
    drive(&mut bed, 3, &[2, 0, 1]);
    (0..2).for_each(|_| bed.meet(1, 2));
    assert_eq!(trails(&overview(&mut bed, 2)), [[("camp-2", 8), ("camp-0", 4), ("camp-1", 0)]]);
}

#[test]
fn reports_age_while_a_device_is_off_and_a_clock_that_went_back_does_not_make_them_younger() {
    let (me, mut disk) = (valley().devices[0].me.clone(), MemoryDisk::new(1 << 20));
    Encounters::save(&mut disk, &encode(&(State::default(), EPOCH, Timestamp(50_000))));
    let clock_at = |wall| Encounters::open(&disk, &me, Millis(0), Timestamp(wall)).clock(Millis(0));
    assert_eq!([clock_at(50_000 + 7200), clock_at(0)], [EPOCH + 120, EPOCH]);
}

#[test]
fn another_district_hears_only_the_border_carrier_and_the_sums() {
    let mut bed = Testbed::divided(&[
        (Shelter, Some(0)),
        (Handheld, Some(0)),
        (Shelter, Some(1)),
        (Truck, Some(0)),
        (Truck, None),
    ]);
    drive(&mut bed, 3, &[1, 0]);
    assert!(overview(&mut bed, 0).camps[1].report.is_some());
    drive(&mut bed, 4, &[0, 2]);
    let heard = overview(&mut bed, 2);
    assert_eq!(trails(&heard), [[("camp-0", 4), ("camp-2", 0)]]);
    assert_eq!(heard.camps[1].report, None);
    assert_eq!(heard.districts[0].report.map(|it| (it.vehicles, it.passes_per_day)), Some((1, 2)));
}

#[test]
fn writes_count_as_not_lasting_until_three_shelters_have_them() {
    let mut bed = valley();
    bed.create(0, json!({ "name": "Ana Ruiz" }));
    let not_lasting = |bed: &mut Testbed| Vec::from_iter(overview(bed, 0).camps.iter().map(|it| it.not_lasting));
    drive(&mut bed, 3, &[0, 1, 0]);
    assert_eq!(not_lasting(&mut bed), [Some(1), Some(0), Some(0)]);
    drive(&mut bed, 3, &[1, 2, 1, 2, 0]);
    assert_eq!(not_lasting(&mut bed), [Some(0); 3]);
}

#[test]
fn a_hub_reports_a_pass_that_was_cut_short_and_a_phone_that_has_gone_silent() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Truck]);
    let truck = bed.devices.pop().unwrap();
    bed.gather();
    bed.wait(Millis::minutes(1));
    bed.scatter();
    bed.devices.push(truck);
    bed.create(2, json!({ "name": "Ana Ruiz" }));
    bed.meet_until(2, 0, |devices| devices[0].links.values().any(|link| link.greeted));
    bed.wait(Millis::hours(30));
    bed.meet(2, 0);
    let report = overview(&mut bed, 2).camps[0].report.clone().unwrap();
    assert_eq!((report.passes, report.short_passes, report.silent), (1, 1, 1));
    assert_eq!((&*report.silent_devices[0].name, report.silent_devices[0].last_seen_s_ago / 3600), ("handheld-1", 30));
}

#[test]
fn a_position_spreads_and_any_shelter_can_correct_it() {
    let mut bed = valley();
    let at = |latitude| Coordinates { latitude, longitude: -3.5 };
    let locate = |camp: &str, latitude| Request::Locate(Locate { camp: camp.into(), position: at(latitude) });
    bed.ask(1, locate("camp-2", 10.0));
    drive(&mut bed, 3, &[1, 0]);
    assert_eq!(overview(&mut bed, 0).camps[2].position, Some(at(10.0)));
    bed.ask(0, locate("camp-2", 11.0));
    drive(&mut bed, 3, &[0, 1]);
    bed.restart(1, false);
    assert_eq!(overview(&mut bed, 1).camps[2].position, Some(at(11.0)));

    assert_eq!(bed.try_to_ask(3, locate("camp-2", 1.0)), Err(Refusal::NotAShelter));
    for bad in [locate("nowhere", 1.0), locate("camp-2", 91.0)] {
        assert!(matches!(bed.try_to_ask(0, bad), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn a_revoked_shelters_position_stays_until_there_is_another() {
    let mut bed = valley();
    let at = |latitude| Coordinates { latitude, longitude: -3.5 };
    let locate = |latitude| Request::Locate(Locate { camp: "camp-2".into(), position: at(latitude) });
    bed.ask(1, locate(10.0));
    drive(&mut bed, 3, &[1, 0]);
    bed.ask(0, Request::Revoke(bed.devices[1].me.device));
    // The third shelter hears of the revocation before the position.
    drive(&mut bed, 3, &[0, 2]);
    for shelter in [0, 2] {
        assert_eq!(overview(&mut bed, shelter).camps[2].unconfirmed_position, Some(at(10.0)), "the position has gone");
    }
    bed.ask(0, locate(11.0));
    let camp = &overview(&mut bed, 0).camps[2];
    assert_eq!((camp.position, camp.unconfirmed_position), (Some(at(11.0)), None));
}

#[test]
fn a_position_that_a_thief_may_have_set_is_not_given_as_sound() {
    let mut bed = valley();
    let position = Coordinates { latitude: 10.0, longitude: -3.5 };
    bed.ask(1, Request::Locate(Locate { camp: "camp-2".into(), position }));
    drive(&mut bed, 3, &[1, 0]);
    assert_eq!(overview(&mut bed, 0).camps[2].position, Some(position));
    bed.ask(0, Request::Revoke(bed.devices[1].me.device));
    assert_eq!(overview(&mut bed, 0).camps[2].position, None);
    let position = Coordinates { latitude: 11.0, ..position };
    bed.ask(0, Request::Locate(Locate { camp: "camp-2".into(), position }));
    assert_eq!(overview(&mut bed, 0).camps[2].position, Some(position));
}

#[test]
fn a_revoked_shelters_correction_is_shown_beside_the_position_that_it_replaced() {
    let mut bed = valley();
    let at = |latitude| Coordinates { latitude, longitude: -3.5 };
    let locate = |latitude| Request::Locate(Locate { camp: "camp-2".into(), position: at(latitude) });
    let shown = |bed: &mut Testbed| {
        let camp = overview(bed, 0).camps.remove(2);
        (camp.position, camp.unconfirmed_position)
    };
    bed.ask(0, locate(10.0));
    drive(&mut bed, 3, &[0, 1]);
    bed.ask(1, locate(11.0));
    drive(&mut bed, 3, &[1, 0]);
    bed.ask(0, Request::Revoke(bed.devices[1].me.device));
    assert_eq!(shown(&mut bed), (Some(at(10.0)), Some(at(11.0))));
    bed.ask(0, locate(10.0));
    assert_eq!(shown(&mut bed), (Some(at(10.0)), None));
}

fn health_of(bed: &mut Testbed, camp: usize, heard_at: usize) -> HubHealth {
    overview(bed, heard_at).camps[camp].report.clone().unwrap().health.unwrap()
}

#[test]
fn a_shelter_that_refuses_writes_says_so_at_its_next_pass_and_the_alarm_ends_once_it_has_room() {
    let mut bed = valley();
    [1, 0].into_iter().for_each(|camp| bed.meet(3, camp));
    let Some(Content::Camp(_, healthy)) = bed.devices[1].encounters.state.reports.get(bed.devices[1].me.device) else {
        panic!("the hub has made no report")
    };
    assert_eq!(encode(&healthy.extras.health.unwrap()).len(), 5);
    assert_eq!(health_of(&mut bed, 1, 0).alarms, []);

    bed.shrink_disk(1, 4 << 20, 2);
    let fields = serde_json::from_value(json!({"name": "Ana Ruiz"})).unwrap();
    let write = Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None });
    (0..3).for_each(|_| assert_eq!(bed.try_to_ask(1, write.clone()), Err(Refusal::Full)));
    // No report is due for hours yet.
    bed.wait(Millis::minutes(15));
    [1, 0].into_iter().for_each(|camp| bed.meet(3, camp));
    let heard = health_of(&mut bed, 1, 0);
    assert_eq!((heard.refused_writes, heard.alarms), (3, vec![Alarm::RefusedWrites, Alarm::Disk]));

    bed.shrink_disk(1, 4 << 20, 50);
    bed.skip(Millis::hours(25));
    [1, 0].into_iter().for_each(|camp| bed.meet(3, camp));
    assert_eq!(health_of(&mut bed, 1, 0).alarms, []);
}

#[test]
fn writes_that_have_been_on_one_disk_for_a_day_a_wrong_clock_and_another_release_are_alarms() {
    let mut bed = Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(1)), (Truck, None)]);
    bed.create(0, json!({"name": "Ana Ruiz"}));
    bed.skip(Millis::hours(25));
    [0, 1].into_iter().for_each(|camp| bed.meet(2, camp));
    assert_eq!(health_of(&mut bed, 0, 1).alarms, [Alarm::UnsafeWrites]);
    assert_eq!(overview(&mut bed, 1).districts[0].report.unwrap().failing_camps, Some(1));

    let hub = &bed.devices[1];
    let mut vitals = surroundings!(hub).vitals;
    vitals.time.clock -= 48 * 3600;
    let health = Checkup::default().take(&hub.cx, Shelter, vitals, EPOCH).describe(Shelter);
    assert_eq!((health.clock_off_h, &health.alarms), (-48, &vec![Alarm::Clock]));
    assert_eq!(health.judged(true, "9.0.0").alarms, [Alarm::Clock, Alarm::Version]);
}

fn refuse_a_write(bed: &mut Testbed, shelter: usize) {
    bed.shrink_disk(shelter, 4 << 20, 2);
    let fields = serde_json::from_value(json!({"name": "Ana Ruiz"})).unwrap();
    let write = Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None });
    assert_eq!(bed.try_to_ask(shelter, write), Err(Refusal::Full));
}

#[test]
fn a_shelter_shows_its_own_alarms_at_once_though_no_vehicle_has_come() {
    let mut bed = valley();
    assert_eq!(health_of(&mut bed, 1, 1).alarms, []);
    refuse_a_write(&mut bed, 1);
    assert_eq!(health_of(&mut bed, 1, 1).alarms, [Alarm::RefusedWrites, Alarm::Disk]);
}

#[test]
fn the_very_next_contact_carries_an_alarm_though_no_device_has_any_allowance_left() {
    let mut bed = valley();
    [1, 0].into_iter().for_each(|camp| bed.meet(3, camp));
    refuse_a_write(&mut bed, 1);
    bed.devices.iter_mut().for_each(|device| device.encounters.allowance.spend(1 << 20));
    [1, 0].into_iter().for_each(|camp| bed.meet(3, camp));
    assert_eq!(health_of(&mut bed, 1, 0).alarms, [Alarm::RefusedWrites, Alarm::Disk]);
}

#[test]
fn a_vehicle_that_is_in_range_at_the_first_refusal_leaves_with_the_alarm() {
    let mut bed = valley();
    let contact = bed.connect(3, 1);
    bed.run(contact, Millis::seconds(10), |_| false);
    refuse_a_write(&mut bed, 1);
    bed.run(contact, Millis::seconds(1), |_| false);
    bed.cut(contact);
    bed.meet(3, 0);
    assert!(health_of(&mut bed, 1, 0).alarms.contains(&Alarm::RefusedWrites));
}

#[test]
fn a_handover_carries_the_alarm_of_a_read_only_shelter_whose_last_reports_were_never_saved() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    bed.meet(1, 0);
    let saved = bed.devices[0].cx.disk.get(Table::State, ROW).unwrap();
    for _ in 0..2 {
        bed.skip(Millis::hours(4));
        bed.meet(1, 0);
    }
    Encounters::save(&mut *bed.devices[0].cx.disk, &saved);
    bed.restart(0, true);
    bed.gather();
    bed.wait(Millis::minutes(1));
    for device in [0, 1] {
        assert_eq!(health_of(&mut bed, 0, device).alarms, [Alarm::Disk], "at device {device}");
    }
}
