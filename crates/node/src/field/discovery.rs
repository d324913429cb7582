//! Announcing this device's beacon on every network that it has, and hearing others'.
//!
//! A device with no beacon and no fixed peers, which is most handhelds, sends nothing.

use std::collections::BTreeMap;
use std::future::pending;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::sync::Arc;
use std::time::Duration;

use floodline_fleet::Fleet;
use floodline_replica::Address;
use if_addrs::IfAddr;
use tokio::net::{UdpSocket, lookup_host};
use tokio::sync::{broadcast, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::announcement::{Announcement, Foreign, MAX_BYTES, Seal};
use super::earshot::{Earshot, InRange};
use super::ports::plain;
use crate::{Bell, Config};

/// Often enough that a vehicle is heard within a second even if an announcement is lost.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(400);
/// Radios lose broadcasts in runs, and a hub that seems to vanish costs its camp an election.
const SILENCE: Duration = Duration::from_secs(4);
/// Fixed peers may be at the end of a link that is paid for by the byte.
const ASK_EVERY: Duration = Duration::from_secs(1);
const LOOK_UP_EVERY: Duration = Duration::from_secs(30);
const COMPLAIN_EVERY: Duration = Duration::from_secs(300);
/// Every IPv6 interface is in this group, and has an address of its own without any DHCP server.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

/// This device's side of every announcement.
#[derive(Clone)]
struct Voice {
    socket: Arc<UdpSocket>,
    seal: Seal,
    name: Address,
    beacon: watch::Receiver<Option<Vec<u8>>>,
}

impl Voice {
    /// A network that has just gone makes this fail, and there is nothing to be done about that.
    fn say(&self, mut to: SocketAddr, wants_answer: bool) {
        let beacon = self.beacon.borrow().clone().unwrap_or_default();
        if let (IpAddr::V4(ip), Ok(SocketAddr::V6(_))) = (to.ip(), self.socket.local_addr()) {
            to.set_ip(ip.to_ipv6_mapped().into());
        }
        let datagram = self.seal.close(&Announcement { sender: self.name, wants_answer, beacon });
        let _ = socket2::SockRef::from(&*self.socket).send_to(&datagram, &to.into());
    }

    /// The interfaces are listed afresh each time, so one that has just come up is used at once.
    async fn broadcast(mut self, interfaces: Vec<String>, port: u16) {
        while self.beacon.wait_for(Option::is_some).await.is_ok() {
            loop {
                let withdrawn = self.beacon.borrow_and_update().is_none();
                broadcast_addresses(&interfaces, port).into_iter().for_each(|to| self.say(to, false));
                if withdrawn {
                    break;
                }
                if let Ok(Err(_)) = timeout(ANNOUNCE_EVERY, self.beacon.changed()).await {
                    return;
                }
            }
        }
    }

    async fn ask(self, peer: String) {
        loop {
            let found: Vec<_> = lookup_host(&peer).await.into_iter().flatten().collect();
            let stale = Instant::now() + if found.is_empty() { ASK_EVERY } else { LOOK_UP_EVERY };
            while Instant::now() < stale {
                found.iter().for_each(|to| self.say(*to, true));
                sleep(ASK_EVERY).await;
            }
        }
    }
}

fn broadcast_addresses(allowed: &[String], port: u16) -> Vec<SocketAddr> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    let mut addresses: Vec<SocketAddr> = interfaces
        .filter(|interface| allowed.is_empty() || allowed.contains(&interface.name))
        .filter_map(|interface| match &interface.addr {
            IfAddr::V4(v4) if v4.prefixlen < 31 => {
                Some((Ipv4Addr::from_bits(v4.ip.to_bits() | !v4.netmask.to_bits()), port).into())
            }
            IfAddr::V6(v6) if v6.ip.is_unicast_link_local() => {
                Some(SocketAddrV6::new(ALL_NODES, port, 0, interface.index?).into())
            }
            _ => None,
        })
        .collect();
    addresses.sort();
    addresses.dedup();
    addresses
}

pub struct Discovery {
    voice: Voice,
    shared: Option<UdpSocket>,
    earshot: Earshot,
    in_range: watch::Sender<BTreeMap<Address, InRange>>,
    silenced: broadcast::Sender<IpAddr>,
    bell: Bell,
    next_complaint: Instant,
}

impl Discovery {
    /// Starts announcing. `run` does the listening.
    pub fn new(
        config: &Config,
        fleet: &Fleet,
        own: UdpSocket,
        shared: Option<UdpSocket>,
        beacon: watch::Receiver<Option<Vec<u8>>>,
        silenced: broadcast::Sender<IpAddr>,
        bell: Bell,
    ) -> Self {
        let name = Address(u64::from_le_bytes(crate::random()));
        let voice = Voice { socket: Arc::new(own), seal: Seal::of(fleet), name, beacon };
        if config.discovery {
            tokio::spawn(voice.clone().broadcast(config.interfaces.clone(), config.discovery_port));
        }
        for peer in &config.peers {
            tokio::spawn(voice.clone().ask(peer.clone()));
        }
        let (earshot, in_range) = Default::default();
        Self { voice, shared, earshot, in_range, silenced, bell, next_complaint: Instant::now() }
    }

    pub fn in_range(&self) -> watch::Receiver<BTreeMap<Address, InRange>> {
        self.in_range.subscribe()
    }

    pub async fn run(mut self) {
        loop {
            let expiry = self.earshot.next_expiry();
            // Datagrams come first, so that a device that was frozen does not take its own silence for others'.
            let changed = tokio::select! {
                biased;
                (datagram, from) = receive(Some(&self.voice.socket)) => self.hear(&datagram, from),
                (datagram, from) = receive(self.shared.as_ref()) => self.hear(&datagram, from),
                () = sleep_until(expiry.unwrap_or_else(Instant::now)), if expiry.is_some() => {
                    self.earshot.expire(Instant::now()).into_iter().for_each(|host| drop(self.silenced.send(host)));
                    true
                }
            };
            if changed {
                self.in_range.send_replace(self.earshot.in_range());
                self.bell.ring();
            }
        }
    }

    fn hear(&mut self, datagram: &[u8], from: SocketAddr) -> bool {
        match self.voice.seal.open(datagram) {
            Ok(Announcement { sender, wants_answer, beacon }) if sender != self.voice.name => {
                if wants_answer {
                    self.voice.say(from, false);
                }
                return self.earshot.hear(sender, beacon, from, Instant::now() + SILENCE);
            }
            Ok(_) | Err(Foreign::Noise) => {}
            Err(_) if Instant::now() < self.next_complaint => {}
            Err(foreign) => {
                self.next_complaint = Instant::now() + COMPLAIN_EVERY;
                match foreign {
                    Foreign::UnknownVersion(version) => tracing::warn!(
                        %from, version,
                        "a device in range speaks another version, and is ignored: upgrade the older of the two"
                    ),
                    _ => tracing::warn!(
                        %from,
                        "a device of another fleet is in range, and is ignored: if it is one of yours, enrol it in this fleet"
                    ),
                }
            }
        }
        false
    }
}

async fn receive(socket: Option<&UdpSocket>) -> (Vec<u8>, SocketAddr) {
    let Some(socket) = socket else { return pending().await };
    let mut datagram = [0; MAX_BYTES];
    loop {
        match socket.recv_from(&mut datagram).await {
            Ok((length, from)) => return (datagram[..length].to_vec(), plain(from)),
            Err(_) => sleep(ANNOUNCE_EVERY).await,
        }
    }
}
