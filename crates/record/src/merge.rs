//! A record's state, and how updates merge into it.
//!
//! Each update must be applied once, and after those that its writer had seen. Given that, any order gives the same
//! state, and the state keeps no history. `claims` deals with an edit that replaces what its writer had not seen.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::again::AGAIN;
use crate::twins::{LACKS_CREATE, NOTE};
use crate::update::name_in;
use crate::{About, Action, DeviceId, Digest, Fields, Json, Kind, RecordId, Target, Timestamp, Update, UpdateId};

const MAX_VALUELESS: usize = 12;
/// Each takes about 8 bytes.
const MAX_EDITORS: usize = 1024;
/// Each start of a device is a writer, so a record names only a device's latest few, and does not grow with restarts.
const EDITORS_A_DEVICE: usize = 4;

/// Which updates a record includes, in constant space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// How many.
    pub updates: u32,
    /// The wrapping sum, over their ids, of the first four bytes (little-endian) of the BLAKE3 hash of the id's key.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u32,
}

impl Version {
    /// The version that has only that update.
    fn of(update: UpdateId) -> Self {
        let [a, b, c, d, ..] = *blake3::hash(&update.to_key()).as_bytes();
        Self { updates: 1, digest: u32::from_le_bytes([a, b, c, d]) }
    }

    /// The version that has that update too.
    pub fn with(self, update: UpdateId) -> Self {
        Self { updates: self.updates.saturating_add(1), digest: self.digest.wrapping_add(Self::of(update).digest) }
    }
}

/// What a record's create said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub kind: Kind,
    pub about: Option<About>,
    pub at: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slot {
    Short(Json),
    /// The `index`-th value in its update's body.
    Long {
        index: u16,
        digest: Digest,
        name: Option<Json>,
    },
    /// Kept, so that a concurrent value is seen to disagree with the removal.
    Removed,
    /// A removal that somebody has seen and then added an amount to. It is a count that starts from zero.
    Restarted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    pub by: UpdateId,
    pub at: Timestamp,
    pub slot: Slot,
    /// How much of the field's `added` this value already takes into account.
    pub absorbed: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// Concurrent values, in the same order on every device: removals last, and otherwise by id.
    pub values: Vec<Value>,
    /// The sum of every amount ever added.
    pub added: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Missing while edits have outrun the create, unless one of them is a stand-in for it.
    pub origin: Option<Origin>,
    pub version: Version,
    /// The update with the latest timestamp.
    pub latest: (Timestamp, UpdateId),
    /// The earliest timestamp. One from before the create shows that some writer's clock was wrong.
    pub earliest: Timestamp,
    /// Of the updates that left no value with their id on it, such as amounts, each writer's last.
    /// Nothing once there have been too many writers. A log may then give a copy the `editors` here, if they imply the rest.
    pub valueless: Option<Vec<UpdateId>>,
    /// The last edit of each of a device's latest writers, which says which edits are in it. Nothing once there have
    /// been too many devices.
    pub editors: Option<Vec<UpdateId>>,
    #[serde(with = "crate::compact")]
    pub fields: Fields,
}

/// Keeps each writer's last update, in order of writer, and gives up beyond `most` writers.
fn note_last(list: &mut Option<Vec<UpdateId>>, id: UpdateId, most: usize) {
    let Some(lasts) = list else { return };
    match lasts.binary_search_by_key(&id.writer, |last| last.writer) {
        Ok(at) => lasts[at] = lasts[at].max(id),
        Err(_) if lasts.len() >= most => *list = None,
        Err(at) => lasts.insert(at, id),
    }
}

/// One device's entries in a list that is in order of writer.
fn editors_on(editors: &[UpdateId], device: DeviceId) -> impl Iterator<Item = &UpdateId> {
    let first = editors.partition_point(|last| last.writer.device < device);
    editors[first..].iter().take_while(move |last| last.writer.device == device)
}

/// The earliest of one device's editors, if there are so many that earlier ones may have been dropped.
fn horizon(editors: &[UpdateId], device: DeviceId) -> Option<UpdateId> {
    let of_device = || editors_on(editors, device);
    of_device().min_by_key(|last| (last.seq, last.writer)).copied().filter(|_| of_device().count() >= EDITORS_A_DEVICE)
}

fn note_editor(list: &mut Option<Vec<UpdateId>>, id: UpdateId) {
    note_last(list, id, MAX_EDITORS + 1);
    let Some(editors) = list else { return };
    if editors_on(editors, id.writer.device).count() > EDITORS_A_DEVICE {
        let earliest = horizon(editors, id.writer.device);
        editors.retain(|&last| Some(last) != earliest);
    }
    list.take_if(|editors| editors.len() > MAX_EDITORS);
}

