//! Connects the writer's backlog and the hub's relay (`copies/`) to this device's links, log and disk.

use std::collections::BTreeSet;

use floodline_fleet::Role;
use floodline_record::DeviceId;

use super::whole_copies;
use crate::bodies::camp_backlog::has_enough_waiting;
use crate::camp::discovery::Hearing;
use crate::context::Context;
use crate::custody::copies::{Candidate, Copying, FRESH_FOR, LONGEST_PAUSE, Progress, Rank, Unpledged, Wanted};
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::{COPIES, Standing};
use crate::hub::intake::can_place_now;
use crate::link::fault::Fault;
use crate::link::message::{Awaited, Bond};
use crate::link::{LOCAL, Link, Links, PONG_WITHIN, Shared};
use crate::log::Handed;
use crate::member::Settled;
use crate::storage::eviction::Use;
use crate::sync::{Exchange, Exchanges};
use crate::timers::Timer;
use crate::version::Position;
use crate::{LinkId, Millis, Replica};

/// A hub or a vehicle that stays in range for longer than a pass is asked to hold copies.
const STAYS_AFTER: Millis = Millis::seconds(30);
/// A vehicle that has been in range for less may be gone before it could catch up, so its link is never paused.
pub(crate) const PARKED_AFTER: Millis = Millis::seconds(45);
/// A shorter pause is not worth a message to every peer.
const SHORTEST_PAUSE: Millis = Millis::seconds(5);
/// The runs that a member is remembered to have lost. It is far more than a phone makes between two passes.
const MAX_FORGOTTEN: usize = 1024;

impl Exchanges {
    /// Stops the bulk on this device's links, both ways, except with a vehicle that is only passing.
    fn pause_bulk(&mut self, cx: &mut Context, role: Role, hearing: &Hearing, links: &mut Links, span: Millis) {
        let (now, until) = (cx.now, cx.now + span);
        let is_news = |exchange: &Exchange| match span {
            Millis(0) => now < exchange.yields_until,
            _ => span >= SHORTEST_PAUSE && (until - exchange.yields_until).0 >= span.0 / 2,
        };
        let stays = |id| links.is_on_foot(role, id) || hearing.stay(cx.now, links, id) >= PARKED_AFTER;
        let due = self.iter().filter(|&(&id, exchange)| exchange.bond != Bond::Thin && is_news(exchange) && stays(id));
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.entry(id).and_modify(|exchange| exchange.yields_until = until);
            links.send(cx, id, Copying::Pause(span));
        }
    }
}

