//! Which release of Floodline a peer runs. It is only shown to people: the wire version decides whether two devices link.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Link, WIRE_VERSION};
use crate::Action;

/// Shelters store this encoding, so new kinds go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    /// Its major, minor and patch numbers.
    Numbered([u16; 3]),
    /// Only the wire version is known of a device that this one cannot link to.
    OtherWire(u8),
}

impl Release {
    pub fn own() -> Self {
        Self::Numbered(own_number())
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Numbered([major, minor, patch]) => write!(f, "{major}.{minor}.{patch}"),
            Self::OtherWire(wire) if wire < WIRE_VERSION => write!(f, "older (wire version {wire})"),
            Self::OtherWire(wire) => write!(f, "newer (wire version {wire})"),
        }
    }
}

pub(super) fn own_number() -> [u16; 3] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")]
        .map(|part| part.parse().expect("each part of the version is a small number"))
}

impl Link {
    /// The peer has said what it runs. Only the first such message counts, so that each `Present` has one `Absent`.
    pub(super) fn take_release(&mut self, number: [u16; 3]) -> Option<Action> {
        let (device, _) = self.certified?;
        let is_first = !std::mem::replace(&mut self.has_given_release, true);
        is_first.then_some(Action::Present { device, release: Release::Numbered(number) })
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
    use crate::{Address, Heard, Millis};

    #[test]
    fn a_device_of_another_wire_version_is_named_while_it_is_in_range() {
        let mut bed = Testbed::new(&[Role::Shelter, Role::Truck]);
        bed.wait(Millis::minutes(1));
        let truck = &bed.devices[1];
        let (claims, mut beacon) =
            (truck.me.clone(), truck.hearing.announced.as_ref().unwrap().seal(&truck.membership.fleet));
        for (wire, older) in [(WIRE_VERSION - 1, "so it is the older"), (WIRE_VERSION + 1, "this device is the older")]
        {
            beacon[0] = wire;
            bed.devices[0].hear(vec![Heard { address: Address(1), beacon: beacon.clone(), is_listed: false }]);
            let is_announced = |action: &Action| matches!(*action, Action::Present { device, release } if (device, release) == (claims.device, Release::OtherWire(wire)));
            assert!(bed.devices[0].poll().unwrap().iter().any(is_announced));
            let Reply::Status(status) = bed.ask(0, Request::Status) else { panic!("that is not a status") };
            let [failed] = &status.failed_links[..] else { panic!("{:?}", status.failed_links) };
            assert_eq!((failed.peer.as_ref(), failed.cause), (Some(&claims.name), LinkFailure::OtherVersion));
            assert!(failed.detail.as_ref().unwrap().ends_with(older));
        }
        bed.devices[0].hear(Vec::new());
        assert!(bed.devices[0].poll().unwrap().iter().any(|action| matches!(action, Action::Absent(_))));
    }
}
