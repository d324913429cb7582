//! What the places in a log depend on.

use floodline_disk::{Disk, Table};

use super::{Item, Log, Position, Shelved};
use crate::storage::rows::Rows;
use crate::version::{Heads, Span, Vector};

/// The most items that are read to name the end of a log by its updates.
const MAX_NAMED_ITEMS: usize = 256;

impl Log {
    /// These places and all that they depend on, as far as the slices here show.
    pub fn with_past(&self, mut places: Vector) -> Vector {
        self.walk_past(&mut places).for_each(drop);
        places
    }

    /// The items that these places are in or depend on, the latest first. What each needs is added to `places`.
    pub(super) fn walk_past<'a>(&'a self, places: &'a mut Vector) -> impl Iterator<Item = (Position, &'a Item)> {
        self.items_from(0).rev().filter(|(_, item)| {
            let is_within = places.get(item.span.stream) >= item.span.first;
            if is_within {
                places.merge(&item.needs);
            }
            is_within
        })
    }

    /// As much of the log as is not in these spans, and does not depend on them, as far as the slices here show.
    pub fn without(&self, spans: impl Iterator<Item = Span>) -> Vector {
        let mut rest = self.vector.clone();
        spans.for_each(|span| rest.lower(span.stream, span.first.saturating_sub(1)));
        // A slice that was put back comes after what needs it, so one walk may not do.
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

    /// The updates that the log retains within `places` and beyond `known`.
    pub fn heads_within(&self, disk: &dyn Disk, places: &Vector, known: &Vector) -> Heads {
        let mut heads = Heads::default();
        let items = self.items.iter().filter(|(_, item)| places.has(item.span) && !known.has(item.span));
        items.filter_map(|(&position, _)| heads_at(disk, position)).for_each(|more| heads.merge(&more));
        heads
    }

    /// Older places and the updates of a few writers, which between them imply just the updates that the basis does.
    pub fn split_basis(&self, disk: &dyn Disk, writers: usize) -> (Vector, Heads) {
        let (mut places, mut updates) = (self.basis.clone(), Heads::default());
        for (&position, item) in self.items.iter().rev().take(MAX_NAMED_ITEMS) {
            if places.get(item.span.stream) >= item.new_from {
                let Some(mut more) = heads_at(disk, position) else { break };
                more.merge(&updates);
                if more.len() > writers {
                    break;
                }
                updates = more;
                places.lower(item.span.stream, item.new_from - 1);
                places.merge(&item.needs);
            }
        }
        places.retain(|_, n| n > 0);
        (places, updates)
    }
}

fn heads_at(disk: &dyn Disk, position: Position) -> Option<Heads> {
    disk.load::<Shelved>(Table::Shelf, &position.to_be_bytes()).map(|shelved| shelved.heads)
}