impl Replica {
    pub(crate) fn take_copying(&mut self, from: LinkId, message: Copying) -> Result<(), Fault> {
        let peer = if from == LOCAL {
            Some((self.me.device, Bond::Camp))
        } else {
            self.links.peer(from).map(|it| (it.device, it.bond))
        };
        let (device, bond) =
            peer.filter(|&(_, bond)| matches!(bond, Bond::Camp | Bond::Far | Bond::Aside)).ok_or(Fault::OutOfTurn)?;
        let (is_from_hub, is_far) = (self.links.upstream == Some(from), bond == Bond::Far);
        match message {
            Copying::Request(write, _) if write.id.writer.device != device => return Err(Fault::Forged),
            Copying::Request(write, due) if is_far || self.hub.has_member(from) => {
                self.hub.relay.take_request(from, write, due, self.cx.now);
            }
            Copying::Done { id, holders, has_room } if is_from_hub => {
                let is_custodied = self.outbox.get(id).is_none_or(|own| own.standing() > Standing::Saved);
                let is_copied = is_custodied || holders.len() >= COPIES;
                self.outbox.backlog.note_answer(id, is_copied);
                // A laptop's import would fill every phone with second copies, and leave no room for a sighting's third.
                self.outbox.backlog.is_log_failing = !is_copied && self.me.role != floodline_fleet::Role::Shelter;
                if let Some(number) = self.outbox.get(id).map(|own| own.number) {
                    self.outbox.backlog.note_whether_lone(number, holders.len() <= 1);
                }
                if has_room && !is_copied {
                    self.outbox.backlog.go_on_retrying();
                }
                self.hand_in();
            }
            Copying::Done { id, holders, .. } => self.hub.relay.note_relayed(from, id, &holders),
            Copying::Retry if is_from_hub => {
                self.outbox.backlog.retry(self.cx.now);
                // A newcomer that is too full to pledge may yet keep second copies.
                self.outbox.backlog.retry_seconds();
                self.hand_in();
            }
            Copying::Retry => self.hub.relay.note_room(from, device),
            Copying::Fetch(id) if is_from_hub || is_far => {
                let is_requested = self.outbox.backlog.is_requested(id);
                match self.outbox.handed(&*self.cx.disk, id).filter(|_| is_requested) {
                    Some(handed) => self.send_packed(from, Copying::Fetched(Box::new(handed))),
                    None => self.send(from, Copying::Withdrawn(id)),
                }
            }
            Copying::Fetched(handed) => {
                if from != LOCAL {
                    // A false one would make the holders drop this hub.
                    handed.write.verify(&self.membership).inspect_err(|_| {
                        self.hub.give_up_copying(&mut self.cx, &mut self.links, from, handed.write.update.id)
                    })?;
                }
                self.hub.relay.take_whole(from, &handed, self.cx.now);
            }
            Copying::Withdrawn(id) => self.hub.give_up_copying(&mut self.cx, &mut self.links, from, id),
            Copying::BodyStore { handed, position, is_urgent } if is_from_hub || is_far => {
                let id = handed.write.update.id;
                let has_it = match position.filter(|_| is_from_hub) {
                    Some(position) => {
                        self.hold_placed(*handed, position, if is_urgent { Use::FreshCopy } else { Use::Carry })
                    }
                    None if is_far
                        && !is_urgent
                        && !can_place_now(&self.duty, &self.log, &handed)
                        && !self.waiting.has_unplaced(id)
                        && has_enough_waiting(self.me.role, &*self.cx.disk) =>
                    {
                        Ok(false)
                    }
                    None => self.take_handed(from, *handed),
                };
                self.send(from, Copying::Held(id, has_it == Ok(true)));
                has_it?;
            }
            Copying::Held(id, has_it) => {
                let was_sent = self.hub.relay.note_held(from, device, id, has_it) | self.hub.whole_copies.has(id, from);
                if was_sent && has_it && from != LOCAL && self.hub.has_member(from) {
                    self.hub.whole_copies.prune(|write| self.waiting.has_unplaced(write));
                    self.hub.whole_copies.note(id, from, whole_copies::Progress::OnItsDisk);
                }
            }
            Copying::Pause(span) => {
                let span = span.min(LONGEST_PAUSE);
                self.exchanges.entry(from).and_modify(|exchange| exchange.yields_until = self.cx.now + span);
                // Only its own hub may pause a device's other links.
                if is_from_hub {
                    self.exchanges.pause_bulk(&mut self.cx, self.me.role, &self.hearing, &mut self.links, span);
                }
            }
            Copying::SecondWanted(id, holders) if is_from_hub => {
                if let Some(own) = self.outbox.get(id).filter(|own| own.standing() == Standing::Saved) {
                    let is_fresh = own.made.is_some_and(|made| self.cx.now - made < FRESH_FOR);
                    let (number, other) = (own.number, holders.iter().copied().find(|&it| it != self.me.device));
                    let earlier = self.outbox.backlog.note_second_holder(number, other);
                    // Every change of hubs goes through the older writes again, and their second copies need the radio.
                    if (other.is_none() || is_fresh)
                        && let Some(handed) = self.outbox.handed(&*self.cx.disk, id)
                    {
                        let earlier_holder = earlier.filter(|it| !holders.contains(it));
                        let copy = Unpledged { handed, holders, earlier_holder };
                        self.send_packed(from, Copying::Second(Box::new(copy)));
                    }
                }
            }
            Copying::Second(copy) if is_from_hub && from != LOCAL => {
                let write = &copy.handed.write;
                self.second_copies.weighed.verify(&copy.handed, &self.membership)?;
                let what = if copy.rank() == Rank::Third { Use::FreshCopy } else { Use::SecondCopy };
                self.make_room_for(what, write.bytes());
                let budget = self.budget();
                if !self.second_copies.keep_ranked(&mut *self.cx.disk, budget, &copy) {
                    self.send_packed(from, Copying::SecondRefused(copy));
                } else if !write.lacks_its_body() {
                    self.send(from, Copying::SecondKept(write.update.id, copy.holders));
                }
            }
            Copying::SecondRefused(copy) if self.hub.has_member(from) => {
                self.hub.note_refusal(from, &copy);
                self.take_copying(from, Copying::Second(copy))?;
            }
            Copying::Second(mut copy) if self.hub.has_member(from) => {
                self.second_copies.weighed.verify(&copy.handed, &self.membership)?;
                self.make_room_for(Use::FreshCopy, copy.handed.write.bytes());
                let (id, budget) = (copy.handed.write.update.id, self.budget());
                let earlier = copy.earlier_holder.take().and_then(|holder| self.hub.link_to(holder));
                loop {
                    let member = earlier.filter(|&link| link != LOCAL).or_else(|| self.hub.next_holder(&copy));
                    let is_own_turn = match (earlier, copy.rank()) {
                        (Some(link), _) => link == LOCAL,
                        (None, Rank::SecondSummary) => true,
                        (None, Rank::SecondText) => member.is_none() || budget.hub_can_spare_room(),
                        (None, Rank::Third) => member.is_none(),
                    };
                    if is_own_turn
                        && !copy.holders.contains(&self.me.device)
                        && self.second_copies.keep_ranked(&mut *self.cx.disk, budget, &copy)
                    {
                        if !copy.handed.write.lacks_its_body() {
                            self.take_copying(LOCAL, Copying::SecondKept(id, copy.holders))?;
                        }
                        break;
                    } else if let Some(member) = member {
                        self.send_packed(member, Copying::Second(copy));
                        break;
                    } else if copy.rank() != Rank::SecondText {
                        break;
                    }
                    copy.handed.write.body = None;
                }
            }
            Copying::SecondKept(id, mut holders) if from == LOCAL || self.hub.has_member(from) => {
                holders.push(device);
                if let Some(writer) = self.hub.link_to(id.writer.device) {
                    if holders.len() < COPIES {
                        self.send(writer, Copying::Seconded(id, device));
                    }
                    if self.hub.may_find_holder(&holders) {
                        self.send(writer, Copying::SecondWanted(id, holders));
                    }
                }
            }
            Copying::Seconded(id, holder) if is_from_hub => {
                if let Some(number) = self.outbox.get(id).map(|own| own.number) {
                    self.outbox.backlog.note_second_holder(number, Some(holder));
                    self.outbox.backlog.note_whether_lone(number, false);
                }
                self.hand_in();
            }
            Copying::RoomForSeconds if self.hub.has_member(from) => {
                self.hub.members.entry(from).and_modify(|member| member.smallest_refused = None);
                Vec::from_iter(self.hub.members.keys().copied())
                    .into_iter()
                    .for_each(|to| self.send(to, Copying::RetrySeconds));
            }
            Copying::RetrySeconds if is_from_hub => {
                self.outbox.backlog.retry_seconds();
                self.hand_in();
            }
            Copying::WhoIsAbsent(writes) if self.hub.has_member(from) => {
                let mut absent = BTreeSet::new();
                for last in writes.lasts() {
                    let member = self.hub.link_to(last.writer.device);
                    match member.filter(|link| !self.hub.members[link].forgotten.contains(&last.writer)) {
                        Some(writer) => self.send(writer, Copying::Recall(last)),
                        None => _ = absent.insert(last.writer),
                    }
                }
                self.send(from, Copying::Absent(absent));
            }
            Copying::Absent(writers) if is_from_hub => self.second_copies.note_absent(&mut self.cx, &writers),
            Copying::Recall(id) if is_from_hub => {
                if self.outbox.get(id).is_none() && !self.outbox.write_cursor.written.has(id) {
                    self.send(from, Copying::Forgotten(id.writer));
                }
            }
            Copying::Forgotten(writer) => {
                let member = self.hub.members.get_mut(&from).ok_or(Fault::OutOfTurn)?;
                if member.forgotten.len() < MAX_FORGOTTEN {
                    member.forgotten.insert(writer);
                }
            }
            Copying::AreCustodied(holder, writes) if holder == device && self.hub.has_member(from) => {
                for (link, writer) in Vec::from_iter(self.hub.members.iter().map(|(&link, it)| (link, it.device))) {
                    let its_own = Vec::from_iter(writes.iter().copied().filter(|id| id.writer.device == writer));
                    if !its_own.is_empty() {
                        self.send_packed(link, Copying::AreYoursCustodied(holder, its_own));
                    }
                }
            }
            Copying::AreYoursCustodied(holder, mut writes) if is_from_hub => {
                writes.retain(|&id| match self.outbox.get(id) {
                    Some(own) => own.standing() > Standing::Saved,
                    None => Settled::has(&*self.cx.disk, id),
                });
                self.send_packed(from, Copying::MineAreCustodied(holder, writes));
            }
            Copying::MineAreCustodied(_, writes) if writes.iter().any(|id| id.writer.device != device) => {
                return Err(Fault::Forged);
            }
            Copying::MineAreCustodied(holder, writes) if self.hub.has_member(from) => {
                if let Some(link) = self.hub.link_to(holder) {
                    self.send_packed(link, Copying::Custodied(writes));
                }
            }
            Copying::Custodied(writes) if is_from_hub => {
                self.second_copies.hand_over(&mut self.cx, &Progress::custodied(writes));
            }
            Copying::Request(..)
            | Copying::AreCustodied(..)
            | Copying::AreYoursCustodied(..)
            | Copying::MineAreCustodied(..)
            | Copying::Custodied(_)
            | Copying::Fetch(_)
            | Copying::BodyStore { .. }
            | Copying::SecondWanted(..)
            | Copying::Second(_)
            | Copying::SecondKept(..)
            | Copying::Seconded(..)
            | Copying::RoomForSeconds
            | Copying::RetrySeconds
            | Copying::SecondRefused(_)
            | Copying::WhoIsAbsent(_)
            | Copying::Absent(_)
            | Copying::Recall(_) => return Err(Fault::OutOfTurn),
        }
        self.hub.relay.review_soon(&mut self.cx);
        Ok(())
    }

