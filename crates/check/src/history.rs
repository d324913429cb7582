//! The record of a run. Values and names are kept only as hashes, so it holds no personal data.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use floodline_api::{Age, DeviceId, Kind, RecordId, Scope, Stage, UpdateId, VersionView};
use floodline_fleet::Role;
use floodline_meter::Step;
use floodline_replica::audit::CopyKind;
use serde::{Deserialize, Serialize};

const FORMAT: &[u8] = b"floodline history 8\n";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// What a right clock reads at time 0, in seconds since 1970.
    pub start: i64,
    /// One record in this many is followed, with all its updates.
    pub one_record_in: u32,
    /// Every commit was seen. Otherwise the disks are known only at each [`What::Census`].
    pub every_commit: bool,
    /// In the order of their ids, from 1.
    pub devices: Vec<Device>,
    /// Each distinct disk row that holds part of a followed update.
    pub rows: Vec<Vec<Piece>>,
    pub events: Vec<Event>,
    /// When each contact began, and the device or camp on each side of it.
    pub contacts: Vec<(Duration, String, String)>,
    pub unsampled: Unsampled,
    /// The steps of each device whose work was counted.
    pub steps: BTreeMap<DeviceId, Steps>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Steps {
    pub count: u64,
    /// When each was taken: the costliest step, and every step that cost over a tenth of the bound.
    pub costly: Vec<(Duration, Step)>,
}

/// What a sample keeps of the other records. A device is owed a copy of a record once a shelter beside it has its whole
/// past, and the sampled part of that past can arrive days before the rest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unsampled {
    /// For each device that changes camp: what it wrote or showed, and when it first did.
    pub pasts: BTreeMap<DeviceId, BTreeMap<(RecordId, Owed), Duration>>,
    /// For each shelter in those devices' camps: when it first had each row.
    pub gains: BTreeMap<DeviceId, BTreeMap<u64, Duration>>,
    /// The summaries in each of those rows, by its hash.
    pub rows: BTreeMap<u64, Box<[(RecordId, UpdateId)]>>,
}

