//! What a device tells the fleet about the writes that it stamped while its clock was disputed.

use floodline_api::CLOCKS_AGREE_WITHIN_S;
use serde::{Deserialize, Serialize};

const MAX_SPANS: usize = 8;
/// The end of a span while the dispute lasts.
const OPEN: u32 = u32::MAX;

/// Writes are named by their numbers, since a wrong clock's stamps can overlap those of a right one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Span {
    first: u32,
    last: u32,
    seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockDoubts(Vec<Span>);

impl ClockDoubts {
    /// By how many seconds the stamp of the write with this number may be out, either way.
    pub fn of_write(&self, seq: u32) -> Option<u64> {
        self.0.iter().filter(|span| (span.first..=span.last).contains(&seq)).map(|span| span.seconds).max()
    }

    /// Has every doubt of both. Past `MAX_SPANS`, the oldest spans are joined, which can only widen a doubt.
    pub fn with(&self, other: &Self) -> Self {
        let mut spans = [&self.0[..], &other.0].concat();
        spans.sort();
        spans.dedup();
        while spans.len() > MAX_SPANS {
            let (oldest, next) = (spans.remove(0), spans[0]);
            spans[0] = Span { last: oldest.last.max(next.last), seconds: oldest.seconds.max(next.seconds), ..oldest };
        }
        Self(spans)
    }

    /// Doubts every write from `first` on. Nothing if they are doubted by about as much already.
    pub(super) fn raised_from(&self, first: u32, seconds: u64) -> Option<Self> {
        let slack = CLOCKS_AGREE_WITHIN_S as u64 / 2;
        let covers = |span: &Span| span.first <= first && span.last == OPEN && span.seconds >= seconds - slack;
        (!self.0.iter().any(covers)).then(|| self.with(&Self(vec![Span { first, last: OPEN, seconds }])))
    }

    /// Doubts no write after `last`. Nothing if no span is open.
    pub(super) fn ended_at(&self, last: u32) -> Option<Self> {
        let end = |&span: &Span| {
            if span.last == OPEN { Span { last: last.max(span.first).min(OPEN - 1), ..span } } else { span }
        };
        self.0.iter().any(|span| span.last == OPEN).then(|| Self(self.0.iter().map(end).collect()))
    }
}
