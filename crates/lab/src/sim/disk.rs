//! A disk in memory that loses what was not committed, can be copied and damaged, and charges for its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::DeviceId;
use floodline_disk::{Damage, Disk, DiskError, Table};
use floodline_fleet::Enrolment;
use floodline_replica::meter::{Work, count, count_row};
use parking_lot::Mutex;

use super::computing::Counts;
use super::digest::Digest;
use super::key::Key;
use super::rows::Rows;
use super::values::{Value, Values};
use crate::Time;
use crate::device::DiskUse;
use crate::observer::{Happening, Observer, RowChange};

const TABLES: usize = Table::ALL.len();

type Layer = [Rows<Cell>; TABLES];

#[derive(Clone)]
enum Cell {
    Value(Value),
    /// Hides a row of the base.
    Deleted,
    /// Its checksum fails.
    Damaged,
}

/// A disk's rows. Shelters start with millions in common, so those are in a base that is never changed.
#[derive(Clone, Default)]
pub struct Image {
    base: Arc<Layer>,
    own: Layer,
    bytes: [u64; TABLES],
    /// With what the storage engine adds.
    used: u64,
}

/// What a row takes in a B-tree's pages: its header, and its share of their slack.
fn footprint(bytes: u64) -> u64 {
    bytes + 12 + (bytes / 4).min(256) + bytes / 64
}

impl Image {
    fn cell(&self, table: Table, key: &Key) -> Option<&Cell> {
        self.own[table as usize].get(key).or_else(|| self.base[table as usize].get(key))
    }

    /// Returns what this disk's own layer had before.
    fn set(&mut self, table: Table, key: &Key, cell: Option<Cell>) -> Option<Cell> {
        let size = |cell: Option<&Cell>| match cell {
            Some(Cell::Value(value)) => Some((key.len() + value.len()) as u64),
            _ => None,
        };
        let (own, base) = (&mut self.own[table as usize], &self.base[table as usize]);
        let added = size(cell.as_ref().or_else(|| base.get(key)));
        let old = match cell {
            Some(Cell::Deleted) if base.get(key).is_none() => own.remove(key),
            Some(cell) => own.insert(key.clone(), cell),
            None => own.remove(key),
        };
        let removed = size(old.as_ref().or_else(|| base.get(key)));
        self.bytes[table as usize] = self.bytes[table as usize] + added.unwrap_or(0) - removed.unwrap_or(0);
        self.used = self.used + added.map_or(0, footprint) - removed.map_or(0, footprint);
        old
    }

    fn rows(&self, table: Table, from: &[u8]) -> impl Iterator<Item = (&Key, &Cell)> {
        let mut own = self.own[table as usize].iter_from(Key::new(from)).peekable();
        let mut base = self.base[table as usize].iter_from(Key::new(from)).peekable();
        let merged = std::iter::from_fn(move || match own.peek() {
            Some(&(next, _)) => base.next_if(|(key, _)| *key < next).or_else(|| {
                base.next_if(|(key, _)| *key == next);
                own.next()
            }),
            None => base.next(),
        });
        merged.filter(|(_, cell)| !matches!(cell, Cell::Deleted))
    }

    fn keys(&self) -> impl Iterator<Item = (Table, Key)> {
        Table::ALL.into_iter().flat_map(|table| self.rows(table, &[]).map(move |(key, _)| (table, key.clone())))
    }
}

/// Clones are handles to one disk: the replica has one, and the lab another.
#[derive(Clone)]
pub struct SimDisk {
    state: Arc<Mutex<State>>,
    values: Arc<Values>,
    capacity: u64,
}

#[derive(Default)]
struct State {
    image: Image,
    /// What each uncommitted change overwrote.
    undo: Vec<(Table, Key, Option<Cell>)>,
    /// A damaged row has been read.
    found_damaged: bool,
    peak: u64,
    /// Since they were last counted: commits that had changes, and single writes that they stored.
    syncs: usize,
    writes: usize,
    now: Time,
    observer: Option<(Arc<dyn Observer>, DeviceId)>,
    digest: Option<Digest>,
}

impl SimDisk {
    /// As the real store does, it keeps an eighth of the cap for its journal.
    pub fn new(cap: u64, values: Arc<Values>) -> Self {
        Self { state: Arc::default(), values, capacity: cap - cap / 8 }
    }

    pub fn report_to(&self, observer: Arc<dyn Observer>, device: DeviceId) {
        self.state.lock().observer = Some((observer, device));
    }

