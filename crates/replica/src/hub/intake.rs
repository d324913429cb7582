//! Taking writes in, and giving each its position once what it needs has come.

use std::collections::BTreeSet;

use floodline_disk::Disk;
use floodline_record::UpdateId;

use super::turns::{HeldWrite, Source};
use super::waiting::Wait;
use super::whole_copies::Progress;
use crate::bodies::BodyStore;
use crate::camp::election::Duty;
use crate::client::Seen;
use crate::context::Context;
use crate::custody::Standing;
use crate::custody::copies::Copying;
use crate::custody::holdings::{BodyRange, Lane};
use crate::hub::Hub;
use crate::link::Links;
use crate::link::fault::Fault;
use crate::link::message::{Awaited, Bond, SyncMessage, ToMember};
use crate::log::indexed::IndexedLog;
use crate::log::{Entry, Handed, Segment};
use crate::storage::eviction::Use;
use crate::timers::Timer;
use crate::version::Position;
use crate::{LinkId, Millis, Replica};

/// A hub that has stopped placing a backlog, so that its keepers can catch up, looks again after this long.
const CATCH_UP_WITHIN: Millis = Millis(50);

/// Whether the log has all that a write depends on. No lapse of time makes up for that.
pub(super) fn has_past_of(log: &IndexedLog, id: UpdateId, wait: &Wait) -> bool {
    let (Wait { needs, seen, after, is_first, replaces, .. }, heads) = (wait, log.heads());
    let in_turn = (*is_first || heads.get(id.writer) >= id.seq - 1) && after.is_none_or(|after| heads.has(after));
    in_turn
        && (log.meets(needs) || seen.is_in(log))
        && replaces.iter().all(|&replaced| log.writers().may_have(replaced))
}

fn can_place(duty: &Duty, log: &IndexedLog, id: UpdateId, wait: &Wait) -> bool {
    duty.is_sequencing() && has_past_of(log, id, wait)
}

pub(crate) fn can_place_now(duty: &Duty, log: &IndexedLog, handed: &Handed) -> bool {
    can_place(duty, log, handed.write.update.id, &Wait::of(handed))
}

/// Those of a write's positions in the log's segments that can be found without opening any: its body's, and its repeats.
fn known_positions(disk: &dyn Disk, log: &IndexedLog, id: UpdateId) -> Vec<Position> {
    if !log.heads().has(id) {
        return Vec::new();
    }
    let repeats = log.repeats().filter(|&(_, repeated)| repeated == id).map(|(position, _)| position);
    BodyStore::place_of(disk, id).into_iter().chain(repeats).filter(|&it| log.retains(it.into())).collect()
}

impl Hub {
    /// Ends a writer's request for copies of a write, if it has made one.
    pub(super) fn give_up_copying(&mut self, cx: &mut Context, links: &mut Links, writer: LinkId, id: UpdateId) {
        if self.relay.withdraw(writer, id) {
            links.send(cx, writer, Copying::Done { id, holders: Vec::new(), has_room: false });
        }
    }

    /// There is room again.
    pub(crate) fn invite_refused(&mut self, cx: &mut Context, links: &mut Links) {
        let refused = self.members.iter_mut().filter(|(_, member)| !member.refused.is_empty());
        for (id, writes) in refused.map(|(&id, member)| (id, std::mem::take(&mut member.refused))).collect::<Vec<_>>() {
            links.send(cx, id, ToMember::Resend(writes));
        }
    }
}

impl Replica {
    pub(super) fn take_write(&mut self, from: LinkId, handed: Handed) -> Result<(), Fault> {
        let id = handed.write.update.id;
        if self.hub.members.get(&from).is_none_or(|member| member.device != id.writer.device) {
            return Err(Fault::Forged);
        }
        self.hub.relay.take_whole(from, &handed, self.cx.now);
        self.hub.relay.review_soon(&mut self.cx);
        let has_room = self.take_handed(from, handed).inspect_err(|&fault| {
            if fault == Fault::RepeatedNote {
                // Without an answer, its writer would stop handing in the later ones, which can at least be held back.
                self.links.send(&mut self.cx, from, ToMember::Taken(id, None));
                self.hub.give_up_copying(&mut self.cx, &mut self.links, from, id);
            }
        })?;
        if !has_room
            && let Some(member) = self.hub.members.get_mut(&from).filter(|member| !member.refused.contains(&id))
        {
            member.refused.push(id);
        }
        Ok(())
    }

    /// Its writer may have been revoked since, but what another device had accepted from it is kept.
    pub(crate) fn take_waiting(&mut self, from: LinkId, handed: Handed) -> Result<(), Fault> {
        if self.links.upstream == Some(from) && self.outbox.get(handed.write.update.id).is_some() {
            // A second copy of its own write would only take room that another's third copy needs.
            return Ok(());
        }
        let id = handed.write.update.id;
        self.take_handed(from, handed)?;
        if self.waiting.has_unplaced(id) && self.links.upstream == Some(from) {
            self.send(from, Copying::Held(id, true));
        } else if self.waiting.has_unplaced(id) && from != crate::link::LOCAL && self.hub.has_member(from) {
            self.hub.whole_copies.note(id, from, Progress::OnItsDisk);
        }
        Ok(())
    }

