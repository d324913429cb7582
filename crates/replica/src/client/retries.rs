//! The last few thousand writes' keys, so that a retry gets the first answer again.

use floodline_api::Written;
use floodline_disk::{Disk, Table};

use crate::rows::Rows;

pub(super) struct Retries;

impl Retries {
    fn row(key: &str) -> Vec<u8> {
        [b"k", &blake3::hash(key.as_bytes()).as_bytes()[..12]].concat()
    }

    pub fn earlier(disk: &dyn Disk, key: &str) -> Option<Written> {
        let (record, update, replaced) = disk.load(Table::Retries, &Self::row(key))?;
        Some(Written { record, update, replaced, retried: true })
    }

    /// The keys are in a ring, whose length suits the disk. Its count is kept with it, since a repair restarts the pen's.
    pub fn note(disk: &mut dyn Disk, key: &str, written: &Written) {
        let length = (disk.capacity() / 8192).clamp(64, 1 << 20);
        let count: u64 = disk.load(Table::Retries, b"count").unwrap_or_default();
        disk.save(Table::Retries, b"count", &(count + 1));
        let slot = [&b"n"[..], &((count % length) as u32).to_be_bytes()].concat();
        if let Some(oldest) = disk.get(Table::Retries, &slot) {
            disk.delete(Table::Retries, &oldest);
        }
        disk.put(Table::Retries, &slot, &Self::row(key));
        disk.save(Table::Retries, &Self::row(key), &(written.record, written.update, &written.replaced));
    }
}
