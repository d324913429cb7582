//! How the cap is shared out between rows, the journal and the folder's other files.

use std::ffi::OsString;

use crate::OpenError;
use crate::log::HEAD_BYTES;

const KIB: u64 = 1024;
const MIB: u64 = 1024 * KIB;

/// The least that the store's own files can work in.
pub const MIN_CAP: u64 = 256 * KIB;
/// The least that a repair can start a fresh store in, beside the damaged one.
const MIN_FOR_REPAIR: u64 = 48 * KIB;
/// For small files that appear or grow while the store is open.
const LOOSE_CHANGE: u64 = 8 * KIB;
/// Small pages waste less room and journal less. Large ones make a tree of millions of rows shallower.
pub const PAGE_SIZES: [u64; 2] = [KIB, 4 * KIB];
/// Above this cap a device is taken to be a laptop or a vehicle, with memory to spare.
const SMALL_DEVICE: u64 = 256 * MIB;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    /// For the database and its journal together, as SQLite sees them.
    budget: u64,
    /// The part of the budget that is never offered to rows. A commit needs its old and its new pages at once.
    reserve: u64,
    small: bool,
    /// For a database that has yet to be made.
    page_size: u64,
}

/// Names the largest of the folder's other files, if those take enough of the cap to matter.
fn advice_on(mut others: Vec<(u64, OsString)>, cap: u64) -> String {
    others.sort_by(|one, other| other.cmp(one));
    let total: u64 = others.iter().map(|(bytes, _)| bytes).sum();
    if total < (cap / 10).max(MIN_CAP) {
        return String::new();
    }
    let largest = others.iter().take(3).map(|(bytes, name)| format!("{name:?} ({bytes} bytes)"));
    format!(
        ", or move out of its data folder any files that are not the device's: everything there counts against the \
         capacity, and the largest besides the store are {}",
        Vec::from_iter(largest).join(", ")
    )
}

impl Plan {
    /// `others` are the sizes and names of what else is in the folder. `database` is the length that the database's file already has.
    pub fn new(cap: u64, others: Vec<(u64, OsString)>, database: u64) -> Result<Self, OpenError> {
        let other_files = others.iter().map(|(bytes, _)| bytes).sum();
        let plan = Self::sharing(cap, other_files);
        if plan.budget < MIN_CAP.max(database) {
            let needed = MIN_CAP.max(database * 3 / 2) + other_files + LOOSE_CHANGE + HEAD_BYTES;
            return Err(OpenError::CapTooSmall { cap, needed, advice: advice_on(others, cap) });
        }
        Ok(plan)
    }

    /// Nothing if there is no room at all.
    pub fn for_repair(cap: u64, other_files: u64, page_size: u64) -> Option<Self> {
        Some(Self { page_size, ..Self::sharing(cap, other_files) }).filter(|plan| plan.budget >= MIN_FOR_REPAIR)
    }

    /// For a read-only drive, where whatever is written takes no room.
    pub fn unbounded(cap: u64, page_size: u64) -> Self {
        Self { budget: u64::MAX / 4, page_size, ..Self::sharing(cap, 0) }
    }

    fn sharing(cap: u64, other_files: u64) -> Self {
        let budget = cap.saturating_sub(other_files + LOOSE_CHANGE + HEAD_BYTES);
        let reserve = (budget / 8).max((budget / 3).min(2 * MIB)).min(1024 * MIB);
        Self { budget, reserve, small: cap <= SMALL_DEVICE, page_size: Self::page_size_for(cap) }
    }

    pub fn page_size_for(cap: u64) -> u64 {
        PAGE_SIZES[usize::from(cap > SMALL_DEVICE)]
    }

    /// The most that the database's file and its journal's may add up to.
    pub fn files_limit(self) -> u64 {
        self.budget + HEAD_BYTES
    }

    pub fn capacity(self) -> u64 {
        self.budget - self.reserve
    }

    /// The most that a commit may grow the database to. It is beyond `capacity`, because what a batch will
    /// take in pages can only be estimated.
    pub fn database_limit(self) -> u64 {
        self.capacity() + self.reserve / 2
    }

    /// The same, for finishing a commit that can no longer be refused.
    pub fn last_resort(self) -> u64 {
        self.budget - self.reserve / 8
    }

    /// The length at which the write-ahead log is folded into the database.
    pub fn log_limit(self) -> u64 {
        (self.reserve / 8).min(4 * MIB)
    }

    pub fn page_size(self) -> u64 {
        self.page_size
    }

    pub fn cache_bytes(self) -> u64 {
        if self.small { 512 * KIB } else { 48 * MIB }
    }

    /// Whether every page can be checked at each start without delaying it.
    pub fn checks_at_start(self) -> bool {
        self.small
    }
}
