//! Showing members nothing that their camp's keepers do not have too.

use std::collections::VecDeque;

use floodline_fleet::Role;

use crate::camp::sealing::LEAN_SEAL;
use crate::custody::COPIES;
use crate::link::LOCAL;
use crate::link::message::ToMember;
use crate::timers::Timer;
use crate::version::VersionVector;
use crate::{LinkId, Replica};

/// A keeper with a larger backlog has bodies to take, or is some thirty entries behind.
const BUSY_BYTES: u64 = 512;

impl Replica {
    /// Sends a member something that rests on the log as it is now.
    ///
    /// A member keeps no log, and its next write will depend on whatever it is shown. Were that lost with
    /// two devices, the write could never be shown. So it is shown only what is on three disks.
    pub(super) fn tell(&mut self, id: LinkId, message: ToMember) {
        if id == LOCAL {
            self.send(id, message);
        } else if let Some(member) = self.hub.members.get_mut(&id) {
            let is_awaited = matches!(message, ToMember::Answer(_));
            member.held_back.push_back((self.log.frontier().clone(), message));
            self.hub.holding_back.insert(id);
            if is_awaited && self.hub.keepers.iter().any(|&keeper| self.backlog_bytes(keeper) > BUSY_BYTES) {
                // A client is waiting. Loose entries go with their bodies and after older ones, but segments go first.
                self.cx.timers.set(Timer::Seal, self.last_seal + LEAN_SEAL);
            }
        }
    }

    pub(crate) fn release_held_back(&mut self) {
        if self.hub.holding_back.is_empty() {
            return;
        }
        let able = self.hub.neighbours().filter(|&(id, member)| {
            let has_room = !member.is_full() || self.exchanges.follows_lean(id).is_some();
            has_room && member.role != Role::Shelter && !self.hub.health_check.stalled.contains(&id)
        });
        let needed = able.take(COPIES - 1).count();
        let confirmed: Vec<_> = self
            .hub
            .keepers
            .iter()
            .filter_map(|id| Some((self.hub.members.get(id)?.device, self.exchanges.get(id)?)))
            .collect();
        let witnesses = |frontier: &VersionVector| -> Vec<_> {
            confirmed.iter().filter(|(_, keeper)| self.log.peer_meets(&keeper.confirmed, frontier)).collect()
        };
        let is_safe = |frontier: &VersionVector| witnesses(frontier).len() >= needed;
        // Even where no keeper has room, losing one handheld must not leave a cache ahead of every log.
        let outlives_hub = |frontier: &VersionVector| {
            self.me.role != Role::Handheld
                || needed > 0
                || self.log.peer_meets(&self.hub.exported, frontier)
                || !witnesses(frontier).is_empty()
        };
        let mut released = Vec::new();
        self.hub.holding_back.retain(|id| {
            let Some(member) = self.hub.members.get_mut(id) else { return false };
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
            kept.append(&mut member.held_back);
            member.held_back = kept;
            !member.held_back.is_empty()
        });
        released.into_iter().for_each(|(id, message)| self.deliver(id, message));
    }
}
