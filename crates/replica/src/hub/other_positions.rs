//! How long a hub of a divided fleet leaves a write at a position that was given elsewhere.
//!
//! A phone that changes camps awaits marks for positions of which its new hub has no receipts. The writes are nearly always
//! on their way to three shelters, and a second position for each would go to the whole province ahead of later news. So the
//! hub sends for the receipts, and asks for the writes only when those have had time to come.
//! See journal/one-position-for-a-write.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodline_disk::Disk;

use super::turns::{FEW_WRITES, LONG_DEFERRAL, ROUND_TRIP};
use crate::Millis;
use crate::context::Context;
use crate::custody::Standing;
use crate::custody::holdings::{BodyRange, Lane};
use crate::version::Position;
use crate::waits::{Elapsed, Waits};

/// A write whose position has no receipts here that would make it safe.
pub(super) struct Unproved {
    pub position: Position,
    pub lane: Lane,
    /// What its writer has been told, if it is the writer that awaits it.
    pub standing: Option<Standing>,
    /// This device's log has its summary.
    pub is_shown: bool,
}

impl Unproved {
    /// How long it is left at its position. `turn` is this device's turn among the holders of a backlog.
    fn patience(&self, is_one_of_few: bool, turn: Millis) -> Millis {
        match (self.standing, self.is_shown) {
            // It may be news here, and on no shelter anywhere.
            (Some(Standing::Saved), false) => Millis(0),
            (Some(Standing::Saved), _) | (_, false) if is_one_of_few => Millis(0),
            (None, true) if is_one_of_few => ROUND_TRIP,
            // Its writer's later writes cannot be shown meanwhile.
            (Some(_), false) => ROUND_TRIP,
            (Some(_), true) => LONG_DEFERRAL.0,
            (None, _) => turn,
        }
    }
}

pub(crate) struct OtherPositions {
    unproved_since: Waits<Position>,
    /// When the first of those that the last roundup left is due to be asked for.
    next_due: Option<(Elapsed, Millis)>,
}

impl OtherPositions {
    pub fn open(disk: &dyn Disk) -> Self {
        Self { unproved_since: Waits::open(disk, "other positions"), next_due: None }
    }

    /// Whether a roundup should look at the writes that are being left.
    pub fn is_due(&self, cx: &Context) -> bool {
        self.next_due.is_some_and(|(since, left)| cx.elapsed() - since >= left)
    }

    /// Returns those of these writes that are still left at their positions.
    pub(super) fn review<K>(
        &mut self,
        cx: &mut Context,
        turn: Millis,
        writes: Vec<(K, Unproved)>,
    ) -> Vec<(K, Unproved)> {
        let (is_few, now) = (writes.len() <= FEW_WRITES, cx.elapsed());
        self.unproved_since.include(cx, writes.iter().map(|(_, it)| it.position));
        let time_left = |write: &Unproved| {
            let patience = write.patience(is_few, turn);
            patience - self.unproved_since.waited(write.position, now).min(patience)
        };
        let left = Vec::from_iter(writes.into_iter().filter(|(_, it)| time_left(it) > Millis(0)));
        self.next_due = left.iter().map(|(_, it)| time_left(it)).min().map(|left| (now, left));
        left
    }
}

/// One position of each stream, for which to send for receipts, with the streams that have the most writes first. The answer
/// is whole volumes of receipts, and those that cover a stream's last write cover most of its earlier ones.
pub(super) fn samples<'a>(writes: impl Iterator<Item = &'a Unproved>) -> Vec<BodyRange> {
    let mut streams = BTreeMap::new();
    for write in writes {
        // Bundles of creates are the larger, and so the last to reach their shelters.
        let rank = (write.lane == Lane::Creates, write.position, write.lane);
        let (count, last) = streams.entry(write.position.stream).or_insert((0usize, rank));
        (*count, *last) = (*count + 1, rank.max(*last));
    }
    let mut streams = Vec::from_iter(streams.into_values());
    streams.sort_by_key(|&(count, _)| Reverse(count.ilog2()));
    streams.into_iter().map(|(_, (_, position, lane))| BodyRange { lane, span: position.into() }).collect()
}
