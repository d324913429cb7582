//! Which positions a device holds whole, by range.

use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::version::{Span, Stream, VersionVector};
pub use floodline_log::Lane;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The updates of one lane within a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BodyRange {
    pub lane: Lane,
    pub span: Span,
}

impl BodyRange {
    /// Between them, every update in the span.
    pub fn both(span: impl Into<Span>) -> [Self; 2] {
        let span = span.into();
        Lane::BOTH.map(|lane| Self { lane, span })
    }

    pub fn remains(self) -> Self {
        Self { lane: Lane::Remains, ..self }
    }
}

/// Sorted ranges that neither overlap nor touch. They are encoded as gaps and lengths, which are small.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
pub struct Ranges(Vec<(u32, u32)>);

impl From<Vec<u32>> for Ranges {
    fn from(steps: Vec<u32>) -> Self {
        let mut end = 0_u32;
        let ranges = steps.chunks_exact(2).map(|pair| {
            let first = end.saturating_add(pair[0]);
            end = first.saturating_add(pair[1]);
            (first, end)
        });
        Self(ranges.collect())
    }
}

impl From<Ranges> for Vec<u32> {
    fn from(ranges: Ranges) -> Self {
        let mut end = 0;
        let steps = |(first, last)| [first - std::mem::replace(&mut end, last), last - first];
        ranges.0.into_iter().flat_map(steps).collect()
    }
}

impl Ranges {
    /// The first range that does not end before `n`.
    fn reaching(&self, n: u32) -> Option<(u32, u32)> {
        self.0.get(self.0.partition_point(|&(_, last)| last < n)).copied()
    }

    pub fn last(&self) -> Option<u32> {
        self.0.last().map(|&(_, last)| last)
    }

    pub fn has(&self, n: u32) -> bool {
        self.reaching(n).is_some_and(|(first, _)| first <= n)
    }

    pub fn insert(&mut self, first: u32, last: u32) {
        let from = self.0.partition_point(|&(_, end)| end.saturating_add(1) < first);
        let to = self.0.partition_point(|&(start, _)| start <= last.saturating_add(1));
        let joined = self.0[from..to].iter().fold((first, last), |(a, b), &(c, d)| (a.min(c), b.max(d)));
        self.0.splice(from..to, [joined]);
    }
}

/// Where a position comes among the runs of a [`Holdings`]: by stream, then lane, then number.
fn rank(BodyRange { lane, span: Span { stream: Stream(hub), .. } }: BodyRange, n: u32) -> u128 {
    u128::from(hub.device.0) << 96 | u128::from(hub.incarnation) << 64 | (lane as u128) << 40 | u128::from(n)
}

fn start(run: BodyRange) -> u128 {
    rank(run, run.span.first)
}

fn end(run: BodyRange) -> u128 {
    rank(run, run.span.last)
}

/// Whether a run that does not end before the start of `body_range` has all of it.
fn contains(run: BodyRange, body_range: BodyRange) -> bool {
    start(run) <= start(body_range) && end(body_range) <= end(run)
}

/// Sorted runs that neither overlap nor touch. Copies share them until one changes, since a device knows the holdings
/// of its whole district. They are encoded as a map from each stream to the [`Ranges`] of its three lanes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings(Arc<Vec<BodyRange>>);

impl Holdings {
    /// The first run of that stream and lane that does not end before `body_range` starts.
    fn reaching(&self, body_range: BodyRange) -> Option<BodyRange> {
        let run = *self.0.get(self.0.partition_point(|&run| end(run) < start(body_range)))?;
        (rank(run, 0) == rank(body_range, 0)).then_some(run)
    }

    /// That run, and the later ones of its stream and lane.
    pub(crate) fn runs_from(&self, body_range: BodyRange) -> &[BodyRange] {
        let later = &self.0[self.0.partition_point(|&run| end(run) < start(body_range))..];
        &later[..later.partition_point(|&run| rank(run, 0) == rank(body_range, 0))]
    }

    pub fn insert(&mut self, mut body_range: BodyRange) {
        let from = self.0.partition_point(|&run| end(run) + 1 < start(body_range));
        let joined = self.0[from..].iter().take_while(|&&run| start(run) <= end(body_range) + 1).count();
        for run in &self.0[from..from + joined] {
            body_range.span.first = body_range.span.first.min(run.span.first);
            body_range.span.last = body_range.span.last.max(run.span.last);
        }
        Arc::make_mut(&mut self.0).splice(from..from + joined, [body_range]);
    }

