use floodline_disk::MemoryDisk;
use floodline_fleet::Role;
use floodline_record::{RecordId, Target, Timestamp, Update, Writer};

use super::*;
use crate::custody::holdings::Lane;
use crate::log::{Handed, PreviousHash, Write};
use crate::testbed::released;
use crate::version::{Position, Stream};

const NOW: Millis = Millis(0);

fn span(stream: u32, n: u32) -> Span {
    Position { stream: Stream(Writer { device: DeviceId(stream), incarnation: 0 }), n }.into()
}

fn body_range(n: u32) -> BodyRange {
    BodyRange { lane: Lane::Creates, span: span(1, n) }
}

/// A copy of 100 bytes that is custodied elsewhere.
fn put_spare(transit: &mut Transit, disk: &mut dyn Disk, key: Key) {
    transit.put(disk, key, &[0xff; 100], NOW).worth = 0.5;
    transit.set_retention(key, Retention::Spare(released(&[key])[0]));
}

/// A stalled vehicle with ten segments of 100 bytes in each of two streams. Each of two shelters lacks one stream.
fn with_two_needs(disk: &mut dyn Disk, log: &Log) -> Transit {
    let mut transit = Transit::default();
    transit.needs.note_stall(NOW);
    for (shelter, other) in [(1, 2), (2, 1)] {
        let has = [(span(other, 10).stream, 10)];
        transit.needs.note_contact(
            (DeviceId(shelter), Role::Shelter),
            VersionVector::from_iter(has),
            Vec::new(),
            log,
            NOW,
        );
        (1..=10).for_each(|n| put_spare(&mut transit, disk, Key::Segment(span(shelter, n))));
    }
    transit
}

#[test]
fn peers_share_the_room_equally_and_keep_the_segments_that_they_need_first() {
    let (mut disk, log) = (MemoryDisk::new(1 << 20), Log::default());
    let mut transit = with_two_needs(&mut disk, &log);
    transit.trim(&mut disk, &log, 600);
    let kept: Vec<_> = transit.segments().map(|(span, _)| span).collect();
    assert_eq!(kept, [span(1, 1), span(1, 2), span(1, 3), span(2, 1), span(2, 2), span(2, 3)]);
}

#[test]
fn segments_go_once_their_peer_has_them_or_has_left_the_route() {
    let (mut disk, log) = (MemoryDisk::new(1 << 20), Log::default());
    let mut transit = with_two_needs(&mut disk, &log);
    let (later, has) = (Millis::hours(24), [1, 2].map(|stream| (span(stream, 1).stream, 10)));
    transit.needs.note_contact((DeviceId(1), Role::Shelter), VersionVector::from_iter(has), Vec::new(), &log, later);
    transit.review(&mut disk, &log, later, |_| false);
    assert_eq!(Transit::open(&disk, later).bytes(), 1000);
    assert_eq!(Transit::open(&disk, later).needs.peers().count(), 2);
    transit.review(&mut disk, &log, KEEP_FOR + Millis(1), |_| false);
    assert_eq!(Transit::open(&disk, later).bytes(), 0);
}

#[test]
fn a_bundle_takes_the_room_of_those_that_are_worth_less() {
    let (mut disk, log, mut transit) = (MemoryDisk::new(1 << 20), Log::default(), Transit::default());
    (1..=2).for_each(|n| put_spare(&mut transit, &mut disk, Key::Bundle(body_range(n))));
    let room = TransitRoom { total: 200, pinned: 0, last_resort: 0 };
    let spare = Retention::Spare(released(&[Key::Bundle(body_range(3))])[0]);
    assert!(!transit.has_room_for_bundle(100, 0.5, spare, room));
    transit.note_delivered(body_range(1));
    assert!(transit.has_room_for_bundle(100, 0.5, spare, room));
    put_spare(&mut transit, &mut disk, Key::Bundle(body_range(3)));
    transit.trim(&mut disk, &log, 200);
    assert_eq!(transit.bundles().map(|it| it.body_range).collect::<Vec<_>>(), [body_range(2), body_range(3)]);
}

#[test]
fn a_spare_bundle_that_no_peer_confirms_is_dropped() {
    let (mut disk, log, mut transit) = (MemoryDisk::new(1 << 20), Log::default(), Transit::default());
    put_spare(&mut transit, &mut disk, Key::Bundle(body_range(1)));
    for _ in 0..MAX_SENDS {
        assert!(transit.send_bundle(&disk, body_range(1)).is_some());
        transit.review(&mut disk, &log, NOW, |_| false);
    }
    assert!(!transit.has_bundle(body_range(1)));
}

#[test]
fn a_write_stays_however_old_it_is_and_however_short_the_room_even_once_it_has_a_place() {
    let (mut disk, log, mut transit) = (MemoryDisk::new(1 << 20), Log::default(), Transit::default());
    let (id, target) = (UpdateId { seq: 1, ..UpdateId::default() }, Target::Edit(RecordId::default()));
    let update = Update { id, at: Timestamp(0), target, changes: vec![], replaces: vec![], body: None };
    let write = Write::sign(&[0; 32].into(), PreviousHash::default(), update, None);
    let (needs, witnesses, seen) = Default::default();
    let handed = Handed { write, needs, witnesses, seen, after: None };
    transit.put_write(&mut disk, &handed, 100, NOW);
    assert_eq!(transit.writes().count(), 0, "it is refused while there is no room");

    transit.put_write(&mut disk, &handed, 1000, NOW);
    transit.review(&mut disk, &log, KEEP_FOR + KEEP_FOR, |_| true);
    transit.trim(&mut disk, &log, 0);
    assert!(Transit::open(&disk, NOW).write(&disk, id).is_some());

    let position = Position { stream: span(1, 1).stream, n: 1 };
    transit.note_placed(&mut disk, id, position, NOW);
    assert_eq!(transit.take_positions(&mut disk, id.writer.device), [(id, position)]);
    assert!(Transit::open(&disk, NOW).write(&disk, id).is_some(), "one device's position is no custody");
}

#[test]
fn segments_that_a_peer_needs_move_to_memory_when_the_disk_wants_their_room() {
    let (mut disk, log) = (MemoryDisk::new(1 << 20), Log::default());
    let mut transit = with_two_needs(&mut disk, &log);
    transit.allow_in_memory(500);
    transit.trim(&mut disk, &log, 0);
    assert_eq!((transit.bytes(), Transit::open(&disk, NOW).bytes()), (0, 0));
    let kept: Vec<_> = transit.segments().map(|(span, _)| transit.segment(&disk, span)).collect();
    assert_eq!(kept, vec![Some(vec![0xff; 100]); 5]);
}

#[test]
fn needs_that_no_source_can_serve_do_not_shut_out_the_rest() {
    let (log, mut transit) = (Log::default(), Transit::default());
    transit.needs.note_stall(NOW);
    let has = |peer: u32| VersionVector::from_iter([(span(peer % 7, 1).stream, 1)]);
    for peer in 0..21 {
        transit.needs.note_contact((DeviceId(peer), Role::Truck), has(peer), Vec::new(), &log, NOW);
    }
    let mut unasked = Vec::from_iter((0..7).map(has));
    for hour in 0..12 {
        let request = transit.request(DeviceId(99), &log, 1000, Millis::hours(hour)).unwrap();
        let asked = Vec::from_iter(Relaying::new(request, VersionVector::default(), false).unwrap().into_needs());
        assert!(asked.iter().enumerate().all(|(n, need)| !asked[..n].contains(need)), "equal needs are merged");
        unasked.retain(|has| asked.iter().all(|need| need.has != *has));
    }
    assert_eq!(unasked, []);
}
