//! Appending whole entries to the log, on a hub, a keeper or a vehicle alike, and sealing them into segments.
//! A log whose floor has given way is sealed for the last time here, and started again.

use floodline_disk::Table;
use floodline_fleet::Role;
use floodline_record::Writer;
use rand_chacha::rand_core::RngCore;

use super::sealer::parts;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::COPIES;
use crate::custody::holdings::Lane;
use crate::hub::Hub;
use crate::link::fault::Fault;
use crate::link::message::{Bond, SyncMessage};
use crate::link::{LOCAL, Link, Links};
use crate::log::{Entry, Segment, forks};
use crate::repair::Orphans;
use crate::storage::eviction::Use;
use crate::storage::log_holes::Holes;
use crate::storage::rows::Rows;
use crate::timers::Timer;
use crate::version::{Stream, VersionVector};
use crate::{LinkId, Millis, Replica};

/// Loose entries are sealed at this size even with no contact in sight, which bounds the memory that sealing takes.
const MAX_LOOSE_BYTES: u64 = 2 << 20;
/// While a contact lasts, what is written meanwhile is sealed this often: at first, and once it proves to be a stay.
const RESEAL: (Millis, Millis) = (Millis::seconds(12), Millis::seconds(60));
/// And this often for marks of "do not disclose", and for news that a search is waiting for.
pub(crate) const URGENT_SEAL: Millis = Millis::seconds(1);
/// In a divided fleet each segment costs about 200 bytes on every link of the province, which is thirty summaries. So a
/// write that is made during a vehicle's visit waits for the next one, unless the vehicle stays for this long.
const PARKED_AFTER: Millis = Millis::minutes(5);
/// A phone that arrives from another camp is its own hub at first, and joins this camp well within this time.
const JOINED_AFTER: Millis = Millis::minutes(1);
/// And this soon, while the camp has to rely on a keeper that takes segments only.
pub(crate) const LEAN_SEAL: Millis = Millis(500);

fn is_to_a(link: &Link, role: Role) -> bool {
    link.peer.as_ref().is_some_and(|peer| peer.role == role)
}

/// How long a visitor must stay to be given what is written meanwhile. Nothing if the peer is no visitor.
fn patience_with(link: &Link) -> Option<Millis> {
    match link.peer.as_ref().filter(|peer| peer.bond == Bond::Far)?.role {
        Role::Shelter => None,
        Role::Handheld => Some(JOINED_AFTER),
        Role::Truck | Role::Drone => Some(PARKED_AFTER),
    }
}

/// A keeper that was behind when a seal was announced has since been sent more of its entries, which are still loose there.
pub(crate) fn tell_keepers(cx: &mut Context, hub: &Hub, links: &mut Links, sealed_late: VersionVector) {
    for &keeper in hub.keepers.iter().filter(|_| !sealed_late.is_empty()) {
        links.send(cx, keeper, SyncMessage::Sealed(sealed_late.clone()));
    }
}

impl Replica {
    /// Adds a whole entry to the log.
    pub(crate) fn append(&mut self, entry: &Entry) -> Result<(), Fault> {
        let own = entry.position.stream == self.stream && self.outbox.write_cursor.written.has(entry.write.update.id);
        let growth = self.log.append(&mut self.cx, entry, own, &self.membership)?;
        self.body_store.note_loose(&mut *self.cx.disk, entry);
        self.pushes.note_entry(&mut self.cx, &entry.write.update);
        let (id, lane) = (entry.write.update.id, Lane::of(&entry.write.update));
        if self.waiting.remove_duplicate(&mut *self.cx.disk, id) && entry.position.stream != self.stream {
            // Another hub had placed it after all, and its writer may not know.
            self.report_placed(None, id, lane, entry.position);
        }
        self.log_grew(growth);

        let limit = MAX_LOOSE_BYTES.min(self.cx.disk.capacity() / 16);
        // A keeper seals when its hub does, unless the hub has far more room than it.
        if self.sealer.unclaimed_bytes(&self.cx) > if self.duty.is_sequencing() { limit } else { limit + limit / 2 } {
            self.cx.timers.set(Timer::Seal, self.cx.now);
        }
        // In a divided fleet such a keeper is sent drafts.
        let is_lean = |&keeper: &LinkId| self.exchanges.follows_lean(keeper) == Some(true);
        if !self.districts.is_divided() && self.hub.keepers.iter().any(is_lean) {
            self.cx.timers.set(Timer::Seal, self.cx.now + LEAN_SEAL);
        }
        // Another camp's kiosk gives a person's place until their mark arrives.
        let is_urgent = self.log.index().bears_on_marks(&entry.write.update);
        if is_urgent {
            self.batch.note_mark();
        }
        let far = self.exchanges.iter().filter(|(_, exchange)| exchange.bond == Bond::Far && !exchange.is_paced());
        let far = far.filter_map(|(id, _)| self.links.get(id));
        // Writes that were made before the contact have been held up already, and tend to come in numbers.
        let age = Millis::seconds(self.cx.wall.0.saturating_sub(entry.write.update.at.0).clamp(0, 86_400) as u64);
        let is_fresh = |link: &Link| age <= self.cx.now - link.opened;
        let can_wait = |link: &Link| {
            !is_urgent && self.can_keep_writes_from(link) && (is_fresh(link) || is_to_a(link, Role::Handheld))
        };
        if let Some(opened) = far.filter(|link| !can_wait(link)).map(|link| link.opened).max() {
            let pause = if self.cx.now - opened < RESEAL.1 { RESEAL.0 } else { RESEAL.1 };
            self.cx.timers.set(Timer::Seal, self.last_seal + if is_urgent { URGENT_SEAL } else { pause });
        }
        if let Some(interval) = self.exchanges.paced_seal_interval(&self.membership) {
            self.cx.timers.set(Timer::Seal, self.batch.next_seal(interval).max(self.last_seal + RESEAL.0));
        }
        Ok(())
    }

