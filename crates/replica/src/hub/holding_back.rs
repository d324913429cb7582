//! Showing members nothing that their camp's keepers do not have too.
//!
//! The log only grows, so messages become safe in the order in which they were queued. One queue serves all members, and a
//! poll that releases nothing looks only at its two ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodline_fleet::Role;

use crate::custody::{COPIES, Receipt};
use crate::hub::Hub;
use crate::link::message::{Evidence, ToMember};
use crate::log::indexed::IndexedLog;
use crate::sync::Exchanges;
use crate::version::{Position, VersionVector};
use crate::{LinkId, Millis};

/// A keeper with a larger backlog has bodies to take, or is some thirty entries behind.
pub(super) const BUSY_BYTES: u64 = 512;
/// No more of a backlog is placed while this many positions wait to be told to one member.
const MAX_UNTOLD_POSITIONS: usize = super::MAX_HELD_BACK / 8;

/// So that merged evidence is well within one message.
const MAX_MERGED_WRITES: usize = 1 << 13;
/// With this many positions waiting for them, the keepers are sent segments, which take half the bytes of loose entries.
const FAR_BEHIND: usize = 1024;
/// Each segment has a signature for every writer in it, so they are sealed for that reason only this often.
pub(super) const SEAL_WHEN_FAR_BEHIND: Millis = Millis::seconds(5);

/// Messages that rest on the log as far as one frontier.
struct Batch {
    frontier: VersionVector,
    messages: Vec<(LinkId, ToMember)>,
}

#[derive(Default)]
struct Count {
    messages: usize,
    positions: usize,
}

#[derive(Default)]
pub(super) struct Unreleased {
    /// Those that wait for the keepers, oldest first.
    batches: VecDeque<Batch>,
    /// Refreshes and answers that no keeper can take, and that wait for a copy outside this phone.
    unshown: VecDeque<Batch>,
    /// No member's is zero.
    counts: BTreeMap<LinkId, Count>,
    /// The members with [`MAX_UNTOLD_POSITIONS`].
    crowded: BTreeSet<LinkId>,
}

/// Takes the first batches, as far as they are ready. The last one's frontier implies all the others.
fn take_ready(batches: &mut VecDeque<Batch>, is_ready: impl Fn(&VersionVector) -> bool) -> Vec<Batch> {
    let count = match batches.back() {
        Some(last) if is_ready(&last.frontier) => batches.len(),
        _ => batches.iter().take_while(|batch| is_ready(&batch.frontier)).count(),
    };
    batches.drain(..count).collect()
}

impl Unreleased {
    pub fn push(&mut self, to: LinkId, frontier: &VersionVector, message: ToMember) {
        let count = self.counts.entry(to).or_default();
        count.messages += 1;
        count.positions += usize::from(matches!(message, ToMember::Taken(..)));
        self.crowded.extend((count.positions >= MAX_UNTOLD_POSITIONS).then_some(to));
        match self.batches.back_mut().filter(|last| last.frontier == *frontier) {
            Some(last) => last.messages.push((to, message)),
            None => self.batches.push_back(Batch { frontier: frontier.clone(), messages: vec![(to, message)] }),
        }
    }

    pub fn count_for(&self, member: LinkId) -> usize {
        self.counts.get(&member).map_or(0, |count| count.messages)
    }

    /// Whether so many positions wait for the keepers that no more of a backlog should be placed yet. Otherwise the hub
    /// would fill its own members' queues, and drop them for it.
    pub fn is_ahead_of_keepers(&self) -> bool {
        !self.crowded.is_empty()
    }

    pub fn are_keepers_far_behind(&self) -> bool {
        self.batches.len() >= FAR_BEHIND
    }

    pub fn forget(&mut self, member: LinkId) {
        self.crowded.remove(&member);
        if self.counts.remove(&member).is_some() {
            for batches in [&mut self.batches, &mut self.unshown] {
                batches.iter_mut().for_each(|batch| batch.messages.retain(|&(to, _)| to != member));
                batches.retain(|batch| !batch.messages.is_empty());
            }
        }
    }

    fn note_released(&mut self, to: LinkId, message: &ToMember) {
        let count = self.counts.get_mut(&to).expect("each queued message is counted");
        count.messages -= 1;
        count.positions -= usize::from(matches!(message, ToMember::Taken(..)));
        if count.positions < MAX_UNTOLD_POSITIONS {
            self.crowded.remove(&to);
        }
        if count.messages == 0 {
            self.counts.remove(&to);
        }
    }
}

