//! Taking a hub's refreshes into the cache, and subscribing again after one that it could not take.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::Disk;
use floodline_record::{RecordId, Update, UpdateId};

use super::{Cache, Outbox, Pinning, cache_bytes, replaced_bodies};
use crate::client::NO_REQUEST;
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::link::message::{Part, Refresh, ToHub, ToMember};
use crate::log::needing_advice;
use crate::member::LocalView;
use crate::repair::RecentChanges;
use crate::storage::eviction::Use;
use crate::storage::migrations::remerge;
use crate::storage::rows::decode;
use crate::timers::Timer;
use crate::version::HighWaterMarks;
use crate::{Millis, Replica};

/// A cache that had no room for a refresh looks this often for room. In the end it asks anyway: copies may take less.
const LOOK_FOR_ROOM: Millis = Millis::seconds(15);
const TRY_COPIES_AFTER: Millis = Millis::minutes(10);
/// A tidying asks the hub how far stand-ins have got. A new one has its camp's receipts in this long.
const STAND_IN_PLEDGED_WITHIN: Millis = Millis::minutes(1);
/// However small its disk is, a member takes a message of this length, since it need not keep all that is in it.
const LONG_MESSAGE_BYTES: u64 = 8 << 20;

/// Takes out of a refresh the copies of records that the device edited blind, and of their subjects, and says whether
/// there were any. A cache that stopped for want of room for those could show nothing of its hub's, not even them.
fn decline_first_copies(refresh: &mut Refresh, cache: &Cache, outbox: &Outbox) -> bool {
    let subjects: BTreeMap<_, _> = refresh.copies.iter().map(|(id, copy)| (*id, copy.subject())).collect();
    let followed = subjects.keys().copied().filter(|&id| cache.pinning(id).is_some_and(Pinning::follows));
    let mut wanted: Vec<_> = followed.chain(refresh.updates.iter().filter_map(|update| update.subject())).collect();
    let mut needed = BTreeSet::new();
    while let Some(id) = wanted.pop() {
        wanted.extend(subjects.get(&id).copied().flatten().filter(|_| !needed.contains(&id)));
        needed.insert(id);
    }
    let declined: BTreeSet<_> = refresh.copies.extract_if(.., |(id, _)| !needed.contains(id)).map(|it| it.0).collect();
    // The hub left out the device's own edits to those records, since the copies had them.
    let own = outbox.beyond().filter(|own| declined.contains(&own.record()) && refresh.heads.has(own.id));
    refresh.updates.extend(Vec::from_iter(own.map(Arc::new)));
    !declined.is_empty()
}

impl Cache {
    /// Turns edits into the copies that they lead to. Many edits to one count then take no more room than one.
    fn condense(&self, disk: &dyn Disk, refresh: &mut Refresh) {
        let mut copies = BTreeMap::new();
        for id in refresh.updates.iter().map(|update| update.record()).collect::<BTreeSet<_>>() {
            let is_exact = matches!(self.pinning(id), Some(Pinning::Exact | Pinning::Lent));
            let copy = self.get(disk, id).filter(|copy| is_exact && copy.has_create());
            copies.extend(copy.map(|copy| (id, copy)));
        }
        refresh.updates.retain(|update| copies.get_mut(&update.record()).map(|copy| copy.apply(update)).is_none());
        refresh.derived.extend(copies.keys());
        refresh.copies.extend(copies);
    }

    /// The room that must be free for a refresh to be taken.
    fn room_needed(&self, disk: &dyn Disk, refresh: &Refresh) -> u64 {
        let copied = refresh.copies.iter().map(|&(id, _)| id);
        let records: BTreeSet<_> = refresh.updates.iter().map(|update| update.record()).chain(copied).collect();
        let edits = refresh.updates.iter().filter(|it| !self.is_own(it.id)).map(|it| cache_bytes(it));
        let copies = refresh.copies.iter().map(|(id, copy)| self.others_part(copy, Self::growth(disk, *id, copy)));
        let for_own_writes = self.room_for_own_writes(disk, edits.chain(copies).sum());
        room_for(disk, refresh) + Self::room_to_rewrite(disk, records.into_iter()).max(for_own_writes)
    }
}

