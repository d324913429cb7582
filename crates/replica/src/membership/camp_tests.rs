//! The names and numbers of camps that were added later.

use std::sync::Arc;

use floodline_fleet::{Applicant, Authority, Enrolment, Role};
use floodline_record::Timestamp;

use crate::testbed::Testbed;

fn applicant(role: Role, camp: &str, n: u8) -> Applicant {
    Applicant { name: n.to_string(), role, camp: Some(camp.into()), seed: [n; 32] }
}

fn founded() -> (Authority, Enrolment) {
    let mut authority = Authority::found("valley", Timestamp(0), [255; 32]);
    let desk = authority.enrol([applicant(Role::Shelter, "North", 0)]).remove(0);
    (authority, desk)
}

/// The camps that the first device lists once it has met the others.
fn camps_listed(devices: Vec<Enrolment>) -> Vec<String> {
    let mut bed = Testbed::of(devices);
    (1..bed.devices.len()).for_each(|phone| bed.meet(phone, 0));
    let membership = &bed.devices[0].membership;
    membership.camps().into_iter().map(|camp| membership.camp_name(camp)).collect()
}

#[test]
fn a_later_camp_is_named_by_whichever_of_its_phones_is_switched_on() {
    let (mut authority, desk) = founded();
    for phone in authority.enrol([1, 2].map(|n| applicant(Role::Handheld, "Marsh", n))) {
        assert_eq!(camps_listed(vec![desk.clone(), phone]), ["North", "Marsh"]);
    }
}

/// A shelter, a phone whose camp an earlier release numbered, and one that a stale key has enrolled in the same camp.
fn numbered_twice() -> Vec<Enrolment> {
    let ((mut earlier, desk), (mut stale, _)) = (founded(), founded());
    // Release `0d8df1a` numbered later camps by position, as is still done for the founders.
    let founders = std::mem::take(&mut earlier.fleet.founders);
    let mut first = earlier.enrol([applicant(Role::Handheld, "Marsh", 1)]).remove(0);
    Arc::make_mut(&mut first.fleet).founders = founders;
    vec![desk, first, stale.enrol([applicant(Role::Handheld, "Marsh", 2)]).remove(0)]
}

#[test]
fn a_camp_of_phones_that_a_stale_key_has_numbered_again_is_listed_once() {
    assert_eq!(camps_listed(numbered_twice()), ["North", "Marsh"], "one camp is listed twice");
}

#[test]
fn a_revoked_phones_word_joins_no_two_camps() {
    let mut bed = Testbed::of(numbered_twice());
    [1, 2].into_iter().for_each(|phone| bed.meet(phone, 0));
    let phone = bed.devices[1].me.device;
    bed.devices[0].declare(phone, true).unwrap();
    assert_eq!(bed.devices[0].membership.camps().len(), 3);
}
