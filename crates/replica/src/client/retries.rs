//! The last few thousand writes' keys, so that a retry gets the first answer again, and fingerprints of 16 times as many
//! earlier ones, so that a late retry is refused and not written twice.
//!
//! Older keys are forgotten. One that began with a [`KeyPrefix`] then raises a floor, and any unknown key below that is
//! refused. Free text has no order, so a forgotten key of that kind passes for a new one.

use std::collections::BTreeSet;

use floodline_api::{KeyPrefix, Refusal, Written};
use floodline_disk::{Disk, Table};
use floodline_record::{Draft, RecordId, Target, UpdateId};
use serde::{Deserialize, Serialize};

use crate::storage::rows::{Rows, decode, encode, fingerprint};

/// Tells a retry from a different write that has the same key.
pub(super) type WriteDigest = [u8; 8];

/// It leaves out what the writer had seen, since a client may read the record again before it retries.
pub(super) fn digest_of(target: Target, draft: &Draft) -> WriteDigest {
    let (kind, record) = match target {
        Target::Create { kind, about } => (Some(kind), about.map(|about| about.record)),
        Target::Edit(record) => (None, Some(record)),
    };
    let set: Vec<_> = draft.set.iter().map(|(field, value)| (field, value.to_string())).collect();
    fingerprint(&(kind, record, set, BTreeSet::from_iter(&draft.unset), &draft.add, &draft.keep))
}

/// What is kept of a key that has left the ring. The first byte of the key's hash chooses one of 256 rows of these.
type Retired = [u8; 6];

const RETIRED_KEY: &str = "that key was used long ago, and its write was made then: nothing was written now";

/// How many keys have been put in the ring. It is kept with the ring, since a repair restarts the count of writes.
const COUNT: &[u8] = b"count";
const ORDER: &[u8] = b"order";
/// The length of the key of a key's row. In a slot of the ring, the key's floor follows it.
const ROW_BYTES: usize = 13;

/// The least count in a key's prefix that is sure to be above that key's own. It is 0 for free text.
fn floor_above(key: &str) -> u64 {
    KeyPrefix::count_in(key).map_or(0, |count| count + 1)
}

#[derive(Default, Serialize, Deserialize)]
struct Order {
    /// No key that has been forgotten had this count or a higher one.
    floor: u64,
    /// What is added to the ring's count for a new prefix. A key that was made for an earlier disk can be ahead of that
    /// count, and new keys must come after it.
    ahead: u64,
}

impl Order {
    fn load(disk: &dyn Disk) -> Self {
        disk.load(Table::Retries, ORDER).unwrap_or_default()
    }
}

/// What a new key should begin with. It is above every key that this disk has had.
pub fn key_prefix(disk: &dyn Disk) -> KeyPrefix {
    let (count, order) = (disk.load::<u64>(Table::Retries, COUNT).unwrap_or_default(), Order::load(disk));
    // Damage may have taken the count.
    KeyPrefix::new(order.floor.max(count + order.ahead))
}

pub(super) struct Retries;

impl Retries {
    pub fn row(key: &str) -> Vec<u8> {
        [b"k", &blake3::hash(key.as_bytes()).as_bytes()[..12]].concat()
    }

    /// Given a key's row, the row for its fingerprint, what that holds, and the fingerprint.
    fn retired(disk: &dyn Disk, row: &[u8]) -> Option<([u8; 2], Vec<Retired>, Retired)> {
        let [_, first, fingerprint @ ..] = *row.first_chunk::<8>()?;
        Some(([b'r', first], disk.load(Table::Retries, &[b'r', first]).unwrap_or_default(), fingerprint))
    }

    fn is_retired(disk: &dyn Disk, key: &str) -> bool {
        Self::retired(disk, &Self::row(key)).is_some_and(|(_, others, fingerprint)| others.contains(&fingerprint))
    }

    /// Moves the key in a slot of the ring to the fingerprints, where it may push out the oldest of its row.
    fn retire(disk: &mut dyn Disk, slot: &[u8]) {
        let Some((row, floor)) = slot.split_at_checked(ROW_BYTES) else { return };
        disk.delete(Table::Retries, row);
        let Some((key, mut retired, fingerprint)) = Self::retired(disk, row) else { return };
        // Each fingerprint's floor is at the same index of this row. Any beyond its end are 0.
        let floors_key = [b'f', key[1]];
        let mut floors: Vec<u64> = disk.load(Table::Retries, &floors_key).unwrap_or_default();
        retired.insert(0, fingerprint);
        floors.insert(0, decode(floor).unwrap_or_default());

        let most = (disk.capacity() >> 17).clamp(4, 1024) as usize;
        retired.truncate(most);
        let (forgotten, order) = (floors.drain(most.min(floors.len())..).max().unwrap_or(0), Order::load(disk));
        if forgotten > order.floor {
            disk.save(Table::Retries, ORDER, &Order { floor: forgotten, ..order });
        }
        disk.save(Table::Retries, &key, &retired);
        floors.truncate(floors.iter().rposition(|&floor| floor > 0).map_or(0, |last| last + 1));
        disk.save(Table::Retries, &floors_key, &floors);
    }

    pub fn earlier(disk: &dyn Disk, key: &str) -> Option<Written> {
        let (record, update, replaced) = disk.load(Table::Retries, &Self::row(key))?;
        Some(Written { record, update, replaced, retried: true })
    }

