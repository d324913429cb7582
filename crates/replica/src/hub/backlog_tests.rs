//! A hub keeps its members when they come with a log of their own, or with thousands of writes.

use floodline_fleet::Role::{Handheld, Shelter};
use serde_json::json;

use super::MAX_HELD_BACK;
use crate::Millis;
use crate::link::LOCAL;
use crate::testbed::{Testbed, noise};

const DESK: usize = 0;
const PHONE: usize = 1;

#[test]
fn a_phone_with_a_log_joins_a_shelter_that_holds_everything() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    bed.devices[DESK].holds_everything = true;
    bed.unreachable.push(PHONE);
    bed.create(PHONE, json!({"name": "Ana Ruiz"}));
    bed.gather();
    bed.wait(Millis::minutes(2));
    let later = bed.create(PHONE, json!({"name": "Bo Chen"}));
    bed.wait(Millis::seconds(5));
    assert!(bed.devices[DESK].hub.has_members() && bed.devices[DESK].log.heads().has(later));
}

#[test]
fn a_write_that_the_hub_holds_whole_keeps_its_position_when_it_is_handed_in_again() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    bed.gather();
    bed.wait(Millis::seconds(30));
    let id = bed.create(PHONE, json!({"name": "Ana Ruiz", "text": noise(0, 2000)}));
    bed.wait(Millis::seconds(5));
    let handed = bed.devices[PHONE].outbox.handed(&*bed.devices[PHONE].cx.disk, id).unwrap();
    let desk = &mut bed.devices[DESK];
    desk.seal_all();
    let before = desk.log.vector().clone();
    assert_eq!(desk.take_handed(LOCAL, handed), Ok(true));
    assert_eq!(desk.log.vector(), &before);
}

#[test]
fn late_news_that_frees_thousands_of_writes_costs_no_member_its_link() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld, Handheld]);
    let writes = Vec::from_iter((0..MAX_HELD_BACK + 500).map(|n| bed.create(PHONE, json!({"age": n % 90}))));
    let phone = &bed.devices[PHONE];
    let mut handed = Vec::from_iter(writes.iter().map(|&id| phone.outbox.handed(&*phone.cx.disk, id).unwrap()));
    let first = handed.remove(0);
    bed.wipe(PHONE);
    bed.gather();
    bed.wait(Millis::seconds(60));
    handed.into_iter().for_each(|it| assert_eq!(bed.devices[DESK].take_handed(LOCAL, it), Ok(true)));
    bed.wait(Millis::seconds(20));
    let members = |bed: &Testbed| Vec::from_iter(bed.devices[DESK].hub.members.keys().copied());
    let before = members(&bed);
    assert_eq!(before.len(), 4);

    assert_eq!(bed.devices[DESK].take_handed(LOCAL, first), Ok(true));
    bed.wait(Millis::seconds(60));
    assert!(bed.devices[DESK].log.heads().has(writes[writes.len() - 1]));
    assert_eq!(members(&bed), before);
}