    /// Keeps a write that has a position already, without giving it another. Returns whether there was room.
    fn hold_placed(&mut self, handed: Handed, position: Position, what: Use) -> Result<bool, Fault> {
        handed.write.verify(&self.membership)?;
        if self.log.loose_position(handed.write.update.id).is_some() {
            return Ok(true);
        }
        let has_room = self.make_room_for(what, handed.write.bytes());
        if has_room {
            self.waiting.put(&mut *self.cx.disk, handed, Some(position));
        } else {
            self.refuse_carry();
        }
        Ok(has_room)
    }

    pub(crate) fn review_copies(&mut self) {
        let (candidates, mut relay) = (self.copy_candidates(), std::mem::take(&mut self.hub.relay));
        let review = relay.review(&candidates, |write, is_urgent| self.known_holders(write, is_urgent), self.cx.now);
        self.hub.relay = relay;
        for (to, message) in review.messages {
            if let Copying::Fetch(id) = message
                && let Some(handed) = self.waiting.load(&*self.cx.disk, id)
            {
                self.hub.relay.take_whole(to, &handed, self.cx.now);
                self.hub.relay.review_soon(&mut self.cx);
                continue;
            }
            if let Copying::BodyStore { handed, position, .. } = &message
                && let Some(member) = self.hub.members.get_mut(&to)
            {
                let (id, lane) = (handed.write.update.id, Lane::of(&handed.write.update));
                if let Some(position) = *position
                    && !self.body_store.held().covers(BodyRange { lane, span: position.into() })
                {
                    // Another hub placed it. If that one and the writer are lost, this hub must ask for the copy.
                    self.hub
                        .ledger
                        .expect(to, Awaited { id, position, lane, standing: Standing::Lasting, teller: None });
                    self.cx.timers.set(Timer::Roundup, self.cx.now + FRESH_FOR);
                }
                // A holder needs the notices, to know when it may let go.
                member.holds_data = true;
                if to != LOCAL && position.is_none() {
                    self.hub.whole_copies.note(id, to, whole_copies::Progress::Sent);
                }
                self.start_exchange(to, Shared::default());
            }
            let further = match &message {
                Copying::Done { id, holders, .. } if self.hub.has_member(to) && self.hub.may_find_holder(holders) => {
                    Some(Copying::SecondWanted(*id, holders.clone()))
                }
                _ => None,
            };
            self.send_packed(to, message);
            further.into_iter().for_each(|further| self.send(to, further));
        }
        review.pause.into_iter().for_each(|span| {
            self.exchanges.pause_bulk(&mut self.cx, self.me.role, &self.hearing, &mut self.links, span)
        });
        if !review.silent.is_empty() {
            self.hub.check_presence(&mut self.cx, &mut self.links);
            // The presence check leaves out a keeper that has the whole log, but its repeater may have hung since.
            let relayed = review.silent.into_iter().filter(|id| self.links.get(id).is_some_and(Link::is_relayed));
            relayed.collect::<Vec<_>>().into_iter().for_each(|id| self.links.call_on(&mut self.cx, id));
        }
        let far = self.links.values().filter(|link| link.is_far()).map(|link| link.opened + STAYS_AFTER);
        let next_to_stay = far.filter(|&at| at > self.cx.now && !self.hub.relay.is_idle());
        review.again_at.into_iter().chain(next_to_stay).for_each(|at| self.cx.timers.set(Timer::Copies, at));
        if self.me.role.is_vehicle() && self.hub.relay.has_requests() {
            self.hub.health_check_soon(&mut self.cx, self.me.role, &self.exchanges);
        }
    }

