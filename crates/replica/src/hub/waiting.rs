//! Writes that cannot be placed yet, and who else holds them meanwhile.

mod deferrals;
mod queues;

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, UpdateId, Writer};
use serde::{Deserialize, Serialize};

use self::queues::Queues;
use super::runs::Runs;
use super::turns::{Source, Turns};
use super::whole_copies::Progress;
use crate::bodies::{BodyStore, Bundle, Provenance};
use crate::camp::discovery::Hearing;
use crate::camp::election::Duty;
use crate::client::Seen;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::release::{Grounds, Release, permit};
use crate::custody::{COPIES, Standing};
use crate::doubts::Ledger;
use crate::hub::Hub;
use crate::index::Mentions;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::{Awaited, Bond, Message, SyncMessage, ToHub, ToMember};
use crate::log::indexed::IndexedLog;
use crate::log::{Handed, Log, Segment};
use crate::member::STUCK_AFTER;
use crate::storage::eviction::Use;
use crate::storage::rows::{Rows, encode};
use crate::sync::Exchanges;
use crate::sync::placed::Claim;
use crate::timers::Timer;
use crate::version::{Position, VersionVector};
use crate::waits::{Elapsed, Waits};
use crate::{LinkId, Millis, Replica};

/// The most waiting writes that are passed on in one contact.
const MAX_PASSED_BYTES: u64 = 2 << 20;
/// So that each part of a list of waiting writes is one message.
const MAX_LISTED: usize = 1 << 13;
/// A write that has waited this long may wait for good, so it spreads to every shelter and vehicle.
const SPREAD_AFTER: Millis = Millis::hours(24);
/// In a divided fleet, a phone that has been posted to another district often waits days for the news that it had seen.
const SPREAD_AFTER_IF_DIVIDED: Millis = Millis::hours(10 * 24);

/// Whole writes that cannot be placed yet, because their writer has seen things that this log has not.
pub(crate) struct Waiting {
    writes: Queues,
    /// Those that have no position, summed up.
    pub(super) runs: Runs,
    /// Since the last tidying, some write has come to be among those, and some has ceased to be.
    has_gained: bool,
    has_lost: bool,
    /// A write has added to the ledger of marks.
    has_new_mark: bool,
    /// Since the first tidying that found each without a position.
    unplaced_since: Waits<UpdateId>,
    /// How many have been taken in since this start.
    taken: u64,
    pub turns: Turns,
    /// The deferred writes that the log has, and whose positions have yet to be looked up.
    unlocated: BTreeSet<UpdateId>,
}

pub(super) struct Wait {
    pub needs: VersionVector,
    pub seen: Seen,
    pub after: Option<UpdateId>,
    pub is_first: bool,
    /// An earlier release signed no other part of its past.
    pub replaces: Vec<UpdateId>,
    /// It marks somebody "do not disclose".
    pub has_mark: bool,
    lane: Lane,
    bytes: u64,
    /// Once another hub has placed it, it is only kept until it is safe.
    pub position: Option<Position>,
    /// How many had been taken in before it.
    number: u64,
    /// If it was carried here from another camp: how often it has been passed on since.
    deliveries: Option<usize>,
    /// How many carriers it has been sent to in this run.
    carriers: usize,
    /// Until then it is left for its writer's hub to place.
    deferred_until: Option<Millis>,
    /// No other position will do, so it is placed as soon as it can be.
    pub is_due: bool,
    source: Source,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    pub handed: Handed,
    position: Option<Position>,
}

impl Wait {
    pub(super) fn of(Handed { write, needs, seen, after, .. }: &Handed) -> Self {
        let (needs, seen) = (needs.clone(), seen.clone());
        Self {
            needs,
            seen,
            after: *after,
            is_first: write.is_first(),
            replaces: write.update.replaces.clone(),
            has_mark: Mentions::newly_marked(&write.update).next().is_some(),
            lane: Lane::of(&write.update),
            bytes: write.bytes(),
            position: None,
            number: 0,
            deliveries: None,
            carriers: 0,
            deferred_until: None,
            is_due: false,
            source: Source::Holder,
        }
    }
}

