//! A device's own side: its writes, the records that it keeps, and its dealings with its hub.

mod loans;
mod outbox;
mod pocket;
mod rescue;

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::Role;
use floodline_record::{DeviceId, Record, RecordId, UpdateId};

pub(crate) use self::loans::MAX_LOANS;
pub(crate) use self::outbox::{Outbox, Retries};
pub(crate) use self::pocket::{Cut, Grip, Pocket, list, pocket_bytes};
pub(crate) use self::rescue::Rescue;
use crate::board::Content;
use crate::custody::{COPIES, Holders, Standing};
use crate::holdings::Lot;
use crate::link::LOCAL;
use crate::link::message::{Awaited, Evidence, Refresh, ToHub, ToMember};
use crate::log::Write;
use crate::roll::Fault;
use crate::room::Use;
use crate::rows::fingerprint;
use crate::timers::Timer;
use crate::vector::{Heads, Place, Vector};
use crate::{Action, LinkId, Millis, Replica};

/// A member waits this long for its hub before it turns to vehicles itself, which costs a pass far more.
pub(crate) const STUCK_AFTER: Millis = Millis::hours(12);
/// A pocket that had no room for a refresh looks this often for room. In the end it asks anyway: copies may take less.
const LOOK_FOR_ROOM: Millis = Millis::seconds(15);
const TRY_COPIES_AFTER: Millis = Millis::minutes(10);

impl Replica {
    /// A shelter's index has every record, so it needs no pocket.
    pub(crate) fn has_pocket(&self) -> bool {
        self.me.role != Role::Shelter
    }

    /// What this device's reads are as of.
    pub(crate) fn view_vector(&self) -> &Vector {
        if self.has_pocket() { &self.pocket.cut.vector } else { self.log.vector() }
    }

    /// With this device's last write, it implies the whole view.
    pub(crate) fn view_frontier(&self) -> &Vector {
        if self.has_pocket() { &self.pocket.cut.frontier } else { self.log.basis() }
    }

    /// At least this device's own writes that its view includes.
    pub(crate) fn view_heads(&self) -> &Heads {
        if self.has_pocket() { &self.pocket.cut.heads } else { self.log.heads() }
    }

    /// Lays this device's newest writes on a record that is as of its view.
    pub(crate) fn with_own_writes(&self, id: RecordId, mut record: Option<Record>) -> Option<Record> {
        for update in self.outbox.beyond().filter(|update| update.record() == id && !self.view_heads().has(update.id)) {
            record.get_or_insert_default().apply(update);
        }
        record
    }

    /// The record from this device's own disk, with all its own writes.
    pub(crate) fn own_copy(&self, id: RecordId) -> Option<Record> {
        let disk = &*self.disk;
        self.with_own_writes(id, if self.has_pocket() { self.pocket.get(disk, id) } else { self.index.get(disk, id) })
    }

    /// Turns to another hub: a neighbour, this device itself, or none while a link is being made.
    pub(crate) fn attach(&mut self, upstream: Option<LinkId>) {
        self.dismiss_guest(LOCAL);
        self.loopback.clear();
        self.upstream = upstream;
        self.rescue.is_wanted = false;
        // Only the hub that remembered those writes can be counted on to bring them.
        self.past.heads = Heads::default();
        let placed = self.outbox.change_hub();
        let Some(hub) = upstream else { return };
        if hub == LOCAL {
            self.admit_self();
        }
        if self.has_pocket() {
            self.pocket.loans.change_hub();
            let mut subscription = self.pocket.subscription();
            (subscription.past, self.subscribed_at) = (Some(self.whole_past()), self.sights.moment());
            subscription.beyond = self.outbox.beyond().map(|update| update.id).collect();
            if !self.subscribed {
                // There was no room for the updates, and copies take only as much as the records have grown.
                subscription.inexact.append(&mut subscription.exact);
            }
            self.subscription = fingerprint(&subscription);
            self.send(hub, ToHub::Subscribe(subscription));
        }
        self.subscribed = true;
        self.give_receipts(self.hold.held().streams().collect());
        if !placed.is_empty() {
            self.send(hub, ToHub::Await(placed));
        }
        self.hand_in();
        self.ask_again();
    }

