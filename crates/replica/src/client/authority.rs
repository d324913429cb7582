//! Whose word a value is: a shelter's, a revoked device's, or anybody else's. It depends only on the record and the membership.

use floodline_api::is_explicit_false;
use floodline_fleet::Role;
use floodline_record::{DeviceId, Field, Record, RecordId, Slot, UpdateId, Value, is_device_note};

use super::device_notes::may_have_missed;
use crate::membership::Membership;

/// A stolen shelter has no more say than a handheld.
pub(crate) fn is_trusted_shelter(membership: &Membership, device: DeviceId) -> bool {
    membership.get(device).is_some_and(|claims| claims.role == Role::Shelter) && !membership.is_revoked(device)
}

/// A stand-in has no more say than its original, and no more than the device that wrote it again.
pub(crate) fn is_by_shelter(membership: &Membership, record: &Record, by: UpdateId) -> bool {
    let is_trusted = |id: UpdateId| is_trusted_shelter(membership, id.writer.device);
    is_trusted(by) && is_trusted(record.original(by))
}

/// An update for which only revoked devices have vouched may be theirs, whatever writer it names.
pub(crate) fn is_by_revoked(membership: &Membership, record: &Record, by: UpdateId) -> bool {
    membership.verdicts.has_revocations()
        && [by, record.original(by)]
            .iter()
            .any(|&id| membership.is_revoked(id.writer.device) || membership.is_unproved(id))
}

/// Whether it would be a shelter's word, but for a revocation.
pub(crate) fn is_by_revoked_shelter(membership: &Membership, record: &Record, by: UpdateId) -> bool {
    let is_shelters = |id: UpdateId| membership.get(id.writer.device).is_some_and(|it| it.role == Role::Shelter);
    is_by_revoked(membership, record, by) && is_shelters(by) && is_shelters(record.original(by))
}

/// The stand-ins for the create of the record `id` that have that create's say: a shelter's, or its own writer's.
pub(super) fn created_again(membership: &Membership, id: RecordId, record: &Record) -> Vec<UpdateId> {
    let may_rule = |device| device == id.writer.device || is_trusted_shelter(membership, device);
    record.stand_ins_for_create(id).map(|(by, _)| by).filter(|by| may_rule(by.writer.device)).collect()
}

/// Whether a `withheld` field of the record `id` is in force. Only a shelter can lift a mark, and any other value
/// counts as one, since it may have replaced one. A create has replaced nothing.
pub(crate) fn is_in_force(membership: &Membership, id: RecordId, record: &Record, field: &Field) -> bool {
    let lifts = |value: &Value| {
        let says_no = match &value.slot {
            Slot::Short(json) => is_explicit_false(&json.parse()),
            Slot::Long { .. } | Slot::Restarted => false,
            Slot::Removed => true,
        };
        // An amount that the value has not absorbed is shown with it, so the mark no longer reads as false.
        says_no
            && value.absorbed == field.added
            && (value.by == id
                || is_by_shelter(membership, record, value.by)
                || created_again(membership, id, record).contains(&value.by))
    };
    field.values.is_empty() || !field.values.iter().all(lifts)
}

/// A record does not say who added each amount, so any of its editors may have, or anybody if it has too many to name.
pub(super) fn bears_on_revoked(membership: &Membership, id: RecordId, record: &Record) -> bool {
    // A device's note can outlast the value that it describes, and then nothing reads it.
    let fields = record.fields.iter().filter(|(name, _)| !is_device_note(name));
    let values = fields.flat_map(|(_, field)| &field.values).map(|value| value.by);
    let revoked_edits =
        || record.last_edits().into_iter().flatten().filter(|&&by| is_by_revoked(membership, record, by));
    let has_amounts_after = |name: &str, value: &Value| {
        let is_a_stocktake = matches!(&value.slot, Slot::Short(json) if json.as_integer().is_some());
        record.has_amounts_after(id, name, value)
            || (is_a_stocktake
                && record.has_amounts_in(name)
                && revoked_edits().any(|&edit| may_have_missed(id, record, name, value, edit)))
    };
    let is_counting = |name: &str, field: &Field| match field.values.as_slice() {
        [] => record.has_amounts_in(name),
        values => values.iter().any(|value| has_amounts_after(name, value)),
    };
    let editors = record.editors.iter().chain(&record.valueless).flatten().copied();
    let has_amounts =
        membership.verdicts.has_revocations() && record.fields.iter().any(|(name, field)| is_counting(name, field));
    (has_amounts && record.last_edits().is_none())
        || values.chain(editors.filter(|_| has_amounts)).any(|by| is_by_revoked(membership, record, by))
}
