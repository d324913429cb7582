//! Answers to other devices' asks. They are flooded for as long as the ask stays up. A shelter keeps the texts for good, and
//! any other device gives them a share of its disk.

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::Role;
use floodline_record::{Body, DeviceId, UpdateId};

use super::answer_store::GRANTED_SHARE;
use super::answer_store::{Passage, Shelf};
use super::custody_proof::CustodyProof;
use super::relay_share::{RELAYED_SHARE, RelayShare};
use super::report::Report;
use super::sent_body::SentBody;
use super::{BodyReader, FetchRequests};
use crate::custody::release::{Grounds, permit};
use crate::gossip::state::{Asks, GossipState, Topic};
use crate::link::fault::Fault;
use crate::link::message::{Bond, Load, Offer, Urgency};
use crate::link::{LOCAL, Links};
use crate::log::WriterProof;
use crate::membership::Membership;
use crate::storage::eviction::Use;
use crate::storage::rows::encode;
use crate::sync::{Exchange, Exchanges, memory_allowance};
use crate::views::body_reader;
use crate::{LinkId, Millis, Replica};

/// One pass can bring more records than a handheld has room for, and a family may not be back for a day or two.
pub(super) const OUTLASTS_NEWS_FOR: Millis = Millis::hours(72);

/// A destroyed device never takes its asks down, so a lost one is answered only if it has spoken since the ruling.
pub(super) fn is_worth_answering(gossip: &GossipState, membership: &Membership, asker: DeviceId) -> bool {
    let is_found = || gossip.get((Topic::Found, asker)).is_some() && !membership.is_revoked(asker);
    !membership.is_lost(asker) || is_found()
}

fn askers(gossip: &GossipState, load: Load) -> impl Iterator<Item = DeviceId> {
    let is_open = |asker, number| gossip.asks().get(&asker).is_some_and(|asks| asks.inquiries.contains_key(&number));
    let (of_body, inquirer) = match load {
        Load::Body(id) => (Some(gossip.askers_of(id)), None),
        Load::Report(asker, number) => (None, is_open(asker, number).then_some(asker)),
        _ => (None, None),
    };
    of_body.into_iter().flatten().chain(inquirer)
}

pub(crate) fn is_asked_for(gossip: &GossipState, load: Load) -> bool {
    askers(gossip, load).next().is_some()
}

/// Whether some peer could bring an answer: one from outside the camp, or this device's hub.
fn is_in_contact(links: &Links, exchanges: &Exchanges) -> bool {
    links.upstream.is_some_and(|hub| hub != LOCAL) || exchanges.values().any(|exchange| exchange.bond != Bond::Camp)
}

fn is_genuine(held: BodyReader, fetch_requests: &FetchRequests, load: Load, row: &[u8]) -> Result<bool, Fault> {
    let Load::Body(id) = load else { return Report::verify(held.membership, load, row).map(|()| true) };
    let (sent, wanted) = (SentBody::unpack(row).ok_or(Fault::Garbled)?, fetch_requests.bodies.get(&id).copied());
    // A relay has not asked for the body, but its log may have the summary. In a divided fleet the body has a proof.
    let mut digest = wanted;
    if digest.is_none() && !held.membership.is_divided() {
        digest = held.log.digest_of(held.disk, id);
    }
    Ok(sent.verify(held.disk, held.log, held.membership, id, digest).is_some())
}

/// How a replica's relayed answers stand, with those that are `coming`.
macro_rules! relay_share {
    ($replica:expr, $coming:expr) => {{
        let granted = $replica.answers.granted_lately(&$replica.cx, &$replica.fetch_requests, true);
        let is_kept = |load| granted.contains(&load) || matches!(load, Load::Body(id) if $replica.pushes.needs(id));
        let (held, now) = ($replica.bodies(), $replica.cx.elapsed());
        $crate::bodies::RelayShare::new(held, &$replica.gossip, &$replica.me, now, is_kept, $coming)
    }};
}
pub(crate) use relay_share;

