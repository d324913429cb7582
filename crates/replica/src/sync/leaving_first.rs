//! When a camp has been cut off, its own news leaves before it is brought any.
//!
//! Both directions share one radio. Every other camp is waiting for this camp's summaries, and has no other way to get them.
//! So a vehicle that finds a long backlog of them holds back its own until they have come. See journal/a-cut-off-camp.md.

use super::Exchange;
use crate::link::Peer;
use crate::link::message::Bond;
use crate::log::Log;
use crate::membership::Membership;
use crate::version::{Stream, VersionVector};

/// Fewer summaries than this take so little of a pass that their order does not matter.
const LONG_BACKLOG: u64 = 4000;

/// The positions that a vehicle takes from a hub before it sends any.
#[derive(Default)]
pub(super) struct CampsNews(Option<VersionVector>);

impl CampsNews {
    /// For a peer that has the vector `theirs`. A hub sends its log in order, so waiting for its camp's news is waiting for
    /// nearly all that it has. That does not pay if it mostly relays others' news, as at a border.
    pub fn of(peer: &Peer, theirs: &VersionVector, log: &Log, membership: &Membership) -> Self {
        let Some(camp) = membership.camp_of(peer.device).filter(|_| peer.bond == Bond::Far) else { return Self(None) };
        let count =
            |it: &VersionVector| it.iter().map(|(stream, n)| u64::from(n - log.vector().get(stream))).sum::<u64>();
        let mut lacked = theirs.beyond(log.vector());
        let all = count(&lacked);
        lacked.retain(|stream: Stream, _| membership.camp_of(stream.0.device) == Some(camp));
        Self((count(&lacked) >= LONG_BACKLOG.max(all / 2)).then_some(lacked))
    }
}

impl Exchange {
    /// A camp whose passes keep ending early is overloaded, and not just catching up. It must not be kept from all news.
    pub(super) fn awaits_camps_news(&self, log: &Log) -> bool {
        let has_sent_all =
            self.peer_drained || (self.ration.was_ever_in_force() && !self.ration.is_receiving_summaries());
        self.camps_news.0.as_ref().is_some_and(|news| !log.vector().covers(news))
            && self.following.is_some()
            && !has_sent_all
            && !self.is_peer_overdue
    }
}
