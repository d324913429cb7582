//! Segments cross between devices as deltas.

use floodline_disk::Table;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::RecordId;
use serde_json::json;

use crate::log::{Deltas, Opened, Opening};
use crate::testbed::{Testbed, noise};
use crate::{Millis, Workers};

/// Writes a record whose many values cost a few kilobytes the first time, and little once they are known.
fn write(bed: &mut Testbed, device: usize, values: usize) -> RecordId {
    bed.create(device, (0..300).map(|n| (format!("f/{n}"), noise(values + n % 200, 30))).collect())
}

/// The bytes of summaries that `device` takes in a pass with `peer`.
fn cost_of_meeting(bed: &mut Testbed, device: usize, peer: usize) -> u64 {
    let contact = bed.connect(device, peer);
    let taken = |bed: &Testbed| bed.devices[device].tally.contact.summaries;
    let before = taken(bed);
    bed.run(contact, Millis::seconds(10), |_| false);
    bed.cut(contact);
    taken(bed) - before
}

#[test]
fn workers_do_all_the_coding_of_a_large_segment_and_of_the_delta_after_it() {
    let mut bed = Testbed::new(&[Shelter]);
    for _ in 0..2 {
        (0..520).for_each(|age| _ = bed.create(0, json!({"age": age})));
        bed.devices[0].seal_all();
    }
    let (queue, queued) = std::sync::mpsc::channel();
    let (sender, workers) = (&bed.devices[0], Workers::new(move |work| queue.send(work).unwrap()));
    let (membership, mut receiver) = (&sender.membership, Deltas::new(Shelter, 1 << 30, false));
    for (offset, item) in sender.log.items_from(0) {
        let stored = sender.cx.disk.get(Table::Segments, &offset.to_be_bytes()).unwrap();
        let delta = sender.log.deltas.get(&sender.log.checks, item.span, &stored);
        let (mut bytes, mut opening) = match delta.as_deref().filter(|_| item.span.first > 1) {
            Some(delta) => {
                (delta.to_vec(), Opening::of_delta(item.span, delta, &receiver, membership, &workers).unwrap())
            }
            None => (stored.clone(), Opening::of_segment(&stored, membership, &workers)),
        };
        let mut jobs = 0;
        while let Opened::NotYet(rest) = opening.step(&mut bytes, &mut receiver, membership, &workers).unwrap() {
            opening = rest;
            if workers.take_awaited() {
                queued.try_recv().unwrap()();
                jobs += 1;
            }
        }
        // Restoring a delta gives its updates, so its segment is not decoded again.
        let expected_jobs = if item.span.first > 1 { 1 } else { 2 };
        let learnt = receiver.get(&sender.log.checks, item.span, &stored);
        assert_eq!((jobs, bytes, learnt), (expected_jobs, stored, delta));
    }
}

#[test]
fn trucks_and_shelters_pass_deltas_on_even_after_a_restart_and_handhelds_get_whole_segments() {
    let mut bed = Testbed::new(&[Shelter, Truck, Shelter, Handheld]);
    let mut costs = Vec::new();
    for _ in 0..2 {
        let record = write(&mut bed, 0, 0);
        costs.push([(1, 0), (2, 1), (3, 1)].map(|(device, peer)| cost_of_meeting(&mut bed, device, peer)));
        assert!(bed.devices.iter().all(|device| device.log.heads().has(record)));
        bed.restart(1, false);
        bed.wait(Millis::seconds(10));
    }
    assert!(costs[0].iter().all(|&cost| cost > 4000), "{costs:?}");
    assert!(costs[1][0] < 1500 && costs[1][1] < 1500 && costs[1][2] > 4000, "{costs:?}");
}

#[test]
fn a_device_that_has_lost_a_model_gets_the_segments_whole_in_the_same_contact() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    write(&mut bed, 0, 0);
    bed.meet(1, 0);
    // After this much silence, a restart does not learn the stream again.
    bed.skip(Millis::hours(6 * 24));
    bed.restart(1, false);
    bed.wait(Millis::seconds(10));
    write(&mut bed, 0, 0);
    bed.devices[0].seal_all();
    let record = write(&mut bed, 0, 0);
    assert!(cost_of_meeting(&mut bed, 1, 0) > 8000);
    assert!(bed.devices[1].log.heads().has(record));
    assert_eq!(bed.devices[1].log.deltas.accepted_except(), Some(vec![bed.devices[0].stream]));
}

#[test]
fn a_delta_that_is_cut_short_is_finished_in_the_next_contact() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    write(&mut bed, 0, 0);
    bed.meet(1, 0);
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
