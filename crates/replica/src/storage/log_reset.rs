//! Starting a small device's log again, when its floor has given way.
//!
//! A floor stands for positions that others keep. If those others are lost, all that the device places afterwards
//! needs what no log has, and nobody can take it. So it sets its segments aside as orphans, begins a new stream,
//! and is filled again like a new keeper. Its camp's writers hand in whatever then has no holder.

use floodline_fleet::Role;

use crate::Millis;
use crate::gossip::state::GossipState;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::repair::Orphans;
use crate::sync::Exchange;
use crate::version::{Position, Span, VersionVector};

/// Carriers may only be out of date, and starting again costs some passes.
const PATIENCE: Millis = Millis::hours(12);
const LEAST_CONTACTS: u32 = 4;

/// Places that every carrier has lacked since some time, and how many carriers that was.
#[derive(Default)]
struct Doubt {
    positions: VersionVector,
    since: Millis,
    contacts: u32,
}

impl Doubt {
    /// After another carrier, which `lacks` some of any positions. If it has all these, the doubt is about `next`.
    fn sounded(&self, now: Millis, next: &VersionVector, lacks: impl Fn(&VersionVector) -> VersionVector) -> Self {
        match lacks(&self.positions) {
            still if still.is_empty() => Self { positions: lacks(next), since: now, contacts: 1 },
            still => Self { positions: still, contacts: self.contacts + 1, ..*self },
        }
    }

    fn is_settled(&self, now: Millis) -> bool {
        self.contacts >= LEAST_CONTACTS && now - self.since >= PATIENCE
    }
}

#[derive(Default)]
pub(crate) struct LogReset {
    /// Of the floor, where no shelter's receipt speaks for it.
    floor: Doubt,
    /// Of all that its segments need and it lacks. The shelter that a receipt names may be gone with nobody knowing.
    blockage: Doubt,
    has_foundered: bool,
}

impl LogReset {
    pub fn has_happened(&self) -> bool {
        self.has_foundered
    }

    /// Whether some of its segments come after a position that no shelter or truck seems to have.
    pub(crate) fn is_blocked(&self, now: Millis) -> bool {
        self.blockage.is_settled(now)
    }

    /// Whether any other device that has those segments' writes whole has had time to hand them over.
    pub(crate) fn is_long_blocked(&self, now: Millis) -> bool {
        self.blockage.is_settled(now - PATIENCE)
    }

    /// A carrier has given all that it had, and has `theirs`.
    pub(crate) fn sound_floor(
        &mut self,
        now: Millis,
        membership: &Membership,
        gossip: &GossipState,
        log: &IndexedLog,
        theirs: &VersionVector,
    ) {
        self.floor = self.floor.sounded(now, log.floor(), |floor| {
            let lacked = out_of_reach(log, floor, theirs);
            if lacked.is_empty() { lacked } else { unsupported(membership, gossip, &lacked) }
        });
    }

    /// Whether the log must start again now.
    pub(crate) fn take_due(&mut self, now: Millis) -> bool {
        let is_due = self.floor.is_settled(now);
        if is_due {
            (self.floor, self.has_foundered) = (Doubt::default(), true);
        }
        is_due
    }

    /// Looks at what a firm hub has been unable to take, once it has been sent all that it can.
    pub(crate) fn sound(&mut self, now: Millis, log: &IndexedLog, orphans: &Orphans, exchange: &Exchange) {
        if exchange.peer_drained && !exchange.scope.is_foreign() {
            let mut needed = orphans.needs();
            needed.merge(log.floor());
            let lacks = |positions: &VersionVector| out_of_reach(log, positions, &exchange.confirmed);
            self.blockage = self.blockage.sounded(now, &needed, lacks);
        }
    }
}

/// Those of `positions` that a peer with `theirs` lacks, and cannot get from this log.
fn out_of_reach(log: &IndexedLog, positions: &VersionVector, theirs: &VersionVector) -> VersionVector {
    let mut lacked = positions.beyond(theirs);
    lacked.retain(|stream, n| !log.cuts().is_within(theirs, Position { stream, n }));
    lacked.retain(|stream, n| !log.retains(Span { stream, first: theirs.get(stream) + 1, last: n }));
    lacked
}

/// The ends of `floor` that no shelter is known to have.
pub(crate) fn unsupported(membership: &Membership, gossip: &GossipState, floor: &VersionVector) -> VersionVector {
    let is_shelter = |device| membership.get(device).is_some_and(|it| it.role == Role::Shelter);
    let mut pledged = VersionVector::default();
    for (_, holdings) in gossip.holdings().iter().filter(|&(&it, _)| is_shelter(it) && !membership.is_lost(it)) {
        pledged.merge(&holdings.ends());
    }
    floor.beyond(&pledged)
}
