//! A record as a client sees it, with its version, its age, and what is missing.

use std::collections::BTreeMap;

use floodline_api::{Age, CampNews, Coverage, Edit, EntryId, RecordView, Scope, ValueView, VersionView, WITHHELD};
use floodline_fleet::CampId;
use floodline_record::{Body, DeviceId, Field, Record, RecordId, Slot, Timestamp, UpdateId, Value};

use crate::Replica;

/// Clocks that differ by less than this are not called wrong.
const CLOCK_SLACK_S: i64 = 600;

impl Replica {
    pub(super) fn view(
        &mut self,
        id: RecordId,
        record: &Record,
        bodies: &BTreeMap<UpdateId, Body>,
        copy_of: Option<String>,
    ) -> RecordView {
        self.note_record_seen(id, record);
        let (mut fields, mut pending) = (BTreeMap::new(), Vec::new());
        for (name, field) in record.fields.iter().filter(|(_, field)| !field.is_gone()) {
            match self.values(record, field, bodies) {
                Some(values) => _ = fields.insert(name.to_string(), values),
                None => pending.push(name.to_string()),
            }
        }
        let marks = record.fields.iter().filter(|(name, _)| EntryId::with_mark(id, name, WITHHELD).is_some());
        let withheld = marks
            .filter(|(_, field)| self.is_in_force(id, field))
            .map(|(name, field)| (name.to_string(), field.values.iter().map(|value| value.by).collect()))
            .collect();
        let (written, by) = record.latest;
        let not_before = record.origin.map_or(self.roll.fleet.founded, |origin| origin.at.max(self.roll.fleet.founded));
        let clock_suspect = written.0 > self.wall.0.saturating_add(CLOCK_SLACK_S)
            || record.earliest.0 < not_before.0.saturating_sub(CLOCK_SLACK_S);
        let camp = self.roll.camp_of(by.writer.device);
        RecordView {
            id,
            kind: record.origin.map(|origin| origin.kind),
            about: record.origin.and_then(|origin| origin.about).map(|about| about.record),
            camp: self.roll.camp_of(id.writer.device).map(|camp| self.roll.camp_name(camp)),
            version: VersionView { updates: record.version.updates, digest: record.version.digest },
            age: Age { seconds: self.age_of(written), clock_suspect },
            news_age_s: self
                .news_age(|hub| hub == by.writer.device || (camp.is_some() && self.roll.camp_of(hub) == camp)),
            copy_of,
            fields,
            pending,
            withheld,
        }
    }

    /// What the updates in a record did, as one edit.
    pub(super) fn as_edit(&self, record: &Record, bodies: &BTreeMap<UpdateId, Body>) -> Edit {
        let mut edit = Edit::default();
        for (name, field) in &record.fields {
            let values = self.values(record, field, bodies).into_iter().flatten();
            match values.max_by_key(|value| (value.at, value.by)) {
                Some(latest) if !latest.removed => _ = edit.set.insert(name.to_string(), latest.value),
                _ if field.values.is_empty() => _ = edit.add.insert(name.to_string(), field.added),
                _ => edit.unset.push(name.to_string()),
            }
        }
        edit
    }

    /// Nothing if one of the field's values is still on its way.
    pub(super) fn values(
        &self,
        record: &Record,
        field: &Field,
        bodies: &BTreeMap<UpdateId, Body>,
    ) -> Option<Vec<ValueView>> {
        // Without the create, a count lacks its start.
        if record.origin.is_none() && field.values.is_empty() {
            return None;
        }
        if field.values.is_empty() {
            let at = record.latest.0.0;
            return Some(vec![ValueView {
                value: field.added.into(),
                removed: false,
                by: None,
                device: None,
                at,
                revoked: false,
                by_shelter: false,
            }]);
        }
        let view = |value: &Value| {
            let shown = match (field.count(value), &value.slot) {
                (Some(count), _) => Some(count.into()),
                (_, Slot::Short(json)) => Some(json.parse()),
                (_, Slot::Long { index, .. }) => {
                    Some(bodies.get(&value.by)?.0.get(usize::from(*index)).map(|json| json.parse()).unwrap_or_default())
                }
                (_, Slot::Removed) => None,
            };
            let device = value.by.writer.device;
            Some(ValueView {
                removed: shown.is_none(),
                value: shown.unwrap_or_default(),
                by: Some(value.by),
                device: Some(self.roll.name(device)),
                at: value.at.0,
                revoked: self.roll.is_revoked(device),
                by_shelter: self.is_trusted_shelter(device),
            })
        };
        field.values.iter().map(view).collect()
    }

    pub(super) fn age_of(&self, time: Timestamp) -> u64 {
        self.wall.0.saturating_sub(time.0).max(0) as u64
    }

    /// When each hub's stream was last written to, as of this device's view.
    fn news(&self) -> impl Iterator<Item = (DeviceId, Timestamp)> + '_ {
        let written = if self.has_pocket() { &self.pocket.cut.written } else { self.log.written() };
        written.iter().filter(|(_, at)| **at > Timestamp::default()).map(|(stream, &at)| (stream.0.device, at))
    }

    fn news_age(&self, is_from: impl Fn(DeviceId) -> bool) -> Option<u64> {
        self.news().filter(|&(hub, _)| is_from(hub)).map(|(_, at)| self.age_of(at)).min()
    }

    pub(super) fn camp_news(&self) -> Vec<CampNews> {
        let mut ages = BTreeMap::new();
        for (camp, age) in self.news().filter_map(|(hub, at)| Some((self.roll.camp_of(hub)?, self.age_of(at)))) {
            ages.entry(camp).and_modify(|least: &mut u64| *least = age.min(*least)).or_insert(age);
        }
        let camps = self.roll.fleet.camps.iter().zip(0..);
        camps.map(|(name, camp)| CampNews { camp: name.clone(), age_s: ages.get(&CampId(camp)).copied() }).collect()
    }

    pub(super) fn coverage(&self, scope: Scope, source: Option<String>) -> Coverage {
        Coverage { scope, copy_of: source.filter(|_| scope != Scope::OwnRecords), news: self.camp_news() }
    }
}
