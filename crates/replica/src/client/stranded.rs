//! Listing the writes that follow something lost, so that a person can have them written again.
//!
//! They do not count as shown, or the device's next write would wait for them too.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Create, Edit, Refusal, Stranded, StrandedWrite};
use floodline_context::release::Wire;
use floodline_record::{
    Action, BadWrite, Body, Draft, Original, Record, RecordId, Target, Timestamp, Update, UpdateId, add_origin,
    is_late_marker, original_in,
};

use super::Seen;
use super::authority::is_trusted_shelter;
use super::retries::Retries;
use super::rewritten::stand_in_within;
use super::values;
use crate::hub::{StandIns, Waiting};
use crate::log::{Handed, Offset, Write};
use crate::member::{LocalView, Outbox};
use crate::membership::Membership;
use crate::repair::Orphans;

/// A megabyte, if each is as large as a write may be.
const PAGE: usize = 16;
/// In a list, the orphans' writes are numbered from here, after the outbox's. A JSON number holds it exactly.
const FIRST_UNSIGNED: u64 = 1 << 48;

/// A write that is stranded or held back, with what its writer had seen.
struct Unshown {
    update: Update,
    body: Option<Body>,
    seen: Seen,
}

impl From<Handed> for Unshown {
    fn from(Handed { write: Write { update, body, .. }, seen, .. }: Handed) -> Self {
        Self { update, body, seen }
    }
}

fn retry_key(original: UpdateId) -> String {
    format!("stranded {original}")
}

pub(super) fn is_copy_of_create(original: &StrandedWrite, create: &Create) -> bool {
    (original.kind, original.about) == (Some(create.kind), create.about) && original.again.set == create.fields
}

/// Refuses a stocktake that would give a wrong count if it were written again in `current`.
fn check_stocktake(outbox: &Outbox, original: &Unshown, current: &Record) -> Result<(), BadWrite> {
    let (update, written) = (&original.update, &outbox.write_cursor.written);
    // A write does not name its device's earlier ones. After a repair, numbers alone do not tell which those are.
    let is_own_and_earlier = |id: UpdateId| {
        id.writer.device == update.id.writer.device
            && id.seq < update.id.seq
            && (written.has(update.id) || !written.has(id))
    };
    let (seen, record) = (&original.seen, update.record());
    let may_have_had = |id: UpdateId| {
        let before_edits = if id.writer == record.writer { record.seq } else { 0 };
        let is_own = id.writer == update.id.writer || is_own_and_earlier(id);
        is_own || !seen.base.is_empty() || seen.updates.get(id.writer) > before_edits
    };
    current.check_amounts_absorbed_by(update, |id| seen.updates.has(id) || is_own_and_earlier(id), may_have_had)
}

/// The writes here that follow something lost: the device's own, those that are stuck in its orphans, and at a shelter
/// those that it holds back.
#[derive(Clone, Copy)]
pub(crate) struct StrandedWrites<'a> {
    pub local: LocalView<'a>,
    pub wall: Timestamp,
    pub wire: Wire,
    pub membership: &'a Membership,
    pub stand_ins: &'a StandIns,
    pub waiting: &'a Waiting,
    pub orphans: &'a Orphans,
}

