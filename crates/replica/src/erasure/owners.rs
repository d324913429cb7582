//! A write's long values are stored as one text, under one digest, so an erasure can destroy them only together.

use floodline_api::{EntryId, Refusal};
use floodline_record::{AGAIN, Draft, RecordId, is_long_value};

/// Refuses a write whose text could not be destroyed for one guest without taking somebody else's values too.
pub(crate) fn check_one_owner(draft: &Draft) -> Result<(), Refusal> {
    // A write that stands in for an earlier one must say all that it did.
    if draft.set.keys().any(|field| field.starts_with(AGAIN)) {
        return Ok(());
    }
    let owner = |field: &str| EntryId::owning(RecordId::default(), field).guest;
    if draft.set.keys().all(|field| owner(field).is_none()) {
        return Ok(());
    }
    let mut long = draft.set.iter().filter(|(field, value)| is_long_value(field, value)).map(|(field, _)| field);
    let Some(first) = long.next() else { return Ok(()) };
    match long.find(|field| owner(field) != owner(first)) {
        None => Ok(()),
        Some(other) => Err(Refusal::Invalid(format!(
            "{first:?} and {other:?} are both long, and could not be erased apart: \
             give each guest's long values in a write of their own"
        ))),
    }
}
