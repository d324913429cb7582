//! How an original and its stand-ins merge. They are *twins*, and act as one write.
//!
//! - A stand-in's amounts count while the record lacks the original.
//! - In each field, twins' values stand or fall together. They fall once an edit replaces any of them, or once the
//!   original has arrived and has no value there.
//! - A stand-in for a create gives the record its origin, until the create arrives.
//!
//! Each rule depends only on which updates the record has, so a false marker has the same effect on every replica.
//!
//! A record keeps no history, so from an original's first stand-in on it keeps *notes* of what the rules need. A note is
//! an empty field whose name no write can have. Whether the original came before that stand-in is the one fact that a
//! busy record may have forgotten. The log that supplies the stand-in knows, and [says so](Update::with_advice).

use std::collections::BTreeSet;
use std::ops::Bound;

use crate::again::{AGAIN, flagged_by, is_marker, is_unsure, origin_in, original_in, parse_amount, stands_apart};
use crate::{Action, Advice, Field, Origin, Record, RecordId, Slot, Update, UpdateId, Value};

pub(crate) const NOTE: &str = "again\0";
/// The record's origin is a stand-in's.
pub(crate) const LACKS_CREATE: &str = "again\0origin";
/// Followed by a field whose values have all fallen.
const EMPTIED: &str = "again\0/";

/// Whether a record's field is one of its own notes, which no client is shown.
pub fn is_note(field: &str) -> bool {
    field.starts_with(NOTE)
}

/// The record has that original.
pub(crate) fn arrival_note(original: UpdateId) -> Box<str> {
    format!("{NOTE}{original}").into()
}

/// A stand-in for that original has written that field.
fn field_note(original: UpdateId, field: &str) -> Box<str> {
    format!("{NOTE}{original}/{field}").into()
}

fn amount_in(marker: &Field) -> Option<(String, i64)> {
    let Slot::Short(json) = &marker.values.first()?.slot else { return None };
    parse_amount(json)
}

impl Update {
    /// The update that it is a stand-in for, or else itself.
    pub fn original(&self) -> UpdateId {
        let mut values = self.changes.iter().filter(|change| !matches!(change.action, Action::Add(_)));
        values.find_map(|change| flagged_by(&change.field)).unwrap_or(self.id)
    }

    /// The id that its values share with their twins, which is the original's.
    pub(crate) fn twin_id(&self) -> UpdateId {
        let original = self.original();
        let mut flags = self.changes.iter().filter(|change| flagged_by(&change.field) == Some(original));
        if flags.any(|flag| matches!(&flag.action, Action::Set(json) if stands_apart(json))) {
            self.id
        } else {
            original
        }
    }

    pub(crate) fn rewritten_fields(&self) -> impl Iterator<Item = &str> {
        let rewrites = self.changes.iter().filter(|change| !matches!(change.action, Action::Add(_)));
        rewrites.map(|change| &*change.field).filter(|field| !is_marker(field))
    }
}

