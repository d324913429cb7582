//! Getting a fresh write onto three disks when the log does not.
//!
//! A keeper takes the log in order, and may have megabytes to take first. Or the hub has no room to place the write,
//! or its writer has older ones to hand in first. So the hub watches every fresh write. One that falls behind is passed
//! round whole, ahead of all that, to just enough others, who hold it as one that waits.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{DeviceId, UpdateId};

use super::keepers::MUSTER_AFTER;
use crate::custody::{COPIES, Standing};
use crate::fault::Fault;
use crate::holdings::Lot;
use crate::link::message::{Age, Awaited, Bond, Fresh, ToMember, Trade};
use crate::link::{LOCAL, Link, PONG_WITHIN, Shared};
use crate::log::Handed;
use crate::member::FRESH_FOR;
use crate::timers::Timer;
use crate::vector::Place;
use crate::{LinkId, Millis, Replica};

/// What is passed round crosses the radio again when the keepers come to it. So the log is given this long.
const PATIENCE: Millis = Millis::seconds(30);
/// With this much short of copies, it is given less, since there may be no time to lose.
const CROWDED_BYTES: u64 = 128 << 10;
const CROWDED_PATIENCE: Millis = Millis::seconds(10);
/// A write of up to this size goes as if it were this much older. If there is no time for all, the most are saved.
const LIGHT_BYTES: u32 = 8 << 10;
const HEAD_START: Millis = Millis::seconds(10);
/// About this much may be on its way to stand-ins, and as much again be got ready to follow it.
const WINDOW_BYTES: u64 = 64 << 10;
/// A peer that has not answered in this long is not counted on.
const ANSWER_WITHIN: Millis = Millis::seconds(20);
const MAX_WATCHED: usize = 4096;
const MAX_KEPT_BYTES: u64 = 4 << 20;

/// The fresh writes that are not known to be on three disks.
#[derive(Default)]
pub(super) struct Shortfall {
    writes: BTreeMap<UpdateId, Short>,
    /// The same, by when they were made.
    order: BTreeSet<(Millis, UpdateId)>,
    bytes: u64,
    kept_bytes: u64,
    /// What stand-ins have been sent and have not answered for, with when, and its bytes.
    unanswered: BTreeMap<(LinkId, UpdateId), (Millis, u32)>,
}

struct Short {
    write: Fresh,
    writer: LinkId,
    made: Millis,
    /// To this hub or an earlier one. If not, its writer has only mentioned it.
    is_handed_in: bool,
    /// As it was handed in, since sealing drops its signature. Failing that, its writer is asked for it.
    kept: Option<Box<Handed>>,
    asked: Option<Millis>,
    /// The stand-ins that have answered, and whether each took it.
    answers: BTreeMap<DeviceId, bool>,
}

impl Shortfall {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn note_placed(&mut self, id: UpdateId, place: Place) {
        self.writes.entry(id).and_modify(|short| short.write.place = Some(place));
    }

    /// It may take now what it refused.
    pub fn note_room(&mut self, device: DeviceId) {
        self.writes.values_mut().for_each(|short| short.answers.retain(|&other, took| *took || other != device));
    }

    /// A writer that comes back says again which of its writes are fresh.
    pub fn forget(&mut self, link: LinkId) {
        self.unanswered.retain(|&(to, _), _| to != link);
        let its_own = self.writes.iter().filter(|(_, short)| short.writer == link).map(|(&id, _)| id);
        its_own.collect::<Vec<_>>().into_iter().for_each(|id| self.remove(id));
    }

    /// Keeps a write that is watched, if it was asked for or there is memory to spare. The hub's own are on its disk.
    pub fn keep(&mut self, from: LinkId, handed: &Handed) {
        let short = self.writes.get_mut(&handed.write.update.id);
        let Some(short) = short.filter(|short| short.writer == from && short.kept.is_none()) else { return };
        short.is_handed_in = true;
        if short.asked.take().is_some() || (from != LOCAL && self.kept_bytes < MAX_KEPT_BYTES) {
            self.kept_bytes += handed.write.bytes();
            short.kept = Some(Box::new(handed.clone()));
        }
    }

    fn remove(&mut self, id: UpdateId) {
        let Some(short) = self.writes.remove(&id) else { return };
        self.order.remove(&(short.made, id));
        self.bytes -= u64::from(short.write.bytes);
        self.kept_bytes -= short.kept.map_or(0, |handed| handed.write.bytes());
    }

