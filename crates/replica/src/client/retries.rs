//! The last few thousand writes' keys, so that a retry gets the first answer again, and fingerprints of many earlier ones,
//! so that a late retry is refused and not written twice.
//!
//! Older keys are forgotten. One that began with a [`KeyPrefix`] then raises a floor, and any unknown key below that is
//! refused. Free text has no order, so such a key goes into a Bloom filter, and any key that the filter claims is refused.

use std::collections::BTreeSet;

use floodline_api::{KEPT, KeyPrefix, Refusal, Written};
use floodline_disk::{Disk, Table};
use floodline_record::{Draft, RecordId, Spared, Target, UpdateId};
use serde::{Deserialize, Serialize};

use super::forgotten::Forgotten;
use super::old_answers;
use super::ring::Ring;
use crate::storage::rows::{Rows, decode, encode, fingerprint};

/// Tells a retry from a different write that has the same key.
type WriteDigest = [u8; 8];

#[derive(Clone, Copy)]
pub(super) struct WriteDigests {
    /// It leaves out what the writer had seen, and the notes that date a value which settles a dispute, since a client
    /// may read the record again before it retries.
    of_changes: WriteDigest,
    /// Rows of earlier releases have this one, which includes those notes.
    with_notes: WriteDigest,
}

impl WriteDigests {
    pub fn of(target: Target, draft: &Draft) -> Self {
        let is_note = |field: &str| field.strip_prefix(KEPT).is_some_and(|dated| draft.set.contains_key(dated));
        let (of_changes, has_notes) = (digest_of(target, draft, is_note), draft.set.keys().any(|it| is_note(it)));
        Self { of_changes, with_notes: if has_notes { digest_of(target, draft, |_| false) } else { of_changes } }
    }

    /// Whether this may be a retry of the write to `record` that had the digest `first`.
    fn may_repeat(self, record: RecordId, first: WriteDigest) -> bool {
        // An edit that changes nothing only asks what became of the key.
        [self.of_changes, self.with_notes].contains(&first)
            || self.of_changes == Self::of(Target::Edit(record), &Draft::default()).of_changes
    }
}

fn digest_of(target: Target, draft: &Draft, is_left_out: impl Fn(&str) -> bool) -> WriteDigest {
    let (kind, record) = match target {
        Target::Create { kind, about } => (Some(kind), about.map(|about| about.record)),
        Target::Edit(record) => (None, Some(record)),
    };
    let set = draft.set.iter().filter(|(field, _)| !is_left_out(field));
    let set: Vec<_> = set.map(|(field, value)| (field, value.to_string())).collect();
    fingerprint(&(kind, record, set, BTreeSet::from_iter(&draft.unset), &draft.add, &draft.keep))
}

/// What is kept of a key that has left the ring. The first byte of the key's hash chooses one of 256 rows of these.
type Retired = [u8; 6];

/// The fingerprints of free text that have been pushed out of their rows, each after its row's number.
const FORGOTTEN: Forgotten =
    Forgotten { table: Table::Retries, key: b"F", bytes: |capacity| (capacity / 64).clamp(16 << 10, 64 << 20) };

