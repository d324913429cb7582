//! Finding out which records damage has set back, on a shelter whose disk takes no writes.
//!
//! Such a shelter cannot take the missing updates into its log, and must not show them from memory, or it would go back
//! at its next restart. So it only notes which records they are to. Once it has looked at all that it may have shown,
//! every other record is at least as new as it was before the damage.

use std::collections::BTreeSet;

use floodline_record::RecordId;

use crate::Replica;
use crate::client::Seen;
use crate::log::Slice;
use crate::vector::{Heads, Vector};

/// It stops asking once it has noted this many, which take a few megabytes.
const MAX_RECORDS: usize = 100_000;

/// The log as it would be with the slices that have been looked at.
pub(crate) struct Preview {
    vector: Vector,
    heads: Heads,
    /// The records that those slices would change.
    records: BTreeSet<RecordId>,
}

impl Preview {
    fn has(&self, past: &Seen) -> bool {
        past.is_within(&self.heads, |base| self.vector.covers(base))
    }

    /// Whether the log has every update to this record that is in `past`.
    pub(super) fn spares(&self, record: RecordId, past: &Seen) -> bool {
        !self.records.contains(&record) && self.has(past)
    }
}

impl Replica {
    /// The vector beyond which it needs to look at slices, if it does.
    pub(crate) fn preview_from(&mut self) -> Option<Vector> {
        let past = self.past_to_restore().filter(|_| self.is_read_only && !self.has_pocket())?.clone();
        let preview = self.preview.get_or_insert_with(|| Preview {
            vector: self.log.vector().clone(),
            heads: self.log.heads().clone(),
            records: BTreeSet::new(),
        });
        (!preview.has(&past) && preview.records.len() < MAX_RECORDS).then(|| preview.vector.clone())
    }

    /// A slice counts only after all that it depends on, and only while there is something left to look for.
    pub(crate) fn look_at(&mut self, slice: &Slice) {
        let is_next = self.preview_from().is_some_and(|vector| vector.admits(slice.span, &slice.needs));
        let Some(preview) = self.preview.as_mut().filter(|_| is_next) else { return };
        preview.vector.raise(slice.span.stream, slice.span.last);
        for update in slice.updates.iter().filter(|update| !self.log.heads().has(update.id)) {
            preview.heads.add(update.id);
            preview.records.insert(update.record());
        }
    }
}
