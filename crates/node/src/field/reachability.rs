//! Whether broadcasts, and the `peers` and `thin_links` in the configuration, work, and whether links carry what is sent.
//! The replica knows only of devices that it can hear and of links that do not open, so these failures are added to its status.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_api::{FailedLink, LinkFailure};
use tokio::time::Instant;

use crate::Config;

/// A peer is asked every second, so this allows for a few lost datagrams and a satellite's round trip.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A fixed peer does not drive off, and on a slow link its beacon can queue behind a minute's worth of data.
pub const FIXED_SILENCE: Duration = Duration::from_secs(90);
/// One link that stalls may be a fade. Another within this long is reported, for this long.
const STALLS_WITHIN: Duration = Duration::from_secs(90);
/// After a link has broken, those that are dialled to its address use small packets for this long. They cost under 1% more.
const NARROW_FOR: Duration = Duration::from_secs(6 * 3600);
const STALLS: &str = "links to it open, and then what is sent is not acknowledged: something on the way loses packets";

/// One entry of `peers`, or one address of a headquarters.
struct FixedPeer {
    /// Only the map lists it, so its silence is not reported.
    is_headquarters: bool,
    /// Every address that it has resolved to.
    addresses: BTreeSet<SocketAddr>,
    /// When it will have been silent for too long.
    answer_due: Instant,
    /// Why it could not be asked, the last time that this was tried.
    error: Option<(LinkFailure, String)>,
    stall: Option<Stall>,
}

/// When a link to a peer last ended with bytes unacknowledged, and whether it was opened after another that had too.
#[derive(Clone, Copy)]
struct Stall {
    at: Instant,
    is_repeat: bool,
}

impl Stall {
    fn after(last: Option<Self>, opened: Instant, now: Instant) -> Self {
        let is_repeat = last.is_some_and(|last| last.is_recent(now) && (last.is_repeat || last.at <= opened));
        Self { at: now, is_repeat }
    }

    fn is_recent(self, now: Instant) -> bool {
        now < self.at + STALLS_WITHIN
    }

    fn is_reported(self, now: Instant) -> bool {
        self.is_repeat && self.is_recent(now)
    }
}

impl FixedPeer {
    fn unheard(is_headquarters: bool, answer_due: Instant) -> Self {
        Self { is_headquarters, addresses: BTreeSet::new(), answer_due, error: None, stall: None }
    }
}

#[derive(Default)]
struct State {
    peers: BTreeMap<String, FixedPeer>,
    /// The recent stalls of neighbours that nothing lists, by the first of their addresses.
    stalls: BTreeMap<SocketAddr, Stall>,
    /// When a link to each host last broke.
    breaks: BTreeMap<IpAddr, Instant>,
    /// The thin links that are not connected, each with the time from which that is reported, and any error.
    thin_links: BTreeMap<String, (Instant, Option<String>)>,
    /// Why the last broadcast was not sent.
    broadcast_failure: Option<FailedLink>,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub struct Reachability(Arc<Mutex<State>>);

impl Reachability {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn watch(&self, config: &Config, now: Instant) {
        let unheard = || FixedPeer::unheard(false, now + FIRST_ANSWER_WITHIN);
        *self.state() = State {
            peers: config.peers.iter().map(|peer| (peer.clone(), unheard())).collect(),
            thin_links: config.thin_links.iter().map(|it| (it.name(), (now + FIRST_ANSWER_WITHIN, None))).collect(),
            ..State::default()
        };
    }

    pub(super) fn list_headquarters(&self, addresses: &[String]) {
        let peers = &mut self.state().peers;
        peers.retain(|address, peer| !peer.is_headquarters || addresses.contains(address));
        for address in addresses {
            peers.entry(address.clone()).or_insert_with(|| FixedPeer::unheard(true, Instant::now()));
        }
    }

    /// Whether `peers` or the map has any of these addresses.
    pub(super) fn lists_any(&self, routes: &[SocketAddr]) -> bool {
        self.state().peers.values().any(|peer| routes.iter().any(|route| peer.addresses.contains(route)))
    }

    /// A link to one of these addresses was made, and has then timed out.
    pub(super) fn note_stall(&self, routes: &[SocketAddr], opened: Instant, now: Instant) {
        let (state, mut is_listed) = (&mut *self.state(), false);
        for peer in state.peers.values_mut().filter(|peer| routes.iter().any(|it| peer.addresses.contains(it))) {
            (peer.stall, is_listed) = (Some(Stall::after(peer.stall, opened, now)), true);
        }
        state.stalls.retain(|_, stall| stall.is_recent(now));
        if let Some(&first) = routes.iter().min().filter(|_| !is_listed) {
            let stall = Stall::after(state.stalls.get(&first).copied(), opened, now);
            state.stalls.insert(first, stall);
        }
    }

    /// A link to that address was made, and has then ended with an error.
    pub(super) fn note_break(&self, route: SocketAddr, now: Instant) {
        let breaks = &mut self.state().breaks;
        breaks.retain(|_, at| now < *at + NARROW_FOR);
        breaks.insert(route.ip().to_canonical(), now);
    }

    /// Whether something on the way to a neighbour may be dropping large packets.
    pub(super) fn may_be_narrow(&self, routes: &[SocketAddr], now: Instant) -> bool {
        let breaks = &self.state().breaks;
        routes.iter().filter_map(|route| breaks.get(&route.ip().to_canonical())).any(|&at| now < at + NARROW_FOR)
    }

    pub(super) fn note_thin_link_up(&self, name: &str) {
        self.state().thin_links.remove(name);
    }

    pub(super) fn note_thin_link_down(&self, name: &str, why: String) {
        self.state().thin_links.insert(name.into(), (Instant::now(), Some(why)));
    }

