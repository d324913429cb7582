//! A bounded summary of recent encounters, for the overview page and the ferry planner.
//!
//! Each vehicle reports the camps that it has passed, and each hub reports on its camp. Reports spread by gossip within
//! a district. Only two kinds leave it: those of its publishers, and the trails of vehicles that go between districts.
//!
//! Reports are advice for people, and no decision of a replica rests on them. So, like delivery scores, they are not
//! signed: a signature would be ten times the size of what it signed. See journal/ferry-planning.md.

mod allowance;
pub(crate) mod overview;
pub(crate) mod positions;
mod reports;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::BTreeSet;

use floodline_api::Traffic;
use floodline_disk::{Disk, Table};
use floodline_fleet::{CampId, Claims, DistrictId, Role};
use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

use self::allowance::Allowance;
use self::reports::{
    CampState, Content, DAY, DistrictState, MAX_NAMED, Minutes, Pass, Report, Reports, Versions, is_recent,
};
use self::watch::Watch;
use crate::context::Context;
use crate::districts::Districts;
use crate::link::message::{Bond, Message};
use crate::link::{Links, Peer};
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};
use crate::{LinkId, Millis};

const ROW: &[u8] = b"encounters";
/// The clock starts here, so that it can date what happened before this device first ran.
const EPOCH: Minutes = 30 * DAY;
/// A longer stay at a camp counts as another pass, and a hub reports at most this often. Each report crosses the district.
const REPORT_EVERY: Minutes = 3 * 60;
/// A link between two hubs that has lasted this long is an uplink, and not somebody walking past.
const STANDING_AFTER: Millis = Millis::minutes(25);

/// The device that dialled offers its versions. The other replies with its news and its wants, and then gets those.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Gossip {
    Offer(Versions),
    News { reports: Vec<(DeviceId, Report)>, wanted: Versions },
}

/// What this part reads of the rest of the replica.
#[derive(Clone, Copy)]
pub(crate) struct Surroundings<'a> {
    pub membership: &'a Membership,
    pub districts: &'a Districts,
    /// What has come over contacts since this start.
    pub traffic: &'a Traffic,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    reports: Reports,
    watch: Watch,
    /// The district in which the reports were gathered.
    district: Option<DistrictId>,
}

pub(crate) struct Encounters {
    me: Claims,
    state: State,
    /// The running time at this start, and what the clock for reports read then.
    started: (Millis, Minutes),
    allowance: Allowance,
    has_changed: bool,
}

impl Encounters {
    /// Running time stops while a device is off, so its own time of day measures that gap. It need not be right.
    pub fn open(disk: &dyn Disk, me: &Claims, now: Millis, wall: Timestamp) -> Self {
        let (state, saved_at, saved_wall) = disk.load(Table::State, ROW).unwrap_or((State::default(), EPOCH, wall));
        let since = (wall.0.saturating_sub(saved_wall.0) / 60).clamp(0, EPOCH.into()) as Minutes;
        let started = (now, saved_at.saturating_add(since));
        Self { me: me.clone(), state, started, allowance: Allowance::default(), has_changed: false }
    }

    fn clock(&self, now: Millis) -> Minutes {
        self.started.1.saturating_add(((now - self.started.0).as_seconds() / 60) as Minutes)
    }

    /// The row to save, if it has changed. A handheld's disk is too precious, so it keeps reports only in memory.
    pub fn take_unsaved(&mut self, cx: &Context) -> Option<Vec<u8>> {
        let is_due = std::mem::take(&mut self.has_changed) && self.me.role != Role::Handheld;
        is_due.then(|| encode(&(&self.state, self.clock(cx.now), cx.wall)))
    }

    pub fn save(disk: &mut dyn Disk, row: &[u8]) {
        disk.put(Table::State, ROW, row);
    }

    /// The peer on this link has just said hello.
    pub fn meet(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings, id: LinkId) {
        let Some(peer) = links.peer(id) else { return };
        let now = self.clock(cx.now);
        self.note_seen(peer, around.membership, now);
        if !self.gossips_with(peer) {
            return;
        }
        self.prepare_for_contact(around);
        if !self.me.role.is_vehicle() {
            self.report_on_camp(cx.now, links, around);
        } else if let Some(camp) = camp_of_hub(peer, around.membership) {
            self.note_pass(camp, now);
        }
        self.offer(cx, links, around, id);
    }

