//! Following a peer's log, and feeding one's own to a peer.
//!
//! The log goes in the sender's order, so wherever the link is cut, the receiver has everything that
//! its entries depend on.

use floodline_disk::Table;
use floodline_fleet::Role;

use crate::camp::sealing::LEAN_SEAL;
use crate::context::Context;
use crate::custody::COPIES;
use crate::districts::{Scope, Surroundings};
use crate::hub::Hub;
use crate::link::Peer;
use crate::link::fault::Fault;
use crate::link::message::{Bond, Follow, Load, Message, Prefix, SyncMessage};
use crate::log::indexed::IndexedLog;
use crate::log::write_proofs::Need;
use crate::log::{Base, Entry, Offset, Segment, forks, write_proofs};
use crate::storage::eviction::Use;
use crate::storage::rows::encode;
use crate::storage::{log_holes, log_reset};
use crate::sync::drafts::{self, Drafts};
use crate::sync::leaving_first::CampsNews;
use crate::sync::transit::{Elsewhere, Transit};
use crate::sync::vouching::{Voucher, voucher};
use crate::sync::{Exchange, Exchanges, annexes};
use crate::thin::{Batch, neighbours};
use crate::timers::Timer;
use crate::version::{Position, Span, VersionVector};
use crate::{LinkId, Millis, Replica};

/// The most streams that a peer may claim to have. A vector of so many is about all that one pass can carry.
const MAX_STREAMS: usize = 1 << 19;
/// A small device that has had no segment for this long may skip what its carriers no longer have.
const SKIP_AFTER: Millis = Millis::hours(48);
/// A new keeper is sent about this much, which takes half a minute of the camp's radio.
const NEW_KEEPER_BYTES: u64 = 8 << 20;
/// In a contact, this much news goes ahead of the segments that the peer wants again.
const NEWS_FIRST_BYTES: u64 = 96 << 10;
/// A core goes ahead of at most this many items, so that a stream of cores cannot shut out a district's own news.
const OVERTAKEN_ITEMS: usize = 128;

pub(super) struct Feeding {
    /// What the peer has, or has been sent.
    sent: VersionVector,
    /// The positions from which the peer wants segments again, until `sent` is wound back to them.
    again: Vec<Position>,
    /// How much more news may go before those.
    head_start: u64,
    /// What `sent` was before it was wound back for segments that the peer wants again.
    wound_back_from: Option<VersionVector>,
    /// The peer lacks nothing before this offset.
    from: Offset,
    /// The log's version when nothing was found to send.
    idle_at: Option<u64>,
    lean: bool,
    drafts: Drafts,
    partial: Vec<(Span, Prefix)>,
}

impl Feeding {
    pub fn sent(&self) -> &VersionVector {
        &self.sent
    }

    pub fn is_lean(&self) -> bool {
        self.lean
    }

    /// Whether the log, at this version, has nothing more that the peer can be sent.
    pub fn is_idle(&self, log_version: u64) -> bool {
        self.idle_at == Some(log_version)
    }

    /// Whether the peer should be sent the item at that offset. Abroad, an edition that covers it will do.
    fn lacks(&self, log: &IndexedLog, scope: &Scope, offset: Offset, span: Span) -> bool {
        !self.sent.has(span) && (!log.cuts().is_within(&self.sent, span.end()) || scope.sends_whole(offset, span))
    }

    /// What the peer has of a segment, if an earlier contact was cut within it.
    fn resume_at(&self, span: Span) -> Option<Prefix> {
        self.partial.iter().find(|(partial, _)| *partial == span).map(|&(_, prefix)| prefix)
    }

    /// Turns to the segments that the peer wants again. Returns whether there are any.
    fn wind_back(&mut self) -> bool {
        if self.again.is_empty() {
            return false;
        }
        (self.wound_back_from, self.from, self.idle_at) = (Some(self.sent.clone()), 0, None);
        self.again.drain(..).for_each(|position| self.sent.lower(position.stream, position.n.saturating_sub(1)));
        true
    }

    /// A peer that has got further in a stream still wants the old segments of it that it asked for.
    fn note_peer_has(&mut self, grown: &VersionVector) {
        for (stream, n) in grown.iter() {
            match &mut self.wound_back_from {
                Some(had) if had.get(stream) > self.sent.get(stream) => had.raise(stream, n),
                _ => self.sent.raise(stream, n),
            }
        }
        self.idle_at = None;
    }
}

pub(super) struct Following {
    /// What the peer has been told that this device has, and the log's version then.
    told: VersionVector,
    version: u64,
    /// What the peer has that it did not get from this device. It waits to be told that this device has that too.
    brought: VersionVector,
    may_skip: bool,
    lean: bool,
}

