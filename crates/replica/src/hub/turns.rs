//! Which of a write's holders gives it a position, in a divided fleet.
//!
//! A write that waits for its past is copied to keepers, vehicles and shelters, and each position that it gets is sent to
//! the whole province ahead of later news. So one device places it: the hub that its writer is with, or one that the writer
//! has asked to. Every other holder *defers* its copy, and places it only if no log has shown the write when its turn comes.
//! A handful of writes is not worth that wait. See journal/one-position-for-a-write.md.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::Disk;
use floodline_record::{DeviceId, UpdateId};

use crate::Millis;
use crate::context::Context;
use crate::storage::rows::fingerprint;
use crate::waits::Waits;

/// Placing this many writes again costs every link of the province about a kilobyte, which is less than a long wait may.
pub(super) const FEW_WRITES: usize = 64;
/// Time for news to reach another district, and for that district's answer to come back.
pub(super) const ROUND_TRIP: Millis = Millis::hours(48);
/// The least and the most that a holder leaves more than a few. Such a backlog fills passes, and so makes all news slower.
pub(super) const LONG_DEFERRAL: (Millis, Millis) = (Millis::hours(4 * 24), Millis::hours(8 * 24));
/// Deferrals end together at this interval, so that their writes share a segment.
pub(super) const DEFERRALS_END_EVERY: Millis = Millis::hours(6);
/// A vehicle that hears nothing of a hub for this long no longer counts on it. Most camps see a vehicle at least daily.
const SILENT_AFTER: Millis = Millis::hours(24);
/// Bounds the memory of what peers have asked this device to place.
const MAX_ENTRUSTED: usize = 1 << 16;

/// How long this device leaves a backlog to others. One further position is enough, so holders take different turns, and
/// the first one's segment relieves the rest.
pub(super) fn turn_of(device: DeviceId) -> Millis {
    let (least, most) = LONG_DEFERRAL;
    most - Millis(u64::from_le_bytes(fingerprint(&device)) % (most - least).0)
}

/// Who handed a write to this device. A restart forgets it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// Its writer, as a member of this hub.
    Member,
    /// Its writer, which has no hub that can place it.
    StuckWriter,
    /// The hub of a camp, which has given it to this vehicle.
    Hub(DeviceId),
    Holder,
}

impl Source {
    pub fn is_the_writer(self) -> bool {
        matches!(self, Self::Member | Self::StuckWriter)
    }
}

/// This device's copy of a write that it could place.
pub(super) struct HeldWrite {
    pub id: UpdateId,
    pub source: Source,
    /// Its writer is a member of this hub.
    pub is_writer_here: bool,
    /// This device's log has the write already.
    pub is_shown: bool,
}

impl HeldWrite {
    /// A writer hands in a write that the log has only if it knows of no position, or its hub has given up on that one.
    pub fn is_to_be_placed_here(&self) -> bool {
        match self.is_shown {
            true => self.is_writer_here && self.source.is_the_writer(),
            false => self.is_writer_here || self.source == Source::StuckWriter,
        }
    }
}

pub(crate) struct Turns {
    /// When this vehicle last met, or had a segment of, each hub that has given it writes.
    heard: BTreeMap<DeviceId, Millis>,
    /// Since when each deferred write has been left to others.
    deferred_since: Waits<UpdateId>,
    /// The writes that peers have asked this device to place, and that have yet to come.
    entrusted: BTreeSet<UpdateId>,
    /// How many writes this device has placed out of turn, and since when.
    out_of_turn: (usize, Millis),
}

impl Turns {
    pub fn open(disk: &dyn Disk) -> Self {
        Self {
            heard: BTreeMap::new(),
            deferred_since: Waits::open(disk, "turn"),
            entrusted: BTreeSet::new(),
            out_of_turn: (0, Millis(0)),
        }
    }

    /// When it is this device's turn to place a write. That is now or earlier if it is the one to place it.
    pub(super) fn turn_for(&self, copy: HeldWrite, me: DeviceId, cx: &Context) -> Millis {
        let after = |length| self.end_of(copy.id, length, cx);
        match (copy.source, copy.is_shown) {
            _ if copy.is_to_be_placed_here() => cx.now,
            // The hub that had it from its writer is next, since the writer may only be switched off.
            (Source::Member, false) => after(ROUND_TRIP),
            // That camp may have been destroyed, with the writer.
            (Source::Hub(hub), false) => after(turn_of(me)).min(self.heard[&hub] + SILENT_AFTER),
            _ => after(turn_of(me)),
        }
    }

    pub(super) fn note_source(&mut self, source: Source, now: Millis) {
        if let Source::Hub(hub) = source {
            self.heard.insert(hub, now);
        }
    }

    pub fn note_heard(&mut self, device: DeviceId, now: Millis) {
        self.heard.entry(device).and_modify(|heard| *heard = now);
    }

    /// These writes are about to come from a peer that knows of nobody else who could place them.
    pub fn entrust(&mut self, writes: impl IntoIterator<Item = UpdateId>) {
        if self.entrusted.len() > MAX_ENTRUSTED {
            self.entrusted.clear();
        }
        self.entrusted.extend(writes);
    }

    pub(super) fn take_entrusted(&mut self, write: UpdateId) -> bool {
        self.entrusted.remove(&write)
    }

    /// Whether a write may be placed out of turn, as one of a few. `others` are waiting here beside it.
    pub(super) fn admits_one_of_few(&mut self, others: usize, now: Millis) -> bool {
        let (count, since) = &mut self.out_of_turn;
        if *count == 0 || now - *since >= ROUND_TRIP {
            (*count, *since) = (0, now);
        }
        let is_few = *count + others < FEW_WRITES;
        *count += usize::from(is_few);
        is_few
    }

    /// A peer is about to send this many copies. They come one by one, and none of a backlog is one of a few.
    pub fn expect_copies(&mut self, count: usize, now: Millis) {
        if count > FEW_WRITES {
            self.out_of_turn = (FEW_WRITES, now);
        }
    }

    /// When a deferral of this `length` ends. It may have begun before the last restart.
    pub(super) fn end_of(&self, write: UpdateId, length: Millis, cx: &Context) -> Millis {
        let end = cx.now + (length - self.deferred_since.waited(write, cx.elapsed()).min(length));
        end - Millis(end.0 % DEFERRALS_END_EVERY.0)
    }

    /// `writes` are all those with no position, each with whether it is deferred now. After a restart none is at first.
    pub(super) fn note_time(&mut self, cx: &mut Context, writes: impl Iterator<Item = (UpdateId, bool)>) {
        let counted = writes.filter(|&(id, is_deferred)| is_deferred || self.deferred_since.since(id).is_some());
        self.deferred_since.keep_only(cx, Vec::from_iter(counted.map(|(id, _)| id)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_take_different_turns() {
        let turns = BTreeSet::from_iter((1..=8).map(|device| turn_of(DeviceId(device)).0 / DEFERRALS_END_EVERY.0));
        assert!(turns.len() > 4, "{turns:?}");
    }
}