    /// A ruling may have voided a receipt on its way here, so the hub is told how far the writes have really got.
    pub(crate) fn await_again(&mut self) {
        if let (Some(hub), awaited) = (self.upstream, self.outbox.awaited())
            && !awaited.is_empty()
        {
            self.send(hub, ToHub::Await(awaited));
        }
    }

    pub(crate) fn hand_in(&mut self) {
        let Some(hub) = self.upstream.filter(|&hub| hub != LOCAL || self.is_sequencing()) else { return };
        while let Some(handed) = self.outbox.next_to_hand(&*self.disk) {
            self.send(hub, ToHub::Hand(Box::new(handed)));
        }
    }

    /// Whether its hub has long had no room for its writes, or has lacked what they need.
    pub(crate) fn has_stuck_writes(&self) -> bool {
        let patience = if self.is_sequencing() { Millis(0) } else { STUCK_AFTER };
        self.now - self.unplaced_since >= patience && self.outbox.unplaced().next().is_some()
    }

    /// A write is about to need a place.
    pub(crate) fn start_waiting(&mut self) {
        if self.outbox.unplaced().next().is_none() {
            self.unplaced_since = self.now;
        }
    }

    pub(crate) fn note_placed_afar(&mut self, id: UpdateId, place: Place) {
        self.outbox.note_taken(&mut *self.disk, id, Some(place), self.now);
        if let (Some(own), Some(hub)) = (self.outbox.get(id), self.upstream) {
            self.send(hub, ToHub::Await(vec![Awaited { id, place, lane: own.lane, standing: own.standing() }]));
        }
    }

    pub(crate) fn heed(&mut self, message: ToMember) -> Result<(), Fault> {
        match message {
            ToMember::Appoint(keeper) => self.take_appointment(keeper),
            ToMember::Remember(heads) => self.past.heads.merge(&heads.of(self.me.device)),
            ToMember::Taken(id, place) => {
                self.outbox.note_taken(&mut *self.disk, id, place, self.now);
                place.into_iter().for_each(|place| self.waiting.note_placed(&mut *self.disk, id, place));
                self.hand_in();
            }
            ToMember::Resend(writes) => {
                self.start_waiting();
                writes.into_iter().for_each(|id| self.outbox.resend(id));
                self.hand_in();
            }
            ToMember::Evidence(evidence) => self.weigh(evidence)?,
            ToMember::Subscribed(echo) if echo != self.subscription => return Err(Fault::Garbled),
            ToMember::Subscribed(_) => {}
            ToMember::Refresh(refresh) => self.take_refresh(refresh)?,
            ToMember::Unserved { below_floor } => self.note_unserved(below_floor),
            ToMember::Answer(answered) => {
                self.borrow(answered.number, answered.loans());
                self.take_reply(answered.number, answered.answer);
            }
        }
        Ok(())
    }

    fn take_appointment(&mut self, keeper: bool) {
        self.keeper = keeper;
        if keeper {
            self.ask_for_volumes();
        }
        self.upstream.into_iter().for_each(|hub| self.review_following(hub));
        if !keeper && self.log.loose_spans().next().is_some() {
            // The hub may be about to think again, and sealing alone would make slices that overlap its own.
            self.timers.set(Timer::Seal, self.now + Millis::minutes(1));
        }
    }