impl Exchange {
    /// The next segment that one thin link has brought, and that this one should take further.
    pub(super) fn next_in_batch<'a>(&self, log: &IndexedLog, batch: &'a Batch) -> Option<(Span, &'a [u8])> {
        let feeding = self.feeding.as_ref().filter(|_| self.bond == Bond::Thin && !self.scope.is_foreign())?;
        batch.next_for(log, &feeding.sent)
    }

    /// A core that should go ahead of the item at `next`. It has about twice as many updates as a whole segment of the same
    /// size, and they have been on their way for longer.
    fn overtaking_core(&self, log: &IndexedLog, next: Offset) -> Option<Offset> {
        let feeding = self.feeding.as_ref().filter(|it| self.ration.is_in_force() && it.wound_back_from.is_none())?;
        let found = log.items_from(next).take(OVERTAKEN_ITEMS).find(|&(offset, item)| {
            item.is_core()
                && feeding.lacks(log, &self.scope, offset, item.span)
                && log.peer_admits(&feeding.sent, item.span, &item.needs)
        });
        found.map(|(offset, _)| offset)
    }

    /// Whether the segment at that offset of the log goes whole. Without an offset, it is one that is only being relayed.
    fn sends_whole(&self, logged: Option<(Offset, Span)>) -> bool {
        // A peer that wants a segment again may have only its core.
        let is_wanted_again = self.feeding.as_ref().is_some_and(|feeding| feeding.wound_back_from.is_some());
        logged.map_or(!self.scope.is_foreign(), |(at, span)| is_wanted_again || self.scope.sends_whole(at, span))
    }

    /// The bytes to send for a stored segment.
    pub(super) fn for_peer(
        &self,
        voucher: Voucher,
        peer: &Peer,
        logged: Option<(Offset, Span)>,
        stored: Vec<u8>,
    ) -> Vec<u8> {
        let home = self.scope.home_of(logged);
        match self.bond {
            _ if !self.sends_whole(logged) => voucher.send(peer.device, home, stored),
            Bond::Far | Bond::Aside => voucher.endorse(peer.device, home, stored),
            _ => stored,
        }
    }

    /// Whether a segment that the peer should have whole had better go as a core first.
    fn sends_cores_first(&self) -> bool {
        self.ration.is_in_force()
            && !self.is_paced()
            && self.takes_annexes()
            && self.annexes.is_backlog_long(self.loading.rate)
            && self.feeding.as_ref().is_some_and(|feeding| feeding.wound_back_from.is_none())
    }

    /// Whether one end is a phone that walks between camps and may have to carry in transit, and the other is its hub.
    pub(super) fn is_with_a_walker(&self) -> bool {
        self.is_on_route && self.bond == Bond::Camp
    }
}

impl Exchanges {
    /// Goes on without an item that an honest peer may have sent. Any other fault is the peer's.
    pub(crate) fn skip_item(&mut self, id: LinkId, fault: Fault) -> Result<(), Fault> {
        let exchange = self.get_mut(&id).filter(|_| fault.spoils_only_the_item()).ok_or(fault)?;
        if !std::mem::replace(&mut exchange.has_skipped, true) {
            tracing::warn!(link = id.0, "skipped part of a peer's log: {fault}");
        }
        Ok(())
    }

    pub(super) fn note_confirmed(&mut self, hub: &mut Hub, id: LinkId, grown: &VersionVector) -> Result<(), Fault> {
        let exchange = self.get_mut(&id).ok_or(Fault::OutOfTurn)?;
        exchange.confirmed.merge(grown);
        if let Some(following) = &mut exchange.following {
            let known = exchange.feeding.as_ref().map_or(&following.told, Feeding::sent);
            following.brought.merge(&grown.beyond(known));
        }
        if exchange.bond == Bond::Far && hub.exported.len() <= MAX_STREAMS {
            hub.exported.merge(grown);
        }
        if let Some(feeding) = exchange.feeding.as_mut().filter(|feeding| !feeding.sent.covers(grown)) {
            feeding.note_peer_has(grown);
        }
        if exchange.confirmed.len() > MAX_STREAMS { Err(Fault::Overloaded) } else { Ok(()) }
    }

    pub(crate) fn is_with_a_walker(&self, id: LinkId) -> bool {
        self.get(&id).is_some_and(Exchange::is_with_a_walker)
    }

    /// Whether the peer follows this log, and if so, whether it takes segments only.
    pub(crate) fn follows_lean(&self, id: LinkId) -> Option<bool> {
        self.get(&id)?.feeding.as_ref().map(|feeding| feeding.lean)
    }

    pub(super) fn extend_drafts(&mut self, cx: &mut Context, log: &IndexedLog, keeper: LinkId) {
        if let Some(feeding) = self.get_mut(&keeper).and_then(|it| it.feeding.as_mut()).filter(|it| it.lean)
            && feeding.drafts.extend(cx, log)
        {
            feeding.idle_at = None;
        }
    }

    pub(crate) fn has_caught_up_with(&self, log: &IndexedLog, id: LinkId) -> bool {
        let exchange = self.get(&id).filter(|exchange| exchange.peer_drained && exchange.following.is_some());
        exchange.is_some_and(|exchange| log.meets(&exchange.confirmed))
    }

