//! Writes that a full hub refused, and that another hub has placed since.
//!
//! A vehicle tells their writer the positions, but a drive brings only the segment. Without a position, no receipt can be
//! matched to a write, and it would stay *saved* for good.

use std::collections::BTreeSet;

use floodline_record::UpdateId;

use super::Hub;
use crate::LinkId;
use crate::custody::COPIES;
use crate::custody::holdings::{BodyRange, Lane};
use crate::gossip::state::GossipState;
use crate::log::{Log, Segment};
use crate::membership::Membership;
use crate::version::Position;

impl Hub {
    /// The members' writes that a segment brings for the first time. If it is passed over, they cannot be looked up later.
    pub(crate) fn members_writes_in(&self, log: &Log, segment: &Segment) -> Vec<(LinkId, UpdateId, Lane, Position)> {
        let new = segment.camp_positions().zip(&segment.updates).filter(|(_, update)| !log.heads().has(update.id));
        new.filter_map(|(position, it)| Some((self.link_to(it.id.writer.device)?, it.id, Lane::of(it), position)))
            .collect()
    }

    /// Whether the log has had a write that this hub has refused. It may no longer be able to say where.
    pub(crate) fn has_refused_any_of(&self, log: &Log) -> bool {
        self.members.values().flat_map(|member| &member.refused).any(|&id| log.writers().may_have(id))
    }

    /// Takes out the refused writes whose receipts could earn them a mark, each with its member and its position. The
    /// writer's own copy may be the third. Any other write must stay without a position, so that drives go on taking it.
    pub(crate) fn take_refused_and_spread(
        &mut self,
        gossip: &GossipState,
        membership: &Membership,
        positions_of: impl Fn(&BTreeSet<UpdateId>) -> Vec<(UpdateId, Lane, Position)>,
    ) -> Vec<(LinkId, UpdateId, Lane, Position)> {
        let positions = positions_of(&self.members.values().flat_map(|member| &member.refused).copied().collect());
        let mut spread = Vec::new();
        for (&link, member) in self.members.iter_mut().filter(|_| !positions.is_empty()) {
            let (refused, mut found) = (BTreeSet::from_iter(&member.refused), BTreeSet::new());
            for &(id, lane, position) in positions.iter().filter(|(id, ..)| refused.contains(id)) {
                let holders = gossip.holders_of(membership, BodyRange { lane, span: position.into() });
                let may_be_custodied = holders.count() >= COPIES - 1 && holders.has_shelter() && !holders.is_stalled();
                if (may_be_custodied || holders.is_spread()) && found.insert(id) {
                    spread.push((link, id, lane, position));
                }
            }
            member.refused.retain(|id| !found.contains(id));
        }
        spread
    }
}
