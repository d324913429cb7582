//! Telling writers how safe their writes are, with signed proof.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_record::{DeviceId, RecordId, UpdateId};

use super::other_positions::{Unproved, samples};
use super::turns::turn_of;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::custody::{COPIES, Holders, Receipt, Standing};
use crate::districts::{Districts, Surroundings};
use crate::gossip::state::{GossipState, Topic};
use crate::hub::{Hub, signer};
use crate::link::fault::Fault;
use crate::link::message::{Awaited, Bond, Evidence, ToMember};
use crate::link::{LOCAL, Links};
use crate::log::Entry;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::sync::Exchanges;
use crate::sync::placed::{Doubts, Verdict, spans_of};
use crate::timers::Timer;
use crate::version::{HighWaterMarks, Position, Span, Stream};
use crate::{LinkId, Millis, Replica};

/// A new hub hears from its keepers before it concludes that nobody holds a write.
pub(super) const ROUNDUP_DELAY: Millis = Millis::seconds(10);
/// Bounds a hub's memory. Writes that are only saved may use twice this, since they are the ones at risk.
const MAX_AWAITED: usize = 1 << 18;
/// The most streams for which receipts are kept though the hub's log has nothing of them, and nobody awaits them.
pub(super) const MAX_RECEIPTS: usize = 1 << 12;

type Key = (Lane, Position, LinkId);

#[derive(Default)]
pub(super) struct Ledger {
    /// Members' writes, each with what its writer has been told.
    awaited: BTreeMap<Key, (UpdateId, Standing)>,
    /// The latest receipt of each member, for each stream.
    receipts: BTreeMap<Stream, BTreeMap<DeviceId, Receipt>>,
    /// From these positions on, more may be held than when they were last looked at.
    unreviewed: BTreeMap<Stream, u32>,
    /// The members that give receipts for older streams only when asked, each with the streams asked for so far.
    asked: BTreeMap<LinkId, BTreeSet<Stream>>,
    /// How often a member has left, and its receipts have been forgotten.
    departures: u64,
    /// The awaited positions that rest on one device's word, and so can bring no mark yet.
    doubts: Doubts,
}

impl Ledger {
    pub fn expect(&mut self, writer: LinkId, Awaited { id, position, lane, standing, teller }: Awaited) {
        let known = self.awaited.insert((lane, position, writer), (id, standing));
        if let Some(teller) = teller.filter(|_| known.is_none_or(|(known, _)| known != id)) {
            self.doubts.add(writer, id, position, teller);
        }
        self.review_from(position);
    }

    /// Receipts for a position in a forked stream may be for another write, so each such position counts as false.
    fn verdicts_on_forks(&self, forked: impl Iterator<Item = Stream>, log: &IndexedLog) -> Vec<Verdict> {
        // A write with a loose entry would only be given that position again.
        let is_due = |stream: &Stream| self.unreviewed.contains_key(stream);
        let in_stream =
            |stream| self.awaited.iter().filter(move |((_, it, _), _)| it.stream == stream && !log.is_loose(*it));
        let awaited = forked.filter(is_due).flat_map(in_stream);
        awaited
            .map(|(&(_, position, writer), &(write, _))| Verdict { write, position, writer, is_true: false })
            .collect()
    }

    /// Forgets the positions that were false, and returns their writes, by writer.
    fn take_false_verdicts(&mut self, verdicts: &[Verdict]) -> BTreeMap<LinkId, Vec<UpdateId>> {
        let mut misplaced = BTreeMap::<_, Vec<_>>::new();
        for &Verdict { write, position, writer, .. } in verdicts.iter().filter(|verdict| !verdict.is_true) {
            for key in Lane::BOTH.map(|lane| (lane, position, writer)) {
                if self.awaited.get(&key).is_some_and(|&(awaited, _)| awaited == write) {
                    self.awaited.remove(&key);
                }
            }
            misplaced.entry(writer).or_default().push(write);
        }
        misplaced
    }

    /// The positions whose holders may have changed, and any others that have just been `confirmed`.
    fn take_unreviewed(&mut self, confirmed: impl Iterator<Item = Position>) -> Vec<Span> {
        let tails = std::mem::take(&mut self.unreviewed);
        let mut spans = spans_of(confirmed.filter(|it| tails.get(&it.stream).is_none_or(|&from| it.n < from)));
        spans.extend(tails.into_iter().map(|(stream, first)| Span { stream, first, last: u32::MAX }));
        spans
    }