    fn forget_oldest(&mut self, now: Millis) {
        while let Some(&(made, id)) = self.order.first()
            && (now - made >= FRESH_FOR || self.order.len() > MAX_WATCHED)
        {
            self.remove(id);
        }
    }

    /// Reviews are at least this far apart, so that they take little time however many writes are watched.
    fn pause(&self) -> Millis {
        Millis(100 + self.writes.len() as u64 / 8)
    }

    fn silent(&self, now: Millis) -> BTreeSet<LinkId> {
        let overdue = self.unanswered.iter().filter(|(_, (sent, _))| now - *sent >= ANSWER_WITHIN);
        overdue.map(|(&(to, _), _)| to).collect()
    }
}

impl Replica {
    pub(super) fn watch_fresh(&mut self, writer: LinkId, write: Fresh, Age { made, sent }: Age) {
        let Some(member) = self.hub.members.get_mut(&writer) else { return };
        let made = self.cx.now - member.lag.delay(sent, self.cx.now) - (sent - made);
        let shortfall = &mut self.hub.shortfall;
        let short = shortfall.writes.entry(write.id).or_insert_with(|| {
            shortfall.order.insert((made, write.id));
            shortfall.bytes += u64::from(write.bytes);
            let is_handed_in = write.place.is_some();
            Short { write, writer, made, is_handed_in, kept: None, asked: None, answers: BTreeMap::new() }
        });
        let is_asked_for = short.asked.is_some();
        shortfall.forget_oldest(self.cx.now);
        if is_asked_for || self.cx.now - made >= MUSTER_AFTER || self.patience() < PATIENCE {
            self.review_shortfall_soon();
        }
        self.muster_soon();
    }

    /// How long a write is left to the log.
    fn patience(&self) -> Millis {
        match self.hub.shortfall.bytes {
            _ if self.cx.now < self.hub.hushed_until => Millis(0),
            ..CROWDED_BYTES => PATIENCE,
            _ => CROWDED_PATIENCE,
        }
    }

    fn review_shortfall_soon(&mut self) {
        if !self.links.is_empty() {
            self.cx.timers.set(Timer::Shortfall, self.cx.now + self.hub.shortfall.pause());
        }
    }

    /// Passes round the writes that have fallen behind, the oldest first. If there are more than the radio can take at
    /// once, it is kept for them.
    pub(crate) fn review_shortfall(&mut self) {
        let (behind, silent) = (self.fallen_behind(), self.hub.shortfall.silent(self.cx.now));
        if !behind.is_empty() && !silent.is_empty() {
            self.call_the_roll();
            // The roll call leaves out a keeper that has the whole log, but its repeater may have hung since.
            let relayed = silent.iter().copied().filter(|id| self.links.get(id).is_some_and(Link::is_relayed));
            relayed.collect::<Vec<_>>().into_iter().for_each(|id| self.call_on(id));
        }
        let defaulters = self.hub.debts.defaulters(ANSWER_WITHIN, self.cx.now);
        let is_doubted = |short: &Short| short.kept.is_none() && defaulters.contains(&short.write.id.writer.device);
        let shortfall = &self.hub.shortfall;
        let passed = shortfall.unanswered.iter().filter(|((to, _), _)| !silent.contains(to));
        let mut passed: u64 = passed.map(|(_, &(_, bytes))| u64::from(bytes)).sum();
        let is_coming = |short: &&Short| short.asked.is_some_and(|when| self.cx.now - when < ANSWER_WITHIN);
        let coming = shortfall.writes.values().filter(is_coming).filter(|short| !is_doubted(short));
        let mut next_up: u64 = coming.map(|short| u64::from(short.write.bytes)).sum();
        let asked = shortfall.writes.values().filter(|short| short.asked.is_some());
        let mut owing: BTreeSet<_> = asked.map(|short| short.writer).collect();
        let mut is_congested = false;
        for id in behind {
            let short = &self.hub.shortfall.writes[&id];
            let (stand_ins, bytes, writer) = (self.stand_ins(short, &silent), short.write.bytes, short.writer);
            if stand_ins.is_empty() || short.asked.is_some() {
                continue;
            }
            // A writer that does not send what it is asked for is asked for one at a time, and nothing waits for it.
            if is_doubted(short) {
                if owing.insert(writer) {
                    self.send_for(id);
                }
                continue;
            }
            if let Some(handed) = short.kept.as_ref().filter(|_| passed < WINDOW_BYTES).cloned() {
                passed += u64::from(bytes) * stand_ins.len() as u64;
                let write = short.write;
                stand_ins.into_iter().for_each(|to| self.pass_round(to, write, handed.clone()));
                continue;
            }
            if short.kept.is_none() && next_up < WINDOW_BYTES {
                self.send_for(id);
            } else {
                is_congested = true;
            }
            next_up += u64::from(bytes);
            if is_congested && passed.min(next_up) >= WINDOW_BYTES {
                break;
            }
        }
        if is_congested {
            self.hush();
        }
    }

