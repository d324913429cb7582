//! What a log knows through the editions of earlier releases: which positions of camp streams they cover.
//!
//! This is kept apart from the log's version vector, so that the vector names only the streams that the log holds.

use std::collections::BTreeMap;

use floodline_context::version::{Position, Span, Stream, VersionVector};
use serde::{Deserialize, Serialize};

use super::{Log, Offset};

/// How many streams that it does not hold a handheld remembers below its floor, at about 20 bytes each. That is two weeks
/// of daily restarts in 2,000 camps. A segment that needs an older one holds the handheld up until it skips ahead.
const MAX_REMEMBERED: usize = 1 << 15;

/// The first edition that covered some prefix of a camp stream.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Cover {
    edition: Position,
    /// How many updates the log's editions had by then. It orders covers by age.
    serial: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cuts {
    /// By the end of each covered prefix of a camp stream.
    ends: BTreeMap<Position, Cover>,
    /// The streams of editions.
    editions: VersionVector,
    /// The entries of `editions` that no edition depends on. They imply the rest.
    frontier: VersionVector,
    /// The camp positions that editions depend on. They date from before the fleet was divided, and go everywhere as segments.
    common: VersionVector,
}

impl Cuts {
    pub fn is_empty(&self) -> bool {
        self.editions.is_empty()
    }

    pub fn is_of_editions(&self, stream: Stream) -> bool {
        self.editions.get(stream) > 0
    }

    pub fn frontier(&self) -> &VersionVector {
        &self.frontier
    }

    pub fn common(&self) -> &VersionVector {
        &self.common
    }

    /// The last position of a camp stream that editions cover.
    pub fn covered(&self, stream: Stream) -> u32 {
        self.ends_from(Position { stream, n: 0 }).next_back().map_or(0, |(end, _)| end.n)
    }

    fn ends_from(&self, position: Position) -> impl DoubleEndedIterator<Item = (&Position, &Cover)> {
        self.ends.range(position..=Position { n: u32::MAX, ..position })
    }

    /// Whether a log with that vector certainly has the position, as a segment or through one of these editions.
    pub fn is_within(&self, vector: &VersionVector, position: Position) -> bool {
        vector.has(position.into())
            || self.ends_from(position).next().is_some_and(|(_, it)| vector.has(it.edition.into()))
    }

    /// Adds an edition. Only the latest end of a stream is kept, unless `is_followed` says that `is_within` will be asked
    /// about its earlier positions.
    pub fn add(&mut self, edition: Span, needs: &VersionVector, cut: &[Span], is_followed: impl Fn(Stream) -> bool) {
        if self.editions.has(edition) {
            return;
        }
        for (stream, n) in needs.iter() {
            if !self.is_of_editions(stream) {
                self.common.raise(stream, n);
            }
        }
        self.editions.raise(edition.stream, edition.last);
        self.frontier.retain(|stream, n| n > needs.get(stream));
        self.frontier.raise(edition.stream, edition.last);
        let cover = Cover { edition: edition.end(), serial: self.editions.total() };
        for span in cut {
            self.cover(span.end(), cover, is_followed(span.stream));
        }
    }

    fn cover(&mut self, end: Position, cover: Cover, keeps_earlier: bool) {
        let covered = self.covered(end.stream);
        if end.n > covered {
            if !keeps_earlier {
                self.ends.remove(&Position { n: covered, ..end });
            }
            self.ends.insert(end, cover);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        // An edition stays in the frontier unless one side has it and has gone past it.
        let has_passed = |side: &Self, stream, n| side.editions.get(stream) >= n && side.frontier.get(stream) != n;
        let mut frontier = self.frontier.clone();
        frontier.merge(&other.frontier);
        frontier.retain(|stream, n| !has_passed(self, stream, n) && !has_passed(other, stream, n));
        self.frontier = frontier;
        self.editions.merge(&other.editions);
        self.common.merge(&other.common);
        other.ends.iter().for_each(|(&end, &cover)| self.cover(end, cover, true));
    }

    /// Forgets the longest-quiet streams that are not `held`, in this floor and in `whole`, which includes it.
    pub fn forget_old(&mut self, whole: &mut Self, held: &VersionVector) {
        if self.ends.len() <= MAX_REMEMBERED {
            return;
        }
        let foreign = self.ends.iter().filter(|(end, _)| held.get(end.stream) == 0);
        let mut oldest: Vec<_> = foreign.map(|(&end, cover)| (cover.serial, end)).collect();
        oldest.sort_unstable();
        for (_, end) in &oldest[..oldest.len().saturating_sub(MAX_REMEMBERED)] {
            self.ends.remove(end);
            whole.ends.remove(end);
        }
    }

    /// Keeps only the last end of each stream among the editions that are below the floor.
    pub fn forget_below(&mut self, floor: &Self) {
        self.ends.retain(|end, _| end.n >= floor.covered(end.stream));
    }
}

impl Log {
    /// The segment of a camp's stream, and not an edition, whose last position is `end`.
    pub fn camp_segment_ending_at(&self, end: Position) -> Option<Offset> {
        self.by_end.get(&end).copied().filter(|at| self.items[at].sealed && !self.cuts.is_of_editions(end.stream))
    }

