//! Releases that have been accepted, and that take effect once the cache includes the record's last write.
//!
//! Receipts can reach a handheld before the refresh that brings the same write into its cache. Until that refresh, reads
//! apply the write on top of the cached record, so the record has to stay.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{RecordId, UpdateId};

use crate::storage::rows::Rows;

const KEY_PREFIX: &[u8] = b"release ";

/// For each record, the last write that this device had made to it when it was released.
pub(crate) struct PendingReleases(BTreeMap<RecordId, UpdateId>);

fn key(record: RecordId) -> Vec<u8> {
    [KEY_PREFIX, &record.to_key()].concat()
}

impl PendingReleases {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut pending = BTreeMap::new();
        disk.each(Table::State, KEY_PREFIX, |key, last_write: UpdateId| {
            pending.extend(RecordId::from_key(key).map(|record| (record, last_write)));
        });
        Self(pending)
    }

    pub fn add(&mut self, disk: &mut dyn Disk, record: RecordId, last_write: UpdateId) {
        self.0.insert(record, last_write);
        disk.save(Table::State, &key(record), &last_write);
    }

    /// Removes and returns the releases whose last write is now cached.
    pub fn take_due(&mut self, disk: &mut dyn Disk, is_cached: impl Fn(UpdateId) -> bool) -> Vec<(RecordId, UpdateId)> {
        let due: Vec<_> = self.0.extract_if(.., |_, last_write| is_cached(*last_write)).collect();
        for &(record, _) in &due {
            disk.delete(Table::State, &key(record));
        }
        due
    }
}

/// Records that have been released, and stay only because a record that is kept is about them.
pub(crate) struct ReleasedSubjects;

impl ReleasedSubjects {
    fn key(record: RecordId) -> Vec<u8> {
        [&b"released subject "[..], &record.to_key()].concat()
    }

    pub fn add(disk: &mut dyn Disk, record: RecordId) {
        disk.put(Table::State, &Self::key(record), &[0]);
    }

    /// Returns whether it was one.
    pub fn remove(disk: &mut dyn Disk, record: RecordId) -> bool {
        let is_released = disk.get(Table::State, &Self::key(record)).is_some();
        if is_released {
            disk.delete(Table::State, &Self::key(record));
        }
        is_released
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request, Search, Stage};
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::testbed::Testbed;

    const PHONE: usize = 1;

    /// A phone that has asked its hub nothing since it made a write, which is now custodied.
    fn camp_with_a_custodied_write() -> (Testbed, RecordId) {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        bed.gather();
        bed.wait(Millis::seconds(30));
        search(&mut bed);
        let record = bed.create(PHONE, json!({ "name": "Ana Ruiz" }));
        bed.wait(Millis::seconds(30));
        assert!(matches!(bed.ask(PHONE, Request::Stage(record)), Reply::Stage(stage) if stage >= Stage::Custodied));
        (bed, record)
    }

    fn search(bed: &mut Testbed) {
        bed.ask(PHONE, Request::Search(Search { name: "Bo Chen".into(), limit: 1, ..Search::default() }));
    }

    /// Releases the record while no hub can refresh the phone's cache.
    fn release_out_of_range(bed: &mut Testbed, record: RecordId) {
        bed.scatter();
        assert_eq!(bed.try_to_ask(PHONE, Request::Release(record)), Ok(Reply::Done));
    }

    fn return_to_camp(bed: &mut Testbed) {
        bed.gather();
        bed.wait(Millis::seconds(30));
        search(bed);
    }

    #[test]
    fn a_record_is_released_as_soon_as_it_is_custodied() {
        let (mut bed, record) = camp_with_a_custodied_write();
        assert_eq!(bed.try_to_ask(PHONE, Request::Release(record)), Ok(Reply::Done));
        assert!(!bed.devices[PHONE].cache.owns(record));
    }

    #[test]
    fn a_text_that_is_released_while_its_write_is_in_the_outbox_does_not_come_back() {
        let (mut bed, _) = camp_with_a_custodied_write();
        let record = bed.create(PHONE, json!({ "name": "Cy Dunn", "text": crate::testbed::noise(1, 2000) }));
        while bed.try_to_ask(PHONE, Request::Release(record)).is_err() {
            bed.wait(Millis::seconds(1));
        }
        assert!(bed.devices[PHONE].outbox.get(record).is_some(), "the release has come too late to show anything");
        bed.wait(Millis::minutes(5));
        let phone = &bed.devices[PHONE];
        assert!(phone.outbox.get(record).is_none() && phone.cache.pinning(record).is_some());
        assert!(crate::member::Cache::body(&*phone.cx.disk, record, record).is_none());
    }

    #[test]
    fn a_subject_goes_with_the_last_record_about_it_unless_it_is_still_the_phones_own() {
        let (mut bed, released) = camp_with_a_custodied_write();
        let [edited_since, own, foreign] = [PHONE, PHONE, 0].map(|by| bed.create(by, json!({"name": "Cy Dunn"})));
        let subjects = [released, edited_since, own, foreign];
        let sightings = subjects.map(|about| {
            let create = json!({"kind": "sighting", "about": about, "fields": {"status": "alive"}});
            match bed.ask(PHONE, Request::Create(serde_json::from_value(create).unwrap())) {
                Reply::Written(written) => written.record,
                other => panic!("not a write: {other:?}"),
            }
        });
        bed.wait(Millis::seconds(30));
        for record in [released, edited_since] {
            bed.ask(PHONE, Request::Release(record));
        }
        bed.edit(PHONE, edited_since, json!({"set": {"age": 4}}));
        bed.wait(Millis::seconds(30));
        assert_eq!(subjects.map(|it| bed.devices[PHONE].cache.owns(it)), [true; 4]);
        for record in sightings {
            bed.ask(PHONE, Request::Release(record));
        }
        assert_eq!(subjects.map(|it| bed.devices[PHONE].cache.owns(it)), [false, true, true, false]);
    }

    #[test]
    fn a_release_out_of_range_survives_a_restart_and_takes_effect_at_the_next_refresh() {
        let (mut bed, record) = camp_with_a_custodied_write();
        release_out_of_range(&mut bed, record);
        bed.restart(PHONE, false);
        return_to_camp(&mut bed);
        assert!(!bed.devices[PHONE].cache.owns(record));
    }

    #[test]
    fn an_edit_after_a_pending_release_keeps_the_record() {
        let (mut bed, record) = camp_with_a_custodied_write();
        bed.scatter();
        // Stands in for a release that is still pending, since the phone's own log may refresh its cache at any time.
        let phone = &mut bed.devices[PHONE];
        phone.releases.add(&mut *phone.cx.disk, record, record);
        let edit = serde_json::from_value(json!({ "set": { "status": "seen" } })).unwrap();
        phone.edit(record, edit, &Default::default()).unwrap();
        return_to_camp(&mut bed);
        assert!(bed.devices[PHONE].cache.owns(record));
        assert!(bed.devices[PHONE].releases.0.is_empty());
    }
}