impl Waiting {
    pub fn open(disk: &dyn Disk) -> Self {
        let (writes, runs) = Default::default();
        let unplaced_since = Waits::open(disk, "dependencies");
        let (turns, unlocated) = (Turns::open(disk), BTreeSet::new());
        let mut waiting = Self {
            writes,
            runs,
            has_gained: true,
            has_lost: false,
            has_new_mark: false,
            unplaced_since,
            taken: 0,
            turns,
            unlocated,
        };
        disk.each(Table::Waiting, &[], |_, row: Row| waiting.remember(row));
        waiting
    }

    pub fn is_create(&self, id: UpdateId) -> bool {
        self.writes.get(id).is_some_and(|wait| wait.lane == Lane::Creates)
    }

    pub(super) fn is_first(&self, id: UpdateId) -> bool {
        self.writes.get(id).is_some_and(|wait| wait.is_first)
    }

    pub fn has_unplaced(&self, id: UpdateId) -> bool {
        self.unplaced_wait(id).is_some()
    }

    /// Whether the write is here, and is to be placed as soon as its past is.
    pub(super) fn is_due_a_position(&self, id: UpdateId) -> bool {
        self.unplaced_wait(id).is_some_and(|wait| wait.deferred_until.is_none())
    }

    fn unplaced_wait(&self, id: UpdateId) -> Option<&Wait> {
        self.writes.get(id).filter(|wait| wait.position.is_none())
    }

    pub(super) fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    fn remember(&mut self, Row { handed, position }: Row) {
        let id = handed.write.update.id;
        self.forget(id);
        let wait = Wait { position, number: self.taken, ..Wait::of(&handed) };
        if position.is_none() {
            self.runs.add(id, &wait);
            self.has_gained = true;
        }
        self.writes.insert(id, wait);
        self.taken += 1;
    }

    /// Returns whether it was here.
    fn forget(&mut self, id: UpdateId) -> bool {
        let Some(wait) = self.writes.remove(id) else { return false };
        if wait.position.is_none() {
            self.runs.remove(id);
            self.has_lost = true;
        }
        true
    }

    pub fn take_new_mark(&mut self) -> bool {
        std::mem::take(&mut self.has_new_mark)
    }

    pub fn put(&mut self, disk: &mut dyn Disk, handed: Handed, position: Option<Position>) {
        if Mentions::newly_marked(&handed.write.update).next().is_some() {
            Ledger::note(disk, vec![handed.write.update.id]);
            self.has_new_mark = true;
        }
        crate::extensions::note_updates(disk, [&handed.write.update]);
        let row = Row { handed, position };
        disk.save(Table::Waiting, &row.handed.write.update.id.to_key(), &row);
        self.remember(row);
    }

    /// The row with its write changed, if `change` says that it has changed it.
    pub fn rewritten(row: &[u8], change: impl FnOnce(&mut Handed) -> bool) -> Option<Vec<u8>> {
        let mut row = crate::storage::rows::decode::<Row>(row)?;
        change(&mut row.handed).then(|| crate::storage::rows::encode(&row))
    }

    pub fn decode(row: &[u8]) -> Option<Handed> {
        crate::storage::rows::decode::<Row>(row).map(|row| row.handed)
    }

    pub fn load(&self, disk: &dyn Disk, id: UpdateId) -> Option<Handed> {
        self.writes.get(id).and_then(|_| disk.load::<Row>(Table::Waiting, &id.to_key())).map(|row| row.handed)
    }

    /// Returns whether it was here.
    pub fn remove(&mut self, disk: &mut dyn Disk, release: Release<UpdateId>) -> bool {
        let id = release.copy();
        self.forget(id).then(|| disk.delete(Table::Waiting, &id.to_key())).is_some()
    }

    /// The same, for a write that the log and the hold now have whole.
    pub fn remove_duplicate(&mut self, disk: &mut dyn Disk, id: UpdateId) -> bool {
        permit(id, Grounds::Duplicate).is_some_and(|release| self.remove(disk, release))
    }

