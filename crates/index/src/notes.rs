//! Reading the notes that a device has added to an edit. A view gives each as a value's `after` or `since`.

use floodline_api::{ACCOUNT, EntryId, GUEST, SINCE, ValueView};
use floodline_record::{NoteName, Record, RecordId, Slot, UpdateId};
use serde::de::DeserializeOwned;

pub fn note_on(record: RecordId, field: &str) -> Option<NoteName> {
    match field.starts_with(GUEST) {
        true => NoteName::on(&EntryId::of_field(record, field).mark(SINCE)),
        false => NoteName::on(field),
    }
}

pub fn noted<T: DeserializeOwned>(id: RecordId, record: &Record, field: &str, by: UpdateId) -> Option<T> {
    match &record.fields.get(note_on(id, field)?.as_str())?.values.iter().find(|note| note.by == by)?.slot {
        Slot::Short(json) => serde_json::from_value(json.parse()).ok(),
        _ => None,
    }
}

/// Gives a value of that field whatever its device noted with it.
pub fn annotate(id: RecordId, record: &Record, field: &str, value: &mut ValueView) {
    let Some(by) = value.by.filter(|&by| by != id) else { return };
    if ACCOUNT.contains(&field) {
        value.after = noted(id, record, field, by);
    } else if field.starts_with(GUEST) {
        value.since = noted(id, record, field, by);
    }
}
