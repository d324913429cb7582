use floodline_context::rows::encode;
use floodline_context::version::{Position, Stream};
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

const ROOMY: usize = 1 << 20;

/// One direction of a link.
struct Link {
    checks: Checks,
    sender: DeltaSender,
    receiver: DeltaReceiver,
}

impl Link {
    fn new(checks: Checks, model_bytes: usize) -> Self {
        let sender = DeltaSender { model_bytes, ..DeltaSender::default() };
        Self { checks, sender, receiver: DeltaReceiver::new(model_bytes) }
    }

    fn code(&mut self, (span, stored): &(Span, Vec<u8>), must_be_resumable: bool) -> Coded {
        let job = self.sender.code((&self.checks, &Workers::default()), *span, stored.clone(), must_be_resumable);
        job.finish().ok().unwrap()
    }

    fn restore(&self, span: Span, delta: Vec<u8>) -> Option<Vec<u8>> {
        let job = self.receiver.restore((&self.checks, &Workers::default()), span, delta);
        let Restored { bytes, updates } = job.finish().ok().unwrap()?;
        assert!(updates.is_none_or(|updates| updates == unpack(&decode::<Sealed>(&bytes).unwrap().packed).unwrap()));
        Some(bytes)
    }

    /// Checks that the segment arrives as it is stored. Returns the size of its delta, if it went as one.
    fn carry(&mut self, segment: &(Span, Vec<u8>), must_be_resumable: bool) -> Option<usize> {
        match self.code(segment, must_be_resumable) {
            Coded::Stored(bytes) => {
                assert_eq!(bytes, segment.1);
                self.receiver.note_stored(&bytes);
                None
            }
            Coded::Delta(delta) => {
                assert_eq!(self.restore(segment.0, delta.clone()).as_ref(), Some(&segment.1));
                Some(delta.len())
            }
        }
    }
}

#[test]
fn a_delta_restores_the_very_bytes_whether_or_not_the_work_is_shared() {
    let segments = segments();
    let sizes = [Checks::default(), Checks::remembering()].map(|checks| {
        let mut link = Link::new(checks, ROOMY);
        Vec::from_iter(segments.iter().map(|segment| link.carry(segment, false)))
    });
    assert!(sizes[0] == sizes[1] && sizes[0][0].is_none());
    assert!(sizes[0][1..].iter().all(|size| size.unwrap() < segments[1].1.len() / 3), "{sizes:?}");
}

#[test]
fn a_run_that_follows_its_writers_last_one_on_the_link_does_not_say_where_it_starts() {
    let segments = segments();
    for (next, tied) in [(1, 1), (2, 0)] {
        let mut link = Link::new(Checks::default(), ROOMY);
        link.carry(&segments[0], false);
        let Coded::Delta(delta) = link.code(&segments[next], false) else { panic!("it went as it is stored") };
        assert_eq!(decode::<Delta>(&delta).unwrap().tied.len(), tied);
        assert_eq!(link.restore(segments[next].0, delta).as_ref(), Some(&segments[next].1));
    }
}

#[test]
fn a_changed_delta_is_refused_or_gives_a_segment_of_its_span_to_verify() {
    let (segments, mut refused) = (segments(), 0);
    let primed = || {
        let mut link = Link::new(Checks::default(), ROOMY);
        link.carry(&segments[0], false);
        link
    };
    let Coded::Delta(delta) = primed().code(&segments[1], false) else { panic!("it went as it is stored") };
    for at in (0..delta.len()).step_by(7) {
        let mut delta = delta.clone();
        delta[at] ^= 0x41;
        match primed().restore(segments[1].0, delta) {
            Some(bytes) => assert_eq!(decode::<Sealed>(&bytes).unwrap().span, segments[1].0),
            None => refused += 1,
        }
    }
    assert!(refused > 0);
    // Nor does it mean anything on another link.
    assert_eq!(Link::new(Checks::default(), ROOMY).restore(segments[1].0, delta), None);
}

/// A large import can make a segment of columns.
#[test]
fn segments_that_go_as_they_are_stored_do_not_end_a_links_deltas() {
    let segments = segments();
    let mut sealed: Sealed = decode(&segments[1].1).unwrap();
    sealed.packed = pack(unpack(&sealed.packed).unwrap().iter());
    let (columns, mut link) = ((segments[1].0, encode(&sealed)), Link::new(Checks::default(), ROOMY));
    let [first, second, third] = [0, 1, 2].map(|index| &segments[index]);
    let plan = [(&columns, false), (first, false), (second, false), (&columns, false), (second, true), (third, false)];
    let are_deltas = plan.map(|(segment, must_be_resumable)| link.carry(segment, must_be_resumable).is_some());
    assert_eq!(are_deltas, [false, false, true, false, false, true]);
}

#[test]
fn a_model_that_outgrows_its_memory_starts_again() {
    let (segments, mut link) = (segments(), Link::new(Checks::default(), 1));
    let are_deltas = [0, 1, 2, 0].map(|index| link.carry(&segments[index], false).is_some());
    assert_eq!(are_deltas, [false, true, false, true]);
    assert!(link.sender.end.lock().model.is_none() && link.receiver.end.lock().model.is_none());
}

#[test]
fn a_receiver_keeps_no_larger_model_than_it_has_offered() {
    let (segments, mut link) = (segments(), Link::new(Checks::default(), 1));
    link.sender.model_bytes = ROOMY;
    segments[..2].iter().for_each(|segment| _ = link.carry(segment, false));
    let Coded::Delta(delta) = link.code(&segments[2], false) else { panic!("it went as it is stored") };
    assert_eq!(link.restore(segments[2].0, delta), None);
}
