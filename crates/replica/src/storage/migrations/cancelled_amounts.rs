//! Adds the notes that say which fields have had amounts that come to zero. Formats 7 and 8 kept none, and format 9 did
//! not add them.
//!
//! Without its note, such a field looks like a number that has had no amounts, and a stocktake on it could be written
//! again with a wrong count. A shelter finds the truth in its log. Any other device notes every number that may have had
//! amounts, so that a doubtful stocktake is refused. A supply needs no notes, since its numbers all count as having had some.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};
use floodline_record::{Change, Kind, Record, RecordId, Update};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::PARTS_OF_A_DISK;
use crate::log::Log;
use crate::member::Pinning;
use crate::storage::rows::Rows;

/// For each record, the fields that need a note unless their amounts come to something.
type Fields = BTreeMap<RecordId, BTreeSet<Box<str>>>;

/// Returns whether any records are left.
pub(super) fn note_cancelled_amounts(disk: &mut dyn Disk, me: &Claims) -> bool {
    let mut indexed = doubtful_numbers::<u32>(disk, Table::Records);
    if me.role == Role::Shelter && !indexed.is_empty() {
        indexed = amounts_in_log(disk, &indexed.keys().copied().collect()).unwrap_or(indexed);
    }
    if add_notes::<u32>(disk, Table::Records, indexed) {
        return true;
    }
    let cached = doubtful_numbers::<Pinning>(disk, Table::Cache);
    add_notes::<Pinning>(disk, Table::Cache, cached)
}

/// Each row of `table` is a `Header` and a record.
fn doubtful_numbers<Header: DeserializeOwned>(disk: &dyn Disk, table: Table) -> Fields {
    let mut doubtful = Fields::new();
    disk.each(table, &[], |key, (_, record): (Header, Record)| {
        // It takes two amounts to cancel.
        if record.version.updates >= 2 && record.origin.is_none_or(|it| it.kind != Kind::Supply) {
            let numbers = record.numbers_with_no_amounts().map(Box::from).collect();
            doubtful.extend(RecordId::from_key(key).map(|id| (id, numbers)));
        }
    });
    doubtful
}

fn amounts_in_log(disk: &dyn Disk, records: &BTreeSet<RecordId>) -> Option<Fields> {
    let (log, mut fields) = (Log::open(disk), Fields::new());
    let has_amounts = |update: &Update| update.changes.iter().any(Change::is_amount);
    for update in log.since_to(disk, log.floor(), records, has_amounts)? {
        let amounts = update.changes.iter().filter(|change| change.is_amount());
        fields.entry(update.record()).or_default().extend(amounts.map(|amount| amount.field.clone()));
    }
    Some(fields)
}

fn add_notes<Header: Serialize + DeserializeOwned>(disk: &mut dyn Disk, table: Table, fields: Fields) -> bool {
    let mut written = 0;
    for (id, fields) in fields.into_iter().filter(|(_, fields)| !fields.is_empty()) {
        if let Some((header, mut record)) = disk.load::<(Header, Record)>(table, &id.to_key()) {
            let old = disk.get(table, &id.to_key());
            for field in &fields {
                record.note_amounts_in(field);
            }
            disk.save(table, &id.to_key(), &(header, record));
            written += disk.get(table, &id.to_key()).filter(|row| Some(row) != old.as_ref()).map_or(0, |row| row.len());
            if written as u64 > disk.capacity() / PARTS_OF_A_DISK {
                return true;
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::super::tests::phone;
    use super::super::{Step, advance};
    use super::*;
    use crate::testbed::Testbed;

    const DESK: usize = 0;
    const PHONE: usize = 1;

    fn strip_notes<Header: Serialize + DeserializeOwned>(disk: &mut dyn Disk, table: Table, id: RecordId) {
        if let Some((header, mut record)) = disk.load::<(Header, Record)>(table, &id.to_key()) {
            record.fields.retain(|name, _| !floodline_record::is_note(name));
            disk.save(table, &id.to_key(), &(header, record));
        }
    }

    #[test]
    fn a_nearly_full_phone_is_converted_in_small_commits_whichever_a_power_cut_takes() {
        let mut bed = Testbed::new(&[Shelter]);
        let id = bed.create(DESK, json!({"age": 30, "name": "Ana Ruiz"}));
        bed.edit(DESK, id, json!({"set": {"status": "alive"}}));
        let row = (0_u32, bed.devices[DESK].local().own_copy(id).unwrap());
        let (mut disk, mut key) = (floodline_disk::MemoryDisk::new(1 << 17), id.to_key().to_vec());
        while disk.room() > disk.capacity() / 6 {
            key[..4].copy_from_slice(&(disk.room() as u32).to_be_bytes());
            disk.save(Table::Records, &key, &row);
        }
        disk.commit().unwrap();
        let without_notes = |disk: &dyn Disk| {
            doubtful_numbers::<u32>(disk, Table::Records).values().filter(|fields| !fields.is_empty()).count()
        };
        let (all, phone, steps) = (without_notes(&disk), phone(), [Step::InParts(note_cancelled_amounts)]);
        assert!(all > 100);
        while advance(&mut disk, &phone, &steps) {
            disk.cut_power();
            let before = without_notes(&disk);
            advance(&mut disk, &phone, &steps);
            disk.commit().unwrap();
            assert!(before - without_notes(&disk) <= all / 16);
        }
        assert_eq!(without_notes(&disk), 0);
    }

    #[test]
    fn a_shelter_gets_exactly_the_missing_notes_and_a_phone_at_least_those() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let id = bed.create(PHONE, json!({"blankets": 4, "age": 30, "name": "Ana Ruiz"}));
        for amount in [10, -10] {
            bed.edit(PHONE, id, json!({"add": {"blankets": amount, "meals": amount}}));
        }
        bed.meet(PHONE, DESK);
        bed.read(PHONE, id).unwrap();
        assert_eq!(bed.devices[PHONE].outbox.beyond().count(), 0);
        let merged = bed.devices[DESK].local().own_copy(id).unwrap();
        for device in [DESK, PHONE] {
            let replica = &mut bed.devices[device];
            replica.log.fold_all(&mut replica.cx);
            replica.cache.fold(&mut *replica.cx.disk, |_| false);
            strip_notes::<u32>(&mut *replica.cx.disk, Table::Records, id);
            strip_notes::<Pinning>(&mut *replica.cx.disk, Table::Cache, id);
            bed.restart(device, false);
            assert!(!bed.devices[device].local().own_copy(id).unwrap().has_amounts_in("blankets"), "device {device}");
            crate::storage::migrations::mark_outdated(&mut *bed.devices[device].cx.disk);
            bed.restart(device, false);
        }
        assert_eq!(bed.devices[DESK].local().own_copy(id).unwrap(), merged);
        let cached = bed.devices[PHONE].local().own_copy(id).unwrap();
        assert_eq!(["blankets", "meals", "name"].map(|field| cached.has_amounts_in(field)), [true, true, false]);
    }
}
