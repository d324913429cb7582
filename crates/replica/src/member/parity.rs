//! Parity for the writes that are on this disk only, so that damage to one loses nothing.
//!
//! Each write must follow the one before, so losing one would strand all the later ones too. Writes are dealt in turn
//! into a few stripes, and a stripe's row is the XOR of its writes' rows. Any one write of each stripe can be rebuilt,
//! and so can a run of neighbours. However many writes there are, that takes only the room of each stripe's longest.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use floodline_disk::{Disk, Table};
use serde::{Deserialize, Serialize};

use crate::storage::rows::{Rows, fingerprint, number_in};

/// There is a stripe for each megabyte of disk, so that even the longest writes' parity takes a sixteenth of it.
/// A handheld's are more than the writes that one page of its store leads to.
const STRIPES: (u64, u64) = (4, 256);

/// The stripe of each write that is covered, by the write's number.
#[derive(Default)]
pub(crate) struct Parity(BTreeMap<u64, u64>);

#[derive(Default, Serialize, Deserialize)]
struct Stripe {
    /// The length of each write's row, by its number.
    lengths: BTreeMap<u64, usize>,
    fingerprints: u64,
    rows: Vec<u8>,
}

impl Stripe {
    /// Adds a row, or takes it out again.
    fn toggle(&mut self, number: u64, row: &[u8]) {
        if self.lengths.remove(&number).is_none() {
            self.lengths.insert(number, row.len());
        }
        self.fingerprints ^= u64::from_le_bytes(fingerprint(row));
        self.rows.resize(self.rows.len().max(row.len()), 0);
        self.rows.iter_mut().zip(row).for_each(|(sum, byte)| *sum ^= byte);
        self.rows.truncate(self.lengths.values().copied().max().unwrap_or(0));
    }
}

impl Parity {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut covered = BTreeMap::new();
        disk.each(Table::Parity, &[], |key, stripe: Stripe| {
            covered.extend(stripe.lengths.into_keys().map(|number| (number, number_in(key))));
        });
        Self(covered)
    }

    pub fn cover(&mut self, disk: &mut dyn Disk, number: u64) {
        if let Entry::Vacant(entry) = self.0.entry(number) {
            let stripe = number % (disk.capacity() >> 20).clamp(STRIPES.0, STRIPES.1);
            Self::toggle(disk, *entry.insert(stripe), number);
        }
    }

    /// The write has another copy now.
    pub fn uncover(&mut self, disk: &mut dyn Disk, number: u64) {
        self.0.remove(&number).into_iter().for_each(|stripe| Self::toggle(disk, stripe, number));
    }

    /// Keeps the parity in step while `change` rewrites that write's row.
    pub fn around_a_change(&mut self, disk: &mut dyn Disk, number: u64, change: impl FnOnce(&mut dyn Disk)) {
        let stripe = self.0.get(&number).copied();
        stripe.into_iter().for_each(|stripe| Self::toggle(disk, stripe, number));
        change(disk);
        stripe.into_iter().for_each(|stripe| Self::toggle(disk, stripe, number));
    }

    fn toggle(disk: &mut dyn Disk, stripe: u64, number: u64) {
        let Some(row) = disk.get(Table::Outbox, &number.to_be_bytes()) else { return };
        let key = stripe.to_be_bytes();
        let mut stripe: Stripe = disk.load(Table::Parity, &key).unwrap_or_default();
        stripe.toggle(number, &row);
        match stripe.lengths.is_empty() {
            true => disk.delete(Table::Parity, &key),
            false => disk.save(Table::Parity, &key, &stripe),
        }
    }

    /// Returns whether there was one.
    pub fn give_up_a_stripe(&mut self, disk: &mut dyn Disk) -> bool {
        let Some((_, stripe)) = self.0.pop_last() else { return false };
        self.0.retain(|_, other| *other != stripe);
        disk.delete(Table::Parity, &stripe.to_be_bytes());
        true
    }

    /// Puts back each row of the outbox that is the only one missing from its stripe. Drops the stripes that lack more.
    pub fn rebuild(disk: &mut dyn Disk) {
        for key in disk.keys(Table::Parity, &[]) {
            let mut rest: Stripe = disk.load(Table::Parity, &key).unwrap_or_default();
            for number in rest.lengths.keys().copied().collect::<Vec<_>>() {
                disk.get(Table::Outbox, &number.to_be_bytes()).into_iter().for_each(|row| rest.toggle(number, &row));
            }
            match (Vec::from_iter(rest.lengths.into_keys()).as_slice(), rest.fingerprints) {
                ([], 0) => {}
                ([lost], print) if print.to_le_bytes() == fingerprint(&rest.rows) => {
                    disk.put(Table::Outbox, &lost.to_be_bytes(), &rest.rows);
                }
                _ => disk.delete(Table::Parity, &key),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    fn row(number: u64) -> Vec<u8> {
        (0..100 + number * 37 % 90).map(|at| (at * number) as u8).collect()
    }

    /// Four stripes, of 40 writes but for the first 10, which have been placed.
    fn covered() -> (MemoryDisk, Parity) {
        let (mut disk, mut parity) = (MemoryDisk::new(1 << 20), Parity::default());
        for number in 0..40 {
            disk.put(Table::Outbox, &u64::to_be_bytes(number), &row(number));
            parity.cover(&mut disk, number);
        }
        (0..10).for_each(|number| parity.uncover(&mut disk, number));
        (disk, parity)
    }

    fn still_lost(disk: &mut MemoryDisk, lost: impl IntoIterator<Item = u64>) -> Vec<u64> {
        lost.into_iter().for_each(|number| disk.delete(Table::Outbox, &number.to_be_bytes()));
        Parity::rebuild(disk);
        let kept = |number: &u64| disk.get(Table::Outbox, &number.to_be_bytes());
        assert!((0..40).all(|number| kept(&number).is_none_or(|kept| kept == row(number))));
        (0..40).filter(|number| kept(number).is_none()).collect()
    }

    #[test]
    fn a_run_as_long_as_the_stripes_are_many_is_rebuilt_every_time() {
        let (mut disk, _) = covered();
        for first in 10..=36 {
            assert!(still_lost(&mut disk, first..first + 4).is_empty());
        }
    }

    #[test]
    fn two_of_one_stripe_are_not_guessed_at() {
        let (mut disk, _) = covered();
        assert_eq!(still_lost(&mut disk, [11, 12, 15]), [11, 15]);
        let parity = Parity::open(&disk);
        assert!(parity.0.contains_key(&12) && !parity.0.contains_key(&19));
    }

    #[test]
    fn it_takes_little_room_and_none_once_all_are_placed() {
        let (mut disk, mut parity) = covered();
        assert!(disk.bytes(Table::Parity) < 4 * 250);
        (10..40).for_each(|number| parity.uncover(&mut disk, number));
        assert_eq!(disk.bytes(Table::Parity), 0);
    }
}