pub(crate) fn room_for(disk: &dyn Disk, refresh: &Refresh) -> u64 {
    let copies = refresh.copies.iter().map(|(id, copy)| Cache::growth(disk, *id, copy));
    refresh.updates.iter().map(|update| cache_bytes(update)).chain(copies).sum()
}

fn brings_only_own_writes(cache: &Cache, outbox: &Outbox, refresh: &Refresh) -> bool {
    let cut = &cache.cut;
    let positions = refresh.grown.iter().map(|&(stream, n, _)| u64::from(n.saturating_sub(cut.vector.get(stream))));
    let own = outbox.ids_beyond().take_while(|&id| refresh.heads.has(id));
    !refresh.afresh && positions.sum::<u64>() == own.count() as u64
}

impl LocalView<'_> {
    /// This device's bodies that a record in the cache still shows.
    pub fn own_bodies(&self, id: RecordId) -> BTreeSet<UpdateId> {
        let bodies = self.own_copy(id).into_iter().flat_map(|copy| copy.bodies().into_keys());
        bodies.filter(|body| body.writer.device == self.me.device).collect()
    }

    /// Those, for each record in which another device's edit may be about to replace one.
    pub fn touching_own_bodies(&self, refresh: &Refresh) -> BTreeMap<RecordId, BTreeSet<UpdateId>> {
        let is_own = |id: &UpdateId| id.writer.device == self.me.device;
        let edits = refresh.updates.iter().filter(|it| !is_own(&it.id) && it.replaces.iter().any(is_own));
        let records = edits.map(|edit| edit.record()).chain(refresh.copies.iter().map(|&(id, _)| id));
        records.map(|id| (id, self.own_bodies(id))).collect()
    }
}

impl Replica {
    pub(super) fn take_refresh(&mut self, mut refresh: Refresh) -> Result<(), Fault> {
        let is_well_formed = |update: &Arc<Update>| match update.split_advice() {
            Some((signed, _)) => signed.is_well_formed(),
            None => update.is_well_formed(),
        };
        if !self.has_cache() || !refresh.updates.iter().all(is_well_formed) {
            return Err(Fault::Garbled);
        }
        self.outbox.complete_heads(&*self.cx.disk, &mut refresh.heads);
        let goes_back = refresh.afresh && self.loss.is_accepted();
        let parting = goes_back.then(|| self.prepare_to_part(&refresh)).flatten();
        // It may have shown more of its cache meanwhile than the hub has.
        if (refresh.afresh && self.subscribed_at != self.history.moment()) || (goes_back && parting.is_none()) {
            self.subscribed = false;
            self.cx.timers.set(Timer::Resubscribe, self.cx.now);
            return Ok(());
        }
        // A lease may have been edited since the hub was told that it could lapse.
        let is_complete = !refresh.lapsed.iter().any(|&id| self.cache.owns(id)) && !self.is_overtaken(&refresh);
        let is_complete = is_complete && self.can_apply_exactly(&refresh);
        // A cache that cannot follow stays as it is, and the device shows nothing newer than it.
        if self.subscribed && is_complete {
            self.decline_own_records_without_room(&mut refresh);
        }
        let mut copied: Vec<_> = refresh.copies.iter().map(|&(id, _)| id).collect();
        if self.subscribed {
            self.subscribed = is_complete
                && (self.can_take(&mut refresh)
                    || (self.cache.return_all_leases(&mut self.cx, &mut self.links) && self.can_take(&mut refresh)));
            if is_complete && !self.subscribed && decline_first_copies(&mut refresh, &self.cache, &self.outbox) {
                copied.retain(|id| refresh.copies.iter().any(|(kept, _)| kept == id));
                self.subscribed = self.can_take(&mut refresh);
            }
        }
        if self.subscribed {
            if refresh.afresh {
                self.recent_changes = RecentChanges::default();
            }
            let others =
                Vec::from_iter(refresh.updates.iter().filter(|it| it.id.writer.device != self.me.device).cloned());
            self.recent_changes.note(&refresh.frontier, &others, &copied);
            if others.iter().flat_map(|it| it.stands_for()).any(|original| self.outbox.get(original).is_some()) {
                self.cx.timers.set(Timer::Tidy, self.cx.now + STAND_IN_PLEDGED_WITHIN);
            }
            if brings_only_own_writes(&self.cache, &self.outbox, &refresh) {
                // Its last write implies them, wherever they may have to be placed again.
                refresh.frontier = self.cache.cut.frontier.clone();
            }
            self.cache.return_leases(&mut self.cx, &mut self.links, std::mem::take(&mut refresh.lapsed));
            if !self.outbox.write_cursor.written.covers(&refresh.heads.beyond(&self.cache.cut.heads)) {
                self.note_forgotten_records(NO_REQUEST);
            }
            self.put_off_creates_without_subjects(&refresh);
            let created = refresh.updates.iter().filter(|it| it.origin().is_some()).map(|it| it.record());
            let begun: Vec<_> = created.chain(refresh.copies.iter().map(|&(id, _)| id)).collect();
            let touched = self.local().touching_own_bodies(&refresh);
            remerge::note_mended_copies(&mut *self.cx.disk, &self.cache, &copied);
            self.cache.refresh(&mut *self.cx.disk, refresh);
            for (id, before) in touched {
                let replaced = &before - &self.local().own_bodies(id);
                let are_kept =
                    replaced.is_empty() || self.cache.keep_replaced_bodies(&mut *self.cx.disk, id, &replaced);
                if !are_kept {
                    self.recorder().pin(id);
                    let copy = self.local().own_copy(id).unwrap_or_default();
                    replaced_bodies::let_go(&mut *self.cx.disk, id, &copy);
                }
            }
            for id in begun {
                self.cache.keep_subjects(&mut self.cx, &mut self.links, id);
                self.recovery.note_copy(id);
            }
            self.cache.return_overdue_leases(self.budget(), &mut self.cx, self.room, &mut self.links);
            self.note_view_moved();
            // The hub has brought all that it remembers now, which may be less than it did.
            self.past.heads = HighWaterMarks::default();
            let included = self.cache.cut.heads.clone();
            let device = self.me.device;
            self.cache.tidy(&mut *self.cx.disk, |id| id.writer.device == device && !included.has(id));
            parting.into_iter().for_each(|parting| self.part_with_lost(parting));
        } else {
            self.outdated.note(&self.cache, &*self.cx.disk, &refresh);
            self.cx.timers.set(Timer::Resubscribe, self.cx.now + LOOK_FOR_ROOM);
        }
        Ok(())
    }

