//! Getting a fresh write onto three disks when the keepers cannot.
//!
//! A keeper takes the log in order, and may have megabytes of other camps' news to take first. Or the hub has no room
//! to place the write at all. So a write that is getting nowhere is passed round whole, ahead of all that, to be held
//! as one that waits. The hub asks the writer for it, since a sealed write has no signature of its own.

use std::collections::{BTreeSet, VecDeque};

use floodline_record::{DeviceId, UpdateId};

use crate::custody::COPIES;
use crate::fault::Fault;
use crate::holdings::Lot;
use crate::link::Shared;
use crate::link::message::{Bond, Fresh, ToMember, Trade};
use crate::log::Handed;
use crate::member::FRESH_FOR;
use crate::vector::Place;
use crate::{LinkId, Millis, Replica};

/// What is passed round crosses the radio again when the keepers come to it. So they are left alone for this long,
/// and, unless it is light, for as long as they are working through the writes before it.
const PATIENCE: Millis = Millis::seconds(30);
const LIGHT_BYTES: u32 = 8 << 10;
/// About this much is asked for at one muster.
const MAX_ASKED_BYTES: u64 = 128 << 10;
const MAX_WATCHED: usize = 1024;

/// The fresh writes that are not known to be on three disks, in the order in which the hub heard of them.
#[derive(Default)]
pub(super) struct Shortfall(VecDeque<Short>);

struct Short {
    write: Fresh,
    writer: LinkId,
    made: Millis,
    /// When the keepers last got further with it, or with one before it.
    moved: Millis,
    /// How many of them had its summary then.
    summaries: usize,
    /// Its writer has been asked for it, and has not sent it yet.
    is_asked_for: bool,
    passed_to: Vec<DeviceId>,
}

impl Shortfall {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note_placed(&mut self, id: UpdateId, place: Place) {
        if let Some(short) = self.0.iter_mut().rfind(|short| short.write.id == id) {
            short.write.place = Some(place);
        }
    }

    /// It may have had no room for what it was passed.
    pub fn note_full(&mut self, device: DeviceId) {
        self.0.iter_mut().for_each(|short| short.passed_to.retain(|&other| other != device));
    }

    /// A writer that comes back says again which of its writes are fresh.
    pub fn forget(&mut self, writer: LinkId) {
        self.0.retain(|short| short.writer != writer);
    }
}

impl Replica {
    pub(super) fn watch_fresh(&mut self, writer: LinkId, write: Fresh, age: Millis) {
        let (watched, made) = (&mut self.hub.shortfall.0, self.now - age);
        watched
            .retain(|short| self.now - short.made < FRESH_FOR && (short.writer, short.write.id) != (writer, write.id));
        if watched.len() == MAX_WATCHED {
            watched.pop_front();
        }
        let passed_to = Vec::new();
        watched.push_back(Short { write, writer, made, moved: made, summaries: 0, is_asked_for: false, passed_to });
        self.muster_soon();
    }

    /// Asks writers for the writes that are getting nowhere, and that somebody else could hold.
    pub(super) fn review_shortfall(&mut self) {
        let (mut watched, mut is_moving) = (std::mem::take(&mut self.hub.shortfall.0), false);
        watched.retain_mut(|short| {
            let is_done = self.known_holders(&short.write).len() >= COPIES;
            let summaries = self.keepers_past(short.write.place).count();
            let had_summaries = std::mem::replace(&mut short.summaries, summaries);
            is_moving |= is_done || summaries > had_summaries;
            if is_moving && short.write.bytes > LIGHT_BYTES {
                short.moved = self.now;
            }
            !is_done && self.now - short.made < FRESH_FOR
        });
        let is_stuck = |short: &&mut Short| !short.is_asked_for && self.now - short.moved >= PATIENCE;
        let (mut stuck, mut bytes) = (Vec::from_iter(watched.iter_mut().filter(is_stuck)), 0);
        // Light ones first, so that the most are saved. Among those of about one size, the oldest.
        stuck.sort_by_key(|short| short.write.bytes.checked_ilog2());
        for short in stuck {
            if bytes < MAX_ASKED_BYTES && !self.stand_ins(short).is_empty() {
                short.is_asked_for = true;
                bytes += u64::from(short.write.bytes);
                self.send(short.writer, ToMember::Short(short.write.id));
            }
        }
        self.hub.shortfall.0 = watched;
    }

