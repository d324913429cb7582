//! Going on with a cache from which damage has taken some records.
//!
//! Those that are left are still exact as of the cut, so the device goes on showing them. A lost record reads as
//! unavailable until a hub has sent a copy, and so does any record that is about one.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, Record, RecordId};

use super::{Cache, Pinning};
use crate::context::Context;
use crate::link::Links;
use crate::member::Outbox;
use crate::storage::rows::Rows;

const DAMAGED: &[u8] = b"pocket is damaged";

impl Cache {
    /// Has the next start find out which records are gone, and do without any rows of state that are.
    pub fn note_damage(disk: &mut dyn Disk, has_lost_state: bool) {
        let had_lost_state = disk.load(Table::State, DAMAGED) == Some(true);
        disk.save(Table::State, DAMAGED, &(has_lost_state || had_lost_state));
    }

    /// If the cache is damaged, folds its journal, and says whether its state was lost too.
    pub(super) fn fold_if_damaged(&mut self, disk: &mut dyn Disk, device: DeviceId) -> Option<bool> {
        let has_lost_state = disk.load(Table::State, DAMAGED)?;
        // The journal's updates to a lost record must not be applied again to the copy that replaces it.
        let included = self.cut.heads.clone();
        self.fold(disk, |id| id.writer.device == device && !included.has(id));

        Some(has_lost_state)
    }

    /// Gives up the copies that the damage has made unreliable. Returns the records that it can no longer show.
    pub(super) fn give_up_damaged(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        outbox: &Outbox,
        has_lost_state: bool,
    ) -> Vec<RecordId> {
        if has_lost_state {
            // A copy whose lease is lost would get no more refreshes.
            let leases = BTreeSet::from_iter(self.leases.latest_first());
            let orphans = self.with_leases().filter(|id| !self.owns(*id) && !leases.contains(id)).collect();
            self.release(&mut *cx.disk, orphans);
        }

        let is_lost = |id: &RecordId| self.pinning(*id).is_none();
        let leases: Vec<_> = self.leases.latest_first().into_iter().filter(is_lost).collect();
        let own: BTreeSet<_> = outbox.writes().map(|own| own.record).filter(is_lost).collect();
        let mut unkept = leases.clone();
        self.return_leases(cx, links, leases);

        // A record that the cut does not include yet had nothing in its row.
        let creates = outbox.beyond().filter(|update| update.is_create());
        let new: BTreeMap<_, _> = creates.map(|update| (update.id, update.subject())).collect();
        for id in own {
            self.keep(&mut *cx.disk, id, Pinning::Unconfirmed, &Record::default());
            if !new.contains_key(&id) {
                self.repin(&mut *cx.disk, id, Pinning::Blind);
                unkept.push(id);
            }
        }

        let mut subjects: BTreeMap<_, _> = (self.records())
            .filter(|&id| self.keeps(id))
            .filter_map(|id| Some((id, self.get(&*cx.disk, id)?.subject().or_else(|| *new.get(&id)?)?)))
            .collect();
        loop {
            let is_hidden = |subject: RecordId| !self.pinning(subject).is_some_and(Pinning::follows);
            let hidden: Vec<_> = subjects.extract_if(.., |_, subject| is_hidden(*subject)).collect();
            if hidden.is_empty() {
                break;
            }
            for (id, _) in hidden {
                self.repin(&mut *cx.disk, id, Pinning::Blind);
                unkept.push(id);
            }
        }
        cx.disk.delete(Table::State, DAMAGED);
        unkept
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Create, Kind, Reply, Request};
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::testbed::{Testbed, noise};

    const PHONE: usize = 0;
    const SHELTER: usize = 1;

    fn about(bed: &mut Testbed, subject: RecordId) -> RecordId {
        let fields = [("status".into(), "seen".into())].into();
        let create = Create { kind: Kind::Sighting, about: Some(subject), fields, key: None };
        let Reply::Written(written) = bed.ask(PHONE, Request::Create(create)) else { panic!("not a write") };
        written.record
    }

    fn shown(bed: &mut Testbed, device: usize, records: &[RecordId]) -> Vec<bool> {
        records.iter().map(|&id| bed.read(device, id).is_some()).collect()
    }

    /// A phone that has left its camp, where it was shown the shelter's record and made two of its own.
    fn phone_that_has_left(has_log: bool) -> (Testbed, [RecordId; 3]) {
        let mut bed = Testbed::new(&[Handheld, Shelter, Truck, Truck]);
        bed.gather();
        let theirs = bed.create(SHELTER, json!({ "name": "Ana Ruiz" }));
        bed.wait(Millis::minutes(1));
        assert!(bed.read(PHONE, theirs).is_some());
        let [first, second] = [1, 2].map(|seed| bed.create(PHONE, json!({ "text": noise(seed, 900), "blankets": 5 })));
        for minutes in 0.. {
            bed.wait(Millis::minutes(1));
            assert!(minutes < 90, "they never settle");
            if bed.devices[PHONE].outbox.writes().next().is_none() {
                break;
            }
        }
        bed.edit(SHELTER, first, json!({ "add": { "blankets": 2 } }));
        bed.wait(Millis::minutes(1));
        assert_eq!(bed.read(PHONE, first).unwrap().version.updates, 2);
        bed.scatter();
        if !has_log {
            // Most phones have none, and with one it would serve itself the copies.
            bed.repair(PHONE, |table, _| matches!(table, Table::Loose | Table::Segments | Table::Bundles));
        }
        assert_eq!(bed.devices[PHONE].log.heads().has(theirs), has_log);
        bed.wait(Millis::minutes(1));
        (bed, [theirs, first, second])
    }

