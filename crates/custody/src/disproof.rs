//! Proof, which a carrier can check for itself, that a bundle is a copy of nothing.

use std::collections::BTreeMap;

use floodline_context::rows::decode;
use floodline_disk::{Disk, Table};
use floodline_log::{Log, Segment};
use floodline_membership::Membership;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::bundle::Bundle;
use crate::holdings::{BodyRange, Lane};

/// An honest bundle is within one segment, or a few if the camp's keepers sealed it otherwise.
const MAX_SEGMENTS: usize = 8;

/// The segments that a bundle does not match.
#[derive(Debug, Serialize, Deserialize)]
pub struct Disproof {
    pub range: BodyRange,
    pub segments: Vec<ByteBuf>,
}

impl Disproof {
    pub fn of(disk: &dyn Disk, log: &Log, range: BodyRange) -> Self {
        let segments = log.segments_in(range.span).filter_map(|(at, _)| disk.get(Table::Segments, &at.to_be_bytes()));
        Self { range, segments: segments.take(MAX_SEGMENTS).map(ByteBuf::from).collect() }
    }

    /// Whether its segments are genuine, have every position of the range, and announce other bodies than these.
    pub fn disproves(&self, membership: &Membership, bundle: &[u8]) -> bool {
        let (BodyRange { lane, span }, mut announced) = (self.range, BTreeMap::new());
        let segments = self.segments.iter().take(MAX_SEGMENTS).filter_map(|it| Segment::verify(it, membership).ok());
        for segment in segments.filter(|it| it.span.stream == span.stream && it.cut.is_empty()) {
            membership.erasures.condemned.note(segment.updates.iter().map(|update| &**update));
            for (n, update) in segment.entries().filter(|(n, _)| (span.first..=span.last).contains(n)) {
                announced.insert(n, update.body.filter(|_| lane.carries(update)).map(|digest| (n, update.id, digest)));
            }
        }
        let is_whole = span.last.checked_sub(span.first).is_some_and(|gap| announced.len() == gap as usize + 1);
        let is_true = |bundle: Bundle| bundle.verify(membership, announced.into_values().flatten().collect()).is_ok();
        // Remains are never pinned, and the other history of a forked stream may have this bundle.
        is_whole
            && lane != Lane::Remains
            && !membership.forked.contains(&span.stream)
            && !decode(bundle).is_some_and(is_true)
    }
}
