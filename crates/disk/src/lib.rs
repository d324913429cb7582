//! The storage interface that a replica is handed: ordered tables of bytes, changed in atomic batches.
//!
//! Reads and writes do not return errors. A disk that meets one, such as a damaged row, behaves as
//! if the row were absent and fails every later [`Disk::commit`]. A replica lets nothing out before
//! a commit has succeeded, so nothing that rests on a bad read is ever shown or passed on.

mod memory;

pub use memory::MemoryDisk;

/// What the rows are for. The numbers are part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Table {
    /// Small singletons: vectors, scores, clocks.
    State = 0,
    /// This device's own writes, whole, until they are safe elsewhere.
    Outbox = 1,
    /// What clients may ask of earlier writes: recent keys, so that a retry does not apply twice, and which are settled.
    Retries = 2,
    /// Records that this device wrote, as last heard.
    Cache = 3,
    /// News for the cache that is not yet folded into it.
    CacheJournal = 4,
    /// The long values of the cache's records.
    CacheBodies = 5,
    /// Entries of the log that are not yet sealed into a segment, whole.
    Loose = 6,
    /// Sealed summaries.
    Segments = 7,
    /// What is known of each segment without opening it.
    Items = 8,
    /// Sealed bodies.
    Bundles = 9,
    /// What is known of each bundle without opening it.
    Manifest = 10,
    /// Which bundle each body is in.
    BodyIndex = 11,
    /// Others' writes, whole, whose dependencies have not arrived.
    Waiting = 12,
    /// Every record's merged summaries.
    Records = 13,
    /// The name index.
    Names = 14,
    /// Signed notices: receipts, requests, rulings.
    Notices = 15,
    /// Copies that no receipt speaks of: fetched bodies, second copies, and what is in transit. Any may be the last.
    Answers = 16,
    /// What the desk keeps on this device alone: staff, standing searches, imported ids.
    Desk = 17,
    /// What rebuilds a damaged row of the outbox. A disk keeps it in other pages than those rows, if it can.
    Parity = 18,
    /// What segments leave out of the camp's latest writes, in case those must be placed again.
    Pasts = 19,
}

impl Table {
    pub const ALL: [Table; 20] = [
        Self::State,
        Self::Outbox,
        Self::Retries,
        Self::Cache,
        Self::CacheJournal,
        Self::CacheBodies,
        Self::Loose,
        Self::Segments,
        Self::Items,
        Self::Bundles,
        Self::Manifest,
        Self::BodyIndex,
        Self::Waiting,
        Self::Records,
        Self::Names,
        Self::Notices,
        Self::Answers,
        Self::Desk,
        Self::Parity,
        Self::Pasts,
    ];

    /// Whether a repair must copy the table's intact rows. The other tables can be worked out or fetched again.
    pub fn outlives_a_repair(self) -> bool {
        match self {
            // No other device may have these.
            Self::Outbox | Self::Parity | Self::Retries | Self::Desk | Self::Answers => true,
            Self::Waiting | Self::Loose | Self::Bundles | Self::Segments | Self::Pasts | Self::Notices => true,
            // These say what the device had written, shown and kept. The replica keeps what it can still rely on.
            Self::State | Self::Cache | Self::CacheJournal | Self::CacheBodies => true,
            Self::Items | Self::Manifest | Self::BodyIndex | Self::Records | Self::Names => false,
        }
    }

    /// Whether a row is worth keeping from a commit of which other rows are lost.
    pub fn has_independent_rows(self) -> bool {
        matches!(self, Self::Outbox | Self::Retries | Self::Desk | Self::Waiting | Self::Notices | Self::Answers)
    }
}

/// Starts the keys, in [`Table::State`], under which a repair leaves the intact values whose own keys are lost.
pub const KEYLESS: &[u8] = b"keyless ";

/// What a repair knows of the rows that it could not copy.
#[derive(Clone, Debug, Default)]
pub struct Damage {
    /// What [`Disk::bytes`] was for each table, by its number. It is empty if that was lost too.
    pub bytes_before: Vec<u64>,
    /// The newest commits are gone, and nothing says what was in them.
    pub took_commits: bool,
    /// A row that is lost may have left an older value in its place.
    pub may_leave_old_rows: bool,
}

impl Damage {
    /// Whether the repaired disk certainly has all of the table's rows.
    pub fn has_spared(&self, disk: &dyn Disk, table: Table) -> bool {
        let mut bytes = disk.bytes(table);
        if table == Table::State {
            disk.scan(table, KEYLESS, &mut |key, value| {
                bytes -= if key.starts_with(KEYLESS) { (key.len() + value.len()) as u64 } else { 0 };
                key.starts_with(KEYLESS)
            });
        }
        !self.took_commits && self.bytes_before.get(table as usize) == Some(&bytes)
    }
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum DiskError {
    #[error("the disk is full: free some space, and try again")]
    Full,
    #[error("the data folder is damaged ({0}): a running device repairs itself, so try again shortly")]
    Damaged(String),
    #[error("the disk failed ({0}): check the drive, and try again")]
    Failed(String),
}

pub trait Disk: Send {
    /// Sees this batch's uncommitted changes, as `scan` does.
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>>;

    /// Visits the rows from `from` on, in key order, until `visit` returns false.
    /// `visit` must not use the disk.
    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool);

    /// Reports a row that was read, and does not decode. It counts as damaged from now on, so the next commit fails.
    fn report_undecodable(&self, table: Table, key: &[u8]);

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]);

    fn delete(&mut self, table: Table, key: &[u8]);

    /// Makes every change since the last commit survive a power cut: all of them, or none.
    /// It costs nothing when there are none. After an error the disk must be opened again.
    fn commit(&mut self) -> Result<(), DiskError>;

    /// Has the next commit also overwrite whatever deleted and replaced rows have left on the drive.
    fn wipe_freed_space(&mut self) {}

    /// The bytes of keys and values in a table, uncommitted ones included. Cheap.
    fn bytes(&self, table: Table) -> u64;

    /// The room that an empty disk has: the device's cap, less what the engine and other files need.
    fn capacity(&self) -> u64;

    /// How much of `capacity` is free, counting the engine's overhead and uncommitted changes. Cheap.
    fn room(&self) -> u64;
}