    pub fn has(&self, writer: LinkId, id: UpdateId, position: Position) -> bool {
        Lane::BOTH.into_iter().any(|lane| self.awaited.get(&(lane, position, writer)).is_some_and(|it| it.0 == id))
    }

    pub fn awaited(&self) -> impl Iterator<Item = BodyRange> {
        self.awaited.keys().map(|&(lane, position, _)| BodyRange { lane, span: position.into() })
    }

    fn first_after(&self, key: Option<Key>) -> Option<Key> {
        let start = key.map_or(Bound::Unbounded, Bound::Excluded);
        self.awaited.range((start, Bound::Unbounded)).next().map(|(&key, _)| key)
    }

    /// The writes, with who awaits them, all of whose positions are among these.
    fn held_at_no_position(&self, unheld: &BTreeSet<Key>) -> BTreeSet<(UpdateId, LinkId)> {
        let mut writes: BTreeSet<_> = unheld.iter().map(|key @ &(.., writer)| (self.awaited[key].0, writer)).collect();
        if !writes.is_empty() {
            for (&(.., writer), &(id, _)) in self.awaited.iter().filter(|(key, _)| !unheld.contains(key)) {
                writes.remove(&(id, writer));
            }
        }
        writes
    }

    fn awaits(&self, stream: Stream) -> bool {
        let key = |lane, n, writer| (lane, Position { stream, n }, LinkId(writer));
        let within = |lane| self.awaited.range(key(lane, 0, 0)..=key(lane, u32::MAX, u64::MAX)).next();
        Lane::BOTH.into_iter().any(|lane| within(lane).is_some())
    }

    /// The positions of the writes that have no mark yet.
    pub fn unmarked(&self) -> impl Iterator<Item = Position> {
        self.awaited.iter().filter(|(_, (_, told))| *told == Standing::Saved).map(|(&(_, position, _), _)| position)
    }

    pub fn receipts_for(&self, stream: Stream) -> impl Iterator<Item = &Receipt> {
        self.receipts.get(&stream).into_iter().flat_map(BTreeMap::values)
    }

    pub fn review_from(&mut self, position: Position) {
        let from = self.unreviewed.entry(position.stream).or_insert(position.n);
        *from = position.n.min(*from);
    }

    pub fn forget(&mut self, link: LinkId, device: DeviceId) {
        self.awaited.retain(|&(.., writer), _| writer != link);
        self.asked.remove(&link);
        self.doubts.forget(link);
        self.forget_receipts(device);
    }

    fn forget_receipts(&mut self, device: DeviceId) {
        self.departures += u64::from(self.receipts.values().any(|receipts| receipts.contains_key(&device)));
        self.receipts.retain(|_, receipts| {
            receipts.remove(&device);
            !receipts.is_empty()
        });
    }
}

impl Hub {
    /// No mark can rest on a member that has been declared lost, so it is left out.
    pub(crate) fn members_holding(
        &self,
        membership: &Membership,
        body_range: BodyRange,
    ) -> impl Iterator<Item = DeviceId> {
        let receipts =
            self.ledger.receipts_for(body_range.span.stream).filter(move |receipt| receipt.holdings.covers(body_range));
        receipts.map(|receipt| receipt.holder).filter(|&holder| !membership.is_lost(holder))
    }

    /// The receipts that [`Self::members_holding`] counts.
    pub(crate) fn members_receipts(&self, membership: &Membership, stream: Stream) -> Vec<&Holdings> {
        let receipts = self.ledger.receipts_for(stream).filter(|receipt| !membership.is_lost(receipt.holder));
        receipts.map(|receipt| &receipt.holdings).collect()
    }

    /// A device that is here speaks for itself: a notice may be from before it lost its disk.
    fn is_here(&self, me: DeviceId, device: DeviceId) -> bool {
        device == me || self.keepers.iter().any(|id| self.members[id].device == device)
    }