    /// The writes that are to be placed as soon as their past is here.
    pub(super) fn unplaced(&self) -> impl Iterator<Item = (UpdateId, &Wait)> {
        self.unplaced_or_deferred().filter(|(_, wait)| wait.deferred_until.is_none())
    }

    /// The first of [`Self::unplaced`] that `is_ready`. A write is never ready before the log has its writer's earlier
    /// ones, so a backlog costs one look for each writer.
    pub(super) fn first_ready(&self, log: &Log, is_ready: impl Fn(UpdateId, &Wait) -> bool) -> Option<UpdateId> {
        self.writes.next_in_turn(log.heads()).find(|&(id, wait)| is_ready(id, wait)).map(|(id, _)| id)
    }

    pub(super) fn unplaced_or_deferred(&self) -> impl Iterator<Item = (UpdateId, &Wait)> {
        self.writes.unplaced(..)
    }

    pub(super) fn unplaced_by(&self, writer: Writer) -> impl DoubleEndedIterator<Item = (UpdateId, &Wait)> {
        self.writes.unplaced(UpdateId { writer, seq: 0 }..=UpdateId { writer, seq: u32::MAX })
    }

    pub(super) fn unplaced_from(&self, device: DeviceId) -> impl Iterator<Item = (UpdateId, &Wait)> {
        let end = |incarnation, seq| UpdateId { writer: Writer { device, incarnation }, seq };
        self.writes.unplaced(end(0, 0)..=end(u32::MAX, u32::MAX))
    }

    pub fn unplaced_ids(&self) -> impl Iterator<Item = UpdateId> {
        self.unplaced_or_deferred().map(|(id, _)| id)
    }

    pub fn note_time(&mut self, cx: &mut Context) {
        let (has_gained, has_lost) = (std::mem::take(&mut self.has_gained), std::mem::take(&mut self.has_lost));
        if has_gained || has_lost {
            self.unplaced_since.keep_only(cx, Vec::from_iter(self.unplaced_ids()));
            self.turns.note_time(cx, self.writes.unplaced(..).map(|(id, wait)| (id, wait.deferred_until.is_some())));
        }
        if has_lost {
            // A run still names the pasts of its writes that have been given positions elsewhere.
            self.runs = Runs::default();
            self.writes.unplaced(..).for_each(|(id, wait)| self.runs.add(id, wait));
        }
        self.runs.note_change_to_all();
    }

    pub(super) fn has(&self, id: UpdateId) -> bool {
        self.writes.get(id).is_some()
    }

    /// Lets go of a copy whose position the `holders` have given receipts for, if those make it settled.
    pub(crate) fn release_settled(
        &mut self,
        disk: &mut dyn Disk,
        (id, position): Claim,
        holders: impl FnOnce(BodyRange) -> (Standing, Option<Release<UpdateId>>),
    ) {
        if let Some(wait) = self.writes.get(id).filter(|wait| wait.position == Some(position))
            && let (Standing::Settled, Some(release)) = holders(BodyRange { lane: wait.lane, span: position.into() })
        {
            self.remove(disk, release);
        }
    }

    pub fn count_taken(&self) -> u64 {
        self.taken
    }

    /// The writes that another carrier should have, from this count on. `delivers` is for a vehicle at a shelter.
    /// `is_sparing` is for a divided fleet, in which long waits are usual.
    pub fn to_be_carried(
        &self,
        from: u64,
        delivers: bool,
        is_sparing: bool,
        now: Elapsed,
    ) -> impl Iterator<Item = UpdateId> {
        let spread_after = if is_sparing { SPREAD_AFTER_IF_DIVIDED } else { SPREAD_AFTER };
        let is_due = move |id, wait: &Wait| {
            let is_old = self.unplaced_since.waited(id, now) >= spread_after;
            match wait.deliveries {
                Some(deliveries) => is_old || (delivers && deliveries < COPIES - 1),
                // Every holder places it in the end, and each of those positions is published to the whole province.
                None => is_old || !is_sparing || wait.carriers < COPIES - 1,
            }
        };
        let due = self.writes.arrived_since(from).filter(|&(id, wait)| is_due(id, wait));
        BTreeSet::from_iter(due.map(|(id, _)| id)).into_iter()
    }

