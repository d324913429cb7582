//! Sending this device's beacon and membership, on every network that it has and to its fixed peers.
//!
//! A device with no beacon and no fixed peers, which is most handhelds, sends only its membership, once a minute.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use floodline_api::LinkFailure;
use floodline_platform::Interface;
use floodline_replica::{Address, HubTag};
use tokio::net::UdpSocket;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};

use super::announcement::{Announcement, Query, Seal};
use super::broadcast;
use super::cadence::{Cadence, Event, QUICK_INTERVAL, RESTING_INTERVAL};
use super::earshot::InEarshot;
use super::memberships::{self, RecentMemberships};
use super::reachability::Reachability;
use super::thin::ThinNetworks;
use crate::Config;

/// Fixed peers may be at the end of a link that is paid for by the byte.
const ASK_EVERY: Duration = Duration::from_secs(1);
const LOOK_UP_EVERY: Duration = Duration::from_secs(30);
/// A device that has just started asks for beacons this many times, since a broadcast may be lost.
const STARTING_PROBES: u32 = 3;

#[derive(Clone)]
pub struct Announcer {
    pub socket: Arc<UdpSocket>,
    pub config: Arc<Config>,
    pub seal: Seal,
    pub name: Address,
    pub beacon: watch::Receiver<Option<Vec<u8>>>,
    pub cadence: Cadence,
    pub reachability: Reachability,
    pub thin_networks: ThinNetworks,
}

/// Each look-up has a thread of its own, since one can hang for as long as a name server does. The runtime's few
/// threads are needed to check passwords.
pub async fn look_up(peer: String) -> io::Result<Vec<SocketAddr>> {
    let (answer, answered) = oneshot::channel();
    // The system's resolver knows interface names, as in `[fe80::1%wlan0]:7351`, but not the brackets.
    let work = move || drop(answer.send(peer.replace(['[', ']'], "").to_socket_addrs().map(Iterator::collect)));
    std::thread::Builder::new().name("look-up".into()).spawn(work)?;
    answered.await.map_err(io::Error::other)?
}

impl Announcer {
    pub fn announcement(&self, query: Query) -> Vec<u8> {
        let (beacon, pace) = (self.beacon.borrow().clone().unwrap_or_default(), self.cadence.pace(Instant::now()));
        self.seal.close(&Announcement { sender: self.name, query, pace, beacon })
    }

    pub fn announce_to(&self, to: SocketAddr, query: Query) -> io::Result<()> {
        broadcast::send(&self.socket, &self.announcement(query), to)
    }

    /// Returns whether the datagram was sent. If it was not, `status` says why.
    fn broadcast(&self, datagram: &[u8]) -> bool {
        let outcome = broadcast::send_to_everyone(&self.socket, datagram, &self.config, |it, _| self.is_thin(it));
        self.reachability.note_broadcast(outcome.as_ref().err().cloned());
        outcome.is_ok()
    }

    /// Leaves out IPv6 on each interface that has IPv4. The next full broadcast reports any failure.
    fn broadcast_by_one_family(&self, datagram: &[u8]) {
        let _ = broadcast::send_to_everyone(&self.socket, datagram, &self.config, |network, all| {
            let has_ipv4 = all.iter().any(|other| other.index == network.index && other.address.is_ipv4());
            self.is_thin(network) || (network.address.is_ipv6() && has_ipv4)
        });
    }

    fn is_thin(&self, network: &Interface) -> bool {
        self.config.interfaces.is_empty() && self.thin_networks.spares(network, Instant::now())
    }

    /// Asks resting hubs for their beacons, so that this device does not take their silence for absence.
    pub fn probe(&self) -> bool {
        self.broadcast(&self.announcement(Query::Probe))
    }

    pub async fn repeat_first_probe(self) {
        for _ in 1..STARTING_PROBES {
            sleep(QUICK_INTERVAL).await;
            while !self.probe() {
                // A beacon makes them answer too.
                if self.beacon.borrow().is_some() {
                    return;
                }
                sleep(RESTING_INTERVAL).await;
            }
        }
    }