impl StrandedWrites<'_> {
    /// Its own writes that follow one lost to damage, and those that carrying on had no room to write again.
    pub fn numbers(&self) -> BTreeSet<u64> {
        let left_over = self.local.outbox.written_off().filter(|&(id, _)| self.stand_in_for(id).is_none());
        left_over.map(|(_, number)| number).chain(self.local.outbox.stranded(self.local.heads())).collect()
    }

    /// The writes that this device has only in an orphan that no log can take, each with its number in a list.
    fn unsigned(&self) -> impl Iterator<Item = (u64, (UpdateId, Offset))> {
        let LocalView { log, outbox, .. } = self.local;
        let is_elsewhere = move |id| log.heads().has(id) || outbox.get(id).is_some() || self.waiting.has_unplaced(id);
        (FIRST_UNSIGNED..).zip(self.orphans.unsigned()).filter(move |&(_, (id, _))| !is_elsewhere(id))
    }

    fn load_unsigned(&self, (id, offset): (UpdateId, Offset)) -> Option<Unshown> {
        let (update, body, seen) = self.orphans.load_unsigned(self.local.disk, id, offset)?;
        Some(Unshown { update, body, seen })
    }

    /// How many stranded writes wait for a person. The outbox's writes that are `rewritten` do not.
    pub fn count(&self, rewritten: &BTreeSet<u64>) -> u64 {
        let unsigned = self.unsigned().filter(|&(_, (id, _))| self.stand_in_for(id).is_none());
        (self.numbers().difference(rewritten).count() + unsigned.count()) as u64
    }

    pub fn list_held_back(&self, from: u64) -> Result<Stranded, Refusal> {
        if self.local.has_cache() {
            return Err(Refusal::NotAShelter);
        }
        let ids = self.waiting.held_back_in_order(self.local.log);
        let page = ids.iter().skip(from as usize).take(PAGE).filter_map(|&id| self.waiting.load(self.local.disk, id));
        let next = Some(from.saturating_add(PAGE as u64)).filter(|&next| next < ids.len() as u64);
        Ok(Stranded { writes: page.map(|handed| self.describe(handed.write)).collect(), next })
    }

    pub fn stand_in_for(&self, original: UpdateId) -> Option<UpdateId> {
        let own = Retries::earlier(self.local.disk, &retry_key(original)).map(|written| written.update);
        own.or_else(|| self.stand_ins.get(original)).or_else(|| {
            let copy = self.local.cache.get(self.local.disk, self.local.outbox.get(original)?.record)?;
            stand_in_within(&copy, original, |device| is_trusted_shelter(self.membership, device))
        })
    }

    /// The create of a record that is stranded or waiting here, and has not been written again.
    pub(super) fn unshown_create(&self, record: RecordId) -> Option<StrandedWrite> {
        if self.local.own_copy(record).is_some_and(|copy| copy.origin.is_some()) {
            return None;
        }
        let waiting = self.waiting.load(self.local.disk, record).map(|handed| self.describe(handed.write));
        waiting
            .or_else(|| self.stranded_or_held_back(record))
            .filter(|it| it.kind.is_some() && it.written_again.is_none())
    }

    /// A marker lets a write fall with another, so a client may set one only by sending the `again` of a write that is
    /// stranded or held back here.
    pub fn check_markers(&self, record: RecordId, edit: &Edit) -> Result<(), Refusal> {
        let fields = edit.set.keys().chain(edit.keep.keys()).chain(edit.add.keys()).chain(&edit.unset);
        self.check_is_copy(fields, edit.key.as_deref(), |original| self.is_copy_of(original, record, edit))
    }

    /// As `check_markers`, for a new record.
    pub fn check_markers_of_create(&self, create: &Create) -> Result<(), Refusal> {
        self.check_is_copy(create.fields.keys(), create.key.as_deref(), |original| is_copy_of_create(&original, create))
    }

    fn check_is_copy<'a>(
        &self,
        fields: impl Iterator<Item = &'a String>,
        key: Option<&str>,
        is_copy_of: impl Fn(StrandedWrite) -> bool,
    ) -> Result<(), Refusal> {
        let named: BTreeSet<_> = fields.filter_map(|name| original_in(name)).collect();
        let Some(first) = named.first() else { return Ok(()) };
        // The original may have been shown since the first try. A key that was used for another write is refused later.
        let is_retry = key.is_some_and(|key| Retries::earlier(self.local.disk, key).is_some());
        if is_retry {
            return Ok(());
        }
        let mut originals = named.iter().filter_map(|&id| self.stranded_or_held_back(id));
        if let Some(original) = originals.find(|original| is_copy_of(original.clone())) {
            if original.needs_upgrade {
                return Err(Refusal::Invalid(
                    "a later release has added to that write, and this device would drop what it cannot read: upgrade it first".into(),
                ));
            }
            return named
                .iter()
                .try_for_each(|&id| crate::storage::migrations::check_not_written_again(self.local.disk, id));
        }
        Err(Refusal::Invalid(format!(
            "the field again/{first} is only for an unchanged copy of a write that is stranded or held back here: \
             leave it out, or list those writes again"
        )))
    }

    /// If a new record is a copy of a stranded or held-back create, makes it an edit to the record that that names.
    pub fn retarget(&self, target: Target, draft: &mut Draft) -> Target {
        let Target::Create { kind, about } = target else { return target };
        let named: BTreeSet<_> = draft.set.keys().filter_map(|name| original_in(name)).collect();
        let mut originals = named.into_iter().filter_map(|id| self.stranded_or_held_back(id));
        let original = originals.find(|original| original.kind.is_some() && original.again.set == draft.set);
        let Some(original) = original else { return target };
        add_origin(&mut draft.set, original.update, kind, about);
        Target::Edit(original.update)
    }

    /// As `Draft::into_update`. A copy of a stranded or held-back write treats amounts as its original did, or is refused.
    pub fn make_update(
        &self,
        mut draft: Draft,
        id: UpdateId,
        target: Target,
        current: &Record,
    ) -> Result<(Update, Option<Body>), BadWrite> {
        let markers = draft.set.keys().filter(|name| !is_late_marker(name));
        let named: BTreeSet<_> = markers.filter_map(|name| original_in(name)).collect();
        let originals: Vec<_> = named.into_iter().filter_map(|id| self.load_stranded_or_held_back(id)).collect();
        let mut current = Cow::Borrowed(current);
        for original in &originals {
            let update = &original.update;
            if self.local.outbox.with_amounts_restored.contains(&update.record()) {
                // Every amount that it absorbed counts here, so any other is one that its writer had not seen.
                for change in update.changes.iter().filter(|change| !change.is_amount()) {
                    current
                        .to_mut()
                        .fields
                        .entry(change.field.clone())
                        .and_modify(|field| field.added = change.absorbed);
                }
            } else {
                check_stocktake(self.local.outbox, original, &current)?;
            }
            draft.add.extend(current.counts_restarted_by(update).map(|field| (field.into(), 0)));
        }
        let (mut update, body) = draft.into_update(id, self.wall, target, &current)?;
        originals.iter().for_each(|original| update.absorb_as(&original.update));
        Ok((update, body))
    }

    /// Refuses a stocktake while an earlier amount of this device's is stranded, since that would be added to the new
    /// count when it is written again or its past turns up. A write that cannot be written again must not block counts.
    pub fn check_no_stranded_amounts(&self, record: RecordId, draft: &Draft) -> Result<(), Refusal> {
        if draft.recounted().next().is_none() || draft.set.keys().any(|field| original_in(field).is_some()) {
            return Ok(());
        }
        let stranded = self.numbers();
        let is_stranded = |id| self.local.outbox.get(id).is_some_and(|own| stranded.contains(&own.number));
        for id in self.local.outbox.salvaged_to(record).filter(|&id| is_stranded(id) && self.stand_in_for(id).is_none())
        {
            let Some(original) = self.local.outbox.handed(self.local.disk, id).map(Unshown::from) else { continue };
            let (update, current) = (&original.update, self.local.own_copy(record).unwrap_or_default());
            let amounts = Original::of(update).amounts.into_iter().map(|(field, _)| field.into_string());
            let mut fields = amounts.chain(update.amounts_written_again().map(|(field, _)| field));
            if let Some(field) = fields.find(|field| draft.recounted().any(|recounted| recounted == field))
                && current.last_edits().is_some()
                && check_stocktake(self.local.outbox, &original, &current).is_ok()
            {
                return Err(Refusal::Invalid(format!(
                    "an earlier amount for field {field:?} is stranded on this device, and would be added to the new \
                     count: run `floodline stranded --write-again` first"
                )));
            }
        }
        Ok(())
    }

    /// The id under which a record is shown. Earlier releases gave a new one to a record that was written again.
    fn shown_as(&self, record: RecordId) -> RecordId {
        let is_record = |&id: &UpdateId| self.local.own_copy(id).is_some_and(|copy| copy.origin.is_some());
        self.stand_in_for(record).filter(is_record).unwrap_or(record)
    }

    pub(super) fn stranded_or_held_back(&self, id: UpdateId) -> Option<StrandedWrite> {
        self.load_stranded_or_held_back(id).map(|it| self.describe_parts(it.update, it.body))
    }

    fn load_stranded_or_held_back(&self, id: UpdateId) -> Option<Unshown> {
        let signed = match self.local.outbox.get(id).filter(|own| self.numbers().contains(&own.number)) {
            Some(own) => Outbox::row(self.local.disk, own.number),
            // Only a shelter rules on what it holds back.
            None if self.local.has_cache() => None,
            None => self
                .waiting
                .held_back_writes(self.local.log)
                .find(|&held| held == id)
                .and_then(|_| self.waiting.load(self.local.disk, id)),
        };
        signed.map(Unshown::from).or_else(|| self.load_unsigned(self.unsigned().find(|(_, it)| it.0 == id)?.1))
    }

    /// A copy may have a key of its own, and may name a stand-in wherever the original named a write that has one.
    pub fn is_copy_of(&self, original: StrandedWrite, record: RecordId, edit: &Edit) -> bool {
        let is_same = |old: UpdateId, new: UpdateId| old == new || self.stand_in_for(old) == Some(new);
        let (old, new) = (original.again.seen.as_deref().unwrap_or_default(), edit.seen.as_deref());
        original.kind.is_none()
            && original.record == record
            && new.is_some_and(|new| old.len() == new.len() && old.iter().zip(new).all(|(&a, &b)| is_same(a, b)))
            && *edit == Edit { seen: edit.seen.clone(), key: edit.key.clone(), ..original.again }
    }

    pub fn describe(&self, write: Write) -> StrandedWrite {
        self.describe_parts(write.update, write.body)
    }

    fn describe_parts(&self, mut update: Update, body: Option<Body>) -> StrandedWrite {
        let markers = update.markers();
        let needs_upgrade = update.extensions().any(|it| it.wire > self.wire.0);
        let lacks_text = update.body.is_some() && body.is_none();
        if body.as_ref().is_none_or(Body::is_tombstone) {
            update.changes.retain(|change| !matches!(change.action, Action::SetLong(_)));
        }
        // Taken alone, it has no earlier amounts to absorb.
        update.changes.iter_mut().for_each(|change| change.absorbed = 0);
        let mut alone = Record::default();
        alone.apply(&update);
        let mut changes =
            values::as_edit(self.membership, &alone, &body.map(|body| (update.id, body)).into_iter().collect());
        // If it is a stand-in itself, its markers have counted, but it adds nothing of its own.
        changes.add.retain(|field, _| update.changes.iter().any(|change| *change.field == **field));
        let condemned = self.membership.erasures.condemned.get();
        let is_kept = |field: &String| !condemned.takes_field(update.record(), field);
        changes.set.retain(|field, _| is_kept(field));
        changes.add.retain(|field, _| is_kept(field));
        changes.unset.retain(is_kept);
        drop(condemned);
        let changes = Edit { seen: Some(update.replaces_everywhere()), key: Some(retry_key(update.id)), ..changes };
        let mut again = Edit { add: BTreeMap::new(), ..changes.clone() };
        again.set.extend(markers);
        let origin = alone.origin.filter(|_| update.is_create());
        StrandedWrite {
            update: update.id,
            record: self.shown_as(update.record()),
            kind: origin.map(|origin| origin.kind),
            about: origin.and_then(|origin| origin.about).map(|about| self.shown_as(about.record)),
            at: update.at.0,
            revoked: self.membership.is_revoked(update.id.writer.device),
            written_again: self.stand_in_for(update.id),
            changes,
            again,
            hidden: false,
            lacks_text,
            needs_upgrade,
        }
    }

    pub fn list(&self, from: u64) -> Stranded {
        let own = self.numbers().into_iter().map(|number| (number, None));
        let all = own.chain(self.unsigned().map(|(number, write)| (number, Some(write))));
        let mut rest = all.skip_while(|&(number, _)| number < from);
        let page = rest.by_ref().take(PAGE).filter_map(|(number, unsigned)| match unsigned {
            Some(write) => self.load_unsigned(write),
            None => Outbox::row(self.local.disk, number).map(Unshown::from),
        });
        let writes = page.map(|it| self.describe_parts(it.update, it.body)).collect();
        Stranded { writes, next: rest.next().map(|(number, _)| number) }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request};
    use floodline_disk::Table;
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::link::message::Answer;
    use crate::storage::rows::Rows;
    use crate::testbed::Testbed;

    const DESK: usize = 0;
    const PHONE: usize = 1;

    fn settle(bed: &mut Testbed) {
        bed.gather();
        bed.wait(Millis::minutes(2));
        bed.scatter();
        bed.wait(Millis::minutes(1));
    }

    /// The phone's stocktake, hand-out and sighting follow a lost write, and it writes them again as the first release
    /// did. Returns the supply, and the sighting's first id.
    fn written_again_with_no_markers() -> (Testbed, RecordId, RecordId) {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let rice = bed.create(PHONE, json!({"quantity": 120}));
        settle(&mut bed);
        let lost = bed.create(PHONE, json!({"name": "Lost One"}));
        bed.edit(PHONE, rice, json!({"set": {"quantity": 100}}));
        bed.edit(PHONE, rice, json!({"add": {"quantity": -30}}));
        let ana = bed.create(PHONE, json!({"name": "Ana Ruiz"}));
        let row = bed.devices[PHONE].outbox.get(lost).unwrap().number.to_be_bytes();
        let other_copies = [Table::Parity, Table::Loose, Table::Segments, Table::Pasts];
        bed.repair(PHONE, |table, key| other_copies.contains(&table) || (table == Table::Outbox && key == row));
        settle(&mut bed);

        let phone = &mut bed.devices[PHONE];
        let stranded = phone.stranded().list(0).writes;
        assert_eq!(stranded.len(), 3);
        // That release withheld no record, and allowed a stocktake beside a stranded amount. This row gets past today's
        // refusal, and is replaced below.
        phone.repair_wait.end(&mut *phone.cx.disk);
        phone.cx.disk.save(Table::Retries, &Retries::row(&retry_key(stranded[1].update)), &(rice, rice, vec![rice]));
        for StrandedWrite { record, kind, about, changes, .. } in stranded {
            let key = changes.key.clone();
            let written = match kind {
                Some(kind) => phone.create(Create { kind, about, fields: changes.set, key: None }, &Answer::Nothing),
                None => phone.edit(record, Edit { key: None, ..changes }, &Answer::Nothing),
            };
            let (written, row) = (written.unwrap(), Retries::row(&key.unwrap()));
            phone.cx.disk.save(Table::Retries, &row, &(written.record, written.update, written.replaced));
        }
        settle(&mut bed);
        assert_eq!(quantity(&mut bed, rice), json!(70));
        bed.devices.iter_mut().for_each(|device| crate::storage::migrations::mark_outdated(&mut *device.cx.disk));
        (bed, rice, ana)
    }

    fn quantity(bed: &mut Testbed, rice: RecordId) -> serde_json::Value {
        bed.read(DESK, rice).unwrap().value("quantity").unwrap().clone()
    }

    /// As `floodline held-back --write-again`.
    fn rule_on_held_back(bed: &mut Testbed) {
        let Reply::Stranded(held_back) = bed.ask(DESK, Request::HeldBack { from: 0 }) else { panic!("no list") };
        assert_eq!(held_back.writes.len(), 3);
        for write in held_back.writes.into_iter().filter(|write| write.written_again.is_none()) {
            let _ = bed.try_to_ask(DESK, write.into_request(&BTreeMap::new()));
        }
    }

    #[test]
    fn a_shelter_learns_what_the_first_release_has_written_again() {
        let (mut bed, rice, ana) = written_again_with_no_markers();
        bed.restart(PHONE, false);
        settle(&mut bed);
        let held_back = bed.devices[DESK].waiting.held_back(
            &bed.devices[DESK].log,
            &bed.devices[DESK].stand_ins,
            &bed.devices[DESK].membership,
        );
        rule_on_held_back(&mut bed);
        assert_eq!((quantity(&mut bed, rice), bed.read(DESK, ana), held_back), (json!(70), None, None));
        assert_eq!(bed.devices[DESK].stranded().stand_in_for(ana), bed.devices[PHONE].stranded().stand_in_for(ana));

        let last = bed.devices[PHONE].outbox.write_cursor.last;
        bed.restart(PHONE, false);
        assert_eq!(bed.devices[PHONE].outbox.write_cursor.last, last, "it says so only once");
    }

    #[test]
    fn a_repair_does_not_repeat_a_late_marker() {
        let (mut bed, ..) = written_again_with_no_markers();
        bed.restart(PHONE, false);
        let last = bed.devices[PHONE].outbox.write_cursor.last;
        bed.repair(PHONE, |table, _| table == floodline_disk::Table::State);
        assert_eq!(bed.devices[PHONE].outbox.write_cursor.last, last, "it says so again");
    }

    #[test]
    fn a_ruling_before_the_writer_is_upgraded_counts_once() {
        let (mut bed, rice, ana) = written_again_with_no_markers();
        bed.restart(DESK, false);
        rule_on_held_back(&mut bed);
        assert_eq!(quantity(&mut bed, rice), json!(70), "it was written a third time");
        assert_eq!(bed.read(DESK, ana), None, "the sighting is listed twice");
    }
}