    /// The first item that the peer lacks and could take.
    pub(super) fn next_item(&mut self, log: &IndexedLog, id: LinkId) -> Option<Offset> {
        let exchange = self.get_mut(&id)?;
        let feeding = exchange.feeding.as_mut().filter(|feeding| feeding.idle_at != Some(log.version()))?;
        if feeding.head_start == 0 {
            feeding.wind_back();
        }
        let mut passed_over = false;
        for (offset, item) in log.items_from(feeding.from) {
            if !passed_over {
                // Stay on a loose entry's offset, which a longer segment may take.
                feeding.from = offset;
            }
            if feeding.lacks(log, &exchange.scope, offset, item.span) {
                if (item.sealed || (exchange.bond == Bond::Camp && (!feeding.lean || feeding.drafts.reach(offset))))
                    && log.peer_admits(&feeding.sent, item.span, &item.needs)
                {
                    return Some(offset);
                }
                passed_over = true;
            }
        }
        if feeding.wind_back() {
            return self.next_item(log, id);
        }
        // This device may have let go of what the peer wants again, and that must not hold up the news.
        if let Some(had) = feeding.wound_back_from.take() {
            feeding.sent.merge(&had);
            return self.next_item(log, id);
        }
        feeding.idle_at = Some(log.version());
        None
    }

    /// Whether the peer has yet to be sent anything but loose entries, which no bundle can have.
    pub(super) fn has_segments_due(&mut self, log: &IndexedLog, transit: &Transit, id: LinkId) -> bool {
        let Some(next) = self.next_item(log, id) else {
            return self[&id].next_in_transit(transit).is_some();
        };
        let Exchange { feeding, scope, .. } = &self[&id];
        log.items_from(next)
            .any(|(at, it)| it.sealed && feeding.as_ref().is_some_and(|feed| feed.lacks(log, scope, at, it.span)))
    }

    pub(crate) fn set_scope(&mut self, id: LinkId, scope: Scope) {
        if let Some(exchange) = self.get_mut(&id).filter(|exchange| exchange.scope != scope) {
            exchange.scope = scope;
            // The scope also says which bundles the peer is offered.
            exchange.loading.start_afresh();
        }
    }

    /// Sealing moves entries to earlier offsets, which a feed may have passed.
    pub(crate) fn rewind_feeds(&mut self) {
        self.values_mut().filter_map(|exchange| exchange.feeding.as_mut()).for_each(|feeding| feeding.from = 0);
    }
}

impl Replica {
    pub(super) fn follow(&mut self, id: LinkId) -> Follow {
        let (full, again, vector) = (self.is_full(), self.wanted_again(), self.log.vector().clone());
        let exchange = self.exchanges.get_mut(&id).expect("only an exchange is followed");
        let at_most = match self.me.role {
            Role::Shelter | Role::Truck => None,
            _ if self.links.upstream == Some(id) || self.log.vector().is_empty() => Some(
                if self.me.role == Role::Drone { u64::MAX } else { NEW_KEEPER_BYTES }.min(self.cx.disk.capacity() / 5),
            ),
            _ => (exchange.bond == Bond::Camp || self.last_segment.waited(&self.cx) >= SKIP_AFTER).then_some(u64::MAX),
        };
        exchange.following = Some(Following {
            told: vector.clone(),
            version: self.log.version(),
            brought: exchange.confirmed.beyond(&vector),
            may_skip: at_most.is_some(),
            lean: full,
        });
        exchange.paused = None;
        let vector = (exchange.shared.vector.as_ref() != Some(&vector)).then_some(vector);
        Follow {
            vector,
            partial: self.partials.segments(Load::Segment),
            at_most,
            lean: full,
            again,
            cores: annexes::wanted(&self.log, &self.districts, &self.stays),
            log_holes: self.log_holes.has_any(),
            deltas: exchange.deltas.terms(),
        }
    }

    /// Starts or stops following, as this device's duty and room now call for.
    pub(crate) fn review_following(&mut self, id: LinkId) {
        let (should, full) = (self.should_follow(id), self.is_full());
        let may_resume = self.may_resume(id);
        let Some(exchange) = self.exchanges.get_mut(&id) else { return };
        let is_due = match &exchange.following {
            Some(following) => exchange.bond == Bond::Camp && following.lean != full,
            None => exchange.paused.is_none() || may_resume,
        };
        if should && is_due {
            let follow = self.follow(id);
            self.send(id, SyncMessage::Follow(follow));
        } else if !should && exchange.following.take().is_some() {
            self.send(id, SyncMessage::Unfollow);
        }
    }

    /// A certificate has come, so what was skipped may now be verified.
    pub(crate) fn retry_skipped(&mut self) {
        let skipped = self.exchanges.iter_mut().filter_map(|(&id, exchange)| {
            (std::mem::take(&mut exchange.has_skipped) && exchange.following.is_some()).then_some(id)
        });
        for id in skipped.collect::<Vec<_>>() {
            let follow = self.follow(id);
            self.send(id, SyncMessage::Follow(follow));
        }
    }

    /// A device can stay full for good, and yet find room for the segment that it refused.
    pub(crate) fn may_resume(&self, id: LinkId) -> bool {
        let refused = self.exchanges.get(&id).and_then(|exchange| exchange.paused);
        !self.is_full() || refused.is_some_and(|bytes| self.fits(Use::Summaries, bytes))
    }

