use floodline_api::{Reply, Request, Status};
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::{Action, Change, Json, Kind, RecordId, Target, Timestamp, UpdateId, Writer};
use serde_json::json;

use super::*;
use crate::client::Seen;
use crate::gossip::state::Notice;
use crate::link::fault::Fault;
use crate::log::Handed;
use crate::testbed::Testbed;
use crate::{Freight, Millis, Replica, Source};

const NEXT: u8 = Wire::REHEARSAL.0;

fn status(bed: &mut Testbed, device: usize) -> Status {
    let Reply::Status(status) = bed.ask(device, Request::Status) else { panic!("no status") };
    *status
}

fn doubt(bed: &mut Testbed, device: usize) -> Option<Doubt> {
    let Reply::Marks(marks) = bed.ask(device, Request::Marks { known: None }) else { panic!("no marks") };
    marks.doubt
}

fn upgrade(may_lack_marks: bool) -> Option<Upgrade> {
    Some(Upgrade { wire_version: NEXT, may_lack_marks })
}

fn topic(class: Class, key: u64) -> Topic {
    Topic::Extension(ExtensionTopic { wire: NEXT, class, key })
}

/// A sighting with a new kind of mark, as a later release might write it. It follows the write `after`, if one is given.
fn concealing_write(device: &Replica, after: Option<UpdateId>) -> (RecordId, Freight) {
    let id = UpdateId { writer: Writer { device: device.me.device, incarnation: 77 }, seq: 1 };
    let set =
        |field: String, value| Change { field: field.into(), action: Action::Set(Json::new(&value)), absorbed: 0 };
    let mark = Extension { wire: NEXT, conceals: true }.field("hidden until");
    let changes = vec![set("name".into(), json!("Ana Ruiz")), set(mark, json!(2031))];
    let target = Target::Create { kind: Kind::Sighting, about: None };
    let update = Update { id, at: Timestamp(60), target, changes, replaces: Vec::new(), body: None };
    let before = (after, Default::default(), &Default::default());
    let past = (Default::default(), Vec::new(), Seen::default());
    let write = crate::log::WellFormed::check(update, None, &device.membership).unwrap();
    (id, Freight::of_write(Handed::sign(&device.enrolment.secret, before, write, past)))
}

#[test]
fn a_count_with_an_odd_name_makes_no_extension() {
    let (mut bed, field) = (Testbed::new(&[Shelter, Shelter]), &format!("~{NEXT}!/crates"));
    let water = bed.create(0, json!({"quantity": 1000}));
    bed.edit(0, water, json!({"add": {field: 1}}));
    bed.meet(0, 1);
    let stocktake = bed.edit(1, water, json!({"set": {field: 5}})).update;
    let signed = bed.devices[1].outbox.handed(&*bed.devices[1].cx.disk, stocktake).unwrap().write.update;
    assert_eq!(signed.changes.len(), 1, "release 0.3.0 would take its note for an extension");
    assert_eq!((doubt(&mut bed, 1), status(&mut bed, 1).needs_upgrade), (None, None));
}