    /// Keeps reports flowing over links that stay open. Call it now and then.
    pub fn review(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings) {
        let standing = links.iter().filter(|(_, link)| link.greeted && cx.now - link.opened >= STANDING_AFTER);
        for id in Vec::from_iter(standing.map(|(&id, _)| id)) {
            self.meet(cx, links, around, id);
        }
    }

    /// A link is ending. `is_drained` says whether all its summaries have crossed.
    pub fn part(&mut self, now: Millis, membership: &Membership, peer: &Peer, is_drained: bool) {
        self.note_seen(peer, membership, self.clock(now));
        if peer.bond == Bond::Far && peer.role.is_vehicle() {
            self.state.watch.note_pass(!is_drained);
        }
    }

    pub fn take(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings, id: LinkId, gossip: Gossip) {
        let Some(peer) = links.peer(id).filter(|peer| self.gossips_with(peer)) else { return };
        let (now, me) = (self.clock(cx.now), self.me.device);
        let (theirs, wanted) = match gossip {
            Gossip::Offer(offered) => {
                if let Some(&remembered) = offered.get(&me) {
                    self.state.reports.outbid(me, remembered);
                }
                let held = self.state.reports.versions(now, |_| true);
                let version_in = |versions: &Versions, author| (author, versions.get(&author).copied().unwrap_or(0));
                let newer = offered.iter().filter(|&(author, it)| Some(it) > held.get(author) && *author != me);
                let wanted =
                    newer.filter(|(it, _)| around.membership.get(**it).is_some()).map(|(&it, _)| version_in(&held, it));
                let shared = self.versions_for(peer, around.districts, now).into_keys();
                (shared.map(|author| version_in(&offered, author)).collect(), wanted.collect())
            }
            Gossip::News { reports, wanted } => {
                reports
                    .into_iter()
                    .for_each(|(author, report)| self.take_report(around.membership, author, report, now));
                (wanted, Versions::new())
            }
        };
        // Wants cost little, and the peer pays for what they bring.
        let room = self.allowance.left().saturating_sub(encode(&wanted).len());
        let reports = self.state.reports.news(me, &theirs, now, room);
        if self.allowance.left() > 0 && !(reports.is_empty() && wanted.is_empty()) {
            self.send(cx, links, id, Gossip::News { reports, wanted });
        }
    }

    fn take_report(&mut self, membership: &Membership, author: DeviceId, report: Report, now: Minutes) {
        let is_trail = matches!(report.content, Content::Trail(_));
        if author == self.me.device {
            self.state.reports.outbid(author, report.version);
        } else if membership.get(author).is_some_and(|it| it.role.is_vehicle() == is_trail) {
            self.has_changed |= self.state.reports.take(author, report, now);
        }
    }

    /// A camp's handhelds have no use for reports, unless one is its hub.
    fn gossips_with(&self, peer: &Peer) -> bool {
        peer.bond == Bond::Far || (peer.bond != Bond::Handover && peer.role.min(self.me.role) > Role::Handheld)
    }

    fn offer(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings, id: LinkId) {
        let dialled = links.get(&id).filter(|link| link.address.is_some()).and_then(|link| link.peer.as_ref());
        if let Some(peer) = dialled {
            let versions = self.versions_for(peer, around.districts, self.clock(cx.now));
            if self.allowance.can_open_with(encode(&versions).len()) {
                self.send(cx, links, id, Gossip::Offer(versions));
            }
        }
    }

    fn prepare_for_contact(&mut self, around: Surroundings) {
        self.allowance.top_up(around.traffic.by_purpose().iter().map(|(_, bytes)| bytes).sum());
        // A vehicle that has moved to another district must not spread the old one's reports there.
        if std::mem::replace(&mut self.state.district, around.districts.own()) != around.districts.own() {
            self.state.reports.retain(|author, it| author == self.me.device || is_for_all(it, around.districts));
        }
    }

