//! A device's own side: its writes, the records that it keeps, and its dealings with its hub.

mod amounts;
mod beyond;
pub(crate) mod blind_edits;
mod cache;
mod damage;
mod going_back;
mod headroom;
mod leased_text;
mod leases;
mod local_view;
mod outbox;
mod outdated;
mod parity;
pub(crate) mod recovery;
pub(crate) mod refresh;
mod releases;
pub(crate) mod replaced_bodies;
pub(crate) mod rescue;
mod settled;
mod spares;
mod stages;
mod tail;

use floodline_record::{DeviceId, Record, RecordId, UpdateId};

pub(crate) use self::amounts::LostEdits;
pub(crate) use self::cache::{Cache, Cut, Pinning, cache_bytes, list};
pub(crate) use self::going_back::Missed;
pub(crate) use self::leases::FIRM_LEASES;
pub(crate) use self::local_view::LocalView;
pub(crate) use self::outbox::Outbox;
pub(crate) use self::outdated::Outdated;
pub(crate) use self::parity::Parity;
pub(crate) use self::recovery::{BODIES_A_REQUEST, Recovery};
pub(crate) use self::releases::{PendingReleases, ReleasedSubjects, Subjects};
pub(crate) use self::rescue::{Rescue, with_subjects};
pub(crate) use self::settled::Settled;
pub(crate) use self::spares::Spares;
pub(crate) use self::tail::{Edits, RecentEdits, Tail};
use crate::client::NO_REQUEST;
use crate::custody::Standing;
use crate::custody::copies::{Copying, Due};
use crate::hub::{asking_writers, signer};
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::link::message::{Awaited, Lack, Query, ToHub, ToMember};
use crate::storage::eviction::Use;
use crate::storage::migrations::remerge;
use crate::storage::rows::fingerprint;
use crate::timers::Timer;
use crate::version::{HighWaterMarks, Position};
use crate::{LinkId, Millis, Replica};

/// A member waits this long for its hub before it turns to vehicles itself, which costs a pass far more.
pub(crate) const STUCK_AFTER: Millis = Millis::hours(12);
/// The same while the hub is full or catching up. The writes may then be on no other disk, so the next pass must take them.
const REFUSED_STUCK_AFTER: Millis = Millis::seconds(30);
/// The same in a divided fleet, while the hub is fit. It is then probably waiting for the cores of the district that
/// this device came from, which take days, and it has the writes carried meanwhile.
const POSTED_STUCK_AFTER: Millis = Millis::hours(5 * 24);
/// The most writes that are named to a hub at a time, and in one message.
const MAX_AWAITED: usize = 1 << 16;
const AWAITED_A_MESSAGE: usize = 1 << 13;

