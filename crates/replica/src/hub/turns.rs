//! Which of a write's holders gives it a position, in a divided fleet.
//!
//! A write that waits for its past is copied to keepers, vehicles and shelters, and each position that it gets is sent to
//! the whole province ahead of later news. So one device places it: the hub that its writer is with, or one that the writer
//! has asked to. Every other holder *defers* its copy, and places it only if no log has shown the write when its turn comes.
//! A handful of writes is not worth that wait. See journal/one-position-for-a-write.md.

use std::collections::BTreeSet;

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
/// Bounds the memory of what peers have asked this device to place.
const MAX_ENTRUSTED: usize = 1 << 16;

/// How long this device leaves a backlog to others. One further position is enough, so holders take different turns, and
/// the first one's segment relieves the rest.
pub(super) fn turn_of(device: DeviceId) -> Millis {
    let (least, most) = LONG_DEFERRAL;
    most - Millis(u64::from_le_bytes(fingerprint(&device)) % (most - least).0)
}

pub(crate) struct Turns {
    /// Since when each deferred write has been left to others.
    deferred_since: Waits<UpdateId>,
    /// The writes that peers have asked this device to place, and that have yet to come.
    entrusted: BTreeSet<UpdateId>,
    /// How many writes this device has placed out of turn, and since when.
    out_of_turn: (usize, Millis),
}

impl Turns {
    pub fn open(disk: &dyn Disk) -> Self {
        Self { deferred_since: Waits::open(disk, "turn"), entrusted: BTreeSet::new(), out_of_turn: (0, Millis(0)) }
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
