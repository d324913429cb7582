//! The catalogue's copy on disk, which spares a start from reading every record.
//!
//! It is a journal of the rows that were added, in chunks, and a head that says how far they go. The head is saved with
//! each batch of the records, so whatever it lacks is among the updates that a start takes from the log again.
//! The copy is only nice to have: whenever it is in doubt or in the way, it is dropped and the catalogue is built anew.

use std::collections::BTreeSet;

use floodline_context::budget::Budget;
use floodline_context::rows::{Rows, decode, encode, fingerprint};
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, Kind, RecordId};
use serde::{Deserialize, Serialize};

use super::Extent;
use super::table::NewRow;
use crate::records::Records;

/// In `Table::Names`. A chunk's key is this and its number.
const HEAD: &[u8] = b"c";
/// About 4,000 rows, which load in a few milliseconds.
const CHUNK_BYTES: usize = 256 << 10;
/// A smaller catalogue is built in a fraction of a second.
const FEWEST_CHUNKS: usize = if cfg!(test) { 1 } else { 4 };

#[derive(Serialize, Deserialize)]
pub(super) enum Change<'a> {
    /// With the devices whose camps' names it only guesses at.
    Row(Kind, #[serde(borrow)] NewRow<'a>, Vec<(DeviceId, Option<String>)>),
    /// The guess at that device's camp was wrong, and its records are among the changed.
    Renamed(DeviceId),
}

/// How far the rows go.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Progress {
    pub extent: Extent,
    /// The records within the extent that need a new row.
    pub changed: BTreeSet<RecordId>,
    pub rows: u64,
    /// About how many of those an edit has outdated.
    pub outdated: u64,
}

#[derive(Default)]
pub(super) struct Stored {
    chunks: u32,
    loaded: u32,
    unsaved: Vec<Vec<u8>>,
    /// The disk may have a copy that is not this one.
    has_leftovers: bool,
    /// The disk had no room, so nothing is kept until the next start.
    is_given_up: bool,
}

/// Another release may make its rows differently, or may have changed the records without them.
fn stamp(records: &Records) -> [u8; 8] {
    fingerprint(&(env!("CARGO_PKG_VERSION"), records.batch_end()))
}

fn chunk_key(number: u32) -> Vec<u8> {
    [HEAD, &number.to_be_bytes()].concat()
}

impl Stored {
    pub fn open(disk: &dyn Disk, records: &Records) -> (Self, Progress) {
        let Some(head) = disk.get(Table::Names, HEAD) else { return Default::default() };
        match decode::<([u8; 8], u32, Progress)>(&head) {
            Some((made, chunks, progress)) if made == stamp(records) && progress.outdated <= progress.rows / 2 => {
                (Self { chunks, ..Self::default() }, progress)
            }
            _ => (Self::void(), Progress::default()),
        }
    }

    /// The next `save` drops whatever is on disk.
    pub fn void() -> Self {
        Self { has_leftovers: true, ..Self::default() }
    }

    pub fn is_loaded(&self) -> bool {
        self.loaded == self.chunks
    }

    /// Returns false if the chunk is lost.
    pub fn load_some(&mut self, disk: &dyn Disk, mut apply: impl FnMut(Change)) -> bool {
        let Some(chunk) = disk.get(Table::Names, &chunk_key(self.loaded)) else { return false };
        let mut rest = &chunk[..];
        while let Ok((change, after)) = postcard::take_from_bytes(rest) {
            apply(change);
            rest = after;
        }
        self.loaded += 1;
        rest.is_empty()
    }

    pub fn note(&mut self, change: &Change) {
        if !self.is_given_up {
            let mut chunk = self.unsaved.pop_if(|last| last.len() < CHUNK_BYTES).unwrap_or_default();
            chunk = postcard::to_extend(change, chunk).expect("a Vec takes anything");
            self.unsaved.push(chunk);
        }
    }

    pub fn is_due(&self) -> bool {
        self.unsaved.len() > FEWEST_CHUNKS
    }

    /// Returns false if it has dropped chunks that were still to be loaded.
    pub fn save(&mut self, disk: &mut dyn Disk, records: &Records, progress: &Progress) -> bool {
        if std::mem::take(&mut self.has_leftovers) {
            disk.clear(Table::Names, HEAD);
        }
        if self.chunks == 0 && !self.is_due() {
            return true;
        }
        let (budget, bytes) = (Budget::of(disk), self.unsaved.iter().map(Vec::len).sum::<usize>());
        if !budget.has_room_to_spare() || !budget.stays_below_full(bytes as u64) {
            disk.clear(Table::Names, HEAD);
            return std::mem::replace(self, Self { is_given_up: true, ..Self::default() }).is_loaded();
        }
        for chunk in std::mem::take(&mut self.unsaved) {
            disk.put(Table::Names, &chunk_key(self.chunks), &chunk);
            (self.chunks, self.loaded) = (self.chunks + 1, self.loaded + 1);
        }
        disk.put(Table::Names, HEAD, &encode(&(stamp(records), self.chunks, progress)));
        true
    }
}
