//! The promise on eviction, for the copies that a device only carries. They never count towards a write's holders.

use floodline_api::DeviceId;

use super::Judge;
use super::holders::Hold;
use crate::history::Part;
use crate::{Clause, Verdict};

impl Judge<'_> {
    pub(super) fn dropped_from_transit(&self, device: DeviceId, rows: &[u32], verdict: &mut Verdict) {
        // With fewer than three shelters, three other devices with room may never exist. The promises state this exception.
        let needed = if self.homes_needed() < 3 { 1 } else { 3 };
        for piece in rows.iter().flat_map(|row| &self.history.rows[*row as usize]) {
            let Some(&number) = self.ledger.by_id.get(&piece.id) else { continue };
            let has_it = |hold: &Hold| if piece.part == Part::Summary { hold.has_summary() } else { hold.is_whole() };
            let had_it = |hold: &Hold| if piece.part == Part::Summary { hold.lost_summary } else { hold.lost };
            let holds = &self.holders.holds[number];
            let is_still_here = holds.iter().any(|hold| hold.device == device && has_it(hold));
            let others = holds.iter().filter(|hold| hold.device != device && (has_it(hold) || had_it(hold)));
            let others: Vec<_> = others.map(|hold| hold.device).collect();
            let is_safe = others.len() >= needed && others.iter().any(|&holder| self.is_shelter(holder));
            verdict.expect(Clause::Eviction, is_still_here || is_safe, || {
                let holders = self.names(others.iter().copied());
                self.tell_travels(
                    number,
                    device,
                    format!("drops its {:?} from transit, which only {holders} have", piece.part),
                )
            });
        }
    }
}