    /// Returns whether there was room.
    pub(crate) fn take_handed(&mut self, from: LinkId, handed: Handed) -> Result<bool, Fault> {
        if from != crate::link::LOCAL {
            handed.write.verify(&self.membership)?;
        }
        let handed = handed.with_signed_past();
        let (id, lane) = (handed.write.update.id, Lane::of(&handed.write.update));
        if let Some(position) = self.log.loose_position(id) {
            self.report_placed(Some(from), id, lane, position);
            return Ok(true);
        }
        let known = self.waiting.has_unplaced(id);
        // Receipts from another district take days. A writer that got a new position at each pass might never hear of any.
        let is_passing = self.exchanges.get(&from).is_some_and(|exchange| exchange.bond != Bond::Camp);
        if self.districts.is_divided()
            && is_passing
            && !known
            && !self.log_holes.has_any()
            && let Some(position) = known_positions(&*self.cx.disk, &self.log, id).into_iter().find(|&position| {
                let body_range = BodyRange { lane, span: position.into() };
                self.body_store.held().covers(body_range)
                    || self.gossip.holders_of(&self.membership, body_range).standing() == Standing::Settled
            })
        {
            self.report_placed(Some(from), id, lane, position);
            return Ok(true);
        }
        if !known && !self.make_room_for(Use::Carry, handed.write.bytes()) {
            self.refuse_carry();
            return Ok(false);
        }
        if self.hub.take_if_stray(from, id, &self.membership, self.me.camp) {
            if !known {
                self.waiting.put_stray(&mut self.cx, handed, self.me.device);
            }
            return Ok(true);
        }
        let (writer, peer) = (self.hub.link_to(id.writer.device), self.links.peer(from));
        let source = match peer {
            _ if writer == Some(from) => Source::Member,
            Some(peer) if peer.device == id.writer.device => Source::StuckWriter,
            Some(peer) if self.me.role.is_vehicle() && !peer.role.is_vehicle() => Source::Hub(peer.device),
            _ => Source::Holder,
        };
        let (is_from_writer, is_shown) = (source == Source::Member, self.log.heads().has(id));
        let is_entrusted = self.waiting.turns.take_entrusted(id) || from == crate::link::LOCAL;
        let copy = HeldWrite { id, source, is_writer_here: writer.is_some(), is_shown };
        let is_own_turn = !self.membership.is_divided() || (is_entrusted && !is_shown) || copy.is_to_be_placed_here();
        let is_ready = can_place(&self.duty, &self.log, id, &Wait::of(&handed));
        if is_ready && (is_own_turn || self.waiting.admits_out_of_turn(id, self.cx.now)) {
            self.hub.pass_to_stragglers(&mut self.cx, &self.log, self.duty, &mut self.links, &self.exchanges, &handed);
            self.place(Some(from), handed);
            self.place_waiting();
            return Ok(true);
        }
        if is_ready {
            // The review defers it.
            self.cx.timers.set(Timer::Review, self.cx.now);
        }
        if !known || (is_from_writer && self.waiting.is_carried(id)) {
            self.waiting.put(&mut *self.cx.disk, handed, None);
            self.waiting.note_source(id, source, self.cx.now);
            self.hub.whole_copies.prune(|write| self.waiting.has_unplaced(write));
            for to in self.hub.holders_of_waiting(
                &self.log,
                self.duty,
                &self.links,
                &self.exchanges,
                self.districts.is_headquarters(),
            ) {
                if to != from {
                    self.exchanges.pass_waiting_to(&self.waiting, to, vec![id]);
                }
            }
        }
        if self.hub.members.contains_key(&from) {
            self.send(from, ToMember::Taken(id, None));
        }
        self.districts.tell_of_held_back_soon(&mut self.cx);
        Ok(true)
    }

    pub(crate) fn place_waiting(&mut self) {
        // The summaries that are still to come may show that another holder has placed a write. Each would also cut short the
        // segment of those that were placed before it came.
        if self.waiting.is_empty() || self.exchanges.expect_summaries(self.cx.now, &self.links) {
            return;
        }
        loop {
            // The rest waits for the next commit.
            if self.placed_from_waiting >= self.budget().movable_bytes() {
                return self.cx.timers.set(Timer::Review, self.cx.now + Millis(1));
            }
            if self.hub.unreleased.is_ahead_of_keepers() {
                return self.cx.timers.set(Timer::Review, self.cx.now + CATCH_UP_WITHIN);
            }
            let ready = self.waiting.first_ready(&self.log, |id, wait| can_place(&self.duty, &self.log, id, wait));
            let Some(id) = ready else { return };
            let is_writer_here = self.hub.link_to(id.writer.device).is_some();
            if self.membership.is_divided()
                && self.waiting.defer_unless_due(&self.cx, &self.log, self.me.device, id, is_writer_here)
            {
                continue;
            }
            let Some(handed) = self.waiting.load(&*self.cx.disk, id) else { return };
            self.placed_from_waiting += handed.write.bytes();
            self.place(None, handed);
        }
    }

