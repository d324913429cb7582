//! A real process, killed at random moments while nothing unsynced can leave its memory.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use floodline_disk::{Disk, Table};
use floodline_store::{Key, Settings, Store, Syncing};

const CAP: u64 = 1_000_000;
const SETTINGS: Settings = Settings { cap: CAP, syncing: Syncing::Simulated, key: Key([1; 32]) };
const ROWS: u64 = 2600;
const FOLDER: &str = "FLOODLINE_TEST_WRITER_FOLDER";

/// Most commits are small. Every fourth touches each page of a nearly full store, and has to be staged.
fn touches(commit: u64, row: u64) -> bool {
    commit == 1 || (row + commit).is_multiple_of(if commit.is_multiple_of(4) { 5 } else { 997 })
}

fn value(commit: u64, row: u64) -> Vec<u8> {
    commit.to_be_bytes().repeat(if row.is_multiple_of(200) { 400 } else { 17 })
}

fn last_commit(store: &Store) -> u64 {
    store.get(Table::State, b"commit").map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().unwrap()))
}

fn write_for_ever(folder: &Path) -> ! {
    let mut store = Store::open(folder, SETTINGS).unwrap();
    loop {
        let commit = last_commit(&store) + 1;
        for row in (0..ROWS).filter(|row| touches(commit, *row)) {
            store.put(Table::Records, &row.to_be_bytes(), &value(commit, row));
        }
        store.put(Table::State, b"commit", &commit.to_be_bytes());
        store.commit().unwrap();
        println!("\ncommitted {commit}");
    }
}

#[test]
fn a_power_cut_at_any_moment_leaves_exactly_some_commit_and_no_earlier_than_the_last_acknowledged() {
    if let Some(folder) = std::env::var_os(FOLDER) {
        write_for_ever(folder.as_ref());
    }
    let folder = tempfile::tempdir().unwrap();
    for round in 0..150 {
        let mut writer = Command::new(std::env::current_exe().unwrap());
        let mut writer = writer.arg("--nocapture").env(FOLDER, folder.path()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(writer.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut acknowledged = lines.filter_map(|line| line.strip_prefix("committed ")?.parse::<u64>().ok());
        let first = acknowledged.next().expect("the writer commits");
        // Not a wait for anything: it moves the cut around.
        std::thread::sleep(Duration::from_micros(round * 67));
        assert!(writer.try_wait().unwrap().is_none(), "the writer failed");
        writer.kill().unwrap();
        writer.wait().unwrap();

        let files = std::fs::read_dir(folder.path()).unwrap();
        assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() <= CAP);
        let (store, acknowledged) =
            (Store::open(folder.path(), SETTINGS).unwrap(), acknowledged.last().unwrap_or(first));
        let survived = last_commit(&store);
        assert!((acknowledged..=acknowledged + 1).contains(&survived));
        for row in 0..ROWS {
            let commit = (1..=survived).rfind(|commit| touches(*commit, row)).unwrap();
            assert_eq!(store.get(Table::Records, &row.to_be_bytes()), Some(value(commit, row)), "row {row}");
        }
    }
}