    /// This device's `own` hold, the receipts for a stream that this hub has been given, and those `notices` that count.
    fn pledges_with<'a>(
        &'a self,
        own @ (me, _): (DeviceId, &'a Holdings),
        stream: Stream,
        notices: impl IntoIterator<Item = (DeviceId, &'a Holdings)>,
    ) -> impl Iterator<Item = (DeviceId, &'a Holdings)> {
        let receipts = self.ledger.receipts.get(&stream).into_iter().flatten();
        let here = receipts.map(|(&device, receipt)| (device, &receipt.holdings)).chain([own]);
        let afar = self.far_receipts.of(stream).map(|receipt| (receipt.holder, &receipt.holdings));
        here.chain(notices.into_iter().chain(afar).filter(move |&(device, _)| !self.is_here(me, device)))
    }

    pub(crate) fn doubts(&mut self) -> &mut Doubts {
        &mut self.ledger.doubts
    }

    pub(crate) fn departures(&self) -> u64 {
        self.ledger.departures
    }

    /// Whether a member wrote this entry, and must still have it, since it is waiting to hear that it is lasting.
    pub(crate) fn is_in_outbox_of(&self, link: LinkId, Entry { write, position, .. }: &Entry) -> bool {
        let awaited = self.ledger.awaited.get(&(Lane::of(&write.update), *position, link));
        awaited.is_some_and(|&(id, told)| id == write.update.id && told < Standing::Lasting)
    }

    /// The last position in this run's stream that a keeper has given a receipt for.
    pub(super) fn receipted_by(&self, stream: Stream, keeper: DeviceId) -> u32 {
        let receipt = self.ledger.receipts.get(&stream).and_then(|receipts| receipts.get(&keeper));
        receipt
            .and_then(|receipt| receipt.holdings.body_ranges().map(|body_range| body_range.span.last).max())
            .unwrap_or(0)
    }

    /// A writer with a long outbox names its writes again from time to time, so any that do not fit are only put off.
    pub(super) fn await_writes(&mut self, cx: &mut Context, from: LinkId, writes: Vec<Awaited>) {
        for write in writes {
            let most = if write.standing == Standing::Saved { 2 * MAX_AWAITED } else { MAX_AWAITED };
            if self.ledger.awaited.len() < most {
                self.ledger.expect(from, write);
            }
        }
        self.ledger.doubts.read_notices_soon();
        cx.timers.set(Timer::Roundup, cx.now + ROUNDUP_DELAY);
    }

    /// The log's first positions for those of these writes that are awaited only at `repeats`.
    fn unawaited_first_places(
        &self,
        disk: &dyn Disk,
        log: &IndexedLog,
        repeats: &[(Position, UpdateId)],
    ) -> Vec<(Position, UpdateId)> {
        let (later, mut writes): (BTreeSet<_>, BTreeSet<_>) = repeats.iter().copied().unzip();
        for (&(_, position, _), (id, _)) in &self.ledger.awaited {
            if !later.contains(&position) || log.heads_below_floor().has(*id) {
                writes.remove(id);
            }
        }
        log.positions_of(disk, &writes).into_iter().map(|(id, _, position)| (position, id)).collect()
    }

    /// A writer remembers one position for a write, and its third holder may have it only at another.
    /// In a divided fleet, a phone that comes back from another district may remember a position that is unheard of here.
    pub(crate) fn await_other_positions(
        &mut self,
        disk: &dyn Disk,
        me: DeviceId,
        log: &IndexedLog,
        membership: &Membership,
    ) {
        if self.ledger.awaited.is_empty() || log.repeats().next().is_none() {
            return;
        }
        let is_due = |told| told == Standing::Saved || membership.is_divided();
        let unmarked = self.ledger.awaited.iter().filter(|(_, (_, told))| is_due(*told));
        // The log may have a hundred thousand repeats to look up here.
        let unmarked: foldhash::HashMap<_, _> =
            unmarked.map(|(&(lane, _, writer), &(id, told))| (id, (lane, writer, told))).collect();
        let is_other = |&(position, id): &(Position, _)| {
            unmarked.contains_key(&id) && !log.has_core_at(position) && !log.cuts().is_of_editions(position.stream)
        };
        let mut positions: Vec<_> = log.repeats().filter(is_other).collect();
        // First positions are slow to find. With enough shelters, every position of a write gets its three holders in the end.
        if membership.has_few_shelters() {
            positions.extend(self.unawaited_first_places(disk, log, &positions));
        }
        let ledger = &mut self.ledger;
        for (position, id) in positions {
            let (lane, writer, standing) = unmarked[&id];
            if !ledger.awaited.contains_key(&(lane, position, writer)) {
                let teller = (writer != LOCAL).then_some(me);
                ledger.expect(writer, Awaited { id, position, lane, standing, teller });
            }
        }
    }

    /// Notices have come, and may speak of any write.
    pub(crate) fn review_all_awaited(&mut self, cx: &mut Context, links: &mut Links, exchanges: &mut Exchanges) {
        let streams: BTreeSet<_> = self.ledger.awaited.keys().map(|(_, position, _)| position.stream).collect();
        self.ledger.unreviewed.extend(streams.into_iter().map(|stream| (stream, 0)));
        self.ledger.doubts.read_notices_soon();
        self.ask_for_receipts(cx, links, exchanges);
    }

    pub(super) fn note_more_receipts(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        exchanges: &mut Exchanges,
        member: LinkId,
    ) {
        if member != LOCAL {
            self.ledger.asked.insert(member, BTreeSet::new());
            self.review_all_awaited(cx, links, exchanges);
        }
    }

    /// Asks for the receipts that members have left out, and that the writes about to be reviewed may need.
    fn ask_members_for_receipts(&mut self, cx: &mut Context, links: &mut Links) {
        let ledger = &self.ledger;
        if ledger.asked.is_empty() {
            return;
        }
        let needed: Vec<_> = ledger.unreviewed.keys().copied().filter(|&stream| ledger.awaits(stream)).collect();
        let unasked = self.ledger.asked.iter_mut().map(|(&member, asked)| {
            (member, needed.iter().copied().filter(|&stream| asked.insert(stream)).collect::<Vec<_>>())
        });
        for (member, streams) in unasked.filter(|(_, streams)| !streams.is_empty()).collect::<Vec<_>>() {
            links.send(cx, member, ToMember::WantReceipts(streams));
        }
    }

    /// The stream that a member's receipt is for, if the receipt is worth keeping.
    pub(super) fn check_receipt(
        &self,
        membership: &Membership,
        log: &IndexedLog,
        from: LinkId,
        receipt: &Receipt,
    ) -> Result<Option<Stream>, Fault> {
        if self.members.get(&from).is_none_or(|member| member.device != receipt.holder) {
            return Err(Fault::Forged);
        }
        let ledger = &self.ledger;
        let Some(stream) = receipt.holdings.streams().next() else {
            return Ok(None);
        };
        let is_known = log.vector().get(stream) > 0 || ledger.receipts.contains_key(&stream) || ledger.awaits(stream);
        if ledger.receipts.len() >= MAX_RECEIPTS && !is_known {
            return Ok(None);
        }
        // A false one would make the writer drop this hub.
        receipt.verify(membership)?;
        Ok(Some(stream))
    }

    pub(super) fn take_receipt(
        &mut self,
        cx: &mut Context,
        body_store: &mut BodyStore,
        stream: Stream,
        receipt: Receipt,
    ) {
        let ledger = &mut self.ledger;
        let receipts = ledger.receipts.entry(stream).or_default();
        let before = receipts.remove(&receipt.holder).map(|old| old.holdings).unwrap_or_default();
        let news = receipt.holdings.beyond(&before).map(|body_range| body_range.span.first).min();
        body_store.note_receipt(&before, &receipt.holdings);
        receipts.insert(receipt.holder, receipt);
        news.into_iter().for_each(|n| ledger.review_from(Position { stream, n }));
        self.relay.review_soon(cx);
    }

    /// Whether a handheld hub, which may have been full earlier, has left some write to holders that will not take it on,
    /// or any hub to holders in another district.
    pub(crate) fn awaits_the_stalled(
        &self,
        role: Role,
        membership: &Membership,
        gossip: &GossipState,
        body_store: &BodyStore,
        districts: &Districts,
    ) -> bool {
        let mut elsewhere = self.ledger.awaited().filter(|&body_range| !body_store.held().covers(body_range));
        let is_left = |body_range| {
            (role == Role::Handheld && gossip.holders_of(membership, body_range).is_stalled())
                || districts.is_held_only_abroad(gossip, membership, body_range)
        };
        (role == Role::Handheld || districts.is_divided()) && elsewhere.any(is_left)
    }
}

impl Replica {
    /// Everything that speaks of a stream: this device's own hold, its keepers' receipts, and the gossip state.
    pub(crate) fn pledges(&self, stream: Stream) -> impl Iterator<Item = (DeviceId, &Holdings)> {
        let notices = self.gossip.holdings().iter().map(|(&device, holdings)| (device, holdings));
        let notices = notices.filter(move |(_, held)| held.has_any_of(stream));
        self.hub.pledges_with((self.me.device, self.body_store.held()), stream, notices)
    }

