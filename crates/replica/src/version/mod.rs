//! Streams, places in them, and vectors: how a device says what it has.

use std::collections::BTreeMap;

use floodline_record::{DeviceId, UpdateId, Writer};
use serde::{Deserialize, Serialize};

/// The updates that one hub took in during one run, in the order that it took them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stream(pub Writer);

/// Counts from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub stream: Stream,
    pub n: u32,
}

/// Consecutive positions, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Span {
    pub stream: Stream,
    pub first: u32,
    pub last: u32,
}

impl Span {
    pub fn end(self) -> Position {
        Position { stream: self.stream, n: self.last }
    }
}

impl From<Position> for Span {
    fn from(position: Position) -> Self {
        Self { stream: position.stream, first: position.n, last: position.n }
    }
}

/// For each key, everything up to a number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Prefixes<K: Ord>(BTreeMap<K, u32>);

/// A prefix of each stream. A device's own is always closed under dependency.
pub(crate) type VersionVector = Prefixes<Stream>;
/// A prefix of each writer's updates.
pub(crate) type HighWaterMarks = Prefixes<Writer>;

impl<K: Ord> Default for Prefixes<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> Prefixes<K> {
    pub fn get(&self, key: K) -> u32 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    pub fn raise(&mut self, key: K, to: u32) {
        let have = self.0.entry(key).or_default();
        *have = to.max(*have);
    }

    pub fn lower(&mut self, key: K, to: u32) {
        self.0.entry(key).and_modify(|have| *have = to.min(*have));
    }

    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(key, n)| self.raise(key, n));
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.iter().all(|(key, n)| self.get(key) >= n)
    }

    /// The entries that are ahead of `other`'s.
    pub fn beyond(&self, other: &Self) -> Self {
        self.iter().filter(|&(key, n)| n > other.get(key)).collect()
    }

    pub fn retain(&mut self, mut keep: impl FnMut(K, u32) -> bool) {
        self.0.retain(|&key, &mut n| keep(key, n));
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, u32)> + '_ {
        self.0.iter().map(|(&key, &n)| (key, n))
    }

    /// Grows whenever any entry does.
    pub fn total(&self) -> u64 {
        self.0.values().map(|&n| u64::from(n)).sum()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<K: Ord> FromIterator<(K, u32)> for Prefixes<K> {
    fn from_iter<I: IntoIterator<Item = (K, u32)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl VersionVector {
    /// Whether `span`, which depends on `needs`, could be added next.
    pub fn admits(&self, span: Span, needs: &VersionVector) -> bool {
        self.get(span.stream) >= span.first.saturating_sub(1) && self.covers(needs)
    }

    pub fn has(&self, span: Span) -> bool {
        self.get(span.stream) >= span.last
    }

    /// For each of its streams, how far at least `count` of `logs` have got.
    pub fn reached_by(&self, count: usize, logs: &[VersionVector]) -> VersionVector {
        let reached = |(stream, _)| {
            let mut ends: Vec<_> = logs.iter().map(|log| log.get(stream)).collect();
            ends.sort_unstable();
            Some((stream, *ends.iter().nth_back(count - 1)?))
        };
        self.iter().filter_map(reached).collect()
    }
}

impl HighWaterMarks {
    pub fn has(&self, id: UpdateId) -> bool {
        self.get(id.writer) >= id.seq
    }

    pub fn add(&mut self, id: UpdateId) {
        self.raise(id.writer, id.seq);
    }

    /// Each writer's last update.
    pub fn lasts(&self) -> impl Iterator<Item = UpdateId> + '_ {
        self.iter().map(|(writer, seq)| UpdateId { writer, seq })
    }

    /// The highest number that any of a device's writers has reached.
    pub fn highest(&self, device: DeviceId) -> u32 {
        self.of(device).0.into_values().max().unwrap_or(0)
    }

    /// The entries of one device's incarnations.
    pub fn of(&self, device: DeviceId) -> Self {
        let writers = Writer { device, incarnation: 0 }..=Writer { device, incarnation: u32::MAX };
        self.0.range(writers).map(|(&writer, &seq)| (writer, seq)).collect()
    }
}