    pub fn cuts(&self) -> &Cuts {
        &self.cuts
    }

    /// The last position of a stream whose update the log has had, from a segment or from an edition.
    pub fn known(&self, stream: Stream) -> u32 {
        self.vector.get(stream).max(self.cuts.covered(stream))
    }

    /// The log's vector, raised to what editions have brought of the streams that `of_interest` names.
    pub fn had(&self, of_interest: &VersionVector) -> VersionVector {
        let mut had = self.vector.clone();
        let covered = of_interest.iter().map(|(stream, _)| (stream, self.cuts.covered(stream)));
        covered.filter(|&(_, n)| n > 0).for_each(|(stream, n)| had.raise(stream, n));
        had
    }

    /// Whether the log has had these updates, and lacks some of their segments. It may have dropped them, or have had only
    /// cores or editions.
    pub fn lacks_segments_of(&self, span: Span) -> bool {
        self.known(span.stream) >= span.last && !self.retains(span)
    }

    /// Whether the log has had the updates at all these positions, from segments or from editions.
    pub fn meets(&self, needs: &VersionVector) -> bool {
        needs.iter().all(|(stream, n)| self.vector.get(stream) >= n || self.cuts.covered(stream) >= n)
    }

    /// Whether `span`, which depends on `needs`, could be added next.
    pub fn admits(&self, span: Span, needs: &VersionVector) -> bool {
        self.known(span.stream) >= span.first.saturating_sub(1) && self.meets(needs)
    }

    /// Whether another log, which has the vector `theirs`, certainly meets `needs`.
    pub fn peer_meets(&self, theirs: &VersionVector, needs: &VersionVector) -> bool {
        needs.iter().all(|(stream, n)| self.cuts.is_within(theirs, Position { stream, n }))
    }

    /// Whether another log, which has the vector `theirs`, certainly admits `span`.
    pub fn peer_admits(&self, theirs: &VersionVector, span: Span, needs: &VersionVector) -> bool {
        let previous = Position { stream: span.stream, n: span.first.saturating_sub(1) };
        self.cuts.is_within(theirs, previous) && self.peer_meets(theirs, needs)
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::{DeviceId, Writer};

    use super::*;

    fn span(device: u32, first: u32, last: u32) -> Span {
        Span { stream: Stream(Writer { device: DeviceId(device), incarnation: 0 }), first, last }
    }

    fn ends(spans: &[Span]) -> VersionVector {
        spans.iter().map(|span| (span.stream, span.last)).collect()
    }

    #[test]
    fn a_peer_has_a_place_only_through_an_edition_that_covers_it() {
        let (first, second, camp) = (span(1, 1, 10), span(1, 11, 15), span(7, 1, 10));
        for is_followed in [true, false] {
            let mut cuts = Cuts::default();
            cuts.add(first, &VersionVector::default(), &[camp], |_| is_followed);
            cuts.add(second, &VersionVector::default(), &[span(7, 11, 15)], |_| is_followed);
            assert_eq!(cuts.covered(camp.stream), 15);
            assert_eq!(cuts.ends.len(), if is_followed { 2 } else { 1 });
            assert_eq!(cuts.is_within(&ends(&[first]), camp.end()), is_followed);
            assert!(!cuts.is_within(&ends(&[first]), span(7, 11, 11).end()));
            assert!(cuts.is_within(&ends(&[second]), camp.end()));
        }
    }

    #[test]
    fn a_floor_forgets_only_the_oldest_streams_of_other_districts() {
        let (mut floor, count) = (Cuts::default(), MAX_REMEMBERED as u32 + 3);
        (1..=count).for_each(|n| floor.add(span(0, n, n), &VersionVector::default(), &[span(n, 1, 1)], |_| false));
        let mut whole = floor.clone();
        floor.forget_old(&mut whole, &ends(&[span(1, 1, 1)]));
        assert_eq!([1, 2, 3, 4, count].map(|n| whole.covered(span(n, 1, 1).stream)), [1, 0, 0, 1, 1]);
        assert_eq!(floor, whole);
    }

    #[test]
    fn merging_gives_the_frontier_that_adding_the_same_editions_would() {
        let (north, south, east) = (span(1, 1, 1), span(2, 1, 1), span(3, 1, 1));
        let with = |editions: &[(Span, &[Span])]| {
            let mut cuts = Cuts::default();
            editions.iter().for_each(|&(edition, needs)| cuts.add(edition, &ends(needs), &[], |_| false));
            cuts
        };
        let (one, other) = (with(&[(north, &[]), (south, &[north])]), with(&[(north, &[]), (east, &[])]));
        for (mut merged, rest) in [(one.clone(), &other), (other.clone(), &one)] {
            merged.merge(rest);
            assert_eq!(merged, with(&[(north, &[]), (south, &[north]), (east, &[])]));
            assert_eq!(merged.frontier, ends(&[south, east]));
        }
    }
}
