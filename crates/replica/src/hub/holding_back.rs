//! Showing members nothing that their camp's keepers do not have too.

use std::collections::VecDeque;

use floodline_fleet::Role;

use crate::LinkId;
use crate::custody::COPIES;
use crate::hub::Hub;
use crate::link::message::ToMember;
use crate::log::indexed::IndexedLog;
use crate::sync::Exchanges;
use crate::version::{Position, VersionVector};

/// A keeper with a larger backlog has bodies to take, or is some thirty entries behind.
pub(super) const BUSY_BYTES: u64 = 512;

impl Hub {
    /// Whether so many positions wait for the keepers that no more of a backlog should be placed yet. Otherwise the hub
    /// would fill its own members' queues, and drop them for it.
    pub(super) fn is_ahead_of_keepers(&self) -> bool {
        self.holding_back.iter().filter_map(|id| self.members.get(id)).any(|member| {
            member.held_back.len() >= super::MAX_HELD_BACK / 8
                && matches!(member.held_back.back(), Some((_, ToMember::Taken(..))))
        })
    }

    /// Takes the messages that rest only on what is now on enough disks.
    pub(super) fn take_releasable(
        &mut self,
        role: Role,
        log: &IndexedLog,
        exchanges: &Exchanges,
        is_pledged_elsewhere: impl Fn(Position) -> bool,
    ) -> Vec<(LinkId, ToMember)> {
        if self.holding_back.is_empty() {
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
        let mut released = Vec::new();
        self.holding_back.retain(|id| {
            let Some(member) = self.members.get_mut(id) else { return false };
            let safe = member.held_back.iter().take_while(|(frontier, _)| is_safe(frontier)).count();
            let mut kept = VecDeque::new();
            for (frontier, mut message) in member.held_back.drain(..safe) {
                let shows = matches!(message, ToMember::Refresh(_) | ToMember::Answer(..));
                if shows && (!kept.is_empty() || !outlives_hub(&frontier)) {
                    kept.push_back((frontier, message));
                    continue;
                }
                if let ToMember::Refresh(refresh) = &mut message {
                    let sound = witnesses(&frontier).into_iter().filter(|(_, keeper)| !keeper.has_holes);
                    refresh.witnesses.extend(sound.map(|&(device, _)| device));
                    refresh.edits.take_if(|_| refresh.witnesses.len() >= COPIES);
                }
                released.push((*id, message));
            }
            kept.into_iter().rev().for_each(|message| member.held_back.push_front(message));
            !member.held_back.is_empty()
        });
        released
    }
}
