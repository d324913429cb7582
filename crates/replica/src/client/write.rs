//! Making a write: signed, on this device's disk, and on its way to the hub.

use floodline_api::{Create, Edit, Refusal, VersionView, Written};
use floodline_record::{
    About, BadWrite, DeviceId, Draft, Record, RecordId, Target, Update, UpdateId, Version, Writer, original_in,
};
use rand_chacha::rand_core::RngCore;

use super::Seen;
use super::counts::Counts;
use super::device_notes::Sight;
use super::retries::{Retries, WriteDigests};
use super::unread::{spared_texts, unread};
use super::view::add_twins;
use crate::Replica;
use crate::context::Context;
use crate::link::message::{Answer, ToHub};
use crate::log::{Handed, PreviousHash, WellFormed};
use crate::member::{Outbox, Pinning, ReleasedSubjects, blind_edits, cache_bytes};
use crate::repair::{AloneSince, name_lost_offsets};
use crate::storage::eviction::Use;
use crate::storage::rows::encode;

/// A hub cannot use up a device's numbers by claiming that it has written more than this.
const MAX_LEARNT_SEQ: u32 = 1 << 31;
/// A signature, and the hash that the write goes on from.
const PROOF_BYTES: usize = 76;

fn first_write_of_new_writer(cx: &mut Context, me: DeviceId, seq: u32) -> (UpdateId, PreviousHash) {
    (UpdateId { writer: Writer { device: me, incarnation: cx.rng.next_u32() }, seq }, PreviousHash::default())
}

impl Replica {
    pub(crate) fn create(
        &mut self,
        Create { kind, about, fields, key }: Create,
        answer: &Answer,
    ) -> Result<Written, Refusal> {
        let about = about.map(|record| {
            let has_it = self.local().own_copy(record).is_some_and(|copy| copy.origin.is_some());
            About { record, seen: has_it || self.history.may_have_shown(&*self.cx.disk, record) }
        });
        self.write(Target::Create { kind, about }, Draft { set: fields, ..Draft::default() }, key, answer)
    }

    pub(crate) fn edit(
        &mut self,
        record: RecordId,
        Edit { set, unset, add, keep, seen, unread, version, key }: Edit,
        answer: &Answer,
    ) -> Result<Written, Refusal> {
        let version = version.map(|VersionView { updates, digest }| Version { updates, digest });
        self.write(
            Target::Edit(record),
            Draft { set, unset, add, keep, seen, spared: unread, version, ..Draft::default() },
            key,
            answer,
        )
    }

    /// The next write's id, and the chain that it goes on from. It is numbered above all that this device is known
    /// to have written. A writer's numbers have no gaps, so learning of writes that a lost disk had takes a new one.
    fn next_write(&mut self) -> (UpdateId, PreviousHash) {
        let (device, Outbox { write_cursor, chain, .. }) = (self.me.device, &self.outbox);
        let highest =
            self.local().heads().highest(device).min(MAX_LEARNT_SEQ).max(write_cursor.written.highest(device));
        let (writer, chain) = match write_cursor.last.filter(|_| !chain.is_start()) {
            None => (self.writer, PreviousHash::default()),
            Some(last) if last.seq == highest => (last.writer, *chain),
            Some(_) => return first_write_of_new_writer(&mut self.cx, self.me.device, highest + 1),
        };
        (UpdateId { writer, seq: highest + 1 }, chain)
    }

    /// A copy that is too old to show again is still what the writer means to change.
    /// Also returns those of `seen` whose values the copy may lack.
    fn copy_to_edit(&mut self, id: RecordId, seen: &[UpdateId]) -> (Record, Vec<UpdateId>) {
        let has_no_copy = self.local().has_no_copy(id);
        if let Some(shown_copy) = self.clients.shown_copies.take(id).filter(|_| has_no_copy) {
            let lacking = if shown_copy.is_whole { Vec::new() } else { seen.to_vec() };
            return (self.local().with_own_writes(id, Some(shown_copy.record)).unwrap_or_default(), lacking);
        }
        let copy = self.local().own_copy(id).unwrap_or_default();
        let lacking = seen.iter().copied().filter(|&by| has_no_copy && !copy.mentions(by)).collect();
        (copy, lacking)
    }

    /// Those of `seen` that are certainly in this device's past. An edit must be applied after all that it replaces,
    /// or replicas would differ, so any other value has to stay beside the new one.
    fn surely_shown(&self, seen: &[UpdateId]) -> Vec<UpdateId> {
        let past = self.history.whole_past(&self.outbox, &self.cache, &self.loss).updates;
        seen.iter().copied().filter(|&id| past.has(id) || self.clients.shown_copies.have_shown(id)).collect()
    }

