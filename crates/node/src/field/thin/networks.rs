//! Keeping beacons off a network interface that is the radio of a thin link, which they would fill.
//!
//! An interface is taken for such a radio if a thin link's other end is on its IPv4 subnet, until some other device is
//! heard there. Setting `interfaces` replaces this rule.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_platform::Interface;

use crate::Config;

struct Radio {
    interface: Interface,
    /// The shelters there that this device lists. Each broadcasts until the link first reaches it.
    listed_peers: BTreeSet<IpAddr>,
    has_other_devices: bool,
}

/// By the index of the interface. Clones share their state.
#[derive(Clone, Default)]
pub struct ThinNetworks(Arc<Mutex<BTreeMap<u32, Radio>>>);

impl ThinNetworks {
    /// Peers that are listed by address are noted at once, before the first broadcast.
    pub fn of(config: &Config) -> Self {
        let networks = Self::default();
        for peer in config.thin_links.iter().filter_map(|link| link.peer.as_ref()?.parse::<SocketAddr>().ok()) {
            networks.note_peer(peer.ip(), true);
        }
        networks
    }

    fn radios(&self) -> MutexGuard<'_, BTreeMap<u32, Radio>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A thin link is being made with that address. It `is_listed` in this device's settings, or else in the peer's.
    pub fn note_peer(&self, peer: IpAddr, is_listed: bool) {
        self.note_peer_among(peer.to_canonical(), is_listed, floodline_platform::interfaces().unwrap_or_default());
    }

    fn note_peer_among(&self, peer: IpAddr, is_listed: bool, interfaces: Vec<Interface>) {
        for interface in interfaces.into_iter().filter(|it| it.has_in_ipv4_subnet(peer) && !peer.is_loopback()) {
            let (mut radios, index) = (self.radios(), interface.index);
            let unknown = Radio { interface, listed_peers: BTreeSet::new(), has_other_devices: false };
            radios.entry(index).or_insert(unknown).listed_peers.extend(is_listed.then_some(peer));
        }
    }

    pub fn is_thin(&self, interface: &Interface) -> bool {
        self.radios().get(&interface.index).is_some_and(|radio| !radio.has_other_devices)
    }

    /// Notes an announcement. Returns false if it must be ignored, since an ordinary link would be dialled in reply.
    pub fn admit(&self, from: SocketAddr) -> bool {
        let mut radios = self.radios();
        let came_by = |radio: &&mut Radio| match from {
            SocketAddr::V4(_) => radio.interface.has_in_ipv4_subnet(from.ip()),
            SocketAddr::V6(from) => from.scope_id() == radio.interface.index,
        };
        let Some(radio) = radios.values_mut().find(came_by) else { return true };
        // A listed peer's link-local address is not known, so any may be its.
        let may_be_listed = radio.listed_peers.iter().any(|&peer| from.is_ipv6() || peer == from.ip());
        radio.has_other_devices |= !may_be_listed;
        radio.has_other_devices
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn networks_with_peer(is_listed: bool) -> (ThinNetworks, [Interface; 2]) {
        let interfaces = [(1, "radio"), (2, "wlan0")].map(|(index, name)| Interface {
            name: name.into(),
            index: index.into(),
            address: [10, 0, index, 1].into(),
            prefix_length: 24,
        });
        let networks = ThinNetworks::default();
        networks.note_peer_among([10, 0, 1, 2].into(), is_listed, interfaces.to_vec());
        (networks, interfaces)
    }

    #[test]
    fn a_listed_peers_subnet_is_thin_until_another_device_is_heard_there() {
        let (networks, [radio, wifi]) = networks_with_peer(true);
        let admit = |from: &str| networks.admit(from.parse().unwrap());
        assert!(!admit("10.0.1.2:7351") && !admit("[fe80::2%1]:7351"));
        assert!(admit("10.0.2.2:7351") && admit("[fe80::2%2]:7351"));
        assert!(networks.is_thin(&radio) && !networks.is_thin(&wifi));
        assert!(admit("10.0.1.3:7351") && !networks.is_thin(&radio));
    }

    #[test]
    fn a_peer_that_dialled_a_thin_link_and_now_broadcasts_is_heard() {
        let (networks, [radio, _]) = networks_with_peer(false);
        assert!(networks.is_thin(&radio));
        assert!(networks.admit("10.0.1.2:7351".parse().unwrap()) && !networks.is_thin(&radio));
    }

    fn assert_radio_is_thin(address: &str, peer: &str) {
        let radio = Interface { name: "radio".into(), index: 1, address: address.parse().unwrap(), prefix_length: 24 };
        let networks = ThinNetworks::default();
        networks.note_peer_among(peer.parse().unwrap(), true, vec![radio.clone()]);
        assert!(networks.is_thin(&radio), "beacons fill the radio");
    }

    #[test]
    #[should_panic(expected = "beacons fill the radio")]
    fn known_bug_a_radio_is_thin_though_the_peer_is_beyond_a_router() {
        assert_radio_is_thin("10.0.1.1", "10.0.9.2");
    }

    #[test]
    #[should_panic(expected = "beacons fill the radio")]
    fn known_bug_a_radio_is_thin_though_it_has_only_ipv6() {
        assert_radio_is_thin("fd00::1", "fd00::2");
    }
}
