//! Gives a shelter's rosters back the guests who were checked out before format 10.
//!
//! Earlier releases dropped a guest's value at a check-out. A shelter's log still has it, so those rosters are merged
//! again. Other devices have only part of the log, so they ask their hub for a new copy.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};
use floodline_record::{GUEST, Record, RecordId, departed_guest};

use crate::index::Index;
use crate::log::Log;
use crate::storage::rows::Rows;

/// How many rosters are merged in one reading of the log, which bounds the memory that their updates take.
const ROSTERS_A_PASS: usize = 4096;

fn lacks_a_departed_guest(record: &Record) -> bool {
    let mut guests = record.fields.iter().filter(|(name, _)| name.starts_with(GUEST));
    guests.any(|(name, field)| field.is_gone() && record.departed_values(name).is_empty())
}

pub(super) fn await_departed_guests(disk: &mut dyn Disk, me: &Claims) {
    super::remerge::await_new_copies(disk, me, |_, record| lacks_a_departed_guest(record));
}

pub(super) fn restore_departed_guests(disk: &mut dyn Disk, me: &Claims) {
    if me.role != Role::Shelter {
        return;
    }
    let mut rosters = Vec::new();
    disk.each(Table::Records, &[], |key, (_, record): (u32, Record)| {
        rosters.extend(RecordId::from_key(key).filter(|_| lacks_a_departed_guest(&record)));
    });
    if rosters.is_empty() {
        return;
    }
    let (log, now) = (Log::open(disk), crate::running_time(disk));
    let mut index = Index::open(disk, &log, me.role, me.device);
    index.fold_all(disk, &log, now);
    for rosters in rosters.chunks(ROSTERS_A_PASS) {
        let mut merged = BTreeMap::<RecordId, Record>::new();
        let updates = log.since_to(disk, log.floor(), &BTreeSet::from_iter(rosters.iter().copied()), |_| true);
        for update in updates.into_iter().flatten() {
            merged.entry(update.record()).or_default().apply(&update);
        }
        // Only the notes are taken, so that nothing else changes if damage has taken part of the log.
        let restore = |(id, merged): (RecordId, Record)| {
            let mut record = index.get(disk, id).filter(|record| record.version == merged.version)?;
            record.fields.extend(merged.fields.into_iter().filter(|(name, _)| departed_guest(name).is_some()));
            Some((id, record))
        };
        let restored = merged.into_iter().filter_map(restore).collect();
        index.adopt(disk, restored, now);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::Replica;
    use crate::testbed::Testbed;

    #[test]
    fn a_guest_who_left_before_the_upgrade_is_restored_from_the_log() {
        let (mut bed, guest) = (Testbed::new(&[Role::Shelter]), json!({"name": "Bo Chen", "age": 15}));
        let roster = bed.create(0, json!({"guest/1": guest}));
        bed.edit(0, roster, json!({"unset": ["guest/1"]}));
        let Replica { log, cx, .. } = &mut bed.devices[0];
        log.fold_all(cx);
        let mut record = log.index().get(&*cx.disk, roster).unwrap();
        record.fields.retain(|name, _| departed_guest(name).is_none());
        cx.disk.save(Table::Records, &roster.to_key(), &(0_u32, record));
        cx.disk.delete(Table::State, super::super::STEPS_RUN);
        cx.disk.commit().unwrap();
        bed.restart(0, false);
        bed.wait(crate::Millis::minutes(1));
        assert_eq!(bed.read(0, roster).unwrap().left_as["guest/1"], [guest]);
    }

    #[test]
    fn a_phone_gets_a_guest_who_left_before_the_upgrade_from_its_hub() {
        let (mut bed, guest) = (Testbed::new(&[Role::Shelter, Role::Handheld]), json!({"name": "Bo Chen", "age": 15}));
        let roster = bed.create(1, json!({"guest/1": guest}));
        bed.edit(1, roster, json!({"unset": ["guest/1"]}));
        bed.meet(1, 0);
        bed.read(1, roster).unwrap();
        assert_eq!(bed.devices[1].outbox.beyond().count(), 0);
        let Replica { log, cache, cx, .. } = &mut bed.devices[1];
        log.fold_all(cx);
        cache.fold(&mut *cx.disk, |_| false);
        let key = roster.to_key();
        let (pinning, mut record): (crate::member::Pinning, Record) = cx.disk.load(Table::Cache, &key).unwrap();
        record.fields.retain(|name, _| departed_guest(name).is_none());
        cx.disk.save(Table::Cache, &key, &(pinning, record));
        cx.disk.commit().unwrap();
        bed.restart(1, false);
        assert!(lacks_a_departed_guest(&bed.devices[1].local().own_copy(roster).unwrap()));
        super::super::mark_outdated(&mut *bed.devices[1].cx.disk);
        bed.restart(1, false);
        bed.gather();
        bed.wait(crate::Millis::seconds(30));
        // An idle phone puts off refreshing its cache until it is used.
        assert_eq!(bed.read(1, roster).unwrap().left_as["guest/1"], [guest]);
        assert!(!lacks_a_departed_guest(&bed.devices[1].local().own_copy(roster).unwrap()));
    }
}