    fn take_refresh(&mut self, mut refresh: Refresh) -> Result<(), Fault> {
        if !self.has_pocket() || !refresh.updates.iter().all(|update| update.is_well_formed()) {
            return Err(Fault::Garbled);
        }
        if refresh.afresh && self.subscribed_at != self.sights.moment() {
            // It may have shown more of its pocket meanwhile than the hub has.
            self.subscribed = false;
            self.timers.set(Timer::Resubscribe, self.now);
            return Ok(());
        }
        // A loan may have been edited since the hub was told that it could lapse.
        let is_complete = !refresh.lapsed.iter().any(|&id| self.pocket.owns(id));
        // A pocket that cannot follow stays as it is, and the device shows nothing newer than it.
        if self.subscribed {
            self.subscribed = is_complete
                && (self.can_take(&mut refresh) || (self.return_all_loans() && self.can_take(&mut refresh)));
        }
        if self.subscribed {
            if self.brings_only_own_writes(&refresh) {
                // Its last write implies them, wherever they may have to be placed again.
                refresh.frontier = self.pocket.cut.frontier.clone();
            }
            self.return_loans(std::mem::take(&mut refresh.lapsed));
            let created = refresh.updates.iter().filter(|it| it.is_create()).map(|it| it.id);
            let begun: Vec<_> = created.chain(refresh.copies.iter().map(|&(id, _)| id)).collect();
            let touched = self.touching_own_bodies(&refresh);
            self.pocket.refresh(&mut *self.disk, refresh);
            if touched.iter().any(|(&id, before)| !self.own_bodies(id).is_superset(before)) {
                self.pin_pocket();
            }
            begun.into_iter().for_each(|id| self.keep_subjects(id));
            self.return_overdue_loans();
            self.note_served();
            self.note_view_moved();
            // The hub has brought all that it remembers now, which may be less than it did.
            self.past.heads = Heads::default();
            let included = self.pocket.cut.heads.clone();
            let device = self.me.device;
            self.pocket.tidy(&mut *self.disk, |id| id.writer.device == device && !included.has(id));
        } else {
            self.timers.set(Timer::Resubscribe, self.now + LOOK_FOR_ROOM);
        }
        Ok(())
    }

    /// This device's bodies that a record in the pocket still shows.
    fn own_bodies(&self, id: RecordId) -> BTreeSet<UpdateId> {
        let bodies = self.own_copy(id).into_iter().flat_map(|copy| copy.bodies().into_keys());
        bodies.filter(|body| body.writer.device == self.me.device).collect()
    }

    /// Those, for each record in which another device's edit may be about to replace one.
    fn touching_own_bodies(&self, refresh: &Refresh) -> BTreeMap<RecordId, BTreeSet<UpdateId>> {
        let is_own = |id: &UpdateId| id.writer.device == self.me.device;
        let edits = refresh.updates.iter().filter(|it| !is_own(&it.id) && it.replaces.iter().any(is_own));
        let records = edits.map(|edit| edit.record()).chain(refresh.copies.iter().map(|&(id, _)| id));
        records.map(|id| (id, self.own_bodies(id))).collect()
    }

    /// Takes out of a refresh what the pocket does not need, and says whether there is room for the rest.
    fn can_take(&mut self, refresh: &mut Refresh) -> bool {
        refresh.updates.retain(|update| self.pocket.grip(update.record()).is_some());
        let copies = refresh.copies.iter().map(|(id, copy)| Pocket::growth(&*self.disk, *id, copy));
        let bytes = refresh.updates.iter().map(|update| pocket_bytes(update)).chain(copies).sum();
        self.last_refresh = (self.now, bytes);
        self.has_room(Use::Refresh, bytes)
    }

    fn brings_only_own_writes(&self, refresh: &Refresh) -> bool {
        let cut = &self.pocket.cut;
        let places = refresh.grown.iter().map(|&(stream, n, _)| u64::from(n.saturating_sub(cut.vector.get(stream))));
        let own = self.outbox.beyond().take_while(|update| refresh.heads.has(update.id));
        !refresh.afresh && places.sum::<u64>() == own.count() as u64
    }

    pub(crate) fn resubscribe(&mut self) {
        let (at, bytes) = self.last_refresh;
        let bytes = if self.now - at < TRY_COPIES_AFTER { bytes } else { self.outbox.beyond_bytes() };
        match (self.subscribed, self.fits(Use::Refresh, bytes)) {
            (true, _) => {}
            (false, true) => self.subscribe_afresh(),
            (false, false) => self.timers.set(Timer::Resubscribe, self.now + LOOK_FOR_ROOM),
        }
    }

    /// A hub takes one subscription on a link.
    fn subscribe_afresh(&mut self) {
        match self.upstream {
            Some(LOCAL) => self.attach(Some(LOCAL)),
            Some(hub) => self.hang_up(hub),
            None => {}
        }
    }

    pub(crate) fn note_view_moved(&mut self) {
        let included = if self.has_pocket() { &self.pocket.cut.heads } else { self.log.heads() };
        self.outbox.note_included(included);
        self.clear_outbox_soon();
    }

