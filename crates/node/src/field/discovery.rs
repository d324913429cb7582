//! Announcing this device's beacon on every network that it has, and hearing others'.
//!
//! A device with no beacon and no fixed peers, which is most handhelds, sends only its membership, once a minute.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use floodline_api::LinkFailure;
use floodline_replica::{Address, HubTag};
use tokio::net::UdpSocket;
use tokio::sync::{broadcast, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::announcement::{Announcement, Foreign, Seal};
use super::broadcast::{receive, send, send_to_everyone};
use super::earshot::{Earshot, InRange};
use super::memberships::{self, Memberships};
use super::reachability::{FIXED_SILENCE, Reachability};
use crate::joining::{ANSWER, KNOCK};
use crate::{Config, Handle};

/// Often enough that a vehicle is heard within a second even if an announcement is lost.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(400);
/// A vehicle that hears nobody is in nobody's way, and its next pass may be only seconds long.
const SEEK_EVERY: Duration = Duration::from_millis(100);
/// Radios lose broadcasts in runs, and a hub that seems to vanish costs its camp an election.
const SILENCE: Duration = Duration::from_secs(4);
/// Fixed peers may be at the end of a link that is paid for by the byte.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// With more devices than this in earshot, a newcomer waits for the next broadcast. If every device in a crowd answered
/// every other, 200 of them would send 40,000 datagrams.
const MAX_ANSWERED_DEVICES: usize = 4;
const LOOK_UP_EVERY: Duration = Duration::from_secs(30);
const COMPLAIN_EVERY: Duration = Duration::from_secs(300);

type InEarshot = BTreeMap<Address, InRange>;

/// This device's side of every announcement.
#[derive(Clone)]
struct Voice {
    socket: Arc<UdpSocket>,
    seal: Seal,
    name: Address,
    beacon: watch::Receiver<Option<Vec<u8>>>,
    reachability: Reachability,
}

/// Each look-up has a thread of its own, since one can hang for as long as a name server does. The runtime's few
/// threads are needed to check passwords.
pub(super) async fn look_up(peer: String) -> io::Result<Vec<SocketAddr>> {
    let (answer, answered) = oneshot::channel();
    // The system's resolver knows interface names, as in `[fe80::1%wlan0]:7351`, but not the brackets.
    let work = move || drop(answer.send(peer.replace(['[', ']'], "").to_socket_addrs().map(Iterator::collect)));
    std::thread::Builder::new().name("look-up".into()).spawn(work)?;
    answered.await.map_err(io::Error::other)?
}

impl Voice {
    fn announcement(&self, wants_answer: bool) -> Vec<u8> {
        let beacon = self.beacon.borrow().clone().unwrap_or_default();
        self.seal.close(&Announcement { sender: self.name, wants_answer, beacon })
    }

    async fn broadcast(mut self, config: Config, mut in_range: watch::Receiver<InEarshot>, is_vehicle: bool) {
        while self.beacon.wait_for(Option::is_some).await.is_ok() {
            loop {
                let withdrawn = self.beacon.borrow_and_update().is_none();
                send_to_everyone(&self.socket, &self.announcement(false), &config);
                if withdrawn {
                    break;
                }
                let is_alone = in_range.borrow_and_update().is_empty();
                tokio::select! {
                    () = sleep(if is_alone && is_vehicle { SEEK_EVERY } else { ANNOUNCE_EVERY }) => {}
                    changed = self.beacon.changed() => if changed.is_err() { return },
                    // The first newcomer is answered in this way too, since a broadcast need not wait for ARP.
                    Ok(()) = in_range.changed(), if is_alone => {}
                }
            }
        }
    }

    async fn broadcast_membership(self, config: Config, mut own: watch::Receiver<Option<HubTag>>) {
        loop {
            let hub_tag = *own.borrow_and_update();
            if let Some(datagram) = hub_tag.map(|hub_tag| self.seal.close_membership(hub_tag)) {
                send_to_everyone(&self.socket, &datagram, &config);
            }
            tokio::select! {
                () = sleep(memberships::ANNOUNCE_EVERY), if hub_tag.is_some() => {}
                changed = own.changed() => if changed.is_err() { return },
            }
        }
    }

    async fn ask(self, peer: String) {
        let mut found = Vec::new();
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
                let outcomes = found.iter().map(|&to| send(&self.socket, &self.announcement(true), to));
                if let Some(best) = outcomes.reduce(Result::or) {
                    let outcome = best.as_ref().copied().map_err(|error| (LinkFailure::NoRoute, error));
                    self.reachability.note_asked(&peer, outcome);
                }
                sleep(ASK_EVERY).await;
            }
        }
    }
}

pub struct Discovery {
    voice: Voice,
    shared: Option<UdpSocket>,
    earshot: Earshot,
    in_range: watch::Sender<InEarshot>,
    memberships: Memberships,
    members_in_range: watch::Sender<BTreeSet<HubTag>>,
    silenced: broadcast::Sender<IpAddr>,
    handle: Handle,
    next_complaint: Instant,
}