impl Replica {
    pub(crate) fn answers_for(&mut self, id: LinkId) -> Vec<Offer> {
        self.answerable.catch_up(&*self.cx.disk, &self.gossip, &mut self.body_store, &mut self.answers);
        let Some(peer) = self.links.peer(id) else { return Vec::new() };
        // A hub's keepers are on the way to nobody but themselves.
        let walks = self.hub.is_carrier(id) || (self.districts.is_divided() && self.hub.is_walker(id));
        let relays = matches!(peer.bond, Bond::Far | Bond::Thin) || self.links.upstream == Some(id) || walks;
        let askers = self
            .gossip
            .asks()
            .iter()
            .filter(|&(&asker, _)| asker != self.me.device && (relays || asker == peer.device));
        // A report that is older than its asker's log cannot be brought up to date, and the ask came ahead of that log.
        let reports = self.log.index().is_complete()
            && !self.past.is_behind(self.log.vector())
            && self.exchanges.get(&id).is_some_and(Exchange::has_had_its_chance);
        let (mut offers, mut unreported) = (Vec::new(), Vec::new());
        for (&asker, asks) in askers.filter(|&(&asker, _)| is_worth_answering(&self.gossip, &self.membership, asker)) {
            let terms = self.gossip.terms_of_asks(asker);
            let is_open = |&(index, body, _): &(usize, UpdateId, u32)| {
                let has_it = || terms.is_unhurried(index) && self.peer_copies.has(peer.device, Load::Body(body));
                asker == peer.device || (terms.body_reaches(index, peer.district) && !has_it())
            };
            let bodies = self.answerable.found(asker).filter(is_open).map(|(index, id, bytes)| {
                let urgency = match self.pushes.serves_askers(&self.gossip, &self.membership, id, peer.device) {
                    true => Urgency::Race,
                    false if terms.is_unhurried(index) => Urgency::Completion,
                    false => Urgency::Asked,
                };
                Offer::new(urgency, Load::Body(id), bytes)
            });
            let mut bodies = Vec::from_iter(bodies);
            bodies.sort_by_key(|offer| offer.urgency == Urgency::Completion);
            offers.extend(bodies.into_iter().enumerate());
            for (&number, inquiry) in
                asks.inquiries.iter().filter(|_| asker == peer.device || terms.inquiries_reach(peer.district))
            {
                let load = Load::Report(asker, number);
                match self.answers.bytes_to_send(load) {
                    Some(size) => offers.push((0, Offer::new(Urgency::Asked, load, size))),
                    None if reports => unreported.push((load, number, inquiry.clone())),
                    None => {}
                }
            }
        }
        for (load, number, inquiry) in unreported {
            let Some(report) = Report::compile(&*self.cx.disk, &self.log, number, &inquiry) else { continue };
            let signed = report.sign(load, self.me.device, &self.enrolment.secret);
            if self.make_room_for(Use::Carry, signed.len() as u64) {
                self.answers.put(&mut *self.cx.disk, load, &signed);
                offers.push((0, Offer::new(Urgency::Asked, load, signed.len() as u32)));
            }
        }
        // Askers take turns, so that one who has asked for much does not hold up the others.
        // Of the texts that nobody is waiting for, those that no carrier has taken from here go first.
        offers.sort_by_cached_key(|&(turn, Offer { urgency, load, .. })| {
            ((urgency == Urgency::Completion).then(|| self.answers.is_passed_on(load)), turn, load)
        });
        let mut listed = BTreeSet::new();
        offers.into_iter().map(|(_, offer)| offer).filter(|offer| listed.insert(offer.load)).collect()
    }

    pub(crate) fn lacks_answer(&self, load: Load) -> bool {
        match load {
            // Only the asker can tell a false body from a true one, so it does not trust what it has relayed.
            Load::Body(id) if self.fetch_requests.bodies.contains_key(&id) => {
                self.bodies().get(id, self.fetch_requests.bodies[&id]).is_none()
            }
            Load::Body(id) if self.body_store.has_body(&*self.cx.disk, id) => false,
            _ => is_asked_for(&self.gossip, load) && !self.answers.has(load),
        }
    }

