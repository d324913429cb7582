//! A field's values as a client sees them, given the bodies that are here.

use std::collections::BTreeMap;

use floodline_api::{Edit, ValueView};
use floodline_record::{Body, Field, Record, RecordId, Slot, UpdateId, Value, is_device_note, is_note};

use super::authority::{is_by_revoked, is_by_revoked_shelter, is_by_shelter, is_trusted_shelter};
use crate::membership::Membership;

/// A number that follows from amounts, and that no update has set.
pub(super) fn unattributed(record: &Record, count: i64) -> ValueView {
    ValueView {
        value: count.into(),
        counted: None,
        added: None,
        stands_for: None,
        removed: false,
        by: None,
        device: None,
        camp: None,
        at: record.latest.0.0,
        revoked: false,
        by_shelter: false,
        by_revoked_shelter: false,
        after: None,
        since: None,
    }
}

/// Whether a stand-in has only the name in a long value, and a twin has all of that value.
fn is_only_a_headline(record: &Record, field: &Field, value: &Value) -> bool {
    field.values.iter().any(|twin| {
        matches!((&value.slot, &twin.slot), (Slot::Short(short), Slot::Long { name: Some(name), .. }) if short == name)
            && record.original(value.by) != value.by
            && record.original(value.by) == record.original(twin.by)
    })
}

/// Nothing if one of the field's values is still on its way. Twins are listed once each, and may be identical.
pub(super) fn values(
    membership: &Membership,
    record: &Record,
    field: &Field,
    bodies: &BTreeMap<UpdateId, Body>,
) -> Option<Vec<ValueView>> {
    // Without the create, a count lacks its start.
    if record.origin.is_none() && field.values.is_empty() {
        return None;
    }
    let amounts = |sum| unattributed(record, sum);
    if field.values.is_empty() {
        return Some(vec![amounts(field.added)]);
    }
    let view = |value: &Value| {
        let shown = match (field.count(value), &value.slot) {
            (Some(count), _) => Some(count.into()),
            (_, Slot::Short(json)) => Some(json.parse()),
            (_, Slot::Long { index, .. }) => {
                Some(bodies.get(&value.by)?.0.get(usize::from(*index)).map(|json| json.parse()).unwrap_or_default())
            }
            (_, Slot::Removed | Slot::Restarted) => None,
        };
        let device = value.by.writer.device;
        Some(ValueView {
            counted: None,
            added: None,
            stands_for: Some(record.original(value.by)).filter(|original| {
                *original != value.by && (original.writer.device == device || is_trusted_shelter(membership, device))
            }),
            removed: shown.is_none(),
            value: shown.unwrap_or_default(),
            by: Some(value.by),
            device: Some(membership.name(device)),
            camp: None,
            at: value.at.0,
            revoked: is_by_revoked(membership, record, value.by),
            by_shelter: is_by_shelter(membership, record, value.by),
            by_revoked_shelter: is_by_revoked_shelter(membership, record, value.by),
            after: None,
            since: None,
        })
    };
    // A twin takes the offset of the value that it is shown for, so the order does not depend on which bodies are here.
    let whole = field.values.iter().filter(|value| !is_only_a_headline(record, field, value));
    let shown = whole.map(|value| twin_with_body(membership, record, field, value, bodies).unwrap_or(value));
    shown.map(view).chain(field.uncounted().into_iter().map(amounts).map(Some)).collect()
}

/// Gives each count of the field `name` that has had amounts their sum, and the number that it was set to.
pub(super) fn add_counted(id: RecordId, record: &Record, name: &str, views: &mut [ValueView]) {
    for view in views.iter_mut().filter(|view| view.value.is_i64()) {
        let value = record.fields[name].values.iter().find(|value| Some(value.by) == view.by);
        view.added = Some(record.fields[name].added).filter(|&added| added != 0);
        view.counted = value.filter(|it| record.has_amounts_after(id, name, it)).and_then(|value| match &value.slot {
            Slot::Short(json) => json.as_integer(),
            Slot::Removed | Slot::Restarted => Some(0),
            Slot::Long { .. } => None,
        });
    }
}

/// What the updates in a record did, as one edit.
pub(super) fn as_edit(membership: &Membership, record: &Record, bodies: &BTreeMap<UpdateId, Body>) -> Edit {
    let mut edit = Edit::default();
    for (name, field) in record.fields.iter().filter(|(name, _)| !is_note(name) && !is_device_note(name)) {
        let values = self::values(membership, record, field, bodies);
        if values.is_none() && !field.values.is_empty() {
            // A text that is not here is left out. It was no removal.
            continue;
        }
        match values
            .into_iter()
            .flatten()
            .filter(|value| value.by.is_some() || field.values.is_empty())
            .max_by_key(|value| (value.at, value.by))
        {
            Some(latest) if !latest.removed => _ = edit.set.insert(name.to_string(), latest.value),
            _ if field.values.is_empty() => _ = edit.add.insert(name.to_string(), field.added),
            _ => edit.unset.push(name.to_string()),
        }
    }
    edit
}

/// For a long value that lacks its body, a twin that has one and is known to have the same text. Any device can write
/// a marker, so only an original and a ruling on it are known to.
pub(super) fn twin_with_body<'a>(
    membership: &Membership,
    record: &Record,
    field: &'a Field,
    value: &Value,
    bodies: &BTreeMap<UpdateId, Body>,
) -> Option<&'a Value> {
    if !matches!(value.slot, Slot::Long { .. }) || bodies.contains_key(&value.by) {
        return None;
    }
    let original = record.original(value.by);
    let is_true_copy = |it: &Value| {
        let device = it.by.writer.device;
        matches!(it.slot, Slot::Long { .. })
            && record.original(it.by) == original
            && (device == original.writer.device || is_trusted_shelter(membership, device))
    };
    field.values.iter().find(|twin| is_true_copy(value) && bodies.contains_key(&twin.by) && is_true_copy(twin))
}