    pub fn covers(&self, body_range: BodyRange) -> bool {
        self.reaching(body_range).is_some_and(|run| contains(run, body_range))
    }

    pub fn touches(&self, body_range: BodyRange) -> bool {
        self.reaching(body_range).is_some_and(|run| run.span.first <= body_range.span.last)
    }

    /// What `parts` have between them. Replicas that share `checks` share the result for each `identity` of the parts.
    pub fn union(parts: &[&Self], checks: &Checks, identity: &[u8]) -> Self {
        if let [only] = parts {
            return (*only).clone();
        }
        let unite = || Self::from_iter(parts.iter().flat_map(|part| part.body_ranges())).0;
        Self(checks.while_in_use(&[b"holdings", identity], unite))
    }

    /// The last position up to which it stays the same whether a position is held, from the start of `body_range`.
    pub fn alike_until(&self, body_range: BodyRange) -> u32 {
        match self.reaching(body_range) {
            None => u32::MAX,
            Some(run) if run.span.first <= body_range.span.first => run.span.last,
            Some(run) => run.span.first - 1,
        }
    }

    pub fn body_ranges(&self) -> impl Iterator<Item = BodyRange> + '_ {
        self.0.iter().copied()
    }

    /// The runs of positions that it has, and `other` does not.
    pub fn beyond(&self, other: &Self) -> impl Iterator<Item = BodyRange> + use<> {
        let (mut others, mut left) = (&other.0[..], Vec::new());
        for mut run in self.body_ranges() {
            loop {
                match others.first() {
                    Some(&theirs) if theirs == run => break others = &others[1..],
                    Some(&theirs) if end(theirs) < start(run) => others = &others[1..],
                    Some(&theirs) if start(theirs) <= end(run) => {
                        if run.span.first < theirs.span.first {
                            left.push(BodyRange { span: Span { last: theirs.span.first - 1, ..run.span }, ..run });
                        }
                        if theirs.span.last >= run.span.last {
                            break;
                        }
                        run.span.first = theirs.span.last + 1;
                    }
                    _ => break left.push(run),
                }
            }
        }
        left.into_iter()
    }

    fn by_stream(&self) -> impl Iterator<Item = (Stream, &[BodyRange])> {
        self.0.chunk_by(|one, next| one.span.stream == next.span.stream).map(|runs| (runs[0].span.stream, runs))
    }

    fn of_stream(&self, stream: Stream) -> impl Iterator<Item = BodyRange> {
        let from = self.0.partition_point(|run| run.span.stream < stream);
        self.0[from..].iter().copied().take_while(move |run| run.span.stream == stream)
    }

    /// The runs in one lane of one stream.
    pub(crate) fn spans_in(&self, stream: Stream, lane: Lane) -> impl Iterator<Item = Span> {
        let from = self.0.partition_point(|run| (run.span.stream, run.lane as u8) < (stream, lane as u8));
        self.0[from..].iter().take_while(move |run| run.span.stream == stream && run.lane == lane).map(|run| run.span)
    }

    /// The last position that is held in each stream.
    pub fn last_positions(&self) -> impl Iterator<Item = (Stream, u32)> {
        self.by_stream().map(|(stream, runs)| (stream, runs.iter().fold(0, |last, run| run.span.last.max(last))))
    }

    pub fn ends(&self) -> VersionVector {
        self.last_positions().collect()
    }

    /// The part that is in one stream.
    pub fn within(&self, stream: Stream) -> Self {
        Self(Arc::new(self.of_stream(stream).collect()))
    }

    pub fn has_any_of(&self, stream: Stream) -> bool {
        self.of_stream(stream).next().is_some()
    }

    pub fn streams(&self) -> impl Iterator<Item = Stream> + '_ {
        self.by_stream().map(|(stream, _)| stream)
    }
}

impl FromIterator<BodyRange> for Holdings {
    fn from_iter<I: IntoIterator<Item = BodyRange>>(body_ranges: I) -> Self {
        let join = |next: &mut BodyRange, run: &mut BodyRange| {
            let is_joined = (start(*run)..=end(*run) + 1).contains(&start(*next));
            if is_joined {
                run.span.last = run.span.last.max(next.span.last);
            }
            is_joined
        };
        // Most come in order, so joining them first leaves few to sort.
        let mut runs = Vec::new();
        for mut next in body_ranges {
            if !runs.last_mut().is_some_and(|run| join(&mut next, run)) {
                runs.push(next);
            }
        }
        runs.sort_by_key(|&run| start(run));
        runs.dedup_by(join);
        runs.shrink_to_fit();
        Self(Arc::new(runs))
    }
}