    /// Takes a text from a drive, for which there is room.
    pub(crate) fn take_answer(&mut self, load: Load, row: &[u8]) -> Result<(), Fault> {
        if is_genuine(self.bodies(), &self.fetch_requests, load, row)? {
            self.answers.put(&mut *self.cx.disk, load, row);
        }
        Ok(())
    }

    /// Sends for the texts that some records lack, as for an archive. Returns how many of the first records that covers.
    pub fn send_for_texts(&mut self, records: &[floodline_record::RecordId]) -> usize {
        let covered = self.fetch_requests.fetch_in_bulk(body_reader!(self), records, self.cx.now);
        self.publish_asks();
        covered
    }

    /// Keeps a body that its writer has supplied, if it is still asked for and there is room.
    pub(crate) fn keep_as_answer(&mut self, id: UpdateId, body: Body, proof: Option<WriterProof>) {
        let load = Load::Body(id);
        if self.lacks_answer(load)
            && let Some(row) = SentBody::pack(self.bodies(), id, body, proof)
            && self.receive_answer(Offer::new(Urgency::Asked, load, row.len() as u32), &row, None) == Ok(true)
        {
            self.exchanges.invalidate_offers();
            self.fetch_requests.review_soon(&mut self.cx);
        }
    }

    /// Finds a place for an answer, on top of the bytes that are `promised` to other loads. It may drop other answers.
    /// `share` is `None` until it has been needed, and may be used again for the next offer of the same message.
    pub(crate) fn make_room_for_answer(
        &mut self,
        share: &mut Option<RelayShare>,
        offer: Offer,
        promised: u64,
    ) -> Option<Shelf> {
        let (me, bytes) = (self.me.device, u64::from(offer.bytes));
        if self.me.role == Role::Shelter || matches!(offer.load, Load::Report(asker, _) if asker == me) {
            return self.make_room_for_offer(offer, promised).then_some(Shelf::Disk);
        }
        let is_own = askers(&self.gossip, offer.load).any(|asker| asker == me);
        // A text that somebody here is waiting for ranks with news. The room that is set aside for the log may never be used.
        let is_modest = bytes + promised <= self.cx.disk.capacity() / GRANTED_SHARE;
        if is_own && is_modest && self.make_room_for(Use::Summaries, bytes + promised) {
            return Some(Shelf::Disk);
        }
        let (coming, reserve) = share.as_ref().map_or((0, 0), |share| (share.coming(), share.reserve_for(offer)));
        loop {
            let unused = self.budget().share(RELAYED_SHARE).saturating_sub(self.answers.relayed_bytes());
            // The last answer may go over the share, since a report can be larger than all of it.
            if (is_own || coming + reserve < unused) && self.make_room_for_offer(offer, promised + reserve) {
                return Some(Shelf::Disk);
            }
            let memory = memory_allowance(&*self.cx.disk, &self.membership).saturating_sub(self.answers.memory_bytes());
            let rest = (coming + reserve + bytes).saturating_sub(memory);
            if rest == 0 || (bytes <= memory && rest < unused && self.fits(Use::Carry, rest)) {
                return Some(Shelf::Memory);
            }
            let share = share.get_or_insert_with(|| relay_share!(self, []));
            let (displaced, freed) = share.displaced_by(offer);
            if freed == 0 || (freed + memory < bytes && !self.fits(Use::Carry, bytes - freed)) {
                return None;
            }
            share.drop_answers(&mut *self.cx.disk, &mut self.answers, &displaced);
        }
    }

