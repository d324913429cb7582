//! Answers to other devices' asks. They are flooded for as long as the ask stays up. A shelter keeps the texts for good.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{Body, DeviceId, RecordId, UpdateId, deflate_quickly};

use super::fetch_requests::MAX_INQUIRY_RECORDS;
use super::report::Report;
use super::sent_body::SentBody;
use crate::bodies::{BodyStore, FetchRequests};
use crate::context::Context;
use crate::custody::release::{Grounds, Release, permit};
use crate::gossip::state::{Asks, GossipState, Inquiry, Topic};
use crate::link::fault::Fault;
use crate::link::message::{Bond, Load, Offer, Urgency};
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::eviction::Use;
use crate::storage::rows::{decode, encode};
use crate::sync::Exchange;
use crate::views::body_reader;
use crate::{LinkId, Millis, Replica};

/// One pass can bring more records than a handheld has room for, and a family may not be back for a day or two.
pub(super) const OUTLASTS_NEWS_FOR: Millis = Millis::hours(72);
/// The bodies that this device sent for may take this part of the disk for that long.
const GRANTED_SHARE: u64 = 32;
/// The size at which a body is offered before it has been compressed.
const TYPICAL_BODY_BYTES: u32 = 1500;

/// The size of each answer on disk.
#[derive(Default)]
pub(crate) struct Answers(BTreeMap<Load, u32>);

impl Answers {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut answers = Self::default();
        disk.scan(Table::Answers, &[], &mut |key, value| {
            answers.0.extend(decode(key).map(|load| (load, value.len() as u32)));
            true
        });
        answers
    }

    pub(super) fn body(&self, disk: &dyn Disk, id: UpdateId) -> Option<SentBody> {
        self.0.get(&Load::Body(id))?;
        SentBody::unpack(&disk.get(Table::Answers, &encode(&Load::Body(id)))?)
    }

    fn report(&self, disk: &dyn Disk, membership: &Membership, load: Load) -> Option<Report> {
        Report::open(membership, &disk.get(Table::Answers, &encode(&load))?)
    }

    pub fn has_body(&self, id: UpdateId) -> bool {
        self.0.contains_key(&Load::Body(id))
    }

    pub(super) fn body_bytes(&self, id: UpdateId) -> Option<u32> {
        self.0.get(&Load::Body(id)).copied()
    }

    /// Makes a copy that will outlast the body's bundle, unless there is one. Returns whether there is one then.
    pub(super) fn copy_from_hold(
        &mut self,
        disk: &mut dyn Disk,
        body_store: &BodyStore,
        log: &IndexedLog,
        membership: &Membership,
        id: UpdateId,
    ) -> bool {
        if !self.has_body(id)
            && body_store.has_body(disk, id)
            && let Some(bytes) = answer_bytes(disk, body_store, log, membership, Load::Body(id))
        {
            self.put(disk, Load::Body(id), &bytes);
        }
        self.has_body(id)
    }

    /// Keeps a body that nobody has asked for, in at most `most_bytes`. Returns whether it did.
    ///
    /// A device that can tell drops a false body. Any other takes it on trust, since it is checked when it is shown.
    pub(super) fn keep_pushed(
        &mut self,
        disk: &mut dyn Disk,
        log: &IndexedLog,
        membership: &Membership,
        id: UpdateId,
        sent: SentBody,
        most_bytes: u32,
    ) -> bool {
        if self.has_body(id) {
            return false;
        }
        let row = deflate_quickly(&encode(&sent));
        let announced = log.index().get(disk, id).and_then(|record| record.bodies().get(&id).copied());
        // Another build's compressor may have done a little better.
        let fits = row.len() <= 2 * most_bytes as usize;
        let keeps = fits && sent.verify(disk, log, membership, id, announced).is_some();
        if keeps {
            self.put(disk, Load::Body(id), &row);
        }
        keeps
    }

    fn put(&mut self, disk: &mut dyn Disk, load: Load, bytes: &[u8]) {
        disk.put(Table::Answers, &encode(&load), bytes);
        self.0.insert(load, bytes.len() as u32);
    }

    fn remove(&mut self, disk: &mut dyn Disk, release: Release<Load>) {
        disk.delete(Table::Answers, &encode(&release.copy()));
        self.0.remove(&release.copy());
    }

    fn remove_report(&mut self, disk: &mut dyn Disk, load: Load) {
        if let (Load::Report(..), Some(release)) = (load, permit(load, Grounds::Derived)) {
            self.remove(disk, release);
        }
    }

    /// A report can wait for days until the log has caught up with it. It is sent again while its inquiry stays up.
    pub fn drop_reports(&mut self, disk: &mut dyn Disk) {
        for load in Vec::from_iter(self.0.keys().copied()) {
            self.remove_report(disk, load);
        }
    }

    /// The latest of the bodies that this device sent for. Whoever asked may not have been back to read them.
    fn granted_lately(&self, cx: &Context, fetch_requests: &FetchRequests) -> BTreeSet<Load> {
        let lately = fetch_requests.granted.iter().rev().filter(|&&(_, when)| cx.now - when < OUTLASTS_NEWS_FOR);
        let mut room = cx.disk.capacity() / GRANTED_SHARE;
        let fits = |load: &Load| {
            let left = self.0.get(load).and_then(|&bytes| room.checked_sub(bytes.into()));
            left.inspect(|&left| room = left).is_some()
        };
        lately.map(|&(id, _)| Load::Body(id)).filter(fits).collect()
    }
}

