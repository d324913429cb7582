//! A drive that runs out of space before the store reaches its cap.

use std::ops::Range;
use std::path::Path;
use std::process::Command;

use floodline_disk::{Disk, DiskError, Table};
use floodline_store::{Key, Settings, Store, Syncing};

const FOLDER: &str = "FLOODLINE_TEST_FOLDER";
const SETTINGS: Settings = Settings { cap: 64_000_000, syncing: Syncing::Real, key: Key([1; 32]) };

/// Leaves a note of how many rows were acknowledged.
fn write_until_refused(folder: &Path) {
    let mut store = Store::open(folder, SETTINGS).unwrap();
    let mut saved = |row: &u32| {
        store.put(Table::Outbox, &row.to_be_bytes(), &[*row as u8; 50_000]);
        store.commit().inspect_err(|error| assert_eq!(*error, DiskError::Full)).is_ok()
    };
    let rows = (0..).take_while(|row| saved(row)).count();
    drop(store);
    std::fs::write(folder.join("rows"), rows.to_string()).unwrap();
}

#[test]
fn a_drive_that_fills_up_is_not_taken_for_damage() {
    if let Some(folder) = std::env::var_os(FOLDER) {
        return write_until_refused(folder.as_ref());
    }
    // No file may pass about 10 MB. The database gets there first, while the log still takes commits.
    fill_a_drive(20_000, 100..1000);
    // At half a megabyte, the log does.
    fill_a_drive(1000, 5..100);
}

fn fill_a_drive(sectors: u32, expected_rows: Range<u32>) {
    let folder = tempfile::tempdir().unwrap();
    let mut limited = Command::new("sh");
    limited.args(["-c", &format!("trap '' XFSZ; ulimit -f {sectors}; exec \"$0\"")]);
    limited.arg(std::env::current_exe().unwrap());
    assert!(limited.env(FOLDER, folder.path()).output().unwrap().status.success());

    let rows: u32 = std::fs::read_to_string(folder.path().join("rows")).unwrap().parse().unwrap();
    assert!(expected_rows.contains(&rows), "{rows} rows were written");
    let store = Store::open(folder.path(), SETTINGS).unwrap();
    assert!((0..rows).all(|row| store.get(Table::Outbox, &row.to_be_bytes()) == Some(vec![row as u8; 50_000])));
}