    /// Refuses the rest of a peer's log for now.
    fn pause(&mut self, id: LinkId, bytes: u64) {
        if let Some(exchange) = self.exchanges.get_mut(&id) {
            (exchange.following, exchange.paused) = (None, Some(bytes));
        }
        if self.me.role.is_vehicle() || self.exchanges.get(&id).is_some_and(|it| it.is_on_route) {
            self.transit.needs.note_stall(self.cx.now);
        }
        self.send(id, SyncMessage::Unfollow);
        self.refuse_carry();
    }

    pub(super) fn start_feeding(&mut self, id: LinkId, follow: Follow) -> Result<(), Fault> {
        let exchange = self.exchanges.get_mut(&id).ok_or(Fault::OutOfTurn)?;
        let mut sent = follow.vector.or_else(|| exchange.shared.vector.clone()).ok_or(Fault::OutOfTurn)?;
        exchange.has_holes = follow.log_holes;
        exchange.annexes.start(follow.cores)?;
        // Among few shelters, the peer may be a write's third holder, which a core does not make it. So nothing goes as a core first.
        if exchange.ration.is_in_force() && !self.membership.has_few_shelters() {
            exchange.annexes.weigh_backlog(&self.log, &sent);
        }
        exchange.deltas.take_terms(&follow.deltas);
        if exchange.bond == Bond::Camp && exchange.feeding.is_none() {
            // While it was not following, it declined bodies for want of their summaries.
            exchange.loading.start_afresh();
        }
        self.exchanges.note_confirmed(&mut self.hub, id, &sent)?;
        self.past.suspect_past(&mut self.cx, self.me.role, &self.log, &self.links, id, &sent);
        if let Some(shelter) = self.links.peer(id).filter(|peer| peer.role == Role::Shelter).map(|peer| peer.device) {
            let forgotten = neighbours::forgotten_by(&*self.cx.disk, shelter, &sent);
            if !forgotten.is_empty() {
                self.send(id, SyncMessage::Forgotten(forgotten));
            }
            if self.exchanges.is_thin(id) {
                let budget = self.budget();
                neighbours::note_had(&mut *self.cx.disk, budget, shelter, &sent);
            }
        }
        let takes_drafts = self.districts.is_divided() && self.hub.is_keeper(id);
        if follow.lean && self.exchanges[&id].bond == Bond::Camp && !takes_drafts {
            self.cx.timers.set(Timer::Seal, self.cx.now + LEAN_SEAL);
        }
        if let Some(bytes) = follow.at_most {
            self.sheltered.find(&self.gossip, &self.membership, &self.log);
            let lacks = |end: Position| !self.log.cuts().is_within(&sent, end);
            let end = self.log.prefix(
                bytes,
                |item| lacks(item.span.end()),
                |item| {
                    // Where there is no laptop, a keeper may become the hub, and have to pass those bodies on.
                    let is_needed = self.me.role == Role::Handheld && self.body_store.has_any_of(item.span);
                    self.log.floor().has(item.span)
                        || (self.sheltered.has(item.span) && !is_needed)
                        || self.gossip.is_safe_elsewhere(&self.membership, item.span, Role::Handheld)
                },
            );
            // What is under the floor and still here sank with something else, and may be safe nowhere.
            let skipped = self.log.items_from(0).filter(|&(at, item)| at < end || self.log.floor().has(item.span));
            let skipped = skipped.map(|(_, item)| item.span).filter(|&span| lacks(span.end()));
            let (safe, mut holes): (Vec<_>, Vec<_>) = skipped.partition(|&span| {
                self.sheltered.has(span) || self.gossip.is_safe_elsewhere(&self.membership, span, Role::Handheld)
            });
            holes.extend(self.log_holes.spans().filter(|&hole| !sent.has(hole)));
            let is_gone = |(stream, last)| {
                let span = Span { stream, first: sent.get(stream) + 1, last };
                lacks(span.end()) && !self.log.has_summaries(span)
            };
            let must_skip = self.log.floor().beyond(&sent).iter().any(is_gone);
            // Skipping costs the peer its index, so it is not done for nothing. Only its keepers have reason
            // to take on a device's holes, so that they can hold its camp's writes.
            let is_due =
                if holes.is_empty() { must_skip || !safe.is_empty() } else { must_skip && self.hub.is_keeper(id) };
            if is_due {
                let base = self.log.base_before(&*self.cx.disk, end);
                sent.merge(&base.vector);
                self.exchanges.entry(id).and_modify(|exchange| exchange.has_holes |= !holes.is_empty());
                let trailer = base.trailer();
                self.send(id, SyncMessage::Base(Box::new(base), holes, trailer));
            } else if must_skip && self.exchanges[&id].is_with_a_walker() {
                // The peer can neither follow this log nor skip, and may have no other source.
                self.transit.needs.note_stall(self.cx.now);
            }
        }
        let is_first = self.exchanges[&id].feeding.is_none();
        if let Some(peer) = self.links.peer(id).filter(|_| is_first)
            && let Some(tips) = forks::Tips::next(
                &self.cx,
                &self.me,
                (&self.log, &self.membership),
                peer,
                &self.exchanges[&id].confirmed,
            )
        {
            self.exchanges.entry(id).and_modify(|exchange| exchange.has_tips_left = tips.is_full());
            self.send(id, SyncMessage::Tips(tips));
        }
        if let Some((peer, exchange)) = self.links.peer(id).zip(self.exchanges.get_mut(&id))
            && is_first
            && self.me.role.is_vehicle()
        {
            exchange.camps_news = CampsNews::of(peer, &exchange.confirmed, &self.log, &self.membership);
        }
        let overtakers = if is_first {
            self.sealed_writes().find_overtakers(self.links.peer(id), &self.exchanges[&id], &sent)
        } else {
            Default::default()
        };
        if let Some(exchange) = self.exchanges.get_mut(&id) {
            exchange.overtakers = overtakers;
            let takes_segments_only = exchange.bond != Bond::Camp || exchange.is_on_route;
            exchange.awaits_seal |= is_first && takes_segments_only && self.sealer.keeps_a_contact_waiting();
            // A lean peer is full and may refuse the news, and with it all that follows.
            let takes_news_first = is_first && exchange.bond != Bond::Camp && !follow.lean;
            exchange.feeding = Some(Feeding {
                sent,
                again: follow.again,
                head_start: if takes_news_first { NEWS_FIRST_BYTES } else { 0 },
                wound_back_from: None,
                from: 0,
                idle_at: None,
                lean: follow.lean,
                drafts: Drafts::default(),
                partial: follow.partial,
            });
        }
        Ok(())
    }

