//! Taking writes in: giving each its place, or holding it until what it needs has come, and sealing.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, Update, UpdateId};
use serde::{Deserialize, Serialize};

use crate::client::Seen;
use crate::custody::COPIES;
use crate::duty::Duty;
use crate::holdings::Lane;
use crate::link::message::{Awaited, Bond, ToMember, Trade};
use crate::log::{Entry, Handed};
use crate::roll::Fault;
use crate::room::Use;
use crate::rows::Rows;
use crate::timers::Timer;
use crate::vector::{Place, Vector};
use crate::{Action, LinkId, Millis, Replica};

/// Loose entries are sealed at this size even with no contact in sight, which bounds the memory that sealing takes.
const MAX_LOOSE_BYTES: u64 = 2 << 20;
/// While a contact lasts, what is written meanwhile is sealed this often: at first, and once it proves to be a stay.
const RESEAL: (Millis, Millis) = (Millis::seconds(12), Millis::seconds(60));
/// And this soon, while the camp has to rely on a keeper that takes slices only.
pub(crate) const LEAN_SEAL: Millis = Millis(500);
/// The most waiting writes that are passed on when a link opens.
const MAX_PASSED_BYTES: u64 = 2 << 20;

/// Whole writes that cannot be placed yet, because their writer has seen things that this log has not.
#[derive(Default)]
pub(crate) struct Waiting(BTreeMap<UpdateId, Wait>);

struct Wait {
    needs: Vector,
    witnesses: Vec<DeviceId>,
    seen: Seen,
    after: Option<UpdateId>,
    is_first: bool,
    /// Once another hub has placed it, it is only kept until it is safe.
    place: Option<Place>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    pub handed: Handed,
    place: Option<Place>,
}

impl Wait {
    fn of(Handed { write, needs, witnesses, seen, after }: &Handed) -> Self {
        let (needs, witnesses, seen) = (needs.clone(), witnesses.clone(), seen.clone());
        Self { needs, witnesses, seen, after: *after, is_first: write.is_first(), place: None }
    }
}

impl Waiting {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut waiting = Self::default();
        disk.each(Table::Waiting, &[], |_, row: Row| waiting.remember(row));
        waiting
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn remember(&mut self, Row { handed, place }: Row) {
        self.0.insert(handed.write.update.id, Wait { place, ..Wait::of(&handed) });
    }

    pub fn put(&mut self, disk: &mut dyn Disk, handed: Handed, place: Option<Place>) {
        let row = Row { handed, place };
        disk.save(Table::Waiting, &row.handed.write.update.id.to_key(), &row);
        self.remember(row);
    }

    pub fn decode(row: &[u8]) -> Option<Handed> {
        crate::rows::decode::<Row>(row).map(|row| row.handed)
    }

    fn load(&self, disk: &dyn Disk, id: UpdateId) -> Option<Handed> {
        self.0.get(&id).and_then(|_| Self::decode(&disk.get(Table::Waiting, &id.to_key())?))
    }

    /// Returns whether it was here.
    fn remove(&mut self, disk: &mut dyn Disk, id: UpdateId) -> bool {
        self.0.remove(&id).inspect(|_| disk.delete(Table::Waiting, &id.to_key())).is_some()
    }

    fn unplaced(&self) -> impl Iterator<Item = (UpdateId, &Wait)> {
        self.0.iter().filter(|(_, wait)| wait.place.is_none()).map(|(&id, wait)| (id, wait))
    }

    /// What each unplaced write needs, and who had that.
    pub(super) fn needs(&self) -> impl Iterator<Item = (&Vector, &[DeviceId])> {
        self.unplaced().map(|(_, wait)| (&wait.needs, &wait.witnesses[..]))
    }

    /// The hub has placed a write that this device was holding for it.
    pub fn note_placed(&mut self, disk: &mut dyn Disk, id: UpdateId, place: Place) {
        if let Some(handed) = self.load(disk, id) {
            self.put(disk, handed, Some(place));
        }
    }
}

