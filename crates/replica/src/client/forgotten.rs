//! A Bloom filter on disk, for what a bounded list has had to forget.
//!
//! It never misses an item that was added. It takes a fixed room, so as it fills it claims more of those that were not.
//! Its users refuse whatever it claims, which is always safe.

use floodline_disk::{Disk, Table};

use crate::storage::rows::Rows;

/// An item's bits are all in one row, so that adding it writes only that.
const ROW_BYTES: usize = 128;
const BITS_AN_ITEM: usize = 8;

pub(super) struct Forgotten {
    pub table: Table,
    /// The key of the list of generations, each a number of rows. It also begins the keys of those rows.
    pub key: &'static [u8],
    /// The filter's size on a disk of that capacity.
    pub bytes: fn(u64) -> u64,
}

impl Forgotten {
    fn generations(&self, disk: &dyn Disk) -> Vec<u32> {
        disk.load(self.table, self.key).unwrap_or_default()
    }

    /// The key of the item's row in the generation of that many rows, and the row with the item added, unless it is there.
    fn row_with(&self, disk: &dyn Disk, rows: u32, item: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        let hash = blake3::hash(item);
        let [a, b, c, d, bits @ ..] = *hash.as_bytes();
        let number = u32::from_le_bytes([a, b, c, d]) % rows;
        let key = [self.key, &rows.to_be_bytes(), &number.to_be_bytes()].concat();
        let mut before = disk.get(self.table, &key).unwrap_or_default();
        before.resize(ROW_BYTES, 0);
        let mut row = before.clone();
        for &[byte, bit] in &bits.as_chunks().0[..BITS_AN_ITEM] {
            row[usize::from(byte) % ROW_BYTES] |= 1 << (bit % 8);
        }
        (row != before).then_some((key, row))
    }

    pub fn may_have(&self, disk: &dyn Disk, item: &[u8]) -> bool {
        self.generations(disk).into_iter().any(|rows| self.row_with(disk, rows, item).is_none())
    }

    /// A filter cannot be resized, so a disk whose capacity has doubled starts a new generation.
    pub fn add(&self, disk: &mut dyn Disk, item: &[u8]) {
        let wanted = ((self.bytes)(disk.capacity()) / ROW_BYTES as u64).max(1) as u32;
        let mut generations = self.generations(disk);
        let rows = generations.last().copied().filter(|&rows| wanted < 2 * rows).unwrap_or_else(|| {
            generations.push(wanted);
            disk.save(self.table, self.key, &generations);
            wanted
        });
        if let Some((key, row)) = self.row_with(disk, rows, item) {
            disk.put(self.table, &key, &row);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    #[test]
    fn it_misses_nothing_when_it_grows_and_claims_little_else() {
        let mut disk = MemoryDisk::new(1 << 20);
        let small = Forgotten { table: Table::State, key: b"test", bytes: |_| 4 << 10 };
        let large = Forgotten { bytes: |_| 16 << 10, ..small };
        (0..1000_u32).for_each(|item| small.add(&mut disk, &item.to_le_bytes()));
        (1000..5000_u32).for_each(|item| large.add(&mut disk, &item.to_le_bytes()));
        let is_claimed = |item: &u32| large.may_have(&disk, &item.to_le_bytes());
        assert_eq!((0..5000).filter(is_claimed).count(), 5000);
        assert!((5000..10_000).filter(is_claimed).count() < 5);
    }
}
