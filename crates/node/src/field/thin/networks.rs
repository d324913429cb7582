//! Keeping beacons off a network interface that is the radio of a thin link, which they would fill.
//!
//! An interface is taken for such a radio while the route to a thin link's other end goes by it, unless some other device
//! has been heard there. Routes are looked up afresh each time, and whatever was heard of a device stops counting once
//! it proves to be the other end. So the order of events does not matter. Setting `interfaces` replaces this rule.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use floodline_platform::Interface;
use floodline_replica::Address;
use tokio::time::Instant;

use crate::Config;

/// A listed peer's link-local address is not known. Within this time it is heard by IPv4 too, or its link gives its name.
const PEER_SHOWS_WITHIN: Duration = Duration::from_secs(5);
/// The way to a router may well be the camp's own network, where two shelters could each wait to hear the other.
/// So it still gets a broadcast now and then. The interval doubles from the first of these to the second.
const LOOK_EVERY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(1800));
/// Bounds the peers that once dialled, and the devices that are remembered on each radio.
const MAX_REMEMBERED: usize = 64;

/// The link is taken to be open for as long as this is kept.
pub type OpenLink = Arc<()>;

struct Peer {
    address: SocketAddr,
    /// In this device's settings. Otherwise it has this device in its own.
    is_listed: bool,
    link: Weak<()>,
    /// What it calls itself in its announcements.
    name: Option<Address>,
}

impl Peer {
    /// One that has hung up and now broadcasts may have given up its thin link.
    fn is_current(&self) -> bool {
        self.is_listed || self.link.strong_count() > 0
    }
}

struct Heard {
    name: Address,
    since: Instant,
    is_another_device: bool,
}

/// What the system says of its networks now.
struct Routes {
    interfaces: Box<dyn Fn() -> Vec<Interface> + Send>,
    /// The address of this computer from which it would reach that one.
    source_for: fn(SocketAddr) -> Option<IpAddr>,
}

/// Connecting a UDP socket sends nothing.
pub fn source_for(peer: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(peer).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

struct State {
    routes: Routes,
    peers: BTreeMap<IpAddr, Peer>,
    /// By the index of the radio's interface, and the sender's address.
    heard: BTreeMap<(u32, IpAddr), Heard>,
    /// When each address of a radio last broadcast, and how long it waits until the next time.
    looks: BTreeMap<Interface, (Instant, Duration)>,
}

impl State {
    /// The peers that are reached by this interface, each with whether a router lies between.
    fn peers_by(&self, index: u32, interfaces: &[Interface]) -> Vec<(&Peer, bool)> {
        let addresses = || interfaces.iter().filter(|it| it.index == index);
        let peers = self.peers.values().filter_map(|peer| {
            let is_routed = !addresses().any(|it| it.has_in_subnet(peer.address));
            let is_source = |source| addresses().any(|it| it.address == source);
            (!is_routed || (self.routes.source_for)(peer.address).is_some_and(is_source)).then_some((peer, is_routed))
        });
        peers.collect()
    }

    fn interfaces(&self) -> Vec<Interface> {
        if self.peers.is_empty() { Vec::new() } else { (self.routes.interfaces)() }
    }

    fn has_other_devices(&self, index: u32) -> bool {
        self.heard.iter().any(|(&(radio, _), heard)| radio == index && heard.is_another_device)
    }

    fn note_peer(&mut self, mut address: SocketAddr) -> Option<&mut Peer> {
        address.set_ip(address.ip().to_canonical());
        let host = Some(address.ip()).filter(|host| !host.is_loopback())?;
        let name = self.heard.iter().find(|((_, from), _)| *from == host).map(|(_, heard)| heard.name);
        self.heard.retain(|_, heard| Some(heard.name) != name);
        if self.peers.len() >= MAX_REMEMBERED {
            self.peers.retain(|_, peer| peer.is_current());
        }
        Some(self.peers.entry(host).or_insert(Peer { address, is_listed: false, link: Weak::new(), name }))
    }
}

/// Clones share their state.
#[derive(Clone)]
pub struct ThinNetworks {
    /// What this device calls itself in its announcements.
    pub own_name: Address,
    state: Arc<Mutex<State>>,
}

impl ThinNetworks {
    /// Peers that are listed by address are noted at once, before the first broadcast.
    pub fn of(config: &Config, own_name: Address) -> Self {
        let interfaces = Box::new(|| floodline_platform::interfaces().unwrap_or_default());
        let networks = Self::new(own_name, Routes { interfaces, source_for });
        let listed = config.thin_links.iter().filter_map(|link| link.peer.as_ref()?.parse().ok());
        listed.for_each(|peer| networks.note_listed(peer));
        networks
    }

    fn new(own_name: Address, routes: Routes) -> Self {
        let state = State { routes, peers: BTreeMap::new(), heard: BTreeMap::new(), looks: BTreeMap::new() };
        Self { own_name, state: Arc::new(Mutex::new(state)) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_listed(&self, address: SocketAddr) {
        if let Some(peer) = self.state().note_peer(address) {
            peer.is_listed = true;
        }
    }

    /// A thin link has been made with the device of that name.
    pub fn note_link(&self, address: SocketAddr, name: Address) -> OpenLink {
        let (mut state, link) = (self.state(), OpenLink::default());
        if let Some(peer) = state.note_peer(address) {
            (peer.link, peer.name) = (Arc::downgrade(&link), Some(name));
            state.heard.retain(|_, heard| heard.name != name);
        }
        link
    }

    /// Whether a broadcast that is being made now should leave this interface out.
    pub fn spares(&self, interface: &Interface, now: Instant) -> bool {
        let mut state = self.state();
        let peers = state.peers_by(interface.index, &state.interfaces());
        if peers.is_empty() || state.has_other_devices(interface.index) {
            return false;
        } else if peers.iter().any(|&(_, is_routed)| !is_routed) {
            return true;
        }
        let (last, interval) = state.looks.entry(interface.clone()).or_insert((now, LOOK_EVERY.0));
        let is_due = now >= *last + *interval;
        if is_due {
            (*last, *interval) = (now, LOOK_EVERY.1.min(2 * *interval));
        }
        !is_due
    }

    /// Notes an announcement. Returns false if it must be ignored, since an ordinary link would be dialled in reply.
    pub fn admit(&self, name: Address, from: SocketAddr, now: Instant) -> bool {
        let mut state = self.state();
        let interfaces = state.interfaces();
        let Some(radio) = interfaces.iter().find(|it| it.has_in_subnet(from)).map(|it| it.index) else { return true };
        let peers = state.peers_by(radio, &interfaces);
        if peers.is_empty() {
            return true;
        }
        let may_be_listed = from.is_ipv6() && peers.iter().any(|&(peer, is_routed)| peer.is_listed && !is_routed);
        let is_sender = |peer: &&Peer| peer.is_current() && (peer.address.ip() == from.ip() || peer.name == Some(name));
        if let Some(host) = peers.into_iter().map(|(peer, _)| peer).find(is_sender).map(|peer| peer.address.ip()) {
            state.peers.entry(host).and_modify(|peer| peer.name = Some(name));
            state.heard.retain(|_, heard| heard.name != name);
        } else if state.heard.len() < MAX_REMEMBERED || !state.has_other_devices(radio) {
            let unknown = Heard { name, since: now, is_another_device: false };
            let heard = state.heard.entry((radio, from.ip())).or_insert(unknown);
            heard.name = name;
            heard.is_another_device |= !may_be_listed || now >= heard.since + PEER_SHOWS_WITHIN;
        }
        state.has_other_devices(radio)
    }
}

#[cfg(test)]
mod tests;