    pub fn note_carried(&mut self, id: UpdateId) {
        self.writes.change(id, |wait| wait.deliveries = Some(0));
    }

    pub fn note_delivered(&mut self, id: UpdateId) {
        self.writes.change(id, |wait| {
            wait.deliveries = wait.deliveries.map(|deliveries| deliveries + 1);
            wait.carriers += 1;
        });
    }

    pub(super) fn is_carried(&self, id: UpdateId) -> bool {
        self.writes.get(id).is_some_and(|wait| wait.deliveries.is_some())
    }

    /// As many of these as one contact can spare the time for.
    pub fn first_few(&self, mut writes: Vec<UpdateId>) -> Vec<UpdateId> {
        let mut bytes = 0;
        writes.retain(|id| {
            let Some(wait) = self.writes.get(*id).filter(|_| bytes < MAX_PASSED_BYTES) else { return false };
            bytes += wait.bytes;
            true
        });
        writes
    }

    /// The writes that some hub has placed since.
    pub fn placed(&self) -> impl Iterator<Item = (UpdateId, BodyRange)> {
        self.writes
            .placed()
            .filter_map(|(id, wait)| Some((id, BodyRange { lane: wait.lane, span: wait.position?.into() })))
    }

    /// The room that a keeper gets back by taking this segment, which has the whole of any write with no body.
    pub fn bytes_replaced_by(&self, disk: &dyn Disk, segment: &Segment) -> u64 {
        let replaced = segment.camp_positions().zip(&segment.updates).filter(|&(position, update)| {
            update.body.is_none() && self.writes.get(update.id).is_some_and(|wait| wait.position == Some(position))
        });
        replaced
            .filter_map(|(_, update)| disk.get(Table::Waiting, &update.id.to_key()))
            .map(|row| row.len() as u64)
            .sum()
    }

    /// The placed writes, for a hub to look after. It will ask for any that nobody else holds, and has no stage to report.
    pub fn awaited(&self) -> impl Iterator<Item = Awaited> {
        self.placed().map(|(id, BodyRange { lane, span })| Awaited {
            id,
            position: Position { stream: span.stream, n: span.first },
            lane,
            standing: Standing::Lasting,
            teller: None,
        })
    }

    /// The hub has placed a write that this device was holding for it, or must do so again.
    pub fn note_placed(&mut self, disk: &mut dyn Disk, id: UpdateId, position: impl Into<Option<Position>>) {
        if let Some(handed) = self.load(disk, id) {
            self.put(disk, handed, position.into());
        }
    }

    /// The writes that a member's full hub has long left without a position. Their writers may be gone, so a vehicle must
    /// place them.
    pub(crate) fn stuck_waiting(&self, now: Elapsed, duty: &Duty, hearing: &Hearing) -> impl Iterator<Item = UpdateId> {
        let waiting = duty.has_unfit_hub(hearing).then(|| self.unplaced());
        waiting
            .into_iter()
            .flatten()
            .map(|(id, _)| id)
            .filter(move |&id| self.unplaced_since.waited(id, now) >= STUCK_AFTER)
    }

    /// They go as bulk, so that a fresh write is not queued behind them.
    pub(crate) fn next_waiting(
        &self,
        disk: &dyn Disk,
        (duty, hub): (Duty, &mut Hub),
        exchanges: &mut Exchanges,
        to: LinkId,
    ) -> Option<Message> {
        let due = &mut exchanges.get_mut(&to)?.waiting_due;
        // A write from another camp has its copies already, and would only fill this camp's handhelds.
        let is_due =
            |id| self.has_unplaced(id) && !(duty == Duty::Hub && self.is_carried(id)) && !hub.whole_copies.has(id, to);
        let mut unplaced = std::iter::from_fn(|| due.pop_front()).filter(|&id| is_due(id));
        let handed = unplaced.find_map(|id| self.load(disk, id))?;
        if hub.has_member(to) {
            hub.whole_copies.note(handed.write.update.id, to, Progress::Sent);
        }
        Some(SyncMessage::Waiting(Box::new(handed)).into())
    }
}

