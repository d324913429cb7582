//! Reduces requests, replies and disk rows to the little that the judge needs of them.

use std::collections::BTreeMap;

use floodline_api::{Create, DeviceId, Edit, RecordId, RecordView, UpdateId, ValueView, Written};
use floodline_record::{Action, Body, Json, Update};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::{Change, Extent, OwnWrite, Part, Piece, Shown, Value, View, Write};

pub fn hash(bytes: &[u8]) -> u64 {
    xxh3_64(bytes)
}

fn value(json: &serde_json::Value) -> Value {
    json.as_i64().map_or_else(|| Value::Hashed(hash(json.to_string().as_bytes())), Value::Count)
}

fn set((field, json): (&String, &serde_json::Value)) -> (Box<str>, Change) {
    let name = match field.as_str() {
        "name" => json.as_str(),
        guest if guest.starts_with("guest/") => json.get("name").and_then(|name| name.as_str()),
        _ => None,
    };
    (field.as_str().into(), Change::Set(value(json), name.map(|name| hash(name.as_bytes()))))
}

pub fn bytes(fields: &BTreeMap<String, serde_json::Value>) -> u32 {
    fields.iter().map(|(field, json)| (field.len() + json.to_string().len()) as u32).sum()
}

pub fn create(create: &Create, id: RecordId) -> Write {
    let changes: Vec<_> = create.fields.iter().map(set).collect();
    Write {
        id,
        record: id,
        asked: None,
        kind: Some(create.kind),
        about: create.about,
        seen: None,
        replaced: Vec::new(),
        spared: Vec::new(),
        key: create.key.as_ref().map(|key| hash(key.as_bytes())),
        retried: false,
        bytes: bytes(&create.fields),
        mark: mark_of_write(id, &changes),
        changes,
    }
}

fn changes(edit: &Edit) -> Vec<(Box<str>, Change)> {
    let unsets = edit.unset.iter().map(|field| (field.as_str().into(), Change::Unset));
    let adds = edit.add.iter().map(|(field, amount)| (field.as_str().into(), Change::Add(*amount)));
    edit.set.iter().map(set).chain(unsets).chain(adds).collect()
}

pub fn own_write(own: &floodline_api::OwnWrite) -> OwnWrite {
    OwnWrite { id: own.update, age: own.age, changes: own.edit.as_ref().map(changes).unwrap_or_default() }
}

pub fn edit(record: RecordId, edit: &Edit, written: &Written) -> Write {
    let changes = changes(edit);
    Write {
        id: written.update,
        record,
        asked: None,
        kind: None,
        about: None,
        seen: edit.seen.clone(),
        replaced: written.replaced.clone(),
        spared: written
            .spared
            .iter()
            .flat_map(|(field, ids)| ids.iter().map(|&id| (field.as_str().into(), id)))
            .collect(),
        key: edit.key.as_ref().map(|key| hash(key.as_bytes())),
        retried: written.retried,
        bytes: bytes(&edit.set),
        mark: mark_of_write(record, &changes),
        changes,
    }
}

pub fn view(view: &RecordView, extent: Extent, copy_of: Option<DeviceId>) -> View {
    let shown =
        |v: &ValueView| Shown { value: value(&v.value), removed: v.removed, by: v.by, at: v.at, revoked: v.revoked };
    let fields = view.fields.iter().map(|(field, values)| (field.as_str().into(), values.iter().map(shown).collect()));
    View {
        record: view.id,
        extent,
        kind: view.kind,
        about: view.about,
        version: view.version,
        age: view.age,
        news_age_s: view.news_age_s,
        copy_of,
        fields: fields.collect(),
        outdated: view.outdated,
        pending: view.pending.iter().map(|field| field.as_str().into()).collect(),
    }
}

// A mark is a sum, so it does not matter how a device splits a write between summary and body: the pieces
// on a disk are what the client sent if their marks add up to the write's.

pub fn mark_of_write(record: RecordId, changes: &[(Box<str>, Change)]) -> u64 {
    let marks = changes.iter().map(|(field, change)| match *change {
        Change::Set(value, _) => mark_of_set(field).wrapping_add(mark_of_value(value)),
        Change::Unset => mark_of_unset(field),
        Change::Add(amount) => mark_of_add(field, amount),
    });
    marks.fold(hash(&record.to_key()), u64::wrapping_add)
}

pub fn summary(update: &Update, in_edition: bool) -> Piece {
    let (mut mark, mut notes) = (hash(&update.record().to_key()), 0);
    for change in &update.changes {
        // No client sends a device's own notes.
        let sum = if floodline_record::is_device_note(&change.field) { &mut notes } else { &mut mark };
        *sum = sum.wrapping_add(match &change.action {
            Action::Set(json) => mark_of_set(&change.field).wrapping_add(mark_of_json(json)),
            Action::SetLong(_) => mark_of_set(&change.field),
            Action::Unset => mark_of_unset(&change.field),
            Action::Add(amount) => mark_of_add(&change.field, *amount),
        });
    }
    let part = if update.body.is_some() { Part::Summary } else { Part::Whole };
    Piece { id: update.id, part, in_edition, mark, notes: Some(notes) }
}

pub fn body(id: UpdateId, body: &Body) -> Piece {
    let sum = body.0.iter().map(mark_of_json).fold(0, u64::wrapping_add);
    let mark = if body.is_tombstone() { crate::history::TOMBSTONE } else { sum };
    Piece { id, part: Part::Body, in_edition: false, mark, notes: None }
}

fn mark_of_set(field: &str) -> u64 {
    xxh3_64_with_seed(field.as_bytes(), 1)
}

fn mark_of_unset(field: &str) -> u64 {
    xxh3_64_with_seed(field.as_bytes(), 2)
}

fn mark_of_add(field: &str, amount: i64) -> u64 {
    xxh3_64_with_seed(&amount.to_le_bytes(), hash(field.as_bytes()))
}

fn mark_of_json(json: &Json) -> u64 {
    mark_of_value(value(&json.parse()))
}

fn mark_of_value(value: Value) -> u64 {
    match value {
        Value::Count(count) => hash(&count.to_le_bytes()),
        Value::Hashed(hash) => hash,
    }
}
