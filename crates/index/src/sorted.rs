//! Picks the records that come first in a sorted and filtered list, so that the rest need not be sent to the client.

use std::collections::BTreeMap;

use floodline_api::{RecordView, SortKey, ValueView, Window};
use floodline_record::{DeviceId, Kind, Record, RecordId, Slot, Value};

/// One request sorts at most this many records, so that it holds up the device's other work only for milliseconds.
pub(super) const MAX_SORTED: usize = 4096;

/// The first few records in a window, among those that have been offered.
pub(super) struct First<'a> {
    window: &'a Window,
    limit: usize,
    records: BTreeMap<SortKey, Record>,
}

impl<'a> First<'a> {
    pub fn new(window: &'a Window, limit: usize) -> Self {
        Self { window, limit, records: BTreeMap::new() }
    }

    pub fn offer(&mut self, id: RecordId, record: Record, home_camp: impl Fn(DeviceId) -> Option<String>) {
        let outline = outline(|kind, field| self.window.reads(kind, field), id, &record, home_camp);
        if let Some(key) = self.window.key(&outline) {
            self.records.insert(key, record);
        }
        if self.records.len() > self.limit {
            self.records.pop_last();
        }
    }

    /// Whether it has no room for a record with this key or a later one.
    pub fn ends_before(&self, key: &SortKey) -> bool {
        self.records.len() == self.limit && self.records.last_key_value().is_some_and(|(last, _)| last < key)
    }

    /// In the order of their ids.
    pub fn into_records(self) -> Vec<(RecordId, Record)> {
        let mut first: Vec<_> = self.records.into_iter().map(|(key, record)| (key.record, record)).collect();
        first.sort_by_key(|(id, _)| *id);
        first
    }
}

/// A record's summary, with only the fields that a list `reads`.
pub(super) fn outline(
    reads: impl Fn(Option<Kind>, &str) -> bool,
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
            by_revoked_shelter: false,
            ..ValueView::default()
        })
    };
    for (name, field) in record.fields.iter().filter(|(name, field)| reads(kind, name) && !field.is_gone()) {
        if field.values.iter().any(|value| matches!(value.slot, Slot::Long { .. })) {
            pending.push(name.to_string());
        } else {
            let mut values = Vec::from_iter(field.values.iter().filter_map(short));
            values.iter_mut().for_each(|value| crate::notes::annotate(id, record, name, value));
            fields.insert(name.to_string(), values);
        }
    }
    let view = RecordView { id, kind, camp: home_camp(id.writer.device), fields, pending, ..RecordView::default() };
    view.with_camps(home_camp)
}
