use floodline_context::rows::encode;
use floodline_context::version::Position;
use floodline_fleet::Role::{Shelter, Truck};
use floodline_fleet::SecretKey;
use floodline_record::{Draft, Kind, Record, Target, Timestamp, UpdateId, pack, unpack};
use serde_json::json;

use super::*;
use crate::{Chain, Entry, Handed, PreviousHash, Sealed, Segment, Write};

/// Three consecutive segments of one stream. Each has a record whose many values cost a few kilobytes the first time,
/// and little once they are known.
fn segments() -> Vec<(Span, Vec<u8>)> {
    let noise = |seed: usize| json!(blake3::hash(&seed.to_le_bytes()).to_hex()[..30]);
    let wide = BTreeMap::from_iter((0..300).map(|n| (format!("f/{n}"), noise(n % 200))));
    let (secret, stream) = (SecretKey::from([1; 32]), Stream::default());
    let (mut written, mut placed, mut n) = (PreviousHash::default(), Chain::default(), 0);
    let mut place = |set| {
        n += 1;
        let (id, target) = (UpdateId { writer: stream.0, seq: n }, Target::Create { kind: Kind::Person, about: None });
        let draft = Draft { set, ..Draft::default() };
        let (update, _) = draft.into_update(id, Timestamp(0), target, &Record::default()).unwrap();
        let (write, (needs, witnesses, seen, after)) =
            (Write::sign(&secret, written, update, None), Default::default());
        written = write.head().as_previous();
        let handed = Handed { write, needs, witnesses, seen, after };
        let entry = Entry::sign(&secret, placed, Position { stream, n }, Default::default(), handed);
        placed = entry.head();
        entry
    };
    let mut seal = || {
        let ages = (0..200).map(|age| BTreeMap::from([("age".into(), json!(age))]));
        let entries = Vec::from_iter([wide.clone()].into_iter().chain(ages).map(&mut place));
        let (count, bytes) = Segment::seal_next(&entries);
        (Span { stream, first: entries[0].position.n, last: entries[count - 1].position.n }, bytes)
    };
    vec![seal(), seal(), seal()]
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

#[test]
fn a_delta_restores_the_very_bytes_whether_or_not_the_work_is_shared() {
    let segments = segments();
    let sizes = [Checks::default(), Checks::remembering()].map(|checks| {
        let (sender, mut receiver) = (knowing(&checks, &segments), knowing(&checks, &segments[..1]));
        for (span, segment) in &segments[1..] {
            let delta = sender.noted(*span).unwrap();
            assert!(delta.len() < segment.len() / 3);
            // The second time is as after a segment for which there was no room.
            for _ in 0..2 {
                assert_eq!(receiver.restore(&checks, *span, delta).as_ref(), Some(segment));
            }
            assert_eq!(receiver.noted(*span), Some(delta));
        }
        (sender.bytes, receiver.bytes)
    });
    assert_eq!(sizes, [(sizes[0].0, sizes[0].0); 2]);
}

#[test]
fn a_changed_delta_restores_nothing_else_and_a_whole_segment_mends_the_stream() {
    let (segments, checks) = (segments(), Checks::default());
    let (sender, (span, segment)) = (knowing(&checks, &segments), &segments[1]);
    for at in (0..sender.noted(*span).unwrap().len()).step_by(37) {
        let (mut receiver, mut delta) = (knowing(&checks, &segments[..1]), sender.noted(*span).unwrap().to_vec());
        delta[at] ^= 0x41;
        match receiver.restore(&checks, *span, &delta) {
            Some(restored) => assert_eq!(&restored, segment),
            None => assert_eq!(receiver.accepted_except(), Some(vec![span.stream])),
        }
        receiver.note_stored(&checks, *span, segment);
        let (span, segment) = &segments[2];
        assert_eq!(receiver.restore(&checks, *span, sender.noted(*span).unwrap()).as_ref(), Some(segment));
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
    assert_eq!(sender.get(&checks, segments[1].0, &segments[1].1), None);
    let (span, segment) = &segments[2];
    for _ in 0..2 {
        assert_eq!(receiver.restore(&checks, *span, sender.noted(*span).unwrap()).as_ref(), Some(segment));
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
