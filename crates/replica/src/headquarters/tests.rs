use floodline_fleet::{Applicant, Authority, Role};
use floodline_record::Timestamp;
use serde_json::json;

use super::Dialling;
use crate::Millis;
use crate::testbed::{Testbed, noise};

const NORTH: usize = 0;
const SOUTH: usize = 1;
const BASE: usize = 2;

fn two_shelters_and_a_headquarters() -> Testbed {
    let mut key = Authority::found("valley", Timestamp(0), [255; 32]);
    let mut enrolments = key.enrol((0..3).map(|n| Applicant {
        name: format!("desk-{n}"),
        role: Role::Shelter,
        camp: Some(format!("camp-{n}")),
        seed: [n; 32],
    }));
    key.list_headquarters(enrolments[BASE].certificate.claims.device, vec!["base:7351".into()], 0);
    key.bring_up_to_date(&mut enrolments);
    Testbed::of(enrolments)
}

fn set_budget(bed: &mut Testbed, device: usize, bytes: u64) {
    bed.devices[device].dialling = Dialling::open(&*bed.devices[device].cx.disk, Some(bytes));
}

#[test]
fn a_headquarters_does_not_raise_the_number_of_shelters_that_a_write_must_reach() {
    let bed = two_shelters_and_a_headquarters();
    assert!(bed.devices.iter().all(|it| it.membership.shelter_sites().len() == 2));
}

#[test]
fn two_camps_that_write_all_the_time_do_not_cut_each_others_segments_into_fragments() {
    let mut bed = two_shelters_and_a_headquarters();
    let contacts = [NORTH, SOUTH].map(|camp| bed.connect(camp, BASE));
    let mut last = Vec::new();
    for second in 0..120 {
        last = Vec::from_iter([NORTH, SOUTH].map(|camp| bed.create(camp, json!({"name": format!("Ana {second}")}))));
        contacts.iter().for_each(|&contact| bed.run(contact, Millis(500), |_| false));
    }
    (0..60).for_each(|_| contacts.iter().for_each(|&contact| bed.run(contact, Millis(500), |_| false)));
    assert!(bed.devices.iter().all(|device| last.iter().all(|&write| device.log.heads().has(write))));
    let segments = bed.devices[BASE].log.items_from(0).count();
    assert!(segments <= 40, "240 writes took {segments} segments");
}

#[test]
fn a_link_that_comes_and_goes_does_not_seal_each_time() {
    let mut bed = two_shelters_and_a_headquarters();
    for second in 0..40 {
        bed.create(NORTH, json!({"name": format!("Ana {second}")}));
        let contact = bed.connect(NORTH, BASE);
        bed.run(contact, Millis::seconds(1), |_| false);
        bed.cut(contact);
    }
    let segments = bed.devices[BASE].log.items_from(0).count();
    assert!((4..=8).contains(&segments), "40 links brought {segments} segments");
}

#[test]
fn half_of_a_budget_is_kept_for_names_and_a_restart_does_not_renew_it() {
    const BUDGET: u64 = 60_000;
    let mut bed = two_shelters_and_a_headquarters();
    set_budget(&mut bed, NORTH, BUDGET);
    let contact = bed.connect(NORTH, BASE);
    let write = |bed: &mut Testbed, n| {
        let record = bed.create(NORTH, json!({"name": "Ana Ruiz", "text": noise(n, 8000)}));
        bed.run(contact, Millis::seconds(20), |_| false);
        let base = &bed.devices[BASE];
        (base.log.heads().has(record), base.body_store.has_body(&*base.cx.disk, record))
    };
    let arrived = Vec::from_iter((0..10).map(|n| write(&mut bed, n)));
    assert_eq!((arrived[0], arrived[9]), ((true, true), (true, false)), "{arrived:?}");
    bed.cut(contact);

    bed.restart(NORTH, false);
    set_budget(&mut bed, NORTH, BUDGET / 3);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let base = bed.devices[BASE].me.device;
    let is_linked =
        |bed: &Testbed| bed.devices[NORTH].links.values().any(|it| it.certified == Some((base, Role::Shelter)));
    assert!(!is_linked(&bed) && bed.devices[NORTH].dialling.addresses.is_empty());
    bed.scatter();
    bed.skip(Millis::hours(24));
    bed.gather();
    bed.wait(Millis::minutes(1));
    assert!(is_linked(&bed) && bed.devices[NORTH].dialling.addresses == ["base:7351"]);
}
