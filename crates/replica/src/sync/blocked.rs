//! Handing over the writes of segments that no shelter or truck can take, because a position before them is lost.
//!
//! The peer places each like any other write, once it has just what that one depends on. A small device may have no
//! room to place them itself, and nobody could take its stream if it did.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_fleet::Role;
use floodline_record::UpdateId;

use super::SealedWrites;
use crate::LinkId;
use crate::context::Context;
use crate::custody::copies::{Progress, SecondCopies};
use crate::hub::{Hub, Waiting};
use crate::link::Links;
use crate::link::message::SyncMessage;
use crate::log::indexed::IndexedLog;
use crate::log::{Handed, Offset, write_proofs};
use crate::sync::Exchanges;
use crate::version::VersionVector;

/// So that the list is one message.
const MAX_LISTED: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Unblocking {
    /// The writes that the peer has been told of, each with its segment.
    listed: Option<BTreeMap<UpdateId, Offset>>,
    wanted: BTreeMap<Offset, BTreeSet<UpdateId>>,
    unsealed: VecDeque<Handed>,
    /// The peer has been told of this device's second copies.
    has_listed_second_copies: bool,
}

impl Unblocking {
    pub fn has_more(&self) -> bool {
        !self.wanted.is_empty() || !self.unsealed.is_empty()
    }

    pub fn take_progress(&mut self, cx: &mut Context, copies: &mut SecondCopies, progress: &Progress) {
        let due = copies.hand_over(cx, progress);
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

    /// The next write that the peer wants. One that lacks its body goes only if it `is_last_chance`.
    pub(super) fn next(
        &mut self,
        is_last_chance: bool,
        unseal: impl Fn(Offset) -> Option<Vec<Handed>>,
    ) -> Option<Handed> {
        while self.unsealed.is_empty() {
            let (offset, wanted) = self.wanted.pop_first()?;
            self.unsealed = unseal(offset).unwrap_or_default().into();
            self.unsealed.retain(|Handed { write, .. }| {
                wanted.contains(&write.update.id) && (is_last_chance || !write.lacks_its_body())
            });
        }
        self.unsealed.pop_front()
    }

    /// True until the copies of summaries have been listed once.
    pub(super) fn take_summaries_due(&mut self) -> bool {
        !std::mem::replace(&mut self.has_listed_second_copies, true)
    }

    pub(super) fn has_listed(&self) -> bool {
        self.listed.is_some()
    }

    pub(super) fn note_listed(&mut self, listed: BTreeMap<UpdateId, Offset>) {
        self.listed = Some(listed);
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

impl SealedWrites<'_> {
    /// The writes beyond `sent` that may exist nowhere else, each with its segment.
    pub(super) fn blocked(&self, sent: &VersionVector) -> BTreeMap<UpdateId, Offset> {
        let segments = self.orphans.segments().chain(self.log.signed_items().map(|(offset, item)| (offset, item.span)));
        let blocked = segments.filter(|&(_, span)| !sent.has(span) && self.should_hand_over(span));
        let writes = blocked.flat_map(|(offset, _)| {
            write_proofs::segment_at(self.disk, offset)
                .into_iter()
                .flat_map(|segment| segment.updates)
                .map(move |update| (update.id, offset))
        });
        writes.take(MAX_LISTED).collect()
    }
}
