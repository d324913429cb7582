//! The last few thousand writes' keys, so that a retry gets the first answer again.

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

pub(super) struct Retries;

impl Retries {
    fn row(key: &str) -> Vec<u8> {
        [b"k", &blake3::hash(key.as_bytes()).as_bytes()[..12]].concat()
    }

    pub fn earlier(disk: &dyn Disk, key: &str) -> Option<Written> {
        let (record, update, replaced) = disk.load(Table::Retries, &Self::row(key))?;
        Some(Written { record, update, replaced, retried: true })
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
            _ => Ok(Self::earlier(disk, key)),
        }
    }

    /// The keys are in a ring, whose length suits the disk. Its count is kept with it, since a repair restarts the pen's.
    pub fn note(disk: &mut dyn Disk, key: &str, digest: WriteDigest, written: &Written) {
        let length = (disk.capacity() / 8192).clamp(64, 1 << 20);
        let count: u64 = disk.load(Table::Retries, b"count").unwrap_or_default();
        disk.save(Table::Retries, b"count", &(count + 1));
        let slot = [&b"n"[..], &((count % length) as u32).to_be_bytes()].concat();
        if let Some(oldest) = disk.get(Table::Retries, &slot) {
            disk.delete(Table::Retries, &oldest);
        }
        disk.put(Table::Retries, &slot, &Self::row(key));
        disk.save(Table::Retries, &Self::row(key), &(written.record, written.update, &written.replaced, digest));
    }
}
