use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_record::{RecordId, pack, unpack};
use serde_json::json;

use super::*;
use crate::Millis;
use crate::log::{Opened, Opening, Sealed};
use crate::storage::rows::encode;
use crate::testbed::{Testbed, noise};

/// Writes a record whose many values cost a few kilobytes the first time, and little once they are known.
fn write(bed: &mut Testbed, device: usize, values: usize) -> RecordId {
    bed.create(device, (0..300).map(|n| (format!("f/{n}"), noise(values + n % 200, 30))).collect())
}

/// Three consecutive segments of one stream.
fn segments() -> Vec<(Span, Vec<u8>)> {
    let mut bed = Testbed::new(&[Shelter]);
    for _ in 0..3 {
        write(&mut bed, 0, 0);
        (0..200).for_each(|age| _ = bed.create(0, json!({"age": age})));
        bed.devices[0].seal_all();
    }
    let device = &bed.devices[0];
    let row = |offset: Offset| device.cx.disk.get(Table::Segments, &offset.to_be_bytes()).unwrap();
    device.log.items_from(0).map(|(offset, item)| (item.span, row(offset))).collect()
}

fn knowing(checks: &Checks, segments: &[(Span, Vec<u8>)]) -> Deltas {
    let mut deltas = Deltas::new(Shelter, 1 << 30, false);
    segments.iter().for_each(|(span, segment)| deltas.note_stored(checks, *span, segment));
    deltas
}

fn updates_in(segment: &[u8]) -> Vec<Update> {
    unpack(&decode::<Sealed>(segment).unwrap().packed).unwrap()
}

impl Deltas {
    fn restore(&mut self, checks: &Checks, span: Span, delta: &[u8]) -> Option<Vec<u8>> {
        let conversion = self.begin_restoring(checks, &Workers::default(), span, delta)?.finish().ok().unwrap();
        let Restored { bytes, updates } = self.finish(checks, conversion)?;
        assert!(updates.is_none_or(|updates| updates == updates_in(&bytes)));
        Some(bytes)
    }

    fn note_stored(&mut self, checks: &Checks, span: Span, segment: &[u8]) {
        self.note(checks, span, segment, updates_in(segment).iter());
    }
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
fn a_delta_restores_the_very_bytes_whether_or_not_the_work_is_shared() {
    let segments = segments();
    let sizes = [Checks::default(), Checks::remembering()].map(|checks| {
        let (sender, mut receiver) = (knowing(&checks, &segments), knowing(&checks, &segments[..1]));
        for (span, segment) in &segments[1..] {
            let delta = sender.get(*span).unwrap();
            assert!(delta.len() < segment.len() / 3);
            // The second time is as after a segment for which there was no room.
            for _ in 0..2 {
                assert_eq!(receiver.restore(&checks, *span, delta).as_ref(), Some(segment));
            }
            assert_eq!(receiver.get(*span), Some(delta));
        }
        (sender.bytes, receiver.bytes)
    });
    assert_eq!(sizes, [(sizes[0].0, sizes[0].0); 2]);
}

#[test]
fn a_changed_delta_restores_nothing_else_and_a_whole_segment_mends_the_stream() {
    let (segments, checks) = (segments(), Checks::default());
    let (sender, (span, segment)) = (knowing(&checks, &segments), &segments[1]);
    for at in (0..sender.get(*span).unwrap().len()).step_by(37) {
        let (mut receiver, mut delta) = (knowing(&checks, &segments[..1]), sender.get(*span).unwrap().to_vec());
        delta[at] ^= 0x41;
        match receiver.restore(&checks, *span, &delta) {
            Some(restored) => assert_eq!(&restored, segment),
            None => assert_eq!(receiver.accepted_except(), Some(vec![span.stream])),
        }
        receiver.note_stored(&checks, *span, segment);
        let (span, segment) = &segments[2];
        assert_eq!(receiver.restore(&checks, *span, sender.get(*span).unwrap()).as_ref(), Some(segment));
    }
}

/// A large import can make such a segment or edition.
#[test]
fn a_segment_that_is_packed_as_columns_does_not_end_its_streams_deltas() {
    let (mut segments, checks) = (segments(), Checks::default());
    let mut sealed: Sealed = decode(&segments[1].1).unwrap();
    sealed.packed = pack(unpack(&sealed.packed).unwrap().iter());
    segments[1].1 = encode(&sealed);
    let (sender, mut receiver) = (knowing(&checks, &segments), knowing(&checks, &segments[..2]));
    assert_eq!(sender.get(segments[1].0), None);
    let (span, segment) = &segments[2];
    for _ in 0..2 {
        assert_eq!(receiver.restore(&checks, *span, sender.get(*span).unwrap()).as_ref(), Some(segment));
    }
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
        let (stored, delta) =
            (sender.cx.disk.get(Table::Segments, &offset.to_be_bytes()).unwrap(), sender.log.deltas.get(item.span));
        let (mut bytes, mut opening) = match delta.filter(|_| item.span.first > 1) {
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
        assert_eq!((jobs, bytes, receiver.get(item.span)), (expected_jobs, stored, delta));
    }
}

#[test]
fn models_that_exceed_the_budget_are_dropped() {
    let mut deltas = Deltas::new(Truck, 200_000, false);
    for (span, segment) in segments() {
        deltas.note_stored(&Checks::default(), span, &segment);
        assert!(deltas.bytes <= 100_000);
    }
    assert!(deltas.windows.is_empty());
}

#[test]
fn a_segment_that_holds_the_start_of_a_window_needs_none_before_it() {
    let deltas = Deltas::new(Truck, 1 << 30, false);
    let before = |first, last| deltas.steps_before(Span { stream: Stream::default(), first, last });
    assert_eq!(before(WINDOW_PLACES - 5, WINDOW_PLACES), None);
    assert_eq!(before(WINDOW_PLACES - 5, WINDOW_PLACES + 1), Some(0));
    assert_eq!(before(WINDOW_PLACES + 1, WINDOW_PLACES + 9), Some(0));
    assert_eq!(before(WINDOW_PLACES + 2, WINDOW_PLACES + 9), None);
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
