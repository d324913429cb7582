//! A small index gives leads to the records that it has forgotten.

use floodline_api::Search;
use floodline_fleet::Role;
use floodline_record::RecordId;
use serde_json::json;

use crate::Millis;
use crate::testbed::Testbed;

const DESK: usize = 0;
const HUB: usize = 1;

fn forget_everything(bed: &mut Testbed) {
    let hub = &mut bed.devices[HUB];
    while !hub.log.trim_records(&mut hub.cx, 0, |_| false) {}
    hub.log.trim_names(&mut *hub.cx.disk, 0, |_| false);
}

/// A roster that the hub has had, and has forgotten since.
fn old_roster() -> (Testbed, RecordId) {
    let mut bed = Testbed::new(&[Role::Shelter, Role::Handheld]);
    let roster = bed.create(DESK, json!({"place": "Stadium", "guest/1": {"name": "Yusuf Demirci"}}));
    bed.meet(HUB, DESK);
    forget_everything(&mut bed);
    assert!(bed.devices[HUB].log.index().get(&*bed.devices[HUB].cx.disk, roster).is_none());
    (bed, roster)
}

fn check_out(bed: &mut Testbed, roster: RecordId, field: &str) {
    bed.edit(DESK, roster, json!({"unset": [field]}));
}

/// For each of the hub's matches, whether it has its record.
fn matches(bed: &Testbed, name: &str, departed: bool) -> Vec<bool> {
    let (hub, search) = (&bed.devices[HUB], Search { name: name.into(), limit: 9, departed, ..Search::default() });
    hub.log.index().search(&*hub.cx.disk, &hub.log, &search).0.iter().map(|found| found.copy.is_some()).collect()
}

#[test]
fn a_search_that_is_sent_out_finds_a_guest_who_has_left() {
    let (mut bed, roster) = old_roster();
    check_out(&mut bed, roster, "guest/1");
    bed.meet(HUB, DESK);
    forget_everything(&mut bed);
    let hub = &mut bed.devices[HUB];
    assert!(hub.fetch_requests.inquire_after_name(&mut hub.cx, "Yusuf Demirci"));
    (0..2).for_each(|_| bed.meet(HUB, DESK));
    assert_eq!(matches(&bed, "Yusuf Demirci", true), [true]);
    assert!(matches(&bed, "Yusuf Demirci", false).is_empty());

    let hub = &mut bed.devices[HUB];
    while !hub.log.trim_records(&mut hub.cx, 0, |_| false) {}
    assert!(matches(&bed, "Yusuf Demirci", false).is_empty(), "a guest who has left is listed as present");
}

#[test]
fn a_guest_who_has_left_is_still_found_whenever_the_hub_restarts() {
    for restarts in 0..16 {
        let (mut bed, roster) = old_roster();
        let step = |bed: &mut Testbed, nth: u32| {
            bed.meet(HUB, DESK);
            if restarts >> nth & 1 == 1 {
                bed.restart(HUB, false);
                bed.wait(Millis::minutes(1));
            }
        };
        bed.edit(DESK, roster, json!({"set": {"guest/2": {"name": "Wanda Pilecki"}}}));
        step(&mut bed, 0);
        check_out(&mut bed, roster, "guest/2");
        step(&mut bed, 1);
        assert_eq!(matches(&bed, "Wanda Pilecki", true), [false], "{restarts:04b}");
        let hub = &mut bed.devices[HUB];
        assert!(hub.fetch_requests.inquire_after_name(&mut hub.cx, "Wanda Pilecki"));
        bed.meet(HUB, DESK);
        (2..4).for_each(|nth| step(&mut bed, nth));
        assert_eq!(matches(&bed, "Wanda Pilecki", true), [true], "{restarts:04b}");
    }
}

#[test]
fn a_name_that_is_corrected_on_a_forgotten_roster_is_a_lead() {
    let (mut bed, roster) = old_roster();
    bed.edit(DESK, roster, json!({"set": {"guest/1": {"name": "Helen Brandt"}}}));
    bed.meet(HUB, DESK);
    assert_eq!(matches(&bed, "Helen Brandt", false), [false]);
}

#[test]
fn a_guest_who_comes_and_goes_on_a_forgotten_roster_is_a_lead_only_among_the_departed() {
    let (mut bed, roster) = old_roster();
    bed.edit(DESK, roster, json!({"set": {"guest/2": {"name": "Xiu Zhou"}}}));
    bed.edit(DESK, roster, json!({"set": {"guest/2": {"name": "Wanda Pilecki"}}}));
    check_out(&mut bed, roster, "guest/2");
    bed.meet(HUB, DESK);
    assert!(matches(&bed, "Wanda Pilecki", false).is_empty() && matches(&bed, "Xiu Zhou", true).is_empty());
    assert_eq!(matches(&bed, "Wanda Pilecki", true), [false], "a guest who has left is not a lead");
}