    /// Whether the cache can apply a refresh without guessing at a stand-in. If not, it asks for copies next time.
    fn can_apply_exactly(&mut self, refresh: &Refresh) -> bool {
        let followed =
            refresh.updates.iter().filter(|it| self.cache.pinning(it.record()).is_some_and(Pinning::follows));
        let guessed = needing_advice(followed.map(Arc::as_ref), |id| self.cache.get(&*self.cx.disk, id));
        let (own, lent): (Vec<_>, Vec<_>) = guessed.into_iter().partition(|&id| self.cache.owns(id));
        if !lent.is_empty() {
            self.cache.return_leases(&mut self.cx, &mut self.links, lent);
        }
        if !own.is_empty() {
            self.refused_refresh = Some((self.cx.now, 0));
        }
        own.is_empty()
    }

    /// Whether a write has reached the hub by way of a vehicle, ahead of the request to watch its record. The refresh
    /// then counts the write and does not bring it, nor any other update to that record.
    fn is_overtaken(&self, refresh: &Refresh) -> bool {
        let Some(joined) = self.links.upstream.and_then(|hub| self.links.get(&hub)).map(|link| link.opened) else {
            return false;
        };
        let is_recent = |id| self.outbox.get(id).and_then(|own| own.made).is_some_and(|made| made >= joined);
        let mut counted = self.outbox.beyond().take_while(|own| refresh.heads.has(own.id)).peekable();
        if counted.peek().is_none() {
            return false;
        }
        let updated = refresh.updates.iter().map(|update| update.record());
        let brought: BTreeSet<_> = updated.chain(refresh.copies.iter().map(|&(id, _)| id)).collect();
        counted.any(|own| is_recent(own.id) && self.cache.owns(own.record()) && !brought.contains(&own.record()))
    }