    /// What a contact is sent first depends on what is sealed. So it is sent nothing until then, and is planned again.
    pub(super) fn is_awaiting_seal(&mut self, id: LinkId) -> bool {
        let Some(exchange) = self.exchanges.get(&id).filter(|exchange| exchange.awaits_seal) else { return false };
        if self.sealer.keeps_a_contact_waiting() {
            return true;
        }
        let sent = exchange.feeding.as_ref().map(|feeding| feeding.sent.clone());
        let overtakers =
            sent.as_ref().map(|sent| self.sealed_writes().find_overtakers(self.links.peer(id), exchange, sent));
        let Some(exchange) = self.exchanges.get_mut(&id) else { return false };
        (exchange.awaits_seal, exchange.overtakers) = (false, overtakers.unwrap_or_default());
        if let Some(sent) = sent.filter(|_| exchange.ration.is_in_force() && !self.membership.has_few_shelters()) {
            exchange.annexes.weigh_backlog(&self.log, &sent);
        }
        false
    }

    /// Tells a peer what has reached the disk. A hub need not, unless its keeper has brought something: the keeper
    /// must then learn when the hub has that, or has had its past from elsewhere.
    pub(super) fn confirm(&mut self, id: LinkId) {
        let Some(exchange) = self.exchanges.get_mut(&id) else { return };
        let is_hub = exchange.bond == Bond::Camp && self.links.upstream != Some(id);
        let is_paced = exchange.is_paced();
        let is_due = |it: &&mut Following| it.version != self.log.version() && !(is_hub && it.told.covers(&it.brought));
        if let Some(following) = exchange.following.as_mut().filter(is_due) {
            let mut grown = self.log.vector().beyond(&following.told);
            if is_paced {
                // A message for each of the camp's writes would cost more than their summaries.
                grown.retain(|stream, n| !self.log.is_loose(Position { stream, n }));
            }
            following.told.merge(&grown);
            following.version = self.log.version();
            if !grown.is_empty() {
                self.send(id, SyncMessage::Have(grown));
            }
        }
    }

