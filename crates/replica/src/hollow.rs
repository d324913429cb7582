//! The holes in a log: slices that a device read, and had no room to keep.
//!
//! A receipt says that an update could be shown from this disk if two others were lost. That is not so of
//! anything that comes after a hole, until what fell through it is safe elsewhere, or is fetched again.

use std::collections::BTreeMap;

use floodline_disk::Table;
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::holdings::{Holdings, Lot};
use crate::log::{Position, Slice};
use crate::room::{Room, Use};
use crate::rows::Rows;
use crate::vector::{Heads, Span, Vector};

pub(crate) const KEY: &[u8] = b"hollow";

#[derive(Serialize, Deserialize)]
pub(crate) struct Hollow {
    /// What the log had before the first hole.
    sound: Vector,
    heads: Heads,
    holes: BTreeMap<Position, Span>,
}

impl Hollow {
    /// The log must keep clear of the positions before this.
    pub fn end(&self) -> Position {
        self.holes.last_key_value().map_or(0, |(position, _)| position + 1)
    }
}

impl Replica {
    /// `span` is about to be read and not kept.
    pub(crate) fn note_hole(&mut self, span: Span) {
        if !self.is_safe_elsewhere(span, self.me.role) {
            let (sound, heads) = (self.log.vector(), self.log.heads());
            let hollow = self.hollow.get_or_insert_with(|| Hollow {
                sound: sound.clone(),
                heads: heads.clone(),
                holes: BTreeMap::new(),
            });
            hollow.holes.insert(self.log.next_position(), span);
            self.disk.save(Table::State, KEY, hollow);
        }
    }

    pub(crate) fn holes(&self) -> impl Iterator<Item = Span> + '_ {
        self.hollow.iter().flat_map(|hollow| hollow.holes.values().copied())
    }

    pub(crate) fn review_holes(&mut self) {
        let Some(mut hollow) = self.hollow.take() else { return };
        let holes = hollow.holes.len();
        hollow.holes.retain(|_, &mut span| !self.log.retains(span) && !self.is_safe_elsewhere(span, self.me.role));
        if hollow.holes.is_empty() {
            self.disk.delete(Table::State, KEY);
            self.give_receipts(self.hold.held().streams().collect());
            return self.publish_holdings();
        }
        if hollow.holes.len() < holes {
            self.disk.save(Table::State, KEY, &hollow);
        }
        self.hollow = Some(hollow);
    }

    /// What to tell a peer that the log has. With room again, and few shelters to leave them to, it asks for its holes.
    pub(crate) fn vector_to_follow_from(&self) -> Vector {
        let mut vector = self.log.vector().clone();
        if self.room == Room::Ample && self.roll.has_few_shelters() {
            self.holes().for_each(|hole| vector.lower(hole.stream, hole.first.saturating_sub(1)));
        }
        vector
    }

    /// Keeps a slice that the log has had before, if it fell through a hole then. Returns whether it did.
    pub(crate) fn fill_hole(&mut self, slice: &Slice, bytes: &[u8]) -> bool {
        let mut holes = self.hollow.iter().flat_map(|hollow| &hollow.holes);
        let hole = holes.find(|(_, hole)| **hole == slice.span).map(|(&position, _)| position);
        let Some(position) = hole.filter(|_| self.has_room(Use::Summaries, bytes.len() as u64)) else { return false };
        self.log.put_back(&mut *self.disk, position, slice, bytes);
        self.review_holes();
        true
    }

    /// As much of the log as is on this disk, or safe elsewhere.
    pub(crate) fn sound_vector(&self) -> &Vector {
        self.hollow.as_ref().map_or(self.log.vector(), |hollow| &hollow.sound)
    }

    pub(crate) fn sound_heads(&self) -> &Heads {
        self.hollow.as_ref().map_or(self.log.heads(), |hollow| &hollow.heads)
    }

    /// The part of `held` that a receipt may speak of: the summaries are here too, and so is their past.
    pub(crate) fn pledgeable(&self, held: &Holdings) -> Holdings {
        let sound = self.sound_vector();
        let cut = |span: Span| Span { last: span.last.min(sound.get(span.stream)), ..span };
        self.whole(held)
            .lots()
            .map(|lot| Lot { span: cut(lot.span), ..lot })
            .filter(|lot| lot.span.first <= lot.span.last)
            .collect()
    }

    /// A small device may keep a parcel after it has let go of the slice.
    pub(crate) fn whole(&self, held: &Holdings) -> Holdings {
        held.lots().flat_map(|lot| self.log.retained(lot.span).map(move |span| Lot { span, ..lot })).collect()
    }
}
