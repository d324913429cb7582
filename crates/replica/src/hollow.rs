//! What a device may still pledge, once it has read summaries that it had no room to keep.
//!
//! A receipt says that an update could be shown from this disk if two others were lost. That is not so of
//! anything that comes after such a hole in the log, until what fell through it is safe elsewhere.

use std::collections::BTreeMap;

use floodline_disk::Table;
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::holdings::{Holdings, Lot};
use crate::rows::Rows;
use crate::vector::{Heads, Span, Stream, Vector};

pub(crate) const KEY: &[u8] = b"hollow";

#[derive(Serialize, Deserialize)]
pub(crate) struct Hollow {
    /// The log's vector before the first hole.
    sound: Vector,
    heads: Heads,
    holes: BTreeMap<Stream, Span>,
}

impl Replica {
    /// `span` is about to be read and not kept.
    pub(crate) fn note_hole(&mut self, span: Span) {
        if !self.is_safe_elsewhere(span, self.me.role) {
            let hollow = self.hollow.get_or_insert_with(|| Hollow {
                sound: self.log.vector().clone(),
                heads: self.log.heads().clone(),
                holes: BTreeMap::new(),
            });
            hollow.holes.entry(span.stream).or_insert(span).last = span.last;
            self.disk.save(Table::State, KEY, hollow);
        }
    }

    pub(crate) fn review_holes(&mut self) {
        let is_safe = |&span: &Span| self.is_safe_elsewhere(span, self.me.role);
        if self.hollow.as_ref().is_some_and(|hollow| hollow.holes.values().all(is_safe)) {
            self.hollow = None;
            self.disk.delete(Table::State, KEY);
            self.give_receipts(self.hold.held().streams().collect());
        }
    }

    /// As much of the log as is on this disk, or safe elsewhere.
    pub(crate) fn sound_vector(&self) -> &Vector {
        self.hollow.as_ref().map_or(self.log.vector(), |hollow| &hollow.sound)
    }

    pub(crate) fn sound_heads(&self) -> &Heads {
        self.hollow.as_ref().map_or(self.log.heads(), |hollow| &hollow.heads)
    }

    /// The part of `held` that a receipt may speak of.
    pub(crate) fn pledgeable(&self, held: Holdings) -> Holdings {
        let Some(Hollow { sound, .. }) = &self.hollow else { return held };
        let cut =
            |lot: Lot| Lot { span: Span { last: lot.span.last.min(sound.get(lot.span.stream)), ..lot.span }, ..lot };
        held.lots().map(cut).filter(|lot| lot.span.first <= lot.span.last).collect()
    }
}