#[test]
fn a_note_that_release_0_3_0_named_as_an_extension_closes_no_kiosk_and_an_upgrade_reopens_one() {
    for has_a_true_one in [false, true] {
        let (mut bed, extension) = (Testbed::new(&[Shelter, Handheld]), Extension { wire: NEXT, conceals: true });
        let id = UpdateId { writer: Writer { device: bed.devices[1].me.device, incarnation: 78 }, seq: 1 };
        let set = [(format!("~{NEXT}!/crates"), json!(5))].into();
        let draft = floodline_record::Draft { set, ..Default::default() };
        let target = Target::Create { kind: Kind::Supply, about: None };
        let (mut update, _) = draft.into_update(id, Timestamp(60), target, &Default::default()).unwrap();
        update.add_device_notes(vec![(NoteName::of_extension(extension, "crates"), json!([7]))], None);
        let write = crate::log::WellFormed::check(update, None, &bed.devices[1].membership).unwrap();
        let before = (None, Default::default(), &Default::default());
        let handed = Handed::sign(&bed.devices[1].enrolment.secret, before, write, Default::default());
        bed.take_drive(0, &[Freight::of_write(handed)], Source::Trusted);
        assert_eq!((bed.devices[0].log.heads().has(id), doubt(&mut bed, 0)), (true, None));

        note(&mut *bed.devices[0].cx.disk, extension);
        if has_a_true_one {
            let (_, write) = concealing_write(&bed.devices[1], None);
            bed.take_drive(0, &[write], Source::Trusted);
        }
        crate::storage::migrations::mark_outdated(&mut *bed.devices[0].cx.disk);
        bed.restart(0, false);
        assert_eq!(status(&mut bed, 0).needs_upgrade, upgrade(true).filter(|_| has_a_true_one));
    }
}

#[test]
fn a_camp_of_two_versions_has_one_hub_and_each_link_speaks_the_lower() {
    for upgraded in [[0, 1], [1, 2]] {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        upgraded.into_iter().for_each(|device| bed.upgrade(device));
        bed.gather();
        bed.wait(Millis::minutes(1));
        for phone in [1, 2] {
            let status = status(&mut bed, phone);
            let expected = if upgraded.contains(&0) && upgraded.contains(&phone) { NEXT } else { NEXT - 1 };
            let links = Vec::from_iter(status.neighbours.iter().map(|it| (&*it.name, it.wire_version)));
            assert_eq!((links, status.failed_links.len()), (vec![("shelter-0", expected)], 0));
        }
    }
}

#[test]
fn older_devices_carry_extensions_intact_by_link_and_by_drive() {
    let mut bed = Testbed::new(&[Shelter, Truck, Shelter, Shelter]);
    [0, 3].into_iter().for_each(|device| bed.upgrade(device));
    let ana = bed.create(0, json!({"name": "Ana Ruiz"}));
    bed.devices[0].publish(topic(Class::Ruling, 7), &("whatever", 19));
    bed.meet(1, 0);
    bed.restart(1, false);
    bed.meet(1, 2);
    let drive = bed.fill_drive(2);
    assert_eq!(bed.take_drive(3, &drive, Source::Trusted), Default::default());

    let author = bed.devices[0].me.device;
    for topic in [topic(Class::Routine, 0), topic(Class::Ruling, 7)] {
        let [sent, arrived] = [0, 3].map(|device| bed.devices[device].gossip.get((topic, author)).unwrap());
        assert_eq!(sent, arrived);
    }
    let far = &bed.devices[3];
    assert!(
        far.log.index().get(&*far.cx.disk, ana).unwrap().fields.contains_key(&*format!("~{NEXT}/rehearsal/~device"))
    );
    assert_eq!(Vec::from_iter(bed.read(2, ana).unwrap().fields.into_keys()), ["name"]);
    assert_eq!([0, 1, 2, 3].map(|it| status(&mut bed, it).needs_upgrade), [None, upgrade(false), upgrade(false), None]);
    assert_eq!(doubt(&mut bed, 2), None, "nothing that came can conceal anybody");
}

#[test]
fn what_may_conceal_somebody_closes_an_older_kiosk_until_the_upgrade() {
    for is_a_write in [true, false] {
        let mut bed = Testbed::new(&[Shelter, Truck, Shelter]);
        bed.upgrade(0);
        if is_a_write {
            let (_, write) = concealing_write(&bed.devices[0], None);
            bed.take_drive(0, &[write], Source::Trusted);
        } else {
            bed.devices[0].publish(topic(Class::Concealing, 1), &"somebody");
        }
        bed.meet(1, 0);
        bed.meet(1, 2);
        bed.restart(2, false);
        bed.wait(Millis::minutes(1));
        assert_eq!([0, 2].map(|it| doubt(&mut bed, it)), [None, Some(Doubt::NeedsUpgrade)]);
        assert_eq!(status(&mut bed, 2).needs_upgrade, upgrade(true));
        bed.upgrade(2);
        assert_eq!((doubt(&mut bed, 2), status(&mut bed, 2).needs_upgrade), (None, None));
    }
}