impl Replica {
    /// Turns to another hub: a neighbour, this device itself, or none while a link is being made.
    pub(crate) fn attach(&mut self, upstream: Option<LinkId>) {
        self.hub.dismiss_member(&mut self.cx, LOCAL);
        self.links.loopback.clear();
        self.links.upstream = upstream;
        self.rescue.is_wanted = false;
        (self.incoming, self.outdated) = Default::default();
        self.recovery.change_hub();
        // Only the hub that remembered those writes can be counted on to bring them.
        self.past.heads = HighWaterMarks::default();
        let mut placed = self.outbox.change_hub(self.cx.now);
        let Some(hub) = upstream else { return };
        if hub == LOCAL {
            self.hub.admit_self(&self.me);
        }
        if self.has_cache() {
            self.cache.leases.change_hub();
            let mut subscription = self.cache.subscription();
            (subscription.past, self.subscribed_at) =
                (Some(self.history.whole_past(&self.outbox, &self.cache, &self.loss)), self.history.moment());
            subscription.beyond = self.writes_beyond_cut();
            let is_emptied = self.outbox.has_salvaged() && self.cache.cut.vector.is_empty();
            if !self.subscribed || self.refused_refresh.is_some() || is_emptied {
                // There was no room for the updates, or may be none for all that a repair took out of the cache.
                // Copies take only as much as the records have grown.
                subscription.inexact.append(&mut subscription.exact);
            }
            self.subscription = fingerprint(&subscription);
            self.send(hub, ToHub::Subscribe(subscription));
            if hub != LOCAL && !self.is_read_only && self.cache.with_leases().next().is_some() {
                crate::leaving::word_from_peers::set_awaits_refresh(&mut *self.cx.disk, true);
            }
            // The last hub may have been looking for these, but it knew of the need only while the link lasted.
            for subject in self.cache.missing_subjects(&*self.cx.disk) {
                self.send(hub, ToHub::Watch(subject));
            }
            remerge::ask_for_mended_copies(&mut self.cx, &self.cache, &mut self.links);
        }
        self.subscribed = true;
        signer!(self).give_latest_receipts(&mut self.cx, &mut self.links, &self.exchanges);
        // One of its own is awaited already, at the stage that it has really reached.
        placed.extend(self.waiting.awaited().filter(|write| self.outbox.get(write.id).is_none()));
        self.send_awaited(placed);
        self.hand_in();
        self.take_back_postponed();
        self.recover();
        // A hub answers only if its log has all that the cache has, and so all that the device has shown.
        if self.recorder().asks_after_damage(NO_REQUEST) {
            self.links.tell_hub(&mut self.cx, ToHub::Query(NO_REQUEST, Query::Known));
        }
        self.ask_again();
    }

    /// It then serves itself, which says nothing of what the next hub will send.
    fn is_between_hubs(&self) -> bool {
        self.links.upstream == Some(LOCAL) && !self.duty.is_sequencing()
    }

    /// Its own writes of which a refresh must say whether it includes them. One that goes back may leave out any.
    fn writes_beyond_cut(&self) -> Vec<UpdateId> {
        match self.loss.is_accepted() {
            true => self.outbox.ids_from(Standing::Saved).collect(),
            false => self.outbox.ids_beyond().collect(),
        }
    }

    /// A ruling may have voided a receipt on its way here, so the hub is told how far the writes have really got.
    pub(crate) fn await_again(&mut self) {
        self.send_awaited(self.outbox.awaited());
    }

    /// The writes that have got least far go first. Any that are left over have their turn as the others get further.
    fn send_awaited(&mut self, mut writes: Vec<Awaited>) {
        writes.sort_by_key(|write| write.standing);
        writes.truncate(MAX_AWAITED);
        writes
            .chunks(AWAITED_A_MESSAGE)
            .for_each(|part| self.links.tell_hub(&mut self.cx, ToHub::Await(part.to_vec())));
        self.has_long_outbox = writes.len() == MAX_AWAITED;
    }

    pub(crate) fn hand_in(&mut self) {
        let Some(hub) = self.links.upstream.filter(|&hub| hub != LOCAL || self.duty.is_sequencing()) else { return };
        let mut writes = Vec::new();
        while let Some((id, due)) = self.outbox.backlog.request_next(self.cx.now) {
            let Some(write) = self.outbox.wanted(id) else {
                self.outbox.backlog.note_answer(id, true);
                continue;
            };
            let unsent = self.outbox.hand_out_of_turn(&*self.cx.disk, id);
            self.send(hub, Copying::Request(write, Due { is_coming: unsent.is_some(), ..due }));
            writes.extend(unsent);
        }
        writes.extend(std::iter::from_fn(|| self.outbox.next_to_hand(&*self.cx.disk)));
        for handed in writes {
            self.send_packed(hub, ToHub::Hand(Box::new(handed)));
            self.links.expect_hub(&mut self.cx);
        }
    }

    /// Whether its hub has long had no room for its writes, or has lacked what they need.
    pub(crate) fn has_stuck_writes(&self) -> bool {
        let patience = if self.duty.is_sequencing()
            || self.duty.is_without_hub(self.cx.now, &self.membership, &self.outbox, &self.hearing, &self.links)
        {
            Millis(0)
        } else if self.duty.has_unfit_hub(&self.hearing) {
            REFUSED_STUCK_AFTER
        } else if self.districts.is_divided() {
            POSTED_STUCK_AFTER
        } else {
            STUCK_AFTER
        };
        self.unplaced_since.waited(&self.cx) >= patience && self.outbox.unplaced().next().is_some()
    }