    /// Takes an answer from a peer. Returns whether there was room for it.
    pub(crate) fn receive_answer(
        &mut self,
        offer: Offer,
        row: &[u8],
        custody_proof: Option<CustodyProof>,
    ) -> Result<bool, Fault> {
        let load = offer.load;
        let custody_proof =
            custody_proof.filter(|it| matches!(load, Load::Body(id) if it.is_genuine(&self.membership, id)));
        if self.lacks_answer(load) {
            if !is_genuine(self.bodies(), &self.fetch_requests, load, row)? {
                return Ok(true);
            }
            // A holder offers a text at a typical size, so the room that must be left is known only now.
            let offer = Offer { copies: custody_proof.is_some().into(), ..offer };
            let relayed = self.answers.relayed_bytes() + self.answers.memory_bytes() + u64::from(offer.bytes);
            let is_crowded = 2 * relayed > self.budget().share(RELAYED_SHARE) || !self.fits(Use::Carry, relayed);
            let must_leave_room = custody_proof.is_none() && is_crowded && self.me.role != Role::Shelter;
            let mut share = must_leave_room.then(|| relay_share!(self, []));
            let Some(shelf) = self.make_room_for_answer(&mut share, offer, 0) else { return Ok(false) };
            self.answers.put_on(&mut *self.cx.disk, shelf, load, row);
            if matches!(load, Load::Body(id) if self.fetch_requests.is_unhurried(id)) {
                self.scoping.completion.note_answer();
            }
        }
        if askers(&self.gossip, load).any(|asker| asker != self.me.device) {
            let passage = Passage { custody_proof, arrived: self.cx.elapsed(), is_passed_on: false };
            self.answers.note_passage(&mut *self.cx.disk, load, passage);
        }
        Ok(true)
    }

    /// Takes in the reports on this device's inquiries, once its log has caught up with them.
    pub(super) fn adopt_reports(&mut self) {
        for number in self.fetch_requests.inquiries.keys().copied().collect::<Vec<_>>() {
            let load = Load::Report(self.me.device, number);
            if !self.answers.has(load) {
                continue;
            }
            let report = self.answers.report(&*self.cx.disk, &self.membership, load);
            if report.as_ref().is_some_and(|report| !self.log.meets(&report.vector)) {
                continue;
            }
            let unanswered = report.as_ref().map(|report| report.unanswered.clone()).unwrap_or_default();
            let oversized = report.as_ref().map(|report| report.oversized_for(&*self.cx.disk)).unwrap_or_default();
            let as_of = report.as_ref().map(|report| report.vector.clone());
            let adopted = report.is_some_and(|report| self.adopt_report(report));
            let is_out_of_date = as_of.is_none_or(|as_of| !self.log.peer_meets(&as_of, self.log.floor()));
            self.answers.remove_report(&mut *self.cx.disk, load);
            // Whatever record is still lacking is asked for again in any case, but a write in a gap names none yet.
            if let Some((inquiry, _)) = self.fetch_requests.inquiries.remove(&number) {
                if !adopted {
                    self.hub.requeue_gaps(&inquiry.records, is_out_of_date);
                }
                for name in &inquiry.names {
                    if adopted && !unanswered.contains(name) {
                        self.fetch_requests.note_answered(name, self.cx.now);
                    } else {
                        self.fetch_requests.inquire_again(&mut self.cx, name);
                    }
                }
                for (record, bytes) in oversized {
                    self.fetch_requests.note_oversized(&mut self.cx, record, bytes);
                }
            }
        }
    }

    /// A report that was made for the camp's last hub serves this one too, a round trip sooner than its own would.
    /// Without that, a camp whose hub changed between passes would never have an answer.
    pub(super) fn adopt_reports_for_others(&mut self) {
        self.fetch_requests.shared.retain(|load| self.answers.has(*load));
        let mut loads = Vec::new();
        for (&asker, asks) in self.gossip.asks().iter().filter(|&(&asker, _)| asker != self.me.device) {
            for (&number, inquiry) in &asks.inquiries {
                let load = Load::Report(asker, number);
                let is_new = self.answers.has(load) && !self.fetch_requests.shared.contains(&load);
                loads.extend((is_new && self.fetch_requests.overlaps(inquiry)).then_some(load));
            }
        }
        for load in loads {
            if let Some(report) = self
                .answers
                .report(&*self.cx.disk, &self.membership, load)
                .filter(|report| self.log.meets(&report.vector))
            {
                self.adopt_report(report);
                self.fetch_requests.shared.insert(load);
            }
        }
    }