    pub(super) fn next_summaries(&mut self, id: LinkId) -> Option<Message> {
        let (peer, voucher) = (self.links.peer(id)?, voucher!(self));
        let exchange = self.exchanges.get_mut(&id)?;
        if let Some(relaying) = exchange.relaying.as_mut().filter(|it| it.is_early) {
            // The peer asks afresh once it has had its own news.
            if exchange.drained {
                relaying.stop();
            } else if let relayed @ Some(_) =
                self.exchanges.next_relayed(&*self.cx.disk, (&self.log, &self.transit), voucher, (id, peer))
            {
                return relayed;
            }
        }
        let Some(offset) = self.exchanges.next_item(&self.log, id) else {
            let exchange = self.exchanges.get_mut(&id)?;
            let batched = exchange.next_in_batch(&self.log, &self.batch);
            let span = batched.map(|(span, _)| span).or_else(|| exchange.next_in_transit(&self.transit))?;
            let feeding = exchange.feeding.as_mut()?;
            feeding.sent.raise(span.stream, span.last);
            // It may be what some of the log was waiting for.
            feeding.idle_at = None;
            let resume_at = feeding.resume_at(span);
            let bytes =
                batched.map(|(_, bytes)| bytes.to_vec()).or_else(|| self.transit.segment(&*self.cx.disk, span))?;
            let bytes = exchange.for_peer(voucher, peer, None, bytes);
            return self.exchanges.start_segment((&self.log.checks, &self.cx.workers), id, (span, bytes), resume_at);
        };
        let offset = self.exchanges[&id].overtaking_core(&self.log, offset).unwrap_or(offset);
        let (_, item) = self.log.items_from(offset).next()?;
        let (span, key) = (item.span, offset.to_be_bytes());
        let feeding = self.exchanges.get_mut(&id)?.feeding.as_mut()?;
        feeding.sent.raise(span.stream, span.last);
        feeding.head_start = feeding.head_start.saturating_sub(item.bytes.into());
        if !item.sealed && feeding.lean {
            let (span, bytes) = drafts::draft(&*self.cx.disk, &self.log, offset)?;
            feeding.sent.raise(span.stream, span.last);
            return self.exchanges.start_segment((&self.log.checks, &self.cx.workers), id, (span, bytes), None);
        } else if !item.sealed {
            let mut entry: Box<Entry> = crate::storage::rows::Rows::load(&*self.cx.disk, Table::Loose, &key)?;
            if self.hub.take_relayed(id, entry.write.update.id) || self.hub.is_in_outbox_of(id, &entry) {
                entry.write.body = None;
            }
            return Some(SyncMessage::Entry(entry).into());
        }
        let is_whole = !item.is_core() && self.exchanges[&id].sends_whole(Some((offset, span)));
        let rows = self.pasts.within(span).filter(|_| is_whole);
        let rows: Vec<_> = rows.filter_map(|row| Some((row, self.needs_pasts(id, row)?))).collect();
        let (exchange, stored) = (self.exchanges.get_mut(&id)?, self.cx.disk.get(Table::Segments, &key)?);
        let resume_at = exchange.feeding.as_ref()?.resume_at(span);
        let has_begun_whole = resume_at.is_some_and(|prefix| prefix.length > 0 && prefix.begins(&stored));
        // A peer that may be left with the only copy needs the segment whole at once.
        let may_wait = is_whole
            && !has_begun_whole
            && exchange.sends_cores_first()
            && rows.iter().all(|it| it.1 == Need::AfterBodies);
        let core = may_wait.then(|| voucher.make_core(exchange.scope.home_of(Some((offset, span))), &stored)).flatten();
        if core.is_some() || peer.district.is_some_and(|theirs| self.log.is_core_of(theirs, span.end())) {
            exchange.annexes.note_core(span);
        } else if is_whole
            && exchange.bond == Bond::Far
            && exchange.feeding.as_ref().is_some_and(|feeding| !feeding.lean)
        {
            exchange.loading.unasked.note_segment(span);
        }
        // Bundles go abroad only after their summaries, so these have been passed over, and may have no other way out.
        let cannot_wait = !self.hub.exported.has(span)
            || self.districts.own().is_none()
            || self.districts.needs_neighbours(self.cx.now);
        if !is_whole && cannot_wait && self.body_store.has_any_of(span) {
            exchange.loading.weigh_again();
        }
        for (row, need) in rows {
            match need {
                Need::AfterSegments => exchange.pasts_due.push_back(row),
                Need::AfterBodies => exchange.pasts_spare.push_back(row),
            }
        }
        let bytes = core.unwrap_or_else(|| exchange.for_peer(voucher, peer, Some((offset, span)), stored));
        self.exchanges.start_segment((&self.log.checks, &self.cx.workers), id, (span, bytes), resume_at)
    }

    /// Whether an item from this peer should go into the log. `bytes` is all that it may take on disk, if it is to be kept.
    fn wants_item(
        &mut self,
        id: LinkId,
        span: Span,
        needs: &VersionVector,
        bytes: Option<u64>,
        whole: bool,
    ) -> Result<bool, Fault> {
        self.exchanges.note_confirmed(&mut self.hub, id, &[(span.stream, span.last)].into_iter().collect())?;
        if self.log.vector().has(span) || self.exchanges[&id].following.is_none() {
            return Ok(false);
        }
        // What is already on its way when a device follows again may come too soon. It will be sent again.
        if !self.log.admits(span, needs) {
            return Ok(false);
        }
        let Some(bytes) = bytes else { return Ok(true) };
        let fits =
            if whole { self.make_room_for(Use::Carry, bytes) } else { self.make_room_for(Use::Summaries, bytes) };
        if !fits && whole {
            // What members are shown must still reach three disks, if only as summaries.
            self.refuse_carry();
            self.review_following(id);
        } else if !fits {
            self.pause(id, bytes);
        }
        Ok(fits)
    }

    pub(super) fn take_entry(&mut self, id: LinkId, entry: &mut Entry) -> Result<(), Fault> {
        // A keeper is not sent back the body of its own write, or of one that it was passed.
        if entry.write.lacks_its_body() {
            let (disk, write) = (&*self.cx.disk, entry.write.update.id);
            entry.write.body = self.outbox.body(disk, write).or_else(|| self.waiting.load(disk, write)?.write.body);
        }
        entry.verify(&self.membership)?;
        if self.wants_item(id, entry.position.into(), &entry.needs, Some(entry.write.bytes()), true)? {
            self.append(entry)?;
        }
        Ok(())
    }