    /// A write is about to need a position.
    pub(crate) fn start_waiting(&mut self) {
        if self.outbox.unplaced().next().is_none() {
            self.unplaced_since.restart(&mut self.cx);
        }
    }

    pub(crate) fn note_placed_afar(&mut self, id: UpdateId, position: Position, teller: DeviceId) {
        self.outbox.note_taken(&mut *self.cx.disk, id, Some(position), Some(teller), self.cx.now);
        self.waiting.note_placed(&mut *self.cx.disk, id, position);
        let own = self.outbox.get(id).and_then(|own| own.awaited(id));
        if let Some(write) = own.or_else(|| self.waiting.awaited().find(|write| write.id == id)) {
            self.links.tell_hub(&mut self.cx, ToHub::Await(vec![write]));
        }
    }

    pub(crate) fn heed(&mut self, message: ToMember) -> Result<(), Fault> {
        match message {
            ToMember::Appoint(keeper) => self.take_appointment(keeper),
            ToMember::Remember(heads) => self.past.heads.merge(&heads.of(self.me.device)),
            ToMember::Taken(id, position) => {
                self.outbox.note_taken(&mut *self.cx.disk, id, position, self.links.hub_device(), self.cx.now);
                position.into_iter().for_each(|position| self.waiting.note_placed(&mut *self.cx.disk, id, position));
                self.hand_in();
            }
            ToMember::HeldBack(notice) => self.outbox.held_back = notice,
            ToMember::Resend(writes) => {
                self.start_waiting();
                self.hand_in_waiting(&writes);
                writes.into_iter().for_each(|id| self.outbox.resend(id));
                self.hand_in();
            }
            ToMember::Evidence(evidence) => self.weigh(evidence)?,
            ToMember::Subscribed(echo) if echo != self.subscription => return Err(Fault::Garbled),
            ToMember::Subscribed(_) => {}
            ToMember::Missed(missed) => self.cache.leases.missed = Some(*missed),
            ToMember::Refresh(mut refresh) => {
                if let Some(missed) = self.cache.leases.missed.take() {
                    missed.take(&mut self.cx, &mut self.links, &mut self.cache, &mut self.loss, &mut refresh);
                }
                if !self.is_between_hubs() {
                    self.cache.leases.set_may_be_last(&mut *self.cx.disk, self.loss.is_accepted());
                }
                let taken = self.take_refresh(refresh);
                self.loss.missed = None;
                taken?;
                self.note_served();
                if let Some(hub) = self.links.upstream.filter(|_| self.subscribed) {
                    self.note_refreshed_after_repair(hub);
                }
            }
            ToMember::Unserved(lack) => {
                if lack == Lack::Past {
                    self.cache.leases.set_may_be_last(&mut *self.cx.disk, true);
                }
                self.rescue.note_unserved(&mut self.cx, lack);
            }
            ToMember::LostSpans(positions) => self.loss.positions = positions,
            ToMember::Recall(count) => self.cache.take_recall(self.budget(), &mut self.cx, &mut self.links, count),
            ToMember::Confirmed(id) => {
                if self.subscribed && self.cache.pinning(id) == Some(Pinning::Unconfirmed) {
                    self.cache.repin(&mut *self.cx.disk, id, Pinning::Exact);
                }
            }
            ToMember::WantReceipts(streams) => {
                signer!(self).give_asked_receipts(&mut self.cx, &mut self.links, &self.exchanges, streams)
            }
            ToMember::Part(part) => self.take_part(part)?,
            ToMember::Written(page) => self.take_written(page),
            ToMember::Bodies(bodies) => self.take_own_bodies(bodies),
            ToMember::WantBodies(wanted) => {
                let bodies =
                    asking_writers::asked_bodies(self.local(), &self.membership, &self.enrolment.secret, &wanted)?;
                self.links.tell_hub(&mut self.cx, ToHub::Bodies(bodies));
            }
            ToMember::BodiesCame(records) => self.note_bodies_came(&records),
            ToMember::LastCopies(copies) => {
                for copy in copies {
                    let (budget, disk) = (self.budget(), &mut *self.cx.disk);
                    if !self.waiting.take_last_copy(budget, disk, &self.membership, &self.log, copy)? {
                        break;
                    }
                }
            }
            ToMember::Answer(answered) => {
                self.borrow(answered.number, answered.leases());
                self.clients.held_back_at_hub = answered.held_back;
                self.take_reply(answered.number, answered.answer);
                self.clients.held_back_at_hub = None;
            }
        }
        Ok(())
    }