impl Replica {
    pub(super) fn take_write(&mut self, from: LinkId, handed: Handed) -> Result<(), Fault> {
        let id = handed.write.update.id;
        if self.hub.guests.get(&from).is_none_or(|guest| guest.device != id.writer.device) {
            return Err(Fault::Forged);
        }
        if !self.take_handed(from, handed)?
            && let Some(guest) = self.hub.guests.get_mut(&from).filter(|guest| !guest.refused.contains(&id))
        {
            guest.refused.push(id);
        }
        Ok(())
    }

    pub(crate) fn take_waiting(&mut self, from: LinkId, handed: Handed) -> Result<(), Fault> {
        if self.roll.is_revoked(handed.write.update.id.writer.device) {
            return Ok(());
        }
        self.take_handed(from, handed).map(drop)
    }

    /// Returns whether there was room.
    fn take_handed(&mut self, from: LinkId, handed: Handed) -> Result<bool, Fault> {
        if from != crate::link::LOCAL {
            handed.write.verify(&self.roll)?;
        }
        let (id, lane) = (handed.write.update.id, Lane::of(&handed.write.update));
        if let Some(place) = self.log.loose_place(id) {
            self.report_placed(Some(from), id, lane, place);
            return Ok(true);
        }
        let known = self.waiting.0.get(&id).is_some_and(|wait| wait.place.is_none());
        if !known && !self.has_room(Use::Carry, handed.write.bytes()) {
            self.refuse_carry();
            return Ok(false);
        }
        if self.can_place(id, &Wait::of(&handed)) {
            self.pass_to_stragglers(&handed);
            self.place(Some(from), handed);
            self.place_waiting();
            return Ok(true);
        }
        if !known {
            let others = self.exchanges.keys().copied().filter(|&to| to != from && self.would_hold(to));
            for to in others.collect::<Vec<_>>() {
                self.send(to, Trade::Waiting(Box::new(handed.clone())));
            }
            self.waiting.put(&mut *self.disk, handed, None);
        }
        if self.hub.guests.contains_key(&from) {
            self.send(from, ToMember::Taken(id, None));
        }
        Ok(true)
    }

    fn has_room_at(&self, link: LinkId) -> bool {
        self.hub.guests.get(&link).is_none_or(|guest| !guest.is_full())
    }

    /// A shelter that lacks what this log has let go of can be sent no entries until a vehicle brings it the rest.
    fn is_straggler(&self, link: LinkId) -> bool {
        self.peer(link).is_some_and(|peer| peer.role == Role::Shelter)
            && self.exchanges.get(&link).is_some_and(|exchange| !exchange.confirmed.covers(self.log.floor()))
    }

    fn is_short_of_keepers(&self) -> bool {
        let able = self.hub.keepers.iter().filter(|&&link| self.has_room_at(link) && !self.is_straggler(link));
        self.duty == Duty::Hub && able.count() < COPIES - 1
    }

    /// It can still hold a write as one that waits.
    fn pass_to_stragglers(&mut self, handed: &Handed) {
        if self.is_short_of_keepers() {
            for to in self.exchanges.keys().copied().filter(|&to| self.is_straggler(to)).collect::<Vec<_>>() {
                self.send(to, Trade::Waiting(Box::new(handed.clone())));
            }
        }
    }

    /// A waiting write is held by its camp's keepers, and by whomever a camp that has too few meets.
    fn would_hold(&self, link: LinkId) -> bool {
        self.has_room_at(link)
            && (self.hub.is_keeper(link) || self.upstream == Some(link) || self.is_short_of_keepers())
    }

    /// Gives the waiting writes to each peer that should now hold them, and did not before.
    pub(crate) fn pass_on_waiting(&mut self) {
        let holders = self.exchanges.keys().copied().filter(|&link| self.would_hold(link)).collect();
        let before = std::mem::replace(&mut self.hub.holding_waiting, holders);
        for to in self.hub.holding_waiting.difference(&before).copied().collect::<Vec<_>>() {
            self.pass_waiting_to(to);
        }
    }

