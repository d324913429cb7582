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

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::custody::Standing;
use crate::custody::copies::Copying;
use crate::custody::holdings::BodyRange;
use crate::hub::Waiting;
use crate::link::fault::Fault;
use crate::link::message::{Bond, Message, SyncMessage};
use crate::log::{Handed, Offset, write_proofs};
use crate::member::Outbox;
use crate::repair::View;
use crate::sync::drives;
use crate::sync::drives::Freight;
use crate::sync::placed::false_positions;
use crate::timers::Timer;
use crate::version::{Position, Span, VersionVector};
use crate::{LinkId, Millis, Replica};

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
    Offer(Vec<Item>),
    /// For each item of the last offer, whether to send it.
    Want(Vec<bool>),
    Piece(Freight),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    /// A segment or a loose entry, with its offset in the giver's log.
    Summaries(Span, Offset),
    Bundle(BodyRange),
    Write {
        id: UpdateId,
        has_body: bool,
    },
}

/// The giver's state.
#[derive(Default)]
pub(crate) struct Handovers {
    /// What each receiver has yet to be sent or to decline. The first items are on offer.
    queues: BTreeMap<LinkId, VecDeque<Item>>,
    /// When each receiver was last offered everything.
    finished: BTreeMap<DeviceId, Millis>,
}

fn first_offer(queue: &VecDeque<Item>) -> Vec<Item> {
    let is_like_the_first = |item: &Item| discriminant(item) == discriminant(&queue[0]);
    queue.iter().copied().take_while(is_like_the_first).take(MAX_OFFERED).collect()
}

fn pieces_of(disk: &dyn Disk, outbox: &Outbox, waiting: &Waiting, item: Item) -> Vec<Freight> {
    match item {
        Item::Summaries(span, offset) => drives::load_segment(disk, offset, span)
            .map_or_else(|| drives::load_loose(disk, offset), |segment| vec![segment]),
        Item::Bundle(body_range) => drives::load_bundle(disk, body_range).into_iter().collect(),
        Item::Write { id, .. } => {
            let handed = outbox.handed(disk, id).or_else(|| waiting.load(disk, id));
            handed.map(Freight::of_write).into_iter().collect()
        }
    }
}

impl Replica {
    /// Keeps one link open to each hub and vehicle in range that is due a handover.
    pub(crate) fn review_handovers(&mut self) {
        let silent = self.links.iter().filter(|(_, link)| self.cx.now - link.last_heard >= GIVE_UP_AFTER);
        silent.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.hang_up(id));
        self.handovers.queues.retain(|id, _| self.links.contains_key(id));
        self.handovers.finished.retain(|_, when| self.cx.now - *when < AGAIN_AFTER);

