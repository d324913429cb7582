//! Tombstones for mentions whose field has since been given another name, or none.
//!
//! A small device remembers names for longer than it keeps their records, so it has no record to check an old name
//! against. A tombstone is newer than the mentions that it hides, and goes when they have.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{GUEST, RecordId};

use crate::spelling::hash;
use crate::{Mention, Row};

/// Fingerprints of a record and field, and of the name that the field now has.
type Tombstone = [[u8; 6]; 2];

/// In place of a name's fingerprint, if the field now has no name.
const NO_NAME: [u8; 6] = [0; 6];

/// No field has an empty name, so it stands for all of them.
pub(crate) const EVERY_FIELD: &str = "";

#[derive(Default)]
pub(crate) struct Superseded {
    unflushed: Vec<Tombstone>,
}

fn fingerprint(bytes: impl IntoIterator<Item = u8>) -> [u8; 6] {
    let [fingerprint @ .., _, _] = hash(bytes).to_le_bytes();
    fingerprint
}

fn slot(record: RecordId, field: &str) -> [u8; 6] {
    fingerprint(record.to_key().into_iter().chain(field.bytes()))
}

impl Superseded {
    pub fn add(&mut self, record: RecordId, field: &str, name: Option<&str>) {
        self.unflushed.push([slot(record, field), name.map_or(NO_NAME, |name| fingerprint(name.bytes()))]);
    }

    /// `end` is the number that the next mention will have.
    pub fn flush(&mut self, disk: &mut dyn Disk, end: u32) {
        if !self.unflushed.is_empty() {
            let key = Row::Superseded.key(end);
            let mut row = disk.get(Table::Names, &key).unwrap_or_default();
            row.extend(self.unflushed.drain(..).flatten().flatten());
            disk.put(Table::Names, &key, &row);
        }
    }

    /// Drops the tombstones that hide only mentions numbered below `first`.
    pub fn drop_before(disk: &mut dyn Disk, first: u32) {
        let (last, mut keys) = (Row::Superseded.key(first), Vec::new());
        disk.scan(Table::Names, &Row::Superseded.key(0), &mut |key, _| {
            keys.extend((key <= &last[..]).then(|| key.to_vec()));
            key <= &last[..]
        });
        keys.iter().for_each(|key| disk.delete(Table::Names, key));
    }

    /// For each mention, whether the latest tombstone for its field hides it. With `departed`, a guest's removal does not.
    pub fn hides(&self, disk: &dyn Disk, mentions: &[&Mention], departed: bool) -> Vec<bool> {
        let slots = |mention: &Mention| [slot(mention.record, &mention.field), slot(mention.record, EVERY_FIELD)];
        let mut latest: BTreeMap<_, _> = mentions.iter().flat_map(|it| slots(it)).map(|slot| (slot, None)).collect();
        let guests = mentions.iter().filter(|it| departed && it.field.starts_with(GUEST));
        let guests: BTreeSet<_> = guests.map(|it| slot(it.record, &it.field)).collect();
        let mut visit = |&[slot, name]: &Tombstone| {
            if name != NO_NAME || !guests.contains(&slot) {
                latest.entry(slot).and_modify(|last| *last = Some(name));
            }
        };
        if !mentions.is_empty() {
            Row::Superseded.each(disk, |_, row| row.as_chunks().0.as_chunks().0.iter().for_each(&mut visit));
        }
        self.unflushed.iter().for_each(visit);
        let is_hidden = |mention: &&Mention| {
            let name = fingerprint(mention.name.bytes());
            slots(mention).iter().any(|slot| latest[slot].is_some_and(|current| current != name))
        };
        mentions.iter().map(is_hidden).collect()
    }
}