    fn pass_waiting_to(&mut self, to: LinkId) {
        let mut bytes = 0;
        for id in self.waiting.unplaced().map(|(id, _)| id).collect::<Vec<_>>() {
            if let Some(handed) = self.waiting.load(&*self.disk, id).filter(|_| bytes < MAX_PASSED_BYTES) {
                bytes += handed.write.bytes();
                self.send(to, Trade::Waiting(Box::new(handed)));
            }
        }
    }

    fn can_place(&self, id: UpdateId, Wait { needs, seen, after, is_first, .. }: &Wait) -> bool {
        let heads = self.log.heads();
        let in_turn = (*is_first || heads.get(id.writer) >= id.seq - 1) && after.is_none_or(|after| heads.has(after));
        self.is_sequencing() && in_turn && (self.meets(needs) || self.has_all(seen))
    }

    pub(crate) fn place_waiting(&mut self) {
        loop {
            // The rest waits for the next commit.
            if self.placed_from_waiting >= self.movable_bytes() {
                return self.timers.set(Timer::Review, self.now + Millis(1));
            }
            let ready = self.waiting.unplaced().filter(|(id, wait)| self.can_place(*id, wait));
            let ready = ready.min_by_key(|(_, wait)| self.forsaken.depth(&wait.needs));
            let Some(handed) = ready.and_then(|(id, _)| self.waiting.load(&*self.disk, id)) else { return };
            self.placed_from_waiting += handed.write.bytes();
            self.place(None, handed);
        }
    }

    fn place(&mut self, from: Option<LinkId>, handed: Handed) {
        let stream = self.stream;
        let place = Place { stream, n: self.log.vector().get(stream) + 1 };
        let mut needs = self.log.frontier().clone();
        needs.retain(|other, _| other != stream);
        let entry = Entry::sign(&self.enrolment.secret, self.hub.chain, place, needs, handed.write);
        self.hub.chain = entry.head();
        self.append(&entry).expect("a write that can be placed is next in its writer's order");
        self.report_placed(from, entry.write.update.id, Lane::of(&entry.write.update), place);
    }

    /// Tells the writer, if it is here, and whoever handed the write in.
    fn report_placed(&mut self, from: Option<LinkId>, id: UpdateId, lane: Lane, place: Place) {
        let is_writer = |link: &LinkId| self.hub.guests.get(link).is_some_and(|guest| guest.device == id.writer.device);
        let writer = from.filter(is_writer).or_else(|| self.hub.guests.keys().copied().find(is_writer));
        if let Some(writer) = writer {
            self.tell(writer, ToMember::Taken(id, Some(place)));
            self.hub.ledger.expect(writer, Awaited { id, place, lane, standing: Default::default() });
        }
        let afar = |link: &LinkId| {
            self.peer(*link).is_some_and(|peer| peer.bond != Bond::Camp && peer.device == id.writer.device)
        };
        if let Some(writer) = self.exchanges.keys().copied().find(afar) {
            self.send(writer, Trade::Placed(id, place));
        }
        let holders = self.hub.neighbours().filter(|(link, guest)| guest.laden && !self.hub.is_keeper(*link));
        let holders = holders
            .map(|(link, _)| link)
            .filter(|&link| Some(link) != writer && (from.is_none() || from == Some(link)));
        for holder in holders.collect::<Vec<_>>() {
            self.tell(holder, ToMember::Taken(id, Some(place)));
        }
    }