    /// Who holds a position, and the last position up to which it is the same devices.
    pub(crate) fn holders_at(&self, lane: Lane, position: Position) -> (Holders<'_>, u32) {
        let (me, body_range) = (self.me.device, BodyRange { lane, span: position.into() });
        let (mut devices, mut until) = self.gossip.holders_at(lane, position, |device| !self.hub.is_here(me, device));
        for (device, holdings) in self.hub.pledges_with((me, self.body_store.held()), position.stream, []) {
            until = until.min(holdings.alike_until(body_range));
            devices.extend(holdings.covers(body_range).then_some(device));
        }
        // Its own receipt leaves out what comes after a hole.
        match self.log_holes.sound_vector(&self.log).get(position.stream) {
            sound if position.n > sound => devices.retain(|&device| device != self.me.device),
            sound if self.log_holes.has_any() => until = until.min(sound),
            _ => {}
        }
        (Holders::new(&self.membership, devices), until)
    }

    /// Whether each of a device's writes to a record, beyond `known`, is custodied at one of its positions. A write that is
    /// below the log's floor has gone to the shelters.
    pub(super) fn are_custodied(&mut self, record: RecordId, writer: DeviceId, known: &HighWaterMarks) -> bool {
        let mut writes = BTreeMap::<UpdateId, bool>::new();
        for (id, lane, position) in
            self.log.positions_of_writes(&*self.cx.disk, writer, known, |it| it.record() == record)
        {
            *writes.entry(id).or_default() |= self.holders_at(lane, position).0.is_custodied();
        }
        writes.into_values().all(|is_custodied| is_custodied)
    }