    /// Tells the observer of the copies that have come into the device's memory or left it, as if they were rows. Those that
    /// a restart takes are lost and not dropped, so `known` starts out empty in each run.
    pub fn report_memory<'a>(&self, known: &mut BTreeSet<Vec<u8>>, copies: impl Iterator<Item = (Vec<u8>, &'a [u8])>) {
        let (state, table) = (self.state.lock(), Table::Answers);
        let Some((observer, device)) = &state.observer else { return };
        let copies = BTreeMap::from_iter(copies);
        let gained = copies.iter().filter(|(key, _)| !known.contains(*key)).map(|(key, &row)| (key, Some(row)));
        let dropped = known.iter().filter(|key| !copies.contains_key(*key)).map(|key| (key, None));
        let changes = gained
            .chain(dropped)
            .filter(|(key, _)| !matches!(state.image.cell(table, &Key::new(key)), Some(Cell::Value(_))));
        let rows = Vec::from_iter(changes.map(|(key, value)| RowChange { table, key, value }));
        if !rows.is_empty() {
            observer.observe(state.now, *device, Happening::Commit { rows: &rows, bytes: state.image.used });
        }
        *known = copies.into_keys().collect();
    }

    pub fn digest_into(&self, digest: Option<Digest>) {
        self.state.lock().digest = digest;
    }

    pub fn set_time(&self, now: Time) {
        self.state.lock().now = now;
    }

    pub fn used(&self) -> DiskUse {
        let state = self.state.lock();
        DiskUse { bytes: state.image.used, peak_bytes: state.peak }
    }

    /// Adds the work that has been committed since the last call.
    pub fn count_into(&self, counts: &mut Counts) {
        let mut state = self.state.lock();
        counts.syncs += std::mem::take(&mut state.syncs);
        counts.writes += std::mem::take(&mut state.writes);
    }

    pub fn cut_power(&self) {
        let state = &mut *self.state.lock();
        for (table, key, old) in state.undo.drain(..).rev() {
            state.image.set(table, &key, old);
        }
    }

    /// The committed rows.
    pub fn image(&self) -> Image {
        let state = self.state.lock();
        let mut image = state.image.clone();
        for (table, key, old) in state.undo.iter().rev() {
            image.set(*table, key, old.clone());
        }
        image
    }

    /// An image that costs nothing to copy.
    pub fn into_shared_image(self) -> Image {
        let image = std::mem::take(&mut self.state.lock().image);
        Image { base: Arc::new(image.own), own: Layer::default(), ..image }
    }

    pub fn restore(&self, image: Image) {
        let mut state = self.state.lock();
        (state.image, state.undo, state.found_damaged) = (image, Vec::new(), false);
    }

    /// A copy to look at: looking must not make the device find damage that it has not met itself.
    pub fn as_synced(&self) -> Self {
        let state = State { image: self.image(), ..State::default() };
        Self { state: Arc::new(Mutex::new(state)), ..self.clone() }
    }

    /// Damages up to `rows` rows in a run. `pick` chooses the first.
    pub fn damage(&self, pick: u64, rows: usize) {
        let image = &mut self.state.lock().image;
        let keys: Vec<_> = image.keys().collect();
        for (table, key) in keys.iter().skip((pick % keys.len().max(1) as u64) as usize).take(rows) {
            image.set(*table, key, Some(Cell::Damaged));
        }
    }

    /// Does what a real device's repair does. Like a fault, it is not reported as a commit.
    pub fn repair_if_found_damaged(&self, me: &Enrolment) {
        if self.state.lock().found_damaged {
            let (damaged, mut fresh) = (self.image(), Self::new(u64::MAX, self.values.clone()));
            for table in floodline_replica::tables_to_salvage(me.certificate.claims.role) {
                for (key, cell) in damaged.rows(table, &[]).filter(|(_, cell)| matches!(cell, Cell::Value(_))) {
                    fresh.change(table, key, cell.clone());
                }
            }
            // A damaged row's length is not kept here, and any will do.
            let lost =
                |table| damaged.rows(table, &[]).filter(|(_, cell)| matches!(cell, Cell::Damaged)).count() as u64;
            let bytes_before = Table::ALL.map(|table| damaged.bytes[table as usize] + lost(table)).to_vec();
            floodline_replica::salvage(&mut fresh, me, &Damage { bytes_before, ..Damage::default() });
            self.restore(std::mem::take(&mut fresh.state.lock().image));
        }
    }

    fn change(&self, table: Table, key: &[u8], cell: Cell) {
        let (key, mut state) = (Key::new(key), self.state.lock());
        let old = state.image.set(table, &key, Some(cell));
        state.undo.push((table, key, old));
    }
}

