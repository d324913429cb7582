//! Releases that have been accepted, and have yet to take effect.
//!
//! Receipts can reach a handheld before the refresh that brings the same write into its cache. Until that refresh, reads
//! apply the write on top of the cached record, so the record has to stay. And a record that goes may take its subject with
//! it, and that subject's in turn. A client chooses how long such a trail is, so the work is done in steps that each commit.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{RecordId, UpdateId};

use super::LocalView;
use crate::Millis;
use crate::context::Context;
use crate::storage::rows::Rows;
use crate::timers::Timer;

const KEY_PREFIX: &[u8] = b"release ";
const FREED_PREFIX: &[u8] = b"freed subject ";
/// Each takes a few rows.
pub(super) const RELEASES_A_STEP: usize = 32;

pub(crate) struct PendingReleases {
    /// For each record, the last write that this device had made to it when it was released.
    last_writes: BTreeMap<RecordId, UpdateId>,
    /// The subjects of records that have gone.
    freed: BTreeSet<RecordId>,
}

pub(super) enum Due {
    /// The cache now includes this write, which was the device's last to the record when that was released.
    Cached(RecordId, UpdateId),
    /// A record that was about this one has gone.
    Freed(RecordId),
}

fn key(prefix: &[u8], record: RecordId) -> Vec<u8> {
    [prefix, &record.to_key()].concat()
}

impl PendingReleases {
    pub fn open(disk: &dyn Disk) -> Self {
        let (mut last_writes, mut freed) = (BTreeMap::new(), BTreeSet::new());
        disk.each(Table::State, KEY_PREFIX, |key, last_write: UpdateId| {
            last_writes.extend(RecordId::from_key(key).map(|record| (record, last_write)));
        });
        disk.each(Table::State, FREED_PREFIX, |key, ()| freed.extend(RecordId::from_key(key)));
        Self { last_writes, freed }
    }

    pub fn add(&mut self, disk: &mut dyn Disk, record: RecordId, last_write: UpdateId) {
        self.last_writes.insert(record, last_write);
        disk.save(Table::State, &key(KEY_PREFIX, record), &last_write);
    }

    /// The device has written to the record again.
    pub fn cancel(&mut self, disk: &mut dyn Disk, record: RecordId) {
        if self.last_writes.remove(&record).is_some() {
            disk.delete(Table::State, &key(KEY_PREFIX, record));
        }
    }

    pub fn note_freed(&mut self, disk: &mut dyn Disk, subject: RecordId) {
        self.freed.insert(subject);
        disk.put(Table::State, &key(FREED_PREFIX, subject), &[0]);
    }

    /// Has another step taken soon, unless there can be nothing to do.
    pub fn go_on_soon(&self, cx: &mut Context) {
        if !self.last_writes.is_empty() || !self.freed.is_empty() {
            cx.timers.set(Timer::ClearOutbox, cx.now + Millis(1));
        }
    }

    pub(super) fn take_due(&mut self, disk: &mut dyn Disk, is_cached: impl Fn(UpdateId) -> bool) -> Option<Due> {
        if let Some(subject) = self.freed.pop_first() {
            disk.delete(Table::State, &key(FREED_PREFIX, subject));
            return Some(Due::Freed(subject));
        }
        let (record, last_write) = self.last_writes.extract_if(.., |_, last_write| is_cached(*last_write)).next()?;
        disk.delete(Table::State, &key(KEY_PREFIX, record));
        Some(Due::Cached(record, last_write))
    }
}

/// What the kept records are about. A create says that once and for all, so each record is read only once.
#[derive(Default)]
pub(crate) struct Subjects {
    of: BTreeMap<RecordId, Option<RecordId>>,
    /// Each subject, with a record that is about it.
    pairs: BTreeSet<(RecordId, RecordId)>,
    /// The records among those whose creates had not come.
    unsure: Vec<RecordId>,
}

impl Subjects {
    /// Catches up with the records that the cache has gained.
    pub fn review(&mut self, local: LocalView) {
        let gone = self.of.keys().copied().filter(|&id| !local.cache.owns(id));
        for id in Vec::from_iter(gone.chain(self.unsure.drain(..))) {
            if let Some(Some(subject)) = self.of.remove(&id) {
                self.pairs.remove(&(subject, id));
            }
        }
        for id in Vec::from_iter(local.cache.records().filter(|id| !self.of.contains_key(id))) {
            let copy = local.own_copy(id).unwrap_or_default();
            self.of.insert(id, copy.subject());
            self.pairs.extend(copy.subject().map(|subject| (subject, id)));
            self.unsure.extend((!copy.has_create()).then_some(id));
        }
    }

    /// Whether a record that was kept at the last review, and still is, is about this one.
    pub fn has(&self, local: LocalView, subject: RecordId) -> bool {
        let about_it = self.pairs.range((subject, RecordId::default())..).take_while(|pair| pair.0 == subject);
        about_it.into_iter().any(|&(_, id)| local.cache.owns(id))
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
        // Stands in for the receipts of two more shelters, with which the write leaves the outbox.
        let phone = &mut bed.devices[PHONE];
        let mut included = crate::version::HighWaterMarks::default();
        included.add(record);
        phone.outbox.advance(&mut *phone.cx.disk, record, crate::custody::Standing::Settled, &included);
        phone.clear_outbox();
        assert!(phone.outbox.get(record).is_none());
        assert!(phone.cache.pinning(record).is_some());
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
        assert!(bed.devices[PHONE].releases.last_writes.is_empty());
    }

    #[test]
    fn a_long_trail_is_released_a_few_records_at_a_time_and_across_restarts() {
        let (mut bed, first) = camp_with_a_custodied_write();
        let mut trail = vec![first];
        for _ in 0..10 * RELEASES_A_STEP {
            let create = json!({"kind": "sighting", "about": trail.last(), "fields": {"status": "alive"}});
            let reply = bed.ask(PHONE, Request::Create(serde_json::from_value(create).unwrap()));
            let Reply::Written(written) = reply else { panic!("not a write") };
            trail.push(written.record);
        }
        bed.wait(Millis::seconds(30));
        search(&mut bed);
        bed.scatter();
        let kept = |bed: &Testbed| trail.iter().filter(|&&id| bed.devices[PHONE].cache.owns(id)).count();
        trail.iter().for_each(|&record| _ = bed.ask(PHONE, Request::Release(record)));
        assert!(kept(&bed) >= trail.len() - 3 * RELEASES_A_STEP, "only {} are left after one request", kept(&bed));
        bed.restart(PHONE, false);
        bed.wait(Millis::seconds(1));
        assert_eq!(kept(&bed), 0);
    }
}