/// A destroyed device never takes its asks down, so a lost one is answered only if it has spoken since the ruling.
fn is_worth_answering(gossip: &GossipState, membership: &Membership, asker: DeviceId) -> bool {
    let is_found = || gossip.get((Topic::Found, asker)).is_some() && !membership.is_revoked(asker);
    !membership.is_lost(asker) || is_found()
}

pub(crate) fn is_asked_for(gossip: &GossipState, load: Load) -> bool {
    match load {
        Load::Body(id) => gossip.asks().values().any(|asks| asks.bodies.contains(&id)),
        Load::Report(asker, number) => {
            gossip.asks().get(&asker).is_some_and(|asks| asks.inquiries.contains_key(&number))
        }
        Load::Segment(_) | Load::Relayed(_) | Load::Delta(_) | Load::Bundle(_) | Load::Pushed(_) => false,
    }
}

pub(crate) fn answer_bytes(
    disk: &dyn Disk,
    body_store: &BodyStore,
    log: &IndexedLog,
    membership: &Membership,
    load: Load,
) -> Option<Vec<u8>> {
    let from_hold = |id| SentBody::pack(disk, log, membership, id, body_store.body(disk, log, id)?);
    let held = if let Load::Body(id) = load { from_hold(id) } else { None };
    held.or_else(|| disk.get(Table::Answers, &encode(&load)))
}

impl Replica {
    pub(crate) fn answers_for(&mut self, id: LinkId) -> Vec<Offer> {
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
        let reports =
            self.log.index().is_complete() && self.exchanges.get(&id).is_some_and(Exchange::has_had_its_chance);
        let (mut offers, mut unreported) = (Vec::new(), Vec::new());
        for (&asker, asks) in askers.filter(|&(&asker, _)| is_worth_answering(&self.gossip, &self.membership, asker)) {
            let (asks, unhurried) = (self.gossip.asks_through(asker, asks, peer), self.gossip.unhurried_asks(asker));
            let bodies = asks.bodies.iter().filter_map(|&id| {
                let held = || self.body_store.has_body(&*self.cx.disk, id).then_some(TYPICAL_BODY_BYTES);
                let bytes = self.answers.body_bytes(id).or_else(held)?;
                let urgency = match self.pushes.serves_askers(&self.gossip, &self.membership, id, peer.device) {
                    true => Urgency::Race,
                    false if unhurried.contains(&id) => Urgency::Completion,
                    false => Urgency::Asked,
                };
                Some(Offer::new(urgency, Load::Body(id), bytes))
            });
            let mut bodies = Vec::from_iter(bodies);
            bodies.sort_by_key(|offer| offer.urgency == Urgency::Completion);
            offers.extend(bodies.into_iter().enumerate());
            for (&number, inquiry) in &asks.inquiries {
                match self.answers.0.get_key_value(&Load::Report(asker, number)) {
                    Some((&load, &size)) => offers.push((0, Offer::new(Urgency::Asked, load, size))),
                    None if reports => unreported.push((Load::Report(asker, number), inquiry.clone())),
                    None => {}
                }
            }
        }
        for (load, inquiry) in unreported {
            offers.extend(self.report(load, &inquiry).map(|size| (0, Offer::new(Urgency::Asked, load, size))));
        }
        // Askers take turns, so that one who has asked for much does not hold up the others.
        offers.sort_by_key(|&(turn, offer)| (offer.urgency == Urgency::Completion, turn, offer.load));
        let mut listed = BTreeSet::new();
        offers.into_iter().map(|(_, offer)| offer).filter(|offer| listed.insert(offer.load)).collect()
    }

