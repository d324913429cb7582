//! The summaries that three shelters are known to have, whatever has become of their bodies.
//!
//! In an overloaded valley bodies are days behind summaries, and a handheld that kept each segment until its bodies
//! were safe would fill up with other camps' segments. But a shelter that pledges a position has all that the position
//! depends on, and what it places itself depends on all that it has. So its receipt speaks for nearly its whole log.

use std::collections::BTreeMap;

use floodline_fleet::Role;

use crate::bodies::BodyStore;
use crate::custody::COPIES;
use crate::gossip::state::GossipState;
use crate::log::indexed::IndexedLog;
use crate::log::{Item, Offset};
use crate::membership::{Membership, Site};
use crate::version::{Span, VersionVector};

/// The positions that shelters at three sites have, with all their past. It is empty until `find` has worked that out.
#[derive(Default)]
pub(crate) struct Sheltered(Option<VersionVector>);

impl Sheltered {
    /// A notice has come that may change the answer.
    pub fn forget(&mut self) {
        self.0 = None;
    }

    /// It takes a walk through the log for each site, so it is worked out only when it is needed.
    pub(crate) fn find(&mut self, gossip: &GossipState, membership: &Membership, log: &IndexedLog) {
        if self.0.is_some() {
            return;
        }
        let mut pledged = BTreeMap::<Site, VersionVector>::new();
        for (&device, holdings) in gossip.holdings().iter().filter(|&(&device, _)| !membership.is_lost(device)) {
            if let Some(shelter) = membership.get(device).filter(|holder| holder.role == Role::Shelter) {
                pledged.entry(membership.site_of(shelter)).or_default().merge(&holdings.ends());
            }
        }
        let logs: Vec<_> = pledged.into_values().map(|positions| log.with_past(positions)).collect();
        self.0 = Some(log.vector().reached_by(COPIES, &logs));
    }

    /// As far as `find` found, if no notice has come since.
    pub(crate) fn has(&self, span: Span) -> bool {
        self.0.as_ref().is_some_and(|sheltered| sheltered.has(span))
    }

    /// The oldest segments that may go, so as to free about `excess` bytes.
    pub(crate) fn spare_segments(
        &mut self,
        role: Role,
        membership: &Membership,
        gossip: &GossipState,
        log: &IndexedLog,
        body_store: &BodyStore,
        mut excess: u64,
    ) -> Vec<Offset> {
        self.find(gossip, membership, log);
        let mut spare = Vec::new();
        // Receipts speak of an edition only through the segments that depend on it, and a border carrier or a quiet district
        // has none. So an edition may go, unless a later segment that is not yet safe depends on it.
        let cuts = log.cuts();
        let is_published = |span: Span| cuts.is_of_editions(span.stream) || cuts.covered(span.stream) >= span.last;
        let is_exposed = |span| !is_published(span) && !self.has(span);
        let last_exposed = log.items_from(0).rfind(|(_, item)| is_exposed(item.span)).map(|(offset, _)| offset);
        for (offset, &Item { span, sealed, bytes, .. }) in log.items_from(0) {
            if excess == 0 || !sealed {
                break;
            }
            // A body that is held here is no use without its summary.
            let is_spare_edition = Some(offset) > last_exposed && cuts.is_of_editions(span.stream);
            let is_sheltered = self.has(span) || is_spare_edition;
            if (is_sheltered && !body_store.has_any_of(span)) || gossip.is_safe_elsewhere(membership, span, role) {
                spare.push(offset);
                excess = excess.saturating_sub(bytes.into());
            } else if !is_sheltered && !log.floor().has(span) && cuts.covered(span.stream) < span.last {
                // A published segment stays without holding up the rest. No receipt comes from a former district.
                break;
            }
        }
        spare
    }
}