    pub(super) fn note_addresses(&self, peer: &str, addresses: &[SocketAddr]) {
        if let Some(peer) = self.state().peers.get_mut(peer) {
            peer.addresses.extend(addresses);
        }
    }

    pub(super) fn note_asked(&self, peer: &str, outcome: Result<(), (LinkFailure, &io::Error)>) {
        if let Some(peer) = self.state().peers.get_mut(peer) {
            peer.error = outcome.err().map(|(cause, error)| (cause, error.to_string()));
        }
    }

    /// An announcement has come from that address. Returns whether it is a fixed peer's.
    pub(super) fn note_heard(&self, from: SocketAddr, now: Instant) -> bool {
        let mut is_fixed = false;
        for peer in self.state().peers.values_mut().filter(|peer| peer.addresses.contains(&from)) {
            (peer.answer_due, is_fixed) = (now + FIXED_SILENCE, true);
        }
        is_fixed
    }

    pub(super) fn has_answered_since(&self, peer: &str, asked: Instant) -> bool {
        self.state().peers.get(peer).is_some_and(|peer| peer.answer_due >= asked + FIXED_SILENCE)
    }

    /// The Android app reads `discovery` from the log, for its notification.
    pub(super) fn note_broadcast(&self, failure: Option<FailedLink>) {
        if std::mem::replace(&mut self.state().broadcast_failure, failure.clone()) == failure {
            return;
        }
        match failure {
            Some(FailedLink { cause, detail, .. }) => {
                tracing::warn!(discovery = "failing", ?cause, detail, "this device cannot announce itself");
            }
            None => tracing::info!(discovery = "working", "this device can announce itself again"),
        }
    }

    pub fn failed_links(&self, now: Instant) -> Vec<FailedLink> {
        let state = self.state();
        let silent = state.peers.iter().filter_map(|(name, peer)| {
            let (cause, detail) = match &peer.error {
                Some((cause, error)) => (*cause, Some(error.clone())),
                None if now < peer.answer_due => {
                    peer.stall.filter(|stall| stall.is_reported(now))?;
                    (LinkFailure::Dropped, Some(STALLS.into()))
                }
                None if peer.is_headquarters => return None,
                // The look-up has not returned yet.
                None if peer.addresses.is_empty() => (LinkFailure::UnknownHost, None),
                None => (LinkFailure::NoAnswer, None),
            };
            Some(FailedLink { peer: Some(name.clone()), cause, detail })
        });
        let down = state.thin_links.iter().filter(|(_, (from, _))| now >= *from).map(|(name, (_, why))| FailedLink {
            peer: Some(name.clone()),
            cause: LinkFailure::ThinLinkDown,
            detail: why.clone(),
        });
        let stalled = state.stalls.iter().filter(|(_, stall)| stall.is_reported(now)).map(|(address, _)| FailedLink {
            peer: Some(address.to_string()),
            cause: LinkFailure::Dropped,
            detail: Some(STALLS.into()),
        });
        state.broadcast_failure.clone().into_iter().chain(silent).chain(stalled).chain(down).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fixed_peer_is_reported_only_while_it_is_silent_or_cannot_be_asked() {
        let (reachability, start) = (Reachability::default(), Instant::now());
        let (name, address) = ("base:7351", SocketAddr::from(([127, 0, 0, 1], 7351)));
        let causes = |after| Vec::from_iter(reachability.failed_links(start + after).into_iter().map(|it| it.cause));
        reachability.watch(&Config { peers: vec![name.into()], ..Config::default() }, start);
        assert_eq!(causes(Duration::ZERO), []);
        assert_eq!(causes(FIRST_ANSWER_WITHIN), [LinkFailure::UnknownHost]);

        reachability.note_addresses(name, &[address]);
        assert_eq!(causes(FIRST_ANSWER_WITHIN), [LinkFailure::NoAnswer]);
        assert!(reachability.note_heard(address, start));
        assert_eq!(causes(FIRST_ANSWER_WITHIN), []);
        assert_eq!(causes(FIXED_SILENCE), [LinkFailure::NoAnswer]);

        reachability.note_stall(&[address], start, start);
        assert_eq!(causes(Duration::ZERO), []);
        reachability.note_stall(&[address], start, start);
        assert_eq!(causes(Duration::ZERO), [LinkFailure::Dropped]);
        reachability.note_heard(address, start + STALLS_WITHIN);
        assert_eq!(causes(STALLS_WITHIN), []);

        reachability.note_asked(name, Err((LinkFailure::NoRoute, &io::ErrorKind::NetworkUnreachable.into())));
        assert_eq!(causes(Duration::ZERO), [LinkFailure::NoRoute]);
    }

    #[test]
    fn a_neighbour_whose_link_stalls_is_dialled_with_small_packets_and_reported_if_that_stalls_too() {
        let (reachability, start) = (Reachability::default(), Instant::now());
        let (routes, at) = ([SocketAddr::from(([192, 0, 2, 7], 7351))], |s| start + Duration::from_secs(s));
        let peers = |now| Vec::from_iter(reachability.failed_links(now).into_iter().flat_map(|it| it.peer));
        assert!(!reachability.may_be_narrow(&routes, start));
        reachability.note_break(routes[0], at(10));
        assert!(reachability.may_be_narrow(&routes, at(10)));
        assert!(!reachability.may_be_narrow(&routes, at(10) + NARROW_FOR));

        (10..12).for_each(|ended| reachability.note_stall(&routes, start, at(ended)));
        assert_eq!(peers(at(12)), [""; 0], "one fade has ended two links");
        reachability.note_stall(&routes, at(12), at(30));
        assert_eq!(peers(at(30)), ["192.0.2.7:7351"]);
        assert_eq!(peers(at(30) + STALLS_WITHIN), [""; 0]);
    }
}
