//! What a phone keeps after a ruling has left shelters at fewer than three sites.

use floodline_api::Request;
use floodline_fleet::{Applicant, Authority, Role};
use floodline_record::Timestamp;
use serde_json::json;

use super::{Holders, Standing};
use crate::Millis;
use crate::testbed::{Testbed, noise};

#[test]
fn a_writer_keeps_a_write_that_is_lasting_at_two_sites_until_it_needs_the_room() {
    const PHONE: usize = 3;
    let fleet =
        [(Role::Shelter, "a"), (Role::Shelter, "b"), (Role::Truck, "a"), (Role::Handheld, "a"), (Role::Shelter, "c")];
    let applicants = (1..).zip(fleet).map(|(n, (role, camp)): (u8, _)| Applicant {
        name: n.to_string(),
        role,
        camp: (role != Role::Truck).then(|| camp.into()),
        seed: [n; 32],
    });
    let mut bed = Testbed::of(Authority::found("valley", Timestamp(0), [255; 32]).enrol(applicants));
    let lost = bed.devices.pop().unwrap().me.device;
    bed.ask(0, Request::DeclareLost(lost));
    bed.gather();
    bed.wait(Millis::minutes(1));
    let id = bed.create(PHONE, json!({"name": "Ana Ruiz", "text": noise(1, 2000)}));
    bed.wait(Millis::minutes(5));
    assert_eq!(bed.devices[PHONE].outbox.get(id).map(|own| own.standing()), Some(Standing::Lasting));

    bed.shrink_disk(PHONE, 1_000_000, 38);
    bed.create(PHONE, json!({"name": "Bo Chen"}));
    bed.wait(Millis::minutes(2));
    assert_eq!(bed.read(PHONE, id).unwrap().value("text"), Some(&noise(1, 2000)));
    bed.wait(Millis::seconds(1));
    assert!(bed.devices[PHONE].outbox.get(id).is_none());
}

#[test]
fn a_headquarters_makes_no_write_lasting_though_every_camps_shelter_is_lost() {
    let mut key = Authority::found("valley", Timestamp(0), [255; 32]);
    let fleet = [(Role::Shelter, "base"), (Role::Shelter, "a"), (Role::Handheld, "a"), (Role::Handheld, "a")];
    let mut enrolments = key.enrol((1..).zip(fleet).map(|(n, (role, camp)): (u8, _)| Applicant {
        name: n.to_string(),
        role,
        camp: Some(camp.into()),
        seed: [n; 32],
    }));
    let [base, laptop, phone, other_phone] = [0, 1, 2, 3].map(|it| enrolments[it].certificate.claims.device);
    key.list_headquarters(base, vec!["base:7351".into()], 0);
    key.bring_up_to_date(&mut enrolments);
    let mut bed = Testbed::of(enrolments);
    bed.ask(0, Request::DeclareLost(laptop));
    let membership = &bed.devices[0].membership;
    assert!(membership.shelter_sites().is_empty());
    assert_eq!(Holders::new(membership, [base, phone, other_phone]).standing(), Standing::Custodied);
}