impl Hub {
    /// Takes the messages that rest only on what is now on enough disks.
    pub(super) fn take_releasable(
        &mut self,
        role: Role,
        log: &IndexedLog,
        exchanges: &Exchanges,
        is_pledged_elsewhere: impl Fn(Position) -> bool,
    ) -> Vec<(LinkId, ToMember)> {
        if self.unreleased.counts.is_empty() {
            return Vec::new();
        }
        let able = self.neighbours().filter(|&(id, member)| {
            let has_room = !member.is_full() || exchanges.follows_lean(id).is_some();
            has_room && member.role != Role::Shelter && !self.health_check.stalled.contains(&id)
        });
        let needed = able.take(COPIES - 1).count();
        let confirmed: Vec<_> =
            self.keepers.iter().filter_map(|id| Some((self.members.get(id)?.device, exchanges.get(id)?))).collect();
        let witnesses = |frontier: &VersionVector| -> Vec<_> {
            confirmed.iter().filter(|(_, keeper)| log.peer_meets(&keeper.confirmed, frontier)).collect()
        };
        let is_safe = |frontier: &VersionVector| witnesses(frontier).len() >= needed;
        // Even where no keeper has room, losing one handheld must not leave a cache ahead of every log.
        let outlives_hub = |frontier: &VersionVector| {
            role != Role::Handheld
                || needed > 0
                || log.peer_meets(&self.exported, frontier)
                || !witnesses(frontier).is_empty()
                // Where only drives come, no peer ever says what it has.
                || frontier.iter().all(|(stream, n)| is_pledged_elsewhere(Position { stream, n }))
        };
        let Unreleased { batches, unshown, .. } = &mut self.unreleased;
        let safe = take_ready(batches, is_safe);
        let mut ready = match safe.last() {
            Some(last) if outlives_hub(&last.frontier) => Vec::from_iter(unshown.drain(..)),
            _ => take_ready(unshown, |frontier| is_safe(frontier) && outlives_hub(frontier)),
        };
        let may_show = safe.last().is_some_and(|last| outlives_hub(&last.frontier));
        for mut batch in safe {
            if !(may_show || (unshown.is_empty() && outlives_hub(&batch.frontier))) {
                let shows = |(_, it): &mut (_, ToMember)| matches!(it, ToMember::Refresh(_) | ToMember::Answer(_));
                let messages = Vec::from_iter(batch.messages.extract_if(.., shows));
                unshown.extend((!messages.is_empty()).then(|| Batch { frontier: batch.frontier.clone(), messages }));
            }
            ready.push(batch);
        }
        let mut released = Vec::new();
        for Batch { frontier, messages } in ready {
            for (to, mut message) in messages {
                if let ToMember::Refresh(refresh) = &mut message {
                    let sound = witnesses(&frontier).into_iter().filter(|(_, keeper)| !keeper.has_holes);
                    refresh.witnesses.extend(sound.map(|&(device, _)| device));
                    refresh.edits.take_if(|_| refresh.witnesses.len() >= COPIES);
                }
                self.unreleased.note_released(to, &message);
                released.push((to, message));
            }
        }
        merge_evidence(released)
    }
}

/// Leaves each member one piece of evidence, in the place of its last. Each would otherwise repeat the same receipts.
fn merge_evidence(messages: Vec<(LinkId, ToMember)>) -> Vec<(LinkId, ToMember)> {
    let (mut merged, mut places) = (Vec::new(), BTreeMap::new());
    for (to, mut message) in messages {
        if let ToMember::Evidence(later) = &mut message
            && let Some(place) = places.insert(to, merged.len())
            && let Some((_, ToMember::Evidence(earlier))) = &mut merged[place]
            && earlier.writes.len() + later.writes.len() <= MAX_MERGED_WRITES
        {
            later.absorb(std::mem::take(earlier));
            merged[place] = None;
        }
        merged.push(Some((to, message)));
    }
    merged.into_iter().flatten().collect()
}

impl Evidence {
    fn absorb(&mut self, mut earlier: Self) {
        let is_replaced = |old: &Receipt| {
            let mut same_holder = self.receipts.iter().filter(|new| new.holder == old.holder);
            same_holder.any(|new| old.holdings.beyond(&new.holdings).next().is_none())
        };
        earlier.receipts.retain(|old| !is_replaced(old));
        earlier.notices.retain(|old| !self.notices.iter().any(|new| Arc::ptr_eq(old, new)));
        earlier.attestations.retain(|old| !self.attestations.iter().any(|new| Arc::ptr_eq(old, new)));
        earlier.receipts.append(&mut self.receipts);
        earlier.notices.append(&mut self.notices);
        earlier.attestations.append(&mut self.attestations);
        earlier.writes.append(&mut self.writes);
        earlier.writes.sort_unstable();
        earlier.writes.dedup();
        *self = earlier;
    }
}