/// Tells another device that is this one's hub of writes that wait here.
pub(super) fn list_kept(cx: &mut Context, links: &mut Links, hub: LinkId, writes: &[UpdateId]) {
    for part in writes.chunks(MAX_LISTED).filter(|_| hub != crate::link::LOCAL) {
        links.send(cx, hub, Message::from(SyncMessage::Keeping(part.to_vec())).packed());
    }
}

impl Exchanges {
    pub(super) fn pass_waiting_to(&mut self, waiting: &Waiting, to: LinkId, writes: Vec<UpdateId>) {
        let Some(exchange) = self.get_mut(&to) else { return };
        // A link within a camp lasts, and nothing would pass on the rest later.
        exchange.waiting_due.extend(if exchange.bond == Bond::Camp { writes } else { waiting.first_few(writes) });
    }

    /// A vehicle that has no room for a peer's log may never place its waiting writes, so it gives the peer those that
    /// it might.
    pub(crate) fn pass_waiting_ahead(&mut self, waiting: &Waiting, to: LinkId) {
        let writes = waiting.unplaced().filter(|(_, wait)| self[&to].confirmed.covers(&wait.needs));
        self.pass_waiting_to(waiting, to, writes.map(|(id, _)| id).collect());
    }

    /// A shelter that lacks what this log has let go of can be sent no entries until a vehicle brings it the rest.
    fn is_straggler(&self, links: &Links, log: &IndexedLog, link: LinkId) -> bool {
        links.peer(link).is_some_and(|peer| peer.role == Role::Shelter)
            && self.get(&link).is_some_and(|exchange| !log.peer_meets(&exchange.confirmed, log.floor()))
    }
}

impl Hub {
    fn is_short_of_keepers(&self, log: &IndexedLog, duty: Duty, links: &Links, exchanges: &Exchanges) -> bool {
        let able =
            self.keepers.iter().filter(|&&link| self.has_room_at(link) && !exchanges.is_straggler(links, log, link));
        duty == Duty::Hub && able.count() < COPIES - 1
    }

    /// It can still hold a write as one that waits.
    pub(super) fn pass_to_stragglers(
        &self,
        cx: &mut Context,
        log: &IndexedLog,
        duty: Duty,
        links: &mut Links,
        exchanges: &Exchanges,
        handed: &Handed,
    ) {
        if self.is_short_of_keepers(log, duty, links, exchanges) {
            for to in exchanges
                .keys()
                .copied()
                .filter(|&to| exchanges.is_straggler(links, log, to) && links.has_compared_memberships(to))
                .collect::<Vec<_>>()
            {
                links.send(cx, to, SyncMessage::Waiting(Box::new(handed.clone())));
            }
        }
    }

    /// A waiting write is held by its camp's keepers, and by whomever a camp that has too few meets.
    pub(super) fn holders_of_waiting(
        &self,
        log: &IndexedLog,
        duty: Duty,
        links: &Links,
        exchanges: &Exchanges,
        is_headquarters: bool,
    ) -> BTreeSet<LinkId> {
        // A headquarters meets every camp.
        let peers: Vec<_> = match !is_headquarters && self.is_short_of_keepers(log, duty, links, exchanges) {
            true => exchanges.keys().copied().collect(),
            false => self.keepers.iter().copied().chain(links.upstream).collect(),
        };
        let is_able = |&link: &LinkId| {
            exchanges.get(&link).is_some_and(|it| !it.is_thrifty) && self.has_room_at(link) && !exchanges.is_thin(link)
        };
        peers.into_iter().filter(is_able).collect()
    }

    /// A member has listed the writes that wait on its disk. It is asked for those that do not wait here too.
    pub(crate) fn note_kept(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        waiting: &Waiting,
        member: LinkId,
        mut writes: Vec<UpdateId>,
    ) {
        for write in writes.extract_if(.., |write| waiting.has_unplaced(*write)) {
            self.whole_copies.note(write, member, Progress::OnItsDisk);
        }
        writes.iter().for_each(|&write| self.note_brought(member, write));
        if !writes.is_empty() {
            links.send(cx, member, ToMember::Resend(writes));
        }
    }
}

