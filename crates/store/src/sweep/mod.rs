//! For every N, the Nth file operation fails, and no intact row that was acknowledged may be lost.
//!
//! It fails once or for good, with EIO or ENOSPC. The process then goes on, or is killed, or loses its power.

mod encrypting;
pub mod faults;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::Path;

use floodline_disk::{Damage, Disk, DiskError, Table};
use tempfile::{TempDir, tempdir};

use self::faults::{Fault, Kind, Watch};
use crate::{
    IntactRows, Key, OpenError, Settings, Store, Syncing, Unreadable, read_intact_rows, recover, write_in_clear,
};

/// Its log is folded every few commits, and it has parity.
const SMALL: u64 = 330_000;
const LARGE: u64 = 300_000_000;
const KEY: Key = Key([1; 32]);
const NEVER: u64 = u64::MAX;
const THREADS: usize = 4;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;
type Files = BTreeMap<std::ffi::OsString, Vec<u8>>;

fn settings(cap: u64) -> Settings {
    Settings { cap, syncing: Syncing::Real, key: KEY }
}

/// As a device does, but a large store's damage is met at once. A repair leaves a row that says so.
fn start(folder: &Path, cap: u64) -> Result<Store, OpenError> {
    let check = |store: Store| Ok(if cap == LARGE { store.verify().map(|_| store)? } else { store });
    let open = || match Store::open(folder, settings(cap))? {
        store if store.is_encrypted() => Ok(store),
        store => store.encrypt(settings(cap)).and_then(|()| Store::open(folder, settings(cap))),
    };
    match open().and_then(check) {
        Err(OpenError::Disk(DiskError::Damaged(_) | DiskError::Failed(_))) => {}
        opened => return opened,
    }
    recover(folder, settings(cap), Unreadable::Keep, &[Table::Outbox], |disk, _| {
        disk.put(Table::State, b"rebuilt", b"")
    })?;
    open()
}

fn rows(store: &impl Disk) -> Rows {
    let mut rows = Rows::new();
    store.scan(Table::Outbox, &[], &mut |key, value| rows.insert(key.to_vec(), value.to_vec()).is_none());
    rows
}

fn is_rebuilt(store: &Store) -> bool {
    store.get(Table::State, b"rebuilt").is_some()
}