    /// Who could take a copy, the best first: this device, its members, a hub or a vehicle that has stayed, and last
    /// the members that are full.
    fn copy_candidates(&self) -> Vec<Candidate> {
        let hub = &self.hub;
        let mut members: Vec<_> = hub.neighbours().collect();
        // A keeper that has stalled may be gone, or may only be unable to follow this log.
        members.sort_by_key(|&(id, it)| {
            let is_absent = self.membership.is_lost(it.device) || self.links.is_silent(self.cx.now, id, PONG_WITHIN);
            (is_absent, hub.health_check.stalled.contains(&id), !hub.is_keeper(id), !it.holds_data, it.room)
        });
        let has_stayed = |id| self.links.get(id).is_some_and(|link| self.cx.now - link.opened >= STAYS_AFTER);
        // A headquarters cannot tell which of its links are metered, so it sends a text only if the peer takes its offer.
        let takes_copies = |it: &Exchange| it.bond == Bond::Far && !it.is_thrifty && !self.districts.is_headquarters();
        let others = self.exchanges.iter().filter(|&(id, other)| takes_copies(other) && has_stayed(id));
        let links = members.into_iter().map(|(id, _)| id).chain(others.map(|(&id, _)| id));
        let peers = links.filter(|&link| self.links.has_compared_memberships(link)).filter_map(|link| {
            let peer = self.links.peer(link)?;
            let can_relay = peer.bond == Bond::Far && !peer.role.is_vehicle();
            // While a pass has summaries left, it is as short of room as a full member is.
            let is_busy =
                peer.role.is_vehicle() && self.exchanges.get(&link).is_some_and(Exchange::is_kept_for_summaries);
            let is_full = is_busy || hub.members.get(&link).is_some_and(|member| member.is_full());
            Some(Candidate { link, device: peer.device, can_relay, is_full })
        });
        let own = (!self.is_full()).then_some(Candidate {
            link: LOCAL,
            device: self.me.device,
            can_relay: false,
            is_full: false,
        });
        let mut candidates: Vec<_> = own.into_iter().chain(peers).collect();
        candidates.sort_by_key(|candidate| candidate.is_full);
        candidates
    }

