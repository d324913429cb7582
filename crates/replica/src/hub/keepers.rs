//! Choosing a camp's keepers, and replacing those that do not keep up.

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::Role;
use floodline_record::DeviceId;

use super::{Hub, Member};
use crate::camp::election;
use crate::context::Context;
use crate::custody::COPIES;
use crate::link::message::{Bond, ToMember};
use crate::link::{Link, Links, PONG_WITHIN, Shared};
use crate::membership::Membership;
use crate::storage::eviction::Room;
use crate::sync::{Exchange, Exchanges};
use crate::timers::Timer;
use crate::version::{Position, VersionVector};
use crate::{LinkId, Millis, Replica};

/// Keepers beyond the usual number, chosen because they go where the hub's other carriers do not.
const MAX_WALKERS: usize = 4;
/// A keeper that is behind, and gets no further in this long, has stalled. It is found out within twice that.
const HEALTH_CHECK_AFTER: Millis = Millis::seconds(15);
/// A keeper that has stalled or dropped its link is the last choice for this long.
const DOUBT: Millis = Millis::minutes(10);
/// A presence check costs a message to each member, so it is made at most this often.
const CHECK_PRESENCE_EVERY: Millis = Millis::seconds(30);

#[derive(Default)]
pub(super) struct HealthCheck {
    /// The log's frontier at the last health check, and how far each keeper had got.
    frontier: VersionVector,
    progress: BTreeMap<LinkId, u64>,
    pub stalled: BTreeSet<LinkId>,
    doubted: BTreeMap<DeviceId, Millis>,
    /// When the members may next be pinged.
    next_presence_check: Millis,
}

impl HealthCheck {
    pub fn doubt(&mut self, device: DeviceId, now: Millis) {
        self.doubted.retain(|_, until| *until > now);
        self.doubted.insert(device, now + DOUBT);
    }

    pub fn doubts(&self, device: DeviceId, now: Millis) -> bool {
        self.doubted.get(&device).is_some_and(|&until| until > now)
    }
}

impl Hub {
    /// Whether this hub has too few running members to put a write on three disks. Full ones do not count while one
    /// with room may only be behind a repeater that has hung, and in need of another.
    pub(crate) fn is_short_handed(&self, now: Millis, links: &Links) -> bool {
        let is_silent = |id| links.is_silent(now, id, PONG_WITHIN);
        let is_cut_off = |id| is_silent(id) && links.get(&id).is_some_and(Link::is_relayed);
        let misses_room = self.neighbours().any(|(id, member)| !member.is_full() && is_cut_off(id));
        let counts = |&(id, member): &(LinkId, &Member)| !(is_silent(id) || (misses_room && member.is_full()));
        self.neighbours().filter(counts).nth(COPIES - 2).is_none()
    }

    /// A peer that had not answered has spoken. A member may be of more use than those that were chosen meanwhile.
    pub(crate) fn note_peer_awake(&mut self, cx: &mut Context, role: Role, id: LinkId) {
        if self.has_member(id) || role.is_vehicle() {
            cx.timers.set(Timer::PresenceCheck, cx.now);
        }
    }

    pub(crate) fn replace_lost_keepers(&mut self, cx: &mut Context, membership: &Membership) {
        if self.keepers.iter().any(|id| membership.is_lost(self.members[id].device)) {
            cx.timers.set(Timer::Appoint, cx.now);
        }
    }

    /// Whether revoking one shelter would cut off this hub and all these keepers, with all that they have shown others.
    pub(super) fn depend_on_one_shelter(
        &self,
        membership: &Membership,
        me: DeviceId,
        keepers: &BTreeSet<LinkId>,
    ) -> bool {
        let mut members = keepers.iter().filter_map(|id| self.members.get(id));
        !keepers.is_empty() && !members.any(|member| is_independent(membership, me, member))
    }

    pub(crate) fn health_check_soon(&self, cx: &mut Context, role: Role, exchanges: &Exchanges) {
        let needs_a_camp = role.is_vehicle() && self.relay.has_requests() && !exchanges.is_empty();
        if !self.keepers.is_empty() || needs_a_camp {
            cx.timers.set(Timer::HealthCheck, cx.now + HEALTH_CHECK_AFTER);
        }
    }

