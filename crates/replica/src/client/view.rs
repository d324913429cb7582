//! A record as a client sees it, with its version, its age, and what is missing.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Age, EntryId, GUEST, RecordView, ValueView, VersionView, WITHHELD};
use floodline_context::time::FOUNDING_SLACK_S;
use floodline_record::{Body, Field, Record, RecordId, Slot, Timestamp, UpdateId, is_device_note, is_note};

use super::authority::{bears_on_revoked, created_again, is_in_force};
use super::news::{Latest, News};
use super::values;
use crate::log::indexed::IndexedLog;
use crate::log::{CLOCK_SLACK_S, is_in_the_future};
use crate::member::{Cache, LocalView, Outdated};
use crate::membership::Membership;
use crate::membership::undoing::{credit_first_writer, first_stamp};
use crate::version::Stream;

/// A value that has been written again is shown once, however many stand-ins it has, and even if the original is here.
fn without_twins(record: &Record, values: Vec<ValueView>) -> Vec<ValueView> {
    if values.len() < 2 {
        return values;
    }
    let (mut kept, mut by_original) = (Vec::<ValueView>::new(), BTreeMap::<_, Vec<usize>>::new());
    for value in values {
        let original = value.by.map(|by| record.original(by));
        let same_write = by_original.entry(original).or_default();
        match same_write.iter().find(|&&at| kept[at].value == value.value) {
            // The original does not share the fate of a device that wrote it again.
            Some(&at) if value.by == original => kept[at] = value,
            Some(_) => {}
            None => {
                same_write.push(kept.len());
                kept.push(value);
            }
        }
    }
    kept
}

/// A client that has seen a value has seen its twins, which were not shown apart from it.
pub(super) fn add_twins(record: &Record, seen: &mut Vec<UpdateId>) {
    let originals: BTreeSet<_> = seen.iter().map(|&id| record.original(id)).collect();
    let writes: BTreeSet<_> = record.fields.values().flat_map(|field| &field.values).map(|value| value.by).collect();
    let twins = writes.into_iter().filter(|&by| originals.contains(&record.original(by)) && !seen.contains(&by));
    seen.extend(twins.collect::<Vec<_>>());
}

/// Whether a write is stamped in the future, or before the fleet was founded.
pub(super) fn is_misdated(wall: Timestamp, membership: &Membership, at: Timestamp) -> bool {
    let founded = membership.fleet.founded.0.saturating_sub(FOUNDING_SLACK_S);
    is_in_the_future(at, wall) || at.0 < founded.saturating_sub(CLOCK_SLACK_S)
}

pub(super) fn age_of(wall: Timestamp, time: Timestamp) -> u64 {
    wall.0.saturating_sub(time.0).max(0) as u64
}

/// What the device has heard, which includes the news that it only carries: its view moves only when it is read.
pub(super) fn heard(log: &IndexedLog, cache: &Cache) -> BTreeMap<Stream, Timestamp> {
    let mut written = log.written().clone();
    let is_ahead = |stream: &&Stream| cache.cut.vector.get(**stream) > log.vector().get(**stream);
    written.extend(cache.cut.written.iter().filter(|(stream, _)| is_ahead(stream)));
    written
}

pub(crate) struct Presenter<'a> {
    pub local: LocalView<'a>,
    pub wall: Timestamp,
    pub membership: &'a Membership,
    pub outdated: &'a Outdated,
}

