//! Setting aside the waiting writes that it is [another holder's turn](crate::hub::turns) to place.

use std::collections::BTreeSet;

use floodline_record::{DeviceId, UpdateId};

use super::{Wait, Waiting};
use crate::Millis;
use crate::context::Context;
use crate::custody::COPIES;
use crate::hub::turns::{HeldWrite, Source, turn_of};
use crate::log::{Handed, Log};
use crate::timers::Timer;

impl Waiting {
    pub(in crate::hub) fn note_source(&mut self, id: UpdateId, source: Source, now: Millis) {
        self.turns.note_source(source, now);
        self.writes.change(id, |wait| wait.source = source);
    }

    pub(in crate::hub) fn is_from_its_writer(&self, id: UpdateId) -> bool {
        self.writes.get(id).is_some_and(|wait| wait.source.is_the_writer())
    }

    pub(in crate::hub) fn is_due(&self, id: UpdateId) -> bool {
        self.writes.get(id).is_some_and(|wait| wait.is_due)
    }

    pub(in crate::hub) fn make_due(&mut self, id: UpdateId) {
        self.writes.change(id, |wait| (wait.deferred_until, wait.is_due) = (None, true));
    }

    /// Keeps a write that a member has brought from another camp. It has had its carriers there.
    pub(in crate::hub) fn put_stray(&mut self, cx: &mut Context, handed: Handed, me: DeviceId) {
        let id = handed.write.update.id;
        self.put(&mut *cx.disk, handed, None);
        self.note_stray(cx, id, me);
    }

    pub(in crate::hub) fn note_stray(&mut self, cx: &Context, id: UpdateId, me: DeviceId) {
        self.writes.change(id, |wait| wait.deliveries = Some(COPIES - 1));
        self.defer(id, self.turns.end_of(id, turn_of(me), cx));
    }

    pub(super) fn defer(&mut self, id: UpdateId, until: Millis) {
        self.writes.change(id, |wait| wait.deferred_until = Some(until));
        self.unlocated.insert(id);
        self.has_gained = true;
    }

    /// Whether a write that another device should place may be placed here all the same, as one of a few.
    pub(in crate::hub) fn admits_out_of_turn(&mut self, id: UpdateId, now: Millis) -> bool {
        let others = self.writes.count_unplaced() - usize::from(self.has_unplaced(id));
        self.turns.admits_one_of_few(others, now)
    }

    /// The log has the past of this write. Returns whether it has been deferred, with its writer's other writes, because it is
    /// not this device's turn to place it.
    pub(in crate::hub) fn defer_unless_due(
        &mut self,
        cx: &Context,
        log: &Log,
        me: DeviceId,
        id: UpdateId,
        is_writer_here: bool,
    ) -> bool {
        let Some(&Wait { is_due: false, source, .. }) = self.writes.get(id) else { return false };
        let until =
            self.turns.turn_for(HeldWrite { id, source, is_writer_here, is_shown: log.heads().has(id) }, me, cx);
        if until <= cx.now || self.admits_out_of_turn(id, cx.now) {
            return false;
        }
        let open = self.unplaced_by(id.writer).filter(|(_, wait)| wait.deferred_until.is_none() && !wait.is_due);
        let open = open.map(|(id, _)| id).filter(|&id| !is_writer_here || log.heads().has(id));
        Vec::from_iter(open).into_iter().for_each(|id| self.defer(id, until));
        true
    }

    /// A device has joined this hub, which is now the one to place its writes.
    pub(in crate::hub) fn note_writer_here(&mut self, cx: &mut Context, device: DeviceId) {
        for id in Vec::from_iter(self.unplaced_from(device).map(|(id, _)| id)) {
            self.writes.change(id, |wait| (wait.deferred_until, wait.source) = (None, Source::Member));
            cx.timers.set(Timer::Review, cx.now);
        }
    }

    /// Returns the writes whose deferrals have ended, and then those that have been deferred since the last call.
    pub(in crate::hub) fn end_deferrals(&mut self, now: Millis) -> (BTreeSet<UpdateId>, BTreeSet<UpdateId>) {
        (self.writes.end_deferrals(now), std::mem::take(&mut self.unlocated))
    }
}
