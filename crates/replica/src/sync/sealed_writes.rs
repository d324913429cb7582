//! Reading whole writes back out of segments, for a peer that cannot take those segments yet.

use floodline_disk::Disk;

use crate::bodies::BodyStore;
use crate::custody::sheltered::Sheltered;
use crate::gossip::state::GossipState;
use crate::log::indexed::IndexedLog;
use crate::log::write_proofs::{self, Pasts};
use crate::membership::Membership;
use crate::repair::Orphans;
use crate::version::Span;

pub(crate) struct SealedWrites<'a> {
    pub disk: &'a dyn Disk,
    pub log: &'a IndexedLog,
    pub membership: &'a Membership,
    pub gossip: &'a GossipState,
    pub sheltered: &'a Sheltered,
    pub pasts: &'a Pasts,
    pub body_store: &'a BodyStore,
    pub orphans: &'a Orphans,
}

impl SealedWrites<'_> {
    /// Whether these positions may exist nowhere else, and their writers' proofs are here.
    pub fn should_hand_over(&self, span: Span) -> bool {
        self.pasts.within(span).next().is_some()
            && !write_proofs::has_got_out(self.sheltered, self.gossip, self.membership, span)
    }
}