/// What a device's past is known to have of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owed {
    Update(UpdateId),
    /// The updates that have this count and digest.
    Version(u32, u32),
    /// This many of its updates.
    AtLeast(u32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Device {
    pub name: String,
    pub role: Role,
    pub capacity_bytes: u64,
    /// Where it starts.
    pub camp: Option<String>,
    /// It is a shelter in every way, except that it is never one of those that a lasting write must reach.
    #[serde(default)]
    pub is_headquarters: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub at: Duration,
    pub device: DeviceId,
    pub what: What,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum What {
    Wrote(Box<Write>),
    /// A write was never answered: it may or may not have been made, and its id is not known.
    Unanswered(Box<Write>),
    /// No view means "unavailable here".
    Read {
        record: RecordId,
        view: Option<Box<View>>,
        /// The device's own edits that came with "unavailable here".
        #[serde(default)]
        own_writes: Vec<OwnWrite>,
    },
    Searched(Box<Search>),
    Listed(Vec<View>),
    /// The device answered a client that had no session token to send.
    NewSession,
    Reached(UpdateId, Stage),
    Released(RecordId),
    /// This shelter declared that device lost, or revoked it.
    Ruled {
        on: DeviceId,
        revoked: bool,
    },
    /// With the size of the write.
    RefusedAsFull(u32),
    RefusedAsCatchingUp {
        with_session: bool,
    },
    Befell(Fate),
    /// Rows, by their place in [`History::rows`], that one commit or inspection showed to have come and gone.
    Disk {
        gained: Vec<u32>,
        dropped: Vec<u32>,
        bytes: u64,
    },
    /// Every disk has just been inspected, at one instant.
    Census,
    /// Writes stopped long ago. The requests from here on ask how things ended.
    Closing,
    /// It showed this many records that are not in the sample.
    ShowedOthers(usize),
    /// A person told the device to stop waiting for what it had lost, whether or not it then did.
    ToldToCarryOn,
    /// The same as `Disk`, for one kind of the copies that no receipt speaks of.
    Carried {
        kind: CopyKind,
        gained: Vec<u32>,
        dropped: Vec<u32>,
    },
    /// On being told to carry on, the device made this write again, without the part of its past that is gone.
    WroteAgain(UpdateId),
    /// It was asked to send for the whole of this record. Its answer is a `Read`.
    Fetched(RecordId),
    /// Its status named this many devices whose news some held-back write waits for.
    NamedAwaited(usize),
    /// It was asked to take that decision on the erasure of that record. It may have refused, or never answered.
    AskedToDecide(RecordId, Decision),
    /// It said that the record is erased, in a read or in its list of erasures.
    CalledErased {
        record: RecordId,
        is_final: bool,
        /// A read names no erasure.
        erasure: Option<u64>,
    },
    /// With a hash of the erasures and their states.
    ListedErasures(u64),
    /// It said that this erasure of that record has been undone.
    CalledUndone(RecordId, u64),
    /// It answered an `AskedToDecide`, with the erasure for which that decision now stands. There is none if it refused,
    /// or if the erasure was already past that decision.
    Decided(RecordId, Decision, Option<u64>),
    /// Its disk has gained the undo of this erasure, or an inspection has found it there.
    StoredUndo(u64),
    /// Its disk has gained a notice of its own that makes this erasure final.
    Witnessed(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Decision {
    Order,
    Undo,
    Confirm,
}

/// The mark of a body that an erasure has destroyed.
pub const TOMBSTONE: u64 = u64::MAX;

/// What the world does to a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Killed, cut from power or frozen.
    Down,
    Up,
    /// Destroyed, with its disk.
    Destroyed,
    /// Its disk was wiped, rolled back or damaged. What is left shows at the next inspection.
    DiskLost,
    /// It has come upon the damage, and starts again with what it can save. This is no further loss.
    Salvaged,
    /// Its clock is off by this many seconds from now on.
    Skew(i64),
    Moved(Option<String>),
    /// It stopped by itself, for this reason.
    Stopped(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub id: UpdateId,
    pub record: RecordId,
    /// Missing for a record that existed when the run began.
    pub asked: Option<Duration>,
    /// Only a create has these.
    pub kind: Option<Kind>,
    pub about: Option<RecordId>,
    pub changes: Vec<(Box<str>, Change)>,
    pub seen: Option<Vec<UpdateId>>,
    pub replaced: Vec<UpdateId>,
    /// The fields in which it says that it has left the values of some of those.
    #[serde(default)]
    pub spared: Vec<(Box<str>, UpdateId)>,
    pub key: Option<u64>,
    pub retried: bool,
    /// The size of its values, as JSON.
    pub bytes: u32,
    /// The sum of the marks of the pieces that make it whole.
    pub mark: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// With the hash of the person's name that it brings, if it does.
    Set(Value, Option<u64>),
    Unset,
    Add(i64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Count(i64),
    Hashed(u64),
}

/// One of a device's own edits, as it listed it with "unavailable here".
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnWrite {
    pub id: UpdateId,
    pub age: Age,
    pub changes: Vec<(Box<str>, Change)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    pub record: RecordId,
    pub extent: Extent,
    pub kind: Option<Kind>,
    pub about: Option<RecordId>,
    pub version: VersionView,
    pub age: Age,
    pub news_age_s: Option<u64>,
    pub copy_of: Option<DeviceId>,
    pub fields: Vec<(Box<str>, Vec<Shown>)>,
    pub pending: Vec<Box<str>>,
    /// The device says that it has no room for a later version.
    #[serde(default)]
    pub outdated: bool,
}

/// How much of its record a view claims to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    Whole,
    Partial,
    /// A search hit or a row of a list, which may leave out a roster's other guests.
    Summary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    pub value: Value,
    pub removed: bool,
    pub by: Option<UpdateId>,
    pub at: i64,
    pub revoked: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub name: u64,
    pub scope: Scope,
    pub copy_of: Option<DeviceId>,
    /// Exact namesakes filled the page, so there may be more.
    pub cut_short: bool,
    pub views: Vec<View>,
    /// The hits that had no summary, each with the hash of its name.
    pub leads: Vec<(RecordId, u64)>,
}

/// An update's summary or its body, as found on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    pub id: UpdateId,
    pub part: Part,
    /// It is in an edition, which lacks its writer's signature. That is a summary to show, and never a copy for custody.
    pub in_edition: bool,
    /// The sum of the hashes of the fields and values in it.
    pub mark: u64,
    /// The same, for the notes that its device added. A body has none, and nor has a stand-in for another update.
    pub notes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// A summary that is all of its update.
    Whole,
    /// A summary that announces a body.
    Summary,
    Body,
}

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot use {0}: {1}. Give the folder that `run` or `sim` wrote")]
    File(PathBuf, #[source] io::Error),
    #[error("{0} is damaged, or from another version of the lab: run the scenario again")]
    Unreadable(PathBuf),
}

impl History {
    /// Its name in a result folder.
    pub const FILE: &str = "history.bin";

    pub fn save(&self, path: &Path) -> Result<(), HistoryError> {
        let bytes = postcard::to_extend(self, FORMAT.to_vec()).expect("a history always encodes");
        let written = zstd::encode_all(&*bytes, 1).and_then(|packed| std::fs::write(path, packed));
        written.map_err(|error| HistoryError::File(path.into(), error))
    }

    pub fn load(path: &Path) -> Result<Self, HistoryError> {
        let packed = std::fs::read(path).map_err(|error| HistoryError::File(path.into(), error))?;
        let decode = || postcard::from_bytes(zstd::decode_all(&*packed).ok()?.strip_prefix(FORMAT)?).ok();
        decode().ok_or_else(|| HistoryError::Unreadable(path.into()))
    }

    pub fn device(&self, id: DeviceId) -> &Device {
        &self.devices[index(id)]
    }

    pub fn device_ids(&self) -> impl Iterator<Item = DeviceId> + use<> {
        (1..=self.devices.len() as u32).map(DeviceId)
    }
}

/// A device's place in a list of all of them.
pub(crate) fn index(device: DeviceId) -> usize {
    device.0 as usize - 1
}
