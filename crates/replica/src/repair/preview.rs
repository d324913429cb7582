//! Finding out which records damage has set back, on a shelter whose disk takes no writes.
//!
//! Such a shelter cannot take the missing updates into its log, and must not show them from memory, or it would go back
//! at its next restart. So it only notes which records they are to. Once it has looked at all that it may have shown,
//! every other record is at least as new as it was before the damage.

use std::collections::BTreeSet;

use floodline_record::RecordId;

use crate::client::Seen;
use crate::log::{Log, Segment};
use crate::version::{HighWaterMarks, VersionVector};

/// It stops asking once it has noted this many, which take a few megabytes.
const MAX_RECORDS: usize = 100_000;

/// The log as it would be with the segments that have been looked at.
pub(super) struct Preview {
    /// All that the device may have shown.
    past: Seen,
    vector: VersionVector,
    heads: HighWaterMarks,
    /// The records that those segments would change.
    records: BTreeSet<RecordId>,
}

impl Preview {
    pub fn new(log: &Log, past: Seen) -> Self {
        let vector = log.had(&past.base);
        Self { past, vector, heads: log.heads().clone(), records: BTreeSet::new() }
    }

    fn is_complete(&self) -> bool {
        self.past.is_within(&self.heads, |base| self.vector.covers(base))
    }

    /// Whether the log has every update to this record that the device may have shown.
    pub fn spares(&self, record: RecordId) -> bool {
        !self.records.contains(&record) && self.is_complete()
    }

    /// The vector beyond which it needs to look at segments, if it does.
    pub fn next(&self) -> Option<&VersionVector> {
        (!self.is_complete() && self.records.len() < MAX_RECORDS).then_some(&self.vector)
    }

    /// A segment counts only after all that it depends on, and only while there is something left to look for.
    pub fn look_at(&mut self, segment: &Segment, log: &Log) {
        // An edition in the log will do in place of the segments that it covers.
        let mut streams = segment.needs.clone();
        streams.raise(segment.span.stream, segment.span.first);
        self.vector.merge(&log.had(&streams));
        if self.next().is_some_and(|vector| vector.admits(segment.span, &segment.needs)) {
            segment.cut.iter().chain([&segment.span]).for_each(|span| self.vector.raise(span.stream, span.last));
            for update in segment.updates.iter().filter(|update| !log.heads().has(update.id)) {
                self.heads.add(update.id);
                self.records.insert(update.record());
            }
        }
    }
}
