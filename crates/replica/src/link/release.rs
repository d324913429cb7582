//! Telling the host which release a linked peer runs.

use floodline_context::release::Release;

use super::Link;
use crate::Action;

impl Link {
    /// The peer has said what it runs. Only the first such message counts, so that each `Present` has one `Absent`.
    pub(super) fn take_release(&mut self, number: [u16; 3], is_unprotected: bool) -> Option<Action> {
        let (device, _) = self.certified?;
        let is_first = !std::mem::replace(&mut self.has_given_release, true);
        is_first.then_some(Action::Present { device, release: Release::Numbered(number), is_unprotected })
    }

    /// What to tell the host when this link ends.
    pub(super) fn departure(&self) -> Option<Action> {
        self.certified.filter(|_| self.has_given_release).map(|(device, _)| Action::Absent(device))
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{LinkFailure, Reply, Request};
    use floodline_fleet::Role;

    use super::*;
    use crate::testbed::Testbed;
    use crate::{Address, Heard, Millis, Wire};

    #[test]
    fn a_device_from_before_the_base_version_is_named_while_it_is_in_range() {
        let mut bed = Testbed::new(&[Role::Shelter, Role::Truck]);
        bed.wait(Millis::minutes(1));
        let (truck, wire) = (&bed.devices[1], Wire::BASE.0 - 1);
        let (claims, beacon) =
            (truck.me.clone(), truck.hearing.announced.as_ref().unwrap().seal(&truck.membership.fleet, Wire(wire)));
        bed.devices[0].hear(vec![Heard { address: Address(1), beacon, is_listed: false }]);
        let is_announced = |action: &Action| matches!(*action, Action::Present { device, release, .. } if (device, release) == (claims.device, Release::OtherWire(wire)));
        assert!(bed.devices[0].poll().unwrap().iter().any(is_announced));
        let Reply::Status(status) = bed.ask(0, Request::Status) else { panic!("that is not a status") };
        let [failed] = &status.failed_links[..] else { panic!("{:?}", status.failed_links) };
        assert_eq!((failed.peer.as_ref(), failed.cause), (Some(&claims.name), LinkFailure::OtherVersion));
        assert!(failed.detail.as_ref().unwrap().contains("wire version 17"));
        bed.devices[0].hear(Vec::new());
        assert!(bed.devices[0].poll().unwrap().iter().any(|action| matches!(action, Action::Absent(_))));
    }
}
