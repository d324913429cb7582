//! Picks the records that come first in a sorted and filtered list, so that the rest need not be sent to the client.

use std::collections::BTreeMap;

use floodline_api::{RecordView, ValueView, Window};
use floodline_record::{DeviceId, Record, RecordId, Slot, Value};

/// One request sorts at most this many records, so that it holds up the device's other work only for milliseconds.
pub(super) const MAX_SORTED: usize = 4096;

/// The first `limit` of these records in the window, in the order of their ids.
pub(super) fn first_in(
    window: &Window,
    records: impl Iterator<Item = (RecordId, Record)>,
    limit: usize,
    home_camp: impl Fn(DeviceId) -> Option<String>,
) -> Vec<(RecordId, Record)> {
    let mut first = BTreeMap::new();
    for (id, record) in records {
        if let Some(key) = window.key(&outline(window, id, &record, &home_camp)) {
            first.insert(key, record);
        }
        if first.len() > limit {
            first.pop_last();
        }
    }
    let mut first: Vec<_> = first.into_iter().map(|(key, record)| (key.record, record)).collect();
    first.sort_by_key(|(id, _)| *id);
    first
}

/// As much of a record's summary as a window reads.
fn outline(
    window: &Window,
    id: RecordId,
    record: &Record,
    home_camp: impl Fn(DeviceId) -> Option<String>,
) -> RecordView {
    let kind = record.origin.map(|origin| origin.kind);
    let (mut fields, mut pending) = (BTreeMap::new(), Vec::new());
    let short = |value: &Value| {
        let Slot::Short(json) = &value.slot else { return None };
        Some(ValueView {
            value: json.parse(),
            by: Some(value.by),
            at: value.at.0,
            stands_for: Some(record.original(value.by)).filter(|original| *original != value.by),
            // At worst, a false note of a restored value puts a place under the wrong camp in a filter.
            by_shelter: true,
            ..ValueView::default()
        })
    };
    for (name, field) in record.fields.iter().filter(|(name, field)| window.reads(kind, name) && !field.is_gone()) {
        if field.values.iter().any(|value| matches!(value.slot, Slot::Long { .. })) {
            pending.push(name.to_string());
        } else {
            fields.insert(name.to_string(), field.values.iter().filter_map(short).collect());
        }
    }
    let view = RecordView { id, kind, camp: home_camp(id.writer.device), fields, pending, ..RecordView::default() };
    view.with_camps(home_camp)
}