    /// Stops watching the writes that are on three disks, and says which of the rest cannot be left to the log.
    fn fallen_behind(&mut self) -> Vec<UpdateId> {
        self.hub.shortfall.forget_oldest(self.cx.now);
        let done = self.hub.shortfall.writes.iter().filter(|(_, short)| self.has_its_copies(short));
        let done = done.map(|(&id, short)| (id, short.writer, short.answers.values().any(|&took| took)));
        for (id, writer, has_stand_ins) in done.collect::<Vec<_>>() {
            self.hub.shortfall.remove(id);
            // Keepers give any later hub their receipts, but nothing would tell it of these copies.
            if has_stand_ins {
                self.send(writer, ToMember::Copied(id));
            }
        }
        let (Shortfall { writes, order, .. }, patience) = (&self.hub.shortfall, self.patience());
        let overdue = order.iter().take_while(|&&(made, _)| self.cx.now - made >= patience);
        let mut behind: Vec<_> = overdue.map(|&(_, id)| id).collect();
        // Any later one is left to the next muster.
        let next = order.iter().nth(behind.len()).map(|&(made, _)| made + patience);
        if let Some(due) = next.filter(|&due| due < self.cx.now + MUSTER_AFTER) {
            self.cx.timers.set(Timer::Shortfall, due.max(self.cx.now + self.hub.shortfall.pause()));
        }
        behind.sort_by_key(|id| match &writes[id] {
            short if short.write.bytes <= LIGHT_BYTES => short.made,
            short => short.made + HEAD_START,
        });
        behind
    }

    fn send_for(&mut self, id: UpdateId) {
        let Some(short) = self.hub.shortfall.writes.get_mut(&id) else { return };
        short.asked = Some(self.cx.now);
        self.hub.debts.note_asked(short.write, self.cx.now);
        let (writer, ask) = (short.writer, if short.is_handed_in { ToMember::Short(id) } else { ToMember::Hurry(id) });
        self.send(writer, ask);
    }

    fn pass_round(&mut self, to: LinkId, write: Fresh, handed: Box<Handed>) {
        self.hub.shortfall.unanswered.insert((to, write.id), (self.cx.now, write.bytes));
        // It needs the notices and the write's place, to know when it may let go.
        self.start_exchange(to, Shared::default());
        self.send_packed(to, Trade::Hold(handed));
        let Some(member) = self.hub.members.get_mut(&to) else { return };
        member.laden = true;
        let Fresh { id, lane, place: Some(place), .. } = write else { return };
        self.send(to, ToMember::Taken(id, Some(place)));
        if !self.hold.held().covers(Lot { lane, span: place.into() }) {
            // An earlier hub placed it. If that one and the writer are lost, this hub must ask for the stand-in's copy.
            self.hub.ledger.expect(to, Awaited { id, place, lane, standing: Standing::Lasting });
            self.cx.timers.set(Timer::Roundup, self.cx.now + FRESH_FOR);
        }
    }

    pub(super) fn take_again(&mut self, from: LinkId, handed: &Handed) -> Result<(), Fault> {
        // A false one would make the others drop this hub.
        handed.write.verify(&self.roll)?;
        self.hub.shortfall.keep(from, handed);
        self.hub.debts.note_sent(Fresh::of(&handed.write, None), self.cx.now);
        self.review_shortfall_soon();
        Ok(())
    }

    /// A stand-in's part.
    pub(crate) fn stand_in(&mut self, from: LinkId, handed: Handed) -> Result<(), Fault> {
        let id = handed.write.update.id;
        self.take_handed(from, handed).map(|took| self.send(from, Trade::Held(id, took)))
    }