/// The amounts that have been added to that field come to zero.
pub fn cancelled_note(field: &str) -> Box<str> {
    format!("{NOTE}={field}").into()
}

pub(crate) fn is_cancelled_note(name: &[u8]) -> bool {
    name.strip_prefix(NOTE.as_bytes()).is_some_and(|note| note.starts_with(b"="))
}

/// A hash of an id, which is never zero.
pub(crate) fn tag(id: UpdateId) -> i64 {
    let hash = blake3::hash(&id.to_key());
    i64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) | 1
}

impl Record {
    pub fn apply(&mut self, update: &Update) {
        match update.split_advice() {
            Some((update, advice)) => {
                self.merge_with_twins(&update, &advice);
                advice.residues.iter().for_each(|(residue, is_applied)| self.count_residue(residue, *is_applied));
            }
            None if self.may_have_twins(update) => self.merge_with_twins(update, &crate::Advice::default()),
            None => self.merge(update, &[]),
        }
    }

    pub(crate) fn note_valueless(&mut self, id: UpdateId) {
        note_last(&mut self.valueless, id, MAX_VALUELESS);
    }

    /// `awaited` is from the advice.
    pub(crate) fn merge(&mut self, update: &Update, awaited: &[UpdateId]) {
        if let Target::Create { kind, about } = update.target {
            self.origin = Some(Origin { kind, about, at: update.at });
        }
        let first = self.version.updates == 0;
        self.latest = if first { (update.at, update.id) } else { self.latest.max((update.at, update.id)) };
        self.earliest = if first { update.at } else { self.earliest.min(update.at) };
        self.version.updates = self.version.updates.saturating_add(1);
        self.version.digest = self.version.digest.wrapping_add(Version::of(update.id).digest);

        if first {
            (self.valueless, self.editors) = (Some(Vec::new()), Some(Vec::new()));
        }
        if !update.is_create() {
            note_editor(&mut self.editors, update.id);
            if update.changes.iter().all(|change| matches!(change.action, Action::Add(_))) {
                self.note_valueless(update.id);
            }
        }

        // A stand-in for a create has a create's say in marks of "do not disclose", so like a create it replaces nothing.
        if !update.replaces.is_empty() && update.origin().is_none() {
            self.note_departures(update);
            for (fields, replaces) in update.replacements() {
                self.drop_replaced(fields.iter().copied(), &replaces, update.twin_id());
                self.note_claim(update, &fields, &replaces, awaited);
            }
        }
        let mut indexes = 0..;
        for change in &update.changes {
            let slot = match (&change.action, update.body) {
                (Action::Add(amount), _) => {
                    self.add(&change.field, *amount).restart(change.absorbed);
                    continue;
                }
                (Action::Set(json), _) => Slot::Short(json.clone()),
                (Action::SetLong(name), Some(digest)) => {
                    Slot::Long { index: indexes.next().unwrap_or_default(), digest, name: name.clone() }
                }
                (Action::Unset | Action::SetLong(_), _) => Slot::Removed,
            };
            let field = self.fields.entry(change.field.clone()).or_default();
            field.values.reserve_exact(1);
            field.values.push(Value { by: update.id, at: update.at, slot, absorbed: change.absorbed });
            field.values.sort_by_key(|value| (matches!(value.slot, Slot::Removed | Slot::Restarted), value.by));
        }
        self.settle_claims_on(update.id);
    }

    /// Adds an amount to a field. While its amounts come to zero, a note tells it from a field that has had none.
    pub(crate) fn add(&mut self, name: &str, amount: i64) -> &mut Field {
        let before = self.fields.get(name).map_or(0, |field| field.added);
        let added = before.wrapping_add(amount);
        if added == 0 {
            self.note(cancelled_note(name));
        } else if before == 0 {
            self.fields.remove(&cancelled_note(name));
        }
        let field = self.fields.entry(name.into()).or_default();
        field.added = added;
        field
    }

    /// Restarts the counts whose removals the amounts in `update` name, for a record into which an earlier release merged
    /// that update. For any other record that has the update, it changes nothing.
    pub fn restart_counts(&mut self, update: &Update) {
        for amount in update.changes.iter().filter(|change| change.is_amount()) {
            self.fields.get_mut(&amount.field).into_iter().for_each(|field| field.restart(amount.absorbed));
        }
    }

    /// Whether amounts have been added to that field, even if they cancel out.
    pub fn has_amounts_in(&self, name: &str) -> bool {
        self.fields.get(name).is_some_and(|field| field.added != 0) || self.fields.contains_key(&cancelled_note(name))
    }