    /// The devices that have a write by way of the log. Notices may be out of date, so an urgent write counts none.
    fn known_holders(
        &self,
        Wanted { id, lane, position, has_body, .. }: Wanted,
        is_urgent: bool,
    ) -> BTreeSet<DeviceId> {
        let mut holders = BTreeSet::from([id.writer.device]);
        holders.extend(self.waiting.has_unplaced(id).then_some(self.me.device));
        let members = self.hub.whole_copies.members(id, whole_copies::Progress::OnItsDisk);
        holders.extend(members.map(|link| self.hub.members[&link].device));
        let Some(position) = position else { return holders };
        let body_range = BodyRange { lane, span: position.into() };
        holders.extend(self.body_store.held().covers(body_range).then_some(self.me.device));
        holders.extend(
            self.hub.members_holding(&self.membership, body_range).chain(self.body_store.handed_to(lane, position)),
        );
        // A keeper's vector also counts cores, which are not whole. Only this hub's own entries are sure to have gone whole.
        let went_whole = !self.membership.is_divided() || position.stream == self.stream || self.log.is_loose(position);
        if !has_body && went_whole {
            let has_it =
                |id: &&LinkId| self.exchanges.get(id).is_some_and(|keeper| keeper.confirmed.has(body_range.span));
            holders.extend(self.hub.keepers.iter().filter(has_it).map(|id| self.hub.members[id].device));
        }
        if !is_urgent {
            holders.extend(self.gossip.holders(body_range).filter(|&holder| !self.membership.is_lost(holder)));
        }
        holders
    }
}
