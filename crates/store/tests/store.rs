//! The store against a model, a cap, power cuts and damage.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use floodline_disk::{Damage, Disk, DiskError, KEYLESS, MemoryDisk, Table};
use floodline_store::{Key, OpenError, Settings, Store, Syncing, mend, repair, write_in_clear};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tempfile::{TempDir, tempdir};

const KEY: Key = Key([1; 32]);
const MB: u64 = 1_000_000;
const TABLES: [Table; 3] = [Table::Outbox, Table::Segments, Table::Desk];

type Rows = BTreeMap<(Table, Vec<u8>), Vec<u8>>;

struct Dice(ChaCha8Rng);

impl Dice {
    fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.0.next_u64() % bound
    }

    fn bytes(&mut self, length: u64) -> Vec<u8> {
        let mut bytes = vec![0; length as usize];
        self.0.fill_bytes(&mut bytes);
        bytes
    }

    /// Mostly small, sometimes up to `most`.
    fn value(&mut self, most: u64) -> Vec<u8> {
        let bound = [40, 40, 300, 3000, most][self.below(5) as usize];
        let length = self.below(bound);
        self.bytes(length)
    }

    fn place(&mut self, keys: u64) -> (Table, [u8; 8]) {
        (TABLES[self.below(3) as usize], self.below(keys).to_be_bytes())
    }
}

/// The tests that are not about syncing skip the wait for the drive.
fn settings(cap: u64) -> Settings {
    Settings { cap, syncing: Syncing::Simulated, key: KEY }
}

/// The database, with each byte where its ciphertext is.
fn in_clear(folder: &Path) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_in_clear(folder, KEY, &mut bytes).unwrap();
    bytes
}

fn rows(disk: &dyn Disk) -> Rows {
    let mut rows = Rows::new();
    for table in TABLES {
        disk.scan(table, &[], &mut |key, value| rows.insert((table, key.to_vec()), value.to_vec()).is_none());
    }
    rows
}

fn folder_bytes(folder: &Path) -> u64 {
    let lengths = || -> Vec<u64> {
        fs::read_dir(folder).unwrap().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).collect()
    };
    // Files are measured one after another, so only a measurement that holds still is of one moment.
    let first = lengths();
    if first == lengths() { first.iter().sum() } else { 0 }
}

/// Does `work`, and returns the most that the folder was seen to hold meanwhile.
fn peak_during(folder: &Path, work: impl FnOnce() + Send) -> u64 {
    std::thread::scope(|scope| {
        let work = scope.spawn(work);
        let mut peak = 0;
        while !work.is_finished() {
            peak = peak.max(folder_bytes(folder));
        }
        work.join().unwrap();
        peak.max(folder_bytes(folder))
    })
}

