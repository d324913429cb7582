//! Starting a small device's log again, when its floor has given way.
//!
//! A floor stands for positions that others keep. If those others are lost, all that the device places afterwards
//! needs what no log has, and nobody can take it. So it sets its segments aside as orphans, begins a new stream,
//! and is filled again like a new keeper. Its camp's writers hand in whatever then has no holder.

use floodline_disk::Disk;
use floodline_fleet::Role;
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::context::Context;
use crate::gossip::state::GossipState;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::repair::Orphans;
use crate::sync::Exchange;
use crate::version::{Position, Span, VersionVector};
use crate::waits::{self, Elapsed};

const NAME: &str = "lost positions";
/// Carriers may only be out of date, and starting again costs some passes.
const PATIENCE: Millis = Millis::hours(12);
const LEAST_CONTACTS: u32 = 4;

/// Places that every carrier has lacked since some time, and how many carriers that was.
#[derive(Default, Serialize, Deserialize)]
struct Doubt {
    positions: VersionVector,
    since: Elapsed,
    contacts: u32,
}

impl Doubt {
    /// Keeps the positions that another carrier also `lacks`. If it has them all, starts again with `next`.
    /// Returns whether there is a change to save.
    fn sound(&mut self, now: Elapsed, next: &VersionVector, lacks: impl Fn(&VersionVector) -> VersionVector) -> bool {
        let was_in_doubt = !self.positions.is_empty();
        *self = match lacks(&self.positions) {
            still if still.is_empty() => Self { positions: lacks(next), since: now, contacts: 1 },
            still => Self { positions: still, contacts: self.contacts + 1, ..*self },
        };
        was_in_doubt || !self.positions.is_empty()
    }

    fn has_lasted(&self, cx: &Context, span: Millis) -> bool {
        self.contacts >= LEAST_CONTACTS && cx.elapsed() - self.since >= span
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LogReset {
    /// Of the floor, where no shelter's receipt speaks for it.
    floor: Doubt,
    /// Of all that its segments need and it lacks. The shelter that a receipt names may be gone with nobody knowing.
    blockage: Doubt,
    /// In this run. A device that remembered it for good could never again skip to a floor that lacks a receipt.
    #[serde(skip)]
    has_foundered: bool,
}

impl LogReset {
    pub fn open(disk: &dyn Disk) -> Self {
        waits::load(disk, NAME).unwrap_or_default()
    }

    pub fn has_happened(&self) -> bool {
        self.has_foundered
    }

    /// Whether some of its segments come after a position that no shelter or truck seems to have.
    pub(crate) fn is_blocked(&self, cx: &Context) -> bool {
        self.blockage.has_lasted(cx, PATIENCE)
    }

    /// Whether any other device that has those segments' writes whole has had time to hand them over.
    pub(crate) fn is_long_blocked(&self, cx: &Context) -> bool {
        self.blockage.has_lasted(cx, PATIENCE + PATIENCE)
    }

    /// A carrier has given all that it had, and has `theirs`.
    pub(crate) fn sound_floor(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        gossip: &GossipState,
        log: &IndexedLog,
        theirs: &VersionVector,
    ) {
        let has_changed = self.floor.sound(cx.elapsed(), log.floor(), |floor| {
            let lacked = out_of_reach(log, floor, theirs);
            if lacked.is_empty() { lacked } else { unsupported(membership, gossip, &lacked) }
        });
        if has_changed {
            waits::store(cx, NAME, Some(self));
        }
    }

    /// Whether the log must start again now.
    pub(crate) fn take_due(&mut self, cx: &mut Context) -> bool {
        let is_due = self.floor.has_lasted(cx, PATIENCE);
        if is_due {
            (self.floor, self.has_foundered) = (Doubt::default(), true);
            waits::store(cx, NAME, Some(self));
        }
        is_due
    }

    /// Looks at what a firm hub has been unable to take, once it has been sent all that it can.
    pub(crate) fn sound(&mut self, cx: &mut Context, log: &IndexedLog, orphans: &Orphans, exchange: &Exchange) {
        if exchange.peer_drained && !exchange.scope.is_foreign() {
            let mut needed = orphans.needs();
            needed.merge(log.floor());
            let lacks = |positions: &VersionVector| out_of_reach(log, positions, &exchange.confirmed);
            if self.blockage.sound(cx.elapsed(), &needed, lacks) {
                waits::store(cx, NAME, Some(self));
            }
        }
    }
}

/// Those of `positions` that a peer with `theirs` lacks, and cannot get from this log.
fn out_of_reach(log: &IndexedLog, positions: &VersionVector, theirs: &VersionVector) -> VersionVector {
    let mut lacked = positions.beyond(theirs);
    lacked.retain(|stream, n| !log.cuts().is_within(theirs, Position { stream, n }));
    lacked.retain(|stream, n| !log.has_summaries(Span { stream, first: theirs.get(stream) + 1, last: n }));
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

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use crate::Millis;
    use crate::testbed::{Testbed, released};

    #[test]
    fn a_blockage_is_found_by_a_device_that_restarts_between_contacts() {
        let mut bed = Testbed::new(&[Handheld, Shelter, Handheld]);
        bed.create(2, json!({"name": "Ana Ruiz"}));
        bed.meet(0, 2);
        let phone = &mut bed.devices[0];
        let offsets = Vec::from_iter(phone.log.items_from(0).map(|(offset, _)| offset));
        phone.log.drop_segments(&mut phone.cx, &released(&offsets));
        let after_each_contact = [(); 4].map(|()| {
            bed.restart(0, false);
            bed.skip(Millis::hours(5));
            bed.meet(0, 1);
            bed.devices[0].log_reset.is_blocked(&bed.devices[0].cx)
        });
        assert_eq!(after_each_contact, [false, false, false, true]);
    }
}
