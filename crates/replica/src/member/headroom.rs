//! The room that a cache must leave free when it grows, beyond the bytes that it gains.

use floodline_disk::{Disk, Table};
use floodline_record::{Record, RecordId};

use super::{Cache, Pinning};
use crate::storage::budget::OWN_PERCENT;
use crate::storage::rows::decode;

/// The store keeps at least this much aside, for the old pages that a commit replaces.
fn large_row_bytes(disk: &dyn Disk) -> u64 {
    disk.capacity() / 8
}

impl Cache {
    /// What rewriting those records takes until it is committed. A large row is then on the disk twice.
    pub(super) fn room_to_rewrite(disk: &dyn Disk, records: impl Iterator<Item = RecordId>) -> u64 {
        if disk.bytes(Table::Cache) <= large_row_bytes(disk) {
            return 0;
        }
        let sizes = records.filter_map(|id| disk.get(Table::Cache, &id.to_key())).map(|row| row.len() as u64);
        sizes.filter(|&size| size > large_row_bytes(disk)).max().map_or(0, |size| size - large_row_bytes(disk) / 4)
    }

    /// The part of those bytes of a record that is due to other devices, by their share of its values.
    pub(super) fn others_part(&self, record: &Record, bytes: u64) -> u64 {
        let values = || record.fields.values().flat_map(|field| &field.values);
        bytes * values().filter(|it| !self.is_own(it.by)).count() as u64 / values().count().max(1) as u64
    }

    /// What is set aside for the device's own writes, if others' values in its records might take that by growing so much.
    pub(super) fn room_for_own_writes(&self, disk: &dyn Disk, growth: u64) -> u64 {
        let percent = disk.capacity() / 100;
        let mut reserve = (percent * OWN_PERCENT).saturating_sub(disk.bytes(Table::Outbox));
        // A cache with less than this of others' values is not what has filled the disk, and goes on following its hub.
        let harmless = disk.capacity() / 8;
        if growth == 0 || disk.room() >= growth + reserve + percent || disk.bytes(Table::Cache) + growth <= harmless {
            return 0;
        }
        let mut of_others = growth;
        disk.scan(Table::Cache, &[], &mut |_, row| {
            if let Some((_, record)) = decode::<(Pinning, Record)>(row).filter(|it| it.0 != Pinning::Lent) {
                let foreign = self.others_part(&record, row.len() as u64);
                of_others += foreign;
                reserve = reserve.saturating_sub(row.len() as u64 - foreign);
            }
            reserve > 0
        });
        if of_others > harmless { reserve } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::Role::Handheld;
    use floodline_record::{Draft, Target, Timestamp, UpdateId};

    use super::*;
    use crate::link::message::Refresh;
    use crate::testbed::{Testbed, noise};

    #[test]
    fn other_devices_rosters_leave_a_phone_the_room_for_its_own_writes() {
        const PHONE: usize = 3;
        let mut bed = Testbed::new(&[floodline_fleet::Role::Shelter, Handheld, Handheld, Handheld]);
        bed.devices[PHONE].cx.disk = Box::new(MemoryDisk::new(1_000_000));
        bed.restart(PHONE, false);
        let guests = |tent: usize| (0..55).map(move |n| (format!("bed {n}"), noise(tent * 100 + n, 40))).collect();
        let rosters = Vec::from_iter((0..400).map(|tent| bed.create(0, guests(tent))));
        bed.gather();
        bed.wait(crate::Millis::minutes(1));
        // These edits come to under a sixteenth of its disk. Each would panic if it were refused.
        for roster in rosters {
            assert!(bed.read(PHONE, roster).is_some());
            bed.edit(PHONE, roster, serde_json::json!({"set": {"bed 55": "Ana Ruiz"}}));
        }
    }

    #[test]
    fn a_record_grows_only_while_there_is_room_to_rewrite_it() {
        let (mut bed, capacity) = (Testbed::new(&[Handheld]), 650_000);
        bed.devices[0].cx.disk = Box::new(MemoryDisk::new(capacity));
        bed.restart(0, false);
        let (phone, id) = (&mut bed.devices[0], |seq| UpdateId { seq, ..UpdateId::default() });
        let mut roster = Record::default();
        for seq in 2..50 {
            let set = (0..200).map(|bed| (format!("bed {seq}-{bed}"), noise(bed, 40))).collect();
            let edit =
                Draft { set, ..Draft::default() }.into_update(id(seq), Timestamp(0), Target::Edit(id(1)), &roster);
            roster.apply(&edit.unwrap().0);
            phone.take_refresh(Refresh { copies: vec![(id(1), roster.clone())], ..Refresh::default() }).unwrap();
        }
        let percent = 100 * phone.cx.disk.bytes(Table::Cache) / capacity;
        assert!((40..=55).contains(&percent), "the row takes {percent}% of the disk");
    }
}