    fn take_appointment(&mut self, keeper: bool) {
        self.keeper = keeper;
        if keeper {
            self.ask_for_volumes();
        }
        self.review_keeping();
    }

    /// Follows the hub's log or stops, as this member now has reason to.
    pub(crate) fn review_keeping(&mut self) {
        self.links.upstream.into_iter().for_each(|hub| self.review_following(hub));
        if !self.keeper && self.log.loose_spans().next().is_some() {
            // The hub may be about to think again, and sealing alone would make segments that overlap its own.
            self.cx.timers.set(Timer::Seal, self.cx.now + Millis::minutes(1));
        }
    }

    /// Takes in the copies that came with an answer, the most wanted first. They are exact as of the cache's cut.
    pub(crate) fn borrow(&mut self, answer: u64, copies: Vec<(RecordId, &Record)>) {
        let (mut declined, mut changed, mut share) = (Vec::new(), false, leases::firm_bytes(&*self.cx.disk));
        let mut set_aside = 0;
        // A record that was edited blind comes last. Its copy is kept for good, and may not be shown without its subject.
        let is_blind = |id| self.cache.pinning(id).is_some_and(|pinning| !pinning.follows());
        let (blind, others): (Vec<_>, Vec<_>) = copies.iter().copied().partition(|&(id, _)| is_blind(id));
        for (id, record) in others.into_iter().chain(blind.into_iter().rev()) {
            let pinning = self.cache.pinning(id);
            let lacks_subject = || record.subject().is_some_and(|it| !self.cache.with_subjects(&*self.cx.disk, it).1);
            if matches!(pinning, Some(Pinning::Exact | Pinning::Lent))
                || (pinning.is_some_and(|it| !it.follows()) && lacks_subject())
            {
                continue;
            }
            let growth = Cache::growth(&*self.cx.disk, id, record);
            // A page of large records is not worth letting anything else go.
            let is_modest = growth <= share || copies.len() <= 2;
            // A lease counts too. An edit would make it permanent, and could not then be refused for that.
            let of_others = self.cache.others_part(record, growth);
            if set_aside == 0 {
                set_aside = self.cache.room_for_own_writes(&*self.cx.disk, of_others);
            }
            let needed = growth + if of_others > 0 { set_aside } else { 0 };
            if self.subscribed && self.make_room_for(if is_modest { Use::Refresh } else { Use::Spare }, needed) {
                self.cache.replace(
                    &mut *self.cx.disk,
                    id,
                    if pinning.is_some() { Pinning::Exact } else { Pinning::Lent },
                    record,
                );
                (changed, share) = (true, share.checked_sub(growth).unwrap_or(share));
            } else if pinning.is_none() {
                declined.push((id, answer));
            }
        }
        self.cache.renew_leases(&mut self.cx, &mut self.links, answer, &copies);
        leases::tell_of_returns(&mut self.cx, &mut self.links, declined);
        self.cache.return_overdue_leases(self.budget(), &mut self.cx, self.room, &mut self.links);
        if changed {
            self.cache.leases.save(&mut *self.cx.disk);
        }
    }
}
