//! Making a write: signed, on this device's disk, and on its way to the hub.

use floodline_api::{Create, Edit, Refusal, Written};
use floodline_record::{About, BadWrite, Draft, Record, RecordId, Target, UpdateId};

use crate::Replica;
use crate::link::message::ToHub;
use crate::log::{Handed, Write};
use crate::member::{Grip, Pocket, Retries};

impl Replica {
    pub(super) fn create(&mut self, Create { kind, about, fields, key }: Create) -> Result<Written, Refusal> {
        let about = about.map(|record| {
            self.keep_last_copy(record);
            About { record, seen: self.own_copy(record).is_some_and(|copy| copy.origin.is_some()) }
        });
        self.write(Target::Create { kind, about }, Draft { set: fields, ..Draft::default() }, key)
    }

    pub(super) fn edit(
        &mut self,
        record: RecordId,
        Edit { set, unset, add, seen, key }: Edit,
    ) -> Result<Written, Refusal> {
        self.keep_last_copy(record);
        self.write(Target::Edit(record), Draft { set, unset, add, seen }, key)
    }

    /// If the hub went away between a read and the write that follows it, the copy that was shown still serves.
    fn keep_last_copy(&mut self, id: RecordId) {
        if self.has_pocket()
            && self.pocket.grip(id).is_none()
            && let Some((_, copy, _)) = self.clients.last_copy.take_if(|(last, copy, frontier)| {
                *last == id
                    && *frontier == self.pocket.cut.frontier
                    && copy.origin.is_some_and(|origin| origin.about.is_none())
            })
            && self.has_room_to_write(crate::rows::encode(&copy).len() as u64)
        {
            self.keep(id, Grip::Unconfirmed, &copy);
        }
    }

    fn keep(&mut self, id: RecordId, grip: Grip, record: &Record) {
        self.pocket.keep(&mut *self.disk, id, grip, record);
        self.upstream.into_iter().for_each(|hub| self.send(hub, ToHub::Watch(id)));
    }

    fn write(&mut self, target: Target, draft: Draft, key: Option<String>) -> Result<Written, Refusal> {
        if let Some(earlier) = key.as_ref().and_then(|key| Retries::earlier(&*self.disk, key)) {
            return Ok(earlier);
        }
        let id = UpdateId { writer: self.writer, seq: self.outbox.pen.written.get(self.writer) + 1 };
        let current = match target {
            Target::Edit(record) if record.writer == id.writer && record.seq >= id.seq => {
                return Err(Refusal::Invalid(format!("this device never made a record {record}: check the id")));
            }
            Target::Edit(record) => self.own_copy(record).unwrap_or_default(),
            Target::Create { .. } => Record::default(),
        };
        let (update, body) = draft.into_update(id, self.wall, target, &current).map_err(|error| match error {
            BadWrite::TooLarge(_) | BadWrite::TooManyFields(_) => Refusal::TooLarge(error.to_string()),
            _ => Refusal::Invalid(error.to_string()),
        })?;
        let write = Write::sign(&self.enrolment.secret, self.outbox.chain, update, body);
        if !self.has_room_to_write(2 * write.bytes() + 512) {
            self.tally.refused_writes += 1;
            return Err(Refusal::Full);
        }

        let record = write.update.record();
        if self.has_pocket() && self.pocket.grip(record).is_none() {
            self.keep(record, if record == id { Grip::Unconfirmed } else { Grip::Blind }, &Record::default());
        }
        if let Some(body) = write.body.as_ref().filter(|_| self.has_pocket()) {
            Pocket::put_body(&mut *self.disk, record, id, body);
        }
        let written = Written { record, update: id, replaced: write.update.replaces.clone(), retried: false };
        if let Some(key) = key {
            Retries::note(&mut *self.disk, &self.outbox.pen, &key, &written);
        }
        let handed = Handed { write, needs: self.view_frontier().clone(), after: self.outbox.pen.last };
        self.outbox.add(&mut *self.disk, handed);
        self.hand_in();
        Ok(written)
    }
}
