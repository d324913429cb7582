//! The promise on eviction, for the copies that a device only carries. They never count towards a write's holders.

use floodline_api::DeviceId;

use super::Judge;
use crate::history::Part;
use crate::{Clause, Verdict};

impl Judge<'_> {
    pub(super) fn dropped_from_transit(&self, device: DeviceId, rows: &[u32], verdict: &mut Verdict) {
        // With fewer than three shelters, three other devices with room may never exist. The promises state this exception.
        let needed = if self.homes_needed() < 3 { 1 } else { 3 };
        for piece in rows.iter().flat_map(|row| &self.history.rows[*row as usize]) {
            let Some(&number) = self.ledger.by_id.get(&piece.id) else { continue };
            let (here, is_other) = (self.copies.hold(number, device), |holder: &DeviceId| *holder != device);
            // Shelters come first, so the first few holders settle it.
            let (is_still_here, others): (_, Vec<_>) = if piece.part == Part::Summary {
                (here.has_summary(), self.copies.counted_for_summary(number).filter(is_other).take(3).collect())
            } else {
                (here.is_whole(), self.copies.counted(number).filter(is_other).take(3).collect())
            };
            let is_safe = others.len() >= needed && others.iter().any(|&holder| self.is_shelter(holder));
            verdict.expect(Clause::Eviction, is_still_here || is_safe, || {
                let holders = self.names(others.iter().copied());
                self.tell_travels(
                    number,
                    device,
                    format!("drops its {:?} from transit, whose firmest holders are {holders}", piece.part),
                )
            });
        }
    }
}
