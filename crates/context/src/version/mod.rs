//! Streams, places in them, and vectors: how a device says what it has.

mod prefixes;

use floodline_record::{DeviceId, UpdateId, Writer};
use serde::{Deserialize, Serialize};

pub use self::prefixes::Prefixes;

/// The updates that one hub took in during one run, in the order that it took them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stream(pub Writer);

/// Counts from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub stream: Stream,
    pub n: u32,
}

/// Consecutive positions, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub stream: Stream,
    pub first: u32,
    pub last: u32,
}

impl Span {
    pub fn overlaps(self, other: Self) -> bool {
        self.stream == other.stream && self.first <= other.last && other.first <= self.last
    }

    /// How many positions it has. Nothing if it is empty or begins before the first, as a peer's may.
    pub fn length(self) -> Option<usize> {
        self.last.checked_sub(self.first).filter(|_| self.first > 0).map(|gap| gap as usize + 1)
    }

    pub fn end(self) -> Position {
        Position { stream: self.stream, n: self.last }
    }
}

impl From<Position> for Span {
    fn from(position: Position) -> Self {
        Self { stream: position.stream, first: position.n, last: position.n }
    }
}

/// A prefix of each stream. A device's own is always closed under dependency.
pub type VersionVector = Prefixes<Stream>;
/// A prefix of each writer's updates.
pub type HighWaterMarks = Prefixes<Writer>;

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
        self.entries_of(device).map(|(_, seq)| seq).max().unwrap_or(0)
    }

    /// The entries of one device's incarnations.
    pub fn of(&self, device: DeviceId) -> Self {
        self.entries_of(device).collect()
    }

    fn entries_of(&self, device: DeviceId) -> impl Iterator<Item = (Writer, u32)> {
        self.iter_from(Writer { device, incarnation: 0 }).take_while(move |(writer, _)| writer.device == device)
    }
}
