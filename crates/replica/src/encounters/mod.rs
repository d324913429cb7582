//! A bounded summary of recent encounters, for the overview page and the ferry planner.
//!
//! Each vehicle reports the camps that it has passed, and each hub reports on its camp. Reports spread by gossip within
//! a district. Only two kinds leave it: those of its publishers, and the trails of vehicles that go between districts.
//!
//! A report with an alarm is also pushed, unasked and beyond the allowance, at every contact. That includes a handover,
//! by which a device with a full drive gives away its data.
//!
//! Reports are advice for people, and no decision of a replica rests on them. A device takes an author's own report on
//! the strength of their link, and any other only with its author's signature. See journal/ferry-planning.md.

mod allowance;
pub(crate) mod health;
pub(crate) mod overview;
mod reports;
mod signed;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use floodline_custody::notices::positions;
use floodline_disk::{Disk, Table};
use floodline_fleet::{CampId, Claims, DistrictId, Role, SecretKey};
use floodline_record::{DeviceId, Timestamp};
use serde::{Deserialize, Serialize};

use self::allowance::Allowance;
use self::health::{Checkup, Health, Vitals};
use self::reports::{
    CampState, Content, DAY, DistrictState, Extras, MAX_NAMED, Minutes, Pass, Report, Reports, Versions, is_recent,
};
use self::signed::{Signed, SignedReports};
use self::watch::Watch;
use crate::camp::discovery::Hearing;
use crate::client::Tally;
use crate::context::Context;
use crate::districts::Districts;
use crate::link::message::{Bond, Message};
use crate::link::{Links, Peer};
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};
use crate::storage::trailing::Trailing;
use crate::{LinkId, Millis};

const ROW: &[u8] = b"encounters";
/// The clock starts here, so that it can date what happened before this device first ran.
const EPOCH: Minutes = 30 * DAY;
/// A longer stay at a camp counts as another pass, and a hub reports at most this often. Each report crosses the district.
const REPORT_EVERY: Minutes = 3 * 60;
/// A link between two hubs that has lasted this long is an uplink, and not somebody walking past.
const STANDING_AFTER: Millis = Millis::minutes(25);
/// A report of its own that is this short is sent even if signed ones have used up the allowance.
const LEAST_FOR_OWN: usize = 24;
/// With no free signature, a report is passed on only to a peer that lacks this many versions: two days of a hub's, or more.
const FAR_BEHIND: u32 = 16;
/// The most reports with alarms that are pushed at one contact, at about 90 bytes each.
const MAX_PUSHED: usize = 8;

/// The device that dialled offers its versions. The other replies with its news and its wants, and then gets those.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Gossip {
    Offer(Versions),
    News {
        signed: Vec<Signed>,
        /// The sender's own report, if it cannot spare the bytes for a signature.
        own: Option<Report>,
        wanted: Versions,
    },
}

/// What this part reads of the rest of the replica.
#[derive(Clone, Copy)]
pub(crate) struct Surroundings<'a> {
    pub membership: &'a Membership,
    pub districts: &'a Districts,
    pub secret: &'a SecretKey,
    pub vitals: Vitals<'a>,
    /// Whether this device reports on its camp: it is a hub, or would be one if its drive took writes.
    pub speaks_for_camp: bool,
}

/// Borrows only those parts, so that the caller can change others.
macro_rules! surroundings {
    ($replica:expr) => {
        $crate::encounters::Surroundings {
            membership: &$replica.membership,
            districts: &$replica.districts,
            secret: &$replica.enrolment.secret,
            vitals: $crate::encounters::health::Vitals {
                tally: &$replica.tally,
                outbox: &$replica.outbox,
                time: $replica.time.estimate(),
                is_read_only: $replica.is_read_only,
            },
            speaks_for_camp: match $replica.is_read_only {
                true => $crate::encounters::would_be_hub(&$replica.me, &$replica.membership, &$replica.hearing),
                false => $replica.duty == $crate::camp::election::Duty::Hub,
            },
        }
    };
}
pub(crate) use surroundings;