    fn versions_for(&self, peer: &Peer, districts: &Districts, now: Minutes) -> Versions {
        self.state.reports.versions(now, |content| districts.is_home_of(peer) || is_for_all(content, districts))
    }

    fn send(&mut self, cx: &mut Context, links: &mut Links, id: LinkId, gossip: Gossip) {
        self.allowance.spend(encode(&gossip).len());
        links.send(cx, id, Message::Encounters(gossip));
    }

    fn note_seen(&mut self, peer: &Peer, membership: &Membership, now: Minutes) {
        if self.me.camp.is_some() && membership.camp_of(peer.device) == self.me.camp && !peer.role.is_vehicle() {
            self.state.watch.note_seen(peer.device, now);
        }
    }

    fn note_pass(&mut self, camp: CampId, now: Minutes) {
        let is_still_there = matches!(self.state.reports.get(self.me.device), Some(Content::Trail(passes))
            if passes.last().is_some_and(|last| last.camp == camp && now.saturating_sub(last.at) < REPORT_EVERY));
        if !is_still_there {
            self.record(Content::Trail(vec![Pass { camp, at: now }]));
        }
    }

    fn report_on_camp(&mut self, running: Millis, links: &Links, around: Surroundings) {
        let (now, Surroundings { membership, districts, .. }) = (self.clock(running), around);
        let is_due =
            self.state.reports.get(self.me.device).is_none_or(|own| now.saturating_sub(own.at()) >= REPORT_EVERY);
        let is_hub = || links.values().any(|link| link.is_far());
        let Some(camp) = membership.camp_served_by(self.me.device).filter(|_| is_due && is_hub()) else { return };
        let mut uplinks = BTreeSet::new();
        for (link, peer) in links.values().filter_map(|link| Some((link, link.peer.as_ref()?))) {
            self.note_seen(peer, membership, now);
            uplinks.extend(
                camp_of_hub(peer, membership).filter(|&it| it != camp && running - link.opened >= STANDING_AFTER),
            );
        }
        let state = CampState {
            uplinks: uplinks.into_iter().take(MAX_NAMED).collect(),
            district: districts.own_rank().map(|_| self.sum_up_district(districts, now)),
            ..self.state.watch.state(camp, now, |device| membership.is_lost(device))
        };
        self.record(Content::Camp(now, state));
    }

    fn sum_up_district(&self, districts: &Districts, now: Minutes) -> DistrictState {
        let (mut sum, mut passes_per_day) = (DistrictState::default(), 0.0);
        for (_, content) in self.state.reports.iter().filter(|(_, it)| is_recent(it.at(), now)) {
            match content {
                Content::Trail(passes) if !is_for_all(content, districts) => {
                    let span = passes.first().map_or(0, |first| content.at() - first.at);
                    passes_per_day += passes.len() as f64 * f64::from(DAY) / f64::from(span.max(DAY));
                    sum.vehicles += 1;
                }
                _ => {}
            }
        }
        for (camp, (_, at, state)) in self.state.reports.by_camp() {
            if is_recent(at, now) && districts.of_camp(camp) == districts.own() {
                sum.camps_with_short_passes += u32::from(state.short_passes > 0);
                sum.silent += u32::from(state.silent);
            }
        }
        DistrictState { passes_per_day: passes_per_day.round() as u32, ..sum }
    }

    fn record(&mut self, content: Content) {
        self.state.reports.record(self.me.device, content);
        self.has_changed = true;
    }
}

/// The camp that a peer is the hub of, if this link is from outside that camp.
fn camp_of_hub(peer: &Peer, membership: &Membership) -> Option<CampId> {
    membership.camp_served_by(peer.device).filter(|_| peer.bond == Bond::Far && !peer.role.is_vehicle())
}

/// Whether a report goes to every district.
fn is_for_all(content: &Content, districts: &Districts) -> bool {
    match content {
        Content::Camp(_, state) => state.district.is_some(),
        Content::Trail(passes) => {
            let mut visited = passes.iter().filter_map(|pass| districts.of_camp(pass.camp));
            visited.next().is_some_and(|first| visited.any(|other| other != first))
        }
    }
}