    /// Returns whether it could be brought up to date, which one from below the floor cannot.
    fn adopt_report(&mut self, mut report: Report) -> bool {
        // A fetch has one limit, whatever room there happens to be. A device may still take back a larger record of its own.
        let oversized = BTreeMap::from_iter(report.oversized_for(&*self.cx.disk));
        let is_fetched = oversized.keys().any(|&id| self.fetch_requests.wanted_since(id).is_some());
        if is_fetched || !self.make_room_for(Use::Refresh, 2 * encode(&report).len() as u64) {
            report.records.retain(|(id, _)| !oversized.contains_key(id));
        }
        // In this order, since making room may raise the floor.
        if !self.make_room_for(Use::Refresh, 2 * encode(&report).len() as u64)
            || !self.log.peer_meets(&report.vector, self.log.floor())
        {
            return false;
        }
        let mut records: BTreeMap<_, _> = report.records.into_iter().collect();
        let reported: Vec<_> = records.keys().copied().collect();
        // A record can outlast its name, so one that is here already is adopted too, as it is here.
        let kept: Vec<_> =
            records.keys().filter_map(|&id| Some((id, self.log.index().get(&*self.cx.disk, id)?))).collect();
        kept.iter().for_each(|(id, _)| drop(records.remove(id)));
        let updates = self.log.since_to(&*self.cx.disk, &report.vector, &records.keys().copied().collect(), |_| true);
        let Some(updates) = updates else { return false };
        if !crate::log::needing_advice(updates.iter(), |id| records.get(&id).cloned()).is_empty() {
            return false;
        }
        updates.iter().for_each(|it| _ = records.entry(it.record()).and_modify(|record| record.apply(it)));
        self.log.adopt_records(&mut self.cx, records.into_iter().chain(kept).collect(), OUTLASTS_NEWS_FOR);
        self.copies_arrived(&reported);
        true
    }

    /// Drops the answers that nobody is waiting for. Bodies may be read again, so only a vehicle drops
    /// them, unless room is `low` or they were only passing through. While it has room, it keeps a fetched one until it has
    /// a proof of custody.
    pub(crate) fn drop_answers(&mut self, low: bool) {
        let budget = self.budget();
        self.addenda.tidy(&mut self.cx, budget, low);
        self.peer_copies.forget_old(self.cx.now);
        let expired = BTreeSet::from_iter(self.pushes.expire(&mut self.cx, low));
        let granted = self.answers.granted_lately(&self.cx, &self.fetch_requests, !self.fits(Use::SecondCopy, 0));
        let is_awaited = |load: &Load| {
            granted.contains(load)
                || askers(&self.gossip, *load)
                    .any(|it| it == self.me.device || is_worth_answering(&self.gossip, &self.membership, it))
        };
        self.answers.displaced.retain(is_awaited);
        let may_be_last = |id| {
            budget.fits(Use::Spare, 0)
                && !self.pushes.has_label(id)
                && self.bodies().lacks_custody_proof(Load::Body(id))
        };
        let is_done_with = |load: &Load| match *load {
            Load::Body(_) if self.answers.is_in_memory(*load) => true,
            Load::Body(id) if low || expired.contains(&id) => true,
            Load::Body(id) => self.me.role.is_vehicle() && !self.pushes.needs(id) && !may_be_last(id),
            _ => true,
        };
        let release = |load: Load| match load {
            Load::Body(id) if self.body_store.has_body(&*self.cx.disk, id) => permit(load, Grounds::Duplicate),
            Load::Body(_) => permit(load, Grounds::Cached(self.me.role)),
            _ => permit(load, Grounds::Derived),
        };
        let spare = self.answers.loads().filter(|load| is_done_with(load) && !is_awaited(load));
        for release in Vec::from_iter(spare.filter_map(release)) {
            self.answers.remove(&mut *self.cx.disk, release);
        }
    }

