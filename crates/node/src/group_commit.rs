//! Syncing only before something leaves the device.
//!
//! A turn that ends with no answer, message or event has shown nothing of its changes. A power cut that takes them back
//! is the same, to everybody else, as one that came just before their cause. So small changes of that kind wait a moment
//! for the next commit that is needed. See journal/flash-wear.md.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use floodline_disk::{Disk, DiskError, Table};
use floodline_replica::meter::{Work, count_row};
use floodline_store::Store;

use crate::Pulse;

/// Long enough for a hub's acknowledgement and its keepers' receipts to share a commit.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// The replica sizes its steps by what one commit has room and memory for, so little may be added to one.
const MAX_BYTES: usize = 16 << 10;
/// What a changed row counts for, besides its key and value. It keeps the rows that wait to a few dozen.
const ROW_BYTES: usize = 256;

/// The device's control over its disk's commits.
#[derive(Clone, Default)]
pub struct GroupCommit(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    may_wait: bool,
    /// Of the changes since the last sync.
    bytes: usize,
    /// When the commit that has been put off must be made.
    due: Option<Instant>,
}

impl GroupCommit {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn over(&self, store: Store, pulse: Pulse) -> impl Disk + use<> {
        GroupedDisk { store, group: self.clone(), pulse }
    }

    /// Commits in `work` may be put off. The caller must commit again before it lets out anything that rests on them.
    pub fn putting_off<T>(&self, work: impl FnOnce() -> T) -> T {
        self.state().may_wait = true;
        let outcome = work();
        self.state().may_wait = false;
        outcome
    }

    /// How soon the device must take another turn, if a commit has been put off.
    pub fn due_in(&self) -> Option<Duration> {
        self.state().due.map(|due| due.saturating_duration_since(Instant::now()))
    }
}

struct GroupedDisk {
    store: Store,
    group: GroupCommit,
    pulse: Pulse,
}

impl Disk for GroupedDisk {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        let row = self.store.get(table, key);
        count_row(Work::RowRead, row.as_ref().map_or(0, Vec::len));
        self.pulse.beat();
        row
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        count_row(Work::RowRead, 0);
        self.store.scan(table, from, &mut |key, value| {
            count_row(Work::RowScanned, value.len());
            visit(key, value)
        });
    }

    fn report_undecodable(&self, table: Table, key: &[u8]) {
        self.store.report_undecodable(table, key);
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.group.state().bytes += ROW_BYTES + key.len() + value.len();
        count_row(Work::RowWritten, value.len());
        self.store.put(table, key, value);
        self.pulse.beat();
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.group.state().bytes += ROW_BYTES + key.len();
        count_row(Work::RowWritten, 0);
        self.store.delete(table, key);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        let (mut state, now) = (self.group.state(), Instant::now());
        let may_wait = state.may_wait && (1..=MAX_BYTES).contains(&state.bytes) && !self.store.has_failed();
        if may_wait && now < *state.due.get_or_insert(now + MAX_WAIT) {
            return Ok(());
        }
        (state.bytes, state.due) = (0, None);
        self.store.commit()
    }

    fn wipe_freed_space(&mut self) {
        // The commit that follows must not be put off.
        self.group.state().bytes += MAX_BYTES + 1;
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

#[cfg(test)]
mod tests {
    use floodline_store::{Key, Settings, Syncing};

    use super::*;

    /// Writes a row with a commit that may be put off, does `then`, and says whether the row outlives a crash.
    fn survives(bytes: usize, then: impl FnOnce(&GroupCommit, &mut dyn Disk)) -> bool {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupCommit::default());
        let open = || {
            Store::open(folder.path(), Settings { cap: 1 << 24, syncing: Syncing::Simulated, key: Key([1; 32]) })
                .unwrap()
        };
        let mut disk = group.over(open(), Pulse::default());
        disk.put(Table::State, b"row", &vec![1; bytes]);
        group.putting_off(|| disk.commit()).unwrap();
        then(&group, &mut disk);
        drop(disk);
        let has_row = open().get(Table::State, b"row").is_some();
        assert_eq!(group.due_in().is_none(), has_row, "the device must wake for just the commits that it has put off");
        has_row
    }

    #[test]
    fn only_a_small_change_waits_and_only_until_the_next_commit_that_is_needed_or_its_time() {
        assert!(!survives(10, |_, _| {}));
        assert!(survives(MAX_BYTES, |_, _| {}));
        assert!(survives(10, |_, disk| disk.commit().unwrap()));
        assert!(survives(10, |group, disk| {
            group.state().due = Some(Instant::now());
            group.putting_off(|| disk.commit()).unwrap();
        }));
    }
}