impl Serialize for Holdings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut steps = Vec::with_capacity(2 * self.0.len());
        for lane in self.0.chunk_by(|&one, &next| rank(one, 0) == rank(next, 0)) {
            let mut end = 0;
            for BodyRange { span, .. } in lane {
                steps.extend([span.first - std::mem::replace(&mut end, span.last), span.last - span.first]);
            }
        }
        let mut rest = &steps[..];
        let streams = self.by_stream().map(|(stream, runs)| {
            let count = |lane| runs.iter().filter(|run| run.lane == lane).count();
            (stream, Lane::ALL.map(|lane| rest.split_off(..2 * count(lane)).expect("each run has two steps")))
        });
        serializer.collect_map(Vec::from_iter(streams))
    }
}

impl<'de> Deserialize<'de> for Holdings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut runs = Vec::new();
        for (stream, lanes) in Vec::<(Stream, [Ranges; 3])>::deserialize(deserializer)? {
            for (lane, Ranges(ranges)) in Lane::ALL.into_iter().zip(lanes) {
                runs.extend(
                    ranges.into_iter().map(|(first, last)| BodyRange { lane, span: Span { stream, first, last } }),
                );
            }
        }
        Ok(runs.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use floodline_context::rows::{decode, encode};
    use floodline_record::DeviceId;

    use super::*;

    fn body_range(first: u32, last: u32) -> BodyRange {
        BodyRange { lane: Lane::Edits, span: Span { stream: Stream::default(), first, last } }
    }

    #[test]
    fn holdings_are_encoded_as_a_map_of_ranges_and_cover_the_same_positions() {
        use rand_chacha::rand_core::{RngCore, SeedableRng};
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut draw = || {
            let [device, lane, first, length] = [4, 3, 300, 3].map(|bound| rng.next_u32() % bound);
            let stream = Stream(floodline_record::Writer { device: DeviceId(device), incarnation: 9 - device });
            BodyRange { lane: Lane::ALL[lane as usize], span: Span { stream, first, last: first + length } }
        };
        let (mut holdings, mut map) = (Holdings::default(), BTreeMap::<Stream, [Ranges; 3]>::new());
        let inserted: Vec<_> = (0..800).map(|_| draw()).collect();
        for &run @ BodyRange { lane, span } in &inserted {
            holdings.insert(run);
            map.entry(span.stream).or_default()[lane as usize].insert(span.first, span.last);
        }
        assert_eq!(encode(&holdings), encode(&map));
        assert_eq!(decode(&encode(&map)), Some(holdings.clone()));
        assert_eq!(Holdings::from_iter(inserted), holdings);

        for asked in (0..2000).map(|_| draw()) {
            let ranges = &map[&asked.span.stream][asked.lane as usize];
            let is_held = (asked.span.first..=asked.span.last).all(|n| ranges.has(n));
            assert_eq!(holdings.covers(asked), is_held);
        }
    }

    #[test]
    fn any_three_ranges_hold_exactly_their_places() {
        let body_ranges: Vec<_> =
            (1..=6).flat_map(|first| (first..=6).map(move |last| body_range(first, last))).collect();
        for pick in 0..body_ranges.len().pow(3) {
            let chosen = [0, 1, 2].map(|digit| body_ranges[pick / body_ranges.len().pow(digit) % body_ranges.len()]);
            let holdings: Holdings = decode(&encode(&Holdings::from_iter(chosen))).unwrap();
            let is_held =
                |n| chosen.iter().any(|body_range| (body_range.span.first..=body_range.span.last).contains(&n));
            for &asked in &body_ranges {
                let Span { first, last, .. } = asked.span;
                assert_eq!(holdings.covers(asked), (first..=last).all(is_held));
                assert!(!holdings.covers(BodyRange { lane: Lane::Creates, ..asked }));
                let only_asked = Holdings::from_iter([asked]);
                let beyond =
                    holdings.beyond(&only_asked).flat_map(|body_range| body_range.span.first..=body_range.span.last);
                assert!(beyond.eq((1..=6).filter(|&n| is_held(n) && !(first..=last).contains(&n))));
                let changes_after = (first..=6).find(|&n| is_held(n + 1) != is_held(first));
                assert_eq!(holdings.alike_until(asked), changes_after.unwrap_or(u32::MAX));
            }
        }
    }
}