    pub(crate) fn note_held(&mut self, from: LinkId, id: UpdateId, took: bool) {
        let Some(device) = self.peer(from).map(|peer| peer.device) else { return };
        if self.hub.shortfall.unanswered.remove(&(from, id)).is_some() {
            self.hub.shortfall.writes.entry(id).and_modify(|short| _ = short.answers.insert(device, took));
            self.review_shortfall_soon();
            if let Some(member) = self.hub.members.get_mut(&from).filter(|_| took) {
                // Those that were sealed before it came to them would stay for good.
                if member.stood_in.len() >= MAX_WATCHED {
                    member.stood_in.clear();
                }
                member.stood_in.insert(id);
            }
        }
    }

    /// A peer that has placed a write has a copy, and need not be passed another.
    pub(crate) fn note_placed_by(&mut self, from: LinkId, id: UpdateId) {
        if let Some(device) = self.peer(from).map(|peer| peer.device) {
            self.hub.shortfall.writes.entry(id).and_modify(|short| _ = short.answers.insert(device, true));
        }
    }

    /// A vehicle that has stayed does not say how full it is, but asks for offers afresh when it has made room.
    pub(crate) fn note_room_at(&mut self, from: LinkId) {
        let vehicle = self.peer(from).filter(|peer| peer.role.is_vehicle() && !self.hub.shortfall.is_empty());
        if let Some(device) = vehicle.map(|peer| peer.device) {
            self.hub.shortfall.note_room(device);
            self.review_shortfall_soon();
        }
    }

    /// Who should be passed it now: members, or failing those, a hub or a vehicle that has stayed.
    fn stand_ins(&self, short: &Short, silent: &BTreeSet<LinkId>) -> Vec<LinkId> {
        let (hub, holders) = (&self.hub, self.known_holders(short));
        let mut members: Vec<_> = hub.neighbours().filter(|(_, member)| !member.is_full()).collect();
        // A keeper that has stalled may be gone, or may only be unable to follow this log.
        members.sort_by_key(|&(id, it)| {
            let is_absent = self.roll.is_lost(it.device) || self.is_silent(id, PONG_WITHIN);
            (is_absent, hub.muster.stalled.contains(&id), !hub.is_keeper(id), !it.laden, it.room)
        });
        let has_stayed = |id| self.links.get(id).is_some_and(|link| self.cx.now - link.opened >= PATIENCE);
        let others = self.exchanges.iter().filter(|&(id, other)| other.bond == Bond::Far && has_stayed(id));
        let links = members.into_iter().map(|(id, _)| id).chain(others.map(|(&id, _)| id));
        let is_new = |device| !holders.contains(&device) && !short.answers.contains_key(&device);
        let able = links
            .filter(|&id| self.has_compared_rolls(id))
            .filter(|id| !silent.contains(id) && self.peer(*id).is_some_and(|peer| is_new(peer.device)));
        let (coming, mut rest): (Vec<_>, Vec<_>) =
            able.partition(|&id| hub.shortfall.unanswered.contains_key(&(id, short.write.id)));
        rest.truncate(COPIES.saturating_sub(holders.len() + coming.len()));
        rest
    }

    /// A peer may have placed one of this hub's own writes and found holders for it, of which only the outbox knows.
    fn has_its_copies(&self, short: &Short) -> bool {
        let is_custodied = || self.outbox.get(short.write.id).is_none_or(|own| own.standing() > Standing::Saved);
        (short.writer == LOCAL && is_custodied()) || self.known_holders(short).len() >= COPIES
    }

    fn known_holders(&self, short: &Short) -> BTreeSet<DeviceId> {
        let Fresh { id, lane, place, has_body, .. } = short.write;
        let lot = place.map(|place| Lot { lane, span: place.into() });
        let is_here = self.waiting.has_unplaced(id) || lot.is_some_and(|lot| self.hold.held().covers(lot));
        let members = lot.into_iter().flat_map(|lot| self.members_holding(lot));
        let carriers = place.into_iter().flat_map(|place| self.hold.handed_to(lane, place));
        let by_summary = self.keepers_past(place.filter(|_| !has_body));
        let stand_ins = short.answers.iter().filter(|(_, took)| **took).map(|(&device, _)| device);
        members
            .chain(carriers)
            .chain(by_summary)
            .chain(stand_ins)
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
