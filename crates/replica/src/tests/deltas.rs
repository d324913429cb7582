//! Segments cross between devices as deltas.

use std::sync::mpsc;

use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use crate::testbed::{Testbed, noise};
use crate::{Millis, Workers};

/// Seals a record whose many values cost a few kilobytes the first time, and little once they are known.
fn write(bed: &mut Testbed, device: usize, values: usize) -> RecordId {
    let record = bed.create(device, (0..300).map(|n| (format!("f/{n}"), noise(values + n % 200, 30))).collect());
    bed.devices[device].seal_all();
    record
}

/// The bytes of summaries that `device` takes in a pass with `peer`.
fn cost_of_meeting(bed: &mut Testbed, device: usize, peer: usize) -> u64 {
    let before = bed.devices[device].tally.contact.summaries;
    bed.meet(device, peer);
    bed.devices[device].tally.contact.summaries - before
}

#[test]
fn every_role_sends_and_takes_deltas_across_streams_even_after_a_restart() {
    let mut bed = Testbed::new(&[Shelter, Shelter, Truck, Handheld, Truck, Shelter]);
    let records = [0, 0, 1, 1].map(|shelter| write(&mut bed, shelter, 0));
    let one_segment = u64::from(bed.devices[0].log.items_from(0).next().unwrap().1.bytes);
    bed.meet(1, 0);
    for device in 2..6 {
        bed.restart(device - 1, false);
        bed.wait(Millis::seconds(40));
        let cost = cost_of_meeting(&mut bed, device, device - 1);
        assert!(cost < 2 * one_segment, "{cost} bytes to device {device}, where one segment has {one_segment}");
        assert!(records.iter().all(|&record| bed.devices[device].log.heads().has(record)));
    }
}

#[test]
fn workers_code_large_deltas_at_both_ends() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    let mut last = None;
    for _ in 0..3 {
        (0..520).for_each(|age| last = Some(bed.create(0, json!({"age": age}))));
        bed.devices[0].seal_all();
    }
    let ((queue, queued), (counter, counted)) = (mpsc::channel(), mpsc::channel());
    bed.devices[0].cx.workers = Workers::new(move |work| queue.send(work).unwrap());
    // The testbed waits for a receiver's workers, so those have to work at once.
    bed.devices[1].cx.workers = Workers::new(move |work| {
        work();
        counter.send(()).unwrap();
    });
    let (contact, mut coded) = (bed.connect(1, 0), 0);
    for _ in 0..40 {
        bed.run(contact, Millis(200), |_| false);
        coded += queued.try_iter().map(|work| work()).count();
    }
    // Restoring a delta gives its updates, so its segment is not decoded again.
    assert_eq!([coded, counted.try_iter().count()], [3, 3]);
    assert!(bed.devices[1].log.heads().has(last.unwrap()));
}

#[test]
fn a_delta_that_is_of_no_use_still_teaches_the_model() {
    let mut bed = Testbed::new(&[Shelter, Truck, Truck]);
    (0..6).for_each(|n| _ = write(&mut bed, 0, 1000 * (n / 2)));
    bed.meet(1, 0);
    let record = write(&mut bed, 0, 2000);
    bed.stay_linked(2, 1);
    bed.meet(2, 0);
    assert!(bed.devices[2].tally.contact.duplicates > 0 && bed.devices[2].log.heads().has(record));
}

#[test]
fn contacts_that_are_too_short_for_one_delta_still_add_up() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    let record = (0..8).map(|n| write(&mut bed, 0, 1000 * n)).max().unwrap();
    let mut contacts = 0;
    while !bed.devices[1].log.heads().has(record) {
        let contact = bed.connect(1, 0);
        bed.run(contact, Millis(120), |_| false);
        bed.cut(contact);
        contacts += 1;
        assert!(contacts < 10, "the contacts do not add up");
    }
    assert!(contacts > 1 && bed.devices[1].tally.contact.duplicates == 0);
}

#[test]
fn a_pair_whose_contact_was_full_goes_on_with_its_model_until_one_restarts() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    (0..12).for_each(|n| _ = write(&mut bed, 0, 1000 * n));
    bed.meet_until(1, 0, |devices| devices[1].log.vector().total() >= 2);
    assert!(bed.devices[1].log.vector().total() < 12, "the contact was not full");
    bed.meet(1, 0);
    let costs = [false, true].map(|restarts| {
        let record = write(&mut bed, 0, 0);
        if restarts {
            bed.restart(1, false);
        }
        let cost = cost_of_meeting(&mut bed, 1, 0);
        assert!(bed.devices[1].log.heads().has(record));
        cost
    });
    assert!(costs[0] < 1500 && costs[1] > 4000, "{costs:?}");
}