impl Replica {
    /// Gives the waiting writes to each peer that should now hold them, and did not before. A hub has most of its
    /// members' already, so it is only told which they are.
    pub(crate) fn pass_on_waiting(&mut self) {
        let holders = self.hub.holders_of_waiting(
            &self.log,
            self.duty,
            &self.links,
            &self.exchanges,
            self.districts.is_headquarters(),
        );
        let before = std::mem::replace(&mut self.hub.holding_waiting, holders);
        for to in self.hub.holding_waiting.difference(&before).copied().collect::<Vec<_>>() {
            let writes = Vec::from_iter(self.waiting.unplaced().map(|(id, _)| id));
            if self.links.upstream == Some(to) {
                list_kept(&mut self.cx, &mut self.links, to, &writes);
            } else {
                self.exchanges.pass_waiting_to(&self.waiting, to, writes);
            }
        }
    }

    /// The hub lacks these, or knows of nobody who holds them, so any that are kept here need a position from it.
    pub(crate) fn hand_in_waiting(&mut self, writes: &[UpdateId]) {
        let last_copies = Vec::from_iter(writes.iter().copied().filter(|&id| self.waiting.writes.get(id).is_some()));
        for &id in &last_copies {
            if !self.waiting.has_unplaced(id) {
                self.waiting.note_placed(&mut *self.cx.disk, id, None);
                self.waiting.make_due(id);
            }
        }
        match self.links.upstream.filter(|hub| self.exchanges.contains_key(hub)) {
            Some(hub) => self.exchanges.pass_waiting_to(&self.waiting, hub, last_copies),
            None => self.place_waiting(),
        }
    }

    /// A keeper makes its own bundles of the writes that it was passed, once it has their summaries. Were they sent
    /// again, a camp that had once fallen behind on a busy radio would never catch up.
    pub(crate) fn store_waiting(&mut self) {
        let is_due = |&(_, body_range): &(_, BodyRange)| {
            self.keeper && self.log.retains(body_range.span) && !self.body_store.held().covers(body_range)
        };
        let mut moved = 0;
        for (id, BodyRange { lane, span }) in self.waiting.placed().filter(is_due).collect::<Vec<_>>() {
            if moved >= self.budget().movable_bytes() {
                return self.cx.timers.set(Timer::Review, self.cx.now + Millis(1));
            }
            // The room is needed only until the commit. A device that is full must still be able to give its receipt.
            let handed = self.waiting.load(&*self.cx.disk, id).filter(|it| self.fits(Use::Notice, it.write.bytes()));
            let Some(Handed { write, .. }) = handed else { continue };
            let bodies = Vec::from_iter(write.body.iter().map(|body| (span.first, lane, id, body)));
            for bundle in Bundle::wrap(span, &bodies) {
                let (body_range, bytes) = (bundle.body_range, encode(&bundle));
                if !self.body_store.held().covers(body_range)
                    && let Ok(bodies) =
                        BodyStore::verify(&*self.cx.disk, &self.log, &self.membership, body_range, &bytes)
                {
                    self.body_store.store_bundle(
                        &mut *self.cx.disk,
                        body_range,
                        &bytes,
                        &bodies,
                        Provenance::Native,
                        self.cx.now,
                    );
                    if !bodies.is_empty() {
                        self.waiting.remove_duplicate(&mut *self.cx.disk, id);
                        moved += write.bytes();
                    }
                    self.exchanges.invalidate_offers();
                }
            }
        }
    }

    pub(crate) fn drop_relieved_waiting(&mut self) {
        let is_held_twice =
            |body_range: BodyRange| self.body_store.held().covers(body_range) && self.log.retains(body_range.span);
        let release = |(id, body_range): (_, BodyRange)| match is_held_twice(body_range) {
            true => permit(id, Grounds::Duplicate),
            false => self.gossip.release_span(id, &self.membership, body_range.span, self.me.role),
        };
        for release in Vec::from_iter(self.waiting.placed().filter_map(release)) {
            self.waiting.remove(&mut *self.cx.disk, release);
        }
    }