    /// A member has stalled, and so may any number of others have. Trying them in turn could take many minutes.
    pub(super) fn check_presence(&mut self, cx: &mut Context, links: &mut Links) {
        if cx.now < self.health_check.next_presence_check {
            return;
        }
        self.health_check.next_presence_check = cx.now + CHECK_PRESENCE_EVERY;
        let is_in_doubt = |id: &LinkId| !self.is_keeper(*id) || self.health_check.stalled.contains(id);
        let others = self.neighbours().map(|(id, _)| id).filter(is_in_doubt);
        others.collect::<Vec<_>>().into_iter().for_each(|id| links.ping(cx, id));
        cx.timers.set(Timer::PresenceCheck, cx.now + PONG_WITHIN);
    }
}

fn is_independent(membership: &Membership, me: DeviceId, member: &Member) -> bool {
    let sponsor = |device| membership.certificate(device).and_then(|it| it.sponsor()).unwrap_or(device);
    sponsor(member.device) != sponsor(me)
}

impl Links {
    /// Adds one peer to the presence check, unless it has already failed to answer.
    pub(super) fn call_on(&mut self, cx: &mut Context, id: LinkId) {
        if !self.is_silent(cx.now, id, PONG_WITHIN) {
            self.ping(cx, id);
            cx.timers.set(Timer::PresenceCheck, cx.now + PONG_WITHIN);
        }
    }
}

/// A vehicle has no members, so its own fresh writes rest on the hubs that it is linked to.
fn check_on_camps(cx: &mut Context, links: &mut Links, exchanges: &Exchanges) {
    let hubs = exchanges.iter().filter(|(_, exchange)| exchange.bond == Bond::Far).map(|(&id, _)| id);
    hubs.collect::<Vec<_>>().into_iter().for_each(|id| links.ping(cx, id));
    cx.timers.set(Timer::PresenceCheck, cx.now + PONG_WITHIN);
}

impl Replica {
    pub(crate) fn health_check(&mut self) {
        let (mut progress, mut stalled, mut behind) = (BTreeMap::new(), BTreeSet::new(), false);
        let health_check = &self.hub.health_check;
        for &id in &self.hub.keepers {
            let Some(Exchange { confirmed, yields_until, pieces_sent, .. }) = self.exchanges.get(&id) else { continue };
            // One that has been paused since the last health check has had no chance.
            if self.cx.now - HEALTH_CHECK_AFTER < *yields_until {
                behind = true;
                continue;
            }
            // A keeper that gives no receipts is as little use as one that takes nothing.
            let receipted = self.hub.receipted_by(self.stream, self.hub.members[&id].device);
            // One that claims positions which this hub has not yet given out is sent none of them, so it owes even sealed ones.
            let overclaims = confirmed.get(self.stream) > self.log.vector().get(self.stream);
            let owes = |n| n > receipted && (overclaims || self.log.is_loose(Position { stream: self.stream, n }));
            let has =
                |frontier: &VersionVector| self.log.peer_meets(confirmed, frontier) && !owes(frontier.get(self.stream));
            // On a crowded radio a bundle can take longer than a health check, and a successor would be slower still.
            let got = confirmed.total() + u64::from(receipted) + pieces_sent;
            stalled
                .extend((health_check.progress.get(&id) == Some(&got) && !has(&health_check.frontier)).then_some(id));
            behind |= !has(self.log.frontier()) && !stalled.contains(&id);
            progress.insert(id, got);
        }
        for id in &stalled {
            self.hub.health_check.doubt(self.hub.members[id].device, self.cx.now);
        }
        let (health_check, has_stalled) = (&mut self.hub.health_check, !stalled.is_empty());
        (health_check.frontier, health_check.progress) = (self.log.frontier().clone(), progress);
        if std::mem::replace(&mut health_check.stalled, stalled) != health_check.stalled {
            self.appoint(true);
        }
        if has_stalled {
            self.hub.check_presence(&mut self.cx, &mut self.links);
        }
        if self.me.role.is_vehicle() && self.hub.relay.has_requests() {
            check_on_camps(&mut self.cx, &mut self.links, &self.exchanges);
        }
        self.hub.relay.review_soon(&mut self.cx);
        if behind {
            self.hub.health_check_soon(&mut self.cx, self.me.role, &self.exchanges);
        }
    }