    /// A summary from a blocked segment still tells a family that someone was seen, and later writes may depend on it.
    /// It is sealed at once, since a loose entry is always whole. It does not wait either: its holder will bring it again.
    pub(crate) fn place_bare(&mut self, handed: Handed) -> Result<(), Fault> {
        let (id, bytes) = (handed.write.update.id, handed.write.bytes());
        handed.write.verify_summary(&self.membership)?;
        if self.log.heads().has(id)
            || !can_place(&self.duty, &self.log, id, &Wait::of(&handed))
            || !self.make_room_for(Use::Carry, bytes)
        {
            return Ok(());
        }
        let entries = [self.next_entry(handed)];
        let (segment, (_, sealed)) = (Segment::from(&entries[0]), Segment::seal_next(&entries));
        let growth = self.log.add_segment(&mut self.cx, &segment, &sealed, &self.membership);
        self.log_grew(growth.expect("a write that can be placed is next in its writer's order"));
        self.pasts.keep(&mut *self.cx.disk, &entries);
        self.place_waiting();
        Ok(())
    }

    fn next_entry(&mut self, mut handed: Handed) -> Entry {
        if let Some(past) = &mut handed.write.proof.signature.past {
            let previous = || self.log.entry(&*self.cx.disk, self.log.loose_position(handed.after?)?);
            past.choose_name(&self.log, || previous()?.write.proof.signature.past);
        } else if handed.seen.is_long() {
            // It has done its work, and would crowd the other writes' pasts out of their share of each disk.
            let has_needs = self.log.meets(&handed.needs);
            handed.seen = Seen::everything_in(if has_needs { &handed.needs } else { self.log.frontier() });
        }
        let stream = self.stream;
        let position = Position { stream, n: self.log.vector().get(stream) + 1 };
        let mut needs = self.log.frontier().clone();
        needs.retain(|other, _| other != stream);
        let entry = Entry::sign(&self.enrolment.secret, self.hub.chain, position, needs, handed);
        self.hub.chain = entry.head();
        entry
    }

    fn place(&mut self, from: Option<LinkId>, handed: Handed) {
        let (id, lane) = (handed.write.update.id, Lane::of(&handed.write.update));
        // Every writer hands its backlog in again when the hub changes. A write that this hub holds whole keeps its position.
        let is_sound = |position: &Position| {
            self.log.retains((*position).into())
                && self.body_store.held().covers(BodyRange { lane, span: (*position).into() })
                && !self.membership.forked.contains(&position.stream)
        };
        let is_repeat = self.log.heads().has(id) && !self.log_holes.has_any();
        if let Some(position) = is_repeat.then(|| BodyStore::place_of(&*self.cx.disk, id)).flatten().filter(is_sound) {
            self.waiting.remove_duplicate(&mut *self.cx.disk, id);
            return self.report_placed(from, id, lane, position);
        }
        let entry = self.next_entry(handed);
        self.append(&entry).expect("a write that can be placed is next in its writer's order");
        self.report_placed(from, id, lane, entry.position);
    }

    /// Tells the writer, if it is here, and whoever handed the write in.
    pub(crate) fn report_placed(&mut self, from: Option<LinkId>, id: UpdateId, lane: Lane, position: Position) {
        let writer = self.hub.link_to(id.writer.device);
        if let Some(writer) = writer {
            self.hub.relay.note_placed(writer, id, position);
            self.tell(writer, ToMember::Taken(id, Some(position)));
            let teller = (writer != crate::link::LOCAL).then_some(self.me.device);
            self.hub.ledger.expect(writer, Awaited { id, position, lane, standing: Default::default(), teller });
        }
        let waits_afar = |&link: &LinkId| {
            self.links.peer(link).is_some_and(|peer| {
                let brought_it = from == Some(link) && (peer.role.is_vehicle() || peer.bond == Bond::Aside);
                peer.bond != Bond::Camp && (peer.device == id.writer.device || brought_it)
            })
        };
        for peer in self.exchanges.keys().copied().filter(waits_afar).collect::<Vec<_>>() {
            self.send(peer, SyncMessage::Placed(id, position));
        }
        // A keeper is sent the entry, unless it takes segments only. One that has waited may be sealed before that.
        let gets_entry = |link| self.hub.is_keeper(link) && self.exchanges.follows_lean(link) == Some(false);
        let is_told = |&link: &LinkId| self.hub.members.get(&link).is_some_and(|it| it.holds_data) && !gets_entry(link);
        let mut holders = BTreeSet::from_iter(from.filter(is_told));
        holders.extend(self.hub.whole_copies.members(id, Progress::Sent));
        for holder in holders.into_iter().filter(|&link| Some(link) != writer) {
            self.tell(holder, ToMember::Taken(id, Some(position)));
            if from == Some(holder) {
                self.hub
                    .ledger
                    .expect(holder, Awaited { id, position, lane, standing: Standing::Lasting, teller: None });
            }
        }
    }
}