    /// Puts together a long refresh or answer, unless it is longer than this device could keep or wait for.
    pub(super) fn take_part(&mut self, Part { bytes, total, is_refresh, changed }: Part) -> Result<(), Fault> {
        if self.incoming.is_empty() {
            self.incoming_since = self.cx.now;
        }
        // Its request has been answered without it by now, and the rest would hold up the next ones.
        let is_too_late = !is_refresh && self.cx.now - self.incoming_since > crate::client::PATIENCE;
        let is_last = (self.incoming.len() + bytes.len()) as u64 >= total;
        let wants_the_rest = total <= self.cx.disk.capacity().max(LONG_MESSAGE_BYTES) && (is_last || !is_too_late);
        self.links.tell_hub(&mut self.cx, ToHub::NextPart { wants_the_rest });
        if !wants_the_rest {
            self.incoming = Vec::new();
            if is_refresh {
                self.outdated.note_unread(changed.into_iter().filter(|&id| self.cache.pinning(id).is_some()));
                (self.subscribed, self.refused_refresh) = (false, Some((self.cx.now, total)));
                self.cx.timers.set(Timer::Resubscribe, self.cx.now + LOOK_FOR_ROOM);
            }
            return Ok(());
        }
        self.incoming.extend(bytes);
        if (self.incoming.len() as u64) < total {
            return Ok(());
        }
        let message = decode(&std::mem::take(&mut self.incoming));
        match message {
            Some(message @ (ToMember::Refresh(_) | ToMember::Answer(_))) => self.heed(message),
            _ => Err(Fault::Garbled),
        }
    }

    /// A record that was kept before its create came stays as it is, until a copy comes with what it is about.
    /// So does one of this device's own that an earlier disk wrote, since the subject went with that disk.
    fn put_off_creates_without_subjects(&mut self, refresh: &Refresh) {
        let unshown = refresh.updates.iter().filter(|update| !self.outbox.write_cursor.written.has(update.id));
        for (id, subject) in unshown.filter_map(|update| Some((update.record(), update.subject()?))).collect::<Vec<_>>()
        {
            let is_here = || {
                refresh.copies.iter().any(|&(copy, _)| copy == subject)
                    || self.cache.with_subjects(&*self.cx.disk, subject).1
            };
            if self.cache.keeps(id) && !is_here() {
                self.cache.repin(&mut *self.cx.disk, id, Pinning::Blind);
                self.links.tell_hub(&mut self.cx, ToHub::Watch(id));
            }
        }
    }

    /// Takes out of a refresh what the cache does not need, and says whether there is room for the rest.
    fn can_take(&mut self, refresh: &mut Refresh) -> bool {
        self.cache.drop_unwatched(refresh);
        if !self.fits(Use::Refresh, self.cache.room_needed(&*self.cx.disk, refresh)) {
            self.cache.condense(&*self.cx.disk, refresh);
        }
        let bytes = self.cache.room_needed(&*self.cx.disk, refresh);
        if !self.make_room_for(Use::Refresh, bytes) {
            self.drop_lasting_orphans();
        }
        // A refresh that goes back may need those bodies again.
        if !self.fits(Use::Refresh, bytes) && !refresh.afresh {
            for id in self.cache.let_go_of_replaced_bodies(&mut *self.cx.disk) {
                self.recorder().pin(id);
            }
        }
        let fits = self.fits(Use::Refresh, bytes);
        if !fits || !self.is_between_hubs() {
            self.refused_refresh = (!fits).then_some((self.cx.now, bytes));
        }
        fits
    }

    pub(crate) fn resubscribe(&mut self) {
        let is_worth_trying = |(at, bytes)| self.cx.now - at >= TRY_COPIES_AFTER || self.fits(Use::Refresh, bytes);
        match (self.subscribed, self.refused_refresh.is_none_or(is_worth_trying)) {
            (true, _) => {}
            (false, true) => self.subscribe_afresh(),
            (false, false) => self.cx.timers.set(Timer::Resubscribe, self.cx.now + LOOK_FOR_ROOM),
        }
    }

    /// A hub takes one subscription on a link.
    pub(crate) fn subscribe_afresh(&mut self) {
        match self.links.upstream {
            Some(LOCAL) => self.attach(Some(LOCAL)),
            Some(hub) => self.hang_up(hub),
            None => {}
        }
    }
}
