//! The promise on eviction, for the copies that no receipt speaks of: second copies, fetched texts, and whatever is in
//! transit, on a disk or in memory. They never count towards a mark.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::DeviceId;
use floodline_replica::audit::CopyKind;

use super::Judge;
use super::copies::Hold;
use super::ledger::WriteNo;
use crate::history::{Part, Piece};
use crate::{Clause, Verdict};

/// A row, the device that has it, and how.
type Held = (u32, DeviceId, CopyKind);

#[derive(Default)]
pub struct Carried {
    /// Each says whether it went with a lost disk.
    copies: BTreeMap<Held, bool>,
    /// Those that were dropped since every disk was last known.
    dropped: Vec<Held>,
}

impl Carried {
    pub fn change(&mut self, device: DeviceId, kind: CopyKind, gained: &[u32], dropped: &[u32]) {
        let dropped = dropped.iter().map(|&row| (row, device, kind));
        for copy in Vec::from_iter(dropped.filter(|copy| self.copies.get(copy) == Some(&false))) {
            self.copies.remove(&copy);
            self.dropped.push(copy);
        }
        self.copies.extend(gained.iter().map(|&row| ((row, device, kind), false)));
    }

    pub fn lose_disk(&mut self, device: DeviceId) {
        self.copies.iter_mut().filter(|((_, holder, _), _)| *holder == device).for_each(|(_, is_lost)| *is_lost = true);
    }

    fn of_row(&self, row: u32) -> impl Iterator<Item = (DeviceId, CopyKind, bool)> {
        let from = self.copies.range((row, DeviceId(0), CopyKind::ALL[0])..);
        from.take_while(move |((it, ..), _)| *it == row).map(|(&(_, device, kind), &is_lost)| (device, kind, is_lost))
    }
}

impl Judge<'_> {
    /// The devices that carry the write with its signature and its past, and so could have it placed.
    pub(super) fn carriers(&self, number: WriteNo) -> impl Iterator<Item = (DeviceId, Hold)> {
        self.copies.rows_of(number).flat_map(|(row, hold)| {
            self.carried.of_row(row).filter_map(move |(device, kind, is_lost)| {
                (!is_lost && matches!(kind, CopyKind::SecondCopy | CopyKind::WriteInTransit)).then_some((device, hold))
            })
        })
    }

    /// Those that keep a whole second copy, or would but for the loss of their disk.
    pub(super) fn second_holders(&self, number: WriteNo) -> impl Iterator<Item = DeviceId> {
        let whole = self.copies.rows_of(number).filter(|(_, hold)| hold.is_whole());
        let copies = whole.flat_map(|(row, _)| self.carried.of_row(row));
        copies.filter(|&(_, kind, _)| kind == CopyKind::SecondCopy).map(|(device, ..)| device)
    }

    /// Call it only when every disk is known.
    pub(super) fn check_carried_drops(&mut self, verdict: &mut Verdict) {
        for (row, device, kind) in std::mem::take(&mut self.carried.dropped) {
            for piece in &self.history.rows[row as usize] {
                if let Some(&number) = self.ledger.by_id.get(&piece.id) {
                    self.check_carried_drop(number, piece, (device, kind), verdict);
                }
            }
        }
    }

    fn check_carried_drop(
        &self,
        number: WriteNo,
        piece @ &Piece { part, in_edition, .. }: &Piece,
        (device, kind): (DeviceId, CopyKind),
        verdict: &mut Verdict,
    ) {
        // An edition never holds a write whole, even one with no body, since it lacks the writer's signature.
        let part = if in_edition { Part::Summary } else { part };
        let suffices = |hold: Hold| match part {
            Part::Summary if in_edition => hold.has_summary(),
            Part::Summary => hold.has_signed_summary(),
            _ => hold.is_whole(),
        };
        // A segment in transit that is stored again, as when it gains a text, is another row of the same kind.
        let is_stored_again =
            |(row, hold)| suffices(hold) && self.carried.copies.get(&(row, device, kind)) == Some(&false);
        let is_still_here = suffices(self.copies.hold(number, device))
            || self.copies.rows_of(number).any(is_stored_again)
            || self.carriers(number).any(|(carrier, hold)| carrier == device && suffices(hold));
        let is_other = |holder: &DeviceId| *holder != device;
        // Shelters come first, so the first few holders settle it.
        let mut others: BTreeSet<_> = if in_edition {
            self.copies.counted_for_summary(number).filter(is_other).take(3).collect()
        } else if part == Part::Summary {
            self.copies.counted_for_signed_summary(number).filter(is_other).take(3).collect()
        } else {
            self.copies.counted(number).filter(is_other).take(3).collect()
        };
        // A second copy never counts on a copy in transit, so the two cannot both go.
        others.extend(self.second_holders(number).filter(|it| kind == CopyKind::WriteInTransit && is_other(it)));
        let needed = self.history.device_ids().filter(|it| is_other(it) && !self.is_ruled_out(*it)).take(3).count();
        let is_safe = match kind {
            // Elsewhere it is a cached copy, like a record that a phone has read.
            CopyKind::Text => !self.is_shelter(device) || self.may_destroy(piece),
            _ => others.len() >= needed && others.iter().any(|&holder| self.is_shelter(holder)),
        };
        verdict.expect(Clause::Eviction, is_still_here || is_safe, || {
            let holders = self.names(others.iter().copied());
            self.tell_travels(number, device, format!("has dropped its {part:?}, whose firmest holders are {holders}"))
        });
    }
}
