//! A real process is killed as it writes, loses a block, and is often killed again as it starts.
//!
//! `ROUNDS=786 cargo test --release -p floodline-store --test battering -- --nocapture` plays more rounds.

use std::fs::OpenOptions;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use floodline_disk::{Disk, Table};
use floodline_store::{Key, OpenError, Settings, Store, Syncing, erase, mend};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

/// Each write reaches the file as it is made, so a kill can fall between any two. The log is folded every few commits.
const SETTINGS: Settings = Settings { cap: 2_000_000, syncing: Syncing::Real, key: Key([1; 32]) };
const ROWS: u64 = 1200;
const BLOCK: u64 = 4096;
const FOLDER: &str = "FLOODLINE_TEST_BATTERED_FOLDER";

fn touches(commit: u64, row: u64) -> bool {
    commit == 1 || (row + commit).is_multiple_of(61)
}

fn last_commit(store: &Store) -> u64 {
    store.get(Table::State, b"commit").map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().unwrap()))
}

/// As a device does, short of starting again from the intact rows.
fn start(folder: &Path) -> Result<Store, OpenError> {
    Store::open(folder, SETTINGS).or_else(|_| mend(folder, SETTINGS).and_then(|_| Store::open(folder, SETTINGS)))
}

fn write_for_ever(folder: &Path) {
    println!("\nstarting");
    let Ok(mut store) = start(folder) else { return };
    loop {
        let commit = last_commit(&store) + 1;
        for row in (0..ROWS).filter(|row| touches(commit, *row)) {
            store.put(Table::Records, &row.to_be_bytes(), &commit.to_be_bytes().repeat(17));
        }
        store.put(Table::State, b"commit", &commit.to_be_bytes());
        store.commit().unwrap();
        println!("committed {commit}");
    }
}

/// Kills a writer some time after it has said `cue`, and returns the last commit that it acknowledged.
fn kill_after(folder: &Path, cue: &str, delay: Duration) -> u64 {
    let mut writer = Command::new(std::env::current_exe().unwrap());
    let mut writer = writer.arg("--nocapture").env(FOLDER, folder).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(writer.stdout.take().unwrap()).lines().map(Result::unwrap);
    let first = lines.find(|line| line.starts_with(cue));
    // Not a wait for anything: it moves the kill around.
    std::thread::sleep(delay);
    writer.kill().unwrap();
    writer.wait().unwrap();
    first.into_iter().chain(lines).filter_map(|line| line.strip_prefix("committed ")?.parse().ok()).last().unwrap_or(0)
}

fn is_whole(folder: &Path, acknowledged: u64) -> bool {
    let Ok(store) = start(folder) else { return false };
    let survived = last_commit(&store);
    let is_right = |row: u64| {
        let commit = (1..=survived).rfind(|commit| touches(*commit, row));
        store.get(Table::Records, &row.to_be_bytes()) == commit.map(|commit| commit.to_be_bytes().repeat(17))
    };
    survived >= acknowledged && store.verify().is_ok() && (0..ROWS).all(is_right)
}

#[test]
fn a_lost_block_is_mended_wherever_the_kills_fall() {
    if let Some(folder) = std::env::var_os(FOLDER) {
        return write_for_ever(folder.as_ref());
    }
    let rounds = std::env::var("ROUNDS").map_or(200, |rounds| rounds.parse().unwrap());
    let (folder, mut dice) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut below = |bound: u64| dice.next_u64() % bound;
    let mut unmended = [("store.db", 0), ("store.db-wal", 0)];
    for round in 0..2 * rounds {
        let (name, count) = &mut unmended[round % 2];
        let mut acknowledged = kill_after(folder.path(), "committed", Duration::from_micros(below(5000)));
        let file = OpenOptions::new().write(true).open(folder.path().join(&name)).unwrap();
        let length = file.metadata().unwrap().len();
        let at = below(length) / BLOCK * BLOCK;
        file.write_all_at(&vec![[0, 0xaa][below(2) as usize]; BLOCK.min(length - at) as usize], at).unwrap();
        while below(5) < 3 {
            acknowledged = acknowledged.max(kill_after(folder.path(), "starting", Duration::from_micros(below(3000))));
        }
        if !is_whole(folder.path(), acknowledged) {
            *count += 1;
            erase(folder.path()).unwrap();
        }
    }
    println!("not mended, of {rounds} lost blocks in each file: {unmended:?}");
    assert!(unmended.iter().all(|(_, count)| *count == 0));
}