fn files_of(folder: &Path) -> Files {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

fn folder_with(files: &Files) -> TempDir {
    // Thousands of these are made, so they are kept in memory where there is a place for that.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());
    folder
}

/// `count` rows of `length` bytes, from the key `first` on.
fn batch(first: u16, count: u16, length: usize) -> Rows {
    let value = |key: u16| [key.to_be_bytes(), (length as u16).to_be_bytes()].concat().repeat(length / 4);
    (first..first + count).map(|key| (key.to_be_bytes().to_vec(), value(key))).collect()
}

/// The files of a store that was killed with its last batch in its log, or else was closed.
fn prepared(cap: u64, batches: &[Rows], is_closed: bool) -> Files {
    let folder = tempdir().unwrap();
    for (number, rows) in batches.iter().enumerate() {
        let mut store = Store::open(folder.path(), Settings { cap, syncing: Syncing::Simulated, key: KEY }).unwrap();
        rows.iter().for_each(|(key, value)| store.put(Table::Outbox, key, value));
        store.commit().unwrap();
        if number + 1 == batches.len() && !is_closed {
            return files_of(folder.path());
        }
    }
    files_of(folder.path())
}

/// One of the databases, with each byte where its ciphertext is.
fn in_clear(files: &Files, name: &str) -> Vec<u8> {
    let (folder, mut bytes) = (folder_with(&[("store.db".into(), files[OsStr::new(name)].clone())].into()), Vec::new());
    write_in_clear(folder.path(), KEY, &mut bytes).unwrap();
    bytes
}

fn spoil(files: &mut Files, name: &str, bytes: std::ops::Range<usize>) {
    files.get_mut(OsStr::new(name)).unwrap()[bytes].fill(0xaa);
}

struct Scenario {
    cap: u64,
    files: Files,
    /// What is committed after the start.
    batches: Vec<Rows>,
    /// Whether its damage is more than can be mended.
    is_rebuilt: bool,
}

impl Scenario {
    /// Commits each batch in turn, and after an error starts again, as a device does. Returns what the rows may be.
    fn play(&self, folder: &Path, before: &Rows) -> Vec<Rows> {
        let (mut possible, mut store) = (vec![before.clone()], start(folder, self.cap).ok());
        for batch in &self.batches {
            let Some(mut open) = store.take().or_else(|| start(folder, self.cap).ok()) else { break };
            batch.iter().for_each(|(key, value)| open.put(Table::Outbox, key, value));
            let after = possible.iter().map(|rows| rows.clone().into_iter().chain(batch.clone()).collect()).collect();
            match open.commit() {
                Ok(()) => (possible, store) = (after, Some(open)),
                Err(_) => possible.extend(after),
            }
        }
        possible
    }

    fn check(&self, folder: &Path, possible: &[Rows], what: &str) {
        let held: usize = files_of(folder).values().map(Vec::len).sum();
        assert!(held as u64 <= self.cap, "{what}: the folder holds {held} bytes");
        let store = start(folder, self.cap).unwrap_or_else(|error| panic!("{what}: {error}"));
        assert!(possible.contains(&rows(&store)), "{what}: {} rows of {}", rows(&store).len(), possible[0].len());
        assert_eq!((store.verify().err(), is_rebuilt(&store)), (None, self.is_rebuilt), "{what}");
    }

    /// Returns the rows that a start finds when nothing fails.
    fn sweep(&self) -> Rows {
        self.sweep_with(|call, kind| match kind {
            // A kill here leaves what a kill at the next change does.
            Kind::Reads => vec![Fault::Error(call, NEVER), Fault::NoReads(call)],
            Kind::Frees => vec![Fault::Error(call, NEVER), Fault::Error(call, call)],
            Kind::Grows | Kind::Syncs => vec![
                Fault::Error(call, NEVER),
                Fault::Error(call, call),
                Fault::NoSpace(call..call + 1),
                Fault::NoSpace(call..NEVER),
            ],
        })
    }

    fn sweep_with(&self, faults_at: fn(u64, Kind) -> Vec<Fault>) -> Rows {
        let (first, second) = (folder_with(&self.files), folder_with(&self.files));
        let before = rows(&start(first.path(), self.cap).unwrap());
        let watch = Watch::begin(second.path(), None, 0);
        assert_eq!(self.play(second.path(), &before).len(), 1, "a commit failed with no fault");
        let faults: Vec<_> = (1..).zip(watch.calls()).flat_map(|(call, kind)| faults_at(call, kind)).collect();
        println!("{} calls, {} faults", watch.calls().len(), faults.len());
        std::thread::scope(|scope| {
            for thread in 0..THREADS {
                let (share, before) = (faults.iter().zip(0..).skip(thread).step_by(THREADS), &before);
                scope.spawn(move || share.for_each(|(fault, seed)| self.suffer(fault, seed, before)));
            }
        });
        before
    }

    fn suffer(&self, fault: &Fault, seed: u64, before: &Rows) {
        let (folder, after_cut) = (folder_with(&self.files), folder_with(&Files::new()));
        let watch = Watch::begin(folder.path(), Some(fault.clone()), seed);
        let possible = self.play(folder.path(), before);
        assert!(watch.has_failed(), "{fault:?} did not happen");
        watch.cut_power_into(after_cut.path());
        drop(watch);
        for (folder, end) in [(folder, "a kill"), (after_cut, "a power cut")] {
            let _watch = Watch::begin(folder.path(), None, 0);
            self.check(folder.path(), &possible, &format!("{fault:?}, then {end}"));
        }
    }
}

fn merged(batches: &[Rows]) -> Rows {
    batches.iter().flatten().map(|(key, value)| (key.clone(), value.clone())).collect()
}

#[test]
fn making_a_store() {
    for cap in [SMALL, LARGE] {
        Scenario { cap, files: Files::new(), batches: vec![batch(0, 2, 100), batch(2, 2, 100)], is_rebuilt: false }
            .sweep();
    }
}

#[test]
fn starting_after_a_kill_then_committing_and_folding() {
    for cap in [SMALL, LARGE] {
        let earlier = [batch(0, 10, 1500), batch(5, 10, 100)];
        let batches = (0..4).map(|number| batch(8 + 2 * number, 3, 1200)).collect();
        let scenario = Scenario { cap, files: prepared(cap, &earlier, false), batches, is_rebuilt: false };
        assert!(scenario.sweep() == merged(&earlier));
    }
}

/// The start that follows a failed sync sees writes that are not on the drive.
#[test]
fn a_failed_sync_and_a_power_cut_at_any_moment_of_the_next_start() {
    let files = prepared(SMALL, &[batch(0, 10, 100)], true);
    let batches = vec![batch(5, 8, 1200), batch(2, 1, 40)];
    Scenario { cap: SMALL, files, batches, is_rebuilt: false }.sweep_with(|call, kind| {
        (call + 1..call + 150).filter(|_| kind == Kind::Syncs).map(|kill| Fault::Error(call, kill)).collect()
    });
}

#[test]
fn a_commit_that_is_too_large_for_the_log() {
    let files = prepared(SMALL, &[batch(0, 4, 100)], true);
    Scenario { cap: SMALL, files, batches: vec![batch(2, 6, 27_000), batch(0, 2, 40)], is_rebuilt: false }.sweep();
}

#[test]
fn mending_a_block_of_the_database_or_of_the_log() {
    let earlier = [batch(0, 10, 1500), batch(5, 10, 100)];
    // A large store has no parity for its database.
    let blocks =
        [(SMALL, "store.db", 0), (SMALL, "store.db", 7), (SMALL, "store.db-wal", 3), (LARGE, "store.db-wal", 4)];
    for (cap, name, block) in blocks {
        let mut files = prepared(cap, &earlier, false);
        spoil(&mut files, name, block * 4096..(block + 1) * 4096);
        assert!(
            Scenario { cap, files, batches: vec![batch(20, 1, 100)], is_rebuilt: false }.sweep() == merged(&earlier)
        );
    }
}

/// The damage takes a small store's parity, and part of one value.
fn repairing(cap: u64, earlier: &[Rows]) {
    let mut files = prepared(cap, earlier, false);
    let (lost, value) = earlier[0].iter().nth(2).unwrap();
    let at = in_clear(&files, "store.db").windows(400).rposition(|window| window == &value[..400]).unwrap();
    spoil(&mut files, "store.db", at + 100..at + 110);
    if cap == SMALL {
        spoil(&mut files, "store.db", 8 << 10..24 << 10);
    }
    let mut intact = merged(earlier);
    intact.remove(lost);
    assert!(Scenario { cap, files, batches: vec![batch(900, 1, 100)], is_rebuilt: true }.sweep() == intact);
}

#[test]
fn repairing_a_small_store() {
    repairing(SMALL, &[batch(0, 6, 1500), batch(5, 10, 100)]);
}

#[test]
fn repairing_a_large_store() {
    repairing(LARGE, &[batch(0, 10, 1500), batch(10, 5, 100)]);
}

#[test]
fn repairing_a_store_that_has_no_room_for_a_copy() {
    repairing(SMALL, &[batch(0, 6, 25_000), batch(12, 3, 100)]);
}

/// Most of its pages are free, and they must go before a fresh store can even be made.
#[test]
fn repairing_a_store_that_has_no_room_beside_it_at_all() {
    let earlier = [batch(0, 11, 26_000), batch(0, 11, 600)];
    let mut files = prepared(2_000_000, &earlier, true);
    // The parity, and the root of a table that is empty.
    spoil(&mut files, "store.db", 8 << 10..24 << 10);
    spoil(&mut files, "store.db", 3 << 10..4 << 10);
    let cap = files.values().map(Vec::len).sum::<usize>() as u64 + 40_000;
    assert!(Scenario { cap, files, batches: Vec::new(), is_rebuilt: true }.sweep() == earlier[1]);
}

#[test]
fn verifying_changes_nothing_and_never_takes_an_error_for_damage() {
    for cap in [SMALL, LARGE] {
        let files = prepared(cap, &[batch(0, 10, 1500), batch(5, 10, 100)], false);
        let folder = folder_with(&files);
        let verify = || Store::open_to_verify(folder.path(), settings(cap)).and_then(|store| Ok(store.verify()?));
        let watch = Watch::begin(folder.path(), None, 0);
        assert_eq!(verify().unwrap(), 15);
        let calls = watch.calls().len() as u64;
        drop(watch);
        for failing in (1..=calls).flat_map(|call| [Fault::Error(call, NEVER), Fault::NoReads(call)]) {
            let _watch = Watch::begin(folder.path(), Some(failing.clone()), 0);
            let verified = verify();
            assert!(
                matches!(verified, Ok(15) | Err(OpenError::Disk(DiskError::Failed(_)))),
                "{failing:?}: {verified:?}"
            );
            assert!(files_of(folder.path()) == files, "{failing:?}");
        }
    }
}

#[test]
fn a_block_that_cannot_be_read_is_rebuilt_from_parity() {
    let earlier = [batch(0, 20, 1500)];
    let files = prepared(SMALL, &earlier, true);
    for block in (0..files[OsStr::new("store.db")].len() as u64).step_by(4096) {
        let folder = folder_with(&files);
        let watch = Watch::begin(folder.path(), Some(Fault::BadBlock(block)), 0);
        let store = start(folder.path(), SMALL).unwrap();
        assert!(watch.has_failed() && rows(&store) == earlier[0] && !is_rebuilt(&store), "at {block}");
    }
}

#[test]
fn a_block_that_cannot_be_read_or_rebuilt_is_given_up_only_when_asked() {
    let files = prepared(LARGE, &[batch(0, 20, 3000)], true);
    let folder = folder_with(&files);
    let watch = Watch::begin(folder.path(), Some(Fault::BadBlock(12 * 4096)), 0);
    let recover = |unreadable| recover(folder.path(), settings(LARGE), unreadable, &[Table::Outbox], |_, _| {});
    assert!(matches!(recover(Unreadable::Keep), Err(OpenError::Disk(DiskError::Failed(_)))));
    assert!(files_of(folder.path()) == files);
    assert_eq!(recover(Unreadable::GiveUp).unwrap().rows, 19);
    watch.clear_fault();
    assert_eq!(rows(&start(folder.path(), LARGE).unwrap()).len(), 19);
}

#[test]
fn a_store_is_repaired_on_a_drive_that_has_no_room_for_a_copy() {
    let earlier = [batch(0, 2000, 3000)];
    let mut files = prepared(LARGE, &earlier, true);
    // The root of a table that is empty.
    spoil(&mut files, "store.db", 3 * 4096..4 * 4096);
    let (folder, held) = (folder_with(&files), files.values().map(Vec::len).sum::<usize>() as u64);
    let watch = Watch::begin(folder.path(), Some(Fault::Quota(held * 3 / 2)), 0);
    let store = start(folder.path(), LARGE).unwrap();
    assert!(watch.has_failed() && is_rebuilt(&store) && rows(&store) == earlier[0]);
}

#[test]
fn a_folder_that_cannot_be_listed_does_not_stop_a_start() {
    let folder = folder_with(&Files::new());
    let watch = Watch::begin(folder.path(), Some(Fault::Forbidden), 0);
    fs::create_dir(folder.path().join("lost+found")).unwrap();
    assert!(Store::open(folder.path(), settings(SMALL)).is_ok() && watch.has_failed());
}

/// The repair is killed once it has begun to shorten the damaged store, and its list of moved pages is then damaged.
#[test]
fn a_repair_outlives_a_second_damage_while_it_is_unfinished() {
    let earlier = [batch(0, 2000, 3000)];
    let mut files = prepared(LARGE, &earlier, true);
    // The root of a table that is empty.
    spoil(&mut files, "store.db", 3 * 4096..4 * 4096);
    let cap = files.values().map(Vec::len).sum::<usize>() as u64 * 3 / 2;
    let repair = |folder: &Path| recover(folder, settings(cap), Unreadable::GiveUp, &[Table::Outbox], |_, _| {});
    let mut unfinished = interrupted(&files, cap, 1000, |files| files.contains_key(OsStr::new(MOVES)));
    assert_eq!(repair(folder_with(&unfinished).path()).ok().map(|rescued| rescued.rows), Some(2000));

    spoil(&mut unfinished, MOVES, 0..16);
    assert_eq!(repair(folder_with(&unfinished).path()).unwrap().rows, 2000);
    unfinished.remove(OsStr::new(MOVES));
    assert_eq!(repair(folder_with(&unfinished).path()).unwrap().rows, 2000);
}

const MOVES: &str = "store-repaired.moves";
const FRESH: &str = "store-repaired.db";

/// The files of a repair that is killed at the first multiple of `calls` at which they are `wanted`.
fn interrupted(files: &Files, cap: u64, calls: u64, wanted: impl Fn(&Files) -> bool) -> Files {
    let killed_at = |call| {
        let folder = folder_with(files);
        let _watch = Watch::begin(folder.path(), Some(Fault::Error(call, call)), 0);
        let repaired = recover(folder.path(), settings(cap), Unreadable::Keep, &[Table::Outbox], |_, _| {});
        assert!(repaired.is_err(), "the repair never got there");
        files_of(folder.path())
    };
    (1..).map(|step| killed_at(step * calls)).find(wanted).unwrap()
}

/// A small store's repair that has shortened it, or has removed it too, with all its rows.
fn unfinished_repair(has_removed_it: bool) -> (Files, Rows) {
    let rows = batch(0, 6, 25_000);
    let mut files = prepared(SMALL, std::slice::from_ref(&rows), true);
    // The parity, and the root of a table that is empty.
    spoil(&mut files, "store.db", 8 << 10..24 << 10);
    spoil(&mut files, "store.db", 3 << 10..4 << 10);
    let length = |files: &Files| files.get(OsStr::new("store.db")).map(Vec::len);
    let is_there = |now: &Files| length(now) < length(&files) && length(now).is_none() == has_removed_it;
    (interrupted(&files, SMALL, 10, is_there), rows)
}

fn destroy_lists(files: &mut Files) {
    let lists = files.iter_mut().filter(|(name, _)| name.to_string_lossy().starts_with(MOVES));
    lists.for_each(|(_, list)| list.fill(0xaa));
}

#[test]
fn repairing_on_after_both_lists_of_moves_are_destroyed() {
    let (mut files, all) = unfinished_repair(false);
    destroy_lists(&mut files);
    let folder = folder_with(&files);
    recover(folder.path(), settings(4 * SMALL), Unreadable::GiveUp, &[Table::Outbox], |_, _| {}).unwrap();
    assert!(rows(&start(folder.path(), 4 * SMALL).unwrap()) == all);
    assert!(rows(&intact_rows(folder_with(&files).path(), SMALL).0) == all);
    assert!(Scenario { cap: SMALL, files, batches: Vec::new(), is_rebuilt: true }.sweep() == all);
}

/// The store has free pages with older values, and the kill may fall while pages are being moved.
#[test]
fn both_lists_of_moves_may_be_destroyed_at_any_moment_of_a_repair() {
    let earlier = [batch(0, 300, 200), batch(300, 30, 3000), batch(100, 150, 40), batch(320, 20, 2000)];
    let mut files = prepared(SMALL, &earlier, false);
    // The parity, and the root of a table that is empty.
    spoil(&mut files, "store.db", 8 << 10..24 << 10);
    spoil(&mut files, "store.db", 3 << 10..4 << 10);
    let mut tried = 0;
    for call in (1..).step_by(7) {
        let folder = folder_with(&files);
        let watch = Watch::begin(folder.path(), Some(Fault::Error(call, call)), 0);
        let repaired = recover(folder.path(), settings(SMALL), Unreadable::Keep, &[Table::Outbox], |_, _| {});
        if repaired.is_ok() && !watch.has_failed() {
            break;
        }
        let mut unfinished = files_of(folder.path());
        if unfinished.contains_key(OsStr::new(MOVES)) {
            destroy_lists(&mut unfinished);
            let folder = folder_with(&unfinished);
            let _watch = Watch::begin(folder.path(), None, 0);
            let store = match start(folder.path(), SMALL) {
                Err(OpenError::NoRoomToRepair { cap, .. }) => start(folder.path(), cap),
                started => started,
            };
            let found = rows(&store.unwrap());
            assert!(found == merged(&earlier), "killed at call {call}: {} rows", found.len());
            tried += 1;
        }
    }
    assert!(tried > 20, "the repair shortened the store in only {tried} of the tries");
}

fn intact_rows(folder: &Path, most_bytes: u64) -> (IntactRows, Damage) {
    read_intact_rows(folder, settings(SMALL), &[Table::Outbox], &[], most_bytes).unwrap()
}

#[test]
fn a_store_that_awaits_its_repair_is_read_in_little_memory() {
    let (files, all) = unfinished_repair(false);
    let (folder, bytes) = (folder_with(&files), all.values().map(Vec::len).sum::<usize>() as u64);
    for most_bytes in [2 * bytes, bytes / 2, 2000] {
        let (mut disk, damage) = intact_rows(folder.path(), most_bytes);
        assert!(rows(&disk) == all && damage.has_spared(&disk, Table::Outbox) && disk.commit().is_ok());
        assert!(disk.memory_bytes() <= most_bytes && disk.reads_files() == (most_bytes < bytes));
    }

    // A value that is damaged meanwhile is neither shown nor taken for absent.
    let (mut disk, _) = intact_rows(folder.path(), 2000);
    files.iter().for_each(|(name, file)| fs::write(folder.path().join(name), vec![0xaa; file.len()]).unwrap());
    assert!(rows(&disk).is_empty() && matches!(disk.commit(), Err(DiskError::Damaged(_))));
}

/// Takes the fresh store's parity, and part of its first value.
fn damage_fresh(files: &mut Files, rows: &mut Rows) {
    let (_, value) = rows.pop_first().unwrap();
    let at = in_clear(files, FRESH).windows(400).rposition(|window| window == &value[..400]).unwrap();
    spoil(files, FRESH, at + 100..at + 110);
    spoil(files, FRESH, 8 << 10..24 << 10);
}

#[test]
fn rescuing_the_fresh_store_of_an_unfinished_repair() {
    for has_removed_it in [false, true] {
        let (mut files, mut intact) = unfinished_repair(has_removed_it);
        damage_fresh(&mut files, &mut intact);
        let cap = match start(folder_with(&files).path(), SMALL).map(|store| rows(&store).len()) {
            Err(OpenError::NoRoomToRepair { cap, .. }) => cap,
            Ok(_) if !has_removed_it => SMALL,
            other => panic!("two whole copies cannot fit: {other:?}"),
        };
        assert!(Scenario { cap, files, batches: Vec::new(), is_rebuilt: true }.sweep() == intact);
    }
}

#[test]
fn a_fresh_store_that_is_lost_outright_costs_only_the_rows_that_it_had() {
    let (mut files, all) = unfinished_repair(false);
    files
        .iter_mut()
        .filter(|(name, _)| name.to_string_lossy().starts_with(FRESH))
        .for_each(|(_, file)| file.fill(0xaa));
    let (folder, mut damage) = (folder_with(&files), None);
    recover(folder.path(), settings(4 * SMALL), Unreadable::Keep, &[Table::Outbox], |disk, found| {
        damage = Some(found.has_spared(disk, Table::Outbox));
    })
    .unwrap();
    let left = rows(&start(folder.path(), 4 * SMALL).unwrap());
    assert!(!left.is_empty() && left.iter().all(|(key, value)| all[key] == *value) && damage == Some(false));
}

#[test]
fn a_repair_says_when_a_lost_row_may_have_left_an_older_value() {
    // The first page has the list of free pages, and the fifth is the root of the pending changes.
    for (page, may_leave_old_rows) in [(0, true), (3, false), (4, true)] {
        let mut files = prepared(LARGE, &[batch(0, 4, 100)], true);
        spoil(&mut files, "store.db", page * 4096 + 200..(page + 1) * 4096);
        let (folder, mut said) = (folder_with(&files), None);
        let rebuild = |_: &mut dyn Disk, damage: &Damage| said = Some(damage.may_leave_old_rows);
        recover(folder.path(), settings(LARGE), Unreadable::Keep, &[Table::Outbox], rebuild).unwrap();
        assert_eq!(said, Some(may_leave_old_rows), "page {page}");
    }
}

#[test]
fn the_intact_rows_can_be_read_at_any_stage_of_a_repair_without_changing_a_byte() {
    for (has_removed_it, is_damaged_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut files, mut intact) = unfinished_repair(has_removed_it);
        if is_damaged_again {
            damage_fresh(&mut files, &mut intact);
        }
        let folder = folder_with(&files);
        let (disk, damage) = intact_rows(folder.path(), SMALL);
        assert!(rows(&disk) == intact && files_of(folder.path()) == files);
        assert_eq!(damage.has_spared(&disk, Table::Outbox), !is_damaged_again);
    }
}