    /// Adds a whole entry to the log.
    pub(crate) fn append(&mut self, entry: &Entry) -> Result<(), Fault> {
        let own = entry.place.stream == self.stream && self.outbox.pen.written.has(entry.write.update.id);
        let new = self.log.add_entry(&mut *self.disk, entry, own)?;
        self.hold.note_loose(&mut *self.disk, entry);
        let (id, lane) = (entry.write.update.id, Lane::of(&entry.write.update));
        if self.waiting.remove(&mut *self.disk, id) && entry.place.stream != self.stream {
            // Another hub had placed it after all, and its writer may not know.
            self.report_placed(None, id, lane, entry.place);
        }
        self.log_grew(new.then_some(&entry.write.update).as_slice());

        let limit = MAX_LOOSE_BYTES.min(self.disk.capacity() / 16);
        // A keeper seals when its hub does, unless the hub has far more room than it.
        if self.disk.bytes(Table::Loose) > if self.is_sequencing() { limit } else { limit + limit / 2 } {
            self.timers.set(Timer::Seal, self.now);
        }
        if self.hub.keepers.iter().any(|&keeper| self.follows_lean(keeper) == Some(true)) {
            self.timers.set(Timer::Seal, self.now + LEAN_SEAL);
        }
        let far = self.exchanges.iter().filter(|(_, exchange)| exchange.bond == Bond::Far);
        if let Some(opened) = far.filter_map(|(id, _)| self.links.get(id)).map(|link| link.opened).max() {
            self.timers
                .set(Timer::Seal, self.last_seal + if self.now - opened < RESEAL.1 { RESEAL.0 } else { RESEAL.1 });
        }
        Ok(())
    }

    /// Everything that follows from the log having gained these updates.
    pub(crate) fn log_grew(&mut self, new: &[&Update]) {
        self.index.merge(&mut *self.disk, &self.log, new, self.now);
        let doubted = self.log.take_doubted();
        if !doubted.is_empty() {
            self.index.forget(&mut *self.disk, &self.log, &doubted, self.now);
            self.restart_subscriptions();
        }
        self.fold_soon();
        self.feed_watchers(new);
        self.muster_soon();
        self.timers.set(Timer::Review, self.now);
        if !self.has_room_to_spare() || new.len() > 1 {
            self.timers.set(Timer::MakeRoom, self.now + Millis::seconds(10));
        }
        if self.actions.last() != Some(&Action::News) {
            self.actions.push(Action::News);
        }
    }

    pub(crate) fn seal_all(&mut self) {
        self.timers.cancel(Timer::Seal);
        self.last_seal = self.now;
        let through = self.log.vector().clone();
        self.seal(&through);
        // A keeper may have loose entries that reached this hub only as a slice, with no bodies.
        for keeper in self.hub.keepers.clone() {
            let Some(exchange) = self.exchanges.get_mut(&keeper) else { continue };
            let news = through.beyond(&std::mem::replace(&mut exchange.sealed, through.clone()));
            if !news.is_empty() {
                self.send(keeper, Trade::Sealed(news));
            }
        }
    }

    /// A member seals what its hub is not going to, such as entries from another camp that the hub had no room for.
    pub(crate) fn seal_leftovers(&mut self) {
        let Some(hub) = self.upstream.and_then(|hub| self.peer(hub)).map(|hub| hub.device) else { return };
        let mut through = self.log.vector().clone();
        through.retain(|stream, _| stream.0.device != hub);
        self.seal(&through);
    }

    pub(crate) fn seal(&mut self, through: &Vector) {
        let streams = self.log.loose_streams().into_iter().map(|stream| Place { stream, n: through.get(stream) });
        let slices: Vec<_> = streams.flat_map(|through| self.log.seal(&mut *self.disk, through)).collect();
        if slices.is_empty() {
            return;
        }
        slices.iter().for_each(|entries| self.hold.wrap(&mut *self.disk, entries, self.now));
        self.rewind_feeds();
        self.review_remains_soon();
        self.cargo_changed();
        if self.has_contact() {
            self.timers.set(Timer::PublishHoldings, self.now);
        }
    }

    /// There is room again.
    pub(crate) fn invite_refused(&mut self) {
        let refused = self.hub.guests.iter_mut().filter(|(_, guest)| !guest.refused.is_empty());
        for (id, writes) in refused.map(|(&id, guest)| (id, std::mem::take(&mut guest.refused))).collect::<Vec<_>>() {
            self.send(id, ToMember::Resend(writes));
        }
    }

    pub(crate) fn drop_relieved_waiting(&mut self) {
        let relieved = |place: Place| self.is_safe_elsewhere(place.into(), self.me.role);
        let safe = self.waiting.0.iter().filter(|(_, wait)| wait.place.is_some_and(relieved));
        for id in safe.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.waiting.remove(&mut *self.disk, id);
        }
    }
}
