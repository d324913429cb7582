//! The segments that thin links have brought since the last seal, and when the next seal is due.
//!
//! A camp's segment ends wherever its hub's log gained another camp's segment. If segments entered the log as they trickled in,
//! each camp's would be cut into fragments, and every fragment would cut the others' again. So they are passed on at
//! once, but enter the log together, when it is sealed anyway. They are only in memory until then, and the sender has not
//! been told that they are on disk. A segment that bears on a mark of "do not disclose" does not wait.

use floodline_disk::Disk;

use crate::Millis;
use crate::log::Log;
use crate::log::indexed::IndexedLog;
use crate::version::{Span, VersionVector};

/// A shelter that has been quiet may seal this many times in a row, so that an occasional sighting leaves at once.
const BURST_SEALS: u64 = 4;
/// Bounds the memory that the batch takes, and the time that adding it to the log does.
const MAX_BYTES: usize = 1 << 20;

/// How often a hub seals for the sake of a link that stays up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SealPace {
    pub interval: Millis,
    /// How far its seals may run ahead of one for each interval.
    pub credit: Millis,
}

impl SealPace {
    pub fn with_burst(interval: Millis) -> Self {
        Self { interval, credit: Millis(interval.0 * (BURST_SEALS - 1)) }
    }
}

struct Arrived {
    span: Span,
    needs: VersionVector,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Batch {
    /// Verified, and in an order in which the log admits them.
    segments: Vec<Arrived>,
    ends: VersionVector,
    bytes: usize,
    /// When the seals so far will have been paid for, at one for each interval.
    seals_paid_at: Millis,
    /// The log has a loose entry that bears on a mark, which no pace may hold back.
    is_urgent: bool,
}

impl Batch {
    pub fn open(disk: &dyn Disk, log: &IndexedLog) -> Self {
        let mut is_urgent = false;
        for span in log.loose_spans() {
            log.visit(disk, span, |_, update| is_urgent |= log.index().bears_on_marks(update));
        }
        Self { is_urgent, ..Self::default() }
    }

    /// The log has gained a loose entry that bears on a mark.
    pub fn note_mark(&mut self) {
        self.is_urgent = true;
    }

    /// Returns whether the segment is new, and follows from the log and the batch.
    pub fn add(&mut self, log: &Log, span: Span, needs: &VersionVector, bytes: &[u8]) -> bool {
        let mut known = log.vector().clone();
        known.merge(&self.ends);
        let is_next = !known.has(span) && log.peer_admits(&known, span, needs);
        if is_next {
            self.ends.raise(span.stream, span.last);
            self.bytes += bytes.len();
            self.segments.push(Arrived { span, needs: needs.clone(), bytes: bytes.to_vec() });
        }
        is_next
    }

    /// The first segment that a peer with this vector lacks and can take.
    pub fn next_for(&self, log: &Log, theirs: &VersionVector) -> Option<(Span, &[u8])> {
        let next = self.segments.iter().find(|it| !theirs.has(it.span) && log.peer_admits(theirs, it.span, &it.needs));
        next.map(|it| (it.span, &it.bytes[..]))
    }

    pub fn take(&mut self) -> Vec<Vec<u8>> {
        (self.ends, self.bytes, self.is_urgent) = Default::default();
        self.segments.drain(..).map(|it| it.bytes).collect()
    }

    pub fn note_seal(&mut self, now: Millis, pace: SealPace) {
        self.seals_paid_at = self.seals_paid_at.clamp(now, now + pace.credit) + pace.interval;
    }

    /// The earliest time for the next seal.
    pub fn next_seal(&self, pace: SealPace) -> Millis {
        if self.is_urgent || self.bytes > MAX_BYTES { Millis(0) } else { self.seals_paid_at - pace.credit }
    }
}
