use std::collections::BTreeMap;

use floodline_context::version::{Position, Stream};
use floodline_fleet::SecretKey;
use floodline_record::{Draft, Kind, Record, Target, Timestamp, UpdateId, Writer, pack, unpack};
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

const ROOMY: usize = 8 << 20;

/// One direction of a link.
struct Link {
    checks: Checks,
    sender: Deltas,
    receiver: Deltas,
}

impl Link {
    fn new(checks: Checks, model_bytes: usize) -> Self {
        Self::resuming(checks, model_bytes, Default::default())
    }

    fn resuming(checks: Checks, model_bytes: usize, kept: [KeptModels; 2]) -> Self {
        let [mut sender, receiver] = kept.map(|kept| Deltas::new(model_bytes, kept));
        sender.take_terms(&receiver.terms());
        Self { checks, sender, receiver }
    }

    fn next_contact(self, is_worth_keeping: bool) -> Self {
        Self::resuming(self.checks, ROOMY, [self.sender, self.receiver].map(|end| end.close(is_worth_keeping)))
    }

    fn code(&mut self, (span, stored): &(Span, Vec<u8>), must_be_resumable: bool) -> Coded {
        let job = self.sender.send((&self.checks, &Workers::default()), *span, stored.clone(), must_be_resumable);
        job.finish().ok().unwrap()
    }

    fn delta_of(&mut self, segment: &(Span, Vec<u8>)) -> Vec<u8> {
        let Coded::Delta(delta) = self.code(segment, false) else { panic!("it went as it is stored") };
        delta
    }

    fn restore(&self, span: Span, delta: &[u8]) -> Option<Vec<u8>> {
        let job = self.receiver.restore((&self.checks, &Workers::default()), span, delta);
        let Restored { bytes, updates } = job.finish().ok().unwrap()?;
        assert!(updates.is_none_or(|updates| updates == unpack(&decode::<Sealed>(&bytes).unwrap().packed).unwrap()));
        Some(bytes)
    }

    /// Checks that the segment arrives as it is stored. Returns its delta, if it went as one.
    fn carry(&mut self, segment: &(Span, Vec<u8>), must_be_resumable: bool) -> Option<Vec<u8>> {
        match self.code(segment, must_be_resumable) {
            Coded::Stored(bytes) => {
                assert_eq!(bytes, segment.1);
                self.receiver.receive_stored(&bytes);
                None
            }
            Coded::Delta(delta) => {
                assert_eq!(self.restore(segment.0, &delta).as_ref(), Some(&segment.1));
                Some(delta)
            }
        }
    }
}

fn primed(checks: Checks, primer: &(Span, Vec<u8>)) -> Link {
    let mut link = Link::new(checks, ROOMY);
    assert_eq!(link.carry(primer, false), None);
    link
}

fn changed((span, stored): &(Span, Vec<u8>), change: impl FnOnce(&mut Sealed)) -> (Span, Vec<u8>) {
    let mut sealed = decode(stored).unwrap();
    change(&mut sealed);
    (*span, encode(&sealed))
}

#[test]
fn a_delta_restores_the_very_bytes_whether_or_not_the_work_is_shared() {
    let segments = segments();
    let deltas = [Checks::default(), Checks::remembering()].map(|checks| {
        let mut link = primed(checks, &segments[0]);
        let deltas = [1, 2].map(|index| link.carry(&segments[index], false).unwrap());
        // A receiver that has been spared the work so far can still do it.
        link.checks = Checks::default();
        assert!(link.carry(&segments[0], false).is_some());
        deltas
    });
    assert!(deltas[0] == deltas[1] && deltas[0].iter().all(|delta| delta.len() < segments[1].1.len() / 3));
}

#[test]
fn a_run_that_follows_its_writers_last_one_does_not_say_where_it_starts() {
    let segments = segments();
    for (next, tied) in [(1, 1), (2, 0)] {
        let delta = primed(Checks::default(), &segments[0]).carry(&segments[next], false).unwrap();
        let abridged: model::Abridged = decode(&decode::<Delta>(&delta).unwrap().abridged).unwrap();
        assert_eq!(abridged.tied_runs.len(), tied);
    }
}

#[test]
fn needs_in_known_streams_take_few_bytes_and_any_needs_come_back() {
    let segments = segments();
    let needing = |index: usize, n: fn(u32) -> u32| {
        let stream = |incarnation| Stream(Writer { incarnation, ..Writer::default() });
        changed(&segments[index], |sealed| sealed.needs = (0..20).map(|number| (stream(number), n(number))).collect())
    };
    let mut link = primed(Checks::default(), &needing(0, |_| 70_000));
    let with = link.carry(&needing(1, |number| 70_000 + number), false).unwrap().len();
    let without = primed(Checks::default(), &segments[0]).carry(&segments[1], false).unwrap().len();
    assert!(with <= without + 20 * 3, "{with} against {without}");
    link.carry(&needing(2, |number| [0, 1, u32::MAX, 1 << 31][number as usize % 4]), false);
}

