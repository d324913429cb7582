//! Which members keep which writes whole, outside their logs: those that wait for a position, and those that were relayed.
//!
//! With this a write crosses each link once, and only its holders are told its position.

use std::collections::BTreeMap;

use floodline_record::UpdateId;

use crate::LinkId;

/// Beyond the writes that wait, about this many copies are remembered. Forgetting one only has its body sent again.
const MAX_SPARE: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Progress {
    Sent,
    OnItsDisk,
}

#[derive(Default)]
pub(super) struct WholeCopies {
    copies: BTreeMap<(UpdateId, LinkId), Progress>,
    /// How many were left after the last pruning.
    pruned_to: usize,
}

impl WholeCopies {
    pub fn note(&mut self, write: UpdateId, member: LinkId, progress: Progress) {
        let known = self.copies.entry((write, member)).or_insert(progress);
        *known = progress.max(*known);
    }

    pub fn has(&self, write: UpdateId, member: LinkId) -> bool {
        self.copies.contains_key(&(write, member))
    }

    /// The members whose copies have got at least that far.
    pub fn members(&self, write: UpdateId, least: Progress) -> impl Iterator<Item = LinkId> {
        let copies = self.copies.range((write, LinkId(0))..=(write, LinkId(u64::MAX)));
        copies.filter(move |&(_, &progress)| progress >= least).map(|(&(_, member), _)| member)
    }

    /// Forgets a copy, and returns whether it was on the member's disk.
    pub fn take(&mut self, write: UpdateId, member: LinkId) -> bool {
        self.copies.remove(&(write, member)) == Some(Progress::OnItsDisk)
    }

    pub fn forget(&mut self, member: LinkId) {
        self.copies.retain(|&(_, holder), _| holder != member);
    }

    /// A write that is sealed before its holder is sent the entry would stay here for good.
    pub fn prune(&mut self, is_waiting: impl Fn(UpdateId) -> bool) {
        self.pruned_to = self.pruned_to.min(self.copies.len());
        if self.copies.len() > 2 * self.pruned_to + MAX_SPARE {
            self.copies.retain(|&(write, _), _| is_waiting(write));
            self.pruned_to = self.copies.len();
        }
    }
}
