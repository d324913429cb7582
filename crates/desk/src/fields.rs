//! Reading a record's fields as text, and editing them without overwriting anything unseen.

use floodline_api::{CAMP, Edit, PLACE, RecordView, UpdateId, ValueView};
use serde_json::Value;

/// The updates that wrote what a view shows of these fields.
pub fn seen(view: &RecordView, wanted: impl Fn(&str) -> bool) -> Vec<UpdateId> {
    let values = view.fields.iter().filter(|field| wanted(field.0)).flat_map(|field| field.1);
    let mut seen: Vec<_> = values.filter_map(|value| value.by).collect();
    seen.sort();
    seen.dedup();
    seen
}

/// As `seen`, for one field. It does not go through a roster's thousands of others.
pub fn writers_in(view: &RecordView, field: &str) -> Vec<UpdateId> {
    let writers = view.fields.get(field).into_iter().flatten().filter_map(|value| value.by);
    Vec::from_iter(std::collections::BTreeSet::from_iter(writers))
}

/// The updates that gave a field this very value. Several may have, if their writers agreed without knowing it.
pub fn writers_of(view: &RecordView, field: &str, value: &Value) -> Vec<UpdateId> {
    view.fields.get(field).into_iter().flatten().filter(|it| it.value == *value).filter_map(|it| it.by).collect()
}

/// A field's values, or those that have arrived if it is pending.
pub fn values_here<'a>(view: &'a RecordView, field: &str) -> &'a [ValueView] {
    let arrived = || view.pending_values.get(field).map(|values| &values.here);
    view.fields.get(field).or_else(arrived).map_or(&[], Vec::as_slice)
}

/// Whether a field is one of those that make up a `Place`.
pub fn says_where(field: &str) -> bool {
    [PLACE, CAMP].contains(&field)
}

/// An edit that sets one field.
pub fn setting(field: impl Into<String>, value: impl Into<Value>) -> Edit {
    Edit { set: [(field.into(), value.into())].into(), ..Edit::default() }
}

/// Any value as text for a person to read.
pub fn text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

/// A field's first value as text, or nothing.
pub fn field(view: &RecordView, name: &str) -> String {
    view.value(name).map(text).unwrap_or_default()
}

/// Each different value of a field, as text. There are several only in a dispute.
pub fn accounts(view: &RecordView, field: &str) -> Vec<String> {
    distinct(view.values(field).map(|value| text(&value.value)))
}

/// The texts that are not empty, once each.
pub fn distinct(texts: impl Iterator<Item = String>) -> Vec<String> {
    let mut all: Vec<String> = Vec::new();
    for text in texts.filter(|text| !text.is_empty()) {
        all.extend((!all.contains(&text)).then_some(text));
    }
    all
}

/// Whether writers gave a field different values, or places in different camps, without seeing each other's.
pub fn is_disputed(view: &RecordView, field: &str) -> bool {
    view.fields.get(field).is_some_and(|values| {
        values.iter().any(|value| (&value.value, &value.camp) != (&values[0].value, &values[0].camp))
    })
}
