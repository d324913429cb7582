//! The people whom a write or a roster tells of, without the cost of making an `Entry` of each.

use floodline_api::{GUEST, RELATIVES, RecordView, brief_text};
use floodline_names::Person;
use floodline_node::Change;
use serde_json::Value;

use crate::age::Age;
use crate::fields::text;
use crate::matching::person;

/// A guest or a place is either a name, or an object that has one.
fn name_of(value: &Value) -> String {
    text(value.get("name").unwrap_or(value))
}

fn described(names: Vec<String>, place: &Value, value: impl Fn(&str) -> Value) -> Person {
    let age = Age::of([&value("age")].into_iter());
    person(names, age, &text(&value("sex")), &name_of(place), &brief_text(&value(RELATIVES)))
}

/// Each guest that it names, and the person of a report or a sighting if it names them.
pub fn in_change(change: &Change) -> Vec<Person> {
    let value = |field: &str| change.value(field).unwrap_or_default();
    let (mut people, mut own_names, place) = (Vec::new(), Vec::new(), value("place"));
    for (field, name) in change.names() {
        if field.starts_with(GUEST) {
            let guest = value(field);
            people.push(described(vec![name], &place, |key| guest[key].clone()));
        } else {
            own_names.push(name);
        }
    }
    if !own_names.is_empty() {
        people.push(described(own_names, &place, value));
    }
    people
}

/// Its guests, with those who have left. Nothing if it lacks the name of any of them.
pub fn on_roster(roster: &RecordView) -> Option<Vec<Person>> {
    let place = roster.value("place").cloned().unwrap_or_default();
    let present = roster.fields.keys().filter(|field| field.starts_with(GUEST)).flat_map(|field| roster.values(field));
    let guests = present.map(|guest| &guest.value).chain(roster.left_as.values().flatten());
    let has_all = roster.departed.keys().all(|guest| roster.left_as.contains_key(guest));
    has_all.then(|| guests.map(|guest| described(vec![name_of(guest)], &place, |key| guest[key].clone())).collect())
}
