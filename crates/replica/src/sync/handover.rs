//! Handing data over outside the usual flow of segments: writes whose segments are blocked (see `blocked`), and all
//! the data of a device whose disk takes no writes.
//!
//! Such a device can pledge nothing and take nothing in, so it is no member, hub or carrier. But it may have the only
//! copy of a write. So it dials every hub and vehicle that it hears, and gives each what that one lacks, in the pieces
//! that a drive would carry. The receiver sees to the further copies. Nothing comes back but news of the membership, so the
//! writer learns how far its writes have got only once it has room again.
//!
//! | from | what |
//! | --- | --- |
//! | the receiver | Its version vector |
//! | the giver | An offer of some items |
//! | the receiver | Which of them it lacks |
//! | the giver | The first of those, and the next offer. It hangs up when there is nothing left |
//!
//! A shelter that a repair has set back sends its own vector before it hangs up. The receiver answers with some of the
//! segments beyond that and an empty offer, so that the shelter can tell which of its records it may show.
//!
//! A shelter also says in a beacon that it waits, and a hub that lists it as a peer dials it. That hub may be behind NAT.
//!
//! A thin link carries a handover too, whichever end dialled it. It then stays open, for news of the membership.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;

use floodline_fleet::Role;
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::camp::beacon::Beacon;
use crate::custody::Standing;
use crate::custody::copies::Copying;
use crate::inventory::{Label, Possession};
use crate::link::fault::Fault;
use crate::link::message::{Bond, Message, SyncMessage};
use crate::log::{Handed, write_proofs};
use crate::repair::View;
use crate::sync::drives;
use crate::sync::drives::Freight;
use crate::sync::handover_queue::{Queued, queue_for, take_news};
use crate::sync::placed;
use crate::timers::Timer;
use crate::version::{Position, VersionVector};
use crate::{Action, LinkId, Millis, Replica};

/// Bounds what a peer can make this device look up at once.
const MAX_OFFERED: usize = 256;
/// About this much is sent between one offer and the next.
const ROUND_BYTES: usize = 128 << 10;
/// A receiver that has been offered everything is dialled again after this long. It may have had no room, or lost its disk.
const AGAIN_AFTER: Millis = Millis::minutes(5);
/// A receiver that has said nothing for this long is given up on.
const GIVE_UP_AFTER: Millis = Millis::seconds(60);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Handover {
    VersionVector(VersionVector),
    /// The items are of one kind, since whether a write is lacking depends on the segments and bundles that came first.
    Offer(Vec<Label>),
    /// For each item of the last offer, whether to send it.
    Want(Vec<bool>),
    Piece(Freight),
}

/// The giver's state.
#[derive(Default)]
pub(crate) struct Handovers {
    /// What each receiver has yet to be sent or to decline. The first items are on offer.
    queues: BTreeMap<LinkId, VecDeque<Queued>>,
    /// When each receiver was last offered everything.
    finished: BTreeMap<DeviceId, Millis>,
}

fn first_offer(queue: &VecDeque<Queued>) -> Vec<Label> {
    let is_like_the_first = |label: &Label| discriminant(label) == discriminant(&queue[0].label());
    queue.iter().map(Queued::label).take_while(is_like_the_first).take(MAX_OFFERED).collect()
}

impl Replica {
    /// Keeps one link open to each hub and vehicle in range that is due a handover.
    pub(crate) fn review_handovers(&mut self) {
        if self.me.role == Role::Shelter && self.hearing.announced.is_none() {
            let beacon = self.hearing.announced.insert(Beacon::of_a_giver(&self.me));
            self.cx.actions.push(Action::Beacon(Some(beacon.seal(&self.membership.fleet, self.cx.wire))));
        }
        // The host watches over a thin link, which may be silent for hours.
        let ordinary = self.links.iter().filter(|(_, link)| link.pacer.is_none());
        let silent = ordinary.filter(|(_, link)| self.cx.now - link.last_heard >= GIVE_UP_AFTER);
        silent.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.hang_up(id));
        self.handovers.queues.retain(|id, _| self.links.contains_key(id));
        self.handovers.finished.retain(|_, when| self.cx.now - *when < AGAIN_AFTER);