    pub async fn broadcast_beacon(mut self, mut in_range: watch::Receiver<InEarshot>) {
        let (mut interruptions, mut announced) = (self.cadence.interruptions(), None);
        for number in 0.. {
            let beacon = self.beacon.borrow_and_update().clone();
            if beacon != announced {
                self.cadence.note(Event::BeaconChanged, Instant::now());
            }
            interruptions.mark_unchanged();
            // A beacon that has been withdrawn is announced once, as empty.
            if beacon.is_some() || announced.is_some() {
                let datagram = self.announcement(Query::None);
                if self.cadence.uses_both_families(number, Instant::now()) {
                    self.broadcast(&datagram);
                } else {
                    self.broadcast_by_one_family(&datagram);
                }
            }
            announced = beacon;
            let is_alone = in_range.borrow_and_update().is_empty();
            tokio::select! {
                changed = self.beacon.changed() => if changed.is_err() { return },
                () = sleep(self.cadence.interval(is_alone, Instant::now())), if announced.is_some() => {}
                Ok(()) = interruptions.changed(), if announced.is_some() => {}
                // The first newcomer is answered in this way too, since a broadcast need not wait for ARP.
                Ok(()) = in_range.changed(), if announced.is_some() && is_alone => {}
            }
        }
    }

    pub async fn broadcast_membership(self, mut own: watch::Receiver<Option<HubTag>>, recent: RecentMemberships) {
        loop {
            let hub_tag = *own.borrow_and_update();
            if let Some(hub_tag) = hub_tag.filter(|&hub_tag| !recent.has_enough(hub_tag, Instant::now())) {
                self.broadcast(&self.seal.close_membership(hub_tag));
            }
            tokio::select! {
                () = sleep(memberships::next_interval()), if hub_tag.is_some() => {}
                changed = own.changed() => if changed.is_err() { return },
            }
            // A member that has lost its hub may claim its place sooner than a resting hub would be heard again.
            if hub_tag.is_some() && own.borrow().is_none() {
                self.probe();
            }
        }
    }

    /// A member with no beacon gives its membership, so that a member of an unlinked hub answers with that hub's beacon.
    pub fn ask_once(&self, to: SocketAddr, hub_tag: Option<HubTag>, is_unanswered: bool) -> io::Result<()> {
        let destination = is_unanswered.then(|| self.seal.close_destination(to.ip()));
        let membership = hub_tag.filter(|_| self.beacon.borrow().is_none()).map(|it| self.seal.close_membership(it));
        for datagram in destination.into_iter().chain(membership) {
            broadcast::send(&self.socket, &datagram, to)?;
        }
        self.announce_to(to, Query::FixedPeer)
    }

    /// A device that `saves_power` asks less often for as long as the peer answers.
    pub async fn ask(self, peer: String, hub_tag: watch::Receiver<Option<HubTag>>, saves_power: bool) {
        let (mut found, mut is_unanswered) = (Vec::new(), false);
        loop {
            match look_up(peer.clone()).await {
                Ok(fresh) => {
                    self.reachability.note_addresses(&peer, &fresh);
                    found = fresh;
                }
                Err(error) if found.is_empty() => {
                    self.reachability.note_asked(&peer, Err((LinkFailure::UnknownHost, &error)));
                }
                // A name server that has gone does not take the peer with it.
                Err(_) => {}
            }
            let stale = Instant::now() + if found.is_empty() { ASK_EVERY } else { LOOK_UP_EVERY };
            while Instant::now() < stale {
                let asked = Instant::now();
                let outcomes = found.iter().map(|&to| self.ask_once(to, *hub_tag.borrow(), is_unanswered));
                if let Some(best) = outcomes.reduce(Result::or) {
                    let outcome = best.as_ref().copied().map_err(|error| (LinkFailure::NoRoute, error));
                    self.reachability.note_asked(&peer, outcome);
                }
                sleep(ASK_EVERY).await;
                is_unanswered = !self.reachability.has_answered_since(&peer, asked);
                if saves_power && !is_unanswered {
                    sleep(RESTING_INTERVAL - ASK_EVERY).await;
                }
            }
        }
    }
}