    /// An edit depends on what it takes the place of, and not on the rest of a copy that may never have been shown.
    fn note_edited(&mut self, update: &Update, copy: &Record) {
        if update.changes.iter().any(|change| change.absorbed != 0) {
            self.recorder().note_version(update.record(), copy);
        } else {
            self.recorder().note_updates(Some(update.replaces.iter().copied()));
        }
        if copy.origin.is_some() && update.changes.iter().any(|it| it.absorbed == 0 && copy.may_have_amounts_for(it)) {
            // A stocktake may have absorbed amounts that cancel out. A ruling on it must be able to tell which.
            self.recorder().note_updates(copy.last_edits().map(|edits| edits.iter().copied()));
            if copy.every_last_edit().is_none() {
                self.recorder().note_version(update.record(), copy);
            }
        }
    }

    /// `answer` is the hub's, about the record that is edited or that a new one is about.
    pub(crate) fn write(
        &mut self,
        target: Target,
        mut draft: Draft,
        key: Option<String>,
        answer: &Answer,
    ) -> Result<Written, Refusal> {
        let key = key.map(|key| (key, WriteDigests::of(target, &draft)));
        if let Some((key, digest)) = &key
            && let Some(earlier) = Retries::recall(&*self.cx.disk, key, *digest)?
            && self.local().still_stands(earlier.update, &draft)?
        {
            return Ok(earlier);
        }
        crate::erasure::check_one_owner(&draft)?;
        let (id, chain) = self.next_write();
        let rests_on = match target {
            Target::Edit(record) => Some(record),
            Target::Create { about, .. } => about.map(|about| about.record),
        };
        if let Some(record) = rests_on {
            if record.writer == id.writer && record.seq >= id.seq {
                return Err(Refusal::Invalid(format!("this device never made a record {record}: check the id")));
            }
            if matches!(answer, Answer::IsAnEdit) || self.local().is_an_edit(record) {
                return Err(Refusal::Invalid(format!("{record} is the id of an edit: give the id of its record")));
            }
        }
        if let Target::Edit(record) = target {
            if self.withholding().may_recount_wrongly(record, &draft) {
                return Err(Refusal::CatchingUp);
            }
            self.stranded().check_no_stranded_amounts(record, &draft)?;
        }
        let current = match target {
            Target::Edit(record) => {
                let has_copy = !self.local().has_no_copy(record) || self.clients.shown_copies.has(record);
                let (mut copy, lacking) = self.copy_to_edit(record, draft.seen.as_deref().unwrap_or_default());
                let counts = Counts::recall(&*self.cx.disk, record).filter(|_| self.local().has_no_copy(record));
                copy.fields.extend(counts.clone().unwrap_or_default());
                if counts.is_some()
                    && draft.version.is_some()
                    && draft.version == Counts::version(&*self.cx.disk, record)
                {
                    // The copy has only a part of the record, and that part is as of the writer's version.
                    draft.version = Some(copy.version);
                }
                // A stocktake must say which amounts it takes the place of, or they would be taken off again.
                let is_stand_in = draft.set.keys().any(|field| original_in(field).is_some());
                if let Some(field) = draft.recounted().find(|&field| draft.set.contains_key(field))
                    && !has_copy
                    && !is_stand_in
                    && (Counts::has_forgotten_amounts(&*self.cx.disk, record)
                        || (counts.is_none()
                            && self.clients.shown_copies.may_have_shown_amounts(record)
                            && self.history.may_have_lost(&*self.cx.disk, record)))
                {
                    return Err(Refusal::Invalid(BadWrite::ForgottenAmounts(field.into()).to_string()));
                }
                // A lost disk may have shown amounts too. The count that is named then stays, for a person to settle.
                let is_forgotten = |field: &str| counts.as_ref().is_none_or(|counts| !counts.contains_key(field));
                let is_unsure =
                    draft.recounted().any(is_forgotten) && self.clients.shown_copies.may_have_shown_amounts(record);
                if !lacking.is_empty() && !is_unsure {
                    draft.seen_elsewhere = self.surely_shown(&lacking);
                }
                let at_hub = if let Answer::Texts(bodies) = answer { &bodies[..] } else { &[] };
                draft.spared = unread!(self).spared_by(record, &copy, &draft, at_hub);
                copy
            }
            Target::Create { about, .. } => {
                let founder = |id| self.local().own_copy(id).and_then(|subject| subject.founder(id)).unwrap_or(id);
                let subject = about.filter(|it| it.seen).map(|it| founder(it.record));
                self.recorder().note_updates(Some(subject));
                Record::default()
            }
        };
        // A modified program can guess a writer's next ids, and claim to replace them. It cannot guess a new writer's.
        let (id, chain) = if current.has_claim_on(id) {
            first_write_of_new_writer(&mut self.cx, self.me.device, id.seq)
        } else {
            (id, chain)
        };
        if let Some(seen) = &mut draft.seen {
            add_twins(&current, seen);
        }
        let target = self.stranded().retarget(target, &mut draft);
        let (sight, leaves, elsewhere) =
            (Sight::of(&draft, &current), draft.spared.clone(), draft.seen_elsewhere.clone());
        let (mut update, body) =
            self.stranded().make_update(draft, id, target, &current).map_err(|error| match error {
                BadWrite::TooLarge(_) | BadWrite::TooManyFields(_) => Refusal::TooLarge(error.to_string()),
                _ => Refusal::Invalid(error.to_string()),
            })?;
        sight.add_notes(&mut update, body.as_ref());
        let (replaced, spared) = (update.replaces.clone(), spared_texts(&update, &current, &elsewhere, leaves));
        // A glimpse of a neighbour's copy may lack fields in which the writers of those notes still have values.
        if !self.local().has_no_copy(update.record()) {
            update.replace_stale_notes(&current);
        }
        crate::extensions::rehearse_write(self.cx.wire, &mut update, body.as_ref());
        let checked = WellFormed::check(update, body, &self.membership).map_err(|fault| {
            tracing::error!("refused a write that other devices would have refused, as if {fault}");
            Refusal::Invalid("other devices would refuse this write, so nothing was written: split it".into())
        })?;
        let (update, body) = (checked.update(), checked.body());
        self.note_edited(update, &current);
        rests_on.into_iter().for_each(|record| self.cache.renew_lease(&mut self.cx, record));
        self.cache.return_overdue_leases(self.budget(), &mut self.cx, self.room, &mut self.links);
        let long_past = if self.history.seen().is_long() { encode(self.history.seen()).len() } else { 0 };
        let owed = self.withholding().past_for_a_write(&self.gossip, update);
        let long_past = long_past + if owed == Seen::default() { 0 } else { encode(&owed).len() };
        let record = update.record();
        // A hub's copy of a record that it has never heard of is exact, and is still no more than this device's edits.
        let is_blind = self.has_cache()
            && record != id
            && (self.local().has_no_copy(record)
                || self.local().own_copy(record).is_none_or(|copy| copy.origin.is_none()));
        let listing = if is_blind { encode(update).len() } else { 0 };
        let bytes =
            (encode(&(update, body)).len() + PROOF_BYTES + long_past + listing) as u64 + cache_bytes(update) + 512;
        if !self.make_room_for(Use::OwnWrite, bytes) {
            for id in self.cache.give_way_to_a_write(self.budget(), &mut self.cx, &mut self.links) {
                self.recorder().pin(id);
            }
            if !self.make_room_for(Use::OwnWrite, bytes) {
                self.tally.refusals.note_write();
                return Err(Refusal::Full);
            }
        }

        let restored = (rests_on != Some(record) && record != id).then_some(record);
        rests_on
            .into_iter()
            .chain(restored)
            .for_each(|record| self.cache.keep_lease(&mut self.cx, &mut self.links, record));
        if self.has_cache() && self.cache.pinning(record).is_none() {
            let pinning = if record == id { Pinning::Unconfirmed } else { Pinning::Blind };
            self.cache.keep(&mut *self.cx.disk, record, pinning, &Record::default());
            self.links
                .tell_hub(&mut self.cx, if record == id { ToHub::WatchNew(record) } else { ToHub::Watch(record) });
        }
        self.recorder().note_kept(record);
        if self.has_cache() && record != id {
            ReleasedSubjects::remove(&mut *self.cx.disk, record);
            self.releases.cancel(&mut *self.cx.disk, record);
        }
        if is_blind {
            blind_edits::add(&mut *self.cx.disk, update);
        }
        Counts::note_written(&mut *self.cx.disk, update);

        let written = Written { record, update: id, replaced, spared, retried: false };
        if let Some((key, digest)) = key {
            Retries::note(&mut *self.cx.disk, &key, digest, &written);
        }
        let witnesses = if self.has_cache() { self.cache.cut.witnesses.clone() } else { vec![self.me.device] };
        // It may have written things that only its view remembers.
        let earlier = self.local().heads().of(self.me.device);
        self.recorder().note_updates(Some(earlier.lasts()));
        let (mut needs, mut seen) = (self.local().frontier().clone(), self.recorder().take_for_write());
        if self.withholding().is_rolled_back() {
            name_lost_offsets(&mut needs, &mut seen, &owed, self.stream);
            self.repair_wait.note_write(&owed);
        }
        let previous = (self.outbox.write_cursor.last, chain, &self.outbox.shown_chain);
        let handed = Handed::sign(&self.enrolment.secret, previous, checked, (needs, witnesses, seen));
        self.start_waiting();
        if self.links.values().all(|link| link.peer.is_none()) {
            AloneSince::begin(&mut *self.cx.disk, self.outbox.write_cursor.last, &handed.write.update);
        }
        self.outbox.add(&mut *self.cx.disk, handed, self.cx.now);
        self.trim_parity(0);
        self.hand_in();
        Ok(written)
    }
}