impl Disk for SimDisk {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let mut state = self.state.lock();
        count(Work::RowRead, 1);
        match state.image.cell(table, &Key::new(key))? {
            Cell::Value(value) => {
                count(Work::RowByte, value.len());
                return Some(value.bytes().into_owned());
            }
            Cell::Deleted => {}
            Cell::Damaged => state.found_damaged = true,
        }
        None
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let state = &mut *self.state.lock();
        count(Work::RowRead, 1);
        let mut visit = |key: &[u8], value: &[u8]| {
            count_row(Work::RowScanned, value.len());
            visit(key, value)
        };
        let go_on = |(key, cell): (&Key, &Cell)| {
            state.found_damaged |= matches!(cell, Cell::Damaged);
            !matches!(cell, Cell::Value(value) if !visit(key, &value.bytes()))
        };
        // Only shelters have a base, and every device scrubs thousands of rows each half hour.
        match state.image.base[table as usize].is_empty() {
            true => state.image.own[table as usize].iter_from(Key::new(from)).all(go_on),
            false => state.image.rows(table, from).all(go_on),
        };
    }

    /// Simulated damage never gives wrong bytes, so this is the program's own mistake.
    fn report_undecodable(&self, table: Table, key: &[u8]) {
        panic!("the row {} of {table:?} does not decode", key.escape_ascii());
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        count_row(Work::RowWritten, value.len());
        let value = match table {
            // Each device's own bookkeeping is like no other's, and changes all the time.
            Table::State | Table::Outbox | Table::Cache | Table::CacheJournal => value.into(),
            Table::Records => self.values.share_dated(value),
            _ => self.values.share(value),
        };
        self.change(table, key, Cell::Value(value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        count(Work::RowWritten, 1);
        self.change(table, key, Cell::Deleted);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        let state = &mut *self.state.lock();
        if state.found_damaged {
            return Err(DiskError::Damaged("a row's checksum is wrong".into()));
        } else if state.undo.is_empty() {
            return Ok(());
        } else if state.image.used > self.capacity {
            return Err(DiskError::Full);
        }
        state.peak = state.peak.max(state.image.used);
        let changed = std::mem::take(&mut state.undo);
        state.syncs += 1;
        let new_rows = changed.iter().filter(|(.., old)| old.is_none());
        state.writes += new_rows.filter(|(table, ..)| matches!(table, Table::Loose | Table::Waiting)).count();
        if state.observer.is_some() || state.digest.is_some() {
            let values = Vec::from_iter(changed.iter().map(|(table, key, _)| match state.image.cell(*table, key) {
                Some(Cell::Value(value)) => Some(value.bytes()),
                _ => None,
            }));
            let rows = changed.iter().zip(&values);
            let rows = rows.map(|((table, key, _), value)| RowChange { table: *table, key, value: value.as_deref() });
            let rows: Vec<_> = rows.collect();
            if let Some((observer, device)) = &state.observer {
                observer.observe(state.now, *device, Happening::Commit { rows: &rows, bytes: state.image.used });
            }
            if let Some(digest) = &state.digest {
                digest.add_commit(&rows);
            }
        }
        Ok(())
    }

    fn bytes(&self, table: Table) -> u64 {
        self.state.lock().image.bytes[table as usize]
    }

    fn capacity(&self) -> u64 {
        self.capacity
    }

    fn room(&self) -> u64 {
        self.capacity.saturating_sub(self.state.lock().image.used)
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn rows(disk: &dyn Disk, from: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rows = Vec::new();
        disk.scan(Table::Records, from, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            true
        });
        rows
    }

    #[test]
    fn over_a_shared_base_it_behaves_as_a_plain_disk_does() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut plain, mut base) = (MemoryDisk::new(1 << 20), SimDisk::new(1 << 20, Arc::default()));
        for disk in [&mut plain as &mut dyn Disk, &mut base] {
            (0..20).step_by(2).for_each(|key| disk.put(Table::Records, &[key], &[key; 200]));
            disk.commit().unwrap();
        }
        let mut layered = SimDisk::new(1 << 20, Arc::default());
        layered.restore(base.into_shared_image());
        for _ in 0..5000 {
            let (key, value) = ([rng.gen_range(0..20)], vec![rng.r#gen(); rng.gen_range(0..300)]);
            let choice = rng.gen_range(0..10);
            for disk in [&mut plain as &mut dyn Disk, &mut layered] {
                match choice {
                    0..4 => disk.put(Table::Records, &key, &value),
                    4..8 => disk.delete(Table::Records, &key),
                    8 => disk.commit().unwrap(),
                    _ => {}
                }
            }
            if choice == 9 {
                plain.cut_power();
                layered.cut_power();
            }
            assert_eq!(rows(&layered, &key), rows(&plain, &key));
            assert_eq!(layered.get(Table::Records, &key), plain.get(Table::Records, &key));
            assert_eq!(layered.bytes(Table::Records), plain.bytes(Table::Records));
        }
    }
}
