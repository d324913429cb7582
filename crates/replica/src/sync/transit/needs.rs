//! Which peers a device fetches segments for, and how it asks for them.
//!
//! If the source has let go of those segments too, it records the request as a need of its own. So a request travels from
//! carrier to carrier until it reaches a shelter.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::{KEEP_FOR, Transit};
use crate::Millis;
use crate::link::fault::Fault;
use crate::log::{Log, Offset};
use crate::storage::rows::fingerprint;
use crate::version::{Span, VersionVector};

/// Each need has a whole vector, so a contact asks for only a few.
const MAX_WANTS: usize = 4;
/// A need is passed on through no more carriers than this, so that one which goes round a loop of routes dies out.
const MAX_HOPS: u8 = 6;
/// Of the contacts that are too short for a source's news, one in this many is kept for that news. A peer that needs the
/// whole history would otherwise leave this device's own camp stale for weeks.
const OWN_NEWS_EVERY: u32 = 4;

/// How far somebody has got who is waiting for segments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Need {
    pub has: VersionVector,
    /// How many carriers it has come through.
    hops: u8,
}

/// Send me segments for these others, up to so many bytes for each.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    wants: Vec<(Need, u64)>,
    /// I have what is between this and my log's vector.
    floor: VersionVector,
    /// Segments that an earlier contact cut short, and how much of each I have.
    pub partial: Vec<(Span, u32)>,
}

impl Request {
    /// Nothing, if there is nothing to ask. Too many needs draw lots, since under any fixed order a few that no source can
    /// serve would shut out the rest.
    pub(super) fn new(all: impl Iterator<Item = (Need, u64)>, floor: &VersionVector, now: Millis) -> Option<Self> {
        let mut wants: Vec<(Need, u64)> = Vec::new();
        for (need, room) in all.filter(|(need, _)| need.hops < MAX_HOPS) {
            match wants.iter_mut().find(|(it, _)| it.has == need.has) {
                Some((same, _)) => same.hops = same.hops.min(need.hops),
                None => wants.push((need, room)),
            }
        }
        if wants.len() > MAX_WANTS {
            wants.sort_by_cached_key(|(need, room)| (*room == 0, fingerprint(&(now, need))));
            wants.truncate(MAX_WANTS);
        }
        (!wants.is_empty()).then(|| Self { wants, floor: floor.clone(), partial: Vec::new() })
    }
}

/// A peer's request, while it is being answered.
pub(crate) struct Relaying {
    request: Request,
    /// A segment that several of the needs lack is sent once.
    sent: BTreeSet<Span>,
    /// The peer's log.
    logged: VersionVector,
    /// It came ahead of the peer's own news, and so is only for segments that the peer's log has had and let go of.
    pub is_early: bool,
    is_done: bool,
}