    /// The members that are running have had time to answer.
    pub(crate) fn end_presence_check(&mut self) {
        if self.hub.keepers.iter().any(|&id| self.links.is_silent(self.cx.now, id, PONG_WITHIN)) {
            self.appoint(true);
        }
        self.hub.relay.review_soon(&mut self.cx);
        election::reconsider(&mut self.cx);
    }

    /// Chooses the keepers: every shelter, enough others to make three with the hub, and a few walkers.
    /// Devices with no log are passed over unless `anyone`, since filling one takes the radio for a while.
    pub(crate) fn appoint(&mut self, anyone: bool) {
        let hub = &self.hub;
        let mut candidates: Vec<_> = hub.neighbours().collect();
        candidates.retain(|(_, member)| member.holds_data || member.walker || member.role == Role::Shelter || anyone);
        candidates.sort_by_key(|&(id, member)| {
            let doubted = hub.health_check.doubts(member.device, self.cx.now);
            let is_far_off = self.links.get(&id).is_some_and(Link::is_relayed);
            let is_absent =
                self.membership.is_lost(member.device) || self.links.is_silent(self.cx.now, id, PONG_WITHIN);
            (
                is_absent,
                member.is_full(),
                doubted,
                !hub.is_keeper(id),
                !member.holds_data,
                is_far_off,
                member.walker,
                // A small phone that fills with others' writes soon has no room for its own.
                std::cmp::Reverse(member.free_mb),
                member.device,
            )
        });
        let (mut chosen, mut steady, mut walkers) =
            (BTreeSet::new(), usize::from(!self.membership.is_lost(self.me.device)), 0);
        // Phones that were posted here and have stayed must not keep out the one that links two districts.
        let mut arrivals: Vec<_> =
            candidates.iter().filter(|(_, it)| it.walker && !it.is_full()).map(|&(id, _)| id).collect();
        arrivals.sort_unstable();
        let earliest = arrivals.into_iter().nth_back(MAX_WALKERS - 1).filter(|_| self.districts.is_divided());
        for (id, member) in candidates {
            // A shelter that is catching up may be days from being of any use.
            let counts = member.role != Role::Shelter
                || self.exchanges.get(&id).is_some_and(|e| self.log.peer_meets(&e.confirmed, self.log.floor()));
            let walks = member.walker && !member.is_full() && walkers < MAX_WALKERS && Some(id) >= earliest;
            if member.role == Role::Shelter || steady < COPIES || walks {
                chosen.insert(id);
                steady += usize::from(
                    counts && !self.membership.is_lost(member.device) && !hub.health_check.stalled.contains(&id),
                );
                walkers += usize::from(walks);
            }
        }
        // With few shelters, third copies fall to handhelds, so some keeper should have room for more.
        let is_ample = |member: &Member| member.room == Room::Ample && member.role != Role::Shelter;
        if self.membership.has_few_shelters() && anyone && !chosen.iter().any(|id| is_ample(&hub.members[id])) {
            let ample = hub.neighbours().filter(|(_, member)| is_ample(member));
            chosen.extend(ample.max_by_key(|&(id, member)| (hub.is_keeper(id), member.holds_data)).map(|(id, _)| id));
        }
        if self.hub.depend_on_one_shelter(&self.membership, self.me.device, &chosen) {
            let others = hub.neighbours().filter(|(_, it)| {
                is_independent(&self.membership, self.me.device, it) && !self.membership.is_lost(it.device)
            });
            let best = others.max_by_key(|&(id, member)| (!member.is_full(), hub.is_keeper(id), member.holds_data));
            chosen.extend(best.map(|(id, _)| id));
        }
        let before = std::mem::replace(&mut self.hub.keepers, chosen.clone());
        for &id in before.symmetric_difference(&chosen) {
            self.send(id, ToMember::Appoint(chosen.contains(&id)));
            self.start_exchange(id, Shared::default());
            self.hub.admission.let_through(&mut self.cx, &mut self.links, id);
            if let Some(member) = self.hub.members.get_mut(&id) {
                member.holds_data = true;
            }
            self.exchanges.invalidate_offers();
            self.hub.health_check_soon(&mut self.cx, self.me.role, &self.exchanges);
        }
        self.pass_on_waiting();
    }
}