/// With simulated syncing, the files as they stand are what a power cut would leave.
fn copy(folder: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

#[test]
fn behaves_as_the_disk_in_memory_does_across_power_cuts() {
    for (seed, cap, syncing) in
        [(1, 64 * MB, Syncing::Simulated), (2, 1000 * MB, Syncing::Simulated), (3, 64 * MB, Syncing::Real)]
    {
        let (mut dice, mut folder, settings) =
            (Dice::new(seed), tempdir().unwrap(), Settings { cap, syncing, key: KEY });
        let (mut store, mut model) = (Store::open(folder.path(), settings).unwrap(), MemoryDisk::new(cap));
        for _ in 0..6000 {
            let (table, key) = dice.place(200);
            match dice.below(200) {
                0 => {
                    let survivor = copy(folder.path());
                    store = Store::open(survivor.path(), settings).unwrap();
                    folder = survivor;
                    model.cut_power();
                    assert_eq!(rows(&store), rows(&model));
                }
                1..10 => assert_eq!(store.commit(), model.commit()),
                10..40 => {
                    let [found, expected] = [&store as &dyn Disk, &model].map(|disk| {
                        let mut seen = Vec::new();
                        disk.scan(table, &key, &mut |key, value| {
                            seen.push((key.to_vec(), value.to_vec()));
                            seen.len() < 7
                        });
                        seen
                    });
                    assert_eq!(found, expected);
                }
                40..90 => {
                    [&mut store as &mut dyn Disk, &mut model].into_iter().for_each(|disk| disk.delete(table, &key))
                }
                _ => {
                    let value = dice.value(60_000);
                    store.put(table, &key, &value);
                    model.put(table, &key, &value);
                }
            }
            assert_eq!(store.get(table, &key), model.get(table, &key));
            assert_eq!(store.bytes(table), model.bytes(table));
        }
    }
}

#[test]
fn a_store_that_is_kept_full_commits_what_it_has_room_for_and_never_passes_its_cap() {
    for (cap, largest, batch_bytes) in
        [(MB, 60_000, 100_000), (8 * MB, 200_000, 800_000), (64 * MB, 200_000, 4_000_000)]
    {
        let (mut dice, folder) = (Dice::new(cap), tempdir().unwrap());
        fs::write(folder.path().join("enrolment"), dice.bytes(cap / 50)).unwrap();
        let peak = peak_during(folder.path(), || {
            let mut store = Store::open(folder.path(), settings(cap)).unwrap();
            let (mut oldest, mut next) = (0u64, 0u64);
            for _ in 0..60 {
                let mut written = 0;
                while written < batch_bytes {
                    let value = dice.value(largest);
                    while store.room() < value.len() as u64 {
                        store.delete(Table::Bundles, &oldest.to_be_bytes());
                        oldest += 1;
                    }
                    store.put(Table::Bundles, &next.to_be_bytes(), &value);
                    (next, written) = (next + 1, written + value.len());
                }
                store.commit().unwrap();
            }
            assert!(oldest > 0 && store.bytes(Table::Bundles) > store.capacity() * 8 / 10);
        });
        assert!(peak <= cap && peak > cap * 6 / 10, "{peak} of {cap}");
    }
}

#[test]
fn one_commit_can_fill_an_empty_store() {
    let folder = tempdir().unwrap();
    let peak = peak_during(folder.path(), || {
        let (mut store, mut dice) = (Store::open(folder.path(), settings(16 * MB)).unwrap(), Dice::new(1));
        while store.room() > 100_000 {
            store.put(Table::Segments, &dice.bytes(8), &dice.value(100_000));
        }
        store.commit().unwrap();
    });
    assert!(peak <= 16 * MB);
}

#[test]
fn a_commit_that_cannot_fit_fails_and_touches_nothing() {
    let folder = tempdir().unwrap();
    let peak = peak_during(folder.path(), || {
        let mut store = Store::open(folder.path(), settings(MB)).unwrap();
        store.put(Table::Outbox, b"kept", b"acknowledged");
        store.commit().unwrap();
        store.delete(Table::Outbox, b"kept");
        (0..20u8).for_each(|key| store.put(Table::Segments, &[key], &[key; 100_000]));
        assert_eq!(store.commit(), Err(DiskError::Full));
    });
    assert!(peak <= MB);
    let store = Store::open(folder.path(), settings(MB)).unwrap();
    assert_eq!(rows(&store), Rows::from([((Table::Outbox, b"kept".to_vec()), b"acknowledged".to_vec())]));
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = tempdir().unwrap();
    let first = Store::open(folder.path(), settings(MB)).unwrap();
    assert!(matches!(Store::open(folder.path(), settings(MB)), Err(OpenError::InUse(_))));
    assert!(matches!(repair(folder.path(), settings(MB), &[], |_, _| {}), Err(OpenError::InUse(_))));
    drop(first);
    Store::open(folder.path(), settings(MB)).unwrap();
}

#[test]
fn a_later_format_is_refused_and_left_as_it_is() {
    let folder = tempdir().unwrap();
    Store::open(folder.path(), settings(MB)).unwrap().close().unwrap();
    let path = folder.path().join("store.db");
    let mut bytes = fs::read(&path).unwrap();
    bytes[63] = 18;
    let sum = crc32fast::hash(&[&[0; 8], &bytes[..1020]].concat());
    bytes[1020..1024].copy_from_slice(&sum.to_le_bytes());
    fs::write(&path, &bytes).unwrap();
    assert!(matches!(Store::open(folder.path(), settings(MB)), Err(OpenError::UnknownFormat { found: 18 })));
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

/// A closed store that is about `share` full.
fn filled(cap: u64, share: f64) -> (TempDir, Rows) {
    let (mut dice, folder) = (Dice::new(7), tempdir().unwrap());
    let mut store = Store::open(folder.path(), settings(cap)).unwrap();
    while store.room() as f64 > store.capacity() as f64 * (1.0 - share) {
        let (table, key) = dice.place(u64::MAX);
        store.put(table, &key, &dice.value(5000));
    }
    let rows = rows(&store);
    store.close().unwrap();
    (folder, rows)
}

fn alter(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn is_damaged(folder: &Path, cap: u64) -> bool {
    matches!(Store::open(folder, settings(cap)), Err(OpenError::Disk(DiskError::Damaged(_))))
}

/// Repairs the store, and returns how many of `before` it has lost. It must have nothing else.
fn lost_in_repair(folder: &Path, cap: u64, before: &Rows) -> usize {
    repair(folder, settings(cap), &TABLES, |_, _| {}).unwrap();
    let store = Store::open(folder, settings(cap)).unwrap();
    store.verify().unwrap();
    let after = rows(&store);
    assert!(after.iter().all(|(key, value)| before.get(key) == Some(value)));
    before.len() - after.len()
}

#[test]
fn any_flipped_bit_is_noticed_and_usually_costs_one_row_at_most() {
    let (original, before) = filled(2 * MB, 0.4);
    let (mut dice, mut losses) = (Dice::new(1), Vec::new());
    for round in 0..400 {
        let folder = copy(original.path());
        alter(&folder.path().join("store.db"), |bytes| {
            // The first page is the one that everything else hangs from.
            let at = if round < 100 { round } else { dice.below(bytes.len() as u64) as usize };
            bytes[at] ^= 1 << dice.below(8);
        });
        assert!(is_damaged(folder.path(), 2 * MB), "round {round}");
        losses.push(lost_in_repair(folder.path(), 2 * MB, &before));
    }
    losses.sort();
    assert!(losses[395] <= 1 && losses[399] < before.len() / 10, "{:?} of {}", &losses[390..], before.len());
}

/// Any one bit is put back by its page's checksum. A byte cannot be, and the repair must find a way round it.
#[test]
fn a_repair_loses_nothing_to_a_flipped_bit_and_usually_one_row_at_most_to_a_garbled_byte() {
    let (original, before) = filled(2 * MB, 0.4);
    let mut dice = Dice::new(2);
    let mut losses = |mask: fn(&mut Dice) -> u8| {
        let round = |_| {
            let folder = copy(original.path());
            alter(&folder.path().join("store.db"), |bytes| {
                let at = dice.below(bytes.len() as u64) as usize;
                bytes[at] ^= mask(&mut dice);
            });
            lost_in_repair(folder.path(), 2 * MB, &before)
        };
        (0..150).map(round).filter(|&lost| lost > 0).collect::<Vec<_>>()
    };
    assert_eq!(losses(|dice| 1 << dice.below(8)), [0; 0]);
    let garbled = losses(|dice| 3 << dice.below(7));
    assert!(garbled.len() > 50 && garbled.iter().filter(|&&lost| lost > 1).count() <= 3, "{garbled:?}");
}

#[test]
fn a_bit_that_flips_while_the_store_is_open_is_never_returned() {
    let (folder, before) = filled(1000 * MB, 0.002);
    let mut store = Store::open(folder.path(), settings(1000 * MB)).unwrap();
    let ((table, key), value) = before.iter().find(|(_, value)| value.len() > 2000).unwrap();
    alter(&folder.path().join("store.db"), |bytes| {
        let at = in_clear(folder.path()).windows(16).position(|window| window == &value[100..116]).unwrap();
        bytes[at] ^= 4;
    });
    assert_eq!(store.get(*table, key), None);
    assert!(matches!(store.commit(), Err(DiskError::Damaged(_))));
}

#[test]
fn damage_that_nobody_reads_is_found_in_a_large_store_too() {
    let (folder, _) = filled(1000 * MB, 0.002);
    alter(&folder.path().join("store.db"), |bytes| bytes[700_000] ^= 1);
    let mut store = Store::open(folder.path(), settings(1000 * MB)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while store.commit().is_ok() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(matches!(store.commit(), Err(DiskError::Damaged(_))));
}

#[test]
fn a_lost_page_costs_only_its_own_rows_and_the_repair_of_a_full_store_stays_inside_the_cap() {
    let (folder, before) = filled(8 * MB, 0.95);
    let key = &before.keys().nth(before.len() / 2).unwrap().1;
    alter(&folder.path().join("store.db"), |bytes| {
        let page = in_clear(folder.path()).windows(8).position(|window| window == key).unwrap() / 1024 * 1024;
        bytes[page..page + 1024].fill(0xaa);
    });
    assert!(is_damaged(folder.path(), 8 * MB));
    let peak =
        peak_during(folder.path(), || assert!((1..60).contains(&lost_in_repair(folder.path(), 8 * MB, &before))));
    assert!(peak <= 8 * MB);
}

/// Whether mending gives back just these rows.
fn is_mended(folder: &Path, cap: u64, before: &Rows) -> bool {
    mend(folder, settings(cap)).unwrap();
    Store::open(folder, settings(cap)).is_ok_and(|store| store.verify().is_ok() && rows(&store) == *before)
}

#[test]
fn any_one_block_of_a_full_store_is_put_back_as_it_was() {
    let ((original, before), mut dice) = (filled(MB, 0.95), Dice::new(3));
    for at in (0..fs::metadata(original.path().join("store.db")).unwrap().len() as usize).step_by(4096) {
        for block in [vec![0; 4096], dice.bytes(4096)] {
            let folder = copy(original.path());
            alter(&folder.path().join("store.db"), |bytes| {
                bytes[at..].iter_mut().zip(&block).for_each(|(byte, new)| *byte = *new);
            });
            // A start comes first, and must not take the damage into the parity.
            drop(Store::open(folder.path(), settings(MB)));
            assert!(is_mended(folder.path(), MB, &before), "at {at}");
        }
    }
}

#[test]
fn the_parity_follows_commits_of_every_size_and_is_right_after_a_power_cut() {
    let (mut dice, folder) = (Dice::new(4), tempdir().unwrap());
    let mut store = Store::open(folder.path(), settings(2 * MB)).unwrap();
    for round in 0..200 {
        for _ in 0..[1, 10, 200][round % 3] {
            let ((table, key), value) = (dice.place(100), dice.value(20_000));
            if store.room() > 50_000 { store.put(table, &key, &value) } else { store.delete(table, &key) }
        }
        store.commit().unwrap();
        let survivor = copy(folder.path());
        alter(&survivor.path().join("store.db"), |bytes| {
            let at = dice.below(bytes.len() as u64 / 4096) as usize * 4096;
            bytes[at..][..4096].fill(0xaa);
        });
        drop(Store::open(survivor.path(), settings(2 * MB)));
        assert!(is_mended(survivor.path(), 2 * MB, &rows(&store)), "round {round}");
    }
}

#[test]
fn a_flipped_bit_is_put_back_in_a_large_store_too() {
    let (folder, before) = filled(1000 * MB, 0.002);
    alter(&folder.path().join("store.db"), |bytes| [20, 4100, 700_000].into_iter().for_each(|at| bytes[at] ^= 8));
    assert!(is_mended(folder.path(), 1000 * MB, &before));
}

#[test]
fn two_lost_pages_of_one_stripe_are_not_guessed_at() {
    let (folder, _) = filled(MB, 0.5);
    alter(&folder.path().join("store.db"), |bytes| bytes[100 << 10..130 << 10].fill(0xaa));
    assert_eq!(mend(folder.path(), settings(MB)).unwrap(), 0);
    assert!(is_damaged(folder.path(), MB));
}

#[test]
fn a_truncated_database_is_noticed_and_the_rest_is_rescued() {
    let (original, before) = filled(4 * MB, 0.5);
    for (kept, least) in [(0.0, 0.0), (0.9, 0.5), (0.999, 0.9)] {
        let folder = copy(original.path());
        alter(&folder.path().join("store.db"), |bytes| bytes.truncate((bytes.len() as f64 * kept) as usize));
        assert!(is_damaged(folder.path(), 4 * MB));
        let rescued = before.len() - lost_in_repair(folder.path(), 4 * MB, &before);
        assert!(rescued as f64 >= before.len() as f64 * least, "{rescued} of {} from {kept}", before.len());
    }
}

/// The log still has some leaves. Their long values have gone with the file's end, and so have the leaves next to them.
#[test]
fn the_repair_of_a_store_that_was_cut_short_under_its_log_comes_to_an_end() {
    let (original, mut dice) = (tempdir().unwrap(), Dice::new(8));
    let mut store = Store::open(original.path(), settings(64 * MB)).unwrap();
    (0..600u64).for_each(|key| store.put(Table::Outbox, &key.to_be_bytes(), &dice.bytes(600)));
    store.close().unwrap();
    let mut store = Store::open(original.path(), settings(64 * MB)).unwrap();
    (0..600u64).step_by(200).for_each(|key| store.delete(Table::Outbox, &key.to_be_bytes()));
    store.put(Table::Desk, b"newest", b"only in the log");
    store.commit().unwrap();

    let (folder, (report, ended)) = (copy(original.path()), std::sync::mpsc::channel());
    alter(&folder.path().join("store.db"), |bytes| bytes.truncate(70_000));
    let before = rows(&store);
    let count = before.len();
    std::thread::spawn(move || report.send(lost_in_repair(folder.path(), 64 * MB, &before)));
    assert!(ended.recv_timeout(Duration::from_secs(60)).expect("the repair ends") < count);
}

/// A store that is still open, with 20 commits that are only in its log.
fn logged(cap: u64) -> (TempDir, Store) {
    let folder = tempdir().unwrap();
    let mut store = Store::open(folder.path(), settings(cap)).unwrap();
    for key in 0..20 {
        store.put(Table::Outbox, &[key], &[key; 50]);
        store.commit().unwrap();
    }
    (folder, store)
}

#[test]
fn any_one_block_or_bit_of_the_log_is_put_back_at_a_start() {
    for cap in [64 * MB, 1000 * MB] {
        let ((original, store), mut dice) = (logged(cap), Dice::new(5));
        let survives = |damage: &mut dyn FnMut(&mut Vec<u8>)| {
            let folder = copy(original.path());
            alter(&folder.path().join("store.db-wal"), damage);
            // It is never synced, so a power cut may take it.
            fs::remove_file(folder.path().join("store.mark")).unwrap();
            rows(&Store::open(folder.path(), settings(cap)).unwrap()) == rows(&store)
        };
        for at in (0..fs::metadata(original.path().join("store.db-wal")).unwrap().len() as usize).step_by(4096) {
            for fill in [0, 0xaa] {
                assert!(survives(&mut |bytes| bytes[at..].iter_mut().take(4096).for_each(|it| *it = fill)), "at {at}");
            }
            let mut flip = |bytes: &mut Vec<u8>| {
                let within = dice.below(4096.min(bytes.len() - at) as u64) as usize;
                bytes[at + within] ^= 1 << dice.below(8);
            };
            assert!(survives(&mut flip), "at {at}");
        }
        assert!(survives(&mut |bytes| bytes.truncate(bytes.len() - 9)));
    }
}

#[test]
fn the_logs_parity_follows_it_through_foldings_and_starts() {
    for cap in [2 * MB, 300 * MB] {
        let (mut dice, mut folder) = (Dice::new(6), tempdir().unwrap());
        let mut store = Store::open(folder.path(), settings(cap)).unwrap();
        for round in 0..150 {
            for _ in 0..[1, 5, 40][round % 3] {
                let (table, key) = dice.place(20);
                store.put(table, &key, &dice.value(40_000));
            }
            store.commit().unwrap();
            let survivor = copy(folder.path());
            alter(&survivor.path().join("store.db-wal"), |bytes| {
                let at = dice.below(bytes.len().max(1) as u64) as usize / 4096 * 4096;
                bytes[at..].iter_mut().take(4096).for_each(|byte| *byte = 0xaa);
            });
            let started = Store::open(survivor.path(), settings(cap)).unwrap();
            assert!(rows(&started) == rows(&store), "round {round}");
            if round % 7 == 0 {
                (store, folder) = (started, survivor);
            }
        }
    }
}

/// SQLite starts a folded log again by writing a new header over the old. The kill falls just after that write.
#[test]
fn a_log_that_was_being_started_again_is_not_brought_back() {
    const HEADER: std::ops::Range<usize> = 12_288..12_320;
    let (original, mut dice) = (tempdir().unwrap(), Dice::new(9));
    let mut store = Store::open(original.path(), settings(2 * MB)).unwrap();
    let log = || fs::read(original.path().join("store.db-wal")).unwrap();
    let mut commit = |store: &mut Store| {
        (0..100).for_each(|key| store.put(Table::Outbox, &[key], &dice.bytes(150)));
        store.commit().unwrap();
    };
    commit(&mut store);
    let (mut old_log, acknowledged) = loop {
        let before = (log(), rows(&store));
        commit(&mut store);
        if log()[HEADER] != before.0[HEADER] {
            break before;
        }
    };
    old_log[HEADER].copy_from_slice(&log()[HEADER]);
    for at in (0..old_log.len()).step_by(4096) {
        let (folder, mut damaged) = (copy(original.path()), old_log.clone());
        damaged[at..].iter_mut().take(4096).for_each(|byte| *byte = 0xaa);
        fs::write(folder.path().join("store.db-wal"), damaged).unwrap();
        fs::remove_file(folder.path().join("store.mark")).unwrap();
        assert!(rows(&Store::open(folder.path(), settings(2 * MB)).unwrap()) == acknowledged, "at {at}");
    }
}

#[test]
fn heavier_damage_to_the_log_is_not_taken_for_a_power_cut() {
    let (original, store) = logged(64 * MB);
    let damages: [fn(&mut Vec<u8>); 2] = [
        |bytes| bytes.truncate(bytes.len() - 9000),
        |bytes| [21_000, 26_000].into_iter().for_each(|at| bytes[at] ^= 1),
    ];
    for damage in damages {
        let folder = copy(original.path());
        alter(&folder.path().join("store.db-wal"), damage);
        assert!(is_damaged(folder.path(), 64 * MB));
        assert!(lost_in_repair(folder.path(), 64 * MB, &rows(&store)) < 20);
    }
}

#[test]
fn an_interrupted_repair_is_finished_by_the_next() {
    static INTERRUPT: AtomicBool = AtomicBool::new(true);
    let (folder, before) = filled(4 * MB, 0.3);
    let rebuild = |disk: &mut dyn Disk, _: &Damage| {
        assert!(!INTERRUPT.swap(false, Ordering::SeqCst), "the battery dies");
        disk.put(Table::State, b"rebuilt", b"yes");
    };
    assert!(std::panic::catch_unwind(|| repair(folder.path(), settings(4 * MB), &TABLES, rebuild)).is_err());
    assert!(is_damaged(folder.path(), 4 * MB));
    repair(folder.path(), settings(4 * MB), &TABLES, rebuild).unwrap();
    let store = Store::open(folder.path(), settings(4 * MB)).unwrap();
    assert!(rows(&store) == before && store.get(Table::State, b"rebuilt").is_some());
}

/// A handheld's index is trimmed like this.
#[test]
fn a_commit_may_touch_every_page_of_a_full_store() {
    let (mut dice, folder) = (Dice::new(1), tempdir().unwrap());
    let mut store = Store::open(folder.path(), settings(24 * MB)).unwrap();
    while store.room() > 100_000 {
        (0..300).for_each(|_| store.put(Table::Desk, &dice.bytes(12), &dice.bytes(150)));
        store.commit().unwrap();
    }
    let before = rows(&store);
    for (number, (table, key)) in before.keys().enumerate() {
        match number % 40 {
            0 => store.put(*table, key, &dice.bytes(170)),
            1..8 => store.delete(*table, key),
            _ => {}
        }
    }
    let after = rows(&store);
    let peak = peak_during(folder.path(), || {
        store.commit().unwrap();
        assert!(rows(&store) == after);
    });
    assert!(peak <= 24 * MB);
}

#[test]
fn a_block_of_the_log_that_is_lost_while_the_store_is_open_is_never_folded_in() {
    for cap in [64 * MB, 1000 * MB] {
        let blocks = fs::metadata(logged(cap).0.path().join("store.db-wal")).unwrap().len() as usize / 4096;
        for block in 0..blocks {
            let (folder, store) = logged(cap);
            let before = rows(&store);
            alter(&folder.path().join("store.db-wal"), |bytes| bytes[block * 4096..][..4096].fill(0));
            drop(store);
            assert!(is_mended(folder.path(), cap, &before), "block {block}");
        }
    }
}

#[test]
fn a_log_is_used_only_with_its_own_database() {
    let (folder, store) = logged(64 * MB);
    let (database, log) = (folder.path().join("store.db"), folder.path().join("store.db-wal"));
    drop(store);
    let backup = fs::read(&database).unwrap();
    let write_and_die = |key: &[u8]| {
        let mut store = Store::open(folder.path(), settings(64 * MB)).unwrap();
        store.put(Table::Desk, key, b"newer");
        store.commit().unwrap();
        (copy(folder.path()), rows(&store))
    };
    let (next, later) = (write_and_die(b"next"), write_and_die(b"later"));
    let restored = |(crashed, _): &(TempDir, Rows)| {
        fs::write(crashed.path().join("store.db"), &backup).unwrap();
        fs::remove_file(crashed.path().join("store.mark")).unwrap();
        Store::open(crashed.path(), settings(64 * MB))
    };
    assert!(rows(&restored(&next).unwrap()) == next.1);
    let leftover = fs::read(later.0.path().join("store.db-wal")).unwrap();
    assert!(matches!(restored(&later), Err(OpenError::ForeignLog(_))));
    assert!(fs::read(later.0.path().join("store.db-wal")).unwrap() == leftover);

    fs::remove_file(&database).unwrap();
    fs::write(&log, &leftover).unwrap();
    assert!(matches!(Store::open(folder.path(), settings(64 * MB)), Err(OpenError::Missing(_))));
    assert!(fs::read(&log).unwrap() == leftover && !database.exists());
}

#[test]
fn the_first_page_is_mended_whatever_the_capacity_has_become() {
    for (made_with, cap) in [(2 * MB, 1000 * MB), (1000 * MB, 64 * MB)] {
        let (folder, before) = filled(made_with, MB as f64 / made_with as f64 / 2.0);
        alter(&folder.path().join("store.db"), |bytes| bytes[700] ^= 4);
        assert!(is_mended(folder.path(), cap, &before));
    }
}

/// A large store has no parity. Some rows were removed or replaced, and are still to be found in its free pages.
#[test]
fn a_lost_block_costs_only_the_rows_that_are_in_it_even_if_it_is_a_root() {
    let (original, mut before) = filled(1000 * MB, 0.001);
    let mut store = Store::open(original.path(), settings(1000 * MB)).unwrap();
    for (table, key) in before.keys().take(before.len() / 2).cloned().collect::<Vec<_>>() {
        store.delete(table, &key);
        before.remove(&(table, key));
    }
    store.close().unwrap();
    let sound = in_clear(original.path());
    for blocks in [0..1, 1..2, 2..3, 0..5] {
        let (folder, bytes) = (copy(original.path()), blocks.start * 4096..blocks.end * 4096);
        alter(&folder.path().join("store.db"), |file| file[bytes.clone()].fill(0xaa));
        let is_in_it = |key: &[u8]| sound[bytes.clone()].windows(key.len()).any(|window| window == key);
        let there = before.keys().filter(|(_, key)| is_in_it(key)).count();
        assert!(there < 30 && lost_in_repair(folder.path(), 1000 * MB, &before) <= there, "{blocks:?}");
    }
}

#[test]
fn a_full_store_with_large_pages_is_repaired_inside_its_cap() {
    let (folder, before) = filled(1000 * MB, 0.02);
    let cap = fs::metadata(folder.path().join("store.db")).unwrap().len() * 5 / 4;
    let peak = peak_during(folder.path(), || assert_eq!(lost_in_repair(folder.path(), cap, &before), 0));
    assert!(peak <= cap);
}

#[test]
fn the_last_block_of_a_small_store_is_put_back_when_it_has_been_cut_off() {
    let (original, before) = filled(MB, 0.5);
    for cut in [1, 1024, 4096, 10_000] {
        let folder = copy(original.path());
        alter(&folder.path().join("store.db"), |bytes| bytes.truncate(bytes.len() - cut));
        assert!(is_damaged(folder.path(), MB) && is_mended(folder.path(), MB, &before), "{cut} bytes");
    }
}

#[test]
fn long_values_whose_keys_are_lost_are_handed_to_whoever_rebuilds_the_store() {
    let (folder, mut dice) = (tempdir().unwrap(), Dice::new(11));
    let mut store = Store::open(folder.path(), settings(1000 * MB)).unwrap();
    (0..600u64).for_each(|key| store.put(Table::Segments, &key.to_be_bytes(), &dice.bytes(1500 + 10 * key)));
    let before = rows(&store);
    store.close().unwrap();
    // The root, which has a few of the keys.
    alter(&folder.path().join("store.db"), |file| file[4096..8192].fill(0xaa));
    repair(folder.path(), settings(1000 * MB), &[&TABLES[..], &[Table::State]].concat(), |_, _| {}).unwrap();
    let (store, mut keyless) = (Store::open(folder.path(), settings(1000 * MB)).unwrap(), Vec::new());
    store.scan(Table::State, KEYLESS, &mut |_, value| {
        keyless.push(value.to_vec());
        true
    });
    let after = rows(&store);
    let lost = before.into_iter().filter(|(key, _)| !after.contains_key(key));
    let mut lost: Vec<_> = lost.map(|(_, value)| value).collect();
    lost.sort();
    keyless.sort();
    assert!(!lost.is_empty() && keyless == lost, "{} values of {}", keyless.len(), lost.len());
}

/// Even if a power cut has taken the mark too.
#[test]
fn two_lost_blocks_of_the_log_cost_only_the_rows_that_were_in_them() {
    for cap in [64 * MB, 1000 * MB] {
        let (original, mut dice) = (tempdir().unwrap(), Dice::new(10));
        let mut store = Store::open(original.path(), settings(cap)).unwrap();
        for key in 0..30 {
            store.put(Table::Outbox, &[key], &dice.bytes(5000));
            store.commit().unwrap();
        }
        let blocks = fs::metadata(original.path().join("store.db-wal")).unwrap().len() as usize / 4096;
        for block in 4..blocks / 2 {
            let folder = copy(original.path());
            alter(&folder.path().join("store.db-wal"), |bytes| bytes[block * 4096..][..8192].fill(0xaa));
            fs::remove_file(folder.path().join("store.mark")).unwrap();
            assert!(is_damaged(folder.path(), cap));
            assert!(lost_in_repair(folder.path(), cap, &rows(&store)) <= 2, "block {block}");
        }
    }
}

#[test]
fn verify_passes_a_page_of_zeros_only_if_it_is_a_free_leaf() {
    for (cap, size) in [(64 * MB, 1024), (1000 * MB, 4096)] {
        let folder = tempdir().unwrap();
        let mut store = Store::open(folder.path(), settings(cap)).unwrap();
        store.put(Table::Desk, b"kept", &[1; 9000]);
        store.put(Table::Desk, b"freed", &[2; 20_000]);
        store.commit().unwrap();
        store.delete(Table::Desk, b"freed");
        let before = rows(&store);
        store.close().unwrap();
        let sound = in_clear(folder.path());
        let word = |at: usize| u32::from_be_bytes(*sound[at..].first_chunk().unwrap()) as usize;
        let trunk = (word(32) - 1) * size;
        let leaves: Vec<_> = (0..word(trunk + 4)).map(|leaf| word(trunk + 8 + 4 * leaf) - 1).collect();
        assert!(!leaves.is_empty());
        for page in 0..sound.len() / size {
            let folder = copy(folder.path());
            alter(&folder.path().join("store.db"), |bytes| bytes[page * size..][..size].fill(0));
            let passes = || Store::open_to_verify(folder.path(), settings(cap)).is_ok_and(|it| it.verify().is_ok());
            // A small store's parity also notices the loss of a leaf that had once been written.
            let is_leaf = leaves.contains(&page);
            assert!(passes() == is_leaf || (is_leaf && size == 1024), "page {page} of {size} bytes");
            if size == 1024 {
                assert!(is_mended(folder.path(), cap, &before), "page {page}");
            } else if page * size == trunk {
                assert_eq!(lost_in_repair(folder.path(), cap, &before), 0);
            }
        }
    }
}

#[test]
fn a_zeroed_page_that_nobody_reads_is_found_in_a_large_store() {
    let (folder, _) = filled(1000 * MB, 0.002);
    alter(&folder.path().join("store.db"), |bytes| bytes[170 * 4096..][..4096].fill(0));
    let mut store = Store::open(folder.path(), settings(1000 * MB)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while store.commit().is_ok() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(matches!(store.commit(), Err(DiskError::Damaged(_))));
}

#[test]
fn a_capacity_that_other_files_have_taken_is_refused_with_their_names() {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("holiday.mp4"), vec![0; MB as usize]).unwrap();
    let error = Store::open(folder.path(), settings(MB)).err().unwrap().to_string();
    assert!(error.contains("\"holiday.mp4\" (1000000 bytes)"), "{error}");
}
