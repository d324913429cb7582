//! What a stolen device can still do. docs/threat-model.md lists each.

use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::{Draft, Kind, Record, Target, Timestamp, UpdateId};
use serde_json::json;

use crate::camp::beacon::Beacon;
use crate::log::{Entry, Segment};
use crate::testbed::Testbed;
use crate::version::Position;
use crate::{Action, Freight, Millis, Now, Source};

#[test]
fn a_carrier_cannot_place_a_write_itself_before_another_record_that_it_depends_on() {
    let (north, south, base, truck) = (0, 1, 2, 3);
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Truck]);
    let ana = bed.create(north, json!({"status": "missing"}));
    bed.meet(north, south);
    bed.read(south, ana).unwrap();
    let sighting = bed.create(south, json!({"status": "seen"}));
    let (writer, thief) = (&bed.devices[south], &bed.devices[truck]);
    let (handed, position) =
        (writer.outbox.handed(&*writer.cx.disk, sighting).unwrap(), Position { stream: thief.stream, n: 1 });
    let entry = Entry::sign(&thief.enrolment.secret, Default::default(), position, Default::default(), handed);
    bed.take_drive(base, &[Freight::of_segment(position.into(), Segment::seal_next(&[entry]).1)], Source::Own);
    assert!(bed.read(base, sighting).is_none(), "it is shown without its past");
}

#[test]
#[should_panic(expected = "a record that nobody wrote is shown")]
fn known_bug_a_hub_cannot_make_up_a_record_for_its_members() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    let (id, mut record) = (UpdateId { writer: bed.devices[2].writer, seq: 1 }, Record::default());
    let draft = Draft { set: [("status".into(), json!("dead"))].into(), ..Draft::default() };
    let target = Target::Create { kind: Kind::Sighting, about: None };
    record.apply(&draft.into_update(id, Timestamp(0), target, &Record::default()).unwrap().0);
    let hub = &mut bed.devices[0];
    hub.log.adopt_records(&mut hub.cx, vec![(id, record)], Millis(0));
    assert!(bed.read(1, id).is_none(), "a record that nobody wrote is shown");
}

#[test]
#[should_panic(expected = "one shelter has shut out the fleet")]
fn limit_one_shelter_cannot_revoke_every_device() {
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Truck]);
    let others = [1, 2].map(|shelter| bed.devices[shelter].me.device);
    others.into_iter().for_each(|shelter| _ = bed.devices[0].declare(shelter, true));
    bed.meet(3, 0);
    assert!(!others.iter().all(|&it| bed.devices[3].membership.is_revoked(it)), "one shelter has shut out the fleet");
}

#[test]
#[should_panic(expected = "the thief can read it")]
fn known_bug_a_revoked_device_cannot_read_later_beacons() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let thief = bed.devices.remove(1);
    bed.devices[0].declare(thief.me.device, true).unwrap();
    bed.restart(0, false);
    let (hub, mut beacons) = (&mut bed.devices[0], Vec::new());
    for second in 60..120 {
        hub.tick(Now { wall: Timestamp(second as i64), steady: Millis::seconds(second) });
        beacons.extend(
            hub.poll().unwrap().into_iter().filter_map(|it| if let Action::Beacon(it) = it { it } else { None }),
        );
    }
    assert!(Beacon::open(&thief.membership.fleet, beacons.last().unwrap()).is_err(), "the thief can read it");
}