    /// A settled write leaves the outbox. Its body stays, for as long as its record is kept and shows it.
    pub(crate) fn clear_outbox(&mut self) {
        let mut moved = 0;
        while moved < self.movable_bytes()
            && let Some((write, place)) = self.outbox.take_settled(&mut *self.disk)
        {
            moved += write.bytes();
            let Write { update, body, .. } = write;
            let record = update.record();
            // Its own receipt may be among those that settled it, so it reads that copy: damage stops the commit.
            let is_firm = self.me.role != Role::Handheld;
            place.filter(|_| is_firm).into_iter().for_each(|it| _ = self.log.visit(&*self.disk, it.into(), |_, _| {}));
            let is_held = is_firm && self.hold.body(&*self.disk, &self.log, update.id).is_some();
            let needed = || self.own_copy(record).is_some_and(|copy| copy.bodies().contains_key(&update.id));
            if let Some(body) = body.filter(|_| (self.has_pocket() || !is_held) && needed()) {
                Pocket::put_body(&mut *self.disk, record, update.id, &body);
            }
        }
        if self.is_full() {
            self.timers.set(Timer::MakeRoom, self.now + Millis::seconds(1));
        }
        self.clear_outbox_soon();
    }

    pub(crate) fn clear_outbox_soon(&mut self) {
        if self.outbox.has_leaving() {
            self.timers.set(Timer::ClearOutbox, self.now + Millis(1));
        }
    }

    /// A write's stage rests on signatures that this device checks itself.
    fn weigh(&mut self, mut evidence: Evidence) -> Result<(), Fault> {
        let (mut pledges, mut anchors) = (Vec::new(), Vec::new());
        for receipt in evidence.receipts {
            receipt.verify(&self.roll)?;
            pledges.push((receipt.holder, receipt.holdings));
        }
        for notice in evidence.notices {
            match notice.verify(&self.roll)? {
                Content::Holdings(holdings) => pledges.push((notice.pin.1, holdings)),
                Content::Anchor(anchor) if notice.pin.1 != self.me.device => anchors.push((notice.pin.1, anchor)),
                _ => {}
            }
        }
        // One write's mark may rest on the one before.
        evidence.writes.sort_by_key(|&(id, _)| self.outbox.get(id).map(|own| own.number));
        let mut own_anchor = None;
        for (id, place) in evidence.writes {
            let Some(lot) = self.outbox.get(id).map(|own| Lot { lane: own.lane, span: place.into() }) else { continue };
            // A pledge of its own may be from before it lost its disk.
            let stands = |holder: &DeviceId| *holder != self.me.device || self.hold.held().covers(lot);
            let holders = pledges.iter().filter(|(_, holdings)| holdings.covers(lot)).map(|&(holder, _)| holder);
            let holders = Vec::from_iter(holders.filter(stands).collect::<BTreeSet<_>>());
            let mut standing = Holders::new(&self.roll, holders.iter().copied()).standing();
            if standing == Standing::Saved && holders.len() == COPIES - 1 {
                own_anchor.get_or_insert_with(|| {
                    anchors.push((self.me.device, self.anchor()));
                    anchors.len() - 1
                });
                if self.outbox.handed(&*self.disk, id).is_some_and(|it| self.past_outlives(&it, &holders, &anchors)) {
                    // These copies never count towards letting its own go.
                    let others = anchors.iter().filter(|(_, anchor)| anchor.held.covers(lot)).map(|&(other, _)| other);
                    let all = holders.into_iter().chain(others).chain([self.me.device]);
                    standing = Holders::new(&self.roll, all).standing().min(Standing::Lasting);
                }
            }
            let included = if self.has_pocket() { &self.pocket.cut.heads } else { self.log.heads() };
            if self.outbox.advance(&mut *self.disk, id, standing, included) {
                own_anchor.into_iter().for_each(|at| anchors[at].1.marked.add(id));
                self.actions.push(Action::Staged { update: id, stage: standing.stage() });
            }
        }
        self.publish_anchor();
        self.clear_outbox_soon();
        Ok(())
    }
}
