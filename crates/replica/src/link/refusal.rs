//! Telling a device that it is refused, so that its user does not go on saving writes that nobody will take.
//!
//! A volunteer is not given the ruling on its shelter. It would then refuse its fellow volunteers, who may be the only
//! others that still keep copies of its writes. So the word is only shown in its status, and changes nothing that it does.
//! A device that is itself revoked is also shown the proof: see [`own_revocation`].

use floodline_disk::{Disk, Table};
use floodline_record::DeviceId;

use super::message::Message;
use crate::context::Context;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::membership::Membership;
use crate::membership::own_revocation::{self, Proof};
use crate::membership::rulings::Ruling;
use crate::storage::rows::Rows;
use crate::timers::Timer;
use crate::{LinkId, Millis};

const KEY: &[u8] = b"turned away by";
/// A refused peer hangs up when it is told. If it does not, its link is closed after this long.
const LINGER: Millis = Millis::seconds(2);

/// The device that first refused this one, unless that has been put right since.
pub(crate) fn turned_away_by(disk: &dyn Disk) -> Option<DeviceId> {
    disk.load(Table::State, KEY)
}

/// A peer has said hello. Most peers prove nothing by that, since they may not have heard of the ruling.
pub(super) fn note_accepted(disk: &mut dyn Disk, links: &Links, id: LinkId) {
    let peer = links.get(&id).and_then(|link| link.certified);
    if peer.is_some_and(|(peer, _)| turned_away_by(disk) == Some(peer)) {
        disk.delete(Table::State, KEY);
    }
}

/// If the device is still refused after this ruling, the next peer that knows so will say it again.
pub(crate) fn review_refusal(disk: &mut dyn Disk, me: DeviceId, membership: &Membership, ruling: Ruling) {
    own_revocation::review(disk, me, membership, &[]);
    let Some(by) = turned_away_by(disk) else { return };
    let may_end_it = match ruling {
        Ruling::Readmitted(device, _) => device == me,
        Ruling::Annulled(_) => true,
        _ => membership.is_revoked(by),
    };
    if may_end_it {
        disk.delete(Table::State, KEY);
    }
}

impl Links {
    /// The peer has proved to be a revoked device.
    pub(super) fn turn_away(&mut self, cx: &mut Context, id: LinkId, proof: Proof) {
        tracing::warn!(link = id.0, "dropped a peer: {}", Fault::Revoked);
        self.entry(id).and_modify(|link| link.is_refused = true);
        self.send(cx, id, Message::TurnedAway(proof));
        cx.timers.set(Timer::Greeting(id), cx.now + LINGER);
    }

    pub(super) fn take_refusal(&self, disk: &mut dyn Disk, id: LinkId) -> Result<(), Fault> {
        let link = self.get(&id).filter(|link| !link.greeted);
        let (peer, _) = link.and_then(|link| link.certified).ok_or(Fault::OutOfTurn)?;
        if turned_away_by(disk).is_none() {
            tracing::warn!(%peer, "a peer says that this device, or the shelter that enrolled it, has been revoked");
            disk.save(Table::State, KEY, &peer);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request};
    use floodline_fleet::Role::{Handheld, Shelter, Truck};

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_revoked_phone_is_told_by_a_passing_truck_that_would_never_dial_it() {
        let mut bed = Testbed::new(&[Handheld, Truck, Shelter]);
        let phone = bed.devices[0].me.device;
        bed.ask(2, Request::Revoke(phone));
        bed.meet(1, 2);
        bed.devices.pop();
        bed.gather();
        bed.wait(Millis::seconds(30));
        let Reply::Status(status) = bed.ask(0, Request::Status) else { panic!("no status") };
        assert_eq!((status.turned_away_by.as_deref(), status.neighbours.len()), (Some("truck-1"), 0));
    }
}