    pub(super) fn pass_round(&mut self, handed: &Handed) -> Result<(), Fault> {
        // A false one would make the others drop this hub.
        handed.write.verify(&self.roll)?;
        let id = handed.write.update.id;
        let Some(at) = self.hub.shortfall.0.iter().position(|short| short.write.id == id && short.is_asked_for) else {
            return Ok(());
        };
        let stand_ins = self.stand_ins(&self.hub.shortfall.0[at]);
        let short = &mut self.hub.shortfall.0[at];
        short.is_asked_for = false;
        short.passed_to.extend(stand_ins.iter().map(|&(_, device)| device));
        let place = short.write.place;
        for (to, _) in stand_ins {
            // It needs the notices and the write's place, to know when it may let go.
            self.start_exchange(to, Shared::default());
            self.hub.members.entry(to).and_modify(|member| member.laden = true);
            self.send(to, Trade::Waiting(Box::new(handed.clone())));
            if place.is_some() {
                self.tell(to, ToMember::Taken(id, place));
            }
        }
        Ok(())
    }

    /// Who should be passed it now: members, or failing those, a hub or a vehicle that could not take it in a slice.
    fn stand_ins(&self, short: &Short) -> Vec<(LinkId, DeviceId)> {
        let (hub, holders) = (&self.hub, self.known_holders(&short.write));
        // A keeper that has stalled may be gone, or may only be unable to follow this log.
        let has_stalled = |id| hub.muster.stalled.contains(&id);
        let mut members: Vec<_> = hub.neighbours().filter(|(_, member)| !member.is_full()).collect();
        members.sort_by_key(|&(id, member)| (has_stalled(id), !hub.is_keeper(id), !member.laden, member.room));
        let others = self.exchanges.iter().filter(|&(id, other)| {
            let has_stayed = self.links.get(id).is_some_and(|link| self.now - link.opened >= PATIENCE);
            other.bond == Bond::Far && has_stayed && short.write.place.is_none_or(|it| !other.confirmed.has(it.into()))
        });
        let links = members.into_iter().map(|(id, _)| id).chain(others.map(|(&id, _)| id));
        let able = links.filter_map(|id| Some((id, self.peer(id)?.device))).filter(|(_, it)| !holders.contains(it));
        let (passed, mut rest): (Vec<_>, Vec<_>) = able.partition(|(_, device)| short.passed_to.contains(device));
        let coming = passed.into_iter().filter(|&(id, _)| !has_stalled(id)).count();
        rest.truncate(COPIES.saturating_sub(holders.len() + coming));
        rest
    }

    fn known_holders(&self, &Fresh { id, lane, place, has_body, .. }: &Fresh) -> BTreeSet<DeviceId> {
        let lot = place.map(|place| Lot { lane, span: place.into() });
        let is_here = self.waiting.has_unplaced(id) || lot.is_some_and(|lot| self.hold.held().covers(lot));
        let members = lot.into_iter().flat_map(|lot| self.members_holding(lot));
        let carriers = place.into_iter().flat_map(|place| self.hold.handed_to(lane, place));
        let by_summary = self.keepers_past(place.filter(|_| !has_body));
        members
            .chain(carriers)
            .chain(by_summary)
            .chain([id.writer.device])
            .chain(is_here.then_some(self.me.device))
            .collect()
    }

    /// The keepers whose logs have got as far as this.
    fn keepers_past(&self, place: Option<Place>) -> impl Iterator<Item = DeviceId> {
        let has_it = move |id: &&LinkId| {
            self.exchanges.get(id).zip(place).is_some_and(|(keeper, place)| keeper.confirmed.has(place.into()))
        };
        self.hub.keepers.iter().filter(has_it).map(|id| self.hub.members[id].device)
    }
}
