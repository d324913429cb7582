//! What the positions in a log depend on.

use floodline_context::rows::Rows;
use floodline_context::version::{HighWaterMarks, Span, VersionVector};
use floodline_disk::{Disk, Table};

use super::{Item, ItemRow, Log, Offset};

/// The most items that are read to name the end of a log by its updates.
const MAX_NAMED_ITEMS: usize = 256;

impl Log {
    /// The items that these positions are in or depend on, the latest first. What each needs is added to `positions`.
    pub(super) fn walk_past<'a>(
        &'a self,
        positions: &'a mut VersionVector,
    ) -> impl Iterator<Item = (Offset, &'a Item)> {
        self.items_from(0).rev().filter(|(_, item)| {
            let is_within = positions.get(item.span.stream) >= item.span.first;
            if is_within {
                positions.merge(&item.needs);
            }
            is_within
        })
    }

    /// As much of the log as is not in these spans, and does not depend on them, as far as the segments here show.
    pub fn without(&self, spans: impl Iterator<Item = Span>) -> VersionVector {
        let mut rest = self.vector.clone();
        spans.for_each(|span| rest.lower(span.stream, span.first.saturating_sub(1)));
        // A segment that was put back comes after what needs it, so one walk may not do.
        loop {
            let before = rest.total();
            for item in self.items.values() {
                if !self.peer_meets(&rest, &item.needs) {
                    rest.lower(item.span.stream, item.span.first.saturating_sub(1));
                }
            }
            if rest.total() == before {
                return rest;
            }
        }
    }

    /// The updates that the log retains within `positions` and beyond `known`.
    pub fn heads_within(&self, disk: &dyn Disk, positions: &VersionVector, known: &VersionVector) -> HighWaterMarks {
        let mut heads = HighWaterMarks::default();
        let items = self.items.iter().filter(|(_, item)| positions.has(item.span) && !known.has(item.span));
        items.filter_map(|(&offset, _)| heads_at(disk, offset)).for_each(|more| heads.merge(&more));
        heads
    }

    /// Older positions and the updates of a few writers, which between them imply just the updates that the basis does.
    pub fn split_basis(&self, disk: &dyn Disk, writers: usize) -> (VersionVector, HighWaterMarks) {
        let (mut positions, mut updates) = (self.basis.clone(), HighWaterMarks::default());
        for (&offset, item) in self.items.iter().rev().take(MAX_NAMED_ITEMS) {
            if positions.get(item.span.stream) >= item.new_from {
                let Some(mut more) = heads_at(disk, offset) else { break };
                more.merge(&updates);
                if more.len() > writers {
                    break;
                }
                updates = more;
                positions.lower(item.span.stream, item.new_from - 1);
                positions.merge(&item.needs);
            }
        }
        positions.retain(|_, n| n > 0);
        (positions, updates)
    }
}

fn heads_at(disk: &dyn Disk, offset: Offset) -> Option<HighWaterMarks> {
    disk.load::<ItemRow>(Table::Items, &offset.to_be_bytes()).map(|item_row| item_row.heads)
}