/// For a device that is read-only. A phone is no loss to a camp that has elected another.
pub(crate) fn would_be_hub(me: &Claims, membership: &Membership, hearing: &Hearing) -> bool {
    me.role == Role::Shelter || hearing.hubs(membership, me).all(|(_, heard)| heard.beacon.camp != me.camp)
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
    signed: SignedReports,
    /// The running time at this start, and what the clock for reports read then.
    started: (Millis, Minutes),
    allowance: Allowance,
    checkup: Checkup,
    /// For each other hub that has an alarm, the version of its report and the peers that it has been pushed to.
    pushed: BTreeMap<DeviceId, (u32, BTreeSet<DeviceId>)>,
    has_changed: bool,
}

impl Encounters {
    /// Running time stops while a device is off, so its own time of day measures that gap. It need not be right.
    pub fn open(disk: &dyn Disk, me: &Claims, now: Millis, wall: Timestamp) -> Self {
        let (state, saved_at, saved_wall, Trailing(signed)) =
            disk.load(Table::State, ROW).unwrap_or((State::default(), EPOCH, wall, Trailing(None)));
        let since = (wall.0.saturating_sub(saved_wall.0) / 60).clamp(0, EPOCH.into()) as Minutes;
        let started = (now, saved_at.saturating_add(since));
        Self {
            me: me.clone(),
            state,
            signed: signed.unwrap_or_default(),
            started,
            allowance: Allowance::default(),
            checkup: Checkup::default(),
            pushed: BTreeMap::new(),
            has_changed: false,
        }
    }

    fn clock(&self, now: Millis) -> Minutes {
        self.started.1.saturating_add(((now - self.started.0).as_seconds() / 60) as Minutes)
    }

    /// The row to save, if it has changed. A handheld's disk is too precious, so it keeps reports only in memory.
    pub fn take_unsaved(&mut self, cx: &Context) -> Option<Vec<u8>> {
        let is_due = std::mem::take(&mut self.has_changed) && self.me.role != Role::Handheld;
        is_due.then(|| encode(&(&self.state, self.clock(cx.now), cx.wall, Trailing(Some(&self.signed)))))
    }

    pub fn save(disk: &mut dyn Disk, row: &[u8]) {
        disk.put(Table::State, ROW, row);
    }

    /// The peer on this link has just said hello.
    pub fn meet(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings, id: LinkId) {
        let Some(peer) = links.peer(id) else { return };
        let now = self.clock(cx.now);
        self.note_seen(peer, around.membership, now);
        if peer.bond == Bond::Handover && around.vitals.is_read_only {
            self.report_on_camp(cx, links, around);
            return self.push_alarms(cx, links, around, id);
        } else if !self.gossips_with(peer) {
            return;
        }
        self.prepare_for_contact(around);
        if !self.me.role.is_vehicle() {
            self.report_on_camp(cx, links, around);
        } else if let Some(camp) = camp_of_hub(peer, around.membership) {
            self.note_pass(around.secret, camp, now);
        }
        self.push_alarms(cx, links, around, id);
        self.offer(cx, links, around, id);
    }

    pub fn has_begun_to_refuse(&self, tally: &Tally) -> bool {
        self.checkup.has_begun_to_refuse(tally, self.me.role)
    }

    /// Tells the peers that are linked already of a first refusal, since they may leave before the next review.
    pub fn raise_alarm(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings) {
        self.checkup.recent_refusals(around.vitals.tally, self.me.role, self.clock(cx.now));
        let listens = |peer: &Peer| self.gossips_with(peer) || around.vitals.is_read_only;
        let peers = links.iter().filter(|(_, link)| link.greeted && link.peer.as_ref().is_some_and(listens));
        for id in Vec::from_iter(peers.map(|(&id, _)| id)) {
            self.report_on_camp(cx, links, around);
            self.push_alarms(cx, links, around, id);
        }
    }