    #[test]
    fn only_the_lost_records_and_those_about_them_are_hidden_and_a_hub_brings_them_back() {
        let (mut bed, [theirs, first, second]) = phone_that_has_left(false);
        let (sighting, new) = (about(&mut bed, theirs), bed.create(PHONE, json!({ "name": "Bo Chen" })));
        let all = [theirs, sighting, first, second, new];
        bed.repair(PHONE, |table, key| {
            table == Table::Cache && [theirs, first, new].iter().any(|it| it.to_key() == key)
        });
        assert_eq!(shown(&mut bed, PHONE, &all), [false, false, false, true, true]);

        // The edit alone would be an older version than the phone has shown.
        bed.edit(PHONE, first, json!({ "add": { "blankets": 1 } }));
        bed.restart(PHONE, false);
        assert!(bed.read(PHONE, first).is_none());

        bed.gather();
        bed.wait(Millis::minutes(2));
        bed.scatter();
        assert_eq!(shown(&mut bed, PHONE, &all), [true; 5]);
        let [own, shelters] = [PHONE, SHELTER].map(|device| bed.read(device, first).unwrap());
        assert_eq!((own.version.updates, json!(own.fields)), (3, json!(shelters.fields)));
    }

    #[test]
    fn a_keeper_shows_no_older_version_from_what_is_left_of_its_log() {
        let mut bed = Testbed::new(&[Handheld, Shelter]);
        bed.gather();
        bed.wait(Millis::minutes(1));
        let ana = bed.create(SHELTER, json!({ "name": "Ana Ruiz", "status": "missing" }));
        bed.edit(SHELTER, ana, json!({ "set": { "status": "alive" } }));
        bed.wait(Millis::seconds(5));
        assert_eq!(bed.read(PHONE, ana).unwrap().version.updates, 2);
        bed.scatter();
        let edit = bed.devices[PHONE].cx.disk.keys(Table::Loose, &[]).pop().unwrap();
        bed.repair(PHONE, |table, key| table == Table::State || (table == Table::Loose && key == edit));
        bed.wait(Millis::minutes(1));
        assert!(bed.shown(PHONE, ana).is_none_or(|view| view.version.updates == 2), "an older version is shown");
    }

    #[test]
    fn a_lost_record_of_which_the_phone_has_no_trace_comes_back_unasked() {
        let (mut bed, [_, first, _]) = phone_that_has_left(false);
        bed.repair(PHONE, |table, key| table == Table::Cache && first.to_key() == key);
        bed.gather();
        bed.wait(Millis::minutes(2));
        bed.scatter();
        assert!(bed.read(PHONE, first).is_some_and(|view| view.version.updates == 2 && view.pending.is_empty()));
        assert!(!bed.devices[PHONE].recovery.may_lack_records());
    }

    #[test]
    fn a_phone_does_without_any_rows_of_its_state_but_its_cut_and_its_write_cursor() {
        does_without(|table, key| table == Table::State && key != b"pocket" && key != b"pen");
    }

    #[test]
    fn a_phone_does_without_its_cut_and_its_write_cursor_too_if_it_has_their_copies() {
        does_without(|table, _| table == Table::State);
    }

    fn does_without(lost: fn(Table, &[u8]) -> bool) {
        let (mut bed, [theirs, first, second]) = phone_that_has_left(false);
        let all = [first, second, bed.create(PHONE, json!({ "name": "Bo Chen" }))];
        bed.repair(PHONE, lost);
        assert_eq!(shown(&mut bed, PHONE, &all), [true; 3]);

        // It no longer knows that it has shown this record, and must still not show its own edit as the whole of it.
        bed.edit(PHONE, theirs, json!({ "set": { "status": "safe" } }));
        assert!(bed.devices[PHONE].cache.pinning(theirs) == Some(Pinning::Blind));
        assert!(bed.devices[PHONE].history.may_have_shown(&*bed.devices[PHONE].cx.disk, theirs));

        bed.gather();
        bed.wait(Millis::minutes(2));
        assert_eq!(shown(&mut bed, SHELTER, &all), [true; 3]);
        assert_eq!(bed.read(PHONE, theirs).unwrap().version.updates, 2);
        let later = bed.create(SHELTER, json!({ "name": "Ife Okoro" }));
        assert!(!bed.devices[PHONE].history.may_have_shown(&*bed.devices[PHONE].cx.disk, later));
    }

    /// The phone has placed its last writes itself, so the damage takes their only positions.
    #[test]
    fn damage_to_a_phones_log_hides_nothing_and_its_writes_still_reach_a_shelter() {
        for tables in [[Table::Loose, Table::Loose], [Table::Segments, Table::Bundles], [Table::Records, Table::Items]]
        {
            let (mut bed, earlier) = phone_that_has_left(true);
            let sealed = bed.create(PHONE, json!({ "text": noise(3, 900) }));
            bed.wait(Millis::minutes(1));
            bed.devices[PHONE].seal_all();
            let loose = about(&mut bed, sealed);
            bed.wait(Millis::minutes(1));
            assert!(bed.devices[PHONE].log.heads().has(loose));

            bed.repair(PHONE, |table, _| tables.contains(&table));
            let all = [&earlier[..], &[sealed, loose, bed.create(PHONE, json!({ "name": "Bo Chen" }))]].concat();
            assert_eq!(shown(&mut bed, PHONE, &all), [true; 6], "{tables:?}");
            bed.gather();
            bed.wait(Millis::minutes(10));
            assert_eq!(shown(&mut bed, SHELTER, &all), [true; 6], "{tables:?}");
            bed.edit(SHELTER, sealed, json!({ "set": { "status": "safe" } }));
            bed.wait(Millis::minutes(1));
            assert_eq!(bed.read(PHONE, sealed).unwrap().version.updates, 2, "{tables:?}");
        }
    }
}