        let mut served: BTreeSet<_> = self
            .links
            .values()
            .filter(|link| link.pacer.is_none())
            .filter_map(|link| self.hearing.expected_peer(self.cx.now, link))
            .collect();
        let ways = self.hearing.audible(&self.membership).filter(|&(address, _)| !self.links.is_dialling(address)).map(
            |(address, heard)| {
                let again = self.handovers.finished.get(&heard.beacon.device).map(|&when| when + AGAIN_AFTER);
                let due = heard.next_try.max(again.unwrap_or_default()).max(self.cx.now);
                (due, heard.has_failed(), heard.beacon.hops, heard.beacon.device, address)
            },
        );
        for (due, _, _, device, address) in ways.collect::<BTreeSet<_>>() {
            if due > self.cx.now {
                self.cx.timers.set(Timer::Duty, due);
            } else if served.insert(device) {
                self.open_link(Some((address, Bond::Handover)));
            }
        }
        if let Some(heard) = self.links.values().filter(|link| link.pacer.is_none()).map(|link| link.last_heard).min() {
            self.cx.timers.set(Timer::Duty, heard + GIVE_UP_AFTER);
        }
    }

    pub(crate) fn take_handover(&mut self, id: LinkId, message: Handover) -> Result<(), Fault> {
        let receiver = self.links.peer(id).map(|peer| peer.role).ok_or(Fault::OutOfTurn)?;
        match (message, self.is_read_only) {
            (Handover::VersionVector(theirs), true) => {
                self.repair_wait.begin_preview(View::new(&self.log, &self.cache, self.has_cache()), &theirs);
                self.offer_next(id, queue_for(self.inventory(), &self.outbox, &self.sealed_writes(), receiver, theirs));
            }
            (Handover::Want(wanted), true) => self.give(id, &wanted)?,
            (Handover::Offer(items), false) if items.len() <= MAX_OFFERED => {
                let wanted = items.into_iter().map(|item| self.lacks_item(item)).collect();
                self.send(id, Message::Handover(Handover::Want(wanted)));
            }
            (Handover::Piece(piece), false) => self.unload_handed_over(&piece),
            (Handover::VersionVector(theirs), false) => self.give_preview(id, theirs),
            (Handover::Piece(piece), true) => {
                drives::segment_in(&self.membership, &piece)
                    .iter()
                    .for_each(|segment| self.repair_wait.look_at(segment, &self.log));
            }
            (Handover::Offer(items), true) if items.is_empty() => {
                if self.links.class(id).is_none() {
                    self.hang_up(id);
                }
            }
            _ => return Err(Fault::OutOfTurn),
        }
        Ok(())
    }

    fn offer_next(&mut self, id: LinkId, queue: VecDeque<Queued>) {
        self.send(id, Message::Handover(Handover::Offer(first_offer(&queue))));
        self.handovers.queues.insert(id, queue);
    }

    fn give(&mut self, id: LinkId, wanted: &[bool]) -> Result<(), Fault> {
        let mut queue = self.handovers.queues.remove(&id).ok_or(Fault::OutOfTurn)?;
        if wanted.len() != first_offer(&queue).len() {
            return Err(Fault::Garbled);
        }
        if queue.is_empty() {
            // The answer to an empty offer shows that all the pieces before it have arrived.
            self.handovers.finished.extend(self.links.peer(id).map(|peer| (peer.device, self.cx.now)));
            match self.repair_wait.preview_from() {
                Some(vector) => self.send(id, Message::Handover(Handover::VersionVector(vector))),
                None if self.links.class(id).is_some() => {}
                None => self.hang_up(id),
            }
            return Ok(());
        }
        let mut bytes = 0;
        for &is_wanted in wanted {
            let Some(item) = queue.pop_front_if(|_| bytes < ROUND_BYTES) else { break };
            let content = is_wanted.then(|| item.content(self.inventory())).flatten();
            for piece in content.into_iter().flat_map(drives::pieces_of) {
                bytes += piece.bytes().len();
                self.send_packed(id, Message::Handover(Handover::Piece(piece)));
            }
        }
        self.offer_next(id, queue);
        Ok(())
    }

    fn give_preview(&mut self, id: LinkId, mut theirs: VersionVector) {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        let inventory = self.inventory();
        for listed in take_news(inventory, &mut inventory.list(), &mut theirs) {
            // A loose entry's segment comes ahead of its bundle, which is not needed.
            let segment = inventory.get(&listed.location).into_iter().flat_map(drives::pieces_of).next();
            bytes += segment.as_ref().map_or(0, |segment| segment.bytes().len());
            pieces.extend(segment);
            if bytes >= ROUND_BYTES {
                break;
            }
        }
        pieces.into_iter().for_each(|piece| self.send_packed(id, Message::Handover(Handover::Piece(piece))));
        self.send(id, Message::Handover(Handover::Offer(Vec::new())));
    }

    fn lacks_item(&self, label: Label) -> bool {
        let can_use = match label {
            Label::Summaries(_) | Label::Core(_) | Label::Text(_) => !self.is_full(),
            Label::Bundle(body_range) => {
                !self.is_full()
                    && self.log.retains(body_range.span)
                    && self.gossip.holders_of(&self.membership, body_range).standing() < Standing::Lasting
            }
            Label::Write { .. } => true,
        };
        can_use && self.inventory().possession(label) == Possession::Lacked
    }

    /// The peer has been sent all of the log that it can take.
    pub(super) fn list_blocked(&mut self, id: LinkId) {
        if !self.second_copies.is_empty()
            && self.links.peer(id).is_some_and(|peer| peer.role > Role::Handheld)
            && let Some(exchange) = self.exchanges.get_mut(&id).filter(|it| it.is_drained())
            && exchange.unblocking.take_summaries_due()
        {
            self.send_packed(id, SyncMessage::SecondCopies(self.second_copies.ids()));
            if let Some(hub) = self.links.upstream {
                self.send(hub, Copying::WhoIsAbsent(self.second_copies.last_writes()));
            }
        }
        let is_due = self.me.role < Role::Truck
            && self.log_reset.is_blocked(&self.cx)
            && self.exchanges.feeds_a_firm_hub(&self.hub, &self.links, id);
        if !is_due || self.exchanges[&id].scope.is_foreign() || self.exchanges[&id].unblocking.has_listed() {
            return;
        }
        let Some(sent) = self.exchanges[&id].feeding.as_ref().map(|feeding| feeding.sent().clone()) else { return };
        let unsent = self.log.vector().beyond(&sent);
        self.sealer.seal(crate::camp::sealer::parts!(self), &unsent);
        self.sealer.finish(crate::camp::sealer::parts!(self));
        self.sheltered.find(&self.gossip, &self.membership, &self.log);
        let listed = self.sealed_writes().blocked(&sent);
        if !listed.is_empty() {
            self.send(id, SyncMessage::Blocked(listed.keys().copied().collect()));
        }
        self.exchanges.entry(id).and_modify(|exchange| exchange.unblocking.note_listed(listed));
    }

    pub(super) fn next_blocked(&mut self, id: LinkId) -> Option<Handed> {
        let (disk, is_last_chance) = (&*self.cx.disk, self.log_reset.is_long_blocked(&self.cx));
        self.exchanges.get_mut(&id)?.unblocking.next(is_last_chance, |offset| {
            let segment = write_proofs::segment_at(disk, offset)?;
            Some(self.pasts.unseal(disk, &self.membership, &self.body_store, &self.orphans, segment))
        })
    }

    pub(super) fn take_placed(&mut self, link: LinkId, write: UpdateId, position: Position) -> Result<(), Fault> {
        // Within a camp only the hub gives positions, and it has its own message for that.
        if self.exchanges[&link].bond == Bond::Camp {
            return Err(Fault::OutOfTurn);
        }
        let is_unmade = position.stream == self.stream && !self.log.vector().has(position.into());
        if is_unmade || placed::is_false(&*self.cx.disk, &self.log, (write, position)) {
            return Err(Fault::Forged);
        }
        let teller = self.links.peer(link).ok_or(Fault::OutOfTurn)?.device;
        self.note_placed_afar(write, position, teller);
        self.transit.note_placed(&mut *self.cx.disk, write, position, self.cx.now);
        self.hub.relay.note_held(link, teller, write, true);
        self.hub.relay.review_soon(&mut self.cx);
        self.hub.ask_for_receipts_soon(&mut self.cx, &self.links, link);
        Ok(())
    }

    /// A contact has ended, or a member has had its hub for another while.
    pub(crate) fn sound_blockage(&mut self, id: LinkId) {
        if let Some(exchange) = self.exchanges.get(&id)
            && self.exchanges.feeds_a_firm_hub(&self.hub, &self.links, id)
        {
            self.log_reset.sound(&mut self.cx, &self.log, &self.orphans, exchange);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use floodline_record::RecordId;
    use serde_json::json;

    use super::*;
    use crate::testbed::{Testbed, noise};

    fn sightings(bed: &mut Testbed, device: usize, count: usize) -> Vec<RecordId> {
        (0..count)
            .map(|number| bed.create(device, json!({ "name": "Ana Ruiz", "text": noise(number, 3000) })))
            .collect()
    }

    fn holds(device: &Replica, records: &[RecordId]) -> bool {
        records.iter().all(|&id| device.log.heads().has(id) && device.body_store.has_body(&*device.cx.disk, id))
    }

    /// The writes are sealed, loose and unplaced, and take several rounds.
    #[test]
    fn the_writes_of_a_full_phone_reach_three_other_disks_and_get_one_place_each() {
        let mut bed = Testbed::new(&[Handheld, Shelter, Handheld, Handheld]);
        let mut records = sightings(&mut bed, 0, 100);
        bed.devices[0].seal_all();
        records.extend(sightings(&mut bed, 0, 3));
        bed.restart(0, false);
        records.extend(sightings(&mut bed, 0, 3));
        assert_eq!(bed.devices[0].outbox.unplaced().count(), 3);
        bed.restart(0, true);
        bed.gather();
        bed.wait(Millis::minutes(2));
        assert!(bed.devices[1..].iter().all(|device| holds(device, &records)));
        assert!(bed.devices[0].links.is_empty());

        // Being offered them again costs nothing.
        let entries = bed.devices[1].log.vector().total();
        bed.wait(AGAIN_AFTER);
        assert_eq!(bed.devices[1].log.vector().total(), entries);
    }

    #[test]
    fn a_full_device_hands_on_what_others_wrote_and_takes_and_pledges_nothing() {
        for roles in [[Handheld, Shelter, Truck], [Shelter, Truck, Shelter]] {
            let mut bed = Testbed::new(&roles);
            let records = sightings(&mut bed, 0, 5);
            bed.meet(0, 1);
            bed.devices[0].cx.disk = Box::new(floodline_disk::MemoryDisk::new(1 << 30));
            bed.restart(0, true);
            let news = sightings(&mut bed, 2, 1);
            bed.restart(1, true);
            let notices = bed.devices[1].gossip.versions(false);
            bed.gather();
            bed.wait(Millis::seconds(20));
            assert!(holds(&bed.devices[2], &records), "{roles:?}");
            assert!(!bed.devices[1].log.heads().has(news[0]) && bed.devices[1].gossip.versions(false) == notices);
        }
    }

    #[test]
    fn a_full_shelter_hands_its_writes_to_a_shelter_that_it_cannot_dial() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let sighting = bed.create(0, json!({"name": "Ana Ruiz", "text": noise(1, 3000)}));
        bed.restart(0, true);
        (bed.unreachable, bed.listing) = (vec![1], vec![1]);
        bed.gather();
        bed.wait(Millis::seconds(30));
        assert!(holds(&bed.devices[1], &[sighting]));
    }

    #[test]
    #[should_panic(expected = "the laptop that is no hub got nothing")]
    fn known_bug_a_full_shelter_hands_its_writes_to_a_second_laptop_that_it_cannot_dial() {
        let is_handed_over = |lister_is_hub: bool| {
            let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
            let sighting = bed.create(2, json!({"name": "Ana Ruiz", "text": noise(1, 3000)}));
            bed.restart(2, true);
            let full = bed.devices.pop().unwrap();
            bed.gather();
            bed.wait(Millis::minutes(1));
            let lister = bed.devices.iter().position(|it| it.duty.is_sequencing() == lister_is_hub).unwrap();
            (bed.unreachable, bed.listing) = (vec![0, 1], vec![lister]);
            bed.devices.push(full);
            crate::camp::election::reconsider(&mut bed.devices[2].cx);
            bed.wait(Millis::minutes(2));
            holds(&bed.devices[lister], &[sighting])
        };
        assert!(is_handed_over(true));
        assert!(is_handed_over(false), "the laptop that is no hub got nothing");
    }

    #[test]
    fn a_full_device_refuses_every_link_but_a_handover() {
        let mut bed = Testbed::new(&[Shelter, Truck]);
        bed.restart(0, true);
        let bonds = [Bond::Camp, Bond::Far, Bond::Aside, Bond::Thin];
        assert!(bonds.into_iter().all(|bond| !bed.devices[0].duty.welcomes(
            bed.devices[0].is_read_only,
            bond,
            Handheld
        )));
    }
}
