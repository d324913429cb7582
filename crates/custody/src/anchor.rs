//! What a device that is too full to take bodies says that it has, so that a writer's own copy can count as the third.

use floodline_context::version::{HighWaterMarks, Position, VersionVector};
use floodline_membership::Membership;
use serde::{Deserialize, Serialize};

use crate::holdings::{BodyRange, Holdings};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    /// The part of its log that has no hole in it, by position and by update.
    pub vector: VersionVector,
    pub heads: HighWaterMarks,
    /// The summaries that it has beyond that.
    pub further: Holdings,
    /// Writes whose summaries are on three disks with all their past, as the custodied ones are. They are its own,
    /// unless it is a shelter.
    pub marked: HighWaterMarks,
    /// What it holds whole. Its receipts leave out what comes after a hole, orphans, and writes that it keeps waiting.
    pub held: Holdings,
}

impl Anchor {
    pub fn has_summary(&self, body_range: BodyRange) -> bool {
        self.vector.has(body_range.span) || self.further.covers(body_range)
    }

    pub fn has_summary_at(&self, position: Position) -> bool {
        BodyRange::both(position)
            .into_iter()
            .any(|body_range| self.has_summary(body_range) || self.held.covers(body_range))
    }

    /// A write with no body is whole in its summary, though the device may have had no room even for an empty bundle.
    /// In a divided fleet the summary may be in a core, which lacks its writer's signature, so only `held` counts there.
    pub fn holds(&self, membership: &Membership, has_body: bool, body_range: BodyRange) -> bool {
        self.held.covers(body_range) || (!has_body && !membership.is_divided() && self.has_summary(body_range))
    }
}