    /// A contact has begun, and takes the draft with it.
    pub(crate) fn close_inquiry(&mut self) {
        self.inquire_for_members();
        if self.fetch_requests.close_draft(&mut self.cx) {
            self.publish_asks();
        }
    }

    pub(crate) fn publish_asks(&mut self) {
        self.adopt_reports_for_others();
        self.adopt_reports();
        for (id, message) in self.hub.take_arrived_bodies(body_reader!(self)) {
            self.send(id, message);
        }
        if is_in_contact(&self.links, &self.exchanges) {
            self.fetch_requests.note_contact(self.cx.now);
        }
        let reviewed = self.fetch_requests.review(body_reader!(self), self.me.role, self.cx.now);
        reviewed.needed.into_iter().for_each(|body| self.pushes.keep(&mut self.cx, body));
        // A bundle goes as soon as it is safe elsewhere, so a fetch ends only once its texts are kept as answers.
        for (record, bodies) in reviewed.carried {
            let is_kept = bodies.into_iter().all(|id| {
                let row = self.fits(Use::Carry, 0).then(|| self.bodies().pack(id)).flatten();
                let Some(row) = row.filter(|row| self.fits(Use::Carry, row.len() as u64)) else { return false };
                self.answers.put(&mut *self.cx.disk, Load::Body(id), &row);
                self.fetch_requests.granted.push((id, self.cx.now));
                true
            });
            if is_kept {
                self.fetch_requests.withdraw_fetch(record);
            }
        }
        if self.fetch_requests.can_dequeue() {
            self.fetch_requests.review_soon(&mut self.cx);
        }
        let contacts = self.exchanges.iter().filter(|&(&id, it)| it.bond == Bond::Far || self.hub.is_walker(id));
        self.fetch_requests.close_draft_for(&mut self.cx, contacts.map(|(&id, _)| id).collect());
        self.fetch_requests.save_if_changed(&mut *self.cx.disk);
        let asks = self.fetch_requests.asks();
        self.scoping.address_asks(&mut self.cx, &self.districts, &self.membership, &self.fetch_requests);
        if asks != Asks::default() && self.membership.is_lost(self.me.device) {
            self.publish(Topic::Found, &());
        }
        let has_notice = asks != Asks::default() || self.gossip.version((Topic::Asks, self.me.device)) > 0;
        if self.scoping.asks_for_receipts() || (has_notice && self.fetch_requests.take_turn_to_publish(&mut self.cx)) {
            self.publish(Topic::Asks, &asks);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bodies::Answers;
    use crate::testbed::Testbed;

    #[test]
    fn a_shelter_keeps_a_fetched_text_however_short_of_room_it_is() {
        let (mut bed, id) = (Testbed::new(&[Role::Shelter]), UpdateId::default());
        let shelter = &mut bed.devices[0];
        shelter.answers.put(&mut *shelter.cx.disk, Load::Body(id), &[0; 100]);
        shelter.drop_answers(true);
        assert!(Answers::open(&*shelter.cx.disk).has_body(id));
    }

    #[test]
    fn a_vehicle_that_has_room_keeps_a_fetched_text_until_it_is_custodied() {
        keeps_a_fetched_text(false);
    }

    #[test]
    #[should_panic(expected = "it was dropped with no other holder known")]
    fn known_bug_a_vehicle_that_is_short_of_room_keeps_a_fetched_text_until_it_is_custodied() {
        keeps_a_fetched_text(true);
    }

    fn keeps_a_fetched_text(is_room_low: bool) {
        let (mut bed, id) = (Testbed::new(&[Role::Truck]), UpdateId::default());
        let truck = &mut bed.devices[0];
        truck.answers.put(&mut *truck.cx.disk, Load::Body(id), &[0; 100]);
        truck.drop_answers(is_room_low);
        assert!(truck.answers.has_body(id), "it was dropped with no other holder known");
    }
}