    /// Returns whether it brought anything.
    pub(super) fn take_segment(&mut self, id: LinkId, segment: &Segment, bytes: &[u8]) -> Result<bool, Fault> {
        if self.log.vector().has(segment.span) {
            let is_needless = segment.is_core() && self.log.has_summaries(segment.span);
            return Ok(!is_needless && !self.has_no_use_for(segment.span) && self.take_again(id, segment, bytes));
        }
        if !segment.is_core() {
            let around = Surroundings { log: &self.log, membership: &self.membership, districts: &self.districts };
            self.stays.note_whole(&mut *self.cx.disk, around, self.links.peer(id), segment.span);
        }
        if let Some(interval) =
            self.exchanges.paced_seal_interval(&self.membership).filter(|_| self.exchanges[&id].batches_segments())
        {
            let Segment { span, needs, .. } = segment;
            self.exchanges.note_confirmed(&mut self.hub, id, &[(span.stream, span.last)].into_iter().collect())?;
            // With no loose entry there is no segment to cut short. A full disk must refuse the segment while the peer listens.
            let may_wait = self.log.loose_spans().next().is_some()
                && (segment.cut.is_empty() || segment.is_core())
                && !self.is_full();
            // A shelter that is catching up shows nothing until the segment is in its log.
            // A mark protects its person from when it arrives, and only the index can tell whom it covers.
            if may_wait
                && !self.waits_after_repair()
                && !self.hints.is_in_a_hurry(self.cx.now, &self.log)
                && !segment.updates.iter().any(|update| self.log.index().bears_on_marks(update))
            {
                self.cx.timers.set(Timer::Seal, self.batch.next_seal(interval));
                if self.exchanges[&id].is_via_headquarters {
                    self.hints.take_names(&*self.cx.disk, &self.log, id, segment);
                }
                return Ok(self.batch.add(&self.log, *span, needs, bytes));
            }
            self.seal_all();
        }
        let mut on_disk = self.log.index().bytes_to_take(segment, bytes);
        if self.keeper && self.is_full() && segment.cut.is_empty() && self.fits(Use::Pasts, on_disk) {
            on_disk = on_disk.saturating_sub(self.waiting.bytes_replaced_by(&*self.cx.disk, segment));
        }
        // What follows a hole cannot be pledged, so it is not worth the last of the room.
        let is_useless = self.log_holes.has_any() && self.is_full();
        let firmer = self.links.peer(id).filter(|peer| peer.bond == Bond::Far && peer.role > Role::Handheld);
        let firmer = firmer.map(|peer| peer.device).filter(|_| self.me.role == Role::Handheld);
        let waited = self.backlog.waited(&self.cx, &self.last_segment);
        let passing = firmer.is_some()
            && log_holes::may_pass_over(self.me.role, &self.membership, &self.gossip, waited, segment.span)
            && (is_useless || !self.make_room_for(Use::Summaries, on_disk));
        if passing && log_holes::cache_would_miss(&self.log, &self.cache.cut.vector, segment.span) {
            // The peer would otherwise fill every contact with what follows, and leave no time to refresh the cache.
            if self.exchanges[&id].following.is_some() {
                self.pause(id, on_disk);
            }
            return Ok(false);
        }
        let is_wanted = self.wants_item(id, segment.span, &segment.needs, (!passing).then_some(on_disk), false)?;
        if let Some(source) = firmer.filter(|_| passing || self.exchanges[&id].is_paused()) {
            self.backlog.note_no_room(&mut self.cx, Some(source));
            // What has crossed the radio once need not be fetched again for the peers that wait for it.
            if self.transit.awaits(segment, source, &self.log) {
                let (room, logged) = (self.budget().for_transit(), self.log_holes.sound_vector(&self.log));
                let elsewhere = Elsewhere::new(self.me.device, &self.membership, &self.gossip, logged)
                    .beside(&self.log, &self.sheltered);
                self.transit.put_segment(&mut self.cx, (segment.span, bytes), source, &elsewhere, room);
            }
        }
        if !is_wanted {
            return Ok(false);
        }
        forks::check_continuity(&mut self.cx, &self.log, &self.membership, segment, bytes);
        if passing {
            self.traffic(id).updates += self.pass_over(segment, bytes)?;
            return Ok(true);
        }
        let growth = self.log.add_segment(&mut self.cx, segment, bytes, &self.membership)?;
        self.traffic(id).updates += growth.updates.len() as u64;
        self.last_segment.restart(&mut self.cx);
        self.log_grew(growth);
        self.store_carried(segment);
        self.fetch_requests.review_soon(&mut self.cx);
        Ok(true)
    }

    /// Keeps a segment whose updates the log has had. Returns whether there was room.
    pub(super) fn take_again(&mut self, id: LinkId, segment: &Segment, bytes: &[u8]) -> bool {
        let replaces_a_core = !segment.is_core() && self.log.has_core_at(segment.span.end());
        let is_kept = self.keep_again(segment, bytes);
        if is_kept && replaces_a_core {
            let around = Surroundings { log: &self.log, membership: &self.membership, districts: &self.districts };
            self.stays.note_whole(&mut *self.cx.disk, around, self.links.peer(id), segment.span);
            self.store_carried(segment);
        }
        is_kept
    }

