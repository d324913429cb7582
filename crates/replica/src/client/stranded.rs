//! Listing the writes that follow something lost, so that a person can have them written again.
//!
//! They do not count as shown, or the device's next write would wait for them too.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, Refusal, Stranded, StrandedWrite};
use floodline_record::{Record, RecordId, UpdateId, original_in};

use super::retries::Retries;
use crate::Replica;
use crate::log::Write;
use crate::member::Outbox;

/// A megabyte, if each is as large as a write may be.
const PAGE: usize = 16;

fn retry_key(original: UpdateId) -> String {
    format!("stranded {original}")
}

impl Replica {
    /// Its own writes that follow one lost to damage, and those that carrying on had no room to write again.
    pub(super) fn stranded_numbers(&self) -> BTreeSet<u64> {
        let left_over = self.outbox.written_off().filter(|&(id, _)| self.stand_in_for(id).is_none());
        left_over.map(|(_, number)| number).chain(self.outbox.stranded(self.view_heads())).collect()
    }

    pub(super) fn stranded(&self, from: u64) -> Stranded {
        let mut numbers = self.stranded_numbers().split_off(&from).into_iter();
        let rows = numbers.by_ref().take(PAGE).filter_map(|number| Outbox::row(&*self.disk, number));
        Stranded { writes: rows.map(|handed| self.describe(handed.write)).collect(), next: numbers.next() }
    }

    /// Creates come first, since one device's edit may be to another's record.
    pub(super) fn list_held_back(&self, from: u64) -> Result<Stranded, Refusal> {
        if self.has_pocket() {
            return Err(Refusal::NotAShelter);
        }
        let mut ids: Vec<_> = self.held_back_writes().collect();
        ids.sort_by_key(|&id| (!self.waiting.is_create(id), id.writer.device, id.seq));
        let page = ids.iter().skip(from as usize).take(PAGE).filter_map(|&id| self.waiting.load(&*self.disk, id));
        let next = Some(from.saturating_add(PAGE as u64)).filter(|&next| next < ids.len() as u64);
        Ok(Stranded { writes: page.map(|handed| self.describe(handed.write)).collect(), next })
    }

    fn stand_in_for(&self, original: UpdateId) -> Option<UpdateId> {
        let own = Retries::earlier(&*self.disk, &retry_key(original)).map(|written| written.update);
        own.or_else(|| self.stand_ins.get(original))
    }

    /// The merge believes a marker, and a false one can make replicas differ. So a client may set one only by sending
    /// the `again` of an edit that is stranded or held back here.
    pub(super) fn check_markers(&self, record: RecordId, edit: &Edit) -> Result<(), Refusal> {
        let named: BTreeSet<_> = edit.set.keys().chain(edit.keep.keys()).filter_map(|name| original_in(name)).collect();
        let Some(first) = named.first() else { return Ok(()) };
        // The original may have been shown since the first try. A key that was used for another write is refused later.
        let is_retry = edit.key.as_ref().is_some_and(|key| Retries::earlier(&*self.disk, key).is_some());
        let mut originals = named.iter().filter_map(|&id| self.stranded_or_held_back(id));
        if is_retry || originals.any(|original| self.is_copy_of(original, record, edit)) {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "the field again/{first} is only for an unchanged copy of an edit that is stranded or held back here: \
             leave it out, or list those writes again"
        )))
    }

    fn stranded_or_held_back(&self, id: UpdateId) -> Option<StrandedWrite> {
        let handed = match self.outbox.get(id).filter(|own| self.stranded_numbers().contains(&own.number)) {
            Some(own) => Outbox::row(&*self.disk, own.number),
            // Only a shelter rules on what it holds back.
            None if self.has_pocket() => None,
            None => self.held_back_writes().find(|&held| held == id).and_then(|_| self.waiting.load(&*self.disk, id)),
        };
        handed.map(|handed| self.describe(handed.write))
    }

    /// A copy may have a key of its own, and may name a stand-in wherever the original named a write that has one.
    fn is_copy_of(&self, original: StrandedWrite, record: RecordId, edit: &Edit) -> bool {
        let is_same = |old: UpdateId, new: UpdateId| old == new || self.stand_in_for(old) == Some(new);
        let (old, new) = (original.again.seen.as_deref().unwrap_or_default(), edit.seen.as_deref());
        original.kind.is_none()
            && is_same(original.record, record)
            && new.is_some_and(|new| old.len() == new.len() && old.iter().zip(new).all(|(&a, &b)| is_same(a, b)))
            && *edit == Edit { seen: edit.seen.clone(), key: edit.key.clone(), ..original.again }
    }

    pub(super) fn describe(&self, Write { mut update, body, .. }: Write) -> StrandedWrite {
        let markers = update.markers();
        // Taken alone, it has no earlier amounts to absorb.
        update.changes.iter_mut().for_each(|change| change.absorbed = 0);
        let mut alone = Record::default();
        alone.apply(&update);
        let mut changes = self.as_edit(&alone, &body.map(|body| (update.id, body)).into_iter().collect());
        // If it is a stand-in itself, its markers have counted, but it adds nothing of its own.
        changes.add.retain(|field, _| update.changes.iter().any(|change| *change.field == **field));
        let changes = Edit { seen: Some(update.replaces.clone()), key: Some(retry_key(update.id)), ..changes };
        let mut again = Edit { add: BTreeMap::new(), ..changes.clone() };
        again.set.extend(markers);
        StrandedWrite {
            update: update.id,
            record: update.record(),
            kind: alone.origin.map(|origin| origin.kind),
            about: alone.origin.and_then(|origin| origin.about).map(|about| about.record),
            at: update.at.0,
            revoked: self.roll.is_revoked(update.id.writer.device),
            written_again: self.stand_in_for(update.id),
            changes,
            again,
        }
    }
}
