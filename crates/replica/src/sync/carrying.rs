//! Carrying writes that cannot be placed yet out of their camp.
//!
//! Such a write is in no segment, so it would stay in the camp, and be lost with it, until its dependencies came. It goes
//! whole instead: to every vehicle, and from a vehicle to a few shelters. Each holder places it once it can, and every
//! further position costs the valley a summary and a body, so it spreads to all shelters only after a long wait.

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::districts::Districts;
use crate::hub::Waiting;
use crate::link::Links;
use crate::link::message::{Bond, Message, SyncMessage};
use crate::log::indexed::IndexedLog;
use crate::storage::eviction::Room;
use crate::sync::Exchanges;
use crate::{LinkId, Millis};

/// The peer's summaries may bring what the writes wait for, so they go first, but for no longer than this.
const SUMMARIES_FIRST: Millis = Millis::seconds(10);
/// Carried writes are compressed together up to about this size. A cut contact wastes the batch that was on its way.
const CARRIED_BATCH_BYTES: u64 = 8 << 10;
/// So that the list is one message.
const MAX_LISTED: usize = 1 << 14;

/// Ids in the form in which they are listed: the first of each run of one writer's, and how many more follow it.
/// A waiting backlog is nearly all runs, since a write waits whenever the one before it does.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct IdRuns(Vec<(UpdateId, u16)>);

impl IdRuns {
    fn of(ids: &[UpdateId]) -> Self {
        debug_assert!(ids.len() <= MAX_LISTED);
        let runs = ids.chunk_by(|one, next| one.writer == next.writer && one.seq.checked_add(1) == Some(next.seq));
        Self(runs.map(|run| (run[0], (run.len() - 1) as u16)).collect())
    }

    /// No honest peer lists more than [`MAX_LISTED`] at once, so the rest are left out.
    fn ids(&self) -> Vec<UpdateId> {
        let run = |&(first, more): &(UpdateId, u16)| {
            (first.seq..=first.seq.saturating_add(more.into())).map(move |seq| UpdateId { seq, ..first })
        };
        self.0.iter().flat_map(run).take(MAX_LISTED).collect()
    }
}

impl Exchanges {
    /// A link between hubs lasts, and its peer may have had no room, or no time for them all.
    pub(crate) fn list_unplaced_afresh(&mut self) {
        self.values_mut().for_each(|exchange| exchange.unplaced_listed = 0);
    }

    pub(super) fn queue_carried(&mut self, waiting: &Waiting, id: LinkId, writes: &IdRuns) {
        let writes = waiting.first_few(writes.ids());
        self.entry(id).and_modify(|exchange| exchange.carried_due.extend(writes));
    }

    pub(super) fn next_carried(&mut self, disk: &dyn Disk, waiting: &mut Waiting, id: LinkId) -> Option<Message> {
        let due = &mut self.get_mut(&id)?.carried_due;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < CARRIED_BATCH_BYTES
            && let Some(write) = due.pop_first()
        {
            if let Some(handed) = waiting.has_unplaced(write).then(|| waiting.load(disk, write)).flatten() {
                waiting.note_delivered(write);
                bytes += handed.write.bytes();
                batch.push(handed);
            }
        }
        (!batch.is_empty()).then(|| Message::from(SyncMessage::Carried(batch)).packed())
    }

    /// Tells a shelter or a vehicle of the waiting writes that it should carry, and has not been told of.
    pub(super) fn list_unplaced(
        &mut self,
        cx: &mut Context,
        role: Role,
        districts: &Districts,
        waiting: &Waiting,
        links: &mut Links,
        id: LinkId,
    ) {
        let (exchange, Some(link)) = (&self[&id], links.get(&id)) else { return };
        let is_time = exchange.has_had_its_chance() || cx.now - link.opened >= SUMMARIES_FIRST;
        let carrier = link.peer.as_ref().map(|peer| peer.role).filter(|&role| role > Role::Handheld);
        let (listed, count) = (exchange.unplaced_listed, waiting.count_taken());
        let Some(carrier) = carrier.filter(|_| exchange.bond == Bond::Far && is_time && listed < count) else { return };
        let delivers = role.is_vehicle() && carrier == Role::Shelter;
        let writes: Vec<_> = waiting.to_be_carried(listed, delivers, districts.is_divided(), cx.elapsed()).collect();
        self.entry(id).and_modify(|exchange| exchange.unplaced_listed = count);
        for part in writes.chunks(MAX_LISTED) {
            links.send(cx, id, SyncMessage::Unplaced(IdRuns::of(part)));
        }
    }
}

pub(super) fn answer_unplaced(
    cx: &mut Context,
    log: &IndexedLog,
    waiting: &mut Waiting,
    room: Room,
    links: &mut Links,
    id: LinkId,
    listed: &IdRuns,
) {
    let mut writes = listed.ids();
    writes.retain(|&write| !log.heads().has(write) && !waiting.has_unplaced(write));
    if !writes.is_empty() && room != Room::Full {
        waiting.turns.expect_copies(writes.len(), cx.now);
        links.send(cx, id, SyncMessage::WillCarry(IdRuns::of(&writes)));
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::{DeviceId, Writer};

    use super::*;

    fn id(device: u32, seq: u32) -> UpdateId {
        UpdateId { writer: Writer { device: DeviceId(device), incarnation: 7 }, seq }
    }

    #[test]
    fn a_list_takes_one_entry_for_each_run_and_comes_back_the_same() {
        let ids = Vec::from_iter((1..=9000).map(|seq| id(1, seq)).chain([id(1, 9002), id(2, 9003), id(2, u32::MAX)]));
        let runs = IdRuns::of(&ids);
        assert_eq!((runs.0.len(), runs.ids()), (4, ids));
    }

    #[test]
    fn a_short_list_cannot_stand_for_more_ids_than_an_honest_one() {
        assert_eq!(IdRuns(vec![(id(1, 1), u16::MAX); 1000]).ids().len(), MAX_LISTED);
        assert_eq!(IdRuns(vec![(id(1, u32::MAX), u16::MAX)]).ids(), [id(1, u32::MAX)]);
    }
}
