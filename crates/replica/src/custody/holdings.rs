//! Which positions a device holds whole, by range.

use std::collections::BTreeMap;

use floodline_record::{DeviceId, Update};
use serde::{Deserialize, Serialize};

use crate::version::{Span, Stream, VersionVector};

/// The bodies of creates and of edits travel apart. A create's stays at a few shelters. Edits' bodies
/// spread to them all, so that whoever holds a record's create has the record whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    Creates,
    Edits,
    /// Spare copies of the edits' bodies that were still current when a shelter looked. Custody never rests on them.
    Remains,
}

impl Lane {
    /// Each update is in one of these.
    pub const BOTH: [Lane; 2] = [Lane::Creates, Lane::Edits];
    const ALL: [Lane; 3] = [Lane::Creates, Lane::Edits, Lane::Remains];

    pub fn of(update: &Update) -> Self {
        if update.is_create() { Self::Creates } else { Self::Edits }
    }

    pub fn carries(self, update: &Update) -> bool {
        update.body.is_some() && update.is_create() == (self == Self::Creates)
    }
}

/// The updates of one lane within a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BodyRange {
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
pub(crate) struct Ranges(Vec<(u32, u32)>);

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

    fn covers(&self, span: Span) -> bool {
        self.reaching(span.first).is_some_and(|(first, last)| first <= span.first && span.last <= last)
    }

    fn without(&self, mut others: &[(u32, u32)]) -> Vec<(u32, u32)> {
        let mut left = Vec::new();
        for &(mut first, last) in &self.0 {
            loop {
                match others.first() {
                    Some(&(_, end)) if end < first => others = &others[1..],
                    Some(&(start, end)) if start <= last => {
                        left.extend((first < start).then(|| (first, start - 1)));
                        if end >= last {
                            break;
                        }
                        first = end + 1;
                    }
                    _ => break left.push((first, last)),
                }
            }
        }
        left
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holdings(BTreeMap<Stream, [Ranges; 3]>);

impl Holdings {
    fn ranges(&self, body_range: BodyRange) -> Option<&Ranges> {
        Some(&self.0.get(&body_range.span.stream)?[body_range.lane as usize])
    }

    fn reaching(&self, body_range: BodyRange) -> Option<(u32, u32)> {
        self.ranges(body_range)?.reaching(body_range.span.first)
    }

    pub fn insert(&mut self, body_range: BodyRange) {
        self.0.entry(body_range.span.stream).or_default()[body_range.lane as usize]
            .insert(body_range.span.first, body_range.span.last);
    }

    pub fn covers(&self, body_range: BodyRange) -> bool {
        self.ranges(body_range).is_some_and(|ranges| ranges.covers(body_range.span))
    }

    pub fn touches(&self, body_range: BodyRange) -> bool {
        self.reaching(body_range).is_some_and(|(first, _)| first <= body_range.span.last)
    }

    /// Makes what it has of `stream` just what `parts` have between them.
    pub fn unite<'a>(&mut self, stream: Stream, parts: impl Iterator<Item = &'a Self>) {
        self.0.remove(&stream);
        parts.for_each(|part| part.within(stream).body_ranges().for_each(|body_range| self.insert(body_range)));
    }

    /// The last position up to which it stays the same whether a position is held, from the start of `body_range`.
    pub fn alike_until(&self, body_range: BodyRange) -> u32 {
        self.reaching(body_range)
            .map_or(u32::MAX, |(first, last)| if first <= body_range.span.first { last } else { first - 1 })
    }

    pub fn body_ranges(&self) -> impl Iterator<Item = BodyRange> + '_ {
        self.0.iter().flat_map(|(&stream, lanes)| {
            Lane::ALL.into_iter().zip(lanes).flat_map(move |(lane, ranges)| {
                ranges.0.iter().map(move |&(first, last)| BodyRange { lane, span: Span { stream, first, last } })
            })
        })
    }

    /// The runs of positions that it has, and `other` does not.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = BodyRange> + 'a {
        let lanes =
            self.0.iter().flat_map(|(&stream, lanes)| Lane::ALL.into_iter().zip(lanes).map(move |it| (stream, it)));
        lanes.flat_map(|(stream, (lane, ranges))| {
            let theirs = other.0.get(&stream).map_or(&[][..], |lanes| &lanes[lane as usize].0);
            ranges
                .without(theirs)
                .into_iter()
                .map(move |(first, last)| BodyRange { lane, span: Span { stream, first, last } })
        })
    }

    /// The last position that is held in each stream.
    pub fn ends(&self) -> VersionVector {
        let mut ends = VersionVector::default();
        self.body_ranges().for_each(|body_range| ends.raise(body_range.span.stream, body_range.span.last));
        ends
    }

    /// The part that is in one stream.
    pub fn within(&self, stream: Stream) -> Self {
        Self(self.0.get(&stream).map(|lanes| (stream, lanes.clone())).into_iter().collect())
    }

    pub fn has_any_of(&self, stream: Stream) -> bool {
        self.0.contains_key(&stream)
    }

    pub fn streams(&self) -> impl Iterator<Item = Stream> + '_ {
        self.0.keys().copied()
    }
}

/// Says who holds each of many lots. Taken in order, they cost one look at everyone's holdings for each lane of each
/// stream, and not one for each lot.
pub(crate) struct Census<'a> {
    all: &'a BTreeMap<DeviceId, Holdings>,
    /// The lane and stream that were last asked about, and who holds any of that.
    of: Option<(Lane, Stream)>,
    holders: Vec<(DeviceId, &'a Ranges)>,
}

impl<'a> Census<'a> {
    pub fn new(all: &'a BTreeMap<DeviceId, Holdings>) -> Self {
        Self { all, of: None, holders: Vec::new() }
    }

    pub fn holders(&mut self, body_range: BodyRange) -> impl Iterator<Item = DeviceId> {
        if self.of.replace((body_range.lane, body_range.span.stream)) != self.of {
            let ranges = |(&device, holdings): (_, &'a Holdings)| Some((device, holdings.ranges(body_range)?));
            self.holders = self.all.iter().filter_map(ranges).filter(|(_, ranges)| !ranges.0.is_empty()).collect();
        }
        self.holders.iter().filter(move |(_, ranges)| ranges.covers(body_range.span)).map(|&(device, _)| device)
    }
}

impl FromIterator<BodyRange> for Holdings {
    fn from_iter<I: IntoIterator<Item = BodyRange>>(body_ranges: I) -> Self {
        let mut holdings = Self::default();
        body_ranges.into_iter().for_each(|body_range| holdings.insert(body_range));
        holdings
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::rows::{decode, encode};

    fn body_range(first: u32, last: u32) -> BodyRange {
        BodyRange { lane: Lane::Edits, span: Span { stream: Stream::default(), first, last } }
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
