//! The counts that a handheld has shown, as it last showed them.
//!
//! A stocktake carries the sum of the amounts that it takes the place of. The handheld may have no copy of the record
//! by the time that somebody counts, so it keeps just the counts, which are far smaller, through restarts.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{Field, Kind, Record, RecordId, Update, Version, cancelled_note};

use super::forgotten::Forgotten;
use crate::member::Pinning;
use crate::storage::rows::{Rows, decode, encode};

const PREFIX: &[u8] = b"counts ";
/// The ring has a position for each this many bytes of capacity, and a row usually takes under 100.
const CAPACITY_A_ROW: u64 = 32 << 10;
/// A row takes a position for each this many of its bytes, and at most an eighth of the ring.
const BYTES_A_POSITION: usize = 512;
/// The records that were shown with amounts, and whose rows have been dropped.
const FORGOTTEN: Forgotten =
    Forgotten { table: Table::State, key: b"forgotten counts", bytes: |capacity| (capacity >> 10).min(1 << 20) };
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

    /// The version that the row is as of. It follows the counts, and a row of an earlier release has none.
    pub fn version(disk: &dyn Disk, id: RecordId) -> Option<Version> {
        decode::<(Fields, Option<Version>)>(&disk.get(Table::State, &Self::row(id))?)?.1
    }

    /// Whether the record may have been shown with amounts that the device no longer knows.
    pub fn has_forgotten_amounts(disk: &dyn Disk, id: RecordId) -> bool {
        disk.get(Table::State, &Self::row(id)).is_none() && FORGOTTEN.may_have(disk, &Self::row(id))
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
            let has_amounts = (has_number || field.values.is_empty()) && record.has_amounts_in(name);
            if field.added != 0 || has_amounts || (is_counted && has_number) || counts.contains_key(name) {
                counts.insert(name.clone(), field.clone());
                let note = record.fields.get_key_value(&cancelled_note(name));
                counts.extend(note.map(|(name, note)| (name.clone(), note.clone())));
            }
        }
        let is_whole = counts.keys().all(|name| floodline_record::is_note(name) || record.fields.contains_key(name));
        // A version matters only to a count that has had amounts, and a roster's changes with every guest.
        let version = Some(record.version).filter(|_| is_whole && record.has_amounts());
        if !counts.is_empty() && (before.as_ref() != Some(&counts) || Self::version(disk, id) != version) {
            Self::save(disk, id, &counts, version);
        }
    }

    /// The device's own edits count as shown.
    pub fn note_written(disk: &mut dyn Disk, update: &Update) {
        let Some(before) = Self::recall(disk, update.record()) else { return };
        let mut record = Record { fields: before.clone().into(), ..Record::default() };
        Pinning::Blind.apply(&mut record, update);
        let added_to = update.changes.iter().filter(|change| change.is_amount()).map(|change| &change.field);
        let counts: BTreeSet<_> =
            before.keys().chain(added_to).flat_map(|it| [it.clone(), cancelled_note(it)]).collect();
        record.fields.retain(|name, _| counts.contains(name));
        let version = Self::version(disk, update.record()).map(|version| version.with(update.id));
        Self::save(disk, update.record(), &record.fields, version);
    }

    /// The device is letting go of its `copy`. If it never showed the record, nothing else has the amounts that it added.
    pub fn note_released(disk: &mut dyn Disk, id: RecordId, copy: &Record) {
        if Self::recall(disk, id).is_none() {
            Self::note_forgotten(disk, &Self::row(id), &copy.fields);
        }
    }

    /// For a device that has shown what its disk does not know of, or no longer stands by all that it has shown.
    pub fn forget(disk: &mut dyn Disk) {
        for row in disk.keys(Table::State, &[PREFIX, b"r"].concat()) {
            Self::drop_row(disk, &row);
        }
        disk.clear(Table::State, PREFIX);
    }

    fn drop_row(disk: &mut dyn Disk, row: &[u8]) {
        let counts = disk.load(Table::State, row).unwrap_or_default();
        Self::note_forgotten(disk, row, &counts);
        disk.delete(Table::State, row);
    }

    fn note_forgotten(disk: &mut dyn Disk, row: &[u8], counts: &Fields) {
        if counts.values().any(|count| count.added != 0) {
            FORGOTTEN.add(disk, row);
        }
    }

    /// A new row takes the place of the oldest. A row that does not fit is dropped, and never left out of date.
    fn save(disk: &mut dyn Disk, id: RecordId, counts: &Fields, version: Option<Version>) {
        let (row, bytes) = (Self::row(id), encode(&(counts, version)));
        let (turns, length) = ([PREFIX, b"t"].concat(), (disk.capacity() / CAPACITY_A_ROW).clamp(16, 1 << 16));
        let positions = |bytes: &[u8]| bytes.len().div_ceil(BYTES_A_POSITION) as u64;
        let old = disk.get(Table::State, &row).unwrap_or_default();
        let is_short_of_room = bytes.len() > old.len() && disk.room() < disk.capacity() / 100 * LEAST_FREE_PERCENT;
        if positions(&bytes) > length / 8 || is_short_of_room {
            Self::note_forgotten(disk, &row, counts);
            return disk.delete(Table::State, &row);
        }
        for _ in positions(&old)..positions(&bytes) {
            let turn: u64 = disk.load(Table::State, &turns).unwrap_or_default();
            let position = [PREFIX, b"n", &((turn % length) as u16).to_be_bytes()].concat();
            if let Some(oldest) = disk.get(Table::State, &position) {
                Self::drop_row(disk, &oldest);
            }
            disk.put(Table::State, &position, &row);
            disk.save(Table::State, &turns, &(turn + 1));
        }
        disk.put(Table::State, &row, &bytes);
    }
}
