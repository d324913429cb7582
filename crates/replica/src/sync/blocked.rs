//! Handing over the writes of segments that no shelter or truck can take, because a position before them is lost.
//!
//! The peer places each like any other write, once it has just what that one depends on. A small device may have no
//! room to place them itself, and nobody could take its stream if it did.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_fleet::Role;
use floodline_record::UpdateId;

use crate::context::Context;
use crate::custody::copies::{Copying, Progress, SummaryCopies};
use crate::hub::{Hub, Waiting};
use crate::link::Links;
use crate::link::message::SyncMessage;
use crate::log::indexed::IndexedLog;
use crate::log::{Handed, Offset, write_proofs};
use crate::sync::Exchanges;
use crate::{LinkId, Replica};

/// So that the list is one message.
const MAX_LISTED: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Unblocking {
    /// The writes that the peer has been told of, each with its segment.
    listed: Option<BTreeMap<UpdateId, Offset>>,
    wanted: BTreeMap<Offset, BTreeSet<UpdateId>>,
    unsealed: VecDeque<Handed>,
    /// The peer has been told of this device's copies of summaries.
    has_listed_summaries: bool,
}

impl Unblocking {
    pub fn has_more(&self) -> bool {
        !self.wanted.is_empty() || !self.unsealed.is_empty()
    }

    pub fn take_progress(&mut self, cx: &mut Context, copies: &mut SummaryCopies, progress: &Progress) {
        let due = copies.hand_over(&mut *cx.disk, progress, cx.now);
        if self.unsealed.is_empty() {
            self.unsealed = due.into();
        }
    }

    pub fn take_want(&mut self, writes: Vec<UpdateId>) {
        for id in writes {
            if let Some(offset) = self.listed.as_mut().and_then(|listed| listed.remove(&id)) {
                self.wanted.entry(offset).or_default().insert(id);
            }
        }
    }
}

impl Exchanges {
    /// A link within a camp lasts, and what the peer lacks may have changed.
    pub(crate) fn list_blocked_afresh(&mut self) {
        let idle = self.values_mut().filter(|exchange| !exchange.unblocking.has_more());
        idle.for_each(|exchange| exchange.unblocking = Unblocking::default());
    }

    /// Whether the peer is a shelter or a truck that gives writes their positions, and follows this log.
    pub(crate) fn feeds_a_firm_hub(&self, hub: &Hub, links: &Links, id: LinkId) -> bool {
        self.follows_lean(id).is_some()
            && !hub.has_member(id)
            && links.peer(id).is_some_and(|peer| peer.role >= Role::Truck)
    }
}

pub(super) fn answer_blocked(
    cx: &mut Context,
    log: &IndexedLog,
    waiting: &Waiting,
    links: &mut Links,
    id: LinkId,
    mut writes: Vec<UpdateId>,
) {
    writes.retain(|&write| !log.heads().has(write) && !waiting.has_unplaced(write));
    if !writes.is_empty() {
        links.send(cx, id, SyncMessage::Lacking(writes));
    }
}

impl Replica {
    /// The peer has been sent all of the log that it can take.
    pub(super) fn list_blocked(&mut self, id: LinkId) {
        if !self.summary_copies.is_empty()
            && self.links.peer(id).is_some_and(|peer| peer.role > Role::Handheld)
            && let Some(exchange) = self.exchanges.get_mut(&id).filter(|it| it.is_drained())
            && !std::mem::replace(&mut exchange.unblocking.has_listed_summaries, true)
        {
            self.send_packed(id, SyncMessage::SummaryCopies(self.summary_copies.ids()));
            if let Some(hub) = self.links.upstream {
                self.send(hub, Copying::WhoIsAbsent(self.summary_copies.writers()));
            }
        }
        let is_due = self.me.role < Role::Truck
            && self.log_reset.is_blocked(self.cx.now)
            && self.exchanges.feeds_a_firm_hub(&self.hub, &self.links, id);
        if !is_due || self.exchanges[&id].scope.is_foreign() || self.exchanges[&id].unblocking.listed.is_some() {
            return;
        }
        let Some(sent) = self.exchanges[&id].feeding.as_ref().map(|feeding| feeding.sent().clone()) else { return };
        self.seal(&self.log.vector().beyond(&sent));
        self.sheltered.find(&self.gossip, &self.membership, &self.log);
        let segments = self.orphans.segments().chain(self.log.items_from(0).map(|(offset, item)| (offset, item.span)));
        let blocked = segments.filter(|&(_, span)| {
            !sent.has(span)
                && self.pasts.within(span).next().is_some()
                && !write_proofs::has_got_out(&self.sheltered, &self.gossip, &self.membership, span)
        });
        let writes = blocked.flat_map(|(offset, _)| {
            write_proofs::segment_at(&*self.cx.disk, offset)
                .into_iter()
                .flat_map(|segment| segment.updates)
                .map(move |update| (update.id, offset))
        });
        let listed: BTreeMap<_, _> = writes.take(MAX_LISTED).collect();
        if !listed.is_empty() {
            self.send(id, SyncMessage::Blocked(listed.keys().copied().collect()));
        }
        self.exchanges.entry(id).and_modify(|exchange| exchange.unblocking.listed = Some(listed));
    }

    pub(super) fn next_blocked(&mut self, id: LinkId) -> Option<Handed> {
        loop {
            let unblocking = &mut self.exchanges.get_mut(&id)?.unblocking;
            if let Some(handed) = unblocking.unsealed.pop_front() {
                return Some(handed);
            }
            let (offset, wanted) = unblocking.wanted.pop_first()?;
            let mut writes = write_proofs::segment_at(&*self.cx.disk, offset)
                .map(|segment| {
                    self.pasts.unseal(&*self.cx.disk, &self.membership, &self.body_store, &self.orphans, segment)
                })
                .unwrap_or_default();
            let is_last_chance = self.log_reset.is_long_blocked(self.cx.now);
            writes.retain(|Handed { write, .. }| {
                wanted.contains(&write.update.id) && (is_last_chance || !write.lacks_its_body())
            });
            self.exchanges.get_mut(&id)?.unblocking.unsealed = writes.into();
        }
    }
}