        let mut served: BTreeSet<_> =
            self.links.values().filter_map(|link| self.hearing.expected_peer(self.cx.now, link)).collect();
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
        if let Some(heard) = self.links.values().map(|link| link.last_heard).min() {
            self.cx.timers.set(Timer::Duty, heard + GIVE_UP_AFTER);
        }
    }

    /// The receiver has welcomed a giver.
    pub(crate) fn invite_handover(&mut self, id: LinkId) {
        self.send(id, Message::Handover(Handover::VersionVector(self.log.vector().clone())));
    }

    pub(crate) fn take_handover(&mut self, id: LinkId, message: Handover) -> Result<(), Fault> {
        let receiver = self.links.peer(id).map(|peer| peer.role).ok_or(Fault::OutOfTurn)?;
        match (message, self.is_read_only) {
            (Handover::VersionVector(theirs), true) => {
                self.repair_wait.begin_preview(View::new(&self.log, &self.cache, self.has_cache()), &theirs);
                self.offer_next(id, self.items_for(receiver, theirs));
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
            (Handover::Offer(items), true) if items.is_empty() => self.hang_up(id),
            _ => return Err(Fault::OutOfTurn),
        }
        Ok(())
    }

    /// All that a receiver with that vector may need. Writes that have no position have the fewest copies, so they go
    /// ahead of the bundles. Those that have one go whole only if their segments and bundles have not done.
    fn items_for(&self, receiver: Role, mut theirs: VersionVector) -> VecDeque<Item> {
        let mut items = VecDeque::new();
        for (offset, item) in self.log.items_from(0) {
            let is_next = !theirs.has(item.span) && self.log.peer_admits(&theirs, item.span, &item.needs);
            // A handheld has no room for the valley's history.
            if is_next
                && (receiver > Role::Handheld
                    || !self.gossip.is_safe_elsewhere(&self.membership, item.span, Role::Handheld))
            {
                theirs.raise(item.span.stream, item.span.last);
                items.push_back(Item::Summaries(item.span, offset));
            }
        }

        // A pass is short, and a custodied write has other holders that can give it to a vehicle.
        let enough = if receiver.is_vehicle() { Standing::Custodied } else { Standing::Lasting };
        let unplaced: BTreeSet<_> = self.outbox.unplaced().collect();
        let own = self.outbox.writes().filter(|own| own.standing() < enough || unplaced.contains(&own.number));
        let placed: BTreeSet<_> = own.map(|own| own.number).filter(|number| !unplaced.contains(number)).collect();
        let item = |Handed { write, .. }| Item::Write { id: write.update.id, has_body: write.body.is_some() };
        let own_items = |numbers: BTreeSet<u64>| {
            numbers.into_iter().filter_map(|number| Outbox::row(&*self.cx.disk, number)).map(item)
        };
        let waiting = self
            .waiting
            .to_be_carried(0, false, false, self.cx.elapsed())
            .chain(self.waiting.placed().map(|(id, _)| id));

        items.extend(own_items(unplaced));
        let bundles = self.body_store.bundles.keys().filter(|body_range| theirs.has(body_range.span));
        items.extend(
            bundles
                .filter(|&&body_range| {
                    self.gossip.holders_of(&self.membership, body_range).standing() < Standing::Lasting
                })
                .map(|&body_range| Item::Bundle(body_range)),
        );
        items.extend(own_items(placed));
        items.extend(waiting.filter_map(|id| self.waiting.load(&*self.cx.disk, id)).map(item));
        items
    }

    fn offer_next(&mut self, id: LinkId, queue: VecDeque<Item>) {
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
                None => self.hang_up(id),
            }
            return Ok(());
        }
        let mut bytes = 0;
        for &is_wanted in wanted {
            let Some(item) = queue.pop_front_if(|_| bytes < ROUND_BYTES) else { break };
            for piece in
                if is_wanted { pieces_of(&*self.cx.disk, &self.outbox, &self.waiting, item) } else { Vec::new() }
            {
                bytes += piece.bytes().len();
                self.send_packed(id, Message::Handover(Handover::Piece(piece)));
            }
        }
        self.offer_next(id, queue);
        Ok(())
    }

    fn give_preview(&mut self, id: LinkId, mut theirs: VersionVector) {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for (offset, item) in self.log.items_from(0) {
            if bytes < ROUND_BYTES && !theirs.has(item.span) && self.log.peer_admits(&theirs, item.span, &item.needs) {
                theirs.raise(item.span.stream, item.span.last);
                // A loose entry's segment comes ahead of its bundle, which is not needed.
                let segment =
                    pieces_of(&*self.cx.disk, &self.outbox, &self.waiting, Item::Summaries(item.span, offset))
                        .into_iter()
                        .next();
                bytes += segment.as_ref().map_or(0, |segment| segment.bytes().len());
                pieces.extend(segment);
            }
        }
        pieces.into_iter().for_each(|piece| self.send_packed(id, Message::Handover(Handover::Piece(piece))));
        self.send(id, Message::Handover(Handover::Offer(Vec::new())));
    }

    fn lacks_item(&self, item: Item) -> bool {
        match item {
            Item::Summaries(span, _) => !self.is_full() && !self.log.vector().has(span),
            Item::Bundle(body_range) => {
                let is_needed = !self.body_store.held().covers(body_range)
                    && self.gossip.holders_of(&self.membership, body_range).standing() < Standing::Lasting;
                !self.is_full() && self.log.retains(body_range.span) && is_needed
            }
            Item::Write { id, has_body } => {
                let is_logged = self.log.heads().has(id) && (!has_body || self.body_store.has_body(&*self.cx.disk, id));
                !is_logged && !self.waiting.has_unplaced(id)
            }
        }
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
        self.seal(&self.log.vector().beyond(&sent));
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
        if is_unmade || !false_positions(&*self.cx.disk, &self.log, [(write, position)].into_iter()).is_empty() {
            return Err(Fault::Forged);
        }
        self.note_placed_afar(write, position);
        self.transit.note_placed(&mut *self.cx.disk, write, position, self.cx.now);
        if let Some(device) = self.links.peer(link).map(|peer| peer.device) {
            self.hub.relay.note_held(link, device, write, true);
            self.hub.relay.review_soon(&mut self.cx);
        }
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
    fn a_full_device_refuses_every_link_that_it_has_not_dialled() {
        let mut bed = Testbed::new(&[Shelter, Truck]);
        bed.restart(0, true);
        let bonds = [Bond::Camp, Bond::Far, Bond::Aside, Bond::Handover];
        assert!(bonds.into_iter().all(|bond| !bed.devices[0].duty.welcomes(
            bed.devices[0].is_read_only,
            bond,
            Handheld
        )));
    }
}