impl Relaying {
    pub fn new(request: Request, logged: VersionVector, is_early: bool) -> Result<Self, Fault> {
        let is_modest = request.wants.len() <= MAX_WANTS;
        is_modest
            .then_some(Self { request, sent: BTreeSet::new(), logged, is_early, is_done: false })
            .ok_or(Fault::Overloaded)
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// The peer has no room for more.
    pub fn stop(&mut self) {
        self.is_done = true;
    }

    /// The next segment to send, from the log or from transit, and how much of it the peer has. The needs take turns.
    pub fn next(&mut self, disk: &dyn Disk, log: &Log, transit: &Transit) -> Option<(Span, Vec<u8>, u32)> {
        let Request { wants, floor, partial } = &mut self.request;
        for _ in 0..if self.is_done { 0 } else { wants.len() } {
            wants.rotate_left(1);
            let (need, room) = wants.last_mut()?;
            let mut from: Offset = 0;
            while *room > 0 {
                // A stored edition is smaller than its segments.
                let mut items =
                    log.items_from(from).filter(|(_, it)| log.cuts().covered(it.span.stream) < it.span.last);
                let logged =
                    items.find(|(_, it)| it.sealed && !need.has.has(it.span) && need.has.admits(it.span, &it.needs));
                let next = logged.map(|(_, it)| it.span).or_else(|| transit.next_segment(&need.has));
                let Some(span) = next.filter(|&span| !self.is_early || self.logged.has(span)) else { break };
                let is_there = self.logged.has(span) && floor.get(span.stream) < span.first;
                let has = &mut need.has;
                if !is_there && !self.sent.contains(&span) {
                    let bytes = match logged {
                        Some((offset, _)) => disk.get(Table::Segments, &offset.to_be_bytes()),
                        None => transit.segment(disk, span),
                    }?;
                    let left = room.checked_sub(bytes.len() as u64);
                    *room = left.unwrap_or(0);
                    if left.is_some() {
                        has.raise(span.stream, span.last);
                        self.sent.insert(span);
                        let offset = partial.iter().find(|&&(it, _)| it == span).map_or(0, |&(_, offset)| offset);
                        return Some((span, bytes, offset));
                    }
                } else {
                    has.raise(span.stream, span.last);
                    from = logged.map_or(0, |(offset, _)| offset);
                }
            }
        }
        self.is_done = true;
        None
    }

    /// How far the peer can now bring each of the others.
    pub fn into_needs(self) -> impl Iterator<Item = Need> {
        self.request.wants.into_iter().map(|(need, _)| Need { hops: need.hops.saturating_add(1), ..need })
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Peer {
    met: Millis,
    /// Its own need, and those that it has passed on.
    needs: Vec<Need>,
    /// A vehicle or a hub that is behind usually catches up elsewhere, as a new one does at its first shelter. So
    /// nothing is fetched for it until it has come back no further on.
    is_active: bool,
}

/// The peers that this device's log cannot bring up to date. It is empty on nearly every device.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Needs {
    peers: BTreeMap<DeviceId, Peer>,
    /// When this device last had no room in its log for a peer's news.
    stalled: Option<Millis>,
    #[serde(skip)]
    has_changed: bool,
    /// How many contacts in a row with each source have ended before its news did, while some other peer was waiting.
    #[serde(skip)]
    cut_short: BTreeMap<DeviceId, u32>,
}

impl Needs {
    pub(super) fn active(&self) -> impl Iterator<Item = (DeviceId, &Need)> {
        let active = self.peers.iter().filter(|(_, peer)| peer.is_active);
        active.flat_map(|(&device, peer)| peer.needs.iter().map(move |need| (device, need)))
    }

    /// The peers for which segments are being fetched.
    pub fn peers(&self) -> impl Iterator<Item = DeviceId> {
        self.active().map(|(device, _)| device)
    }

    /// Whether this device's log has lately been unable to keep up, so that every peer depends on what it has in transit.
    pub fn is_stalled(&self, now: Millis) -> bool {
        self.stalled.is_some_and(|then| now - then < KEEP_FOR)
    }

    /// Whether to ask a source for other peers' segments ahead of this device's own news. While that news fills every pass,
    /// the log lets go of it before a peer that has fallen behind can take it, and all of it must cross again. Once that
    /// peer has caught up, each segment crosses once for both.
    pub fn asks_first(&self, source: DeviceId) -> bool {
        self.cut_short.get(&source).is_some_and(|contacts| contacts % OWN_NEWS_EVERY != 0)
    }

    /// A contact with a source has ended, which either brought all its news or did not.
    pub fn note_source(&mut self, source: DeviceId, is_drained: bool) {
        if is_drained || self.peers().all(|peer| peer == source) {
            self.cut_short.remove(&source);
        } else {
            *self.cut_short.entry(source).or_default() += 1;
        }
    }

    pub fn note_stall(&mut self, now: Millis) {
        (self.stalled, self.has_changed) = (Some(now), true);
    }

    /// A contact has ended, after which the peer `has` those positions, and wants segments for the `others`.
    pub fn note_contact(
        &mut self,
        peer: (DeviceId, Role),
        has: VersionVector,
        others: Vec<Need>,
        log: &Log,
        now: Millis,
    ) {
        let ((device, role), is_stalled) = (peer, self.is_stalled(now));
        let lacked = |has: &VersionVector| {
            let mut ends = log.floor().beyond(has);
            ends.retain(|stream, last| !log.has_summaries(Span { stream, first: has.get(stream) + 1, last }));
            ends.iter().map(|(stream, _)| (stream, has.get(stream))).collect::<BTreeSet<_>>()
        };
        // A handheld or a drone skips what its carriers have let go of, which is far quicker than having it fetched.
        let own = (is_stalled || role >= Role::Truck).then_some(Need { has, hops: 0 });
        let before = self.peers.remove(&device);
        // A peer that is being helped is helped until it has caught up, since the floor may pass it again meanwhile.
        let is_helped = before.as_ref().is_some_and(|before| before.is_active);
        let is_behind = |has: &VersionVector| !lacked(has).is_empty() || (is_helped && !has.covers(log.vector()));
        let needs: Vec<_> = own.into_iter().chain(others).filter(|it| is_stalled || is_behind(&it.has)).collect();
        let lacked_now = BTreeSet::from_iter(needs.iter().flat_map(|need| lacked(&need.has)));
        self.has_changed |= before.is_some() || !needs.is_empty();
        if !needs.is_empty() {
            let is_stuck = |before: Peer| before.needs.iter().any(|need| !lacked(&need.has).is_disjoint(&lacked_now));
            let is_active = is_stalled || is_helped || role == Role::Shelter || before.is_some_and(is_stuck);
            self.peers.insert(device, Peer { met: now, needs, is_active });
        }
    }

    /// The needs as they would be if the contact ended now, if that would change them.
    pub(super) fn if_cut_off(
        &mut self,
        peer: (DeviceId, Role),
        has: VersionVector,
        log: &Log,
        now: Millis,
    ) -> Option<Self> {
        let before = self.peers.get(&peer.0).into_iter().flat_map(|before| &before.needs);
        let others = before.filter(|need| need.hops > 0).cloned().collect();
        let mut needs = self.clone();
        needs.note_contact(peer, has, others, log, now);
        // The end of the contact must then save the needs again, whatever it finds.
        self.has_changed = needs.has_changed;
        needs.has_changed.then_some(needs)
    }

    pub(super) fn forget_before(&mut self, then: Millis) {
        let count = self.peers.len();
        self.peers.retain(|_, peer| peer.met >= then);
        self.has_changed |= self.peers.len() < count;
    }

    pub(super) fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }
}
