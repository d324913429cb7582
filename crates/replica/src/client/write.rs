//! Making a write: signed, on this device's disk, and on its way to the hub.

use floodline_api::{Create, Edit, Refusal, Written};
use floodline_record::{About, BadWrite, Draft, Record, RecordId, Target, Update, UpdateId, Writer};
use rand_chacha::rand_core::RngCore;

use super::Seen;
use super::retries::Retries;
use crate::Replica;
use crate::link::message::ToHub;
use crate::log::{Handed, Tie, Write};
use crate::member::{Grip, Outbox, pocket_bytes};
use crate::room::Use;
use crate::rows::encode;
use crate::vector::Vector;

/// A hub cannot use up a device's numbers by claiming that it has written more than this.
const MAX_LEARNT_SEQ: u32 = 1 << 31;

impl Replica {
    pub(super) fn create(&mut self, Create { kind, about, fields, key }: Create) -> Result<Written, Refusal> {
        let about = about.map(|record| {
            let has_it = self.own_copy(record).is_some_and(|copy| copy.origin.is_some());
            About { record, seen: has_it || self.shown.may_have(&*self.disk, record) }
        });
        self.write(Target::Create { kind, about }, Draft { set: fields, ..Draft::default() }, key)
    }

    pub(super) fn edit(
        &mut self,
        record: RecordId,
        Edit { set, unset, add, keep, seen, key }: Edit,
    ) -> Result<Written, Refusal> {
        self.write(Target::Edit(record), Draft { set, unset, add, keep, seen }, key)
    }

    /// The next write's id, and the chain that it goes on from. It is numbered above all that this device is known
    /// to have written. A writer's numbers have no gaps, so learning of writes that a lost disk had takes a new one.
    fn next_write(&mut self) -> (UpdateId, Tie) {
        let (device, Outbox { pen, chain, .. }) = (self.me.device, &self.outbox);
        let highest = self.view_heads().highest(device).min(MAX_LEARNT_SEQ).max(pen.written.highest(device));
        let (writer, chain) = match pen.last.filter(|_| !chain.is_start()) {
            None => (self.writer, Tie::default()),
            Some(last) if last.seq == highest => (last.writer, *chain),
            Some(_) => (Writer { device, incarnation: self.rng.next_u32() }, Tie::default()),
        };
        (UpdateId { writer, seq: highest + 1 }, chain)
    }

    /// A copy that is too old to show again is still what the writer means to change.
    fn copy_to_edit(&mut self, id: RecordId) -> Record {
        let has_no_copy = self.pocket.grip(id).is_none_or(|grip| grip == Grip::Blind);
        let copy = match self.clients.glimpses.take(id).filter(|_| has_no_copy) {
            Some(glimpse) => self.with_own_writes(id, Some(glimpse)),
            None => self.own_copy(id),
        };
        copy.unwrap_or_default()
    }

    /// An edit depends on what it takes the place of, and not on the rest of a copy that may never have been shown.
    fn note_edited(&mut self, update: &Update, copy: &Record) {
        if update.changes.iter().any(|change| change.absorbed != 0) {
            return self.note_record_seen(update.record(), copy);
        }
        self.note_seen(&Vector::default(), Some(update.replaces.iter().copied()));
    }

    fn write(&mut self, target: Target, draft: Draft, key: Option<String>) -> Result<Written, Refusal> {
        if let Some(earlier) = key.as_ref().and_then(|key| Retries::earlier(&*self.disk, key)) {
            return Ok(earlier);
        }
        let (id, chain) = self.next_write();
        let (current, rests_on) = match target {
            Target::Edit(record) if record.writer == id.writer && record.seq >= id.seq => {
                return Err(Refusal::Invalid(format!("this device never made a record {record}: check the id")));
            }
            Target::Edit(record) => (self.copy_to_edit(record), Some(record)),
            Target::Create { about, .. } => {
                self.note_seen(&Vector::default(), Some(about.filter(|it| it.seen).map(|it| it.record)));
                (Record::default(), about.map(|about| about.record))
            }
        };
        let (update, body) = draft.into_update(id, self.wall, target, &current).map_err(|error| match error {
            BadWrite::TooLarge(_) | BadWrite::TooManyFields(_) => Refusal::TooLarge(error.to_string()),
            _ => Refusal::Invalid(error.to_string()),
        })?;
        self.note_edited(&update, &current);
        let write = Write::sign(&self.enrolment.secret, chain, update, body);
        rests_on.into_iter().for_each(|record| self.renew_loan(record));
        self.return_overdue_loans();
        if !self.has_room(Use::OwnWrite, encode(&write).len() as u64 + pocket_bytes(&write.update) + 512) {
            self.tally.refused_writes += 1;
            return Err(Refusal::Full);
        }

        let record = write.update.record();
        rests_on.into_iter().for_each(|record| self.keep_loan(record));
        if self.has_pocket() && self.pocket.grip(record).is_none() {
            let grip = if record == id { Grip::Unconfirmed } else { Grip::Blind };
            self.pocket.keep(&mut *self.disk, record, grip, &Record::default());
            self.tell_hub(ToHub::Watch(record));
        }
        self.note_if_forgotten(record);

        let written = Written { record, update: id, replaced: write.update.replaces.clone(), retried: false };
        if let Some(key) = key {
            Retries::note(&mut *self.disk, &key, &written);
        }
        let witnesses = if self.has_pocket() { self.pocket.cut.witnesses.clone() } else { vec![self.me.device] };
        // It may have written things that only its view remembers.
        let earlier = self.view_heads().of(self.me.device);
        self.note_seen(&Vector::default(), Some(earlier.lasts()));
        let (needs, seen) = (self.view_frontier().clone(), self.replace_seen(Seen::default()));
        let handed = Handed { write, needs, witnesses, seen, after: self.outbox.pen.last };
        self.start_waiting();
        self.outbox.add(&mut *self.disk, handed, self.now);
        self.trim_parity();
        self.hand_in();
        Ok(written)
    }
}
