//! The disk of a device that cannot write, because its drive or its store is full.
//!
//! Even a read changes a few rows, since later writes depend on what was shown. Those changes wait in memory, and are
//! the first to be committed once there is room. In case the process ends first, an empty file says that there were
//! some. The next process then assumes that all that the device has was shown. Rulings must not be forgotten
//! either, so each is kept in the names of empty files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_disk::{Disk, DiskError, Table};
use floodline_replica::Replica;
use floodline_store::OpenError;

use crate::desk_backup::SIGN_IN;

/// The flag is raised while this file is empty. It is made beforehand, with a length of one byte, because a full XFS
/// drive lets a file be truncated but not created. Until it has been made, a notch in the store stands for it.
const FLAG: &str = "store-unsaved";
/// Followed by a row of `Table::Notices`: its key, a hyphen and its value, in hexadecimal. A longer value, such as an
/// annulment, is in parts. The names of those have the key, the value's fingerprint, the part's number and the part.
const NOTICE: &str = "store-notice-";
const MAX_NAME_BYTES: usize = 255;
const PART_BYTES: usize = 80;

fn is_flag_raised(folder: &Path) -> io::Result<bool> {
    let flag = folder.join(FLAG);
    if flag.try_exists()? { Ok(flag.metadata()?.len() == 0) } else { floodline_store::is_notched(folder) }
}