    /// Deals with the waiting writes that are in `segment`, which the log has. They need no other position.
    pub(crate) fn store_carried(&mut self, segment: &Segment) {
        if self.waiting.is_empty() || !self.membership.is_divided() {
            return;
        }
        self.waiting.turns.note_heard(segment.span.stream.0.device, self.cx.now);
        // A writer needs a witness for a position, and nobody attests what is only in a core. So a write that its writer has
        // handed in is left at a core's position only if the writer knew of that already.
        let is_left_there = |id: UpdateId, position| match self.hub.link_to(id.writer.device) {
            Some(writer) => segment.cut.is_empty() || self.hub.ledger.has(writer, id, position),
            None => true,
        };
        let found = self.waiting.find_in(&*self.cx.disk, &self.membership, segment, is_left_there);
        let (budget, logged) = (self.budget(), (&*self.log, &self.membership));
        let stored = self.waiting.store(&mut self.cx, logged, &mut self.body_store, budget, segment, &found);
        let mut kept = Vec::new();
        for (position, handed) in found {
            let (id, lane) = (handed.write.update.id, Lane::of(&handed.write.update));
            if self.waiting.has(id) && !self.waiting.has_unplaced(id) {
                continue;
            }
            let awaited = Awaited { id, position, lane, standing: Standing::Lasting, teller: None };
            if !stored.contains(&id) {
                self.waiting.put(&mut *self.cx.disk, handed, Some(position));
                kept.push(awaited);
            }
            if self.hub.unreleased.is_ahead_of_keepers() {
                // A member that is not told keeps its copy, and lists it again when it next joins.
            } else if segment.cut.is_empty() {
                self.report_placed(None, id, lane, position);
            } else {
                // Only a hub's evidence can show its members that their copies may go.
                let (writer, holders) =
                    (self.hub.link_to(id.writer.device), self.hub.whole_copies.members(id, Progress::Sent));
                for holder in Vec::from_iter(holders.filter(|&it| Some(it) != writer)) {
                    self.tell(holder, ToMember::Taken(id, Some(position)));
                    self.hub.ledger.expect(holder, awaited);
                }
                if let Some(writer) = writer.filter(|&it| self.hub.ledger.has(it, id, position)) {
                    self.tell(writer, ToMember::Taken(id, Some(position)));
                }
            }
        }
        kept.chunks(MAX_LISTED).for_each(|part| self.links.tell_hub(&mut self.cx, ToHub::Await(part.to_vec())));
    }