const RETIRED_KEY: &str = "that key was used long ago, and its write was made then: nothing was written now";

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
    let (count, order) = (Ring::count(disk), Order::load(disk));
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
        for (at, forgotten) in retired.iter().enumerate().skip(most) {
            if floors.get(at).is_none_or(|&floor| floor == 0) {
                FORGOTTEN.add(disk, &[&key[1..], forgotten].concat());
            }
        }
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
        let row = Self::row(key);
        Self::decode_answer(disk, &row, &disk.get(Table::Retries, &row)?)
    }

    /// Only the row of a write that spared some values goes on after its digest.
    fn decode_answer(disk: &dyn Disk, row: &[u8], answer: &[u8]) -> Option<Written> {
        let (record, update, replaced) = disk.decode_row(Table::Retries, row, answer)?;
        let whole = decode::<(RecordId, UpdateId, Vec<UpdateId>, WriteDigest, Spared)>(answer);
        Some(Written { record, update, replaced, spared: whole.map(|it| it.4).unwrap_or_default(), retried: true })
    }

    /// The first answer to this write, if the key has been used. A row from before digests were kept matches any write.
    pub fn recall(disk: &dyn Disk, key: &str, digests: WriteDigests) -> Result<Option<Written>, Refusal> {
        let (row, decoded) = (Self::row(key), |answer: &[u8]| decode::<(RecordId, UpdateId)>(answer));
        let answer = match disk.get(Table::Retries, &row) {
            Some(answer) => answer,
            None => {
                let Some(refusal) = Self::refusal_if_old(disk, key) else { return Ok(None) };
                let answers = old_answers::find(disk, &row).into_iter();
                answers.max_by_key(|answer| decoded(answer).map(|(_, update)| update.seq)).ok_or(refusal)?
            }
        };
        // `decode_row` would report a row with no digest as damage.
        if let Some((record, .., first)) = decode::<(RecordId, UpdateId, Vec<UpdateId>, WriteDigest)>(&answer)
            && !digests.may_repeat(record, first)
        {
            return Err(Refusal::KeyReused);
        }
        Ok(Self::decode_answer(disk, &row, &answer))
    }

    /// Whether the request is a write whose key has made one already.
    pub fn is_a_retry(disk: &dyn Disk, request: &floodline_api::Request) -> bool {
        let key = match request {
            floodline_api::Request::Create(create) => &create.key,
            floodline_api::Request::Edit(_, edit) => &edit.key,
            _ => &None,
        };
        key.as_ref().is_some_and(|key| disk.get(Table::Retries, &Self::row(key)).is_some())
    }

    /// Nothing if a key that is not in the ring has certainly never been.
    fn refusal_if_old(disk: &dyn Disk, key: &str) -> Option<Refusal> {
        if Self::is_retired(disk, key) {
            return Some(Refusal::Invalid(RETIRED_KEY.into()));
        }
        let may_be_forgotten = match KeyPrefix::count_in(key) {
            Some(count) => count < Order::load(disk).floor,
            None => FORGOTTEN.may_have(disk, &Self::row(key)[1..8]),
        };
        may_be_forgotten.then_some(Refusal::KeyExpired)
    }

    pub fn note(disk: &mut dyn Disk, key: &str, digests: WriteDigests, written: &Written) {
        let mut ring = Ring::load(disk);
        let (count, slot) = (ring.count, ring.slot());
        let (floor, order) = (floor_above(key), Order::load(disk));
        if floor > count + 1 + order.ahead {
            disk.save(Table::Retries, ORDER, &Order { ahead: floor - (count + 1), ..order });
        }
        if let Some(oldest) = disk.get(Table::Retries, &slot) {
            old_answers::keep(disk, &oldest[..ROW_BYTES.min(oldest.len())], &mut ring);
            Self::retire(disk, &oldest);
        }
        disk.put(Table::Retries, &slot, &[Self::row(key), encode(&floor)].concat());
        ring.advance(disk);
        let mut answer = encode(&(written.record, written.update, &written.replaced, digests.of_changes));
        if !written.spared.is_empty() {
            answer.extend(encode(&written.spared));
        }
        disk.put(Table::Retries, &Self::row(key), &answer);
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    const DIGESTS: WriteDigests = WriteDigests { of_changes: [1; 8], with_notes: [1; 8] };

    /// A disk of 1 MB has 128 positions in its ring, and room for 2,048 fingerprints.
    fn small_disk() -> MemoryDisk {
        MemoryDisk::new(1 << 20)
    }

    fn write_with(disk: &mut MemoryDisk, key: String) -> String {
        let id = UpdateId::default();
        assert_eq!(Retries::recall(disk, &key, DIGESTS), Ok(None), "the new key {key} was not taken");
        Retries::note(
            disk,
            &key,
            DIGESTS,
            &Written { record: id, update: id, replaced: Vec::new(), spared: Default::default(), retried: false },
        );
        key
    }

    fn write_ordered(disk: &mut MemoryDisk, slip: usize) -> String {
        let key = key_prefix(disk).key(&slip.to_string());
        write_with(disk, key)
    }

    #[test]
    fn a_key_that_has_left_the_ring_is_still_known() {
        let mut disk = MemoryDisk::new(16 << 20);
        (0..5000).for_each(|slip| drop(write_with(&mut disk, format!("slip {slip}"))));
        assert_eq!(Retries::recall(&disk, "slip 0", DIGESTS), Err(Refusal::Invalid(RETIRED_KEY.into())));
    }

    #[test]
    fn a_small_disk_gives_the_first_answer_for_four_thousand_later_keys() {
        let (mut disk, id) = (MemoryDisk::new(640_000), |seq| UpdateId { seq, ..UpdateId::default() });
        let written = |seq| Written {
            record: id(1),
            update: id(seq),
            replaced: vec![id(seq - 1)],
            spared: Default::default(),
            retried: true,
        };
        let digests = |seq: u32| WriteDigests { of_changes: fingerprint(&seq), ..DIGESTS };
        (2..=6000).for_each(|seq| Retries::note(&mut disk, &format!("slip {seq}"), digests(seq), &written(seq)));
        for seq in (6000 - 4096..=6000).step_by(31) {
            assert_eq!(Retries::recall(&disk, &format!("slip {seq}"), digests(seq)), Ok(Some(written(seq))));
        }
        assert_eq!(Retries::recall(&disk, "slip 2000", digests(7)), Err(Refusal::KeyReused));
        assert_eq!(Retries::recall(&disk, "slip 2", digests(2)), Err(Refusal::KeyExpired));
        assert!(disk.bytes(Table::Retries) < 140_000, "the keys take {} bytes", disk.bytes(Table::Retries));
    }

    fn with_capacity(old: &MemoryDisk, capacity: u64) -> MemoryDisk {
        let mut disk = MemoryDisk::new(capacity);
        old.scan(Table::Retries, &[], &mut |key, value| {
            disk.put(Table::Retries, key, value);
            true
        });
        disk
    }

    fn note_slip(disk: &mut MemoryDisk, seq: u32) {
        let id = UpdateId { seq, ..UpdateId::default() };
        let written = Written { record: id, update: id, replaced: Vec::new(), spared: Spared::new(), retried: false };
        Retries::note(disk, &format!("slip {seq}"), DIGESTS, &written);
    }

    fn assert_answers_the_latest(disk: &MemoryDisk, last: u32) {
        for seq in (last.saturating_sub(4096).max(1)..=last).step_by(128) {
            let answer = Retries::recall(disk, &format!("slip {seq}"), DIGESTS);
            assert_eq!(answer.map(|it| it.map(|it| it.update.seq)), Ok(Some(seq)), "after {} later keys", last - seq);
        }
    }

    #[test]
    fn a_retry_gets_its_first_answer_however_the_capacity_has_changed() {
        let (mut disk, mut last) = (small_disk(), 0);
        for (megabytes, keys) in [(16, 6840), (64, 300), (20, 3000), (1, 2500), (3, 100), (200, 5000), (2, 4500)] {
            disk = with_capacity(&disk, megabytes * 1_000_000);
            for _ in 0..keys {
                last += 1;
                note_slip(&mut disk, last);
                if last % 499 == 0 {
                    assert_answers_the_latest(&disk, last);
                }
            }
        }
        assert!(disk.keys(Table::Retries, b"A").len() < 140, "old pages of answers stay");
    }

    #[test]
    fn the_ring_and_the_pages_of_format_15_go_on_in_their_order() {
        for (keys, megabytes) in [(100, 1), (128, 1), (1000, 1), (5000, 1), (5000, 16)] {
            let mut disk = small_disk();
            (1..=keys).for_each(|seq| note_slip(&mut disk, seq));
            disk.save(Table::Retries, b"count", &u64::from(keys));
            for key in disk.keys(Table::Retries, b"A") {
                let (page, number) =
                    (disk.get(Table::Retries, &key).unwrap(), crate::storage::rows::number_in(&key[1..]));
                disk.delete(Table::Retries, &key);
                disk.put(Table::Retries, &[b'A', ((number + 4) % 126) as u8], &page);
            }
            disk = with_capacity(&disk, megabytes << 20);
            for last in keys + 1..keys + 6500 {
                note_slip(&mut disk, last);
                if last % 499 == 0 {
                    assert_answers_the_latest(&disk, last);
                }
            }
            assert!(disk.keys(Table::Retries, b"A").iter().all(|key| key.len() > 2));
        }
    }

    #[test]
    #[should_panic(expected = "later keys")]
    fn known_bug_a_ring_of_format_15_that_opens_with_less_capacity_answers_the_latest_keys() {
        let mut disk = MemoryDisk::new(24_000_000);
        (1..=3529).for_each(|seq| note_slip(&mut disk, seq));
        disk.save(Table::Retries, b"count", &3529_u64);
        disk = with_capacity(&disk, 16_000_000);
        for last in 3530..10_000 {
            note_slip(&mut disk, last);
            if last % 499 == 0 {
                assert_answers_the_latest(&disk, last);
            }
        }
    }

    #[test]
    fn a_retry_may_gain_or_lose_the_note_that_settles_a_dispute() {
        let (mut disk, id) = (small_disk(), UpdateId::default());
        let digests = |set| {
            WriteDigests::of(Target::Edit(id), &Draft { set: serde_json::from_value(set).unwrap(), ..Draft::default() })
        };
        let plain = digests(serde_json::json!({"status": "alive"}));
        let settling = digests(serde_json::json!({"status": "alive", "kept/status": {"at": 5}}));
        let of_an_earlier_release = WriteDigests { of_changes: settling.with_notes, ..settling };
        let first = Written { record: id, update: id, replaced: Vec::new(), spared: Default::default(), retried: true };
        for (tried, retried) in [(plain, settling), (settling, plain), (of_an_earlier_release, settling)] {
            Retries::note(&mut disk, "slip", tried, &first);
            assert_eq!(Retries::recall(&disk, "slip", retried), Ok(Some(first.clone())));
            let other = digests(serde_json::json!({"status": "injured"}));
            assert_eq!(Retries::recall(&disk, "slip", other), Err(Refusal::KeyReused));
        }
    }

    #[test]
    fn a_key_of_free_text_never_passes_for_a_new_one() {
        let mut disk = small_disk();
        let keys: Vec<_> = (0..5000).map(|slip| write_with(&mut disk, format!("slip {slip}"))).collect();
        assert!(keys.iter().all(|key| Retries::recall(&disk, key, DIGESTS) != Ok(None)), "it would be written twice");
    }

    #[test]
    fn an_ordered_key_never_passes_for_a_new_one_however_many_came_after_it() {
        let (mut disk, mut keys) = (small_disk(), Vec::new());
        for slip in 0..5000 {
            keys.push(write_ordered(&mut disk, slip));
            write_with(&mut disk, format!("slip {slip}"));
        }
        assert_eq!(Retries::recall(&disk, &keys[0], DIGESTS), Err(Refusal::KeyExpired));
        assert!(keys.iter().all(|key| Retries::recall(&disk, key, DIGESTS) != Ok(None)), "it would be written twice");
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
        assert_eq!(Retries::recall(&disk, &early, DIGESTS), Err(Refusal::KeyExpired));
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
        let first = Written { record: id, update: id, replaced: Vec::new(), spared: Default::default(), retried: true };
        assert_eq!(Retries::recall(&disk, "slip", DIGESTS), Ok(Some(first)));
        disk.commit().unwrap();
    }
}