    /// Reads a segment into the index and the members' caches, and never stores it. Returns how many updates were new.
    pub(super) fn pass_over(&mut self, segment: &Segment, bytes: &[u8]) -> Result<u64, Fault> {
        let had_holes = self.log_holes.has_any();
        if !log_holes::may_forget(self.me.role, &self.membership, &self.gossip, &self.sheltered, segment.span) {
            self.log_holes.note_hole(&mut *self.cx.disk, &self.log, segment.span);
        }
        let growth = self.log.add_segment(&mut self.cx, segment, bytes, &self.membership)?;
        let count = growth.updates.len() as u64;
        self.last_segment.restart(&mut self.cx);
        self.log_grew(growth);
        // A cache that was ahead of the log can be given these updates only now.
        self.go_on_replaying(true);
        self.retry_parked(true);
        self.go_on_replaying(true);
        self.log.pass_over_last(&mut self.cx);
        self.refresh_members(true);
        self.refuse_carry();
        if self.log_holes.has_any() && !had_holes {
            // A carrier counts this device as a holder of all that it confirms, until it hears that the log has holes.
            let carriers = self.exchanges.iter().filter(|(_, it)| it.is_on_route && it.following.is_some());
            for carrier in Vec::from_iter(carriers.map(|(&carrier, _)| carrier)) {
                let follow = self.follow(carrier);
                self.send(carrier, SyncMessage::Follow(follow));
            }
        }
        self.fetch_requests.review_soon(&mut self.cx);
        Ok(count)
    }

    pub(super) fn take_base(&mut self, id: LinkId, base: Base, holes: &[Span]) -> Result<(), Fault> {
        let following = self.exchanges.get(&id).and_then(|exchange| exchange.following.as_ref());
        let may_skip = following.is_some_and(|following| following.may_skip);
        let lacked = base.vector.beyond(self.log.vector());
        // The rest of its camp may still stand on the floor that gave way.
        let is_rotten = self.log_reset.has_happened()
            && !log_reset::unsupported(&self.membership, &self.gossip, &lacked).is_empty();
        if may_skip && !lacked.is_empty() && !is_rotten {
            self.exchanges.note_confirmed(&mut self.hub, id, &base.vector)?;
            holes.iter().for_each(|&hole| {
                if !log_holes::may_forget(self.me.role, &self.membership, &self.gossip, &self.sheltered, hole) {
                    self.log_holes.note_hole(&mut *self.cx.disk, &self.log, hole);
                }
            });
            let growth = self.log.skip_to(&mut *self.cx.disk, base);
            self.log_grew(growth);
        }
        Ok(())
    }

    /// Whether a peer that is sent these positions should have their pasts too, and how soon. The first to take a segment out
    /// of a camp may be left with the only copy. Damage to its own disk could then block it.
    pub(crate) fn needs_pasts(&self, peer: LinkId, span: Span) -> Option<Need> {
        let keepers = self.hub.keepers.iter().filter_map(|keeper| self.exchanges.get(keeper));
        let is_first = self.duty.is_sequencing() && !self.hub.exported.has(span);
        let is_scarce = is_first && keepers.filter(|keeper| keeper.confirmed.has(span)).count() < COPIES - 1;
        let need = if self.me.role.is_vehicle() && span.stream.0.device != self.me.device {
            // The camps that a vehicle takes it to may be left with the only copies in their turn.
            let is_next = is_scarce || self.links.peer(peer).is_some_and(|peer| !peer.role.is_vehicle());
            (is_next && !self.pasts.is_spare(span)).then_some(Need::AfterBodies)
        } else if self.links.is_on_foot(self.me.role, peer) || is_scarce {
            Some(Need::AfterSegments)
        } else {
            (is_first && self.membership.camp_of(span.stream.0.device) == self.me.camp).then_some(Need::AfterBodies)
        };
        need.filter(|_| {
            !self.exchanges.is_thin(peer)
                && !write_proofs::has_got_out(&self.sheltered, &self.gossip, &self.membership, span)
        })
    }

    /// They follow a segment.
    pub(super) fn take_pasts(
        &mut self,
        from: LinkId,
        span: Span,
        row: &write_proofs::Row,
        need: Need,
    ) -> Result<(), Fault> {
        write_proofs::check_row(span, row)?;
        if self.log.retains(span) && self.fits(Use::Pasts, encode(row).len() as u64) {
            let is_from_its_camp = self.links.peer(from).is_some_and(|peer| !peer.role.is_vehicle());
            self.pasts.receive(&mut *self.cx.disk, span, row, need == Need::AfterBodies && is_from_its_camp);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Shelter, Truck};
    use floodline_record::{DeviceId, Writer};

    use super::*;
    use crate::testbed::Testbed;
    use crate::version::Stream;

    #[test]
    fn a_peer_that_has_had_very_many_streams_keeps_its_link() {
        let mut bed = Testbed::new(&[Shelter, Truck]);
        let contact = bed.connect(1, 0);
        bed.run(contact, Millis::seconds(1), |_| false);
        let streams =
            (0..200_000).map(|n| (Stream(Writer { device: DeviceId(n % 4000), incarnation: u32::MAX - n }), 1));
        bed.devices[1].send(contact.0[0].1, SyncMessage::Have(streams.collect()));
        let has_come = |devices: &[Replica]| devices[0].exchanges.values().any(|it| it.confirmed.len() == 200_000);
        bed.run(contact, Millis::seconds(30), has_come);
        assert!(has_come(&bed.devices));
    }
}