impl<'a> Presenter<'a> {
    pub(super) fn record(
        &self,
        latest: &Latest,
        id: RecordId,
        record: &Record,
        bodies: &BTreeMap<UpdateId, Body>,
        copy_of: Option<String>,
    ) -> RecordView {
        let (mut fields, mut pending) = (BTreeMap::new(), Vec::new());
        let outdated = self.outdated.fields(id);
        for (name, field) in
            record.fields.iter().filter(|(name, field)| !field.is_gone() && !is_note(name) && !is_device_note(name))
        {
            // What this device wrote itself stays readable, however old it is.
            let is_stale = outdated.is_some_and(|fields| fields.contains(name))
                && field.values.iter().any(|value| value.slot != Slot::Removed)
                && !field.values.iter().any(|value| value.by.writer.device == self.local.me.device);
            match values::values(self.membership, record, field, bodies).filter(|_| !is_stale) {
                Some(mut values) => {
                    values::add_counted(id, record, name, &mut values);
                    values.iter_mut().for_each(|value| credit_first_writer(self.membership, record, name, value));
                    values.iter_mut().for_each(|value| super::device_notes::annotate(id, record, name, value));
                    values.extend(record.count_in_doubt(name).map(|count| values::unattributed(record, count)));
                    fields.insert(name.to_string(), without_twins(record, values));
                }
                None => pending.push(name.to_string()),
            }
        }
        let marks = record.fields.iter().filter(|(name, _)| EntryId::with_mark(id, name, WITHHELD).is_some());
        let withheld = marks
            .filter(|(_, field)| is_in_force(self.membership, id, record, field))
            .map(|(name, field)| (name.to_string(), field.values.iter().map(|value| value.by).collect()))
            .collect();
        let gone = record.fields.iter().filter(|(name, field)| name.starts_with(GUEST) && field.is_gone());
        let removal = |name: &str, field: &Field| {
            field.values.iter().map(|it| first_stamp(self.membership, record, name, it)).max_by_key(|it| it.at)
        };
        let departed: BTreeMap<_, _> =
            gone.filter_map(|(name, field)| Some((name.to_string(), removal(name, field)?))).collect();
        let left_as = departed.keys().map(|name| (name.clone(), record.departed_values(name)));
        let left_as = left_as.filter(|(_, values)| !values.is_empty()).collect();
        let (written, by) = record.latest;
        let founded = Timestamp(self.membership.fleet.founded.0.saturating_sub(FOUNDING_SLACK_S));
        let not_before = record.origin.map_or(founded, |origin| origin.at.max(founded));
        let clock_suspect =
            is_in_the_future(written, self.wall) || record.earliest.0 < not_before.0.saturating_sub(CLOCK_SLACK_S);
        let (news_age_s, news_from) = latest.near(self.membership, by.writer.device).unzip();
        let stamps = fields.values().flatten().flat_map(|it| [it.by, it.stands_for, it.since.map(|since| since.by)]);
        let stamps = stamps.flatten().chain(departed.values().map(|left| left.by)).chain([id]);
        let doubt = |by: UpdateId| Some((by, self.membership.clock_doubts(by.writer.device)?.of_write(by.seq)?));
        let clock_doubts = stamps.filter_map(doubt).collect();
        RecordView {
            id,
            kind: record.origin.map(|origin| origin.kind),
            about: record.origin.and_then(|origin| origin.about).map(|about| about.record),
            may_precede_its_subject: record.origin.and_then(|origin| origin.about).is_some_and(|about| !about.seen),
            camp: self.membership.camp_of(id.writer.device).map(|camp| self.membership.camp_name(camp)),
            version: VersionView { updates: record.version.updates, digest: record.version.digest },
            age: Age { seconds: age_of(self.wall, written), at: written.0, clock_suspect },
            clock_doubts,
            news_age_s,
            news_from,
            copy_of,
            fields,
            pending,
            pending_values: BTreeMap::new(),
            withheld,
            departed,
            left_as,
            erased: BTreeMap::new(),
            is_erased: false,
            created_again: created_again(self.membership, id, record),
            outdated: outdated.is_some(),
            revoked: bears_on_revoked(self.membership, id, record),
        }
        .with_camps(|device| self.membership.home_camp(device))
    }

    /// A record's short values, for a caller that shows them to nobody.
    pub fn summary(&self, id: RecordId, record: &Record) -> RecordView {
        self.record(&self.news().latest(None), id, record, &BTreeMap::new(), None)
    }

    /// As of this device's view, and so of what it shows.
    pub(super) fn news(&self) -> News<'a> {
        News::new(
            self.membership,
            self.wall,
            if self.local.has_cache() { &self.local.cache.cut.written } else { self.local.log.written() },
        )
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::{DeviceId, Draft, Target, Writer};
    use serde_json::json;

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_revoked_devices_amount_is_flagged_among_over_a_thousand_editors() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let (rice, thief) = (bed.create(0, json!({"quantity": 5000})), bed.devices[1].me.device);
        let mut record = bed.devices[0].local().own_copy(rice).unwrap();
        for device in (1000..2024).map(DeviceId).chain([thief]) {
            let id = UpdateId { writer: Writer { device, incarnation: 7 }, seq: 1 };
            let draft = Draft { add: [("quantity".into(), -1)].into(), ..Draft::default() };
            record.apply(&draft.into_update(id, Timestamp(0), Target::Edit(rice), &record).unwrap().0);
        }
        assert!(!bears_on_revoked(&bed.devices[0].membership, rice, &record));
        bed.ask(0, Request::Revoke(thief));
        assert!(bears_on_revoked(&bed.devices[0].membership, rice, &record), "a revoked editor cannot be flagged");
    }

    #[test]
    fn a_count_that_restarts_from_an_unset_says_that_amounts_have_changed_it() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let report = bed.create(0, json!({"age": 7}));
        bed.edit(0, report, json!({"unset": ["age"]}));
        bed.meet(1, 0);
        bed.edit(1, report, json!({"add": {"age": 30}}));
        let age = &bed.read(1, report).unwrap().fields["age"][0];
        assert_eq!((&age.value, age.counted), (&json!(30), Some(0)));
    }
}