    fn report(&mut self, load: Load, inquiry: &Inquiry) -> Option<u32> {
        let disk = &*self.cx.disk;
        let asked = || inquiry.records.iter().take(MAX_INQUIRY_RECORDS).copied();
        // The asker has had as much of those records' writers, so a shelter that has not is in no offset to answer.
        let is_reached = |id: RecordId| self.log.heads().highest(id.writer.device) >= id.seq || self.log.is_early(id);
        if self.past.is_behind(self.log.vector()) || !asked().all(is_reached) {
            return None;
        }
        let Load::Report(_, number) = load else { return None };
        let signed =
            Report::compile(disk, &self.log, number, inquiry).sign(load, self.me.device, &self.enrolment.secret);
        self.make_room_for(Use::Carry, signed.len() as u64).then(|| {
            self.answers.put(&mut *self.cx.disk, load, &signed);
            signed.len() as u32
        })
    }

    pub(crate) fn lacks_answer(&self, load: Load) -> bool {
        match load {
            // Only the asker can tell a false body from a true one, so it does not trust what it has relayed.
            Load::Body(id) if self.fetch_requests.bodies.contains_key(&id) => {
                self.bodies().get(id, self.fetch_requests.bodies[&id]).is_none()
            }
            Load::Body(id) if self.body_store.has_body(&*self.cx.disk, id) => false,
            _ => is_asked_for(&self.gossip, load) && !self.answers.0.contains_key(&load),
        }
    }

    /// The bodies that are asked for, and that this device cannot give.
    pub(crate) fn unanswered_bodies(&self) -> impl Iterator<Item = UpdateId> {
        let asks =
            self.gossip.asks().iter().filter(|&(&asker, _)| is_worth_answering(&self.gossip, &self.membership, asker));
        let bodies = asks.flat_map(|(_, asks)| asks.bodies.iter().copied());
        bodies.filter(|&id| !self.answers.has_body(id) && !self.body_store.has_body(&*self.cx.disk, id))
    }

    /// Keeps a body that its writer has supplied, if it is still asked for and there is room.
    pub(crate) fn keep_as_answer(&mut self, id: UpdateId, body: &Body) {
        let load = Load::Body(id);
        if self.lacks_answer(load)
            && let Some(bytes) = SentBody::pack(&*self.cx.disk, &self.log, &self.membership, id, body.clone())
            && self.make_room_for(Use::Carry, bytes.len() as u64)
            && self.take_answer(load, &bytes).is_ok()
        {
            self.exchanges.invalidate_offers();
            self.fetch_requests.review_soon(&mut self.cx);
        }
    }

    pub(crate) fn take_answer(&mut self, load: Load, bytes: &[u8]) -> Result<(), Fault> {
        if let Load::Body(id) = load {
            let (sent, wanted) =
                (SentBody::unpack(bytes).ok_or(Fault::Garbled)?, self.fetch_requests.bodies.get(&id).copied());
            if sent.verify(&*self.cx.disk, &self.log, &self.membership, id, wanted).is_none() {
                return Ok(());
            }
        } else {
            Report::verify(&self.membership, load, bytes)?;
        }
        self.answers.put(&mut *self.cx.disk, load, bytes);
        Ok(())
    }

