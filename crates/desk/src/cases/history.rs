//! Who changed an entry, and how. A record keeps only its current values, so each write from a page adds a note.

use std::collections::BTreeMap;

use floodline_api::{
    Edit, EntryId, GUEST, MAX_FIELD_NAME_BYTES, PLACE, RecordId, RecordView, SAME, SHORT_OBJECT_CHARS, UpdateId,
    ValueView, WITHHELD, Written,
};
use serde_json::Value;

use super::marks;
use super::notices::{MESSAGE, READ};
use crate::device::Device;
use crate::fields::text;
use crate::ids::fingerprint;
use crate::on_screen::OnScreen;
use crate::problem::Outcome;

/// Followed by a part of the write's key: a list of the member of staff, what they did, and the fields that they changed.
pub const HISTORY: &str = floodline_api::HISTORY;
/// A name or a value is cut to this length, so that a note has room for several.
const MAX_TEXT_CHARS: usize = 40;

pub const FILED: &str = "filed";
const CHANGED: &str = "changed";

/// One write to an entry.
#[derive(Debug)]
pub struct Event {
    pub by: UpdateId,
    pub at: i64,
    pub device: String,
    /// Missing unless it was made on one of the desk's pages.
    pub staff: Option<String>,
    /// Its wording is under `did`.
    pub action: String,
    /// Each field that it changed, with the new value of a status, a place or a contact.
    pub changes: Vec<(String, String)>,
}

/// The field and the value that say who made a write, unless the guest's id leaves no room for the field's name.
fn note(entry: &EntryId, staff: &str, key: &str, action: &str, changes: Vec<String>) -> Option<(String, Value)> {
    let mut list: Vec<_> = [shortened(staff), action.into()].into_iter().chain(changes).collect();
    while list.len() > 2 && Value::from(list.clone()).to_string().chars().count() > SHORT_OBJECT_CHARS {
        list.pop();
    }
    let field = entry.mark(&format!("{HISTORY}{}", &fingerprint([key])[..6]));
    (field.len() <= MAX_FIELD_NAME_BYTES).then(|| (field, list.into()))
}

/// The note in a new report or sighting.
pub fn first_note(staff: &str) -> (String, Value) {
    (format!("{HISTORY}0"), vec![shortened(staff), FILED.into()].into())
}

/// The note for an edit of one entry, unless it is only bookkeeping. `replaces` is whether the edit takes the place of any value.
pub fn note_of(record: RecordId, edit: &Edit, replaces: bool, staff: &str, key: &str) -> Option<(String, Value)> {
    let fields: Vec<_> = edit.set.keys().chain(&edit.unset).chain(edit.keep.keys()).collect();
    let entry = EntryId::owning(record, fields.first()?);
    let (mut action, mut changes) = (CHANGED, Vec::new());
    for field in fields {
        let value = edit.set.get(field);
        let either = |yes, no| if value.is_some_and(|it| it == true) { yes } else { no };
        match field.strip_prefix(&entry.mark("")).unwrap_or(field) {
            guest if guest.starts_with(GUEST) && value.is_none() => action = "checked_out",
            guest if guest.starts_with(GUEST) => action = if replaces { "corrected" } else { "checked_in" },
            mark if mark.starts_with(SAME) => action = either("linked", "unlinked"),
            mark if mark.starts_with(MESSAGE) => action = "message",
            mark if mark.starts_with(READ) => action = "read",
            WITHHELD if action == CHANGED => action = either("withheld", "released"),
            name @ ("status" | PLACE | "contact") => {
                changes.insert(0, format!("{name}={}", shortened(&value.map(text).unwrap_or_default())));
            }
            name => changes.extend(is_for_people(name).then(|| name.to_owned())),
        }
    }
    if action == CHANGED && changes.is_empty() { None } else { note(&entry, staff, key, action, changes) }
}

impl Device {
    /// As `edit`, for an edit that writes some values again unchanged. The history lists only its `changes`.
    pub async fn edit_account(
        &self,
        view: &RecordView,
        mut edit: Edit,
        changes: &Edit,
        seen: OnScreen,
        key: String,
    ) -> Outcome<Written> {
        let mut unnamed = self.clone();
        edit.set.extend(unnamed.author.take().and_then(|staff| note_of(view.id, changes, true, &staff, &key)));
        unnamed.edit(view, edit, seen, key).await
    }
}

fn shortened(text: &str) -> String {
    text.chars().take(MAX_TEXT_CHARS).collect()
}

/// Whether a field holds something that was typed, and not the desk's or an import's bookkeeping.
fn is_for_people(field: &str) -> bool {
    !field.contains('/') && !["follows", "since", "source_date"].contains(&field) && !field.starts_with("imported")
}

/// The member of staff who made a write to an entry, if it says.
pub fn author(view: &RecordView, entry: &EntryId, by: Option<UpdateId>) -> Option<String> {
    marks(view, entry, HISTORY).into_iter().find(|(_, note)| note.by == by).map(|(_, note)| text(&note.value[0]))
}

/// A write and those that were made in its place are one event.
fn original(view: &RecordView, value: &ValueView) -> Option<UpdateId> {
    value.by.map(|by| if view.is_create(by) { view.id } else { value.stands_for.unwrap_or(by) })
}

/// Every write to an entry that has left a note, and every other write that still has a value in it.
pub fn events(view: &RecordView, entry: &EntryId) -> Vec<Event> {
    let mut events = BTreeMap::new();
    let own = view.fields.iter().filter(|(field, _)| EntryId::owning(view.id, field) == *entry);
    for (field, value) in own.flat_map(|(field, values)| values.iter().map(move |value| (field, value))) {
        let Some(by) = original(view, value) else { continue };
        let event = events.entry(by).or_insert_with(|| Event {
            by,
            at: value.at,
            device: value.device.clone().unwrap_or_default(),
            staff: None,
            action: if view.is_create(by) && entry.guest.is_none() { FILED } else { CHANGED }.into(),
            changes: Vec::new(),
        });
        let name = field.strip_prefix(&entry.mark("")).unwrap_or("guest");
        let name = if name.starts_with(SAME) { "link" } else { name };
        if event.action == CHANGED && is_for_people(name) {
            let shown = if ["status", PLACE].contains(&name) { text(&value.value) } else { String::new() };
            event.changes.push((name.into(), shown));
        }
    }
    for (_, note) in marks(view, entry, HISTORY) {
        if let Some(event) = original(view, note).and_then(|by| events.get_mut(&by))
            && let Some([staff, action, changes @ ..]) = note.value.as_array().map(Vec::as_slice)
        {
            let change = |change: String| match change.split_once('=') {
                Some((field, value)) => (field.into(), value.into()),
                None => (change, String::new()),
            };
            (event.staff, event.action) = (Some(text(staff)), text(action));
            event.changes = changes.iter().map(text).map(change).collect();
        }
    }
    events.into_values().filter(|event| event.action != CHANGED || !event.changes.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_of_the_largest_edit_still_travels_with_its_summary() {
        let long = Value::from("\"".repeat(120));
        let fields = ["name", "status", "place", "camp", "age", "sex", "description", "contact"];
        let edit = Edit { set: fields.map(|field| (field.into(), long.clone())).into(), ..Edit::default() };
        let (_, note) = note_of("1-00000001-1".parse().unwrap(), &edit, true, &"名".repeat(64), "key").unwrap();
        assert!(note.to_string().chars().count() <= SHORT_OBJECT_CHARS, "{note}");
        assert_eq!(note[1], CHANGED);
    }
}
