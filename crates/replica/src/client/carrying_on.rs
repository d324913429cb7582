//! Carrying on without updates that this device has shown, and that no log has any more.
//!
//! A hub could then only show it older versions, so it does not, and the device keeps to its pocket. Only a person
//! can end that. What the pocket alone still had is then written again.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, Refusal, Reply};
use floodline_record::{Record, RecordId, UpdateId};
use rand_chacha::rand_core::RngCore;

use super::Seen;
use crate::Replica;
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
    last_values: Vec<(RecordId, Edit)>,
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
        let owned = refresh.copies.iter().filter(|(id, _)| self.pocket.owns(*id));
        let last_values: Vec<_> = owned.flat_map(|(id, copy)| self.values_missing_from(*id, copy)).collect();
        // Each takes room in the outbox and in the pocket.
        let bytes: usize = last_values.iter().map(|(_, edit)| 2 * encode(&edit.set).len() + 1024).sum();
        self.loss.is_accepted = bytes == 0 || self.has_room(Use::OwnWrite, bytes as u64);
        self.loss.is_accepted.then(|| Parting { own: refresh.heads.clone(), last_values })
    }

    pub(crate) fn part_with_lost(&mut self, Parting { own, last_values }: Parting) {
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
        for (record, edit) in last_values {
            if let Err(refusal) = self.edit(record, edit) {
                tracing::warn!(%record, %refusal, "could not write a lost value again");
            }
        }
        self.subscribe_afresh();
    }

    /// An edit for each lost update that has values in the pocket's copy of a record. The outbox sees to its own.
    fn values_missing_from(&self, id: RecordId, theirs: &Record) -> Vec<(RecordId, Edit)> {
        let ours = self.pocket.get(&*self.disk, id).unwrap_or_default();
        let is_lost = |by: &UpdateId| theirs.includes(id, *by) == Some(false) && self.outbox.get(*by).is_none();
        let writes = ours.fields.values().flat_map(|field| &field.values).map(|value| value.by);
        let lost: BTreeSet<_> = writes.filter(is_lost).collect();
        let edits = lost.into_iter().map(|by| self.edit_restoring(id, by, &ours, theirs));
        edits.filter(|edit| !edit.set.is_empty() || !edit.unset.is_empty()).map(|edit| (id, edit)).collect()
    }

    /// It replaces only what the lost updates had replaced, so a value that was written meanwhile stays beside it.
    fn edit_restoring(&self, id: RecordId, by: UpdateId, ours: &Record, theirs: &Record) -> Edit {
        let body = ours.bodies().get(&by).and_then(|&digest| self.own_body(id, by, digest));
        let bodies: BTreeMap<_, _> = body.map(|body| (by, body)).into_iter().collect();
        let (mut lost, mut replaced) = (ours.clone(), Vec::new());
        lost.fields.retain(|name, field| {
            let surviving = theirs.fields.get(name).cloned().unwrap_or_default();
            let current: Vec<_> = field.values.iter().map(|value| value.by).collect();
            // Another device may have written it again already. A stocktake may have absorbed lost amounts.
            field.values.retain(|value| {
                value.by == by && value.absorbed == 0 && surviving.values.iter().all(|other| other.slot != value.slot)
            });
            field.added = surviving.added;
            let is_restored = !field.values.is_empty() && self.values(ours, field, &bodies).is_some();
            let older = surviving.values.iter().map(|value| value.by).filter(|by| !current.contains(by));
            replaced.extend(older.filter(|&by| is_restored && ours.includes(id, by) == Some(true)));
            is_restored
        });
        Edit { seen: Some(replaced), ..self.as_edit(&lost, &bodies) }
    }
}