    /// Takes in the reports on this device's inquiries, once its log has caught up with them.
    pub(super) fn adopt_reports(&mut self) {
        for number in self.fetch_requests.inquiries.keys().copied().collect::<Vec<_>>() {
            let load = Load::Report(self.me.device, number);
            if !self.answers.0.contains_key(&load) {
                continue;
            }
            let report = self.answers.report(&*self.cx.disk, &self.membership, load);
            if report.as_ref().is_some_and(|report| !self.log.meets(&report.vector)) {
                continue;
            }
            let unanswered = report.as_ref().map(|report| report.unanswered.clone()).unwrap_or_default();
            let oversized = report.as_ref().and_then(|report| report.oversized.0.clone()).unwrap_or_default();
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
        self.fetch_requests.shared.retain(|load| self.answers.0.contains_key(load));
        let mut loads = Vec::new();
        for (&asker, asks) in self.gossip.asks().iter().filter(|&(&asker, _)| asker != self.me.device) {
            let alike = asks.inquiries.iter().filter(|(_, inquiry)| self.fetch_requests.overlaps(inquiry));
            loads.extend(alike.map(|(&number, _)| Load::Report(asker, number)));
        }
        loads.retain(|load| self.answers.0.contains_key(load) && !self.fetch_requests.shared.contains(load));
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
    fn adopt_report(&mut self, report: Report) -> bool {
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
    /// them, unless room is `low` or they were only passing through.
    pub(crate) fn drop_answers(&mut self, low: bool) {
        let expired = BTreeSet::from_iter(self.pushes.expire(&mut self.cx, low));
        let granted = self.answers.granted_lately(&self.cx, &self.fetch_requests);
        let is_awaited = |load: &Load| granted.contains(load) || is_asked_for(&self.gossip, *load);
        let is_done_with = |load: &Load| match *load {
            Load::Body(id) => low || expired.contains(&id) || (self.me.role.is_vehicle() && !self.pushes.needs(id)),
            _ => true,
        };
        let release = |&load: &Load| match load {
            Load::Body(id) if self.body_store.has_body(&*self.cx.disk, id) => permit(load, Grounds::Duplicate),
            Load::Body(_) => permit(load, Grounds::Cached(self.me.role)),
            _ => permit(load, Grounds::Derived),
        };
        let spare = self.answers.0.keys().filter(|load| is_done_with(load) && !is_awaited(load));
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
        for body in self.fetch_requests.review(body_reader!(self), self.cx.now) {
            self.pushes.keep(&mut self.cx, body);
        }
        let contacts = self.exchanges.iter().filter(|(_, exchange)| exchange.bond == Bond::Far);
        self.fetch_requests.close_draft_for(&mut self.cx, contacts.map(|(&id, _)| id).collect());
        self.fetch_requests.save_if_changed(&mut *self.cx.disk);
        let asks = self.fetch_requests.asks();
        self.scoping.address_asks(&mut self.cx, &self.districts, &self.membership, &self.fetch_requests);
        if asks != Asks::default() && self.membership.is_lost(self.me.device) {
            self.publish(Topic::Found, &());
        }
        if asks != Asks::default() || self.gossip.version((Topic::Asks, self.me.device)) > 0 {
            self.publish(Topic::Asks, &asks);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role;

    use super::*;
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
    #[should_panic(expected = "it was dropped with no other holder known")]
    fn known_bug_a_vehicle_keeps_a_fetched_text_until_it_is_custodied() {
        let (mut bed, id) = (Testbed::new(&[Role::Truck]), UpdateId::default());
        let truck = &mut bed.devices[0];
        truck.answers.put(&mut *truck.cx.disk, Load::Body(id), &[0; 100]);
        truck.drop_answers(false);
        assert!(truck.answers.has_body(id), "it was dropped with no other holder known");
    }
}