#[test]
fn a_concealing_write_counts_while_it_is_held_back() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let missing = bed.create(1, json!({"name": "Omar Haddad"}));
    let (ana, write) = concealing_write(&bed.devices[1], Some(missing));
    bed.take_drive(0, &[write], Source::Trusted);
    assert!(!bed.devices[0].log.heads().has(ana));
    assert_eq!(doubt(&mut bed, 0), Some(Doubt::NeedsUpgrade));
}

#[test]
fn a_phone_shows_people_only_if_both_it_and_its_hub_are_upgraded() {
    for is_hub_upgraded in [true, false] {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        bed.upgrade(1);
        if is_hub_upgraded {
            bed.upgrade(0);
        }
        let (_, write) = concealing_write(&bed.devices[1], None);
        bed.take_drive(0, &[write], Source::Trusted);
        bed.gather();
        bed.wait(Millis::minutes(1));
        let closed = Some(Doubt::NeedsUpgrade);
        assert_eq!([1, 2].map(|phone| doubt(&mut bed, phone)), [closed.filter(|_| !is_hub_upgraded), closed]);
    }
}

#[test]
fn staff_can_overrule_only_what_has_come_so_far() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    bed.upgrade(0);
    for key in [1, 2] {
        bed.devices[0].publish(topic(Class::Concealing, key), &"somebody");
        bed.meet(0, 1);
        assert_eq!(doubt(&mut bed, 1), Some(Doubt::NeedsUpgrade));
        bed.ask(1, Request::AcceptMarks);
        bed.meet(0, 1);
        assert_eq!((doubt(&mut bed, 1), status(&mut bed, 1).needs_upgrade), (None, upgrade(false)));
    }
}

#[test]
fn a_concealing_ruling_outlasts_a_repair_and_comes_back_to_its_wiped_author() {
    let mut bed = Testbed::new(&[Shelter, Shelter]);
    bed.upgrade(0);
    let pin = (topic(Class::Concealing, 1), bed.devices[0].me.device);
    bed.devices[0].publish(pin.0, &"somebody");
    bed.meet(0, 1);
    bed.repair(1, |table, _| COPIES.contains(&table));
    bed.wipe(0);
    assert_eq!(status(&mut bed, 1).needs_upgrade, upgrade(true));
    bed.meet(0, 1);
    assert!(bed.devices[0].gossip.get(pin).is_some_and(|notice| notice.says(&"somebody")));
}

#[test]
fn only_a_shelter_that_is_not_revoked_can_close_kiosks_with_a_notice() {
    let mut bed = Testbed::new(&[Shelter, Truck, Handheld, Shelter]);
    let signed = |bed: &Testbed, author: usize, topic| {
        let author = &bed.devices[author];
        Notice::sign(&author.enrolment.secret, (topic, author.me.device), 1, &())
    };
    for (author, topic, fault) in [
        (1, topic(Class::Concealing, 0), Some(Fault::Forged)),
        (2, topic(Class::Ruling, 0), Some(Fault::Forged)),
        (2, topic(Class::Routine, 1), Some(Fault::Forged)),
        (2, topic(Class::Routine, 0), None),
        (1, topic(Class::Routine, 1), None),
    ] {
        assert_eq!(signed(&bed, author, topic).verify(&bed.devices[0].membership).err(), fault, "{topic:?}");
    }
    let thief = bed.devices[3].me.device;
    bed.ask(0, Request::Revoke(thief));
    let notice = signed(&bed, 3, topic(Class::Concealing, 0));
    bed.devices[0].take_notice(crate::link::LOCAL, notice.into()).unwrap();
    assert_eq!(doubt(&mut bed, 0), None);
}
