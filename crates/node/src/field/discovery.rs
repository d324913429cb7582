//! Hearing other devices' beacons and memberships, and noticing when they stop.

use std::collections::BTreeSet;
use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use floodline_fleet::Role;
use floodline_platform::DeadlineTimer;
use floodline_replica::{Address, HubTag};
use tokio::net::UdpSocket;
use tokio::sync::{broadcast, mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::announcement::{Announcement, Foreign, Pace, Query};
use super::announcer::Announcer;
use super::broadcast::{receive, send};
use super::cadence::{Event, QUICK_SILENCE};
use super::earshot::{Earshot, InEarshot};
use super::memberships::{Memberships, RecentMemberships};
use super::reachability::FIXED_SILENCE;
use super::return_addresses::ReturnAddresses;
use crate::Handle;
use crate::joining::{ANSWER, KNOCK};

/// How long a resting beacon may go unheard. One may be lost even by IPv6, which it takes only every 9 seconds.
/// `Earshot` probes a dialled device sooner.
const RESTING_SILENCE: Duration = Duration::from_secs(19);
/// With more devices than this in earshot, a newcomer waits for the next broadcast. If every device in a crowd answered
/// every other, 200 of them would send 40,000 datagrams.
const MAX_ANSWERED_DEVICES: usize = 4;
const COMPLAIN_EVERY: Duration = Duration::from_secs(300);

pub struct Discovery {
    announcer: Announcer,
    shared: Option<UdpSocket>,
    earshot: Earshot,
    return_addresses: ReturnAddresses,
    in_range: watch::Sender<InEarshot>,
    memberships: Memberships,
    recent_memberships: RecentMemberships,
    members_in_range: watch::Sender<BTreeSet<HubTag>>,
    silenced: broadcast::Sender<IpAddr>,
    is_headquarters: bool,
    handle: Handle,
    next_complaint: Instant,
}

impl Discovery {
    /// Starts announcing. `run` does the listening.
    pub fn new(
        announcer: Announcer,
        handle: Handle,
        shared: Option<UdpSocket>,
        hub_tag: watch::Receiver<Option<HubTag>>,
        silenced: broadcast::Sender<IpAddr>,
    ) -> Self {
        let (in_range, recent_memberships) = (watch::Sender::default(), RecentMemberships::default());
        if announcer.config.discovery {
            // Sent before any request is served, so that even the first `status` says if broadcasts fail.
            announcer.probe();
            tokio::spawn(announcer.clone().repeat_first_probe());
            handle.spawn_vital(announcer.clone().broadcast_beacon(in_range.subscribe()));
            handle.spawn_vital(announcer.clone().broadcast_membership(hub_tag.clone(), recent_memberships.clone()));
        }
        for peer in &announcer.config.peers {
            handle.spawn_vital(announcer.clone().ask(
                peer.clone(),
                hub_tag.clone(),
                handle.claims().role == Role::Handheld,
            ));
        }
        let (earshot, memberships, members_in_range) = Default::default();
        let next_complaint = Instant::now();
        Self {
            announcer,
            shared,
            earshot,
            return_addresses: ReturnAddresses::default(),
            in_range,
            memberships,
            recent_memberships,
            members_in_range,
            silenced,
            is_headquarters: handle.fleet().headquarters().contains(handle.claims().device),
            handle,
            next_complaint,
        }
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

    /// `dialled` brings each address that this device dials.
    pub async fn run(mut self, mut dialled: mpsc::UnboundedReceiver<Address>, mut timer: DeadlineTimer) {
        loop {
            let (expiry, membership_expiry) = (self.earshot.next_deadline(), self.memberships.next_expiry());
            // Datagrams come first, so that a device that was frozen does not take its own silence for others'.
            let changed = tokio::select! {
                biased;
                (datagram, from) = receive(&self.announcer.socket) => self.hear(&datagram, from, false),
                (datagram, from) = receive_if_any(self.shared.as_ref()) => self.hear(&datagram, from, true),
                Some(address) = dialled.recv() => {
                    self.earshot.note_dialled(address);
                    false
                }
                () = timer.wait(expiry) => self.review_silence(),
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

    /// Probes the devices whose beacons are overdue. Returns whether any route has been given up.
    fn review_silence(&mut self) -> bool {
        let now = Instant::now();
        for route in self.earshot.take_probes(now) {
            let _ = self.announcer.announce_to(route, Query::Probe);
        }
        let silent = self.earshot.expire(now);
        silent.iter().for_each(|&host| drop(self.silenced.send(host)));
        !silent.is_empty()
    }

    /// Returns whether it changes who is in range.
    fn hear_announcement(&mut self, announcement: Announcement, from: SocketAddr, is_broadcast: bool) -> bool {
        let (Announcement { sender, query, pace, beacon }, now) = (announcement, Instant::now());
        let is_listed = self.announcer.reachability.note_heard(from, now);
        if self.is_headquarters && query == Query::FixedPeer && !is_listed {
            // The whole fleet asks, and a headquarters dials none of them, so it has no use for their beacons.
            self.answer(from);
            return false;
        }
        let is_fixed = is_listed || query == Query::FixedPeer;
        if !is_fixed
            && self.announcer.config.interfaces.is_empty()
            && !self.announcer.thin_networks.admit(sender, from, now)
        {
            return false;
        }
        let has_beacon = !beacon.is_empty();
        let has_restarted = is_fixed && self.earshot.forget_others_at(from, sender);
        // A peer whose broadcasts are heard is on this network, and its camp must soon notice if it has gone.
        let is_far = is_fixed && !is_broadcast && !self.earshot.is_near(sender);
        let silence = match pace {
            _ if is_far => FIXED_SILENCE,
            Pace::Resting => RESTING_SILENCE,
            Pace::Quick | Pace::Vehicle => QUICK_SILENCE,
        };
        let is_news = self.earshot.hear(sender, beacon, from, now + silence) || has_restarted;
        if is_broadcast {
            self.earshot.note_near(sender, now + silence);
        }
        match pace {
            Pace::Resting if !is_far => self.earshot.note_resting(sender, now),
            Pace::Vehicle if !is_far => self.announcer.cadence.note(Event::Vehicle, now),
            _ => {}
        }

        let (is_newcomer, is_probe) = (is_news && has_beacon, query == Query::Probe);
        if is_newcomer || (is_probe && is_broadcast) {
            self.announcer.cadence.note(Event::Newcomer, now);
        }
        if is_probe && !is_broadcast && from.is_ipv6() {
            self.announcer.cadence.note_ipv6_probe(now);
        }
        // A newcomer need not wait for the next broadcast. And whoever this device dials will have heard its beacon,
        // and so will notice when it has gone.
        let greets = is_newcomer
            && self.earshot.device_count() <= MAX_ANSWERED_DEVICES
            && self.announcer.beacon.borrow().is_some();
        if greets || query == Query::FixedPeer || (is_probe && !is_broadcast) {
            self.answer(from);
        }
        is_news
    }

    fn answer(&self, to: SocketAddr) {
        let _ = self.return_addresses.send(&self.announcer.socket, &self.announcer.announcement(Query::None), to);
    }

    fn hear(&mut self, datagram: &[u8], from: SocketAddr, is_broadcast: bool) -> bool {
        if datagram == KNOCK && self.handle.reception.answers_knocks() {
            let _ = send(&self.announcer.socket, ANSWER, from);
        }
        if let Some(asked) = self.announcer.seal.open_destination(datagram) {
            self.return_addresses.note(from, asked);
        }
        if let Some(hub_tag) = self.announcer.seal.open_membership(datagram).filter(|_| !self.is_headquarters) {
            self.memberships.hear(hub_tag, Instant::now());
            self.recent_memberships.hear(hub_tag, Instant::now());
            self.report_memberships();
        }
        match self.announcer.seal.open(datagram) {
            Ok(announcement) if announcement.sender != self.announcer.name => {
                return self.hear_announcement(announcement, from, is_broadcast);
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