    /// Asks writers to hand in again whatever nobody is known to hold, as when a hub was lost just after taking it.
    pub(crate) fn round_up(&mut self) {
        self.hub.await_other_positions(&*self.cx.disk, self.me.device, &self.log, &self.membership);
        let settling = self.exchanges.values().any(|exchange| exchange.bond == Bond::Camp && !exchange.is_drained());
        if !self.duty.is_sequencing() || (settling && self.cx.now - self.hub.informed < Millis::minutes(2)) {
            if settling {
                self.cx.timers.set(Timer::Roundup, self.cx.now + ROUNDUP_DELAY);
            }
            return;
        }
        let is_passing =
            |id: &LinkId| self.links.get(id).is_some_and(|link| self.cx.now - link.opened < Millis::minutes(2));
        if self.is_full() && self.exchanges.has_contact() && self.exchanges.keys().any(is_passing) {
            // A vehicle may have placed some, and has yet to give its receipt.
            return self.cx.timers.set(Timer::Roundup, self.cx.now + ROUNDUP_DELAY);
        }
        // A full hub cannot make the camp's three copies, so for it any holder will do. But a vehicle that has long
        // brought a write to no shelter may be gone, with nobody knowing.
        let mut entrusted = BTreeSet::new();
        let mut still_trusts = |position: Position| {
            entrusted.insert(position);
            self.entrusted.still_trusts(position)
        };
        let (ledger, mut unheld, mut last_run) = (&self.hub.ledger, BTreeSet::new(), None);
        // Writes are weighed a run at a time, so those that are safely held cost nothing, however many they are.
        while let Some(first @ (lane, position, _)) = ledger.first_after(last_run) {
            let (body_range, logged) =
                (BodyRange { lane, span: position.into() }, self.log.vector().get(position.stream));
            let (is_in_log, run_to) = (position.n <= logged, |n| (lane, Position { n, ..position }, LinkId(u64::MAX)));
            // What the camp holds is passed over whole. Other devices' receipts would cut it into thousands of runs.
            let held_until = |held: &Holdings| held.covers(body_range).then(|| held.alike_until(body_range));
            let members =
                ledger.receipts_for(position.stream).filter(|it| is_in_log && !self.membership.is_lost(it.holder));
            let by_members = members.filter_map(|receipt| Some(held_until(&receipt.holdings)?.min(logged)));
            if let Some(until) = by_members.chain(held_until(self.body_store.held())).max() {
                last_run = Some(run_to(until));
                continue;
            }
            let (holders, until) = self.holders_at(lane, position);
            let last = *last_run.insert(run_to(if is_in_log { until.min(logged) } else { until }));
            let is_abroad =
                holders.has_firm() && self.districts.is_held_only_abroad(&self.gossip, &self.membership, body_range);
            let (has_site, is_stalled) = (!holders.sites().is_empty(), holders.is_stalled() || is_abroad);
            if is_in_log && holders.is_custodied() && !is_stalled {
                continue;
            }
            for (&key @ (_, position, _), &(id, told)) in ledger.awaited.range(first..=last) {
                let mut is_safe = match told {
                    Standing::Saved => holders.is_custodied(),
                    _ => has_site && holders.count() >= COPIES - 1,
                };
                let mut will_do = self.is_full() && (is_in_log || holders.has_firm());
                if will_do && !has_site {
                    will_do = still_trusts(position);
                }
                // A vehicle is taking it to further holders, so a second position in the camp would only double its cost.
                if !will_do && !is_safe && holders.has_firm() && !self.membership.has_few_shelters() {
                    will_do = still_trusts(position);
                }
                // So may all those whose receipts speak of a write whose summary never comes.
                let has_come = is_in_log || self.log.heads().has(id) || self.waiting.has_unplaced(id);
                if is_safe && !has_come && !self.is_full() {
                    is_safe = still_trusts(position);
                }
                unheld.extend((!(is_safe || will_do) || is_stalled).then_some(key));
            }
        }
        // A write that waits here is whole on this disk, and gets its position as soon as any could be given.
        unheld.retain(|key| !self.waiting.is_due_a_position(ledger.awaited[key].0));
        let is_coming = |&(_, position, writer): &Key| {
            let exchange = self.exchanges.get(&writer).filter(|it| !it.peer_drained && !it.is_paused());
            let is_its_own = self.hub.members.get(&writer).is_some_and(|it| it.device == position.stream.0.device);
            exchange.is_some() && is_its_own && !self.log.vector().has(position.into())
        };
        if unheld.extract_if(.., is_coming).count() > 0 {
            self.cx.timers.set(Timer::Roundup, self.cx.now + ROUNDUP_DELAY);
        }
        let is_from_afar = |key: &&Key| self.membership.camp_of(key.1.stream.0.device) != self.me.camp;
        if self.membership.is_divided() {
            // A hub of this camp that has vanished has taken its writes nowhere. A phone that is alone may have left it.
            let is_elsewhere = |key: &&Key| {
                let (placer, (id, told)) = (key.1.stream.0.device, ledger.awaited[*key]);
                let has_left_here = told > Standing::Saved && self.log.heads().has(id);
                (is_from_afar(key) || !self.hub.has_members())
                    && (placer != self.me.device || has_left_here)
                    && !self.membership.is_lost(placer)
            };
            let unproved = unheld.iter().filter(is_elsewhere).map(|&key @ (lane, position, link)| {
                let (id, told) = ledger.awaited[&key];
                let standing = (self.hub.link_to(id.writer.device) == Some(link)).then_some(told);
                (key, Unproved { position, lane, standing, is_shown: self.log.heads().has(id) })
            });
            let unproved = Vec::from_iter(unproved);
            let left = self.entrusted.other_positions.review(&mut self.cx, turn_of(self.me.device), unproved);
            left.iter().for_each(|(key, _)| _ = unheld.remove(key));
            let around = Surroundings { log: &self.log, membership: &self.membership, districts: &self.districts };
            self.scoping.await_receipts(&mut self.cx, around, &self.gossip, samples(left.iter().map(|(_, it)| it)));
            // This device's own copy is the one to place, and it does not ask its members for theirs.
            unheld.retain(|key @ &(.., link)| {
                let id = ledger.awaited[key].0;
                link == LOCAL || !self.waiting.has(id) || self.hub.link_to(id.writer.device) == Some(link)
            });
        }
        let brought = Vec::from_iter(unheld.iter().filter(is_from_afar).map(|key| (key.2, ledger.awaited[key].0)));
        let unheld = ledger.held_at_no_position(&unheld);
        brought.into_iter().for_each(|(member, write)| self.hub.note_brought(member, write));
        self.entrusted.note_roundup(&mut self.cx, &entrusted);
        let mut resends = BTreeMap::<_, Vec<_>>::new();
        unheld.into_iter().for_each(|(id, writer)| resends.entry(writer).or_default().push(id));
        resends.into_iter().for_each(|(writer, writes)| self.send(writer, ToMember::Resend(writes)));
    }