impl Record {
    /// The fields whose names start with `prefix`.
    pub fn fields_under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a Field)> {
        let from = self.fields.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        from.take_while(move |(name, _)| name.starts_with(prefix)).map(|(name, field)| (&**name, field))
    }

    fn markers_of(&self, original: UpdateId) -> impl Iterator<Item = &Field> {
        self.fields_under(AGAIN).filter(move |(name, _)| original_in(name) == Some(original)).map(|(_, field)| field)
    }

    /// As `Update::original`, for an update that is in the record.
    pub fn original(&self, id: UpdateId) -> UpdateId {
        let mut own = self.fields_under(AGAIN).filter(|(_, marker)| marker.values.iter().any(|value| value.by == id));
        own.find_map(|(name, _)| flagged_by(name)).unwrap_or(id)
    }

    /// As `Update::twin_id`, for an update that is in the record.
    pub(crate) fn twin_id(&self, id: UpdateId) -> UpdateId {
        let original = self.original(id);
        let flags = self.fields_under(AGAIN).filter(|(name, _)| original != id && flagged_by(name) == Some(original));
        let mut own = flags.flat_map(|(_, flag)| &flag.values).filter(|flag| flag.by == id);
        if own.any(|flag| matches!(&flag.slot, Slot::Short(json) if stands_apart(json))) { id } else { original }
    }

    /// The marker of one of an original's stand-ins, if the record has any.
    fn stand_in_for(&self, original: UpdateId) -> Option<&Value> {
        let mut markers = self.markers_of(original).flat_map(|marker| &marker.values);
        markers.find(|marker| marker.by != original && self.original(marker.by) == original)
    }

    /// Whether some stand-in has that update's amounts.
    pub fn has_amounts_of(&self, original: UpdateId) -> bool {
        self.markers_of(original).any(|marker| amount_in(marker).is_some())
    }

    /// Whether it has its create, and not just a stand-in for that.
    pub fn has_create(&self) -> bool {
        self.origin.is_some() && !self.fields.contains_key(LACKS_CREATE)
    }

    /// The stand-ins for the create of the record `id`, each with the origin that it gives.
    pub fn stand_ins_for_create(&self, id: RecordId) -> impl Iterator<Item = (UpdateId, Origin)> {
        self.markers_of(id).flat_map(|marker| &marker.values).filter_map(|value| match &value.slot {
            Slot::Short(json) => Some((value.by, origin_in(json, value.at)?)),
            _ => None,
        })
    }

    /// The update that gave the record `id` its origin.
    pub fn founder(&self, id: RecordId) -> Option<UpdateId> {
        if self.has_create() { Some(id) } else { self.stand_ins_for_create(id).next().map(|(by, _)| by) }
    }

    pub(crate) fn may_have_twins(&self, update: &Update) -> bool {
        self.fields_under(AGAIN).next().is_some() || update.stands_for().next().is_some()
    }

    pub(crate) fn merge_with_twins(&mut self, update: &Update, advice: &Advice) {
        let (original, twin_id) = (update.original(), update.twin_id());
        let affected: BTreeSet<_> = update.stands_for().chain([update.id]).collect();
        self.count_markers(&affected, -1);
        self.count_lost_sums(-1);
        self.add_to_turned_up(update);
        self.unmark_emptied_fields();

        if original != update.id && self.stand_in_for(original).is_none() {
            self.decide_arrival(update, advice.follows_original);
        }
        let fallen: Vec<_> = update.rewritten_fields().filter(|field| self.have_fallen(twin_id, field)).collect();
        let is_awaited = self.stand_in_for(update.id).is_some();
        self.merge(update, &advice.awaited);
        fallen.into_iter().for_each(|field| self.drop_twins(twin_id, field));
        if twin_id != update.id {
            update.rewritten_fields().for_each(|field| self.note(field_note(twin_id, field)));
        }
        if is_awaited {
            self.take_in_original(update);
        }
        self.drop_superseded(update);
        self.settle_turned_up(update, advice.turned_up.as_ref());
        if update.is_create() {
            self.fields.remove(LACKS_CREATE);
        } else if self.origin.is_none() || update.origin().is_some() {
            self.take_origin_from_stand_ins(update.record());
        }

        update.amounts_written_again().for_each(|(field, _)| _ = self.add(&field, 0));
        self.count_lost_sums(1);
        self.mark_emptied_fields();
        self.count_markers(&affected, 1);
    }

    pub(crate) fn note(&mut self, name: Box<str>) {
        self.fields.entry(name).or_default();
    }

    /// The original's values may go without any edit having named it, so the record has to name it.
    fn note_arrival(&mut self, original: UpdateId) {
        self.note(arrival_note(original));
        self.note_valueless(original);
    }

    pub(crate) fn has_arrived(&self, original: UpdateId) -> bool {
        self.fields.contains_key(&arrival_note(original))
    }

    /// Whether applying `update` would take a guess, because it lacks advice and needs some.
    pub fn needs_advice_on(&self, update: &Update) -> bool {
        let original = update.original();
        let cannot_tell = || match original == update.id {
            true => self.has_part_of_sum_in(update),
            false => self.stand_in_for(original).is_none() && self.includes(update.record(), original).is_none(),
        };
        update.settles().is_some() || (update.lacks_advice() && cannot_tell())
    }

    /// Notes whether the original has come before this, its first stand-in.
    fn decide_arrival(&mut self, stand_in: &Update, advice: Option<bool>) {
        let original = stand_in.original();
        match self.includes(stand_in.record(), original).or(advice) {
            Some(true) => self.note_arrival(original),
            // Not even the log can tell, and a device does not keep the result: see `needs_advice_on`. The record names only
            // later runs of the original's device, and unless a device has lost data, its edits follow its earlier ones.
            None if self.last_edits().is_some() && !is_unsure(stand_in) => self.note(arrival_note(original)),
            _ => {}
        }
    }

    /// Whether those twins have had their say in the field, and have no value left there.
    fn have_fallen(&self, original: UpdateId, field: &str) -> bool {
        let mut values = self.fields.get(field).into_iter().flat_map(|field| &field.values);
        (self.has_arrived(original) || self.fields.contains_key(&field_note(original, field)))
            && values.all(|value| self.twin_id(value.by) != original)
    }

    fn drop_twins(&mut self, original: UpdateId, name: &str) {
        let values = self.fields.get(name).into_iter().flat_map(|field| &field.values);
        let twins: Vec<_> = values.map(|value| value.by).filter(|&by| self.twin_id(by) == original).collect();
        if let Some(field) = self.fields.get_mut(name) {
            field.values.retain(|value| !twins.contains(&value.by));
        }
    }

    /// An original has come after a stand-in, whose values fall wherever the original has none.
    fn take_in_original(&mut self, update: &Update) {
        self.note_arrival(update.id);
        let prefix = field_note(update.id, "");
        let written: Vec<_> = self.fields_under(&prefix).map(|(note, _)| note[prefix.len()..].to_owned()).collect();
        let is_stand_in = update.twin_id() != update.id;
        for field in written.iter().filter(|&field| is_stand_in || !update.rewrites(field)) {
            self.drop_twins(update.id, field);
        }
    }

    /// Until the record `id` has its create, the first stand-in for that gives it its origin.
    pub fn take_origin_from_stand_ins(&mut self, id: RecordId) {
        let first = self.stand_ins_for_create(id).next();
        if let Some((_, origin)) = first.filter(|_| !self.has_create()) {
            self.origin = Some(origin);
            self.note(LACKS_CREATE.into());
        }
    }

    /// Only a false marker can leave a field with no value. It then reads as removed by a stand-in that wrote it, so
    /// that a person can see who is to blame.
    fn mark_emptied_fields(&mut self) {
        let field_notes = self.fields_under(NOTE).filter_map(|(note, _)| note[NOTE.len()..].split_once('/'));
        let emptied = field_notes.filter(|(_, name)| self.fields.get(*name).is_some_and(|it| it.values.is_empty()));
        let removals = emptied.filter_map(|(original, name)| {
            let &Value { by, at, .. } = self.stand_in_for(original.parse().ok()?)?;
            Some((name.to_owned(), Value { by, at, slot: Slot::Removed, absorbed: 0 }))
        });
        for (name, removal) in removals.collect::<Vec<_>>() {
            self.note(format!("{EMPTIED}{name}").into());
            self.fields.entry(name.into()).or_default().values = vec![removal];
        }
    }

    fn unmark_emptied_fields(&mut self) {
        for note in self.fields_under(EMPTIED).map(|(note, _)| note.to_owned()).collect::<Vec<_>>() {
            self.fields.remove(&*note);
            self.fields.entry(note[EMPTIED.len()..].into()).and_modify(|field| field.values.clear());
        }
    }

    /// Adds `sign` times the amounts of those of the `originals` for which the record has only stand-ins.
    fn count_markers(&mut self, originals: &BTreeSet<UpdateId>, sign: i64) {
        let markers = self.fields_under(AGAIN).filter_map(|(name, marker)| Some((original_in(name)?, marker)));
        let due = markers.filter(|(original, _)| {
            originals.contains(original) && !self.has_arrived(*original) && self.stand_in_for(*original).is_some()
        });
        for (name, amount) in due.filter_map(|(_, marker)| amount_in(marker)).collect::<Vec<_>>() {
            self.add(&name, amount.wrapping_mul(sign));
        }
    }
}