    /// Whether amounts have been added to any field.
    pub fn has_amounts(&self) -> bool {
        self.fields.iter().any(|(name, field)| field.added != 0 || is_cancelled_note(name.as_bytes()))
    }

    /// Whether a value in that field of the record `id` is known to have had amounts that it does not absorb. Amounts that
    /// cancel out leave the sum as it was, and only the create is known to have come before them all.
    pub fn has_amounts_after(&self, id: RecordId, name: &str, value: &Value) -> bool {
        self.fields.get(name).is_some_and(|field| field.added != value.absorbed)
            || (value.absorbed == 0 && self.has_amounts_in(name) && self.original(value.by) == id)
    }

    /// The writers of its values that the `older` version of it is known to include. A version names its updates only by
    /// a digest, so that is known only if it has a single update, or lacks a single one.
    pub(crate) fn writers_within(&self, older: Version) -> Vec<UpdateId> {
        let writers: BTreeSet<_> = self.fields.values().flat_map(|field| &field.values).map(|value| value.by).collect();
        let mut named = writers.iter().chain(self.last_edits().unwrap_or_default());
        let lacking = named.find(|&&update| older.with(update) == self.version).copied();
        writers.into_iter().filter(|&by| lacking.map_or(older == Version::of(by), |lacking| lacking != by)).collect()
    }

    /// A value goes together with its twins, unless they are those of the replacing edit, whose twin id is `own`.
    pub(crate) fn drop_replaced<'a>(
        &mut self,
        fields: impl Iterator<Item = &'a str>,
        replaces: &[UpdateId],
        own: UpdateId,
    ) {
        // Most records have no markers, and each value is then its own twin.
        let has_markers = self.fields_under(AGAIN).next().is_some();
        for name in fields {
            if !has_markers {
                if let Some(field) = self.fields.get_mut(name) {
                    field.values.retain(|value| value.by == own || !replaces.contains(&value.by));
                }
                continue;
            }
            let Some(field) = self.fields.get(name) else { continue };
            let writes = || field.values.iter().map(|value| value.by);
            let named = writes().filter(|by| replaces.contains(by));
            let twin_ids: BTreeSet<_> = named.map(|by| self.twin_id(by)).filter(|&id| id != own).collect();
            let replaced: BTreeSet<_> = writes().filter(|&by| twin_ids.contains(&self.twin_id(by))).collect();
            if let Some(field) = self.fields.get_mut(name) {
                field.values.retain(|value| !replaced.contains(&value.by));
            }
        }
    }

    /// Leaves out some fields. It still names the updates that set them.
    pub fn abridge(&mut self, keep: impl Fn(&str) -> bool) {
        let keeps = |name: &str| keep(name) || name == LACKS_CREATE;
        if self.fields.keys().all(|name| keeps(name)) {
            return;
        }
        for (name, field) in &std::mem::take(&mut self.fields) {
            if keeps(name) {
                self.fields.insert(name.clone(), field.clone());
            } else {
                field.values.iter().for_each(|value| self.note_valueless(value.by));
            }
        }
    }

    /// Each writer's last edit, but for those below the `horizons`. Nothing if it has too many editors to name.
    pub fn last_edits(&self) -> Option<&[UpdateId]> {
        if self.version.updates == 0 { Some(&[]) } else { self.editors.as_deref() }
    }

    /// Each writer's last edit, unless some may have been dropped. A device's writers with higher numbers usually follow
    /// those, but a device that has lost its disk goes on from a lower number, so nothing here is known to imply them.
    pub fn every_last_edit(&self) -> Option<&[UpdateId]> {
        self.last_edits().filter(|_| self.horizons().next().is_none())
    }

    /// For each device with many writers, the edit below whose number it can no longer tell which edits it has.
    pub fn horizons(&self) -> impl Iterator<Item = UpdateId> + '_ {
        let devices = self.last_edits().unwrap_or_default().chunk_by(|a, b| a.writer.device == b.writer.device);
        devices.filter_map(|editors| horizon(editors, editors[0].writer.device))
    }

    /// Whether it has that update, which is to the record `id`. Nothing if it cannot tell.
    pub fn includes(&self, id: RecordId, update: UpdateId) -> Option<bool> {
        if update == id {
            return Some(self.has_create());
        }
        let editors = self.last_edits()?;
        match editors.iter().find(|last| last.writer == update.writer) {
            Some(last) => Some(last.seq >= update.seq),
            None => horizon(editors, update.writer.device).is_none_or(|it| it.seq < update.seq).then_some(false),
        }
    }

    /// Whether it names that update, as a writer's last edit or as the source of a value.
    pub fn mentions(&self, update: UpdateId) -> bool {
        let mut values = self.fields.values().flat_map(|field| &field.values);
        self.last_edits().is_some_and(|lasts| lasts.contains(&update)) || values.any(|value| value.by == update)
    }

    /// The updates that, with the create, imply all the others in it. Nothing if it cannot name them all.
    pub fn newest(&self) -> Option<impl Iterator<Item = UpdateId>> {
        self.newest_given(false)
    }

    /// The same, for a caller that may know that the record's editors imply those that it has dropped.
    pub fn newest_given(&self, editors_suffice: bool) -> Option<impl Iterator<Item = UpdateId>> {
        let editors = || if editors_suffice { self.last_edits() } else { self.every_last_edit() };
        let valueless = self.valueless.as_deref().filter(|_| !self.may_have_superseded()).or_else(editors)?;
        Some(
            self.fields.values().flat_map(|field| &field.values).map(|value| value.by).chain(valueless.iter().copied()),
        )
    }

    /// The record that this one is about, if its writer had been shown that. It must be visible wherever this one is.
    pub fn subject(&self) -> Option<RecordId> {
        self.origin?.about.filter(|about| about.seen).map(|about| about.record)
    }

    /// The bodies that the record needs to be whole.
    pub fn bodies(&self) -> BTreeMap<UpdateId, Digest> {
        let values = self.fields.values().flat_map(|field| &field.values);
        values
            .filter_map(|value| match value.slot {
                Slot::Long { digest, .. } => Some((value.by, digest)),
                _ => None,
            })
            .collect()
    }

    /// The names of the people in the record, each with its field.
    pub fn names(&self) -> impl Iterator<Item = (&str, String)> {
        self.fields.keys().flat_map(|field| self.names_in(field).map(move |name| (&**field, name)))
    }

    /// The names in one field. There are several if writers disagreed.
    pub fn names_in<'a>(&'a self, field: &'a str) -> impl Iterator<Item = String> + 'a {
        let values = self.fields.get(field).into_iter().flat_map(|field| &field.values);
        values.filter_map(move |value| match &value.slot {
            Slot::Short(json) | Slot::Long { name: Some(json), .. } => name_in(field, json),
            _ => None,
        })
    }
}

