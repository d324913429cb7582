//! Reading a damaged store that has no room for its repair, without changing anything in its folder.
//!
//! The keys are kept in memory, and so are the values as far as there is memory for them. The others are read from the
//! damaged files each time, and pass their checksums each time.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};

use floodline_disk::{Damage, Disk, DiskError, Table};

use super::again::STEP_BYTES;
use super::rescue::{Rescue, Row};
use super::{Progress, Repair};
use crate::drive::lock;
use crate::folder::{self, LIVE};
use crate::{OpenError, Settings, drive_error};

/// About what a row takes in memory besides its key and its value. A value that is no longer than this is always kept.
const ROW_OVERHEAD_BYTES: usize = 128;

/// The rows that a repair would copy. Changes to them stay in memory. Clones share the rows.
#[derive(Clone)]
pub struct IntactRows {
    contents: Arc<Mutex<Contents>>,
    capacity: u64,
}

enum Value {
    InMemory(Vec<u8>),
    InFile { file: usize, source: [u32; 2], length: usize },
}

#[derive(Default)]
struct Contents {
    rows: BTreeMap<(Table, Vec<u8>), Value>,
    bytes: [u64; Table::ALL.len()],
    memory_bytes: u64,
    files: Files,
}

#[derive(Default)]
struct Files {
    rescues: Vec<Rescue>,
    /// The first value that could not be read again.
    failure: Option<DiskError>,
}

impl Files {
    fn read(&mut self, (table, key): &(Table, Vec<u8>), value: &Value) -> Option<Vec<u8>> {
        let failure = match *value {
            Value::InMemory(ref value) => return Some(value.clone()),
            Value::InFile { file, source, .. } => match self.rescues[file].row_at(source) {
                Ok(Some(row)) if row.key.split_first() == Some((&(*table as u8), key)) => return row.value,
                Ok(_) => DiskError::Damaged("a row has changed since it was found".into()),
                Err(error) => drive_error(error),
            },
        };
        self.failure.get_or_insert(failure);
        None
    }
}

impl Contents {
    fn set(&mut self, table: Table, key: &[u8], value: Option<Value>) {
        // What a row takes of its table, and of memory.
        let sizes = |value: Option<&Value>| match value {
            Some(Value::InMemory(value)) => [key.len() + value.len(), key.len() + value.len() + ROW_OVERHEAD_BYTES],
            Some(Value::InFile { length, .. }) => [key.len() + length, key.len() + ROW_OVERHEAD_BYTES],
            None => [0, 0],
        };
        let new = sizes(value.as_ref());
        let old = match value {
            Some(value) => self.rows.insert((table, key.to_vec()), value),
            None => self.rows.remove(&(table, key.to_vec())),
        };
        for (total, (new, old)) in [&mut self.bytes[table as usize], &mut self.memory_bytes]
            .into_iter()
            .zip(new.into_iter().zip(sizes(old.as_ref())))
        {
            *total = *total + new as u64 - old as u64;
        }
    }
}

/// Values are kept in memory until the rows take `most_bytes` of it. If any are not, the result
/// [reads the folder's files](IntactRows::reads_files).
pub fn read_intact_rows(
    folder: &Path,
    settings: Settings,
    tables: &[Table],
    owner: &[u8],
    most_bytes: u64,
) -> Result<(IntactRows, Damage), OpenError> {
    let _lock = folder::lock(folder)?;
    let (repair, mut contents, mut rescues) = (Repair::new(folder, settings, tables), Contents::default(), Vec::new());
    let mut take = |file: usize, rows: Vec<Row>| {
        for Row { key, value, source } in rows {
            match (Table::ALL.get(usize::from(key[0])), value) {
                (Some(&table), value) => {
                    let value = value.map(|value| {
                        let length = value.len();
                        let stays = length > ROW_OVERHEAD_BYTES && contents.memory_bytes + length as u64 > most_bytes;
                        source.filter(|_| stays).map_or(Value::InMemory(value), |source| Value::InFile {
                            file,
                            source,
                            length,
                        })
                    });
                    contents.set(table, &key[1..], value);
                }
                (None, Some(found)) if found != owner => return Err(OpenError::ForeignStore(folder.to_owned())),
                (None, _) => {}
            }
        }
        Ok(())
    };
    let mut progress = None;
    if repair.has_sole_copies()? {
        let mut rescue = repair.open_rescue_of_fresh()?;
        progress = Repair::read_fresh(&mut rescue, &mut |rows| take(0, rows))?;
        rescues.push(rescue);
    }
    let done = progress.as_ref().map(|progress| progress.cursor.clone()).unwrap_or_default();
    if let Some((remains, gaps)) = repair.remains(|_| Ok(done))? {
        let mut rescue = Rescue::open(folder, LIVE, &remains.layout, &repair.tables, settings.key)?;
        let started = progress.take().map_or_else(|| Progress::starting(&mut rescue, gaps), Ok)?;
        let progress = progress.insert(started);
        progress.take_up(&remains.work);
        while let Some(rows) = rescue.step(&remains.work, &mut progress.cursor, STEP_BYTES)? {
            take(rescues.len(), rows)?;
        }
        rescues.push(rescue);
    }
    if contents.rows.values().any(|value| matches!(value, Value::InFile { .. })) {
        contents.files.rescues = rescues;
    }
    let rows = IntactRows { contents: Arc::new(Mutex::new(contents)), capacity: settings.cap };
    Ok((rows, progress.unwrap_or_default().damage()))
}

impl IntactRows {
    /// If so, it must be dropped before the repair goes on, which moves their pages and needs their room.
    pub fn reads_files(&self) -> bool {
        !lock(&self.contents).files.rescues.is_empty()
    }

    pub fn memory_bytes(&self) -> u64 {
        lock(&self.contents).memory_bytes
    }
}

impl Disk for IntactRows {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let Contents { rows, files, .. } = &mut *lock(&self.contents);
        rows.get_key_value(&(table, key.to_vec())).and_then(|(key, value)| files.read(key, value))
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let Contents { rows, files, .. } = &mut *lock(&self.contents);
        for (key, value) in rows.range((table, from.to_vec())..).take_while(|(key, _)| key.0 == table) {
            if !files.read(key, value).is_some_and(|value| visit(&key.1, &value)) {
                break;
            }
        }
    }

    /// These rows are from a store that is known to be damaged, and is repaired once there is room.
    fn report_undecodable(&self, _: Table, _: &[u8]) {}

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        // A replica writes each bundle again as it takes it back, which must not bring them all into memory.
        if self.get(table, key).as_deref() != Some(value) {
            lock(&self.contents).set(table, key, Some(Value::InMemory(value.to_vec())));
        }
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        lock(&self.contents).set(table, key, None);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        lock(&self.contents).files.failure.clone().map_or(Ok(()), Err)
    }

    fn bytes(&self, table: Table) -> u64 {
        lock(&self.contents).bytes[table as usize]
    }

    fn capacity(&self) -> u64 {
        self.capacity
    }

    fn room(&self) -> u64 {
        self.capacity.saturating_sub(lock(&self.contents).bytes.iter().sum())
    }
}