    pub(crate) fn send_evidence(&mut self) {
        let mut verdicts =
            self.hub.doubts().review(&mut self.cx, self.me.device, &self.membership, &self.gossip, &self.log);
        let forked = self.gossip.forked_streams().filter(|&stream| stream != self.stream);
        verdicts.extend(self.hub.ledger.verdicts_on_forks(forked, &self.log));
        for (writer, writes) in self.hub.ledger.take_false_verdicts(&verdicts) {
            self.send(writer, ToMember::Resend(writes));
        }
        self.hub.doubts().ask_peers(&mut self.cx, &mut self.links, &self.exchanges);
        self.hub.ask_members_for_receipts(&mut self.cx, &mut self.links);
        let mut proofs: BTreeMap<LinkId, (Evidence, BTreeSet<(DeviceId, Stream)>)> = BTreeMap::new();
        let mut done = Vec::new();
        // A writer is told of these even if no mark is due. It stores that, and no hub has to ask about them again.
        let confirmed = verdicts.iter().filter(|it| it.is_true).map(|it| (it.position, it.writer));
        let confirmed = BTreeSet::from_iter(confirmed);
        for span in self.hub.ledger.take_unreviewed(confirmed.iter().map(|&(position, _)| position)) {
            let stream = span.stream;
            for lane in Lane::BOTH {
                let mut start = Bound::Included((lane, Position { stream, n: span.first }, LinkId(0)));
                let last = |n| (lane, Position { stream, n }, LinkId(u64::MAX));
                while let Some((&first, _)) =
                    self.hub.ledger.awaited.range((start, Bound::Included(last(span.last)))).next()
                {
                    let (holders, until) = self.holders_at(lane, first.1);
                    let (standing, witnesses, until) = (holders.standing(), holders.witnesses(), until.min(span.last));
                    // Where the camp has had no room, the writer's own copy may make the third. That is for it to say.
                    // So may a copy that a full device keeps whole, which its anchor names and its receipts do not.
                    let is_unsteady =
                        |&witness: &DeviceId| witness != self.me.device && !self.hub.is_steady_keeper(witness);
                    let has_two = holders.count() == COPIES - 1 && !holders.sites().is_empty();
                    let has_unsteady = has_two && witnesses.iter().any(is_unsteady);
                    let has_anchor =
                        has_two && self.gossip.on(Topic::Anchor).any(|anchor| !witnesses.contains(&anchor.pin.1));
                    let mut settled = Vec::new();
                    for (&key @ (_, position, writer), (id, told)) in
                        self.hub.ledger.awaited.range_mut(first..=last(until))
                    {
                        let is_one_short = has_anchor || (has_unsteady && !witnesses.contains(&id.writer.device));
                        let (is_due, doubts) = (
                            standing > *told || (is_one_short && *told < Standing::Lasting),
                            &mut self.hub.ledger.doubts,
                        );
                        let is_due = is_due && !doubts.holds_up(&mut self.cx, (position, writer, *id));
                        if is_due || confirmed.contains(&(position, writer)) {
                            let (evidence, needed) = proofs.entry(writer).or_default();
                            evidence.writes.push((*id, position));
                            let proof = doubts.take_proof((position, writer, *id));
                            evidence.attestations.extend(proof.filter(|it| evidence.attestations.last() != Some(it)));
                            if is_due && is_one_short && evidence.notices.is_empty() {
                                evidence.notices.extend(self.gossip.on(Topic::Anchor).cloned());
                            }
                            if is_due {
                                *told = standing.max(*told);
                                needed.extend(witnesses.iter().map(|&witness| (witness, stream)));
                            }
                        }
                        settled.extend((*told == Standing::Settled).then_some(key));
                    }
                    for key @ (.., writer) in settled {
                        done.extend(self.hub.ledger.awaited.remove(&key).map(|(id, _)| (id, writer)));
                    }
                    if until == span.last {
                        break;
                    }
                    start = Bound::Excluded(last(until));
                }
            }
        }
        if self.districts.is_divided() && !done.is_empty() {
            // No receipt may ever come for a settled write's position in another district.
            done.sort_unstable();
            self.hub.ledger.awaited.retain(|&(.., writer), &mut (id, _)| done.binary_search(&(id, writer)).is_err());
        }
        for (writer, (mut evidence, needed)) in proofs {
            let mut by_notice = BTreeSet::new();
            for (witness, stream) in needed {
                match self.hub.ledger.receipts.get(&stream).and_then(|receipts| receipts.get(&witness)) {
                    _ if witness == self.me.device => evidence.receipts.push(signer!(self).sign(stream)),
                    Some(receipt) => evidence.receipts.push(receipt.clone()),
                    None => _ = by_notice.insert(witness),
                }
                evidence.receipts.extend(self.hub.far_receipts.of(stream).find(|it| it.holder == witness).cloned());
            }
            let body_ranges = || evidence.writes.iter().flat_map(|&(_, position)| BodyRange::both(position));
            let volumes = by_notice.into_iter().flat_map(|holder| self.gossip.volumes_of(holder));
            let volumes = volumes.filter(|(_, volume)| body_ranges().any(|body_range| volume.covers(body_range)));
            evidence.notices.extend(volumes.filter_map(|(pin, _)| self.gossip.get(pin).cloned()));
            if writer == LOCAL {
                // This device's log or a witness has confirmed each position, and the log may since have dropped it.
                for &(id, position) in &evidence.writes {
                    self.outbox.confirm_position(&mut *self.cx.disk, id, position);
                }
            }
            self.tell(writer, ToMember::Evidence(evidence));
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request, Stage};
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::Writer;
    use serde_json::json;

    use super::*;
    use crate::gossip::state::Notice;
    use crate::link::message::Message;
    use crate::member::STUCK_AFTER;
    use crate::storage::eviction::Room;
    use crate::testbed::{Testbed, noise, released};

    #[test]
    fn writes_are_marked_in_a_camp_whose_two_laptops_hold_very_many_streams() {
        let mut bed = Testbed::new(&[Shelter, Shelter, Handheld]);
        let mut old = Vec::new();
        for incarnation in 0..MAX_RECEIPTS as u32 + 100 {
            // A restart would do the same, far more slowly.
            let laptop = &mut bed.devices[1];
            (laptop.stream, laptop.hub.chain) = (Stream(Writer { incarnation, ..laptop.writer }), Default::default());
            old.push(bed.create(1, json!({"status": "seen"})));
        }
        bed.gather();
        bed.wait(Millis::seconds(40));
        let new = bed.create(2, json!({"name": "Ana Ruiz"}));
        bed.wait(Millis::seconds(5));
        for (device, write) in [(2, new), (1, old[0])] {
            assert_eq!(bed.ask(device, Request::Stage(write)), Reply::Stage(Stage::Lasting));
        }
    }

    #[test]
    fn a_full_hub_asks_again_for_a_lasting_write_that_no_shelter_has_any_more() {
        let mut bed = Testbed::new(&[Handheld, Handheld]);
        let write = bed.create(0, json!({"text": noise(0, 3000)}));
        let [phone, lost] = &mut bed.devices[..] else { unreachable!() };
        // It has the summary, and the body only in its outbox.
        phone.seal_all();
        let bundles: Vec<_> = phone.body_store.bundles.keys().copied().collect();
        phone.body_store.evict(&mut *phone.cx.disk, &phone.log, &released(&bundles));
        // The only pledge that is left is a phone's, which nobody knows to be lost.
        let (pin, pledged) = ((Topic::Holdings(Default::default()), lost.me.device), Holdings::from_iter(bundles));
        phone.take_notice(LOCAL, Notice::sign(&lost.enrolment.secret, pin, 1, &pledged).into()).unwrap();
        phone.outbox.advance(&mut *phone.cx.disk, write, Standing::Lasting, &HighWaterMarks::default());
        phone.hub.await_writes(&mut phone.cx, LOCAL, phone.outbox.awaited());
        phone.room = Room::Full;

        let asks_again = |phone: &mut Replica| {
            phone.links.loopback.clear();
            phone.round_up();
            phone.links.loopback.iter().any(|it| matches!(it, Message::ToMember(ToMember::Resend(_))))
        };
        assert!(!asks_again(phone), "receipts may yet come");
        phone.cx.now = phone.cx.now + STUCK_AFTER;
        phone.entrusted.note_news(&mut phone.cx);
        assert!(asks_again(phone));
    }
}
