//! The counts that a handheld has shown, as it last showed them.
//!
//! A stocktake carries the sum of the amounts that it takes the place of. The handheld may have no copy of the record
//! by the time that somebody counts, so it keeps just the counts, which are far smaller, through restarts.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{Field, Kind, Record, RecordId, Update};

use crate::member::Pinning;
use crate::storage::rows::{Rows, encode};

const PREFIX: &[u8] = b"counts ";
/// The ring has a position for each this many bytes of capacity, and a row usually takes under 100.
const CAPACITY_A_ROW: u64 = 32 << 10;
const MAX_ROW_BYTES: usize = 512;
/// The rest is kept for writes, and for bringing the cache up to date.
const LEAST_FREE_PERCENT: u64 = 8;

type Fields = BTreeMap<Box<str>, Field>;

pub(super) struct Counts;

impl Counts {
    fn row(id: RecordId) -> Vec<u8> {
        [PREFIX, b"r", &id.to_key()].concat()
    }

    pub fn recall(disk: &dyn Disk, id: RecordId) -> Option<Fields> {
        disk.load(Table::State, &Self::row(id))
    }

    /// A field that the record was shown without, as in a search's hit, stays as it was last shown.
    pub fn note_shown(disk: &mut dyn Disk, id: RecordId, record: &Record) {
        // Without its create, a record lacks the start of each count.
        let Some(origin) = record.origin else { return };
        let is_counted = matches!(origin.kind, Kind::Supply | Kind::Roster);
        let before = Self::recall(disk, id);
        let mut counts = before.clone().unwrap_or_default();
        for (name, field) in &record.fields {
            let has_number = field.values.iter().any(|value| field.count(value).is_some());
            if field.added != 0 || (is_counted && has_number) || counts.contains_key(name) {
                counts.insert(name.clone(), field.clone());
            }
        }
        if before.as_ref().map_or(!counts.is_empty(), |before| *before != counts) {
            Self::save(disk, id, &counts, before.is_none());
        }
    }

    /// The device's own edits count as shown.
    pub fn note_written(disk: &mut dyn Disk, update: &Update) {
        let Some(before) = Self::recall(disk, update.record()) else { return };
        let mut record = Record { fields: before.clone().into(), ..Record::default() };
        Pinning::Blind.apply(&mut record, update);
        record.fields.retain(|name, _| before.contains_key(name));
        Self::save(disk, update.record(), &record.fields, false);
    }

    /// For a device that has shown what its disk does not know of, or no longer stands by all that it has shown.
    pub fn forget(disk: &mut dyn Disk) {
        disk.clear(Table::State, PREFIX);
    }

    /// A new row takes the place of the oldest. A row that does not fit is dropped, and never left out of date.
    fn save(disk: &mut dyn Disk, id: RecordId, counts: &Fields, is_new: bool) {
        let (row, bytes) = (Self::row(id), encode(counts));
        if bytes.len() > MAX_ROW_BYTES || disk.room() < disk.capacity() / 100 * LEAST_FREE_PERCENT {
            return disk.delete(Table::State, &row);
        }
        if is_new {
            let (turns, length) = ([PREFIX, b"t"].concat(), (disk.capacity() / CAPACITY_A_ROW).clamp(16, 1 << 16));
            let turn: u64 = disk.load(Table::State, &turns).unwrap_or_default();
            let position = [PREFIX, b"n", &((turn % length) as u16).to_be_bytes()].concat();
            if let Some(oldest) = disk.get(Table::State, &position) {
                disk.delete(Table::State, &oldest);
            }
            disk.put(Table::State, &position, &row);
            disk.save(Table::State, &turns, &(turn + 1));
        }
        disk.put(Table::State, &row, &bytes);
    }
}
