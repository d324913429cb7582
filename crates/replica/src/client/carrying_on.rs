//! Carrying on without updates that this device has shown, and that no log has any more.
//!
//! A hub could then only show it older versions, so it does not, and the device keeps to its pocket. Only a person
//! can end that. What the pocket alone still had is then written again.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, Refusal, Reply};
use floodline_record::{Body, Record, RecordId, UpdateId};
use rand_chacha::rand_core::RngCore;

use super::Seen;
use crate::Replica;
use crate::link::message::Answer;
use crate::link::message::Refresh;
use crate::member::Outbox;
use crate::room::Use;
use crate::rows::encode;
use crate::vector::{Heads, Span};

/// The places in the pocket that its hub has given up on.
#[derive(Default)]
pub(crate) struct Loss {
    pub places: Vec<Span>,
    is_accepted: bool,
}

impl Loss {
    pub fn is_accepted(&self) -> bool {
        self.is_accepted
    }
}

/// What is left to do once the pocket has taken the refresh that goes back.
pub(crate) struct Parting {
    own: Heads,
    last_copies: Vec<LastCopy>,
}

/// A record as this device showed it before going back, with its own latest writes.
struct LastCopy {
    id: RecordId,
    record: Record,
    bodies: BTreeMap<UpdateId, Body>,
}

impl LastCopy {
    /// The updates whose values it has.
    fn writes(&self) -> BTreeSet<UpdateId> {
        self.record.fields.values().flat_map(|field| &field.values).map(|value| value.by).collect()
    }
}

impl Replica {
    pub(super) fn carry_on(&mut self) -> Result<Reply, Refusal> {
        if self.loss.places.is_empty() {
            return Err(Refusal::Invalid("nothing that this device has shown has been given up for lost".into()));
        }
        self.loss.is_accepted = true;
        self.subscribe_afresh();
        Ok(Reply::Done)
    }

    /// All that the pocket has, but for what was lost.
    pub(super) fn surviving_past(&self) -> Seen {
        let mut base = self.pocket.cut.vector.clone();
        for lost in self.loss.places.iter().filter(|lost| self.pocket.cut.vector.get(lost.stream) <= lost.last) {
            base.lower(lost.stream, lost.first.saturating_sub(1));
        }
        Seen { base, updates: Heads::default() }
    }

    /// Nothing if there is no room to write the last values again. The person is then asked again.
    pub(crate) fn prepare_to_part(&mut self, refresh: &Refresh) -> Option<Parting> {
        let (mut last_copies, mut bytes) = (Vec::new(), 0);
        for (id, copy) in refresh.copies.iter().filter(|(id, _)| self.pocket.owns(*id)) {
            let (last, mut next) = (self.last_copy(*id), copy.clone());
            let unplaced = self.outbox.beyond().filter(|own| own.record() == *id && !refresh.heads.has(own.id));
            unplaced.for_each(|own| next.apply(own));
            let edits = last.writes().into_iter().filter_map(|by| self.edit_restoring(&last, by, &next));
            // Each takes room in the outbox and in the pocket.
            let more: usize = edits.map(|edit| 2 * encode(&edit.set).len() + 1024).sum();
            last_copies.extend((more > 0).then_some(last));
            bytes += more;
        }
        // The refresh takes its room first.
        self.loss.is_accepted = bytes == 0 || self.has_room(Use::OwnWrite, bytes as u64 + self.room_for(refresh));
        self.loss.is_accepted.then(|| Parting { own: refresh.heads.clone(), last_copies })
    }

    pub(crate) fn part_with_lost(&mut self, Parting { own, last_copies }: Parting) {
        self.loss = Loss::default();
        self.clients.glimpses = Default::default();
        self.rest_past_on_view();
        // Its own writes may be among the lost. Those that the outbox still has are laid on top again.
        self.pocket.cut.heads = own.clone();
        let device = self.me.device;
        self.pocket.fold(&mut *self.disk, |id| id.writer.device == device && !own.has(id));
        self.outbox.write_off_lost(&mut *self.disk, &own);
        self.outbox = Outbox::open(&*self.disk, &own);
        self.writer.incarnation = self.rng.next_u32();
        for last in last_copies {
            for by in last.writes() {
                // A count absorbs every amount in the copy that it is written on, so it must be worked out from that.
                let edit = self.edit_restoring(&last, by, &self.own_copy(last.id).unwrap_or_default());
                if let Some(Err(refusal)) = edit.map(|edit| self.edit(last.id, edit, &Answer::Nothing)) {
                    tracing::warn!(record = %last.id, %refusal, "could not write a lost value again");
                }
            }
        }
        self.subscribe_afresh();
    }

    fn last_copy(&self, id: RecordId) -> LastCopy {
        let record = self.own_copy(id).unwrap_or_default();
        let bodies = record.bodies().into_iter().filter_map(|(by, digest)| Some((by, self.own_body(id, by, digest)?)));
        LastCopy { id, bodies: bodies.collect(), record }
    }

    /// Writes an update's values again if it was lost, or if what they replaced was, so that older ones have come back.
    /// It replaces only what the last copy had seen replaced, so a value that was written meanwhile stays beside it.
    fn edit_restoring(&self, last: &LastCopy, by: UpdateId, theirs: &Record) -> Option<Edit> {
        let LastCopy { id, record: ours, bodies } = last;
        // The outbox sees to its own.
        let is_lost = theirs.includes(*id, by) == Some(false) && self.outbox.get(by).is_none();
        let (mut restored, mut replaced) = (ours.clone(), vec![by]);
        restored.fields.retain(|name, field| {
            let surviving = theirs.fields.get(name).cloned().unwrap_or_default();
            let standing: Vec<_> = surviving.values.iter().map(|value| value.by).collect();
            let mut older = standing.clone();
            older.retain(|&old| ours.includes(*id, old) == Some(true) && field.values.iter().all(|it| it.by != old));
            // Another device may have written it again already. A stocktake may have absorbed lost amounts.
            field.values.retain(|value| {
                let is_missing = is_lost && surviving.values.iter().all(|other| other.slot != value.slot);
                value.by == by && value.absorbed == 0 && (is_missing || (standing.contains(&by) && !older.is_empty()))
            });
            field.added = surviving.added;
            let is_restored = !field.values.is_empty() && self.values(ours, field, bodies).is_some();
            replaced.extend(older.into_iter().filter(|_| is_restored));
            is_restored
        });
        (!restored.fields.is_empty()).then(|| Edit { seen: Some(replaced), ..self.as_edit(&restored, bodies) })
    }
}
