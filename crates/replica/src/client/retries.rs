//! The last few thousand writes' keys, so that a retry gets the first answer again, and fingerprints of 16 times as many
//! earlier ones, so that a late retry is refused and not written twice.

use std::collections::BTreeSet;

use floodline_api::{Refusal, Written};
use floodline_disk::{Disk, Table};
use floodline_record::{Draft, RecordId, Target, UpdateId};

use crate::rows::{Rows, fingerprint};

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

    fn retire(disk: &mut dyn Disk, row: &[u8]) {
        disk.delete(Table::Retries, row);
        let Some((key, mut retired, fingerprint)) = Self::retired(disk, row) else { return };
        retired.insert(0, fingerprint);
        retired.truncate((disk.capacity() >> 17).clamp(4, 1024) as usize);
        disk.save(Table::Retries, &key, &retired);
    }

    pub fn earlier(disk: &dyn Disk, key: &str) -> Option<Written> {
        let (record, update, replaced) = disk.load(Table::Retries, &Self::row(key))?;
        Some(Written { record, update, replaced, retried: true })
    }

    /// As `earlier`, if the key was used under the first release, which kept no digests.
    pub fn under_first_release(disk: &dyn Disk, key: &str) -> Option<Written> {
        let with_digest =
            disk.load::<(RecordId, UpdateId, Vec<UpdateId>, WriteDigest)>(Table::Retries, &Self::row(key));
        Self::earlier(disk, key).filter(|_| with_digest.is_none())
    }

    /// The first answer to this write, if the key has been used. A row from before digests were kept matches any write.
    pub fn recall(disk: &dyn Disk, key: &str, digest: WriteDigest) -> Result<Option<Written>, Refusal> {
        match disk.load::<(RecordId, UpdateId, Vec<UpdateId>, WriteDigest)>(Table::Retries, &Self::row(key)) {
            // An edit that changes nothing only asks what became of the key.
            Some((record, .., first))
                if first != digest && digest != digest_of(Target::Edit(record), &Draft::default()) =>
            {
                Err(Refusal::KeyReused)
            }
            _ => match Self::earlier(disk, key) {
                None if Self::is_retired(disk, key) => Err(Refusal::Invalid(RETIRED_KEY.into())),
                earlier => Ok(earlier),
            },
        }
    }

    /// The keys are in a ring, whose length suits the disk. Its count is kept with it, since a repair restarts the pen's.
    pub fn note(disk: &mut dyn Disk, key: &str, digest: WriteDigest, written: &Written) {
        let length = (disk.capacity() / 8192).clamp(64, 1 << 20);
        let count: u64 = disk.load(Table::Retries, b"count").unwrap_or_default();
        disk.save(Table::Retries, b"count", &(count + 1));
        let slot = [&b"n"[..], &((count % length) as u32).to_be_bytes()].concat();
        if let Some(oldest) = disk.get(Table::Retries, &slot) {
            Self::retire(disk, &oldest);
        }
        disk.put(Table::Retries, &slot, &Self::row(key));
        disk.save(Table::Retries, &Self::row(key), &(written.record, written.update, &written.replaced, digest));
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    /// Whether a disk of 1 MB, whose ring has 128 places, takes the first of so many keys for a new one.
    fn forgets_the_first_of(keys: usize) -> bool {
        let (mut disk, id) = (MemoryDisk::new(1 << 20), UpdateId::default());
        let written = Written { record: id, update: id, replaced: Vec::new(), retried: false };
        for key in (0..keys).map(|slip| format!("slip {slip}")) {
            assert_eq!(Retries::recall(&disk, &key, [1; 8]), Ok(None));
            Retries::note(&mut disk, &key, [1; 8], &written);
        }
        Retries::recall(&disk, "slip 0", [1; 8]) == Ok(None)
    }

    #[test]
    fn a_key_that_has_left_the_ring_is_still_known() {
        assert!(!forgets_the_first_of(1000));
    }

    #[test]
    #[should_panic(expected = "it would be written twice")]
    fn known_bug_a_key_is_known_however_many_came_after_it() {
        assert!(!forgets_the_first_of(10_000), "it would be written twice");
    }
}
