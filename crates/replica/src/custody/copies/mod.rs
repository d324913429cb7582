//! Getting every write onto three disks within 2 minutes, whatever else the camp is doing.
//!
//! The log normally makes the copies. But keepers take it in order, so a write can be stuck behind an import or another
//! camp's news, and a full hub cannot add to its log at all. So each writer answers for its own writes:
//!
//! - The writer queues them until they are copied (`backlog`), and asks its hub for a window of them at a time.
//! - The hub gives the log a few seconds, and then sends the write to just enough holders, ahead of all bulk on their
//!   links (`relay`). Writers take turns. The holders keep it with the writes that wait for a position.
//! - All links share one radio, so while late writes are being relayed, bulk pauses on the other links too.
//! - If no neighbour has room to pledge a write, one of them keeps a second copy beside its own writes (`second`).
//!   Another keeps a third in the same way, while that leaves room for later writes' second copies.
//!
//! A write then crosses the radio twice, which is the least that three disks take.

mod backlog;
#[cfg(test)]
mod full_camp_tests;
mod relay;
mod second;
mod weighed;

use std::collections::BTreeSet;

use floodline_record::{DeviceId, UpdateId, Writer};
use serde::{Deserialize, Serialize};

pub(crate) use self::backlog::Backlog;
pub(crate) use self::relay::{Candidate, Relay};
pub(crate) use self::second::{Progress, Rank, Reached, SecondCopies, Unpledged};
use crate::Millis;
use crate::custody::holdings::Lane;
use crate::log::{Handed, Write};
use crate::version::{HighWaterMarks, Position};

/// A write is due on three disks in this long. Until then, that matters more than sparing the radio.
pub(crate) const FRESH_FOR: Millis = Millis::minutes(2);
/// The longest that one message can pause bulk traffic for. On a crowded radio, one write can take half as long.
pub(crate) const LONGEST_PAUSE: Millis = Millis::seconds(30);
/// About this much may be unanswered between a writer and its hub, and between the hub and all holders. It fills the radio
/// at a round trip of a quarter of a second, and is two seconds of a radio at an eighth of its speed.
const WINDOW_BYTES: u64 = 64 << 10;
/// A burst of this much is bulk, such as an import. It is left to the log, which compresses it in batches. A radio at an
/// eighth of its speed carries half as much twice in 2 minutes, and at full speed the log needs well under a minute.
const BULK_BYTES: u64 = 4 << 20;
/// More writers than this are a crowd. The windows of fewer cannot fill the radio, so they go on while the log catches up.
pub(crate) const CROWD: usize = 8;

/// What a write takes on the radio, with its signature and its dependencies.
const fn cost(bytes: u64) -> u64 {
    bytes + 256
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Copying {
    /// From a writer to a hub: see that this write of mine is on three disks.
    Request(Wanted, Due),
    /// The hub's one answer to a request: these devices have the write. If they are too few, nobody else can take it.
    Done {
        id: UpdateId,
        holders: Vec<DeviceId>,
        /// Some other device than the writer would take a write that it lacks.
        has_room: bool,
    },
    /// From a hub to a writer: there may be holders now for the writes that had too few.
    Retry,
    /// From a hub to a writer: send me this write.
    Fetch(UpdateId),
    Fetched(Box<Handed>),
    /// In place of that: the write needs no more copies.
    Withdrawn(UpdateId),
    /// From a hub to a holder: keep this write until it is safe elsewhere.
    BodyStore {
        handed: Box<Handed>,
        position: Option<Position>,
        is_urgent: bool,
    },
    /// Whether it is on the holder's disk.
    Held(UpdateId, bool),
    /// Send no bulk for this long. Late writes need the radio. Zero ends a pause.
    Pause(Millis),
    /// From a hub to a writer: only these devices have this write. Send it, and a neighbour may keep it unpledged.
    SecondWanted(UpdateId, Vec<DeviceId>),
    /// From that writer to its hub, and from there to a holder. The hub leaves out the text of a second copy if no
    /// holder has room for that.
    Second(Box<Unpledged>),
    /// From that holder: I have no room for it.
    SecondRefused(Box<Unpledged>),
    /// From that holder: I have it whole, and so have these others.
    SecondKept(UpdateId, Vec<DeviceId>),
    /// From the hub to the writer: this neighbour has that write now.
    Seconded(UpdateId, DeviceId),
    /// From a member: I have room again for a second copy that I refused.
    RoomForSeconds,
    /// From the hub to its members: ask again for the writes that are on no other disk.
    RetrySeconds,
    /// From a holder of second copies to its hub: which of these writers are not your members, or have lost these writes?
    WhoIsAbsent(HighWaterMarks),
    Absent(BTreeSet<Writer>),
    /// From a hub to a writer: say so if your disk does not remember this write of yours.
    Recall(UpdateId),
    Forgotten(Writer),
    /// From this holder of second copies to its hub: ask the writers which of these are custodied.
    AreCustodied(DeviceId, Vec<UpdateId>),
    /// The same question, from the hub to one writer.
    AreYoursCustodied(DeviceId, Vec<UpdateId>),
    /// The writer's answer, for that holder.
    MineAreCustodied(DeviceId, Vec<UpdateId>),
    /// The same answer, from the hub to the holder.
    Custodied(Vec<UpdateId>),
}

/// What a hub needs to know of a write to tell who holds it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub id: UpdateId,
    pub position: Option<Position>,
    pub lane: Lane,
    pub has_body: bool,
    pub bytes: u32,
}

impl Wanted {
    pub fn of(write: &Write, position: Option<Position>) -> Self {
        let (has_body, bytes) = (write.body.is_some(), write.bytes() as u32);
        Self { id: write.update.id, position, lane: Lane::of(&write.update), has_body, bytes }
    }
}

/// How soon a write needs its copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Due {
    pub waited: Millis,
    /// It is fresh, and no part of a bulk load.
    pub is_urgent: bool,
    /// The write follows in `ToHub::Hand`. The request goes ahead, since on a crowded radio that can take many seconds.
    pub is_coming: bool,
}