    /// Whether the peer is a visitor in a divided fleet, and this camp's writes are on three disks without it.
    pub(crate) fn can_keep_writes_from(&self, link: &Link) -> bool {
        patience_with(link).is_some() && self.districts.is_divided() && self.hub.keepers.len() >= COPIES - 1
    }

    /// Seals what has been written during a vehicle's visit, once that has lasted. It is called in every poll, since a timer
    /// for sealing would ring after the vehicle had gone.
    pub(crate) fn seal_for_parked_vehicles(&mut self) {
        let visitors = self.exchanges.keys().filter_map(|id| self.links.get(id));
        if self.districts.is_divided()
            && !self.districts.is_headquarters()
            && let Some(due) = visitors.filter_map(|it| Some(self.last_seal.max(it.opened) + patience_with(it)?)).min()
            && self.cx.disk.bytes(Table::Loose) > 0
        {
            if self.cx.now >= due { self.seal_all() } else { self.cx.timers.set(Timer::Offer, due) }
        }
    }

    /// Sets about sealing every loose entry, and then adds the segments that thin links have brought meanwhile.
    pub(crate) fn seal_all(&mut self) {
        self.cx.timers.cancel(Timer::Seal);
        self.last_seal = self.cx.now;
        if let Some(interval) = self.exchanges.paced_seal_interval(&self.membership)
            && self.log.loose_spans().next().is_some()
        {
            self.batch.note_seal(self.cx.now, interval);
        }
        let through = self.log.vector().clone();
        self.sealer.seal(parts!(self), &through);
        // A keeper may have loose entries that reached this hub only as a segment, with no bodies.
        for keeper in self.hub.keepers.clone() {
            let Some(exchange) = self.exchanges.get_mut(&keeper) else { continue };
            let news = through.beyond(&std::mem::replace(&mut exchange.sealed, through.clone()));
            if !news.is_empty() {
                self.send(keeper, SyncMessage::Sealed(news));
            }
        }
        let added = self.batch.take().into_iter().try_for_each(|bytes| {
            let segment = Segment::verify(&bytes, &self.membership)?;
            if self.log.vector().has(segment.span) {
                return Ok(());
            } else if !self.log.admits(segment.span, &segment.needs) {
                return Err(Fault::OutOfTurn);
            } else if !self.make_room_for(Use::Summaries, floodline_index::bytes_to_take(&segment, &bytes, true)) {
                return Err(Fault::Overloaded);
            }
            forks::check_continuity(&mut self.cx, &self.log, &self.membership, &segment, &bytes);
            let growth = self.log.add_segment(&mut self.cx, &segment, &bytes, &self.membership)?;
            self.tally.contact.updates += growth.updates.len() as u64;
            self.last_segment.restart(&mut self.cx);
            self.log_grew(growth);
            self.fetch_requests.review_soon(&mut self.cx);
            Ok(())
        });
        if let Err(fault) = added {
            // The peers count the rest of the batch as sent. A new link starts from what the log really has.
            let thin = Vec::from_iter(self.exchanges.keys().copied().filter(|&id| self.exchanges.is_paced(id)));
            thin.into_iter().for_each(|id| self.cx.timers.set(Timer::Overflow(id), self.cx.now));
            tracing::warn!("could not add the slices that thin links had brought: {fault}");
        }
    }

    /// A member seals what its hub is not going to, such as entries from another camp that the hub had no room for.
    pub(crate) fn seal_leftovers(&mut self) {
        let Some(hub) = self.links.upstream.and_then(|hub| self.links.peer(hub)).map(|hub| hub.device) else { return };
        let mut through = self.log.vector().clone();
        through.retain(|stream, _| stream.0.device != hub);
        self.sealer.seal(parts!(self), &through);
    }

    pub(crate) fn review_floor(&mut self) {
        self.links.upstream.into_iter().for_each(|hub| self.sound_blockage(hub));
        if !self.duty.is_sequencing() || !self.log_reset.take_due(&mut self.cx) {
            return;
        }
        tracing::warn!("started the log again, since what it had let go of is no longer safe elsewhere");
        self.seal_all();
        self.sealer.finish(parts!(self));
        self.hang_up_all();
        self.log.fold_all(&mut self.cx);
        let disk = &mut *self.cx.disk;
        Orphans::set_aside(disk);
        [Table::Manifest, Table::BodyIndex].into_iter().for_each(|table| disk.clear(table, &[]));
        disk.delete(Table::State, crate::storage::log_holes::KEY);
        (self.orphans, self.log_holes) = (Orphans::open(disk), Holes::default());
        self.log.clear(disk);
        self.body_store = BodyStore::open(disk, &self.log);
        self.stream = Stream(Writer { incarnation: self.cx.rng.next_u32(), ..self.writer });
        self.hub = Default::default();
        self.attach(Some(LOCAL));
        self.took_office();
        self.review_orphans();
    }
}
