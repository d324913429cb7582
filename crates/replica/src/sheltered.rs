//! The summaries that three shelters are known to have, whatever has become of their bodies.
//!
//! In an overloaded valley bodies are days behind summaries, and a handheld that kept each slice until its bodies
//! were safe would fill up with other camps' slices. But a shelter that pledges a place has all that the place
//! depends on, and what it places itself depends on all that it has. So its receipt speaks for nearly its whole log.

use std::collections::BTreeMap;

use floodline_disk::Table;
use floodline_fleet::Role;

use crate::Replica;
use crate::custody::COPIES;
use crate::log::{Item, Position};
use crate::roll::Site;
use crate::vector::{Span, Vector};

impl Replica {
    /// The oldest slices that may go, so as to leave about `keep` bytes of them.
    pub(crate) fn spare_slices(&mut self, keep: u64) -> Vec<Position> {
        self.find_sheltered();
        let (mut spare, mut left) = (Vec::new(), self.cx.disk.bytes(Table::Slices));
        for (position, &Item { span, sealed, bytes, .. }) in self.log.items_from(0) {
            if left <= keep || !sealed {
                break;
            }
            // A body that is held here is no use without its summary.
            let is_sheltered = self.is_sheltered(span);
            if (is_sheltered && !self.hold.has_any_of(span)) || self.is_safe_elsewhere(span, self.me.role) {
                spare.push(position);
                left = left.saturating_sub(bytes.into());
            } else if !is_sheltered && !self.log.floor().has(span) {
                break;
            }
        }
        spare
    }

    /// It takes a walk through the log for each site, so it is worked out only when it is needed.
    pub(crate) fn find_sheltered(&mut self) {
        if self.sheltered.is_some() {
            return;
        }
        let mut pledged = BTreeMap::<Site, Vector>::new();
        for (&device, holdings) in self.board.holdings().iter().filter(|&(&device, _)| !self.roll.is_lost(device)) {
            if let Some(shelter) = self.roll.get(device).filter(|holder| holder.role == Role::Shelter) {
                pledged.entry(self.roll.site_of(shelter)).or_default().merge(&holdings.ends());
            }
        }
        let logs: Vec<_> = pledged.into_values().map(|places| self.log.with_past(places)).collect();
        self.sheltered = Some(self.log.vector().reached_by(COPIES, &logs));
    }

    /// As far as `find_sheltered` found, if no notice has come since.
    pub(crate) fn is_sheltered(&self, span: Span) -> bool {
        self.sheltered.as_ref().is_some_and(|sheltered| sheltered.has(span))
    }
}
