//! Carrying writes that cannot be placed yet out of their camp.
//!
//! Such a write is in no segment, so it would stay in the camp, and be lost with it, until its dependencies came. It goes
//! whole instead: to every vehicle, and from a vehicle to a few shelters. Each holder places it once it can, and every
//! further position costs the valley a summary and a body, so it spreads to all shelters only after a long wait.

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_record::UpdateId;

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
/// So that the list is one message.
const MAX_LISTED: usize = 1 << 14;

impl Exchanges {
    /// A link between hubs lasts, and its peer may have had no room, or no time for them all.
    pub(crate) fn list_unplaced_afresh(&mut self) {
        self.values_mut().for_each(|exchange| exchange.unplaced_listed = 0);
    }

    pub(super) fn queue_carried(&mut self, waiting: &Waiting, id: LinkId, writes: Vec<UpdateId>) {
        let writes = waiting.first_few(writes);
        self.entry(id).and_modify(|exchange| exchange.carried_due.extend(writes));
    }

    pub(super) fn next_carried(&mut self, disk: &dyn Disk, waiting: &mut Waiting, id: LinkId) -> Option<Message> {
        let due = &mut self.get_mut(&id)?.carried_due;
        let mut unplaced = std::iter::from_fn(|| due.pop_first()).filter(|&write| waiting.has_unplaced(write));
        let handed = unplaced.find_map(|write| waiting.load(disk, write))?;
        waiting.note_delivered(handed.write.update.id);
        Some(Message::from(SyncMessage::Carried(Box::new(handed))).packed())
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
            links.send(cx, id, SyncMessage::Unplaced(part.to_vec()));
        }
    }
}

pub(super) fn answer_unplaced(
    cx: &mut Context,
    log: &IndexedLog,
    waiting: &Waiting,
    room: Room,
    links: &mut Links,
    id: LinkId,
    mut writes: Vec<UpdateId>,
) {
    writes.retain(|&write| !log.heads().has(write) && !waiting.has_unplaced(write));
    if !writes.is_empty() && room != Room::Full {
        links.send(cx, id, SyncMessage::WillCarry(writes));
    }
}
