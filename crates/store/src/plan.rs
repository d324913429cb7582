//! How the cap is shared out between rows, the journal and the folder's other files.

use crate::OpenError;
use crate::log::HEAD_BYTES;

const KIB: u64 = 1024;
const MIB: u64 = 1024 * KIB;

/// The least that the store's own files can work in.
pub const MIN_CAP: u64 = 256 * KIB;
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
}

impl Plan {
    pub fn new(cap: u64, other_files: u64) -> Result<Self, OpenError> {
        let taken = other_files + LOOSE_CHANGE + HEAD_BYTES;
        let budget = cap.saturating_sub(taken);
        if budget < MIN_CAP {
            return Err(OpenError::CapTooSmall { cap, needed: MIN_CAP + taken });
        }
        let reserve = (budget / 8).max((budget / 3).min(2 * MIB)).min(1024 * MIB);
        Ok(Self { budget, reserve, small: cap <= SMALL_DEVICE })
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
        PAGE_SIZES[usize::from(!self.small)]
    }

    pub fn cache_bytes(self) -> u64 {
        if self.small { 512 * KIB } else { 48 * MIB }
    }

    /// Whether every page can be checked at each start without delaying it.
    pub fn checks_at_start(self) -> bool {
        self.small
    }
}