    /// Its own alarm goes every time, in case the last link was cut. Another hub's goes to each peer once.
    fn push_alarms(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings, id: LinkId) {
        let (Some(peer), Surroundings { membership, districts, .. }) = (links.peer(id), around) else { return };
        let is_due = |&Signed { author, report: Report { version, ref content }, .. }: &Signed| {
            let Content::Camp(_, CampState { extras: Extras { health: Some(health), .. }, .. }) = content else {
                return false;
            };
            let was_pushed = self.pushed.get(&author).is_some_and(|it| it.0 == version && it.1.contains(&peer.device));
            membership.get(author).is_some_and(|hub| health.is_failing(hub.role))
                && (districts.is_home_of(peer) || is_for_all(content, districts))
                && (author != peer.device && !was_pushed)
        };
        let mut signed = Vec::from_iter(self.signed.select(self.clock(cx.now), is_due));
        signed.sort_by_key(|it| (it.author != self.me.device, it.report.content.at()));
        signed.truncate(MAX_PUSHED);
        for Signed { author, report, .. } in signed.iter().filter(|it| it.author != self.me.device) {
            let (version, peers) = self.pushed.entry(*author).or_default();
            if std::mem::replace(version, report.version) != report.version {
                peers.clear();
            }
            peers.insert(peer.device);
        }
        if !signed.is_empty() {
            links.send(cx, id, Message::Encounters(Gossip::News { signed, own: None, wanted: Versions::new() }));
        }
    }

    /// Keeps reports flowing over links that stay open. Call it now and then.
    pub fn review(&mut self, cx: &mut Context, links: &mut Links, around: Surroundings) {
        self.checkup.recent_refusals(around.vitals.tally, self.me.role, self.clock(cx.now));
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
        let is_pushed = matches!(&gossip, Gossip::News { wanted, .. } if wanted.is_empty());
        let is_heeded = |peer: &&Peer| self.gossips_with(peer) || (peer.bond == Bond::Handover && is_pushed);
        let Some(peer) = links.peer(id).filter(is_heeded) else { return };
        let (now, me) = (self.clock(cx.now), self.me.device);
        let (theirs, wanted) = match gossip {
            Gossip::Offer(offered) => {
                let held = self.signed.versions(now, |_| true);
                let version_in = |versions: &Versions, author| (author, versions.get(&author).copied().unwrap_or(0));
                let newer = offered.iter().filter(|&(author, it)| Some(it) > held.get(author));
                let known = newer.filter(|(it, _)| around.membership.get(**it).is_some());
                let mut wanted = Versions::from_iter(known.map(|(&it, _)| version_in(&held, it)));
                if self.allowance.is_sparing() {
                    // Only the peer's own report and one signed one are likely to come.
                    let furthest = wanted.iter().max_by_key(|&(it, held)| offered[it] - held).map(|(&it, _)| it);
                    wanted.retain(|&author, _| [Some(me), Some(peer.device), furthest].contains(&Some(author)));
                }
                let shared = self.versions_for(peer, around.districts, now).into_keys();
                let mut theirs = Versions::from_iter(shared.map(|author| version_in(&offered, author)));
                // An author that is behind on its own report has lost a disk, and can check that report only whole.
                wanted.entry(me).and_modify(|version| *version = 0);
                if theirs.get(&peer.device) < held.get(&peer.device) {
                    theirs.entry(peer.device).and_modify(|version| *version = 0);
                }
                (theirs, wanted)
            }
            Gossip::News { signed, own, wanted } => {
                signed.into_iter().for_each(|sent| self.take_signed(around, sent, now));
                if let Some(report) = own.filter(|it| is_fit_for(around.membership, peer.device, it)) {
                    self.has_changed |= self.state.reports.take(peer.device, report, now);
                }
                (wanted, Versions::new())
            }
        };
        if self.allowance.left() == 0 {
            return;
        }
        // Wants cost little, and the peer pays for what they bring.
        self.allowance.spend(encode(&wanted).len());
        let mut signed = self.signed.news(&theirs, now, if self.allowance.is_sparing() { FAR_BEHIND } else { 1 });
        signed.retain(|it| self.allowance.affords_signed(encode(it).len()));
        let own = self.state.reports.news(me, &theirs, now, self.allowance.left().max(LEAST_FOR_OWN)).pop();
        let own = own.map(|(_, report)| report).filter(|_| signed.iter().all(|it| it.author != me));
        if !(signed.is_empty() && own.is_none() && wanted.is_empty()) {
            self.allowance.spend(encode(&own).len());
            links.send(cx, id, Message::Encounters(Gossip::News { signed, own, wanted }));
        }
    }

