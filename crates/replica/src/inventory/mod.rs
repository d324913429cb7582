//! What a device holds: every copy of a write, or of a part of one, that another device could take from it.
//!
//! Any of them may be the last. So drives, handovers, repairs and audits keep no lists of their own, and walk this one.
//! A new table, or a new key of the table that several parts share, does not compile until it says whether it holds copies.
//! A load that is still arriving is no copy, since its sender has not been told that it came.

mod kinds;
mod shared_key;

use floodline_disk::Disk;
use serde::{Deserialize, Serialize};

pub(crate) use self::kinds::Content;
pub use self::kinds::CopyKind;
pub(crate) use self::shared_key::SharedKey;
use crate::sync::MemoryRelay;
use crate::sync::transit::Transit;

/// Where a copy is, or where a walk goes on from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub kind: CopyKind,
    pub key: Vec<u8>,
}

impl Location {
    pub const START: Self = Self { kind: CopyKind::ALL[0], key: Vec::new() };

    /// The least location that is greater.
    pub fn successor(mut self) -> Self {
        self.key.push(0);
        self
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Inventory<'a> {
    pub disk: &'a dyn Disk,
    pub transit: &'a Transit,
    pub memory_relay: &'a MemoryRelay,
}

impl<'a> Inventory<'a> {
    /// The copies that a restart would lose, as the rows that they would be on the disk.
    pub fn in_memory(self) -> impl Iterator<Item = (Location, &'a [u8])> {
        self.transit.in_memory().chain(self.memory_relay.copies()).filter_map(|(load, row)| {
            let key = SharedKey::of_carried(load);
            Some((Location { kind: key.kind()?, key: key.bytes() }, row))
        })
    }

    /// The first row of the same kind that is not before `from`.
    fn row_from(self, from: &Location) -> Option<(Vec<u8>, Vec<u8>)> {
        let (table, mut on_disk) = (from.kind.table(), None);
        self.disk.scan(table, &from.key, &mut |key, row| {
            on_disk = (CopyKind::of_row(table, key) == Some(from.kind)).then(|| (key.to_vec(), row.to_vec()));
            on_disk.is_none()
        });
        let in_memory = self.in_memory().filter(|(at, _)| at.kind == from.kind && at.key >= from.key);
        let in_memory = in_memory.map(|(at, row)| (at.key, row)).min().map(|(key, row)| (key, row.to_vec()));
        on_disk.into_iter().chain(in_memory).min_by(|(a, _), (b, _)| a.cmp(b))
    }

    /// The first copy that is not before `from`. The device may have worked since the last call.
    pub fn next(self, mut from: Location) -> Option<(Location, Content)> {
        loop {
            let kind = from.kind;
            let Some((key, row)) = self.row_from(&from) else {
                from = Location { kind: *CopyKind::ALL.iter().find(|&&next| next > kind)?, key: Vec::new() };
                continue;
            };
            match kind.open(&key, &row) {
                Some(content) => return Some((Location { kind, key }, content)),
                None => from = Location { kind, key }.successor(),
            }
        }
    }
}