#[test]
fn a_changed_delta_is_refused_or_gives_a_segment_of_its_span_to_verify() {
    let (segments, mut refused) = (segments(), 0);
    let delta = primed(Checks::default(), &segments[0]).delta_of(&segments[1]);
    for at in (0..delta.len()).step_by(7) {
        let mut delta = delta.clone();
        delta[at] ^= 0x41;
        match primed(Checks::default(), &segments[0]).restore(segments[1].0, &delta) {
            Some(bytes) => assert_eq!(decode::<Sealed>(&bytes).unwrap().span, segments[1].0),
            None => refused += 1,
        }
    }
    assert!(refused > 0);
    // Nor does it mean anything on another link.
    assert_eq!(Link::new(Checks::default(), ROOMY).restore(segments[1].0, &delta), None);
}

/// A large import can make a segment of columns.
#[test]
fn segments_that_go_as_they_are_stored_do_not_end_a_links_deltas() {
    let (segments, mut link) = (segments(), Link::new(Checks::default(), ROOMY));
    let columns = changed(&segments[1], |sealed| sealed.packed = pack(unpack(&sealed.packed).unwrap().iter()));
    let [first, second, third] = [0, 1, 2].map(|index| &segments[index]);
    let plan = [(&columns, false), (first, false), (second, false), (&columns, false), (second, true), (third, false)];
    let are_deltas = plan.map(|(segment, must_be_resumable)| link.carry(segment, must_be_resumable).is_some());
    assert_eq!(are_deltas, [false, false, true, false, false, true]);
}

#[test]
fn a_model_that_outgrows_its_memory_starts_again() {
    let (segments, mut link) = (segments(), Link::new(Checks::default(), 1 << 10));
    let are_deltas = [0, 1, 2, 0].map(|index| link.carry(&segments[index], false).is_some());
    assert_eq!(are_deltas, [false, true, false, true]);
    assert_eq!([link.sender, link.receiver].map(|end| end.close(true).bytes()), [0, 0]);
}

#[test]
fn a_receiver_keeps_no_larger_model_than_it_has_offered() {
    let (segments, mut link) = (segments(), Link::new(Checks::default(), 1 << 10));
    link.sender.agreed_bytes = Some(ROOMY);
    segments[..2].iter().for_each(|segment| _ = link.carry(segment, false));
    let delta = link.delta_of(&segments[2]);
    assert_eq!(link.restore(segments[2].0, &delta), None);
}

#[test]
fn a_model_goes_on_in_the_next_contact_unless_too_many_deltas_were_cut_off() {
    let segments = segments();
    for checks in [Checks::default(), Checks::remembering()] {
        for cut_off in [0, 1, 3, MAX_LESSONS + 1] {
            let mut link = primed(checks.clone(), &segments[0]);
            link.carry(&segments[1], false);
            (0..cut_off).for_each(|_| _ = link.delta_of(&segments[2]));
            link = link.next_contact(true);
            let goes_on = cut_off <= MAX_LESSONS;
            if goes_on {
                // The delta that would have let the receiver catch up is cut off too.
                link.delta_of(&segments[0]);
            }
            link = link.next_contact(false);
            assert_eq!(link.carry(&segments[2], false).is_some(), goes_on, "with {cut_off} cut off");
            assert!(link.carry(&segments[0], false).is_some());
        }
    }
}

#[test]
fn a_model_starts_afresh_if_either_end_has_lost_it_or_it_was_not_worth_keeping() {
    let segments = segments();
    for keeps in [[false, true], [true, false], [false, false]] {
        let mut link = primed(Checks::default(), &segments[0]);
        link.carry(&segments[1], false);
        link = Link::resuming(link.checks, ROOMY, [link.sender.close(keeps[0]), link.receiver.close(keeps[1])]);
        assert_eq!([2, 0].map(|index| link.carry(&segments[index], false).is_some()), [false, true]);
    }
}

#[test]
fn golden_deltas_keep_their_layout_and_are_still_restored() {
    floodline_golden::assert_layout::<Delta>("delta");
    floodline_golden::assert_layout::<model::Abridged>("delta-abridged");
    let send = || {
        let [primer, later @ ..]: [_; 3] = segments().try_into().unwrap();
        let mut link = primed(Checks::default(), &primer);
        (primer, later.map(|segment| (link.delta_of(&segment), segment)))
    };
    for (primer, later) in floodline_golden::recorded_value("deltas", send) {
        let link = primed(Checks::default(), &primer);
        for (delta, (span, stored)) in later {
            assert_eq!(link.restore(span, &delta), Some(stored));
        }
    }
}