    pub(crate) fn take_carried(&mut self, from: LinkId, handed: Handed) -> Result<(), Fault> {
        let write = handed.write.update.id;
        if !self.waiting.has_unplaced(write) {
            self.take_waiting(from, handed)?;
            // A write that a vehicle's own crew made has no copies in another camp.
            let is_from_writer = self.links.peer(from).is_some_and(|peer| peer.device == write.writer.device);
            if !is_from_writer || self.me.role.is_vehicle() {
                self.waiting.note_carried(write);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Truck};
    use floodline_record::{Update, UpdateId};
    use serde_json::json;

    use crate::hub::intake;
    use crate::link::LOCAL;
    use crate::log::Segment;
    use crate::member::Outbox;
    use crate::testbed::{Testbed, noise};
    use crate::version::Position;
    use crate::{Millis, Replica};

    /// How many waiting writes a truck looks at for each event, while it carries `count` that a core has shown, and as many
    /// that still lack their past.
    fn looks_beside_a_backlog(count: usize) -> [usize; 4] {
        let (writer, truck) = (0, 1);
        let mut bed = Testbed::new(&[Handheld, Truck]);
        let write = |bed: &mut Testbed| {
            let (id, phone) = (bed.create(writer, json!({"age": 7})), &bed.devices[writer]);
            phone.outbox.handed(&*phone.cx.disk, id).unwrap()
        };
        let shown = Vec::from_iter((0..count).map(|_| write(&mut bed)));
        bed.meet(truck, writer);
        let stuck = Vec::from_iter((0..=count).map(|_| write(&mut bed)));
        let first_shown = shown[0].write.update.id;
        let Replica { waiting, cx, log, membership, .. } = &mut bed.devices[truck];
        for handed in shown.into_iter().chain(stuck.into_iter().skip(1)) {
            let id = handed.write.update.id;
            waiting.put(&mut *cx.disk, handed, None);
            waiting.note_carried(id);
        }
        let shown = Vec::from_iter(waiting.unplaced_ids().filter(|&id| log.heads().has(id)));
        shown.into_iter().for_each(|id| waiting.defer(id, cx.now + Millis::hours(24)));
        let segment = Segment::new(
            Position { stream: log.vector().iter().next().unwrap().0, n: 1 }.into(),
            Default::default(),
            &[],
            vec![Update {
                id: UpdateId { seq: u32::MAX, ..first_shown },
                ..waiting.load(&*cx.disk, first_shown).unwrap().write.update
            }],
        );
        waiting.note_time(cx);
        assert_eq!((waiting.unplaced().count(), waiting.unplaced_ids().count()), (count, 2 * count));

        waiting.writes.looks.take();
        assert_eq!(waiting.first_ready(log, |id, wait| intake::has_past_of(log, id, wait)), None);
        let for_an_entry = waiting.writes.looks.take();
        assert!(waiting.find_in(&*cx.disk, membership, &segment, |_, _| true).is_empty());
        let for_a_core = waiting.writes.looks.take();
        assert_eq!(waiting.to_be_carried(waiting.count_taken() - 1, true, true, cx.elapsed()).count(), 1);
        let for_an_arrival = waiting.writes.looks.take();
        waiting.note_time(cx);
        [for_an_entry, for_a_core, for_an_arrival, waiting.writes.looks.take()]
    }

    #[test]
    fn an_entry_a_core_an_arrival_and_a_tidying_cost_no_more_beside_ten_times_the_backlog() {
        assert_eq!([20, 200].map(looks_beside_a_backlog), [[1, 1, 1, 0]; 2]);
    }

    #[test]
    fn a_stray_that_is_held_back_is_listed_and_its_mark_counts() {
        use floodline_api::{Reply, Request};
        let (writer, desk) = (0, 1);
        let mut bed = Testbed::new(&[Handheld, floodline_fleet::Role::Shelter]);
        // The shelter is not given the first write, so it cannot show the second.
        bed.create(writer, json!({"status": "missing"}));
        let mark = bed.create(writer, json!({"name": "Ana Ruiz", "withheld": true}));
        let handed = bed.devices[writer].outbox.handed(&*bed.devices[writer].cx.disk, mark).unwrap();
        let Replica { waiting, cx, log, me, .. } = &mut bed.devices[desk];
        waiting.put_stray(cx, handed, me.device);
        assert_eq!(waiting.held_back_in_order(log), [mark]);
        let Reply::Marks(marks) = bed.ask(desk, Request::Marks { known: None }) else { panic!("no marks") };
        assert_eq!(marks.held_back.len(), 1);
    }

    #[test]
    fn a_hub_stops_sending_a_truck_the_waiting_writes_that_it_keeps() {
        let (writer, hub, truck) = (0, 1, 2);
        let mut bed = Testbed::new(&[Handheld, Handheld, Truck]);
        // Nobody is given the first write, so none of the rest can be placed.
        bed.create(writer, json!({"status": "missing"}));
        let mut backlog = 0;
        for seed in 0..200 {
            let id = bed.create(writer, json!({"text": noise(seed, 2000)}));
            let source = &bed.devices[writer];
            let handed = Outbox::row(&*source.cx.disk, source.outbox.get(id).unwrap().number).unwrap();
            backlog += handed.write.bytes();
            for holder in [hub, truck] {
                assert_eq!(bed.devices[holder].take_handed(LOCAL, handed.clone()), Ok(true));
                assert!(bed.devices[holder].waiting.has_unplaced(id));
            }
        }
        let report = bed.create(hub, json!({"status": "seen"}));

        bed.meet(truck, hub);

        assert!(bed.devices[truck].log.heads().has(report));
        let sent = bed.devices[truck].tally.contact.bodies;
        assert!(sent < backlog / 2, "{sent} bytes crossed, of a backlog of {backlog}");
    }
}