impl Value {
    /// Whether this is a removal from which one of that update's amounts counts.
    pub fn is_restarted_by(&self, update: &Update, field: &str) -> bool {
        let mut amounts = update.changes.iter().filter(|it| matches!(it.action, Action::Add(_)) && *it.field == *field);
        self.slot == Slot::Removed && amounts.any(|amount| amount.absorbed == tag(self.by))
    }
}

impl Field {
    /// The count that `value` stands for once later amounts are added, if it is a count.
    pub fn count(&self, value: &Value) -> Option<i64> {
        let since = self.added.wrapping_sub(value.absorbed);
        match &value.slot {
            Slot::Short(json) => json.as_integer().and_then(|base| base.checked_add(since)),
            Slot::Removed if since != 0 => Some(since),
            Slot::Restarted => Some(since),
            _ => None,
        }
    }

    /// Unset, with nothing to set against that.
    pub fn is_gone(&self) -> bool {
        !self.values.is_empty() && self.values.iter().all(|v| v.slot == Slot::Removed && v.absorbed == self.added)
    }

    /// Names the removal that a new amount follows, if the field has only removals, and is otherwise zero. Without
    /// that, amounts that cancel would look like none. Later amounts name it too, for the sake of a device that merged
    /// the first with an earlier release, which ignored the name.
    pub(crate) fn removal_tag(&self) -> i64 {
        let removal = self.values.first().filter(|first| matches!(first.slot, Slot::Removed | Slot::Restarted));
        removal.map_or(0, |removal| tag(removal.by))
    }

    fn restart(&mut self, removal_tag: i64) {
        let mut removals = self.values.iter_mut().filter(|value| removal_tag != 0 && value.slot == Slot::Removed);
        removals.find(|value| tag(value.by) == removal_tag).into_iter().for_each(|value| value.slot = Slot::Restarted);
    }

    /// What a new amount would be added to. Nothing if the field is not a count.
    pub(crate) fn total(&self) -> Option<i64> {
        match self.values.first() {
            None => Some(self.added),
            Some(value) if value.slot == Slot::Removed => Some(self.count(value).unwrap_or(0)),
            Some(value) => self.count(value),
        }
    }

    /// The sums of amounts that no value can show, because no value is a count. Each is shown as a value of its own.
    pub fn uncounted(&self) -> BTreeSet<i64> {
        if self.values.iter().any(|value| self.count(value).is_some()) {
            return BTreeSet::new();
        }
        self.values.iter().map(|value| self.added.wrapping_sub(value.absorbed)).filter(|&sum| sum != 0).collect()
    }
}