    fn take_signed(&mut self, around: Surroundings, sent: Signed, now: Minutes) {
        self.allowance.note_peers_signature();
        let author = sent.author;
        if !is_fit_for(around.membership, author, &sent.report) {
            return;
        }
        let report = self.signed.take(around.membership, sent, now);
        if author == self.me.device {
            report.into_iter().for_each(|remembered| self.state.reports.outbid(author, remembered.version));
            self.sign_own(around.secret);
        } else if let Some(report) = report {
            self.state.reports.take_signed(author, report, now);
            self.has_changed = true;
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
                self.allowance.spend(encode(&versions).len());
                links.send(cx, id, Message::Encounters(Gossip::Offer(versions)));
            }
        }
    }

    fn prepare_for_contact(&mut self, around: Surroundings) {
        let traffic = &around.vitals.tally.contact;
        self.allowance.top_up(traffic.by_purpose().iter().map(|(_, bytes)| bytes).sum());
        self.allowance.top_up_signatures(traffic.summaries + traffic.bodies + traffic.receipts);
        // A vehicle that has moved to another district must not spread the old one's reports there.
        if std::mem::replace(&mut self.state.district, around.districts.own()) != around.districts.own() {
            let stays = |author, it: &Content| author == self.me.device || is_for_all(it, around.districts);
            self.state.reports.retain(stays);
            self.signed.retain(stays);
        }
    }

    fn versions_for(&self, peer: &Peer, districts: &Districts, now: Minutes) -> Versions {
        self.signed.versions(now, |content| districts.is_home_of(peer) || is_for_all(content, districts))
    }

    fn note_seen(&mut self, peer: &Peer, membership: &Membership, now: Minutes) {
        if self.me.camp.is_some() && membership.camp_of(peer.device) == self.me.camp && !peer.role.is_vehicle() {
            self.state.watch.note_seen(peer.device, now);
        }
    }

    fn note_pass(&mut self, secret: &SecretKey, camp: CampId, now: Minutes) {
        let is_still_there = matches!(self.state.reports.get(self.me.device), Some(Content::Trail(passes))
            if passes.last().is_some_and(|last| last.camp == camp && now.saturating_sub(last.at) < REPORT_EVERY));
        if !is_still_there {
            self.record(secret, Content::Trail(vec![Pass { camp, at: now }]));
        }
    }

    /// A report is made when one is due, and sooner if the hub's own alarms have changed.
    fn report_on_camp(&mut self, cx: &Context, links: &Links, around: Surroundings) {
        let (now, role, reports) = (self.clock(cx.now), self.me.role, &self.state.reports);
        let (is_due, reported) = match reports.get(self.me.device) {
            Some(Content::Camp(at, state)) => (now.saturating_sub(*at) >= REPORT_EVERY, state.extras.health),
            _ => (true, None),
        };
        if !around.speaks_for_camp {
            return;
        }
        let health = self.checkup.take(cx, role, around.vitals, now);
        let has_changed = reported.map_or(Vec::new(), |it| it.alarms(role)) != health.alarms(role);
        let Some(state) = (is_due || has_changed).then(|| self.camp_state(cx, links, around, health)).flatten() else {
            return;
        };
        self.state.reports.record(self.me.device, Content::Camp(now, state));
        if has_changed || health.is_failing(role) {
            // A full disk may not have saved the versions that peers have. Numbered by the clock, this report comes after
            // all of those, and carriers that can spare few bytes take it first, since everybody is far behind on it.
            self.state.reports.skip_to(self.me.device, now);
        }
        self.sign_own(around.secret);
    }

    /// How this device's camp is at this moment, if the device speaks for it.
    pub fn look_at_camp(&mut self, cx: &Context, links: &Links, around: Surroundings) -> Option<CampState> {
        let now = self.clock(cx.now);
        let health = around.speaks_for_camp.then(|| self.checkup.take(cx, self.me.role, around.vitals, now))?;
        self.camp_state(cx, links, around, health)
    }

    fn camp_state(&mut self, cx: &Context, links: &Links, around: Surroundings, health: Health) -> Option<CampState> {
        let (running, now, Surroundings { membership, districts, .. }) = (cx.now, self.clock(cx.now), around);
        let (camp, role) = (membership.camp_served_by(self.me.device)?, self.me.role);
        let mut uplinks = BTreeSet::new();
        for (link, peer) in links.values().filter_map(|link| Some((link, link.peer.as_ref()?))) {
            self.note_seen(peer, membership, now);
            uplinks.extend(
                camp_of_hub(peer, membership).filter(|&it| it != camp && running - link.opened >= STANDING_AFTER),
            );
        }
        let district = districts.own_rank().map(|_| self.sum_up_district(districts, now));
        let others = district.map(|_| self.count_failing_camps(around, camp, now));
        let failing_camps = others.map(|others| others + u32::from(!health.alarms(role).is_empty()));
        Some(CampState {
            uplinks: uplinks.into_iter().take(MAX_NAMED).collect(),
            extras: Extras { district, health: Some(health), failing_camps },
            ..self.state.watch.state(camp, now, |device| membership.is_lost(device))
        })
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

    /// Among the other camps of this district.
    fn count_failing_camps(
        &self,
        Surroundings { membership, districts, .. }: Surroundings,
        own: CampId,
        now: Minutes,
    ) -> u32 {
        let mut reports = self.state.reports.by_camp();
        reports.retain(|&camp, &mut (hub, at, state)| {
            let is_failing = || Some(!state.extras.health?.alarms(membership.get(hub)?.role).is_empty());
            camp != own
                && is_recent(at, now)
                && districts.of_camp(camp) == districts.own()
                && is_failing() == Some(true)
        });
        reports.len() as u32
    }

    fn record(&mut self, secret: &SecretKey, content: Content) {
        self.state.reports.record(self.me.device, content);
        self.sign_own(secret);
    }

    fn sign_own(&mut self, secret: &SecretKey) {
        if let Some(own) = self.state.reports.report(self.me.device) {
            self.signed.sign(secret, self.me.device, own.clone());
        }
        self.has_changed = true;
    }
}

/// Only vehicles have trails, and they report on no camp.
fn is_fit_for(membership: &Membership, author: DeviceId, report: &Report) -> bool {
    membership.get(author).is_some_and(|it| it.role.is_vehicle() == matches!(report.content, Content::Trail(_)))
}

/// The camp that a peer is the hub of, if this link is from outside that camp.
fn camp_of_hub(peer: &Peer, membership: &Membership) -> Option<CampId> {
    membership.camp_served_by(peer.device).filter(|_| peer.bond == Bond::Far && !peer.role.is_vehicle())
}

/// Whether a report goes to every district.
fn is_for_all(content: &Content, districts: &Districts) -> bool {
    match content {
        Content::Camp(_, state) => state.extras.district.is_some(),
        Content::Trail(passes) => {
            let mut visited = passes.iter().filter_map(|pass| districts.of_camp(pass.camp));
            visited.next().is_some_and(|first| visited.any(|other| other != first))
        }
    }
}