    /// The first answer to this write, if the key has been used. A row from before digests were kept matches any write.
    pub fn recall(disk: &dyn Disk, key: &str, digest: WriteDigest) -> Result<Option<Written>, Refusal> {
        // `load` would report such a row as damage. `earlier` does so if the rest of the row does not decode.
        let row = disk.get(Table::Retries, &Self::row(key));
        match row.and_then(|row| decode::<(RecordId, UpdateId, Vec<UpdateId>, WriteDigest)>(&row)) {
            // An edit that changes nothing only asks what became of the key.
            Some((record, .., first))
                if first != digest && digest != digest_of(Target::Edit(record), &Draft::default()) =>
            {
                Err(Refusal::KeyReused)
            }
            _ => match Self::earlier(disk, key) {
                None if Self::is_retired(disk, key) => Err(Refusal::Invalid(RETIRED_KEY.into())),
                None if KeyPrefix::count_in(key).is_some_and(|count| count < Order::load(disk).floor) => {
                    Err(Refusal::KeyExpired)
                }
                earlier => Ok(earlier),
            },
        }
    }

    /// The keys are in a ring, whose length suits the disk.
    pub fn note(disk: &mut dyn Disk, key: &str, digest: WriteDigest, written: &Written) {
        let length = (disk.capacity() / 8192).clamp(64, 1 << 20);
        let count: u64 = disk.load(Table::Retries, COUNT).unwrap_or_default();
        disk.save(Table::Retries, COUNT, &(count + 1));
        let (floor, order) = (floor_above(key), Order::load(disk));
        if floor > count + 1 + order.ahead {
            disk.save(Table::Retries, ORDER, &Order { ahead: floor - (count + 1), ..order });
        }
        let slot = [&b"n"[..], &((count % length) as u32).to_be_bytes()].concat();
        if let Some(oldest) = disk.get(Table::Retries, &slot) {
            Self::retire(disk, &oldest);
        }
        disk.put(Table::Retries, &slot, &[Self::row(key), encode(&floor)].concat());
        disk.save(Table::Retries, &Self::row(key), &(written.record, written.update, &written.replaced, digest));
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    /// A disk of 1 MB has 128 positions in its ring, and room for 2,048 fingerprints.
    fn small_disk() -> MemoryDisk {
        MemoryDisk::new(1 << 20)
    }

    fn write_with(disk: &mut MemoryDisk, key: String) -> String {
        let id = UpdateId::default();
        assert_eq!(Retries::recall(disk, &key, [1; 8]), Ok(None), "the new key {key} was not taken");
        Retries::note(disk, &key, [1; 8], &Written { record: id, update: id, replaced: Vec::new(), retried: false });
        key
    }

    fn write_ordered(disk: &mut MemoryDisk, slip: usize) -> String {
        let key = key_prefix(disk).key(&slip.to_string());
        write_with(disk, key)
    }

    #[test]
    fn a_key_that_has_left_the_ring_is_still_known() {
        let mut disk = small_disk();
        (0..1000).for_each(|slip| drop(write_with(&mut disk, format!("slip {slip}"))));
        assert_eq!(Retries::recall(&disk, "slip 0", [1; 8]), Err(Refusal::Invalid(RETIRED_KEY.into())));
    }

    #[test]
    #[should_panic(expected = "it would be written twice")]
    fn known_bug_a_key_of_free_text_never_passes_for_a_new_one() {
        let mut disk = small_disk();
        let keys: Vec<_> = (0..5000).map(|slip| write_with(&mut disk, format!("slip {slip}"))).collect();
        assert!(keys.iter().all(|key| Retries::recall(&disk, key, [1; 8]) != Ok(None)), "it would be written twice");
    }

    #[test]
    fn an_ordered_key_never_passes_for_a_new_one_however_many_came_after_it() {
        let (mut disk, mut keys) = (small_disk(), Vec::new());
        for slip in 0..5000 {
            keys.push(write_ordered(&mut disk, slip));
            write_with(&mut disk, format!("slip {slip}"));
        }
        assert_eq!(Retries::recall(&disk, &keys[0], [1; 8]), Err(Refusal::KeyExpired));
        assert!(keys.iter().all(|key| Retries::recall(&disk, key, [1; 8]) != Ok(None)), "it would be written twice");
    }

    #[test]
    fn a_prefix_is_good_for_as_long_as_no_key_as_new_as_it_has_been_forgotten() {
        let mut disk = small_disk();
        (0..5000).for_each(|slip| drop(write_ordered(&mut disk, slip)));
        let form_left_open = key_prefix(&disk).key("form");
        (0..500).for_each(|slip| drop(write_ordered(&mut disk, slip)));
        write_with(&mut disk, form_left_open);
    }

    #[test]
    fn a_key_that_was_made_for_an_earlier_disk_counts_once_and_holds_up_no_others() {
        let mut disk = small_disk();
        let early = write_with(&mut disk, KeyPrefix::new(1_000_000).key("slip"));
        (0..5000).for_each(|slip| drop(write_ordered(&mut disk, slip)));
        assert_eq!(Retries::recall(&disk, &early, [1; 8]), Err(Refusal::KeyExpired));
    }

    #[test]
    fn a_slot_with_no_floor_retires_its_key() {
        let mut disk = small_disk();
        let key = write_with(&mut disk, "slip".into());
        Retries::retire(&mut disk, &Retries::row(&key));
        assert!(Retries::is_retired(&disk, &key));
    }

    #[test]
    fn a_key_from_before_digests_were_kept_is_a_retry_and_not_damage() {
        let (mut disk, id) = (small_disk(), UpdateId::default());
        disk.save(Table::Retries, &Retries::row("slip"), &(id, id, Vec::<UpdateId>::new()));
        let first = Written { record: id, update: id, replaced: Vec::new(), retried: true };
        assert_eq!(Retries::recall(&disk, "slip", [1; 8]), Ok(Some(first)));
        disk.commit().unwrap();
    }
}