impl Discovery {
    /// Starts announcing. `run` does the listening.
    pub fn new(
        config: &Config,
        handle: Handle,
        own: UdpSocket,
        shared: Option<UdpSocket>,
        beacon: watch::Receiver<Option<Vec<u8>>>,
        hub_tag: watch::Receiver<Option<HubTag>>,
        silenced: broadcast::Sender<IpAddr>,
    ) -> Self {
        let name = Address(u64::from_le_bytes(crate::random()));
        let reachability = handle.reachability.clone();
        reachability.watch(config, Instant::now());
        let voice = Voice { socket: Arc::new(own), seal: Seal::of(handle.fleet()), name, beacon, reachability };
        let (earshot, in_range) = (Earshot::default(), watch::Sender::default());
        if config.discovery {
            let is_vehicle = handle.claims().role.is_vehicle();
            handle.spawn_vital(voice.clone().broadcast(config.clone(), in_range.subscribe(), is_vehicle));
            handle.spawn_vital(voice.clone().broadcast_membership(config.clone(), hub_tag));
        }
        for peer in &config.peers {
            handle.spawn_vital(voice.clone().ask(peer.clone()));
        }
        let (memberships, members_in_range) = Default::default();
        let next_complaint = Instant::now();
        Self { voice, shared, earshot, in_range, memberships, members_in_range, silenced, handle, next_complaint }
    }

    pub fn in_range(&self) -> watch::Receiver<InEarshot> {
        self.in_range.subscribe()
    }

    pub fn members_in_range(&self) -> watch::Receiver<BTreeSet<HubTag>> {
        self.members_in_range.subscribe()
    }

    fn report_memberships(&mut self) {
        let current = self.memberships.current(Instant::now());
        if *self.members_in_range.borrow() != current {
            self.members_in_range.send_replace(current);
            self.handle.bell.ring();
        }
    }

    pub async fn run(mut self) {
        loop {
            let (expiry, membership_expiry) = (self.earshot.next_expiry(), self.memberships.next_expiry());
            // Datagrams come first, so that a device that was frozen does not take its own silence for others'.
            let changed = tokio::select! {
                biased;
                (datagram, from) = receive(&self.voice.socket) => self.hear(&datagram, from, false),
                (datagram, from) = receive_if_any(self.shared.as_ref()) => self.hear(&datagram, from, true),
                () = sleep_until(expiry.unwrap_or_else(Instant::now)), if expiry.is_some() => {
                    self.earshot.expire(Instant::now()).into_iter().for_each(|host| drop(self.silenced.send(host)));
                    true
                }
                () = sleep_until(membership_expiry.unwrap_or_else(Instant::now)), if membership_expiry.is_some() => {
                    self.report_memberships();
                    false
                }
            };
            if changed {
                self.in_range.send_replace(self.earshot.in_range());
                self.handle.bell.ring();
            }
        }
    }

    fn hear(&mut self, datagram: &[u8], from: SocketAddr, is_broadcast: bool) -> bool {
        if datagram == KNOCK && self.handle.reception.answers_knocks() {
            let _ = send(&self.voice.socket, ANSWER, from);
        }
        if let Some(hub_tag) = self.voice.seal.open_membership(datagram) {
            self.memberships.hear(hub_tag, Instant::now());
            self.report_memberships();
        }
        match self.voice.seal.open(datagram) {
            Ok(Announcement { sender, wants_answer, beacon }) if sender != self.voice.name => {
                let is_fixed = self.voice.reachability.note_heard(from, Instant::now()) || wants_answer;
                let has_beacon = !beacon.is_empty();
                let has_restarted = is_fixed && self.earshot.forget_others_at(from, sender);
                // A peer whose broadcasts are heard is on this network, and its camp must soon notice if it has gone.
                let is_far = is_fixed && !is_broadcast && !self.earshot.is_near(sender);
                let until = Instant::now() + if is_far { FIXED_SILENCE } else { SILENCE };
                let is_news = self.earshot.hear(sender, beacon, from, until) || has_restarted;
                if is_broadcast {
                    self.earshot.note_near(sender, until);
                }
                // A newcomer need not wait for the next broadcast. And whoever this device dials will have heard
                // its beacon, and so will notice when it has gone.
                let is_newcomer = is_news && has_beacon && self.earshot.device_count() <= MAX_ANSWERED_DEVICES;
                if wants_answer || (is_newcomer && self.voice.beacon.borrow().is_some()) {
                    let _ = send(&self.voice.socket, &self.voice.announcement(false), from);
                }
                return is_news;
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

async fn receive_if_any(socket: Option<&UdpSocket>) -> (Vec<u8>, SocketAddr) {
    match socket {
        Some(socket) => receive(socket).await,
        None => pending().await,
    }
}