/// Call it before a repair, which would lose a notch.
pub fn keep_flag(folder: &Path) {
    // A drive that takes no new file takes no repair either.
    if is_flag_raised(folder).unwrap_or(true) {
        let _ = File::create(folder.join(FLAG)).and_then(|_| floodline_platform::sync_folder(folder));
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn from_hex(text: &str) -> Option<Vec<u8>> {
    (0..text.len()).step_by(2).map(|at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok()).collect()
}

fn notice_files(folder: &Path) -> io::Result<Vec<String>> {
    let names: io::Result<Vec<_>> = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect();
    Ok(names?.into_iter().filter_map(|name| name.into_string().ok()).filter(|name| name.starts_with(NOTICE)).collect())
}

fn fingerprint(value: &[u8]) -> String {
    hex(&blake3::hash(value).as_bytes()[..8])
}

fn names_for(key: &[u8], value: &[u8]) -> Vec<String> {
    let (key, print) = (hex(key), fingerprint(value));
    let whole = format!("{NOTICE}{key}-{}", hex(value));
    if whole.len() <= MAX_NAME_BYTES {
        return vec![whole];
    }
    let parts = value.chunks(PART_BYTES).enumerate();
    parts.map(|(number, part)| format!("{NOTICE}{key}-{print}-{number:04x}-{}", hex(part))).collect()
}

/// Adds the notices that were heard while the disk was full, but for any that lack a part.
pub fn restore_notices(folder: &Path, disk: &mut dyn Disk) -> io::Result<()> {
    let (mut names, mut values) = (notice_files(folder)?, BTreeMap::<_, String>::new());
    names.sort();
    for name in &names {
        match Vec::from_iter(name[NOTICE.len()..].split('-'))[..] {
            [key, value] => _ = values.insert((key, None), value.into()),
            [key, print, _, part] => values.entry((key, Some(print))).or_default().push_str(part),
            _ => {}
        }
    }
    for ((key, print), value) in values {
        if let Some((key, value)) = from_hex(key).zip(from_hex(&value))
            && print.is_none_or(|print| print == fingerprint(&value))
            && disk.get(Table::Notices, &key).is_none()
        {
            disk.put(Table::Notices, &key, &value);
        }
    }
    Ok(())
}

/// Clones share the changes, which outlive any one opening of the store.
#[derive(Clone, Default)]
pub struct Unsaved(Arc<Mutex<Changes>>);

#[derive(Default)]
struct Changes {
    rows: BTreeMap<(Table, Vec<u8>), Option<Vec<u8>>>,
    /// The names of the files that are due for new notices.
    notices_due: Vec<String>,
    /// The rows of the access log's new events, which are due in its reserve.
    events_due: Vec<(Vec<u8>, Vec<u8>)>,
    /// While changes are being refused, the tables for which any have been.
    refused: Option<BTreeSet<Table>>,
    /// These are all the changes since the flag was raised.
    is_complete: bool,
}

impl Unsaved {
    fn changes(&self) -> MutexGuard<'_, Changes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Nothing may be shown from a read-only store until this has succeeded.
    pub fn raise_flag(&self, folder: &Path) -> io::Result<()> {
        if !is_flag_raised(folder)? {
            match File::create(folder.join(FLAG)) {
                Err(_) if !folder.join(FLAG).try_exists()? => floodline_store::set_notch(folder, true)?,
                flag => flag?.sync_all()?,
            }
            self.changes().is_complete = true;
        }
        floodline_platform::sync_folder(folder)
    }

    pub fn take_events(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        std::mem::take(&mut self.changes().events_due)
    }

    /// Even an empty file may not fit, and reads must go on then too.
    pub fn keep_notices(&self, folder: &Path) {
        for name in std::mem::take(&mut self.changes().notices_due) {
            if let Err(error) = File::create(folder.join(name)).and_then(|_| floodline_platform::sync_folder(folder)) {
                tracing::warn!(%error, "a ruling will have to be heard again after a restart");
            }
        }
    }

    /// `replica` has just been opened for writing, with these changes applied and the notices restored. Opening it
    /// committed them, so the notices' files are no longer needed.
    pub fn lower_flag(self, folder: &Path, replica: &mut Replica) -> Result<(), OpenError> {
        notice_files(folder)?.into_iter().try_for_each(|name| fs::remove_file(folder.join(name)))?;
        let flag = folder.join(FLAG);
        if is_flag_raised(folder)? {
            replica.resume_writing(self.changes().is_complete);
            replica.disk().commit()?;
            floodline_store::set_notch(folder, false)?;
        } else if flag.try_exists()? {
            return Ok(());
        }
        // On FAT the byte needs a block. With no file the flag is lowered too, and FAT can create one later.
        let lowered = File::create(&flag).and_then(|file| file.set_len(1).and_then(|()| file.sync_all()));
        if lowered.is_err() && is_flag_raised(folder)? {
            fs::remove_file(flag)?;
        }
        Ok(())
    }

    /// An earlier process may have lost a sign-out with its other changes, so no stored sign-in can be trusted.
    fn end_stored_sign_ins(&self, store: &impl Disk) {
        let rows = &mut self.changes().rows;
        store.scan(Table::Desk, SIGN_IN, &mut |key, _| {
            let is_sign_in = key.starts_with(SIGN_IN);
            if is_sign_in {
                rows.entry((Table::Desk, key.to_vec())).or_insert(None);
            }
            is_sign_in
        });
    }

    pub fn apply_to(&self, folder: &Path, store: &mut impl Disk) {
        if !self.changes().is_complete && is_flag_raised(folder).unwrap_or(true) {
            self.end_stored_sign_ins(store);
        }
        for ((table, key), value) in &self.changes().rows {
            match value {
                Some(value) => store.put(*table, key, value),
                None => store.delete(*table, key),
            }
        }
    }

    /// `store` must be read-only, or in memory.
    pub fn over<D: Disk>(&self, folder: &Path, mut store: D) -> impl Disk + use<D> {
        self.apply_to(folder, &mut store);
        UnsavedDisk { store, unsaved: self.clone() }
    }

    /// Drops whatever `work` changes, but for sign-ins and the access log, and returns the tables that it would have changed.
    pub fn refuse_during<T>(&self, work: impl FnOnce() -> T) -> (T, BTreeSet<Table>) {
        self.changes().refused = Some(BTreeSet::new());
        (work(), self.changes().refused.take().unwrap_or_default())
    }
}

struct UnsavedDisk<D> {
    store: D,
    unsaved: Unsaved,
}

impl<D> UnsavedDisk<D> {
    fn accepts(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> bool {
        let changes = &mut *self.unsaved.changes();
        // Staff must sign in to read, so a sign-in and the access log wait in memory as the changes of a read do.
        let is_for_reading = table == Table::Desk && (key.starts_with(SIGN_IN) || crate::access_log::has_key(key));
        if let Some(refused) = changes.refused.as_mut().filter(|_| !is_for_reading) {
            refused.insert(table);
            return false;
        }
        changes.rows.insert((table, key.to_vec()), value.map(Vec::from));
        if changes.refused.is_some() && table == Table::Desk && key.starts_with(crate::access_log::EVENTS) {
            changes.events_due.extend(value.map(|value| (key.to_vec(), value.to_vec())));
        }
        if let (Table::Notices, Some(value)) = (table, value)
            && floodline_replica::is_key_of_a_ruling(key)
        {
            changes.notices_due.extend(names_for(key, value));
        }
        true
    }
}

impl<D: Disk> Disk for UnsavedDisk<D> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.store.get(table, key)
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.store.scan(table, from, visit);
    }

    fn report_undecodable(&self, table: Table, key: &[u8]) {
        self.store.report_undecodable(table, key);
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        if self.accepts(table, key, Some(value)) {
            self.store.put(table, key, value);
        }
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        if self.store.get(table, key).is_some() && self.accepts(table, key, None) {
            self.store.delete(table, key);
        }
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.store.commit()
    }

    fn wipe_freed_space(&mut self) {
        self.store.wipe_freed_space();
    }

    fn bytes(&self, table: Table) -> u64 {
        self.store.bytes(table)
    }

    fn capacity(&self) -> u64 {
        self.store.capacity()
    }

    fn room(&self) -> u64 {
        self.store.room()
    }
}
